//! The status document of a repository, which the command line, the library and the daemon's page share.
//!
//! A new state takes a variant of [`ProblemKind`] and a call of [`Status::add_problem`], which also
//! sets the [`Verdict`].

mod contacts;
mod evictions;
mod holding;
mod listing;
mod locations;
mod members;
mod pending;
mod problem;
mod queue;
mod receipts;
mod replication_cursor;
mod serialization;

use std::{path::PathBuf, time::SystemTime};

use gannet_core::{MemberState, PURGE, PeerKey, RepositoryId};
use serde::Serialize;

use self::serialization::*;
pub use self::{
    holding::RemoteStatus,
    listing::{DeletedEntry, ListedDirectory, ListedFile, Listing, ListingOptions, to_sort_key},
    locations::{FileLocation, Holder},
    problem::{Problem, ProblemFile, ProblemKind, Verdict},
    queue::{QueuedFile, TransferDirection},
    receipts::TransferredFile,
};
use gannet_model::history::Effectiveness;

use crate::{
    Conflict, LostVersion, NewMember, Repository, RepositoryConfig, Result, Tree, TreePath,
    verify::describe_lost_operations,
    workdir::{
        BlockedFile, FeedMode, Notice, Scope, SkipReason, SkippedPath, UncommittedChange, Workdir,
        WorkdirError,
    },
};
pub use gannet_local::AuthorIndex;

/// The state of a repository on this device. Computing it needs no network. Its serialization is
/// the output of `gannet status --json`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// The repository.
    #[serde(serialize_with = "serialize_text")]
    pub repository_id: RepositoryId,
    /// Its name on this device, which may be empty.
    pub name: String,
    /// Its working directory, or `None` if it is bare.
    #[serde(serialize_with = "serialize_optional_path")]
    pub working_directory: Option<PathBuf>,
    verdict: Verdict,
    problems: Vec<Problem>,
    /// This device's role, or `None` if it has no active grant.
    #[serde(serialize_with = "serialize_optional_text")]
    pub role: Option<gannet_core::Role>,
    /// The operations in the history.
    pub operation_count: u64,
    /// Equal on two devices if and only if they hold the same operations.
    #[serde(serialize_with = "serialize_digest")]
    pub history_digest: [u8; 32],
    /// The operations that no relay has acknowledged as durable.
    pub operations_not_held: u64,
    /// The blocks that no relay has acknowledged as durable. Blocks that are not here are estimated.
    pub blocks_not_held: u64,
    /// Whether a daily budget is set, and no file that waits to be sent can spend its reserve.
    pub has_only_unreserved_uploads: bool,
    /// The current files whose operation or content no relay has acknowledged. Another device's
    /// file counts only if this device holds it.
    pub files_not_held: u64,
    /// The total size of those files.
    pub bytes_not_held: u64,
    /// Those of them that are not sent, because they are on hold.
    pub files_on_hold: u64,
    /// The effective operations that wait for an epoch key.
    pub operations_pending: u64,
    /// The effective operations that need a newer Gannet.
    pub operations_unsupported: u64,
    /// The operations that revocations exclude from the tree.
    pub operations_revoked: u64,
    /// The removed keys whose cutoffs exclude files.
    #[serde(serialize_with = "serialize_texts")]
    pub excluding_keys: Vec<PeerKey>,
    /// The members of which this device's user, as an admin, has not been told.
    pub new_members: Vec<NewMember>,
    /// The releases, by purge or retention, that are not approved for this device. It keeps what it has of their content.
    pub releases_pending: u64,
    /// The number of selected files whose content has not arrived.
    pub files_pending: u64,
    /// The number of files that are not selected.
    pub files_not_selected: u64,
    /// The number of paths that the next checkout will update.
    pub files_outdated: u64,
    /// The files that `files_pending` counts.
    #[serde(serialize_with = "serialize_texts")]
    pub pending_paths: Vec<TreePath>,
    /// The paths that have conflict copies.
    #[serde(serialize_with = "serialize_conflicts")]
    pub conflicts: Vec<Conflict>,
    /// The files that were edited while another device deleted or renamed them.
    #[serde(serialize_with = "serialize_texts")]
    pub deletion_conflicts: Vec<TreePath>,
    /// The versions whose content this device lost to damage.
    pub lost_versions: Vec<LostVersion>,
    /// What the next commit would record.
    pub uncommitted: Vec<UncommittedChange>,
    /// The id that confirms the files of [`ProblemKind::MassDeletion`], if there is that problem.
    pub held_deletion_id: Option<String>,
    /// What the next commit would leave out.
    pub skipped: Vec<SkippedPath>,
    /// The paths that the last checkout could not update.
    pub blocked: Vec<BlockedFile>,
    /// Recent events that the user may want to undo. They do not affect the verdict.
    #[serde(serialize_with = "serialize_notices")]
    pub notices: Vec<Notice>,
    /// The configured remotes, then any other relay that holds operations.
    pub remotes: Vec<RemoteStatus>,
    /// The keys that are banned as sources of blocks.
    #[serde(serialize_with = "serialize_texts")]
    pub banned_peers: Vec<PeerKey>,
    #[serde(skip)]
    max_list_length: Option<usize>,
}

