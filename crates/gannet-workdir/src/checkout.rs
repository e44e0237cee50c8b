//! Brings the working directory up to date with the tree.

use std::{
    collections::HashMap,
    io::{self, Write},
    iter::Peekable,
};

use gannet_content::{
    ContentError, MAX_PARALLEL_FILE_BYTES, get_thread_pool, read_from_local_copy,
};
use gannet_local::{FileEntry, RepositoryBlocks, TreeCursor};
use gannet_model::{BlockContent, Content, ContentRef, FileSet, TreePath};
use gannet_platform::{FileSystemSync, FlushRequest, MAX_SEPARATE_SYNCS, vfs::File};
use gannet_store::filesystem::DiskSpace;
use gannet_workdir_rules::EarlierBases;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{
    Locked, ProgressCallback, ProgressCounter, Workdir, WorkdirError,
    access_times::mark_unread,
    destination::{Inspector, OldFile},
    error::CheckoutError,
    file_sets::{fail_whole_sets, sort_keeping_sets},
    filesystem::{DirectoryCache, FileStat, set_mtime},
    ignore::is_local_ignore_name,
    install::{SlotState, Step},
    merge::{KeyCheckFailures, UncommittedKeyChecker, ViewDescriptions, ViewScope},
    plan::{Plan, Task},
    record::Record,
    staged_output::StagedOutput,
    state::{AbsentFile, StateUpdate, Variable},
};
use crate::{ManageFiles, Result};

/// The most files that share one set of fsyncs.
const MAX_BATCH_FILES: usize = 8192;
/// The content after which a batch ends, which bounds the space that old and new files take together.
const MAX_BATCH_BYTES: u64 = 256 << 20;
/// Fewer files are not worth waking the thread pool.
const MIN_PARALLEL_FILE_COUNT: usize = 8;
/// The space that a file is assumed to take beyond its size.
const FILE_OVERHEAD_BYTES: u64 = 4096;

/// What a checkout did. Call [`CheckoutReport::check`] to learn whether the user must act.
#[derive(Clone, Debug, Default)]
pub struct CheckoutReport {
    /// The number of files created or replaced.
    pub written_count: usize,
    /// The number of files removed.
    pub removed_count: usize,
    /// The number of selected files whose content is not all here yet. [`Workdir::list_waiting_files`] returns them.
    pub waiting_count: u64,
    /// Their total size.
    pub waiting_bytes: u64,
    /// The paths that something on this device keeps from being updated.
    pub blocked: Vec<BlockedFile>,
    /// The number of blocked paths that lack disk space.
    pub out_of_space_count: usize,
    /// Whether it committed a database again, because its update would change ids that another file has.
    pub has_committed: bool,
    root: std::path::PathBuf,
    /// The number of replaced or removed files whose blocks were stored first.
    preserved_count: usize,
    /// The files whose content proved incomplete while they were written.
    incomplete_files: Vec<(TreePath, Option<AbsentFile>)>,
    /// Those of `blocked` whose cause is an I/O error.
    pub(super) io_failures: Vec<BlockedFile>,
}

/// A path that a checkout left as it was. Each later checkout tries again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockedFile {
    /// The path.
    pub path: TreePath,
    /// The cause, for people.
    pub reason: String,
}

impl CheckoutReport {
    /// Fails if the disk is full.
    pub fn check(&self) -> Result<(), WorkdirError> {
        match self.out_of_space_count {
            0 => Ok(()),
            count => Err(WorkdirError::DiskFull {
                root: self.root.clone(),
                count,
            }),
        }
    }

    /// Fails if an I/O error prevented the update of a path for which `is_requested` is true.
    pub(super) fn check_io(&self, is_requested: impl Fn(&TreePath) -> bool) -> Result<()> {
        let mut failures = self.io_failures.iter();
        match failures.find(|file| is_requested(&file.path)) {
            None => Ok(()),
            Some(BlockedFile { path, reason }) => {
                let message = format!("{reason}; the next sync tries again");
                let convert_error = WorkdirError::from_io("update", path.as_str().as_ref());
                Err(convert_error(std::io::Error::other(message)))
            }
        }
    }

