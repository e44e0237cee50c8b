//! Open files.

use std::{
    any::Any,
    fmt::Debug,
    hash::{BuildHasher, RandomState},
    io::{self, Read, Seek, SeekFrom, Write},
    ops::{Deref, Range},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use super::{Metadata, dispatch};
use crate::{FileStat, FileUse, LockMode, WriterKind, filesystem};

/// How [`File::open_with`] opens a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// An existing file, for reading.
    Read,
    /// An existing file, for reading and writing.
    ReadWrite,
    /// Like `ReadWrite`, but it neither follows a final symbolic link nor blocks.
    ReadWriteNoFollow,
    /// For reading and writing. It is created if it is absent.
    OpenOrCreate,
    /// For writing. It is created or truncated.
    Truncate,
    /// A file that must not exist, with these permissions, for writing.
    CreateNew(u32),
    /// A file that must not exist, for reading and writing. On Unix only its owner has access.
    Temporary,
}

/// The calls on an open file. Those without a comment have the effect of the method of [`std::fs::File`],
/// or of the function of this crate, with the same name.
pub trait FileHandle: Any + Debug + Send + Sync {
    /// Reads at the handle's offset, and advances it.
    fn read_next(&self, buffer: &mut [u8]) -> io::Result<usize>;
    /// Appends everything from the handle's offset to `output`.
    fn read_remainder(&self, output: &mut Vec<u8>) -> io::Result<usize>;
    /// Writes at the handle's offset, and advances it.
    fn write_next(&self, bytes: &[u8]) -> io::Result<usize>;
    /// Moves the handle's offset, and returns it.
    fn set_offset(&self, position: SeekFrom) -> io::Result<u64>;
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn set_len(&self, size: u64) -> io::Result<()>;
    fn try_clone(&self) -> io::Result<File>;

    fn metadata(&self) -> io::Result<Metadata>;
    /// Reads the metadata that reveals a change.
    fn read_stat(&self) -> io::Result<FileStat>;
    /// Sets the access time, and the modification time if there is one. The file may be open only for reading.
    fn set_times(&self, accessed: SystemTime, modified: Option<SystemTime>) -> io::Result<()>;
    fn set_executable(&self, executable: bool) -> io::Result<()>;
    fn remove_permissions(&self, bits: u32) -> io::Result<()>;
    fn read_clock_ns(&self) -> io::Result<i64>;

    /// Makes the content and the metadata durable, with a flush of its own.
    fn sync_all(&self) -> io::Result<()>;
    /// Makes the content durable, with a flush of its own.
    fn sync_data(&self) -> io::Result<()>;
    /// Like [`Self::sync_all`], for a file that is open only for reading.
    fn sync_read_only(&self) -> io::Result<()>;
    /// Does the part of an fsync that a shared flush leaves.
    fn sync_shared(&self) -> io::Result<()>;
    /// Syncs the whole file system.
    fn sync_file_system(&self) -> io::Result<()>;
    /// Returns the number of the file system, if it can share flushes.
    fn read_device(&self) -> Option<u64>;
    fn start_writeback(&self, range: Range<u64>);
    fn release_cache(&self, range: Range<u64>);

    /// Returns whether the file has other descriptors.
    fn get_use(&self) -> FileUse;
    fn probe_writer(&self) -> FileUse;
    fn find_writer_kind(&self) -> Option<WriterKind>;
    fn is_database_open(&self) -> bool;
    fn is_byte_locked(&self, offset: u64) -> Option<bool>;
    /// Implements [`File::run_exclusively`].
    fn call_exclusively(&self, action: &mut dyn FnMut()) -> io::Result<()>;
    /// Takes the advisory lock if it is free, and returns whether it was.
    fn try_lock(&self, mode: LockMode) -> io::Result<bool>;
    /// Releases the advisory lock.
    fn unlock(&self) -> io::Result<()>;
}

/// An open file of any file system.
#[derive(Debug)]
pub struct File(Box<dyn FileHandle>);

impl File {
    pub fn new(handle: impl FileHandle) -> Self {
        Self(Box::new(handle))
    }

    /// Opens the file at `path` for reading.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::open_with(path, OpenMode::Read)
    }

    /// Creates or truncates the file at `path`, and opens it for writing.
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::open_with(path, OpenMode::Truncate)
    }

    pub fn open_with(path: impl AsRef<Path>, mode: OpenMode) -> io::Result<Self> {
        dispatch(path, |system, path| system.open(path, mode))
    }

    /// Returns the handle, if it has the type `T`.
    pub fn downcast_ref<T: FileHandle>(&self) -> Option<&T> {
        (&*self.0 as &dyn Any).downcast_ref()
    }

    /// Returns whether some process is known to have the file open for writing or mapped writable.
    pub fn has_writer(&self) -> bool {
        self.probe_writer() == FileUse::Open
    }

    /// Runs `action` while the file has no other descriptor, and makes each `open` of it wait meanwhile.
    /// Fails with `WouldBlock` if it has one.
    pub fn run_exclusively<T>(&self, action: impl FnOnce() -> T) -> io::Result<T> {
        let (mut action, mut value) = (Some(action), None);
        self.call_exclusively(&mut || value = action.take().map(|action| action()))?;
        Ok(value.expect("a successful call has run the action"))
    }

    /// Copies at most `max_bytes` from this file's offset to that of `target`, inside the kernel if it can.
    pub fn copy_to(&self, mut target: &Self, max_bytes: u64) -> io::Result<u64> {
        let [source_file, target_file] = [self, target].map(Self::downcast_ref::<std::fs::File>);
        match source_file.zip(target_file) {
            Some((source, mut target)) => io::copy(&mut source.take(max_bytes), &mut target),
            None => io::copy(&mut self.take(max_bytes), &mut target),
        }
    }
}

