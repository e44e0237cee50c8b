//! Records what a flow waits for on its connection's [`Timeline`]. It only observes.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use super::flow::{PacketContent, Snapshot};
use crate::{ByteKind, TimeCause, Timeline, accounting::PacketTrain};

/// A smaller datagram is the end of a message, on a path of any MTU.
const MIN_FULL_DATAGRAM_BYTES: usize = 500;

#[derive(Default)]
pub(super) struct Activity {
    /// The flow after the previous packet that arrived.
    previous: Snapshot,
    min_round_trip: Option<Duration>,
    /// The transmissions with unacknowledged stream bytes, oldest first.
    bursts: VecDeque<Burst>,
    /// When the link will have sent all bursts, at its measured capacity.
    link_idle_time: Option<Instant>,
    outgoing: PacketTrain,
    incoming: PacketTrain,
    /// When the oldest unacknowledged byte was first sent, if there has been a retransmission since.
    outgoing_loss_time: Option<Instant>,
    next_packet_number: u64,
    max_datagram_bytes: usize,
    /// When the incoming stream last advanced, or the first packet left or arrived.
    progress_time: Option<Instant>,
    /// Whether a packet number was skipped since then, and whether stream bytes are known to be missing too.
    has_skipped_number: bool,
    has_incoming_loss: bool,
    /// When the kernel received the oldest unread stream bytes.
    readable_time: Option<Instant>,
}

/// The packets with stream bytes that left in one call.
#[derive(Clone, Copy)]
struct Burst {
    time: Instant,
    byte_count: usize,
    end_offset: u64,
    has_backlog: bool,
}

/// Packets that arrived together, and that the flow has handled.
pub(super) struct Arrival {
    pub time: Instant,
    pub numbers: Range<u64>,
    /// Of the last, and of all.
    pub size: usize,
    pub total_bytes: usize,
    pub content: PacketContent,
}

/// Sums the packets of one call.
#[derive(Default)]
pub(super) struct SentBytes {
    byte_count: usize,
    has_retransmission: bool,
}

impl SentBytes {
    pub fn add_packet(&mut self, content: PacketContent, size: usize) {
        self.byte_count += content.stream_bytes.map_or(0, |_| size);
        self.has_retransmission |= content.kind == ByteKind::Retransmission;
    }

    pub fn is_empty(&self) -> bool {
        self.byte_count == 0
    }
}

impl Activity {
    /// Records the packets that left at `time`.
    pub fn record_burst(
        &mut self,
        timeline: &Timeline,
        time: Instant,
        sent: SentBytes,
        flow: Snapshot,
    ) {
        let burst = Burst {
            time,
            byte_count: sent.byte_count,
            end_offset: flow.sent_offset,
            has_backlog: flow.has_backlog,
        };
        self.progress_time.get_or_insert(time);
        if sent.has_retransmission {
            let oldest_time = self.bursts.front().map(|oldest| oldest.time);
            self.outgoing_loss_time = self.outgoing_loss_time.or(oldest_time);
        }
        if (self.bursts.back()).is_none_or(|last| last.end_offset < burst.end_offset) {
            self.bursts.push_back(burst);
        }
        self.record_transmission(timeline, burst, &flow);
    }

    /// Records `arrival`, after which the flow is in the state `flow`.
    pub fn record_arrival(&mut self, timeline: &Timeline, arrival: Arrival, flow: Snapshot) {
        let previous = std::mem::replace(&mut self.previous, flow);
        if let Some(latest) = flow.latest_round_trip {
            let is_first_sample = self.min_round_trip.is_none();
            self.min_round_trip = Some(self.min_round_trip.map_or(latest, |min| min.min(latest)));
            for index in (0..self.bursts.len()).take_while(|_| is_first_sample) {
                self.record_transmission(timeline, self.bursts[index], &flow);
            }
        }
        if flow.acknowledged_offset > previous.acknowledged_offset {
            self.record_acknowledgement(timeline, arrival.time, &flow);
        }
        if arrival.content.stream_bytes.is_some() {
            self.record_reception(timeline, &arrival, &flow);
        }
        self.has_skipped_number |= arrival.numbers.start > self.next_packet_number;
        self.next_packet_number = self.next_packet_number.max(arrival.numbers.end);
        let progress_time = *self.progress_time.get_or_insert(arrival.time);
        if flow.received_offset > previous.received_offset {
            if self.has_incoming_loss {
                timeline.record_interval(TimeCause::Loss, progress_time..arrival.time);
            }
            (self.has_skipped_number, self.has_incoming_loss) = (false, false);
            self.progress_time = Some(arrival.time);
            self.readable_time.get_or_insert(arrival.time);
        } else if arrival.content.kind == ByteKind::Stream
            || (self.has_skipped_number && flow.has_peer_backlog)
        {
            self.has_incoming_loss = true;
        }
    }

