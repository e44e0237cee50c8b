//! Starts and stops asking remotes about roots that are not complete here.

use gannet_core::{BlockId, RepositoryId};

use super::{roots::lose_root, wants::request_repair, withdrawn::get_withdrawal};
use crate::{BlockStore, StoreError};

impl BlockStore {
    /// Applies [`Self::evict_roots`] to those of `roots` that are not complete, evicted or damaged.
    pub fn add_evicted_roots(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<(), StoreError> {
        let unknown = self.read_repository(repository, |connection, number| {
            let mut select = connection.prepare_cached(
                "SELECT 1 FROM roots WHERE repository = ?1 AND id = ?2
                 UNION ALL SELECT 1 FROM wants WHERE repository = ?1 AND id = ?2 AND is_repair",
            )?;
            let mut unknown = Vec::new();
            for root in roots {
                unknown.extend((!select.exists((number, &root.0))?).then_some(*root));
            }
            Ok(unknown)
        })?;
        self.evict_roots(repository, &unknown)
    }

    /// Makes each of `roots`, given with its size, damaged if it is evicted.
    pub fn repair_evicted_roots(
        &self,
        repository: &RepositoryId,
        roots: &[(BlockId, u64)],
    ) -> Result<(), StoreError> {
        if roots.is_empty() {
            return Ok(());
        }
        self.write_repository(repository, |connection, number| {
            let mut select = connection.prepare_cached(
                "SELECT 1 FROM roots WHERE repository = ?1 AND id = ?2 AND tree_bytes = 0 AND block_count = 0",
            )?;
            for (root, bytes) in roots {
                if select.exists((number, &root.0))? && get_withdrawal(connection, number, root)?.is_none() {
                    lose_root(connection, number, root)?;
                    request_repair(connection, number, root, *bytes)?;
                }
            }
            Ok(())
        })
    }

    /// Stops asking remotes about those of `roots` that are evicted.
    pub fn forget_evicted_roots(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<(), StoreError> {
        self.write_repository(repository, |connection, number| {
            let mut delete = connection.prepare_cached(
                "DELETE FROM roots WHERE repository = ?1 AND id = ?2 AND tree_bytes = 0",
            )?;
            (roots.iter()).try_for_each(|root| Ok(_ = delete.execute((number, &root.0))?))
        })
    }
}
