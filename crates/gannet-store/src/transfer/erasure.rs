//! Deletes the blocks that only erased roots reach, while transfers continue.

use std::collections::{HashMap, HashSet};

use gannet_core::{
    BlockId, DeltaChain, RepositoryId,
    block::{BlockLink, VerifiedBlock},
    transfer::measure_tree,
};
use rusqlite::Connection;

use super::{
    roots::{list_roots_after, mark_damaged},
    withdrawn::{
        MAX_CHANGED_ROWS, ReleasePlan, StepCallback, get_applied, get_withdrawal,
        invalidate_applied,
    },
};
use crate::{
    BlockStore, StoreError,
    blocks::{compaction::mark_sparse, index},
};

impl BlockStore {
    /// Deletes the blocks that only the erased roots of `plan` reach, while `applied_releases` has `token`.
    /// Returns their bytes, and whether it has deleted them all.
    pub(super) fn erase_blocks(
        &self,
        plan: &ReleasePlan,
        token: &[u8],
        should_continue: StepCallback,
    ) -> Result<(u64, bool), StoreError> {
        let repository = plan.state.get_repository();
        let Some(candidates) = self.list_erased_blocks(plan, should_continue)? else {
            return Ok((0, false));
        };
        let (mut kept, mut sequence, mut freed_bytes) = (HashSet::new(), 0, 0);
        if !candidates.is_empty() {
            for root in (self.list_damaged_roots(&repository)?.iter()).chain(&plan.protected_roots)
            {
                self.collect_reachable(&repository, *root, &mut kept)?;
            }
        }
        let mut pages = candidates.chunks(MAX_CHANGED_ROWS).peekable();
        while let Some(&page) = pages.peek() {
            let state = plan.history.get_state_or_empty(&repository)?;
            self.reinstate_referenced_roots(plan.history, &state)?;
            // A page is deleted only in a transaction in which `kept` covers every complete root.
            let new_roots = self.write_repository(&repository, |connection, number| {
                if get_applied(connection, number)?.1 != token {
                    return Ok(None);
                }
                let new_roots = list_roots_after(connection, number, sequence)?;
                if new_roots.is_empty() {
                    for block in page.iter().filter(|block| !kept.contains(block)) {
                        freed_bytes += erase_block(connection, (&repository, number), block)?;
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
                match root.block_count {
                    1 => _ = kept.insert(root.id),
                    _ => self.collect_reachable(&repository, root.id, &mut kept)?,
                }
            }
        }
        if freed_bytes > 0 {
            // The recheck tells connected remotes of the loss.
            self.write_repository(&repository, mark_damaged)?;
        }
        if !candidates.is_empty() {
            // The log has the prefixes of interrupted transfers, also of blocks that were completed later.
            self.get_index().truncate_wal()?;
        }
        Ok((freed_bytes, true))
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
            let mut bytes = Vec::new();
            let is_read = match index::find_block(connection, repository, id)? {
                Some(location) => self.read_location(&location, &mut bytes)?,
                None => false,
            };
            Ok::<_, StoreError>(VerifiedBlock::verify(id, bytes).ok().filter(|_| is_read))
        };
        let contains_all = |ids: &[BlockId]| {
            ids.iter().try_fold(true, |are_held, id| {
                Ok(are_held && index::has_block(connection, repository, id)?)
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

    /// Returns the blocks below the erased roots of `plan`, or `None` if it was stopped. Children
    /// come first, so that the rest stays reachable after an interruption.
    fn list_erased_blocks(
        &self,
        plan: &ReleasePlan,
        should_continue: StepCallback,
    ) -> Result<Option<Vec<BlockId>>, StoreError> {
        let (repository, mut levels) = (plan.state.get_repository(), HashMap::new());
        let erased_roots = plan.roots.iter().filter(|(_, root)| root.is_approved);
        for (index, (root, _)) in erased_roots.enumerate() {
            if (index + 1) % MAX_CHANGED_ROWS == 0 && !should_continue() {
                return Ok(None);
            }
            let mut stack = vec![BlockLink::for_root(*root, 0)];
            while let Some(link) = stack.pop() {
                if link.is_leaf() {
                    levels.entry(link.id).or_insert(0);
                } else if levels.get(&link.id).is_none_or(|level| *level == 0)
                    && let Some(block) = self.read_intact_block(&repository, &link.id)?
                {
                    levels.insert(link.id, block.parse().map_or(0, |parts| parts.level));
                    stack.extend(block.list_links(link.level));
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

/// Removes `block` and any prefix of it from the index, and returns its length.
fn erase_block(
    connection: &Connection,
    (repository, number): (&RepositoryId, i64),
    block: &BlockId,
) -> Result<u64, StoreError> {
    super::partials::replace_partial(connection, number, block, None)?;
    let Some(location) = index::remove_block(connection, repository, block)? else {
        return Ok(0);
    };
    mark_sparse(connection, &location.pack)?;
    Ok(location.record.length)
}
