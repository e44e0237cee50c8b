//! Compares the working directory's metadata with its records.

use std::collections::{BTreeSet, HashMap, HashSet};

use gannet_content::get_thread_pool;
use gannet_model::TreePath;
use gannet_store::StoreError;

use super::{
    Workdir,
    database::DatabaseFiles,
    directories::DirectoryChanges,
    directory_ids::DirectoryIds,
    filesystem::{FileStat, list_ancestors, split_path},
    ignore::{LOCAL_IGNORE_FILE_NAME, MissingPathMatcher, Verdict, is_unsynced_path, join_path},
    mounts::{MountPoints, PortableStatExt},
    omitted::{Move, OmittedFile, OmittedStatExt, find_moved_files, find_renamed_directories},
    record::Record,
    scope::Scope,
    unread_links::LinkState,
    walk::{FoundFile, Listing, MountPoint, SkipReason, SkippedPath, walk},
};
use crate::Result;

/// A file whose content may differ from its record.
pub(super) struct Candidate {
    pub path: TreePath,
    pub stat: FileStat,
    /// `None` for an untracked file.
    pub record: Option<Record>,
    /// Whether its file system stores the executable flag. If not, `record` has the flag of `stat`.
    pub has_modes: bool,
}

/// What a scan found. Each list is in path order.
#[derive(Default)]
pub(super) struct Scan {
    pub candidates: Vec<Candidate>,
    /// Tracked files that are gone.
    pub missing: Vec<(TreePath, Record)>,
    /// Tracked files that are gone without being deleted.
    pub omitted: Vec<OmittedFile>,
    pub directories: DirectoryChanges,
    pub skipped: Vec<SkippedPath>,
    /// The mount points to remember, if they differ from the remembered ones.
    pub mount_points: Option<MountPoints>,
    /// The ids of the scanned directories with a tracked file that an ignore rule matches.
    pub directory_ids: DirectoryIds,
    /// The directories whose local ignore file has received rules that alone ignore nothing in the scope.
    pub unused_rule_directories: Vec<String>,
    /// The unchanged files that have another name, and that something has read.
    pub read_linked_files: Vec<(TreePath, FileStat)>,
    /// Whether an unchanged file has another name, and nothing has read it.
    pub has_unread_links: bool,
}

impl Scan {
    /// Returns whether a commit has nothing to examine.
    pub fn is_empty(&self) -> bool {
        self.candidates.is_empty()
            && self.missing.is_empty()
            && self.omitted.is_empty()
            && self.directories.is_empty()
    }

    /// Skips the untracked files and directories below each of `directories`.
    pub fn skip_new_files(&mut self, directories: Vec<SkippedPath>) {
        for directory in directories {
            let is_kept = |path: &str| !is_within(path, &directory.path);
            let count = self.candidates.len() + self.directories.added.len();
            (self.candidates).retain(|file| file.record.is_some() || is_kept(&file.path));
            self.directories.added.retain(|path| is_kept(path));
            if self.candidates.len() + self.directories.added.len() < count {
                self.skipped.push(directory);
            }
        }
    }

    /// Reports each of the untracked `files`, and each empty directory of `listing`, that only received rules ignore.
    fn add_retained_paths(&mut self, files: &[&FoundFile], listing: &Listing) {
        let directories = (listing.directories.iter()).filter(|directory| directory.is_empty);
        let paths = (files.iter().map(|file| (&file.path, file.verdict)))
            .chain(directories.map(|directory| (&directory.path, directory.verdict)));
        let mut unused =
            HashSet::<_>::from_iter(listing.retaining_directories.iter().map(String::as_str));
        // A later scan may find files there.
        let skipped = (listing.skipped.iter().map(|(skipped, _)| skipped)).chain(&self.skipped);
        for SkippedPath { path, reason } in skipped {
            if matches!(
                reason,
                SkipReason::Unreadable(_)
                    | SkipReason::Unmounted
                    | SkipReason::BeingWritten
                    | SkipReason::SideFile(_)
            ) {
                unused
                    .retain(|directory| !is_within(path, directory) && !is_within(directory, path));
            }
        }
        for (path, verdict) in paths {
            if let Some(directory) = verdict.get_retaining_directory(path) {
                unused.remove(directory);
                self.skipped.push(SkippedPath {
                    path: path.to_string(),
                    reason: SkipReason::ReceivedRule(join_path(directory, LOCAL_IGNORE_FILE_NAME)),
                });
            }
        }
        self.unused_rule_directories = unused.into_iter().map(str::to_owned).collect();
    }
}

