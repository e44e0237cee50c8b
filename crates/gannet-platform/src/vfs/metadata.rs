//! The metadata of files and directories, and the entries of a listing.

use std::{
    ffi::OsString,
    io,
    path::{Path, PathBuf},
    time::SystemTime,
};

/// The entries of a directory, in no particular order.
pub type ReadDir = Box<dyn Iterator<Item = io::Result<DirEntry>> + Send>;

/// What a name refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileType {
    File,
    Directory,
    Symlink,
    Special,
}

/// The parts of [`std::fs::Metadata`] that Gannet uses. A time is `None` where the system does not report it.
#[derive(Clone, Copy, Debug)]
pub struct Metadata {
    pub file_type: FileType,
    pub size: u64,
    pub modified: Option<SystemTime>,
    pub accessed: Option<SystemTime>,
    pub created: Option<SystemTime>,
    /// The number of names of a file. It is 1 on Windows, where Gannet creates no lasting links.
    pub link_count: u64,
    pub is_executable: bool,
    /// The read and write bits of the group and of others that a file lacks, or that a directory
    /// makes useless to the files in it.
    pub denied_permissions: u32,
}

/// An entry of a directory.
#[derive(Clone, Debug)]
pub struct DirEntry {
    pub path: PathBuf,
    /// It is `None` if it cannot be read.
    pub file_type: Option<FileType>,
}

impl Metadata {
    /// Returns the size in bytes.
    #[expect(
        clippy::len_without_is_empty,
        reason = "it mirrors `std::fs::Metadata`"
    )]
    pub fn len(&self) -> u64 {
        self.size
    }

    pub fn is_file(&self) -> bool {
        self.file_type == FileType::File
    }

    pub fn is_dir(&self) -> bool {
        self.file_type == FileType::Directory
    }

    pub fn modified(&self) -> io::Result<SystemTime> {
        self.modified.ok_or(io::ErrorKind::Unsupported.into())
    }

    pub fn accessed(&self) -> io::Result<SystemTime> {
        self.accessed.ok_or(io::ErrorKind::Unsupported.into())
    }
}

impl DirEntry {
    /// Returns the last component of the entry's path.
    pub fn file_name(&self) -> OsString {
        self.path.file_name().unwrap_or_default().to_owned()
    }
}

impl AsRef<Path> for DirEntry {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}

impl From<std::fs::FileType> for FileType {
    fn from(file_type: std::fs::FileType) -> Self {
        match file_type {
            _ if file_type.is_file() => Self::File,
            _ if file_type.is_dir() => Self::Directory,
            _ if file_type.is_symlink() => Self::Symlink,
            _ => Self::Special,
        }
    }
}

impl From<std::fs::Metadata> for Metadata {
    fn from(metadata: std::fs::Metadata) -> Self {
        Self {
            file_type: metadata.file_type().into(),
            size: metadata.len(),
            modified: metadata.modified().ok(),
            accessed: metadata.accessed().ok(),
            created: metadata.created().ok(),
            link_count: crate::get_link_count(&metadata),
            is_executable: crate::is_executable(&metadata),
            denied_permissions: crate::get_denied_permissions(&metadata),
        }
    }
}
