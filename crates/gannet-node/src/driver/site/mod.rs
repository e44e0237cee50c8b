//! Joins the site sharing policy to a device's connections. `docs/sites.md` describes it.

mod link;
mod roots;
mod wait;

use std::{
    collections::HashMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use gannet_core::PeerKey;
use gannet_sync::site::{Path, RemoteId, Scheduler};
use gannet_transport::{SharedAnswer, Timeline};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until},
};

pub(super) use self::link::{SiteLink, receive_messages};
use crate::blocks::BlockService;

/// The least time between two probes that neighbors cause.
const MIN_WAKEUP_INTERVAL: Duration = Duration::from_millis(300);

/// Shares the uplink of one device with its neighbors.
pub struct SiteService {
    site: Mutex<Scheduler>,
    start_time: Instant,
    timeline: Timeline,
    /// Signalled when a decision may have changed.
    wakeups: Mutex<HashMap<RemoteId, Arc<Notify>>>,
    root_wakeup: Notify,
    answer_wakeup: Notify,
    /// The relay that a neighbor has last reported as silent.
    silent_relay: watch::Sender<PeerKey>,
    connection_count: AtomicU64,
    /// Signalled when there may be a new message for a neighbor.
    output: watch::Sender<()>,
    /// Makes every unreachable remote probe at once.
    pub(super) probe_request: Notify,
    wakeup_time: Mutex<Option<Instant>>,
    discovery_query: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// Cleared by a query, and set again by a neighbor or a change of the network.
    expects_neighbors: AtomicBool,
}

impl SiteService {
    pub(super) fn start(
        local_key: PeerKey,
        blocks: Option<&BlockService>,
        timeline: Timeline,
    ) -> Arc<Self> {
        let service = Arc::new(Self {
            site: Scheduler::new(local_key).into(),
            start_time: Instant::now(),
            timeline,
            wakeups: Mutex::default(),
            root_wakeup: Notify::new(),
            answer_wakeup: Notify::new(),
            silent_relay: watch::Sender::default(),
            connection_count: AtomicU64::new(0),
            output: watch::Sender::new(()),
            probe_request: Notify::new(),
            wakeup_time: Mutex::default(),
            discovery_query: OnceLock::new(),
            expects_neighbors: true.into(),
        });
        if let Some(blocks) = blocks {
            tokio::spawn(roots::share_roots(service.clone(), blocks.share_uplink()));
        }
        service
    }

    /// Sets the function that searches the local network. It is called whenever the uplink returns
    /// to a device without earlier neighbors, because the local network may have returned with it.
    pub fn set_discovery_query(&self, query: impl Fn() + Send + Sync + 'static) {
        self.discovery_query.get_or_init(|| Box::new(query));
    }

    /// Returns the number of neighbors that send their first flights into the same uplink. Only the leader
    /// sends one, except on a fast path while the site forms.
    pub fn count_senders(&self, round_trip: Duration) -> usize {
        let path = Path {
            round_trip,
            ..Path::default()
        };
        self.update(|site| match path.is_fast() && !site.has_formed() {
            true => site.count_neighbors(),
            false => 0,
        })
    }

    /// Records that this device may have joined another local network.
    pub fn expect_neighbors(&self) {
        self.expects_neighbors.store(true, Relaxed);
    }

    /// Calls `change` on the site at the current time, and has the resulting messages sent.
    fn update<T>(&self, change: impl FnOnce(&mut Scheduler) -> T) -> T {
        let mut site = self.site.lock();
        site.set_time(self.start_time.elapsed());
        let value = change(&mut site);
        let wakeups = site.take_wakeups();
        for id in &wakeups.remotes {
            self.wakeups
                .lock()
                .get(id)
                .inspect(|wakeup| wakeup.notify_one());
        }
        if wakeups.has_roots {
            self.root_wakeup.notify_one();
        }
        if wakeups.has_answers {
            self.answer_wakeup.notify_waiters();
        }
        if let Some(relay) = wakeups.silent_relay {
            self.silent_relay.send_replace(relay);
        }
        if wakeups.has_messages {
            self.output.send_replace(());
        }
        value
    }

    /// Waits until a neighbor has passed on an answer of `relay`. It is cancel safe.
    pub(super) async fn wait_for_shared_answer(&self, relay: &PeerKey) -> SharedAnswer {
        loop {
            let wakeup = self.answer_wakeup.notified();
            if let Some(answer) = self.update(|site| site.find_shared_answer(relay)) {
                return SharedAnswer {
                    round_trip: answer.round_trip,
                    token: answer.token,
                };
            }
            wakeup.await;
        }
    }

    /// Tells the neighbors that `relay` has stopped answering.
    pub(super) fn announce_outage(&self, relay: PeerKey) {
        self.update(|site| site.announce_outage(relay));
    }

    /// Waits until a neighbor reports that `relay` has stopped answering.
    pub(super) async fn wait_for_outage_report(&self, relay: PeerKey) {
        let mut receiver = self.silent_relay.subscribe();
        // The sender is a field of `self`, so the wait cannot fail.
        while receiver.changed().await.is_ok() && *receiver.borrow() != relay {}
    }

    /// Has every unreachable remote probed, because a neighbor has shown that a link works.
    pub(super) fn request_probes(&self) {
        let mut time = self.wakeup_time.lock();
        if time.is_none_or(|time| time.elapsed() >= MIN_WAKEUP_INTERVAL) {
            *time = Some(Instant::now());
            self.probe_request.notify_waiters();
        }
    }

    /// Waits for `event`, or until the scheduler's clock reaches `timeout`.
    async fn wait_with_timeout(&self, event: impl Future, timeout: Option<Duration>) {
        tokio::select! {
            _ = event => {}
            () = sleep_until(self.start_time + timeout.unwrap_or_default()), if timeout.is_some() => {}
        }
    }
}
