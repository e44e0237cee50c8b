//! One actor's view of a machine: its calls that take a path, and the handles that they open.

use std::{
    ffi::CStr,
    fmt, io,
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use gannet_platform::{
    PathMetadata,
    vfs::{
        DirEntry, Directory, File, FileSystem, FileType, Metadata, OpenMode, ReadDir,
        posix::RenameMode,
    },
};
use parking_lot::MutexGuard;

use crate::{
    Actor, Call,
    CallKind::{self, Read, Write},
    Fault, Profile, Shared, System,
    directory::MemoryDirectory,
    file::MemoryFile,
    image::NodeId,
    kernel::{Access, HandleId, Kernel},
    namespace::Location,
};

#[derive(Clone)]
pub(crate) struct Process {
    shared: Arc<Shared>,
    pub actor: Actor,
    root: Arc<Path>,
}

/// An open file description. Dropping it closes it.
#[derive(Debug)]
pub(crate) struct Handle {
    pub process: Process,
    pub id: HandleId,
    pub node: NodeId,
}

impl fmt::Debug for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.root.fmt(formatter)
    }
}

impl Process {
    pub fn new(shared: Arc<Shared>, actor: Actor, root: PathBuf) -> Self {
        let root = root.into();
        Self {
            shared,
            actor,
            root,
        }
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn get_device(&self) -> u64 {
        self.shared.device
    }

    pub fn get_profile(&self) -> Profile {
        self.lock_kernel().profile
    }

    /// Returns the kernel, for a step that is no call of its own.
    pub fn lock_kernel(&self) -> MutexGuard<'_, Kernel> {
        self.shared.kernel.lock()
    }

    /// Starts the call `name`, unless a fault fails it.
    pub fn start_call(
        &self,
        name: &'static str,
        kind: CallKind,
    ) -> io::Result<MutexGuard<'_, Kernel>> {
        self.start_call_of(name, kind, None)
    }

    fn start_call_of(
        &self,
        name: &'static str,
        kind: CallKind,
        handle: Option<HandleId>,
    ) -> io::Result<MutexGuard<'_, Kernel>> {
        let kernel = self.lock_kernel();
        if self.actor == Actor::User {
            return Ok(kernel);
        }
        let (has_lease, is_stopped) = (kernel.has_lease, kernel.is_stopped);
        let is_sqlite = handle
            .and_then(|id| kernel.handles.get(&id))
            .is_some_and(|handle| handle.access.is_sqlite);
        drop(kernel);
        let fault = match &mut *self.shared.hook.lock() {
            _ if is_stopped => Some(Fault::Stop),
            Some(hook) => hook(Call {
                name,
                kind,
                has_lease,
                is_sqlite,
            }),
            None => None,
        };
        let mut kernel = self.lock_kernel();
        match fault {
            None => Ok(kernel),
            Some(Fault::Error(kind)) => {
                Err(io::Error::new(kind, format!("injected error in {name}")))
            }
            Some(Fault::Stop) => {
                kernel.is_stopped = true;
                Err(io::Error::other("the process has stopped"))
            }
        }
    }

    pub fn open_handle(&self, kernel: &mut Kernel, node: NodeId, access: Access) -> Handle {
        Handle {
            process: self.clone(),
            id: kernel.open_node(self.actor, node, access),
            node,
        }
    }

    fn resolve<'a>(&self, kernel: &Kernel, path: &'a Path) -> io::Result<Location<'a>> {
        let relative =
            (path.strip_prefix(&self.root)).map_err(|_| io::ErrorKind::CrossesDevices)?;
        let names = relative.components().map(|component| match component {
            Component::Normal(name) => name.to_str().ok_or(io::ErrorKind::InvalidFilename),
            _ => Err(io::ErrorKind::Unsupported),
        });
        kernel.resolve(&names.collect::<Result<Vec<_>, _>>()?)
    }

    /// Returns the node at `path`, without a call.
    pub fn find_node(&self, path: &Path) -> Option<NodeId> {
        let kernel = self.lock_kernel();
        kernel.get_entry(self.resolve(&kernel, path).ok()?).ok()
    }

    /// Runs the call `name` with the location of `path`.
    fn call_at<T>(
        &self,
        name: &'static str,
        kind: CallKind,
        path: &Path,
        call: impl FnOnce(&mut Kernel, Location) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut kernel = self.start_call(name, kind)?;
        let location = self.resolve(&kernel, path)?;
        call(&mut kernel, location)
    }

    fn create_directory(&self, path: &Path, mode: u32) -> io::Result<()> {
        self.call_at("mkdir", Write, path, |kernel, location| {
            (kernel.create_entry(self.actor, location, FileType::Directory, mode)).map(drop)
        })
    }
}

