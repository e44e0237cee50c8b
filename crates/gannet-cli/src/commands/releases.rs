//! `purge`, `retention` and `release`.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Result, bail};
use gannet::{
    MAX_INLINE_BYTES, Repository, TreePath,
    release::{
        PendingRelease, PurgeOptions, PurgeRemainder, PurgeReport, RetentionPolicy, VersionTotals,
    },
    workdir::{ChangeKind, CheckoutReport, CommitOptions, Scope, UncommittedChange, Workdir},
};
use serde_json::json;

use super::members::read_recovery_secret;
use crate::{
    arguments::{ApproveArguments, PurgeArguments, ReleaseCommand, RetentionCommand},
    context::Context,
    error::CommandError,
    ui::{Ui, format_count, format_size},
};

/// The most paths that one line names.
const MAX_NAMED_PATHS: usize = 5;
const PENDING_NOTE: &str = "After `gannet sync`, relays erase the content when their grace period ends (7 days by default). A device keeps its copy until `gannet release approve` runs there, or anywhere with `--recovery-home`.";

pub fn purge_path(context: &mut Context, arguments: &PurgeArguments) -> Result<()> {
    let target = context.get_target()?;
    let (repository, path) = (&target.repository, target.resolve_path(&arguments.path)?);
    let approver = open_approver(repository, arguments.recovery_home.as_deref())?;
    let (keeps_current, dry_run) = (arguments.keep_current, arguments.dry_run);
    repository.manage_releases().require_admin()?;
    let (workdir, scope) = (target.open_workdir()?, Scope::from_paths([path.as_str()]));
    let run_purge = |dry_run| {
        let options = PurgeOptions {
            keeps_current,
            dry_run,
        };
        repository.manage_releases().purge_path(&path, options)
    };
    let changes = (workdir.as_ref())
        .map(|workdir| workdir.list_changes(&scope))
        .transpose()?
        .unwrap_or_default()
        .changes;
    if keeps_current {
        require_no_edits(&changes)?;
    } else if let Some(workdir) = workdir.as_ref().filter(|_| !dry_run) {
        // An uncommitted edit would bring the file back. A path without a version is refused before it gets one.
        run_purge(true)?;
        // Missing files stay out of this commit, so that the purge deletes and counts them as a dry run does.
        let edits = changes
            .iter()
            .filter(|change| change.kind != ChangeKind::Deleted);
        let scope = match changes
            .iter()
            .all(|change| change.kind != ChangeKind::Deleted)
        {
            true => scope,
            false => Scope::from_paths(edits.map(|change| change.path.as_str())),
        };
        let options = CommitOptions {
            scope: Some(&scope),
            ..CommitOptions::default()
        };
        workdir.commit(&options)?.check()?;
    }
    let mut report = run_purge(dry_run)?;
    if dry_run && !keeps_current {
        add_uncommitted_changes(&mut report, &changes);
    }
    if let Some(approver) = approver.as_ref().filter(|_| !dry_run) {
        let mut releases = approver.manage_releases().list_pending_releases(true)?;
        releases.retain(|release| report.release_ids.contains(&release.id));
        approver.manage_releases().approve_releases(&releases)?;
    }
    let mut freed_bytes = 0;
    if !dry_run {
        let checkout;
        (freed_bytes, checkout) = erase_released_content(repository, workdir.as_ref())?;
        checkout.check()?;
    }
    let result = json!({
        "dry_run": dry_run,
        "files_deleted": report.deleted_count,
        "versions_released": report.totals.version_count,
        "bytes_released": report.totals.byte_count,
        "freed_bytes": freed_bytes,
        "is_approved": approver.is_some(),
        "inline_versions": report.inline_count,
        "sharing_paths": list_paths(&report.sharing_paths),
        "dependent_paths": list_paths(&report.dependent_paths),
        "former_paths": list_paths(&report.former_paths),
        "unexamined_paths": list_paths(&report.unexamined_paths),
        "affected_tags": report.tag_names,
    });
    context
        .ui
        .print_warnings((report.tag_names.iter()).map(|name| {
            format!("the tag {name:?} needs purged content, and cannot be exported without it")
        }));
    let (files, versions) = (
        format_count(report.deleted_count, "file"),
        format_totals(report.totals),
    );
    context.ui.print_result(result, |ui| {
        ui.print_line(match dry_run {
            true => format!("Would delete {files} and release {versions}."),
            false => format!(
                "Deleted {files}, released {versions}, and erased {} from this device.",
                format_size(freed_bytes)
            ),
        })
    })?;
    if report.totals.version_count > 0 {
        context.ui.print_note(match approver {
            Some(_) => "After `gannet sync`, each relay and device erases the content when it receives the purge.",
            None => PENDING_NOTE,
        });
    }
    if !dry_run {
        print_remainder(
            context.ui,
            &repository.manage_releases().get_purge_remainder()?,
        );
    }
    print_limitations(context.ui, &report);
    Ok(())
}

