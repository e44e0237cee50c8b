//! Probes every route to a server on its own schedule.

mod failure;

use std::{net::IpAddr, sync::Arc, time::Duration};

use futures_util::{
    StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::{self, FuturesUnordered},
};
use tokio::time::{Instant, sleep_until, timeout};

use super::{
    Protocol, Route, Server,
    credit::Speedup,
    probe::{Answer, run_probe},
    schedule::{FIRST_INTERVAL, ProbeHistory, Rank, compute_pending_interval},
};
use crate::{DEFAULT_HTTPS_PORT, TransportError, resolve::resolve_host};

/// Direct HTTPS starts after this long without an answer, or once TCP has failed.
const HTTPS_DELAY: Duration = Duration::from_secs(2);
/// How often a host name is resolved, if it has addresses and if it has none.
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(300);
const FAILED_RESOLUTION_INTERVAL: Duration = Duration::from_millis(2900);
/// The kernel repeats the SYN of a connection's first dial often enough for this long.
const KERNEL_RETRY_PERIOD: Duration = Duration::from_secs(8);

/// The intervals have stopped doubling after this many probes. Neighbors notice an outage together, so the next
/// interval is a random part of its length. N of them then find the link's return (N + 1) / 2 times as fast as one.
const PHASE_PROBE_COUNT: u32 = 5;
/// More than can leave before the answer to one arrives.
const MAX_RECENT_PROBES: usize = 32;
/// A proxy gets a new request for an absent server only every 12 s, so each stays open until the next.
const PROXY_PROBE_LIFETIME: Duration = Duration::from_secs(13);

type Resolution = BoxFuture<'static, Result<bool, TransportError>>;
/// Yields `None` if nothing answers within the probe's lifetime.
type Probe = BoxFuture<'static, (Route, Option<Result<Answer, TransportError>>)>;

pub(super) enum Event {
    /// The host name has new addresses.
    Resolved,
    Answered(Answer),
    /// No route is expected to answer any more. It is reported once, and probing continues.
    Unreachable(TransportError),
}

pub(super) struct Prober {
    server: Arc<Server>,
    candidates: Vec<Candidate>,
    udp_probes: FuturesUnordered<Probe>,
    stream_probes: FuturesUnordered<Probe>,
    /// Yields whether it found a new address.
    resolution: Option<Resolution>,
    next_resolution_time: Option<Instant>,
    resolution_error: Option<TransportError>,
    /// When the resolver, TCP or the proxy first failed.
    rejection_time: Option<Instant>,
    is_unreachable: bool,
    /// Until when the preferred route is probed faster, and by which factor.
    speedup: Option<(Instant, f64)>,
    /// The part of its interval after which the [`PHASE_PROBE_COUNT`]th probe is followed by the next.
    phase: f64,
    /// The timeout of the connection that these probes are for.
    connect_timeout: Option<Duration>,
    /// Since when a first flight over UDP is unanswered.
    flight_time: Option<Instant>,
    /// The addresses that accepted a stream and failed its handshake, and those of them that are no longer dialled.
    failed_addresses: Vec<(Route, IpAddr)>,
    excluded_addresses: Vec<IpAddr>,
    /// The latest probes, oldest first.
    recent_probes: std::collections::VecDeque<(Route, Instant)>,
}

struct Candidate {
    route: Route,
    /// The time of the latest probe, or `None` if one is due as soon as `earliest_time` allows.
    probe_time: Option<Instant>,
    earliest_time: Instant,
    probe_count: u32,
    rejection_count: u32,
    has_answered: bool,
    error: Option<TransportError>,
}

