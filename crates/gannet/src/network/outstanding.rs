//! The work that a sync has left, read from the stores and the workers. It decides the last event of a live sync,
//! what is retried, and whether a single sync has sent everything.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::{Duration, Instant},
};

use gannet_core::{BlockId, Coverage, PeerKey, RepositoryId, transfer::BlockStorage};
use gannet_node::driver::{ConnectionState, ConnectionStatus, PartyKind, Remote, RemotePlan};
use tokio::time::sleep_until;

use super::{LiveEvent, contacts::ContactFailure, engine::Engine, workers::Request};
use crate::{
    Device, Error, ModelError, Repository, Result,
    status::{ProblemKind, Status},
    workdir::{SkipReason, WorkdirError},
};

/// How long a problem lasts before it is reported. Content usually follows its operation, and a new log
/// gets its first version, within this time.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The bounds of the delay between retries, which doubles while a problem lasts.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// The problems of work that no relay holds.
const UNHELD_KINDS: [ProblemKind; 3] = [
    ProblemKind::NotHeld,
    ProblemKind::CarriedNotHeld,
    ProblemKind::CannotSupply,
];

type Problems = BTreeSet<(RepositoryId, ProblemKind)>;

/// The problems that an examination of all current files found while no relay held `block_count` blocks.
/// Some problem remains while that count is positive, so a commit that leaves it unchanged needs no new examination.
struct UnheldContent {
    block_count: u64,
    /// For each known remote, whether it was over its quota, and its recorded failure.
    refusals: Vec<(PeerKey, bool, Option<ContactFailure>)>,
    kinds: Vec<ProblemKind>,
    examination_time: Instant,
}

/// What an engine remembers of the outstanding work between examinations.
#[derive(Default)]
pub(super) struct OutstandingWork {
    /// The problems of the last examination, each with the time of the first that had it.
    problems: BTreeMap<(RepositoryId, ProblemKind), Instant>,
    /// Those that were reported since the last sync.
    reported: Problems,
    /// Whether a sync or a report has not been followed by [`LiveEvent::Complete`].
    is_complete_due: bool,
    /// Whether a sync has not been followed by [`LiveEvent::WorkComplete`].
    pub is_work_event_due: bool,
    /// While a sync awaits its last event, since when no connection has lasted from one retry to the next.
    interruption_time: Option<Instant>,
    /// Whether that was reported. New connections that end as early are not reported again.
    is_interruption_reported: bool,
    /// The connected remotes at the last retry, each with the number of its connection.
    connections: BTreeSet<(PeerKey, u64)>,
    /// The damaged roots for which a rebuild was last requested.
    damaged_roots: BTreeMap<RepositoryId, Vec<BlockId>>,
    /// The number of roots that the remotes lacked before the last round of a refill.
    refill_root_count: usize,
    /// The latest examinations that found unheld content.
    unheld_content: BTreeMap<RepositoryId, UnheldContent>,
}

impl OutstandingWork {
    /// Records that an exchange of all repositories has ended.
    pub fn record_sync(&mut self) {
        (self.is_complete_due, self.is_work_event_due) = (true, true);
        self.reported.clear();
    }

    /// Records a new connection, which may solve the earlier problems.
    pub fn record_connection(&mut self, now: Instant) {
        self.interruption_time.get_or_insert(now);
        self.problems.clear();
        self.reported.clear();
        self.refill_root_count = 0;
        self.unheld_content.clear();
    }

    /// While work is not held, lets a refill that made no progress run one more round. Space may
    /// have been freed, or the working directory may be back.
    fn allow_refill_retry(&mut self) {
        if (self.problems.keys()).any(|(_, kind)| UNHELD_KINDS.contains(kind)) {
            self.refill_root_count = 0;
        }
    }

    /// Replaces the problems, and returns the events that are due at `now`.
    fn update_problems(
        &mut self,
        problems: Problems,
        is_downloading: bool,
        now: Instant,
    ) -> Vec<LiveEvent> {
        self.problems.retain(|key, _| problems.contains(key));
        self.reported.retain(|key| problems.contains(key));
        if problems.is_empty() {
            (self.interruption_time, self.is_interruption_reported) = (None, false);
            return Vec::from_iter(take(&mut self.is_complete_due).then_some(LiveEvent::Complete));
        }
        let mut events = Vec::new();
        for key @ (repository, kind) in problems {
            let start_time = *self.problems.entry(key).or_insert(now);
            if now - start_time >= STALL_TIMEOUT && !is_downloading && self.reported.insert(key) {
                (self.is_complete_due, self.interruption_time) = (true, None);
                events.push(LiveEvent::Stalled(repository, kind));
            }
        }
        events
    }

