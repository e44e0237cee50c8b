//! How much remains to be fetched.

use super::{HolderState, Root, Scheduler, Source};
use crate::blocks::{Flow, LinkId, Progress};

impl Scheduler {
    pub fn get_totals(&self) -> Progress {
        Progress {
            remaining_download_bytes: self.sum_roots(Root::get_missing_bytes),
            ..self.totals.clone()
        }
    }

    /// Returns the sum of `measure` over the active roots, and the bytes of the wants that are not listed yet.
    fn sum_roots(&self, measure: impl Fn(&Root) -> u64) -> u64 {
        let unlisted = (self.repositories.values()).map(|entry| entry.pass.unlisted_bytes);
        sum_bytes(self.roots.values().map(measure).chain(unlisted))
    }

    pub fn get_progress(&self) -> Progress {
        let sources = self.sources.values();
        let partial_bytes = sources
            .clone()
            .map(|source| self.sum_partial_bytes(source) + source.streams.get_partial_bytes())
            .sum();
        // A stream brings wanted roots, or ones that are not wanted yet, and its header does not say which.
        let streamed_bytes = sum_bytes(
            sources
                .clone()
                .map(|source| source.streams.get_missing_bytes()),
        );
        Progress {
            download: Flow {
                transferred_bytes: sources.clone().map(|source| source.received_bytes).sum(),
                remaining_bytes: self
                    .sum_roots(|root| self.estimate_available_bytes(root))
                    .saturating_sub(partial_bytes)
                    .max(streamed_bytes),
                ..Flow::default()
            },
            sources: sources
                .filter(|source| !source.flights.is_empty() && !source.meter.is_stalled())
                .map(|source| (source.peer, source.meter.estimate_rate(self.now)))
                .collect(),
            ..self.get_totals()
        }
    }

    /// Returns the bytes that the roots offered on `link` still lack, or `None` while it has no request.
    pub fn sum_missing_offered_bytes(&self, link: LinkId) -> Option<u64> {
        let source = self
            .sources
            .get(&link)
            .filter(|source| !source.flights.is_empty() && !source.streams.is_pending())?;
        let offered = (source.roots.iter())
            .filter_map(|(_, index)| self.roots.get(index))
            .filter(|root| {
                root.holders
                    .iter()
                    .any(|holder| holder.link == link && holder.awaits_receipt)
            });
        Some(
            sum_bytes(offered.map(Root::get_missing_bytes))
                .saturating_sub(self.sum_partial_bytes(source)),
        )
    }

    /// Returns the missing bytes of `root` that a connected source can supply.
    fn estimate_available_bytes(&self, root: &Root) -> u64 {
        let available = root.holders.iter().map(|holder| match holder.state {
            _ if self.is_postponed(root, holder.link) => 0,
            HolderState::Absent => 0,
            HolderState::Partial => (root.get_missing_bytes() / root.missing.len().max(1) as u64)
                .saturating_mul(holder.blocks.len() as u64),
            _ => root.get_missing_bytes(),
        });
        available.max().unwrap_or(0)
    }

    /// Returns the bytes that have arrived of the blocks that `source` is sending.
    fn sum_partial_bytes(&self, source: &Source) -> u64 {
        let flights = source.flights.iter().filter(|flight| !flight.is_cancelled);
        flights.map(|flight| flight.offset).sum::<usize>() as u64
    }
}

impl Root {
    fn get_missing_bytes(&self) -> u64 {
        (self.bytes.max(self.subtree_bytes)).saturating_sub(self.held_bytes)
    }
}

/// Sizes come from peers, so their sum may overflow.
fn sum_bytes(sizes: impl Iterator<Item = u64>) -> u64 {
    sizes.fold(0, u64::saturating_add)
}
