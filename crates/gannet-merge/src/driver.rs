//! The interface between the engine and a file format.

use std::{collections::BTreeMap, path::Path};

use xxhash_rust::xxh3::Xxh3;

use crate::{
    Lineage, Result, VersionId, VersionStore,
    conversion::parse_number,
    engine::Plan,
    keys::{Key, KeyMap, KeySet},
    lineage::{Evidence, TableMaps, Writes},
};

/// The largest CSV or text version that a merge reads, in bytes.
pub const MAX_TEXT_BYTES: u64 = 256 << 20;
/// The most characters of a value in a message.
const MAX_DISPLAYED_CHARACTERS: usize = 200;

/// Presents the versions of a file as tables of rows, and writes their merge.
pub(crate) trait MergeDriver: Sync {
    /// One version, opened for reading.
    type Dataset: Send;

    /// Whether rows are matched by content, so that any two versions can be compared.
    const MATCHES_BY_CONTENT: bool;

    fn open(&self, path: &Path) -> Result<Self::Dataset>;

    fn open_version(&self, source: &VersionSource) -> Result<Self::Dataset>;

    /// Returns the size of the file, in bytes.
    fn get_size(&self, dataset: &Self::Dataset) -> u64;

    /// Returns what is certain without [`Self::compare`] about its updates of the rows `keys` of `table` in `new`.
    fn find_update_origins(
        &self,
        _old_and_new: [&Self::Dataset; 2],
        _table: &Table,
        _keys: &[Key],
    ) -> UpdateOrigins {
        UpdateOrigins::Unknown
    }

    /// Returns the lineage of `new` with `old` as its only parent. Without `old`, all rows are new.
    fn compare(&self, old: Option<&Self::Dataset>, new: &Self::Dataset) -> Result<Lineage>;

    /// Like [`Self::compare`], if `new` continues an earlier file than `old`, so that its keys may be reused.
    fn compare_restored(&self, old: &Self::Dataset, new: &Self::Dataset) -> Result<Lineage> {
        self.compare(Some(old), new)
    }

    /// Returns the tables of the merge of `heads`. The first head is the primary.
    fn list_tables(&self, heads: &[Self::Dataset]) -> Result<Vec<Table>>;

    /// Returns the values of the row `key` in the columns of `table`, or `None` if there is no such row.
    fn read_row(&self, dataset: &Self::Dataset, table: &Table, key: Key) -> Result<Option<Row>>;

    /// Returns at least the keys of the rows of `table`, which was listed for `dataset` alone.
    fn list_row_keys(&self, _dataset: &Self::Dataset, table: &Table) -> Result<Vec<Key>> {
        Ok(Vec::from_iter(0..=table.last_keys[0]))
    }

    /// Names the row `key` for people.
    fn describe_row(&self, dataset: &Self::Dataset, table: &Table, key: Key) -> String;

    /// Returns the driver of release 0.3.0, if that reads or compares some files differently.
    fn get_released_driver(&self) -> Option<&Self> {
        None
    }

    /// Returns a hash of each row of `dataset`, to compare a merge with that of [`Self::get_released_driver`].
    fn hash_rows(&self, _dataset: &Self::Dataset) -> Result<Vec<u128>> {
        Ok(Vec::new())
    }

    /// Returns whether [`Self::get_released_driver`] would write the same file for an equal `plan`.
    fn is_independent_of_rules(&self, _plan: &Plan<Self>) -> bool {
        false
    }

    /// Returns the differences between the heads by which `plan` may combine rows wrongly.
    fn list_ambiguities(&self, plan: &Plan<Self>) -> Result<Vec<Ambiguity>>;

    /// Writes the primary head with the changes of `plan` to `output`, which does not exist.
    /// Returns the map from the keys of `plan` to those of `output`.
    fn write_merge(&self, plan: &Plan<Self>, output: &Path) -> Result<TableMaps>;
}

/// A version for [`MergeDriver::open_version`].
pub(crate) struct VersionSource<'a> {
    pub store: &'a dyn VersionStore,
    pub id: VersionId,
    pub digest: &'a [u8; 32],
}

/// Which old rows a comparison may report as the earlier form of some updated rows.
pub(crate) enum UpdateOrigins {
    /// It reports none of them as updated.
    Absent,
    /// Only the rows with their keys.
    SameKeys,
    Unknown,
}

