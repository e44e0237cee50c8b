//! Restores the knowledge that releases have outlasted their grace period.

use gannet_core::{OperationId, RepositoryId};

use crate::{BlockStore, StoreError};

impl BlockStore {
    /// Registers the releases `ids` as older than any grace period.
    pub fn expire_releases(
        &self,
        repository: &RepositoryId,
        ids: &[OperationId],
    ) -> Result<(), StoreError> {
        self.write_repository(repository, |connection, number| {
            let mut insert = connection.prepare("REPLACE INTO release_ages VALUES (?1, ?2, ?3)")?;
            (ids.iter()).try_for_each(|id| Ok(_ = insert.execute((number, id.0, i64::MAX))?))
        })
    }
}