/// What [`Repository::get_status_with`] examines and lists.
#[derive(Clone, Default)]
pub struct StatusOptions {
    /// The working directory to examine instead of the configured one.
    pub working_directory: Option<PathBuf>,
    /// The paths that may have uncommitted changes, for a caller that has just committed the rest.
    pub scope: Scope,
    /// The longest list of files in the result. Counts are always complete.
    pub max_list_length: Option<usize>,
}

impl Repository {
    /// Returns the status, after a scan of the whole working directory.
    pub fn get_status(&self) -> Result<Status> {
        self.get_status_with(&StatusOptions::default())
    }

    /// Returns the status as `options` selects.
    pub fn get_status_with(&self, options: &StatusOptions) -> Result<Status> {
        let mut status = Status::new(self.get_id(), self.get_config()?);
        status.max_list_length = options.max_list_length;
        if options.working_directory.is_some() {
            // After a move, the daemon and `sync --all` still use the configured directory.
            if let Some(root) = status.working_directory.take()
                && matches!(Workdir::read_marker(&root), Ok(None))
            {
                status.add_problem(
                    Problem::new(ProblemKind::WorkingDirectoryMissing).with_detail(root.display()),
                );
            }
            status
                .working_directory
                .clone_from(&options.working_directory);
        }
        // The scan precedes the tree, so a change that is committed meanwhile is in one of the two.
        let workdir = self.examine_workdir(&options.scope, &mut status)?;
        let tree = self.get_tree()?;
        if let Some(workdir) = &workdir {
            status.notices = workdir.list_current_notices(&tree)?;
        }
        self.local.register_history_roots()?;
        self.compute_replication_status(
            &tree,
            workdir.as_ref(),
            FeedMode::Incremental,
            &mut status,
        )?;
        self.examine_history(&tree, &mut status)?;
        self.examine_files(&tree, workdir.as_ref(), &mut status)?;
        drop(tree);
        if status.files_not_held > 0 {
            status.files_on_hold = self.count_files_on_hold()?;
        }
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let bans = self.get_device().get_block_store()?.list_bans(now)?;
        status.banned_peers = bans.into_iter().map(|(key, _)| key).collect();
        status.truncate_lists();
        Ok(status)
    }

    /// Returns a status in which only the remotes, and the work that no relay holds, have been examined.
    pub(crate) fn get_holding_status(&self) -> Result<Status> {
        let mut status = Status::new(self.get_id(), self.get_config()?);
        status.max_list_length = Some(0);
        // A missing working directory has no copy of anything.
        let workdir = Workdir::open_configured(self).ok().flatten();
        self.compute_replication_status(
            &self.get_tree()?,
            workdir.as_ref(),
            FeedMode::Incremental,
            &mut status,
        )?;
        Ok(status)
    }

