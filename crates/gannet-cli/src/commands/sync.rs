//! `sync` and `clone`.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    thread,
};

use anyhow::{Result, bail};
use gannet::RemoteUrl;
use gannet::{
    Device, RemoteConfig, Repository, VerifyReport, network,
    network::{CloneTarget, SyncEvent, SyncOptions, SyncPhase, SyncProblem, SyncReport},
    status::{Status, StatusOptions},
    workdir::Scope,
};
use serde_json::{Value, json};

use super::{
    remotes::parse_remote_url,
    status::{MAX_LISTED_PATHS, mention_problems},
};
use crate::{
    arguments::{CloneArguments, SyncArguments, TransferArguments},
    context::Context,
    error::{CommandError, Problems, find_sync_hint},
    ui::{Progress, Ui, format_count, format_size},
};

pub fn sync_repositories(context: &mut Context, arguments: &SyncArguments) -> Result<()> {
    let repositories = if arguments.all {
        // The directory may belong to another home, which is no error here.
        if let Ok(Some(target)) = context.find_target() {
            target.register_workdir(context.ui)?;
        }
        context.device.list_repositories()?
    } else {
        let target = context.get_target()?;
        target.register_workdir(context.ui)?;
        vec![target.repository]
    };
    let only_remote = arguments
        .url
        .as_deref()
        .map(|selector| find_remote(&repositories, selector, arguments.all))
        .transpose()?;
    let options = SyncOptions {
        only_remote,
        allow_mass_deletion: arguments.allow_mass_deletion,
        ..build_options(&arguments.transfer)
    };
    let progress = context.ui.start_progress("Syncing");
    let on_event = |event| show_event(&progress, arguments.transfer.events, event);
    let upkeep = (context.device.report_activity(&repositories))
        .and_then(|()| context.device.extend_links(&repositories, &options));
    // The sync reports what it cannot do itself, and the next one repeats this.
    if let Err(error) = upkeep {
        tracing::debug!(%error, "cannot report this device's activity or extend its links");
    }
    let device = &context.device;
    let send_reports = || {
        if let Err(error) = send_leave_reports(device, &repositories, arguments, &options) {
            tracing::debug!(%error, "cannot report the repositories that this device has left");
        }
    };
    // Both run concurrently, so an unresponsive remote of one cannot use up the timeout of the other.
    let report = thread::scope(|scope| {
        if let Err(error) = thread::Builder::new().spawn_scoped(scope, send_reports) {
            tracing::debug!(%error, "cannot start the thread for leave reports");
        }
        network::sync(device, &repositories, &options, &on_event)
    })?;
    drop(progress);
    let statuses = list_statuses(&repositories, &report);
    let mut json = build_json(&report);
    json["repositories"] = serde_json::to_value(&statuses)?;
    print_report(context, &report, json)?;
    for repository in &repositories {
        if (!arguments.all || report.changed_repositories.contains(&repository.get_id()))
            && let Ok(Some(workdir)) = gannet::workdir::Workdir::open_configured(repository)
        {
            super::notices::print_new_notices(context.ui, &workdir);
        }
    }
    if !context.ui.is_json() {
        statuses
            .iter()
            .for_each(|status| mention_problems(context.ui, status));
    }
    check_report(context.ui, &report)
}

/// Sends the reports of offline leaves: with `--all` to any remote, and otherwise to those of `repositories`.
fn send_leave_reports(
    device: &gannet::Device,
    repositories: &[Repository],
    arguments: &SyncArguments,
    options: &SyncOptions,
) -> gannet::Result<()> {
    if arguments.url.is_some() {
        return Ok(());
    }
    let is_selected = |former: &gannet::RemoteConfig| {
        let mut remotes = (repositories.iter().flat_map(Repository::get_config))
            .flat_map(|config| config.remotes);
        arguments.all || remotes.any(|remote| remote.has_address(&former.url))
    };
    device.send_leave_reports(is_selected, options)
}

pub fn clone_repository(context: &mut Context, arguments: &CloneArguments) -> Result<()> {
    let url: RemoteUrl = arguments.url.parse()?;
    let directory = context.resolve_directory(arguments.directory.as_deref())?;
    let target = match (arguments.bare, &arguments.directory) {
        (true, _) => CloneTarget::Bare,
        (false, Some(_)) => CloneTarget::Directory(directory),
        (false, None) => CloneTarget::NamedUnder(directory),
    };
    let progress = context.ui.start_progress("Cloning");
    let on_event = |event| show_event(&progress, arguments.transfer.events, event);
    let (repository, report) = network::clone_repository(
        &context.device,
        &url,
        target,
        &build_options(&arguments.transfer),
        &on_event,
    )?;
    drop(progress);

    // A refused clone has been undone.
    let config = context
        .device
        .get_repository(&repository.get_id())?
        .map(|repository| repository.get_config())
        .transpose()?;
    let directory = config
        .and_then(|config| config.working_directory)
        .map(|path| path.display().to_string());
    let mut json = build_json(&report);
    json["repository_id"] = repository.get_id().to_string().into();
    json["working_directory"] = directory.clone().into();
    print_report(context, &report, json)?;
    match (directory, report.is_complete(), report.is_retryable()) {
        (Some(directory), true, _) => context
            .ui
            .print_note(format_args!("The files are in {directory}")),
        (Some(directory), false, true) => context
            .ui
            .print_note(format_args!("To resume, run `gannet sync` in {directory}")),
        (None, false, true) => context
            .ui
            .print_note("To resume, run the same command again."),
        _ => {}
    }
    check_report(context.ui, &report)
}

