//! A bounded cache of repository states. Each use is checked against the index, so other processes may write.

use std::{collections::HashMap, iter, ops::Range, sync::Arc};

use gannet_core::{RepositoryId, RepositoryState, Segment};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::{
    index::{self, RepositoryRow},
    view::{IndexedSegments, RepositoryView},
};
use crate::StoreError;

const ESTIMATED_STATE_BYTES: usize = 1024;
/// The memory of a branch in a state and in the previous one.
const ESTIMATED_BRANCH_BYTES: usize = 448;
/// The memory of a membership operation, with its grant, beyond its encoding.
const ESTIMATED_RECORD_OVERHEAD_BYTES: usize = 768;

pub(super) struct StateCache(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    by_repository: HashMap<RepositoryId, Entry>,
    /// The estimated memory of all cached states, and its limit.
    total_bytes: usize,
    max_bytes: usize,
    clock: u64,
}

struct Entry {
    state: Arc<RepositoryState>,
    /// The state before it. Around a commit, some readers' snapshots have the one and some the other.
    previous: Option<Arc<RepositoryState>>,
    record_bytes: usize,
    byte_count: usize,
    last_use: u64,
}

impl StateCache {
    pub fn new(max_bytes: usize) -> Self {
        Self(Mutex::new(Entries {
            max_bytes,
            ..Entries::default()
        }))
    }

    /// Returns the state that `summary` describes, and loads it through `connection` unless it is cached.
    /// `read_segment` returns the segment at a range of the log.
    pub fn get_or_load(
        &self,
        connection: &Connection,
        repository: &RepositoryId,
        summary: &RepositoryRow,
        read_segment: &dyn Fn(&Range<u64>) -> Result<Segment, StoreError>,
    ) -> Result<Arc<RepositoryState>, StoreError> {
        {
            let entries = &mut *self.0.lock();
            // The cursor's digest covers the whole admission order, so equal totals mean an equal state.
            if let Some(entry) = entries.by_repository.get_mut(repository)
                && let Some(state) = iter::once(&entry.state)
                    .chain(&entry.previous)
                    .find(|state| *state.get_totals() == summary.totals)
            {
                entries.clock += 1;
                entry.last_use = entries.clock;
                return Ok(state.clone());
            }
        }
        let mut state = index::load_state(connection, repository, summary)?;
        state.resolve_causality(&IndexedSegments {
            view: RepositoryView {
                connection,
                repository,
                unindexed: &[],
            },
            read_segment,
        });
        let state = Arc::new(state);
        self.insert(state.clone());
        Ok(state)
    }

    /// Adds `state`, which need not be durable yet, since only an equal summary in the index selects it.
    pub fn insert(&self, state: Arc<RepositoryState>) {
        let entries = &mut *self.0.lock();
        let replaced = entries.by_repository.remove(&state.get_repository());
        let records = state.get_membership_records();
        let (known_count, known_bytes) = (replaced.as_ref())
            .map(|entry| {
                (
                    entry.state.get_membership_records().len(),
                    entry.record_bytes,
                )
            })
            .filter(|(count, _)| *count <= records.len())
            .unwrap_or_default();
        let record_bytes = (records[known_count..].iter())
            .map(|record| ESTIMATED_RECORD_OVERHEAD_BYTES + record.body.get_encoded_length())
            .fold(known_bytes, usize::saturating_add);
        let byte_count = ESTIMATED_STATE_BYTES
            + state.get_branches().len() * ESTIMATED_BRANCH_BYTES
            + record_bytes;
        entries.total_bytes = entries.total_bytes + byte_count
            - replaced.as_ref().map_or(0, |entry| entry.byte_count);
        entries.clock += 1;
        let entry = Entry {
            previous: replaced.map(|entry| entry.state),
            state,
            record_bytes,
            byte_count,
            last_use: entries.clock,
        };
        entries
            .by_repository
            .insert(entry.state.get_repository(), entry);
        if entries.total_bytes > entries.max_bytes {
            entries.evict_until(entries.max_bytes / 4 * 3);
        }
    }
}

impl Entries {
    /// Evicts the least recently used states, but never the latest one.
    fn evict_until(&mut self, target_bytes: usize) {
        let mut candidates: Vec<_> = self
            .by_repository
            .iter()
            .map(|(id, entry)| (entry.last_use, *id))
            .collect();
        candidates.sort_unstable();
        candidates.pop();
        for (_, repository) in candidates {
            if self.total_bytes <= target_bytes {
                break;
            }
            self.total_bytes -= self
                .by_repository
                .remove(&repository)
                .map_or(0, |entry| entry.byte_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_states_are_evicted_at_the_bound() {
        let capacity = 1000;
        let cache = StateCache::new(capacity * ESTIMATED_STATE_BYTES);
        let create_id = |index: usize| {
            RepositoryId(std::array::from_fn(|byte| {
                (index >> (8 * byte.min(7))) as u8
            }))
        };
        (0..=capacity)
            .for_each(|index| cache.insert(Arc::new(RepositoryState::new(create_id(index)))));
        let entries = cache.0.lock();
        assert_eq!(entries.by_repository.len(), capacity / 4 * 3);
        assert!(entries.by_repository.contains_key(&create_id(capacity)));
        assert!(!entries.by_repository.contains_key(&create_id(0)));
    }
}
