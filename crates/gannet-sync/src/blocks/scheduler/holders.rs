//! Learns which source holds what, from queries, offers and absent blocks.

use std::{cmp::Reverse, time::Duration};

use gannet_core::{BlockId, PeerKey, RepositoryId, TransferClass, transfer::RootCursor};

use super::{BlockKey, Holder, HolderState, QueryEntry, Root, RootIndex, Scheduler};
use crate::blocks::{
    LinkError, LinkId, OfferResult, PartyKind,
    job::OfferTerms,
    limits::{MAX_ACTIVE_ROOTS, MAX_OUTSTANDING_OFFERS, MAX_OUTSTANDING_QUERIES},
    message::{Holding, Message},
};

/// The entries of one query, and the least number that may be unanswered.
const QUERY_LENGTH: usize = 256;
/// Repeated queries may take a twentieth of a source's rate, or this many entries per second.
const MIN_REQUERY_RATE: u64 = 500;
const MIN_REQUERY_INTERVAL: Duration = Duration::from_millis(20);

impl Scheduler {
    /// Fetches the roots that `link` offered.
    pub fn accept_offers(
        &mut self,
        link: LinkId,
        repository: RepositoryId,
        offers: &[(BlockId, u64)],
        terms: OfferTerms,
    ) {
        for &(id, bytes) in offers {
            if self.roots.len() >= MAX_ACTIVE_ROOTS || self.is_over_share(link) {
                self.refusals
                    .push((link, repository, OfferResult::Deferred, id));
                continue;
            }
            let index = self.activate_root(repository, id, bytes, terms.class, &[link]);
            if let Some(class) = terms.class {
                self.set_offered_class(index, class);
            }
            if terms.is_listed {
                self.get_root(index).new_bytes = Some(bytes);
            }
            let holder = self.get_holder(link, index);
            holder.set_state(HolderState::Complete);
            holder.awaits_receipt = true;
            self.note_known_holder(index, self.sources[&link].peer);
            self.refuse_if_banned(link, index);
            self.wake_root(index);
            self.release_replaced_links(index);
            self.finish_preview(index);
        }
    }

    /// Moves the offer of the root `key` by `link` to `class`, or without one, ends it. Returns whether there is such an offer.
    pub fn reclassify_offer(
        &mut self,
        link: LinkId,
        key: BlockKey,
        class: Option<TransferClass>,
    ) -> bool {
        let Some(index) = self.find_root(&key).filter(|index| {
            (self.roots[index].find_holder(link)).is_some_and(|holder| holder.awaits_receipt)
        }) else {
            return false;
        };
        match class {
            Some(class) => self.set_offered_class(index, class),
            None => {
                self.release_root_flights(link, index);
                self.remove_holder(link, index, OfferResult::Deferred);
            }
        }
        true
    }

    /// Cancels the requests of `link` for blocks that a root lacks.
    pub(super) fn release_root_flights(&mut self, link: LinkId, index: RootIndex) {
        self.release_flights(link, |scheduler, key| {
            let waiters = &scheduler.blocks[key].waiters;
            waiters.iter().any(|(other, _)| *other == index)
        });
    }

    /// Cancels the requests to devices for a root that a mirror has started to receive too, as from another device
    /// of their site. Both relays have requested its blocks in order, and with a partial holder they choose at random.
    fn reshuffle_uploads(&mut self, index: RootIndex) {
        let links = self.roots[&index].holders.iter().map(|holder| holder.link);
        for link in Vec::from_iter(links.filter(|link| self.is_upload(*link))) {
            self.release_root_flights(link, index);
        }
    }

    /// Cancels the requests for a root on each link whose peer has offered it on a newer one.
    fn release_replaced_links(&mut self, index: RootIndex) {
        let root = &self.roots[&index];
        let links = root.holders.iter().map(|holder| holder.link);
        for link in Vec::from_iter(links.filter(|link| self.is_replaced(root, *link))) {
            self.release_root_flights(link, index);
        }
    }

    /// Returns whether the peer of `link` has offered `root` on a newer link that is healthy. The older
    /// link then usually belongs to a process that was killed, which only a timeout would show.
    fn is_replaced(&self, root: &Root, link: LinkId) -> bool {
        root.holders.iter().any(|holder| {
            let other = &self.sources[&holder.link];
            holder.link > link
                && holder.awaits_receipt
                && other.peer == self.sources[&link].peer
                && other.is_healthy(self.now)
        })
    }

