//! The thread pool for the library's parallel work.

use std::{
    cell::Cell,
    num::NonZero,
    process,
    sync::{Mutex, PoisonError},
    thread,
};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// Each worker thread keeps its own buffers and allocator arena. With 32, a large commit takes 264 MB of RSS,
/// and with 8 it takes 160 MB in the same time.
const MAX_THREAD_COUNT: usize = 8;

thread_local! {
    static OWN_POOL: Cell<Option<&'static ThreadPool>> = const { Cell::new(None) };
}

/// Makes [`get_thread_pool`] return `pool` on this thread. With a pool of one thread, the order of all calls is reproducible.
pub fn set_thread_pool(pool: &'static ThreadPool) {
    OWN_POOL.set(Some(pool));
}

/// Returns the pool, whose threads start on the first call. rayon's global pool is left to the application.
/// A child of `fork` inherits no threads, so it gets its own pool.
pub fn get_thread_pool() -> &'static ThreadPool {
    static POOL: Mutex<Option<(u32, &ThreadPool)>> = Mutex::new(None);
    if let Some(pool) = OWN_POOL.get() {
        return pool;
    }
    let mut pool = POOL.lock().unwrap_or_else(PoisonError::into_inner);
    pool.take_if(|(process_id, _)| *process_id != process::id());
    let start_pool = || {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let pool = ThreadPoolBuilder::new()
            .num_threads(core_count.min(MAX_THREAD_COUNT))
            .thread_name(|index| format!("gannet-pool-{index}"))
            .start_handler(|_| gannet_platform::ThreadClock::register_pool_thread())
            .build()
            .expect("cannot start the worker threads");
        (process::id(), &*Box::leak(Box::new(pool)))
    };
    pool.get_or_insert_with(start_pool).1
}
