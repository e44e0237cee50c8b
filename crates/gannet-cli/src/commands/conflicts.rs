//! `conflicts` and `resolve`.

use std::{fs, io, process::Command, time::UNIX_EPOCH};

use anyhow::Result;
use gannet::FileSet;
use gannet::workdir::{MergeChoices, ToolFiles};
use serde_json::json;

use super::{changes::print_restore_report, fetch::run_with_content, files::format_entry};
use crate::{arguments::ResolveArguments, context::Context, ui::HEADING};

pub fn list_conflicts(context: &mut Context) -> Result<()> {
    let repository = context.get_target()?.repository;
    repository.manage_files().update_views()?;
    let tree = repository.get_tree()?;
    let mut authors = repository.manage_members().create_author_index()?;
    let conflicts = repository.manage_files().list_conflicts(&tree)?;
    let mut list = context.ui.start_list("conflicts");
    for conflict in &conflicts {
        let named_entry = tree.get_file(&conflict.path)?;
        let details = repository
            .manage_files()
            .describe_conflict(&tree, &conflict.path)?;
        let base = details.bases.first().map(ToString::to_string);
        let versions = (named_entry.iter().chain(&conflict.copies))
            .map(|entry| Ok((entry, authors.get_editor_name(entry)?)))
            .collect::<Result<Vec<_>>>()?;
        let copies: Vec<_> = conflict
            .copies
            .iter()
            .map(|copy| copy.path.as_str())
            .collect();
        list.print_item(
            || json!({
                "path": conflict.path.as_str(),
                "copies": copies,
                "was_deleted": conflict.deletion.is_some(),
                "base": base,
                "reason": details.reason,
                "rows": details.rows,
            }),
            |ui| {
                ui.print_styled(HEADING, &conflict.path)?;
                if conflict.deletion.is_some() {
                    ui.print_line("  Another device deleted or renamed it during this edit. Resolve it to keep it, or delete it.")?;
                } else if details.rows.is_empty() {
                    ui.print_line(format_args!("  Not merged: {}", details.reason))?;
                }
                (details.rows.iter()).try_for_each(|row| ui.print_line(format_args!("  {row}")))?;
                versions.iter().try_for_each(|(entry, author)| {
                    ui.print_line(format_args!("  {}  by {author}", format_entry(entry)))
                })
            },
        )?;
    }
    list.finish()?;
    context.ui.print_note(match conflicts.is_empty() {
        true => "No conflicts.",
        false => "Keep one version with `gannet resolve PATH [--keep COPY]`, or every edit with `--merge [--choose ID=NUMBER]`.",
    });
    Ok(())
}

pub fn resolve_conflict(context: &mut Context, arguments: &ResolveArguments) -> Result<()> {
    let target = context.get_target()?;
    let path = target.resolve_path(&arguments.path)?;
    let kept_copy = (arguments.keep.as_deref())
        .map(|copy| target.resolve_path(copy))
        .transpose()?;
    let (repository, workdir) = (&target.repository, target.open_workdir()?);
    let choices = MergeChoices {
        indexes: arguments.choose.iter().cloned().collect(),
        preferred_author: arguments.prefer.clone(),
    };
    let workdir = workdir.as_ref();
    // A version that is fetched and discarded in one run was never seen.
    // If there is a working file, the pending version with its name may be one that is discarded.
    let has_file = workdir.is_some_and(|workdir| workdir.get_root().join(path.as_str()).exists());
    let kept_path = kept_copy.as_ref().or((!has_file).then_some(&path));
    let is_kept = |pending: &str| {
        arguments.merge
            || arguments.tool.is_some()
            || kept_path
                .is_some_and(|kept| kept.as_str() == pending || FileSet::is_shared(kept, pending))
    };
    let report = run_with_content(context, repository, is_kept, || {
        Ok(match &arguments.tool {
            Some(command) => {
                repository
                    .manage_files()
                    .merge_conflict_with_tool(workdir, &path, &|files| run_tool(command, files))?
            }
            None if arguments.merge => repository
                .manage_files()
                .merge_conflict_with_choices(workdir, &path, &choices)?,
            None => {
                repository
                    .manage_files()
                    .resolve_conflict(workdir, &path, kept_copy.as_ref())?
            }
        })
    })?;
    print_restore_report(
        context.ui,
        &report,
        &format!("Resolved {path}; the other versions stay in the history"),
    )
}

/// Runs `command` without a shell. If it names none of the files, they are appended to it.
fn run_tool(command: &str, files: &ToolFiles) -> io::Result<()> {
    let variables = [
        ("BASE", &files.base),
        ("LOCAL", &files.local),
        ("REMOTE", &files.remote),
        ("MERGED", &files.merged),
    ];
    let create_error = |cause: String| {
        io::Error::other(format!("the tool {command:?} {cause}; the conflict stays"))
    };
    let words = shlex::split(command).unwrap_or_default();
    let Some((program, words)) = words.split_first() else {
        return Err(create_error("is empty or has an unclosed quote".to_owned()));
    };
    let mut arguments = words.to_vec();
    for (name, path) in variables {
        for argument in &mut arguments {
            *argument = argument.replace(&format!("${name}"), &path.to_string_lossy());
        }
    }
    let mut process = Command::new(program);
    process
        .args(&arguments)
        .envs(variables)
        .stdout(io::stderr());
    if arguments == words {
        process.args(variables.map(|(_, path)| path));
    }
    // A program that is closed without saving often exits with status 0.
    fs::File::options()
        .write(true)
        .open(&files.merged)?
        .set_modified(UNIX_EPOCH)?;
    let initial_time = fs::metadata(&files.merged)?.modified()?;
    match process.status() {
        Err(error) => Err(create_error(format!("did not start: {error}"))),
        Ok(status) if !status.success() => Err(create_error(format!("ended with {status}"))),
        Ok(_) if fs::metadata(&files.merged)?.modified()? == initial_time => {
            Err(create_error("did not write $MERGED".to_owned()))
        }
        Ok(_) => Ok(()),
    }
}
