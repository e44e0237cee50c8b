//! Records the working directory's changes as operations.

mod kept_updates;
mod missing_files;
mod rewrites;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::OnceLock,
    time::Duration,
};

use gannet_content::{Digest, MAX_PARALLEL_FILE_BYTES, get_thread_pool};
use gannet_core::OperationId;
use gannet_local::TreeCursor;
use gannet_model::{
    Content, ContentRef, Edit, FileSet, MAX_INLINE_BYTES, TreePath, keys::SecretBytes,
};
use parking_lot::Mutex;
use rayon::prelude::*;

use self::kept_updates::KeptUpdates;
use super::{
    Locked, Notice, ProgressCallback, ProgressCounter, Workdir, WorkdirError,
    commit_recovery::{WrittenFile, encode_journal},
    durability::SyncFailures,
    examine::{Alternatives, ExaminationResult, Examiner},
    file_sets::{reconcile_results, sort_keeping_sets},
    filesystem::DirectoryCache,
    ignore::is_ignore_file,
    reach_fault_point,
    record::Record,
    renames::RenameSources,
    saves::StaleBase,
    scan::Candidate,
    scope::Scope,
    state::{StateUpdate, Variable},
    versions::{LiveVersions, LostBases},
    walk::{SkipReason, SkippedPath},
};
use crate::Result;

/// The memory for edits and inline content, above which a commit becomes several transactions.
const MAX_BATCH_MEMORY_BYTES: u64 = 32 << 20;
/// The memory that an edit takes beside its inline content.
const EDIT_OVERHEAD_BYTES: u64 = 1024;
/// The file content after which a transaction ends, so that an interrupted commit keeps its progress.
const MAX_BATCH_CONTENT_BYTES: u64 = 4 << 30;
/// A commit of this many files also updates the tree index, which would otherwise delay the next command.
const MIN_INDEXED_COMMIT_FILES: usize = 1000;
/// The most repeated scans of one commit, so that continuous deletions do not stall it.
const MAX_DELETION_RESCANS: usize = 3;

/// What a commit records, and how.
#[derive(Clone, Copy, Default)]
pub struct CommitOptions<'a> {
    /// A description for the log.
    pub message: Option<&'a str>,
    /// The part of the directory to examine, or `None` for all of it.
    pub scope: Option<&'a Scope>,
    /// Confirms the deletion of whatever files are missing.
    pub allow_mass_deletion: bool,
    /// Confirms the deletion of the files of the [`super::HeldDeletion`] with this id, and of no others.
    pub confirmed_deletion: Option<&'a str>,
    /// A directory that is committed as it is now, although a drive was mounted or unmounted there.
    pub accepted_mount: Option<&'a TreePath>,
    /// Whether a sync follows.
    pub is_before_sync: bool,
    /// What becomes of the files in [`Workdir::find_lost_bases`].
    pub lost_base_policy: LostBasePolicy,
    /// Whether a merge follows. An edit of a conflict copy then leaves the plain file's version as it is.
    pub is_before_merge: bool,
    /// If set, a scan that finds further files missing is repeated after this time, so that a recursive
    /// deletion in progress reaches the mass deletion check whole.
    pub deletion_rescan_delay: Option<Duration>,
    /// Whether a modification time that is set seconds after a save belongs to that save, for a
    /// caller that may have committed between the two steps. Otherwise the time alone is no edit.
    pub includes_late_timestamps: bool,
    /// Receives the bytes read.
    pub progress: Option<ProgressCallback<'a>>,
}

/// Which files with a lost version a commit records. An exchange of operations usually brings those
/// versions back, and what other devices have made of them since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LostBasePolicy {
    /// Only the deleted ones, because another commit follows an attempt at an exchange.
    Defer,
    /// The edited ones, or all if the repository has no remote.
    #[default]
    CommitEdited,
    /// All, because an exchange has completed.
    CommitAll,
}

