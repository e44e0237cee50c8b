//! A token bucket that spreads packets at the congestion controller's rate.

use std::time::Duration;

use super::{MAX_DATAGRAM_BYTES, congestion::RateController};

const PACKET_BYTES: f64 = MAX_DATAGRAM_BYTES as f64;
/// The bucket holds this much time at the pacing rate, which covers a late timer.
const MAX_BURST_SECONDS: f64 = 0.003;
/// Until the link is measured, packets leave in trains of this many, so that their spacing measures it.
const TRAIN_PACKETS: std::ops::Range<f64> = 4.0..10.0;

pub(super) struct Pacer {
    token_bytes: f64,
    refill_time: Duration,
    /// The tokens that the next packet waits for.
    threshold_bytes: f64,
}

impl Pacer {
    pub fn new() -> Self {
        Self {
            token_bytes: TRAIN_PACKETS.end * PACKET_BYTES,
            refill_time: Duration::ZERO,
            threshold_bytes: 0.0,
        }
    }

    /// Adds the tokens earned until `now`.
    pub fn refill(&mut self, now: Duration, controller: &RateController) {
        let rate = controller.get_rate();
        let min_burst_packets = if controller.has_capacity() {
            1.0
        } else {
            TRAIN_PACKETS.end
        };
        let limit = (rate * MAX_BURST_SECONDS).max(min_burst_packets * PACKET_BYTES);
        let earned = rate * now.saturating_sub(self.refill_time).as_secs_f64();
        self.token_bytes = (self.token_bytes + earned).min(limit);
        self.refill_time = now;
        if controller.has_capacity() {
            self.threshold_bytes = 0.0;
        }
    }

    /// Returns when the next packet may leave. It is the time of the last refill if it may leave now.
    pub fn get_send_time(&self, controller: &RateController) -> Duration {
        let missing_bytes = (self.threshold_bytes - self.token_bytes).max(0.0);
        let wait_us = (missing_bytes / controller.get_rate() * 1e6).ceil();
        self.refill_time + Duration::from_micros(wait_us as u64)
    }

    pub fn consume(&mut self, byte_count: usize, controller: &RateController) {
        self.token_bytes -= byte_count as f64;
        let is_train_over = self.token_bytes < 0.0 && !controller.has_capacity();
        self.threshold_bytes = if is_train_over {
            (TRAIN_PACKETS.start - 1.0) * PACKET_BYTES
        } else {
            0.0
        };
    }
}
