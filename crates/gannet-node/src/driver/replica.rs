//! The storage that a connection reads and writes.

use gannet_core::{
    BlockId, Checkpoint, History, PeerKey, RepositoryId, StorageError, Write, WriteOutcome,
};
use gannet_store::Store;

/// Takes the result of a batch of writes once it is durable. It does not block.
pub type WriteCallback = Box<dyn FnOnce(Result<Vec<WriteOutcome>, StorageError>) + Send>;

/// A [`History`] that also takes writes.
pub trait Replica: History + Send + Sync {
    /// Starts to apply `writes`, after earlier batches of the same repositories.
    fn submit_writes(&self, writes: Vec<Write>, on_complete: WriteCallback);

    /// Returns the checkpoint for `remote`, which is zero before first contact.
    fn get_checkpoint(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
    ) -> Result<Checkpoint, StorageError>;

    /// Returns the ids of the stored repositories.
    fn list_repositories(&self) -> Result<Vec<RepositoryId>, StorageError>;

    /// Lists about `limit` of the roots that no operation up to `after_position` names, or returns `None`
    /// if the replica has no index of roots.
    fn list_new_roots(
        &self,
        _repository: &RepositoryId,
        _after_position: u64,
        _limit: usize,
    ) -> Result<Option<Vec<BlockId>>, StorageError> {
        Ok(None)
    }

    /// Returns the free space of the disk that holds the replica, or `u64::MAX` if it is unknown.
    fn measure_free_bytes(&self) -> u64 {
        u64::MAX
    }

    /// Returns whether no call needs a disk, so that short steps may run on the reactor.
    fn is_in_memory(&self) -> bool {
        false
    }

    /// Returns a view whose reads fail instead of waiting for the disk. A replica that has one
    /// makes every disk read within `block_in_place`.
    fn get_cache(&self) -> Option<&dyn History> {
        None
    }

    /// Returns the replica that is served to the initiator `peer`, if that is not this one.
    #[cfg(feature = "fault-injection")]
    fn select_view(&self, _peer: &PeerKey) -> Option<std::sync::Arc<dyn Replica>> {
        None
    }
}

impl Replica for Store {
    fn submit_writes(&self, writes: Vec<Write>, on_complete: WriteCallback) {
        self.submit(writes, |result| on_complete(result.map_err(Into::into)));
    }

    fn get_checkpoint(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
    ) -> Result<Checkpoint, StorageError> {
        Ok(Store::get_checkpoint(self, remote, repository)?)
    }

    fn list_repositories(&self) -> Result<Vec<RepositoryId>, StorageError> {
        Ok(Store::list_repositories(self)?)
    }

    fn list_new_roots(
        &self,
        repository: &RepositoryId,
        after_position: u64,
        limit: usize,
    ) -> Result<Option<Vec<BlockId>>, StorageError> {
        let roots = self.list_roots(repository, after_position, limit)?;
        Ok(Some(roots.into_iter().map(|(_, id)| id).collect()))
    }
}
