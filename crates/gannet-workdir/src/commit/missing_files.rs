//! Decides which missing files a commit records as deleted.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
};

use gannet_model::{Edit, TreePath};
use gannet_platform::vfs::{self as fs, File, FileType, GuardedFile};

use super::Committer;
use crate::{
    Result, SkipReason, SkippedPath, Workdir,
    durability::SyncFailures,
    file_sets::defer_partial_deletions,
    filesystem::{DirectoryCache, FileStat, Node, is_absent, split_path},
    record::Record,
    scanner::{PortableStat, PortableStatExt, is_created_before},
};

/// What a file keeps in a rename, or in a move to another directory or drive.
#[derive(PartialEq, Eq, Hash)]
enum RenameKey {
    Inode(u64),
    Name(String),
    Stat(PortableStat),
    /// All that a stale save by rename keeps if it then gets a new name.
    DirectoryAndExtension(String, Option<String>),
}

impl RenameKey {
    fn from_sibling(path: &str) -> Self {
        let (directory, name) = split_path(path);
        let extension = name.rsplit_once('.').map(|(_, suffix)| suffix.to_owned());
        Self::DirectoryAndExtension(directory.to_owned(), extension)
    }
}

/// The files that a commit has skipped, and that a missing file may have been renamed to.
struct RenameTargets {
    reasons: HashMap<RenameKey, SkipReason>,
    /// By inode, the files at or below an invalid name. They stay skipped, so a reused inode must not match.
    invalid_files: HashMap<u64, (PathBuf, FileStat, SkipReason)>,
    /// The directories that cannot be listed. A file in one may still be found by its name.
    unlistable_directories: Vec<(PathBuf, SkipReason)>,
}

impl RenameTargets {
    /// Returns why the new name of the missing file `path`, which has `record`, was skipped.
    fn find_reason(&self, path: &TreePath, record: &Record) -> Option<&SkipReason> {
        let stat = &record.stat;
        let sibling_key = record
            .earlier_bases
            .has_known_base()
            .then(|| RenameKey::from_sibling(path));
        let keys = [
            RenameKey::Inode(stat.inode),
            RenameKey::Name(path.get_name().to_owned()),
            RenameKey::Stat(stat.to_portable()),
        ];
        (keys.iter().chain(&sibling_key))
            .find_map(|key| self.reasons.get(key))
            .or_else(|| {
                let (new_path, new_stat, reason) = self.invalid_files.get(&stat.inode)?;
                is_created_before(new_path, new_stat, stat).then_some(reason)
            })
            .or_else(|| self.find_unlistable_target(path, stat))
    }

    /// Looks in each unlistable directory for the file `path`, which had `stat`, moved alone or with its parents.
    fn find_unlistable_target(&self, path: &TreePath, stat: &FileStat) -> Option<&SkipReason> {
        let has_file = |directory: &Path| {
            let starts = path.match_indices('/').map(|(index, _)| index + 1);
            starts.chain([0]).any(|start| {
                fs::read_path_metadata(&directory.join(&path[start..]))
                    .is_ok_and(|metadata| (metadata.size, metadata.mtime_ns) == stat.to_portable())
            })
        };
        (self.unlistable_directories.iter())
            .find_map(|(directory, reason)| has_file(directory).then_some(reason))
    }
}

impl Workdir {
    /// Makes the deletion of `paths` durable, which must precede the removal of their records. A file
    /// that power loss brought back without its record would be committed as a new one.
    pub(crate) fn sync_absences(&self, paths: &[&TreePath]) -> SyncFailures {
        match paths.is_empty() {
            true => SyncFailures::new(),
            false => self.sync_paths(paths),
        }
    }
}

