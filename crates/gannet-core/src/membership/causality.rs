//! The causal order between the grants and the removals of one key.
//!
//! A [`MembershipRecord`] has no dependencies and no seals. They are read from the segments, only for the few records
//! whose order the depths do not decide, and are kept in memory.

use std::collections::{BTreeMap, HashMap};

use super::{GrantRecord, MembershipLog, MembershipRecord, removal::has_earlier_revocation};
use crate::{
    Body, EpochId, Locator, Origin, Point, RepositoryState, Role, Segment, SegmentEntry,
    SegmentSource, StorageError,
};

/// What the segments show about the past of one grant or removal.
#[derive(Clone, Debug, Default)]
pub(super) struct CausalPast {
    /// Some operations that precede the grant, or for a removal, that precede its author's grant.
    points: Vec<Point>,
    /// The epochs that the grant seals.
    epochs: Vec<EpochId>,
}

impl CausalPast {
    /// Returns whether the operation at `point` is known to be in this past.
    pub fn contains(&self, state: &RepositoryState, point: Point) -> bool {
        (self.points.iter()).any(|tip| state.is_log_ancestor(point, *tip))
    }

    /// Returns whether the grant seals an epoch that was started after `removal` in its log. The id of that epoch is as
    /// unpredictable as that of an operation, so this shows the order where release 0.3.0 has named only some heads.
    pub fn has_epoch_after(
        &self,
        state: &RepositoryState,
        log: &MembershipLog,
        removal: &MembershipRecord,
    ) -> bool {
        log.iter_later_epochs(state, removal)
            .any(|epoch| self.epochs.contains(&epoch))
    }
}

impl RepositoryState {
    /// Reads the segments that decide which grants follow which removals. Call it after [`Self::apply`].
    ///
    /// A grant whose segment is unreadable gives no access and loses no work, until a later call can read it.
    pub fn resolve_causality(&mut self, source: &(impl SegmentSource + ?Sized)) {
        let log = self.get_membership_log();
        if log.unresolved_indexes.is_empty() {
            return;
        }
        let pasts = Vec::from_iter(log.unresolved_indexes.iter().filter_map(|&index| {
            let past = match log.get_issued_grant(index) {
                Some(grant) => self.read_grant_past(source, grant),
                None => self.read_remover_past(source, &log.records[index]),
            };
            Some((index, past.ok()?))
        }));
        if !pasts.is_empty() {
            self.get_membership_log_mut().insert_pasts(pasts);
        }
    }

    fn read_grant_past(
        &self,
        source: &(impl SegmentSource + ?Sized),
        grant: &GrantRecord,
    ) -> Result<CausalPast, StorageError> {
        let log = self.get_membership_log();
        let record = &log.records[grant.record_index];
        let (entry, segment) = self.read_segment_at(source, record.point)?;
        let mut past = CausalPast {
            points: vec![record.point],
            epochs: Vec::new(),
        };
        let offset = (record.point.sequence - entry.first_sequence) as usize;
        if let Some(Body::Grant(body)) = segment.bodies.get(offset) {
            past.epochs = body.seals.iter().map(|(epoch, _)| *epoch).collect();
        }
        // Since release 0.4.0, a grant names the revocations of its key. Only an admin can cause a longer search.
        if offset == 0 {
            past.points
                .extend(self.list_predecessors(source, &segment)?);
        }
        if (self.get_grant(&record.grant)).is_some_and(|issuer| issuer.role == Role::Admin) {
            let removals = (log.iter_removals(&grant.key.signing))
                .map(|index| &*log.records[index])
                .filter(|removal| !past.contains(self, removal.point));
            let ancestors = self.select_ancestors(source, record, removals.collect())?;
            past.points.extend(ancestors);
        }
        Ok(past)
    }

    /// Finds the admin grants of the removed key that the author of `removal` cannot have lacked.
    fn read_remover_past(
        &self,
        source: &(impl SegmentSource + ?Sized),
        removal: &MembershipRecord,
    ) -> Result<CausalPast, StorageError> {
        let (log, mut past) = (self.get_membership_log(), CausalPast::default());
        if let Some(remover) = log.grants.get(&removal.grant)
            && let Some(target) = log.get_revoked_grant(removal)
        {
            let promotions = log.iter_grants(&target.key.signing).filter(|grant| {
                grant.role == Role::Admin
                    && grant.depth > target.depth
                    && !has_earlier_revocation(self, grant, removal)
            });
            let candidates = promotions.map(|grant| &*log.records[grant.record_index]);
            let record = &log.records[remover.record_index];
            past.points = self.select_ancestors(source, record, candidates.collect())?;
        }
        Ok(past)
    }

