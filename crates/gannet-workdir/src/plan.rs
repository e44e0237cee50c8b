//! Finds the differences between the records and the tree, and changes nothing.

use std::{
    cell::LazyCell,
    collections::{BTreeSet, HashMap},
};

use gannet_core::codec::Writer;
use gannet_local::{FileEntry, LocalError, Tree, TreeCursor};
use gannet_model::{FileSet, TreePath};

use super::{
    Locked, Workdir,
    ignore::is_unsynced_path,
    record::Record,
    state::{StateUpdate, Variable},
    versions::LiveVersions,
};
use crate::{ManageFiles, Result};

/// The paths that are looked up at once, which bounds the memory for those that need no task.
const PAGE_LENGTH: usize = 4096;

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
pub(super) struct PlannedTask {
    pub path: TreePath,
    /// The size of the entry, or `None` for a removal.
    pub size: Option<u64>,
    pub has_record: bool,
    has_lost_base: bool,
    has_moved_base: bool,
}

/// What a checkout must do. Each list is in path order.
pub(super) struct Plan {
    pub tasks: Vec<PlannedTask>,
    /// The selected files whose content is incomplete.
    pub waiting: Vec<TreePath>,
    /// The changes to the state that complete the checkout once the tasks have run.
    pub update: StateUpdate,
    /// The tree's cursor.
    pub cursor: TreeCursor,
    pub has_lost_bases: bool,
    /// Whether another plan must follow the tasks, to update the records of unchanged parts of file sets.
    pub has_withheld_records: bool,
    /// The modification times of new versions whose content the files already have.
    pub mtimes_ns: HashMap<TreePath, i64>,
}

impl Task {
    pub fn get_size(&self) -> u64 {
        self.entry.as_ref().map_or(0, |entry| entry.size)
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
            // The next checkout finds these records current, and so would not make them durable.
            if state.apply(&plan.update).is_ok() && !plan.update.records.is_empty() {
                let _ = state.sync();
            }
        }
        Ok(plan)
    }
}

impl Workdir {
    pub(super) fn plan_checkout(&self, tree: &Tree) -> Result<Plan> {
        let selection = self.repository.manage_files().get_selection()?;
        let pending = self.state.list_pending()?;
        let current = (tree.get_cursor()?, selection.compute_digest());
        let lost_bases = self.classify_lost_bases(current.0.history.position)?.paths;
        let stored = self.state.get_checkout_cursor()?;
        let changed_paths = match &stored {
            Some((cursor, digest)) if *digest == current.1 && lost_bases.is_empty() => {
                tree.list_changed_paths(cursor)?
            }
            _ => None,
        };
        let is_current = stored.as_ref() == Some(&current)
            && self.state.get_variable(Variable::RecordCursor)?.is_some();
        let (mut update, mut mtimes_ns) = (StateUpdate::default(), HashMap::new());
        self.plan_directories(tree, &selection, changed_paths.as_deref(), &mut update)?;
        let (mut unchecked, mut tasks, mut waiting) = (Vec::new(), Vec::new(), Vec::new());
        let versions = LiveVersions::new(tree)?;
        let mut compare =
            |path: TreePath, record: Option<Record>, entry: Option<FileEntry>| -> Result<()> {
                match (record, entry) {
                    (None, None) => {}
                    _ if is_unsynced_path(&path) => {}
                    (record, entry) if self.is_side_file_entry(tree, &path, entry.as_ref())? => {
                        update.records.extend(record.map(|_| (path, None)));
                    }
                    (None, Some(entry))
                        if !self.is_selected_after_checkout(tree, &selection, &entry)? => {}
                    (Some(record), Some(entry)) if record.has_content_of(&entry) => {
                        if record.stat.mtime_ns != entry.mtime_ns
                            && !record.base.overlaps(&entry.base)
                        {
                            mtimes_ns.insert(path.clone(), entry.mtime_ns);
                        }
                        if record.base != entry.base || record.content != entry.content {
                            update
                                .records
                                .push((path, Some(self.rebase_record(record, &entry)?)));
                        }
                    }
                    (record, entry) => unchecked.push(Task {
                        has_lost_base: lost_bases.contains(&path),
                        has_moved_base: record
                            .as_ref()
                            .map_or(Ok(false), |record| versions.has_moved(&path, &record.base))?,
                        path,
                        record: record.map(Box::new),
                        entry,
                    }),
                }
                if unchecked.len() == PAGE_LENGTH {
                    self.split_waiting(&mut unchecked, &mut tasks, &mut waiting)?;
                }
                Ok(())
            };
        match changed_paths {
            Some(paths) => {
                let mut paths: Vec<_> = paths
                    .iter()
                    .chain(pending.iter().map(|(path, _)| path))
                    .collect();
                // A change of one part of a set can select its unchanged parts.
                let sets: BTreeSet<_> = (paths.iter().filter(|_| !selection.is_everything()))
                    .filter_map(|path| FileSet::find(path))
                    .collect();
                let mut parts = Vec::new();
                for path in sets.iter().flat_map(FileSet::list_paths) {
                    parts.extend(tree.get_file(&path)?.map(|_| path));
                }
                // An unchanged conflict copy is selected with its file or its set.
                if !selection.is_everything() {
                    parts.extend(tree.iter_conflict_copies()?.map(|copy| copy.path.clone()));
                }
                paths.extend(&parts);
                paths.sort();
                paths.dedup();
                for page in paths.chunks(PAGE_LENGTH) {
                    let records = self
                        .state
                        .get_records(page.iter().map(|path| path.as_str()))?;
                    for (&path, record) in page.iter().zip(records) {
                        compare(path.clone(), record, tree.get_file(path)?)?;
                    }
                }
            }
            None => self.compare_all(tree, compare)?,
        }
        self.split_waiting(&mut unchecked, &mut tasks, &mut waiting)?;
        let has_withheld_records =
            self.plan_whole_sets(tree, &mut tasks, &mut waiting, &mut update)?;
        let is_pending = |path: &TreePath| {
            tasks.binary_search_by(|task| task.path.cmp(path)).is_ok()
                || waiting.binary_search(path).is_ok()
        };
        update.settled.extend(
            pending
                .iter()
                .map(|(path, _)| path)
                .filter(|path| !is_pending(path))
                .cloned(),
        );
        let newly_waiting = waiting.iter().filter(|path| {
            let index = pending.binary_search_by(|(other, _)| other.cmp(path));
            !index.is_ok_and(|index| pending[index].1.is_none())
        });
        update
            .pending
            .extend(newly_waiting.map(|path| (path.clone(), None)));
        let has_lost_bases = !lost_bases.is_empty();
        if !is_current {
            let mut checkout_cursor = Vec::new();
            current.0.encode(&mut checkout_cursor);
            checkout_cursor.write_raw(&current.1);
            update
                .variables
                .push((Variable::CheckoutCursor, Some(checkout_cursor)));
            update.cover_records(&current.0, has_lost_bases);
        }
        Ok(Plan {
            tasks,
            waiting,
            update,
            cursor: current.0,
            has_lost_bases,
            has_withheld_records,
            mtimes_ns,
        })
    }

