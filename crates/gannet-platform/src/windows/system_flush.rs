//! The system calls of [`crate::Flush`]. Only an administrator may flush a volume, so no flush is shared.

use std::{fs::File, io};

use super::Directory;
use crate::FileSystemSync;

pub const DEFERS_CACHE_FLUSH: bool = false;

impl Directory {
    pub fn get_file_system_sync(&self) -> FileSystemSync {
        FileSystemSync::Absent
    }
}

pub fn is_in_memory(_: &Directory) -> bool {
    false
}

pub fn read_device(_: &File) -> Option<u64> {
    None
}

pub fn read_directory_device(_: &Directory) -> Option<u64> {
    None
}

pub fn read_dirty_bytes() -> Option<u64> {
    None
}

pub fn sync_file_system(_: &Directory) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn sync_file_system_of(_: &File) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn sync_shared_file(file: &File) -> io::Result<()> {
    file.sync_all()
}

pub fn sync_shared_directory(directory: &Directory) -> io::Result<()> {
    directory.sync()
}

pub fn sync_data(file: &File) -> io::Result<()> {
    file.sync_data()
}

pub fn sync_file(file: &File) -> io::Result<()> {
    file.sync_all()
}
