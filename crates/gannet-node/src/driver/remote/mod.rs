//! Keeps one remote connected and synced, through cuts and restarts.

mod failure;
mod status;

use std::{
    collections::BTreeSet,
    num::NonZeroU64,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use gannet_core::RepositoryId;
use gannet_transport::{
    ConnectionEnd, DialOptions, Dialer, Persistence, SpanGuard, TimeCause, TransportError,
    url::{RemoteUrl, Token},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    task::JoinHandle,
    time::{Instant, sleep},
};

use self::failure::{classify_end, is_cut, is_misbehavior};
pub use self::status::{ConnectionState, ConnectionStatus};
use super::{
    CloseReason, ConnectionError, ConnectionOptions, Node, PartyKind, TrafficCounters,
    client::run_client,
    meter::Meter,
    wire::{KEEPALIVES_PER_TIMEOUT, METERED_KEEPALIVES_PER_TIMEOUT},
};
use crate::blocks::TransferError;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The longest delay between attempts of one sync, and of a mirror.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The longest delay between attempts of a device that stays connected.
const MAX_LIVE_RETRY_DELAY: Duration = Duration::from_secs(4);
/// The longest delay that a remote can ask for, and the delay after an error that needs a person.
pub(super) const SLOW_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The delay after an error that needs a person doubles up to this.
pub(super) const MAX_SLOW_RETRY_DELAY: Duration = Duration::from_secs(900);
/// The free space without which a device does not reconnect after a storage error, and how often it is measured.
const MIN_FREE_BYTES: u64 = 1 << 20;
const FREE_SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The time for which a socket that closes before the remote's hello is tried again.
const EARLY_CUT_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
/// The most connections of a sync that has no overall timeout.
const MAX_ATTEMPT_COUNT: u32 = 1000;

/// What to sync with one remote.
#[derive(Clone, Debug)]
pub struct RemotePlan {
    /// The remote.
    pub url: RemoteUrl,
    /// The HTTPS ports to try besides that of `url`.
    pub other_https_ports: BTreeSet<u16>,
    /// The tokens to try in turn if that of `url` cannot create a repository.
    pub other_tokens: Vec<Token>,
    /// The repositories.
    pub repositories: BTreeSet<RepositoryId>,
    /// Those of `repositories` whose blocks are not transferred.
    pub operations_only: BTreeSet<RepositoryId>,
    /// Those of `repositories` that another relay is asked for first.
    pub deferred: BTreeSet<RepositoryId>,
    /// Whether every repository that either side has or gains is synced too. It needs the remote's token.
    pub is_full_mirror: bool,
    /// Whether the remote must be a known member. Set it for any address that the user did not choose.
    pub is_member_only: bool,
    /// Whether an exchange is complete with its push, and receives no operations.
    pub is_push_only: bool,
    /// Timeouts, limits and counters.
    pub options: ConnectionOptions,
}

/// When a [`Remote`] connects again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryPolicy {
    /// After a cut, for up to this long without progress. A remote that is down is tried once.
    AfterCut(Duration),
    /// Until it is stopped or meets an error that needs a person.
    UntilStopped,
    /// Always. It also syncs each change on either side as it happens.
    Live,
}

/// A task that syncs with one remote. Dropping it ends the task at once.
pub struct Remote {
    shared: Arc<RemoteContext>,
    task: JoinHandle<()>,
}

pub(super) struct RemoteContext {
    pub(super) node: Arc<Node>,
    pub(super) plan: RemotePlan,
    pub(super) policy: RetryPolicy,
    pub(super) status: watch::Sender<ConnectionStatus>,
    /// Tells the coordinator of several remotes that `status` changed.
    on_status_change: Arc<Notify>,
    pub(super) stop: watch::Sender<bool>,
    pub(super) sync_request: Notify,
    /// Changes with each notification of `sync_request`, which wakes only one task.
    sync_requests: watch::Sender<()>,
    /// The index for [`RemotePlan::get_token`]. A change ends the connection.
    pub(super) token_index: watch::Sender<usize>,
    /// The number of a connection whose block transfers have failed, with the cause.
    failed_transfer: watch::Sender<Option<(u64, TransferError)>>,
    /// The task owns it, so that its end saves the record.
    meter: OnceLock<Weak<Meter>>,
    /// The repositories that another configured remote has too.
    redundant_repositories: Mutex<BTreeSet<RepositoryId>>,
}

/// Exponentially growing delays with jitter.
pub(super) struct Backoff {
    delay: Duration,
    max_delay: Duration,
}

