//! A reliable byte stream over numbered packets, as a state machine with no I/O and no cryptography.
//!
//! Times are durations since the connection began.

mod congestion;
mod erasure_code;
#[cfg(test)]
mod field_tests;
mod frame;
mod liveness;
mod pacer;
mod paged_bytes;
mod path_mtu;
#[cfg(test)]
mod profile_tests;
mod receive_buffer;
mod received_packets;
#[cfg(test)]
mod reconnect_tests;
mod resumption;
#[cfg(test)]
mod resumption_tests;
mod send_buffer;
mod sent_packets;
#[cfg(test)]
mod simulation;
mod snapshot;
mod stall;
#[cfg(test)]
mod sweep_tests;
mod tail_repair;
#[cfg(test)]
mod tail_repair_tests;
#[cfg(test)]
mod tests;
mod throttling;
mod transmit;

use std::time::Duration;

use bytes::{BufMut, Bytes};
use gannet_core::codec::DecodeError;

use crate::{ByteKind, throughput::Throughput};
use congestion::{RateController, Sample};
pub(super) use frame::MAX_NUMBER;
use frame::{Ack, Body, Frame};
use pacer::Pacer;
use receive_buffer::ReceiveBuffer;
use received_packets::ReceivedPackets;
pub(crate) use resumption::{LinkExpectation, MAX_ANSWER_PACKETS};
use send_buffer::SendBuffer;
use sent_packets::SentPackets;
pub(super) use snapshot::Snapshot;
pub(crate) use throttling::Throttling;

/// The largest UDP payload. It fits IPv6's minimum MTU, so almost no path drops it for its size.
pub(super) const MAX_DATAGRAM_BYTES: usize = 1232;
/// The largest UDP payload on a path that does. It fits the 576 bytes that every IPv4 host accepts.
const FALLBACK_DATAGRAM_BYTES: usize = 548;
/// [`MAX_DATAGRAM_BYTES`] for arithmetic with rates.
const PACKET_BYTES: f64 = MAX_DATAGRAM_BYTES as f64;
/// The stream bytes that may be sent before the receiver states its window.
const INITIAL_WINDOW_BYTES: u64 = 256 * 1024;
/// The most stream bytes that either side buffers per direction.
const MAX_WINDOW_BYTES: u64 = 32 << 20;
/// A client's first window. Each side's window grows by the bytes that it has read.
const INITIAL_CLIENT_WINDOW_BYTES: u64 = 8 << 20;
/// A write is refused while this much time of data is unsent, within `UNSENT_BYTES`.
const UNSENT_SECONDS: f64 = 0.010;
const UNSENT_BYTES: std::ops::RangeInclusive<usize> = 4 * 1024..=512 * 1024;
/// The most unsent bytes for the first trains.
const MAX_TRAIN_BYTES: usize = 32 * 1024;
/// A connection ends after this long without an authentic packet, beyond its path's delay.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A peer that is silent for this long beyond a round trip no longer counts as sharing its link.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(2);
/// A flow may be silent while this many bytes of others cross its link.
const TYPICAL_QUEUE_BYTES: f64 = 48_000.0;
/// An acknowledgement of a first flight may wait while the slower direction sends this many bytes.
const BYTES_PER_ACK: f64 = 2.5 * PACKET_BYTES;
/// During a transfer, the return direction has time for this many bytes between acknowledgements, so they take 8% of it.
const RETURN_BYTES_PER_ACK: f64 = 1000.0;
/// After this long without stream data, beyond the path's delay, the rate is forgotten.
const PAUSE_DURATION: Duration = Duration::from_secs(10);
/// Repair symbols follow their stream data at once. After this long, the bytes kept for them are released.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Client,
    Server,
}

/// Why a flow ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum FlowError {
    #[error("the remote closed the connection")]
    Closed,
    #[error("no packet arrived for {IDLE_TIMEOUT:?}")]
    IdleTimeout,
    #[error("malformed packet: {0}")]
    Malformed(#[from] DecodeError),
    #[error("stream offset {offset} is beyond the limit of {limit}")]
    WindowExceeded { offset: u64, limit: u64 },
    #[error("the stream's end at offset {offset} contradicts earlier packets")]
    InconsistentEnd { offset: u64 },
    #[error("acknowledgement of packet number or offset {value}, which was not sent")]
    UnsentAcknowledged { value: u64 },
}

