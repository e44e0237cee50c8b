//! The versions of one path, and the store that has their content.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
};

use serde::{Deserialize, Serialize};

use crate::{
    Lineage,
    keys::KeyMap,
    lineage::{ParentRows, TableMaps},
    renumbering::Renumbering,
};

/// Names a version. A version sorts after its parents, unless a restored device wrote it offline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VersionId {
    pub depth: u64,
    pub id_prefix: [u8; 16],
}

/// One version of the file.
#[derive(Clone, Debug)]
pub struct Version {
    /// The versions that it supersedes. Those that the history lacks are ignored.
    pub parents: Vec<VersionId>,
    /// The name of its author, for messages.
    pub author: String,
    /// The public key of the device that wrote it.
    pub device: [u8; 32],
    /// The hash of its content.
    pub digest: [u8; 32],
    pub provenance: Provenance,
    /// Whether a restore wrote it.
    pub is_restored: bool,
}

/// What a version says about how it was made from its parents.
#[derive(Clone, Debug, Default)]
pub enum Provenance {
    /// Nothing. With several different parents, it was not made on their view.
    #[default]
    Unstated,
    /// It was made on the view of its parents, and its lineage must be computed from that view.
    OnView,
    /// It was made on the view of its parents, in this way.
    Recorded(Lineage),
}

/// The versions of one path.
#[derive(Clone, Debug, Default)]
pub struct History(pub BTreeMap<VersionId, Version>);

/// Provides the content of versions.
pub trait VersionStore: Sync {
    /// Returns those of `versions` whose content is absent.
    fn list_missing(&self, versions: &[VersionId]) -> io::Result<Vec<VersionId>>;

    /// Writes the content of `version` to `output`. Several calls may run at once.
    fn copy_content(&self, version: &VersionId, output: &mut dyn io::Write) -> io::Result<()>;

    /// Returns where merges of this database keep one whole file for later merges. The result of a merge is
    /// then a patch of that file, which [`crate::PagedFile`] reads.
    fn get_reference_path(&self) -> Option<&Path> {
        None
    }

    /// Returns the other databases and CSV files that may hold keys of the merged file: the name of
    /// each, and the id under which this store has its content.
    fn get_other_files(&self) -> &[(String, VersionId)];

    /// Returns the paths of the other files whose names may have keys of the merged file.
    fn get_other_paths(&self) -> &[String] {
        &[]
    }

    /// Returns the directory for temporary files, which have the size of the versions.
    fn get_temporary_directory(&self) -> &Path;

    /// Returns what [`Self::cache_lineage`] stored under `key`, if it is still there.
    fn get_cached_lineage(&self, key: u128) -> Option<Lineage>;

    /// Stores the result of a comparison, which spares later merges the content of both versions.
    fn cache_lineage(&self, key: u128, lineage: &Lineage);
}

impl VersionId {
    /// Returns what tells the version from the other parents of one child.
    pub(crate) fn get_short_id(&self) -> [u8; 8] {
        std::array::from_fn(|index| self.id_prefix[index])
    }
}

impl History {
    /// Iterates over the parents of `id` that the history has.
    pub(crate) fn iter_parents(&self, id: VersionId) -> impl Iterator<Item = VersionId> {
        let parents = self
            .0
            .get(&id)
            .into_iter()
            .flat_map(|version| &version.parents);
        (parents.copied()).filter(move |parent| *parent < id && self.0.contains_key(parent))
    }

    /// Returns `versions` and those of their ancestors that sort at or after `lowest`.
    pub fn collect_ancestors(
        &self,
        versions: impl IntoIterator<Item = VersionId>,
        lowest: Option<VersionId>,
    ) -> BTreeSet<VersionId> {
        let (mut ancestors, mut unvisited) = (BTreeSet::new(), Vec::from_iter(versions));
        while let Some(id) = unvisited.pop() {
            if Some(id) >= lowest && ancestors.insert(id) {
                unvisited.extend(self.iter_parents(id));
            }
        }
        ancestors
    }

    /// Returns, in ascending order, those of `versions` that are no ancestor of another.
    pub fn select_latest(&self, versions: BTreeSet<VersionId>) -> Vec<VersionId> {
        let parents = versions.iter().flat_map(|id| self.iter_parents(*id));
        let superseded = self.collect_ancestors(parents, versions.first().copied());
        versions.difference(&superseded).copied().collect()
    }

    /// Returns whether `versions` differ in content, so that a file that holds them all is a view.
    pub fn has_different_contents(&self, versions: &[VersionId]) -> bool {
        let digests = versions
            .iter()
            .filter_map(|id| Some(self.0.get(id)?.digest));
        BTreeSet::from_iter(digests).len() > 1
    }

    /// Returns the latest common ancestors of `heads`, in ascending order.
    pub fn find_bases(&self, heads: &[VersionId]) -> Vec<VersionId> {
        let bases = self.find_ordered_bases(heads);
        match bases
            .is_empty()
            .then(|| Renumbering::create(self))
            .flatten()
        {
            Some(new) => new.to_old_ids(&new.history.find_ordered_bases(&new.to_new_ids(heads))),
            None => bases,
        }
    }

