//! When a quiet client pings, and how long either side waits for its peer.

use std::{ops::RangeInclusive, time::Duration};

use super::{
    Flow, IDLE_TIMEOUT, Role,
    frame::{Body, Frame},
};
use crate::timing::{Allowance, MAX_DELAY_ALLOWANCE, MAX_QUEUE_BYTES};

/// The first ping after stream data, which finds a server that restarted before it answered.
const FIRST_KEEPALIVE_DELAY: Duration = Duration::from_secs(1);
/// Each later ping waits this many times the quiet time so far, up to the steady interval.
const KEEPALIVE_GROWTH_FACTOR: u32 = 3;
/// The steady interval. RFC 8085 sets the minimum, and the maximum costs 0.44 MB a day over IPv6.
const KEEPALIVE_INTERVAL: RangeInclusive<Duration> =
    Duration::from_secs(15)..=Duration::from_secs(35);
/// It starts below the 30 s after which many NATs forget a binding, and grows by a step per ping.
/// The step is small, so that the interval passes a NAT's timeout again only about once an hour.
const INITIAL_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(29);
const KEEPALIVE_STEP: Duration = Duration::from_millis(30);
/// Pings and their answers leave room for this many bytes of each flow on the link, so they take about 5% of it.
const BYTES_PER_PING: f64 = 2500.0;
/// So many pings fit the delay allowance, so that a few lost ones end no connection.
const PINGS_PER_ALLOWANCE: u32 = 8;
const ALLOWED_ROUND_TRIP_COUNT: u32 = 4;
const FIRST_ANSWER_ROUND_TRIP_COUNT: u32 = 64;
/// One acknowledgement with the handshake response is smaller than this, and two are larger.
const FIRST_ANSWER_BYTES: u64 = 160;

pub(super) struct State {
    keepalive_interval: Duration,
    /// The longest queue that the peer, a neighbour or the first flight has made plausible.
    queue_allowance: Duration,
}

impl Default for State {
    fn default() -> Self {
        Self {
            keepalive_interval: INITIAL_KEEPALIVE_INTERVAL,
            queue_allowance: Duration::ZERO,
        }
    }
}

impl Flow {
    /// Returns what this flow's path and keepalives add to the timeouts of its user.
    pub fn get_allowance(&self) -> Allowance {
        Allowance {
            delay: self.get_delay_allowance(),
            silence: match (self.role, self.get_wait_start()) {
                (Role::Client, Some(start)) => start.saturating_sub(self.last_arrival_time),
                (Role::Client, None) => self.get_keepalive_delay(),
                (Role::Server, _) => *KEEPALIVE_INTERVAL.end(),
            },
            keepalive_interval: Some(self.liveness.keepalive_interval),
            answer_deadline: None,
            round_trip: (self.sent_packets.get_round_trip())
                .map_or(Duration::ZERO, |rtt| rtt.smoothed),
            outgoing_capacity: self.outgoing_capacity,
            throughputs: self.throughputs,
            is_link_shared: self.controller.is_link_shared(),
            loss_counts: self.received_packets.get_loss_counts(),
            has_mtu_black_hole: self.sent_packets.mtu.has_black_hole(),
            incoming_capacity: self.received_packets.estimate_capacity(),
        }
    }

    /// Returns when `timeout`, extended by the path's delay, has passed without a packet.
    pub fn get_silence_deadline(&self, timeout: Duration) -> Duration {
        self.last_arrival_time + timeout + self.get_delay_allowance()
    }

    /// A client that has not been answered has no such deadline, because its caller has one.
    pub(super) fn get_idle_deadline(&self) -> Option<Duration> {
        (!self.is_unanswered()).then(|| self.get_silence_deadline(IDLE_TIMEOUT))
    }

    pub(super) fn is_unanswered(&self) -> bool {
        self.role == Role::Client && self.received_packets.get_total_bytes() == 0
    }

    /// Returns the time from the last packet to the next ping of a quiet client.
    pub(super) fn get_keepalive_delay(&self) -> Duration {
        let quiet_time = self
            .last_arrival_time
            .saturating_sub(self.get_last_stream_time());
        let (interval, minimum) = (
            self.liveness.keepalive_interval,
            self.get_max_ping_interval(),
        );
        let delay = (KEEPALIVE_GROWTH_FACTOR * quiet_time)
            .max(minimum)
            .clamp(FIRST_KEEPALIVE_DELAY, interval);
        // A server with data to deliver probes by itself.
        if self.has_peer_backlog {
            delay.max(minimum)
        } else {
            delay
        }
    }

    pub(super) fn get_min_ping_interval(&self) -> Duration {
        // The answers cross the other direction, which may be the narrower one.
        let answer_interval =
            self.compute_transmission_time(BYTES_PER_PING * self.uploader_count.max(1) as f64);
        self.estimate_shared_transmission_time(BYTES_PER_PING)
            .max(answer_interval)
            .min(self.get_max_ping_interval())
    }

