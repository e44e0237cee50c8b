//! Relates records to the tree and the history.

use std::{
    borrow::Borrow,
    cell::OnceCell,
    collections::{BTreeSet, HashMap},
};

use gannet_local::{FileEntry, LogOptions, Tree, TreeCursor};
use gannet_model::{Base, LogEvent, TreePath, VersionRef};

use super::{
    Workdir,
    record::Fingerprint,
    state::{CopyBases, State, StateUpdate, Variable},
};
use crate::Result;

/// A tree, with its conflict copies indexed by the path that they were written to.
pub(super) struct LiveVersions<T = Tree> {
    pub tree: T,
    conflict_copies: HashMap<TreePath, Vec<FileEntry>>,
    /// Read when it is first needed, which is rare.
    copy_bases: OnceCell<CopyBases>,
}

impl<T: Borrow<Tree>> LiveVersions<T> {
    pub fn new(tree: T) -> Result<Self> {
        let mut conflict_copies = HashMap::<_, Vec<_>>::new();
        for copy in tree.borrow().iter_conflict_copies()? {
            (conflict_copies
                .entry(copy.base.source_path.clone())
                .or_default())
            .push(copy.clone());
        }
        Ok(Self {
            tree,
            conflict_copies,
            copy_bases: OnceCell::new(),
        })
    }

    /// Returns the copies of `path` that lost its name.
    pub fn get_conflict_copies(&self, path: &str) -> &[FileEntry] {
        self.conflict_copies.get(path).map_or(&[], Vec::as_slice)
    }

    /// Returns the visible file at `path` and the conflict copies of `path`.
    pub fn list_entries(&self, path: &TreePath) -> Result<Vec<FileEntry>> {
        let copies = self.get_conflict_copies(path).iter().cloned();
        Ok(self
            .tree
            .borrow()
            .get_file(path)?
            .into_iter()
            .chain(copies)
            .collect())
    }

    /// Returns whether any version of `base` is still visible under some name.
    pub fn is_live(&self, base: &Base) -> Result<bool> {
        let entries = self.list_entries(&base.source_path)?;
        Ok(entries.iter().any(|entry| entry.base.overlaps(base)))
    }

    /// Returns whether `base`, which the file at `path` no longer shows in the tree, is visible under another name.
    pub fn has_moved(&self, path: &TreePath, base: &Base) -> Result<bool> {
        let is_possible = base.source_path != *path || !self.get_conflict_copies(path).is_empty();
        Ok(is_possible && self.is_live(base)?)
    }

    /// Returns the versions that a file at `path` can be based on, with no new operation, if it has
    /// their content. A version that another file is based on is left out, since deleting that file
    /// would then remove both.
    pub fn list_unclaimed(&self, path: &TreePath, state: &State) -> Result<Vec<FileEntry>> {
        let mut unclaimed = Vec::new();
        for entry in self.list_entries(path)? {
            let source_path = &entry.base.source_path;
            let copy_bases = match self.copy_bases.get() {
                Some(bases) => bases,
                None => {
                    let bases = state.list_copy_bases()?;
                    self.copy_bases.get_or_init(|| bases)
                }
            };
            let source_record = if source_path == path {
                None
            } else {
                state.get_record(source_path)?
            };
            let mut claims = (copy_bases.get(source_path).into_iter().flatten())
                .filter(|(copy_path, _)| copy_path != path)
                .map(|(_, base)| base)
                .chain(source_record.as_ref().map(|record| &record.base));
            if !claims.any(|base| base.overlaps(&entry.base)) {
                unclaimed.push(entry);
            }
        }
        Ok(unclaimed)
    }
}

/// Returns the first of `entries` that has the content of `fingerprint` and, if `compares_flag`, its flag.
pub(super) fn find_equal_entry<'a>(
    entries: &'a [FileEntry],
    fingerprint: &Fingerprint,
    compares_flag: bool,
) -> Option<&'a FileEntry> {
    entries.iter().find(|entry| {
        *entry.content.get_digest() == fingerprint.digest
            && (!compares_flag || entry.executable == fingerprint.executable)
    })
}

