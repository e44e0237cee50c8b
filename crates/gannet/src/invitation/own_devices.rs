//! Gives the other devices of this device's person the repositories that it gets after their link.

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{Body, DeviceKey, InvitationTerms, MemberState, PeerKey, RepositoryState};
use gannet_model::kinds::DEVICE_REPORT;

use super::{DEFAULT_LIFETIME, compute_expiry_s};
use crate::{
    Device, Repository, Result,
    member::{find_sponsor, list_redemptions},
    network::{self, SyncOptions},
};

/// The devices that this one linked or was linked by, each with a repository that records the link.
type OwnDevices = BTreeMap<DeviceKey, Repository>;

impl Device {
    /// Links the person's other devices to those of `repositories` that lack them, and returns whether it did.
    ///
    /// A device may have been removed meanwhile, so it first pulls the repository of each link, and does nothing offline.
    pub fn extend_links(&self, repositories: &[Repository], options: &SyncOptions) -> Result<bool> {
        let missing = self.list_missing_links(repositories)?;
        let witnesses = BTreeMap::from_iter(
            missing
                .iter()
                .map(|(_, _, witness)| (witness.get_id(), witness)),
        );
        let mut remotes = Vec::new();
        for (id, witness) in witnesses {
            remotes.extend(
                witness
                    .get_config()?
                    .remotes
                    .into_iter()
                    .map(|remote| (id, remote)),
            );
        }
        let (synced, _) = network::exchange_as(self, self.get_secret()?, remotes, options)?;
        if synced.is_empty() {
            return Ok(false);
        }
        let mut changed = BTreeMap::new();
        for (repository, key, witness) in self.list_missing_links(repositories)? {
            if synced.contains(&witness.get_id()) {
                repository.link_device(&key)?;
                changed.insert(witness.get_id(), witness);
            }
        }
        // The report tells the other device's daemon to look for new repositories.
        (changed.values()).try_for_each(|witness| witness.report_device(""))?;
        Ok(!changed.is_empty())
    }

    /// Returns a number that grows when another device of this person may have linked this one to a repository.
    /// It is `None` if there is no such device.
    pub fn count_link_signals(&self) -> Result<Option<usize>> {
        let keys = BTreeSet::from_iter(self.list_own_devices()?.into_keys().map(|key| key.signing));
        if keys.is_empty() {
            return Ok(None);
        }
        let mut count = 0;
        for repository in self.list_repositories()? {
            let state = repository.get_state()?;
            let reports = state.get_membership_records().iter().filter(|record| {
                matches!(&record.body, Body::Extension(body) if body.kind == DEVICE_REPORT)
                    && (state.get_grant(&record.grant))
                        .is_some_and(|grant| keys.contains(&grant.key.signing))
            });
            count += reports.count();
        }
        Ok(Some(count))
    }

    /// Records that the user created a device link, or used one of `linker`.
    pub(super) fn record_link(&self, linker: Option<PeerKey>) -> Result<()> {
        self.update_join_record(|record| {
            record.has_links = Some(true);
            record.linkers.extend(linker.map(|key| key.to_string()));
        })
    }

    /// Returns each of `repositories` with an own device that it lacks, and the repository of that device's link.
    fn list_missing_links(
        &self,
        repositories: &[Repository],
    ) -> Result<Vec<(Repository, DeviceKey, Repository)>> {
        let (own_key, mut missing) = (self.get_key()?.signing, Vec::new());
        for (key, witness) in self.list_own_devices()? {
            let configs = self.get_registry().load()?;
            for repository in repositories {
                let state = repository.get_state()?;
                let membership = state.get_membership();
                if membership.is_member(&own_key)
                    && !membership.is_contested(&own_key)
                    && membership.get_member_state(&key.signing) == MemberState::Unknown
                    && (configs.get(&repository.get_id()))
                        .is_some_and(|config| !config.remotes.is_empty())
                {
                    missing.push((repository.clone(), key, witness.clone()));
                }
            }
        }
        Ok(missing)
    }

    /// Returns the person's other devices, without any that a repository has removed.
    fn list_own_devices(&self) -> Result<OwnDevices> {
        let (record, mut devices) = (self.read_join_record()?, OwnDevices::new());
        if record.has_links == Some(false) {
            return Ok(devices);
        }
        let (own_key, mut states, mut has_links) = (self.get_key()?.signing, Vec::new(), false);
        for repository in self.list_repositories()? {
            let state = repository.get_state()?;
            has_links |= has_open_link(&state, &own_key);
            for (linker, linked) in list_links(&state) {
                // Any member can redeem its link for any key, so only the user's own join makes a linker trusted.
                if linked.signing == own_key && record.linkers.contains(&linker.signing.to_string())
                {
                    devices.entry(linker).or_insert(repository.clone());
                } else if linker.signing == own_key {
                    devices.entry(linked).or_insert(repository.clone());
                }
            }
            states.push(state);
        }
        if record.has_links.is_none() && !states.is_empty() {
            self.update_join_record(|record| {
                _ = record
                    .has_links
                    .get_or_insert(has_links || !devices.is_empty())
            })?;
        }
        devices.retain(|key, _| {
            states
                .iter()
                .map(|state| state.get_membership())
                .all(|membership| {
                    membership.get_member_state(&key.signing) != MemberState::Revoked
                        && !membership.is_contested(&key.signing)
                })
        });
        Ok(devices)
    }
}

impl Repository {
    /// Creates a device link and uses it for `key`, so that a removal of this device's linked devices includes it.
    fn link_device(&self, key: &DeviceKey) -> Result<()> {
        let secret = Device::generate_secret();
        let terms = InvitationTerms {
            expiry_s: compute_expiry_s(DEFAULT_LIFETIME)?,
            is_link: true,
        };
        self.lock()?.run_transaction(|transaction| {
            Ok(transaction.add_grant(
                &secret.get_public_key(),
                transaction.get_role(),
                [""; 2],
                Some(terms),
            )?)
        })?;
        let excess_keys = (self.with_recovery_key(secret).lock()?)
            .run_transaction(|transaction| Ok(transaction.redeem_invitation(key, [""; 2])?))?;
        Ok((self.lock()?)
            .run_transaction(|transaction| Ok(transaction.seal_keys(&excess_keys, key)?))?)
    }
}

/// Iterates over the creator and the user of each device link that one device has used.
pub(super) fn list_links(state: &RepositoryState) -> impl Iterator<Item = (DeviceKey, DeviceKey)> {
    (list_redemptions(state).into_iter()).filter_map(
        |(invitation, redemptions)| match redemptions[..] {
            [grant] if invitation.invitation?.is_link => {
                Some((find_sponsor(state, invitation)?.key, grant.key))
            }
            _ => None,
        },
    )
}

/// Returns whether a link of `linker` is unused here.
fn has_open_link(state: &RepositoryState, linker: &PeerKey) -> bool {
    crate::member::iter_grants(state).any(|grant| {
        grant.invitation.is_some_and(|terms| terms.is_link)
            && state.get_membership().is_invitation(&grant.key.signing)
            && find_sponsor(state, grant).is_some_and(|sponsor| sponsor.key.signing == *linker)
    })
}
