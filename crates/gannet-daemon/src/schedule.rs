//! When each working directory is committed next, and what its last pass found. Events from any thread are merged here, so nothing queues up.

use std::{
    collections::{BTreeMap, HashMap},
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use gannet::{
    RepositoryId, STATE_DIRECTORY_NAME, format_causes,
    network::{CommitRequest, LiveEvent, PassReport, SyncObserver},
    workdir::{
        self, CheckoutReport, CommitReport, IGNORE_FILE_NAME, LOCAL_IGNORE_FILE_NAME,
        split_side_file_path,
    },
};
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use super::{
    debounce::{ChangeKind, Debouncer, REMOVAL_DELAY, Scope},
    watcher::WatchEvent,
};

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

/// The repositories of each working directory. Drives that share a mount point, and a directory that
/// was deleted and used again, have several, of which the marker names one.
pub(super) type Roots = HashMap<PathBuf, Vec<RepositoryId>>;

pub(super) struct Schedule {
    state: Mutex<State>,
    has_changed: Condvar,
    on_event: Option<fn(LiveEvent)>,
    /// Counts the events that may change a verdict. An open page waits for it to grow.
    change_count: watch::Sender<u64>,
}

/// What the status page shows of a repository's local work.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Activity {
    pub finished_job_count: u64,
    pub held_deletion_count: usize,
    pub has_uncommitted_changes: bool,
    pub problems: Vec<String>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<RepositoryId, Entry>,
    roots: Roots,
    /// Whether the first scans are scheduled.
    has_started: bool,
    is_stopping: bool,
    has_home_changed: bool,
    /// When the latest attempt to connect started, and the latest one that a remote answered.
    attempt_time: Option<SystemTime>,
    connection_time: Option<SystemTime>,
}

#[derive(Default)]
struct Entry {
    debouncer: Debouncer,
    finished_job_count: u64,
    held_deletion_count: usize,
    is_committing: bool,
    /// Whether a commit was made since the last complete sync.
    has_backlog: bool,
    /// Whether a watch failed, so that events may be missing.
    needs_new_watch: bool,
    /// What the last commit left out and no event will report again.
    uncommitted: Option<Scope>,
    /// The databases that the last commit left out. Each commit examines them, so that it reports them while they last.
    skipped_databases: Vec<PathBuf>,
    /// The changes of possible side files, which count only if the file beside them turns out to be no database.
    side_file_changes: HashMap<String, ChangeKind>,
    /// Whether the checkout was blocked by something that may end without an event.
    is_blocked: bool,
    retry_time: Option<Instant>,
    retry_delay: Duration,
    /// The latest failure of the commit, the membership's maintenance, the tree's update and the checkout.
    problems: [Option<Failure>; 4],
}

#[derive(Clone, PartialEq)]
struct Failure {
    log_message: String,
    page_message: String,
}

impl Schedule {
    pub fn new(on_event: Option<fn(LiveEvent)>) -> Self {
        Self {
            state: Mutex::default(),
            has_changed: Condvar::new(),
            on_event,
            change_count: watch::Sender::new(0),
        }
    }

    /// Returns when the latest connection to a remote started.
    pub fn get_connection_time(&self) -> Option<SystemTime> {
        self.state.lock().connection_time
    }

    /// Makes the first scans due at once.
    pub fn start(&self) {
        self.update(|state| {
            state.has_started = true;
            state
                .entries
                .values_mut()
                .for_each(|entry| entry.debouncer.expedite());
        });
    }

    /// Replaces the set of repositories that have a working directory.
    pub fn set_roots(&self, roots: Roots) {
        self.update(|state| {
            let take_entry =
                |id: &RepositoryId| (*id, state.entries.remove(id).unwrap_or_default());
            state.entries = roots.values().flatten().map(take_entry).collect();
            state.roots = roots;
        });
    }

