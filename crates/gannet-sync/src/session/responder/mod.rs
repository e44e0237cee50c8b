//! The answering side of a session. It stores nothing about the initiator.

mod deferral;
mod exchange;
mod follower;
mod members;
mod pulls;
mod staging;
mod updates;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque, hash_map::Entry},
    sync::Arc,
};

use bytes::Bytes;
use exchange::{Exchange, Stop};
use gannet_core::{
    Cursor, History, PeerKey, RepositoryId, RepositoryPrefix, RepositoryState, Ticket, Write,
    WriteOutcome,
};

use super::{
    BucketDigests, CacheMiss, Channel, ExchangeError, MAX_OPEN_EXCHANGE_COUNT, MAX_STAGED_BYTES,
    MAX_TIP_COUNT, Message, Open, Policy, Refusal, RepositoryName, Session, SessionError,
    Statistics, StreamActivity,
    access::authorize,
    message::MAX_NOTICES_PER_MESSAGE,
    outbox::Outbox,
    receiver::{Batch, BatchQueue},
};

/// The most unsent frames, which bounds the memory that an initiator can bind by not reading.
const MAX_QUEUED_FRAME_COUNT: usize = 1024;

/// What a [`Responder`] reports.
#[derive(Clone, Debug)]
pub enum ResponderEvent {
    /// The initiator may now have the repository's blocks. It precedes the exchange's frames.
    Authorized(RepositoryId),
    /// The initiator may no longer have them.
    Deauthorized(RepositoryId),
    /// The initiator is revoked, and may only upload the content of these roots.
    UploadsAuthorized(RepositoryId, BTreeSet<gannet_core::BlockId>),
    /// The initiator watches every repository: call [`Responder::notify_changed`] for each that is stored.
    WatchAll,
    /// The initiator had a cursor of this replica that it no longer has.
    CursorLost(RepositoryPrefix),
    /// The initiator, a mirror, has compared all its repositories but these.
    Remaining(Vec<RepositoryPrefix>),
    /// An exchange ended with `Done`.
    Completed(RepositoryId),
    /// An exchange was refused or failed.
    Failed(ExchangeError),
}

/// Serves the exchanges that one initiator opens.
pub struct Responder {
    peer: PeerKey,
    policy: Box<dyn Policy>,
    /// Boxed, because a tree node allocates room for eleven values.
    exchanges: BTreeMap<Channel, Box<Exchange>>,
    followers: BTreeMap<Channel, follower::Follower>,
    last_channel: Channel,
    deferral: Option<Box<deferral::Deferral>>,
    can_stream: bool,
    pull_gate: pulls::PullGate,
    stream_messages: Vec<Bytes>,
    has_listed_grants: bool,
    /// The tips that the open exchanges hold.
    tip_count: usize,
    /// The repositories that the initiator is authorized for, with the cursor of the latest `Done`.
    authorized: HashMap<RepositoryId, Cursor>,
    /// The `Open` of each repository whose last exchange asked for updates and ended with `Done`.
    subscriptions: HashMap<RepositoryId, Open>,
    /// The position of each repository's latest `Update` that allowed a stream. An `Open` that crosses
    /// that `Update` has an older cursor, so its exchange repeats the segments, but not their blocks.
    streamed_positions: HashMap<RepositoryId, u64>,
    /// The repositories that a mirror's `Summary` has authorized, until their first notice.
    summarized: HashSet<RepositoryId>,
    /// `Some(is_all)` after a `Watch`.
    watch: Option<bool>,
    changed: BTreeSet<RepositoryId>,
    /// The repositories with a `Changed` notice that no `Open` has followed yet.
    notified: BTreeSet<RepositoryId>,
    /// The repositories whose open exchanges have not been told of a change yet.
    updated: BTreeSet<RepositoryId>,
    outbox: Outbox,
    batches: BatchQueue,
    events: VecDeque<ResponderEvent>,
    statistics: Statistics,
}

impl Responder {
    /// Starts a session with the initiator that authenticated as `peer`.
    pub fn new(peer: PeerKey, policy: impl Policy + 'static) -> Self {
        Self {
            peer,
            policy: Box::new(policy),
            exchanges: BTreeMap::new(),
            followers: BTreeMap::new(),
            last_channel: 0,
            deferral: None,
            can_stream: false,
            pull_gate: pulls::PullGate::default(),
            stream_messages: Vec::new(),
            has_listed_grants: false,
            tip_count: 0,
            authorized: HashMap::new(),
            subscriptions: HashMap::new(),
            streamed_positions: HashMap::new(),
            summarized: HashSet::new(),
            watch: None,
            changed: BTreeSet::new(),
            notified: BTreeSet::new(),
            updated: BTreeSet::new(),
            outbox: Outbox::default(),
            batches: BatchQueue::default(),
            events: VecDeque::new(),
            statistics: Statistics::default(),
        }
    }

