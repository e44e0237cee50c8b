//! Orphans: data blocks that no held manifest or root reaches. A restored pack can bring back those of a
//! purged file whose manifest is erased. A relay deletes them once nothing else can be waiting for them.

use gannet_core::{BlockId, RepositoryId};
use rusqlite::Connection;

use super::withdrawn::{MAX_CHANGED_ROWS, ReleasePlan, StepCallback};
use crate::{BlockStore, ReachableBlocks, StoreError};

/// The row of `release_ages` with a zero id counts the time since blocks were last indexed outside a transfer.
/// This adds it for the restores of earlier releases.
pub(crate) const ORPHAN_UPGRADE: &str = "
    INSERT OR IGNORE INTO release_ages SELECT repository, zeroblob(32), 0 FROM registered_positions
        UNION SELECT repository, zeroblob(32), 0 FROM due_registrations;
";

impl BlockStore {
    /// Returns whether `repository` has an erased purge, and has had no blocks indexed outside a transfer for
    /// `grace_period_ms`, but had some since the last [`Self::erase_orphans`].
    pub fn are_orphans_due(
        &self,
        repository: &RepositoryId,
        grace_period_ms: u64,
    ) -> Result<bool, StoreError> {
        self.read_repository(repository, |connection, number| {
            let mut select = connection.prepare_cached(
                "SELECT 1 FROM release_ages WHERE repository = ?1 AND id = zeroblob(32) AND age_ms >= ?2
                 AND EXISTS (SELECT 1 FROM withdrawn_roots WHERE repository = ?1 AND is_erased AND is_purged)",
            )?;
            Ok(select.exists((number, grace_period_ms))?)
        })
    }

    /// Like [`Self::apply_releases`], but also deletes the orphans. While a version that is not released is
    /// incomplete, any of them may belong to it, so they get another grace period instead.
    pub fn erase_orphans(
        &self,
        plan: &ReleasePlan,
        should_continue: StepCallback,
    ) -> Result<u64, StoreError> {
        let repository = plan.state.get_repository();
        self.require_complete_index(&repository)?;
        self.write_repository(&repository, restart_grace_period)?;
        let orphans = match plan.protected_roots.is_empty() {
            true => self.list_orphans(&repository, should_continue)?,
            false => None,
        };
        let blocks = orphans.as_deref().unwrap_or_default();
        let (freed_bytes, is_complete) = self.apply_plan(plan, blocks, should_continue)?;
        if is_complete && orphans.is_some() {
            self.write_repository(&repository, |connection, number| {
                let delete = "DELETE FROM release_ages WHERE repository = ?1 AND id = zeroblob(32)
                    AND repository NOT IN (SELECT repository FROM due_registrations)";
                Ok(connection.execute(delete, [number])?)
            })?;
        }
        Ok(freed_bytes)
    }

    /// Returns `None` if it was stopped, or a root is damaged.
    fn list_orphans(
        &self,
        repository: &RepositoryId,
        should_continue: StepCallback,
    ) -> Result<Option<Vec<BlockId>>, StoreError> {
        // It is read first, so it has no block of an upload that starts later.
        let mut blocks = self.list_all_blocks(repository)?;
        let (mut kept, mut roots) = (ReachableBlocks::default(), Vec::new());
        self.for_each_root(repository, |root| {
            match root.block_count {
                1 => _ = kept.ids.insert(root.id),
                _ => roots.push(root.id),
            }
            Ok(())
        })?;
        // A manifest without a root may belong to an operation that a restored history lacks.
        for (index, block) in roots.iter().chain(&blocks).enumerate() {
            if (index + 1) % MAX_CHANGED_ROWS == 0 && !should_continue() {
                return Ok(None);
            }
            let has_children = || {
                let block = self.read_links(repository, block)?;
                Ok::<_, StoreError>(block.is_some_and(|block| !block.list_links(None).is_empty()))
            };
            if index < roots.len() || (!kept.ids.contains(block) && has_children()?) {
                self.collect_reachable(repository, *block, &mut kept)?;
            }
        }
        blocks.retain(|block| !kept.ids.contains(block));
        Ok((self.list_damaged_roots(repository)?.is_empty()).then_some(blocks))
    }
}

/// Has the orphans of `repository` erased after a whole grace period from now.
pub(super) fn restart_grace_period(
    connection: &Connection,
    repository: i64,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("REPLACE INTO release_ages VALUES (?1, zeroblob(32), 0)")?
        .execute([repository])?;
    Ok(())
}