/// Fails if a tracked file among `changes` is edited or missing. Committing that would have the purge
/// erase its current version, and leaving it would keep content that the user has removed.
fn require_no_edits(changes: &[UncommittedChange]) -> Result<()> {
    let edits = changes
        .iter()
        .filter(|change| change.kind != ChangeKind::Added);
    let paths = BTreeSet::from_iter(edits.map(|change| change.path.clone()));
    if !paths.is_empty() {
        bail!(CommandError::new(
            format!(
                "--keep-current purged nothing, because these files are edited or missing and that is not committed: {}",
                format_paths(&paths)
            ),
            "run `gannet commit` to make that the current state, or `gannet restore` to bring back missing files"
        ));
    }
    Ok(())
}

/// Adds to the `report` of a dry run the versions that the purge first commits from `changes`.
fn add_uncommitted_changes(report: &mut PurgeReport, changes: &[UncommittedChange]) {
    for change in changes {
        report.deleted_count += u64::from(change.kind == ChangeKind::Added);
        if change.size > MAX_INLINE_BYTES as u64 {
            report.totals.version_count += 1;
            report.totals.byte_count += change.size;
        } else {
            report.inline_count += u64::from(change.size > 0);
        }
    }
}

/// Applies the releases as a sync does. Returns the erased bytes, and the report of the checkout
/// that ends the working files' references to purged and replaced roots.
pub fn erase_released_content(
    repository: &Repository,
    workdir: Option<&Workdir>,
) -> Result<(u64, CheckoutReport)> {
    let freed_bytes = repository.manage_releases().apply_releases()?;
    let checkout = workdir.map(|workdir| workdir.checkout(None)).transpose()?;
    // The checkout has kept the cached content of each merged file that it removed.
    if let Err(error) = repository.manage_files().update_views() {
        tracing::warn!(%error, "cannot remove the cached content of merged files");
    }
    Ok((
        freed_bytes + repository.manage_releases().apply_releases()?,
        checkout.unwrap_or_default(),
    ))
}

pub fn run_retention_command(context: &mut Context, command: RetentionCommand) -> Result<()> {
    let repository = context.get_target()?.repository;
    let (mut released, mut is_dry_run) = (VersionTotals::default(), false);
    let policy = match command {
        RetentionCommand::Show => repository.manage_releases().get_retention()?,
        RetentionCommand::Off => repository
            .manage_releases()
            .set_retention(None)
            .map(|()| None)?,
        RetentionCommand::Set {
            days,
            versions,
            dry_run,
        } => {
            let policy = RetentionPolicy {
                day_count: days.unwrap_or(0),
                version_count: versions.unwrap_or(0),
            };
            if !dry_run {
                repository.manage_releases().set_retention(Some(policy))?;
            }
            (released, is_dry_run) = (
                repository
                    .manage_releases()
                    .apply_retention(policy, dry_run)?,
                dry_run,
            );
            Some(policy)
        }
    };
    let result = json!({
        "dry_run": is_dry_run,
        "days": policy.map(|policy| policy.day_count),
        "versions": policy.map(|policy| policy.version_count),
        "versions_released": released.version_count,
        "bytes_released": released.byte_count,
    });
    context.ui.print_result(result, |ui| {
        if matches!(command, RetentionCommand::Set { .. }) {
            let verb = if is_dry_run {
                "Would release"
            } else {
                "Released"
            };
            ui.print_line(format!("{verb} {}.", format_totals(released)))?;
        }
        ui.print_line(match policy {
            Some(policy) => format!(
                "The policy keeps {} of each path, and all that were superseded within {}.",
                format_count(policy.version_count, "earlier version"),
                format_count(policy.day_count, "day")
            ),
            None => "This device has no retention policy, so it releases no version.".to_owned(),
        })
    })?;
    if released.version_count > 0 {
        context.ui.print_note(PENDING_NOTE);
    }
    Ok(())
}

