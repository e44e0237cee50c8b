//! When a device downloads content from a relay: once no neighbor of a higher rank is downloading
//! that repository's. What they download reaches it over the local network.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::Duration,
};

use gannet_core::{BlockId, RepositoryId, block::MAX_BLOCK_BYTES};

use super::{
    Scheduler,
    message::{MOVES_CONTENT, MOVES_OPERATIONS},
    neighbors::compute_download_rank,
    timing::{MESSAGE_DELAY, SEGMENT_ALLOWANCE_BYTES},
};
use crate::blocks::UplinkEvent;

/// The most neighbors of a higher rank that get time to start a download, one after another.
const MAX_STAGGER_COUNT: usize = 8;

/// The changes to the roots that may be requested from a relay.
#[derive(Debug, Default)]
pub struct RootPlan {
    /// The roots for [`crate::blocks::Engine::grant_uplink`].
    pub grants: Vec<(RepositoryId, BlockId)>,
    /// The roots for [`crate::blocks::Engine::revoke_uplink`].
    pub revocations: Vec<(RepositoryId, BlockId)>,
    /// When to poll again, unless [`super::Wakeups::has_roots`] is set earlier.
    pub timeout: Option<Duration>,
}

/// The roots of one repository that a relay may have to supply.
#[derive(Default)]
pub(super) struct Downloads {
    /// The roots that wait, with their sizes.
    needed: BTreeMap<BlockId, u64>,
    /// When the oldest of `needed` began to wait.
    start_time: Duration,
    granted: BTreeSet<BlockId>,
    /// Whether the grants stay although a neighbor of a higher rank downloads.
    is_alone: bool,
}

impl Downloads {
    pub fn is_active(&self) -> bool {
        !self.granted.is_empty()
    }
}

impl Scheduler {
    /// Takes an event of the block engine.
    pub fn handle_root_event(
        &mut self,
        repository: RepositoryId,
        root: BlockId,
        event: UplinkEvent,
    ) {
        let downloads = self.downloads.entry(repository).or_default();
        let was_active = downloads.is_active();
        if downloads.needed.is_empty() {
            self.wakeups.has_messages |= !was_active;
            downloads.start_time = self.now;
        }
        downloads.needed.remove(&root);
        downloads.granted.remove(&root);
        match event {
            UplinkEvent::Needed { byte_count } => _ = downloads.needed.insert(root, byte_count),
            UplinkEvent::Attached => _ = downloads.granted.insert(root),
            UplinkEvent::Stored | UplinkEvent::Dropped => {}
        }
        self.wakeups.has_messages |= downloads.is_active() != was_active;
    }

    /// Returns whether any root is not allowed to be requested from a relay yet.
    pub fn has_waiting_roots(&self) -> bool {
        (self.downloads.values()).any(|downloads| !downloads.needed.is_empty())
    }

    /// Records that a neighbor has delivered blocks.
    pub fn record_local_blocks(&mut self) {
        self.progress_time = self.now;
    }

    /// Returns what changes now. Call it after [`Self::handle_root_event`].
    pub fn poll_roots(&mut self) -> RootPlan {
        let (mut plan, mut all_downloads) = (RootPlan::default(), take(&mut self.downloads));
        all_downloads.retain(|_, downloads| downloads.is_active() || !downloads.needed.is_empty());
        for (repository, downloads) in &mut all_downloads {
            let was_active = downloads.is_active();
            let (deadline, is_outranked) = self.find_download_time(repository, downloads);
            if is_outranked && !downloads.is_alone {
                plan.revocations.extend(
                    take(&mut downloads.granted)
                        .into_iter()
                        .map(|root| (*repository, root)),
                );
            }
            if downloads.needed.is_empty() {
            } else if deadline <= self.now {
                downloads.is_alone = is_outranked;
                plan.grants
                    .extend(downloads.needed.keys().map(|root| (*repository, *root)));
                downloads
                    .granted
                    .extend(take(&mut downloads.needed).into_keys());
            } else {
                plan.timeout = Some(plan.timeout.map_or(deadline, |time| time.min(deadline)));
            }
            self.wakeups.has_messages |= downloads.is_active() != was_active;
        }
        self.downloads = all_downloads;
        plan
    }

    /// Returns when the needed roots may be requested, and whether a neighbor of a higher rank is downloading.
    fn find_download_time(
        &self,
        repository: &RepositoryId,
        downloads: &Downloads,
    ) -> (Duration, bool) {
        let mut relays = self.remotes.values().filter(|remote| remote.is_relay());
        let Some(relay) = relays.find(|relay| relay.entries.contains_key(repository)) else {
            return (self.now, false);
        };
        let (path, rank) = (relay.path, compute_download_rank(self.get_rank()));
        let (mut higher_count, mut is_outranked) = (0, false);
        let (mut idle_time, mut busy_deadline) =
            (downloads.start_time.max(self.change_time), Duration::ZERO);
        for other in self.iter_candidates(repository, Some(relay)) {
            let (is_higher, deadline) = (
                compute_download_rank(other.rank) > rank,
                other.active_time + path.get_silence_timeout(),
            );
            if is_higher {
                (higher_count, idle_time) = (higher_count + 1, idle_time.max(other.active_time));
                is_outranked |= other.flags & MOVES_CONTENT != 0 && deadline > self.now;
            }
            // Small blocks follow the operations of an exchange.
            if other.flags & MOVES_OPERATIONS != 0 || (is_higher && other.flags != 0) {
                busy_deadline = busy_deadline.max(deadline);
            }
        }
        let byte_count = downloads
            .needed
            .values()
            .fold(0u64, |sum, bytes| sum.saturating_add(*bytes));
        if downloads.is_alone
            || (path.is_fast()
                && !self.has_formed()
                && byte_count <= path.get_direct_limit_bytes(self.count_neighbors() + 1) as u64)
        {
            return (
                self.now,
                is_outranked && (downloads.is_alone || !downloads.needed.is_empty()),
            );
        }
        let stagger_delay = MESSAGE_DELAY + (path.round_trip / 8).min(3 * MESSAGE_DELAY);
        // A silent neighbor's deadline passes for all devices at once, so the stagger follows it.
        let start_time = (idle_time.max(busy_deadline)
            + stagger_delay * higher_count.min(MAX_STAGGER_COUNT) as u32)
            .max(
                self.formation_deadline
                    .min(downloads.start_time + path.round_trip),
            );
        let allowance_bytes = SEGMENT_ALLOWANCE_BYTES + byte_count.min(MAX_BLOCK_BYTES as u64);
        let progress_deadline = downloads.start_time.max(self.progress_time)
            + path.get_progress_timeout(allowance_bytes);
        let total_deadline =
            downloads.start_time + 4 * path.get_progress_timeout(allowance_bytes.max(byte_count));
        (
            start_time.min(progress_deadline).min(total_deadline),
            is_outranked,
        )
    }
}
