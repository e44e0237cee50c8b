//! Assigns blocks to sources, assembles and verifies the answers, and reassigns slow requests.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use gannet_core::{BlockId, RepositoryId, TransferClass, transfer::PartialBlock};

use super::{
    BlockKey, Flight, HolderState, RootIndex, Scheduler,
    assembly::{HashedBlock, record_source},
    meter::estimate_duration,
};
use crate::blocks::{
    LinkError, LinkId, PartyKind,
    limits::{MAX_MESSAGE_ENTRIES, MAX_OUTSTANDING_REQUESTS},
    message::Message,
};

/// How often a source with unanswered requests is examined, and a stalled one.
const EXAMINATION_INTERVAL: Duration = Duration::from_millis(100);
const STALLED_EXAMINATION_INTERVAL: Duration = Duration::from_millis(500);
/// Nothing waits for a source whose socket has taken no message for this long.
const SEND_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a block that is still arriving is stored.
const PARTIAL_SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// A relay does that only for one that needs longer than this, since each time rewrites the prefix, for thousands of sources.
const MIN_RELAY_PARTIAL_TIME: Duration = Duration::from_secs(20);
/// A request moves to an idle source that would answer it in half the time, less this margin.
const REASSIGNMENT_MARGIN: Duration = Duration::from_millis(200);
/// The most requests of a slow source that one examination considers.
const MAX_EXAMINED_FLIGHTS: usize = 256;
/// With partial holders, a complete holder picks at random among this many blocks, so that devices
/// that fetch together get different blocks and can exchange them.
const RANDOM_CHOICE_COUNT: usize = 1024;

impl Scheduler {
    /// Notes that the socket of `link` can take a message.
    pub fn note_writable(&mut self, link: LinkId) {
        let source = self.get_source(link);
        (source.woken_at, source.is_blocked) = (None, false);
    }

    /// Returns the next `Cancel` or `Request` for `link`.
    pub fn poll_request(&mut self, link: LinkId) -> Option<Message> {
        let source = &self.sources[&link];
        // A thin link would spend the common rate on an initial window that takes it a minute.
        let window_bytes = match self.budget.has_rate() {
            true => source.meter.get_measured_window_bytes(),
            false => source.meter.get_window_bytes(self.now),
        };
        let previous_bytes = source.flight_bytes;
        let next_root = source.ready.first().map(|(_, index)| self.roots.get(index));
        let missing_bytes =
            next_root.map(|root| root.map_or(0, |root| root.estimate_missing_bytes()));
        let permitted_bytes =
            (self.budget).take_window(link, window_bytes, previous_bytes, missing_bytes);
        let message = self.build_request(link, permitted_bytes);
        let requested_bytes = self.sources[&link].flight_bytes;
        (self.budget).record_request(requested_bytes.saturating_sub(previous_bytes));
        (self.budget).record_source(link, window_bytes, requested_bytes);
        message
    }

    fn build_request(&mut self, link: LinkId, window_bytes: u64) -> Option<Message> {
        let now = self.now;
        let source = self.get_source(link);
        if !source.unsent_cancels.is_empty() {
            let count = source.unsent_cancels.len().min(MAX_MESSAGE_ENTRIES);
            return Some(Message::Cancel {
                request_numbers: source.unsent_cancels.drain(..count).collect(),
            });
        }
        let request_limit = source
            .ban_state
            .get_request_limit(now)
            .min(MAX_OUTSTANDING_REQUESTS);
        // Refill a quarter of the window at a time, so that requests share messages.
        let is_full = source.flight_bytes > window_bytes / 4 * 3
            || source.flights.len() > request_limit / 4 * 3;
        if source.ready.is_empty() || source.meter.is_stalled() || now < source.paused_until {
            return None;
        }
        let (piece_bytes, was_waiting) = (source.meter.get_piece_bytes(), source.is_waiting());
        let count_limit =
            (request_limit.saturating_sub(source.flights.len())).min(MAX_MESSAGE_ENTRIES);
        let (mut blocks, mut repository) = (Vec::new(), None);
        while blocks.len() < count_limit {
            let has_room = !is_full && self.sources[&link].flight_bytes < window_bytes;
            let Some((index, key, class)) = self.select_block(link, repository, has_room) else {
                break;
            };
            repository = Some(key.0);
            self.preempt_flights(link, class);
            blocks.push((key.1, self.assign_block(link, index, key, class)));
        }
        let repository = repository?;
        if !was_waiting {
            let source = self.get_source(link);
            source.meter.start_waiting(now);
            source.saved_at = now;
        }
        Some(Message::Request {
            repository,
            piece_bytes,
            blocks,
        })
    }

