//! Makes a run of the real library reproducible: it gets one thread, seeded random bytes and a simulated clock.
//!
//! The library has no switch for the last two, since a product must not be able to turn its keys predictable.
//! On Linux this module replaces the C library's two functions instead. Elsewhere a seed fixes only the users' choices.

#![allow(unsafe_code)]

use std::{
    cell::Cell,
    time::{Duration, SystemTime},
};

use rayon::{ThreadPool, ThreadPoolBuilder};

thread_local! {
    /// The state of this thread's generator, if it has one.
    static RANDOM_STATE: Cell<Option<u64>> = const { Cell::new(None) };
    /// This thread's time since the Unix epoch, if it is simulated.
    static TIME: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Runs `action` on a new thread, which also does the work of the library's thread pool.
pub fn run_reproducibly<T: Send>(seed: u64, action: impl FnOnce() -> T + Send) -> T {
    let run = || {
        let builder = (ThreadPoolBuilder::new().num_threads(1))
            .start_handler(move |_| RANDOM_STATE.set(Some(seed)));
        let pool = builder.build().expect("a thread can be started");
        // SAFETY: only the pool's own thread has the reference, and runs nothing after `action`.
        let reference: &'static ThreadPool = unsafe { &*std::ptr::from_ref(&pool) };
        pool.install(|| {
            gannet_content::set_thread_pool(reference);
            action()
        })
    };
    // A thread of another pool would start further seeds while it waits.
    std::thread::scope(|scope| scope.spawn(run).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Makes [`SystemTime::now`] return `time` on this thread.
pub(crate) fn set_time(time: SystemTime) {
    TIME.set(time.duration_since(SystemTime::UNIX_EPOCH).ok());
}

#[cfg(target_os = "linux")]
mod replacements {
    use libc::{c_int, c_uint, c_void, clockid_t, timespec};
    use rand::{Rng as _, SeedableRng};

    use super::{RANDOM_STATE, TIME};
    use crate::Rng;

    #[unsafe(no_mangle)]
    unsafe extern "C" fn getrandom(buffer: *mut c_void, length: usize, flags: c_uint) -> isize {
        let Some(state) = RANDOM_STATE.get().filter(|_| length > 0) else {
            // SAFETY: the arguments are those of the caller.
            return unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) } as isize;
        };
        let mut rng = Rng::seed_from_u64(!state);
        RANDOM_STATE.set(Some(rng.next_u64()));
        // SAFETY: the caller provides `length` writable bytes.
        rng.fill_bytes(unsafe {
            buffer.write_bytes(0, length);
            std::slice::from_raw_parts_mut(buffer.cast(), length)
        });
        length as isize
    }

    #[unsafe(no_mangle)]
    unsafe extern "C" fn clock_gettime(clock: clockid_t, output: *mut timespec) -> c_int {
        let Some(time) = TIME.get().filter(|_| clock == libc::CLOCK_REALTIME) else {
            // SAFETY: the arguments are those of the caller.
            return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, output) } as c_int;
        };
        // SAFETY: the caller provides one writable `timespec`.
        unsafe {
            (*output).tv_sec = time.as_secs() as _;
            (*output).tv_nsec = time.subsec_nanos() as _;
        }
        0
    }
}
