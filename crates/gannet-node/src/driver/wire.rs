//! The socket side of a connection: reading, prioritised writing, keepalive and the idle timeout.

use std::{
    future::{pending, poll_fn},
    mem::MaybeUninit,
    num::NonZeroU64,
    pin::{Pin, pin},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use gannet_sync::{blocks::message::Message as BlockMessage, session::Message as SessionMessage};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadBuf},
    sync::{Notify, mpsc, oneshot, watch},
    time::{Instant, sleep, timeout},
};

use super::{
    CloseReason, ConnectionError, ConnectionOptions, ControlMessage, Counter, FrameDecoder,
    FrameEncoder, Hello, Lane, LaneReceiver, LaneSender, Node, PartyKind, SendLimits,
    accounting::TimeReporter,
    branch::isolate_wakeups,
    create_lane_queue,
    egress::{Egress, EgressAccount, IngressAccount, MIN_BULK_BYTES},
    options::RelayPath,
    throttle::{
        INITIAL_WRITE_BYTES, Throttle, ThrottleClocks, adapt_write_size, count_used_bytes,
        limit_content_bytes,
    },
    unauthorized::UnauthorizedInput,
};
use gannet_transport::{
    ByteCounters, Connection, ConnectionReader, ConnectionWriter, TimeCause, TransportError,
};

/// Received session messages that wait for the session.
const SESSION_RECEIVE_QUEUE_BYTES: usize = 512 * 1024;
/// Received block messages that wait for the block service.
const BLOCK_RECEIVE_QUEUE_BYTES: usize = 4 * 1024 * 1024;
/// Block messages of each kind that wait for the socket.
const BLOCK_SEND_QUEUE_BYTES: usize = 64 * 1024;
/// Site messages that wait, in each direction.
const SITE_QUEUE_BYTES: usize = 64 * 1024;
/// A session is asked for frames only when this many writes would send those that it has produced.
const MAX_BACKLOG_WRITE_COUNT: usize = 2;
/// More pending session bytes than this are segments or a stream, which requests and answers overtake...
const MAX_PRECEDING_SESSION_BYTES: usize = 1024;
/// ...in the first part of each write, which is its size divided by this.
const BLOCK_SHARE_DIVISOR: usize = 4;
const READ_BUFFER_BYTES: usize = 64 * 1024;
/// The shortest keepalive interval that a remote can ask for.
const MIN_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(50);
/// The number of keepalives, and of idle checks, in one idle timeout.
pub(super) const KEEPALIVES_PER_TIMEOUT: u32 = 4;
/// The number of keepalives on a daemon's uplink, which then take under 3 MB a day over TCP or HTTPS.
pub(super) const METERED_KEEPALIVES_PER_TIMEOUT: u32 = 2;
/// The time for which a closing party tries to deliver its last messages.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

/// The queues of one connection, as its session and block service see them.
#[derive(Debug)]
pub struct WireEndpoints {
    /// Takes this party's hello. It is written together with the first session batch.
    pub local_hello: oneshot::Sender<Hello>,
    /// Yields the remote's hello.
    pub remote_hello: oneshot::Receiver<Hello>,
    /// Takes batches of session messages. Nothing is written before the first, which may be empty.
    pub session_sender: mpsc::Sender<Vec<Bytes>>,
    /// Yields session messages.
    pub session_receiver: LaneReceiver,
    /// Takes the block engine's requests and answers.
    pub block_sender: LaneSender,
    /// Takes its content, which is written only when nothing else waits.
    pub content_sender: LaneSender,
    /// Yields block messages.
    pub block_receiver: LaneReceiver,
    /// Takes site messages.
    pub site_sender: LaneSender,
    /// Yields site messages.
    pub site_receiver: LaneReceiver,
    /// Live figures of the connection.
    pub status: Arc<WireStatus>,
}

