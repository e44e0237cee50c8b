//! The directory's entries. Each is one small file, so that the changes of several admins merge.

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{DeviceKey, GrantId, OrganizationKey, PeerKey, RepositoryId, Role};
use serde::{Deserialize, Serialize};
use serde_with::{As, DisplayFromStr, hex::Hex};
use unicode_normalization::UnicodeNormalization;

use super::OrganizationError;
use crate::{Result, TreePath};

/// The directory of the [`Entry::Departure`] files.
pub(super) const DEPARTURES_DIRECTORY: &str = "departures";

/// The people, groups and repositories of an organization. Maps by name use [`fold_name`].
#[derive(Clone, Default)]
pub struct Directory {
    /// The name of each repository.
    pub repositories: BTreeMap<RepositoryId, String>,
    /// The people, by name.
    pub people: BTreeMap<String, Person>,
    /// The roles of each group. `None` is an explicit removal.
    pub groups: BTreeMap<String, BTreeMap<RepositoryId, Option<Role>>>,
    key: Option<OrganizationKey>,
    /// By repository and key, the grants and revocations as of a removal that the directory made and can undo.
    pub(super) withdrawals: BTreeMap<(RepositoryId, PeerKey), BTreeSet<String>>,
    /// Those of them that only lowered a role.
    pub(super) lowerings: BTreeSet<(RepositoryId, PeerKey)>,
    /// The devices that were removed other than through the directory, and the unused invitations that a removed admin
    /// knows. They get no grants.
    pub(super) blocked_keys: BTreeSet<PeerKey>,
    /// Those of them that were removed from every repository, so that a concurrent grant ends too.
    pub(super) removed_keys: BTreeSet<PeerKey>,
    /// The causes in the latest [`Entry::Block`] of each key.
    block_causes: BTreeMap<PeerKey, Vec<BlockCause>>,
    /// By path, each entry that limits somebody's role and that only a former admin has written, with that admin's key.
    pub(super) former_limits: BTreeMap<TreePath, (Entry, PeerKey)>,
}

/// A person in a [`Directory`].
#[derive(Clone, Default)]
pub struct Person {
    /// The name as it was first given.
    pub name: String,
    /// Whether the person was removed from the organization.
    pub is_removed: bool,
    /// The groups, each with whether the person is still in it.
    pub groups: BTreeMap<String, bool>,
    /// The highest role that each group gives the person, if that is limited.
    group_limits: BTreeMap<String, Option<Role>>,
    /// The roles that replace those of the groups. `None` is an explicit removal.
    pub roles: BTreeMap<RepositoryId, Option<Role>>,
    /// The repositories in which the person had a role of its own, and now has only that of its groups.
    former_repositories: BTreeSet<RepositoryId>,
    is_omitted: bool,
    pub(super) devices: BTreeMap<String, DeviceRecord>,
}

/// Whether a person or a device gets its roles.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Presence {
    #[default]
    Listed,
    /// A file that replaced the directory lacked it. Any row that lists it undoes that.
    Omitted,
    /// It was removed by name. Only [`Organization::restore_person`] undoes that.
    Removed,
}

/// A device of a person.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct DeviceRecord {
    pub credential: Credential,
    /// The earlier invitations, whose use may still arrive.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced: Vec<Credential>,
    /// Those of `replaced` that another admin created concurrently. They stay open, since either link may have been sent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub concurrent: Vec<Credential>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub presence: Presence,
}

/// How a device of a person gets its grants.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Credential {
    Key(#[serde(with = "As::<DisplayFromStr>")] DeviceKey),
    Invitation {
        #[serde(with = "As::<Hex>")]
        seed: gannet_model::SecretKey,
        #[serde(with = "As::<DisplayFromStr>")]
        first_repository: RepositoryId,
        expiry_s: u64,
    },
}

/// One file of the directory.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Entry {
    Key {
        #[serde(with = "As::<DisplayFromStr>")]
        key: DeviceKey,
        #[serde(with = "As::<DisplayFromStr>")]
        successor: GrantId,
    },
    Repository {
        #[serde(with = "As::<DisplayFromStr>")]
        id: RepositoryId,
        name: String,
    },
    Person {
        name: String,
        is_removed: bool,
        #[serde(default, skip_serializing_if = "is_default")]
        is_omitted: bool,
    },
    Device {
        person: String,
        name: String,
        #[serde(flatten)]
        record: DeviceRecord,
    },
    Membership {
        person: String,
        group: String,
        is_member: bool,
        #[serde(with = "As::<Option<DisplayFromStr>>")]
        #[serde(default, skip_serializing_if = "Option::is_none")]
        max_role: Option<Role>,
    },
    Role {
        subject: String,
        is_group: bool,
        #[serde(with = "As::<DisplayFromStr>")]
        repository: RepositoryId,
        #[serde(default, with = "As::<Option<DisplayFromStr>>")]
        role: Option<Role>,
        /// Whether the roles of a person's groups apply again.
        #[serde(default, skip_serializing_if = "is_default")]
        is_omitted: bool,
    },
    Withdrawal {
        #[serde(with = "As::<DisplayFromStr>")]
        repository: RepositoryId,
        #[serde(with = "As::<DisplayFromStr>")]
        key: PeerKey,
        marks: BTreeSet<String>,
        /// Whether the key kept a lower role.
        #[serde(default, skip_serializing_if = "is_default")]
        is_lowering: bool,
    },
    Block {
        #[serde(with = "As::<DisplayFromStr>")]
        key: PeerKey,
        is_blocked: bool,
        /// Whether the key was removed from every repository.
        #[serde(default, skip_serializing_if = "is_default")]
        is_removed: bool,
        /// The revocations for which an import blocked the key. The block ends if withdrawals that arrive later list them all.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        causes: Vec<BlockCause>,
    },
    /// The removal of a device from the directory. Release 0.4.0 skips it.
    Departure {
        #[serde(with = "As::<DisplayFromStr>")]
        key: PeerKey,
        /// Whether its author has ended the invitations that a remote held before it held the removal.
        is_reviewed: bool,
    },
}

