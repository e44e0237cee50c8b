//! Derives the file versions of a log, and what superseded each, by the tree's rule: a version is live
//! if its operation is effective and no effective change supersedes it, directly or through revoked changes.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use gannet_core::Locator;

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
    time_s: i64,
    is_revoked: bool,
    /// By path, what it supersedes. Paths are ascending, as in a payload.
    supersedes: Vec<(TreePath, Vec<VersionRef>)>,
    versions: Vec<FileVersion>,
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
                is_in_conflict: false,
                rename_sources: (deleted_paths.clone()).filter(|_| change.supersedes.is_empty()),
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
            version.superseded = (successors.get(&(&version.path, reference)))
                .map(|successor| (successor.locator, successor.time_s));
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

    /// Returns, for each superseded change, the first effective operation in `order` that supersedes it.
    fn find_successors(
        &self,
        order: &[usize],
        indexes: &HashMap<VersionRef, usize>,
    ) -> HashMap<(&TreePath, VersionRef), &CollectedOperation> {
        let mut successors = HashMap::new();
        let operations = order.iter().map(|index| &self.operations[*index]);
        for operation in operations.filter(|operation| !operation.is_revoked) {
            for (path, targets) in &operation.supersedes {
                let mut targets = targets.clone();
                while let Some(target) = targets.pop() {
                    if successors.contains_key(&(path, target)) {
                        continue;
                    }
                    successors.insert((path, target), operation);
                    let superseded = indexes.get(&target).map(|index| &self.operations[*index]);
                    if let Some(revoked) = superseded.filter(|other| other.is_revoked) {
                        targets.extend(revoked.get_targets(path));
                    }
                }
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