    /// Fails if the parts of the status that continue from a stored cursor differ from their full computation.
    pub(crate) fn verify_status_cursors(&self) -> Result<()> {
        let workdir = Workdir::open_configured(self).ok().flatten();
        let compute_summary = |mode| -> Result<_> {
            let (tree, mut status) = (self.get_tree()?, Status::default());
            let pending = (self.manage_files()).find_pending_files_with(
                &tree,
                workdir.as_ref(),
                usize::MAX,
                mode,
            )?;
            self.compute_replication_status(&tree, workdir.as_ref(), mode, &mut status)?;
            Ok((
                pending,
                serde_json::to_value(&status.problems).ok(),
                status.blocks_not_held,
            ))
        };
        // If a sync or a commit runs meanwhile, the two full results differ too.
        let expected = compute_summary(FeedMode::Full)?;
        match compute_summary(FeedMode::Incremental)? != expected
            && compute_summary(FeedMode::Full)? == expected
        {
            true => Err(gannet_local::LocalError::CursorMismatch {
                repository: self.get_id(),
            }
            .into()),
            false => Ok(()),
        }
    }

    fn examine_workdir(&self, scope: &Scope, status: &mut Status) -> Result<Option<Workdir>> {
        let Some(root) = &status.working_directory else {
            return Ok(None);
        };
        let workdir = match Workdir::open(self, root) {
            Err(WorkdirError::MissingMarker { .. } | WorkdirError::WrongRepository { .. }) => {
                status.add_problem(
                    Problem::new(ProblemKind::WorkingDirectoryMissing).with_detail(root.display()),
                );
                return Ok(None);
            }
            workdir => workdir?,
        };
        let mut uncommitted = workdir.list_changes(scope)?;
        workdir.separate_secret_files(&mut uncommitted)?;
        let changes = (uncommitted.changes.iter())
            .map(|change| ProblemFile::new(&change.path, change.size).with_detail(change.kind));
        let directories = (uncommitted.directories.iter())
            .map(|(path, kind)| ProblemFile::new(&format!("{path}/"), 0).with_detail(kind));
        status.add_files(ProblemKind::Uncommitted, changes.chain(directories));
        if let Some(held) = workdir.get_held_deletion()? {
            let files = held.paths.iter().map(|path| ProblemFile::new(path, 0));
            status.add_files(ProblemKind::MassDeletion, files);
            status.held_deletion_id = Some(held.id);
        }
        for skipped in &uncommitted.skipped {
            let kind = match skipped.reason {
                SkipReason::Unreadable(_) | SkipReason::NotDurable(_) => ProblemKind::Unreadable,
                SkipReason::Unmounted => ProblemKind::Unmounted,
                _ => ProblemKind::Skipped,
            };
            status.add_files(
                kind,
                [ProblemFile::new(&skipped.path, 0).with_detail(&skipped.reason)],
            );
        }
        (status.uncommitted, status.skipped) = (uncommitted.changes, uncommitted.skipped);
        Ok(Some(workdir))
    }

    fn examine_history(&self, tree: &Tree, status: &mut Status) -> Result<()> {
        let state = self.get_state()?;
        match self.get_member_state()? {
            MemberState::Member { role, .. } => status.role = Some(role),
            MemberState::Revoked => status.add_problem(Problem::new(ProblemKind::Removed)),
            // A courier has no grant and no key by design.
            MemberState::Unknown if self.local.is_carried()? => return Ok(()),
            MemberState::Unknown => status.add_problem(Problem::new(ProblemKind::GrantMissing)),
        }
        let reporter = status
            .remotes
            .iter()
            .find(|remote| remote.has_reported_removal);
        if let Some(remote) = reporter.filter(|_| status.role.is_some()) {
            status
                .add_problem(Problem::new(ProblemKind::RemovalReported).with_detail(&remote.name));
        }
        if status.role == Some(gannet_core::Role::Reader)
            && status.find_problem(ProblemKind::Uncommitted).is_some()
        {
            status.add_problem(Problem::new(ProblemKind::ReadOnly));
        }
        status.operations_pending = tree.count_pending_operations();
        status.add_operations(ProblemKind::WaitingForKey, status.operations_pending);
        if status.operations_pending > 0 && status.role.is_some() {
            let history = self.get_history()?;
            let author = (self.local)
                .use_keyring(|keyring| Ok(keyring.find_invalid_seal_author(history, &state)?))?;
            if let Some(key) = author {
                let name = self.local.create_author_index()?.get_member_name(&key)?;
                let detail = format!("{name} ({key:.12})");
                status.add_problem(Problem::new(ProblemKind::InvalidKey).with_detail(detail));
            }
        }
        status.operations_revoked = Effectiveness::new(&state).count_excluded(&state);
        status.operations_unsupported = self.local.count_unsupported_operations(tree)?;
        status.add_operations(
            ProblemKind::NeedsNewerRelease,
            status.operations_unsupported,
        );
        let releases = self.manage_releases().list_unapproved_releases()?;
        status.releases_pending = releases.len() as u64;
        let purge_count = releases
            .iter()
            .filter(|release| release.kind == PURGE)
            .count();
        if purge_count > 0
            && (self.get_device().get_block_store()?).has_purged_roots(&self.get_id())?
        {
            status.add_operations(ProblemKind::PendingPurge, purge_count as u64);
        }
        let blockers = self.manage_releases().get_purge_remainder()?.blockers;
        if !blockers.is_empty() {
            let mut authors = self.local.create_author_index()?;
            for blocker in blockers {
                let name = authors.get_member_name(&blocker.author)?;
                let file = ProblemFile::new(&blocker.path, blocker.size).with_detail(format_args!(
                    "written by {name} at {:.12}",
                    blocker.operation
                ));
                status.add_files(ProblemKind::IncompletePurge, [file]);
            }
        }
        self.examine_members(tree, status)
    }