/// The grants and revocations of a key in one repository, for which the directory had no withdrawal.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BlockCause {
    #[serde(with = "As::<DisplayFromStr>")]
    pub repository: RepositoryId,
    pub marks: BTreeSet<String>,
}

impl Entry {
    pub fn from_key(key: &OrganizationKey) -> Self {
        Self::Key {
            key: key.key,
            successor: key.successor,
        }
    }

    pub fn from_person(name: &str, presence: Presence) -> Self {
        Self::Person {
            name: name.to_owned(),
            is_removed: presence != Presence::Listed,
            is_omitted: presence == Presence::Omitted,
        }
    }

    /// Returns the version of the entry that limits nobody's role, if this one does.
    pub(super) fn remove_limit(&self) -> Option<Self> {
        let mut entry = self.clone();
        match &mut entry {
            Self::Person { is_removed, .. } if *is_removed => *is_removed = false,
            Self::Device { record, .. } if record.presence != Presence::Listed => {
                record.presence = Presence::Listed
            }
            Self::Membership {
                is_member,
                max_role,
                ..
            } if !*is_member || max_role.is_some() => (*is_member, *max_role) = (true, None),
            Self::Role {
                role, is_omitted, ..
            } if *role != Some(Role::Admin) => (*role, *is_omitted) = (Some(Role::Admin), false),
            _ => return None,
        }
        Some(entry)
    }

    /// Returns the path of the entry, which is the same for all that replace one another.
    pub(super) fn compute_path(&self) -> Result<TreePath> {
        let (directory, names) = match self {
            Self::Key { .. } => return Ok(TreePath::new("key")?),
            Self::Repository { id, .. } => ("repositories", [id.to_string(), String::new()]),
            Self::Withdrawal {
                repository, key, ..
            } => ("withdrawals", [repository.to_string(), key.to_string()]),
            Self::Block { key, .. } => ("blocks", [key.to_string(), String::new()]),
            Self::Departure { key, .. } => (DEPARTURES_DIRECTORY, [key.to_string(), String::new()]),
            Self::Person { name, .. } => ("people", [fold_name(name), String::new()]),
            Self::Device { person, name, .. } => ("devices", [person.clone(), name.clone()]),
            Self::Membership { person, group, .. } => {
                ("memberships", [person.clone(), group.clone()])
            }
            Self::Role {
                subject,
                is_group,
                repository,
                ..
            } => (
                if *is_group { "group-roles" } else { "roles" },
                [subject.clone(), repository.to_string()],
            ),
        };
        // A folded name has no line break.
        let hash = blake3::hash(names.join("\n").as_bytes()).to_hex();
        Ok(TreePath::new(format!("{directory}/{hash:.32}"))?)
    }
}

impl Directory {
    /// Returns the organization's current key.
    pub fn get_key(&self) -> Result<OrganizationKey> {
        Ok(self.key.ok_or(OrganizationError::UnreadableDirectory)?)
    }

    /// Returns the role of `person` in each repository. `None` is an explicit removal.
    pub fn resolve_roles(&self, person: &Person) -> BTreeMap<RepositoryId, Option<Role>> {
        match person.is_removed {
            true => self.repositories.keys().map(|id| (*id, None)).collect(),
            false => self.resolve_listed_roles(person),
        }
    }

    /// Returns the roles that `person` has unless it is removed.
    pub(super) fn resolve_listed_roles(
        &self,
        person: &Person,
    ) -> BTreeMap<RepositoryId, Option<Role>> {
        let mut roles = BTreeMap::<RepositoryId, Option<Role>>::new();
        for (group, is_member) in &person.groups {
            for (repository, role) in self.groups.get(group).into_iter().flatten() {
                let highest = roles.entry(*repository).or_default();
                let limit = person.group_limits.get(group).copied().flatten();
                *highest = (*role)
                    .min(limit.or(*role))
                    .filter(|_| *is_member)
                    .max(*highest);
            }
        }
        for repository in &person.former_repositories {
            roles.entry(*repository).or_default();
        }
        roles.extend(&person.roles);
        roles
    }