/// Syncs every repository that has a remote, to replace what a repair dropped.
pub fn refetch_repositories(
    context: &mut Context,
    allows_pending_files: bool,
) -> Result<SyncReport> {
    let progress = context.ui.start_progress("Fetching what was damaged");
    let on_event = |event| show_event(&progress, false, event);
    let mut report = network::sync(
        &context.device,
        &context.device.list_repositories()?,
        &SyncOptions::default(),
        &on_event,
    )?;
    drop(progress);
    report.problems.retain(|problem| match problem {
        SyncProblem::NoRemote { .. } => false,
        SyncProblem::FilesPending { .. } => !allows_pending_files,
        _ => true,
    });
    check_report(context.ui, &report).map(|()| report)
}

/// Fails unless every remote of the repositories with the losses of `losses` was asked for them
/// in the sync of `report`, and has answered. Any other remote may still hold them.
pub fn require_all_answers(
    device: &Device,
    report: &SyncReport,
    losses: &VerifyReport,
) -> Result<()> {
    let has_lost_operations = device.count_lost_operations()? > 0;
    let versions = losses.lost_versions.iter().chain(&losses.missing_versions);
    let lost_ids = BTreeSet::from_iter(versions.map(|lost| lost.repository));
    for repository in device.list_repositories()? {
        let id = repository.get_id();
        if !has_lost_operations && !lost_ids.contains(&id) {
            continue;
        }
        for config in repository.get_config()?.remotes {
            let (name, authority) = (&config.name, config.url.format_authority());
            let is_unanswered = |warning: &SyncProblem| match warning {
                SyncProblem::Connection { remote, .. } => *remote == authority,
                SyncProblem::Repository {
                    remote,
                    repository,
                    error,
                } => *remote == authority && *repository == id && error.is_retryable(),
                _ => false,
            };
            if report.warnings.iter().any(is_unanswered) {
                bail!(CommandError::new(
                    format!("remote {name:?} of repository {id:.12} did not answer, and may hold what is lost"),
                    "repeat this when it is reachable, or run `gannet remote remove` if it no longer exists"
                ).with_retryable(true));
            }
            if config.operations_only && lost_ids.contains(&id) {
                bail!(CommandError::new(
                    format!(
                        "remote {name:?} of repository {id:.12} transfers only operations, and may hold the lost content"
                    ),
                    format!(
                        "run `gannet remote set {name} --operations-only=false`, and repeat this"
                    )
                ));
            }
        }
    }
    Ok(())
}

/// Returns the JSON result of a sync, which `clone` and `bundle apply` share.
pub fn build_json(report: &SyncReport) -> Value {
    json!({
        "operations_sent": report.operations_sent,
        "operations_received": report.operations_received,
        "bytes_sent": report.bytes_sent,
        "bytes_received": report.bytes_received,
        "files_pending": report.files_pending,
        "banned_peers": Vec::from_iter(report.banned_peers.iter().map(ToString::to_string)),
        "errors": Vec::from_iter(report.problems.iter().map(format_problem)),
        "warnings": Vec::from_iter(report.warnings.iter().map(format_problem)),
    })
}

/// Prints the warnings, and fails unless the sync is complete.
pub fn check_report(ui: &mut Ui, report: &SyncReport) -> Result<()> {
    report
        .warnings
        .iter()
        .for_each(|warning| ui.print_warning(format_problem(warning)));
    for key in &report.banned_peers {
        ui.print_warning(format_args!(
            "peer {key:.16} served corrupt content and is banned; see `gannet ban list`"
        ));
    }
    if !report.is_complete() {
        bail!(Problems(
            report
                .problems
                .iter()
                .map(|problem| (format_problem(problem), problem.is_retryable()))
                .collect()
        ));
    }
    Ok(())
}

/// Returns the status of each repository whose working directory the sync updated or did not commit whole.
/// A status that cannot be read is already a problem in `report`.
fn list_statuses(repositories: &[Repository], report: &SyncReport) -> Vec<Status> {
    let get_status = |repository: &Repository| {
        let id = repository.get_id();
        let skipped = report.skipped_paths.get(&id);
        let config = repository.get_config().ok()?;
        let is_changed = report.changed_repositories.contains(&id);
        let has_notice = config
            .remotes
            .iter()
            .any(|remote| remote.has_reported_removal)
            || (is_changed && repository.manage_members().has_member_notices().ok()?);
        let has_new_files = config.working_directory.is_some()
            && (is_changed || skipped.is_some_and(|paths| !paths.is_empty()));
        if !has_notice && !has_new_files {
            return None;
        }
        let options = StatusOptions {
            working_directory: config.working_directory,
            scope: skipped.map_or_else(Scope::all, |paths| {
                Scope::from_paths(paths.iter().map(String::as_str))
            }),
            max_list_length: Some(MAX_LISTED_PATHS),
        };
        let status = repository.get_status_with(&options).ok()?;
        // The notice only repeats if this fails.
        let _ = repository.manage_members().acknowledge_members(false);
        Some(status)
    };
    repositories.iter().filter_map(get_status).collect()
}