/// What a commit did. Call [`CommitReport::check`] to learn whether the user must act.
#[derive(Clone, Debug, Default)]
pub struct CommitReport {
    /// The operations written, in order. There are none if nothing changed.
    pub operation_ids: Vec<OperationId>,
    /// The number of files added or modified.
    pub written_count: usize,
    /// The number of files recorded as deleted.
    pub deleted_count: usize,
    /// The number of empty directories added or removed.
    pub directory_count: usize,
    /// The files that needed no operation, because the repository already has them.
    pub adopted_paths: Vec<TreePath>,
    /// The number of missing files whose deletion awaits confirmation.
    pub held_deletion_count: usize,
    /// What was left out.
    pub skipped: Vec<SkippedPath>,
    /// The databases whose application was committing a transaction, which a later commit should examine again.
    pub committing_databases: Vec<String>,
}

impl CommitReport {
    /// Fails if a path could not be read or stored, or a mass deletion awaits confirmation.
    pub fn check(&self) -> Result<(), WorkdirError> {
        let mut failed = self
            .skipped
            .iter()
            .filter(|skipped| skipped.reason.is_error());
        match (failed.next(), self.held_deletion_count) {
            (Some(first), _) => Err(WorkdirError::NotCommitted {
                first: first.clone(),
                count: 1 + failed.count(),
            }),
            (None, 0) => Ok(()),
            (None, count) => Err(WorkdirError::MassDeletion { count }),
        }
    }

    /// Returns the paths that were being written, which a later commit should examine again.
    pub fn list_deferred(&self) -> impl Iterator<Item = &str> {
        let deferred = self
            .skipped
            .iter()
            .filter(|skipped| skipped.reason == SkipReason::BeingWritten);
        deferred.map(|skipped| skipped.path.as_str())
    }

    /// Returns the paths that were left out because of a database's log or journal.
    pub fn list_skipped_databases(&self) -> impl Iterator<Item = &str> {
        (self.skipped.iter())
            .filter(|skipped| matches!(skipped.reason, SkipReason::SideFile(_)))
            .map(|skipped| skipped.path.as_str())
    }
}

impl Workdir {
    /// Records the changed files durably. Each version is a state that its file really had: a file
    /// that is being written is left for a later commit.
    pub fn commit(&self, options: &CommitOptions) -> Result<CommitReport> {
        let locked = self.lock()?;
        let removes_links = options.scope.is_none_or(Scope::is_all);
        let mut report =
            locked.commit_with_policy(options, true, BTreeSet::new(), removes_links)?;
        // Without them, a status only lists those files as uncommitted.
        let _ = self.store_secret_paths(options.scope, &report.skipped);
        // After a failure the content is fetched instead.
        let _ = locked.store_adopted_content(&report.adopted_paths);
        if options.is_before_sync && options.scope.is_none_or(Scope::is_all) {
            // The commit stands. Whatever this cannot rebuild, such as on a reader, stays wanted from holders.
            let _ = locked.check_conflict_roots();
            let _ = locked.refill_blocks();
            if let Ok(replaced) = locked.replace_lost_roots() {
                report.operation_ids.extend(replaced.operation_ids);
                report.written_count += replaced.written_count;
            }
        }
        Ok(report)
    }
}

