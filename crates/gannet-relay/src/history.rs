//! Answers lookups of a repository's current state from memory.
//!
//! A store checks each lookup against its index, because other processes may write. A relay is the
//! only writer of its directory, so the store's own announcements are enough.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use gannet_core::{
    Checkpoint, History, PeerKey, RepositoryId, RepositoryPrefix, RepositoryState, SegmentSource,
    StorageError, Write, forward_reads,
};
use gannet_net::driver::{Replica, WriteCallback};
use gannet_store::{Store, Subscription};
use parking_lot::RwLock;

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
        Ok(self
            .store
            .get_state(repository)?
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
            None => self.store.find_repository(prefix),
            known => Ok(known),
        }
    }

    forward_reads!(self => self.store; list_entries);
}

impl SegmentSource for ExclusiveStore {
    forward_reads!(self => self.store; find_entry, read_segments);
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
        Replica::get_checkpoint(&self.store, remote, repository)
    }

    fn list_repositories(&self) -> Result<Vec<RepositoryId>, StorageError> {
        Replica::list_repositories(&self.store)
    }
}
