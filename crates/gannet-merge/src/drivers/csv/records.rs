//! Splits bytes into records and fields.

use std::cell::RefCell;

use csv::ByteRecord;
use csv_core::{ReadFieldResult, ReadRecordResult, Reader};
use memchr::{memchr, memchr2};

use crate::drivers::sequence::{BYTE_ORDER_MARK, trim_endings};

/// The values of one record.
#[derive(Clone, Copy)]
pub struct Fields<'a> {
    bytes: &'a [u8],
    ends: &'a [usize],
    /// The number of bytes between two values.
    gap: usize,
}

/// What a byte order mark at the start of the input is.
#[derive(Clone, Copy, PartialEq)]
pub enum LeadingMark {
    Skipped,
    Data,
}

impl<'a> Fields<'a> {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn get(&self, index: usize) -> Option<&'a [u8]> {
        let end = *self.ends.get(index)?;
        let start = index
            .checked_sub(1)
            .map_or(0, |last| self.ends[last] + self.gap);
        Some(&self.bytes[start..end])
    }

    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> {
        (0..self.len()).filter_map(move |index| self.get(index))
    }
}

pub fn is_ending(byte: u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}

/// Calls `action` with a parser in its initial state. Building one takes longer than parsing a record.
fn use_parser(delimiter: Option<u8>, action: impl FnOnce(&mut Reader)) {
    thread_local!(static PARSERS: RefCell<Vec<(u8, Box<Reader>)>> = const { RefCell::new(Vec::new()) });
    let delimiter = delimiter.unwrap_or(b',');
    let idle = PARSERS.with_borrow_mut(|parsers| {
        let index = parsers.iter().position(|(other, _)| *other == delimiter)?;
        Some(parsers.swap_remove(index).1)
    });
    let mut parser = idle
        .unwrap_or_else(|| Box::new(csv_core::ReaderBuilder::new().delimiter(delimiter).build()));
    parser.reset();
    action(&mut parser);
    PARSERS.with_borrow_mut(|parsers| parsers.push((delimiter, parser)));
}

/// Iterates over the lines of `bytes` that are not blank, each with its offset. Without quotes, those are the records.
pub fn iter_lines(bytes: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        let start = offset + bytes[offset..].iter().position(|byte| !is_ending(*byte))?;
        offset =
            memchr2(b'\n', b'\r', &bytes[start..]).map_or(bytes.len(), |length| start + length);
        Some((start, &bytes[start..offset]))
    })
}

pub fn has_quotes(bytes: &[u8]) -> bool {
    memchr(b'"', bytes).is_some()
}

/// Calls `visit` with each record of `bytes` and its offset, while it returns true. Blank lines are no records.
pub fn for_each_record(
    bytes: &[u8],
    delimiter: Option<u8>,
    mark: LeadingMark,
    mut visit: impl FnMut(usize, Fields) -> bool,
) {
    use_parser(delimiter, |parser| {
        let (mut values, mut ends) = (vec![0; 256], vec![0; 16]);
        if mark == LeadingMark::Data && bytes.starts_with(BYTE_ORDER_MARK) {
            parser.read_record(b"\n", &mut values, &mut ends);
        }
        let (mut start, mut offset, mut value_bytes, mut field_count) = (0, 0, 0, 0);
        loop {
            let (result, read_count, written_count, end_count) = parser.read_record(
                &bytes[offset..],
                &mut values[value_bytes..],
                &mut ends[field_count..],
            );
            (offset, value_bytes) = (offset + read_count, value_bytes + written_count);
            field_count += end_count;
            match result {
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::OutputFull => values.resize(2 * values.len(), 0),
                ReadRecordResult::OutputEndsFull => ends.resize(2 * ends.len(), 0),
                ReadRecordResult::End => return,
                ReadRecordResult::Record => {
                    let blank_count = bytes[start..]
                        .iter()
                        .take_while(|byte| is_ending(**byte))
                        .count();
                    let fields = Fields {
                        bytes: &values,
                        ends: &ends[..field_count],
                        gap: 0,
                    };
                    if !visit(start + blank_count, fields) {
                        return;
                    }
                    (start, value_bytes, field_count) = (offset, 0, 0);
                }
            }
        }
    });
}

