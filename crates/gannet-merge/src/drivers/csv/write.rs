//! Writes the merged file.

use std::{collections::BTreeMap, fs::File, io::Write, path::Path};

use super::{CsvDriver, CsvFile, records::for_each_field};
use crate::{
    Result,
    driver::{MergeDriver, Value, describe_text},
    drivers::sequence::{BYTE_ORDER_MARK, Item, convert_endings, order_runs, trim_endings},
    engine::{Plan, Rules},
    error::refuse,
    keys::{Key, KeyMap},
    lineage::TableMaps,
};

const WRITE_BUFFER_BYTES: usize = 256 << 10;

pub fn write_merge(driver: &CsvDriver, plan: &Plan<CsvDriver>, output: &Path) -> Result<TableMaps> {
    let table = &plan.tables[0].table;
    let names = Vec::from_iter(
        table.columns[..table.columns.len() - 1]
            .iter()
            .map(|column| column.name.clone()),
    );
    let writer = RecordWriter {
        driver,
        plan,
        delimiter: plan
            .heads
            .iter()
            .find_map(|head| head.delimiter)
            .unwrap_or(b','),
        ending: plan.heads[plan.ending_head..]
            .iter()
            .find_map(|head| head.style.first_ending)
            .unwrap_or(b"\n"),
        has_layout: plan
            .heads
            .iter()
            .map(|head| head.columns == names)
            .collect(),
    };
    let mut bytes = Vec::from(
        if plan.heads[plan.byte_order_mark_head]
            .style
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
    bytes.extend(writer.convert_endings(&plan.heads[title_head].title));
    match writer.has_layout.iter().position(|has_layout| *has_layout) {
        Some(head) => writer.append_bytes(head, &plan.heads[head].header, &mut bytes),
        None => {
            let fields = names.iter().filter_map(|name| {
                plan.heads.iter().find_map(|head| {
                    let header = &head.header;
                    let index = head.locate_columns([name])[0]?;
                    writer.list_fields(head, header).into_iter().nth(index)
                })
            });
            writer.append_fields(&Vec::from_iter(fields), &mut bytes);
        }
    }
    let runs = order_runs(
        plan,
        &Vec::from_iter(plan.heads.iter().map(CsvFile::count_records)),
    );
    let mut file = File::create(output)?;
    // It keeps the final line endings, which the file may have to lack.
    let mut flush = |bytes: &mut Vec<u8>| -> Result<()> {
        if bytes.len() >= WRITE_BUFFER_BYTES {
            let length = trim_endings(bytes).len();
            file.write_all(&bytes[..length])?;
            bytes.drain(..length);
        }
        Ok(())
    };
    let (mut spans, mut record_count) = (Vec::new(), 0);
    for &(first, count) in &runs {
        writer.append_run((first, count), &mut bytes, &mut flush)?;
        spans.push((first.key, record_count as Key, count));
        record_count += count;
    }
    if !plan.heads.iter().any(|head| head.style.has_final_ending) {
        bytes.truncate(trim_endings(&bytes).len());
    }
    file.write_all(&bytes)?;
    drop(file);
    // The next merge must find the records where this one put them.
    let merged = driver.open(output)?;
    if merged.columns != names || merged.count_records() != record_count {
        refuse!(
            Constraint,
            "the header or the delimiter of the merged file would be ambiguous"
        );
    }
    Ok(TableMaps(
        [(String::new(), KeyMap::from_spans(spans))].into(),
    ))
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
    /// Appends the `count` items that start with `first`, and calls `flush` with `output` every so often.
    fn append_run(
        &self,
        (first, count): (Item, usize),
        output: &mut Vec<u8>,
        mut flush: impl FnMut(&mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let (primary, mut start) = (&self.plan.heads[0], first.key as usize);
        // The last record may lack its line ending.
        let end = start.wrapping_add(count - 1);
        if count > 1 && self.has_layout[0] {
            for (segment, range) in primary.iter_ranges(start..end) {
                match self.plan.ending_head {
                    0 => output.extend_from_slice(&segment.read_records(range.clone())),
                    _ => primary.for_each_bytes(start..start + range.len(), |bytes| {
                        self.append_bytes(0, bytes, output)
                    }),
                }
                start += range.len();
                flush(output)?;
            }
        }
        for index in start..=end {
            self.append_item(
                &Item {
                    key: index as Key,
                    ..first
                },
                output,
            )?;
            flush(output)?;
        }
        Ok(())
    }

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
            self.append_bytes(head, &plan.heads[head].get_bytes(key as usize), output);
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
                let record = key.map(|key| self.list_fields(csv, &csv.get_bytes(key as usize)));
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
                || self.driver.rules == Rules::Current && csv.delimiter == Some(self.delimiter);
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
