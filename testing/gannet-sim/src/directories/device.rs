//! A working directory in memory. Its commit and checkout take each decision from `gannet-workdir-rules`
//! and the production tree, and only carry them out.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    rc::Rc,
};

use gannet::{Base, Edit, FileEntry, FileSet, TreePath, VersionRef};
use gannet_core::BlockId;
use gannet_model::derive_changes;
use gannet_workdir_rules::{
    Difference, EarlierBases, SaveEvidence, UpdateChanges, find_origin, list_rewritten_paths,
    may_reuse_keys, read_slice_range,
};

use super::dataset::Blob;
use crate::{
    Violation,
    replica::{Replica, describe_file, describe_held_file},
};

pub(super) struct Device {
    pub replica: Replica,
    pub blobs: BTreeMap<BlockId, Rc<Blob>>,
    pub files: BTreeMap<TreePath, File>,
    pub records: BTreeMap<TreePath, Record>,
    /// How applications hold files, by the path of the file or of any part of its set.
    pub uses: BTreeMap<TreePath, FileUse>,
    pub has_access_times: bool,
    /// The cases that the current step exercised.
    pub cases: Vec<&'static str>,
    /// The versions that it has committed.
    pub versions: BTreeMap<(TreePath, VersionRef), Version>,
    /// The base and the update of each open database for which the version graph allowed an update in the current step.
    pub linear_updates: Vec<[Base; 2]>,
    /// The paths whose file was deleted unread since the last commit.
    pub unread_deletions: BTreeSet<TreePath>,
    /// Each with whether provably nothing had read its file.
    removed_records: BTreeMap<TreePath, (Record, bool)>,
    update_changes: BTreeMap<TreePath, UpdateChanges>,
}

pub(super) struct Version {
    /// `None` for a deletion.
    pub root: Option<BlockId>,
    pub parents: Vec<VersionRef>,
}

#[derive(Clone)]
pub(super) struct File {
    pub blob: Rc<Blob>,
    /// Whether its inode was checked out and has not been read since.
    pub is_unread: bool,
    /// Whether a rename put it here since the last commit.
    pub is_moved: bool,
}

#[derive(Clone)]
pub(super) struct Record {
    pub blob: Rc<Blob>,
    pub base: Base,
    earlier_bases: EarlierBases,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FileUse {
    /// Open for writing, or with a lock file.
    Locked,
    DatabaseConnection,
}

struct Evidence<'a> {
    file: &'a File,
    bases: Vec<Rc<Blob>>,
}

impl Device {
    pub fn new(replica: Replica, has_access_times: bool) -> Self {
        Self {
            replica,
            blobs: BTreeMap::new(),
            files: BTreeMap::new(),
            records: BTreeMap::new(),
            uses: BTreeMap::new(),
            has_access_times,
            cases: Vec::new(),
            versions: BTreeMap::new(),
            linear_updates: Vec::new(),
            unread_deletions: BTreeSet::new(),
            removed_records: BTreeMap::new(),
            update_changes: BTreeMap::new(),
        }
    }

    pub fn list_entries(&mut self) -> Result<Vec<FileEntry>, Violation> {
        self.replica.list_files(|path| {
            let Record { blob, base, .. } = self.records.get(path)?;
            Some(describe_held_file(&describe_blob(blob), base))
        })
    }

    /// Returns whether `path` has a file that differs from its record.
    pub fn is_edited(&self, path: &TreePath) -> bool {
        self.files.get(path).is_some_and(|file| {
            file.is_moved
                || (self.records.get(path)).is_none_or(|record| record.blob.root != file.blob.root)
        })
    }

