//! The members of a repository, who added them, and which belong to one person.

mod devices;
mod disputed;
mod names;
mod role_changes;
mod selection;

use std::collections::{HashMap, HashSet};

use gannet_core::{
    Body, DeviceKey, GrantId, GrantRecord, GrantStatus, History, Locator, MemberState, OperationId,
    OrganizationKey, PeerKey, RepositoryState, Role,
};

pub use self::devices::{DeviceDetails, format_device_label, map_device_details};
pub use self::disputed::list_disputed_grants;
pub use self::names::{MemberNames, decrypt_grant_name, decrypt_repository_name, format_device};
pub use self::role_changes::RoleChanges;
pub use self::selection::{has_key_prefix, prefer_removable, select_members};
use crate::{Keyring, Result, history::Effectiveness};

/// The entry of [`Revoke::replaces`](gannet_core::Revoke::replaces) that marks the automatic revocation of an expired invitation.
/// No operation has this id, so it changes nothing in the membership.
pub const EXPIRY_MARKER: OperationId = OperationId([0xff; 32]);

/// A device that has, or had, a grant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its public key.
    pub key: DeviceKey,
    /// Its name. It is empty if it has none, or if the key to it has not arrived.
    pub name: String,
    /// The role of its highest-ranked active grant, or else of its highest-ranked grant.
    pub role: Role,
    /// Whether it has no active grant.
    pub is_revoked: bool,
    /// Whether another device used the same invitation. It gets no further keys until one of them is removed.
    pub is_contested: bool,
    /// Whether it created the repository.
    pub is_creator: bool,
    /// Whether it is the repository's recovery key, or a key of its organization.
    pub is_recovery_key: bool,
    /// The device that added or invited it. It is `None` for the creator and the recovery key.
    pub granted_by: Option<DeviceKey>,
    /// The first device of its person, from which the others were linked.
    pub person: PeerKey,
    /// The tips of the cutoffs in force.
    pub cutoff: Vec<Locator>,
    /// The number of its operations on this replica that revocations exclude.
    pub excluded_operation_count: u64,
}

/// Returns every device that a grant of `state` names, highest rank first.
pub fn list_members(
    history: &dyn History,
    state: &RepositoryState,
    keyring: &mut Keyring,
) -> Result<Vec<Member>> {
    let (membership, repository) = (state.get_membership(), state.get_repository());
    let role_changes = RoleChanges::load(history, state, keyring)?;
    let (names, persons) = (
        MemberNames::new(history, state, keyring)?,
        map_persons(&role_changes),
    );
    let find_sponsor_key = |grant| {
        let sponsor = (role_changes.find_linker(grant)).or_else(|| find_sponsor(state, grant));
        sponsor.map(|sponsor| sponsor.key)
    };
    let mut excluded_counts = HashMap::<GrantId, u64>::new();
    for (index, limit) in Effectiveness::new(state).limits {
        let branch = state.get_branch(index);
        *excluded_counts.entry(branch.grant).or_default() += branch.tip.sequence + 1 - limit;
    }
    let mut members = Vec::<Member>::new();
    let (mut indexes, mut confirmed_keys) = (HashMap::new(), HashSet::new());
    for grant in iter_grants(state).filter(|grant| grant.invitation.is_none()) {
        let key = grant.key.signing;
        let index = *indexes.entry(key).or_insert(members.len());
        if index == members.len() {
            let shown = find_active_grant(state, &key).unwrap_or(grant);
            let is_contested = membership.is_contested(&key);
            members.push(Member {
                key: shown.key,
                name: names.get_name(&key).to_owned(),
                role: shown.role,
                is_revoked: !membership.is_member(&key) && !is_contested,
                is_contested,
                is_creator: grant.id == GrantId::for_creator(&repository),
                is_recovery_key: grant.issuer.is_none()
                    && grant.id != GrantId::for_creator(&repository),
                granted_by: find_sponsor_key(shown),
                person: persons[&shown.id],
                cutoff: Vec::new(),
                excluded_operation_count: 0,
            });
        }
        let member = &mut members[index];
        if is_grant_active(state, &grant.id)
            && is_sponsored_by_admin(state, grant)
            && confirmed_keys.insert(key)
        {
            member.granted_by = find_sponsor_key(grant);
            (member.key, member.person) = (grant.key, persons[&grant.id]);
        }
        member.excluded_operation_count += excluded_counts.get(&grant.id).unwrap_or(&0);
        let status = membership.get_status(&grant.id);
        for index in status
            .into_iter()
            .flat_map(GrantStatus::iter_cutoff_indexes)
        {
            if let Body::Revoke(revoke) = &state.get_membership_records()[index].body {
                member.cutoff.extend(&revoke.cutoff);
            }
        }
    }
    Ok(members)
}

