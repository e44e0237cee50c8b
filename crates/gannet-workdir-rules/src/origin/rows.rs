//! Finds the records of an update that a save lacks, and which of them it has in a corrected form.

use std::collections::{HashMap, HashSet};

use super::{
    MissingRecords,
    comparison::Comparison,
    records::{Records, Row, Visitor},
};

/// The most cells of the new rows of one version that are paired. Further rows count as no correction.
const MAX_PAIRED_CELL_COUNT: usize = 4 << 20;
/// The most rows that share a cell, if that cell is to find a row's correction among them.
const MAX_CANDIDATE_COUNT: usize = 64;
/// The leading values of a column that show whether it identifies rows.
const COLUMN_SAMPLE_COUNT: usize = 1024;

/// Visits the records of the saved (0), the older (1) or the newer (2) version.
pub(super) type Versions<'a> = &'a dyn Fn(usize, &mut Visitor) -> Option<()>;

pub(super) struct RowComparison {
    pub comparison: Comparison,
    /// The added records that the save lacks.
    pub dropped: MissingRecords,
    /// Those of them for which the save has no correction.
    pub uncorrected: MissingRecords,
}

/// Rows that only one version has.
#[derive(Default)]
struct NewRows {
    rows: Vec<Row>,
    cell_count: usize,
}

/// The sampled values of each column, or `None` once one has occurred twice.
#[derive(Default)]
struct ColumnSamples(HashMap<u64, Option<HashSet<u64>>>);

impl RowComparison {
    pub fn new(visit_version: Versions) -> Option<Self> {
        let parse_version = |side| Records::collect(|visit| visit_version(side, visit));
        let (saved, older, newer) = (parse_version(0)?, parse_version(1)?, parse_version(2)?);
        let is_dropped = |record| !saved.contains(&record) && !older.contains(&record);
        let (mut received, mut written) = (NewRows::default(), NewRows::default());
        let mut samples = ColumnSamples::default();
        visit_version(2, &mut |record, _, row| {
            row.inspect(|row| samples.add_row(row));
            received.add_row(row.filter(|_| is_dropped(record)));
        })?;
        visit_version(0, &mut |record, _, row| {
            written.add_row(row.filter(|_| !newer.contains(&record) && !older.contains(&record)));
        })?;
        let corrections = find_corrections(&received.rows, &written.rows, &samples);
        let (mut dropped, mut uncorrected) = (MissingRecords::default(), MissingRecords::default());
        let mut corrections = corrections.into_iter();
        visit_version(2, &mut |record, label, row| {
            if is_dropped(record) {
                let is_corrected = row.is_some() && corrections.next() == Some(true);
                label.inspect(|label| dropped.add_record(label));
                (label.filter(|_| !is_corrected)).inspect(|label| uncorrected.add_record(label));
            }
        })?;
        Some(Self {
            comparison: Comparison::new(&saved, &older, &newer),
            dropped,
            uncorrected,
        })
    }

    /// Returns whether the save lacks added records, and has a correction of each.
    pub fn has_only_corrections(&self) -> bool {
        self.dropped.count > 0
            && self.dropped.count == self.comparison.dropped_additions
            && self.uncorrected.count == 0
    }
}

impl NewRows {
    fn add_row(&mut self, row: Option<&Row>) {
        self.cell_count += row.map_or(0, |row| row.cells.len().max(1));
        (self.rows).extend((row.filter(|_| self.cell_count <= MAX_PAIRED_CELL_COUNT)).cloned());
    }
}

impl ColumnSamples {
    fn add_row(&mut self, row: &Row) {
        for cell in &row.cells {
            let sample = (self.0.entry(cell.column)).or_insert_with(|| Some(HashSet::new()));
            sample
                .take_if(|values| values.len() < COLUMN_SAMPLE_COUNT && !values.insert(cell.value));
        }
    }

    fn is_identifying(&self, column: u64) -> bool {
        self.0.get(&column).is_some_and(Option::is_some)
    }
}

/// Returns for each of the `received` rows whether one of the `written` rows is a correction of it.
///
/// The observations of one day resemble each other, so a pair counts only if neither row has an
/// equally close alternative.
fn find_corrections(received: &[Row], written: &[Row], samples: &ColumnSamples) -> Vec<bool> {
    let mut postings = Vec::new();
    for (index, row) in written.iter().enumerate() {
        let values = row.cells.iter().map(|cell| cell.value).chain(row.key);
        postings.extend(values.map(|value| (value, index)));
    }
    postings.sort_unstable();
    let list_rows = |value: u64| {
        let tail = &postings[postings.partition_point(|posting| posting.0 < value)..];
        &tail[..tail.partition_point(|posting| posting.0 == value)]
    };
    let find_closest = |row: &Row| {
        // A row that differs in at most one cell has one of any two cells.
        let mut lists = Vec::from_iter(row.cells.iter().map(|cell| list_rows(cell.value)));
        lists.sort_unstable_by_key(|list| list.len());
        lists.truncate(2);
        lists.extend(row.key.map(list_rows));
        lists.retain(|list| list.len() <= MAX_CANDIDATE_COUNT);
        let mut candidates = Vec::from_iter(lists.concat().into_iter().filter_map(|(_, index)| {
            Some((measure_correction(row, &written[index], samples)?, index))
        }));
        candidates.sort_unstable();
        candidates.dedup();
        match candidates[..] {
            [(first, _), (second, _), ..] if first == second => None,
            _ => Some(candidates.first()?.1),
        }
    };
    let closest = Vec::from_iter(received.iter().map(find_closest));
    let mut use_counts = vec![0; written.len()];
    (closest.iter().flatten()).for_each(|index| use_counts[*index] += 1);
    Vec::from_iter((closest.iter()).map(|index| index.is_some_and(|index| use_counts[index] == 1)))
}

/// If `new` may be a correction of `old`, returns how many cells it changed, and whether the first is one.
/// Filling an empty cell is no change.
fn measure_correction(old: &Row, new: &Row, samples: &ColumnSamples) -> Option<(usize, bool)> {
    let kept = Vec::from_iter(old.cells.iter().filter(|cell| new.has_cell(cell)));
    let changed_count = old.cells.len() - kept.len();
    let is_first_changed = old.cells.first() != Some(kept.first()?);
    let has_same_key = old.key.is_some() && old.key == new.key;
    let is_correction = match changed_count {
        0 | 1 => kept.len() > 1 || has_same_key || !is_first_changed,
        // Two users' next rows get the same key, so that alone shows nothing.
        _ => {
            has_same_key
                && kept.len() >= changed_count
                && kept.iter().any(|cell| samples.is_identifying(cell.column))
        }
    };
    is_correction.then_some((changed_count, is_first_changed))
}
