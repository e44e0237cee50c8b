//! Sends at a remembered capacity until the first acknowledgements have measured the link.
//!
//! This follows the IETF's Careful Resume: a probe has just shown the same round trip, the jump is
//! paced, it lasts one round trip, and a fresh measurement replaces it. See `journal/first-flight.md`.

use std::time::Duration;

use super::{
    Flow, MAX_DATAGRAM_BYTES, PACKET_BYTES,
    congestion::MAX_JUMP_WINDOW_BYTES,
    frame::{Ack, Arrival},
};
use crate::timing::MAX_QUEUE_BYTES;

/// The most packets that a client can ask for at once. They fit the usual smallest queue.
pub(crate) const MAX_ANSWER_PACKETS: u8 = 30;
/// The largest first flight on an unknown link, about TCP's initial window.
pub(super) const MAX_FIRST_FLIGHT_BYTES: u64 = 12_000;
/// A first flight holds at most what the remembered capacity carries in this many seconds.
const FIRST_FLIGHT_SECONDS: u64 = 2;
/// The first flights of all neighbours together fill half of the usual smallest queue.
const SHARED_QUEUE_BYTES: u64 = 24_000;
/// Neighbours that tell each other of a returning link start about 10 ms apart.
const NEIGHBOR_ARRIVALS_PER_SECOND: u64 = 100;
/// The round trips of data that may be in flight, which covers the delay of the first acknowledgement.
const WINDOW_ROUND_TRIPS: f64 = 1.25;
/// A flow starts at this multiple of the remembered capacity. The excess waits in a queue, where a shortfall would idle the link.
const HEADROOM_FACTOR: f64 = 1.5;
/// Its first measurement raises that to this multiple at most.
const MAX_JUMP_FACTOR: f64 = 2.0;
/// An announcement has hints in place of the sharer count: a flag that asks for the smaller packet size, and the loss.
const SMALL_PACKETS_FLAG: u64 = 1;
const LOSS_PERCENT_SHIFT: u32 = 1;
const LOSS_PERCENT_MASK: u64 = 0x3f;
const MAX_LOSS_PERCENT: u64 = 25;
/// A late timer is made up for by this much.
const TIMER_SLACK: Duration = Duration::from_millis(2);

/// What a client expects of its link before any acknowledgement.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LinkExpectation {
    /// The remembered bytes per second from the server, or 0.
    pub download_capacity: u64,
    /// The remembered bytes per second toward the server, or 0.
    pub upload_capacity: u64,
    /// The round trip of a probe that has just been answered, or else that of the last handshake.
    pub round_trip: Option<Duration>,
    /// Whether a probe has shown the remembered round trip, so that the capacities probably hold too.
    pub is_path_confirmed: bool,
    /// Whether three times an unpadded first flight probably suffices for the server's answer.
    pub has_short_answer: bool,
    /// The other devices that are likely to send over the link at the same moment.
    pub neighbor_count: u64,
    /// The consecutive handshakes that have timed out. Each halves the first flight.
    pub timeout_count: u32,
    /// The percentage of packets that earlier connections lost at random.
    pub loss_percent: u8,
    /// Whether the path dropped large packets.
    pub has_mtu_black_hole: bool,
    /// The keepalive interval that earlier connections have arrived at.
    pub keepalive_interval: Option<Duration>,
}

/// One direction's remembered capacity, while it is in use.
pub(super) struct Resumption {
    capacity: f64,
    round_trip: Duration,
    /// When the link will have sent this flow's packets so far.
    drain_time: Duration,
}

impl LinkExpectation {
    /// Returns the packets that the server may send back to back before it has an acknowledgement.
    pub fn count_answer_packets(&self) -> u8 {
        // A link that shortens the first flight shortens its answer in proportion.
        let packet_count =
            u64::from(MAX_ANSWER_PACKETS) * self.limit_to_capacity() / MAX_FIRST_FLIGHT_BYTES;
        (packet_count / (self.neighbor_count + 1)).max(1) as u8
    }

    fn limit_to_capacity(&self) -> u64 {
        match self.upload_capacity.saturating_mul(FIRST_FLIGHT_SECONDS) {
            0 => MAX_FIRST_FLIGHT_BYTES,
            byte_count => byte_count.min(MAX_FIRST_FLIGHT_BYTES),
        }
    }

    fn count_first_flight_bytes(&self) -> u64 {
        // A fast link drains one flight before the next arrives.
        let drained_bytes = self.upload_capacity / NEIGHBOR_ARRIVALS_PER_SECOND;
        let queue_share = SHARED_QUEUE_BYTES / (self.neighbor_count + 1) + drained_bytes;
        // Two packets measure the link, and with it the queue that timeouts must allow for.
        let queue_share = queue_share.max(2 * MAX_DATAGRAM_BYTES as u64);
        (self.limit_to_capacity() >> self.timeout_count).min(queue_share)
    }
}

impl Resumption {
    fn new(capacity: f64, round_trip: Duration) -> Option<Self> {
        (capacity > 0.0).then(|| Self {
            capacity: capacity.min(MAX_JUMP_WINDOW_BYTES / round_trip.as_secs_f64()),
            round_trip,
            drain_time: Duration::ZERO,
        })
    }

    /// Returns the bytes that all flows on the link may have in flight together.
    fn get_window_bytes(&self) -> f64 {
        self.capacity * self.round_trip.as_secs_f64() * WINDOW_ROUND_TRIPS
    }

