//! What time accounting reads of a flow.

use std::time::Duration;

use super::{Flow, MAX_DATAGRAM_BYTES};

/// The state of a flow after a packet.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::udp) struct Snapshot {
    /// The offsets up to which the outgoing stream is sent and acknowledged, and the incoming one has arrived.
    pub sent_offset: u64,
    pub acknowledged_offset: u64,
    pub received_offset: u64,
    /// The outgoing stream's bytes in acknowledged packets, and in lost ones.
    pub outcome_bytes: [u64; 2],
    /// Whether only the pacer or the congestion window holds stream bytes back.
    pub has_backlog: bool,
    /// Whether the peer's latest packet stated that more bytes are to arrive.
    pub has_peer_backlog: bool,
    pub latest_round_trip: Option<Duration>,
    /// The measured bytes per second toward the peer and from it, or 0.
    pub outgoing_capacity: u64,
    pub incoming_capacity: u64,
}

impl Flow {
    pub(in crate::udp) fn take_snapshot(&self) -> Snapshot {
        Snapshot {
            sent_offset: self.send_buffer.get_sent_offset(),
            acknowledged_offset: self.send_buffer.get_acknowledged_offset(),
            received_offset: self.receive_buffer.get_contiguous_offset(),
            outcome_bytes: self.sent_packets.outcome_bytes,
            has_backlog: self.send_buffer.peek_span(MAX_DATAGRAM_BYTES).is_some(),
            has_peer_backlog: self.has_peer_backlog,
            latest_round_trip: self.sent_packets.get_round_trip().map(|rtt| rtt.latest),
            outgoing_capacity: self.outgoing_capacity,
            incoming_capacity: self.received_packets.estimate_capacity(),
        }
    }
}
