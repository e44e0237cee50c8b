//! Brings path states up to date with a history: new segments, late keys and changed cutoffs.

use std::collections::{BTreeMap, HashMap};

use gannet_core::{
    BranchIndex, Cursor, EpochId, History, RepositoryState, SegmentEntry,
    codec::{DecodeError, Reader, Writer},
    scan_segments,
};
use rusqlite::Connection;

use super::{
    pages::PageReader,
    state::{PathState, RevokedChange, Version},
};
use crate::{
    Keyring, Payload, Result, TreePath, VersionRef,
    history::{Effectiveness, OperationView},
};

/// The most paths that a replay collects before it merges them. It bounds memory.
const MAX_DELTA_PATHS: usize = 60_000;

/// The changes of some operations, reduced by path.
#[derive(Default)]
pub(super) struct Delta(HashMap<TreePath, PathState>);

/// The states that differ from the stored pages, if there are any.
#[derive(Default)]
pub(super) struct Overlay(pub BTreeMap<TreePath, PathState>);

/// Which operations a set of path states reflects.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Progress {
    pub cursor: Cursor,
    operation_count: u64,
    effectiveness: Effectiveness,
    /// The operations up to `cursor` that were skipped for lack of their epoch's key.
    pending: BTreeMap<EpochId, PendingRange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct PendingRange {
    first_position: u64,
    last_position: u64,
    effective_count: u64,
}

impl Delta {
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
            state.changed_position = state.changed_position.max(position);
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

impl Overlay {
    /// Merges `delta` into the states of this overlay, and of the pages behind `connection`.
    pub fn merge(&mut self, delta: Delta, connection: Option<&Connection>) -> Result<()> {
        let mut changes: Vec<_> = delta.0.into_iter().collect();
        changes.sort_unstable_by(|(left, _), (right, _)| left.cmp(right));
        let mut pages = connection.map(PageReader::new);
        let mut child_count_changes = HashMap::<String, i64>::new();
        for (path, change) in changes {
            let mut state = self.take_state(&path, &mut pages)?;
            if let Some(pages) = &pages {
                restore_tombstones(pages, &path, &mut state, &change)?;
            }
            let was_live = !state.live.is_empty();
            state.merge(change);
            let count_change = i64::from(!state.live.is_empty()) - i64::from(was_live);
            if let (Some((parent, _)), true) = (path.rsplit_once('/'), count_change != 0) {
                match child_count_changes.get_mut(parent) {
                    Some(total) => *total += count_change,
                    None => drop(child_count_changes.insert(parent.into(), count_change)),
                }
            }
            self.0.insert(path, state);
        }
        let mut count_changes = BTreeMap::<&str, i64>::new();
        for (parent, count_change) in &child_count_changes {
            let ancestors = parent.match_indices('/').map(|(index, _)| &parent[..index]);
            for directory in ancestors.chain([parent.as_str()]) {
                *count_changes.entry(directory).or_default() += count_change;
            }
        }
        for (directory, count_change) in count_changes.into_iter().filter(|(_, c)| *c != 0) {
            let mut state = self.take_state(directory, &mut pages)?;
            state.descendant_count = state.descendant_count.saturating_add_signed(count_change);
            self.0.insert(TreePath::new_unchecked(directory), state);
        }
        Ok(())
    }

    fn take_state(&mut self, path: &str, pages: &mut Option<PageReader>) -> Result<PathState> {
        match (self.0.remove(path), pages) {
            (None, Some(pages)) => pages.read_state(path),
            (state, _) => Ok(state.unwrap_or_default()),
        }
    }
}

impl Progress {
    /// Returns the number of effective operations that wait for a key.
    pub fn count_pending(&self) -> u64 {
        self.pending
            .values()
            .map(|range| range.effective_count)
            .sum()
    }

    /// Returns the number of operations that [`Progress::advance`] would read, at most.
    pub fn estimate_backlog(&self, state: &RepositoryState, keyring: &mut Keyring) -> u64 {
        let total = state.get_totals().operation_count;
        match (self.pending.keys()).any(|epoch| keyring.get_key(state, epoch).is_some()) {
            true => total,
            false => total.saturating_sub(self.operation_count),
        }
    }

