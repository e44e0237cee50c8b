//! Finds how the working directory differs from its records, by metadata. A scan changes no record.
//!
//! [`walk`] lists the files, and [`comparison`] sorts them into changed, unchanged and missing ones. The other
//! modules correct that for what metadata alone gets wrong: drives, ignored files and file systems without ctimes.

mod comparison;
mod directory_ids;
mod hidden_edits;
mod ignored_moves;
mod mounts;
mod walk;

use std::collections::{BTreeSet, HashMap, HashSet};

use gannet_content::get_thread_pool;
use gannet_model::TreePath;

use self::{
    comparison::{Comparison, TrackedFiles},
    walk::{FoundDirectory, Listing, MountPoint, walk},
};
pub(crate) use self::{
    hidden_edits::has_separate_ctime,
    ignored_moves::is_created_before,
    mounts::{PortableStat, PortableStatExt},
    walk::FoundFile,
};
use crate::{
    Result, Scope, SkipReason, SkippedPath, Workdir,
    directories::DirectoryChanges,
    filesystem::{FileStat, list_ancestors},
    ignore::{LOCAL_IGNORE_FILE_NAME, MissingPathMatcher, is_unsynced_path, join_path},
    omitted::OmittedFile,
    record::Record,
    state::{DirectoryId, DirectoryState, MountPoints, State},
    unread_links::LinkState,
};

/// Scans one working directory. It needs no lock.
#[derive(Clone, Copy)]
pub(super) struct Scanner<'a> {
    workdir: &'a Workdir,
    forced_paths: &'a BTreeSet<TreePath>,
    accepted_mount: Option<&'a TreePath>,
}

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
    mount_points: Option<MountPoints>,
    /// The ids of the scanned directories with a tracked file that an ignore rule matches.
    directory_ids: Vec<(String, DirectoryId)>,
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

    /// Stores what later scans need of this one.
    pub fn store_evidence(&self, state: &State) -> Result<()> {
        if let Some(mount_points) = &self.mount_points {
            state.write_mount_points(mount_points)?;
        }
        // Without them, a later rename of those directories only has less evidence.
        let _ = state.add_directory_ids(&self.directory_ids);
        Ok(())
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

impl<'a> Scanner<'a> {
    pub fn new(workdir: &'a Workdir) -> Self {
        static NO_PATHS: BTreeSet<TreePath> = BTreeSet::new();
        Self {
            workdir,
            forced_paths: &NO_PATHS,
            accepted_mount: None,
        }
    }

    /// Makes the files at `forced_paths` candidates even if their metadata is unchanged.
    pub fn with_forced_paths(self, forced_paths: &'a BTreeSet<TreePath>) -> Self {
        Self {
            forced_paths,
            ..self
        }
    }

    /// Takes the directory `accepted_mount` as it is, even if it is detached.
    pub fn with_accepted_mount(self, accepted_mount: Option<&'a TreePath>) -> Self {
        Self {
            accepted_mount,
            ..self
        }
    }
}

impl Scanner<'_> {
    pub fn scan(&self, scope: &Scope) -> Result<Scan> {
        let workdir = self.workdir;
        let (listing, tracked) = get_thread_pool().join(
            || walk(workdir, scope),
            || TrackedFiles::load(&workdir.state, scope),
        );
        let (listing, tracked) = (listing?, tracked?);
        let databases = workdir.find_database_files(scope, listing.files.iter().flatten())?;
        let Comparison {
            mut changed,
            mut unchanged,
            mut ignored,
            mut missing,
        } = tracked.compare(
            listing.files.iter().flatten(),
            self.forced_paths,
            &databases,
        );
        let mut scan = Scan {
            skipped: databases.skipped,
            ..Scan::default()
        };
        self.check_mount_points(scope, &listing.mount_points, &changed, &mut scan)?;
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
        let parent_ids = directory_ids::read_parent_ids(
            &workdir.root_path,
            unchanged.iter().chain(&changed).copied(),
        );
        scan.directory_ids = parent_ids.map(|(path, id)| (path.to_owned(), id)).collect();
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

    /// Compares the directories `found` in `scope` with the rows. `is_known` rejects the skipped paths.
    fn scan_directories(
        &self,
        scope: &Scope,
        found: &[FoundDirectory],
        is_known: impl Fn(&str) -> bool,
    ) -> Result<DirectoryChanges> {
        let mut changes = DirectoryChanges::default();
        for FoundDirectory {
            path,
            is_empty,
            verdict,
        } in found
        {
            if *is_empty
                && !verdict.is_ignored()
                && is_known(path)
                && self.workdir.state.get_directory(path)?.is_none()
            {
                changes.added.push(path.clone());
            }
        }
        let found: HashSet<_> = found.iter().map(|directory| &directory.path).collect();
        let mut matcher = MissingPathMatcher::new(self.workdir);
        for root in scope.list_roots() {
            let marked = self
                .workdir
                .state
                .list_directories(root, DirectoryState::Present)?;
            changes.removed.extend(marked.into_iter().filter(|path| {
                !found.contains(path)
                    && is_known(path)
                    && matches!(matcher.is_ignored(path, true), Ok(false))
            }));
        }
        Ok(changes)
    }

    fn load_candidates(
        &self,
        files: Vec<&FoundFile>,
        mount_points: &[MountPoint],
    ) -> Result<Vec<Candidate>> {
        let records =
            (self.workdir.state).get_records(files.iter().map(|file| file.path.as_str()))?;
        let has_root_modes = self.workdir.has_modes();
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
}

/// Returns whether `path` is `directory` or is below it. The empty path is the root.
fn is_within(path: &str, directory: &str) -> bool {
    directory.is_empty() || list_ancestors(path).any(|ancestor| ancestor == directory)
}
