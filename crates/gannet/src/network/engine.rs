//! The sync engine: joins a node's connections to the repositories' workers. `sync`, `clone`, `serve` and
//! the daemon all run it.

use std::{
    collections::{BTreeSet, HashMap},
    future::pending,
    mem::replace,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use gannet_core::{Cursor, RepositoryId};
use gannet_local::MAX_IDLE_TREES;
use gannet_node::{
    blocks::{BlockService, Progress},
    driver::{
        ConnectionState, ConnectionStatus, Node, PartyKind, Remote, RemoteOutcome, RemoteSet,
        Subscription, SyncDelegate, SyncSettings,
    },
};
use parking_lot::Mutex;
use tokio::sync::{
    Notify,
    broadcast::{self, error::TryRecvError},
};

use super::{
    CancellationToken, TimeCause, TimeShares,
    outstanding::OutstandingWork,
    time_shares::SyncClock,
    workers::{CommitRequest, FinalCommit, PassReport, Request, Workers},
};
use crate::{ChangeOrigin, Device, Repository, Result, status::ProblemKind};

/// A stage of a sync with a relay. Each connection and each later change starts a sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LiveEvent {
    /// A remote has answered a probe, and a connection starts.
    LinkDetected,
    /// The remote has answered that connection.
    FirstAnswer,
    /// A commit of the repository's working directory wrote operations.
    Committed(RepositoryId),
    /// New operations of the repository are durable.
    OperationsStored(RepositoryId),
    /// They are in its tree.
    TreeUpdated(RepositoryId),
    /// Content of the repository is complete and durable.
    ContentArrived(RepositoryId),
    /// A checkout of the repository wrote or removed files.
    CheckedOut(RepositoryId),
    /// The relay has acknowledged this device's operations as durable.
    Pushed,
    /// The missing operations are verified, durable and in the tree.
    Synced,
    /// The same as [`Self::Complete`], which it precedes, for the [classes](gannet_core::TransferClass) 0 to 2.
    WorkComplete,
    /// The relay holds this device's content, and the selected files are checked out.
    Complete,
    /// The remotes can do no more, and this problem of the repository has kept
    /// [`Self::Complete`] away for 10 s. That event follows if every problem ends.
    Stalled(RepositoryId, ProblemKind),
    /// The running sync has taken this long so far. It precedes [`Self::Pushed`], [`Self::Synced`],
    /// [`Self::CheckedOut`], [`Self::WorkComplete`] and [`Self::Complete`], and recurs between them,
    /// if [`SyncObserver::measures_time`].
    TimeMeasured(TimeShares),
}

/// Receives what an engine does. Calls come from any thread, and must return quickly.
pub trait SyncObserver: Send + Sync {
    /// Called at each stage.
    fn handle_event(&self, _event: LiveEvent) {}

    /// Called after each pass of a repository's worker.
    fn handle_pass(&self, repository: RepositoryId, pass: PassReport);

    /// Returns whether a live engine reports [`LiveEvent::TimeMeasured`]. It is asked once.
    fn measures_time(&self) -> bool {
        false
    }

    /// Returns whether working directories are checked out.
    fn uses_working_directories(&self) -> bool {
        true
    }

    /// Returns whether a commit that [`LiveEvent::Complete`] must include is still to be requested or to end.
    fn has_due_changes(&self) -> bool {
        false
    }

    /// Returns the repositories whose last commit of some file left it out, because it was being written.
    fn list_deferred_repositories(&self) -> Vec<RepositoryId> {
        Vec::new()
    }

    /// Called when content of `repository` is newly lost to damage. A commit of the whole directory rebuilds it.
    fn handle_damage(&self, _repository: RepositoryId) {}
}

