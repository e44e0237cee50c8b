//! The records that each update added and removed. They are recorded when it is installed, so that
//! the usual save is compared with its earlier bases without reading any of them.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, hash_map::Entry},
    io::{self, Read},
};

use gannet_core::codec::{DecodeError, Reader, Writer};
use gannet_model::{TreePath, VersionRef};

use super::{
    comparison::Comparison,
    records::{Record, Row, create_database_row, stream_lines},
};
use crate::{
    Digest, EarlierBases,
    sqlite::{Pages, RangeReader, is_derived_table},
};

/// The most changed records of one file. Its save is otherwise compared with whole versions.
const MAX_CHANGE_COUNT: usize = 1 << 16;
/// The most lines of an updated text, each of which takes 8 bytes of memory.
const MAX_LINE_COUNT: usize = 48 << 20;
/// The lines that stand for all lines of a text.
const SAMPLE_COUNT: usize = 16;

/// What one update changed.
pub struct Difference {
    is_database: bool,
    changes: Vec<Change>,
    /// The lowest records of the new text.
    sample: Vec<Record>,
}

/// What the updates of a file changed since its oldest recorded base.
#[derive(Debug, PartialEq, Eq)]
pub struct UpdateChanges {
    /// That of the version after the last update.
    digest: Digest,
    is_database: bool,
    /// The lowest records of that version, if it is a text.
    sample: Vec<Record>,
    /// Oldest first.
    updates: Vec<Update>,
}

#[derive(Debug, PartialEq, Eq)]
struct Update {
    /// The versions that it replaced.
    base: Vec<VersionRef>,
    changes: Vec<Change>,
}

/// A record, and how often the whole file has it before and after an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Change {
    record: Record,
    /// The [`Row::key`] of a database's row, and 0 for a line.
    key: u64,
    old_count: usize,
    new_count: usize,
}

/// How often a save and its bases have each changed record.
pub struct RecordedSave {
    saved_counts: Vec<usize>,
    /// For the checked-out base and then for each earlier one, unless no update of that was recorded.
    base_counts: Vec<Option<Vec<usize>>>,
    /// Whether the save has a row with the key of that record.
    has_keys: Vec<bool>,
    sample_count: usize,
    /// The sampled lines that the save has.
    kept_sample_count: usize,
}

impl Difference {
    /// Returns `None` unless both versions are lines of text and differ in few enough. It reads each once.
    pub fn from_texts(old: impl Read, new: impl Read) -> io::Result<Option<Self>> {
        let mut new_records = Vec::new();
        if !stream_lines(new, |record| {
            new_records.push(record);
            new_records.len() <= MAX_LINE_COUNT
        })? {
            return Ok(None);
        }
        // By record, how much more often the new version has had it so far. Equal runs of lines never touch it.
        let (mut surplus, mut unmatched) = (HashMap::new(), new_records.as_slice());
        let is_complete = stream_lines(old, |record| {
            while let Some(next) = unmatched.first().filter(|next| **next != record)
                && surplus.get(next).is_some_and(|count| *count < 0)
            {
                add_surplus(&mut surplus, *next, 1);
                unmatched = &unmatched[1..];
            }
            if unmatched.first() == Some(&record) {
                unmatched = &unmatched[1..];
            } else if add_surplus(&mut surplus, record, -1) < 0
                && let Some(next) = unmatched.split_off_first()
            {
                add_surplus(&mut surplus, *next, 1);
            }
            surplus.len() <= 4 * MAX_CHANGE_COUNT
        })?;
        if !is_complete
            || !unmatched.iter().all(|record| {
                add_surplus(&mut surplus, *record, 1);
                surplus.len() <= 4 * MAX_CHANGE_COUNT
            })
            || surplus.len() > MAX_CHANGE_COUNT
        {
            return Ok(None);
        }
        let mut counter = RecordCounter::new(surplus.keys().copied());
        let (mut sample, mut sample_limit) = (BTreeSet::new(), None);
        for &record in &new_records {
            counter.add_record(record);
            if sample_limit.is_none_or(|limit| record < limit)
                && sample.insert(record)
                && sample.len() > SAMPLE_COUNT
            {
                sample_limit = sample.pop_last();
            }
        }
        let changes =
            (counter.records.iter().zip(counter.counts)).map(|(&record, new_count)| Change {
                record,
                key: 0,
                old_count: new_count.saturating_add_signed(-surplus[&record]),
                new_count,
            });
        Ok(Some(Self {
            is_database: false,
            changes: changes.collect(),
            sample: Vec::from_iter(sample),
        }))
    }