impl Prober {
    pub fn new(server: Arc<Server>) -> Self {
        let now = Instant::now();
        let resolution_time = server
            .resolution_time
            .lock()
            .map_or(now, |time| time + RESOLUTION_INTERVAL);
        let mut prober = Self {
            next_resolution_time: server
                .url
                .host
                .parse::<IpAddr>()
                .is_err()
                .then_some(resolution_time),
            server,
            candidates: Vec::new(),
            udp_probes: FuturesUnordered::new(),
            stream_probes: FuturesUnordered::new(),
            resolution: None,
            resolution_error: None,
            rejection_time: None,
            is_unreachable: false,
            speedup: None,
            phase: f64::from(getrandom::u32().unwrap_or(u32::MAX)) / f64::from(u32::MAX),
            connect_timeout: None,
            flight_time: None,
            failed_addresses: Vec::new(),
            excluded_addresses: Vec::new(),
            recent_probes: Default::default(),
        };
        prober.add_candidates();
        prober
    }

    /// Creates a prober as if it had received `answer` itself.
    pub fn from_answer(server: Arc<Server>, answer: &Answer) -> Self {
        let mut prober = Self::new(server);
        let candidate = prober.get_candidate(answer.route);
        (candidate.has_answered, candidate.probe_time) = (true, Some(answer.probe_time));
        prober
    }

    /// Postpones the probes of TCP and HTTPS by `delay`, if UDP can notice the server meanwhile.
    pub fn delay_streams(&mut self, delay: Duration) {
        let has_udp_worked = matches!(self.server.memory.lock().route, Some(Route::Udp(_)));
        if has_udp_worked && self.get_udp_route().is_some() {
            for candidate in self
                .candidates
                .iter_mut()
                .filter(|candidate| !candidate.is_udp())
            {
                candidate.earliest_time += delay;
            }
        }
    }

    /// Applies `speedup` to the preferred route, from now on.
    pub fn set_speedup(&mut self, speedup: Option<Speedup>) {
        self.speedup = speedup.map(|speedup| (Instant::now() + speedup.duration, speedup.factor));
    }

    /// Forgets earlier failures, and gives the first probe of each route the `timeout` of a connection.
    pub fn start_connection(&mut self, timeout: Duration) {
        (
            self.connect_timeout,
            self.rejection_time,
            self.is_unreachable,
        ) = (Some(timeout), None, false);
        self.candidates.retain(|candidate| candidate.has_answered);
        self.add_candidates();
    }

    /// Returns the UDP route that worked last, or else the first that has not failed.
    pub fn get_udp_route(&self) -> Option<Route> {
        let last_route = self.server.memory.lock().route;
        let usable = self
            .candidates
            .iter()
            .filter(|candidate| candidate.is_udp() && candidate.error.is_none());
        usable
            .map(|candidate| candidate.route)
            .min_by_key(|route| Some(*route) != last_route)
    }

    pub fn has_udp_route(&self) -> bool {
        self.candidates.iter().any(Candidate::is_udp)
    }

    /// Makes the next probe of `route` leave at `time`.
    pub fn repeat_probe(&mut self, route: Route, time: Instant) {
        let candidate = self.get_candidate(route);
        (candidate.probe_time, candidate.earliest_time) = (None, time);
    }

    /// Sends a UDP probe now, outside the schedule. Neighbors that all do so keep their different phases.
    pub fn add_udp_probe(&mut self) {
        if let Some(route) = self.get_udp_route() {
            let scheduled_time = self.get_candidate(route).probe_time;
            self.start_probe(route, Instant::now());
            let probe_time = &mut self.get_candidate(route).probe_time;
            *probe_time = scheduled_time.or(*probe_time);
        }
    }

    /// Records that a first flight left on `route`, which takes the place of its next probe.
    pub fn record_flight(&mut self, route: Route) {
        let now = Instant::now();
        self.flight_time.get_or_insert(now);
        self.get_candidate(route).probe_time = Some(now);
    }

    /// Lets no probe of `route` leave for `delay`.
    pub fn delay_route(&mut self, route: Route, delay: Duration) {
        self.get_candidate(route).earliest_time = Instant::now() + delay;
    }

