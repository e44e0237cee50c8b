//! Keeps a deletion from superseding an update that its user has not seen.

use std::collections::{BTreeMap, HashSet};

use gannet_model::{Base, FileSet, TreePath, VersionRef};

use super::Committer;
use crate::{
    ManageFiles, Notice, Result, Workdir, record::Record, renames::RenamedSave, scanner::Scan,
};

/// By path, what the deletion of a file supersedes in place of its base. If that is nothing, the deletion is not committed.
pub(super) type KeptUpdates = BTreeMap<TreePath, Vec<VersionRef>>;

impl Workdir {
    /// Returns those of the missing files of `scan` whose update provably nobody read, and whose bytes have no other name.
    /// It precedes the examination of new files, since SQLite's reads change the access time.
    pub(super) fn find_unread_deletions(&self, scan: &Scan) -> KeptUpdates {
        let has_new_file = scan.candidates.iter().any(|file| file.record.is_none());
        let (mut updates, mut seen_updates) = (KeptUpdates::new(), HashSet::new());
        for (path, record) in &scan.missing {
            let (bases, set) = (&record.earlier_bases, FileSet::find(path));
            if !bases.protects_from_deletion(has_new_file)
                || set.as_ref().is_some_and(|set| !set.holds_data(path))
            {
                continue;
            }
            // After an I/O error, a conflict is better than the loss of the update.
            match self.is_last_unread_copy(path, &record.stat).unwrap_or(true) {
                // Deleting one version of a merge or a conflict would change what the others mean.
                true if record.base.source_path == *path
                    && record.base.versions.len() == 1
                    && bases.has_known_base() =>
                {
                    updates.insert(path.clone(), bases.get_superseded(0).to_vec());
                }
                true => _ = updates.insert(path.clone(), Vec::new()),
                false => seen_updates.extend(set.map(|set| (set, bases.iter().next()))),
            }
        }
        // The read of a part counts only for those that the same update replaced, which have the same newest base.
        for (path, record) in scan.missing.iter().filter(|_| !seen_updates.is_empty()) {
            let newest_base = record.earlier_bases.iter().next();
            if FileSet::find(path).is_some_and(|set| seen_updates.contains(&(set, newest_base))) {
                updates.remove(path);
            }
        }
        updates
    }
}

impl Committer<'_> {
    /// Bases each of `deletions` whose update was unread, or whose file is a stale save under a new name, on the version
    /// before. As if the update had arrived later, it then stays, in a conflict. Deleting it once more ends that.
    pub(super) fn rebase_deletions(
        &mut self,
        deletions: &mut Vec<(TreePath, Record)>,
    ) -> Result<()> {
        let workdir = self.examiner.workdir;
        let mut updates = std::mem::take(&mut self.unread_deletions);
        let mut saves = self.examiner.rename_sources.take_stale_saves();
        for (path, record) in deletions.iter() {
            let Some(RenamedSave {
                versions,
                missing,
                is_rename_proven,
            }) = saves.remove(path)
            else {
                continue;
            };
            // A new file from the same template gives the same bytes.
            if is_rename_proven && !versions.is_empty() {
                updates.entry(path.clone()).or_insert(versions);
            } else if !updates.contains_key(path)
                && let Some(entry) = (workdir.repository.manage_files())
                    .find_available_base_entry(&self.versions.tree, &record.base)?
            {
                self.batch.notices.push(Notice::UpdateReplaced {
                    path: path.to_string(),
                    operation_id: entry.version.to_string(),
                    record_count: missing.count,
                    records: missing.labels,
                });
            }
        }
        // One operation wrote all parts of a set. If its main part stays, only a save of the set can lack a part.
        for (path, versions) in updates.clone() {
            if let Some(set) = FileSet::find(&path) {
                let paths = set.list_paths();
                let is_deleted = |part| {
                    deletions
                        .binary_search_by(|(path, _)| path.cmp(part))
                        .is_ok()
                };
                match paths
                    .iter()
                    .any(|part| set.is_main(part) && is_deleted(part))
                {
                    true => updates.extend(paths.into_iter().map(|part| (part, versions.clone()))),
                    false if paths.iter().any(|part| self.written_parts.contains(part)) => {
                        updates.remove(&path);
                    }
                    false => _ = updates.insert(path.clone(), Vec::new()),
                }
            }
        }
        // After a change of names in a conflict, the version before is a live one, which the deletion must not remove.
        for (path, versions) in &mut updates {
            let base = Base {
                source_path: path.clone(),
                versions: versions.clone(),
            };
            if self.versions.is_live(&base)? {
                versions.clear();
            }
        }
        let (update, mut kept_paths) = (&mut self.batch.update, Vec::new());
        deletions.retain_mut(|(path, record)| {
            let Some(versions) = updates.remove(path) else {
                return true;
            };
            kept_paths.push(path.clone());
            update.pending.push((path.clone(), None));
            update
                .records
                .extend(versions.is_empty().then(|| (path.clone(), None)));
            record.base.versions = versions;
            !record.base.versions.is_empty()
        });
        if let Some(first_path) = kept_paths.first() {
            workdir.add_notice(Notice::DeletedUpdatesKept {
                file_count: kept_paths.len(),
                first_path: first_path.to_string(),
            })?;
        }
        update.refused_deletions.extend(kept_paths);
        Ok(())
    }
}
