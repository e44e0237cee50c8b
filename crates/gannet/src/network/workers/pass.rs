//! One pass of a repository's worker: commit, replay, wants and checkout, in that order.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    path::PathBuf,
    time::{Duration, Instant},
};

use gannet_core::{MemberState, RepositoryId, Role, transfer::BlockStorage};
use gannet_node::driver::PartyKind;
use gannet_platform::{FlushIntent, FlushStage};

use super::Request;
use crate::{
    Device, Error, Repository, Result,
    network::{
        LiveEvent, NetworkError, SyncPhase, SyncProgress,
        engine::Engine,
        outstanding::{classify_error, classify_workdir_error},
    },
    status::ProblemKind,
    workdir::{
        CheckoutReport, CommitOptions, CommitReport, FileProgress, LostBasePolicy, Scope, Workdir,
    },
};

/// While an exchange has brought this many operations and is still running, they are only read.
const CATCH_UP_OPERATION_COUNT: u64 = 128;
/// While content keeps arriving, the pause after a checkout as a multiple of its duration.
const PAUSE_PER_CHECKOUT_DURATION: u32 = 4;
/// The pause only bounds the cost of examining the waiting files again, so a few need almost none.
const MAX_PAUSE_PER_WAITING_FILE: Duration = Duration::from_millis(1);

/// What a pass commits.
#[derive(Clone, Debug, Default)]
pub struct CommitRequest {
    /// The paths that a watcher has seen change, or `None` for a commit that the user asked for.
    pub scope: Option<Scope>,
    /// See [`CommitOptions::allow_mass_deletion`].
    pub allow_mass_deletion: bool,
    /// See [`CommitOptions::deletion_rescan_delay`].
    pub deletion_rescan_delay: Option<Duration>,
    /// Whether the wants are computed again and rebuilt content is offered, even if nothing was committed.
    pub refreshes_content: bool,
}

/// The commit after the exchanges of a single sync, which runs only if some file had a lost version.
#[derive(Clone, Copy)]
pub(in crate::network) struct FinalCommit {
    /// Whether an exchange has completed, so that a version that is still absent will not return.
    pub has_exchanged: bool,
    pub allow_mass_deletion: bool,
}

impl FinalCommit {
    fn to_options(self) -> CommitOptions<'static> {
        CommitOptions {
            allow_mass_deletion: self.allow_mass_deletion,
            lost_base_policy: match self.has_exchanged {
                true => LostBasePolicy::CommitAll,
                false => LostBasePolicy::CommitEdited,
            },
            ..CommitOptions::default()
        }
    }
}

/// The results of the steps that a pass ran.
#[derive(Debug, Default)]
pub struct PassReport {
    /// When the requested commit ended, even if there was nothing to commit from.
    pub commit_end: Option<Instant>,
    /// The commit of the working directory.
    pub commit: Option<Result<CommitReport>>,
    /// Why keys could not be shared with new members, or announced relays not be adopted.
    pub maintenance_error: Option<Error>,
    /// The update of the tree and the wants.
    pub update: Option<Result<()>>,
    /// The checkout.
    pub checkout: Option<Result<CheckoutReport>>,
    /// Whether the wants are up to date, there are none, and no file was left out for lack of space.
    pub has_all_content: bool,
    /// Whether a single sync wrote releases, replacements or lost files after its exchange had begun.
    pub has_unsent_releases: bool,
}

