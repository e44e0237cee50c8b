//! Follows a history: new segments, late keys and changed cutoffs.

use std::collections::BTreeMap;

use gannet_core::{
    BranchIndex, Cursor, EpochId, History, RepositoryState, SegmentEntry,
    codec::{DecodeError, Reader, Writer},
    scan_segments,
};
use gannet_model::{
    Keyring, PayloadError,
    history::{Effectiveness, OperationView},
};

use super::{delta::ChangeBuffer, pages::SCHEMA, unsupported::UnsupportedOperations};
use crate::Result;

/// Which operations a set of path states reflects.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Progress {
    pub cursor: Cursor,
    operation_count: u64,
    effectiveness: Effectiveness,
    /// The operations up to `cursor` that were skipped for lack of their epoch's key.
    pending: BTreeMap<EpochId, PendingRange>,
    pub unsupported: UnsupportedOperations,
    /// Random after each reset of the index, which may change the tree of an unchanged history.
    reset_id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct PendingRange {
    first_position: u64,
    last_position: u64,
    effective_count: u64,
}

impl Progress {
    /// Returns the progress of an index that was just reset.
    pub fn after_reset() -> Self {
        Self {
            reset_id: gannet_core::generate_random(),
            ..Self::default()
        }
    }

    /// Returns values that differ between two trees that read a common prefix of the history differently.
    pub fn get_generation(&self) -> [u64; 3] {
        [
            SCHEMA.get_version().into(),
            self.reset_id,
            self.unsupported.checksum,
        ]
    }

    /// Returns the number of effective operations that wait for a key.
    pub fn count_pending(&self) -> u64 {
        self.pending
            .values()
            .map(|range| range.effective_count)
            .sum()
    }

    /// Returns the number of operations that [`Progress::advance`] would read, at most.
    pub fn estimate_backlog(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
    ) -> Result<u64> {
        let total = state.get_totals().operation_count;
        Ok(
            match self.list_late_epochs(history, state, keyring)?.is_empty() {
                true => total.saturating_sub(self.operation_count),
                false => total,
            },
        )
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

    /// Adds the operations of `state` that are not reflected yet to `delta`, until it is full, and returns
    /// whether that was all. `self` must be valid for `state`. After an error, discard `self` and `delta`.
    pub fn advance(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        delta: &mut ChangeBuffer,
    ) -> Result<bool> {
        self.effectiveness = Effectiveness::new(state);
        let repository = state.get_repository();
        for epoch in self.list_late_epochs(history, state, keyring)? {
            let mut range = self.pending[&epoch];
            for segment in scan_segments(
                history,
                repository,
                range.first_position - 1,
                range.last_position,
            ) {
                let (entry, segment) = segment?;
                if !delta.make_room() {
                    range.first_position = entry.position;
                    self.pending.insert(epoch, range);
                    return Ok(false);
                }
                let operations = OperationView::iter_segment(&entry, &segment)
                    .filter(|operation| operation.get_epoch() == Some(&epoch));
                self.add_operations(operations, history, state, keyring, delta)?;
            }
            self.pending.remove(&epoch);
        }
        for segment in scan_segments(
            history,
            repository,
            self.cursor.position,
            state.get_position(),
        ) {
            let (entry, segment) = segment?;
            if !delta.make_room() {
                return Ok(false);
            }
            let operations = OperationView::iter_segment(&entry, &segment);
            self.add_operations(operations, history, state, keyring, delta)?;
            self.cursor = entry.get_cursor();
            self.operation_count += entry.get_operation_count();
        }
        Ok(true)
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
        self.unsupported.encode(&mut output);
        output.write_varint(self.reset_id);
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
                first_position: reader.read_sequence()?.max(1),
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
            unsupported: UnsupportedOperations::decode(reader)?,
            reset_id: reader.read_varint()?,
        })
    }

    /// Returns the pending epochs whose key has arrived.
    fn list_late_epochs(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
    ) -> Result<Vec<EpochId>> {
        let mut epochs = Vec::new();
        for epoch in self.pending.keys() {
            epochs.extend(keyring.get_key(history, state, epoch)?.map(|_| *epoch));
        }
        Ok(epochs)
    }

    /// Adds those of `operations` that change files.
    fn add_operations<'a>(
        &mut self,
        operations: impl Iterator<Item = OperationView<'a>>,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        delta: &mut ChangeBuffer,
    ) -> Result<()> {
        for operation in operations {
            let Some(epoch) = operation.get_epoch() else {
                continue;
            };
            let is_effective = self.effectiveness.contains(operation.get_point());
            match operation.decrypt(history, state, keyring)? {
                Some(Ok(payload)) => delta.add_operation(&operation, payload, is_effective),
                Some(Err(PayloadError::Unsupported(kind))) => {
                    self.unsupported
                        .add_operation(&operation, kind, is_effective)
                }
                Some(Err(_)) => {}
                None => self.add_pending(epoch, operation.entry, is_effective),
            }
        }
        Ok(())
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
