//! Roles and revocations, as a function of the set of admitted operations.
//!
//! Grants are ranked: the organization and recovery keys, the creator, then by role, then by lower
//! (depth, id). An issuer
//! always outranks its grantee, and a revocation acts only on a lower rank, so one pass in rank order
//! decides the revocations and mutual removal cannot lock a repository. Only a [removal](removal) can end a grant of a
//! higher rank, which takes a further pass.

mod causality;
mod cutoff_scope;
mod incremental;
mod log;
mod removal;
mod role_changes;

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    sync::Arc,
};

use self::cutoff_scope::{ScopeStatements, map_scope_statements};
pub(crate) use self::log::{MembershipLog, list_issued_grants};
pub use self::{
    cutoff_scope::{CUTOFF_SCOPE, CutoffScope},
    removal::{Override, OverrideExtent, REMOVAL_MARKER},
    role_changes::{ROLE_CHANGE, RoleChangeIndex},
};
use crate::{
    Body, CourierConsent, DeviceKey, ExtensionKind, GrantId, InvitationTerms, Locator, OperationId,
    PeerKey, Point, RepositoryState, Role, layered_map::LayeredMap, succession::Authorities,
};

/// A non-admin may revoke the grants that descend from its own through at most this many.
const MAX_REVOCABLE_DEPTH: usize = 32;

/// An admitted operation whose body is not `Changes`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MembershipRecord {
    /// Names the operation to other replicas.
    pub locator: Locator,
    /// Finds the operation in this replica.
    pub point: Point,
    /// The position of its segment.
    pub position: u64,
    /// Its Lamport depth.
    pub depth: u64,
    /// The grant of the log that it is in.
    pub grant: GrantId,
    /// For a revocation, the points of its cutoff.
    pub cutoff: Vec<Point>,
    /// Its body, without the seals. Those stay in the segment.
    pub body: Body,
}

impl MembershipRecord {
    /// Returns whether it is a revocation with the [`REMOVAL_MARKER`].
    pub fn is_removal(&self) -> bool {
        matches!(&self.body, Body::Revoke(revoke)
            if !revoke.replaces.is_empty() && revoke.replaces.iter().all(|id| *id == REMOVAL_MARKER))
    }

    /// Returns whether the operation at `point` is within its cutoff.
    pub fn keeps(&self, state: &RepositoryState, point: Point) -> bool {
        (self.cutoff.iter()).any(|tip| state.is_log_ancestor(point, *tip))
    }

    /// Returns the data of its body, if that is an extension of `kind`.
    fn get_data(&self, kind: ExtensionKind) -> Option<&[u8]> {
        match &self.body {
            Body::Extension(body) if body.kind == kind => Some(&body.data),
            _ => None,
        }
    }
}

/// An admitted grant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GrantRecord {
    /// The grant's id.
    pub id: GrantId,
    /// The grantee.
    pub key: DeviceKey,
    /// What it permits.
    pub role: Role,
    /// The grant under which it was issued. `None` for those of the genesis operation and of organization keys.
    pub issuer: Option<GrantId>,
    /// Present if it is an invitation.
    pub invitation: Option<InvitationTerms>,
    /// The Lamport depth of the issuing operation.
    pub depth: u64,
    /// The index of the issuing operation in [`RepositoryState::get_membership_records`].
    pub record_index: usize,
}

/// The order of grants. The least value is the highest rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(usize, Reverse<Role>, u64, GrantId);

impl Rank {
    /// `leader_index` is the index of `grant` among those of the organization keys, the recovery key and the creator.
    fn new(leader_index: Option<usize>, grant: &GrantRecord) -> Self {
        let index = leader_index.unwrap_or(usize::MAX);
        Self(index, Reverse(grant.role), grant.depth, grant.id)
    }
}

/// A key's relation to a repository.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberState {
    /// It has an active grant. This is the highest-ranked one.
    Member { grant: GrantId, role: Role },
    /// It has grants, but each is revoked or overridden, was issued behind a cutoff, is a used invitation, or descends
    /// from a redemption that this replica admitted after another one.
    Revoked,
    /// No admitted grant names it, or it is a courier that [`Membership::has_only_excluded_grants`].
    Unknown,
}