/// Moves messages between [`WireEndpoints`] and a transport connection.
pub struct Wire {
    inbound: Inbound,
    outbound: Outbound,
    close: oneshot::Receiver<CloseReason>,
    status: Arc<WireStatus>,
    /// For uploads and for downloads.
    throttle_clocks: [Arc<ThrottleClocks>; 2],
    egress: Option<Arc<Egress>>,
}

/// Live figures of one connection.
#[derive(Debug)]
pub struct WireStatus {
    pub(super) options: ConnectionOptions,
    /// The bytes that the socket takes in one short write.
    pub(super) write_bytes: AtomicUsize,
    /// Whether more than [`MAX_BACKLOG_WRITE_COUNT`] writes of session bytes wait for the socket.
    pub(super) has_session_backlog: watch::Sender<bool>,
    /// Session bytes that were written.
    pub(super) session_bytes_sent: Counter,
    /// Session bytes that were read, those of incomplete messages included.
    pub(super) session_bytes_received: Counter,
    /// Present while the remote has no access.
    pub(super) unauthorized_input: Mutex<Option<UnauthorizedInput>>,
    /// Whether the reader waits for the socket, and not for a local queue or limit.
    is_reading: AtomicBool,
    keepalive_interval: OnceLock<Duration>,
    keepalive_interval_known: Notify,
    /// What the remote has asked of this party.
    requested_limits: Mutex<Option<SendLimits>>,
    /// The parts of `options.daily_budget` that this party and the remote may use so far.
    granted_budgets: Mutex<[Option<NonZeroU64>; 2]>,
    has_changed_limits: Notify,
    is_keepalive_requested: AtomicBool,
    /// The bytes that were written and read, without the transport's overhead.
    stream_bytes: [Counter; 2],
    pub(super) has_moved_bytes: Notify,
    socket_counters: OnceLock<ByteCounters>,
    timing: OnceLock<gannet_transport::PathTiming>,
    published_bytes: [AtomicU64; 2],
}

#[derive(Debug)]
struct Inbound {
    hello: Option<oneshot::Sender<Hello>>,
    session: LaneSender,
    blocks: LaneSender,
    site: LaneSender,
}

#[derive(Debug)]
struct Outbound {
    hello: oneshot::Receiver<Hello>,
    session: mpsc::Receiver<Vec<Bytes>>,
    blocks: LaneReceiver,
    content: LaneReceiver,
    site: LaneReceiver,
    /// Whether a cancelled write may have left a partial frame on the stream.
    is_inside_write: bool,
    time_reporter: Option<TimeReporter>,
}

impl Wire {
    /// Creates the queues of a connection, which can be filled before the connection exists.
    /// The last value ends the connection: with a reason, or without one when it is dropped.
    pub fn new(options: ConnectionOptions) -> (Self, WireEndpoints, oneshot::Sender<CloseReason>) {
        let (local_hello, outbound_hello) = oneshot::channel();
        let (inbound_hello, remote_hello) = oneshot::channel();
        let (session_sender, outbound_session) = mpsc::channel(1);
        let (inbound_session, session_receiver) = create_lane_queue(SESSION_RECEIVE_QUEUE_BYTES);
        let (block_sender, outbound_blocks) = create_lane_queue(BLOCK_SEND_QUEUE_BYTES);
        let (content_sender, content) = create_lane_queue(BLOCK_SEND_QUEUE_BYTES);
        let (inbound_blocks, block_receiver) = create_lane_queue(BLOCK_RECEIVE_QUEUE_BYTES);
        let (site_sender, outbound_site) = create_lane_queue(SITE_QUEUE_BYTES);
        let (inbound_site, site_receiver) = create_lane_queue(SITE_QUEUE_BYTES);
        let (close_sender, close) = oneshot::channel();
        let status = Arc::new(WireStatus {
            granted_budgets: Mutex::new([options.daily_budget; 2]),
            options,
            write_bytes: INITIAL_WRITE_BYTES.into(),
            has_session_backlog: watch::Sender::new(false),
            session_bytes_sent: Counter::default(),
            session_bytes_received: Counter::default(),
            unauthorized_input: Mutex::default(),
            is_reading: AtomicBool::new(true),
            keepalive_interval: OnceLock::new(),
            keepalive_interval_known: Notify::new(),
            requested_limits: Mutex::default(),
            has_changed_limits: Notify::new(),
            is_keepalive_requested: AtomicBool::new(false),
            stream_bytes: Default::default(),
            has_moved_bytes: Notify::new(),
            socket_counters: OnceLock::new(),
            timing: OnceLock::new(),
            published_bytes: Default::default(),
        });
        let wire = Self {
            inbound: Inbound {
                hello: Some(inbound_hello),
                session: inbound_session,
                blocks: inbound_blocks,
                site: inbound_site,
            },
            outbound: Outbound {
                hello: outbound_hello,
                session: outbound_session,
                blocks: outbound_blocks,
                content,
                site: outbound_site,
                is_inside_write: false,
                time_reporter: None,
            },
            close,
            status: status.clone(),
            throttle_clocks: Default::default(),
            egress: None,
        };
        let endpoints = WireEndpoints {
            local_hello,
            remote_hello,
            session_sender,
            session_receiver,
            block_sender,
            content_sender,
            block_receiver,
            site_sender,
            site_receiver,
            status,
        };
        (wire, endpoints, close_sender)
    }

