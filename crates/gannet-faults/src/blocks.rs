//! Block storage that corrupts what is read from it.

use std::sync::Arc;

use bytes::Bytes;
use gannet_core::{BlockId, PeerKey, RepositoryId, transfer::*};

/// Block storage that asks a filter, for each block that is read, whether to flip a bit in it.
pub struct FilteredStorage<F> {
    inner: Arc<dyn BlockStorage>,
    should_corrupt: F,
}

impl<F: Fn(&BlockId, &Bytes) -> bool + Send + Sync> FilteredStorage<F> {
    /// Wraps `inner`.
    pub fn new(inner: Arc<dyn BlockStorage>, should_corrupt: F) -> Self {
        Self {
            inner,
            should_corrupt,
        }
    }
}

macro_rules! delegate {
    ($($name:ident($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {
        $(fn $name(&self, $($parameter: $type),*) -> Result<$output, StorageError> {
            self.inner.$name($($parameter),*)
        })*
    };
}

impl<F: Fn(&BlockId, &Bytes) -> bool + Send + Sync> BlockStorage for FilteredStorage<F> {
    fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<Bytes>, StorageError> {
        let mut block = self.inner.read_block(repository, id)?;
        if let Some(bytes) = &mut block
            && (self.should_corrupt)(id, bytes)
        {
            crate::flip_bit(bytes);
        }
        Ok(block)
    }

    fn get_quota(&self) -> Quota {
        self.inner.get_quota()
    }

    delegate! {
        contains_blocks(repository: &RepositoryId, ids: &[BlockId]) -> Vec<bool>;
        read_partial_blocks(repository: &RepositoryId, ids: &[BlockId]) -> Vec<(BlockId, PartialBlock)>;
        get_root_states(repository: &RepositoryId, ids: &[BlockId]) -> Vec<RootState>;
        list_wants(repository: &RepositoryId, after: Option<(u64, BlockId)>, limit: usize) -> Vec<Want>;
        sum_wants(repository: &RepositoryId) -> u64;
        list_unacknowledged(remote: &PeerKey, repository: &RepositoryId, after: u64, limit: usize) -> (Vec<Root>, u64);
        get_usage(repository: &RepositoryId) -> Usage;
        load_remote(remote: &PeerKey) -> RemoteRecord;
        issue_stamp() -> Stamp;
        contains_stamp(stamp: &Stamp) -> bool;
        list_losses(loss_cursor: u64) -> (Vec<RepositoryId>, u64);
        reconcile_damage() -> Option<RepositoryId>;
        write_batch(batch: &TransferBatch) -> ();
    }
}