    /// Returns the time in which this flow's direction of the link sends `byte_count` for each flow that shares it.
    pub(super) fn estimate_shared_transmission_time(&self, byte_count: f64) -> Duration {
        let total_bytes = byte_count * self.controller.get_sharer_count();
        let seconds = match (self.outgoing_capacity, self.sent_packets.get_round_trip()) {
            // The allowance is generous and may be a neighbour's, so it counts only as far as this flow has waited.
            (0, round_trip) => {
                (self.get_queue_allowance().as_secs_f64() * total_bytes / MAX_QUEUE_BYTES).min(
                    round_trip
                        .map_or(self.last_arrival_time, |rtt| 2 * rtt.latest)
                        .as_secs_f64(),
                )
            }
            (capacity, _) => total_bytes / capacity as f64,
        };
        // A remembered capacity may be too high, so it only lengthens the estimate.
        let remembered =
            (self.resumption.as_ref()).map(|link| link.compute_transmission_time(total_bytes));
        let seconds = seconds.max(remembered.unwrap_or_default().as_secs_f64());
        convert_to_delay(seconds)
    }

    /// Returns the longest wait for a packet before a ping, unless the round trip needs more.
    pub(super) fn get_max_ping_interval(&self) -> Duration {
        self.get_delay_allowance() / PINGS_PER_ALLOWANCE
    }

    /// Adapts the interval to a packet that arrives at `time`. If the answer to a keepalive reports
    /// undelivered data or is a reset, a NAT or firewall may have forgotten the connection.
    pub fn adapt_keepalive(&mut self, time: Duration, is_mapping_lost: bool) {
        let interval = self.liveness.keepalive_interval;
        if time >= self.last_arrival_time + interval {
            self.set_keepalive_interval(match is_mapping_lost {
                true => interval * 2 / 3,
                false => interval + KEEPALIVE_STEP,
            });
        }
    }

    pub(super) fn set_keepalive_interval(&mut self, interval: Duration) {
        self.liveness.keepalive_interval =
            interval.clamp(*KEEPALIVE_INTERVAL.start(), *KEEPALIVE_INTERVAL.end());
    }

    /// Returns the time that the slower direction takes for `byte_count`, or zero if neither is measured.
    pub(super) fn compute_transmission_time(&self, byte_count: f64) -> Duration {
        let incoming = self.received_packets.estimate_capacity();
        let capacities = [self.outgoing_capacity, incoming].into_iter();
        let capacity = capacities.filter(|&capacity| capacity > 0).min();
        convert_to_delay(capacity.map_or(0.0, |capacity| byte_count / capacity as f64))
    }

    /// Takes an allowance from elsewhere, since a flow whose first packets were dropped has measured nothing.
    pub fn raise_queue_allowance(&mut self, allowance: Duration) {
        self.liveness.queue_allowance = self
            .liveness
            .queue_allowance
            .max(allowance)
            .min(MAX_DELAY_ALLOWANCE);
    }

    /// Returns how long the longest plausible queue on the path takes.
    pub fn get_queue_allowance(&self) -> Duration {
        self.measure_queue_allowance()
            .max(self.liveness.queue_allowance)
    }

    /// Returns the same from this flow's own measurement of the capacity, or zero.
    pub fn measure_queue_allowance(&self) -> Duration {
        self.compute_transmission_time(MAX_QUEUE_BYTES)
    }

    /// A short first flight has no back-to-back packets, but its repair symbol follows within 2 ms.
    /// That spacing is too rough for a rate, and good enough for a timeout.
    pub(super) fn measure_first_flight(&mut self, frame: &Frame, size: usize, time: Duration) {
        if !self.is_address_validated
            && self.received_packets.estimate_capacity() == 0
            && matches!(frame.body, Body::Repair { .. })
        {
            let spacing = time.saturating_sub(self.last_arrival_time);
            self.raise_queue_allowance(spacing.mul_f64(MAX_QUEUE_BYTES / size.max(1) as f64));
        }
    }

    pub(super) fn get_delay_allowance(&self) -> Duration {
        let round_trip = self.sent_packets.get_round_trip();
        let round_trip = round_trip.map_or(Duration::ZERO, |rtt| rtt.smoothed.max(rtt.latest));
        // A client's first round trip may have been the transmission time of one packet, with a long queue behind it.
        let is_first_answer = self.role == Role::Client
            && self.received_packets.get_total_bytes() < FIRST_ANSWER_BYTES;
        let round_trip_count = if is_first_answer {
            FIRST_ANSWER_ROUND_TRIP_COUNT
        } else {
            ALLOWED_ROUND_TRIP_COUNT
        };
        (round_trip_count * round_trip)
            .max(self.get_queue_allowance())
            .min(MAX_DELAY_ALLOWANCE)
    }
}

/// Returns `seconds`, up to [`MAX_DELAY_ALLOWANCE`]. `Duration::from_secs_f64` rounds exactly, which is too slow for every packet.
fn convert_to_delay(seconds: f64) -> Duration {
    Duration::from_nanos((seconds.min(MAX_DELAY_ALLOWANCE.as_secs_f64()) * 1e9) as u64)
}
