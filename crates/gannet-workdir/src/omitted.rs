//! Tracked files that were removed on this device while an ignore rule matched them.
//!
//! Such a removal frees space here and deletes nothing elsewhere. The record stays, marked as omitted,
//! so that no checkout brings the file back until the rule is gone or another device changes it.

use std::{collections::HashMap, path::Path, time::UNIX_EPOCH};

use gannet_model::{Edit, TreePath};
use gannet_platform::vfs::{self as fs, File};

use super::{
    Notice, Workdir,
    filesystem::{FileStat, list_ancestors, split_path},
    mounts::PortableStatExt,
    record::Record,
    state::StateUpdate,
    walk::FoundFile,
};
use crate::Result;

/// A missing file whose absence is no deletion.
pub(super) struct OmittedFile {
    pub path: TreePath,
    /// The recorded metadata.
    pub stat: FileStat,
    /// Whether a rule still matches it.
    pub is_ignored: bool,
    /// Where it is now, if it moved to another directory.
    pub new_path: Option<TreePath>,
}

/// Marks the metadata of an omitted file.
pub(super) trait OmittedStatExt {
    /// Returns whether this is the metadata of a record whose file is known to be absent.
    fn is_omitted(&self) -> bool;
    fn to_omitted(self) -> Self;
}

impl OmittedStatExt for FileStat {
    fn is_omitted(&self) -> bool {
        *self == self.to_omitted()
    }

    fn to_omitted(self) -> Self {
        Self {
            inode: u64::MAX,
            ..self.to_untrusted()
        }
    }
}

/// Returns the new path of each renamed directory with one of the `missing` files unchanged below it.
/// Only the rename of a directory gives a file another path and leaves its ctime as it was.
pub(super) fn find_renamed_directories<'a>(
    root_path: &Path,
    missing: &[(&'a str, FileStat)],
    found: impl Iterator<Item = &'a FoundFile>,
) -> HashMap<&'a str, &'a str> {
    let by_inode: HashMap<_, _> = (missing.iter())
        .map(|(path, stat)| (stat.inode, (*path, stat)))
        .collect();
    let find_directories = |file: &'a FoundFile| {
        let (path, stat) = by_inode.get(&file.stat.inode)?;
        let ((old, old_name), (new, new_name)) = (split_path(path), split_path(&file.path));
        (**stat == file.stat && old_name == new_name).then_some((old, new))
    };
    let mut directories: HashMap<_, _> = found.filter_map(find_directories).collect();
    // By directory, the latest ctime that a record below it has, when it still had its old path.
    let mut recorded_ctimes_ns = HashMap::new();
    for (path, stat) in missing.iter().filter(|_| !directories.is_empty()) {
        for directory in list_ancestors(path).skip(1) {
            let ctime_ns = recorded_ctimes_ns.entry(directory).or_insert(stat.ctime_ns);
            *ctime_ns = stat.ctime_ns.max(*ctime_ns);
        }
    }
    // A move changes a directory's own ctime, so one without a later ctime moved with its parent.
    let has_kept_parent = |old: &str, new: &str| {
        let stat = File::open(root_path.join(new)).and_then(|file| file.read_stat());
        (stat.ok().zip(recorded_ctimes_ns.get(old)))
            .is_some_and(|(stat, recorded_ns)| stat.ctime_ns <= *recorded_ns)
    };
    for (mut old, mut new) in directories.clone() {
        while !old.is_empty() && split_path(old).1 == split_path(new).1 && has_kept_parent(old, new)
        {
            (old, new) = (split_path(old).0, split_path(new).0);
            directories.entry(old).or_insert(new);
        }
    }
    directories
}

/// An untracked, ignored file that is a missing one in another directory.
pub(super) struct Move<'a> {
    pub target: &'a FoundFile,
    pub has_same_inode: bool,
    pub is_directory_renamed: bool,
}