    /// `hashed` is the block that `piece` ends, if that was [detached](Self::detach_block).
    pub fn handle_data(
        &mut self,
        link: LinkId,
        block_bytes: usize,
        piece: Bytes,
        hashed: Option<HashedBlock>,
    ) -> Result<(), LinkError> {
        let unexpected = LinkError::UnexpectedMessage { message: "Data" };
        self.note_answer(link, piece.len() as u64);
        let source = self.get_source(link);
        source.received_bytes += piece.len() as u64;
        let (peer, Some(flight)) = (source.peer, source.flights.front_mut()) else {
            return Err(unexpected);
        };
        // An empty piece is valid only to report that the requested offset is past the block's end.
        let remaining_bytes = block_bytes.saturating_sub(flight.offset);
        if piece.len() > remaining_bytes || (piece.is_empty() && remaining_bytes > 0) {
            return Err(unexpected);
        }
        flight.offset += piece.len();
        let (key, index, is_cancelled, is_last) = (
            flight.key,
            flight.root,
            flight.is_cancelled,
            piece.len() == remaining_bytes,
        );
        let consumed = flight.estimated_bytes.min(piece.len() as u64);
        flight.estimated_bytes -= consumed;
        source.flight_bytes -= consumed;
        if is_last {
            self.pop_flight(link);
        }
        if is_cancelled {
            self.totals.wasted_bytes += piece.len() as u64;
            return Ok(());
        }
        if self.blocks[&key].has_exact_length()
            && let Some(root) = self.roots.get_mut(&index)
        {
            root.has_started |= root.class != Some(TransferClass::Superseded);
        }
        if is_last {
            let hashed =
                hashed.unwrap_or_else(|| self.take_pieces(link, &key, piece).compute_hash());
            self.verify_block(link, key, hashed);
            return Ok(());
        }
        let partial = self.get_block(&key).partial.get_or_insert(PartialBlock {
            prefix: Vec::new(),
            source: Some(peer),
        });
        record_source(partial, peer);
        partial.prefix.reserve_exact(remaining_bytes);
        partial.prefix.extend_from_slice(&piece);
        Ok(())
    }

    pub fn handle_absent(&mut self, link: LinkId) -> Result<(), LinkError> {
        self.note_answer(link, 0);
        let flight = self
            .pop_flight(link)
            .ok_or(LinkError::UnexpectedMessage { message: "Absent" })?;
        if !flight.is_cancelled && flight.is_preempted {
            self.save_partial(&flight.key);
            match flight.offset {
                0 => self.requeue_block_with(&flight.key, VecDeque::push_back),
                _ => self.requeue_block(&flight.key),
            }
        } else if !flight.is_cancelled && self.drop_hints(&flight.key) {
            self.handle_absent_block(link, &flight.key);
            self.requeue_block(&flight.key);
        }
        Ok(())
    }

    /// Returns when [`Self::handle_timeout`] is next due for `link`.
    pub fn get_next_timeout(&self, link: LinkId) -> Option<Duration> {
        let source = &self.sources[&link];
        let interval = if source.meter.is_stalled() {
            STALLED_EXAMINATION_INTERVAL
        } else {
            EXAMINATION_INTERVAL
        };
        [
            source.is_waiting().then_some(self.now + interval),
            source.can_requery().then_some(source.requery_at),
            source.woken_at.map(|woken_at| woken_at + SEND_TIMEOUT),
            Some(source.paused_until),
            source.streams.exclusive_until,
            source.ban_state.get_next_change(self.now),
        ]
        .into_iter()
        .flatten()
        .filter(|time| *time > self.now)
        .min()
    }

