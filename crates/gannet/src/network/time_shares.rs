//! Where the time of a sync went. `docs/time-shares.md` defines the causes.

use std::{
    future::pending,
    time::{Duration, Instant, SystemTime},
};

use gannet_core::PeerKey;
use gannet_node::driver::{ConnectionState, Node, Remote};
pub use gannet_transport::{CauseTimes, TimeCause};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use super::{LiveEvent, engine::Engine};

/// A running sync is reported at least after this interval, or after its age divided by [`REPORT_DIVISOR`].
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_DIVISOR: u32 = 8;

/// The time of one sync so far, by cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeShares {
    /// When it started: a single sync with its call, and a live one with its answered probe or its first change.
    pub start_time: SystemTime,
    /// Their sum is the time since then.
    pub times: CauseTimes,
    /// For a single sync, the part of `times` before it dialled. For a live one, the time from the previous
    /// probe to the answered one, which is no part of `times` and bounds how late the link was noticed.
    pub first_packet_wait: Option<Duration>,
}

/// The start of a sync.
#[derive(Clone, Copy)]
pub(super) struct SyncStart {
    instant: Instant,
    time: SystemTime,
    probe_gap: Option<Duration>,
}

/// Knows when the running sync of a live engine started.
#[derive(Default)]
pub(super) struct SyncClock {
    start: Mutex<Option<SyncStart>>,
    has_started: Notify,
}

impl SyncStart {
    pub fn new(instant: Instant, probe_gap: Option<Duration>) -> Self {
        Self {
            instant,
            time: SystemTime::now() - instant.elapsed(),
            probe_gap,
        }
    }

    /// Returns the shares of a single sync on `node` until now.
    pub fn measure_single_sync(self, node: &Node) -> TimeShares {
        TimeShares {
            first_packet_wait: node.get_first_packet_time().map(|time| time - self.instant),
            ..self.measure_shares(node)
        }
    }

    fn measure_shares(self, node: &Node) -> TimeShares {
        let now = Instant::now();
        TimeShares {
            start_time: self.time,
            times: (node.get_timeline().measure_until(now)).fill_to(now - self.instant),
            first_packet_wait: self.probe_gap,
        }
    }
}

impl TimeShares {
    /// Returns the shares of this sync followed by `later`.
    pub(super) fn append(mut self, later: Option<Self>) -> Self {
        later.inspect(|later| self.times.add_times(&later.times));
        self
    }
}

impl Engine {
    /// Starts a sync at an answered probe, unless another remote is connected, or at an exchange that is due.
    pub(super) fn update_sync_clock(&self) {
        if !self.node.get_timeline().is_enabled() {
            return;
        }
        let probe = self.node.take_answered_probe();
        let connections = self.list_connections();
        match probe {
            // The probed remote may have connected before this call.
            Some(probe) if connections.iter().all(|(key, _)| *key == probe.remote) => {
                self.restart_sync_clock(SyncStart::new(probe.send_time, probe.gap));
            }
            _ if connections.iter().any(|(_, is_due)| *is_due) => self.start_sync_clock(),
            _ => {}
        }
    }

    /// Starts a sync now, unless one is running or no remote is connected.
    pub(super) fn start_sync_clock(&self) {
        if self.is_live()
            && self.node.get_timeline().is_enabled()
            && self.sync_clock.start.lock().is_none()
            && !self.list_connections().is_empty()
        {
            self.restart_sync_clock(SyncStart::new(Instant::now(), None));
        }
    }

    /// Passes the shares of the running sync to the observer, and then `event`. [`LiveEvent::Complete`] ends the sync.
    pub(super) fn report_stage(&self, event: LiveEvent) {
        self.report_time_shares(event == LiveEvent::Complete);
        self.observer.handle_event(event);
    }

    /// Reports the shares of each sync while it runs and has a connection. It never returns.
    pub(super) async fn report_running_syncs<T>(&self) -> T {
        while self.node.get_timeline().is_enabled() {
            let start = *self.sync_clock.start.lock();
            let interval = start.map_or(Duration::MAX, |start| {
                MIN_REPORT_INTERVAL.max(start.instant.elapsed() / REPORT_DIVISOR)
            });
            let has_started = timeout(interval, self.sync_clock.has_started.notified());
            if has_started.await.is_err() && !self.list_connections().is_empty() {
                self.report_time_shares(false);
            }
        }
        pending().await
    }

    fn report_time_shares(&self, is_last: bool) {
        // The lock keeps the reports of several threads in order.
        let mut start = self.sync_clock.start.lock();
        if let Some(shares) = start.map(|start| start.measure_shares(&self.node)) {
            self.observer.handle_event(LiveEvent::TimeMeasured(shares));
        }
        start.take_if(|_| is_last);
    }

    fn restart_sync_clock(&self, new_start: SyncStart) {
        let mut start = self.sync_clock.start.lock();
        self.node.get_timeline().restart(new_start.instant);
        *start = Some(new_start);
        self.sync_clock.has_started.notify_one();
    }

    /// Returns the key of each connected, configured remote, and whether it has an exchange to do.
    fn list_connections(&self) -> Vec<(PeerKey, bool)> {
        let describe = |remote: &Remote| {
            let status = remote.get_status();
            (!remote.get_plan().is_member_only && status.state == ConnectionState::Connected)
                .then(|| (remote.get_plan().url.pin, !status.pending.is_empty()))
        };
        Vec::from_iter(self.remotes.map_remotes(describe).into_iter().flatten())
    }
}
