//! Computes the entries that rows add to a directory.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gannet_core::RepositoryId;

use super::{
    Directory, OrganizationError, Row,
    directory::{Credential, DeviceRecord, Entry, Presence, fold_name},
    planner::Planner,
    rows::{check_consistency, split_names},
};

/// The name of a person's device if no row names one.
pub(super) const DEFAULT_DEVICE_NAME: &str = "1";

/// A directory with changes that are not written yet.
pub(super) struct Update {
    pub directory: Directory,
    pub entries: Vec<Entry>,
    repository_ids: HashMap<String, RepositoryId>,
    /// What the rows give each person and group, by whether it is a group and by its name.
    listings: BTreeMap<(bool, String), Listing>,
}

#[derive(Default)]
struct Listing {
    devices: BTreeSet<String>,
    groups: BTreeSet<String>,
    repositories: BTreeSet<RepositoryId>,
}

impl Update {
    pub fn new(directory: Directory) -> Self {
        let names = (directory.repositories.iter())
            .flat_map(|(id, name)| [(fold_name(name), *id), (id.to_string(), *id)]);
        Self {
            repository_ids: names.collect(),
            directory,
            entries: Vec::new(),
            listings: BTreeMap::new(),
        }
    }

    pub fn add_entry(&mut self, entry: Entry) {
        // Repeating a former admin's entry makes it this device's.
        let is_adopted = !self.directory.former_limits.is_empty()
            && (entry.compute_path())
                .is_ok_and(|path| self.directory.former_limits.remove(&path).is_some());
        if self.directory.apply_entry(entry.clone()) || is_adopted {
            self.entries.push(entry);
        }
    }

    pub fn add_repository(&mut self, id: RepositoryId, name: &str) {
        self.repository_ids.insert(fold_name(name), id);
        let name = name.to_owned();
        self.add_entry(Entry::Repository { id, name });
    }

    /// Fails at the first invalid row, and returns the names of the repositories to create. `registered` has the
    /// folded names of this device's repositories.
    pub fn check_rows(
        &self,
        rows: &[Row],
        registered: &BTreeSet<String>,
        planner: &Planner,
    ) -> Result<Vec<String>, OrganizationError> {
        check_consistency(rows, |name| {
            let name = fold_name(name);
            (self.repository_ids.get(&name)).map_or(name, RepositoryId::to_string)
        })?;
        let mut name_counts = HashMap::<String, usize>::new();
        for name in self.directory.repositories.values() {
            *name_counts.entry(fold_name(name)).or_default() += 1;
        }
        let mut groups = BTreeSet::from_iter(self.directory.groups.keys().cloned());
        groups.extend(
            rows.iter()
                .filter(|row| row.person.is_empty())
                .flat_map(Row::iter_subjects),
        );
        let key_owners =
            HashMap::<_, _>::from_iter(self.directory.people.iter().flat_map(|(name, person)| {
                person
                    .devices
                    .values()
                    .filter_map(move |device| match device.credential {
                        Credential::Key(key) => Some((key.signing, name)),
                        Credential::Invitation { .. } => None,
                    })
            }));
        let mut new_names = BTreeMap::new();
        for row in rows {
            let reject_row = OrganizationError::from_line(row.line_number);
            self.check_removal(row, planner).map_err(reject_row)?;
            let owner = row.key.and_then(|key| key_owners.get(&key.signing));
            if let Some(owner) = owner.filter(|owner| ***owner != fold_name(&row.person)) {
                return Err(reject_row(format!("its key belongs to {owner:?}")));
            }
            let unknown_groups =
                (row.groups.iter()).filter(|name| !groups.contains(&fold_name(name)));
            // A role in another column may have been meant to limit or end what the row's groups give.
            let lacks_role =
                row.repositories.is_empty() && row.role == Some(gannet_core::Role::Admin);
            let unread_cells = (row.other_cells.iter().map(|(_, text)| text))
                .filter(|text| lacks_role && fold_name(text) != "admin");
            let mut names = unknown_groups.chain(&row.devices).chain(unread_cells);
            if let Some(name) = names.find(|name| is_role_name(name)) {
                return Err(reject_row(format!(
                    "the role {name:?} is not under the heading `role`"
                )));
            }
            for name in &row.repositories {
                let folded = fold_name(name);
                let problem = match self.repository_ids.contains_key(&folded) {
                    true if name_counts.get(&folded) > Some(&1) => "is ambiguous, expected its id",
                    true => continue,
                    false if registered.contains(&folded) => {
                        "is on this device, but the organization has not adopted it"
                    }
                    false if row.role.is_none() => "is not in the organization",
                    false if name.contains(',') => {
                        "is new and has a comma, expected `;` between names"
                    }
                    false if is_role_name(name) => "is the name of a role",
                    false => {
                        new_names.entry(folded).or_insert_with(|| name.clone());
                        continue;
                    }
                };
                return Err(reject_row(format!("repository {name:?} {problem}")));
            }
        }
        Ok(new_names.into_values().collect())
    }

