//! The evidence that a record needs before it may vouch for a working file.
//!
//! A record with trusted metadata stops every later command from reading the file. So the metadata must
//! reveal each later write ([`issue_stat`]), and the content must be on disk ([`Workdir::sync_paths`]).
//! Otherwise an update destroys an edit, or what power loss leaves of the file is committed as one.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io,
};

use gannet_model::TreePath;
use gannet_platform::{
    FileUse, SQLITE_SIDE_FILE_SUFFIXES, has_coherent_mappings, probe_writer, release_cache,
    sync_read_only_file,
};

use super::{
    Workdir,
    filesystem::{
        DirectoryCache, FileStat, is_absent, list_ancestors, split_path, sync_file_system,
    },
    install::should_sync_separately,
    omitted::OmittedStatExt,
    record::Record,
    state::StateUpdate,
    walk::{SkipReason, SkippedPath},
};
use crate::{Result, WorkdirError};

/// By path, why a file or its name is not known to be on disk.
pub(super) type SyncFailures = BTreeMap<TreePath, String>;

/// Returns the metadata to record with the content that is read from `file` after this call.
/// `stat` was read from `file` after `clock_ns`.
///
/// A store through a shared mapping changes no timestamp if its page is already dirty, so the metadata
/// of a file that has a writer is untrusted.
pub(super) fn issue_stat(file: &File, stat: FileStat, clock_ns: i64) -> io::Result<FileStat> {
    match probe_writer(file) {
        FileUse::Open => return Ok(stat.to_untrusted()),
        FileUse::Unknown => sync_before_reading(file)?,
        FileUse::Closed => {}
    }
    Ok(stat.to_cached(clock_ns))
}

/// Unless `file` is known to have no writer, writes its dirty pages, so that the next store through a
/// mapping changes its timestamps.
pub(super) fn clean_mapped_pages(file: &File) -> io::Result<()> {
    match probe_writer(file) {
        FileUse::Closed => Ok(()),
        FileUse::Open | FileUse::Unknown => sync_before_reading(file),
    }
}

fn sync_before_reading(file: &File) -> io::Result<()> {
    sync_file(file).inspect_err(|_| drop(release_file_cache(file)))
}

fn release_file_cache(file: &File) -> io::Result<()> {
    release_cache(file, 0..file.metadata()?.len());
    Ok(())
}

impl Workdir {
    /// Makes the content, the SQLite side files and the name of each of `paths` durable, or its absence.
    pub(super) fn sync_paths(&self, paths: &[&TreePath]) -> SyncFailures {
        let list_parents = |path| list_ancestors(path).map(|path| split_path(path).0);
        let parents: BTreeSet<_> = paths.iter().flat_map(|path| list_parents(path)).collect();
        // After a failure of the whole file system's sync, the fsync of each file says which are affected.
        if !should_sync_separately(paths.len().max(parents.len()))
            && self.sync_file_systems(&parents).is_ok()
        {
            return SyncFailures::new();
        }
        let (mut directories, mut failures) = (DirectoryCache::new(&self.root), BTreeMap::new());
        for &path in paths {
            if let Err(error) = self.visit_content_files(&mut directories, path, sync_file) {
                failures.insert(path.clone(), error.to_string());
            }
        }
        let sync_directory = |parent| {
            let result = (self.root.open_descendant(parent)).and_then(|directory| directory.sync());
            Some((parent, ignore_impossible(result).err()?))
        };
        let errors: BTreeMap<_, _> = parents.into_iter().filter_map(sync_directory).collect();
        for &path in paths {
            if let Some(error) = list_parents(path).find_map(|parent| errors.get(parent)) {
                failures.insert(path.clone(), error.to_string());
            }
        }
        failures
    }

    /// Makes the files of the records in `update` durable. It turns the record of each file that fails
    /// into a removal, and returns those files.
    pub(super) fn sync_recorded_files(&self, update: &mut StateUpdate) -> Vec<SkippedPath> {
        let failures = self.sync_paths(&Vec::from_iter(update.list_present_paths()));
        update.remove_records(&failures);
        self.discard_cached_content(failures)
    }

