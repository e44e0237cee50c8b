//! One version of a CSV file.

use std::{
    borrow::Cow,
    cell::{Cell, OnceCell},
    ops::{Index, Range},
    sync::Arc,
};

use csv::ByteRecord;
use foldhash::HashMap;

use super::{
    chunks::{Chunk, ChunkPool, ChunkedText, concatenate},
    dialect::{SAMPLE_RECORD_COUNT, detect_delimiter, has_whole_sample},
    records::{LeadingMark, for_each_record, has_open_quote, parse_record},
    segment::{Layout, Segment},
};
use crate::{
    Result,
    driver::decode_text,
    drivers::sequence::{BYTE_ORDER_MARK, TextStyle},
    engine::Rules,
    error::refuse,
};

pub(crate) struct CsvFile {
    pub style: TextStyle,
    pub size: u64,
    /// `None` if there is one column.
    pub delimiter: Option<u8>,
    /// Whether all [`Rules`] detect the same delimiter.
    pub has_one_dialect: bool,
    /// The text above the header.
    pub title: Vec<u8>,
    /// With its line ending.
    pub header: Vec<u8>,
    /// Distinct names: a repeated one has a number appended.
    pub columns: Vec<String>,
    column_indexes: HashMap<String, usize>,
    /// The records after the header.
    pub segments: Vec<Segment>,
    /// The index of each segment's first record, and then the number of records.
    starts: Vec<usize>,
}

/// The hashes of a file's records. Those of a segment are computed when one of them is first needed.
pub struct RecordHashes<'a> {
    csv: &'a CsvFile,
    layout: Layout,
    segments: Vec<OnceCell<Arc<[u128]>>>,
    last_segment_index: Cell<usize>,
}

impl CsvFile {
    pub fn parse(pool: &ChunkPool, text: &ChunkedText, rules: Rules) -> Result<Self> {
        let mut chunk_count = text.chunks.len().min(1);
        let sample = loop {
            let sample = concatenate(&text.chunks[..chunk_count]);
            if chunk_count == text.chunks.len() || has_whole_sample(&sample) {
                break sample;
            }
            chunk_count = text.chunks.len().min(2 * chunk_count);
        };
        let [dialect, current_dialect] = Rules::ALL.map(|rules| detect_delimiter(&sample, rules));
        let mut released = Self::parse_with(pool, text, &sample, dialect)?;
        released.has_one_dialect = dialect == current_dialect;
        if released.has_one_dialect || rules == Rules::Released {
            return Ok(released);
        }
        // Recorded lineages name records by their index under the released rules.
        let current = Self::parse_with(pool, text, &sample, current_dialect).ok();
        Ok(current
            .filter(|current| current.iter_lengths().eq(released.iter_lengths()))
            .unwrap_or(released))
    }

