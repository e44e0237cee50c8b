//! Delimited records, merged by record and by column name.

mod ambiguities;
mod chunks;
mod dialect;
mod file;
mod keys;
mod pairing;
mod records;
mod segment;
mod write;

use std::{collections::BTreeMap, path::Path, sync::Arc};

use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_128;

pub(crate) use self::keys::for_each_key;
use self::{chunks::ChunkPool, file::CsvFile, segment::Layout};
use super::sequence::{Alignment, TextStyle, convert_endings, trim_endings};
use crate::{
    Lineage, Result,
    conversion::ColumnChanges,
    driver::{
        Ambiguity, Column, MergeDriver, Row, Table, TableEdit, UpdateOrigins, Value, VersionSource,
        decode_text, describe_text,
    },
    engine::{Plan, RowPlan, Rules},
    error::refuse,
    keys::{Key, KeySet},
    lineage::TableMaps,
};

/// The table whose only row is the text above the header.
const TITLE_TABLE: &str = "title";
/// The column that has the fields for which the header has no name.
const SURPLUS_COLUMN: &str = "(fields after the last column)";

/// It keeps the versions that it has read, so it serves one merge.
pub(crate) struct CsvDriver {
    rules: Rules,
    pool: Arc<ChunkPool>,
    released: Option<Box<Self>>,
}

impl CsvDriver {
    pub fn new() -> Self {
        let pool = Arc::<ChunkPool>::default();
        let released = Self {
            rules: Rules::Released,
            pool: pool.clone(),
            released: None,
        };
        Self {
            rules: Rules::Current,
            pool,
            released: Some(Box::new(released)),
        }
    }

    /// Returns `result`, unless it was computed from a failed read.
    fn check_reads<T>(&self, result: Result<T>) -> Result<T> {
        self.pool.check_reads()?;
        result
    }
}

fn to_value(cell: Vec<u8>) -> Value {
    match cell.is_empty() {
        true => Value::Null,
        false => Value::Text(cell),
    }
}

