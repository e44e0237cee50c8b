//! Keeps a device that shares its uplink from fetching a root that a neighbor can supply.

use std::time::Duration;

use super::{BlockKey, HolderState, Root, RootIndex, Scheduler, Source};
use crate::blocks::{LinkId, UplinkEvent};

/// A neighbor that serves fewer bytes per second than this is not preferred to the relay.
pub(super) const MIN_NEIGHBOR_RATE: u64 = 16 * 1024;
/// The round-trip time of a neighbor that has not answered yet.
const NEIGHBOR_ROUND_TRIP: Duration = Duration::from_millis(100);

/// Whether a root may be requested from a relay.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum UplinkPermit {
    #[default]
    Unrequested,
    Requested,
    Granted,
}

impl Scheduler {
    /// Prefers `link` to every relay.
    pub fn mark_neighbor(&mut self, link: LinkId) {
        let source = self.get_source(link);
        source.is_neighbor = true;
        source.meter.limit_round_trip(NEIGHBOR_ROUND_TRIP);
    }

    pub fn has_neighbor(&self) -> bool {
        self.sources.values().any(|source| source.is_neighbor)
    }

    /// Lets relays supply the root `key`, unless a neighbor's answer to a new query shows that it holds the root.
    pub fn grant_uplink(&mut self, key: BlockKey) {
        let Some(index) = self.find_root_with(key, UplinkPermit::Requested) else {
            return;
        };
        self.get_root(index).permit = UplinkPermit::Granted;
        let holders = self.roots[&index].holders.iter();
        let uncertain = holders.filter(|holder| {
            holder.state != HolderState::Complete && self.sources[&holder.link].is_neighbor
        });
        for link in Vec::from_iter(uncertain.map(|holder| holder.link)) {
            self.queue_root_query(link, index);
        }
        self.wake_root(index);
    }

    /// Cancels the requests to relays for the root `key`, and asks for its permit again.
    pub fn revoke_uplink(&mut self, key: BlockKey) {
        let Some(index) = self.find_root_with(key, UplinkPermit::Granted) else {
            return;
        };
        let byte_count = self.roots[&index].bytes;
        self.set_permit(
            index,
            UplinkPermit::Requested,
            UplinkEvent::Needed { byte_count },
        );
        let links = self.roots[&index].holders.iter().map(|holder| holder.link);
        for link in Vec::from_iter(links.filter(|link| self.is_shared_uplink(*link))) {
            self.release_flights(link, |scheduler, block| {
                block.0 == key.0 && scheduler.roots[&index].missing.contains(&block.1)
            });
        }
    }

    /// Returns whether sharing keeps `link` from supplying `root` for now.
    pub(super) fn is_uplink_withheld(&self, root: &Root, link: LinkId) -> bool {
        self.is_shared_uplink(link)
            && (root.permit != UplinkPermit::Granted || self.may_neighbor_supply(root))
    }

    /// Asks for the permit of a root if nothing else keeps the relay `link` from supplying it.
    pub(super) fn request_permit(&mut self, link: LinkId, index: RootIndex) {
        let needs_permit = |root: &Root| {
            root.permit == UplinkPermit::Unrequested
                && !self.may_neighbor_supply(root)
                && !self.is_postponed(root, link)
        };
        if self.is_shared_uplink(link)
            && let Some(root) = self.roots.get(&index).filter(|root| needs_permit(root))
        {
            let byte_count = root.bytes.saturating_sub(root.held_bytes);
            self.set_permit(
                index,
                UplinkPermit::Requested,
                UplinkEvent::Needed { byte_count },
            );
        }
    }

    /// Takes the permit of a new root that a relay's stream may bring.
    pub(super) fn detect_streamed_root(&mut self, index: RootIndex) {
        let key = (self.roots[&index].repository, self.roots[&index].id);
        let is_streaming = |source: &Source| source.is_relay && source.streams.may_bring(&key);
        if self.uplink_events.is_some() && self.sources.values().any(is_streaming) {
            self.set_permit(index, UplinkPermit::Granted, UplinkEvent::Attached);
        }
    }