    /// Completes a task that was planned from `tree` under the lock that the caller still holds.
    pub(super) fn load_task(&self, tree: &Tree, task: PlannedTask) -> Result<Task> {
        Ok(Task {
            record: match task.has_record {
                true => self.state.get_record(&task.path)?.map(Box::new),
                false => None,
            },
            entry: match task.size {
                // A missing entry would otherwise turn the task into a removal.
                Some(_) => Some(
                    tree.get_file(&task.path)?
                        .ok_or(LocalError::IndexMismatch {
                            repository: self.repository.get_id(),
                        })?,
                ),
                None => None,
            },
            path: task.path,
            has_lost_base: task.has_lost_base,
            has_moved_base: task.has_moved_base,
        })
    }

    /// Moves each of `unchecked` to `tasks`, or its path to `waiting` if its content is incomplete
    /// or is about to be merged.
    fn split_waiting(
        &self,
        unchecked: &mut Vec<Task>,
        tasks: &mut Vec<PlannedTask>,
        waiting: &mut Vec<TreePath>,
    ) -> Result<()> {
        let entries = unchecked.iter().filter_map(|task| task.entry.as_ref());
        let mut is_complete = self
            .repository
            .check_contents(entries.map(|entry| &entry.content))?
            .into_iter();
        let postponed = LazyCell::new(|| self.repository.manage_files().list_postponed_merges());
        for task in unchecked.drain(..) {
            let is_ready = task.entry.as_ref().is_none_or(|entry| {
                is_complete.next() == Some(true)
                    && !postponed.contains(entry.base.source_path.as_str())
            });
            match is_ready {
                true => tasks.push(PlannedTask {
                    path: task.path,
                    size: task.entry.map(|entry| entry.size),
                    has_record: task.record.is_some(),
                    has_lost_base: task.has_lost_base,
                    has_moved_base: task.has_moved_base,
                }),
                false => waiting.push(task.path),
            }
        }
        Ok(())
    }

    /// Calls `compare` for each path that has a record or a visible file, in order.
    fn compare_all(
        &self,
        tree: &Tree,
        mut compare: impl FnMut(TreePath, Option<Record>, Option<FileEntry>) -> Result<()>,
    ) -> Result<()> {
        let mut entries = tree.iter_files(None)?.fuse();
        let mut next_entry = entries.next().transpose()?;
        self.state
            .try_for_each_record(|path, record| -> Result<()> {
                while let Some(entry) = next_entry.take_if(|entry| entry.path <= path) {
                    next_entry = entries.next().transpose()?;
                    if entry.path == path {
                        return compare(path, Some(record), Some(entry));
                    }
                    compare(entry.path.clone(), None, Some(entry))?;
                }
                compare(path, Some(record), None)
            })?;
        for entry in next_entry.map(Ok).into_iter().chain(entries) {
            let entry = entry?;
            compare(entry.path.clone(), None, Some(entry))?;
        }
        Ok(())
    }
}