/// Returns the node at `location`. A symbolic link has no target.
fn follow_entry(kernel: &Kernel, location: Location) -> io::Result<NodeId> {
    let id = kernel.get_entry(location)?;
    match kernel.image.get(id).file_type {
        FileType::Symlink => Err(io::ErrorKind::NotFound.into()),
        _ => Ok(id),
    }
}

impl FileSystem for Process {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<File> {
        use OpenMode::*;
        let access = Access {
            can_read: !matches!(mode, Truncate | CreateNew(_)),
            can_write: mode != Read,
            ..Access::default()
        };
        let (kind, permissions) = match mode {
            Read | ReadWrite | ReadWriteNoFollow => (CallKind::Read, None),
            OpenOrCreate | Truncate => (Write, Some(0o666)),
            CreateNew(permissions) => (Write, Some(permissions)),
            Temporary => (Write, Some(0o600)),
        };
        self.call_at("open", kind, path, |kernel, location| {
            let is_new =
                matches!(mode, CreateNew(_) | Temporary) || kernel.find_entry(location)?.is_none();
            let node = match permissions.filter(|_| is_new) {
                Some(mode) => kernel.create_entry(self.actor, location, FileType::File, mode)?,
                None => follow_entry(kernel, location)?,
            };
            match kernel.is_directory(node) {
                true if kernel.profile.system == System::Windows => {
                    return Err(io::ErrorKind::PermissionDenied.into());
                }
                true if access.can_write => return Err(io::ErrorKind::IsADirectory.into()),
                _ => {}
            }
            let handle = self.open_handle(kernel, node, access);
            if mode == Truncate && !is_new {
                kernel
                    .set_len(handle.id, 0)
                    .expect("a truncation needs no space");
            }
            Ok(File::new(MemoryFile::new(handle)))
        })
    }

    fn open_directory(&self, path: &Path) -> io::Result<Directory> {
        self.call_at("opendir", Read, path, |kernel, location| {
            MemoryDirectory::open(self, kernel, location)
        })
    }

    fn metadata(&self, path: &Path) -> io::Result<Metadata> {
        self.call_at("stat", Read, path, |kernel, location| {
            Ok(kernel.get_metadata(follow_entry(kernel, location)?))
        })
    }

    fn symlink_metadata(&self, path: &Path) -> io::Result<Metadata> {
        self.call_at("lstat", Read, path, |kernel, location| {
            Ok(kernel.get_metadata(kernel.get_entry(location)?))
        })
    }

