//! Restores earlier versions and resolves conflicts. Both commit first, so neither can discard an edit.

use std::collections::{BTreeSet, HashMap};

use gannet_core::OperationId;
use gannet_local::{FileEntry, Importer, RepositoryWriter, Tree};
use gannet_model::{Base, Edit, FileData, FileSet, TreePath};

use super::{
    CheckoutReport, CommitOptions, CommitReport, Locked, MergeChoices, MergeError, SkipReason,
    ToolFiles, Workdir, WorkdirError,
    deletions::UnrestoredFile,
    file_sets::{RestoredSets, sort_keeping_sets},
    filesystem::DirectoryCache,
    merge::EditedCopy,
    plan::Task,
    scanner::Scanner,
    scope::Scope,
    state::StateUpdate,
    versions::LiveVersions,
};
use crate::{FileManager, ManageFiles, Result};

/// The most restored files in one transaction, which bounds the inline content in memory.
const MAX_BATCH_FILES: usize = 8192;

/// What a restore or a conflict resolution did.
#[derive(Clone, Debug, Default)]
pub struct RestoreReport {
    /// The operations that record it.
    pub operation_ids: Vec<OperationId>,
    /// The number of files that it changed or brought back.
    pub file_count: usize,
    /// The deleted files that it left deleted, in path order.
    pub unrestored: Vec<UnrestoredFile>,
    /// The update of the working directory that followed, if there is one.
    pub checkout: CheckoutReport,
    /// The missing files that are written once a sync has fetched their content.
    pub pending_paths: Vec<TreePath>,
}

impl RestoreReport {
    /// Fails if one of the restored files is still missing, because its content is pending.
    pub fn check_content(&self) -> Result<()> {
        match self.pending_paths.first() {
            Some(path) => Err(WorkdirError::ContentPending { path: path.clone() }),
            None => Ok(()),
        }
    }
}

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

