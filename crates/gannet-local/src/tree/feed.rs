//! The change feed: which visible files may differ from what a consumer has seen.
//!
//! A visible file changes through an operation on its path, which the index finds by position, or through the names
//! that this device gives to concurrent versions, of which the cursor has a digest per path. A view of all live versions is a function
//! of those, so it needs none. A consumer also adds the files whose content has arrived, and any that its own inputs affect.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use gannet_core::{
    codec::{DecodeError, Reader, Writer},
    transfer::RootCursor,
};
use gannet_model::TreePath;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    FileEntry, Tree, TreeCursor, merge_sorted,
    pages::{Filter, count_changed_pages},
};
use crate::{LocalRepository, Result};

/// A consumer that has visited fewer files and index pages need not store its cursor, so that a small sync writes nothing.
pub const MAX_UNSTORED_VISIT_COUNT: usize = 64;

/// The tree that a consumer has seen. It is bound to the history's digest and to the generation of the index.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedCursor {
    versions: TreeCursor,
    /// A digest of the visible file at each path of an unmerged conflict, and at each conflict name.
    names: BTreeMap<TreePath, u64>,
}

/// A superset of the paths that have changed after a [`FeedCursor`].
#[derive(Clone, Debug)]
pub struct TreeChanges {
    /// It has each path that a segment above this position changes.
    position: u64,
    other_paths: BTreeSet<TreePath>,
    is_partial: bool,
}

/// What [`TreeChanges::add_completed_files`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completions {
    /// No root has become complete.
    None,
    /// Each such root belongs to a path of the changes.
    CurrentVersions,
    /// One also belongs to a superseded version of some path.
    EarlierVersions,
    /// The block store does not contain the cursor, so any root may have become complete.
    Unknown,
}

impl FeedCursor {
    /// Appends the encoding of this value to `output`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        self.versions.encode(output);
        output.write_list(&Vec::from_iter(&self.names), |output, (path, digest)| {
            output.write_bytes(path.as_bytes());
            output.write_raw(&digest.to_le_bytes());
        });
    }

    /// Reads a value that [`Self::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let versions = TreeCursor::decode(reader)?;
        let names = reader.read_list("conflict name count", reader.len(), |reader| {
            Ok((
                TreePath::decode(reader)?,
                u64::from_le_bytes(reader.read_array()?),
            ))
        })?;
        Ok(Self {
            versions,
            names: BTreeMap::from_iter(names),
        })
    }
}

impl TreeChanges {
    /// Returns false if any path may differ, including one that the tree has never had. The consumer then discards what it knows.
    pub fn is_partial(&self) -> bool {
        self.is_partial
    }

    /// Returns [`Tree::count_pages_after`] for these changes.
    pub fn count_pages(&self, tree: &Tree) -> Result<usize> {
        tree.count_pages_after(self.position)
    }

    /// Adds `paths`.
    pub fn add_paths(&mut self, paths: impl IntoIterator<Item = TreePath>) {
        self.other_paths.extend(paths);
    }

    /// Adds the paths that a segment above `position` changes, and the conflict copies of `tree` that such a segment wrote.
    pub fn add_paths_after(&mut self, tree: &Tree, position: u64) -> Result<()> {
        self.position = self.position.min(position);
        let copies = tree
            .iter_conflict_copies()?
            .filter(|copy| copy.position > position);
        self.add_paths(copies.map(|copy| copy.path.clone()));
        Ok(())
    }

    /// Adds the files of `tree`, which is of `repository`, whose root has become complete after `since`.
    /// It reads the files in blocks that have changed since the oldest such root was written.
    pub fn add_completed_files(
        &mut self,
        repository: &LocalRepository,
        tree: &Tree,
        since: &RootCursor,
    ) -> Result<Completions> {
        let (id, device) = (repository.get_id(), repository.get_device());
        let roots = match device.get_block_store()?.list_completed_roots(&id, since)? {
            None => return Ok(Completions::Unknown),
            Some(roots) if roots.is_empty() => return Ok(Completions::None),
            Some(roots) => roots,
        };
        // Each path with a root that is first named above the position is among these changes or later ones.
        let (mut older_roots, mut start) = (HashSet::new(), self.position);
        for (root, position) in roots
            .iter()
            .zip(device.get_store()?.find_roots(&id, &roots)?)
        {
            if let Some(position) = position.filter(|position| *position <= self.position) {
                older_roots.insert(*root);
                start = start.min(position.saturating_sub(1));
            }
        }
        let mut matched_roots = HashSet::new();
        if !older_roots.is_empty() {
            for entry in tree.iter_block_files_after(start)? {
                let entry = entry?;
                if let Some(root) = entry
                    .content
                    .get_root()
                    .filter(|root| older_roots.contains(root))
                {
                    matched_roots.insert(root);
                    self.other_paths.insert(entry.path);
                }
            }
        }
        Ok(match matched_roots.len() == older_roots.len() {
            true => Completions::CurrentVersions,
            false => Completions::EarlierVersions,
        })
    }
}

