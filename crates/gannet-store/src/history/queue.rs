//! Group commit: one thread applies all waiting batches in one transaction with one fsync.

use std::{
    collections::{HashSet, VecDeque},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread::{self, JoinHandle},
    time::Instant,
};

use gannet_core::{RepositoryId, Write};
use gannet_platform::{FlushIntent, FlushStage};
use parking_lot::{Condvar, Mutex};

use super::{BatchResult, Shared, replay::ReplayMode};
use crate::{StoreError, error::IoContext};

/// A batch of this size or more is bulk. A group has at most one, so a small batch waits for at most one.
const BULK_BATCH_BYTES: usize = 256 << 10;
/// A group takes no further small batch once they total this size.
const MAX_GROUP_BYTES: usize = 8 << 20;
/// While this much is queued, further batches are refused.
const MAX_QUEUED_BYTES: usize = 512 << 20;
/// The weight of a write or a segment beyond its bodies.
const OVERHEAD_BYTES: usize = 512;

type Completion = Box<dyn FnOnce(BatchResult) + Send>;

/// Owns the writer thread, which starts with the first batch. Dropping it waits for the queued batches.
pub(super) struct WriteQueue {
    shared: Arc<Shared>,
    channel: Arc<Channel>,
}

#[derive(Default)]
struct Channel {
    state: Mutex<ChannelState>,
    has_work: Condvar,
}

#[derive(Default)]
struct ChannelState {
    batches: VecDeque<Batch>,
    queued_bytes: usize,
    thread: Option<JoinHandle<()>>,
    is_closed: bool,
}

struct Batch {
    writes: Vec<Write>,
    byte_count: usize,
    submit_time: Instant,
    on_complete: Completion,
}

impl WriteQueue {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            channel: Arc::default(),
        }
    }

    pub fn submit(&self, writes: Vec<Write>, on_complete: Completion) {
        let batch = Batch::new(writes, on_complete);
        let mut state = self.channel.state.lock();
        if let Err(error) = self.prepare(&mut state) {
            drop(state);
            return (batch.on_complete)(Err(error));
        }
        state.queued_bytes += batch.byte_count;
        state.batches.push_back(batch);
        self.channel.has_work.notify_one();
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.channel.state.lock().queued_bytes
    }

    /// Checks that the queue has room and that the thread runs.
    fn prepare(&self, state: &mut ChannelState) -> Result<(), StoreError> {
        if state.queued_bytes >= MAX_QUEUED_BYTES {
            return Err(StoreError::Overloaded {
                limit_bytes: MAX_QUEUED_BYTES,
            });
        }
        if state.thread.is_none() {
            let (shared, channel) = (self.shared.clone(), self.channel.clone());
            let thread = thread::Builder::new()
                .name("store-writer".into())
                .spawn(move || {
                    let directory = shared.log_path.parent().unwrap_or(&shared.log_path);
                    while let Some(submit_time) = channel.wait_for_batch() {
                        let intent = FlushIntent::start(FlushStage::Store, directory);
                        let group = channel.gather_group(submit_time + intent.get_gather_time());
                        // A panic drops the group's completions, which its submitters see, and rolls back.
                        let _ = catch_unwind(AssertUnwindSafe(|| commit_group(&shared, group)));
                    }
                    if let Err(error) = shared.finish_writing() {
                        tracing::warn!(%error, "the next open will index the latest commits");
                    }
                });
            state.thread = Some(thread.with_path("start the writer of", &self.shared.log_path)?);
        }
        Ok(())
    }
}

impl Drop for WriteQueue {
    fn drop(&mut self) {
        let thread = {
            let mut state = self.channel.state.lock();
            state.is_closed = true;
            state.thread.take()
        };
        self.channel.has_work.notify_one();
        // A completion may have owned the last handle.
        if let Some(thread) = thread.filter(|thread| thread.thread().id() != thread::current().id())
        {
            let _ = thread.join();
        }
    }
}

impl Channel {
    /// Returns when the oldest waiting batch was submitted, or `None` once the queue is closed and empty.
    fn wait_for_batch(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        self.has_work.wait_while(&mut state, |state| {
            state.batches.is_empty() && !state.is_closed
        });
        state.batches.front().map(|batch| batch.submit_time)
    }

