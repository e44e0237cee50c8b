//! A device's history store, with the segments that just arrived kept in memory.
//!
//! The tree needs every operation's id. A session has just computed them, and computing them again
//! from the store would be a quarter of the tree's work in a catch-up.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use gannet_core::{
    Checkpoint, HashedSegment, History, OperationId, PeerKey, RepositoryId, SegmentEntry,
    SegmentSource, StorageError, VerifiedSegment, Write, WriteOutcome, forward_reads,
};
use gannet_node::driver::{Replica, WriteCallback};
use gannet_store::{Store, filesystem::DiskSpace};
use parking_lot::Mutex;

use crate::notifier::{ChangeOrigin, Notifier};

/// The most memory for segments that the tree has not read yet. Later ones are read from the store.
const MAX_RECENT_BYTES: usize = 16 << 20;
/// The memory that a decoded operation takes beside its body.
const OPERATION_OVERHEAD_BYTES: usize = 128;
/// A full cache that has not been read for this long holds only segments that were never admitted.
const MAX_UNREAD_DURATION: Duration = Duration::from_secs(2);

pub struct DeviceReplica {
    pub store: Store,
    directory: PathBuf,
    recent: Mutex<RecentSegments>,
    notifier: Arc<Notifier>,
}

struct RecentSegments {
    /// By the id of the last operation, which determines all earlier ones, with their sizes.
    segments: HashMap<OperationId, (HashedSegment, usize)>,
    byte_count: usize,
    last_read: Instant,
}

impl DeviceReplica {
    pub fn new(store: Store, directory: PathBuf, notifier: Arc<Notifier>) -> Self {
        let recent = RecentSegments {
            segments: HashMap::new(),
            byte_count: 0,
            last_read: Instant::now(),
        };
        Self {
            store,
            directory,
            recent: recent.into(),
            notifier,
        }
    }
}

impl RecentSegments {
    fn insert(&mut self, segment: &VerifiedSegment) {
        let size = segment.get_segment().get_body_length()
            + OPERATION_OVERHEAD_BYTES * segment.get_ids().len();
        if self.byte_count + size > MAX_RECENT_BYTES {
            if self.last_read.elapsed() < MAX_UNREAD_DURATION {
                return;
            }
            (self.segments, self.byte_count, self.last_read) = (HashMap::new(), 0, Instant::now());
        }
        let replaced = self.segments.insert(
            segment.get_last_locator().id,
            (HashedSegment::clone(segment), size),
        );
        self.byte_count = self.byte_count + size - replaced.map_or(0, |(_, size)| size);
    }

    /// Removes and returns the stored segment of `entry`, unless the store dropped its leading operations.
    fn take(&mut self, entry: &SegmentEntry) -> Option<HashedSegment> {
        let (segment, size) = self.segments.remove(&entry.last_id)?;
        self.byte_count -= size;
        self.last_read = Instant::now();
        (segment.get_ids().len() as u64 == entry.get_operation_count()).then_some(segment)
    }
}

impl Replica for DeviceReplica {
    fn submit_writes(&self, writes: Vec<Write>, on_complete: WriteCallback) {
        for write in &writes {
            if let Write::Append { segments, .. } = write {
                let mut recent = self.recent.lock();
                segments.iter().for_each(|segment| recent.insert(segment));
            }
        }
        let notifier = self.notifier.clone();
        let on_complete = move |result: Result<Vec<WriteOutcome>, StorageError>| {
            let mut outcomes = result.iter().flatten();
            let has_new_operations = outcomes.any(|outcome| outcome.operation_count > 0);
            on_complete(result);
            if has_new_operations {
                notifier.notify_listeners(ChangeOrigin::Replication);
            }
        };
        self.store.submit_writes(writes, Box::new(on_complete));
    }

    fn get_checkpoint(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
    ) -> Result<Checkpoint, StorageError> {
        Replica::get_checkpoint(&self.store, remote, repository)
    }

    fn list_repositories(&self) -> Result<Vec<RepositoryId>, StorageError> {
        Replica::list_repositories(&self.store)
    }

    fn measure_free_bytes(&self) -> u64 {
        DiskSpace::measure(&self.directory).map_or(u64::MAX, |space| space.free_bytes)
    }

    fn list_new_roots(
        &self,
        repository: &RepositoryId,
        after_position: u64,
        limit: usize,
    ) -> Result<Option<Vec<gannet_core::BlockId>>, StorageError> {
        self.store.list_new_roots(repository, after_position, limit)
    }
}

impl SegmentSource for DeviceReplica {
    forward_reads!(self => self.store; find_entry, read_segments);

    fn read_hashed_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<HashedSegment>, StorageError> {
        let mut recent = self.recent.lock();
        let cached: Vec<_> = entries.iter().map(|entry| recent.take(entry)).collect();
        drop(recent);
        let missing: Vec<_> = (entries.iter().zip(&cached))
            .filter_map(|(entry, segment)| segment.is_none().then_some(*entry))
            .collect();
        let mut stored = self
            .store
            .read_hashed_segments(repository, &missing)?
            .into_iter();
        Ok(cached
            .into_iter()
            .filter_map(|segment| segment.or_else(|| stored.next()))
            .collect())
    }
}

impl History for DeviceReplica {
    forward_reads!(self => self.store; get_state, find_repository, list_entries);
}