    /// Makes each rate limit hold for all connections of `node` with the same peer and limit together.
    pub(super) fn with_shared_limits(mut self, node: &Node) -> Self {
        self.throttle_clocks = node.throttle_clocks.clone();
        self.egress = node.egress.clone();
        self
    }

    /// Makes the writes state where this party's time went, if `is_enabled`.
    pub(super) fn with_time_reports(mut self, is_enabled: bool) -> Self {
        let timeline = &self.status.options.timeline;
        self.outbound.time_reporter = is_enabled.then(|| TimeReporter::new(timeline.clone()));
        self
    }

    /// Runs until the connection fails, or until this party ends it, which returns `Ok`.
    pub async fn run(
        mut self,
        connection: impl Future<Output = Result<Connection, TransportError>>,
    ) -> Result<(), ConnectionError> {
        let connection = tokio::select! {
            biased;
            connection = connection => connection?,
            _ = &mut self.close => return Ok(()),
        };
        let status = &*self.status;
        let counters = connection.get_counters();
        counters.set_timeline(&status.options.timeline);
        status.socket_counters.get_or_init(|| counters.clone());
        status.timing.get_or_init(|| connection.get_timing());
        let [upload_throttle, download_throttle] =
            (self.throttle_clocks).map(|clocks| Throttle::new(clocks, connection.get_peer_key()));
        let is_relay = self.egress.is_some();
        let egress = self.egress.map(|egress| egress.open_account(&connection));
        let (mut reader, mut writer) = connection.into_split();
        let (result, reason) = {
            let mut reading = pin!(self.inbound.read_messages(
                &mut reader,
                download_throttle,
                egress.as_ref().map(EgressAccount::open_ingress),
                status
            ));
            let writing = pin!(self.outbound.write_messages(
                &mut writer,
                upload_throttle,
                egress,
                &counters,
                status
            ));
            let silence = pin!(detect_silence(&counters, status, is_relay));
            let error = tokio::select! {
                biased;
                error = isolate_wakeups(reading.as_mut()) => Err(error),
                // Polled before `close`, so that queued messages leave if the socket takes them.
                error = isolate_wakeups(writing) => {
                    // The remote's reason for closing may still be unread.
                    match timeout(CLOSE_TIMEOUT, reading).await {
                        Ok(error @ ConnectionError::Refused(_)) => Err(error),
                        _ => Err(error),
                    }
                }
                reason = &mut self.close => Ok(reason.ok()),
                error = isolate_wakeups(silence) => Err(error),
            };
            match error {
                Ok(reason) => (Ok(()), reason),
                Err(error) => {
                    let reason = error.get_close_reason();
                    (Err(error), reason)
                }
            }
        };
        let is_inside_write = self.outbound.is_inside_write;
        drop((self.inbound, self.outbound));
        if !is_inside_write && (result.is_ok() || reason.is_some()) {
            // The remote may be gone already, and the outcome is decided either way.
            let _ = timeout(CLOSE_TIMEOUT, close_stream(reader, writer, reason)).await;
        }
        status.publish_byte_counts();
        result
    }
}

