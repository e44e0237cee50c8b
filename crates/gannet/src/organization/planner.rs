//! Compares the directory with the grants in each repository.
//!
//! A relay may withhold the directory or any repository. So a key is revoked only on an explicit entry, never
//! because one is absent, and it is granted again only if the directory lists each of its revocations as its own.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use gannet_core::{
    Body, DeviceKey, GrantId, GrantRecord, History, InvitationTerms, MemberState, PeerKey,
    RepositoryId, RepositoryState, Role,
};
use gannet_local::get_unix_time_s;
use gannet_model::history::Ancestry;

use super::{
    AccessChange, Directory, OpenInvitation, Person, ReconcileReport, Row,
    directory::{BlockCause, Credential, DeviceRecord, Entry, Presence, fold_name},
    origin::{GrantOrigin, map_grant_origins},
};
use crate::{
    DeviceSecret, Member, Repository, Result,
    invitation::{Invitation, Target},
    keys::Zeroizing,
    member::{
        EXPIRY_MARKER, find_active_grant, find_sponsor, has_revoked_grant, is_grant_issued,
        iter_grants, list_revocations, list_undefeated_redemptions,
    },
    repository::members::{create_successor_body, find_open_successor},
};

/// The most ids in the causes of one block. Each takes 67 bytes.
const MAX_CAUSE_ID_COUNT: usize = 52;

/// The names of a person and of its device.
type Names = [Arc<str>; 2];
type Roles = BTreeMap<RepositoryId, Option<Role>>;

/// The changes to one repository.
pub(super) struct Plan {
    pub repository: Repository,
    pub state: Arc<RepositoryState>,
    /// `None` if this device has no remote for it.
    target: Option<Target>,
    /// The lists of further repositories, for the invitations that start with this one.
    pub bodies: Vec<Body>,
    pub grants: Vec<(DeviceKey, Role, Names, Option<InvitationTerms>)>,
    /// What the author of `grants` has of the directory.
    pub origin: Option<GrantOrigin>,
    pub role_changes: Vec<(DeviceKey, Role)>,
    pub removals: Vec<DeviceKey>,
    /// The removals that a later entry can undo.
    pub withdrawals: Vec<PeerKey>,
    /// For each key with a role or a removal here, that value and the index of its [`Holder`].
    pub assignments: HashMap<PeerKey, (Option<Role>, usize)>,
    /// The devices that used an invitation whose grant was then replaced, which excludes that use.
    late_redeemers: HashSet<PeerKey>,
    /// The open successors of those invitations. Their issuer's sync needs each to admit that use, and then ends it.
    pending_successors: HashSet<PeerKey>,
    /// The number of keys whose removal or lower role another admin has written, and this device has not received.
    pub deferred_count: usize,
}

/// A key of a device or an invitation in the directory.
struct Holder {
    key: DeviceKey,
    person: Arc<str>,
    device: Arc<str>,
    terms: Option<InvitationTerms>,
    /// Whether it gets no grant and no higher role.
    is_blocked: bool,
}

/// A device that the directory records as removed.
pub(super) struct RemovedDevice<'a> {
    pub person: &'a Person,
    /// Its keys, and those of its invitations.
    pub keys: Vec<PeerKey>,
}

/// The plans for all repositories of an organization.
#[derive(Default)]
pub(super) struct Planner {
    pub plans: BTreeMap<RepositoryId, Plan>,
    /// The blocked keys that lose their grants in every repository.
    pub removed_keys: BTreeSet<PeerKey>,
    /// The devices that used each invitation, in any repository.
    redeemers: HashMap<PeerKey, Vec<DeviceKey>>,
    /// The devices whose use of each invitation is excluded. They get no grant, and lose those that followed from that use.
    excluded_redeemers: HashMap<PeerKey, Vec<DeviceKey>>,
    /// Each of those uses, unless a user has revoked its invitation, with the invitation's key and name.
    excluded_uses: Vec<(PeerKey, String, DeviceKey)>,
    /// The invitations with an excluded use by a device that has a revocation. No sync admits it, so they get no grant again.
    spent_invitations: HashSet<PeerKey>,
    /// The keys of the directory's devices and admins, if there are [`Self::excluded_redeemers`].
    listed_keys: HashSet<PeerKey>,
    holders: Vec<Holder>,
    admin_keys: HashSet<PeerKey>,
    /// The keys that several devices of the directory joined with. Each has the latest expiry time of the invitations of the listed ones.
    shared_keys: HashMap<PeerKey, Option<u64>>,
    /// Those of them that a listed device has taken over, with the names that they had.
    superseded: Vec<(DeviceKey, Names)>,
    /// The unused invitations whose device has joined with an invitation that they replaced. They end in every repository.
    pub obsolete_invitations: HashSet<PeerKey>,
    /// The public key of each invitation's seed, which takes a scalar multiplication to derive.
    invitation_keys: parking_lot::Mutex<HashMap<gannet_model::SecretKey, DeviceKey>>,
}

