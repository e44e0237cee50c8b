//! A bounded cache of the index's segment rows. A row never changes once it is committed.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use gannet_core::{BranchIndex, RepositoryId, SegmentEntry};
use parking_lot::RwLock;

use super::index::SegmentRow;

/// The most cached rows, which take about 25 MB.
const MAX_ROW_COUNT: usize = 100_000;
/// The newest rows of a repository that [`RowCache::find_entry`] searches.
const MAX_SEARCHED_ROW_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct RowCache(RwLock<Rows>);

#[derive(Default)]
struct Rows {
    /// Each repository's rows by position.
    by_repository: HashMap<RepositoryId, BTreeMap<u64, SegmentRow>>,
    count: usize,
}

impl RowCache {
    /// Adds committed rows. Beyond [`MAX_ROW_COUNT`], every repository loses the older half of its rows.
    pub fn insert_rows(&self, new_rows: impl IntoIterator<Item = (RepositoryId, SegmentRow)>) {
        let cache = &mut *self.0.write();
        for (repository, row) in new_rows {
            let rows = cache.by_repository.entry(repository).or_default();
            cache.count += usize::from(rows.insert(row.entry.position, row).is_none());
        }
        while cache.count > MAX_ROW_COUNT {
            cache.by_repository.retain(|_, rows| {
                let first_kept = rows.keys().nth(rows.len().div_ceil(2)).copied();
                first_kept
                    .inspect(|position| *rows = rows.split_off(position))
                    .is_some()
            });
            cache.count = cache.by_repository.values().map(BTreeMap::len).sum();
        }
    }

    /// Returns the rows at `positions` if all of them are cached.
    pub fn get_rows(
        &self,
        repository: &RepositoryId,
        positions: impl Iterator<Item = u64>,
    ) -> Option<Vec<SegmentRow>> {
        let cache = self.0.read();
        let rows = cache.by_repository.get(repository)?;
        positions
            .map(|position| rows.get(&position).cloned())
            .collect()
    }

    /// Returns the log ranges of the cached rows that follow `after` without a gap, up to `max_bytes` in total.
    pub fn list_ranges(
        &self,
        repository: &RepositoryId,
        after: u64,
        max_bytes: u64,
    ) -> Vec<Range<u64>> {
        let (cache, mut remaining_bytes) = (self.0.read(), max_bytes);
        let rows = cache.by_repository.get(repository);
        let take_range = |position| {
            let range = rows?.get(&position)?.range.clone();
            remaining_bytes = remaining_bytes.checked_sub(range.end - range.start)?;
            Some(range)
        };
        (after + 1..).map_while(take_range).collect()
    }

    /// Returns the entry of `branch` that contains `sequence`, if it is among the newest cached rows.
    pub fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Option<SegmentEntry> {
        let cache = self.0.read();
        let newest_first = cache.by_repository.get(repository)?.values().rev();
        let mut entries = newest_first
            .take(MAX_SEARCHED_ROW_COUNT)
            .map(|row| &row.entry);
        entries
            .find(|entry| {
                entry.branch == branch
                    && (entry.first_sequence..=entry.last_sequence).contains(&sequence)
            })
            .copied()
    }
}

#[cfg(test)]
mod tests {
    use gannet_core::OperationId;

    use super::*;

    #[test]
    fn older_half_of_each_repository_is_evicted_beyond_the_limit() {
        let (cache, repositories) = (
            RowCache::default(),
            [1, 2].map(|byte| RepositoryId([byte; 32])),
        );
        let create_row = |position| SegmentRow {
            entry: SegmentEntry {
                position,
                branch: 0,
                first_sequence: 0,
                last_sequence: 0,
                first_depth: 0,
                last_id: OperationId([0; 32]),
                cursor_digest: Default::default(),
                body_length: 0,
            },
            range: 0..1,
        };
        let end = MAX_ROW_COUNT as u64 / 2 + 2;
        for repository in repositories {
            cache.insert_rows((0..end).map(|position| (repository, create_row(position))));
        }
        assert_eq!(cache.0.read().count as u64, end);
        for repository in &repositories {
            assert!(cache.get_rows(repository, end / 2..end).is_some());
        }
    }
}
