//! Tells the user of many received deletions, and undoes them.

mod last_deletion;
mod last_versions;
pub(crate) mod undo;

use std::{
    cell::OnceCell,
    collections::{BTreeSet, HashMap, HashSet},
    time::Duration,
};

use gannet_content::Digest;
use gannet_core::{Locator, ReleaseCoverage};
use gannet_local::Tree;
use gannet_model::{TreePath, VersionRef};

pub use self::{last_deletion::LastDeletion, undo::UnrestoredFile};
use super::{
    Notice, RestoreReport, Workdir,
    plan::PlannedTask,
    record::Record,
    state::{StateUpdate, Variable},
};
use crate::{FileManager, ManageFiles, Result};

/// Deletions that are received within this time of each other share a notice.
const NOTICE_MERGE_INTERVAL: Duration = Duration::from_secs(600);

/// Counts the files that one checkout removes because they were deleted, and not renamed or already purged.
#[derive(Default)]
struct DeletionCounter {
    /// By the leading bytes of their digest, the keys of their paths.
    path_keys: HashMap<ShortHash, Vec<ShortHash>>,
    /// The lowest of the deleting operations, and a path that it deleted.
    first: Option<(VersionRef, TreePath)>,
    /// Read for the first deletion.
    blocked_paths: Option<HashSet<TreePath>>,
    /// Read for the first deletion. It is `None` if the history has no purge.
    coverage: OnceCell<Option<ReleaseCoverage>>,
}

type ShortHash = [u8; 8];

fn shorten_digest(digest: &Digest) -> ShortHash {
    digest.as_chunks().0[0]
}

impl DeletionCounter {
    /// Adds `task`. Removals must precede writes.
    fn add_task(&mut self, workdir: &Workdir, tree: &Tree, task: &PlannedTask) -> Result<()> {
        let path = &task.path;
        if task.size.is_some() {
            if !task.has_record
                && !self.path_keys.is_empty()
                && let Some(entry) = tree.get_file(path)?
            {
                let key = shorten_digest(entry.content.get_digest());
                self.path_keys.get_mut(&key).and_then(Vec::pop);
            }
            return Ok(());
        }
        let path_key = shorten_digest(blake3::hash(path.as_bytes()).as_bytes());
        if let Some(record) = workdir.state.get_record(path)?
            && let Some(deletion) = tree.find_deletion(path)?
            && record.base.versions.first() < Some(&deletion)
            && !self.was_blocked(workdir, path)?
            && !self.is_purged(workdir, tree, &record)?
        {
            let key = shorten_digest(record.content.get_digest());
            self.path_keys.entry(key).or_default().push(path_key);
            if (self.first.as_ref()).is_none_or(|(first, _)| deletion < *first) {
                self.first = Some((deletion, path.clone()));
            }
        }
        Ok(())
    }

    /// Returns whether an earlier checkout has tried to change `path`, and so has counted it.
    fn was_blocked(&mut self, workdir: &Workdir, path: &TreePath) -> Result<bool> {
        if self.blocked_paths.is_none() {
            let pending = workdir.state.list_pending()?.into_iter();
            self.blocked_paths = Some(
                pending
                    .filter_map(|(path, reason)| reason.map(|_| path))
                    .collect(),
            );
        }
        Ok(self.blocked_paths.iter().any(|paths| paths.contains(path)))
    }

    /// Returns whether a purge, which may be pending, names a version of `record`.
    fn is_purged(&self, workdir: &Workdir, tree: &Tree, record: &Record) -> Result<bool> {
        if self.coverage.get().is_none() {
            let _ = (self.coverage).set(workdir.repository.manage_files().read_purge_coverage()?);
        }
        match self.coverage.get() {
            Some(Some(coverage)) => workdir.is_record_purged(tree, record, coverage),
            _ => Ok(false),
        }
    }

