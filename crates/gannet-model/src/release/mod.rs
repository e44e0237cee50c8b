//! The rules of purge and retention that need the content key: which versions may be released,
//! approved and erased. `docs/purge.md` has the threat model.

mod replacement;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use gannet_core::{
    BlockId, ExtensionKind, History, Locator, PeerKey, Release, ReleaseCoverage, ReleasedRoots,
    RepositoryState, RootReference, StorageError,
};

pub use self::replacement::{
    ContentSource, ErasurePlan, VersionCopy, commit_copies, list_derived_versions,
};
use crate::{ContentRef, LogEntry, LogEvent, TreePath, VersionRef};

/// The content that one operation gave one path.
pub struct FileVersion {
    pub path: TreePath,
    pub operation: Locator,
    /// The operation's Lamport depth.
    pub depth: u64,
    pub author: PeerKey,
    pub content: ContentRef,
    pub size: u64,
    pub mtime_ns: i64,
    pub executable: bool,
    /// Whether a removal excludes its operation.
    pub is_excluded: bool,
    /// The earliest effective operation that superseded it, and that operation's Unix time.
    pub superseded: Option<(Locator, i64)>,
    /// If it is the first version of its path, the paths that its operation deletes.
    pub rename_sources: Option<Arc<[TreePath]>>,
}

/// Collects the file versions of a log that is read newest first.
#[derive(Default)]
pub struct VersionCollector {
    /// Newest first.
    pub versions: Vec<FileVersion>,
    superseded: HashMap<(TreePath, VersionRef), (Locator, i64)>,
}

impl FileVersion {
    pub fn is_current(&self) -> bool {
        !self.is_excluded && self.superseded.is_none()
    }

    /// Returns `None` for inline content.
    pub fn get_root(&self) -> Option<BlockId> {
        self.content.get_root()
    }

    pub fn has_root_in(&self, roots: &HashSet<BlockId>) -> bool {
        self.get_root().is_some_and(|root| roots.contains(&root))
    }

    /// Returns whether `roots` has its root as approved for erasure.
    pub fn is_erased(&self, roots: &ReleasedRoots) -> bool {
        (self.get_root().and_then(|root| roots.get(&root))).is_some_and(|state| state.is_approved)
    }

    /// Returns whether a purge in `coverage` names it, approved or not.
    pub fn is_purged(&self, coverage: &ReleaseCoverage) -> bool {
        (self.get_reference())
            .is_some_and(|reference| coverage.get_reference_state(&reference).is_purged)
    }

    pub fn get_reference(&self) -> Option<RootReference> {
        Some(RootReference::new(&self.operation.id, &self.get_root()?))
    }
}

impl VersionCollector {
    /// Adds the versions of `entry`, which precedes the earlier ones in the canonical order.
    pub fn add_entry(&mut self, entry: LogEntry) {
        let LogEvent::Changed(payload) = entry.event else {
            return;
        };
        let own_version = VersionRef::new(entry.depth, &entry.locator.id);
        let deletions = (payload.changes.iter()).filter(|change| change.file.is_none());
        let deleted_paths = Vec::from_iter(deletions.map(|change| change.path.clone()));
        let deleted_paths = (!deleted_paths.is_empty()).then(|| Arc::from(deleted_paths));
        for change in payload.changes {
            for version in change.supersedes.iter().filter(|_| !entry.is_revoked) {
                let key = (change.path.clone(), *version);
                self.superseded.insert(key, (entry.locator, payload.time_s));
            }
            self.versions.extend(change.file.map(|file| {
                FileVersion {
                    superseded: self.superseded.remove(&(change.path.clone(), own_version)),
                    rename_sources: deleted_paths
                        .clone()
                        .filter(|_| change.supersedes.is_empty()),
                    path: change.path,
                    operation: entry.locator,
                    depth: entry.depth,
                    author: entry.author.signing,
                    content: file.content.to_ref(),
                    size: file.size,
                    mtime_ns: file.mtime_ns,
                    executable: file.executable,
                    is_excluded: entry.is_revoked,
                }
            }));
        }
    }
}

/// Returns those of `versions`, which are newest first, that retention releases. It keeps the `kept_count`
/// latest earlier versions of each path, those superseded after the Unix time `cutoff_s`, and paths in conflict.
pub fn select_expired(
    versions: &[FileVersion],
    kept_count: u32,
    cutoff_s: i64,
) -> Vec<&FileVersion> {
    let conflict_paths = list_conflict_paths(versions);
    let (mut earlier_counts, mut kept_roots) = (HashMap::<_, u64>::new(), HashSet::new());
    for version in versions {
        let superseded = version.superseded.filter(|_| !version.is_excluded);
        let is_expired = superseded.is_some_and(|(_, time_s)| {
            let count = earlier_counts.entry(&version.path).or_default();
            *count += 1;
            *count > kept_count.into() && time_s <= cutoff_s
        });
        if !is_expired || conflict_paths.contains(&version.path) {
            kept_roots.extend(version.get_root());
        }
    }
    let is_expired =
        |version: &&FileVersion| version.get_root().is_some() && !version.has_root_in(&kept_roots);
    versions.iter().filter(is_expired).collect()
}

/// Returns the releases of `kind` that name `versions`, each with the operation that superseded its versions.
pub fn create_releases(
    history: &dyn History,
    state: &RepositoryState,
    kind: ExtensionKind,
    versions: &[&FileVersion],
) -> Result<Vec<Release>, StorageError> {
    // A removal excludes a suffix of each branch, so one locator stands for all on its branch.
    let mut releases = BTreeMap::<_, Release>::new();
    for version in versions {
        let genesis = state.get_membership_records()[0].locator;
        let superseded_by = version.superseded.map_or(genesis, |(locator, _)| locator);
        let branch = match state.iter_log_branches(&superseded_by.log).count() {
            1 => None,
            _ => (state.locate(history, &superseded_by)?).map(|(point, _)| point.branch),
        };
        let release = releases
            .entry((superseded_by.log, branch))
            .or_insert(Release {
                kind,
                superseded_by,
                references: Vec::new(),
            });
        if superseded_by.sequence > release.superseded_by.sequence {
            release.superseded_by = superseded_by;
        }
        release.references.extend(version.get_reference());
    }
    Ok(releases.into_values().collect())
}

/// Returns the paths with concurrent versions, whose common ancestors a merge needs.
fn list_conflict_paths(versions: &[FileVersion]) -> HashSet<&TreePath> {
    let (mut digests, mut paths) = (HashMap::new(), HashSet::new());
    for version in versions.iter().filter(|version| version.is_current()) {
        let digest = version.content.get_digest();
        if *digests.entry(&version.path).or_insert(digest) != digest {
            paths.insert(&version.path);
        }
    }
    paths
}
