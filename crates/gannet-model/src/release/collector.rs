//! Derives the file versions of a log, and what superseded each, by the tree's rule: a version is live
//! if its operation is effective and no effective change supersedes it, directly or through revoked changes.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use gannet_core::{Locator, PeerKey};

use super::FileVersion;
use crate::{LogEntry, LogEvent, TreePath, VersionRef};

/// Collects the file versions of a log that is read in descending canonical order.
///
/// That order is not causal: after a home was restored, a change can supersede a deeper version.
#[derive(Default)]
pub struct VersionCollector {
    operations: Vec<CollectedOperation>,
}

struct CollectedOperation {
    reference: VersionRef,
    locator: Locator,
    author: PeerKey,
    time_s: i64,
    is_revoked: bool,
    /// By path, what it supersedes. Paths are ascending, as in a payload.
    supersedes: Vec<(TreePath, Vec<VersionRef>)>,
    versions: Vec<FileVersion>,
}

/// The effective operations that superseded one change.
struct Successors<'a> {
    first: &'a CollectedOperation,
    /// The end of the chain of first successors.
    last: &'a CollectedOperation,
    /// Those beside `first` that name the change itself.
    concurrent: Vec<Locator>,
    /// Whether a deeper one names the change itself.
    is_direct: bool,
}

impl VersionCollector {
    /// Adds the versions of `entry`, which precedes the earlier ones in the canonical order.
    pub fn add_entry(&mut self, entry: LogEntry) {
        let LogEvent::Changed(payload) = entry.event else {
            return;
        };
        let deletions = (payload.changes.iter()).filter(|change| change.file.is_none());
        let deleted_paths = Vec::from_iter(deletions.map(|change| change.path.clone()));
        let deleted_paths = (!deleted_paths.is_empty()).then(|| Arc::from(deleted_paths));
        let (mut supersedes, mut versions) = (Vec::new(), Vec::new());
        for change in payload.changes {
            versions.extend(change.file.map(|file| FileVersion {
                superseded: None,
                last_successor: None,
                concurrent_successors: Box::default(),
                is_superseded_indirectly: false,
                is_in_conflict: false,
                rename_sources: (deleted_paths.clone()).filter(|_| change.supersedes.is_empty()),
                merged_versions: match entry.is_revoked && change.supersedes.len() > 1 {
                    true => change.supersedes[..].into(),
                    false => Box::default(),
                },
                path: change.path.clone(),
                operation: entry.locator,
                depth: entry.depth,
                author: entry.author.signing,
                content: file.content.to_ref(),
                size: file.size,
                mtime_ns: file.mtime_ns,
                executable: file.executable,
                is_excluded: entry.is_revoked,
            }));
            if !change.supersedes.is_empty() {
                supersedes.push((change.path, change.supersedes));
            }
        }
        versions.shrink_to_fit();
        self.operations.push(CollectedOperation {
            reference: VersionRef::new(entry.depth, &entry.locator.id),
            locator: entry.locator,
            author: entry.author.signing,
            time_s: payload.time_s,
            is_revoked: entry.is_revoked,
            supersedes,
            versions,
        });
    }

    /// Returns the versions, newest first: each precedes those that its operation supersedes.
    /// `conflict_paths` are the paths that the tree lists as conflicts.
    pub fn finish(mut self, mut conflict_paths: HashSet<TreePath>) -> Vec<FileVersion> {
        let indexes = HashMap::from_iter(
            (self.operations.iter().enumerate()).map(|(index, item)| (item.reference, index)),
        );
        let order = self.sort_causally(&indexes);
        let mut versions = Vec::new();
        for &index in order.iter().rev() {
            versions.append(&mut self.operations[index].versions);
        }
        let successors = self.find_successors(&order, &indexes);
        let mut digests = HashMap::new();
        for version in &mut versions {
            let reference = VersionRef::new(version.depth, &version.operation.id);
            if let Some(Successors {
                first,
                last,
                concurrent,
                is_direct,
            }) = successors.get(&(&version.path, reference))
            {
                version.superseded = Some((first.locator, first.time_s));
                version.last_successor = Some((last.locator, last.author));
                version.concurrent_successors = concurrent[..].into();
                version.is_superseded_indirectly = !is_direct;
            }
        }
        for version in versions.iter().filter(|version| version.is_current()) {
            let digest = version.content.get_digest();
            if *digests.entry(&version.path).or_insert(digest) != digest {
                conflict_paths.insert(version.path.clone());
            }
        }
        for version in &mut versions {
            version.is_in_conflict = conflict_paths.contains(&version.path);
        }
        versions
    }

    /// Returns the indexes of the operations in ascending canonical order, except that each follows those that it supersedes.
    fn sort_causally(&self, indexes: &HashMap<VersionRef, usize>) -> Vec<usize> {
        let (mut order, mut is_visited) = (Vec::new(), vec![false; self.operations.len()]);
        let mut stack = Vec::from_iter((0..self.operations.len()).map(|index| (index, false)));
        while let Some((index, is_expanded)) = stack.pop() {
            if is_expanded {
                order.push(index);
            } else if !std::mem::replace(&mut is_visited[index], true) {
                stack.push((index, true));
                let targets = self.operations[index].supersedes.iter();
                let targets = targets.flat_map(|(_, targets)| targets);
                stack.extend(targets.filter_map(|target| Some((*indexes.get(target)?, false))));
            }
        }
        order
    }

    /// Returns the successors of each superseded change. `order` is the result of [`Self::sort_causally`].
    fn find_successors(
        &self,
        order: &[usize],
        indexes: &HashMap<VersionRef, usize>,
    ) -> HashMap<(&TreePath, VersionRef), Successors<'_>> {
        let (mut successors, mut keys) = (HashMap::new(), Vec::new());
        let operations = order.iter().map(|index| &self.operations[*index]);
        for operation in operations.filter(|operation| !operation.is_revoked) {
            for (path, targets) in &operation.supersedes {
                let mut targets = Vec::from_iter(targets.iter().map(|target| (*target, true)));
                while let Some((target, is_named)) = targets.pop() {
                    let entry = successors.entry((path, target)).or_insert_with(|| {
                        keys.push((path, target));
                        let superseded = indexes.get(&target).map(|index| &self.operations[*index]);
                        if let Some(revoked) = superseded.filter(|other| other.is_revoked) {
                            targets.extend(
                                revoked
                                    .get_targets(path)
                                    .iter()
                                    .map(|other| (*other, false)),
                            );
                        }
                        Successors {
                            first: operation,
                            last: operation,
                            concurrent: Vec::new(),
                            is_direct: false,
                        }
                    });
                    if is_named && entry.first.reference != operation.reference {
                        entry.concurrent.push(operation.locator);
                    }
                    entry.is_direct |= is_named && operation.reference > target;
                }
            }
        }
        for key in keys.into_iter().rev() {
            let next = successors.get(&(key.0, successors[&key].first.reference));
            if let Some(last) = next.map(|next| next.last) {
                successors.entry(key).and_modify(|entry| entry.last = last);
            }
        }
        successors
    }
}

impl CollectedOperation {
    /// Returns the versions of `path` that it supersedes.
    fn get_targets(&self, path: &TreePath) -> &[VersionRef] {
        let index = (self.supersedes).binary_search_by(|(other, _)| other.cmp(path));
        index.map_or(&[], |index| &self.supersedes[index].1)
    }
}
