//! `organization`.

use std::{
    collections::{BTreeSet, HashMap},
    env,
    fs::File,
    io::{self, Read},
    path::Path,
};

use anyhow::{Context as _, Result, bail};
use gannet::{
    ModelError, RepositoryConfig,
    invitation::DEFAULT_LIFETIME,
    organization::{
        AccessChange, EndedInvitations, Organization, OrganizationOptions, ReconcileOptions,
        ReconcileReport, Row, SuccessionKey, fold_name, parse_rows,
    },
};
use serde_json::json;

use super::{
    invitations::{check_secret_path, check_secret_stdout},
    members::{format_device, read_recovery_secret},
};
use crate::{
    arguments::{
        ChangeArguments, CreateOrganizationArguments, OrganizationArguments, OrganizationCommand,
    },
    context::Context,
    error::CommandError,
    ui::{Ui, format_count},
};

const MAX_FILE_BYTES: u64 = 64 << 20;
const SYNC_NOTE: &str = "It takes effect elsewhere after `gannet sync --all`.";

pub fn run_organization_command(
    context: &mut Context,
    arguments: OrganizationArguments,
) -> Result<()> {
    use OrganizationCommand::*;
    let organization = context
        .device
        .find_organization(arguments.organization.as_deref());
    match arguments.command {
        Create(arguments) => create_organization(context, arguments),
        Import {
            file,
            output,
            replace,
            expires,
            change,
        } => {
            output.as_deref().map(check_secret_path).transpose()?;
            if !change.dry_run && (output.is_none() || context.ui.is_json()) {
                check_secret_stdout()?;
            }
            let rows = parse_rows(&read_input(&file)?).map_err(gannet::Error::from)?;
            let options = ReconcileOptions {
                lifetime: expires.unwrap_or(DEFAULT_LIFETIME),
                replaces_directory: replace,
                ..build_options(&change)?
            };
            let report = organization?.import_rows(&rows, &options)?;
            match output {
                _ if change.dry_run => {}
                Some(path) => {
                    gannet::write_private_file(&path, &format_invitations(&report, &rows)?)?
                }
                None if context.ui.is_json() => {}
                None => io::Write::write_all(
                    context.ui.get_raw_stdout(),
                    &format_invitations(&report, &rows)?,
                )?,
            }
            print_report(context.ui, &report, &change)
        }
        Remove { people, change } => {
            let rows = (1..).zip(people).map(|(line_number, person)| Row {
                line_number,
                person,
                ..Row::default()
            });
            let mut report =
                organization?.import_rows(&Vec::from_iter(rows), &build_options(&change)?)?;
            report.invitations.clear();
            print_report(context.ui, &report, &change)
        }
        Restore {
            person,
            devices,
            change,
        } => {
            let mut report =
                organization?.restore_person(&person, &devices, &build_options(&change)?)?;
            report.invitations.clear();
            print_report(context.ui, &report, &change)
        }
        Reconcile(change) => {
            if !change.dry_run && context.ui.is_json() {
                check_secret_stdout()?;
            }
            let report = organization?.import_rows(&[], &build_options(&change)?)?;
            print_report(context.ui, &report, &change)
        }
        List => list_people(context.ui, &organization?),
        Adopt {
            repositories,
            recovery_home,
        } => {
            let (organization, secret) = (
                organization?,
                recovery_home
                    .as_deref()
                    .map(read_recovery_secret)
                    .transpose()?,
            );
            let repositories = super::invitations::select_repositories(context, &repositories)?;
            for repository in &repositories {
                organization.adopt_repository(
                    &secret.clone().map_or(repository.clone(), |secret| {
                        repository.with_recovery_key(secret)
                    }),
                )?;
            }
            let ids = Vec::from_iter(
                repositories
                    .iter()
                    .map(|repository| repository.get_id().to_string()),
            );
            context
                .ui
                .print_result(json!({"repository_ids": ids}), |ui| {
                    ids.iter().try_for_each(|id| {
                        ui.print_line(format_args!("Adopted repository {id:.12}"))
                    })
                })?;
            check_failures(context.ui, &[])
        }
        Rotate {
            succession_key,
            key_home,
        } => {
            let organization = organization?;
            SuccessionKey::check_location(&succession_key, &key_home)?;
            if succession_key
                .with_file_name(gannet::KEY_FILE_NAME)
                .exists()
            {
                context.ui.print_warning("the succession key is inside a key home, so whoever had a copy of that home can derive every later key");
            }
            let failures =
                organization.rotate_key(&SuccessionKey::read_file(&succession_key)?, &key_home)?;
            print_key(context.ui, &organization, &key_home)?;
            check_failures(context.ui, &failures)
        }
    }
}

