//! Opening connections to one server: the choice of a route, and probes while there is none.

mod credit;
mod fallback;
mod local_address;
mod options;
mod outage;
mod probe;
mod prober;
mod race;
pub(crate) mod schedule;
mod verdicts;

use std::{
    net::{IpAddr, Ipv4Addr},
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

#[cfg(feature = "https")]
use crate::https::Proxy;
use crate::{
    ByteCounters, Confirmation, Connection, Identity, LinkBytes, MAX_DELAY_ALLOWANCE, PathTiming,
    TransportError, early_data::spawn_connection, udp::LinkExpectation, url::RemoteUrl,
};
use credit::ProbeCredit;
pub use fallback::ConnectionEnd;
use fallback::Fallback;
pub use options::{DialOptions, Persistence, Protocol, Route, RouteMemory};
use outage::Outage;
use probe::Answer;
pub use probe::SharedAnswer;
use prober::{Event, Prober};
use race::{Race, RacePlan};
use verdicts::Network;

/// Longer timeouts are cut to this, so that a deadline cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
/// A handshake may wait behind this many bytes, the usual smallest queue.
const TYPICAL_QUEUE_BYTES: u64 = 48_000;
/// The most probes that packets of an ended connection cause.
const MAX_PACKET_PROBE_COUNT: u32 = 4;
/// Each consecutive handshake timeout doubles the next timeout and halves the next first flight, this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// Opens a series of connections to one server, one after another, and learns from each.
pub struct Dialer {
    server: Arc<Server>,
    fallback: Fallback,
    /// What [`Dialer::wait_until_reachable`] found for the next connection.
    probe_result: Mutex<Option<(Prober, Answer)>>,
    /// The traffic of the current connection, or of the next if none is open.
    counters: ByteCounters,
    /// The silence after which the current connection was given up for an outage.
    outage: OnceLock<Duration>,
    /// The consecutive connections that ended before their handshake completed, and those of them that timed out.
    failure_count: u32,
    timeout_count: u32,
    neighbor_count: u64,
    /// Whether the current connection, or the next, follows a [`SharedAnswer`].
    is_answer_shared: bool,
    /// Whether such a connection has failed since the last handshake, so that the neighbor may have another uplink.
    has_shared_answer_failed: bool,
    credit: ProbeCredit,
}

/// Reads the state of a [`Dialer`] while another task uses it.
#[derive(Clone)]
pub struct DialerHandle(Arc<Server>);

/// What all probes and attempts of a dialer share.
struct Server {
    url: RemoteUrl,
    identity: Identity,
    options: DialOptions,
    #[cfg(feature = "https")]
    proxy: Option<Proxy>,
    memory: Mutex<RouteMemory>,
    /// When the host name was last resolved.
    resolution_time: Mutex<Option<Instant>>,
    /// The answer of that resolution.
    resolved_addresses: Mutex<Vec<std::net::SocketAddr>>,
    /// The socket of the latest connection over UDP, until the wait for the next one starts.
    last_socket: Mutex<Option<crate::udp::RetainedSocket>>,
    /// The measurements of the current connection, or of the next if none is open.
    timing: Mutex<PathTiming>,
    /// The traffic of probes, which belongs to no connection.
    probe_counters: ByteCounters,
    /// Makes a running handshake probe at once.
    probe_request: Notify,
}

/// Opens one connection with [`Dialer::connect`] and the environment's settings.
pub async fn connect(
    url: &RemoteUrl,
    identity: &Identity,
    timeout: Duration,
) -> Result<Connection, TransportError> {
    connect_with_protocol(
        url,
        identity,
        timeout,
        DialOptions::from_environment()?.protocol,
    )
    .await
}

/// Like [`connect`], with `protocol` in place of the environment's setting.
pub async fn connect_with_protocol(
    url: &RemoteUrl,
    identity: &Identity,
    timeout: Duration,
    protocol: Protocol,
) -> Result<Connection, TransportError> {
    let options = DialOptions {
        protocol,
        ..DialOptions::default()
    };
    Dialer::new(url, identity, options, RouteMemory::default())?
        .connect(timeout)
        .await
}

impl Dialer {
    /// Creates a dialer for the server at `url`, which must hold the key `url.pin`. It fails if the
    /// proxy variable that applies to that server is malformed.
    pub fn new(
        url: &RemoteUrl,
        identity: &Identity,
        options: DialOptions,
        mut memory: RouteMemory,
    ) -> Result<Self, TransportError> {
        if cfg!(not(feature = "https")) && options.protocol == Protocol::Https {
            return Err(TransportError::HttpsDisabled);
        }
        if let Ok(ip) = url.host.parse::<IpAddr>() {
            memory.addresses = vec![(ip, url.port).into()];
        }
        let server = Server {
            url: url.clone(),
            identity: identity.clone(),
            #[cfg(feature = "https")]
            proxy: match options.permits(Route::Https(url.port)) {
                true => Proxy::from_environment(&url.format_authority())?,
                false => None,
            },
            options,
            memory: Mutex::new(memory),
            last_socket: Mutex::default(),
            resolution_time: Mutex::default(),
            resolved_addresses: Mutex::default(),
            timing: Mutex::default(),
            probe_counters: ByteCounters::default(),
            probe_request: Notify::new(),
        };
        Ok(Self {
            counters: server.probe_counters.create_sibling(),
            outage: OnceLock::new(),
            server: Arc::new(server),
            fallback: Fallback::default(),
            probe_result: Mutex::default(),
            failure_count: 0,
            timeout_count: 0,
            neighbor_count: 0,
            is_answer_shared: false,
            has_shared_answer_failed: false,
            credit: ProbeCredit::default(),
        })
    }

    /// Opens a connection. Call [`Dialer::record_end`] before the next.
    ///
    /// This returns before the server has answered, so that the first bytes written travel with the
    /// handshake. A failed handshake is the error of a read or a write. `timeout` bounds the wait for the first answer.
    pub async fn connect(&self, timeout: Duration) -> Result<Connection, TransportError> {
        let (url, counters) = (&self.server.url, self.counters.clone());
        let memory = self.server.memory.lock().clone();
        let probe_result = self.probe_result.lock().take();
        let probe_round_trip = (probe_result.as_ref())
            .filter(|(_, answer)| !answer.may_follow_retransmission())
            .map(|(_, answer)| answer.round_trip);
        let network = match memory.verdicts.needs_network() {
            true => self.server.identify_network(probe_round_trip),
            false => Network::default(),
        };
        let plan = RacePlan {
            server: self.server.clone(),
            timeout: timeout.min(MAX_TIMEOUT),
            counters: counters.clone(),
            timing: self.server.timing.lock().clone(),
            expectation: LinkExpectation {
                download_capacity: memory.download_capacity,
                upload_capacity: memory.upload_capacity,
                round_trip: probe_round_trip.or(memory.get_udp_round_trip()),
                is_path_confirmed: self.failure_count == 0
                    && probe_round_trip.is_some_and(|time| memory.matches_round_trip(time)),
                has_short_answer: self.server.options.expects_short_answer,
                neighbor_count: self.neighbor_count,
                has_mtu_black_hole: memory.verdicts.has_mtu_black_hole(),
                loss_percent: memory.loss_counts.compute_percent(),
                timeout_count: self.timeout_count,
                keepalive_interval: memory
                    .keepalive_ms
                    .map(|time| Duration::from_millis(time.into())),
            },
            is_stream_unproven: self.failure_count > 0,
            prefers_tcp: self.fallback.prefers_tcp || memory.verdicts.has_udp_failure(network),
            throttled_period_limit: match self.server.options.is_local {
                // No firewall throttles a local network, and a trial would interrupt the site's heartbeats.
                true => u32::MAX,
                false => {
                    fallback::compute_period_limit(memory.verdicts.count_failed_trials(network))
                }
            },
            observations: self.fallback.observations.clone(),
            probe_round_trip,
            is_answer_shared: self.is_answer_shared,
        };
        let (reader, writer) =
            spawn_connection(|early_data| Race::run(plan, early_data, probe_result));
        Ok(Connection {
            reader,
            writer,
            peer_key: url.pin,
            remote_address: (
                url.host
                    .parse()
                    .unwrap_or(IpAddr::V4(Ipv4Addr::UNSPECIFIED)),
                url.port,
            )
                .into(),
            counters,
            confirmation: Confirmation::create_set(),
            timing: self.server.timing.lock().clone(),
        })
    }

    /// Sends small probes until one is answered. The next connection uses that answer. `on_error`
    /// gets the cause once the server counts as unreachable, which takes at most `timeout`.
    /// Each notification of `probe_request` sends a probe at once, and keeps those that are under way.
    /// `shared_answer` ends the wait too, unless an earlier one has led to no handshake.
    pub async fn wait_until_reachable(
        &mut self,
        timeout: Duration,
        probe_request: Option<&Notify>,
        shared_answer: impl Future<Output = SharedAnswer>,
        on_error: impl FnOnce(TransportError),
    ) {
        let (mut prober, no_request) = (Prober::new(self.server.clone()), Notify::new());
        prober.delay_streams(schedule::compute_stream_delay(self.failure_count));
        let speedup = self.credit.start_wait();
        prober.set_speedup(speedup);
        let start_time = Instant::now();
        let (mut deadline, mut on_error) =
            (Instant::now() + timeout.min(MAX_TIMEOUT), Some(on_error));
        let mut shared_answer = pin!(shared_answer);
        let mut accepts_shared_answer = !self.has_shared_answer_failed;
        let (last_socket, mut packet_count) = (self.server.last_socket.lock().take(), 0);
        loop {
            let socket = last_socket
                .as_ref()
                .filter(|_| packet_count < MAX_PACKET_PROBE_COUNT);
            let wait_for_request = async {
                tokio::select! {
                    () = probe_request.unwrap_or(&no_request).notified() => {}
                    Some(()) = async { socket?.wait_for_packet().await } => packet_count += 1,
                }
            };
            let event = tokio::select! {
                biased;
                shared = &mut shared_answer, if accepts_shared_answer => {
                    accepts_shared_answer = false;
                    let Some(answer) = prober.get_udp_route().and_then(|route| Answer::from_shared(shared, route)) else {
                        continue;
                    };
                    self.is_answer_shared = true;
                    Ok(Event::Answered(answer))
                }
                event = timeout_at(deadline, prober.wait_for_event()) => event,
                () = wait_for_request => {
                    prober.add_udp_probe();
                    continue;
                }
            };
            let error = match event {
                Ok(Event::Answered(answer)) => {
                    let is_outage = prober.find_probe_gap(&answer).is_some();
                    (self.credit).end_wait(speedup, start_time.elapsed(), is_outage);
                    return *self.probe_result.get_mut() = Some((prober, answer));
                }
                Ok(Event::Resolved) => continue,
                Ok(Event::Unreachable(error)) => error,
                Err(_) => prober
                    .select_error()
                    .unwrap_or(TransportError::ConnectTimeout { timeout }),
            };
            deadline = Instant::now() + MAX_TIMEOUT;
            if let Some(on_error) = on_error.take() {
                on_error(error);
            }
        }
    }

    /// Makes the next wait or connection resolve the host name again, as after a change of the network.
    pub fn expire_resolution(&self) {
        *self.server.resolution_time.lock() = None;
    }

    /// Returns the round-trip time of the answered probe that the next connection will use.
    pub fn get_probe_round_trip(&self) -> Option<Duration> {
        self.probe_result
            .lock()
            .as_ref()
            .map(|(_, answer)| answer.round_trip)
    }

    /// Returns the address token of that probe, if it was this dialer's own.
    pub fn get_probe_token(&self) -> Option<[u8; 8]> {
        let result = self.probe_result.lock();
        let (_, answer) = result.as_ref().filter(|_| !self.is_answer_shared)?;
        answer.udp_path.as_ref()?.get_token()
    }

    /// Returns when that probe left, and how long after the previous one of its route.
    pub fn get_probe_times(&self) -> Option<(std::time::Instant, Option<Duration>)> {
        let result = self.probe_result.lock();
        let (prober, answer) = result.as_ref()?;
        let wait = answer.estimate_syn_wait(self.server.get_round_trip());
        let gap = Some(wait).filter(|wait| !wait.is_zero());
        Some((
            answer.probe_time.into_std() + wait,
            gap.or(prober.find_probe_gap(answer)),
        ))
    }

    /// Tells the dialer how many other devices are likely to upload over its link at the same moment.
    pub fn set_neighbor_count(&mut self, neighbor_count: usize) {
        self.neighbor_count = neighbor_count as u64;
    }

    /// Returns `base_timeout` extended for a link that was slow, and after handshakes that timed out.
    pub fn extend_timeout(&self, base_timeout: Duration) -> Duration {
        let queue_seconds =
            TYPICAL_QUEUE_BYTES.checked_div(self.server.memory.lock().upload_capacity);
        let queue_delay = Duration::from_secs(queue_seconds.unwrap_or(0)).min(MAX_DELAY_ALLOWANCE);
        (base_timeout.min(MAX_TIMEOUT) + queue_delay) * (1 << self.timeout_count)
    }

    /// Completes when the current connection should be replaced: UDP is throttled, TCP has failed
    /// its trial, a stream has replaced UDP for `udp_retry_delay`, the local address has changed, or the link has an outage.
    /// `wait_for_outage_report` completes when a neighbor has lost the server.
    pub async fn wait_for_protocol_change<F: Future<Output = ()>>(
        &self,
        udp_retry_delay: Option<Duration>,
        probe_request: Option<&Notify>,
        wait_for_outage_report: impl Fn() -> F,
    ) {
        let no_request = Notify::new();
        let probe_request = probe_request.unwrap_or(&no_request);
        let timing = self.get_handle().get_timing();
        let keepalive_interval = self
            .server
            .options
            .keepalive_interval
            .filter(|_| !self.server.memory.lock().is_loopback());
        let outage = keepalive_interval.map(|interval| {
            let timing = &timing;
            async move {
                if self.server.options.persistence != Persistence::Always {
                    self.fallback.observations.socket.wait().await;
                }
                outage::detect_outage(
                    &self.server,
                    &self.counters,
                    timing,
                    interval,
                    probe_request,
                    wait_for_outage_report,
                )
                .await
            }
        });
        let address_change = async {
            let next_hop = *self.fallback.observations.next_hop.wait().await;
            local_address::detect_address_change(next_hop, &self.counters).await;
        };
        let forward_probe_requests = async {
            loop {
                probe_request.notified().await;
                self.server.probe_request.notify_waiters();
            }
        };
        tokio::select! {
            () = forward_probe_requests => {}
            () = address_change => {}
            () = self.fallback.wait_for_protocol_change(&self.server, udp_retry_delay) => {}
            Some(outage) = futures_util::future::OptionFuture::from(outage) => {
                match outage {
                    Outage::Continuing(silence) => _ = self.outage.set(silence),
                    Outage::Ended(answer) => {
                        let prober = Prober::from_answer(self.server.clone(), &answer);
                        *self.probe_result.lock() = Some((prober, answer));
                    }
                }
                // Otherwise the kernel sends the old bytes beside their copy once the link returns.
                if let Some(socket) = self.fallback.observations.socket.get() {
                    crate::tcp::set_linger(socket, Some(Duration::ZERO));
                }
            }
        }
    }

    /// Returns how long the current connection was silent, if it is to be replaced because of an outage.
    pub fn get_outage(&self) -> Option<Duration> {
        self.outage.get().copied()
    }

    /// Records the `end` of the current connection. Returns whether it had completed its handshake.
    pub fn record_end(&mut self, end: ConnectionEnd) -> bool {
        let memory = self.get_handle().get_memory();
        *self.server.memory.lock() = memory;
        // The keepalives of a stream use the whole budget.
        if let Some(time) = self.fallback.observations.udp_handshake_time.get() {
            self.credit.record_connection(time.elapsed());
        }
        self.fallback
            .record_end(&self.server, end, self.outage.get().is_some());
        (self.counters, self.outage) =
            (self.server.probe_counters.create_sibling(), OnceLock::new());
        let is_established = std::mem::take(&mut *self.server.timing.lock())
            .get_progress_timeout(Duration::ZERO)
            .is_some();
        let was_answer_shared = std::mem::take(&mut self.is_answer_shared);
        if is_established {
            (self.failure_count, self.timeout_count) = (0, 0);
            self.has_shared_answer_failed = false;
        } else if was_answer_shared {
            self.has_shared_answer_failed = true;
        } else {
            self.failure_count = self.failure_count.saturating_add(1);
            self.timeout_count = MAX_BACKOFF_EXPONENT
                .min(self.timeout_count + u32::from(end == ConnectionEnd::Timeout));
        }
        is_established
    }

    /// Returns a handle to the dialer's state.
    pub fn get_handle(&self) -> DialerHandle {
        DialerHandle(self.server.clone())
    }
}

impl DialerHandle {
    /// Returns what a later dialer for this server should start from.
    pub fn get_memory(&self) -> RouteMemory {
        let mut memory = self.0.memory.lock().clone();
        memory.add_measurements(self.get_timing().get_allowance().unwrap_or_default());
        memory
    }

    /// Returns the measurements of the current connection.
    pub fn get_timing(&self) -> PathTiming {
        self.0.timing.lock().clone()
    }

    /// Returns the bytes of all connections and probes. TCP's headers are estimated, and its retransmissions are missing.
    pub fn get_link_bytes(&self) -> LinkBytes {
        self.0.probe_counters.get_link_bytes()
    }
}

impl Server {
    fn has_proxy(&self) -> bool {
        #[cfg(feature = "https")]
        return self.proxy.is_some();
        #[cfg(not(feature = "https"))]
        false
    }

    /// Returns whether the latest resolution of the host name lacks `address`.
    fn is_former_address(&self, address: IpAddr) -> bool {
        let resolved = self.resolved_addresses.lock();
        !resolved.is_empty() && resolved.iter().all(|other| other.ip() != address)
    }

    /// Identifies the current network by the local address, and by `round_trip` or else the remembered one.
    fn identify_network(&self, round_trip: Option<Duration>) -> Network {
        let address = self.memory.lock().addresses.first().copied();
        let round_trip = round_trip.unwrap_or_else(|| self.get_round_trip());
        Network {
            local_address: address.and_then(local_address::find_source),
            round_trip_ms: round_trip.as_millis().try_into().unwrap_or(u16::MAX),
        }
    }

    fn get_round_trip(&self) -> Duration {
        Duration::from_millis(self.memory.lock().round_trip_ms.into())
    }

    /// Returns the server's URL with `port`.
    #[cfg(feature = "https")]
    fn build_url(&self, port: u16) -> RemoteUrl {
        RemoteUrl {
            port,
            ..self.url.clone()
        }
    }
}
