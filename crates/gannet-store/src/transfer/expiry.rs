//! What a relay expires when it is rebuilt from its bucket.

use gannet_core::{OperationId, RepositoryId};

use crate::{BlockStore, StoreError};

impl BlockStore {
    /// Makes every issued revision unknown, so that all acknowledgements of this store expire.
    pub fn expire_revisions(&self) -> Result<(), StoreError> {
        self.get_index().write(|connection| {
            Ok(connection.execute_batch(
                "DELETE FROM root_cursors;
                INSERT INTO root_cursors SELECT sequence, random() FROM transfer_counters;",
            )?)
        })
    }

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
