//! Counts a repository's operations and blocks against one quota.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use gannet_core::{
    BlockId, History, PeerKey, RepositoryId, RepositoryState, StorageError,
    block::{MAX_BLOCK_BYTES, VerifiedBlock},
    forward_block_storage, scan_entries,
    transfer::{self, BlockRead, BlockStorage, Quota},
};
use gannet_sealer::{SealError, Sealer};
use gannet_store::{BlockStore, ReachableBlocks, Store, StoreError};
use gannet_sync::session::PushBudget;
use parking_lot::Mutex;

/// What one key may push to one repository beyond the quota, in pushes that state a revocation.
/// A revocation cannot be stored without the operations before it.
const REVOCATION_ALLOWANCE_BYTES: i64 = 1 << 30;
/// What a stored segment is counted as beyond its bodies: its header, signature and index row.
const SEGMENT_OVERHEAD_BYTES: u64 = 200;
/// What one write gives each volume. At 200 MB/s, its two fsyncs of 8 ms then take a tenth of the time.
const STRIPE_BYTES: usize = 32 << 20;

/// The stores of a relay, with the usage of each repository.
pub struct Accounting {
    pub store: Store,
    pub blocks: BlockStore,
    pub sealer: Sealer,
    /// The memory for the received blocks of one write.
    max_batch_bytes: usize,
    histories: Mutex<HashMap<RepositoryId, Arc<Mutex<HistoryUsage>>>>,
}

/// The size of one history, as of `position`.
#[derive(Default)]
struct HistoryUsage {
    position: u64,
    bytes_by_author: BTreeMap<PeerKey, u64>,
    /// Shared by the open exchanges.
    budget: PushBudget,
    revocation_budgets: HashMap<PeerKey, PushBudget>,
}

impl Accounting {
    pub fn new(store: Store, blocks: BlockStore, sealer: Sealer, max_batch_bytes: usize) -> Self {
        Self {
            store,
            blocks,
            sealer,
            max_batch_bytes,
            histories: Mutex::default(),
        }
    }

    pub fn get_quota_bytes(&self) -> Option<u64> {
        self.blocks.get_options().repository_quota_bytes
    }

    /// Returns the bytes of operations that each key has stored in `repository`.
    pub fn measure_history(
        &self,
        repository: &RepositoryId,
    ) -> Result<BTreeMap<PeerKey, u64>, StorageError> {
        self.use_history(&*self.store.get_state_or_empty(repository)?, |usage| {
            usage.bytes_by_author.clone()
        })
    }

    /// Returns what `key` may push to the repository of `state`.
    pub fn get_push_budget(
        &self,
        state: &RepositoryState,
        key: PeerKey,
        has_revocation: bool,
    ) -> Result<PushBudget, StorageError> {
        let free_bytes = self.measure_free_bytes(state)?.min(i64::MAX as u64) as i64;
        self.use_history(state, |usage| {
            if has_revocation {
                let create_budget = || Arc::new(REVOCATION_ALLOWANCE_BYTES.into());
                return usage
                    .revocation_budgets
                    .entry(key)
                    .or_insert_with(create_budget)
                    .clone();
            }
            usage.budget.store(free_bytes, Relaxed);
            usage.budget.clone()
        })
    }

    /// Deletes the unfinished uploads in each repository that has no room to finish them. No upload may be running.
    pub fn collect_garbage(&self) -> Result<(), StoreError> {
        for repository in self.blocks.list_repositories()? {
            if let Err(error) = self.delete_unfinished_uploads(&repository) {
                tracing::error!(%error, %repository, "cannot delete unfinished uploads");
            }
        }
        Ok(())
    }

