//! The responder's side of one repository's exchange.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use gannet_core::{
    Coverage, Cursor, History, Locator, LogId, PeerKey, Point, RepositoryId, RepositoryState,
    SegmentEncoder, StorageError, Ticket, WriteOutcome,
};

use super::{pulls::PullGate, staging::Staging};
use crate::session::access::is_peer_revoked;
use crate::session::{
    Channel, ExchangeError, MAX_TIP_COUNT, MAX_TIP_UPDATE_COUNT, Message, Open, Policy, Refusal,
    SessionError, Statistics,
    access::{MAX_REVOKED_PUSH_BYTES, PushBudget},
    frontier::{Comparison, TIP_PAGE_COUNT, decode_locators, encode_locators, send_tips},
    outbox::Outbox,
    receiver::Receiver,
    roots::RootRecorder,
    sender::Sender,
};

/// The most operations of other authors that an initiator without a cursor may push while a mirror supplies them.
const MAX_REFILL_OPERATION_COUNT: u64 = 256;

/// How an exchange ends.
pub(super) enum Stop {
    Done {
        repository: RepositoryId,
        cursor: Cursor,
        message: Box<Message>,
    },
    Truncated,
    Reset,
    Fork,
    Failed(ExchangeError),
}

impl Stop {
    pub(super) fn is_storage_error(&self) -> bool {
        matches!(self, Self::Failed(ExchangeError::Storage(_)))
    }
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Self {
        Self::Failed(ExchangeError::Refused(refusal))
    }
}

impl From<StorageError> for Stop {
    fn from(error: StorageError) -> Self {
        Self::Failed(error.into())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The initiator's tips are still arriving.
    ReceivingTips,
    /// They have arrived, and are not compared yet.
    Comparing,
    /// The snapshot of `Open` is being sent, skipping what is presumed held, while the push arrives.
    Streaming,
    /// The push is durable. The rest of the final snapshot is being sent.
    Finishing,
}

pub(super) struct Exchange {
    peer: PeerKey,
    /// Whether the initiator replicates without being a member.
    pub(super) is_mirror: bool,
    pub(super) open: Open,
    cursor: Cursor,
    ticket: Option<Ticket>,
    phase: Phase,
    stated_tips: Vec<Locator>,
    stated_logs: HashSet<LogId>,
    /// How many of the first `stated_tips` are known to be stored.
    held_tip_count: usize,
    presumed: Vec<Point>,
    has_ended: bool,
    is_ack_due: bool,
    /// Whether the repository has changed since its tips were last listed, and the updates sent.
    is_update_due: bool,
    update_count: u64,
    /// The position of the state that the latest `Tips` or `Ack` described.
    acknowledged_position: u64,
    pushed_bytes: usize,
    push_budget: Option<PushBudget>,
    /// Why the rest of the push is discarded.
    push_refusal: Option<Refusal>,
    encoder: SegmentEncoder,
    sender: Sender,
    /// The body bytes that were measured for `Pending` and are not sent yet.
    measured_bytes: u64,
    /// The body bytes that were measured and that the [`PullGate`] has not admitted.
    pub(super) deferred_bytes: u64,
    staging: Staging,
    pub(super) receiver: Receiver,
    pub(super) sent_roots: RootRecorder,
    /// Whether a segment exceeded what is left of `open.pull_limit_bytes`.
    is_truncated: bool,
    /// Whether the push is complete, and the final snapshot waits until this replica has caught up.
    pub(super) is_postponed: bool,
    pub(super) wants_updates: bool,
    /// Whether every pushed segment is refused.
    pub(super) is_storage_full: bool,
}

impl Exchange {
    pub(super) fn new(
        peer: PeerKey,
        mut open: Open,
        cursor: Cursor,
        state: Arc<RepositoryState>,
        ticket: Option<Ticket>,
        push_budget: Option<PushBudget>,
        streamed_position: u64,
    ) -> Self {
        open.grant_chain = Vec::new();
        Self {
            peer,
            is_mirror: false,
            cursor,
            ticket,
            phase: if open.has_tips {
                Phase::ReceivingTips
            } else {
                Phase::Comparing
            },
            stated_tips: Vec::new(),
            stated_logs: HashSet::new(),
            held_tip_count: 0,
            presumed: Vec::new(),
            has_ended: !open.has_tips,
            is_ack_due: false,
            is_update_due: false,
            update_count: 0,
            acknowledged_position: state.get_position(),
            pushed_bytes: 0,
            push_budget,
            push_refusal: None,
            encoder: SegmentEncoder::default(),
            receiver: Receiver::new(
                state.get_repository(),
                open.is_own_logs_only.then_some(peer),
            ),
            sent_roots: RootRecorder::new(state.get_repository(), open.stream_budget)
                .with_excluded_position(streamed_position),
            sender: Sender::new(state, Coverage::new(cursor.position)),
            measured_bytes: 0,
            deferred_bytes: 0,
            staging: Staging::default(),
            is_truncated: false,
            is_postponed: false,
            wants_updates: false,
            is_storage_full: false,
            open,
        }
    }

