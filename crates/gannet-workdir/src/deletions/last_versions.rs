//! Reads from the history what each deleted path contained last.

use std::collections::{BTreeMap, HashMap, HashSet, hash_map::Entry};

use gannet_content::Digest;
use gannet_core::{History, Locator, MAX_BODY_BYTES, RepositoryState, Role};
use gannet_local::{FileEntry, LogOptions};
use gannet_model::{
    Base, Change, Edit, FileData, LogEntry, LogEvent, MAX_CHANGES_PER_OPERATION, Payload, TreePath,
    VersionRef, estimate_change_bytes, history::Ancestry,
};

use crate::{FileManager, Result};

/// A version that was deleted and never edited.
pub(crate) struct DeletedVersion {
    pub entry: FileEntry,
    pub file: FileData,
    /// The highest of its deletions.
    pub deletion: DeletingOperation,
    /// The depth of the lowest of its deletions, which are concurrent.
    pub min_deletion_depth: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct DeletingOperation {
    pub version: VersionRef,
    locator: Locator,
    /// The index of its commit in [`DeletedFiles::additions`].
    pub commit_index: usize,
    pub is_purge: bool,
}

/// What a deleted path contained last.
pub(crate) struct DeletedFile {
    /// Ascending. There are several if they were concurrent.
    pub versions: Vec<DeletedVersion>,
    /// The highest deletion of the path.
    last_deletion: VersionRef,
}

#[derive(Default)]
pub(crate) struct DeletedFiles {
    pub files: BTreeMap<TreePath, DeletedFile>,
    /// For each commit that deleted one of `files`, the paths that it added, with their digests.
    pub additions: Vec<HashMap<TreePath, Digest>>,
    /// Whether a purge has deleted any file of the repository.
    pub has_purge_commit: bool,
}

/// The changes of one path.
#[derive(Default)]
struct PathChanges {
    /// The versions that a change with content supersedes.
    edited: HashSet<VersionRef>,
    /// The highest deletion of each version, and the depth of its lowest one.
    deletions: HashMap<VersionRef, (DeletingOperation, u64)>,
    /// What each revoked change supersedes, highest first.
    revoked: Vec<(VersionRef, Vec<VersionRef>)>,
    versions: Vec<(FileEntry, FileData)>,
}

/// What tells whether an operation is a part of the same commit as its predecessor.
struct CommitPart {
    locator: Locator,
    time_s: i64,
    message: String,
    first_path: Option<TreePath>,
    change_count: usize,
    byte_count: usize,
}

impl CommitPart {
    fn new(operation: &LogEntry, payload: &Payload) -> Self {
        let changes = payload.changes.iter();
        let record_sizes = payload.records.iter().map(|record| record.data.len());
        Self {
            locator: operation.locator,
            time_s: payload.time_s,
            message: payload.message.clone(),
            first_path: payload.changes.first().map(|change| change.path.clone()),
            change_count: payload.changes.len(),
            byte_count: (changes.map(|change| estimate_change_bytes(change, "")))
                .chain(record_sizes)
                .sum(),
        }
    }

    /// A commit is split, in path order, only if it exceeds the limits of one operation.
    fn is_continued_by(&self, next: &Self) -> bool {
        self.locator.sequence + 1 == next.locator.sequence
            && (self.time_s, &self.message) == (next.time_s, &next.message)
            && self.first_path < next.first_path
            && (self.change_count + next.change_count > MAX_CHANGES_PER_OPERATION
                || self.byte_count + next.byte_count > MAX_BODY_BYTES / 2)
    }
}

impl PathChanges {
    fn add_change(&mut self, operation: &LogEntry, change: &Change, deletion: DeletingOperation) {
        let supersedes = change.supersedes.iter().copied();
        if operation.is_revoked {
            self.revoked.push((deletion.version, supersedes.collect()));
        } else if let Some(file) = &change.file {
            self.edited.extend(supersedes);
            if !self.edited.contains(&deletion.version) {
                let entry = FileEntry::from_change(operation, change);
                self.versions
                    .extend(entry.map(|entry| (entry, file.clone())));
            }
        } else {
            for version in supersedes {
                // A device with a restored home may delete a version before it has received that again.
                let depth = deletion.version.depth.max(version.depth.saturating_add(1));
                let (_, min_depth) = self.deletions.entry(version).or_insert((deletion, depth));
                *min_depth = depth.min(*min_depth);
            }
        }
    }

