//! Keeps a relay's own link from overflowing, and gives it to the connections that have had the least.
//!
//! Congestion control gives every flow an equal share, so beside 500 downloads a small sync gets a 500th of the
//! link and a third of its packets are lost. Once [`RateController`] has found the link full, bulk bytes
//! therefore leave in turns. For the incoming direction, the requests for blocks do.
//! `journal/relay-overload.md` has the measurements.

mod controller;

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use gannet_transport::{ByteCounters, Connection, Service, ServiceQueue, get_site_address};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout_at},
};

use self::controller::{RateController, SAMPLE_INTERVAL, Sample};
use crate::blocks::BlockService;

/// Fewer pending bytes than this, such as acknowledgements and updates, need no turn.
pub(super) const MIN_BULK_BYTES: usize = 4096;
/// The bytes that a turn permits. A new connection starts with one.
const TURN_BYTES: i64 = 32 * 1024;
/// The size of a small sync.
const SMALL_SERVICE_BYTES: u64 = 256 * 1024;
/// What a missed packet counts as.
const PACKET_BYTES: u64 = 1200;
const TURN_INTERVAL: Duration = Duration::from_millis(1);
/// The unused time that may be made up for.
const MAX_BURST: Duration = Duration::from_millis(5);

/// The outgoing link that all connections of a relay share.
pub(super) struct Egress {
    is_limited: AtomicBool,
    state: Mutex<State>,
    has_waiter: Notify,
    /// Its requests decide what arrives.
    blocks: OnceLock<BlockService>,
}

/// Has the losses of one connection count while it receives much.
pub(super) struct IngressAccount {
    egress: Arc<Egress>,
    sender: Arc<Sender>,
    unsampled_bytes: usize,
}

/// One connection's use of an [`Egress`].
pub(super) struct EgressAccount {
    egress: Arc<Egress>,
    sender: Arc<Sender>,
    /// What is left of the latest turn, and whether the link was charged for that turn.
    remaining_bytes: i64,
    is_prepaid: bool,
}

struct Sender {
    site: IpAddr,
    counters: ByteCounters,
    has_own_socket: bool,
    /// The result of `read_totals` at the latest sample.
    sampled_totals: Mutex<[[u64; 3]; 2]>,
    /// The bytes written under a limit.
    service: Mutex<Service>,
    is_sampled: AtomicBool,
    is_waiting: AtomicBool,
    has_turn: Notify,
}

struct State {
    controller: RateController,
    incoming_controller: RateController,
    /// The connections that have sent or received bulk bytes lately.
    sampled: Vec<Arc<Sender>>,
    waiting: ServiceQueue<Arc<Sender>>,
    /// What the limit permits now. It is negative after a write that exceeded its turn.
    credit_bytes: i64,
    /// What was written under the limit since the last sample.
    written_bytes: u64,
    has_deferred_turn: bool,
    is_running: bool,
}

