//! The bytes of a connection, and of all connections and probes of one dialer by their purpose.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use socket2::Socket;

use crate::{Timeline, accounting::StreamActivity};

/// Bytes that a connection has passed to and from its sockets, including the handshake and
/// encryption overhead. Clones share the counts and outlive the connection.
#[derive(Clone, Debug, Default)]
pub struct ByteCounters(Arc<Counts>);

/// The purpose of bytes on a link. TCP and HTTPS have only `Stream`, an estimated `Header`, and `Probe`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ByteKind {
    /// The stream's bytes, once each.
    Stream,
    /// Stream bytes that were sent again, or that arrived although they were present.
    Retransmission,
    /// The IP, UDP and packet headers and the tags of packets with stream bytes.
    Header,
    /// Noise handshake messages, address tokens and padding.
    Handshake,
    /// Packets with a repair symbol.
    Repair,
    /// Packets with only an acknowledgement or a close.
    #[default]
    Acknowledgement,
    /// Keepalives, and packets that test for a loss.
    Ping,
    /// Probes of a route, and their answers.
    Probe,
}

/// Bytes as a metered link counts them, with IP headers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkBytes {
    /// The bytes toward the server.
    pub sent: BTreeMap<ByteKind, u64>,
    /// The bytes from the server.
    pub received: BTreeMap<ByteKind, u64>,
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Sent,
    Received,
}

const KINDS: [ByteKind; 8] = [
    ByteKind::Stream,
    ByteKind::Retransmission,
    ByteKind::Header,
    ByteKind::Handshake,
    ByteKind::Repair,
    ByteKind::Acknowledgement,
    ByteKind::Ping,
    ByteKind::Probe,
];

/// The bytes of several datagrams, which are added to [`ByteCounters`] at once.
#[derive(Default)]
pub(crate) struct PendingCounts {
    pub socket_bytes: usize,
    link_bytes: [usize; KINDS.len()],
}

#[derive(Debug, Default)]
struct Counts {
    /// By [`Direction`].
    socket_bytes: [AtomicU64; 2],
    acknowledged_bytes: AtomicU64,
    outcome_bytes: [AtomicU64; 2],
    missed_packet_count: AtomicU64,
    /// The TCP sockets whose acknowledged bytes the kernel counts. Several are open only while handshakes race.
    tcp_sockets: Mutex<Vec<Weak<Socket>>>,
    /// By [`Direction`] and [`ByteKind`], shared with siblings.
    link_bytes: Arc<[[AtomicU64; KINDS.len()]; 2]>,
    timeline: OnceLock<Timeline>,
    stream_activity: Mutex<StreamActivity>,
}

impl ByteCounters {
    /// Returns the bytes sent so far.
    pub fn get_bytes_sent(&self) -> u64 {
        self.0.socket_bytes[Direction::Sent as usize].load(Relaxed)
    }

    /// Returns the bytes received so far.
    pub fn get_bytes_received(&self) -> u64 {
        self.0.socket_bytes[Direction::Received as usize].load(Relaxed)
    }

    /// Returns the stream bytes in the UDP packets that were acknowledged, and in those that were lost. Their growth describes
    /// the link now, whereas [`Self::get_delivered_bytes`] stalls at a lost packet, and retransmissions may follow seconds later.
    pub fn get_outcome_bytes(&self) -> [u64; 2] {
        (self.0.outcome_bytes.each_ref()).map(|count| count.load(Relaxed))
    }

    pub(crate) fn set_outcome_bytes(&self, byte_counts: [u64; 2]) {
        for (count, byte_count) in self.0.outcome_bytes.iter().zip(byte_counts) {
            count.store(byte_count, Relaxed);
        }
    }

    /// Returns how many of the peer's UDP packets later ones have overtaken, and had not arrived then.
    pub fn get_missed_packet_count(&self) -> u64 {
        self.0.missed_packet_count.load(Relaxed)
    }

    pub(crate) fn set_missed_packet_count(&self, count: u64) {
        self.0.missed_packet_count.fetch_max(count, Relaxed);
    }

