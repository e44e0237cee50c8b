//! Accepting authenticated connections.

use std::{collections::VecDeque, io, net::SocketAddr, sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::mpsc,
    task::{AbortHandle, JoinSet},
};

use super::{
    ByteCounters, Connection, DEFAULT_HTTPS_PORT, Identity, TransportError, noise::Responder,
    noise_stream, port_sharing::PortSharing, tcp, tcp::Counted, udp,
};
#[cfg(feature = "https")]
use crate::https;
use crate::{CpuAccount, fair_queue::FairQueue, url::RemoteUrl};

/// The most unauthenticated connections. One more closes the oldest, so silent sockets lock nobody out.
pub const MAX_PENDING_HANDSHAKES: usize = 4096;
/// The time in which an accepted socket must authenticate. Its first segment may wait in a long queue, more than once.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(180);
/// The most authenticated connections that wait for [`Listener::accept`].
const MAX_UNACCEPTED_CONNECTIONS: usize = 1024;
/// The wait after a failed `bind` or `accept`. The latter usually means that no file descriptor is free.
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// The attempts to bind. A port picked for TCP may be taken for UDP, or a predecessor is still closing.
const BIND_ATTEMPT_COUNT: u32 = 20;

/// The first byte that a TLS client sends.
#[cfg(feature = "https")]
const TLS_HANDSHAKE_RECORD_TYPE: u8 = 22;

type SocketPair = (TcpListener, udp::Socket);

/// A TCP and a UDP socket on one port number. TCP also serves WebSocket, with and without TLS.
/// Accepted connections outlive it.
pub struct Listener {
    local_address: SocketAddr,
    https_address: Option<SocketAddr>,
    responder: Arc<Responder>,
    runtime: Handle,
    fair_queue: FairQueue,
    udp_connections: udp::UdpConnections,
    sender: mpsc::Sender<Connection>,
    connections: mpsc::Receiver<Connection>,
    tasks: JoinSet<()>,
}

impl Listener {
    /// Listens on `address` as `identity`. Port 0 picks a free port.
    pub async fn bind(address: SocketAddr, identity: &Identity) -> Result<Self, TransportError> {
        let mut listeners = Self::bind_group(address, identity, &[Handle::current()]).await?;
        Ok(listeners.remove(0))
    }

    /// Returns one listener per element of `runtimes`, whose connections run there. All share
    /// one port, the replay cache and the limits.
    pub async fn bind_group(
        address: SocketAddr,
        identity: &Identity,
        runtimes: &[Handle],
    ) -> Result<Vec<Self>, TransportError> {
        let (sockets, local_address) =
            bind_sockets(address, runtimes)
                .await
                .map_err(|cause| TransportError::Bind {
                    address,
                    cause: Arc::new(cause),
                })?;
        let responder = Arc::new(Responder::new(identity.clone()));
        let router = Arc::new(udp::Router::new());
        let start_listener = |(runtime, (tcp_socket, udp_socket)): (&Handle, SocketPair)| {
            let _context = runtime.enter();
            let (sender, connections) = mpsc::channel(MAX_UNACCEPTED_CONNECTIONS);
            let (fair_queue, udp_socket) = (FairQueue::start(), Arc::new(udp_socket));
            tokio::spawn(udp::run_server(
                udp_socket.clone(),
                fair_queue.clone(),
                router.clone(),
                responder.clone(),
                sender.clone(),
            ));
            let mut listener = Self {
                local_address,
                https_address: None,
                responder: responder.clone(),
                runtime: runtime.clone(),
                fair_queue: fair_queue.clone(),
                udp_connections: udp::UdpConnections {
                    router: router.clone(),
                    socket: udp_socket,
                    fair_queue,
                },
                sender,
                connections,
                tasks: JoinSet::new(),
            };
            listener.serve_tcp(tcp_socket, runtimes.len());
            listener
        };
        Ok(runtimes.iter().zip(sockets).map(start_listener).collect())
    }

