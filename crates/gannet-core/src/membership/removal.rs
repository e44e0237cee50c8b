//! Removal is final: a removal ends every grant of its key that does not causally follow it.
//!
//! A revocation names one grant. A *removal* is a revocation with the [`REMOVAL_MARKER`], and *overrides* the grants that it
//! does not name, or cannot revoke by rank. A revocation that applies to such a grant decides about its work, so that
//! release 0.4.0, which decides per grant, agrees once an admin has written one.

use std::collections::{HashMap, HashSet};

use super::{
    CutoffScope, GrantRecord, MAX_REVOCABLE_DEPTH, Membership, MembershipLog, MembershipRecord,
    Rank, RoleChangeIndex,
};
use crate::{GrantId, OperationId, PeerKey, RepositoryState, Role};

/// The entry of [`Revoke::replaces`](crate::Revoke::replaces) that marks a user's removal of the device.
/// No operation has this id, so it replaces none.
pub const REMOVAL_MARKER: OperationId = OperationId([0; 32]);

/// A grant is traced back through at most this many links and role changes.
const MAX_LINK_DEPTH: usize = 64;

/// The effect of a removal on a grant to which it does not apply as a revocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Override {
    /// The index of the removal in [`RepositoryState::get_membership_records`].
    pub record_index: usize,
    /// What it ends.
    pub extent: OverrideExtent,
}

/// What an [`Override`] ends. Each value includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OverrideExtent {
    /// The grant's access, while the order of the grant and the removal is unknown. No revocation is written for it.
    Unresolved,
    /// The grant's access, and that of the grants beyond the cutoffs of its earlier revocations. The remover may have
    /// known the grant, so all that was written under it stays.
    Access,
    /// Also the grants under it, beyond the removal's cutoff.
    Delegation,
    /// Also the other operations under it, beyond that cutoff.
    Operations,
}

/// A removal that overrides a grant if the removal counts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub record_index: usize,
    /// The most that it ends.
    pub max_extent: OverrideExtent,
    /// For a candidate of a role change that is inherited from an issuer of its link, that link.
    pub link: Option<GrantId>,
}

impl Membership {
    /// Returns, by grant, the removals that have authority over it and that it does not follow.
    /// It needs only the ranks and the role changes.
    pub(super) fn map_candidates(
        &self,
        state: &RepositoryState,
        log: &MembershipLog,
    ) -> HashMap<GrantId, Vec<Candidate>> {
        let mut candidates = HashMap::<GrantId, Vec<Candidate>>::new();
        for key in log.iter_removed_keys() {
            for record_index in log.iter_removals(key) {
                let Some((remover, target)) = self.get_removal_grants(state, record_index) else {
                    continue;
                };
                for grant in log.iter_grants(key) {
                    if let Some(max_extent) =
                        self.compute_max_extent(state, record_index, [remover, target, grant])
                    {
                        candidates.entry(grant.id).or_default().push(Candidate {
                            record_index,
                            max_extent,
                            link: None,
                        });
                    }
                }
            }
        }
        // The issuer of a link can be a role change too, and then has a lower depth.
        let ids = self.role_changes.predecessors.keys();
        let mut reissues = Vec::from_iter(ids.map(|id| &log.grants[id]));
        reissues.sort_unstable_by_key(|grant| (grant.depth, grant.id));
        for grant in reissues {
            let link = self.find_first_predecessor(log, grant);
            let named = self.list_linker_removals(state, grant, link).into_iter();
            let mut added = Vec::from_iter(named.map(|record_index| Candidate {
                record_index,
                max_extent: OverrideExtent::Operations,
                link: None,
            }));
            added.extend(self.list_inherited_candidates(state, &candidates, grant, link));
            if !added.is_empty() {
                candidates.entry(grant.id).or_default().extend(added);
            }
        }
        candidates
    }