fn create_organization(
    context: &mut Context,
    arguments: CreateOrganizationArguments,
) -> Result<()> {
    let mut config = RepositoryConfig::default();
    for url in &arguments.relays {
        config.add_remote(&url.parse()?, None)?;
    }
    let path = match arguments.succession_key {
        Some(path) => path,
        None => gannet::workdir::resolve_directory(&std::path::absolute(&arguments.key_home)?)
            .with_added_extension("succession.key"),
    };
    SuccessionKey::check_location(&path, &arguments.key_home)?;
    // The default path is beside the key home, whose parent may be new.
    if let Some(parent) = std::path::absolute(&path)?.parent() {
        std::fs::create_dir_all(parent)
            .with_context(|| format!("cannot create {}", parent.display()))?;
    }
    check_secret_path(&path)?;
    let organization = context.device.create_organization(&OrganizationOptions {
        name: arguments.name,
        device_name: arguments
            .member_name
            .or_else(|| env::var("USER").ok())
            .unwrap_or_default(),
        remotes: config.remotes,
        key_home: &arguments.key_home,
        succession_key_path: &path,
    })?;
    print_key(context.ui, &organization, &arguments.key_home)?;
    context.ui.print_note(format_args!(
        "Keep that key offline. Whoever has {} can replace it, so keep that file apart, with someone else.",
        path.display()
    ));
    Ok(())
}

fn print_key(ui: &mut Ui, organization: &Organization, key_home: &Path) -> Result<()> {
    let key = organization.read_directory()?.get_key()?.key.to_string();
    let json = json!({"repository_id": organization.get_repository().get_id().to_string(), "organization_key": key});
    Ok(ui.print_result(json, |ui| {
        ui.print_line(format_args!(
            "The organization's key {key:.12} is in {}",
            key_home.display()
        ))
    })?)
}

fn read_input(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let mut read_all =
        |input: &mut dyn Read| input.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes);
    match path == Path::new("-") {
        true => read_all(&mut io::stdin()),
        false => File::open(path).and_then(|mut file| read_all(&mut file)),
    }
    .with_context(|| format!("cannot read {}", path.display()))?;
    ModelError::check_limit("the size of the CSV file", bytes.len(), MAX_FILE_BYTES)?;
    Ok(bytes)
}

fn build_options(change: &ChangeArguments) -> Result<ReconcileOptions> {
    Ok(ReconcileOptions {
        organization_secret: (change.key_home.as_deref().map(read_recovery_secret)).transpose()?,
        is_dry_run: change.dry_run,
        ..ReconcileOptions::default()
    })
}

/// Returns the open invitations as a CSV file, with the cells of `rows` that the import does not read.
fn format_invitations(report: &ReconcileReport, rows: &[Row]) -> Result<Vec<u8>> {
    let (mut headings, mut rows_by_person) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    for row in rows.iter().filter(|row| !row.other_cells.is_empty()) {
        rows_by_person
            .entry(fold_name(&row.person))
            .or_default()
            .push(row);
        for (heading, _) in &row.other_cells {
            // A file that an earlier import wrote has links that may have ended.
            let is_new = !headings.contains(&heading) && fold_name(heading) != "invitation";
            headings.extend(is_new.then_some(heading));
        }
    }
    // Without the byte order mark, Excel reads the system's code page.
    let mut writer = csv::Writer::from_writer(Vec::from("\u{feff}"));
    let names = ["person", "device", "invitation"].into_iter();
    writer.write_record(
        names
            .chain(headings.iter().map(|heading| heading.as_str()))
            .map(escape_formula),
    )?;
    for open in &report.invitations {
        let rows = (rows_by_person
            .get(&fold_name(&open.person))
            .into_iter()
            .flatten())
        .filter(|row| {
            row.devices.is_empty()
                || row
                    .devices
                    .iter()
                    .any(|name| fold_name(name) == open.device)
        });
        let mut record = vec![
            open.person.clone(),
            open.device.clone(),
            open.invitation.to_string(),
        ];
        for heading in &headings {
            let cells = rows.clone().flat_map(|row| &row.other_cells);
            let cells = cells.filter(|(other, text)| other == *heading && !text.is_empty());
            let texts = BTreeSet::from_iter(cells.map(|(_, text)| text.as_str()));
            record.push(Vec::from_iter(texts).join(" / "));
        }
        writer.write_record(record.iter().map(|text| escape_formula(text)))?;
    }
    Ok(writer.into_inner()?)
}