pub(super) struct Engine {
    pub device: Device,
    pub node: Arc<Node>,
    pub remotes: RemoteSet,
    pub workers: Workers,
    pub observer: Arc<dyn SyncObserver>,
    /// Signalled when a repository's members, and a remote's results, may have changed.
    pub members_changed: Notify,
    pub results_changed: Notify,
    /// The repositories with cutoffs that a sync makes final.
    pub provisional_ids: Mutex<Vec<RepositoryId>>,
    pub outstanding_work: Mutex<OutstandingWork>,
    /// Signalled when that needs an earlier retry.
    pub problems_changed: Notify,
    /// Signalled when [`LiveEvent::WorkComplete`] may have become due.
    pub work_changed: Notify,
    pub sync_clock: SyncClock,
    /// The history of each repository when its operations were last announced.
    announced_cursors: Mutex<HashMap<RepositoryId, Cursor>>,
    /// Whether a connection has started since the trees were last updated.
    has_new_connection: AtomicBool,
    /// The repositories at the start.
    repositories: Vec<RepositoryId>,
    /// Absent if the engine is live.
    cancellation: Option<CancellationToken>,
    has_updated_all: AtomicBool,
    changes: Subscription,
    /// Locked until the notices that were taken from it and from `changes` have reached the workers.
    completions: Mutex<Option<broadcast::Receiver<RepositoryId>>>,
    /// The started and the answered connections at the last change of status.
    connection_counts: Mutex<[u64; 2]>,
}

impl Engine {
    /// Creates an engine on the current runtime, for `single_sync` or else a live one.
    pub fn new(
        device: &Device,
        node: Node,
        repositories: Vec<RepositoryId>,
        single_sync: Option<(SyncSettings, CancellationToken)>,
        observer: Arc<dyn SyncObserver>,
    ) -> Arc<Self> {
        let (node, (settings, cancellation)) = (Arc::new(node), single_sync.unzip());
        let mut changes = node.get_changes().subscribe();
        changes.add_topic(None);
        Arc::new_cyclic(|engine| Self {
            device: device.clone(),
            remotes: RemoteSet::new(node.clone(), settings),
            workers: Workers::new(engine.clone(), device.get_home()),
            observer,
            members_changed: Notify::new(),
            results_changed: Notify::new(),
            provisional_ids: Mutex::default(),
            outstanding_work: Mutex::default(),
            problems_changed: Notify::new(),
            work_changed: Notify::new(),
            sync_clock: SyncClock::default(),
            announced_cursors: Mutex::default(),
            has_new_connection: false.into(),
            repositories,
            cancellation,
            has_updated_all: false.into(),
            changes,
            completions: node.get_blocks().map(BlockService::subscribe).into(),
            connection_counts: Mutex::default(),
            node,
        })
    }

    pub fn is_live(&self) -> bool {
        self.cancellation.is_none()
    }

    pub fn get_block_progress(&self) -> Progress {
        self.node
            .get_blocks()
            .map(BlockService::get_progress)
            .unwrap_or_default()
    }

    /// Commits every repository, so that the first flight has the operations.
    pub async fn commit_all(&self, commit: &CommitRequest) {
        for id in &self.repositories {
            let request = Request {
                commit: Some(commit.clone()),
                ..Request::default()
            };
            self.workers.submit(*id, request);
        }
        self.workers.wait_until_idle(|| false).await;
    }

    /// Has each repository that has had no update yet compute its wants and check out.
    pub fn update_all(&self) {
        if !self.has_updated_all.swap(true, Ordering::Relaxed) {
            self.workers.update_remaining(&self.repositories);
        }
    }

    /// Uses the first round trip to load half of the states, and to open the trees if all can stay open.
    pub async fn preload(&self) {
        let (device, mut ids) = (self.device.clone(), self.repositories.clone());
        // The session loads the states in ascending order, and shares those that are loaded here.
        ids.sort_unstable_by(|left, right| right.cmp(left));
        ids.truncate(ids.len() / 2);
        let load_state = move |id| drop(Repository::new(device.clone(), id).get_state());
        (self.node)
            .run_job(move || ids.into_iter().for_each(load_state))
            .await;
        self.open_repositories();
    }

