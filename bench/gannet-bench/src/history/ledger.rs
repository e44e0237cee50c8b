//! The generator's own record of every operation that exists, against which it checks replicas.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use gannet::{Author, Change};
use gannet_core::{
    Body, BranchIndex, HashedSegment, History, Locator, OperationId, Origin, RepositoryState,
    VerifiedSegment,
};
use parking_lot::RwLock;

use super::Archive;
use crate::report::LogTip;

/// What the link floor adds to each operation's payload.
const FLOOR_OVERHEAD_BYTES: u64 = 100;

/// A replica exposes something that it must not.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    /// Nobody wrote the operation.
    #[error("exposes operation {0}, which no device committed")]
    UnknownOperation(OperationId),
    /// The replica lacks a predecessor of one of its tips.
    #[error("exposes operation {operation} without its predecessor {predecessor}")]
    MissingPredecessor {
        /// The exposed operation.
        operation: OperationId,
        /// The absent predecessor.
        predecessor: OperationId,
    },
}

/// Every operation of one repository: its archive, and the *live* operations committed after it.
pub struct RepositoryLedger {
    archive: Arc<Archive>,
    live: RwLock<LiveOperations>,
}

#[derive(Default)]
struct LiveOperations {
    indexes: HashMap<OperationId, u32>,
    operations: Vec<LiveOperation>,
}

struct LiveOperation {
    tip: LogTip,
    /// The previous operation of its log, if that is live too.
    previous_index: Option<u32>,
    dependencies: Vec<Locator>,
    origin: Origin,
    body: Body,
    author_index: Option<usize>,
    /// Whether its author was restored from a backup that lacks it.
    is_discarded: bool,
}

/// The operations of one repository that a replica holds.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// For each branch of the archive, the number of its segments. Absent elements are 0.
    segment_counts: Vec<u32>,
    /// A bit for each live operation. Absent words are 0.
    live_words: Vec<u64>,
}

/// The difference of two [`Holdings`].
#[derive(Clone, Debug, Default)]
pub struct OperationSet {
    /// Archive branches, each with a range of its segments.
    segment_ranges: Vec<(BranchIndex, u32, u32)>,
    live_indexes: Vec<u32>,
}

impl RepositoryLedger {
    /// Creates the ledger of a repository with no live operation.
    pub fn new(archive: Arc<Archive>) -> Self {
        Self {
            archive,
            live: RwLock::default(),
        }
    }

    /// Returns the repository's archive.
    pub fn get_archive(&self) -> &Arc<Archive> {
        &self.archive
    }

    /// Signs and records one commit for each payload of `numbers`. The caller appends them to `history`.
    pub fn commit_payloads(
        &self,
        author_index: usize,
        author: &mut Author,
        history: &dyn History,
        numbers: &[u64],
    ) -> anyhow::Result<Vec<VerifiedSegment>> {
        let payloads = self.archive.get_payloads();
        let commits = numbers
            .iter()
            .map(|&number| payloads.create_changes(number))
            .collect();
        let segments = payloads.sign_commits(author, history, commits)?;
        segments
            .iter()
            .for_each(|segment| self.record_segment(Some(author_index), segment));
        Ok(segments)
    }

    /// Records the new operations of `segment`. Their author is `None` if it runs on another host.
    pub fn record_segment(&self, author_index: Option<usize>, segment: &HashedSegment) {
        let live = &mut *self.live.write();
        for (offset, id) in segment.get_ids().iter().enumerate() {
            // A sender may have joined the end of a log's history with its later operations.
            if self.is_archived(&segment.get_locator(offset)) {
                continue;
            }
            let operation = segment.get_operation(offset);
            let previous_index = match operation.origin {
                Origin::After(previous) => live.indexes.get(&previous.id).copied(),
                Origin::Genesis | Origin::NewLog(_) => None,
            };
            live.indexes.entry(*id).or_insert_with(|| {
                live.operations.push(LiveOperation {
                    tip: shorten_locator(&segment.get_locator(offset)),
                    previous_index,
                    dependencies: operation.dependencies.to_vec(),
                    origin: operation.origin,
                    body: operation.body.clone(),
                    author_index,
                    is_discarded: false,
                });
                live.operations.len() as u32 - 1
            });
        }
    }

    /// Returns whether the operation `locator` is in the archive or recorded.
    pub fn is_known(&self, locator: &Locator) -> bool {
        self.is_archived(locator) || self.live.read().indexes.contains_key(&locator.id)
    }

    fn is_archived(&self, locator: &Locator) -> bool {
        let branch = self.archive.find_branch(&locator.log);
        let record = branch.and_then(|branch| {
            self.archive.get_branch_record(
                branch,
                self.archive.count_segments_before(branch, locator.sequence),
            )
        });
        record.is_some()
    }

    /// Records that the device `author_index` lost its live operations to a restore.
    pub fn discard_operations(&self, author_index: usize) {
        for operation in &mut self.live.write().operations {
            operation.is_discarded |= operation.author_index == Some(author_index);
        }
    }

