//! `commit`, `apply`, `restore` and `resolve`: commands that write operations.

use std::io;

use anyhow::{Result, bail};
use gannet::OperationId;
use gannet::{
    ApplyItem, Error as DeviceError, FileSource, TreePath,
    workdir::{CheckoutReport, CommitOptions, FileProgress, RestoreReport, Workdir},
};
use serde_json::json;

use super::notices::print_new_notices;
use crate::{
    apply_input::{self, Action},
    arguments::{CommitArguments, RestoreArguments},
    context::Context,
    error::{APPLY_HINT, CommandError},
    ui::{Ui, format_count},
};

pub fn commit_changes(context: &mut Context, arguments: &CommitArguments) -> Result<()> {
    let target = context.get_target()?;
    let workdir = target.require_workdir()?;
    target.register_workdir(context.ui)?;
    let accepted_mount = (arguments.accept_mount.as_deref())
        .map(|path| target.resolve_path(path))
        .transpose()?;
    let options = CommitOptions {
        accepted_mount: accepted_mount.as_ref(),
        message: arguments.message.as_deref(),
        allow_mass_deletion: arguments.allow_mass_deletion,
        confirmed_deletion: arguments.confirm_deletion.as_deref(),
        ..CommitOptions::default()
    };
    let report = commit_with_progress(context.ui, &workdir, options)?;
    let json = json!({
        "operation_ids": format_ids(&report.operation_ids),
        "files_written": report.written_count,
        "files_deleted": report.deleted_count,
        "directories_changed": report.directory_count,
        "skipped": report.skipped,
    });
    context
        .ui
        .print_result(json, |ui| match report.operation_ids.last() {
            None => ui.print_line("Nothing to commit"),
            Some(id) => ui.print_line(format_args!(
                "Saved on this device as {id:.12}: {} written, {} deleted{}",
                format_count(report.written_count, "file"),
                report.deleted_count,
                match report.directory_count {
                    0 => String::new(),
                    count => format!(", {}", format_count(count, "directory change")),
                }
            )),
        })?;
    report.check().map_err(DeviceError::from)?;
    if let Some(path) = report.list_deferred().next() {
        let message = format!("{path:?} is still being written and was not committed");
        bail!(CommandError::new(message, "commit again when it is complete").with_retryable(true));
    }
    Ok(())
}

/// Commits with a progress bar, and warns of each path that was left out.
pub fn commit_with_progress(
    ui: &mut Ui,
    workdir: &Workdir,
    options: CommitOptions,
) -> Result<gannet::workdir::CommitReport> {
    let progress = ui.start_progress("Scanning");
    let show_progress =
        |state: FileProgress| progress.update("Committing", state.done_bytes, state.total_bytes);
    let report = workdir.commit(&CommitOptions {
        progress: Some(&show_progress),
        ..options
    })?;
    drop(progress);
    ui.print_warnings(
        report
            .skipped
            .iter()
            .map(|skipped| format!("skipped {skipped}")),
    );
    print_new_notices(ui, workdir);
    Ok(report)
}

/// Updates the working directory with a progress bar, and warns of each path that stays outdated.
pub fn check_out_with_progress(ui: &mut Ui, workdir: &Workdir) -> Result<CheckoutReport> {
    let progress = ui.start_progress("Writing files");
    let report = workdir.checkout(Some(&|state| {
        progress.update("Writing files", state.done_bytes, state.total_bytes)
    }))?;
    drop(progress);
    print_new_notices(ui, workdir);
    check_checkout(ui, &report)?;
    Ok(report)
}

