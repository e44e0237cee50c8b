//! The one definition of a sync's stages with several remotes, for a single sync and for a live device.

use std::{
    collections::BTreeSet,
    future::{pending, poll_fn, ready},
    mem::{replace, take},
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use gannet_core::{PeerKey, RepositoryId};
use gannet_sync::blocks::LinkReport;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{
    ConnectionError, ConnectionState, ConnectionStatus, Node, PartyKind, Remote, RemotePlan,
    RetryPolicy, run_blocking, stall::QUIET_TIMEOUT_FACTOR, turns::assign_first_turns,
};

/// The time for which a silent remote is awaited although a relay has synced all its repositories.
pub const FAILOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval at which a silent remote is checked against [`FAILOVER_TIMEOUT`].
const FAILOVER_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Limits of one sync.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyncSettings {
    /// The longest time for the whole sync. Without it, only timeouts on progress apply.
    pub timeout: Option<Duration>,
    /// Whether a remote that is down, or that sends invalid data, is tried again and again.
    pub waits_for_remotes: bool,
}

/// The caller's part of a sync.
pub trait SyncDelegate: Sync {
    /// Called when the status of a remote may have changed.
    fn handle_status_change(&self) {}

    /// Called when a relay, or else every remote, has acknowledged each repository's operations.
    fn handle_pushed(&self) {}

    /// Called after `update_trees`, when the same holds for the exchange in both directions.
    fn handle_synced(&self) {}

    /// Completes when the operations that were received so far are visible.
    fn update_trees(&self) -> impl Future<Output = ()> + Send {
        ready(())
    }

    /// Called when no exchange is awaited any more, whatever the results.
    fn handle_exchanges_ended(&self) {}

    /// Completes when everything that has arrived is processed, with a number that changes whenever
    /// local work is done. It must be cancel safe.
    fn finish_local_work(&self) -> impl Future<Output = u64> + Send {
        ready(0)
    }

    /// Completes when the sync is to end early.
    fn wait_for_cancellation(&self) -> impl Future<Output = ()> + Send {
        pending()
    }

    /// Returns whether content is left to fetch or to send, so that an absent remote is worth waiting for.
    fn has_pending_content(&self) -> impl Future<Output = bool> + Send {
        ready(false)
    }

    /// Called when the transfers and the local work have ended. Returns whether it has started more.
    fn resume_transfers(&self) -> impl Future<Output = bool> + Send {
        ready(false)
    }

    /// Called with live remotes each time that neither they nor the local work can do more.
    fn handle_settled(&self) -> impl Future<Output = ()> + Send {
        ready(())
    }
}

impl SyncDelegate for () {}

/// How a sync with one remote ended.
#[derive(Clone)]
pub struct RemoteOutcome {
    /// What was to be synced. Its counters hold the traffic.
    pub plan: RemotePlan,
    /// The result of each repository that got one.
    pub status: ConnectionStatus,
    /// The block transfers of the last connection.
    pub blocks: LinkReport,
    /// Why the exchanges or the block transfers did not all come to an end.
    pub error: Option<Arc<ConnectionError>>,
}

/// The remotes that a node syncs with. Those that were only discovered count toward no stage.
pub struct RemoteSet {
    node: Arc<Node>,
    /// The limits of a single sync, or `None` if the remotes stay connected.
    settings: Option<SyncSettings>,
    participants: Mutex<Vec<Participant>>,
    status_changed: Arc<Notify>,
}

struct Participant {
    remote: Remote,
    /// The received bytes, and the time at which that count was first seen.
    last_activity: (u64, Instant),
    /// The connections whose block transfers have settled and have failed.
    settled_connection: Option<u64>,
    failed_connection: Option<u64>,
    /// Whether the settled transfers left content that the remote did not store.
    has_refused_content: bool,
    /// The remote's number of complete exchanges at the last `handle_synced`.
    reported_count: u64,
}

/// How far the remotes are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SyncStage {
    Exchanging,
    /// Only remotes that a relay has replaced are awaited, until they prove to be silent.
    AwaitingFailover,
    Transferring,
    /// `has_absent_remote` tells whether a remote that was not awaited may still connect.
    Settled {
        has_absent_remote: bool,
    },
}

/// Syncs once with the remote of each plan, and returns their outcomes in the same order.
pub async fn sync_remotes(
    node: &Arc<Node>,
    plans: Vec<RemotePlan>,
    settings: SyncSettings,
    delegate: &impl SyncDelegate,
) -> Vec<RemoteOutcome> {
    let remotes = RemoteSet::new(node.clone(), Some(settings));
    remotes.sync_once(plans, delegate).await
}