    pub fn poll_query(&mut self, link: LinkId) -> Option<Message> {
        let (mode, now) = (self.mode, self.now);
        self.requery_if_due(link);
        let source = self.sources.get_mut(&link)?;
        let window = QUERY_LENGTH + source.meter.get_rate().unwrap_or(0) as usize / 512;
        if source.query_entry_count + QUERY_LENGTH > window.min(MAX_OUTSTANDING_QUERIES) {
            return None;
        }
        let (mut entries, mut query_repository, mut presumed) = (Vec::new(), None, Vec::new());
        while entries.len() < QUERY_LENGTH
            && let Some(queue) = source
                .unsent_queries
                .iter_mut()
                .find(|queue| !queue.is_empty())
            && let Some(&entry) = queue.front()
        {
            if let Some(root) = self
                .roots
                .get_mut(&entry.root)
                .filter(|root| root.find_holder(link).is_some())
            {
                if *query_repository.get_or_insert(root.repository) != root.repository {
                    break;
                }
                entries.push(entry);
                let holder = root
                    .find_holder_mut(link)
                    .filter(|holder| holder.state == HolderState::Unknown);
                if let Some(holder) =
                    holder.filter(|_| source.is_relay && mode == PartyKind::Device)
                {
                    holder.state = HolderState::Presumed;
                    presumed.push(entry.root);
                }
            }
            queue.pop_front();
        }
        let repository = query_repository?;
        let ids = entries.iter().map(|entry| entry.id).collect();
        if !source.is_waiting() {
            source.meter.start_waiting(now);
        }
        source.query_entry_count += entries.len();
        source
            .queries
            .insert(source.next_query_number, (repository, entries));
        source.next_query_number += 1;
        presumed.into_iter().for_each(|index| self.wake_root(index));
        Some(Message::Query { repository, ids })
    }

    /// Applies the answer to a query, and returns the roots that it reports complete.
    pub fn handle_holdings(
        &mut self,
        link: LinkId,
        query_number: u64,
        mut holdings: Vec<Holding>,
        absence_cursor: Option<RootCursor>,
    ) -> Result<(RepositoryId, Vec<BlockId>), LinkError> {
        self.note_answer(link, 0);
        let source = self.get_source(link);
        let (repository, entries) = (source.queries.remove(&query_number))
            .filter(|(_, entries)| entries.len() == holdings.len())
            .ok_or(LinkError::UnexpectedMessage {
                message: "Holdings",
            })?;
        source.query_entry_count -= entries.len();
        if let Some(cursor) = absence_cursor {
            // A relay that has only the preview of a root has nothing more until it reports that root.
            for (entry, holding) in entries.iter().zip(&mut holdings) {
                if entry.is_root
                    && *holding == Holding::Present
                    && self.sources[&link].is_relay
                    && (self.roots.get(&entry.root)).is_some_and(Root::has_passed_preview)
                {
                    *holding = Holding::Absent;
                }
            }
            let answers = entries.iter().zip(&holdings);
            let absent =
                answers.filter(|(entry, holding)| entry.is_root && **holding == Holding::Absent);
            self.watch_roots(
                link,
                repository,
                absent.map(|(entry, _)| (entry.root, entry.id)).collect(),
                cursor,
            );
        }
        let mut complete = Vec::new();
        for (entry, holding) in entries.into_iter().zip(holdings) {
            if entry.is_root && holding == Holding::Complete {
                complete.push(entry.id);
            }
            self.apply_holding(link, entry, holding);
        }
        self.wake_fallbacks(repository);
        Ok((repository, complete))
    }

    /// Notes that the answers of `link` about `repository` may be out of date.
    pub fn handle_changed(&mut self, link: LinkId, repository: RepositoryId) {
        let source = self.get_source(link);
        source.changed.insert(repository);
        source.watches.mark_due(&repository);
    }

    /// Queries `link` for a root that it has not been asked about.
    pub(super) fn query_root(&mut self, link: LinkId, index: RootIndex) {
        if self.roots[&index].find_holder(link).is_none() {
            self.queue_root_query(link, index);
        }
    }

    pub(super) fn query_block(&mut self, link: LinkId, index: RootIndex, id: BlockId) {
        self.queue_query(
            link,
            QueryEntry {
                root: index,
                id,
                is_root: false,
            },
        );
    }

    /// Notes that `link` answered a request with `Absent`.
    pub(super) fn handle_absent_block(&mut self, link: LinkId, key: &BlockKey) {
        for (index, _) in self.get_block(key).waiters.clone() {
            let Some(holder) = self.get_root(index).find_holder_mut(link) else {
                continue;
            };
            holder.blocks.remove(&key.1);
            match holder.state {
                HolderState::Presumed => holder.state = HolderState::Unknown,
                HolderState::Complete => {
                    let peer = self.sources[&link].peer;
                    self.get_root(index)
                        .known_holders
                        .retain(|other| *other != peer);
                    self.failed_holders.insert((link, key.0));
                    self.answer_offer(link, index, OfferResult::Deferred);
                    self.query_missing_blocks(link, index);
                }
                _ => {}
            }
        }
    }

