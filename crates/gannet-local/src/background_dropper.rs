//! Drops values whose destructors wait for the disk, on other threads.

use std::thread::{self, JoinHandle};

use parking_lot::Mutex;

/// With this many drops in progress, a further one runs on the calling thread.
const MAX_THREAD_COUNT: usize = 4;

/// The drops in progress. Dropping it waits for them.
#[derive(Default)]
pub(crate) struct BackgroundDropper(Mutex<Vec<JoinHandle<()>>>);

impl BackgroundDropper {
    /// Drops `value` on another thread, or on this one if none can start.
    pub fn drop_in_background(&self, value: impl Send + 'static) {
        let mut threads = self.0.lock();
        threads.retain(|thread| !thread.is_finished());
        if threads.len() < MAX_THREAD_COUNT {
            let builder = thread::Builder::new().name("dropper".into());
            threads.extend(builder.spawn(move || drop(value)));
        }
    }
}

impl Drop for BackgroundDropper {
    fn drop(&mut self) {
        for thread in self.0.get_mut().drain(..) {
            let _ = thread.join();
        }
    }
}