    pub(super) fn get_repository(&self) -> RepositoryId {
        self.sender.get_state().get_repository()
    }

    pub(super) fn awaits_push(&self) -> bool {
        !self.has_ended && self.phase != Phase::Finishing
    }

    pub(super) fn has_final_snapshot(&self) -> bool {
        self.phase == Phase::Finishing
    }

    pub(super) fn count_tips(&self) -> usize {
        self.stated_tips.len()
    }

    pub(super) fn count_staged_bytes(&self) -> usize {
        self.staging.get_byte_count()
    }

    pub(super) fn count_remaining(&self) -> u64 {
        self.sender.count_remaining()
    }

    pub(super) fn handle_message(
        &mut self,
        message: Message,
        statistics: &mut Statistics,
    ) -> Result<(), SessionError> {
        let is_pushing = self.phase != Phase::ReceivingTips && !self.has_ended;
        match message {
            Message::Tips { locators, is_last } if self.phase == Phase::ReceivingTips => {
                decode_locators(
                    locators,
                    is_last,
                    &mut self.receiver.decoder,
                    &mut self.stated_tips,
                )?;
                if is_last {
                    self.phase = Phase::Comparing;
                }
            }
            // Others completed the push, and the initiator has not seen `Pushed` yet.
            Message::Segment(_) | Message::Stage(_) | Message::Release { .. }
                if is_pushing && self.phase == Phase::Finishing =>
            {
                return Ok(());
            }
            Message::Segment(payload) if is_pushing => {
                if !self.accept_bytes(payload.len()) {
                    return Ok(());
                }
                let Some(incoming) = self.receiver.receive(payload) else {
                    return Ok(());
                };
                statistics.operations_delivered += incoming.segment.get_ids().len() as u64;
                self.receiver.enqueue(incoming);
            }
            Message::Stage(payload) if is_pushing && !self.open.is_own_logs_only => {
                if !self.accept_bytes(payload.len()) {
                    return Ok(());
                }
                let Some(incoming) = self.receiver.receive(payload) else {
                    return Ok(());
                };
                statistics.operations_delivered += incoming.segment.get_ids().len() as u64;
                self.staging.push(incoming);
            }
            Message::Release { index } if is_pushing => {
                while let Some(incoming) = self.staging.pop_through(index) {
                    self.receiver.enqueue(incoming);
                }
                return Ok(());
            }
            Message::Poll if is_pushing => {
                // It does not count as progress, so it cannot keep a stalled exchange open.
                self.is_ack_due = true;
                return Ok(());
            }
            Message::Truncate => {
                (self.open.pull_limit_bytes, self.deferred_bytes) = (Some(0), 0);
                return Ok(());
            }
            Message::End if is_pushing => self.has_ended = true,
            _ => return Err(message.reject()),
        }
        statistics.progress_count += 1;
        Ok(())
    }

