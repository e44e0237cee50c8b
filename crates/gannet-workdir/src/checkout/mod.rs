//! Brings the working directory up to date with the tree.
//!
//! [`crate::plan`] decides what to do. [`batches`] then takes the tasks through [`inspection`] of their
//! destinations, the [`stager`], which writes the new files, and [`crate::install`], which renames them.

mod batches;
mod earlier_bases;
mod inline_contents;
mod inspection;
mod report;
mod stager;

use gannet_content::MAX_PARALLEL_FILE_BYTES;
use gannet_local::{Tree, TreeCursor};
use gannet_model::TreePath;

pub use self::report::{BlockedFile, CheckoutReport};
use self::{batches::BatchRunner, inline_contents::InlineContents};
use super::{
    Locked, ProgressCallback, ProgressCounter, Workdir,
    file_sets::sort_keeping_sets,
    ignore::is_local_ignore_name,
    merge::{KeyCheckFailures, ViewScope},
    plan::{Plan, Task},
    state::{StateUpdate, Variable},
};
use crate::Result;

/// One plan, while it is carried out.
struct Checkout<'a> {
    locked: &'a Locked<'a>,
    tree: &'a Tree,
    plan: Plan,
    key_failures: &'a KeyCheckFailures,
    report: CheckoutReport,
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
        let (tree, plan, key_check) = self.workdir.plan_with_views(scope)?;
        let mut checkout = Checkout {
            locked: self,
            tree: &tree,
            plan,
            key_failures: &key_check.failures,
            report: CheckoutReport::new(self.workdir),
        };
        checkout.run_tasks(progress)?;
        checkout.finish()?;
        let Checkout {
            mut plan,
            mut report,
            ..
        } = checkout;
        report.has_committed = key_check.has_committed;
        if self.adopt_ignored_files(&report.blocked)?
            || report.preserved_count > 0 && report.waiting_count > 0
        {
            // A waiting file may have the content that was just stored, under its new name.
            let next = self.checkout_with(None, uses_intermediate_versions, scope)?;
            report = report.continue_with(next);
        } else if uses_intermediate_versions && !plan.has_lost_bases {
            for paths in [&mut plan.waiting, &mut plan.unsearched] {
                paths.retain(|path| !key_check.failures.contains_key(path));
            }
            report.written_count +=
                self.check_out_intermediate_versions(&tree, &plan.waiting, plan.unsearched)?;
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
        let runner = BatchRunner {
            locked: self,
            record_cursor: None,
            key_failures: &KeyCheckFailures::new(),
            contents: &InlineContents::default(),
            progress: &ProgressCounter::default(),
        };
        let mut report = CheckoutReport::new(self.workdir);
        runner.run(tasks.into_iter().filter(is_synced).map(Ok), &mut report)?;
        Ok(report)
    }
}

