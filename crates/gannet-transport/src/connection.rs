//! The byte stream that every protocol presents to the driver.

use std::{
    fmt, io,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll},
};

use gannet_core::PeerKey;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{ByteCounters, PathTiming};

/// The receiving half of a [`Connection`].
pub type ConnectionReader = Box<dyn AsyncRead + Send + Unpin>;
/// The sending half of a [`Connection`].
pub type ConnectionWriter = Box<dyn AsyncWrite + Send + Unpin>;

/// An ordered, encrypted byte stream to the holder of one public key.
///
/// A write is pending while a few milliseconds of earlier data are unsent, so the caller decides
/// what goes next. Written bytes may stay buffered until a flush. Over UDP, lost bytes are sent
/// again only while the runtime lives. Convert errors with `TransportError::from`.
pub struct Connection {
    pub(super) reader: ConnectionReader,
    pub(super) writer: ConnectionWriter,
    pub(super) peer_key: PeerKey,
    pub(super) remote_address: SocketAddr,
    pub(super) counters: ByteCounters,
    pub(super) confirmation: Confirmation,
    pub(super) timing: PathTiming,
}

/// Whether the client has used the session keys, which a delayed or replayed first flight cannot do.
/// Clones share the flag.
#[derive(Clone, Debug, Default)]
pub struct Confirmation(Arc<AtomicBool>);

impl Connection {
    /// Returns the key of the other party.
    pub fn get_peer_key(&self) -> PeerKey {
        self.peer_key
    }

    /// Returns the other party's address, for logs and per-address limits. A client knows only an IP address from its URL.
    pub fn get_remote_address(&self) -> SocketAddr {
        self.remote_address
    }

    /// Returns a handle to the connection's byte counts.
    pub fn get_counters(&self) -> ByteCounters {
        self.counters.clone()
    }

    pub fn get_confirmation(&self) -> Confirmation {
        self.confirmation.clone()
    }

    /// Returns a handle to the timeouts that the connection's path needs.
    pub fn get_timing(&self) -> PathTiming {
        self.timing.clone()
    }

    /// Returns whether an accepted connection has a socket of its own, unlike one over UDP.
    pub fn has_own_socket(&self) -> bool {
        !self.timing.has_keepalives()
    }

    /// Splits the connection into halves for separate tasks. It closes when both are dropped.
    pub fn into_split(self) -> (ConnectionReader, ConnectionWriter) {
        (self.reader, self.writer)
    }
}

/// Returns what the devices of one site have in common: an IPv4 address behind NAT, or an IPv6 /64 prefix.
pub fn get_site_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

impl Confirmation {
    /// Returns a flag that is already set, for a client's side and for a handshake without early data.
    pub(super) fn create_set() -> Self {
        Self(Arc::new(true.into()))
    }

    pub fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Connection")
            .field("peer_key", &self.peer_key)
            .field("remote_address", &self.remote_address)
            .finish_non_exhaustive()
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reader).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.writer).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}
