//! File system access through the [`FileSystem`] trait, with the names of [`std::fs`].
//!
//! A path belongs to the operating system, unless a test has [`mount`]ed another file system above it.
//! A [`File`] or a [`Directory`] stays with the file system that opened it. See `journal/file-system-trait.md`.

mod directory;
mod file;
mod metadata;
mod native;
pub mod posix;

use std::{
    ffi::CStr,
    fmt::Debug,
    io::{self, Read, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::RwLock;

pub use self::{directory::*, file::*, metadata::*};
use crate::PathMetadata;

static MOUNTS: RwLock<Vec<(PathBuf, Arc<dyn FileSystem>)>> = RwLock::new(Vec::new());
/// Whether [`MOUNTS`] ever had an entry. Outside tests, it spares each call the lock.
static HAS_MOUNTS: AtomicBool = AtomicBool::new(false);

/// The calls that take a path. Each has the effect of the function of this module with the same name.
pub trait FileSystem: Debug + Send + Sync {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<File>;
    fn open_directory(&self, path: &Path) -> io::Result<Directory>;
    fn metadata(&self, path: &Path) -> io::Result<Metadata>;
    fn symlink_metadata(&self, path: &Path) -> io::Result<Metadata>;
    fn read_path_metadata(&self, path: &Path) -> io::Result<PathMetadata>;
    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf>;
    fn read_dir(&self, path: &Path) -> io::Result<ReadDir>;
    fn create_dir(&self, path: &Path) -> io::Result<()>;
    fn create_private_directory(&self, path: &Path) -> io::Result<()>;
    fn restrict_directory(&self, path: &Path) -> io::Result<()>;
    fn inherit_directory_owner(&self, path: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    fn remove_dir(&self, path: &Path) -> io::Result<()>;
    fn remove_dir_all(&self, path: &Path) -> io::Result<()>;
    fn rename(&self, source: &Path, target: &Path) -> io::Result<()>;
    fn hard_link(&self, source: &Path, target: &Path) -> io::Result<()>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    fn measure_disk(&self, path: &Path) -> io::Result<(u64, u64)>;
    fn has_coherent_mappings(&self, path: &Path) -> bool;
    fn get_sqlite_vfs(&self) -> Option<&'static CStr>;
}

/// What differs between operating systems, and no call reveals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Semantics {
    /// Whether reading a file from [`DirectoryHandle::open_file`] leaves its access time as it is.
    pub reads_keep_access_times: bool,
    /// Whether a read may leave no trace in an access time that is recent or in the future. NTFS delays that update.
    pub may_hide_reads: bool,
    /// Whether a file can be deleted whatever program has it open.
    pub can_remove_open_files: bool,
    /// Whether [`FileHandle::is_database_open`] and [`File::run_exclusively`] work even where
    /// [`FileHandle::get_use`] has no answer.
    pub always_detects_open_databases: bool,
    /// Whether a name may come back in another Unicode normalization form. HFS+ decomposes every name,
    /// and on APFS many applications do when they save a file.
    pub may_normalize_names: bool,
    /// Whether a plain fsync leaves the data in the drive's cache, which one `F_FULLFSYNC` then flushes for all files.
    pub defers_cache_flush: bool,
}

/// Unmounts a file system when it is dropped.
#[derive(Debug)]
#[must_use]
pub struct Mount(PathBuf);

/// Makes `file_system` serve the absolute `path` and all below it, for this process's calls of this module.
pub fn mount(path: &Path, file_system: Arc<dyn FileSystem>) -> Mount {
    MOUNTS.write().push((path.to_owned(), file_system));
    HAS_MOUNTS.store(true, Ordering::Release);
    Mount(path.to_owned())
}

impl Drop for Mount {
    fn drop(&mut self) {
        MOUNTS.write().retain(|(path, _)| *path != self.0);
    }
}

fn find_mounted(path: &Path) -> Option<Arc<dyn FileSystem>> {
    if !HAS_MOUNTS.load(Ordering::Acquire) {
        return None;
    }
    let mounts = MOUNTS.read();
    let (_, file_system) = mounts.iter().rfind(|(root, _)| path.starts_with(root))?;
    Some(file_system.clone())
}

/// Calls `call` with the file system of `path`, and with `path`.
fn dispatch<T>(path: impl AsRef<Path>, call: impl FnOnce(&dyn FileSystem, &Path) -> T) -> T {
    let path = path.as_ref();
    match find_mounted(path) {
        Some(file_system) => call(&*file_system, path),
        None => call(&native::NativeFileSystem, path),
    }
}

/// Reads the metadata of `path`, and follows symbolic links.
pub fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    dispatch(path, |system, path| system.metadata(path))
}

/// Reads the metadata of `path` without following a final symbolic link.
pub fn symlink_metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    dispatch(path, |system, path| system.symlink_metadata(path))
}

