//! Extends this device's purges to the deltas that other devices wrote before they knew of them.
//!
//! Such a delta keeps purged content stored until it is replaced, and its author may never sync again.

use std::collections::{BTreeMap, HashMap, HashSet};

use gannet_core::{ActiveRelease, BlockId, PURGE, RepositoryState, scan_segments};
use gannet_model::release::{FileVersion, VersionCollector};
use serde::{Deserialize, Serialize};

use crate::{LogEvent, LogOptions, Repository, Result};

const CURSOR_EXTENSION: &str = "purge-cursor";
/// Up to this many segments are read again, so that not every sync writes the cursor.
const MAX_REREAD_SEGMENTS: u64 = 64;

/// The progress of the search for operations that are concurrent with this device's purges.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct PurgeCursor {
    /// The history position up to which segments were read.
    position: u64,
    /// Per log, the first sequence number that descends from the latest purge.
    descendants: Vec<([u8; 32], u64)>,
    /// The roots of concurrent operations that may have purged content, and are being fetched.
    absent_roots: Vec<[u8; 32]>,
}

impl Repository {
    /// Commits each delta of content that this device has purged again without it, and purges the delta.
    ///
    /// It reads all versions only if a concurrent operation or its content has arrived.
    pub(super) fn purge_concurrent_deltas(&self, releases: &[ActiveRelease]) -> Result<()> {
        let own_key = self.local.get_signer()?.get_peer_key();
        let own_purges =
            (releases.iter()).filter(|release| release.kind == PURGE && release.author == own_key);
        let purge_positions = Vec::from_iter(own_purges.map(|release| release.position));
        if purge_positions.is_empty() {
            return Ok(());
        }
        let (state, mut cursor): (_, PurgeCursor) =
            (self.get_state()?, self.local.read_json(CURSOR_EXTENSION)?);
        let stored_position = cursor.position;
        let mut roots = self.find_concurrent_roots(&state, &purge_positions, &mut cursor)?;
        let (id, store) = (self.get_id(), self.get_device().get_block_store()?);
        let absent_roots = Vec::from_iter(cursor.absent_roots.iter().copied().map(BlockId));
        let is_due = !roots.is_empty()
            || store.are_complete(&id, &absent_roots)?.contains(&true)
            || (store.get_withdrawals(&id, &absent_roots)?.iter()).any(Option::is_some);
        if is_due {
            roots.extend(absent_roots);
            cursor.absent_roots.clear();
            if self.require_admin().is_ok() {
                let absent_roots = self.purge_deltas(&roots, releases)?;
                cursor.absent_roots = absent_roots.iter().map(|root| root.0).collect();
            }
        } else if cursor.position.abs_diff(stored_position) <= MAX_REREAD_SEGMENTS {
            return Ok(());
        }
        Ok(self.local.update_json(CURSOR_EXTENSION, |stored| {
            *stored = cursor;
            Ok(())
        })?)
    }

    /// Advances `cursor`, and returns the roots of the segments that do not descend from the latest
    /// earlier one of `purge_positions`, which are ascending.
    fn find_concurrent_roots(
        &self,
        state: &RepositoryState,
        purge_positions: &[u64],
        cursor: &mut PurgeCursor,
    ) -> Result<HashSet<BlockId>> {
        // A repair can shorten the history.
        if !(purge_positions[0]..=state.get_position()).contains(&cursor.position) {
            cursor.position = purge_positions[0] - 1;
        }
        let mut descendants = BTreeMap::from_iter(cursor.descendants.drain(..));
        let (history, mut roots) = (self.get_history()?, HashSet::new());
        for item in scan_segments(
            history,
            self.get_id(),
            cursor.position,
            state.get_position(),
        ) {
            let (entry, segment) = item?;
            let (log, segment) = (
                state.get_branch(entry.branch).tip.log,
                segment.get_segment(),
            );
            let is_descendant = |log: &[u8; 32], sequence| {
                (descendants.get(log)).is_some_and(|first| sequence >= *first)
            };
            if purge_positions.contains(&entry.position) {
                descendants = BTreeMap::from([(log.0, entry.last_sequence)]);
            } else if (segment.dependencies.iter())
                .any(|dependency| is_descendant(&dependency.log.0, dependency.sequence))
            {
                descendants.entry(log.0).or_insert(entry.first_sequence);
            } else if !is_descendant(&log.0, entry.first_sequence) {
                roots.extend(segment.bodies.iter().flat_map(|body| body.get_roots()));
            }
        }
        (cursor.position, cursor.descendants) =
            (state.get_position(), descendants.into_iter().collect());
        Ok(roots)
    }

    /// Replaces and purges those of `candidate_roots` that have purged content. Requests and returns
    /// the ones that may have some and are absent.
    fn purge_deltas(
        &self,
        candidate_roots: &HashSet<BlockId>,
        releases: &[ActiveRelease],
    ) -> Result<Vec<BlockId>> {
        let (id, store) = (self.get_id(), self.get_device().get_block_store()?);
        let released =
            store.find_released_roots(self.get_history()?, &*self.get_state()?, releases)?;
        let (mut collector, mut deleted_paths) = (VersionCollector::default(), HashMap::new());
        self.for_each_log_entry(&LogOptions::default(), |entry| {
            if let LogEvent::Changed(payload) = &entry.event {
                let deletions = (payload.changes.iter()).filter(|change| change.file.is_none());
                let paths = Vec::from_iter(deletions.map(|change| change.path.clone()));
                deleted_paths.extend((!paths.is_empty()).then_some((entry.locator.id, paths)));
            }
            collector.add_entry(entry);
            Ok(())
        })?;
        let versions = collector.versions;
        let version_roots =
            HashSet::<_>::from_iter(versions.iter().filter_map(FileVersion::get_root));
        let (mut purged_paths, mut deltas, mut absent) = (HashSet::new(), Vec::new(), Vec::new());
        for version in versions.iter().rev() {
            let Some(root) = version.get_root() else {
                continue;
            };
            if let Some(state) = released.get(&root) {
                purged_paths.extend(state.is_purged.then_some(&version.path));
                continue;
            }
            // A copy of an excluded version would make it effective.
            if version.is_excluded || !candidate_roots.contains(&root) {
                continue;
            }
            let is_renamed = version.may_be_renamed
                && (deleted_paths.get(&version.operation).into_iter().flatten())
                    .any(|path| purged_paths.contains(path));
            if !is_renamed && !purged_paths.contains(&version.path) {
                continue;
            }
            purged_paths.insert(&version.path);
            if self.manage_files().rebuild_roots(&[root])?.is_empty() {
                absent.push((root, version.size));
                continue;
            }
            // The base of a rebased delta is no version, but holds chunks of earlier ones.
            let chain = store.read_chain(&id, &root)?;
            let is_rebased = (chain.bases.last()).is_some_and(|base| !version_roots.contains(base));
            if is_rebased || chain.find_purged_base(&released).is_some() {
                deltas.push(version);
            }
        }
        self.manage_files().request_roots(&absent)?;
        let release_ids = self.replace_and_release(PURGE, &deltas)?;
        self.approve_locally(&release_ids)?;
        Ok(absent.into_iter().map(|(root, _)| root).collect())
    }
}
