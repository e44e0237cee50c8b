//! What CSV records and text lines share: they have an order, and no key but their index.

use std::{collections::VecDeque, fs, ops::Range, path::Path};

use foldhash::HashMap;
use similar::{Algorithm, DiffTag, capture_diff_slices};

use crate::{
    MAX_TEXT_BYTES, Result,
    driver::MergeDriver,
    engine::{Plan, RowPlan},
    error::refuse,
    keys::{Key, KeyMap},
    lineage::Evidence,
};

pub const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// A text file in an encoding that extends ASCII.
pub struct TextFile {
    pub has_byte_order_mark: bool,
    /// Without the byte order mark.
    pub bytes: Vec<u8>,
    /// `None` for ASCII, which is valid in every such encoding.
    is_utf8: Option<bool>,
}

impl TextFile {
    pub fn read(path: &Path) -> Result<Self> {
        let size = fs::metadata(path)?.len();
        if size > MAX_TEXT_BYTES {
            refuse!(
                Limit,
                "the file has {size} bytes, above the limit of {MAX_TEXT_BYTES}"
            );
        }
        let mut bytes = fs::read(path)?;
        if bytes.contains(&0) {
            refuse!(
                Unreadable,
                "it is not a text file, or its encoding is UTF-16"
            );
        }
        let is_utf8 = (!bytes.is_ascii()).then(|| str::from_utf8(&bytes).is_ok());
        let has_byte_order_mark = bytes.starts_with(BYTE_ORDER_MARK);
        bytes.drain(
            ..if has_byte_order_mark {
                BYTE_ORDER_MARK.len()
            } else {
                0
            },
        );
        Ok(Self {
            has_byte_order_mark,
            bytes,
            is_utf8,
        })
    }

    /// Fails unless the bytes of all `files` can be mixed.
    pub fn check_encodings<'a>(files: impl IntoIterator<Item = &'a Self>) -> Result<()> {
        let mut flags = files.into_iter().filter_map(|file| file.is_utf8);
        if flags
            .next()
            .is_some_and(|first| flags.any(|flag| flag != first))
        {
            refuse!(
                Schema,
                "one version's encoding is UTF-8 and another's is not; save them in one encoding"
            );
        }
        Ok(())
    }

    pub fn has_final_ending(&self) -> bool {
        matches!(self.bytes.last(), None | Some(b'\n' | b'\r'))
    }

    /// Returns the first line ending at or after `offset`.
    pub fn find_ending(&self, offset: usize) -> Option<&'static [u8]> {
        let start = offset
            + self.bytes[offset..]
                .iter()
                .position(|byte| matches!(byte, b'\n' | b'\r'))?;
        [&b"\r\n"[..], b"\n", b"\r"]
            .into_iter()
            .find(|ending| self.bytes[start..].starts_with(ending))
    }

    /// Records in `evidence` whether `self` converted the byte order mark and the line endings of `old`.
    /// Returns whether it converted either.
    pub fn compare_style(&self, old: &Self, evidence: &mut Evidence) -> bool {
        evidence.has_new_byte_order_mark = self.has_byte_order_mark != old.has_byte_order_mark;
        evidence.has_new_endings =
            (self.find_ending(0).zip(old.find_ending(0))).is_some_and(|(new, old)| new != old);
        evidence.has_new_byte_order_mark || evidence.has_new_endings
    }
}

/// Returns `bytes` with `ending` in place of each line ending.
pub fn convert_endings(bytes: &[u8], ending: &[u8]) -> Vec<u8> {
    let mut converted = Vec::with_capacity(bytes.len());
    for (index, byte) in bytes.iter().enumerate() {
        match byte {
            b'\r' if bytes.get(index + 1) == Some(&b'\n') => {}
            b'\r' | b'\n' => converted.extend(ending),
            _ => converted.push(*byte),
        }
    }
    converted
}

/// Returns `bytes` without the line endings at their end.
pub fn trim_endings(bytes: &[u8]) -> &[u8] {
    let length = bytes
        .iter()
        .rposition(|byte| !matches!(byte, b'\n' | b'\r'));
    &bytes[..length.map_or(0, |index| index + 1)]
}

