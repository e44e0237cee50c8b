//! The transport baseline: the time to move a sample's bytes over its link on one new TCP connection,
//! through a proxy and TLS if its group needs them.

mod https;

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use gannet_link::Host;
use gannet_transport::DEFAULT_HTTPS_PORT;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpSocket},
    task::JoinSet,
};

use super::{Run, site_network::create_proxied_lan};
use crate::{plan::Plan, report::Sample, system::process::Process, workload::Firewall};

/// Transfers start at this share of the relay's bandwidth, so that they rarely queue behind each other.
const RELAY_LOAD_FRACTION: f64 = 0.25;
/// The upper bound of that rate per thread of the emulator, which also runs the kernel's TCP receive path.
const MAX_LOAD_KBIT_S_PER_THREAD: f64 = 40_000.0;
/// The least time between the starts of two transfers.
const MIN_START_INTERVAL: Duration = Duration::from_millis(2);
/// A transfer is abandoned, and its samples have no baseline, after this multiple of its floor...
const TIMEOUT_FLOOR_RATIO: f64 = 10.0;
/// ...plus this time.
const TIMEOUT_SLACK: Duration = Duration::from_secs(30);
/// Transfers of one site run on this many copies of its link at most, one at a time on each.
const MAX_LINK_COPY_COUNT: usize = 8;
const LISTEN_BACKLOG: u32 = 4096;
const CHUNK_BYTES: usize = 64 * 1024;

/// The samples of one site that started in one window.
struct Transfer {
    upload_bytes: u64,
    download_bytes: u64,
    floor_ms: f64,
    sample_indexes: Vec<usize>,
}

/// A copy of one site's path to the server.
struct TransferPath {
    server_address: SocketAddr,
    proxy: Option<Proxy>,
}

struct Proxy {
    client_host: Arc<Host>,
    address: SocketAddr,
    _process: Process,
}

/// Measures and sets `baseline_ms` of `samples`, on new links with their sites' parameters. Proxies run on `cores`.
/// Returns the name of the congestion control that was used.
pub async fn measure_baselines(
    run: &Run<'_>,
    cores: &[usize],
    samples: &mut [Sample],
) -> Result<String> {
    let (plan, network) = (run.plan, &run.network);
    let listener = bind_listener(run, 0)?;
    let congestion_control = SockRef::from(&listener).tcp_congestion()?;
    let port = listener.local_addr()?.port();
    let mut servers = JoinSet::new();
    servers.spawn(serve_transfers(listener, false));

    let mut queues: Vec<(usize, Vec<Transfer>)> = group_transfers(plan, samples);
    // The longest queues start first, so that the phase ends early.
    let sum_floors = |transfers: &[Transfer]| {
        transfers
            .iter()
            .map(|transfer| transfer.floor_ms as u64)
            .sum::<u64>()
    };
    queues.sort_by_key(|(_, transfers)| std::cmp::Reverse(sum_floors(transfers)));
    let load_kbit_s = (plan.workload.relay_bandwidth_kbit_s * RELAY_LOAD_FRACTION)
        .min(MAX_LOAD_KBIT_S_PER_THREAD * network.thread_count as f64);
    let next_start = Arc::new(Mutex::new(Instant::now()));
    let paths = queues
        .iter()
        .map(|(site_index, _)| create_path(run, cores, *site_index, port));
    let paths = paths.collect::<Result<Vec<_>>>()?;
    if paths.iter().any(|path| path.proxy.is_some()) {
        https::prepare_tls();
        servers.spawn(serve_transfers(
            bind_listener(run, DEFAULT_HTTPS_PORT)?,
            true,
        ));
    }
    let mut tasks = JoinSet::new();
    for ((_, transfers), path) in queues.into_iter().zip(paths) {
        let mut start = reserve_start(&next_start, &transfers[0], load_kbit_s);
        let next_start = next_start.clone();
        tasks.spawn(async move {
            let mut results = Vec::new();
            for (ordinal, transfer) in transfers.into_iter().enumerate() {
                if ordinal > 0 {
                    start = reserve_start(&next_start, &transfer, load_kbit_s);
                }
                tokio::time::sleep_until(start.into()).await;
                let timeout =
                    Duration::from_secs_f64(transfer.floor_ms / 1000.0 * TIMEOUT_FLOOR_RATIO)
                        + TIMEOUT_SLACK;
                let result = tokio::time::timeout(
                    timeout,
                    time_transfer(&path, transfer.upload_bytes, transfer.download_bytes),
                )
                .await;
                results.push((transfer.sample_indexes, result.ok().and_then(Result::ok)));
            }
            results
        });
    }
    for (sample_indexes, elapsed) in tasks.join_all().await.into_iter().flatten() {
        for index in sample_indexes {
            samples[index].baseline_ms = elapsed.map(|elapsed| elapsed.as_secs_f64() * 1000.0);
        }
    }
    Ok(String::from_utf8_lossy(&congestion_control)
        .trim_end_matches('\0')
        .to_owned())
}

/// Copies the path of the site `site_index`. Only full devices use a proxy; other paths lead to `port`.
fn create_path(run: &Run, cores: &[usize], site_index: usize, port: u16) -> Result<TransferPath> {
    let site = &run.plan.sites[site_index];
    let group = &run.plan.workload.groups[site.group_index];
    let (network, link) = (
        &run.network,
        run.network.add_site_link(run.plan, site_index, true),
    );
    let has_full_device = site
        .devices
        .clone()
        .any(|index| run.plan.devices[index].is_full);
    if group.firewall != Firewall::HttpsProxy || !has_full_device {
        return Ok(TransferPath {
            server_address: network.add_relay_route(link, port)?,
            proxy: None,
        });
    }
    let (hosts, address, process) = create_proxied_lan(run, cores)?;
    Ok(TransferPath {
        server_address: network.emulator.add_host_route(
            &hosts[1],
            link,
            network.relay_link,
            DEFAULT_HTTPS_PORT,
        )?,
        proxy: Some(Proxy {
            client_host: hosts[0].clone(),
            address,
            _process: process,
        }),
    })
}

