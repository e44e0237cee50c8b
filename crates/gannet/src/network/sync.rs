//! One sync: runs the engine until it has finished, and reports what is left.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use gannet_core::RepositoryId;
use gannet_node::driver::{DEFAULT_IDLE_TIMEOUT, RemoteOutcome, RemotePlan, SyncSettings};
use gannet_transport::Timeline;
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::sleep};

use super::{
    CancellationToken, CommitRequest, ContentScope, LiveEvent, PassReport, SyncEvent, SyncObserver,
    SyncPhase, SyncProblem, SyncProgress, SyncReport, TimeShares,
    backlog::Backlog,
    contacts::{list_contact_results, record_contact_results},
    endpoint::create_node,
    engine::Engine,
    outstanding::forget_plan_declines,
    plan::{group_remotes, inherit_settings},
    readmission::sync,
    task::{block_on_network, run_on_thread},
    time_shares::SyncStart,
};
use crate::{Device, Error, ModelError, RemoteConfig, Repository, Result};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Receives the events of a sync, from any thread. It must return quickly.
pub type EventCallback<'a> = &'a (dyn Fn(SyncEvent) + Sync);

/// What a sync covers and how long it may take.
#[derive(Clone, Debug)]
pub struct SyncOptions {
    /// The one remote to use, instead of each repository's own.
    pub only_remote: Option<RemoteConfig>,
    /// Whether only operations are transferred.
    pub no_content: bool,
    /// The longest time on the network. Without it, a sync runs for as long as it makes progress.
    pub timeout: Option<Duration>,
    /// The longest time for which a remote may be silent, and for which a cut connection is retried.
    pub idle_timeout: Duration,
    /// Whether a remote that is down is tried until `timeout`, instead of once.
    pub wait_for_remote: bool,
    /// Confirms that a mass deletion in a working directory is intended.
    pub allow_mass_deletion: bool,
    /// Whether deferred content stays deferred, and even remotes for operations only are asked which content they hold.
    pub is_inquiry: bool,
    /// The content that is transferred.
    pub content_scope: ContentScope,
    /// Ends the transfers early, as `timeout` does.
    pub cancellation: CancellationToken,
}

/// Keeps the latest result of each step of each repository, and hands the events to the calling thread.
struct Collector {
    passes: Mutex<BTreeMap<RepositoryId, PassReport>>,
    changed_repositories: Mutex<BTreeSet<RepositoryId>>,
    events: mpsc::UnboundedSender<SyncEvent>,
    uses_working_directories: bool,
}

impl Default for SyncOptions {
    fn default() -> Self {
        Self {
            only_remote: None,
            no_content: false,
            timeout: None,
            idle_timeout: DEFAULT_IDLE_TIMEOUT,
            wait_for_remote: false,
            allow_mass_deletion: false,
            is_inquiry: false,
            content_scope: ContentScope::All,
            cancellation: CancellationToken::default(),
        }
    }
}