    /// Records that a probe or a handshake on `route` ended with `error`.
    pub fn record_failure(&mut self, route: Route, error: TransportError) {
        let now = Instant::now();
        let candidate = self.get_candidate(route);
        let was_accepted = std::mem::take(&mut candidate.has_answered);
        candidate.error = Some(error);
        candidate.rejection_count += 1;
        // The kernel repeats a SYN between the probes, so its rejection may be the first sign of the link's return.
        if candidate.rejection_count == 1
            && matches!(route, Route::Https(_))
            && self.flight_time.is_none()
        {
            self.add_udp_probe();
        }
        if route == Route::Tcp || (matches!(route, Route::Https(_)) && self.server.has_proxy()) {
            self.rejection_time.get_or_insert(now);
        }
        if route == Route::Tcp && was_accepted {
            // The port may belong to a reverse proxy, or a firewall admits only TLS on it.
            self.add_candidate(Route::Https(self.server.url.port), now);
        }
        for candidate in &mut self.candidates {
            let is_fallback = matches!(
                (route, candidate.route),
                (Route::Udp(_), Route::Tcp) | (Route::Tcp, _)
            );
            if is_fallback && candidate.probe_count == 0 && self.connect_timeout.is_some() {
                candidate.earliest_time = now;
            }
        }
    }

    /// Records that `address` accepted a stream on `route` and failed its handshake.
    pub fn record_failed_address(&mut self, route: Route, address: IpAddr) {
        let is_proxied = route != Route::Tcp && self.server.has_proxy();
        if is_proxied {
            return;
        }
        if !self.failed_addresses.contains(&(route, address)) {
            self.failed_addresses.push((route, address));
            self.exclude_former_addresses();
        }
        // The latest resolution has `address`, but a captive portal may have given that answer.
        if self.failed_addresses.contains(&(route, address))
            && let Some(next_time) = &mut self.next_resolution_time
            && let Some(time) = self.server.resolution_time.lock().take()
        {
            *next_time = time + FAILED_RESOLUTION_INTERVAL;
        }
    }

    /// Resolves the host name again, unless it is an address or a resolution is running.
    pub fn request_resolution(&mut self) {
        if let Some(time) = &mut self.next_resolution_time {
            *time = Instant::now();
        }
    }

    /// Probes each route again without the failed addresses that the host name no longer has. A captive
    /// portal is nearer than the server, so it would accept every stream first.
    fn exclude_former_addresses(&mut self) {
        let server = self.server.clone();
        let is_former = |(_, address): &mut (Route, IpAddr)| server.is_former_address(*address);
        for (route, address) in Vec::from_iter(self.failed_addresses.extract_if(.., is_former)) {
            self.excluded_addresses.push(address);
            if !self.get_candidate(route).has_answered {
                *self.get_candidate(route) = Candidate::new(route, Instant::now());
            }
        }
    }

    /// Stops probing. Queued UDP probes keep their sockets, since each answer to a closed one causes an ICMP error.
    pub fn finish(self) {
        if !self.udp_probes.is_empty() {
            tokio::spawn(self.udp_probes.count());
        }
    }

