//! Granting and revoking access.

mod activity;
mod dismissals;
mod excluded_revocations;
mod inquiry;
mod maintenance;
mod manager;
mod new_members;
mod notices;
mod relays;
mod removal;
mod roles;
mod silence;
mod successors;
mod timely_redemptions;

use gannet_core::{DeviceKey, RepositoryState, Role};

pub(crate) use self::successors::{create_successor_body, find_open_successor};
pub use self::{
    activity::ACTIVITY_INTERVAL,
    manager::MemberManager,
    new_members::NewMember,
    removal::{Removal, RemovalRequest},
    roles::RoleChange,
    silence::SilentDevice,
};
use gannet_model::list_members;

use super::Repository;
use crate::{
    Member, ModelError, Result,
    member::{RoleChanges, find_active_grant, list_linked_keys},
};

impl Repository {
    /// Returns every device that has or had a grant, highest rank first.
    pub fn list_members(&self) -> Result<Vec<Member>> {
        let state = self.get_state()?;
        Ok(self
            .local
            .use_keyring(|keyring| Ok(list_members(self.local.get_history()?, &state, keyring)?))?)
    }

    /// Returns the members of `state` that `keys` linked, directly or through other linked devices.
    pub(crate) fn list_linked_keys(
        &self,
        state: &RepositoryState,
        keys: &[DeviceKey],
    ) -> Result<Vec<DeviceKey>> {
        let history = self.get_history()?;
        let role_changes =
            (self.local).use_keyring(|keyring| Ok(RoleChanges::load(history, state, keyring)?))?;
        Ok(list_linked_keys(&role_changes, keys))
    }

    /// Gives the device `key` the `role` and every epoch key, offline. `name` may be empty.
    ///
    /// Any member may do this, up to its own role, which is how a person links a second device. It
    /// returns `false` and writes nothing if the device already has that role.
    pub fn add_member(&self, key: &DeviceKey, role: Role, name: &str) -> Result<bool> {
        if !key.is_bound() {
            return Err(ModelError::UnboundKey { key: key.signing }.into());
        }
        let origin = self.create_origin_body()?;
        let mut writer = self.lock()?;
        let state = self.get_state()?;
        // A bound grant also corrects one that has a false agreement key.
        let current = find_active_grant(&state, &key.signing).filter(|grant| {
            grant.key == *key
                && grant.invitation.is_none()
                && !state.get_membership().is_contested(&key.signing)
        });
        match current.map(|grant| grant.role) {
            Some(actual) if actual == role => Ok(false),
            Some(actual) if actual > role => Err(ModelError::AlreadyMember {
                key: key.signing,
                role: actual,
            }
            .into()),
            // A name makes a linked device a member in its own right.
            Some(_) if name.is_empty() => Ok(writer.run_transaction(|transaction| {
                Ok(transaction.raise_role(key, role).map(|()| true)?)
            })?),
            _ => Ok(writer.run_transaction(|transaction| {
                origin.map(|body| transaction.push_body(body)).transpose()?;
                Ok(transaction.add_member(key, role, name).map(|_| true)?)
            })?),
        }
    }
}
