//! Packets in flight: round-trip time, loss detection, and which of them lack repair symbols.

use std::{collections::VecDeque, ops::Range, time::Duration};

use super::{congestion::Pacing, frame::Ack, path_mtu::PathMtu, send_buffer::Span};

/// The shortest wait for a packet that later ones have overtaken.
const MIN_REORDER_WINDOW: Duration = Duration::from_millis(1);
/// The most packets declared lost that are remembered, to notice reordering.
const MAX_REMEMBERED_LOSSES: usize = 16;
/// Until packets are counted, the loss estimate is one in this many.
const PRIOR_PACKET_COUNT: f64 = 100.0;
/// Higher loss is mostly congestion, which more repair symbols would worsen, unless earlier connections had it too.
const MAX_LOSS_FRACTION: f64 = 0.05;
/// From this remembered loss on, a link counts as lossy.
const MIN_LOSSY_FRACTION: f64 = 0.025;
/// The loss estimate follows about this many of the latest packets.
const LOSS_MEMORY_PACKETS: f64 = 4000.0;

/// A packet that elicits an acknowledgement.
#[derive(Clone, Debug)]
pub(super) struct SentPacket {
    pub number: u64,
    pub time: Duration,
    pub size: usize,
    /// The total size of all packets sent until then, including this one.
    pub total_bytes: u64,
    pub pacing: Pacing,
    pub span: Option<Span>,
}

/// Round-trip time estimates, without the receiver's acknowledgement delay (RFC 9002).
#[derive(Clone, Copy, Debug)]
pub(super) struct RoundTrip {
    pub latest: Duration,
    pub smoothed: Duration,
    pub variation: Duration,
}

#[derive(Default)]
pub(super) struct SentPackets {
    /// Packets after the highest acknowledged one, in order.
    in_flight: VecDeque<SentPacket>,
    /// Packets that later ones have overtaken, with the time at which that was learned.
    overtaken: VecDeque<(Duration, SentPacket)>,
    lost_numbers: VecDeque<u64>,
    in_flight_bytes: usize,
    /// The stream bytes in the packets that were acknowledged, and in those that were declared lost.
    pub outcome_bytes: [u64; 2],
    reorder_window: Duration,
    round_trip: Option<RoundTrip>,
    decided_count: f64,
    lost_count: f64,
    /// The loss of earlier connections, or 0.
    pub remembered_loss_fraction: f64,
    pub mtu: PathMtu,
}

impl SentPackets {
    pub fn insert(&mut self, packet: SentPacket) {
        self.in_flight_bytes += packet.size;
        self.in_flight.push_back(packet);
    }

    pub fn get_in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    pub fn get_round_trip(&self) -> Option<RoundTrip> {
        self.round_trip
    }

    /// Returns when the oldest packet was sent, of those that no later packet has overtaken.
    pub fn get_oldest_send_time(&self) -> Option<Duration> {
        Some(self.in_flight.front()?.time)
    }

    /// The same for the packets whose stream data has not been sent again.
    pub fn get_oldest_stream_send_time(&self) -> Option<Duration> {
        Some(
            self.in_flight
                .iter()
                .find(|packet| packet.span.is_some())?
                .time,
        )
    }

    /// Lists the packets in flight that left until `time`.
    pub fn list_packets_until(&mut self, time: Duration) -> impl Iterator<Item = &mut SentPacket> {
        self.in_flight
            .iter_mut()
            .take_while(move |packet| packet.time <= time)
    }

    pub fn estimate_loss_fraction(&self) -> f64 {
        let prior_fraction = if self.is_known_lossy() {
            self.remembered_loss_fraction
        } else {
            PRIOR_PACKET_COUNT.recip()
        };
        let fraction = (self.lost_count + prior_fraction * PRIOR_PACKET_COUNT)
            / (self.decided_count + PRIOR_PACKET_COUNT);
        fraction.min(MAX_LOSS_FRACTION.max(prior_fraction))
    }

