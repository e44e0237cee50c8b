//! A preloaded library that delays each flush of a process, as a disk that does one at a time would.
//!
//! `GANNET_FLUSH_DELAY_US` is the delay. All processes with one `GANNET_FLUSH_LOCK` file share a disk.

use std::{
    env,
    ffi::{CStr, OsString, c_char, c_int, c_void},
    fs::File,
    sync::LazyLock,
    time::Duration,
};

const RTLD_NEXT: *mut c_void = usize::MAX as *mut c_void;

static SETTINGS: LazyLock<(Duration, OsString)> = LazyLock::new(|| {
    let delay_us = env::var("GANNET_FLUSH_DELAY_US").expect("GANNET_FLUSH_DELAY_US is set");
    (
        Duration::from_micros(delay_us.parse().expect("the delay is an integer")),
        env::var_os("GANNET_FLUSH_LOCK").expect("GANNET_FLUSH_LOCK is set"),
    )
});

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> Option<extern "C" fn(c_int) -> c_int>;
}

/// Waits for the disk and the delay, and then calls the C library's `name`, which sets `errno` last.
fn delay_flush(name: &CStr, descriptor: c_int) -> c_int {
    let (delay, lock_path) = &*SETTINGS;
    // Each call opens the file, since a lock does not exclude the threads that share a descriptor.
    let lock = File::open(lock_path).expect("the lock file exists");
    // Only a signal interrupts the wait.
    while lock.lock().is_err() {}
    std::thread::sleep(*delay);
    // A child that is being started has a copy of the descriptor, so closing it is not enough.
    lock.unlock().expect("the lock is held");
    drop(lock);
    // SAFETY: `name` ends with NUL, and each of the three functions has this signature.
    unsafe { dlsym(RTLD_NEXT, name.as_ptr()) }.expect("the C library has the function")(descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    delay_flush(c"fsync", descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    delay_flush(c"fdatasync", descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn syncfs(descriptor: c_int) -> c_int {
    delay_flush(c"syncfs", descriptor)
}
