//! Changes that are reduced by path in memory, and their merge into earlier states.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use rusqlite::Connection;

use super::{
    pages::list_archived_tombstones,
    state::{PathState, RevokedChange, Version},
};
use crate::{Payload, Result, TreePath, VersionRef, history::OperationView};

/// The most paths that a replay collects before it merges them. It bounds memory.
const MAX_DELTA_PATHS: usize = 56_000;

/// The changes of some operations, reduced by path. Insertion order keeps runs of paths sorted.
#[derive(Default)]
pub(super) struct Delta(IndexMap<TreePath, PathState, foldhash::fast::RandomState>);

/// Merges a [`Delta`] into earlier states, in descending order of path.
///
/// That order puts a directory after its contents, so one pass also updates its descendant count.
pub(super) struct Merge<'a> {
    /// Ascending, and consumed from the end.
    changes: Vec<(TreePath, PathState)>,
    count_changes: BTreeMap<TreePath, i64>,
    /// The index that holds the earlier states' archived tombstones.
    connection: Option<&'a Connection>,
    /// Whether a changed path loses its earlier versions.
    is_replacing: bool,
}

impl Delta {
    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_DELTA_PATHS
    }

    /// Adds `path` with no change.
    pub fn add_path(&mut self, path: TreePath) {
        self.0.entry(path).or_default();
    }

    pub fn has_path(&self, path: &TreePath) -> bool {
        self.0.contains_key(path)
    }

    /// Adds the changes of `operation`, which must not have been added to this or a merged delta.
    pub fn add_operation(
        &mut self,
        operation: &OperationView,
        payload: Payload,
        is_effective: bool,
    ) {
        let (depth, id) = (operation.get_depth(), operation.get_id());
        let position = operation.entry.position;
        for change in payload.changes {
            let state = self.0.entry(change.path).or_default();
            state.add_position(position);
            if !is_effective {
                state.add_revoked(RevokedChange {
                    version: VersionRef::new(depth, &id),
                    supersedes: change.supersedes,
                });
                continue;
            }
            state.supersede_versions(change.supersedes);
            if let Some(file) = change.file {
                state.add_version(Version {
                    depth,
                    operation: id,
                    position,
                    content: file.content.to_ref(),
                    size: file.size,
                    mtime_ns: file.mtime_ns,
                    executable: file.executable,
                });
            }
        }
    }
}

impl<'a> Merge<'a> {
    pub fn new(delta: Delta, connection: Option<&'a Connection>) -> Self {
        let mut changes: Vec<_> = delta.0.into_iter().collect();
        changes.sort_by(|(left, _), (right, _)| left.cmp(right));
        Self {
            changes,
            count_changes: BTreeMap::new(),
            connection,
            is_replacing: false,
        }
    }

    /// Returns a merge after which each path of `delta` reflects only the changes in `delta`.
    pub fn new_replacing(delta: Delta) -> Self {
        Self {
            is_replacing: true,
            ..Self::new(delta, None)
        }
    }

    /// Returns the greatest path that is still to be merged.
    pub fn peek_path(&self) -> Option<&TreePath> {
        let changed = self.changes.last().map(|(path, _)| path);
        changed.max(self.count_changes.keys().next_back())
    }

    /// Returns the path of [`Merge::peek_path`], which must exist, and the successor of its earlier `state`.
    pub fn merge_next(&mut self, mut state: PathState) -> Result<(TreePath, PathState)> {
        let counted = self.count_changes.keys().next_back();
        let change = self.changes.pop_if(|(path, _)| Some(&*path) >= counted);
        let is_replaced = self.is_replacing && change.is_some();
        let (path, change, mut count_change) = match change {
            Some((path, change)) => {
                let count_change = self.count_changes.remove(&path).unwrap_or(0);
                (path, change, count_change)
            }
            None => {
                let (path, count_change) =
                    self.count_changes.pop_last().expect("a path was peeked");
                (path, PathState::default(), count_change)
            }
        };
        state.descendant_count = state.descendant_count.saturating_add_signed(count_change);
        count_change -= i64::from(!state.live.is_empty());
        if is_replaced {
            state = PathState {
                descendant_count: state.descendant_count,
                ..PathState::default()
            };
        }
        self.restore_tombstones(&path, &mut state, &change)?;
        state.merge(change);
        count_change += i64::from(!state.live.is_empty());
        if count_change != 0
            && let Some((parent, _)) = path.rsplit_once('/')
        {
            match self.count_changes.get_mut(parent) {
                Some(total) => *total += count_change,
                None => {
                    _ = self
                        .count_changes
                        .insert(TreePath::new_unchecked(parent), count_change)
                }
            }
        }
        Ok((path, state))
    }

    /// Gives `state` back the archived tombstones that cancel a version in `change`.
    fn restore_tombstones(
        &self,
        path: &str,
        state: &mut PathState,
        change: &PathState,
    ) -> Result<()> {
        let min_depth = change.list_versions().map(|version| version.depth).min();
        let depth = min_depth.filter(|depth| *depth < state.archived_depth_bound);
        let Some((depth, connection)) = depth.zip(self.connection) else {
            return Ok(());
        };
        let archived = list_archived_tombstones(connection, path, depth)?;
        for version in change.list_versions() {
            if archived.binary_search(&version).is_ok() {
                state.add_tombstone(version);
            }
        }
        Ok(())
    }
}
