//! Completes purges: replaces the versions that keep purged blocks stored, and records those that remain.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use gannet_core::{
    ActiveRelease, BlockId, MemberState, OperationId, PURGE, PeerKey, REPLACEMENT, ReleaseCoverage,
    RepositoryState, Role, RootReference, compute_releases_digest,
};
use gannet_model::{
    keyring::list_epochs,
    release::{ContentSource, ErasurePlan, FileVersion, VersionCopy, list_derived_versions},
};
use serde::{Deserialize, Serialize};

use super::{
    ReleaseManager, ReleaseSettings, SETTINGS_EXTENSION,
    concurrent::{Descendants, Purge, SegmentGraph},
    replacement::LocalContent,
    revived::RevivedVersion,
};
use crate::{Repository, Result, TreePath};

const PROGRESS_EXTENSION: &str = "purge-cursor";
/// Up to this many segments are read again, so that not every sync writes the progress.
const MAX_REREAD_SEGMENTS: u64 = 64;

/// What remains of the content of the purges that are approved on this device, as of its last sync.
#[derive(Clone, Debug, Default)]
pub struct PurgeRemainder {
    /// The versions that keep purged blocks stored. A purge is incomplete while there is one.
    pub blockers: Vec<PurgeBlocker>,
    /// The paths with a kept edit by a device that did not know of a purge. It may repeat purged content.
    pub edited_paths: BTreeSet<TreePath>,
    /// The other paths that had content of a purge by this device, and keep it until they are purged too.
    pub sharing_paths: BTreeSet<TreePath>,
}

/// A version that reaches purged blocks. On an admin's device, also one that may and has not arrived.
#[derive(Clone, Debug)]
pub struct PurgeBlocker {
    /// Its path.
    pub path: TreePath,
    /// The operation that wrote it.
    pub operation: OperationId,
    /// The author of that operation.
    pub author: PeerKey,
    /// Its size in bytes.
    pub size: u64,
}

/// The path, operation, author and size of a [`PurgeBlocker`].
pub(super) type BlockerRecord = (String, [u8; 32], [u8; 32], u64);

pub(super) fn get_blocker_record(version: &FileVersion) -> BlockerRecord {
    let (operation, author) = (version.operation.id.0, version.author.0);
    (version.path.to_string(), operation, author, version.size)
}

/// The result of the last [`PurgeReview`], and what makes another one due.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct PurgeProgress {
    /// Whether a review was interrupted, or blocks of an erased root may have been stored since.
    is_outdated: bool,
    releases_digest: [u8; 32],
    /// The result of [`RepositoryState::count_purge_records`].
    purge_record_count: usize,
    /// The history position up to which segments were read.
    position: u64,
    /// The operations that descend from every purge.
    descendants: Descendants,
    /// The incomplete roots that may block a purge, or are copies of one that does.
    absent_roots: BTreeSet<[u8; 32]>,
    /// The roots of concurrent edits that have no purged base, so that an evicted one is not fetched again.
    clean_roots: BTreeSet<[u8; 32]>,
    blockers: BTreeSet<BlockerRecord>,
    edited_paths: BTreeSet<String>,
    /// The epochs without a content key, whose arrival can change `blockers`. Earlier releases did not record them.
    undecrypted_epochs: Option<BTreeSet<[u8; 32]>>,
    /// The versions that need no copy while they are not selected, or a relay holds them.
    exempt_versions: BTreeSet<RevivedVersion>,
}

/// What this device does about the purges in one state of the history.
pub(super) struct PurgeReview<'a> {
    pub plan: ErasurePlan<'a>,
    repository: &'a Repository,
    versions: &'a [FileVersion],
    coverage: ReleaseCoverage,
    role: Option<Role>,
    /// The concurrent edits whose base is no version, but holds chunks of purged ones.
    rebased_deltas: Vec<VersionCopy<'a>>,
    /// The readable merges that a removal excludes, and whose merged versions are erased.
    excluded_merges: Vec<&'a FileVersion>,
    /// The roots to fetch, with their sizes.
    requests: Vec<(BlockId, u64)>,
    progress: PurgeProgress,
}

