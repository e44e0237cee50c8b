//! Keeps an update whose file a program deleted before it wrote a stale buffer, with a commit in between.

use std::collections::{HashMap, HashSet};

use gannet_model::{Base, Edit, FileSet, TreePath};

use super::Committer;
use crate::{ManageFiles, Result, saves::StaleBase};

impl Committer<'_> {
    /// Commits again each update that this device deleted and a save of the batch lacks, and bases that save on
    /// the version that it was edited from. The two are then concurrent, as without the commit of the deletion.
    pub(super) fn restore_deleted_updates(&mut self) -> Result<()> {
        let (repository, tree) = (&self.examiner.workdir.repository, &self.versions.tree);
        // Each is one file, or the parts of a set with the main part first.
        let (mut units, mut last_deletions) = (Vec::new(), HashMap::new());
        'files: for file in &self.batch.files {
            let set = FileSet::find(&file.path);
            if !matches!(
                file.stale_base.as_deref(),
                Some(StaleBase::Recreated { .. })
            ) || set.is_some_and(|set| !set.is_main(&file.path))
            {
                continue;
            }
            let other_paths = set
                .iter()
                .flat_map(FileSet::list_paths)
                .filter(|path| *path != file.path);
            let paths = Vec::from_iter([file.path.clone()].into_iter().chain(other_paths));
            for path in &paths {
                if !tree.list_live_entries(path)?.is_empty() {
                    continue 'files;
                }
                last_deletions.extend(tree.find_deletion(path)?.map(|last| (path.clone(), last)));
            }
            units.push(paths);
        }
        if units.is_empty() {
            return Ok(());
        }
        let deleted = (repository.manage_files()).load_deleted_files(last_deletions)?;
        let own_key = repository.get_device().get_key()?;
        // The members of a merged file are concurrent, so each needs another operation.
        let (mut commits, mut restored_paths) =
            (Vec::<Vec<Edit>>::new(), HashSet::<TreePath>::new());
        for paths in units {
            let Some(main) = deleted.files.get(&paths[0]) else {
                continue;
            };
            // One operation writes all parts of a set, so a part without that version is outdated.
            let mut parts = Vec::new();
            for file in paths.iter().filter_map(|path| deleted.files.get(path)) {
                parts.extend(file.versions.iter().filter_map(|part| {
                    let index = (main.versions.iter())
                        .position(|other| other.entry.version == part.entry.version)?;
                    Some((index, file, part))
                }));
            }
            let is_renamed = main.versions.iter().any(|version| {
                let mut added_digests = deleted.additions[version.deletion.commit_index].values();
                added_digests.any(|added| added == version.entry.content.get_digest())
            });
            let contents = parts.iter().map(|(.., part)| &part.entry.content);
            if is_renamed
                || (parts.iter())
                    .any(|(.., part)| part.deletion.author != own_key || part.deletion.is_purge)
                || repository.check_contents(contents)?.contains(&false)
            {
                continue;
            }
            commits.resize_with(commits.len().max(main.versions.len()), Vec::new);
            for (index, file, part) in parts {
                let edit = Edit {
                    path: part.entry.path.clone(),
                    file: Some(part.file.clone()),
                    base: Some(part.entry.base.clone()),
                };
                commits[index].extend([edit, file.derive_deletion_edit()]);
            }
            restored_paths.extend(paths);
        }
        let mut bases = HashMap::new();
        for file in &mut self.batch.files {
            if restored_paths.contains(&file.path)
                && let Some(StaleBase::Recreated {
                    versions, missing, ..
                }) = file.stale_base.as_deref().cloned()
            {
                bases.insert(file.path.clone(), versions.clone());
                file.stale_base = Some(Box::new(StaleBase::Earlier { versions, missing }));
            }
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
            let commit = (self.examiner).use_writer(|writer| Ok(writer.commit(edits, "")?))?;
            self.report.operation_ids.extend(commit.operation_ids);
        }
        Ok(())
    }
}
