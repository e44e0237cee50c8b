//! `ls`, `cat` and `conflicts`.

use anyhow::Result;
use gannet::{
    Error as DeviceError, FileEntry,
    workdir::{FileState, WorkdirError},
};
use serde_json::json;

use crate::{
    arguments::{CatArguments, LsArguments},
    context::Context,
    error::CommandError,
    ui::{format_size, format_time},
};

/// The number of files whose states `ls` looks up at once.
const STATE_BATCH_SIZE: usize = 4096;

pub fn list_files(context: &mut Context, arguments: &LsArguments) -> Result<()> {
    let target = context.get_target()?;
    let prefix = target.resolve_prefix(arguments.path.as_deref())?;
    let tree = target.get_tree(arguments.at.as_deref(), prefix.as_ref())?;
    let workdir = target.open_workdir()?;
    let mut files = tree.iter_files(prefix.as_ref())?.peekable();
    if let (Some(prefix), None) = (&prefix, files.peek())
        && tree.list_marked_directories(Some(prefix))?.is_empty()
    {
        return Err(DeviceError::from(WorkdirError::NoSuchFile {
            path: prefix.to_string(),
        })
        .into());
    }
    let mut list = context.ui.start_list("files");
    while files.peek().is_some() {
        let entries = files
            .by_ref()
            .take(STATE_BATCH_SIZE)
            .collect::<Result<Vec<_>, _>>()?;
        for (entry, state) in entries.iter().zip(
            target
                .repository
                .manage_files()
                .get_file_states(&entries, workdir.as_ref())?,
        ) {
            let is_erased = arguments.at.is_some()
                && (target.repository.manage_files()).is_content_erased(&entry.content)?;
            let (state, remark) = match state {
                FileState::NotSelected | FileState::Waiting if is_erased => {
                    ("erased", "  [erased]")
                }
                FileState::Complete => ("complete", ""),
                FileState::NotSelected => ("not_selected", "  [not selected]"),
                FileState::Waiting => ("waiting", "  [waiting for a holder]"),
            };
            let build_json = || {
                json!({
                    "path": entry.path.as_str(),
                    "size": entry.size,
                    "modified": entry.get_modification_time(),
                    "executable": entry.executable,
                    "operation_id": entry.version.to_string(),
                    "state": state,
                    "is_conflict_copy": entry.is_conflict(),
                })
            };
            list.print_item(build_json, |ui| {
                ui.print_line(format_args!("{}{remark}", format_entry(entry)))
            })?;
        }
    }
    Ok(list.finish()?)
}

pub fn print_file(context: &mut Context, arguments: &CatArguments) -> Result<()> {
    let target = context.get_target()?;
    let path = target.resolve_path(&arguments.path)?;
    let entry = target.get_tree(arguments.at.as_deref(), Some(&path))?.get_file(&path)?.ok_or_else(|| {
        let version = arguments.at.as_ref().map(|operation| format!(" as of {operation}")).unwrap_or_default();
        CommandError::new(
            format!("the repository has no file {:?}{version}", path.as_str()),
            "`gannet ls` lists the committed files, and `gannet log PATH` their earlier versions",
        )
    })?;
    Ok(target
        .repository
        .write_content(&entry, context.ui.get_raw_stdout())?)
}

pub fn format_entry(entry: &FileEntry) -> String {
    format!(
        "{:>9}  {}  {}",
        format_size(entry.size),
        format_time(entry.get_modification_time()),
        entry.path
    )
}
