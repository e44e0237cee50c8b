//! Changes that are reduced by path in memory, and their merge into earlier states.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use rusqlite::Connection;

use super::{
    page::{Entries, Entry},
    pages::list_archived_tombstones,
    state::{PathState, RevokedChange, Version},
};
use crate::{Payload, Result, TreePath, VersionRef, history::OperationView};

/// The most paths that a replay keeps decoded. An encoded state takes less than half the memory.
const MAX_DECODED_PATHS: usize = 28_000;
/// The most bytes of encoded states that a replay collects before it merges them.
const MAX_RUN_BYTES: usize = 20 << 20;

/// The changes of some operations, reduced by path.
#[derive(Default)]
pub(super) struct Delta {
    /// Earlier changes, oldest first. Each run is sorted by path, and a path may be in several.
    runs: Vec<Entries>,
    run_byte_count: usize,
    /// The latest changes. Insertion order keeps consecutive paths sorted.
    decoded: IndexMap<TreePath, PathState, foldhash::fast::RandomState>,
}

/// Iterates over the changes of a [`Delta`], one per path, in descending order of path.
struct DescendingChanges {
    /// Each run with the number of its entries that remain.
    runs: Vec<(Entries, usize)>,
    /// Ascending, and consumed from the end.
    decoded: Vec<(TreePath, PathState)>,
}

/// Merges a [`Delta`] into earlier states, in descending order of path.
///
/// That order puts a directory after its contents, so one pass also updates its descendant count.
pub(super) struct Merge<'a> {
    next_change: Option<(TreePath, PathState)>,
    later_changes: DescendingChanges,
    count_changes: BTreeMap<TreePath, i64>,
    /// The index that holds the earlier states' archived tombstones.
    connection: Option<&'a Connection>,
    /// Whether a changed path loses its earlier versions.
    is_replacing: bool,
}

impl Delta {
    /// Encodes the decoded states if there are too many, and returns whether more changes fit in memory.
    pub fn make_room(&mut self) -> bool {
        if self.decoded.len() >= MAX_DECODED_PATHS && self.run_byte_count < MAX_RUN_BYTES {
            self.encode_run();
        }
        self.decoded.len() < MAX_DECODED_PATHS
    }

    /// Adds `path` with no change.
    pub fn add_path(&mut self, path: TreePath) {
        self.decoded.entry(path).or_default();
    }

    /// Returns whether `path` was added since the last [`Delta::make_room`].
    pub fn has_path(&self, path: &TreePath) -> bool {
        self.decoded.contains_key(path)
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
            let state = self.decoded.entry(change.path).or_default();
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

    fn encode_run(&mut self) {
        let mut states = Vec::from_iter(
            self.decoded
                .iter()
                .map(|(path, state)| (path.as_str(), state)),
        );
        states.sort_by_key(|(path, _)| *path);
        let mut data = Vec::new();
        for (path, state) in states {
            Entry::encode(path, state, &mut data);
        }
        data.shrink_to_fit();
        self.decoded.clear();
        self.run_byte_count += data.len();
        self.runs
            .push(Entries::decode(data.into()).expect("the run was just encoded"));
    }
}

impl DescendingChanges {
    fn new(delta: Delta) -> Self {
        let mut decoded = Vec::from_iter(delta.decoded);
        decoded.sort_by(|(left, _), (right, _)| left.cmp(right));
        let runs = delta.runs.into_iter().map(|run| {
            let count = run.len();
            (run, count)
        });
        Self {
            runs: runs.collect(),
            decoded,
        }
    }
}

impl Iterator for DescendingChanges {
    type Item = (TreePath, PathState);

    fn next(&mut self) -> Option<Self::Item> {
        const INVARIANT: &str = "a run holds only what `encode_run` wrote";
        self.runs.retain(|(_, count)| *count > 0);
        let last_entries = self.runs.iter().map(|(run, count)| run.get(count - 1));
        let last_decoded = self.decoded.last().map(|(path, _)| path.as_bytes());
        let path = match last_entries.max_by_key(Entry::get_path) {
            Some(entry) if Some(entry.get_path()) >= last_decoded => {
                entry.decode_path().expect(INVARIANT)
            }
            _ => return self.decoded.pop(),
        };
        let mut change = PathState::default();
        for (run, count) in &mut self.runs {
            if run.get(*count - 1).get_path() == path.as_bytes() {
                *count -= 1;
                change.merge(run.decode_state(*count).expect(INVARIANT));
            }
        }
        if let Some((_, latest)) = self.decoded.pop_if(|(other, _)| *other == path) {
            change.merge(latest);
        }
        Some((path, change))
    }
}

impl<'a> Merge<'a> {
    pub fn new(delta: Delta, connection: Option<&'a Connection>) -> Self {
        let mut changes = DescendingChanges::new(delta);
        Self {
            next_change: changes.next(),
            later_changes: changes,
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
        let changed = self.next_change.as_ref().map(|(path, _)| path);
        changed.max(self.count_changes.keys().next_back())
    }

    /// Returns the path of [`Merge::peek_path`], which must exist, and the successor of its earlier `state`.
    pub fn merge_next(&mut self, mut state: PathState) -> Result<(TreePath, PathState)> {
        let counted = self.count_changes.keys().next_back();
        let change = self
            .next_change
            .take_if(|(path, _)| Some(&*path) >= counted);
        let is_replaced = self.is_replacing && change.is_some();
        let (path, change, mut count_change) = match change {
            Some((path, change)) => {
                self.next_change = self.later_changes.next();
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
