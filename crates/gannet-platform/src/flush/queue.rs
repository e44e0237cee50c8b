//! Group commit for one file system: which requests share its next flush, and when that starts.

use std::{
    collections::VecDeque,
    path::Path,
    sync::{Arc, Weak},
    thread::{self, ThreadId},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

use crate::{
    FileSystemSync, system_flush,
    vfs::{Directory, DirectoryHandle},
};

/// The assumed rate at which a sync of the file system writes.
const WRITE_BYTES_PER_SECOND: f64 = 400e6;
/// The upper bound of the estimated flush time, which is also assumed before the first flush.
const MAX_FLUSH_TIME: Duration = Duration::from_millis(20);
/// The fsync of a new file costs at least this, however fast the disk flushes, since it writes the file's metadata apart.
const MIN_FSYNC_COST: Duration = Duration::from_millis(2);
/// The flush time is the shortest of this many recent ones, since any of them may have written much data too.
const FLUSH_SAMPLE_COUNT: usize = 8;
/// Operations and their blocks arrive over several packets, which no intent announces. So whichever
/// comes first waits for the flush time divided by this.
const GATHER_DIVISOR: u32 = 4;

/// The queue of each file system that has a [`FlushSharing`]. A relay has none.
static QUEUES: RwLock<Vec<Weak<Queue>>> = RwLock::new(Vec::new());

/// While it exists, this process's flushes on one file system are shared where that is safe and cheaper.
#[derive(Debug)]
pub struct FlushSharing {
    _queue: Option<Arc<Queue>>,
}

/// What a thread writes. A thread waits only for those of its own or an earlier stage, since later ones may depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FlushStage {
    /// Operations and blocks. A thread without a [`FlushIntent`] has this stage.
    Store,
    /// A working directory.
    Directory,
}

/// Announces that this thread is about to request flushes. From its start, and from the end of each of
/// those, other threads delay their flush by up to one flush time, so that this thread's next request can share it.
#[must_use]
pub struct FlushIntent(Option<(Arc<Queue>, ThreadId)>);

#[derive(Debug)]
pub(super) struct Queue {
    device: u64,
    /// Whether the file system has no disk, so that none of the machine's unwritten data is its own.
    is_in_memory: bool,
    state: Mutex<QueueState>,
    has_changed: Condvar,
}

#[derive(Debug, Default)]
struct QueueState {
    /// The requests that the next flush covers.
    next: Group,
    is_flushing: bool,
    intents: Vec<Intent>,
    recent_flush_times: VecDeque<Duration>,
}

#[derive(Debug)]
struct Intent {
    thread: ThreadId,
    stage: FlushStage,
    /// When the thread began the work that leads to its next request.
    start_time: Instant,
}

#[derive(Debug, Default)]
struct Group {
    file_count: usize,
    waiting_threads: Vec<ThreadId>,
    /// Set once the flush has ended, to whether it has covered the group's files.
    outcome: Arc<Mutex<Option<bool>>>,
}

/// One request's part in a [`Group`].
pub(super) struct Membership {
    queue: Arc<Queue>,
    outcome: Arc<Mutex<Option<bool>>>,
}

impl FlushSharing {
    /// Starts sharing on the file system of `directory`.
    pub fn start(directory: &dyn DirectoryHandle) -> Self {
        let device = (directory.get_file_system_sync() == FileSystemSync::Complete)
            .then(|| directory.read_device())
            .flatten();
        let create_queue = |device| {
            let mut queues = QUEUES.write();
            queues.retain(|queue| queue.strong_count() > 0);
            find_in(&queues, device).unwrap_or_else(|| {
                let queue = Arc::new(Queue::new(device, directory.is_in_memory()));
                queues.push(Arc::downgrade(&queue));
                queue
            })
        };
        Self {
            _queue: device.map(create_queue),
        }
    }
}

impl FlushIntent {
    /// Starts an intent on the file system of the directory `path`. It has no effect without a [`FlushSharing`] there.
    pub fn start(stage: FlushStage, path: &Path) -> Self {
        Queue::find(|| Directory::open(path).ok()?.read_device())
            .map_or(Self(None), |queue| queue.add_intent(stage))
    }

    /// Returns how long data should wait for further data to share its flush. It is zero before the first flush.
    pub fn get_gather_time(&self) -> Duration {
        (self.0.as_ref())
            .and_then(|(queue, _)| queue.state.lock().get_flush_time())
            .map_or(Duration::ZERO, |flush_time| flush_time / GATHER_DIVISOR)
    }
}

