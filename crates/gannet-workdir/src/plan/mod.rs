//! Decides what a checkout does. [`observer`] reads the records, the tree and the block store, and [`planner`], which
//! does no I/O, turns those observations into a [`Plan`].

mod cursor;
mod moves;
mod observer;
mod planner;
#[cfg(test)]
mod tests;

use std::{collections::HashMap, num::NonZeroU64};

use gannet_local::{FileEntry, LocalError, OperationLocation, Tree, TreeCursor};
use gannet_model::TreePath;

pub(crate) use self::{
    cursor::CheckoutCursor,
    moves::{DirectoryMove, find_directory_moves, iter_subdirectories},
    observer::list_set_parts,
};
use super::{
    Locked, Workdir,
    record::Record,
    state::{AbsentFile, AbsentTotals, RecordCursor, State, StateUpdate},
};
use crate::Result;

/// One path that a checkout must write or remove.
pub(super) struct Task {
    pub path: TreePath,
    /// Boxed, since the tasks of a first checkout have no record.
    pub record: Option<Box<Record>>,
    /// `None` for a removal.
    pub entry: Option<FileEntry>,
    /// Whether the store lacks the record's version, so that the file may be its only copy.
    pub has_lost_base: bool,
    /// Whether the record's version has moved to or from a conflict name, so that a missing file is
    /// a deletion that a commit must still record.
    pub has_moved_base: bool,
}

/// A [`Task`] without its record and entry, which are read again when its batch runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct PlannedTask {
    pub path: TreePath,
    /// The size of the entry, or `None` for a removal.
    pub size: Option<u64>,
    pub has_record: bool,
    /// Where the entry's content is, if that is inline.
    pub inline_location: Option<OperationLocation>,
    /// For a removal or a creation that can be half of a rename, a hash of the content, the mode and the time.
    move_key: Option<NonZeroU64>,
    has_lost_base: bool,
    has_moved_base: bool,
}

/// What a checkout must do. Each list is in path order.
#[derive(Default)]
pub(super) struct Plan {
    pub tasks: Vec<PlannedTask>,
    /// The examined files that wait for content. The state has the others.
    pub waiting: Vec<TreePath>,
    /// Those of `waiting` that are pending only until a checkout has looked for their intermediate versions.
    pub unsearched: Vec<TreePath>,
    /// The changes to the state that complete the checkout once the tasks have run.
    pub update: StateUpdate,
    /// How `update` changes the totals of the absent files.
    absent_difference: AbsentTotals,
    /// The tree's cursor.
    pub cursor: TreeCursor,
    pub has_lost_bases: bool,
    /// Whether another plan must follow the tasks, to update the records of unchanged parts of file sets.
    pub has_withheld_records: bool,
    /// The modification times of new versions whose content the files already have.
    pub mtimes_ns: HashMap<TreePath, i64>,
}

/// Whether a computation continues from its stored cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedMode {
    /// It examines what has changed.
    Incremental,
    /// It examines every file.
    Full,
}

impl Task {
    pub fn get_size(&self) -> u64 {
        self.entry.as_ref().map_or(0, |entry| entry.size)
    }
}

impl Plan {
    /// Returns the totals of the absent files as they are after this plan. `state` must not have its update yet.
    pub fn get_absent_totals(&self, state: &State) -> Result<AbsentTotals> {
        let totals = state
            .get_absent_totals()?
            .add_difference(self.absent_difference);
        // Without the lock, a checkout may have removed the same rows meanwhile.
        Ok(
            match (totals.waiting_count | totals.unselected_count) as i64 {
                ..0 => state.get_absent_totals()?,
                _ => totals,
            },
        )
    }

    /// Returns the first `limit` files that wait for content after this plan, in path order.
    pub fn list_waiting_files(
        &self,
        state: &State,
        limit: usize,
    ) -> Result<Vec<(TreePath, AbsentFile)>> {
        let stored =
            state.list_waiting_files(limit.saturating_add(self.update.absent_files.len()))?;
        let mut files = self.overlay_waiting_files(stored);
        files.truncate(limit);
        Ok(files)
    }

