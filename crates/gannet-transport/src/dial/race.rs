//! The handshakes of one connection. The first to complete wins.
//!
//! One route at a time carries the first flight. A copy on another would only wait behind it on a slow link.

use std::{
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::{
    StreamExt,
    future::{AbortHandle, BoxFuture, OptionFuture, abortable},
    stream::FuturesUnordered,
};
use socket2::Socket;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    time::{Instant, sleep_until, timeout},
};

use super::{
    Persistence, Protocol, Route, Server,
    fallback::{Choice, Observations},
    local_address::NextHop,
    probe::{Answer, dial_port},
    prober::{Event, Prober},
    schedule::compute_fallback_delay,
};
use crate::{
    ByteCounters, PathTiming, TransportError,
    early_data::{EarlyData, Established},
    noise_stream,
    tcp::{Counted, set_linger},
    timing::Allowance,
    udp,
};

/// A server that accepts TCP within this time is on the local network or behind a local proxy.
/// TCP is then as quick as UDP and needs less CPU time.
const LOCAL_NETWORK_RTT: Duration = Duration::from_micros(1500);
/// A server that answers UDP within this time may be such a server, so TCP starts at once.
const MAX_LOCAL_HANDSHAKE_TIME: Duration = Duration::from_millis(20);
/// An open TCP connection waits for UDP's answer this long beyond a quarter of its round trip.
const FLIGHT_GRACE_PERIOD: Duration = Duration::from_millis(50);
/// The same for the answer to a probe, which needs no key agreement, as a fraction of the round trip.
const PROBE_GRACE_DIVISOR: u32 = 32;
/// The time for which UDP waits for TCP, after it has failed on the previous connection.
const PREFERRED_TCP_TIMEOUT: Duration = Duration::from_secs(5);
/// The time in which a TCP probe beside a UDP connection must complete its handshake.
const TCP_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// The round trips for which TCP may be silent after losses. Four retransmission timeouts take about this long.
const TCP_ALLOWED_ROUND_TRIP_COUNT: u32 = 32;
/// The wait after a lost first flight doubles with each loss behind a queue, and with every eighth other one.
const UNQUEUED_BACKOFF_STEP: f64 = 1.0 / 8.0;
/// While streams receive nothing, the host name is resolved at this interval.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct RacePlan {
    pub server: Arc<Server>,
    pub timeout: Duration,
    pub counters: ByteCounters,
    pub timing: PathTiming,
    pub expectation: udp::LinkExpectation,
    /// Whether the previous handshake failed, so that an accepted stream gets no data before its own completes.
    pub is_stream_unproven: bool,
    pub prefers_tcp: bool,
    pub throttled_period_limit: u32,
    pub observations: Arc<Observations>,
    pub probe_round_trip: Option<Duration>,
    /// Whether only a neighbor says that the server is reachable, so that silence is no sign of a queue.
    pub is_answer_shared: bool,
}

pub(super) struct Race {
    plan: RacePlan,
    early_data: EarlyData,
    prober: Prober,
    start_time: Instant,
    deadline: Instant,
    handshakes: FuturesUnordered<BoxFuture<'static, (Route, Result<Established, TransportError>)>>,
    flights: Vec<Flight>,
    streams: Vec<Stream>,
    /// A TCP connection that gives UDP time to answer, and until when.
    waiting_tcp: Option<(Instant, Answer)>,
    /// When [`Self::check_silent_streams`] is due, and the received bytes one interval before.
    silence_check: Option<(Instant, u64)>,
    has_aborted_streams: bool,
}

/// A running UDP handshake.
struct Flight {
    route: Route,
    /// When the latest copy of the first flight left.
    start_time: Instant,
    monitor: udp::PathMonitor,
    /// The next probe follows the latest copy after 2 to this power, in seconds.
    backoff_exponent: f64,
}

/// A running handshake over TCP or HTTPS.
struct Stream {
    route: Route,
    start_time: Instant,
    probe_round_trip: Duration,
    next_hop: Option<SocketAddr>,
    socket: Weak<Socket>,
    handshake: AbortHandle,
}

impl Stream {
    /// Call it when the handshake completes. A probe's time may include retransmissions of its SYN.
    fn estimate_round_trip(&self) -> Duration {
        let handshake_round_trip_count = if self.route == Route::Tcp { 1 } else { 2 };
        self.probe_round_trip
            .min(self.start_time.elapsed() / handshake_round_trip_count)
    }
}