    /// Lets exchanges announce streams. The driver must then handle [`Session::take_stream_activity`].
    pub fn enable_streams(&mut self) {
        self.can_stream = true;
    }

    /// Lists the repositories whose exchanges wait for [`Policy::is_catching_up`] to end. Each `poll_frame` checks again.
    pub fn list_postponed_repositories(&self) -> Vec<RepositoryId> {
        let postponed = (self.exchanges.values()).filter(|exchange| exchange.is_postponed);
        let restored = self.deferral.iter().map(|deferral| deferral.awaited);
        Vec::from_iter((postponed.map(|exchange| exchange.get_repository())).chain(restored))
    }

    /// Returns whether the initiator has stated operations that have not all arrived.
    pub fn awaits_push(&self) -> bool {
        self.exchanges
            .values()
            .any(|exchange| exchange.awaits_push())
    }

    /// Ends the postponed exchanges with [`Refusal::CatchingUp`].
    pub fn refuse_postponed_exchanges(&mut self) {
        (self.deferral.iter_mut()).for_each(|deferral| deferral.is_expired = true);
        let postponed = self
            .exchanges
            .iter()
            .filter(|(_, exchange)| exchange.is_postponed);
        for channel in Vec::from_iter(postponed.map(|(channel, _)| *channel)) {
            self.stop_exchange(channel, Refusal::CatchingUp.into());
        }
    }

    /// Returns whether the initiator asked for `Changed` notices, or waits for other connections' pushes.
    pub fn is_watching(&self) -> bool {
        self.watch.is_some() || !self.followers.is_empty()
    }

    /// Returns whether [`Responder::notify_changed`] has any effect for `repository`.
    pub fn is_interested(&self, repository: &RepositoryId) -> bool {
        self.watch == Some(true) || self.authorized.contains_key(repository)
    }

    /// Records that `repository` gained operations. The next `poll_frame` rechecks the initiator's
    /// membership, and tells it of the change if it watches or is pushing the same logs.
    pub fn notify_changed(&mut self, repository: RepositoryId) {
        if self.is_interested(&repository) {
            self.changed.insert(repository);
            self.updated.insert(repository);
        }
    }

    fn handle_message(
        &mut self,
        history: &dyn History,
        channel: Channel,
        message: Message,
    ) -> Result<(), SessionError> {
        if matches!(message, Message::Stage(_)) {
            let staged_bytes = self
                .exchanges
                .values()
                .map(|exchange| exchange.count_staged_bytes());
            SessionError::check_limit("staged bytes", staged_bytes.sum(), MAX_STAGED_BYTES - 1)?;
        }
        match message {
            Message::Open(open) if channel > self.last_channel => {
                self.start_channel(channel, open.name, |responder| {
                    responder.open_exchange(history, channel, *open)
                })?
            }
            Message::Follow(follow) if channel > self.last_channel => {
                self.start_channel(channel, follow.open.name, |responder| {
                    responder.open_follower(history, channel, *follow)
                })?
            }
            Message::Watch { is_all } if self.watch.is_none() => {
                let is_all = is_all && self.policy.can_watch_all();
                self.watch = Some(is_all);
                self.changed.extend(self.authorized.keys());
                if is_all {
                    self.events.push_back(ResponderEvent::WatchAll);
                }
            }
            Message::Summary(digests) if channel == 0 => self.answer_summary(history, &digests),
            Message::Remaining(prefixes) if self.watch == Some(true) => {
                self.events.push_back(ResponderEvent::Remaining(prefixes))
            }
            Message::ListGrants if !self.has_listed_grants => self.list_grants(history),
            Message::Blocks(message) if channel == 0 => self.stream_messages.push(message),
            Message::Subscribe => {
                if let Some(exchange) = self.exchanges.get_mut(&channel) {
                    exchange.wants_updates = true;
                }
            }
            Message::Cancel => self.remove_exchange(channel),
            Message::Tips { .. }
            | Message::Segment(_)
            | Message::Stage(_)
            | Message::Release { .. }
            | Message::Poll
            | Message::Truncate
            | Message::End
                if channel <= self.last_channel =>
            {
                // The initiator may not have seen yet that the exchange has ended.
                let Some(exchange) = self.exchanges.get_mut(&channel) else {
                    return Ok(());
                };
                self.tip_count -= exchange.count_tips();
                let result = exchange.handle_message(message, &mut self.statistics);
                self.tip_count += exchange.count_tips();
                result?;
            }
            _ => return Err(message.reject()),
        }
        SessionError::check_limit(
            "tip count of all open exchanges",
            self.tip_count,
            2 * MAX_TIP_COUNT,
        )?;
        SessionError::check_limit(
            "unsent frame count",
            self.outbox.count_full_frames(),
            MAX_QUEUED_FRAME_COUNT,
        )
    }

