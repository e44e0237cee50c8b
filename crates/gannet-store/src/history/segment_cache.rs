//! Bounded caches of index rows and decoded segments, which all receivers of a segment share.
//! Neither changes once it is committed.

use std::{ops::Range, sync::Arc};

use foldhash::fast::RandomState;
use gannet_core::{Body, BranchIndex, OperationId, RepositoryId, Segment, SegmentEntry};
use quick_cache::{
    UnitWeighter, Weighter,
    sync::{Cache, DefaultLifecycle},
};

use super::index::SegmentRow;

/// The memory of a cached row or entry, with its key and its share of the tables.
const ROW_BYTES: usize = 256;
/// That of a cached segment, beyond its bodies and dependencies.
const SEGMENT_OVERHEAD_BYTES: usize = 512;
/// Sizes the list of recently evicted keys.
const TYPICAL_SEGMENT_BYTES: usize = 4096;

/// A repository and a position.
type Key = (RepositoryId, u64);

/// The eviction policy keeps what is read repeatedly, so one long catch-up does not displace recent segments.
pub(super) struct SegmentCache {
    rows: Cache<Key, SegmentRow, UnitWeighter, RandomState>,
    /// By branch and a sequence number that they contain: those that were committed or searched for.
    entries: Cache<(RepositoryId, BranchIndex, u64), SegmentEntry, UnitWeighter, RandomState>,
    segments: Cache<Key, Arc<(OperationId, Segment)>, SegmentWeighter, RandomState>,
}

#[derive(Clone)]
struct SegmentWeighter;

impl SegmentCache {
    pub fn new(capacity_bytes: usize) -> Self {
        let [row_count, entry_count] = [4, 16].map(|divisor| capacity_bytes / divisor / ROW_BYTES);
        let segment_bytes = capacity_bytes - (row_count + entry_count) * ROW_BYTES;
        Self {
            rows: create_cache(row_count, row_count, UnitWeighter),
            entries: create_cache(entry_count, entry_count, UnitWeighter),
            segments: create_cache(
                segment_bytes / TYPICAL_SEGMENT_BYTES,
                segment_bytes,
                SegmentWeighter,
            ),
        }
    }

    pub fn insert_row(&self, repository: &RepositoryId, row: SegmentRow) {
        self.rows.insert((*repository, row.entry.position), row);
    }

    /// Records `entry` as the answer of [`Self::find_entry`] for `sequence`, if it contains that.
    pub fn insert_entry(&self, repository: &RepositoryId, sequence: u64, entry: SegmentEntry) {
        if (entry.first_sequence..=entry.last_sequence).contains(&sequence) {
            (self.entries).insert((*repository, entry.branch, sequence), entry);
        }
    }

    /// Adds the segment of each entry. None may share its buffer, which would outlive the other's eviction.
    pub fn insert_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
        segments: &[Segment],
    ) {
        for (entry, segment) in entries.iter().zip(segments) {
            let value = Arc::new((entry.last_id, segment.clone()));
            self.segments.insert((*repository, entry.position), value);
        }
    }

    pub fn get_row(&self, repository: &RepositoryId, position: u64) -> Option<SegmentRow> {
        self.rows.get(&(*repository, position))
    }

    pub fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Option<SegmentEntry> {
        self.entries.get(&(*repository, branch, sequence))
    }

    /// Returns the segments of the leading `entries`, up to the first that is not cached.
    pub fn get_leading_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Vec<Segment> {
        let mut segments = Vec::with_capacity(entries.len());
        segments.extend(entries.iter().map_while(|entry| {
            let value = self.segments.get(&(*repository, entry.position))?;
            (value.0 == entry.last_id).then(|| value.1.clone())
        }));
        segments
    }

    /// Returns the log range of each entry if all of their rows are cached.
    pub fn locate_entries(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Option<Vec<Range<u64>>> {
        let locate = |entry: &SegmentEntry| {
            let row = self.get_row(repository, entry.position)?;
            (row.entry == *entry).then_some(row.range)
        };
        entries.iter().map(locate).collect()
    }

    /// Returns the log ranges of the cached rows that follow `after` without a gap, up to `max_bytes` in total.
    pub fn list_ranges(
        &self,
        repository: &RepositoryId,
        after: u64,
        max_bytes: u64,
    ) -> Vec<Range<u64>> {
        let mut remaining_bytes = max_bytes;
        let take_range = |position| {
            let range = self.rows.peek(&(*repository, position))?.range;
            remaining_bytes = remaining_bytes.checked_sub(range.end - range.start)?;
            Some(range)
        };
        (after + 1..).map_while(take_range).collect()
    }
}

impl Weighter<Key, Arc<(OperationId, Segment)>> for SegmentWeighter {
    fn weight(&self, _key: &Key, value: &Arc<(OperationId, Segment)>) -> u64 {
        let segment = &value.1;
        // The buffer holds the dependencies too.
        (SEGMENT_OVERHEAD_BYTES
            + segment.get_body_length()
            + segment.bodies.capacity() * size_of::<Body>()
            + 2 * size_of_val(segment.dependencies.as_slice())) as u64
    }
}

fn create_cache<K: Eq + std::hash::Hash, V: Clone, W: Weighter<K, V> + Clone>(
    item_count: usize,
    capacity: usize,
    weighter: W,
) -> Cache<K, V, W, RandomState> {
    let (hasher, lifecycle) = (RandomState::default(), DefaultLifecycle::default());
    Cache::with(item_count, capacity as u64, weighter, hasher, lifecycle)
}
