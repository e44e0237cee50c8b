//! Deletes the blocks that only erased roots reach, while transfers continue.

use std::collections::HashMap;

use gannet_core::{
    BlockId, DeltaChain, ReleasedRoot, RepositoryId,
    block::{BlockLink, VerifiedBlock},
    transfer::measure_tree,
};
use rusqlite::Connection;

use super::{
    registration::get_due_token,
    roots::{list_roots_after, mark_damaged},
    withdrawn::{
        MAX_CHANGED_ROWS, ReleasePlan, StepCallback, get_applied, get_withdrawal,
        invalidate_applied,
    },
};
use crate::{
    BlockStore, ReachableBlocks, StoreError,
    blocks::{
        compaction::{mark_number_sparse, mark_sparse},
        dropped::{erase_damaged_copies, remove_dropped},
        index,
        sealed::{read_sealed_header, release_spooled_block, remove_sealed_block},
    },
};

impl BlockStore {
    /// Deletes `orphans` and the blocks of the erased roots of `plan` that no other root reaches, while `applied_releases` has `token`.
    /// Returns their bytes, and whether it has deleted them all.
    pub(super) fn erase_blocks(
        &self,
        plan: &ReleasePlan,
        orphans: &[BlockId],
        token: &[u8],
        should_continue: StepCallback,
    ) -> Result<(u64, bool), StoreError> {
        let repository = plan.state.get_repository();
        let Some(mut candidates) = self.list_erased_blocks(plan, |_| true, should_continue)? else {
            return Ok((0, false));
        };
        candidates.extend(orphans);
        let (mut kept, mut sequence, mut freed_bytes) = (ReachableBlocks::default(), 0, 0);
        if plan.roots.values().any(|root| root.is_approved) {
            self.require_complete_index(&repository)?;
        }
        self.reconcile_repository(&repository)?;
        let loss_sequence = self.read_repository(&repository, get_loss_sequence)?;
        let mut unreadable_root = None;
        if !candidates.is_empty() {
            // These come first, since a walk skips the blocks that `kept` already has.
            for root in self.list_damaged_roots(&repository)? {
                if !self.collect_reachable(&repository, root, &mut kept)? {
                    unreadable_root = Some(root);
                }
            }
            for root in
                (self.list_unconfirmed_roots(&repository)?.iter()).chain(&plan.protected_roots)
            {
                self.collect_reachable(&repository, *root, &mut kept)?;
            }
        }
        if !candidates.is_empty() {
            // A volume may have gone offline during those walks.
            self.require_complete_index(&repository)?;
        }
        if unreadable_root.is_some() {
            // Any block may be below the lost manifest, which may never return. Only a purge cannot wait for it.
            let is_purged = |root: &ReleasedRoot| root.is_purged;
            let Some(purged) = self.list_erased_blocks(plan, is_purged, should_continue)? else {
                return Ok((0, false));
            };
            candidates = purged;
        }
        let mut pages = candidates.chunks(MAX_CHANGED_ROWS).peekable();
        while let Some(&page) = pages.peek() {
            let state = plan.history.get_state_or_empty(&repository)?;
            self.reinstate_referenced_roots(plan.history, &state)?;
            // A page is deleted only in a transaction in which `kept` covers every complete root.
            let new_roots = self.write_repository(&repository, |connection, number| {
                // A root that a concurrent recheck has found damaged is in neither list of kept roots.
                if get_loss_sequence(connection, number)? != loss_sequence {
                    invalidate_applied(connection, number)?;
                }
                if get_applied(connection, number)?.1 != token {
                    return Ok(None);
                }
                let new_roots = list_roots_after(connection, number, sequence)?;
                if new_roots.is_empty() {
                    for block in page.iter().filter(|block| !kept.ids.contains(block)) {
                        freed_bytes += erase_block(self, connection, (&repository, number), block)?;
                    }
                }
                Ok(Some(new_roots))
            })?;
            let Some(new_roots) = new_roots.filter(|_| should_continue()) else {
                return Ok((freed_bytes, false));
            };
            if new_roots.is_empty() {
                pages.next();
            }
            for (root_sequence, root) in new_roots {
                sequence = root_sequence;
                if root.block_count == 1 {
                    kept.ids.insert(root.id);
                } else if !self.collect_reachable(&repository, root.id, &mut kept)? {
                    // The next attempt finds the root damaged, or its volume missing.
                    self.write_repository(&repository, |connection, number| {
                        mark_damaged(connection, number)?;
                        invalidate_applied(connection, number)
                    })?;
                    return Ok((freed_bytes, false));
                }
            }
        }
        if freed_bytes > 0 {
            // The recheck tells connected remotes of the loss.
            self.write_repository(&repository, mark_damaged)?;
        }
        if self.remove_unused_plain_files(&repository)? || !candidates.is_empty() {
            // The log has the prefixes of interrupted transfers, also of blocks that were completed later.
            self.get_index().truncate_wal()?;
        }
        if let Some(root) = unreadable_root {
            tracing::warn!(%repository, %root, "retention frees no blocks until this damaged version is complete or released");
            self.write_repository(&repository, invalidate_applied)?;
        }
        Ok((freed_bytes, unreadable_root.is_none()))
    }