impl Committer<'_> {
    pub(super) fn add_deletions(&mut self, missing: Vec<(TreePath, Record)>) -> Result<()> {
        if missing.is_empty() {
            return Ok(());
        }
        let workdir = self.examiner.workdir;
        // Removing the whole directory removes its files and its marker in no particular order.
        workdir.check_marker()?;
        // Only a listing that preserves letter case can show a rename that changes nothing else.
        let is_name_folding = workdir.is_name_folding() && workdir.is_case_preserving();
        let rename_targets = self.list_skipped_rename_targets()?;
        let mut directories = DirectoryCache::new(&workdir.root);
        let (mut deletions, mut known_deletions) = (Vec::new(), Vec::new());
        for (path, record) in missing {
            match directories
                .open_parent(&path)
                .and_then(|(directory, name)| directory.get_node(name))
            {
                // An editor that saves by renaming was between its two renames.
                Ok(Some(Node::File(_))) if !is_name_folding => continue,
                Err(error) if !is_absent(&error) => {
                    let (path, reason) =
                        (path.to_string(), SkipReason::Unreadable(error.to_string()));
                    self.report.skipped.push(SkippedPath { path, reason });
                    continue;
                }
                _ => {}
            }
            if let Some(reason) = rename_targets.find_reason(&path, &record) {
                // Other devices would have the file under neither name.
                let (path, reason) = (path.to_string(), reason.clone());
                self.report.skipped.push(SkippedPath { path, reason });
                continue;
            }
            if self.lost_bases.paths.contains(&path) || self.versions.is_live(&record.base)? {
                deletions.push((path, record));
                continue;
            }
            // An edit that has arrived and is not checked out survives, and conflicts with the deletion.
            if record.base.source_path == path
                && (self.versions.tree.get_file(&path)?)
                    .is_some_and(|entry| entry.content.get_digest() != record.content.get_digest())
            {
                self.batch.update.pending.push((path.clone(), None));
                deletions.push((path, record));
                continue;
            }
            if let Some(count) = self
                .unmatched_deletions
                .get_mut(record.content.get_digest())
            {
                *count = count.saturating_sub(1);
            }
            known_deletions.push(path);
        }
        self.drop_records(known_deletions);
        defer_partial_deletions(&mut deletions, &mut self.report.skipped);
        self.hold_mass_deletion(&mut deletions)?;
        self.rebase_deletions(&mut deletions)?;
        for (path, record) in deletions {
            self.batch.update.records.push((path.clone(), None));
            self.batch.edits.push(Edit {
                path,
                file: None,
                base: Some(record.base),
            });
        }
        Ok(())
    }

    /// Drops the records of the missing files at `paths`, whose deletion needs no operation.
    fn drop_records(&mut self, paths: Vec<TreePath>) {
        let mut failures = self.examiner.workdir.sync_absences(&Vec::from_iter(&paths));
        for path in paths {
            match failures.remove(&path) {
                Some(error) => self.report.skipped.push(SkippedPath {
                    path: path.to_string(),
                    reason: SkipReason::NotDurable(error),
                }),
                None => {
                    self.batch.update.pending.push((path.clone(), None));
                    self.batch.update.records.push((path, None));
                }
            }
        }
    }

    /// Returns the untracked files that this commit left for a later one, with the reason.
    fn list_skipped_rename_targets(&self) -> Result<RenameTargets> {
        use SkipReason::*;
        let workdir = self.examiner.workdir;
        let (mut directories, mut targets) = (DirectoryCache::new(&workdir.root), HashMap::new());
        let mut invalid_names = HashMap::<_, HashMap<_, _>>::new();
        let mut unlistable_directories = Vec::new();
        for SkippedPath { path, reason } in &self.report.skipped {
            if matches!(reason, InvalidName(_) | ReservedName) {
                let (parent, name) = split_path(path);
                invalid_names
                    .entry(parent)
                    .or_default()
                    .insert(name, reason);
            }
            // A directory may be listable although nothing in it is committed.
            if matches!(reason, Unmounted | Unreadable(_)) {
                let directory = workdir.root_path.join(path);
                if fs::is_dir(&directory) && fs::read_dir(&directory).is_err() {
                    unlistable_directories.push((directory.clone(), reason.clone()));
                }
                for path in list_entries(&directory).flat_map(list_files) {
                    if let Ok(metadata) = fs::read_path_metadata(&path) {
                        let key = RenameKey::Stat((metadata.size, metadata.mtime_ns));
                        targets.insert(key, reason.clone());
                    }
                }
            }
            if matches!(
                reason,
                BeingWritten | OutOfSpace(_) | Unreadable(_) | SideFile(_) | EmbeddedSecret
            ) && let Ok(Some(Node::File(stat))) = directories.get_node(path)
            {
                let record = workdir.state.get_record(path)?;
                if record.is_none() {
                    targets.insert(
                        RenameKey::Name(split_path(path).1.to_owned()),
                        reason.clone(),
                    );
                }
                // A user can read their own save, and a denied permission may last for good.
                if record.is_none()
                    && matches!(reason, Unreadable(_))
                    && !(directories.open_parent(path))
                        .and_then(|(directory, _)| workdir.open_guarded(directory, path))
                        .is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
                {
                    targets.insert(RenameKey::from_sibling(path), reason.clone());
                }
                if record.is_none_or(|record| record.stat.inode != stat.inode) {
                    targets.insert(RenameKey::Inode(stat.inode), reason.clone());
                }
            }
        }
        let mut invalid_files = HashMap::new();
        // A skipped path has lost its invalid bytes, so only a listing has the real name.
        for (parent, reasons) in invalid_names {
            for entry in list_entries(&workdir.root_path.join(parent)) {
                if let Some(&reason) = reasons.get(&*entry.file_name().to_string_lossy()) {
                    for path in list_files(entry) {
                        if let Ok(metadata) = fs::read_path_metadata(&path) {
                            let key = RenameKey::Stat((metadata.size, metadata.mtime_ns));
                            targets.insert(key, reason.clone());
                        }
                        let file = File::open(&path).map(|file| GuardedFile::new(file, true));
                        if let Ok(stat) = file.and_then(|file| file.read_stat()) {
                            invalid_files.insert(stat.inode, (path, stat, reason.clone()));
                        }
                    }
                }
            }
        }
        Ok(RenameTargets {
            reasons: targets,
            invalid_files,
            unlistable_directories,
        })
    }

    /// Removes from `deletions` those that await confirmation. Renames are committed all the same.
    fn hold_mass_deletion(&mut self, deletions: &mut Vec<(TreePath, Record)>) -> Result<()> {
        let (workdir, mut paths) = (self.examiner.workdir, Vec::new());
        for (path, record) in deletions.iter() {
            if let Some(count @ 1..) = self
                .unmatched_deletions
                .get_mut(record.content.get_digest())
            {
                *count -= 1;
                paths.push(path.clone());
            }
        }
        if paths.is_empty() || self.options.allow_mass_deletion {
            return Ok(());
        }
        let mut burst = workdir.state.read_deletion_burst()?;
        let held = burst.add_deletions(workdir, paths, self.options, self.examiner.clock_ns)?;
        self.batch.update.deletion_burst = Some(burst);
        self.report.held_deletion_count = held.len();
        deletions.retain(|(path, _)| !held.contains(path));
        Ok(())
    }
}

/// Iterates over the entries of `directory` that can be read.
fn list_entries(directory: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten()
}

/// Returns the path of each regular file at or below `entry`.
fn list_files(entry: fs::DirEntry) -> Vec<PathBuf> {
    let (mut entries, mut paths) = (vec![entry], Vec::new());
    while let Some(entry) = entries.pop() {
        match entry.file_type {
            Some(FileType::Directory) => entries.extend(list_entries(&entry.path)),
            Some(FileType::File) => paths.push(entry.path),
            _ => {}
        }
    }
    paths
}