/// Iterates over the grants of `state`, highest rank first.
pub fn iter_grants(state: &RepositoryState) -> impl Iterator<Item = &GrantRecord> {
    let ranking = state.get_membership().get_ranking();
    ranking.iter().filter_map(|id| state.get_grant(id))
}

/// Returns the grant that makes `key` a member.
pub fn find_active_grant<'a>(state: &'a RepositoryState, key: &PeerKey) -> Option<&'a GrantRecord> {
    match state.get_membership().get_member_state(key) {
        MemberState::Member { grant, .. } => state.get_grant(&grant),
        _ => None,
    }
}

/// Returns whether `grant` was issued within every cutoff.
pub fn is_grant_issued(state: &RepositoryState, grant: &GrantId) -> bool {
    (state.get_membership().get_status(grant)).is_some_and(|status| status.is_issued)
}

/// Returns whether `grant` was issued within every cutoff and is not revoked.
pub fn is_grant_active(state: &RepositoryState, grant: &GrantId) -> bool {
    (state.get_membership().get_status(grant)).is_some_and(|status| status.is_active())
}

/// Returns the revocations in force on `grant`, as indexes in [`RepositoryState::get_membership_records`].
pub fn list_revocations<'a>(state: &'a RepositoryState, grant: &GrantId) -> &'a [usize] {
    let status = state.get_membership().get_status(grant);
    status.map_or(&[], |status| &status.revocations)
}

/// Returns whether only a concurrent removal ends `grant`, so that it lacks the revocation which release 0.4.0 needs.
pub fn is_grant_overridden(state: &RepositoryState, grant: &GrantId) -> bool {
    (state.get_membership().get_status(grant)).is_some_and(GrantStatus::is_overridden)
}

/// Returns whether a revocation or a concurrent removal has ended `grant`.
pub fn is_grant_revoked(state: &RepositoryState, grant: &GrantId) -> bool {
    is_grant_overridden(state, grant) || !list_revocations(state, grant).is_empty()
}

/// Returns whether any grant of `key` [is revoked](is_grant_revoked).
pub fn has_revoked_grant(state: &RepositoryState, key: &PeerKey) -> bool {
    (state.iter_key_grants(key)).any(|grant| is_grant_revoked(state, &grant.id))
}

/// Returns the grant of the device that issued `grant`, directly or through an invitation.
pub fn find_sponsor<'a>(
    state: &'a RepositoryState,
    grant: &GrantRecord,
) -> Option<&'a GrantRecord> {
    state
        .iter_issuers(grant)
        .find(|issuer| issuer.invitation.is_none())
}

/// Returns each invitation of `state` with the grants that redeem it, effective or not.
pub fn list_redemptions(state: &RepositoryState) -> Vec<(&GrantRecord, Vec<&GrantRecord>)> {
    let (mut invitations, mut indexes) = (Vec::new(), HashMap::new());
    for grant in iter_grants(state) {
        if grant.invitation.is_some() {
            indexes.insert(grant.id, invitations.len());
            invitations.push((grant, Vec::new()));
        } else if let Some(&index) = grant.issuer.and_then(|issuer| indexes.get(&issuer)) {
            invitations[index].1.push(grant);
        }
    }
    invitations
}

/// As [`list_redemptions`], without the revoked rivals of each device that a grant has confirmed as the winner of its contest.
pub fn list_undefeated_redemptions(
    state: &RepositoryState,
) -> Vec<(&GrantRecord, Vec<&GrantRecord>)> {
    let (mut invitations, winners) = (
        list_redemptions(state),
        role_changes::list_confirmed_redemptions(state),
    );
    for (_, redemptions) in &mut invitations {
        if redemptions.iter().any(|grant| winners.contains(&grant.id)) {
            redemptions.retain(|grant| {
                winners.contains(&grant.id) || list_revocations(state, &grant.id).is_empty()
            });
        }
    }
    invitations
}

