//! Completes a decided contest. The redemption of its winner stays contested, and so does each grant under that.

use gannet_core::{GrantRecord, PeerKey};

use crate::{
    Repository, Result,
    member::{
        OverriddenGrants, find_active_grant, find_sponsor, is_grant_active, is_grant_issued,
        iter_grants, list_undefeated_redemptions,
    },
};

impl Repository {
    /// Confirms each device that is contested only because this device added it before its own confirmation arrived.
    /// Returns those devices. An admin's grant would make a linked device independent for release 0.3.0.
    pub(super) fn confirm_contested_grantees(&self) -> Result<Vec<PeerKey>> {
        let (state, own_key) = (self.get_state()?, self.local.get_signer()?.get_peer_key());
        let membership = state.get_membership();
        let Some(own_grant) =
            find_active_grant(&state, &own_key).filter(|_| !membership.is_contested(&own_key))
        else {
            return Ok(Vec::new());
        };
        let mut grants = Vec::from_iter(iter_grants(&state).filter(|grant| {
            membership.is_contested(&grant.key.signing)
                && grant.invitation.is_none()
                && grant.role <= own_grant.role
                && is_grant_active(&state, &grant.id)
                && find_sponsor(&state, grant).is_some_and(|sponsor| sponsor.key.signing == own_key)
        }));
        if grants.is_empty() {
            return Ok(Vec::new());
        }
        let invitations = list_undefeated_redemptions(&state);
        let has_rival = |grant: &GrantRecord| {
            (invitations.iter().flat_map(|(_, redemptions)| redemptions)).any(|other| {
                other.issuer == grant.issuer
                    && other.key != grant.key
                    && is_grant_issued(&state, &other.id)
            })
        };
        let overridden = OverriddenGrants::find(self.get_history()?, &state)?;
        grants.retain(|grant| {
            !has_rival(grant)
                && !overridden.keys.contains(&own_key)
                && overridden.grants.iter().all(|other| other.id != grant.id)
        });
        if !grants.is_empty() {
            self.lock()?.run_transaction(|transaction| {
                Ok((grants.iter()).try_for_each(|grant| transaction.confirm_grant(grant))?)
            })?;
        }
        Ok(grants.iter().map(|grant| grant.key.signing).collect())
    }
}