/// What the revocations decide about one grant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GrantStatus {
    /// The grant's rank.
    pub rank: Rank,
    /// Whether the operation that issued it is effective.
    pub is_issued: bool,
    /// The revocations whose cutoffs apply, as indexes in [`RepositoryState::get_membership_records`].
    pub revocations: Vec<usize>,
    /// The removals that end it although they are not among `revocations`.
    pub overrides: Vec<Override>,
}

impl GrantStatus {
    /// Returns the status of a grant that is not decided yet.
    fn new(rank: Rank) -> Self {
        Self {
            rank,
            is_issued: false,
            revocations: Vec::new(),
            overrides: Vec::new(),
        }
    }

    /// Returns whether the grant gives access. Every operation under it is then effective, including future ones.
    pub fn is_active(&self) -> bool {
        self.is_issued && self.revocations.is_empty() && self.overrides.is_empty()
    }

    /// Returns whether only `overrides` end the grant, so that it is active on release 0.4.0.
    pub fn is_overridden(&self) -> bool {
        self.is_issued && self.revocations.is_empty() && !self.overrides.is_empty()
    }

    /// Iterates over the revocations and removals whose cutoffs exclude operations under the grant.
    pub fn iter_cutoff_indexes(&self) -> impl Iterator<Item = usize> {
        let overrides =
            (self.overrides.iter()).filter(|other| other.extent == OverrideExtent::Operations);
        (self.revocations.iter().copied()).chain(overrides.map(|other| other.record_index))
    }
}

/// The decision about every grant of a [`RepositoryState`].
#[derive(Clone, Debug, Default)]
pub struct Membership {
    ranking: Vec<GrantId>,
    statuses: LayeredMap<GrantId, GrantStatus>,
    member_states: LayeredMap<PeerKey, MemberState>,
    /// The expiry time of each open invitation.
    expiry_times_s: LayeredMap<PeerKey, u64>,
    contested_keys: HashSet<PeerKey>,
    void_grants: HashSet<GrantId>,
    void_keys: HashSet<PeerKey>,
    /// The keys that a courier's consent names.
    courier_keys: HashSet<PeerKey>,
    decided_count: usize,
    role_changes: Arc<RoleChangeIndex>,
    /// By the index of a revocation that applies, its scope unless that is [`CutoffScope::Full`].
    cutoff_scopes: HashMap<usize, CutoffScope>,
}

/// How a grant relates to invitations that several devices redeemed, from the most trusted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Contest {
    #[default]
    None,
    /// It descends from a redemption that a grant has confirmed, and each rival has ended.
    Won,
    /// It descends from the redemption that this replica admitted first.
    FirstRedemption,
    LaterRedemption,
}

impl Membership {
    /// Returns the relation of `key` to the repository.
    pub fn get_member_state(&self, key: &PeerKey) -> MemberState {
        self.member_states
            .get(key)
            .copied()
            .unwrap_or(MemberState::Unknown)
    }

    /// As [`Membership::get_member_state`], but an invitation that has expired at the Unix time `now_s` is revoked.
    pub fn get_member_state_at(&self, key: &PeerKey, now_s: u64) -> MemberState {
        match self.expiry_times_s.get(key) {
            Some(&expiry_s) if expiry_s <= now_s => MemberState::Revoked,
            _ => self.get_member_state(key),
        }
    }

    /// Returns whether `key` is a member only through an open invitation.
    pub fn is_invitation(&self, key: &PeerKey) -> bool {
        self.expiry_times_s.contains_key(key)
    }

    /// Returns the number of open invitations that have expired at the Unix time `now_s`.
    pub fn count_expired_invitations(&self, now_s: u64) -> usize {
        self.expiry_times_s
            .values()
            .filter(|expiry_s| **expiry_s <= now_s)
            .count()
    }

    /// Returns whether each active grant of `key` descends from an invitation that several devices redeemed.
    pub fn is_contested(&self, key: &PeerKey) -> bool {
        self.contested_keys.contains(key)
    }

    /// Returns whether this replica admitted `grant` after a revocation that excludes it, so that it never had effect here.
    ///
    /// It is false if a revocation acts on `grant`, if a membership operation is under it, or if it redeems an
    /// invitation that once had effect.
    pub fn is_void(&self, grant: &GrantId) -> bool {
        self.void_grants.contains(grant)
    }

