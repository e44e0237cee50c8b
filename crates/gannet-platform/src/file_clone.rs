//! Copy-on-write clones (reflinks), which share their source's storage until either file is written.

use std::{io, path::Path};

/// Returns whether the type of the file system of `directory` has clones. [`clone_file`] can still fail there,
/// as on an XFS that was formatted without them.
pub fn can_clone_files(directory: &Path) -> bool {
    system::can_clone_files(directory)
}

/// Creates `target` as a clone of `source`. It never copies data, flushes nothing, and leaves no file if it fails.
pub fn clone_file(source: &Path, target: &Path) -> io::Result<()> {
    system::clone_file(source, target)
}

#[cfg(target_os = "linux")]
mod system {
    use std::{
        fs::{self, File},
        io,
        path::Path,
    };

    pub fn can_clone_files(directory: &Path) -> bool {
        /// The magic numbers of Btrfs and XFS.
        const TYPES: [u32; 2] = [0x9123_683e, 0x5846_5342];
        rustix::fs::statfs(directory).is_ok_and(|stat| TYPES.contains(&(stat.f_type as _)))
    }

    pub fn clone_file(source: &Path, target: &Path) -> io::Result<()> {
        let source = File::open(source)?;
        let result = rustix::fs::ioctl_ficlone(File::create_new(target)?, source);
        Ok(result.inspect_err(|_| _ = fs::remove_file(target))?)
    }
}

#[cfg(target_vendor = "apple")]
mod system {
    use std::{fs::File, io, path::Path};

    use rustix::fs::{CWD, CloneFlags, fclonefileat, statfs};

    pub fn can_clone_files(directory: &Path) -> bool {
        statfs(directory).is_ok_and(|stat| {
            (stat.f_fstypename.map(|character| character as u8)).starts_with(b"apfs\0")
        })
    }

    pub fn clone_file(source: &Path, target: &Path) -> io::Result<()> {
        let source = File::open(source)?;
        Ok(fclonefileat(source, CWD, target, CloneFlags::empty())?)
    }
}

#[cfg(not(any(target_os = "linux", target_vendor = "apple")))]
mod system {
    use std::{io, path::Path};

    pub fn can_clone_files(_: &Path) -> bool {
        false
    }

    pub fn clone_file(_: &Path, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