/// Like [`for_each_record`] for all records, and faster if `bytes` has no quote.
pub fn scan_records(
    bytes: &[u8],
    delimiter: Option<u8>,
    mark: LeadingMark,
    mut visit: impl FnMut(Fields),
) {
    if has_quotes(bytes) || bytes.starts_with(BYTE_ORDER_MARK) {
        return for_each_record(bytes, delimiter, mark, |_, fields| {
            visit(fields);
            true
        });
    }
    let (delimiter, mut ends) = (delimiter.unwrap_or(b','), Vec::new());
    for (_, line) in iter_lines(bytes) {
        ends.clear();
        ends.extend(memchr::memchr_iter(delimiter, line).chain([line.len()]));
        visit(Fields {
            bytes: line,
            ends: &ends,
            gap: 1,
        });
    }
}

/// Returns whether `record`, which is one record and the blank lines after it, ends inside a quoted field.
pub fn has_open_quote(record: &[u8], delimiter: Option<u8>, mark: LeadingMark) -> bool {
    let mut record_count = 0;
    scan_records(&[record, b"\nx"].concat(), delimiter, mark, |_| {
        record_count += 1
    });
    record_count != 2
}

pub fn parse_record(bytes: &[u8], delimiter: Option<u8>) -> ByteRecord {
    let mut record = ByteRecord::with_capacity(bytes.len(), 16);
    for_each_field(bytes, delimiter, |_, value| record.push_field(value));
    record
}

/// Calls `visit` with the bytes and the value of each field of the record `bytes`.
pub fn for_each_field(bytes: &[u8], delimiter: Option<u8>, mut visit: impl FnMut(&[u8], &[u8])) {
    use_parser(delimiter, |parser| {
        let input = [b"\n", trim_endings(bytes), b"\n"].concat();
        let (mut input, mut output) = (&input[..], vec![0; input.len()]);
        while let (ReadFieldResult::Field { record_end }, read_count, length) =
            parser.read_field(input, &mut output)
        {
            let field = &input[..read_count.saturating_sub(1)];
            visit(
                field.strip_prefix(b"\n").unwrap_or(field),
                &output[..length],
            );
            input = &input[read_count..];
            if record_end {
                break;
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, seq::IndexedRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn records_are_those_of_the_csv_crate() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let parts = [&b"a"[..], b",", b"\n", b"\r", b" ", BYTE_ORDER_MARK, b"\""];
        let to_values = |fields: Fields| Vec::from_iter(fields.iter().map(<[u8]>::to_vec));
        for _ in 0..20_000 {
            let parts = &parts[..rng.random_range(6..=7)];
            let bytes = (0..rng.random_range(0..40)).flat_map(|_| *parts.choose(rng).unwrap());
            let bytes = Vec::from_iter(bytes.copied());
            let mut builder = csv::ReaderBuilder::new();
            let reader = builder
                .has_headers(false)
                .flexible(true)
                .from_reader(&bytes[..]);
            let expected = Vec::from_iter(reader.into_byte_records().map(|record| {
                let record = record.unwrap();
                let start = record.position().unwrap().byte() as usize;
                let blank_count = bytes[start..]
                    .iter()
                    .take_while(|byte| is_ending(**byte))
                    .count();
                (
                    start + blank_count,
                    Vec::from_iter(record.iter().map(<[u8]>::to_vec)),
                )
            }));
            let (mut parsed, mut scanned) = (Vec::new(), Vec::new());
            for_each_record(&bytes, None, LeadingMark::Skipped, |offset, fields| {
                parsed.push((offset, to_values(fields)));
                true
            });
            scan_records(&bytes, None, LeadingMark::Skipped, |fields| {
                scanned.push(to_values(fields))
            });
            assert_eq!(parsed, expected, "{bytes:?}");
            assert!(
                scanned.iter().eq(expected.iter().map(|(_, values)| values)),
                "{bytes:?}"
            );
        }
    }
}
