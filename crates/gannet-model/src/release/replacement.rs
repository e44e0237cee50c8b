//! The rule for a version that is a delta of purged content: a writer that can read it commits a copy
//! without that base, and a device erases the original once it has made or verified a copy.

use std::collections::{BTreeMap, HashMap, HashSet};

use gannet_core::{
    BlockId, DeltaChain, MemberState, Membership, PeerKey, ReleaseCoverage, ReleasedRoot,
    ReleasedRoots, ReplicaKind, Role, RootReference,
};

use super::{FileVersion, undelivered::exempt_revived_versions};
use crate::{Change, CommitSequence, Error, FileData, FileSet, Transaction, VersionRef};

const COPY_MESSAGE: &str = "Store without purged content";

/// The content on one device.
pub trait ContentSource {
    type Error;

    /// Follows the delta bases of `root`, as far as they are held.
    fn read_chain(&self, root: &BlockId) -> Result<DeltaChain, Self::Error>;

    /// Returns whether all blocks of `version` are held, and give its digest.
    fn is_readable(&self, version: &FileVersion) -> Result<bool, Self::Error>;

    /// Returns whether `version` is in the tree, no relay is known to hold it, and it `is_erasable` or selected.
    /// A sync asks the relays about a selected one.
    fn is_copy_needed(&self, version: &FileVersion, is_erasable: bool)
    -> Result<bool, Self::Error>;

    /// Returns [`RepositoryState::list_erasable_references`](gannet_core::RepositoryState::list_erasable_references) with the device's approvals.
    fn list_erasable_references(&self) -> Result<HashSet<RootReference>, Self::Error>;
}

/// A version to commit again.
#[derive(Clone, Copy)]
pub struct VersionCopy<'a> {
    pub original: &'a FileVersion,
    /// A readable version with the digest of `original`, usually that itself.
    pub source: &'a FileVersion,
}

/// What one device does about the deltas of purged content.
#[derive(Default)]
pub struct ErasurePlan<'a> {
    /// The versions that it commits again and names in a replacement if it is a writer, oldest first.
    pub copies: Vec<VersionCopy<'a>>,
    /// The copies by other writers that it must fetch before it erases their originals.
    pub absent_copies: Vec<&'a FileVersion>,
    /// The roots of the copies from which it could restore an undelivered version, if it had them.
    pub awaited_roots: Vec<BlockId>,
    /// The absent versions that need no copy now, each with the `is_erasable` of [`ContentSource::is_copy_needed`].
    pub exempt_versions: Vec<(&'a FileVersion, bool)>,
    /// The versions that keep the content of an approved purge stored.
    pub blockers: Vec<&'a FileVersion>,
    /// The roots that it withdraws, to which [`Self::protect_roots`] must be applied.
    pub roots: ReleasedRoots,
}

/// What a device knows of the bases of one root.
#[derive(Clone, Copy)]
enum ChainState {
    Clean,
    Unknown,
    Purged(ReleasedRoot),
}

/// The decision for one version.
enum Action<'a> {
    Keep,
    CopyFrom(&'a FileVersion),
    FetchCopies,
    /// Erasing its root loses nothing on this device.
    Discard,
}

struct Planner<'a, S> {
    coverage: &'a ReleaseCoverage,
    membership: &'a Membership,
    own_key: &'a PeerKey,
    source: &'a S,
    /// The roots that are withdrawn whether or not they are redundant.
    roots: ReleasedRoots,
    chains: HashMap<BlockId, ChainState>,
}

impl<'a> From<&'a FileVersion> for VersionCopy<'a> {
    fn from(version: &'a FileVersion) -> Self {
        Self {
            original: version,
            source: version,
        }
    }
}

