//! What is uncommitted, and the state of each file on this device.

use std::collections::HashMap;

use gannet_content::get_thread_pool;
use gannet_local::{FileEntry, Tree};
use gannet_model::TreePath;
use rayon::prelude::*;

use super::{
    BlockedFile, FeedMode, Workdir,
    examine::find_unchanged_stat,
    filesystem::{DirectoryCache, FileStat},
    record::Record,
    scanner::{Candidate, Scanner},
    scope::Scope,
    skipped::SkippedPath,
    state::StateUpdate,
};
use crate::{FileManager, Result};

/// A file that differs from the version that it is based on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UncommittedChange {
    /// The file.
    pub path: TreePath,
    /// How it differs.
    pub kind: ChangeKind,
    /// The size of the file in bytes, or 0 if it is deleted.
    pub size: u64,
}

/// How a file differs from the version that it is based on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    /// The file is not tracked.
    Added,
    /// Its content or its executable flag changed.
    Modified,
    /// It is tracked and missing.
    Deleted,
}

/// What the next commit would record.
#[derive(Clone, Debug, Default)]
pub struct UncommittedChanges {
    /// The changes, in path order.
    pub changes: Vec<UncommittedChange>,
    /// The empty directories that were added or removed.
    pub directories: Vec<(TreePath, ChangeKind)>,
    /// What a commit would leave out.
    pub skipped: Vec<SkippedPath>,
}

/// Whether this device has a file of the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FileState {
    /// All of its content is here.
    Complete,
    /// Its content is not wanted here.
    NotSelected,
    /// Its content is wanted, and waits for a holder.
    Waiting,
}

/// The files of the tree that this device does not show in their current version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PendingFiles {
    /// The first of the selected files whose content waits for a holder.
    pub waiting: Vec<TreePath>,
    /// The number of all those files.
    pub waiting_count: u64,
    /// Their total size.
    pub waiting_bytes: u64,
    /// The paths that the last checkout could not update.
    pub blocked: Vec<BlockedFile>,
    /// The number of other paths that the next checkout will update.
    pub outdated_count: usize,
    /// The number of files that are not selected.
    pub not_selected_count: usize,
}

impl Workdir {
    /// Returns the uncommitted changes in `scope`. It does not wait for a running commit or checkout.
    pub fn list_changes(&self, scope: &Scope) -> Result<UncommittedChanges> {
        // Without the lock, as on a read-only disk, only the refreshed metadata is lost.
        let locked = self.try_lock().ok().flatten();
        self.check_marker()?;
        if locked.is_some() {
            // A commit reports the error, and records nothing.
            let _ = self.migrate_retained_rules();
        }
        let lost_bases = self.find_lost_bases()?;
        let mut scan = Scanner::new(self)
            .with_forced_paths(&lost_bases)
            .scan(scope)?;
        let clock_ns = match &locked {
            Some(locked) if !scan.candidates.is_empty() => locked.read_clock_ns().ok(),
            _ => None,
        };
        let unchanged = (scan.candidates.par_iter()).map_init(
            || DirectoryCache::new(&self.root),
            |directories, candidate| {
                find_unchanged_stat(self, directories, candidate, clock_ns.unwrap_or(i64::MIN))
            },
        );
        let unchanged: Vec<_> = get_thread_pool().install(|| unchanged.collect());
        let mut update = StateUpdate::default();
        let mut changes = Vec::new();
        for (
            Candidate {
                path,
                record,
                stat: FileStat { size, .. },
                ..
            },
            stat,
        ) in scan.candidates.into_iter().zip(unchanged)
        {
            match (record, stat) {
                (None, _) => changes.push(UncommittedChange {
                    path,
                    kind: ChangeKind::Added,
                    size,
                }),
                (Some(record), Some(stat)) if !lost_bases.contains(&path) => {
                    if clock_ns.is_some() {
                        update.records.push((path, Some(Record { stat, ..record })));
                    }
                }
                (Some(_), _) => changes.push(UncommittedChange {
                    path,
                    kind: ChangeKind::Modified,
                    size,
                }),
            }
        }
        scan.skipped.extend(self.sync_recorded_files(&mut update)?);
        // The refresh is an optimization, and a full disk must not hide the status.
        let _ = self.state.apply(&update);
        changes.extend(scan.missing.into_iter().map(|(path, _)| UncommittedChange {
            path,
            kind: ChangeKind::Deleted,
            size: 0,
        }));
        changes.sort_by(|left, right| left.path.cmp(&right.path));
        Ok(UncommittedChanges {
            changes,
            directories: self.list_directory_changes(scan.directories)?,
            skipped: scan.skipped,
        })
    }
}

