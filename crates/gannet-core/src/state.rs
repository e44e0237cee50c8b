//! The summary of a repository that a replica keeps in memory. Its size follows the number of logs and
//! membership operations, not the length of the history.

use std::sync::Arc;

use crate::{
    Checksum, Cursor, GrantId, GrantRecord, History, Locator, LogId, Membership, MembershipRecord,
    OperationId, PeerKey, RepositoryId, SegmentSource, StorageError, layered_map::LayeredMap,
    membership::MembershipLog,
};

/// An operation names every head while there are at most this many.
pub const MAX_NAMED_HEAD_COUNT: usize = 16;
/// With more heads, it names the deepest and this many of the shallowest.
const SHALLOW_HEAD_COUNT: usize = 3;

/// The index of a [`Branch`] within one replica's [`RepositoryState`].
pub type BranchIndex = u32;

/// The coordinates of a held operation within one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Point {
    /// The branch whose segments hold the operation.
    pub branch: BranchIndex,
    /// The operation's sequence number.
    pub sequence: u64,
}

/// A linear chain of operations of one log. A log has one branch, and one more for each fork.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Branch {
    /// The grant that the log was opened under.
    pub grant: GrantId,
    /// The operation that this branch forks from.
    pub parent: Option<Point>,
    /// The last operation. It has no successor in its log.
    pub tip: Locator,
    /// The Lamport depth of `tip`.
    pub tip_depth: u64,
    /// The position of the segment that holds `tip`.
    pub last_position: u64,
    /// Whether no operation depends on `tip`.
    pub is_head: bool,
}

impl Branch {
    /// Returns the sequence number of the branch's first operation.
    pub fn get_first_sequence(&self) -> u64 {
        self.parent.map_or(0, |parent| parent.sequence + 1)
    }
}

/// The fixed-size part of a [`RepositoryState`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// The cursor after the last stored segment.
    pub cursor: Cursor,
    /// The number of stored operations.
    pub operation_count: u64,
    /// The checksum of all stored operations.
    pub checksum: Checksum,
}

/// What a replica holds of one repository.
#[derive(Clone, Debug)]
pub struct RepositoryState {
    repository: RepositoryId,
    totals: Totals,
    branches: Vec<Branch>,
    log_branches: Arc<LayeredMap<LogId, Vec<BranchIndex>>>,
    membership_log: Arc<MembershipLog>,
}

/// What changed in a [`RepositoryState`]. A store persists these rows and loads them again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StateUpdate {
    /// The new totals.
    pub totals: Totals,
    /// New and changed branches. New ones are in ascending order of index.
    pub branches: Vec<(BranchIndex, Branch)>,
    /// New membership operations, in admission order.
    pub records: Vec<MembershipRecord>,
}

impl RepositoryState {
    /// Returns the state of a repository of which nothing is held.
    pub fn new(repository: RepositoryId) -> Self {
        Self {
            repository,
            totals: Totals::default(),
            branches: Vec::new(),
            log_branches: Arc::default(),
            membership_log: Arc::default(),
        }
    }

    /// Applies an admission's update, or loads stored rows. Rows that refer to nothing are an error,
    /// after which the state must be discarded. [`Self::resolve_causality`] must follow.
    pub fn apply(&mut self, update: StateUpdate) -> Result<(), StorageError> {
        let repository = self.repository;
        let report_damage = || {
            StorageError::new(format!(
                "stored summary of repository {repository} is inconsistent"
            ))
        };
        self.totals = update.totals;
        for (index, branch) in update.branches {
            if index as usize > self.branches.len()
                || branch.parent.is_some_and(|parent| parent.branch >= index)
            {
                return Err(report_damage());
            }
            match self.branches.get_mut(index as usize) {
                Some(existing) => *existing = branch,
                None => {
                    Arc::make_mut(&mut self.log_branches)
                        .get_or_insert_default(branch.tip.log)
                        .push(index);
                    self.branches.push(branch);
                }
            }
        }
        for record in update.records {
            if record
                .cutoff
                .iter()
                .chain([&record.point])
                .any(|point| point.branch as usize >= self.branches.len())
            {
                return Err(report_damage());
            }
            Arc::make_mut(&mut self.membership_log).push(record);
        }
        Ok(())
    }

