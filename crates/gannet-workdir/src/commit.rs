//! Records the working directory's changes as operations.

mod kept_updates;
mod missing_files;
mod preparation;
mod rewrites;
mod transaction;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::OnceLock,
    time::Duration,
};

use gannet_content::{Digest, MAX_PARALLEL_FILE_BYTES, get_thread_pool};
use gannet_core::OperationId;
use gannet_model::{Content, ContentRef, Edit, FileSet, MAX_INLINE_BYTES, TreePath};
use parking_lot::Mutex;
use rayon::prelude::*;

use self::{kept_updates::KeptUpdates, preparation::LostBasePlan};
use crate::{
    Locked, Notice, ProgressCallback, ProgressCounter, Result, Scope, SkipReason, SkippedPath,
    Workdir, WorkdirError,
    commit_recovery::WrittenFile,
    database::list_committing_databases,
    examine::{Alternatives, ExaminationResult, Examiner},
    file_sets::{reconcile_results, sort_keeping_sets},
    filesystem::DirectoryCache,
    ignore::is_ignore_file,
    record::Record,
    renames::RenameSources,
    saves::StaleBase,
    scanner::{Candidate, Scan},
    state::StateUpdate,
    versions::LiveVersions,
};

/// The memory for edits and inline content, above which a commit becomes several transactions.
const MAX_BATCH_MEMORY_BYTES: u64 = 32 << 20;
/// The memory that an edit takes beside its inline content.
const EDIT_OVERHEAD_BYTES: u64 = 1024;
/// The file content after which a transaction ends, so that an interrupted commit keeps its progress.
const MAX_BATCH_CONTENT_BYTES: u64 = 4 << 30;
/// A commit of this many files also updates the tree index, which would otherwise delay the next command.
const MIN_INDEXED_COMMIT_FILES: usize = 1000;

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
        let extent = match options.scope.is_none_or(Scope::is_all) {
            true => CommitExtent::WholeDirectory,
            false => CommitExtent::EditsAndDeletions,
        };
        let mut report = locked.commit_with_policy(options, extent, BTreeSet::new())?;
        // Without the stored paths, a status only lists the files with a secret as uncommitted.
        let _ = self.store_secret_paths(options.scope, &report.skipped);
        // After a failure the content is fetched instead.
        let _ = locked.store_adopted_content(&report.adopted_paths);
        if options.is_before_sync && options.scope.is_none_or(Scope::is_all) {
            // The commit stands. Whatever this cannot rebuild, such as on a reader, stays wanted from holders.
            let _ = locked.check_conflict_roots();
            let _ = locked.rebuild_wanted_blocks();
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
        let extent = match includes_deletions {
            true => CommitExtent::EditsAndDeletions,
            false => CommitExtent::Edits,
        };
        self.commit_with_policy(&options, extent, forced_paths)
    }

    fn commit_with_policy(
        &self,
        options: &CommitOptions,
        extent: CommitExtent,
        forced_paths: BTreeSet<TreePath>,
    ) -> Result<CommitReport> {
        let workdir = self.workdir;
        let lost_bases = self.plan_lost_bases(options, forced_paths)?;
        let mut scan = self.scan_for_commit(options, extent, &lost_bases.forced_paths)?;
        self.defer_files(options, &lost_bases, &mut scan)?;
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
        let committer = Committer::new(self, options, &lost_bases, &scan, report)?;
        let start_ns = committer.examiner.clock_ns;
        let report = committer.commit_scan(scan, extent)?;
        if report.deleted_count > 0 {
            // On a busy disk a commit can outlast the window in which deletions count together.
            // It is saved, and without this its deletions count from its start.
            let _ = (self.read_clock_ns())
                .map(|end_ns| workdir.state.update_deletion_times(start_ns, end_ns));
        }
        if report.written_count + report.deleted_count >= MIN_INDEXED_COMMIT_FILES {
            // The commit is saved, and the next command repeats whatever fails here.
            let _ = workdir.get_tree().and_then(|tree| self.refresh_plan(&tree));
        }
        Ok(report)
    }
}

/// What a commit does beside recording the changed files.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CommitExtent {
    /// Nothing. Missing files and directories stay uncommitted.
    Edits,
    EditsAndDeletions,
    /// It records deletions, and calls [`Locked::remove_unneeded_links`].
    WholeDirectory,
}

