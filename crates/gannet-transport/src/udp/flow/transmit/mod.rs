//! What a flow sends next, and when.

mod ping;
mod resend;

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use gannet_core::codec::{ByteCounter, Writer};

use super::{
    Flow, FlowError, MAX_DATAGRAM_BYTES, PAUSE_DURATION, Role,
    frame::{Ack, Body, Frame, MAX_REPAIR_HEADER_BYTES},
    resumption::MAX_FIRST_FLIGHT_BYTES,
    send_buffer::Span,
    sent_packets::SentPacket,
    tail_repair::{build_repair_symbols, compute_split_bytes},
};

/// The bytes in flight that stop a first flight. With its repair symbols, those of eight clients fit a 32-packet queue.
const CLIENT_FIRST_FLIGHT_BYTES: usize = 3 * MAX_DATAGRAM_BYTES;
const SERVER_FIRST_FLIGHT_BYTES: usize = 10 * MAX_DATAGRAM_BYTES;
/// A client then continues up to the limit of its first flight at one packet per interval.
/// A full queue therefore drops these packets and not the first ones of another client.
const EXTENDED_FLIGHT_INTERVAL: Duration = Duration::from_millis(1);
/// The first packets of each side, which each carry its handshake message. Random loss spares one of them.
const HANDSHAKE_COPY_COUNT: u64 = 2;
/// The same on a link that is remembered to be lossy.
const LOSSY_HANDSHAKE_COPY_COUNT: u64 = 4;
/// A longer round trip is a queue of the flows that share the link, even for one that has never seen it empty.
/// Each then keeps only this much of its share in flight.
const MAX_SHARED_ROUND_TRIP: Duration = Duration::from_millis(2500);
const MIN_IN_FLIGHT_BYTES: usize = 4 * MAX_DATAGRAM_BYTES;
/// Until a client's address is validated, a server sends at most this many times the bytes received.
const AMPLIFICATION_FACTOR: u64 = 3;
/// Repair symbols need a window of this many of them per round trip. A longer round trip is mostly a queue, which they would lengthen.
const MIN_REPAIR_WINDOW_SYMBOLS: f64 = 3.0;
const MAX_REPAIR_GAIN: Duration = Duration::from_secs(1);
/// A short stream gets one further symbol per this many bytes.
const STREAM_BYTES_PER_SYMBOL: u64 = 10_000;
/// Over a series of tails, symbols may exceed this fraction of the stream only by the allowance. Otherwise
/// a writer that pauses after every packet, as under a rate limit, would send everything twice.
const STREAM_BYTES_PER_REPAIR_BYTE: i64 = 16;
/// The second allowance is for a link that is remembered to be lossy.
const REPAIR_ALLOWANCE_BYTES: [i64; 2] = [
    3 * MAX_DATAGRAM_BYTES as i64,
    12 * MAX_DATAGRAM_BYTES as i64,
];
const MAX_EARNED_REPAIR_BYTES: i64 = 8 * MAX_DATAGRAM_BYTES as i64;
/// A pause of the stream for this long starts a new series.
const REPAIR_SERIES_GAP: Duration = Duration::from_secs(1);
/// The packets of the shortest train that measures a link.
const MIN_TRAIN_PACKETS: usize = 3;
/// A client pads its first flight to this size, so that the server may answer with such a train.
const MIN_FIRST_FLIGHT_BYTES: u64 = 1450;
/// A bound on a packet without stream data or a repair symbol, while the address is not validated.
const SMALL_PACKET_BYTES: usize = 160;
/// A packet counts as back to back if it leaves within this time of the previous one.
const BACK_TO_BACK_GAP: Duration = Duration::from_micros(30);

