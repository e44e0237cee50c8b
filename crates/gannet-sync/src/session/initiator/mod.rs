//! The connecting side of a session. It keeps one checkpoint per remote and repository.

mod backlog;
mod deferral;
mod deliveries;
mod exchange;
mod follower;
mod job;
mod staging;
mod summarizer;
mod updates;

use std::collections::{BTreeMap, HashMap, VecDeque};

use bytes::Bytes;
use exchange::Exchange;
use gannet_core::{
    Checkpoint, History, PeerKey, RepositoryId, RepositoryPrefix, Ticket, Write, WriteOutcome,
};
use job::{Job, Stop};
pub use summarizer::MIN_SUMMARIZED_COUNT;

use super::{
    Channel, ExchangeError, MAX_OPEN_EXCHANGE_COUNT, MAX_STAGED_BYTES, MAX_TIP_COUNT, Message,
    Session, SessionError, Statistics, StreamActivity,
    outbox::Outbox,
    receiver::{Batch, BatchQueue},
};
use crate::blocks::StreamBudget;

/// What an [`Initiator`] reports.
#[derive(Clone, Debug)]
pub enum InitiatorEvent {
    /// The remote durably holds every operation that this replica had when the exchange opened.
    Pushed(RepositoryId),
    /// The exchange starts again, at the cost of one round trip.
    Retried(RepositoryId, RetryReason),
    /// The sync of a repository ended, and its data and checkpoint are stored.
    Finished(RepositoryId, Result<ExchangeCounts, ExchangeError>),
    /// The remote has new operations. Only sent after [`Initiator::watch`].
    Changed(RepositoryId),
    /// The remote's update has made the two sides match, and its data and checkpoint are stored.
    Updated(RepositoryId),
}

/// How one repository is synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExchangeOptions {
    /// Pushes nothing, for a remote whose membership is not known yet. It leaves the checkpoint's cursors
    /// unchanged and does not establish that the two sides match.
    pub is_pull_only: bool,
    /// Ends with [`ExchangeError::Truncated`] instead of receiving more bytes of operation bodies than this.
    pub pull_limit_bytes: Option<usize>,
    /// Sends own segments only after the remote has had time to get them from another replica.
    pub defers_push: bool,
    /// Moves no operation, and ends once other connections have made the two sides match. It ends with
    /// [`ExchangeError::Truncated`] if that needs an ordinary exchange. An older remote never answers.
    pub is_follower: bool,
    /// Pushes other devices' segments without waiting for their authors, and at most this many bytes
    /// before the remote's tips arrive.
    pub leader_flight_bytes: Option<usize>,
    /// Succeeds without an exchange if the checkpoint covers every local operation.
    pub skips_if_covered: bool,
    /// Stores no ticket, which would make the remote count as a relay.
    pub ignores_ticket: bool,
    /// The blocks that follow the push.
    pub push_stream_budget: StreamBudget,
    /// The blocks that the remote may send without a request.
    pub pull_stream_budget: StreamBudget,
    /// Has a watched remote send later changes unasked, until the next exchange.
    pub wants_updates: bool,
}

/// Why an exchange starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryReason {
    /// The quota is reached, and the push may have a revocation that the responder lacks.
    QuotaExceeded,
    /// The remote no longer has the checkpoint's cursor: it was restored or wiped.
    CursorReset,
    /// A log is forked, or a predecessor is missing.
    Fork,
    /// The two sets differ although the exchange completed. An honest remote never causes this.
    DigestMismatch,
    /// The remote does not know this replica's grant, so it is proved.
    UnknownGrant,
    /// This replica is revoked, so it pushes only its own logs.
    Revoked,
}

/// The result of one repository's sync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExchangeCounts {
    /// Operations that were sent.
    pub operations_sent: u64,
    /// Operations that were new.
    pub operations_received: u64,
}