impl FileManager<'_> {
    /// Makes the files at or below `path` (`None` for all) as they are in the tree `source`, as a new
    /// commit. Files that `source` lacks are kept.
    ///
    /// With no `source`, it brings back the files whose deletion is not committed, with the earlier ones of
    /// a mass deletion that awaits confirmation. If nothing is at `path` any more, it brings back all that was.
    pub fn restore(
        &self,
        workdir: Option<&Workdir>,
        path: Option<&TreePath>,
        source: Option<&Tree>,
    ) -> Result<RestoreReport> {
        let locked = workdir.map(Workdir::lock).transpose()?;
        let list_paths = |tree: &Tree| -> Result<_> {
            let (mut entries, directories) =
                (tree.list_files(path)?, tree.list_marked_directories(path)?);
            let is_absent = entries.is_empty() && directories.is_empty();
            // No version of a conflict stands for the file, unless the operation of `source` wrote it.
            if let (Some(operation), [entry]) = (tree.get_rewound_operation(), &entries[..])
                && entry.version != operation
                && Some(&entry.path) == path
            {
                let copies = tree.iter_conflict_copies()?.cloned();
                entries.extend(copies.filter(|copy| {
                    path.is_some_and(|path| {
                        let source_path = &copy.base.source_path;
                        source_path == path || FileSet::is_shared(source_path, path)
                    })
                }));
            }
            if let Some(set) = path.and_then(|path| FileSet::find(path)) {
                entries.extend(tree.list_set_parts(&set)?);
            }
            entries.sort_by(|left, right| left.path.cmp(&right.path));
            entries.dedup_by(|left, right| left.path == right.path);
            Ok((entries, directories, is_absent))
        };
        let (entries, directories, is_absent) = match source {
            Some(source) => list_paths(source)?,
            None => list_paths(&self.repository.get_tree()?)?,
        };
        let name = path.map_or(".", TreePath::as_str);
        let message = format!("Restore {name:.200}");
        let mut report = RestoreReport::default();
        if source.is_none() {
            let burst = workdir
                .map(Workdir::list_burst_deletions)
                .transpose()?
                .unwrap_or_default();
            let hidden = match workdir.zip(path).filter(|_| directories.is_empty()) {
                Some((workdir, path)) => self.find_hidden_deletions(workdir, path, &entries)?,
                None => HashMap::new(),
            };
            let is_absent = is_absent || !hidden.is_empty();
            let is_included =
                |deleted: &TreePath| is_absent && path.is_some() || burst.contains(deleted);
            if is_absent || !burst.is_empty() {
                report = self.undo_committed_deletions(
                    locked.as_ref(),
                    path,
                    0,
                    &is_included,
                    hidden,
                    &message,
                )?;
            }
        }
        if is_absent && report.operation_ids.is_empty() && (source.is_none() || entries.is_empty())
        {
            let count = report.unrestored.len();
            return Err(match report.unrestored.into_iter().next() {
                Some(first) => WorkdirError::NotRestored { first, count },
                None => WorkdirError::NoSuchFile { path: name.into() },
            });
        }
        let scope = Scope::from_paths([path.map_or("", TreePath::as_str)]);
        let mut restored = BTreeSet::new();
        if let Some(source) = source {
            if let Some(locked) = &locked {
                let mut commit = locked.save_edits(&scope, false)?;
                // A file that the restore leaves alone needs no commit.
                commit.skipped.retain(|skipped| {
                    (entries.binary_search_by(|entry| entry.path.as_str().cmp(&skipped.path)))
                        .is_ok()
                });
                require_committed(commit)?;
                locked.require_no_writer(&entries)?;
            }
            restored = self.commit_past_files(
                source,
                path,
                &entries,
                &directories,
                &message,
                &mut report,
            )?;
        }
        report.file_count += restored.len();
        if let Some(locked) = &locked {
            let mut missing_paths = Vec::new();
            // The copies of a named file or set are outside of `scope`, and `source` may have them under other names.
            let (tree, mut copies) = (locked.workdir.get_tree()?, HashMap::new());
            for copy in tree.iter_conflict_copies()? {
                let source_path = &copy.base.source_path;
                if scope.contains(source_path) {
                    copies.insert(copy.path.clone(), copy.base.clone());
                }
            }
            drop(tree);
            let scope = Scope::from_paths(
                (copies.keys().map(TreePath::as_str)).chain([path.map_or("", TreePath::as_str)]),
            );
            let scan = Scanner::new(locked.workdir)
                .with_accepted_mount(path)
                .scan(&scope)?;
            locked.workdir.undo_directory_removals(scan.directories)?;
            let omitted_paths = scan.omitted.into_iter().map(|file| file.path);
            let absent_paths = BTreeSet::from_iter(
                (scan.missing.into_iter().map(|(path, _)| path)).chain(omitted_paths),
            );
            let listed_versions = BTreeSet::from_iter(entries.iter().flat_map(|entry| {
                (entry.base.versions.iter()).map(|version| (&entry.base.source_path, version))
            }));
            let is_listed_copy = |base: &Base| {
                (base.versions.iter())
                    .any(|version| listed_versions.contains(&(&base.source_path, version)))
                    || source.is_none() && absent_paths.contains(&base.source_path)
            };
            for path in &absent_paths {
                if entries
                    .binary_search_by(|entry| entry.path.cmp(path))
                    .is_ok()
                    || copies.get(path).is_some_and(is_listed_copy)
                {
                    report.file_count += usize::from(!restored.contains(path));
                    missing_paths.push(path.clone());
                }
            }
            report.checkout = locked.undo_deletions(missing_paths.clone())?;
            for waiting in &locked.workdir.list_waiting_files()? {
                // A repeated restore finds nothing missing, because the first one has removed the records.
                let may_be_repeated =
                    path == Some(waiting) || report.file_count == 0 && scope.contains(waiting);
                if missing_paths.binary_search(waiting).is_ok()
                    || may_be_repeated && locked.workdir.state.get_record(waiting)?.is_none()
                {
                    report.pending_paths.push(waiting.clone());
                }
            }
            report.checkout.check_io(|path| scope.contains(path))?;
        }
        Ok(report)
    }

    /// Commits those of `entries` and `directories` of `source` that differ from the current tree, and
    /// returns the paths of the files.
    fn commit_past_files(
        &self,
        source: &Tree,
        named_path: Option<&TreePath>,
        entries: &[FileEntry],
        directories: &[TreePath],
        message: &str,
        report: &mut RestoreReport,
    ) -> Result<BTreeSet<TreePath>> {
        let tree = self.repository.get_tree()?;
        let (mut restored, mut replaced_views) = (Vec::new(), Vec::new());
        for entry in entries {
            let current = tree.get_file(&entry.path)?;
            let is_equal = |current: &FileEntry| {
                current.content.get_digest() == entry.content.get_digest()
                    && current.executable == entry.executable
            };
            if !current.as_ref().is_some_and(is_equal)
                && !tree.has_unchanged_versions(source, &entry.base.source_path, named_path)?
            {
                replaced_views.extend(current.clone().filter(FileEntry::is_view));
                restored.push((entry, current.map(|current| current.base)));
            }
        }
        let sets = RestoredSets::find(restored.iter().map(|(entry, _)| *entry), source, &tree)?;
        restored.retain(|(entry, _)| !sets.contains(entry));
        restored.extend(sets.parts.iter().map(|(part, base)| (part, base.clone())));
        sort_keeping_sets(&mut restored, |(entry, _)| &entry.path, |_| ());
        let markers = (directories.iter())
            .filter_map(|directory| tree.derive_marker_creation(directory).transpose())
            .collect::<Result<Vec<_>, _>>()?;
        let mut last_deletions = HashMap::new();
        for (entry, _) in restored.iter().filter(|(_, base)| base.is_none()) {
            let deletion = tree.find_deletion(&entry.path)?;
            if let Some(deletion) = deletion
                && tree.list_live_entries(&entry.path)?.is_empty()
            {
                last_deletions.insert(entry.path.clone(), deletion);
            }
        }
        drop(tree);
        let deleted = self.load_deleted_files(last_deletions)?;
        // Every absent input is requested before the first error is returned.
        let views = restored.iter().filter(|(entry, _)| entry.is_view());
        let view_errors = Vec::from_iter(views.filter_map(|(view, _)| self.open_view(view).err()));
        self.require_contents(restored.iter().map(|(entry, _)| *entry))?;
        view_errors.into_iter().try_for_each(Err)?;
        // A view is in no operation, so the history would not keep the file that is replaced.
        let mut view_bases = self.commit_views(&replaced_views, true, &mut report.operation_ids)?;
        (report.operation_ids).extend(self.commit_entries(Vec::new(), markers, message)?);
        for batch in split_batches(&restored, |(entry, _)| &entry.path) {
            let (mut copies, mut edits, mut batch_sets) = (Vec::new(), Vec::new(), BTreeSet::new());
            for (entry, base) in batch {
                let deleted = deleted.files.get(&entry.path);
                let base = (view_bases.remove(&entry.path))
                    .or_else(|| base.clone())
                    .or_else(|| deleted.map(|file| file.get_base()));
                copies.push((*entry, base));
                edits.extend(deleted.map(|file| file.derive_deletion_edit()));
                batch_sets.extend(FileSet::find(&entry.path));
            }
            let is_in_batch = |edit: &&Edit| {
                FileSet::find(&edit.path).is_some_and(|set| batch_sets.contains(&set))
            };
            edits.extend(sets.deletions.iter().filter(is_in_batch).cloned());
            (report.operation_ids).extend(self.commit_entries(copies, edits, message)?);
        }
        let paths = restored.iter().map(|(entry, _)| entry.path.clone());
        Ok(paths.collect())
    }

    /// Commits `edits`, and the content of each of `copies` at its own path in place of a base.
    pub(super) fn commit_entries(
        &self,
        copies: Vec<(&FileEntry, Option<Base>)>,
        mut edits: Vec<Edit>,
        message: &str,
    ) -> Result<Vec<OperationId>> {
        let (views, copies): (Vec<_>, Vec<_>) =
            copies.into_iter().partition(|(entry, _)| entry.is_view());
        edits.extend(
            self.copy_entries(
                (copies.into_iter()).map(|(entry, base)| (entry, &entry.path, base)),
            )?,
        );
        let mut writer = self.repository.lock()?;
        edits.extend(self.import_views(&mut writer, views, true)?);
        Ok(writer.commit(edits, message)?.operation_ids)
    }

    /// Records each of the current `views` as a version, which is a delta of a member if `allows_delta`.
    /// It adds the operations to `operation_ids`, and returns the new base of each path.
    pub fn commit_views(
        &self,
        views: &[FileEntry],
        allows_delta: bool,
        operation_ids: &mut Vec<OperationId>,
    ) -> Result<HashMap<TreePath, Base>> {
        if views.is_empty() {
            return Ok(HashMap::new());
        }
        let mut writer = self.repository.lock()?;
        let views = views.iter().map(|view| (view, Some(view.base.clone())));
        let edits = self.import_views(&mut writer, views.collect(), allows_delta)?;
        let commit = writer.commit(edits, "Record the merge of concurrent versions")?;
        operation_ids.extend(commit.operation_ids);
        Ok(commit.bases.into_iter().collect())
    }

    /// Stores the content of each of `views`, and returns the edits that the caller commits with `writer`.
    pub(super) fn import_views(
        &self,
        writer: &mut RepositoryWriter,
        views: Vec<(&FileEntry, Option<Base>)>,
        allows_delta: bool,
    ) -> Result<Vec<Edit>> {
        if views.is_empty() {
            return Ok(Vec::new());
        }
        let importer = Importer::new(self.repository, &writer.get_epoch_key()?)?;
        let mut edits = Vec::new();
        for (view, base) in views {
            let content = match allows_delta {
                true => self.import_view(&importer, view)?,
                false => importer.import_version(&mut self.read_view(view)?, None)?.0,
            };
            let file = FileData {
                content,
                size: view.size,
                mtime_ns: view.mtime_ns,
                executable: view.executable,
            };
            edits.push(Edit {
                path: view.path.clone(),
                file: Some(file),
                base,
            });
        }
        importer.flush()?;
        Ok(edits)
    }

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
        let versions = LiveVersions::new(self.repository.get_tree()?)?;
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
        let paths: Vec<_> = copies
            .iter()
            .map(|copy| &copy.path)
            .chain(&part_paths)
            .collect();
        let mut report = RestoreReport {
            file_count: copies.len(),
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
            if let Some(kept_copy) = kept_copy {
                locked.require_deleted_copy(kept_copy, &copies)?;
            }
            // One operation with edits of several copies would not tell what each was edited from.
            let group_length = match resolution {
                Resolution::Keep(_) => paths.len(),
                _ => {
                    locked.write_merge_journal(&copies)?;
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
                let result = locked.commit(&options, true).and_then(require_committed);
                if result.is_err() {
                    // The next lock repeats a failed recovery.
                    let _ = locked.recover_merge();
                }
                report.operation_ids.extend(result?);
            }
            shown_base = locked
                .workdir
                .state
                .get_record(path)?
                .map(|record| record.base);
        }
        // The commit may have changed which version has the name, and made a real file of an edited copy.
        let versions = LiveVersions::new(self.repository.get_tree()?)?;
        let mut entries = Vec::new();
        for path in &part_paths {
            entries.extend(versions.list_entries(path)?);
        }
        for copy in copies.iter().map(|copy| versions.tree.get_file(&copy.path)) {
            entries.extend(copy?.filter(|copy| !copy.is_conflict()));
        }
        drop(versions);
        if compared.is_some_and(|compared| {
            // The parts of a copy without a main part are in no compared version.
            let is_listed =
                |entry: &&FileEntry| entry.base.source_path == *path || !entry.is_conflict();
            compared.iter().any(|entry| !entries.contains(entry))
                || entries
                    .iter()
                    .filter(is_listed)
                    .any(|entry| !compared.contains(entry))
        }) {
            return Err(create_changed_error());
        }
        let find_entry = |path: &TreePath| entries.iter().find(|entry| entry.path == *path);
        let is_shown = |entry: &&FileEntry| {
            shown_base
                .as_ref()
                .is_some_and(|base| entry.base.overlaps(base))
        };
        let kept = match kept_copy {
            Some(copy) => find_entry(copy).or(copies.iter().find(|entry| entry.path == *copy)),
            None => entries.iter().find(is_shown).or(find_entry(path)),
        };
        // A part that this device's version lacks stands for its set, and not for a deletion of it.
        if let (None, Some(set)) = (kept, set)
            && let Some(main) = set.list_main_paths().iter().find_map(find_entry)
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
        let edited_copies = Vec::from_iter(copies.iter().filter_map(|original| {
            let edited = find_entry(&original.path).filter(|entry| !entry.is_conflict())?;
            Some(EditedCopy { original, edited })
        }));
        let merged = match (resolution, kept) {
            _ if entries.is_empty() => None,
            (Resolution::Merge(choices), _) => {
                Some(self.merge_entries(path, &entries, &edited_copies, choices))
            }
            (Resolution::Tool(run_tool), _) => {
                Some(self.merge_entries_with_tool(path, &entries, &edited_copies, run_tool))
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
            locked
                .as_ref()
                .map(|locked| locked.checkout(None))
                .transpose()?;
        }
        let merged = merged.transpose()?;
        let (mut writer, mut edits) = match merged {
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
        for edit in &mut edits {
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
        if !edits.is_empty() {
            let message = format!("Resolve the conflict in {path:.200}");
            let mut writer = writer.take().map_or_else(|| self.repository.lock(), Ok)?;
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

    /// Returns edits that write each entry's content to a path, superseding a base. It fails unless this
    /// device holds that content.
    pub(super) fn copy_entries<'a>(
        &self,
        copies: impl IntoIterator<Item = (&'a FileEntry, &'a TreePath, Option<Base>)>,
    ) -> Result<Vec<Edit>> {
        let copies = Vec::from_iter(copies);
        self.require_custody(copies.iter().map(|(entry, ..)| *entry))?;
        let edits = copies.into_iter().map(|(entry, path, base)| {
            let file = FileData {
                content: self.read_content(entry)?,
                size: entry.size,
                mtime_ns: entry.mtime_ns,
                executable: entry.executable,
            };
            Ok(Edit {
                path: path.clone(),
                file: Some(file),
                base,
            })
        });
        edits.collect()
    }
}

/// Returns the operations of `commit`, or fails if it left out a file that may have an edit.
pub(super) fn require_committed(commit: CommitReport) -> Result<Vec<OperationId>> {
    let mut skipped = (commit.skipped.into_iter())
        .filter(|skipped| skipped.reason.is_error() || skipped.reason == SkipReason::BeingWritten);
    match skipped.next() {
        Some(first) => Err(WorkdirError::NotCommitted {
            first,
            count: 1 + skipped.count(),
        }),
        None => Ok(commit.operation_ids),
    }
}

/// Splits `items`, in which the parts of a set are adjacent, into transactions that split no set.
pub(super) fn split_batches<T>(
    mut items: &[T],
    get_path: impl Fn(&T) -> &TreePath,
) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let last_index = items.len().min(MAX_BATCH_FILES).checked_sub(1)?;
        let last_path = get_path(&items[last_index]);
        let other_parts = (items[last_index + 1..].iter())
            .take_while(|item| FileSet::is_shared(last_path, get_path(item)));
        items.split_off(..last_index + 1 + other_parts.count())
    })
}

