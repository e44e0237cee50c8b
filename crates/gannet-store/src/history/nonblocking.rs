//! Reads that answer from memory or return `None`, and never wait for the disk.

use gannet_core::{BranchIndex, RepositoryId, Segment, SegmentEntry};

use super::{Store, log};

/// Each method returns `None` unless the store was opened by [`Store::open_exclusive`].
impl Store {
    /// Returns the result of `list_entries` if `limit` entries follow `after` and all are cached.
    pub fn try_list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Option<Vec<SegmentEntry>> {
        let positions = (after.checked_add(1)?..u64::MAX).take(limit);
        let rows = self.shared.rows.as_ref()?.get_rows(repository, positions)?;
        Some(rows.into_iter().map(|row| row.entry).collect())
    }

    /// Returns the entry that `find_entry` finds, if it is cached.
    pub fn try_find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Option<SegmentEntry> {
        (self.shared.rows.as_ref()?).find_entry(repository, branch, sequence)
    }

    /// Returns the result of `read_segments` if the rows are cached and the segments are intact in the page cache.
    pub fn try_read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Option<Vec<Segment>> {
        let shared = &*self.shared;
        let ranges = shared.locate_cached_entries(repository, entries)?;
        let records = log::read_cached_records(&shared.log, &shared.log_path, repository, &ranges)?;
        Some(records.into_iter().map(|record| record.segment).collect())
    }
}
