//! Selects the versions of other files that may hold keys which a merge changes.
//!
//! A version that descends from all heads of the merge was written beside the merged file, so it has merged keys.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::RangeInclusive,
};

use gannet_core::{OperationId, Point};
use gannet_local::{LocalRepository, Tree};
use gannet_merge::{VersionId, list_named_keys};
use gannet_model::{TreePath, VersionRef, history::Ancestry};

use super::versions::PathVersions;
use crate::Result;

/// The depth and the point of the operation of each head. It is `None` if a head has no operation.
pub(super) type HeadPoints = Option<Vec<(u64, Point)>>;

/// Returns whether `path` has a number that may be a key, and a live version with one of `depths`.
pub(super) fn is_named_within(
    tree: &Tree,
    path: &TreePath,
    depths: RangeInclusive<u64>,
) -> Result<bool> {
    Ok(list_named_keys(path).next().is_some()
        && (tree.list_live_entries(path)?.iter())
            .any(|entry| depths.contains(&entry.base.versions[0].depth)))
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
        let ancestry = match self.ancestries.entry(operation) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let locator = self.repository.find_operation(&operation.to_string())?;
                let (history, state) =
                    (self.repository.get_history()?, self.repository.get_state()?);
                entry.insert(Ancestry::find(history, &state, &locator)?)
            }
        };
        Ok((heads.iter())
            .all(|(_, point)| point.sequence < ancestry.coverage.get_limit(point.branch)))
    }

    /// Returns the latest of `versions` that do not descend from all `heads`.
    pub fn list_premerge_versions(
        &mut self,
        versions: &PathVersions,
        heads: &HeadPoints,
    ) -> Result<Vec<VersionId>> {
        let mut devices = BTreeMap::<_, Vec<VersionId>>::new();
        for (id, version) in &versions.history.0 {
            devices.entry(version.device).or_default().push(*id);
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
