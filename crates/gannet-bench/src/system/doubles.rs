//! Storage that lies: it withholds operations, or flips bits in what the production server reads from it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use gannet_core::transfer::{
    self, BlockStorage, PartialBlock, RemoteRecord, Root, RootState, Stamp, TransferBatch, Usage,
    Want,
};
use gannet_core::{
    BlockId, Body, BranchIndex, Checkpoint, History, PeerKey, RepositoryId, RepositoryPrefix,
    RepositoryState, Segment, SegmentEntry, SegmentSource, StorageError, Write,
};
use gannet_net::driver::{Replica, WriteCallback};
use gannet_relay::{Relay, RelayConfig, Storage};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

/// The active faults of the relay double. It reads one JSON line of them from stdin at each change.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct RelayFaults {
    /// The ids of the repositories that are served as they were when they entered this list.
    pub withheld_repositories: Vec<[u8; 32]>,
    /// The probability with which each operation and block that is sent has a bit flipped.
    pub corruption_probability: f64,
}

/// Block storage that asks a filter, for each block that is read, whether to flip a bit in it.
pub struct FilteredStorage<F> {
    storage: Arc<dyn BlockStorage>,
    should_corrupt: F,
}

struct LyingReplica {
    replica: Arc<dyn Replica>,
    frozen_states: RwLock<HashMap<RepositoryId, Option<Arc<RepositoryState>>>>,
    corruption_probability: RwLock<f64>,
}

/// Runs the production relay over lying storage until stdin ends.
pub fn run_relay_double(
    data_directory: &Path,
    identity_path: &Path,
    address: SocketAddr,
) -> Result<()> {
    let config = RelayConfig {
        identity_path: Some(identity_path.to_owned()),
        ..RelayConfig::new(data_directory, address)
    };
    let mut control = None;
    let relay = Relay::start_with_storage(config, |storage| {
        let history = Arc::new(LyingReplica {
            replica: storage.history,
            frozen_states: RwLock::default(),
            corruption_probability: RwLock::default(),
        });
        let liar = control.insert(history.clone()).clone();
        Storage {
            history,
            blocks: Arc::new(FilteredStorage::new(storage.blocks, move |_, _| {
                liar.draw_corruption()
            })),
        }
    })?;
    let liar = control.expect("a relay that started has decorated its storage");
    println!("{}", relay.get_url().to_string_with_token());
    for line in std::io::stdin().lines() {
        liar.set_faults(serde_json::from_str(&line?)?)?;
    }
    Ok(())
}

impl<F: Fn(&BlockId, &Bytes) -> bool + Send + Sync> FilteredStorage<F> {
    /// Wraps `storage`.
    pub fn new(storage: Arc<dyn BlockStorage>, should_corrupt: F) -> Self {
        Self {
            storage,
            should_corrupt,
        }
    }
}

impl LyingReplica {
    fn set_faults(&self, faults: RelayFaults) -> Result<()> {
        *self.corruption_probability.write() = faults.corruption_probability;
        let mut frozen_states = self.frozen_states.write();
        frozen_states.retain(|id, _| faults.withheld_repositories.contains(&id.0));
        for id in faults.withheld_repositories.into_iter().map(RepositoryId) {
            let state = self.replica.get_state(&id)?;
            frozen_states.entry(id).or_insert(state);
        }
        Ok(())
    }

    fn draw_corruption(&self) -> bool {
        rand::random_bool(*self.corruption_probability.read())
    }
}

impl SegmentSource for LyingReplica {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        self.replica.find_entry(repository, branch, sequence)
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        let mut segments = self.replica.read_segments(repository, entries)?;
        for body in segments.iter_mut().flat_map(|segment| &mut segment.bodies) {
            if let Body::Changes(changes) = body
                && self.draw_corruption()
            {
                changes.ciphertext = flip_bit(&changes.ciphertext);
            }
        }
        Ok(segments)
    }
}

impl History for LyingReplica {
    fn get_state(
        &self,
        repository: &RepositoryId,
    ) -> Result<Option<Arc<RepositoryState>>, StorageError> {
        match self.frozen_states.read().get(repository) {
            Some(state) => Ok(state.clone()),
            None => self.replica.get_state(repository),
        }
    }

    fn find_repository(
        &self,
        prefix: &RepositoryPrefix,
    ) -> Result<Option<RepositoryId>, StorageError> {
        self.replica.find_repository(prefix)
    }

    fn list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Result<Vec<SegmentEntry>, StorageError> {
        self.replica.list_entries(repository, after, limit)
    }
}

impl Replica for LyingReplica {
    fn submit_writes(&self, writes: Vec<Write>, on_complete: WriteCallback) {
        self.replica.submit_writes(writes, on_complete);
    }

    fn get_checkpoint(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
    ) -> Result<Checkpoint, StorageError> {
        self.replica.get_checkpoint(remote, repository)
    }

    fn list_repositories(&self) -> Result<Vec<RepositoryId>, StorageError> {
        self.replica.list_repositories()
    }
}

/// Defines methods that only call the same method of `self.storage`.
macro_rules! forward_methods {
    ($($name:ident($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {
        $(fn $name(&self, $($parameter: $type),*) -> Result<$output, transfer::StorageError> {
            self.storage.$name($($parameter),*)
        })*
    };
}

impl<F: Fn(&BlockId, &Bytes) -> bool + Send + Sync> BlockStorage for FilteredStorage<F> {
    fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<Bytes>, transfer::StorageError> {
        let block = self.storage.read_block(repository, id)?;
        Ok(block.map(|bytes| {
            if (self.should_corrupt)(id, &bytes) {
                flip_bit(&bytes)
            } else {
                bytes
            }
        }))
    }

    fn get_quota(&self) -> transfer::Quota {
        self.storage.get_quota()
    }

    forward_methods! {
        contains_blocks(repository: &RepositoryId, ids: &[BlockId]) -> Vec<bool>;
        read_partial_blocks(repository: &RepositoryId, ids: &[BlockId]) -> Vec<(BlockId, PartialBlock)>;
        get_root_states(repository: &RepositoryId, ids: &[BlockId]) -> Vec<RootState>;
        list_wants(repository: &RepositoryId, after: Option<(u64, BlockId)>, limit: usize) -> Vec<Want>;
        sum_wants(repository: &RepositoryId) -> u64;
        list_unacknowledged(remote: &PeerKey, repository: &RepositoryId, after_sequence: u64, limit: usize) -> (Vec<Root>, u64);
        get_usage(repository: &RepositoryId) -> Usage;
        load_remote(remote: &PeerKey) -> RemoteRecord;
        issue_stamp() -> Stamp;
        contains_stamp(stamp: &Stamp) -> bool;
        list_losses(loss_cursor: u64) -> (Vec<RepositoryId>, u64);
        reconcile_damage() -> Option<RepositoryId>;
        write_batch(batch: &TransferBatch) -> ();
    }
}

fn flip_bit(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    let index = rand::random_range(0..bytes.len().max(1));
    if let Some(byte) = bytes.get_mut(index) {
        *byte ^= 1 << rand::random_range(0..8);
    }
    bytes.into()
}