#[derive(Default)]
pub(super) struct State {
    next_number: u64,
    /// The first of the latest packets that carry the handshake message.
    handshake_start_number: u64,
    total_bytes: u64,
    /// When the last packet that elicits an acknowledgement left.
    last_send_time: Option<Duration>,
    last_stream_send_time: Duration,
    /// When a packet in flight was last acknowledged or a probe was sent, and the probes since.
    progress_time: Duration,
    probe_count: u32,
    /// Since when no stream data has been ready, as of the last poll.
    idle_start: Option<Duration>,
    is_probe_requested: bool,
    /// Whether a client has been answered, and has sent nothing since that would be repeated if lost.
    pub is_confirmation_due: bool,
    advertised_offset: u64,
    /// The first packet with stream data for which no repair symbols were built.
    first_unprotected_number: Option<u64>,
    /// The highest stream offset that had been sent before that packet.
    unprotected_offset: u64,
    has_built_repair: bool,
    /// The bytes of symbols in the current series, less those that its stream bytes have earned.
    unearned_repair_bytes: i64,
    first_flight_limit: Option<u64>,
    first_ping_delay: Option<Duration>,
    /// The remembered bytes per second of a link that this flow has to itself, or 0.
    pub expected_capacity: f64,
    resend: resend::State,
    /// What a client that has proved its address lets a server send before any acknowledgement.
    pub permitted_bytes: usize,
    /// The further bytes that its announcement permits. They outlast the resumption, which may have sent them.
    pub announced_window_bytes: u64,
    pub is_padding_waived: bool,
    /// What a client's first packets tell the server about the link.
    pub announcement: Option<Ack>,
    repair_symbols: VecDeque<Body>,
    /// The time of the last poll, if that returned a packet and nothing has arrived since.
    pub train_time: Option<Duration>,
}

/// What is ready to be sent, subject to the pacer.
enum Work {
    Stream,
    BuildRepair,
    SendRepair,
}

impl State {
    pub fn record_progress(&mut self, now: Duration) {
        self.progress_time = now;
        self.probe_count = 0;
        self.resend = resend::State::default();
    }
}

impl Flow {
    pub fn get_next_packet_number(&self) -> u64 {
        self.transmission.next_number
    }

    /// Makes a client's first flight end after about `byte_count` bytes, or one packet if that is more.
    pub(super) fn limit_first_flight(&mut self, byte_count: u64) {
        self.transmission.first_flight_limit = Some(byte_count.max(1));
    }

    /// Lets a server's first flight have `packet_count` packets, whatever it has received.
    pub fn permit_answer(&mut self, packet_count: u8) {
        self.transmission.permitted_bytes = usize::from(packet_count) * MAX_DATAGRAM_BYTES;
    }

    /// Retransmits what a client sent before `probe_time`, if it is still unanswered although a
    /// probe from that time was answered. Nothing else tells a lost first flight from a queued one.
    pub fn declare_first_flight_lost(&mut self, probe_time: Duration) {
        if self.is_in_first_flight() {
            self.sent_packets.declare_overtaken(probe_time);
            self.resumption = None;
            self.repeat_handshake();
            self.limit_first_flight(
                self.get_first_flight_limit()
                    .min(CLIENT_FIRST_FLIGHT_BYTES as u64),
            );
            self.request_probe();
        }
    }

    /// Returns whether the next packet may leave out the handshake message, because earlier ones
    /// have carried it. It stays true until that packet is polled.
    pub fn is_continuation_due(&self, now: Duration) -> bool {
        if self.is_address_validated && !self.is_in_first_flight() {
            return false;
        }
        if self.get_resend_deadline().is_some_and(|time| time <= now) {
            return false;
        }
        let state = &self.transmission;
        let work = self.find_work().filter(|(time, _)| *time <= now);
        let is_handshake_sent = state.next_number
            >= state.handshake_start_number + self.count_handshake_copies()
            && !state.is_probe_requested;
        match self.role {
            Role::Client => is_handshake_sent && state.probe_count == 0 && work.is_some(),
            // A symbol that was built earlier may leave no room for the message.
            Role::Server if matches!(work, Some((_, Work::SendRepair))) => true,
            Role::Server => {
                is_handshake_sent && self.get_probe_deadline().is_none_or(|time| time > now)
            }
        }
    }

    fn count_handshake_copies(&self) -> u64 {
        match self.sent_packets.is_known_lossy() {
            true => LOSSY_HANDSHAKE_COPY_COUNT,
            false => HANDSHAKE_COPY_COUNT,
        }
    }