    /// Records the current `connections`, and returns whether a lasting interruption is to be reported at `now`.
    fn take_interruption(&mut self, connections: BTreeSet<(PeerKey, u64)>, now: Instant) -> bool {
        let has_lasted = !connections.is_disjoint(&self.connections);
        self.connections = connections;
        if has_lasted {
            self.interruption_time = self.interruption_time.map(|_| now);
            self.is_interruption_reported = false;
        }
        let is_due =
            |time: &mut Instant| self.connections.is_empty() && now - *time >= STALL_TIMEOUT;
        self.interruption_time.take_if(is_due).is_some()
            && !std::mem::replace(&mut self.is_interruption_reported, true)
    }

    /// Returns the time from `now` until the next retry, if there is a problem or a sync has not ended.
    fn get_retry_delay(&self, now: Instant) -> Option<Duration> {
        if self.interruption_time.is_some() {
            return Some(MIN_RETRY_DELAY);
        }
        let delays = self.problems.values().map(|start_time| {
            let age = now - *start_time;
            let until_report = STALL_TIMEOUT.checked_sub(age).unwrap_or(MAX_RETRY_DELAY);
            age.min(until_report).max(MIN_RETRY_DELAY)
        });
        delays.min()
    }
}

impl Engine {
    /// Reports what a live sync has left, now that its transfers and its local work have ended.
    pub(super) async fn report_outstanding_work(&self) {
        let pass_count = self.workers.get_idle_pass_count();
        let mut problems = self.list_problems().await;
        let deferred = self.observer.list_deferred_repositories().into_iter();
        problems.extend(deferred.map(|id| (id, ProblemKind::Uncommitted)));
        // Work that started meanwhile is followed by another call.
        if pass_count.is_none()
            || pass_count != self.workers.get_idle_pass_count()
            || !self.remotes.is_settled()
        {
            return self.remotes.request_evaluation();
        }
        let is_downloading = !self.get_block_progress().sources.is_empty();
        let (events, has_new_problems) = {
            let mut work = self.outstanding_work.lock();
            let has_new_problems = problems.iter().any(|key| !work.problems.contains_key(key));
            let events = work.update_problems(problems, is_downloading, Instant::now());
            (events, has_new_problems)
        };
        if has_new_problems {
            self.problems_changed.notify_one();
        }
        for event in events {
            if event == LiveEvent::Complete {
                self.emit_work_event();
            }
            self.report_stage(event);
            if event == LiveEvent::Complete {
                self.workers.drop_rebuilt_blocks();
            }
        }
    }

    /// Retries the outstanding work that no event will resume, and has it examined again. It never returns.
    pub async fn retry_outstanding_work<T>(&self) -> T {
        let mut retry_time = None;
        loop {
            let now = Instant::now();
            let delay = self.outstanding_work.lock().get_retry_delay(now);
            retry_time = retry_time
                .into_iter()
                .chain(delay.map(|delay| now + delay))
                .min();
            tokio::select! {
                () = self.problems_changed.notified() => continue,
                Some(()) = async { sleep_until(retry_time?.into()).await; Some(()) } => {}
            }
            retry_time = None;
            self.report_interruption();
            if !self.outstanding_work.lock().problems.is_empty() && self.remotes.is_settled() {
                self.outstanding_work.lock().allow_refill_retry();
                self.workers.retry_updates();
                self.remotes.request_evaluation();
            }
        }
    }

    /// Reports a sync whose connections keep ending before it, as they do if either side's disk is full.
    fn report_interruption(&self) {
        let remotes = self.list_remotes();
        let connections = (remotes.iter())
            .filter(|(_, status)| status.state == ConnectionState::Connected)
            .map(|(plan, status)| (plan.url.pin, status.connection_count));
        let is_due =
            (self.outstanding_work.lock()).take_interruption(connections.collect(), Instant::now());
        if is_due {
            for id in BTreeSet::from_iter(remotes.iter().flat_map(|(plan, _)| &plan.repositories)) {
                (self.observer).handle_event(LiveEvent::Stalled(*id, ProblemKind::CannotConnect));
            }
        }
    }