    /// Ends the wait of the files with a lost version, after a single sync with `outcomes`.
    pub async fn commit_lost_files(&self, outcomes: &[RemoteOutcome], commit: &CommitRequest) {
        self.take_arrivals();
        self.update_all();
        self.finish_local_work().await;
        for id in self.workers.list_repositories_with_lost_bases() {
            let statuses = outcomes.iter().map(|outcome| &outcome.status);
            let request = Request {
                final_commit: Some(FinalCommit {
                    has_exchanged: self.has_exchanged(&id, statuses),
                    allow_mass_deletion: commit.allow_mass_deletion,
                }),
                needs_checkout: true,
                ends_catch_up: true,
                ..Request::default()
            };
            self.workers.submit(id, request);
        }
    }

    /// Like [`Self::has_exchanged`] for the current connections, of which none may still bring operations.
    pub fn has_exchanged_live(&self, repository: &RepositoryId) -> bool {
        let statuses = self
            .remotes
            .map_remotes(|remote| remote.get_status().clone());
        !self.is_exchanging(repository) && self.has_exchanged(repository, &statuses)
    }

    /// Returns whether `statuses` have a complete exchange of `repository` with a relay, or with a device
    /// if it has no relay or every other remote has failed. A device may itself be behind.
    fn has_exchanged<'a>(
        &self,
        repository: &RepositoryId,
        statuses: impl IntoIterator<Item = &'a ConnectionStatus>,
    ) -> bool {
        let has_no_relay = || {
            let local = Repository::new(self.device.clone(), *repository).local;
            let remotes = local
                .get_state()
                .and_then(|state| local.list_known_remotes(&state));
            remotes.is_ok_and(|remotes| remotes.iter().all(|remote| !remote.is_relay))
        };
        let (complete, others): (Vec<_>, Vec<_>) = statuses.into_iter().partition(|status| {
            matches!(status.results.get(repository), Some(Ok(())))
                && !status.pending.contains(repository)
        });
        let may_complete = |status: &&ConnectionStatus| {
            status.error.is_none()
                && (status.pending.contains(repository)
                    || status.state != ConnectionState::Connected && status.kind.is_none())
        };
        (complete.iter()).any(|status| status.kind == Some(PartyKind::Relay))
            || !complete.is_empty() && (!others.iter().any(may_complete) || has_no_relay())
    }

    /// Finishes all local work, and writes the indexes whose writes were deferred.
    pub async fn close(&self) {
        self.take_arrivals();
        self.update_all();
        self.workers.drop_rebuilt_blocks();
        self.finish_local_work().await;
        self.workers.close_all().await;
    }

    /// Hands the arriving operations and content to the workers, and never returns.
    pub async fn follow_arrivals<T>(&self) -> T {
        let mut wakeups = self.node.get_blocks().map(BlockService::subscribe);
        loop {
            self.take_arrivals();
            tokio::select! {
                () = self.changes.wait_for_change() => {}
                Some(_) = async { Some(wakeups.as_mut()?.recv().await) } => {}
                () = self.workers.run_timers() => {}
            }
        }
    }

    /// Tells the remotes of every repository's operations that they were not told of.
    pub fn announce_commits(&self) -> Result<()> {
        for repository in self.device.list_repositories()? {
            // The exchange and the worker of a repository that cannot be read report that.
            drop(self.announce_commit(&repository));
        }
        Ok(())
    }

    pub fn announce_commit(&self, repository: &Repository) -> Result<()> {
        let (id, changes) = (repository.get_id(), self.node.get_changes());
        // Read before the state, so that only a repair can leave it out of that state.
        let announced = self.announced_cursors.lock().get(&id).copied();
        let state = repository.get_state()?;
        if let Some(cursor) = announced
            && !state.has_cursor(repository.get_history()?, &cursor)?
        {
            changes.reset_position(&id);
        }
        (self.announced_cursors.lock()).insert(id, state.get_totals().cursor);
        if changes.advance_position(id, state.get_position()) {
            self.remotes.notify_commit(id);
        }
        Ok(())
    }

    /// Returns whether a connection is exchanging the operations of `repository`.
    pub fn is_exchanging(&self, repository: &RepositoryId) -> bool {
        let is_exchanging = |remote: &Remote| {
            let status = remote.get_status();
            status.state == ConnectionState::Connected && status.pending.contains(repository)
        };
        self.remotes.map_remotes(is_exchanging).contains(&true)
    }

    /// Like [`Self::is_exchanging`], where the push has ended, so that only arriving operations remain.
    pub fn is_pulling(&self, repository: &RepositoryId) -> bool {
        let is_pulling = |remote: &Remote| {
            let status = remote.get_status();
            status.state == ConnectionState::Connected
                && status.kind == Some(PartyKind::Relay)
                && status.pending.contains(repository)
                && status.pushed.contains(repository)
        };
        self.remotes.map_remotes(is_pulling).contains(&true)
    }

    /// Opens what the answer of a remote will need, if all repositories can stay open.
    fn open_repositories(&self) {
        let ids = match self.is_live() {
            true => Vec::from_iter(
                self.device
                    .get_registry()
                    .load()
                    .unwrap_or_default()
                    .keys()
                    .copied(),
            ),
            false => self.repositories.clone(),
        };
        for id in ids.iter().filter(|_| ids.len() <= MAX_IDLE_TREES) {
            let request = Request {
                needs_opening: true,
                ..Request::default()
            };
            self.workers.submit(*id, request);
        }
    }

    fn take_arrivals(&self) {
        let mut completions = self.completions.lock();
        let mut completed = BTreeSet::new();
        while let Some(receiver) = completions.as_mut() {
            match receiver.try_recv() {
                Ok(id) => _ = completed.insert(id),
                Err(TryRecvError::Lagged(_)) => completed.extend(self.workers.list_repositories()),
                Err(_) => break,
            }
        }
        let changed = self.changes.take_changes();
        if !changed.is_empty() {
            self.start_sync_clock();
        }
        for id in changed.union(&completed) {
            let request = Request {
                has_operations: changed.contains(id),
                has_content: completed.contains(id),
                ..Request::default()
            };
            if request.has_operations {
                self.observer.handle_event(LiveEvent::OperationsStored(*id));
            }
            if request.has_content {
                self.observer.handle_event(LiveEvent::ContentArrived(*id));
            }
            self.workers.submit(*id, request);
        }
        if !completed.is_empty() {
            self.device
                .local
                .get_notifier()
                .notify_listeners(ChangeOrigin::Replication);
        }
    }
}