    pub fn is_known_lossy(&self) -> bool {
        self.remembered_loss_fraction >= MIN_LOSSY_FRACTION
    }

    /// Lists the stream ranges of the packets in flight from number `first_number` on.
    pub fn list_ranges_from(&self, first_number: u64) -> impl Iterator<Item = Range<u64>> {
        let packets = self.in_flight.iter().rev();
        packets
            .take_while(move |packet| packet.number >= first_number)
            .filter_map(|packet| Some(packet.span.as_ref()?.range.clone()))
    }

    /// Applies an acknowledgement that arrived at `now`.
    /// Returns the packet whose arrival it reports, if that packet was in flight.
    pub fn handle_ack(&mut self, ack: &Ack, now: Duration) -> Option<SentPacket> {
        if self.lost_numbers.iter().any(|&number| ack.contains(number)) {
            let limit = self
                .round_trip
                .map_or(MIN_REORDER_WINDOW, |rtt| rtt.smoothed);
            self.reorder_window = (2 * self.get_reorder_window()).min(limit);
            self.lost_numbers.clear();
        }
        self.overtaken.retain(|(_, packet)| {
            let is_received = ack.contains(packet.number);
            self.in_flight_bytes -= if is_received { packet.size } else { 0 };
            !is_received
        });
        let mut timed_packet = None;
        let end = ack.ranges[0].end;
        while let Some(packet) = self.in_flight.pop_front_if(|packet| packet.number < end) {
            if !ack.contains(packet.number) {
                self.overtaken.push_back((now, packet));
                continue;
            }
            self.in_flight_bytes -= packet.size;
            self.count_outcome(&packet, false);
            self.mtu.record_delivery(packet.size);
            if packet.number == ack.arrival.number {
                self.update_round_trip(now.saturating_sub(packet.time).saturating_sub(ack.delay));
                timed_packet = Some(packet);
            }
        }
        timed_packet
    }

    /// Records that something sent at `time` has overtaken the packets before it.
    pub fn declare_overtaken(&mut self, time: Duration) {
        while let Some(packet) = self.in_flight.pop_front_if(|packet| packet.time < time) {
            self.overtaken.push_back((time, packet));
        }
    }

    /// Returns when the next packet is to be declared lost.
    pub fn get_loss_deadline(&self) -> Option<Duration> {
        Some(self.overtaken.front()?.0 + self.get_reorder_window())
    }

    /// Removes and returns a packet that counts as lost at `now`.
    pub fn pop_lost_packet(&mut self, now: Duration) -> Option<SentPacket> {
        self.get_loss_deadline()
            .filter(|&deadline| deadline <= now)?;
        let (_, packet) = self.overtaken.pop_front()?;
        self.in_flight_bytes -= packet.size;
        self.count_outcome(&packet, true);
        self.lost_numbers.truncate(MAX_REMEMBERED_LOSSES - 1);
        self.lost_numbers.push_front(packet.number);
        Some(packet)
    }

    fn get_reorder_window(&self) -> Duration {
        self.reorder_window.max(MIN_REORDER_WINDOW)
    }

    fn count_outcome(&mut self, packet: &SentPacket, is_lost: bool) {
        self.outcome_bytes[usize::from(is_lost)] +=
            (packet.span.as_ref()).map_or(0, |span| span.range.end - span.range.start);
        let decay = 1.0 - 1.0 / LOSS_MEMORY_PACKETS;
        self.decided_count = self.decided_count * decay + 1.0;
        self.lost_count = self.lost_count * decay + f64::from(is_lost);
    }

    fn update_round_trip(&mut self, latest: Duration) {
        self.round_trip = Some(match self.round_trip {
            None => RoundTrip {
                latest,
                smoothed: latest,
                // RFC 9002 starts at a half. A probe is a small packet here, so an early one is cheap.
                variation: latest / 16,
            },
            Some(previous) => RoundTrip {
                latest,
                smoothed: (7 * previous.smoothed + latest) / 8,
                variation: (3 * previous.variation + previous.smoothed.abs_diff(latest)) / 4,
            },
        });
    }
}
