//! `pin`, `unpin`, `evict`, `compact` and `leave`: which content this device holds.

use anyhow::Result;
use gannet::custody::CustodyError;
use gannet::workdir::{EvictOptions, EvictReport, Selection, WorkdirError};
use gannet_daemon as daemon;
use serde_json::json;

use super::changes::check_out_with_progress;
use crate::{
    arguments::{CompactArguments, EvictArguments, EvictionArguments},
    context::{Context, Target},
    error::CommandError,
    ui::{Ui, format_count, format_size},
};

pub fn pin_files(context: &mut Context, pattern: &str) -> Result<()> {
    let target = context.get_target()?;
    let selection = target
        .repository
        .manage_files()
        .pin(&resolve_pattern(&target, pattern)?)?;
    apply_selection(context, &target, &selection)?;
    context
        .ui
        .print_note("Content that is not here yet arrives with the next `gannet sync`.");
    Ok(())
}

pub fn unpin_files(context: &mut Context, pattern: &str) -> Result<()> {
    let target = context.get_target()?;
    let selection = target
        .repository
        .manage_files()
        .unpin(&resolve_pattern(&target, pattern)?)?;
    apply_selection(context, &target, &selection)?;
    context
        .ui
        .print_note("Content that is here stays until `gannet evict`.");
    Ok(())
}

pub fn evict_files(context: &mut Context, arguments: &EvictArguments) -> Result<()> {
    let target = context.get_target()?;
    let options = build_options(&arguments.eviction);
    let (workdir, pattern) = (
        target.open_workdir()?,
        resolve_pattern(&target, &arguments.selection.pattern)?,
    );
    let matcher = gannet::workdir::Selection::from_pattern(&pattern)?;
    let mut last_paths =
        target
            .repository
            .list_last_device_copies(workdir.as_ref(), None, |path| {
                matcher.apply_rules(path).is_some()
            })?;
    let report = (target.repository.manage_files())
        .evict(workdir.as_ref(), &pattern, &options)
        .map_err(|error| explain_refusal("nothing was evicted", error.into()))?;
    report
        .blocked
        .iter()
        .for_each(|file| _ = last_paths.remove(&file.path));
    // With --trust-relay the user has accepted that.
    if !last_paths.is_empty() && !options.trust_relay {
        context.ui.print_warnings([format!(
            "no other device is known to have {} of these, so a relay may have the only copy; `gannet pin` keeps them here",
            format_count(last_paths.len(), "file")
        )].into_iter());
    }
    print_eviction(context.ui, &report, &options)
}

pub fn leave_repository(
    context: &mut Context,
    arguments: &EvictionArguments,
    is_forced: bool,
) -> Result<()> {
    let target = context.get_target()?;
    let options = build_options(arguments);
    target.register_workdir(context.ui)?;
    let (id, config) = (target.repository.get_id(), target.repository.get_config()?);
    let report = (target.repository.leave(&options, is_forced))
        .map_err(|error| explain_refusal("the repository stays on this device", error))?;
    if !target
        .repository
        .manage_releases()
        .list_unapproved_releases()?
        .is_empty()
    {
        context.ui.print_warning("this device keeps released content that is not approved, and never erases it after leaving; to erase it, run `gannet release approve` before `gannet leave`, or after a new `gannet clone`");
    }
    if (context.device.list_unsent_leave_reports()).is_ok_and(|reports| reports.contains_key(&id)) {
        context.ui.print_warning("no remote was reached, so other members count this device as a holder of its files until `gannet sync --all` or the daemon reaches one");
    }
    let json = json!({"repository_id": id.to_string(), "freed_bytes": report.freed_bytes, "retained_bytes": report.retained_bytes});
    let (left, freed) = if options.dry_run {
        ("Would leave", "free")
    } else {
        ("Left", "freed")
    };
    Ok(context.ui.print_result(json, |ui| {
        let size = format_size(report.freed_bytes);
        ui.print_line(format_args!(
            "{left} {} ({id:.12}) and {freed} {size}. Its files stay.",
            config.name
        ))
    })?)
}

