//! Selects the versions of other files that may hold keys which a merge changes.
//!
//! A version that descends from all heads of the merge was written beside the merged file, so it has merged keys.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use gannet_core::{OperationId, Point, scan_entries};
use gannet_local::{LocalError, LocalRepository, Tree};
use gannet_merge::{VersionId, list_named_keys};
use gannet_model::{TreePath, VersionRef, history::Ancestry};

use super::versions::PathVersions;
use crate::Result;

/// The depth and the point of the operation of each head. It is `None` if a head has no operation.
pub(super) type HeadPoints = Option<Vec<(u64, Point)>>;

/// Returns whether `path` has a number that may be a key, and a live version of at most `max_depth` among `operations`.
pub(super) fn is_named_within(
    tree: &Tree,
    path: &TreePath,
    operations: &UnseenOperations,
    max_depth: u64,
) -> Result<bool> {
    Ok(list_named_keys(path).next().is_some()
        && (tree.list_live_entries(path)?.iter())
            .map(|entry| (entry.version, entry.base.versions[0].depth))
            .any(|operation| operation.1 <= max_depth && operations.contains(operation)))
}

/// The operations that one operation does not descend from. The default value has all operations.
#[derive(Default)]
pub(super) struct UnseenOperations {
    /// No segment up to this position has one.
    pub position: u64,
    /// They include each operation of at least this depth.
    min_depth: u64,
    /// They include these, and no other less deep one.
    concurrent_ids: BTreeSet<OperationId>,
}

impl UnseenOperations {
    pub fn contains(&self, (operation, depth): (OperationId, u64)) -> bool {
        depth >= self.min_depth || self.concurrent_ids.contains(&operation)
    }
}

/// Caches the ancestors of operations.
pub(super) struct AncestryCache<'a> {
    repository: &'a LocalRepository,
    ancestries: BTreeMap<OperationId, Ancestry>,
}

impl<'a> AncestryCache<'a> {
    pub fn new(repository: &'a LocalRepository) -> Self {
        Self {
            repository,
            ancestries: BTreeMap::new(),
        }
    }

    /// Locates the operations that wrote the versions `heads` of `path`.
    pub fn locate_heads(&self, tree: &Tree, path: &TreePath, heads: &[VersionId]) -> HeadPoints {
        let repository = self.repository;
        let (history, state) = (repository.get_history().ok()?, repository.get_state().ok()?);
        let points = heads.iter().map(|&VersionId { depth, id_prefix }| {
            let version = VersionRef { depth, id_prefix };
            let entry = repository.find_version(tree, path, &version).ok()??;
            let locator = repository.find_operation(&entry.version.to_string()).ok()?;
            Some((depth, state.locate(history, &locator).ok()??.0))
        });
        points.collect()
    }

    /// Returns whether `operation`, which has `depth`, descends from all `heads`.
    pub fn descends_from_heads(
        &mut self,
        (operation, depth): (OperationId, u64),
        heads: &HeadPoints,
    ) -> Result<bool> {
        let Some(heads) = (heads.as_ref()).filter(|heads| heads.iter().all(|head| head.0 < depth))
        else {
            return Ok(false);
        };
        let ancestry = self.find_ancestry(operation)?;
        Ok((heads.iter())
            .all(|(_, point)| point.sequence < ancestry.coverage.get_limit(point.branch)))
    }

    fn find_ancestry(&mut self, operation: OperationId) -> Result<&Ancestry> {
        Ok(match self.ancestries.entry(operation) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let locator = self.repository.find_operation(&operation.to_string())?;
                let (history, state) =
                    (self.repository.get_history()?, self.repository.get_state()?);
                entry.insert(Ancestry::find(history, &state, &locator)?)
            }
        })
    }

    /// Returns the operations that `operation`, which has `depth`, does not descend from.
    /// Unlike positions, they do not depend on the order in which this device received operations.
    pub fn find_unseen_operations(
        &mut self,
        (operation, depth): (OperationId, u64),
    ) -> Result<UnseenOperations> {
        let repository = self.repository;
        let ancestry = self.find_ancestry(operation)?;
        let (history, state) = (repository.get_history()?, repository.get_state()?);
        let (repository_id, position) = (state.get_repository(), ancestry.complete_position);
        let mut concurrent_ids = BTreeSet::new();
        for entry in scan_entries(history, repository_id, position, state.get_position()) {
            let entry = entry.map_err(LocalError::from)?;
            let covered_count = ancestry.coverage.count_covered(&entry);
            if !ancestry.coverage.covers(&entry) && entry.first_depth + covered_count <= depth {
                let segment =
                    (history.read_hashed(&repository_id, &entry)).map_err(LocalError::from)?;
                concurrent_ids.extend(segment.get_ids().iter().skip(covered_count as usize));
            }
        }
        Ok(UnseenOperations {
            position,
            min_depth: depth + 1,
            concurrent_ids,
        })
    }

    /// Returns the latest of `versions` that do not descend from all `heads`.
    pub fn list_premerge_versions(
        &mut self,
        versions: &PathVersions,
        heads: &HeadPoints,
    ) -> Result<Vec<VersionId>> {
        let mut devices = BTreeMap::<_, Vec<VersionId>>::new();
        for (id, version) in &versions.history.0 {
            let editor = versions.editors.get(id);
            (devices.entry((version.device, editor)).or_default()).push(*id);
        }
        let mut latest = BTreeSet::new();
        // Each operation of a device descends from its earlier ones, which permits a binary search.
        for ids in devices.values() {
            let (mut start, mut end) = (0, ids.len());
            while start < end {
                let middle = start.midpoint(end);
                let operation = (versions.files[&ids[middle]].0, ids[middle].depth);
                match self.descends_from_heads(operation, heads)? {
                    true => end = middle,
                    false => start = middle + 1,
                }
            }
            latest.extend(ids[..start].last());
        }
        Ok(versions.history.select_latest(latest))
    }
}
