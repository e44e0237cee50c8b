//! How long a connection's path may take, from what the connection has measured.
//!
//! A fixed timeout ends connections whose packets only wait in a queue. Their retries then fill
//! that queue with copies, and the link carries nothing useful. See `journal/narrow-links.md`.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::throughput::Throughput;

/// The most that measurements add to a timeout.
pub const MAX_DELAY_ALLOWANCE: Duration = Duration::from_secs(20 * 60);
/// A packet may wait behind this many bytes of others, which a flow cannot see before it is answered.
pub(crate) const MAX_QUEUE_BYTES: f64 = 256_000.0;
/// A timeout is at least this many times the longest recent silence that ended.
const SILENCE_FACTOR: u32 = 3;
/// A silence is recent for this many times its own length.
const SILENCE_MEMORY_FACTOR: u32 = 10;
/// The remembered loss covers about the first number of packets, and counts at least the second.
const LOSS_MEMORY_PACKETS: u64 = 2000;
const MIN_LOSS_PACKETS: u64 = 40;

/// A handle to one connection's measurements. Clones share them and outlive the connection.
#[derive(Clone, Debug, Default)]
pub struct PathTiming(Arc<Mutex<State>>);

/// What a protocol adds to the timeouts of its connection.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Allowance {
    /// How long queues and retransmissions may delay a packet.
    pub delay: Duration,
    /// How long the peer may additionally be silent although the path works.
    pub silence: Duration,
    /// The interval of the protocol's own keepalives, if it sends any.
    pub keepalive_interval: Option<Duration>,
    /// The measured bytes per second toward the peer, or 0.
    pub outgoing_capacity: u64,
    /// The measured bytes per second from the peer, or 0.
    pub incoming_capacity: u64,
    /// What has arrived at the peer, and from it. Only a client measures them.
    pub throughputs: [Throughput; 2],
    /// Whether other connections are known to send over the link.
    pub is_link_shared: bool,
    pub loss_counts: LossCounts,
    /// Whether the path drops large packets, if the connection has shown it.
    pub has_mtu_black_hole: Option<bool>,
    /// When the answer that a client waits for is overdue, if it waits for one.
    pub answer_deadline: Option<std::time::Instant>,
    pub round_trip: Duration,
}

/// Received packets, and the gaps between their numbers. A gap counts once, so an overflow or an outage adds little.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LossCounts {
    pub(crate) packet_count: u32,
    pub(crate) gap_count: u32,
}

impl LossCounts {
    /// Returns the sum, scaled down to [`LOSS_MEMORY_PACKETS`].
    pub(crate) fn add_counts(self, other: Self) -> Self {
        let packet_count = u64::from(self.packet_count) + u64::from(other.packet_count);
        let gap_count = u64::from(self.gap_count) + u64::from(other.gap_count);
        let divisor = packet_count.max(LOSS_MEMORY_PACKETS);
        // Rounding down lets old gaps fade on a link that has become clean.
        let scale = |count: u64| (count * LOSS_MEMORY_PACKETS / divisor) as u32;
        Self {
            packet_count: scale(packet_count),
            gap_count: scale(gap_count),
        }
    }

    /// Returns the percentage of lost packets, without the first gap, which may be chance.
    pub(crate) fn compute_percent(self) -> u8 {
        let gap_count = u64::from(self.gap_count.saturating_sub(1));
        (100 * gap_count / u64::from(self.packet_count).max(MIN_LOSS_PACKETS)).min(100) as u8
    }
}

#[derive(Debug, Default)]
struct State {
    /// `None` until the handshake has completed.
    allowance: Option<Allowance>,
    /// The longest recent silence, and when it is forgotten.
    silence: Option<(Duration, Instant)>,
}

impl PathTiming {
    pub(crate) fn new(allowance: Allowance) -> Self {
        let timing = Self::default();
        timing.set_allowance(allowance);
        timing
    }

