//! Lets the files of one step, and the threads of one process, share a flush of their disk.
//!
//! An fsync waits for the disk's cache, whatever it writes: 20 ms on a hard disk or a memory card. One
//! sync of the file system costs about the same and covers every file, but also waits for the unwritten
//! data of other programs. `journal/shared-flushes.md` has the measurements.

use std::{
    cell::RefCell,
    collections::HashMap,
    io,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

use crate::{
    FileSystemSync, system_flush,
    vfs::{DirectoryHandle, FileHandle},
};

/// About what a disk writes in the time of one fsync: 50 ms at 160 MB/s, or 4 ms at 2 GB/s.
const BYTES_PER_FLUSH: u64 = 8 << 20;
/// More files than this share a sync of their file system, whatever else is unwritten.
pub const MAX_SEPARATE_SYNCS: usize = 32;
/// A flush waits for the members of the previous one for at most that one's duration divided by this.
const GATHER_DIVISOR: u32 = 4;

/// The queue of each file system that has a [`FlushSharing`]. A relay has none.
static QUEUES: RwLock<Vec<Weak<Queue>>> = RwLock::new(Vec::new());

/// While it exists, this process's flushes on one file system are shared where that is safe and cheaper.
#[derive(Debug)]
pub struct FlushSharing {
    _queue: Option<Arc<Queue>>,
}

#[derive(Debug)]
struct Queue {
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
    /// The number of requests that the next flush waits for, and until when. Without that wait, threads
    /// that flush in a loop would form two groups that take turns.
    expected: Option<(usize, Instant)>,
}

#[derive(Debug, Default)]
struct Group {
    request_count: usize,
    file_count: usize,
    /// Set once the flush has ended, to whether it has covered the group's files.
    outcome: Arc<Mutex<Option<bool>>>,
}

/// A request to flush what has been written so far. Any shared flush that starts later serves it.
pub struct FlushRequest<'a> {
    directory: &'a dyn DirectoryHandle,
    file_count: usize,
    membership: Option<Membership>,
}

struct Membership {
    queue: Arc<Queue>,
    outcome: Arc<Mutex<Option<bool>>>,
}

/// Makes files durable as they were at their [`FlushRequest`]. That holds once [`Self::finish`] has succeeded.
#[must_use]
pub struct Flush<'a> {
    directory: &'a dyn DirectoryHandle,
    /// The file system that a shared flush has covered, or on Apple's systems that `finish` will cover.
    shared_device: Option<u64>,
    /// For a request of many files, each file system that was synced for it, and whether that has covered them.
    synced_devices: Option<RefCell<HashMap<u64, bool>>>,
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
                let queue = Arc::new(Queue {
                    device,
                    is_in_memory: directory.is_in_memory(),
                    state: Mutex::default(),
                    has_changed: Condvar::new(),
                });
                queues.push(Arc::downgrade(&queue));
                queue
            })
        };
        Self {
            _queue: device.map(create_queue),
        }
    }
}

fn find_in(queues: &[Weak<Queue>], device: u64) -> Option<Arc<Queue>> {
    (queues.iter().filter_map(Weak::upgrade)).find(|queue| queue.device == device)
}

impl Queue {
    /// Returns the queue of the file system that `read_device` identifies, if its flushes are shared.
    fn find(read_device: impl FnOnce() -> Option<u64>) -> Option<Arc<Self>> {
        let queues = QUEUES.read();
        find_in(&queues, (!queues.is_empty()).then(read_device)??)
    }

    /// Adds `file_count` files to the next flush.
    fn join(self: Arc<Self>, file_count: usize) -> Membership {
        let mut state = self.state.lock();
        state.next.request_count += 1;
        state.next.file_count += file_count;
        let outcome = state.next.outcome.clone();
        drop(state);
        Membership {
            queue: self,
            outcome,
        }
    }