    /// Examines a source: stores its partial block, and moves requests that others answer sooner.
    pub fn handle_timeout(&mut self, link: LinkId) {
        let (now, is_congested) = (self.now, self.is_congested(link));
        let source = self.get_source(link);
        if is_congested {
            // Storing the partial blocks of all sources would take a full disk's time from the whole ones.
            source.saved_at = now;
            return source.meter.exclude_paused_time(now);
        }
        let has_stalled = source.is_waiting() && source.meter.detect_stall(now);
        let is_blocked = source
            .woken_at
            .is_some_and(|woken_at| now >= woken_at + SEND_TIMEOUT);
        let was_blocked = std::mem::replace(&mut source.is_blocked, is_blocked);
        let has_paused = (source.streams.exclusive_until.take_if(|time| *time <= now)).is_some();
        let has_changed =
            has_stalled || (is_blocked && !was_blocked) || source.ban_state.note_timeout(now);
        let is_slow_neighbor = self.is_slow_neighbor(link);
        if has_changed || is_slow_neighbor {
            self.wake_source_roots(link);
        }
        if is_slow_neighbor {
            self.request_source_permits(link);
        }
        if has_paused {
            self.release_streamed_roots(link);
        }
        let is_device = self.mode == PartyKind::Device;
        let source = self.get_source(link);
        if let Some(flight) = source.flights.front().filter(|flight| !flight.is_cancelled)
            && now >= source.saved_at + PARTIAL_SAVE_INTERVAL
            && (is_device
                || estimate_duration(flight.estimated_bytes, source.meter.estimate_rate(now))
                    > MIN_RELAY_PARTIAL_TIME)
        {
            let key = flight.key;
            source.saved_at = now;
            self.save_partial(&key);
        }
        if self.sources[&link].meter.is_stalled() {
            self.release_flights(link, |scheduler, key| {
                scheduler.list_alternatives(link, key).next().is_some()
            });
        } else {
            self.release_mirrored_flights(link);
            self.reassign_slow_flights(link);
        }
    }

    /// Cancels the requests to a device for blocks that a mirror has reported since, or can supply again.
    fn release_mirrored_flights(&mut self, link: LinkId) {
        if self.is_upload(link) {
            self.release_flights(link, |scheduler, key| {
                scheduler.blocks[key].waiters.iter().any(|(index, _)| {
                    (scheduler.iter_preferred_mirrors(&scheduler.roots[index], link))
                        .any(|holder| holder.has_block(&key.1))
                })
            });
        }
    }

    pub(super) fn note_answer(&mut self, link: LinkId, data_bytes: u64) {
        let now = self.now;
        self.get_source(link).meter.note_answer(now, data_bytes);
    }

    /// Cancels the requests of `link` that `is_selected` accepts, and keeps what they have delivered.
    pub(super) fn release_flights(
        &mut self,
        link: LinkId,
        is_selected: impl Fn(&Self, &BlockKey) -> bool,
    ) {
        let indexes: Vec<_> = (self.sources[&link].flights.iter().enumerate().rev())
            .filter_map(|(index, flight)| {
                (!flight.is_cancelled && is_selected(self, &flight.key)).then_some(index)
            })
            .collect();
        for index in indexes {
            self.release_flight(link, index);
        }
    }

    fn release_flight(&mut self, link: LinkId, index: usize) {
        let source = self.get_source(link);
        let flight = &mut source.flights[index];
        flight.is_cancelled = true;
        source.flight_bytes -= std::mem::take(&mut flight.estimated_bytes);
        source
            .unsent_cancels
            .push(source.first_request_number + index as u64);
        let key = flight.key;
        self.woken.insert(link);
        if self.blocks.contains_key(&key) {
            self.save_partial(&key);
            self.requeue_block(&key);
        }
    }

    fn pop_flight(&mut self, link: LinkId) -> Option<Flight> {
        let now = self.now;
        let source = self.get_source(link);
        let flight = source.flights.pop_front()?;
        source.flight_bytes -= flight.estimated_bytes;
        source.first_request_number += 1;
        source.saved_at = now;
        Some(flight)
    }

    fn verify_block(&mut self, link: LinkId, key: BlockKey, hashed: HashedBlock) {
        let length = hashed.length;
        if let Some(block) = hashed.block.filter(|block| block.get_id() == key.1) {
            let missing = &self.blocks[&key];
            let expected_bytes = (!missing.has_exact_length()).then_some(missing.estimated_bytes);
            let source = self.get_source(link);
            source.ban_state.note_intact_block();
            if let Some(expected_bytes) = expected_bytes {
                source.meter.note_block_length(expected_bytes, length);
            }
            match self.drop_hints(&key) {
                true => self.accept_block(key.0, block),
                false => self.totals.wasted_bytes += length,
            }
            return;
        }
        self.totals.wasted_bytes += length;
        self.totals.corrupt_block_count += 1;
        self.discard_partial(&key);
        self.get_block(&key).forbids_mixing = true;
        self.requeue_block(&key);
        if hashed.has_one_source {
            self.failed_holders.insert((link, key.0));
            self.strike_source(link);
        }
    }

    /// Lets the requests that are out for a root overtake those that its new class precedes.
    pub(super) fn promote_flights(&mut self, index: RootIndex) {
        let root = &self.roots[&index];
        let (class, holders) = (root.get_class(), root.holders.iter());
        let links = holders.map(|holder| holder.link).filter(|link| {
            let mut flights = self.sources[link].flights.iter();
            flights.any(|flight| !flight.is_cancelled && root.missing.contains(&flight.key.1))
        });
        for link in Vec::from_iter(links) {
            self.preempt_flights(link, class);
            self.woken.insert(link);
        }
    }