fn bind_listener(run: &Run, port: u16) -> io::Result<TcpListener> {
    let socket = create_socket()?;
    // The relay's connections may linger on the port of HTTPS.
    socket.set_reuseaddr(true)?;
    socket.bind((run.network.get_listen_address(), port).into())?;
    socket.listen(LISTEN_BACKLOG)
}

/// Returns a socket that uses BBR where the kernel permits it. On a lossy link a loss-based
/// congestion control is several times slower, and would make the baseline too easy to beat.
fn create_socket() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    // The report names what is used instead.
    let _ = SockRef::from(&socket).set_tcp_congestion(b"bbr");
    Ok(socket)
}

/// Returns queues of transfers, each with the index of the site whose link it uses.
fn group_transfers(plan: &Plan, samples: &[Sample]) -> Vec<(usize, Vec<Transfer>)> {
    let mut transfers = BTreeMap::new();
    for (index, sample) in samples
        .iter()
        .enumerate()
        .filter(|(_, sample)| !sample.is_truncated)
    {
        let key = (
            plan.devices[sample.device_index].site_index,
            sample.window_index,
        );
        let transfer = transfers.entry(key).or_insert_with(|| Transfer {
            upload_bytes: sample.site_upload_bytes,
            download_bytes: sample.site_download_bytes,
            floor_ms: sample.floor_ms,
            sample_indexes: Vec::new(),
        });
        transfer.sample_indexes.push(index);
    }
    let mut queues = BTreeMap::<_, Vec<Transfer>>::new();
    for ((site_index, window_index), transfer) in transfers {
        queues
            .entry((site_index, window_index % MAX_LINK_COPY_COUNT))
            .or_default()
            .push(transfer);
    }
    queues
        .into_iter()
        .map(|((site_index, _), queue)| (site_index, queue))
        .collect()
}

/// Returns when `transfer` may start, so that the mean rate of all transfers is at most `load_kbit_s`.
fn reserve_start(next_start: &Mutex<Instant>, transfer: &Transfer, load_kbit_s: f64) -> Instant {
    let bit_count = transfer.upload_bytes.max(transfer.download_bytes) as f64 * 8.0;
    let mut next_start = next_start.lock();
    let start = Instant::now().max(*next_start);
    *next_start =
        start + Duration::from_secs_f64(bit_count / (load_kbit_s * 1000.0)).max(MIN_START_INTERVAL);
    start
}

async fn time_transfer(
    path: &TransferPath,
    upload_bytes: u64,
    download_bytes: u64,
) -> io::Result<Duration> {
    let (socket, next_hop) = match &path.proxy {
        Some(proxy) => (proxy.client_host.run_inside(create_socket)??, proxy.address),
        None => (create_socket()?, path.server_address),
    };
    let start = Instant::now();
    let stream = socket.connect(next_hop).await?;
    stream.set_nodelay(true)?;
    if path.proxy.is_some() {
        let stream = https::open_layers(stream, path.server_address).await?;
        request_transfer(stream, upload_bytes, download_bytes).await?;
    } else {
        request_transfer(stream, upload_bytes, download_bytes).await?;
    }
    Ok(start.elapsed())
}

/// Sends both sizes and the upload while receiving the download, then a byte that confirms the upload.
async fn request_transfer(
    stream: impl AsyncRead + AsyncWrite,
    upload_bytes: u64,
    download_bytes: u64,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let header = [upload_bytes.to_be_bytes(), download_bytes.to_be_bytes()].concat();
    let send_request = async {
        writer.write_all(&header).await?;
        write_bytes(&mut writer, upload_bytes).await
    };
    tokio::try_join!(send_request, read_bytes(&mut reader, download_bytes + 1)).map(drop)
}

async fn serve_transfers(listener: TcpListener, is_https: bool) {
    while let Ok((stream, _)) = listener.accept().await {
        tokio::spawn(async move {
            stream.set_nodelay(true)?;
            match is_https {
                true => serve_transfer(https::accept_layers(stream).await?).await,
                false => serve_transfer(stream).await,
            }
        });
    }
}

async fn serve_transfer(stream: impl AsyncRead + AsyncWrite) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let (upload_bytes, download_bytes) = (reader.read_u64().await?, reader.read_u64().await?);
    tokio::try_join!(
        read_bytes(&mut reader, upload_bytes),
        write_bytes(&mut writer, download_bytes)
    )?;
    write_bytes(&mut writer, 1).await
}

async fn write_bytes(
    writer: &mut (impl AsyncWrite + Unpin),
    mut byte_count: u64,
) -> io::Result<()> {
    static CHUNK: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];
    while byte_count > 0 {
        let length = byte_count.min(CHUNK_BYTES as u64);
        writer.write_all(&CHUNK[..length as usize]).await?;
        byte_count -= length;
    }
    writer.flush().await
}

async fn read_bytes(reader: &mut (impl AsyncRead + Unpin), byte_count: u64) -> io::Result<()> {
    if tokio::io::copy(&mut reader.take(byte_count), &mut tokio::io::sink()).await? < byte_count {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(())
}
