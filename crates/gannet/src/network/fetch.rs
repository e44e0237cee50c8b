//! Fetches chosen files ahead of all others, and asks their authors for those that no remote holds.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    slice,
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use gannet_core::{
    BlockId, may_have_preview,
    transfer::{BlockStorage, RootState},
};
use gannet_model::content_tags::TagList;

use super::{
    ContentScope, EventCallback, NetworkError, SyncOptions, SyncProblem, SyncReport, sync,
};
use crate::{FileEntry, FileSet, Preview, Repository, Result, TreePath, workdir::Workdir};

/// How often the store is read while a daemon fetches the files.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time without a new block after which the files are no longer left to a daemon.
const DAEMON_TIMEOUT: Duration = Duration::from_secs(300);

/// What [`Repository::fetch_files`] fetches.
#[derive(Clone, Default)]
pub struct FetchOptions<'a> {
    /// Gitignore patterns, relative to the repository's root. Each must match a file.
    pub patterns: Vec<String>,
    /// Leaves out the files that were last modified before this Unix time.
    pub since: Option<i64>,
    /// The longest time on the network.
    pub timeout: Option<Duration>,
    /// Present if a daemon syncs the repository. It is called to wake the daemon, and the transfer is then left to
    /// it, so that no byte crosses the link twice.
    pub wake_daemon: Option<&'a dyn Fn() -> Result<()>>,
}

/// The result of [`Repository::fetch_files`].
#[derive(Debug, Default)]
pub struct FetchReport {
    /// The matching files whose content is here.
    pub present: Vec<TreePath>,
    /// Those that no remote holds. A request for each is in the history, and a later sync fetches them first.
    pub requested: Vec<TreePath>,
    /// Those that have not arrived for another reason. A later sync fetches them first.
    pub pending: Vec<TreePath>,
    /// What went wrong with a remote or with this device's storage.
    pub problems: Vec<SyncProblem>,
}

impl Repository {
    /// Fetches the files that `options` names, checks them out, and transfers no other content.
    pub fn fetch_files(
        &self,
        options: &FetchOptions,
        on_event: EventCallback,
    ) -> Result<FetchReport> {
        let (start_time, files) = (Instant::now(), self.manage_files());
        let get_timeout =
            || (options.timeout).map(|timeout| timeout.saturating_sub(start_time.elapsed()));
        let run_sync = |scope| self.sync_scope(scope, get_timeout(), on_event);
        let mut report = FetchReport::default();
        if options.wake_daemon.is_none() {
            report.problems = run_sync(None)?;
        }
        let entries = self.list_fetched_versions(options)?;
        let mut absent = self.select_absent_versions(entries.clone())?;
        files.demand_files(&Vec::from_iter(
            entries.iter().map(|entry| entry.path.clone()),
        ))?;
        let is_reachable = |problems: &[SyncProblem]| !problems.iter().any(is_unanswered);
        let create_scope =
            |entries: &[FileEntry]| Arc::new(list_roots(entries).collect::<HashSet<_>>());
        if !absent.is_empty() && is_reachable(&report.problems) {
            report.problems = run_sync(Some(match options.wake_daemon {
                Some(wake_daemon) => {
                    wake_daemon().map(|()| ContentScope::Query(create_scope(&absent)))?
                }
                None => ContentScope::Fetch(create_scope(&absent)),
            }))?;
            absent = self.select_absent_versions(absent)?;
        }
        let (available, unavailable) = self.split_by_holders(absent)?;
        // A remote that did not answer may hold them.
        if is_reachable(&report.problems) && !unavailable.is_empty() {
            if self.request_versions(&unavailable)? && options.wake_daemon.is_none() {
                report.problems.extend(run_sync(None)?);
            }
            report.requested = list_paths(&unavailable);
        }
        if options.wake_daemon.is_some() && report.problems.is_empty() {
            self.wait_for_daemon(available, || get_timeout() == Some(Duration::ZERO))?;
        }
        if let Some(workdir) = Workdir::open_configured(self)? {
            workdir.checkout(None)?.check()?;
        }
        files.forget_met_demands()?;
        let absent = list_paths(&self.select_absent_versions(entries.clone())?);
        (report.requested).retain(|path| absent.binary_search(path).is_ok());
        report.present = list_paths(&entries);
        (report.present).retain(|path| absent.binary_search(path).is_err());
        report.pending = absent;
        (report.pending).retain(|path| report.requested.binary_search(path).is_err());
        Ok(report)
    }

