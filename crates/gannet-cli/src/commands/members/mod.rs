//! `member add`, `member remove` and `member list`.

mod removal;

use std::{io, path::Path};

use anyhow::Result;
pub use gannet::member::format_device;
use gannet::{DeviceKey, Role};
use gannet::{
    DeviceSecret, Member, Repository,
    member::{DeviceDetails, MemberNames, select_members},
};
use serde_json::{Value, json};

use crate::{
    arguments::{MemberArguments, MemberCommand},
    context::Context,
    ui::{PLAIN, Ui, WARNING, format_count, format_time},
};

pub fn run_member_command(context: &mut Context, arguments: MemberArguments) -> Result<()> {
    let secret = arguments
        .recovery_home
        .as_deref()
        .map(read_recovery_secret)
        .transpose()?;
    let select_signer = |repository: Repository| match &secret {
        Some(secret) => repository.with_recovery_key(secret.clone()),
        None => repository,
    };
    if let MemberCommand::Remove(arguments) = &arguments.command
        && arguments.all
    {
        let repositories = context
            .device
            .list_repositories()?
            .into_iter()
            .map(select_signer);
        return removal::remove_from_all(context, repositories.collect(), arguments);
    }
    let repository = select_signer(context.get_target()?.repository);
    match arguments.command {
        MemberCommand::Add { key, role, name } => add_member(
            context.ui,
            &repository,
            &key.parse()?,
            role.into(),
            &name.unwrap_or_default(),
        ),
        MemberCommand::Remove(arguments) => {
            removal::remove_members(context.ui, &repository, &arguments)
        }
        MemberCommand::Role { key, role } => set_role(context.ui, &repository, &key, role.into()),
        MemberCommand::List => list_members(context, &repository),
        MemberCommand::Dismiss => {
            let file_count = repository.manage_members().dismiss_excluded_work()?;
            Ok(context
                .ui
                .print_result(json!({"file_count": file_count}), |ui| {
                    ui.print_line(format_args!(
                        "Dismissed the excluded changes to {}",
                        format_count(file_count, "file")
                    ))
                })?)
        }
    }
}

/// Reads the key that `gannet --home HOME id` created.
pub fn read_recovery_secret(home: &Path) -> Result<DeviceSecret> {
    Ok(gannet::read_secret_file(&home.join(gannet::KEY_FILE_NAME))?)
}

fn list_members(context: &mut Context, repository: &Repository) -> Result<()> {
    let (members, own_key) = (repository.list_members()?, context.device.get_key()?);
    let names = repository.manage_members().load_member_names()?;
    // The notice only repeats if this fails, such as on a full disk.
    let _ = repository.manage_members().acknowledge_members(true);
    let (mut devices, unshared) = (
        repository.list_device_details()?,
        repository.manage_members().list_unshared_revocations()?,
    );
    let rows = Vec::from_iter(members.iter().map(|member| {
        let key = member.key.signing;
        (
            member,
            devices.remove(&key).unwrap_or_default(),
            member.is_revoked && unshared.contains(&key),
        )
    }));
    let mut json = json!({"members": [], "removed": []});
    for (member, details, is_unshared) in &rows {
        let mut item = build_member_json(member);
        (item["device_name"], item["is_removal_unshared"]) =
            (json!(details.name), json!(is_unshared));
        (item["joined_at"], item["active_at"]) =
            (json!(details.joined_at), json!(details.active_at));
        let list = json[if member.is_revoked {
            "removed"
        } else {
            "members"
        }]
        .as_array_mut();
        list.expect("both fields are arrays").push(item);
    }
    Ok(context.ui.print_result(json, |ui| {
        rows.iter().try_for_each(|(member, details, is_unshared)| {
            print_member(ui, member, &names, &own_key)?;
            print_details(ui, details, *is_unshared)
        })
    })?)
}

pub fn name_device(context: &mut Context, name: Option<&str>) -> Result<()> {
    name.map(|name| context.device.set_name(name)).transpose()?;
    let name = context.device.get_name()?;
    Ok((context.ui).print_result(json!({"device_name": name}), |ui| ui.print_line(&name))?)
}

