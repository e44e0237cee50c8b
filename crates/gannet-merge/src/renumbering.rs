//! Histories in which a version sorts before one of its parents.
//!
//! A device whose home was restored writes such a version if it commits an edit before the history that
//! it lost has returned. The engine needs ids in topological order, so it gets a copy with other depths.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
};

use crate::{History, Lineage, VersionId, VersionStore};

/// A history in which every version sorts after its parents. Only the depths of the ids differ.
pub(crate) struct Renumbering {
    pub history: History,
    new_ids: BTreeMap<VersionId, VersionId>,
    old_ids: BTreeMap<VersionId, VersionId>,
}

/// A store under the ids of a [`Renumbering`].
pub(crate) struct RenumberedStore<'a> {
    pub renumbering: &'a Renumbering,
    pub store: &'a dyn VersionStore,
}

impl Renumbering {
    /// Returns `None` if `history` is in order. The versions of a cycle, which no device writes, keep their ids.
    pub fn create(history: &History) -> Option<Self> {
        let list_parents = |id: &VersionId| {
            let parents = history.0[id].parents.iter().copied();
            BTreeSet::from_iter(parents.filter(|parent| history.0.contains_key(parent)))
        };
        if (history.0.keys()).all(|id| list_parents(id).last() < Some(id)) {
            return None;
        }
        let mut unvisited = BTreeMap::from_iter(history.0.keys().map(|id| (*id, list_parents(id))));
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for (id, parents) in &unvisited {
            (parents.iter()).for_each(|parent| children.entry(*parent).or_default().push(*id));
        }
        let mut new_ids = BTreeMap::from_iter(history.0.keys().map(|id| (*id, *id)));
        let mut ready =
            Vec::from_iter((history.0.keys().copied()).filter(|id| unvisited[id].is_empty()));
        while let Some(id) = ready.pop() {
            let min_depth = new_ids[&id].depth.saturating_add(1);
            for child in children.remove(&id).unwrap_or_default() {
                let new_id = new_ids.get_mut(&child)?;
                new_id.depth = new_id.depth.max(min_depth);
                let parents = unvisited.get_mut(&child)?;
                parents.remove(&id);
                ready.extend(parents.is_empty().then_some(child));
            }
        }
        let mut renumbering = Self {
            history: History::default(),
            old_ids: new_ids.iter().map(|(old, new)| (*new, *old)).collect(),
            new_ids,
        };
        for (id, version) in &history.0 {
            let mut version = version.clone();
            version.parents = renumbering.to_new_ids(&version.parents);
            (renumbering.history.0).insert(renumbering.new_ids[id], version);
        }
        Some(renumbering)
    }

    /// Returns whether a parent that sorted after its child is an ancestor of one of `heads` that lacks the
    /// child. A merge that ignores that parent takes its rows for concurrent insertions. `heads` are original ids.
    pub fn has_ignored_base(&self, heads: &[VersionId]) -> bool {
        let ancestors = (self.to_new_ids(heads).into_iter())
            .map(|head| self.history.collect_ancestors([head], None));
        let ancestors = Vec::from_iter(ancestors);
        ancestors.iter().flatten().any(|child| {
            (self.history.iter_parents(*child)).any(|parent| {
                self.to_old_id(&parent) > self.to_old_id(child)
                    && (ancestors.iter()).any(|ids| ids.contains(&parent) && !ids.contains(child))
            })
        })
    }

    /// Returns the new ids of `ids` in ascending order.
    pub fn to_new_ids(&self, ids: &[VersionId]) -> Vec<VersionId> {
        convert_ids(&self.new_ids, ids)
    }

    /// Returns the original ids of `ids` in ascending order.
    pub fn to_old_ids(&self, ids: &[VersionId]) -> Vec<VersionId> {
        convert_ids(&self.old_ids, ids)
    }

    fn to_old_id(&self, id: &VersionId) -> VersionId {
        *self.old_ids.get(id).unwrap_or(id)
    }
}

impl VersionStore for RenumberedStore<'_> {
    fn list_missing(&self, versions: &[VersionId]) -> io::Result<Vec<VersionId>> {
        let missing = (self.store).list_missing(&self.renumbering.to_old_ids(versions))?;
        Ok(self.renumbering.to_new_ids(&missing))
    }

    fn copy_content(&self, version: &VersionId, output: &mut dyn io::Write) -> io::Result<()> {
        (self.store).copy_content(&self.renumbering.to_old_id(version), output)
    }

    fn get_reference_path(&self) -> Option<&Path> {
        self.store.get_reference_path()
    }

    fn get_other_files(&self) -> &[(String, VersionId)] {
        self.store.get_other_files()
    }

    fn get_other_paths(&self) -> &[String] {
        self.store.get_other_paths()
    }

    fn get_temporary_directory(&self) -> &Path {
        self.store.get_temporary_directory()
    }

    fn get_cached_lineage(&self, key: u128) -> Option<Lineage> {
        self.store.get_cached_lineage(key)
    }

    fn cache_lineage(&self, key: u128, lineage: &Lineage) {
        self.store.cache_lineage(key, lineage);
    }
}

/// An id that the history lacks stays as it is.
fn convert_ids(map: &BTreeMap<VersionId, VersionId>, ids: &[VersionId]) -> Vec<VersionId> {
    let ids = ids.iter().map(|id| *map.get(id).unwrap_or(id));
    Vec::from_iter(BTreeSet::from_iter(ids))
}
