//! Roles and revocations, as a function of the set of admitted operations.
//!
//! Grants are ranked: the recovery key, the creator, then by role, then by lower (depth, id). An issuer
//! always outranks its grantee, and a revocation acts only on a lower rank, so one pass in rank order
//! decides everything and mutual removal cannot lock a repository.

use std::{cmp::Reverse, collections::HashMap, sync::OnceLock};

use crate::{
    Body, DeviceKey, GrantId, Locator, OperationId, PeerKey, Point, RepositoryId, RepositoryState,
    Revoke, Role,
};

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
    /// Its body.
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
    /// The grant under which it was issued. `None` for the two grants of the genesis operation.
    pub issuer: Option<GrantId>,
    /// The Lamport depth of the issuing operation.
    pub depth: u64,
    /// The index of the issuing operation in [`RepositoryState::get_membership_records`].
    pub record_index: usize,
}

/// A key's relation to a repository.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has an active grant. This is the highest-ranked one.
    Member { grant: GrantId, role: Role },
    /// It has grants, but each is revoked or was issued behind a cutoff.
    Revoked,
    /// No admitted grant names it.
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
    standings: HashMap<PeerKey, Standing>,
}

impl Membership {
    /// Returns the relation of `key` to the repository.
    pub fn get_standing(&self, key: &PeerKey) -> Standing {
        self.standings
            .get(key)
            .copied()
            .unwrap_or(Standing::Unknown)
    }

    /// Returns whether `key` has an active grant.
    pub fn is_member(&self, key: &PeerKey) -> bool {
        matches!(self.get_standing(key), Standing::Member { .. })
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
    pub fn can_revoke(&self, revoker: &GrantRecord, target: &GrantRecord) -> bool {
        let get_rank = |grant: &GrantRecord| {
            self.statuses
                .get(&grant.id)
                .map_or(usize::MAX, |status| status.rank)
        };
        get_rank(revoker) < get_rank(target)
            && (revoker.role == Role::Admin || target.issuer == Some(revoker.id))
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
        let recovery_grant = GrantId::for_recovery_key(&state.get_repository());
        let mut grants: Vec<_> = log.grants.values().collect();
        grants.sort_unstable_by_key(|grant| {
            (
                grant.id != recovery_grant,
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
        for (rank, grant) in grants.into_iter().enumerate() {
            let status = GrantStatus {
                rank,
                is_issued: grant.issuer.is_none()
                    || membership.is_effective(state, log.records[grant.record_index].point),
                revocations: membership.select_revocations(
                    state,
                    grant,
                    revocations.remove(&grant.id).unwrap_or_default(),
                ),
            };
            let standing = membership
                .standings
                .entry(grant.key.signing)
                .or_insert(Standing::Revoked);
            if *standing == Standing::Revoked && status.is_active() {
                *standing = Standing::Member {
                    grant: grant.id,
                    role: grant.role,
                };
            }
            membership.ranking.push(grant.id);
            membership.statuses.insert(grant.id, status);
        }
        membership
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
                    .is_some_and(|revoker| self.can_revoke(revoker, target))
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

/// The membership operations of a state, shared between its snapshots.
#[derive(Clone, Debug, Default)]
pub(crate) struct MembershipLog {
    pub(crate) records: Vec<MembershipRecord>,
    pub(crate) grants: HashMap<GrantId, GrantRecord>,
    membership: OnceLock<Membership>,
}

impl MembershipLog {
    pub(crate) fn push(&mut self, record: MembershipRecord) {
        let issuer = matches!(record.body, Body::Grant(_)).then_some(record.grant);
        for (id, key, role) in list_issued_grants(record.locator.id, &record.body) {
            self.grants.insert(
                id,
                GrantRecord {
                    id,
                    key,
                    role,
                    issuer,
                    depth: record.depth,
                    record_index: self.records.len(),
                },
            );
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
        _ => Vec::new(),
    }
}