    pub(super) fn handle_outcome(&mut self, history: &dyn History, outcome: &WriteOutcome) {
        self.receiver.handle_outcome(history, outcome);
        self.is_ack_due = true;
    }

    /// Records that the repository gained operations, perhaps some that the initiator is about to push.
    pub(super) fn notify_changed(&mut self) {
        self.is_update_due = true;
    }

    /// Moves through the phases, and queues every message other than segments and `Done`.
    pub(super) fn advance_phase(
        &mut self,
        history: &dyn History,
        policy: &dyn Policy,
        channel: Channel,
        outbox: &mut Outbox,
    ) -> Result<(), Stop> {
        if self.phase == Phase::Comparing {
            if self.cursor.position == 0
                && !self.open.is_pull_only
                && policy.is_catching_up(&self.get_repository())
                && self.count_missing_foreign_operations() > MAX_REFILL_OPERATION_COUNT
            {
                return Err(Refusal::CatchingUp.into());
            }
            self.compare_tips(history, channel, outbox)?;
        }
        if self.phase != Phase::Streaming {
            return Ok(());
        }
        // It is read before the state, which then has all that the mirror supplied.
        let is_catching_up = policy.is_catching_up(&self.get_repository());
        let state = history.get_state_or_empty(&self.get_repository())?;
        while let Some(incoming) = self.staging.pop_admissible(history, &state)? {
            self.receiver.enqueue(incoming);
        }
        let is_settled = self.receiver.is_settled();
        if matches!(is_settled, Ok(true))
            && self.push_refusal.is_none()
            && (self.has_ended || self.check_stated_tips(history, &state)?)
        {
            self.is_postponed = is_catching_up;
            if !is_catching_up {
                return self.take_final_snapshot(history, state, channel, outbox);
            }
        }
        if std::mem::take(&mut self.is_ack_due) {
            let mut tips = self.list_tips(&state, self.acknowledged_position);
            tips.truncate(TIP_PAGE_COUNT);
            outbox.push(
                channel,
                &Message::Ack {
                    locators: encode_locators(&tips, &mut self.encoder),
                },
            );
        }
        if std::mem::take(&mut self.is_update_due)
            && !self.has_ended
            && self.push_refusal.is_none()
            && self.update_count < MAX_TIP_UPDATE_COUNT
        {
            self.send_tip_update(&state, channel, outbox);
        }
        match is_settled {
            Ok(true) if self.open.is_own_logs_only || self.sender.count_remaining() == 0 => {
                self.check_push_refusal()
            }
            Ok(_) => Ok(()),
            Err(error) if error.is_missing_ancestor() => Err(Stop::Fork),
            Err(error) => Err(Stop::Failed(error)),
        }
    }

