//! The evidence that a record needs before it may vouch for a working file.
//!
//! A record with trusted metadata stops every later command from reading the file. So the metadata must
//! reveal each later write ([`issue_stat`]), and the content must be on disk ([`Workdir::sync_paths`]).
//! Otherwise an update destroys an edit, or what power loss leaves of the file is committed as one.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    io,
};

use gannet_model::{FileSet, TreePath};
use gannet_platform::{FileUse, Flush, FlushRequest, SQLITE_SIDE_FILE_SUFFIXES, vfs::File};

use super::{
    Locked, Workdir,
    examine::find_unchanged_stat,
    filesystem::{DirectoryCache, FileStat, Node, is_absent, list_ancestors, split_path},
    omitted::OmittedStatExt,
    record::Record,
    scanner::Candidate,
    skipped::{SkipReason, SkippedPath},
    state::{StateUpdate, Variable},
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
    match file.probe_writer() {
        FileUse::Open => return Ok(stat.to_untrusted()),
        FileUse::Unknown => sync_before_reading(file)?,
        FileUse::Closed => {}
    }
    Ok(stat.to_cached(clock_ns))
}

/// Unless `file` is known to have no writer, writes its dirty pages, so that the next store through a
/// mapping changes its timestamps.
pub(super) fn clean_mapped_pages(file: &File) -> io::Result<()> {
    match file.probe_writer() {
        FileUse::Closed => Ok(()),
        FileUse::Open | FileUse::Unknown => sync_before_reading(file),
    }
}

fn sync_before_reading(file: &File) -> io::Result<()> {
    sync_file(file, |file| file.sync_read_only()).inspect_err(|_| drop(release_file_cache(file)))
}

fn release_file_cache(file: &File) -> io::Result<()> {
    file.release_cache(0..file.metadata()?.len());
    Ok(())
}

impl Workdir {
    /// Makes the content, the SQLite side files and the name of each of `paths` durable, or its absence.
    pub(super) fn sync_paths(&self, paths: &[&TreePath]) -> SyncFailures {
        let flush = self.request_flush(paths, 0).wait();
        let mut failures = self.sync_paths_with(&flush, paths);
        if let Err(error) = flush.finish() {
            failures.extend(paths.iter().map(|&path| (path.clone(), error.to_string())));
        }
        failures
    }

    /// Requests the flush of [`Self::sync_paths_with`] `paths`, and of `other_count` further files.
    pub(super) fn request_flush(
        &self,
        paths: &[&TreePath],
        other_count: usize,
    ) -> FlushRequest<'_> {
        let file_count = paths.len() + list_all_parents(paths).len() + other_count;
        FlushRequest::new(self.root.as_handle(), file_count)
    }

    /// Like [`Self::sync_paths`], as a part of `flush`.
    pub(super) fn sync_paths_with<'a>(
        &self,
        flush: &Flush,
        paths: &[&'a TreePath],
    ) -> SyncFailures {
        // Returns `parent` with whether its files need no call of their own.
        let sync_directory = |&parent: &&'a str| {
            let mut is_covered = false;
            let result = self.root.open_descendant(parent).and_then(|directory| {
                is_covered = flush.cover_directory(directory.as_handle());
                flush.sync_directory(directory.as_handle())
            });
            (parent, ignore_impossible(result).map(|()| is_covered))
        };
        let parents = flush.sync_chunks(&Vec::from_iter(list_all_parents(paths)), |parents| {
            Vec::from_iter(parents.iter().map(sync_directory))
        });
        let parents = BTreeMap::from_iter(parents.into_iter().flatten());
        let sync = |file: &File| sync_file(file, |file| flush.sync_read_only_file(&**file));
        let failures = flush.sync_chunks(paths, |paths| {
            let mut directories = DirectoryCache::new(&self.root);
            Vec::from_iter(paths.iter().filter_map(|&path| {
                let result = match parents.get(split_path(path).0) {
                    Some(Ok(true)) => Ok(()),
                    _ => self.visit_content_files(&mut directories, path, sync),
                };
                let parent_error =
                    list_parents(path).find_map(|parent| parents.get(parent)?.as_ref().err());
                Some((
                    path.clone(),
                    parent_error.or(result.as_ref().err())?.to_string(),
                ))
            }))
        });
        let mut failures = SyncFailures::from_iter(failures.into_iter().flatten());
        // A part that lost its record alone would be committed against another base than the rest of its set.
        let failed_sets: HashMap<_, _> = (failures.iter())
            .filter_map(|(path, error)| Some((FileSet::find(path)?, error)))
            .collect();
        let parts = paths.iter().filter_map(|&path| {
            Some((
                path.clone(),
                failed_sets.get(&FileSet::find(path)?)?.to_string(),
            ))
        });
        failures.extend(Vec::from_iter(parts));
        failures
    }

    /// Makes the files of the records in `update` durable. It suspends the record of each file that
    /// fails, and returns those files.
    pub(super) fn sync_recorded_files(&self, update: &mut StateUpdate) -> Result<Vec<SkippedPath>> {
        let failures = self.sync_paths(&Vec::from_iter(update.list_present_paths()));
        update.suspend_records(failures.keys());
        Ok(self.discard_cached_content(failures))
    }

    /// Like [`Self::sync_paths`], but fails if any file does, and then suspends its record.
    pub(super) fn require_durable_files(&self, paths: &[&TreePath]) -> Result<()> {
        let (failures, mut update) = (self.sync_paths(paths), StateUpdate::default());
        update.suspend_records(failures.keys());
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

    /// Removes the records of `paths`, which [`Locked::resume_records`] undoes for each file that proves
    /// intact. Any other is a concurrent version and no successor, or is checked out again.
    pub(super) fn suspend_records<'a>(&mut self, paths: impl Iterator<Item = &'a TreePath>) {
        for path in paths {
            self.records.push((path.clone(), None));
            self.pending.push((path.clone(), None));
            self.suspensions.push((path.clone(), true));
        }
    }
}

