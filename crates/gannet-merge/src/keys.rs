//! Maps and sets of row keys, stored as runs of consecutive keys.

use serde::{Deserialize, Serialize};

/// Identifies a row within one table of one version.
pub type Key = i64;

/// A partial, injective map from the keys of one version to those of another.
///
/// A key that has a row maps to the key of the same row. A key without a row may be mapped too, which
/// keeps the runs long, but only to itself and only if it has no row in either version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyMap(Vec<Run>);

/// A [`KeyMap`] that maps each of its keys to itself.
pub type KeySet = KeyMap;

/// The keys `first..=last`, each mapped to itself plus `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    first: Key,
    last: Key,
    offset: i64,
}

impl Run {
    fn invert(&self) -> Self {
        Self {
            first: self.first.wrapping_add(self.offset),
            last: self.last.wrapping_add(self.offset),
            offset: self.offset.wrapping_neg(),
        }
    }
}

impl KeyMap {
    pub fn new_identity() -> Self {
        Self::default().complement()
    }

    pub fn from_pairs(pairs: impl IntoIterator<Item = (Key, Key)>) -> Self {
        Self::from_runs(pairs.into_iter().map(|(source, target)| Run {
            first: source,
            last: source,
            offset: target.wrapping_sub(source),
        }))
    }

    /// Each span is a first key, the key that it maps to, and a number of consecutive keys.
    pub fn from_spans(spans: impl IntoIterator<Item = (Key, Key, usize)>) -> Self {
        Self::from_runs(spans.into_iter().filter_map(|(source, target, count)| {
            Some(Run {
                first: source,
                last: source + count.checked_sub(1)? as Key,
                offset: target.wrapping_sub(source),
            })
        }))
    }

    pub fn from_keys(keys: impl IntoIterator<Item = Key>) -> KeySet {
        Self::from_pairs(keys.into_iter().map(|key| (key, key)))
    }

    /// Sorts and joins `runs`. Of two that overlap, the second is dropped.
    fn from_runs(runs: impl IntoIterator<Item = Run>) -> Self {
        let mut runs = Vec::from_iter(runs);
        runs.sort_by_key(|run| run.first);
        runs.dedup_by(|next, run| {
            let is_adjacent =
                run.last.checked_add(1) == Some(next.first) && run.offset == next.offset;
            if is_adjacent && run.invert().last < Key::MAX {
                run.last = next.last;
            }
            next.first <= run.last
        });
        runs.shrink_to_fit();
        Self(runs)
    }

    pub fn get(&self, key: Key) -> Option<Key> {
        let run = self.0.get(self.0.partition_point(|run| run.last < key))?;
        (run.first <= key).then(|| key.wrapping_add(run.offset))
    }

    pub fn contains(&self, key: Key) -> bool {
        self.get(key).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = Key> {
        self.0.iter().flat_map(|run| run.first..=run.last)
    }

    pub fn count_keys(&self) -> u64 {
        let lengths = self.0.iter().map(|run| run.last.abs_diff(run.first));
        lengths.fold(0, |sum, length| {
            sum.saturating_add(length).saturating_add(1)
        })
    }

    /// Returns whether some key maps to another key.
    pub fn changes_keys(&self) -> bool {
        self.0.iter().any(|run| run.offset != 0)
    }

    /// Returns whether the runs are ordered and the map is injective, which a decoded one may not be.
    pub fn is_valid(&self) -> bool {
        let mut runs = self.0.iter();
        runs.all(|run| run.first <= run.last && run.invert().first <= run.invert().last)
            && self.invert().invert() == *self
    }

    pub fn invert(&self) -> Self {
        Self::from_runs(self.0.iter().map(Run::invert))
    }

    /// Returns the map that applies `self` and then `next`.
    pub fn compose(&self, next: &Self) -> Self {
        Self::from_runs(self.0.iter().flat_map(|run| {
            let image = run.invert();
            let start = next.0.partition_point(|other| other.last < image.first);
            let others = next.0[start..].iter();
            (others.take_while(move |other| other.first <= image.last)).map(move |other| Run {
                first: other.first.max(image.first).wrapping_sub(run.offset),
                last: other.last.min(image.last).wrapping_sub(run.offset),
                offset: run.offset.wrapping_add(other.offset),
            })
        }))
    }

    /// Returns the keys that are not mapped.
    pub fn complement(&self) -> KeySet {
        let firsts = self.0.iter().map(|run| run.last.checked_add(1));
        let lasts = self.0.iter().map(|run| run.first.checked_sub(1));
        let gaps =
            (std::iter::once(Some(Key::MIN)).chain(firsts)).zip(lasts.chain([Some(Key::MAX)]));
        Self::from_runs(gaps.filter_map(|(first, last)| {
            let (first, last, offset) = (first?, last?, 0);
            (first <= last).then_some(Run {
                first,
                last,
                offset,
            })
        }))
    }

    /// Returns `self`, extended by `other` at the keys that `self` does not map.
    pub fn union(&self, other: &Self) -> Self {
        let added = self.complement().compose(other);
        Self::from_runs(self.0.iter().copied().chain(added.0))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const KEYS: [Key; 9] = [
        Key::MIN,
        Key::MIN + 1,
        -1,
        0,
        1,
        2,
        3,
        Key::MAX - 1,
        Key::MAX,
    ];

    fn generate_pairs(rng: &mut ChaCha8Rng) -> BTreeMap<Key, Key> {
        let mut targets = KEYS;
        targets.rotate_left(rng.random_range(0..3));
        targets[..rng.random_range(0..KEYS.len())].shuffle(rng);
        let pairs = KEYS.into_iter().zip(targets);
        pairs.filter(|_| rng.random_bool(0.8)).collect()
    }

    #[test]
    fn operations_agree_with_a_map_of_single_keys() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        for _ in 0..2000 {
            let pairs = [generate_pairs(rng), generate_pairs(rng)];
            let [left, right] = pairs.clone().map(KeyMap::from_pairs);
            assert!(left.is_valid());
            assert_eq!(left.count_keys(), pairs[0].len() as u64);
            for key in KEYS {
                let target = pairs[0].get(&key).copied();
                let composed = target.and_then(|target| pairs[1].get(&target).copied());
                assert_eq!(left.compose(&right).get(key), composed);
                assert_eq!(left.union(&right).get(key), target.or(right.get(key)));
                assert_eq!(left.complement().contains(key), target.is_none());
                assert!(target.is_none_or(|target| left.invert().get(target) == Some(key)));
            }
        }
    }

    #[test]
    fn map_with_two_keys_for_one_row_is_invalid() {
        assert!(!KeyMap::from_pairs([(1, 5), (3, 5)]).is_valid());
    }
}
