//! Finds the columns whose values may mean different things in two versions, although their names agree.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    CsvDriver, CsvFile,
    dialect::SAMPLE_RECORD_COUNT,
    records::{LeadingMark, parse_record},
    to_value,
};
use crate::{
    Result,
    conversion::{ColumnChanges, find_scaling, parse_number},
    driver::Ambiguity,
    drivers::sequence::Alignment,
    engine::Plan,
};

/// How many columns that gained one value are tried as its new column.
const MAX_TARGET_COUNT: usize = 16;
/// The most changed cells of each version that are searched for moved values.
const MAX_SEARCHED_CELL_COUNT: usize = 1_000_000;

/// Returns the columns between which `new` moved values of `old`, each with a description.
/// That happens below a title that is taken for the header, without a header, and under repeated names.
/// `alignment` pairs the equal records.
pub fn list_moved_columns(
    old: &CsvFile,
    new: &CsvFile,
    alignment: &Alignment,
) -> BTreeMap<String, String> {
    let (old_indexes, new_indexes) = (
        old.locate_columns(&new.columns),
        new.locate_columns(&new.columns),
    );
    let mut columns = BTreeMap::new();
    let has_old_changes = alignment.iter_unpaired_old().next().is_some();
    // Only the values tell where a column with a repeated name was inserted.
    if has_old_changes || old.count_records() == 0 {
        let (old_names, new_names) = (old.parse_header(), new.parse_header());
        for (name, column) in old_names
            .iter()
            .zip(&old.columns)
            .filter(|_| old.columns != new.columns)
        {
            let [old_count, new_count] = [&old_names, &new_names]
                .map(|names| names.iter().filter(|other| *other == name).count());
            if new_count > old_count {
                columns.insert(
                    column.clone(),
                    "added another column with that name".to_owned(),
                );
            }
        }
    }
    if !has_old_changes {
        return columns;
    }
    let changed_count = alignment.iter_unpaired_old().count();
    let max_record_count = MAX_SEARCHED_CELL_COUNT.div_ceil(new.columns.len().max(1));
    // The searched records stand for all changed ones.
    let weight = changed_count as f64 / changed_count.min(max_record_count) as f64;
    // By value and column, how many more cells have it in `new`.
    let mut balances = HashMap::<(u64, usize), i64>::default();
    let old_records =
        (alignment.iter_unpaired_old()).map(|index| (old.read_cells(index, &old_indexes), -1));
    let new_records =
        (alignment.iter_unpaired_new()).map(|index| (new.read_cells(index, &new_indexes), 1));
    for (cells, change) in
        (old_records.take(max_record_count)).chain(new_records.take(max_record_count))
    {
        for (column, cell) in cells
            .iter()
            .enumerate()
            .filter(|(_, cell)| !cell.is_empty())
        {
            *balances.entry((xxh3_64(cell), column)).or_default() += change;
        }
    }
    let mut balances = Vec::from_iter(balances);
    balances.sort_unstable();
    // By old and new column: the number of distinct values, and of cells, that one lost and the other gained.
    let mut moves = BTreeMap::<[usize; 2], (usize, i64)>::new();
    for group in balances.chunk_by(|left, right| left.0.0 == right.0.0) {
        let targets = Vec::from_iter(
            group
                .iter()
                .filter(|(_, gain)| *gain > 0)
                .take(MAX_TARGET_COUNT),
        );
        for ((_, source), loss) in group.iter().filter(|(_, loss)| *loss < 0) {
            for ((_, target), gain) in &targets {
                let (value_count, cell_count) = moves.entry([*source, *target]).or_default();
                *value_count += 1;
                *cell_count += (-loss).min(*gain);
            }
        }
    }
    moves.retain(|_, (value_count, _)| *value_count > 1);
    let mut filled_counts = vec![0; new.columns.len() + 1];
    for index in (0..old.count_records()).filter(|_| !moves.is_empty()) {
        for (count, cell) in filled_counts
            .iter_mut()
            .zip(old.read_cells(index, &old_indexes))
        {
            *count += i64::from(!cell.is_empty());
        }
    }
    for (indexes, (_, cell_count)) in moves {
        if cell_count as f64 * weight * 2.0 > filled_counts[indexes[0]] as f64
            && !(old.columns == new.columns && has_unmoved_record(old, alignment, indexes))
        {
            for name in indexes.iter().filter_map(|index| new.columns.get(*index)) {
                columns.insert(
                    name.clone(),
                    "moved values between it and another column".to_owned(),
                );
            }
        }
    }
    columns
}