    /// Returns `None` if a database cannot be read, has a table without rowids, or differs in too many rows.
    ///
    /// `is_page_changed` returns whether the page at an offset may differ. No other leaf page is read, so a row whose
    /// change is confined to its overflow pages is missed. [`RecordedSave::is_edit_of_current`] allows for that.
    pub fn from_databases(
        old: RangeReader,
        new: RangeReader,
        is_page_changed: &dyn Fn(u64) -> bool,
    ) -> Option<Self> {
        let mut sides = [Pages::open(old)?, Pages::open(new)?];
        let tables = [sides[0].list_tables()?, sides[1].list_tables()?];
        let names = BTreeSet::from_iter(tables.iter().flat_map(BTreeMap::keys));
        let mut changes = BTreeMap::new();
        for table in names.into_iter().filter(|table| !is_derived_table(table)) {
            let [old_leaves, new_leaves] = [0, 1].map(|side| match tables[side].get(table) {
                Some(root) => (sides[side].list_leaves(*root)).filter(|leaves| !leaves.is_empty()),
                None => Some(BTreeSet::new()),
            });
            let leaves = [old_leaves?, new_leaves?];
            for &leaf in leaves[0].union(&leaves[1]) {
                let has_leaf = leaves.each_ref().map(|leaves| leaves.contains(&leaf));
                let offset = (leaf as u64).saturating_sub(1) * sides[0].page_bytes as u64;
                if has_leaf == [true; 2]
                    && (!is_page_changed(offset)
                        || sides[0].read_page(leaf)? == sides[1].read_page(leaf)?)
                {
                    continue;
                }
                for side in [0, 1].into_iter().filter(|side| has_leaf[*side]) {
                    sides[side].visit_tree(leaf, &mut |rowid, payload| {
                        let row = create_database_row(table, rowid, payload);
                        let change = Change {
                            record: row.to_record(),
                            key: row.key.unwrap_or(0),
                            old_count: 1 - side,
                            new_count: side,
                        };
                        add_change(&mut changes, change);
                    })?;
                }
                if changes.len() > MAX_CHANGE_COUNT {
                    return None;
                }
            }
        }
        Some(Self {
            is_database: true,
            changes: changes.into_values().collect(),
            sample: Vec::new(),
        })
    }
}

impl UpdateChanges {
    /// Returns `previous` with the update from the versions `base` to the content with `digest`. Of the earlier
    /// updates it keeps what the file's `earlier_bases` need. `previous` must end with the content of `base`.
    pub fn add_update(
        previous: Option<Self>,
        earlier_bases: &EarlierBases,
        (base, digest): (&[VersionRef], &Digest),
        difference: Difference,
    ) -> Self {
        let previous = previous.filter(|previous| previous.is_database == difference.is_database);
        let mut updates = Vec::<Update>::new();
        for update in previous.into_iter().flat_map(|previous| previous.updates) {
            if earlier_bases.iter().any(|base| *base == update.base) {
                updates.push(update);
            } else if let Some(last) = updates.last_mut() {
                let mut changes =
                    BTreeMap::from_iter(last.changes.iter().map(|change| (change.record, *change)));
                (update.changes.into_iter()).for_each(|change| add_change(&mut changes, change));
                last.changes = changes.into_values().collect();
            }
        }
        updates.push(Update {
            base: base.to_vec(),
            changes: difference.changes,
        });
        while updates
            .iter()
            .map(|update| update.changes.len())
            .sum::<usize>()
            > MAX_CHANGE_COUNT
        {
            updates.remove(0);
        }
        Self {
            digest: *digest,
            is_database: difference.is_database,
            sample: difference.sample,
            updates,
        }
    }

    pub fn get_digest(&self) -> &Digest {
        &self.digest
    }

