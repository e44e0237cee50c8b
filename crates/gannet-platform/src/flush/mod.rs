//! Lets the files of one step, and the threads of one process, share a flush of their disk.
//!
//! An fsync waits for the disk's cache, whatever it writes: 20 ms on a hard disk or a memory card. One
//! sync of the file system costs about the same and covers every file, but also waits for the unwritten
//! data of other programs. `journal/shared-flushes.md` has the measurements.

mod queue;

use std::{collections::HashMap, io};

use parking_lot::Mutex;

pub use self::queue::{FlushIntent, FlushSharing, FlushStage};
use self::queue::{Membership, Queue};
use crate::{
    FileSystemSync, map_chunks_concurrently,
    vfs::{DirectoryHandle, FileHandle},
};

/// A request of more files than this may sync their file system by itself.
pub const MAX_SEPARATE_SYNCS: usize = 32;
/// The most fsyncs that one request runs at once. The file system and the disk merge their flushes.
const MAX_CONCURRENT_SYNCS: usize = 16;

/// A request to flush what has been written so far. Any shared flush that starts later serves it.
pub struct FlushRequest<'a> {
    directory: &'a dyn DirectoryHandle,
    file_count: usize,
    membership: Option<Membership>,
}

/// Makes files durable as they were at their [`FlushRequest`]. That holds once [`Self::finish`] has succeeded.
#[must_use]
pub struct Flush<'a> {
    directory: &'a dyn DirectoryHandle,
    /// The file system that a shared flush has covered, or on Apple's systems that `finish` will cover.
    shared_device: Option<u64>,
    /// For a request of many files, each file system that was synced for it, and whether that has covered them.
    synced_devices: Option<Mutex<HashMap<u64, bool>>>,
    file_count: usize,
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
                .then(|| Mutex::new(HashMap::from_iter(synced_device))),
            file_count: self.file_count,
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
            FileSystemSync::Complete => {
                Queue::find(|| directory.read_device())
                    .is_none_or(|queue| queue.is_sharing_cheaper(self.file_count))
                    && directory.sync_file_system().is_ok()
            }
            FileSystemSync::Unconfirmed => {
                // The fsyncs then have nothing to write, and report any error.
                let _ = directory.sync_file_system();
                false
            }
            FileSystemSync::Absent => false,
        };
        directory
            .read_device()
            .is_some_and(|device| *devices.lock().entry(device).or_insert_with(sync))
    }

    /// Calls `sync_chunk` for consecutive parts of `items`, and returns the results in order. If each file
    /// needs its own fsync, the parts run at once.
    pub fn sync_chunks<T: Sync, R: Send>(
        &self,
        items: &[T],
        sync_chunk: impl Fn(&[T]) -> R + Sync,
    ) -> Vec<R> {
        let directory = self.directory;
        let thread_count = match self.is_shared(|| directory.read_device()) {
            false if !directory.is_in_memory() => MAX_CONCURRENT_SYNCS,
            _ => 1,
        };
        map_chunks_concurrently(items, 1, thread_count, sync_chunk)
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
                .is_some_and(|devices| devices.lock().get(&device) == Some(&true))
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
    let Some(queue) = Queue::find(|| file.read_device()) else {
        return sync();
    };
    let is_covered = queue.clone().join(1).wait(run_flush);
    own_result.unwrap_or_else(|| match is_covered {
        true => file.sync_shared(),
        false => queue.time_flush(sync),
    })
}