/// Returns the columns that `new` converted, each with a description. A conversion can change so many cells
/// that records are paired wrongly or not at all, so this needs no pairs: `alignment` pairs the equal records.
pub fn list_converted_columns(
    old: &CsvFile,
    new: &CsvFile,
    alignment: &Alignment,
) -> BTreeMap<String, String> {
    let changed_count = alignment.iter_unpaired_old().count();
    if changed_count < 2 {
        return BTreeMap::new();
    }
    let max_record_count = MAX_SEARCHED_CELL_COUNT.div_ceil(new.columns.len().max(1));
    let read_records = |csv: &CsvFile, indexes: &mut dyn Iterator<Item = usize>| {
        let columns = csv.locate_columns(&new.columns);
        Vec::from_iter(
            (indexes.take(max_record_count)).map(|index| csv.read_cells(index, &columns)),
        )
    };
    let records = [
        read_records(old, &mut alignment.iter_unpaired_old()),
        read_records(new, &mut alignment.iter_unpaired_new()),
    ];
    // The searched records stand for all changed ones.
    let count_filled =
        |name| old.count_filled_cells(name) * records[0].len() as u64 / changed_count as u64;
    let conversions = new.columns.iter().enumerate().filter_map(|(index, name)| {
        let mut changes = ColumnChanges::default();
        for (old, new) in records[0].iter().zip(&records[1]) {
            changes.add_change(&to_value(old[index].clone()), &to_value(new[index].clone()));
        }
        let conversion = changes
            .find_unpaired_conversion()
            .filter(|_| changes.covers_column(count_filled(name)))
            .or_else(|| {
                let numbers = records.each_ref().map(|records| {
                    let texts =
                        (records.iter()).filter_map(|cells| str::from_utf8(&cells[index]).ok());
                    Vec::from_iter(texts.filter_map(parse_number))
                });
                let number_count =
                    numbers[0].iter().filter(|number| **number != 0.0).count() as u64;
                find_scaling(numbers).filter(|_| number_count * 2 > count_filled(name))
            })?;
        Some((name.clone(), conversion.to_owned()))
    });
    conversions.collect()
}

/// Returns whether a record of `old` is unchanged although moving the column `source` to `target` would change it.
fn has_unmoved_record(old: &CsvFile, alignment: &Alignment, [source, target]: [usize; 2]) -> bool {
    let read_record = |index| old.parse_record(index);
    let Some(first_index) = alignment.iter_unpaired_old().next() else {
        return false;
    };
    let first = read_record(first_index);
    // If the first changed record may be the header, the records above it may be title lines.
    let may_be_header = [source, target]
        .iter()
        .all(|column| first.get(*column).is_some_and(is_word));
    let indexes = (alignment.iter_pairs().map(|(index, _)| index))
        .filter(|index| !may_be_header || *index > first_index);
    (indexes
        .take(MAX_SEARCHED_CELL_COUNT.div_ceil(old.columns.len().max(1).pow(2)))
        .map(read_record))
    .any(|record| {
        record.len() == first.len()
            && record.get(source).is_some_and(|cell| !cell.is_empty())
            && record.get(source) != record.get(target)
    })
}

fn is_word(cell: &[u8]) -> bool {
    (cell.iter()).any(|byte| byte.is_ascii_alphabetic() || !byte.is_ascii())
}