    /// Also authorizes every listed repository, since the equal ones get no exchange.
    fn answer_summary(&mut self, history: &dyn History, digests: &BucketDigests) {
        let mut repositories = Vec::new();
        for (repository, totals) in self.policy.list_summarized(history, &self.peer) {
            if !self.policy.is_catching_up(&repository) {
                self.authorize_repository(repository, totals.cursor);
                if self.watch == Some(true) {
                    self.summarized.insert(repository);
                }
                repositories.push((repository, totals.checksum, totals.cursor));
            }
        }
        self.notified.clear();
        self.outbox.push(
            0,
            &Message::Differences(digests.list_differences(&repositories)),
        );
    }

    fn authorize_repository(&mut self, repository: RepositoryId, cursor: Cursor) {
        if let Entry::Vacant(entry) = self.authorized.entry(repository) {
            entry.insert(cursor);
            self.events
                .push_back(ResponderEvent::Authorized(repository));
        }
    }

    /// Calls `open` for the new `channel`, whose request names the repository by `name`.
    fn start_channel(
        &mut self,
        channel: Channel,
        name: RepositoryName,
        open: impl FnOnce(&mut Self) -> Result<(), Stop>,
    ) -> Result<(), SessionError> {
        self.last_channel = channel;
        let open_count = self.exchanges.len() + self.followers.len();
        SessionError::check_limit(
            "open exchange count",
            open_count + 1,
            MAX_OPEN_EXCHANGE_COUNT,
        )?;
        // An exchange would find no history, and make the initiator discard its cursor and push everything.
        let result = match self.policy.request_restore(&name.get_prefix()) {
            true => Err(Refusal::CatchingUp.into()),
            false => open(self),
        };
        if let Err(stop) = result {
            if let (Stop::Reset, RepositoryName::Prefix(prefix, _)) = (&stop, name) {
                self.events.push_back(ResponderEvent::CursorLost(prefix));
            }
            self.stop_exchange(channel, stop);
        }
        Ok(())
    }

    /// Returns the state of the repository that `open` names, the initiator's cursor, and the ticket to issue.
    fn authorize_open(
        &mut self,
        history: &dyn History,
        open: &Open,
    ) -> Result<(Arc<RepositoryState>, Cursor, Option<Ticket>), Stop> {
        let (repository, cursor) = resolve_name(history, open.name)?;
        self.notified.remove(&repository);
        self.subscriptions.remove(&repository);
        let is_catching_up = self.policy.is_catching_up(&repository);
        let state = history.get_state_or_empty(&repository)?;
        if !state.has_cursor(history, &cursor)? {
            return Err(Stop::Reset);
        }
        let access = self.policy.get_access(&repository, open.ticket.as_ref());
        if let Err(refusal) = authorize(&state, &self.peer, access, open, &*self.policy) {
            self.deauthorize(repository);
            if open.is_own_logs_only {
                self.events.push_back(ResponderEvent::UploadsAuthorized(
                    repository,
                    BTreeSet::new(),
                ));
            }
            return Err(match refusal {
                Refusal::UnknownRepository | Refusal::NotMember if is_catching_up => {
                    Refusal::CatchingUp.into()
                }
                _ => refusal.into(),
            });
        }
        if !open.is_own_logs_only {
            self.authorize_repository(repository, Cursor::default());
        } else {
            let roots = members::list_effective_roots(history, &state, &self.peer)?;
            self.events
                .push_back(ResponderEvent::UploadsAuthorized(repository, roots));
        }
        self.statistics.progress_count += 1;
        // A device that has just joined holds the ticket of its invitation's key.
        let ticket = if cursor.position == 0 || !open.grant_chain.is_empty() {
            self.policy.issue_ticket(&repository)
        } else {
            None
        };
        Ok((state, cursor, ticket))
    }