/// A packet that has been decrypted.
#[derive(Clone)]
pub(super) struct Packet {
    pub number: u64,
    pub plaintext: Bytes,
    /// The size of its datagram.
    pub size: usize,
    /// When the host received it.
    pub arrival_time: Duration,
}

/// What a packet carried.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PacketContent {
    pub kind: ByteKind,
    /// The stream's bytes in it, if it has any.
    pub stream_bytes: Option<usize>,
}

/// One side of a connection.
pub(super) struct Flow {
    /// The content of the packet that was last polled or handled.
    pub last_content: PacketContent,
    role: Role,
    send_buffer: SendBuffer,
    receive_buffer: ReceiveBuffer,
    sent_packets: SentPackets,
    received_packets: ReceivedPackets,
    controller: RateController,
    pacer: Pacer,
    resumption: Option<resumption::Resumption>,
    transmission: transmit::State,
    stall: stall::State,
    liveness: liveness::State,
    /// The bytes per second that the peer last measured for this side's packets, or 0.
    outgoing_capacity: u64,
    /// What has arrived at the peer, and from it.
    throughputs: [Throughput; 2],
    throttling: throttling::State,
    /// Whether the peer has shown that it receives at its address. A server sends little until then.
    is_address_validated: bool,
    /// A server's count of the connections from its client's address that are uploading.
    uploader_count: u64,
    has_peer_backlog: bool,
    last_arrival_time: Duration,
    last_stream_arrival_time: Duration,
}

impl Flow {
    pub fn new(role: Role) -> Self {
        Self {
            last_content: PacketContent::default(),
            role,
            send_buffer: SendBuffer::default(),
            receive_buffer: ReceiveBuffer::new(match role {
                Role::Client => INITIAL_CLIENT_WINDOW_BYTES,
                Role::Server => INITIAL_WINDOW_BYTES,
            }),
            sent_packets: SentPackets::default(),
            received_packets: ReceivedPackets::default(),
            controller: RateController::new(),
            pacer: Pacer::new(),
            resumption: None,
            transmission: transmit::State::default(),
            stall: stall::State::default(),
            liveness: liveness::State::default(),
            outgoing_capacity: 0,
            throughputs: Default::default(),
            throttling: throttling::State::default(),
            is_address_validated: role == Role::Client,
            uploader_count: 1,
            has_peer_backlog: false,
            last_arrival_time: Duration::ZERO,
            last_stream_arrival_time: Duration::ZERO,
        }
    }