impl Tree {
    /// Returns the changes after `since`, and the cursor of this tree. They are complete without a cursor, and after a
    /// change of the membership, a restore of the history or a reset of the index.
    pub fn read_feed(&self, since: Option<&FeedCursor>) -> Result<(TreeChanges, FeedCursor)> {
        let layout = self.get_layout()?;
        let named = layout
            .named
            .iter()
            .map(|(path, entry)| (path, entry.as_ref()));
        let copies = layout
            .copies
            .iter()
            .map(|(path, entry)| (path, Some(entry)));
        let cursor = FeedCursor {
            versions: self.get_history_cursor(),
            names: BTreeMap::from_iter(
                (named.chain(copies)).map(|(path, entry)| (path.clone(), compute_digest(entry))),
            ),
        };
        let changes = match since {
            Some(since) if self.continues_versions(&since.versions)? => {
                let list_differences = |left: &FeedCursor, right: &FeedCursor| {
                    let names = left.names.iter();
                    let names =
                        names.filter(|(path, digest)| right.names.get(*path) != Some(digest));
                    Vec::from_iter(names.map(|(path, _)| path.clone()))
                };
                let paths = [
                    list_differences(since, &cursor),
                    list_differences(&cursor, since),
                ];
                TreeChanges {
                    position: since.versions.history.position,
                    other_paths: paths.into_iter().flatten().collect(),
                    is_partial: true,
                }
            }
            _ => TreeChanges {
                position: 0,
                other_paths: cursor.names.keys().cloned().collect(),
                is_partial: false,
            },
        };
        Ok((changes, cursor))
    }

    /// Returns the number of index pages that a search for files in blocks above `position` reads, even if they have none.
    /// From position 0 it reads only pages that have such a file.
    pub fn count_pages_after(&self, position: u64) -> Result<usize> {
        match self.get_connection().filter(|_| position > 0) {
            Some(connection) => self.check(count_changed_pages(connection, position)),
            None => Ok(0),
        }
    }

    /// Returns the paths of `changes`, ascending.
    pub fn list_paths_in(&self, changes: &TreeChanges) -> Result<Vec<TreePath>> {
        self.iter_paths_in(changes, Filter::ChangedAfter(changes.position))?
            .collect()
    }

    /// Iterates over those of [`Self::iter_block_files`] whose path is among `changes`.
    pub fn iter_block_files_in<'a>(
        &'a self,
        changes: &'a TreeChanges,
    ) -> Result<impl Iterator<Item = Result<FileEntry>> + 'a> {
        let list_files = |path: Result<TreePath>| -> Result<_> {
            let mut files = (self.get_file(&path?)?)
                .map_or(Ok(Vec::new()), |entry| self.list_members(entry))?;
            files.retain(|entry| entry.content.get_root().is_some());
            Ok(files)
        };
        let paths = self.iter_paths_in(changes, Filter::BlocksChangedAfter(changes.position))?;
        Ok(paths.map(list_files).flat_map(|files| {
            let (files, error) =
                files.map_or_else(|error| (Vec::new(), Some(error)), |files| (files, None));
            files.into_iter().map(Ok).chain(error.map(Err))
        }))
    }

    fn iter_paths_in<'a>(
        &'a self,
        changes: &'a TreeChanges,
        filter: Filter<'a>,
    ) -> Result<impl Iterator<Item = Result<TreePath>> + 'a> {
        let paths = (self.scan(filter)?.map(|state| state.map(|(path, _)| path)))
            .filter(|path| !matches!(path, Ok(path) if changes.other_paths.contains(path)));
        Ok(merge_sorted(
            paths,
            changes.other_paths.iter().cloned(),
            |path| path,
        ))
    }

    /// Returns whether only operations above `since`, which is a result of [`Self::get_history_cursor`], have changed the live versions.
    pub(super) fn continues_versions(&self, since: &TreeCursor) -> Result<bool> {
        let current = self.get_history_cursor();
        Ok(current == *since
            || current.conflict_digest == since.conflict_digest
                && self.is_extension(&since.history)?)
    }

    /// Returns whether more than one segment changes `path`.
    pub fn has_earlier_changes(&self, path: &TreePath) -> Result<bool> {
        let state = self.read_state(path)?;
        Ok(state.has_archived_positions || !state.earlier_positions.is_empty())
    }
}

fn compute_digest(entry: Option<&FileEntry>) -> u64 {
    let mut bytes = Vec::new();
    if let Some(entry) = entry {
        entry.base.encode(&mut bytes);
        bytes.write_raw(entry.content.get_digest());
        bytes.write_u8(entry.executable.into());
    }
    xxh3_64(&bytes)
}