/// One commit, exchange and update of [`sync`]. Also returns whether a relay has expired acknowledgements
/// that the sync did not renew, as happens if `Invalidate` arrives after the transfers have settled.
pub(super) fn sync_once(
    device: &Device,
    repositories: &[Repository],
    options: &SyncOptions,
    on_event: EventCallback,
) -> Result<(SyncReport, bool)> {
    let mut report = SyncReport::default();
    let (mut remotes, mut directories) = (Vec::new(), BTreeSet::new());
    (repositories.iter()).for_each(Repository::upgrade_seen_announcements);
    let configs = device.get_registry().load()?;
    // A budget belongs to the device, so another repository may be the one that has it.
    let only_remote = options.only_remote.clone().map(|mut remote| {
        let mut known = configs.values().flat_map(|config| &config.remotes);
        let budget = known.find_map(|other| {
            other
                .daily_budget
                .filter(|_| other.url.pin == remote.url.pin)
        });
        remote.daily_budget = remote.daily_budget.or(budget);
        remote
    });
    for repository in repositories {
        let id = repository.get_id();
        let config = configs.get(&id).cloned().unwrap_or_default();
        let selected = match &only_remote {
            Some(remote) => vec![inherit_settings(remote, &config.remotes)],
            None => config.remotes,
        };
        if selected.is_empty() {
            report
                .warnings
                .push(SyncProblem::NoRemote { repository: id });
        }
        for mut remote in selected {
            remote.operations_only =
                (remote.operations_only && !options.is_inquiry) || options.no_content;
            remotes.push((id, remote));
        }
        if !options.no_content
            && !options.is_inquiry
            && config.defers_content
            && let Err(error) = repository.manage_files().set_content_deferred(false)
        {
            report.add_local_problem(id, error);
        }
        directories.extend(config.working_directory.map(|_| id));
    }
    let with_content = remotes.iter().filter(|(_, remote)| !remote.operations_only);
    let content_repositories: BTreeSet<_> = with_content.map(|(id, _)| *id).collect();
    let plans = group_remotes(remotes, options.idle_timeout);
    let (outcomes, collector, time_shares) = block_on_network(async || {
        run_engine(device, repositories, plans, options, on_event).await
    })?;
    report.time_shares = Some(time_shares);
    report.changed_repositories = std::mem::take(&mut collector.changed_repositories.lock());
    if !report.changed_repositories.is_empty() {
        // A `LiveNetwork` of this process has other connections, which must forward the operations.
        device.notify_listeners();
    }
    let mut passes = std::mem::take(&mut *collector.passes.lock());
    for (id, pass) in &mut passes {
        report.add_commit(*id, pass);
        report.has_unsent_releases |= pass.has_unsent_releases;
    }
    report.add_outcomes(device, &outcomes);
    let results = (outcomes.iter())
        .flat_map(|outcome| list_contact_results(&outcome.plan, &outcome.status, true));
    record_contact_results(device, results.collect());
    let (mut awaited_count, mut has_unrepaired_loss) = (0, false);
    for repository in repositories {
        let id = repository.get_id();
        let is_changed = report.changed_repositories.contains(&id);
        if is_changed
            || directories.contains(&id)
            || repository.has_unchecked_grants()
            || repository.has_provisional_cutoffs()
        {
            report.add_notices(repository);
        }
        match report.add_update(repository, passes.remove(&id).unwrap_or_default()) {
            Ok(count) => {
                report.files_pending += count;
                awaited_count += count * u64::from(content_repositories.contains(&id));
            }
            Err(error) => report.add_local_problem(id, error),
        }
        has_unrepaired_loss |= report.add_unsent_files(repository, &outcomes);
    }
    let is_storage_error =
        |problem: &SyncProblem| matches!(problem, SyncProblem::ContentStorage(_));
    if awaited_count > 0 && !report.problems.iter().any(is_storage_error) {
        report.problems.push(SyncProblem::FilesPending {
            count: awaited_count,
        });
    }
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let bans = device.get_block_store()?.list_bans(now)?;
    report.banned_peers = bans.into_iter().map(|(key, _)| key).collect();
    Ok((report, has_unrepaired_loss))
}

/// Runs [`sync`] without blocking the caller, under any executor. Dropping the future cancels it.
pub async fn sync_async(
    device: Device,
    repositories: Vec<Repository>,
    options: SyncOptions,
    on_event: impl Fn(SyncEvent) + Send + Sync + 'static,
) -> Result<SyncReport> {
    run_on_thread(options.cancellation.clone(), move |cancellation| {
        let options = SyncOptions {
            cancellation,
            ..options
        };
        sync(&device, &repositories, &options, &on_event)
    })
    .await
}

