//! Completes the access changes that were concurrent with operations which arrived later.

use std::collections::HashMap;

use gannet_core::{CutoffScope, DeviceKey, GrantRecord, PeerKey, RepositoryState, Role};

use super::successors::find_open_successor;
use crate::{
    ModelError, RemovalOptions, Repository, Result,
    member::{
        decrypt_grant_name, find_active_grant, format_device, has_revoked_grant, is_grant_active,
        is_grant_issued, iter_grants, list_redemptions, list_revocations,
    },
    organization::origin::copy_origin_body,
};

impl Repository {
    /// As [`Repository::reconcile_membership`], and then gives members the content keys that they lack.
    /// It is for bundles, which no remote acknowledges.
    pub fn maintain_membership(&self) -> Result<Vec<String>> {
        let descriptions = self.reconcile_membership()?;
        self.tighten_cutoffs(|_| true)?;
        self.local.maintain_membership()?;
        Ok(descriptions)
    }

    /// Revokes the grants that a concurrent removal overrides, and admits the devices that used an invitation
    /// concurrently with its replacement. Returns a description of each change that it wrote.
    pub fn reconcile_membership(&self) -> Result<Vec<String>> {
        let mut descriptions = self.apply_directory_removals()?;
        descriptions.extend(self.review_departures()?);
        descriptions.extend(self.reveal_organization_keys()?);
        self.tighten_cutoffs(|_| false)?;
        let repeated_keys = self.repeat_excluded_revocations()?;
        let mut removed_keys = self.local.revoke_overridden_grants()?;
        removed_keys.sort_unstable();
        removed_keys.dedup();
        let mut admitted_keys = self.admit_late_redeemers()?;
        admitted_keys.extend(self.end_used_invitations()?);
        let timely_keys = self.admit_timely_redeemers()?;
        if self.has_provisional_cutoffs() {
            let position = self.get_synced_position(&*self.get_state()?)?;
            self.tighten_cutoffs(|record| record.position <= position)?;
        }
        if !admitted_keys.is_empty() || !timely_keys.is_empty() {
            descriptions.extend(self.end_obsolete_invitations()?);
        }
        if [&removed_keys, &admitted_keys, &timely_keys]
            .iter()
            .all(|keys| keys.is_empty())
            && repeated_keys.is_empty()
        {
            return Ok(descriptions);
        }
        let names = self.local.load_member_names()?;
        let removals = removed_keys.iter().map(|key| {
            (key, "kept or got a grant concurrently with a removal, so this device revoked that grant; `gannet member add` grants it again")
        });
        let state = self.get_state()?;
        let admissions = admitted_keys.iter().map(|key| match state.get_membership().is_member(key) {
            true => (key, "used its invitation concurrently with a change of that invitation, and is a member"),
            false => (key, "used its invitation concurrently with a change of that invitation, and was removed, so this device ended the invitation"),
        });
        let repetitions = repeated_keys.iter().map(|key| {
            (key, "was revoked by a member that this device removed or lowered concurrently, so this device repeated that revocation; `gannet member add` grants it again")
        });
        let confirmations = timely_keys.iter().map(|key| match state.get_membership().is_member(key) {
            true => (key, "used its invitation before that expired, as a member has confirmed, and is a member again"),
            false => (key, "used its invitation before that expired, which this device has confirmed; the next sync of an admin admits it again"),
        });
        let describe_change = |(key, text): (&PeerKey, &str)| {
            format!("{} {text}", format_device(names.get_name(key), key))
        };
        descriptions.extend(
            removals
                .chain(admissions)
                .chain(confirmations)
                .chain(repetitions)
                .map(describe_change),
        );
        Ok(descriptions)
    }

    /// Returns the position up to which some remote held everything when this device had pulled all that it held.
    pub(crate) fn get_synced_position(&self, state: &RepositoryState) -> Result<u64> {
        let remotes = self.list_known_remotes(state)?.into_iter();
        Ok((remotes.map(|remote| remote.held.get_position()).max()).unwrap_or(0))
    }