    /// Like [`Self::find_bases`], but ignores each parent that sorts after its child.
    fn find_ordered_bases(&self, heads: &[VersionId]) -> Vec<VersionId> {
        let sets = heads
            .iter()
            .map(|head| self.collect_ancestors([*head], None));
        self.select_latest(
            sets.reduce(|left, right| &left & &right)
                .unwrap_or_default(),
        )
    }

    /// Returns whether a row of the file `old` may have another key, or its key another row, in the file
    /// `new`, which descends from it.
    /// Each is a set of versions with the lineage of their view, or one version without.
    /// `derive_lineage` compares a parent with its child, if it can.
    pub fn may_change_keys(
        &self,
        [old, new]: [(&[VersionId], Option<&Lineage>); 2],
        derive_lineage: impl Fn(VersionId, VersionId) -> Option<Lineage>,
    ) -> bool {
        // A row that a merge dropped and a choice restored is in no map from `old`, whatever its new key.
        let [known, all] =
            [old.0, new.0].map(|ids| self.collect_ancestors(ids.iter().copied(), None));
        let has_restored_rows = all.difference(&known).any(|id| {
            let provenance = self.0.get(id).map(|version| &version.provenance);
            matches!(provenance, Some(Provenance::Recorded(lineage)) if lineage.has_restored_rows())
        });
        // The first pass assumes that each edit deleted rows, and needs no content.
        has_restored_rows
            || self.traces_to_other_keys([old, new], &|_, _| None)
                && self.traces_to_other_keys([old, new], &derive_lineage)
    }

    fn traces_to_other_keys(
        &self,
        [old, new]: [(&[VersionId], Option<&Lineage>); 2],
        derive_lineage: &dyn Fn(VersionId, VersionId) -> Option<Lineage>,
    ) -> bool {
        let find_rows =
            |lineage: Option<&Lineage>, id: &VersionId| lineage?.find_parent(id).cloned();
        // For each version that descends from a member of `old`.
        let mut traces = BTreeMap::from_iter(old.0.iter().map(|id| {
            let keys = find_rows(old.1, id).unwrap_or_default().keys.invert();
            (
                *id,
                KeyTrace {
                    keys,
                    has_deletions: false,
                },
            )
        }));
        for id in self.collect_ancestors(new.0.iter().copied(), old.0.iter().min().copied()) {
            let (version, mut paths) = (&self.0[&id], Vec::new());
            for parent in self.iter_parents(id) {
                let Some(trace) = traces.get(&parent) else {
                    continue;
                };
                let next = match &version.provenance {
                    Provenance::Recorded(lineage) => {
                        trace.follow_merge(lineage.find_parent(&parent))
                    }
                    _ if version.digest == self.0[&parent].digest => Some(trace.clone()),
                    _ if version.parents.len() > 1 => None,
                    _ => Some(
                        trace.follow_edit(
                            derive_lineage(parent, id)
                                .as_ref()
                                .and_then(|lineage| lineage.parents.first()),
                        ),
                    ),
                };
                match next.filter(|next| !next.keys.changes_keys()) {
                    Some(next) => paths.push(next),
                    None => return true,
                }
            }
            let union = paths.into_iter().reduce(|left, right| KeyTrace {
                keys: left.keys.combine(&right.keys, KeyMap::union),
                has_deletions: left.has_deletions || right.has_deletions,
            });
            traces.extend(union.map(|union| (id, union)));
        }
        let mut reached = new
            .0
            .iter()
            .filter_map(|id| Some((id, traces.get(id)?)))
            .peekable();
        reached.peek().is_none()
            || reached.any(|(id, trace)| match new.1 {
                Some(view) => trace
                    .follow_merge(view.find_parent(id))
                    .is_none_or(|next| next.keys.changes_keys()),
                None => trace.keys.changes_keys(),
            })
    }
}

/// What became of the rows of a file in a later version.
#[derive(Clone)]
struct KeyTrace {
    keys: TableMaps,
    has_deletions: bool,
}

impl KeyTrace {
    /// `step` is `None` if the edit is unknown.
    fn follow_edit(&self, step: Option<&ParentRows>) -> Self {
        Self {
            keys: step.map_or_else(
                || self.keys.clone(),
                |step| self.keys.combine(&step.keys, KeyMap::compose),
            ),
            has_deletions: self.has_deletions || step.is_none_or(|step| !step.deleted.is_empty()),
        }
    }

    /// Returns `None` if a row of another parent may have the key of a deleted row.
    fn follow_merge(&self, step: Option<&ParentRows>) -> Option<Self> {
        let step = step.filter(|step| !step.has_reused_keys)?;
        Some(self.follow_edit(Some(step))).filter(|next| !next.has_deletions)
    }
}
