//! `tag` and `export`.

use anyhow::{Result, bail};
use gannet::{
    Error as DeviceError, MemberState, Repository, Role,
    state::{ExportOptions, Tag},
    workdir::CommitOptions,
};
use serde_json::json;

use super::{changes::commit_with_progress, sync::show_event};
use crate::{
    arguments::{ExportArguments, TagArguments},
    context::Context,
    error::CommandError,
    ui::{Ui, format_count, format_size, format_time},
};

pub fn run_tag_command(context: &mut Context, arguments: &TagArguments) -> Result<()> {
    let target = context.get_target()?;
    let repository = &target.repository;
    let Some(name) = &arguments.name else {
        return print_tags(context.ui, repository, &repository.list_tags()?, "");
    };
    if arguments.delete {
        let tags = repository.delete_tag(name, arguments.dry_run)?;
        let prefix = if arguments.dry_run {
            "Would delete "
        } else {
            "Deleted "
        };
        return print_tags(context.ui, repository, &tags, prefix);
    }
    gannet::state::check_tag_name(name).map_err(DeviceError::from)?;
    let workdir = target.open_workdir()?;
    if let Some(workdir) = &workdir
        && matches!(repository.get_member_state()?, MemberState::Member { role, .. } if role >= Role::Writer)
    {
        let report = commit_with_progress(context.ui, workdir, CommitOptions::default())?;
        report.check().map_err(DeviceError::from)?;
        if let Some(path) = report.list_deferred().next() {
            let message = format!("{path:?} is still being written, so no tag was created");
            bail!(
                CommandError::new(message, "repeat this when it is complete").with_retryable(true)
            );
        }
    }
    let progress = context.ui.start_progress("Tagging");
    let options = ExportOptions {
        on_event: &|event| show_event(&progress, false, event),
        ..ExportOptions::default()
    };
    let tag = repository.create_tag(name, &options)?;
    drop(progress);
    print_tags(context.ui, repository, &[tag], "Saved on this device: ")
}

pub fn export_state(context: &mut Context, arguments: &ExportArguments) -> Result<()> {
    let (target, path) = (context.get_target()?, &arguments.output_directory);
    let progress = context.ui.start_progress("Exporting");
    let options = ExportOptions {
        timeout: arguments.timeout,
        on_event: &|event| show_event(&progress, false, event),
    };
    let report = (target.repository).export_state(&arguments.at, path, &options)?;
    drop(progress);
    let json = json!({
        "directory": path.to_string_lossy(),
        "file_count": report.file_count,
        "byte_count": report.byte_count,
        "conflict_copy_count": report.conflict_count,
        "manifest": report.manifest_name,
    });
    context.ui.print_result(json, |ui| {
        ui.print_line(format_args!(
            "Exported {} ({}) into {}, with their digests in {}",
            format_count(report.file_count, "file"),
            format_size(report.byte_count),
            path.display(),
            report.manifest_name
        ))
    })?;
    if report.conflict_count > 0 {
        context.ui.print_warning(format_args!(
            "that state has {}, with `.conflict-` in the name",
            format_count(report.conflict_count, "concurrent version")
        ));
    }
    Ok(())
}

fn print_tags(ui: &mut Ui, repository: &Repository, tags: &[Tag], prefix: &str) -> Result<()> {
    let mut authors = repository.manage_members().create_author_index()?;
    let mut list = ui.start_list("tags");
    for tag in tags {
        let author = authors.get_member_name(&tag.author)?;
        let build_json = || {
            json!({
                "name": tag.name,
                "operation_id": tag.id.to_string(),
                "author": author,
                "author_key": tag.author.to_string(),
                "time": tag.time_s,
                "digest": data_encoding::HEXLOWER.encode(&tag.digest),
            })
        };
        list.print_item(build_json, |ui| {
            ui.print_line(format_args!(
                "{prefix}{}  {:.12}  {}  {author}",
                tag.name,
                tag.id,
                format_time(tag.time_s)
            ))
        })?;
    }
    Ok(list.finish()?)
}
