//! Every call that differs between operating systems. No other product crate has a `cfg` on one.
//!
//! The modules `unix` and `windows` export the same names. `docs/platforms.md` lists the differences.

#![allow(unsafe_code)]

mod concurrent;
mod file_clone;
pub mod filesystem;
mod flush;
mod memory;
mod names;
mod network;
mod page_cache;
#[cfg(feature = "signals")]
mod signals;
mod standard_output;
mod stat;
mod thread_clock;
#[cfg(unix)]
mod unix;
mod uptime;
pub mod vfs;
#[cfg(windows)]
mod windows;

pub use concurrent::map_chunks_concurrently;
pub use file_clone::{can_clone_files, clone_file};
pub use flush::*;
pub use memory::measure_memory_bytes;
pub use names::*;
pub use network::*;
pub use page_cache::*;
#[cfg(feature = "signals")]
pub use signals::StopSignals;
pub use standard_output::find_stdout_path;
pub use stat::*;
pub use thread_clock::{ThreadClock, ThreadTimes};
#[cfg(unix)]
pub use unix::*;
pub use uptime::read_uptime;
#[cfg(windows)]
pub use windows::*;

/// What SQLite appends to a database's name for its write-ahead log, that log's index and its rollback journal.
pub const SQLITE_SIDE_FILE_SUFFIXES: [&str; 3] = ["-wal", "-shm", "-journal"];

/// The name of the SQLite VFS that takes no file locks.
pub const SQLITE_VFS_WITHOUT_LOCKS: &str = if cfg!(windows) {
    "win32-none"
} else {
    "unix-none"
};

/// Whether file system notifications report that a file was closed. Only inotify does.
pub const HAS_CLOSE_EVENTS: bool = cfg!(any(target_os = "linux", target_os = "android"));

/// Whether a write may raise no notification until the file is closed or flushed.
pub const DELAYS_WRITE_EVENTS: bool = cfg!(any(target_vendor = "apple", windows));

/// The kind of an advisory file lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    Shared,
    Exclusive,
}

/// What one sync of a whole file system achieves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileSystemSync {
    /// It makes every file durable, or reports an error.
    Complete,
    /// It writes every file, but may leave data in the drive's cache or omit an error.
    Unconfirmed,
    /// There is no such call, or it does not reach the server of a FUSE or network file system.
    Absent,
}

/// Returns the name of this machine.
pub fn get_host_name() -> String {
    gethostname::gethostname().to_string_lossy().into_owned()
}

/// Returns the name at which [`Directory::exchange`] of `name` can leave its target if it does not complete.
pub fn format_displaced_name(name: &str) -> String {
    format!("{name}.displaced")
}
