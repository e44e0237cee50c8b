//! Restores earlier versions. It commits first, so it cannot discard an edit.

use std::collections::{BTreeSet, HashMap};

use gannet_core::OperationId;
use gannet_local::{FileEntry, Importer, RepositoryWriter, Tree};
use gannet_model::{Base, Edit, FileData, FileSet, TreePath};

use super::{
    CheckoutReport, CommitOptions, CommitReport, Locked, SkipReason, Workdir, WorkdirError,
    deletions::UnrestoredFile,
    file_sets::{RestoredSets, sort_keeping_sets},
    filesystem::DirectoryCache,
    plan::Task,
    scanner::Scanner,
    scope::Scope,
    state::StateUpdate,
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

    /// Runs a checkout that also writes the missing files at `paths`, whether or not they are pinned.
    pub(super) fn undo_deletions(&self, paths: Vec<TreePath>) -> Result<CheckoutReport> {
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