impl SyncDelegate for Engine {
    fn handle_status_change(&self) {
        self.workers.resume_catch_ups(|id| !self.is_exchanging(id));
        if !self.is_live() {
            return;
        }
        self.update_sync_clock();
        self.results_changed.notify_one();
        self.work_changed.notify_one();
        for id in self.workers.list_repositories_with_lost_bases() {
            if self.has_exchanged_live(&id) {
                let request = Request {
                    needs_checkout: true,
                    ..Request::default()
                };
                self.workers.submit(id, request);
            }
        }
        let mut counts = [0; 2];
        self.remotes.map_remotes(|remote| {
            let status = remote.get_status();
            if !remote.get_plan().is_member_only {
                counts = [
                    counts[0] + status.attempt_count,
                    counts[1] + status.connection_count,
                ];
            }
        });
        let previous = replace(&mut *self.connection_counts.lock(), counts);
        if counts[0] > previous[0] {
            self.observer.handle_event(LiveEvent::LinkDetected);
            self.open_repositories();
        }
        if counts[1] > previous[1] {
            self.observer.handle_event(LiveEvent::FirstAnswer);
            self.outstanding_work
                .lock()
                .record_connection(Instant::now());
            self.problems_changed.notify_one();
            self.has_new_connection.store(true, Ordering::Relaxed);
            self.workers.retry_updates();
        }
    }

    fn handle_pushed(&self) {
        self.report_stage(LiveEvent::Pushed);
    }

