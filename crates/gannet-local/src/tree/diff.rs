//! The differences between two trees.

use std::cmp::Ordering;

use gannet_model::TreePath;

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

    /// Returns how this tree differs from `old` at or below `prefix`, in ascending order of path.
    pub fn diff(&self, old: &Tree, prefix: Option<&TreePath>) -> Result<Vec<FileDifference>> {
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
            {
                let path = entry.path.clone();
                differences.push(FileDifference { path, old, new });
            }
        }
    }
}
