//! Text, merged by line.

use std::{fs, path::Path};

use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    sequence::{
        Alignment, BYTE_ORDER_MARK, Item, TextFile, TextStyle, map_to_indexes, order_items,
        trim_endings,
    },
    syntax::check_syntax,
};
use crate::{
    Lineage, Result, Syntax,
    driver::{Ambiguity, Column, MergeDriver, Row, Table, Value, VersionSource},
    engine::{Plan, RowPlan},
    error::refuse,
    keys::{Key, KeyMap},
    lineage::TableMaps,
};

/// A heading and a line below it.
const MIN_SECTION_LINE_COUNT: usize = 2;

pub(crate) struct TextDriver {
    pub syntax: Option<Syntax>,
}

pub(crate) struct Lines {
    file: TextFile,
    /// The offset of each line, and then the length of the file.
    offsets: Vec<usize>,
}

impl Lines {
    fn split(file: TextFile) -> Result<Self> {
        let lines = file.bytes.split_inclusive(|byte| *byte == b'\n');
        let ends = lines.scan(0, |offset, line| {
            *offset += line.len();
            Some(*offset)
        });
        let offsets = std::iter::once(0).chain(ends).collect();
        Ok(Lines { file, offsets })
    }

    fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    /// Returns the line at `index` with its ending.
    fn get_bytes(&self, index: usize) -> &[u8] {
        &self.file.bytes[self.offsets[index]..self.offsets[index + 1]]
    }

    fn get_text(&self, index: usize) -> &[u8] {
        trim_endings(self.get_bytes(index))
    }

    fn iter_lines(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len()).map(|index| trim_endings(self.get_bytes(index)))
    }
}

/// Returns for each line the nearest earlier one that is indented less. A closing line, such as a
/// brace, belongs to the block that it closes.
fn find_block_starts<'a>(lines: impl Iterator<Item = &'a [u8]>) -> Vec<Option<usize>> {
    let mut open = Vec::<(usize, usize)>::new();
    let starts = lines.enumerate().map(|(index, line)| {
        let text = line.trim_ascii_start();
        let indentation = line.len() - text.len();
        if text.is_empty() {
            return None;
        }
        let mut closed = None;
        while let Some((_, start)) = open.pop_if(|(other, _)| *other >= indentation) {
            closed = Some(start);
        }
        let is_closing = [&b"}"[..], b"]", b")", b"</"]
            .iter()
            .any(|token| text.starts_with(token));
        let start = closed
            .filter(|_| is_closing)
            .or(open.last().map(|(_, start)| *start));
        open.push((indentation, index));
        start
    });
    starts.collect()
}

impl MergeDriver for TextDriver {
    type Dataset = Lines;

    const MATCHES_BY_CONTENT: bool = true;

    fn open(&self, path: &Path) -> Result<Lines> {
        Lines::split(TextFile::read(path)?)
    }

    fn open_version(&self, source: &VersionSource) -> Result<Lines> {
        Lines::split(TextFile::read_version(source)?)
    }

    fn get_size(&self, lines: &Lines) -> u64 {
        let mark_length = usize::from(lines.file.style.has_byte_order_mark) * BYTE_ORDER_MARK.len();
        (mark_length + lines.file.bytes.len()) as u64
    }

    fn compare(&self, old: Option<&Lines>, new: &Lines) -> Result<Lineage> {
        TextStyle::check_encodings(old.into_iter().chain([new]).map(|lines| &lines.file.style))?;
        let hash_lines = |lines: &Lines| Vec::from_iter(lines.iter_lines().map(xxh3_128));
        let mut alignment =
            Alignment::new(&old.map(hash_lines).unwrap_or_default(), &hash_lines(new));
        let (mut updated, mut has_replacement) = (Vec::new(), false);
        for (old_range, new_range) in alignment.gaps.clone() {
            // Other lines are inserted or deleted, and which of them replace which is unknown.
            if old_range.len() == new_range.len() || old_range.len() == 1 {
                for (old, new) in old_range.zip(new_range) {
                    alignment.pair(old, new);
                    updated.push(new as Key);
                }
            } else {
                has_replacement |= !old_range.is_empty() && !new_range.is_empty();
            }
        }
        let (mut lineage, mut edit) = (Lineage::new_unchanged(), alignment.to_edit());
        // A line's position is its identity, so only a line in the same gap can replace it.
        edit.has_unpaired_rows = has_replacement;
        updated.into_iter().for_each(|key| edit.add_update("", key));
        if let Some(old) = old {
            let written = edit.inserted.iter().chain(edit.updated.values().flatten());
            let written = HashSet::from_iter(written.map(|key| new.get_text(*key as usize)));
            let mut deleted = edit.deleted.iter().map(|key| old.get_text(*key as usize));
            edit.evidence.has_moved_rows =
                deleted.any(|text| is_significant(text) && written.contains(text));
            lineage.is_rearranged = new.file.style.compare(&old.file.style, &mut edit.evidence);
        }
        edit.add_to("", &mut lineage);
        Ok(lineage)
    }

