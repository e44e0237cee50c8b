//! The metadata of directory entries.

/// The metadata that reveals a change to a regular file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileStat {
    pub size: u64,
    pub mtime_ns: i64,
    pub ctime_ns: i64,
    pub inode: u64,
    pub executable: bool,
}

/// The metadata that every platform gives without opening a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathMetadata {
    /// On Windows it is also true for a symbolic link to a file.
    pub is_file: bool,
    pub size: u64,
    pub mtime_ns: i64,
}

/// What a name refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node {
    File(FileStat),
    Directory,
    Symlink,
    Special,
}

/// What a read or a hard link changes about a file, and [`FileStat`] therefore omits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkStat {
    pub atime_ns: i64,
    /// It is 0 where it is not read.
    pub link_count: u64,
}

/// Whether a file has other descriptors, in any process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileUse {
    Closed,
    Open,
    /// The platform or the file system has no leases, or the file belongs to another user.
    Unknown,
}

/// How a descriptor that can write a database was opened, from the least to the most intrusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriterKind {
    /// By SQLite's own VFS.
    Sqlite,
    /// For reading and writing with other flags, as by another VFS or a program that edits the bytes.
    ReadWrite,
    /// For writing only, as by a copy in progress. No SQLite connection can work that way.
    WriteOnly,
}

impl FileStat {
    /// Returns a value that matches no file, so that the next scan compares the content.
    pub fn to_untrusted(self) -> Self {
        Self {
            ctime_ns: i64::MIN,
            ..self
        }
    }

    /// Returns whether a write at or after the file system time `clock_ns` could leave this metadata as it is.
    pub fn is_racy(&self, clock_ns: i64) -> bool {
        self.mtime_ns >= clock_ns && self.ctime_ns >= clock_ns
    }

    /// Returns the value to remember for a file whose content was examined after `clock_ns`.
    pub fn to_cached(self, clock_ns: i64) -> Self {
        match self.is_racy(clock_ns) {
            true => self.to_untrusted(),
            false => self,
        }
    }

    /// Compares everything but the ctime, which a rename updates.
    pub fn matches_after_rename(&self, other: &Self) -> bool {
        self.to_untrusted() == other.to_untrusted()
    }
}