pub fn apply_input(context: &mut Context) -> Result<()> {
    let target = context.get_target()?;
    let (mut items, mut line_numbers) = (Vec::new(), Vec::new());
    let build_line_error = |number: usize, cause: anyhow::Error| {
        CommandError::new(
            format!("line {number} of stdin is invalid: {cause:#}"),
            APPLY_HINT,
        )
    };
    for line in apply_input::parse_lines(io::stdin().lock()) {
        let line = line?;
        let path = TreePath::new(line.path)
            .map_err(|error| build_line_error(line.number, error.into()))?;
        let source = match line.action {
            Action::PutText(text) => FileSource::Bytes(text.into()),
            Action::PutFile(local_path) => FileSource::File(local_path),
            Action::Delete => FileSource::Delete,
        };
        let base = (line
            .base
            .map(|operation| target.repository.find_base(&path, &operation)))
        .transpose()
        .map_err(|error| build_line_error(line.number, error.into()))?;
        items.push((ApplyItem { path, source }, base));
        line_numbers.push(line.number);
    }
    let progress = context.ui.start_progress("Appending");
    let ids = target
        .repository
        .apply_with_bases(items, "")
        .map_err(|error| match error {
            DeviceError::ApplyItem { index, source } => {
                build_line_error(line_numbers[index], (*source).into()).into()
            }
            error => anyhow::Error::from(error),
        })?;
    drop(progress);
    let id_texts: Vec<_> = ids.iter().map(ToString::to_string).collect();
    context.ui.print_result(
        json!({"operation_count": ids.len(), "operation_ids": id_texts}),
        |ui| {
            ui.print_line(format_args!(
                "Saved {} on this device",
                format_count(ids.len(), "operation")
            ))
        },
    )?;
    // The operations are saved, so a failure here must not make the caller send them again.
    let checkout = target.open_workdir().and_then(|workdir| {
        workdir
            .map(|workdir| check_out_with_progress(context.ui, &workdir))
            .transpose()
    });
    if let Err(error) = checkout {
        context.ui.print_warning(format_args!(
            "the working directory was not updated: {error:#}"
        ));
    }
    Ok(())
}

pub fn restore_files(context: &mut Context, arguments: &RestoreArguments) -> Result<()> {
    let target = context.get_target()?;
    let prefix = target.resolve_prefix(Some(&arguments.path))?;
    let progress = context.ui.start_progress("Restoring");
    let source = arguments
        .at
        .as_deref()
        .map(|at| target.get_tree(Some(at), prefix.as_ref()))
        .transpose()?;
    let (repository, workdir) = (&target.repository, target.open_workdir()?);
    let report = match &arguments.deleted_since {
        Some(operation) => repository.manage_files().restore_deleted(
            workdir.as_ref(),
            prefix.as_ref(),
            &repository.find_operation(operation)?,
        )?,
        None => {
            let result = (repository.manage_files()).restore(
                workdir.as_ref(),
                prefix.as_ref(),
                source.as_ref(),
            );
            let operation = source
                .as_ref()
                .and_then(gannet::Tree::get_rewound_operation);
            if let Err(error @ gannet::workdir::WorkdirError::ContentPending { .. }) = &result
                && (repository
                    .list_excluded_changes(&repository.get_tree()?)?
                    .iter())
                .any(|change| Some(change.operation.id) == operation)
            {
                let hint = "run `gannet sync` once. If it is still absent, only the removed device has it, and relays refuse that device's content: an admin can accept its work with `gannet member remove KEY --widen-cutoff`, or copy the file from that device";
                anyhow::bail!(
                    crate::error::CommandError::new(error.to_string(), hint).with_retryable(true)
                );
            }
            result?
        }
    };
    drop(progress);
    report.check_content()?;
    print_restore_report(
        context.ui,
        &report,
        &format!("Restored {}", format_count(report.file_count, "file")),
    )
}

pub fn print_restore_report(ui: &mut Ui, report: &RestoreReport, summary: &str) -> Result<()> {
    let unrestored_paths = Vec::from_iter(report.unrestored.iter().map(|file| file.path.as_str()));
    let json = json!({"operation_ids": format_ids(&report.operation_ids), "file_count": report.file_count, "unrestored_paths": unrestored_paths});
    ui.print_result(json, |ui| ui.print_line(summary))?;
    ui.print_warnings(report.unrestored.iter().map(ToString::to_string));
    check_checkout(ui, &report.checkout)
}

fn check_checkout(ui: &mut Ui, report: &CheckoutReport) -> Result<()> {
    ui.print_warnings(
        report
            .blocked
            .iter()
            .map(|file| format!("{} was not updated: {}", file.path, file.reason)),
    );
    Ok(report.check().map_err(DeviceError::from)?)
}

fn format_ids(ids: &[OperationId]) -> Vec<String> {
    ids.iter().map(ToString::to_string).collect()
}