    /// Has `link` end its requests of later classes than `class`, since it answers in order. They stay live
    /// until their `Absent`, so nothing that is in flight is lost.
    fn preempt_flights(&mut self, link: LinkId, class: TransferClass) {
        if self.sources[&link].get_last_class() <= class {
            return;
        }
        let source = self
            .sources
            .get_mut(&link)
            .expect("the caller has used this source");
        for (number, flight) in (source.first_request_number..).zip(&mut source.flights) {
            if flight.is_cancelled || flight.is_preempted || flight.class <= class {
                continue;
            }
            // A root's class rises as its missing bytes fall.
            let waiters = self.blocks[&flight.key].waiters.iter();
            let classes = waiters.map(|(index, _)| self.roots[index].get_class());
            flight.class = classes.fold(flight.class, Ord::min);
            if flight.class > class {
                flight.is_preempted = true;
                source.flight_bytes -= std::mem::take(&mut flight.estimated_bytes);
                source.unsent_cancels.push(number);
            }
        }
    }

    /// Takes the best block for `link`, with its root and class, unless it is in another repository than
    /// `repository`. Without `has_room` in the window, it takes only one that preempts a request.
    fn select_block(
        &mut self,
        link: LinkId,
        repository: Option<RepositoryId>,
        has_room: bool,
    ) -> Option<(RootIndex, BlockKey, TransferClass)> {
        loop {
            let source = &self.sources[&link];
            let &(first, _) = source.ready.first()?;
            if !has_room && first.class >= source.get_last_class() {
                return None;
            }
            let entry @ (priority, index) = source.select_ready_root(has_room)?;
            let root = (self.roots.get(&index)).filter(|root| self.may_supply(root, link));
            let Some((current_priority, root_repository)) =
                root.map(|root| (root.get_priority(), root.repository))
            else {
                self.get_source(link).ready.remove(&entry);
                self.request_permit(link, index);
                continue;
            };
            if current_priority != priority {
                let ready = &mut self.get_source(link).ready;
                ready.remove(&entry);
                ready.insert((current_priority, index));
            } else if repository.is_some_and(|repository| repository != root_repository) {
                return None;
            } else if let Some(id) = self.take_candidate(link, index) {
                let key = (root_repository, id);
                let bytes = self.blocks[&key].estimated_bytes;
                self.get_source(link)
                    .count_overtaking(priority.class, bytes);
                return Some((index, key, first.class));
            } else {
                self.get_source(link).ready.remove(&entry);
            }
        }
    }