impl Egress {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self {
            is_limited: AtomicBool::new(false),
            state: Mutex::new(State {
                controller: RateController::default(),
                incoming_controller: RateController::default(),
                sampled: Vec::new(),
                waiting: ServiceQueue::new(SMALL_SERVICE_BYTES),
                credit_bytes: 0,
                written_bytes: 0,
                has_deferred_turn: false,
                is_running: false,
            }),
            has_waiter: Notify::new(),
            blocks: OnceLock::new(),
        })
    }

    /// Has the requests of `service` limited while the incoming direction is full.
    pub(super) fn set_blocks(&self, service: BlockService) {
        self.blocks.get_or_init(|| service);
    }

    /// Returns the current limit on requests in bytes per second, if there is one.
    pub(super) fn get_incoming_limit(&self) -> Option<f64> {
        self.state.lock().incoming_controller.get_limit()
    }

    /// Adds `sender` to the sampled connections, and starts the task.
    fn start_sampling(self: &Arc<Self>, state: &mut State, sender: &Arc<Sender>) {
        if !sender.is_sampled.swap(true, Relaxed) {
            *sender.sampled_totals.lock() = sender.read_totals();
            state.sampled.push(sender.clone());
            if !std::mem::replace(&mut state.is_running, true) {
                tokio::spawn(self.clone().run_task());
            }
        }
    }

    fn handle_incoming_sample(&self, controller: &mut RateController, mut sample: Sample) {
        let Some(blocks) = self.blocks.get() else {
            return;
        };
        let delay;
        (sample.has_demand, delay) = blocks.limit_request_rate(controller.get_limit());
        // What was requested before the limit still arrives as fast as it can, so its losses do not judge the limit.
        if delay < SAMPLE_INTERVAL || sample.loss_fraction == 0.0 {
            controller.handle_sample(sample);
            blocks.limit_request_rate(controller.get_limit());
        }
    }

    /// Returns the current limit in bytes per second, if there is one.
    pub(super) fn get_limit(&self) -> Option<f64> {
        self.state.lock().controller.get_limit()
    }

    pub(super) fn open_account(self: Arc<Self>, connection: &Connection) -> EgressAccount {
        let site = get_site_address(connection.get_remote_address().ip());
        self.create_account(site, connection.get_counters(), connection.has_own_socket())
    }

    fn create_account(
        self: Arc<Self>,
        site: IpAddr,
        counters: ByteCounters,
        has_own_socket: bool,
    ) -> EgressAccount {
        EgressAccount {
            egress: self,
            sender: Arc::new(Sender {
                site,
                counters,
                has_own_socket,
                sampled_totals: Mutex::default(),
                service: Mutex::default(),
                is_sampled: AtomicBool::new(false),
                is_waiting: AtomicBool::new(false),
                has_turn: Notify::new(),
            }),
            remaining_bytes: TURN_BYTES,
            is_prepaid: false,
        }
    }

    /// Samples the senders and grants turns, until there is neither a sender nor a limit.
    async fn run_task(self: Arc<Self>) {
        let (mut sample_time, mut refill_time) = (Instant::now(), Instant::now());
        loop {
            let is_waiting = {
                let (state, now) = (&mut *self.state.lock(), Instant::now());
                if now >= sample_time + SAMPLE_INTERVAL {
                    let [outgoing, incoming] =
                        state.take_samples(now - std::mem::replace(&mut sample_time, now));
                    state.controller.handle_sample(outgoing);
                    self.handle_incoming_sample(&mut state.incoming_controller, incoming);
                }
                let limit = state.controller.get_limit();
                self.is_limited.store(limit.is_some(), Relaxed);
                state.grant_turns(limit, now - std::mem::replace(&mut refill_time, now));
                if limit.or(state.incoming_controller.get_limit()).is_none()
                    && state.sampled.is_empty()
                {
                    return state.is_running = false;
                }
                !state.waiting.is_empty()
            };
            match is_waiting {
                true => sleep(TURN_INTERVAL).await,
                false => {
                    let deadline = sample_time + SAMPLE_INTERVAL;
                    drop(timeout_at(deadline, self.has_waiter.notified()).await)
                }
            }
        }
    }
}

