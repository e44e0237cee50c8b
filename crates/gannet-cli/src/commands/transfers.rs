//! `priority`, `get` and `preview`: which content crosses the link first.

use std::io::{self, IsTerminal, Write};

use anyhow::{Result, bail};
use gannet::{
    Preview, TransferMark, TreePath,
    network::FetchOptions,
    status::{QueuedFile, TransferDirection},
};
use gannet_daemon as daemon;
use serde_json::json;

use super::{
    selection::resolve_pattern,
    sync::{format_problem, show_event},
};
use crate::{
    arguments::{GetArguments, Priority, PriorityArguments},
    context::Context,
    error::{CommandError, Problems},
    ui::{Ui, format_count, format_size},
};

/// The files of the queue that are printed after a rule has changed.
const MAX_CONFIRMED_FILES: usize = 10;

pub fn run_priority_command(context: &mut Context, arguments: &PriorityArguments) -> Result<()> {
    let target = context.get_target()?;
    let (files, mut max_count) = (target.repository.manage_files(), usize::MAX);
    if let Some((pattern, priority)) = arguments.pattern.as_ref().zip(arguments.priority) {
        let mark = match priority {
            Priority::First => TransferMark::First,
            Priority::Normal => TransferMark::Normal,
            Priority::Last => TransferMark::Last,
            Priority::Hold => TransferMark::Hold,
        };
        let pattern = resolve_pattern(&target, pattern)?;
        files.set_priority(&pattern, mark)?;
        daemon::request_sync(&context.device)?;
        if files.list_matching_files(&pattern)?.is_empty() {
            (context.ui).print_note(format_args!(
                "No committed file matches {pattern:?} yet; the rule applies to later ones."
            ));
        }
        max_count = MAX_CONFIRMED_FILES;
    }
    let (priorities, queue) = (
        files.get_priorities()?,
        target.repository.list_transfer_queue()?,
    );
    let json = json!({"rules": priorities.get_rules(), "queue": queue});
    Ok(context.ui.print_result(json, |ui| {
        for rule in priorities.get_rules() {
            let mark = format!("{:?}", rule.priority).to_lowercase();
            ui.print_line(format_args!("{mark:6}  {}", rule.pattern))?;
        }
        print_queue(ui, &queue, max_count)
    })?)
}

fn print_queue(ui: &mut Ui, queue: &[QueuedFile], max_count: usize) -> io::Result<()> {
    if queue.is_empty() {
        return ui.print_line("No file waits to be sent or fetched");
    }
    for (direction, verb) in [
        (TransferDirection::Upload, "send"),
        (TransferDirection::Download, "fetch"),
    ] {
        let files = Vec::from_iter(queue.iter().filter(|file| file.direction == direction));
        if files.is_empty() {
            continue;
        }
        let bytes = (files.iter()).fold(0u64, |sum, file| sum.saturating_add(file.remaining_bytes));
        ui.print_line(format_args!(
            "To {verb}, in this order: {}, {}",
            format_count(files.len(), "file"),
            format_size(bytes)
        ))?;
        for file in files.iter().take(max_count) {
            let remark = match file {
                _ if file.is_on_hold => "  (on hold)",
                _ if file.exceeds_budget => "  (does not fit today's budget)",
                _ if file.is_requested => "  (requested)",
                _ => "",
            };
            ui.print_line(format_args!(
                "  {:>9}  {}{remark}",
                format_size(file.remaining_bytes),
                file.path
            ))?;
        }
        if files.len() > max_count {
            ui.print_line(format_args!(
                "  and {} more; `gannet priority` lists all",
                files.len() - max_count
            ))?;
        }
    }
    Ok(())
}

pub fn fetch_files(context: &mut Context, arguments: &GetArguments) -> Result<()> {
    let (target, device) = (context.get_target()?, &context.device);
    target.register_workdir(context.ui)?;
    let has_daemon = daemon::is_running(device)? && !target.repository.get_config()?.is_paused;
    let wake_daemon = || daemon::request_sync(device);
    let patterns = (arguments.patterns.iter()).map(|pattern| resolve_pattern(&target, pattern));
    let options = FetchOptions {
        patterns: patterns.collect::<Result<_>>()?,
        since: arguments.since,
        timeout: arguments.timeout,
        wake_daemon: has_daemon.then_some(&wake_daemon),
    };
    let progress = context.ui.start_progress("Fetching");
    let on_event = |event| show_event(&progress, false, event);
    let (report, noun, pending_description) = match arguments.previews {
        true => (
            target.repository.fetch_previews(&options, &on_event)?,
            "preview",
            "its preview has not arrived",
        ),
        false => (
            target.repository.fetch_files(&options, &on_event)?,
            "matching file",
            "it has not arrived, and the next sync fetches it first",
        ),
    };
    drop(progress);
    let list_paths = |paths: &[TreePath]| Vec::from_iter(paths.iter().map(ToString::to_string));
    let json = json!({
        "present": list_paths(&report.present),
        "requested": list_paths(&report.requested),
        "pending": list_paths(&report.pending),
    });
    let total_count = report.present.len() + report.requested.len() + report.pending.len();
    context.ui.print_result(json, |ui| {
        ui.print_line(format_args!(
            "This device has {} of {}",
            report.present.len(),
            format_count(total_count, noun)
        ))
    })?;
    let mut problems = Vec::from_iter(
        (report.problems.iter()).map(|problem| (format_problem(problem), problem.is_retryable())),
    );
    if report.present.len() == total_count {
        (context.ui).print_warnings(problems.iter().map(|(message, _)| message));
        return Ok(());
    }
    for (paths, description) in [
        (
            &report.requested,
            "no remote holds it yet, so its author is asked to send it first",
        ),
        (&report.pending, pending_description),
    ] {
        let others = match paths.len() {
            0 => continue,
            1 => String::new(),
            count => format!(" and {}", format_count(count - 1, "other file")),
        };
        problems.push((format!("{}{others}: {description}", paths[0]), true));
    }
    bail!(Problems(problems))
}

pub fn print_preview(context: &mut Context, argument: &str) -> Result<()> {
    let target = context.get_target()?;
    let path = target.resolve_path(argument)?;
    let Some(entry) = target.repository.get_tree()?.get_file(&path)? else {
        bail!(CommandError::new(
            format!("no file {path:?} is in the repository"),
            "`gannet ls` lists the files"
        ));
    };
    let bytes = match target.repository.read_preview(&entry)? {
        Preview::Image(bytes) => bytes,
        Preview::Pending => bail!(
            CommandError::new(
                format!("the preview of {path:?} has not arrived"),
                "run `gannet sync`, or `gannet get --previews PATTERN`"
            )
            .with_retryable(true)
        ),
        Preview::Absent => bail!(CommandError::new(
            format!("{path:?} has no preview"),
            "only JPEG images have one; `gannet get` fetches the file"
        )),
    };
    if context.ui.is_json() {
        let json =
            json!({"path": path.as_str(), "jpeg_base64": data_encoding::BASE64.encode(&bytes)});
        return Ok(context.ui.print_result(json, |_| Ok(()))?);
    }
    if io::stdout().is_terminal() {
        bail!(CommandError::new(
            "a preview is an image, and stdout is a terminal",
            "redirect it, as in `gannet preview PATH > preview.jpg`"
        ));
    }
    Ok(context.ui.get_raw_stdout().write_all(&bytes)?)
}
