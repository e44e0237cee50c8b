//! Ends the invitations whose secrets a device knew before it was removed from the directory.

use std::collections::HashSet;

use gannet_core::{DeviceKey, PeerKey};

use super::{
    Directory, Organization,
    directory::{Credential, DEPARTURES_DIRECTORY, DeviceRecord, Entry},
};
use crate::{
    DeviceSecret, Error, ModelError, RemovalOptions, Repository, Result, TreePath,
    member::{is_grant_issued, iter_grants, list_redemptions, list_revocations},
};

/// What a removal from an organization's directory did to its open invitations.
#[derive(Clone, Debug, Default)]
pub struct EndedInvitations {
    /// The number of invitations that were revoked in some repository.
    pub invitation_count: usize,
    /// The name of each repository in which some stay open, and the cause.
    pub failures: Vec<(String, String)>,
}

impl Repository {
    /// Ends the invitations of the organization before `keys` are removed from this repository, which is its directory.
    pub(crate) fn end_directory_invitations(
        &self,
        keys: &[DeviceKey],
        is_dry_run: bool,
    ) -> Result<EndedInvitations> {
        let directory = Organization(self.clone()).read_directory()?;
        let devices = (directory.people.values()).flat_map(|person| person.devices.values());
        let departures = keys.iter().map(|key| Entry::Departure {
            key: key.signing,
            is_reviewed: false,
        });
        self.end_invitations(&directory, devices, departures.collect(), is_dry_run)
    }

    /// Ends the invitations that other admins' imports brought to a remote before it held this device's removal of an
    /// admin, who may thus have received them. Returns a description of what it did.
    pub(crate) fn review_departures(&self) -> Result<Vec<String>> {
        if !self.is_organization_directory() {
            return Ok(Vec::new());
        }
        let (organization, tree, state) = (
            Organization(self.clone()),
            self.get_tree()?,
            self.get_state()?,
        );
        let prefix = TreePath::new(DEPARTURES_DIRECTORY)?;
        let (own_key, mut due_keys) = (
            self.get_device().get_key()?.signing,
            Vec::<(PeerKey, u64)>::new(),
        );
        for version in organization
            .read_versions(&tree, Some(&prefix))?
            .into_iter()
            .flatten()
        {
            if let Entry::Departure {
                key,
                is_reviewed: false,
            } = version.entry
                && version.author == own_key
                && !state.get_membership().is_member(&key)
                && let synced_position = self.get_synced_position(&state)?
                && (state.iter_key_grants(&key))
                    .flat_map(|grant| list_revocations(&state, &grant.id))
                    .all(|index| state.get_membership_records()[*index].position <= synced_position)
            {
                due_keys.push((key, version.position));
            }
        }
        let Some(position) = (due_keys.iter().map(|(_, position)| *position).min())
            .filter(|_| organization.require_admin().is_ok())
        else {
            return Ok(Vec::new());
        };
        let _lock = organization.lock_directory()?;
        let versions = organization.read_versions(&tree, None)?;
        let devices = versions
            .iter()
            .flatten()
            .filter_map(|version| match &version.entry {
                Entry::Device { record, .. }
                    if version.position > position && version.author != own_key =>
                {
                    Some(record)
                }
                _ => None,
            });
        let departures = due_keys.iter().map(|(key, _)| Entry::Departure {
            key: *key,
            is_reviewed: true,
        });
        let ended = self.end_invitations(
            &organization.read_directory()?,
            devices,
            departures.collect(),
            false,
        )?;
        let mut descriptions = Vec::from_iter(ended.failures.iter().map(|(name, cause)| {
            format!("an invitation that a removed admin may know stays open in {name}: {cause}")
        }));
        descriptions.extend((ended.invitation_count > 0).then(|| {
            format!("ended {} invitations of a concurrent import, which a removed admin may know; repeat that import for new links", ended.invitation_count)
        }));
        Ok(descriptions)
    }

    /// Revokes the open invitations of `devices`, and writes `entries`. It also blocks the key of each unused invitation,
    /// since an import grants one that an import has revoked again.
    fn end_invitations<'a>(
        &self,
        directory: &Directory,
        devices: impl Iterator<Item = &'a DeviceRecord>,
        mut entries: Vec<Entry>,
        is_dry_run: bool,
    ) -> Result<EndedInvitations> {
        let organization = Organization(self.clone());
        let credentials = devices.flat_map(DeviceRecord::iter_credentials);
        let known_keys =
            HashSet::<_>::from_iter(credentials.filter_map(|credential| match credential {
                Credential::Invitation { seed, .. } => {
                    Some(DeviceSecret::from_seed(**seed).get_peer_key())
                }
                Credential::Key(_) => None,
            }));
        let (mut ended_keys, mut failures) = (HashSet::new(), Vec::new());
        let mut unused_keys = known_keys.clone();
        for (&id, name) in (directory.repositories.iter()).filter(|_| !known_keys.is_empty()) {
            let mut repository = Repository::new(self.get_device().clone(), id);
            if self.local.get_signer()?.get_public_key() != self.get_device().get_key()? {
                repository = repository.with_recovery_key(self.local.get_signer()?.clone());
            }
            let mut revoke_keys = || {
                let state = repository.get_state()?;
                if state.get_position() == 0 {
                    return Err(ModelError::NoHistory { repository: id }.into());
                }
                for (invitation, redemptions) in list_redemptions(&state) {
                    if (redemptions.iter()).any(|grant| is_grant_issued(&state, &grant.id)) {
                        unused_keys.remove(&invitation.key.signing);
                    }
                }
                let mut keys = Vec::from_iter(iter_grants(&state).map(|grant| grant.key));
                keys.retain(|key| {
                    known_keys.contains(&key.signing)
                        && state.get_membership().is_member(&key.signing)
                });
                if !keys.is_empty() {
                    repository.revoke_keys(&keys, &RemovalOptions::default(), is_dry_run)?;
                }
                ended_keys.extend(keys.iter().map(|key| key.signing));
                Ok::<_, Error>(())
            };
            failures.extend(
                revoke_keys()
                    .err()
                    .map(|error| (name.clone(), error.to_string())),
            );
        }
        unused_keys.retain(|key| !directory.blocked_keys.contains(key));
        let has_unused_keys = !unused_keys.is_empty();
        entries.extend(unused_keys.into_iter().map(|key| Entry::Block {
            key,
            is_blocked: true,
            is_removed: false,
            causes: Vec::new(),
        }));
        if !is_dry_run {
            match organization.require_admin() {
                Ok(()) => organization.write_entries(&entries)?,
                // A signer that may not change the directory can still remove its own devices.
                Err(error) if has_unused_keys => {
                    failures.push((self.get_config()?.name, error.to_string()))
                }
                Err(_) => {}
            }
        }
        Ok(EndedInvitations {
            invitation_count: ended_keys.len(),
            failures,
        })
    }
}