    /// Returns the permit of a root that the relay `link` lacks.
    pub(super) fn return_permit(&mut self, link: LinkId, index: RootIndex) {
        if !self.is_shared_uplink(link) || self.roots[&index].permit == UplinkPermit::Unrequested {
            return;
        }
        let has_other_relay = self.roots[&index].holders.iter().any(|holder| {
            holder.link != link
                && holder.state != HolderState::Absent
                && self.sources[&holder.link].is_relay
        });
        if !has_other_relay {
            self.set_permit(index, UplinkPermit::Unrequested, UplinkEvent::Dropped);
        }
    }

    /// Returns the permits of all roots, if the source `link` that is being removed is their only relay.
    pub(super) fn return_all_permits(&mut self, link: LinkId) {
        if self.is_shared_uplink(link) {
            for index in Vec::from_iter(self.roots.keys().copied()) {
                self.return_permit(link, index);
            }
        }
    }

    /// Queues `event` if the uplink is shared.
    pub fn report_uplink_event(&mut self, key: BlockKey, event: UplinkEvent) {
        if let Some(events) = &mut self.uplink_events {
            events.push((key.0, key.1, event));
        }
    }

    fn find_root_with(&self, key: BlockKey, permit: UplinkPermit) -> Option<RootIndex> {
        (self.find_root(&key)).filter(|index| self.roots[index].permit == permit)
    }

    fn set_permit(&mut self, index: RootIndex, permit: UplinkPermit, event: UplinkEvent) {
        let root = self.get_root(index);
        root.permit = permit;
        let key = (root.repository, root.id);
        self.report_uplink_event(key, event);
    }

    fn is_shared_uplink(&self, link: LinkId) -> bool {
        self.uplink_events.is_some() && self.sources[&link].is_relay
    }

    /// Returns whether a neighbor holds all of `root`, or is about to say whether it does.
    fn may_neighbor_supply(&self, root: &Root) -> bool {
        root.holders.iter().any(|holder| {
            let source = &self.sources[&holder.link];
            let may_hold_root = match holder.state {
                HolderState::Complete => true,
                HolderState::Partial => {
                    holder.pending_count > 0
                        && root.missing.len() <= holder.pending_count + holder.blocks.len()
                }
                _ => holder.pending_count > 0,
            };
            may_hold_root
                && source.is_neighbor
                && source.is_healthy(self.now)
                && !self.is_slow_neighbor(holder.link)
        })
    }

    /// Returns whether the peer of `link` is a neighbor. Only the link that this device dialled is marked.
    pub(super) fn has_neighbor_peer(&self, link: LinkId) -> bool {
        self.iter_peer_sources(link)
            .any(|source| source.is_neighbor)
    }

    /// Returns whether the peer of `link` is a neighbor that is slow on any of its links.
    pub(super) fn is_slow_neighbor(&self, link: LinkId) -> bool {
        self.uplink_events.is_some()
            && self.has_neighbor_peer(link)
            && self
                .iter_peer_sources(link)
                .any(|source| source.is_slow(self.now))
    }

    /// Asks for the permits of the roots that `link` holds. No relay asks for one while all blocks are assigned.
    pub(super) fn request_source_permits(&mut self, link: LinkId) {
        for (_, index) in self.sources[&link].roots.clone() {
            let holders = self.roots[&index].holders.iter();
            let complete = holders.filter(|holder| holder.state == HolderState::Complete);
            for other in Vec::from_iter(complete.map(|holder| holder.link)) {
                self.request_permit(other, index);
            }
        }
    }

    fn iter_peer_sources(&self, link: LinkId) -> impl Iterator<Item = &Source> {
        let peer = self.sources[&link].peer;
        (self.sources.values()).filter(move |source| source.peer == peer)
    }
}

impl Source {
    /// Returns whether it answers its requests, or streams, more slowly than a thin uplink would.
    fn is_slow(&self, now: Duration) -> bool {
        (self.streams.is_pending() && self.streams.exclusive_until.is_none())
            || (!self.flights.is_empty() && self.meter.estimate_rate(now) < MIN_NEIGHBOR_RATE)
    }
}
