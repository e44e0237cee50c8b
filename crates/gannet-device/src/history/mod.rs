//! Reading operations from a history, with no I/O of its own.

mod canonical;
mod log;

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{
    Body, BranchIndex, Coverage, EpochId, HashedSegment, History, Locator, OperationId, Origin,
    Point, RepositoryState, SegmentEntry, hash_stored, list_entry_page, scan_entries,
};

pub use self::{
    canonical::export_history,
    log::{LogEntry, LogEvent},
};
pub(crate) use self::{
    canonical::{Direction, visit_canonical},
    log::create_log_entry,
};
use crate::{Error, Keyring, Payload, PayloadError, Result, VersionRef};

/// The fewest digits of an operation id that [`find_operation`] accepts.
pub const MIN_ID_PREFIX_DIGITS: usize = 4;

/// The entries that a backward scan reads at once.
const REVERSE_PAGE_COUNT: u64 = 64;

/// One operation of a stored segment.
#[derive(Clone, Copy)]
pub(crate) struct OperationView<'a> {
    pub entry: &'a SegmentEntry,
    pub segment: &'a HashedSegment,
    pub index: usize,
}

/// Which operations the revocations leave effective. On each branch, those are a prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Effectiveness {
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
        state: &RepositoryState,
        keyring: &mut Keyring,
    ) -> Option<Result<Payload, PayloadError>> {
        let Body::Changes(changes) = self.get_body() else {
            return None;
        };
        let key = keyring.get_key(state, &changes.epoch)?;
        Some(key.decrypt_payload(&self.segment.get_operation(self.index).origin, changes))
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
        if found.is_some() && lowest == highest {
            break;
        }
    }
    found.ok_or(Error::UnknownOperation { operation })
}

/// Returns the `versions` whose operations `state` does not hold.
pub(crate) fn find_missing_versions(
    history: &dyn History,
    state: &RepositoryState,
    mut versions: BTreeSet<VersionRef>,
) -> Result<BTreeSet<VersionRef>> {
    let repository = state.get_repository();
    for entry in scan_entries(history, repository, 0, state.get_position()) {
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

/// Calls `visit` for the operation `last` and each of its ancestors, in reverse admission order.
pub(crate) fn visit_ancestors(
    history: &dyn History,
    state: &RepositoryState,
    last: &Locator,
    visit: &mut dyn FnMut(OperationView),
) -> Result<()> {
    let repository = state.get_repository();
    let locate = |locator: &Locator| -> Result<Point> {
        let point = state.locate(history, locator)?.map(|(point, _)| point);
        point.ok_or_else(|| Error::UnknownOperation {
            operation: locator.id.to_string(),
        })
    };
    let last_point = locate(last)?;
    let last_entry = history.find_entry(&repository, last_point.branch, last_point.sequence)?;
    let mut ancestors = Coverage::default();
    ancestors.insert(state, last_point);
    for entry in scan_entries_backward(history, state, last_entry.map_or(0, |e| e.position)) {
        let entry = entry?;
        let count = ancestors.count_covered(&entry) as usize;
        if count == 0 {
            continue;
        }
        let segments = history.read_segments(&repository, &[entry])?;
        for segment in segments {
            for dependency in &segment.dependencies {
                let mut branches = state.iter_log_branches(&dependency.log);
                let point = match (branches.next(), branches.next()) {
                    // Only a fork needs the id, which costs a read.
                    (Some((branch, _)), None) => Point {
                        branch,
                        sequence: dependency.sequence,
                    },
                    _ => locate(dependency)?,
                };
                ancestors.insert(state, point);
            }
            if let Origin::NewLog(grant) = &segment.origin
                && let Some(grant) = state.get_grant(grant)
            {
                ancestors.insert(
                    state,
                    state.get_membership_records()[grant.record_index].point,
                );
            }
            let segment = hash_stored(&repository, &entry, segment)?;
            let operations = OperationView::iter_segment(&entry, &segment).rev();
            (operations.filter(|operation| operation.index < count)).for_each(&mut *visit);
        }
    }
    Ok(())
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
