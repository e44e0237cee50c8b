//! Runs blocking requests at once.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use parking_lot::Mutex;

/// Applies `work` to each of `items` on up to `thread_count` threads, and returns the results in order.
pub fn map_in_parallel<T: Sync, R: Send>(
    items: &[T],
    thread_count: usize,
    work: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let (next_index, results) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
    let run_worker = || {
        loop {
            let index = next_index.fetch_add(1, Relaxed);
            let Some(result) = items.get(index).map(&work) else {
                return;
            };
            results.lock().push((index, result));
        }
    };
    thread::scope(|scope| {
        for _ in 1..thread_count.min(items.len()) {
            // Without a further thread, the others do its share.
            drop((thread::Builder::new().name("sealer".into())).spawn_scoped(scope, run_worker));
        }
        run_worker();
    });
    let mut results = results.into_inner();
    results.sort_unstable_by_key(|(index, _)| *index);
    Vec::from_iter(results.into_iter().map(|(_, result)| result))
}