/// The files that may be the only copy of some content, because a version of their base is lost.
#[derive(Default)]
pub(super) struct LostBases {
    /// No checkout replaces or removes these.
    pub paths: BTreeSet<TreePath>,
    /// Those that also have purged content, so that only an edit commits them.
    pub purged_paths: BTreeSet<TreePath>,
}

impl Workdir {
    /// Returns the files with a version that the store does not have, because the device's home was
    /// restored from a backup, or that this device wrote and its removal excludes.
    /// A checkout keeps them, and a commit records them again. Each may be the only copy of its content.
    pub fn find_lost_bases(&self) -> Result<BTreeSet<TreePath>> {
        Ok(self.classify_lost_bases(u64::MAX)?.paths)
    }

    /// Returns the superseded versions of `path` that descend from `base`, and that this device wrote. A file
    /// with the content of one is no edit of `base`: it is from a backup of the directory that preceded that
    /// version's commit. A save that only equals another device's version is an edit.
    pub(super) fn list_successors(
        &self,
        tree: &Tree,
        path: &TreePath,
        base: &Base,
    ) -> Result<Vec<FileEntry>> {
        if base.source_path != *path {
            return Ok(Vec::new());
        }
        let graph = self.repository.load_version_graph(tree, base)?;
        let successors = graph.list_intermediate_versions(&base.versions, &graph.list_heads());
        let successors = BTreeSet::from_iter(successors);
        if successors.is_empty() {
            return Ok(Vec::new());
        }
        self.list_own_versions(path, |version| successors.contains(version))
    }

    /// Returns the position that covers the records, if the history has operations after it.
    pub(super) fn find_outdated_position(&self) -> Result<Option<u64>> {
        let cursor = (self.state).decode_variable(Variable::RecordCursor, TreeCursor::decode)?;
        Ok(match cursor {
            Some(cursor)
                if cursor.history.position < self.repository.get_state()?.get_position()
                    && self.repository.is_cursor_valid(&cursor)? =>
            {
                Some(cursor.history.position)
            }
            _ => None,
        })
    }

    /// Returns the superseded versions of the untracked `path` that this device wrote after `position`, which
    /// covers its records. Like [`Self::list_successors`], they show a backup that preceded the file's first commit.
    pub(super) fn list_unrecorded_versions(
        &self,
        versions: &LiveVersions,
        path: &TreePath,
        position: u64,
    ) -> Result<Vec<FileEntry>> {
        let live = versions.tree.list_live_entries(path)?;
        if live.is_empty() && versions.tree.find_deletion(path)?.is_none() {
            return Ok(Vec::new());
        }
        let is_superseded = |version: &_| {
            !live
                .iter()
                .any(|entry| entry.base.versions.contains(version))
        };
        self.list_later_own_versions(&versions.tree, path, position, is_superseded)
    }

    /// Returns the versions of `path` that this device wrote after `position`, and that satisfy `is_included`.
    pub(super) fn list_later_own_versions(
        &self,
        tree: &Tree,
        path: &TreePath,
        position: u64,
        is_included: impl Fn(&VersionRef) -> bool,
    ) -> Result<Vec<FileEntry>> {
        let mut entries = Vec::new();
        for entry in self.list_own_versions(path, is_included)? {
            let version = (self.repository).find_version(tree, path, &entry.base.versions[0])?;
            entries.extend(version.filter(|version| version.position > position));
        }
        Ok(entries)
    }

    fn list_own_versions(
        &self,
        path: &TreePath,
        is_included: impl Fn(&VersionRef) -> bool,
    ) -> Result<Vec<FileEntry>> {
        let mut entries = Vec::new();
        let options = LogOptions {
            path: Some(path.clone()),
            ..LogOptions::default()
        };
        let own_key = self.repository.get_device().get_key()?;
        self.repository.for_each_log_entry(&options, |operation| {
            if let LogEvent::Changed(payload) = &operation.event
                && operation.author == own_key
                && is_included(&VersionRef::new(operation.depth, &operation.locator.id))
            {
                let changes = payload.changes.iter().filter(|change| change.path == *path);
                entries.extend(
                    changes.filter_map(|change| FileEntry::from_change(&operation, change)),
                );
            }
            Ok(())
        })?;
        Ok(entries)
    }

