//! Decides what became of a missing file that an ignore rule matches: it was moved, or is omitted on this device.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
    time::UNIX_EPOCH,
};

use gannet_model::TreePath;
use gannet_platform::vfs::{self as fs, File};

use super::{PortableStatExt, Scan, Scanner, directory_ids, walk::FoundFile};
use crate::{
    Result, SkipReason, SkippedPath,
    filesystem::{FileStat, list_ancestors, split_path},
    ignore::{MissingPathMatcher, Verdict},
    omitted::{OmittedFile, OmittedStatExt},
};

impl Scanner<'_> {
    /// Returns, by old path, those of the `ignored` files that are one of `missing` in another directory.
    pub(super) fn find_ignored_moves<'a>(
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
        let mut directories = match self.workdir.has_modes() {
            true => find_renamed_directories(
                &self.workdir.root_path,
                missing,
                changed.iter().chain(ignored).copied(),
            ),
            false => HashMap::new(),
        };
        let stored_ids = self.workdir.state.list_directory_ids()?;
        directories.extend(directory_ids::find_renamed_directories(
            &self.workdir.root_path,
            &stored_ids,
            &files,
        ));
        Ok(find_moved_files(
            &self.workdir.root_path,
            missing,
            &directories,
            &files,
        ))
    }

    /// Adds each of `files` to `scan` as missing or as omitted. Returns the targets of those of `moves` that are committed.
    pub(super) fn add_missing_files<'a>(
        &self,
        files: &[(&str, FileStat)],
        moves: &HashMap<&str, Move<'a>>,
        scan: &mut Scan,
    ) -> Result<Vec<&'a FoundFile>> {
        let mut matcher = MissingPathMatcher::new(self.workdir);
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
        let records = self.workdir.state.get_records(paths.iter().copied())?;
        scan.missing = (paths.into_iter().zip(records))
            .filter_map(|(path, record)| Some((TreePath::new_unchecked(path), record?)))
            .collect();
        Ok(moved_files)
    }
}

/// Returns the new path of each renamed directory with one of the `missing` files unchanged below it.
/// Only the rename of a directory gives a file another path and leaves its ctime as it was.
fn find_renamed_directories<'a>(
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
fn find_moved_files<'a>(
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
pub(crate) fn is_created_before(path: &Path, stat: &FileStat, recorded: &FileStat) -> bool {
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