impl Locked<'_> {
    /// Commits the edits in `scope`.
    pub(super) fn save_edits(
        &self,
        scope: &Scope,
        includes_deletions: bool,
    ) -> Result<CommitReport> {
        let options = CommitOptions {
            scope: Some(scope),
            allow_mass_deletion: true,
            ..CommitOptions::default()
        };
        self.commit(&options, includes_deletions)
    }

    /// Fails if a program is writing a file that one of `entries` would replace. No checkout could update that
    /// file, and the program's next write would conflict with the restored version.
    fn require_no_writer(&self, entries: &[FileEntry]) -> Result<()> {
        let tree = self.workdir.repository.get_tree()?;
        let mut directories = DirectoryCache::new(&self.workdir.root);
        for entry in entries {
            if (tree.get_file(&entry.path)?)
                .is_some_and(|current| current.content.get_digest() != entry.content.get_digest())
                && self.workdir.is_being_written(&mut directories, &entry.path)
            {
                return Err(WorkdirError::OpenForWriting {
                    path: entry.path.clone(),
                });
            }
        }
        Ok(())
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

    /// Runs a checkout that also writes the missing files at `paths`, whether or not they are pinned.
    fn undo_deletions(&self, paths: Vec<TreePath>) -> Result<CheckoutReport> {
        let repository = &self.workdir.repository;
        let (tree, selection) = (
            repository.get_tree()?,
            repository.manage_files().get_selection()?,
        );
        let (mut update, mut unpinned) = (StateUpdate::default(), Vec::new());
        for path in paths {
            if let Some(entry) = tree.get_file(&path)?
                && !repository
                    .manage_files()
                    .is_selected_by_rules(&selection, &entry)?
            {
                unpinned.push(entry);
            }
            update.records.push((path.clone(), None));
            update.pending.push((path, None));
        }
        drop(tree);
        self.workdir.state.apply(&update)?;
        unpinned.sort_by_key(|entry| entry.size);
        let tasks = unpinned.iter().map(|entry| Task {
            path: entry.path.clone(),
            record: None,
            entry: Some(entry.clone()),
            has_lost_base: false,
            has_moved_base: false,
        });
        let unpinned_report = self.run_tasks(tasks)?;
        let mut report = self.checkout(None)?;
        report.blocked.extend(unpinned_report.blocked);
        report.io_failures.extend(unpinned_report.io_failures);
        repository.manage_files().require_contents(&unpinned)?;
        Ok(report)
    }
}