/// What a worker remembers between passes.
#[derive(Clone, Copy, Default)]
pub(super) struct Worker {
    /// The history when the wants were last computed.
    pub updated: Option<HistorySize>,
    /// Whether operations were read whose wants and files wait for the end of their exchange.
    pub is_catching_up: bool,
    pub has_failed_tree: bool,
    pub has_wants: bool,
    /// Whether a checkout drops the blocks that were rebuilt from working files, once a relay holds them.
    pub is_compact: bool,
    /// Whether files with a lost version await the commit that follows an exchange.
    pub has_lost_bases: bool,
    /// Whether the last checkout left something to do, which a commit may unblock.
    is_checkout_incomplete: bool,
    /// Whether the tree index may lag further than other readers tolerate.
    is_index_stale: bool,
    /// Whether the last pass that was due found no working directory to check out.
    pub is_bare: bool,
    /// Whether selected files are not wanted, because they do not fit on the disk.
    lacks_space: bool,
    /// Whether a single sync has had operations or content to transfer. Otherwise a bare repository's tree stays closed.
    has_changes: bool,
    /// Whether the last checkout left files that wait for content.
    has_waiting_files: bool,
    has_failed_merges: bool,
    /// See [`Pass::refetch_lost_content`].
    has_refetched: bool,
    /// Whether a live member has operations whose content key has not arrived.
    has_pending_operations: bool,
    /// Why the latest commit, update and checkout have failed, or left files out.
    commit_problem: Option<ProblemKind>,
    update_problem: Option<ProblemKind>,
    checkout_problem: Option<ProblemKind>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct HistorySize {
    operation_count: u64,
    membership_record_count: usize,
}

/// The handles of a repository, with their keys and caches, that stay open between passes.
pub(super) struct OpenRepository {
    pub repository: Repository,
    /// The working directory, with its path in the settings.
    workdir: Option<(PathBuf, Workdir)>,
    defers_index_writes: bool,
}

#[derive(Default)]
pub(super) struct PassEnd {
    /// How long further content waits for its checkout.
    pub checkout_pause: Option<Duration>,
    pub is_closed: bool,
}

struct Pass<'a> {
    engine: &'a Engine,
    worker: &'a mut Worker,
    open: &'a mut OpenRepository,
    id: RepositoryId,
    report: PassReport,
    end: PassEnd,
}

impl OpenRepository {
    pub fn new(device: &Device, id: RepositoryId) -> Self {
        Self {
            repository: Repository::new(device.clone(), id),
            workdir: None,
            defers_index_writes: false,
        }
    }

    fn set_index_writes_deferred(&mut self, is_deferred: bool) {
        if std::mem::replace(&mut self.defers_index_writes, is_deferred) != is_deferred {
            let repository = &self.repository;
            (repository.get_device())
                .local
                .set_index_writes_deferred(repository.get_id(), is_deferred);
        }
    }

    /// Calls `action` on the configured working directory, if there is one. A failure closes it, since it may have moved.
    fn use_workdir<T>(&mut self, action: impl FnOnce(&Workdir) -> Result<T>) -> Option<Result<T>> {
        let run_action = || {
            let open = self.workdir.take();
            let Some(root) = self.repository.get_config()?.working_directory else {
                return Ok(None);
            };
            let workdir = match open.filter(|(path, _)| *path == root) {
                Some((_, workdir)) => workdir,
                None => Workdir::open(&self.repository, &root)?,
            };
            let value = action(&workdir)?;
            self.workdir = Some((root, workdir));
            Ok(Some(value))
        };
        run_action().transpose()
    }
}

impl Drop for OpenRepository {
    fn drop(&mut self) {
        self.set_index_writes_deferred(false);
    }
}

impl Worker {
    /// Returns what keeps the local work from being complete.
    pub fn list_problems(&self) -> [Option<ProblemKind>; 5] {
        let content_problem = match (self.lacks_space, self.has_waiting_files) {
            (true, _) => Some(ProblemKind::WaitingForSpace),
            (false, true) => Some(ProblemKind::WaitingForContent),
            (false, false) => None,
        };
        [
            self.commit_problem,
            self.update_problem
                .or(self.has_failed_merges.then_some(ProblemKind::Failed)),
            self.checkout_problem,
            content_problem,
            self.has_pending_operations
                .then_some(ProblemKind::WaitingForKey),
        ]
    }

