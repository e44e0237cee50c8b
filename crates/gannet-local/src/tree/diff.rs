//! The differences between two trees.

use std::cmp::Ordering;

use gannet_model::{FileSet, TreePath};

use crate::{FileEntry, Result, Tree};

/// A path whose content or executable flag differs between two trees.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileDifference {
    /// The visible path.
    pub path: TreePath,
    /// The file in the old tree, or `None` if it was added.
    pub old: Option<FileEntry>,
    /// The file in the new tree, or `None` if it was deleted.
    pub new: Option<FileEntry>,
}

impl Tree {
    /// Iterates over a superset of the visible files that a segment above `position` wrote.
    pub fn iter_files_after(
        &self,
        position: u64,
    ) -> Result<impl Iterator<Item = Result<FileEntry>>> {
        self.scan_files(super::Filter::ChangedAfter(position), |_| true)
    }

    /// Returns whether `path` has the same live versions as in the rewound tree `past`, and no view in either.
    /// The two trees may still name those versions differently, which is no change.
    ///
    /// If `named_path` selects that file and the operation of `past` wrote it, that version is meant, so it returns `false`.
    pub fn has_unchanged_versions(
        &self,
        past: &Tree,
        path: &TreePath,
        named_path: Option<&TreePath>,
    ) -> Result<bool> {
        let Some(operation) = past.get_rewound_operation() else {
            return Ok(false);
        };
        let entries = past.list_live_entries(path)?;
        let is_named =
            named_path.is_some_and(|named| named == path || FileSet::is_shared(named, path));
        if is_named && entries.iter().any(|entry| entry.version == operation)
            || entries != self.list_live_entries(path)?
        {
            return Ok(false);
        }
        let files = [self.get_file(path)?, past.get_file(path)?];
        // A part of a set may exist only as a conflict copy, whereas a directory hides a file until it is deleted.
        Ok(!files.iter().flatten().any(FileEntry::is_view)
            && (FileSet::find(path).is_some() || files.iter().all(Option::is_some)))
    }

    /// Returns how this tree differs from `old` at or below `prefix`, in ascending order of path.
    pub fn diff(&self, old: &Tree, prefix: Option<&TreePath>) -> Result<Vec<FileDifference>> {
        let old_tree = old;
        let (mut old_files, mut new_files) = (old.iter_files(prefix)?, self.iter_files(prefix)?);
        let mut next_old = old_files.next().transpose()?;
        let mut next_new = new_files.next().transpose()?;
        let mut differences = Vec::new();
        loop {
            let order = match (&next_old, &next_new) {
                (Some(old), Some(new)) => old.path.cmp(&new.path),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (None, None) => return Ok(differences),
            };
            let (mut old, mut new) = (None, None);
            if order.is_le() {
                old = std::mem::replace(&mut next_old, old_files.next().transpose()?);
            }
            if order.is_ge() {
                new = std::mem::replace(&mut next_new, new_files.next().transpose()?);
            }
            let get_state = |entry: &FileEntry| (*entry.content.get_digest(), entry.executable);
            if old.as_ref().map(get_state) != new.as_ref().map(get_state)
                && let Some(entry) = new.as_ref().or(old.as_ref())
                && !self.has_unchanged_versions(old_tree, &entry.base.source_path, prefix)?
            {
                let path = entry.path.clone();
                differences.push(FileDifference { path, old, new });
            }
        }
    }
}