/// Why a merge may combine the rows of `table` wrongly.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ambiguity {
    pub table: String,
    pub cause: String,
}

pub(crate) type Row = Vec<Value>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Value {
    /// The version lacks the column.
    Absent,
    Null,
    Integer(i64),
    /// The bits of an `f64`.
    Real(u64),
    /// It may be in any encoding.
    Text(Vec<u8>),
    Blob(Vec<u8>),
}

/// A table of the merged file.
#[derive(Clone, Debug, Default)]
pub(crate) struct Table {
    pub name: String,
    pub columns: Vec<Column>,
    /// The column of its keys, which is not in `columns`, unless they are hidden.
    pub key_column: Option<Column>,
    pub key_policy: KeyPolicy,
    /// Whether an update counts for all cells of its row, because the key may be another row's by now.
    pub has_atomic_rows: bool,
    /// Whether equal rows from concurrent versions may be copies of one row.
    pub checks_equal_rows: bool,
    /// Whether equal rows from concurrent versions are certainly one row.
    pub is_set: bool,
    /// Whether a trigger writes it, so that equal concurrent values may each stand for an increment.
    pub is_trigger_target: bool,
    /// For each head, the highest key that the table has ever had.
    pub last_keys: Vec<Key>,
}

/// What happens if concurrent versions insert rows under one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum KeyPolicy {
    /// All but one get new keys.
    #[default]
    Renumber,
    /// The merge is refused.
    Refuse,
    /// Equal rows are one row. Otherwise the merge is refused.
    UnifyEqual,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Column {
    pub name: String,
    /// The index of the table whose keys it holds.
    pub referenced_table: Option<usize>,
    /// The indexes of the tables whose keys it may hold, although no foreign key says so.
    pub possible_tables: Vec<usize>,
    /// Whether it determines the row's key, so that a merge cannot change its values.
    pub is_immutable: bool,
    /// Whether it is a key that the application normally leaves to the table's sequence.
    pub is_generated: bool,
    /// Whether the driver computes it, so that it is neither compared nor merged.
    pub is_derived: bool,
    /// Whether some head lacks it.
    pub is_added: bool,
}

impl Value {
    /// Returns the form in which values are compared.
    pub fn normalize(&self) -> &Self {
        match self {
            Self::Absent => &Self::Null,
            value => value,
        }
    }

    /// Returns the key that it names, under SQLite's conversions.
    fn to_key(&self) -> Option<Key> {
        match self {
            Self::Integer(key) => Some(*key),
            Self::Real(bits) => Some(f64::from_bits(*bits))
                .filter(|real| real.fract() == 0.0)
                .map(|real| real as Key),
            Self::Text(text) => str::from_utf8(text).ok()?.trim().parse().ok(),
            _ => None,
        }
    }

    /// Returns the keys that it names: one, or a list as QGIS or JSON writes it, such as `{1,3}`.
    pub fn list_keys(&self) -> Vec<Key> {
        let parse_item = |item: &str| item.trim_matches([' ', '"']).parse().ok();
        let list = self.split_list().map(|(_, items, _)| items);
        (list.and_then(|items| items.split(',').map(parse_item).collect()))
            .unwrap_or_else(|| Vec::from_iter(self.to_key()))
    }

    /// Like [`Self::list_keys`], but also for a text such as `3.0`, as pandas exports integers beside empty cells.
    pub fn list_copied_keys(&self) -> Vec<Key> {
        match self
            .describe()
            .filter(|_| matches!(self, Self::Text(_)))
            .and_then(|text| parse_number(&text))
        {
            Some(number) if self.to_key().is_none() => Self::Real(number.to_bits()).list_keys(),
            _ => self.list_keys(),
        }
    }

    /// Replaces each of [`Self::list_keys`] that `map` has.
    pub fn map_keys(&mut self, map: &KeyMap) {
        let (keys, map_key) = (self.list_keys(), |key| map.get(key).unwrap_or(key));
        if keys.iter().all(|key| map_key(*key) == *key) {
            return;
        }
        *self = match self.split_list() {
            None => Self::Integer(map_key(keys[0])),
            Some((prefix, items, suffix)) => {
                let items = items.split(',').zip(keys).map(|(item, key)| {
                    item.replace(item.trim_matches([' ', '"']), &map_key(key).to_string())
                });
                Self::Text(
                    [prefix, &Vec::from_iter(items).join(","), suffix]
                        .concat()
                        .into(),
                )
            }
        };
    }