impl ReleaseManager<'_> {
    /// Returns what purges have not erased. It reads no file version.
    pub fn get_purge_remainder(&self) -> Result<PurgeRemainder> {
        let mut progress: PurgeProgress = match self.repository.get_state()?.has_releases() {
            true => self.repository.local.read_json(PROGRESS_EXTENSION)?,
            false => PurgeProgress::default(),
        };
        let settings: ReleaseSettings = self.repository.local.read_json(SETTINGS_EXTENSION)?;
        progress.blockers.extend(settings.omitted_versions);
        let blockers =
            (progress.blockers.into_iter()).filter_map(|(path, operation, author, size)| {
                Some(PurgeBlocker {
                    path: path.parse().ok()?,
                    operation: OperationId(operation),
                    author: PeerKey(author),
                    size,
                })
            });
        Ok(PurgeRemainder {
            blockers: blockers.collect(),
            sharing_paths: (settings
                .sharing_versions
                .iter()
                .flat_map(|(path, _)| path.parse()))
            .collect(),
            edited_paths: (progress.edited_paths.iter().flat_map(|path| path.parse())).collect(),
        })
    }

    /// Returns whether `releases` have changed since the last review, or an operation that is
    /// concurrent with a purge or an absent root has arrived. It reads only the new segments.
    pub(super) fn is_purge_review_due(
        &self,
        state: &RepositoryState,
        releases: &[ActiveRelease],
    ) -> Result<bool> {
        let mut progress: PurgeProgress = self.repository.local.read_json(PROGRESS_EXTENSION)?;
        let store = self.repository.get_device().get_block_store()?;
        let absent_roots = Vec::from_iter(progress.absent_roots.iter().copied().map(BlockId));
        let is_outdated = progress.is_outdated
            || progress.purge_record_count != state.count_purge_records()
            || (store.are_complete(&self.repository.get_id(), &absent_roots)?).contains(&true)
            || self.is_any_copy_needed(state, &progress.exempt_versions)?
            || self.may_key_change_blockers(state, &progress)?;
        if is_outdated || releases.iter().all(|release| release.kind != PURGE) {
            return Ok(is_outdated);
        }
        // A repair can shorten the history.
        let is_due = progress.position > state.get_position()
            || progress.releases_digest != compute_releases_digest(releases)
            || !SegmentGraph::read(self.repository.get_history()?, state, progress.position)?
                .extend_descendants(&mut progress.descendants);
        if !is_due && state.get_position() > progress.position + MAX_REREAD_SEGMENTS {
            progress.position = state.get_position();
            self.store_purge_progress(progress)?;
        }
        Ok(is_due)
    }

    /// Returns whether `progress` has blockers, and a content key may have arrived since they were recorded.
    fn may_key_change_blockers(
        &self,
        state: &RepositoryState,
        progress: &PurgeProgress,
    ) -> Result<bool> {
        Ok(match &progress.undecrypted_epochs {
            _ if progress.blockers.is_empty() => false,
            Some(epochs) => !epochs.is_subset(&self.list_undecrypted_epochs(state)?),
            None => true,
        })
    }

    fn list_undecrypted_epochs(&self, state: &RepositoryState) -> Result<BTreeSet<[u8; 32]>> {
        let history = self.repository.get_history()?;
        Ok(self.repository.local.use_keyring(|keyring| {
            let mut epochs = BTreeSet::new();
            for epoch in list_epochs(state) {
                if keyring.get_key(history, state, &epoch)?.is_none() {
                    epochs.insert(epoch.0);
                }
            }
            Ok(epochs)
        })?)
    }

    /// Makes the next [`Self::apply_releases`] read all versions and erase again, even after a crash.
    pub(crate) fn invalidate_purge_progress(&self) -> Result<()> {
        Ok(self.repository.local.update_json(
            PROGRESS_EXTENSION,
            |stored: &mut PurgeProgress| {
                stored.is_outdated = true;
                Ok(())
            },
        )?)
    }

    fn store_purge_progress(&self, progress: PurgeProgress) -> Result<()> {
        if progress == self.repository.local.read_json(PROGRESS_EXTENSION)? {
            return Ok(());
        }
        Ok(self
            .repository
            .local
            .update_json(PROGRESS_EXTENSION, |stored| {
                *stored = progress;
                Ok(())
            })?)
    }
}