impl Candidate {
    pub fn new(
        path: &TreePath,
        stat: FileStat,
        mut record: Option<Record>,
        has_modes: bool,
    ) -> Self {
        if let Some(record) = record.as_mut().filter(|_| !has_modes) {
            record.stat.executable = stat.executable;
        }
        Self {
            path: path.clone(),
            stat,
            record,
            has_modes,
        }
    }
}

impl Workdir {
    /// Scans `scope`. The files at `forced_paths` are candidates even if their metadata is unchanged.
    pub(super) fn scan(&self, scope: &Scope, forced_paths: &BTreeSet<TreePath>) -> Result<Scan> {
        self.scan_accepting(scope, forced_paths, None)
    }

    /// Like [`Self::scan`], but takes the directory `accepted_mount` as it is, even if it is detached.
    pub(super) fn scan_accepting(
        &self,
        scope: &Scope,
        forced_paths: &BTreeSet<TreePath>,
        accepted_mount: Option<&TreePath>,
    ) -> Result<Scan> {
        let (listing, tracked) =
            get_thread_pool().join(|| walk(self, scope), || self.load_stats(scope));
        let (listing, tracked) = (listing?, tracked?);
        let databases = self.find_database_files(scope, listing.files.iter().flatten())?;
        let Comparison {
            mut changed,
            mut unchanged,
            mut ignored,
            mut missing,
        } = tracked.compare(listing.files.iter().flatten(), forced_paths, &databases);
        let mut scan = Scan {
            skipped: databases.skipped,
            ..Scan::default()
        };
        self.check_mount_points(
            scope,
            &listing.mount_points,
            &changed,
            accepted_mount,
            &mut scan,
        )?;
        let skipped = listing.skipped.iter().map(|(skipped, _)| skipped);
        let unknown: HashSet<_> = (skipped.chain(&scan.skipped))
            .map(|skipped| skipped.path.clone())
            .collect();
        let is_known = |path: &str| {
            !unknown.contains("") && !list_ancestors(path).any(|path| unknown.contains(path))
        };
        missing.retain(|(path, _)| is_known(path) && !is_unsynced_path(path));
        scan.directories = self.scan_directories(scope, &listing.directories, is_known)?;
        let moves = self.find_ignored_moves(&missing, &changed, &ignored)?;
        let moved_files = self.add_missing_files(&missing, &moves, &mut scan)?;
        let moved_paths = HashSet::<_>::from_iter(moved_files.iter().map(|file| &file.path));
        ignored.retain(|file| !moved_paths.contains(&file.path));
        changed.extend(moved_files);
        scan.add_retained_paths(&ignored, &listing);
        scan.directory_ids = DirectoryIds::read_from_parents(
            &self.root_path,
            unchanged.iter().chain(&changed).copied(),
        );
        unchanged.retain(|file| is_known(&file.path));
        for file in &unchanged {
            match file.link_state {
                LinkState::Unlinked => {}
                LinkState::Unread => scan.has_unread_links = true,
                LinkState::Read => scan.read_linked_files.push((file.path.clone(), file.stat)),
            }
        }
        changed.extend(self.find_hidden_edits(unchanged, &listing.mount_points)?);
        changed.retain(|file| is_known(&file.path));
        changed.sort_by_key(|file| &file.path);
        scan.candidates = self.load_candidates(changed, &listing.mount_points)?;
        let reported = (listing.skipped.into_iter()).filter(|(_, is_ignored)| !is_ignored);
        scan.skipped.extend(reported.map(|(skipped, _)| skipped));
        (scan.skipped).sort_by(|left, right| left.path.cmp(&right.path));
        Ok(scan)
    }