impl Deref for File {
    type Target = dyn FileHandle;

    fn deref(&self) -> &Self::Target {
        &*self.0
    }
}

macro_rules! implement_io {
    ($($type:ty),*) => {$(
        impl Read for $type {
            fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
                self.read_next(buffer)
            }

            fn read_to_end(&mut self, output: &mut Vec<u8>) -> io::Result<usize> {
                self.read_remainder(output)
            }
        }

        impl Write for $type {
            fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
                self.write_next(bytes)
            }

            fn flush(&mut self) -> io::Result<()> {
                Ok(())
            }
        }

        impl Seek for $type {
            fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
                self.set_offset(position)
            }
        }
    )*};
}

implement_io!(File, &File);

/// A file that stays open for as long as this process has another descriptor of it.
///
/// Closing any descriptor of a file releases all POSIX locks of the process on that file, which
/// would break the SQLite connections of an application that embeds this library.
pub struct GuardedFile {
    file: Option<File>,
    /// Whether SQLite may hold locks on it. Otherwise it closes like any file.
    is_lockable: bool,
}

impl GuardedFile {
    pub fn new(file: File, is_lockable: bool) -> Self {
        let file = Some(file);
        Self { file, is_lockable }
    }

    /// Returns an unclosed descriptor of the file at `path`, so that their number stays bounded.
    pub fn find_unclosed(path: &Path) -> Option<Self> {
        crate::take_unclosed_file(path).map(|file| Self::new(File::new(file), true))
    }

    /// Opens the file at `path` for reading and writing, and fails unless its inode number is `inode`.
    pub fn reopen_for_writing(path: &Path, inode: u64) -> io::Result<Self> {
        let file = Self::new(File::open_with(path, OpenMode::ReadWriteNoFollow)?, true);
        match file.read_stat()?.inode == inode {
            true => Ok(file),
            false => Err(io::ErrorKind::NotFound.into()),
        }
    }

    /// Closes the file at once. The caller knows that no connection of this process has it open.
    pub fn close(mut self) {
        self.is_lockable = false;
    }
}

impl Deref for GuardedFile {
    type Target = File;

    fn deref(&self) -> &File {
        self.file.as_ref().expect("only `drop` takes the file")
    }
}

impl Drop for GuardedFile {
    fn drop(&mut self) {
        if let Some(File(handle)) = self.file.take()
            && let Ok(file) = (handle as Box<dyn Any>).downcast()
        {
            crate::close_guarded_file(*file, self.is_lockable);
        }
    }
}

/// Like [`filesystem::LockedFile`], on any file system.
#[derive(Debug)]
pub struct LockedFile(pub File);

impl LockedFile {
    /// Opens or creates `path`, and waits up to [`filesystem::LOCK_TIMEOUT`] for its lock.
    pub fn acquire(path: &Path) -> io::Result<Self> {
        Self::try_acquire(path, filesystem::LOCK_TIMEOUT)?.ok_or_else(filesystem::create_lock_error)
    }

    /// Opens or creates `path`, and returns its lock, or `None` if it is still taken after `timeout`.
    pub fn try_acquire(path: &Path, timeout: Duration) -> io::Result<Option<Self>> {
        let file = File::open_with(path, OpenMode::OpenOrCreate)?;
        Ok(filesystem::wait_for_lock(&*file, timeout)?.then(|| Self(file)))
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        // Closing the descriptor also unlocks.
        let _ = self.0.unlock();
    }
}

/// A new file with a random name, which is removed when this is dropped.
#[derive(Debug)]
pub struct TemporaryFile {
    file: File,
    path: TemporaryPath,
}

#[derive(Debug)]
struct TemporaryPath(Option<PathBuf>);

impl TemporaryFile {
    pub fn new_in(directory: impl AsRef<Path>) -> io::Result<Self> {
        let name = format!(".tmp{:016x}", RandomState::new().hash_one(()));
        let path = directory.as_ref().join(name);
        Ok(Self {
            file: File::open_with(&path, OpenMode::Temporary)?,
            path: TemporaryPath(Some(path)),
        })
    }

    pub fn as_file(&self) -> &File {
        &self.file
    }

    pub fn path(&self) -> &Path {
        (self.path.0.as_deref()).expect("only `persist` takes the path")
    }

    /// Removes the file's name, and keeps the file open.
    pub fn into_file(self) -> File {
        self.file
    }

    /// Renames the file to `path`, and replaces a file that is there. It flushes nothing.
    pub fn persist(mut self, path: impl AsRef<Path>) -> io::Result<()> {
        super::rename(self.path(), path)?;
        self.path.0 = None;
        Ok(())
    }
}

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        if let Some(path) = &self.0 {
            // The owner of the directory removes what is left.
            let _ = super::remove_file(path);
        }
    }
}
