//! Deletes the blocks that only evicted roots reach.

use std::collections::HashSet;

use gannet_core::BlockId;
use gannet_local::LocalRepository;
use gannet_model::custody::{Removal, Trust};
use gannet_store::ReachableBlocks;

use super::{EvictReport, Workdir};
use crate::{ManageFiles, Result};

/// The blocks whose lengths are read at once.
const BLOCK_PAGE_LENGTH: usize = 16_384;

/// The roots that one call evicts. The caller holds the repository's writer until it has applied them.
#[derive(Default)]
pub(super) struct BlockEviction {
    evicted_roots: HashSet<BlockId>,
    /// The roots that the call concerns and the custody rule keeps.
    retained_roots: Vec<BlockId>,
    /// The blocks of evicted roots that a working file does not give.
    kept_blocks: HashSet<BlockId>,
}

impl BlockEviction {
    /// Evicts each of `roots` of which the custody rule requires no copy.
    pub fn add_removable(
        &mut self,
        repository: &LocalRepository,
        roots: &[BlockId],
        trust: Trust,
    ) -> Result<()> {
        let store = repository.get_device().get_block_store()?;
        repository.register_history_roots()?;
        let is_complete = store.are_complete(&repository.get_id(), roots)?;
        let mut lost_roots =
            HashSet::<_>::from_iter(store.list_damaged_roots(&repository.get_id())?);
        lost_roots.extend(store.list_unconfirmed_roots(&repository.get_id())?);
        let is_present = store.has_blocks(&repository.get_id(), roots)?;
        for (index, custody) in repository
            .manage_files()
            .get_custodies(roots)?
            .into_iter()
            .enumerate()
        {
            // Incomplete content is no copy, but what damage has left of a copy may exist only here.
            let is_copy = is_complete[index] || lost_roots.contains(&roots[index]);
            let is_allowed = !is_copy || custody.check_removal(Removal::Everything, trust).is_ok();
            if is_present[index] {
                self.add_root(roots[index], is_allowed, HashSet::new());
            }
        }
        Ok(())
    }

    /// Evicts `root`, apart from `kept_blocks`, if `is_allowed`. Otherwise counts it as retained.
    pub fn add_root(&mut self, root: BlockId, is_allowed: bool, kept_blocks: HashSet<BlockId>) {
        if is_allowed {
            self.evicted_roots.insert(root);
            self.kept_blocks.extend(kept_blocks);
        } else {
            self.retained_roots.push(root);
        }
    }

    /// Deletes the blocks unless `dry_run` is set, and adds their bytes and the retained ones to `report`.
    pub fn apply(
        self,
        repository: &LocalRepository,
        workdir: Option<&Workdir>,
        dry_run: bool,
        report: &mut EvictReport,
    ) -> Result<()> {
        let (id, store) = (
            repository.get_id(),
            repository.get_device().get_block_store()?,
        );
        let collect_blocks = |roots: &mut dyn Iterator<Item = &BlockId>| -> Result<_> {
            let mut blocks = ReachableBlocks::default();
            for root in roots {
                store.collect_reachable(&id, *root, &mut blocks)?;
            }
            Ok(blocks.ids)
        };
        let retained = collect_blocks(&mut self.retained_roots.iter())?;
        let mut unused = &collect_blocks(&mut self.evicted_roots.iter())? - &self.kept_blocks;
        let mut current_roots = HashSet::new();
        for entry in repository.get_tree()?.iter_block_files()? {
            current_roots.extend(entry?.content.get_root());
        }
        if !unused.is_empty() {
            repository.register_history_roots()?;
            let mut roots = current_roots.clone();
            roots.extend(store.list_damaged_roots(&id)?);
            roots.extend(store.list_unconfirmed_roots(&id)?);
            store.for_each_root(&id, |root| Ok(_ = roots.insert(root.id)))?;
            if let Some(workdir) = workdir {
                roots.extend(
                    workdir
                        .list_working_files(|_| true)?
                        .iter()
                        .map(|file| file.content.root),
                );
            }
            unused = &unused - &collect_blocks(&mut roots.difference(&self.evicted_roots))?;
        }
        let mut last_block = None;
        while !unused.is_empty() || !retained.is_empty() {
            let page = store.list_blocks(&id, last_block.as_ref(), BLOCK_PAGE_LENGTH)?;
            for (block, length) in &page {
                report.freed_bytes += if unused.contains(block) { *length } else { 0 };
                report.retained_bytes += if retained.contains(block) { *length } else { 0 };
            }
            match page.last() {
                Some((block, _)) if page.len() == BLOCK_PAGE_LENGTH => last_block = Some(*block),
                _ => break,
            }
        }
        // The plain file of a current version is its working file too.
        for root in self.evicted_roots.difference(&current_roots) {
            let parts = store.list_plain_parts(&id, root)?;
            let parts = parts.iter().filter(|(part, _)| unused.contains(&part.id));
            report.freed_bytes += parts.map(|(_, length)| length).sum::<u64>();
        }
        if !dry_run && !self.evicted_roots.is_empty() {
            // Remotes are asked only about current versions.
            let (current, earlier): (Vec<_>, Vec<_>) = self
                .evicted_roots
                .iter()
                .partition(|root| current_roots.contains(root));
            store.evict_roots(&id, &current)?;
            store.forget_roots(&id, &earlier)?;
            store.delete_blocks(&id, &Vec::from_iter(unused))?;
        }
        Ok(())
    }
}