impl Race {
    pub async fn run(
        plan: RacePlan,
        early_data: EarlyData,
        probe_result: Option<(Prober, Answer)>,
    ) -> Result<Established, TransportError> {
        let (prober, answer) = probe_result.unzip();
        let mut prober = prober.unwrap_or_else(|| Prober::new(plan.server.clone()));
        prober.start_connection(plan.timeout);
        let handshake_time = plan.server.get_round_trip();
        let round_trip = plan.expectation.round_trip.unwrap_or_default();
        if round_trip > MAX_LOCAL_HANDSHAKE_TIME && !plan.prefers_tcp {
            prober.delay_streams(compute_fallback_delay(handshake_time.max(round_trip)));
        }
        let start_time = Instant::now();
        let mut race = Self {
            deadline: start_time + plan.timeout,
            plan,
            early_data,
            prober,
            start_time,
            handshakes: FuturesUnordered::new(),
            flights: Vec::new(),
            streams: Vec::new(),
            waiting_tcp: None,
            silence_check: None,
            has_aborted_streams: false,
        };
        match answer {
            Some(answer) => race.handle_answer(answer)?,
            None => race.start_unprobed_flight()?,
        }
        race.wait_for_winner().await
    }

    async fn wait_for_winner(mut self) -> Result<Established, TransportError> {
        let server = self.plan.server.clone();
        loop {
            let has_deadline = self.flights.is_empty()
                || self.plan.is_answer_shared
                || self.plan.server.options.persistence == Persistence::Once;
            let tcp_time = self.waiting_tcp.as_ref().map(|(time, _)| *time);
            let check_time = self.silence_check.map(|(time, _)| time);
            tokio::select! {
                biased;
                Some((route, outcome)) = self.handshakes.next() => match outcome {
                    Ok(established) => {
                        self.record_winner(route);
                        return Ok(established);
                    }
                    Err(error) => self.handle_failure(route, error)?,
                },
                event = self.prober.wait_for_event() => match event {
                    Event::Resolved => self.start_unprobed_flight()?,
                    Event::Answered(answer) => self.handle_answer(answer)?,
                    Event::Unreachable(error) => return Err(error),
                },
                () = server.probe_request.notified() => self.probe_if_overdue(),
                Some(()) = OptionFuture::from(tcp_time.map(sleep_until)) => self.start_waiting_tcp(),
                Some(()) = OptionFuture::from(check_time.map(sleep_until)) => self.check_silent_streams(),
                () = sleep_until(self.deadline), if has_deadline => {
                    let timeout = self.deadline - self.start_time;
                    return Err(match self.streams.is_empty() {
                        true => self.prober.select_error().unwrap_or(TransportError::ConnectTimeout { timeout }),
                        false => TransportError::HandshakeTimeout { timeout },
                    });
                }
            }
        }
    }

    /// Probes if the handshake is overdue, because a neighbor has shown that the link works.
    /// After a connection over TCP no flight has left, and the next scheduled UDP probe may be 25 s away.
    fn probe_if_overdue(&mut self) {
        let round_trip = self.plan.expectation.round_trip.unwrap_or_default();
        let flight_times = self.flights.iter().map(|flight| flight.start_time);
        if flight_times.min().unwrap_or(self.start_time).elapsed() > 2 * round_trip {
            self.prober.add_udp_probe();
        }
    }

    /// Aborts each silent handshake with an address that the host name no longer has, or else resolves the name
    /// again. A captive portal may have given that address. Only one call aborts any, since addresses may rotate.
    fn check_silent_streams(&mut self) {
        let (server, received_bytes) = (&self.plan.server, self.plan.counters.get_bytes_received());
        let previous_bytes = self.silence_check.take().map(|(_, bytes)| bytes);
        let is_silent = |stream: &&Stream| {
            previous_bytes == Some(received_bytes)
                && (stream.route == Route::Tcp || !server.has_proxy())
                && stream.start_time.elapsed()
                    >= TCP_ALLOWED_ROUND_TRIP_COUNT * stream.probe_round_trip
        };
        for stream in self.streams.iter().filter(is_silent) {
            if (stream.next_hop).is_some_and(|address| server.is_former_address(address.ip())) {
                stream.handshake.abort();
                self.has_aborted_streams = true;
            } else {
                self.prober.request_resolution();
            }
        }
        if !self.streams.is_empty() {
            self.schedule_silence_check();
        }
    }

    fn schedule_silence_check(&mut self) {
        let time = Instant::now() + SILENCE_CHECK_INTERVAL;
        self.silence_check =
            (!self.has_aborted_streams).then(|| (time, self.plan.counters.get_bytes_received()));
    }