    /// Returns what `state` holds, and checks that its tips exist and have their dependencies.
    pub fn observe_state(&self, state: &RepositoryState) -> Result<Holdings, LedgerError> {
        let live = self.live.read();
        let mut holdings = Holdings::default();
        let mut tip_dependencies = Vec::new();
        for tip in state.get_branches().iter().map(|branch| branch.tip) {
            let branch = self.archive.find_branch(&tip.log);
            if let Some(branch) = branch {
                holdings.raise_segment_count(
                    branch,
                    self.archive.count_segments_before(branch, tip.sequence + 1),
                );
            }
            if let Some(&index) = live.indexes.get(&tip.id) {
                let lineage = std::iter::successors(Some(index), |&index| {
                    live.operations[index as usize].previous_index
                });
                lineage.for_each(|index| holdings.insert_live(index));
                tip_dependencies.push((tip.id, &live.operations[index as usize].dependencies));
            } else {
                let record = branch
                    .and_then(|branch| {
                        self.archive.get_branch_record(
                            branch,
                            self.archive.count_segments_before(branch, tip.sequence),
                        )
                    })
                    .filter(|record| record.entry.last_id == tip.id)
                    .ok_or(LedgerError::UnknownOperation(tip.id))?;
                tip_dependencies.push((tip.id, &record.segment.dependencies));
            }
        }
        for (operation, dependencies) in tip_dependencies {
            if let Some(missing) = dependencies
                .iter()
                .find(|locator| !self.is_held(&live, &holdings, locator))
            {
                return Err(LedgerError::MissingPredecessor {
                    operation,
                    predecessor: missing.id,
                });
            }
        }
        Ok(holdings)
    }

    /// Returns the whole archive.
    pub fn list_history(&self) -> Holdings {
        Holdings {
            segment_counts: self.archive.list_segment_counts(),
            live_words: Vec::new(),
        }
    }

    /// Returns the live operations that their authors must still hold, for the authors that `is_included` selects.
    pub fn list_committed(&self, is_included: impl Fn(usize) -> bool) -> Holdings {
        let mut holdings = Holdings::default();
        for (index, operation) in (0..).zip(&self.live.read().operations) {
            if !operation.is_discarded && operation.author_index.is_some_and(&is_included) {
                holdings.insert_live(index);
            }
        }
        holdings
    }

    /// Returns the last live operation of each log of the device `author_index`.
    pub fn list_log_tips(&self, author_index: usize) -> BTreeMap<u32, u64> {
        let live = self.live.read();
        let own = (live.operations.iter())
            .filter(|operation| operation.author_index == Some(author_index));
        own.map(|operation| operation.tip).collect()
    }

    /// Returns the last operation of each log of `state` that has a live one.
    pub fn list_live_tips(&self, state: &RepositoryState) -> BTreeMap<u32, u64> {
        let tips = state.get_branches().iter().map(|branch| &branch.tip);
        let live = tips.filter(|tip| !self.is_archived(tip));
        live.map(shorten_locator).collect()
    }

    /// Returns the size of `set` in the link floor.
    pub fn sum_floor_bytes(&self, set: &OperationSet) -> u64 {
        let sum_prefix = |branch, count: u32| {
            let record = count
                .checked_sub(1)
                .and_then(|ordinal| self.archive.get_branch_record(branch, ordinal));
            record.map_or(0, |record| record.branch_floor_bytes)
        };
        let live = self.live.read();
        let ranges = set.segment_ranges.iter();
        let history_bytes: u64 = ranges
            .map(|&(branch, start, end)| sum_prefix(branch, end) - sum_prefix(branch, start))
            .sum();
        history_bytes
            + set
                .live_indexes
                .iter()
                .map(|&index| compute_floor_bytes(&live.operations[index as usize].body))
                .sum::<u64>()
    }

    /// Returns the changes of the generated operations of `set`, each of which adds a file.
    pub fn list_changes(&self, set: &OperationSet) -> anyhow::Result<Vec<Change>> {
        let payloads = self.archive.get_payloads();
        let mut changes = Vec::new();
        for &(branch, start, end) in &set.segment_ranges {
            let records =
                (start..end).filter_map(|ordinal| self.archive.get_branch_record(branch, ordinal));
            let numbers = records.flat_map(|record| record.payload_numbers.clone());
            changes.extend(numbers.flat_map(|number| payloads.create_changes(number)));
        }
        let live = self.live.read();
        for &index in &set.live_indexes {
            let LiveOperation { origin, body, .. } = &live.operations[index as usize];
            if let Body::Changes(body) = body {
                changes.extend(
                    payloads
                        .get_epoch_key()
                        .decrypt_payload(origin, body)?
                        .changes,
                );
            }
        }
        Ok(changes)
    }

    fn is_held(&self, live: &LiveOperations, holdings: &Holdings, locator: &Locator) -> bool {
        match live.indexes.get(&locator.id) {
            Some(&index) => holdings.has_live(index),
            None => self
                .archive
                .find_branch(&locator.log)
                .is_some_and(|branch| {
                    self.archive.count_segments_before(branch, locator.sequence)
                        < holdings.get_segment_count(branch)
                }),
        }
    }
}