/// Syncs any number of repositories with one remote.
pub struct Initiator {
    local_key: PeerKey,
    remote_key: PeerKey,
    queued: VecDeque<Job>,
    /// Has a key for each repository that is queued or open. The value is the job that follows.
    active: HashMap<RepositoryId, Option<Job>>,
    exchanges: BTreeMap<Channel, Exchange>,
    followers: BTreeMap<Channel, follower::Follower>,
    last_channel: Channel,
    stream_messages: Vec<Bytes>,
    /// The options that replace those of a job when it is next opened.
    new_options: HashMap<RepositoryId, ExchangeOptions>,
    /// The operations that each follower lacked when it advanced, since that was last reported.
    follower_progress: Vec<(RepositoryId, u64)>,
    is_watching: bool,
    is_full_mirror: bool,
    /// The repositories for which updates were asked, each with the ticket of its checkpoint.
    subscriptions: HashMap<RepositoryPrefix, (RepositoryId, Option<Ticket>)>,
    updates: BTreeMap<Channel, updates::PendingUpdate>,
    summarizer: Option<summarizer::Summarizer>,
    /// Checkpoints to write, and the events that wait for them.
    unsaved: BTreeMap<RepositoryId, Checkpoint>,
    unsaved_events: Vec<InitiatorEvent>,
    /// For each batch in flight, the events that wait for it.
    batch_events: VecDeque<Vec<InitiatorEvent>>,
    outbox: Outbox,
    batches: BatchQueue,
    events: VecDeque<InitiatorEvent>,
    statistics: Statistics,
}

impl Initiator {
    /// Starts a session between this replica, which authenticates as `local_key`, and `remote_key`.
    pub fn new(local_key: PeerKey, remote_key: PeerKey) -> Self {
        Self {
            local_key,
            remote_key,
            queued: VecDeque::new(),
            active: HashMap::new(),
            exchanges: BTreeMap::new(),
            followers: BTreeMap::new(),
            last_channel: 0,
            stream_messages: Vec::new(),
            new_options: HashMap::new(),
            follower_progress: Vec::new(),
            is_watching: false,
            is_full_mirror: false,
            subscriptions: HashMap::new(),
            updates: BTreeMap::new(),
            summarizer: None,
            unsaved: BTreeMap::new(),
            unsaved_events: Vec::new(),
            batch_events: VecDeque::new(),
            outbox: Outbox::default(),
            batches: BatchQueue::default(),
            events: VecDeque::new(),
            statistics: Statistics::default(),
        }
    }

    /// Syncs `repository` in both directions, from its stored `checkpoint`.
    ///
    /// A later `Finished` event covers every operation that is stored now. Calls that find the
    /// repository still queued share one event.
    pub fn start(&mut self, repository: RepositoryId, checkpoint: Checkpoint) {
        self.start_with(repository, checkpoint, ExchangeOptions::default());
    }

    /// As [`Self::start`], with `options`.
    pub fn start_with(
        &mut self,
        repository: RepositoryId,
        checkpoint: Checkpoint,
        options: ExchangeOptions,
    ) {
        self.enqueue(Job::new(repository, checkpoint, options));
    }

    /// Asks for `Changed` events: for the repositories synced on this connection or, with `is_all` and
    /// the remote's permission, for every repository that it has or gains. Only the first call counts.
    pub fn watch(&mut self, is_all: bool) {
        if !std::mem::replace(&mut self.is_watching, true) {
            self.is_full_mirror = is_all;
            self.outbox.push(0, &Message::Watch { is_all });
        }
    }

    /// Gives the job of `repository` new `options`, and starts its exchange again if it is open.
    pub fn restart_exchange(&mut self, repository: RepositoryId, options: ExchangeOptions) {
        if self.is_active(&repository) {
            self.new_options.insert(repository, options);
        }
        let is_match = |job: &Job| job.repository == repository;
        let followers = self
            .followers
            .extract_if(.., |_, follower| is_match(&follower.job));
        let exchanges = self
            .exchanges
            .extract_if(.., |_, exchange| is_match(&exchange.job));
        let open = (followers.map(|(channel, follower)| (channel, follower.job)))
            .chain(exchanges.map(|(channel, exchange)| (channel, exchange.job)));
        for (channel, job) in open {
            self.outbox.push(channel, &Message::Cancel);
            self.queued.push_front(job);
        }
    }

