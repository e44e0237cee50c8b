//! The rows that change a directory, and the rules that give each row one meaning.

use std::collections::HashMap;

use gannet_core::{DeviceKey, Role};

use super::{OrganizationError, directory::fold_name, update::DEFAULT_DEVICE_NAME};
use crate::MAX_LABEL_NAME_BYTES;

const MAX_DEVICE_COUNT: usize = 100;

/// One change to a directory. What it does not mention stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Row {
    /// Names the row in errors.
    pub line_number: u64,
    /// The person. If it is empty, the row gives `groups` their role in `repositories`.
    pub person: String,
    /// The names of the person's devices, of which each gets an invitation.
    pub devices: Vec<String>,
    /// The public key of the one device, which then needs no invitation.
    pub key: Option<DeviceKey>,
    /// The person's groups.
    pub groups: Vec<String>,
    /// The names of repositories. A new name creates one.
    pub repositories: Vec<String>,
    /// The role in `repositories`, or without any, the highest role that `groups` give the person. `None` removes the
    /// person from its repositories or groups, or removes its devices, or without any of them, the person.
    pub role: Option<Role>,
    /// The heading and the text of each cell that the import does not read.
    pub other_cells: Vec<(String, String)>,
}

/// What a row decides about its person or group. All names are folded.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Setting {
    Presence {
        person: String,
    },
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
        repository: String,
    },
    KeyOwner(DeviceKey),
    Address {
        person: String,
        device: String,
        heading: String,
    },
}

impl Row {
    pub(super) fn parse(
        [person, devices, key, groups, repositories, role]: [&str; 6],
        has_device_counts: bool,
    ) -> Result<Self, String> {
        let mut row = Self {
            person: person.to_owned(),
            devices: split_names(devices).map(str::to_owned).collect(),
            key: (!key.is_empty())
                .then(|| key.parse::<DeviceKey>())
                .transpose()
                .map_err(|error| error.to_string())?,
            groups: split_names(groups).map(str::to_owned).collect(),
            repositories: split_names(repositories).map(str::to_owned).collect(),
            ..Self::default()
        };
        row.role = match (fold_name(role).as_str(), row.repositories.is_empty()) {
            ("none", _) => None,
            ("", true) => Some(Role::Admin),
            ("", false) => {
                return Err("it names a repository and no role, expected reader, writer, admin or none under the heading `role`".into());
            }
            (name, lacks_repository) => match name.parse::<Role>() {
                Ok(role) if lacks_repository && (row.groups.is_empty() || person.is_empty()) => {
                    return Err(format!(
                        "the role {role} has no repository under the heading `repository`"
                    ));
                }
                Ok(role) => Some(role),
                Err(_) => {
                    return Err(format!(
                        "the role is \"{:.40}\", expected reader, writer, admin or none",
                        role.escape_debug().to_string()
                    ));
                }
            },
        };
        let devices = fold_name(devices);
        let is_number = devices.contains(|character: char| character.is_ascii_digit());
        if let Ok(count) = devices.replace(',', ".").parse::<f64>()
            && has_device_counts
            && is_number
        {
            if count.fract() != 0.0 || count < 1.0 && row.role.is_some() {
                return Err(format!(
                    "the device count is {devices}, expected a whole number from 1"
                ));
            }
            if row.role.is_none() && row.groups.is_empty() && row.repositories.is_empty() {
                return Err("a device count with the role none is ambiguous; leave it out to remove the person, or name one device under the heading `device`".into());
            }
            let count = row
                .role
                .map_or(0, |_| count as usize)
                .min(MAX_DEVICE_COUNT + 1);
            row.devices = (1..=count).map(|number| number.to_string()).collect();
        }
        Ok(row)
    }

    /// Returns the limit of the roles that the row's groups give its person.
    pub(super) fn get_group_limit(&self) -> Option<Role> {
        self.role
            .filter(|role| self.repositories.is_empty() && *role < Role::Admin)
    }

    pub(super) fn has_device(&self) -> bool {
        self.key.is_some() || !self.devices.is_empty()
    }

    /// Returns whether the row removes its person from the organization.
    pub(super) fn is_person_removal(&self) -> bool {
        self.role.is_none() && self.count_scopes() == 0
    }

    /// Iterates over the folded names of those whose roles the row sets.
    pub(super) fn iter_subjects(&self) -> impl Iterator<Item = String> {
        let names = match self.person.is_empty() {
            true => &self.groups[..],
            false => std::slice::from_ref(&self.person),
        };
        names.iter().map(|name| fold_name(name))
    }

    fn count_scopes(&self) -> usize {
        let has_group = !self.groups.is_empty() && !self.person.is_empty();
        usize::from(self.has_device())
            + usize::from(has_group)
            + usize::from(!self.repositories.is_empty())
    }