impl RemoteOutcome {
    /// Returns whether this is a relay that completed `repository`, operations and blocks.
    pub fn is_complete_relay_of(&self, repository: &RepositoryId) -> bool {
        self.status.kind == Some(PartyKind::Relay)
            && self.error.is_none()
            && self.blocks.refused_root_count == 0
            && self.status.has_synced(repository)
    }

    /// Returns whether this is a relay that completed all that `plan` transfers of `repository`.
    pub fn can_replace(&self, plan: &RemotePlan, repository: &RepositoryId) -> bool {
        self.is_complete_relay_of(repository)
            && (plan.operations_only.contains(repository)
                || has_content(&self.plan, &self.status, repository))
    }
}

impl RemoteSet {
    /// Creates an empty set for one sync with `settings`, or without them, for remotes that stay connected.
    pub fn new(node: Arc<Node>, settings: Option<SyncSettings>) -> Self {
        Self {
            node,
            settings,
            participants: Mutex::default(),
            status_changed: Arc::default(),
        }
    }

    /// Runs exactly `plans` on the current runtime. A remote whose plan `is_same` keeps its connection.
    pub fn set_plans(
        &self,
        mut plans: Vec<RemotePlan>,
        is_same: fn(&RemotePlan, &RemotePlan) -> bool,
    ) {
        let mut listed = BTreeSet::new();
        let configured = plans.iter().filter(|plan| !plan.is_member_only);
        let repositories = configured.flat_map(|plan| &plan.repositories).copied();
        let redundant = BTreeSet::from_iter(repositories.filter(|id| !listed.insert(*id)));
        let mut participants = self.participants.lock();
        participants.retain(|participant| {
            let index =
                (plans.iter()).position(|plan| is_same(plan, participant.remote.get_plan()));
            index.map(|index| plans.swap_remove(index)).is_some()
        });
        participants.extend(plans.into_iter().map(|plan| {
            let policy = match self.settings {
                None => RetryPolicy::Live,
                Some(settings) if settings.waits_for_remotes => RetryPolicy::UntilStopped,
                Some(settings) => {
                    RetryPolicy::AfterCut(settings.timeout.unwrap_or(plan.options.idle_timeout))
                }
            };
            Participant {
                last_activity: (plan.options.counters.bytes_received.get(), Instant::now()),
                remote: Remote::start(self.node.clone(), plan, policy, self.status_changed.clone()),
                settled_connection: None,
                failed_connection: None,
                has_refused_content: false,
                reported_count: 0,
            }
        }));
        for participant in participants.iter() {
            (participant.remote).set_redundant_repositories(redundant.clone());
        }
        self.request_evaluation();
    }

    /// Returns the result of `function` for each remote. It must not call this set.
    pub fn map_remotes<T>(&self, mut function: impl FnMut(&Remote) -> T) -> Vec<T> {
        let participants = self.participants.lock();
        Vec::from_iter(
            participants
                .iter()
                .map(|participant| function(&participant.remote)),
        )
    }

    /// Sends the new local operations of `repository`. No later stage is reported without them.
    pub fn notify_commit(&self, repository: RepositoryId) {
        self.map_remotes(|remote| remote.record_commit(repository));
        self.node.changes.publish(repository);
    }

    /// Has the stages evaluated again, because an answer of the delegate may have changed.
    pub fn request_evaluation(&self) {
        self.status_changed.notify_one();
    }

    /// Syncs with the remote of each plan until that is finished, cancelled or out of time.
    pub async fn sync_once(
        &self,
        mut plans: Vec<RemotePlan>,
        delegate: &impl SyncDelegate,
    ) -> Vec<RemoteOutcome> {
        let start_time = Instant::now();
        if plans.len() > 1 {
            let replica = self.node.replica.clone();
            // A storage error recurs in each connection, which reports it.
            plans = run_blocking(move || {
                drop(assign_first_turns(&*replica, &mut plans));
                plans
            })
            .await;
        }
        self.set_plans(plans, |_, _| false);
        let limit = (self.settings.and_then(|settings| settings.timeout)).unwrap_or(Duration::MAX);
        let is_cancelled = tokio::select! {
            biased;
            () = delegate.wait_for_cancellation() => true,
            _ = timeout(limit, self.wait_until_finished(delegate)) => false,
        };
        let elapsed = start_time.elapsed().min(limit);
        let errors = Vec::from_iter(self.participants.lock().iter().map(|participant| {
            match participant.get_error(elapsed) {
                Some(_) if is_cancelled => Some(Arc::new(ConnectionError::Cancelled)),
                error => error,
            }
        }));
        let build_outcome = |(remote, error): (Remote, _)| {
            let status = remote.get_status().clone();
            RemoteOutcome {
                plan: remote.get_plan().clone(),
                blocks: status.get_block_report(),
                status,
                error,
            }
        };
        self.stop()
            .await
            .into_iter()
            .zip(errors)
            .map(build_outcome)
            .collect()
    }

