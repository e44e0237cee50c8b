//! How much of an upload remains. Only the receiver knows what has left the buffers of a thin link, and which
//! offered blocks it already has, so it reports both while an upload lasts.

use std::{mem, time::Duration};

use super::Link;
use crate::blocks::{Flow, message::Message, scheduler::Scheduler};

const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// A smaller upload is never paused: it is somebody's current work, and unrelated sites may share its address.
const MAX_UNPAUSED_BYTES: u64 = 256 * 1024;
/// Within those bounds, the interval is the upload's duration so far divided by this.
const REPORT_INTERVAL_DIVISOR: u32 = 2;
/// With less to come nothing is reported, so a small edit costs no further bytes.
const MIN_REPORTED_BYTES: u64 = 16 * 1024;

/// The sender's view of its unanswered offers.
#[derive(Default)]
pub struct SentBalance {
    undelivered_bytes: u64,
    delivered_bytes: u64,
    reported_at: Duration,
}

/// The receiver's view of the offers that it has not answered.
#[derive(Default)]
pub struct ReceivedBalance {
    expected_bytes: u64,
    unreported_bytes: u64,
    started_at: Duration,
    reported_at: Duration,
    /// Whether the first requests were compared with the offers.
    is_compared: bool,
    /// When block bytes last arrived.
    pub arrived_at: Duration,
}

impl SentBalance {
    pub fn count_message(&mut self, message: &Message) {
        self.undelivered_bytes = self
            .undelivered_bytes
            .saturating_add(sum_offered_bytes(message));
    }

    /// Leaves at most `outstanding_bytes` undelivered. No `Arrival` reports the end of an answered offer.
    fn apply_receipts(&mut self, outstanding_bytes: u64, sent_bytes: u64) {
        let answered_bytes = self.undelivered_bytes.saturating_sub(outstanding_bytes);
        self.undelivered_bytes -= answered_bytes;
        self.delivered_bytes += answered_bytes.min(sent_bytes.saturating_sub(self.delivered_bytes));
    }
}

impl ReceivedBalance {
    pub fn count_message(&mut self, message: &Message, now: Duration) {
        self.expected_bytes = self
            .expected_bytes
            .saturating_add(sum_offered_bytes(message));
        if let Message::Data { piece, .. } | Message::StreamData { piece } = message {
            self.expected_bytes = self.expected_bytes.saturating_sub(piece.len() as u64);
            self.unreported_bytes += piece.len() as u64;
            self.arrived_at = now;
        }
    }
}

impl Link {
    /// Returns whether more than [`MAX_UNPAUSED_BYTES`] of the peer's offers have yet to arrive.
    pub(super) fn is_receiving_bulk(&self) -> bool {
        self.received_balance.expected_bytes > MAX_UNPAUSED_BYTES
    }

    /// Clears the balance of each direction in which every offer is answered.
    pub fn settle_balances(&mut self, scheduler: &Scheduler) {
        let now = scheduler.now;
        if !self.offerer.has_outstanding() && !self.has_open_stream() {
            self.sent_balance.apply_receipts(0, self.server.sent_bytes);
        }
        if !self.has_unanswered_offers() && !scheduler.is_receiving_offer(self.id) {
            self.received_balance = ReceivedBalance {
                expected_bytes: 0,
                unreported_bytes: 0,
                started_at: now,
                reported_at: now,
                is_compared: false,
                ..self.received_balance
            };
        }
    }

    pub(super) fn handle_arrival(&mut self, arrived_bytes: u64, skipped_bytes: u64, now: Duration) {
        let ((_, outstanding_bytes), balance) =
            (self.offerer.sum_offered_bytes(), &mut self.sent_balance);
        let arrived_bytes = arrived_bytes.min(balance.undelivered_bytes);
        balance.undelivered_bytes =
            (balance.undelivered_bytes - arrived_bytes).saturating_sub(skipped_bytes);
        balance.delivered_bytes = balance.delivered_bytes.saturating_add(arrived_bytes);
        balance.apply_receipts(outstanding_bytes, self.server.sent_bytes);
        balance.reported_at = now;
    }

    /// Returns an `Arrival` message if one is due, or if the first requests leave out much, as after a cut.
    pub fn poll_arrival(&mut self, scheduler: &Scheduler) -> Option<Message> {
        let balance = &mut self.received_balance;
        let interval = ((balance.reported_at - balance.started_at) / REPORT_INTERVAL_DIVISOR)
            .clamp(MIN_REPORT_INTERVAL, MAX_REPORT_INTERVAL);
        let is_due = balance.arrived_at >= balance.reported_at + interval;
        if balance.expected_bytes <= MIN_REPORTED_BYTES || (balance.is_compared && !is_due) {
            return None;
        }
        // A running job may have offers that the scheduler does not know yet.
        let missing_bytes = (self.running_job_count == 0)
            .then(|| scheduler.sum_missing_offered_bytes(self.id))
            .flatten();
        balance.is_compared |= missing_bytes.is_some();
        let skipped_bytes =
            (balance.expected_bytes).saturating_sub(missing_bytes.unwrap_or(u64::MAX));
        if !is_due && skipped_bytes <= MIN_REPORTED_BYTES {
            return None;
        }
        balance.reported_at = scheduler.now;
        balance.expected_bytes -= skipped_bytes;
        Some(Message::Arrival {
            arrived_bytes: mem::take(&mut balance.unreported_bytes),
            skipped_bytes,
        })
    }

    /// Adds this link's upload to `flow`.
    pub fn add_upload(&self, flow: &mut Flow, now: Duration) {
        let ((queued_bytes, outstanding_bytes), balance) =
            (self.offerer.sum_offered_bytes(), &self.sent_balance);
        let planned_bytes = self.streams.messages.iter().map(sum_offered_bytes);
        let queued_bytes = planned_bytes.fold(queued_bytes, u64::saturating_add);
        // An upload has not ended before its receipt.
        let unconfirmed_bytes = balance.undelivered_bytes.max(outstanding_bytes.min(1));
        flow.transferred_bytes = flow
            .transferred_bytes
            .saturating_add(balance.delivered_bytes);
        flow.remaining_bytes = flow
            .remaining_bytes
            .saturating_add(queued_bytes)
            .saturating_add(unconfirmed_bytes);
        flow.age = flow.age.min(now - balance.reported_at);
    }
}

fn sum_offered_bytes(message: &Message) -> u64 {
    let sum_bytes = |roots: &[(_, u64)], payload_bytes| {
        let sizes = roots.iter().map(|(_, bytes)| *bytes);
        sizes.fold(payload_bytes, u64::saturating_add)
    };
    match message {
        Message::Offer { roots, .. } => sum_bytes(roots, 0),
        Message::Stream(header) if header.is_offer => {
            sum_bytes(&header.listed, header.payload_bytes as u64)
        }
        _ => 0,
    }
}