    /// Refuses the offer of a root by `link`, if there is one.
    pub(super) fn answer_offer(
        &mut self,
        link: LinkId,
        index: RootIndex,
        offer_result: OfferResult,
    ) {
        let root = self.get_root(index);
        let (repository, id) = (root.repository, root.id);
        if root
            .find_holder_mut(link)
            .is_some_and(|holder| std::mem::take(&mut holder.awaits_receipt))
        {
            self.refusals.push((link, repository, offer_result, id));
        }
    }

    pub(super) fn note_known_holder(&mut self, index: RootIndex, peer: PeerKey) {
        let root = &self.roots[&index];
        let is_banned = self.recent_bans.contains_key(&peer)
            || (root
                .holders
                .iter()
                .map(|holder| &self.sources[&holder.link]))
            .any(|source| source.peer == peer && source.ban_state.is_banned(self.now));
        if !is_banned && !root.known_holders.contains(&peer) {
            self.get_root(index).known_holders.push(peer);
        }
    }

    /// Returns whether `link` may get requests for a root, apart from a wait for its next probe.
    pub(super) fn may_supply(&self, root: &Root, link: LinkId) -> bool {
        let source = &self.sources[&link];
        if self.is_postponed(root, link)
            || self.awaits_stream(root, link)
            || self.is_uplink_withheld(root, link)
            || self.is_replaced(root, link)
            || (source.ban_state.is_banned(self.now) && !self.is_sole_holder(root, link))
        {
            return false;
        }
        !(self.iter_preferred_mirrors(root, link))
            .any(|holder| matches!(holder.state, HolderState::Unknown | HolderState::Complete))
    }

