//! What one replica knows about the holdings of another.

use crate::{
    History, Locator, OperationId, Point, RepositoryState, SegmentEntry, StorageError, scan_entries,
};

/// A position in one replica's admission order, with a running digest of the prefix that it ends.
/// A replica that was rolled back no longer has the cursor, even if it has grown past the position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cursor {
    /// The number of segments in the prefix.
    pub position: u64,
    /// Zero at position 0.
    pub digest: [u8; 8],
}

impl Cursor {
    /// Returns the cursor after one more segment, which ends with the operation `last_id`.
    pub fn advance(&self, last_id: &OperationId) -> Self {
        let hash = blake3::keyed_hash(&last_id.0, &self.digest);
        Self {
            position: self.position + 1,
            digest: std::array::from_fn(|index| hash.as_bytes()[index]),
        }
    }
}

/// The sum of a set of operation ids, as little-endian integers modulo 2^256.
///
/// A session compares it to detect that the two sides ended with different sets. It never decides
/// what is admitted or sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checksum(pub [u8; 32]);

impl Checksum {
    /// Adds `id` to the set.
    pub fn insert(&mut self, id: &OperationId) {
        let ([low, high], [id_low, id_high]) = (split_halves(&self.0), split_halves(&id.0));
        let (low, has_carry) = low.overflowing_add(id_low);
        self.0[..16].copy_from_slice(&low.to_le_bytes());
        self.0[16..].copy_from_slice(
            &high
                .wrapping_add(id_high)
                .wrapping_add(has_carry.into())
                .to_le_bytes(),
        );
    }

    /// Takes `id` out of the set.
    pub fn remove(&mut self, id: &OperationId) {
        // The two's complement: invert every bit and add 1.
        self.insert(&OperationId(id.0.map(|byte| !byte)));
        self.insert(&OperationId(std::array::from_fn(|index| {
            u8::from(index == 0)
        })));
    }

    /// Returns the short form that a session sends.
    pub fn compute_digest(&self) -> [u8; 12] {
        let hash = blake3::hash(&self.0);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}

fn split_halves(bytes: &[u8; 32]) -> [u128; 2] {
    [0, 16].map(|offset| u128::from_le_bytes(std::array::from_fn(|index| bytes[offset + index])))
}

/// Lets a member re-create one repository on the relay that issued it.
pub type Ticket = [u8; 32];

/// An initiator's record of one repository on one remote.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    /// This replica holds everything up to this cursor of the remote.
    pub remote_cursor: Cursor,
    /// By `remote_cursor`, the remote held everything up to this cursor of this replica.
    pub local_cursor: Cursor,
    /// Later operations that the remote reported as durable in a session that did not complete.
    pub acknowledged: Vec<Locator>,
    /// The remote's ticket, which survives a reset of the other fields.
    pub ticket: Option<Ticket>,
    /// Whether release 0.4.0 or earlier stored `ticket`. One from a relay of 0.3.0 names no key, and looks the same.
    pub has_legacy_ticket: bool,
    /// Whether the remote refused the last push for its quota, so that the next one waits for its tips.
    pub is_over_quota: bool,
}

impl Checkpoint {
    /// Returns the operations of `state` that the remote has reported as durable.
    pub fn get_held(
        &self,
        history: &(impl History + ?Sized),
        state: &RepositoryState,
    ) -> Result<Coverage, StorageError> {
        let is_valid = state.has_cursor(history, &self.local_cursor)?;
        let mut held = Coverage::new(if is_valid {
            self.local_cursor.position
        } else {
            0
        });
        for locator in &self.acknowledged {
            if let Some((point, _)) = state.locate(history, locator)? {
                held.insert(state, point);
            }
        }
        Ok(held)
    }
}

/// A set of this replica's operations: a prefix of the admission order, and a prefix of each branch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    position: u64,
    /// By branch index, the first sequence number that is not covered.
    limits: Vec<u64>,
}

impl Coverage {
    /// Returns the set of all operations up to `position`.
    pub fn new(position: u64) -> Self {
        Self {
            position,
            limits: Vec::new(),
        }
    }

    /// Returns the position up to which everything is covered.
    pub fn get_position(&self) -> u64 {
        self.position
    }

    /// Adds the operation at `point` and its same-log ancestors.
    pub fn insert(&mut self, state: &RepositoryState, point: Point) {
        self.limits
            .resize(self.limits.len().max(state.get_branches().len()), 0);
        for point in state.iter_lineage(point) {
            let limit = &mut self.limits[point.branch as usize];
            *limit = (*limit).max(point.sequence + 1);
        }
    }

    /// Returns the lowest sequence number of `branch` that no inserted point covers.
    pub fn get_limit(&self, branch: crate::BranchIndex) -> u64 {
        self.limits.get(branch as usize).copied().unwrap_or(0)
    }

    /// Returns how many leading operations of `entry` are covered.
    pub fn count_covered(&self, entry: &SegmentEntry) -> u64 {
        if entry.position <= self.position {
            return entry.get_operation_count();
        }
        self.get_limit(entry.branch)
            .saturating_sub(entry.first_sequence)
            .min(entry.get_operation_count())
    }

    /// Returns whether all of `entry` is covered.
    pub fn covers(&self, entry: &SegmentEntry) -> bool {
        self.count_covered(entry) == entry.get_operation_count()
    }

    /// Returns how many operations of `state` none of `coverages` contains.
    pub fn count_uncovered(
        coverages: &[Self],
        history: &(impl History + ?Sized),
        state: &RepositoryState,
    ) -> Result<u64, StorageError> {
        if coverages
            .iter()
            .all(|coverage| *coverage == Self::default())
        {
            return Ok(state.get_totals().operation_count);
        }
        let after = coverages.iter().map(Self::get_position).max().unwrap_or(0);
        scan_entries(history, state.get_repository(), after, state.get_position())
            .map(|entry| {
                let entry = entry?;
                let covered_count = coverages
                    .iter()
                    .map(|coverage| coverage.count_covered(&entry))
                    .max();
                Ok(entry.get_operation_count() - covered_count.unwrap_or(0))
            })
            .sum()
    }
}
