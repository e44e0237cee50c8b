//! `log` and `export-history`.

use std::io;

use anyhow::Result;
use gannet::{LogEntry, LogEvent, LogOptions, Payload, TreePath};
use serde_json::{Value, json};

use super::members::format_device;
use crate::{
    arguments::LogArguments,
    context::Context,
    ui::{HEADING, Ui, WARNING, format_size, format_time},
};

pub fn print_log(context: &mut Context, arguments: &LogArguments) -> Result<()> {
    let target = context.get_target()?;
    let options = LogOptions {
        path: target.resolve_prefix(arguments.path.as_deref())?,
        limit: arguments.limit,
    };
    let mut list = context.ui.start_list("operations");
    target.repository.for_each_log_entry(&options, |entry| {
        list.print_item(
            || build_json(&entry),
            |ui| print_entry(ui, &entry, options.path.as_ref()),
        )
        .map_err(|error| gannet::ModelError::Output(error).into())
    })?;
    Ok(list.finish()?)
}

pub fn export_history(context: &mut Context) -> Result<()> {
    context
        .get_target()?
        .repository
        .export_history(context.ui.get_raw_stdout())?;
    Ok(())
}

fn get_payload(entry: &LogEntry) -> Option<&Payload> {
    match &entry.event {
        LogEvent::Changed(payload) => Some(payload),
        _ => None,
    }
}

/// Returns the kind of an event and its message.
fn describe_event(event: &LogEvent) -> (&'static str, String) {
    match event {
        LogEvent::Created => ("genesis", "Created the repository".to_owned()),
        LogEvent::InvitationExtended => (
            "invitation",
            "Listed the further repositories of an invitation".to_owned(),
        ),
        LogEvent::GrantsAnnotated => ("relay", "Annotated a grant or a revocation".to_owned()),
        LogEvent::RelayAnnounced => ("relay", "Announced a relay".to_owned()),
        LogEvent::AdminsNamed => ("relay", "Named the admins of the organization".to_owned()),
        LogEvent::Tagged => ("tag", "Created or deleted a tag".to_owned()),
        LogEvent::Released => ("release", "Released versions for erasure".to_owned()),
        LogEvent::ReleasesApproved => ("release", "Approved releases".to_owned()),
        LogEvent::EvictionReported => ("relay", "Reported files that it evicted".to_owned()),
        LogEvent::ContentRequested => ("relay", "Asked for files to be sent first".to_owned()),
        LogEvent::DeviceReported => ("relay", "Reported its name and activity".to_owned()),
        LogEvent::OrganizationKeyRevealed => {
            ("organization", "Named a key of the organization".to_owned())
        }
        LogEvent::Adopted => (
            "organization",
            "Moved the repository into an organization".to_owned(),
        ),
        LogEvent::KeyBound => ("keys", "Confirmed its device key".to_owned()),
        LogEvent::Granted {
            key,
            name,
            role,
            is_invitation: true,
        } => (
            "invitation",
            format!("Invited {} as {role}", format_device(name, key)),
        ),
        LogEvent::Granted {
            key, name, role, ..
        } => (
            "grant",
            format!("Added {} as {role}", format_device(name, key)),
        ),
        LogEvent::Revoked {
            key: Some(key),
            name,
        } => ("revoke", format!("Removed {}", format_device(name, key))),
        LogEvent::Revoked { key: None, .. } => (
            "revoke",
            "Removed a device whose grant has not arrived".to_owned(),
        ),
        LogEvent::Keys {
            starts_epoch: true, ..
        } => ("keys", "Started a new content key".to_owned()),
        LogEvent::Keys { .. } => ("keys", "Shared a content key".to_owned()),
        LogEvent::Changed(payload) => ("changes", payload.message.clone()),
        LogEvent::Pending { .. } => (
            "pending",
            "Changed files under a key that has not arrived yet".to_owned(),
        ),
        LogEvent::Unsupported { is_critical: true } => {
            ("unsupported", "Pending: it needs a newer Gannet".to_owned())
        }
        LogEvent::Unsupported { .. } => (
            "optional",
            "Recorded something that only a newer Gannet uses".to_owned(),
        ),
        LogEvent::Malformed(error) => ("malformed", format!("Has no effect: {error}")),
    }
}

fn build_json(entry: &LogEntry) -> Value {
    let (kind, message) = describe_event(&entry.event);
    let iter_changes = || {
        get_payload(entry)
            .into_iter()
            .flat_map(|payload| &payload.changes)
    };
    let directories = iter_changes().filter_map(|change| {
        let path = change.path.get_marked_directory()?;
        Some(json!({"path": path.as_str(), "delete": change.file.is_none()}))
    });
    let changes = iter_changes().filter(|change| !change.path.is_directory_marker()).map(|change| {
        json!({"path": change.path.as_str(), "delete": change.file.is_none(), "size": change.file.as_ref().map(|file| file.size)})
    }).collect::<Vec<_>>();
    json!({
        "id": entry.locator.id.to_string(),
        "kind": kind,
        "author": entry.author.to_string(),
        "author_name": entry.author_name,
        "editor": entry.get_editor(),
        "time": get_payload(entry).map(|payload| payload.time_s),
        "message": message,
        "changes": changes,
        "directories": Vec::from_iter(directories),
        "is_revoked": entry.is_revoked,
    })
}

fn print_entry(ui: &mut Ui, entry: &LogEntry, prefix: Option<&TreePath>) -> io::Result<()> {
    let payload = get_payload(entry);
    let time = payload
        .map(|payload| format!("  {}", format_time(payload.time_s)))
        .unwrap_or_default();
    let author = format_device(&entry.author_name, &entry.author);
    ui.print_styled(
        HEADING,
        format_args!("{:.12}  {author}{time}", entry.locator.id),
    )?;
    if entry.is_revoked {
        ui.print_styled(
            WARNING,
            "    Has no effect: it is beyond the cutoff of a removed device",
        )?;
    }
    for line in describe_event(&entry.event).1.lines() {
        ui.print_line(format_args!("    {line}"))?;
    }
    let changes = payload.iter().flat_map(|payload| &payload.changes);
    for change in changes.filter(|change| prefix.is_none_or(|prefix| change.path.is_within(prefix)))
    {
        match &change.file {
            file if let Some(directory) = change.path.get_marked_directory() => {
                let action = file.as_ref().map_or("deleted", |_| "created");
                ui.print_line(format_args!("    {action}  {directory}/"))
            }
            Some(file) => ui.print_line(format_args!(
                "    wrote    {} ({})",
                change.path,
                format_size(file.size)
            )),
            None => ui.print_line(format_args!("    deleted  {}", change.path)),
        }?;
    }
    Ok(())
}
