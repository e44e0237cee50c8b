//! Decides which files a commit examines, and which wait for a later one.

use std::collections::{BTreeSet, HashSet};

use gannet_model::{FileSet, TreePath};

use super::{CommitExtent, CommitOptions, LostBasePolicy};
use crate::{
    Locked, Result, Scope, SkipReason, SkippedPath, reach_fault_point,
    scanner::{Scan, Scanner},
    state::Variable,
    versions::LostBases,
};

/// The most repeated scans of one commit, so that continuous deletions do not stall it.
const MAX_DELETION_RESCANS: usize = 3;

/// How one commit treats the files whose version the store has lost.
pub(super) struct LostBasePlan {
    /// All those files.
    pub paths: BTreeSet<TreePath>,
    /// Those that get no version unless they are edited.
    waiting_paths: BTreeSet<TreePath>,
    /// The files, with a lost version or not, that get a version even if they are unchanged.
    pub forced_paths: BTreeSet<TreePath>,
}

impl LostBasePlan {
    /// Returns whether a later sync may fetch the lost version of `path`.
    pub fn is_awaited(&self, path: &TreePath) -> bool {
        self.waiting_paths.contains(path) && !self.forced_paths.contains(path)
    }

    /// Takes the edits of the files, and of the other parts of their sets, out of `scan`.
    fn defer_edits(&self, scan: &mut Scan) {
        // A version that precedes its base in the history has no common ancestor with a concurrent one.
        let sets: HashSet<_> = self
            .paths
            .iter()
            .filter_map(|path| FileSet::find(path))
            .collect();
        let is_deferred = |path: &TreePath| {
            self.paths.contains(path) || FileSet::find(path).is_some_and(|set| sets.contains(&set))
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

    /// Adds the waiting files in `scope` that are unchanged to the skipped paths of `scan`.
    fn report_waiting_files(&self, scope: Option<&Scope>, scan: &mut Scan) {
        let mut paths = BTreeSet::from_iter(&self.waiting_paths);
        let changed = scan.candidates.iter().map(|candidate| &candidate.path);
        for path in changed.chain(scan.missing.iter().map(|(path, _)| path)) {
            paths.remove(path);
        }
        paths.retain(|path| scope.is_none_or(|scope| scope.contains(path)));
        (scan.skipped).extend(paths.iter().map(|path| SkippedPath {
            path: path.to_string(),
            reason: SkipReason::LostVersion,
        }));
    }
}

impl Locked<'_> {
    pub(super) fn plan_lost_bases(
        &self,
        options: &CommitOptions,
        mut forced_paths: BTreeSet<TreePath>,
    ) -> Result<LostBasePlan> {
        let LostBases {
            paths,
            purged_paths,
        } = self.workdir.classify_lost_bases(u64::MAX)?;
        let mut waiting_paths = &paths - &purged_paths;
        if !waiting_paths.is_empty() && self.should_commit_lost_bases(options)? {
            forced_paths.append(&mut waiting_paths);
        }
        Ok(LostBasePlan {
            paths,
            waiting_paths,
            forced_paths,
        })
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

    /// Scans under the received ignore rules, and stores what later scans need.
    pub(super) fn scan_for_commit(
        &self,
        options: &CommitOptions,
        extent: CommitExtent,
        forced_paths: &BTreeSet<TreePath>,
    ) -> Result<Scan> {
        let workdir = self.workdir;
        workdir.migrate_retained_rules()?;
        let pending_ignore_files = workdir.list_pending_ignore_files()?;
        let unprotected_directories = workdir.store_received_rules(&pending_ignore_files)?;
        let scanner = (Scanner::new(workdir).with_forced_paths(forced_paths))
            .with_accepted_mount(options.accepted_mount);
        let mut scan = scan_until_deletions_end(scanner, options)?;
        if extent == CommitExtent::WholeDirectory {
            self.remove_unneeded_links(&mut scan)?;
        }
        scan.skip_new_files(unprotected_directories);
        if options.scope.is_none_or(Scope::is_all) {
            workdir.remove_unused_rules(&scan.unused_rule_directories, &pending_ignore_files);
        }
        if extent == CommitExtent::Edits {
            scan.missing.clear();
        }
        scan.store_evidence(&workdir.state)?;
        Ok(scan)
    }

    /// Takes the files that wait for a later commit out of `scan`, and completes its file sets.
    pub(super) fn defer_files(
        &self,
        options: &CommitOptions,
        lost_bases: &LostBasePlan,
        scan: &mut Scan,
    ) -> Result<()> {
        // These were unedited when the lock was taken.
        let suspended = self.workdir.state.list_suspended_paths()?;
        let unedited = (scan.candidates).extract_if(.., |candidate| {
            candidate.record.is_none() && suspended.contains(&candidate.path)
        });
        scan.skipped.extend(unedited.map(|candidate| SkippedPath {
            path: candidate.path.to_string(),
            reason: SkipReason::NotDurable("the fsync failed again".into()),
        }));
        self.add_set_parts(scan)?;
        if options.is_before_sync {
            self.defer_possible_views(scan)?;
        }
        if options.lost_base_policy == LostBasePolicy::Defer && !lost_bases.paths.is_empty() {
            lost_bases.defer_edits(scan);
        }
        if !options.is_before_sync {
            lost_bases.report_waiting_files(options.scope, scan);
        }
        Ok(())
    }
}

/// Implements [`CommitOptions::deletion_rescan_delay`].
fn scan_until_deletions_end(scanner: Scanner, options: &CommitOptions) -> Result<Scan> {
    let run_scan = || scanner.scan(options.scope.unwrap_or(&Scope::all()));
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
    Ok(scan)
}
