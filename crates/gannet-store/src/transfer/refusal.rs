//! Repositories that a relay's operator has dropped. Their roots are declined on every connection.

use gannet_core::{BlockId, RepositoryId, transfer::TransferBatch};

use super::{
    erasure::erase_block,
    roots::{mark_damaged, record_lost_root},
    withdrawn::MAX_CHANGED_ROWS,
};
use crate::{BlockStore, StoreError};

impl BlockStore {
    /// Refuses the content of `repository` while this store is open, and removes all that it has from the
    /// index, also on offline volumes.
    /// [`Self::compact_packs`] then frees the disk space.
    pub fn erase_repository(&self, repository: &RepositoryId) -> Result<(), StoreError> {
        self.get_refused_repositories().write().insert(*repository);
        // A batch that passed its last check before this has committed once the index is free.
        self.get_index().write(|_| Ok::<_, StoreError>(()))?;
        let list_ids = |query: &str| {
            self.read_repository(repository, |connection, number| {
                let mut select = connection.prepare(query)?;
                let rows = select.query_map([number], |row| row.get(0).map(BlockId))?;
                Ok(rows.take(MAX_CHANGED_ROWS).collect::<Result<Vec<_>, _>>()?)
            })
        };
        loop {
            let roots = list_ids(
                "SELECT id FROM roots WHERE repository = ?1 UNION ALL SELECT id FROM wants WHERE repository = ?1",
            )?;
            if !roots.is_empty() {
                self.forget_roots(repository, &roots)?;
                continue;
            }
            let blocks = list_ids(
                "SELECT id FROM blocks WHERE repository = ?1 UNION ALL SELECT id FROM partial_blocks WHERE repository = ?1
                 UNION ALL SELECT id FROM sealed_blocks WHERE repository = ?1
                 UNION ALL SELECT id FROM copied_blocks WHERE repository = ?1 AND NOT is_outdated
                 UNION ALL SELECT d.id FROM dropped_records d JOIN block_repositories r ON r.id = d.repository WHERE r.number = ?1
                 UNION ALL SELECT d.id FROM damaged_copies d JOIN block_repositories r ON r.id = d.repository WHERE r.number = ?1",
            )?;
            if blocks.is_empty() {
                return Ok(());
            }
            self.write_repository(repository, |connection, number| {
                for block in &blocks {
                    erase_block(self, connection, (repository, number), block)?;
                }
                mark_damaged(connection, number)
            })?;
        }
    }

    /// Accepts the content of `repository` again, and has remotes offer the roots that were declined.
    pub fn accept_repository(&self, repository: &RepositoryId) -> Result<(), StoreError> {
        if !self.get_refused_repositories().write().remove(repository) {
            return Ok(());
        }
        self.write_repository(repository, |connection, number| {
            // Only a loss expires a remote's record of a declined root, and this one stands for them all.
            record_lost_root(connection, number, &BlockId::ZERO)?;
            mark_damaged(connection, number)
        })
    }

    /// Fails if `batch` has a block or a root of a refused repository.
    pub(super) fn check_not_refused(&self, batch: &TransferBatch) -> Result<(), StoreError> {
        let refused = self.get_refused_repositories().read();
        let mut repositories = (batch.blocks.iter().map(|(repository, _)| repository))
            .chain(batch.roots.iter().map(|(repository, _)| repository));
        match repositories.find(|repository| refused.contains(repository)) {
            Some(&repository) => Err(StoreError::RepositoryDropped { repository }),
            None => Ok(()),
        }
    }
}
