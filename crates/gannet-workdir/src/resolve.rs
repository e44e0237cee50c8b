//! Resolves conflicts. It commits first, so it cannot discard an edit.

use std::collections::HashMap;

use gannet_core::OperationId;
use gannet_local::{FileEntry, RepositoryWriter, Tree};
use gannet_model::{Base, Edit, FileData, FileSet, TreePath, VersionRef};

use super::{
    CommitOptions, Locked, MergeChoices, MergeError, RestoreReport, ToolFiles, Workdir,
    WorkdirError, merge::EditedCopy, restore::require_committed, scanner::Scanner, scope::Scope,
    versions::LiveVersions,
};
use crate::{FileManager, ManageFiles, Result};

/// What a path in conflict gets as its content.
#[derive(Clone, Copy)]
enum Resolution<'a> {
    /// That of this conflict copy, or what the path contains now.
    Keep(Option<&'a TreePath>),
    /// The edits of all versions.
    Merge(&'a MergeChoices),
    /// The result of a merge program.
    Tool(&'a dyn Fn(&ToolFiles) -> std::io::Result<()>),
}

/// A conflict as it was when its resolution began.
struct Conflict<'a> {
    path: &'a TreePath,
    resolution: Resolution<'a>,
    /// The conflict copy that `resolution` keeps, unless that is `path` itself.
    kept_copy: Option<&'a TreePath>,
    /// Present if the parts of a file set are resolved together.
    set: Option<FileSet<'a>>,
    /// Those of `set`, or else only `path`.
    part_paths: Vec<TreePath>,
    /// The conflict copies of all parts.
    copies: Vec<FileEntry>,
    /// By path, each deletion that is concurrent with an edit.
    deletions: HashMap<TreePath, VersionRef>,
}

impl<'a> Conflict<'a> {
    /// Returns the conflict at `path`. It fails if there is none, or if `resolution` cannot end it.
    fn find(tree: Tree, path: &'a TreePath, resolution: Resolution<'a>) -> Result<Self> {
        let versions = LiveVersions::new(tree)?;
        let copies = versions.get_conflict_copies(path).to_vec();
        let deletions: HashMap<_, _> = (versions.tree.list_conflicts()?.into_iter())
            .filter_map(|conflict| Some((conflict.path, conflict.deletion?)))
            .collect();
        // The parts of a file set are resolved together.
        let mut other_copies: Vec<_> = versions.tree.iter_set_copies(path)?.cloned().collect();
        other_copies.retain(|copy| copy.base.source_path != *path);
        let set = FileSet::find(path).filter(|set| {
            (copies.iter().chain(&other_copies)).any(|copy| set.is_main(&copy.base.source_path))
                && !other_copies.is_empty()
                || set
                    .list_main_paths()
                    .iter()
                    .any(|path| deletions.contains_key(path))
        });
        let kept_copy = match resolution {
            Resolution::Keep(copy) => copy.filter(|copy| *copy != path),
            _ if set.is_some() => {
                let reason = MergeError::Unreadable(
                    "it is one part of a set of files that change together".to_owned(),
                );
                return Err(WorkdirError::NotMerged {
                    path: path.clone(),
                    reason,
                });
            }
            _ => None,
        };
        // Recording a view as a version ends the conflict for the devices that do not merge.
        let is_view = (versions.tree.get_file(path)?).is_some_and(|entry| entry.is_view());
        match (copies.first(), kept_copy) {
            (None, _) if !deletions.contains_key(path) && !is_view => {
                return Err(WorkdirError::NoConflict { path: path.clone() });
            }
            (Some(copy), _) if set.is_none() && versions.tree.get_file(path)?.is_none() => {
                return Err(WorkdirError::DirectoryConflict {
                    path: path.clone(),
                    copy: copy.path.clone(),
                });
            }
            (_, Some(kept)) if copies.iter().all(|copy| copy.path != *kept) => {
                return Err(WorkdirError::NotAConflictCopy {
                    path: path.clone(),
                    copy: kept.clone(),
                });
            }
            _ => drop(versions),
        }
        let (part_paths, copies) = match set {
            Some(set) => (set.list_paths(), [copies, other_copies].concat()),
            None => (vec![path.clone()], copies),
        };
        Ok(Self {
            path,
            resolution,
            kept_copy,
            set,
            part_paths,
            copies,
            deletions,
        })
    }

    /// Returns the paths of the copies and of the parts.
    fn list_paths(&self) -> Vec<&TreePath> {
        Vec::from_iter(
            self.copies
                .iter()
                .map(|copy| &copy.path)
                .chain(&self.part_paths),
        )
    }

    /// Returns the versions in `tree`, which follows the commit of the conflict's files. That may have
    /// changed which version has the name, and made a real file of an edited copy.
    fn list_entries(&self, tree: Tree) -> Result<Vec<FileEntry>> {
        let versions = LiveVersions::new(tree)?;
        let mut entries = Vec::new();
        for path in &self.part_paths {
            entries.extend(versions.list_entries(path)?);
        }
        for copy in self
            .copies
            .iter()
            .map(|copy| versions.tree.get_file(&copy.path))
        {
            entries.extend(copy?.filter(|copy| !copy.is_conflict()));
        }
        Ok(entries)
    }

    /// Returns whether `entries` are the versions that the user has `compared`.
    fn has_versions(&self, entries: &[FileEntry], compared: &[FileEntry]) -> bool {
        // The parts of a copy without a main part are in no compared version.
        let is_listed =
            |entry: &&FileEntry| entry.base.source_path == *self.path || !entry.is_conflict();
        compared.iter().all(|entry| entries.contains(entry))
            && (entries.iter().filter(is_listed)).all(|entry| compared.contains(entry))
    }

    /// Returns the version that stays. `shown_base` is that of the working file.
    fn find_kept<'e>(
        &'e self,
        entries: &'e [FileEntry],
        shown_base: Option<&Base>,
    ) -> Option<&'e FileEntry> {
        let is_shown =
            |entry: &&FileEntry| shown_base.is_some_and(|base| entry.base.overlaps(base));
        match self.kept_copy {
            Some(copy) => find_entry(entries, copy).or(find_entry(&self.copies, copy)),
            None => (entries.iter().find(is_shown)).or(find_entry(entries, self.path)),
        }
    }
}

