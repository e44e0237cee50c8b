//! Keeps a relay's own link from overflowing, and gives it to the connections that have had the least.
//!
//! Congestion control gives every flow an equal share, so beside 500 downloads a small sync gets a 500th of the
//! link and a third of its packets are lost. Once [`RateController`] has found the link full, bulk bytes
//! therefore leave in turns. `journal/relay-overload.md` has the measurements.

mod controller;

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc,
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

/// Fewer pending bytes than this, such as acknowledgements and updates, need no turn.
pub(super) const MIN_BULK_BYTES: usize = 4096;
/// The bytes that a turn permits. A new connection starts with one.
const TURN_BYTES: i64 = 32 * 1024;
/// The size of a small sync.
const SMALL_SERVICE_BYTES: u64 = 256 * 1024;
const TURN_INTERVAL: Duration = Duration::from_millis(1);
/// The unused time that may be made up for.
const MAX_BURST: Duration = Duration::from_millis(5);

/// The outgoing link that all connections of a relay share.
pub(super) struct Egress {
    is_limited: AtomicBool,
    state: Mutex<State>,
    has_waiter: Notify,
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
    sampled_totals: Mutex<[u64; 3]>,
    /// The bytes written under a limit.
    service: Mutex<Service>,
    is_sampled: AtomicBool,
    is_waiting: AtomicBool,
    has_turn: Notify,
}

struct State {
    controller: RateController,
    /// The connections that have sent bulk bytes lately.
    sampled: Vec<Arc<Sender>>,
    waiting: ServiceQueue<Arc<Sender>>,
    /// What the limit permits now. It is negative after a write that exceeded its turn.
    credit_bytes: i64,
    has_deferred_turn: bool,
    is_running: bool,
}

impl Egress {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self {
            is_limited: AtomicBool::new(false),
            state: Mutex::new(State {
                controller: RateController::default(),
                sampled: Vec::new(),
                waiting: ServiceQueue::new(SMALL_SERVICE_BYTES),
                credit_bytes: 0,
                has_deferred_turn: false,
                is_running: false,
            }),
            has_waiter: Notify::new(),
        })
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
                    let sample = state.take_sample(now - std::mem::replace(&mut sample_time, now));
                    state.controller.handle_sample(sample);
                }
                let limit = state.controller.get_limit();
                self.is_limited.store(limit.is_some(), Relaxed);
                state.grant_turns(limit, now - std::mem::replace(&mut refill_time, now));
                if limit.is_none() && state.sampled.is_empty() {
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
    fn take_sample(&mut self, elapsed: Duration) -> Sample {
        let (mut delivered_bytes, mut sites) = (0, HashMap::<IpAddr, [u64; 2]>::new());
        self.sampled.retain(|sender| {
            let totals = sender.read_totals();
            let previous = std::mem::replace(&mut *sender.sampled_totals.lock(), totals);
            let [delivered, sent, resent] = [0, 1, 2].map(|index| totals[index] - previous[index]);
            delivered_bytes += delivered;
            // The kernel does not report the losses of TCP.
            if sent >= MIN_BULK_BYTES as u64 && !sender.has_own_socket {
                let site = sites.entry(sender.site).or_default();
                *site = [site[0] + sent, site[1] + resent];
            }
            sender.is_sampled.store(delivered + sent > 0, Relaxed);
            delivered + sent > 0
        });
        let losses = (sites.values()).map(|[sent, resent]| *resent as f64 / *sent as f64);
        Sample {
            delivery_rate: delivered_bytes as f64 / elapsed.as_secs_f64(),
            site_count: sites.len(),
            loss_fraction: losses.sum::<f64>() / sites.len().max(1) as f64,
            has_demand: std::mem::take(&mut self.has_deferred_turn),
        }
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

impl Sender {
    /// Returns the bytes that were delivered, sent, and sent again.
    fn read_totals(&self) -> [u64; 3] {
        let (counters, sent_bytes) = (&self.counters, self.counters.get_bytes_sent());
        let delivered_bytes = match self.has_own_socket {
            true => sent_bytes,
            false => counters.get_delivered_bytes()[0],
        };
        [delivered_bytes, sent_bytes, counters.get_resent_bytes()]
    }
}

impl EgressAccount {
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
            sender.is_sampled.store(true, Relaxed);
            *sender.sampled_totals.lock() = sender.read_totals();
            state.sampled.push(sender.clone());
            if !std::mem::replace(&mut state.is_running, true) {
                tokio::spawn(egress.clone().run_task());
            }
        }
        if state.controller.get_limit().is_none() {
            return;
        }
        let (byte_count, is_waiting) = (byte_count as i64, sender.is_waiting.load(Relaxed));
        let service = &mut *sender.service.lock();
        service.amount += byte_count as u64;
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

    #[tokio::test(start_paused = true)]
    async fn bulk_keeps_to_the_limit_and_a_small_sync_overtakes_it() {
        let (egress, start_time) = (Egress::new(), Instant::now());
        egress.state.lock().controller.handle_sample(Sample {
            delivery_rate: 20e6,
            site_count: 100,
            loss_fraction: 0.3,
            has_demand: false,
        });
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