impl WireStatus {
    /// Returns the interval to state in this party's [`Hello`].
    pub fn get_keepalive_request(&self) -> Duration {
        self.options.idle_timeout / KEEPALIVES_PER_TIMEOUT
    }

    /// Returns whether the remote has sent a valid hello.
    pub fn is_established(&self) -> bool {
        self.keepalive_interval.get().is_some()
    }

    /// Sends a keepalive now. Over UDP, its acknowledgement shows that the path works.
    pub(crate) fn request_keepalive(&self) {
        self.is_keepalive_requested.store(true, Relaxed);
        self.has_changed_limits.notify_one();
    }

    /// Returns the path's measurements, once the transport has a connection.
    pub(crate) fn get_timing(&self) -> Option<&gannet_transport::PathTiming> {
        self.timing.get()
    }

    pub(crate) fn get_socket_bytes_received(&self) -> u64 {
        self.socket_counters
            .get()
            .map_or(0, ByteCounters::get_bytes_received)
    }

    /// Returns what this party counts against its budget, and at least what the remote counted
    /// against its own when it wrote the last byte that was read.
    pub(super) fn count_used_budget(&self) -> [u64; 2] {
        let [written_bytes, read_bytes] = self.stream_bytes.each_ref().map(Counter::get);
        [
            count_used_bytes(written_bytes, self.get_socket_bytes_received()),
            count_used_bytes(read_bytes, self.get_socket_bytes_sent()),
        ]
    }

    /// Returns a lower bound of the written bytes that the transport has not sent.
    pub(super) fn count_buffered_bytes(&self) -> u64 {
        (self.stream_bytes[0].get()).saturating_sub(self.get_socket_bytes_sent())
    }

    fn get_socket_bytes_sent(&self) -> u64 {
        (self.socket_counters.get()).map_or(0, ByteCounters::get_bytes_sent)
    }

    /// Sets the values of [`Self::count_used_budget`] at which the blocks lanes stop, up to `options.daily_budget`.
    pub(super) fn grant_budget(&self, byte_counts: [u64; 2]) {
        *self.granted_budgets.lock() = byte_counts.map(|byte_count| {
            let granted = NonZeroU64::new(byte_count).unwrap_or(NonZeroU64::MIN);
            self.options.daily_budget.map(|budget| budget.min(granted))
        });
        self.has_changed_limits.notify_one();
    }

    /// Adds `byte_count` to the written bytes if `index` is 0, and to the read bytes if it is 1.
    fn add_stream_bytes(&self, index: usize, byte_count: usize) {
        if self.options.daily_budget.is_some() {
            self.stream_bytes[index].add(byte_count as u64);
            self.has_moved_bytes.notify_one();
        }
    }

    /// Returns the idle timeout as extended for this path, or `None` during the transport's handshake.
    pub(super) fn get_progress_timeout(&self) -> Option<Duration> {
        self.timing
            .get()?
            .get_progress_timeout(self.options.idle_timeout)
    }

    fn get_silence_timeout(&self) -> Option<Duration> {
        self.timing
            .get()?
            .get_silence_timeout(self.options.idle_timeout)
    }

    /// Completes once the time for which the remote may be silent has passed since the call.
    pub(super) async fn wait_for_silence_timeout(&self) -> ConnectionError {
        let start_time = Instant::now();
        loop {
            sleep(self.get_keepalive_request()).await;
            if let Some(timeout) = self
                .get_silence_timeout()
                .filter(|&timeout| start_time.elapsed() >= timeout)
            {
                return ConnectionError::Silent { timeout };
            }
        }
    }

