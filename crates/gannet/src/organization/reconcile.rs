//! Turns the directory into grants and revocations.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gannet_content::get_thread_pool;
use gannet_core::{RepositoryId, Role};
use gannet_model::list_removal_targets;
use rayon::prelude::*;

use super::{
    Directory, EndedInvitations, Organization, OrganizationError,
    admins::build_admin_list,
    directory::Entry,
    planner::{Plan, Planner, list_revocation_marks},
};
use crate::{
    DeviceSecret, Error, Member, ModelError, RemovalOptions, Result,
    invitation::{DEFAULT_LIFETIME, Invitation},
    member::find_active_grant,
};

/// How the directory is applied.
#[derive(Clone, Debug)]
pub struct ReconcileOptions {
    /// How long new invitations work.
    pub lifetime: Duration,
    /// The organization's key. It signs the removals and role changes, which then reach any rank.
    pub organization_secret: Option<DeviceSecret>,
    /// Whether nothing is written.
    pub is_dry_run: bool,
    /// Whether the rows are the whole directory, so that the people, devices, groups and roles that they omit end.
    pub replaces_directory: bool,
}

/// What applying the directory did.
#[derive(Debug, Default)]
pub struct ReconcileReport {
    /// The names of the new repositories.
    pub created_repositories: Vec<String>,
    /// The number of new grants, to devices and to invitations.
    pub grant_count: usize,
    /// The number of changed roles.
    pub role_change_count: usize,
    /// The number of removals of a device or an invitation from a repository.
    pub removal_count: usize,
    /// Each change of a role, in the order of the people's names.
    pub access_changes: Vec<AccessChange>,
    /// A description of each group, device and role that a listed person or group keeps although the rows omit it.
    pub omissions: Vec<String>,
    /// The person and the repository of each admin role that a former admin has ended in the directory without the rank for that.
    pub retained_admins: Vec<(String, String)>,
    /// The groups in which the rows put people, and that have no role, as a misspelt one has.
    pub undefined_groups: BTreeSet<String>,
    /// The people whom the rows list, and who stay removed.
    pub removed_people: Vec<String>,
    /// The invitations that nobody is known to have used, new or not. A dry run has none.
    pub invitations: Vec<OpenInvitation>,
    /// The person and the name of each device that gets no grants: it was removed, or its invitation has ended.
    pub closed_devices: Vec<(String, String)>,
    /// With its repository's name, each member that a removed device added and that the directory does not list.
    pub remaining_members: Vec<(String, Member)>,
    /// The invitations that ended because an admin was removed.
    pub ended_invitations: EndedInvitations,
    /// The name of each repository that does not match the directory, and the cause.
    pub failures: Vec<(String, Error)>,
}

/// The invitation of one device.
#[derive(Debug)]
pub struct OpenInvitation {
    /// The person to send it to.
    pub person: String,
    /// The name of the device.
    pub device: String,
    /// The link.
    pub invitation: Invitation,
}

/// The change of the role of one device, or of its invitation, in one repository.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AccessChange {
    /// The name of the person.
    pub person: Arc<str>,
    /// The name of the repository.
    pub repository: Arc<str>,
    /// The role before. `None` is no access.
    pub old_role: Option<Role>,
    /// The role after. `None` is no access.
    pub new_role: Option<Role>,
    /// The name of the device.
    pub device: Arc<str>,
}

impl Default for ReconcileOptions {
    fn default() -> Self {
        Self {
            lifetime: DEFAULT_LIFETIME,
            organization_secret: None,
            is_dry_run: false,
            replaces_directory: false,
        }
    }
}

impl Organization {
    pub(super) fn reconcile(
        &self,
        directory: &Directory,
        mut planner: Planner,
        options: &ReconcileOptions,
    ) -> Result<ReconcileReport> {
        let (mut admins, own_id) = (self.0.list_members()?, self.0.get_id());
        admins.retain(|member| {
            member.role == Role::Admin
                && !member.is_revoked
                && !member.is_contested
                && !member.is_recovery_key
        });
        let own_key = self.0.get_device().get_key()?;
        let mut report = planner.plan_changes(directory, own_id, &own_key, &admins);
        for (id, plan) in planner
            .plans
            .iter()
            .filter(|(_, plan)| plan.deferred_count > 0)
        {
            let name = (directory.repositories.get(id).cloned()).unwrap_or_else(|| id.to_string());
            let key_count = plan.deferred_count;
            report.failures.push((
                name,
                OrganizationError::MissingRevocations { key_count }.into(),
            ));
        }
        if options.is_dry_run {
            report.invitations.clear();
            return Ok(report);
        }
        self.0.reveal_organization_keys()?;
        let origin = self.create_grant_origin(true)?;
        let leaving = planner.plans[&own_id].removals.clone();
        admins.retain(|admin| !leaving.contains(&admin.key));
        let admin_keys = BTreeSet::from_iter(admins.iter().map(|admin| admin.key.signing));
        let apply_plan = |(id, mut plan): (RepositoryId, Plan)| {
            plan.bodies.extend(
                build_admin_list(&plan.state, &own_key.signing, &admin_keys)
                    .filter(|_| id != own_id),
            );
            plan.origin = Some(origin.clone());
            let mut withdrawals = Vec::new();
            (
                id,
                plan.apply(options.organization_secret.as_ref(), &mut withdrawals),
                withdrawals,
            )
        };
        let apply_plans = |plans: BTreeMap<_, _>, report: &mut ReconcileReport| {
            let (results, mut entries) = (plans.into_par_iter().map(apply_plan), Vec::new());
            for (id, result, withdrawals) in
                get_thread_pool().install(|| results.collect::<Vec<_>>())
            {
                let name =
                    (directory.repositories.get(&id).cloned()).unwrap_or_else(|| id.to_string());
                entries.extend(withdrawals);
                match result {
                    Ok(members) => (report.remaining_members)
                        .extend(members.into_iter().map(|member| (name.clone(), member))),
                    Err(error) => report.failures.push((name, error)),
                }
            }
            // Without these entries a removal is final. After an interruption, this device's next import writes them.
            match entries.is_empty() || leaving.contains(&own_key) {
                true => Ok(()),
                false => self.write_entries(&entries),
            }
        };
        // An admin leaves the directory last, since only its removal makes a repeated command end the invitations.
        let (last_plans, plans) =
            (planner.plans.into_iter()).partition(|(id, _)| *id == own_id && !leaving.is_empty());
        let mut result = apply_plans(plans, &mut report);
        if !leaving.is_empty() {
            let revoker = (options.organization_secret.clone())
                .map_or(self.0.clone(), |secret| self.0.with_recovery_key(secret));
            let ending = revoker.end_directory_invitations(&leaving, false);
            result = result.and(ending.map(|ended| report.ended_invitations = ended));
            result = result.and(apply_plans(last_plans, &mut report));
            report.invitations.clear();
        }
        result?;
        for id in self.0.list_unrotated_repositories()? {
            let name = directory.repositories.get(&id).cloned().unwrap_or_default();
            report
                .failures
                .push((name, OrganizationError::FormerKey.into()));
        }
        Ok(report)
    }
}