impl State {
    /// Returns the samples of the outgoing and the incoming direction.
    fn take_samples(&mut self, elapsed: Duration) -> [Sample; 2] {
        let mut directions = <[(u64, HashMap<IpAddr, [u64; 2]>); 2]>::default();
        self.sampled.retain(|sender| {
            let totals = sender.read_totals();
            let previous = std::mem::replace(&mut *sender.sampled_totals.lock(), totals);
            for (direction, (delivered_bytes, sites)) in directions.iter_mut().enumerate() {
                let [delivered, sent, lost] =
                    [0, 1, 2].map(|index| totals[direction][index] - previous[direction][index]);
                *delivered_bytes += delivered;
                // The kernel does not report the losses of TCP. A link that is cut loses everything, whatever the relay's does.
                if sent >= MIN_BULK_BYTES as u64 && delivered > 0 && !sender.has_own_socket {
                    let site = sites.entry(sender.site).or_default();
                    *site = [site[0] + sent, site[1] + lost];
                }
            }
            sender.is_sampled.store(totals != previous, Relaxed);
            totals != previous
        });
        let has_demand = std::mem::take(&mut self.has_deferred_turn);
        let has_backlog = directions[0].0 > std::mem::take(&mut self.written_bytes) * 5 / 4;
        let [outgoing, incoming] = directions.map(|(delivered_bytes, sites)| {
            let losses = (sites.values()).map(|[sent, lost]| *lost as f64 / *sent as f64);
            Sample {
                delivery_rate: delivered_bytes as f64 / elapsed.as_secs_f64(),
                site_count: sites.len(),
                loss_fraction: compute_median(losses.collect()),
                has_demand,
                has_backlog: false,
            }
        });
        [
            Sample {
                has_backlog,
                ..outgoing
            },
            incoming,
        ]
    }

    /// Adds what `limit` has permitted in the last `elapsed`, and spends it on turns.
    fn grant_turns(&mut self, limit: Option<f64>, elapsed: Duration) {
        let compute_bytes = |time: Duration| (limit.unwrap_or(0.0) * time.as_secs_f64()) as i64;
        self.credit_bytes = match limit {
            Some(_) => compute_bytes(MAX_BURST).min(self.credit_bytes + compute_bytes(elapsed)),
            None => 0,
        };
        while (limit.is_none() || self.credit_bytes > 0)
            && let Some(sender) = self.waiting.pop()
        {
            // A connection that has ended no longer waits.
            self.credit_bytes -= TURN_BYTES * i64::from(sender.is_waiting.swap(false, Relaxed));
            sender.service.lock().turn_time = Some(Instant::now().into_std());
            sender.has_turn.notify_one();
        }
        self.has_deferred_turn |= !self.waiting.is_empty();
    }
}

/// Returns the lower median of `values`, or 0 without any.
fn compute_median(mut values: Vec<f64>) -> f64 {
    match values.len().checked_sub(1) {
        Some(last_index) => *(values.select_nth_unstable_by(last_index / 2, f64::total_cmp)).1,
        None => 0.0,
    }
}

impl Sender {
    /// Returns the bytes that were delivered, sent and lost, toward the peer and from it.
    fn read_totals(&self) -> [[u64; 3]; 2] {
        let counters = &self.counters;
        let received_bytes = counters.get_bytes_received();
        let ([delivered_bytes, lost_bytes], arrived_bytes) = match self.has_own_socket {
            true => ([counters.get_bytes_sent(), 0], received_bytes),
            false => (
                counters.get_outcome_bytes(),
                counters.get_delivered_bytes()[1],
            ),
        };
        let missed_bytes = counters.get_missed_packet_count() * PACKET_BYTES;
        [
            [delivered_bytes, delivered_bytes + lost_bytes, lost_bytes],
            [arrived_bytes, received_bytes + missed_bytes, missed_bytes],
        ]
    }
}

impl IngressAccount {
    pub(super) fn record_read(&mut self, byte_count: usize) {
        if !self.sender.is_sampled.load(Relaxed) {
            self.unsampled_bytes += byte_count;
            if self.unsampled_bytes >= MIN_BULK_BYTES {
                self.unsampled_bytes = 0;
                (self.egress).start_sampling(&mut self.egress.state.lock(), &self.sender);
            }
        }
    }
}

impl EgressAccount {
    /// Returns the account for the reading half of the connection.
    pub(super) fn open_ingress(&self) -> IngressAccount {
        IngressAccount {
            egress: self.egress.clone(),
            sender: self.sender.clone(),
            unsampled_bytes: 0,
        }
    }

    /// Returns whether bulk bytes must wait for [`Self::wait_for_turn`].
    pub(super) fn is_waiting(&self) -> bool {
        self.sender.is_waiting.load(Relaxed)
    }