/// Adds the `outcome` and the next step to a refusal by the custody rule.
fn explain_refusal(outcome: &str, error: gannet::Error) -> anyhow::Error {
    let hint = match &error {
        gannet::Error::UnsharedWork(_) => {
            "run `gannet sync` first, or pass --force to abandon that work"
        }
        gannet::Error::Workdir(WorkdirError::OnlyCopy { reason, .. }) => match reason {
            CustodyError::Custodian {
                is_held_by_relay: true,
            } => "pass --trust-relay if you accept that the relay may have the only copy",
            CustodyError::Custodian { .. } => "pass --trust-device if that device keeps it",
            CustodyError::NotHeldByRelay => {
                "sync with a relay, or pass --trust-device if that device keeps it"
            }
            _ => "run `gannet sync` first",
        },
        _ => return error.into(),
    };
    CommandError::new(format!("{outcome}: {error}"), hint).into()
}

pub fn compact_store(context: &mut Context, arguments: &CompactArguments) -> Result<()> {
    let target = context.get_target()?;
    if arguments.off {
        target.repository.manage_files().set_compact(false)?;
        daemon::request_sync(&context.device)?;
        return Ok(context.ui.print_result(json!({}), |ui| {
            ui.print_line("The next sync fetches the dropped blocks again")
        })?);
    }
    let options = build_options(&arguments.eviction);
    print_eviction(
        context.ui,
        &target
            .repository
            .manage_files()
            .compact(&target.require_workdir()?, &options)?,
        &options,
    )
}

/// Anchors `.`, and a pattern that starts with `./`, at the current directory.
pub fn resolve_pattern(target: &Target, pattern: &str) -> Result<String> {
    let is_relative = pattern == "." || pattern.starts_with("./");
    let Some(directory) = target.resolve_prefix(is_relative.then_some("."))? else {
        return Ok(pattern.to_owned());
    };
    let resolved = Selection::format_pattern(&directory);
    Ok(format!(
        "{resolved}/{}",
        pattern.get(2..).unwrap_or_default()
    ))
}

fn apply_selection(context: &mut Context, target: &Target, selection: &Selection) -> Result<()> {
    if let Some(workdir) = target.open_workdir()? {
        check_out_with_progress(context.ui, &workdir)?;
    }
    daemon::request_sync(&context.device)?;
    let rules: Vec<_> = selection
        .get_rules()
        .iter()
        .map(|rule| json!({"pattern": rule.pattern, "is_pinned": rule.is_pinned}))
        .collect();
    Ok(context.ui.print_result(
        json!({"rules": rules, "is_pinned_only": selection.is_pinned_only()}),
        |ui| {
            ui.print_line(match selection.is_pinned_only() {
                true => "This device fetches only pinned files, and files up to 4 KiB:",
                false => "This device fetches every file, subject to these rules:",
            })?;
            selection.get_rules().iter().try_for_each(|rule| {
                ui.print_line(format_args!(
                    "  {:5}  {}",
                    if rule.is_pinned { "pin" } else { "unpin" },
                    rule.pattern
                ))
            })
        },
    )?)
}

fn build_options(arguments: &EvictionArguments) -> EvictOptions {
    EvictOptions {
        dry_run: arguments.dry_run,
        trust_relay: arguments.trust_relay,
        trust_device: arguments.trust_device,
    }
}

fn print_eviction(ui: &mut Ui, report: &EvictReport, options: &EvictOptions) -> Result<()> {
    let json = json!({"file_count": report.file_count, "freed_bytes": report.freed_bytes, "retained_bytes": report.retained_bytes, "blocked": report.blocked});
    ui.print_result(json, |ui| {
        let verb = if options.dry_run {
            "Would free"
        } else {
            "Freed"
        };
        ui.print_line(format_args!(
            "{verb} {} of {}",
            format_size(report.freed_bytes),
            format_count(report.file_count, "file")
        ))
    })?;
    ui.print_warnings(
        report
            .blocked
            .iter()
            .map(|file| format!("{} stays: {}", file.path, file.reason)),
    );
    if report.retained_bytes > 0 {
        ui.print_note(format_args!(
            "{} of blocks stay, because this device may have their only copy; see --trust-relay.",
            format_size(report.retained_bytes)
        ));
    }
    Ok(())
}
