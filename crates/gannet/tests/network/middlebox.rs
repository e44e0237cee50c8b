//! A firewall or NAT between an emulated link and a relay on loopback. It always passes TCP.
//!
//! The link is needed because a device uses TCP for loopback addresses.

use std::{collections::HashMap, io, net::SocketAddr, sync::Arc, time::Duration};

use gannet_link::{Emulator, EmulatorConfig, Impairment, LinkId, LinkParameters};
use gannet_transport::url::RemoteUrl;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream, UdpSocket,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::Runtime,
};

const ROUND_TRIP_TIME: Duration = Duration::from_millis(100);
/// A bound on the datagram with which a client abandons a handshake.
const MAX_CLOSE_DATAGRAM_BYTES: usize = 170;

/// What a [`Middlebox`] does with the datagrams of each client socket.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum UdpRule {
    #[default]
    Forward,
    /// Passes this many datagrams, counted over both directions.
    DropAfter(usize),
    /// Drops datagrams above this many bytes, `[from the client, from the server]`.
    DropLarger([usize; 2]),
    /// Changes the source port after this many datagrams, counted over both directions.
    RebindAfter(usize),
    /// Keeps the client's first flight until [`Middlebox::release_datagrams`], and drops its close.
    Delay,
}

/// A site's link and a relay's, in a network namespace of the calling thread.
pub struct Network {
    emulator: Emulator,
    site: LinkId,
    relay: LinkId,
}

pub struct Middlebox {
    /// The server's URL from the site.
    pub url: RemoteUrl,
    server: SocketAddr,
    state: Arc<Mutex<State>>,
    _runtime: Runtime,
}

#[derive(Default)]
struct State {
    rule: UdpRule,
    /// The datagrams of each client socket since it got its source port.
    datagram_counts: HashMap<SocketAddr, usize>,
    /// The stream bytes that TCP connections have forwarded, `[from the client, from the server]`.
    tcp_bytes: [usize; 2],
    delayed: HashMap<SocketAddr, Vec<Vec<u8>>>,
    /// The open TCP connections on which the client has sent something.
    tcp_connection_count: usize,
}

impl Network {
    /// Returns `None` if a namespace is not permitted. Call it before starting any relay.
    pub fn start() -> Option<Self> {
        let emulator = Emulator::start(&EmulatorConfig::default()).unwrap();
        emulator.check_test_support().then(|| Self {
            site: emulator.add_link(LinkParameters::for_site(ROUND_TRIP_TIME, [20_000; 2], 0.0)),
            relay: emulator.add_link(LinkParameters::for_relay(1_000_000)),
            emulator,
        })
    }

    /// Drops every packet of the site for `duration`.
    pub fn interrupt_link(&self, duration: Duration) {
        self.emulator.set_online(self.site, false);
        std::thread::sleep(duration);
        self.emulator.set_online(self.site, true);
    }

    /// Drops every packet of the site during `action`, and until `duration` after the first that it sends.
    pub fn drop_first_packets<T>(&self, duration: Duration, action: impl FnOnce() -> T) -> T {
        let get_dropped_bytes = || self.emulator.get_counters(self.site).upload.offline_bytes;
        self.emulator.set_online(self.site, false);
        let (initial_bytes, result) = (get_dropped_bytes(), action());
        gannet_testing::wait_until("the site has sent a packet", || {
            get_dropped_bytes() > initial_bytes
        });
        self.interrupt_link(duration);
        result
    }

    /// Polices the site's UDP packets to `kbit_s` in each direction.
    pub fn throttle_udp(&self, kbit_s: u64) {
        let policer = Impairment::RateLimit {
            kbit_s,
            burst_bytes: 32_000,
            max_delay: Duration::ZERO,
            is_udp_only: true,
        };
        self.emulator.set_impairment(self.site, policer);
    }

    pub fn start_middlebox(&self, server_url: &RemoteUrl, rule: UdpRule) -> Middlebox {
        let server = server_url.format_authority().parse().unwrap();
        let state = Arc::new(Mutex::new(State {
            rule,
            ..State::default()
        }));
        let runtime = Runtime::new().unwrap();
        let port = runtime.block_on(async {
            let listener = TcpListener::bind((self.emulator.get_listen_address(), 0)).await?;
            let address = listener.local_addr()?;
            tokio::spawn(forward_udp(
                UdpSocket::bind(address).await?,
                server,
                state.clone(),
            ));
            tokio::spawn(forward_tcp(listener, server, state.clone()));
            io::Result::Ok(address.port())
        });
        let route = self
            .emulator
            .add_route(self.site, self.relay, port.unwrap())
            .unwrap();
        Middlebox {
            url: RemoteUrl {
                host: route.ip().to_string(),
                port: route.port(),
                ..server_url.clone()
            },
            server,
            state,
            _runtime: runtime,
        }
    }
}