    fn list_tables(&self, heads: &[Lines]) -> Result<Vec<Table>> {
        TextStyle::check_encodings(heads.iter().map(|lines| &lines.file.style))?;
        Ok(vec![Table {
            columns: vec![Column::default()],
            has_atomic_rows: true,
            last_keys: heads.iter().map(|head| head.len() as Key).collect(),
            ..Table::default()
        }])
    }

    fn read_row(&self, lines: &Lines, _: &Table, key: Key) -> Result<Option<Row>> {
        let index = usize::try_from(key)
            .ok()
            .filter(|index| *index < lines.len());
        Ok(index.map(|index| vec![Value::Text(trim_endings(lines.get_bytes(index)).to_vec())]))
    }

    fn describe_row(&self, _: &Lines, _: &Table, key: Key) -> String {
        format!("line {}", key.saturating_add(1))
    }

    fn list_ambiguities(&self, plan: &Plan<Self>) -> Result<Vec<Ambiguity>> {
        let items = order_items(plan, &Vec::from_iter(plan.heads.iter().map(Lines::len)));
        let heads = 0..plan.heads.len();
        let ambiguities = heads.filter_map(|head| {
            find_displaced_line(plan, head, &items)
                .or_else(|| find_detached_line(plan, head, &items))
        });
        Ok(ambiguities.collect())
    }

    fn write_merge(&self, plan: &Plan<Self>, output: &Path) -> Result<TableMaps> {
        let items = order_items(plan, &Vec::from_iter(plan.heads.iter().map(Lines::len)));
        let ending = plan.heads[plan.ending_head..]
            .iter()
            .find_map(|head| head.file.style.first_ending)
            .unwrap_or(b"\n");
        let (mut bytes, mut lines) = (Vec::new(), Vec::new());
        for item in &items {
            let head = item.row.map_or(0, |row| row.get_source(0));
            let key = item.row.map_or(Some(item.key), |row| row.keys[head]);
            let Some(index) = key
                .map(|key| key as usize)
                .filter(|index| *index < plan.heads[head].len())
            else {
                refuse!(
                    UnknownBase,
                    "the version of {} lacks a line that its history names",
                    plan.authors[head]
                );
            };
            let line = plan.heads[head].get_bytes(index);
            let text = *lines.push_mut(trim_endings(line));
            match head == 0 && plan.ending_head == 0 && line.ends_with(b"\n") {
                true => bytes.extend(line),
                false => bytes.extend(text.iter().chain(ending)),
            }
        }
        if !plan
            .heads
            .iter()
            .any(|head| head.file.style.has_final_ending)
            && lines.last().is_some_and(|line| !line.is_empty())
        {
            bytes.truncate(trim_endings(&bytes).len());
        }
        let indexes = map_to_indexes(&items);
        check_insertions(plan, &items, &lines)?;
        for head in 0..plan.heads.len() {
            check_context(
                plan,
                head,
                &plan.tables[0].maps[head].compose(&indexes),
                &lines,
            )?;
        }
        if let Some(syntax) = self.syntax
            && let Err(error) = check_syntax(syntax, &bytes)
        {
            let name = format!("{syntax:?}").to_uppercase();
            refuse!(
                Constraint,
                "the merged text cannot be confirmed as valid {name}: {error}"
            );
        }
        let mark = if plan.heads[plan.byte_order_mark_head]
            .file
            .style
            .has_byte_order_mark
        {
            BYTE_ORDER_MARK
        } else {
            &[]
        };
        fs::write(output, [mark, &bytes].concat())?;
        Ok(TableMaps([(String::new(), indexes)].into()))
    }
}

/// Returns whether `text` is more than punctuation or a closing tag, which are equal by coincidence.
fn is_significant(text: &[u8]) -> bool {
    (text.iter()).any(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii())
        && !text.trim_ascii_start().starts_with(b"</")
}

