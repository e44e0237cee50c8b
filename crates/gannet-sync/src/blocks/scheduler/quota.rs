//! Refuses a root before requesting blocks that the quota or the disk has no room for.

use std::collections::BTreeMap;

use gannet_core::{
    RepositoryId,
    block::{BlockLink, MAX_BLOCK_BYTES},
    transfer::{Quota, Usage},
};

use super::{RootIndex, Scheduler, tree::estimate_block_bytes};
use crate::blocks::{OfferResult, job::Inspection, writer::ReceivedBlock};

/// What one inspection found of one root.
#[derive(Default)]
struct Demand {
    missing_bytes: u64,
    has_missing_leaf: bool,
    has_held_leaf: bool,
}

impl Scheduler {
    /// Refuses each root of the running inspection whose missing blocks exceed `quota`, given the
    /// stored `usage` and the blocks that are already expected.
    pub fn refuse_over_quota(
        &mut self,
        repository: RepositoryId,
        results: &[Inspection],
        quota: Quota,
        mut usage: Usage,
        offer_result: OfferResult,
    ) {
        let entries = self.inspection.iter().flatten().zip(results);
        let required = self.estimate_required_bytes(repository, entries);
        let unwritten = || self.writer.iter_unwritten().chain(&self.recently_written);
        // Far from the quota, an upper bound saves a pass over every missing block.
        let upper_bound = (required.iter()).fold(
            (self.blocks.len() + unwritten().size_hint().0) as u64 * MAX_BLOCK_BYTES as u64,
            |sum, (_, bytes)| sum.saturating_add(*bytes),
        );
        if upper_bound <= quota.get_free_bytes(usage) {
            return;
        }
        let missing = (self.blocks.iter()).map(|(key, block)| (key.0, block.estimated_bytes));
        let received = unwritten().filter_map(|(key, block)| match block {
            ReceivedBlock::Complete(block) => Some((key.0, block.as_bytes().len() as u64)),
            ReceivedBlock::Partial(_) => None,
        });
        for (other, bytes) in missing.chain(received) {
            usage.total_bytes += bytes;
            usage.repository_bytes += if other == repository { bytes } else { 0 };
        }
        let mut free_bytes = quota.get_free_bytes(usage);
        for (index, bytes) in required {
            match free_bytes.checked_sub(bytes) {
                Some(remaining_bytes) => free_bytes = remaining_bytes,
                None => self.remove_root(index, offer_result),
            }
        }
    }

    fn estimate_required_bytes<'a>(
        &self,
        repository: RepositoryId,
        entries: impl Iterator<Item = (&'a (RootIndex, BlockLink), &'a Inspection)>,
    ) -> Vec<(RootIndex, u64)> {
        let mut demands = BTreeMap::<RootIndex, Demand>::new();
        for ((index, link), result) in entries {
            let demand = demands.entry(*index).or_default();
            if matches!(result, Inspection::Missing(_))
                && !self.blocks.contains_key(&(repository, link.id))
            {
                demand.missing_bytes += estimate_block_bytes(link);
                demand.has_missing_leaf |= link.is_leaf();
            } else {
                demand.has_held_leaf |= link.is_leaf();
            }
        }
        let estimate = |(index, demand): (RootIndex, Demand)| {
            let root = self.roots.get(&index)?;
            // A root whose first data blocks are all new is taken to share none, so that a large
            // file does not fill the quota with a part of itself.
            let is_new = demand.has_missing_leaf
                && !demand.has_held_leaf
                && root.held_bytes == 0
                && !root.has_missed_leaf;
            Some((
                index,
                demand
                    .missing_bytes
                    .max(if is_new { root.bytes } else { 0 }),
            ))
        };
        demands.into_iter().filter_map(estimate).collect()
    }
}