impl Middlebox {
    pub fn set_rule(&self, rule: UdpRule) {
        self.state.lock().rule = rule;
    }

    pub fn get_tcp_connection_count(&self) -> usize {
        self.state.lock().tcp_connection_count
    }

    pub fn get_tcp_bytes(&self) -> [usize; 2] {
        self.state.lock().tcp_bytes
    }

    pub fn count_delayed_clients(&self) -> usize {
        self.state.lock().delayed.len()
    }

    /// Sends a copy of each client's delayed datagrams from a new source port, and discards the answers.
    pub fn release_datagrams(&self) {
        for datagrams in self.state.lock().delayed.values() {
            let socket = std::net::UdpSocket::bind((self.server.ip(), 0)).unwrap();
            for datagram in datagrams {
                socket.send_to(datagram, self.server).unwrap();
            }
            // The server's socket may have a small buffer.
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

impl State {
    /// Counts a datagram, and returns whether it passes.
    fn admit_datagram(&mut self, client: SocketAddr, length: usize, is_from_server: bool) -> bool {
        let count = self.datagram_counts.entry(client).or_default();
        *count += 1;
        match self.rule {
            UdpRule::Forward | UdpRule::RebindAfter(_) => true,
            UdpRule::DropAfter(limit) => *count <= limit,
            UdpRule::DropLarger(limits) => length <= limits[usize::from(is_from_server)],
            UdpRule::Delay => false,
        }
    }

    /// Returns whether the source port of `client` changes now.
    fn expire_binding(&mut self, client: SocketAddr) -> bool {
        matches!(self.rule, UdpRule::RebindAfter(limit) if self.datagram_counts.get(&client) >= Some(&limit))
            && self.datagram_counts.remove(&client).is_some()
    }
}

async fn forward_udp(
    front: UdpSocket,
    server: SocketAddr,
    state: Arc<Mutex<State>>,
) -> io::Result<()> {
    let (front, mut bindings, mut buffer) = (Arc::new(front), HashMap::new(), [0; 2048]);
    loop {
        let (length, client) = front.recv_from(&mut buffer).await?;
        if !bindings.contains_key(&client) || state.lock().expire_binding(client) {
            let back = Arc::new(UdpSocket::bind((server.ip(), 0)).await?);
            tokio::spawn(forward_answers(
                back.clone(),
                front.clone(),
                client,
                state.clone(),
            ));
            bindings.insert(client, back);
        }
        if state.lock().admit_datagram(client, length, false) {
            bindings[&client].send_to(&buffer[..length], server).await?;
        } else if let mut state = state.lock()
            && state.rule == UdpRule::Delay
            && (state.datagram_counts[&client] == 1 || length > MAX_CLOSE_DATAGRAM_BYTES)
        {
            state
                .delayed
                .entry(client)
                .or_default()
                .push(buffer[..length].to_vec());
        }
    }
}

async fn forward_answers(
    back: Arc<UdpSocket>,
    front: Arc<UdpSocket>,
    client: SocketAddr,
    state: Arc<Mutex<State>>,
) -> io::Result<()> {
    let mut buffer = [0; 2048];
    loop {
        let length = back.recv(&mut buffer).await?;
        if state.lock().admit_datagram(client, length, true) {
            front.send_to(&buffer[..length], client).await?;
        }
    }
}

async fn forward_stream(
    mut source: ReadHalf<'_>,
    mut destination: WriteHalf<'_>,
    state: &Mutex<State>,
    is_from_server: bool,
) -> io::Result<()> {
    let mut buffer = vec![0; 8192];
    while let length @ 1.. = source.read(&mut buffer).await? {
        state.lock().tcp_bytes[usize::from(is_from_server)] += length;
        destination.write_all(&buffer[..length]).await?;
    }
    destination.shutdown().await
}

async fn forward_tcp(
    listener: TcpListener,
    server: SocketAddr,
    state: Arc<Mutex<State>>,
) -> io::Result<()> {
    loop {
        let ((mut client, _), state) = (listener.accept().await?, state.clone());
        tokio::spawn(async move {
            if client.peek(&mut [0]).await? > 0 {
                let mut server = TcpStream::connect(server).await?;
                client.set_nodelay(true).and(server.set_nodelay(true))?;
                state.lock().tcp_connection_count += 1;
                let (client, server) = (client.split(), server.split());
                drop(tokio::try_join!(
                    forward_stream(client.0, server.1, &state, false),
                    forward_stream(server.0, client.1, &state, true)
                ));
                state.lock().tcp_connection_count -= 1;
            }
            io::Result::Ok(())
        });
    }
}