    pub fn needs_update_retry(&self) -> bool {
        self.lacks_space
            || self.update_problem.is_some()
            || self.has_failed_merges
            || (self.has_waiting_files && !self.has_wants)
    }

    fn record_results(&mut self, report: &PassReport) {
        if report.commit_end.is_some() || report.commit.is_some() {
            self.commit_problem = report.commit.as_ref().and_then(|result| match result {
                Ok(commit) => {
                    (commit.check().err().as_ref().map(classify_workdir_error)).or(commit
                        .list_skipped_databases()
                        .next()
                        .map(|_| ProblemKind::Skipped))
                }
                Err(error) => Some(classify_error(error)),
            });
        }
        if let Some(result) = &report.update {
            self.update_problem = result.as_ref().err().map(classify_error);
        }
        if self.is_bare {
            (self.commit_problem, self.checkout_problem) = (None, None);
            self.has_waiting_files = false;
        } else if let Some(result) = &report.checkout {
            self.has_waiting_files = matches!(result, Ok(checkout) if checkout.waiting_count > 0);
            self.checkout_problem = match result {
                Ok(checkout) => (checkout.check().err().as_ref().map(classify_workdir_error))
                    .or((!checkout.blocked.is_empty()).then_some(ProblemKind::NotUpdated)),
                Err(error) => Some(classify_error(error)),
            };
        }
    }

    pub fn run_pass(
        &mut self,
        engine: &Engine,
        open: &mut OpenRepository,
        request: Request,
    ) -> PassEnd {
        let mut pass = Pass {
            engine,
            id: open.repository.get_id(),
            worker: self,
            open,
            report: PassReport::default(),
            end: PassEnd::default(),
        };
        // A pass holds no shared state that a panic could leave inconsistent.
        if catch_unwind(AssertUnwindSafe(|| pass.run(&request))).is_err() {
            let error = NetworkError::WorkerPanicked.into();
            pass.worker.is_catching_up = false;
            match request.commit.is_some() && pass.report.commit_end.is_none() {
                true => {
                    (pass.report.commit, pass.report.commit_end) =
                        (Some(Err(error)), Some(Instant::now()))
                }
                false => pass.report.update = Some(Err(error)),
            }
        }
        if !request.is_housekeeping() {
            let has_wants = engine.node.get_blocks().is_none() || pass.worker.has_wants;
            pass.report.has_all_content =
                !has_wants && !pass.worker.lacks_space && pass.worker.updated.is_some();
            pass.worker.record_results(&pass.report);
            engine.observer.handle_pass(pass.id, pass.report);
        }
        pass.end
    }
}

