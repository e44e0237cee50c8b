//! The causal past of one operation.

use gannet_core::{
    Coverage, History, Locator, MembershipRecord, Origin, Point, RepositoryState, Segment,
};

use super::scan_entries_backward;
use crate::{Error, Result};

/// An operation and its ancestors.
pub struct Ancestry {
    pub point: Point,
    pub coverage: Coverage,
    /// Every operation up to this position is an ancestor.
    pub complete_position: u64,
}

impl Ancestry {
    /// Follows dependencies backward from `operation`, until everything earlier is known to be an ancestor.
    pub fn find(
        history: &dyn History,
        state: &RepositoryState,
        operation: &Locator,
    ) -> Result<Self> {
        let mut ancestry = Self {
            point: locate_operation(history, state, operation)?,
            coverage: Coverage::default(),
            complete_position: state.get_position(),
        };
        ancestry.coverage.insert(state, ancestry.point);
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
        if ancestor.depth >= descendant.depth || ancestor.position > descendant.position {
            return Ok(false);
        }
        let mut ancestry = Self {
            point: descendant.point,
            coverage: Coverage::default(),
            complete_position: 0,
        };
        ancestry.coverage.insert(state, descendant.point);
        let is_covered = |ancestry: &Self| {
            ancestor.point.sequence < ancestry.coverage.get_limit(ancestor.point.branch)
        };
        for entry in scan_entries_backward(history, state, descendant.position) {
            let entry = entry?;
            if is_covered(&ancestry) || entry.position <= ancestor.position {
                break;
            }
            if ancestry.coverage.count_covered(&entry) > 0 {
                for segment in history.read_segments(&state.get_repository(), &[entry])? {
                    ancestry.add_predecessors(history, state, &segment)?;
                }
            }
        }
        Ok(is_covered(&ancestry))
    }

    fn add_predecessors(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        segment: &Segment,
    ) -> Result<()> {
        for dependency in &segment.dependencies {
            let mut branches = state.iter_log_branches(&dependency.log);
            let point = match (branches.next(), branches.next()) {
                // Only a fork needs the id, which costs a read.
                (Some((branch, _)), None) => Point {
                    branch,
                    sequence: dependency.sequence,
                },
                _ => locate_operation(history, state, dependency)?,
            };
            self.coverage.insert(state, point);
        }
        if let Origin::NewLog(grant) = &segment.origin
            && let Some(grant) = state.get_grant(grant)
        {
            let record = &state.get_membership_records()[grant.record_index];
            self.coverage.insert(state, record.point);
        }
        Ok(())
    }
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