    /// Makes the next packets carry the handshake message.
    pub(super) fn repeat_handshake(&mut self) {
        self.transmission.handshake_start_number = self.transmission.next_number;
    }

    fn get_first_flight_limit(&self) -> u64 {
        self.transmission
            .first_flight_limit
            .unwrap_or(MAX_FIRST_FLIGHT_BYTES)
    }

    /// Appends the plaintext of the next packet to `output`, or returns `false` if none is due.
    /// `overhead_bytes` is what the header and the encryption will add.
    pub fn poll_packet(
        &mut self,
        now: Duration,
        overhead_bytes: usize,
        output: &mut Vec<u8>,
    ) -> Result<bool, FlowError> {
        if self.transmission.train_time.take() != Some(now) {
            self.handle_deadlines(now)?;
        }
        if self.is_window_update_due() {
            self.received_packets.schedule_ack(now);
        }
        let datagram_bytes = self.sent_packets.mtu.get_datagram_bytes();
        let new_offset = self.send_buffer.get_sent_offset();
        if let Some(start) = self.transmission.idle_start.take() {
            self.controller.add_idle_time(now.saturating_sub(start));
        }
        if self.send_buffer.peek_span(MAX_DATAGRAM_BYTES).is_none() {
            self.transmission.idle_start = Some(now);
        }
        let Some((mut frame, span)) = self.select_frame(now, datagram_bytes - overhead_bytes)
        else {
            return Ok(false);
        };
        self.last_content = frame.body.describe(new_offset);
        let last_send_time = self.transmission.last_send_time;
        frame.is_back_to_back = last_send_time.is_some_and(|time| now <= time + BACK_TO_BACK_GAP);
        let has_unsent_bytes = self.send_buffer.count_unsent_bytes() > 0;
        frame.is_throttled = match frame.body {
            Body::Empty => self.received_packets.has_tight_pairs(),
            _ => has_unsent_bytes && self.controller.is_throttled(),
        };
        frame.has_backlog = match (self.role, &frame.body) {
            (Role::Client, _) | (_, Body::Repair { .. }) => has_unsent_bytes,
            // This tells a client that gets only small packets that it is missing others.
            (Role::Server, _) => !self.is_delivered(),
        };
        self.update_throttling(&frame, now);
        let start = output.len();
        frame.encode(output);
        if let Some(span) = &span {
            // The stream's bytes end the frame, so they go from the buffer straight to `output`.
            self.send_buffer.copy_bytes(&span.range, output);
            self.last_content.stream_bytes = Some((span.range.end - span.range.start) as usize);
        }
        self.record_packet(&frame, span, output.len() - start + overhead_bytes, now);
        self.transmission.train_time = Some(now);
        Ok(true)
    }

    /// Applies what is due at `now`, which is the same for all packets of a train.
    fn handle_deadlines(&mut self, now: Duration) -> Result<(), FlowError> {
        if self
            .get_idle_deadline()
            .is_some_and(|deadline| now >= deadline)
        {
            return Err(FlowError::IdleTimeout);
        }
        while let Some(packet) = self.sent_packets.pop_lost_packet(now) {
            if self.sent_packets.mtu.record_loss(
                packet.size,
                packet.time,
                now,
                self.controller.is_link_shared(),
            ) {
                // Those losses said nothing about the rate.
                self.controller.restart();
            }
            if let Some(span) = packet.span {
                self.send_buffer.mark_lost(span);
            }
        }
        if self.get_resend_deadline().is_some_and(|time| time <= now) {
            self.resend_tail(now);
        }
        self.pacer.refill(now, &self.controller);
        Ok(())
    }

    /// Returns whether so much has been read that the peer must be told.
    pub fn is_window_update_due(&self) -> bool {
        let opened_bytes =
            self.receive_buffer.get_permitted_offset() - self.transmission.advertised_offset;
        opened_bytes >= self.receive_buffer.get_window_bytes() / 4
    }

