//! `bundle create` and `bundle apply`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use gannet::MemberState;
use gannet::{
    BundleOptions, BundleReport, LocalError, Repository, RepositoryConfig,
    network::{SyncProblem, SyncReport},
    read_bundle_repository,
    workdir::{CommitOptions, EvictOptions, LostBasePolicy, SkipReason, Workdir, WorkdirError},
};
use serde_json::json;

use super::{
    changes::{check_out_with_progress, commit_with_progress},
    sync,
};
use crate::{
    context::Context,
    error::CommandError,
    ui::{Ui, format_count, format_size},
};

pub fn create_bundle(
    context: &mut Context,
    path: &Path,
    base_paths: Vec<PathBuf>,
    max_part_bytes: Option<u64>,
) -> Result<()> {
    let options = BundleOptions {
        base_paths,
        max_part_bytes: max_part_bytes.unwrap_or(BundleOptions::default().max_part_bytes),
    };
    let target = context.get_target()?;
    maintain_membership(context.ui, &target.repository);
    let has_storage_failed = commit_if_possible(
        context.ui,
        target.open_workdir()?.as_ref(),
        LostBasePolicy::CommitEdited,
    );
    let progress = context.ui.start_progress("Writing the bundle");
    let report = target
        .repository
        .create_bundle_with(path, &options, &|state| {
            progress.update("Writing the bundle", state.byte_count, state.total_bytes)
        })?;
    drop(progress);
    if report.files_without_content > 0 {
        context.ui.print_warning(format_args!(
            "the bundle lacks the content of {}, which is pending or not selected here; fetch it with `gannet sync`, after `gannet pin` if needed",
            format_count(report.files_without_content, "file")
        ));
    }
    let json = json!({
        "operation_count": report.operation_count,
        "block_count": report.block_count,
        "byte_count": report.byte_count,
        "part_count": report.part_count,
        "files_without_content": report.files_without_content,
    });
    context.ui.print_result(json, |ui| {
        ui.print_line(format_args!(
            "Wrote {} to {} ({} in {})",
            describe_contents(&report),
            path.display(),
            format_size(report.byte_count),
            format_count(u64::from(report.part_count), "part")
        ))
    })?;
    if has_storage_failed {
        bail!(CommandError::new(
            "the bundle may lack changes that an I/O error or a full disk kept from being committed",
            "remove the cause, then run `gannet bundle create` again"
        ));
    }
    Ok(())
}

pub fn apply_bundle(context: &mut Context, path: &Path) -> Result<()> {
    let mut target = context.find_target()?;
    // An interrupted join, or one by 0.3.0, may have registered the id of a damaged header.
    if let Some(repository) = target.as_ref().map(|target| &target.repository)
        && repository.get_id() != read_bundle_repository(path)?
        && repository.get_config()?.working_directory == Some(context.resolve_directory(None)?)
        && leave_empty_repository(repository)?
    {
        target = None;
    }
    let known = match target {
        Some(target) => Some((target.open_workdir()?, target.repository)),
        None => match context
            .device
            .get_repository(&read_bundle_repository(path)?)?
        {
            Some(repository) => Some((Workdir::open_configured(&repository)?, repository)),
            None => None,
        },
    };
    let (bundle, workdir, repository) = match known {
        Some((workdir, repository)) => (
            read_bundle(context.ui, &repository, path)?,
            workdir,
            repository,
        ),
        None => join_from_bundle(context, path)?,
    };
    if repository.get_config()?.name.is_empty() {
        repository.adopt_shared_name()?;
    }
    if !matches!(repository.get_member_state()?, MemberState::Member { .. }) {
        context.ui.print_warning(
            "this device is not a member, so it cannot read new files; an admin must run `gannet member add` with the key from `gannet id`, and create the bundle again",
        );
    }
    maintain_membership(context.ui, &repository);
    // A whole bundle is an exchange with a device, and may be the only kind that this site has.
    let lost_base_policy = match bundle.missing_part_number {
        None => LostBasePolicy::CommitAll,
        Some(_) => LostBasePolicy::CommitEdited,
    };
    commit_if_possible(context.ui, workdir.as_ref(), lost_base_policy);
    let files_pending = match &workdir {
        Some(workdir) => check_out_with_progress(context.ui, workdir)?.waiting_count,
        None => {
            repository
                .find_pending_files(&repository.get_tree()?, None)?
                .waiting_count
        }
    };
    super::releases::erase_released_content(&repository, workdir.as_ref())?;
    let mut report = SyncReport {
        operations_received: bundle.operation_count,
        bytes_received: bundle.byte_count,
        files_pending,
        problems: Vec::from_iter((files_pending > 0).then_some(SyncProblem::FilesPending {
            count: files_pending,
        })),
        ..SyncReport::default()
    };
    report.add_notices(&repository);
    context.ui.print_result(sync::build_json(&report), |ui| {
        ui.print_line(format_args!("Received {}", describe_contents(&bundle)))
    })?;
    if let Some(number) = bundle.missing_part_number {
        let message = format!(
            "part {number} of the bundle is not beside {}",
            path.display()
        );
        let hint = format!(
            "the earlier parts were applied; run `gannet bundle apply` on the file whose name ends in .{number}"
        );
        bail!(CommandError::new(message, hint).with_retryable(true));
    }
    sync::check_report(context.ui, &report)
}