    /// Makes the listeners of one group also accept TCP on `address`, for HTTPS. Returns the bound address.
    pub fn add_https_address(
        group: &mut [Self],
        address: SocketAddr,
    ) -> Result<SocketAddr, TransportError> {
        let (mut bound_address, group_size) = (address, group.len());
        let describe_error = |cause| TransportError::Bind {
            address,
            cause: Arc::new(cause),
        };
        for (index, listener) in group.iter_mut().enumerate() {
            if address != listener.local_address {
                let runtime = listener.runtime.clone();
                let _context = runtime.enter();
                let socket =
                    tcp::bind_listener(bound_address, PortSharing::for_socket(index, group_size))
                        .map_err(describe_error)?;
                bound_address = socket.local_addr().map_err(describe_error)?;
                listener.serve_tcp(socket, group_size);
            }
            listener.https_address = Some(bound_address);
        }
        #[cfg(feature = "https")]
        https::prepare_tls();
        Ok(bound_address)
    }

    fn serve_tcp(&mut self, socket: TcpListener, group_size: usize) {
        let task = accept_tcp(
            socket,
            self.responder.clone(),
            MAX_PENDING_HANDSHAKES / group_size,
            self.sender.clone(),
        );
        self.tasks.spawn_on(task, &self.runtime);
    }

    /// Returns the bound address, with the port that was picked.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the URL of the bound address, without a token.
    pub fn get_url(&self) -> RemoteUrl {
        // An HTTPS address on loopback beside a public one is for a reverse proxy, whose port is unknown here.
        let is_public = |address: &SocketAddr| {
            !address.ip().is_loopback() || self.local_address.ip().is_loopback()
        };
        let https_port = self
            .https_address
            .filter(is_public)
            .map(|address| address.port());
        RemoteUrl {
            https_port: https_port.filter(|&port| port != DEFAULT_HTTPS_PORT),
            ..RemoteUrl::new(self.local_address, self.responder.get_peer_key())
        }
    }

    /// Returns a handle to the UDP connections of this listener's group.
    pub fn get_udp_connections(&self) -> udp::UdpConnections {
        self.udp_connections.clone()
    }

    /// Returns the account on which the tasks that serve `key` should run, on this listener's runtime.
    pub fn get_cpu_account(&self, key: gannet_core::PeerKey) -> CpuAccount {
        self.fair_queue.get_account(key)
    }

    /// Returns whether the accounts of this listener's runtime wait so long that new peers should be refused.
    pub fn is_overloaded(&self) -> bool {
        self.fair_queue.is_overloaded()
    }

    /// Waits for the next authenticated connection. Cancelling the wait loses none.
    pub async fn accept(&mut self) -> Connection {
        match self.connections.recv().await {
            Some(connection) => connection,
            // The accepting tasks end only when the runtime shuts down.
            None => std::future::pending().await,
        }
    }
}

impl std::fmt::Debug for Listener {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Listener({})", self.get_url())
    }
}

async fn bind_sockets(
    address: SocketAddr,
    runtimes: &[Handle],
) -> io::Result<(Vec<SocketPair>, SocketAddr)> {
    let bind = || -> io::Result<_> {
        let (mut sockets, mut local_address) = (Vec::new(), address);
        for (index, runtime) in runtimes.iter().enumerate() {
            let _context = runtime.enter();
            let sharing = PortSharing::for_socket(index, runtimes.len());
            let tcp_socket = tcp::bind_listener(local_address, sharing)?;
            gannet_platform::defer_accepts(&socket2::SockRef::from(&tcp_socket));
            local_address = tcp_socket.local_addr()?;
            sockets.push((tcp_socket, udp::Socket::bind(local_address, sharing)?));
        }
        Ok((sockets, local_address))
    };
    for _ in 1..BIND_ATTEMPT_COUNT {
        match bind() {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                tokio::time::sleep(RETRY_DELAY).await
            }
            outcome => return outcome,
        }
    }
    bind()
}

