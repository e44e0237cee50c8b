//! Measures for how long a flow has waited for its path without a result.

use std::time::Duration;

use super::{Flow, Role, TYPICAL_QUEUE_BYTES};
use crate::timing::MAX_QUEUE_BYTES;

/// A wait of this time plus [`STALL_ROUND_TRIP_COUNT`] round trips is not explained by random loss.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(1500);
const STALL_ROUND_TRIP_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct State {
    wait_start: Option<Duration>,
    /// The stream bytes delivered in both directions, as of the last packet.
    delivered_bytes: u64,
}

impl State {
    /// Records that a packet that elicits an acknowledgement left at `now`.
    pub fn record_transmission(&mut self, now: Duration) {
        self.wait_start.get_or_insert(now);
    }
}

impl Flow {
    /// Returns since when no packet has been answered, or outstanding stream data has not advanced.
    pub fn get_wait_start(&self) -> Option<Duration> {
        self.stall.wait_start
    }

    /// Returns for how long the flow has waited without any packet.
    pub fn get_unanswered_time(&self, now: Duration) -> Duration {
        let start = self
            .stall
            .wait_start
            .unwrap_or(now)
            .max(self.last_arrival_time);
        now.saturating_sub(start)
    }

    /// Returns the wait after which the flow counts as stalled.
    pub fn get_stall_timeout(&self) -> Duration {
        let round_trip = self.sent_packets.get_round_trip();
        // A flow whose first packets were dropped has only the measurement of its neighbours.
        let allowance = match self.measure_queue_allowance() {
            Duration::ZERO if self.controller.is_link_shared() => self.get_queue_allowance(),
            allowance => allowance,
        };
        MIN_STALL_TIMEOUT.max(allowance.mul_f64(TYPICAL_QUEUE_BYTES / MAX_QUEUE_BYTES))
            + STALL_ROUND_TRIP_COUNT * round_trip.map_or(Duration::ZERO, |rtt| rtt.smoothed)
    }

    /// Returns when a client that waits has had no packet for a round trip plus two thirds of the rest of [`Flow::get_stall_timeout`].
    pub fn get_answer_deadline(&self) -> Option<Duration> {
        let start = self
            .stall
            .wait_start
            .filter(|_| self.role == Role::Client)?;
        let round_trip = self.sent_packets.get_round_trip()?.smoothed;
        let margin = self.get_stall_timeout() - STALL_ROUND_TRIP_COUNT * round_trip;
        Some(start.max(self.last_arrival_time) + round_trip + margin * 2 / 3)
    }

    /// Returns whether the flow has waited without any packet for over half of [`Flow::get_stall_timeout`].
    pub(super) fn is_half_stalled(&self, now: Duration) -> bool {
        let time = self.get_unanswered_time(now);
        time > MIN_STALL_TIMEOUT / 2 && time > self.get_stall_timeout() / 2
    }

    /// Updates the wait after a packet that arrived at `time`.
    pub(super) fn update_wait(&mut self, time: Duration) {
        let acknowledged_offset = self.send_buffer.get_acknowledged_offset();
        let delivered_bytes = self.count_delivered_bytes();
        // With unread bytes, the peer may be waiting for the window and not for the path.
        let has_outstanding_data = self.send_buffer.get_sent_offset() > acknowledged_offset
            || (self.has_peer_backlog && self.count_readable_bytes() == 0);
        let state = &mut self.stall;
        let wait_start = state
            .wait_start
            .filter(|_| delivered_bytes == state.delivered_bytes);
        state.wait_start = has_outstanding_data.then_some(wait_start.unwrap_or(time));
        state.delivered_bytes = delivered_bytes;
    }
}
