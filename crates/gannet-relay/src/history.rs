//! Answers history reads from memory where it can, and leaves the reactor before it reads the disk.
//!
//! A store checks each lookup against its index, because other processes may write. A relay is the
//! only writer of its directory, so the store's own announcements are enough.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use gannet_core::{
    BranchIndex, Checkpoint, History, PeerKey, RepositoryId, RepositoryPrefix, RepositoryState,
    Segment, SegmentEntry, SegmentSource, StorageError, Write,
};
use gannet_net::driver::{Replica, WriteCallback};
use gannet_store::{Store, Subscription};
use parking_lot::RwLock;
use tokio::task::block_in_place;

/// A store that only this handle and its clones write to.
pub struct ExclusiveStore {
    store: Store,
    latest: Arc<LatestStates>,
    _subscription: Subscription,
}

/// The latest position and state of each repository that was used. The references are weak, so the
/// store's cache still bounds the memory.
#[derive(Default)]
struct LatestStates(RwLock<BTreeMap<RepositoryId, (u64, Weak<RepositoryState>)>>);

impl ExclusiveStore {
    pub fn new(store: Store) -> Self {
        let latest = Arc::<LatestStates>::default();
        let recorder = latest.clone();
        Self {
            _subscription: store.subscribe(move |state| recorder.record(state)),
            store,
            latest,
        }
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

impl History for ExclusiveStore {
    fn get_state(
        &self,
        repository: &RepositoryId,
    ) -> Result<Option<Arc<RepositoryState>>, StorageError> {
        let known = self
            .latest
            .0
            .read()
            .get(repository)
            .and_then(|(_, state)| state.upgrade());
        if known.is_some() {
            return Ok(known);
        }
        Ok(block_in_place(|| self.store.get_state(repository))?
            .inspect(|state| self.latest.record(state)))
    }

    fn find_repository(
        &self,
        prefix: &RepositoryPrefix,
    ) -> Result<Option<RepositoryId>, StorageError> {
        let mut lowest = RepositoryId::ZERO;
        lowest.0[..prefix.len()].copy_from_slice(prefix);
        let known = self
            .latest
            .0
            .read()
            .range(lowest..)
            .next()
            .map(|(id, _)| *id);
        match known.filter(|id| id.get_prefix() == *prefix) {
            None => block_in_place(|| self.store.find_repository(prefix)),
            known => Ok(known),
        }
    }

    fn list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Result<Vec<SegmentEntry>, StorageError> {
        match self.store.try_list_entries(repository, after, limit) {
            Some(entries) => Ok(entries),
            None => block_in_place(|| self.store.list_entries(repository, after, limit)),
        }
    }
}

impl SegmentSource for ExclusiveStore {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        match self.store.try_find_entry(repository, branch, sequence) {
            None => block_in_place(|| self.store.find_entry(repository, branch, sequence)),
            cached => Ok(cached),
        }
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        match self.store.try_read_segments(repository, entries) {
            Some(segments) => Ok(segments),
            None => block_in_place(|| self.store.read_segments(repository, entries)),
        }
    }
}

impl Replica for ExclusiveStore {
    fn submit_writes(&self, writes: Vec<Write>, on_complete: WriteCallback) {
        self.store.submit_writes(writes, on_complete);
    }

    fn get_checkpoint(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
    ) -> Result<Checkpoint, StorageError> {
        block_in_place(|| Replica::get_checkpoint(&self.store, remote, repository))
    }

    fn list_repositories(&self) -> Result<Vec<RepositoryId>, StorageError> {
        block_in_place(|| Replica::list_repositories(&self.store))
    }

    fn can_block_reactor(&self) -> bool {
        false
    }
}
