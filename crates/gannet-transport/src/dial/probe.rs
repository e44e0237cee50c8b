//! One probe of one route: a datagram of one byte, or a TCP connection that sends nothing.

use std::{net::IpAddr, sync::Arc, time::Duration};

use tokio::{net::TcpStream, time::Instant};

use super::{Route, Server};
use crate::{ByteKind, TransportError, counters::Direction, tcp, udp};

/// The options of a SYN, beyond the headers that every segment has.
const SYN_OPTION_BYTES: usize = 8;
/// The kernel retransmits a SYN no earlier than this: the initial 1 s of RFC 6298, less the granularity of timers.
const SYN_RETRANSMISSION_DELAY: Duration = Duration::from_millis(950);

/// A probe that reached something.
pub(super) struct Answer {
    pub route: Route,
    pub probe_time: Instant,
    pub round_trip: Duration,
    /// The connection, unless the route is UDP.
    pub stream: Option<TcpStream>,
    pub udp_path: Option<udp::ProbedPath>,
}

/// The answer to a UDP probe, with which another device behind the same uplink connects without a probe of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharedAnswer {
    /// The probe's round-trip time.
    pub round_trip: Duration,
    /// The server's token for the uplink's public address.
    pub token: [u8; 8],
}

impl Answer {
    /// Returns the answer that a probe of `route` would have had, if `route` is UDP.
    pub fn from_shared(shared: SharedAnswer, route: Route) -> Option<Self> {
        let Route::Udp(address) = route else {
            return None;
        };
        Some(Self {
            route,
            probe_time: Instant::now().checked_sub(shared.round_trip)?,
            round_trip: shared.round_trip,
            stream: None,
            udp_path: Some(udp::ProbedPath::open_with_token(address, shared.token).ok()?),
        })
    }

    /// Returns whether the kernel may have retransmitted the SYN, so that `round_trip` includes a wait.
    pub fn may_follow_retransmission(&self) -> bool {
        self.stream.is_some() && self.round_trip >= SYN_RETRANSMISSION_DELAY
    }

    /// Returns the part of `round_trip` that precedes the SYN which was answered, on a path whose round trip was `known_round_trip`.
    pub fn estimate_syn_wait(&self, known_round_trip: Duration) -> Duration {
        // The kernel retransmits after whole seconds.
        let excess = self.round_trip.saturating_sub(known_round_trip / 2);
        Duration::from_secs(if self.may_follow_retransmission() {
            excess.as_secs()
        } else {
            0
        })
    }
}

/// A direct stream is not dialled to the addresses in `excluded`.
pub(super) async fn run_probe(
    server: Arc<Server>,
    route: Route,
    excluded: Vec<IpAddr>,
) -> Result<Answer, TransportError> {
    let (probe_time, mut udp_path) = (Instant::now(), None);
    let stream = match route {
        Route::Udp(address) => {
            udp_path = Some(udp::probe_path(address, &server.probe_counters).await?);
            None
        }
        Route::Tcp => Some(dial_port(&server, server.url.port, &excluded).await?),
        Route::Https(port) => Some(dial_https_port(&server, port, &excluded).await?),
    };
    Ok(Answer {
        route,
        probe_time,
        round_trip: probe_time.elapsed(),
        stream,
        udp_path,
    })
}

async fn dial_https_port(
    server: &Server,
    port: u16,
    excluded: &[IpAddr],
) -> Result<TcpStream, TransportError> {
    #[cfg(feature = "https")]
    if let Some(proxy) = &server.proxy {
        let is_remembered = server.memory.lock().route == Some(Route::Https(port));
        return proxy
            .open_tunnel(&server.build_url(port).format_authority(), is_remembered)
            .await;
    }
    Ok(dial_port(server, port, excluded).await?)
}

pub(super) async fn dial_port(
    server: &Server,
    port: u16,
    excluded: &[IpAddr],
) -> std::io::Result<TcpStream> {
    let mut addresses = server.memory.lock().addresses.clone();
    addresses.retain(|address| !excluded.contains(&address.ip()));
    addresses
        .iter_mut()
        .for_each(|address| address.set_port(port));
    let syn_bytes = tcp::SEGMENT_HEADER_BYTES + SYN_OPTION_BYTES;
    (server.probe_counters).add_link_bytes(Direction::Sent, ByteKind::Probe, syn_bytes);
    tcp::dial_any(addresses).await
}