    /// Appends the plaintext of a packet that ends the connection, or returns `false` if none may be sent.
    pub fn write_close_packet(&mut self, overhead_bytes: usize, output: &mut Vec<u8>) -> bool {
        if !self.has_amplification_budget(SMALL_PACKET_BYTES) {
            return false;
        }
        let final_offset = self.send_buffer.get_written_offset();
        let frame = Frame::new(None, Body::Close { final_offset });
        frame.encode(output);
        self.last_content = frame.body.describe(0);
        self.record_packet(&frame, None, output.len() + overhead_bytes, Duration::ZERO);
        true
    }

    /// Returns when [`Flow::poll_packet`] is next due, unless a packet arrives or the stream is used.
    pub fn get_deadline(&self) -> Duration {
        let mut deadlines = [
            self.sent_packets.get_loss_deadline(),
            None,
            None,
            None,
            self.get_idle_deadline(),
            self.get_resend_deadline(),
        ];
        if self.has_amplification_budget(SMALL_PACKET_BYTES) {
            deadlines[1] = self.received_packets.get_ack_deadline();
            deadlines[2] = self.get_probe_deadline();
            deadlines[3] = self.find_work().map(|(time, _)| time);
        }
        let deadline = deadlines.into_iter().flatten().min();
        deadline.expect("a server has an idle deadline, and a client a probe deadline")
    }

    /// Returns when stream data was last sent or received.
    pub(super) fn get_last_stream_time(&self) -> Duration {
        self.last_stream_arrival_time
            .max(self.transmission.last_stream_send_time)
    }

    fn select_frame(&mut self, now: Duration, capacity: usize) -> Option<(Frame, Option<Span>)> {
        if !self.has_amplification_budget(SMALL_PACKET_BYTES) {
            return None;
        }
        let symbol_bytes = capacity - MAX_REPAIR_HEADER_BYTES;
        while let Some((_, work)) = self.find_work().filter(|(time, _)| *time <= now) {
            match work {
                Work::Stream
                    if self.is_address_validated
                        && !self.is_in_first_flight()
                        && self.sent_packets.mtu.take_probe() =>
                {
                    // The frame's flags take one byte.
                    let padding_bytes = capacity + MAX_DATAGRAM_BYTES
                        - self.sent_packets.mtu.get_datagram_bytes()
                        - 1;
                    return Some((Frame::new(None, Body::Ping { padding_bytes }), None));
                }
                Work::Stream => return self.build_stream_frame(now, symbol_bytes),
                Work::BuildRepair => {
                    let first_number = self.transmission.first_unprotected_number.take()?;
                    self.transmission.has_built_repair = true;
                    self.transmission.repair_symbols = build_repair_symbols(
                        &self.send_buffer,
                        self.sent_packets.list_ranges_from(first_number),
                        symbol_bytes,
                        self.sent_packets.estimate_loss_fraction(),
                    );
                    // A client's first flight has had its own symbol.
                    let earned_count = self.send_buffer.get_sent_offset() / STREAM_BYTES_PER_SYMBOL
                        + u64::from(self.role == Role::Server);
                    if !self.sent_packets.is_known_lossy() {
                        (self.transmission.repair_symbols).truncate(earned_count.max(1) as usize);
                    }
                }
                Work::SendRepair => {
                    let body = self.transmission.repair_symbols.pop_front()?;
                    // The header may have grown, or the datagram shrunk, since the symbol was built.
                    if matches!(&body, Body::Repair { symbol, .. } if symbol.len() > symbol_bytes) {
                        continue;
                    }
                    let mut frame = Frame::new(None, body);
                    frame.is_urgent = self.transmission.repair_symbols.is_empty();
                    return Some((frame, None));
                }
            }
        }
        let is_due = |deadline: Option<Duration>| deadline.is_some_and(|deadline| deadline <= now);
        let state = &self.transmission;
        let is_flight_complete =
            self.send_buffer.get_sent_offset() > 0 && state.first_unprotected_number.is_none();
        let missing_bytes = MIN_FIRST_FLIGHT_BYTES.saturating_sub(state.total_bytes) as usize;
        if self.is_in_first_flight()
            && is_flight_complete
            && missing_bytes > 0
            && !state.is_padding_waived
        {
            let overhead_bytes = self.sent_packets.mtu.get_datagram_bytes() - capacity;
            let padding_bytes = missing_bytes
                .saturating_sub(overhead_bytes)
                .min(symbol_bytes);
            // An acknowledgement might not fit beside the padding.
            return Some((Frame::new(None, Body::Ping { padding_bytes }), None));
        }
        let body = if is_due(self.get_probe_deadline()) {
            self.record_probe(now);
            Body::Ping { padding_bytes: 0 }
        } else if is_due(self.received_packets.get_ack_deadline()) {
            Body::Empty
        } else {
            return None;
        };
        Some((Frame::new(self.build_ack(now), body), None))
    }