    fn examine_files(
        &self,
        tree: &Tree,
        workdir: Option<&Workdir>,
        status: &mut Status,
    ) -> Result<()> {
        let mut damaged_roots =
            (self.get_device().get_block_store()?).list_damaged_roots(&self.get_id())?;
        if !damaged_roots.is_empty() {
            let missing_roots = self.list_missing_roots()?;
            let replaced_roots = self.select_replaced_roots(tree, &damaged_roots)?;
            damaged_roots
                .retain(|root| !missing_roots.contains(root) && !replaced_roots.contains(root));
        }
        let lost_versions = self.list_lost_versions(&damaged_roots)?;
        let lost_files = lost_versions.iter().map(|version| {
            ProblemFile::new(&version.path, 0)
                .with_detail(format_args!("at {:.12}", version.operation))
        });
        status.add_files(ProblemKind::Lost, lost_files);
        status.lost_versions = lost_versions;
        let invalid_entries = self.manage_files().list_invalid_versions()?;
        status.add_files(
            ProblemKind::InvalidVersion,
            (invalid_entries.iter()).map(|entry| ProblemFile::new(&entry.path, entry.size)),
        );
        let lost = self.find_lost_operations()?;
        if lost.operation_count > 0 {
            status.add_problem(Problem {
                operation_count: lost.operation_count,
                ..Problem::new(ProblemKind::Lost).with_detail(describe_lost_operations(&lost))
            });
        }

        let conflicts = self.manage_files().list_conflicts(tree)?;
        let mut authors = self.local.create_author_index()?;
        for conflict in &conflicts {
            let (mut names, mut size) = (Vec::new(), 0);
            for entry in tree
                .get_file(&conflict.path)?
                .iter()
                .chain(&conflict.copies)
            {
                names.push(authors.get_name(entry)?);
                size = entry.size.saturating_add(size);
            }
            let mut detail = format!("written by {}", names.join(" and "));
            if conflict.deletion.is_some() {
                detail += " while another device deleted or renamed it";
                status.deletion_conflicts.push(conflict.path.clone());
            }
            status.add_files(
                ProblemKind::Conflict,
                [ProblemFile::new(&conflict.path, size).with_detail(detail)],
            );
        }
        status.conflicts = conflicts;
        status
            .conflicts
            .retain(|conflict| !conflict.copies.is_empty());

        let pending = self.add_pending_files(tree, workdir, status)?;
        status.has_only_unreserved_uploads =
            status.blocks_not_held > 0 && self.has_only_unreserved_uploads()?;
        if status.blocks_not_held > 0
            && self.is_stopped_by_budget(status.has_only_unreserved_uploads)?
        {
            status.add_problem(Problem::new(ProblemKind::OverBudget));
        }
        status.files_pending = pending.waiting_count;
        status.files_outdated = pending.outdated_count as u64;
        status.files_not_selected = pending.not_selected_count as u64;
        if let file_count @ 1.. = status.files_outdated {
            status.add_problem(Problem {
                file_count,
                ..Problem::new(ProblemKind::Outdated)
            });
        }
        (status.pending_paths, status.blocked) = (pending.waiting, pending.blocked);
        Ok(())
    }
}