    /// Fetches the previews of the photographs that `options` names, and no other content. It requests nothing.
    pub fn fetch_previews(
        &self,
        options: &FetchOptions,
        on_event: EventCallback,
    ) -> Result<FetchReport> {
        let start_time = Instant::now();
        let mut report = FetchReport {
            problems: self.sync_scope(None, options.timeout, on_event)?,
            ..FetchReport::default()
        };
        let mut entries = self.list_fetched_versions(options)?;
        entries.retain(|entry| may_have_preview(&entry.path, entry.size));
        let roots = entries
            .iter()
            .filter_map(|entry| Some((entry.size, entry.content.get_root()?)));
        if !report.problems.iter().any(is_unanswered) {
            let timeout =
                (options.timeout).map(|timeout| timeout.saturating_sub(start_time.elapsed()));
            report.problems = self.sync_scope(
                Some(ContentScope::Previews(Arc::new(roots.collect()))),
                timeout,
                on_event,
            )?;
        }
        for entry in entries {
            match self.read_preview(&entry)? {
                Preview::Image(_) => report.present.push(entry.path),
                Preview::Pending => report.pending.push(entry.path),
                Preview::Absent => {}
            }
        }
        Ok(report)
    }

    /// Syncs the operations and the content of `scope`. It is an inquiry, so deferred content stays deferred.
    pub(crate) fn sync_scope(
        &self,
        scope: Option<ContentScope>,
        timeout: Option<Duration>,
        on_event: EventCallback,
    ) -> Result<Vec<SyncProblem>> {
        let options = SyncOptions {
            no_content: scope.is_none(),
            is_inquiry: true,
            content_scope: scope.unwrap_or_default(),
            timeout,
            ..SyncOptions::default()
        };
        sync(&self.device, slice::from_ref(self), &options, on_event).map(list_transfer_problems)
    }

    /// Writes a request for each of `entries` that has none, which makes its holders send it in class 1.
    /// Returns whether it wrote one.
    pub fn request_versions(&self, entries: &[FileEntry]) -> Result<bool> {
        let requests = self.manage_files().read_content_requests()?;
        let contents = entries.iter().map(|entry| &entry.content);
        let tags = BTreeSet::from_iter(
            (contents.filter(|content| !requests.contains(content)))
                .filter_map(|content| TagList::REQUESTS.compute_tag(content)),
        );
        if tags.is_empty() {
            return Ok(false);
        }
        self.lock()?.run_transaction(|transaction| {
            let mut bodies = TagList::REQUESTS.create_bodies(tags).into_iter();
            bodies.try_for_each(|body| Ok(_ = transaction.push_body(body)?))
        })?;
        Ok(true)
    }

    /// Returns the versions of the files that `options` names. A merged file has several.
    fn list_fetched_versions(&self, options: &FetchOptions) -> Result<Vec<FileEntry>> {
        let mut files = BTreeMap::new();
        for pattern in &options.patterns {
            let matching = self.manage_files().list_matching_files(pattern)?;
            if matching.is_empty() {
                let pattern = pattern.clone();
                return Err(NetworkError::NoMatch { pattern }.into());
            }
            files.extend(matching.into_iter().map(|file| (file.path.clone(), file)));
        }
        let is_recent = |file: &FileEntry| {
            options
                .since
                .is_none_or(|since| file.get_modification_time() >= since)
        };
        let sets = BTreeSet::from_iter(
            files
                .values()
                .filter(|file| is_recent(file))
                .filter_map(|file| FileSet::find(&file.path)),
        );
        let (tree, mut versions) = (self.get_tree()?, Vec::new());
        for file in files.values() {
            if is_recent(file) || FileSet::find(&file.path).is_some_and(|set| sets.contains(&set)) {
                versions.extend(tree.list_members(file.clone())?);
            }
        }
        Ok(versions)
    }