    fn add_error(&mut self, task: &Task, error: &CheckoutError) {
        let path = task.path.clone();
        if matches!(
            error,
            CheckoutError::Io(_) | CheckoutError::UncheckedKeys(_)
        ) {
            let (path, reason) = (path.clone(), error.to_string());
            self.io_failures.push(BlockedFile { path, reason });
        }
        self.out_of_space_count += usize::from(matches!(error, CheckoutError::DiskFull));
        match error {
            CheckoutError::MissingContent => {
                let file = AbsentFile::new_waiting(task.record.is_some(), task.get_size());
                self.incomplete_files.push((path, Some(file)));
            }
            _ => self.blocked.push(BlockedFile {
                path,
                reason: error.to_string(),
            }),
        }
    }
}

impl Workdir {
    /// Writes the tree's changes to the directory. A file appears only complete and verified, and
    /// one with an uncommitted edit is left alone.
    pub fn checkout(&self, progress: Option<ProgressCallback>) -> Result<CheckoutReport> {
        self.checkout_with(progress, true)
    }

    /// Like [`Self::checkout`]. Without `uses_intermediate_versions`, a file that waits for content stays as it is.
    pub fn checkout_with(
        &self,
        progress: Option<ProgressCallback>,
        uses_intermediate_versions: bool,
    ) -> Result<CheckoutReport> {
        let locked = self.lock()?;
        // A view of only some of the live versions is an intermediate version too.
        let scope = match uses_intermediate_versions {
            true => ViewScope::Present,
            false => ViewScope::Complete,
        };
        self.migrate_retained_rules()?;
        let earlier_ignore_files = self.list_pending_ignore_files()?;
        let report = locked.checkout_with(progress, uses_intermediate_versions, scope)?;
        // The next commit repeats this before it records anything, and reports the failures.
        self.store_received_rules(&earlier_ignore_files)?;
        self.store_received_rules(&self.list_pending_ignore_files()?)?;
        if let Err(error) = locked.drop_rebuilt_blocks() {
            tracing::warn!(%error, "cannot drop the blocks that were rebuilt for a remote");
        }
        Ok(report)
    }
}

impl Workdir {
    /// Returns the waiting files that may continue a file which `plan` displaces, or that have pending permissions.
    fn list_affected_waiting_files(&self, plan: &Plan) -> Result<Vec<TreePath>> {
        let state = &self.state;
        let files = if plan.tasks.iter().any(|task| task.size.is_none())
            || state.get_variable(Variable::PendingPermissions)?.is_some()
        {
            plan.list_waiting_files(state, usize::MAX)?
        } else if plan.tasks.is_empty() {
            Vec::new()
        } else if plan.tasks.iter().any(|task| !task.has_record)
            && self.read_displacement()?.is_none()
        {
            // Beside a new file, any replaced one may have been renamed.
            let mut files = plan.overlay_waiting_files(state.list_waiting_updates()?);
            files.extend(plan.list_waiting_files(state, 1)?);
            files
        } else {
            plan.list_waiting_files(state, 1)?
        };
        Ok(files.into_iter().map(|(path, _)| path).collect())
    }
}

