//! Gives the other devices of this device's person the repositories that it gets after their link.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use gannet_core::{Body, DeviceKey, InvitationTerms, MemberState, PeerKey, RepositoryState};
use gannet_model::kinds::DEVICE_REPORT;

use super::{DEFAULT_LIFETIME, compute_expiry_s, discovery::JoinRecord};
use crate::{
    Device, Repository, Result,
    member::{find_sponsor, iter_grants, list_redemptions},
    network::{self, SyncOptions},
};

/// The devices that this one linked or was linked by, each with the repositories that can record its removal.
type OwnDevices = BTreeMap<DeviceKey, Vec<Repository>>;

type MissingLinks = (DeviceKey, Vec<Repository>, Vec<Repository>);

impl Device {
    /// Links the person's other devices to those of `repositories` that lack them, and returns whether it did.
    ///
    /// A device may have been removed meanwhile, so it first pulls every repository that has the device, and gives
    /// it nothing unless all of those pulls succeed.
    pub fn extend_links(&self, repositories: &[Repository], options: &SyncOptions) -> Result<bool> {
        let missing = self.list_missing_links(repositories)?;
        let configs = self.get_registry().load()?;
        let witness_ids = missing.iter().flat_map(|(_, witnesses, _)| witnesses);
        let mut remotes = Vec::new();
        for id in BTreeSet::from_iter(witness_ids.map(Repository::get_id)) {
            let known = configs
                .get(&id)
                .into_iter()
                .flat_map(|config| &config.remotes);
            remotes.extend(known.map(|remote| (id, remote.clone())));
        }
        let (synced, _) = network::exchange_as(self, self.get_secret()?, remotes, options)?;
        if synced.is_empty() {
            return Ok(false);
        }
        let mut changed = BTreeMap::new();
        for (key, witnesses, targets) in self.list_missing_links(repositories)? {
            if let Some(witness) = witnesses.first()
                && (witnesses.iter()).all(|witness| synced.contains(&witness.get_id()))
            {
                let mut name = String::new();
                for witness in &witnesses {
                    if name.is_empty() {
                        let details = witness.list_device_details()?.remove(&key.signing);
                        name = details.unwrap_or_default().name;
                    }
                }
                (targets.iter()).try_for_each(|repository| repository.link_device(&key, &name))?;
                changed.insert(witness.get_id(), witness.clone());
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
        let configs = self.get_registry().load()?;
        self.update_join_record(|record| {
            record.has_links = Some(true);
            if let Some(linker) = linker {
                (record.removed_devices.values_mut())
                    .for_each(|keys| _ = keys.remove(&linker.to_string()));
            }
            if let Some(linker) = linker.map(|key| key.to_string())
                && record.linkers.insert(linker.clone())
            {
                let ids = configs.keys().map(|id| id.to_string());
                record.earlier_repositories.insert(linker, ids.collect());
            }
        })
    }

    /// Records that the user of the new device link `key` is trusted, whatever the repositories that were left recorded.
    pub(super) fn record_renewed_link(&self, key: &DeviceKey) -> Result<()> {
        self.update_join_record(|record| {
            if !record.removed_devices.is_empty() {
                record.renewed_links.insert(key.signing.to_string());
            }
        })
    }

    /// Removes from the `removed_devices` of `record` each device that has used one of its `renewed_links`.
    fn apply_renewed_links(&self, record: &mut JoinRecord) -> Result<()> {
        if record.renewed_links.is_empty() {
            return Ok(());
        }
        for repository in self.list_repositories()? {
            for (link, redemptions) in list_redemptions(&*repository.get_state()?) {
                if let [grant] = redemptions[..]
                    && record.renewed_links.contains(&link.key.signing.to_string())
                {
                    let key = grant.key.signing.to_string();
                    (record.removed_devices.values_mut()).for_each(|keys| _ = keys.remove(&key));
                }
            }
        }
        Ok(())
    }

    /// Records the own devices that `repository` has removed, or may have, so that they get nothing after it is left.
    pub(crate) fn record_removed_devices(&self, repository: &Repository) -> Result<()> {
        let mut record = self.read_join_record()?;
        if record.has_links == Some(false) {
            return Ok(());
        }
        let mut keys = self.list_linked_devices(&record)?;
        let state = repository.get_state()?;
        let removed_keys = repository.list_distrusted_keys(&state)?;
        keys.retain(|key| removed_keys.contains(&key.signing));
        let id = repository.get_id().to_string();
        let has_entry = !keys.is_empty() || record.removed_devices.contains_key(&id);
        if !has_entry && record.renewed_links.is_empty() {
            return Ok(());
        }
        // `repository` may have the only use of a renewed link.
        self.apply_renewed_links(&mut record)?;
        if has_entry {
            let keys = keys.iter().map(|key| key.signing.to_string());
            record.removed_devices.insert(id, keys.collect());
        }
        self.update_join_record(|stored| {
            stored.removed_devices.extend(record.removed_devices);
            // A link that is older than a recorded removal must not undo it.
            if has_entry {
                stored.renewed_links.clear();
            }
        })
    }

    /// Returns each own device that some of `repositories` lack, the repositories that have it, and those that lack it.
    fn list_missing_links(&self, repositories: &[Repository]) -> Result<Vec<MissingLinks>> {
        let (own_key, mut missing) = (self.get_key()?.signing, Vec::new());
        for (key, witnesses) in self.list_own_devices()? {
            let (configs, record) = (self.get_registry().load()?, self.read_join_record()?);
            let earlier_ids = record.earlier_repositories.get(&key.signing.to_string());
            let mut targets = Vec::new();
            for repository in repositories {
                let (id, state) = (repository.get_id(), repository.get_state()?);
                let membership = state.get_membership();
                if (membership.get_member_state(&key.signing) == MemberState::Unknown
                    || membership.has_only_void_grants(&key.signing))
                    && membership.is_member(&own_key)
                    && earlier_ids.is_none_or(|ids| !ids.contains(&id.to_string()))
                    && (configs.get(&id)).is_some_and(|config| !config.remotes.is_empty())
                    && !repository.list_distrusted_keys(&state)?.contains(&own_key)
                {
                    targets.push(repository.clone());
                }
            }
            missing.extend((!targets.is_empty()).then_some((key, witnesses, targets)));
        }
        Ok(missing)
    }

    /// Returns the person's other devices, without any that a repository has removed, or may have.
    fn list_own_devices(&self) -> Result<OwnDevices> {
        let mut record = self.read_join_record()?;
        let keys = self.list_linked_devices(&record)?.into_iter();
        let mut devices = OwnDevices::from_iter(keys.map(|key| (key, Vec::new())));
        if devices.is_empty() {
            return Ok(devices);
        }
        self.apply_renewed_links(&mut record)?;
        let mut removed_devices = record.removed_devices;
        for repository in self.list_repositories()? {
            removed_devices.remove(&repository.get_id().to_string());
            let state = repository.get_state()?;
            let removed_keys = repository.list_distrusted_keys(&state)?;
            let has_remote = !repository.get_config()?.remotes.is_empty();
            devices.retain(|key, witnesses| {
                if has_remote && state.get_membership().is_member(&key.signing) {
                    witnesses.push(repository.clone());
                }
                !removed_keys.contains(&key.signing)
            });
        }
        let removed_keys = BTreeSet::from_iter(removed_devices.into_values().flatten());
        devices.retain(|key, _| !removed_keys.contains(&key.signing.to_string()));
        Ok(devices)
    }

    /// Returns the devices that this one linked or was linked by, removed or not.
    fn list_linked_devices(&self, record: &JoinRecord) -> Result<BTreeSet<DeviceKey>> {
        let mut devices = BTreeSet::new();
        if record.has_links == Some(false) {
            return Ok(devices);
        }
        let (own_key, repositories) = (self.get_key()?.signing, self.list_repositories()?);
        let mut has_links = false;
        for repository in &repositories {
            let state = repository.get_state()?;
            has_links |= has_open_link(&state, &own_key);
            for (linker, linked) in list_links(&state) {
                // Any member can redeem its link for any key, so only the user's own join makes a linker trusted.
                if linked.signing == own_key && record.linkers.contains(&linker.signing.to_string())
                {
                    devices.insert(linker);
                } else if linker.signing == own_key {
                    devices.insert(linked);
                }
            }
        }
        if record.has_links.is_none() && !repositories.is_empty() {
            self.update_join_record(|record| {
                _ = record
                    .has_links
                    .get_or_insert(has_links || !devices.is_empty())
            })?;
        }
        Ok(devices)
    }
}

impl Repository {
    /// Returns the keys in `state` that are removed or contested. If a remote reports this device as removed, it
    /// sends no further removals, so that is every key.
    fn list_distrusted_keys(&self, state: &RepositoryState) -> Result<HashSet<PeerKey>> {
        let (membership, remotes) = (state.get_membership(), self.get_config()?.remotes);
        let is_stale = remotes.iter().any(|remote| remote.has_reported_removal);
        let keys = iter_grants(state).map(|grant| grant.key.signing);
        let is_distrusted = |key: &PeerKey| {
            is_stale
                || !(membership.is_member(key) || membership.has_only_void_grants(key))
                || membership.is_contested(key)
        };
        Ok(keys.filter(is_distrusted).collect())
    }

    /// Creates a device link and uses it for `key`, so that a removal of this device's linked devices includes it.
    fn link_device(&self, key: &DeviceKey, device_name: &str) -> Result<()> {
        self.report_missing_name()?;
        let secret = Device::generate_secret();
        let terms = InvitationTerms {
            expiry_s: compute_expiry_s(DEFAULT_LIFETIME)?,
            is_link: true,
        };
        self.lock()?.run_transaction(|transaction| {
            Ok(transaction.add_grant(
                &secret.get_public_key(),
                transaction.get_role(),
                ["", device_name],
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
pub(crate) fn list_links(state: &RepositoryState) -> impl Iterator<Item = (DeviceKey, DeviceKey)> {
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
    iter_grants(state).any(|grant| {
        grant.invitation.is_some_and(|terms| terms.is_link)
            && state.get_membership().is_invitation(&grant.key.signing)
            && find_sponsor(state, grant).is_some_and(|sponsor| sponsor.key.signing == *linker)
    })
}