struct Committer<'a> {
    examiner: Examiner<'a>,
    options: &'a CommitOptions<'a>,
    lost_bases: &'a LostBasePlan,
    /// The tree as it was before the commit.
    versions: LiveVersions,
    /// The position in the history up to which the records know this device's commits, unless that is the end.
    outdated_position: Option<u64>,
    /// The number of missing files with each content, less the new files with it: a rename is no loss.
    unmatched_deletions: HashMap<Digest, u64>,
    /// The contents of the missing executable files, which keep their flag in a rename where modes are not stored.
    missing_executables: HashSet<Digest>,
    unread_deletions: KeptUpdates,
    /// The paths with a new version that may be parts of a [`FileSet`].
    written_parts: HashSet<TreePath>,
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
    /// The files that have other content under their recorded mtime, and so may still be marked as unread.
    equal_mtime_paths: Vec<TreePath>,
}

impl<'a> Committer<'a> {
    fn new(
        locked: &'a Locked,
        options: &'a CommitOptions<'a>,
        lost_bases: &'a LostBasePlan,
        scan: &Scan,
        report: CommitReport,
    ) -> Result<Self> {
        let (workdir, missing_records) = (
            locked.workdir,
            scan.missing.iter().map(|(_, record)| record),
        );
        let sizes = scan.candidates.iter().map(|candidate| candidate.stat.size);
        Ok(Self {
            examiner: Examiner {
                workdir,
                clock_ns: locked.read_clock_ns()?,
                progress: ProgressCounter::new(options.progress.unwrap_or(&|_| {}), sizes),
                includes_late_timestamps: options.includes_late_timestamps,
                writer: Mutex::new(None),
                importer: OnceLock::new(),
                missing_files: (missing_records.clone())
                    .map(|record| (*record.content.get_digest(), record.stat.mtime_ns))
                    .collect(),
                rename_sources: RenameSources::new(
                    &workdir.root_path,
                    &scan.missing,
                    &scan.candidates,
                ),
                removed_files: Default::default(),
                has_removed_records: true,
                inline_bytes: Default::default(),
            },
            options,
            lost_bases,
            versions: LiveVersions::new(workdir.get_tree()?)?,
            outdated_position: workdir.find_outdated_position()?,
            unmatched_deletions: count_digests(&scan.missing),
            missing_executables: (missing_records.filter(|record| record.executable))
                .map(|record| *record.content.get_digest())
                .collect(),
            unread_deletions: workdir.find_unread_deletions(scan),
            written_parts: HashSet::new(),
            batch: Batch::default(),
            report,
        })
    }

    /// Records the changes of `scan`, in as many transactions as their size needs.
    fn commit_scan(mut self, scan: Scan, extent: CommitExtent) -> Result<CommitReport> {
        let workdir = self.examiner.workdir;
        self.report.committing_databases = list_committing_databases(workdir, &scan.candidates);
        let mut remaining = scan.candidates.as_slice();
        while !remaining.is_empty() {
            self.write_batch()?;
            let batch;
            (batch, remaining) = remaining.split_at(measure_batch(remaining));
            self.add_candidates(batch)?;
        }
        self.add_deletions(scan.missing)?;
        if extent != CommitExtent::Edits && self.report.held_deletion_count == 0 {
            let (tree, batch) = (&self.versions.tree, &mut self.batch);
            let edits = workdir.derive_marker_edits(
                tree,
                scan.directories,
                &batch.edits,
                &mut batch.update,
            )?;
            batch.edits.extend(edits);
        }
        self.write_batch()?;
        self.batch.edits = workdir.record_omitted_files(scan.omitted, &mut self.batch.update)?;
        self.write_batch()?;
        Ok(self.report)
    }

    fn add_candidates(&mut self, candidates: &[Candidate]) -> Result<()> {
        self.examiner.has_removed_records = self.examiner.workdir.state.get_next_removal_id()? > 1;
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
            needs_version: is_move_target || self.lost_bases.forced_paths.contains(&candidate.path),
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
                && self.lost_bases.is_awaited(&path) =>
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
                if (candidate.record.as_ref()).is_some_and(|old| {
                    old.stat.mtime_ns == stat.mtime_ns && *old.content.get_digest() != digest
                }) {
                    batch.equal_mtime_paths.push(path.clone());
                }
                let (mut earlier_bases, is_renamed) =
                    (self.examiner.rename_sources).inherit_earlier_bases(candidate, &digest);
                if is_renamed {
                    // An editor may still have the file that was removed from this path.
                    if let Some((removed, false)) =
                        self.examiner.workdir.state.get_removed_file(&path)?
                        && *removed.content.get_digest() != digest
                        && earlier_bases.get_unknown_base().is_some()
                    {
                        earlier_bases = earlier_bases.with_oldest(removed.base, &path);
                    }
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
                (self.written_parts).extend(FileSet::find(&path).map(|_| path.clone()));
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