    fn read_path_metadata(&self, path: &Path) -> io::Result<PathMetadata> {
        let metadata = self.symlink_metadata(path)?;
        Ok(PathMetadata {
            is_file: metadata.is_file(),
            size: metadata.size,
            mtime_ns: crate::kernel::convert_to_ns(metadata.modified()?),
        })
    }

    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        self.metadata(path).map(|_| path.components().collect())
    }

    fn read_dir(&self, path: &Path) -> io::Result<ReadDir> {
        self.call_at("readdir", Read, path, |kernel, location| {
            let directory = kernel.get_entry((follow_entry(kernel, location)?, "."))?;
            let entries = kernel.image.get(directory).entries.values().map(|entry| {
                Ok(DirEntry {
                    path: path.join(&entry.name),
                    file_type: Some(kernel.image.get(entry.node).file_type),
                })
            });
            Ok(Box::new(Vec::from_iter(entries).into_iter()) as ReadDir)
        })
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.create_directory(path, 0o777)
    }

    fn create_private_directory(&self, path: &Path) -> io::Result<()> {
        match self.create_directory(path, 0o700) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            result => result,
        }
    }

    fn restrict_directory(&self, path: &Path) -> io::Result<()> {
        self.call_at("chmod", Write, path, |kernel, location| {
            let id = follow_entry(kernel, location)?;
            kernel.update_attributes(self.actor, id, |attributes, _| attributes.mode &= !0o077);
            Ok(())
        })
    }

    fn inherit_directory_owner(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.call_at("unlink", Write, path, |kernel, location| {
            kernel.remove_entry(self.actor, location, false)
        })
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        self.call_at("rmdir", Write, path, |kernel, location| {
            kernel.remove_entry(self.actor, location, true)
        })
    }

    fn remove_dir_all(&self, path: &Path) -> io::Result<()> {
        for entry in self.read_dir(path)? {
            let DirEntry { path, file_type } = entry?;
            match file_type {
                Some(FileType::Directory) => self.remove_dir_all(&path)?,
                _ => self.remove_file(&path)?,
            }
        }
        self.remove_dir(path)
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.call_at("rename", Write, source, |kernel, source| {
            let target = self.resolve(kernel, target)?;
            (kernel.rename(self.actor, source, target, RenameMode::Replace)).map(drop)
        })
    }

    fn hard_link(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.call_at("link", Write, source, |kernel, source| {
            let target = self.resolve(kernel, target)?;
            kernel.link(self.actor, source, target)
        })
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.open_directory(path)?.sync()
    }

    fn measure_disk(&self, _: &Path) -> io::Result<(u64, u64)> {
        let kernel = self.start_call("statvfs", Read)?;
        Ok((kernel.count_free_bytes(), crate::kernel::TOTAL_BYTES))
    }

    fn has_coherent_mappings(&self, _: &Path) -> bool {
        self.get_profile().has_coherent_mappings
    }

    fn get_sqlite_vfs(&self) -> Option<&'static CStr> {
        Some(crate::sqlite::register_vfs())
    }
}

impl Handle {
    /// Like [`Process::start_call`], and fails if power loss or a restart has closed this handle.
    pub fn start_call(
        &self,
        name: &'static str,
        kind: CallKind,
    ) -> io::Result<MutexGuard<'_, Kernel>> {
        let kernel = self.process.start_call_of(name, kind, Some(self.id))?;
        match kernel.handles.contains_key(&self.id) {
            true => Ok(kernel),
            false => Err(io::Error::other(
                "the handle belongs to a process that has ended",
            )),
        }
    }

    /// Like an fsync. Without `flushes_drive_cache`, the data can stay in the drive's cache.
    pub fn sync(&self, flushes_drive_cache: bool) -> io::Result<()> {
        match self.start_call("fsync", CallKind::Flush) {
            Ok(mut kernel) => {
                kernel.sync_node(self.node, flushes_drive_cache);
                Ok(())
            }
            Err(error) => {
                let mut kernel = self.process.lock_kernel();
                if !kernel.is_stopped && kernel.profile.system == System::Linux {
                    kernel.storage.drop_writes(self.node);
                }
                Err(error)
            }
        }
    }

    /// Does the part of an fsync that a shared flush leaves.
    pub fn sync_shared(&self) -> io::Result<()> {
        match self.process.get_profile().system {
            System::Linux => self.start_call("sync_file_range", Read).map(drop),
            system => self.sync(system == System::Windows),
        }
    }

    pub fn sync_file_system(&self) -> io::Result<()> {
        let mut kernel = self.start_call("syncfs", CallKind::Flush)?;
        match kernel.profile.file_system_sync {
            gannet_platform::FileSystemSync::Complete => kernel.storage.flush(|_| true),
            // The call succeeds, and promises nothing.
            _ if kernel.profile.system == System::Linux => {}
            _ => return Err(io::ErrorKind::Unsupported.into()),
        }
        Ok(())
    }

    pub fn read_device(&self) -> Option<u64> {
        (self.process.get_profile().system != System::Windows).then(|| self.process.get_device())
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.process.lock_kernel().close_handle(self.id);
    }
}
