//! The thread pool for the library's parallel work.

use std::{num::NonZero, sync::LazyLock, thread};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// Each worker thread keeps its own buffers and allocator arena. With 32, a large commit takes 264 MB of RSS,
/// and with 8 it takes 160 MB in the same time.
const MAX_THREAD_COUNT: usize = 8;

/// Returns the pool, whose threads start on the first call. rayon's global pool is left to the application.
pub fn get_thread_pool() -> &'static ThreadPool {
    static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        ThreadPoolBuilder::new()
            .num_threads(core_count.min(MAX_THREAD_COUNT))
            .thread_name(|index| format!("gannet-pool-{index}"))
            .build()
            .expect("cannot start the worker threads")
    });
    &POOL
}