    /// Commits every change, and returns the paths that got a stale save or a deletion of an unread update.
    /// Each leaves a live version that the device's next version of that path does not supersede.
    pub fn commit(&mut self) -> Result<Vec<TreePath>, Violation> {
        let entries = self.list_entries()?;
        let is_live = |base: &Base| entries.iter().any(|entry| entry.base.overlaps(base));
        let (mut edits, mut written, mut stale_paths) = (Vec::new(), Vec::new(), Vec::new());
        for unit in group_units(self.files.keys()) {
            if !unit.iter().any(|path| self.is_edited(path)) {
                continue;
            }
            let mut stale_versions = None;
            for path in &unit {
                stale_versions = stale_versions.or(self.find_stale_versions(path)?);
            }
            for path in unit {
                let mut base = self.records.get(&path).map(|record| record.base.clone());
                if let Some((base, versions)) = base.as_mut().zip(stale_versions.clone()) {
                    base.versions = versions;
                    stale_paths.push(base.source_path.clone());
                    self.cases.push("commit: stale save");
                }
                written.push((
                    path.clone(),
                    self.files[&path].blob.clone(),
                    EarlierBases::default(),
                ));
                edits.push(create_edit(&path, Some(&self.files[&path].blob), base));
            }
        }
        let unread_deletions = std::mem::take(&mut self.unread_deletions);
        for (path, mut record) in self
            .records
            .extract_if(.., |path, _| !self.files.contains_key(path))
        {
            let mut base = record.base.clone();
            if unread_deletions.contains(&path)
                && record.earlier_bases.protects_from_deletion(false)
            {
                base.versions = record.earlier_bases.get_superseded(0).to_vec();
                record.earlier_bases.allow_deletion();
                stale_paths.push(base.source_path.clone());
                self.cases.push("commit: deletion of an unread update");
            }
            // The version before an unread update may be a live one, in a conflict copy.
            let is_committed = is_live(&record.base) && (base == record.base || !is_live(&base));
            edits.extend(is_committed.then(|| create_edit(&path, None, Some(base))));
            let is_unread = unread_deletions.contains(&path);
            self.removed_records.insert(path, (record, is_unread));
        }
        let Ok(rewritten_paths) =
            list_rewritten_paths::<Infallible>(&edits, |path| Ok(self.records.contains_key(path)));
        for path in rewritten_paths {
            let record = self.records[&path].clone();
            edits.push(create_edit(&path, Some(&record.blob), Some(record.base)));
            written.push((path, record.blob, record.earlier_bases));
            self.cases.push("commit: plain file written again");
        }
        if edits.is_empty() {
            return Ok(stale_paths);
        }
        let changes = derive_changes(edits.clone())?;
        let versions = Vec::from_iter(self.replica.commit_edits(edits)?);
        for change in changes {
            let written_blob = (written.iter()).find(|(path, ..)| *path == change.path);
            let root = written_blob.map(|(_, blob, _)| blob.root);
            let parents = change.supersedes;
            (self.versions).insert((change.path, versions[0]), Version { root, parents });
        }
        for (path, blob, earlier_bases) in written {
            let (source_path, versions) = (path.clone(), versions.clone());
            let base = Base {
                source_path,
                versions,
            };
            self.blobs.insert(blob.root, blob.clone());
            // The mark is relative to the recorded modification time, which a save changes.
            if self.is_edited(&path) {
                (self.files.entry(path.clone())).and_modify(|file| file.is_unread = false);
            }
            self.records.insert(
                path,
                Record {
                    blob,
                    base,
                    earlier_bases,
                },
            );
        }
        self.files
            .values_mut()
            .for_each(|file| file.is_moved = false);
        Ok(stale_paths)
    }

    /// Updates each file or file set that may move, and for which `has_space` returns true.
    pub fn check_out(&mut self, mut has_space: impl FnMut() -> bool) -> Result<(), Violation> {
        let all_entries = self.list_entries()?;
        let entries = BTreeMap::from_iter(all_entries.iter().map(|entry| (&entry.path, entry)));
        for unit in group_units(entries.keys().copied().chain(self.records.keys())) {
            let mut updates =
                Vec::from_iter(unit.iter().map(|path| entries.get(path).copied().cloned()));
            let get_root = |entry: &Option<FileEntry>| entry.as_ref()?.content.get_root();
            let is_outdated = (unit.iter().zip(&updates)).any(|(path, entry)| {
                self.records.get(path).map(|record| record.blob.root) != get_root(entry)
            });
            if is_outdated {
                if let [Some(entry)] = &mut updates[..] {
                    self.select_complete_version(entry)?;
                }
                if !updates
                    .iter()
                    .flatten()
                    .all(|entry| self.has_content(entry))
                {
                    self.cases.push("checkout: waits for content");
                    continue;
                }
                let mut blocking_reason = (!has_space()).then_some("checkout: disk full");
                for (path, entry) in unit.iter().zip(&updates) {
                    blocking_reason = blocking_reason.or(self.find_blocking_reason(
                        path,
                        entry.as_ref(),
                        &all_entries,
                    )?);
                }
                let lacks_unchanged_part = (unit.iter().zip(&updates)).any(|(path, entry)| {
                    !self.files.contains_key(path)
                        && (self.records.get(path))
                            .is_some_and(|record| Some(record.blob.root) == get_root(entry))
                });
                if let Some(case) =
                    blocking_reason.or(lacks_unchanged_part.then_some("checkout: part missing"))
                {
                    self.cases.push(case);
                    continue;
                }
            }
            (unit.into_iter().zip(updates)).for_each(|(path, entry)| self.install(path, entry));
        }
        Ok(())
    }

