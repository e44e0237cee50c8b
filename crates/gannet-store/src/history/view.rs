//! Lookups in one repository's indexed segments and the unindexed ones that follow them.

use std::{collections::BTreeSet, ops::Range};

use gannet_core::{
    BlockId, BranchIndex, RepositoryId, Segment, SegmentEntry, SegmentSource, StorageError,
};
use rusqlite::Connection;

use super::{
    backlog::UnindexedSegment,
    index::{self, SegmentRow},
    sequences,
};
use crate::StoreError;

pub(super) struct RepositoryView<'a> {
    pub connection: &'a Connection,
    pub repository: &'a RepositoryId,
    /// Taken before the snapshot of `connection`, which may therefore have them too.
    pub unindexed: &'a [UnindexedSegment],
}

/// The segments of one repository, for a state that is being loaded.
pub(super) struct IndexedSegments<'a> {
    pub view: RepositoryView<'a>,
    /// Returns the segment at a range of the log.
    pub read_segment: &'a dyn Fn(&Range<u64>) -> Result<Segment, StoreError>,
}

impl SegmentSource for IndexedSegments<'_> {
    fn find_entry(
        &self,
        _: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        Ok(self.view.find_entry(branch, sequence)?)
    }

    fn read_segments(
        &self,
        _: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        let ranges = self.view.locate_entries(entries)?;
        Ok(ranges
            .iter()
            .map(self.read_segment)
            .collect::<Result<_, _>>()?)
    }
}

impl RepositoryView<'_> {
    /// Returns up to `limit` rows above the position `after`.
    pub fn list_rows(&self, after: u64, limit: usize) -> Result<Vec<SegmentRow>, StoreError> {
        let mut rows = index::list_rows(self.connection, self.repository, after, limit)?;
        let following = self.iter_unindexed(after.saturating_add(rows.len() as u64));
        rows.extend((following.map(|segment| segment.row.clone())).take(limit - rows.len()));
        Ok(rows)
    }

    /// Returns the first entry of `branch` whose last sequence number is at least `sequence`.
    pub fn find_entry(
        &self,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StoreError> {
        let indexed = sequences::find_entry(self.connection, self.repository, branch, sequence)?;
        let mut entries = self.unindexed.iter().map(|segment| segment.row.entry);
        Ok(indexed.or_else(|| {
            entries.find(|entry| entry.branch == branch && entry.last_sequence >= sequence)
        }))
    }

    /// Returns the log range of each entry, and fails if another segment is at its position.
    pub fn locate_entries(&self, entries: &[SegmentEntry]) -> Result<Vec<Range<u64>>, StoreError> {
        let mut ranges = Vec::with_capacity(entries.len());
        for run in entries.chunk_by(|left, right| left.position + 1 == right.position) {
            let rows = self.list_rows(run[0].position.saturating_sub(1), run.len())?;
            if !rows.iter().map(|row| &row.entry).eq(run) {
                return Err(index::report_damage(self.repository));
            }
            ranges.extend(rows.into_iter().map(|row| row.range));
        }
        Ok(ranges)
    }

    /// Returns the position of the first segment that names `root`.
    pub fn find_root(&self, root: &BlockId) -> Result<Option<u64>, StoreError> {
        let indexed = index::find_root(self.connection, self.repository, root)?;
        Ok(indexed.or_else(|| self.find_unindexed_root(root)))
    }

    /// See [`Store::list_roots`](super::Store::list_roots).
    pub fn list_roots(
        &self,
        after_position: u64,
        limit: usize,
    ) -> Result<Vec<(u64, BlockId)>, StoreError> {
        let mut roots = index::list_roots(self.connection, self.repository, after_position, limit)?;
        for segment in self.iter_unindexed(after_position) {
            if roots.len() >= limit {
                break;
            }
            let position = segment.row.entry.position;
            for root in BTreeSet::from_iter(&segment.roots) {
                if self.find_unindexed_root(root) == Some(position)
                    && index::find_root(self.connection, self.repository, root)?.is_none()
                {
                    roots.push((position, *root));
                }
            }
        }
        Ok(roots)
    }

    /// Returns the position of the first unindexed segment that names `root`.
    fn find_unindexed_root(&self, root: &BlockId) -> Option<u64> {
        let first = self
            .unindexed
            .iter()
            .find(|segment| segment.roots.contains(root));
        first.map(|segment| segment.row.entry.position)
    }

    fn iter_unindexed(&self, after: u64) -> impl Iterator<Item = &UnindexedSegment> {
        (self.unindexed.iter()).skip_while(move |segment| segment.row.entry.position <= after)
    }
}
