//! Reading operations from a history, with no I/O of its own.

mod ancestry;
mod batch;
mod canonical;
mod log;

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{
    Body, BranchIndex, EpochId, HashedSegment, History, Locator, OperationId, Point,
    RepositoryState, SegmentEntry, list_entry_page, scan_entries,
};

pub(crate) use self::ancestry::AncestryCache;
pub use self::{
    ancestry::Ancestry,
    canonical::{Direction, visit_canonical, visit_descending},
    log::create_log_entry,
};
pub use self::{
    canonical::export_history,
    log::{LogEntry, LogEvent},
};
use crate::{Error, Keyring, Payload, PayloadError, Result, VersionRef};

/// The fewest digits of an operation id that [`find_operation`] accepts.
pub const MIN_ID_PREFIX_DIGITS: usize = 4;

/// A prefix of this many digits is taken to be unique, so a search ends at its newest match.
const UNIQUE_PREFIX_DIGITS: usize = 12;
/// The segments that are read at once.
const SEGMENT_BATCH_COUNT: usize = 16;
/// The entries that a backward scan reads at once.
const REVERSE_PAGE_COUNT: u64 = 64;

/// One operation of a stored segment.
#[derive(Clone, Copy)]
pub struct OperationView<'a> {
    pub entry: &'a SegmentEntry,
    pub segment: &'a HashedSegment,
    pub index: usize,
}

/// Which operations the revocations leave effective. On each branch, those are a prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effectiveness {
    /// The first ineffective sequence number of each branch whose grant is not active.
    pub limits: BTreeMap<BranchIndex, u64>,
}

impl<'a> OperationView<'a> {
    pub fn iter_segment(
        entry: &'a SegmentEntry,
        segment: &'a HashedSegment,
    ) -> impl DoubleEndedIterator<Item = Self> {
        (0..segment.get_ids().len()).map(move |index| Self {
            entry,
            segment,
            index,
        })
    }

    pub fn get_id(&self) -> OperationId {
        self.segment.get_ids()[self.index]
    }

    pub fn get_locator(&self) -> Locator {
        self.segment.get_locator(self.index)
    }

    pub fn get_depth(&self) -> u64 {
        self.entry.first_depth + self.index as u64
    }

    pub fn get_point(&self) -> Point {
        Point {
            branch: self.entry.branch,
            sequence: self.entry.first_sequence + self.index as u64,
        }
    }

    pub fn get_body(&self) -> &'a Body {
        &self.segment.get_segment().bodies[self.index]
    }

    /// Returns the epoch of a changes operation.
    pub fn get_epoch(&self) -> Option<&'a EpochId> {
        match self.get_body() {
            Body::Changes(changes) => Some(&changes.epoch),
            _ => None,
        }
    }

    /// Returns the payload, or `None` for a membership operation or one whose key is missing.
    pub fn decrypt(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
    ) -> Result<Option<Result<Payload, PayloadError>>> {
        let Body::Changes(changes) = self.get_body() else {
            return Ok(None);
        };
        let Some(key) = keyring.get_key(history, state, &changes.epoch)? else {
            return Ok(None);
        };
        let mut result = match self.is_in_batch() {
            true => self.decrypt_from_batch(history, state, keyring, (&key, changes))?,
            false => key.decrypt_payload(&self.segment.get_operation(self.index).origin, changes),
        };
        // Records are encrypted, so admission could not check their roles.
        if let Ok(payload) = &mut result {
            payload.records.retain(|record| {
                let grant = state.get_grant(&state.get_branch(self.entry.branch).grant);
                grant.is_some_and(|grant| grant.role >= record.kind.role)
            });
        }
        Ok(Some(result))
    }
}

impl Effectiveness {
    pub fn new(state: &RepositoryState) -> Self {
        let records = state.get_membership_records();
        if !records.iter().any(|r| matches!(r.body, Body::Revoke(_))) {
            return Self::default();
        }
        let membership = state.get_membership();
        let is_active = |grant| membership.get_status(grant).is_some_and(|s| s.is_active());
        let branches = state.iter_branches().filter(|(_, b)| !is_active(&b.grant));
        let limits = branches.map(|(index, branch)| {
            let (mut low, mut high) = (branch.get_first_sequence(), branch.tip.sequence + 1);
            while low < high {
                let sequence = low + (high - low) / 2;
                match state.is_effective(Point {
                    branch: index,
                    sequence,
                }) {
                    true => low = sequence + 1,
                    false => high = sequence,
                }
            }
            (index, low)
        });
        Self {
            limits: limits.collect(),
        }
    }

    pub fn contains(&self, point: Point) -> bool {
        point.sequence < self.get_limit(point.branch)
    }

    /// Returns the number of ineffective operations in `state`.
    pub fn count_excluded(&self, state: &RepositoryState) -> u64 {
        let limits = self.limits.iter();
        (limits.map(|(branch, limit)| state.get_branch(*branch).tip.sequence + 1 - limit)).sum()
    }