    /// Returns `idle_timeout` extended by the path's delay, or `None` during the handshake, which has its own timeout.
    pub fn get_progress_timeout(&self, idle_timeout: Duration) -> Option<Duration> {
        let state = self.0.lock();
        let delay = state.allowance?.delay.min(MAX_DELAY_ALLOWANCE);
        let minimum = (SILENCE_FACTOR * state.get_recent_silence()).min(MAX_DELAY_ALLOWANCE);
        Some(idle_timeout.saturating_add(delay).max(minimum))
    }

    /// Returns the bytes per second that the timeouts allow for in the slower direction, or `None` during the handshake.
    pub fn get_min_rate(&self) -> Option<u64> {
        let delay = self.get_allowance()?.delay.max(Duration::from_secs(1));
        Some((MAX_QUEUE_BYTES / delay.as_secs_f64()) as u64)
    }

    /// Returns the time without a received byte after which the peer counts as unreachable.
    pub fn get_silence_timeout(&self, idle_timeout: Duration) -> Option<Duration> {
        let silence = self.0.lock().allowance?.silence;
        Some(
            self.get_progress_timeout(idle_timeout)?
                .saturating_add(silence),
        )
    }

    /// Returns since when no random loss explains that a UDP server has not answered.
    pub fn get_overdue_time(&self) -> Option<std::time::Instant> {
        (self.get_allowance()?.answer_deadline)
            .filter(|deadline| *deadline <= std::time::Instant::now())
    }

    /// Returns the smoothed round trip of a UDP connection, or zero.
    pub fn get_round_trip(&self) -> Duration {
        self.get_allowance().unwrap_or_default().round_trip
    }

    /// Returns the link's measured bytes per second toward the peer and from it. Each is 0 if it is unknown.
    /// Both are on a shared link, where this connection's part of them is unknown.
    pub fn get_capacities(&self) -> [u64; 2] {
        let allowance = self
            .get_allowance()
            .filter(|allowance| !allowance.is_link_shared);
        allowance.map_or([0; 2], |allowance| {
            [allowance.outgoing_capacity, allowance.incoming_capacity]
        })
    }

    /// Returns whether the protocol sends keepalives, so that its user need not.
    pub fn has_keepalives(&self) -> bool {
        (self.0.lock().allowance).is_some_and(|allowance| allowance.keepalive_interval.is_some())
    }

    /// Records that bytes arrived after a silence of `duration`, which a retransmission timer may repeat.
    pub fn record_silence(&self, duration: Duration) {
        let mut state = self.0.lock();
        let is_measured = state
            .allowance
            .is_none_or(|allowance| allowance.keepalive_interval.is_some());
        if !is_measured && duration > state.get_recent_silence() {
            state.silence = Some((duration, Instant::now() + SILENCE_MEMORY_FACTOR * duration));
        }
    }

    pub(crate) fn get_allowance(&self) -> Option<Allowance> {
        self.0.lock().allowance
    }

    pub(crate) fn set_allowance(&self, allowance: Allowance) {
        self.0.lock().allowance = Some(allowance);
    }
}

impl State {
    fn get_recent_silence(&self) -> Duration {
        let silence = self.silence.filter(|(_, expiry)| Instant::now() < *expiry);
        silence.map_or(Duration::ZERO, |(duration, _)| duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_grows_with_the_allowance_and_with_a_recent_silence() {
        let seconds = Duration::from_secs;
        let timing = PathTiming::default();
        assert_eq!(timing.get_silence_timeout(seconds(20)), None);
        timing.set_allowance(Allowance {
            delay: seconds(3),
            silence: seconds(100),
            ..Allowance::default()
        });
        assert_eq!(timing.get_progress_timeout(seconds(20)), Some(seconds(23)));
        assert_eq!(timing.get_silence_timeout(seconds(20)), Some(seconds(123)));
        timing.record_silence(seconds(15));
        assert_eq!(timing.get_progress_timeout(seconds(20)), Some(seconds(45)));
        tokio::time::advance(seconds(150)).await;
        assert_eq!(timing.get_progress_timeout(seconds(20)), Some(seconds(23)));
    }
}
