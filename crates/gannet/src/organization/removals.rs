//! Ends the grants that an import wrote concurrently with a removal, in any repository of the organization.
//!
//! Only a device that has applied the removal does so. Any other may merely lack the remover's revocation, and would
//! exclude the work that its cutoff keeps.

use std::collections::{BTreeSet, HashMap};

use gannet_core::{DeviceKey, PeerKey, RepositoryId};

use super::{
    Directory, NAME_PREFIX, Organization,
    directory::{Person, Presence},
    planner::{Plan, Planner},
};
use crate::{
    Repository, Result,
    member::{find_active_grant, find_sponsor},
};

/// The file with the keys whose removal a command on this device has applied to all repositories.
const APPLIED_EXTENSION: &str = "applied-removals";

impl Repository {
    /// Revokes the grants that an import gave to a removed device: in every repository if this one is a directory, else in
    /// this one. It grants nothing. Returns a description of each removal, and of each such grant that stays.
    pub(crate) fn apply_directory_removals(&self) -> Result<Vec<String>> {
        if self.is_organization_directory() {
            return Organization(self.clone()).revoke_concurrent_grants(None);
        }
        // The grant can arrive after the directory's change.
        let (device, mut descriptions) = (self.get_device(), Vec::new());
        let configs = device.get_registry().load()?;
        for (id, _) in (configs.iter()).filter(|(_, config)| config.name.starts_with(NAME_PREFIX)) {
            let organization = Organization(Repository::new(device.clone(), *id));
            let (keys, state) = (organization.read_applied_removals()?, self.get_state()?);
            if keys.iter().any(|key| state.get_membership().is_member(key)) {
                descriptions.extend(organization.revoke_concurrent_grants(Some(self.get_id()))?);
            }
        }
        Ok(descriptions)
    }
}

impl Organization {
    /// Records that a command on this device revokes every grant of `keys` that it holds.
    pub(super) fn record_applied_removals(
        &self,
        keys: impl Iterator<Item = PeerKey>,
    ) -> Result<()> {
        let keys = Vec::from_iter(keys.map(|key| key.to_string()));
        if keys.is_empty() {
            return Ok(());
        }
        Ok(
            (self.0.local).update_json(APPLIED_EXTENSION, |applied: &mut BTreeSet<String>| {
                applied.extend(keys);
                Ok(())
            })?,
        )
    }

    fn read_applied_removals(&self) -> Result<BTreeSet<PeerKey>> {
        let keys: BTreeSet<String> = self.0.local.read_json(APPLIED_EXTENSION)?;
        Ok(keys.iter().filter_map(|key| key.parse().ok()).collect())
    }

    /// Drops the records of the removals that `directory` has undone, since another device may make the next one.
    fn prune_applied_removals(&self, directory: &Directory, planner: &Planner) -> Result<()> {
        let mut undone_keys = self.read_applied_removals()?;
        for device in planner.list_removed_devices(directory) {
            device
                .keys
                .iter()
                .for_each(|key| _ = undone_keys.remove(key));
        }
        if undone_keys.is_empty() {
            return Ok(());
        }
        Ok(
            (self.0.local).update_json(APPLIED_EXTENSION, |applied: &mut BTreeSet<String>| {
                undone_keys
                    .iter()
                    .for_each(|key| _ = applied.remove(&key.to_string()));
                Ok(())
            })?,
        )
    }

    /// As [`Repository::apply_directory_removals`], in `only_repository` or else in all.
    fn revoke_concurrent_grants(
        &self,
        only_repository: Option<RepositoryId>,
    ) -> Result<Vec<String>> {
        if self.require_admin().is_err() {
            return Ok(Vec::new());
        }
        let _lock = self.lock_directory()?;
        let (directory, mut planner) = (self.read_directory()?, Planner::default());
        let has_removal = |person: &Person| {
            person.get_presence() == Presence::Removed
                || (person.devices.values()).any(|device| device.presence == Presence::Removed)
        };
        if directory.removed_keys.is_empty() && !directory.people.values().any(has_removal) {
            self.prune_applied_removals(&directory, &planner)?;
            return Ok(Vec::new());
        }
        self.load_repositories(&directory, &mut planner)?;
        self.prune_applied_removals(&directory, &planner)?;
        let (own_key, applied_keys) = (
            self.0.get_device().get_key()?,
            self.read_applied_removals()?,
        );
        planner.removed_keys = directory.removed_keys.clone();
        planner.plan_changes(&directory, self.0.get_id(), &own_key, &[]);
        // By the grants that an import can have written, whether this device has applied the removal.
        let mut candidates = HashMap::new();
        for device in planner.list_removed_devices(&directory) {
            let is_applied = device.keys.iter().any(|key| applied_keys.contains(key));
            let roles = directory.resolve_listed_roles(device.person).into_iter();
            for (id, _) in roles.filter(|(_, role)| role.is_some()) {
                candidates.extend(device.keys.iter().map(|key| ((id, *key), is_applied)));
            }
        }
        // The admin that wrote a withdrawal has revoked the key there.
        candidates.retain(|pair, _| {
            only_repository.is_none_or(|id| id == pair.0)
                && !directory.withdrawals.contains_key(pair)
        });
        let (mut descriptions, mut withdrawals) = (Vec::new(), Vec::new());
        for (id, mut plan) in planner.plans {
            let Some(name) = directory.repositories.get(&id) else {
                continue;
            };
            let (mut keys, mut reported_keys) = (Vec::new(), Vec::new());
            for key in &plan.removals {
                // Where the key has a revocation, the repository's own history shows which grants are concurrent.
                if let Some(&is_applied) = candidates.get(&(id, key.signing))
                    && *key != own_key
                    && plan.withdrawals.contains(&key.signing)
                    && plan.has_only_unrevoked_grants(&key.signing)
                {
                    // A grant of this device follows its own removal.
                    let sponsor = find_active_grant(&plan.state, &key.signing)
                        .and_then(|grant| find_sponsor(&plan.state, grant));
                    match is_applied && sponsor.is_none_or(|sponsor| sponsor.key != own_key) {
                        true => keys.push(*key),
                        false => reported_keys.push(*key),
                    }
                }
            }
            if !reported_keys.is_empty() && only_repository.is_none() {
                let devices = format_devices(&plan, &reported_keys)?;
                descriptions.push(format!("the directory records a removal of {devices}, but this device has no revocation in {name}; if that remains after `gannet sync --all`, run `gannet member remove` there, or `gannet organization restore`"));
            }
            if keys.is_empty() {
                continue;
            }
            let devices = format_devices(&plan, &keys)?;
            (plan.bodies, plan.grants, plan.role_changes) = Default::default();
            plan.withdrawals = keys.iter().map(|key| key.signing).collect();
            plan.removals = keys;
            descriptions.push(match plan.apply(None, &mut withdrawals) {
                Ok(_) => format!("removed {devices} from {name}, since the directory records a removal"),
                Err(error) => format!("the directory records a removal of {devices}, which this device cannot apply in {name}: {error}; run `gannet organization reconcile --key-home DIR`"),
            });
        }
        if !withdrawals.is_empty() {
            self.write_entries(&withdrawals)?;
        }
        Ok(descriptions)
    }
}

/// Returns the names and key prefixes of `keys` in the repository of `plan`.
fn format_devices(plan: &Plan, keys: &[DeviceKey]) -> Result<String> {
    let names = plan.repository.local.load_member_names()?;
    let devices = keys.iter().map(|key| {
        format!("{} ({key:.12})", names.get_name(&key.signing))
            .trim_start()
            .to_owned()
    });
    Ok(Vec::from_iter(devices).join(", "))
}