    /// Returns the next paced work and the time from which it may be done.
    fn find_work(&self) -> Option<(Duration, Work)> {
        let state = &self.transmission;
        let unacknowledged_bytes =
            self.send_buffer.get_written_offset() - self.send_buffer.get_acknowledged_offset();
        // A server saves its budget until the start of its stream can leave as one train.
        let sent_packet_count = self
            .send_buffer
            .get_sent_offset()
            .div_ceil(MAX_DATAGRAM_BYTES as u64);
        let packet_count = MIN_TRAIN_PACKETS
            .saturating_sub(sent_packet_count as usize)
            .max(1);
        let needed_bytes = (packet_count * MAX_DATAGRAM_BYTES)
            .min(unacknowledged_bytes as usize + packet_count * SMALL_PACKET_BYTES);
        if !self.has_amplification_budget(needed_bytes) {
            return None;
        }
        let send_time = self.pacer.get_send_time(&self.controller);
        let has_data = self.send_buffer.peek_span(MAX_DATAGRAM_BYTES).is_some();
        if has_data && self.count_unresolved_bytes() < self.get_in_flight_limit() {
            return Some((send_time, Work::Stream));
        }
        if !state.repair_symbols.is_empty() {
            return Some((send_time, Work::SendRepair));
        }
        // A client's first flight holds its request, so it is protected even if more data waits.
        let is_first_flight = self.is_in_first_flight();
        let is_extended_flight = is_first_flight
            && has_data
            && (self.send_buffer.get_sent_offset() < self.get_first_flight_limit()
                || (state.resend.count > 0 && self.send_buffer.has_lost_span()));
        if is_extended_flight && state.has_built_repair {
            return Some((
                state.last_stream_send_time + EXTENDED_FLIGHT_INTERVAL,
                Work::Stream,
            ));
        }
        let is_unprotected_request = is_first_flight && !state.has_built_repair;
        // After a single packet, the symbol is the handshake's second copy, and its spacing measures the link.
        let is_handshake_copy = is_unprotected_request && state.next_number < HANDSHAKE_COPY_COUNT;
        let is_tail = state.first_unprotected_number.is_some()
            && (!has_data || is_unprotected_request)
            && (is_handshake_copy || self.is_repair_affordable());
        // The wait lets a writer that only paused continue.
        let wait = self.get_max_ack_delay() / 4 + Duration::from_millis(1);
        if is_tail {
            return Some((state.last_stream_send_time + wait, Work::BuildRepair));
        }
        let resumed_time = self.get_resumed_send_time().filter(|_| has_data);
        resumed_time.map(|time| (time, Work::Stream))
    }

    /// Returns whether a symbol from each flow on the link takes less time than the round trip that it may save.
    fn is_repair_affordable(&self) -> bool {
        let round_trip = self
            .controller
            .get_min_rtt()
            .filter(|_| self.outgoing_capacity > 0);
        let gain = round_trip.map_or(MAX_REPAIR_GAIN, |time| time.min(MAX_REPAIR_GAIN));
        let symbol_bytes = self.count_buffered_bytes().min(MAX_DATAGRAM_BYTES);
        self.estimate_shared_transmission_time(MIN_REPAIR_WINDOW_SYMBOLS * symbol_bytes as f64)
            <= gain
            && self.transmission.unearned_repair_bytes
                < REPAIR_ALLOWANCE_BYTES[usize::from(self.sent_packets.is_known_lossy())]
    }