    fn find_stale_versions(
        &mut self,
        path: &TreePath,
    ) -> Result<Option<Vec<VersionRef>>, Violation> {
        let (file, Some(record)) = (&self.files[path], self.records.get(path)) else {
            return Ok(None);
        };
        let source_path = &record.base.source_path;
        let live_entries = self.replica.tree.list_live_entries(source_path)?;
        let has_missing_source = (self.records.iter()).any(|(path, record)| {
            record.blob.root == file.blob.root && !self.files.contains_key(path)
        });
        if record.blob.root == file.blob.root
            || file.is_moved
                && has_missing_source
                && (live_entries.iter())
                    .any(|entry| entry.content.get_root() == Some(file.blob.root))
        {
            return Ok(None);
        }
        let read_saved =
            |offset, buffer: &mut [u8]| read_slice_range(&file.blob.bytes, offset, buffer);
        let recorded_save = (self.update_changes.get(path))
            .filter(|changes| {
                *changes.get_digest() == record.blob.root.0 && record.has_earlier_base()
            })
            .and_then(|changes| {
                changes.compare_save(
                    (source_path, &record.earlier_bases),
                    &read_saved,
                    file.blob.bytes.len() as u64,
                )
            });
        if recorded_save.is_some_and(|save| save.is_edit_of_current(file.is_unread)) {
            self.cases.push("commit: save accepted by recorded changes");
            return Ok(None);
        }
        let mut bases = vec![record.blob.clone()];
        for versions in record.earlier_bases.iter() {
            let entry = self.replica.find_version(source_path, &versions[0])?;
            let root = entry.and_then(|entry| entry.content.get_root());
            bases.push(self.blobs[&root.expect("a base is a version in blocks")].clone());
        }
        let stale = find_origin(&Evidence { file, bases }).into_stale_save();
        Ok(stale.map(|stale| {
            record
                .earlier_bases
                .get_superseded(stale.base_index - 1)
                .to_vec()
        }))
    }

    /// Replaces `entry`, if its content is absent, with the newest complete version that the file may move to.
    fn select_complete_version(&mut self, entry: &mut FileEntry) -> Result<(), Violation> {
        if self.has_content(entry) || entry.is_conflict() {
            return Ok(());
        }
        let mut base = entry.base.clone();
        base.versions = (self.records.get(&entry.path))
            .map_or(Vec::new(), |record| record.base.versions.clone());
        let graph = self.replica.load_version_graph(&base)?;
        for version in graph.list_intermediate_versions(&base.versions, &entry.base.versions) {
            if let Some(older) = self.replica.find_version(&entry.path, &version)?
                && self.has_content(&older)
            {
                self.cases.push("checkout: intermediate version");
                *entry = older;
                break;
            }
        }
        Ok(())
    }