impl<'a> PurgeReview<'a> {
    /// Examines `versions`, which are newest first and include those of `state`.
    pub fn new(
        repository: &'a Repository,
        state: &RepositoryState,
        releases: &[ActiveRelease],
        versions: &'a [FileVersion],
    ) -> Result<Self> {
        let history = repository.get_history()?;
        let mut coverage = ReleaseCoverage::read(history, state, releases)?;
        let purges = Purge::read_all(history, state, releases)?;
        let is_concurrent = |version: &FileVersion| {
            purges
                .iter()
                .any(|purge| purge.is_concurrent(&version.operation))
        };
        // This precedes the decisions, so that a root that arrives meanwhile makes another review due.
        let roots = Vec::from_iter(versions.iter().filter_map(FileVersion::get_root));
        let are_complete = (repository.get_device().get_block_store()?)
            .are_complete(&repository.get_id(), &roots)?;
        let is_complete = HashMap::from_iter(roots.into_iter().zip(are_complete));
        let own_key = repository.local.get_signer()?.get_peer_key();
        let plan = ErasurePlan::new(
            versions,
            &mut coverage,
            state.get_membership(),
            &own_key,
            is_concurrent,
            &LocalContent(repository),
        )?;
        let exempt_versions = (plan.exempt_versions.iter())
            .filter_map(|(version, is_erasable)| RevivedVersion::new(version, *is_erasable))
            .collect();
        let absent_roots = plan.awaited_roots.iter().map(|root| root.0).collect();
        let mut review = Self {
            plan,
            role: match repository.get_member_state()? {
                MemberState::Member { role, .. } => Some(role),
                _ => None,
            },
            rebased_deltas: Vec::new(),
            excluded_merges: Vec::new(),
            requests: Vec::new(),
            progress: PurgeProgress {
                exempt_versions,
                absent_roots,
                ..PurgeProgress::default()
            },
            repository,
            versions,
            coverage,
        };
        if review.role >= Some(Role::Writer) {
            let manager = repository.manage_releases();
            for merge in manager.find_excluded_merges(versions, &review.coverage)? {
                match LocalContent(repository).is_readable(merge)? {
                    true => review.excluded_merges.push(merge),
                    false => review.plan.absent_copies.push(merge),
                }
            }
        }
        for copy in &review.plan.absent_copies {
            review
                .requests
                .extend(copy.get_root().map(|root| (root, copy.size)));
            (review.progress.absent_roots).extend(copy.get_root().map(|root| root.0));
        }
        let descendants = purges.iter().map(|purge| purge.descendants.clone());
        if let Some(descendants) = descendants.reduce(Descendants::intersect) {
            review.progress.descendants = descendants;
            review.progress.releases_digest = compute_releases_digest(releases);
            review.progress.position = state.get_position();
            let edits = review.find_concurrent_edits(&purges);
            review.examine_edits(&edits, &is_complete)?;
        }
        (review.progress.absent_roots).retain(|root| !is_complete[&BlockId(*root)]);
        review.progress.purge_record_count = state.count_purge_records();
        review.add_omitted_versions(state, &purges)?;
        // This precedes the search, so that a key that arrives meanwhile makes another review due.
        review.progress.undecrypted_epochs = Some(
            repository
                .manage_releases()
                .list_undecrypted_epochs(state)?,
        );
        review.add_unused_references(&purges)?;
        Ok(review)
    }

    /// Commits the copies that the role of this device permits, and returns whether there were any.
    pub fn write_replacements(&self) -> Result<bool> {
        let mut has_written = !self.excluded_merges.is_empty();
        if has_written {
            (self.repository.manage_releases()).commit_merges_again(&self.excluded_merges)?;
        }
        // A relay cannot tell that a rebased delta has purged chunks, so that takes a further purge.
        for (kind, copies) in [
            (REPLACEMENT, &self.plan.copies),
            (PURGE, &self.rebased_deltas),
        ] {
            if self.role >= Some(kind.role) && !copies.is_empty() {
                self.repository
                    .manage_releases()
                    .replace_versions(kind, copies)?;
                has_written = true;
            }
        }
        Ok(has_written)
    }