    /// Takes the next group. If that needs a flush, it first waits until `deadline` for further batches.
    fn gather_group(&self, deadline: Instant) -> Vec<Batch> {
        let mut state = self.state.lock();
        if Instant::now() < deadline && state.batches.iter().any(Batch::has_segments) {
            (self.has_work).wait_while_until(&mut state, |state| !state.is_closed, deadline);
        }
        let group = take_group(&mut state.batches);
        state.queued_bytes -= group.iter().map(|batch| batch.byte_count).sum::<usize>();
        group
    }
}

impl Batch {
    fn new(writes: Vec<Write>, on_complete: Completion) -> Self {
        let weigh_write = |write: &Write| match write {
            Write::Append { segments, .. } => segments
                .iter()
                .map(|segment| OVERHEAD_BYTES + segment.get_segment().get_body_length())
                .sum(),
            Write::Checkpoint { .. } => OVERHEAD_BYTES,
        };
        Self {
            byte_count: OVERHEAD_BYTES + writes.iter().map(weigh_write).sum::<usize>(),
            writes,
            submit_time: Instant::now(),
            on_complete,
        }
    }

    fn has_segments(&self) -> bool {
        (self.writes.iter()).any(|write| matches!(write, Write::Append { .. }))
    }

    fn iter_repositories(&self) -> impl Iterator<Item = &RepositoryId> {
        self.writes.iter().map(|write| match write {
            Write::Append { repository, .. } | Write::Checkpoint { repository, .. } => repository,
        })
    }
}

/// Takes the oldest bulk batch and the small ones, without reordering the writes of any repository.
fn take_group(batches: &mut VecDeque<Batch>) -> Vec<Batch> {
    let mut group = Vec::new();
    let mut deferred_repositories = HashSet::new();
    let (mut small_bytes, mut has_bulk) = (0, false);
    for batch in std::mem::take(batches) {
        let is_bulk = batch.byte_count >= BULK_BATCH_BYTES;
        let has_room = if is_bulk {
            !has_bulk
        } else {
            small_bytes < MAX_GROUP_BYTES
        };
        if has_room
            && !batch
                .iter_repositories()
                .any(|repository| deferred_repositories.contains(repository))
        {
            has_bulk |= is_bulk;
            small_bytes += if is_bulk { 0 } else { batch.byte_count };
            group.push(batch);
        } else {
            deferred_repositories.extend(batch.iter_repositories().copied());
            batches.push_back(batch);
        }
    }
    group
}

fn commit_group(shared: &Shared, mut group: Vec<Batch>) {
    let is_alone = group.len() == 1;
    let result = shared.run_transaction(ReplayMode::Strict, |transaction| {
        let apply_batch = |batch: &mut Batch| {
            let writes = if is_alone {
                std::mem::take(&mut batch.writes)
            } else {
                batch.writes.clone()
            };
            writes
                .into_iter()
                .map(|write| transaction.apply(write))
                .collect()
        };
        group
            .iter_mut()
            .map(apply_batch)
            .collect::<Result<Vec<_>, _>>()
    });
    match result {
        Ok(outcomes) => group
            .into_iter()
            .zip(outcomes)
            .for_each(|(batch, outcomes)| (batch.on_complete)(Ok(outcomes))),
        // One damaged repository must not fail the others.
        Err(error) if error.is_damage() && !is_alone => group
            .into_iter()
            .for_each(|batch| commit_group(shared, vec![batch])),
        Err(error) => group
            .into_iter()
            .for_each(|batch| (batch.on_complete)(Err(error.clone()))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_batch_overtakes_bulk_batches_of_other_repositories_only() {
        let create_batch = |(repository, byte_count)| Batch {
            writes: vec![Write::Append {
                repository: RepositoryId([repository; 32]),
                segments: Vec::new(),
            }],
            byte_count,
            submit_time: Instant::now(),
            on_complete: Box::new(drop),
        };
        let bulk = BULK_BATCH_BYTES;
        let mut batches: VecDeque<_> = [
            (1, bulk),
            (1, bulk + 1),
            (2, 10),
            (1, 11),
            (3, bulk + 2),
            (2, 12),
        ]
        .map(create_batch)
        .into();
        let mut take_sizes = || {
            take_group(&mut batches)
                .iter()
                .map(|batch| batch.byte_count)
                .collect::<Vec<_>>()
        };
        assert_eq!(take_sizes(), [bulk, 10, 12]);
        assert_eq!(take_sizes(), [bulk + 1, 11]);
        assert_eq!(take_sizes(), [bulk + 2]);
    }
}