impl<'a> ErasurePlan<'a> {
    /// Decides for the device `own_key`. `versions` are all that it can decrypt, newest first.
    /// `is_concurrent` tells whether one is concurrent with a purge. `coverage` forgets the replacements of the exempt versions.
    pub fn new<S: ContentSource>(
        versions: &'a [FileVersion],
        coverage: &mut ReleaseCoverage,
        membership: &Membership,
        own_key: &PeerKey,
        is_concurrent: impl Fn(&FileVersion) -> bool,
        source: &S,
    ) -> Result<Self, S::Error> {
        let exempt_versions = exempt_revived_versions(versions, coverage, source)?;
        let mut plan = Self::plan_deltas(
            versions,
            coverage,
            membership,
            own_key,
            is_concurrent,
            source,
        )?;
        plan.exempt_versions = exempt_versions;
        if can_write(membership, own_key) {
            plan.add_undelivered_versions(versions, coverage, membership, source)?;
        }
        Ok(plan)
    }

    fn plan_deltas<S: ContentSource>(
        versions: &'a [FileVersion],
        coverage: &ReleaseCoverage,
        membership: &Membership,
        own_key: &PeerKey,
        is_concurrent: impl Fn(&FileVersion) -> bool,
        source: &S,
    ) -> Result<Self, S::Error> {
        let find_roots = |redundant_roots: &HashSet<_>| {
            let replica = ReplicaKind::Device { redundant_roots };
            coverage.find_released_roots(replica, |root| source.read_chain(root))
        };
        let mut planner = Planner {
            coverage,
            membership,
            own_key,
            source,
            roots: find_roots(&HashSet::new())?,
            chains: HashMap::new(),
        };
        // This outlasts the purge, which the removal that revives a version may cancel.
        let is_revived = |version: &FileVersion| version.is_revived(coverage);
        if !planner.roots.values().any(|state| state.is_purged) && !versions.iter().any(is_revived)
        {
            return Ok(Self {
                roots: planner.roots,
                ..Self::default()
            });
        }
        let derived = list_derived_versions(versions.iter().rev(), |version| {
            version.author == *own_key
                || is_concurrent(version)
                || version.is_purged(coverage)
                || is_revived(version)
        });
        let (mut plan, mut later_copies) = (Self::default(), HashMap::<_, Vec<_>>::new());
        let (mut redundant_roots, mut required_roots) = (HashSet::new(), HashSet::new());
        for &(version, root) in derived.iter().rev() {
            let chain = planner.examine_chain(root)?;
            let copies =
                (later_copies.entry((&version.path, version.content.get_digest()))).or_default();
            let action = planner.choose_action(version, root, chain, copies)?;
            match action {
                Action::Discard => redundant_roots.insert(root),
                _ => required_roots.insert(root),
            };
            match action {
                Action::CopyFrom(source) => plan.copies.push(VersionCopy {
                    original: version,
                    source,
                }),
                Action::FetchCopies => plan.absent_copies.extend(&*copies),
                Action::Keep | Action::Discard => {}
            }
            match chain {
                ChainState::Purged(base) => {
                    plan.blockers.extend(base.is_approved.then_some(version))
                }
                _ => copies.extend((!version.is_purged(coverage)).then_some(version)),
            }
        }
        plan.copies.reverse();
        plan.roots = find_roots(&(&redundant_roots - &required_roots))?;
        for root in plan
            .blockers
            .iter()
            .filter_map(|version| version.get_root())
        {
            // A conflict must not keep a delta that retention has released, and with it the base.
            (plan.roots.entry(root)).and_modify(|state| state.is_purged |= state.is_approved);
        }
        plan.blockers
            .retain(|version| !version.is_erased(&plan.roots));
        Ok(plan)
    }