    /// Queues segments until the outbox has a frame. Ends the exchange after the last one.
    pub(super) fn send_segments(
        &mut self,
        history: &dyn History,
        channel: Channel,
        gate: &mut PullGate,
        outbox: &mut Outbox,
        statistics: &mut Statistics,
    ) -> Result<(), Stop> {
        if self.open.is_own_logs_only || !matches!(self.phase, Phase::Streaming | Phase::Finishing)
        {
            return Ok(());
        }
        if gate.can_admit(self.deferred_bytes) {
            self.deferred_bytes = 0;
        }
        while !outbox.has_full_frame() && !self.is_truncated && self.deferred_bytes == 0 {
            let Some(entry) = self.sender.peek(history)? else {
                break;
            };
            let limit_bytes = self.open.pull_limit_bytes.unwrap_or(usize::MAX);
            if entry.body_length as usize > limit_bytes {
                // Until the final snapshot, the push may still prove that the initiator holds it.
                self.is_truncated = self.phase == Phase::Finishing;
                break;
            }
            if self.measured_bytes == 0 {
                let byte_count = (self.sender.measure_remaining(history)?).min(limit_bytes as u64);
                if !gate.can_admit(byte_count) {
                    self.deferred_bytes = byte_count;
                    break;
                }
                gate.record_admission(byte_count);
                if byte_count >= crate::session::MIN_ANNOUNCED_BYTES {
                    outbox.push(channel, &Message::Pending { byte_count });
                    outbox.end_frame();
                }
                self.measured_bytes = byte_count;
            }
            let outgoing =
                self.sender
                    .take_within(history, entry, &mut self.encoder, limit_bytes)?;
            self.measured_bytes = (self.measured_bytes).saturating_sub(outgoing.body_length as u64);
            if let Some(limit_bytes) = &mut self.open.pull_limit_bytes {
                *limit_bytes -= outgoing.body_length;
            }
            self.sent_roots.record_segment(&outgoing, outbox);
            statistics.operations_sent += outgoing.operation_count;
            outbox.push(channel, &Message::Segment(outgoing.payload));
        }
        if !outbox.has_full_frame() || self.sender.count_remaining() == 0 {
            self.sent_roots.start_stream(outbox);
            self.check_push_refusal()?;
        }
        if self.is_truncated {
            return Err(Stop::Truncated);
        }
        if self.phase == Phase::Streaming || self.sender.count_remaining() > 0 {
            return Ok(());
        }
        let totals = self.sender.get_state().get_totals();
        let message = Message::Done {
            cursor: (totals.cursor != self.cursor).then_some(totals.cursor),
            digest: totals.checksum.compute_digest(),
            ticket: self.ticket,
        };
        Err(Stop::Done {
            repository: self.get_repository(),
            cursor: totals.cursor,
            message: message.into(),
        })
    }

    fn compare_tips(
        &mut self,
        history: &dyn History,
        channel: Channel,
        outbox: &mut Outbox,
    ) -> Result<(), Stop> {
        let state = Arc::clone(self.sender.get_state());
        let comparison = Comparison::new(history, &state, &self.stated_tips)?;
        if comparison.has_fork && !self.open.is_proof_required {
            return Err(Stop::Fork);
        }
        comparison.extend_coverage(
            &state,
            self.open.is_proof_required,
            self.sender.get_coverage_mut(),
        );
        for tip in &self.stated_tips {
            self.encoder.remember(*tip);
            self.stated_logs.insert(tip.log);
        }
        // After `End` the initiator has no use for tips. Without them it sends only its first flight.
        if !self.has_ended
            && (comparison.proven.len() == self.stated_tips.len() || self.accept_bytes(0))
        {
            let mut tips = self.list_tips(&state, 0);
            if self.open.is_proof_required {
                tips.extend(
                    comparison
                        .proven
                        .iter()
                        .map(|(locator, _)| *locator)
                        .filter(|locator| self.can_disclose(&state, &locator.log)),
                );
            }
            tips.truncate(MAX_TIP_COUNT);
            send_tips(&tips, &mut self.encoder, channel, outbox);
        }
        if !self.open.is_proof_required {
            self.presumed = comparison.presumed;
        }
        self.phase = Phase::Streaming;
        Ok(())
    }

    /// Returns how far the stated tips are ahead of the snapshot, in logs that are not known to be the initiator's.
    fn count_missing_foreign_operations(&self) -> u64 {
        let state = self.sender.get_state();
        let tips = state.get_branches().iter().map(|branch| branch.tip);
        let held: HashMap<_, _> = tips.map(|tip| (tip.log, tip.sequence + 1)).collect();
        (self.stated_tips.iter())
            .filter(|tip| state.get_log_author(&tip.log) != Some(self.peer))
            .map(|tip| {
                let held_count = held.get(&tip.log).copied().unwrap_or(0);
                tip.sequence.saturating_add(1).saturating_sub(held_count)
            })
            .fold(0, u64::saturating_add)
    }

    /// Tells the initiator of stated logs that other devices have pushed, so that it need not poll for them.
    fn send_tip_update(&mut self, state: &RepositoryState, channel: Channel, outbox: &mut Outbox) {
        let position = self.acknowledged_position;
        let mut tips = self.list_tips(state, position);
        if tips
            .iter()
            .all(|tip| state.get_log_author(&tip.log) == Some(self.peer))
        {
            // The next `Ack` reports these.
            self.acknowledged_position = position;
            return;
        }
        tips.truncate(TIP_PAGE_COUNT);
        send_tips(&tips, &mut self.encoder, channel, outbox);
        self.update_count += 1;
    }