/// Fails unless the records of all `files` can be mixed.
fn check_dialects(files: &[&CsvFile]) -> Result<()> {
    TextStyle::check_encodings(files.iter().map(|csv| &csv.style))?;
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
    let hash_records = |csv: &CsvFile, layout: &CsvFile| {
        let mut hashes = Vec::new();
        (csv.hash_records(&csv.locate_columns(&layout.columns)))
            .for_each(|_, hash| hashes.push(hash));
        hashes
    };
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

/// Implements [`MergeDriver::compare`].
fn compare_files(rules: Rules, old: Option<&CsvFile>, new: &CsvFile) -> Result<Lineage> {
    let (mut lineage, mut title) = (Lineage::new_unchanged(), TableEdit::default());
    let list_title_lines =
        |csv: &CsvFile| Vec::from_iter(decode_text(&csv.title).lines().map(String::from));
    if old.map(list_title_lines).unwrap_or_default() != list_title_lines(new) {
        title.add_update("", 0);
    }
    title.add_to(TITLE_TABLE, &mut lineage);
    let new_indexes = new.locate_columns(&new.columns);
    let new_hashes = new.hash_records(&new_indexes);
    let Some(old) = old else {
        let mut edit = Alignment::new(&[], &Vec::from_iter(new_hashes.iter())).to_edit();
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
    let shared_hashes = new.hash_records(&shared_indexes);
    let mut alignment = Alignment::with_known_ends(
        (&old_hashes, old.count_records()),
        (&shared_hashes, new.count_records()),
        old_hashes.count_shared_records(&shared_hashes),
    );
    alignment.pair_by_hash(
        [&|old| old_hashes[old], &|new| shared_hashes[new]],
        |_, _| true,
    );
    let (read_old, read_new) = (
        |index| old.read_cells(index, &old_indexes),
        |index| new.read_cells(index, &new_indexes),
    );
    let changed_columns = (rules == Rules::Current).then(|| {
        let mut columns = ambiguities::list_converted_columns(old, new, &alignment);
        columns.extend(ambiguities::list_moved_columns(old, new, &alignment));
        columns
    });
    pairing::pair_records(&mut alignment, &read_old, &read_new, rules);
    let mut edit = alignment.to_edit();
    let mut changes = vec![ColumnChanges::default(); new.columns.len()];
    let mut updated = BTreeMap::<&str, Vec<Key>>::new();
    let candidates = match shared_indexes == new_indexes {
        true => alignment.get_changed_range(),
        false => 0..old.count_records(),
    };
    for (old_index, new_index) in alignment
        .iter_pairs_in(candidates)
        .filter(|(old, new)| old_hashes[*old] != new_hashes[*new])
    {
        let (key, mut is_changed) = (new_index as Key, rules == Rules::Released);
        let cells = (!is_changed).then(|| read_old(old_index).into_iter().zip(read_new(new_index)));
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
        let deleted =
            foldhash::HashSet::from_iter(alignment.iter_unpaired_old().map(|old| old_hashes[old]));
        let mut retained = Vec::new();
        if !deleted.is_empty() {
            old_hashes.for_each(|old, hash| {
                retained.extend(
                    alignment
                        .get_new_index(old)
                        .filter(|_| deleted.contains(&hash)),
                )
            });
        }
        edit.evidence.retained = KeySet::from_keys(retained.into_iter().map(|new| new as Key));
        let updated = updated.into_iter();
        edit.evidence.updated =
            (updated.map(|(name, keys)| (name.to_owned(), KeySet::from_keys(keys)))).collect();
        edit.evidence.has_new_header = old.columns.is_empty() && !new.columns.is_empty();
    }
    lineage.is_rearranged = new.style.compare(&old.style, &mut edit.evidence)
        || old.columns != new.columns
        || !alignment
            .iter_pairs_in(alignment.get_changed_range())
            .is_sorted_by_key(|(_, new)| new);
    edit.add_to("", &mut lineage);
    Ok(lineage)
}

impl MergeDriver for CsvDriver {
    type Dataset = CsvFile;

    const MATCHES_BY_CONTENT: bool = true;

    fn open(&self, path: &Path) -> Result<CsvFile> {
        let text = self.pool.load_file(path);
        self.check_reads(text.and_then(|text| CsvFile::parse(&self.pool, &text, self.rules)))
    }

    fn open_version(&self, source: &VersionSource) -> Result<CsvFile> {
        let text = self.pool.load_version(source);
        self.check_reads(text.and_then(|text| CsvFile::parse(&self.pool, &text, self.rules)))
    }

    fn get_size(&self, csv: &CsvFile) -> u64 {
        csv.size
    }

    fn compare(&self, old: Option<&CsvFile>, new: &CsvFile) -> Result<Lineage> {
        self.check_reads(compare_files(self.rules, old, new))
    }

    /// Equal records are paired first, so an updated one occurs more often in `new` than in `old`.
    fn find_update_origins(
        &self,
        [old, new]: [&CsvFile; 2],
        _: &Table,
        keys: &[Key],
    ) -> UpdateOrigins {
        if old.columns != new.columns {
            return UpdateOrigins::Unknown;
        }
        let mut segments = HashMap::default();
        for (csv, change) in [(old, -1), (new, 1)] {
            for segment in &csv.segments {
                segments.entry(segment.get_id()).or_insert((segment, 0)).1 += change;
            }
        }
        let hashes = new.hash_records(&Vec::from_iter((0..new.columns.len()).map(Some)));
        let indexes = keys.iter().filter_map(|key| usize::try_from(*key).ok());
        let indexes = indexes.filter(|index| *index < new.count_records());
        let mut gains = HashMap::<_, i64>::from_iter(indexes.map(|index| (hashes[index], 0)));
        for (segment, change) in segments.into_values().filter(|(_, change)| *change != 0) {
            for hash in &*segment.get_hashes(&Layout::Own) {
                gains
                    .get_mut(hash)
                    .into_iter()
                    .for_each(|gain| *gain += change);
            }
        }
        match gains.values().any(|gain| *gain > 0) {
            true => UpdateOrigins::Unknown,
            false => UpdateOrigins::Absent,
        }
    }

    fn is_independent_of_rules(&self, plan: &Plan<Self>) -> bool {
        let table = &plan.tables[0];
        let is_copied = |row: &RowPlan| {
            let head = row.get_source(0);
            (1..table.table.columns.len()).all(|column| row.get_source(column) == head)
                && row.keys[head]
                    .is_some_and(|key| (0..plan.heads[head].count_records() as Key).contains(&key))
        };
        (plan.ending_head, plan.byte_order_mark_head) == (0, 0)
            && (plan.heads.iter())
                .all(|head| head.has_one_dialect && head.columns == plan.heads[0].columns)
            && table.rows.iter().all(is_copied)
    }

    fn get_released_driver(&self) -> Option<&Self> {
        self.released.as_deref()
    }

    fn hash_rows(&self, csv: &CsvFile) -> Result<Vec<u128>> {
        let hash_row = |bytes: &[u8]| match trim_endings(bytes) {
            bytes if bytes.contains(&b'\r') => xxh3_128(&convert_endings(bytes, b"\n")),
            bytes => xxh3_128(bytes),
        };
        let mut hashes = vec![hash_row(&[&csv.title[..], &csv.header].concat())];
        csv.for_each_bytes(0..csv.count_records(), |bytes| hashes.push(hash_row(bytes)));
        self.check_reads(Ok(hashes))
    }

    fn list_ambiguities(&self, plan: &Plan<Self>) -> Result<Vec<Ambiguity>> {
        self.check_reads(ambiguities::list_ambiguities(plan))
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
            Ok(0) if table.name == TITLE_TABLE => vec![csv.title.clone()],
            Ok(index) if table.name != TITLE_TABLE && index < csv.count_records() => {
                let named = &table.columns[..table.columns.len() - 1];
                csv.read_cells(
                    index,
                    &csv.locate_columns(named.iter().map(|column| &column.name)),
                )
            }
            _ => return Ok(None),
        };
        self.check_reads(Ok(Some(cells.into_iter().map(to_value).collect())))
    }

    fn describe_row(&self, csv: &CsvFile, table: &Table, key: Key) -> String {
        match usize::try_from(key) {
            Ok(index) if table.name != TITLE_TABLE && index < csv.count_records() => {
                let record = csv.parse_record(index);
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
        self.check_reads(write::write_merge(self, plan, output))
    }
}
