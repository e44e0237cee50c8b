//! Relates records to the tree and the history.

use std::{
    borrow::Borrow,
    cell::OnceCell,
    collections::{BTreeSet, HashMap},
};

use gannet_local::{FileEntry, Tree, TreeCursor};
use gannet_model::{Base, TreePath};

use super::{
    Workdir,
    record::Fingerprint,
    state::{CopyBases, State, StateUpdate, Variable},
};
use crate::Result;

/// A tree, with its conflict copies indexed by the path that they were written to.
pub(super) struct LiveVersions<T = Tree> {
    pub tree: T,
    conflict_copies: HashMap<TreePath, Vec<FileEntry>>,
    /// Read when it is first needed, which is rare.
    copy_bases: OnceCell<CopyBases>,
}

impl<T: Borrow<Tree>> LiveVersions<T> {
    pub fn new(tree: T) -> Result<Self> {
        let conflicts = tree.borrow().list_conflicts()?.into_iter();
        let conflict_copies = conflicts
            .map(|conflict| (conflict.path, conflict.copies))
            .collect();
        Ok(Self {
            tree,
            conflict_copies,
            copy_bases: OnceCell::new(),
        })
    }

    /// Returns the copies of `path` that lost its name.
    pub fn get_conflict_copies(&self, path: &str) -> &[FileEntry] {
        self.conflict_copies.get(path).map_or(&[], Vec::as_slice)
    }

    /// Returns the visible file at `path` and the conflict copies of `path`.
    pub fn list_entries(&self, path: &TreePath) -> Result<Vec<FileEntry>> {
        let copies = self.get_conflict_copies(path).iter().cloned();
        Ok(self
            .tree
            .borrow()
            .get_file(path)?
            .into_iter()
            .chain(copies)
            .collect())
    }

    /// Returns whether any version of `base` is still visible under some name.
    pub fn is_live(&self, base: &Base) -> Result<bool> {
        let entries = self.list_entries(&base.source_path)?;
        Ok(entries.iter().any(|entry| entry.base.overlaps(base)))
    }

    /// Returns whether `base`, which the file at `path` no longer shows in the tree, is visible under another name.
    pub fn has_moved(&self, path: &TreePath, base: &Base) -> Result<bool> {
        let is_possible = base.source_path != *path || !self.get_conflict_copies(path).is_empty();
        Ok(is_possible && self.is_live(base)?)
    }

    /// Returns the versions that a file at `path` can be based on, with no new operation, if it has
    /// their content. A version that another file is based on is left out, since deleting that file
    /// would then remove both.
    pub fn list_unclaimed(&self, path: &TreePath, state: &State) -> Result<Vec<FileEntry>> {
        let mut unclaimed = Vec::new();
        for entry in self.list_entries(path)? {
            let source_path = &entry.base.source_path;
            let copy_bases = match self.copy_bases.get() {
                Some(bases) => bases,
                None => {
                    let bases = state.list_copy_bases()?;
                    self.copy_bases.get_or_init(|| bases)
                }
            };
            let source_record = if source_path == path {
                None
            } else {
                state.get_record(source_path)?
            };
            let mut claims = (copy_bases.get(source_path).into_iter().flatten())
                .filter(|(copy_path, _)| copy_path != path)
                .map(|(_, base)| base)
                .chain(source_record.as_ref().map(|record| &record.base));
            if !claims.any(|base| base.overlaps(&entry.base)) {
                unclaimed.push(entry);
            }
        }
        Ok(unclaimed)
    }
}

/// Returns the first of `entries` that has the content of `fingerprint` and, if `compares_flag`, its flag.
pub(super) fn find_equal_entry<'a>(
    entries: &'a [FileEntry],
    fingerprint: &Fingerprint,
    compares_flag: bool,
) -> Option<&'a FileEntry> {
    entries.iter().find(|entry| {
        *entry.content.get_digest() == fingerprint.digest
            && (!compares_flag || entry.executable == fingerprint.executable)
    })
}

impl Workdir {
    /// Returns the files whose base the store does not have, because the device's home was restored
    /// from a backup, or whose base this device wrote and its removal excludes.
    /// A checkout keeps them, and a commit records them again. Each may be the only copy of its content.
    pub(super) fn find_lost_bases(&self) -> Result<BTreeSet<TreePath>> {
        let cursor = self
            .state
            .decode_variable(Variable::RecordCursor, TreeCursor::decode)?;
        if let Some(cursor) = cursor
            && self.repository.is_cursor_valid(&cursor)?
            && !self
                .repository
                .has_own_exclusion_after(cursor.history.position)?
        {
            return Ok(BTreeSet::new());
        }
        let mut bases = Vec::new();
        self.state
            .for_each_record(|path, record| bases.push((path, record.base.versions)))?;
        if bases.is_empty() {
            return Ok(BTreeSet::new());
        }
        let missing = self.repository.find_missing_versions(
            bases
                .iter()
                .flat_map(|(_, versions)| versions.iter().copied()),
        )?;
        let excluded = self.repository.list_own_excluded_versions()?;
        let lost = bases.into_iter().filter(|(_, versions)| {
            versions
                .iter()
                .all(|version| missing.contains(version) || excluded.contains(version))
        });
        Ok(lost.map(|(path, _)| path).collect())
    }
}

impl StateUpdate {
    /// Stores `cursor` in `variable`.
    pub(super) fn set_cursor(&mut self, variable: Variable, cursor: &TreeCursor) {
        let mut bytes = Vec::new();
        cursor.encode(&mut bytes);
        self.variables.push((variable, Some(bytes)));
    }

    /// Notes that the records of this update are covered by `cursor`. While some base is lost, no
    /// cursor covers them all, and each command looks the bases up.
    pub(super) fn cover_records(&mut self, cursor: &TreeCursor, has_lost_bases: bool) {
        if has_lost_bases {
            self.variables.push((Variable::RecordCursor, None));
        } else {
            self.set_cursor(Variable::RecordCursor, cursor);
            self.variables.push((Variable::HasLostBases, None));
        }
    }
}
