//! Ends the grants that were written concurrently with a removal, in any repository of the organization.
//!
//! Only the device that wrote the removal does so. Any other may merely lack the remover's revocation, and would
//! exclude the work that its cutoff keeps.

use std::collections::{BTreeMap, HashMap, HashSet};

use gannet_core::{
    Coverage, DeviceKey, GrantId, GrantRecord, PeerKey, RepositoryId, RepositoryState, SegmentEntry,
};
use gannet_model::history::list_entries_at;

use super::{
    Directory, Organization,
    directory::{Entry, Presence, fold_name},
    origin::{GrantOrigin, map_grant_origins},
    planner::{Plan, Planner},
    storage::{EntryVersion, merge_versions},
};
use crate::{
    Repository, Result,
    member::{
        RoleChanges, find_active_grant, find_sponsor, has_revoked_grant, is_grant_active,
        is_grant_issued, iter_grants, list_redemptions, list_revocations,
    },
};

/// The file with the number of a repository's membership operations whose [`GrantOrigin`] this device has checked.
const CHECKED_EXTENSION: &str = "checked-origins";

/// What an entry of the directory ends. Names are folded.
#[derive(PartialEq, Eq, Hash)]
enum Denial {
    Person(String),
    Device {
        person: String,
        name: String,
    },
    Membership {
        person: String,
        group: String,
    },
    Role {
        subject: String,
        is_group: bool,
        repository: RepositoryId,
    },
    Key(PeerKey),
}

/// The device of the directory to which a key belongs.
struct Owner<'a> {
    person: &'a str,
    device: &'a str,
    /// The keys with which it has joined. For a key whose use is excluded, also those of its invitations.
    keys: Vec<DeviceKey>,
}

/// Decides which of the planned removals this device applies without a command.
struct RemovalSelector<'a> {
    organization: &'a Organization,
    directory: &'a Directory,
    /// The segment of each denial that this device wrote.
    denials: HashMap<Denial, SegmentEntry>,
    owners: HashMap<PeerKey, Vec<Owner<'a>>>,
    /// The results of [`Organization::find_known_operations`].
    known_operations: BTreeMap<GrantOrigin, Option<Vec<Coverage>>>,
}

impl Repository {
    /// Revokes the grants that are concurrent with this device's removals in a directory: in every repository if this one is
    /// the directory, else in this one. It grants nothing. Returns a description of each removal, and of each such grant that stays.
    pub(crate) fn apply_directory_removals(&self) -> Result<Vec<String>> {
        if self.is_organization_directory() {
            return Organization(self.clone()).revoke_concurrent_grants(None);
        }
        // The grant can arrive after the directory's change.
        let (organizations, mut descriptions) =
            (self.get_device().list_organizations()?, Vec::new());
        if organizations.is_empty() {
            return Ok(descriptions);
        }
        let (origins, record_count) = self.list_unchecked_origins()?;
        if origins.is_empty() {
            return Ok(descriptions);
        }
        for organization in organizations {
            if organization.has_operations_unknown_to(&origins)? {
                descriptions.extend(organization.revoke_concurrent_grants(Some(self.get_id()))?);
            }
        }
        self.local
            .update_json(CHECKED_EXTENSION, |count: &mut usize| {
                *count = record_count;
                Ok(())
            })?;
        Ok(descriptions)
    }

    /// Fails if the file [`CHECKED_EXTENSION`] is damaged.
    pub(crate) fn verify_checked_origins(&self) -> Result<()> {
        self.local.read_json::<usize>(CHECKED_EXTENSION)?;
        Ok(())
    }

    /// Returns whether grants have arrived that [`Self::apply_directory_removals`] has not checked, as after `discover`,
    /// or an import has granted a used invitation again.
    pub(crate) fn has_unchecked_grants(&self) -> bool {
        ((self.list_unchecked_origins()).is_ok_and(|(origins, _)| !origins.is_empty())
            || self.has_regranted_invitation())
            && (self.get_device().list_organizations()).is_ok_and(|list| !list.is_empty())
    }