    /// Fails unless the index has every block and complete root of `repository`, and all those blocks are
    /// readable or on a volume that is no longer configured. Only then does a missing row mean that nothing needs a block.
    pub fn require_complete_index(&self, repository: &RepositoryId) -> Result<(), StoreError> {
        if let Some(path) = self.find_missing_volume(repository)? {
            return Err(StoreError::VolumeMissing { path });
        }
        self.index_packs()?;
        match self.read_repository(repository, get_due_token)? {
            Some(_) => Err(StoreError::RegistrationDue {
                repository: *repository,
            }),
            None => Ok(()),
        }
    }

    /// Fails if a block of `root` was erased after its transfer had found it to be held.
    /// If one of its bases is purged, it makes [`Self::apply_releases`] due.
    pub(super) fn require_whole_tree(
        &self,
        connection: &Connection,
        (repository, number): (&RepositoryId, i64),
        root: BlockId,
    ) -> Result<(), StoreError> {
        let read_block = |id: &BlockId| {
            let Some(location) = index::find_block(connection, repository, id)? else {
                return Ok(read_sealed_header(connection, repository, id)?.map(|(block, _)| block));
            };
            let mut bytes = Vec::new();
            let is_read = self.read_location(&location, &mut bytes)?;
            Ok::<_, StoreError>(VerifiedBlock::verify(id, bytes).ok().filter(|_| is_read))
        };
        let contains_all = |ids: &[BlockId]| {
            ids.iter().try_fold(true, |are_held, id| {
                Ok(are_held && self.contains_block(connection, repository, id)?)
            })
        };
        for base in DeltaChain::read(&root, read_block)?.bases {
            if get_withdrawal(connection, number, &base)?.is_some_and(|state| state.is_purged) {
                invalidate_applied(connection, number)?;
            }
        }
        match measure_tree(root, read_block, contains_all)? {
            Some(_) => Ok(()),
            None => Err(StoreError::ErasedDuringTransfer { root }),
        }
    }

    /// Returns the blocks below the erased roots of `plan` that satisfy `is_selected`, or `None` if it was stopped.
    /// Children come first, so that the rest stays reachable after an interruption.
    fn list_erased_blocks(
        &self,
        plan: &ReleasePlan,
        is_selected: fn(&ReleasedRoot) -> bool,
        should_continue: StepCallback,
    ) -> Result<Option<Vec<BlockId>>, StoreError> {
        let (repository, mut levels) = (plan.state.get_repository(), HashMap::new());
        let mut reachable = ReachableBlocks::default();
        let erased_roots = plan
            .roots
            .iter()
            .filter(|(_, root)| root.is_approved && is_selected(root));
        for (index, (root, _)) in erased_roots.enumerate() {
            if (index + 1) % MAX_CHANGED_ROWS == 0 && !should_continue() {
                return Ok(None);
            }
            let mut stack = vec![BlockLink::for_root(*root, 0)];
            while let Some(link) = stack.pop() {
                if link.is_leaf() {
                    levels.entry(link.id).or_insert(0);
                } else if reachable.visit_link(&link)
                    && let Some(block) = self.read_links(&repository, &link.id)?
                {
                    levels.insert(link.id, block.parse().map_or(0, |parts| parts.level));
                    stack.extend(reachable.expand_block(&link, &block));
                }
            }
        }
        // A root of which only a prefix has arrived.
        self.read_repository(&repository, |connection, number| {
            let mut select =
                connection.prepare("SELECT id FROM partial_blocks WHERE repository = ?1")?;
            for id in select.query_map([number], |row| row.get(0).map(BlockId))? {
                if let Some((id, root)) = plan.roots.get_key_value(&id?)
                    && root.is_approved
                {
                    levels.entry(*id).or_insert(0);
                }
            }
            Ok(())
        })?;
        let mut blocks = Vec::from_iter(levels.into_iter().map(|(id, level)| (level, id)));
        blocks.sort_unstable();
        Ok(Some(blocks.into_iter().map(|(_, id)| id).collect()))
    }
}

/// Returns the sequence number of the latest loss of a root in `repository`.
fn get_loss_sequence(connection: &Connection, repository: i64) -> Result<u64, StoreError> {
    let select = "SELECT ifnull(max(sequence), 0) FROM losses WHERE repository = ?1";
    Ok(connection.query_row(select, [repository], |row| row.get(0))?)
}

/// Removes `block` and any prefix of it from the index, and returns its length.
pub(super) fn erase_block(
    store: &BlockStore,
    connection: &Connection,
    (repository, number): (&RepositoryId, i64),
    block: &BlockId,
) -> Result<u64, StoreError> {
    super::partials::replace_partial(connection, number, block, None)?;
    erase_damaged_copies(connection, repository, block)?;
    if let Some(pack_number) = remove_dropped(connection, repository, block)? {
        mark_number_sparse(connection, pack_number)?;
    }
    let other_bytes = remove_sealed_block(connection, number, block)?
        + store.remove_plain_block(connection, repository, block)?;
    if store.get_options().is_spool {
        // Compaction would read the whole index of the spool, which is all content until that has moved.
        let spooled_bytes = release_spooled_block(connection, (repository, number), block)?;
        return Ok(other_bytes + spooled_bytes.unwrap_or(0));
    }
    let Some(location) = index::remove_block(connection, repository, block)? else {
        return Ok(other_bytes);
    };
    mark_sparse(connection, &location.pack)?;
    Ok(other_bytes + location.record.length)
}