    /// Returns the frame without its bytes, and their span.
    fn build_stream_frame(
        &mut self,
        now: Duration,
        symbol_bytes: usize,
    ) -> Option<(Frame, Option<Span>)> {
        let pause = now.saturating_sub(self.transmission.last_stream_send_time);
        if pause > PAUSE_DURATION && pause > PAUSE_DURATION + self.get_delay_allowance() {
            self.controller.restart();
            self.resumption = None;
        }
        let is_announcing =
            self.is_unanswered() && self.transmission.next_number < self.count_handshake_copies();
        let ack = match is_announcing {
            true => self.transmission.announcement.clone(),
            false => self.build_ack(now),
        };
        let mut ack_size = ByteCounter::default();
        ack.iter().for_each(|ack| ack.encode(&mut ack_size));
        let mut offset_size = ByteCounter::default();
        offset_size.write_varint(self.send_buffer.peek_span(symbol_bytes)?.range.start);
        // Full packets have equal sizes, so that one system call can send many.
        let max_bytes = (symbol_bytes + 1)
            .saturating_sub(offset_size.0 + ack_size.0)
            .max(1);
        if self.transmission.first_unprotected_number.is_none() {
            self.transmission.unprotected_offset = self.send_buffer.get_sent_offset();
        }
        let tail_bytes =
            self.send_buffer.get_written_offset() - self.transmission.unprotected_offset;
        let split_bytes =
            compute_split_bytes(tail_bytes as usize).filter(|_| self.is_repair_affordable());
        let span = (self.send_buffer).peek_span(max_bytes.min(split_bytes.unwrap_or(max_bytes)))?;
        self.send_buffer.mark_sent(&span);
        let state = &mut self.transmission;
        if now > state.last_stream_send_time + REPAIR_SERIES_GAP {
            state.unearned_repair_bytes = state.unearned_repair_bytes.min(0);
        }
        let earned_bytes =
            (span.range.end - span.range.start) as i64 / STREAM_BYTES_PER_REPAIR_BYTE;
        state.unearned_repair_bytes =
            (state.unearned_repair_bytes - earned_bytes).max(-MAX_EARNED_REPAIR_BYTES);
        state.last_stream_send_time = now;
        state
            .first_unprotected_number
            .get_or_insert(state.next_number);
        let body = Body::Stream {
            offset: span.range.start,
            bytes: Bytes::new(),
            is_final: span.is_final,
        };
        let mut frame = Frame::new(ack, body);
        frame.is_urgent = self.is_in_first_flight()
            && (!self.transmission.has_built_repair || self.transmission.probe_count > 0);
        Some((frame, Some(span)))
    }

    /// Builds an acknowledgement if one is scheduled, even for later.
    fn build_ack(&mut self, now: Duration) -> Option<Ack> {
        self.received_packets.get_ack_deadline()?;
        let arrival = self.received_packets.get_latest_arrival();
        let contiguous_offset = self.receive_buffer.get_contiguous_offset();
        self.transmission.advertised_offset = self.receive_buffer.get_permitted_offset();
        let ranges = self.received_packets.list_ack_ranges();
        self.received_packets.mark_ack_sent();
        Some(Ack {
            ranges,
            arrival,
            delay: now.saturating_sub(arrival.time),
            contiguous_offset,
            window_bytes: self.transmission.advertised_offset - contiguous_offset,
            capacity: self.received_packets.estimate_capacity(),
            sharer_count: self.uploader_count,
            queue_allowance: self.get_queue_allowance(),
        })
    }

