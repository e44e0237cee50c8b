//! Tells the grants that change a member's role from those that add a member.

use std::collections::{HashMap, HashSet};

use super::{GrantRecord, MembershipLog, MembershipRecord};
use crate::{Body, BranchIndex, ExtensionKind, GrantId, PeerKey, RepositoryState, Role};

/// The id of a grant that raises a linked device's role or confirms the winner of a contest, and then that of the grant which it had.
pub const ROLE_CHANGE: ExtensionKind = ExtensionKind {
    number: 13,
    role: Role::Reader,
    is_critical: false,
};

/// The role changes in the membership operations of one state, effective or not.
#[derive(Clone, Debug, Default)]
pub struct RoleChangeIndex {
    /// By the index of a revocation that lowers a role, the grant with the lower role.
    pub replacements: HashMap<usize, GrantId>,
    /// By grant, the earlier grants of its key that it reissues, in ascending order of id.
    pub predecessors: HashMap<GrantId, Vec<GrantId>>,
    /// Each grant that a [`ROLE_CHANGE`] names with a predecessor of the same role, and that predecessor.
    pub confirmations: Vec<[GrantId; 2]>,
}

/// The latest grant of one key in a log, as of some operation.
#[derive(Clone, Copy)]
struct LatestGrant<'a> {
    /// The sequence number of that operation.
    sequence: u64,
    /// `None` if the log has revoked it.
    grant: Option<&'a GrantRecord>,
    /// Whether that operation lowers the role to `grant`.
    is_lowering: bool,
}

impl RoleChangeIndex {
    pub(super) fn new(state: &RepositoryState, log: &MembershipLog) -> Self {
        let mut index = Self::default();
        let revoked_keys =
            HashSet::<PeerKey>::from_iter(log.iter_revoked_grants().map(|grant| grant.key.signing));
        let mut latest_grants = HashMap::<(BranchIndex, PeerKey), Vec<LatestGrant>>::new();
        for (record_index, record) in log.records.iter().enumerate() {
            let sequence = record.point.sequence;
            let (key, grant, is_lowering) = match &record.body {
                Body::Grant(body)
                    if body.invitation.is_none() && revoked_keys.contains(&body.key.signing) =>
                {
                    (body.key.signing, log.get_issued_grant(record_index), false)
                }
                Body::Revoke(_) => {
                    let Some(target) = log.get_revoked_grant(record) else {
                        continue;
                    };
                    let key = target.key.signing;
                    let latest = state.iter_lineage(record.point).find_map(|point| {
                        let entries = latest_grants.get(&(point.branch, key))?;
                        let count =
                            entries.partition_point(|entry| entry.sequence <= point.sequence);
                        entries[..count].last().copied()
                    });
                    let Some((latest, grant)) =
                        latest.and_then(|latest| Some((latest, latest.grant?)))
                    else {
                        continue;
                    };
                    // After a promotion, a lowering also revokes the earlier grants, highest first.
                    let is_lowering = !record.is_removal()
                        && grant.depth > target.depth
                        && (grant.role < target.role
                            || (latest.is_lowering && latest.sequence + 1 == sequence));
                    if is_lowering {
                        index.replacements.insert(record_index, grant.id);
                        (index.predecessors.entry(grant.id).or_default()).push(target.id);
                    }
                    (key, (grant.id != target.id).then_some(grant), is_lowering)
                }
                _ => {
                    if let Some([grant, predecessor]) = parse_role_change(log, record) {
                        (index.predecessors.entry(grant.id).or_default()).push(predecessor.id);
                        if grant.role == predecessor.role {
                            index.confirmations.push([grant.id, predecessor.id]);
                        }
                    }
                    continue;
                }
            };
            (latest_grants.entry((record.point.branch, key)).or_default()).push(LatestGrant {
                sequence,
                grant,
                is_lowering,
            });
        }
        for predecessors in index.predecessors.values_mut() {
            predecessors.sort_unstable();
            predecessors.dedup();
        }
        index
    }

    /// Returns the earlier grants of its key that `grant` reissues.
    pub fn list_predecessors(&self, grant: &GrantId) -> &[GrantId] {
        self.predecessors.get(grant).map_or(&[], Vec::as_slice)
    }
}

impl RepositoryState {
    /// Returns the grant of the device that issued `grant`, if that links another device of the same person: it used a
    /// device link, or a non-admin added it.
    pub fn find_direct_linker(&self, grant: &GrantRecord) -> Option<&GrantRecord> {
        let issuer = self.get_grant(&grant.issuer?)?;
        match issuer.invitation {
            Some(terms) => self.get_grant(&issuer.issuer?).filter(|_| terms.is_link),
            None => (issuer.role != Role::Admin).then_some(issuer),
        }
    }
}

/// Returns the two grants that `record` names, if it is a valid [`ROLE_CHANGE`] by the issuer of the first.
fn parse_role_change<'a>(
    log: &'a MembershipLog,
    record: &MembershipRecord,
) -> Option<[&'a GrantRecord; 2]> {
    let (&[grant, predecessor], []) = record.get_data(ROLE_CHANGE)?.as_chunks() else {
        return None;
    };
    let grant = log.grants.get(&GrantId(grant))?;
    let predecessor = log.grants.get(&GrantId(predecessor))?;
    (grant.issuer == Some(record.grant)
        && grant.key.signing == predecessor.key.signing
        && grant.depth > predecessor.depth)
        .then_some([grant, predecessor])
}
