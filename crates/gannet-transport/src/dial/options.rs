//! A dialer's settings, and what it remembers about its server.

use std::{collections::BTreeSet, net::SocketAddr, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};

use super::verdicts::Verdicts;
use crate::timing::Allowance;
use crate::{TransportError, resolve::MAX_ADDRESS_COUNT, timing::LossCounts};

/// The variation of a round trip that does not indicate another path.
const ROUND_TRIP_JITTER: Duration = Duration::from_millis(10);

/// How a client connects. A [`Listener`](crate::Listener) accepts all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// UDP; TCP on a local network and where UDP is blocked or throttled; HTTPS where both are blocked.
    #[default]
    Auto,
    /// Only Noise over UDP. It gains nothing over `Auto`, and is for diagnosing a network.
    Udp,
    /// Only Noise over TCP. It saves some seconds where UDP is throttled. It is off by default
    /// because its slowest syncs take two to five times as long. See `journal/transport.md`.
    Tcp,
    /// Only Noise over WebSocket and TLS. It sends nothing past a proxy, for networks whose rules
    /// demand that. It is off by default because it costs one more round trip than `Tcp`. See `journal/https.md`.
    Https,
}

/// How long a dialer's user wants to be connected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Persistence {
    /// For one sync, which fails if the server does not answer.
    #[default]
    Once,
    /// For one sync, however long that takes.
    UntilDone,
    /// Always.
    Always,
}

/// The settings of a [`Dialer`](crate::Dialer).
#[derive(Clone, Debug, Default)]
pub struct DialOptions {
    /// The protocols to use.
    pub protocol: Protocol,
    /// Unless it is `Once`, an unanswered UDP handshake has no timeout, because it may be queued.
    pub persistence: Persistence,
    /// Whether probes for an absent server stay below 3 MB a day. Otherwise one leaves every second.
    pub is_metered: bool,
    /// How often the server sends keepalives on a stream. With it, an outage ends a connection within seconds.
    /// With [`Persistence::UntilDone`] that holds only for a stream, since UDP resumes sooner by itself.
    pub keepalive_interval: Option<Duration>,
    /// Whether the server was found on the local network, so that `Auto` tries no HTTPS and assumes no throttling.
    pub is_local: bool,
    /// Whether the first answer is probably under 2 kB, so that a first flight over UDP needs no padding.
    pub expects_short_answer: bool,
    /// HTTPS ports to try besides that of the URL. With any, another service on one port does not fail the dial.
    pub other_https_ports: BTreeSet<u16>,
}

/// A way to reach a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    /// UDP to this address.
    Udp(SocketAddr),
    /// TCP to any of the server's addresses.
    Tcp,
    /// HTTPS to this port.
    Https(u16),
}

/// What earlier connections to one server showed. It affects only speed, so a stale or empty one is safe.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RouteMemory {
    /// The addresses of the host name, which are used without waiting for the resolver.
    pub addresses: Vec<SocketAddr>,
    /// The route of the last connection.
    pub route: Option<Route>,
    /// The time until that route's first answer.
    pub round_trip_ms: u16,
    /// The bytes per second that UDP last measured toward the server, or 0.
    pub upload_capacity: u64,
    /// The same from the server.
    pub download_capacity: u64,
    /// The interval of UDP keepalives, as adapted to the NATs on the path.
    pub keepalive_ms: Option<u32>,
    /// The recent packets that UDP received and missed.
    pub loss_counts: LossCounts,
    /// What the network does to UDP.
    pub verdicts: Verdicts,
}

impl DialOptions {
    /// Returns the defaults, with the protocol that the environment variable `GANNET_TRANSPORT` selects.
    pub fn from_environment() -> Result<Self, TransportError> {
        let setting = std::env::var_os("GANNET_TRANSPORT").unwrap_or_default();
        Ok(Self {
            protocol: setting.to_string_lossy().parse()?,
            ..Self::default()
        })
    }

    pub(super) fn permits(&self, route: Route) -> bool {
        match (self.protocol, route) {
            (_, Route::Https(_)) if cfg!(not(feature = "https")) => false,
            (Protocol::Auto, Route::Https(_)) => !self.is_local,
            (Protocol::Auto, _)
            | (Protocol::Udp, Route::Udp(_))
            | (Protocol::Tcp, Route::Tcp)
            | (Protocol::Https, Route::Https(_)) => true,
            _ => false,
        }
    }
}

