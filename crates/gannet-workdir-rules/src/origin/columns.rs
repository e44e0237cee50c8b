//! Reads delimited tables in the columns that they share, since a new, moved or removed column changes every line.

use std::collections::{BTreeMap, HashMap};

use csv::ByteRecord;

use super::records::{Label, Row, Visitor};

/// The leading records that show a table's delimiter and header.
const SAMPLE_RECORD_COUNT: usize = 100;
/// The most columns of a table. Each cell takes far more memory than its text.
const MAX_COLUMN_COUNT: usize = 16_384;
const DELIMITERS: &[u8] = b",;\t";

/// The saved, the older and the newer version of a table.
pub(super) struct Tables<'a> {
    tables: [Table<'a>; 3],
    /// The index of each shared column in each version, unless their headers are equal.
    columns: Option<Vec<[usize; 3]>>,
    /// Whether the shared columns are all those of one version, and the save lacks no column that is new.
    pub has_whole_rows: bool,
}

struct Table<'a> {
    content: &'a [u8],
    delimiter: u8,
    header: Vec<Vec<u8>>,
}

impl<'a> Tables<'a> {
    /// Returns `None` unless `contents` are tables that share a column name.
    pub fn parse(contents: [&'a [u8]; 3]) -> Option<Self> {
        let [saved, older, newer] = contents.map(Table::parse);
        let tables = [saved?, older?, newer?];
        let headers = tables.each_ref().map(|table| &table.header);
        let indexes = headers.map(|header| HashMap::<_, usize>::from_iter(header.iter().zip(0..)));
        let columns = Vec::from_iter(headers[2].iter().zip(0..).filter_map(|(name, index)| {
            Some([*indexes[0].get(name)?, *indexes[1].get(name)?, index])
        }));
        if columns.is_empty() || headers.iter().all(|header| header.len() == 1) {
            return None;
        }
        let is_unique_to_newer = |name| !(indexes[..2].iter()).any(|side| side.contains_key(name));
        Some(Self {
            has_whole_rows: headers.iter().any(|header| header.len() == columns.len())
                && !headers[2].iter().any(is_unique_to_newer),
            columns: (headers != [headers[0]; 3]).then_some(columns),
            tables,
        })
    }

    /// Visits the rows of the version at `side`.
    pub fn visit_rows(&self, side: usize, visit: &mut Visitor) -> Option<()> {
        let table = &self.tables[side];
        for record in iter_records(table.content, table.delimiter) {
            let cells = match &self.columns {
                Some(columns) => Vec::from_iter(
                    (columns.iter()).map(|column| normalize_cell(record.get(column[side]))),
                ),
                None => Vec::from_iter(record.iter().map(Some).map(normalize_cell)),
            };
            let cells = (cells.iter().enumerate()).filter(|(_, cell)| !cell.is_empty());
            let row = Row::new(&[], None, cells.map(|(column, cell)| (column, 0, &**cell)));
            let line = Vec::from_iter(&record).join(&table.delimiter);
            visit(row.to_record(), Some(Label::Text(&line)), Some(&row));
        }
        Some(())
    }
}

impl<'a> Table<'a> {
    /// Takes the delimiter that gives most records the same number of fields. Without one, the table has one column.
    fn parse(content: &'a [u8]) -> Option<Self> {
        let count_delimiters =
            |line: &[u8]| line.iter().filter(|byte| DELIMITERS.contains(byte)).count();
        if (content.split(|byte| b"\r\n".contains(byte)))
            .any(|line| count_delimiters(line) >= MAX_COLUMN_COUNT)
        {
            return None;
        }
        let read_sample =
            |delimiter| Vec::from_iter(iter_records(content, delimiter).take(SAMPLE_RECORD_COUNT));
        // A decimal comma can be as regular as the delimiter, so the comma loses a tie.
        let layouts = DELIMITERS.iter().filter_map(|delimiter| {
            let (sample, mut counts) = (read_sample(*delimiter), BTreeMap::<_, usize>::new());
            (sample.iter()).for_each(|record| *counts.entry(record.len()).or_default() += 1);
            let (width, count) = counts.into_iter().max_by_key(|(_, count)| *count)?;
            (width > 1 && 2 * count > sample.len()).then_some((count, *delimiter, width))
        });
        let (_, delimiter, width) = (layouts.max_by_key(|layout| layout.0)).unwrap_or((0, b',', 1));
        let normalize_record =
            |record: &ByteRecord| Vec::from_iter(record.iter().map(Some).map(normalize_cell));
        // A title row has fewer cells, or is padded with empty ones.
        let header = (read_sample(delimiter).iter().map(normalize_record)).find(|cells| {
            cells.len() == width && cells[width.min(2) - 1..].iter().any(|c| !c.is_empty())
        })?;
        Some(Self {
            content,
            delimiter,
            header,
        })
    }
}

/// Iterates over the records that are neither blank nor too wide.
fn iter_records(content: &[u8], delimiter: u8) -> impl Iterator<Item = ByteRecord> {
    let reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(content);
    (reader.into_byte_records().flatten()).filter(|record| {
        record.len() <= MAX_COLUMN_COUNT && !record.as_slice().iter().all(is_insignificant)
    })
}

fn is_insignificant(byte: &u8) -> bool {
    matches!(byte, b'"' | b' ' | 0)
}

/// Returns `cell` without what a program changes in all cells: quotes, spaces and the form of a decimal number.
fn normalize_cell(cell: Option<&[u8]>) -> Vec<u8> {
    let mut cell = cell.unwrap_or_default().to_vec();
    cell.retain(|byte| !is_insignificant(byte));
    let mut other_indexes = (usize::from(cell.starts_with(b"-"))..cell.len())
        .filter(|index| !cell[*index].is_ascii_digit());
    if let (Some(mark_index), None) = (other_indexes.next(), other_indexes.next())
        && matches!(cell[mark_index], b'.' | b',')
    {
        cell[mark_index] = b'.';
        while cell.pop_if(|byte| *byte == b'0').is_some() {}
        cell.pop_if(|byte| *byte == b'.');
    }
    cell
}