    /// Iterates over the first sequence number of each branch on which `other` disagrees.
    pub fn list_differences<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (BranchIndex, u64)> + 'a {
        let branches: BTreeSet<_> = self.limits.keys().chain(other.limits.keys()).collect();
        branches.into_iter().filter_map(|&branch| {
            let (left, right) = (self.get_limit(branch), other.get_limit(branch));
            (left != right).then_some((branch, left.min(right)))
        })
    }

    fn get_limit(&self, branch: BranchIndex) -> u64 {
        self.limits.get(&branch).copied().unwrap_or(u64::MAX)
    }
}

/// Returns the one operation whose id starts with the hexadecimal digits `prefix`.
pub fn find_operation(
    history: &dyn History,
    state: &RepositoryState,
    prefix: &str,
) -> Result<Locator> {
    let digits = prefix.trim().to_ascii_lowercase();
    let operation: String = digits.chars().take(80).collect();
    let parse_bound = |padding| {
        format!(
            "{digits}{}",
            str::repeat(padding, 64usize.saturating_sub(digits.len()))
        )
        .parse::<OperationId>()
    };
    let (Ok(lowest), Ok(highest), MIN_ID_PREFIX_DIGITS..) =
        (parse_bound("0"), parse_bound("f"), digits.len())
    else {
        return Err(Error::InvalidOperationPrefix { operation });
    };
    let mut found = None;
    for entry in scan_entries_backward(history, state, state.get_position()) {
        let segment = history.read_hashed(&state.get_repository(), &entry?)?;
        for (index, id) in segment.get_ids().iter().enumerate() {
            if (lowest..=highest).contains(id)
                && found.replace(segment.get_locator(index)).is_some()
            {
                return Err(Error::AmbiguousOperation { operation });
            }
        }
        if found.is_some() && digits.len() >= UNIQUE_PREFIX_DIGITS {
            break;
        }
    }
    found.ok_or(Error::UnknownOperation { operation })
}

/// Returns the `versions` whose operations `state` does not hold at or below `position`.
pub fn find_missing_versions(
    history: &dyn History,
    state: &RepositoryState,
    position: u64,
    mut versions: BTreeSet<VersionRef>,
) -> Result<BTreeSet<VersionRef>> {
    let repository = state.get_repository();
    for entry in scan_entries(history, repository, 0, position.min(state.get_position())) {
        let entry = entry?;
        let end_depth = entry.first_depth + entry.get_operation_count();
        let first = VersionRef::new(entry.first_depth, &OperationId::ZERO);
        if versions
            .range(first..)
            .next()
            .is_some_and(|next| next.depth < end_depth)
        {
            let segment = history.read_hashed(&repository, &entry)?;
            for operation in OperationView::iter_segment(&entry, &segment) {
                versions.remove(&VersionRef::new(operation.get_depth(), &operation.get_id()));
            }
        }
    }
    Ok(versions)
}

/// Returns the entries at `positions`, ascending and without repeats.
pub fn list_entries_at(
    history: &dyn History,
    state: &RepositoryState,
    mut positions: Vec<u64>,
) -> Result<Vec<SegmentEntry>> {
    positions.sort_unstable();
    positions.dedup();
    let mut entries = Vec::with_capacity(positions.len());
    for run in positions.chunk_by(|previous, next| previous + 1 == *next) {
        let (after, until) = (run[0].saturating_sub(1), run[run.len() - 1]);
        for entry in scan_entries(history, state.get_repository(), after, until) {
            entries.push(entry?);
        }
    }
    Ok(entries)
}

/// Iterates over the segments of `entries`, in bounded memory.
pub fn read_segments_at<'a>(
    history: &'a dyn History,
    state: &RepositoryState,
    entries: &'a [SegmentEntry],
) -> impl Iterator<Item = Result<(SegmentEntry, HashedSegment)>> + 'a {
    let repository = state.get_repository();
    entries
        .chunks(SEGMENT_BATCH_COUNT)
        .flat_map(move |entries| {
            let (segments, error) = match history.read_hashed_segments(&repository, entries) {
                Ok(segments) => (segments, None),
                Err(error) => (Vec::new(), Some(Err(error.into()))),
            };
            entries.iter().copied().zip(segments).map(Ok).chain(error)
        })
}

/// Iterates over the entries from position `last` down to the first.
fn scan_entries_backward(
    history: &dyn History,
    state: &RepositoryState,
    mut last: u64,
) -> impl Iterator<Item = Result<SegmentEntry>> {
    let repository = state.get_repository();
    let mut page = Vec::new();
    std::iter::from_fn(move || {
        if page.is_empty() {
            let after = last.saturating_sub(REVERSE_PAGE_COUNT);
            match list_entry_page(history, &repository, after, last, REVERSE_PAGE_COUNT) {
                Ok(entries) => (page, last) = (entries, after),
                Err(error) => return Some(Err(error.into())),
            }
        }
        page.pop().map(Ok)
    })
}
