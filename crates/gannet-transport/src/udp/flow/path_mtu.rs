//! Chooses between the two packet sizes, on a path that drops large packets without an ICMP error.
//!
//! A flow with small packets sends a large ping now and then (RFC 8899), so a wrong verdict or a
//! memory of another network costs little.

use std::time::Duration;

use super::{FALLBACK_DATAGRAM_BYTES, MAX_DATAGRAM_BYTES};

/// The rounds in which only small packets arrive, and the large packets lost in them, after which the MTU
/// is taken as too small. Each of two doubts needs more: a large packet has arrived, and others may fill the queue.
const BLACK_HOLE_EVIDENCE: [(u32, u32); 3] = [(2, 6), (4, 8), (16, 16)];
/// The small packets before the first large ping. Each later ping waits for twice as many.
const FIRST_PROBE_PACKET_COUNT: u64 = 64;
/// A peer has small packets once so many were almost of that size, and none since was larger.
const PEER_EVIDENCE_PACKET_COUNT: u32 = 8;
const MIN_FULL_PACKET_BYTES: usize = FALLBACK_DATAGRAM_BYTES - 16;
/// A full packet is a little below the largest size. A smaller one proves nothing about the MTU.
const MIN_LARGE_PACKET_BYTES: usize = MAX_DATAGRAM_BYTES - 16;

#[derive(Default)]
pub(super) struct PathMtu {
    /// The small packets sent since the verdict, and their count at which the next large ping is due.
    fallback: Option<(u64, u64)>,
    has_delivered_large_packet: bool,
    /// The large packets lost since one last arrived, and the rounds in which they were sent.
    lost_count: u32,
    round_count: u32,
    /// A lost packet that was sent at or after this time starts another round.
    round_start_time: Duration,
    peer_full_packet_count: u32,
    has_received_large_packet: bool,
}

impl PathMtu {
    pub fn get_datagram_bytes(&self) -> usize {
        match self.fallback {
            Some(_) => FALLBACK_DATAGRAM_BYTES,
            None => MAX_DATAGRAM_BYTES,
        }
    }

    /// Returns whether either direction needs small packets, or `None` if no packet has shown it.
    pub fn has_black_hole(&self) -> Option<bool> {
        let is_outgoing_small = self.fallback.is_some() && self.lost_count > 0;
        if is_outgoing_small || self.peer_full_packet_count >= PEER_EVIDENCE_PACKET_COUNT {
            return Some(true);
        }
        (self.has_delivered_large_packet || self.has_received_large_packet).then_some(false)
    }

    pub fn use_small_packets(&mut self) {
        self.fallback.get_or_insert((0, FIRST_PROBE_PACKET_COUNT));
    }

    /// Counts a stream packet that is about to leave, unless a large ping is due first. Returns whether one is.
    pub fn take_probe(&mut self) -> bool {
        let Some((packet_count, probe_count)) = &mut self.fallback else {
            return false;
        };
        *packet_count += 1;
        let is_due = packet_count > probe_count;
        *probe_count *= 1 + u64::from(is_due);
        is_due
    }

    pub fn record_arrival(&mut self, size: usize) {
        if size >= MIN_LARGE_PACKET_BYTES {
            (self.has_received_large_packet, self.peer_full_packet_count) = (true, 0);
        } else if (MIN_FULL_PACKET_BYTES..=FALLBACK_DATAGRAM_BYTES).contains(&size) {
            self.peer_full_packet_count = self.peer_full_packet_count.saturating_add(1);
        }
    }

    pub fn record_delivery(&mut self, size: usize) {
        if size >= MIN_LARGE_PACKET_BYTES {
            (self.fallback, self.has_delivered_large_packet) = (None, true);
            (self.lost_count, self.round_count) = (0, 0);
        }
    }

    /// Records the loss of a packet of `size` from `send_time`. Returns whether packets are small from now on.
    pub fn record_loss(
        &mut self,
        size: usize,
        send_time: Duration,
        now: Duration,
        is_link_shared: bool,
    ) -> bool {
        if size <= FALLBACK_DATAGRAM_BYTES {
            return false;
        }
        self.lost_count = self.lost_count.saturating_add(1);
        if send_time >= self.round_start_time {
            (self.round_count, self.round_start_time) = (self.round_count + 1, now);
        }
        let (round_count, lost_count) = BLACK_HOLE_EVIDENCE
            [usize::from(self.has_delivered_large_packet) + usize::from(is_link_shared)];
        let is_new = self.fallback.is_none()
            && self.round_count >= round_count
            && self.lost_count >= lost_count;
        if is_new {
            self.use_small_packets();
        }
        is_new
    }
}