    /// `sample` is a prefix of `text` that satisfies [`has_whole_sample`], or all of it.
    fn parse_with(
        pool: &ChunkPool,
        text: &ChunkedText,
        sample: &[u8],
        (delimiter, width): (Option<u8>, usize),
    ) -> Result<Self> {
        let (mut offsets, mut first, mut header) = (Vec::new(), None, None);
        for_each_record(sample, delimiter, LeadingMark::Skipped, |offset, fields| {
            // A spreadsheet pads a title to the width of the table.
            let filled_count = fields.iter().filter(|field| !field.is_empty()).count();
            if header.is_none() && offsets.len() < SAMPLE_RECORD_COUNT && filled_count * 2 > width {
                header = Some((offsets.len(), ByteRecord::from_iter(fields.iter())));
            }
            first.get_or_insert_with(|| (0, ByteRecord::from_iter(fields.iter())));
            offsets.push(offset);
            offsets.len()
                <= header
                    .as_ref()
                    .map_or(SAMPLE_RECORD_COUNT, |(index, _)| index + 1)
        });
        offsets.push(sample.len());
        let (header_index, names) = header.or(first).unwrap_or_default();
        let header = offsets[header_index]..offsets[(header_index + 1).min(offsets.len() - 1)];
        let mut counts = HashMap::<_, usize>::default();
        let columns = Vec::from_iter(names.iter().map(|name| {
            match *counts
                .entry(name)
                .and_modify(|count| *count += 1)
                .or_insert(1)
            {
                1 => decode_text(name),
                count => format!("{} ({count})", decode_text(name)),
            }
        }));
        let has_leading_mark = sample[header.end..].starts_with(BYTE_ORDER_MARK);
        let segments = split_segments(pool, &text.chunks, header.end, delimiter, has_leading_mark);
        let counts = segments.iter().scan(0, |count, segment| {
            *count += segment.count_records();
            Some(*count)
        });
        let csv = Self {
            style: text.style,
            size: text.size,
            delimiter,
            has_one_dialect: false,
            title: sample[..header.start].to_vec(),
            header: sample[header].to_vec(),
            column_indexes: columns.iter().cloned().zip(0..).collect(),
            columns,
            starts: std::iter::once(0).chain(counts).collect(),
            segments,
        };
        let last = (csv.count_records().checked_sub(1))
            .map_or(Cow::Borrowed(&csv.header[..]), |index| csv.get_bytes(index));
        if !last.is_empty() && has_open_quote(&last, delimiter, LeadingMark::Skipped) {
            let count_lines = |bytes: &[u8]| memchr::memchr_iter(b'\n', bytes).count();
            let line_count: usize = text
                .chunks
                .iter()
                .map(|chunk| count_lines(&chunk.read_all()))
                .sum();
            refuse!(
                Unreadable,
                "the quote in line {} is never closed",
                line_count.saturating_sub(count_lines(&last)) + 1
            );
        }
        Ok(csv)
    }

    pub fn count_records(&self) -> usize {
        self.starts[self.segments.len()]
    }

    fn iter_lengths(&self) -> impl Iterator<Item = usize> {
        (self.segments.iter()).flat_map(|segment| segment.iter_lengths(0..segment.count_records()))
    }

    /// Returns the index of the segment that has the record at `index`.
    fn find_segment(&self, index: usize) -> usize {
        self.starts.partition_point(|start| *start <= index) - 1
    }

    /// Iterates over the segments with records at `indexes`, each with those records' indexes in it.
    pub fn iter_ranges(
        &self,
        indexes: Range<usize>,
    ) -> impl Iterator<Item = (&Segment, Range<usize>)> {
        (self.find_segment(indexes.start)..self.segments.len()).map_while(move |segment_index| {
            let (start, end) = (self.starts[segment_index], self.starts[segment_index + 1]);
            (start < indexes.end).then(|| {
                let range = indexes.start.max(start) - start..indexes.end.min(end) - start;
                (&self.segments[segment_index], range)
            })
        })
    }

    /// Calls `visit` with [`Self::get_bytes`] of each of `indexes`.
    pub fn for_each_bytes(&self, indexes: Range<usize>, mut visit: impl FnMut(&[u8])) {
        for (segment, range) in self.iter_ranges(indexes) {
            let bytes = segment.read_records(range.clone());
            let mut rest = &bytes[..];
            for length in segment.iter_lengths(range) {
                visit(rest.split_off(..length).unwrap_or_default());
            }
        }
    }