    /// Returns the versions that no edit supersedes, in ascending order.
    fn into_deleted_versions(mut self) -> Vec<DeletedVersion> {
        // As in the tree, a change supersedes through revoked changes.
        for (version, supersedes) in self.revoked {
            if self.edited.contains(&version) {
                self.edited.extend(supersedes);
            } else if let Some(&deletion) = self.deletions.get(&version) {
                for version in supersedes {
                    self.deletions.entry(version).or_insert(deletion);
                }
            }
        }
        let versions = (self.versions.into_iter().rev()).filter_map(|(entry, file)| {
            let version = entry.base.versions[0];
            let (deletion, min_deletion_depth) = *self.deletions.get(&version)?;
            (!self.edited.contains(&version)).then_some(DeletedVersion {
                entry,
                file,
                deletion,
                min_deletion_depth,
            })
        });
        versions.collect()
    }
}

impl DeletedFile {
    /// Returns the versions that a restored file supersedes, so that it merges with concurrent edits of them.
    pub fn get_base(&self) -> Base {
        let versions = self.versions.iter().rev();
        Base {
            source_path: self.versions[0].entry.path.clone(),
            versions: (versions.map(|version| version.entry.base.versions[0])).collect(),
        }
    }

    /// Returns the edit that supersedes the deletion, which would otherwise conflict with the restored file.
    pub fn derive_deletion_edit(&self) -> Edit {
        let path = &self.versions[0].entry.path;
        Edit {
            path: path.clone(),
            file: None,
            base: Some(Base {
                source_path: path.clone(),
                versions: vec![self.last_deletion],
            }),
        }
    }

    pub fn has_different_contents(&self) -> bool {
        (self.versions.windows(2))
            .any(|pair| pair[0].entry.content.get_digest() != pair[1].entry.content.get_digest())
    }
}

fn is_in_ancestry(
    history: &dyn History,
    state: &RepositoryState,
    locator: &Locator,
    ancestry: &Ancestry,
) -> Result<bool> {
    Ok((state.locate(history, locator)?)
        .is_some_and(|(point, _)| point.sequence < ancestry.coverage.get_limit(point.branch)))
}

impl FileManager<'_> {
    /// Returns whether this device's last change of `path` is a deletion and no purge, which is concurrent with an edit
    /// of `path` and precedes no other deletion of it.
    pub(super) fn is_own_deletion_concurrent_with_edit(&self, path: &TreePath) -> Result<bool> {
        let own_key = self.repository.get_device().get_secret()?.get_peer_key();
        let options = LogOptions {
            path: Some(path.clone()),
            limit: None,
        };
        let (mut own_changes, mut other_changes) = (BTreeMap::new(), BTreeMap::new());
        (self.repository).for_each_log_entry(&options, |operation| {
            if let LogEvent::Changed(payload) = &operation.event
                && let Some(change) = payload.changes.iter().find(|change| change.path == *path)
            {
                let version = VersionRef::new(operation.depth, &operation.locator.id);
                if operation.author.signing == own_key {
                    let is_deletion =
                        change.file.is_none() && payload.message != Self::PURGE_MESSAGE;
                    own_changes.insert(version, (operation.locator, is_deletion));
                } else if !operation.is_revoked {
                    other_changes.insert(version, (operation.locator, change.file.is_some()));
                }
            }
            Ok(())
        })?;
        let Some((_, (deletion, true))) = own_changes.pop_last() else {
            return Ok(false);
        };
        let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
        let deletion_ancestry = Ancestry::find(history, &state, &deletion)?;
        // Once a change follows the deletion, so does the rest of its log.
        let (mut following_logs, mut has_concurrent_edit) = (HashSet::new(), false);
        for (locator, is_edit) in other_changes.into_values() {
            if is_edit && has_concurrent_edit
                || is_in_ancestry(history, &state, &locator, &deletion_ancestry)?
            {
                continue;
            }
            if following_logs.contains(&locator.log)
                || is_in_ancestry(
                    history,
                    &state,
                    &deletion,
                    &Ancestry::find(history, &state, &locator)?,
                )?
            {
                if !is_edit {
                    return Ok(false);
                }
                following_logs.insert(locator.log);
            } else {
                has_concurrent_edit |= is_edit;
            }
        }
        Ok(has_concurrent_edit)
    }