/// Finds a line that `head` inserted beside the old or the new position of a line that another head moved.
fn find_displaced_line(plan: &Plan<TextDriver>, head: usize, items: &[Item]) -> Option<Ambiguity> {
    let rows = &plan.tables[0].rows;
    let get_text = |row: &RowPlan| {
        let (holder, key) = row.get_holder();
        let (lines, index) = (&plan.heads[holder], key as usize);
        Some(index)
            .filter(|index| *index < lines.len())
            .map(|index| lines.get_text(index))
    };
    let is_arrived = |row: &&RowPlan| row.key.is_some() && row.keys[head].is_none();
    let arrived = HashSet::from_iter(rows.iter().filter(is_arrived).filter_map(get_text));
    let sources = rows
        .iter()
        .filter(|row| row.key.is_none())
        .filter_map(|row| {
            let text =
                get_text(row).filter(|text| is_significant(text) && arrived.contains(text))?;
            Some((row.keys[head]?, text))
        });
    let mut sources = HashMap::from_iter(sources);
    if sources.is_empty() {
        return None;
    }
    // Blank lines and punctuation do not separate a line from its context.
    let find_neighbor = |key: Key, step: Key| {
        let keys = std::iter::successors(Some(key + step), |key| Some(key + step));
        keys.take_while(|key| (0..plan.heads[head].len() as Key).contains(key))
            .find(|key| is_significant(plan.heads[head].get_text(*key as usize)))
    };
    // A repeated line is equal by coincidence, unless it adjoins a moved line that is unique.
    let inserted = (rows.iter()).filter(|row| row.key.is_some() && row.keys.contains(&None));
    let inserted = HashSet::from_iter(inserted.filter_map(|row| row.keys[head]));
    let mut counts = HashMap::<_, usize>::default();
    for (text, key) in plan.heads[head].iter_lines().zip(0..) {
        *counts.entry(text).or_default() += usize::from(!inserted.contains(&key));
    }
    let mut keys = Vec::from_iter(sources.keys().copied());
    keys.sort_unstable();
    for run in keys.chunk_by(|left, right| find_neighbor(*left, 1) == Some(*right)) {
        if (run.iter()).all(|key| counts.get(sources[key]).is_some_and(|count| *count > 1)) {
            for key in run {
                sources.remove(key);
            }
        }
    }
    let moved = HashSet::from_iter(sources.values().copied());
    let is_target = |item: Option<&Item>| {
        (item
            .and_then(|item| item.row)
            .filter(is_arrived)
            .and_then(get_text))
        .is_some_and(|text| moved.contains(text))
    };
    let is_context = |item: &&Item| item.row.and_then(get_text).is_none_or(is_significant);
    let key =
        (items.iter().enumerate().filter(|_| !moved.is_empty())).find_map(|(index, item)| {
            let row = item
                .row
                .filter(|row| row.keys.contains(&None) && is_context(&item))?;
            row.keys[head].filter(|key| {
                [-1, 1]
                    .into_iter()
                    .filter_map(|step| find_neighbor(*key, step))
                    .any(|key| sources.contains_key(&key))
                    || is_target(items[..index].iter().rfind(is_context))
            })
        })?;
    Some(Ambiguity {
        table: String::new(),
        cause: format!(
            "{} inserted line {} beside text that another version moved",
            plan.authors[head],
            key + 1
        ),
    })
}

/// Finds a line that `head` inserted below a section that another head removed, if that head inserted a
/// section elsewhere. It may have moved the section and edited each of its lines.
fn find_detached_line(plan: &Plan<TextDriver>, head: usize, items: &[Item]) -> Option<Ambiguity> {
    let (lines, table) = (&plan.heads[head], &plan.tables[0]);
    let is_partial = |item: &Item| item.row.is_some_and(|row| row.keys.contains(&None));
    let runs = Vec::from_iter(items.chunk_by(|left, right| is_partial(left) == is_partial(right)));
    let mut removed = HashMap::default();
    for row in table.rows.iter().filter(|row| row.key.is_none()) {
        removed.extend(row.keys[head].map(|key| (key, row)));
    }
    // For each other head, the runs in which it inserted a section.
    let mut sections = vec![Vec::new(); plan.heads.len()];
    for (index, run) in runs.iter().enumerate() {
        let arrived = run
            .iter()
            .filter_map(|item| item.row)
            .filter(|row| row.keys[head].is_none());
        for (other, sections) in sections.iter_mut().enumerate() {
            let count = arrived
                .clone()
                .filter(|row| row.keys[other].is_some())
                .count();
            sections.extend((count >= MIN_SECTION_LINE_COUNT).then_some(index));
        }
    }
    let key = runs.iter().enumerate().find_map(|(index, run)| {
        let rows = run.iter().filter(|item| is_partial(item));
        let key = rows
            .filter_map(|item| item.row?.keys[head])
            .min()
            .filter(|key| (*key as usize) < lines.len())?;
        let above = (0..key)
            .rev()
            .filter(|key| is_significant(lines.get_text(*key as usize)));
        let above = above
            .take(MIN_SECTION_LINE_COUNT)
            .map(|key| removed.get(&key));
        let above = above
            .collect::<Option<Vec<_>>>()
            .filter(|rows| rows.len() == MIN_SECTION_LINE_COUNT)?;
        let is_moved = sections.iter().enumerate().any(|(other, sections)| {
            above.iter().all(|row| row.keys[other].is_none())
                && !sections.is_empty()
                && !sections.contains(&index)
        });
        is_moved.then_some(key)
    })?;
    Some(Ambiguity {
        table: String::new(),
        cause: format!(
            "{} inserted line {} below text that another version removed, or moved and edited",
            plan.authors[head],
            key + 1
        ),
    })
}

