//! Keeps an update whose file a program deleted before it wrote a stale buffer, with a commit in between.

use std::collections::HashMap;

use gannet_model::{Base, Edit, FileSet};

use super::Committer;
use crate::{ManageFiles, Result, saves::StaleBase};

impl Committer<'_> {
    /// Commits again each update that this device deleted and a save of the batch lacks, and bases that save on
    /// the version that it was edited from. The two are then concurrent, as without the commit of the deletion.
    pub(super) fn restore_deleted_updates(&mut self) -> Result<()> {
        let (workdir, tree) = (self.examiner.workdir, &self.versions.tree);
        let (repository, mut last_deletions) = (&workdir.repository, HashMap::new());
        for file in &self.batch.files {
            if matches!(
                file.stale_base.as_deref(),
                Some(StaleBase::Recreated { .. })
            ) && FileSet::find(&file.path).is_none()
                && tree.list_live_entries(&file.path)?.is_empty()
            {
                last_deletions.extend(
                    (tree.find_deletion(&file.path)?).map(|last| (file.path.clone(), last)),
                );
            }
        }
        if last_deletions.is_empty() {
            return Ok(());
        }
        let deleted = repository
            .manage_files()
            .load_deleted_files(last_deletions)?;
        let own_key = repository.get_device().get_key()?;
        // The members of a merged file are concurrent, so each needs another operation.
        let (mut commits, mut bases) = (Vec::<Vec<Edit>>::new(), HashMap::new());
        for file in &mut self.batch.files {
            let (Some(last), Some(stale_base)) =
                (deleted.files.get(&file.path), &mut file.stale_base)
            else {
                continue;
            };
            let StaleBase::Recreated {
                versions, missing, ..
            } = (**stale_base).clone()
            else {
                continue;
            };
            let is_plain_deletion = last.versions.iter().all(|version| {
                let (deletion, digest) = (version.deletion, version.entry.content.get_digest());
                let mut added_digests = deleted.additions[deletion.commit_index].values();
                deletion.author == own_key
                    && !deletion.is_purge
                    && !added_digests.any(|added| added == digest)
            });
            let contents = last.versions.iter().map(|version| &version.entry.content);
            if !is_plain_deletion || repository.check_contents(contents)?.contains(&false) {
                continue;
            }
            commits.resize_with(commits.len().max(last.versions.len()), Vec::new);
            for (version, edits) in last.versions.iter().zip(&mut commits) {
                let edit = Edit {
                    path: file.path.clone(),
                    file: Some(version.file.clone()),
                    base: Some(version.entry.base.clone()),
                };
                edits.extend([edit, last.derive_deletion_edit()]);
            }
            bases.insert(file.path.clone(), versions.clone());
            **stale_base = StaleBase::Earlier { versions, missing };
        }
        for edit in &mut self.batch.edits {
            if let Some(versions) = bases.remove(&edit.path) {
                let source_path = edit.path.clone();
                edit.base = Some(Base {
                    source_path,
                    versions,
                });
            }
        }
        for edits in commits {
            let commit = self
                .examiner
                .use_writer(|writer| Ok(writer.commit(edits, "")?))?;
            self.report.operation_ids.extend(commit.operation_ids);
        }
        Ok(())
    }
}