impl RemotePlan {
    /// Returns a plan that syncs the operations and blocks of `repositories` with default options.
    pub fn new(url: RemoteUrl, repositories: impl IntoIterator<Item = RepositoryId>) -> Self {
        Self {
            url,
            other_https_ports: BTreeSet::new(),
            other_tokens: Vec::new(),
            repositories: repositories.into_iter().collect(),
            operations_only: BTreeSet::new(),
            deferred: BTreeSet::new(),
            is_full_mirror: false,
            is_member_only: false,
            is_push_only: false,
            options: ConnectionOptions::default(),
        }
    }

    /// Returns the token at `index` among that of `url` and `other_tokens`.
    pub(super) fn get_token(&self, index: usize) -> Option<&Token> {
        self.url.token.iter().chain(&self.other_tokens).nth(index)
    }
}

impl Remote {
    /// Starts the task on the current runtime. It notifies `on_status_change` after each change of status.
    pub fn start(
        node: Arc<Node>,
        plan: RemotePlan,
        policy: RetryPolicy,
        on_status_change: Arc<Notify>,
    ) -> Self {
        let shared = Arc::new(RemoteContext {
            node,
            plan,
            policy,
            status: watch::Sender::default(),
            on_status_change,
            stop: watch::Sender::new(false),
            sync_request: Notify::new(),
            sync_requests: watch::Sender::new(()),
            token_index: watch::Sender::new(0),
            failed_transfer: watch::Sender::new(None),
            meter: OnceLock::new(),
            redundant_repositories: Mutex::default(),
        });
        let task = tokio::spawn(shared.clone().run_task());
        Self { shared, task }
    }

    /// Returns the plan that it was started with.
    pub fn get_plan(&self) -> &RemotePlan {
        &self.shared.plan
    }

    /// Returns the traffic of all its connections.
    pub fn get_counters(&self) -> &TrafficCounters {
        &self.shared.plan.options.counters
    }