    /// Sends the first flight over UDP without a probe, unless the last connection needed another protocol.
    fn start_unprobed_flight(&mut self) -> Result<(), TransportError> {
        let last_route = self.plan.server.memory.lock().route;
        let is_udp_likely =
            matches!(last_route, None | Some(Route::Udp(_))) && !self.plan.prefers_tcp;
        match self.prober.get_udp_route() {
            Some(Route::Udp(address)) if is_udp_likely && self.handshakes.is_empty() => {
                self.start_flight(address, None)
            }
            _ => Ok(()),
        }
    }

    fn handle_answer(&mut self, answer: Answer) -> Result<(), TransportError> {
        // No UDP probe leaves with a retransmitted SYN, which may only be the first packet after an outage.
        if answer.may_follow_retransmission() {
            self.start_unprobed_flight()?;
        }
        match answer.route {
            Route::Udp(address) => return self.handle_udp_answer(address, answer),
            Route::Tcp if answer.round_trip <= LOCAL_NETWORK_RTT && self.streams.is_empty() => {
                self.handshakes.clear();
                self.flights.clear();
                self.start_stream(answer);
            }
            Route::Tcp if self.prober.get_udp_route().is_some() && !self.plan.prefers_tcp => {
                let syn_wait = answer.estimate_syn_wait(self.plan.server.get_round_trip());
                let grace_period = (answer.round_trip - syn_wait) / PROBE_GRACE_DIVISOR;
                self.waiting_tcp = Some((Instant::now() + grace_period, answer));
                self.extend_tcp_wait();
            }
            Route::Tcp | Route::Https(_) => self.start_stream(answer),
        }
        Ok(())
    }

    fn handle_udp_answer(
        &mut self,
        address: SocketAddr,
        answer: Answer,
    ) -> Result<(), TransportError> {
        let (route, probe_time) = (answer.route, answer.probe_time);
        if let Some(token) = answer
            .udp_path
            .as_ref()
            .and_then(udp::ProbedPath::get_token)
        {
            let verdicts = &mut self.plan.server.memory.lock().verdicts;
            self.plan.prefers_tcp &= !verdicts.record_network_tag(udp::get_network_tag(token));
        }
        if let Some(flight) = self.flights.iter_mut().find(|flight| flight.route == route) {
            if probe_time > flight.start_time {
                flight
                    .monitor
                    .declare_first_flight_lost(probe_time.into_std());
                flight.start_time = Instant::now();
                // Without a queue, the loss was an outage or a busy server, and not the flight's own doing.
                let has_queue =
                    !(self.plan.server.memory.lock()).matches_round_trip(answer.round_trip);
                flight.backoff_exponent += if has_queue {
                    1.0
                } else {
                    UNQUEUED_BACKOFF_STEP
                };
                let delay = Duration::from_secs_f64(flight.backoff_exponent.min(8.0).exp2());
                self.prober.delay_route(route, delay);
                // A full queue drops a flight and passes a SYN. TCP would then keep that queue full.
                self.extend_tcp_wait();
            }
            return Ok(());
        }
        let is_stream_preferred = self.plan.prefers_tcp || !self.streams.is_empty();
        if is_stream_preferred && self.start_time.elapsed() < PREFERRED_TCP_TIMEOUT {
            self.prober
                .repeat_probe(route, self.start_time + PREFERRED_TCP_TIMEOUT);
            return Ok(());
        }
        self.start_flight(address, answer.udp_path)
    }

    fn handle_failure(
        &mut self,
        route: Route,
        error: TransportError,
    ) -> Result<(), TransportError> {
        let url = &self.plan.server.url;
        // Another relay or service may own a port that the URL does not name.
        let other_ports = &self.plan.server.options.other_https_ports;
        let named_port = url.https_port.filter(|_| other_ports.is_empty());
        let is_guess =
            matches!(route, Route::Https(port) if port != url.port && Some(port) != named_port);
        if !error.is_retryable() && !is_guess {
            // A remembered address may belong to another server by now.
            if url.host.parse::<std::net::IpAddr>().is_err() {
                self.plan.server.memory.lock().addresses.clear();
                *self.plan.server.resolution_time.lock() = None;
            }
            return Err(error);
        }
        self.prober.record_failure(route, error);
        let stream = self.streams.iter().find(|stream| stream.route == route);
        if let Some(address) = stream.and_then(|stream| stream.next_hop) {
            self.prober.record_failed_address(route, address.ip());
        }
        self.flights.retain(|flight| flight.route != route);
        self.streams.retain(|stream| stream.route != route);
        if self.flights.is_empty() {
            self.start_waiting_tcp();
        }
        self.start_unprobed_flight()
    }

