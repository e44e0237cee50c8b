//! Changing a member's role.

use gannet_core::{DeviceKey, GrantRecord, RepositoryState, Role};

use crate::{
    Member, ModelError, RemovalOptions, RemovalPlan, Repository, Result,
    invitation::InvitationSummary, member::find_active_grant,
};

/// What a role change does apart from changing the role of its member.
#[derive(Clone, Debug, Default)]
pub struct RoleChange {
    /// The linked devices that it lowers too.
    pub linked_devices: Vec<Member>,
    /// If it raises the role, the linked devices that keep a lower one.
    pub unraised_devices: Vec<Member>,
    /// The open invitations of the lowered devices, which end.
    pub revoked_invitations: Vec<InvitationSummary>,
}

impl Repository {
    /// Gives the member `key` the `role`, and lowers the devices that it linked to at most that role, offline.
    /// Returns whether anything changed. Lowering has a cutoff, as a removal does.
    pub fn set_role(&self, key: &DeviceKey, role: Role) -> Result<bool> {
        let mut writer = self.lock()?;
        let state = self.get_state()?;
        let (own, lowered) = select_grants(self, &state, key, role)?;
        Ok(writer.run_transaction(|transaction| {
            transaction.has_provisional_cutoffs = true;
            if own.role < role {
                transaction.raise_role(&own.key, role)?;
            }
            lowered
                .iter()
                .try_for_each(|grant| transaction.lower_role(&grant.key, role))?;
            Ok(own.role < role || !lowered.is_empty())
        })?)
    }

    /// Returns what [`Repository::set_role`] would also do, and writes nothing.
    pub fn plan_role_change(&self, key: &DeviceKey, role: Role) -> Result<RoleChange> {
        let state = self.get_state()?;
        let (own, lowered) = select_grants(self, &state, key, role)?;
        let keys = Vec::from_iter(lowered.iter().map(|grant| grant.key));
        let plan = match keys.is_empty() {
            true => RemovalPlan::default(),
            false => self.revoke_keys(&keys, &RemovalOptions::default(), true)?,
        };
        let (members, linked_keys) = (
            self.list_members()?,
            self.list_linked_keys(&state, &[*key])?,
        );
        let select_members = |keys: &[DeviceKey]| {
            let others = members.iter().filter(|member| {
                member.key.signing != key.signing
                    && keys.iter().any(|key| key.signing == member.key.signing)
            });
            Vec::from_iter(others.cloned())
        };
        let mut unraised_devices = select_members(&linked_keys);
        unraised_devices
            .retain(|member| own.role < role && !member.is_revoked && member.role < role);
        Ok(RoleChange {
            linked_devices: select_members(&keys),
            unraised_devices,
            revoked_invitations: self.list_ending_invitations(&plan)?,
        })
    }
}

/// Returns the grant of `key`, and those of it and of its linked devices that are above `role`.
fn select_grants<'a>(
    repository: &Repository,
    state: &'a RepositoryState,
    key: &DeviceKey,
    role: Role,
) -> Result<(&'a GrantRecord, Vec<&'a GrantRecord>)> {
    let find_grant = |key: &DeviceKey| find_active_grant(state, &key.signing);
    let own = find_grant(key).ok_or(ModelError::UnknownMember { key: key.signing })?;
    let linked = repository.list_linked_keys(state, &[*key])?;
    let grants = linked.iter().filter_map(find_grant).chain([own]);
    Ok((own, grants.filter(|grant| grant.role > role).collect()))
}