    fn publish_relay_path(&self) {
        let (options, path) = (
            &self.options,
            self.socket_counters.get().zip(self.timing.get()),
        );
        *options.counters.relay_path.lock() = path.map(|(counters, timing)| RelayPath {
            counters: counters.clone(),
            timing: timing.clone(),
            limits: [options.upload_limit, options.download_limit],
        });
    }

    fn publish_byte_counts(&self) {
        if let Some(socket) = self.socket_counters.get() {
            let totals = &self.options.counters;
            let counts = [
                (socket.get_bytes_sent(), &totals.bytes_sent),
                (socket.get_bytes_received(), &totals.bytes_received),
            ];
            for ((count, total), published) in counts.into_iter().zip(&self.published_bytes) {
                total.add(count - published.swap(count, Relaxed));
            }
        }
    }

    fn has_transport_keepalives(&self) -> bool {
        (self.timing.get()).is_some_and(|timing| timing.has_keepalives())
    }

    async fn wait_for_keepalive_time(&self) {
        if self.has_transport_keepalives() {
            return pending().await;
        }
        match self.keepalive_interval.get() {
            Some(interval) => sleep(*interval).await,
            None => {
                self.keepalive_interval_known.notified().await;
                sleep(self.keepalive_interval.get().copied().unwrap_or_default()).await;
            }
        }
        if self.has_transport_keepalives() {
            pending().await
        }
    }
}

impl Inbound {
    async fn read_messages(
        &mut self,
        reader: &mut ConnectionReader,
        mut throttle: Throttle,
        mut ingress: Option<IngressAccount>,
        status: &WireStatus,
    ) -> ConnectionError {
        let mut decoder = FrameDecoder::default();
        throttle.set_limit(status.options.download_limit);
        let limit = throttle.get_max_transfer_bytes().min(READ_BUFFER_BYTES);
        let mut total_bytes = 0;
        let mut read_once = async || {
            let mut messages = Vec::new();
            let session_bytes_before = decoder.get_session_bytes();
            status.is_reading.store(true, Relaxed);
            let byte_count = poll_fn(|context| {
                // The buffer is on the stack, so an idle connection holds none.
                let mut storage = [MaybeUninit::uninit(); READ_BUFFER_BYTES];
                let mut buffer = ReadBuf::uninit(&mut storage[..limit]);
                ready!(Pin::new(&mut *reader).poll_read(context, &mut buffer))?;
                decoder.decode(buffer.filled(), &mut messages)?;
                Poll::Ready(Ok::<_, ConnectionError>(buffer.filled().len()))
            })
            .await?;
            status.is_reading.store(false, Relaxed);
            status.add_stream_bytes(1, byte_count);
            (ingress.iter_mut()).for_each(|ingress| ingress.record_read(byte_count));
            status.publish_byte_counts();
            let session_bytes = decoder.get_session_bytes() - session_bytes_before;
            status.session_bytes_received.add(session_bytes);
            if byte_count == 0 {
                return Err(ConnectionError::Closed);
            }
            if let Some(input) = &mut *status.unauthorized_input.lock() {
                input.add(byte_count)?;
            }
            for (lane, message) in messages {
                self.deliver_message(lane, message, status).await?;
            }
            // Only a remote that ignores the stated limit is slowed here.
            total_bytes += byte_count as u64;
            throttle.wait_after_transfer(total_bytes).await;
            Ok(())
        };
        loop {
            if let Err(error) = read_once().await {
                return error;
            }
        }
    }

    async fn deliver_message(
        &mut self,
        lane: Lane,
        message: Bytes,
        status: &WireStatus,
    ) -> Result<(), ConnectionError> {
        // A closed queue means that nobody uses the lane, so its messages are discarded.
        match lane {
            Lane::Control => return self.handle_control(message, status),
            _ if self.hello.is_some() => return Err(ConnectionError::MissingHello),
            Lane::Session => drop(self.session.send(message).await),
            Lane::Site => drop(self.site.send(message).await),
            Lane::Blocks => drop(self.blocks.send(message).await),
        }
        Ok(())
    }

