//! File system access relative to directory descriptors. No call follows a symbolic link.

use std::{fs::File, io, path::Path};

use rustix::{
    fs::{AtFlags, Dir, FileType, Mode, OFlags, RenameFlags, Stat},
    io::Errno,
};

use crate::{
    FileStat, LinkStat, Node,
    vfs::{
        self,
        posix::{self, RenameMode},
    },
};

/// Keeps a read out of the access time, which then shows whether a program has read the file.
const KEEP_ACCESS_TIME: OFlags = cfg_select! {
    target_os = "linux" => OFlags::NOATIME,
    _ => OFlags::empty(),
};
const DIRECTORY_FLAGS: OFlags = OFlags::RDONLY
    .union(OFlags::DIRECTORY)
    .union(OFlags::CLOEXEC);

/// An open directory.
#[derive(Debug)]
pub struct Directory(pub(super) File);

impl FileStat {
    /// Reads the metadata of an open file.
    pub fn read(file: &File) -> io::Result<Self> {
        Ok(Self::from_stat(&rustix::fs::fstat(file)?))
    }

    // The field types of `Stat` differ between platforms.
    #[allow(clippy::unnecessary_cast)]
    fn from_stat(stat: &Stat) -> Self {
        Self {
            size: stat.st_size as u64,
            mtime_ns: convert_to_ns(stat.st_mtime as i64, stat.st_mtime_nsec as i64),
            ctime_ns: convert_to_ns(stat.st_ctime as i64, stat.st_ctime_nsec as i64),
            inode: stat.st_ino as u64,
            executable: stat.st_mode & 0o100 != 0,
        }
    }
}

fn convert_to_ns(seconds: i64, ns: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(ns)
}

impl Directory {
    /// Opens `path`, which the user chose and which may therefore contain symbolic links.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(
            rustix::fs::open(path, DIRECTORY_FLAGS, Mode::empty())?.into(),
        ))
    }

    /// Opens the subdirectory `name`, or with "." this directory again.
    pub fn open_child(&self, name: &str) -> io::Result<Self> {
        let flags = DIRECTORY_FLAGS | OFlags::NOFOLLOW;
        self.open_entry(name, flags).map(Self)
    }

    /// Creates the subdirectory `name` and returns whether it was absent.
    pub fn create_child(&self, name: &str) -> io::Result<bool> {
        match rustix::fs::mkdirat(&self.0, name, Mode::from_raw_mode(0o777)) {
            Err(Errno::EXIST) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    /// Calls `visit` with each name, and with whether the listing says that it is a directory.
    pub fn for_each_name(&self, mut visit: impl FnMut(&[u8], bool)) -> io::Result<()> {
        for entry in Dir::read_from(&self.0)? {
            let entry = entry?;
            if !matches!(entry.file_name().to_bytes(), b"." | b"..") {
                visit(
                    entry.file_name().to_bytes(),
                    entry.file_type() == FileType::Directory,
                );
            }
        }
        Ok(())
    }

    /// Returns whether the directory has no entry. It reads only the first few.
    pub fn is_empty(&self) -> io::Result<bool> {
        for entry in Dir::read_from(&self.0)? {
            if !matches!(entry?.file_name().to_bytes(), b"." | b"..") {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns what `name` refers to, or `None` if it does not exist.
    pub fn get_node(&self, name: &str) -> io::Result<Option<Node>> {
        Ok(self.get_node_and_links(name)?.map(|(node, _)| node))
    }

    /// Like [`Self::get_node`], with further metadata from the same call.
    // The field types of `Stat` differ between platforms.
    #[allow(clippy::unnecessary_cast)]
    pub fn get_node_and_links(&self, name: &str) -> io::Result<Option<(Node, LinkStat)>> {
        let stat = match rustix::fs::statat(&self.0, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => return Ok(None),
            result => result?,
        };
        let node = match FileType::from_raw_mode(stat.st_mode) {
            FileType::RegularFile => Node::File(FileStat::from_stat(&stat)),
            FileType::Directory => Node::Directory,
            FileType::Symlink => Node::Symlink,
            _ => Node::Special,
        };
        let links = LinkStat {
            atime_ns: convert_to_ns(stat.st_atime as i64, stat.st_atime_nsec as i64),
            link_count: stat.st_nlink as u64,
        };
        Ok(Some((node, links)))
    }

    /// Opens the regular file `name` for reading. It does not block if a FIFO has taken its place.
    pub fn open_file(&self, name: &str) -> io::Result<(File, FileStat)> {
        let flags =
            OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let create_type_error = || io::Error::new(io::ErrorKind::NotFound, "not a regular file");
        let opened = match self.open_entry(name, flags | KEEP_ACCESS_TIME) {
            // Only the owner may leave the access time as it is.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::PERM) => {
                self.open_entry(name, flags)
            }
            result => result,
        };
        let file = match opened {
            // It is a socket, or a device without a driver.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::NXIO) => {
                return Err(create_type_error());
            }
            result => result?,
        };
        let stat = rustix::fs::fstat(&file)?;
        match FileType::from_raw_mode(stat.st_mode) {
            FileType::RegularFile => Ok((file, FileStat::from_stat(&stat))),
            _ => Err(create_type_error()),
        }
    }

    /// Creates the file `name`, which must not exist.
    pub fn create_file(&self, name: &str, executable: bool) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let mode = Mode::from_raw_mode(if executable { 0o777 } else { 0o666 });
        Ok(rustix::fs::openat(&self.0, name, flags, mode)?.into())
    }

    /// Removes the file `name`.
    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.0, name, AtFlags::empty())?)
    }

    /// Removes the subdirectory `name`, which fails unless it is empty.
    pub fn remove_child(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.0, name, AtFlags::REMOVEDIR)?)
    }

    /// Renames `name`, which no other program replaces, to `target_name` in `target`, and fails with
    /// `AlreadyExists` if that is taken. Without `RENAME_NOREPLACE`, a crash can leave both names.
    /// Without hard links either, a file that is created just before the rename is replaced.
    pub fn rename_new(&self, name: &str, target: &Self, target_name: &str) -> io::Result<()> {
        posix::rename_new(self, name, target, target_name)
    }

    /// Like [`Self::rename_new`], where other programs may replace `name`, but none creates `target_name`.
    pub fn rename_to_private(
        &self,
        name: &str,
        target: &Self,
        target_name: &str,
    ) -> io::Result<()> {
        posix::rename_to_private(self, name, target, target_name)
    }

    /// Swaps `name` with `target_name` in `target`, atomically if the file system can. Otherwise, as on
    /// Windows, the target first gets the name from [`format_displaced_name`], where it stays after a
    /// crash, or after an error if a program has taken its name meanwhile.
    ///
    /// Without hard links either, `name` becomes a copy of the replaced file. It is left absent if that
    /// does not fit, or is large and `is_modified` returns false for it after the rename.
    pub fn exchange(
        &self,
        name: &str,
        target: &Self,
        target_name: &str,
        is_modified: impl FnOnce(&vfs::File) -> bool,
    ) -> io::Result<()> {
        posix::exchange(self, name, target, target_name, is_modified)
    }

    /// Returns whether both handles refer to one directory.
    pub fn is_same(&self, other: &Self) -> bool {
        let identify = |directory: &Self| {
            rustix::fs::fstat(&directory.0).map(|stat| (stat.st_dev, stat.st_ino))
        };
        identify(self).is_ok_and(|identity| identify(other) == Ok(identity))
    }

    /// Makes this directory's entries durable.
    pub fn sync(&self) -> io::Result<()> {
        crate::sync_file(&self.0)
    }

    fn open_entry(&self, name: &str, flags: OFlags) -> io::Result<File> {
        Ok(rustix::fs::openat(&self.0, name, flags, Mode::empty())?.into())
    }
}

