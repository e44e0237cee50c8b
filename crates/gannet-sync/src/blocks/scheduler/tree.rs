//! Walks the manifests of each active root to find its missing blocks.

use std::{cmp::Reverse, collections::VecDeque};

use gannet_core::{
    BlockId, RepositoryId, TransferClass,
    block::{BlockLink, MAX_BLOCK_BYTES, VerifiedBlock, find_preview},
    transfer::PartialBlock,
};

use super::{Block, BlockKey, HolderState, Root, RootIndex, Scheduler};
use crate::blocks::{
    LinkId, OfferResult, UplinkEvent,
    job::{Completion, Inspection, Job, catch_panic, inspect_blocks},
    limits::MAX_MISSING_BLOCKS,
    writer::{FinishedRoot, ReceivedBlock},
};

/// A root opens further manifests while it has fewer blocks than this in memory.
const ROOT_LOOKAHEAD_BLOCKS: usize = 32_768;
/// What a manifest is assumed to be before it arrives.
const TYPICAL_CHILD_COUNT: usize = 256;
const TYPICAL_MANIFEST_BYTES: u64 = 16 * 1024;
/// The most blocks that one job inspects.
const MAX_INSPECTION_COUNT: usize = 1024;

impl Scheduler {
    /// Returns the index of a root, and starts to fetch it if it is new. Every source of the
    /// repository except `excluded` is queried for a new root.
    pub(super) fn activate_root(
        &mut self,
        repository: RepositoryId,
        id: BlockId,
        bytes: u64,
        class: Option<TransferClass>,
        excluded: &[LinkId],
    ) -> RootIndex {
        let entry = self.repositories.entry(repository).or_default();
        if let Some(index) = entry.roots.get(&id) {
            return *index;
        }
        let index = RootIndex(self.next_root_index);
        self.next_root_index += 1;
        entry.roots.insert(id, index);
        let links: Vec<_> = entry
            .sources
            .iter()
            .copied()
            .filter(|link| !excluded.contains(link))
            .collect();
        let root = Root {
            repository,
            id,
            bytes,
            class,
            new_bytes: self.find_new_bytes(&(repository, id)),
            uninspected: vec![BlockLink::for_root(id, bytes)],
            open_manifest_count: 1,
            ..Root::default()
        };
        self.roots.insert(index, root);
        self.inspectable.insert((bytes, index));
        self.detect_streamed_root(index);
        for link in links {
            self.query_root(link, index);
        }
        index
    }

    /// Forgets a root, and answers its open offers with `offer_result`.
    pub(super) fn remove_root(&mut self, index: RootIndex, offer_result: OfferResult) {
        let Some(root) = self.roots.remove(&index) else {
            return;
        };
        let repository = root.repository;
        // A finished root is reported once it is durable.
        if offer_result != OfferResult::Held {
            self.report_uplink_event((repository, root.id), UplinkEvent::Dropped);
        }
        for holder in &root.holders {
            self.get_source(holder.link)
                .roots
                .remove(&(repository, index));
            if holder.awaits_receipt {
                self.refusals
                    .push((holder.link, repository, offer_result, root.id));
            }
        }
        let mut assignees = Vec::new();
        for id in root.missing {
            let key = (repository, id);
            let block = self.get_block(&key);
            block.waiters.retain(|(other, _)| *other != index);
            if block.waiters.is_empty() {
                assignees.extend(block.assignee);
                self.save_partial(&key);
                self.blocks.remove(&key);
            }
        }
        assignees.sort_unstable();
        assignees.dedup();
        for link in assignees {
            self.release_flights(link, |scheduler, key| !scheduler.blocks.contains_key(key));
        }
        self.inspectable.remove(&(root.bytes, index));
        if let Some(entry) = self.repositories.get_mut(&repository) {
            entry.roots.remove(&root.id);
            entry.fallbacks.remove(&index);
        }
        self.schedule_want_listing(repository);
        self.prune_repository(repository);
    }

    pub(super) fn poll_inspection(&mut self) -> Option<Job> {
        if self.inspection.is_some() {
            return None;
        }
        let repository = self.roots[&self.inspectable.first()?.1].repository;
        let mut entries = Vec::new();
        while let Some(&(_, index)) = self.inspectable.first() {
            let root = self.get_root(index);
            if root.repository != repository || entries.len() == MAX_INSPECTION_COUNT {
                break;
            }
            let count = root
                .uninspected
                .len()
                .min(MAX_INSPECTION_COUNT - entries.len());
            entries.extend(root.uninspected.drain(..count).map(|link| (index, link)));
            root.inspecting_count += count;
            if root.uninspected.is_empty() {
                self.inspectable.pop_first();
            }
        }
        let links: Vec<_> = entries.iter().map(|(_, link)| *link).collect();
        self.inspection = Some(entries);
        let mode = self.mode;
        Some(Job::new(move |context| {
            Completion::Inspected(
                repository,
                catch_panic(|| inspect_blocks(context, mode, &repository, &links)),
            )
        }))
    }