impl Planner {
    pub fn add_repository(
        &mut self,
        directory: &Directory,
        repository: Repository,
        target: Option<Target>,
    ) -> Result<()> {
        let (state, mut late_redeemers) = (repository.get_state()?, HashSet::new());
        let mut pending_successors = HashSet::new();
        for (invitation, redemptions) in list_undefeated_redemptions(&state) {
            for grant in redemptions {
                let is_revoked_use = directory.removed_keys.contains(&invitation.key.signing)
                    && !is_admitted_by_user(&repository, &state, invitation, grant)?;
                if is_revoked_use
                    || !state.is_effective(state.get_membership_records()[grant.record_index].point)
                {
                    let successor = find_open_successor(&state, invitation);
                    pending_successors.extend(successor.map(|grant| grant.key.signing));
                    if is_revoked_use
                        || (!state
                            .get_membership()
                            .is_invitation(&invitation.key.signing)
                            && successor.is_none()
                            && (repository.find_direct_grant(
                                &state,
                                invitation,
                                &grant.key.signing,
                            )?)
                            .is_none()
                            && !is_revoked_after_admission(
                                repository.get_history()?,
                                &state,
                                grant,
                            )?)
                    {
                        if has_revoked_grant(&state, &grant.key.signing) {
                            self.spent_invitations.insert(invitation.key.signing);
                        } else if !directory.blocked_keys.contains(&invitation.key.signing) {
                            let name = repository.decrypt_name(&state, invitation)?;
                            self.excluded_uses
                                .push((invitation.key.signing, name, grant.key));
                        }
                        let keys =
                            (self.excluded_redeemers.entry(invitation.key.signing)).or_default();
                        keys.extend((!keys.contains(&grant.key)).then_some(grant.key));
                        continue;
                    }
                    late_redeemers.insert(grant.key.signing);
                }
                let keys = self.redeemers.entry(invitation.key.signing).or_default();
                keys.extend((!keys.contains(&grant.key)).then_some(grant.key));
            }
        }
        let (bodies, grants, role_changes, removals, withdrawals, assignments) = Default::default();
        let id = repository.get_id();
        let plan = Plan {
            repository,
            state,
            target,
            bodies,
            grants,
            origin: None,
            role_changes,
            removals,
            withdrawals,
            assignments,
            late_redeemers,
            pending_successors,
            deferred_count: 0,
        };
        self.plans.insert(id, plan);
        Ok(())
    }

    /// Counts an excluded use as a use if its device is a member of some repository through an import's grant to that
    /// person. The author of that import had the use.
    pub fn confirm_excluded_redeemers(&mut self) -> Result<()> {
        for (invitation, name, key) in std::mem::take(&mut self.excluded_uses) {
            let mut is_confirmed = false;
            for plan in self
                .plans
                .values()
                .filter(|plan| plan.get_role(&key.signing).is_some())
            {
                for grant in plan.state.iter_key_grants(&key.signing) {
                    is_confirmed = is_confirmed
                        || (is_imported(&plan.state, grant)
                            && plan.repository.decrypt_name(&plan.state, grant)? == name);
                }
            }
            if is_confirmed && !self.redeemers.contains_key(&invitation) {
                self.redeemers.insert(invitation, vec![key]);
            }
        }
        Ok(())
    }

    /// Returns whether any repository has a use of `invitation`, excluded or not. Call it before [`Self::plan_changes`].
    pub fn has_known_use(&self, invitation: &PeerKey) -> bool {
        self.redeemers.contains_key(invitation) || self.excluded_redeemers.contains_key(invitation)
    }

    /// Returns the keys with which `device` has joined, or will.
    pub fn list_device_keys(&self, device: &DeviceRecord) -> Vec<DeviceKey> {
        let list_keys = |credential: &Credential| match credential {
            Credential::Key(key) => vec![*key],
            Credential::Invitation { .. } => self.get_redeemers(&self.get_key(credential)).to_vec(),
        };
        device.iter_credentials().flat_map(list_keys).collect()
    }

    /// Returns the keys with an excluded use of an invitation of `device`. After [`Self::plan_changes`], it omits the
    /// admins and the keys of the directory's devices.
    pub fn list_excluded_keys(&self, device: &DeviceRecord) -> Vec<DeviceKey> {
        if self.excluded_redeemers.is_empty() {
            return Vec::new();
        }
        let keys = (device.iter_credentials()).filter_map(|credential| {
            (self.excluded_redeemers).get(&self.get_key(credential).signing)
        });
        keys.flatten().copied().collect()
    }