/// Marks what a spreadsheet would run as a formula as text, also where another list separator starts a cell.
fn escape_formula(text: &str) -> String {
    let escape_part = |part: &str| match part
        .trim_start_matches(|character: char| character.is_whitespace() || character == '"')
        .starts_with(['=', '+', '-', '@'])
    {
        true => format!("'{part}"),
        false => part.to_owned(),
    };
    text.split_inclusive([';', '\t', '\n'])
        .map(escape_part)
        .collect()
}

/// Prints one line per person, repository and change. Without `includes_gains`, only those that lower a role.
fn print_access_changes(
    ui: &mut Ui,
    changes: &[AccessChange],
    includes_gains: bool,
) -> io::Result<()> {
    let get_key = |change: &AccessChange| AccessChange {
        device: Default::default(),
        ..change.clone()
    };
    let changes = Vec::from_iter(
        changes
            .iter()
            .filter(|change| includes_gains || change.new_role < change.old_role),
    );
    for group in changes.chunk_by(|left, right| get_key(left) == get_key(right)) {
        let AccessChange {
            person,
            repository,
            old_role,
            new_role,
            ..
        } = group[0];
        let effect = match (old_role, new_role) {
            (Some(old), Some(new)) => format!("changes from {old} to {new} in {repository}"),
            (_, Some(new)) => format!("gains {repository} as {new}"),
            (_, None) => format!("loses {repository}"),
        };
        let devices = Vec::from_iter(group.iter().map(|change| &*change.device)).join(", ");
        let line = format!("{person} {effect} (devices: {devices})");
        match includes_gains {
            true => ui.print_line(line)?,
            false => ui.print_note(line),
        }
    }
    Ok(())
}

fn print_report(ui: &mut Ui, report: &ReconcileReport, change: &ChangeArguments) -> Result<()> {
    let invitations = (report.invitations.iter()).map(|open| json!({"person": open.person, "device": open.device, "invitation": open.invitation.to_string()}));
    let mut json = json!({
    "omissions": report.omissions,
    "undefined_groups": report.undefined_groups,
        "removed_people": report.removed_people,
           "created_repositories": report.created_repositories,
           "grant_count": report.grant_count,
           "role_change_count": report.role_change_count,
           "removal_count": report.removal_count,
           "invitations": Vec::from_iter(invitations),
           "closed_devices": Vec::from_iter(report.closed_devices.iter().map(|(person, device)| json!({"person": person, "device": device}))),
           "remaining_grantees": Vec::from_iter(report.remaining_members.iter().map(|(name, member)| json!({"repository": name, "name": member.name, "key": member.key.to_string()}))),
           "skipped": Vec::from_iter(report.failures.iter().map(|(name, error)| json!({"name": name, "reason": error.to_string()}))),
       });
    if change.dry_run {
        let build_json = |change: &AccessChange| {
            json!({
                "person": *change.person,
                "device": *change.device,
                "repository": *change.repository,
                "old_role": change.old_role.map(|role| role.to_string()),
                "new_role": change.new_role.map(|role| role.to_string()),
            })
        };
        json["access_changes"] = report.access_changes.iter().map(build_json).collect();
    }
    // Without --json or --dry-run, stdout has only the invitations.
    ui.print_result(json, |ui| {
        print_access_changes(ui, &report.access_changes, change.dry_run)
    })?;
    for omission in &report.omissions {
        ui.print_warning(format_args!("{omission}; --replace ends that"));
    }
    for (person, repository) in &report.retained_admins {
        ui.print_warning(format_args!(
            "{person} stays an admin of {repository}, since the former admin who ended that lacked the rank; repeat that change, or run `gannet organization restore`"
        ));
    }
    for group in &report.undefined_groups {
        ui.print_warning(format_args!(
            "group {group:?} has no role in any repository; check its spelling"
        ));
    }
    for person in &report.removed_people {
        ui.print_warning(format_args!(
            "{person} was removed and gets no access; `gannet organization restore` undoes that"
        ));
    }
    ui.print_note(format_args!(
        "{} {}, {} and {}; new repositories: {}",
        if change.dry_run { "Would make" } else { "Made" },
        format_count(report.grant_count, "grant"),
        format_count(report.role_change_count, "role change"),
        format_count(report.removal_count, "removal"),
        report.created_repositories.len()
    ));
    for (person, device) in &report.closed_devices {
        ui.print_warning(format_args!(
            "device {device} of {person} gets no grants, because it was removed or its invitation ended; import its row for a new invitation, import another device name, or run `gannet organization restore --device`"
        ));
    }
    for (name, member) in &report.remaining_members {
        ui.print_warning(format_args!(
            "{}, which a removed device added, is not in the directory and stays a member of {name}",
            format_device(&member.name, &member.key)
        ));
    }
    warn_of_ended_invitations(ui, &report.ended_invitations);
    if change.dry_run {
        Ok(())
    } else {
        check_failures(ui, &report.failures)
    }
}