    /// Keeps the device from erasing `working_roots` and, unless they reach purged blocks, the versions of paths in
    /// conflict, and from withdrawing current versions and the `visible_roots` of its tree.
    ///
    /// Returns the roots whose blocks must stay, and whether it changed `self.roots`.
    pub fn protect_roots(
        &mut self,
        versions: &'a [FileVersion],
        visible_roots: Vec<BlockId>,
        working_roots: Vec<BlockId>,
    ) -> (Vec<BlockId>, bool) {
        let blocking_roots = HashSet::<_>::from_iter(
            self.blockers
                .iter()
                .filter_map(|version| version.get_root()),
        );
        let (mut protected_roots, mut current_roots) = (working_roots, visible_roots);
        for version in versions {
            let Some(root) = version.get_root() else {
                continue;
            };
            let is_purged = blocking_roots.contains(&root)
                || self.roots.get(&root).is_some_and(|state| state.is_purged);
            if version.is_current() {
                current_roots.push(root);
            } else if version.is_in_conflict && !is_purged {
                protected_roots.push(root);
            }
        }
        protected_roots.extend(&current_roots);
        let (mut purged_roots, mut has_changed) = (HashSet::new(), false);
        for root in &protected_roots {
            if let Some(state) = self.roots.get_mut(root).filter(|state| state.is_approved) {
                purged_roots.extend(state.is_purged.then_some(*root));
                (state.is_approved, has_changed) = (false, true);
            }
        }
        for root in &current_roots {
            has_changed |= self.roots.remove(root).is_some();
        }
        (self.blockers).extend(
            versions
                .iter()
                .filter(|version| version.has_root_in(&purged_roots)),
        );
        (protected_roots, has_changed)
    }
}

impl<S: ContentSource> Planner<'_, S> {
    /// `copies` are the later versions with the path and digest of `version`, and no known purged base.
    fn choose_action<'a>(
        &self,
        version: &'a FileVersion,
        root: BlockId,
        chain: ChainState,
        copies: &[&'a FileVersion],
    ) -> Result<Action<'a>, S::Error> {
        let reference = RootReference::new(&version.operation.id, &root);
        let is_revived = version.is_revived(self.coverage);
        if is_revived && !self.source.is_readable(version)? {
            return Ok(match self.find_readable(copies)? {
                Some(copy) => Action::CopyFrom(copy),
                None => Action::FetchCopies,
            });
        }
        let copies = Vec::from_iter(copies.iter().copied().filter(|copy| !copy.is_excluded));
        let base = match chain {
            ChainState::Purged(base) if !version.is_erased(&self.roots) => base,
            ChainState::Unknown if !copies.is_empty() => return Ok(Action::Discard),
            _ => return Ok(Action::Keep),
        };
        let (is_own, is_purged) = (
            version.author == *self.own_key,
            version.is_purged(self.coverage),
        );
        let has_own_copy = self.coverage.is_replaced_by(&reference, self.own_key);
        let is_approved = self.coverage.get_reference_state(&reference).is_approved;
        // An author does not wait for the approval, because relays decline its delta after their grace period.
        // Nor do other writers, for a current version that relays may have erased or whose author cannot write.
        let can_author_write = can_write(self.membership, &version.author);
        let needs_other_writer = is_revived || (version.is_current() && !can_author_write);
        let is_due = base.is_approved || ((is_own || needs_other_writer) && !is_purged);
        // Retention can erase a copy before this device has fetched it.
        let is_erased = |copy: &&FileVersion| copy.is_erased(&self.roots);
        Ok(if !is_due {
            Action::Keep
        } else if is_approved || has_own_copy || !self.source.is_readable(version)? {
            Action::Discard
        } else if is_purged && copies.is_empty() {
            Action::Keep
        } else if is_own || !self.coverage.covers_root(&root) || copies.is_empty() {
            // An author is a custodian, so it does not rely on another writer's copy.
            Action::CopyFrom(version)
        } else if self.find_readable(&copies)?.is_some() {
            Action::Discard
        } else if copies.iter().all(is_erased) {
            Action::CopyFrom(version)
        } else {
            Action::FetchCopies
        })
    }

    fn examine_chain(&mut self, root: BlockId) -> Result<ChainState, S::Error> {
        if let Some(state) = self.chains.get(&root) {
            return Ok(*state);
        }
        let chain = self.source.read_chain(&root)?;
        let state = match chain.find_purged_base(&self.roots) {
            Some(base) => return Ok(ChainState::Purged(base)),
            None if chain.is_truncated => ChainState::Unknown,
            None => ChainState::Clean,
        };
        self.chains
            .extend(chain.bases.iter().map(|base| (*base, state)));
        Ok(state)
    }

    fn find_readable<'a>(
        &self,
        versions: &[&'a FileVersion],
    ) -> Result<Option<&'a FileVersion>, S::Error> {
        for version in versions {
            if self.source.is_readable(version)? {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }
}

