//! `member remove`.

use std::io;

use anyhow::{Result, bail};
use gannet::{
    Cutoff, Member, Removal, RemovalOptions, RemovalRequest, Repository,
    invitation::InvitationSummary,
};
use serde_json::{Value, json};

use super::{build_json, build_member_json, format_device};
use crate::{
    arguments::RemoveMemberArguments,
    commands::organization::warn_of_ended_invitations,
    context::Context,
    error::CommandError,
    ui::{Ui, format_count},
};

pub fn remove_members(
    ui: &mut Ui,
    repository: &Repository,
    arguments: &RemoveMemberArguments,
) -> Result<()> {
    let removal = repository.remove_members(&build_request(arguments, Some(repository))?)?;
    let (plan, mut json) = (&removal.plan, build_removal_json(&removal));
    json["members"] = build_json(&repository.list_members()?, false).into();
    ui.print_result(json, |ui| {
        print_removed(ui, &removal.removed, arguments, "")?;
        for tip in list_tips(&removal) {
            ui.print_line(format_args!("Cutoff: operation {tip:.12}"))?;
        }
        ui.print_line(format_args!(
            "Its operations: {} kept, {} excluded; any that this device has not seen are excluded too",
            plan.kept_operation_count, plan.excluded_operation_count
        ))
    })?;
    warn_of_remaining(ui, &removal, "");
    if !arguments.dry_run {
        ui.print_note("This takes effect after `gannet sync`. Until then the relay and the other members still serve it.");
    }
    Ok(())
}

pub fn remove_from_all(
    context: &mut Context,
    repositories: Vec<Repository>,
    arguments: &RemoveMemberArguments,
) -> Result<()> {
    let results = context
        .device
        .remove_members(repositories, &build_request(arguments, None)?)?;
    let (mut removals, mut removed_json, mut skipped_json) = (Vec::new(), Vec::new(), Vec::new());
    let ui = &mut *context.ui;
    for (repository, result) in results {
        let (id, name) = (
            repository.get_id().to_string(),
            repository.get_config()?.name,
        );
        let suffix = format!(" in {name} ({id:.12})");
        match result {
            Ok(removal) => {
                let mut json = build_removal_json(&removal);
                (json["repository_id"], json["name"]) = (id.into(), name.into());
                removed_json.push(json);
                warn_of_remaining(ui, &removal, &suffix);
                removals.push((removal, suffix));
            }
            Err(error) => {
                ui.print_warning(format_args!("not removed{suffix}: {error}"));
                skipped_json
                    .push(json!({"repository_id": id, "name": name, "reason": error.to_string()}));
            }
        }
    }
    ui.print_result(
        json!({"repositories": removed_json, "skipped": skipped_json}),
        |ui| {
            (removals.iter()).try_for_each(|(removal, suffix)| {
                print_removed(ui, &removal.removed, arguments, suffix)
            })
        },
    )?;
    if removals.is_empty() && skipped_json.is_empty() {
        ui.print_note(match arguments.widen_cutoff {
            true => "It has no cutoff in any repository of this device.",
            false => "It is already removed from every repository of this device.",
        });
    } else if !removals.is_empty() && !arguments.dry_run {
        ui.print_note(
            "This takes effect after `gannet sync --all`. Until then the relays and the other members still serve it.",
        );
    }
    if !skipped_json.is_empty() {
        bail!(CommandError::new(
            format!(
                "the removal failed {}",
                format_count(skipped_json.len(), "time")
            ),
            "repeat it on a higher-ranked device of those repositories, or add --recovery-home DIR"
        ));
    }
    Ok(())
}

fn build_request(
    arguments: &RemoveMemberArguments,
    repository: Option<&Repository>,
) -> Result<RemovalRequest> {
    let cutoff = match (arguments.cutoff.as_deref(), repository) {
        (None, _) => Cutoff::Current,
        (Some("none"), _) => Cutoff::Nothing,
        (Some(operation), Some(repository)) => Cutoff::Until(repository.find_operation(operation)?),
        (Some(_), None) => bail!(CommandError::new(
            "an operation belongs to one repository, so it cannot be the cutoff with --all",
            "leave out --cutoff, then repeat the command with it in that repository"
        )),
    };
    Ok(RemovalRequest {
        selectors: arguments.keys.clone(),
        includes_linked: (arguments.all || arguments.linked) && !arguments.widen_cutoff,
        options: RemovalOptions {
            cutoff,
            widen: arguments.widen_cutoff,
        },
        is_dry_run: arguments.dry_run,
    })
}

fn list_tips(removal: &Removal) -> Vec<String> {
    let tips = removal
        .plan
        .revocations
        .iter()
        .flat_map(|revoke| &revoke.cutoff);
    tips.map(|tip| tip.id.to_string()).collect()
}

fn build_removal_json(removal: &Removal) -> Value {
    json!({
        "removed": Vec::from_iter(removal.removed.iter().map(build_member_json)),
        "remaining_grantees": Vec::from_iter(removal.remaining.iter().map(build_member_json)),
        "revoked_invitations": Vec::from_iter(removal.revoked_invitations.iter().map(|invitation| invitation.key.to_string())),
        "affected": Vec::from_iter(removal.affected.iter().map(|(member, role)| json!({"key": member.key.to_string(), "name": member.name, "new_role": role.map(|role| role.to_string())}))),
        "cutoff": list_tips(removal),
        "operations_kept": removal.plan.kept_operation_count,
        "operations_excluded": removal.plan.excluded_operation_count,
    })
}

fn print_removed(
    ui: &mut Ui,
    members: &[Member],
    arguments: &RemoveMemberArguments,
    suffix: &str,
) -> io::Result<()> {
    let verb = match (arguments.dry_run, arguments.widen_cutoff) {
        (true, true) => "Would widen the cutoff of",
        (true, false) => "Would remove",
        (false, true) => "Widened the cutoff of",
        (false, false) => "Removed",
    };
    (members.iter()).try_for_each(|member| {
        ui.print_line(format_args!(
            "{verb} {}{suffix}",
            format_device(&member.name, &member.key)
        ))
    })
}

pub fn print_revoked_invitations(ui: &mut Ui, invitations: &[InvitationSummary], suffix: &str) {
    for invitation in invitations {
        let name = format_device(&invitation.name, &invitation.key);
        ui.print_note(format_args!("The open invitation {name} ends{suffix}"));
    }
}

fn warn_of_remaining(ui: &mut Ui, removal: &Removal, suffix: &str) {
    print_revoked_invitations(ui, &removal.revoked_invitations, suffix);
    for (member, role) in &removal.affected {
        let effect = role.map_or("is removed".to_owned(), |role| {
            format!("has the role {role}")
        });
        ui.print_warning(format_args!(
            "{} {effect}{suffix}, because the wider cutoff includes that change; its synced work stays",
            format_device(&member.name, &member.key)
        ));
    }
    warn_of_ended_invitations(ui, &removal.ended_invitations);
    for address in &removal.announced_relays {
        ui.print_warning(format_args!(
            "members stop using the relay {address}, which it announced{suffix}; if that relay is yours, run `gannet remote announce` before the next sync"
        ));
    }
    for member in &removal.remaining {
        let is_direct = removal
            .removed
            .iter()
            .any(|removed| member.granted_by == Some(removed.key));
        ui.print_warning(format_args!(
            "{}, which it added{}, stays a member{suffix}",
            format_device(&member.name, &member.key),
            if is_direct {
                ""
            } else {
                " through another device"
            }
        ));
    }
}