    /// Starts the next round of a refill from compacted repositories if the last one has made progress, and
    /// returns whether it did. A round rebuilds only what fits on the disk.
    pub(super) async fn continue_refill(&self) -> bool {
        let compacted = self.workers.list_compacted_repositories();
        if compacted.is_empty() || self.node.get_blocks().is_none() {
            return false;
        }
        let mut remotes = self.list_remotes();
        remotes.retain(|(_, status)| {
            status.state == ConnectionState::Connected && !status.is_over_budget
        });
        let links = Vec::from_iter(remotes.iter().filter_map(|(_, status)| status.link.clone()));
        let device = self.device.clone();
        // A store that cannot be read fails the transfers, which report it.
        let count_roots = move || {
            let (store, mut root_count) = (device.get_block_store().ok()?, 0);
            for (plan, status) in &remotes {
                for id in &compacted {
                    if status.has_synced(id) && !plan.operations_only.contains(id) {
                        let (roots, _) = store
                            .list_unacknowledged(&plan.url.pin, id, 0, usize::MAX)
                            .ok()?;
                        root_count += roots.iter().filter(|root| root.tree_bytes == 0).count();
                    }
                }
            }
            Some(root_count)
        };
        let root_count = self.node.run_job(count_roots).await.unwrap_or(0);
        let previous_count = std::mem::replace(
            &mut self.outstanding_work.lock().refill_root_count,
            root_count,
        );
        if root_count == 0 || root_count == previous_count {
            return false;
        }
        self.workers.drop_rebuilt_blocks();
        self.workers.wait_until_idle(|| false).await;
        links.iter().for_each(|link| link.restart_offers());
        true
    }

    /// Returns the plan and the status of each configured remote.
    fn list_remotes(&self) -> Vec<(RemotePlan, ConnectionStatus)> {
        let get_state = |remote: &Remote| (remote.get_plan().clone(), remote.get_status().clone());
        let mut remotes = self.remotes.map_remotes(get_state);
        remotes.retain(|(plan, _)| !plan.is_member_only);
        remotes
    }

    async fn list_problems(&self) -> Problems {
        let (device, remotes) = (self.device.clone(), self.list_remotes());
        let mut local_problems = Problems::from_iter(self.workers.list_problems());
        let fetching = self.workers.list_fetching_bare_repositories();
        let mut unheld_content = take(&mut self.outstanding_work.lock().unheld_content);
        let examine_repositories = move || {
            let (mut problems, mut damaged_roots) = (Problems::new(), BTreeMap::new());
            let configs = device.get_registry().load()?;
            for (&id, config) in configs.iter() {
                let repository = Repository::new(device.clone(), id);
                // A bare repository awaits no content unless a remote may supply it.
                let needs_content = config.working_directory.is_some()
                    || remotes.iter().any(|(plan, _)| {
                        plan.repositories.contains(&id) && !plan.operations_only.contains(&id)
                    });
                if !needs_content {
                    local_problems.remove(&(id, ProblemKind::WaitingForSpace));
                }
                if config.defers_content {
                    local_problems.remove(&(id, ProblemKind::WaitingForContent));
                }
                let mut list_kinds = || -> Result<_> {
                    let roots = device.get_block_store()?.list_damaged_roots(&id)?;
                    let has_damage = !roots.is_empty();
                    damaged_roots.extend(has_damage.then_some((id, roots)));
                    let mut unheld = unheld_content.remove(&id).filter(|_| !has_damage);
                    let mut kinds =
                        repository.list_remote_problems(&remotes, has_damage, &mut unheld)?;
                    unheld_content.extend(unheld.map(|unheld| (id, unheld)));
                    if needs_content && fetching.contains(&id) && repository.awaits_content()? {
                        kinds.push(ProblemKind::WaitingForContent);
                    }
                    Ok(kinds)
                };
                let kinds = list_kinds().unwrap_or_else(|_| vec![ProblemKind::Failed]);
                problems.extend(kinds.into_iter().map(|kind| (id, kind)));
            }
            problems.extend(
                local_problems
                    .into_iter()
                    .filter(|(id, _)| configs.contains_key(id)),
            );
            Ok::<_, Error>((problems, damaged_roots, unheld_content))
        };
        let Ok((problems, damaged_roots, unheld_content)) =
            self.node.run_job(examine_repositories).await
        else {
            let ids = self.workers.list_repositories().into_iter();
            return Problems::from_iter(ids.map(|id| (id, ProblemKind::Failed)));
        };
        self.outstanding_work.lock().unheld_content = unheld_content;
        let known_roots = std::mem::replace(
            &mut self.outstanding_work.lock().damaged_roots,
            damaged_roots.clone(),
        );
        for (id, roots) in damaged_roots {
            if known_roots.get(&id) != Some(&roots) {
                self.observer.handle_damage(id);
            }
        }
        problems
    }

