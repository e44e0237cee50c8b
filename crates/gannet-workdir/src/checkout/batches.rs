//! Runs tasks in batches that share their flushes. While one batch is installed, the next is staged.

use std::{collections::HashSet, iter::Peekable, ops::Range, thread};

use gannet_content::MAX_PARALLEL_FILE_BYTES;
use gannet_local::TreeCursor;
use gannet_model::FileSet;
use gannet_platform::FileSystemSync;
use parking_lot::Mutex;

use super::{
    CheckoutReport, create_batch_update,
    inline_contents::InlineContents,
    inspection::{Job, inspect_batch, measure_available_bytes},
    stager::Stager,
};
use crate::{
    Locked, ProgressCounter, Result,
    error::CheckoutError,
    file_sets::{fail_whole_sets, sort_keeping_sets},
    ignore::is_ignore_file,
    install::{SlotState, Step, recovery::encode_steps},
    merge::KeyCheckFailures,
    plan::Task,
    state::StateUpdate,
};

/// The most files that share one set of fsyncs.
const MAX_BATCH_FILES: usize = 8192;
/// The content after which a batch ends, which bounds the space that old and new files take together.
const MAX_BATCH_BYTES: u64 = 256 << 20;

pub(super) struct BatchRunner<'a> {
    pub locked: &'a Locked<'a>,
    /// It covers every record that will exist afterwards, if any cursor does.
    pub record_cursor: Option<&'a TreeCursor>,
    pub key_failures: &'a KeyCheckFailures,
    pub contents: &'a InlineContents<'a>,
    pub progress: &'a ProgressCounter<'a>,
}

/// A batch whose new files are in the staging directory.
struct StagedBatch<'a> {
    tasks: Vec<Task>,
    stager: Stager<'a>,
    /// Each with the index of its task.
    steps: Vec<(usize, Step)>,
    failures: Vec<(usize, CheckoutError)>,
    update: StateUpdate,
    clock_ns: i64,
    preserved_count: usize,
}

impl<'a> BatchRunner<'a> {
    /// Runs `tasks`, in which removals come first and large files last, and adds their outcomes to `report`.
    pub fn run(
        &self,
        tasks: impl Iterator<Item = Result<Task>>,
        report: &mut CheckoutReport,
    ) -> Result<()> {
        let (mut tasks, mut staged) = (tasks.peekable(), None::<StagedBatch>);
        while let Some(first) = tasks.next() {
            let batch = take_batch(first?, &mut tasks)?;
            // No write depends on another one.
            let is_write =
                |batch: &StagedBatch| batch.tasks.iter().all(|task| task.entry.is_some());
            staged = Some(match staged {
                Some(previous) if is_write(&previous) && self.can_overlap(&batch)? => {
                    self.install_while_staging(previous, batch, report)?
                }
                previous => {
                    previous.map_or(Ok(()), |previous| self.install(previous, 0..0, report))?;
                    self.stage(batch, None)?
                }
            });
        }
        staged.map_or(Ok(()), |batch| self.install(batch, 0..0, report))
    }

    /// Returns whether `batch` can be staged before the files that the previous one replaces are gone.
    /// A large file would delay the previous one's flushes, and a network file system gains nothing.
    fn can_overlap(&self, batch: &[Task]) -> Result<bool> {
        let is_small =
            |task: &Task| task.entry.is_some() && task.get_size() <= MAX_PARALLEL_FILE_BYTES;
        // The checks of these scan the directory, in which a half-installed batch looks like uncommitted files.
        let needs_scan = |task: &Task| {
            (task.record.as_ref())
                .is_some_and(|record| record.is_database() || is_ignore_file(&task.path))
        };
        Ok(batch.iter().all(|task| is_small(task) && !needs_scan(task))
            && self.locked.installer.staging.get_file_system_sync() != FileSystemSync::Absent
            && measure_available_bytes(self.locked.workdir)? > 2 * MAX_BATCH_BYTES)
    }