    /// Runs probes until something happens. Cancelling the wait loses nothing.
    pub async fn wait_for_event(&mut self) -> Event {
        loop {
            self.start_due_work();
            let failure_time = self.get_failure_time().filter(|_| !self.is_unreachable);
            if failure_time.is_some_and(|time| time <= Instant::now()) {
                self.is_unreachable = true;
                match self.select_error() {
                    Some(error) => return Event::Unreachable(error),
                    None => continue,
                }
            }
            let probe_times = self
                .candidates
                .iter()
                .filter_map(|candidate| self.get_probe_time(candidate));
            let wake_time = probe_times
                .chain(failure_time)
                .chain(self.next_resolution_time)
                .min();
            // UDP is polled first, so that its probe leaves before a SYN.
            let mut probes = stream::select(&mut self.udp_probes, &mut self.stream_probes);
            tokio::select! {
                biased;
                Some((route, outcome)) = probes.next() => match outcome {
                    // A stream route has one connection at a time.
                    _ if self.get_candidate(route).is_connected() => {}
                    Some(Ok(answer)) => {
                        let candidate = self.get_candidate(route);
                        (candidate.has_answered, candidate.error) = (true, None);
                        return Event::Answered(answer);
                    }
                    Some(Err(error)) => self.record_failure(route, error),
                    None => {}
                },
                Some(outcome) = OptionFuture::from(self.resolution.as_mut()) => if self.finish_resolution(outcome) {
                    return Event::Resolved;
                },
                Some(()) = OptionFuture::from(wake_time.map(sleep_until)) => {}
                else => std::future::pending().await,
            }
        }
    }

    fn add_candidates(&mut self) {
        let (server, now) = (self.server.clone(), Instant::now());
        let (url, memory) = (&server.url, server.memory.lock().clone());
        let has_address = !memory.addresses.is_empty();
        let is_loopback = memory.is_loopback();
        let is_automatic = server.options.protocol == Protocol::Auto;
        // On loopback, TCP is as quick as UDP and needs less CPU time, and no firewall is in the way.
        let is_tcp_enough = is_loopback && is_automatic;
        for address in memory.addresses.iter().filter(|_| !is_tcp_enough) {
            self.add_candidate(Route::Udp(*address), now);
        }
        if has_address {
            self.add_candidate(Route::Tcp, now);
        }
        let is_https_likely = !is_automatic || (server.has_proxy() && !is_loopback);
        let ports = [
            url.https_port,
            (!is_loopback).then_some(DEFAULT_HTTPS_PORT),
            is_https_likely.then_some(url.port),
        ];
        let last_port = match memory.route {
            Some(Route::Https(port)) => Some(port),
            _ => None,
        };
        if has_address || server.has_proxy() {
            last_port.inspect(|&port| self.add_candidate(Route::Https(port), now));
            let delay = if is_https_likely && last_port.is_none() {
                Duration::ZERO
            } else {
                HTTPS_DELAY
            };
            let other_ports = server.options.other_https_ports.iter().copied();
            for port in ports.into_iter().flatten().chain(other_ports) {
                self.add_candidate(Route::Https(port), now + delay);
            }
        }
    }

    fn add_candidate(&mut self, route: Route, earliest_time: Instant) {
        if self.server.options.permits(route)
            && self
                .candidates
                .iter()
                .all(|candidate| candidate.route != route)
        {
            self.candidates.push(Candidate::new(route, earliest_time));
        }
    }

    fn get_candidate(&mut self, route: Route) -> &mut Candidate {
        let index = self
            .candidates
            .iter()
            .position(|candidate| candidate.route == route)
            .unwrap_or_else(|| {
                self.candidates.push(Candidate::new(route, Instant::now()));
                self.candidates.len() - 1
            });
        &mut self.candidates[index]
    }

    fn describe_candidate(&self, candidate: &Candidate) -> ProbeHistory {
        let is_candidate =
            |route: &Route| self.candidates.iter().any(|other| other.route == *route);
        let first_route = self.candidates[0].route;
        let rank = match (
            self.server.memory.lock().route.filter(is_candidate),
            candidate.route,
        ) {
            // Repeating a wrong password may lock its account.
            _ if matches!(
                candidate.error,
                Some(TransportError::ProxyAuthentication { .. })
            ) =>
            {
                Rank::Unlikely
            }
            (Some(last_route), route) if route == last_route => Rank::Preferred,
            (Some(_), _) => Rank::Unlikely,
            (None, Route::Tcp | Route::Https(_)) if candidate.route == first_route => {
                Rank::Preferred
            }
            (None, route) if route == first_route => Rank::Possible,
            (None, Route::Tcp) if self.flight_time.is_none() => Rank::Possible,
            (None, Route::Https(_)) if self.server.has_proxy() => Rank::Preferred,
            (None, _) => Rank::Unlikely,
        };
        ProbeHistory {
            route: candidate.route,
            rank,
            probe_count: candidate.probe_count,
            is_rejected: candidate.error.is_some(),
            rejection_count: candidate.rejection_count,
            is_metered: self.server.options.is_metered,
        }
    }

