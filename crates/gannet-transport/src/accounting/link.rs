//! Tells the time that bytes take on a link from the round trips between them.

use std::time::{Duration, Instant};

use super::{SpanGuard, TimeCause, Timeline};

/// A read of a TCP socket with this many bytes is taken for full segments, which more bytes follow.
const MIN_FULL_READ_BYTES: usize = 1000;

/// The packets of one direction.
#[derive(Debug, Default)]
pub(crate) struct PacketTrain {
    /// The time of the latest packet, if its sender had more to send.
    backlog_time: Option<Instant>,
}

/// Records what a TCP socket waits for. The kernel hides its losses and its queues.
#[derive(Debug, Default)]
pub(crate) struct StreamActivity {
    /// The time that connecting took. It is zero on a server.
    round_trip: Duration,
    incoming: PacketTrain,
    blocked_write: Option<SpanGuard>,
}

impl PacketTrain {
    /// Records the gap before a packet at `time`, which takes `transmission_time` on the link.
    ///
    /// A sender with a backlog is limited by the link or its pacer, which counts as `cause`,
    /// or by its window, which leaves a gap of most of a round trip.
    pub fn record_gap(
        &mut self,
        timeline: &Timeline,
        cause: TimeCause,
        (time, has_backlog): (Instant, bool),
        [transmission_time, round_trip]: [Duration; 2],
    ) {
        let previous = std::mem::replace(&mut self.backlog_time, has_backlog.then_some(time));
        match previous {
            Some(start) if time <= start + round_trip / 2 + 2 * transmission_time => {
                timeline.record_interval(cause, start..time);
            }
            Some(start) => {
                timeline.record_interval(TimeCause::RoundTrip, start..time.min(start + round_trip));
            }
            None => {}
        }
    }
}

impl StreamActivity {
    /// Records that a socket was dialled at `dial_time`, and that its SYN of `syn_time` was answered after `round_trip`.
    pub fn record_connection(
        &mut self,
        timeline: &Timeline,
        [dial_time, syn_time]: [Instant; 2],
        round_trip: Duration,
    ) {
        self.round_trip = round_trip;
        timeline.record_interval(TimeCause::Loss, dial_time..syn_time);
        timeline.record_interval(TimeCause::RoundTrip, syn_time..syn_time + round_trip);
    }

    /// Records a write, which `is_blocked` by unsent bytes or has succeeded.
    pub fn record_write(&mut self, timeline: &Timeline, is_blocked: bool) {
        if is_blocked {
            (self.blocked_write).get_or_insert_with(|| timeline.start_span(TimeCause::Sending));
        } else {
            let now = Instant::now();
            self.blocked_write = None;
            timeline.record_interval(TimeCause::RoundTrip, now..now + self.round_trip);
        }
    }

    /// Records a read of `byte_count` bytes.
    pub fn record_read(&mut self, timeline: &Timeline, byte_count: usize) {
        let packet = (Instant::now(), byte_count >= MIN_FULL_READ_BYTES);
        let durations = [Duration::ZERO, self.round_trip];
        (self.incoming).record_gap(timeline, TimeCause::Receiving, packet, durations);
    }
}
