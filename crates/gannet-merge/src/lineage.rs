//! What a version did to its parents' rows. A lineage names keys and columns, and holds no values.

use std::{collections::BTreeMap, sync::LazyLock};

use serde::{Deserialize, Serialize};

use crate::{
    VersionId,
    keys::{KeyMap, KeySet},
};

const ENCODING_VERSION: u8 = 1;

static IDENTITY: LazyLock<KeyMap> = LazyLock::new(KeyMap::new_identity);

/// How the rows of a version or a view relate to those of its parents, and which cells it wrote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    pub(crate) parents: Vec<ParentRows>,
    /// By table name, under the version's own keys.
    pub(crate) writes: BTreeMap<String, Writes>,
    /// Whether it changed the order of rows or columns, or the line endings.
    pub(crate) is_rearranged: bool,
    /// What its merge established about columns without a foreign key. It holds for all descendants.
    pub(crate) column_roles: Vec<ColumnRole>,
    /// By table name. It must be the last field: release 0.3.0 neither writes it nor reads that far.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) evidence: BTreeMap<String, Evidence>,
}

/// What else a comparison found in one table. It does not affect which head is the primary, so a merge
/// that it permits has the keys that release 0.3.0 assigns. Its keys are the version's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// Overrides [`Writes::replaced`].
    pub replaced: Option<KeySet>,
    /// The rows of which the version deleted an equal copy, so that either may be the one that it kept.
    pub retained: KeySet,
    /// By column name, the changed rows of a table whose [`Writes::updated`] names no columns.
    pub updated: BTreeMap<String, KeySet>,
    /// By column name, what the version did that may have changed the meaning of its values.
    pub conversions: BTreeMap<String, String>,
    /// Whether it inserted a row that equals one that it deleted.
    pub has_moved_rows: bool,
    /// Whether it wrote the first line of an empty file, which may be a record.
    pub has_new_header: bool,
    pub has_new_endings: bool,
    pub has_new_byte_order_mark: bool,
    /// Under the empty table name, the digest of the view that the version was made on.
    pub view_digest: Option<[u8; 32]>,
}

/// Whether `column` of `table` holds keys of the table `target`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ColumnRole {
    pub table: String,
    pub column: String,
    pub target: String,
    pub is_reference: bool,
}

impl ColumnRole {
    pub fn get_subject(&self) -> [&str; 3] {
        [&self.table, &self.column, &self.target]
    }
}

/// What became of one parent's rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ParentRows {
    /// See [`VersionId::get_short_id`].
    pub id: [u8; 8],
    pub keys: TableMaps,
    /// The rows that the version itself deleted, by table name, under the parent's keys.
    pub deleted: BTreeMap<String, KeySet>,
    /// Whether a merge dropped a row of the parent, and has another row under that key.
    pub has_reused_keys: bool,
}

/// A [`KeyMap`] for each table. A table without an entry keeps all its keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TableMaps(pub BTreeMap<String, KeyMap>);

/// The cells that a version wrote in one table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Writes {
    /// New rows, and rows that a choice kept in spite of a deletion.
    pub inserted: KeySet,
    /// Changed rows, by column name.
    pub updated: BTreeMap<String, KeySet>,
    /// The changed rows whose key may name another row than before.
    pub replaced: KeySet,
    /// Whether a written row may be the new form of a deleted one.
    pub has_unpaired_rows: bool,
}

impl TableMaps {
    pub fn get(&self, table: &str) -> &KeyMap {
        self.0.get(table).unwrap_or(&IDENTITY)
    }

    pub fn set(&mut self, table: &str, map: KeyMap) {
        match map == *IDENTITY {
            true => self.0.remove(table),
            false => self.0.insert(table.to_owned(), map),
        };
    }

    /// Returns the result of `operation` on the two maps of each table.
    pub fn combine(&self, other: &Self, operation: fn(&KeyMap, &KeyMap) -> KeyMap) -> Self {
        let mut combined = Self::default();
        for table in self.0.keys().chain(other.0.keys()) {
            combined.set(table, operation(self.get(table), other.get(table)));
        }
        combined
    }

    pub fn invert(&self) -> Self {
        let maps = self.0.iter();
        Self(
            maps.map(|(name, map)| (name.clone(), map.invert()))
                .collect(),
        )
    }

    pub fn changes_keys(&self) -> bool {
        self.0.values().any(KeyMap::changes_keys)
    }
}

impl Writes {
    pub fn iter_sets(&self) -> impl Iterator<Item = &KeySet> {
        self.updated
            .values()
            .chain([&self.inserted, &self.replaced])
    }
}