    /// Returns the stored waiting `files` with the changes of this plan, in path order.
    pub fn overlay_waiting_files(
        &self,
        mut files: Vec<(TreePath, AbsentFile)>,
    ) -> Vec<(TreePath, AbsentFile)> {
        let rows = &self.update.absent_files;
        files.retain(|(path, _)| rows.binary_search_by(|(other, _)| other.cmp(path)).is_err());
        for (path, file) in rows {
            files.extend(
                file.filter(AbsentFile::is_waiting)
                    .map(|file| (path.clone(), file)),
            );
        }
        files.sort_by(|left, right| left.0.cmp(&right.0));
        files
    }
}

impl Locked<'_> {
    /// Plans a checkout, and completes it if no file must change, so that the next plan starts from here.
    pub(super) fn refresh_plan(&self, tree: &Tree) -> Result<Plan> {
        let mut plan = self.workdir.plan_checkout(tree)?;
        if plan.tasks.is_empty() {
            self.update_timestamps(&plan.mtimes_ns, &mut plan.update);
            // This only saves later work, so a full disk must not fail the caller.
            let state = &self.workdir.state;
            if state.apply(&plan.update).is_ok() {
                (plan.update.absent_files, plan.absent_difference) = Default::default();
                // The next checkout finds these records current, and so would not make them durable.
                if !plan.update.records.is_empty() {
                    let _ = state.sync();
                }
            }
        }
        Ok(plan)
    }
}

impl Workdir {
    /// Compares the records with `tree`, and changes nothing.
    pub(super) fn plan_checkout(&self, tree: &Tree) -> Result<Plan> {
        observer::create_plan(self, tree, FeedMode::Incremental)
    }

    /// Like [`Self::plan_checkout`], from every record and every file of `tree`.
    pub(super) fn plan_full_checkout(&self, tree: &Tree) -> Result<Plan> {
        observer::create_plan(self, tree, FeedMode::Full)
    }

    /// Returns the selected files that waited for content after the last checkout, in path order.
    pub fn list_waiting_files(&self) -> Result<Vec<TreePath>> {
        let files = self.state.list_waiting_files(usize::MAX)?;
        Ok(files.into_iter().map(|(path, _)| path).collect())
    }

    /// Returns the paths whose record has changed after `since`, or `None` if any may have, and the current cursor.
    pub fn read_record_log(
        &self,
        since: &RecordCursor,
    ) -> Result<(Option<Vec<TreePath>>, RecordCursor)> {
        Ok(self.state.read_record_log(since)?)
    }

    /// Completes `tasks`, which were planned from `tree` under the lock that the caller still holds.
    pub(super) fn load_tasks<'a>(
        &'a self,
        tree: &'a Tree,
        tasks: &'a [PlannedTask],
    ) -> impl Iterator<Item = Result<Task>> + 'a {
        let load_page = |page: &[PlannedTask]| -> Result<Vec<_>> {
            let recorded = page.iter().filter(|task| task.has_record);
            let mut records = self
                .state
                .get_records(recorded.map(|task| task.path.as_str()))?
                .into_iter();
            // A missing entry would otherwise turn the task into a removal.
            let mismatch = || LocalError::IndexMismatch {
                repository: self.repository.get_id(),
            };
            let load_task = |task: &PlannedTask| {
                Ok(Task {
                    path: task.path.clone(),
                    record: task
                        .has_record
                        .then(|| records.next()?.map(Box::new))
                        .flatten(),
                    entry: (task
                        .size
                        .map(|_| tree.get_file(&task.path)?.ok_or_else(mismatch)))
                    .transpose()?,
                    has_lost_base: task.has_lost_base,
                    has_moved_base: task.has_moved_base,
                })
            };
            Ok(page.iter().map(load_task).collect())
        };
        (tasks.chunks(observer::PAGE_LENGTH))
            .flat_map(move |page| load_page(page).unwrap_or_else(|error| vec![Err(error)]))
    }
}