    fn start_flight(
        &mut self,
        address: SocketAddr,
        path: Option<udp::ProbedPath>,
    ) -> Result<(), TransportError> {
        let (plan, route) = (&self.plan, Route::Udp(address));
        let started = udp::start_attempt(
            address,
            &plan.server.identity,
            plan.server.url.pin,
            &plan.counters,
            path,
            plan.expectation,
        );
        let (attempt, monitor) = match started {
            Ok(started) => started,
            Err(error) => return self.handle_failure(route, error),
        };
        let handshake = self.early_data.clone().run_attempt(attempt);
        self.handshakes
            .push(Box::pin(async move { (route, handshake.await) }));
        self.flights.push(Flight {
            route,
            start_time: Instant::now(),
            monitor,
            backoff_exponent: 0.0,
        });
        self.prober.record_flight(route);
        self.extend_tcp_wait();
        Ok(())
    }

    fn extend_tcp_wait(&mut self) {
        if let (Some((time, answer)), Some(flight)) = (&mut self.waiting_tcp, self.flights.last()) {
            *time = flight.start_time + answer.round_trip * 5 / 4 + FLIGHT_GRACE_PERIOD;
        }
    }

    fn start_waiting_tcp(&mut self) {
        if let Some((_, answer)) = self.waiting_tcp.take() {
            // An MTU black hole drops a full first flight and passes TCP's handshake, but then nothing of TCP.
            self.flights
                .iter()
                .for_each(|flight| flight.monitor.request_ping());
            self.start_stream(answer);
        }
    }

    fn start_stream(&mut self, answer: Answer) {
        let (plan, route) = (&self.plan, answer.route);
        let syn_wait = answer.estimate_syn_wait(plan.server.get_round_trip());
        let Some(stream) = answer.stream else { return };
        let next_hop = stream.peer_addr().ok();
        plan.counters.record_stream_activity(|activity, timeline| {
            let times = [answer.probe_time, answer.probe_time + syn_wait].map(Instant::into_std);
            activity.record_connection(timeline, times, answer.round_trip - syn_wait)
        });
        let mut stream = Counted::new(stream, &plan.counters);
        let socket = match stream.share_socket() {
            Ok(socket) => socket,
            Err(error) => return self.prober.record_failure(route, error.into()),
        };
        // A proxy acknowledges what it has only buffered.
        if route == Route::Tcp || !plan.server.has_proxy() {
            plan.counters.add_tcp_socket(socket.clone());
        }
        // TLS takes a further round trip to the server, in which UDP would have been answered.
        let is_udp_carrying = !self.flights.is_empty() && route == Route::Tcp;
        let early_data =
            match is_udp_carrying || plan.is_stream_unproven || !self.streams.is_empty() {
                true => EarlyData::create_empty(),
                false => self.early_data.clone(),
            };
        let limit = plan.timeout + TCP_ALLOWED_ROUND_TRIP_COUNT * answer.round_trip;
        let handshake = run_stream_handshake(plan.server.clone(), route, stream, early_data);
        let ((handshake, abort_handle), start_time) = (abortable(handshake), Instant::now());
        self.handshakes.push(Box::pin(async move {
            let timeout = match timeout(limit, handshake).await {
                Ok(Ok(outcome)) => return (route, outcome),
                Ok(Err(_)) => start_time.elapsed(),
                Err(_) => limit,
            };
            (route, Err(TransportError::HandshakeTimeout { timeout }))
        }));
        self.deadline = self.deadline.max(self.start_time + limit);
        self.streams.push(Stream {
            route,
            start_time,
            probe_round_trip: answer.round_trip,
            next_hop,
            socket,
            handshake: abort_handle,
        });
        self.schedule_silence_check();
    }

