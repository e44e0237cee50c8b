//! Removing members, from one repository or from all.

use std::collections::HashSet;

use gannet_core::{Body, Coverage, DeviceKey, MembershipRecord, PeerKey};
use gannet_model::list_removal_targets;

use crate::{
    Device, Member, ModelError, RemovalOptions, RemovalPlan, Repository, Result,
    member::{
        find_active_grant, has_key_prefix, list_linked_keys, prefer_removable, select_members,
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
        self.remove_keys(members, keys, request)
    }

    fn remove_keys(
        &self,
        members: Vec<Member>,
        mut keys: Vec<DeviceKey>,
        request: &RemovalRequest,
    ) -> Result<Removal> {
        let state = self.get_state()?;
        if request.includes_linked
            && let Some(revoker) =
                find_active_grant(&state, &self.local.get_signer()?.get_peer_key())
        {
            let check_key = |key: &DeviceKey| {
                list_removal_targets(&state, revoker, key.signing, &request.options)
            };
            let mut linked = list_linked_keys(&state, &keys);
            linked.retain(|key| check_key(key).is_ok());
            // An earlier removal may have left the linked devices.
            keys.retain(|key| {
                linked.is_empty()
                    || !matches!(check_key(key), Err(ModelError::AlreadyRemoved { .. }))
            });
            keys.extend(linked);
        }
        let plan = self.revoke_keys(&keys, &request.options, request.is_dry_run)?;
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
            removed,
            remaining,
            plan,
            ended_invitations: match request.options.widen {
                true => EndedInvitations::default(),
                false => self.end_directory_invitations(request.is_dry_run)?,
            },
        })
    }

    pub(crate) fn revoke_keys(
        &self,
        keys: &[DeviceKey],
        options: &RemovalOptions,
        is_dry_run: bool,
    ) -> Result<RemovalPlan> {
        self.lock()?
            .append_transaction(|transaction| match is_dry_run {
                true => {
                    Ok::<_, crate::Error>((transaction.plan_removal(keys, options)?, Vec::new()))
                }
                false => Ok(transaction.remove_members(keys, options)?),
            })
    }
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
        if !request.is_dry_run && !request.options.widen {
            self.block_keys(&keys)?;
        }
        let remove_from = |(repository, members): (Repository, Result<Vec<Member>>)| {
            let result = members.and_then(|members| {
                let is_selected =
                    |member: &&Member| keys.iter().any(|key| key.signing == member.key.signing);
                let present = prefer_removable(
                    members.iter().filter(is_selected).collect(),
                    &request.options,
                );
                (!present.is_empty())
                    .then(|| repository.remove_keys(members, present, request))
                    .transpose()
            });
            match result {
                Err(crate::Error::Model(ModelError::AlreadyRemoved { .. })) => None,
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