    /// Takes the rarest unassigned block of a root that `link` holds.
    fn take_candidate(&mut self, link: LinkId, index: RootIndex) -> Option<BlockId> {
        let awaits_mirror = (self.iter_preferred_mirrors(self.roots.get(&index)?, link))
            .any(|holder| !holder.blocks.is_empty());
        let root = self.roots.get_mut(&index)?;
        let repository = root.repository;
        let is_free = |id: &BlockId| {
            self.blocks
                .get(&(repository, *id))
                .is_some_and(|block| block.assignee.is_none())
        };
        if root.find_holder(link)?.state == HolderState::Partial {
            loop {
                let Reverse((copy_count, id)) = root.find_holder_mut(link)?.candidates.pop()?;
                let current_count = root.count_copies(&id);
                let holder = root
                    .find_holder_mut(link)
                    .filter(|holder| holder.blocks.contains(&id) && is_free(&id));
                match holder {
                    Some(holder) if copy_count > 0 && current_count > copy_count => {
                        holder.candidates.push(Reverse((current_count, id)))
                    }
                    Some(_) => return Some(id),
                    None => {}
                }
            }
        }
        if !matches!(
            root.find_holder(link)?.state,
            HolderState::Complete | HolderState::Presumed
        ) {
            return None;
        }
        let has_partial_holder = root
            .holders
            .iter()
            .any(|holder| holder.state == HolderState::Partial);
        while !root.queue.is_empty() {
            self.random_state = self
                .random_state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1);
            // A hinted block is discarded if it arrives before the block above it.
            let choice_count = if has_partial_holder && root.hinted.is_empty() {
                root.queue.len().min(RANDOM_CHOICE_COUNT)
            } else {
                1
            };
            match root
                .queue
                .swap_remove_front((self.random_state >> 33) as usize % choice_count)
                .filter(is_free)
            {
                Some(id) if root.count_copies(&id) > 0 => root.common.push_back(id),
                Some(id) => return Some(id),
                None => {}
            }
        }
        if awaits_mirror {
            return None;
        }
        std::iter::from_fn(|| root.common.pop_front()).find(is_free)
    }

    /// Adds a request to the pipeline of `link`, and returns its offset.
    fn assign_block(
        &mut self,
        link: LinkId,
        root: RootIndex,
        key: BlockKey,
        class: TransferClass,
    ) -> usize {
        self.query_chain_if_due(link, &key);
        let peer = self.sources[&link].peer;
        let block = self.get_block(&key);
        if block.forbids_mixing
            && block
                .partial
                .as_ref()
                .is_some_and(|partial| partial.source != Some(peer))
        {
            self.discard_partial(&key);
        }
        let block = self.get_block(&key);
        block.assignee = Some(link);
        let offset = block
            .partial
            .as_ref()
            .map_or(0, |partial| partial.prefix.len());
        let estimated_bytes = block.estimated_bytes.saturating_sub(offset as u64);
        let is_leaf = block.has_exact_length();
        let source = self.get_source(link);
        let estimated_bytes = if is_leaf {
            estimated_bytes
        } else {
            source.meter.correct_length(estimated_bytes)
        };
        source.flight_bytes += estimated_bytes;
        source.flights.push_back(Flight {
            key,
            offset,
            estimated_bytes,
            root,
            class,
            is_cancelled: false,
            is_preempted: false,
        });
        offset
    }

    /// Lists the other sources that could take a request for a block now, except those that have
    /// owed an answer for longer than `link`.
    fn list_alternatives(&self, link: LinkId, key: &BlockKey) -> impl Iterator<Item = LinkId> {
        let (id, active_at) = (key.1, self.sources[&link].meter.get_last_activity());
        self.blocks[key].waiters.iter().flat_map(move |(index, _)| {
            let root = &self.roots[index];
            (root.holders.iter())
                .filter(move |holder| holder.link != link && holder.has_block(&id))
                .map(|holder| holder.link)
                .filter(move |other| {
                    let source = &self.sources[other];
                    !source.meter.is_stalled()
                        && !source.is_silent_since(active_at, self.now)
                        && source.ban_state.get_request_limit(self.now) > 0
                        && self.may_supply(root, *other)
                })
        })
    }

    /// Releases the last requests of `link` while a source with nothing else to do is much faster.
    fn reassign_slow_flights(&mut self, link: LinkId) {
        let source = &self.sources[&link];
        let rate = source.meter.estimate_rate(self.now);
        let mut backlog_bytes = source.flight_bytes;
        let mut added_bytes = BTreeMap::<LinkId, u64>::new();
        let mut indexes = Vec::new();
        let live_flights = source
            .flights
            .iter()
            .enumerate()
            .filter(|(_, flight)| !flight.is_cancelled);
        for (index, flight) in live_flights.rev().take(MAX_EXAMINED_FLIGHTS) {
            let own_time = estimate_duration(backlog_bytes, rate);
            backlog_bytes -= flight.estimated_bytes;
            if own_time < REASSIGNMENT_MARGIN {
                break;
            }
            let fastest = (self.list_alternatives(link, &flight.key))
                .map(|other| (other, &self.sources[&other]))
                // Two relays share the device's link, and the cancelled blocks would cross it twice.
                .filter(|(_, other)| {
                    !(source.is_relay && other.is_relay && self.mode == PartyKind::Device)
                })
                .filter(|(_, other)| other.ready.is_empty() && other.paused_until <= self.now)
                .map(|(other_link, other)| {
                    let bytes = other.flight_bytes
                        + added_bytes.get(&other_link).unwrap_or(&0)
                        + flight.estimated_bytes;
                    let rate = if other.flights.is_empty() {
                        other.meter.predict_rate()
                    } else {
                        other.meter.estimate_rate(self.now)
                    };
                    (
                        other.meter.get_round_trip() + estimate_duration(bytes, rate),
                        other_link,
                    )
                })
                .min();
            if let Some((_, other)) =
                fastest.filter(|(time, _)| 2 * *time + REASSIGNMENT_MARGIN < own_time)
            {
                *added_bytes.entry(other).or_default() += flight.estimated_bytes;
                indexes.push(index);
            }
        }
        if !indexes.is_empty() {
            self.get_source(link).paused_until = self.now + 2 * REASSIGNMENT_MARGIN;
        }
        for index in indexes {
            self.release_flight(link, index);
        }
    }
}
