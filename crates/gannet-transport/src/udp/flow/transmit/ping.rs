//! When a flow pings its peer.

use std::time::Duration;

use super::{Flow, MIN_IN_FLIGHT_BYTES, Role};
use crate::udp::flow::sent_packets::RoundTrip;

/// A client that has written nothing for this long opens the connection with a ping.
const OPENING_PING_DELAY: Duration = Duration::from_millis(20);
/// The wait for an acknowledgement before the round trip is known. It doubles with each probe.
const INITIAL_PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// The time that a handshake may take beyond the round trip of a probe.
const HANDSHAKE_ALLOWANCE: Duration = Duration::from_millis(20);
/// After so many unanswered pings, a client leaves it to the smaller probes of its dialer.
const EARLY_PING_COUNT: u32 = 2;
/// The wait before a ping is repeated with no data outstanding: the first timeout of RFC 8085.
/// Repeating it after one round trip would multiply the idle clients' load on a server that is slow.
const MIN_KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// Backing off stops here, so that a link that returns is noticed soon.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The unanswered probes after which the rate is forgotten.
const PROBES_BEFORE_RESTART: u32 = 5;
/// With data outstanding, each wait is this much longer, so the end of a short outage is noticed within a quarter of its length.
const DATA_BACKOFF_FACTOR: f64 = 1.25;

impl Flow {
    /// Times the pings of an unanswered client for a link on which it expects `share` bytes per second and `round_trip`.
    pub(in crate::udp::flow) fn expect_share(&mut self, share: u64, round_trip: Option<Duration>) {
        let flight_time = Duration::from_secs(MIN_IN_FLIGHT_BYTES as u64)
            .checked_div(share.min(u32::MAX.into()) as u32);
        let timeout = round_trip.map_or(INITIAL_PROBE_TIMEOUT, |time| {
            time * 9 / 8 + HANDSHAKE_ALLOWANCE
        });
        self.transmission.first_ping_delay = Some(
            timeout
                .max(flight_time.unwrap_or_default())
                .min(MAX_PROBE_INTERVAL),
        );
    }

    /// Makes a ping due now.
    pub fn request_probe(&mut self) {
        self.transmission.is_probe_requested = true;
    }

    pub(super) fn record_probe(&mut self, now: Duration) {
        let state = &mut self.transmission;
        state.progress_time = now;
        state.is_probe_requested = false;
        if self.sent_packets.get_oldest_send_time().is_some() {
            state.probe_count += 1;
            self.controller.record_timeout();
        }
        if state.probe_count == PROBES_BEFORE_RESTART {
            self.controller.restart();
            self.resumption = None;
        }
    }

    /// Returns when to send a ping, whose acknowledgement reveals losses, the window, or a lost peer.
    pub(super) fn get_probe_deadline(&self) -> Option<Duration> {
        let state = &self.transmission;
        if state.is_probe_requested {
            return Some(Duration::ZERO);
        }
        if self.role == Role::Client && state.last_send_time.is_none() {
            return Some(OPENING_PING_DELAY);
        }
        let mut last_send_time = state.last_send_time.unwrap_or_default();
        if !self.is_address_validated {
            // While a first flight is still arriving, the client's acknowledgements are queued behind it.
            last_send_time = last_send_time.max(self.last_stream_arrival_time);
        }
        // With no data outstanding, any packet is answer enough. Otherwise pings would follow pings for ever.
        let needs_answer = self.sent_packets.get_oldest_send_time().is_some()
            && (!self.is_delivered()
                || self.is_finished()
                || self.last_arrival_time <= last_send_time);
        if needs_answer
            || (!self.is_delivered() && self.is_address_validated)
            || state.is_confirmation_due
        {
            let interval = self.get_probe_interval();
            // A full queue may drop every paced packet and still have room for a ping.
            let silence_deadline = self.last_arrival_time.max(state.progress_time)
                + interval
                    .max(MAX_PROBE_INTERVAL)
                    .max(self.get_max_ping_interval());
            let wait_start = self.get_wait_start().unwrap_or(last_send_time);
            let ack_deadline = (last_send_time + interval)
                .max(state.progress_time + self.get_max_ack_gap().min(interval));
            return Some(ack_deadline.min(silence_deadline.max(wait_start + interval)));
        }
        let interval = self.get_keepalive_delay();
        (self.role == Role::Client).then_some(self.last_arrival_time.max(last_send_time) + interval)
    }

    /// Returns how long after one acknowledgement the next is due, for a packet that is older than a round trip.
    pub(super) fn get_max_ack_gap(&self) -> Duration {
        let Some(rtt) = self.sent_packets.get_round_trip() else {
            return Duration::MAX;
        };
        let gap = 4 * rtt.variation + 2 * self.get_max_ack_delay();
        gap.max(self.get_min_ping_interval())
    }

    /// Returns the time after which a packet's acknowledgement is overdue, if a round trip is measured or remembered.
    pub(super) fn get_ack_timeout(&self) -> Option<Duration> {
        let compute_timeout = |rtt: RoundTrip| {
            rtt.smoothed.max(rtt.latest) + 4 * rtt.variation + 2 * self.get_max_ack_delay()
        };
        (self.sent_packets.get_round_trip().map(compute_timeout))
            .or(self.transmission.first_ping_delay)
    }

    fn get_probe_interval(&self) -> Duration {
        let state = &self.transmission;
        let backoff_factor = 1 << state.probe_count.min(8);
        let Some(rtt) = self.sent_packets.get_round_trip() else {
            let (interval, minimum) = (
                state.first_ping_delay.unwrap_or(INITIAL_PROBE_TIMEOUT) * backoff_factor,
                self.get_min_ping_interval(),
            );
            return match self.is_unanswered() {
                // These pings carry the handshake, and nothing is known about the queue that they join.
                true if state.probe_count >= EARLY_PING_COUNT => interval * 2 * backoff_factor,
                true => interval,
                false => interval.clamp(
                    minimum,
                    minimum
                        .max(MAX_PROBE_INTERVAL)
                        .max(self.get_max_ping_interval()),
                ),
            };
        };
        if state.is_confirmation_due {
            // One early ping confirms the handshake, and shows whether the first flight's end was dropped.
            return INITIAL_PROBE_TIMEOUT.min(rtt.smoothed + 2 * self.get_max_ack_delay());
        }
        let timeout = self.get_ack_timeout().unwrap_or_default();
        // A round trip of many seconds was mostly a queue, which may be gone by now.
        let timeout = timeout
            .min(MAX_PROBE_INTERVAL.max(rtt.latest / 4))
            .max(self.get_min_ping_interval());
        let is_keepalive = self.is_delivered() && !self.is_finished();
        let (timeout, factor) = match is_keepalive {
            true => (
                timeout.max(MIN_KEEPALIVE_TIMEOUT),
                f64::from(backoff_factor),
            ),
            false => (
                timeout,
                DATA_BACKOFF_FACTOR.powi(state.probe_count.min(32) as i32),
            ),
        };
        timeout.mul_f64(factor).min(MAX_PROBE_INTERVAL.max(timeout))
    }
}