pub fn build_options(arguments: &TransferArguments) -> SyncOptions {
    SyncOptions {
        no_content: arguments.no_content,
        timeout: arguments.timeout,
        wait_for_remote: arguments.wait,
        ..SyncOptions::default()
    }
}

/// Resolves a remote's name or URL. A URL of a configured remote keeps that remote's limits and token.
fn find_remote(
    repositories: &[Repository],
    selector: &str,
    is_for_all: bool,
) -> Result<RemoteConfig> {
    let mut remotes = Vec::new();
    for repository in repositories {
        remotes.extend(repository.get_config()?.remotes);
    }
    // Each repository's own setting applies in the sync. This one is also for those without the remote.
    let combine_settings = |remote: &RemoteConfig| RemoteConfig {
        operations_only: (remotes.iter())
            .all(|other| other.operations_only || !other.has_address(&remote.url)),
        ..remote.clone()
    };
    if let Some(remote) = remotes.iter().find(|remote| remote.name == selector) {
        if remotes
            .iter()
            .any(|other| other.name == selector && other.url.pin != remote.url.pin)
        {
            bail!(CommandError::new(
                format!("the name {selector:?} means different remotes in different repositories"),
                "give the URL instead"
            ));
        }
        return Ok(combine_settings(remote));
    }
    if !selector.contains([':', '?', '=']) {
        bail!(gannet::Error::Local(gannet::LocalError::UnknownRemote {
            name: selector.to_owned()
        }));
    }
    let url = match repositories {
        [repository] if !is_for_all => parse_remote_url(selector, repository)?,
        _ => selector.parse()?,
    };
    let mut remote = remotes
        .iter()
        .find(|remote| remote.has_address(&url))
        .map_or_else(|| RemoteConfig::new(&url), combine_settings);
    remote.url.token = url.token.or(remote.url.token);
    remote.url.https_port = url.https_port.or(remote.url.https_port);
    Ok(remote)
}

pub fn show_event(progress: &Progress, prints_events: bool, event: SyncEvent) {
    let name = match event {
        SyncEvent::Pushed => "pushed",
        SyncEvent::Synced => "synced",
        SyncEvent::Progress(state) => {
            let label = match (state.phase, state.source_count) {
                (SyncPhase::Commit, _) => "Committing".to_owned(),
                (SyncPhase::Operations, _) => {
                    format!(
                        "Operations: {} sent, {} received",
                        state.operations_sent, state.operations_received
                    )
                }
                (SyncPhase::Content, 0) => "Transferring".to_owned(),
                (SyncPhase::Content, count) => {
                    format!("Fetching from {}", format_count(count, "source"))
                }
                (SyncPhase::Checkout, _) => "Writing files".to_owned(),
            };
            let is_transfer = matches!(state.phase, SyncPhase::Operations | SyncPhase::Content);
            if is_transfer {
                return progress.update_transfer(&label, &state);
            }
            return progress.update(&label, state.content_bytes_done, state.content_bytes_total);
        }
    };
    if prints_events {
        print_event(name);
    }
}

/// Prints one line of `--events`.
pub fn print_event(name: &str) {
    // A closed stderr must not stop the sync.
    let _ = io::stderr().write_all(format!("{}\n", json!({"event": name})).as_bytes());
}

fn print_report(context: &mut Context, report: &SyncReport, mut json: Value) -> io::Result<()> {
    if let Some(shares) = &report.time_shares {
        json["time_shares"] = super::time_shares::build_result(shares);
        if context.is_verbose && !context.ui.is_json() {
            super::time_shares::print_table(context.ui, shares);
        }
    }
    context.ui.print_result(json, |ui| {
        if report.operations_sent + report.operations_received == 0
            && report.files_pending == 0
            && !report.is_complete()
        {
            return Ok(());
        }
        ui.print_line(format_args!(
            "Sent {} ({}), received {} ({})",
            format_count(report.operations_sent, "operation"),
            format_size(report.bytes_sent),
            format_count(report.operations_received, "operation"),
            format_size(report.bytes_received)
        ))
    })
}

pub fn format_problem(problem: &SyncProblem) -> String {
    let causes = Vec::from_iter(anyhow::Chain::new(problem).map(ToString::to_string)).join(": ");
    match find_sync_hint(problem) {
        Some(hint) => format!("{causes}; {hint}"),
        None => causes,
    }
}