impl Drop for FlushIntent {
    fn drop(&mut self) {
        if let Some((queue, thread)) = &self.0 {
            let intents = &mut queue.state.lock().intents;
            (intents.iter().rposition(|intent| intent.thread == *thread))
                .map(|index| intents.remove(index));
            queue.has_changed.notify_all();
        }
    }
}

fn find_in(queues: &[Weak<Queue>], device: u64) -> Option<Arc<Queue>> {
    (queues.iter().filter_map(Weak::upgrade)).find(|queue| queue.device == device)
}

impl Queue {
    fn new(device: u64, is_in_memory: bool) -> Self {
        Self {
            device,
            is_in_memory,
            state: Mutex::default(),
            has_changed: Condvar::new(),
        }
    }

    /// Returns the queue of the file system that `read_device` identifies, if its flushes are shared.
    pub fn find(read_device: impl FnOnce() -> Option<u64>) -> Option<Arc<Self>> {
        let queues = QUEUES.read();
        find_in(&queues, (!queues.is_empty()).then(read_device)??)
    }

    /// Adds `file_count` files to the next flush.
    pub fn join(self: Arc<Self>, file_count: usize) -> Membership {
        let mut state = self.state.lock();
        state.next.file_count += file_count;
        let outcome = state.next.outcome.clone();
        drop(state);
        Membership {
            queue: self,
            outcome,
        }
    }

    /// Returns whether a sync of the file system is expected to take less time than an fsync of each of `file_count` files.
    pub fn is_sharing_cheaper(&self, file_count: usize) -> bool {
        let flush_time = self.state.lock().get_flush_time();
        self.is_in_memory
            || system_flush::read_dirty_bytes()
                .is_some_and(|dirty_bytes| dirty_bytes <= compute_allowance(file_count, flush_time))
    }

    /// Calls `flush`, which flushes the disk once, and records how long that takes.
    pub fn time_flush<T>(&self, flush: impl FnOnce() -> T) -> T {
        let (start_time, result) = (Instant::now(), flush());
        let times = &mut self.state.lock().recent_flush_times;
        times.push_front(start_time.elapsed().min(MAX_FLUSH_TIME));
        times.truncate(FLUSH_SAMPLE_COUNT);
        result
    }

    fn add_intent(self: Arc<Self>, stage: FlushStage) -> FlushIntent {
        let thread = thread::current().id();
        self.state.lock().intents.push(Intent {
            thread,
            stage,
            start_time: Instant::now(),
        });
        FlushIntent(Some((self, thread)))
    }

    /// Ends the wait of the next group. If sharing is cheaper, it first calls `run_flush` with the number
    /// of the group's files, and returns whether that has covered them.
    fn flush_group(
        &self,
        mut state: MutexGuard<QueueState>,
        run_flush: impl FnOnce(usize) -> bool,
    ) -> bool {
        let group = std::mem::take(&mut state.next);
        state.is_flushing = true;
        let is_covered = MutexGuard::unlocked(&mut state, || {
            self.is_sharing_cheaper(group.file_count)
                && self.time_flush(|| run_flush(group.file_count))
        });
        *group.outcome.lock() = Some(is_covered);
        for intent in &mut state.intents {
            if group.waiting_threads.contains(&intent.thread) {
                intent.start_time = Instant::now();
            }
        }
        state.is_flushing = false;
        self.has_changed.notify_all();
        is_covered
    }
}

impl QueueState {
    fn get_flush_time(&self) -> Option<Duration> {
        self.recent_flush_times.iter().min().copied()
    }

    /// Returns until when `thread`, which could have started the flush since `ready_time`, waits for further requests.
    fn compute_deadline(&self, thread: ThreadId, ready_time: Instant) -> Option<Instant> {
        let (flush_time, waiting_threads) = (self.get_flush_time()?, &self.next.waiting_threads);
        let own_intent = self.intents.iter().find(|intent| intent.thread == thread);
        let stage = own_intent.map_or(FlushStage::Store, |intent| intent.stage);
        let other_deadlines = (self.intents.iter())
            .filter(|intent| intent.stage <= stage && !waiting_threads.contains(&intent.thread))
            .map(|intent| intent.start_time.min(ready_time) + flush_time);
        let own_deadline = own_intent
            .filter(|_| stage == FlushStage::Store && waiting_threads.len() == 1)
            .map(|intent| intent.start_time + flush_time / GATHER_DIVISOR);
        other_deadlines.chain(own_deadline).max()
    }
}

/// Returns the bytes that a disk writes in the time of an fsync of each of `file_count` files.
/// A single file counts as two, since the requests that arrive during its fsync then share the next flush.
fn compute_allowance(file_count: usize, flush_time: Option<Duration>) -> u64 {
    let seconds =
        (flush_time.map_or(MAX_FLUSH_TIME, |time| time.max(MIN_FSYNC_COST))).as_secs_f64();
    (file_count.max(2) as f64 * seconds * WRITE_BYTES_PER_SECOND) as u64
}