    /// Closes the connections, and returns their remotes once everything received is stored.
    pub async fn stop(&self) -> Vec<Remote> {
        let participants = take(&mut *self.participants.lock());
        let mut remotes = Vec::from_iter(
            participants
                .into_iter()
                .map(|participant| participant.remote),
        );
        for stop in Vec::from_iter(remotes.iter_mut().map(Remote::stop)) {
            stop.await;
        }
        if let Some(service) = &self.node.blocks {
            service.flush().await;
        }
        remotes
    }

    /// Returns whether no awaited exchange or block transfer is running.
    pub fn is_settled(&self) -> bool {
        matches!(self.get_stage(), SyncStage::Settled { .. })
    }

    /// Returns the remotes that may still become ready, each with a repository whose content it transfers
    /// and no ready relay does.
    pub fn list_absent_content_remotes(&self) -> Vec<(PeerKey, RepositoryId)> {
        let participants = self.participants.lock();
        let is_replaced = |id: &RepositoryId| {
            participants.iter().any(|other| {
                other.is_ready_relay_of(id)
                    && has_content(other.remote.get_plan(), &other.remote.get_status(), id)
            })
        };
        let mut absent = Vec::new();
        for participant in participants.iter().filter(|other| !other.is_ready()) {
            if participant.remote.get_status().state != ConnectionState::Stopped {
                let plan = participant.remote.get_plan();
                let ids = plan.repositories.difference(&plan.operations_only);
                absent.extend(
                    ids.filter(|id| !is_replaced(id))
                        .map(|id| (plan.url.pin, *id)),
                );
            }
        }
        absent
    }

    /// Reports the stages of a single sync, and returns once its remotes and its local work can do no more.
    /// With live remotes, it reports the stages of every sync and never returns.
    pub async fn wait_until_finished(&self, delegate: &impl SyncDelegate) {
        let is_live = self.settings.is_none();
        let (mut has_pushed, mut has_synced, mut has_ended_exchanges) = (false, false, false);
        let mut work_count = None;
        loop {
            delegate.handle_status_change();
            // A single sync reports each stage once.
            if is_live || !has_synced {
                let (is_pushed, is_synced) = self.take_stages();
                if !replace(&mut has_pushed, is_pushed && !is_synced) && is_pushed {
                    delegate.handle_pushed();
                }
                if is_synced {
                    has_synced = true;
                    delegate.update_trees().await;
                    delegate.handle_synced();
                }
            }
            let stage = self.get_stage();
            if stage >= SyncStage::Transferring && !replace(&mut has_ended_exchanges, true) {
                delegate.handle_exchanges_ended();
            }
            if let SyncStage::Settled { has_absent_remote } = stage {
                let count = tokio::select! {
                    biased;
                    () = self.status_changed.notified() => None,
                    count = delegate.finish_local_work() => Some(count),
                };
                // Each side hands work to the other, so `stage` counts only if no local work overlapped it.
                if replace(&mut work_count, count) != count || count.is_none() {
                    continue;
                }
                if delegate.resume_transfers().await {
                    continue;
                }
                if is_live {
                    delegate.handle_settled().await;
                } else if !(has_absent_remote && delegate.has_pending_content().await) {
                    // An absent remote may have become ready meanwhile.
                    if !has_absent_remote || self.is_settled() {
                        return;
                    }
                    continue;
                }
            }
            tokio::select! {
                () = self.status_changed.notified() => {}
                () = self.wait_for_any_link() => {}
                () = sleep(FAILOVER_CHECK_INTERVAL), if stage == SyncStage::AwaitingFailover => {}
            }
        }
    }

