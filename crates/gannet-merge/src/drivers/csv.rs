//! Delimited records, merged by record and by column name.

mod ambiguities;
mod keys;
mod pairing;

use std::{collections::BTreeMap, fs, ops::Range, path::Path};

use csv::ByteRecord;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

pub(crate) use self::keys::for_each_key;
use super::sequence::{
    Alignment, BYTE_ORDER_MARK, Item, TextFile, convert_endings, map_to_indexes, order_items,
    trim_endings,
};
use crate::{
    Lineage, Result,
    conversion::ColumnChanges,
    driver::{
        Ambiguity, Column, MergeDriver, Row, Table, TableEdit, Value, decode_text, describe_text,
    },
    engine::{Plan, Rules},
    error::refuse,
    keys::{Key, KeySet},
    lineage::TableMaps,
};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// How many records decide the delimiter and the header.
const SAMPLE_RECORD_COUNT: usize = 30;
/// The table whose only row is the text above the header.
const TITLE_TABLE: &str = "title";
/// The column that has the fields for which the header has no name.
const SURPLUS_COLUMN: &str = "(fields after the last column)";

pub(crate) struct CsvDriver(pub Rules);

pub(crate) struct CsvFile {
    file: TextFile,
    /// `None` if there is one column.
    delimiter: Option<u8>,
    /// The range of the header, with its line ending. The title precedes it.
    header: Range<usize>,
    /// Distinct names: a repeated one has a number appended.
    columns: Vec<String>,
    /// The offset of each record after the header, and then the length of the file.
    offsets: Vec<usize>,
}

fn create_reader(bytes: &[u8], delimiter: Option<u8>) -> csv::Reader<&[u8]> {
    let mut builder = csv::ReaderBuilder::new();
    builder
        .has_headers(false)
        .flexible(true)
        .buffer_capacity(bytes.len().clamp(16, 1 << 16));
    builder
        .delimiter(delimiter.unwrap_or(b','))
        .from_reader(bytes)
}

/// Calls `visit` with each record of `bytes` and its offset. Blank lines are no records.
fn for_each_record(
    bytes: &[u8],
    delimiter: Option<u8>,
    mut visit: impl FnMut(usize, &ByteRecord) -> bool,
) {
    let (mut reader, mut record) = (create_reader(bytes, delimiter), ByteRecord::new());
    while let Ok(true) = reader.read_byte_record(&mut record) {
        let start = record
            .position()
            .map_or(0, |position| position.byte() as usize);
        let blank_count = bytes[start..]
            .iter()
            .take_while(|byte| matches!(byte, b'\n' | b'\r'))
            .count();
        if !visit(start + blank_count, &record) {
            break;
        }
    }
}