    /// Adds the blockers of the plan to the result. If that differs from the stored one, another review
    /// is due until [`Self::finish`] has stored it, since a completed erasure would make none due.
    pub fn begin_erasure(&mut self) -> Result<()> {
        for version in &self.plan.blockers {
            self.progress.add_blocker(version);
        }
        let stored: PurgeProgress = self.repository.local.read_json(PROGRESS_EXTENSION)?;
        if stored != self.progress && !stored.is_outdated {
            self.repository
                .manage_releases()
                .invalidate_purge_progress()?;
        }
        Ok(())
    }

    /// Requests the absent content, which a running sync fetches too, and stores the result.
    pub fn finish(self) -> Result<()> {
        self.forget_purged_versions()?;
        if !self.requests.is_empty() {
            self.repository
                .manage_files()
                .request_roots(&self.requests)?;
            self.repository.manage_files().update_wants()?;
        }
        self.repository
            .manage_releases()
            .store_purge_progress(self.progress)
    }

    /// Forgets each version that shared purged content or that a purge omitted, and is now purged itself.
    fn forget_purged_versions(&self) -> Result<()> {
        let settings: ReleaseSettings = self.repository.local.read_json(SETTINGS_EXTENSION)?;
        if settings.sharing_versions.is_empty() && settings.omitted_versions.is_empty() {
            return Ok(());
        }
        let purged = (self.versions.iter()).filter(|version| version.is_purged(&self.coverage));
        let records = BTreeSet::from_iter(purged.clone().map(get_blocker_record));
        let keys = BTreeSet::from_iter(purged.map(ReleaseSettings::get_version_key));
        if !keys.is_disjoint(&settings.sharing_versions)
            || !records.is_disjoint(&settings.omitted_versions)
        {
            (self.repository.manage_releases()).update_settings(|settings| {
                settings.sharing_versions.retain(|key| !keys.contains(key));
                (settings.omitted_versions).retain(|record| !records.contains(record));
            })?;
        }
        Ok(())
    }

    /// Records as blockers the versions that an approved purge was to erase, and that need another:
    /// those of a purge that a removal has voided, and those that 0.3.0 mistook for current ones.
    fn add_omitted_versions(&mut self, state: &RepositoryState, purges: &[Purge]) -> Result<()> {
        let history = self.repository.get_history()?;
        let mut void_purges = state.list_void_purges(history)?;
        (self.repository.manage_releases()).add_local_approvals(&mut void_purges)?;
        let mut void_references = HashSet::new();
        for purge in void_purges.iter().filter(|purge| purge.is_approved) {
            void_references.extend(purge.read_references(history, state)?);
        }
        let (mut purged_references, mut current_roots) =
            (HashMap::<_, Vec<_>>::new(), HashSet::new());
        for version in self.versions {
            if version.is_purged(&self.coverage) {
                (purged_references.entry(&version.path).or_default())
                    .extend(version.get_reference());
            } else if version.is_current() {
                current_roots.extend(version.get_root());
            }
        }
        for version in self.versions {
            let Some(reference) = version.get_reference() else {
                continue;
            };
            let has_omitted = |purge: &Purge| {
                let mut references = purged_references.get(&version.path).into_iter().flatten();
                purge.is_approved
                    && purge.has_ancestor(&version.operation)
                    && references.any(|other| purge.references.contains(other))
            };
            if !version.is_purged(&self.coverage)
                && (void_references.contains(&reference)
                    || version.is_superseded_indirectly
                        && !version.has_root_in(&current_roots)
                        && purges.iter().any(has_omitted))
            {
                self.progress.add_blocker(version);
            }
        }
        Ok(())
    }