impl Holdings {
    /// Returns the holdings of only the live operations at `indexes`.
    #[cfg(test)]
    pub fn from_live_indexes(indexes: &[u32]) -> Self {
        let mut holdings = Self::default();
        indexes
            .iter()
            .for_each(|&index| holdings.insert_live(index));
        holdings
    }

    /// Returns the operations that `self` has and `other` lacks.
    pub fn subtract(&self, other: &Self) -> OperationSet {
        let ranges = (0..)
            .zip(&self.segment_counts)
            .map(|(branch, &end)| (branch, other.get_segment_count(branch), end));
        let mut live_indexes = Vec::new();
        for (word_index, word) in self.live_words.iter().enumerate() {
            let mut bits = word & !other.live_words.get(word_index).unwrap_or(&0);
            while bits != 0 {
                live_indexes.push(word_index as u32 * 64 + bits.trailing_zeros());
                bits &= bits - 1;
            }
        }
        OperationSet {
            segment_ranges: ranges.filter(|(_, start, end)| start < end).collect(),
            live_indexes,
        }
    }

    /// Returns whether all of `set` is held.
    pub fn contains(&self, set: &OperationSet) -> bool {
        set.segment_ranges
            .iter()
            .all(|&(branch, _, end)| end <= self.get_segment_count(branch))
            && set.live_indexes.iter().all(|&index| self.has_live(index))
    }

    /// Adds `set`, and the earlier history operations of its logs.
    pub fn insert_set(&mut self, set: &OperationSet) {
        for &(branch, _, end) in &set.segment_ranges {
            self.raise_segment_count(branch, end);
        }
        set.live_indexes
            .iter()
            .for_each(|&index| self.insert_live(index));
    }

    /// Adds everything that `other` has.
    pub fn insert_holdings(&mut self, other: &Self) {
        self.insert_set(&other.subtract(self));
    }

    /// Removes everything that `other` lacks.
    pub fn retain_common(&mut self, other: &Self) {
        for (branch, count) in (0..).zip(&mut self.segment_counts) {
            *count = other.get_segment_count(branch).min(*count);
        }
        for (index, word) in self.live_words.iter_mut().enumerate() {
            *word &= other.live_words.get(index).unwrap_or(&0);
        }
    }

    fn get_segment_count(&self, branch: BranchIndex) -> u32 {
        self.segment_counts
            .get(branch as usize)
            .copied()
            .unwrap_or(0)
    }

    fn raise_segment_count(&mut self, branch: BranchIndex, count: u32) {
        let index = branch as usize;
        self.segment_counts
            .resize(self.segment_counts.len().max(index + 1), 0);
        self.segment_counts[index] = self.segment_counts[index].max(count);
    }

    fn has_live(&self, index: u32) -> bool {
        self.live_words
            .get(index as usize / 64)
            .is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    fn insert_live(&mut self, index: u32) {
        let word_index = index as usize / 64;
        self.live_words
            .resize(self.live_words.len().max(word_index + 1), 0);
        self.live_words[word_index] |= 1 << (index % 64);
    }
}

impl OperationSet {
    /// Returns how many of its operations are not in the archive.
    #[cfg(test)]
    pub fn count_live_operations(&self) -> usize {
        self.live_indexes.len()
    }

    /// Returns whether the set has no operation.
    pub fn is_empty(&self) -> bool {
        self.segment_ranges.is_empty() && self.live_indexes.is_empty()
    }
}

impl std::fmt::Display for OperationSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let segment_count: u32 = self
            .segment_ranges
            .iter()
            .map(|(_, start, end)| end - start)
            .sum();
        write!(
            formatter,
            "{segment_count} history segments and {} later operations",
            self.live_indexes.len()
        )
    }
}

fn shorten_locator(locator: &Locator) -> LogTip {
    let prefix = locator.log.0.first_chunk().expect("an id has 4 bytes");
    (u32::from_le_bytes(*prefix), locator.sequence)
}

/// Returns the size of an operation in the link floor. Membership operations are in no count.
pub(super) fn compute_floor_bytes(body: &Body) -> u64 {
    match body {
        Body::Changes(changes) => changes.ciphertext.len() as u64 + FLOOR_OVERHEAD_BYTES,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        history::{HistoryShape, Identities, RepositoryGenerator},
        plan::Plan,
        workload::Workload,
    };

    #[test]
    fn archived_operations_in_a_recorded_segment_count_once() {
        let text = "repository_count = 1\nhistory_operation_count = 20";
        let plan = Plan::new(Workload::parse(text, &[]).unwrap());
        let identities = Identities::new(&plan);
        let mut generator =
            RepositoryGenerator::new(&plan, &identities, 0, HistoryShape::Workload).unwrap();
        let segments = generator.generate_until(20).unwrap();
        let repository = generator.finish();
        let ledger = RepositoryLedger::new(repository.archive);
        ledger.record_segment(None, &segments.last().unwrap().0);
        let holdings = ledger.observe_state(&repository.states[&20]).unwrap();
        let changes = ledger
            .list_changes(&holdings.subtract(&Holdings::default()))
            .unwrap();
        assert_eq!(changes.len(), 20);
    }
}