fn find_entry<'a>(entries: &'a [FileEntry], path: &TreePath) -> Option<&'a FileEntry> {
    entries.iter().find(|entry| entry.path == *path)
}

impl FileManager<'_> {
    /// Ends the conflict at `path`: it keeps what `path` contains now, or the conflict copy `kept_copy`.
    /// The other versions stay in the history.
    pub fn resolve_conflict(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
        kept_copy: Option<&TreePath>,
    ) -> Result<RestoreReport> {
        self.end_conflict(workdir, path, Resolution::Keep(kept_copy), None, &[])
    }

    /// Ends the conflict at `path`, with a merge of its versions: by row for databases, CSV and TSV
    /// files, and by line for other text. Unless the result is certainly right, the conflict stays.
    pub fn merge_conflict(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
    ) -> Result<RestoreReport> {
        self.merge_conflict_with_choices(workdir, path, &MergeChoices::default())
    }

    /// Like [`Self::merge_conflict`], but `choices` decide the rows and cells that contradict each other.
    pub fn merge_conflict_with_choices(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
        choices: &MergeChoices,
    ) -> Result<RestoreReport> {
        self.end_conflict(workdir, path, Resolution::Merge(choices), None, &[])
    }

    /// Ends the conflict at `path` with what `run_tool` leaves in [`ToolFiles::merged`]. It is called once
    /// for each conflict copy. If it fails, the conflict stays.
    pub fn merge_conflict_with_tool(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
        run_tool: &dyn Fn(&ToolFiles) -> std::io::Result<()>,
    ) -> Result<RestoreReport> {
        self.end_conflict(workdir, path, Resolution::Tool(run_tool), None, &[])
    }

    /// Like [`Self::resolve_conflict`], but it fails and writes nothing unless the files in conflict are
    /// still the `compared` ones, with no uncommitted change.
    pub fn resolve_compared_conflict(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
        kept_copy: &TreePath,
        compared: &[FileEntry],
    ) -> Result<RestoreReport> {
        self.end_conflict(
            workdir,
            path,
            Resolution::Keep(Some(kept_copy)),
            Some(compared),
            &[],
        )
    }

    /// Like [`Self::merge_conflict_with_choices`], with the check of [`Self::resolve_compared_conflict`].
    pub fn merge_compared_conflict(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
        choices: &MergeChoices,
        compared: &[FileEntry],
    ) -> Result<RestoreReport> {
        self.end_conflict(
            workdir,
            path,
            Resolution::Merge(choices),
            Some(compared),
            &[],
        )
    }

    /// Like [`Self::resolve_conflict`], after each of `copied` was committed under another name.
    pub(super) fn resolve_copied_conflict(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
        copied: &[FileEntry],
    ) -> Result<RestoreReport> {
        self.end_conflict(workdir, path, Resolution::Keep(None), None, copied)
    }

    fn end_conflict(
        &self,
        workdir: Option<&Workdir>,
        path: &TreePath,
        resolution: Resolution,
        compared: Option<&[FileEntry]>,
        copied: &[FileEntry],
    ) -> Result<RestoreReport> {
        let locked = workdir.map(Workdir::lock).transpose()?;
        let conflict = Conflict::find(self.repository.get_tree()?, path, resolution)?;
        let paths = conflict.list_paths();
        let mut report = RestoreReport {
            file_count: conflict.copies.len(),
            ..RestoreReport::default()
        };
        let mut shown_base = None;
        let create_changed_error = || WorkdirError::ConflictChanged { path: path.clone() };
        if let Some(workdir) = workdir.filter(|_| compared.is_some()) {
            // A save after this check is not committed, and so becomes a concurrent version.
            let scope = Scope::from_paths(paths.iter().map(|path| path.as_str()));
            if !workdir.list_changes(&scope)?.changes.is_empty() {
                return Err(create_changed_error());
            }
        } else if let Some(locked) = &locked {
            report.operation_ids = locked.commit_conflict_files(&conflict)?;
            shown_base = (locked.workdir.state.get_record(path)?).map(|record| record.base);
        }
        let entries = conflict.list_entries(self.repository.get_tree()?)?;
        if compared.is_some_and(|compared| !conflict.has_versions(&entries, compared)) {
            return Err(create_changed_error());
        }
        let kept = conflict.find_kept(&entries, shown_base.as_ref());
        // A part that this device's version lacks stands for its set, and not for a deletion of it.
        if let (None, Some(set)) = (kept, conflict.set)
            && let Some(main) = set
                .list_main_paths()
                .iter()
                .find_map(|path| find_entry(&entries, path))
        {
            drop(locked);
            let later = self.end_conflict(workdir, &main.path, resolution, compared, copied)?;
            return Ok(RestoreReport {
                operation_ids: [report.operation_ids, later.operation_ids].concat(),
                ..later
            });
        }
        if matches!(resolution, Resolution::Keep(_)) {
            let is_kept = |entry: &FileEntry| {
                kept.is_some_and(|kept| {
                    kept.content.get_digest() == entry.content.get_digest()
                        || FileSet::is_shared(&kept.path, &entry.path)
                }) || (copied.iter())
                    .any(|copy| copy.content.get_digest() == entry.content.get_digest())
            };
            let discarded = entries.iter().filter(|entry| !is_kept(entry));
            self.require_seen_versions(workdir, &paths, discarded, compared.is_some())?;
        }
        // The kept content is written anew. If only the others were deleted, two devices that resolve
        // the conflict in opposite ways would together delete the file.
        let merged = self.merge_resolved_versions(locked.as_ref(), &conflict, &entries, kept)?;
        let (writer, mut edits) = match merged {
            Some((writer, file)) => (
                Some(writer),
                vec![Edit {
                    path: path.clone(),
                    file: Some(file),
                    base: None,
                }],
            ),
            None => (
                None,
                self.copy_entries(kept.map(|kept| (kept, path, None)))?,
            ),
        };
        self.complete_edits(&conflict, &entries, kept, &mut edits)?;
        if !edits.is_empty() {
            let message = format!("Resolve the conflict in {path:.200}");
            let mut writer = writer.map_or_else(|| self.repository.lock(), Ok)?;
            report
                .operation_ids
                .extend(writer.commit(edits, &message)?.operation_ids);
        }
        if let Some(locked) = &locked {
            report.checkout = locked.checkout(None)?;
            report.checkout.check_io(|path| paths.contains(&path))?;
        }
        Ok(report)
    }

    /// Returns the merged file with the writer that has imported it, if the resolution of `conflict` needs a merge.
    /// After a failure, the edited copies are conflict copies again.
    fn merge_resolved_versions(
        &self,
        locked: Option<&Locked>,
        &Conflict {
            path,
            resolution,
            ref copies,
            ..
        }: &Conflict,
        entries: &[FileEntry],
        kept: Option<&FileEntry>,
    ) -> Result<Option<(RepositoryWriter, FileData)>> {
        let edited_copies = Vec::from_iter(copies.iter().filter_map(|original| {
            let edited =
                find_entry(entries, &original.path).filter(|entry| !entry.is_conflict())?;
            Some(EditedCopy { original, edited })
        }));
        let merged = match (resolution, kept) {
            _ if entries.is_empty() => None,
            (Resolution::Merge(choices), _) => {
                Some(self.merge_entries(path, entries, &edited_copies, choices))
            }
            (Resolution::Tool(run_tool), _) => {
                Some(self.merge_entries_with_tool(path, entries, &edited_copies, run_tool))
            }
            (_, Some(view)) if view.is_view() => Some(self.merge_entries(
                path,
                std::slice::from_ref(view),
                &[],
                &MergeChoices::default(),
            )),
            _ => None,
        };
        if matches!(merged, Some(Err(_))) && !edited_copies.is_empty() {
            for EditedCopy { original, edited } in &edited_copies {
                self.reopen_conflict(&original.base, edited)?;
            }
            locked.map(|locked| locked.checkout(None)).transpose()?;
        }
        merged.transpose()
    }

    /// Adds to `edits`, which write the conflict's path, the other parts of `kept` and the removal of `entries`.
    fn complete_edits(
        &self,
        &Conflict {
            path,
            set,
            ref part_paths,
            ref copies,
            ref deletions,
            ..
        }: &Conflict,
        entries: &[FileEntry],
        kept: Option<&FileEntry>,
        edits: &mut Vec<Edit>,
    ) -> Result<()> {
        for part_path in part_paths.iter().filter(|part_path| *part_path != path) {
            let extension = part_path.rsplit('.').next();
            // An optional part that was deleted from the kept copy stays deleted.
            let is_needed = kept.is_some_and(|kept| !entries.contains(kept))
                || set.is_some_and(|set| set.is_required(part_path));
            let deleted_parts = copies.iter().filter(|_| is_needed);
            let kept_part = entries.iter().chain(deleted_parts).find(|entry| {
                kept.is_some_and(|kept| FileSet::is_shared(&kept.path, &entry.path))
                    && entry.path.rsplit('.').next() == extension
            });
            edits.extend(self.copy_entries(kept_part.map(|part| (part, part_path, None)))?);
        }
        for edit in edits.iter_mut() {
            edit.base = deletions.get(&edit.path).map(|deletion| Base {
                source_path: edit.path.clone(),
                versions: vec![*deletion],
            });
        }
        edits.extend(entries.iter().map(|entry| Edit {
            path: entry.path.clone(),
            file: None,
            base: Some(entry.base.clone()),
        }));
        Ok(())
    }

    /// Fails unless a user of this device could have seen each of the `discarded` versions: it must be
    /// in one of the files at `paths`. Without `workdir`, or if `is_compared`, its content suffices. A version that
    /// is not selected is exempt, since the user then chooses from the list of conflicts.
    ///
    /// It requests no content, which may not fit the disk. Released content never arrives, and is exempt.
    fn require_seen_versions<'a>(
        &self,
        workdir: Option<&Workdir>,
        paths: &[&TreePath],
        discarded: impl Iterator<Item = &'a FileEntry>,
        is_compared: bool,
    ) -> Result<()> {
        let mut records = Vec::new();
        if let Some(workdir) = workdir {
            for path in paths {
                records.extend(workdir.state.get_record(path)?);
            }
        }
        let selection = self.get_selection()?;
        for entry in discarded {
            if records.iter().any(|record| {
                record.content.get_digest() == entry.content.get_digest()
                    || record.base.source_path == entry.base.source_path
                        && (entry.base.versions.iter()).all(|id| record.base.versions.contains(id))
            }) {
                continue;
            }
            let is_selected = match workdir {
                Some(workdir) => workdir.is_selected(&selection, entry)?,
                None => self.is_selected_by_rules(&selection, entry)?,
            };
            if !is_selected {
                continue;
            }
            if self.repository.is_content_complete(&entry.content)? {
                if workdir.is_some() && !is_compared {
                    let message = "no working file has this version yet; run `gannet sync` to write it, or delete that path with `gannet apply`";
                    let convert_error =
                        WorkdirError::from_io("discard", entry.path.as_str().as_ref());
                    return Err(convert_error(std::io::Error::other(message)));
                }
                continue;
            }
            let store = self.repository.get_device().get_block_store()?;
            let (id, root) = (self.repository.get_id(), entry.content.get_root());
            if (store.get_withdrawals(&id, root.as_slice())?.iter()).all(Option::is_none) {
                return Err(WorkdirError::ContentPending {
                    path: entry.path.clone(),
                });
            }
        }
        Ok(())
    }
}