    /// Has a long pull of `repository` end with [`ExchangeError::Truncated`], because new operations wait for the next exchange.
    /// Unlike a restart, it discards nothing that is in flight.
    pub fn truncate_pull(&mut self, repository: &RepositoryId) {
        let mut exchanges = self.exchanges.iter();
        if let Some((&channel, _)) = exchanges.find(|(_, open)| open.job.repository == *repository)
        {
            self.step_exchange(channel, |exchange, _, _| {
                exchange.should_truncate = true;
                Ok(())
            });
        }
    }

    /// Returns whether the remote is expected to make progress, whatever other connections do.
    pub fn awaits_remote(&self) -> bool {
        self.active.len() > self.followers.len() || !self.batches.is_empty()
    }

    /// Returns whether a `Finished` event for `repository` is still to be produced by an exchange.
    pub fn is_active(&self, repository: &RepositoryId) -> bool {
        self.active.contains_key(repository)
    }

    fn enqueue(&mut self, job: Job) {
        let Some(follower) = self.active.get_mut(&job.repository) else {
            self.active.insert(job.repository, None);
            return self.queued.push_back(job);
        };
        let waiting = self
            .queued
            .iter_mut()
            .find(|queued| queued.repository == job.repository)
            .or(follower.as_mut());
        match waiting {
            // The shared exchange must do at least what each of the two calls asked for.
            Some(Job { options, .. }) => {
                *options = ExchangeOptions {
                    is_pull_only: options.is_pull_only && job.options.is_pull_only,
                    pull_limit_bytes: options
                        .pull_limit_bytes
                        .zip(job.options.pull_limit_bytes)
                        .map(|(left, right)| left.max(right)),
                    ..job.options
                }
            }
            None => *follower = Some(job),
        }
    }

    fn open_exchanges(&mut self, history: &dyn History) {
        let mut tip_count: usize = self.exchanges.values().map(Exchange::count_tips).sum();
        while self.exchanges.len() + self.followers.len() < MAX_OPEN_EXCHANGE_COUNT
            && tip_count <= MAX_TIP_COUNT
            && !self.outbox.has_full_frame()
            && let Some(mut job) = self.queued.pop_front()
        {
            job.is_new = false;
            job.options = (self.new_options.remove(&job.repository)).unwrap_or(job.options);
            let is_covered =
                |totals: gannet_core::Totals| totals.cursor == job.checkpoint.local_cursor;
            if job.options.skips_if_covered
                && history.get_totals(&job.repository).is_ok_and(is_covered)
            {
                self.stop_job(job, Stop::Done);
                continue;
            }
            job.options.wants_updates &= self.is_watching;
            if job.options.wants_updates {
                let subscription = (job.repository, job.checkpoint.ticket);
                (self.subscriptions).insert(job.repository.get_prefix(), subscription);
            }
            self.last_channel += 1;
            if job.options.is_follower {
                self.open_follower(history, job);
                continue;
            }
            match Exchange::open(
                history,
                self.local_key,
                job.clone(),
                self.last_channel,
                &mut self.outbox,
            ) {
                Ok(exchange) => {
                    if job.options.wants_updates {
                        self.outbox.push(self.last_channel, &Message::Subscribe);
                    }
                    tip_count += exchange.count_tips();
                    self.exchanges.insert(self.last_channel, exchange);
                }
                Err(error) => self.finish_job(job, Err(error)),
            }
        }
    }