    /// Returns the devices that were removed by name or from every repository.
    pub fn list_removed_devices<'a>(&self, directory: &'a Directory) -> Vec<RemovedDevice<'a>> {
        let mut devices = Vec::new();
        for person in directory.people.values() {
            for device in person.devices.values() {
                let is_removed_by_name =
                    person.get_presence().max(device.presence) == Presence::Removed;
                let mut keys = self.list_device_keys(device);
                keys.retain(|key| {
                    is_removed_by_name || directory.removed_keys.contains(&key.signing)
                });
                if is_removed_by_name || !keys.is_empty() {
                    keys.extend(
                        device
                            .iter_credentials()
                            .map(|credential| self.get_key(credential)),
                    );
                    devices.push(RemovedDevice {
                        person,
                        keys: keys.iter().map(|key| key.signing).collect(),
                    });
                }
            }
        }
        devices
    }

    /// Returns the names of the devices of `person` that `row` selects, by its key or else by their names.
    pub fn select_devices(&self, person: &Person, row: &Row) -> Result<Vec<String>, String> {
        let report_unknown = |name: String| {
            let names = Vec::from_iter(person.iter_device_names());
            format!(
                "{:?} has no device {name:?}, expected one of {names:?}",
                row.person
            )
        };
        if let Some(key) = row.key {
            let has_key = |device| {
                (self.list_device_keys(device).iter()).any(|other| other.signing == key.signing)
            };
            let (name, _) = (person.devices.iter().find(|(_, device)| has_key(device)))
                .ok_or_else(|| report_unknown(format!("{key:.12}")))?;
            return Ok(vec![name.clone()]);
        }
        let select_device = |name: &String| match Vec::from_iter(person.iter_devices_named(name))[..]
        {
            [found] => Ok(found.to_owned()),
            _ => Err(report_unknown(name.clone())),
        };
        row.devices.iter().map(select_device).collect()
    }

    /// Returns whether `device` has not joined, and cannot with its invitation.
    pub fn needs_new_invitation(
        &self,
        directory: &Directory,
        device: &DeviceRecord,
        roles: &Roles,
    ) -> bool {
        device.presence == Presence::Listed
            && self.list_device_keys(device).is_empty()
            && !self.is_open(directory, &device.credential, roles)
    }

    /// Returns an entry for each device that was revoked against `directory`, as a stolen one is. It stays blocked
    /// when its roles change.
    pub fn list_new_blocks(&self, directory: &Directory) -> Vec<Entry> {
        let mut entries = Vec::new();
        for person in directory
            .people
            .values()
            .filter(|person| !person.is_removed)
        {
            let devices =
                (person.devices.values()).filter(|device| device.presence == Presence::Listed);
            let roles = directory.resolve_roles(person);
            for key in devices.flat_map(|device| self.list_device_keys(device)) {
                if self.is_blocked(directory, &key.signing, &roles) {
                    let plans = (self.plans.iter())
                        .filter(|(_, plan)| plan.has_foreign_revocation(directory, &key.signing));
                    let mut causes = Vec::from_iter(plans.map(|(id, plan)| BlockCause {
                        repository: *id,
                        marks: plan.list_deliberate_marks(&key.signing),
                    }));
                    // An entry must fit into an operation, and a block without causes is permanent.
                    if causes
                        .iter()
                        .map(|cause| 2 + cause.marks.len())
                        .sum::<usize>()
                        > MAX_CAUSE_ID_COUNT
                    {
                        causes.clear();
                    }
                    entries.push(Entry::Block {
                        causes,
                        key: key.signing,
                        is_blocked: true,
                        is_removed: false,
                    });
                }
            }
        }
        entries
    }

    /// Plans the changes that make the repositories match `directory`, which is the repository `own_id` with `admins`.
    pub fn plan_changes(
        &mut self,
        directory: &Directory,
        own_id: RepositoryId,
        own_key: &DeviceKey,
        admins: &[Member],
    ) -> ReconcileReport {
        let mut report = ReconcileReport::default();
        self.admin_keys
            .extend(admins.iter().map(|admin| admin.key.signing));
        let no_roles = Roles::from_iter(self.plans.keys().map(|id| (*id, None)));
        self.shared_keys = self.find_shared_keys(directory);
        self.retain_unlisted_redeemers(directory, own_id);
        for person in directory.people.values() {
            let roles = (!person.is_removed).then(|| directory.resolve_roles(person));
            for (name, device) in &person.devices {
                let roles = roles
                    .as_ref()
                    .filter(|_| device.presence == Presence::Listed);
                let has_joined =
                    !device.concurrent.is_empty() && !self.list_device_keys(device).is_empty();
                if let Some(roles) = roles {
                    self.record_obsolete_invitations(directory, device, roles);
                }
                let mut is_open = false;
                for credential in device.iter_credentials() {
                    let (names, is_primary) = (
                        [person.name.as_str().into(), name.as_str().into()],
                        *credential == device.credential,
                    );
                    let presence = person.get_presence().max(device.presence);
                    let invitation_count = report.invitations.len();
                    let is_current = is_primary || device.concurrent.contains(credential);
                    if let Some(roles) = roles.filter(|_| !is_current) {
                        self.record_successor(directory, device, credential, roles);
                    }
                    is_open |= self.add_credential(
                        directory,
                        names,
                        credential,
                        is_current,
                        (roles.unwrap_or(&no_roles), presence),
                        &mut report,
                    );
                    // One link per device is printed, and none after it has joined.
                    if !is_primary || has_joined {
                        report.invitations.truncate(invitation_count);
                    }
                }
                self.remove_excluded_keys(directory, person, name, roles.unwrap_or(&no_roles));
                let has_role = roles.is_none_or(|roles| roles.values().any(Option::is_some));
                if !is_open && !person.is_removed && has_role && device.presence == Presence::Listed
                {
                    report
                        .closed_devices
                        .push((person.name.clone(), name.clone()));
                }
            }
        }
        for (key, names) in std::mem::take(&mut self.superseded) {
            let mut roles = no_roles.clone();
            roles.retain(|id, _| !self.plans[id].assignments.contains_key(&key.signing));
            self.assign_roles(directory, key, names, None, &roles);
        }
        let admin_roles = Roles::from_iter(
            directory
                .repositories
                .keys()
                .map(|id| (*id, Some(Role::Admin))),
        );
        for admin in admins {
            if !self.plans[&own_id]
                .assignments
                .contains_key(&admin.key.signing)
            {
                let names = [
                    admin.name.as_str().into(),
                    format!("{:.12}", admin.key).into(),
                ];
                self.assign_roles(directory, admin.key, names, None, &admin_roles);
            }
        }
        for (id, plan) in &mut self.plans {
            let name: Arc<str> = directory
                .repositories
                .get(id)
                .map_or("the directory", String::as_str)
                .into();
            plan.compare_assignments(directory, &self.holders, own_key, &name, &mut report);
            report.grant_count += plan.grants.len();
            report.role_change_count += plan.role_changes.len();
            report.removal_count += plan.removals.len();
        }
        report.access_changes.sort_unstable();
        report
    }

    /// Drops the admins of `own_id` and the devices of `directory` from [`Self::excluded_redeemers`], since the holder
    /// of an invitation can redeem it for any key.
    fn retain_unlisted_redeemers(&mut self, directory: &Directory, own_id: RepositoryId) {
        if self.excluded_redeemers.is_empty() {
            return;
        }
        let devices = (directory.people.values()).flat_map(|person| person.devices.values());
        self.listed_keys = HashSet::from_iter(
            (devices.flat_map(|device| self.list_device_keys(device))).map(|key| key.signing),
        );
        if let Some(plan) = self.plans.get(&own_id) {
            let keys = iter_grants(&plan.state).map(|grant| grant.key.signing);
            (self.listed_keys).extend(keys.filter(|key| plan.get_role(key).is_some()));
        }
        for keys in self.excluded_redeemers.values_mut() {
            keys.retain(|key| !self.listed_keys.contains(&key.signing));
        }
    }

    /// Plans the removals and lower roles in `roles` for the [`Self::list_excluded_keys`] of the device `name` of `person`.
    /// An admin who had the use, and not the revocation that excludes it, may have given such a key a grant.
    /// The user of an invitation in [`Self::removed_keys`] loses such grants whatever `roles` has.
    fn remove_excluded_keys(
        &mut self,
        directory: &Directory,
        person: &Person,
        name: &str,
        roles: &Roles,
    ) {
        let device = &person.devices[name];
        for key in self.list_excluded_keys(device) {
            let invitations =
                Vec::from_iter(device.iter_credentials().map(|c| self.get_key(c).signing));
            let mut removals = BTreeMap::<DeviceKey, Roles>::new();
            let is_revoked_use = invitations.iter().all(|invitation| {
                self.removed_keys.contains(invitation)
                    || (self.excluded_redeemers.get(invitation))
                        .is_none_or(|keys| !keys.contains(&key))
            });
            for (id, role) in roles {
                let Some(plan) = self.plans.get(id) else {
                    continue;
                };
                let list_keys = |is_import_only| {
                    let keys = plan.list_remaining_keys(key, person, &invitations, is_import_only);
                    (keys.unwrap_or_default().into_iter())
                        .filter(|key| !self.listed_keys.contains(&key.signing))
                };
                for key in list_keys(false) {
                    if *role < plan.get_role(&key.signing) || role.is_none() {
                        removals.entry(key).or_default().insert(*id, *role);
                    }
                }
                if is_revoked_use {
                    for key in list_keys(true) {
                        removals.entry(key).or_default().insert(*id, None);
                    }
                }
            }
            for (key, removals) in removals {
                let names = [person.name.as_str().into(), name.into()];
                self.assign_roles(directory, key, names, None, &removals);
            }
        }
    }

    /// Adds the unused invitations of `device` to [`Self::obsolete_invitations`], if a member that may get `roles` has
    /// used one that they replaced.
    fn record_obsolete_invitations(
        &mut self,
        directory: &Directory,
        device: &DeviceRecord,
        roles: &Roles,
    ) {
        let is_admitted = |key: &DeviceKey| {
            (self.plans.values()).any(|plan| plan.get_role(&key.signing).is_some())
                && !self.is_blocked(directory, &key.signing, roles)
        };
        let has_joined = (device.replaced.iter())
            .filter(|credential| !device.concurrent.contains(credential))
            .any(|credential| matches!(self.get_redeemers(&self.get_key(credential)), [key] if is_admitted(key)));
        if !has_joined {
            return;
        }
        for credential in device.concurrent.iter().chain([&device.credential]) {
            let key = self.get_key(credential);
            if matches!(credential, Credential::Invitation { .. })
                && self.get_redeemers(&key).is_empty()
            {
                self.obsolete_invitations.insert(key.signing);
            }
        }
    }

    /// Returns whether `key` is the only key of `device`, is a member through an invitation that `device` has replaced,
    /// and may get `roles`.
    pub fn has_joined_with_replaced_invitation(
        &self,
        directory: &Directory,
        device: &DeviceRecord,
        key: &DeviceKey,
        roles: &Roles,
    ) -> bool {
        (device.replaced.iter())
            .any(|credential| self.get_redeemers(&self.get_key(credential)) == [*key])
            && (self.list_device_keys(device).iter()).all(|other| other == key)
            && (self.plans.values()).any(|plan| plan.get_role(&key.signing).is_some())
            && !self.is_blocked(directory, &key.signing, roles)
    }

    /// Names the invitation of `device` as the successor of its replaced `credential`, in each repository of `roles` in
    /// which that is still open. A join that has not arrived may have used it.
    fn record_successor(
        &mut self,
        directory: &Directory,
        device: &DeviceRecord,
        credential: &Credential,
        roles: &Roles,
    ) {
        if !self.is_redeemable(directory, credential) || !self.list_device_keys(device).is_empty() {
            return;
        }
        let [key, successor] = [credential, &device.credential].map(|c| self.get_key(c).signing);
        for (id, _) in roles.iter().filter(|(_, role)| role.is_some()) {
            if let Some(plan) = self.plans.get_mut(id)
                && plan.get_role(&key).is_some()
            {
                plan.bodies.push(create_successor_body(&key, &successor));
            }
        }
    }

    /// Returns whether `credential` is an invitation that has not expired, and that only imports have revoked.
    fn is_redeemable(&self, directory: &Directory, credential: &Credential) -> bool {
        let key = self.get_key(credential).signing;
        matches!(credential, Credential::Invitation { expiry_s, .. } if *expiry_s as i64 > get_unix_time_s())
            && !directory.blocked_keys.contains(&key)
            && !self.spent_invitations.contains(&key)
            && !(self.plans.values()).any(|plan| plan.has_foreign_revocation(directory, &key))
    }

    /// Returns the value of [`Self::shared_keys`].
    fn find_shared_keys(&self, directory: &Directory) -> HashMap<PeerKey, Option<u64>> {
        let mut holders = HashMap::<PeerKey, (usize, Option<u64>)>::new();
        for person in directory.people.values() {
            for device in person.devices.values() {
                let is_listed = !person.is_removed && device.presence == Presence::Listed;
                let expiry_s = match device.credential {
                    Credential::Invitation { expiry_s, .. } => expiry_s,
                    Credential::Key(_) => u64::MAX,
                };
                for key in self.list_device_keys(device) {
                    let (count, latest) = holders.entry(key.signing).or_default();
                    (*count, *latest) = (*count + 1, is_listed.then_some(expiry_s).max(*latest));
                }
            }
        }
        let shared = holders.into_iter().filter(|(_, (count, _))| *count > 1);
        shared.map(|(key, (_, latest))| (key, latest)).collect()
    }

    /// Assigns `roles` to the key of `credential`, or to the device that used it. Returns whether either may get grants.
    fn add_credential(
        &mut self,
        directory: &Directory,
        names: Names,
        credential: &Credential,
        is_current: bool,
        (roles, presence): (&Roles, Presence),
        report: &mut ReconcileReport,
    ) -> bool {
        let key = self.get_key(credential);
        let Credential::Invitation {
            ref seed,
            first_repository,
            expiry_s,
        } = *credential
        else {
            return self.assign_roles(directory, key, names, None, roles);
        };
        let (redeemers, terms) = (
            self.get_redeemers(&key).to_vec(),
            Some(InvitationTerms {
                expiry_s,
                is_link: false,
            }),
        );
        let is_obsolete = self.obsolete_invitations.contains(&key.signing);
        let is_current = is_current && !is_obsolete;
        if redeemers.is_empty() && is_current && self.is_open(directory, credential, roles) {
            // A repository that this device lacks is reported with the others.
            let first = self
                .plans
                .get(&first_repository)
                .and_then(|plan| plan.target.clone());
            if let Some(first) = first {
                let invitation = Invitation {
                    seed: Zeroizing::new(**seed),
                    first,
                };
                let new_plans = (roles
                    .iter()
                    .filter(|(id, role)| role.is_some() && **id != first_repository))
                .filter_map(|(id, _)| self.plans.get(id))
                .filter(|plan| plan.get_role(&key.signing).is_none());
                let bodies = invitation.encrypt_targets(&Vec::from_iter(
                    new_plans.filter_map(|plan| plan.target.clone()),
                ));
                self.plans
                    .entry(first_repository)
                    .and_modify(|plan| plan.bodies.extend(bodies));
                let [person, device] = names.each_ref().map(|name| name.to_string());
                report.invitations.push(OpenInvitation {
                    person,
                    device,
                    invitation,
                });
            }
            return self.assign_roles(directory, key, names, terms, roles);
        }
        // A known device gets its grants directly. Otherwise a join that has not arrived may still use the invitation.
        let is_retired = !is_current || directory.blocked_keys.contains(&key.signing);
        let is_ended = !redeemers.is_empty() || (is_retired && expiry_s as i64 > get_unix_time_s());
        let is_pending =
            |plan: &Plan| is_obsolete && plan.pending_successors.contains(&key.signing);
        let mut ended = Roles::new();
        for (id, role) in roles {
            if let Some(plan) = self.plans.get(id)
                && let Some(old_role) = plan.get_role(&key.signing)
                && (is_ended && !is_pending(plan) || Some(old_role) != *role)
            {
                // An invitation that only lacks its first repository follows a role change, as an open one does.
                let is_kept = !is_ended && self.is_redeemable(directory, credential);
                ended.insert(*id, role.filter(|_| is_kept));
            }
        }
        self.assign_roles(directory, key, names.clone(), terms, &ended);
        let mut is_open = redeemers.len() == 1;
        for device in &redeemers {
            // A device that has joined again under a listed name loses only what that name lacks.
            let listed_expiry_s = self.shared_keys.get(&device.signing).copied().flatten();
            let is_superseded = listed_expiry_s.is_some_and(|other| match presence {
                Presence::Listed => false,
                Presence::Omitted => true,
                Presence::Removed => other > expiry_s,
            });
            if is_superseded {
                self.superseded.push((*device, names.clone()));
                continue;
            }
            is_open &= self.assign_roles(directory, *device, names.clone(), None, roles);
            self.holders
                .last_mut()
                .expect("a holder was just added")
                .is_blocked = !is_open;
        }
        is_open
    }

    /// Assigns `roles` to `key`, and returns whether it may get grants. Of two values, a removal or else the higher counts.
    fn assign_roles(
        &mut self,
        directory: &Directory,
        key: DeviceKey,
        [person, device]: Names,
        terms: Option<InvitationTerms>,
        roles: &Roles,
    ) -> bool {
        let (is_blocked, index) = (
            self.is_blocked(directory, &key.signing, roles),
            self.holders.len(),
        );
        self.holders.push(Holder {
            key,
            person,
            device,
            terms,
            is_blocked,
        });
        let mut roles = std::borrow::Cow::Borrowed(roles);
        if self.removed_keys.contains(&key.signing) {
            let ids = (self.plans.iter()).filter(|(_, plan)| plan.get_role(&key.signing).is_some());
            roles.to_mut().extend(ids.map(|(id, _)| (*id, None)));
        }
        for (id, role) in roles.iter() {
            if let Some(plan) = self.plans.get_mut(id)
                && (role.is_some()
                    || plan.get_role(&key.signing).is_some()
                    || self.shared_keys.contains_key(&key.signing)
                    || self.admin_keys.contains(&key.signing))
            {
                let assignment = plan
                    .assignments
                    .entry(key.signing)
                    .or_insert((*role, index));
                if assignment.0.is_some() && (role.is_none() || *role > assignment.0) {
                    *assignment = (*role, index);
                }
            }
        }
        !is_blocked
    }

    fn is_open(&self, directory: &Directory, credential: &Credential, roles: &Roles) -> bool {
        // A link works only through its first repository.
        matches!(credential, Credential::Invitation { first_repository, expiry_s, .. }
            if *expiry_s as i64 > get_unix_time_s()
                && roles.get(first_repository).is_some_and(Option::is_some)
                && !self.spent_invitations.contains(&self.get_key(credential).signing)
                && !self.is_blocked(directory, &self.get_key(credential).signing, roles))
    }

    fn is_blocked(&self, directory: &Directory, key: &PeerKey, roles: &Roles) -> bool {
        let mut plans = (roles.iter().filter(|(_, role)| role.is_some()))
            .filter_map(|(id, _)| self.plans.get(id));
        directory.blocked_keys.contains(key)
            || plans.any(|plan| plan.has_foreign_revocation(directory, key))
    }

    pub fn get_key(&self, credential: &Credential) -> DeviceKey {
        match *credential {
            Credential::Key(key) => key,
            Credential::Invitation { ref seed, .. } => {
                *(self.invitation_keys.lock().entry(seed.clone()))
                    .or_insert_with(|| DeviceSecret::from_seed(**seed).get_public_key())
            }
        }
    }

    fn get_redeemers(&self, invitation: &DeviceKey) -> &[DeviceKey] {
        self.redeemers
            .get(&invitation.signing)
            .map_or(&[], Vec::as_slice)
    }
}