/// Which items of an old and a new sequence are the same item.
pub struct Alignment {
    /// For each old item.
    pub new_indexes: Vec<Option<usize>>,
    /// For each new item.
    pub old_indexes: Vec<Option<usize>>,
    /// The old and the new items between two runs of equal ones.
    pub gaps: Vec<(Range<usize>, Range<usize>)>,
}

impl Alignment {
    /// Pairs the equal items that keep their order.
    pub fn new(old: &[u128], new: &[u128]) -> Self {
        let mut alignment = Self {
            new_indexes: vec![None; old.len()],
            old_indexes: vec![None; new.len()],
            gaps: Vec::new(),
        };
        let mut follows_gap = false;
        for operation in capture_diff_slices(Algorithm::Myers, old, new) {
            let (tag, old_range, new_range) = operation.as_tag_tuple();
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

    pub fn pair(&mut self, old: usize, new: usize) {
        (self.new_indexes[old], self.old_indexes[new]) = (Some(new), Some(old));
    }

    pub fn iter_unpaired_old(&self) -> impl Iterator<Item = usize> {
        (0..self.new_indexes.len()).filter(|index| self.new_indexes[*index].is_none())
    }

    pub fn iter_unpaired_new(&self) -> impl Iterator<Item = usize> {
        (0..self.old_indexes.len()).filter(|index| self.old_indexes[*index].is_none())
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
        (self.new_indexes.iter().enumerate()).filter_map(|(old, new)| Some((old, (*new)?)))
    }

    /// Returns the edit without its updates.
    pub fn to_edit(&self) -> crate::driver::TableEdit {
        crate::driver::TableEdit {
            pairs: (self.iter_pairs().map(|(old, new)| (old as Key, new as Key))).collect(),
            inserted: self.iter_unpaired_new().map(|index| index as Key).collect(),
            deleted: self.iter_unpaired_old().map(|index| index as Key).collect(),
            has_unpaired_rows: true,
            ..Default::default()
        }
    }
}

/// One item of the merged sequence.
#[derive(Clone, Copy)]
pub struct Item<'a> {
    /// Its key in the plan.
    pub key: Key,
    /// `None` if every head has it unchanged.
    pub row: Option<&'a RowPlan>,
}

/// Returns the merged items of the first table of `plan`, whose heads have `lengths` items.
///
/// The primary gives the order. An item that it lacks comes before the next item of its own head that
/// the primary has, so appended items follow those that the primary appended.
pub fn order_items<'a, D: MergeDriver>(plan: &'a Plan<D>, lengths: &[usize]) -> Vec<Item<'a>> {
    let table = &plan.tables[0];
    let primary_rows = HashMap::from_iter(
        table
            .rows
            .iter()
            .filter_map(|row| Some((row.keys[0]?, row))),
    );
    let mut positioned = Vec::new();
    for (head, length) in lengths.iter().enumerate().skip(1) {
        let rows = HashMap::from_iter(
            table
                .rows
                .iter()
                .filter_map(|row| Some((row.keys[head]?, row))),
        );
        let mut successor = lengths[0] as Key;
        for index in (0..*length as Key).rev() {
            let row = rows.get(&index).copied();
            match row.map_or_else(|| table.maps[head].get(index), |row| row.keys[0]) {
                Some(key) => successor = key,
                None => {
                    let own = row.filter(|row| row.get_holder().0 == head);
                    positioned.extend(
                        own.and_then(|row| row.key)
                            .map(|key| ((successor, head, index), Item { key, row })),
                    );
                }
            }
        }
    }
    for key in 0..lengths[0] as Key {
        let row = primary_rows.get(&key).copied();
        if row.is_none_or(|row| row.key.is_some()) {
            positioned.push(((key, usize::MAX, 0), Item { key, row }));
        }
    }
    positioned.sort_by_key(|(position, _)| *position);
    positioned.into_iter().map(|(_, item)| item).collect()
}

/// Returns the map from the keys of `items` to their indexes.
pub fn map_to_indexes(items: &[Item]) -> KeyMap {
    KeyMap::from_pairs(items.iter().zip(0..).map(|(item, index)| (item.key, index)))
}