    /// Applies the running inspection. After a failure, `results` is empty and the caller has
    /// abandoned the repository.
    pub fn handle_inspection(&mut self, repository: RepositoryId, results: Vec<Inspection>) {
        let recently_written = std::mem::take(&mut self.recently_written);
        let mut indexes = Vec::new();
        for ((index, link), result) in self.inspection.take().into_iter().flatten().zip(results) {
            let Some(root) = self.roots.get_mut(&index) else {
                continue;
            };
            root.inspecting_count -= 1;
            indexes.push(index);
            let unwritten = (self.writer.find_unwritten(repository, link.id))
                .or_else(|| recently_written.get(&(repository, link.id)));
            match (result, unwritten) {
                // A sender remembers `Declined`, but a removal may cancel the purge.
                (Inspection::Purged, _) => self.remove_root(index, OfferResult::Deferred),
                (Inspection::Held(children), _) => root.resolve_link(link, children),
                (_, Some(ReceivedBlock::Complete(block))) => {
                    root.resolve_link(link, block.list_links(link.level))
                }
                (Inspection::Missing(_), _) if self.blocks.len() >= MAX_MISSING_BLOCKS => {
                    self.remove_root(index, OfferResult::Deferred);
                }
                (Inspection::Missing(_), Some(ReceivedBlock::Partial(partial))) => {
                    self.add_missing_block(index, link, partial.clone())
                }
                (Inspection::Missing(partial), None) => {
                    self.add_missing_block(index, link, partial)
                }
            }
        }
        indexes.dedup();
        for index in indexes {
            self.advance_root(index);
        }
    }

    /// Hands a received block to the writer and to each root that waits for it.
    pub(super) fn accept_block(&mut self, repository: RepositoryId, verified: VerifiedBlock) {
        let key = (repository, verified.get_id());
        if self.blocks.contains_key(&key) {
            self.discard_partial(&key);
        }
        self.totals.received_bytes += verified.as_bytes().len() as u64;
        let waiters = self
            .blocks
            .remove(&key)
            .map(|block| block.waiters)
            .unwrap_or_default();
        for (index, link) in &waiters {
            let root = self.get_root(*index);
            root.missing.remove(&link.id);
            for holder in &mut root.holders {
                holder.blocks.remove(&link.id);
            }
            root.resolve_link(*link, verified.list_links(link.level));
        }
        self.writer.add_block(repository, verified);
        for (index, _) in waiters {
            self.advance_root(index);
        }
    }

    /// Makes an unassigned block a candidate again, ahead of the others.
    pub(super) fn requeue_block(&mut self, key: &BlockKey) {
        self.requeue_block_with(key, VecDeque::push_front);
    }

    /// Like [`Self::requeue_block`], at the end of each queue that `push` chooses.
    pub(super) fn requeue_block_with(
        &mut self,
        key: &BlockKey,
        push: fn(&mut VecDeque<BlockId>, BlockId),
    ) {
        let block = self.get_block(key);
        block.assignee = None;
        for (index, _) in block.waiters.clone() {
            let root = self.get_root(index);
            push(&mut root.queue, key.1);
            for holder in root
                .holders
                .iter_mut()
                .filter(|holder| holder.blocks.contains(&key.1))
            {
                holder.candidates.push(Reverse((0, key.1)));
            }
            self.wake_root(index);
        }
    }

    /// Stores the received prefix of a block if it has grown.
    pub(super) fn save_partial(&mut self, key: &BlockKey) {
        let block = self.get_block(key);
        if let Some(partial) = block
            .partial
            .as_ref()
            .filter(|partial| partial.prefix.len() > block.saved_bytes)
        {
            block.saved_bytes = partial.prefix.len();
            let partial = Some(partial.clone());
            self.writer.set_partial(*key, partial);
        }
    }

    pub(super) fn discard_partial(&mut self, key: &BlockKey) {
        let block = self.get_block(key);
        block.partial = None;
        if std::mem::take(&mut block.saved_bytes) > 0 {
            self.writer.set_partial(*key, None);
        }
    }

    pub(super) fn get_block(&mut self, key: &BlockKey) -> &mut Block {
        self.blocks
            .get_mut(key)
            .expect("a block stays in memory while a root misses it or a request for it is live")
    }