    /// Applies `entry`, and returns whether that changed anything.
    pub(crate) fn apply_entry(&mut self, entry: Entry) -> bool {
        fn replace_value<K: Ord, V: Clone + PartialEq>(
            map: &mut BTreeMap<K, V>,
            key: K,
            value: V,
        ) -> bool {
            map.insert(key, value.clone()) != Some(value)
        }
        match entry {
            Entry::Key { key, successor } => {
                self.key.replace(OrganizationKey { key, successor }) != self.key
            }
            Entry::Repository { id, name } => replace_value(&mut self.repositories, id, name),
            Entry::Person {
                name,
                is_removed,
                is_omitted,
            } => {
                let (person, new) = (self.get_person_mut(&name), (name, is_removed, is_omitted));
                let is_changed = (person.name.clone(), person.is_removed, person.is_omitted) != new;
                (person.name, person.is_removed, person.is_omitted) = new;
                is_changed
            }
            Entry::Device {
                person,
                name,
                record,
            } => replace_value(
                &mut self.get_person_mut(&person).devices,
                fold_name(&name),
                record,
            ),
            Entry::Membership {
                person,
                group,
                is_member,
                max_role,
            } => {
                let (person, group) = (self.get_person_mut(&person), fold_name(&group));
                replace_value(&mut person.group_limits, group.clone(), max_role)
                    | replace_value(&mut person.groups, group, is_member)
            }
            Entry::Role {
                subject,
                is_group: true,
                repository,
                role,
                ..
            } => replace_value(
                self.groups.entry(fold_name(&subject)).or_default(),
                repository,
                role,
            ),
            Entry::Role {
                subject,
                repository,
                is_omitted: true,
                ..
            } => {
                let person = self.get_person_mut(&subject);
                person.former_repositories.insert(repository)
                    | person.roles.remove(&repository).is_some()
            }
            Entry::Role {
                subject,
                repository,
                role,
                ..
            } => replace_value(&mut self.get_person_mut(&subject).roles, repository, role),
            Entry::Withdrawal {
                repository,
                key,
                marks,
                is_lowering,
            } => {
                let is_changed = match is_lowering {
                    true => self.lowerings.insert((repository, key)),
                    false => self.lowerings.remove(&(repository, key)),
                };
                replace_value(&mut self.withdrawals, (repository, key), marks) || is_changed
            }
            Entry::Block {
                key,
                is_blocked: true,
                is_removed,
                causes,
            } => {
                self.block_causes.insert(key, causes);
                self.blocked_keys.insert(key) | (is_removed && self.removed_keys.insert(key))
            }
            Entry::Departure { .. } => true,
            Entry::Block { key, .. } => {
                self.blocked_keys.remove(&key) | self.removed_keys.remove(&key)
            }
        }
    }

    /// Ends each block that has causes, if the withdrawals list them all.
    pub(super) fn end_withdrawn_blocks(&mut self) {
        for (key, causes) in &self.block_causes {
            if !causes.is_empty()
                && causes.iter().all(|cause| {
                    (self.withdrawals.get(&(cause.repository, *key)))
                        .is_some_and(|marks| cause.marks.is_subset(marks))
                })
            {
                self.blocked_keys.remove(key);
            }
        }
    }

    fn get_person_mut(&mut self, name: &str) -> &mut Person {
        self.people.entry(fold_name(name)).or_default()
    }
}

impl Person {
    /// Iterates over the names of the person's devices that are not removed.
    pub fn iter_device_names(&self) -> impl Iterator<Item = &str> {
        let devices =
            (self.devices.iter()).filter(|(_, device)| device.presence == Presence::Listed);
        devices.map(|(name, _)| name.as_str())
    }

    /// Iterates over the full names of the devices called `name`. That of a device with a key ends in the key.
    pub(super) fn iter_devices_named(&self, name: &str) -> impl Iterator<Item = &str> + use<'_> {
        let name = fold_name(name);
        let devices = self.devices.iter().filter(move |(full_name, device)| {
            **full_name == name
                || matches!(device.credential, Credential::Key(key) if **full_name == format!("{name} {key:.12}"))
        });
        devices.map(|(name, _)| name.as_str())
    }

    pub(super) fn get_presence(&self) -> Presence {
        match (self.is_removed, self.is_omitted) {
            (false, _) => Presence::Listed,
            (true, true) => Presence::Omitted,
            (true, false) => Presence::Removed,
        }
    }
}

impl DeviceRecord {
    pub fn new(credential: Credential) -> Self {
        Self {
            credential,
            replaced: Vec::new(),
            concurrent: Vec::new(),
            presence: Presence::Listed,
        }
    }

    pub fn iter_credentials(&self) -> impl Iterator<Item = &Credential> {
        self.replaced.iter().chain([&self.credential])
    }
}

/// Returns `name` in lowercase, in NFKC and with single spaces, by which names are compared.
pub fn fold_name(name: &str) -> String {
    let name = Vec::from_iter(name.split_whitespace())
        .join(" ")
        .to_lowercase();
    match name.is_ascii() {
        true => name,
        false => name
            .replace(['\u{200b}', '\u{feff}'], "")
            .trim()
            .nfkc()
            .collect(),
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