    async fn update_trees(&self) {
        // A write that ended the last connection may have stored operations without a notice.
        if self.has_new_connection.swap(false, Ordering::Relaxed)
            && let Some(engine) = self.workers.get_engine()
        {
            drop(self.node.run_job(move || engine.announce_commits()).await);
        }
        self.take_arrivals();
        self.workers.wait_for_trees().await;
    }

    fn handle_synced(&self) {
        self.outstanding_work.lock().record_sync();
        if !self.workers.has_failed_tree() {
            self.report_stage(LiveEvent::Synced);
        }
        self.work_changed.notify_one();
    }

    fn handle_exchanges_ended(&self) {
        self.take_arrivals();
        self.update_all();
    }

    async fn finish_local_work(&self) -> u64 {
        self.take_arrivals();
        let delay = Mutex::new(None);
        let has_due_changes = || {
            let is_due = self.observer.has_due_changes();
            *delay.lock() = is_due.then(|| self.node.get_timeline().start_span(TimeCause::Timer));
            is_due
        };
        self.workers.wait_until_idle(has_due_changes).await
    }

    async fn wait_for_cancellation(&self) {
        match &self.cancellation {
            Some(cancellation) => cancellation.wait_until_cancelled().await,
            None => pending().await,
        }
    }

    async fn resume_transfers(&self) -> bool {
        self.continue_refill().await
    }

    async fn handle_settled(&self) {
        self.report_outstanding_work().await;
    }

    async fn has_pending_content(&self) -> bool {
        let waiting = self.workers.list_waiting_repositories();
        let is_supplier = |remote: &Remote| {
            let plan = remote.get_plan();
            let mut ids = waiting.iter();
            !plan.is_member_only
                && ids
                    .any(|id| plan.repositories.contains(id) && !plan.operations_only.contains(id))
        };
        self.remotes.map_remotes(is_supplier).contains(&true)
            || self.has_content_for_absent_remote().await
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{InitOptions, network::endpoint::create_node};

    /// Records whether each reported update succeeded, and counts [`LiveEvent::Synced`].
    #[derive(Default)]
    struct Recorder {
        update_results: Mutex<Vec<bool>>,
        synced_count: Mutex<usize>,
    }

    impl SyncObserver for Recorder {
        fn handle_event(&self, event: LiveEvent) {
            *self.synced_count.lock() += usize::from(event == LiveEvent::Synced);
        }

        fn handle_pass(&self, _: RepositoryId, pass: PassReport) {
            (self.update_results.lock()).extend(pass.update.map(|result| result.is_ok()));
        }
    }

    #[tokio::test]
    async fn tree_error_remains_until_the_tree_is_updated() {
        let home = tempfile::tempdir().unwrap();
        let open_device = || Device::open(home.path()).unwrap();
        let options = InitOptions {
            name: "survey".into(),
            ..InitOptions::default()
        };
        open_device().init_repository(&options).unwrap();
        let device = open_device();
        let repository = device.list_repositories().unwrap().remove(0);
        let (id, index_path) = (repository.get_id(), repository.local.get_index_path());
        let (node, recorder) = (
            create_node(&device, Some(&Default::default())).unwrap(),
            Arc::<Recorder>::default(),
        );
        let engine = Engine::new(&device, node, vec![id], None, recorder.clone());
        let update_wants = async || {
            engine.workers.submit(id, Request::update());
            engine.finish_local_work().await;
        };
        let assert_has_error = |expected: bool| {
            assert_eq!(recorder.update_results.lock().pop(), Some(!expected));
            assert_eq!(engine.workers.has_failed_tree(), expected);
            engine.handle_synced();
            assert_eq!(*recorder.synced_count.lock(), usize::from(!expected));
            *recorder.synced_count.lock() = 0;
        };
        // No pass has seen the history yet, so its operations count as new.
        fs::create_dir(&index_path).unwrap();

        engine.node.get_changes().publish(id);
        engine.update_trees().await;
        engine.finish_local_work().await;
        assert_has_error(true);
        update_wants().await;
        assert_has_error(true);

        fs::remove_dir(&index_path).unwrap();
        update_wants().await;
        assert_has_error(false);
    }
}
