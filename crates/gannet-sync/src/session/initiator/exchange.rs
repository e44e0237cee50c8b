//! The initiator's side of one repository's exchange.

use std::{collections::HashSet, sync::Arc};

use gannet_core::{
    BranchIndex, Checkpoint, Coverage, History, Locator, PeerKey, Point, SegmentEncoder,
    WriteOutcome,
};

use super::{
    deferral::{Decision, Deferral},
    deliveries::Deliveries,
    job::{Job, Stop},
    staging::Staging,
};
use crate::blocks::StreamBudget;
use crate::session::{
    Channel, ExchangeError, MAX_TIP_COUNT, MAX_TIP_UPDATE_COUNT, Message, SessionError, Statistics,
    frontier::{Comparison, decode_locators, list_samples, send_tips},
    outbox::Outbox,
    receiver::Receiver,
    roots::RootRecorder,
    sender::{Outgoing, Sender},
};

/// The most bytes pushed before the responder's tips arrive.
const FIRST_FLIGHT_BYTES: usize = 256 * 1024;
/// The same without a cursor, when the responder may well hold them already.
const FIRST_CONTACT_FLIGHT_BYTES: usize = 8 * 1024;

pub(super) struct Exchange {
    pub(super) job: Job,
    pub(super) receiver: Receiver,
    pub(super) is_push_report_due: bool,
    pub(super) sent_roots: RootRecorder,
    local_key: PeerKey,
    /// The responder held everything up to this local position before the exchange.
    base_position: u64,
    stated_tips: Vec<Locator>,
    /// The tips, without the samples that follow them in `stated_tips`.
    branch_count: usize,
    encoder: SegmentEncoder,
    sender: Sender,
    pub(super) backlog: super::backlog::Backlog,
    /// The bytes that `Pending` has announced and that have not arrived.
    pub(super) expected_bytes: u64,
    /// Whether operations wait for the next exchange, and whether `Truncate` was sent for them.
    pub(super) should_truncate: bool,
    has_sent_truncate: bool,
    first_flight_budget: usize,
    /// The last operation of each segment of the first flight.
    first_flight: Vec<Point>,
    sent_segment_count: u64,
    ack_count: u64,
    tip_update_count: u64,
    pub(super) deferral: Deferral,
    /// Whether the responder has gained operations from another device since the initiator last asked.
    pub(super) has_concurrent_push: bool,
    /// Whether the checkpoint makes it likely that the responder lacks the own segments.
    can_stage: bool,
    staging: Staging,
    has_ended: bool,
    is_pushed: bool,
    /// Received locators that are not compared yet.
    remote_tips: Vec<Locator>,
    tips_phase: TipsPhase,
    deliveries: Deliveries,
    /// The responder's last message, which waits for the segments before it to be stored.
    closing_message: Option<Message>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TipsPhase {
    Awaited,
    Received,
    Compared,
}

impl Exchange {
    /// Takes a snapshot, and queues `Open` and the tips of the logs that changed since the checkpoint.
    pub(super) fn open(
        history: &dyn History,
        local_key: PeerKey,
        mut job: Job,
        channel: Channel,
        outbox: &mut Outbox,
    ) -> Result<Self, ExchangeError> {
        let state = job.take_snapshot(history)?;
        let base = if job.is_own_logs_only {
            &Checkpoint::default()
        } else {
            &job.checkpoint
        };
        let base_position = base.local_cursor.position;
        let is_stated = |index: BranchIndex| {
            !job.is_own_logs_only || state.get_branch_author(index) == Some(local_key)
        };
        let changed: Vec<_> = state
            .iter_branches()
            .filter(|(index, branch)| branch.last_position > base_position && is_stated(*index))
            .collect();
        if changed.len() > MAX_TIP_COUNT {
            return Err(ExchangeError::TooManyTips {
                actual: changed.len(),
                limit: MAX_TIP_COUNT,
            });
        }
        let mut stated_tips: Vec<_> = changed.iter().map(|(_, branch)| branch.tip).collect();
        if job.is_proof_required {
            for (index, _) in &changed {
                stated_tips.extend(list_samples(history, &state, *index)?);
            }
            stated_tips.truncate(MAX_TIP_COUNT);
        }

        let has_cursor = base.remote_cursor.position > 0;
        let open = job.build_open(history, &state, local_key, !stated_tips.is_empty())?;
        let awaits_tips =
            job.is_proof_required || job.options.defers_push || job.checkpoint.is_over_quota;
        let mut exchange = Self {
            receiver: Receiver::new(job.repository, None),
            is_push_report_due: false,
            should_truncate: false,
            has_sent_truncate: false,
            sent_roots: RootRecorder::new(
                job.repository,
                // A stream leaves before the responder can refuse it, so a refused initiator sends no second one.
                match job.has_grant_chain {
                    true => StreamBudget::default(),
                    false => StreamBudget {
                        byte_count: FIRST_FLIGHT_BYTES
                            .min(job.options.push_stream_budget.byte_count),
                        ..job.options.push_stream_budget
                    },
                },
            )
            .with_excluded_position(job.refill_position),
            local_key,
            base_position,
            branch_count: changed.len(),
            encoder: SegmentEncoder::default(),
            sender: Sender::new(Arc::clone(&state), base.get_held(history, &state)?),
            first_flight_budget: match (awaits_tips, has_cursor) {
                (true, _) => 0,
                (false, true) => job
                    .options
                    .leader_flight_bytes
                    .unwrap_or(FIRST_FLIGHT_BYTES),
                (false, false) => FIRST_CONTACT_FLIGHT_BYTES
                    .min(job.options.leader_flight_bytes.unwrap_or(usize::MAX)),
            },
            backlog: Default::default(),
            expected_bytes: 0,
            first_flight: Vec::new(),
            sent_segment_count: 0,
            ack_count: 0,
            tip_update_count: 0,
            deferral: Deferral::new(job.options.defers_push),
            has_concurrent_push: false,
            can_stage: has_cursor && !awaits_tips && job.options.leader_flight_bytes.is_none(),
            staging: Staging::default(),
            has_ended: stated_tips.is_empty() || job.options.is_pull_only,
            is_pushed: false,
            remote_tips: Vec::new(),
            tips_phase: TipsPhase::Awaited,
            deliveries: Deliveries::default(),
            closing_message: None,
            stated_tips,
            job,
        };
        outbox.push(channel, &Message::Open(Box::new(open)));
        if !exchange.stated_tips.is_empty() {
            send_tips(
                &exchange.stated_tips,
                &mut exchange.encoder,
                channel,
                outbox,
            );
            exchange
                .stated_tips
                .iter()
                .for_each(|tip| exchange.receiver.decoder.remember(*tip));
            if exchange.has_ended {
                outbox.push(channel, &Message::End);
            }
        }
        Ok(exchange)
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

    pub(super) fn count_unacknowledged_bytes(&self) -> u64 {
        if self.is_pushed {
            self.backlog.later_bytes
        } else {
            self.backlog.get_byte_count()
        }
    }

    pub(super) fn is_pushing(&self) -> bool {
        !self.has_ended && !self.is_closed_by_remote()
    }

    pub(super) fn is_closed_by_remote(&self) -> bool {
        self.closing_message.is_some()
    }

    /// Takes one message. Call [`Exchange::apply_received`] next.
    pub(super) fn handle_message(
        &mut self,
        message: Message,
        statistics: &mut Statistics,
    ) -> Result<(), SessionError> {
        match message {
            _ if self.is_closed_by_remote() => return Err(message.reject()),
            // Their dictionary references could now name other operations. The exchange is about to end.
            Message::Tips { .. } | Message::Ack { .. } if self.receiver.has_failed() => {
                return Ok(());
            }
            Message::Tips { locators, is_last } if self.tips_phase == TipsPhase::Awaited => {
                decode_locators(
                    locators,
                    is_last,
                    &mut self.receiver.decoder,
                    &mut self.remote_tips,
                )?;
                if is_last {
                    self.tips_phase = TipsPhase::Received;
                }
            }
            Message::Tips {
                locators,
                is_last: true,
            } if self.tip_update_count < MAX_TIP_UPDATE_COUNT => {
                self.tip_update_count += 1;
                decode_locators(
                    locators,
                    true,
                    &mut self.receiver.decoder,
                    &mut self.remote_tips,
                )?;
            }
            Message::Ack { locators }
                if self.ack_count < self.sent_segment_count + self.deferral.get_poll_count() =>
            {
                self.ack_count += 1;
                self.deferral.handle_ack();
                decode_locators(
                    locators,
                    true,
                    &mut self.receiver.decoder,
                    &mut self.remote_tips,
                )?;
                self.tips_phase = TipsPhase::Compared;
            }
            Message::Pending { byte_count } => {
                // It does not count as progress, so it cannot keep a stalled exchange open.
                self.expected_bytes = byte_count;
                return Ok(());
            }
            Message::Segment(payload) => {
                self.expected_bytes = self.expected_bytes.saturating_sub(payload.len() as u64);
                statistics.pull.transferred_bytes += payload.len() as u64;
                let Some(incoming) = self.receiver.receive(payload) else {
                    return Ok(());
                };
                statistics.operations_delivered += incoming.segment.get_ids().len() as u64;
                self.deliveries.record_delivery(&incoming.segment);
                self.receiver.enqueue(incoming);
            }
            Message::Pushed if !self.is_pushed && !self.job.options.is_pull_only => {
                self.has_ended = true;
                self.report_push();
                self.job.checkpoint.acknowledged = self.stated_tips[..self.branch_count].to_vec();
            }
            Message::Done { .. } if self.has_ended && !self.job.is_own_logs_only => {
                self.closing_message = Some(message)
            }
            Message::Truncated
                if self.has_sent_truncate
                    || (self.has_ended && self.job.options.pull_limit_bytes.is_some()) =>
            {
                self.closing_message = Some(message)
            }
            Message::Reset | Message::Fork | Message::Refused(_) => {
                self.closing_message = Some(message)
            }
            _ => return Err(message.reject()),
        }
        statistics.progress_count += 1;
        Ok(())
    }

    /// Queues `Truncate` once only a pull that `Pending` has announced delays the next exchange.
    pub(super) fn send_truncate(&mut self, channel: Channel, outbox: &mut Outbox) {
        let is_due = self.should_truncate && self.has_ended && self.expected_bytes > 0;
        if is_due && !std::mem::replace(&mut self.has_sent_truncate, true) {
            outbox.push(channel, &Message::Truncate);
        }
    }

    pub(super) fn handle_outcome(&mut self, history: &dyn History, outcome: WriteOutcome) {
        self.receiver.handle_outcome(history, &outcome);
        self.job.summary.operations_received += outcome.operation_count;
        self.deliveries.record_positions(outcome.positions);
    }

    /// Compares the received tips. Once every received segment is durable, returns the `Stop` of the
    /// responder's closing message, and for a matching `Done` moves the checkpoint.
    pub(super) fn apply_received(&mut self, history: &dyn History) -> Result<(), Stop> {
        if self.tips_phase == TipsPhase::Received
            || (self.tips_phase == TipsPhase::Compared && !self.remote_tips.is_empty())
        {
            self.compare_tips(history)?;
        }
        match (self.receiver.is_settled(), self.closing_message.clone()) {
            (Err(error), _) if error.is_missing_ancestor() => Err(Stop::Fork(Some(error))),
            (Err(error), _) => Err(Stop::Failed(error)),
            (
                Ok(true),
                Some(Message::Done {
                    cursor,
                    digest,
                    ticket,
                }),
            ) => {
                if self.job.options.is_pull_only {
                    return Err(Stop::Done);
                }
                let (checksum, local_cursor) = self
                    .deliveries
                    .summarize(history, self.sender.get_state())?;
                if checksum.compute_digest() != digest {
                    return Err(Stop::DigestMismatch);
                }
                self.report_push();
                self.job.complete_checkpoint(cursor, local_cursor, ticket);
                self.job.checkpoint.acknowledged = self.deliveries.list_uncovered_tips(
                    history,
                    self.sender.get_state(),
                    local_cursor,
                )?;
                Err(Stop::Done)
            }
            (Ok(true), Some(Message::Truncated)) => {
                self.report_push();
                Err(Stop::Failed(ExchangeError::Truncated))
            }
            (Ok(true), Some(Message::Reset)) => Err(Stop::Reset),
            (Ok(true), Some(Message::Fork)) => Err(Stop::Fork(None)),
            (Ok(true), Some(Message::Refused(refusal))) => {
                Err(Stop::Failed(ExchangeError::Refused(refusal)))
            }
            _ => Ok(()),
        }
    }

    /// Queues segments until the outbox has a frame or the push must wait, and `End` after the last one.
    pub(super) fn send_segments(
        &mut self,
        history: &dyn History,
        channel: Channel,
        outbox: &mut Outbox,
        statistics: &mut Statistics,
    ) -> Result<(), Stop> {
        let has_tips = self.tips_phase == TipsPhase::Compared;
        while !outbox.has_full_frame() && (has_tips || self.first_flight_budget > 0) {
            let Some(entry) = self.sender.peek(history)? else {
                self.has_ended = true;
                outbox.push(channel, &Message::End);
                break;
            };
            if let Some((index, last_point)) = self.staging.find_segment(&entry) {
                self.sender.skip_through(last_point);
                outbox.push(channel, &Message::Release { index });
                continue;
            }
            // Devices that share a link hold each other's segments. By the time the first flight is
            // acknowledged, their authors have usually pushed them, and `Ack` says so.
            let is_own =
                self.sender.get_state().get_branch_author(entry.branch) == Some(self.local_key);
            let is_foreign = self.job.options.defers_push
                || !(is_own || self.job.options.leader_flight_bytes.is_some());
            if is_foreign && !(has_tips && (self.first_flight.is_empty() || self.ack_count > 0)) {
                break;
            }
            if is_foreign {
                match self.deferral.decide(self.sender.count_remaining()) {
                    Decision::Send => {}
                    Decision::Wait => break,
                    Decision::Poll => {
                        outbox.push(channel, &Message::Poll);
                        break;
                    }
                }
            }
            // Joining could include a staged segment, and so deliver it twice.
            let outgoing = if !is_foreign && self.staging.has_segment_after(entry.position) {
                self.sender
                    .take_within(history, entry, &mut self.encoder, 0)?
            } else {
                self.sender.take(history, entry, &mut self.encoder)?
            };
            if !has_tips {
                self.first_flight_budget = self
                    .first_flight_budget
                    .saturating_sub(outgoing.body_length);
                self.first_flight.push(outgoing.last_point);
                if self.first_flight_budget == 0 && self.base_position > 0 {
                    // `record_sent` deducts `outgoing`.
                    self.backlog.unsent_bytes =
                        self.sender.measure_remaining(history)? + outgoing.body_length as u64;
                }
            }
            self.record_sent(&outgoing, outbox, statistics);
            outbox.push(channel, &Message::Segment(outgoing.payload));
        }
        // The responder verifies a staged segment, and takes its blocks, only once it can store it.
        if self.has_ended || (!outbox.has_full_frame() && self.count_staged_bytes() == 0) {
            self.sent_roots.start_stream(outbox);
        }
        Ok(())
    }

    /// Stages own segments of a push that must wait, and subtracts their size from `budget_bytes`.
    pub(super) fn stage_segments(
        &mut self,
        history: &dyn History,
        channel: Channel,
        outbox: &mut Outbox,
        statistics: &mut Statistics,
        budget_bytes: &mut usize,
    ) -> Result<(), Stop> {
        while self.can_stage
            && let Some(outgoing) = self.staging.take_segment(
                history,
                &self.sender,
                self.local_key,
                *budget_bytes,
                &mut self.encoder,
            )?
        {
            *budget_bytes = budget_bytes.saturating_sub(outgoing.payload.len());
            self.record_sent(&outgoing, outbox, statistics);
            outbox.push(channel, &Message::Stage(outgoing.payload));
        }
        Ok(())
    }

    /// Applies `Tips` or an `Ack` to what is left to push and to what counts as held.
    fn compare_tips(&mut self, history: &dyn History) -> Result<(), Stop> {
        let state = Arc::clone(self.sender.get_state());
        let comparison = Comparison::new(history, &state, &std::mem::take(&mut self.remote_tips))?;
        let is_first = self.tips_phase == TipsPhase::Received;
        if is_first {
            self.tips_phase = TipsPhase::Compared;
            // `Tips` overrides earlier acknowledgements, which a restored responder may have lost.
            self.job.checkpoint.acknowledged.clear();
            self.restart_sender();
            if comparison.has_fork && !self.job.is_proof_required {
                return Err(Stop::Fork(None));
            }
        } else {
            let coverage = self.sender.get_coverage_mut();
            let is_unsent =
                |(_, point): &(Locator, Point)| coverage.get_limit(point.branch) <= point.sequence;
            self.has_concurrent_push |=
                !comparison.presumed.is_empty() || comparison.proven.iter().any(is_unsent);
        }
        comparison.extend_coverage(
            &state,
            self.job.is_proof_required,
            self.sender.get_coverage_mut(),
        );
        self.backlog.record_proven(&comparison.proven);
        if !self.has_ended && (is_first || self.backlog.unsent_bytes == 0) {
            self.backlog.unsent_bytes = self.sender.measure_remaining(history)?;
        }
        self.backlog
            .measure_later_commits(history, &state, self.local_key)?;
        let acknowledged = &mut self.job.checkpoint.acknowledged;
        let logs: HashSet<_> = comparison
            .proven
            .iter()
            .map(|(locator, _)| locator.log)
            .collect();
        acknowledged.retain(|locator| !logs.contains(&locator.log));
        acknowledged.extend(comparison.proven.iter().map(|(locator, _)| *locator));
        Ok(())
    }

    /// Restarts the push at `base_position`, without earlier acknowledgements. It skips `first_flight`,
    /// and other authors' logs if `is_own_logs_only`.
    fn restart_sender(&mut self) {
        let state = Arc::clone(self.sender.get_state());
        self.sender = Sender::new(state, Coverage::new(self.base_position));
        if self.job.is_own_logs_only {
            self.sender.skip_other_authors(self.local_key);
        }
        for &point in &self.first_flight {
            self.sender.skip_through(point);
        }
    }

    fn record_sent(
        &mut self,
        outgoing: &Outgoing,
        outbox: &mut Outbox,
        statistics: &mut Statistics,
    ) {
        self.sent_segment_count += 1;
        self.backlog.record_sent(outgoing);
        self.sent_roots.record_segment(outgoing, outbox);
        self.job.summary.operations_sent += outgoing.operation_count;
        statistics.operations_sent += outgoing.operation_count;
    }

    fn report_push(&mut self) {
        self.backlog.record_pushed();
        self.is_push_report_due =
            !std::mem::replace(&mut self.is_pushed, true) && !self.job.is_own_logs_only;
    }
}