    /// Returns what the paths of `last_deletions`, each given with its highest deletion, contained last.
    pub(crate) fn load_deleted_files(
        &self,
        last_deletions: HashMap<TreePath, VersionRef>,
    ) -> Result<DeletedFiles> {
        let mut deleted = DeletedFiles::default();
        if last_deletions.is_empty() {
            return Ok(deleted);
        }
        let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
        let mut changes = HashMap::<TreePath, PathChanges>::new();
        // By log, the earliest operation seen, the additions of its commit, and that commit's index once it has one.
        let mut commits = HashMap::<_, (CommitPart, Vec<_>, Option<usize>)>::new();
        (self.repository).for_each_log_entry(&LogOptions::default(), |operation| {
            let LogEvent::Changed(payload) = &operation.event else {
                return Ok(());
            };
            let is_purge = payload.message == Self::PURGE_MESSAGE
                && payload.changes.iter().all(|change| change.file.is_none())
                && (state.locate(history, &operation.locator)?)
                    .and_then(|(point, _)| state.get_grant(&state.get_branch(point.branch).grant))
                    .is_some_and(|grant| grant.role >= Role::Admin);
            deleted.has_purge_commit |= is_purge;
            let part = CommitPart::new(&operation, payload);
            let (mut additions, mut commit_index) = (commits.remove(&operation.locator.log))
                .filter(|(next, ..)| part.is_continued_by(next))
                .map(|(_, additions, index)| (additions, index))
                .unwrap_or_default();
            for change in &payload.changes {
                if let Some(file) = change.file.as_ref()
                    && change.supersedes.is_empty()
                {
                    additions.push((change.path.clone(), *file.content.to_ref().get_digest()));
                }
                if !last_deletions.contains_key(&change.path) {
                    continue;
                }
                if change.file.is_none() && commit_index.is_none() {
                    commit_index = Some(deleted.additions.len());
                    deleted.additions.push(HashMap::new());
                }
                let deletion = DeletingOperation {
                    version: VersionRef::new(operation.depth, &operation.locator.id),
                    locator: operation.locator,
                    commit_index: commit_index.unwrap_or_default(),
                    is_purge,
                };
                (changes.entry(change.path.clone()).or_default())
                    .add_change(&operation, change, deletion);
            }
            if let Some(index) = commit_index {
                deleted.additions[index].extend(additions.drain(..));
            }
            commits.insert(operation.locator.log, (part, additions, commit_index));
            Ok(())
        })?;
        let mut ancestries = HashMap::new();
        let mut is_ancestor = |earlier: &DeletingOperation, later: &DeletingOperation| {
            if earlier.version.depth >= later.version.depth {
                return Result::<_>::Ok(false);
            }
            let ancestry = match ancestries.entry(later.version) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(Ancestry::find(history, &state, &later.locator)?)
                }
            };
            is_in_ancestry(history, &state, &earlier.locator, ancestry)
        };
        for (path, path_changes) in changes {
            // A version that was already deleted when another one was is no part of the last content.
            let mut versions = path_changes.into_deleted_versions();
            versions.sort_by_key(|version| std::cmp::Reverse(version.deletion.version));
            let mut latest = Vec::<DeletedVersion>::new();
            'versions: for version in versions {
                for later in &latest {
                    if is_ancestor(&version.deletion, &later.deletion)? {
                        continue 'versions;
                    }
                }
                latest.push(version);
            }
            latest.sort_by_key(|version| version.entry.base.versions[0]);
            if !latest.is_empty() {
                let file = DeletedFile {
                    versions: latest,
                    last_deletion: last_deletions[&path],
                };
                deleted.files.insert(path, file);
            }
        }
        Ok(deleted)
    }
}
