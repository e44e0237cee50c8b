//! Open files.

use std::{
    io::{self, SeekFrom},
    ops::Range,
    sync::Arc,
    time::SystemTime,
};

use gannet_platform::{
    FileStat, FileUse, LockMode, WriterKind,
    vfs::{File, FileHandle, Metadata},
};

use crate::{
    CallKind::{Read, Write},
    System,
    image::Attributes,
    kernel::{Kernel, OpenNode, convert_to_ns},
    process::Handle,
};

/// The range that stands for the lock of a whole file. No other lock overlaps it.
const FILE_LOCK_RANGE: Range<u64> = u64::MAX - 1..u64::MAX;

/// A descriptor. Its clones share the offset and the locks.
#[derive(Clone, Debug)]
pub(crate) struct MemoryFile(pub Arc<Handle>);

impl MemoryFile {
    pub fn new(handle: Handle) -> Self {
        Self(Arc::new(handle))
    }

    /// Calls `update` with the attributes and the current timestamp, and sets the ctime.
    fn change_attributes(
        &self,
        name: &'static str,
        update: impl FnOnce(&mut Attributes, i64),
    ) -> io::Result<()> {
        let mut kernel = self.0.start_call(name, Write)?;
        kernel.update_attributes(self.0.process.actor, self.0.node, |attributes, now_ns| {
            update(attributes, now_ns);
            attributes.ctime_ns = now_ns;
        });
        Ok(())
    }

    /// Returns whether `is_relevant` accepts another handle of the file.
    fn probe(&self, is_relevant: impl Fn(&Kernel, &OpenNode) -> bool) -> FileUse {
        let kernel = self.0.start_call("lease", Read).ok();
        let Some(kernel) = kernel.filter(|kernel| kernel.profile.has_leases) else {
            return FileUse::Unknown;
        };
        let mut handles = kernel.list_handles(self.0.node);
        match handles.any(|(id, handle)| id != self.0.id && is_relevant(&kernel, handle)) {
            true => FileUse::Open,
            false => FileUse::Closed,
        }
    }

    fn advance_offset(&self, kernel: &mut Kernel, length: usize) -> usize {
        kernel
            .handles
            .get_mut(&self.0.id)
            .expect("it is open")
            .offset += length as u64;
        length
    }
}

impl FileHandle for MemoryFile {
    fn read_next(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut kernel = self.0.start_call("read", Read)?;
        let offset = kernel.handles[&self.0.id].offset;
        let length = kernel.read(self.0.id, buffer, offset)?;
        Ok(self.advance_offset(&mut kernel, length))
    }

    fn read_remainder(&self, output: &mut Vec<u8>) -> io::Result<usize> {
        let mut buffer = vec![0; self.metadata()?.size as usize];
        let length = self.read_next(&mut buffer)?;
        output.extend(&buffer[..length]);
        Ok(length)
    }

    fn write_next(&self, bytes: &[u8]) -> io::Result<usize> {
        let mut kernel = self.0.start_call("write", Write)?;
        let offset = kernel.handles[&self.0.id].offset;
        kernel.write(self.0.id, bytes, offset)?;
        Ok(self.advance_offset(&mut kernel, bytes.len()))
    }

