//! A chunk of whole records, with what is known about them.

use std::{
    borrow::Cow,
    ops::Range,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    chunks::Chunk,
    records::{
        Fields, LeadingMark, for_each_record, has_open_quote, has_quotes, iter_lines, scan_records,
    },
};

/// What a chunk has under one delimiter.
pub struct RecordIndex {
    /// The offset of each record, and then the length of the chunk.
    offsets: Vec<u32>,
    /// Whether the last record continues in the next chunk.
    has_open_quote: bool,
    hashes: Mutex<Vec<(Layout, Arc<[u128]>)>>,
    decimal_marks: OnceLock<Vec<[bool; 2]>>,
}

#[derive(Clone)]
pub struct Segment {
    chunk: Arc<Chunk>,
    delimiter: Option<u8>,
    index: Arc<RecordIndex>,
}

/// Which fields a record's hash covers, in which order.
#[derive(Clone, PartialEq)]
pub enum Layout {
    /// All, in the order of the file.
    Own,
    /// Those at `indexes`, and then those from `column_count` on.
    Selected {
        indexes: Arc<[Option<usize>]>,
        column_count: usize,
    },
}

impl Segment {
    pub fn new(chunk: Arc<Chunk>, delimiter: Option<u8>) -> Self {
        let (mut indexes, key) = (chunk.indexes.lock(), delimiter.unwrap_or(b','));
        let index = match indexes.iter().find(|(other, _)| *other == key) {
            Some((_, index)) => index.clone(),
            None => {
                let index = Arc::new(RecordIndex::build(&chunk.read_all(), delimiter));
                indexes.push((key, index.clone()));
                index
            }
        };
        drop(indexes);
        Self {
            chunk,
            delimiter,
            index,
        }
    }

    /// Returns a value that is equal only for segments with the same bytes and records.
    pub fn get_id(&self) -> usize {
        Arc::as_ptr(&self.index).addr()
    }

    pub fn has_open_quote(&self) -> bool {
        self.index.has_open_quote
    }

    pub fn count_records(&self) -> usize {
        self.index.offsets.len() - 1
    }

    /// Returns the records at `indexes`, each with its line ending and any blank lines after it.
    pub fn read_records(&self, indexes: Range<usize>) -> Cow<'_, [u8]> {
        let offsets = &self.index.offsets;
        (self.chunk).read(offsets[indexes.start] as usize..offsets[indexes.end] as usize)
    }

    /// Iterates over the length of each record of [`Self::read_records`].
    pub fn iter_lengths(&self, indexes: Range<usize>) -> impl Iterator<Item = usize> {
        let offsets = self.index.offsets[indexes.start..=indexes.end].windows(2);
        offsets.map(|pair| (pair[1] - pair[0]) as usize)
    }

    pub fn scan_records(&self, mark: LeadingMark, visit: impl FnMut(Fields)) {
        scan_records(&self.chunk.read_all(), self.delimiter, mark, visit);
    }

    /// Returns a hash of each record, which ignores quoting and empty fields at its end.
    pub fn get_hashes(&self, layout: &Layout) -> Arc<[u128]> {
        let mut cache = self.index.hashes.lock();
        if let Some((_, hashes)) = cache.iter().find(|(other, _)| other == layout) {
            return hashes.clone();
        }
        let hashes = Arc::<[_]>::from(self.compute_hashes(layout));
        cache.push((layout.clone(), hashes.clone()));
        hashes
    }

    /// Like [`Self::get_hashes`], without keeping them.
    pub fn compute_hashes(&self, layout: &Layout) -> Vec<u128> {
        // The hash is that of the values with a NUL after each, since no text has one.
        let hash_values = |values: &[u8]| {
            let last = values.iter().rposition(|byte| *byte != 0);
            xxh3_128(&values[..last.map_or(0, |index| index + 1)])
        };
        let (bytes, mut hashes) = (
            self.chunk.read_all(),
            Vec::with_capacity(self.count_records()),
        );
        if *layout == Layout::Own && !has_quotes(&bytes) {
            let delimiter = self.delimiter.unwrap_or(b',');
            let values = Vec::from_iter(
                bytes
                    .iter()
                    .map(|byte| if *byte == delimiter { 0 } else { *byte }),
            );
            hashes.extend(iter_lines(&values).map(|(_, line)| hash_values(line)));
        } else {
            let (indexes, column_count) = match layout {
                Layout::Own => (&[][..], 0),
                Layout::Selected {
                    indexes,
                    column_count,
                } => (&indexes[..], *column_count),
            };
            let mut values = Vec::new();
            scan_records(&bytes, self.delimiter, LeadingMark::Data, |fields| {
                values.clear();
                let cells = indexes.iter().map(|index| {
                    index
                        .and_then(|index| fields.get(index))
                        .unwrap_or_default()
                });
                for value in cells.chain(fields.iter().skip(column_count)) {
                    values.extend_from_slice(value);
                    values.push(0);
                }
                hashes.push(hash_values(&values));
            });
        }
        // A failed read has no records.
        hashes.resize(self.count_records(), 0);
        hashes
    }

    /// Returns for each field index whether it has a number with a comma, and one with a point.
    pub fn get_decimal_marks(&self) -> &[[bool; 2]] {
        self.index.decimal_marks.get_or_init(|| {
            let mut marks = Vec::new();
            self.scan_records(LeadingMark::Skipped, |fields| {
                marks.resize(marks.len().max(fields.len()), [false; 2]);
                for (marks, field) in marks.iter_mut().zip(fields.iter()) {
                    let field = field.trim_ascii();
                    let digits = field.strip_prefix(b"-").unwrap_or(field);
                    let mut others = digits.iter().filter(|byte| !byte.is_ascii_digit());
                    if digits.last().is_some_and(u8::is_ascii_digit)
                        && let (Some(mark @ (b',' | b'.')), None) = (others.next(), others.next())
                    {
                        marks[usize::from(*mark == b'.')] = true;
                    }
                }
            });
            marks
        })
    }
}

impl RecordIndex {
    fn build(bytes: &[u8], delimiter: Option<u8>) -> Self {
        let (mut offsets, mut is_open) = (Vec::new(), false);
        if has_quotes(bytes) {
            for_each_record(bytes, delimiter, LeadingMark::Data, |offset, _| {
                offsets.push(offset as u32);
                true
            });
            is_open = (offsets.last()).is_some_and(|last| {
                has_open_quote(&bytes[*last as usize..], delimiter, LeadingMark::Data)
            });
        } else {
            offsets.extend(iter_lines(bytes).map(|(offset, _)| offset as u32));
        }
        offsets.push(bytes.len() as u32);
        offsets.shrink_to_fit();
        Self {
            offsets,
            has_open_quote: is_open,
            hashes: Mutex::default(),
            decimal_marks: OnceLock::new(),
        }
    }
}