    /// Returns whether a remote that may still connect would transfer content that no connected relay does.
    pub(super) async fn has_content_for_absent_remote(&self) -> bool {
        let (device, absent) = (
            self.device.clone(),
            self.remotes.list_absent_content_remotes(),
        );
        let has_content = move || {
            (absent.iter()).any(|(remote, id)| has_content_to_transfer(&device, id, remote))
        };
        self.node.run_job(has_content).await
    }

    /// Has the content that another process has stored checked out and offered.
    pub(super) fn resume_waiting_repositories(&self) {
        for id in self.workers.list_waiting_repositories() {
            let request = Request {
                has_content: true,
                ..Request::default()
            };
            self.workers.submit(id, request);
            self.node.get_blocks().inspect(|blocks| blocks.refresh(id));
        }
    }
}

impl Repository {
    /// Returns the number of files that this device has and no relay holds, although `relay` has taken all offers.
    pub(super) fn count_unsent_files(&self, relay: &PeerKey) -> Result<u64> {
        if self.has_answered_all_roots(relay)? {
            return Ok(0);
        }
        let status = self.get_holding_status()?;
        // The operations of a concurrent commit, and so its files, were no part of the sync.
        if status.operations_not_held > 0 {
            return Ok(0);
        }
        let kinds = [ProblemKind::NotHeld, ProblemKind::CarriedNotHeld].into_iter();
        let problems = kinds.filter_map(|kind| status.find_problem(kind));
        Ok(problems.map(|problem| problem.file_count).sum())
    }

    /// Has the current files that `remote` has declined offered again, since it may have gained their
    /// operations or selected them since. Returns whether there were any.
    pub(super) fn forget_declines(&self, remote: &PeerKey) -> Result<bool> {
        let (id, store) = (self.get_id(), self.get_device().get_block_store()?);
        let mut roots = store.list_declined_roots(&id, remote)?;
        // A courier cannot tell which versions are current.
        if !roots.is_empty() && !self.local.is_carried()? {
            let (tree, mut current) = (self.get_tree()?, BTreeSet::new());
            let concurrent = tree.list_concurrent_versions()?.into_iter().flatten();
            for entry in tree.iter_block_files()?.chain(concurrent.map(Ok)) {
                current.extend(entry?.content.get_root());
            }
            roots.retain(|root| current.contains(root));
        }
        store.forget_declines(&id, remote, &roots)?;
        Ok(!roots.is_empty())
    }