/// Returns the delimiter under which most of the first records have one number of fields, and that number.
///
/// Names and decimal numbers have commas, so the current rules prefer another delimiter that fits as many records,
/// if it explains the commas.
fn detect_delimiter(bytes: &[u8], rules: Rules) -> (Option<u8>, usize) {
    let candidates = DELIMITERS.into_iter().rev().filter_map(|delimiter| {
        let mut widths = Vec::new();
        for_each_record(bytes, Some(delimiter), |_, record| {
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
    for_each_record(bytes, Some(delimiter), |_, record| {
        record_count += 1;
        is_valid = record_count == 1
            || (record.iter()).all(|cell| {
                !cell.ends_with(b",") && cell.split(|byte| *byte == b' ').all(is_literal)
            });
        is_valid && record_count < SAMPLE_RECORD_COUNT
    });
    is_valid
}

impl CsvFile {
    fn read(path: &Path, rules: Rules) -> Result<Self> {
        let file = TextFile::read(path)?;
        let dialect = detect_delimiter(&file.bytes, Rules::Released);
        let released = Self::parse(file, dialect)?;
        let other_dialect = detect_delimiter(&released.file.bytes, rules);
        if other_dialect == dialect {
            return Ok(released);
        }
        // Recorded lineages name records by their index under the released rules.
        let current = Self::parse(TextFile::read(path)?, other_dialect).ok();
        Ok((current.filter(|current| current.offsets == released.offsets)).unwrap_or(released))
    }

    fn parse(file: TextFile, (delimiter, width): (Option<u8>, usize)) -> Result<Self> {
        let bytes = &file.bytes;
        let (mut offsets, mut first, mut header) = (Vec::new(), None, None);
        for_each_record(bytes, delimiter, |offset, record| {
            // A spreadsheet pads a title to the width of the table.
            let filled_count = record.iter().filter(|field| !field.is_empty()).count();
            if header.is_none() && offsets.len() < SAMPLE_RECORD_COUNT && filled_count * 2 > width {
                header = Some((offsets.len(), record.clone()));
            }
            first.get_or_insert_with(|| (0, record.clone()));
            offsets.push(offset);
            true
        });
        if let Some(last) = offsets.last() {
            let mut record_count = 0;
            for_each_record(&[&bytes[*last..], b"\nx"].concat(), delimiter, |_, _| {
                record_count += 1;
                true
            });
            if record_count != 2 {
                refuse!(
                    Unreadable,
                    "the quote in line {} is never closed",
                    count_lines(&bytes[..*last]) + 1
                );
            }
        }
        offsets.push(bytes.len());
        let (header_index, names) = header.or(first).unwrap_or_default();
        let mut counts = foldhash::HashMap::<_, usize>::default();
        let columns = names.iter().map(|name| {
            let count = counts
                .entry(name)
                .and_modify(|count| *count += 1)
                .or_insert(1);
            match count {
                1 => decode_text(name),
                _ => format!("{} ({count})", decode_text(name)),
            }
        });
        let header = offsets[header_index]..offsets[(header_index + 1).min(offsets.len() - 1)];
        offsets.retain(|offset| *offset >= header.end);
        Ok(Self {
            columns: columns.collect(),
            delimiter,
            header,
            offsets,
            file,
        })
    }

    fn count_records(&self) -> usize {
        self.offsets.len() - 1
    }

    fn get_title(&self) -> &[u8] {
        &self.file.bytes[..self.header.start]
    }

    /// Returns the record at `index`, with its line ending and any blank lines after it.
    fn get_bytes(&self, index: usize) -> &[u8] {
        &self.file.bytes[self.offsets[index]..self.offsets[index + 1]]
    }

    /// Returns the index in a record of each of `columns`.
    fn locate_columns<'a>(
        &self,
        columns: impl IntoIterator<Item = &'a String>,
    ) -> Vec<Option<usize>> {
        let indexes = foldhash::HashMap::from_iter(self.columns.iter().zip(0..));
        columns
            .into_iter()
            .map(|name| indexes.get(name).copied())
            .collect()
    }

    /// Returns the cells of `record` at `indexes`, and then its surplus fields as one cell.
    fn select_cells(&self, record: &ByteRecord, indexes: &[Option<usize>]) -> Vec<Vec<u8>> {
        let cells = indexes.iter().map(|index| {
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

    fn hash_records(&self, indexes: &[Option<usize>]) -> Vec<u128> {
        let (mut hashes, mut hasher) = (Vec::with_capacity(self.count_records()), Xxh3::new());
        // Starting at the header keeps the reader from taking a record's first bytes for a byte order mark.
        for_each_record(
            &self.file.bytes[self.header.start..],
            self.delimiter,
            |_, record| {
                hasher.reset();
                let cells = indexes.iter().map(|index| {
                    index
                        .and_then(|index| record.get(index))
                        .unwrap_or_default()
                });
                let fields = cells
                    .chain(record.iter().skip(self.columns.len()))
                    .enumerate();
                for (index, field) in fields.filter(|(_, field)| !field.is_empty()) {
                    hasher.update(
                        &[index as u32, field.len() as u32]
                            .map(u32::to_le_bytes)
                            .concat(),
                    );
                    hasher.update(field);
                }
                hashes.push(hasher.digest128());
                true
            },
        );
        hashes.drain(..hashes.len().min(1));
        hashes
    }

    fn read_cells(&self, index: usize, indexes: &[Option<usize>]) -> Vec<Vec<u8>> {
        self.select_cells(
            &parse_record(self.get_bytes(index), self.delimiter),
            indexes,
        )
    }
}

fn parse_record(bytes: &[u8], delimiter: Option<u8>) -> ByteRecord {
    let mut record = ByteRecord::new();
    for_each_field(bytes, delimiter, |_, value| record.push_field(value));
    record
}

/// Calls `visit` with the bytes and the value of each field of the record `bytes`.
fn for_each_field(bytes: &[u8], delimiter: Option<u8>, mut visit: impl FnMut(&[u8], &[u8])) {
    thread_local! {
        /// Building a parser takes longer than parsing a record.
        static PARSERS: std::cell::RefCell<Vec<(u8, csv_core::Reader)>> = const { std::cell::RefCell::new(Vec::new()) };
    }
    let delimiter = delimiter.unwrap_or(b',');
    PARSERS.with_borrow_mut(|parsers| {
        let index = parsers
            .iter()
            .position(|(other, _)| *other == delimiter)
            .unwrap_or(parsers.len());
        if index == parsers.len() {
            parsers.push((
                delimiter,
                csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            ));
        }
        let parser = &mut parsers[index].1;
        parser.reset();
        let input = [b"\n", trim_endings(bytes), b"\n"].concat();
        let (mut input, mut output) = (&input[..], vec![0; input.len()]);
        while let (csv_core::ReadFieldResult::Field { record_end }, read_count, length) =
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

fn to_value(cell: Vec<u8>) -> Value {
    match cell.is_empty() {
        true => Value::Null,
        false => Value::Text(cell),
    }
}

fn count_lines(bytes: &[u8]) -> usize {
    bytes.iter().filter(|byte| **byte == b'\n').count()
}

/// Fails unless the records of all `files` can be mixed.
fn check_dialects(files: &[&CsvFile]) -> Result<()> {
    TextFile::check_encodings(files.iter().map(|csv| &csv.file))?;
    let mut delimiters = files.iter().filter_map(|csv| csv.delimiter.map(char::from));
    if let Some(first) = delimiters.next()
        && let Some(other) = delimiters.find(|other| *other != first)
    {
        refuse!(
            Schema,
            "the delimiter is {first:?} in one version and {other:?} in another, so the decimal mark may differ too"
        );
    }
    Ok(())
}

/// Fails if `new` has moved a column name of `old`, and it is unclear which values belong to it.
fn check_moved_columns(old: &CsvFile, new: &CsvFile) -> Result<()> {
    if new.columns.starts_with(&old.columns) {
        return Ok(());
    }
    let names = foldhash::HashSet::from_iter(&new.columns);
    if let Some(name) = (new.columns.iter()).find(|name| names.contains(&format!("{name} (2)"))) {
        refuse!(
            Schema,
            "columns were moved, and several have the name {name:?}"
        );
    }
    let hash_records =
        |csv: &CsvFile, layout: &CsvFile| csv.hash_records(&csv.locate_columns(&layout.columns));
    let new_hashes = foldhash::HashSet::from_iter(hash_records(new, new));
    let mut old_hashes = hash_records(old, old)
        .into_iter()
        .zip(hash_records(old, new));
    if old_hashes
        .any(|(unmoved, moved)| new_hashes.contains(&unmoved) && !new_hashes.contains(&moved))
    {
        refuse!(Schema, "column names were moved without their values");
    }
    Ok(())
}

impl MergeDriver for CsvDriver {
    type Dataset = CsvFile;

    const MATCHES_BY_CONTENT: bool = true;

    fn open(&self, path: &Path) -> Result<CsvFile> {
        CsvFile::read(path, self.0)
    }

    fn compare(&self, old: Option<&CsvFile>, new: &CsvFile) -> Result<Lineage> {
        let (mut lineage, mut title) = (Lineage::new_unchanged(), TableEdit::default());
        let list_title_lines =
            |csv: &CsvFile| Vec::from_iter(decode_text(csv.get_title()).lines().map(String::from));
        if old.map(list_title_lines).unwrap_or_default() != list_title_lines(new) {
            title.add_update("", 0);
        }
        title.add_to(TITLE_TABLE, &mut lineage);
        let new_indexes = new.locate_columns(&new.columns);
        let new_hashes = new.hash_records(&new_indexes);
        let Some(old) = old else {
            let mut edit = Alignment::new(&[], &new_hashes).to_edit();
            edit.evidence.has_new_header = !new.columns.is_empty();
            edit.add_to("", &mut lineage);
            return Ok(lineage);
        };
        check_dialects(&[old, new])?;
        if let Some(index) = new
            .locate_columns(&old.columns)
            .iter()
            .position(Option::is_none)
        {
            refuse!(
                Schema,
                "column {:?} was removed or renamed",
                old.columns[index]
            );
        }
        check_moved_columns(old, new)?;
        let old_indexes = old.locate_columns(&new.columns);
        let old_hashes = old.hash_records(&old_indexes);
        // Records are recognized by the old columns, since a new column may have a value in each.
        let shared_indexes = Vec::from_iter(
            new_indexes
                .iter()
                .zip(&old_indexes)
                .map(|(new, old)| old.and(*new)),
        );
        let shared_hashes = match shared_indexes == new_indexes {
            true => new_hashes.clone(),
            false => new.hash_records(&shared_indexes),
        };
        let mut alignment = Alignment::new(&old_hashes, &shared_hashes);
        alignment.pair_by_hash(
            [&|old| old_hashes[old], &|new| shared_hashes[new]],
            |_, _| true,
        );
        let (read_old, read_new) = (
            |index| old.read_cells(index, &old_indexes),
            |index| new.read_cells(index, &new_indexes),
        );
        let changed_columns = (self.0 == Rules::Current).then(|| {
            let mut columns = ambiguities::list_converted_columns(old, new, &alignment);
            columns.extend(ambiguities::list_moved_columns(old, new, &alignment));
            columns
        });
        pairing::pair_records(&mut alignment, &read_old, &read_new, self.0);
        let mut edit = alignment.to_edit();
        let mut changes = vec![ColumnChanges::default(); new.columns.len()];
        let mut updated = BTreeMap::<&str, Vec<Key>>::new();
        for (old_index, new_index) in alignment
            .iter_pairs()
            .filter(|(old, new)| old_hashes[*old] != new_hashes[*new])
        {
            let (key, mut is_changed) = (new_index as Key, self.0 == Rules::Released);
            let cells =
                (!is_changed).then(|| read_old(old_index).into_iter().zip(read_new(new_index)));
            for (index, (old_cell, new_cell)) in cells.into_iter().flatten().enumerate() {
                if old_cell != new_cell
                    && convert_endings(&old_cell, b"\n") != convert_endings(&new_cell, b"\n")
                {
                    let name = new
                        .columns
                        .get(index)
                        .map_or(SURPLUS_COLUMN, String::as_str);
                    updated.entry(name).or_default().push(key);
                    if let Some(changes) = changes.get_mut(index) {
                        changes.add_change(&to_value(old_cell), &to_value(new_cell));
                    }
                    is_changed = true;
                }
            }
            if is_changed {
                // Any column stands for the whole record.
                edit.add_update("", key);
            }
        }
        if let Some(changed_columns) = changed_columns {
            let conversions = new
                .columns
                .iter()
                .zip(changes)
                .filter_map(|(name, changes)| {
                    let conversion = changes.find_conversion()?;
                    (changes.covers_column(old.count_filled_cells(name)))
                        .then(|| (name.clone(), conversion.to_owned()))
                });
            edit.evidence.conversions = conversions.chain(changed_columns).collect();
            let deleted = foldhash::HashSet::from_iter(
                alignment.iter_unpaired_old().map(|old| old_hashes[old]),
            );
            let retained =
                (alignment.iter_pairs()).filter(|(old, _)| deleted.contains(&old_hashes[*old]));
            edit.evidence.retained = KeySet::from_keys(retained.map(|(_, new)| new as Key));
            let updated = updated.into_iter();
            edit.evidence.updated =
                (updated.map(|(name, keys)| (name.to_owned(), KeySet::from_keys(keys)))).collect();
            edit.evidence.has_new_header = old.columns.is_empty() && !new.columns.is_empty();
        }
        lineage.is_rearranged = new.file.compare_style(&old.file, &mut edit.evidence)
            || old.columns != new.columns
            || !alignment.iter_pairs().is_sorted_by_key(|(_, new)| new);
        edit.add_to("", &mut lineage);
        Ok(lineage)
    }

    fn get_released_driver(&self) -> Option<&Self> {
        (self.0 == Rules::Current).then_some(&Self(Rules::Released))
    }

    fn hash_rows(&self, csv: &CsvFile) -> Vec<u128> {
        let header = &csv.file.bytes[..csv.header.end];
        let records = (0..csv.count_records()).map(|index| csv.get_bytes(index));
        (std::iter::once(header).chain(records))
            .map(|bytes| xxh3_128(&convert_endings(trim_endings(bytes), b"\n")))
            .collect()
    }

    fn list_ambiguities(&self, plan: &Plan<Self>) -> Result<Vec<Ambiguity>> {
        ambiguities::list_ambiguities(plan)
    }

    fn list_tables(&self, heads: &[CsvFile]) -> Result<Vec<Table>> {
        check_dialects(&Vec::from_iter(heads))?;
        let mut names = heads[0].columns.clone();
        for head in &heads[1..] {
            let indexes = foldhash::HashSet::from_iter(names.iter().cloned());
            if !names.is_empty()
                && !head.columns.is_empty()
                && !head.columns.iter().any(|name| indexes.contains(name))
            {
                refuse!(Schema, "the headers have no column in common");
            }
            names.extend(
                head.columns
                    .iter()
                    .filter(|name| !indexes.contains(*name))
                    .cloned(),
            );
        }
        let head_names = heads
            .iter()
            .map(|head| foldhash::HashSet::from_iter(&head.columns));
        let head_names = Vec::from_iter(head_names);
        let create_column = |name: String| Column {
            is_added: name != SURPLUS_COLUMN
                && !head_names.iter().all(|names| names.contains(&name)),
            name,
            ..Column::default()
        };
        let records = Table {
            columns: names
                .into_iter()
                .chain([SURPLUS_COLUMN.to_owned()])
                .map(create_column)
                .collect(),
            has_atomic_rows: true,
            checks_equal_rows: true,
            last_keys: heads
                .iter()
                .map(|head| head.count_records() as Key)
                .collect(),
            ..Table::default()
        };
        let title = Table {
            name: TITLE_TABLE.to_owned(),
            columns: vec![Column::default()],
            last_keys: vec![0; heads.len()],
            ..Table::default()
        };
        Ok(vec![records, title])
    }

    fn read_row(&self, csv: &CsvFile, table: &Table, key: Key) -> Result<Option<Row>> {
        let cells = match usize::try_from(key) {
            Ok(0) if table.name == TITLE_TABLE => vec![csv.get_title().to_vec()],
            Ok(index) if table.name != TITLE_TABLE && index < csv.count_records() => {
                let named = &table.columns[..table.columns.len() - 1];
                csv.read_cells(
                    index,
                    &csv.locate_columns(named.iter().map(|column| &column.name)),
                )
            }
            _ => return Ok(None),
        };
        Ok(Some(cells.into_iter().map(to_value).collect()))
    }

    fn describe_row(&self, csv: &CsvFile, table: &Table, key: Key) -> String {
        match usize::try_from(key) {
            Ok(index) if table.name != TITLE_TABLE && index < csv.count_records() => {
                let record = parse_record(csv.get_bytes(index), csv.delimiter);
                format!(
                    "record {} ({:?})",
                    index + 1,
                    describe_text(record.get(0).unwrap_or_default())
                )
            }
            _ => "the text above the header".to_owned(),
        }
    }

    fn write_merge(&self, plan: &Plan<Self>, output: &Path) -> Result<TableMaps> {
        let table = &plan.tables[0].table;
        let names = Vec::from_iter(
            table.columns[..table.columns.len() - 1]
                .iter()
                .map(|column| column.name.clone()),
        );
        let writer = RecordWriter {
            driver: self,
            plan,
            delimiter: plan
                .heads
                .iter()
                .find_map(|head| head.delimiter)
                .unwrap_or(b','),
            ending: plan.heads[plan.ending_head..]
                .iter()
                .find_map(|head| head.file.find_ending(0))
                .unwrap_or(b"\n"),
            has_layout: plan
                .heads
                .iter()
                .map(|head| head.columns == names)
                .collect(),
        };
        let mut bytes = Vec::from(
            if plan.heads[plan.byte_order_mark_head]
                .file
                .has_byte_order_mark
            {
                BYTE_ORDER_MARK
            } else {
                &[]
            },
        );
        let title_head = plan.tables[1]
            .rows
            .first()
            .map_or(0, |row| row.get_source(0));
        bytes.extend(writer.convert_endings(plan.heads[title_head].get_title()));
        match writer.has_layout.iter().position(|has_layout| *has_layout) {
            Some(head) => writer.append_bytes(
                head,
                &plan.heads[head].file.bytes[plan.heads[head].header.clone()],
                &mut bytes,
            ),
            None => {
                let fields = names.iter().filter_map(|name| {
                    plan.heads.iter().find_map(|head| {
                        let header = &head.file.bytes[head.header.clone()];
                        let index = head.locate_columns([name])[0]?;
                        writer.list_fields(head, header).into_iter().nth(index)
                    })
                });
                writer.append_fields(&Vec::from_iter(fields), &mut bytes);
            }
        }
        let items = order_items(
            plan,
            &Vec::from_iter(plan.heads.iter().map(CsvFile::count_records)),
        );
        for item in &items {
            writer.append_item(item, &mut bytes)?;
        }
        if !plan.heads.iter().any(|head| head.file.has_final_ending()) {
            bytes.truncate(trim_endings(&bytes).len());
        }
        fs::write(output, bytes)?;
        // The next merge must find the records where this one put them.
        let merged = self.open(output)?;
        if merged.columns != names || merged.count_records() != items.len() {
            refuse!(
                Constraint,
                "the header or the delimiter of the merged file would be ambiguous"
            );
        }
        Ok(TableMaps([(String::new(), map_to_indexes(&items))].into()))
    }
}

struct RecordWriter<'a> {
    driver: &'a CsvDriver,
    plan: &'a Plan<'a, CsvDriver>,
    delimiter: u8,
    ending: &'static [u8],
    /// Whether each head has the merged columns in their order, so that its bytes can be copied.
    has_layout: Vec<bool>,
}

impl RecordWriter<'_> {
    fn append_item(&self, item: &Item, output: &mut Vec<u8>) -> Result<()> {
        let (plan, table) = (self.plan, &self.plan.tables[0].table);
        let source = match item.row {
            None => Some((0, item.key)),
            Some(row) => {
                let head = row.get_source(0);
                let is_whole =
                    (0..table.columns.len()).all(|column| row.get_source(column) == head);
                Some(head).zip(row.keys[head]).filter(|_| is_whole)
            }
        };
        let source = source
            .filter(|(head, key)| (0..plan.heads[*head].count_records() as Key).contains(key));
        if let Some((head, key)) = source.filter(|(head, _)| self.has_layout[*head]) {
            self.append_bytes(head, plan.heads[head].get_bytes(key as usize), output);
            return Ok(());
        }
        let values = match item.row {
            Some(row) => plan.read_merged_row(table, row)?,
            None => self
                .driver
                .read_row(&plan.heads[0], table, item.key)?
                .unwrap_or_default(),
        };
        if let Some(Value::Text(surplus)) = values.last() {
            refuse!(
                Schema,
                "the columns changed, and a record has the fields {:?} after its last column",
                describe_text(surplus)
            );
        }
        let (mut records, mut fields) = (BTreeMap::new(), Vec::new());
        for index in 0..table.columns.len() - 1 {
            let head = item.row.map_or(0, |row| row.get_source(index));
            let (csv, key) = (
                &plan.heads[head],
                item.row.map_or(Some(item.key), |row| row.keys[head]),
            );
            // Reading `values` has confirmed that the record exists.
            let (record, indexes) = records.entry(head).or_insert_with(|| {
                let record = key.map(|key| self.list_fields(csv, csv.get_bytes(key as usize)));
                (
                    record.unwrap_or_default(),
                    csv.locate_columns(table.columns.iter().map(|column| &column.name)),
                )
            });
            fields.push(
                indexes[index]
                    .and_then(|index| record.get(index).cloned())
                    .unwrap_or_default(),
            );
        }
        self.append_fields(&fields, output);
        Ok(())
    }

    /// Appends `bytes`, which are a record of `head`.
    fn append_bytes(&self, head: usize, bytes: &[u8], output: &mut Vec<u8>) {
        let record = trim_endings(bytes);
        output.extend(record);
        match head == 0 && record.len() < bytes.len() || bytes.is_empty() {
            true => output.extend(self.convert_endings(&bytes[record.len()..])),
            false => output.extend(self.ending),
        }
    }

    /// Converts the line endings of `bytes`, unless the merge keeps those of the primary.
    fn convert_endings(&self, bytes: &[u8]) -> Vec<u8> {
        match self.plan.ending_head {
            0 => bytes.to_vec(),
            _ => convert_endings(bytes, self.ending),
        }
    }

    /// Returns the fields of the record `bytes` of `csv` as the merged file has them. They keep their bytes,
    /// except that the released rules write each stray quote as release 0.3.0 does.
    fn list_fields(&self, csv: &CsvFile, bytes: &[u8]) -> Vec<Vec<u8>> {
        let mut fields = Vec::new();
        for_each_field(bytes, csv.delimiter, |field, value| {
            let needs_quotes =
                (value.iter()).any(|byte| b"\"\r\n".contains(byte) || *byte == self.delimiter);
            let parts = Vec::from_iter(value.split(|byte| *byte == b'"'));
            let quoted = [b"\"", &parts.join(&b"\"\""[..])[..], b"\""].concat();
            let is_kept = field == quoted
                || self.driver.0 == Rules::Current && csv.delimiter == Some(self.delimiter);
            fields.push(match (is_kept, needs_quotes) {
                (true, _) => field.to_vec(),
                (false, true) => quoted,
                (false, false) => value.to_vec(),
            });
        });
        fields
    }

    fn append_fields(&self, fields: &[Vec<u8>], output: &mut Vec<u8>) {
        let record = fields.join(&self.delimiter);
        // A blank line is no record.
        output.extend(if record.is_empty() {
            b"\"\""
        } else {
            &record[..]
        });
        output.extend(self.ending);
    }
}
