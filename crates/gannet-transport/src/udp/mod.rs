//! Noise IK over UDP, with Gannet's own reliability and congestion control.
//!
//! It exists because a sync is too short for slow start and retransmission timers: TCP and QUIC
//! take at least two and a half times the link's floor at the 99th percentile. See `journal/transport.md`.

mod activity;
mod address_token;
mod connections;
mod endpoint;
mod flow;
#[cfg(fuzzing)]
pub(super) mod fuzzing;
mod inbox;
#[cfg(test)]
mod known_answers;
mod monitor;
mod packet;
mod send_budget;
mod server;
mod socket;
mod stream;

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Instant,
};

use gannet_core::PeerKey;
use tokio::sync::oneshot;

use super::{
    ByteCounters, ByteKind, ConnectionReader, Identity, TransportError, counters::Direction,
    early_data::Attempt, noise::Initiator, port_sharing::PortSharing,
};
use address_token::{AddressToken, AnswerPermit};
pub(super) use address_token::{NetworkTag, get_network_tag};
pub use connections::UdpConnections;
use endpoint::{Endpoint, Path, Validation};
pub use flow::IDLE_TIMEOUT;
pub(super) use flow::{LinkExpectation, Throttling};
pub(super) use monitor::{PathMonitor, RetainedSocket};
use packet::{PROBE, PROBE_ANSWER, PROLOGUE, PacketCipher};
pub use server::MAX_UNVALIDATED_CONNECTIONS;
pub(super) use server::{Router, run_server};
pub(super) use socket::Socket;
use stream::Source;

/// The socket of an answered probe. The connection continues on it, so it needs no second NAT mapping.
pub(super) struct ProbedPath {
    socket: Socket,
    token: Option<AddressToken>,
}

impl ProbedPath {
    /// Opens a path to `address` with the `token` that another device at the same public address has received.
    pub fn open_with_token(address: SocketAddr, token: AddressToken) -> std::io::Result<Self> {
        Ok(Self {
            socket: open_socket(address)?,
            token: Some(token),
        })
    }

    pub fn get_token(&self) -> Option<AddressToken> {
        self.token
    }
}

/// Sends one probe to `address` and waits for its answer. Each probe has its own socket, so its
/// port identifies the answer, and it follows a change of the local address.
pub(super) async fn probe_path(
    address: SocketAddr,
    counters: &ByteCounters,
) -> std::io::Result<ProbedPath> {
    let count_datagram = |direction, size| {
        counters.add_link_bytes(
            direction,
            ByteKind::Probe,
            size + count_header_bytes(address),
        )
    };
    let socket = open_socket(address)?;
    socket.send(address, None, &PROBE, PROBE.len())?;
    count_datagram(Direction::Sent, PROBE.len());
    let mut datagrams = Vec::new();
    loop {
        socket.receive(&mut datagrams).await?;
        for datagram in datagrams.drain(..) {
            if let Some(token) = datagram.bytes.strip_prefix(&PROBE_ANSWER) {
                count_datagram(Direction::Received, datagram.bytes.len());
                let token = token.try_into().ok();
                return Ok(ProbedPath { socket, token });
            }
        }
    }
}

fn open_socket(address: SocketAddr) -> std::io::Result<Socket> {
    let socket = Socket::bind(get_wildcard_address(address), PortSharing::Exclusive)?;
    socket.connect(address)?;
    Ok(socket)
}

/// Starts the client's handshake with the server at `address`, which must hold `pin`.
pub(super) fn start_attempt(
    address: SocketAddr,
    identity: &Identity,
    pin: PeerKey,
    counters: &ByteCounters,
    path: Option<ProbedPath>,
    expectation: LinkExpectation,
) -> Result<(Attempt, PathMonitor), TransportError> {
    let (initiator, request, early_key) = Initiator::start(identity, pin, PROLOGUE)?;
    let (socket, token) = match path {
        Some(path) => (Arc::new(path.socket), path.token),
        None => (Arc::new(open_socket(address)?), None),
    };
    let mut connection_id = [0; 8];
    getrandom::fill(&mut connection_id).map_err(std::io::Error::other)?;
    let (outcome_sender, outcome) = oneshot::channel();
    let mut cipher = PacketCipher::for_client(connection_id, pin, initiator, request, early_key);
    cipher.permit = token.map(|token| AnswerPermit {
        token,
        packet_count: expectation.count_answer_packets(),
    });
    let mut endpoint = Endpoint::new(
        Path {
            socket: socket.clone(),
            remote_address: address,
            local_ip: None,
        },
        cipher,
        Validation::AwaitingServer(outcome_sender),
        counters.clone(),
        Instant::now(),
        None,
    );
    endpoint.flow.expect_link(expectation, token.is_some());
    let (reader, writer, task) = stream::create_stream(endpoint, Source::Socket(socket.clone()));
    tokio::spawn(task);
    let monitor = PathMonitor(reader.get_endpoint(), RetainedSocket(socket));
    let handshake = async move {
        let outcome = outcome
            .await
            .map_err(|_| TransportError::ClosedDuringHandshake)?;
        outcome.map(|()| reader as ConnectionReader)
    };
    let attempt = Attempt {
        writer,
        handshake: Box::pin(handshake),
    };
    Ok((attempt, monitor))
}

/// Returns the local address to bind for packets to `destination`.
pub(super) fn get_wildcard_address(destination: SocketAddr) -> SocketAddr {
    match destination {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}

/// Returns the size of the IP and UDP headers of a datagram to or from `address`.
fn count_header_bytes(address: SocketAddr) -> usize {
    if address.ip().to_canonical().is_ipv4() {
        28
    } else {
        48
    }
}