/// Fails if versions that lack each other's lines inserted an equal line at one position. It may be one
/// edit that was made twice, or two edits. Indented lines count with the line that starts their block.
fn check_insertions(plan: &Plan<TextDriver>, items: &[Item], lines: &[&[u8]]) -> Result<()> {
    let get_holders = |item: &Item| {
        let mask = item.row?.get_holder_mask();
        ((mask.count_ones() as usize) < plan.heads.len()).then_some(mask)
    };
    let mut seen = HashMap::<u128, u64>::default();
    let mut index = 0;
    while index < items.len() {
        let Some(holders) = get_holders(&items[index]) else {
            seen.clear();
            index += 1;
            continue;
        };
        let get_indentation =
            |index: usize| lines[index].len() - lines[index].trim_ascii_start().len();
        let is_inside = |other: &usize| {
            get_holders(&items[*other]) == Some(holders)
                && get_indentation(*other) > get_indentation(index)
        };
        let end = index + 1 + (index + 1..items.len()).take_while(is_inside).count();
        let block = lines[index..end].join(&b'\n');
        let others = *seen.entry(xxh3_128(&block)).or_insert(holders);
        if is_significant(&block) && others & holders == 0 {
            let [left, right] =
                [others, holders].map(|mask| plan.authors[mask.trailing_zeros() as usize]);
            let text = crate::driver::describe_text(lines[index]);
            refuse!(
                UnknownBase,
                "{left} and {right} each inserted the line {text:?}, which may be one edit or two"
            );
        }
        index = end;
    }
    Ok(())
}

/// Fails if a line that `head` wrote would be in another context in `merged`: between two lines that are
/// gone, or in a block that another version removed or split. `indexes` maps the head's lines there.
fn check_context(
    plan: &Plan<TextDriver>,
    head: usize,
    indexes: &KeyMap,
    merged: &[&[u8]],
) -> Result<()> {
    let rows = plan.tables[0]
        .rows
        .iter()
        .filter(|row| row.key.is_some() && row.get_source(0) == head);
    let lines = &plan.heads[head];
    let written = HashSet::from_iter(
        rows.filter_map(|row| row.keys[head])
            .map(|key| key as usize),
    );
    let (starts, merged_starts) = (
        find_block_starts(lines.iter_lines()),
        find_block_starts(merged.iter().copied()),
    );
    let map_index = |index: usize| indexes.get(index as Key).map(|index| index as usize);
    let written_blocks =
        HashSet::from_iter(written.iter().filter_map(|index| *starts.get(*index)?));
    let mut run_start = 0;
    for (index, start) in starts.iter().enumerate() {
        let is_moved = start
            .filter(|start| written_blocks.contains(start))
            .is_some_and(|start| match map_index(index) {
                Some(merged_index) => {
                    map_index(start).is_none() || merged_starts[merged_index] != map_index(start)
                }
                // Without its last line, the block may have been joined with the next one.
                None => {
                    starts
                        .get(index + 1)
                        .is_some_and(|next| *next != Some(start))
                        && map_index(index + 1).is_none()
                }
            });
        if !written.contains(&index) {
            run_start = index + 1;
        }
        let is_gone = |index: usize| index < lines.len() && map_index(index).is_none();
        let is_orphaned = written.contains(&index)
            && is_gone(index + 1)
            && run_start.checked_sub(1).is_some_and(is_gone);
        if is_moved || is_orphaned {
            refuse!(
                Constraint,
                "{} changed the text around line {}, which another version removed or restructured",
                plan.authors[head],
                index + 1
            );
        }
    }
    Ok(())
}
