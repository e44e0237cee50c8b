//! Replacements for the C library's write, truncate and fsync functions. Without a disk they only make the system call.
#![allow(unsafe_code, reason = "the module replaces system call wrappers")]

use std::{
    cell::Cell,
    fs::{self, File},
    io::{self, Seek, Write},
    mem::ManuallyDrop,
    os::fd::FromRawFd,
    sync::OnceLock,
};

use libc::{c_int, c_long, c_void, off_t, size_t, ssize_t};

use crate::{DIRECTORY_VARIABLE, Disk, Fault};

#[derive(Clone, Copy)]
enum Call {
    /// With no offset, the file's position.
    Write {
        offset: Option<off_t>,
        length: size_t,
    },
    Truncate {
        length: off_t,
    },
    Sync,
    SyncFileSystem,
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(descriptor: c_int, buffer: *const c_void, length: size_t) -> ssize_t {
    // SAFETY: the caller's buffer is passed on, with at most its length.
    let perform =
        |length: size_t| unsafe { libc::syscall(libc::SYS_write, descriptor, buffer, length) };
    intercept(
        descriptor,
        Call::Write {
            offset: None,
            length,
        },
        length,
        perform,
    ) as ssize_t
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    buffer: *const c_void,
    length: size_t,
    offset: off_t,
) -> ssize_t {
    // SAFETY: the caller's buffer is passed on, with at most its length.
    let perform = |length: size_t| unsafe {
        libc::syscall(libc::SYS_pwrite64, descriptor, buffer, length, offset)
    };
    intercept(
        descriptor,
        Call::Write {
            offset: Some(offset),
            length,
        },
        length,
        perform,
    ) as ssize_t
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite(
    descriptor: c_int,
    buffer: *const c_void,
    length: size_t,
    offset: off_t,
) -> ssize_t {
    // SAFETY: the contract is the same.
    unsafe { pwrite64(descriptor, buffer, length, offset) }
}

#[unsafe(no_mangle)]
extern "C" fn ftruncate64(descriptor: c_int, length: off_t) -> c_int {
    // SAFETY: the call takes no pointer.
    let perform = |_| unsafe { libc::syscall(libc::SYS_ftruncate, descriptor, length) };
    intercept(descriptor, Call::Truncate { length }, 0, perform) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn ftruncate(descriptor: c_int, length: off_t) -> c_int {
    ftruncate64(descriptor, length)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    intercept(descriptor, Call::Sync, 0, |_| unsafe {
        libc::syscall(libc::SYS_fsync, descriptor)
    }) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    intercept(descriptor, Call::Sync, 0, |_| unsafe {
        libc::syscall(libc::SYS_fdatasync, descriptor)
    }) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn syncfs(descriptor: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    intercept(descriptor, Call::SyncFileSystem, 0, |_| unsafe {
        libc::syscall(libc::SYS_syncfs, descriptor)
    }) as c_int
}

/// Simulates `call` if `descriptor` is on the disk. `perform` makes the real call, with a given write length.
fn intercept(
    descriptor: c_int,
    call: Call,
    length: size_t,
    perform: impl Fn(size_t) -> c_long,
) -> c_long {
    static DISK: OnceLock<Option<Disk>> = OnceLock::new();
    thread_local!(static IS_SIMULATING: Cell<bool> = const { Cell::new(false) });

    let disk = DISK.get_or_init(|| {
        std::env::var_os(DIRECTORY_VARIABLE).map(|directory| Disk::open(directory.into()))
    });
    let is_on_disk = |disk: &&Disk| {
        !IS_SIMULATING.get()
            && fs::read_link(get_descriptor_path(descriptor))
                .is_ok_and(|path| path.starts_with(disk.get_path()))
    };
    let Some(disk) = disk.as_ref().filter(is_on_disk) else {
        return perform(length);
    };
    IS_SIMULATING.set(true);
    let result = simulate(disk, descriptor, call, perform)
        .expect("the simulated disk's own files are accessible");
    IS_SIMULATING.set(false);
    result.unwrap_or_else(|code| {
        // SAFETY: the pointer is to this thread's `errno`.
        unsafe { *libc::__errno_location() = code };
        -1
    })
}

/// Returns the call's result or its error code.
fn simulate(
    disk: &Disk,
    descriptor: c_int,
    call: Call,
    perform: impl Fn(size_t) -> c_long,
) -> io::Result<Result<c_long, c_int>> {
    let mut lock = disk.lock()?;
    let call_index = disk.get_call_count()?;
    lock.0.write_all(b".")?;
    let (fault, is_first) = match disk.get_fault() {
        Some((fault, first_index)) if call_index >= first_index => {
            (Some(fault), call_index == first_index)
        }
        _ => (None, false),
    };
    let error_code = match fault {
        Some(Fault::Error) if is_first => Some(libc::EIO),
        Some(Fault::PersistentError) => Some(libc::EIO),
        Some(Fault::Full) => Some(libc::ENOSPC),
        Some(Fault::Kill) if is_first => {
            // SAFETY: the call takes no pointer.
            unsafe { libc::raise(libc::SIGKILL) };
            None
        }
        _ => None,
    };
    let perform = |length| match perform(length) {
        -1 => Err(io::Error::last_os_error()
            .raw_os_error()
            .unwrap_or(libc::EIO)),
        result => Ok(result),
    };
    // SAFETY: the caller keeps the descriptor open during the call, and this handle never closes it.
    // Closing another descriptor of the file would release SQLite's locks on it.
    let mut file = ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) });
    Ok(match (call, error_code) {
        (Call::Write { length, .. }, Some(libc::ENOSPC)) if is_first && length > 1 => {
            perform(length / 2)
        }
        (Call::Write { .. }, Some(code)) | (Call::Truncate { .. }, Some(code @ libc::EIO)) => {
            Err(code)
        }
        (Call::Write { offset, length }, None) => {
            let result = perform(length);
            let end = offset.map_or_else(
                || file.stream_position(),
                |offset| Ok(offset as u64 + length as u64),
            )?;
            disk.image
                .mark_dirty(&file, end.saturating_sub(length as u64)..end)?;
            result
        }
        (Call::Truncate { length }, _) => {
            disk.image.mark_dirty(&file, length as u64..u64::MAX)?;
            perform(0)
        }
        (Call::Sync | Call::SyncFileSystem, _) if fault == Some(Fault::IgnoreSync) => Ok(0),
        (Call::SyncFileSystem, Some(code)) => Err(code),
        (Call::SyncFileSystem, None) if !disk.supports_syncfs() => Err(libc::ENOSYS),
        (Call::SyncFileSystem, None) => Ok(disk.image.sync_tree(&disk.get_path()).map(|()| 0)?),
        (Call::Sync, error_code) => {
            let path = get_descriptor_path(descriptor);
            // SAFETY: the call takes no pointer.
            let is_write_only = unsafe { libc::fcntl(descriptor, libc::F_GETFL) } & libc::O_ACCMODE
                == libc::O_WRONLY;
            match (file.metadata()?.is_dir(), is_write_only) {
                (true, _) if error_code.is_some() => {}
                (true, _) => disk.image.sync_directory(path.as_ref())?,
                (false, true) => disk
                    .image
                    .sync_file(&File::open(path)?, error_code.is_none())?,
                (false, false) => disk.image.sync_file(&file, error_code.is_none())?,
            }
            error_code.map_or(Ok(0), Err)
        }
    })
}

fn get_descriptor_path(descriptor: c_int) -> String {
    format!("/proc/self/fd/{descriptor}")
}
