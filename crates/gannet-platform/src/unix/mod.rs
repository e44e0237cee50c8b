//! Linux, Android, macOS and iOS.

mod attributes;
mod autostart;
mod directory;
mod file;
mod file_use;
mod holes;
mod mount;
mod notification;
mod process;
pub(crate) mod system_flush;

use std::io;

#[cfg(feature = "watcher")]
pub use notify::RecommendedWatcher as DirectoryWatcher;

pub use self::{
    attributes::*, autostart::*, directory::*, file::*, file_use::*, holes::*, mount::*,
    notification::*, process::*,
};

/// Converts the return value of a C function that sets `errno`.
fn check_status(status: libc::c_int) -> io::Result<()> {
    match status {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
