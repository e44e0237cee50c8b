//! Windows 10 and later. Each function has the contract of its namesake in `unix`, unless it says otherwise.

mod autostart;
mod directory;
mod entry_buffer;
mod file;
mod file_use;
mod mount;
mod notification;
mod oplock;
mod process;
mod security;
pub(crate) mod system_flush;
#[cfg(feature = "watcher")]
mod watcher;

use std::{
    fs::File,
    io,
    os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle},
    ptr,
};

use windows_sys::Win32::{
    Foundation::{
        ERROR_INVALID_FUNCTION, ERROR_INVALID_PARAMETER, ERROR_NOT_SUPPORTED, FALSE,
        INVALID_HANDLE_VALUE, TRUE, WIN32_ERROR,
    },
    Storage::FileSystem::{FILE_SHARE_DELETE, FILE_SHARE_READ, FILE_SHARE_WRITE, ReOpenFile},
    System::Threading::CreateEventW,
};

#[cfg(feature = "watcher")]
pub use self::watcher::DirectoryWatcher;
pub use self::{
    autostart::*, directory::*, file::*, file_use::*, mount::*, notification::*, process::*,
    security::*,
};

const SHARE_ALL: u32 = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;

/// Converts the `BOOL` of a function that sets the last error.
fn check_status(status: i32) -> io::Result<()> {
    match status {
        0 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

fn has_code(error: &io::Error, codes: &[WIN32_ERROR]) -> bool {
    (error.raw_os_error()).is_some_and(|code| codes.contains(&(code as WIN32_ERROR)))
}

/// Treats as success the errors by which a file system says that it lacks a feature.
fn ignore_unsupported(result: io::Result<()>) -> io::Result<()> {
    let codes = [
        ERROR_INVALID_FUNCTION,
        ERROR_INVALID_PARAMETER,
        ERROR_NOT_SUPPORTED,
    ];
    match result {
        Err(error) if has_code(&error, &codes) => Ok(()),
        result => result,
    }
}

/// Opens `file` again, without resolving a path.
fn reopen_file(file: &File, access: u32, share_mode: u32) -> io::Result<File> {
    // SAFETY: `file` keeps its handle open, and nothing else owns the new one.
    unsafe {
        match ReOpenFile(file.as_raw_handle(), access, share_mode, 0) {
            INVALID_HANDLE_VALUE => Err(io::Error::last_os_error()),
            handle => Ok(File::from_raw_handle(handle)),
        }
    }
}

/// Returns an event that is not set, and that no wait resets.
fn create_event() -> io::Result<OwnedHandle> {
    // SAFETY: both pointers may be null, and nothing else owns the new handle.
    unsafe {
        let event = CreateEventW(ptr::null(), TRUE, FALSE, ptr::null());
        check_status((!event.is_null()).into())?;
        Ok(OwnedHandle::from_raw_handle(event))
    }
}
