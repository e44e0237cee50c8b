//! Decides when and on which thread session steps run, so that large transfers cannot delay small ones.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
    thread,
};

use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::oneshot};

/// A connection whose session has moved more than this since it was last idle is bulk work.
pub const BULK_THRESHOLD_BYTES: u64 = 512 * 1024;
/// The threads for steps that are not bulk, per core and at most. They mostly wait for disk reads.
const THREADS_PER_CORE: usize = 4;
const MAX_THREAD_COUNT: usize = 32;

/// The queue and the thread of a step that is too long for the reactor, or that needs the disk. Within one pool, an earlier variant goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum StepKind {
    /// Of a connection between two relays, which the syncs of both may wait for.
    Mirror,
    /// It has input, such as a push or a request.
    Request,
    /// It only continues an answer.
    Answer,
    Bulk,
}

/// Two pools of threads. The one for bulk steps has fewer than there are cores, so a small sync never waits for such a step.
pub(super) struct Scheduler {
    interactive: Arc<Pool>,
    bulk: Arc<Pool>,
    /// Its blocking threads serve the connections of every runtime. Without it, each uses its own.
    runtime: Option<Handle>,
}

/// A thread goes from one step to the next without a reactor, which may be busy.
struct Pool {
    max_thread_count: usize,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    /// By kind and arrival number.
    steps: BTreeMap<(StepKind, u64), Box<dyn FnOnce() + Send>>,
    next_number: u64,
    thread_count: usize,
}

/// Counts as one of a pool's threads until it has emptied the queue or is dropped with its runtime.
struct PoolThread(Option<Arc<Pool>>);

impl Scheduler {
    pub(super) fn new(runtime: Option<Handle>) -> Self {
        let core_count = thread::available_parallelism().map_or(2, usize::from);
        let create_pool = |max_thread_count| {
            Arc::new(Pool {
                max_thread_count,
                state: Mutex::default(),
            })
        };
        Self {
            interactive: create_pool(MAX_THREAD_COUNT.min(THREADS_PER_CORE * core_count)),
            bulk: create_pool((core_count * 3 / 4).max(2)),
            runtime,
        }
    }

    /// Returns the number of steps that are queued for a thread or running on one.
    pub(super) fn get_step_count(&self) -> usize {
        let count_steps = |pool: &Pool| {
            let state = pool.state.lock();
            state.steps.len() + state.thread_count
        };
        count_steps(&self.interactive) + count_steps(&self.bulk)
    }

    /// Runs `step` when its turn comes, unless this future is dropped before.
    pub(super) async fn run_step<T: Send + 'static>(
        &self,
        kind: StepKind,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let pool = match kind {
            StepKind::Mirror | StepKind::Request | StepKind::Answer => &self.interactive,
            StepKind::Bulk => &self.bulk,
        };
        let (sender, receiver) = oneshot::channel();
        let job = move || {
            if !sender.is_closed() {
                drop(sender.send(catch_unwind(AssertUnwindSafe(step))));
            }
        };
        if let Some(thread) = pool.push_step(kind, Box::new(job)) {
            let runtime = self.runtime.clone().unwrap_or_else(Handle::current);
            runtime.spawn_blocking(|| thread.run_steps());
        }
        match receiver.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The runtime is shutting down and is about to drop this task.
            Err(_) => std::future::pending().await,
        }
    }
}

impl Pool {
    /// Queues `step`, and returns a thread to start if the pool has room for one.
    fn push_step(
        self: &Arc<Self>,
        kind: StepKind,
        step: Box<dyn FnOnce() + Send>,
    ) -> Option<PoolThread> {
        let state = &mut *self.state.lock();
        state.steps.insert((kind, state.next_number), step);
        state.next_number += 1;
        (state.thread_count < self.max_thread_count).then(|| {
            state.thread_count += 1;
            PoolThread(Some(self.clone()))
        })
    }
}

impl PoolThread {
    fn run_steps(mut self) {
        let Some(pool) = self.0.take() else { return };
        loop {
            let mut state = pool.state.lock();
            let Some((_, step)) = state.steps.pop_first() else {
                return state.thread_count -= 1;
            };
            drop(state);
            step();
        }
    }
}

impl Drop for PoolThread {
    fn drop(&mut self) {
        let Some(pool) = self.0.take() else { return };
        let mut state = pool.state.lock();
        state.thread_count -= 1;
        // A queued step owns its node, and so this pool.
        let abandoned = (state.thread_count == 0).then(|| std::mem::take(&mut state.steps));
        drop(state);
        drop(abandoned);
    }
}

/// Runs `work` on a blocking thread and propagates its panic.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
        // The runtime is shutting down and is about to drop this task.
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_overtake_queued_answers_and_keep_their_own_order() {
        let pool = Arc::new(Pool {
            max_thread_count: 1,
            state: Mutex::default(),
        });
        let (sender, receiver) = std::sync::mpsc::channel();
        let kinds = [
            StepKind::Answer,
            StepKind::Request,
            StepKind::Request,
            StepKind::Mirror,
        ];
        let push_step = |(index, kind)| {
            let sender = sender.clone();
            pool.push_step(kind, Box::new(move || sender.send(index).unwrap()))
        };
        let mut threads = Vec::from_iter(kinds.into_iter().enumerate().filter_map(push_step));
        assert_eq!(threads.len(), 1);
        threads.remove(0).run_steps();
        assert_eq!(Vec::from_iter(receiver.try_iter()), [3, 1, 2, 0]);
        assert_eq!(pool.state.lock().thread_count, 0);
    }
}
