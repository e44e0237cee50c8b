//! The work that a removal leaves out of the tree.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use gannet_core::{
    Body, BranchIndex, Locator, PURGE, PeerKey, RepositoryState, RootReference, SegmentEntry,
};
use gannet_model::{
    Change, LogEvent, TreePath, VersionRef,
    history::{Effectiveness, OperationView, list_entries_at, read_segments_at},
};

use crate::{LocalRepository, LogOptions, Result, Tree};

/// The most body bytes of one author that a listing reads, since a removed device can push a large history.
const MAX_EXAMINED_BYTES: u64 = 4 << 20;

/// The last change of a removed device to a path, which has no effect and which nobody has restored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExcludedChange {
    /// The change.
    pub change: Change,
    /// Its operation, from which [`LocalRepository::restore`] brings the file back.
    pub operation: Locator,
    /// The device that wrote it.
    pub author: PeerKey,
    /// The key whose cutoff excludes it: that of the author, or of a device or invitation that added it.
    pub removed_key: PeerKey,
    version: VersionRef,
}

/// The segments of one branch that a listing examines, newest first.
struct ExcludedBranch {
    author: PeerKey,
    removed_key: PeerKey,
    entries: Vec<SegmentEntry>,
}

impl LocalRepository {
    /// Returns the changes that revocations exclude from `tree`, by path.
    pub fn list_excluded_changes(&self, tree: &Tree) -> Result<Vec<ExcludedChange>> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        let effectiveness = Effectiveness::new(&state);
        let mut excluded = self.collect_changes(&state, &effectiveness)?;
        let mut positions = Vec::new();
        for path in excluded.keys() {
            positions.extend(tree.list_change_positions(path)?);
        }
        let entries = list_entries_at(history, &state, positions)?;
        self.for_each_change(&state, &entries, |operation, change| {
            if let Some(changes) = excluded.get_mut(&change.path)
                && effectiveness.contains(operation.get_point())
            {
                changes.retain(|excluded| !excluded.is_settled_by(&change, operation.get_depth()));
            }
        })?;
        let mut changes = Vec::new();
        for excluded in excluded.into_values().flatten() {
            let current = tree
                .get_file(&excluded.change.path)?
                .map(|entry| *entry.content.get_digest());
            changes.extend((current != get_digest(&excluded.change)).then_some(excluded));
        }
        Ok(changes)
    }

    /// Returns each key whose cutoff excludes file changes under a content key that this device lacks.
    pub fn list_unreadable_exclusions(&self) -> Result<BTreeSet<PeerKey>> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        let (effectiveness, mut keys) = (Effectiveness::new(&state), BTreeSet::new());
        for ExcludedBranch {
            removed_key,
            entries,
            ..
        } in self.list_excluded_branches(&state, &effectiveness)?
        {
            for segment in read_segments_at(history, &state, &entries) {
                let (entry, segment) = segment?;
                for operation in OperationView::iter_segment(&entry, &segment) {
                    if let Body::Changes(changes) = operation.get_body()
                        && !effectiveness.contains(operation.get_point())
                        && !keys.contains(&removed_key)
                        && self.use_keyring(|keyring| {
                            Ok(keyring.get_key(history, &state, &changes.epoch)?.is_none())
                        })?
                    {
                        keys.insert(removed_key);
                    }
                }
            }
        }
        Ok(keys)
    }

    /// Returns this device's changes since its last complete sync with `remote`. A device that `remote` reports
    /// as removed never receives the cutoff, so these are the changes that it may exclude.
    pub fn list_unshared_changes(&self, remote: &PeerKey) -> Result<Vec<ExcludedChange>> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        let own_key = self.get_device().get_secret()?.get_peer_key();
        let checkpoint = self
            .get_device()
            .get_store()?
            .get_checkpoint(remote, &self.get_id())?;
        let mut shared = Effectiveness::default();
        for entry in gannet_core::scan_entries(
            history,
            self.get_id(),
            checkpoint.local_cursor.position,
            state.get_position(),
        ) {
            let entry = entry?;
            if state.get_branch_author(entry.branch) == Some(own_key) {
                shared
                    .limits
                    .entry(entry.branch)
                    .or_insert(entry.first_sequence);
            }
        }
        Ok(self
            .collect_changes(&state, &shared)?
            .into_values()
            .flatten()
            .collect())
    }

    /// Returns whether a membership operation above `position` may have excluded operations of this device.
    pub fn has_own_exclusion_after(&self, position: u64) -> Result<bool> {
        let state = self.get_state()?;
        let last_record = state.get_membership_records().last();
        Ok(last_record.is_some_and(|record| record.position > position)
            && self
                .compute_own_effectiveness(&state)?
                .count_excluded(&state)
                > 0)
    }

    /// Returns the versions that this device wrote and a revocation excludes.
    pub fn list_own_excluded_versions(&self) -> Result<HashSet<VersionRef>> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        let mut versions = HashSet::new();
        for (branch, limit) in self.compute_own_effectiveness(&state)?.limits {
            for segment in read_segments_at(
                history,
                &state,
                &self.list_entries_from(&state, branch, limit)?,
            ) {
                let (entry, segment) = segment?;
                let operations = OperationView::iter_segment(&entry, &segment)
                    .filter(|operation| operation.get_point().sequence >= limit);
                versions.extend(
                    operations.map(|operation| {
                        VersionRef::new(operation.get_depth(), &operation.get_id())
                    }),
                );
            }
        }
        Ok(versions)
    }

    /// Returns those of `versions`, each given with its path, that an effective change supersedes.
    pub fn select_superseded_versions(
        &self,
        tree: &Tree,
        versions: &HashSet<(TreePath, VersionRef)>,
    ) -> Result<HashSet<(TreePath, VersionRef)>> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        let (effectiveness, mut positions) = (Effectiveness::new(&state), Vec::new());
        for (path, _) in versions {
            positions.extend(tree.list_change_positions(path)?);
        }
        let (entries, mut superseded) =
            (list_entries_at(history, &state, positions)?, HashSet::new());
        self.for_each_change(&state, &entries, |operation, change| {
            if effectiveness.contains(operation.get_point()) {
                let keys =
                    (change.supersedes.iter()).map(|version| (change.path.clone(), *version));
                superseded.extend(keys.filter(|key| versions.contains(key)));
            }
        })?;
        Ok(superseded)
    }

    /// Returns the file versions that a purge names, approved or not. With a purge, it reads the whole log.
    pub fn list_purged_versions(&self) -> Result<HashSet<(TreePath, VersionRef)>> {
        let (history, state) = (self.get_history()?, self.get_state()?);
        let (mut references, mut versions) = (HashSet::new(), HashSet::new());
        for release in state.list_releases(history)? {
            if release.kind == PURGE {
                references.extend(release.read_references(history, &state)?);
            }
        }
        if references.is_empty() {
            return Ok(versions);
        }
        self.for_each_log_entry(&LogOptions::default(), |entry| {
            if let LogEvent::Changed(payload) = entry.event {
                let id = &entry.locator.id;
                for change in payload.changes {
                    if (change
                        .file
                        .and_then(|file| file.content.to_ref().get_root()))
                    .is_some_and(|root| references.contains(&RootReference::new(id, &root)))
                    {
                        versions.insert((change.path, VersionRef::new(entry.depth, id)));
                    }
                }
            }
            Ok(())
        })?;
        Ok(versions)
    }

    fn compute_own_effectiveness(&self, state: &RepositoryState) -> Result<Effectiveness> {
        let own_key = self.get_device().get_secret()?.get_peer_key();
        let mut effectiveness = Effectiveness::new(state);
        effectiveness
            .limits
            .retain(|branch, _| state.get_branch_author(*branch) == Some(own_key));
        Ok(effectiveness)
    }

    /// Returns each author's last change to each path, among the operations that `included` lacks.
    fn collect_changes(
        &self,
        state: &RepositoryState,
        included: &Effectiveness,
    ) -> Result<BTreeMap<TreePath, Vec<ExcludedChange>>> {
        let mut changes_by_path = BTreeMap::<TreePath, Vec<ExcludedChange>>::new();
        for ExcludedBranch {
            author,
            removed_key,
            entries,
        } in self.list_excluded_branches(state, included)?
        {
            self.for_each_change(state, &entries, |operation, change| {
                if included.contains(operation.get_point()) {
                    return;
                }
                let version = VersionRef::new(operation.get_depth(), &operation.get_id());
                let changes = changes_by_path.entry(change.path.clone()).or_default();
                changes.retain(|other| other.author != author || other.version > version);
                if changes.iter().all(|other| other.author != author) {
                    changes.push(ExcludedChange {
                        change,
                        operation: operation.get_locator(),
                        author,
                        removed_key,
                        version,
                    });
                }
            })?;
        }
        Ok(changes_by_path)
    }

    /// Returns the branches with operations that `included` lacks, within [`MAX_EXAMINED_BYTES`] for each removed key.
    fn list_excluded_branches(
        &self,
        state: &RepositoryState,
        included: &Effectiveness,
    ) -> Result<Vec<ExcludedBranch>> {
        let mut branches = Vec::new();
        let mut byte_counts = BTreeMap::<PeerKey, u64>::new();
        for (&branch, &limit) in &included.limits {
            let Some(grant) = state.get_grant(&state.get_branch(branch).grant) else {
                continue;
            };
            let is_revoked = |id| {
                (state.get_membership().get_status(id))
                    .is_some_and(|status| status.iter_cutoff_indexes().next().is_some())
            };
            let removed = [grant]
                .into_iter()
                .chain(state.iter_issuers(grant))
                .find(|grant| is_revoked(&grant.id));
            let (author, removed_key) = (grant.key.signing, removed.unwrap_or(grant).key.signing);
            let byte_count = byte_counts.entry(removed_key).or_default();
            let mut entries = self.list_entries_from(state, branch, limit)?;
            entries.reverse();
            entries.retain(|entry| {
                *byte_count += u64::from(entry.body_length);
                *byte_count <= MAX_EXAMINED_BYTES
            });
            branches.push(ExcludedBranch {
                author,
                removed_key,
                entries,
            });
        }
        Ok(branches)
    }

    /// Returns the segments that hold the operations of `branch` from `sequence` on.
    fn list_entries_from(
        &self,
        state: &RepositoryState,
        branch: BranchIndex,
        mut sequence: u64,
    ) -> Result<Vec<SegmentEntry>> {
        let mut entries = Vec::new();
        while sequence <= state.get_branch(branch).tip.sequence
            && let Some(entry) = self
                .get_history()?
                .find_entry(&self.get_id(), branch, sequence)?
        {
            sequence = entry.last_sequence + 1;
            entries.push(entry);
        }
        Ok(entries)
    }

    fn for_each_change(
        &self,
        state: &RepositoryState,
        entries: &[SegmentEntry],
        mut visit: impl FnMut(&OperationView, Change),
    ) -> Result<()> {
        let history = self.get_history()?;
        for segment in read_segments_at(history, state, entries) {
            let (entry, segment) = segment?;
            for operation in OperationView::iter_segment(&entry, &segment) {
                if let Some(Ok(payload)) =
                    self.use_keyring(|keyring| Ok(operation.decrypt(history, state, keyring)?))?
                {
                    payload
                        .changes
                        .into_iter()
                        .for_each(|change| visit(&operation, change));
                }
            }
        }
        Ok(())
    }
}

impl ExcludedChange {
    /// Returns whether the effective `change` to the same path, at `depth`, edits or repeats this one.
    fn is_settled_by(&self, change: &Change, depth: u64) -> bool {
        change.supersedes.contains(&self.version)
            || (depth > self.version.depth && get_digest(change) == get_digest(&self.change))
    }
}

fn get_digest(change: &Change) -> Option<[u8; 32]> {
    change
        .file
        .as_ref()
        .map(|file| *file.content.to_ref().get_digest())
}