    /// Records as blockers the operations that keep the root of a purged version without a version of it.
    fn add_unused_references(&mut self, purges: &[Purge]) -> Result<()> {
        let is_purged = |reference: &RootReference| {
            let state = self.coverage.get_reference_state(reference);
            state.is_purged && state.is_approved
        };
        // A root that a current file has stays anyway.
        let current = self.versions.iter().filter(|version| version.is_current());
        let current_roots = HashSet::from_iter(current.filter_map(FileVersion::get_root));
        let is_kept = |version: &FileVersion| {
            version.get_reference().as_ref().is_some_and(is_purged)
                && !version.is_erased(&self.plan.roots)
                && !version.has_root_in(&current_roots)
        };
        let manager = self.repository.manage_releases();
        for unused in manager.find_unused_references(self.versions, is_kept)? {
            // An operation that follows the purge and lacks its key here may add the content again on purpose.
            let is_unaware = |purge: &Purge| {
                purge.has_ancestor(&unused.operation) || purge.is_concurrent(&unused.operation)
            };
            if !is_purged(&unused.reference)
                && (unused.is_releasable || purges.iter().any(is_unaware))
            {
                let FileVersion { path, size, .. } = unused.version;
                let (operation, author) = (unused.operation.id.0, unused.author.0);
                (self.progress.blockers).insert((path.to_string(), operation, author, *size));
            }
        }
        Ok(())
    }

    /// Returns the versions that may be edits of the content of an approved purge, and are concurrent
    /// with it, oldest first. Records each concurrent reference to a purged root as a blocker.
    fn find_concurrent_edits(&mut self, purges: &[Purge]) -> Vec<(&'a FileVersion, BlockId)> {
        let derived = list_derived_versions(self.versions.iter().rev(), |version| {
            version.is_purged(&self.coverage)
        });
        let mut edits = BTreeMap::new();
        for purge in purges.iter().filter(|purge| purge.is_approved) {
            let is_named = |version: &FileVersion| {
                (version.get_reference())
                    .is_some_and(|reference| purge.references.contains(&reference))
            };
            let versions =
                list_derived_versions(derived.iter().map(|(version, _)| *version), is_named);
            let named = versions.iter().filter(|(version, _)| is_named(version));
            let purged_roots = HashSet::<_>::from_iter(named.map(|(_, root)| *root));
            for (version, root) in versions {
                if !purge.is_concurrent(&version.operation) || version.is_purged(&self.coverage) {
                    continue;
                }
                if !purged_roots.contains(&root) {
                    edits.insert(
                        (version.depth, version.operation.id, &version.path),
                        (version, root),
                    );
                } else if !version.is_erased(&self.plan.roots) {
                    self.progress.add_blocker(version);
                }
            }
        }
        edits.into_values().collect()
    }

    /// Records the paths of `edits`. An admin also fetches those that nobody has replaced, since only a relay may have them.
    /// `is_complete` has the root of every version.
    fn examine_edits(
        &mut self,
        edits: &[(&'a FileVersion, BlockId)],
        is_complete: &HashMap<BlockId, bool>,
    ) -> Result<()> {
        let content = LocalContent(self.repository);
        let previous: PurgeProgress = self.repository.local.read_json(PROGRESS_EXTENSION)?;
        for &(version, root) in edits {
            self.progress.edited_paths.insert(version.path.to_string());
            if self.coverage.covers_root(&root) {
                continue;
            }
            let chain = content.read_chain(&root)?;
            let has_purged_base = chain.find_purged_base(&self.plan.roots).is_some();
            let is_rebased =
                (chain.bases.last()).is_some_and(|base| !is_complete.contains_key(base));
            let is_known = !chain.is_truncated || previous.clean_roots.contains(&root.0);
            if is_known && !has_purged_base && !is_rebased {
                self.progress.clean_roots.insert(root.0);
                continue;
            }
            self.progress.absent_roots.insert(root.0);
            if self
                .repository
                .manage_files()
                .rebuild_roots(&[root])?
                .is_empty()
            {
                if self.role == Some(Role::Admin) {
                    self.requests.push((root, version.size));
                    self.progress.add_blocker(version);
                }
            } else if is_rebased && !has_purged_base {
                self.progress.add_blocker(version);
                (self.rebased_deltas).extend(
                    content
                        .is_readable(version)?
                        .then(|| VersionCopy::from(version)),
                );
            }
        }
        Ok(())
    }
}

impl PurgeProgress {
    fn add_blocker(&mut self, version: &FileVersion) {
        self.blockers.insert(get_blocker_record(version));
    }
}