    fn handle_control(
        &mut self,
        message: Bytes,
        status: &WireStatus,
    ) -> Result<(), ConnectionError> {
        match (ControlMessage::decode(message)?, self.hello.take()) {
            (ControlMessage::Close(reason), _) => Err(ConnectionError::Refused(reason)),
            (ControlMessage::ForeignHello(actual), _) => {
                Err(ConnectionError::UnsupportedVersion { actual })
            }
            (ControlMessage::Hello(hello), Some(sender)) => {
                let interval = hello.keepalive_interval.max(MIN_KEEPALIVE_INTERVAL);
                status.keepalive_interval.get_or_init(|| interval);
                status.keepalive_interval_known.notify_one();
                if hello.kind == PartyKind::Relay {
                    status.publish_relay_path();
                }
                drop(sender.send(hello));
                Ok(())
            }
            (ControlMessage::Keepalive, None) => Ok(()),
            (ControlMessage::Limits(limits), None) => {
                let mut requested_limits = status.requested_limits.lock();
                requested_limits.get_or_insert(limits).budget_bytes = limits.budget_bytes;
                status.has_changed_limits.notify_one();
                Ok(())
            }
            (ControlMessage::RelayTime(time), None) => {
                time.record_on(&status.options.timeline);
                Ok(())
            }
            (ControlMessage::Unknown(kind), None) => {
                Ok(gannet_sync::kind::require_optional("control", kind)?)
            }
            _ => Err(ConnectionError::MissingHello),
        }
    }
}

impl Outbound {
    /// Queues `message` of the block engine. A stream goes in the session lane, behind its operations.
    fn push_block_message(
        &mut self,
        message: Bytes,
        session: &mut FrameEncoder,
        blocks: &mut FrameEncoder,
    ) {
        if !BlockMessage::is_part_of_stream(&message) {
            return blocks.push_message(message);
        }
        if let Ok(BlockMessage::Stream(_)) = BlockMessage::decode(message.clone()) {
            session.extend(self.session.try_recv().into_iter().flatten());
        }
        let mut frame = Vec::new();
        SessionMessage::Blocks(message).encode(0, &mut frame);
        session.push_message(frame.into());
    }