    /// Returns the grant of the author of the removal at `record_index`, and the one that it names, if it may remove that.
    fn get_removal_grants<'a>(
        &self,
        state: &'a RepositoryState,
        record_index: usize,
    ) -> Option<(&'a GrantRecord, &'a GrantRecord)> {
        let log = state.get_membership_log();
        let removal = &log.records[record_index];
        let (remover, target) = (
            log.grants.get(&removal.grant)?,
            log.get_revoked_grant(removal)?,
        );
        (removal.is_removal() && self.can_remove(state, remover, target))
            .then_some((remover, target))
    }

    /// Returns the most that the removal at `record_index`, of `target` by `remover`, ends of another `grant` of that key.
    fn compute_max_extent(
        &self,
        state: &RepositoryState,
        record_index: usize,
        [remover, target, grant]: [&GrantRecord; 3],
    ) -> Option<OverrideExtent> {
        if grant.id == target.id {
            return Some(OverrideExtent::Operations);
        }
        let log = state.get_membership_log();
        let (removal, record) = (&log.records[record_index], &log.records[grant.record_index]);
        let was_revoked = has_earlier_revocation(state, grant, removal);
        // A promotion that an admin wrote offline can outrank the remover.
        let is_concurrent_promotion = || {
            remover.role == Role::Admin
                && grant.issuer.is_some()
                && grant.depth > target.depth
                && !was_revoked
                && match log.pasts.get(&record_index) {
                    Some(past) => !past.contains(state, record.point),
                    None => !log.unresolved_indexes.contains(&record_index),
                }
                && self.can_revoke(state, remover, target)
        };
        if !self.can_remove(state, remover, grant) && !is_concurrent_promotion() {
            return None;
        }
        if grant.depth > removal.depth {
            return match log.pasts.get(&grant.record_index) {
                None => Some(OverrideExtent::Unresolved),
                Some(past)
                    if past.contains(state, removal.point)
                        || past.has_epoch_after(state, log, removal) =>
                {
                    None
                }
                Some(_) => Some(OverrideExtent::Operations),
            };
        }
        // A remover revokes each grant that it knows to be unrevoked, and then starts an epoch. A relay can withhold
        // any suffix of that.
        let is_complete = log.iter_later_epochs(state, removal).next().is_some();
        Some(match is_complete && !was_revoked {
            true => OverrideExtent::Operations,
            false => OverrideExtent::Access,
        })
    }

    /// Returns the grant from which the role changes that lead to `grant` start.
    fn find_first_predecessor<'a>(
        &self,
        log: &'a MembershipLog,
        grant: &'a GrantRecord,
    ) -> &'a GrantRecord {
        let find_predecessor = |grant: &&GrantRecord| {
            let id = self.role_changes.list_predecessors(&grant.id).first()?;
            log.grants.get(id)
        };
        let grants = std::iter::successors(Some(grant), find_predecessor);
        grants.take(MAX_LINK_DEPTH).last().unwrap_or(grant)
    }

    /// Returns those `candidates` of the issuers of `first_link` that do not name that issuer, and end each link which
    /// `grant` reissues. The remover may have known `grant`, so they exclude none of its operations.
    fn list_inherited_candidates(
        &self,
        state: &RepositoryState,
        candidates: &HashMap<GrantId, Vec<Candidate>>,
        grant: &GrantRecord,
        first_link: &GrantRecord,
    ) -> Vec<Candidate> {
        let mut indexes = Vec::new();
        for issuer in state.iter_issuers(first_link).take(MAX_REVOCABLE_DEPTH) {
            for candidate in candidates.get(&issuer.id).into_iter().flatten() {
                let is_ended =
                    |link: &GrantRecord| is_link_overridden(state, link, issuer, candidate);
                if OriginTest::new(state, &self.role_changes, is_ended)
                    .holds_for_predecessors(grant, 0)
                {
                    indexes.push(candidate.record_index);
                }
            }
        }
        indexes.sort_unstable();
        indexes.dedup();
        Vec::from_iter(indexes.into_iter().map(|record_index| Candidate {
            record_index,
            max_extent: OverrideExtent::Delegation,
            link: Some(first_link.id),
        }))
    }

    /// Returns whether the link of `candidate` is already decided, and neither a cutoff nor an override ends it.
    fn is_link_kept(&self, candidate: &Candidate) -> bool {
        (candidate.link.map(|id| &self.statuses[&id]))
            .is_some_and(|status| status.is_issued && status.overrides.is_empty())
    }

    /// Returns the removals that name an issuer of `first_link`, and exclude each link which `grant` reissues.
    fn list_linker_removals(
        &self,
        state: &RepositoryState,
        grant: &GrantRecord,
        first_link: &GrantRecord,
    ) -> Vec<usize> {
        let log = state.get_membership_log();
        let issuers = state.iter_issuers(first_link);
        let indexes = (issuers.take(MAX_REVOCABLE_DEPTH))
            .filter(|issuer| issuer.invitation.is_none())
            .flat_map(|issuer| log.list_revocations(&issuer.id));
        let is_excluding = |index: &usize| {
            self.get_removal_grants(state, *index).is_some()
                && OriginTest::new(state, &self.role_changes, |link| {
                    is_link_excluded(state, link, &log.records[*index])
                })
                .holds_for_predecessors(grant, 0)
        };
        indexes.copied().filter(is_excluding).collect()
    }

    /// Returns whether a removal under the grant `remover` ends `target`. It does if it [can revoke](Self::can_revoke)
    /// that, and if its key linked the device of `target`, whatever role either has been given since.
    pub fn can_remove(
        &self,
        state: &RepositoryState,
        remover: &GrantRecord,
        target: &GrantRecord,
    ) -> bool {
        self.can_revoke(state, remover, target)
            || self.is_linked_by(state, target, &remover.key.signing)
    }

    /// Returns whether `grant` descends from a grant of `key` through links and role changes only.
    fn is_linked_by(&self, state: &RepositoryState, grant: &GrantRecord, key: &PeerKey) -> bool {
        let mut test = OriginTest::new(state, &self.role_changes, |link| {
            (state.find_direct_linker(link)).is_some_and(|linker| linker.key.signing == *key)
        });
        test.follows_links = true;
        grant.key.signing != *key && test.holds_for(grant, 0)
    }

    /// Returns what the removal at `record_index` ends, or `None` if it does not count. Its author's grant is decided.
    pub(super) fn compute_extent(
        &self,
        state: &RepositoryState,
        record_index: usize,
    ) -> Option<OverrideExtent> {
        let log = state.get_membership_log();
        let removal = &log.records[record_index];
        let status = self.statuses.get(&removal.grant)?;
        let is_excluded_by = |index: usize| !log.records[index].keeps(state, removal.point);
        if !status.is_issued {
            return None;
        }
        let is_of_linked_device = || {
            (log.get_revoked_grant(removal)).is_some_and(|target| {
                self.is_linked_by(state, target, &log.grants[&removal.grant].key.signing)
            })
        };
        let mut extent = OverrideExtent::Operations;
        for index in (status.iter_cutoff_indexes()).filter(|index| is_excluded_by(*index)) {
            let is_lowering = self.role_changes.replacements.contains_key(&index);
            // A former admin can write a removal at any time, so its cutoff must not exclude a colleague's work.
            extent = extent.min(match self.get_cutoff_scope(index) {
                _ if is_lowering && is_of_linked_device() => OverrideExtent::Operations,
                CutoffScope::Provisional if is_lowering => OverrideExtent::Operations,
                CutoffScope::Provisional | CutoffScope::ExceptRemovals => {
                    OverrideExtent::Delegation
                }
                CutoffScope::Full => return None,
            });
            if is_undone(state, removal) {
                return None;
            }
        }
        Some(extent)
    }

    /// Returns the overrides of `grant`. `get_extent` returns what a removal ends, if it counts.
    pub(super) fn select_overrides(
        &self,
        log: &MembershipLog,
        grant: &GrantRecord,
        candidates: &[Candidate],
        mut get_extent: impl FnMut(usize) -> Option<OverrideExtent>,
    ) -> Vec<Override> {
        let candidates = (candidates.iter()).filter(|candidate| !self.is_link_kept(candidate));
        let mut overrides = Vec::from_iter(candidates.filter_map(|candidate| {
            Some(Override {
                record_index: candidate.record_index,
                extent: get_extent(candidate.record_index)?.min(candidate.max_extent),
            })
        }));
        // Only a removal that names the grant has a cutoff for it.
        let names_grant = |other: &Override| {
            (log.get_revoked_grant(&log.records[other.record_index]))
                .is_some_and(|target| target.id == grant.id)
        };
        if overrides.iter().any(names_grant) {
            overrides.retain(names_grant);
        }
        overrides
    }

    /// Iterates over the overrides of the issuer of `grant` that end `grant` and leave it issued.
    pub(super) fn iter_inherited_overrides(
        &self,
        state: &RepositoryState,
        grant: &GrantRecord,
    ) -> impl Iterator<Item = Override> {
        let records = state.get_membership_records();
        let issuer = grant.issuer.and_then(|id| self.statuses.get(&id));
        let overrides = issuer.into_iter().flat_map(|status| &status.overrides);
        let is_inherited = move |other: &&Override| {
            let removal = &records[other.record_index];
            match other.extent {
                OverrideExtent::Access => is_beyond_earlier_cutoffs(state, grant, removal),
                OverrideExtent::Delegation => {
                    !removal.keeps(state, records[grant.record_index].point)
                }
                OverrideExtent::Unresolved | OverrideExtent::Operations => false,
            }
        };
        overrides.filter(is_inherited).map(|other| Override {
            extent: OverrideExtent::Delegation,
            ..*other
        })
    }

    /// Returns the removals that override `grant`, or would if no revocation applied to it. None of them names it.
    pub fn list_overriding_removals(
        &self,
        state: &RepositoryState,
        grant: &GrantRecord,
    ) -> Vec<usize> {
        let log = state.get_membership_log();
        let indexes = log.iter_removals(&grant.key.signing).filter(|&index| {
            (self.get_removal_grants(state, index)).is_some_and(|(remover, target)| {
                target.id != grant.id
                    && self.compute_extent(state, index).is_some()
                    && (self.compute_max_extent(state, index, [remover, target, grant])).is_some()
            })
        });
        indexes.collect()
    }
}

