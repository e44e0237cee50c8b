//! Makes a working directory of an existing copy of a repository's files.

use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    path::Path,
};

use gannet_content::{Digest, MAX_UNCHUNKED_BYTES, PreviousVersion, get_thread_pool};
use gannet_core::scan_segments;
use gannet_local::{
    CONFLICT_MARKER, FileEntry, Importer, LogOptions, Tree, tree::format_conflict_path,
};
use gannet_model::{EpochKey, FileSet, LogEvent, TreePath, history::OperationView};
use rayon::prelude::*;

use super::{
    BlockedFile, Locked, Scope, SkipReason, SkippedPath, Workdir,
    database::Header,
    durability::issue_stat,
    error::CheckoutError,
    examine::compute_prefix_digest,
    file_sets::sort_keeping_sets,
    filesystem::{Directory, DirectoryCache, FileStat, Node},
    ignore::{IgnoreRules, MissingPathMatcher, is_unsynced_path},
    record::Record,
    scanner::{Candidate, Scan, Scanner},
    state::{StateUpdate, Variable},
};
use crate::{FileManager, ManageFiles, Result, WorkdirError};

/// The files of its own that a copy may have, however few it shares with the repository.
const MIN_ALLOWED_FOREIGN_FILES: usize = 100;
/// The records that one transaction of an upgrade rewrites. Their pages fit into the space of the spare file.
const UPGRADE_PAGE_LENGTH: usize = 512;

/// Compares the files of a directory with a tree by path and size.
struct OverlapCounter<'a> {
    tree: &'a Tree,
    root_path: &'a Path,
    has_equal_size: bool,
    shared_count: usize,
    foreign_count: usize,
    /// The `foreign_count` above which the rest of the directory cannot change the result.
    max_foreign_count: usize,
}

impl FileManager<'_> {
    /// Makes `path` the working directory if it is a copy of the repository's files, and else returns `None`.
    pub fn adopt_directory(&self, path: &Path) -> Result<Option<Workdir>> {
        if !self.is_adoptable(path)? {
            return Ok(None);
        }
        let workdir = Workdir::create(self.repository, path)?;
        workdir.adopt_files()?;
        self.repository.update_config(|config| -> Result<()> {
            config.working_directory = Some(workdir.get_root().to_owned());
            Ok(())
        })?;
        Ok(Some(workdir))
    }

    /// Returns whether `path` has no file that a commit would record, or is mostly a copy of this
    /// repository's files. The first commit in any other directory would publish unrelated files.
    pub fn is_adoptable(&self, path: &Path) -> Result<bool> {
        let tree = self.repository.get_tree()?;
        let mut counter = OverlapCounter {
            tree: &tree,
            root_path: path,
            has_equal_size: false,
            shared_count: 0,
            foreign_count: 0,
            max_foreign_count: tree
                .iter_files(None)?
                .count()
                .max(MIN_ALLOWED_FOREIGN_FILES),
        };
        let root = Directory::open(path).map_err(WorkdirError::from_io("open", path))?;
        counter.add_directory(&root, "", &IgnoreRules::new(false))?;
        Ok(counter.shared_count + counter.foreign_count == 0
            || counter.has_equal_size
                && counter.foreign_count <= counter.shared_count.max(MIN_ALLOWED_FOREIGN_FILES))
    }

    /// Returns the key that the operation of `entry` is encrypted with.
    fn find_epoch_key(&self, entry: &FileEntry) -> Result<Option<EpochKey>> {
        let mut segments = scan_segments(
            self.repository.get_history()?,
            self.repository.get_id(),
            entry.position - 1,
            entry.position,
        );
        let epoch = segments.next().transpose()?.and_then(|(stored, segment)| {
            let mut operations = OperationView::iter_segment(&stored, &segment);
            operations
                .find(|operation| operation.get_id() == entry.version)?
                .get_epoch()
                .copied()
        });
        epoch.map_or(Ok(None), |epoch| {
            Ok(self.repository.get_epoch_key(&epoch)?)
        })
    }
}