impl Locked<'_> {
    /// Commits the edits of the files of `conflict`.
    fn commit_conflict_files(&self, conflict: &Conflict) -> Result<Vec<OperationId>> {
        let &Conflict {
            resolution,
            kept_copy,
            ref copies,
            ..
        } = conflict;
        let (paths, mut operation_ids) = (conflict.list_paths(), Vec::new());
        if let Some(kept_copy) = kept_copy {
            self.require_deleted_copy(kept_copy, copies)?;
        }
        // One operation with edits of several copies would not tell what each was edited from.
        let group_length = match resolution {
            Resolution::Keep(_) => paths.len(),
            _ => {
                self.write_merge_journal(copies)?;
                1
            }
        };
        for paths in paths.chunks(group_length) {
            let options = CommitOptions {
                scope: Some(&Scope::from_paths(paths.iter().map(|path| path.as_str()))),
                allow_mass_deletion: true,
                is_before_merge: !matches!(resolution, Resolution::Keep(_)),
                ..CommitOptions::default()
            };
            let result = self.commit(&options, true).and_then(require_committed);
            if result.is_err() {
                // The next lock repeats a failed recovery.
                let _ = self.recover_merge();
            }
            operation_ids.extend(result?);
        }
        Ok(operation_ids)
    }

    /// Fails if the conflict copy `kept_path`, one of `copies`, is missing, and this device lacks its content.
    /// It then undoes that deletion, whose commit would end the conflict in favor of another version.
    fn require_deleted_copy(&self, kept_path: &TreePath, copies: &[FileEntry]) -> Result<()> {
        let mut parts =
            Vec::from_iter((copies.iter()).filter(|copy| {
                copy.path == *kept_path || FileSet::is_shared(kept_path, &copy.path)
            }));
        let scope = Scope::from_paths(parts.iter().map(|part| part.path.as_str()));
        let missing = Scanner::new(self.workdir).scan(&scope)?.missing;
        let missing_paths = Vec::from_iter(missing.into_iter().map(|(path, _)| path));
        if !missing_paths.contains(kept_path) {
            return Ok(());
        }
        parts.retain(|part| missing_paths.contains(&part.path));
        let result = (self.workdir.repository.manage_files()).require_custody(parts);
        if matches!(result, Err(WorkdirError::ContentPending { .. })) {
            self.undo_deletions(missing_paths)?;
        }
        result
    }
}
