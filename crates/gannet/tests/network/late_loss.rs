//! A relay whose `Invalidate` arrives as a sync ends.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use gannet_core::{
    BlockId, PeerKey, RepositoryId, forward_block_storage,
    transfer::{self, BlockStorage, BlockStorageError},
};
use gannet_relay::{Relay, Storage};
use parking_lot::Mutex;

use crate::harness::*;

type Reconciliation = Box<dyn FnOnce() -> RepositoryId + Send>;

/// Reports damage in each of the next writes, from the end of `reconciliations`.
struct ScriptedStorage {
    inner: OnceLock<Arc<dyn BlockStorage>>,
    reconciliations: Mutex<Vec<Reconciliation>>,
}

impl ScriptedStorage {
    fn get_inner(&self) -> &dyn BlockStorage {
        &**self.inner.get().unwrap()
    }
}

impl BlockStorage for ScriptedStorage {
    forward_block_storage! { @define self, self.get_inner();
        contains_blocks(repository: &RepositoryId, ids: &[BlockId]) -> Vec<bool>;
        read_block(repository: &RepositoryId, id: &BlockId) -> Option<bytes::Bytes>;
        read_partial_blocks(repository: &RepositoryId, ids: &[BlockId]) -> Vec<(BlockId, transfer::PartialBlock)>;
        get_root_states(repository: &RepositoryId, ids: &[BlockId]) -> Vec<transfer::RootState>;
        find_complete_roots(repository: &RepositoryId, prefixes: &[transfer::RootPrefix]) -> Vec<Option<BlockId>>;
        list_wants(repository: &RepositoryId, after: Option<transfer::WantKey>, limit: usize) -> Vec<transfer::Want>;
        sum_wants(repository: &RepositoryId) -> u64;
        list_unacknowledged(remote: &PeerKey, repository: &RepositoryId, after: u64, limit: usize) -> (Vec<transfer::Root>, u64);
        get_usage(repository: &RepositoryId) -> transfer::Usage;
        load_remote(remote: &PeerKey) -> transfer::RemoteRecord;
        issue_revision() -> transfer::StoreRevision;
        contains_cursor(cursor: &transfer::RootCursor) -> bool;
        list_losses(loss_cursor: u64) -> (Vec<RepositoryId>, u64);
        write_batch(batch: &transfer::TransferBatch) -> Vec<PeerKey>;
    }

    fn get_quota(&self) -> transfer::Quota {
        self.get_inner().get_quota()
    }

    fn reconcile_damage(&self) -> Result<Option<RepositoryId>, BlockStorageError> {
        let reconciliation = self.reconciliations.lock().pop();
        Ok(reconciliation.map(|reconcile| reconcile()))
    }
}

#[test]
fn sync_renews_the_acknowledgements_that_expire_as_it_ends() {
    let environment = Environment::new();
    let storage = Arc::new(ScriptedStorage {
        inner: OnceLock::new(),
        reconciliations: Mutex::default(),
    });
    let relay = Relay::start_with_storage(environment.configure_relay("relay"), |own| {
        storage.inner.get_or_init(|| own.blocks.clone());
        let blocks = storage.clone();
        Storage { blocks, ..own }
    })
    .unwrap();
    let alice = environment.create_repository("alice", "survey", &[relay.get_url()]);
    alice.sync_ok();
    let (id, pin) = (alice.repository.get_id(), relay.get_url().pin);
    for index in 0..100 {
        alice.commit_file(&index.to_string(), generate_bytes(index, 5000));
        let store = alice
            .get_device()
            .as_local()
            .get_block_store()
            .unwrap()
            .clone();
        // The write of the upload reconciles another repository, which starts a second write.
        // That one ends a little after the device has stored the receipt.
        let wait_for_receipt = move || {
            let deadline = Instant::now() + Duration::from_millis(200);
            while store.count_not_held(&id, &[pin]).unwrap() > 0 && Instant::now() < deadline {
                std::thread::yield_now();
            }
            std::thread::sleep(Duration::from_micros(u64::from(index % 20) * 25));
            id
        };
        *storage.reconciliations.lock() =
            vec![Box::new(wait_for_receipt), Box::new(|| RepositoryId::ZERO)];
        alice.sync_ok();
        wait_until("both writes have started", || {
            storage.reconciliations.lock().is_empty()
        });
    }
}