fn print_details(
    ui: &mut Ui,
    details: &DeviceDetails,
    is_removal_unshared: bool,
) -> io::Result<()> {
    let parts = [
        (!details.name.is_empty()).then(|| format!("device {}", details.name)),
        (details.joined_at).map(|time| format!("joined {}", format_time(time))),
        (details.active_at).map(|time| format!("last active {}", format_time(time))),
        is_removal_unshared.then(|| "its removal takes effect after a sync".to_owned()),
    ];
    match Vec::from_iter(parts.into_iter().flatten())
        .join(", ")
        .as_str()
    {
        "" => Ok(()),
        line => ui.print_line(format_args!("{:27}{line}", "")),
    }
}

fn set_role(ui: &mut Ui, repository: &Repository, selector: &str, role: Role) -> Result<()> {
    let keys = select_members(&repository.list_members()?, selector, &Default::default())?;
    for key in &keys {
        let change = repository.plan_role_change(key, role)?;
        repository.set_role(key, role)?;
        for member in change
            .linked_devices
            .iter()
            .filter(|member| !keys.contains(&member.key))
        {
            let device = format_device(&member.name, &member.key);
            ui.print_note(format_args!(
                "{device}, which it linked, also has the role {role}"
            ));
        }
        removal::print_revoked_invitations(ui, &change.revoked_invitations, "");
    }
    let json = json!({"members": build_json(&repository.list_members()?, false)});
    Ok(ui.print_result(json, |ui| {
        keys.iter()
            .try_for_each(|key| ui.print_line(format_args!("Device {key:.12} has the role {role}")))
    })?)
}

fn add_member(
    ui: &mut Ui,
    repository: &Repository,
    key: &DeviceKey,
    role: Role,
    name: &str,
) -> Result<()> {
    let is_new = repository.add_member(key, role, name)?;
    let device = format_device(name, key);
    ui.print_result(
        json!({"members": build_json(&repository.list_members()?, false)}),
        |ui| match is_new {
            true => ui.print_line(format_args!("Added {device} as {role}")),
            false => ui.print_line(format_args!("{device} already has the role {role}")),
        },
    )?;
    if let Some(url) = repository.get_url()? {
        ui.print_note(format_args!(
            "After `gannet sync` here, that device can run: gannet clone '{url}'"
        ));
    }
    Ok(())
}

fn build_json(members: &[Member], is_revoked: bool) -> Vec<Value> {
    let members = members
        .iter()
        .filter(|member| member.is_revoked == is_revoked);
    members.map(build_member_json).collect()
}

pub fn build_member_json(member: &Member) -> Value {
    json!({
        "key": member.key.to_string(),
        "name": member.name,
        "role": member.role.to_string(),
        "is_creator": member.is_creator,
        "is_recovery_key": member.is_recovery_key,
        "is_contested": member.is_contested,
        "granted_by": member.granted_by.map(|key| key.to_string()),
        "person": member.person.to_string(),
        "operations_excluded": member.excluded_operation_count,
    })
}

fn print_member(
    ui: &mut Ui,
    member: &Member,
    names: &MemberNames,
    own_key: &DeviceKey,
) -> io::Result<()> {
    let verb = if member.person == member.key.signing {
        "added"
    } else {
        "linked"
    };
    let origin = (member.granted_by).map(|key| {
        format!(
            "{verb} by {}",
            format_device(names.get_name(&key.signing), &key)
        )
    });
    let excluded = format!(
        "{} excluded",
        format_count(member.excluded_operation_count, "operation")
    );
    let remarks = [
        (member.key == *own_key, "this device"),
        (member.is_creator, "creator"),
        (member.is_recovery_key, "recovery key"),
        (origin.is_some(), origin.as_deref().unwrap_or_default()),
        (
            member.is_contested,
            "another device used the same invitation; remove one of them",
        ),
        (member.excluded_operation_count > 0, &excluded),
    ];
    let remarks: String = remarks
        .iter()
        .filter(|(applies, _)| *applies)
        .map(|(_, remark)| format!(" [{remark}]"))
        .collect();
    let (style, role) = if member.is_revoked {
        (WARNING, "removed".to_owned())
    } else {
        (PLAIN, member.role.to_string())
    };
    ui.print_styled(
        style,
        format_args!(
            "{:.16}  {role:7}  {}",
            member.key,
            format!("{}{remarks}", member.name).trim_start()
        ),
    )
}
