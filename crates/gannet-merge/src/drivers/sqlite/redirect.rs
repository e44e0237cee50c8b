//! Has a connection read and write a [`PagedFile`] in place of the empty file that it has opened.
//!
//! Journals and every other call still go to SQLite's own VFS (<https://sqlite.org/c3ref/io_methods.html>).

#![allow(unsafe_code)]

use std::{
    cell::Cell,
    ffi::{CStr, CString, c_int, c_void},
    io, ptr, slice,
    sync::{Arc, Once},
};

use parking_lot::RwLock;
use rusqlite::ffi::{
    SQLITE_FULL, SQLITE_IOERR_READ, SQLITE_IOERR_SHORT_READ, SQLITE_IOERR_WRITE, SQLITE_OK,
    SQLITE_OPEN_MAIN_DB, sqlite3_file, sqlite3_filename, sqlite3_io_methods, sqlite3_vfs,
    sqlite3_vfs_find, sqlite3_vfs_register,
};
use tempfile::TempPath;

use crate::PagedFile;

const VFS_NAME: &CStr = c"gannet-merge";

pub type SharedFile = Arc<RwLock<PagedFile>>;

thread_local! {
    /// For the connection that this thread is opening.
    static PENDING: Cell<Option<(TempPath, SharedFile)>> = const { Cell::new(None) };
}

/// A copy of `base` with another name and `xOpen`.
#[repr(C)]
struct RedirectingVfs {
    vfs: sqlite3_vfs,
    base: *mut sqlite3_vfs,
}

/// A copy of `base` with other methods for the content. [`close_file`] frees it.
#[repr(C)]
struct Redirection {
    methods: sqlite3_io_methods,
    base: *const sqlite3_io_methods,
    content: SharedFile,
    _placeholder: TempPath,
}

/// Calls `open` with the name of a VFS that takes no locks. The database that it opens has `content`.
pub fn redirect_database<T>(
    placeholder: TempPath,
    content: SharedFile,
    open: impl FnOnce(&CStr) -> T,
) -> T {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        let base_name =
            CString::new(gannet_platform::SQLITE_VFS_WITHOUT_LOCKS).expect("it has no NUL");
        // SAFETY: a built-in VFS and the leaked copy last as long as the process. Without the
        // registration, SQLite refuses the name.
        unsafe {
            let base = sqlite3_vfs_find(base_name.as_ptr());
            if !base.is_null() {
                let vfs = sqlite3_vfs {
                    pNext: ptr::null_mut(),
                    zName: VFS_NAME.as_ptr(),
                    xOpen: Some(open_file),
                    ..*base
                };
                sqlite3_vfs_register(
                    Box::into_raw(Box::new(RedirectingVfs { vfs, base })).cast(),
                    0,
                );
            }
        }
    });
    PENDING.set(Some((placeholder, content)));
    let connection = open(VFS_NAME);
    PENDING.set(None);
    connection
}

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    name: sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is the first field of a `RedirectingVfs`, and the other arguments are SQLite's.
    // A successful `xOpen` sets `pMethods` to a static table. The box stays until the file is closed.
    unsafe {
        let base = (*vfs.cast::<RedirectingVfs>()).base;
        let open = (*base).xOpen.expect("every VFS has xOpen");
        let code = open(base, name, file, flags, output_flags);
        if code == SQLITE_OK
            && flags & SQLITE_OPEN_MAIN_DB != 0
            && let Some((placeholder, content)) = PENDING.take()
        {
            let base = (*file).pMethods;
            let methods = sqlite3_io_methods {
                // Later versions add memory mapping, which would show the placeholder.
                iVersion: (*base).iVersion.min(2),
                xClose: Some(close_file),
                xRead: Some(read_file),
                xWrite: Some(write_file),
                xTruncate: Some(truncate_file),
                xFileSize: Some(get_file_size),
                ..*base
            };
            let redirection = Redirection {
                methods,
                base,
                content,
                _placeholder: placeholder,
            };
            (*file).pMethods = Box::into_raw(Box::new(redirection)).cast();
        }
        code
    }
}

/// `file` must be open and redirected, as it is whenever SQLite calls one of the methods below.
unsafe fn get_content<'a>(file: *mut sqlite3_file) -> &'a SharedFile {
    // SAFETY: the caller guarantees it.
    unsafe { &(*(*file).pMethods.cast::<Redirection>()).content }
}

fn convert_write_result(result: io::Result<()>) -> c_int {
    match result {
        Ok(()) => SQLITE_OK,
        Err(error) if error.kind() == io::ErrorKind::StorageFull => SQLITE_FULL,
        Err(_) => SQLITE_IOERR_WRITE,
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: `pMethods` is the box of `open_file`, and no longer names it afterwards.
    unsafe {
        let redirection = Box::from_raw((*file).pMethods.cast::<Redirection>().cast_mut());
        (*file).pMethods = redirection.base;
        (*redirection.base)
            .xClose
            .map_or(SQLITE_OK, |close| close(file))
    }
}

unsafe extern "C" fn read_file(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes its file, and a buffer of `length` bytes. A short read must fill that with zeros.
    let (content, buffer) = unsafe {
        ptr::write_bytes(buffer.cast::<u8>(), 0, length as usize);
        (
            get_content(file).read(),
            slice::from_raw_parts_mut(buffer.cast::<u8>(), length as usize),
        )
    };
    let available = content
        .get_size()
        .saturating_sub(offset as u64)
        .min(length as u64) as usize;
    match content.read_exact_at(
        &mut buffer[..available],
        (offset as u64).min(content.get_size()),
    ) {
        Ok(()) if available == buffer.len() => SQLITE_OK,
        Ok(()) => SQLITE_IOERR_SHORT_READ,
        Err(_) => SQLITE_IOERR_READ,
    }
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes its file, and `length` initialized bytes.
    let (content, bytes) = unsafe {
        (
            get_content(file),
            slice::from_raw_parts(bytes.cast::<u8>(), length as usize),
        )
    };
    convert_write_result(content.write().write_all_at(bytes, offset as u64))
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, size: i64) -> c_int {
    // SAFETY: SQLite passes its file.
    convert_write_result(unsafe { get_content(file) }.write().truncate(size as u64))
}

unsafe extern "C" fn get_file_size(file: *mut sqlite3_file, size: *mut i64) -> c_int {
    // SAFETY: SQLite passes its file, and a valid `size`.
    unsafe { *size = get_content(file).read().get_size() as i64 };
    SQLITE_OK
}
