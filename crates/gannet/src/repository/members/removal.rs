//! Removing members, from one repository or from all.

use std::collections::HashSet;

use gannet_core::{
    Body, Coverage, DeviceKey, GrantRecord, MembershipRecord, PeerKey, RepositoryState, Role,
};
use gannet_model::list_removal_targets;

use crate::{
    Device, Member, ModelError, RemovalOptions, RemovalPlan, Repository, Result,
    invitation::{InvitationState, InvitationSummary, list_links},
    member::{
        find_active_grant, has_key_prefix, is_grant_issued, is_grant_revoked, iter_grants,
        list_contest_losers, list_redemptions, prefer_removable, select_members,
    },
    organization::EndedInvitations,
};

/// Which members to remove, and how.
#[derive(Clone, Debug, Default)]
pub struct RemovalRequest {
    /// Each is a device's key, a prefix of it, or the name of one person's devices.
    pub selectors: Vec<String>,
    /// Whether the devices that they linked are removed too.
    pub includes_linked: bool,
    /// The cutoff, which applies to each.
    pub options: RemovalOptions,
    /// Whether nothing is written.
    pub is_dry_run: bool,
}

/// What a [`RemovalRequest`] did in one repository.
#[derive(Clone, Debug, Default)]
pub struct Removal {
    /// The removed devices.
    pub removed: Vec<Member>,
    /// The devices that those added, directly or through others, and that stay members.
    pub remaining: Vec<Member>,
    /// The addresses of the relays that they announced, which members stop using unless an admin announces them again.
    pub announced_relays: Vec<String>,
    /// The open invitations of this repository that end.
    pub revoked_invitations: Vec<InvitationSummary>,
    /// The other members whose removal or lower role a wider cutoff puts into effect, each with its new role.
    pub affected: Vec<(Member, Option<Role>)>,
    /// The revocations and their counts.
    pub plan: RemovalPlan,
    /// In an organization's directory, the invitations that ended because the removed devices knew their secrets.
    pub ended_invitations: EndedInvitations,
}

impl super::MemberManager<'_> {
    /// Returns the keys whose revocation a relay of this device has not acknowledged, so that it may still serve them.
    pub fn list_unshared_revocations(&self) -> Result<HashSet<PeerKey>> {
        let state = self.repository.get_state()?;
        let mut relays = self.repository.list_known_remotes(&state)?;
        relays.retain(|remote| remote.is_relay);
        let is_shared = |record| {
            !relays.is_empty()
                && relays
                    .iter()
                    .all(|relay| is_record_held(record, &relay.held))
        };
        let keys =
            (state.get_membership_records().iter()).filter_map(|record| match &record.body {
                Body::Revoke(revoke) if !is_shared(record) => {
                    Some(state.get_grant(&revoke.grant)?.key.signing)
                }
                _ => None,
            });
        Ok(keys.collect())
    }
}

impl Repository {
    /// Revokes every grant of the device `key` and starts an epoch without it, offline.
    ///
    /// Its operations beyond the cutoff stay in the history and leave the tree, on every device. A later
    /// call with [`RemovalOptions::widen`] brings back those that have arrived since.
    pub fn remove_member(&self, key: &DeviceKey, options: &RemovalOptions) -> Result<RemovalPlan> {
        self.revoke_keys(&[*key], options, false)
    }

    /// Removes the members that `request` selects, all or none, with one key rotation.
    pub fn remove_members(&self, request: &RemovalRequest) -> Result<Removal> {
        let members = self.list_members()?;
        let mut keys = Vec::new();
        for selector in &request.selectors {
            // The status names an invitation if its revocation excludes the work of a device that used it.
            if request.options.widen
                && let Some(invitation) = (self.list_invitations()?.iter())
                    .find(|invitation| has_key_prefix(&invitation.key, selector))
            {
                keys.push(invitation.key);
            } else {
                keys.extend(select_members(&members, selector, &request.options)?);
            }
        }
        let used_invitations = list_used_invitations(&*self.get_state()?, &keys);
        self.remove_keys(members, keys, &used_invitations, request)
    }

