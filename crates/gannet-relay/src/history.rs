//! Answers history reads from memory where it can, and leaves the reactor before it reads the disk.
//!
//! A store checks each lookup against its index, because other processes may write. A relay is the
//! only writer of its directory, so the store's own announcements are enough.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use gannet_core::{
    BlockId, BranchIndex, Checkpoint, History, PeerKey, RepositoryId, RepositoryPrefix,
    RepositoryState, Segment, SegmentEntry, SegmentSource, StorageError, Totals, Write,
};
use gannet_node::driver::{Replica, WriteCallback};
use gannet_store::{Store, Subscription};
use parking_lot::RwLock;
use tokio::task::block_in_place;

use crate::{bucket::RebuildQueue, clustered::ClusteredStore};

/// A store that only this handle and its clones write to.
pub struct ExclusiveStore {
    cache: CachedHistory,
    rebuild: Arc<RebuildQueue>,
    _subscription: Subscription,
}

/// The part of a store that is in memory. Every other read fails.
struct CachedHistory {
    store: Store,
    clustered: Arc<ClusteredStore>,
    latest: Arc<LatestStates>,
}

/// The latest position and state of each repository that was used. The references are weak, so the
/// store's cache still bounds the memory.
#[derive(Default)]
struct LatestStates(RwLock<BTreeMap<RepositoryId, (u64, Weak<RepositoryState>)>>);

impl ExclusiveStore {
    pub fn new(clustered: Arc<ClusteredStore>, rebuild: Arc<RebuildQueue>) -> Self {
        let store = clustered.store.clone();
        let latest = Arc::<LatestStates>::default();
        let recorder = latest.clone();
        Self {
            _subscription: store.subscribe(move |state| recorder.record(state)),
            cache: CachedHistory {
                store,
                clustered,
                latest,
            },
            rebuild,
        }
    }

    /// Runs `read`, while another thread takes over this one's tasks if it is a reactor.
    fn read_disk<T>(&self, read: impl FnOnce(&Store) -> T) -> T {
        block_in_place(|| read(&self.cache.store))
    }
}

impl LatestStates {
    /// A reader may come here with a state that a write has since replaced.
    fn record(&self, state: &Arc<RepositoryState>) {
        let mut states = self.0.write();
        let entry = states.entry(state.get_repository()).or_default();
        if state.get_position() >= entry.0 {
            *entry = (state.get_position(), Arc::downgrade(state));
        }
    }
}

impl History for CachedHistory {
    fn get_state(
        &self,
        repository: &RepositoryId,
    ) -> Result<Option<Arc<RepositoryState>>, StorageError> {
        let states = self.latest.0.read();
        require_cached(
            states
                .get(repository)
                .and_then(|(_, state)| state.upgrade()),
        )
        .map(Some)
    }

    fn find_repository(
        &self,
        prefix: &RepositoryPrefix,
    ) -> Result<Option<RepositoryId>, StorageError> {
        let mut lowest = RepositoryId::ZERO;
        lowest.0[..prefix.len()].copy_from_slice(prefix);
        let states = self.latest.0.read();
        let next = states.range(lowest..).next().map(|(id, _)| *id);
        require_cached(next.filter(|id| id.get_prefix() == *prefix)).map(Some)
    }

    fn list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Result<Vec<SegmentEntry>, StorageError> {
        require_cached(self.clustered.try_list_entries(repository, after, limit))
    }
}

impl SegmentSource for CachedHistory {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        require_cached(self.store.try_find_entry(repository, branch, sequence)).map(Some)
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        require_cached(self.clustered.try_read_segments(repository, entries))
    }
}

impl History for ExclusiveStore {
    fn get_totals(&self, repository: &RepositoryId) -> Result<Totals, StorageError> {
        (self.cache.get_totals(repository))
            .or_else(|_| self.read_disk(|store| store.get_totals(repository)))
    }

    fn get_state(
        &self,
        repository: &RepositoryId,
    ) -> Result<Option<Arc<RepositoryState>>, StorageError> {
        self.cache.get_state(repository).or_else(|_| {
            let state = self.read_disk(|store| store.get_state(repository))?;
            Ok(state.inspect(|state| self.cache.latest.record(state)))
        })
    }

    fn find_repository(
        &self,
        prefix: &RepositoryPrefix,
    ) -> Result<Option<RepositoryId>, StorageError> {
        (self.cache.find_repository(prefix))
            .or_else(|_| self.read_disk(|store| store.find_repository(prefix)))
    }

    fn list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Result<Vec<SegmentEntry>, StorageError> {
        (self.cache.list_entries(repository, after, limit)).or_else(|_| {
            self.read_disk(|_| self.cache.clustered.list_entries(repository, after, limit))
        })
    }
}

impl SegmentSource for ExclusiveStore {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        (self.cache.find_entry(repository, branch, sequence))
            .or_else(|_| self.read_disk(|store| store.find_entry(repository, branch, sequence)))
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        (self.cache.read_segments(repository, entries)).or_else(|_| {
            self.read_disk(|_| self.cache.clustered.read_segments(repository, entries))
        })
    }
}

impl Replica for ExclusiveStore {
    fn submit_writes(&self, writes: Vec<Write>, on_complete: WriteCallback) {
        self.cache.store.submit_writes(writes, on_complete);
    }

    fn get_checkpoint(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
    ) -> Result<Checkpoint, StorageError> {
        // An exchange with a followed relay would fetch the repository again, in another order.
        if self.rebuild.is_withheld(&repository.get_prefix()) {
            return Err(StorageError::new(
                "the relay is being rebuilt from its bucket",
            ));
        }
        self.read_disk(|store| Replica::get_checkpoint(store, remote, repository))
    }

    fn list_repositories(&self) -> Result<Vec<RepositoryId>, StorageError> {
        self.read_disk(Replica::list_repositories)
    }

    /// Only block jobs call it, and they do not run on a reactor.
    fn list_new_roots(
        &self,
        repository: &RepositoryId,
        after_position: u64,
        limit: usize,
    ) -> Result<Option<Vec<BlockId>>, StorageError> {
        self.cache
            .store
            .list_new_roots(repository, after_position, limit)
    }

    fn get_cache(&self) -> Option<&dyn History> {
        Some(&self.cache)
    }
}

fn require_cached<T>(value: Option<T>) -> Result<T, StorageError> {
    value.ok_or_else(|| StorageError::new("the value is not cached"))
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn other_tasks_of_the_reactor_run_during_a_disk_read() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open_exclusive(directory.path()).unwrap();
        let store = ClusteredStore::new(store, directory.path(), [0; 32], 0);
        let store = ExclusiveStore::new(store.into(), Arc::default());
        let connection = tokio::spawn(async move {
            let (sender, receiver) = mpsc::channel();
            tokio::spawn(async move { sender.send(()) });
            store.read_disk(|_| receiver.recv_timeout(Duration::from_secs(30)))
        });
        assert_eq!(connection.await.unwrap(), Ok(()));
    }
}
