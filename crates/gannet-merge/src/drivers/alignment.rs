//! Which items of an old and a new sequence are the same item.

use std::{
    collections::VecDeque,
    ops::{Index, Range},
};

use foldhash::HashMap;
use similar::{
    Algorithm, DiffOp, DiffTag,
    algorithms::{Capture, Compact, DiffHook, Replace},
};

use crate::{
    driver::TableEdit,
    keys::{Key, KeyMap},
};

/// It stores the pairs from the first gap to the last. The items before and after those are paired in order.
pub struct Alignment {
    /// The number of old items, and of new ones.
    pub lengths: [usize; 2],
    /// The number of items before the first gap.
    start: usize,
    /// For each old item from `start` on.
    new_indexes: Vec<Option<u32>>,
    /// For each new item from `start` on.
    old_indexes: Vec<Option<u32>>,
    /// The old and the new items between two runs of equal ones.
    pub gaps: Vec<(Range<usize>, Range<usize>)>,
}

/// The hashes of some items, and their number.
type Sequence<'a, T> = (&'a T, usize);

/// Returns what `similar::capture_diff_slices` does, and reads none of the items that `known_ends` says are equal
/// at the start and at the end, unless a change can move across them.
fn list_operations<T: Index<usize, Output = u128> + ?Sized>(
    (old, old_length): Sequence<T>,
    (new, new_length): Sequence<T>,
    known_ends: [usize; 2],
) -> Vec<DiffOp> {
    let length = old_length.min(new_length);
    let start = (known_ends[0]..length)
        .find(|index| old[*index] != new[*index])
        .unwrap_or(length);
    let suffix_length = (known_ends[1]..length - start)
        .find(|count| old[old_length - 1 - count] != new[new_length - 1 - count])
        .unwrap_or(length - start);
    let [old_end, new_end] = [old_length, new_length].map(|length| length - suffix_length);
    let [old_middle, new_middle] = [(old, old_end), (new, new_end)]
        .map(|(items, end)| Vec::from_iter((start..end).map(|index| items[index])));
    let mut middle = Capture::new();
    let Ok(()) =
        similar::algorithms::diff_slices(Algorithm::Myers, &mut middle, &old_middle, &new_middle);
    let mut hook = Compact::new(Replace::new(Capture::new()), old, new);
    if start > 0 {
        let Ok(()) = hook.equal(0, 0, start);
    }
    for operation in middle.into_ops() {
        let (tag, old, new) = operation.as_tag_tuple();
        let (old_index, new_index) = (start + old.start, start + new.start);
        let Ok(()) = match tag {
            DiffTag::Equal => hook.equal(old_index, new_index, old.len()),
            DiffTag::Delete => hook.delete(old_index, old.len(), new_index),
            DiffTag::Insert => hook.insert(old_index, new_index, new.len()),
            DiffTag::Replace => hook.replace(old_index, old.len(), new_index, new.len()),
        };
    }
    if suffix_length > 0 {
        let Ok(()) = hook.equal(old_end, new_end, suffix_length);
    }
    let Ok(()) = hook.finish();
    hook.into_inner().into_inner().into_ops()
}

impl Alignment {
    /// Pairs the equal items that keep their order.
    pub fn new(old: &[u128], new: &[u128]) -> Self {
        Self::with_known_ends((old, old.len()), (new, new.len()), [0, 0])
    }

    /// Like [`Self::new`]. `known_ends` has numbers of items that are equal at the start, and at the end.
    pub fn with_known_ends<T: Index<usize, Output = u128> + ?Sized>(
        old: Sequence<T>,
        new: Sequence<T>,
        known_ends: [usize; 2],
    ) -> Self {
        let mut operations = Vec::from_iter(
            list_operations(old, new, known_ends)
                .iter()
                .map(DiffOp::as_tag_tuple),
        );
        let (mut start, mut suffix_length) = (0, 0);
        if let Some((DiffTag::Equal, old_range, new_range)) = operations.first()
            && (old_range.start, new_range.start) == (0, 0)
        {
            start = operations.remove(0).1.len();
        }
        if let Some((DiffTag::Equal, old_range, new_range)) = operations.last()
            && (old_range.end, new_range.end) == (old.1, new.1)
        {
            suffix_length = old_range.len();
            operations.pop();
        }
        let mut alignment = Self {
            lengths: [old.1, new.1],
            start,
            new_indexes: vec![None; old.1 - start - suffix_length],
            old_indexes: vec![None; new.1 - start - suffix_length],
            gaps: Vec::new(),
        };
        let mut follows_gap = false;
        for (tag, old_range, new_range) in operations {
            match (tag, alignment.gaps.last_mut()) {
                (DiffTag::Equal, _) => old_range
                    .zip(new_range)
                    .for_each(|(old, new)| alignment.pair(old, new)),
                (_, Some(gap)) if follows_gap => {
                    (gap.0.end, gap.1.end) =
                        (gap.0.end + old_range.len(), gap.1.end + new_range.len())
                }
                _ => alignment.gaps.push((old_range, new_range)),
            }
            follows_gap = tag != DiffTag::Equal;
        }
        alignment
    }

    /// Returns the old items from the first gap to the last. Every other one is paired with an equal item, in order.
    pub fn get_changed_range(&self) -> Range<usize> {
        self.start..self.start + self.new_indexes.len()
    }