    fn record_packet(&mut self, frame: &Frame, span: Option<Span>, size: usize, now: Duration) {
        let state = &mut self.transmission;
        state.total_bytes += size as u64;
        state.next_number += 1;
        // Nothing else would carry a second copy of the response to a client whose first flight was lost.
        if !self.is_address_validated
            && self.receive_buffer.get_contiguous_offset() == 0
            && state.next_number < HANDSHAKE_COPY_COUNT
        {
            self.received_packets.schedule_ack(now);
        }
        if let Body::Repair { .. } = frame.body {
            state.unearned_repair_bytes += size as i64;
        }
        if frame.body.elicits_ack() {
            state.last_send_time = Some(now);
            state.is_confirmation_due = false;
            self.stall.record_transmission(now);
            match &mut self.resumption {
                Some(resumption) => {
                    resumption.record_packet(size, self.controller.get_sharer_count(), now)
                }
                None => self.pacer.consume(size),
            }
            self.sent_packets.insert(SentPacket {
                number: state.next_number - 1,
                time: now,
                size,
                total_bytes: state.total_bytes,
                pacing: self.controller.get_pacing(),
                span,
            });
        }
    }

    pub(super) fn is_in_first_flight(&self) -> bool {
        self.role == Role::Client && self.sent_packets.get_round_trip().is_none()
    }

    /// Returns the bytes that may be sent before the next acknowledgement.
    pub(super) fn count_free_window_bytes(&self) -> usize {
        let limit = match self.is_in_first_flight() {
            true => self.get_first_flight_limit() as usize,
            false => self.get_in_flight_limit(),
        };
        limit.saturating_sub(self.sent_packets.get_in_flight_bytes())
    }

    fn get_in_flight_limit(&self) -> usize {
        let first_flight_bytes = match self.role {
            Role::Client => CLIENT_FIRST_FLIGHT_BYTES,
            // The rest is paced.
            Role::Server if self.resumption.is_some() => (self.transmission.permitted_bytes)
                .clamp(CLIENT_FIRST_FLIGHT_BYTES, SERVER_FIRST_FLIGHT_BYTES),
            Role::Server => SERVER_FIRST_FLIGHT_BYTES.max(self.transmission.permitted_bytes),
        };
        let Some(rtt) = self.sent_packets.get_round_trip() else {
            return match self.role {
                Role::Client => first_flight_bytes.min(self.get_first_flight_limit() as usize),
                Role::Server => first_flight_bytes,
            };
        };
        let limit = if self.controller.is_link_shared()
            && rtt.smoothed.max(rtt.latest) > MAX_SHARED_ROUND_TRIP
        {
            let rate = self.controller.get_rate().min(self.controller.get_share());
            MAX_DATAGRAM_BYTES.max((rate * MAX_SHARED_ROUND_TRIP.as_secs_f64()) as usize)
        } else if let Some(window_bytes) = self.controller.get_window_bytes() {
            MIN_IN_FLIGHT_BYTES.max(window_bytes as usize)
        } else {
            let round_trip = self.controller.get_window_rtt(rtt.smoothed);
            let duration = 2 * (round_trip + self.get_max_ack_delay()) + Duration::from_millis(10);
            MIN_IN_FLIGHT_BYTES.max((self.controller.get_rate() * duration.as_secs_f64()) as usize)
        };
        if self.controller.has_capacity() {
            return limit;
        }
        // Until the link is measured, the limit grows with the bytes delivered, as in slow start.
        // A server's first flight may have waited for validation, so on an unshared link a second follows it.
        // A client's may have been only a request, so there it may still send a whole one.
        let initial_bytes = match self.role {
            _ if self.controller.is_link_shared() => first_flight_bytes,
            Role::Server => 2 * first_flight_bytes,
            Role::Client => first_flight_bytes.max(self.get_first_flight_limit() as usize),
        };
        limit.min(initial_bytes + self.send_buffer.get_acknowledged_offset() as usize)
    }

    /// Returns whether `byte_count` more bytes stay below the limit for an unvalidated address.
    fn has_amplification_budget(&self, byte_count: usize) -> bool {
        let limit = AMPLIFICATION_FACTOR * self.received_packets.get_total_bytes()
            + self.transmission.permitted_bytes as u64
            + self.transmission.announced_window_bytes;
        self.is_address_validated || self.transmission.total_bytes + (byte_count as u64) < limit
    }
}