    /// Returns whether `state` has every stated tip, so that the push is complete without `End`.
    fn check_stated_tips(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
    ) -> Result<bool, StorageError> {
        while let Some(tip) = self.stated_tips.get(self.held_tip_count) {
            if state.locate(history, tip)?.is_none() {
                return Ok(false);
            }
            self.held_tip_count += 1;
        }
        Ok(true)
    }

    /// Makes `state` the snapshot that `Done` describes. It is past the push, and no later write postpones it.
    fn take_final_snapshot(
        &mut self,
        history: &dyn History,
        state: Arc<RepositoryState>,
        channel: Channel,
        outbox: &mut Outbox,
    ) -> Result<(), Stop> {
        let comparison = Comparison::new(history, &state, &self.stated_tips)?;
        if !self.open.is_pull_only {
            let mut proven = Coverage::default();
            comparison.extend_coverage(&state, true, &mut proven);
            let holds_stated_tips = comparison.proven.len() == self.stated_tips.len();
            let is_presumption_confirmed = self
                .presumed
                .iter()
                .all(|point| proven.get_limit(point.branch) > point.sequence);
            if !holds_stated_tips || !is_presumption_confirmed {
                return Err(Stop::Fork);
            }
            if self.open.has_tips {
                outbox.push(channel, &Message::Pushed);
            }
        }
        if self.open.is_own_logs_only || is_peer_revoked(&state, &self.peer, self.is_mirror) {
            return Err(Refusal::Revoked.into());
        }
        comparison.extend_coverage(&state, true, self.sender.get_coverage_mut());
        self.sender.extend(state);
        self.phase = Phase::Finishing;
        // The push may have proved that the initiator holds more.
        self.deferred_bytes = 0;
        Ok(())
    }

    /// Returns the tips of the stated logs that changed after `position`.
    fn list_tips(&mut self, state: &RepositoryState, position: u64) -> Vec<Locator> {
        self.acknowledged_position = state.get_position();
        let changed = state
            .get_branches()
            .iter()
            .filter(|branch| branch.last_position > position);
        changed
            .map(|branch| branch.tip)
            .filter(|tip| self.stated_logs.contains(&tip.log) && self.can_disclose(state, &tip.log))
            .collect()
    }

    fn can_disclose(&self, state: &RepositoryState, log: &LogId) -> bool {
        !self.open.is_own_logs_only || state.get_log_author(log) == Some(self.peer)
    }

    /// Counts a segment of `byte_count` bytes against the bounds on the push, and returns whether it is accepted.
    fn accept_bytes(&mut self, byte_count: usize) -> bool {
        self.pushed_bytes += byte_count;
        let is_exhausted = |budget: &PushBudget| budget.fetch_sub(byte_count as i64, Relaxed) <= 0;
        let is_over_quota =
            self.push_refusal.is_none() && self.push_budget.as_ref().is_some_and(is_exhausted);
        if self.is_storage_full {
            self.push_refusal = Some(Refusal::Unavailable);
        } else if self.open.is_own_logs_only
            && (is_over_quota || self.pushed_bytes > MAX_REVOKED_PUSH_BYTES)
        {
            self.push_refusal = Some(Refusal::Revoked);
        } else if is_over_quota {
            self.push_refusal = Some(Refusal::QuotaExceeded);
        }
        self.push_refusal.is_none()
    }

    /// Ends a refused push once its accepted segments are stored and acknowledged.
    fn check_push_refusal(&self) -> Result<(), Stop> {
        match (self.push_refusal, self.receiver.is_settled()) {
            (Some(refusal), Ok(true)) if !self.is_ack_due => Err(refusal.into()),
            _ => Ok(()),
        }
    }
}
