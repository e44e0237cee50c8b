//! The index of one repository's history at time 0, shared by all simulated devices.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use gannet_core::{
    Admission, Body, BranchIndex, LogId, RepositoryId, Segment, SegmentBuilder, SegmentEntry,
    SegmentSink, SegmentSource, StorageError,
};

use super::PayloadSource;
use super::ledger::compute_floor_bytes;

/// A repository's history without its payloads, which are regenerated from the seed when read.
///
/// The history has no forks, so each log is one branch.
pub struct Archive {
    repository: RepositoryId,
    payloads: Arc<PayloadSource>,
    /// Whether payloads are kept, because they cannot be regenerated.
    is_keeping_payloads: bool,
    records: Vec<SegmentRecord>,
    /// For each branch, the indexes of its records.
    branches: Vec<Vec<u32>>,
    log_branches: HashMap<LogId, BranchIndex>,
    operation_count: u64,
}

/// One archived segment.
pub(super) struct SegmentRecord {
    pub entry: SegmentEntry,
    /// The segment. Without bodies if they are regenerated.
    pub segment: Segment,
    /// The indexes of its operations among the repository's history operations.
    pub payload_numbers: Range<u64>,
    /// The floor bytes of its branch up to and including this segment.
    pub branch_floor_bytes: u64,
}

impl Archive {
    /// Creates an empty archive whose payloads come from `payloads`.
    pub(super) fn new(
        repository: RepositoryId,
        payloads: Arc<PayloadSource>,
        is_keeping_payloads: bool,
    ) -> Self {
        Self {
            repository,
            payloads,
            is_keeping_payloads,
            records: Vec::new(),
            branches: Vec::new(),
            log_branches: HashMap::new(),
            operation_count: 0,
        }
    }

    /// Returns the repository's id.
    pub fn get_repository(&self) -> RepositoryId {
        self.repository
    }

    /// Returns the source of the repository's payloads.
    pub fn get_payloads(&self) -> &PayloadSource {
        &self.payloads
    }

    /// Returns the entry at `position`, from 1.
    pub(super) fn get_entry(&self, position: u64) -> Option<SegmentEntry> {
        Some(self.records.get(position.checked_sub(1)? as usize)?.entry)
    }

    /// Returns the segment at `position`, which must exist.
    pub(super) fn read_segment(&self, position: u64) -> Result<Segment, StorageError> {
        let SegmentRecord {
            segment,
            payload_numbers,
            ..
        } = &self.records[position as usize - 1];
        if !segment.bodies.is_empty() {
            return Ok(segment.clone());
        }
        let mut builder = SegmentBuilder::new(
            self.repository,
            segment.origin,
            segment.dependencies.clone(),
        );
        for number in payload_numbers.clone() {
            let body = self
                .payloads
                .encrypt_changes(&builder, self.payloads.create_changes(number));
            builder.push(body).map_err(StorageError::new)?;
        }
        Ok(builder
            .finish(|_| segment.signature)
            .map_err(StorageError::new)?
            .into_segment())
    }

    /// Returns the branch that holds `log`.
    pub(super) fn find_branch(&self, log: &LogId) -> Option<BranchIndex> {
        self.log_branches.get(log).copied()
    }

    /// Returns the number of segments in each branch.
    pub(super) fn list_segment_counts(&self) -> Vec<u32> {
        self.branches
            .iter()
            .map(|records| records.len() as u32)
            .collect()
    }

    /// Returns how many segments of `branch` end before `sequence`.
    pub(super) fn count_segments_before(&self, branch: BranchIndex, sequence: u64) -> u32 {
        self.branches.get(branch as usize).map_or(0, |records| {
            records.partition_point(|&index| {
                self.records[index as usize].entry.last_sequence < sequence
            }) as u32
        })
    }

    /// Returns the segment of `branch` that has `ordinal` predecessors in it.
    pub(super) fn get_branch_record(
        &self,
        branch: BranchIndex,
        ordinal: u32,
    ) -> Option<&SegmentRecord> {
        let index = self.branches.get(branch as usize)?.get(ordinal as usize)?;
        Some(&self.records[*index as usize])
    }
}

impl SegmentSource for Archive {
    fn find_entry(
        &self,
        _: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        let record = self.get_branch_record(branch, self.count_segments_before(branch, sequence));
        Ok(record.map(|record| record.entry))
    }

    fn read_segments(
        &self,
        _: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        entries
            .iter()
            .map(|entry| self.read_segment(entry.position))
            .collect()
    }
}

impl SegmentSink for Archive {
    fn insert(&mut self, _: &RepositoryId, admission: Admission) -> Result<(), StorageError> {
        let entry = admission.entry;
        if entry.branch as usize == self.branches.len() {
            self.branches.push(Vec::new());
            self.log_branches
                .insert(admission.segment.get_locator(0).log, entry.branch);
        }
        let branch = &mut self.branches[entry.branch as usize];
        let mut segment = admission.segment.into_segment();
        let previous_floor_bytes = branch
            .last()
            .map_or(0, |&index| self.records[index as usize].branch_floor_bytes);
        let branch_floor_bytes =
            previous_floor_bytes + segment.bodies.iter().map(compute_floor_bytes).sum::<u64>();
        let first_operation_index = self.operation_count;
        if matches!(segment.bodies[0], Body::Changes(_)) {
            self.operation_count += entry.get_operation_count();
            if !self.is_keeping_payloads {
                segment.bodies = Vec::new();
            }
        }
        branch.push(self.records.len() as u32);
        self.records.push(SegmentRecord {
            entry,
            segment,
            payload_numbers: first_operation_index..self.operation_count,
            branch_floor_bytes,
        });
        Ok(())
    }
}
