//! Forwards TCP and UDP from the link emulator's network namespace to a server outside it.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::runtime::Runtime;

/// The largest UDP datagram.
const MAX_DATAGRAM_BYTES: usize = 65_535;
/// A UDP association ends after the server has been silent for this long.
const UDP_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The pause after a failed `accept`, which usually means that no descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A forwarder whose outgoing sockets belong to the namespace in which it was created.
pub struct Gateway {
    runtime: Runtime,
}

impl Gateway {
    /// Starts the forwarding thread. Call it before the emulator moves this thread to a new namespace.
    pub fn start() -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build()?;
        Ok(Self { runtime })
    }

    /// Listens on `address` in the caller's namespace, forwards to `server`, and returns the port.
    pub fn add_server(&self, address: IpAddr, server: SocketAddr) -> io::Result<u16> {
        let _context = self.runtime.enter();
        let listener = std::net::TcpListener::bind((address, 0))?;
        let port = listener.local_addr()?.port();
        let socket = std::net::UdpSocket::bind((address, port))?;
        listener.set_nonblocking(true)?;
        socket.set_nonblocking(true)?;
        self.runtime
            .spawn(forward_streams(TcpListener::from_std(listener)?, server));
        self.runtime.spawn(forward_datagrams(
            Arc::new(UdpSocket::from_std(socket)?),
            server,
        ));
        Ok(port)
    }
}

async fn forward_streams(listener: TcpListener, server: SocketAddr) {
    loop {
        let Ok((mut inner, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        tokio::spawn(async move {
            let mut outer = TcpStream::connect(server).await?;
            inner.set_nodelay(true)?;
            outer.set_nodelay(true)?;
            tokio::io::copy_bidirectional(&mut inner, &mut outer).await
        });
    }
}

async fn forward_datagrams(inner: Arc<UdpSocket>, server: SocketAddr) -> io::Result<()> {
    let mut associations: HashMap<SocketAddr, std::sync::Weak<UdpSocket>> = HashMap::new();
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    loop {
        let (byte_count, client) = inner.recv_from(&mut buffer).await?;
        let outer = match associations.get(&client).and_then(std::sync::Weak::upgrade) {
            Some(outer) => outer,
            None => {
                let unspecified: IpAddr = if server.is_ipv4() {
                    Ipv4Addr::UNSPECIFIED.into()
                } else {
                    Ipv6Addr::UNSPECIFIED.into()
                };
                // Without a free descriptor or port, the datagram is lost until associations have ended.
                let Ok(outer) = UdpSocket::bind((unspecified, 0)).await.map(Arc::new) else {
                    continue;
                };
                associations.retain(|_, socket| socket.strong_count() > 0);
                associations.insert(client, Arc::downgrade(&outer));
                tokio::spawn(forward_replies(outer.clone(), inner.clone(), client));
                outer
            }
        };
        // A datagram that cannot be sent is a lost packet.
        let _ = outer.send_to(&buffer[..byte_count], server).await;
    }
}

async fn forward_replies(outer: Arc<UdpSocket>, inner: Arc<UdpSocket>, client: SocketAddr) {
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    while let Ok(Ok(byte_count)) =
        tokio::time::timeout(UDP_IDLE_TIMEOUT, outer.recv(&mut buffer)).await
    {
        let _ = inner.send_to(&buffer[..byte_count], client).await;
    }
}