impl Plan {
    fn get_role(&self, key: &PeerKey) -> Option<Role> {
        match self.state.get_membership().get_member_state(key) {
            MemberState::Member { role, .. } => Some(role),
            _ => None,
        }
    }

    /// Returns `key` if it is a member, and else the members that it linked, whose role an admin may have changed.
    /// It is empty without [`Self::has_only_grants_of`].
    fn list_remaining_keys(
        &self,
        key: DeviceKey,
        person: &Person,
        invitations: &[PeerKey],
        is_import_only: bool,
    ) -> Result<Vec<DeviceKey>> {
        if self.state.get_membership().get_member_state(&key.signing) == MemberState::Unknown
            || !self.has_only_grants_of(&key.signing, person, invitations, is_import_only)?
        {
            return Ok(Vec::new());
        }
        match self.get_role(&key.signing) {
            Some(_) => Ok(vec![key]),
            None => self.repository.list_linked_keys(&self.state, &[key]),
        }
    }

    /// Returns whether each grant of `key` is a use of one of `invitations`, has the name of `person`, or changes the
    /// role of such a grant. A use of another invitation has the name of that. With `is_import_only`, the name counts only
    /// in a grant that the directory required.
    fn has_only_grants_of(
        &self,
        key: &PeerKey,
        person: &Person,
        invitations: &[PeerKey],
        is_import_only: bool,
    ) -> Result<bool> {
        let (history, state) = (self.repository.get_history()?, &*self.state);
        let mut grants = Vec::from_iter(iter_grants(state).filter(|g| g.key.signing == *key));
        grants.sort_by_key(|grant| grant.depth);
        for (index, grant) in grants.iter().enumerate() {
            let invitation =
                (state.iter_issuers(grant).next()).filter(|issuer| issuer.invitation.is_some());
            let name = (self.repository).decrypt_name(state, invitation.unwrap_or(grant))?;
            let mut is_owned = (fold_name(&name) == fold_name(&person.name)
                && (!is_import_only || is_imported(state, grant)))
                || invitation.is_some_and(|issuer| invitations.contains(&issuer.key.signing));
            if name.is_empty() && invitation.is_none() {
                for earlier in &grants[..index] {
                    is_owned =
                        is_owned || was_active_at(history, state, earlier, grant.record_index)?;
                }
            }
            if !is_owned {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether the entries of `directory` list each revocation of `key` here, and there is one.
    pub fn is_withdrawn(&self, directory: &Directory, key: &PeerKey) -> bool {
        (directory.withdrawals.get(&(self.repository.get_id(), *key)))
            .is_some_and(|marks| list_revocation_marks(&self.state, key).is_subset(marks))
    }

    pub fn has_only_unrevoked_grants(&self, key: &PeerKey) -> bool {
        self.get_role(key).is_some()
            && iter_grants(&self.state).all(|grant| {
                grant.key.signing != *key || list_revocations(&self.state, &grant.id).is_empty()
            })
    }

    /// Returns whether `key` lost its access here other than by an entry of `directory`.
    fn has_foreign_revocation(&self, directory: &Directory, key: &PeerKey) -> bool {
        if self.state.get_membership().get_member_state(key) != MemberState::Revoked {
            return false;
        }
        // A removed admin knows the seed of its invitation, so that must not get a grant.
        let is_admin_invitation = |grant: &GrantRecord| {
            grant.key.signing == *key
                && grant.invitation.is_some_and(|terms| !terms.is_link)
                && find_sponsor(&self.state, grant)
                    .is_some_and(|sponsor| sponsor.role == Role::Admin)
        };
        if self.state.get_membership().has_only_void_grants(key)
            && !iter_grants(&self.state).any(is_admin_invitation)
        {
            return false;
        }
        if self.has_only_foreign_links(directory, key) {
            return false;
        }
        let fingerprint = self.list_deliberate_marks(key);
        match directory.withdrawals.get(&(self.repository.get_id(), *key)) {
            Some(recorded) if fingerprint.is_subset(recorded) => false,
            _ => {
                fingerprint.len() > 1
                    || !(self.late_redeemers.contains(key)
                        || self.has_withdrawn_invitation(directory, key))
            }
        }
    }

    /// Returns whether only non-admins have granted and revoked `key`, and `directory` lists each of them for another
    /// person than `key`. Any member can link any key, and its removal ends only that link.
    fn has_only_foreign_links(&self, directory: &Directory, key: &PeerKey) -> bool {
        let (state, records) = (&*self.state, self.state.get_membership_records());
        let find_person = |key: &PeerKey| {
            let invitations = (state.iter_key_grants(key))
                .filter_map(|grant| state.iter_issuers(grant).next())
                .filter(|issuer| issuer.invitation.is_some_and(|terms| !terms.is_link));
            let expiry_times_s = Vec::from_iter(
                invitations.filter_map(|grant| Some((grant.invitation?.expiry_s, grant.key))),
            );
            let has_key = |credential: &Credential| match credential {
                Credential::Key(other) => other.signing == *key,
                Credential::Invitation { seed, expiry_s, .. } => {
                    expiry_times_s.iter().any(|(other_s, invitation)| {
                        other_s == expiry_s
                            && DeviceSecret::from_seed(**seed).get_public_key() == *invitation
                    })
                }
            };
            (directory.people.values()).position(|person| {
                (person
                    .devices
                    .values()
                    .flat_map(DeviceRecord::iter_credentials))
                .any(has_key)
            })
        };
        state.iter_key_grants(key).all(|grant| {
            let revocations = list_revocations(state, &grant.id);
            let mut revokers =
                (revocations.iter()).filter_map(|index| state.get_grant(&records[*index].grant));
            !revocations.is_empty()
                && revokers.all(|revoker| revoker.role < Role::Admin)
                && (find_sponsor(state, grant).and_then(|linker| find_person(&linker.key.signing)))
                    .is_some_and(|person| find_person(key) != Some(person))
        })
    }

    /// Returns whether only former admins' entries lower the admin `holder` here, and none of their authors could revoke it.
    fn lacks_authorized_limit(&self, directory: &Directory, holder: &Holder) -> bool {
        let state = &*self.state;
        let Some(grant) = find_active_grant(state, &holder.key.signing).filter(|grant| {
            grant.role == Role::Admin
                && grant.invitation.is_none()
                && !directory.former_limits.is_empty()
        }) else {
            return false;
        };
        let mut unlimited = directory.clone();
        for (entry, author) in directory.former_limits.values() {
            let mut grants = state.iter_key_grants(author);
            if !grants.any(|revoker| state.get_membership().can_revoke(state, revoker, grant)) {
                entry
                    .remove_limit()
                    .map(|entry| unlimited.apply_entry(entry));
            }
        }
        let is_admin = |directory: &Directory| {
            (directory.people.get(&fold_name(&holder.person))).is_some_and(|person| {
                (person.devices.get(&*holder.device))
                    .is_some_and(|device| device.presence == Presence::Listed)
                    && directory
                        .resolve_roles(person)
                        .get(&self.repository.get_id())
                        == Some(&Some(Role::Admin))
            })
        };
        is_admin(&unlimited) && !is_admin(directory)
    }

    /// Returns whether `key` used an invitation here whose revocations an entry of `directory` lists.
    fn has_withdrawn_invitation(&self, directory: &Directory, key: &PeerKey) -> bool {
        (iter_grants(&self.state).filter(|grant| grant.key.signing == *key))
            .filter_map(|grant| self.state.iter_issuers(grant).next())
            .filter(|issuer| issuer.invitation.is_some())
            .any(|invitation| self.is_withdrawn(directory, &invitation.key.signing))
    }

    /// Returns the [`list_revocation_marks`] of `key`, without those that only follow from its removal or are of void grants.
    fn list_deliberate_marks(&self, key: &PeerKey) -> BTreeSet<String> {
        let mut fingerprint = list_revocation_marks(&self.state, key);
        for grant in iter_grants(&self.state).filter(|grant| {
            grant.key.signing == *key
                && grant.invitation.is_none()
                && self.state.get_membership().is_void(&grant.id)
        }) {
            fingerprint.remove(&grant.id.to_string());
        }
        let (state, membership) = (&*self.state, self.state.get_membership());
        let (records, grants) = (state.get_membership_records(), state.iter_key_grants(key));
        for grant in
            grants.filter(|grant| !membership.list_overriding_removals(state, grant).is_empty())
        {
            let revocations = list_revocations(state, &grant.id);
            if revocations.iter().any(|index| records[*index].is_removal()) {
                continue;
            }
            let role_changes = membership.get_role_changes();
            let lowerings = (role_changes.list_predecessors(&grant.id).iter())
                .flat_map(|id| list_revocations(state, id))
                .filter(|index| role_changes.replacements.get(index) == Some(&grant.id));
            for &index in (revocations.iter().chain(lowerings)).chain([&grant.record_index]) {
                fingerprint.remove(&records[index].locator.id.to_string());
            }
        }
        fingerprint
    }

    /// Returns whether `directory` records a revocation of the active grant of `key` that has not arrived here.
    fn lacks_revocation(&self, directory: &Directory, key: &PeerKey) -> bool {
        let Some((marks, grant)) = (directory.withdrawals.get(&(self.repository.get_id(), *key)))
            .zip(find_active_grant(&self.state, key))
        else {
            return false;
        };
        let is_held = |mark: &String| {
            mark.parse().is_ok_and(|id: GrantId| {
                self.state.get_grant(&id).is_some()
                    || (self.state.get_membership_records().iter())
                        .any(|record| record.locator.id.0 == id.0)
            })
        };
        marks.contains(&grant.id.to_string()) && !marks.iter().all(is_held)
    }

    fn compare_assignments(
        &mut self,
        directory: &Directory,
        holders: &[Holder],
        own_key: &DeviceKey,
        repository: &Arc<str>,
        report: &mut ReconcileReport,
    ) {
        let mut assignments = Vec::from_iter(self.assignments.values().copied());
        assignments.sort_unstable_by_key(|(_, index)| *index);
        for (new_role, index) in assignments {
            let Holder {
                key,
                person,
                device,
                terms,
                is_blocked,
            } = &holders[index];
            let old_role = self.get_role(&key.signing);
            // This device cannot grant itself, and a dry run has not made it the creator of a new repository.
            if old_role.is_none() && key == own_key {
                continue;
            }
            let is_contested = self.state.get_membership().is_contested(&key.signing);
            if (new_role == old_role && !(is_contested && new_role.is_none()))
                || (*is_blocked && new_role > old_role)
            {
                continue;
            }
            if new_role < old_role && self.lacks_authorized_limit(directory, &holders[index]) {
                (report.retained_admins).push((person.to_string(), repository.to_string()));
                continue;
            }
            // A removal does not repeat a lower role, and overrides it when that arrives.
            let is_repetition = new_role.is_some()
                || !(directory.lowerings).contains(&(self.repository.get_id(), key.signing));
            if new_role < old_role
                && is_repetition
                && self.lacks_revocation(directory, &key.signing)
            {
                self.deferred_count += 1;
                continue;
            }
            // An invitation has one use per grant, so its old grant ends.
            if new_role.is_none() || (old_role.is_some() && terms.is_some()) {
                self.removals.push(*key);
                self.withdrawals
                    .extend(new_role.is_none().then_some(key.signing));
            }
            match new_role {
                Some(role) if old_role.is_some() && terms.is_none() => {
                    self.role_changes.push((*key, role))
                }
                Some(role) => {
                    self.grants
                        .push((*key, role, [person.clone(), device.clone()], *terms))
                }
                None => {}
            }
            report.access_changes.push(AccessChange {
                person: person.clone(),
                repository: repository.clone(),
                device: device.clone(),
                old_role,
                new_role,
            });
        }
    }
}

/// Returns whether the origin of `grant` says that the directory required it.
fn is_imported(state: &RepositoryState, grant: &GrantRecord) -> bool {
    (map_grant_origins(state).get(&grant.id)).is_some_and(|origin| origin.is_import)
}

/// Returns whether a user revoked `invitation` and kept `redemption`, or added that device under the name of `invitation`.
fn is_admitted_by_user(
    repository: &Repository,
    state: &RepositoryState,
    invitation: &GrantRecord,
    redemption: &GrantRecord,
) -> Result<bool> {
    let is_deliberate = |index: &usize| matches!(&state.get_membership_records()[*index].body, Body::Revoke(revoke) if !revoke.replaces.contains(&EXPIRY_MARKER));
    Ok((is_grant_issued(state, &redemption.id)
        && list_revocations(state, &invitation.id)
            .iter()
            .any(is_deliberate))
        || (repository.find_direct_grant(state, invitation, &redemption.key.signing)?)
            .is_some_and(|grant| !is_imported(state, grant)))
}

/// Returns whether the author of the membership operation at `record_index` had `grant`, no revocation of it, and no
/// revocation of its issuer that excludes it.
fn was_active_at(
    history: &dyn History,
    state: &RepositoryState,
    grant: &GrantRecord,
    record_index: usize,
) -> Result<bool> {
    let records = state.get_membership_records();
    let is_ancestor = |ancestor: usize, descendant: usize| -> Result<bool> {
        Ok(ancestor != descendant
            && Ancestry::is_ancestor(history, state, &records[ancestor], &records[descendant])?)
    };
    let mut was_active = is_ancestor(grant.record_index, record_index)?;
    for &index in list_revocations(state, &grant.id) {
        was_active = was_active && !is_ancestor(index, record_index)?;
    }
    for &index in (grant.issuer.iter()).flat_map(|issuer| list_revocations(state, issuer)) {
        was_active = was_active
            && (!is_ancestor(index, record_index)? || is_ancestor(grant.record_index, index)?);
    }
    Ok(was_active)
}

/// Returns whether the device of the excluded `redemption` has a revocation, and a member changed its role or removed it
/// while `redemption` was active there.
fn is_revoked_after_admission(
    history: &dyn History,
    state: &RepositoryState,
    redemption: &GrantRecord,
) -> Result<bool> {
    let key = redemption.key.signing;
    if !has_revoked_grant(state, &key) {
        return Ok(false);
    }
    let direct_grants = iter_grants(state).filter(|grant| {
        grant.key.signing == key
            && is_grant_issued(state, &grant.id)
            && (state.iter_issuers(grant).next()).is_some_and(|issuer| issuer.invitation.is_none())
    });
    let revocations = list_revocations(state, &redemption.id).iter().copied();
    for index in revocations.chain(direct_grants.map(|grant| grant.record_index)) {
        if was_active_at(history, state, redemption, index)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the ids of the grants of `key` and of their revocations. Any later grant or revocation adds one.
pub(super) fn list_revocation_marks(state: &RepositoryState, key: &PeerKey) -> BTreeSet<String> {
    let mut marks = BTreeSet::new();
    for grant in state.iter_key_grants(key) {
        let status = state.get_membership().get_status(&grant.id);
        let revocations = status.iter().flat_map(|status| &status.revocations);
        marks.extend(revocations.map(|index| {
            state.get_membership_records()[*index]
                .locator
                .id
                .to_string()
        }));
        marks.insert(grant.id.to_string());
    }
    marks
}
