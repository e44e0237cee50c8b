//! The grants that were written concurrently with a removal of their device.
//!
//! A revocation names one grant, so the membership keeps these active. Writers seal nothing to them, and admins revoke them.

use std::collections::{HashMap, HashSet};

use gannet_core::{Body, GrantId, GrantRecord, History, PeerKey, RepositoryState, Role};

use super::{RoleChanges, is_grant_active, is_grant_issued, iter_grants};
use crate::{Result, history::Ancestry};

/// The active grants that a removal overrides.
#[derive(Debug, Default)]
pub struct OverriddenGrants<'a> {
    /// The grants, highest rank first. They include those that were issued under them.
    pub grants: Vec<&'a GrantRecord>,
    /// The keys that have no other active grant.
    pub keys: HashSet<PeerKey>,
}

impl<'a> OverriddenGrants<'a> {
    /// Finds them in `state`. It reads `history` only for a device that has both a removal and an active grant.
    pub fn find(history: &dyn History, state: &'a RepositoryState) -> Result<Self> {
        Self::find_until(history, state, state.get_position())
    }

    /// As [`Self::find`], for a `state` whose operations above `stored_position` are not in `history` yet.
    /// Those follow every other, so they override nothing.
    pub(crate) fn find_until(
        history: &dyn History,
        state: &'a RepositoryState,
        stored_position: u64,
    ) -> Result<Self> {
        let (membership, records) = (state.get_membership(), state.get_membership_records());
        if !(records.iter()).any(|record| matches!(record.body, Body::Revoke(_))) {
            return Ok(Self::default());
        }
        let role_changes = RoleChanges::new(state);
        let mut removals = HashMap::<PeerKey, Vec<_>>::new();
        for (index, record) in records.iter().enumerate() {
            // A revocation that replaces another only moves a cutoff.
            if let Body::Revoke(revoke) = &record.body
                && revoke.replaces.is_empty()
                && record.position <= stored_position
                && role_changes.find_replacement(index).is_none()
                && let Some(target) = state.get_grant(&revoke.grant)
                && let Some(revoker) = state.get_grant(&record.grant)
                && target.invitation.is_none()
                && is_grant_issued(state, &target.id)
                && state.is_effective(record.point)
                && membership.can_revoke(state, revoker, target)
            {
                let removals = removals.entry(target.key.signing).or_default();
                removals.push((record, revoker, target));
            }
        }
        let (mut overridden, mut ids) = (Self::default(), HashSet::<GrantId>::new());
        let mut retained_keys = HashSet::new();
        for grant in iter_grants(state).filter(|grant| is_grant_active(state, &grant.id)) {
            let (record, link) = (&records[grant.record_index], role_changes.find_link(grant));
            // A role change does not preserve a link that a cutoff excludes.
            let mut is_overridden = grant.issuer.is_some_and(|issuer| ids.contains(&issuer))
                || link.is_some_and(|link| !is_grant_issued(state, &link.id));
            for &(removal, revoker, target) in
                removals.get(&grant.key.signing).into_iter().flatten()
            {
                // Any member can grant a key and revoke that on a fork, so a non-admin overrides only its own links.
                // A promotion that an admin wrote long ago, offline, can outrank the revoker.
                let has_authority = (revoker.role == Role::Admin && grant.issuer.is_some())
                    || membership.can_revoke(state, revoker, grant)
                    || link.is_some_and(|link| link.id == target.id);
                is_overridden = is_overridden
                    || (has_authority
                        && !Ancestry::is_ancestor(history, state, removal, record)?
                        && !Ancestry::is_ancestor(history, state, record, removal)?);
            }
            if is_overridden {
                ids.insert(grant.id);
                overridden.grants.push(grant);
                overridden.keys.insert(grant.key.signing);
            } else {
                retained_keys.insert(grant.key.signing);
            }
        }
        overridden.keys.retain(|key| !retained_keys.contains(key));
        Ok(overridden)
    }
}
