//! Recognizes the renamed directory of a tracked file that an ignore rule matches. After a save by
//! rename, nothing else tells that file from a new one, which must stay uncommitted.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
    time::UNIX_EPOCH,
};

use gannet_platform::vfs::File;

use super::walk::FoundFile;
use crate::{filesystem::split_path, state::DirectoryId};

/// Returns `None` where the system has no creation time or cannot open a directory as a file.
fn read_directory_id(path: &Path) -> Option<DirectoryId> {
    let file = File::open(path).ok()?;
    let created = file.metadata().ok()?.created?;
    Some(DirectoryId {
        inode: file.read_stat().ok()?.inode,
        created_ns: created.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64,
    })
    .filter(|id| id.created_ns > 0)
}

/// Reads the id of each directory below the root that holds an ignored one of `files`.
pub(super) fn read_parent_ids<'a>(
    root_path: &Path,
    files: impl Iterator<Item = &'a FoundFile>,
) -> impl Iterator<Item = (&'a str, DirectoryId)> {
    let parents =
        (files.filter(|file| file.verdict.is_ignored())).map(|file| split_path(&file.path).0);
    BTreeSet::from_iter(parents.filter(|parent| !parent.is_empty()))
        .into_iter()
        .filter_map(|parent| Some((parent, read_directory_id(&root_path.join(parent))?)))
}

/// Returns the old and the new path of each directory of `stored_ids` that now holds one of the untracked `files`.
pub(super) fn find_renamed_directories<'a>(
    root_path: &Path,
    stored_ids: &'a [(String, DirectoryId)],
    files: &[&'a FoundFile],
) -> HashMap<&'a str, &'a str> {
    let new_paths: HashMap<_, _> = (read_parent_ids(root_path, files.iter().copied()))
        .map(|(path, id)| (id, path))
        .collect();
    (stored_ids.iter())
        .filter_map(|(path, id)| Some((path.as_str(), *new_paths.get(id)?)))
        .collect()
}