    fn open_exchange(
        &mut self,
        history: &dyn History,
        channel: Channel,
        mut open: Open,
    ) -> Result<(), Stop> {
        if !self.can_stream {
            open.stream_budget = Default::default();
        }
        let (state, cursor, ticket) = self.authorize_open(history, &open)?;
        let mut has_revocation = false;
        for locator in std::mem::take(&mut open.revocations) {
            has_revocation |= !open.is_own_logs_only && state.locate(history, &locator)?.is_none();
        }
        let budget = match open.has_tips && !open.is_pull_only {
            true => self.policy.get_push_budget(&state, has_revocation)?,
            false => None,
        };
        let position = self.streamed_positions.get(&state.get_repository());
        let position = position.copied().unwrap_or(0);
        let is_storage_full = open.has_tips && !open.is_pull_only && self.policy.is_storage_full();
        let mut exchange = Exchange::new(self.peer, open, cursor, state, ticket, budget, position);
        exchange.is_storage_full = is_storage_full;
        exchange.is_mirror = self.policy.can_watch_all();
        self.exchanges.insert(channel, Box::new(exchange));
        Ok(())
    }

    /// Returns the next frame. If `history` is a cache, the work whose read fails is left to the next call.
    fn produce_frame(
        &mut self,
        history: &dyn History,
        is_cache: bool,
    ) -> Result<Option<Bytes>, CacheMiss> {
        // Acknowledgements go first, then the segments of the repository with the least left to send.
        let mut order = Vec::with_capacity(self.exchanges.len());
        let mut stops = Vec::new();
        for (&channel, exchange) in &mut self.exchanges {
            if self.updated.contains(&exchange.get_repository()) {
                exchange.notify_changed();
            }
            match exchange.advance_phase(history, &*self.policy, channel, &mut self.outbox) {
                Ok(()) => order.push((exchange.count_remaining(), channel)),
                Err(stop) => stops.push((channel, stop)),
            }
        }
        stops.extend(self.answer_followers(history));
        let mut has_miss = false;
        for (channel, stop) in stops {
            match is_cache && stop.is_storage_error() {
                true => has_miss = true,
                false => self.stop_exchange(channel, stop),
            }
        }
        self.outbox.end_frame();
        if has_miss {
            return self.outbox.take_frame().map(Some).ok_or(CacheMiss);
        }
        self.updated.clear();
        order.sort_unstable();
        for (_, channel) in order {
            let Some(exchange) = self.exchanges.get_mut(&channel) else {
                continue;
            };
            let (gate, outbox) = (&mut self.pull_gate, &mut self.outbox);
            match exchange.send_segments(history, channel, gate, outbox, &mut self.statistics) {
                Ok(()) => {}
                Err(stop) if is_cache && stop.is_storage_error() => return Err(CacheMiss),
                Err(stop) => self.stop_exchange(channel, stop),
            }
        }
        if !self.outbox.has_full_frame() {
            self.send_notices(history, is_cache)?;
        }
        Ok(self.outbox.take_frame())
    }

    fn stop_exchange(&mut self, channel: Channel, stop: Stop) {
        let repository = self
            .exchanges
            .get(&channel)
            .map(|exchange| exchange.get_repository())
            .or(self
                .followers
                .get(&channel)
                .map(|follower| follower.repository));
        if let (Stop::Done { .. }, Some(exchange)) = (&stop, self.exchanges.get(&channel))
            && exchange.wants_updates
        {
            (self.subscriptions).insert(exchange.get_repository(), exchange.open.clone());
        }
        self.remove_exchange(channel);
        let message = match stop {
            Stop::Done {
                repository,
                cursor,
                message,
            } => {
                self.authorized
                    .entry(repository)
                    .and_modify(|served| *served = cursor);
                self.events.push_back(ResponderEvent::Completed(repository));
                *message
            }
            Stop::Truncated => Message::Truncated,
            Stop::Reset => Message::Reset,
            Stop::Fork => Message::Fork,
            Stop::Failed(error) => {
                let refusal = match &error {
                    ExchangeError::Refused(refusal) => *refusal,
                    ExchangeError::Storage(_) | ExchangeError::TooManyTips { .. } => {
                        Refusal::Unavailable
                    }
                    _ => Refusal::InvalidSegment,
                };
                if let (Refusal::Revoked, Some(repository)) = (refusal, repository) {
                    self.deauthorize(repository);
                }
                self.events.push_back(ResponderEvent::Failed(error));
                Message::Refused(refusal)
            }
        };
        self.outbox.push(channel, &message);
    }

    fn list_grants(&mut self, history: &dyn History) {
        self.has_listed_grants = true;
        let memberships = self
            .policy
            .list_memberships(history, &self.peer)
            .into_iter();
        let mut remaining =
            memberships.filter_map(|(id, _)| members::find_grant_notice(history, id, &self.peer));
        let mut is_last = false;
        while !is_last {
            let notices = Vec::from_iter(remaining.by_ref().take(MAX_NOTICES_PER_MESSAGE));
            is_last = notices.len() < MAX_NOTICES_PER_MESSAGE;
            self.outbox.push(0, &Message::Grants { notices, is_last });
        }
    }