    /// A version counts as lost unless the history has it at or below `position`. A caller that acts on a tree
    /// passes that tree's position, since a running sync may have returned versions that the tree still lacks.
    pub(super) fn classify_lost_bases(&self, position: u64) -> Result<LostBases> {
        let (repository, mut lost) = (&self.repository, LostBases::default());
        let cursor = self
            .state
            .decode_variable(Variable::RecordCursor, TreeCursor::decode)?;
        if let Some(cursor) = cursor
            && cursor.history.position <= position
            && repository.is_cursor_valid(&cursor)?
            && !repository.has_own_exclusion_after(cursor.history.position)?
        {
            return Ok(lost);
        }
        let mut records = Vec::new();
        self.state.for_each_record(|path, record| {
            records.push((path, record.base, *record.content.get_digest()))
        })?;
        if records.is_empty() {
            return Ok(lost);
        }
        let versions = records.iter().flat_map(|(_, base, _)| &base.versions);
        let missing = repository.find_missing_versions_at(position, versions.copied())?;
        let excluded = repository.list_own_excluded_versions()?;
        let is_absent = |version: &_| missing.contains(version) || excluded.contains(version);
        records.retain(|(_, base, _)| base.versions.iter().any(is_absent));
        if records.is_empty() {
            return Ok(lost);
        }
        let list_keys = |base: &Base| {
            Vec::from_iter(
                (base.versions.iter()).map(|version| (base.source_path.clone(), *version)),
            )
        };
        let tree = repository.get_tree()?;
        let keys = records.iter().flat_map(|(_, base, _)| list_keys(base));
        let keys = keys.filter(|(_, version)| excluded.contains(version));
        let superseded = repository.select_superseded_versions(&tree, &keys.collect())?;
        let purged = repository.list_purged_versions()?;
        let (mut lost_digests, mut lost_copies) = (std::collections::HashMap::new(), Vec::new());
        for (path, base, digest) in records {
            let keys = list_keys(&base);
            let is_purged = keys.iter().any(|key| purged.contains(key));
            // The history keeps an excluded version, so the file need not.
            let mut is_lost = keys.iter().any(|key| {
                missing.contains(&key.1)
                    || excluded.contains(&key.1) && !is_purged && !superseded.contains(key)
            });
            // One remaining version suffices only if it has all of the content, which no member of a merge has.
            for version in base.versions.iter().filter(|version| !is_absent(version)) {
                is_lost &= (repository.find_version(&tree, &base.source_path, version)?)
                    .is_none_or(|entry| *entry.content.get_digest() != digest);
            }
            // A conflict copy would be committed under its conflict name. It needs no commit if it shows a
            // colleague's live version, of which this device wrote only an excluded copy.
            if is_lost
                && base.source_path != path
                && !keys.iter().any(|key| missing.contains(&key.1))
            {
                let live = tree.list_live_entries(&base.source_path)?;
                is_lost = live
                    .iter()
                    .all(|entry| *entry.content.get_digest() != digest);
                lost_copies.push((path.clone(), base.source_path.clone(), digest));
            }
            if is_lost {
                if base.source_path == path && !is_purged {
                    lost_digests.insert(path.clone(), digest);
                }
                lost.purged_paths.extend(is_purged.then(|| path.clone()));
                lost.paths.insert(path);
            }
        }
        // Nor does it need one if the file at its source path is committed again with the same content.
        for (path, source_path, digest) in lost_copies {
            if lost_digests.get(&source_path) == Some(&digest) {
                lost.purged_paths.remove(&path);
                lost.paths.remove(&path);
            }
        }
        Ok(lost)
    }
}

impl StateUpdate {
    /// Stores `cursor` in `variable`.
    pub(super) fn set_cursor(&mut self, variable: Variable, cursor: &TreeCursor) {
        let mut bytes = Vec::new();
        cursor.encode(&mut bytes);
        self.variables.push((variable, Some(bytes)));
    }

    /// Notes that the records of this update are covered by `cursor`. While some base is lost, no
    /// cursor covers them all, and each command looks the bases up.
    pub(super) fn cover_records(&mut self, cursor: &TreeCursor, has_lost_bases: bool) {
        if has_lost_bases {
            self.variables.push((Variable::RecordCursor, None));
        } else {
            self.set_cursor(Variable::RecordCursor, cursor);
            self.variables.push((Variable::HasLostBases, None));
        }
    }
}