    /// Returns the origins of the grants that have arrived since the last check, and the number of membership operations.
    fn list_unchecked_origins(&self) -> Result<(Vec<GrantOrigin>, usize)> {
        let (state, own_key) = (
            self.get_state()?,
            self.get_device().get_secret()?.get_peer_key(),
        );
        let records = state.get_membership_records();
        let mut origins =
            Vec::from_iter(records.iter().enumerate().filter_map(|(index, record)| {
                let (origin, _) = GrantOrigin::from_body(&record.body)?;
                (state.get_grant(&record.grant)?.key.signing != own_key).then_some((index, origin))
            }));
        origins.extend(list_role_change_origins(&state));
        if !origins.is_empty() {
            let checked_count: usize = self.local.read_json(CHECKED_EXTENSION)?;
            // A repair can drop operations.
            origins.retain(|(index, _)| *index >= checked_count || checked_count > records.len());
        }
        Ok((
            origins.into_iter().map(|(_, origin)| origin).collect(),
            records.len(),
        ))
    }
}

impl Organization {
    /// Returns whether this device has the heads of one of `origins`, and wrote to the directory beyond them.
    fn has_operations_unknown_to(&self, origins: &[GrantOrigin]) -> Result<bool> {
        let (state, own_key) = (self.0.get_state()?, self.0.get_device().get_key()?.signing);
        for origin in origins {
            if let Some(known) = self.find_known_operations(origin)?
                && state.iter_branches().any(|(index, branch)| {
                    state.get_branch_author(index) == Some(own_key)
                        && known
                            .iter()
                            .all(|coverage| coverage.get_limit(index) <= branch.tip.sequence)
                })
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the denials whose current version this device wrote, each with its segment.
    fn map_own_denials(
        &self,
        versions: &[Vec<EntryVersion>],
    ) -> Result<HashMap<Denial, SegmentEntry>> {
        let denials =
            Vec::from_iter((versions.iter().flatten()).filter_map(|version| {
                Some((Denial::from_entry(&version.entry)?, version.position))
            }));
        let (state, own_key) = (self.0.get_state()?, self.0.get_device().get_key()?.signing);
        let positions = denials.iter().map(|(_, position)| *position).collect();
        let mut segments = list_entries_at(self.0.get_history()?, &state, positions)?;
        segments.retain(|segment| state.get_branch_author(segment.branch) == Some(own_key));
        let segments = HashMap::<_, _>::from_iter(
            segments
                .into_iter()
                .map(|segment| (segment.position, segment)),
        );
        Ok((denials.into_iter())
            .filter_map(|(denial, position)| Some((denial, *segments.get(&position)?)))
            .collect())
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
        let versions = self.read_versions(&self.0.get_tree()?, None)?;
        let denials = self.map_own_denials(&versions)?;
        let (directory, mut planner) = (merge_versions(versions).0, Planner::default());
        let has_removal = directory.people.values().any(|person| {
            person.get_presence() == Presence::Removed
                || (person.devices.values()).any(|device| device.presence == Presence::Removed)
        });
        if denials.is_empty() && directory.removed_keys.is_empty() && !has_removal {
            return Ok(Vec::new());
        }
        self.load_repositories(&directory, &mut planner)?;
        let own_key = self.0.get_device().get_key()?;
        planner.removed_keys = directory.removed_keys.clone();
        planner.plan_changes(&directory, self.0.get_id(), &own_key, &[]);
        // The grants that an import can have given to a device that was removed by name.
        let mut candidates = HashSet::new();
        for device in planner.list_removed_devices(&directory) {
            let roles = directory.resolve_listed_roles(device.person).into_iter();
            for (id, _) in roles.filter(|(_, role)| role.is_some()) {
                candidates.extend(device.keys.iter().map(|key| (id, *key)));
            }
        }
        let devices = (directory.people.values()).flat_map(|person| person.devices.values());
        let excluded_keys = HashSet::<PeerKey>::from_iter(
            (devices.flat_map(|device| planner.list_excluded_keys(device))).map(|key| key.signing),
        );
        let mut selector = RemovalSelector::new(self, &directory, &planner, denials);
        let (mut descriptions, mut withdrawals) = (Vec::new(), Vec::new());
        for (id, mut plan) in planner.plans {
            let Some(name) = directory.repositories.get(&id) else {
                continue;
            };
            if plan.removals.is_empty() || only_repository.is_some_and(|only| only != id) {
                continue;
            }
            let (state, origins) = (plan.state.clone(), map_grant_origins(&plan.state));
            let role_changes = RoleChanges::new(&state);
            let (mut keys, mut reported_keys) = (Vec::new(), Vec::new());
            for key in &plan.removals {
                if *key == own_key || !plan.withdrawals.contains(&key.signing) {
                    continue;
                }
                // The revoker of an invitation may lack the grant with which this device changed its role.
                if directory.removed_keys.contains(&key.signing)
                    && has_revoked_grant(&state, &key.signing)
                    && find_active_grant(&state, &key.signing).is_some_and(|grant| {
                        grant.invitation.is_some()
                            && find_sponsor(&state, grant)
                                .is_some_and(|sponsor| sponsor.key == own_key)
                    })
                {
                    keys.push(*key);
                    continue;
                }
                let mut grants = list_current_grants(&plan, &key.signing);
                // A role change states no origin, so that of the excluded use counts.
                if excluded_keys.contains(&key.signing) {
                    grants.extend(iter_grants(&plan.state).filter(|grant| {
                        grant.key.signing == key.signing
                            && (plan.state.iter_issuers(grant).next())
                                .is_some_and(|issuer| issuer.invitation.is_some())
                    }));
                }
                let first_grants = grants
                    .iter()
                    .map(|grant| find_first_grant(&role_changes, grant));
                let first_grants = Vec::from_iter(first_grants.filter(|first| {
                    first.key != *key && excluded_keys.contains(&first.key.signing)
                }));
                grants.extend(first_grants);
                match selector.is_concurrent(&plan, &origins, &grants)? {
                    true => keys.push(*key),
                    false => reported_keys
                        .extend(candidates.contains(&(id, key.signing)).then_some(*key)),
                }
            }
            if !reported_keys.is_empty() && only_repository.is_none() {
                let devices = selector.format_devices(&reported_keys);
                descriptions.push(format!("the directory records a removal of {devices}, but this device has no revocation in {name}; if that remains after `gannet sync --all`, run `gannet member remove` there, or `gannet organization restore`"));
            }
            if keys.is_empty() {
                continue;
            }
            let devices = selector.format_devices(&keys);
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

impl Denial {
    fn from_entry(entry: &Entry) -> Option<Self> {
        Some(match entry {
            Entry::Person {
                name,
                is_removed: true,
                ..
            } => Self::Person(fold_name(name)),
            Entry::Device {
                person,
                name,
                record,
            } if record.presence != Presence::Listed => Self::Device {
                person: fold_name(person),
                name: fold_name(name),
            },
            Entry::Membership {
                person,
                group,
                is_member: false,
                ..
            } => Self::Membership {
                person: fold_name(person),
                group: fold_name(group),
            },
            Entry::Role {
                subject,
                is_group,
                repository,
                role: None,
                ..
            } => Self::Role {
                subject: fold_name(subject),
                is_group: *is_group,
                repository: *repository,
            },
            Entry::Block {
                key,
                is_removed: true,
                ..
            } => Self::Key(*key),
            _ => return None,
        })
    }
}

impl<'a> RemovalSelector<'a> {
    fn new(
        organization: &'a Organization,
        directory: &'a Directory,
        planner: &Planner,
        denials: HashMap<Denial, SegmentEntry>,
    ) -> Self {
        let mut owners = HashMap::<_, Vec<_>>::new();
        for (person, record) in &directory.people {
            for (device, record) in &record.devices {
                let keys = planner.list_device_keys(record);
                let credentials = record
                    .iter_credentials()
                    .map(|credential| planner.get_key(credential));
                let own_keys = Vec::from_iter(credentials.chain(keys.clone()));
                let excluded_keys = planner.list_excluded_keys(record);
                for key in own_keys.iter().chain(&excluded_keys) {
                    let keys = if excluded_keys.contains(key) {
                        own_keys.clone()
                    } else {
                        keys.clone()
                    };
                    owners.entry(key.signing).or_default().push(Owner {
                        person,
                        device,
                        keys,
                    });
                }
            }
        }
        Self {
            organization,
            directory,
            denials,
            owners,
            known_operations: BTreeMap::new(),
        }
    }

    /// Returns the segments of this device's denials that concern `key` in `repository`.
    fn list_denials(&self, repository: RepositoryId, key: &PeerKey) -> Vec<SegmentEntry> {
        let mut denials = vec![Denial::Key(*key)];
        for owner in self.owners.get(key).into_iter().flatten() {
            let (person, name) = (owner.person.to_owned(), owner.device.to_owned());
            for group in self.directory.people[owner.person].groups.keys() {
                if (self.directory.groups.get(group))
                    .is_some_and(|roles| roles.contains_key(&repository))
                {
                    denials.extend([
                        Denial::Membership {
                            person: person.clone(),
                            group: group.clone(),
                        },
                        Denial::Role {
                            subject: group.clone(),
                            is_group: true,
                            repository,
                        },
                    ]);
                }
            }
            denials.extend(owner.keys.iter().map(|key| Denial::Key(key.signing)));
            denials.extend([
                Denial::Role {
                    subject: person.clone(),
                    is_group: false,
                    repository,
                },
                Denial::Person(person.clone()),
                Denial::Device { person, name },
            ]);
        }
        (denials.iter())
            .filter_map(|denial| self.denials.get(denial).copied())
            .collect()
    }

    /// Returns whether some of `grants` have an origin, and each of those was written without knowing one of this device's denials.
    fn is_concurrent(
        &mut self,
        plan: &Plan,
        origins: &HashMap<GrantId, GrantOrigin>,
        grants: &[&GrantRecord],
    ) -> Result<bool> {
        let mut result = None;
        for grant in grants {
            let invitation = (plan.state.iter_issuers(grant).next())
                .filter(|issuer| issuer.invitation.is_some());
            let Some(origin) = origins.get(&invitation.unwrap_or(grant).id) else {
                continue;
            };
            if !self.known_operations.contains_key(origin) {
                let known = self.organization.find_known_operations(origin)?;
                self.known_operations.insert(origin.clone(), known);
            }
            let denials = self.list_denials(plan.repository.get_id(), &grant.key.signing);
            // The heads that this device lacks may undo the removal. A user may have learned of it from the repository.
            let is_concurrent = (self.known_operations[origin].as_ref()).is_some_and(|known| {
                (denials.iter()).any(|denial| !known.iter().any(|coverage| coverage.covers(denial)))
            }) && (origin.is_import
                || plan.has_only_unrevoked_grants(&grant.key.signing));
            result = Some(is_concurrent && result != Some(false));
        }
        Ok(result == Some(true))
    }

    /// Returns the names of the people of `keys`, each with the start of its key.
    fn format_devices(&self, keys: &[DeviceKey]) -> String {
        let devices = keys.iter().map(|key| match self.owners.get(&key.signing) {
            Some(owners) => format!(
                "{} ({key:.12})",
                self.directory.people[owners[0].person].name
            ),
            None => format!("{key:.12}"),
        });
        Vec::from_iter(devices).join(", ")
    }
}

/// Returns the record index of each grant without an origin whose device, or its linker, has an excluded use of an invitation,
/// with the origin of that invitation. A role change by command states none, and does not change the directory.
fn list_role_change_origins(state: &RepositoryState) -> Vec<(usize, GrantOrigin)> {
    let mut invitations = HashMap::<PeerKey, Vec<GrantId>>::new();
    for (invitation, redemptions) in list_redemptions(state) {
        for grant in (redemptions.iter()).filter(|grant| !is_grant_issued(state, &grant.id)) {
            (invitations.entry(grant.key.signing).or_default()).push(invitation.id);
        }
    }
    if invitations.is_empty() {
        return Vec::new();
    }
    let (origins, role_changes) = (map_grant_origins(state), RoleChanges::new(state));
    let mut pairs = Vec::new();
    for grant in iter_grants(state) {
        if let Some(ids) = invitations.get(&find_first_grant(&role_changes, grant).key.signing)
            && is_grant_active(state, &grant.id)
            && !origins.contains_key(&grant.id)
        {
            let stated = ids.iter().filter_map(|id| origins.get(id));
            pairs.extend(stated.map(|origin| (grant.record_index, origin.clone())));
        }
    }
    pairs
}

/// Returns the grant of the first device in the chain of links that leads to `grant`.
fn find_first_grant<'a>(role_changes: &RoleChanges<'a>, grant: &'a GrantRecord) -> &'a GrantRecord {
    let linkers = std::iter::successors(Some(grant), |grant| role_changes.find_linker(grant));
    linkers.last().unwrap_or(grant)
}

/// Returns the active grants of `key` in the repository of `plan`, and those whose role they lower.
fn list_current_grants<'a>(plan: &'a Plan, key: &PeerKey) -> Vec<&'a GrantRecord> {
    let (state, role_changes) = (
        &*plan.state,
        std::cell::LazyCell::new(|| RoleChanges::new(&plan.state)),
    );
    let is_current = |grant: &&GrantRecord| {
        is_grant_active(state, &grant.id)
            || (list_revocations(state, &grant.id).iter())
                .filter_map(|index| role_changes.find_replacement(*index))
                .any(|lower| is_grant_active(state, &lower.id))
    };
    (iter_grants(state).filter(|grant| grant.key.signing == *key))
        .filter(is_current)
        .collect()
}