    /// Returns the time that the link takes for `byte_count`.
    pub fn compute_transmission_time(&self, byte_count: f64) -> Duration {
        Duration::from_secs_f64((byte_count / self.capacity).min(f64::from(u32::MAX)))
    }

    /// Records a packet of `size` from one of `sharer_count` flows.
    pub fn record_packet(&mut self, size: usize, sharer_count: f64, now: Duration) {
        self.drain_time = self.drain_time.max(now.saturating_sub(TIMER_SLACK))
            + self.compute_transmission_time(size as f64 * sharer_count);
    }
}

impl Flow {
    /// Prepares a client's first flight. With `has_token`, the server needs no padding to answer in full.
    pub fn expect_link(&mut self, link: LinkExpectation, has_token: bool) {
        self.limit_first_flight(link.count_first_flight_bytes());
        self.expect_share(
            link.upload_capacity / (link.neighbor_count + 1),
            link.round_trip,
        );
        self.transmission.is_padding_waived = has_token || link.has_short_answer;
        if let Some(interval) = link.keepalive_interval {
            self.set_keepalive_interval(interval);
        }
        // The loss of sharers is mostly their own overflow.
        let is_alone = link.neighbor_count == 0;
        let hints = SMALL_PACKETS_FLAG * u64::from(link.has_mtu_black_hole)
            + (MAX_LOSS_PERCENT.min(u64::from(link.loss_percent) * u64::from(is_alone))
                << LOSS_PERCENT_SHIFT);
        self.apply_hints(hints);
        self.transmission.expected_capacity = if is_alone {
            link.upload_capacity as f64
        } else {
            0.0
        };
        let Some(round_trip) = link.round_trip else {
            return;
        };
        let mut download_capacity = 0;
        if link.is_path_confirmed {
            self.controller.set_sharer_count(link.neighbor_count + 1);
            self.resume(
                link.upload_capacity,
                round_trip,
                link.count_answer_packets().into(),
            );
            download_capacity = link.download_capacity.min(super::MAX_NUMBER);
        }
        // An acknowledgement of no packet, which a server that does not resume applies without effect.
        self.transmission.announcement = Some(Ack {
            ranges: std::iter::once(0..0).collect(),
            arrival: Arrival::default(),
            delay: round_trip,
            contiguous_offset: 0,
            window_bytes: self.receive_buffer.get_window_bytes(),
            capacity: download_capacity,
            sharer_count: hints,
            queue_allowance: Duration::ZERO,
        });
    }

    /// Applies a client's announcement of its link. The capacity counts only if that client has proved its address.
    pub(super) fn handle_announcement(&mut self, ack: &Ack) {
        if self.transmission.announced_window_bytes > 0 || self.is_address_validated {
            return;
        }
        self.expect_share(0, Some(ack.delay));
        self.apply_hints(ack.sharer_count);
        if self.transmission.permitted_bytes > 0 {
            self.send_buffer.handle_ack(0, ack.window_bytes);
            self.resume(
                ack.capacity,
                ack.delay,
                self.transmission.permitted_bytes / MAX_DATAGRAM_BYTES,
            );
            let window_bytes = self.resumption.as_ref().map(Resumption::get_window_bytes);
            self.transmission.announced_window_bytes = window_bytes.unwrap_or(0.0) as u64;
        }
    }

    /// Returns when the next stream packet may leave at the remembered capacity.
    pub(super) fn get_resumed_send_time(&self) -> Option<Duration> {
        let resumption = self.resumption.as_ref()?;
        let window_bytes = resumption.get_window_bytes() / self.controller.get_sharer_count();
        let in_flight_bytes = self.sent_packets.get_in_flight_bytes() + MAX_DATAGRAM_BYTES;
        // One packet waits in the link's queue, so that the link never idles.
        let lead = resumption.compute_transmission_time(PACKET_BYTES);
        (in_flight_bytes as f64 <= window_bytes).then(|| resumption.drain_time.saturating_sub(lead))
    }

    /// Returns the remembered bytes per second while they are in use, or else 0.
    pub(super) fn get_resumed_rate(&self) -> f64 {
        (self.resumption.as_ref()).map_or(0.0, |resumption| resumption.capacity)
    }

    fn apply_hints(&mut self, hints: u64) {
        if hints & SMALL_PACKETS_FLAG != 0 {
            self.sent_packets.mtu.use_small_packets();
        }
        let loss_percent = MAX_LOSS_PERCENT.min((hints >> LOSS_PERCENT_SHIFT) & LOSS_PERCENT_MASK);
        self.sent_packets.remembered_loss_fraction = loss_percent as f64 / 100.0;
    }

    fn resume(&mut self, capacity: u64, round_trip: Duration, answer_packet_count: usize) {
        // A link that drops packets has no queue for the excess, and that of a shared or narrow one fills anyway.
        let has_queue =
            !self.sent_packets.is_known_lossy() && answer_packet_count >= MAX_ANSWER_PACKETS.into();
        let rate = capacity as f64 * if has_queue { HEADROOM_FACTOR } else { 1.0 };
        self.resumption = Resumption::new(rate, round_trip);
        if let Some(resumption) = &self.resumption {
            let min_capacity = if has_queue { rate } else { 0.0 };
            self.controller.expected_capacity = min_capacity..=MAX_JUMP_FACTOR * capacity as f64;
            self.raise_queue_allowance(resumption.compute_transmission_time(MAX_QUEUE_BYTES));
        }
    }
}
