//! Keeps a checkout from replacing a file that an application is using.

use std::{
    collections::HashMap,
    time::{Duration, UNIX_EPOCH},
};

use gannet_content::Digest;
use gannet_model::TreePath;
use gannet_platform::{FileUse, PathMetadata, vfs as fs};
use parking_lot::Mutex;

use super::{
    Workdir,
    database::{convert_absence, has_database_header},
    destination::OldFile,
    error::CheckoutError,
    filesystem::{Directory, DirectoryCache, split_path},
    plan::Task,
};
use crate::{ManageFiles, Result};

/// How long a lock file counts after its last change, while no process has it or its file open.
const CLOSED_LOCK_TIMEOUT: Duration = Duration::from_secs(600);
/// The same where the operating system does not tell which files are open.
const UNVERIFIED_LOCK_TIMEOUT: Duration = Duration::from_secs(12 * 3600);

/// For each database, the old and new digest of the last update whose rows showed that it may reuse keys.
/// A retry then stages nothing while the database is open.
#[derive(Default)]
pub(super) struct DeferredUpdates(Mutex<HashMap<String, [Digest; 2]>>);

impl DeferredUpdates {
    pub fn insert(&self, path: &str, digests: [Digest; 2]) {
        self.0.lock().insert(path.to_owned(), digests);
    }

    fn contains(&self, path: &str, digests: [Digest; 2]) -> bool {
        self.0.lock().get(path) == Some(&digests)
    }
}

/// Answers for a run of files in one directory from a listing, which is cheaper than nine lookups for each.
#[derive(Default)]
pub(super) struct LockFilter {
    parent: String,
    /// For how many further files the last decision holds.
    remaining_count: usize,
    has_no_locks: bool,
}

impl LockFilter {
    /// The files of a directory that get lookups before it is listed.
    const LOOKUP_COUNT: usize = 3;
    /// The fewest files that a listing serves.
    const MIN_RUN_LENGTH: usize = 16;
    /// A listing serves at most one file for each this many names, so that it is a few milliseconds old at most.
    const NAMES_PER_FILE: usize = 16;
    const MAX_NAME_COUNT: usize = 4096;

    /// Returns whether `directory`, which is at `parent`, is known to have no lock file.
    fn has_no_locks(&mut self, parent: &str, directory: &Directory) -> bool {
        if self.parent != format!("{parent}/") {
            (self.parent, self.has_no_locks) = (format!("{parent}/"), false);
            self.remaining_count = Self::LOOKUP_COUNT;
        } else if self.remaining_count == 0 {
            let (mut name_count, mut has_lock) = (0, false);
            let listed = directory.for_each_name(&mut |name, _| {
                name_count += 1;
                has_lock |= may_be_lock_name(name);
            });
            self.has_no_locks = listed.is_ok() && !has_lock && name_count <= Self::MAX_NAME_COUNT;
            self.remaining_count = match self.has_no_locks {
                true => Self::MIN_RUN_LENGTH.max(name_count / Self::NAMES_PER_FILE),
                false => usize::MAX,
            };
        }
        self.remaining_count -= 1;
        self.has_no_locks
    }
}

/// Returns whether `name` can be one of [`list_lock_names`], in any letter case.
pub(super) fn may_be_lock_name(name: &[u8]) -> bool {
    let has_suffix = |suffix: &&[u8]| {
        name[name.len().saturating_sub(suffix.len())..].eq_ignore_ascii_case(suffix)
    };
    matches!(name, [b'.', b'~' | b'#', ..] | [b'~', b'$', ..])
        || [&b"swp"[..], b".dwl", b".lock"].iter().any(has_suffix)
}

impl Workdir {
    /// Returns whether a program has `path` open for writing. A database does not count, since it is updated in place.
    pub(super) fn is_being_written(&self, directories: &mut DirectoryCache, path: &str) -> bool {
        let file = (directories.open_parent(path))
            .and_then(|(directory, _)| self.open_guarded(directory, path));
        file.is_ok_and(|file| file.has_writer() && !has_database_header(&file))
    }

    /// Returns why the file `old`, which `task` replaces or removes, must stay for now.
    pub(super) fn find_use(
        &self,
        directories: &mut DirectoryCache,
        task: &Task,
        (_, database): &OldFile,
        clock_ns: i64,
        lock_filter: &mut LockFilter,
    ) -> Result<Option<CheckoutError>> {
        let directory = match directories.open_parent(&task.path) {
            Ok((directory, _)) => directory,
            Err(error) => return Ok(Some(error.into())),
        };
        if database.is_some() {
            let file = match self.open_guarded(directory, &task.path) {
                Ok(file) => file,
                Err(error) => return Ok(Some(error.into())),
            };
            // An application may hold the keys of rows, which such an update can give to other rows.
            if let (Some(record), Some(entry)) = (&task.record, &task.entry)
                && file.get_use() != FileUse::Closed
            {
                let digests = [record.content.clone(), entry.content.clone()]
                    .map(|content| *content.get_digest());
                let repository = &self.repository;
                if self.deferred_updates.contains(&task.path, digests)
                    // A conflict copy and the file that takes its name have no common history.
                    || record.base.source_path != entry.base.source_path
                    || !(repository.load_version_graph(&repository.get_tree()?, &record.base)?)
                        .is_linear_update(&record.base.versions, &entry.base.versions)
                        && repository
                            .manage_files()
                            .may_change_keys(&record.base, &entry.base)?
                {
                    return Ok(file
                        .is_database_open()
                        .then_some(CheckoutError::DatabaseOpen));
                }
            }
            return Ok(None);
        }
        self.find_lock(directory, &task.path, clock_ns, lock_filter)
    }