    fn select_absent_versions(&self, mut entries: Vec<FileEntry>) -> Result<Vec<FileEntry>> {
        let flags = (self.manage_files()).check_readable_files(&Vec::from_iter(&entries))?;
        let mut flags = flags.into_iter();
        entries.retain(|_| flags.next() == Some(false));
        Ok(entries)
    }

    /// Returns those of `entries` that a remote holds, and those that are wanted and that none holds.
    fn split_by_holders(
        &self,
        entries: Vec<FileEntry>,
    ) -> Result<(Vec<FileEntry>, Vec<FileEntry>)> {
        let (id, store) = (self.get_id(), self.device.get_block_store()?);
        let (wanted, mut groups) = (store.list_wanted_ids(&id)?, (Vec::new(), Vec::new()));
        for entry in entries {
            match entry
                .content
                .get_root()
                .filter(|root| wanted.contains(root))
            {
                Some(root) if store.list_holders(&id, &root)?.is_empty() => groups.1.push(entry),
                Some(_) => groups.0.push(entry),
                None => {}
            }
        }
        Ok(groups)
    }

    /// Waits until none of `entries` is wanted any more, the budget is used up, nothing arrives, or `is_timed_out`.
    fn wait_for_daemon(
        &self,
        entries: Vec<FileEntry>,
        is_timed_out: impl Fn() -> bool,
    ) -> Result<()> {
        let (id, store) = (self.get_id(), self.device.get_block_store()?);
        let mut roots = Vec::from_iter(list_roots(&entries));
        let (mut stored_bytes, mut arrival_time) = (0, Instant::now());
        while let Some(root) = roots.last() {
            if store.get_root_states(&id, &[*root]).ok() != Some(vec![RootState::Wanted]) {
                roots.pop();
                continue;
            }
            let bytes = store.get_repository_usage(&id)?.byte_count;
            if std::mem::replace(&mut stored_bytes, bytes) != bytes {
                arrival_time = Instant::now();
            }
            let is_over_budget = matches!(self.find_remaining_budget()?, Some((0, _)));
            if is_timed_out() || is_over_budget || arrival_time.elapsed() > DAEMON_TIMEOUT {
                break;
            }
            sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}

/// Returns the problems of `report`, without those of the content that a fetch leaves out.
fn list_transfer_problems(mut report: SyncReport) -> Vec<SyncProblem> {
    report.problems.retain(|problem| {
        !matches!(
            problem,
            SyncProblem::FilesPending { .. }
                | SyncProblem::FilesNotHeld { .. }
                | SyncProblem::FilesOnHold { .. }
        )
    });
    report.problems
}

/// Returns whether `problem` means that a remote was not asked for content.
fn is_unanswered(problem: &SyncProblem) -> bool {
    matches!(
        problem,
        SyncProblem::Connection { .. }
            | SyncProblem::Repository { .. }
            | SyncProblem::OverBudget { .. }
    )
}

fn list_roots(entries: &[FileEntry]) -> impl Iterator<Item = BlockId> {
    entries.iter().filter_map(|entry| entry.content.get_root())
}

/// Returns the distinct paths of `entries`, ascending.
fn list_paths(entries: &[FileEntry]) -> Vec<TreePath> {
    Vec::from_iter(BTreeSet::from_iter(
        entries.iter().map(|entry| entry.path.clone()),
    ))
}