impl Pass<'_> {
    fn run(&mut self, request: &Request) {
        if request.is_housekeeping() {
            return match request.needs_opening {
                true => self.open(),
                false => self.close(),
            };
        }
        let _intent = (self.open.repository.get_config().ok())
            .and_then(|config| config.working_directory)
            .map(|root| FlushIntent::start(FlushStage::Directory, &root));
        self.worker.has_changes |= request.needs_replay() || request.has_content;
        if let Some(commit) = &request.commit {
            self.commit(commit);
            // The commit may name a withdrawn root, which this sync must offer. A failure recurs after the checkout.
            drop(
                self.open
                    .repository
                    .manage_releases()
                    .reinstate_referenced_roots(),
            );
            // A single sync connects next, and updates the directory afterwards.
            if !self.engine.is_live() {
                self.worker.has_changes |= self.report.commit.is_none() && !self.is_synced();
                return;
            }
        }
        self.open.set_index_writes_deferred(true);
        let refreshes_content =
            (request.commit.as_ref()).is_some_and(|commit| commit.refreshes_content);
        if refreshes_content {
            self.offer_declined_files();
        }
        let previous = self.worker.updated;
        let result = self.update(request, request.needs_wants || refreshes_content);
        let has_changed = !matches!(result, Ok(false));
        if has_changed {
            self.report.update = Some(result.map(drop));
        }
        let has_new_members = previous.map(|size| size.membership_record_count)
            != self.worker.updated.map(|size| size.membership_record_count);
        if has_new_members {
            self.engine.members_changed.notify_one();
        }
        // A single sync does this in `SyncReport::add_notices`.
        if self.engine.is_live()
            && (has_new_members
                || (has_changed && self.open.repository.is_organization_directory()))
        {
            self.reconcile_membership();
        }
        let has_failed_commit = (self.report.commit.as_ref())
            .is_some_and(|commit| !commit.as_ref().is_ok_and(|commit| commit.check().is_ok()));
        let may_unblock =
            request.commit.is_some() && (self.worker.is_checkout_incomplete || has_failed_commit);
        let is_due = has_changed || may_unblock || request.has_content || request.needs_checkout;
        if is_due && !self.worker.is_catching_up {
            self.check_out();
            self.refetch_lost_content(request);
            if self.commit_lost_files(request) {
                self.check_out();
            }
            if self.apply_releases() {
                // A working file keeps the root that was replaced until its record is updated.
                self.check_out();
                self.apply_releases();
            }
        }
        if self.engine.is_live()
            && (self.open.workdir.is_some() || self.worker.is_bare)
            && (has_new_members || request.commit.is_some() || request.needs_checkout)
        {
            self.maintain_membership();
        }
        if self.engine.node.get_blocks().is_some() && is_due {
            let wants = (self.engine.device.get_block_store())
                .map(|store| store.list_wants(&self.id, None, 1));
            self.worker.has_wants = !matches!(wants, Ok(Ok(wants)) if wants.is_empty());
        }
    }

    /// Wants the content again that the checkout has found damaged, as power loss leaves unflushed media.
    /// It does so once until all files are complete, since a failing disk would damage it again.
    fn refetch_lost_content(&mut self, request: &Request) {
        match &self.report.checkout {
            Some(Ok(checkout)) if checkout.waiting_count == 0 => self.worker.has_refetched = false,
            Some(Ok(checkout)) if checkout.has_lost_content && !self.worker.has_refetched => {
                self.worker.has_refetched = true;
                self.report.update = Some(self.update(request, true).map(drop));
            }
            _ => {}
        }
    }

    /// Offers the peers again what they have declined.
    fn offer_declined_files(&self) {
        let peers = self.engine.remotes.map_remotes(|remote| {
            let status = remote.get_status();
            (status.kind != Some(PartyKind::Relay))
                .then(|| (remote.get_plan().url.pin, status.link.clone()))
        });
        for (key, link) in peers.into_iter().flatten() {
            // A store that cannot be read fails the update next.
            if let (Ok(true), Some(link)) = (self.open.repository.forget_declines(&key), link) {
                link.restart_offers();
            }
        }
    }

    /// A failure recurs in the pass that needs the tree or the directory, which reports it.
    fn open(&mut self) {
        self.open.set_index_writes_deferred(true);
        if !self.worker.is_catching_up {
            drop(self.open.repository.get_tree());
        }
        if self.engine.observer.uses_working_directories() && self.has_history() {
            drop(self.open.use_workdir(|_| Ok(())));
        }
    }

    fn close(&mut self) {
        self.open.workdir = None;
        if self.worker.is_catching_up {
            return;
        }
        self.open.set_index_writes_deferred(false);
        if std::mem::take(&mut self.worker.is_index_stale) {
            // The next reader writes the index if this fails.
            drop(self.open.repository.get_tree());
        }
        self.end.is_closed = true;
    }

    /// Returns whether an earlier sync has covered the whole history.
    fn is_synced(&self) -> bool {
        let local = &self.open.repository.local;
        local.get_state().is_ok_and(|state| {
            let remotes = local.list_known_remotes(&state).unwrap_or_default();
            (remotes.iter()).any(|remote| remote.held.get_position() == state.get_position())
        })
    }

    fn has_history(&self) -> bool {
        !(self.open.repository.get_state()).is_ok_and(|state| state.get_position() == 0)
    }

    fn commit(&mut self, request: &CommitRequest) {
        let (engine, id) = (self.engine, self.id);
        // Nothing can be committed until the first operations of a clone have arrived. A watcher retries.
        if engine.is_live() || self.has_history() {
            self.report.commit = self.open.use_workdir(|workdir| {
                let mut lost_base_policy = LostBasePolicy::CommitEdited;
                if !engine.is_live() && !workdir.find_lost_bases()?.is_empty() {
                    (self.worker.has_lost_bases, lost_base_policy) = (true, LostBasePolicy::Defer);
                }
                let scope = (request.scope.as_ref()).map(|scope| workdir.add_hard_links(scope));
                Ok(workdir.commit(&CommitOptions {
                    lost_base_policy,
                    scope: scope.transpose()?.as_ref(),
                    allow_mass_deletion: request.allow_mass_deletion,
                    is_before_sync: true,
                    deletion_rescan_delay: request.deletion_rescan_delay,
                    includes_late_timestamps: request.scope.is_some(),
                    progress: Some(&|progress| {
                        report_progress(engine, id, SyncPhase::Commit, progress)
                    }),
                    ..CommitOptions::default()
                })?)
            });
        }
        self.report.commit_end = Some(Instant::now());
        if !engine.is_live() {
            self.report.maintenance_error = self
                .open
                .repository
                .local
                .maintain_membership()
                .err()
                .map(Error::from);
        } else if matches!(&self.report.commit, Some(Ok(commit)) if !commit.operation_ids.is_empty())
        {
            // A history that cannot be read fails the update next.
            drop(engine.announce_commit(&self.open.repository));
            engine.observer.handle_event(LiveEvent::Committed(id));
        }
    }

    /// Commits the files with a lost version if their wait is over, and returns whether it tried.
    fn commit_lost_files(&mut self, request: &Request) -> bool {
        let (engine, id) = (self.engine, self.id);
        let paths = (self.open).use_workdir(|workdir| Ok(workdir.find_lost_bases()?));
        // The checkout has reported an error.
        let paths = paths.and_then(Result::ok).unwrap_or_default();
        let options = match engine.is_live() {
            true => {
                let state = self.open.repository.get_member_state();
                self.worker.has_lost_bases = !paths.is_empty()
                    && matches!(state, Ok(MemberState::Member { role, .. }) if role >= Role::Writer);
                (self.worker.has_lost_bases && engine.has_exchanged_live(&id))
                    .then(CommitOptions::default)
            }
            false => {
                self.worker.has_lost_bases |= !paths.is_empty();
                request
                    .final_commit
                    .filter(|_| self.worker.has_lost_bases)
                    .map(FinalCommit::to_options)
            }
        };
        let Some(mut options) = options else {
            return false;
        };
        let scope = Scope::from_paths(paths.iter().map(|path| path.as_str()));
        if engine.is_live() {
            // The watcher decides when any other file is committed.
            (options.scope, options.lost_base_policy) = (Some(&scope), LostBasePolicy::CommitAll);
        }
        (options.is_before_sync, self.worker.has_lost_bases) = (true, false);
        let result = (self.open).use_workdir(|workdir| Ok(workdir.commit(&options)?));
        let has_written = matches!(&result, Some(Ok(commit)) if !commit.operation_ids.is_empty());
        if !engine.is_live() {
            self.report.has_unsent_releases |= has_written;
            self.report.commit = result;
        } else if has_written {
            // A history that cannot be read fails the next update.
            drop(engine.announce_commit(&self.open.repository));
            engine.observer.handle_event(LiveEvent::Committed(id));
        } else if matches!(result, Some(Err(_))) {
            self.report.commit = result;
        }
        true
    }

    /// Returns whether it wrote operations.
    fn apply_releases(&mut self) -> bool {
        let repository = &self.open.repository;
        let has_releases = || {
            repository
                .get_state()
                .is_ok_and(|state| state.has_releases())
        };
        let last_written = has_releases().then(|| repository.local.get_last_written());
        let result = repository
            .manage_releases()
            .apply_due_retention()
            .and_then(|()| repository.manage_releases().apply_releases());
        if let Err(error) = result {
            self.report.update = Some(Err(error));
        }
        if !has_releases() {
            return false;
        }
        // A cancelled release makes its roots due for upload again.
        if let Some(blocks) = self.engine.node.get_blocks() {
            blocks.refresh(self.id);
        }
        let has_written = last_written != Some(repository.local.get_last_written());
        self.report.has_unsent_releases |= has_written && !self.engine.is_live();
        if has_written && self.engine.is_live() {
            // A history that cannot be read fails the next update.
            drop(self.engine.announce_commit(repository));
        }
        has_written
    }

    fn reconcile_membership(&mut self) {
        match self.open.repository.reconcile_membership() {
            Ok(descriptions) if descriptions.is_empty() => {}
            Ok(descriptions) => {
                for description in descriptions {
                    tracing::warn!(repository = %self.id, "{description}");
                }
                // A history that cannot be read fails the next update.
                drop(self.engine.announce_commit(&self.open.repository));
            }
            Err(error) => self.report.maintenance_error = Some(error),
        }
        if self.open.repository.has_provisional_cutoffs() {
            self.engine.provisional_ids.lock().push(self.id);
            self.engine.results_changed.notify_one();
        }
    }

    fn maintain_membership(&mut self) {
        let repository = &self.open.repository;
        let result = repository
            .local
            .maintain_membership()
            .map_err(Error::from)
            .and_then(|()| repository.adopt_announced_relays());
        self.report.maintenance_error = result.err().or(self.report.maintenance_error.take());
    }

    /// Replays new operations and computes the wants. Returns whether the history has changed or `is_forced`.
    fn update(&mut self, request: &Request, is_forced: bool) -> Result<bool> {
        let (engine, repository) = (self.engine, self.open.repository.clone());
        let was_catching_up = std::mem::take(&mut self.worker.is_catching_up);
        let state = repository.get_state()?;
        let size = HistorySize {
            operation_count: state.get_totals().operation_count,
            membership_record_count: state.get_membership_records().len(),
        };
        let has_changed = self.worker.updated != Some(size);
        if has_changed && (request.needs_replay() || was_catching_up || self.worker.has_failed_tree)
        {
            (self.worker.has_failed_tree, self.worker.is_index_stale) = (true, true);
            let previous_count = self.worker.updated.map_or(0, |size| size.operation_count);
            // Writing the index or the files after each batch of a catch-up would rewrite most of them each time.
            // The rest of a short pull would wait for the flushes of a checkout, and then need its own.
            self.worker.is_catching_up = !request.ends_catch_up
                && match size.operation_count >= previous_count + CATCH_UP_OPERATION_COUNT {
                    true => repository.local.prefetch_tree()? || engine.is_exchanging(&self.id),
                    false => engine.is_pulling(&self.id),
                };
            if !self.worker.is_catching_up {
                repository.get_tree()?;
                engine
                    .observer
                    .handle_event(LiveEvent::TreeUpdated(self.id));
            }
        }
        self.worker.has_failed_tree = false;
        if self.worker.is_catching_up {
            return Ok(false);
        }
        engine.workers.update_slot(self.id, |slot| {
            (slot.is_replaying, slot.worker.has_failed_tree) = (false, false)
        });
        if request.needs_replay() {
            engine.workers.has_advanced.notify_waiters();
        }
        if !has_changed && !is_forced {
            return Ok(false);
        }
        // A clone has no name until its operations arrive.
        if repository
            .get_config()
            .is_ok_and(|config| config.name.is_empty())
        {
            repository.adopt_shared_name()?;
        }
        if let Some(blocks) = engine.node.get_blocks() {
            repository.manage_releases().reinstate_referenced_roots()?;
            self.worker.lacks_space = repository.manage_files().compute_wants()? > 0;
            blocks.refresh(self.id);
        }
        self.worker.updated = Some(size);
        Ok(true)
    }

    /// Merges the concurrent versions of a bare repository, as a checkout does in any other.
    fn merge_versions(&mut self) {
        let repository = &self.open.repository;
        if (self.engine.is_live() || self.worker.has_changes)
            && matches!(
                repository.get_member_state(),
                Ok(MemberState::Member { .. })
            )
            && let Err(error) = repository.manage_files().update_views()
        {
            self.report.update = Some(Err(error.into()));
        }
    }

    fn check_out(&mut self) {
        let (engine, id, start_time) = (self.engine, self.id, Instant::now());
        let config = self.open.repository.get_config();
        self.worker.is_bare = config.is_ok_and(|config| config.working_directory.is_none());
        if !self.has_history() {
            return;
        }
        let repository = &self.open.repository;
        // A tree that cannot be read has failed the update.
        self.worker.has_pending_operations = engine.is_live()
            && matches!(
                repository.get_member_state(),
                Ok(MemberState::Member { .. })
            )
            && (repository.get_tree()).is_ok_and(|tree| tree.count_pending_operations() > 0);
        if self.worker.is_bare {
            self.merge_versions();
        } else if !engine.observer.uses_working_directories() {
            return;
        }
        // Blocks that came with their operations would otherwise need a second checkout, with its own flushes.
        if self.worker.has_changes
            && engine.node.get_blocks().is_some()
            && let Ok(store) = engine.device.get_block_store()
        {
            store.wait_for_small_commits();
        }
        // An arriving stream is about to replace an intermediate version, and its end requests another pass.
        let is_receiving =
            (engine.node.get_blocks()).is_some_and(|blocks| blocks.is_receiving(&id));
        let report_progress = |progress| report_progress(engine, id, SyncPhase::Checkout, progress);
        self.report.checkout = (self.open).use_workdir(|workdir| {
            Ok(workdir.checkout_with(Some(&report_progress), !is_receiving)?)
        });
        let pause = self
            .end
            .checkout_pause
            .insert(PAUSE_PER_CHECKOUT_DURATION * start_time.elapsed());
        self.worker.is_compact = (self.open.repository.manage_files().get_selection())
            .is_ok_and(|selection| selection.is_compact());
        self.worker.has_failed_merges =
            engine.is_live() && self.open.repository.manage_files().has_failed_merges();
        self.worker.is_checkout_incomplete = self.report.checkout.is_some();
        if let Some(Ok(checkout)) = &self.report.checkout {
            *pause = (*pause).min(MAX_PAUSE_PER_WAITING_FILE * checkout.waiting_count as u32);
            self.worker.is_checkout_incomplete =
                checkout.waiting_count > 0 || !checkout.blocked.is_empty();
            if checkout.has_committed && engine.is_live() {
                // A history that cannot be read fails the next update.
                drop(engine.announce_commit(&self.open.repository));
            }
            self.report.has_unsent_releases |= checkout.has_committed && !engine.is_live();
            if checkout.written_count + checkout.removed_count > 0 {
                engine.report_stage(LiveEvent::CheckedOut(id));
            }
        }
    }
}

fn report_progress(engine: &Engine, id: RepositoryId, phase: SyncPhase, progress: FileProgress) {
    engine.workers.update_slot(id, |slot| {
        slot.progress = Some(SyncProgress {
            phase,
            content_bytes_done: progress.done_bytes,
            content_bytes_total: progress.total_bytes,
            ..SyncProgress::default()
        });
    });
}