    /// Returns growing totals of the stream bytes that have arrived at the peer, and here. Over TCP and HTTPS, only
    /// a client on Linux without a proxy has the first. Over UDP, the second includes bytes that arrived out of order.
    pub fn get_delivered_bytes(&self) -> [u64; 2] {
        let received = &self.0.link_bytes[Direction::Received as usize][ByteKind::Stream as usize];
        let acknowledged_bytes = (self.0.tcp_sockets.lock().iter())
            .filter_map(|socket| gannet_platform::read_acknowledged_bytes(&*socket.upgrade()?))
            .fold(0, u64::max);
        let previous_bytes = (self.0.acknowledged_bytes).fetch_max(acknowledged_bytes, Relaxed);
        [
            previous_bytes.max(acknowledged_bytes),
            received.load(Relaxed),
        ]
    }

    /// Makes the connection record on `timeline` what it waits for. Only the first call counts.
    pub fn set_timeline(&self, timeline: &Timeline) {
        self.0.timeline.get_or_init(|| timeline.clone());
    }

    pub(crate) fn get_timeline(&self) -> &Timeline {
        static DISABLED: Timeline = Timeline::DISABLED;
        self.0.timeline.get().unwrap_or(&DISABLED)
    }

    pub(crate) fn record_stream_activity(
        &self,
        record: impl FnOnce(&mut StreamActivity, &Timeline),
    ) {
        if self.get_timeline().is_enabled() {
            record(&mut self.0.stream_activity.lock(), self.get_timeline());
        }
    }

    pub(crate) fn add_tcp_socket(&self, socket: Weak<Socket>) {
        let mut sockets = self.0.tcp_sockets.lock();
        sockets.retain(|socket| socket.strong_count() > 0);
        sockets.push(socket);
    }

    pub(crate) fn set_acknowledged_bytes(&self, byte_count: u64) {
        self.0.acknowledged_bytes.fetch_max(byte_count, Relaxed);
    }

    /// Returns a total that grows by what sending the stream costs on the link, with headers and repair.
    pub fn count_stream_cost(&self) -> u64 {
        let counts = &self.0.link_bytes[Direction::Sent as usize][..=ByteKind::Repair as usize];
        counts.iter().map(|count| count.load(Relaxed)).sum()
    }

    /// Returns counters that start at zero and add to the same link bytes.
    pub(crate) fn create_sibling(&self) -> Self {
        Self(Arc::new(Counts {
            link_bytes: self.0.link_bytes.clone(),
            ..Counts::default()
        }))
    }

    pub(crate) fn get_link_bytes(&self) -> LinkBytes {
        let [sent, received] = self.0.link_bytes.each_ref().map(|counts| {
            let counts = counts.iter().map(|count| count.load(Relaxed));
            KINDS.into_iter().zip(counts).collect()
        });
        LinkBytes { sent, received }
    }

    pub(crate) fn add_counts(&self, direction: Direction, counts: PendingCounts) {
        self.add_socket_bytes(direction, counts.socket_bytes);
        for (kind, byte_count) in KINDS.into_iter().zip(counts.link_bytes) {
            self.add_link_bytes(direction, kind, byte_count);
        }
    }

    pub(crate) fn add_socket_bytes(&self, direction: Direction, byte_count: usize) {
        self.0.socket_bytes[direction as usize].fetch_add(byte_count as u64, Relaxed);
    }

    pub(crate) fn add_link_bytes(&self, direction: Direction, kind: ByteKind, byte_count: usize) {
        if byte_count > 0 {
            self.0.link_bytes[direction as usize][kind as usize]
                .fetch_add(byte_count as u64, Relaxed);
        }
    }
}

impl PendingCounts {
    pub fn add_link_bytes(&mut self, kind: ByteKind, byte_count: usize) {
        self.link_bytes[kind as usize] += byte_count;
    }
}

impl LinkBytes {
    /// Returns the bytes of all kinds in both directions.
    pub fn sum_bytes(&self) -> u64 {
        self.sent.values().chain(self.received.values()).sum()
    }

    /// Adds what `current` has counted since `previous`.
    pub fn add_difference(&mut self, current: &Self, previous: &Self) {
        for (totals, current, previous) in [
            (&mut self.sent, &current.sent, &previous.sent),
            (&mut self.received, &current.received, &previous.received),
        ] {
            for (kind, count) in current {
                let total = totals.entry(*kind).or_default();
                *total = total.saturating_add(count - previous.get(kind).unwrap_or(&0));
            }
        }
    }
}