    /// Returns the points of those `candidates` that precede `descendant`. It reads each ancestor that was admitted
    /// between them at most once.
    fn select_ancestors(
        &self,
        source: &(impl SegmentSource + ?Sized),
        descendant: &MembershipRecord,
        mut candidates: Vec<&MembershipRecord>,
    ) -> Result<Vec<Point>, StorageError> {
        candidates.retain(|record| {
            record.depth < descendant.depth && record.position <= descendant.position
        });
        let min_position = candidates.iter().map(|record| record.position).min();
        let (mut ancestors, mut pending) = (Vec::new(), vec![descendant.point]);
        // By branch, the ranges of sequence numbers whose predecessors are known.
        let mut visited = HashMap::<_, BTreeMap<u64, u64>>::new();
        while let Some(point) = pending.pop() {
            let found =
                candidates.extract_if(.., |record| self.is_log_ancestor(record.point, point));
            ancestors.extend(found.map(|record| record.point));
            if candidates.is_empty() {
                break;
            }
            let ranges = visited.entry(point.branch).or_default();
            if (ranges.range(..=point.sequence).next_back())
                .is_some_and(|(_, last_sequence)| *last_sequence >= point.sequence)
            {
                continue;
            }
            let entry = self.find_entry_at(source, point)?;
            ranges.insert(entry.first_sequence, entry.last_sequence);
            if Some(entry.position) > min_position {
                for segment in source.read_segments(&self.get_repository(), &[entry])? {
                    pending.extend(self.list_predecessors(source, &segment)?);
                }
            }
        }
        Ok(ancestors)
    }

    /// Returns the previous operation or the grant of `segment`, and its dependencies.
    fn list_predecessors(
        &self,
        source: &(impl SegmentSource + ?Sized),
        segment: &Segment,
    ) -> Result<Vec<Point>, StorageError> {
        let mut points = self.locate_predecessors(source, &segment.dependencies)?;
        match segment.origin {
            Origin::Genesis => {}
            Origin::NewLog(grant) => points.extend(
                (self.get_grant(&grant))
                    // Several operations may reveal one organization key, in any order.
                    .filter(|grant| grant.issuer.is_some())
                    .map(|grant| self.get_membership_records()[grant.record_index].point),
            ),
            Origin::After(previous) => {
                points.extend(self.locate_predecessors(source, &[previous])?)
            }
        }
        Ok(points)
    }

    /// Returns the points of `locators`, which an admitted operation names.
    pub fn locate_predecessors(
        &self,
        source: &(impl SegmentSource + ?Sized),
        locators: &[Locator],
    ) -> Result<Vec<Point>, StorageError> {
        let mut points = Vec::with_capacity(locators.len() + 1);
        for locator in locators {
            let mut branches = self.iter_log_branches(&locator.log);
            points.push(match (branches.next(), branches.next()) {
                // Only a fork needs the id, which costs a read.
                (Some((branch, _)), None) => Point {
                    branch,
                    sequence: locator.sequence,
                },
                _ => match self.locate(source, locator)? {
                    Some((point, _)) => point,
                    None => return Err(self.report_missing(locator)),
                },
            });
        }
        Ok(points)
    }

    fn find_entry_at(
        &self,
        source: &(impl SegmentSource + ?Sized),
        point: Point,
    ) -> Result<SegmentEntry, StorageError> {
        (source.find_entry(&self.get_repository(), point.branch, point.sequence)?)
            .filter(|entry| entry.first_sequence <= point.sequence)
            .ok_or_else(|| self.report_missing(point))
    }

    fn read_segment_at(
        &self,
        source: &(impl SegmentSource + ?Sized),
        point: Point,
    ) -> Result<(SegmentEntry, Segment), StorageError> {
        let entry = self.find_entry_at(source, point)?;
        let segment = source
            .read_segments(&self.get_repository(), &[entry])?
            .pop();
        Ok((entry, segment.ok_or_else(|| self.report_missing(point))?))
    }

    fn report_missing(&self, operation: impl std::fmt::Debug) -> StorageError {
        let repository = self.get_repository();
        StorageError::new(format!(
            "index of repository {repository} lacks {operation:?}"
        ))
    }
}