    /// Returns [`CheckoutError::Locked`] if a lock file marks `path`, which is in `directory`, as open,
    /// or the error that leaves this unknown.
    pub(super) fn find_lock(
        &self,
        directory: &Directory,
        path: &str,
        clock_ns: i64,
        lock_filter: &mut LockFilter,
    ) -> Result<Option<CheckoutError>> {
        let (parent, name) = split_path(path);
        if lock_filter.has_no_locks(parent, directory) {
            return Ok(None);
        }
        let parent_path = self.root_path.join(parent);
        for lock_name in list_lock_names(name) {
            let metadata =
                match convert_absence(fs::read_path_metadata(&parent_path.join(&lock_name))) {
                    Ok(Some(metadata)) => metadata,
                    Ok(None) => continue,
                    Err(error) => return Ok(Some(error.into())),
                };
            let file_use = (self.open_guarded(directory, path))
                .map_or(FileUse::Unknown, |file| file.get_use());
            let timeout = match file_use {
                FileUse::Open => Duration::MAX,
                _ if (directory.open_file(&lock_name)).is_ok_and(|(file, _)| file.has_writer()) => {
                    Duration::MAX
                }
                FileUse::Closed => CLOSED_LOCK_TIMEOUT,
                FileUse::Unknown => UNVERIFIED_LOCK_TIMEOUT,
            };
            // The lock may have been created long after `clock_ns`, while a large batch was staged.
            let is_newer = clock_ns != i64::MIN && metadata.mtime_ns > clock_ns;
            let now_ns = (UNIX_EPOCH.elapsed().ok().filter(|_| is_newer))
                .map_or(clock_ns, |time| time.as_nanos() as i64);
            let age_ns =
                (clock_ns.abs_diff(metadata.mtime_ns)).min(now_ns.abs_diff(metadata.mtime_ns));
            let lock_path = [&path[..path.len() - name.len()], &lock_name].concat();
            if Duration::from_nanos(age_ns) < timeout && !self.is_received(&lock_path, &metadata)? {
                return Ok(Some(CheckoutError::Locked(lock_name)));
            }
        }
        Ok(None)
    }

    /// Returns whether the file `path` with `metadata` is another device's version. Such a file, like a
    /// colleague's `Gemfile.lock`, is no lock of an application on this device.
    fn is_received(&self, path: &str, metadata: &PathMetadata) -> Result<bool> {
        let Some(record) = self.state.get_record(path)? else {
            return Ok(false);
        };
        if (record.stat.size, record.stat.mtime_ns) != (metadata.size, metadata.mtime_ns) {
            return Ok(false);
        }
        let tree = self.repository.get_tree()?;
        let Some(entry) = tree.get_file(&TreePath::new_unchecked(path))? else {
            return Ok(true);
        };
        let mut authors = self.repository.create_author_index()?;
        Ok(authors.get_author(&entry)? != authors.get_own_key())
    }
}

/// Returns the names with which applications mark the file `name` as open.
fn list_lock_names(name: &str) -> [String; 9] {
    let skip_characters = |count| name.chars().skip(count).collect::<String>();
    let stem = name.rsplit_once('.').map_or(name, |(stem, _)| stem);
    [
        // LibreOffice.
        format!(".~lock.{name}#"),
        // Microsoft Office. Word shortens a long name.
        format!("~${name}"),
        format!("~${}", skip_characters(1)),
        format!("~${}", skip_characters(2)),
        // Vim and nano, Emacs, Kate, AutoCAD, and others.
        format!(".{}.swp", name.strip_prefix('.').unwrap_or(name)),
        format!(".#{name}"),
        format!(".{name}.kate-swp"),
        format!("{stem}.dwl"),
        format!("{name}.lock"),
    ]
}

#[cfg(test)]
#[allow(clippy::disallowed_methods)]
mod tests {
    use super::*;

    #[test]
    fn filter_reports_each_kind_of_lock_within_one_run_of_files() {
        for lock_name in list_lock_names("Report.docx") {
            let path = tempfile::tempdir().unwrap();
            let (directory, mut filter) =
                (Directory::open(path.path()).unwrap(), LockFilter::default());
            let mut run_queries = || {
                (0..=LockFilter::MIN_RUN_LENGTH)
                    .fold(false, |_, _| filter.has_no_locks("", &directory))
            };
            assert!(run_queries());
            std::fs::write(path.path().join(lock_name.to_uppercase()), "").unwrap();
            assert!(!run_queries(), "{lock_name}");
        }
    }
}