    /// Returns why `remotes` leave work of this repository. The current files are examined, as
    /// for the status, only if `has_damage` or no relay has answered for every root.
    fn list_remote_problems(
        &self,
        remotes: &[(RemotePlan, ConnectionStatus)],
        has_damage: bool,
        unheld: &mut Option<UnheldContent>,
    ) -> Result<Vec<ProblemKind>> {
        let (id, mut kinds, mut relays) = (self.get_id(), Vec::new(), Vec::new());
        let mut is_over_budget = false;
        for (plan, status) in remotes {
            if !plan.repositories.contains(&id) || status.kind == Some(PartyKind::Device) {
                continue;
            }
            is_over_budget |= status.is_over_budget || status.get_block_report().awaits_budget;
            match (status.state, status.has_synced(&id)) {
                (ConnectionState::Connected, true) => relays.push(plan.url.pin),
                (ConnectionState::Connected, false) => kinds.push(ProblemKind::RemoteRefused),
                _ => kinds.push(ProblemKind::CannotConnect),
            }
        }
        if !relays.is_empty() {
            kinds.clear();
        } else if !kinds.is_empty() {
            return Ok(kinds);
        } else {
            // It is paused, or has no relay.
            let state = self.get_state()?;
            for remote in self.local.list_known_remotes(&state)? {
                let held = std::slice::from_ref(&remote.held);
                if remote.is_relay
                    && Coverage::count_uncovered(held, self.get_history()?, &state)? == 0
                {
                    relays.push(remote.key);
                }
            }
            if relays.is_empty() {
                let status = Status::new(id, self.get_config()?);
                let kinds = status.get_problems().iter().map(|problem| problem.kind);
                return Ok(Vec::from_iter(kinds.chain([ProblemKind::NotHeld])));
            }
        }
        for relay in relays.iter().filter(|_| !has_damage) {
            if self.has_answered_all_roots(relay)? {
                return Ok(kinds);
            }
        }
        kinds.extend(self.list_holding_problems(unheld)?);
        if !kinds.iter().any(|kind| UNHELD_KINDS.contains(kind)) {
            return Ok(Vec::new());
        }
        kinds.extend(is_over_budget.then_some(ProblemKind::OverBudget));
        Ok(kinds)
    }

    /// Returns the problems of the holding status, from `unheld` if that still applies, and updates `unheld`.
    fn list_holding_problems(
        &self,
        unheld: &mut Option<UnheldContent>,
    ) -> Result<Vec<ProblemKind>> {
        let remotes = self.local.list_known_remotes(&*self.get_state()?)?;
        let relays = Vec::from_iter(
            remotes
                .iter()
                .filter_map(|remote| remote.is_relay.then_some(remote.key)),
        );
        let block_count =
            (self.get_device().get_block_store()?).count_not_held(&self.get_id(), &relays)?;
        let refusals = Vec::from_iter(remotes.iter().map(|remote| {
            let contact = self.get_contact(&remote.key);
            (
                remote.key,
                remote.is_over_quota || contact.is_content_over_quota,
                contact.failure,
            )
        }));
        unheld.take_if(|unheld| {
            unheld.refusals != refusals
                || unheld.block_count != block_count
                || unheld.examination_time.elapsed() >= MAX_RETRY_DELAY
        });
        if let Some(unheld) = unheld {
            return Ok(unheld.kinds.clone());
        }
        let status = self.get_holding_status()?;
        let kinds = Vec::from_iter(status.get_problems().iter().map(|problem| problem.kind));
        // The problems of unheld operations end with the next push.
        *unheld = (block_count > 0 && status.operations_not_held == 0).then(|| UnheldContent {
            block_count,
            refusals,
            kinds: kinds.clone(),
            examination_time: Instant::now(),
        });
        Ok(kinds)
    }

    fn has_answered_all_roots(&self, remote: &PeerKey) -> Result<bool> {
        let store = self.get_device().get_block_store()?;
        let page = store.list_unacknowledged(remote, &self.get_id(), 0, 1);
        Ok(page.is_ok_and(|(roots, _)| roots.is_empty()))
    }

    /// Returns whether a bare repository that has wants lacks a selected file, and not only an earlier version.
    fn awaits_content(&self) -> Result<bool> {
        Ok(self.local.is_carried()?
            || !(self.find_pending_files(&self.get_tree()?, None)?.waiting).is_empty())
    }
}

/// Returns whether repository `id` wants content, or has content that neither `remote` nor any relay holds.
/// A store that cannot be read counts as such content.
pub(super) fn has_content_to_transfer(
    device: &Device,
    id: &RepositoryId,
    remote: &PeerKey,
) -> bool {
    let repository = Repository::new(device.clone(), *id);
    let examine_content = || -> Result<bool> {
        let wants = device.get_block_store()?.list_wants(id, None, 1);
        if !wants.is_ok_and(|wants| wants.is_empty()) {
            return Ok(true);
        }
        // The answers of an unchecked relay are kept, and count only after the next sync with it.
        let is_unchecked =
            (repository.get_config()?.unchecked_relays).contains(&remote.to_string());
        if !is_unchecked && repository.has_answered_all_roots(remote)? {
            return Ok(false);
        }
        let status = repository.get_holding_status()?;
        let mut problems = (UNHELD_KINDS.iter()).filter_map(|kind| status.find_problem(*kind));
        Ok(status.blocks_not_held > 0 || problems.any(|problem| problem.file_count > 0))
    };
    examine_content().unwrap_or(true)
}

