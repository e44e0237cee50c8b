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
        let cache = self.shared.segments.as_ref()?;
        let positions = (after.checked_add(1)?..u64::MAX).take(limit);
        (positions.map(|position| Some(cache.get_row(repository, position)?.entry))).collect()
    }

    /// Returns the entry that `find_entry` finds, if it has found it before or `sequence` ends a recent commit.
    pub fn try_find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Option<SegmentEntry> {
        (self.shared.segments.as_ref()?).find_entry(repository, branch, sequence)
    }

    /// Returns the result of `read_segments` if each segment is cached, or has a cached row and is intact in the page cache.
    pub fn try_read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Option<Vec<Segment>> {
        let (shared, cache) = (&*self.shared, self.shared.segments.as_ref()?);
        let mut segments = cache.get_leading_segments(repository, entries);
        let remaining = &entries[segments.len()..];
        let ranges = cache.locate_entries(repository, remaining)?;
        let records = log::read_cached_records(&shared.log, &shared.log_path, repository, &ranges)?;
        segments.extend(shared.cache_records(repository, remaining, records));
        Some(segments)
    }
}