/// Tests a predicate on the links from which a grant stems. Any member can link any key, so a grant that reissues
/// several passes only if all of them do.
struct OriginTest<'a, P> {
    state: &'a RepositoryState,
    role_changes: &'a RoleChangeIndex,
    predicate: P,
    /// Whether a link also passes if the grant of its linker does.
    follows_links: bool,
    results: HashMap<GrantId, bool>,
}

impl<'a, P: Fn(&GrantRecord) -> bool> OriginTest<'a, P> {
    fn new(state: &'a RepositoryState, role_changes: &'a RoleChangeIndex, predicate: P) -> Self {
        Self {
            state,
            role_changes,
            predicate,
            follows_links: false,
            results: HashMap::new(),
        }
    }

    fn holds_for(&mut self, grant: &GrantRecord, depth: usize) -> bool {
        if let Some(result) = self.results.get(&grant.id) {
            return *result;
        }
        let result = depth < MAX_LINK_DEPTH
            && ((self.state.find_direct_linker(grant)).is_some_and(|linker| {
                (self.predicate)(grant) || (self.follows_links && self.holds_for(linker, depth + 1))
            }) || self.holds_for_predecessors(grant, depth));
        self.results.insert(grant.id, result);
        result
    }

    fn holds_for_predecessors(&mut self, grant: &GrantRecord, depth: usize) -> bool {
        let (state, ids) = (self.state, self.role_changes.list_predecessors(&grant.id));
        !ids.is_empty()
            && (ids.iter().filter_map(|id| state.get_grant(id)))
                .all(|predecessor| self.holds_for(predecessor, depth + 1))
    }
}