    /// Removes `keys`, and ends those of `used_invitations` that are still open here.
    fn remove_keys(
        &self,
        members: Vec<Member>,
        mut keys: Vec<DeviceKey>,
        used_invitations: &[DeviceKey],
        request: &RemovalRequest,
    ) -> Result<Removal> {
        let state = self.get_state()?;
        if request.options.widen {
            if let Some(loser) = list_contest_losers(&state).into_iter().find(|loser| {
                keys.iter().any(|key| key.signing == loser.key.signing)
                    && iter_grants(&state).all(|grant| {
                        grant.key.signing != loser.key.signing
                            || !is_grant_issued(&state, &grant.id)
                    })
            }) {
                return Err(ModelError::LostContest {
                    key: loser.key.signing,
                }
                .into());
            }
            let revoked = iter_grants(&state).filter(|grant| is_grant_revoked(&state, &grant.id));
            let revoked_keys =
                HashSet::<PeerKey>::from_iter(revoked.map(|grant| grant.key.signing));
            match keys.first().map(|key| key.signing) {
                Some(key) if keys.iter().all(|key| !revoked_keys.contains(&key.signing)) => {
                    return Err(ModelError::NotRemoved { key }.into());
                }
                _ => keys.retain(|key| revoked_keys.contains(&key.signing)),
            }
        }
        let mut invitations = Vec::new();
        if let Some(revoker) = find_active_grant(&state, &self.local.get_signer()?.get_peer_key()) {
            let check_key = |key: &DeviceKey| {
                list_removal_targets(&state, revoker, key.signing, &request.options)
            };
            let mut linked = Vec::new();
            if request.includes_linked {
                linked = self.list_removable_links(&state, &keys)?;
                linked.retain(|key| check_key(key).is_ok());
            }
            invitations.extend(used_invitations.iter().filter(|key| {
                !request.options.widen && state.get_membership().is_invitation(&key.signing)
            }));
            // An earlier removal may have left the linked devices or the invitations.
            keys.retain(|key| {
                (linked.is_empty() && invitations.is_empty())
                    || !matches!(check_key(key), Err(ModelError::AlreadyRemoved { .. }))
            });
            keys.extend(linked);
        }
        let targets = [&keys[..], &invitations].concat();
        let open_invitations = self.list_invitations()?;
        // These end first, since a removal that is repeated after an interruption stops at the removed device.
        let mut ended_invitations = EndedInvitations::default();
        if !request.options.widen && self.is_organization_directory() {
            self.revoke_keys(&targets, &request.options, true)?;
            ended_invitations = self.end_directory_invitations(&keys, request.is_dry_run)?;
        }
        let plan = self.revoke_keys(&targets, &request.options, request.is_dry_run)?;
        let affected = (members.iter()).filter_map(|member| {
            Some((
                member.clone(),
                *plan.restored_role_changes.get(&member.key.signing)?,
            ))
        });
        let affected = Vec::from_iter(affected);
        let (removed, mut remaining): (Vec<_>, Vec<_>) = (members.into_iter())
            .partition(|member| keys.iter().any(|key| key.signing == member.key.signing));
        // The wider cutoff of an invitation admits the device that used it.
        let state = self.get_state()?;
        remaining.retain(|member| {
            plan.granted_keys.contains(&member.key)
                && (!member.is_revoked || state.get_membership().is_member(&member.key.signing))
        });
        Ok(Removal {
            announced_relays: self.list_relays_announced_by(&keys)?,
            revoked_invitations: select_ending_invitations(&state, open_invitations, &plan),
            affected,
            removed,
            remaining,
            plan,
            ended_invitations,
        })
    }

