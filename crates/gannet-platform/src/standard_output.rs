//! The file to which a shell has redirected standard output.

use std::{fs::File, io, path::PathBuf};

/// Returns the path of standard output if it is a regular file, and `None` for a terminal or a pipe.
pub fn find_stdout_path() -> Option<PathBuf> {
    #[cfg(unix)]
    let handle = std::os::fd::AsFd::as_fd(&io::stdout()).try_clone_to_owned();
    #[cfg(windows)]
    let handle = std::os::windows::io::AsHandle::as_handle(&io::stdout()).try_clone_to_owned();
    let file = File::from(handle.ok()?);
    file.metadata().ok()?.is_file().then(|| find_path(&file))?
}

#[cfg(target_vendor = "apple")]
fn find_path(file: &File) -> Option<PathBuf> {
    use std::os::unix::ffi::OsStringExt;
    let path = rustix::fs::getpath(file).ok()?;
    Some(std::ffi::OsString::from_vec(path.into_bytes()).into())
}

#[cfg(all(unix, not(target_vendor = "apple")))]
fn find_path(file: &File) -> Option<PathBuf> {
    use std::os::fd::AsRawFd;
    std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()
}

#[cfg(windows)]
fn find_path(file: &File) -> Option<PathBuf> {
    use std::os::windows::{ffi::OsStringExt, io::AsRawHandle};
    use windows_sys::Win32::Storage::FileSystem::GetFinalPathNameByHandleW;
    let mut buffer = vec![0u16; 1 << 15];
    // SAFETY: the handle is open, and `buffer` has the given length.
    let length = unsafe {
        GetFinalPathNameByHandleW(
            file.as_raw_handle(),
            buffer.as_mut_ptr(),
            buffer.len() as u32,
            0,
        )
    };
    let name = buffer
        .get(..length as usize)
        .filter(|name| !name.is_empty())?;
    let path = PathBuf::from(std::ffi::OsString::from_wide(name));
    Some(dunce::simplified(&path).to_owned())
}