    /// Returns the grant that an admin gave `key` directly in place of `invitation`. It has the invitation's name.
    pub(crate) fn find_direct_grant<'a>(
        &self,
        state: &'a RepositoryState,
        invitation: &GrantRecord,
        key: &PeerKey,
    ) -> Result<Option<&'a GrantRecord>> {
        let name = self.decrypt_name(state, invitation)?;
        for grant in iter_grants(state).filter(|grant| grant.key.signing == *key) {
            let issuer = state.iter_issuers(grant).next();
            if issuer
                .is_some_and(|issuer| issuer.role == Role::Admin && issuer.invitation.is_none())
                && grant.invitation.is_none()
                && grant.depth > invitation.depth
                && is_grant_issued(state, &grant.id)
                && !name.is_empty()
                && self.decrypt_name(state, grant)? == name
            {
                return Ok(Some(grant));
            }
        }
        Ok(None)
    }

    /// Returns whether an invitation is open although an earlier grant of it has an excluded use. An import that undoes a
    /// removal causes that, and no operation needs to arrive for [`Self::admit_late_redeemers`] to apply.
    pub(crate) fn has_regranted_invitation(&self) -> bool {
        self.get_state().is_ok_and(|state| {
            list_redemptions(&state).iter().any(|(invitation, uses)| {
                uses.iter().any(|grant| !is_grant_issued(&state, &grant.id))
                    && (state.get_membership()).is_invitation(&invitation.key.signing)
            })
        })
    }

    /// Handles each invitation whose only use is beyond its cutoff, although this device did not mean to end its
    /// access: it granted the invitation again with another role, replaced it, granted that device directly,
    /// or ended it because the same device had joined with an earlier one.
    fn admit_late_redeemers(&self) -> Result<Vec<PeerKey>> {
        let (state, own_key) = (self.get_state()?, self.local.get_signer()?.get_peer_key());
        if find_active_grant(&state, &own_key).is_none_or(|grant| grant.role < Role::Admin) {
            return Ok(Vec::new());
        }
        let is_own = |grant: &GrantRecord| {
            (state.iter_issuers(grant).next()).is_some_and(|issuer| issuer.key.signing == own_key)
        };
        let mut uses = HashMap::<PeerKey, Vec<_>>::new();
        for (invitation, redemptions) in list_redemptions(&state) {
            let pairs = redemptions.into_iter().map(|grant| (invitation, grant));
            uses.entry(invitation.key.signing)
                .or_default()
                .extend(pairs);
        }
        let mut admitted_keys = Vec::new();
        for uses in uses.into_values() {
            let [(invitation, redemption)] = uses[..] else {
                continue;
            };
            let key = redemption.key;
            if is_grant_issued(&state, &redemption.id)
                || !is_grant_issued(&state, &invitation.id)
                || has_revoked_grant(&state, &key.signing)
            {
                continue;
            }
            let replacement = find_active_grant(&state, &invitation.key.signing)
                .or_else(|| find_open_successor(&state, invitation))
                .filter(|grant| grant.invitation.is_some() && is_own(grant))
                .filter(|_| !(self.is_invitation_blocked(&invitation.key.signing)).unwrap_or(true))
                .filter(|grant| {
                    grant.key == invitation.key
                        || self.may_admit_redeemer(invitation, &key.signing, grant.role)
                });
            let direct_grant = self.find_direct_grant(&state, invitation, &key.signing)?;
            let Some(successor) = replacement.or(direct_grant.filter(|grant| is_own(grant))) else {
                // An unreadable directory admits nobody.
                if direct_grant.is_none()
                    && (self.is_use_by_joined_device(invitation, &key)).unwrap_or(false)
                    && self.widen_cutoff(&invitation.key)?
                {
                    admitted_keys.push(key.signing);
                }
                continue;
            };
            if direct_grant.is_none() {
                let name = self.decrypt_name(&state, invitation)?;
                self.lock()?.run_transaction(|transaction| {
                    let origin = copy_origin_body(&state, &successor.id);
                    origin.map(|body| transaction.push_body(body)).transpose()?;
                    Ok(transaction.add_member(&key, successor.role, &name)?)
                })?;
            }
            // After the first sync a lower role keeps the cutoff, since the holder of the link can write at any time.
            let is_timely = (list_revocations(&state, &invitation.id).iter()).all(|index| {
                state.get_membership().get_cutoff_scope(*index) == CutoffScope::Provisional
            });
            let is_widened = (successor.role >= invitation.role || is_timely)
                && self.widen_cutoff(&invitation.key)?;
            if is_widened && successor.role < invitation.role {
                self.set_role(&key, successor.role)?;
            }
            if let Some(replacement) = replacement {
                self.revoke_keys(&[replacement.key], &RemovalOptions::default(), false)?;
            }
            admitted_keys.extend((is_widened || replacement.is_some()).then_some(key.signing));
        }
        Ok(admitted_keys)
    }

    /// Ends each open invitation that this device granted while a device used another admin's grant of the same key.
    /// An excluded use counts if its device has a revocation, since nothing admits that. Returns those devices.
    fn end_used_invitations(&self) -> Result<Vec<PeerKey>> {
        let (state, own_key) = (self.get_state()?, self.local.get_signer()?.get_peer_key());
        let mut keys = Vec::new();
        let Some(own_grant) = find_active_grant(&state, &own_key) else {
            return Ok(keys);
        };
        for (invitation, redemptions) in list_redemptions(&state) {
            if let Some(redemption) = redemptions
                .iter()
                .find(|grant| is_grant_issued(&state, &grant.id))
                .or_else(|| {
                    (redemptions.iter()).find(|grant| has_revoked_grant(&state, &grant.key.signing))
                })
                && let Some(open) = find_active_grant(&state, &invitation.key.signing)
                && open.invitation.is_some()
                && open.issuer == Some(own_grant.id)
                && is_grant_active(&*self.get_state()?, &open.id)
            {
                self.lock()?.append_transaction(|transaction| {
                    Ok::<_, crate::Error>(transaction.repeat_revocations(Vec::new(), &[open.id])?)
                })?;
                keys.push(redemption.key.signing);
            }
        }
        Ok(keys)
    }

    /// Returns whether this device's rank allowed it to widen the cutoff of the invitation `key`.
    pub(super) fn widen_cutoff(&self, key: &DeviceKey) -> Result<bool> {
        let options = RemovalOptions {
            widen: true,
            ..RemovalOptions::default()
        };
        match self.revoke_keys(&[*key], &options, false) {
            Err(crate::Error::Model(
                ModelError::CannotWiden { .. } | ModelError::CannotRemove { .. },
            )) => Ok(false),
            result => result.map(|_| true),
        }
    }

    pub(crate) fn decrypt_name(
        &self,
        state: &RepositoryState,
        grant: &GrantRecord,
    ) -> Result<String> {
        let history = self.get_history()?;
        Ok((self.local)
            .use_keyring(|keyring| Ok(decrypt_grant_name(history, state, keyring, grant)?))?)
    }
}