    /// Returns the open invitations that `plan`, which is not applied yet, ends.
    pub(super) fn list_ending_invitations(
        &self,
        plan: &RemovalPlan,
    ) -> Result<Vec<InvitationSummary>> {
        Ok(select_ending_invitations(
            &*self.get_state()?,
            self.list_invitations()?,
            plan,
        ))
    }

    /// Returns the devices that `keys` linked, without this device and those that it linked.
    fn list_removable_links(
        &self,
        state: &RepositoryState,
        keys: &[DeviceKey],
    ) -> Result<Vec<DeviceKey>> {
        let (mut linked, own_key) = (
            self.list_linked_keys(state, keys)?,
            self.get_device().get_key()?,
        );
        if linked.iter().any(|key| key.signing == own_key.signing) {
            let own_links = self.list_linked_keys(state, &[own_key])?;
            linked.retain(|key| key.signing != own_key.signing && !own_links.contains(key));
        }
        Ok(linked)
    }

    pub(crate) fn revoke_keys(
        &self,
        keys: &[DeviceKey],
        options: &RemovalOptions,
        is_dry_run: bool,
    ) -> Result<RemovalPlan> {
        self.revoke_and_withdraw_keys(keys, &[], options, is_dry_run)
    }

    /// As [`Self::revoke_keys`]. An organization's import can undo the revocations of `withdrawn_keys`, which are among `keys`.
    pub(crate) fn revoke_and_withdraw_keys(
        &self,
        keys: &[DeviceKey],
        withdrawn_keys: &[PeerKey],
        options: &RemovalOptions,
        is_dry_run: bool,
    ) -> Result<RemovalPlan> {
        let mut writer = self.lock()?;
        let plan = writer.run_transaction(|transaction| {
            Ok(transaction.confirm_contest_winners(keys, options, is_dry_run)?)
        })?;
        if is_dry_run {
            return Ok(plan);
        }
        writer.append_transaction(|mut transaction| {
            transaction.has_provisional_cutoffs = true;
            transaction.withdrawn_keys = withdrawn_keys.iter().copied().collect();
            let (plan, segments) = transaction.remove_members(keys, options)?;
            self.record_pending_withdrawals(keys, withdrawn_keys, &segments)?;
            Ok::<_, crate::Error>((plan, segments))
        })
    }
}

/// Returns the open ones of `invitations` that `plan` revokes.
fn select_ending_invitations(
    state: &RepositoryState,
    mut invitations: Vec<InvitationSummary>,
    plan: &RemovalPlan,
) -> Vec<InvitationSummary> {
    let grants = (plan.revocations.iter()).filter_map(|revoke| state.get_grant(&revoke.grant));
    let keys = HashSet::<PeerKey>::from_iter(grants.map(|grant| grant.key.signing));
    invitations.retain(|invitation| {
        invitation.state == InvitationState::Open && keys.contains(&invitation.key.signing)
    });
    invitations
}

/// Returns the invitations that `keys` used in `state`.
fn list_used_invitations(state: &RepositoryState, keys: &[DeviceKey]) -> Vec<DeviceKey> {
    let is_selected =
        |grant: &&GrantRecord| keys.iter().any(|key| key.signing == grant.key.signing);
    let invitations = list_redemptions(state).into_iter();
    invitations
        .filter(|(_, redemptions)| redemptions.iter().any(is_selected))
        .map(|(invitation, _)| invitation.key)
        .collect()
}