    /// Adds the detached directories of `scope` to `scan`, and the mount points to remember.
    fn check_mount_points(
        &self,
        scope: &Scope,
        found: &[MountPoint],
        changed: &[&FoundFile],
        accepted_mount: Option<&TreePath>,
        scan: &mut Scan,
    ) -> Result<()> {
        let previous = self.read_mount_points()?;
        let found: HashMap<_, _> = found.iter().map(|mount| (&mount.path, &mount.id)).collect();
        let paths: BTreeSet<_> = previous.keys().chain(found.keys().copied()).collect();
        let mut current = previous.clone();
        for path in paths.into_iter().filter(|path| scope.intersects(path)) {
            let files = changed.iter().filter(|file| file.path.is_within(path));
            let stats = files.map(|file| file.stat.to_portable()).collect();
            if Some(path) != accepted_mount && self.is_detached(path, previous.get(path), &stats)? {
                scan.skipped.push(SkippedPath {
                    path: path.to_string(),
                    reason: SkipReason::Unmounted,
                });
            } else if let Some(&id) = found.get(path) {
                current.insert(path.clone(), id.clone());
            } else {
                current.remove(path);
            }
        }
        scan.mount_points = (current != previous).then_some(current);
        Ok(())
    }

    /// Returns, by old path, those of the `ignored` files that are one of `missing` in another directory.
    fn find_ignored_moves<'a>(
        &self,
        missing: &[(&'a str, FileStat)],
        changed: &[&'a FoundFile],
        ignored: &[&'a FoundFile],
    ) -> Result<HashMap<&'a str, Move<'a>>> {
        let missing_files = missing.iter().filter(|(_, stat)| !stat.is_omitted());
        let names = HashSet::<_>::from_iter(missing_files.map(|(path, _)| split_path(path).1));
        let files = ignored
            .iter()
            .filter(|file| names.contains(file.path.get_name()));
        let files = Vec::from_iter(files.copied());
        if files.is_empty() {
            return Ok(HashMap::new());
        }
        // FAT and exFAT have no ctime.
        let mut directories = match self.has_modes() {
            true => find_renamed_directories(
                &self.root_path,
                missing,
                changed.iter().chain(ignored).copied(),
            ),
            false => HashMap::new(),
        };
        let directory_ids = self.read_directory_ids()?;
        directories.extend(directory_ids.find_renamed_directories(&self.root_path, &files));
        Ok(find_moved_files(
            &self.root_path,
            missing,
            &directories,
            &files,
        ))
    }

    /// Adds each of `files` to `scan` as missing or as omitted. Returns the targets of those of `moves` that are committed.
    fn add_missing_files<'a>(
        &self,
        files: &[(&str, FileStat)],
        moves: &HashMap<&str, Move<'a>>,
        scan: &mut Scan,
    ) -> Result<Vec<&'a FoundFile>> {
        let mut matcher = MissingPathMatcher::new(self);
        let (mut paths, mut moved_files) = (Vec::new(), Vec::new());
        for &(path, stat) in files {
            let is_ignored = match matcher.is_ignored(path, false) {
                Ok(is_ignored) => is_ignored,
                Err(error) => {
                    scan.skipped.push(SkippedPath {
                        path: path.to_owned(),
                        reason: SkipReason::Unreadable(format!("its ignore rules: {error}")),
                    });
                    continue;
                }
            };
            // The user knows the synced rules, so a move below them is a deletion. Received ones must not cause that.
            let found = moves
                .get(path)
                .filter(|found| is_ignored || found.target.verdict != Verdict::Ignored);
            let is_entering = found.is_some_and(|found| {
                found.target.verdict.is_in_retained_directory()
                    && !found.is_directory_renamed
                    && !matches!(matcher.has_ignored_directory(path), Ok(true))
            });
            let target = found.filter(|_| !is_entering).map(|found| found.target);
            moved_files.extend(target);
            let is_kept = is_entering && found.is_some_and(|found| found.has_same_inode);
            match is_ignored || is_kept || stat.is_omitted() {
                true => scan.omitted.push(OmittedFile {
                    path: TreePath::new_unchecked(path),
                    stat,
                    is_ignored,
                    new_path: target.map(|file| file.path.clone()),
                }),
                false => paths.push(path),
            }
        }
        let records = self.state.get_records(paths.iter().copied())?;
        scan.missing = (paths.into_iter().zip(records))
            .filter_map(|(path, record)| Some((TreePath::new_unchecked(path), record?)))
            .collect();
        Ok(moved_files)
    }

    fn load_candidates(
        &self,
        files: Vec<&FoundFile>,
        mount_points: &[MountPoint],
    ) -> Result<Vec<Candidate>> {
        let records = (self.state).get_records(files.iter().map(|file| file.path.as_str()))?;
        let has_root_modes = self.has_modes();
        let mounts: HashMap<_, _> = (mount_points.iter())
            .map(|mount| (mount.path.as_str(), mount.has_modes))
            .collect();
        let candidates = files.into_iter().zip(records).map(|(file, record)| {
            let has_modes = list_ancestors(&file.path)
                .find_map(|path| mounts.get(path).copied())
                .unwrap_or(has_root_modes);
            Candidate::new(&file.path, file.stat, record, has_modes)
        });
        Ok(candidates.collect())
    }

    fn load_stats(&self, scope: &Scope) -> Result<TrackedFiles, StoreError> {
        let mut tracked = TrackedFiles::default();
        let roots = scope.list_roots();
        for root in &roots {
            self.state.for_each_stat(root, |path, stat| {
                let start = tracked.paths.len();
                tracked.paths.push_str(path);
                tracked.files.push((start..tracked.paths.len(), stat));
            })?;
        }
        if roots.len() > 1 {
            // The root `a` sorts before the root `a.txt`, but `a/b` sorts after it.
            let paths = &tracked.paths;
            tracked
                .files
                .sort_by_key(|(range, _)| &paths[range.clone()]);
        }
        Ok(tracked)
    }
}

/// Returns whether `path` is `directory` or is below it. The empty path is the root.
fn is_within(path: &str, directory: &str) -> bool {
    directory.is_empty() || list_ancestors(path).any(|ancestor| ancestor == directory)
}

/// The recorded metadata of many files, in path order, in two allocations.
#[derive(Default)]
struct TrackedFiles {
    paths: String,
    files: Vec<(std::ops::Range<usize>, FileStat)>,
}

/// How the files of a walk differ from the [`TrackedFiles`]. Each list is in path order.
#[derive(Default)]
struct Comparison<'a> {
    /// The files that are untracked or have other metadata.
    changed: Vec<&'a FoundFile>,
    /// The files that have their recorded metadata.
    unchanged: Vec<&'a FoundFile>,
    /// The untracked files that an ignore rule matches.
    ignored: Vec<&'a FoundFile>,
    missing: Vec<(&'a str, FileStat)>,
}

impl TrackedFiles {
    fn compare<'a>(
        &'a self,
        files: impl Iterator<Item = &'a FoundFile>,
        forced_paths: &BTreeSet<TreePath>,
        databases: &DatabaseFiles,
    ) -> Comparison<'a> {
        let (mut tracked, mut comparison) = (self.iter().peekable(), Comparison::default());
        for file in files {
            while let Some(missing) = tracked.next_if(|(path, _)| *path < file.path.as_str()) {
                comparison.missing.push(missing);
            }
            match tracked.next_if(|(path, _)| *path == file.path.as_str()) {
                _ if databases.side_paths.contains(file.path.as_str()) => {}
                Some(_) if databases.logged_paths.contains(file.path.as_str()) => {
                    comparison.changed.push(file)
                }
                Some((_, stat)) if stat == file.stat && !forced_paths.contains(&file.path) => {
                    comparison.unchanged.push(file)
                }
                None if file.verdict.is_ignored() => comparison.ignored.push(file),
                _ => comparison.changed.push(file),
            }
        }
        comparison.missing.extend(tracked);
        comparison
    }

    fn iter(&self) -> impl Iterator<Item = (&str, FileStat)> {
        self.files
            .iter()
            .map(|(range, stat)| (&self.paths[range.clone()], *stat))
    }
}