impl Locked<'_> {
    pub(super) fn commit(
        &self,
        options: &CommitOptions,
        includes_deletions: bool,
    ) -> Result<CommitReport> {
        self.commit_forcing(options, includes_deletions, BTreeSet::new())
    }

    /// Like [`Self::commit`], but the files at `forced_paths` get a version even if they are unchanged.
    pub(super) fn commit_forcing(
        &self,
        options: &CommitOptions,
        includes_deletions: bool,
        forced_paths: BTreeSet<TreePath>,
    ) -> Result<CommitReport> {
        let mut options = *options;
        // The caller is about to replace files, so each needs a version.
        if !options.is_before_sync {
            options.lost_base_policy = LostBasePolicy::CommitAll;
        }
        self.commit_with_policy(&options, includes_deletions, forced_paths, false)
    }

    /// Returns whether the unedited files with a lost version get a new one.
    fn should_commit_lost_bases(&self, options: &CommitOptions) -> Result<bool> {
        let (state, repository) = (&self.workdir.state, &self.workdir.repository);
        Ok(match options.lost_base_policy {
            LostBasePolicy::Defer => false,
            LostBasePolicy::CommitAll => true,
            // A bundle may still bring the versions, and is followed by a checkout.
            LostBasePolicy::CommitEdited => {
                (repository.list_known_remotes(&*repository.get_state()?)?).is_empty()
                    && (!options.is_before_sync
                        || state.get_variable(Variable::HasLostBases)?.is_some())
            }
        })
    }

    /// With `removes_links`, it also calls [`Self::remove_unneeded_links`].
    fn commit_with_policy(
        &self,
        options: &CommitOptions,
        includes_deletions: bool,
        mut forced_paths: BTreeSet<TreePath>,
        removes_links: bool,
    ) -> Result<CommitReport> {
        let workdir = self.workdir;
        let LostBases {
            paths: lost_bases,
            purged_paths,
        } = workdir.classify_lost_bases(u64::MAX)?;
        let mut waiting_paths = &lost_bases - &purged_paths;
        if !waiting_paths.is_empty() && self.should_commit_lost_bases(options)? {
            forced_paths.append(&mut waiting_paths);
        }
        let (forced_paths, awaited_bases) = (&forced_paths, &waiting_paths - &forced_paths);
        workdir.migrate_retained_rules()?;
        let pending_ignore_files = workdir.list_pending_ignore_files()?;
        let unprotected_directories = workdir.store_received_rules(&pending_ignore_files)?;
        let run_scan = || {
            workdir.scan_accepting(
                options.scope.unwrap_or(&Scope::all()),
                forced_paths,
                options.accepted_mount,
            )
        };
        let (mut scan, mut missing_count, mut rescan_count) = (run_scan()?, 0, 0);
        while let Some(delay) = options.deletion_rescan_delay
            && scan.missing.len() > missing_count
            && rescan_count < MAX_DELETION_RESCANS
        {
            std::thread::sleep(delay);
            reach_fault_point()?;
            (missing_count, rescan_count) = (scan.missing.len(), rescan_count + 1);
            scan = run_scan()?;
        }
        if removes_links {
            self.remove_unneeded_links(&mut scan)?;
        }
        scan.skip_new_files(unprotected_directories);
        if options.scope.is_none_or(Scope::is_all) {
            workdir.remove_unused_rules(&scan.unused_rule_directories, &pending_ignore_files);
        }
        if !includes_deletions {
            scan.missing.clear();
        }
        if let Some(mount_points) = &scan.mount_points {
            workdir.write_mount_points(mount_points)?;
        }
        // Without them, a later rename of those directories only has less evidence.
        let _ = workdir.store_directory_ids(std::mem::take(&mut scan.directory_ids));
        // These were unedited when the lock was taken.
        let suspended = workdir.read_suspended_paths()?;
        let unedited = (scan.candidates).extract_if(.., |candidate| {
            candidate.record.is_none() && suspended.contains(&candidate.path)
        });
        scan.skipped.extend(unedited.map(|candidate| SkippedPath {
            path: candidate.path.to_string(),
            reason: SkipReason::NotDurable("the fsync failed again".into()),
        }));
        self.add_set_parts(&mut scan)?;
        if options.is_before_sync {
            self.defer_possible_views(&mut scan)?;
        }
        if options.lost_base_policy == LostBasePolicy::Defer && !lost_bases.is_empty() {
            // A version that precedes its base in the history has no common ancestor with a concurrent one.
            let sets: HashSet<_> = lost_bases.iter().filter_map(|p| FileSet::find(p)).collect();
            let is_deferred = |path: &TreePath| {
                lost_bases.contains(path)
                    || FileSet::find(path).is_some_and(|set| sets.contains(&set))
            };
            let deferred = Vec::from_iter(
                (scan.candidates).extract_if(.., |candidate| is_deferred(&candidate.path)),
            );
            // A deletion needs no ancestor, and the checkout would undo a deferred one.
            let sets: HashSet<_> = (deferred.iter())
                .filter_map(|candidate| FileSet::find(&candidate.path))
                .collect();
            (scan.missing)
                .retain(|(path, _)| FileSet::find(path).is_none_or(|set| !sets.contains(&set)));
        }
        if !options.is_before_sync {
            let changed = scan.candidates.iter().map(|candidate| &candidate.path);
            for path in changed.chain(scan.missing.iter().map(|(path, _)| path)) {
                waiting_paths.remove(path);
            }
            waiting_paths.retain(|path| options.scope.is_none_or(|scope| scope.contains(path)));
            (scan.skipped).extend(waiting_paths.iter().map(|path| SkippedPath {
                path: path.to_string(),
                reason: SkipReason::LostVersion,
            }));
        }
        let report = CommitReport {
            skipped: std::mem::take(&mut scan.skipped),
            ..CommitReport::default()
        };
        if scan.is_empty() {
            return Ok(report);
        }
        // Small files go first, so that notes are saved before a video is read.
        sort_keeping_sets(
            &mut scan.candidates,
            |candidate| &candidate.path,
            |candidate| candidate.stat.size > MAX_PARALLEL_FILE_BYTES,
        );
        let sizes = scan.candidates.iter().map(|candidate| candidate.stat.size);
        let unmatched_deletions = count_digests(&scan.missing);
        let mut committer = Committer {
            examiner: Examiner {
                workdir,
                clock_ns: self.read_clock_ns()?,
                progress: ProgressCounter::new(options.progress.unwrap_or(&|_| {}), sizes),
                includes_late_timestamps: options.includes_late_timestamps,
                writer: Mutex::new(None),
                importer: OnceLock::new(),
                missing_files: (scan.missing.iter())
                    .map(|(_, record)| (*record.content.get_digest(), record.stat.mtime_ns))
                    .collect(),
                rename_sources: RenameSources::new(
                    &workdir.root_path,
                    &scan.missing,
                    &scan.candidates,
                ),
                removed_files: Default::default(),
                inline_bytes: Default::default(),
            },
            options,
            lost_bases: &lost_bases,
            awaited_bases,
            forced_paths,
            versions: LiveVersions::new(workdir.get_tree()?)?,
            outdated_position: workdir.find_outdated_position()?,
            unmatched_deletions,
            missing_executables: (scan.missing.iter())
                .filter(|(_, record)| record.executable)
                .map(|(_, record)| *record.content.get_digest())
                .collect(),
            unread_deletions: workdir.find_unread_deletions(&scan),
            batch: Batch::default(),
            report,
        };
        (committer.report.committing_databases).extend(super::database::list_committing_databases(
            workdir,
            &scan.candidates,
        ));
        let mut remaining = scan.candidates.as_slice();
        while !remaining.is_empty() {
            committer.write_batch()?;
            let batch;
            (batch, remaining) = remaining.split_at(measure_batch(remaining));
            committer.add_candidates(batch)?;
        }
        committer.add_deletions(scan.missing)?;
        if includes_deletions && committer.report.held_deletion_count == 0 {
            let (tree, batch) = (&committer.versions.tree, &mut committer.batch);
            let edits = workdir.derive_marker_edits(
                tree,
                scan.directories,
                &batch.edits,
                &mut batch.update,
            )?;
            batch.edits.extend(edits);
        }
        committer.write_batch()?;
        let batch = &mut committer.batch;
        batch.edits = workdir.record_omitted_files(scan.omitted, &mut batch.update)?;
        committer.write_batch()?;
        let Committer {
            report,
            versions,
            examiner,
            ..
        } = committer;
        let start_ns = examiner.clock_ns;
        drop((versions, examiner, scan.candidates));
        if report.deleted_count > 0 {
            // The commit is saved, and without this its deletions count from its start.
            let _ = (self.read_clock_ns())
                .and_then(|end_ns| workdir.extend_deletion_window(start_ns, end_ns));
        }
        if report.written_count + report.deleted_count >= MIN_INDEXED_COMMIT_FILES {
            // The commit is saved, and the next command repeats whatever fails here.
            let _ = workdir.get_tree().and_then(|tree| self.refresh_plan(&tree));
        }
        Ok(report)
    }
}