    pub fn record_event(&self, event: WatchEvent, home: &Path) {
        let now = Instant::now();
        let state = &mut *self.state.lock();
        let is_side_file = matches!(event, WatchEvent::SideFileChanged(..));
        match event {
            WatchEvent::Changed(path, kind) | WatchEvent::SideFileChanged(path, kind) => {
                let Some((entries, root, path)) = state.find_entries(&path) else {
                    return;
                };
                let is_in_home = home
                    .strip_prefix(root)
                    .is_ok_and(|home| path.starts_with(home));
                if is_in_home || path.starts_with(STATE_DIRECTORY_NAME) {
                    return;
                }
                if is_side_file {
                    let change =
                        gannet_platform::format_relative_path(path).map(|path| (path, kind));
                    return entries
                        .for_each(|entry| entry.side_file_changes.extend(change.clone()));
                }
                for entry in entries {
                    if entry.debouncer.is_empty() {
                        self.announce_change();
                    }
                    if path == Path::new("") {
                        // A new directory of the same name may even have the same inode number.
                        entry.needs_new_watch = true;
                    } else if path.ends_with(IGNORE_FILE_NAME)
                        || path.ends_with(LOCAL_IGNORE_FILE_NAME)
                        || path.to_str().is_none()
                    {
                        entry.debouncer.record_change(
                            path.parent().unwrap_or(path).to_owned(),
                            kind,
                            now,
                        );
                    } else {
                        entry.debouncer.record_change(path.to_owned(), kind, now);
                    }
                }
            }
            WatchEvent::Unmounted(path) => {
                if let Some((entries, ..)) = state.find_entries(&path) {
                    entries.for_each(|entry| entry.needs_new_watch = true);
                }
            }
            // Directories that were created meanwhile have no watch.
            WatchEvent::Overflow => state.entries.values_mut().for_each(|entry| {
                entry.needs_new_watch = true;
                entry.debouncer.request_full_scan(now);
            }),
        }
        self.has_changed.notify_all();
    }

    /// Takes the changes of the possible side files beside which no change waits for a commit.
    pub fn take_side_file_changes(&self, id: &RepositoryId) -> Vec<(String, ChangeKind)> {
        let mut state = self.state.lock();
        let Some(entry) = state
            .entries
            .get_mut(id)
            .filter(|entry| !entry.is_committing)
        else {
            return Vec::new();
        };
        let changes = entry.side_file_changes.extract_if(|path, _| {
            split_side_file_path(path)
                .is_none_or(|(database, _)| !entry.debouncer.is_pending(database.as_ref()))
        });
        changes.collect()
    }

    /// Records a change of `path`, which is relative to the working directory of `id`.
    pub fn record_change(&self, id: &RepositoryId, path: PathBuf, kind: ChangeKind) {
        self.update_entry(id, |entry| {
            entry.debouncer.record_change(path, kind, Instant::now())
        });
        self.announce_change();
    }

    pub fn record_home_change(&self) {
        self.update(|state| state.has_home_changed = true);
    }

    /// Returns whether the settings or the sync request may have changed since the last call.
    pub fn take_home_change(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_home_changed)
    }

    pub fn request_full_scan(&self, id: &RepositoryId) {
        self.update_entry(id, |entry| {
            entry.debouncer.request_full_scan(Instant::now())
        });
    }

    pub fn request_full_scans(&self) {
        self.update(|state| {
            state
                .entries
                .values_mut()
                .for_each(|entry| entry.debouncer.request_full_scan(Instant::now()))
        });
    }

    /// Returns whether the repository's watch failed since the last call.
    pub fn take_watch_failure(&self, id: &RepositoryId) -> bool {
        self.state
            .lock()
            .entries
            .get_mut(id)
            .is_some_and(|entry| std::mem::take(&mut entry.needs_new_watch))
    }

    /// Waits for due passes, until `deadline` at most. Returns `None` once the daemon is stopping.
    pub fn wait_for_passes(
        &self,
        deadline: Instant,
    ) -> Option<Vec<(RepositoryId, Option<CommitRequest>)>> {
        let mut state = self.state.lock();
        while !state.is_stopping {
            let now = Instant::now();
            let entries = state.entries.iter_mut();
            let passes = Vec::from_iter(
                entries.filter_map(|(id, entry)| Some((*id, entry.take_pass(now)?))),
            );
            if !passes.is_empty() || now >= deadline || state.has_home_changed {
                return Some(passes);
            }
            let deadlines = state.entries.values().filter_map(Entry::get_deadline);
            let wakeup = deadlines.fold(deadline, Instant::min);
            if !self.has_changed.wait_until(&mut state, wakeup).timed_out() {
                // The caller pauses between calls, so a burst of events costs few iterations.
                return Some(Vec::new());
            }
        }
        None
    }

    pub fn get_activity(&self, id: &RepositoryId) -> Activity {
        let state = self.state.lock();
        state
            .entries
            .get(id)
            .map_or_else(Activity::default, |entry| {
                let mut problems = Vec::from_iter(
                    entry
                        .problems
                        .iter()
                        .flatten()
                        .map(|failure| failure.page_message.clone()),
                );
                problems.dedup();
                Activity {
                    finished_job_count: entry.finished_job_count,
                    held_deletion_count: entry.held_deletion_count,
                    has_uncommitted_changes: entry.uncommitted.is_some()
                        || entry.is_committing
                        || !entry.debouncer.is_empty(),
                    problems,
                }
            })
    }

    pub fn subscribe_to_changes(&self) -> watch::Receiver<u64> {
        self.change_count.subscribe()
    }

    pub fn stop(&self) {
        self.update(|state| state.is_stopping = true);
    }

    pub fn announce_change(&self) {
        self.change_count.send_modify(|count| *count += 1);
    }

    fn update_entry(&self, id: &RepositoryId, change: impl FnOnce(&mut Entry)) {
        self.update(|state| state.entries.get_mut(id).map_or((), change));
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.has_changed.notify_all();
    }
}