/// Returns the revoked redemptions that are excluded although a current member has used their invitation too, or that keep it contested.
pub fn list_contest_losers(state: &RepositoryState) -> Vec<&GrantRecord> {
    let mut losers = Vec::new();
    for (_, redemptions) in list_redemptions(state) {
        let membership = state.get_membership();
        let has_winner = |loser: &GrantRecord| {
            redemptions.iter().any(|grant| {
                grant.key.signing != loser.key.signing
                    && is_grant_issued(state, &grant.id)
                    && (membership.is_contested(&grant.key.signing)
                        || (membership.is_member(&grant.key.signing)
                            && !is_grant_issued(state, &loser.id)))
            })
        };
        losers.extend(
            redemptions.iter().filter(|grant| {
                !list_revocations(state, &grant.id).is_empty() && has_winner(grant)
            }),
        );
    }
    losers
}

/// Returns the organization keys that `state` reveals and that are in one of its chains, highest rank first.
pub fn list_organization_keys(state: &RepositoryState) -> Vec<OrganizationKey> {
    let grants = iter_grants(state)
        .filter(|grant| grant.issuer.is_none() && is_grant_issued(state, &grant.id));
    grants
        .filter_map(|grant| {
            OrganizationKey::from_body(&state.get_membership_records()[grant.record_index].body)
        })
        .collect()
}

/// Returns the organization keys that are still members although their successor is revealed. Only that can revoke them.
pub fn list_former_keys(state: &RepositoryState) -> Vec<PeerKey> {
    let keys = list_organization_keys(state);
    let Some(highest) = keys.first() else {
        return Vec::new();
    };
    let former = keys
        .iter()
        .filter(|key| is_grant_issued(state, &key.successor));
    // The recovery key outranks the keys of an adoption.
    let recovery =
        (state.get_grant(&GrantId::for_recovery_key(&state.get_repository()))).filter(|_| {
            state.get_membership().get_ranking().first() == Some(&highest.compute_grant_id())
        });
    (former.map(|key| key.key.signing))
        .chain(recovery.map(|grant| grant.key.signing))
        .filter(|key| state.get_membership().is_member(key))
        .collect()
}

/// Returns the current members that `keys` linked, directly or through other linked devices.
///
/// A device that is also a member in its own right is left out, since any member can link any key.
pub fn list_linked_keys(role_changes: &RoleChanges, keys: &[DeviceKey]) -> Vec<DeviceKey> {
    let state = role_changes.state;
    let roots = HashSet::<PeerKey>::from_iter(keys.iter().map(|key| key.signing));
    let (mut sponsors, mut linked, mut independent) = (HashSet::new(), Vec::new(), HashSet::new());
    let grants = role_changes.list_grants_by_depth().into_iter();
    for grant in grants.filter(|grant| grant.invitation.is_none()) {
        let is_active = is_grant_active(state, &grant.id);
        if roots.contains(&grant.key.signing) {
            sponsors.insert(grant.id);
        } else if role_changes
            .find_linker(grant)
            .is_some_and(|linker| sponsors.contains(&linker.id))
        {
            sponsors.insert(grant.id);
            linked.extend(is_active.then_some(grant.key));
        } else if is_active {
            independent.insert(grant.key.signing);
        }
    }
    linked.retain(|key| independent.insert(key.signing));
    linked
}

fn is_sponsored_by_admin(state: &RepositoryState, grant: &GrantRecord) -> bool {
    find_sponsor(state, grant).is_none_or(|sponsor| sponsor.role == Role::Admin)
}

/// Returns, for each grant, the first device of its person.
fn map_persons(role_changes: &RoleChanges) -> HashMap<GrantId, PeerKey> {
    let mut persons = HashMap::new();
    for grant in role_changes.list_grants_by_depth() {
        let person = role_changes
            .find_linker(grant)
            .and_then(|linker| persons.get(&linker.id).copied());
        persons.insert(grant.id, person.unwrap_or(grant.key.signing));
    }
    persons
}