fn read_bundle(ui: &mut Ui, repository: &Repository, path: &Path) -> Result<BundleReport> {
    let progress = ui.start_progress("Reading the bundle");
    Ok(repository.apply_bundle(path, &|state| {
        progress.update("Reading the bundle", state.byte_count, state.total_bytes)
    })?)
}

/// Joins the bundle's repository in the start directory, which must be empty or a copy of its files.
fn join_from_bundle(
    context: &mut Context,
    path: &Path,
) -> Result<(BundleReport, Option<Workdir>, Repository)> {
    let (id, directory) = (
        read_bundle_repository(path)?,
        context.resolve_directory(None)?,
    );
    let is_empty = fs::read_dir(&directory)?.next().is_none();
    let config = RepositoryConfig {
        working_directory: is_empty.then(|| directory.clone()),
        ..RepositoryConfig::default()
    };
    let repository = context.device.join_repository(id, config)?;
    if is_empty {
        let workdir = Workdir::create(&repository, &directory)?;
        return match read_bundle(context.ui, &repository, path) {
            Ok(bundle) => Ok((bundle, Some(workdir), repository)),
            Err(error) => {
                drop(workdir);
                leave_empty_repository(&repository)?;
                Err(error)
            }
        };
    }
    let result = read_bundle(context.ui, &repository, path).and_then(|bundle| {
        // Against a part of the history, a current file would look like an edit.
        if bundle.missing_part_number.is_none()
            && let Some(workdir) = repository.manage_files().adopt_directory(&directory)?
        {
            return Ok((bundle, Some(workdir), repository));
        }
        bail!(CommandError::new(
            format!("repository {id} is new to this device, and {} is not empty", directory.display()),
            "apply the bundle in an empty directory, or all its parts in a copy of the repository's files"
        ))
    });
    if result.is_err() {
        context.device.forget_repository(&id)?;
    }
    result
}

/// Leaves `repository` if it has no operation and no remote, and returns whether it did.
/// No checksum covers the id in a bundle's header, so only an operation confirms it.
fn leave_empty_repository(repository: &Repository) -> Result<bool> {
    let is_empty = repository.get_config()?.remotes.is_empty()
        && repository.as_local().get_state()?.get_position() == 0;
    if is_empty {
        repository.leave(&EvictOptions::default(), true)?;
    }
    Ok(is_empty)
}

/// Writes the revocations and content keys that a sync would. A failure is no reason to carry nothing.
fn maintain_membership(ui: &mut Ui, repository: &Repository) {
    match repository.maintain_membership() {
        Ok(descriptions) => (descriptions.iter()).for_each(|text| ui.print_warning(text)),
        Err(error) => ui.print_warning(format_args!("cannot update the members' keys: {error}")),
    }
}

/// A failed commit, such as a reader's, is no reason to carry nothing. Returns whether storage has failed.
fn commit_if_possible(
    ui: &mut Ui,
    workdir: Option<&Workdir>,
    lost_base_policy: LostBasePolicy,
) -> bool {
    let options = CommitOptions {
        lost_base_policy,
        ..CommitOptions::default()
    };
    let mut is_out_of_space = false;
    let commit = |workdir| {
        let report = commit_with_progress(ui, workdir, options)?;
        is_out_of_space = (report.skipped.iter())
            .any(|skipped| matches!(skipped.reason, SkipReason::OutOfSpace { .. }));
        Ok(report.check()?)
    };
    let Some(Err::<(), anyhow::Error>(error)) = workdir.map(commit) else {
        return false;
    };
    ui.print_warning(format_args!("some changes were not committed: {error:#}"));
    is_out_of_space
        || matches!(
            error.downcast_ref(),
            Some(WorkdirError::Local(
                LocalError::Store(_) | LocalError::Io { .. }
            ))
        )
}

fn describe_contents(report: &BundleReport) -> String {
    format!(
        "{} and {}",
        format_count(report.operation_count, "operation"),
        format_count(report.block_count, "content block")
    )
}
