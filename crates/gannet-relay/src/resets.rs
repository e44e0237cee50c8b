//! Keeps a list of the open UDP connections on disk, so that after a crash their daemons are told to reconnect.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use gannet_node::driver::run_blocking;
use gannet_transport::UdpConnections;
use tokio::time::{MissedTickBehavior, interval, sleep};

pub const CONNECTIONS_FILE_NAME: &str = "connections";
/// The delay before a new connection is listed: at least, and per listed connection, which bounds the cost.
const MIN_SAVE_DELAY: Duration = Duration::from_millis(500);
const SAVE_DELAY_PER_CONNECTION: Duration = Duration::from_micros(20);
/// Resets leave in batches, so that the handshakes that follow do not exceed their limit.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
const BATCH_COUNT_PER_RUNTIME: usize = 25;
/// Larger batches keep the last reset within this many intervals, unless the relay is congested.
const MAX_INTERVAL_COUNT: usize = 400;
/// The most intervals that congestion skips. By then, every daemon has sent a keepalive and been reset.
const MAX_SKIPPED_COUNT: usize = 1750;

/// Resets the connections that the file at `path` lists, and then keeps it current. Losing it costs only time.
pub async fn track_connections(connections: UdpConnections, path: PathBuf, runtime_count: usize) {
    let read_path = path.clone();
    let records = run_blocking(|| fs::read(read_path).unwrap_or_default()).await;
    let batch_count = (records.len() / UdpConnections::RECORD_BYTES / MAX_INTERVAL_COUNT)
        .max(BATCH_COUNT_PER_RUNTIME * runtime_count);
    let mut ticks = interval(BATCH_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut skips = 0..MAX_SKIPPED_COUNT;
    for batch in records.chunks(batch_count * UdpConnections::RECORD_BYTES) {
        ticks.tick().await;
        // A daemon that finds the relay overloaded waits for seconds before its next attempt.
        while connections.is_congested() && skips.next().is_some() {
            ticks.tick().await;
        }
        connections.send_resets(batch);
    }
    drop(records);
    let mut listed_count = 0;
    loop {
        connections.wait_for_new_connection().await;
        sleep(MIN_SAVE_DELAY.max(SAVE_DELAY_PER_CONNECTION * listed_count)).await;
        let (connections, path) = (connections.clone(), path.clone());
        let save = move || save_records(&path, &connections.encode_records());
        match run_blocking(save).await {
            Ok(count) => listed_count = count,
            Err(error) => tracing::debug!(%error, "cannot list the open connections"),
        }
    }
}

/// Overwrites the file, which therefore is never empty meanwhile. Returns the number of records.
fn save_records(path: &Path, records: &[u8]) -> io::Result<u32> {
    let open = fs::File::options().write(true).open(path);
    let mut file = open.or_else(|_| gannet_platform::create_new_file(path, 0o600))?;
    file.write_all(records)?;
    file.set_len(records.len() as u64)?;
    Ok((records.len() / UdpConnections::RECORD_BYTES) as u32)
}
