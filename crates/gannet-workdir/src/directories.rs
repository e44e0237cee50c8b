//! Commits and checks out empty directories.
//!
//! A directory that is committed while empty gets a marker in the tree, and keeps it until it is
//! removed. The state has a row for each marked directory, which tells a local change from a received one.

use std::collections::{BTreeSet, HashSet};

use gannet_core::{MemberState, Role};
use gannet_local::Tree;
use gannet_model::{Edit, TreePath};

use super::{
    ChangeKind, Locked, Selection, Workdir,
    destination::Destinations,
    filesystem::list_ancestors,
    ignore::is_unsynced_path,
    reach_fault_point,
    scanner::Scanner,
    state::{DirectoryState, StateUpdate},
};
use crate::Result;

/// How the directories that a scan found differ from their rows.
#[derive(Default)]
pub(super) struct DirectoryChanges {
    /// The empty directories that have no row.
    pub added: Vec<TreePath>,
    /// The marked directories that are gone.
    pub removed: Vec<TreePath>,
}

impl DirectoryChanges {
    pub fn is_empty(&self) -> bool {
        self.added.is_empty() && self.removed.is_empty()
    }
}

impl Workdir {
    /// Returns the marker edits that record `changes` along with `file_edits`, and adds their rows to `update`.
    pub(super) fn derive_marker_edits(
        &self,
        tree: &Tree,
        changes: DirectoryChanges,
        file_edits: &[Edit],
        update: &mut StateUpdate,
    ) -> Result<Vec<Edit>> {
        let mut edits = Vec::new();
        // An empty directory holds no work, so it must not fail the sync of a device that cannot write.
        if changes.is_empty()
            || !matches!(self.repository.get_member_state()?, MemberState::Member { role, .. } if role >= Role::Writer)
        {
            return Ok(edits);
        }
        // Removing the whole working directory removes its marker file in no particular order.
        self.check_marker()?;
        let deletions = file_edits.iter().filter(|edit| edit.file.is_none());
        let deleted_paths: HashSet<_> = deletions.map(|edit| &edit.path).collect();
        for directory in changes.added {
            // A directory whose files are not checked out, or await a confirmed deletion, is not empty elsewhere.
            let remaining_file = (tree.iter_files(Some(&directory))?)
                .find(|entry| !matches!(entry, Ok(entry) if deleted_paths.contains(&entry.path)));
            if remaining_file.transpose()?.is_some() || directory.to_directory_marker().is_none() {
                continue;
            }
            edits.extend(tree.derive_marker_creation(&directory)?);
            update
                .directories
                .push((directory, Some(DirectoryState::Present)));
        }
        for directory in changes.removed {
            let state = match tree.get_directory_marker(&directory)? {
                // A checkout gave its name to a concurrent file.
                Some(_) if is_hidden_by_file(tree, &directory)? => {
                    Some(DirectoryState::PendingCreation)
                }
                marker => {
                    edits.extend(marker.map(|marker| Edit {
                        path: marker.path,
                        file: None,
                        base: Some(marker.base),
                    }));
                    None
                }
            };
            update.directories.push((directory, state));
        }
        Ok(edits)
    }

    /// Returns those of `changes` that a commit would record.
    pub(super) fn list_directory_changes(
        &self,
        changes: DirectoryChanges,
    ) -> Result<Vec<(TreePath, ChangeKind)>> {
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let edits = self.derive_marker_edits(
            &self.repository.get_tree()?,
            changes,
            &[],
            &mut StateUpdate::default(),
        )?;
        let describe_edit = |edit: Edit| {
            Some((
                edit.path.get_marked_directory()?,
                edit.file.map_or(ChangeKind::Deleted, |_| ChangeKind::Added),
            ))
        };
        Ok(edits.into_iter().filter_map(describe_edit).collect())
    }

    /// Has the next checkout create the marked directories that are gone.
    pub(super) fn undo_directory_removals(&self, changes: DirectoryChanges) -> Result<()> {
        let rows =
            (changes.removed.into_iter()).map(|path| (path, Some(DirectoryState::PendingCreation)));
        Ok(self.state.apply(&StateUpdate {
            directories: rows.collect(),
            ..StateUpdate::default()
        })?)
    }

    /// Adds the directories that a checkout must create or remove to `update`. Only the markers among
    /// `changed_paths` can differ from their rows, or with `None` any marker.
    pub(super) fn plan_directories(
        &self,
        tree: &Tree,
        selection: &Selection,
        changed_paths: Option<&[TreePath]>,
        update: &mut StateUpdate,
    ) -> Result<()> {
        use DirectoryState::*;
        let directories: BTreeSet<_> = match changed_paths {
            Some(paths) => paths
                .iter()
                .filter_map(TreePath::get_marked_directory)
                .collect(),
            None => (tree.list_marked_directories(None)?.into_iter())
                .chain(self.state.list_directories("", Present)?)
                .chain(self.state.list_directories("", PendingCreation)?)
                .collect(),
        };
        for directory in directories
            .into_iter()
            .filter(|path| !is_unsynced_path(path))
        {
            let state = match (
                tree.get_directory_marker(&directory)?,
                self.state.get_directory(&directory)?,
            ) {
                (Some(marker), None | Some(PendingRemoval)) if selection.contains(&marker) => {
                    PendingCreation
                }
                (None, Some(Present | PendingCreation)) => PendingRemoval,
                _ => continue,
            };
            update.directories.push((directory, Some(state)));
        }
        Ok(())
    }
}

impl Locked<'_> {
    /// Creates and removes the pending directories. One that cannot be created stays pending.
    pub(super) fn check_out_directories(&self) -> Result<()> {
        let (workdir, state) = (self.workdir, &self.workdir.state);
        let removals = state.list_directories("", DirectoryState::PendingRemoval)?;
        let creations = state.list_directories("", DirectoryState::PendingCreation)?;
        if removals.is_empty() && creations.is_empty() {
            return Ok(());
        }
        let detached = Scanner::new(workdir).list_detached_directories()?;
        let is_attached = |path: &TreePath| !detached.iter().any(|other| path.is_within(other));
        // The rows must outlast the changes, which a commit would otherwise record as the user's.
        state.sync()?;
        let (mut destinations, mut update) = (Destinations::new(workdir), StateUpdate::default());
        for directory in removals.into_iter().rev().filter(is_attached) {
            destinations.prune_directory(&directory);
            update.directories.push((directory, None));
        }
        // A removed directory may be a created one in another letter case.
        (creations.iter()).for_each(|directory| destinations.retain_parents(directory));
        std::mem::replace(&mut destinations, Destinations::new(workdir))
            .finish(&mut update, None)?;
        for directory in creations.into_iter().filter(is_attached) {
            if destinations.create_marked_directory(&directory) {
                update
                    .directories
                    .push((directory, Some(DirectoryState::Present)));
            }
        }
        reach_fault_point()?;
        destinations.finish(&mut update, None)?;
        Ok(state.apply(&update)?)
    }
}

fn is_hidden_by_file(tree: &Tree, directory: &TreePath) -> Result<bool> {
    for ancestor in list_ancestors(directory) {
        if tree.get_file(&TreePath::new_unchecked(ancestor))?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