impl posix::PosixDirectory for Directory {
    fn rename(
        &self,
        name: &str,
        target: &Self,
        target_name: &str,
        mode: RenameMode,
    ) -> io::Result<bool> {
        let flags = match mode {
            RenameMode::Replace => {
                rustix::fs::renameat(&self.0, name, &target.0, target_name)?;
                return Ok(true);
            }
            RenameMode::NoReplace => RenameFlags::NOREPLACE,
            RenameMode::Exchange => RenameFlags::EXCHANGE,
        };
        match rustix::fs::renameat_with(&self.0, name, &target.0, target_name, flags) {
            Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    fn link(&self, name: &str, target: &Self, target_name: &str) -> io::Result<()> {
        Ok(rustix::fs::linkat(
            &self.0,
            name,
            &target.0,
            target_name,
            AtFlags::empty(),
        )?)
    }

    /// Linux takes the directory's lock for an `unlink` of `name` with a trailing slash, and then always rejects the call.
    fn wait_for_renames(&self, name: &str) {
        if cfg!(any(target_os = "linux", target_os = "android")) {
            let _ = self.remove_file(&format!("{name}/"));
        }
    }
}

/// Returns the current time of the file system that holds `file`, at that file system's granularity.
pub fn read_clock_ns(file: &File) -> io::Result<i64> {
    use rustix::fs::{Timespec, Timestamps, UTIME_NOW};
    let now = Timespec {
        tv_sec: 0,
        tv_nsec: UTIME_NOW,
    };
    // On Linux, reading a timestamp makes the file's next one fine-grained.
    FileStat::read(file)?;
    rustix::fs::futimens(
        file,
        &Timestamps {
            last_access: now,
            last_modification: now,
        },
    )?;
    Ok(FileStat::read(file)?.mtime_ns)
}

/// Returns whether `error` means that the path does not lead to a file of the expected type.
pub fn is_absent(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
    ) || Errno::from_io_error(error) == Some(Errno::LOOP)
}