    fn find_blocking_reason(
        &mut self,
        path: &TreePath,
        update: Option<&FileEntry>,
        entries: &[FileEntry],
    ) -> Result<Option<&'static str>, Violation> {
        let base = self.records.get(path).map(|record| &record.base);
        let has_moved =
            |base| (entries.iter()).any(|entry| entry.path != *path && entry.base.overlaps(base));
        if self.is_edited(path) || !self.files.contains_key(path) && base.is_some_and(has_moved) {
            return Ok(Some("checkout: uncommitted edit"));
        }
        Ok(match (self.uses.get(path), base.zip(update)) {
            (None, _) => None,
            (Some(FileUse::Locked), _) => Some("checkout: file in use"),
            (Some(FileUse::DatabaseConnection), Some((base, update)))
                if (self.replica.load_version_graph(base)?)
                    .is_linear_update(&base.versions, &update.base.versions) =>
            {
                (self.linear_updates).push([base.clone(), update.base.clone()]);
                if self.may_reuse_keys(path, update) {
                    return Ok(Some("checkout: open database kept"));
                }
                self.cases.push("checkout: open database updated");
                None
            }
            (Some(FileUse::DatabaseConnection), _) => Some("checkout: open database kept"),
        })
    }

    fn may_reuse_keys(&self, path: &TreePath, update: &FileEntry) -> bool {
        let new = &self.blobs[&BlockId(*update.content.get_digest())];
        may_reuse_keys(
            &|offset, buffer| read_slice_range(&self.records[path].blob.bytes, offset, buffer),
            &|offset, buffer| read_slice_range(&new.bytes, offset, buffer),
            &|_| true,
        )
    }

    fn install(&mut self, path: TreePath, entry: Option<FileEntry>) {
        let old = self.records.remove(&path);
        let Some(FileEntry { base, content, .. }) = entry else {
            let is_unread = self.files.remove(&path).is_some_and(|file| file.is_unread)
                || self.unread_deletions.remove(&path);
            self.removed_records
                .extend(old.map(|old| (path, (old, is_unread))));
            return;
        };
        let blob = self.blobs[&BlockId(*content.get_digest())].clone();
        let earlier_bases = match old.clone() {
            Some(old) if old.blob.root == blob.root => old.earlier_bases,
            old => {
                let was_deleted_unread = self.unread_deletions.remove(&path);
                let is_unread = self.has_access_times && !self.uses.contains_key(&path);
                let file = File {
                    blob: blob.clone(),
                    is_unread,
                    is_moved: false,
                };
                let was_unread =
                    (self.files.insert(path.clone(), file)).is_some_and(|file| file.is_unread);
                let old = old.map(|old| (old, was_unread || was_deleted_unread));
                match old.or_else(|| self.removed_records.remove(&path)) {
                    None => EarlierBases::default(),
                    // The same version returns.
                    Some((old, _)) if old.blob.root == blob.root && old.base.overlaps(&base) => {
                        old.earlier_bases
                    }
                    Some((old, was_unread)) => {
                        (old.earlier_bases).with_replaced(&old.base.versions, was_unread)
                    }
                }
            }
        };
        if let Some(old) = old.filter(|old| old.blob.root != blob.root) {
            let previous = (self.update_changes.remove(&path))
                .filter(|changes| *changes.get_digest() == old.blob.root.0);
            let changes = compute_difference(&old.blob.bytes, &blob.bytes).map(|difference| {
                UpdateChanges::add_update(
                    previous,
                    &earlier_bases,
                    (&old.base.versions, &blob.root.0),
                    difference,
                )
            });
            self.update_changes
                .extend(changes.map(|changes| (path.clone(), changes)));
        }
        self.records.insert(
            path,
            Record {
                blob,
                base,
                earlier_bases,
            },
        );
    }

    fn has_content(&self, entry: &FileEntry) -> bool {
        self.blobs
            .contains_key(&BlockId(*entry.content.get_digest()))
    }
}

impl Record {
    pub fn protects_from_deletion(&self) -> bool {
        self.earlier_bases.protects_from_deletion(false)
    }

    pub fn has_earlier_base(&self) -> bool {
        !self.earlier_bases.is_empty()
    }
}

impl SaveEvidence for Evidence<'_> {
    fn list_base_sizes(&self) -> Vec<u64> {
        Vec::from_iter(self.bases.iter().map(|blob| blob.bytes.len() as u64))
    }

    fn starts_with_base(&self, index: usize) -> bool {
        self.file.blob.bytes.starts_with(&self.bases[index].bytes)
    }

    fn read_saved(&self) -> Option<Vec<u8>> {
        Some(self.file.blob.bytes.clone())
    }

    fn read_base(&self, index: usize) -> Option<Vec<u8>> {
        Some(self.bases[index].bytes.clone())
    }

    fn is_update_unread(&self) -> bool {
        self.file.is_unread
    }
}

/// Returns the files and file sets among `paths`.
pub(super) fn group_units<'a>(paths: impl Iterator<Item = &'a TreePath>) -> Vec<Vec<TreePath>> {
    let mut units = BTreeMap::<_, BTreeSet<_>>::new();
    for path in paths {
        let stem = FileSet::find(path).map_or(path.as_str(), |set| set.stem);
        units.entry(stem).or_default().insert(path.clone());
    }
    units.into_values().map(Vec::from_iter).collect()
}

fn compute_difference(old: &[u8], new: &[u8]) -> Option<Difference> {
    Difference::from_texts(old, new).ok()?.or_else(|| {
        Difference::from_databases(
            &|offset, buffer| read_slice_range(old, offset, buffer),
            &|offset, buffer| read_slice_range(new, offset, buffer),
            &|_| true,
        )
    })
}

fn create_edit(path: &TreePath, blob: Option<&Rc<Blob>>, base: Option<Base>) -> Edit {
    Edit {
        path: path.clone(),
        file: blob.map(|blob| describe_blob(blob)),
        base,
    }
}

fn describe_blob(blob: &Blob) -> gannet::FileData {
    describe_file(blob.root, blob.root.0, blob.bytes.len() as u64)
}