    /// Counts the changed records in a save of `size` bytes of the file `path`, which has `earlier_bases`.
    /// Returns `None` if the save has another format, or cannot be read.
    pub fn compare_save(
        &self,
        (path, earlier_bases): (&TreePath, &EarlierBases),
        read_saved: RangeReader,
        size: u64,
    ) -> Option<RecordedSave> {
        let changes = || self.updates.iter().flat_map(|update| &update.changes);
        let records = (changes().map(|change| change.record)).chain(self.sample.iter().copied());
        let mut counter = RecordCounter::new(records);
        let saved_keys = match self.is_database {
            true => count_rows(
                read_saved,
                &changes().map(|change| change.key).collect(),
                &mut counter,
            )?,
            false => {
                let reader = SequentialReader {
                    read_range: read_saved,
                    range: 0..size,
                };
                let is_text = stream_lines(reader, |record| {
                    counter.add_record(record);
                    true
                });
                is_text.ok()?.then(HashSet::new)?
            }
        };
        let get_index = |record: &Record| counter.records.partition_point(|other| other < record);
        // A sampled line that no update changed has the same count in every base, which can therefore be that of the save.
        let (mut counts, mut has_keys) =
            (counter.counts.clone(), vec![false; counter.counts.len()]);
        for change in changes() {
            counts[get_index(&change.record)] = change.new_count;
            has_keys[get_index(&change.record)] = saved_keys.contains(&change.key);
        }
        let mut base_counts = vec![None; 1 + earlier_bases.iter().count()];
        base_counts[0] = Some(counts.clone());
        for update in self.updates.iter().rev() {
            for change in &update.changes {
                counts[get_index(&change.record)] = change.old_count;
            }
            let mut bases = earlier_bases.iter_with_paths(path);
            if let Some(index) =
                bases.position(|base| base.source_path == *path && base.versions == update.base)
            {
                base_counts[1 + index] = Some(counts.clone());
            }
        }
        Some(RecordedSave {
            sample_count: self.sample.len(),
            kept_sample_count: (self.sample.iter())
                .filter(|record| counter.counts[get_index(record)] > 0)
                .count(),
            saved_counts: counter.counts,
            base_counts,
            has_keys,
        })
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.write_raw(&self.digest);
        output.write_u8(self.is_database.into());
        output.write_list(&self.sample, |output, record| {
            output.write_raw(&record.0.to_le_bytes())
        });
        output.write_list(&self.updates, |output, update| {
            output.write_list(&update.base, |output, version| version.encode(output));
            output.write_list(&update.changes, |output, change| {
                output.write_raw(&change.record.0.to_le_bytes());
                output.write_varint(change.key);
                output.write_varint(change.old_count as u64);
                output.write_varint(change.new_count as u64);
            });
        });
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let read_record =
            |reader: &mut Reader| Ok(Record(u64::from_le_bytes(reader.read_array()?)));
        let read_count = |reader: &mut Reader| {
            Ok(reader.read_bounded("record count", u32::MAX.into())? as usize)
        };
        Ok(Self {
            digest: reader.read_array()?,
            is_database: reader.read_bool("database flag")?,
            sample: reader.read_list("sample count", SAMPLE_COUNT, read_record)?,
            updates: reader.read_list("update count", reader.len(), |reader| {
                Ok(Update {
                    base: reader.read_list("version count", reader.len(), VersionRef::decode)?,
                    changes: reader.read_list("change count", MAX_CHANGE_COUNT, |reader| {
                        Ok(Change {
                            record: read_record(reader)?,
                            key: reader.read_varint()?,
                            old_count: read_count(reader)?,
                            new_count: read_count(reader)?,
                        })
                    })?,
                })
            })?,
        })
    }
}

impl RecordedSave {
    /// Returns whether [`super::find_origin`] would return [`super::Origin::Current`] without doubt: the save undoes
    /// no change, and for each earlier base has a record that was added since.
    ///
    /// After an update that only removed lines, the sample shows instead that the save has the same columns.
    pub fn is_edit_of_current(&self, is_update_unread: bool) -> bool {
        let has_sample = self.sample_count > 0 && self.kept_sample_count == self.sample_count;
        self.base_counts[0].as_ref() == Some(&self.saved_counts)
            && (1..self.base_counts.len()).all(|index| {
                self.compare_bases(index, 0).is_some_and(|comparison| {
                    comparison.kept_additions > 0 || has_sample && !(index == 1 && is_update_unread)
                })
            })
    }