impl FileManager<'_> {
    /// Returns the files of `tree` that are not up to date here. `workdir` is `None` for a bare repository.
    pub fn find_pending_files(
        &self,
        tree: &Tree,
        workdir: Option<&Workdir>,
    ) -> Result<PendingFiles> {
        self.find_pending_files_with(tree, workdir, usize::MAX, FeedMode::Incremental)
    }

    /// Like [`Self::find_pending_files`], but it lists at most `max_waiting_count` waiting files. [`FeedMode::Full`] writes nothing.
    pub fn find_pending_files_with(
        &self,
        tree: &Tree,
        workdir: Option<&Workdir>,
        max_waiting_count: usize,
        mode: FeedMode,
    ) -> Result<PendingFiles> {
        let Some(workdir) = workdir else {
            return self.find_bare_pending_files(tree, max_waiting_count);
        };
        let plan = match (mode, workdir.try_lock()) {
            (FeedMode::Full, _) => workdir.plan_full_checkout(tree)?,
            // `tree` may be older than a commit that ended before the lock was taken.
            (_, Ok(Some(locked)))
                if tree.get_history_cursor().history
                    == self.repository.get_state()?.get_totals().cursor =>
            {
                locked.refresh_plan(tree)?
            }
            _ => workdir.plan_checkout(tree)?,
        };
        let waiting = plan.list_waiting_files(&workdir.state, max_waiting_count)?;
        let totals = plan.get_absent_totals(&workdir.state)?;
        let mut pending = PendingFiles {
            waiting_count: match waiting.len() < max_waiting_count {
                true => waiting.len() as u64,
                false => totals.waiting_count.max(waiting.len() as u64),
            },
            waiting: waiting.into_iter().map(|(path, _)| path).collect(),
            waiting_bytes: totals.waiting_bytes,
            not_selected_count: totals.unselected_count as usize,
            ..PendingFiles::default()
        };
        let mut reasons: HashMap<_, _> = workdir.state.list_pending()?.into_iter().collect();
        for task in plan.tasks {
            match reasons.remove(&task.path).flatten() {
                Some(reason) => pending.blocked.push(BlockedFile {
                    path: task.path,
                    reason,
                }),
                None => pending.outdated_count += 1,
            }
        }
        Ok(pending)
    }

    fn find_bare_pending_files(
        &self,
        tree: &Tree,
        max_waiting_count: usize,
    ) -> Result<PendingFiles> {
        let mut pending = PendingFiles::default();
        let entries: Vec<_> = match self.get_selection()?.is_everything() {
            true => tree.iter_block_files()?.collect::<Result<_, _>>()?,
            false => tree.list_files(None)?,
        };
        let states = self.get_file_states(&entries, None)?;
        for (entry, state) in entries.into_iter().zip(states) {
            match state {
                FileState::NotSelected => pending.not_selected_count += 1,
                FileState::Waiting => {
                    pending.waiting_count += 1;
                    pending.waiting_bytes = pending.waiting_bytes.saturating_add(entry.size);
                    pending.waiting.push(entry.path);
                }
                FileState::Complete => {}
            }
        }
        pending.waiting.truncate(max_waiting_count);
        Ok(pending)
    }

    /// Returns the state of each of `entries`. `workdir` is `None` for a bare repository.
    pub fn get_file_states(
        &self,
        entries: &[FileEntry],
        workdir: Option<&Workdir>,
    ) -> Result<Vec<FileState>> {
        let selection = self.get_selection()?;
        let is_complete = self
            .repository
            .check_contents(entries.iter().map(|entry| &entry.content))?;
        (entries.iter().zip(is_complete))
            .map(|(entry, is_complete)| {
                let is_selected = match workdir {
                    Some(workdir) => workdir.is_selected(&selection, entry)?,
                    None => is_complete || self.is_selected_by_rules(&selection, entry)?,
                };
                let is_complete =
                    is_complete || workdir.map_or(Ok(false), |workdir| workdir.has_file(entry))?;
                Ok(match (is_selected, is_complete) {
                    (false, _) => FileState::NotSelected,
                    (true, true) => FileState::Complete,
                    (true, false) => FileState::Waiting,
                })
            })
            .collect()
    }
}

impl BlockedFile {
    pub fn is_out_of_space(&self) -> bool {
        self.reason == super::error::CheckoutError::DiskFull.to_string()
    }
}