/// Like [`symlink_metadata`], but opens no handle, even on Windows.
pub fn read_path_metadata(path: &Path) -> io::Result<PathMetadata> {
    dispatch(path, |system, path| system.read_path_metadata(path))
}

/// Returns whether `path` exists. It fails if that cannot be determined.
pub fn try_exists(path: impl AsRef<Path>) -> io::Result<bool> {
    match metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true),
    }
}

/// Returns whether `path` is known to exist.
pub fn exists(path: impl AsRef<Path>) -> bool {
    metadata(path).is_ok()
}

/// Returns whether `path` is known to be a directory.
pub fn is_dir(path: impl AsRef<Path>) -> bool {
    metadata(path).is_ok_and(|metadata| metadata.is_dir())
}

/// Returns the absolute `path` with its symbolic links resolved.
pub fn canonicalize(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    dispatch(path, |system, path| system.canonicalize(path))
}

/// Returns the content of the file at `path`.
pub fn read(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Creates or overwrites the file at `path`. It flushes nothing.
pub fn write(path: impl AsRef<Path>, content: impl AsRef<[u8]>) -> io::Result<()> {
    File::create(path)?.write_all(content.as_ref())
}

/// Iterates over the entries of the directory at `path`.
pub fn read_dir(path: impl AsRef<Path>) -> io::Result<ReadDir> {
    dispatch(path, |system, path| system.read_dir(path))
}

/// Creates the directory at `path`, which must not exist.
pub fn create_dir(path: impl AsRef<Path>) -> io::Result<()> {
    dispatch(path, |system, path| system.create_dir(path))
}

/// Creates the directory at `path` and its ancestors, unless they exist. It flushes nothing.
pub fn create_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    let path = path.as_ref();
    let result = create_dir(path).or_else(|error| match path.parent() {
        Some(parent) if error.kind() == io::ErrorKind::NotFound => {
            create_dir_all(parent).and_then(|()| create_dir(path))
        }
        _ => Err(error),
    });
    result.or_else(|error| is_dir(path).then_some(()).ok_or(error))
}

/// Creates the directory at `path`, accessible only to this user, unless it exists.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    dispatch(path, |system, path| system.create_private_directory(path))
}

/// Makes the existing directory at `path` accessible only to its owner.
pub fn restrict_directory(path: &Path) -> io::Result<()> {
    dispatch(path, |system, path| system.restrict_directory(path))
}

/// Gives the directory at `path` the owner of its parent, if this user may.
pub fn inherit_directory_owner(path: &Path) -> io::Result<()> {
    dispatch(path, |system, path| system.inherit_directory_owner(path))
}

/// Removes the file at `path`.
pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    dispatch(path, |system, path| system.remove_file(path))
}

/// Removes the directory at `path`, which fails unless it is empty.
pub fn remove_dir(path: impl AsRef<Path>) -> io::Result<()> {
    dispatch(path, |system, path| system.remove_dir(path))
}

/// Removes the directory at `path` and all below it. It follows no symbolic link.
pub fn remove_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    dispatch(path, |system, path| system.remove_dir_all(path))
}

/// Renames `source` to `target`, and atomically replaces a file that has that name.
pub fn rename(source: impl AsRef<Path>, target: impl AsRef<Path>) -> io::Result<()> {
    dispatch(source, |system, source| {
        system.rename(source, target.as_ref())
    })
}

/// Gives the file at `source` the further name `target`.
pub fn hard_link(source: impl AsRef<Path>, target: impl AsRef<Path>) -> io::Result<()> {
    dispatch(source, |system, source| {
        system.hard_link(source, target.as_ref())
    })
}

/// Makes the entries of the directory at `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    dispatch(path, |system, path| system.sync_directory(path))
}

/// Returns the bytes that an unprivileged process can still write to the file system of `path`, and its capacity.
pub fn measure_disk(path: &Path) -> io::Result<(u64, u64)> {
    dispatch(path, |system, path| system.measure_disk(path))
}

/// Returns whether processes that map one file in the directory at `path` are known to share its pages.
pub fn has_coherent_mappings(path: &Path) -> bool {
    dispatch(path, |system, path| system.has_coherent_mappings(path))
}

/// Returns the name of the SQLite VFS through which the database at `path` must be opened, or `None` for any built-in one.
pub fn get_sqlite_vfs(path: &Path) -> Option<&'static CStr> {
    dispatch(path, |system, _| system.get_sqlite_vfs())
}