    async fn write_messages(
        &mut self,
        writer: &mut ConnectionWriter,
        mut throttle: Throttle,
        mut egress: Option<EgressAccount>,
        counters: &ByteCounters,
        status: &WireStatus,
    ) -> ConnectionError {
        let [mut control, mut site, mut session, mut blocks] =
            [Lane::Control, Lane::Site, Lane::Session, Lane::Blocks].map(FrameEncoder::new);
        let (Ok(hello), Some(batch)) = ((&mut self.hello).await, self.session.recv().await) else {
            return pending().await;
        };
        control.push_message(ControlMessage::Hello(hello).encode());
        let options = &status.options;
        let [mut own_limits, mut remote_limits] = [options.upload_limit, options.download_limit]
            .map(|rate| SendLimits {
                rate,
                budget_bytes: options.daily_budget,
            });
        if remote_limits != SendLimits::default() {
            control.push_message(ControlMessage::Limits(remote_limits).encode());
        }
        session.extend(batch);
        // Streams and operations are equally urgent, so each batch lets as many bytes of streams precede the next.
        let mut stream_turn_bytes = session.get_pending_bytes();
        let initial_cost = counters.count_stream_cost();
        let (mut buffer, mut total_bytes) = (Vec::new(), 0);
        loop {
            let [own_budget, remote_budget] = *status.granted_budgets.lock();
            own_limits.budget_bytes = own_budget;
            // Release 0.3.0 keeps the first limits, so those state the whole budget.
            if std::mem::replace(&mut remote_limits.budget_bytes, remote_budget) != remote_budget {
                control.push_message(ControlMessage::Limits(remote_limits).encode());
            }
            if status.is_keepalive_requested.swap(false, Relaxed) {
                control.push_message(ControlMessage::Keepalive.encode());
            }
            let requested_limits = *status.requested_limits.lock();
            let limits = own_limits.intersect(requested_limits.unwrap_or_default());
            let permitted_bytes =
                limits.count_permitted_bytes(total_bytes, counters.get_bytes_received());
            throttle.set_limit(limits.rate);
            let write_bytes = status.write_bytes.load(Relaxed);
            if session.get_pending_bytes() == 0
                && !(stream_turn_bytes > 0
                    && self.content.has_next(BlockMessage::is_part_of_stream))
                && let Ok(batch) = self.session.try_recv()
            {
                session.extend(batch);
                stream_turn_bytes = session.get_pending_bytes();
            }
            let target_bytes = write_bytes.min(throttle.get_max_transfer_bytes());
            let block_target_bytes = target_bytes.min(permitted_bytes);
            self.blocks.set_low_water_mark(target_bytes);
            let content_bytes = limit_content_bytes(total_bytes).min(block_target_bytes);
            self.content.set_low_water_mark(content_bytes);
            while blocks.get_pending_bytes() < block_target_bytes
                && let Some(message) = self.blocks.try_recv()
            {
                self.push_block_message(message, &mut session, &mut blocks);
            }
            let awaited_turn = egress.as_ref().filter(|egress| egress.is_waiting());
            while awaited_turn.is_none()
                && session.get_pending_bytes() + blocks.get_pending_bytes() < content_bytes
                && let Some(message) = self.content.try_recv()
            {
                stream_turn_bytes = stream_turn_bytes.saturating_sub(message.len());
                self.push_block_message(message, &mut session, &mut blocks);
            }
            let session_bytes_before = session.get_pending_bytes();
            buffer.clear();
            buffer.shrink_to(2 * target_bytes);
            buffer
                .reserve(target_bytes.min(session_bytes_before + blocks.get_pending_bytes()) + 128);
            control.encode(&mut buffer, usize::MAX);
            let control_bytes = buffer.len();
            site.extend(std::iter::from_fn(|| self.site.try_recv()));
            site.encode(&mut buffer, usize::MAX);
            if session_bytes_before > MAX_PRECEDING_SESSION_BYTES {
                blocks.encode(&mut buffer, block_target_bytes / BLOCK_SHARE_DIVISOR);
            }
            if awaited_turn.is_none() || session_bytes_before < MIN_BULK_BYTES {
                session.encode(&mut buffer, target_bytes);
            }
            blocks.encode(&mut buffer, block_target_bytes);
            let session_bytes = session_bytes_before - session.get_pending_bytes();
            let has_backlog = session.get_pending_bytes() > MAX_BACKLOG_WRITE_COUNT * target_bytes;
            (status.has_session_backlog)
                .send_if_modified(|value| std::mem::replace(value, has_backlog) && !has_backlog);
            if buffer.is_empty() {
                buffer = Vec::new();
                let _wait = awaited_turn.map(|_| options.timeline.start_span(TimeCause::Sending));
                tokio::select! {
                    biased;
                    Some(message) = self.site.recv() => site.push_message(message),
                    Some(batch) = self.session.recv(), if session_bytes_before == 0 => session.extend(batch),
                    Some(message) = self.blocks.recv(), if permitted_bytes > 0 => {
                        self.push_block_message(message, &mut session, &mut blocks);
                    }
                    Some(message) = self.content.recv(), if permitted_bytes > 0 && awaited_turn.is_none() => {
                        self.push_block_message(message, &mut session, &mut blocks);
                    }
                    Some(()) = async { awaited_turn?.wait_for_turn().await; Some(()) } => {}
                    () = status.has_changed_limits.notified() => {}
                    () = status.wait_for_keepalive_time() => {
                        control.push_message(ControlMessage::Keepalive.encode());
                    }
                }
                continue;
            }
            if let Some(time) = self
                .time_reporter
                .as_mut()
                .and_then(TimeReporter::take_report)
            {
                let mut report = Vec::new();
                control.push_message(ControlMessage::RelayTime(time).encode());
                control.encode(&mut report, usize::MAX);
                buffer.splice(control_bytes..control_bytes, report);
            }
            let start_time = Instant::now();
            (egress.iter_mut()).for_each(|egress| egress.record_write(buffer.len()));
            self.is_inside_write = true;
            if let Err(error) = write_and_flush(writer, &buffer).await {
                return error.into();
            }
            self.is_inside_write = false;
            total_bytes += buffer.len() as u64;
            status.add_stream_bytes(0, buffer.len());
            status.publish_byte_counts();
            status.session_bytes_sent.add(session_bytes as u64);
            let cost = counters.count_stream_cost() - initial_cost;
            let wait = (limits.rate).map(|_| options.timeline.start_span(TimeCause::Sending));
            throttle.wait_after_transfer(total_bytes.max(cost)).await;
            drop(wait);
            let next =
                adapt_write_size(write_bytes, buffer.len(), total_bytes, start_time.elapsed());
            status.write_bytes.store(next, Relaxed);
        }
    }
}

