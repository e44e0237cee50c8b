//! The system calls of [`crate::Flush`]. Each that Linux has goes through the C library, so that a simulated disk sees it.

use std::{fs::File, io, sync::LazyLock};

use rustix::io::Errno;

use super::Directory;
use crate::FileSystemSync;

/// Whether a plain fsync leaves the data in the drive's cache, which one `F_FULLFSYNC` then flushes for all files.
pub const DEFERS_CACHE_FLUSH: bool = cfg!(target_vendor = "apple");

const TMPFS_TYPE: u32 = 0x0102_1994;
/// The magic numbers of ext4, XFS, Btrfs, F2FS and tmpfs, whose `syncfs` also flushes the drive's cache.
const COMPLETE_SYNC_TYPES: [u32; 5] = [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, TMPFS_TYPE];
/// `syncfs` reports errors of file data since Linux 5.8, and those of the journal since this release.
const FIRST_REPORTING_KERNEL: (u32, u32) = (5, 17);

impl Directory {
    /// Returns what a sync of this directory's file system achieves.
    pub fn get_file_system_sync(&self) -> FileSystemSync {
        static REPORTS_ERRORS: LazyLock<bool> = LazyLock::new(|| {
            let release = std::fs::read_to_string("/proc/sys/kernel/osrelease");
            release.is_ok_and(|release| reports_sync_errors(&release))
        });
        match read_type(self) {
            None => FileSystemSync::Absent,
            Some(kind) if super::mount::REMOTE_TYPES.contains(&kind) => FileSystemSync::Absent,
            Some(kind) if COMPLETE_SYNC_TYPES.contains(&kind) && *REPORTS_ERRORS => {
                FileSystemSync::Complete
            }
            Some(_) => FileSystemSync::Unconfirmed,
        }
    }
}

fn reports_sync_errors(kernel_release: &str) -> bool {
    let mut numbers = (kernel_release.split(|character: char| !character.is_ascii_digit()))
        .map(|digits| digits.parse::<u32>().ok());
    (numbers.next().flatten().zip(numbers.next().flatten())) >= Some(FIRST_REPORTING_KERNEL)
}

/// Returns the magic number of a Linux file system.
fn read_type(directory: &Directory) -> Option<u32> {
    let stat = rustix::fs::fstatfs(&directory.0).ok()?;
    cfg!(target_os = "linux").then_some(stat.f_type as _)
}

pub fn is_in_memory(directory: &Directory) -> bool {
    read_type(directory) == Some(TMPFS_TYPE)
}

pub fn read_device(file: &File) -> Option<u64> {
    Some(std::os::unix::fs::MetadataExt::dev(&file.metadata().ok()?))
}

pub fn read_directory_device(directory: &Directory) -> Option<u64> {
    read_device(&directory.0)
}

/// Returns how much data of all file systems has yet to reach its disk.
pub fn read_dirty_bytes() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    let read_field = |name| {
        let value = text.lines().find_map(|line| line.strip_prefix(name))?;
        value.trim_end_matches("kB").trim().parse::<u64>().ok()
    };
    Some((read_field("Dirty:")? + read_field("Writeback:")?) << 10)
}

pub fn sync_file_system(directory: &Directory) -> io::Result<()> {
    sync_file_system_of(&directory.0)
}

pub fn sync_file_system_of(file: &File) -> io::Result<()> {
    cfg_select! {
        // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
        target_os = "linux" => {
            super::check_status(unsafe { libc::syncfs(std::os::fd::AsRawFd::as_raw_fd(file)) })
        }
        _ => {
            let _ = file;
            Err(io::ErrorKind::Unsupported.into())
        }
    }
}

/// Does the part of an fsync that a shared flush leaves. On Linux that is to report the file's own
/// write errors, which another descriptor's `syncfs` may have missed.
pub fn sync_shared_file(file: &File) -> io::Result<()> {
    cfg_select! {
        target_os = "linux" => {
            let descriptor = std::os::fd::AsRawFd::as_raw_fd(file);
            // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
            super::check_status(unsafe {
                libc::sync_file_range(descriptor, 0, 0, libc::SYNC_FILE_RANGE_WAIT_BEFORE)
            })
        }
        _ => { Ok(rustix::fs::fsync(file)?) }
    }
}

pub fn sync_shared_directory(directory: &Directory) -> io::Result<()> {
    sync_shared_file(&directory.0)
}

pub fn sync_data(file: &File) -> io::Result<()> {
    retry_without_cache_flush(file, file.sync_data())
}

pub fn sync_file(file: &File) -> io::Result<()> {
    retry_without_cache_flush(file, file.sync_all())
}

/// On Apple's systems the standard library calls `F_FULLFSYNC`, which SMB and some FUSE servers reject.
fn retry_without_cache_flush(file: &File, result: io::Result<()>) -> io::Result<()> {
    let rejections = [Errno::NOTSUP, Errno::OPNOTSUPP, Errno::NOTTY, Errno::INVAL];
    match result.as_ref().err().and_then(Errno::from_io_error) {
        Some(code) if DEFERS_CACHE_FLUSH && rejections.contains(&code) => {
            Ok(rustix::fs::fsync(file)?)
        }
        _ => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn syncfs_of_an_old_or_unknown_kernel_is_not_trusted() {
        for release in ["4.18.0-553.el8_10.x86_64", "5.4.0", "5.16-rc1", "", "6"] {
            assert!(!reports_sync_errors(release), "{release}");
        }
        for release in ["5.17.0", "6.1.0-18-amd64\n", "10.0"] {
            assert!(reports_sync_errors(release), "{release}");
        }
    }
}