pub fn run_release_command(context: &mut Context, command: ReleaseCommand) -> Result<()> {
    let target = context.get_target()?;
    let repository = &target.repository;
    let (releases, freed_bytes) = match command {
        ReleaseCommand::List => (
            repository.manage_releases().list_pending_releases(false)?,
            None,
        ),
        ReleaseCommand::Approve(arguments) => {
            approve_releases(repository, target.open_workdir()?.as_ref(), &arguments)?
        }
    };
    let names = repository.manage_members().load_member_names()?;
    let items = Vec::from_iter(releases.iter().map(|release| {
        json!({
            "id": release.id.to_string(),
            "author": release.author.to_string(),
            "author_name": names.get_name(&release.author),
            "versions": release.totals.version_count,
            "bytes": release.totals.byte_count,
            "paths": list_paths(&release.paths),
            "is_approvable": release.is_approvable,
        })
    }));
    let remainder = repository.manage_releases().get_purge_remainder()?;
    let blockers = Vec::from_iter(remainder.blockers.iter().map(|blocker| {
        json!({
            "path": blocker.path.as_str(),
            "operation": blocker.operation.to_string(),
            "author": blocker.author.to_string(),
            "author_name": names.get_name(&blocker.author),
        })
    }));
    let local_approvals = repository.manage_releases().list_local_approvals()?;
    let result = json!({
        "releases": items,
        "local_approvals": Vec::from_iter(local_approvals.iter().map(ToString::to_string)),
        "sharing_paths": list_paths(&remainder.sharing_paths),
        "freed_bytes": freed_bytes,
        "purge_blockers": blockers,
        "edited_paths": list_paths(&remainder.edited_paths),
    });
    context.ui.print_result(result, |ui| {
        for release in &releases {
            ui.print_line(format_args!(
                "{:.12}  {:?} ({:.12}) released {} of {}{}",
                release.id,
                names.get_name(&release.author),
                release.author,
                format_totals(release.totals),
                format_paths(&release.paths),
                if release.is_approvable {
                    ""
                } else {
                    "; it cannot be approved"
                }
            ))?;
        }
        match freed_bytes {
            _ if releases.is_empty() && !local_approvals.is_empty() => {
                ui.print_line("No release waits for an approval on this device.")
            }
            _ if releases.is_empty() => ui.print_line("No release waits for an approval."),
            Some(byte_count) => ui.print_line(format_args!(
                "Approved, and erased {} from this device.",
                format_size(byte_count)
            )),
            None => Ok(()),
        }
    })?;
    for id in &local_approvals {
        context.ui.print_warning(format_args!(
            "release {id:.12} is approved on this device only: neither the recovery key nor an independent admin has signed it. Other devices keep its content until `gannet release approve` runs there, or anywhere with `--recovery-home`."
        ));
    }
    print_remainder(context.ui, &remainder);
    if !remainder.sharing_paths.is_empty() {
        context.ui.print_warning(format_args!(
            "versions of these paths keep purged content until you purge them too: {}",
            format_paths(&remainder.sharing_paths)
        ));
    }
    Ok(())
}

/// Returns the selected releases, and the erased bytes unless it is a dry run.
fn approve_releases(
    repository: &Repository,
    workdir: Option<&Workdir>,
    arguments: &ApproveArguments,
) -> Result<(Vec<PendingRelease>, Option<u64>)> {
    let approver = open_approver(repository, arguments.recovery_home.as_deref())?;
    let mut releases = repository
        .manage_releases()
        .list_pending_releases(approver.is_some())?;
    let mut ids = Vec::new();
    for prefix in &arguments.ids {
        let id = repository.find_operation(prefix)?.id;
        if releases.iter().all(|release| release.id != id) {
            let message = format!("operation {id:.12} is not a release that waits for an approval");
            bail!(CommandError::new(
                message,
                "give an id from `gannet release list`"
            ));
        }
        ids.push(id);
    }
    releases.retain(|release| arguments.all || ids.contains(&release.id));
    if arguments.dry_run {
        return Ok((releases, None));
    }
    approver
        .as_ref()
        .unwrap_or(repository)
        .manage_releases()
        .approve_releases(&releases)?;
    Ok((
        releases,
        Some(erase_released_content(repository, workdir)?.0),
    ))
}