/// Returns the devices that `keys` linked in some of `repositories` with a device link, and that have written an operation there.
/// Any member can link any key, so only that shows that the device accepted the link. One that a plain grant added may be a colleague's.
fn list_confirmed_links(repositories: &[Repository], keys: &[DeviceKey]) -> Result<Vec<DeviceKey>> {
    let (mut all_keys, mut known_count) = (keys.to_vec(), 0);
    while known_count < all_keys.len() {
        known_count = all_keys.len();
        // A repository that cannot be read has its own error.
        for (repository, state) in (repositories.iter())
            .filter_map(|repository| Some((repository, repository.get_state().ok()?)))
        {
            let links = Vec::from_iter(list_links(&state));
            for key in repository.list_removable_links(&state, &all_keys)? {
                let has_device_link = links.iter().any(|(linker, linked)| {
                    linked.signing == key.signing
                        && all_keys.iter().any(|other| other.signing == linker.signing)
                });
                let mut authors =
                    (state.iter_branches()).map(|(index, _)| state.get_branch_author(index));
                if has_device_link && authors.any(|author| author == Some(key.signing)) {
                    all_keys.push(key);
                }
            }
        }
    }
    Ok(all_keys.split_off(keys.len()))
}

pub(super) fn is_record_held(record: &MembershipRecord, held: &Coverage) -> bool {
    record.position <= held.get_position()
        || record.point.sequence < held.get_limit(record.point.branch)
}

impl Device {
    /// Applies `request` to each of `repositories` that has a selected device, and returns their results.
    ///
    /// A name selects the same devices in all of them, whatever they are called there. A repository in which
    /// this device may not remove them has an error, and the others go on.
    pub fn remove_members(
        &self,
        repositories: Vec<Repository>,
        request: &RemovalRequest,
    ) -> Result<Vec<(Repository, Result<Removal>)>> {
        let member_lists = Vec::from_iter(repositories.iter().map(Repository::list_members));
        let all_members = Vec::from_iter(member_lists.iter().flatten().flatten().cloned());
        let mut keys = Vec::new();
        for selector in &request.selectors {
            keys.extend(select_members(&all_members, selector, &request.options)?);
        }
        if request.includes_linked {
            keys.extend(list_confirmed_links(&repositories, &keys)?);
        }
        let states = repositories.iter().flat_map(Repository::get_state);
        let used_invitations =
            Vec::from_iter(states.flat_map(|state| list_used_invitations(&state, &keys)));
        if !request.is_dry_run && !request.options.widen {
            self.block_keys(&keys)?;
        }
        let links = (repositories.iter())
            .flat_map(|repository| repository.list_linked_keys(&*repository.get_state()?, &keys));
        let mut unconfirmed_keys = Vec::from_iter(links.flatten());
        unconfirmed_keys.retain(|key| request.includes_linked && Some(*key) != self.get_key().ok());
        let remove_from = |(repository, members): (Repository, Result<Vec<Member>>)| {
            let result = members.and_then(|members| {
                let is_selected =
                    |member: &&Member| keys.iter().any(|key| key.signing == member.key.signing);
                let present = prefer_removable(
                    members.iter().filter(is_selected).collect(),
                    &request.options,
                );
                let state = repository.get_state()?;
                let has_invitation = !request.options.widen
                    && (used_invitations.iter())
                        .any(|key| state.get_membership().is_invitation(&key.signing));
                let mut linked = members.clone();
                linked
                    .retain(|member| !member.is_revoked && unconfirmed_keys.contains(&member.key));
                let mut removal = match !present.is_empty() || has_invitation {
                    true => repository.remove_keys(members, present, &used_invitations, request)?,
                    false if linked.is_empty() => return Ok(None),
                    false => Removal::default(),
                };
                let listed = Vec::from_iter(
                    removal
                        .removed
                        .iter()
                        .chain(&removal.remaining)
                        .map(|member| member.key),
                );
                removal.remaining.extend(
                    linked
                        .into_iter()
                        .filter(|member| !listed.contains(&member.key)),
                );
                Ok(Some(removal))
            });
            match result {
                Err(crate::Error::Model(
                    ModelError::AlreadyRemoved { .. } | ModelError::NotRemoved { .. },
                )) => None,
                result => Some((repository, result.transpose()?)),
            }
        };
        Ok(repositories
            .into_iter()
            .zip(member_lists)
            .filter_map(remove_from)
            .collect())
    }
}
