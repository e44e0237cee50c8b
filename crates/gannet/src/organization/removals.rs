//! Ends the grants that an admin wrote concurrently with a removal by name, in any repository of the organization.

use super::{
    Organization,
    directory::{Person, Presence},
    planner::Planner,
};
use crate::{Repository, Result};

impl Repository {
    /// Revokes the remaining grants of the people and devices that were removed by name, if this repository is a
    /// directory that this device administers. It grants nothing. Returns a description of each removal and failure.
    pub(crate) fn apply_directory_removals(&self) -> Result<Vec<String>> {
        let organization = Organization(self.clone());
        if !self.is_organization_directory() || organization.require_admin().is_err() {
            return Ok(Vec::new());
        }
        let _lock = organization.lock_directory()?;
        let (directory, mut planner) = (organization.read_directory()?, Planner::default());
        let has_removal = |person: &Person| {
            person.get_presence() == Presence::Removed
                || (person.devices.values()).any(|device| device.presence == Presence::Removed)
        };
        if directory.removed_keys.is_empty() && !directory.people.values().any(has_removal) {
            return Ok(Vec::new());
        }
        organization.load_repositories(&directory, &mut planner)?;
        let own_key = self.get_device().get_key()?;
        planner.plan_changes(&directory, self.get_id(), &own_key, &[]);
        let removed_keys = planner.list_removed_keys(&directory);
        let (mut descriptions, mut withdrawals) = (Vec::new(), Vec::new());
        for (id, mut plan) in planner.plans {
            let is_removed = |key: &_| {
                removed_keys.contains(key)
                    && *key != own_key.signing
                    && plan.withdrawals.contains(key)
            };
            let keys = Vec::from_iter(
                plan.removals
                    .iter()
                    .copied()
                    .filter(|key| is_removed(&key.signing)),
            );
            let Some(name) = directory.repositories.get(&id).filter(|_| !keys.is_empty()) else {
                continue;
            };
            let names = plan.repository.local.load_member_names()?;
            let devices = keys.iter().map(|key| {
                format!("{} ({key:.12})", names.get_name(&key.signing))
                    .trim_start()
                    .to_owned()
            });
            let devices = Vec::from_iter(devices).join(", ");
            (plan.bodies, plan.grants, plan.role_changes) = Default::default();
            plan.withdrawals = keys.iter().map(|key| key.signing).collect();
            plan.removals = keys;
            descriptions.push(match plan.apply(None, &mut withdrawals) {
                Ok(_) => format!("removed {devices} from {name}, since the directory records a removal"),
                Err(error) => format!("the directory records a removal of {devices}, which this device cannot apply in {name}: {error}; run `gannet organization reconcile --key-home DIR`"),
            });
        }
        if !withdrawals.is_empty() {
            organization.write_entries(&withdrawals)?;
        }
        Ok(descriptions)
    }
}