    /// Accepts a prefix of `bytes` and returns its length. A packet's worth may wait for a flush.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        self.send_buffer.write(bytes, self.get_unsent_limit())
    }

    /// Returns whether enough has been sent that a waiting writer should be woken.
    pub fn is_writable(&self) -> bool {
        self.send_buffer.count_unsent_bytes() <= self.get_unsent_limit() / 2
    }

    /// Returns the bytes that were written and are not acknowledged.
    pub fn count_buffered_bytes(&self) -> usize {
        (self.send_buffer.get_written_offset() - self.send_buffer.get_acknowledged_offset())
            as usize
    }

    pub fn flush(&mut self) {
        self.send_buffer.flush();
    }

    /// Ends the outgoing stream.
    pub fn finish(&mut self) {
        self.send_buffer.finish();
    }

    pub fn is_finished(&self) -> bool {
        self.send_buffer.is_finished()
    }

    /// Returns whether the whole outgoing stream, including its end, has been sent at least once.
    pub fn is_end_sent(&self) -> bool {
        self.send_buffer.is_end_sent()
    }

    /// Returns whether the peer has every byte written.
    pub fn is_delivered(&self) -> bool {
        self.send_buffer.is_delivered()
    }

    /// Moves received bytes into `output`, and returns how many.
    pub fn read(&mut self, output: impl BufMut) -> usize {
        self.receive_buffer.read(output)
    }

    pub fn count_readable_bytes(&self) -> usize {
        self.receive_buffer.count_readable_bytes()
    }

    /// Returns whether the whole incoming stream, including its end, has arrived.
    pub fn is_receive_complete(&self) -> bool {
        self.receive_buffer.is_complete()
    }

    /// Returns whether a server's connection is using, or about to use, the `[download, upload]` directions.
    pub fn get_activity(&self, now: Duration) -> [bool; 2] {
        // The share of a flow with a short answer would stay unused. Without a token, the answer has not been sized yet.
        let is_downloading = match self.transmission.permitted_bytes {
            0 => !self.is_delivered() || !self.is_address_validated,
            _ => self.count_buffered_bytes() > 2 * MAX_DATAGRAM_BYTES,
        };
        // A client exits after the end of its stream, and acknowledges nothing more.
        [
            is_downloading && !self.is_receive_complete(),
            self.has_peer_backlog,
        ]
        .map(|is_active| is_active && now < self.get_activity_deadline())
    }

    /// Returns when a silent peer stops counting as active, so that its reconnection gets the whole link.
    pub fn get_activity_deadline(&self) -> Duration {
        if self.resumption.is_some() && !self.is_address_validated {
            // If the link has become much slower, its neighbours must not each jump to the whole capacity.
            return self.last_arrival_time + IDLE_TIMEOUT;
        }
        let round_trip = self.sent_packets.get_round_trip();
        self.last_arrival_time
            + ACTIVITY_TIMEOUT.max(self.compute_transmission_time(TYPICAL_QUEUE_BYTES))
            + round_trip.map_or(Duration::ZERO, |rtt| rtt.smoothed)
    }

    /// Tells a server how many connections from its client's address are active in each direction.
    /// They most likely share one link, behind one NAT.
    pub fn set_sharer_counts(
        &mut self,
        [downloader_count, uploader_count]: [u64; 2],
        now: Duration,
    ) {
        self.controller.set_sharer_count(downloader_count);
        if uploader_count.max(1).ilog2() > self.uploader_count.max(1).ilog2()
            && !self.is_address_validated
        {
            self.received_packets.schedule_ack(now);
        }
        self.uploader_count = uploader_count;
    }

    /// Tells a server that its client has used the session key, so its address is not spoofed.
    pub fn validate_address(&mut self) {
        self.is_address_validated = true;
    }

    /// Applies a packet. An error ends the flow; bytes that have arrived can still be read.
    pub fn handle_packet(&mut self, packet: Packet) -> Result<(), FlowError> {
        let frame = Frame::decode(packet.plaintext)?;
        self.last_content = (frame.body).describe(self.receive_buffer.get_contiguous_offset());
        if self.received_packets.is_duplicate(packet.number) {
            return Ok(());
        }
        let time = packet.arrival_time;
        self.transmission.train_time = None;
        self.has_peer_backlog = frame.has_backlog;
        self.sent_packets.mtu.record_arrival(packet.size);
        if frame.body == Body::Empty {
            self.controller.has_tight_pairs = frame.is_throttled;
        }
        let is_first_answer = self.is_unanswered();
        self.measure_first_flight(&frame, packet.size, time);
        if frame.ack.is_none() && self.is_half_stalled(time) {
            // The link is back, and only an acknowledgement shows what it dropped.
            self.request_probe();
        }
        self.adapt_keepalive(time, frame.has_backlog);
        self.last_arrival_time = self.last_arrival_time.max(time);
        match &frame.ack {
            Some(ack) if ack.ranges[0].end == 0 => self.handle_announcement(ack),
            Some(ack) => self.handle_ack(ack, time)?,
            None => {}
        }
        match &frame.body {
            Body::Empty | Body::Ping { .. } => {
                if !self.is_address_validated {
                    // The client may have lost every copy of the response.
                    self.repeat_handshake();
                }
                if time > self.last_stream_arrival_time + REPAIR_TIMEOUT {
                    self.receive_buffer.release_memory();
                }
            }
            Body::Stream {
                offset,
                bytes,
                is_final,
            } => {
                self.last_stream_arrival_time = time;
                let end = offset + bytes.len() as u64;
                if !self.receive_buffer.insert(*offset, bytes)? {
                    return Ok(());
                }
                if *is_final {
                    self.receive_buffer.set_final_offset(end)?;
                }
            }
            Body::Repair {
                range,
                index,
                symbol,
            } => {
                self.receive_buffer
                    .insert_repair_symbol(range.clone(), *index, symbol)?;
            }
            Body::Close { final_offset } => {
                self.receive_buffer.set_final_offset(*final_offset)?;
                return Err(FlowError::Closed);
            }
        }
        let mut max_ack_delay = self.get_max_ack_delay();
        if !self.is_address_validated && frame.has_backlog {
            // These acknowledgements may carry the handshake response, so one covers three packets.
            max_ack_delay = max_ack_delay.max(self.compute_transmission_time(BYTES_PER_ACK));
        }
        let ack_deadline = self.received_packets.get_ack_deadline();
        let is_ack_earlier = ack_deadline.is_some_and(|deadline| deadline <= time + max_ack_delay);
        if frame.has_backlog && self.last_content.stream_bytes.is_some() && !is_ack_earlier {
            let interval = self.estimate_shared_transmission_time(RETURN_BYTES_PER_ACK);
            let round_trip = self.controller.get_min_rtt().unwrap_or_default();
            max_ack_delay = max_ack_delay.max(interval.min(round_trip / 4));
        }
        self.received_packets
            .insert(packet.number, packet.size, time, &frame, max_ack_delay);
        if is_first_answer {
            // The server sends little until this arrives.
            self.received_packets.schedule_ack(time);
        }
        if let (Role::Client, Some(round_trip)) = (self.role, self.controller.get_min_rtt()) {
            let [outgoing, incoming] = &mut self.throughputs;
            incoming.add_arrival(time, self.received_packets.get_total_bytes(), round_trip);
            if let Some(ack) = &frame.ack {
                outgoing.add_arrival(ack.arrival.time, ack.arrival.total_bytes, round_trip);
            }
        }
        self.update_wait(time);
        self.update_throttling(&frame, time);
        Ok(())
    }

    fn handle_ack(&mut self, ack: &Ack, now: Duration) -> Result<(), FlowError> {
        for (value, limit) in [
            (ack.ranges[0].end, self.get_next_packet_number()),
            (ack.contiguous_offset, self.send_buffer.get_sent_offset()),
        ] {
            if value > limit {
                return Err(FlowError::UnsentAcknowledged { value });
            }
        }
        self.send_buffer
            .handle_ack(ack.contiguous_offset, ack.window_bytes);
        if self.role == Role::Client {
            self.controller.set_sharer_count(ack.sharer_count);
        }
        self.outgoing_capacity = ack.capacity;
        self.pacer.refill(now, &self.controller);
        let was_in_first_flight = self.is_in_first_flight();
        self.raise_queue_allowance(ack.queue_allowance);
        let timed_packet = self.sent_packets.handle_ack(ack, now);
        if let (Some(packet), Some(round_trip)) = (timed_packet, self.sent_packets.get_round_trip())
        {
            self.transmission.record_progress(now);
            self.transmission.is_confirmation_due |= was_in_first_flight;
            let sample = Sample {
                send_time: packet.time.as_secs_f64(),
                sent_bytes: packet.total_bytes as f64,
                pacing: packet.pacing,
                arrival_time: ack.arrival.time.as_secs_f64(),
                arrived_bytes: ack.arrival.total_bytes as f64,
                rtt: round_trip.latest.as_secs_f64(),
                ack_time: now.as_secs_f64(),
            };
            let capacity = (ack.capacity > 0).then_some(ack.capacity as f64);
            self.controller.handle_sample(sample, capacity);
            self.resumption.take_if(|_| capacity.is_some());
        }
        Ok(())
    }

    pub fn get_acknowledged_offset(&self) -> u64 {
        self.send_buffer.get_acknowledged_offset()
    }

    /// Returns the stream bytes that are known to have arrived, over both directions.
    fn count_delivered_bytes(&self) -> u64 {
        self.send_buffer.get_acknowledged_offset() + self.receive_buffer.get_contiguous_offset()
    }

    fn get_unsent_limit(&self) -> usize {
        // Before the link is measured, the bytes that may leave at once fill the first trains.
        let (rate, train_bytes) = match self.controller.has_capacity() {
            true => (self.controller.get_rate(), 0),
            false => (self.get_resumed_rate(), self.count_free_window_bytes()),
        };
        let limit = (rate * UNSENT_SECONDS) as usize;
        (limit.clamp(*UNSENT_BYTES.start(), *UNSENT_BYTES.end()))
            .max(train_bytes.min(MAX_TRAIN_BYTES))
    }

    /// Returns the longest delay of an acknowledgement, which is an eighth of the round trip.
    fn get_max_ack_delay(&self) -> Duration {
        let delay = self.controller.get_min_rtt().unwrap_or_default() / 8;
        delay.clamp(Duration::from_millis(1), Duration::from_millis(100))
    }
}