    pub fn get_new_index(&self, old: usize) -> Option<usize> {
        self.get_partner(old, &self.new_indexes, self.old_indexes.len())
    }

    pub fn get_old_index(&self, new: usize) -> Option<usize> {
        self.get_partner(new, &self.old_indexes, self.new_indexes.len())
    }

    /// `other_length` is the number of stored items of the other sequence.
    fn get_partner(
        &self,
        index: usize,
        partners: &[Option<u32>],
        other_length: usize,
    ) -> Option<usize> {
        match index
            .checked_sub(self.start)
            .map(|offset| partners.get(offset))
        {
            None => Some(index),
            Some(Some(partner)) => partner.map(|partner| partner as usize),
            Some(None) => Some(index - partners.len() + other_length),
        }
    }

    pub fn pair(&mut self, old: usize, new: usize) {
        self.new_indexes[old - self.start] = Some(new as u32);
        self.old_indexes[new - self.start] = Some(old as u32);
    }

    /// Undoes [`Self::pair`].
    pub fn unpair(&mut self, old: usize, new: usize) {
        (
            self.new_indexes[old - self.start],
            self.old_indexes[new - self.start],
        ) = (None, None);
    }

    pub fn iter_unpaired_old(&self) -> impl Iterator<Item = usize> {
        (self.start..)
            .zip(&self.new_indexes)
            .filter_map(|(old, new)| new.is_none().then_some(old))
    }

    pub fn iter_unpaired_new(&self) -> impl Iterator<Item = usize> {
        (self.start..)
            .zip(&self.old_indexes)
            .filter_map(|(new, old)| old.is_none().then_some(new))
    }

    /// Pairs the remaining items that have equal hashes, in order, if they satisfy `is_same`.
    pub fn pair_by_hash(
        &mut self,
        [hash_old, hash_new]: [&dyn Fn(usize) -> u128; 2],
        is_same: impl Fn(usize, usize) -> bool,
    ) {
        let mut unpaired = HashMap::<u128, VecDeque<usize>>::default();
        for old in self.iter_unpaired_old() {
            unpaired.entry(hash_old(old)).or_default().push_back(old);
        }
        for new in Vec::from_iter(self.iter_unpaired_new()) {
            let queue = unpaired.get_mut(&hash_new(new));
            if let Some(old) = queue.and_then(|queue| queue.pop_front_if(|old| is_same(*old, new)))
            {
                self.pair(old, new);
            }
        }
    }

    pub fn iter_pairs(&self) -> impl Iterator<Item = (usize, usize)> {
        self.iter_pairs_in(0..self.lengths[0])
    }

    pub fn iter_pairs_in(&self, old_range: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
        old_range.filter_map(|old| Some((old, self.get_new_index(old)?)))
    }

    /// Returns the edit without its updates.
    pub fn to_edit(&self) -> TableEdit {
        let (range, new_end) = (
            self.get_changed_range(),
            self.start + self.old_indexes.len(),
        );
        let mut spans = vec![(0, 0, self.start)];
        let pairs = self
            .iter_pairs_in(range.clone())
            .map(|(old, new)| (old, new, 1));
        for (old, new, count) in pairs.chain([(range.end, new_end, self.lengths[0] - range.end)]) {
            match spans.last_mut() {
                Some(last) if (last.0 + last.2, last.1 + last.2) == (old, new) => last.2 += count,
                _ => spans.push((old, new, count)),
            }
        }
        TableEdit {
            pairs: KeyMap::from_spans(
                spans
                    .into_iter()
                    .map(|(old, new, count)| (old as Key, new as Key, count)),
            ),
            inserted: self.iter_unpaired_new().map(|index| index as Key).collect(),
            deleted: self.iter_unpaired_old().map(|index| index as Key).collect(),
            has_unpaired_rows: true,
            ..Default::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn known_ends_do_not_change_the_operations_of_the_library() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        for round in 0..6000 {
            let (max_length, value_count) = match round % 30 {
                0 => (3000, [3, 40, 1 << 30][round / 30 % 3]),
                _ => (30, rng.random_range(1..8)),
            };
            let old = Vec::from_iter(
                (0..rng.random_range(0..max_length)).map(|_| rng.random_range(0..value_count)),
            );
            let mut new = old.clone();
            for _ in 0..rng.random_range(0..6) {
                let start = rng.random_range(0..=new.len());
                let end = new.len().min(start + rng.random_range(0..12));
                let inserted = Vec::from_iter(
                    (0..rng.random_range(0..12)).map(|_| rng.random_range(0..value_count)),
                );
                new.splice(start..end, inserted);
            }
            let is_equal = |(old, new): &(&u128, &u128)| old == new;
            let known_ends = [
                old.iter().zip(&new).take_while(is_equal).count(),
                old.iter()
                    .rev()
                    .zip(new.iter().rev())
                    .take_while(is_equal)
                    .count(),
            ]
            .map(|count| rng.random_range(0..=count));
            assert_eq!(
                list_operations((&old[..], old.len()), (&new[..], new.len()), known_ends),
                similar::capture_diff_slices(Algorithm::Myers, &old, &new),
                "round {round}"
            );
        }
    }
}
