//! The methods of a transaction that write grants, revocations and keys.

use std::{collections::HashSet, sync::Arc};

use gannet_core::{
    Admission, Body, CutoffScope, DeviceKey, Extension, Grant, GrantId, GrantRecord, History,
    InvitationTerms, MAX_CUTOFF_COUNT, OperationId, PeerKey, ROLE_CHANGE, RepositoryId, Revoke,
    Role, SegmentSink, SegmentSource, StorageError, VerifiedSegment, forward_reads,
};

use super::{
    Cutoff, EpochCheckpoint, RemovalOptions, RemovalPlan, Transaction,
    epochs::{EpochPlan, MAX_SEALS_PER_OPERATION, seal_epoch},
    revocation::{list_contest_winners, list_revocable_overridden_grants},
};
use crate::{
    EpochKey, Error, Result,
    keyring::list_epochs,
    kinds::DEVICE_REPORT,
    member::{EXPIRY_MARKER, RoleChanges, find_active_grant, format_device_label, iter_grants},
};

impl Transaction<'_> {
    /// Returns the key for new content. It starts an epoch if none is usable, and shares the keys that
    /// members lack.
    pub fn get_epoch_key(&mut self) -> Result<EpochKey> {
        let checkpoint = self.author.epoch_checkpoint;
        if self.epoch_key.is_none() && checkpoint.is_current(&self.state, self.author.now_s) {
            self.epoch_key =
                self.author
                    .keyring
                    .get_key(self.history, &self.state, &checkpoint.epoch)?;
        }
        let key = self
            .epoch_key
            .take()
            .map_or_else(|| self.select_epoch(), Ok)?;
        Ok(self.epoch_key.insert(key).clone())
    }

    /// Seals the epochs that this device holds to the members that lack them. It starts none.
    pub fn share_keys(&mut self) -> Result<()> {
        self.share_planned_keys().map(drop)
    }

    /// Grants `role`, and every epoch key that this device holds, to `key`. `name` may be empty.
    pub fn add_member(&mut self, key: &DeviceKey, role: Role, name: &str) -> Result<GrantId> {
        self.add_grant(key, role, [name, ""], None)
    }

    /// As [`Transaction::add_member`], with the `names` of the person and of the device. With `invitation`, the holder of `key` can only admit one device.
    pub fn add_grant(
        &mut self,
        key: &DeviceKey,
        role: Role,
        names: [&str; 2],
        invitation: Option<InvitationTerms>,
    ) -> Result<GrantId> {
        self.require_role(role)?;
        let current_key = self.get_epoch_key()?;
        let mut epoch_keys = self.list_epoch_keys()?;
        epoch_keys.retain(|epoch_key| epoch_key.get_id() != current_key.get_id());
        epoch_keys.insert(0, current_key);
        let (grant, excess_keys) = self.push_grant(key, role, names, invitation, epoch_keys)?;
        self.seal_keys(&excess_keys, key)?;
        Ok(grant)
    }

    /// Admits `key` as the one operation of the invitation that signs this transaction.
    ///
    /// Returns the epoch keys that did not fit, which the device stores with [`Transaction::seal_keys`].
    pub fn redeem_invitation(
        &mut self,
        key: &DeviceKey,
        names: [&str; 2],
    ) -> Result<Vec<EpochKey>> {
        let epoch_keys = self.list_epoch_keys()?;
        Ok(self.push_grant(key, self.role, names, None, epoch_keys)?.1)
    }

    /// Records that the signing device is active now. An empty `name` keeps its name.
    pub fn report_device(&mut self, name: &str) -> Result<()> {
        let label = format_device_label(self.author.now_s, name);
        let data = self
            .get_epoch_key()?
            .encrypt_label(&["", &label], &mut self.rng)?;
        self.push_body(Body::Extension(Extension {
            kind: DEVICE_REPORT,
            data,
        }))
        .map(drop)
    }

    /// Seals each of `epoch_keys` to `recipient`.
    pub fn seal_keys(&mut self, epoch_keys: &[EpochKey], recipient: &DeviceKey) -> Result<()> {
        epoch_keys
            .iter()
            .try_for_each(|key| self.push_seals(key, false, &[*recipient]))
    }

    /// Replaces the grants of the member `key` by one of the lower `role`. It keeps its keys, so no epoch starts.
    pub fn lower_role(&mut self, key: &DeviceKey, role: Role) -> Result<()> {
        let mut plan = self.plan_removal(&[*key], &RemovalOptions::default())?;
        plan.clear_markers();
        // Only a removal ends a grant that the signer cannot revoke.
        let (state, membership) = (&self.state, self.state.get_membership());
        let mut targets =
            (plan.revocations.iter()).filter_map(|revoke| state.get_grant(&revoke.grant));
        if !targets.all(|target| membership.can_revoke(state, self.get_grant_record(), target)) {
            return Err(Error::CannotRemove { key: key.signing });
        }
        self.add_member(key, role, "")?;
        let scope = self.select_scope(CutoffScope::ExceptRemovals);
        self.push_revocations(&plan, scope)
    }

    /// Gives the member `key` the higher `role`. A linked device stays linked.
    pub fn raise_role(&mut self, key: &DeviceKey, role: Role) -> Result<()> {
        let predecessor = find_active_grant(&self.state, &key.signing)
            .filter(|grant| RoleChanges::new(&self.state).find_link(grant).is_some())
            .map(|grant| grant.id);
        self.replace_grant(key, role, predecessor)
    }

    /// Grants `role` to `key`, as a continuation of its grant `predecessor` if that is given.
    fn replace_grant(
        &mut self,
        key: &DeviceKey,
        role: Role,
        predecessor: Option<GrantId>,
    ) -> Result<()> {
        let grant = self.add_member(key, role, "")?;
        if let Some(predecessor) = predecessor {
            self.push_body(Body::Extension(Extension {
                kind: ROLE_CHANGE,
                data: [grant.0, predecessor.0].concat().into(),
            }))?;
        }
        Ok(())
    }

    /// Returns the role of the signing device.
    pub fn get_role(&self) -> Role {
        self.role
    }

    /// Returns what [`Transaction::remove_members`] would do, and writes nothing.
    pub fn plan_removal(
        &self,
        keys: &[DeviceKey],
        options: &RemovalOptions,
    ) -> Result<RemovalPlan> {
        RemovalPlan::new(self.history, &self.state, self.grant, keys, options, &[])
    }

    /// Grants its role to each device that wins a contest by the removal of `keys`, unless `is_dry_run`. That removal, in
    /// the next transaction, then keeps the work of `keys`. Returns its plan.
    pub fn confirm_contest_winners(
        &mut self,
        keys: &[DeviceKey],
        options: &RemovalOptions,
        is_dry_run: bool,
    ) -> Result<RemovalPlan> {
        let state = self.state.clone();
        let mut winners = list_contest_winners(&state, self.grant, keys, options);
        winners.retain(|_| self.require_role(self.role).is_ok());
        let plan = RemovalPlan::new(self.history, &state, self.grant, keys, options, &winners)?;
        for winner in (winners.iter().filter(|_| !is_dry_run)).filter_map(|id| state.get_grant(id))
        {
            self.replace_grant(&winner.key, winner.role, Some(winner.id))?;
        }
        Ok(plan)
    }

    /// As [`Transaction::remove_members`], for one device.
    pub fn remove_member(
        self,
        key: &DeviceKey,
        options: &RemovalOptions,
    ) -> Result<(RemovalPlan, Vec<VerifiedSegment>)> {
        self.remove_members(&[*key], options)
    }

    /// Revokes the grants of `keys`, starts one epoch without them, and completes the transaction.
    pub fn remove_members(
        self,
        keys: &[DeviceKey],
        options: &RemovalOptions,
    ) -> Result<(RemovalPlan, Vec<VerifiedSegment>)> {
        let plan = self.plan_removal(keys, options)?;
        // A chosen cutoff is for a theft, after which no removal by the thief may count.
        let scope = match options.cutoff == Cutoff::Current && !options.widen {
            true => self.select_scope(CutoffScope::Full),
            false => CutoffScope::Full,
        };
        self.apply_removal(plan, scope)
    }

    /// As [`Transaction::remove_members`], for the expired invitations `keys`. The revocations have the [`EXPIRY_MARKER`].
    pub fn revoke_expired_invitations(
        self,
        keys: &[DeviceKey],
    ) -> Result<(RemovalPlan, Vec<VerifiedSegment>)> {
        let mut plan = self.plan_removal(keys, &RemovalOptions::default())?;
        for revoke in &mut plan.revocations {
            revoke.replaces.push(EXPIRY_MARKER);
        }
        self.apply_removal(plan, CutoffScope::Full)
    }

    /// Revokes the [overridden grants](gannet_core::GrantStatus::is_overridden) that the signer may, so that release 0.4.0
    /// ends them too, and completes the transaction. The cutoffs keep the operations that are effective.
    pub fn revoke_overridden_grants(self) -> Result<(RemovalPlan, Vec<VerifiedSegment>)> {
        let mut plan = RemovalPlan::default();
        let grants = list_revocable_overridden_grants(&self.state, self.get_grant_record());
        plan.add_revocations(self.history, &self.state, &grants)?;
        match plan.revocations.is_empty() {
            true => Ok((plan, self.finish()?)),
            false => self.apply_removal(plan, CutoffScope::Full),
        }
    }

    /// Writes `revocations`, which another member planned, revokes `grants` with the current cutoff, starts an epoch,
    /// and completes the transaction.
    pub fn repeat_revocations(
        self,
        revocations: Vec<Revoke>,
        grants: &[GrantId],
    ) -> Result<(RemovalPlan, Vec<VerifiedSegment>)> {
        let mut plan = RemovalPlan {
            revocations,
            ..RemovalPlan::default()
        };
        plan.clear_markers();
        plan.add_revocations(self.history, &self.state, grants)?;
        self.apply_removal(plan, CutoffScope::Full)
    }

    fn get_grant_record(&self) -> &GrantRecord {
        (self.state.get_grant(&self.grant)).expect("an active grant is admitted")
    }

    /// Returns the first scope of a default cutoff that ends with `final_scope`. A recovery key or an organization's key never syncs.
    fn select_scope(&self, final_scope: CutoffScope) -> CutoffScope {
        let is_device = self.get_grant_record().issuer.is_some()
            || self.grant == GrantId::for_creator(&self.state.get_repository());
        match self.has_provisional_cutoffs && is_device {
            true => CutoffScope::Provisional,
            false => final_scope,
        }
    }

    fn apply_removal(
        mut self,
        plan: RemovalPlan,
        scope: CutoffScope,
    ) -> Result<(RemovalPlan, Vec<VerifiedSegment>)> {
        self.push_revocations(&plan, scope)?;
        // A cutoff can also undo grants, so the new epoch's recipients come from the resulting state.
        let mut segments = self.take_verified_segments()?;
        let mut sink = DiscardingSink(self.history);
        let outcome = Arc::make_mut(&mut self.state).append(&mut sink, segments.clone())?;
        if let Some(rejection) = outcome.rejection {
            return Err(rejection.into());
        }
        self.epoch_key = None;
        self.get_epoch_key()?;
        segments.extend(self.finish()?);
        Ok((plan, segments))
    }

    /// Writes the revocations of `plan`, and gives `scope` to those of the devices that can have revoked anything, and of the withdrawn invitations.
    fn push_revocations(&mut self, plan: &RemovalPlan, scope: CutoffScope) -> Result<()> {
        let (state, mut ids) = (self.state.clone(), Vec::<OperationId>::new());
        let issuers = iter_grants(&state).filter_map(|grant| state.get_grant(&grant.issuer?));
        let issuers = HashSet::<PeerKey>::from_iter(issuers.map(|grant| grant.key.signing));
        for revoke in &plan.revocations {
            self.start_segment(&revoke.cutoff)?;
            let id = self.push_body(Body::Revoke(revoke.clone()))?.id;
            let has_scope = state.get_grant(&revoke.grant).is_some_and(|grant| {
                scope != CutoffScope::Full
                    && match grant.invitation {
                        None => grant.role == Role::Admin || issuers.contains(&grant.key.signing),
                        Some(_) => {
                            grant.role > Role::Reader
                                && self.withdrawn_keys.contains(&grant.key.signing)
                        }
                    }
            });
            ids.extend(has_scope.then_some(id));
        }
        (scope.create_bodies(&ids)).try_for_each(|body| self.push_body(body).map(drop))
    }

    fn select_epoch(&mut self) -> Result<EpochKey> {
        if self
            .state
            .get_membership()
            .is_contested(&self.author.keyring.get_secret().get_peer_key())
        {
            return Err(Error::Contested);
        }
        let plan = self.share_planned_keys()?;
        if plan.is_former_key {
            let repository = self.state.get_repository();
            return Err(Error::Revoked { repository });
        }
        for epoch in &plan.usable_epochs {
            if let Some(key) = self
                .author
                .keyring
                .get_key(self.history, &self.state, epoch)?
            {
                return Ok(key);
            }
        }
        let key = EpochKey::generate(&mut self.rng);
        self.push_seals(&key, true, &plan.members).map(|()| key)
    }

    fn share_planned_keys(&mut self) -> Result<EpochPlan> {
        let (state, now_s, keyring) = (&self.state, self.author.now_s, &mut self.author.keyring);
        let own_key = keyring.get_secret().get_public_key();
        let plan = EpochPlan::new(self.history, state, &own_key, now_s)?;
        // The seals of a contested device or a former key do not count, so it would repeat them forever.
        let bodies =
            match state.get_membership().is_contested(&own_key.signing) || plan.is_former_key {
                true => Vec::new(),
                false => plan.create_sharing_bodies(self.history, state, keyring, &mut self.rng)?,
            };
        if bodies.is_empty() {
            let epoch = plan.usable_epochs.first().copied().unwrap_or_default();
            self.author.epoch_checkpoint = EpochCheckpoint::new(state, now_s, epoch);
        }
        for body in bodies {
            self.push_body(body)?;
        }
        Ok(plan)
    }

    /// Returns the keys of the stored epochs that this device can open, newest first.
    fn list_epoch_keys(&mut self) -> Result<Vec<EpochKey>> {
        let open_epoch = |epoch| {
            self.author
                .keyring
                .get_key(self.history, &self.state, &epoch)
                .transpose()
        };
        list_epochs(&self.state)
            .into_iter()
            .filter_map(open_epoch)
            .collect()
    }

    /// Appends a grant whose label is under the first of `epoch_keys`, and returns those that it cannot hold.
    fn push_grant(
        &mut self,
        key: &DeviceKey,
        role: Role,
        [name, device_name]: [&str; 2],
        invitation: Option<InvitationTerms>,
        mut epoch_keys: Vec<EpochKey>,
    ) -> Result<(GrantId, Vec<EpochKey>)> {
        let device_label = format_device_label(self.author.now_s, device_name);
        let names = &[name, &device_label][..1 + usize::from(!device_label.is_empty())];
        let label = epoch_keys
            .first()
            .map(|epoch_key| epoch_key.encrypt_label(names, &mut self.rng));
        let label = label.transpose()?.unwrap_or_default();
        let excess_keys = epoch_keys.split_off(epoch_keys.len().min(MAX_SEALS_PER_OPERATION));
        let seals = (epoch_keys.iter())
            .map(|epoch_key| Ok((epoch_key.get_id(), epoch_key.seal(key, &mut self.rng)?)))
            .collect::<Result<_>>()?;
        let grant = Grant {
            key: *key,
            role,
            seals,
            label,
            invitation,
        };
        // With many heads an operation names only some, and a grant must follow each known removal of its key.
        let records = self.state.get_membership_records().iter().rev();
        let revocations = records.filter(|record| {
            matches!(&record.body, Body::Revoke(revoke)
                if self.state.get_grant(&revoke.grant).is_some_and(|grant| grant.key.signing == key.signing))
        });
        let dependencies = Vec::from_iter(
            revocations
                .take(MAX_CUTOFF_COUNT)
                .map(|record| record.locator),
        );
        if !dependencies.is_empty() {
            self.start_segment(&dependencies)?;
        }
        let locator = self.push_body(Body::Grant(Box::new(grant)))?;
        Ok((GrantId(locator.id.0), excess_keys))
    }

    fn push_seals(
        &mut self,
        key: &EpochKey,
        starts_epoch: bool,
        recipients: &[DeviceKey],
    ) -> Result<()> {
        for keys in seal_epoch(key, starts_epoch, recipients, &mut self.rng) {
            self.push_body(Body::Keys(keys))?;
        }
        Ok(())
    }
}

/// Lets a copy of the state admit this transaction's segments, which refer only to stored operations
/// and to the tip of their own log.
struct DiscardingSink<'a>(&'a dyn History);

impl SegmentSource for DiscardingSink<'_> {
    forward_reads!(self => self.0; find_entry, read_segments);
}

impl SegmentSink for DiscardingSink<'_> {
    fn insert(&mut self, _: &RepositoryId, _: Admission) -> Result<(), StorageError> {
        Ok(())
    }
}
