//! TCP sockets: options, dialling and byte counting.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use socket2::{SockRef, Socket};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

use super::{ByteCounters, ByteKind, counters::Direction, port_sharing::PortSharing};

/// The unsent bytes above which the kernel refuses a write.
const MAX_UNSENT_BYTES: u32 = 16 * 1024;
const LISTEN_BACKLOG: u32 = 4096;
/// How long one address is tried before the next is tried beside it (RFC 8305).
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);

/// The IPv4 and TCP headers of one segment, with timestamps, and its payload at the usual MTU.
pub(super) const SEGMENT_HEADER_BYTES: usize = 52;
const SEGMENT_PAYLOAD_BYTES: usize = 1448;

/// A stream, or a half of one, that counts its bytes.
pub(super) struct Counted<S> {
    pub stream: S,
    pub counters: ByteCounters,
    /// The descriptor behind [`Counted::share_socket`]. It closes with the last half.
    socket: Option<Arc<Socket>>,
}

/// Listens on `address`, even if connections of a killed process linger on it.
pub(super) fn bind_listener(address: SocketAddr, sharing: PortSharing) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    gannet_platform::allow_rebinding(&SockRef::from(&socket))?;
    sharing.bind_socket(&SockRef::from(&socket), address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Returns the first connection that any of `addresses` accepts, or the last error.
///
/// Its linger time is zero until the caller clears it, so a connection that loses a race closes with one reset.
/// An orderly close takes three packets, which the kernel retransmits while they wait in a narrow link's queue.
pub(super) async fn dial_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut remaining = addresses.into_iter();
    let mut attempts = FuturesUnordered::new();
    let mut last_error = io::Error::from(io::ErrorKind::AddrNotAvailable);
    loop {
        if let Some(address) = remaining.next() {
            attempts.push(async move {
                let socket = create_socket(address)?;
                SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
                socket.connect(address).await
            });
        }
        tokio::select! {
            attempt = attempts.next() => match attempt {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(NEXT_ADDRESS_DELAY), if remaining.len() > 0 => {}
        }
    }
}

/// Sets the linger time of `socket`, unless its connection has ended. With zero, closing resets the connection.
pub(super) fn set_linger(socket: &Weak<Socket>, linger: Option<Duration>) {
    drop(socket.upgrade().map(|socket| socket.set_linger(linger)));
}

/// Creates a socket with the options that accepted sockets inherit from it.
fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_nodelay(true)?;
    gannet_platform::tune_tcp_socket(&SockRef::from(&socket), MAX_UNSENT_BYTES);
    Ok(socket)
}

impl<S> Counted<S> {
    pub fn new(stream: S, counters: &ByteCounters) -> Self {
        Self {
            stream,
            counters: counters.clone(),
            socket: None,
        }
    }
}

impl Counted<TcpStream> {
    /// Returns a handle for socket options that does not keep the connection open. It costs a file descriptor.
    pub fn share_socket(&mut self) -> io::Result<Weak<Socket>> {
        let socket = SockRef::from(&self.stream).try_clone()?;
        Ok(Arc::downgrade(self.socket.insert(socket.into())))
    }

    pub fn into_split(self) -> (Counted<OwnedReadHalf>, Counted<OwnedWriteHalf>) {
        let (source, destination) = self.stream.into_split();
        (
            Counted {
                socket: self.socket.clone(),
                ..Counted::new(source, &self.counters)
            },
            Counted {
                socket: self.socket,
                ..Counted::new(destination, &self.counters)
            },
        )
    }
}

/// Counts `byte_count` bytes and the estimated headers of their segments, with one acknowledgement for every two.
fn count_segments(counters: &ByteCounters, direction: Direction, byte_count: usize) {
    let segment_count = byte_count.div_ceil(SEGMENT_PAYLOAD_BYTES);
    let header_bytes = (segment_count + segment_count.div_ceil(2)) * SEGMENT_HEADER_BYTES;
    counters.add_socket_bytes(direction, byte_count);
    counters.add_link_bytes(direction, ByteKind::Stream, byte_count);
    counters.add_link_bytes(direction, ByteKind::Header, header_bytes);
}

impl<S: AsyncRead + Unpin> AsyncRead for Counted<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let byte_count = buffer.filled().len() - previous_length;
        count_segments(&self.counters, Direction::Received, byte_count);
        (self.counters).record_stream_activity(|activity, timeline| {
            activity.record_read(timeline, byte_count)
        });
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Counted<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write(context, bytes);
        (self.counters).record_stream_activity(|activity, timeline| {
            activity.record_write(timeline, result.is_pending())
        });
        let byte_count = ready!(result)?;
        count_segments(&self.counters, Direction::Sent, byte_count);
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