    fn record_winner(self, route: Route) {
        let (plan, has_udp) = (self.plan, self.prober.has_udp_route());
        self.prober.finish();
        let flight = self
            .flights
            .into_iter()
            .find(|flight| flight.route == route);
        let stream = self
            .streams
            .into_iter()
            .find(|stream| stream.route == route);
        let round_trip = stream
            .as_ref()
            .map(Stream::estimate_round_trip)
            .or(flight.as_ref().map(|flight| flight.start_time.elapsed()))
            .unwrap_or_default();
        // Each connection has its own observations and one winner, so `set` succeeds.
        if let (Route::Udp(address), _) | (_, Some(address)) =
            (route, stream.as_ref().and_then(|stream| stream.next_hop))
        {
            drop(plan.observations.next_hop.set(NextHop::find(address)));
        }
        tracing::debug!(remote = %plan.server.url, ?route, ?round_trip, "handshake completed");
        (plan.server.memory.lock()).record_handshake(route, round_trip, plan.probe_round_trip);
        let is_automatic = plan.server.options.protocol == Protocol::Auto;
        if let Some(flight) = flight {
            flight.monitor.publish_timing(&plan.timing);
            drop(plan.observations.udp_handshake_time.set(Instant::now()));
            *plan.server.last_socket.lock() = Some(flight.monitor.1.clone());
            if is_automatic {
                drop(plan.observations.choice.set(Choice::Udp {
                    handshake_time: Instant::now(),
                }));
                tokio::spawn(monitor_udp(plan, flight.monitor));
            }
        } else if let Some(stream) = stream {
            set_linger(&stream.socket, None);
            drop(plan.observations.socket.set(stream.socket));
            // An accelerator answers the probe by itself, so only the handshake shows the path behind it.
            let path_round_trip = round_trip.max(stream.start_time.elapsed() / 4);
            plan.timing.set_allowance(Allowance {
                delay: TCP_ALLOWED_ROUND_TRIP_COUNT * path_round_trip,
                ..Allowance::default()
            });
            if has_udp && round_trip > LOCAL_NETWORK_RTT {
                drop(plan.observations.choice.set(Choice::Tcp {
                    counters: plan.counters,
                    handshake_time: Instant::now(),
                }));
            }
        }
    }
}

async fn run_stream_handshake(
    server: Arc<Server>,
    #[cfg_attr(not(feature = "https"), expect(unused_variables))] route: Route,
    stream: Counted<TcpStream>,
    early_data: EarlyData,
) -> Result<Established, TransportError> {
    #[cfg(feature = "https")]
    if let Route::Https(port) = route {
        let mut early_data = early_data;
        let attempt = crate::https::start_attempt(
            stream,
            server.has_proxy(),
            &server.build_url(port),
            &server.identity,
            &mut early_data,
        )
        .await?;
        return early_data.run_attempt(attempt).await;
    }
    let attempt = noise_stream::start_tcp_attempt(stream, &server.identity, server.url.pin)?;
    match server.options.persistence {
        // No shutdown follows that could carry the confirmation, and a server may replace an unconfirmed connection.
        Persistence::Always => early_data.run_attempt(attempt).await,
        _ => early_data.run_tcp_attempt(attempt).await,
    }
}

/// The probe is a whole handshake, since a proxy or a stopped server's kernel also accepts TCP.
async fn monitor_udp(plan: RacePlan, monitor: udp::PathMonitor) {
    let server = &plan.server;
    let run_handshake = || async {
        let stream = dial_port(server, server.url.port, &[]).await?;
        let mut attempt = noise_stream::start_tcp_attempt(
            Counted::new(stream, &plan.counters),
            &server.identity,
            server.url.pin,
        )?;
        attempt.writer.flush().await?;
        attempt.handshake.await
    };
    let probe_tcp =
        || async { matches!(timeout(TCP_PROBE_TIMEOUT, run_handshake()).await, Ok(Ok(_))) };
    let report_throttling = async {
        let throttling = monitor
            .detect_throttling(plan.throttled_period_limit, probe_tcp)
            .await?;
        plan.observations.throttling.set(throttling).ok()
    };
    tokio::select! {
        _ = async { tokio::join!(monitor.detect_blocking(probe_tcp), report_throttling) } => {}
        _ = plan.observations.end.wait() => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DialOptions, Dialer, Identity, Protocol, url::RemoteUrl};

    #[tokio::test]
    async fn probe_request_makes_a_handshake_without_a_flight_probe_udp() {
        let silent_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        silent_socket.set_nonblocking(true).unwrap();
        let identity = Identity::from_seed(&[1; 32]);
        let url = RemoteUrl::new(silent_socket.local_addr().unwrap(), identity.get_peer_key());
        let options = DialOptions {
            protocol: Protocol::Udp,
            ..DialOptions::default()
        };
        let dialer = Dialer::new(&url, &identity, options, Default::default()).unwrap();
        dialer.server.memory.lock().route = Some(Route::Tcp);
        let _connection = dialer.connect(Duration::from_secs(60)).await.unwrap();

        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(10)).await;
            dialer.server.probe_request.notify_waiters();
        }
        let sizes = std::iter::from_fn(|| silent_socket.recv(&mut [0; 2000]).ok());
        let probe_count = sizes.filter(|size| *size == 1).count();
        assert!(probe_count >= 10, "{probe_count} probes");
    }
}
