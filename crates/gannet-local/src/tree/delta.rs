//! Changes that are reduced by path in memory, and their merge into earlier states.

use std::{collections::BTreeMap, path::Path};

use bytes::Bytes;
use gannet_model::{Payload, TreePath, VersionRef, history::OperationView};
use indexmap::IndexMap;
use rusqlite::Connection;

use super::{
    deletion::Deletion,
    page::{Entry, decode_entry_state},
    pages::list_archived_tombstones,
    runs::{RunReader, Runs},
    state::{PathState, RevokedChange, Version},
};
use crate::Result;

/// The most paths that a replay keeps decoded. Sorting and encoding more of them misses the CPU's cache.
const MAX_DECODED_PATHS: usize = 8192;

/// The changes of some operations, reduced by path.
#[derive(Default)]
pub(super) struct ChangeBuffer {
    /// Earlier changes.
    runs: Runs,
    /// The latest changes. Insertion order keeps consecutive paths sorted.
    decoded: IndexMap<TreePath, PathState, foldhash::fast::RandomState>,
}

/// All changes of one path in a [`ChangeBuffer`].
enum PathChange {
    /// The one entry that the runs have for the path.
    Encoded(Bytes),
    Decoded(PathState),
}

/// Merges a [`ChangeBuffer`] into earlier states, in descending order of path.
///
/// That order puts a directory after its contents, so one pass also updates its descendant count.
pub(super) struct Merge<'a> {
    next_change: Option<(TreePath, PathChange)>,
    later_changes: RunReader,
    count_changes: BTreeMap<TreePath, i64>,
    /// The index that holds the earlier states' archived tombstones.
    connection: Option<&'a Connection>,
    /// Whether a changed path loses its earlier versions.
    is_replacing: bool,
}

impl ChangeBuffer {
    /// Encodes the decoded states if there are too many, and returns whether more changes fit.
    pub fn make_room(&mut self) -> bool {
        if self.decoded.len() >= MAX_DECODED_PATHS {
            self.encode_run();
        }
        !self.runs.is_full()
    }

    /// Lets the changes that exceed memory go to a temporary file beside the index at `index_path`.
    pub fn allow_spilling(&mut self, index_path: &Path) {
        self.runs.spill_directory = index_path.parent().map(Into::into);
    }

    /// Adds `path` with no change.
    pub fn add_path(&mut self, path: TreePath) {
        self.decoded.entry(path).or_default();
    }

    /// Returns whether `path` was added since the last [`ChangeBuffer::make_room`].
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
            if change.file.is_none() && !change.supersedes.is_empty() {
                state.add_deletion(Box::new(Deletion {
                    version: VersionRef::new(depth, &id),
                    targets: change.supersedes.clone(),
                }));
            }
            state.supersede_versions(change.supersedes);
            if let Some(file) = change.file {
                state.add_version(Version::new(depth, id, position, &file));
            }
        }
    }

    fn encode_run(&mut self) {
        let states = self.decoded.iter();
        (self.runs).push_run(states.map(|(path, state)| (path.as_str(), state)).collect());
        self.decoded.clear();
    }
}

impl PathChange {
    /// Reads the changes of the greatest remaining path.
    fn read(reader: &mut RunReader) -> Result<Option<(TreePath, Self)>> {
        let Some(entry) = reader.read_entry()? else {
            return Ok(None);
        };
        let path = Entry(&entry).decode_path()?;
        let mut change = Self::Encoded(entry);
        while reader.peek_path() == Some(path.as_bytes())
            && let Some(later_entry) = reader.read_entry()?
        {
            let mut state = change.into_state()?;
            state.merge(decode_entry_state(later_entry)?);
            change = Self::Decoded(state);
        }
        Ok(Some((path, change)))
    }

    fn into_state(self) -> Result<PathState> {
        match self {
            Self::Encoded(entry) => decode_entry_state(entry),
            Self::Decoded(state) => Ok(state),
        }
    }
}

impl<'a> Merge<'a> {
    pub fn new(mut delta: ChangeBuffer, connection: Option<&'a Connection>) -> Result<Self> {
        delta.encode_run();
        let mut changes = delta.runs.into_reader()?;
        Ok(Self {
            next_change: PathChange::read(&mut changes)?,
            later_changes: changes,
            count_changes: BTreeMap::new(),
            connection,
            is_replacing: false,
        })
    }

    /// Returns a merge after which each path of `delta` reflects only the changes in `delta`.
    pub fn new_replacing(delta: ChangeBuffer) -> Result<Self> {
        Ok(Self {
            is_replacing: true,
            ..Self::new(delta, None)?
        })
    }

    /// Returns the greatest path that is still to be merged.
    pub fn peek_path(&self) -> Option<&TreePath> {
        let changed = self.next_change.as_ref().map(|(path, _)| path);
        changed.max(self.count_changes.keys().next_back())
    }

    /// Does [`Merge::merge_next`] for a path with no earlier state, and returns the resulting entry, if that
    /// needs no decoding. Otherwise it does nothing.
    pub fn take_new_entry(&mut self) -> Result<Option<Bytes>> {
        let counted = self.count_changes.keys().next_back();
        let is_final = |(path, change): &mut (TreePath, PathChange)| {
            Some(&*path) > counted
                && matches!(change, PathChange::Encoded(entry) if Entry(entry).is_short_live_state())
        };
        let Some((path, PathChange::Encoded(entry))) = self.next_change.take_if(is_final) else {
            return Ok(None);
        };
        self.next_change = PathChange::read(&mut self.later_changes)?;
        self.change_parent_count(&path, i64::from(!path.is_directory_marker()));
        Ok(Some(entry))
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
                self.next_change = PathChange::read(&mut self.later_changes)?;
                let count_change = self.count_changes.remove(&path).unwrap_or(0);
                (path, change.into_state()?, count_change)
            }
            None => {
                let (path, count_change) =
                    self.count_changes.pop_last().expect("a path was peeked");
                (path, PathState::default(), count_change)
            }
        };
        state.descendant_count = state.descendant_count.saturating_add_signed(count_change);
        // A marker does not count, so that an empty directory takes its name from no file.
        let is_file = !path.is_directory_marker();
        count_change -= i64::from(is_file && !state.live.is_empty());
        if is_replaced {
            state = PathState {
                descendant_count: state.descendant_count,
                ..PathState::default()
            };
        }
        self.restore_tombstones(&path, &mut state, &change)?;
        state.merge(change);
        count_change += i64::from(is_file && !state.live.is_empty());
        self.change_parent_count(&path, count_change);
        Ok((path, state))
    }

    fn change_parent_count(&mut self, path: &str, count_change: i64) {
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