    fn delete_unfinished_uploads(&self, repository: &RepositoryId) -> Result<(), SealError> {
        let usage = self.blocks.get_repository_usage(repository)?;
        let state = self.store.get_state_or_empty(repository)?;
        if self.measure_free_bytes(&state)? > MAX_BLOCK_BYTES as u64 {
            return Ok(());
        }
        self.sealer.reconcile_volumes()?;
        // The last run may have stored operations whose roots it had not measured yet.
        self.blocks.register_roots(&self.store, repository, None)?;
        self.blocks.require_complete_index(repository)?;
        // The intact blocks below a damaged manifest are unreachable until it is refilled.
        if !self.blocks.list_damaged_roots(repository)?.is_empty() {
            return Ok(());
        }
        let (mut kept, mut is_whole) = (ReachableBlocks::default(), true);
        self.blocks.for_each_root(repository, |root| {
            match root.block_count {
                1 => _ = kept.ids.insert(root.id),
                _ => is_whole &= (self.blocks).collect_reachable(repository, root.id, &mut kept)?,
            }
            Ok(())
        })?;
        if !is_whole || usage.block_count <= kept.ids.len() as u64 {
            return Ok(());
        }
        let mut unused = ReachableBlocks::default();
        if self.blocks.has_registered_roots(repository)? {
            // Any other block may belong to an operation that a restored history still lacks.
            for (_, root) in self.store.list_roots(repository, 0, usize::MAX)? {
                if !kept.ids.contains(&root) {
                    let blocks = match self.blocks.measure_root(repository, root)? {
                        Some(_) => &mut kept,
                        None => &mut unused,
                    };
                    self.blocks.collect_reachable(repository, root, blocks)?;
                }
            }
        } else {
            unused.ids.extend(self.blocks.list_all_blocks(repository)?);
        }
        if self.blocks.list_damaged_roots(repository)?.is_empty() {
            let unused = Vec::from_iter(unused.ids.difference(&kept.ids).copied());
            let freed_bytes = self.blocks.delete_blocks(repository, &unused)?.byte_count;
            tracing::info!(%repository, freed_bytes, "deleted unfinished uploads at the quota");
        }
        Ok(())
    }

    fn measure_free_bytes(&self, state: &RepositoryState) -> Result<u64, StorageError> {
        let block_bytes = self
            .blocks
            .get_repository_usage(&state.get_repository())?
            .byte_count;
        let operation_bytes =
            self.use_history(state, |usage| usage.bytes_by_author.values().sum::<u64>())?;
        Ok(self
            .get_quota_bytes()
            .unwrap_or(u64::MAX)
            .saturating_sub(block_bytes + operation_bytes))
    }

    /// Counts the segments that `state` has gained, and calls `action`.
    fn use_history<T>(
        &self,
        state: &RepositoryState,
        action: impl FnOnce(&mut HistoryUsage) -> T,
    ) -> Result<T, StorageError> {
        let repository = state.get_repository();
        let usage = self.histories.lock().entry(repository).or_default().clone();
        let mut usage = usage.lock();
        for entry in scan_entries(
            &self.store,
            repository,
            usage.position,
            state.get_position(),
        ) {
            let entry = entry?;
            let author = state.get_branch_author(entry.branch).unwrap_or_default();
            *usage.bytes_by_author.entry(author).or_default() +=
                u64::from(entry.body_length) + SEGMENT_OVERHEAD_BYTES;
            usage.position = entry.position;
        }
        Ok(action(&mut usage))
    }
}

impl BlockStorage for Accounting {
    forward_block_storage!(self => &self.blocks);

    fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<Bytes>, transfer::BlockStorageError> {
        Ok((self.sealer.read_block(repository, id)?).map(VerifiedBlock::into_bytes))
    }

    fn read_header(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<transfer::BlockHeader>, transfer::BlockStorageError> {
        Ok(self.blocks.read_header(repository, id)?)
    }

    fn try_read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
        later_keys: &[Option<(RepositoryId, BlockId)>],
    ) -> Result<BlockRead, transfer::BlockStorageError> {
        Ok(self.sealer.try_read_block(repository, id, later_keys)?)
    }

    fn get_quota(&self) -> Quota {
        self.blocks.get_quota()
    }

    fn measure_free_bytes(&self) -> Option<u64> {
        // Without any space, the write reports the cause.
        BlockStore::measure_free_bytes(&self.blocks)
            .ok()
            .filter(|bytes| *bytes > 0)
    }

    fn get_striped_batch_bytes(&self) -> usize {
        match self.blocks.get_options().volumes.len() {
            0 | 1 => 0,
            count => (count * STRIPE_BYTES).min(self.max_batch_bytes),
        }
    }

    fn measure_operations(
        &self,
        repository: &RepositoryId,
    ) -> Result<u64, transfer::BlockStorageError> {
        Ok(self
            .measure_history(repository)
            .map_err(StoreError::from)?
            .values()
            .sum())
    }
}
