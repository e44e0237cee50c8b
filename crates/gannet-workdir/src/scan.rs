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
    filesystem::{FileStat, list_ancestors},
    ignore::{MissingPathMatcher, PendingRules, is_version_control_path},
    mounts::{MountPoints, PortableStatExt},
    omitted::{OmittedFile, OmittedStatExt, find_moved_files, find_renamed_directories},
    record::Record,
    scope::Scope,
    walk::{FoundFile, MountPoint, SkipReason, SkippedPath, walk},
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
}

impl Scan {
    /// Returns whether a commit has nothing to examine.
    pub fn is_empty(&self) -> bool {
        self.candidates.is_empty()
            && self.missing.is_empty()
            && self.omitted.is_empty()
            && self.directories.is_empty()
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
        let pending_rules = self.load_pending_rules()?;
        let (listing, tracked) = get_thread_pool().join(
            || walk(self, scope, &pending_rules),
            || self.load_stats(scope),
        );
        let (listing, tracked) = (listing?, tracked?);
        let databases = self.find_database_files(scope, listing.files.iter().flatten())?;
        let Comparison {
            mut changed,
            mut unchanged,
            ignored,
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
        missing.retain(|(path, _)| is_known(path) && !is_version_control_path(path));
        scan.directories = self.scan_directories(scope, &listing.directories, is_known)?;
        self.add_missing_files(&missing, pending_rules, &mut scan)?;
        // FAT and exFAT have no ctime.
        let mut renamed_directories = match !scan.omitted.is_empty() && self.has_modes() {
            true => find_renamed_directories(
                &self.root_path,
                &missing,
                changed.iter().chain(&ignored).copied(),
            ),
            false => HashMap::new(),
        };
        let directory_ids = self.read_directory_ids()?;
        renamed_directories.extend(directory_ids.find_renamed_directories(
            &self.root_path,
            &scan.omitted,
            &ignored,
        ));
        changed.extend(find_moved_files(
            &self.root_path,
            &mut scan.omitted,
            &renamed_directories,
            ignored,
        ));
        scan.directory_ids = DirectoryIds::read_from_parents(
            &self.root_path,
            unchanged.iter().chain(&changed).copied(),
        );
        unchanged.retain(|file| is_known(&file.path));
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

    /// Adds each of `files` to `scan` as missing or as omitted.
    fn add_missing_files(
        &self,
        files: &[(&str, FileStat)],
        pending_rules: PendingRules,
        scan: &mut Scan,
    ) -> Result<()> {
        let mut matcher = MissingPathMatcher::new(self).with_pending(pending_rules);
        let mut paths = Vec::new();
        for &(path, stat) in files {
            match matcher.is_ignored(path, false) {
                Ok(false) if !stat.is_omitted() => paths.push(path),
                Ok(is_ignored) => scan.omitted.push(OmittedFile {
                    path: TreePath::new_unchecked(path),
                    stat,
                    is_ignored,
                    new_path: None,
                }),
                Err(error) => scan.skipped.push(SkippedPath {
                    path: path.to_owned(),
                    reason: SkipReason::Unreadable(format!("its ignore rules: {error}")),
                }),
            }
        }
        let records = self.state.get_records(paths.iter().copied())?;
        scan.missing = (paths.into_iter().zip(records))
            .filter_map(|(path, record)| Some((TreePath::new_unchecked(path), record?)))
            .collect();
        Ok(())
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
                None if file.is_ignored => comparison.ignored.push(file),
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
