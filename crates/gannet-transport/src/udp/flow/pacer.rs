//! A token bucket that spreads trains of packets at the congestion controller's rate.
//!
//! A train costs one wake-up and one system call, and its spacing on arrival measures the link.

use std::{ops::RangeInclusive, time::Duration};

use super::{PACKET_BYTES, congestion::RateController};

/// Beyond one train, the bucket holds this much time at the pacing rate, which covers a late timer.
const TIMER_SLACK_SECONDS: f64 = 0.002;
/// At a confirmed rate it also covers this long a wait for a CPU, as far as the burst fits a 32-packet queue.
const PREEMPTION_SLACK_SECONDS: f64 = 0.010;
const MAX_PREEMPTION_SLACK_BYTES: f64 = 16.0 * PACKET_BYTES;
/// A train holds the packets of this fraction of a round trip, within `TRAIN_PACKETS`.
const TRAIN_RTT_FRACTION: f64 = 1.0 / 16.0;
const TRAIN_PACKETS: RangeInclusive<f64> = 1.0..=16.0;
/// With more packets per round trip, they leave at least in pairs, which keep the capacity up to date.
const MIN_PAIRED_WINDOW_PACKETS: f64 = 4.8;
/// The shortest train, and the size of the bucket, until the link is measured.
const UNMEASURED_PACKETS: RangeInclusive<f64> = 4.0..=10.0;

pub(super) struct Pacer {
    token_bytes: f64,
    refill_time: Duration,
    /// Whether the last train used up the tokens, so that the next waits for enough of them.
    is_between_trains: bool,
}

impl Pacer {
    pub fn new() -> Self {
        Self {
            token_bytes: UNMEASURED_PACKETS.end() * PACKET_BYTES,
            refill_time: Duration::ZERO,
            is_between_trains: false,
        }
    }

    /// Adds the tokens earned until `now`.
    pub fn refill(&mut self, now: Duration, controller: &RateController) {
        let rate = controller.get_rate();
        let mut slack_bytes = rate * TIMER_SLACK_SECONDS;
        if controller.is_rate_confirmed() {
            slack_bytes =
                slack_bytes.max(MAX_PREEMPTION_SLACK_BYTES.min(rate * PREEMPTION_SLACK_SECONDS));
        }
        let mut limit = compute_train_bytes(controller) + slack_bytes;
        if !controller.has_capacity() {
            limit = limit.max(UNMEASURED_PACKETS.end() * PACKET_BYTES);
        }
        let earned = rate * now.saturating_sub(self.refill_time).as_secs_f64();
        self.token_bytes = (self.token_bytes + earned).min(limit);
        self.refill_time = self.refill_time.max(now);
    }

    /// Returns when the next packet may leave. It is the time of the last refill if it may leave now.
    pub fn get_send_time(&self, controller: &RateController) -> Duration {
        if !self.is_between_trains {
            return self.refill_time;
        }
        let missing_bytes = compute_train_bytes(controller) - PACKET_BYTES - self.token_bytes;
        let wait_us = (missing_bytes.max(0.0) / controller.get_rate() * 1e6).ceil();
        self.refill_time + Duration::from_micros(wait_us as u64)
    }

    pub fn consume(&mut self, byte_count: usize) {
        self.token_bytes -= byte_count as f64;
        self.is_between_trains = self.token_bytes < 0.0;
    }
}

fn compute_train_bytes(controller: &RateController) -> f64 {
    let rtt = controller.get_min_rtt().unwrap_or_default().as_secs_f64();
    let packet_count = controller.get_rate() * rtt * TRAIN_RTT_FRACTION / PACKET_BYTES;
    let min_count = match controller.has_capacity() {
        true if packet_count / TRAIN_RTT_FRACTION > MIN_PAIRED_WINDOW_PACKETS => 2.0,
        true => *TRAIN_PACKETS.start(),
        false => *UNMEASURED_PACKETS.start(),
    };
    packet_count.clamp(min_count, *TRAIN_PACKETS.end()) * PACKET_BYTES
}