/// Returns each of `entries` under those of its conflict names that are in `paths`.
fn list_conflict_copies(entries: &[FileEntry], paths: &HashSet<&TreePath>) -> Vec<FileEntry> {
    let copies = entries.iter().flat_map(|entry| {
        // A later attempt names a copy only if another file has the name of the one before.
        (0..)
            .map(|attempt| format_conflict_path(&entry.path, &entry.version, attempt))
            .take_while(|path| paths.contains(path))
            .map(|path| FileEntry {
                path,
                ..entry.clone()
            })
    });
    copies.collect()
}

impl OverlapCounter<'_> {
    fn add_directory(
        &mut self,
        directory: &Directory,
        path: &str,
        rules: &IgnoreRules,
    ) -> Result<()> {
        let absolute_path = self.root_path.join(path);
        let describe_error = |error| WorkdirError::from_io("read", &absolute_path)(error);
        let rules = rules
            .enter_directory(directory, path)
            .map_err(describe_error)?;
        for name in directory.list_names().map_err(describe_error)? {
            let path = match TreePath::new(format!("{path}/{name}").trim_start_matches('/')) {
                _ if self.foreign_count > self.max_foreign_count => break,
                Ok(path) if !is_unsynced_path(&name) => path,
                _ => continue,
            };
            match directory.get_node(&name).map_err(describe_error)? {
                Some(Node::Directory) if !rules.is_ignored(&path, true) => {
                    let child = directory.open_child(&name).map_err(describe_error)?;
                    self.add_directory(&child, &path, &rules)?;
                }
                Some(Node::File(stat)) => match self.tree.get_file(&path)? {
                    Some(entry) => {
                        self.shared_count += 1;
                        self.has_equal_size |= entry.size == stat.size;
                    }
                    None => self.foreign_count += usize::from(!rules.is_ignored(&path, false)),
                },
                _ => {}
            }
        }
        Ok(())
    }
}

impl Workdir {
    /// Bases each untracked file on the current or earlier version of its path that it equals, and
    /// rebuilds the blocks of the current ones. An outdated copy is then updated, and is no conflict.
    pub fn adopt_files(&self) -> Result<()> {
        let locked = self.lock()?;
        self.forget_copied_records()?;
        locked.adopt_files()
    }

    /// Removes each record that does not describe the very file at its path. A copy of a working directory has the
    /// records of the original, by which a file that the copy lacks or has in part would count as a deletion or an edit.
    fn forget_copied_records(&self) -> Result<()> {
        let (mut directories, mut update) =
            (DirectoryCache::new(&self.root), StateUpdate::default());
        self.state.for_each_stat("", |path, recorded| {
            let path = TreePath::new_unchecked(path);
            if !matches!(directories.get_node(&path), Ok(Some(Node::File(stat))) if stat.inode == recorded.inode) {
                update.records.push((path, None));
            }
        })?;
        if update.records.is_empty() {
            return Ok(());
        }
        (update.variables).extend([
            (Variable::CheckoutCursor, None),
            (Variable::RecordCursor, None),
        ]);
        self.state.apply(&update)?;
        Ok(self.state.sync()?)
    }