/// Returns whether `link` descends from the grant that `removal` names, and that removal, or a later revocation in its
/// log such as that of an open device link, excludes it.
fn is_link_excluded(
    state: &RepositoryState,
    link: &GrantRecord,
    removal: &MembershipRecord,
) -> bool {
    let log = state.get_membership_log();
    let target = log.get_revoked_grant(removal).map(|grant| grant.id);
    let mut is_excluded = false;
    for grant in [link]
        .into_iter()
        .chain(state.iter_issuers(link))
        .take(MAX_REVOCABLE_DEPTH)
    {
        let Some(issuer) = grant.issuer else {
            break;
        };
        let point = log.records[grant.record_index].point;
        let is_invitation = log.grants[&issuer].invitation.is_some();
        is_excluded |= log.list_revocations(&issuer).iter().any(|&index| {
            let revocation = &log.records[index];
            (revocation.point == removal.point
                || (is_invitation && state.is_log_ancestor(removal.point, revocation.point)))
                && !revocation.keeps(state, point)
        });
        if Some(issuer) == target {
            return is_excluded;
        }
    }
    false
}

/// Returns whether `link` descends from `linker` through a grant that `candidate` ends, which is a candidate of `linker`.
/// It is false if the remover has named `linker`, since [`is_link_excluded`] then applies that cutoff.
fn is_link_overridden(
    state: &RepositoryState,
    link: &GrantRecord,
    linker: &GrantRecord,
    candidate: &Candidate,
) -> bool {
    let log = state.get_membership_log();
    let removal = &*log.records[candidate.record_index];
    let is_named = log.list_revocations(&linker.id).iter().any(|&index| {
        let other = &log.records[index];
        other.is_removal()
            && (state.is_log_ancestor(removal.point, other.point)
                || state.is_log_ancestor(other.point, removal.point))
    });
    let grants = [link].into_iter().chain(state.iter_issuers(link));
    let chain = Vec::from_iter(grants.take(MAX_REVOCABLE_DEPTH));
    let position = chain
        .iter()
        .position(|grant| grant.issuer == Some(linker.id));
    let Some(index) = position.filter(|_| !is_named) else {
        return false;
    };
    match candidate.max_extent {
        OverrideExtent::Unresolved => false,
        // A lowering also revokes the open device links, which excludes their redemptions.
        OverrideExtent::Access => {
            is_beyond_earlier_cutoffs(state, chain[index], removal)
                || (chain[index].invitation.is_some()
                    && (chain[..index].last()).is_some_and(|redemption| {
                        is_beyond_earlier_cutoffs(state, redemption, removal)
                    }))
        }
        OverrideExtent::Delegation | OverrideExtent::Operations => {
            !removal.keeps(state, log.records[chain[index].record_index].point)
        }
    }
}