    /// Returns the current status. The task cannot update it while the reference is held.
    pub fn get_status(&self) -> watch::Ref<'_, ConnectionStatus> {
        self.shared.status.borrow()
    }

    /// Syncs every repository now, without waiting for the next attempt.
    pub fn request_sync(&self) {
        self.shared.sync_requests.send_replace(());
        let link = self.get_status().link.clone();
        link.inspect(|link| link.restart_offers());
        self.shared.sync_request.notify_one();
    }

    /// Records a local commit, which must then be published on the node's change feed.
    pub(super) fn record_commit(&self, repository: RepositoryId) {
        if self.shared.plan.repositories.contains(&repository) {
            (self.shared).update_status(|status| _ = status.committed.insert(repository));
            // An offer that overtakes the push's stream takes a round trip more, and ranks with a refill.
            let status = self.get_status();
            let link = (status.link.clone()).filter(|_| {
                status.kind == Some(PartyKind::Relay) && self.shared.policy == RetryPolicy::Live
            });
            drop(status);
            link.iter()
                .for_each(|link| link.set_offers_paused(repository, true));
        }
    }

    pub(super) fn set_redundant_repositories(&self, repositories: BTreeSet<RepositoryId>) {
        *self.shared.redundant_repositories.lock() = repositories;
    }

    /// Returns the idle timeout as extended for the path of the current connection.
    pub fn get_progress_timeout(&self) -> Duration {
        let idle_timeout = self.shared.plan.options.idle_timeout;
        let timing = self
            .shared
            .get_meter()
            .map(|meter| meter.dialer.get_timing());
        timing
            .and_then(|timing| timing.get_progress_timeout(idle_timeout))
            .unwrap_or(idle_timeout)
    }

    /// Ends the connection numbered `connection` with `error`.
    pub(super) fn fail_transfer(&self, connection: u64, error: TransferError) {
        // A closed connection ends by itself, with a more exact cause.
        if error != TransferError::Closed {
            self.shared
                .failed_transfer
                .send_replace(Some((connection, error)));
        }
    }

    /// Closes the connection. The returned future completes once everything received is stored.
    pub fn stop(&mut self) -> impl Future<Output = ()> {
        self.shared.stop.send_replace(true);
        async {
            if let Err(error) = (&mut self.task).await
                && error.is_panic()
            {
                std::panic::resume_unwind(error.into_panic());
            }
        }
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl RemoteContext {
    pub(super) fn update_status(&self, update: impl FnOnce(&mut ConnectionStatus)) {
        self.status.send_modify(update);
        self.on_status_change.notify_one();
    }

    /// Returns whether no other configured remote has `repository`. Two that send updates would both send each change.
    pub(super) fn is_only_source(&self, repository: &RepositoryId) -> bool {
        !self.redundant_repositories.lock().contains(repository)
    }

    pub(super) fn create_backoff(&self) -> Backoff {
        let is_live_device =
            self.policy == RetryPolicy::Live && self.node.kind == PartyKind::Device;
        Backoff {
            delay: FIRST_RETRY_DELAY,
            max_delay: if is_live_device {
                MAX_LIVE_RETRY_DELAY
            } else {
                MAX_RETRY_DELAY
            },
        }
    }

    pub(super) async fn wait_for_stop(&self) {
        // The sender is a field of `self`, so the wait cannot fail.
        drop(self.stop.subscribe().wait_for(|is_set| *is_set).await);
    }

    /// Waits until the block transfers of the current connection are declared failed.
    pub(super) async fn wait_for_failed_transfer(&self) -> ConnectionError {
        let mut receiver = self.failed_transfer.subscribe();
        loop {
            // The sender is a field of `self`, so the wait cannot fail.
            drop(receiver.changed().await);
            let status = self.status.borrow();
            if let Some((connection, error)) = &*receiver.borrow()
                && status.state == ConnectionState::Connected
                && status.connection_count == *connection
            {
                return ConnectionError::Blocks(error.clone());
            }
        }
    }

    fn mark_disconnected(&self, error: Option<ConnectionError>) {
        self.update_status(|status| {
            status.state = ConnectionState::Connecting;
            status.is_waiting = false;
            if self.policy == RetryPolicy::Live {
                status.pushed.clear();
                status.sync_numbers.clear();
            }
            status.error = error.map(Arc::new);
        });
    }

    pub(super) async fn wait_for_budget_change(&self) {
        let state = {
            let status = self.status.borrow();
            (status.is_over_budget, status.is_in_reserve)
        };
        match self.get_meter() {
            Some(meter) => meter.wait_for_budget_change(state).await,
            None => std::future::pending().await,
        }
    }

    /// Returns the options of the next connection, whose budget is what remains of today's.
    /// One that starts over budget transfers no blocks, and needs their lane to check acknowledgements.
    pub(super) fn build_connection_options(&self) -> ConnectionOptions {
        let remaining_bytes = self
            .get_meter()
            .and_then(|meter| meter.count_remaining_bytes())
            .filter(|_| !self.status.borrow().is_over_budget);
        ConnectionOptions {
            daily_budget: remaining_bytes.map(|bytes| bytes.try_into().unwrap_or(NonZeroU64::MIN)),
            timeline: match self.plan.is_member_only {
                true => self.node.get_timeline().for_local_network(),
                false => self.node.get_timeline().clone(),
            },
            ..self.plan.options.clone()
        }
    }

    /// Returns the longest time for which the remote may send nothing on a stream.
    pub(super) fn get_keepalive_request(&self) -> Duration {
        let is_metered = self.policy == RetryPolicy::Live
            && self.node.kind == PartyKind::Device
            && !self.plan.is_member_only;
        match is_metered {
            true => self.plan.options.idle_timeout / METERED_KEEPALIVES_PER_TIMEOUT,
            false => self.plan.options.idle_timeout / KEEPALIVES_PER_TIMEOUT,
        }
    }

    pub(super) fn get_meter(&self) -> Option<Arc<Meter>> {
        self.meter.get()?.upgrade()
    }

    /// Sets the status, and logs the first of consecutive failures.
    fn report_failure(&self, error: ConnectionError) {
        if self.policy == RetryPolicy::Live && self.status.borrow().error.is_none() {
            tracing::warn!(remote = %self.plan.url, %error, "remote is disconnected");
        }
        self.mark_disconnected(Some(error));
    }

    async fn run_task(self: Arc<Self>) {
        // A panic must not leave the coordinator waiting.
        let _stopped = MarkStoppedOnDrop(&self);
        let (plan, node) = (&self.plan, &self.node);
        let options = match DialOptions::from_environment() {
            Err(error) => return self.report_failure(error.into()),
            Ok(options) => DialOptions {
                persistence: match self.policy {
                    RetryPolicy::AfterCut(_) => Persistence::Once,
                    RetryPolicy::UntilStopped => Persistence::UntilDone,
                    RetryPolicy::Live => Persistence::Always,
                },
                is_metered: self.policy == RetryPolicy::Live && node.kind == PartyKind::Device,
                keepalive_interval: (!matches!(self.policy, RetryPolicy::AfterCut(_)))
                    .then(|| self.get_keepalive_request()),
                is_local: plan.is_member_only,
                other_https_ports: plan.other_https_ports.clone(),
                // A summary's downloads start only in the second round trip.
                expects_short_answer: plan.repositories.len()
                    >= gannet_sync::session::MIN_SUMMARIZED_COUNT,
                ..options
            },
        };
        let records = node.link_records.clone().filter(|_| !options.is_local);
        let memory = records
            .as_ref()
            .map(|records| records.read_route_memory(&plan.url));
        let memory = memory.unwrap_or_default();
        let dialer = match Dialer::new(&plan.url, &node.identity, options, memory) {
            Ok(dialer) => dialer,
            Err(error) => return self.report_failure(error.into()),
        };
        let meter = Meter::new(
            &plan.url,
            records,
            dialer.get_handle(),
            plan.options.daily_budget.map(u64::from),
        );
        self.meter.get_or_init(|| Arc::downgrade(&meter));
        tokio::select! {
            () = self.run_attempts(dialer, &meter) => {}
            () = meter.save_periodically() => {}
        }
    }

    /// Records a wait for this remote, unless others can do all its work.
    fn start_timer_span(&self) -> Option<SpanGuard> {
        let is_awaited = !self.plan.is_member_only
            && (self.plan.repositories.iter()).any(|id| self.is_only_source(id));
        is_awaited.then(|| self.node.get_timeline().start_span(TimeCause::Timer))
    }

    /// Probes until the remote answers. Returns `false` if the remote is stopped first.
    async fn wait_until_reachable(&self, dialer: &mut Dialer) -> bool {
        let probe_request = self.node.site.as_ref().map(|site| &site.probe_request);
        let _wait = self.start_timer_span();
        loop {
            let report_error = |error: TransportError| self.report_failure(error.into());
            let shared_answer = async {
                match &self.node.site {
                    Some(site) => site.wait_for_shared_answer(&self.plan.url.pin).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                () = dialer.wait_until_reachable(self.plan.options.idle_timeout, probe_request, shared_answer, report_error) => return true,
                // Starting again probes every route at once.
                () = self.sync_request.notified() => dialer.expire_resolution(),
                () = self.wait_for_stop() => return false,
            }
        }
    }

    async fn run_connection(self: &Arc<Self>, dialer: &Dialer) -> Result<(), ConnectionError> {
        // A queue of 32 packets alone takes 18 s at 22 kbit/s.
        let timeout = dialer.extend_timeout(self.plan.options.idle_timeout.saturating_mul(5) / 4);
        // A handshake that may only be queued continues after its timeout, unless this is a single sync.
        let mut sync_requests = self.sync_requests.subscribe();
        let is_connected = || self.status.borrow().state == ConnectionState::Connected;
        let report_timeout = async {
            sleep(timeout).await;
            if !is_connected() {
                self.report_failure(TransportError::ConnectTimeout { timeout }.into());
                // After a change of the network, a new attempt probes every route at once.
                if sync_requests.changed().await.is_ok() && !is_connected() {
                    dialer.expire_resolution();
                    return Err(TransportError::ConnectTimeout { timeout }.into());
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            result = run_client(self, timeout, dialer) => result,
            result = report_timeout, if !matches!(self.policy, RetryPolicy::AfterCut(_)) => result,
        }
    }

    async fn run_attempts(self: &Arc<Self>, mut dialer: Dialer, meter: &Meter) {
        let (mut backoff, mut window_start) = (self.create_backoff(), None);
        let (mut progress, mut has_contact) = ((0, 0, 0), false);
        let mut slow_delay = SLOW_RETRY_DELAY;
        // A first flight that follows a probe costs nothing while the remote is absent, and is up to date when it leaves.
        let mut should_probe = self.policy == RetryPolicy::Live || self.node.site.is_some();
        for attempt_index in 0u32.. {
            if should_probe && !self.wait_until_reachable(&mut dialer).await {
                return;
            }
            if !self.plan.is_member_only {
                self.node
                    .accounting
                    .record_probe(self.plan.url.pin, &dialer);
            }
            self.update_status(|status| {
                status.attempt_count += 1;
                status.pending.clone_from(&self.plan.repositories);
                status.background.clear();
                (status.is_over_budget, status.is_in_reserve) = meter.get_budget_state();
            });
            let round_trip = dialer.get_probe_round_trip().unwrap_or_default();
            dialer.set_neighbor_count(
                (self.node.site.as_ref()).map_or(0, |site| site.count_senders(round_trip)),
            );
            let start_time = Instant::now();
            let mut result = self.run_connection(&dialer).await;
            if let (Ok(()), Some(timeout)) = (&result, dialer.get_outage()) {
                let site = self
                    .node
                    .site
                    .as_ref()
                    .filter(|_| !self.plan.is_member_only);
                site.inspect(|site| site.announce_outage(self.plan.url.pin));
                (result, backoff) = (
                    Err(ConnectionError::Silent { timeout }),
                    self.create_backoff(),
                );
            }
            let end = classify_end(&result);
            let was_established = dialer.record_end(end);
            has_contact |= was_established;
            let is_reachable = result.is_ok()
                || (was_established
                    && !matches!(end, ConnectionEnd::Other | ConnectionEnd::Silent));
            should_probe = !is_reachable && !matches!(self.policy, RetryPolicy::AfterCut(_));
            let error = match result {
                Ok(()) if *self.stop.borrow() => return,
                Ok(()) => {
                    self.mark_disconnected(None);
                    continue;
                }
                Err(error) => error,
            };
            let (counters, status) = (&self.plan.options.counters, self.status.borrow().clone());
            let was_connected = status.state == ConnectionState::Connected;
            let blocks = status.get_block_report();
            let current = (
                counters.operations_received.get(),
                status.pushed.len(),
                status.results.len(),
            );
            // A remote that fails, as on a full disk, has not stored what the first flight streamed.
            let has_failed = matches!(error, ConnectionError::Refused(CloseReason::Failed { .. }));
            let has_moved_blocks = was_connected
                && (blocks.received_bytes > 0 || (blocks.sent_bytes > 0 && !has_failed));
            if std::mem::replace(&mut progress, current) != current
                || has_moved_blocks
                || (was_connected && status.is_waiting)
            {
                (backoff, window_start) = (self.create_backoff(), None);
                slow_delay = SLOW_RETRY_DELAY;
            } else if was_connected && start_time.elapsed() > SLOW_RETRY_DELAY {
                backoff = self.create_backoff();
            }
            has_contact |= was_connected || matches!(error, ConnectionError::Refused(_));
            let elapsed = window_start.get_or_insert_with(Instant::now).elapsed();
            let should_retry = match self.policy {
                RetryPolicy::Live => true,
                _ if !error.is_retryable() => false,
                RetryPolicy::UntilStopped => true,
                _ if attempt_index >= MAX_ATTEMPT_COUNT || is_misbehavior(&error) => false,
                RetryPolicy::AfterCut(timeout) if has_contact => elapsed < timeout,
                RetryPolicy::AfterCut(_) => {
                    (attempt_index > 0 || is_cut(&error)) && elapsed < EARLY_CUT_RETRY_TIMEOUT
                }
            };
            let delay = backoff.draw_delay()
                + match &error {
                    ConnectionError::Refused(CloseReason::Overloaded { retry_delay }) => {
                        add_jitter(2 * (*retry_delay).min(SLOW_RETRY_DELAY))
                    }
                    error if !error.is_retryable() => {
                        let next_delay = MAX_SLOW_RETRY_DELAY.min(2 * slow_delay);
                        std::mem::replace(&mut slow_delay, next_delay)
                    }
                    _ => Duration::ZERO,
                };
            let is_storage_error = matches!(error, ConnectionError::Storage(_));
            let wait_for_retry = async {
                let _wait = self.start_timer_span();
                sleep(delay).await;
                // Each attempt would download what it cannot store.
                while is_storage_error && self.node.replica.measure_free_bytes() < MIN_FREE_BYTES {
                    sleep(FREE_SPACE_CHECK_INTERVAL).await;
                }
            };
            self.report_failure(error);
            tokio::select! {
                () = wait_for_retry, if should_retry => {}
                () = self.sync_request.notified(), if should_retry => {}
                () = self.wait_for_stop(), if should_retry => return,
                else => return,
            }
        }
    }
}

impl Backoff {
    pub(super) fn draw_delay(&mut self) -> Duration {
        let delay = self.delay;
        self.delay = (2 * delay).min(self.max_delay);
        add_jitter(delay)
    }
}

struct MarkStoppedOnDrop<'a>(&'a RemoteContext);

impl Drop for MarkStoppedOnDrop<'_> {
    fn drop(&mut self) {
        self.0
            .update_status(|status| status.state = ConnectionState::Stopped);
    }
}

/// Returns a uniform value from half of `delay` to all of it.
fn add_jitter(delay: Duration) -> Duration {
    let fraction = f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX);
    delay.mul_f64(0.5 + fraction / 2.0)
}
