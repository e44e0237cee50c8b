//! Decides which roots a replica withdraws and erases. Relays, devices and the simulation share it.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{ActiveRelease, PURGE, REPLACEMENT, RootReference};
use crate::{BlockId, History, PeerKey, RepositoryState, StorageError, block::VerifiedBlock};

/// What a set of releases states about each reference and root. It follows from the history alone.
#[derive(Clone, Debug, Default)]
pub struct ReleaseCoverage {
    /// The references that admins have released or purged.
    released: HashMap<RootReference, ReleasedRoot>,
    /// The authors of the replacements of each reference.
    replacers: HashMap<RootReference, Vec<PeerKey>>,
    /// The references that any replacement or purge names, even a cancelled one.
    ever_replaced: HashSet<RootReference>,
    /// The roots whose references are all released or replaced.
    roots: BTreeMap<BlockId, RootCoverage>,
}

/// The replica for which [`ReleaseCoverage::find_released_roots`] decides.
#[derive(Clone, Copy, Debug)]
pub enum ReplicaKind<'a> {
    /// A relay or mirror. It cannot verify a copy, and custody does not rely on it.
    Relay,
    /// A device.
    Device {
        /// The deltas of purged content whose erasure loses no content on this device.
        redundant_roots: &'a HashSet<BlockId>,
    },
}

/// A root whose references are all released.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReleasedRoot {
    /// Whether approved releases cover all its references, so that it may be erased.
    pub is_approved: bool,
    /// Whether a purge names it or one of its bases.
    pub is_purged: bool,
}

/// By id, the roots whose references are all released.
pub type ReleasedRoots = BTreeMap<BlockId, ReleasedRoot>;

/// The bases of one root, as far as a replica has its chain of deltas.
#[derive(Clone, Debug, Default)]
pub struct DeltaChain {
    /// The bases, nearest first.
    pub bases: Vec<BlockId>,
    /// Whether the root or its last listed base is absent.
    pub is_truncated: bool,
}

/// What holds for all references to one root.
#[derive(Clone, Copy, Debug)]
struct RootCoverage {
    /// Its state, if admins have released it.
    released: Option<ReleasedRoot>,
    consent: Consent,
    /// Whether each is released, approved or not, or replaced by its own author.
    is_released_or_replaced: bool,
}

/// Who has stated that a delta may be erased together with its purged base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Consent {
    Nobody,
    OtherMember,
    /// Its author, or an approved release.
    Author,
}

impl ReleaseCoverage {
    /// Reads `releases` and, unless they are empty, the whole history of `state`.
    pub fn read(
        history: &dyn History,
        state: &RepositoryState,
        releases: &[ActiveRelease],
    ) -> Result<Self, StorageError> {
        let mut coverage = Self::default();
        for release in releases {
            for reference in release.read_references(history, state)? {
                if release.kind == REPLACEMENT {
                    (coverage.replacers.entry(reference).or_default()).push(release.author);
                } else {
                    let state = coverage.released.entry(reference).or_default();
                    state.is_approved |= release.is_approved;
                    state.is_purged |= release.kind == PURGE;
                }
            }
        }
        let mut kept_roots = Vec::new();
        coverage.ever_replaced = state.list_replaced_references(history)?;
        if !coverage.released.is_empty() {
            state.for_each_reference(history, 0, |author, operation, root| {
                match coverage.classify_reference(author, &RootReference::new(operation, root)) {
                    Some(added) => (coverage.roots.entry(*root).or_insert(added)).intersect(added),
                    None => kept_roots.push(*root),
                }
            })?;
        }
        kept_roots.iter().for_each(|root| coverage.keep_root(root));
        Ok(coverage)
    }

    /// Returns whether a relay may erase `root`, now or after its grace period.
    pub fn covers_root(&self, root: &BlockId) -> bool {
        self.roots.contains_key(root)
    }

    /// Iterates over the roots that satisfy [`Self::covers_root`].
    pub fn iter_covered_roots(&self) -> impl Iterator<Item = BlockId> {
        self.roots.keys().copied()
    }

    /// Records a reference to `root` that no release names.
    pub fn keep_root(&mut self, root: &BlockId) {
        self.roots.remove(root);
    }

    /// Returns what admins' releases and purges state of `reference`.
    pub fn get_reference_state(&self, reference: &RootReference) -> ReleasedRoot {
        self.released.get(reference).copied().unwrap_or_default()
    }

    /// Returns whether a replacement that `author` has signed names `reference`.
    pub fn is_replaced_by(&self, reference: &RootReference, author: &PeerKey) -> bool {
        (self.replacers.get(reference)).is_some_and(|authors| authors.contains(author))
    }