impl SyncObserver for Schedule {
    fn handle_event(&self, event: LiveEvent) {
        if event == LiveEvent::LinkDetected {
            self.update(|state| {
                state.attempt_time = Some(SystemTime::now());
                for entry in state.entries.values_mut() {
                    entry.debouncer.expedite();
                    // The connection may be short, so what has failed is tried again now.
                    entry.retry_time = entry.retry_time.map(|_| Instant::now());
                }
            });
        }
        if event == LiveEvent::FirstAnswer {
            let state = &mut *self.state.lock();
            state.connection_time = state.attempt_time;
        }
        if !matches!(event, LiveEvent::TimeMeasured(_)) {
            self.announce_change();
        }
        self.on_event.inspect(|on_event| on_event(event));
    }

    fn measures_time(&self) -> bool {
        self.on_event.is_some()
    }

    fn handle_pass(&self, repository: RepositoryId, pass: PassReport) {
        let mut state = self.state.lock();
        let Some(entry) = state.entries.get_mut(&repository) else {
            if let Some(Err(error)) = pass.update {
                tracing::warn!(%repository, %error, "cannot update the tree");
            }
            return;
        };
        let deadline = entry.get_deadline();
        entry.finish_pass(repository, pass);
        self.announce_change();
        if entry.get_deadline() != deadline {
            self.has_changed.notify_all();
        }
    }

    /// It is asked when the link has nothing left to send, which ends any backlog.
    fn has_due_changes(&self) -> bool {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let mut has_due_changes = !state.has_started;
        for entry in state.entries.values_mut() {
            if std::mem::take(&mut entry.has_backlog) {
                entry.debouncer.end_backlog();
                self.has_changed.notify_all();
            }
            has_due_changes |= entry.is_committing || entry.debouncer.is_behind(now);
        }
        has_due_changes
    }

    fn list_deferred_repositories(&self) -> Vec<RepositoryId> {
        let state = self.state.lock();
        let is_deferred =
            |entry: &Entry| entry.is_committing || entry.debouncer.has_deferred_changes();
        let entries = state.entries.iter();
        Vec::from_iter(entries.filter_map(|(id, entry)| is_deferred(entry).then_some(*id)))
    }

    fn handle_damage(&self, repository: RepositoryId) {
        self.request_full_scan(&repository);
    }
}

impl Failure {
    fn new(error: &gannet::Error) -> Self {
        let hint = match error {
            gannet::Error::Workdir(gannet::workdir::WorkdirError::MassDeletion { .. }) => {
                "; `gannet status` lists them, and `gannet commit --allow-mass-deletion` confirms them"
            }
            error if error.is_damage() => "; run `gannet verify --repair`",
            _ => "",
        };
        Self {
            log_message: format_causes(error) + hint,
            page_message: crate::page::describe_error(error),
        }
    }
}

impl State {
    /// Returns the entries of the innermost working directory that contains `path`, its root, and the path relative to it.
    fn find_entries<'a>(
        &mut self,
        path: &'a Path,
    ) -> Option<(impl Iterator<Item = &mut Entry>, &Path, &'a Path)> {
        let (root, ids) = path
            .ancestors()
            .find_map(|ancestor| self.roots.get_key_value(ancestor))?;
        let range = (self.entries).range_mut(*ids.iter().min()?..=*ids.iter().max()?);
        let entries = range.filter_map(|(id, entry)| ids.contains(id).then_some(entry));
        Some((entries, root, path.strip_prefix(root).ok()?))
    }
}

impl Entry {
    fn get_deadline(&self) -> Option<Instant> {
        let deadlines = [self.debouncer.get_deadline(), self.retry_time];
        deadlines
            .into_iter()
            .flatten()
            .min()
            .filter(|_| !self.is_committing)
    }