    /// Returns whether `key` has grants, and each [is void](Self::is_void). Nobody removed such a key: a removed device
    /// can name any key in a grant.
    pub fn has_only_void_grants(&self, key: &PeerKey) -> bool {
        self.void_keys.contains(key)
    }

    /// Returns whether each grant of `key`, if it has any, was issued beyond a cutoff and has no revocation.
    /// Such a key can be a courier, since any member can name any key in a grant.
    pub fn has_only_excluded_grants(&self, state: &RepositoryState, key: &PeerKey) -> bool {
        state.iter_key_grants(key).all(|grant| {
            let status = &self.statuses[&grant.id];
            !status.is_issued && status.revocations.is_empty()
        })
    }

    /// Returns a sum that grows with the number of overrides and with their extents.
    pub(crate) fn count_overrides(&self) -> usize {
        let overrides = self.statuses.values().flat_map(|status| &status.overrides);
        overrides.map(|other| 1 + other.extent as usize).sum()
    }

    /// Returns the role changes.
    pub fn get_role_changes(&self) -> &RoleChangeIndex {
        &self.role_changes
    }

    /// Returns the scope of the revocation at `record_index`, which applies.
    pub fn get_cutoff_scope(&self, record_index: usize) -> CutoffScope {
        (self.cutoff_scopes.get(&record_index).copied()).unwrap_or(CutoffScope::Full)
    }

    /// Iterates over the revocations that apply and whose scope is not [`CutoffScope::Full`], in no order.
    pub fn iter_partial_cutoffs(&self) -> impl Iterator<Item = (usize, CutoffScope)> {
        (self.cutoff_scopes.iter()).map(|(index, scope)| (*index, *scope))
    }

    /// Returns whether `key` has an active grant.
    pub fn is_member(&self, key: &PeerKey) -> bool {
        matches!(self.get_member_state(key), MemberState::Member { .. })
    }

    /// Returns every admitted grant, highest rank first.
    pub fn get_ranking(&self) -> &[GrantId] {
        &self.ranking
    }

    /// Returns the decision about an admitted grant.
    pub fn get_status(&self, grant: &GrantId) -> Option<&GrantStatus> {
        self.statuses.get(grant)
    }

    /// Returns whether an effective revocation under the grant `revoker` acts on `target`.
    pub fn can_revoke(
        &self,
        state: &RepositoryState,
        revoker: &GrantRecord,
        target: &GrantRecord,
    ) -> bool {
        let get_rank = |grant: &GrantRecord| {
            (self.statuses.get(&grant.id)).map_or(Rank::new(None, grant), |status| status.rank)
        };
        get_rank(revoker) < get_rank(target)
            && (revoker.role == Role::Admin
                || state
                    .iter_issuers(target)
                    .take(MAX_REVOCABLE_DEPTH)
                    .any(|issuer| issuer.id == revoker.id))
    }

    pub(crate) fn is_effective(&self, state: &RepositoryState, point: Point) -> bool {
        self.statuses
            .get(&state.get_branch(point.branch).grant)
            .is_some_and(|status| {
                status.is_issued
                    && (status.iter_cutoff_indexes())
                        .all(|index| state.get_membership_records()[index].keeps(state, point))
            })
    }

