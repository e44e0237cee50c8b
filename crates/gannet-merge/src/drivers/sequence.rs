//! What CSV records and text lines share: they have an order, and no key but their index.

use std::{collections::BTreeMap, fs, io, path::Path};

pub use super::alignment::Alignment;
use crate::{
    MAX_TEXT_BYTES, Result,
    driver::{MergeDriver, VersionSource},
    engine::{Plan, RowPlan},
    error::refuse,
    keys::{Key, KeyMap},
    lineage::Evidence,
};

pub const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// A text file in an encoding that extends ASCII.
pub struct TextFile {
    pub style: TextStyle,
    /// Without the byte order mark.
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy)]
pub struct TextStyle {
    pub has_byte_order_mark: bool,
    /// `None` for ASCII, which is valid in every such encoding.
    is_utf8: Option<bool>,
    pub first_ending: Option<&'static [u8]>,
    /// It holds for an empty file too.
    pub has_final_ending: bool,
}

/// Fails unless a file of `size` bytes can be merged as text.
pub fn check_text(size: u64, has_nul: bool) -> Result<()> {
    if size > MAX_TEXT_BYTES {
        refuse!(
            Limit,
            "the file has {size} bytes, above the limit of {MAX_TEXT_BYTES}"
        );
    }
    if has_nul {
        refuse!(
            Unreadable,
            "it is not a text file, or its encoding is UTF-16"
        );
    }
    Ok(())
}

impl TextFile {
    pub fn read(path: &Path) -> Result<Self> {
        check_text(fs::metadata(path)?.len(), false)?;
        Self::decode(fs::read(path)?)
    }

    pub fn read_version(source: &VersionSource) -> Result<Self> {
        /// It keeps the bytes up to the limit, and counts all.
        struct Output(Vec<u8>, u64);
        impl io::Write for Output {
            fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
                self.1 += bytes.len() as u64;
                if self.1 <= MAX_TEXT_BYTES {
                    self.0.extend_from_slice(bytes);
                }
                Ok(bytes.len())
            }

            fn flush(&mut self) -> io::Result<()> {
                Ok(())
            }
        }
        let mut output = Output(Vec::new(), 0);
        source.store.copy_content(&source.id, &mut output)?;
        check_text(output.1, false)?;
        output.0.shrink_to_fit();
        Self::decode(output.0)
    }

    fn decode(mut bytes: Vec<u8>) -> Result<Self> {
        check_text(bytes.len() as u64, bytes.contains(&0))?;
        let is_utf8 = (!bytes.is_ascii()).then(|| str::from_utf8(&bytes).is_ok());
        let has_byte_order_mark = bytes.starts_with(BYTE_ORDER_MARK);
        bytes.drain(..usize::from(has_byte_order_mark) * BYTE_ORDER_MARK.len());
        let style = TextStyle::new(has_byte_order_mark, is_utf8, [&bytes, &bytes]);
        Ok(Self { style, bytes })
    }
}

impl TextStyle {
    /// `head` has the text's first line with its ending, and `tail` its last byte.
    pub fn new(has_byte_order_mark: bool, is_utf8: Option<bool>, [head, tail]: [&[u8]; 2]) -> Self {
        let find_ending = |start: usize| {
            [&b"\r\n"[..], b"\n", b"\r"]
                .into_iter()
                .find(|ending| head[start..].starts_with(ending))
        };
        Self {
            has_byte_order_mark,
            is_utf8,
            first_ending: memchr::memchr2(b'\n', b'\r', head).and_then(find_ending),
            has_final_ending: matches!(tail.last(), None | Some(b'\n' | b'\r')),
        }
    }

    /// Fails unless the bytes of files with all `styles` can be mixed.
    pub fn check_encodings<'a>(styles: impl IntoIterator<Item = &'a Self>) -> Result<()> {
        let mut flags = styles.into_iter().filter_map(|style| style.is_utf8);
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

    /// Records in `evidence` whether `self` converted the byte order mark and the line endings of `old`.
    /// Returns whether it converted either.
    pub fn compare(&self, old: &Self, evidence: &mut Evidence) -> bool {
        evidence.has_new_byte_order_mark = self.has_byte_order_mark != old.has_byte_order_mark;
        evidence.has_new_endings =
            (self.first_ending.zip(old.first_ending)).is_some_and(|(new, old)| new != old);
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
    let expand_run = |(first, count): (Item<'a>, usize)| {
        (0..count as Key).map(move |index| Item {
            key: first.key + index,
            ..first
        })
    };
    order_runs(plan, lengths)
        .into_iter()
        .flat_map(expand_run)
        .collect()
}

/// Like [`order_items`], as runs: the first item of each, and its length. A run of several has consecutive
/// items that every head has unchanged.
pub fn order_runs<'a, D: MergeDriver>(
    plan: &'a Plan<D>,
    lengths: &[usize],
) -> Vec<(Item<'a>, usize)> {
    let (table, primary_length) = (&plan.tables[0], lengths[0] as Key);
    let list_rows = |head: usize| {
        let rows = table
            .rows
            .iter()
            .filter_map(|row| Some((row.keys[head]?, row)));
        BTreeMap::from_iter(rows.filter(|(index, _)| (0..lengths[head] as Key).contains(index)))
    };
    let mut positioned = Vec::from_iter(
        (list_rows(0).into_iter())
            .map(|(key, row)| ((key, usize::MAX, 0), row.key.map(|_| key), row)),
    );
    for (head, length) in lengths.iter().enumerate().skip(1) {
        let (mut successor, mut end) = (primary_length, *length as Key);
        for (index, row) in list_rows(head).into_iter().rev() {
            let next_key = (index + 1..end).find_map(|index| table.maps[head].get(index));
            (successor, end) = (row.keys[0].or(next_key).unwrap_or(successor), index);
            if row.get_holder().0 == head && row.key.is_some() {
                positioned.push(((successor, head, index), row.key, row));
            }
        }
    }
    positioned.sort_by_key(|(position, ..)| *position);
    let (mut runs, mut next_key) = (Vec::new(), 0);
    let create_run =
        |key: Key, end: Key| (key < end).then(|| (Item { key, row: None }, (end - key) as usize));
    for ((successor, head, _), key, row) in positioned {
        let end = successor.clamp(next_key, primary_length);
        runs.extend(create_run(next_key, end));
        next_key = end + Key::from(head == usize::MAX);
        runs.extend(key.map(|key| {
            (
                Item {
                    key,
                    row: Some(row),
                },
                1,
            )
        }));
    }
    runs.extend(create_run(next_key, primary_length));
    runs
}

/// Returns the map from the keys of `items` to their indexes.
pub fn map_to_indexes(items: &[Item]) -> KeyMap {
    KeyMap::from_pairs(items.iter().zip(0..).map(|(item, index)| (item.key, index)))
}