    fn remove_exchange(&mut self, channel: Channel) {
        if let Some(follower) = self.followers.remove(&channel) {
            self.tip_count -= follower.tips.len();
        }
        if let Some(mut exchange) = self.exchanges.remove(&channel) {
            self.tip_count -= exchange.count_tips();
            exchange.sent_roots.start_stream(&mut self.outbox);
        }
        if self.exchanges.is_empty() {
            self.pull_gate.reset_count();
        }
    }

    fn deauthorize(&mut self, repository: RepositoryId) {
        self.streamed_positions.remove(&repository);
        if self.authorized.remove(&repository).is_some() {
            self.events
                .push_back(ResponderEvent::Deauthorized(repository));
        }
    }
}

/// Returns the repository that `name` refers to, and the initiator's cursor.
fn resolve_name(
    history: &dyn History,
    name: RepositoryName,
) -> Result<(RepositoryId, Cursor), Stop> {
    match name {
        RepositoryName::Id(repository) => Ok((repository, Cursor::default())),
        RepositoryName::Prefix(prefix, cursor) => {
            let repository = history.find_repository(&prefix)?;
            Ok((repository.ok_or(Stop::Reset)?, cursor))
        }
    }
}

impl Session for Responder {
    type Event = ResponderEvent;

    fn handle_frame(&mut self, history: &dyn History, frame: Bytes) -> Result<(), SessionError> {
        let byte_count = frame.len();
        for decoded in Message::decode_frame(frame) {
            let (channel, message) = decoded?;
            self.handle_or_defer(history, channel, message)?;
        }
        (self.deferral.iter_mut()).for_each(|deferral| deferral.byte_count += byte_count);
        Ok(())
    }

    fn poll_frame(&mut self, history: &dyn History) -> Option<Bytes> {
        self.produce_frame(history, false).unwrap_or_default()
    }

    fn is_input_cached(&self, cache: &dyn History, frame: &Bytes) -> bool {
        let is_open_cached = |open: &Open| {
            let (repository, cursor) = resolve_name(cache, open.name).ok()?;
            let state = cache.get_state(&repository).ok()??;
            state.has_cursor(cache, &cursor).ok()
        };
        let mut messages = Message::decode_frame(frame.clone()).map_while(Result::ok);
        messages.all(|(_, message)| match message {
            Message::Open(open) => is_open_cached(&open).is_some(),
            Message::Follow(follow) => is_open_cached(&follow.open).is_some(),
            Message::Summary(_) | Message::ListGrants => false,
            _ => true,
        })
    }

    fn poll_cached_frame(&mut self, cache: &dyn History) -> Result<Option<Bytes>, CacheMiss> {
        self.produce_frame(cache, true)
    }

    fn poll_writes(&mut self, history: &dyn History) -> Vec<Write> {
        let exchanges = self.exchanges.iter_mut();
        let receivers = exchanges.map(|(channel, exchange)| (*channel, &mut exchange.receiver));
        self.batches
            .submit(Batch::from_receivers(history, receivers))
    }

    fn handle_written(&mut self, history: &dyn History, outcomes: Vec<WriteOutcome>) {
        for (channel, outcome) in self.batches.complete(outcomes) {
            self.statistics.operations_received += outcome.operation_count;
            if let Some(exchange) = self.exchanges.get_mut(&channel) {
                exchange.handle_outcome(history, &outcome);
            }
        }
    }

    fn take_stream_activity(&mut self) -> StreamActivity {
        StreamActivity {
            received: std::mem::take(&mut self.stream_messages),
            sent_roots: self.outbox.take_roots(),
        }
    }

    fn is_authorized(&self, repository: &RepositoryId) -> bool {
        self.authorized.contains_key(repository)
    }

    fn poll_event(&mut self) -> Option<ResponderEvent> {
        self.events.pop_front()
    }

    fn get_buffered_bytes(&self) -> usize {
        self.batches.get_byte_count()
            + (self.deferral.as_ref()).map_or(0, |deferral| deferral.byte_count)
            + self
                .exchanges
                .values()
                .map(|exchange| exchange.receiver.get_queued_bytes())
                .sum::<usize>()
    }

    fn is_idle(&self) -> bool {
        self.exchanges.is_empty()
            && self.followers.is_empty()
            && self.batches.is_empty()
            && self.deferral.is_none()
    }

    fn get_statistics(&self) -> Statistics {
        self.statistics
    }
}