    /// Returns whether the exchanges since the last `handle_synced` are pushed, and whether they are synced.
    /// One complete exchange of a repository suffices, so that others' continuous changes do not starve it.
    fn take_stages(&self) -> (bool, bool) {
        let mut participants = self.participants.lock();
        let is_pushed = |status: &ConnectionStatus, id: &RepositoryId| {
            status.pushed.contains(id) && !status.committed.contains(id)
        };
        let (mut has_pending, mut has_results) = (false, false);
        for participant in participants
            .iter()
            .filter(|participant| participant.is_counted())
        {
            let status = participant.remote.get_status();
            has_pending |= status.state == ConnectionState::Connected && !status.pending.is_empty();
            has_results |= status.sync_count > participant.reported_count;
        }
        // The events of a live device are about a relay.
        let has_relay = participants.iter().any(|participant| {
            let status = participant.remote.get_status();
            participant.is_counted()
                && status.kind == Some(PartyKind::Relay)
                && !status.pushed.is_empty()
        });
        if !(has_pending || has_results)
            || !(has_relay || self.settings.is_some())
            || !holds_for_all(&participants, |_, status, id| is_pushed(status, id))
        {
            return (false, false);
        }
        let is_synced = has_results
            && holds_for_all(&participants, |participant, status, id| {
                is_pushed(status, id) && status.is_current(id, participant.reported_count)
            });
        for participant in participants.iter_mut().filter(|_| is_synced) {
            participant.reported_count = participant.remote.get_status().sync_count;
        }
        (true, is_synced)
    }

    fn get_stage(&self) -> SyncStage {
        let (mut participants, now) = (self.participants.lock(), Instant::now());
        participants
            .iter_mut()
            .for_each(|participant| participant.sample_progress(now));
        if self.settings.is_none() {
            return match have_live_remotes_settled(&participants) {
                true => SyncStage::Settled {
                    has_absent_remote: false,
                },
                false => SyncStage::Exchanging,
            };
        }
        // `SyncDelegate::has_pending_content` decides whether a remote is awaited for content.
        let is_replaced =
            |id: &RepositoryId| (participants.iter()).any(|other| other.is_ready_relay_of(id));
        let mut stage = SyncStage::Settled {
            has_absent_remote: false,
        };
        let mut has_absent_remote = false;
        for participant in participants.iter() {
            if participant.is_ready() {
                if !participant.is_settled() {
                    stage = stage.min(SyncStage::Transferring);
                }
            } else if participant.remote.get_status().state != ConnectionState::Stopped {
                has_absent_remote = true;
                let plan = participant.remote.get_plan();
                if !plan.repositories.iter().all(is_replaced) {
                    return SyncStage::Exchanging;
                } else if !participant.is_unresponsive(now) {
                    stage = SyncStage::AwaitingFailover;
                }
            }
        }
        match stage {
            SyncStage::Settled { .. } => SyncStage::Settled { has_absent_remote },
            stage => stage,
        }
    }