async fn accept_tcp(
    socket: TcpListener,
    responder: Arc<Responder>,
    max_pending_count: usize,
    sender: mpsc::Sender<Connection>,
) {
    let mut handshakes = JoinSet::new();
    let mut oldest_first = VecDeque::<AbortHandle>::new();
    loop {
        let accepted = socket.accept().await;
        while handshakes.try_join_next().is_some() {}
        // A handle keeps the memory of its task allocated.
        while oldest_first
            .pop_front_if(|handshake| handshake.is_finished())
            .is_some()
        {}
        if accepted.is_err() || oldest_first.len() >= max_pending_count {
            oldest_first.retain(|handshake| !handshake.is_finished());
        }
        if (accepted.is_err() || oldest_first.len() >= max_pending_count)
            && let Some(oldest) = oldest_first.pop_front()
        {
            oldest.abort();
        }
        let Ok((stream, remote_address)) = accepted else {
            tokio::time::sleep(RETRY_DELAY).await;
            continue;
        };
        let handshake = run_handshake(stream, remote_address, responder.clone());
        let sender = sender.clone();
        oldest_first.push_back(handshakes.spawn(async move {
            match tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await {
                Ok(Ok(connection)) => drop(sender.send(connection).await),
                Ok(Err(error)) => tracing::debug!(%remote_address, %error, "handshake failed"),
                Err(_) => tracing::debug!(%remote_address, "handshake timed out"),
            }
        }));
    }
}

async fn run_handshake(
    stream: TcpStream,
    remote_address: SocketAddr,
    responder: Arc<Responder>,
) -> Result<Connection, TransportError> {
    let mut first_bytes = [0; 2];
    if stream.peek(&mut first_bytes).await? == 0 {
        return Err(TransportError::ClosedDuringHandshake);
    }
    let counters = ByteCounters::default();
    let stream = Counted::new(stream, &counters);
    match &first_bytes {
        #[cfg(feature = "https")]
        [TLS_HANDSHAKE_RECORD_TYPE, _] => {
            Box::pin(https::accept_tls(stream, remote_address, &responder)).await
        }
        #[cfg(feature = "https")]
        b"GE" => {
            Box::pin(https::accept_websocket(
                stream,
                remote_address,
                counters,
                &responder,
            ))
            .await
        }
        _ => {
            let (source, destination) = stream.into_split();
            Box::pin(noise_stream::accept(
                source,
                destination,
                remote_address,
                counters,
                &responder,
            ))
            .await
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::Protocol;
    use crate::connect_with_protocol;

    #[tokio::test]
    async fn client_beyond_the_handshake_limit_displaces_the_oldest_silent_socket() {
        let identity = Identity::from_seed(&[1; 32]);
        let socket =
            tcp::bind_listener(([127, 0, 0, 1], 0).into(), PortSharing::Exclusive).unwrap();
        let address = socket.local_addr().unwrap();
        let (sender, mut connections) = mpsc::channel(1);
        let responder = Arc::new(Responder::new(identity.clone()));
        tokio::spawn(accept_tcp(socket, responder, 2, sender));
        let mut oldest = TcpStream::connect(address).await.unwrap();
        let newer = TcpStream::connect(address).await.unwrap();

        let url = RemoteUrl::new(address, identity.get_peer_key());
        let _client = connect_with_protocol(&url, &identity, HANDSHAKE_TIMEOUT, Protocol::Tcp)
            .await
            .unwrap();
        assert!(connections.recv().await.is_some());
        assert_eq!(oldest.read(&mut [0]).await.unwrap(), 0);
        assert_eq!(
            newer.try_read(&mut [0]).unwrap_err().kind(),
            io::ErrorKind::WouldBlock
        );
    }
}