    /// Calls `visit` with each current file or set within `prefix`, and then with the versions of each
    /// operation in the history unless its last result was `true`. Those are visited again under each of
    /// `conflict_paths` that is their conflict name.
    fn visit_versions(
        &self,
        prefix: Option<&TreePath>,
        conflict_paths: &HashSet<&TreePath>,
        mut visit: impl FnMut(&[FileEntry]) -> bool,
    ) -> Result<()> {
        let (mut is_done, mut parts) = (false, Vec::new());
        for entry in self.repository.get_tree()?.iter_files(prefix)? {
            match entry? {
                entry if FileSet::find(&entry.path).is_some() => parts.push(entry),
                entry => is_done = visit(&[entry]),
            }
        }
        sort_keeping_sets(&mut parts, |part| &part.path, |_| ());
        for set in parts.chunk_by(|left, right| FileSet::is_shared(&left.path, &right.path)) {
            is_done = visit(set);
        }
        if !is_done {
            let options = LogOptions {
                path: prefix.cloned(),
                ..LogOptions::default()
            };
            self.repository.for_each_log_entry(&options, |operation| {
                if let (LogEvent::Changed(payload), false) =
                    (&operation.event, operation.is_revoked)
                {
                    let entries = (payload.changes.iter())
                        .filter_map(|change| FileEntry::from_change(&operation, change));
                    let entries = Vec::from_iter(entries);
                    visit(&entries);
                    if !conflict_paths.is_empty() {
                        visit(&list_conflict_copies(&entries, conflict_paths));
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Returns `None` if the file cannot be read or changes. The next commit then examines it.
    fn hash_file(
        &self,
        directories: &mut DirectoryCache,
        candidate: &Candidate,
        clock_ns: i64,
    ) -> Option<(Digest, FileStat, Option<Header>)> {
        let (directory, _) = directories.open_parent(&candidate.path).ok()?;
        let file = self.open_guarded(directory, &candidate.path).ok()?;
        let stat = issue_stat(&file, candidate.stat, clock_ns).ok()?;
        let header = Header::read(&file).ok()?;
        let digest = compute_prefix_digest(&file, stat.size).ok()?;
        (file.read_stat().ok()? == candidate.stat).then_some((digest, stat, header))
    }
}

impl Locked<'_> {
    /// Completes records that are new, lost or from release 0.3.0, so that no command takes their absence
    /// for an edit. After a crash, the next call repeats it.
    pub(super) fn initialize_records(&self) -> Result<()> {
        let (workdir, state) = (self.workdir, &self.workdir.state);
        if state.get_variable(Variable::IsInitialized)?.is_some() {
            return Ok(());
        }
        // An eviction by release 0.3.0 left the cursor, so files that were selected again never returned.
        if state.get_variable(Variable::CheckoutCursor)?.is_some() {
            state.set_variable(Variable::CheckoutCursor, None)?;
        }
        if state.has_tracked_files()? {
            workdir.upgrade_unread_files()?;
            // That release trusted the metadata of files that had a writer, or were not on disk.
            let mut records = workdir.invalidate_all_stats()?.records;
            // On a full disk, the write-ahead log must stay small, or `evict` could not start.
            while !records.is_empty() {
                let start = records.len().saturating_sub(UPGRADE_PAGE_LENGTH);
                state.truncate_wal()?;
                state.apply(&StateUpdate {
                    records: records.split_off(start),
                    ..StateUpdate::default()
                })?;
            }
            state.set_variable(Variable::IsInitialized, Some(Vec::new()))?;
        } else if workdir.repository.get_state()?.get_position() > 0 {
            self.adopt_files()?;
        }
        Ok(())
    }

    fn adopt_files(&self) -> Result<()> {
        let workdir = self.workdir;
        let mut candidates = match workdir.repository.get_state()?.get_position() {
            0 => return Ok(()),
            _ => Scanner::new(workdir).scan(&Scope::all())?.candidates,
        };
        candidates.retain(|candidate| candidate.record.is_none());
        if candidates.is_empty() {
            return Ok((workdir.state).set_variable(Variable::IsInitialized, Some(Vec::new()))?);
        }
        workdir.store_absent_rules(candidates.iter().map(|candidate| &candidate.path))?;
        let mut update = self.match_candidates(&candidates, None)?;
        (update.variables).push((Variable::IsInitialized, Some(Vec::new())));
        self.record_adopted_files(update)
    }

    /// Leaves out of `scan` each untracked file that may be a copy of a view that is not computed yet.
    /// Its version would have no ancestor, and so would stop the merging of its path on every device.
    pub(super) fn defer_possible_views(&self, scan: &mut Scan) -> Result<()> {
        if scan
            .candidates
            .iter()
            .all(|candidate| candidate.record.is_some())
        {
            return Ok(());
        }
        let (tree, files) = (
            self.workdir.get_tree()?,
            self.workdir.repository.manage_files(),
        );
        let concurrent = tree.list_concurrent_versions()?.into_iter();
        let concurrent = HashSet::<_>::from_iter(concurrent.map(|entries| entries[0].path.clone()));
        let mut deferred = HashSet::new();
        for Candidate { path, record, .. } in &scan.candidates {
            if record.is_none()
                && concurrent.contains(path)
                && files.is_view_pending(&tree, path)?
            {
                deferred.insert(path.clone());
                scan.skipped.push(SkippedPath {
                    path: path.to_string(),
                    reason: SkipReason::MergePending,
                });
            }
        }
        (scan.candidates).retain(|candidate| !deferred.contains(&candidate.path));
        Ok(())
    }

    /// Adopts those of `blocked` that equal a version of their path, and that no commit examines because
    /// an ignore rule matches them, or that waited for their view. Returns whether there were any.
    pub(super) fn adopt_ignored_files(&self, blocked: &[BlockedFile]) -> Result<bool> {
        let (workdir, mut update) = (self.workdir, StateUpdate::default());
        let mut matcher = MissingPathMatcher::new(workdir);
        let mut directories = DirectoryCache::new(&workdir.root);
        let untracked_reason = CheckoutError::UntrackedFile.to_string();
        for BlockedFile { path, reason } in blocked {
            if *reason == untracked_reason
                && (matches!(matcher.is_ignored(path, false), Ok(true))
                    || workdir
                        .get_tree()?
                        .get_file(path)?
                        .is_some_and(|entry| entry.is_view()))
                && let Ok(Some(Node::File(stat))) = directories.get_node(path)
            {
                let candidate = Candidate::new(path, stat, None, true);
                (update.records).extend(self.match_candidates(&[candidate], Some(path))?.records);
            }
        }
        match update.records.is_empty() {
            true => Ok(false),
            false => self.record_adopted_files(update).map(|()| true),
        }
    }

    /// Returns a record for each of `candidates`, which are within `prefix`, that equals a version of its path.
    fn match_candidates(
        &self,
        candidates: &[Candidate],
        prefix: Option<&TreePath>,
    ) -> Result<StateUpdate> {
        let workdir = self.workdir;
        let clock_ns = self.read_clock_ns()?;
        // Only a file with the size of some version of its path is worth hashing.
        let mut sizes: HashMap<_, _> = (candidates.iter())
            .map(|candidate| (&candidate.path, candidate.stat.size))
            .collect();
        let conflict_paths = HashSet::from_iter(
            (sizes.keys().copied()).filter(|path| path.contains(CONFLICT_MARKER)),
        );
        workdir.visit_versions(prefix, &conflict_paths, |entries| {
            for entry in entries {
                if sizes.get(&entry.path) == Some(&entry.size) {
                    sizes.remove(&entry.path);
                }
            }
            sizes.is_empty()
        })?;
        let paths = HashSet::<_>::from_iter(candidates.iter().map(|candidate| &candidate.path));
        let views = workdir
            .repository
            .manage_files()
            .list_edited_views(&paths, prefix)?;
        views.iter().for_each(|view| _ = sizes.remove(&view.path));
        let sets = HashSet::<_>::from_iter(
            (paths.iter()).filter_map(|path| FileSet::find(path).filter(|set| set.is_main(path))),
        );
        let candidates: Vec<_> = (candidates.iter())
            .filter(|candidate| !sizes.contains_key(&candidate.path))
            .collect();
        let files = (candidates.par_iter()).map_init(
            || DirectoryCache::new(&workdir.root),
            |directories, candidate| {
                Some((
                    candidate.path.clone(),
                    workdir.hash_file(directories, candidate, clock_ns)?,
                ))
            },
        );
        let mut files: HashMap<_, _> = get_thread_pool().install(|| files.flatten().collect());
        let mut update = StateUpdate::default();
        workdir.visit_versions(prefix, &conflict_paths, |entries| {
            let (equal, different): (Vec<_>, Vec<_>) =
                (entries.iter().filter(|entry| paths.contains(&entry.path))).partition(|entry| {
                    (files.get(&entry.path))
                        .is_some_and(|(digest, ..)| digest == entry.content.get_digest())
                });
            // A set is adopted whole: the commit of an edited one would supersede only its adopted parts.
            let mut equal_sets = HashSet::<_>::from_iter((equal.iter()).filter_map(|entry| {
                FileSet::find(&entry.path).filter(|set| set.is_main(&entry.path))
            }));
            for set in different
                .iter()
                .filter_map(|entry| FileSet::find(&entry.path))
            {
                equal_sets.remove(&set);
            }
            for entry in equal {
                if FileSet::find(&entry.path)
                    .is_none_or(|set| !sets.contains(&set) || equal_sets.contains(&set))
                    && let Some((_, stat, header)) = files.remove(&entry.path)
                {
                    let mut record = Record::new(entry, stat);
                    record.earlier_bases =
                        (workdir.state.unread_links).recover_earlier_bases(&entry.path, stat.inode);
                    record.database = header.map(|header| header.get_volatile_fields());
                    update.records.push((entry.path.clone(), Some(record)));
                }
            }
            files.is_empty()
        })?;
        for mut view in views {
            if let Entry::Occupied(file) = files.entry(view.path.clone())
                && file.get().0 == *view.content.get_digest()
            {
                let (_, stat, header) = file.remove();
                view.size = stat.size;
                let mut record = Record::new(&view, stat);
                record.database = header.map(|header| header.get_volatile_fields());
                update.records.push((view.path, Some(record)));
            }
        }
        Ok(update)
    }

    fn record_adopted_files(&self, mut update: StateUpdate) -> Result<()> {
        let workdir = self.workdir;
        update.variables.extend([
            (Variable::CheckoutCursor, None),
            (Variable::RecordCursor, None),
        ]);
        // Without a record, an outdated file would be committed. So a failure repeats the whole adoption.
        workdir.require_durable_files(&Vec::from_iter(update.list_present_paths()))?;
        workdir.state.apply(&update)?;
        workdir.state.sync()?;
        let paths = update.records.into_iter().map(|(path, _)| path);
        self.store_adopted_content(&Vec::from_iter(paths))?;
        workdir.request_outdated_roots()
    }

    /// Stores the blocks of the adopted files at `paths`, so that no sync fetches them.
    pub(super) fn store_adopted_content(&self, paths: &[TreePath]) -> Result<()> {
        let (workdir, repository) = (self.workdir, &self.workdir.repository);
        if paths.is_empty() || repository.manage_files().get_selection()?.is_compact() {
            return Ok(());
        }
        repository.manage_files().update_wants()?;
        self.rebuild_wanted_blocks()?;
        let (tree, mut directories) = (repository.get_tree()?, DirectoryCache::new(&workdir.root));
        for path in paths {
            // A version that is a delta cannot be rebuilt, but the file has the unchanged chunks of its base.
            if let Some(entry) = tree.get_file(path)?
                && entry.size > MAX_UNCHUNKED_BYTES as u64
                && !repository.is_content_complete(&entry.content)?
                && let Some(epoch_key) = repository.manage_files().find_epoch_key(&entry)?
                && let Ok(file) = (directories.open_parent(path))
                    .and_then(|(parent, _)| workdir.open_guarded(parent, path))
            {
                let (_writer, importer) =
                    (repository.lock()?, Importer::new(repository, &epoch_key)?);
                (importer.get_writer()).write_blocks(&mut &*file, &PreviousVersion::default())?;
                importer.flush_blocks()?;
            }
        }
        Ok(())
    }
}
