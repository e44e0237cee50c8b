//! Overlaps calls that wait for a disk.

use std::thread;

/// Splits `items` into chunks of at least `min_chunk_length`, calls `process` for each on one of at most
/// `max_thread_count` threads, and returns the results in order. A chunk whose thread cannot start runs on the caller's.
pub fn map_chunks_concurrently<T: Sync, R: Send>(
    items: &[T],
    min_chunk_length: usize,
    max_thread_count: usize,
    process: impl Fn(&[T]) -> R + Sync,
) -> Vec<R> {
    let mut chunks = items.chunks(min_chunk_length.max(items.len().div_ceil(max_thread_count)));
    let (first_chunk, process) = (chunks.next(), &process);
    thread::scope(|scope| {
        let spawn = |chunk| {
            (thread::Builder::new().spawn_scoped(scope, move || process(chunk))).map_err(|_| chunk)
        };
        let threads = Vec::from_iter(chunks.map(spawn));
        let other_results = threads.into_iter().map(|thread| match thread {
            Ok(thread) => (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(chunk) => process(chunk),
        });
        Vec::from_iter(first_chunk.map(process).into_iter().chain(other_results))
    })
}
