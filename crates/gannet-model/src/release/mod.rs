//! The rules of purge and retention that need the content key: which versions may be released,
//! approved and erased. `docs/specification/releases.md` has the threat model.

mod collector;
mod replacement;
mod undelivered;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use gannet_core::{
    BlockId, ExtensionKind, History, Locator, PURGE, PeerKey, Release, ReleaseCoverage,
    ReleasedRoots, RepositoryState, RootReference, StorageError,
};

pub use self::{
    collector::VersionCollector,
    replacement::{ContentSource, ErasurePlan, VersionCopy, commit_copies, list_derived_versions},
};
use crate::{ContentRef, TreePath, VersionRef};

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
    /// The earliest effective operation that superseded it, directly or through excluded changes,
    /// and the Unix time that its author states.
    pub superseded: Option<(Locator, i64)>,
    /// The last effective operation in the chain that superseded it, and that operation's author.
    pub last_successor: Option<(Locator, PeerKey)>,
    /// The other effective operations that supersede it directly.
    pub concurrent_successors: Box<[Locator]>,
    /// Whether it is superseded, but by no deeper effective operation. A purge by 0.3.0 omits such a version.
    pub is_superseded_indirectly: bool,
    /// Whether its path is in conflict or has concurrent versions, whose common ancestors a merge needs.
    pub is_in_conflict: bool,
    /// If it is the first version of its path, the paths that its operation deletes.
    pub rename_sources: Option<Arc<[TreePath]>>,
    /// If it is excluded and supersedes several versions, those.
    pub merged_versions: Box<[VersionRef]>,
}

impl FileVersion {
    pub fn is_current(&self) -> bool {
        !self.is_excluded && self.superseded.is_none()
    }

    pub fn get_version_ref(&self) -> VersionRef {
        VersionRef::new(self.depth, &self.operation.id)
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

    /// Returns whether it is current although a purge or a replacement has named it, even a cancelled one.
    /// A removal or a wider cutoff can make a version current after its root was erased.
    pub fn is_revived(&self, coverage: &ReleaseCoverage) -> bool {
        self.is_current()
            && (self.get_reference()).is_some_and(|reference| coverage.was_replaced(&reference))
    }

    pub fn get_reference(&self) -> Option<RootReference> {
        Some(RootReference::new(&self.operation.id, &self.get_root()?))
    }
}

/// Returns those of `versions`, which are newest first, that retention releases. It keeps the `kept_count`
/// latest earlier versions of each path, those that were superseded together with one of them, those whose
/// superseding operation satisfies `is_recent`, and paths in conflict.
pub fn select_expired(
    versions: &[FileVersion],
    kept_count: u32,
    is_recent: impl Fn(&Locator) -> bool,
) -> Vec<&FileVersion> {
    let (mut earlier_counts, mut kept_roots) = (HashMap::<_, u64>::new(), HashSet::new());
    // The edit of a long-offline device is early in `versions`, although it was current until a conflict ended.
    let mut latest_successors = HashSet::new();
    for version in versions {
        let superseded = version.superseded.filter(|_| !version.is_excluded);
        let is_expired = superseded.is_some_and(|(operation, _)| {
            let count = earlier_counts.entry(&version.path).or_default();
            *count += 1;
            let successor = (&version.path, operation.id);
            latest_successors.extend((*count <= kept_count.into()).then_some(successor));
            !latest_successors.contains(&successor) && !is_recent(&operation)
        });
        if !is_expired || version.is_in_conflict {
            kept_roots.extend(version.get_root());
        }
    }
    let is_expired =
        |version: &&FileVersion| version.get_root().is_some() && !version.has_root_in(&kept_roots);
    versions.iter().filter(is_expired).collect()
}

/// Returns the releases of `kind` that name `versions`, each with the operation that superseded its versions.
///
/// A purge names the deletion or copy by its `signer` if there is one, so that no other member's removal voids it.
/// Otherwise it names each edit of a version and the last successor, and holds while any of them is effective.
pub fn create_releases(
    history: &dyn History,
    state: &RepositoryState,
    kind: ExtensionKind,
    signer: &PeerKey,
    versions: &[&FileVersion],
) -> Result<Vec<Release>, StorageError> {
    // A removal excludes a suffix of each branch, so one locator stands for all on its branch.
    let mut releases = BTreeMap::<_, Release>::new();
    let genesis = state.get_membership_records()[0].locator;
    let successors = versions.iter().flat_map(|version| {
        let first = version.superseded.map_or(genesis, |(locator, _)| locator);
        let mut locators = match version.last_successor.filter(|_| kind == PURGE) {
            Some((last, author)) if author == *signer => vec![last],
            Some((last, _)) => [&[first], &*version.concurrent_successors, &[last]].concat(),
            None => vec![first],
        };
        // A later operation of a log is excluded whenever an earlier one is.
        locators.sort_by_key(|locator| (locator.log, locator.sequence));
        locators.dedup_by_key(|locator| locator.log);
        locators.into_iter().map(move |locator| (version, locator))
    });
    for (version, superseded_by) in successors {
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