    /// Returns whether `state` extends the reflected operations and leaves their effect unchanged.
    pub fn is_valid(&self, history: &dyn History, state: &RepositoryState) -> Result<bool> {
        if !state.has_cursor(history, &self.cursor)? {
            return Ok(false);
        }
        for (branch, sequence) in self
            .effectiveness
            .list_differences(&Effectiveness::new(state))
        {
            let entry = history.find_entry(&state.get_repository(), branch, sequence)?;
            if entry.is_some_and(|entry| entry.position <= self.cursor.position) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Passes the operations of `state` that are not reflected yet to `merge`. `self` must be valid
    /// for `state`. After an error, discard `self` and the states.
    pub fn advance(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        merge: &mut dyn FnMut(Delta) -> Result<()>,
    ) -> Result<()> {
        self.effectiveness = Effectiveness::new(state);
        let late: BTreeMap<_, _> = (self.pending)
            .extract_if(.., |epoch, _| keyring.get_key(state, epoch).is_some())
            .collect();
        let late_start = late.values().map(|range| range.first_position - 1).min();
        let late_end = late.values().map(|range| range.last_position).max();
        let repository = state.get_repository();
        let old_position = self.cursor.position;
        let segments = scan_segments(
            history,
            repository,
            late_start.unwrap_or(0),
            late_end.unwrap_or(0),
        )
        .chain(scan_segments(
            history,
            repository,
            old_position,
            state.get_position(),
        ));
        let mut delta = Delta::default();
        for segment in segments {
            let (entry, segment) = segment?;
            for operation in OperationView::iter_segment(&entry, &segment) {
                let Some(epoch) = operation.get_epoch() else {
                    continue;
                };
                if entry.position <= old_position && !late.contains_key(epoch) {
                    continue;
                }
                let is_effective = self.effectiveness.contains(operation.get_point());
                match operation.decrypt(state, keyring) {
                    Some(Ok(payload)) => delta.add_operation(&operation, payload, is_effective),
                    Some(Err(_)) => {}
                    None => self.add_pending(epoch, &entry, is_effective),
                }
            }
            if delta.0.len() >= MAX_DELTA_PATHS {
                merge(std::mem::take(&mut delta))?;
            }
        }
        self.cursor = state.get_totals().cursor;
        self.operation_count = state.get_totals().operation_count;
        merge(delta)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        output.write_varint(self.cursor.position);
        output.write_raw(&self.cursor.digest);
        output.write_varint(self.operation_count);
        output.write_varint(self.effectiveness.limits.len() as u64);
        for (branch, limit) in &self.effectiveness.limits {
            output.write_varint((*branch).into());
            output.write_varint(*limit);
        }
        output.write_varint(self.pending.len() as u64);
        for (epoch, range) in &self.pending {
            output.write_raw(&epoch.0);
            output.write_varint(range.first_position);
            output.write_varint(range.last_position);
            output.write_varint(range.effective_count);
        }
        output
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let cursor = Cursor {
            position: reader.read_sequence()?,
            digest: reader.read_array()?,
        };
        let operation_count = reader.read_varint()?;
        let limits = reader.read_list("branch count", reader.len(), |reader| {
            let branch = reader.read_bounded("branch index", BranchIndex::MAX.into())?;
            Ok((branch as BranchIndex, reader.read_varint()?))
        })?;
        let pending = reader.read_list("epoch count", reader.len(), |reader| {
            let epoch = EpochId(reader.read_array()?);
            let range = PendingRange {
                first_position: reader.read_sequence()?,
                last_position: reader.read_sequence()?,
                effective_count: reader.read_varint()?,
            };
            Ok((epoch, range))
        })?;
        Ok(Self {
            cursor,
            operation_count,
            effectiveness: Effectiveness {
                limits: limits.into_iter().collect(),
            },
            pending: pending.into_iter().collect(),
        })
    }

    fn add_pending(&mut self, epoch: &EpochId, entry: &SegmentEntry, is_effective: bool) {
        let range = self.pending.entry(*epoch).or_insert(PendingRange {
            first_position: entry.position,
            last_position: 0,
            effective_count: 0,
        });
        range.last_position = entry.position;
        range.effective_count += u64::from(is_effective);
    }
}

/// Gives `state` back the archived tombstones that cancel a version in `change`.
fn restore_tombstones(
    pages: &PageReader,
    path: &str,
    state: &mut PathState,
    change: &PathState,
) -> Result<()> {
    let min_depth = change.list_versions().map(|version| version.depth).min();
    let Some(depth) = min_depth.filter(|depth| *depth < state.archived_depth_bound) else {
        return Ok(());
    };
    let archived = pages.list_archived_tombstones(path, depth)?;
    for version in change.list_versions() {
        if archived.binary_search(&version).is_ok() {
            state.add_tombstone(version);
        }
    }
    Ok(())
}