/// Commits `repositories`, syncs them by `plans`, and finishes their local work whatever the network did.
async fn run_engine(
    device: &Device,
    repositories: &[Repository],
    plans: Vec<RemotePlan>,
    options: &SyncOptions,
    on_event: EventCallback<'_>,
) -> Result<(Vec<RemoteOutcome>, Arc<Collector>, TimeShares)> {
    let (start, timeline) = (SyncStart::new(Instant::now(), None), Timeline::new());
    let (events, mut event_receiver) = mpsc::unbounded_channel();
    let collector = Arc::new(Collector {
        passes: Mutex::default(),
        changed_repositories: Mutex::default(),
        events,
        uses_working_directories: !matches!(options.content_scope, ContentScope::Roots(_)),
    });
    let has_blocks = (plans.iter()).any(|plan| !plan.repositories.is_subset(&plan.operations_only));
    let settings = SyncSettings {
        timeout: options.timeout,
        waits_for_remotes: options.wait_for_remote,
    };
    let ids = Vec::from_iter(repositories.iter().map(Repository::get_id));
    let job = timeline.start_job(gannet_transport::Stopwatch::start);
    let node =
        create_node(device, has_blocks.then_some(&options.content_scope))?.with_timeline(timeline);
    drop(job);
    let engine = Engine::new(
        device,
        node,
        ids,
        Some((settings, options.cancellation.clone())),
        collector.clone(),
    );
    let counters = Vec::from_iter(plans.iter().map(|plan| plan.options.counters.clone()));
    let commit = CommitRequest {
        allow_mass_deletion: options.allow_mass_deletion,
        ..CommitRequest::default()
    };
    let report_progress = async {
        let (mut estimators, mut phase) = (Default::default(), SyncPhase::Operations);
        loop {
            let event = tokio::select! {
                Some(event) = event_receiver.recv() => event,
                () = sleep(PROGRESS_INTERVAL) => {
                    let traffic = counters.iter().map(|counters| &**counters);
                    let (blocks, backlog) = (engine.get_block_progress(), Backlog::measure(&engine));
                    let transfer = SyncProgress::measure(phase, traffic, &blocks, backlog, &mut estimators);
                    // A checkout's time would hide the time for which the link is still needed.
                    let is_idle = transfer.content_bytes_done == transfer.content_bytes_total;
                    let local = engine.workers.find_progress(None);
                    let local = local.filter(|local| is_idle || local.phase == SyncPhase::Commit);
                    SyncEvent::Progress(local.unwrap_or(transfer))
                }
            };
            if matches!(event, SyncEvent::Synced) {
                phase = SyncPhase::Content;
            }
            on_event(event);
        }
    };
    let open_stores = async {
        engine.preload().await;
        let device = device.clone();
        engine
            .node
            .run_job(move || {
                has_blocks
                    .then(|| device.get_block_store().map(drop))
                    .transpose()
            })
            .await
    };
    let transfer = async {
        engine.commit_all(&commit).await;
        let (owned_device, owned_plans) = (device.clone(), plans.clone());
        engine
            .node
            .run_job(move || {
                // A relay declines only what a release has withdrawn.
                let peers = owned_plans.iter().filter(|plan| plan.url.token.is_none());
                peers.for_each(|plan| forget_plan_declines(&owned_device, plan))
            })
            .await;
        let outcomes = tokio::select! {
            biased;
            outcomes = engine.remotes.sync_once(plans, &*engine) => outcomes,
            // The first round trip opens what its answer will need.
            Err(error) = open_stores => return Err(error),
        };
        engine.commit_lost_files(&outcomes, &commit).await;
        engine.close().await;
        Ok(outcomes)
    };
    let outcomes = tokio::select! {
        biased;
        outcomes = transfer => outcomes?,
        never = report_progress => never,
        never = engine.follow_arrivals() => never,
    };
    while let Ok(event) = event_receiver.try_recv() {
        on_event(event);
    }
    Ok((outcomes, collector, start.measure_single_sync(&engine.node)))
}

impl SyncObserver for Collector {
    fn uses_working_directories(&self) -> bool {
        self.uses_working_directories
    }

    fn handle_event(&self, event: LiveEvent) {
        // The receiver outlives the connections.
        match event {
            LiveEvent::Pushed => drop(self.events.send(SyncEvent::Pushed)),
            LiveEvent::Synced => drop(self.events.send(SyncEvent::Synced)),
            LiveEvent::OperationsStored(id) => _ = self.changed_repositories.lock().insert(id),
            _ => {}
        }
    }

    fn handle_pass(&self, repository: RepositoryId, pass: PassReport) {
        let mut passes = self.passes.lock();
        let latest = passes.entry(repository).or_default();
        latest.commit = pass.commit.or(latest.commit.take());
        latest.maintenance_error = pass.maintenance_error.or(latest.maintenance_error.take());
        latest.update = pass.update.or(latest.update.take());
        latest.checkout = pass.checkout.or(latest.checkout.take());
        latest.has_all_content = pass.has_all_content;
        latest.has_unsent_releases |= pass.has_unsent_releases;
    }
}

