//! The fallback without a namespace: a TCP byte proxy on loopback that applies delay and bandwidth.

use std::{
    collections::{HashMap, hash_map::Entry},
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::Runtime,
    sync::mpsc,
    time::sleep,
};

use crate::{
    LinkId,
    topology::{Path, Topology, build_path},
};

/// What a byte proxy cannot apply.
pub(crate) const UNENFORCED_PROPERTIES: [&str; 6] = [
    "link profiles",
    "packet loss",
    "tail-drop queue and MTU (so no slow start or retransmission)",
    "UDP is not carried",
    "an offline link stalls its streams instead of dropping packets",
    "wire bytes exclude IP and TCP headers",
];
const CHUNK_BYTES: usize = 16 * 1024;
const MAX_CHUNKS_IN_FLIGHT: usize = 4096;
/// How far reading may run ahead of the link, which covers the timer's granularity.
const READ_AHEAD: Duration = Duration::from_millis(5);
const OFFLINE_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Proxy {
    /// Absent only while the proxy is dropped.
    runtime: Option<Runtime>,
    topology: Arc<Topology>,
    addresses: Mutex<HashMap<(LinkId, LinkId, u16), SocketAddr>>,
}

impl Proxy {
    pub fn start(topology: Arc<Topology>, thread_count: usize) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .enable_all()
            .build()?;
        Ok(Self {
            runtime: Some(runtime),
            topology,
            addresses: Mutex::default(),
        })
    }

    pub fn add_route(&self, client: LinkId, server: LinkId, port: u16) -> io::Result<SocketAddr> {
        let mut addresses = self.addresses.lock();
        let entry = match addresses.entry((client, server, port)) {
            Entry::Occupied(entry) => return Ok(*entry.get()),
            Entry::Vacant(entry) => entry,
        };
        let runtime = self.runtime.as_ref().expect("only drop takes the runtime");
        let _context = runtime.enter();
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let address = *entry.insert(listener.local_addr()?);
        let topology = self.topology.clone();
        runtime.spawn(async move {
            loop {
                let Ok((stream, _)) = listener.accept().await else {
                    sleep(OFFLINE_POLL_INTERVAL).await;
                    continue;
                };
                let paths = [build_path(client, server), build_path(server, client)];
                tokio::spawn(forward_connection(topology.clone(), stream, paths, port));
            }
        });
        Ok(address)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn forward_connection(
    topology: Arc<Topology>,
    mut client: TcpStream,
    [request_path, reply_path]: [Path; 2],
    port: u16,
) -> io::Result<()> {
    // The kernel completed TCP's handshake at once, so its round trip is charged here.
    wait_until_online(&topology, &request_path).await;
    sleep(2 * compute_propagation_delay(&topology, &request_path)).await;
    let mut server = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client_reader, client_writer) = client.split();
    let (server_reader, server_writer) = server.split();
    tokio::try_join!(
        forward_stream(&topology, &request_path, client_reader, server_writer),
        forward_stream(&topology, &reply_path, server_reader, client_writer),
    )?;
    Ok(())
}

async fn forward_stream(
    topology: &Topology,
    path: &Path,
    mut source: ReadHalf<'_>,
    mut destination: WriteHalf<'_>,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_CHUNKS_IN_FLIGHT);
    let read_chunks = async {
        loop {
            wait_until_online(topology, path).await;
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            // A reset is forwarded as the end of the stream, after the bytes before it.
            let byte_count = source.read_buf(&mut chunk).await.unwrap_or(0);
            let due_time = schedule_chunk(topology, path, byte_count);
            if sender.send((due_time, chunk)).await.is_err() || byte_count == 0 {
                return Ok(());
            }
            let lead = compute_propagation_delay(topology, path) + READ_AHEAD;
            sleep_until(topology, due_time.saturating_sub(lead)).await;
        }
    };
    let write_chunks = async {
        while let Some((due_time, chunk)) = receiver.recv().await {
            sleep_until(topology, due_time).await;
            wait_until_online(topology, path).await;
            if chunk.is_empty() {
                break;
            }
            destination.write_all(&chunk).await?;
        }
        destination.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

/// Reserves capacity on both links at once, and returns when the slower one has delivered the chunk.
fn schedule_chunk(topology: &Topology, path: &Path, byte_count: usize) -> Duration {
    let now = topology.read_clock();
    if !topology.is_shaped(path) {
        return now;
    }
    let [first, second] = path.map(|(link, direction)| {
        topology.with_link(link, |link| {
            link.transmit_reliably(direction, byte_count, now) - link.get_parameters().rtt / 2
        })
    });
    first.max(second) + compute_propagation_delay(topology, path)
}

fn compute_propagation_delay(topology: &Topology, path: &Path) -> Duration {
    path.iter()
        .filter(|_| topology.is_shaped(path))
        .map(|&(link, _)| topology.with_link(link, |link| link.get_parameters().rtt / 2))
        .sum()
}

async fn sleep_until(topology: &Topology, time: Duration) {
    let wait = time.saturating_sub(topology.read_clock());
    if !wait.is_zero() {
        sleep(wait).await;
    }
}

async fn wait_until_online(topology: &Topology, path: &Path) {
    while !topology.is_online(path) {
        sleep(OFFLINE_POLL_INTERVAL).await;
    }
}