    /// Waits until the block transfers of a ready remote settle or fail. In a single sync, silence is a failure.
    async fn wait_for_any_link(&self) {
        let mut waits = Vec::new();
        for (index, participant) in self.participants.lock().iter().enumerate() {
            if participant.is_counted() && participant.is_ready() && !participant.is_settled() {
                let idle_timeout = participant.remote.get_progress_timeout();
                let timeout = self
                    .settings
                    .map_or(Duration::MAX, |_| QUIET_TIMEOUT_FACTOR * idle_timeout);
                let status = participant.remote.get_status();
                let connection = status.connection_count;
                waits.extend(status.link.clone().map(|link| {
                    Box::pin(async move {
                        (
                            index,
                            connection,
                            idle_timeout,
                            link.wait_until_settled(timeout).await,
                        )
                    })
                }));
            }
        }
        let (index, connection, idle_timeout, result) = poll_fn(|context| {
            let mut results = waits.iter_mut().map(|wait| wait.as_mut().poll(context));
            results.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await;
        if let Err(error) = result
            && self.settings.is_some()
            && let Some(participant) = self.participants.lock().get_mut(index)
            // A link that has since proved much slower gets its longer timeout.
            && participant.remote.get_progress_timeout() < idle_timeout * 3 / 2
        {
            participant.failed_connection = Some(connection);
            participant.remote.fail_transfer(connection, error);
        }
    }
}

/// Returns whether a connection of `plan` with `status` transfers the blocks of `repository`.
fn has_content(plan: &RemotePlan, status: &ConnectionStatus, repository: &RepositoryId) -> bool {
    !plan.operations_only.contains(repository) && !status.is_over_budget
}

/// Returns whether some remote is connected, and one that still transfers has only repositories
/// that a relay has completed with their content.
fn have_live_remotes_settled(participants: &[Participant]) -> bool {
    let (mut complete, mut transferring) = (BTreeSet::<&RepositoryId>::new(), BTreeSet::new());
    let mut has_connection = false;
    for participant in participants.iter().filter(|other| other.is_counted()) {
        let is_settled = participant.is_settled();
        let (plan, status) = (
            participant.remote.get_plan(),
            participant.remote.get_status(),
        );
        if status.state != ConnectionState::Connected {
            continue;
        }
        has_connection = true;
        if !is_settled {
            transferring.extend(&plan.repositories);
        } else if status.kind == Some(PartyKind::Relay) && !participant.has_refused_content {
            let is_complete =
                |id: &&RepositoryId| status.has_synced(id) && has_content(plan, &status, id);
            complete.extend(plan.repositories.iter().filter(is_complete));
        }
    }
    has_connection && transferring.is_subset(&complete)
}

/// Returns whether each repository meets `condition` on one relay or on all its remotes.
fn holds_for_all(
    participants: &[Participant],
    condition: impl Fn(&Participant, &ConnectionStatus, &RepositoryId) -> bool,
) -> bool {
    let (mut met_on_relay, mut unmet) = (BTreeSet::new(), BTreeSet::new());
    for participant in participants
        .iter()
        .filter(|participant| participant.is_counted())
    {
        let status = participant.remote.get_status();
        for repository in &participant.remote.get_plan().repositories {
            if !condition(participant, &status, repository) {
                unmet.insert(repository);
            } else if status.kind == Some(PartyKind::Relay) {
                met_on_relay.insert(repository);
            }
        }
    }
    participants.iter().any(Participant::is_counted) && unmet.is_subset(&met_on_relay)
}

impl Participant {
    fn is_counted(&self) -> bool {
        !self.remote.get_plan().is_member_only
    }

    /// Returns whether it is connected and has no awaited exchange left.
    fn is_ready(&self) -> bool {
        let status = self.remote.get_status();
        status.state == ConnectionState::Connected
            && !status.has_awaited_exchange()
            && self.failed_connection != Some(status.connection_count)
    }

    fn is_ready_relay_of(&self, repository: &RepositoryId) -> bool {
        let is_ready = self.is_ready();
        let status = self.remote.get_status();
        is_ready && status.kind == Some(PartyKind::Relay) && status.has_synced(repository)
    }

    fn is_settled(&self) -> bool {
        self.settled_connection == Some(self.remote.get_status().connection_count)
    }

    fn is_unresponsive(&self, now: Instant) -> bool {
        let status = self.remote.get_status();
        status.error.is_some()
            || status.results.values().any(Result::is_err)
            || now - self.last_activity.1 >= FAILOVER_TIMEOUT
    }

    /// Updates `last_activity`, and the state of the block transfers.
    fn sample_progress(&mut self, now: Instant) {
        let received_bytes = self.remote.get_counters().bytes_received.get();
        let (connection, link, is_busy) = {
            let status = self.remote.get_status();
            if received_bytes != self.last_activity.0 || status.is_waiting {
                self.last_activity = (received_bytes, now);
            }
            let is_busy = status.has_awaited_exchange();
            (status.connection_count, status.link.clone(), is_busy)
        };
        if is_busy {
            self.settled_connection = None;
        }
        if !self.is_counted() || !self.is_ready() {
            return;
        }
        let result = link.map_or(Poll::Ready(Ok(LinkReport::default())), |link| {
            pin!(link.wait_until_settled(Duration::MAX))
                .poll(&mut Context::from_waker(Waker::noop()))
        });
        self.settled_connection = matches!(result, Poll::Ready(Ok(_))).then_some(connection);
        match result {
            Poll::Ready(Ok(report)) => self.has_refused_content = report.refused_root_count > 0,
            Poll::Ready(Err(error)) => {
                self.failed_connection = Some(connection);
                self.remote.fail_transfer(connection, error);
            }
            Poll::Pending => {}
        }
    }

    fn get_error(&self, timeout: Duration) -> Option<Arc<ConnectionError>> {
        let status = self.remote.get_status();
        if status.pending.is_empty() && self.settled_connection == Some(status.connection_count) {
            return None;
        }
        Some(
            status
                .error
                .clone()
                .unwrap_or_else(|| match status.connection_count {
                    0 => Arc::new(ConnectionError::Silent { timeout }),
                    _ => Arc::new(ConnectionError::Timeout { timeout }),
                }),
        )
    }
}
