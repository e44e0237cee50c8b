//! Open directories. No call relative to one follows a symbolic link.

use std::{any::Any, fmt::Debug, io, ops::Deref, path::Path};

use super::{File, Semantics, dispatch};
use crate::{FileStat, FileSystemSync, LinkStat, Node};

/// The calls on an open directory. Those without a comment have the effect of the method of
/// [`crate::Directory`] with the same name.
pub trait DirectoryHandle: Any + Debug + Send + Sync {
    /// Returns the behavior of the operating system that serves this directory.
    fn get_semantics(&self) -> Semantics;
    fn open_child(&self, name: &str) -> io::Result<Directory>;
    fn create_child(&self, name: &str) -> io::Result<bool>;
    fn remove_child(&self, name: &str) -> io::Result<()>;
    fn for_each_name(&self, visit: &mut dyn FnMut(&[u8], bool)) -> io::Result<()>;
    fn is_empty(&self) -> io::Result<bool>;
    fn get_node_and_links(&self, name: &str) -> io::Result<Option<(Node, LinkStat)>>;
    fn open_file(&self, name: &str) -> io::Result<(File, FileStat)>;
    fn create_file(&self, name: &str, executable: bool) -> io::Result<File>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn rename_new(&self, name: &str, target: &Directory, target_name: &str) -> io::Result<()>;
    fn rename_to_private(
        &self,
        name: &str,
        target: &Directory,
        target_name: &str,
    ) -> io::Result<()>;
    fn exchange(
        &self,
        name: &str,
        target: &Directory,
        target_name: &str,
        is_modified: &mut dyn FnMut(&File) -> bool,
    ) -> io::Result<()>;
    fn copy_attributes(
        &self,
        replaced_name: Option<&str>,
        file: &File,
        executable: bool,
    ) -> io::Result<()>;
    fn is_same(&self, other: &Directory) -> bool;
    fn is_mount_point(&self) -> io::Result<bool>;
    fn read_mount_id(&self) -> Option<String>;
    fn has_native_modes(&self) -> bool;

    fn sync(&self) -> io::Result<()>;
    /// Does the part of an fsync that a shared flush leaves.
    fn sync_shared(&self) -> io::Result<()>;
    /// Syncs the whole file system.
    fn sync_file_system(&self) -> io::Result<()>;
    fn get_file_system_sync(&self) -> FileSystemSync;
    /// Returns the number of the file system, if it can share flushes.
    fn read_device(&self) -> Option<u64>;
    /// Returns whether the file system has no disk.
    fn is_in_memory(&self) -> bool;

    fn get_node(&self, name: &str) -> io::Result<Option<Node>> {
        Ok(self.get_node_and_links(name)?.map(|(node, _)| node))
    }
}

/// An open directory of any file system.
#[derive(Debug)]
pub struct Directory(Box<dyn DirectoryHandle>);

impl Directory {
    pub fn new(handle: impl DirectoryHandle) -> Self {
        Self(Box::new(handle))
    }

    /// Opens `path`, which the user chose and which may therefore contain symbolic links.
    pub fn open(path: &Path) -> io::Result<Self> {
        dispatch(path, |system, path| system.open_directory(path))
    }

    /// Returns the handle. Fails with `CrossesDevices` unless it has the type `T`.
    pub fn downcast_ref<T: DirectoryHandle>(&self) -> io::Result<&T> {
        ((&*self.0 as &dyn Any).downcast_ref()).ok_or(io::ErrorKind::CrossesDevices.into())
    }

    pub fn as_handle(&self) -> &dyn DirectoryHandle {
        &*self.0
    }
}

impl Deref for Directory {
    type Target = dyn DirectoryHandle;

    fn deref(&self) -> &Self::Target {
        &*self.0
    }
}