impl Membership {
    /// Waits for the group's flush, and returns whether it has covered the group's files. If this
    /// thread has to run it, it calls `run_flush` with the number of those files.
    pub fn wait(self, run_flush: impl FnOnce(usize) -> bool) -> bool {
        let (queue, thread) = (&self.queue, thread::current().id());
        let (mut state, mut ready_time) = (queue.state.lock(), Instant::now());
        if Arc::ptr_eq(&self.outcome, &state.next.outcome) {
            state.next.waiting_threads.push(thread);
            queue.has_changed.notify_all();
        }
        loop {
            if let Some(is_covered) = *self.outcome.lock() {
                return is_covered;
            }
            match state.compute_deadline(thread, ready_time) {
                _ if state.is_flushing => {
                    queue.has_changed.wait(&mut state);
                    ready_time = Instant::now();
                }
                Some(deadline) if Instant::now() < deadline => {
                    queue.has_changed.wait_until(&mut state, deadline);
                }
                _ => return queue.flush_group(state, run_flush),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        atomic::{AtomicU64, Ordering::SeqCst},
        mpsc,
    };

    use super::*;

    /// Returns a queue whose flushes seem to take `flush_time`.
    fn create_queue(flush_time: Duration) -> Arc<Queue> {
        let queue = Arc::new(Queue::new(0, true));
        queue.state.lock().recent_flush_times = [flush_time].into();
        queue
    }

    #[test]
    fn allowance_follows_the_files_and_the_flush_time() {
        let milliseconds = |count| Some(Duration::from_millis(count));
        for (file_count, flush_time, expected_mb) in [
            (1, None, 16),
            (5, milliseconds(20), 40),
            (5, milliseconds(4), 8),
            (1000, milliseconds(0), 800),
        ] {
            let actual_mb = (compute_allowance(file_count, flush_time) + 1) / 1_000_000;
            assert_eq!(actual_mb, expected_mb, "{file_count} files");
        }
    }

    #[test]
    fn flush_waits_for_the_request_of_an_intent() {
        let queue = create_queue(Duration::from_secs(3600));
        let (sender, receiver) = mpsc::channel();
        let flush = || queue.clone().join(1).wait(|file_count| file_count == 2);
        thread::scope(|scope| {
            scope.spawn(|| {
                let _intent = queue.clone().add_intent(FlushStage::Store);
                sender.send(()).unwrap();
                while queue.state.lock().next.waiting_threads.is_empty() {
                    thread::yield_now();
                }
                assert!(flush());
            });
            receiver.recv().unwrap();
            assert!(flush());
        });
    }

    #[test]
    fn only_a_recent_intent_of_the_same_or_an_earlier_stage_delays_a_flush() {
        let flush_time = Duration::from_secs(1);
        let queue = create_queue(flush_time);
        let other = thread::scope(|scope| {
            let start_intent = || queue.clone().add_intent(FlushStage::Directory);
            scope.spawn(start_intent).join().unwrap()
        });
        let start_time = queue.state.lock().intents[0].start_time;
        let compute_deadline =
            |time| (queue.state.lock()).compute_deadline(thread::current().id(), time);
        assert_eq!(compute_deadline(start_time), None);
        let _own = queue.clone().add_intent(FlushStage::Directory);
        (queue.state.lock().next.waiting_threads).push(thread::current().id());
        let later_time = start_time + 10 * flush_time;
        assert_eq!(compute_deadline(later_time), Some(start_time + flush_time));
        drop(other);
        assert_eq!(compute_deadline(later_time), None);
    }

    #[test]
    fn each_request_is_served_by_a_flush_that_starts_after_it() {
        let queue = create_queue(Duration::ZERO);
        let join = || queue.clone().join(1);
        let (first, second) = (join(), join());
        assert!(!second.wait(|file_count| file_count != 2));
        assert!(!first.wait(|_| unreachable!("the other member has run the flush")));

        let (written, durable) = (AtomicU64::new(0), AtomicU64::new(0));
        let write_and_flush = || {
            let number = written.fetch_add(1, SeqCst) + 1;
            assert!(join().wait(|_| {
                let covered = written.load(SeqCst);
                thread::sleep(Duration::from_micros(100));
                durable.store(covered, SeqCst);
                true
            }));
            assert!(durable.load(SeqCst) >= number);
        };
        thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| (0..200).for_each(|_| write_and_flush()));
            }
        });
    }
}