/// Returns whether the author of `removal` went on to grant the key at least its role again, directly or by an invitation,
/// and has not revoked that. A cutoff that excludes both then leaves the former grant.
fn is_undone(state: &RepositoryState, removal: &MembershipRecord) -> bool {
    let log = state.get_membership_log();
    let is_later = |index: usize| state.is_log_ancestor(removal.point, log.records[index].point);
    log.get_revoked_grant(removal).is_some_and(|target| {
        log.iter_grants(&target.key.signing).any(|grant| {
            let invitation =
                (state.iter_issuers(grant).next()).filter(|issuer| issuer.invitation.is_some());
            grant.role >= target.role
                && grant.invitation.is_none()
                && is_later(invitation.unwrap_or(grant).record_index)
                && !(log.list_revocations(&grant.id).iter()).any(|index| is_later(*index))
        })
    })
}

/// Returns whether the author of `removal` took the issuer of `grant` for revoked, with a cutoff that excludes `grant`.
/// That cutoff then belongs to the removal, even if its revocation does not apply.
fn is_beyond_earlier_cutoffs(
    state: &RepositoryState,
    grant: &GrantRecord,
    removal: &MembershipRecord,
) -> bool {
    let log = state.get_membership_log();
    let Some(issuer) = grant.issuer.and_then(|id| log.grants.get(&id)) else {
        return false;
    };
    let (own, others): (Vec<_>, Vec<_>) = iter_earlier_revocations(state, issuer, removal)
        .partition(|revocation| state.is_log_ancestor(revocation.point, removal.point));
    // Which of the others the remover knew is unknown, so the widest decides.
    let revocations = if own.is_empty() { others } else { own };
    let point = log.records[grant.record_index].point;
    !revocations.is_empty()
        && log.iter_later_epochs(state, removal).next().is_some()
        && !(revocations.iter()).any(|revocation| revocation.keeps(state, point))
}

/// Returns whether a revocation of `grant` by one of its issuers or a senior admin may precede `removal`.
pub(super) fn has_earlier_revocation(
    state: &RepositoryState,
    grant: &GrantRecord,
    removal: &MembershipRecord,
) -> bool {
    (iter_earlier_revocations(state, grant, removal).next()).is_some()
}

fn iter_earlier_revocations<'a>(
    state: &'a RepositoryState,
    grant: &GrantRecord,
    removal: &MembershipRecord,
) -> impl Iterator<Item = &'a MembershipRecord> {
    let log = state.get_membership_log();
    let issuers = std::cell::LazyCell::new(|| {
        let issuers = state.iter_issuers(grant).take(MAX_REVOCABLE_DEPTH);
        HashSet::<GrantId>::from_iter(issuers.map(|issuer| issuer.id))
    });
    let revocations = (log.list_revocations(&grant.id).iter()).map(|&index| &*log.records[index]);
    revocations.filter(move |revocation| {
        let revoker = &log.grants[&revocation.grant];
        revocation.depth < removal.depth
            && (issuers.contains(&revoker.id)
                || (revoker.role == Role::Admin
                    && Rank::new(None, revoker) < Rank::new(None, grant)))
    })
}
