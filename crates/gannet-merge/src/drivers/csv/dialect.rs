//! Detects the delimiter from the first records.

use super::records::{LeadingMark, for_each_record};
use crate::engine::Rules;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// How many records decide the delimiter and the header.
pub const SAMPLE_RECORD_COUNT: usize = 30;

/// Returns whether the sampled records, and the start of the next, are within `bytes` under every delimiter.
pub fn has_whole_sample(bytes: &[u8]) -> bool {
    DELIMITERS.into_iter().all(|delimiter| {
        let mut record_count = 0;
        for_each_record(bytes, Some(delimiter), LeadingMark::Skipped, |_, _| {
            record_count += 1;
            record_count <= SAMPLE_RECORD_COUNT
        });
        record_count > SAMPLE_RECORD_COUNT
    })
}

/// Returns the delimiter under which most of the first records have one number of fields, and that number.
///
/// Names and decimal numbers have commas, so the current rules prefer another delimiter that fits as many records,
/// if it explains the commas.
pub fn detect_delimiter(bytes: &[u8], rules: Rules) -> (Option<u8>, usize) {
    let candidates = DELIMITERS.into_iter().rev().filter_map(|delimiter| {
        let mut widths = Vec::new();
        for_each_record(bytes, Some(delimiter), LeadingMark::Skipped, |_, record| {
            widths.push(record.len());
            widths.len() < SAMPLE_RECORD_COUNT
        });
        let count_records = |width: &usize| widths.iter().filter(|other| *other == width).count();
        let width = widths
            .iter()
            .rev()
            .filter(|width| **width > 1)
            .max_by_key(|width| count_records(width))?;
        Some((count_records(width), *width, delimiter))
    });
    let candidates = Vec::from_iter(candidates);
    let get_rank = |candidate: &&(usize, usize, u8)| (candidate.0, candidate.1);
    let Some(best) = candidates.iter().max_by_key(get_rank) else {
        return (None, 1);
    };
    let preferred = candidates
        .iter()
        .filter(|(record_count, width, delimiter)| {
            rules == Rules::Current
                && best.2 == b','
                && *delimiter != b','
                && *record_count == best.0
                && *record_count > 1
                && (*delimiter == b'\t'
                    || best.1 <= width + 1 && has_only_literal_commas(bytes, *delimiter))
        });
    let (_, width, delimiter) = preferred.max_by_key(get_rank).unwrap_or(best);
    (Some(*delimiter), *width)
}

/// Returns whether, under `delimiter`, each comma in the sampled records after the first is a decimal mark
/// or precedes a space.
fn has_only_literal_commas(bytes: &[u8], delimiter: u8) -> bool {
    let is_literal = |word: &[u8]| {
        let word = word.strip_suffix(b",").unwrap_or(word);
        match Vec::from_iter(word.split(|byte| *byte == b','))[..] {
            [_] => true,
            [integer, fraction] => {
                (integer.iter()).all(|byte| byte.is_ascii_digit() || b"+-.<>".contains(byte))
                    && fraction.first().is_some_and(u8::is_ascii_digit)
            }
            _ => false,
        }
    };
    let (mut record_count, mut is_valid) = (0, true);
    for_each_record(bytes, Some(delimiter), LeadingMark::Skipped, |_, record| {
        record_count += 1;
        is_valid = record_count == 1
            || (record.iter()).all(|cell| {
                !cell.ends_with(b",") && cell.split(|byte| *byte == b' ').all(is_literal)
            });
        is_valid && record_count < SAMPLE_RECORD_COUNT
    });
    is_valid
}