    /// Fails if `row` is a removal that would do nothing because of a wrong name, or more than it was meant to.
    fn check_removal(&self, row: &Row, planner: &Planner) -> Result<(), String> {
        if row.role.is_some() {
            return Ok(());
        }
        let person = self.directory.people.get(&fold_name(&row.person));
        if person.is_none() && !row.person.is_empty() {
            return Err(format!(
                "it removes {:?}, who is not in the directory",
                row.person
            ));
        }
        let is_group = |name: &str| {
            let name = fold_name(name);
            self.directory.groups.contains_key(&name)
                || person.is_some_and(|person| person.groups.contains_key(&name))
        };
        if let Some(name) = row.groups.iter().find(|name| !is_group(name)) {
            return Err(format!("group {name:?} is not in the directory"));
        }
        let Some(person) = person else {
            return Ok(());
        };
        planner.select_devices(person, row)?;
        for (heading, text) in row.other_cells.iter().filter(|_| row.is_person_removal()) {
            let is_scope = |name: &str| {
                is_group(name)
                    || self.repository_ids.contains_key(&fold_name(name))
                    || person.iter_devices_named(name).next().is_some()
            };
            if split_names(text).any(is_scope) {
                return Err(format!(
                    "it would remove the person from everything, but has {text:?} under the unknown heading {heading:?}"
                ));
            }
        }
        Ok(())
    }

    /// Applies `row`, which [`Self::check_rows`] has accepted.
    pub fn add_row(&mut self, row: &Row, planner: &Planner) {
        let (is_group, role) = (row.person.is_empty(), row.role);
        for subject in row.iter_subjects() {
            for name in &row.repositories {
                let repository = self.repository_ids[&fold_name(name)];
                let listing = self
                    .listings
                    .entry((is_group, subject.clone()))
                    .or_default();
                listing.repositories.insert(repository);
                self.add_entry(Entry::Role {
                    subject: subject.clone(),
                    is_group,
                    repository,
                    role,
                    is_omitted: false,
                });
            }
        }
        if is_group {
            return;
        }
        let person = fold_name(&row.person);
        let known = self
            .directory
            .people
            .get(&person)
            .cloned()
            .unwrap_or_default();
        let name = if known.name.is_empty() {
            &row.person
        } else {
            &known.name
        };
        // Importing an older file again must not undo a removal.
        let presence = match known.get_presence() {
            _ if row.is_person_removal() => Presence::Removed,
            Presence::Omitted if role.is_some() => Presence::Listed,
            presence => presence,
        };
        if presence == Presence::Listed || row.is_person_removal() {
            self.add_entry(Entry::from_person(name, presence));
        }
        let groups = Vec::from_iter(row.groups.iter().map(|name| fold_name(name)));
        for group in groups.clone() {
            self.add_entry(Entry::Membership {
                person: person.clone(),
                group,
                is_member: role.is_some(),
                max_role: row.get_group_limit(),
            });
        }
        let mut devices = Vec::from_iter(row.devices.iter().map(|name| fold_name(name)));
        if role.is_none() {
            devices.clear();
            for name in planner.select_devices(&known, row).unwrap_or_default() {
                self.set_device_presence(&person, &name, Presence::Removed);
            }
        } else if let Some(key) = row.key {
            devices = planner.select_devices(&known, row).unwrap_or_else(|_| {
                let name = format!("{} {key:.12}", devices.concat()).trim().to_owned();
                let record = DeviceRecord::new(Credential::Key(key));
                self.add_entry(Entry::Device {
                    person: person.clone(),
                    name: name.clone(),
                    record,
                });
                vec![name]
            });
        }
        for name in &devices {
            if known
                .devices
                .get(name)
                .is_some_and(|device| device.presence == Presence::Omitted)
            {
                self.set_device_presence(&person, name, Presence::Listed);
            }
        }
        if role.is_some() || !row.is_person_removal() {
            let listing = self.listings.entry((false, person)).or_default();
            listing.groups.extend(groups);
            listing.devices.extend(devices);
        }
    }

    pub fn set_device_presence(&mut self, person: &str, name: &str, presence: Presence) {
        let record = DeviceRecord {
            presence,
            ..self.directory.people[person].devices[name].clone()
        };
        self.add_entry(Entry::Device {
            person: person.to_owned(),
            name: name.to_owned(),
            record,
        });
    }