    fn decide(state: &RepositoryState, log: &MembershipLog) -> Self {
        let authorities = Authorities::new(&state.get_repository(), &log.records);
        let leaders = (authorities.grants.iter().copied())
            .chain([GrantId::for_creator(&state.get_repository())]);
        let mut leader_indexes = HashMap::<GrantId, usize>::new();
        for (index, id) in leaders.enumerate() {
            leader_indexes.entry(id).or_insert(index);
        }
        let find_leader_index = |grant: &GrantRecord| {
            leader_indexes
                .get(&grant.id)
                .filter(|_| grant.issuer.is_none())
        };
        let get_rank = |grant: &GrantRecord| Rank::new(find_leader_index(grant).copied(), grant);
        let mut grants: Vec<_> = log.grants.values().collect();
        grants.sort_by_cached_key(|grant| get_rank(grant));
        let create_statuses = || {
            let statuses = grants
                .iter()
                .map(|grant| (grant.id, GrantStatus::new(get_rank(grant))));
            statuses.collect()
        };
        let mut membership = Self {
            ranking: grants.iter().map(|grant| grant.id).collect(),
            statuses: create_statuses(),
            decided_count: log.records.len(),
            role_changes: Arc::new(RoleChangeIndex::new(state, log)),
            ..Self::default()
        };
        let (candidates, statements) = (
            membership.map_candidates(state, log),
            map_scope_statements(log),
        );
        // By removal, what it ends of the grants that outrank its author, as the previous passes have found.
        let mut junior_extents = HashMap::<usize, Option<OverrideExtent>>::new();
        loop {
            // Only grants of a higher rank are issued when a grant is decided.
            for grant in &grants {
                let rank = get_rank(grant);
                let is_issued = match (find_leader_index(grant), authorities.adoption) {
                    (Some(index), Some((first, point)))
                        if (first..authorities.grants.len()).contains(index) =>
                    {
                        membership.is_effective(state, point)
                    }
                    (Some(_), _) => true,
                    (None, _) => {
                        grant.issuer.is_some()
                            && membership.is_effective(state, log.records[grant.record_index].point)
                    }
                };
                let revocations = membership.select_revocations(state, grant);
                let mut overrides = Vec::new();
                // A removal or a wider cutoff among `revocations` has decided about the grants under this one.
                let is_plain = |index: &usize| matches!(&log.records[*index].body, Body::Revoke(revoke) if revoke.replaces.is_empty());
                if let Some(candidates) = candidates
                    .get(&grant.id)
                    .filter(|_| revocations.iter().all(is_plain))
                {
                    overrides =
                        membership.select_overrides(
                            log,
                            grant,
                            candidates,
                            |index| match membership.statuses[&log.records[index].grant].rank < rank
                            {
                                true => membership.compute_extent(state, index),
                                false => *junior_extents.entry(index).or_default(),
                            },
                        );
                }
                // The cutoff of a revocation, such as that of a concurrent lowering, decides only about the work.
                for other in overrides.iter_mut().filter(|_| !revocations.is_empty()) {
                    other.extent = other.extent.min(OverrideExtent::Delegation);
                }
                for index in (revocations.iter().copied())
                    .chain(overrides.iter().map(|other| other.record_index))
                {
                    membership.decide_cutoff_scope(state, &statements, index, grant);
                }
                overrides.extend(membership.iter_inherited_overrides(state, grant));
                let status = GrantStatus {
                    rank,
                    is_issued,
                    revocations,
                    overrides,
                };
                membership.statuses.insert(grant.id, status);
            }
            // An extent never falls again, so the senior of two admins that remove each other wins.
            let mut has_changed = false;
            for (index, extent) in &mut junior_extents {
                let actual = membership.compute_extent(state, *index);
                has_changed |= actual > *extent;
                *extent = actual.max(*extent);
            }
            if !has_changed {
                break;
            }
            (membership.statuses, membership.cutoff_scopes) = (create_statuses(), HashMap::new());
        }
        membership.find_void_grants(state, log, &grants);
        membership.decide_member_states(state, log, grants);
        for record in &log.records {
            let consent = CourierConsent::from_body(&record.body);
            membership
                .courier_keys
                .extend(consent.map(|consent| consent.key));
            if let Some(consent) = consent
                && membership.has_only_excluded_grants(state, &consent.key)
                && membership.is_effective(state, record.point)
            {
                membership.member_states.remove(&consent.key);
            }
        }
        membership
    }

    /// Records the strictest scope that is stated for the revocation of `target` at `record_index`, if its author has stated one.
    fn decide_cutoff_scope(
        &mut self,
        state: &RepositoryState,
        statements: &ScopeStatements,
        record_index: usize,
        target: &GrantRecord,
    ) {
        let revocation = &state.get_membership_records()[record_index];
        if !matches!(&revocation.body, Body::Revoke(revoke) if revoke.grant == target.id) {
            return;
        }
        // A removal that counts beyond a cutoff has its statement there too.
        let is_counted = |record: &MembershipRecord| {
            self.is_effective(state, record.point)
                || (record.grant == revocation.grant && !self.is_effective(state, revocation.point))
        };
        let valid =
            (statements.get(&revocation.locator.id).into_iter().flatten()).filter(|(_, record)| {
                is_counted(record)
                    && (state.get_grant(&record.grant))
                        .is_some_and(|author| self.can_revoke(state, author, target))
            });
        if (valid.clone()).any(|(_, record)| record.grant == revocation.grant)
            && let Some(scope) = valid.map(|(scope, _)| *scope).max()
            && scope != CutoffScope::Full
        {
            self.cutoff_scopes.insert(record_index, scope);
        }
    }

