//! Settings and counters that connections share.

use std::{
    num::NonZeroU64,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use gannet_sync::blocks::Flow;
use gannet_transport::{ByteCounters, PathTiming, Timeline};
use parking_lot::Mutex;

/// The default of [`ConnectionOptions::idle_timeout`].
pub const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// Settings of one connection.
#[derive(Clone, Debug)]
pub struct ConnectionOptions {
    /// The longest time without a received byte. The other timeouts are multiples of it.
    pub idle_timeout: Duration,
    /// The most bytes sent per second.
    pub upload_limit: Option<NonZeroU64>,
    /// The most bytes read per second.
    pub download_limit: Option<NonZeroU64>,
    /// The bytes per day, in both directions, after which a dialled remote exchanges only operations.
    /// A [`super::Wire`] is given what remains of them.
    pub daily_budget: Option<NonZeroU64>,
    /// Where the connection adds its traffic.
    pub counters: Arc<TrafficCounters>,
    /// Where it records its time. A node sets it for each connection.
    pub timeline: Timeline,
}

/// Running totals of any number of connections.
#[derive(Debug, Default)]
pub struct TrafficCounters {
    /// Bytes written to sockets, with handshakes and encryption overhead.
    pub bytes_sent: Counter,
    /// Bytes read from sockets, with handshakes and encryption overhead.
    pub bytes_received: Counter,
    /// Operations that were put into messages.
    pub operations_sent: Counter,
    /// New operations that became durable here.
    pub operations_received: Counter,
    /// The transferred and the remaining bytes of the pushes, and of the pulls.
    operation_bytes: [[AtomicU64; 2]; 2],
    pub(super) relay_path: Mutex<Option<RelayPath>>,
    /// The upload and download capacities that an earlier connection measured, or 0.
    pub(super) remembered_capacities: Mutex<[u64; 2]>,
}

/// The latest connection to a relay, as its transport measures it.
#[derive(Debug)]
pub(super) struct RelayPath {
    pub counters: ByteCounters,
    pub timing: PathTiming,
    /// The upload limit and the download limit.
    pub limits: [Option<NonZeroU64>; 2],
}

/// One connection's part of [`TrafficCounters::get_operation_flows`]. Nothing of it remains once it is dropped.
pub(super) struct FlowShare {
    counters: Arc<TrafficCounters>,
    flows: [Flow; 2],
}

/// A total that any thread may increase.
#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Default for ConnectionOptions {
    fn default() -> Self {
        Self {
            idle_timeout: DEFAULT_IDLE_TIMEOUT,
            upload_limit: None,
            download_limit: None,
            daily_budget: None,
            counters: Arc::default(),
            timeline: Timeline::default(),
        }
    }
}

impl Counter {
    /// Increases the total by `amount`.
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    /// Returns the total.
    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl TrafficCounters {
    /// Returns the operation bytes of the pushes and of the pulls.
    pub fn get_operation_flows(&self) -> [Flow; 2] {
        (self.operation_bytes.each_ref()).map(|[transferred_bytes, remaining_bytes]| Flow {
            transferred_bytes: transferred_bytes.load(Ordering::Relaxed),
            remaining_bytes: remaining_bytes.load(Ordering::Relaxed),
            age: Duration::ZERO,
        })
    }

    /// Returns [`ByteCounters::get_delivered_bytes`] of the latest connection to a relay.
    pub fn get_delivered_bytes(&self) -> [u64; 2] {
        (self.relay_path.lock().as_ref()).map_or([0; 2], |path| path.counters.get_delivered_bytes())
    }

    /// Returns the bytes per second that its link and limits permit for uploads and downloads, or 0 if unknown.
    pub fn get_capacities(&self) -> [u64; 2] {
        (self.relay_path.lock().as_ref()).map_or([0; 2], |path| {
            let (measured, remembered) = (
                path.timing.get_capacities(),
                *self.remembered_capacities.lock(),
            );
            [0, 1].map(|index| {
                // A direction's first acknowledgements may wait behind the other, which then identifies the link.
                let is_same_link =
                    measured[1 - index].abs_diff(remembered[1 - index]) < remembered[1 - index] / 4;
                let capacity = match measured[index] {
                    0 if is_same_link => remembered[index],
                    capacity => capacity,
                };
                capacity.min(path.limits[index].map_or(u64::MAX, u64::from))
            })
        })
    }
}

impl FlowShare {
    pub fn new(counters: Arc<TrafficCounters>) -> Self {
        Self {
            counters,
            flows: Default::default(),
        }
    }

    pub fn set_flows(&mut self, flows: [Flow; 2]) {
        let previous_flows = std::mem::replace(&mut self.flows, flows);
        for ((flow, previous), [transferred_bytes, remaining_bytes]) in
            (flows.iter().zip(previous_flows)).zip(&self.counters.operation_bytes)
        {
            let change = flow.transferred_bytes - previous.transferred_bytes;
            transferred_bytes.fetch_add(change, Ordering::Relaxed);
            let change = flow.remaining_bytes.wrapping_sub(previous.remaining_bytes);
            remaining_bytes.fetch_add(change, Ordering::Relaxed);
        }
    }
}

impl Drop for FlowShare {
    fn drop(&mut self) {
        self.set_flows(self.flows.map(|flow| Flow {
            remaining_bytes: 0,
            ..flow
        }));
    }
}