    /// Ends the wait of the next group. If sharing is cheaper, it first calls `run_flush` with the number
    /// of the group's files, and returns whether that has covered them.
    fn flush_group(
        &self,
        mut state: MutexGuard<QueueState>,
        run_flush: impl FnOnce(usize) -> bool,
    ) -> bool {
        let (group, start_time) = (std::mem::take(&mut state.next), Instant::now());
        state.is_flushing = true;
        let result = MutexGuard::unlocked(&mut state, || {
            let is_cheaper = self.is_in_memory
                || system_flush::read_dirty_bytes()
                    .is_some_and(|dirty_bytes| is_sharing_cheaper(group.file_count, dirty_bytes));
            is_cheaper.then(|| run_flush(group.file_count))
        });
        *group.outcome.lock() = Some(result == Some(true));
        let gather_time: Duration = start_time.elapsed() / GATHER_DIVISOR;
        let expected_count = group.request_count + state.next.request_count;
        state.expected = result.map(|_| (expected_count, Instant::now() + gather_time));
        state.is_flushing = false;
        self.has_changed.notify_all();
        result == Some(true)
    }
}

/// Returns whether writing `dirty_bytes` is expected to take less time than an fsync of each of `file_count` files.
/// A single file counts as two, since the requests that arrive during its fsync then share the next flush.
fn is_sharing_cheaper(file_count: usize, dirty_bytes: u64) -> bool {
    dirty_bytes <= file_count.max(2) as u64 * BYTES_PER_FLUSH
}

impl Membership {
    /// Waits for the group's flush, and returns whether it has covered the group's files. If this
    /// thread has to run it, it calls `run_flush` with the number of those files.
    fn wait(self, run_flush: impl FnOnce(usize) -> bool) -> bool {
        let mut state = self.queue.state.lock();
        loop {
            if let Some(is_covered) = *self.outcome.lock() {
                return is_covered;
            }
            match state.expected {
                _ if state.is_flushing => self.queue.has_changed.wait(&mut state),
                Some((count, deadline))
                    if state.next.request_count < count && Instant::now() < deadline =>
                {
                    self.queue.has_changed.wait_until(&mut state, deadline);
                }
                _ => return self.queue.flush_group(state, run_flush),
            }
        }
    }
}

impl<'a> FlushRequest<'a> {
    /// Requests a flush of `file_count` files and directories, most of which are on the file system of `directory`.
    /// Only a write error that follows the opening of `directory` is certain to be reported for a closed file.
    pub fn new(directory: &'a dyn DirectoryHandle, file_count: usize) -> Self {
        let read_device = || directory.read_device();
        Self {
            directory,
            file_count,
            // Small requests must not wait for as much unwritten data as a large one would.
            membership: (file_count > 0)
                .then(|| Some(Queue::find(read_device)?.join(file_count.min(MAX_SEPARATE_SYNCS))))
                .flatten(),
        }
    }

    /// Waits for a shared flush, if there is to be one. After its failure, the fsync of each file tells which are affected.
    pub fn wait(self) -> Flush<'a> {
        let (directory, mut own_result) = (self.directory, None);
        let is_shared = match self.membership {
            Some(membership) => {
                membership.wait(|_| *own_result.insert(directory.sync_file_system().is_ok()))
            }
            None => directory.get_semantics().defers_cache_flush && self.file_count > 1,
        };
        let device = directory.read_device();
        // Another descriptor's sync may have missed the error of a closed file, so each then needs its own call.
        let has_synced =
            own_result.is_some() || is_shared && !directory.get_semantics().defers_cache_flush;
        let synced_device = device
            .filter(|_| has_synced)
            .map(|device| (device, own_result == Some(true)));
        let flush = Flush {
            directory,
            shared_device: device.filter(|_| is_shared),
            synced_devices: (self.file_count > MAX_SEPARATE_SYNCS)
                .then(|| RefCell::new(HashMap::from_iter(synced_device))),
        };
        flush.cover_directory(directory);
        flush
    }
}