impl Checkout<'_> {
    /// Moves, removes and writes the files of the plan.
    fn run_tasks(&mut self, progress: Option<ProgressCallback>) -> Result<()> {
        let (workdir, installer, tree) = (self.locked.workdir, &self.locked.installer, self.tree);
        // A directory with a new marker must not be pruned with its last file.
        workdir.state.apply(&StateUpdate {
            directories: std::mem::take(&mut self.plan.update.directories),
            ..StateUpdate::default()
        })?;
        let _guard = workdir.running_checkout.start(&self.plan.tasks);
        let record_cursor = (!self.plan.has_lost_bases).then_some(self.plan.cursor);
        if self.key_failures.is_empty() {
            let create_update = || create_batch_update(record_cursor.as_ref());
            let moved_count =
                installer.move_directories(tree, &mut self.plan.tasks, create_update)?;
            (self.report.written_count, self.report.removed_count) = (moved_count, moved_count);
        }
        let mut waiting = self.list_affected_waiting_files()?;
        let mut tasks = std::mem::take(&mut self.plan.tasks);
        // Removals free names and space, and small files should not wait for large ones.
        sort_keeping_sets(
            &mut tasks,
            |task| &task.path,
            |task| task.size.map(|size| size > MAX_PARALLEL_FILE_BYTES),
        );
        workdir.prepare_permissions(tree, &tasks, &waiting)?;
        workdir.store_displaced_bases(tree, &tasks, &waiting)?;
        workdir.store_deletion_notice(tree, &tasks)?;
        installer.expect_moves(tree, &tasks)?;
        let sizes = tasks.iter().filter_map(|task| task.size);
        let runner = BatchRunner {
            locked: self.locked,
            record_cursor: record_cursor.as_ref(),
            key_failures: self.key_failures,
            contents: &InlineContents::read(&workdir.repository, &tasks),
            progress: &ProgressCounter::new(progress.unwrap_or(&|_| {}), sizes),
        };
        runner.run(workdir.load_tasks(tree, &tasks), &mut self.report)?;
        installer.discard_moved_files()?;
        let incomplete = (self.report.incomplete_files.iter()).map(|(path, _)| path.clone());
        self.plan.waiting.extend(incomplete.clone());
        waiting.extend(incomplete);
        let blocked = self.report.blocked.iter().map(|file| &file.path);
        workdir.store_pending_permissions(tree, waiting.iter().chain(blocked))
    }

    /// Returns the waiting files that may continue a file which the plan displaces, or that have pending permissions.
    fn list_affected_waiting_files(&self) -> Result<Vec<TreePath>> {
        let (workdir, plan) = (self.locked.workdir, &self.plan);
        let state = &workdir.state;
        let files = if plan.tasks.iter().any(|task| task.size.is_none())
            || state.get_variable(Variable::PendingPermissions)?.is_some()
        {
            plan.list_waiting_files(state, usize::MAX)?
        } else if plan.tasks.is_empty() {
            Vec::new()
        } else if plan.tasks.iter().any(|task| !task.has_record)
            && workdir.read_displacement()?.is_none()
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

    /// Checks out the directories, and stores the plan's records, rows and cursor.
    fn finish(&mut self) -> Result<()> {
        let (locked, workdir, plan, report) = (
            self.locked,
            self.locked.workdir,
            &mut self.plan,
            &mut self.report,
        );
        workdir.finish_checkout_notices()?;
        locked.check_out_directories()?;
        if plan.has_lost_bases {
            (plan.update.variables).push((Variable::HasLostBases, Some(Vec::new())));
        }
        locked.update_timestamps(&plan.mtimes_ns, &mut plan.update);
        (plan.update.absent_files).append(&mut report.incomplete_files);
        workdir.state.apply(&plan.update)?;
        if plan.has_withheld_records {
            let Plan {
                tasks, mut update, ..
            } = workdir.plan_checkout(self.tree)?;
            // Content may have arrived since the first plan. A blocked file is pending already, with its reason.
            let blocked = std::collections::HashSet::<_>::from_iter(
                report.blocked.iter().map(|file| &file.path),
            );
            let new_tasks = tasks
                .into_iter()
                .filter(|task| !blocked.contains(&task.path));
            update
                .pending
                .extend(new_tasks.map(|task| (task.path, None)));
            workdir.state.apply(&update)?;
        }
        let totals = workdir.state.get_absent_totals()?;
        (report.waiting_count, report.waiting_bytes) = (totals.waiting_count, totals.waiting_bytes);
        if report.waiting_count == 0 && report.blocked.is_empty() {
            workdir.clear_displacement()?;
        }
        // After power loss, the next edit would supersede only the former base of a record.
        if plan.has_withheld_records || !plan.update.records.is_empty() {
            workdir.state.sync()?;
        }
        Ok(())
    }
}

/// Returns what each batch stores with its records. `record_cursor` covers all of them, if any cursor does.
fn create_batch_update(record_cursor: Option<&TreeCursor>) -> StateUpdate {
    let mut update = StateUpdate::default();
    match record_cursor {
        Some(cursor) => update.cover_records(cursor, false),
        // The next checkout examines every path, since an evicted one may be selected again.
        None => (update.variables)
            .extend([Variable::RecordCursor, Variable::CheckoutCursor].map(|name| (name, None))),
    }
    update
}