    /// Returns the record at `index`, with its line ending and any blank lines after it.
    pub fn get_bytes(&self, index: usize) -> Cow<'_, [u8]> {
        let segment_index = self.find_segment(index);
        let index = index - self.starts[segment_index];
        self.segments[segment_index].read_records(index..index + 1)
    }

    pub fn parse_record(&self, index: usize) -> ByteRecord {
        parse_record(&self.get_bytes(index), self.delimiter)
    }

    /// Returns the index in a record of each of `columns`.
    pub fn locate_columns<'a>(
        &self,
        columns: impl IntoIterator<Item = &'a String>,
    ) -> Vec<Option<usize>> {
        let indexes = columns
            .into_iter()
            .map(|name| self.column_indexes.get(name).copied());
        indexes.collect()
    }

    /// Returns the cells at `indexes` of the record at `index`, and then its surplus fields as one cell.
    pub fn read_cells(&self, index: usize, indexes: &[Option<usize>]) -> Vec<Vec<u8>> {
        let record = self.parse_record(index);
        let cells = (indexes.iter()).map(|index| {
            index
                .and_then(|index| record.get(index))
                .unwrap_or_default()
                .to_vec()
        });
        let mut surplus = Vec::from_iter(record.iter().skip(self.columns.len()));
        while surplus.pop_if(|field| field.is_empty()).is_some() {}
        cells
            .chain([surplus.join(&self.delimiter.unwrap_or(b','))])
            .collect()
    }

    /// Returns the hashes of the cells at `indexes` and the surplus fields of each record.
    pub fn hash_records(&self, indexes: &[Option<usize>]) -> RecordHashes<'_> {
        let column_count = self.columns.len();
        RecordHashes {
            csv: self,
            layout: match indexes.iter().copied().eq((0..column_count).map(Some)) {
                true => Layout::Own,
                false => Layout::Selected {
                    indexes: indexes.into(),
                    column_count,
                },
            },
            segments: vec![OnceCell::new(); self.segments.len()],
            last_segment_index: Cell::new(0),
        }
    }
}

/// Returns the segments of `chunks` from the offset `start` on. With `is_whole` there is at most one.
fn split_segments(
    pool: &ChunkPool,
    mut chunks: &[Arc<Chunk>],
    mut start: usize,
    delimiter: Option<u8>,
    is_whole: bool,
) -> Vec<Segment> {
    while let Some((first, rest)) = chunks
        .split_first()
        .filter(|(first, _)| first.len() <= start)
    {
        (start, chunks) = (start - first.len(), rest);
    }
    let mut segments = Vec::new();
    let mut count = if is_whole { chunks.len() } else { 1 };
    while !chunks.is_empty() {
        let chunk = match (count, start) {
            (1, 0) => chunks[0].clone(),
            _ => pool.add_bytes(&concatenate(&chunks[..count])[start..]),
        };
        let segment = Segment::new(chunk, delimiter);
        if segment.has_open_quote() && count < chunks.len() {
            count = chunks.len().min(2 * count);
        } else {
            segments.push(segment);
            (chunks, start, count) = (&chunks[count..], 0, 1);
        }
    }
    segments
}

impl RecordHashes<'_> {
    pub fn iter(&self) -> impl Iterator<Item = u128> {
        (0..self.csv.count_records()).map(|index| self[index])
    }

    /// Returns how many records at the start, and at the end, are equal in `other` without hashing them. They may overlap.
    pub fn count_shared_records(&self, other: &Self) -> [usize; 2] {
        let segments = [self, other].map(|hashes| hashes.csv.segments.iter());
        let count_shared = |(left, right): (&Segment, &Segment)| {
            (left.get_id() == right.get_id() && self.layout == other.layout)
                .then(|| left.count_records())
        };
        let [left, right] = segments.clone();
        let prefix_length = left.zip(right).map_while(count_shared).sum();
        let [left, right] = segments.map(Iterator::rev);
        [prefix_length, left.zip(right).map_while(count_shared).sum()]
    }

    /// Calls `visit` with the index and the hash of each record, and keeps none of the hashes.
    pub fn for_each(&self, mut visit: impl FnMut(usize, u128)) {
        for (segment, start) in self.csv.segments.iter().zip(&self.csv.starts) {
            let hashes = segment.compute_hashes(&self.layout).into_iter();
            hashes
                .enumerate()
                .for_each(|(index, hash)| visit(start + index, hash));
        }
    }
}

impl Index<usize> for RecordHashes<'_> {
    type Output = u128;

    fn index(&self, index: usize) -> &u128 {
        let (starts, mut segment_index) = (&self.csv.starts, self.last_segment_index.get());
        if !(starts[segment_index]..starts[segment_index + 1]).contains(&index) {
            segment_index = self.csv.find_segment(index);
            self.last_segment_index.set(segment_index);
        }
        let hashes = self.segments[segment_index]
            .get_or_init(|| self.csv.segments[segment_index].get_hashes(&self.layout));
        &hashes[index - starts[segment_index]]
    }
}