    fn install_while_staging(
        &self,
        previous: StagedBatch,
        batch: Vec<Task>,
        report: &mut CheckoutReport,
    ) -> Result<StagedBatch<'a>> {
        let first_slot = self.locked.installer.reserve_slots(batch.len())?;
        let (slots, batch) = (first_slot..first_slot + batch.len(), Mutex::new(batch));
        let stage = || self.stage(std::mem::take(&mut batch.lock()), Some(first_slot));
        thread::scope(|scope| {
            let stager = thread::Builder::new().spawn_scoped(scope, stage);
            self.install(previous, slots, report)?;
            match stager {
                Ok(stager) => stager
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
                Err(_) => stage(),
            }
        })
    }

    /// Inspects the destinations of `tasks`, and stages their files, in the slots from `first_slot` if some are reserved.
    fn stage(&self, tasks: Vec<Task>, first_slot: Option<usize>) -> Result<StagedBatch<'a>> {
        let locked = self.locked;
        let (clock_ns, mut update) = (
            locked.read_clock_ns()?,
            create_batch_update(self.record_cursor),
        );
        let (mut jobs, mut failures) =
            inspect_batch(locked, &tasks, self.key_failures, clock_ns, &mut update)?;
        let preserved_count = self.preserve_replaced_files(&mut jobs, &mut failures)?;
        fail_whole_sets(&mut jobs, &mut failures);
        let first_slot =
            first_slot.map_or_else(|| locked.installer.reserve_slots(jobs.len()), Ok)?;
        let (stager, mut steps) = (
            Stager::new(locked, &jobs, self.contents, self.progress)?,
            Vec::new(),
        );
        for (&(task, _), step) in jobs.iter().zip(stager.stage_all(&jobs, first_slot)?) {
            match step {
                Ok(step) => steps.push((task, step)),
                Err(error) => failures.push((task, error)),
            }
        }
        fail_whole_sets(&mut steps, &mut failures);
        sort_keeping_sets(&mut steps, |(task, _)| &task.path, |_| ());
        let get_index = |task| {
            tasks
                .element_offset(task)
                .expect("each job is of the batch")
        };
        Ok(StagedBatch {
            stager,
            steps: steps
                .into_iter()
                .map(|(task, step)| (get_index(task), step))
                .collect(),
            failures: failures
                .into_iter()
                .map(|(task, error)| (get_index(task), error))
                .collect(),
            tasks,
            update,
            clock_ns,
            preserved_count,
        })
    }

    /// Stores the blocks that only the files which `jobs` replace can give, and returns for how many files it had to.
    fn preserve_replaced_files<'t>(
        &self,
        jobs: &mut Vec<Job<'t>>,
        failures: &mut Vec<(&'t Task, CheckoutError)>,
    ) -> Result<usize> {
        let replaced = Vec::from_iter(
            jobs.iter()
                .filter_map(|(task, old)| old.as_ref().map(|_| *task)),
        );
        let mut preservation = self.locked.preserve_last_copies(&replaced)?;
        // Without them, a stale save only has less evidence.
        let staged_bytes = jobs.iter().map(|(task, _)| task.get_size()).sum();
        let _ = self
            .locked
            .workdir
            .store_replaced_bases(&replaced, staged_bytes);
        jobs.retain(|(task, _)| {
            let error = preservation.errors.remove(&task.path);
            error.map(|error| failures.push((task, error))).is_none()
        });
        Ok(preservation.stored_count)
    }

    /// Installs `batch`, and empties the staging directory but for `kept_slots`.
    fn install(
        &self,
        mut batch: StagedBatch,
        kept_slots: Range<usize>,
        report: &mut CheckoutReport,
    ) -> Result<()> {
        let (workdir, installer, tasks) =
            (self.locked.workdir, &self.locked.installer, &batch.tasks);
        let mut steps = Vec::from_iter(
            batch
                .steps
                .into_iter()
                .map(|(index, step)| (&tasks[index], step)),
        );
        let mut failures = Vec::from_iter(
            batch
                .failures
                .into_iter()
                .map(|(index, error)| (&tasks[index], error)),
        );
        self.flush_steps(&batch.stager, &mut steps, &mut failures)?;
        if (failures.iter()).any(|(_, error)| matches!(error, CheckoutError::MissingContent)) {
            batch.stager.recheck_roots()?;
            report.has_lost_content = true;
        }
        (batch.update.pending).extend(
            failures
                .iter()
                .map(|(task, error)| (task.path.clone(), error.to_reason())),
        );
        let (step_tasks, steps): (Vec<_>, Vec<_>) = steps.into_iter().unzip();
        let outcomes = installer.install(steps, batch.clock_ns, batch.update)?;
        let is_last = kept_slots.is_empty();
        installer.clear_staging(kept_slots)?;
        let paths = HashSet::<_>::from_iter(tasks.iter().map(|task| &task.path));
        // Without them, the next save only reads whole versions.
        let _ = workdir.store_staged_changes(|path| is_last || paths.contains(path));
        report.preserved_count += batch.preserved_count;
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

    /// Makes `steps` and their journal durable, and moves each whose file cannot be flushed to `failures`.
    fn flush_steps<'t>(
        &self,
        stager: &Stager,
        steps: &mut Vec<(&'t Task, Step)>,
        failures: &mut Vec<(&'t Task, CheckoutError)>,
    ) -> Result<()> {
        if steps.is_empty() {
            return Ok(());
        }
        // The slot of an exchange can hold a displaced edit, which recovery cannot distinguish from a torn
        // staged file. Its journal is therefore written only once the staged file is durable.
        let includes_journal = !steps.iter().any(|(_, step)| step.is_exchange());
        let (mut errors, step_count) = (stager.flush_steps(steps, includes_journal)?, steps.len());
        steps.retain(|(task, step)| {
            let error = errors.remove(&step.slot);
            (error.map(|error| failures.push((task, error.into())))).is_none()
        });
        fail_whole_sets(steps, failures);
        if !includes_journal || steps.len() < step_count {
            let journal =
                (!steps.is_empty()).then(|| encode_steps(steps.iter().map(|(_, step)| step)));
            (self.locked.installer).write_journal(journal, SlotState::Durable)?;
            self.locked.workdir.state.sync()?;
        }
        Ok(())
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
