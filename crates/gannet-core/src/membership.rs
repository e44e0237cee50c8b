//! Roles and revocations, as a function of the set of admitted operations.
//!
//! Grants are ranked: the organization and recovery keys, the creator, then by role, then by lower
//! (depth, id). An issuer
//! always outranks its grantee, and a revocation acts only on a lower rank, so one pass in rank order
//! decides everything and mutual removal cannot lock a repository.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    sync::OnceLock,
};

use crate::{
    Body, CourierConsent, DeviceKey, GrantId, InvitationTerms, Locator, OperationId,
    OrganizationKey, PeerKey, Point, RepositoryId, RepositoryState, Revoke, Role,
    succession::Authorities,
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

/// A key's relation to a repository.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberState {
    /// It has an active grant. This is the highest-ranked one.
    Member { grant: GrantId, role: Role },
    /// It has grants, but each is revoked, was issued behind a cutoff, is a used invitation, or descends
    /// from a redemption that this replica admitted after another one.
    Revoked,
    /// No admitted grant names it, or it is a courier that [`Membership::has_only_void_grants`].
    Unknown,
}

/// What the revocations decide about one grant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GrantStatus {
    /// The grant's index in rank order. 0 is the highest rank.
    pub rank: usize,
    /// Whether the operation that issued it is effective.
    pub is_issued: bool,
    /// The revocations whose cutoffs apply, as indexes in [`RepositoryState::get_membership_records`].
    pub revocations: Vec<usize>,
}

impl GrantStatus {
    /// Returns whether every operation under the grant is effective, including future ones.
    pub fn is_active(&self) -> bool {
        self.is_issued && self.revocations.is_empty()
    }
}

/// The decision about every grant of a [`RepositoryState`].
#[derive(Clone, Debug, Default)]
pub struct Membership {
    ranking: Vec<GrantId>,
    statuses: HashMap<GrantId, GrantStatus>,
    member_states: HashMap<PeerKey, MemberState>,
    /// The expiry time of each open invitation.
    expiry_times_s: HashMap<PeerKey, u64>,
    contested_keys: HashSet<PeerKey>,
    void_grants: HashSet<GrantId>,
    void_keys: HashSet<PeerKey>,
}

/// How a grant relates to invitations that several devices redeemed, from the most trusted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Contest {
    #[default]
    None,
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
            self.statuses
                .get(&grant.id)
                .map_or(usize::MAX, |status| status.rank)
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
                    && status.revocations.iter().all(|&index| {
                        state.get_membership_records()[index]
                            .cutoff
                            .iter()
                            .any(|tip| state.is_log_ancestor(point, *tip))
                    })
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
        let mut grants: Vec<_> = log.grants.values().collect();
        grants.sort_unstable_by_key(|grant| {
            (
                leader_indexes.get(&grant.id).copied().unwrap_or(usize::MAX),
                Reverse(grant.role),
                grant.depth,
                grant.id,
            )
        });
        let mut revocations: HashMap<GrantId, Vec<(usize, &Revoke)>> = HashMap::new();
        for (index, record) in log.records.iter().enumerate() {
            if let Body::Revoke(revoke) = &record.body {
                revocations
                    .entry(revoke.grant)
                    .or_default()
                    .push((index, revoke));
            }
        }
        // Only grants of a higher rank have a status when a grant is decided.
        let mut membership = Self::default();
        for (rank, grant) in grants.iter().enumerate() {
            let status = GrantStatus {
                rank,
                is_issued: match (leader_indexes.get(&grant.id), authorities.adoption) {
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
                },
                revocations: membership.select_revocations(
                    state,
                    grant,
                    revocations.remove(&grant.id).unwrap_or_default(),
                ),
            };
            membership.ranking.push(grant.id);
            membership.statuses.insert(grant.id, status);
        }
        membership.find_void_grants(state, log, &grants);
        membership.decide_member_states(log, grants);
        for record in &log.records {
            if let Some(consent) = CourierConsent::from_body(&record.body)
                && membership.has_only_void_grants(&consent.key)
                && membership.is_effective(state, record.point)
            {
                membership.member_states.remove(&consent.key);
            }
        }
        membership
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
                let is_excluding = |index: &usize| {
                    !(log.records[*index].cutoff.iter())
                        .any(|tip| state.is_log_ancestor(point, *tip))
                };
                let indexes = (issuer_status.revocations.iter().copied()).filter(is_excluding);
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
    fn decide_member_states(&mut self, log: &MembershipLog, mut grants: Vec<&GrantRecord>) {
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
        let mut contests = HashMap::<GrantId, Contest>::new();
        for (grant, issuer) in grants
            .iter()
            .filter_map(|grant| Some((grant, grant.issuer?)))
        {
            let own = match redemptions.get(&issuer) {
                Some((first, true)) if first.key == grant.key => Some(Contest::FirstRedemption),
                Some((_, true)) => Some(Contest::LaterRedemption),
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
                .extend((contest != Contest::None).then_some(key));
            if contest != Contest::LaterRedemption {
                self.member_states.insert(
                    key,
                    MemberState::Member {
                        grant: grant.id,
                        role: grant.role,
                    },
                );
                self.expiry_times_s
                    .extend(grant.invitation.map(|terms| (key, terms.expiry_s)));
            }
        }
    }

    /// Returns the `candidates` that are effective, act on `target` and are not replaced.
    fn select_revocations(
        &self,
        state: &RepositoryState,
        target: &GrantRecord,
        mut candidates: Vec<(usize, &Revoke)>,
    ) -> Vec<usize> {
        let records = state.get_membership_records();
        candidates.retain(|&(index, _)| {
            self.is_effective(state, records[index].point)
                && state
                    .get_grant(&records[index].grant)
                    .is_some_and(|revoker| self.can_revoke(state, revoker, target))
        });
        let get_rank = |index: usize| self.statuses[&records[index].grant].rank;
        let mut replacer_ranks: HashMap<OperationId, usize> = HashMap::new();
        for &(index, revoke) in &candidates {
            for replaced in &revoke.replaces {
                let rank = replacer_ranks.entry(*replaced).or_insert(usize::MAX);
                *rank = get_rank(index).min(*rank);
            }
        }
        let is_replaced = |index: usize| {
            replacer_ranks
                .get(&records[index].locator.id)
                .is_some_and(|rank| *rank <= get_rank(index))
        };
        candidates
            .into_iter()
            .map(|(index, _)| index)
            .filter(|&index| !is_replaced(index))
            .collect()
    }
}