    /// Returns what to commit if a pass is due, which may be nothing.
    fn take_pass(&mut self, now: Instant) -> Option<Option<CommitRequest>> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        self.retry_time.take_if(|time| *time <= now);
        let due = self.debouncer.take_due(now);
        let is_retry = due.is_none();
        let paths = match (due, self.uncommitted.clone()) {
            (None, None) => return Some(None),
            (Some(Scope::Paths(due)), Some(Scope::Paths(failed))) => Some([due, failed].concat()),
            (Some(Scope::Paths(paths)), None) | (None, Some(Scope::Paths(paths))) => Some(paths),
            _ => None,
        };
        let paths = paths.map(|paths| [paths, self.skipped_databases.clone()].concat());
        self.is_committing = true;
        self.debouncer.start_commit(self.has_backlog);
        Some(Some(CommitRequest {
            // The debouncer has already waited for the deletions among changed paths.
            deletion_rescan_delay: paths.is_none().then_some(REMOVAL_DELAY),
            // With a scope, the commit counts recent deletions toward a mass deletion.
            scope: Some(paths.as_ref().map_or_else(workdir::Scope::all, |paths| {
                let paths = Vec::from_iter(
                    paths
                        .iter()
                        .filter_map(|path| gannet_platform::format_relative_path(path)),
                );
                workdir::Scope::from_paths(paths.iter().map(String::as_str))
            })),
            refreshes_content: paths.is_none() && !is_retry && self.uncommitted.is_none(),
            allow_mass_deletion: false,
        }))
    }

    fn finish_pass(&mut self, repository: RepositoryId, pass: PassReport) {
        let (now, previous) = (Instant::now(), self.problems.clone());
        let repository = format!("{repository:.12}");
        if let Some(commit_end) = pass.commit_end {
            (self.is_committing, self.uncommitted, self.problems[0]) = (false, None, None);
            self.debouncer.finish_commit(commit_end);
        }
        if let Some(commit) = pass.commit {
            self.uncommitted = Some(Scope::Everything);
            let result = commit.and_then(|commit| self.finish_commit(&repository, &commit, now));
            self.problems[0] = result.err().map(|error| Failure::new(&error));
        }
        self.problems[1] = pass.maintenance_error.map(|error| Failure::new(&error));
        if let Some(update) = pass.update {
            self.problems[2] = update.err().map(|error| Failure::new(&error));
        }
        if let Some(checkout) = pass.checkout {
            let result = checkout.and_then(|checkout| self.finish_checkout(&repository, &checkout));
            self.problems[3] = result.err().map(|error| Failure::new(&error));
        }
        for (index, problem) in self.problems.iter().enumerate() {
            if let Some(failure) = problem.as_ref().filter(|_| {
                !previous.contains(problem) && !self.problems[..index].contains(problem)
            }) {
                tracing::warn!(repository, "{}", failure.log_message);
            }
        }
        if !self.is_blocked && self.problems.iter().all(Option::is_none) {
            (self.retry_time, self.retry_delay) = (None, Duration::ZERO);
        } else if self.retry_time.is_none() {
            self.retry_delay = (2 * self.retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            self.retry_time = Some(now + self.retry_delay);
        }
        self.finished_job_count += 1;
    }

    fn finish_commit(
        &mut self,
        repository: &str,
        commit: &CommitReport,
        now: Instant,
    ) -> gannet::Result<()> {
        if !commit.operation_ids.is_empty() {
            let (written, deleted) = (commit.written_count, commit.deleted_count);
            tracing::info!(repository, written, deleted, "committed");
            self.has_backlog = true;
        }
        for path in commit.list_deferred() {
            self.debouncer.record_deferral(path.into(), now);
        }
        for path in &commit.committing_databases {
            (self.debouncer).record_change(path.into(), ChangeKind::InProgress, now);
        }
        self.skipped_databases = Vec::from_iter(commit.list_skipped_databases().map(PathBuf::from));
        self.held_deletion_count = commit.held_deletion_count;
        if commit.held_deletion_count == 0 {
            let failed = commit
                .skipped
                .iter()
                .filter(|skipped| skipped.reason.is_error());
            let paths = Vec::from_iter(failed.map(|skipped| PathBuf::from(&skipped.path)));
            self.uncommitted = (!paths.is_empty()).then_some(Scope::Paths(paths));
        }
        Ok(commit.check()?)
    }

    fn finish_checkout(
        &mut self,
        repository: &str,
        checkout: &CheckoutReport,
    ) -> gannet::Result<()> {
        let (written, removed) = (checkout.written_count, checkout.removed_count);
        if written + removed > 0 {
            tracing::info!(repository, written, removed, "updated files");
        }
        self.is_blocked = !checkout.blocked.is_empty();
        Ok(checkout.check()?)
    }
}