impl Locked<'_> {
    /// Gives each file with a suspended record that record back, if the disk has its content. Only those
    /// that are intact and still cannot be flushed stay suspended.
    pub(super) fn resume_records(&self) -> Result<()> {
        let (workdir, state) = (self.workdir, &self.workdir.state);
        let paths = state.list_suspended_paths()?;
        if paths.is_empty() {
            return Ok(());
        }
        let (clock_ns, mut update) = (self.read_clock_ns()?, StateUpdate::default());
        let mut directories = DirectoryCache::new(&workdir.root);
        for path in paths.iter().cloned() {
            if let (None, Some(record)) =
                (state.get_record(&path)?, state.get_removed_record(&path)?)
                && let Ok(Some(Node::File(stat))) = directories.get_node(&path)
            {
                let candidate = Candidate::new(&path, stat, Some(record), workdir.has_modes());
                let stat = find_unchanged_stat(workdir, &mut directories, &candidate, clock_ns);
                if let Some((stat, record)) = stat.zip(candidate.record) {
                    update.pending.push((path.clone(), None));
                    update.records.push((path, Some(Record { stat, ..record })));
                }
            }
        }
        let intact_paths = HashSet::<_>::from_iter(update.list_present_paths());
        let changed_paths = paths.iter().filter(|path| !intact_paths.contains(path));
        let changed_sets =
            HashSet::<_>::from_iter(changed_paths.filter_map(|path| FileSet::find(path)));
        (update.records)
            .retain(|(path, _)| FileSet::find(path).is_none_or(|set| !changed_sets.contains(&set)));
        let failures = workdir.sync_paths(&Vec::from_iter(update.list_present_paths()));
        (update.records).retain(|(path, _)| !failures.contains_key(path));
        update.suspensions = Vec::from_iter(
            paths
                .iter()
                .map(|path| (path.clone(), failures.contains_key(path))),
        );
        update.variables.push((Variable::RecordCursor, None));
        workdir.discard_cached_content(failures);
        Ok(state.apply(&update)?)
    }
}

fn list_parents(path: &str) -> impl Iterator<Item = &str> {
    list_ancestors(path).map(|path| split_path(path).0)
}

fn list_all_parents<'a>(paths: &[&'a TreePath]) -> BTreeSet<&'a str> {
    let siblings = paths.chunk_by(|left, right| split_path(left).0 == split_path(right).0);
    siblings.flat_map(|paths| list_parents(paths[0])).collect()
}

fn sync_file(file: &File, sync: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    #[cfg(test)]
    super::tests::durability::record_sync(file)?;
    ignore_impossible(sync(file))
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