    /// Iterates over the holders of `root` that are preferred to `link`. A relay takes a block from a healthy
    /// mirror rather than over a device's uplink, however busy that mirror is.
    pub(super) fn iter_preferred_mirrors<'a>(
        &'a self,
        root: &'a Root,
        link: LinkId,
    ) -> impl Iterator<Item = &'a Holder> {
        let is_upload = self.is_upload(link);
        root.holders.iter().filter(move |holder| {
            let other = &self.sources[&holder.link];
            is_upload && other.is_relay && other.is_healthy(self.now)
        })
    }

    /// Returns whether this is a relay, and `link` leads to a device.
    pub(super) fn is_upload(&self, link: LinkId) -> bool {
        self.mode == PartyKind::Relay && !self.sources[&link].is_relay
    }

    /// Returns whether a root still needs `link` to stay connected.
    pub(super) fn is_root_pending(&self, root: &Root, link: LinkId) -> bool {
        let (source, Some(holder)) = (&self.sources[&link], root.find_holder(link)) else {
            return false;
        };
        if source.ban_state.is_banned(self.now)
            && !(source.ban_state.is_probe_near(self.now) && self.is_sole_holder(root, link))
        {
            return false;
        }
        if self.is_postponed(root, link) {
            return holder.pending_count > 0;
        }
        holder.pending_count > 0
            || holder.state == HolderState::Complete
            // A block that another source is fetching may be a manifest of blocks that this one holds.
            || (holder.state == HolderState::Partial
                && (root.inspecting_count + root.uninspected.len() > 0
                    || !holder.candidates.is_empty()
                    || root.holders.iter().any(|other| {
                        let source = &self.sources[&other.link];
                        let has_work = source.is_waiting() || !source.ready.is_empty() || source.has_unsent_queries();
                        other.state != HolderState::Absent && source.is_healthy(self.now) && has_work
                    })))
    }

    /// Returns whether `link` has left a relay with many roots that it offered and did not deliver.
    fn is_over_share(&self, link: LinkId) -> bool {
        self.is_upload(link) && self.sources[&link].roots.len() >= MAX_OUTSTANDING_OFFERS
    }

    pub(super) fn get_holder(&mut self, link: LinkId, index: RootIndex) -> &mut Holder {
        let repository = self.roots[&index].repository;
        self.get_source(link).roots.insert((repository, index));
        let holders = &mut self.get_root(index).holders;
        let position = holders
            .iter()
            .position(|holder| holder.link == link)
            .unwrap_or_else(|| {
                holders.reserve_exact(1);
                holders.push(Holder::new(link));
                holders.len() - 1
            });
        &mut holders[position]
    }

    pub(super) fn queue_root_query(&mut self, link: LinkId, index: RootIndex) {
        let entry = QueryEntry {
            root: index,
            id: self.roots[&index].id,
            is_root: true,
        };
        self.queue_query(link, entry);
    }

    fn queue_query(&mut self, link: LinkId, entry: QueryEntry) {
        self.get_holder(link, entry.root).pending_count += 1;
        let (now, is_work) = (self.now, self.roots[&entry.root].get_class().is_work());
        let source = self.get_source(link);
        source.unsent_queries[usize::from(!is_work)].push_back(entry);
        source.woken_at.get_or_insert(now);
        self.woken.insert(link);
    }

    /// Makes `link` a partial holder and asks for each missing block that it is not known to have.
    fn query_missing_blocks(&mut self, link: LinkId, index: RootIndex) {
        self.get_holder(link, index).set_state(HolderState::Partial);
        let root = &self.roots[&index];
        let is_unknown = |id: &BlockId| {
            root.find_holder(link)
                .is_some_and(|holder| !holder.blocks.contains(id))
        };
        for id in root
            .missing
            .iter()
            .copied()
            .filter(is_unknown)
            .collect::<Vec<_>>()
        {
            self.query_block(link, index, id);
        }
    }

    fn apply_holding(&mut self, link: LinkId, entry: QueryEntry, holding: Holding) {
        let (index, peer) = (entry.root, self.sources[&link].peer);
        let Some(root) = self.roots.get_mut(&index) else {
            return;
        };
        let has_offered =
            (root.find_holder(link)).is_some_and(|holder| holder.state == HolderState::Complete);
        if entry.is_root
            && holding != Holding::Complete
            && !has_offered
            && root.known_holders.contains(&peer)
        {
            root.known_holders.retain(|other| *other != peer);
            self.failed_holders.insert((link, root.repository));
        }
        let is_missing = root.missing.contains(&entry.id);
        let Some(holder) = root.find_holder_mut(link) else {
            return;
        };
        holder.pending_count = holder.pending_count.saturating_sub(1);
        match (entry.is_root, holding) {
            // An offer overtook this answer.
            _ if holder.state == HolderState::Complete => {}
            (true, Holding::Complete) => {
                holder.set_state(HolderState::Complete);
                self.note_known_holder(index, self.sources[&link].peer);
            }
            (true, Holding::Present) => {
                let has_started = holder.state == HolderState::Absent;
                self.query_missing_blocks(link, index);
                if has_started && self.sources[&link].is_relay {
                    self.reshuffle_uploads(index);
                }
            }
            (true, Holding::Absent) => {
                holder.set_state(HolderState::Absent);
                self.return_permit(link, index);
            }
            (false, Holding::Absent) => {}
            (false, _) => {
                if is_missing
                    && holder.state == HolderState::Partial
                    && holder.blocks.insert(entry.id)
                {
                    holder.candidates.push(Reverse((1, entry.id)));
                }
            }
        }
        self.wake_root(index);
        self.skip_if_unavailable(index);
    }

    fn requery_if_due(&mut self, link: LinkId) {
        let now = self.now;
        let source = self.get_source(link);
        if !source.can_requery() || now < source.requery_at {
            return;
        }
        let mut entry_count = 0;
        for repository in std::mem::take(&mut source.changed) {
            for index in self.list_source_roots(link, repository) {
                let root = &self.roots[&index];
                if root.find_holder(link).is_some_and(|holder| {
                    holder.state != HolderState::Complete && !holder.is_watched
                }) {
                    entry_count += root.missing.len().max(1);
                    self.queue_root_query(link, index);
                }
            }
            let skipped_count = self
                .repositories
                .get(&repository)
                .map_or(0, |entry| entry.pass.skipped_count);
            if skipped_count > 0 {
                entry_count += skipped_count;
                self.restart_wants(repository);
            }
        }
        let source = self.get_source(link);
        let entry_rate = (source.meter.get_rate().unwrap_or(0) / 20 / size_of::<BlockId>() as u64)
            .max(MIN_REQUERY_RATE);
        source.requery_at = now
            + Duration::from_millis(entry_count as u64 * 1000 / entry_rate)
                .max(MIN_REQUERY_INTERVAL);
    }
}

impl super::Source {
    /// Returns whether a `Changed` message waits and no earlier query does.
    pub(super) fn can_requery(&self) -> bool {
        !self.changed.is_empty() && self.queries.is_empty() && !self.has_unsent_queries()
    }

    fn has_unsent_queries(&self) -> bool {
        self.unsent_queries.iter().any(|queue| !queue.is_empty())
    }

    /// Returns whether an answer is due from the source.
    pub(super) fn is_waiting(&self) -> bool {
        !self.flights.is_empty() || !self.queries.is_empty()
    }

    /// Returns whether an answer has been due for over a round trip, and since before `time`.
    pub(super) fn is_silent_since(&self, time: Duration, now: Duration) -> bool {
        let active_at = self.meter.get_last_activity();
        self.is_waiting() && active_at < time && now > active_at + self.meter.get_round_trip()
    }

    pub(super) fn is_healthy(&self, now: Duration) -> bool {
        !self.meter.is_stalled() && !self.is_blocked && !self.ban_state.is_banned(now)
    }
}