/// Returns, by old path, those of the untracked, ignored `files` that are one of `missing` in another directory.
pub(super) fn find_moved_files<'a>(
    root_path: &Path,
    missing: &[(&'a str, FileStat)],
    renamed_directories: &HashMap<&str, &str>,
    files: &[&'a FoundFile],
) -> HashMap<&'a str, Move<'a>> {
    let mut by_new_path = HashMap::new();
    let (mut by_stat, mut by_inode) = (HashMap::new(), HashMap::new());
    for &(path, stat) in missing.iter().filter(|(_, stat)| !stat.is_omitted()) {
        by_stat.insert((split_path(path).1, stat.to_portable()), path);
        by_inode.insert((split_path(path).1, stat.inode), (path, stat));
        by_new_path.extend(list_ancestors(path).skip(1).find_map(|old| {
            let new = renamed_directories.get(old)?;
            Some(([new, &path[old.len()..]].concat(), path))
        }));
    }
    let mut moves = HashMap::new();
    for &target in files {
        let (name, stat) = (target.path.get_name(), &target.stat);
        // An edited file has only its inode left, which a newer file may have reused.
        let identical = (by_inode.get(&(name, stat.inode)))
            .filter(|(_, recorded)| {
                is_created_before(&root_path.join(&*target.path), stat, recorded)
            })
            .map(|(path, _)| path);
        let accompanying = by_new_path.get(target.path.as_str());
        if let Some(path) =
            (identical.or(by_stat.get(&(name, stat.to_portable())))).or(accompanying)
        {
            moves.entry(*path).or_insert(Move {
                target,
                has_same_inode: identical.is_some(),
                is_directory_renamed: accompanying == Some(path),
            });
        }
    }
    moves
}

/// Returns whether the file at `path`, which has `stat`, is known to have existed when its inode had the metadata `recorded`.
pub(super) fn is_created_before(path: &Path, stat: &FileStat, recorded: &FileStat) -> bool {
    // Untrusted metadata has no ctime. Its mtime is no later than that, unless it was set to the future.
    let recorded_ns = match *recorded == recorded.to_untrusted() {
        true if recorded.mtime_ns > stat.ctime_ns => return false,
        true => recorded.mtime_ns,
        false => recorded.ctime_ns,
    };
    let metadata = fs::symlink_metadata(path);
    let created = metadata.ok().and_then(|metadata| metadata.created);
    (created.and_then(|time| time.duration_since(UNIX_EPOCH).ok()))
        .is_some_and(|time| time.as_nanos() as i64 <= recorded_ns)
}

impl Workdir {
    /// Adds the record changes for `files` to `update`, and returns the deletions that complete their
    /// moves. The files at the new paths must already be committed.
    pub(super) fn record_omitted_files(
        &self,
        files: Vec<OmittedFile>,
        update: &mut StateUpdate,
    ) -> Result<Vec<Edit>> {
        let (mut deletions, mut kept_paths) = (Vec::new(), Vec::new());
        for file in files {
            if file.is_ignored && file.stat.is_omitted() {
                continue;
            }
            let (Some(record), path) = (self.state.get_record(&file.path)?, file.path) else {
                continue;
            };
            let record = match file.new_path {
                // The next commit tries the move again.
                Some(new_path) if self.state.get_record(&new_path)?.is_none() => continue,
                Some(_) => {
                    deletions.push(Edit {
                        path: path.clone(),
                        file: None,
                        base: Some(record.base),
                    });
                    None
                }
                None if file.is_ignored => {
                    kept_paths.push(path.clone());
                    let stat = record.stat.to_omitted();
                    Some(Record { stat, ..record })
                }
                None => {
                    update.pending.push((path.clone(), None));
                    None
                }
            };
            update.records.push((path, record));
        }
        if let Some(first_path) = kept_paths.first() {
            self.add_notice(Notice::IgnoredFilesKept {
                file_count: kept_paths.len(),
                first_path: first_path.to_string(),
            })?;
        }
        Ok(deletions)
    }
}