impl Flush<'_> {
    /// Makes the content and the metadata of `file` durable.
    pub fn sync_file(&self, file: &dyn FileHandle) -> io::Result<()> {
        self.sync_with(file, |file| file.sync_all())
    }

    /// Like [`Self::sync_file`], for a file that is open only for reading.
    pub fn sync_read_only_file(&self, file: &dyn FileHandle) -> io::Result<()> {
        self.sync_with(file, |file| file.sync_read_only())
    }

    /// Makes the content of `file` durable.
    pub fn sync_data(&self, file: &dyn FileHandle) -> io::Result<()> {
        self.sync_with(file, |file| file.sync_data())
    }

    /// Makes the entries of `directory` durable.
    pub fn sync_directory(&self, directory: &dyn DirectoryHandle) -> io::Result<()> {
        self.cover_directory(directory);
        match self.is_shared(|| directory.read_device()) {
            true => directory.sync_shared(),
            false => directory.sync(),
        }
    }

    /// For a request of many files, syncs the file system of `directory` once. Returns whether its files
    /// are durable without a call for each.
    pub fn cover_directory(&self, directory: &dyn DirectoryHandle) -> bool {
        let Some(devices) = &self.synced_devices else {
            return false;
        };
        let sync = || match directory.get_file_system_sync() {
            FileSystemSync::Complete => directory.sync_file_system().is_ok(),
            FileSystemSync::Unconfirmed => {
                // The fsyncs then have nothing to write, and report any error.
                let _ = directory.sync_file_system();
                false
            }
            FileSystemSync::Absent => false,
        };
        directory
            .read_device()
            .is_some_and(|device| *devices.borrow_mut().entry(device).or_insert_with(sync))
    }

    /// Completes the flush. After an error, no file is known to be durable.
    pub fn finish(self) -> io::Result<()> {
        match self.shared_device {
            Some(_) if self.directory.get_semantics().defers_cache_flush => self.directory.sync(),
            _ => Ok(()),
        }
    }

    fn sync_with(
        &self,
        file: &dyn FileHandle,
        sync: impl FnOnce(&dyn FileHandle) -> io::Result<()>,
    ) -> io::Result<()> {
        match self.is_shared(|| file.read_device()) {
            true => file.sync_shared(),
            false => sync(file),
        }
    }

    fn is_shared(&self, read_device: impl FnOnce() -> Option<u64>) -> bool {
        let is_synced = |device| {
            (self.synced_devices.as_ref())
                .is_some_and(|devices| devices.borrow().get(&device) == Some(&true))
        };
        read_device().is_some_and(|device| self.shared_device == Some(device) || is_synced(device))
    }
}

/// Makes the content of `file` durable, together with the flushes of other threads if there is a [`FlushSharing`].
pub fn sync_data(file: &dyn FileHandle) -> io::Result<()> {
    share_sync(file, || file.sync_data())
}

/// Like [`sync_data`], for the metadata of `file` too.
pub fn sync_file(file: &dyn FileHandle) -> io::Result<()> {
    share_sync(file, || file.sync_all())
}

/// Has a shared flush cover `file`, or else calls `sync`.
fn share_sync(file: &dyn FileHandle, sync: impl Fn() -> io::Result<()>) -> io::Result<()> {
    let mut own_result = None;
    let run_flush = |file_count| match file_count {
        1 => own_result.insert(sync()).is_ok(),
        _ => file.sync_file_system().is_ok(),
    };
    let is_covered =
        Queue::find(|| file.read_device()).is_some_and(|queue| queue.join(1).wait(run_flush));
    own_result.unwrap_or_else(|| match is_covered {
        true => file.sync_shared(),
        false => sync(),
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    use super::*;

    /// No file system has this device number.
    const DEVICE: u64 = u64::MAX;

    #[test]
    fn separate_fsyncs_grow_with_the_unwritten_data() {
        for (dirty_mib, expected) in [(16, 0), (17, 2), (40, 4), (100, 12)] {
            let separate = (1..100).filter(|count| !is_sharing_cheaper(*count, dirty_mib << 20));
            assert_eq!(separate.count(), expected, "{dirty_mib} MiB");
        }
    }

    #[test]
    fn each_request_is_served_by_a_flush_that_starts_after_it() {
        let queue = Arc::new(Queue {
            device: DEVICE,
            is_in_memory: true,
            state: Mutex::default(),
            has_changed: Condvar::new(),
        });
        QUEUES.write().push(Arc::downgrade(&queue));
        let join = || Queue::find(|| Some(DEVICE)).unwrap().join(1);
        let (first, second) = (join(), join());
        assert!(!second.wait(|file_count| file_count != 2));
        assert!(!first.wait(|_| unreachable!("the other member has run the flush")));

        let (written, durable) = (AtomicU64::new(0), AtomicU64::new(0));
        let write_and_flush = || {
            let number = written.fetch_add(1, SeqCst) + 1;
            assert!(join().wait(|_| {
                let covered = written.load(SeqCst);
                std::thread::sleep(Duration::from_micros(100));
                durable.store(covered, SeqCst);
                true
            }));
            assert!(durable.load(SeqCst) >= number);
        };
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| (0..200).for_each(|_| write_and_flush()));
            }
        });
    }
}