impl Plan {
    /// Writes the changes, and returns the unlisted members that the removed devices added.
    /// A removal that the signer may not make leaves the others in place, and is the error.
    pub(super) fn apply(
        mut self,
        organization_secret: Option<&DeviceSecret>,
        withdrawals: &mut Vec<Entry>,
    ) -> Result<Vec<Member>> {
        if self.state.get_position() == 0 {
            return Err(ModelError::NoHistory {
                repository: self.repository.get_id(),
            }
            .into());
        }
        let revoker = organization_secret.map_or(self.repository.clone(), |secret| {
            self.repository.with_recovery_key(secret.clone())
        });
        let (mut result, mut remaining) = (Ok(()), Vec::new());
        if !self.removals.is_empty() {
            self.removals.extend(
                self.repository
                    .list_linked_keys(&self.state, &self.removals)?,
            );
            if let Some(grant) =
                find_active_grant(&self.state, &revoker.local.get_signer()?.get_peer_key())
            {
                self.removals.retain(|key| {
                    let targets = list_removal_targets(
                        &self.state,
                        grant,
                        key.signing,
                        &RemovalOptions::default(),
                    );
                    // A second open grant would give an invitation a second use.
                    self.grants
                        .retain(|(other, ..)| targets.is_ok() || other != key);
                    targets.map_err(|error| result = Err(error.into())).is_ok()
                });
            }
            let revoked_keys = BTreeSet::from_iter(self.removals.iter().map(|key| key.signing));
            self.withdrawals.retain(|key| revoked_keys.contains(key));
            // An invitation whose role changes has no grant until the last transaction.
            let mut withdrawn_keys =
                Vec::from_iter(self.grants.iter().map(|(key, ..)| key.signing));
            withdrawn_keys.retain(|key| revoked_keys.contains(key));
            withdrawn_keys.extend(&self.withdrawals);
            let options = RemovalOptions::default();
            let mut keys = revoker
                .revoke_and_withdraw_keys(&self.removals, &withdrawn_keys, &options, false)?
                .granted_keys;
            let (repository, state) = (self.repository.get_id(), self.repository.get_state()?);
            withdrawals.extend(self.withdrawals.iter().map(|key| Entry::Withdrawal {
                repository,
                key: *key,
                marks: list_revocation_marks(&state, key),
                is_lowering: false,
            }));
            keys.retain(|key| !self.assignments.contains_key(&key.signing));
            if !keys.is_empty() {
                remaining = self.repository.list_members()?;
                remaining.retain(|member| !member.is_revoked && keys.contains(&member.key));
            }
        }
        for (key, role) in &self.role_changes {
            let is_lower = find_active_grant(&self.state, &key.signing)
                .is_some_and(|grant| *role < grant.role);
            let outcome = revoker.set_role(key, *role);
            if is_lower && outcome.is_ok() {
                withdrawals.push(Entry::Withdrawal {
                    repository: self.repository.get_id(),
                    key: key.signing,
                    marks: list_revocation_marks(&*self.repository.get_state()?, &key.signing),
                    is_lowering: true,
                });
            }
            result = result.and(outcome.map(drop));
        }
        if !self.bodies.is_empty() || !self.grants.is_empty() {
            self.repository.lock()?.run_transaction(|transaction| {
                let origin = (self.origin.filter(|_| !self.grants.is_empty()))
                    .map(|origin| origin.to_body(self.grants.len()));
                for body in self.bodies.into_iter().chain(origin) {
                    transaction.push_body(body)?;
                }
                Ok(self
                    .grants
                    .iter()
                    .try_for_each(|(key, role, [person, device], terms)| {
                        // A number says less than the name that the device gives itself.
                        let is_named = terms.is_some() && device.parse::<u8>().is_err();
                        transaction
                            .add_grant(
                                key,
                                *role,
                                [person, if is_named { device } else { "" }],
                                *terms,
                            )
                            .map(drop)
                    })?)
            })?;
        }
        result.map(|()| remaining)
    }
}