    fn validate(&self) -> Result<(), String> {
        let mut names = (self.devices.iter())
            .chain(&self.groups)
            .chain(&self.repositories)
            .chain([&self.person]);
        let max_device_count = self.key.map_or(MAX_DEVICE_COUNT, |_| 1);
        Err(
            if names
                .any(|name| name.len() > MAX_LABEL_NAME_BYTES || name.contains(char::is_control))
            {
                format!("a name has a control character or more than {MAX_LABEL_NAME_BYTES} bytes")
            } else if fold_name(&self.person).is_empty()
                && (!self.person.is_empty()
                    || self.groups.is_empty()
                    || self.repositories.is_empty()
                    || self.has_device())
            {
                "it has no person, so it needs a group and a repository, and no device".into()
            } else if self.devices.len() > max_device_count {
                format!(
                    "it has too many devices, expected at most {MAX_DEVICE_COUNT}, or 1 with a key"
                )
            } else if self.role.is_none() && self.count_scopes() > 1 {
                "the role none is ambiguous here, expected only devices, only groups or only repositories".into()
            } else {
                return Ok(());
            },
        )
    }

    /// Returns each setting of the row with its value as text. `resolve_name` identifies a repository.
    fn list_settings(&self, resolve_name: impl Fn(&str) -> String) -> Vec<(Setting, String)> {
        let (mut settings, is_group) = (Vec::new(), self.person.is_empty());
        let get_person = || fold_name(&self.person);
        for subject in self.iter_subjects() {
            for repository in self.repositories.iter().map(|name| resolve_name(name)) {
                let role = self.role.map(|role| role.to_string()).unwrap_or_default();
                settings.push((
                    Setting::Role {
                        subject: subject.clone(),
                        is_group,
                        repository,
                    },
                    role,
                ));
            }
        }
        if is_group {
            return settings;
        }
        let is_listed = self.role.is_some().to_string();
        if self.role.is_some() || self.is_person_removal() {
            settings.push((
                Setting::Presence {
                    person: get_person(),
                },
                is_listed.clone(),
            ));
        }
        let key_name = self.key.map(|key| key.to_string());
        for name in self
            .devices
            .iter()
            .chain(&key_name)
            .map(|name| fold_name(name))
        {
            settings.push((
                Setting::Device {
                    person: get_person(),
                    name,
                },
                is_listed.clone(),
            ));
        }
        for group in self.groups.iter().map(|name| fold_name(name)) {
            settings.push((
                Setting::Membership {
                    person: get_person(),
                    group,
                },
                format!("{is_listed} {:?}", self.get_group_limit()),
            ));
        }
        settings.extend(self.key.map(|key| (Setting::KeyOwner(key), get_person())));
        // Two addresses for one device mean two people of the same name, who would share their roles.
        for (heading, text) in &self.other_cells {
            if text.contains('@') && !text.contains(' ') {
                let mut devices = Vec::from_iter(self.devices.iter().map(|name| fold_name(name)));
                devices.extend(devices.is_empty().then(|| DEFAULT_DEVICE_NAME.to_owned()));
                settings.extend(devices.into_iter().map(|device| {
                    let setting = Setting::Address {
                        person: get_person(),
                        device,
                        heading: heading.clone(),
                    };
                    (setting, fold_name(text))
                }));
            }
        }
        settings
    }
}

/// Fails at the first row that is invalid by itself, or that contradicts an earlier one.
pub(super) fn check_consistency(
    rows: &[Row],
    resolve_name: impl Fn(&str) -> String,
) -> Result<(), OrganizationError> {
    let mut values = HashMap::new();
    for row in rows {
        let reject_row = OrganizationError::from_line(row.line_number);
        row.validate().map_err(reject_row)?;
        for (setting, value) in row.list_settings(&resolve_name) {
            let topic = match setting {
                Setting::Presence { .. } => "whether the person is removed",
                Setting::Device { .. } => "whether a device is removed",
                Setting::Membership { .. } => "the person's role in a group",
                Setting::Role { .. } => "the role in a repository",
                Setting::KeyOwner(_) => "whose key it is",
                Setting::Address { .. } => "the person's address; two people need different names",
            };
            let (expected, line_number) = values
                .entry(setting)
                .or_insert_with(|| (value.clone(), row.line_number));
            if *expected != value {
                return Err(reject_row(format!(
                    "it contradicts line {line_number} about {topic}"
                )));
            }
        }
    }
    Ok(())
}

/// Iterates over the names that `cell` lists.
pub(super) fn split_names(cell: &str) -> impl Iterator<Item = &str> {
    (cell.split([';', '\n']).map(str::trim)).filter(|name| !name.is_empty())
}