    /// Records that the reader has taken stream bytes.
    pub fn record_read(&mut self, timeline: &Timeline) {
        if let Some(time) = self.readable_time.take() {
            timeline.record_since(TimeCause::CpuQueue, time);
        }
    }

    /// Does nothing before the first round trip is measured.
    fn record_transmission(&mut self, timeline: &Timeline, burst: Burst, flow: &Snapshot) {
        let Some((round_trip, latest)) = self.min_round_trip.zip(flow.latest_round_trip) else {
            return;
        };
        let duration = compute_transmission_time(burst.byte_count, flow.outgoing_capacity);
        let packet = (burst.time, burst.has_backlog);
        (self.outgoing).record_gap(timeline, TimeCause::Sending, packet, [duration, round_trip]);
        // A capacity that is too low must not add up to a queue that the round trip does not show.
        let idle_time = self.link_idle_time.unwrap_or(burst.time);
        let end_time = idle_time.clamp(burst.time, burst.time + latest) + duration;
        self.link_idle_time = Some(end_time);
        timeline.record_interval(TimeCause::Sending, burst.time..end_time);
        timeline.record_interval(TimeCause::RoundTrip, burst.time..burst.time + round_trip);
    }

    fn record_acknowledgement(&mut self, timeline: &Timeline, time: Instant, flow: &Snapshot) {
        let is_acknowledged = |burst: &mut Burst| burst.end_offset <= flow.acknowledged_offset;
        let newest = std::iter::from_fn(|| self.bursts.pop_front_if(is_acknowledged)).last();
        if self.bursts.is_empty() {
            self.bursts.shrink_to(1);
        }
        if let Some(loss_time) = self.outgoing_loss_time.take() {
            timeline.record_interval(TimeCause::Loss, loss_time..time);
        }
        if let Some((burst, latest)) = newest.zip(flow.latest_round_trip) {
            let delay = latest.saturating_sub(self.min_round_trip.unwrap_or(latest));
            let end_time = time.min(burst.time + latest);
            let queue_end_time = end_time.min(burst.time + delay);
            timeline.record_interval(TimeCause::LinkQueue, burst.time..queue_end_time);
            timeline.record_interval(TimeCause::RoundTrip, burst.time..end_time);
        }
    }

    fn record_reception(&mut self, timeline: &Timeline, arrival: &Arrival, flow: &Snapshot) {
        self.max_datagram_bytes = self.max_datagram_bytes.max(arrival.size);
        let is_full = arrival.size >= MIN_FULL_DATAGRAM_BYTES.max(self.max_datagram_bytes * 7 / 8);
        let duration = compute_transmission_time(arrival.total_bytes, flow.incoming_capacity);
        let durations = [duration, self.min_round_trip.unwrap_or_default()];
        let packet = (arrival.time, is_full);
        (self.incoming).record_gap(timeline, TimeCause::Receiving, packet, durations);
        if let Some(start_time) = arrival.time.checked_sub(duration) {
            timeline.record_interval(TimeCause::Receiving, start_time..arrival.time);
        }
    }
}

/// Returns zero if `capacity` is unknown.
fn compute_transmission_time(byte_count: usize, capacity: u64) -> Duration {
    let nanoseconds = (byte_count as u64 * 1_000_000_000).checked_div(capacity);
    Duration::from_nanos(nanoseconds.unwrap_or(0))
}