    /// Returns the repository's id.
    pub fn get_repository(&self) -> RepositoryId {
        self.repository
    }

    /// Returns the cursor, operation count and checksum.
    pub fn get_totals(&self) -> &Totals {
        &self.totals
    }

    /// Returns the number of stored segments.
    pub fn get_position(&self) -> u64 {
        self.totals.cursor.position
    }

    /// Returns every branch, by [`BranchIndex`].
    pub fn get_branches(&self) -> &[Branch] {
        &self.branches
    }

    /// Returns the branch at `index`, which must come from this state or an earlier one.
    pub fn get_branch(&self, index: BranchIndex) -> &Branch {
        &self.branches[index as usize]
    }

    /// Iterates over all branches with their indexes.
    pub fn iter_branches(&self) -> impl Iterator<Item = (BranchIndex, &Branch)> {
        (0..).zip(&self.branches)
    }

    /// Iterates over the branches of `log`. More than one means that the log is forked.
    pub fn iter_log_branches(
        &self,
        log: &LogId,
    ) -> impl Iterator<Item = (BranchIndex, &Branch)> + use<'_> {
        self.log_branches
            .get(log)
            .into_iter()
            .flatten()
            .map(|&index| (index, self.get_branch(index)))
    }

    /// Returns the key that signs `log`.
    pub fn get_log_author(&self, log: &LogId) -> Option<PeerKey> {
        let (index, _) = self.iter_log_branches(log).next()?;
        self.get_branch_author(index)
    }

    /// Returns the key that signs the branch at `index`.
    pub fn get_branch_author(&self, index: BranchIndex) -> Option<PeerKey> {
        self.get_grant(&self.get_branch(index).grant)
            .map(|grant| grant.key.signing)
    }

    /// Returns an admitted grant, whether or not it is effective.
    pub fn get_grant(&self, id: &GrantId) -> Option<&GrantRecord> {
        self.membership_log.grants.get(id)
    }

    /// Returns every admitted operation whose body is not `Changes`, in admission order.
    pub fn get_membership_records(&self) -> &[Arc<MembershipRecord>] {
        &self.membership_log.records
    }

    pub(crate) fn get_membership_log(&self) -> &MembershipLog {
        &self.membership_log
    }

    pub(crate) fn get_membership_log_mut(&mut self) -> &mut MembershipLog {
        Arc::make_mut(&mut self.membership_log)
    }

    /// Returns the roles and revocations in force. They are computed once per membership change.
    pub fn get_membership(&self) -> &Membership {
        self.membership_log.get_membership(self)
    }

    /// Returns whether the operation at `point` counts, or a revocation excludes it.
    pub fn is_effective(&self, point: Point) -> bool {
        self.get_membership().is_effective(self, point)
    }

    /// Returns the hash of the sorted heads. Two replicas hold the same history if and only if it is equal.
    pub fn compute_history_digest(&self) -> [u8; 32] {
        let mut heads: Vec<_> = self
            .branches
            .iter()
            .filter(|branch| branch.is_head)
            .map(|branch| branch.tip.id.0)
            .collect();
        heads.sort_unstable();
        blake3::derive_key("gannet 1 history digest", heads.as_flattened())
    }

    /// Returns the dependencies for an operation that extends `own_branch`, or opens a log.
    ///
    /// These are all other heads, up to [`MAX_NAMED_HEAD_COUNT`]. Beyond that they are the deepest head,
    /// so that depth still follows real causality, the shallowest heads, so that the number of heads
    /// shrinks again, and the latest membership operation. A run of offline commits names them once.
    pub fn select_dependencies(&self, own_branch: Option<BranchIndex>) -> Vec<Locator> {
        let mut heads: Vec<_> = self
            .iter_branches()
            .filter(|(index, branch)| branch.is_head && Some(*index) != own_branch)
            .map(|(_, branch)| (branch.tip_depth, branch.tip))
            .collect();
        let mut dependencies = Vec::new();
        if heads.len() > MAX_NAMED_HEAD_COUNT {
            let own = own_branch.map(|index| self.get_branch(index));
            let (own_position, own_depth) =
                own.map_or((0, 0), |own| (own.last_position, own.tip_depth));
            heads.sort_unstable();
            heads.drain(SHALLOW_HEAD_COUNT..heads.len() - 1);
            if own_position == self.get_position() && heads[SHALLOW_HEAD_COUNT].0 <= own_depth {
                return dependencies;
            }
            let latest_record = self.get_membership_records().last();
            dependencies.extend(
                latest_record
                    .filter(|record| record.position > own_position)
                    .map(|record| record.locator),
            );
        }
        dependencies.extend(heads.into_iter().map(|(_, tip)| tip));
        dependencies.sort_unstable();
        dependencies.dedup();
        dependencies
    }

    /// Returns the point and Lamport depth of the operation that `locator` names, if this state holds it.
    pub fn locate(
        &self,
        source: &(impl SegmentSource + ?Sized),
        locator: &Locator,
    ) -> Result<Option<(Point, u64)>, StorageError> {
        for (index, branch) in self.iter_log_branches(&locator.log) {
            let point = Point {
                branch: index,
                sequence: locator.sequence,
            };
            if (branch.get_first_sequence()..=branch.tip.sequence).contains(&point.sequence) {
                let (id, depth) = self.read_operation(source, point)?;
                if id == locator.id {
                    return Ok(Some((point, depth)));
                }
            }
        }
        Ok(None)
    }

    /// Returns the id and Lamport depth of the held operation at `point`.
    pub fn read_operation(
        &self,
        source: &(impl SegmentSource + ?Sized),
        point: Point,
    ) -> Result<(OperationId, u64), StorageError> {
        let branch = self.get_branch(point.branch);
        if point.sequence == branch.tip.sequence {
            return Ok((branch.tip.id, branch.tip_depth));
        }
        let entry = source
            .find_entry(&self.repository, point.branch, point.sequence)?
            .filter(|entry| entry.first_sequence <= point.sequence)
            .ok_or_else(|| {
                StorageError::new(format!(
                    "index of repository {} lacks {point:?}",
                    self.repository
                ))
            })?;
        let offset = point.sequence - entry.first_sequence;
        let id = if point.sequence == entry.last_sequence {
            entry.last_id
        } else {
            source.read_hashed(&self.repository, &entry)?.get_ids()[offset as usize]
        };
        Ok((id, entry.first_depth + offset))
    }

    /// Iterates over `point`, then over the last ancestor on each branch that it forks from.
    pub fn iter_lineage(&self, point: Point) -> impl Iterator<Item = Point> {
        std::iter::successors(Some(point), |point| self.get_branch(point.branch).parent)
    }

    /// Returns whether `ancestor` is `descendant` or precedes it in the same log.
    pub fn is_log_ancestor(&self, ancestor: Point, descendant: Point) -> bool {
        self.iter_lineage(descendant)
            .any(|point| point.branch == ancestor.branch && point.sequence >= ancestor.sequence)
    }

    /// Returns whether `cursor` names a prefix of this state's admission order.
    pub fn has_cursor(
        &self,
        history: &(impl History + ?Sized),
        cursor: &Cursor,
    ) -> Result<bool, StorageError> {
        if cursor.position == 0 || cursor.position >= self.get_position() {
            return Ok(*cursor == Cursor::default() || *cursor == self.totals.cursor);
        }
        let entries = history.list_entries(&self.repository, cursor.position - 1, 1)?;
        Ok(entries
            .first()
            .is_some_and(|entry| entry.get_cursor() == *cursor))
    }
}