    /// Returns whether any replacement or purge names `reference`, even one that a removal has cancelled.
    pub fn was_replaced(&self, reference: &RootReference) -> bool {
        self.ever_replaced.contains(reference)
    }

    /// Makes [`Self::was_replaced`] false for `reference`, whose content needs no copy.
    pub fn forget_replacement(&mut self, reference: &RootReference) {
        self.ever_replaced.remove(reference);
    }

    /// Returns the roots that `replica` withdraws, and whether it erases each.
    ///
    /// A delta that is replaced or purged is erased together with its purged base. On a device, its author
    /// must have replaced it, or it must be redundant. If `read_chain` cannot tell, it is not erased.
    pub fn find_released_roots<E>(
        &self,
        replica: ReplicaKind,
        read_chain: impl Fn(&BlockId) -> Result<DeltaChain, E>,
    ) -> Result<ReleasedRoots, E> {
        let mut roots = ReleasedRoots::from_iter(
            (self.roots.iter()).filter_map(|(root, coverage)| Some((*root, coverage.released?))),
        );
        let has_erased_base = (roots.values()).any(|state| state.is_purged && state.is_approved);
        let mut deltas = Vec::new();
        for (
            root,
            RootCoverage {
                released, consent, ..
            },
        ) in &self.roots
        {
            let is_confirmed = match (consent, replica) {
                _ if released.is_some_and(|state| state.is_approved) => continue,
                (Consent::Nobody, _) => continue,
                (Consent::Author, _) => true,
                (_, ReplicaKind::Device { redundant_roots }) if redundant_roots.contains(root) => {
                    true
                }
                (_, ReplicaKind::Relay) if has_erased_base => false,
                _ => continue,
            };
            let chain = read_chain(root)?;
            let base = chain.find_purged_base(&roots);
            let state = match is_confirmed {
                true => base.or(chain.is_truncated.then(|| released.unwrap_or_default())),
                // Otherwise any writer could make a relay decline any root.
                false => base.filter(|base| base.is_approved),
            };
            deltas.extend(state.map(|state| (*root, state)));
        }
        roots.extend(deltas);
        // Each reference of such a delta would withdraw it if it were the only one. It waits for the approval of those that are released.
        for (root, coverage) in &self.roots {
            if coverage.is_released_or_replaced && !roots.contains_key(root) {
                let chain = read_chain(root)?;
                let is_purged = chain.find_purged_base(&roots).is_some();
                if is_purged || chain.is_truncated {
                    let is_approved = false;
                    roots.insert(
                        *root,
                        ReleasedRoot {
                            is_approved,
                            is_purged,
                        },
                    );
                }
            }
        }
        Ok(roots)
    }

    /// Returns `None` if no release names `reference`, which is in an operation by `author`.
    fn classify_reference(
        &self,
        author: &PeerKey,
        reference: &RootReference,
    ) -> Option<RootCoverage> {
        let released = self.released.get(reference).copied();
        let consent = match released {
            Some(state) if state.is_approved => Consent::Author,
            _ if self.is_replaced_by(reference, author) => Consent::Author,
            _ if self.replacers.contains_key(reference) => Consent::OtherMember,
            Some(state) if state.is_purged => Consent::OtherMember,
            Some(_) => Consent::Nobody,
            None => return None,
        };
        Some(RootCoverage {
            released,
            consent,
            is_released_or_replaced: released.is_some() || consent == Consent::Author,
        })
    }
}

impl RootCoverage {
    fn intersect(&mut self, other: Self) {
        self.consent = self.consent.min(other.consent);
        self.is_released_or_replaced &= other.is_released_or_replaced;
        self.released = (self.released.zip(other.released)).map(|(own, other)| ReleasedRoot {
            is_approved: own.is_approved && other.is_approved,
            is_purged: own.is_purged || other.is_purged,
        });
    }
}

impl DeltaChain {
    /// Follows the bases of `root`. `read_block` returns `None` for an absent block.
    pub fn read<E>(
        root: &BlockId,
        mut read_block: impl FnMut(&BlockId) -> Result<Option<VerifiedBlock>, E>,
    ) -> Result<Self, E> {
        let mut bases = Vec::new();
        loop {
            match read_block(bases.last().unwrap_or(root))?.map(|block| block.get_base()) {
                Some(Some(base)) => bases.push(base.id),
                end => {
                    let is_truncated = end.is_none();
                    return Ok(Self {
                        bases,
                        is_truncated,
                    });
                }
            }
        }
    }

    /// Returns the state in `roots` of its purged bases: an approved one if there is any.
    pub fn find_purged_base(&self, roots: &ReleasedRoots) -> Option<ReleasedRoot> {
        let bases = self
            .bases
            .iter()
            .filter_map(|base| roots.get(base).copied());
        (bases.filter(|base| base.is_purged)).max_by_key(|base| base.is_approved)
    }
}