    /// Returns `None` unless the updates between the two bases are recorded.
    pub(super) fn compare_bases(
        &self,
        older_index: usize,
        newer_index: usize,
    ) -> Option<Comparison> {
        let [older, newer] =
            [older_index, newer_index].map(|index| self.base_counts.get(index)?.as_ref());
        let mut comparison = Comparison::default();
        for ((saved, older), newer) in self.saved_counts.iter().zip(older?).zip(newer?) {
            comparison.add_record([*saved, *older, *newer]);
        }
        comparison.resembles_older = 2 * self.kept_sample_count >= self.sample_count;
        Some(comparison)
    }

    /// Returns whether the save restores no row of the older base, and has some row under the key of each added
    /// one that it lacks. Those may be corrections.
    pub(super) fn may_have_corrections(&self, older_index: usize, newer_index: usize) -> bool {
        let (Some(older), Some(newer)) = (
            &self.base_counts[older_index],
            &self.base_counts[newer_index],
        ) else {
            return false;
        };
        (self.saved_counts.iter().enumerate()).all(|(index, saved)| {
            *saved == newer[index]
                || *saved < newer[index] && (older[index] > 0 || self.has_keys[index])
        })
    }
}

/// Counts the occurrences of a few records among many.
struct RecordCounter {
    /// Sorted.
    records: Vec<Record>,
    counts: Vec<usize>,
    /// Whether one of `records` has that value as its lowest byte. Most other records then need no search.
    filter: [bool; 256],
}

impl RecordCounter {
    fn new(records: impl Iterator<Item = Record>) -> Self {
        let (records, mut filter) = (Vec::from_iter(BTreeSet::from_iter(records)), [false; 256]);
        records
            .iter()
            .for_each(|record| filter[usize::from(record.0 as u8)] = true);
        Self {
            counts: vec![0; records.len()],
            records,
            filter,
        }
    }

    fn add_record(&mut self, record: Record) {
        if self.filter[usize::from(record.0 as u8)]
            && let Ok(index) = self.records.binary_search(&record)
        {
            self.counts[index] += 1;
        }
    }
}

struct SequentialReader<'a> {
    read_range: RangeReader<'a>,
    range: std::ops::Range<u64>,
}

impl Read for SequentialReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.range.end - self.range.start).min(buffer.len() as u64);
        (self.read_range)(self.range.start, &mut buffer[..length as usize])?;
        self.range.start += length;
        Ok(length as usize)
    }
}

/// Adds each row of `database` with one of `keys` to `counter`, and returns the keys that it found.
fn count_rows(
    database: RangeReader,
    keys: &BTreeSet<u64>,
    counter: &mut RecordCounter,
) -> Option<HashSet<u64>> {
    let (mut pages, mut found_keys) = (Pages::open(database)?, HashSet::new());
    for (table, root) in (pages.list_tables()?.iter()).filter(|(table, _)| !is_derived_table(table))
    {
        pages.visit_tree(*root, &mut |rowid, payload| {
            let key = Row::compute_key(table, &rowid.to_be_bytes());
            if keys.contains(&key) {
                found_keys.insert(key);
                counter.add_record(create_database_row(table, rowid, payload).to_record());
            }
        })?;
    }
    Some(found_keys)
}

/// Adds `count` to the entry of `record`, which is removed at zero, and returns the sum.
fn add_surplus(surplus: &mut HashMap<Record, isize>, record: Record, count: isize) -> isize {
    match surplus.entry(record) {
        Entry::Vacant(entry) => *entry.insert(count),
        Entry::Occupied(entry) if *entry.get() + count == 0 => entry.remove() + count,
        Entry::Occupied(mut entry) => {
            *entry.get_mut() += count;
            *entry.get()
        }
    }
}

/// Adds `change` after those in `changes`. It removes one that it undoes.
fn add_change(changes: &mut BTreeMap<Record, Change>, mut change: Change) {
    if let Some(earlier) = changes.remove(&change.record) {
        change.old_count = earlier.old_count;
    }
    if change.old_count != change.new_count {
        changes.insert(change.record, change);
    }
}
