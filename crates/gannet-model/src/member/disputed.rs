//! The grants that are concurrent with a removal by release 0.3.0 or earlier.
//!
//! Such a revocation has no [marker](gannet_core::REMOVAL_MARKER), and the members have treated the device as one of them.
//! So it overrides nothing, and is only reported.

use gannet_core::{Body, GrantRecord, History, RepositoryState, Role};

use super::{
    RoleChanges, find_sponsor, is_grant_active, is_grant_issued, iter_grants, list_revocations,
};
use crate::{Result, history::AncestryCache};

/// Returns the active grants that an unmarked revocation would override if it were marked, each with the revoker's grant.
/// It skips the pairs whose membership operations both have an index below `min_record_index`.
pub fn list_disputed_grants<'a>(
    history: &dyn History,
    state: &'a RepositoryState,
    min_record_index: usize,
) -> Result<Vec<[&'a GrantRecord; 2]>> {
    let (membership, records) = (state.get_membership(), state.get_membership_records());
    let (role_changes, mut ancestry) = (RoleChanges::new(state), AncestryCache::default());
    let mut disputed = Vec::new();
    for grant in iter_grants(state).filter(|grant| is_grant_active(state, &grant.id)) {
        let linker = (role_changes.find_link(grant))
            .filter(|link| !is_grant_issued(state, &link.id))
            .and_then(|link| find_sponsor(state, link));
        let targets = ([Some(grant), linker].into_iter().flatten())
            .flat_map(|holder| state.iter_key_grants(&holder.key.signing))
            .filter(|target| target.invitation.is_none() && is_grant_issued(state, &target.id));
        for &index in targets.flat_map(|target| list_revocations(state, &target.id)) {
            let (revocation, record) = (&records[index], &records[grant.record_index]);
            if matches!(&revocation.body, Body::Revoke(revoke) if revoke.replaces.is_empty())
                && index.max(grant.record_index) >= min_record_index
                && role_changes.find_replacement(index).is_none()
                && let Some(revoker) = state.get_grant(&revocation.grant)
                && (revoker.role == Role::Admin || membership.can_remove(state, revoker, grant))
                && !ancestry.is_ancestor(history, state, revocation, record)?
                && !ancestry.is_ancestor(history, state, record, revocation)?
            {
                disputed.push([grant, revoker]);
            }
        }
    }
    Ok(disputed)
}
