//! A replica in memory, for simulations, generators and tests.

use std::{collections::BTreeMap, sync::Arc};

use crate::{
    Admission, BranchIndex, Checkpoint, History, PeerKey, RepositoryId, RepositoryPrefix,
    RepositoryState, Segment, SegmentEntry, SegmentSink, SegmentSource, StorageError,
    VerifiedSegment, Write, WriteOutcome,
};

/// A [`History`] in memory. A clone is a backup.
#[derive(Clone, Debug, Default)]
pub struct MemoryHistory {
    states: BTreeMap<RepositoryId, Arc<RepositoryState>>,
    segments: BTreeMap<RepositoryId, StoredSegments>,
    checkpoints: BTreeMap<(PeerKey, RepositoryId), Checkpoint>,
}

#[derive(Clone, Debug, Default)]
struct StoredSegments {
    by_position: Vec<(SegmentEntry, Arc<Segment>)>,
    /// Maps (branch, last sequence number) to an index in `by_position`.
    by_branch: BTreeMap<(BranchIndex, u64), usize>,
}

impl MemoryHistory {
    /// Applies a batch of writes.
    pub fn write(&mut self, writes: Vec<Write>) -> Result<Vec<WriteOutcome>, StorageError> {
        let apply_write = |write| match write {
            Write::Append {
                repository,
                segments,
            } => self.append(repository, segments),
            Write::Checkpoint {
                remote,
                repository,
                checkpoint,
            } => {
                self.checkpoints.insert((remote, repository), checkpoint);
                Ok(WriteOutcome::default())
            }
        };
        writes.into_iter().map(apply_write).collect()
    }

    /// Applies one [`Write::Append`].
    pub fn append(
        &mut self,
        repository: RepositoryId,
        segments: Vec<VerifiedSegment>,
    ) -> Result<WriteOutcome, StorageError> {
        let mut state = self
            .states
            .remove(&repository)
            .unwrap_or_else(|| Arc::new(RepositoryState::new(repository)));
        let outcome = Arc::make_mut(&mut state).append(self, segments);
        if state.get_position() > 0 {
            self.states.insert(repository, state);
        }
        outcome
    }

    /// Returns the checkpoint for `remote`, which is zero before first contact.
    pub fn get_checkpoint(&self, remote: &PeerKey, repository: &RepositoryId) -> Checkpoint {
        self.checkpoints
            .get(&(*remote, *repository))
            .cloned()
            .unwrap_or_default()
    }

    /// Returns the ids of the stored repositories, ascending.
    pub fn list_repositories(&self) -> Vec<RepositoryId> {
        self.states.keys().copied().collect()
    }

    fn get_segments(&self, repository: &RepositoryId) -> &[(SegmentEntry, Arc<Segment>)] {
        self.segments
            .get(repository)
            .map_or(&[], |stored| &stored.by_position)
    }
}

impl SegmentSource for MemoryHistory {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        Ok(self.segments.get(repository).and_then(|stored| {
            let (_, index) = stored
                .by_branch
                .range((branch, sequence)..=(branch, u64::MAX))
                .next()?;
            Some(stored.by_position[*index].0)
        }))
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        let stored = self.get_segments(repository);
        let read_segment = |entry: &SegmentEntry| match stored.get(entry.position as usize - 1) {
            Some((_, segment)) => Ok(Segment::clone(segment)),
            None => Err(StorageError::new(format!(
                "position {} is not stored",
                entry.position
            ))),
        };
        entries.iter().map(read_segment).collect()
    }
}

impl SegmentSink for MemoryHistory {
    fn insert(
        &mut self,
        repository: &RepositoryId,
        admission: Admission,
    ) -> Result<(), StorageError> {
        let stored = self.segments.entry(*repository).or_default();
        let entry = admission.entry;
        stored.by_branch.insert(
            (entry.branch, entry.last_sequence),
            stored.by_position.len(),
        );
        stored
            .by_position
            .push((entry, Arc::new(admission.segment.into_segment())));
        Ok(())
    }
}

impl History for MemoryHistory {
    fn get_state(
        &self,
        repository: &RepositoryId,
    ) -> Result<Option<Arc<RepositoryState>>, StorageError> {
        Ok(self.states.get(repository).cloned())
    }

    fn find_repository(
        &self,
        prefix: &RepositoryPrefix,
    ) -> Result<Option<RepositoryId>, StorageError> {
        let lowest = RepositoryId(std::array::from_fn(|index| {
            prefix.get(index).copied().unwrap_or(0)
        }));
        Ok(self
            .states
            .range(lowest..)
            .map(|(id, _)| *id)
            .next()
            .filter(|id| id.get_prefix() == *prefix))
    }

    fn list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Result<Vec<SegmentEntry>, StorageError> {
        let stored = self
            .get_segments(repository)
            .get(after as usize..)
            .unwrap_or_default();
        Ok(stored.iter().take(limit).map(|(entry, _)| *entry).collect())
    }
}