impl Locked<'_> {
    pub(super) fn checkout(&self, progress: Option<ProgressCallback>) -> Result<CheckoutReport> {
        self.checkout_with(progress, false, ViewScope::Present)
    }

    fn checkout_with(
        &self,
        progress: Option<ProgressCallback>,
        uses_intermediate_versions: bool,
        scope: ViewScope,
    ) -> Result<CheckoutReport> {
        let workdir = self.workdir;
        let (tree, plan, key_check) = workdir.plan_with_views(scope)?;
        let waiting = workdir.list_affected_waiting_files(&plan)?;
        let Plan {
            mut tasks,
            waiting: examined_paths,
            mut unsearched,
            mut update,
            cursor,
            has_lost_bases,
            has_withheld_records,
            mtimes_ns,
            ..
        } = plan;
        // Removals free names and space, and small files should not wait for large ones.
        sort_keeping_sets(
            &mut tasks,
            |task| &task.path,
            |task| task.size.map(|size| size > MAX_PARALLEL_FILE_BYTES),
        );
        let sizes = tasks.iter().filter_map(|task| task.size);
        let progress = ProgressCounter::new(progress.unwrap_or(&|_| {}), sizes);
        // A directory with a new marker must not be pruned with its last file.
        workdir.state.apply(&StateUpdate {
            directories: std::mem::take(&mut update.directories),
            ..StateUpdate::default()
        })?;
        let guard = workdir.running_checkout.start(&tasks);
        workdir.prepare_permissions(&tree, &tasks, &waiting)?;
        workdir.store_displaced_bases(&tree, &tasks, &waiting)?;
        workdir.store_deletion_notice(&tree, &tasks)?;
        self.installer.expect_moves(&tree, &tasks)?;
        let tasks = tasks.into_iter().map(|task| workdir.load_task(&tree, task));
        let cursor = (!has_lost_bases).then_some(&cursor);
        let mut report = self.run_batches(tasks, cursor, &key_check.failures, &progress)?;
        self.installer.discard_moved_files()?;
        report.has_committed = key_check.has_committed;
        let blocked = report.blocked.iter().map(|file| &file.path);
        let incomplete =
            Vec::from_iter(report.incomplete_files.iter().map(|(path, _)| path.clone()));
        workdir
            .store_pending_permissions(&tree, waiting.iter().chain(&incomplete).chain(blocked))?;
        drop(guard);
        workdir.finish_checkout_notices()?;
        self.check_out_directories()?;

        if has_lost_bases {
            update
                .variables
                .push((Variable::HasLostBases, Some(Vec::new())));
        }
        self.update_timestamps(&mtimes_ns, &mut update);
        update.absent_files.append(&mut report.incomplete_files);
        workdir.state.apply(&update)?;
        if has_withheld_records {
            let mut plan = workdir.plan_checkout(&tree)?;
            // Content may have arrived since the first plan.
            let new_tasks = plan.tasks.into_iter().map(|task| (task.path, None));
            let is_new =
                |(path, _): &(TreePath, _)| !report.blocked.iter().any(|file| file.path == *path);
            plan.update.pending.extend(new_tasks.filter(is_new));
            workdir.state.apply(&plan.update)?;
        }
        let totals = workdir.state.get_absent_totals()?;
        (report.waiting_count, report.waiting_bytes) = (totals.waiting_count, totals.waiting_bytes);
        if report.waiting_count == 0 && report.blocked.is_empty() {
            workdir.clear_displacement()?;
        }
        // After power loss, the next edit would supersede only the former base of a record.
        if has_withheld_records || !update.records.is_empty() {
            workdir.state.sync()?;
        }
        if self.adopt_ignored_files(&report.blocked)?
            || report.preserved_count > 0 && report.waiting_count > 0
        {
            // A waiting file may have the content that was just stored, under its new name.
            let earlier = std::mem::replace(
                &mut report,
                self.checkout_with(None, uses_intermediate_versions, scope)?,
            );
            report.written_count += earlier.written_count;
            report.removed_count += earlier.removed_count;
            report.has_committed |= earlier.has_committed;
        } else if uses_intermediate_versions && !has_lost_bases {
            let mut paths = [examined_paths, incomplete].concat();
            paths.retain(|path| !key_check.failures.contains_key(path));
            unsearched.retain(|path| !key_check.failures.contains_key(path));
            report.written_count +=
                self.check_out_intermediate_versions(&tree, &paths, unsearched)?;
        }
        Ok(report)
    }

    /// Runs `tasks`, which are no part of a checkout. Removals come first and large files last.
    pub(super) fn run_tasks(
        &self,
        tasks: impl IntoIterator<Item = Task>,
    ) -> Result<CheckoutReport> {
        // Only the user and received rules change a local ignore file, even one that release 0.4.0 tracked.
        let is_synced = |task: &Task| !is_local_ignore_name(task.path.get_name().as_bytes());
        self.run_batches(
            tasks.into_iter().filter(is_synced).map(Ok),
            None,
            &KeyCheckFailures::new(),
            &ProgressCounter::default(),
        )
    }

    /// `cursor` covers every record that will exist afterwards, if any cursor does.
    fn run_batches(
        &self,
        tasks: impl Iterator<Item = Result<Task>>,
        cursor: Option<&TreeCursor>,
        key_failures: &KeyCheckFailures,
        progress: &ProgressCounter,
    ) -> Result<CheckoutReport> {
        let mut report = CheckoutReport {
            root: self.workdir.root_path.clone(),
            ..CheckoutReport::default()
        };
        let mut tasks = tasks.peekable();
        while let Some(first) = tasks.next() {
            let batch = take_batch(first?, &mut tasks)?;
            let mut update = StateUpdate::default();
            match cursor {
                Some(cursor) => update.cover_records(cursor, false),
                // The next checkout examines every path, since an evicted one may be selected again.
                None => (update.variables).extend(
                    [Variable::RecordCursor, Variable::CheckoutCursor].map(|name| (name, None)),
                ),
            }
            self.run_batch(&batch, update, key_failures, progress, &mut report)?;
        }
        Ok(report)
    }

    fn run_batch(
        &self,
        tasks: &[Task],
        mut update: StateUpdate,
        key_failures: &KeyCheckFailures,
        progress: &ProgressCounter,
        report: &mut CheckoutReport,
    ) -> Result<()> {
        let workdir = self.workdir;
        let has_blocks = tasks
            .iter()
            .filter_map(|task| task.entry.as_ref())
            .any(|entry| entry.content.get_root().is_some());
        let blocks = has_blocks
            .then(|| workdir.repository.get_blocks())
            .transpose()?;
        let stager = Stager {
            blocks: blocks.as_ref(),
            locked: self,
            clock_ns: self.read_clock_ns()?,
            flush_mode: match tasks.iter().filter(|task| task.entry.is_some()).count() {
                ..=MAX_SEPARATE_SYNCS => FlushMode::KeepOpen(Mutex::default()),
                _ => match self.installer.staging.get_file_system_sync() {
                    FileSystemSync::Absent => FlushMode::BeforeClose,
                    _ => FlushMode::AfterClose,
                },
            },
            progress,
        };
        let space = DiskSpace::measure(&workdir.root_path)
            .map_err(workdir.describe_io("read the free space of"))?;
        let mut available_bytes = space.free_bytes.saturating_sub(space.get_reserve_bytes());
        update.unread_paths = workdir.list_unread_removals(tasks);
        let mut inspector = Inspector::new(workdir, stager.clock_ns)?;
        let mut set_errors = workdir.inspect_other_parts(&mut inspector, tasks)?;
        let mut directories = DirectoryCache::new(&workdir.root);
        let mut lock_filter = super::file_use::LockFilter::default();
        let mut key_checker = UncommittedKeyChecker::default();
        let mut jobs = Vec::new();
        let mut failures = Vec::new();
        for task in tasks {
            let inspected = match task.has_lost_base {
                true => Err(CheckoutError::UncommittedEdit),
                false => inspector.inspect_destination(&task.path, task.record.as_deref()),
            };
            let inspected = set_errors.remove(&task.path).map_or(inspected, Err);
            let inspected = match (inspected, key_failures.get(&task.path)) {
                (Ok(_), Some(cause)) => Err(CheckoutError::UncheckedKeys(cause.clone())),
                (inspected, _) => inspected,
            };
            let inspected = match &inspected {
                Ok(Some(old)) => (workdir.find_use(
                    &mut directories,
                    task,
                    old,
                    stager.clock_ns,
                    &mut lock_filter,
                )?)
                .map_or(inspected, Err),
                _ => inspected,
            };
            let inspected = match &inspected {
                Ok(Some((_, Some(_)))) => {
                    (key_checker.check_task(workdir, task)?).map_or(inspected, Err)
                }
                _ => inspected,
            };
            let inspected = match &inspected {
                Ok(Some(_)) => workdir.check_rule_removal(task)?.and(inspected),
                _ => inspected,
            };
            let required_bytes = match &task.entry {
                Some(entry) if task.record.is_none() && self.installer.has_moved_file(entry) => 0,
                _ => task.get_size().saturating_add(FILE_OVERHEAD_BYTES),
            };
            match (inspected, &task.entry) {
                (Err(error), _) => failures.push((task, error)),
                (Ok(None), _) if task.has_moved_base => {
                    failures.push((task, CheckoutError::UncommittedEdit))
                }
                (Ok(None), None) => {
                    update.records.push((task.path.clone(), None));
                    update.settled.push(task.path.clone());
                }
                (Ok(old), None) => jobs.push((task, old)),
                (Ok(_), Some(_)) if required_bytes > available_bytes => {
                    failures.push((task, CheckoutError::DiskFull))
                }
                (Ok(old), Some(_)) => {
                    available_bytes -= required_bytes;
                    jobs.push((task, old));
                }
            }
        }
        // Each holds a directory open, which Windows would then not remove.
        drop((inspector, directories));
        let replaced = jobs
            .iter()
            .filter_map(|(task, old)| old.as_ref().map(|_| *task));
        let replaced = Vec::from_iter(replaced);
        let mut preservation = self.preserve_last_copies(&replaced)?;
        // Without them, a stale save only has less evidence.
        let staged_bytes = jobs.iter().map(|(task, _)| task.get_size()).sum();
        let _ = workdir.store_replaced_bases(&replaced, staged_bytes);
        report.preserved_count += preservation.stored_count;
        jobs.retain(|(task, _)| {
            let error = preservation.errors.remove(&task.path);
            error.map(|error| failures.push((task, error))).is_none()
        });
        fail_whole_sets(&mut jobs, &mut failures);
        let mut steps = Vec::new();
        let first_slot = self.installer.reserve_slots(jobs.len())?;
        for (slot, (&(task, ref old), staged)) in
            (first_slot..).zip(jobs.iter().zip(stager.stage_all(&jobs, first_slot)?))
        {
            match staged.and_then(|new| {
                self.installer
                    .create_step(&task.path, slot, old.clone(), new)
            }) {
                Ok(mut step) => {
                    step.unread_base = (task.record.as_ref().zip(step.new.as_ref()))
                        .map(|(old, new)| (&old.base.versions, new.earlier_bases.iter().next()))
                        .filter(|(base, newest)| *newest != Some(base))
                        .map(|(base, _)| base.clone());
                    steps.push((task, step));
                }
                Err(error) => failures.push((task, error)),
            }
        }
        fail_whole_sets(&mut steps, &mut failures);
        sort_keeping_sets(&mut steps, |(task, _)| &task.path, |_| ());
        if !steps.is_empty() {
            let (mut errors, step_count) = (stager.flush_steps(&steps)?, steps.len());
            steps.retain(|(task, step)| {
                let error = errors.remove(&step.slot);
                error
                    .map(|error| failures.push((task, error.into())))
                    .is_none()
            });
            fail_whole_sets(&mut steps, &mut failures);
            if steps.len() < step_count {
                let steps = steps.iter().map(|(_, step)| step);
                self.installer.write_journal(steps, SlotState::Durable)?;
                workdir.state.sync()?;
            }
        }
        let (step_tasks, steps): (Vec<_>, Vec<_>) = steps.into_iter().unzip();
        if let Some(blocks) = &blocks
            && failures
                .iter()
                .any(|(_, error)| matches!(error, CheckoutError::MissingContent))
        {
            blocks.recheck_roots()?;
        }
        update.pending.extend(
            failures
                .iter()
                .map(|(task, error)| (task.path.clone(), error.to_reason())),
        );
        let outcomes = self.installer.install(steps, stager.clock_ns, update)?;
        // Without them, the next save only reads whole versions.
        let _ = workdir.store_staged_changes();
        for (task, outcome) in step_tasks.into_iter().zip(outcomes) {
            match (outcome, &task.entry) {
                (Ok(()), Some(_)) => report.written_count += 1,
                (Ok(()), None) => report.removed_count += 1,
                (Err(error), _) => failures.push((task, error)),
            }
        }
        for (task, error) in failures {
            // A version that has only moved to a conflict name is live, and its link must outlast this checkout.
            if task.entry.is_none()
                && !task.has_moved_base
                && matches!(error, CheckoutError::UncommittedEdit)
            {
                // The edit keeps its record, but the deleted or purged version must not stay on disk.
                workdir.state.unread_links.remove(&task.path);
            }
            report.add_error(task, &error);
        }
        Ok(())
    }
}

