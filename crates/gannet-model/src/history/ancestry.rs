//! The causal past of operations.

use std::collections::HashMap;

use gannet_core::{
    Coverage, History, Locator, MembershipRecord, Origin, Point, RepositoryState, Segment,
    SegmentEntry, list_entry_page,
};

use super::{REVERSE_PAGE_COUNT, scan_entries_backward};
use crate::{Error, Result};

/// Some operations and their ancestors.
pub struct Ancestry {
    /// The point of each of those operations.
    pub points: Vec<Point>,
    pub coverage: Coverage,
    /// Every operation up to this position is an ancestor.
    pub complete_position: u64,
}

impl Ancestry {
    /// Returns [`Self::find_union`] of one `operation`.
    pub fn find(
        history: &dyn History,
        state: &RepositoryState,
        operation: &Locator,
    ) -> Result<Self> {
        Self::find_union(history, state, std::slice::from_ref(operation))
    }

    /// Follows dependencies backward from `heads`, until everything earlier is known to be an ancestor.
    pub fn find_union(
        history: &dyn History,
        state: &RepositoryState,
        heads: &[Locator],
    ) -> Result<Self> {
        let points = (heads.iter()).map(|head| locate_operation(history, state, head));
        let mut ancestry = Self {
            points: points.collect::<Result<_>>()?,
            coverage: Coverage::default(),
            complete_position: state.get_position(),
        };
        for point in &ancestry.points {
            ancestry.coverage.insert(state, *point);
        }
        // By branch, one more than the highest sequence number that the scan has not passed, or 0.
        let mut unscanned_limits: Vec<u64> = (state.get_branches().iter())
            .map(|branch| branch.tip.sequence + 1)
            .collect();
        let mut covered_branch_count = 0;
        for entry in scan_entries_backward(history, state, state.get_position()) {
            // A branch whose remainder is covered stays so.
            while let Some(limit) = unscanned_limits.get(covered_branch_count as usize)
                && *limit <= ancestry.coverage.get_limit(covered_branch_count)
            {
                covered_branch_count += 1;
            }
            if covered_branch_count as usize == unscanned_limits.len() {
                break;
            }
            let entry = entry?;
            let is_first =
                entry.first_sequence == state.get_branch(entry.branch).get_first_sequence();
            unscanned_limits[entry.branch as usize] =
                if is_first { 0 } else { entry.first_sequence };
            if !ancestry.coverage.covers(&entry) {
                ancestry.complete_position = entry.position - 1;
            }
            if ancestry.coverage.count_covered(&entry) > 0 {
                for segment in history.read_segments(&state.get_repository(), &[entry])? {
                    ancestry.add_predecessors(history, state, &segment)?;
                }
            }
        }
        Ok(ancestry)
    }

    /// Returns whether `descendant` causally follows `ancestor`. It reads at most the segments between them.
    pub fn is_ancestor(
        history: &dyn History,
        state: &RepositoryState,
        ancestor: &MembershipRecord,
        descendant: &MembershipRecord,
    ) -> Result<bool> {
        AncestryCache::default().is_ancestor(history, state, ancestor, descendant)
    }

    fn add_predecessors(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        segment: &Segment,
    ) -> Result<()> {
        for point in list_predecessors(history, state, segment)? {
            self.coverage.insert(state, point);
        }
        Ok(())
    }
}

/// Answers [`Ancestry::is_ancestor`] for many pairs of one state. It reads each segment at most once, and passes it at most
/// once per descendant.
#[derive(Default)]
pub(crate) struct AncestryCache {
    /// By position, a segment's entry, and its predecessors once they were needed.
    segments: HashMap<u64, (SegmentEntry, Option<Vec<Point>>)>,
    /// By descendant, its known ancestors and the highest position that its scan has not passed.
    scans: HashMap<Point, (Coverage, u64)>,
}

impl AncestryCache {
    /// Returns whether `descendant` causally follows `ancestor`.
    pub fn is_ancestor(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        ancestor: &MembershipRecord,
        descendant: &MembershipRecord,
    ) -> Result<bool> {
        if ancestor.depth >= descendant.depth || ancestor.position > descendant.position {
            return Ok(false);
        }
        let (coverage, position) = self.scans.entry(descendant.point).or_insert_with(|| {
            let mut coverage = Coverage::default();
            coverage.insert(state, descendant.point);
            (coverage, descendant.position)
        });
        while ancestor.point.sequence >= coverage.get_limit(ancestor.point.branch) {
            if *position <= ancestor.position {
                return Ok(false);
            }
            let Some((entry, predecessors)) = self.segments.get_mut(position) else {
                let after = position.saturating_sub(REVERSE_PAGE_COUNT);
                let repository = state.get_repository();
                for entry in
                    list_entry_page(history, &repository, after, *position, REVERSE_PAGE_COUNT)?
                {
                    self.segments.entry(entry.position).or_insert((entry, None));
                }
                if !self.segments.contains_key(position) {
                    let operation = descendant.locator.id.to_string();
                    return Err(Error::UnknownOperation { operation });
                }
                continue;
            };
            if coverage.count_covered(entry) > 0 {
                if predecessors.is_none() {
                    let mut points = Vec::new();
                    for segment in history
                        .read_segments(&state.get_repository(), std::slice::from_ref(entry))?
                    {
                        points.extend(list_predecessors(history, state, &segment)?);
                    }
                    *predecessors = Some(points);
                }
                for point in predecessors.iter().flatten() {
                    coverage.insert(state, *point);
                }
            }
            *position -= 1;
        }
        Ok(true)
    }
}

/// Returns the dependencies of `segment`, and the grant of the log that it starts.
fn list_predecessors(
    history: &dyn History,
    state: &RepositoryState,
    segment: &Segment,
) -> Result<Vec<Point>> {
    let mut points = state.locate_predecessors(history, &segment.dependencies)?;
    if let Origin::NewLog(grant) = &segment.origin
        && let Some(grant) = state.get_grant(grant)
    {
        let record = &state.get_membership_records()[grant.record_index];
        points.push(record.point);
    }
    Ok(points)
}

fn locate_operation(
    history: &dyn History,
    state: &RepositoryState,
    locator: &Locator,
) -> Result<Point> {
    let point = state.locate(history, locator)?.map(|(point, _)| point);
    point.ok_or_else(|| Error::UnknownOperation {
        operation: locator.id.to_string(),
    })
}