impl Lineage {
    /// Returns the lineage of a version that changed nothing in its only parent.
    pub(crate) fn new_unchanged() -> Self {
        Self {
            parents: vec![ParentRows::default()],
            ..Self::default()
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![ENCODING_VERSION]).expect("a vector accepts any length")
    }

    /// Returns `None` if `bytes` are malformed or have a newer encoding.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        // The zero is the length of an omitted `evidence`, and is ignored after one that is present.
        let bytes = [bytes.strip_prefix(&[ENCODING_VERSION])?, &[0]].concat();
        let lineage: Self = postcard::from_bytes(&bytes).ok()?;
        let evidence = lineage.evidence.values().flat_map(|evidence| {
            (evidence.updated.values().chain(&evidence.replaced)).chain([&evidence.retained])
        });
        let maps = (lineage.parents.iter()).flat_map(|parent| parent.keys.0.values());
        let is_valid = (maps.chain(lineage.iter_sets()).chain(evidence)).all(KeyMap::is_valid)
            && !lineage.iter_sets().any(KeyMap::changes_keys);
        is_valid.then_some(lineage)
    }

    /// Returns the lineage of a version that made `edit` on the view whose lineage is `self`.
    /// `edit` is a result of [`crate::Format::compare`].
    pub fn append_edit(&self, edit: &Self) -> Self {
        let Some(step) = edit.parents.first() else {
            return edit.clone();
        };
        let parents = self.parents.iter().map(|parent| {
            let mut deleted = BTreeMap::new();
            for (table, keys) in &step.deleted {
                let held = parent.keys.get(table).compose(keys);
                if !held.is_empty() {
                    deleted.insert(table.clone(), held.complement().complement());
                }
            }
            ParentRows {
                id: parent.id,
                keys: parent.keys.combine(&step.keys, KeyMap::compose),
                deleted,
                has_reused_keys: parent.has_reused_keys,
            }
        });
        Self {
            parents: parents.collect(),
            column_roles: self.column_roles.clone(),
            ..edit.clone()
        }
    }

    /// Makes each updated row of `table` a deleted and an inserted one. It must have one parent.
    pub(crate) fn unpair_updated_rows(&mut self, table: &str) {
        let (Some(writes), [parent]) = (self.writes.get_mut(table), &mut self.parents[..]) else {
            return;
        };
        let updated = (std::mem::take(&mut writes.updated).values())
            .fold(KeySet::default(), |all, keys| all.union(keys));
        if updated.is_empty() {
            return;
        }
        let kept = parent.keys.get(table).compose(&updated).complement();
        let deleted = parent.deleted.entry(table.to_owned()).or_default();
        *deleted = deleted.union(&kept.complement());
        parent.keys.set(table, kept.compose(parent.keys.get(table)));
        (writes.inserted, writes.has_unpaired_rows) = (writes.inserted.union(&updated), true);
    }

    /// Records the `digest` of the view that the version was made on, which identifies a later restore or copy of it.
    pub fn set_view_digest(&mut self, digest: [u8; 32]) {
        self.evidence.entry(String::new()).or_default().view_digest = Some(digest);
    }

    /// Returns the digest of [`Self::set_view_digest`].
    pub fn get_view_digest(&self) -> Option<[u8; 32]> {
        self.evidence.get("")?.view_digest
    }

    /// Returns whether `id` is the parent of a view that keeps its keys and its layout.
    pub fn has_primary(&self, id: &VersionId) -> bool {
        (self.parents.first()).is_some_and(|parent| parent.id == id.get_short_id())
    }

    /// Returns whether a row of some parent has another key.
    pub fn changes_keys(&self) -> bool {
        self.parents.iter().any(|parent| parent.keys.changes_keys())
    }

    /// Returns whether a choice kept a parent's row in spite of a deletion.
    pub(crate) fn has_restored_rows(&self) -> bool {
        self.writes.iter().any(|(table, writes)| {
            (self.parents.iter())
                .any(|parent| !parent.keys.get(table).compose(&writes.inserted).is_empty())
        })
    }

    pub(crate) fn find_parent(&self, id: &VersionId) -> Option<&ParentRows> {
        (self.parents.iter()).find(|parent| parent.id == id.get_short_id())
    }

    /// Returns the number of inserted rows, deleted rows and updated cells.
    pub(crate) fn count_changes(&self) -> u64 {
        (self.iter_sets().map(KeySet::count_keys)).fold(0, u64::saturating_add)
    }

    fn iter_sets(&self) -> impl Iterator<Item = &KeySet> {
        let deleted = (self.parents.iter()).flat_map(|parent| parent.deleted.values());
        deleted.chain(self.writes.values().flat_map(Writes::iter_sets))
    }
}
