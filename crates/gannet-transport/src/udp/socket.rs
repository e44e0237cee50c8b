//! A UDP socket with batching, segmentation offload and kernel receive timestamps.

use std::{
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant, SystemTime},
};

use bytes::BytesMut;
use parking_lot::Mutex;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, SockRef, Type};
use tokio::{io::Interest, net::UdpSocket, task::coop::consume_budget};

use super::{flow::MAX_DATAGRAM_BYTES, packet::is_same_data_flow};
use crate::port_sharing::PortSharing;

/// The requested size of each kernel buffer. `net.core.rmem_max` and `wmem_max` cap it.
const KERNEL_BUFFER_BYTES: usize = 8 << 20;
/// The messages that one system call receives, and the size of one that the kernel has coalesced.
const RECEIVE_BATCH_MESSAGES: usize = quinn_udp::BATCH_SIZE;
const MESSAGE_BYTES: usize = 65_536;
/// The most datagrams in one segmented send, which must stay below 64 KiB.
const MAX_SEND_BATCH_DATAGRAMS: usize = 48;
/// An older timestamp means that the wall clock has been set.
const MAX_TIMESTAMP_AGE: Duration = Duration::from_secs(1);

/// Unused buffers of 2 MiB. They are not thread-local, since a reactor changes threads at `block_in_place`.
static RECEIVE_BUFFERS: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

pub(crate) struct Socket {
    socket: UdpSocket,
    /// `None` if the network stack rejects an option, as Wine's does. Datagrams then go one by one.
    state: Option<UdpSocketState>,
}

/// One datagram, or a train of data packets of one connection that the kernel has coalesced.
pub(super) struct Datagrams {
    pub bytes: BytesMut,
    /// The size of each. The last may be shorter.
    pub stride: usize,
    pub remote_address: SocketAddr,
    /// The address that it was sent to, from which replies must come.
    pub local_ip: Option<IpAddr>,
    pub arrival_time: Instant,
}

impl Datagrams {
    pub fn count_datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.stride)
    }
}

impl Socket {
    pub fn bind(address: SocketAddr, sharing: PortSharing) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        sharing.bind_socket(&socket, address)?;
        let socket = std::net::UdpSocket::from(socket);
        let state = UdpSocketState::new((&socket).into())
            .inspect_err(|error| tracing::debug!(%error, "cannot configure UDP batching"))
            .ok();
        if state.is_none() {
            socket.set_nonblocking(true)?;
        }
        // Smaller buffers only cost speed.
        let _ = SockRef::from(&socket).set_recv_buffer_size(KERNEL_BUFFER_BYTES);
        let _ = SockRef::from(&socket).set_send_buffer_size(KERNEL_BUFFER_BYTES);
        Ok(Self {
            socket: UdpSocket::from_std(socket)?,
            state,
        })
    }

    /// Restricts the socket to `address`, which also makes a closed port there an error.
    pub(super) fn connect(&self, address: SocketAddr) -> io::Result<()> {
        match gannet_platform::CAN_ADDRESS_CONNECTED_SENDS {
            true => SockRef::from(&self.socket).connect(&address.into()),
            // Every datagram is authenticated anyway.
            false => Ok(()),
        }
    }

    /// Returns how many datagrams one [`Socket::send`] may carry.
    pub(super) fn get_batch_limit(&self) -> usize {
        (self.state.as_ref()).map_or(1, |state| {
            state.max_gso_segments().min(MAX_SEND_BATCH_DATAGRAMS)
        })
    }

    /// Sends `contents` as datagrams of `datagram_bytes`, of which the last may be shorter. It never waits.
    pub(super) fn send(
        &self,
        destination: SocketAddr,
        local_ip: Option<IpAddr>,
        contents: &[u8],
        datagram_bytes: usize,
    ) -> io::Result<()> {
        let Some(state) = &self.state else {
            return (SockRef::from(&self.socket).send_to(contents, &destination.into())).map(drop);
        };
        let transmit = Transmit {
            destination,
            ecn: None,
            contents,
            segment_size: (contents.len() > datagram_bytes).then_some(datagram_bytes),
            src_ip: local_ip,
        };
        state.try_send((&self.socket).into(), &transmit)
    }

    /// Waits for datagrams and appends them to `datagrams`. Cancelling the wait loses none.
    pub(super) async fn receive(&self, datagrams: &mut Vec<Datagrams>) -> io::Result<()> {
        let previous_count = datagrams.len();
        while datagrams.len() == previous_count {
            consume_budget().await;
            let ready = self
                .socket
                .ready(Interest::READABLE | Interest::ERROR)
                .await?;
            // `try_io` takes no combination of interests.
            let interest = if ready.is_error() {
                Interest::ERROR
            } else {
                Interest::READABLE
            };
            let unused = RECEIVE_BUFFERS.lock().pop();
            let mut buffer =
                unused.unwrap_or_else(|| vec![0; RECEIVE_BATCH_MESSAGES * MESSAGE_BYTES]);
            let result = self.socket.try_io(interest, || {
                match self.receive_batch(&mut buffer, datagrams)? {
                    RECEIVE_BATCH_MESSAGES => Ok(()),
                    _ if self.state.is_none() => Ok(()),
                    // The queue is empty. Clearing the readiness now saves the system call that would find that.
                    _ => Err(io::ErrorKind::WouldBlock.into()),
                }
            });
            RECEIVE_BUFFERS.lock().push(buffer);
            match result {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns the number of messages, each of which holds one or more datagrams.
    fn receive_batch(
        &self,
        buffer: &mut [u8],
        datagrams: &mut Vec<Datagrams>,
    ) -> io::Result<usize> {
        let mut chunks = buffer.chunks_mut(MESSAGE_BYTES);
        let mut messages: [_; RECEIVE_BATCH_MESSAGES] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metadata = [RecvMeta::default(); RECEIVE_BATCH_MESSAGES];
        let count = match &self.state {
            Some(state) => state.recv((&self.socket).into(), &mut messages, &mut metadata)?,
            None => {
                (metadata[0].len, metadata[0].addr) =
                    self.socket.try_recv_from(&mut messages[0])?;
                metadata[0].stride = metadata[0].len;
                1
            }
        };
        let (now, wall_time) = (
            Instant::now(),
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        );
        for (message, metadata) in messages.iter().zip(&metadata[..count]) {
            let arrival_time = (metadata.timestamp)
                .and_then(|timestamp| wall_time.checked_sub(timestamp))
                .filter(|&age| age < MAX_TIMESTAMP_AGE)
                .and_then(|age| now.checked_sub(age))
                .unwrap_or(now);
            let (mut remainder, stride) = (&message[..metadata.len], metadata.stride.max(1));
            while !remainder.is_empty() && stride <= MAX_DATAGRAM_BYTES {
                let later = remainder.chunks(stride).skip(1);
                let count = 1 + later
                    .take_while(|bytes| is_same_data_flow(remainder, bytes))
                    .count();
                let bytes;
                (bytes, remainder) = remainder.split_at(remainder.len().min(count * stride));
                datagrams.push(Datagrams {
                    bytes: bytes.into(),
                    stride,
                    remote_address: metadata.addr,
                    local_ip: metadata.dst_ip,
                    arrival_time,
                });
            }
        }
        Ok(count)
    }
}