    /// Applies `step` to the exchange on `channel`, if it is still open, and ends it if the step says so.
    fn step_exchange(
        &mut self,
        channel: Channel,
        step: impl FnOnce(&mut Exchange, &mut Outbox, &mut Statistics) -> Result<(), Stop>,
    ) {
        let Some(exchange) = self.exchanges.get_mut(&channel) else {
            return;
        };
        let result = step(exchange, &mut self.outbox, &mut self.statistics);
        self.statistics.push.transferred_bytes +=
            std::mem::take(&mut exchange.backlog.acknowledged_bytes);
        let repository = exchange.job.repository;
        if std::mem::take(&mut exchange.is_push_report_due) {
            self.events.push_back(InitiatorEvent::Pushed(repository));
        }
        if result.is_ok() {
            exchange.send_truncate(channel, &mut self.outbox);
        }
        if std::mem::take(&mut exchange.has_concurrent_push) {
            // A neighbour pushes its repositories one after another.
            (self.exchanges.values_mut()).for_each(|other| other.deferral.handle_concurrent_push());
        }
        let Err(stop) = result else { return };
        let Some(mut exchange) = self.exchanges.remove(&channel) else {
            return;
        };
        exchange.sent_roots.start_stream(&mut self.outbox);
        if !exchange.is_closed_by_remote() {
            self.outbox.push(channel, &Message::Cancel);
        }
        self.stop_job(exchange.job, stop);
    }

    /// Queues `job` again, or finishes it.
    fn stop_job(&mut self, mut job: Job, stop: Stop) {
        let repository = job.repository;
        match job.escalate(stop) {
            Ok(Some(reason)) => {
                self.events
                    .push_back(InitiatorEvent::Retried(repository, reason));
                self.unsaved.extend(job.take_changed_checkpoint());
                self.queued.push_front(job);
            }
            Ok(None) => {
                let summary = job.summary;
                self.finish_job(job, Ok(summary));
            }
            Err(error) => self.finish_job(job, Err(error)),
        }
    }

    fn finish_job(&mut self, mut job: Job, result: Result<ExchangeCounts, ExchangeError>) {
        let event = InitiatorEvent::Finished(job.repository, result);
        if let Some((_, ticket)) = self.subscriptions.get_mut(&job.repository.get_prefix()) {
            *ticket = job.checkpoint.ticket;
        }
        self.new_options.remove(&job.repository);
        self.unsaved.extend(job.take_changed_checkpoint());
        if self.unsaved.contains_key(&job.repository) {
            self.unsaved_events.push(event);
        } else if let Some(events) = self.batch_events.back_mut() {
            events.push(event);
        } else {
            self.events.push_back(event);
        }
        if let Some(Some(follower)) = self.active.remove(&job.repository) {
            self.enqueue(Job::new(job.repository, job.checkpoint, follower.options));
        }
    }

    fn apply_received(
        &mut self,
        history: &dyn History,
        channels: impl IntoIterator<Item = Channel>,
    ) {
        for channel in channels {
            self.step_exchange(channel, |exchange, _, _| exchange.apply_received(history));
        }
    }
}

impl Session for Initiator {
    type Event = InitiatorEvent;

    fn handle_frame(&mut self, history: &dyn History, frame: Bytes) -> Result<(), SessionError> {
        for decoded in Message::decode_frame(frame) {
            match decoded? {
                (0, Message::Changed(repository)) if self.is_watching => {
                    self.report_change(repository)
                }
                (0, Message::Update(update)) if self.is_watching => self.handle_update(update)?,
                (0, Message::Blocks(message)) => self.stream_messages.push(message),
                (0, Message::Differences(differences)) => self.handle_differences(&differences)?,
                (channel, message) if channel == 0 || channel > self.last_channel => {
                    return Err(message.reject());
                }
                (channel, message) if self.followers.contains_key(&channel) => {
                    self.handle_follower_message(history, channel, message)?
                }
                // The remote may not have seen `Cancel` yet.
                (channel, _) if !self.exchanges.contains_key(&channel) => {}
                (channel, message) => {
                    let mut result = Ok(());
                    self.step_exchange(channel, |exchange, _, statistics| {
                        result = exchange.handle_message(message, statistics);
                        if result.is_ok() {
                            exchange.apply_received(history)
                        } else {
                            Ok(())
                        }
                    });
                    result?;
                }
            }
        }
        Ok(())
    }