/// Sends `reason` in place of a hello and closes `connection`.
pub async fn refuse_connection(connection: Connection, reason: CloseReason) {
    let (reader, writer) = connection.into_split();
    // A remote that misses the reason sees a closed connection and retries all the same.
    let _ = timeout(CLOSE_TIMEOUT, close_stream(reader, writer, Some(reason))).await;
}

async fn close_stream(
    mut reader: ConnectionReader,
    mut writer: ConnectionWriter,
    reason: Option<CloseReason>,
) -> std::io::Result<()> {
    let Some(reason) = reason else {
        return writer.shutdown().await;
    };
    let (mut control, mut buffer) = (FrameEncoder::new(Lane::Control), Vec::new());
    control.push_message(ControlMessage::Close(reason).encode());
    control.encode(&mut buffer, usize::MAX);
    write_and_flush(&mut writer, &buffer).await?;
    writer.shutdown().await?;
    // Closing a socket with unread input resets it, which can discard the reason.
    tokio::io::copy(&mut reader, &mut tokio::io::sink()).await?;
    Ok(())
}

async fn write_and_flush(writer: &mut ConnectionWriter, bytes: &[u8]) -> std::io::Result<()> {
    writer.write_all(bytes).await?;
    writer.flush().await
}

/// Counts socket bytes, so that a slow link that has not completed a record is not taken for silence.
async fn detect_silence(
    counters: &ByteCounters,
    status: &WireStatus,
    is_relay: bool,
) -> ConnectionError {
    let (mut previous_bytes, mut silence) = (counters.get_bytes_received(), Duration::ZERO);
    loop {
        // Intervals are counted, so that a pause of this process is not taken for silence.
        let interval = match status.get_silence_timeout().filter(|_| is_relay) {
            // On a shared tick, the checks of 100,000 connections would delay every sync for tens of milliseconds.
            Some(timeout) => timeout / KEEPALIVES_PER_TIMEOUT,
            None => gannet_transport::get_delay_until_tick(status.get_keepalive_request()),
        };
        sleep(interval).await;
        let bytes = counters.get_bytes_received();
        let is_silent = bytes == previous_bytes && status.is_reading.load(Relaxed);
        previous_bytes = bytes;
        let (Some(timing), Some(timeout)) = (status.timing.get(), status.get_silence_timeout())
        else {
            continue;
        };
        if !is_silent {
            timing.record_silence(std::mem::take(&mut silence));
            continue;
        }
        silence += interval;
        if silence + interval / 2 >= timeout {
            return ConnectionError::Silent { timeout: silence };
        }
    }
}