    /// Splits a text in brackets into the opening bracket, the items and the closing bracket.
    fn split_list(&self) -> Option<(&str, &str, &str)> {
        let Self::Text(bytes) = self else {
            return None;
        };
        let text = str::from_utf8(bytes).ok()?;
        let items = text.strip_prefix(['{', '['])?.strip_suffix(['}', ']'])?;
        Some((&text[..1], items, &text[text.len() - 1..]))
    }

    /// Returns the text for people, or `None` for an empty cell.
    pub fn describe(&self) -> Option<String> {
        Some(match self {
            Self::Absent | Self::Null => return None,
            Self::Integer(integer) => integer.to_string(),
            Self::Real(bits) => f64::from_bits(*bits).to_string(),
            Self::Text(bytes) => describe_text(bytes),
            Self::Blob(bytes) => format!(
                "{} bytes, hash {:08x}",
                bytes.len(),
                hash_values([self]) as u32
            ),
        })
    }
}

/// Decodes `bytes` as UTF-8, or else as Windows-1252.
pub(crate) fn decode_text(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) => text.to_owned(),
        Err(_) => (encoding_rs::WINDOWS_1252
            .decode_without_bom_handling(bytes)
            .0)
            .into_owned(),
    }
}

pub(crate) fn describe_text(bytes: &[u8]) -> String {
    let mut text = decode_text(bytes);
    if let Some((index, _)) = text.char_indices().nth(MAX_DISPLAYED_CHARACTERS) {
        text.replace_range(index.., "…");
    }
    text
}

pub(crate) fn hash_values<'a>(values: impl IntoIterator<Item = &'a Value>) -> u128 {
    let mut hasher = Xxh3::new();
    for value in values {
        std::hash::Hash::hash(value.normalize(), &mut hasher);
    }
    hasher.digest128()
}

/// Collects what one version did to one table of its only parent.
#[derive(Default)]
pub(crate) struct TableEdit {
    /// The old and the new key of rows that both versions have.
    pub pairs: KeyMap,
    pub inserted: Vec<Key>,
    pub deleted: Vec<Key>,
    pub updated: BTreeMap<String, Vec<Key>>,
    pub replaced: Vec<Key>,
    /// Whether an inserted or replaced row may be the new form of a deleted one, if there are both.
    pub has_unpaired_rows: bool,
    pub evidence: Evidence,
}

impl TableEdit {
    pub fn add_update(&mut self, column: &str, key: Key) {
        match self.updated.get_mut(column) {
            Some(keys) => keys.push(key),
            None => drop(self.updated.insert(column.to_owned(), vec![key])),
        }
    }

    /// Adds the edit of `table` to `lineage`. A key that the edit does not mention stays as it is.
    pub fn add_to(self, table: &str, lineage: &mut Lineage) {
        let (inserted, deleted) = (
            KeySet::from_keys(self.inserted),
            KeySet::from_keys(self.deleted),
        );
        let pairs = self.pairs;
        let mentioned = pairs
            .union(&pairs.invert())
            .union(&inserted)
            .union(&deleted);
        let parent = &mut lineage.parents[0];
        parent.keys.set(table, pairs.union(&mentioned.complement()));
        let updated = self.updated.into_iter();
        let writes = Writes {
            has_unpaired_rows: self.has_unpaired_rows
                && !(inserted.is_empty() && self.replaced.is_empty())
                && !deleted.is_empty(),
            replaced: KeySet::from_keys(self.replaced),
            updated: (updated.map(|(name, keys)| (name, KeySet::from_keys(keys)))).collect(),
            inserted,
        };
        if !deleted.is_empty() {
            parent.deleted.insert(table.to_owned(), deleted);
        }
        if self.evidence != Evidence::default() {
            lineage.evidence.insert(table.to_owned(), self.evidence);
        }
        if writes != Writes::default() {
            lineage.writes.insert(table.to_owned(), writes);
        }
    }
}