    /// Returns the entries that remove whatever the rows do not list, each with whether they list its subject.
    pub fn list_omissions(&self) -> Vec<(Entry, bool)> {
        let (mut entries, empty) = (Vec::new(), Listing::default());
        let omit_role = |subject: &String, is_group, repository: &RepositoryId| Entry::Role {
            subject: subject.clone(),
            is_group,
            repository: *repository,
            role: None,
            is_omitted: true,
        };
        for (group, roles) in &self.directory.groups {
            let listing = self.listings.get(&(true, group.clone()));
            for (id, role) in roles {
                if role.is_some() && !listing.unwrap_or(&empty).repositories.contains(id) {
                    entries.push((omit_role(group, true, id), listing.is_some()));
                }
            }
        }
        for (key, person) in &self.directory.people {
            let listing = self.listings.get(&(false, key.clone()));
            let (is_listed, listing) = (listing.is_some(), listing.unwrap_or(&empty));
            let mut add_entry = |entry| entries.push((entry, is_listed));
            if !is_listed && !person.is_removed {
                add_entry(Entry::from_person(&person.name, Presence::Omitted));
            }
            for id in person
                .roles
                .keys()
                .filter(|id| !listing.repositories.contains(id))
            {
                add_entry(omit_role(key, false, id));
            }
            for (group, is_member) in &person.groups {
                if *is_member && !listing.groups.contains(group) {
                    add_entry(Entry::Membership {
                        person: key.clone(),
                        group: group.clone(),
                        is_member: false,
                        max_role: None,
                    });
                }
            }
            // Rows without a device say nothing about devices.
            for (name, device) in person
                .devices
                .iter()
                .filter(|_| !listing.devices.is_empty())
            {
                if device.presence == Presence::Listed && !listing.devices.contains(name) {
                    let record = DeviceRecord {
                        presence: Presence::Omitted,
                        ..device.clone()
                    };
                    add_entry(Entry::Device {
                        person: key.clone(),
                        name: name.clone(),
                        record,
                    });
                }
            }
        }
        entries
    }

    /// Describes what a listed person or group keeps although the rows omit it.
    pub fn describe_omissions(&self) -> Vec<String> {
        let people = &self.directory.people;
        let describe_omission = |(entry, is_listed): (Entry, bool)| {
            let (subject, kept) = match entry {
                _ if !is_listed => return None,
                Entry::Membership { person, group, .. } => {
                    (people[&person].name.clone(), format!("the group {group:?}"))
                }
                Entry::Device { person, name, .. } => {
                    (people[&person].name.clone(), format!("the device {name:?}"))
                }
                Entry::Role {
                    subject,
                    is_group,
                    repository,
                    ..
                } => (
                    match is_group {
                        true => format!("group {subject:?}"),
                        false => people[&subject].roles[&repository]
                            .map(|_| people[&subject].name.clone())?,
                    },
                    format!(
                        "the repository {:?}",
                        self.directory.repositories.get(&repository)?
                    ),
                ),
                _ => return None,
            };
            Some(format!("{subject} keeps {kept}, which the file omits"))
        };
        self.list_omissions()
            .into_iter()
            .filter_map(describe_omission)
            .collect()
    }

    /// Returns the groups in which the rows put people, and for which no row has ever set a role.
    pub fn list_undefined_groups(&self) -> BTreeSet<String> {
        let groups = self.listings.values().flat_map(|listing| &listing.groups);
        groups
            .filter(|name| !self.directory.groups.contains_key(*name))
            .cloned()
            .collect()
    }

    /// Returns the names of the people whom the rows list, and who stay removed.
    pub fn list_removed_people(&self) -> Vec<String> {
        let people = (self.directory.people.iter()).filter(|(key, person)| {
            person.get_presence() == Presence::Removed
                && self.listings.contains_key(&(false, (*key).clone()))
        });
        people.map(|(_, person)| person.name.clone()).collect()
    }

    /// Creates an invitation for each new device, and for each person without one, once the person has a
    /// repository. It replaces each unused invitation of a listed person that no longer works.
    pub fn add_invitations(&mut self, expiry_s: u64, planner: &Planner) {
        let mut entries = Vec::new();
        for (key, person) in &self.directory.people {
            let roles = self.directory.resolve_roles(person);
            let Some((&first_repository, _)) = roles.iter().find(|(_, role)| role.is_some()) else {
                continue;
            };
            let listing = self.listings.get(&(false, key.clone()));
            let mut names = listing
                .map(|listing| listing.devices.clone())
                .unwrap_or_default();
            names.extend(person.devices.keys().cloned());
            names.extend(names.is_empty().then(|| DEFAULT_DEVICE_NAME.to_owned()));
            for name in names {
                let mut record = DeviceRecord::new(Credential::Invitation {
                    seed: gannet_core::generate_random::<[u8; 32]>().into(),
                    first_repository,
                    expiry_s,
                });
                if let Some(known) = person.devices.get(&name) {
                    if listing.is_none()
                        || !planner.needs_new_invitation(&self.directory, known, &roles)
                    {
                        continue;
                    }
                    record.replaced = Vec::from_iter(known.iter_credentials().cloned());
                }
                entries.push(Entry::Device {
                    person: key.clone(),
                    name,
                    record,
                });
            }
        }
        entries.into_iter().for_each(|entry| self.add_entry(entry));
    }
}

fn is_role_name(name: &str) -> bool {
    let name = fold_name(name);
    name == "none" || name.parse::<gannet_core::Role>().is_ok()
}