    fn set_offset(&self, position: SeekFrom) -> io::Result<u64> {
        let mut kernel = self.0.start_call("lseek", Read)?;
        let size = kernel.get_stat(self.0.node).size;
        let offset = &mut kernel
            .handles
            .get_mut(&self.0.id)
            .expect("it is open")
            .offset;
        let new_offset = match position {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::End(delta) => size.checked_add_signed(delta),
            SeekFrom::Current(delta) => offset.checked_add_signed(delta),
        };
        *offset = new_offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(*offset)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match self
            .0
            .start_call("pread", Read)?
            .read(self.0.id, buffer, offset)?
        {
            length if length < buffer.len() => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        (self.0.start_call("pwrite", Write)?).write(self.0.id, bytes, offset)
    }

    fn set_len(&self, size: u64) -> io::Result<()> {
        self.0
            .start_call("ftruncate", Write)?
            .set_len(self.0.id, size)
    }

    fn try_clone(&self) -> io::Result<File> {
        drop(self.0.start_call("dup", Read)?);
        Ok(File::new(self.clone()))
    }

    fn metadata(&self) -> io::Result<Metadata> {
        Ok(self.0.start_call("fstat", Read)?.get_metadata(self.0.node))
    }

    fn read_stat(&self) -> io::Result<FileStat> {
        Ok(self.0.start_call("fstat", Read)?.get_stat(self.0.node))
    }

    fn set_times(&self, accessed: SystemTime, modified: Option<SystemTime>) -> io::Result<()> {
        let resolution_ns = self.0.process.get_profile().time_resolution_ns;
        let round = |time| convert_to_ns(time).div_euclid(resolution_ns) * resolution_ns;
        self.change_attributes("futimens", |attributes, _| {
            attributes.atime_ns = round(accessed);
            attributes.mtime_ns = modified.map_or(attributes.mtime_ns, round);
        })
    }

    fn set_executable(&self, executable: bool) -> io::Result<()> {
        self.change_attributes("fchmod", |attributes, _| {
            let bits = if executable {
                (attributes.mode & 0o444) >> 2
            } else {
                0
            };
            attributes.mode = attributes.mode & !0o111 | bits;
        })
    }

    fn remove_permissions(&self, bits: u32) -> io::Result<()> {
        match bits {
            0 => Ok(()),
            _ => self.change_attributes("fchmod", |attributes, _| attributes.mode &= !bits),
        }
    }

    fn read_clock_ns(&self) -> io::Result<i64> {
        self.change_attributes("futimens", |attributes, now_ns| {
            attributes.mtime_ns = now_ns
        })?;
        Ok(self.read_stat()?.mtime_ns)
    }

    fn sync_all(&self) -> io::Result<()> {
        self.0.sync(true)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.0.sync(true)
    }

    fn sync_read_only(&self) -> io::Result<()> {
        self.0.sync(true)
    }

    fn sync_shared(&self) -> io::Result<()> {
        self.0.sync_shared()
    }

    fn sync_file_system(&self) -> io::Result<()> {
        self.0.sync_file_system()
    }

    fn read_device(&self) -> Option<u64> {
        self.0.read_device()
    }

    fn start_writeback(&self, _: Range<u64>) {}

    fn release_cache(&self, range: Range<u64>) {
        if let Ok(mut kernel) = self.0.start_call("fadvise", Read)
            && range == (0..kernel.get_stat(self.0.node).size)
        {
            kernel.release_cache(self.0.node);
        }
    }

    fn get_use(&self) -> FileUse {
        self.probe(|kernel, handle| {
            kernel.profile.system != System::Windows
                || handle.access.can_write
                || kernel.denies_deletion(handle)
        })
    }

    fn probe_writer(&self) -> FileUse {
        self.probe(|_, handle| handle.access.can_write)
    }

    fn find_writer_kind(&self) -> Option<WriterKind> {
        let kernel = self.0.start_call("procfs", Read).ok()?;
        let writers = (kernel.list_handles(self.0.node)).filter(|(_, handle)| {
            handle.access.can_write && kernel.profile.system == System::Linux
        });
        let kinds = writers.map(|(_, handle)| match handle.access {
            access if access.is_sqlite => WriterKind::Sqlite,
            access if access.can_read => WriterKind::ReadWrite,
            _ => WriterKind::WriteOnly,
        });
        kinds.max()
    }

    fn is_database_open(&self) -> bool {
        let is_relevant = |kernel: &Kernel, handle: &OpenNode| {
            kernel.profile.system != System::Windows || kernel.denies_deletion(handle)
        };
        self.probe(is_relevant) == FileUse::Open
    }

    fn is_byte_locked(&self, offset: u64) -> Option<bool> {
        let kernel = self.0.start_call("getlk", Read).ok()?;
        (kernel.profile.system == System::Linux).then(|| {
            kernel.has_conflicting_lock(self.0.id, &(offset..offset + 1), LockMode::Exclusive)
        })
    }

    fn call_exclusively(&self, action: &mut dyn FnMut()) -> io::Result<()> {
        if !self.0.process.get_profile().has_leases {
            return Err(io::ErrorKind::Unsupported.into());
        }
        if self.is_database_open() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.0.process.lock_kernel().has_lease = true;
        action();
        self.0.process.lock_kernel().has_lease = false;
        Ok(())
    }

    fn try_lock(&self, mode: LockMode) -> io::Result<bool> {
        Ok((self.0.start_call("flock", Read)?).set_lock(self.0.id, FILE_LOCK_RANGE, Some(mode)))
    }

    fn unlock(&self) -> io::Result<()> {
        (self.0.start_call("flock", Read)?).set_lock(self.0.id, FILE_LOCK_RANGE, None);
        Ok(())
    }
}