    /// Sets `void_grants` and `void_keys` from the statuses of `grants`, which are in rank order.
    fn find_void_grants(
        &mut self,
        state: &RepositoryState,
        log: &MembershipLog,
        grants: &[&GrantRecord],
    ) {
        // For each excluded grant, the index of the first revocation that excludes it or one of its issuers.
        let mut exclusion_indexes = HashMap::<GrantId, usize>::new();
        let mut void_grants = HashSet::new();
        for grant in grants {
            let status = &self.statuses[&grant.id];
            if !status.is_issued
                && let Some(issuer) = grant.issuer.and_then(|id| log.grants.get(&id))
                && let Some(issuer_status) = self.statuses.get(&issuer.id)
            {
                let point = log.records[grant.record_index].point;
                let indexes = (issuer_status.iter_cutoff_indexes())
                    .filter(|index| !log.records[*index].keeps(state, point));
                let Some(index) = (indexes.chain(exclusion_indexes.get(&issuer.id).copied())).min()
                else {
                    continue;
                };
                exclusion_indexes.insert(grant.id, index);
                if index < grant.record_index
                    && status.revocations.is_empty()
                    && (issuer.invitation.is_none() || void_grants.contains(&issuer.id))
                {
                    void_grants.insert(grant.id);
                }
            }
        }
        if void_grants.is_empty() {
            return;
        }
        for record in &log.records {
            void_grants.remove(&record.grant);
        }
        let (void, others): (Vec<&GrantRecord>, Vec<_>) =
            (grants.iter()).partition(|grant| void_grants.contains(&grant.id));
        self.void_keys = void.iter().map(|grant| grant.key.signing).collect();
        for grant in others {
            self.void_keys.remove(&grant.key.signing);
        }
        self.void_grants = void_grants;
    }

    /// Derives each key's `MemberState` from the statuses of `grants`, which are in rank order.
    fn decide_member_states(
        &mut self,
        state: &RepositoryState,
        log: &MembershipLog,
        mut grants: Vec<&GrantRecord>,
    ) {
        // For each used invitation: its first redemption, and whether another names a different key.
        let mut redemptions = HashMap::<GrantId, (&GrantRecord, bool)>::new();
        for &grant in &grants {
            self.member_states
                .insert(grant.key.signing, MemberState::Revoked);
            if let Some(issuer) = grant.issuer.and_then(|id| log.grants.get(&id))
                && issuer.invitation.is_some()
                && self.statuses[&grant.id].is_issued
            {
                let (first, is_contested) = redemptions.entry(issuer.id).or_insert((grant, false));
                *is_contested |= first.key != grant.key;
                if grant.record_index < first.record_index {
                    *first = grant;
                }
            }
        }
        let winners = self.map_contest_winners(state, log, &grants);
        let mut contests = HashMap::<GrantId, Contest>::new();
        for (grant, issuer) in grants
            .iter()
            .filter_map(|grant| Some((grant, grant.issuer?)))
        {
            let own = match (redemptions.get(&issuer), winners.get(&issuer)) {
                (Some((_, true)), Some(winner)) if *winner == grant.key => Some(Contest::Won),
                (Some((first, true)), None) if first.key == grant.key => {
                    Some(Contest::FirstRedemption)
                }
                (Some((_, true)), _) => Some(Contest::LaterRedemption),
                _ => None,
            };
            let contest = own.max(contests.get(&issuer).copied());
            contests.extend(contest.map(|contest| (grant.id, contest)));
        }
        let get_contest =
            |grant: &GrantRecord| contests.get(&grant.id).copied().unwrap_or_default();
        grants.retain(|grant| {
            self.statuses[&grant.id].is_active() && !redemptions.contains_key(&grant.id)
        });
        // Anyone can name a member's key in an invitation or a redemption, so its other grants come first.
        grants.sort_by_key(|grant| (get_contest(grant), grant.invitation.is_some()));
        for grant in grants {
            let (key, contest) = (grant.key.signing, get_contest(grant));
            if self.is_member(&key) {
                continue;
            }
            self.contested_keys
                .extend((contest > Contest::Won).then_some(key));
            if contest != Contest::LaterRedemption {
                self.insert_member(grant);
            }
        }
    }

