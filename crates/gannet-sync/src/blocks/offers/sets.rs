//! The unsent and the unanswered offers of one connection, by class.

use std::collections::BTreeMap;

use gannet_core::{BlockId, RepositoryId, TransferClass, transfer::RELEASED_TREE_BYTES};

use crate::blocks::BlockKey;

/// A root to offer.
#[derive(Clone, Copy)]
pub(in crate::blocks) struct Offer {
    pub id: BlockId,
    pub bytes: u64,
    /// Absent while it is on hold.
    pub class: Option<TransferClass>,
    /// Its position among the roots that the connection has listed, which follows their completion, or 0.
    pub index: u64,
}

/// The class, the logarithm of the size, the repository, a number within those, and the root.
type Position = (TransferClass, u32, RepositoryId, u64, BlockId);

/// The offers that wait for their class's window. A class has the smallest first, and superseded versions the newest.
#[derive(Default)]
pub(super) struct OfferQueue {
    offers: BTreeMap<Position, Offer>,
    positions: BTreeMap<BlockKey, Position>,
    inserted_count: u64,
}

/// The offers that wait for a receipt.
#[derive(Default)]
pub(super) struct SentOffers {
    /// Each with whether it was withdrawn at some time.
    offers: BTreeMap<BlockKey, (Offer, bool)>,
    class_counts: [usize; TransferClass::ALL.len()],
}

impl Offer {
    /// Returns an offer that only asks whether the remote holds `id`.
    pub fn for_probe(id: BlockId) -> Self {
        Self {
            id,
            bytes: RELEASED_TREE_BYTES,
            class: Some(TransferClass::default()),
            index: 0,
        }
    }
}

impl OfferQueue {
    /// Queues `offer`, which has a class, in place of any other of its root.
    pub fn insert(&mut self, repository: RepositoryId, offer: Offer) {
        self.inserted_count += 1;
        let (class, key) = (offer.class.unwrap_or_default(), (repository, offer.id));
        let (size_class, number) = match class {
            TransferClass::Superseded => (0, u64::MAX - self.inserted_count),
            _ => ((offer.bytes >> 18).max(1).ilog2(), offer.bytes),
        };
        let position = (class, size_class, repository, number, offer.id);
        if let Some(previous) = self.positions.insert(key, position) {
            self.offers.remove(&previous);
        }
        self.offers.insert(position, offer);
    }

    pub fn remove(&mut self, key: &BlockKey) -> Option<Offer> {
        let position = self.positions.remove(key)?;
        self.offers.remove(&position)
    }

    /// Removes the offers of `repository` whose index is at least `start_index`.
    pub fn remove_from(&mut self, repository: RepositoryId, start_index: u64) {
        let range = (repository, BlockId::ZERO)..=(repository, BlockId([u8::MAX; 32]));
        self.positions
            .extract_if(range, |_, position| {
                self.offers[position].index >= start_index && self.offers.remove(position).is_some()
            })
            .for_each(drop);
    }

    /// Takes the first offer of `class`, unless it is in another repository than `repository`.
    pub fn pop_first(
        &mut self,
        class: TransferClass,
        repository: Option<RepositoryId>,
    ) -> Option<(RepositoryId, Offer)> {
        let start = (class, 0, RepositoryId::ZERO, 0, BlockId::ZERO);
        let (found, offer) = create_entry(self.offers.range(start..).next()?);
        if offer.class != Some(class) || repository.is_some_and(|other| other != found) {
            return None;
        }
        Some((found, self.remove(&(found, offer.id))?))
    }

    pub fn get_first_class(&self) -> Option<TransferClass> {
        Some(self.offers.first_key_value()?.0.0)
    }

    /// Iterates from the last offer to the first. Inserting them in that order keeps the order of superseded versions.
    pub fn iter(&self) -> impl Iterator<Item = (RepositoryId, Offer)> {
        self.offers.iter().rev().map(create_entry)
    }

    pub fn len(&self) -> usize {
        self.offers.len()
    }

    pub fn is_empty(&self) -> bool {
        self.offers.is_empty()
    }
}

impl SentOffers {
    /// Adds `offer`, whose root has no other.
    pub fn insert(&mut self, repository: RepositoryId, offer: Offer) {
        (offer.class).inspect(|class| self.class_counts[*class as usize] += 1);
        self.offers.insert((repository, offer.id), (offer, false));
    }

    pub fn remove(&mut self, key: &BlockKey) -> Option<Offer> {
        let (offer, _) = self.offers.remove(key)?;
        (offer.class).inspect(|class| self.class_counts[*class as usize] -= 1);
        Some(offer)
    }

    /// Moves the offer `key` to `class`, or without one, withdraws it. Returns whether the remote must be told.
    pub fn set_class(&mut self, key: &BlockKey, class: Option<TransferClass>) -> bool {
        let Some((offer, is_withdrawn)) = self.offers.get_mut(key) else {
            return false;
        };
        let previous = std::mem::replace(&mut offer.class, class);
        previous.inspect(|class| self.class_counts[*class as usize] -= 1);
        class.inspect(|class| self.class_counts[*class as usize] += 1);
        let was_withdrawn = std::mem::replace(is_withdrawn, *is_withdrawn || class.is_none());
        previous != class && (!was_withdrawn || class.is_none())
    }

    /// Treats the offers above class 2 as withdrawn, so that a refusal of one only has it offered again.
    pub fn interrupt_media(&mut self) {
        for (offer, is_withdrawn) in self.offers.values_mut() {
            *is_withdrawn |= offer.class.is_some_and(|class| !class.is_work());
        }
    }

    pub fn get(&self, key: &BlockKey) -> Option<Offer> {
        Some(self.offers.get(key)?.0)
    }

    pub fn is_withdrawn(&self, key: &BlockKey) -> bool {
        self.offers.get(key).is_some_and(|entry| entry.1)
    }

    pub fn count_class(&self, class: TransferClass) -> usize {
        self.class_counts[class as usize]
    }

    /// Returns whether an offer has a class that `is_selected` accepts.
    pub fn has_class(&self, is_selected: impl Fn(TransferClass) -> bool) -> bool {
        (TransferClass::ALL.into_iter())
            .any(|class| is_selected(class) && self.count_class(class) > 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (RepositoryId, Offer)> {
        self.offers.iter().map(|(key, entry)| (key.0, entry.0))
    }

    pub fn len(&self) -> usize {
        self.offers.len()
    }
}

fn create_entry((position, offer): (&Position, &Offer)) -> (RepositoryId, Offer) {
    (position.2, *offer)
}