    /// Like [`Self::sync_paths`], but fails if any file does, and then removes its record.
    pub(super) fn require_durable_files(&self, paths: &[&TreePath]) -> Result<()> {
        let (failures, mut update) = (self.sync_paths(paths), StateUpdate::default());
        update.remove_records(&failures);
        self.state.apply(&update)?;
        let first = self.discard_cached_content(failures).into_iter().next();
        first.map_or(Ok(()), |SkippedPath { path, reason }| {
            let path = self.root_path.join(path);
            let describe_error = WorkdirError::from_io("use", &path);
            Err(describe_error(io::Error::other(reason)))
        })
    }

    /// Makes the next read of each of `failures` return what the disk has, and describes them.
    ///
    /// Linux marks the pages of a failed write as clean, so a second fsync succeeds without them.
    pub(super) fn discard_cached_content(&self, failures: SyncFailures) -> Vec<SkippedPath> {
        let mut directories = DirectoryCache::new(&self.root);
        let discard = |(path, error): (TreePath, String)| {
            // The path is reported in any case.
            let _ = self.visit_content_files(&mut directories, &path, release_file_cache);
            SkippedPath {
                path: path.to_string(),
                reason: SkipReason::NotDurable(error),
            }
        };
        failures.into_iter().map(discard).collect()
    }

    /// Returns the update that makes the next scan read every file.
    pub(super) fn invalidate_all_stats(&self) -> Result<StateUpdate> {
        let mut update = StateUpdate::default();
        self.state.for_each_record(|path, record| {
            if !record.stat.is_omitted() {
                let stat = record.stat.to_untrusted();
                update.records.push((path, Some(Record { stat, ..record })));
            }
        })?;
        Ok(update)
    }

    /// Syncs each file system that holds one of `directories`, which include all their ancestors.
    fn sync_file_systems(&self, directories: &BTreeSet<&str>) -> io::Result<()> {
        for path in directories {
            let directory = match self.root.open_descendant(path) {
                Err(error) if is_absent(&error) => continue,
                result => result?,
            };
            if path.is_empty() || directory.is_mount_point()? {
                // The kernel passes an fsync to a FUSE or network server, but not always a `syncfs`.
                if !has_coherent_mappings(&self.root_path.join(path)) {
                    return Err(io::ErrorKind::Unsupported.into());
                }
                sync_file_system(&directory)?;
            }
        }
        Ok(())
    }

    /// Calls `visit` with each existing file that determines the content of `path`. The write-ahead log
    /// goes first, since a concurrent checkpoint moves pages from it to the main file.
    fn visit_content_files(
        &self,
        directories: &mut DirectoryCache,
        path: &str,
        visit: impl Fn(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let [wal, _, journal] = SQLITE_SIDE_FILE_SUFFIXES;
        [wal, "", journal].into_iter().try_for_each(|suffix| {
            let path = [path, suffix].concat();
            let file = (directories.open_parent(&path))
                .and_then(|(directory, _)| self.open_guarded(directory, &path));
            ignore_impossible(file.and_then(|file| visit(&file)))
        })
    }
}

impl StateUpdate {
    /// Returns the paths whose new record describes a file.
    pub(super) fn list_present_paths(&self) -> impl Iterator<Item = &TreePath> {
        let is_present = |record: &Record| !record.stat.is_omitted();
        (self.records.iter())
            .filter(move |(_, record)| record.as_ref().is_some_and(is_present))
            .map(|(path, _)| path)
    }

    /// Leaves each of `failures` without a record. If its file then differs from the tree, it is a
    /// concurrent version and no successor. If it is missing, it is checked out again.
    pub(super) fn remove_records(&mut self, failures: &SyncFailures) {
        (self.records).retain(|(path, _)| !failures.contains_key(path));
        for path in failures.keys() {
            self.records.push((path.clone(), None));
            self.pending.push((path.clone(), None));
        }
    }
}

fn sync_file(file: &File) -> io::Result<()> {
    #[cfg(test)]
    super::tests::durability::record_sync(file)?;
    ignore_impossible(sync_read_only_file(file))
}

/// Treats as success an error which says that the file is gone, or that no call could flush it.
fn ignore_impossible(result: io::Result<()>) -> io::Result<()> {
    use io::ErrorKind::*;
    match result {
        Err(error)
            if is_absent(&error)
                || matches!(
                    error.kind(),
                    InvalidInput | InvalidFilename | Unsupported | PermissionDenied
                ) =>
        {
            Ok(())
        }
        result => result,
    }
}