    fn get_probe_time(&self, candidate: &Candidate) -> Option<Instant> {
        if candidate.is_connected() {
            return None;
        }
        let Some(probe_time) = candidate.probe_time else {
            return Some(candidate.earliest_time);
        };
        let age = self
            .flight_time
            .map(|time| probe_time.saturating_duration_since(time));
        let history = self.describe_candidate(candidate);
        let mut interval = history.compute_interval();
        if let Some((end, factor)) = self.speedup
            && probe_time < end
            && history.rank == Rank::Preferred
        {
            let min_interval = FIRST_INTERVAL.max(self.server.get_round_trip() / 2);
            interval = interval.div_f64(factor).max(min_interval).min(interval);
        }
        if candidate.is_udp() && candidate.probe_count == PHASE_PROBE_COUNT {
            interval = interval.mul_f64(self.phase);
        }
        let interval = interval.max(age.map_or(Duration::ZERO, compute_pending_interval));
        Some(candidate.earliest_time.max(probe_time + interval))
    }

    fn start_due_work(&mut self) {
        let now = Instant::now();
        if self
            .next_resolution_time
            .take_if(|time| *time <= now)
            .is_some()
        {
            self.resolution = Some(Box::pin(resolve_server(self.server.clone())));
        }
        let is_due = |candidate: &&Candidate| {
            self.get_probe_time(candidate)
                .is_some_and(|time| time <= now)
        };
        let mut due_routes: Vec<_> = self
            .candidates
            .iter()
            .filter(is_due)
            .map(|candidate| candidate.route)
            .collect();
        // UDP leaves with TCP, so that a link that passes both is not taken for one that passes only TCP.
        if due_routes.contains(&Route::Tcp)
            && self.flight_time.is_none()
            && let Some(route) = self
                .get_udp_route()
                .filter(|route| !due_routes.contains(route))
        {
            due_routes.insert(0, route);
        }
        due_routes
            .into_iter()
            .for_each(|route| self.start_probe(route, now));
    }

    /// Returns the time from the previous probe of its route to the one that got `answer`.
    pub fn find_probe_gap(&self, answer: &Answer) -> Option<Duration> {
        let is_earlier = |(route, time): &&(Route, Instant)| {
            *route == answer.route && *time <= answer.probe_time
        };
        let (_, time) = self.recent_probes.iter().rev().filter(is_earlier).nth(1)?;
        Some(answer.probe_time - *time)
    }

    fn start_probe(&mut self, route: Route, now: Instant) {
        if self.recent_probes.len() == MAX_RECENT_PROBES {
            self.recent_probes.pop_front();
        }
        self.recent_probes.push_back((route, now));
        let (server, connect_timeout) = (self.server.clone(), self.connect_timeout);
        let (round_trip, excluded) = (server.get_round_trip(), self.excluded_addresses.clone());
        let Some(index) = self
            .candidates
            .iter()
            .position(|candidate| candidate.route == route)
        else {
            return;
        };
        let history = self.describe_candidate(&self.candidates[index]);
        let (candidate, mut lifetime) = (
            &mut self.candidates[index],
            history.compute_lifetime(round_trip),
        );
        if let Route::Https(_) = route {
            #[cfg(feature = "https")]
            crate::https::prepare_tls();
            // The proxy repeats its SYN whether or not this side waits.
            if server.has_proxy() {
                lifetime = lifetime.max(PROXY_PROBE_LIFETIME);
            }
        }
        match connect_timeout {
            // The probe waits in the same queue as the first flight whose loss it is to reveal.
            Some(timeout) if candidate.is_udp() => lifetime = lifetime.max(timeout),
            Some(timeout) if candidate.probe_count == 0 => {
                (lifetime, candidate.earliest_time) = (timeout, now + KERNEL_RETRY_PERIOD);
            }
            _ => {}
        }
        candidate.probe_count += 1;
        candidate.probe_time = Some(now);
        let probes = match candidate.is_udp() {
            true => &self.udp_probes,
            false => &self.stream_probes,
        };
        probes.push(Box::pin(async move {
            (
                route,
                timeout(lifetime, run_probe(server, route, excluded))
                    .await
                    .ok(),
            )
        }));
    }