/// Returns a handle that signs with the key in `recovery_home`, which must be an admin's.
fn open_approver(
    repository: &Repository,
    recovery_home: Option<&Path>,
) -> Result<Option<Repository>> {
    let Some(home) = recovery_home else {
        return Ok(None);
    };
    let secret = read_recovery_secret(home)?;
    let is_recovery_key = |member: &gannet::Member| {
        member.is_recovery_key && !member.is_revoked && member.key.signing == secret.get_peer_key()
    };
    if !repository.list_members()?.iter().any(is_recovery_key) {
        let message = format!(
            "{} does not hold this repository's recovery key",
            home.display()
        );
        bail!(CommandError::new(
            message,
            "`gannet member list` shows whether it has one"
        ));
    }
    Ok(Some(repository.with_recovery_key(secret)))
}

fn print_remainder(ui: &mut Ui, remainder: &PurgeRemainder) {
    for blocker in &remainder.blockers {
        ui.print_warning(format_args!(
            "a purge is incomplete while {:?} at {:.12} may keep its content",
            blocker.path, blocker.operation
        ));
    }
    if !remainder.blockers.is_empty() {
        ui.print_note("That ends when a writer that has the version syncs, with Gannet 0.3.0 or later, or when you purge its path again.");
    }
    if !remainder.edited_paths.is_empty() {
        ui.print_warning(format_args!(
            "devices that did not know of a purge edited these paths, and what they kept of its content stays until you purge again: {}",
            format_paths(&remainder.edited_paths)
        ));
    }
}

fn print_limitations(ui: &mut Ui, report: &PurgeReport) {
    if report.inline_count > 0 {
        let versions = format_count(report.inline_count, "version");
        ui.print_warning(format_args!("{versions} of up to 4 KiB cannot be erased, and every member, even a later one, can read that content: it is inside signed operations. Only a new repository is free of it."));
    }
    for (paths, message) in [
        (
            &report.former_paths,
            "the purged content came from or was at these paths, whose earlier versions stay readable until you purge them too",
        ),
        (
            &report.sharing_paths,
            "purged content stays while these current files have it",
        ),
        (
            &report.dependent_paths,
            "these paths also lose the earlier versions that contain purged content",
        ),
        (
            &report.unexamined_paths,
            "these paths may contain purged content that is not on this device; run `gannet sync` and purge again",
        ),
    ] {
        if !paths.is_empty() {
            ui.print_warning(format_args!("{message}: {}", format_paths(paths)));
        }
    }
    ui.print_note("A purge cannot erase paths, sizes, authors and commit messages, or copies in bundles, in backups and on devices that are removed or never sync again.");
    ui.print_note("Edits, renames and copies by devices that did not know of it stay, and such an edit keeps its purged base until a writer that can read it syncs. `gannet release list` names them as they arrive.");
}

fn list_paths(paths: &BTreeSet<TreePath>) -> Vec<&str> {
    paths.iter().map(TreePath::as_str).collect()
}

fn format_paths(paths: &BTreeSet<TreePath>) -> String {
    let mut names = Vec::from_iter(
        paths
            .iter()
            .take(MAX_NAMED_PATHS)
            .map(|path| format!("{path:?}")),
    );
    names.extend(
        (paths.len() > MAX_NAMED_PATHS)
            .then(|| format!("and {} more", paths.len() - MAX_NAMED_PATHS)),
    );
    names.join(", ")
}

fn format_totals(totals: VersionTotals) -> String {
    format!(
        "{} ({})",
        format_count(totals.version_count, "version"),
        format_size(totals.byte_count)
    )
}
