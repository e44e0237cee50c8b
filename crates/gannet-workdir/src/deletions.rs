//! Tells the user of many received deletions, and undoes them.

use std::{collections::HashMap, time::Duration};

use gannet_content::Digest;
use gannet_core::Locator;
use gannet_local::{FileEntry, LogOptions, Tree};
use gannet_model::{ContentRef, Edit, LogEvent, TreePath, VersionRef};

use super::{
    Notice, RestoreReport, Workdir, file_sets::list_unit_paths, plan::Task,
    restore::MAX_BATCH_FILES,
};
use crate::{FileManager, Result};

/// Deletions that are received within this time of each other share a notice.
const NOTICE_MERGE_INTERVAL: Duration = Duration::from_secs(600);

/// Counts the files that one checkout removes because they were deleted, and not renamed or already purged.
#[derive(Default)]
pub(super) struct DeletionCounter {
    /// By the leading bytes of their digest.
    counts: HashMap<[u8; 8], u32>,
    /// The lowest of the deleting operations, and a path that it deleted.
    first: Option<(VersionRef, TreePath)>,
}

impl DeletionCounter {
    /// Adds `task`. Removals must precede writes.
    pub fn add_task(&mut self, workdir: &Workdir, tree: &Tree, task: &Task) -> Result<()> {
        let get_key = |digest: &Digest| digest.as_chunks().0[0];
        match (&task.record, &task.entry) {
            (Some(record), None) => {
                let is_later =
                    |deletion: &VersionRef| record.base.versions.first() < Some(deletion);
                if let Some(deletion) = tree.find_deletion(&task.path)?.filter(is_later)
                    && !workdir.is_purged(&record.content)?
                {
                    *self
                        .counts
                        .entry(get_key(record.content.get_digest()))
                        .or_default() += 1;
                    if self
                        .first
                        .as_ref()
                        .is_none_or(|(first, _)| deletion < *first)
                    {
                        self.first = Some((deletion, task.path.clone()));
                    }
                }
            }
            (None, Some(entry)) => {
                if let Some(count) = self.counts.get_mut(&get_key(entry.content.get_digest())) {
                    *count = count.saturating_sub(1);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Stores the notice of these deletions, together with those just before.
    pub fn store_notice(self, workdir: &Workdir) -> Result<()> {
        let mut file_count = self.counts.values().map(|count| *count as usize).sum();
        let Some((first, path)) = self.first.filter(|_| file_count > 0) else {
            return Ok(());
        };
        let mut first = (
            first.depth,
            format!("{:032x}", u128::from_be_bytes(first.id_prefix)),
        );
        workdir.remove_notices(|notice, age| match notice {
            Notice::FilesDeleted {
                file_count: earlier_count,
                operation_id,
                depth,
                ..
            } if age < NOTICE_MERGE_INTERVAL => {
                file_count += earlier_count;
                first = first.clone().min((*depth, operation_id.clone()));
                true
            }
            notice => !notice.is_significant(),
        })?;
        workdir.add_notice(Notice::FilesDeleted {
            file_count,
            first_path: path.to_string(),
            operation_id: first.1,
            depth: first.0,
        })
    }
}

impl Workdir {
    fn is_purged(&self, content: &ContentRef) -> Result<bool> {
        let store = self.repository.get_device().get_block_store()?;
        let states =
            store.get_withdrawals(&self.repository.get_id(), content.get_root().as_slice())?;
        Ok(states.iter().flatten().any(|state| state.is_purged))
    }

    /// Returns the notices without the deletions that `tree` has undone, on whichever device.
    pub fn list_current_notices(&self, tree: &Tree) -> Result<Vec<Notice>> {
        let mut notices = self.list_notices()?;
        for notice in &mut notices {
            let Notice::FilesDeleted {
                file_count,
                first_path,
                depth,
                ..
            } = notice
            else {
                continue;
            };
            let mut paths = Vec::new();
            for deletion in tree.iter_deletions(None)? {
                let (path, deletion) = deletion?;
                if deletion.version.depth >= *depth && !path.is_directory_marker() {
                    paths.push(path.to_string());
                }
            }
            *file_count = paths.len().min(*file_count);
            if let Some(path) = paths.first().filter(|_| !paths.contains(first_path)) {
                first_path.clone_from(path);
            }
        }
        notices.retain(Notice::is_significant);
        Ok(notices)
    }

    /// Removes every notice.
    pub fn dismiss_notices(&self) -> Result<()> {
        self.lock()?.workdir.remove_notices(|_, _| true)
    }
}

impl FileManager<'_> {
    /// Brings back every deleted file at or below `path`, as a new commit. It undoes no rename.
    pub fn restore_all_deleted(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
    ) -> Result<RestoreReport> {
        let locked = workdir.map(Workdir::lock).transpose()?;
        let message = format!("Restore {:.200}", path.as_str());
        let mut report = self.undo_committed_deletions(Some(path), 0, &|_| true, &message)?;
        if let Some(locked) = &locked {
            report.checkout = locked.checkout(None)?;
        }
        Ok(report)
    }

    /// Brings back the files at or below `path` (`None` for all) that were deleted by `operation`, or
    /// by one that is not before it in the log, as a new commit. It changes no other file, and undoes no rename.
    pub fn restore_deleted(
        &self,
        workdir: Option<&Workdir>,
        path: Option<&TreePath>,
        operation: &Locator,
    ) -> Result<RestoreReport> {
        let locked = workdir.map(Workdir::lock).transpose()?;
        let mut report = RestoreReport::default();
        if let Some((_, depth)) = self
            .repository
            .get_state()?
            .locate(self.repository.get_history()?, operation)?
        {
            let message = format!("Restore the files deleted since {:.12}", operation.id);
            report = self.undo_committed_deletions(path, depth, &|_| true, &message)?;
        }
        if let Some(locked) = &locked {
            report.checkout = locked.checkout(None)?;
            let restored_id = operation.id.to_string();
            locked.workdir.remove_notices(|notice, _| {
                matches!(notice, Notice::FilesDeleted { operation_id, .. } if path.is_none() && restored_id.starts_with(operation_id))
            })?;
        }
        Ok(report)
    }

    /// Commits again the last version of each file at or below `prefix` that satisfies `is_included` and was
    /// deleted at `min_depth` or above.
    pub(super) fn undo_committed_deletions(
        &self,
        prefix: Option<&TreePath>,
        min_depth: u64,
        is_included: &dyn Fn(&TreePath) -> bool,
        message: &str,
    ) -> Result<RestoreReport> {
        let versions = self.list_deleted_versions(prefix, min_depth, is_included)?;
        let (edits, entries): (Vec<_>, Vec<_>) = versions.into_iter().unzip();
        self.require_contents(&entries)?;
        let mut report = RestoreReport {
            file_count: (edits.iter())
                .filter(|edit| !edit.path.is_directory_marker())
                .count(),
            ..RestoreReport::default()
        };
        for batch in edits.chunks(MAX_BATCH_FILES) {
            let commit = self.repository.lock()?.commit(batch.to_vec(), message)?;
            report.operation_ids.extend(commit.operation_ids);
        }
        Ok(report)
    }

    /// Returns the last version of each path that was deleted at `min_depth` or above, with the edit that restores it.
    fn list_deleted_versions(
        &self,
        prefix: Option<&TreePath>,
        min_depth: u64,
        is_included: &dyn Fn(&TreePath) -> bool,
    ) -> Result<Vec<(Edit, FileEntry)>> {
        let (tree, mut targets, mut first_depth) =
            (self.repository.get_tree()?, HashMap::new(), u64::MAX);
        let parts = list_unit_paths(prefix);
        for prefix in &parts {
            for deletion in tree.iter_deletions(prefix.as_ref())? {
                let (path, deletion) = deletion?;
                if deletion.version.depth >= min_depth && is_included(&path) {
                    first_depth = first_depth.min(deletion.version.depth);
                    targets.extend(
                        deletion
                            .targets
                            .into_iter()
                            .max()
                            .map(|target| (path, target)),
                    );
                }
            }
        }
        drop(tree);
        if targets.is_empty() {
            return Ok(Vec::new());
        }
        // Content that was added before the first deletion is no rename of a deleted file.
        let min_depth = if min_depth == 0 {
            first_depth
        } else {
            min_depth
        };
        let (mut versions, mut addition_counts) = (Vec::new(), HashMap::<Digest, usize>::new());
        self.repository
            .for_each_log_entry(&LogOptions::default(), |operation| {
                let (LogEvent::Changed(payload), false) = (&operation.event, operation.is_revoked)
                else {
                    return Ok(());
                };
                for change in &payload.changes {
                    let Some(entry) = FileEntry::from_change(&operation, change) else {
                        continue;
                    };
                    if targets.get(&entry.path) == entry.base.versions.first() {
                        let edit = Edit {
                            path: change.path.clone(),
                            file: change.file.clone(),
                            base: None,
                        };
                        versions.push((edit, entry));
                    } else if operation.depth >= min_depth
                        && change.supersedes.is_empty()
                        && entry.size > 0
                    {
                        *addition_counts
                            .entry(*entry.content.get_digest())
                            .or_default() += 1;
                    }
                }
                Ok(())
            })?;
        versions.retain(
            |(_, entry)| match addition_counts.get_mut(entry.content.get_digest()) {
                Some(count @ 1..) => {
                    *count -= 1;
                    false
                }
                _ => true,
            },
        );
        Ok(versions)
    }
}