impl RouteMemory {
    /// Adds what one connection has measured.
    pub(crate) fn add_measurements(&mut self, allowance: Allowance) {
        if let Some(has_black_hole) = allowance.has_mtu_black_hole {
            self.verdicts.set_mtu_black_hole(has_black_hole);
        }
        let keepalive_ms = (allowance.keepalive_interval).map(|time| time.as_millis() as u32);
        self.keepalive_ms = keepalive_ms.or(self.keepalive_ms);
        self.loss_counts = self.loss_counts.add_counts(allowance.loss_counts);
        let [upload, download] = allowance.throughputs;
        self.upload_capacity =
            upload.update_capacity(self.upload_capacity, allowance.outgoing_capacity);
        self.download_capacity =
            download.update_capacity(self.download_capacity, allowance.incoming_capacity);
    }

    /// Records a handshake on `route` that took `duration`, and the round trip of the probe before it.
    pub(super) fn record_handshake(
        &mut self,
        route: Route,
        mut duration: Duration,
        probe_round_trip: Option<Duration>,
    ) {
        if let Route::Udp(address) = route {
            self.add_addresses(&[address]);
            if let Some(round_trip) = probe_round_trip {
                // A site's follower waits behind its leader's first flight, and sends too little to measure the new path.
                duration = duration.min(round_trip * 3 / 2 + ROUND_TRIP_JITTER);
                if !self.matches_round_trip(round_trip) {
                    (self.upload_capacity, self.download_capacity) = (0, 0);
                    self.loss_counts = LossCounts::default();
                }
            }
        }
        self.route = Some(route);
        self.round_trip_ms = duration.as_millis().try_into().unwrap_or(u16::MAX);
    }

    /// Returns whether a probe's `round_trip` is that of the remembered path, whose capacities then apply.
    /// The remembered time includes a handshake and a full packet, so it may be somewhat longer.
    pub fn matches_round_trip(&self, round_trip: Duration) -> bool {
        self.get_udp_round_trip().is_some_and(|remembered| {
            (remembered / 2..=remembered * 3 / 2 + ROUND_TRIP_JITTER).contains(&round_trip)
        })
    }

    /// Returns the time of the last handshake, if it was over UDP.
    pub(super) fn get_udp_round_trip(&self) -> Option<Duration> {
        matches!(self.route, Some(Route::Udp(_)))
            .then(|| Duration::from_millis(self.round_trip_ms.into()))
    }

    pub(super) fn is_loopback(&self) -> bool {
        !self.addresses.is_empty()
            && self
                .addresses
                .iter()
                .all(|address| address.ip().to_canonical().is_loopback())
    }

    /// Puts `addresses` first. Earlier ones are kept, because a captive portal's resolver answers with its own address.
    pub(super) fn add_addresses(&mut self, addresses: &[SocketAddr]) {
        self.addresses
            .retain(|address| !addresses.contains(address));
        self.addresses.splice(0..0, addresses.iter().copied());
        self.addresses.truncate(MAX_ADDRESS_COUNT);
    }
}

impl FromStr for Protocol {
    type Err = TransportError;

    fn from_str(text: &str) -> Result<Self, TransportError> {
        match text.trim().to_ascii_lowercase().as_str() {
            "" | "auto" => Ok(Self::Auto),
            "udp" => Ok(Self::Udp),
            "tcp" => Ok(Self::Tcp),
            "https" | "tls" => Ok(Self::Https),
            _ => Err(TransportError::UnknownProtocol { value: text.into() }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacities_outlast_a_queued_handshake_but_not_a_change_of_path() {
        let route = Route::Udp(([192, 0, 2, 1], 7447).into());
        let (mut memory, seconds) = (RouteMemory::default(), Duration::from_secs);
        for (probe_seconds, expected_capacity) in [(1, 0), (1, 3000), (1, 3000), (4, 0)] {
            memory.upload_capacity = 3000;
            memory.record_handshake(route, seconds(8), Some(seconds(probe_seconds)));
            assert_eq!(memory.upload_capacity, expected_capacity);
        }
    }
}
