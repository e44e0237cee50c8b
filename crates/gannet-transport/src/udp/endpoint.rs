//! One side of a connection: joins its flow, its keys and its socket.

use std::{
    cell::Cell,
    io,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::BytesMut;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::{
    activity::{Activity, Arrival, SentBytes},
    count_header_bytes,
    flow::{Flow, FlowError, PacketContent, Role},
    packet::{PacketCipher, count_handshake_bytes},
    send_budget::SendBudget,
    socket::{Datagrams, Socket},
};
use crate::{
    ByteCounters, ByteKind, Confirmation, PathTiming, TransportError,
    counters::{Direction, PendingCounts},
    noise::TAG_BYTES,
};

/// How long a client that has not confirmed the handshake may be silent, beyond its path's delay.
pub(super) const VALIDATION_TIMEOUT: Duration = Duration::from_secs(30);
/// With fewer free permits, the path's delay does not count, because a spoofed client can feign any.
const MIN_FREE_VALIDATION_PERMITS: usize = super::MAX_UNVALIDATED_CONNECTIONS / 2;
/// How long an abandoned connection keeps trying to deliver what was written.
const LINGER_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_SILENCE_BEFORE_LINGER: Duration = Duration::from_secs(2);
/// A close is not retransmitted, so it is sent this many times.
const CLOSE_PACKET_COUNT: usize = 2;

thread_local! {
    /// The buffers of a batch, a header and a plaintext, kept between transmissions.
    static SEND_BUFFERS: Cell<[Vec<u8>; 3]> = Cell::default();
}

pub(super) struct Endpoint {
    pub flow: Flow,
    /// A server replaces it with a part of its own total.
    pub send_budget: SendBudget,
    /// Why the connection ended, once it has.
    pub error: Option<TransportError>,
    /// Where the flow's allowance is published.
    pub timing: PathTiming,
    path: Path,
    cipher: PacketCipher,
    validation: Validation,
    is_validation_strict: bool,
    activity: Activity,
    received_packet_count: u64,
    counters: ByteCounters,
    sharing: Option<Sharing>,
    start_time: Instant,
    /// When to give up on undelivered bytes. Set once both halves are dropped.
    linger_deadline: Option<Duration>,
}

pub(super) struct Path {
    pub socket: Arc<Socket>,
    pub remote_address: SocketAddr,
    pub local_ip: Option<IpAddr>,
}

/// What waits for the peer to confirm the handshake.
pub(super) enum Validation {
    AwaitingServer(oneshot::Sender<Result<(), TransportError>>),
    AwaitingClient {
        permit: OwnedSemaphorePermit,
        confirmation: Confirmation,
    },
    Done,
}

/// What the connections from one address have in common.
#[derive(Default)]
pub(super) struct SharedLink {
    /// The connections that are `[downloading, uploading]`.
    counts: [AtomicU64; 2],
    /// The latest queue allowance that any of them has measured.
    queue_allowance_ms: AtomicU64,
}

/// This connection's part in the counts of its address.
struct Sharing {
    link: Arc<SharedLink>,
    activity: [bool; 2],
}

/// Datagrams for one system call. All but the last have the same size.
struct Batch {
    contents: Vec<u8>,
    datagram_bytes: usize,
    counts: PendingCounts,
}

impl Endpoint {
    /// `start_time` is not after the first packet's arrival. A server's connections from one address have one `shared_link`.
    pub fn new(
        path: Path,
        cipher: PacketCipher,
        validation: Validation,
        counters: ByteCounters,
        start_time: Instant,
        shared_link: Option<Arc<SharedLink>>,
    ) -> Self {
        let is_crowded = matches!(&validation, Validation::AwaitingClient { permit, .. } if permit.semaphore().available_permits() < MIN_FREE_VALIDATION_PERMITS);
        Self {
            is_validation_strict: is_crowded,
            flow: Flow::new(match validation {
                Validation::AwaitingServer(_) => Role::Client,
                _ => Role::Server,
            }),
            send_budget: SendBudget::new(Arc::default()),
            error: None,
            timing: PathTiming::default(),
            path,
            cipher,
            validation,
            activity: Activity::default(),
            received_packet_count: 0,
            counters,
            sharing: shared_link.map(|link| Sharing {
                link,
                activity: [false; 2],
            }),
            start_time,
            linger_deadline: None,
        }
    }

    pub fn handle_datagrams(&mut self, mut datagrams: Datagrams) {
        let arrival_time = (datagrams.arrival_time).saturating_duration_since(self.start_time);
        let (mut counts, mut latest) = (PendingCounts::default(), None::<Arrival>);
        while !datagrams.bytes.is_empty() {
            let bytes = match datagrams.bytes.len() > datagrams.stride {
                true => datagrams.bytes.split_to(datagrams.stride),
                false => std::mem::take(&mut datagrams.bytes),
            };
            let (size, handshake_bytes) = (bytes.len(), count_handshake_bytes(&bytes));
            if let Some(number) = self.handle_datagram(bytes, arrival_time) {
                self.received_packet_count += 1;
                let content = self.flow.last_content;
                self.count_datagram(&mut counts, size, handshake_bytes, content);
                let arrival = latest.get_or_insert(Arrival {
                    time: self.start_time + arrival_time,
                    numbers: number..number,
                    size,
                    total_bytes: 0,
                    content,
                });
                arrival.numbers.end = arrival.numbers.end.max(number + 1);
                arrival.total_bytes += size;
                arrival.size = size;
                if content.stream_bytes.is_some() {
                    arrival.content = content;
                }
            }
        }
        if let Some(arrival) = latest {
            let missed_count = arrival
                .numbers
                .end
                .saturating_sub(self.received_packet_count);
            self.counters.set_missed_packet_count(missed_count);
            let (timeline, snapshot) = (self.counters.get_timeline(), self.flow.take_snapshot());
            self.counters.set_outcome_bytes(snapshot.outcome_bytes);
            self.activity.record_arrival(timeline, arrival, snapshot);
            self.counters.add_counts(Direction::Received, counts);
        }
    }

    /// Returns the packet's number, unless it is ignored.
    fn handle_datagram(&mut self, bytes: BytesMut, arrival_time: Duration) -> Option<u64> {
        let packet = match self.cipher.open(bytes, arrival_time) {
            Ok(packet) => packet.filter(|_| self.error.is_none())?,
            Err(error) => {
                // A server resets a connection whose keepalive arrives from a new port.
                self.flow.adapt_keepalive(arrival_time, true);
                self.fail(error);
                return None;
            }
        };
        if self.cipher.is_confirmed() && !matches!(self.validation, Validation::Done) {
            if let Validation::AwaitingClient { confirmation, .. } = &self.validation {
                confirmation.set();
            }
            self.flow.validate_address();
            self.end_validation(Ok(()));
        }
        let number = packet.number;
        if let Err(error) = self.flow.handle_packet(packet) {
            self.fail(error.into());
        }
        Some(number)
    }

    /// Records that the reader has taken stream bytes.
    pub fn record_read(&mut self) {
        self.activity.record_read(self.counters.get_timeline());
    }

    fn count_datagram(
        &self,
        counts: &mut PendingCounts,
        size: usize,
        handshake_bytes: usize,
        content: PacketContent,
    ) {
        let packet_bytes = size + count_header_bytes(self.path.remote_address) - handshake_bytes;
        let content_bytes =
            (content.stream_bytes).map_or(packet_bytes, |bytes| bytes.min(packet_bytes));
        counts.socket_bytes += size;
        counts.add_link_bytes(ByteKind::Handshake, handshake_bytes);
        counts.add_link_bytes(content.kind, content_bytes);
        counts.add_link_bytes(ByteKind::Header, packet_bytes - content_bytes);
    }

    /// Sends what is due, and returns when more is due.
    pub fn transmit(&mut self) -> Instant {
        let now = self.start_time.elapsed();
        if let Some(sharing) = &mut self.sharing {
            let counts = sharing.set_activity(self.flow.get_activity(now));
            self.flow.set_sharer_counts(counts, now);
            let allowance_ms = &sharing.link.queue_allowance_ms;
            match self.flow.measure_queue_allowance().as_millis() as u64 {
                0 => (self.flow).raise_queue_allowance(Duration::from_millis(
                    allowance_ms.load(Ordering::Relaxed),
                )),
                measured_ms => allowance_ms.store(measured_ms, Ordering::Relaxed),
            }
        }
        self.send_packets(now, |flow, overhead_bytes, plaintext| {
            flow.poll_packet(now, overhead_bytes, plaintext)
        });
        let mut allowance = self.flow.get_allowance();
        allowance.answer_deadline =
            (self.flow.get_answer_deadline()).map(|time| self.start_time + time);
        self.timing.set_allowance(allowance);
        (self.counters).set_acknowledged_bytes(self.flow.get_acknowledged_offset());
        let close_deadline = match (&self.validation, self.linger_deadline) {
            (Validation::AwaitingServer(_), Some(_)) => now,
            (_, Some(_)) if self.flow.is_delivered() => now,
            (Validation::AwaitingClient { .. }, _) if self.is_validation_strict => {
                VALIDATION_TIMEOUT
            }
            (Validation::AwaitingClient { .. }, _) => {
                self.flow.get_silence_deadline(VALIDATION_TIMEOUT)
            }
            (_, deadline) => deadline.unwrap_or(Duration::MAX),
        };
        if now >= close_deadline {
            let mut packet_indexes = 0..CLOSE_PACKET_COUNT;
            self.send_packets(now, |flow, overhead_bytes, plaintext| {
                Ok(packet_indexes.next().is_some()
                    && flow.write_close_packet(overhead_bytes, plaintext))
            });
            self.fail(io::Error::from(io::ErrorKind::TimedOut).into());
        }
        let mut deadline = self.flow.get_deadline().min(close_deadline);
        if self
            .sharing
            .as_ref()
            .is_some_and(|sharing| sharing.activity != [false; 2])
        {
            deadline = deadline.min(self.flow.get_activity_deadline());
        }
        self.start_time + deadline
    }

    /// Returns [`Flow::get_wait_start`] as an instant.
    pub fn get_wait_start(&self) -> Option<Instant> {
        Some(self.start_time + self.flow.get_wait_start()?)
    }

    /// See [`Flow::declare_first_flight_lost`].
    pub fn declare_first_flight_lost(&mut self, probe_time: Instant) {
        self.flow
            .declare_first_flight_lost(probe_time.saturating_duration_since(self.start_time));
    }

    /// Closes the connection as soon as what was written has been delivered.
    pub fn abandon(&mut self) {
        let now = self.start_time.elapsed();
        // After an outage, these bytes would only compete with their copy on the next connection.
        let is_silent = self.flow.get_unanswered_time(now) > MAX_SILENCE_BEFORE_LINGER;
        self.linger_deadline = Some(if is_silent { now } else { now + LINGER_TIMEOUT });
        if !self.flow.is_delivered() {
            self.flow.finish();
        }
    }

    /// Ends the connection. Only the first error is kept.
    pub fn fail(&mut self, error: TransportError) {
        if self.error.is_none() {
            self.end_validation(Err(error.clone()));
            self.sharing = None;
            self.error = Some(error);
        }
    }

    fn end_validation(&mut self, outcome: Result<(), TransportError>) {
        if let Validation::AwaitingServer(sender) =
            std::mem::replace(&mut self.validation, Validation::Done)
        {
            // The attempt may have been dropped.
            let _ = sender.send(outcome);
        }
    }

    /// Sends packets until `write_packet` returns `false`.
    fn send_packets(
        &mut self,
        now: Duration,
        mut write_packet: impl FnMut(&mut Flow, usize, &mut Vec<u8>) -> Result<bool, FlowError>,
    ) {
        let [contents, mut header, mut plaintext] = SEND_BUFFERS.take();
        let mut batch = Batch {
            contents,
            datagram_bytes: 0,
            counts: PendingCounts::default(),
        };
        let mut sent = SentBytes::default();
        while self.error.is_none() {
            let number = self.flow.get_next_packet_number();
            header.clear();
            plaintext.clear();
            self.cipher
                .write_header(number, self.flow.is_continuation_due(now), &mut header);
            match write_packet(&mut self.flow, header.len() + TAG_BYTES, &mut plaintext) {
                Ok(true) => {}
                Ok(false) => break,
                Err(error) => return self.fail(error.into()),
            }
            let size = header.len() + plaintext.len() + TAG_BYTES;
            if !batch.has_room(size, self.path.socket.get_batch_limit()) {
                self.send_batch(&mut batch);
                batch.datagram_bytes = size;
            }
            self.cipher
                .seal(number, &header, &plaintext, &mut batch.contents);
            sent.add_packet(self.flow.last_content, size);
            let handshake_bytes = count_handshake_bytes(&header);
            self.count_datagram(
                &mut batch.counts,
                size,
                handshake_bytes,
                self.flow.last_content,
            );
        }
        self.send_batch(&mut batch);
        if !sent.is_empty() {
            let (timeline, time) = (self.counters.get_timeline(), self.start_time + now);
            (self.activity).record_burst(timeline, time, sent, self.flow.take_snapshot());
        }
        SEND_BUFFERS.set([batch.contents, header, plaintext]);
    }

    fn send_batch(&mut self, batch: &mut Batch) {
        if batch.contents.is_empty() {
            return;
        }
        let (path, counts) = (&self.path, std::mem::take(&mut batch.counts));
        match path.socket.send(
            path.remote_address,
            path.local_ip,
            &batch.contents,
            batch.datagram_bytes,
        ) {
            Ok(()) => self.counters.add_counts(Direction::Sent, counts),
            Err(error) => self.handle_socket_error(error),
        }
        batch.contents.clear();
    }

    /// Ends the connection if the port is closed, or if a handshake has no route. Other errors count as loss.
    pub fn handle_socket_error(&mut self, error: io::Error) {
        use io::ErrorKind::{
            ConnectionRefused, HostUnreachable, NetworkUnreachable, PermissionDenied,
        };
        let is_handshaking = matches!(self.validation, Validation::AwaitingServer(_));
        match error.kind() {
            ConnectionRefused | HostUnreachable | NetworkUnreachable | PermissionDenied
                if is_handshaking =>
            {
                self.fail(error.into());
            }
            ConnectionRefused => self.fail(io::Error::from(io::ErrorKind::ConnectionReset).into()),
            _ => {}
        }
    }
}

impl Batch {
    fn has_room(&self, size: usize, max_datagram_count: usize) -> bool {
        size <= self.datagram_bytes
            && self.contents.len().is_multiple_of(self.datagram_bytes)
            && self.contents.len() < max_datagram_count * self.datagram_bytes
    }
}

impl Sharing {
    /// Updates the counts, and returns them.
    fn set_activity(&mut self, activity: [bool; 2]) -> [u64; 2] {
        let previous = std::mem::replace(&mut self.activity, activity);
        std::array::from_fn(|direction| {
            let count = &self.link.counts[direction];
            match (previous[direction], activity[direction]) {
                (false, true) => count.fetch_add(1, Ordering::Relaxed) + 1,
                (true, false) => count.fetch_sub(1, Ordering::Relaxed) - 1,
                _ => count.load(Ordering::Relaxed),
            }
        })
    }
}

impl Drop for Sharing {
    fn drop(&mut self) {
        self.set_activity([false; 2]);
    }
}

impl From<FlowError> for TransportError {
    fn from(error: FlowError) -> Self {
        match error {
            FlowError::Closed => io::Error::new(io::ErrorKind::ConnectionReset, error).into(),
            FlowError::IdleTimeout => io::Error::new(io::ErrorKind::TimedOut, error).into(),
            _ => Self::create_protocol_error(&error),
        }
    }
}