    /// Stores the notice of these deletions, together with those just before.
    fn store_notice(self, workdir: &Workdir) -> Result<()> {
        let counted = (workdir.state.get_variable(Variable::CountedDeletions)?).unwrap_or_default();
        let mut counted_keys = BTreeSet::from_iter(counted.as_chunks().0.iter().copied());
        let file_count = (self.path_keys.into_values().flatten())
            .filter(|key| counted_keys.insert(*key))
            .count();
        let Some((first, path)) = self.first.filter(|_| file_count > 0) else {
            return Ok(());
        };
        let notice = Notice::FilesDeleted {
            file_count,
            first_path: path.to_string(),
            operation_id: format!("{:032x}", u128::from_be_bytes(first.id_prefix)),
            depth: first.depth,
        };
        let absorb = |notice: &mut Notice, earlier: &Notice, age| match (notice, earlier) {
            (
                Notice::FilesDeleted {
                    file_count,
                    operation_id,
                    depth,
                    ..
                },
                Notice::FilesDeleted {
                    file_count: earlier_count,
                    operation_id: earlier_id,
                    depth: earlier_depth,
                    ..
                },
            ) if age < NOTICE_MERGE_INTERVAL => {
                *file_count += earlier_count;
                if (earlier_depth, earlier_id) < (&*depth, &*operation_id) {
                    (*depth, *operation_id) = (*earlier_depth, earlier_id.clone());
                }
                true
            }
            _ => !earlier.is_significant(),
        };
        // One transaction, so that a crash neither drops the earlier count nor counts a path twice.
        let mut update = StateUpdate::default();
        workdir.merge_notice(notice, absorb, &mut update)?;
        let counted = counted_keys.into_iter().flatten().collect();
        (update.variables).push((Variable::CountedDeletions, Some(counted)));
        workdir.state.apply(&update)?;
        Ok(workdir.state.sync()?)
    }
}

impl Workdir {
    /// Returns whether a purge in `coverage` names a version of `record`.
    pub(super) fn is_record_purged(
        &self,
        tree: &Tree,
        record: &Record,
        coverage: &ReleaseCoverage,
    ) -> Result<bool> {
        for version in &record.base.versions {
            if (self
                .repository
                .find_version(tree, &record.base.source_path, version)?)
            .is_some_and(|entry| undo::is_entry_purged(&entry, coverage))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Stores the notice of the deletions among `tasks`, which start with the removals. It precedes
    /// those, after which a crash would leave no record to count.
    pub(super) fn store_deletion_notice(&self, tree: &Tree, tasks: &[PlannedTask]) -> Result<()> {
        let mut counter = DeletionCounter::default();
        (tasks.iter()).try_for_each(|task| counter.add_task(self, tree, task))?;
        match counter.first {
            Some(_) => counter.store_notice(self),
            None => Ok(()),
        }
    }

    /// Ends [`Self::store_deletion_notice`] once its tasks have run, and updates the other notices after a purge.
    pub(super) fn finish_checkout_notices(&self) -> Result<()> {
        if let Err(error) = self.erase_purged_records().and(self.erase_purged_changes()) {
            tracing::warn!(%error, "cannot erase the records that notices quote, or that updates changed, after a purge");
        }
        if (self.state.get_variable(Variable::CountedDeletions)?).is_some() {
            self.state.set_variable(Variable::CountedDeletions, None)?;
        }
        Ok(())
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
    /// The message of the commit in which a purge deletes files. Nothing else records a purge of inline content.
    pub const PURGE_MESSAGE: &'static str = "Purge";

    /// Returns a user's commit `message`, with a trailing space if it equals [`Self::PURGE_MESSAGE`].
    pub(crate) fn escape_message(message: &str) -> &str {
        match message {
            Self::PURGE_MESSAGE => "Purge ",
            _ => message,
        }
    }

    /// Brings back every deleted file at or below `path`, as a new commit. It undoes no rename.
    pub fn restore_all_deleted(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
    ) -> Result<RestoreReport> {
        let locked = workdir.map(Workdir::lock).transpose()?;
        let message = format!("Restore {:.200}", path.as_str());
        let mut report = self.undo_committed_deletions(
            locked.as_ref(),
            Some(path),
            0,
            &|_| true,
            HashMap::new(),
            &message,
        )?;
        if let Some(locked) = &locked {
            report.checkout = locked.checkout(None)?;
            report.checkout.check_io(|failed| failed.is_within(path))?;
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
            report = self.undo_committed_deletions(
                locked.as_ref(),
                path,
                depth,
                &|_| true,
                HashMap::new(),
                &message,
            )?;
        }
        if let Some(locked) = &locked {
            report.checkout = locked.checkout(None)?;
            let restored_id = operation.id.to_string();
            locked.workdir.remove_notices(|notice, _| {
                matches!(notice, Notice::FilesDeleted { operation_id, .. } if path.is_none() && restored_id.starts_with(operation_id))
            })?;
            (report.checkout).check_io(|failed| path.is_none_or(|path| failed.is_within(path)))?;
        }
        Ok(report)
    }
}
