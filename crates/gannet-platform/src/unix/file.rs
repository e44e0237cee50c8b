//! Creation, durability and locks of files.

use std::{
    fs::{DirBuilder, File, FileTimes},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::Path,
};
pub use std::{
    fs::{canonicalize, rename as rename_file},
    os::unix::fs::FileExt,
};

use rustix::{
    fs::{AtFlags, FlockOperation, Mode, OFlags, flock},
    io::Errno,
};

use crate::{LockMode, PathMetadata};

/// Reads the metadata of `path` without opening it or following a final symbolic link.
pub fn read_path_metadata(path: &Path) -> io::Result<PathMetadata> {
    let metadata = path.symlink_metadata()?;
    Ok(PathMetadata {
        is_file: metadata.is_file(),
        size: metadata.len(),
        mtime_ns: (metadata.mtime().saturating_mul(1_000_000_000))
            .saturating_add(metadata.mtime_nsec()),
    })
}

/// Creates the file at `path`, which must not exist, with the permissions `mode`, and opens it for writing.
pub fn create_new_file(path: &Path, mode: u32) -> io::Result<File> {
    File::options()
        .write(true)
        .create_new(true)
        .mode(mode)
        .open(path)
}

/// Creates the file at `path`, which must not exist, accessible only to this user, for reading and writing.
pub(crate) fn create_temporary_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create_new(true);
    options.mode(0o600).open(path)
}

/// Creates the directory at `path`, accessible only to this user, unless it exists.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Gives the directory at `path` the owner of its parent, if this user may. It follows no symbolic link.
pub fn inherit_directory_owner(path: &Path) -> io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let directory = rustix::fs::open(path, flags, Mode::empty())?;
    let parent = rustix::fs::statat(&directory, "..", AtFlags::empty())?;
    if rustix::fs::fstat(&directory)?.st_uid != parent.st_uid {
        std::os::unix::fs::fchown(&directory, Some(parent.st_uid), Some(parent.st_gid))?;
    }
    Ok(())
}

/// Makes the existing directory at `path` accessible only to its owner.
pub fn restrict_directory(path: &Path) -> io::Result<()> {
    match path.metadata()?.permissions().mode() {
        mode if mode & 0o077 == 0 => Ok(()),
        mode => std::fs::set_permissions(path, PermissionsExt::from_mode(mode & !0o077)),
    }
}

/// Makes the entries of the directory at `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    crate::sync_file(&File::open(path)?)
}

/// Makes the content of `file` durable, although it is open only for reading.
pub fn sync_read_only_file(file: &File) -> io::Result<()> {
    crate::sync_file(file)
}

/// Returns the number of names that a file has.
pub fn get_link_count(metadata: &std::fs::Metadata) -> u64 {
    std::os::unix::fs::MetadataExt::nlink(metadata)
}

/// Returns the read and write bits of the group and of others that a file lacks, or that a directory
/// makes useless to the files in it.
pub fn get_denied_permissions(metadata: &std::fs::Metadata) -> u32 {
    let mode = std::os::unix::fs::MetadataExt::mode(metadata);
    match metadata.is_dir() {
        true => (!mode & 0o011) * 0o6,
        false => !mode & 0o066,
    }
}

/// Clears the permission bits `bits` of `file`, unless its file system stores none.
pub fn remove_permissions(file: &File, bits: u32) -> io::Result<()> {
    use std::os::unix::fs::PermissionsExt;
    if bits == 0 {
        return Ok(());
    }
    let mode = file.metadata()?.permissions().mode();
    // Whoever may not read a file may not execute it either.
    let bits = bits | (bits & 0o044) >> 2;
    match file.set_permissions(PermissionsExt::from_mode(mode & !bits)) {
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported
            ) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Sets the timestamps of `file`, which may be open only for reading.
pub fn set_file_times(file: &File, times: FileTimes) -> io::Result<()> {
    file.set_times(times)
}

/// Waits for the advisory lock of `file`. [`File::lock`] is unsupported on Android.
pub fn lock_file(file: &File, mode: LockMode) -> io::Result<()> {
    let operation = match mode {
        LockMode::Shared => FlockOperation::LockShared,
        LockMode::Exclusive => FlockOperation::LockExclusive,
    };
    Ok(flock(file, operation)?)
}

/// Takes the advisory lock of `file` if it is free, and returns whether it was.
pub fn try_lock_file(file: &File, mode: LockMode) -> io::Result<bool> {
    let operation = match mode {
        LockMode::Shared => FlockOperation::NonBlockingLockShared,
        LockMode::Exclusive => FlockOperation::NonBlockingLockExclusive,
    };
    match flock(file, operation) {
        Err(Errno::WOULDBLOCK) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// Releases the advisory lock of `file`.
pub fn unlock_file(file: &File) -> io::Result<()> {
    Ok(flock(file, FlockOperation::Unlock)?)
}

/// Returns whether `error` is the device's report of an unreadable sector.
pub fn is_media_error(error: &io::Error) -> bool {
    error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}
