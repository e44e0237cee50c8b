//! Other handles of a file, which an open with a conflicting share mode reveals.

use std::{fs::File, io, os::windows::fs::OpenOptionsExt, path::Path};

use windows_sys::Win32::{Foundation::ERROR_SHARING_VIOLATION, Storage::FileSystem::*};

use super::{
    SHARE_ALL,
    file::{try_lock_byte, unlock_byte},
    has_code,
    oplock::OplockedFile,
    reopen_file,
};
use crate::{FileUse, LockMode, WriterKind};

const DENY_WRITERS: u32 = FILE_SHARE_READ | FILE_SHARE_DELETE;
/// SQLite locks this byte before a connection first reads the database.
const SQLITE_PENDING_BYTE_OFFSET: u64 = 1 << 30;

/// On a file system without oplocks the answer is `false`, since asking could fail a program's open.
pub fn has_writer(file: &File) -> bool {
    probe_writer(file) == FileUse::Open
}

pub fn probe_writer(file: &File) -> FileUse {
    probe_file(file, FILE_READ_DATA)
}

/// It overlooks a reader that permits deletion.
pub fn get_file_use(file: &File) -> FileUse {
    probe_file(file, FILE_READ_DATA | DELETE)
}

/// Without oplocks, a connection that opens in the instant in which this returns `false` becomes read-only.
pub fn is_database_open(file: &File) -> bool {
    // SQLite never permits deletion, and Gannet's own handles do.
    let access = FILE_READ_DATA | DELETE;
    match convert_probe(OplockedFile::reopen(file, access, SHARE_ALL)) {
        FileUse::Unknown => {
            convert_probe(reopen_file(file, access, SHARE_ALL).map(Some)) == FileUse::Open
        }
        file_use => file_use == FileUse::Open,
    }
}

/// Returns `None`: only taking a lock would tell, and that could fail a connection.
pub fn is_byte_locked(_: &File, _offset: u64) -> Option<bool> {
    None
}

/// Returns `None`, since Windows does not show how another handle was opened.
pub fn find_writer_kind(_: &File) -> Option<WriterKind> {
    None
}

fn probe_file(file: &File, access: u32) -> FileUse {
    convert_probe(OplockedFile::reopen(file, access, DENY_WRITERS))
}

fn convert_probe<T>(result: io::Result<Option<T>>) -> FileUse {
    match result {
        Ok(Some(_)) => FileUse::Closed,
        Err(error) if has_code(&error, &[ERROR_SHARING_VIOLATION]) => FileUse::Open,
        _ => FileUse::Unknown,
    }
}

/// The handle permits every other use: SQLite opens a database read-only at its first sharing violation.
pub fn open_without_following(path: &Path) -> io::Result<File> {
    File::options()
        .read(true)
        .write(true)
        .custom_flags(FILE_FLAG_OPEN_REPARSE_POINT)
        .open(path)
}

/// It only excludes SQLite connections. One that opens meanwhile finds the database locked.
pub fn run_exclusively<T>(file: &File, action: impl FnOnce() -> T) -> io::Result<T> {
    if !try_lock_byte(file, SQLITE_PENDING_BYTE_OFFSET, LockMode::Exclusive)? {
        return Err(io::ErrorKind::WouldBlock.into());
    }
    let value = (!is_database_open(file)).then(action);
    unlock_byte(file, SQLITE_PENDING_BYTE_OFFSET)?;
    value.ok_or(io::ErrorKind::WouldBlock.into())
}

pub(crate) fn take_unclosed_file(_: &Path) -> Option<File> {
    None
}

/// Closing a handle releases only that handle's locks.
pub(crate) fn close_guarded_file(_: File, _is_lockable: bool) {}