/// Calls [`Repository::forget_declines`] for the repositories whose content `plan` transfers.
pub(super) fn forget_plan_declines(device: &Device, plan: &RemotePlan) {
    for id in plan.repositories.difference(&plan.operations_only) {
        // A store that cannot be read fails the sync, which reports it.
        drop(Repository::new(device.clone(), *id).forget_declines(&plan.url.pin));
    }
}

/// Returns the problem of the status that a failed commit, update or checkout is.
pub(super) fn classify_error(error: &Error) -> ProblemKind {
    match error {
        Error::Workdir(error) => classify_workdir_error(error),
        Error::Model(ModelError::Revoked { .. }) => ProblemKind::Removed,
        Error::Model(ModelError::InsufficientRole { .. }) => ProblemKind::ReadOnly,
        _ => ProblemKind::Failed,
    }
}

pub(super) fn classify_workdir_error(error: &WorkdirError) -> ProblemKind {
    match error {
        WorkdirError::MissingMarker { .. } | WorkdirError::WrongRepository { .. } => {
            ProblemKind::WorkingDirectoryMissing
        }
        WorkdirError::MassDeletion { .. } => ProblemKind::MassDeletion,
        WorkdirError::DiskFull { .. } => ProblemKind::WaitingForSpace,
        WorkdirError::NotCommitted { first, .. }
            if matches!(first.reason, SkipReason::Unreadable(_)) =>
        {
            ProblemKind::Unreadable
        }
        _ => ProblemKind::Failed,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_is_reported_once_when_none_of_its_connections_lasts() {
        let (mut work, start_time) = (OutstandingWork::default(), Instant::now());
        let get_time = |count| start_time + STALL_TIMEOUT * count;
        let connections = BTreeSet::from([(PeerKey([1; 32]), 1)]);
        assert!(!work.take_interruption(BTreeSet::new(), get_time(1)));
        work.record_connection(get_time(1));
        assert!(!work.take_interruption(connections.clone(), get_time(2)));
        assert!(!work.take_interruption(connections, get_time(3)));
        assert!(!work.take_interruption(BTreeSet::new(), get_time(3)));
        assert!(work.take_interruption(BTreeSet::new(), get_time(4)));
        work.record_connection(get_time(4));
        assert!(!work.take_interruption(BTreeSet::new(), get_time(5)));
    }

    #[test]
    fn a_lasting_problem_is_reported_once_per_sync_and_its_end_completes_the_sync() {
        let (mut work, start_time) = (OutstandingWork::default(), Instant::now());
        let (id, kind) = (RepositoryId([1; 32]), ProblemKind::NotHeld);
        let problems = Problems::from([(id, kind)]);
        let (stall_time, stalled) = (start_time + STALL_TIMEOUT, [LiveEvent::Stalled(id, kind)]);
        assert_eq!(work.update_problems(Problems::new(), false, start_time), []);
        work.record_sync();
        assert_eq!(
            work.update_problems(problems.clone(), false, start_time),
            []
        );
        assert_eq!(work.get_retry_delay(start_time), Some(MIN_RETRY_DELAY));
        assert_eq!(work.update_problems(problems.clone(), true, stall_time), []);
        assert_eq!(
            work.update_problems(problems.clone(), false, stall_time),
            stalled
        );
        assert_eq!(
            work.update_problems(problems.clone(), false, stall_time),
            []
        );
        work.record_sync();
        assert_eq!(work.update_problems(problems, false, stall_time), stalled);
        let events = work.update_problems(Problems::new(), false, stall_time);
        assert_eq!(events, [LiveEvent::Complete]);
        assert_eq!(work.get_retry_delay(stall_time), None);
        assert_eq!(work.update_problems(Problems::new(), false, stall_time), []);
    }
}
