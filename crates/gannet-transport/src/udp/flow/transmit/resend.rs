//! Sends a short tail again when its acknowledgement is overdue.
//!
//! A ping only reveals the loss, so the data would follow another round trip later. The copy is sent only
//! where the link is known to carry it in a small part of a round trip, so it cannot lengthen a narrow link's queue.

use std::time::Duration;

use super::{Flow, MAX_DATAGRAM_BYTES};

/// The most bytes in flight that are sent again, and how often without an acknowledgement in between.
const MAX_RESENT_BYTES: usize = 16 * MAX_DATAGRAM_BYTES;
const MAX_RESEND_COUNT: u32 = 2;
/// The copies of all flows on the link may take the round trip divided by this.
const ROUND_TRIP_DIVISOR: u32 = 2;
/// Without any acknowledgement, the wait allows for one packet at the remembered capacity divided by this.
const MAX_CAPACITY_ERROR: f64 = 10.0;

#[derive(Default)]
pub(super) struct State {
    /// The resends since the last acknowledgement.
    pub count: u32,
    /// The bytes in flight whose stream data has been sent again. They leave room in the window.
    pub replaced_bytes: usize,
}

impl Flow {
    /// Returns when the stream data in flight is sent again, if it is.
    pub(super) fn get_resend_deadline(&self) -> Option<Duration> {
        let state = &self.transmission;
        if state.resend.count >= MAX_RESEND_COUNT
            || self.is_delivered()
            || self.count_unresolved_bytes() > MAX_RESENT_BYTES
        {
            return None;
        }
        let send_time = self.sent_packets.get_oldest_stream_send_time()?;
        let round_trip = self.controller.get_min_rtt().or(state.first_ping_delay)?;
        let share = match self.outgoing_capacity {
            // A wrong memory would make every sharer double its part of the queue.
            0 if self.controller.is_link_shared() => return None,
            0 => state.expected_capacity.max(self.get_resumed_rate()),
            capacity => capacity as f64 / self.controller.get_sharer_count(),
        };
        let transmission_time =
            Duration::try_from_secs_f64(self.count_unresolved_bytes() as f64 / share).ok()?;
        if transmission_time > round_trip / ROUND_TRIP_DIVISOR {
            return None;
        }
        let deadline = send_time + transmission_time + self.get_ack_timeout()?;
        Some(deadline.max(match self.sent_packets.get_round_trip() {
            // While other packets of the peer arrive, its acknowledgement may be queued behind them.
            Some(_) => {
                state.progress_time.max(self.last_stream_arrival_time) + self.get_max_ack_gap()
            }
            None => {
                let packet_time =
                    Duration::from_secs_f64(MAX_CAPACITY_ERROR * MAX_DATAGRAM_BYTES as f64 / share);
                send_time.max(self.last_stream_arrival_time)
                    + packet_time
                    + self.get_ack_timeout()?
            }
        }))
    }

    /// Schedules the stream data again that has been in flight for a round trip.
    pub(super) fn resend_tail(&mut self, now: Duration) {
        let state = &mut self.transmission;
        let round_trip = self.controller.get_min_rtt().or(state.first_ping_delay);
        state.resend = State {
            count: state.resend.count + 1,
            replaced_bytes: 0,
        };
        for packet in self
            .sent_packets
            .list_packets_until(now.saturating_sub(round_trip.unwrap_or_default()))
        {
            state.resend.replaced_bytes += packet.size;
            // The loss of a packet without its span causes no further retransmission.
            packet
                .span
                .take()
                .into_iter()
                .for_each(|span| self.send_buffer.mark_lost(span));
        }
        (state.progress_time, state.has_built_repair) = (now, false);
        self.repeat_handshake();
    }

    /// Returns the bytes in flight that count against the window.
    pub(super) fn count_unresolved_bytes(&self) -> usize {
        (self.sent_packets.get_in_flight_bytes())
            .saturating_sub(self.transmission.resend.replaced_bytes)
    }
}