impl RepositoryState {
    /// Returns whether `key` has signed a log or the binding of a granted key, which a relay never does.
    /// A grant alone proves nothing, since any member can name any key in an unbound one.
    pub fn is_proven_device(&self, key: &PeerKey) -> bool {
        let grants = self.get_membership().ranking.iter();
        self.get_membership().get_member_state(key) != MemberState::Unknown
            && ((self.iter_branches())
                .any(|(index, _)| self.get_branch_author(index) == Some(*key))
                || (grants.filter_map(|id| self.get_grant(id)))
                    .any(|grant| grant.key.signing == *key && grant.key.is_bound()))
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

/// The membership operations of a state, shared between its snapshots.
#[derive(Clone, Debug, Default)]
pub(crate) struct MembershipLog {
    pub(crate) records: Vec<MembershipRecord>,
    pub(crate) grants: HashMap<GrantId, GrantRecord>,
    membership: OnceLock<Membership>,
}

impl MembershipLog {
    pub(crate) fn push(&mut self, record: MembershipRecord) {
        let (issuer, invitation) = match &record.body {
            Body::Grant(grant) => (Some(record.grant), grant.invitation),
            _ => (None, None),
        };
        for (id, key, role) in list_issued_grants(record.locator.id, &record.body) {
            // Several operations may reveal one organization key, and their order must not matter.
            self.grants.entry(id).or_insert(GrantRecord {
                id,
                key,
                role,
                issuer,
                invitation,
                depth: issuer.map_or(0, |_| record.depth),
                record_index: self.records.len(),
            });
        }
        self.records.push(record);
        self.membership = OnceLock::new();
    }

    pub(crate) fn get_membership(&self, state: &RepositoryState) -> &Membership {
        self.membership
            .get_or_init(|| Membership::decide(state, self))
    }
}

/// Returns the grants that the operation `id` with `body` issues.
pub(crate) fn list_issued_grants(id: OperationId, body: &Body) -> Vec<(GrantId, DeviceKey, Role)> {
    match body {
        Body::Genesis(genesis) => {
            let repository = RepositoryId(id.0);
            let mut grants = vec![(
                GrantId::for_creator(&repository),
                genesis.creator,
                Role::Admin,
            )];
            grants.extend(
                genesis
                    .recovery
                    .map(|key| (GrantId::for_recovery_key(&repository), key, Role::Admin)),
            );
            grants
        }
        Body::Grant(grant) => vec![(GrantId(id.0), grant.key, grant.role)],
        _ => Vec::from_iter(
            OrganizationKey::from_body(body)
                .map(|key| (key.compute_grant_id(), key.key, Role::Admin)),
        ),
    }
}
