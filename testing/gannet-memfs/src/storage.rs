//! The disk, and the changes that have yet to reach it.
//!
//! A flush moves the changes that it covers to the disk, with those that they depend on. Power loss
//! moves a random part of the rest, but no change without those that it depends on.

use std::collections::BTreeSet;

use rand::{Rng, RngExt};

use crate::{
    Actor,
    image::{Change, Image, NodeId},
};

const SECTOR_BYTES: usize = 512;

/// A part of the disk that orders the changes which use it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Resource {
    /// The entry of a directory with this folded name.
    Entry(NodeId, String),
    /// The names of a node.
    Names(NodeId),
    /// All entries of a directory, which its removal needs.
    Listing(NodeId),
    Attributes(NodeId),
    /// The blocks of a file, which a truncation replaces.
    Extents(NodeId),
}

/// A change that is only in memory.
#[derive(Debug)]
pub(crate) struct Pending {
    pub change: Change,
    /// It depends on each earlier change that provides one of these.
    pub required: Vec<Resource>,
    pub provided: Vec<Resource>,
    /// Whose program made it.
    pub actor: Actor,
    /// Whether a plain fsync on macOS has passed it to the drive's volatile cache.
    pub is_in_drive_cache: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Storage {
    pub disk: Image,
    /// Oldest first.
    pub pending: Vec<Pending>,
}

impl Storage {
    /// Makes the changes for which `is_covered` returns true durable.
    pub fn flush(&mut self, is_covered: impl Fn(&Pending) -> bool) {
        let mut is_flushed = self.add_dependencies(is_covered).into_iter();
        self.pending.retain(|pending| {
            let is_flushed = is_flushed.next() == Some(true);
            if is_flushed {
                self.disk.apply(&pending.change);
            }
            !is_flushed
        });
    }

    /// Forgets the product's unwritten data of `id`, as Linux does after it failed to write it.
    pub fn drop_writes(&mut self, id: NodeId) {
        (self.pending).retain(|pending| {
            pending.actor == Actor::User
                || !matches!(pending.change, Change::Write { node, .. } if node == id)
        });
    }

    /// Empties the memory. The user's changes reach the disk, with the names of the files that they write. Each
    /// other does with a probability that is drawn once, so that runs also lose nearly all or nearly nothing.
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        let user_files =
            BTreeSet::from_iter(
                self.pending
                    .iter()
                    .filter_map(|pending| match pending.change {
                        Change::Write { node, .. } if pending.actor == Actor::User => Some(node),
                        _ => None,
                    }),
            );
        let is_spared = |pending: &Pending| match &pending.change {
            _ if pending.actor == Actor::User => true,
            Change::Entries(changes) => (changes.iter().flat_map(|change| &change.entry))
                .any(|entry| user_files.contains(&entry.node)),
            _ => false,
        };
        let probability = [0.0, 0.2, 0.5, 0.8, 0.95][rng.random_range(0..5)];
        let (is_spared, mut lost) = (self.add_dependencies(is_spared), BTreeSet::new());
        for (pending, is_spared) in std::mem::take(&mut self.pending).into_iter().zip(is_spared) {
            let is_possible = !(pending.required.iter()).any(|resource| lost.contains(resource));
            let mut is_kept = || is_spared || is_possible && rng.random_bool(probability);
            match &pending.change {
                Change::Write {
                    node,
                    offset,
                    bytes,
                } => {
                    for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                        if is_kept() {
                            self.disk
                                .write(*node, offset + index * SECTOR_BYTES, sector);
                        }
                    }
                }
                change if is_kept() => self.disk.apply(change),
                _ => lost.extend(pending.provided),
            }
        }
    }

    /// Returns, for each pending change, whether it is selected or a selected one depends on it.
    fn add_dependencies(&self, is_selected: impl Fn(&Pending) -> bool) -> Vec<bool> {
        let (mut required, mut flags) = (BTreeSet::new(), vec![false; self.pending.len()]);
        for (pending, flag) in self.pending.iter().zip(&mut flags).rev() {
            *flag = is_selected(pending)
                || (pending.provided.iter()).any(|resource| required.contains(resource));
            if *flag {
                required.extend(&pending.required);
            }
        }
        flags
    }
}