    pub(super) fn add_missing_block(
        &mut self,
        index: RootIndex,
        link: BlockLink,
        partial: Option<PartialBlock>,
    ) {
        self.drop_hint(index, &(self.roots[&index].repository, link.id));
        let root = self.get_root(index);
        root.has_missed_leaf |= link.is_leaf();
        root.has_started |= partial.is_some();
        root.lacks_delta |= link.is_delta();
        let (is_new, key) = (root.missing.insert(link.id), (root.repository, link.id));
        if !is_new && link.is_leaf() {
            root.resolve_link(link, Vec::new());
            return;
        }
        // Manifests reveal more work, and a partial block is the cheapest to finish.
        if link.is_leaf() && partial.is_none() {
            root.queue.push_back(link.id);
        } else {
            root.queue.push_front(link.id);
        }
        let partial_holders: Vec<_> = (root.holders.iter())
            .filter_map(|holder| (holder.state == HolderState::Partial).then_some(holder.link))
            .collect();
        let block = self.blocks.entry(key).or_insert_with(|| Block {
            estimated_bytes: estimate_block_bytes(&link),
            saved_bytes: partial.as_ref().map_or(0, |partial| partial.prefix.len()),
            partial,
            ..Block::default()
        });
        block.waiters.push((index, link));
        for holder in partial_holders {
            self.query_block(holder, index, link.id);
        }
    }

    /// Opens further manifests of a root, or finishes it.
    fn advance_root(&mut self, index: RootIndex) {
        self.finish_preview(index);
        let lookahead = if self.blocks.len() > MAX_MISSING_BLOCKS / 4 {
            1
        } else {
            ROOT_LOOKAHEAD_BLOCKS
        };
        // The block may be about to arrive, so a hinted base must not wait for an inspection.
        if let Some(root) = self.roots.get_mut(&index)
            && let Some(base) =
                (root.closed_manifests).pop_if(|base| root.hinted.contains(&base.id))
        {
            root.open_manifest_count += 1;
            self.add_missing_block(index, base, None);
        }
        let Some(root) = self.roots.get_mut(&index) else {
            return;
        };
        while root.count_open_blocks() < lookahead
            && !root.awaits_preview()
            && let Some(manifest) = root.closed_manifests.pop()
        {
            root.uninspected.push(manifest);
            root.open_manifest_count += 1;
        }
        if !root.uninspected.is_empty() {
            self.inspectable.insert((root.bytes, index));
        }
        if root.count_open_blocks() > 0 {
            return self.wake_root(index);
        }
        let (repository, id) = (root.repository, root.id);
        let offerers = self.finish_root(&(repository, id)).unwrap_or_default();
        self.writer.add_root(FinishedRoot {
            repository,
            id,
            offerers,
            streamed_ids: Vec::new(),
        });
    }

    /// If the root `key` is active, stops fetching it and returns the links that wait for its receipt.
    pub fn finish_root(&mut self, key: &BlockKey) -> Option<Vec<LinkId>> {
        let index = self.find_root(key)?;
        let offerers = (self.get_root(index).holders.iter_mut())
            .filter_map(|holder| std::mem::take(&mut holder.awaits_receipt).then_some(holder.link))
            .collect();
        self.remove_root(index, OfferResult::Held);
        Some(offerers)
    }
}

impl Root {
    fn count_open_blocks(&self) -> usize {
        self.missing.len() - self.hinted.len()
            + self.uninspected.len()
            + self.inspecting_count
            + self.open_manifest_count * TYPICAL_CHILD_COUNT
    }

    /// Notes that the block of `link` is held.
    fn resolve_link(&mut self, link: BlockLink, children: Vec<BlockLink>) {
        if link.is_leaf() {
            self.missing_preview.take_if(|id| *id == link.id);
            self.held_bytes = self.held_bytes.saturating_add(link.tree_bytes);
            return;
        }
        self.open_manifest_count -= 1;
        self.lacks_delta &= !link.is_delta();
        if link.id == self.id {
            self.missing_preview = find_preview(&children).map(|preview| preview.id);
            let lengths = children.iter().map(|child| child.tree_bytes);
            self.subtree_bytes = lengths.fold(0, u64::saturating_add);
        }
        if children.is_empty() {
            self.held_bytes = self.held_bytes.saturating_add(link.tree_bytes);
        }
        let (leaves, parents): (Vec<_>, Vec<_>) =
            children.into_iter().partition(BlockLink::is_leaf);
        self.uninspected.extend(leaves);
        for child in parents.into_iter().rev() {
            if self.visited_manifests.insert((child.id, child.level)) {
                self.closed_manifests.push(child);
            } else {
                self.held_bytes = self.held_bytes.saturating_add(child.tree_bytes);
            }
        }
    }
}

/// Returns the likely length of the block of `link`.
pub(super) fn estimate_block_bytes(link: &BlockLink) -> u64 {
    match link.tree_bytes <= MAX_BLOCK_BYTES as u64 {
        true => link.tree_bytes,
        false => TYPICAL_MANIFEST_BYTES,
    }
}