    /// Waits until [`Self::is_waiting`] may have become false. It is cancel safe.
    pub(super) async fn wait_for_turn(&self) {
        self.sender.has_turn.notified().await;
    }

    /// Counts a write of `byte_count` bytes that is about to start, and queues for the next turn if it uses up this one.
    pub(super) fn record_write(&mut self, byte_count: usize) {
        let (egress, sender) = (&self.egress, &self.sender);
        let needs_sampling = byte_count >= MIN_BULK_BYTES && !sender.is_sampled.load(Relaxed);
        if !needs_sampling && !egress.is_limited.load(Relaxed) {
            return;
        }
        let state = &mut *egress.state.lock();
        if needs_sampling {
            egress.start_sampling(state, sender);
        }
        if state.controller.get_limit().is_none() {
            return;
        }
        let (byte_count, is_waiting) = (byte_count as i64, sender.is_waiting.load(Relaxed));
        let service = &mut *sender.service.lock();
        service.amount += byte_count as u64;
        state.written_bytes += byte_count as u64;
        let prepaid_bytes = self.remaining_bytes * i64::from(self.is_prepaid && !is_waiting);
        state.credit_bytes -= (byte_count - prepaid_bytes).max(0);
        if is_waiting {
            return;
        }
        self.remaining_bytes -= byte_count;
        if self.remaining_bytes <= 0 {
            (self.remaining_bytes, self.is_prepaid) = (TURN_BYTES, true);
            sender.is_waiting.store(true, Relaxed);
            if state.waiting.is_empty() {
                egress.has_waiter.notify_one();
            }
            state
                .waiting
                .push(service, Instant::now().into_std(), sender.clone());
        }
    }
}

impl Drop for EgressAccount {
    fn drop(&mut self) {
        if self.is_prepaid {
            let state = &mut *self.egress.state.lock();
            let has_turn = !self.sender.is_waiting.swap(false, Relaxed);
            state.credit_bytes += self.remaining_bytes * i64::from(has_turn);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes `byte_count` bytes as fast as the turns permit, and returns when that has ended.
    async fn write_in_turns(egress: Arc<Egress>, byte_count: usize) -> Instant {
        let mut account =
            egress.create_account([127, 0, 0, 1].into(), ByteCounters::default(), false);
        for _ in 0..byte_count / MIN_BULK_BYTES {
            while account.is_waiting() {
                account.wait_for_turn().await;
            }
            account.record_write(MIN_BULK_BYTES);
        }
        Instant::now()
    }

    #[test]
    fn heavy_losses_of_a_minority_of_sites_do_not_count() {
        assert_eq!(compute_median(vec![0.9, 0.0, 0.6, 0.01]), 0.01);
        assert_eq!(compute_median(vec![0.3, 0.0, 0.2]), 0.2);
        assert_eq!(compute_median(Vec::new()), 0.0);
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_keeps_to_the_limit_and_a_small_sync_overtakes_it() {
        let (egress, start_time) = (Egress::new(), Instant::now());
        let sample = Sample {
            delivery_rate: 20e6,
            site_count: 100,
            loss_fraction: 0.3,
            has_demand: false,
            has_backlog: false,
        };
        for _ in 0..2 {
            egress.state.lock().controller.handle_sample(sample);
        }
        egress.is_limited.store(true, Relaxed);
        let write = |byte_count| tokio::spawn(write_in_turns(egress.clone(), byte_count));
        let downloads = [(); 50].map(|()| write(1_000_000));
        sleep(Duration::from_millis(1200)).await;
        let small_start_time = Instant::now();
        // An equal share would take 400 ms.
        let small_time = write(150_000).await.unwrap() - small_start_time;
        assert!(small_time < Duration::from_millis(20), "{small_time:?}");

        let mut end_time = start_time;
        for download in downloads {
            end_time = end_time.max(download.await.unwrap());
        }
        let rate = 50e6 / (end_time - start_time).as_secs_f64();
        assert!((16e6..22e6).contains(&rate), "{rate}");
    }
}
