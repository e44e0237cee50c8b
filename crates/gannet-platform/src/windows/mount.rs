//! The properties of volumes.

use std::{
    io,
    path::{Component, Path, PathBuf, Prefix},
    ptr,
};

use windows_sys::Win32::Storage::FileSystem::GetDiskFreeSpaceExW;

use super::{Directory, check_status, file::encode_path};

impl Directory {
    /// A mounted volume is a reparse point, which [`Self::open_child`] does not enter.
    pub fn is_mount_point(&self) -> io::Result<bool> {
        Ok(self.get_path().parent().is_none())
    }

    pub fn read_mount_id(&self) -> Option<String> {
        None
    }

    pub fn has_native_modes(&self) -> bool {
        false
    }
}

/// No scan enters a mounted volume, so none is listed.
pub fn list_mounts() -> io::Result<Vec<(PathBuf, String)>> {
    Ok(Vec::new())
}

/// The canonical path of a network share is a UNC path, even if the share has a drive letter.
pub fn has_coherent_mappings(directory: &Path) -> bool {
    !directory.canonicalize().is_ok_and(|path| {
        matches!(path.components().next(), Some(Component::Prefix(prefix)) if matches!(prefix.kind(), Prefix::VerbatimUNC(..)))
    })
}

pub fn measure_disk(path: &Path) -> io::Result<(u64, u64)> {
    let mut directory = path.canonicalize()?;
    if !directory.is_dir() {
        directory.pop();
    }
    let directory = encode_path(&directory.join(""));
    let (mut free_bytes, mut total_bytes) = (0, 0);
    // SAFETY: `directory` ends with a NUL, and the last output is optional.
    check_status(unsafe {
        GetDiskFreeSpaceExW(
            directory.as_ptr(),
            &mut free_bytes,
            &mut total_bytes,
            ptr::null_mut(),
        )
    })?;
    Ok((free_bytes, total_bytes))
}