/// A task that passed inspection, with the file that it replaces.
type Job<'a> = (&'a Task, Option<OldFile>);

/// Writes new files into the staging directory.
struct Stager<'a> {
    locked: &'a Locked<'a>,
    clock_ns: i64,
    flush_mode: FlushMode,
    /// `None` if all content is inline, so that the block store need not be opened.
    blocks: Option<&'a RepositoryBlocks>,
    progress: &'a ProgressCounter<'a>,
}

/// When the staged files are flushed.
enum FlushMode {
    /// These files, by slot, wait until all are written.
    KeepOpen(Mutex<Vec<(usize, File)>>),
    /// Each at once. A FUSE or network server gets no sync of the file system, and may report an error only to the writer.
    BeforeClose,
    /// By a sync of the file system.
    AfterClose,
}

impl Stager<'_> {
    /// Stages each job's file in the slot `first_slot` plus the job's index.
    fn stage_all(
        &self,
        jobs: &[Job],
        first_slot: usize,
    ) -> Result<Vec<Result<Option<Record>, CheckoutError>>> {
        let repository = &self.locked.workdir.repository;
        let contents = jobs.iter().map(|(task, _)| {
            task.entry
                .as_ref()
                .filter(|entry| !entry.is_view())
                .map(|entry| repository.manage_files().read_content(entry))
                .transpose()
        });
        let contents = contents.collect::<Result<Vec<_>>>()?;
        let displacement = self.locked.workdir.read_displacement()?;
        let stage = |index: usize| match (&jobs[index].0.entry, &contents[index]) {
            (Some(entry), content) => {
                let bases =
                    self.locked
                        .workdir
                        .derive_earlier_bases(jobs[index].0, entry, displacement)?;
                let staged = self.stage(
                    first_slot + index,
                    entry,
                    content.as_ref(),
                    &jobs[index],
                    &bases,
                )?;
                Ok(staged.map(|record| {
                    Some(Record {
                        earlier_bases: bases.0,
                        ..record
                    })
                }))
            }
            _ => Ok(Ok(None)),
        };
        // A large file needs the whole pool. So may a view, whose merge waits for threads that use it.
        let stage_if_small = |(index, (task, _)): (usize, &Job)| {
            let is_view = task.entry.as_ref().is_some_and(FileEntry::is_view);
            (task.get_size() <= MAX_PARALLEL_FILE_BYTES && !is_view)
                .then(|| stage(index))
                .transpose()
        };
        let staged: Vec<_> = if jobs.len() < MIN_PARALLEL_FILE_COUNT {
            (0..jobs.len()).map(stage).collect::<Result<_>>()?
        } else {
            let staged = jobs.par_iter().enumerate().map(stage_if_small);
            let staged = get_thread_pool().install(|| staged.collect::<Result<Vec<_>>>())?;
            (staged.into_iter().enumerate())
                .map(|(index, staged)| staged.map_or_else(|| stage(index), Ok))
                .collect::<Result<_>>()?
        };
        Ok(staged)
    }

    /// Writes the journal of `steps`, and makes it durable together with their staged files and the descriptions
    /// of their views. Returns the error of each slot whose file failed.
    fn flush_steps(&self, steps: &[(&Task, Step)]) -> Result<HashMap<usize, io::Error>> {
        let (workdir, installer) = (self.locked.workdir, &self.locked.installer);
        let staging = &installer.staging;
        installer.write_journal(steps.iter().map(|(_, step)| step), SlotState::Unflushed)?;
        let files = steps.iter().filter(|(_, step)| step.new.is_some());
        let slots = Vec::from_iter(files.map(|(_, step)| step.slot));
        let entries = steps.iter().filter_map(|(task, _)| task.entry.as_ref());
        let views = ViewDescriptions::new(
            &workdir.repository,
            entries
                .filter(|entry| entry.is_view())
                .map(|entry| &entry.base),
        );
        let file_count = slots.len() + views.count_files() + 2;
        let flush = FlushRequest::new(staging.as_handle(), file_count).wait();
        let results = match &self.flush_mode {
            FlushMode::KeepOpen(files) => {
                let files = std::mem::take(&mut *files.lock()).into_iter();
                Vec::from_iter(files.map(|(slot, file)| (slot, flush.sync_file(&*file))))
            }
            FlushMode::AfterClose if !flush.cover_directory(staging.as_handle()) => {
                let sync = |slot: usize| flush.sync_file(&*staging.open_file(&slot.to_string())?.0);
                Vec::from_iter(slots.into_iter().map(|slot| (slot, sync(slot))))
            }
            _ => Vec::new(),
        };
        let describe_error = || workdir.describe_io("sync the new files of");
        (flush.sync_directory(staging.as_handle())).map_err(describe_error())?;
        views.sync_with(&flush)?;
        workdir.state.sync_with(&flush)?;
        flush.finish().map_err(describe_error())?;
        let errors = results.into_iter();
        Ok(HashMap::from_iter(
            errors.filter_map(|(slot, result)| Some((slot, result.err()?))),
        ))
    }

    fn stage(
        &self,
        slot: usize,
        entry: &FileEntry,
        content: Option<&Content>,
        job: &Job,
        bases: &(EarlierBases, bool),
    ) -> Result<Result<Record, CheckoutError>> {
        let name = slot.to_string();
        let error = match self.write_file(slot, entry, content, job, bases) {
            Ok(stat) => {
                let database = self.locked.installer.read_staged_fields(&name, entry.size);
                return Ok(Ok(Record {
                    database,
                    ..Record::new(entry, stat)
                }));
            }
            Err(error) => error,
        };
        // The file may not exist, and the staging directory is emptied later in any case.
        let _ = self.locked.installer.staging.remove_file(&name);
        Ok(Err(match error {
            ContentError::Input(error) | ContentError::Output(error) => error.into(),
            ContentError::MissingBlock { .. } => CheckoutError::MissingContent,
            ContentError::Storage(_) => return Err(WorkdirError::from(error)),
            ContentError::InvalidBlock { .. } | ContentError::DigestMismatch { .. } => {
                CheckoutError::InvalidContent(error.to_string())
            }
        }))
    }

    /// `content` is `None` for a view. With `is_loaded`, the file is not marked as unread.
    fn write_file(
        &self,
        slot: usize,
        entry: &FileEntry,
        content: Option<&Content>,
        job @ (task, old): &Job,
        (earlier_bases, is_loaded): &(EarlierBases, bool),
    ) -> Result<FileStat, ContentError> {
        let (workdir, name) = (self.locked.workdir, &slot.to_string());
        let installer = &self.locked.installer;
        let moved = (old
            .is_none()
            .then(|| installer.take_moved_file(entry, name)))
        .flatten();
        let is_moved = moved.is_some();
        let file = (moved
            .map_or_else(|| installer.staging.create_file(name, entry.executable), Ok))
        .map_err(ContentError::Output)?;
        (workdir.root)
            .inherit_attributes(&entry.path, &file, entry.executable)
            .map_err(ContentError::Output)?;
        if old.is_none() {
            (workdir.restrict_permissions(entry, &file)).map_err(ContentError::Output)?;
        }
        let mut output = StagedOutput::new(&file, self.progress);
        let database = old.clone().and_then(|(_, database)| database);
        match content {
            _ if is_moved => self.progress.add_bytes(entry.size),
            None => (workdir.stage_view(entry, database, name, &mut output))
                .map_err(ContentError::Output)?,
            Some(Content::Inline(bytes)) => {
                output.write_all(bytes).map_err(ContentError::Output)?
            }
            Some(Content::Blocks(content)) => {
                let blocks = self.blocks.expect("the batch has a file in blocks");
                if !self.stage_from_old_file(blocks, job, content, &mut output)? {
                    workdir.stage_blocks(blocks, (entry, content), database, name, &mut output)?;
                }
            }
        }
        output.finish().map_err(ContentError::Output)?;
        if let (Some(record), Some((old, None))) = (&task.record, old) {
            // Outside Linux this read changes the access time, so it precedes the mark.
            let (old, new) = (
                (&task.path, &**record, &old.stat),
                (&self.locked.installer.staging, name.as_str()),
            );
            workdir.stage_text_changes(old, new, entry.content.get_digest(), earlier_bases);
        }
        // A time that the file system cannot represent is no reason to withhold the file.
        let set_times = || {
            set_mtime(&file, entry.mtime_ns)?;
            if *is_loaded {
                Ok(())
            } else {
                mark_unread(&file)
            }
        };
        // Only a second attempt tells that from a transient error, which would lose the mark.
        let _ = set_times().or_else(|_| set_times());
        let stat = file.read_stat().map_err(ContentError::Output)?;
        let is_in_place = self.locked.installer.is_copied_in_place(name, old.clone());
        match &self.flush_mode {
            // A record has vouched for the content of a moved file, so that is durable.
            _ if is_moved || is_in_place.map_err(ContentError::Output)? => {}
            FlushMode::KeepOpen(files) => {
                file.start_writeback(0..stat.size);
                files.lock().push((slot, file));
            }
            FlushMode::BeforeClose => file.sync_all().map_err(ContentError::Output)?,
            FlushMode::AfterClose => {}
        }
        // The file may have only the changed pages of a database.
        Ok(FileStat {
            size: entry.size,
            ..stat
        })
    }

    /// Writes `content` with the bytes that it shares with the file that the job replaces, and returns
    /// whether the result has its digest. Otherwise `output` is empty.
    fn stage_from_old_file(
        &self,
        blocks: &RepositoryBlocks,
        (task, old): &Job,
        content: &BlockContent,
        output: &mut StagedOutput,
    ) -> Result<bool, ContentError> {
        // A read that updates the access time would destroy the proof that no program has loaded the file.
        let record = task
            .record
            .as_ref()
            .filter(|_| self.locked.workdir.get_semantics().reads_keep_access_times);
        let (Some((old, None)), Some(ContentRef::Blocks(old_content))) =
            (old, record.map(|record| &record.content))
        else {
            return Ok(false);
        };
        let Ok((file, _)) = (DirectoryCache::new(&self.locked.workdir.root)
            .open_parent(&task.path))
        .and_then(|(directory, name)| directory.open_file(name)) else {
            return Ok(false);
        };
        match read_from_local_copy(
            blocks,
            (old_content, old.stat.size),
            (content, task.get_size()),
            &mut |offset, buffer| file.read_exact_at(buffer, offset),
            output,
        ) {
            Ok(()) => Ok(true),
            Err(error @ (ContentError::Output(_) | ContentError::Storage(_))) => Err(error),
            Err(_) => output.clear().map(|()| false).map_err(ContentError::Output),
        }
    }
}

/// Returns a batch of `first` and as many of `tasks` as fit.
fn take_batch(
    first: Task,
    tasks: &mut Peekable<impl Iterator<Item = Result<Task>>>,
) -> Result<Vec<Task>> {
    let (mut total_bytes, is_removal) = (first.get_size(), first.entry.is_none());
    let mut fits = |task: &Task| {
        total_bytes = task.get_size().saturating_add(total_bytes);
        // Removals get their own batch: a write may need the name or the space that they free.
        total_bytes <= MAX_BATCH_BYTES && task.entry.is_none() == is_removal
    };
    let mut batch = vec![first];
    while let Some(task) = tasks.next_if(|task| {
        task.as_ref().is_ok_and(|task| {
            fits(task) && batch.len() < MAX_BATCH_FILES
                || FileSet::is_shared(&batch[batch.len() - 1].path, &task.path)
        })
    }) {
        batch.push(task?);
    }
    // A file set may have small parts after a large one.
    batch.sort_by_key(|task| task.get_size() > MAX_PARALLEL_FILE_BYTES);
    Ok(batch)
}