    /// Returns whether there are new addresses.
    fn finish_resolution(&mut self, outcome: Result<bool, TransportError>) -> bool {
        let has_address = !self.server.memory.lock().addresses.is_empty();
        let interval = if has_address {
            RESOLUTION_INTERVAL
        } else {
            FAILED_RESOLUTION_INTERVAL
        };
        (self.resolution, self.next_resolution_time) = (None, Some(Instant::now() + interval));
        self.resolution_error = outcome.clone().err().filter(|_| !has_address);
        if self.resolution_error.is_some() {
            self.rejection_time.get_or_insert_with(Instant::now);
        }
        self.exclude_former_addresses();
        let has_new_address = outcome.unwrap_or(false);
        if has_new_address {
            self.rejection_time = None;
            let has_proxy = self.server.has_proxy();
            // Direct streams start again, with every address.
            self.candidates.retain(|candidate| {
                candidate.is_udp()
                    || candidate.has_answered
                    || (has_proxy && candidate.route != Route::Tcp)
            });
            self.add_candidates();
        }
        has_new_address
    }
}

impl Candidate {
    fn new(route: Route, earliest_time: Instant) -> Self {
        Self {
            route,
            probe_time: None,
            earliest_time,
            probe_count: 0,
            rejection_count: 0,
            has_answered: false,
            error: None,
        }
    }

    fn is_udp(&self) -> bool {
        matches!(self.route, Route::Udp(_))
    }

    fn is_connected(&self) -> bool {
        self.has_answered && !self.is_udp()
    }
}

/// Puts the host name's addresses first in the server's memory, and returns whether one was not among the first.
async fn resolve_server(server: Arc<Server>) -> Result<bool, TransportError> {
    let addresses = resolve_host(&server.url.host, server.url.port).await?;
    *server.resolution_time.lock() = Some(Instant::now());
    server.resolved_addresses.lock().clone_from(&addresses);
    let mut memory = server.memory.lock();
    let first_addresses = &memory.addresses[..addresses.len().min(memory.addresses.len())];
    let has_new_address = (addresses.iter()).any(|address| !first_addresses.contains(address));
    if has_new_address {
        memory.add_addresses(&addresses);
    }
    Ok(has_new_address)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DialOptions, Dialer, Identity, url::RemoteUrl};

    #[tokio::test]
    async fn only_the_first_rejection_of_https_adds_a_udp_probe() {
        let silent_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let (address, identity) = (
            silent_socket.local_addr().unwrap(),
            Identity::from_seed(&[1; 32]),
        );
        let url = RemoteUrl::new(address, identity.get_peer_key());
        let options = DialOptions {
            protocol: Protocol::Udp,
            ..DialOptions::default()
        };
        let dialer = Dialer::new(&url, &identity, options, Default::default()).unwrap();
        let mut prober = Prober::new(dialer.server.clone());
        for _ in 0..2 {
            let timeout = Duration::ZERO;
            prober.record_failure(
                Route::Https(address.port()),
                TransportError::ConnectTimeout { timeout },
            );
            assert_eq!(prober.udp_probes.len(), 1);
        }
    }
}