    fn poll_frame(&mut self, history: &dyn History) -> Option<Bytes> {
        // Every `Open` goes first, so that all downloads start; then the shortest push.
        self.summarize_queued(history);
        self.open_exchanges(history);
        self.outbox.end_frame();
        let pushing = self
            .exchanges
            .iter()
            .filter(|(_, exchange)| exchange.is_pushing());
        let mut order: Vec<_> = pushing
            .map(|(&channel, exchange)| (exchange.count_remaining(), channel))
            .collect();
        order.sort_unstable();
        for &(_, channel) in &order {
            self.step_exchange(channel, |exchange, outbox, statistics| {
                exchange.send_segments(history, channel, outbox, statistics)
            });
        }
        if self.outbox.is_empty() && !order.is_empty() {
            let staged_bytes = self.exchanges.values().map(Exchange::count_staged_bytes);
            let mut budget_bytes = MAX_STAGED_BYTES.saturating_sub(staged_bytes.sum());
            for (_, channel) in order {
                self.step_exchange(channel, |exchange, outbox, statistics| {
                    exchange.stage_segments(history, channel, outbox, statistics, &mut budget_bytes)
                });
            }
        }
        self.outbox.take_frame()
    }

    fn poll_writes(&mut self, history: &dyn History) -> Vec<Write> {
        let mut flushed = Vec::new();
        for (&channel, exchange) in &mut self.exchanges {
            if exchange.receiver.get_queued_bytes() > 0 {
                flushed.push(channel);
            }
            self.unsaved.extend(exchange.job.take_changed_checkpoint());
        }
        for follower in self.followers.values_mut() {
            self.unsaved.extend(follower.job.take_changed_checkpoint());
        }
        let exchanges = self.exchanges.iter_mut();
        let receivers = exchanges.map(|(channel, exchange)| (*channel, &mut exchange.receiver));
        let updates =
            (self.updates.iter_mut()).map(|(channel, update)| (*channel, &mut update.receiver));
        let mut batch = Batch::from_receivers(history, updates.chain(receivers));
        self.apply_received(history, flushed);
        self.finish_updates(history);
        for (repository, checkpoint) in std::mem::take(&mut self.unsaved) {
            batch.push(
                0,
                Write::Checkpoint {
                    remote: self.remote_key,
                    repository,
                    checkpoint,
                },
                0,
            );
        }
        let writes = self.batches.submit(batch);
        if !writes.is_empty() {
            self.batch_events
                .push_back(std::mem::take(&mut self.unsaved_events));
        }
        writes
    }

    fn handle_written(&mut self, history: &dyn History, outcomes: Vec<WriteOutcome>) {
        self.events
            .extend(self.batch_events.pop_front().unwrap_or_default());
        for (channel, outcome) in self.batches.complete(outcomes) {
            self.statistics.operations_received += outcome.operation_count;
            if let Some(update) = self.updates.get_mut(&channel) {
                update.receiver.handle_outcome(history, &outcome);
            }
            self.step_exchange(channel, |exchange, _, _| {
                exchange.handle_outcome(history, outcome);
                exchange.apply_received(history)
            });
        }
    }

    fn take_stream_activity(&mut self) -> StreamActivity {
        StreamActivity {
            received: std::mem::take(&mut self.stream_messages),
            sent_roots: self.outbox.take_roots(),
        }
    }

    fn poll_event(&mut self) -> Option<InitiatorEvent> {
        self.events.pop_front()
    }

    fn get_buffered_bytes(&self) -> usize {
        self.batches.get_byte_count()
            + self
                .exchanges
                .values()
                .map(|exchange| exchange.receiver.get_queued_bytes())
                .sum::<usize>()
    }

    fn is_idle(&self) -> bool {
        self.active.is_empty() && self.unsaved.is_empty() && self.batches.is_empty()
    }

    fn get_statistics(&self) -> Statistics {
        let mut statistics = self.statistics;
        for exchange in self.exchanges.values() {
            statistics.push.remaining_bytes += exchange.count_unacknowledged_bytes();
            statistics.pull.remaining_bytes =
                (statistics.pull.remaining_bytes).saturating_add(exchange.expected_bytes);
        }
        statistics
    }
}