pub fn warn_of_ended_invitations(ui: &mut Ui, ended: &EndedInvitations) {
    if ended.invitation_count > 0 {
        ui.print_warning(format_args!(
            "revoked {} of the organization, whose secrets the removed admin had; import the file again for new ones",
            format_count(ended.invitation_count, "open invitation")
        ));
    }
    for (name, cause) in &ended.failures {
        ui.print_warning(format_args!(
            "the removed admin can still use the open invitations of repository {name}: {cause}; run `gannet invite revoke` on the device that created them"
        ));
    }
}

fn check_failures(ui: &mut Ui, failures: &[(String, gannet::Error)]) -> Result<()> {
    ui.print_note(SYNC_NOTE);
    for (name, error) in failures {
        ui.print_warning(format_args!("repository {name}: {error}"));
    }
    if !failures.is_empty() {
        bail!(CommandError::new(
            format!(
                "some repositories were not updated (count: {})",
                failures.len()
            ),
            "run `gannet discover` if this device lacks them, or add --key-home DIR if its rank is too low, then repeat the command"
        ));
    }
    Ok(())
}

fn list_people(ui: &mut Ui, organization: &Organization) -> Result<()> {
    let (directory, mut list) = (organization.read_directory()?, ui.start_list("people"));
    let options = ReconcileOptions {
        is_dry_run: true,
        ..ReconcileOptions::default()
    };
    // Only an admin can compare the directory with the grants.
    let closed = BTreeSet::from_iter(
        organization
            .import_rows(&[], &options)
            .unwrap_or_default()
            .closed_devices,
    );
    for person in directory.people.values() {
        let groups = Vec::from_iter(
            person
                .groups
                .iter()
                .filter(|(_, is_member)| **is_member)
                .map(|(name, _)| name.as_str()),
        );
        let devices = Vec::from_iter(person.iter_device_names());
        let closed_devices = Vec::from_iter(
            (devices.iter().copied())
                .filter(|name| closed.contains(&(person.name.clone(), name.to_string()))),
        );
        let roles = directory.resolve_roles(person).into_iter();
        let roles = Vec::from_iter(
            roles.filter_map(|(id, role)| Some((id, directory.repositories.get(&id)?, role?))),
        );
        let build_json = || {
            let repositories = roles.iter().map(|(id, name, role)| json!({"repository_id": id.to_string(), "name": name, "role": role.to_string()}));
            json!({"name": person.name, "is_removed": person.is_removed, "groups": groups, "devices": devices, "closed_devices": closed_devices, "repositories": Vec::from_iter(repositories)})
        };
        list.print_item(build_json, |ui| {
            let roles = Vec::from_iter(
                roles
                    .iter()
                    .map(|(_, name, role)| format!("{name} ({role})")),
            );
            ui.print_line(format_args!(
                "{}{}",
                person.name,
                if person.is_removed { " [removed]" } else { "" }
            ))?;
            let lines = [
                ("devices", devices.join(", ")),
                ("devices that get no grants", closed_devices.join(", ")),
                ("groups", groups.join(", ")),
                ("repositories", roles.join(", ")),
            ];
            lines
                .iter()
                .filter(|(_, names)| !names.is_empty())
                .try_for_each(|(label, names)| ui.print_line(format_args!("  {label}: {names}")))
        })?;
    }
    Ok(list.finish()?)
}