    /// Makes the key of `grant` a member through it.
    fn insert_member(&mut self, grant: &GrantRecord) {
        let state = MemberState::Member {
            grant: grant.id,
            role: grant.role,
        };
        self.member_states.insert(grant.key.signing, state);
        if let Some(terms) = grant.invitation {
            self.expiry_times_s
                .insert(grant.key.signing, terms.expiry_s);
        }
    }

    /// Returns, by invitation, the key of the redemption that a grant has confirmed, if no other key's is active.
    fn map_contest_winners(
        &self,
        state: &RepositoryState,
        log: &MembershipLog,
        grants: &[&GrantRecord],
    ) -> HashMap<GrantId, DeviceKey> {
        let mut winners = HashMap::<GrantId, Option<DeviceKey>>::new();
        for [confirmation, redemption] in &self.role_changes.confirmations {
            let (author, redemption) = (log.grants[confirmation].issuer, &log.grants[redemption]);
            if let Some((author, invitation)) = author.zip(redemption.issuer)
                && self.statuses[confirmation].is_issued
                && self.can_revoke(state, &log.grants[&author], &log.grants[&invitation])
            {
                let winner = winners.entry(invitation).or_insert(Some(redemption.key));
                winner.take_if(|key| *key != redemption.key);
            }
        }
        for grant in grants {
            if let Some(winner) = grant.issuer.and_then(|issuer| winners.get_mut(&issuer)) {
                winner.take_if(|key| *key != grant.key && self.statuses[&grant.id].is_active());
            }
        }
        (winners.into_iter())
            .filter_map(|(invitation, winner)| Some((invitation, winner?)))
            .collect()
    }

    /// Returns the revocations of `target` that are effective, act on it and are not replaced.
    fn select_revocations(&self, state: &RepositoryState, target: &GrantRecord) -> Vec<usize> {
        let records = state.get_membership_records();
        let mut candidates = state
            .get_membership_log()
            .list_revocations(&target.id)
            .to_vec();
        candidates.retain(|&index| {
            self.is_effective(state, records[index].point)
                && state
                    .get_grant(&records[index].grant)
                    .is_some_and(|revoker| self.can_revoke(state, revoker, target))
        });
        if candidates.len() < 2 {
            return candidates;
        }
        let get_rank = |index: usize| self.statuses[&records[index].grant].rank;
        let mut replacer_ranks: HashMap<OperationId, Rank> = HashMap::new();
        for &index in &candidates {
            let Body::Revoke(revoke) = &records[index].body else {
                continue;
            };
            for replaced in &revoke.replaces {
                let rank = replacer_ranks.entry(*replaced).or_insert(get_rank(index));
                *rank = get_rank(index).min(*rank);
            }
        }
        let is_replaced = |index: usize| {
            replacer_ranks
                .get(&records[index].locator.id)
                .is_some_and(|rank| *rank <= get_rank(index))
        };
        candidates.retain(|&index| !is_replaced(index));
        candidates
    }
}

impl RepositoryState {
    /// Returns whether `key` has signed a log or the binding of a granted key, which a relay never does.
    /// A grant alone proves nothing, since any member can name any key in an unbound one.
    pub fn is_proven_device(&self, key: &PeerKey) -> bool {
        self.get_membership().get_member_state(key) != MemberState::Unknown
            && ((self.iter_branches())
                .any(|(index, _)| self.get_branch_author(index) == Some(*key))
                || self.iter_key_grants(key).any(|grant| grant.key.is_bound()))
    }

    /// Iterates over the grants of `key`, in admission order.
    pub fn iter_key_grants(&self, key: &PeerKey) -> impl Iterator<Item = &GrantRecord> + use<'_> {
        self.get_membership_log().iter_grants(key)
    }

    /// Iterates over the grant under which `grant` was issued, then over that grant's issuer, and so on.
    pub fn iter_issuers(
        &self,
        grant: &GrantRecord,
    ) -> impl Iterator<Item = &GrantRecord> + use<'_> {
        let get_issuer = |grant: &GrantRecord| self.get_grant(&grant.issuer?);
        std::iter::successors(get_issuer(grant), move |grant| get_issuer(grant))
    }
}