struct Committer<'a> {
    examiner: Examiner<'a>,
    options: &'a CommitOptions<'a>,
    lost_bases: &'a BTreeSet<TreePath>,
    /// Those whose lost version a later sync may fetch.
    awaited_bases: BTreeSet<TreePath>,
    forced_paths: &'a BTreeSet<TreePath>,
    /// The tree as it was before the commit.
    versions: LiveVersions,
    /// The position in the history up to which the records know this device's commits, unless that is the end.
    outdated_position: Option<u64>,
    /// The number of missing files with each content, less the new files with it: a rename is no loss.
    unmatched_deletions: HashMap<Digest, u64>,
    /// The contents of the missing executable files, which keep their flag in a rename where modes are not stored.
    missing_executables: HashSet<Digest>,
    unread_deletions: KeptUpdates,
    batch: Batch,
    report: CommitReport,
}

/// One transaction's edits, and the state changes that follow it.
#[derive(Default)]
struct Batch {
    edits: Vec<Edit>,
    /// For each edit that writes a file, in order.
    files: Vec<WrittenFile>,
    update: StateUpdate,
    /// Those of its deletions.
    notices: Vec<Notice>,
}

impl Committer<'_> {
    fn add_candidates(&mut self, candidates: &[Candidate]) -> Result<()> {
        let examiner = &self.examiner;
        let jobs = candidates
            .iter()
            .map(|candidate| Ok((candidate, self.list_alternatives(candidate)?)))
            .collect::<Result<Vec<_>>>()?;
        // The comparison with earlier bases decompresses a file, so its size does not bound the memory.
        let is_parallel = |candidate: &Candidate| {
            candidate.stat.size <= MAX_PARALLEL_FILE_BYTES
                && (candidate.record.as_ref()).is_none_or(|old| !old.earlier_bases.has_known_base())
                && examiner
                    .rename_sources
                    .find_updated_source(&candidate.path)
                    .is_none()
        };
        let create_cache = || DirectoryCache::new(&examiner.workdir.root);
        let results =
            (jobs.par_iter()).map_init(create_cache, |directories, (candidate, alternatives)| {
                (is_parallel(candidate)
                    .then(|| examiner.examine(directories, candidate, alternatives)))
                .transpose()
            });
        let results = get_thread_pool().install(|| results.collect::<Result<Vec<_>>>())?;
        let mut results = (jobs.iter().zip(results))
            .map(|((candidate, alternatives), result)| {
                result.map_or_else(
                    || examiner.examine(&mut create_cache(), candidate, alternatives),
                    Ok,
                )
            })
            .collect::<Result<Vec<_>>>()?;
        reconcile_results(examiner, candidates, &mut results)?;
        for (candidate, result) in candidates.iter().zip(results) {
            self.add_result(candidate, result)?;
        }
        Ok(())
    }

    fn list_alternatives(&self, candidate: &Candidate) -> Result<Alternatives> {
        let record = candidate.record.as_ref();
        // A file that was moved over an equal one needs its own version: that of its source is
        // being deleted, and another device may have deleted that of its target.
        let is_move_target = record.is_some_and(|record| {
            // A snapshot's size and mtime are not those of the main file, which a checkpoint also changes.
            let is_replaced = match record.is_database() {
                true => record.stat.inode != candidate.stat.inode,
                false => !record.stat.matches_after_rename(&candidate.stat),
            };
            is_replaced
                && self
                    .unmatched_deletions
                    .contains_key(record.content.get_digest())
        });
        // A live base must be superseded, which takes an operation.
        let adoptable = match record {
            Some(record) if self.versions.is_live(&record.base)? => Vec::new(),
            _ => {
                let workdir = self.examiner.workdir;
                let mut entries =
                    (self.versions).list_unclaimed(&candidate.path, &workdir.state)?;
                if let Some(record) = record {
                    entries.extend(workdir.list_successors(
                        &self.versions.tree,
                        &candidate.path,
                        &record.base,
                    )?);
                } else if let Some(position) = self.outdated_position {
                    entries.extend(workdir.list_unrecorded_versions(
                        &self.versions,
                        &candidate.path,
                        position,
                    )?);
                }
                entries
            }
        };
        Ok(Alternatives {
            adoptable,
            needs_version: is_move_target || self.forced_paths.contains(&candidate.path),
        })
    }

    fn add_result(&mut self, candidate: &Candidate, result: ExaminationResult) -> Result<()> {
        let path = candidate.path.clone();
        let batch = &mut self.batch;
        match result {
            ExaminationResult::Unchanged(record) => batch.update.records.push((path, Some(record))),
            ExaminationResult::Adopted(record) => {
                self.report.adopted_paths.push(path.clone());
                batch.update.pending.push((path.clone(), None));
                batch.update.records.push((path, Some(record)));
            }
            // The save can be told from a correction once the lost version is back.
            ExaminationResult::Changed {
                stale_base: Some(stale_base),
                ..
            } if matches!(stale_base.as_ref(), StaleBase::Earlier { .. })
                && self.awaited_bases.contains(&path) =>
            {
                self.report.skipped.push(SkippedPath {
                    path: path.to_string(),
                    reason: SkipReason::LostVersion,
                })
            }
            ExaminationResult::Changed {
                mut file,
                digest,
                stat,
                database,
                stale_base,
            } => {
                file.executable |=
                    !candidate.has_modes && self.missing_executables.contains(&digest);
                if candidate.record.is_none()
                    && let Some(count) = self.unmatched_deletions.get_mut(&digest)
                {
                    *count = count.saturating_sub(1);
                }
                let (earlier_bases, is_renamed) =
                    (self.examiner.rename_sources).inherit_earlier_bases(candidate, &digest);
                if is_renamed {
                    // The link of the old name goes with its record.
                    (self.examiner.workdir).link_renamed_file(
                        &path,
                        candidate.stat.inode,
                        &earlier_bases,
                    );
                }
                let content = match file.content {
                    Content::Inline(_) => ContentRef::Inline { hash: digest },
                    Content::Blocks(ref content) => ContentRef::Blocks(content.clone()),
                };
                let base = (candidate.record.as_ref()).map(|record| match &stale_base {
                    Some(stale_base) => stale_base.to_base(&record.base),
                    None => record.base.clone(),
                });
                // An ignore file that stayed to keep files private replaces the deletion that this device has received.
                let tree = &self.versions.tree;
                let is_recreated = is_ignore_file(&path)
                    && tree.find_deletion(&path)?.is_some()
                    && tree.get_file(&path)?.is_none();
                let base = base.filter(|base| !base.versions.is_empty() && !is_recreated);
                batch.files.push(WrittenFile {
                    path: path.clone(),
                    content,
                    executable: file.executable,
                    stat,
                    database,
                    earlier_bases,
                    stale_base,
                });
                batch.edits.push(Edit {
                    path,
                    file: Some(file),
                    base,
                });
            }
            ExaminationResult::Skipped(reason) => self.report.skipped.push(SkippedPath {
                path: path.to_string(),
                reason,
            }),
            ExaminationResult::Vanished => {}
        }
        Ok(())
    }

    fn write_batch(&mut self) -> Result<()> {
        if !self.options.is_before_merge {
            self.add_rewrites()?;
        }
        let Batch {
            edits,
            files,
            mut update,
            mut notices,
        } = std::mem::take(&mut self.batch);
        let workdir = self.examiner.workdir;
        if edits.is_empty() && update.records.is_empty() {
            return Ok(workdir.state.apply(&update)?);
        }
        // Whether the journal has all that `update` must not lose.
        let mut is_recoverable = false;
        if edits.is_empty() {
            (self.report.skipped).extend(workdir.sync_recorded_files(&mut update)?);
        } else {
            self.report.written_count += files.len();
            let marker_count = edits
                .iter()
                .filter(|edit| edit.path.is_directory_marker())
                .count();
            self.report.directory_count += marker_count;
            self.report.deleted_count += edits.len() - files.len() - marker_count;
            // The notice of a set names its main part. Without one, each file gets its own.
            let main_sets: HashSet<_> = (files.iter())
                .filter_map(|file| FileSet::find(&file.path).filter(|set| set.is_main(&file.path)))
                .collect();
            for WrittenFile {
                path, stale_base, ..
            } in &files
            {
                if let Some(stale_base) = stale_base
                    && FileSet::find(path)
                        .is_none_or(|set| set.is_main(path) || !main_sets.contains(&set))
                {
                    notices.push(stale_base.clone().into_notice(path));
                }
            }
            let notices = workdir.encode_commit_notices(notices)?.map(SecretBytes);
            let position = workdir.repository.get_state()?.get_position();
            // It leaves out the files of `failures`, and returns those whose records it has suspended.
            let write_journal = |failures: &SyncFailures| -> Result<Vec<TreePath>> {
                // A deleted path has no file that a record could vouch for.
                let written =
                    (files.iter().map(|file| &file.path)).chain(update.list_present_paths());
                let suspended =
                    Vec::from_iter(written.filter(|path| failures.contains_key(*path)).cloned());
                let mut journal_update = StateUpdate::default();
                workdir.suspend_records(&mut journal_update, suspended.iter())?;
                let journal_files = files
                    .iter()
                    .filter(|file| !failures.contains_key(&file.path));
                journal_update.variables.extend([
                    (
                        Variable::CommitJournal,
                        Some(encode_journal(&edits, journal_files, position)),
                    ),
                    (
                        Variable::CommitNotices,
                        notices.as_ref().map(|bytes| bytes.0.clone()),
                    ),
                ]);
                let result = workdir.state.apply(&journal_update);
                for (_, value) in journal_update.variables {
                    drop(value.map(SecretBytes));
                }
                Ok(result.map(|()| suspended)?)
            };
            let mut suspended = write_journal(&SyncFailures::new())?;
            let failures = self.sync_content(&edits, &files, &update)?;
            if !failures.is_empty() {
                suspended = write_journal(&failures)?;
                workdir.state.sync()?;
            }
            is_recoverable =
                failures.is_empty() && edits.len() == files.len() && update.pending.is_empty();
            reach_fault_point()?;
            let commit = self.examiner.use_writer(|writer| {
                let message =
                    crate::FileManager::escape_message(self.options.message.unwrap_or(""));
                Ok(writer.commit(edits, message)?)
            })?;
            (self.report.skipped).extend(workdir.discard_cached_content(failures));
            reach_fault_point()?;
            self.report.operation_ids.extend(commit.operation_ids);
            let mut bases = commit.bases;
            for WrittenFile {
                path,
                content,
                executable,
                stat,
                database,
                earlier_bases,
                ..
            } in files
            {
                let base = bases
                    .remove(&path)
                    .expect("a commit returns the base of each file that it wrote");
                update.records.push((
                    path,
                    Some(Record {
                        base,
                        content,
                        executable,
                        stat,
                        database,
                        earlier_bases,
                    }),
                ));
            }
            workdir.publish_commit_notices(&mut update)?;
            workdir.suspend_records(&mut update, suspended.iter())?;
            update.variables.push((Variable::CommitJournal, None));
        }
        update.cover_records(
            &TreeCursor::from_history(workdir.repository.get_state()?.get_totals().cursor),
            !self.lost_bases.is_empty(),
        );
        workdir.state.apply(&update)?;
        if !is_recoverable {
            workdir.state.sync()?;
        }
        Ok(())
    }

    /// Makes the journal and the blocks of `files` durable, and the working files that `edits` and `update` describe.
    fn sync_content(
        &self,
        edits: &[Edit],
        files: &[WrittenFile],
        update: &StateUpdate,
    ) -> Result<SyncFailures> {
        let workdir = self.examiner.workdir;
        let paths = edits.iter().map(|edit| &edit.path);
        let paths = Vec::from_iter(paths.chain(update.list_present_paths()));
        // A shared flush of the blocks serves this request too.
        let request = workdir.request_flush(&paths, 1);
        if let Some(importer) = self.examiner.importer.get() {
            let roots: HashSet<_> = files
                .iter()
                .filter_map(|file| file.content.get_root())
                .collect();
            importer.flush_selected(|root| roots.contains(root))?;
        }
        let flush = request.wait();
        let failures = workdir.sync_paths_with(&flush, &paths);
        workdir.state.sync_with(&flush)?;
        flush
            .finish()
            .map_err(workdir.describe_io("sync the files of"))?;
        Ok(failures)
    }
}

/// Returns how many of `candidates`, at least one, go into the next transaction.
fn measure_batch(candidates: &[Candidate]) -> usize {
    let (mut memory_bytes, mut content_bytes) = (0, 0);
    let fitting = candidates.iter().take_while(|candidate| {
        let size = candidate.stat.size;
        memory_bytes += EDIT_OVERHEAD_BYTES
            + if size <= MAX_INLINE_BYTES as u64 {
                size
            } else {
                0
            };
        content_bytes = size.saturating_add(content_bytes);
        memory_bytes <= MAX_BATCH_MEMORY_BYTES && content_bytes <= MAX_BATCH_CONTENT_BYTES
    });
    let count = fitting.count().max(1);
    let later_pairs = candidates[count - 1..].windows(2);
    count
        + later_pairs
            .take_while(|pair| FileSet::is_shared(&pair[0].path, &pair[1].path))
            .count()
}

fn count_digests(files: &[(TreePath, Record)]) -> HashMap<Digest, u64> {
    let mut counts = HashMap::new();
    for (_, record) in files {
        *counts.entry(*record.content.get_digest()).or_default() += 1;
    }
    counts
}