impl SyncReport {
    /// Adds the files that no relay holds although one has completed `repository` with its content.
    /// Returns whether there are any, and a remote has reported a loss.
    fn add_unsent_files(&mut self, repository: &Repository, outcomes: &[RemoteOutcome]) -> bool {
        let id = repository.get_id();
        let Some(relay) = outcomes.iter().find(|outcome| {
            outcome.is_complete_relay_of(&id)
                && !outcome.plan.operations_only.contains(&id)
                && !outcome.status.is_over_budget
                && !outcome.blocks.awaits_budget
        }) else {
            return false;
        };
        match repository.count_unsent_files(&relay.plan.url.pin) {
            Ok(0) => {}
            Ok(mut count) => {
                let held_count = repository.count_files_on_hold().unwrap_or(0).min(count);
                if held_count > 0 {
                    self.problems.push(SyncProblem::FilesOnHold {
                        repository: id,
                        count: held_count,
                    });
                    count -= held_count;
                }
                if count == 0 {
                    return false;
                }
                self.problems.push(SyncProblem::FilesNotHeld {
                    repository: id,
                    count,
                });
                // A link may have handled queued messages since `RemoteOutcome::blocks` was taken.
                let mut reports =
                    (outcomes.iter()).map(|outcome| outcome.status.get_block_report());
                return reports.any(|report| report.has_reported_loss);
            }
            Err(error) => self.add_local_problem(id, error),
        }
        false
    }

    fn add_commit(&mut self, id: RepositoryId, pass: &mut PassReport) {
        let add_report = |commit: crate::workdir::CommitReport| {
            if let Some(path) = commit.list_deferred().next() {
                let (path, count) = (path.to_owned(), commit.list_deferred().count());
                self.warnings
                    .push(SyncProblem::FilesDeferred { path, count });
            }
            commit.check()?;
            let skipped_paths = commit.skipped.into_iter().map(|skipped| skipped.path);
            self.skipped_paths.insert(id, skipped_paths.collect());
            Ok(())
        };
        let error = pass
            .commit
            .take()
            .and_then(|commit| commit.and_then(add_report).err());
        for error in error.into_iter().chain(pass.maintenance_error.take()) {
            match error {
                // No sync can send a reader's changes, and the status lists them.
                Error::Model(ModelError::InsufficientRole { .. }) => {
                    self.warnings.push(SyncProblem::Local {
                        repository: id,
                        source: error,
                    })
                }
                error => self.add_local_problem(id, error),
            }
        }
    }

    /// Adds the result of the tree update and the checkout, and returns the number of files that wait for content.
    fn add_update(&mut self, repository: &Repository, pass: PassReport) -> Result<u64> {
        let id = repository.get_id();
        if let Some(Err(error)) = pass.update {
            self.add_local_problem(id, error);
        }
        let Some(checkout) = pass.checkout.transpose()? else {
            // A bare repository that wants nothing has no pending file, and its tree can stay closed.
            if pass.has_all_content || repository.get_state()?.get_position() == 0 {
                return Ok(0);
            }
            let pending = repository.find_pending_files(&repository.get_tree()?, None)?;
            return count_awaited_files(repository, &pending.waiting, self);
        };
        if let Err(error) = checkout.check() {
            self.add_local_problem(id, error);
        } else if let count @ 1.. = checkout.blocked.len() {
            self.warnings.push(SyncProblem::FilesBlocked {
                repository: id,
                count,
            });
        }
        let (count, files) = (checkout.waiting_count, repository.manage_files());
        if count == 0 || files.has_space_for_files(count, checkout.waiting_bytes)? {
            return Ok(count);
        }
        let workdir = crate::workdir::Workdir::open_configured(repository)?;
        let waiting = workdir
            .map(|workdir| workdir.list_waiting_files())
            .transpose()?;
        count_awaited_files(repository, &waiting.unwrap_or_default(), self)
    }
}

/// Adds those of the `waiting` files that do not fit on the disk to `report`, and returns the number of the others.
fn count_awaited_files(
    repository: &Repository,
    waiting: &[crate::TreePath],
    report: &mut SyncReport,
) -> Result<u64> {
    if waiting.is_empty() {
        return Ok(0);
    }
    let count = (repository
        .manage_files()
        .list_files_without_space(&repository.get_tree()?, waiting)?)
    .len();
    if count > 0 {
        let repository = repository.get_id();
        report.files_pending += count as u64;
        report
            .problems
            .push(SyncProblem::FilesWithoutSpace { repository, count });
    }
    Ok((waiting.len() - count) as u64)
}