/// Lists the columns with values from two heads that differ in their decimal mark or in a second header.
pub fn list_ambiguities(plan: &Plan<CsvDriver>) -> Result<Vec<Ambiguity>> {
    let table = &plan.tables[0];
    let omitted_ids = list_irrelevant_segments(plan.heads);
    let styles = Vec::from_iter(plan.heads.iter().map(|head| {
        let indexes = head.locate_columns(table.table.columns.iter().map(|column| &column.name));
        (
            indexes,
            head.list_decimal_marks(&omitted_ids),
            head.find_second_header(),
        )
    }));
    let mut ambiguities = Vec::new();
    for (left, (left_indexes, left_marks, left_names)) in styles.iter().enumerate() {
        for (right, (right_indexes, right_marks, right_names)) in
            styles.iter().enumerate().skip(left + 1)
        {
            let are_headers = left_names.iter().all(|name| right_names.contains(name))
                || right_names.iter().all(|name| left_names.contains(name));
            for (index, column) in table.table.columns.iter().enumerate() {
                let Some((left_index, right_index)) = left_indexes[index].zip(right_indexes[index])
                else {
                    continue;
                };
                let names = left_names.get(left_index).zip(right_names.get(right_index));
                let difference = match (left_marks[left_index], right_marks[right_index]) {
                    ([true, false], [false, true]) | ([false, true], [true, false]) => {
                        format!("decimal marks in column {:?}", column.name)
                    }
                    _ if are_headers && names.is_some_and(|(left, right)| left != right) => {
                        "orders of columns below a title line that is read as the header".to_owned()
                    }
                    _ => continue,
                };
                if plan.has_own_values(table, index, [left, right])?
                    && plan.has_own_values(table, index, [right, left])?
                {
                    let [left, right] = [left, right].map(|head| plan.authors[head]);
                    ambiguities.push(Ambiguity {
                        table: String::new(),
                        cause: format!("{left} and {right} have different {difference}"),
                    });
                }
            }
        }
    }
    Ok(ambiguities)
}

/// Returns the ids of the segments that all `heads` have, unless two heads may differ in a column's decimal mark.
/// Each of the two would then have a mark that the other lacks, and which no such segment can have.
fn list_irrelevant_segments(heads: &[CsvFile]) -> HashSet<usize> {
    let list_ids =
        |head: &CsvFile| HashSet::from_iter(head.segments.iter().map(|segment| segment.get_id()));
    let shared_ids = (heads.iter().map(list_ids))
        .reduce(|left, right| &left & &right)
        .unwrap_or_default();
    let marks = Vec::from_iter(
        heads
            .iter()
            .map(|head| head.list_decimal_marks(&shared_ids)),
    );
    let has_both_marks = |index: usize| {
        [0, 1]
            .iter()
            .all(|mark| marks.iter().any(|marks| marks[index][*mark]))
    };
    let is_irrelevant = heads.iter().all(|head| head.columns == heads[0].columns)
        && !(0..heads[0].columns.len()).any(has_both_marks);
    if is_irrelevant {
        shared_ids
    } else {
        HashSet::default()
    }
}

impl CsvFile {
    fn parse_header(&self) -> csv::ByteRecord {
        parse_record(&self.header, self.delimiter)
    }

    /// Returns the number of records in which `column` is neither empty nor zero.
    pub(super) fn count_filled_cells(&self, column: &str) -> u64 {
        let Some(index) = self.columns.iter().position(|name| name == column) else {
            return 0;
        };
        let mut count = 0;
        for segment in &self.segments {
            segment.scan_records(LeadingMark::Skipped, |fields| {
                let cell = fields.get(index).unwrap_or_default();
                count += u64::from(
                    !cell.is_empty()
                        && str::from_utf8(cell).ok().and_then(parse_number) != Some(0.0),
                );
            });
        }
        count
    }

    /// Returns for each column whether it has a number with a comma, and one with a point, outside the segments `omitted_ids`.
    fn list_decimal_marks(&self, omitted_ids: &HashSet<usize>) -> Vec<[bool; 2]> {
        let mut marks = vec![[false; 2]; self.columns.len()];
        for segment in
            (self.segments.iter()).filter(|segment| !omitted_ids.contains(&segment.get_id()))
        {
            for (marks, found) in marks.iter_mut().zip(segment.get_decimal_marks()) {
                *marks = [marks[0] || found[0], marks[1] || found[1]];
            }
        }
        marks
    }

    /// Returns the first record with more filled cells than the header, if they are distinct words.
    fn find_second_header(&self) -> Vec<Vec<u8>> {
        let count_filled =
            |record: &csv::ByteRecord| record.iter().filter(|cell| !cell.is_empty()).count();
        let header_count = count_filled(&self.parse_header());
        let record = (0..self.count_records().min(SAMPLE_RECORD_COUNT))
            .map(|index| self.parse_record(index))
            .find(|record| count_filled(record) > header_count)
            .filter(|record| {
                record.iter().all(is_word) && HashSet::from_iter(record).len() == record.len()
            });
        record.iter().flatten().map(<[u8]>::to_vec).collect()
    }
}