pub(super) fn can_write(membership: &Membership, key: &PeerKey) -> bool {
    matches!(membership.get_member_state(key), MemberState::Member { role, .. } if role >= Role::Writer)
}

/// Returns those of `versions`, which are oldest first, that satisfy `is_origin` or may derive from one
/// that does by edits, renames and copies, each with its root.
pub fn list_derived_versions<'a>(
    versions: impl Iterator<Item = &'a FileVersion> + Clone,
    is_origin: impl Fn(&FileVersion) -> bool,
) -> Vec<(&'a FileVersion, BlockId)> {
    let origins = versions.clone().filter(|version| is_origin(version));
    let mut roots = HashSet::<_>::from_iter(origins.filter_map(FileVersion::get_root));
    let (mut paths, mut other_roots, mut derived) = (HashSet::new(), HashSet::new(), Vec::new());
    for (version, root) in versions.filter_map(|version| Some((version, version.get_root()?))) {
        let sources = version.rename_sources.as_deref().unwrap_or_default();
        if roots.contains(&root)
            || paths.contains(&version.path)
            || (!other_roots.contains(&root) && sources.iter().any(|path| paths.contains(path)))
        {
            roots.insert(root);
            paths.insert(&version.path);
            derived.push((version, root));
        } else {
            other_roots.insert(root);
        }
    }
    derived
}

/// Commits each of `copies`, which are oldest first, at the path of its original. It supersedes a
/// current original, and is otherwise an earlier version. The visible content does not change.
pub fn commit_copies(
    transaction: &mut Transaction,
    copies: Vec<(&FileVersion, FileData)>,
    time_s: i64,
) -> Result<(), Error> {
    let mut sequence = CommitSequence::default();
    let mut commit_changes =
        |changes| sequence.commit_changes(transaction, changes, COPY_MESSAGE, time_s);
    // The current parts of a set that one operation wrote stay in one operation.
    let (mut groups, mut group_indexes) = (Vec::<Vec<_>>::new(), HashMap::new());
    for (original, file) in copies {
        let index = match FileSet::find(&original.path).filter(|_| original.is_current()) {
            Some(set) => {
                *(group_indexes.entry((set, original.operation.id))).or_insert(groups.len())
            }
            None => groups.len(),
        };
        groups.resize_with(groups.len().max(index + 1), Vec::new);
        groups[index].push((original, file));
    }
    // Per path, the copy that the next change must supersede.
    let mut outdated_copies = BTreeMap::new();
    for mut group in groups {
        group.sort_by_key(|(original, _)| &original.path);
        let first = group[0].0;
        let changes = group.into_iter().map(|(original, file)| {
            let mut supersedes = Vec::from_iter(
                (original.is_current())
                    .then(|| VersionRef::new(original.depth, &original.operation.id)),
            );
            supersedes.extend(outdated_copies.remove(&original.path));
            Change {
                path: original.path.clone(),
                file: Some(file),
                supersedes,
            }
        });
        let copy = commit_changes(changes.collect())?;
        if !first.is_current() {
            outdated_copies.extend(copy.map(|copy| (&first.path, copy)));
        }
    }
    for (path, copy) in outdated_copies {
        commit_changes(vec![Change {
            path: path.clone(),
            file: None,
            supersedes: vec![copy],
        }])?;
    }
    sequence.finish(transaction).map(drop)
}