impl Status {
    /// Returns the status of a repository whose state cannot be read because of `cause`.
    pub fn from_failure(repository: &Repository, cause: String) -> Self {
        let mut status = Self::new(
            repository.get_id(),
            repository.get_config().unwrap_or_default(),
        );
        status.add_problem(Problem::new(ProblemKind::Failed).with_detail(cause));
        status
    }

    /// Returns the most severe verdict of any problem, or [`Verdict::Safe`] if there is none.
    pub fn get_verdict(&self) -> Verdict {
        self.verdict
    }

    /// Returns the problems, most severe first.
    pub fn get_problems(&self) -> &[Problem] {
        &self.problems
    }

    /// Returns the first problem of `kind`.
    pub fn find_problem(&self, kind: ProblemKind) -> Option<&Problem> {
        self.problems.iter().find(|problem| problem.kind == kind)
    }

    /// Adds `problem`, or its counts and files to a problem with the same kind and detail.
    pub fn add_problem(&mut self, problem: Problem) {
        let max_length = self.max_list_length.unwrap_or(usize::MAX);
        let target = self.insert_problem(problem.kind, problem.detail);
        target.operation_count += problem.operation_count;
        target.file_count += problem.file_count;
        target.byte_count = target.byte_count.saturating_add(problem.byte_count);
        target.files.extend(problem.files);
        target.files.truncate(max_length);
    }

    /// Replaces the problems of the pending `kind` by [`ProblemKind::Unchecked`], so the verdict stays.
    pub fn mark_unchecked(&mut self, kind: ProblemKind) {
        if self.find_problem(kind).is_some() {
            self.problems.retain(|problem| problem.kind != kind);
            self.add_problem(Problem::new(ProblemKind::Unchecked));
        }
    }

    /// Adds `files` to the problem of `kind`. Without files it adds no problem.
    pub fn add_files(&mut self, kind: ProblemKind, files: impl IntoIterator<Item = ProblemFile>) {
        let max_length = self.max_list_length.unwrap_or(usize::MAX);
        for file in files {
            let target = self.insert_problem(kind, None);
            target.file_count += 1;
            target.byte_count = target.byte_count.saturating_add(file.size);
            target
                .files
                .extend((target.files.len() < max_length).then_some(file));
        }
    }

    /// Adds `operation_count` operations to the problem of `kind`. For 0 it adds no problem.
    pub fn add_operations(&mut self, kind: ProblemKind, operation_count: u64) {
        if operation_count > 0 {
            self.insert_problem(kind, None).operation_count += operation_count;
        }
    }

    /// Returns a status in which only `config` has been examined.
    pub fn new(repository_id: RepositoryId, config: RepositoryConfig) -> Self {
        let mut status = Self {
            repository_id,
            name: config.name,
            working_directory: config.working_directory,
            ..Self::default()
        };
        if config.is_paused {
            status.add_problem(Problem::new(ProblemKind::Paused));
        }
        status
    }

    fn insert_problem(&mut self, kind: ProblemKind, detail: Option<String>) -> &mut Problem {
        self.verdict = self.verdict.max(kind.get_verdict());
        let position = self.problems.binary_search_by(|other| {
            (kind.get_verdict(), other.kind, &other.detail).cmp(&(other.verdict, kind, &detail))
        });
        let index = position.unwrap_or_else(|index| {
            self.problems.insert(
                index,
                Problem {
                    detail,
                    ..Problem::new(kind)
                },
            );
            index
        });
        &mut self.problems[index]
    }

    fn truncate_lists(&mut self) {
        let length = self.max_list_length.unwrap_or(usize::MAX);
        self.pending_paths.truncate(length);
        self.conflicts.truncate(length);
        self.deletion_conflicts.truncate(length);
        self.lost_versions.truncate(length);
        self.uncommitted.truncate(length);
        self.skipped.truncate(length);
        self.blocked.truncate(length);
    }
}
