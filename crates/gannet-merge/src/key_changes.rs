//! The keys that an update of a database changes, and the other files that may hold them.

use std::{collections::BTreeMap, path::Path};

use crate::{
    Format, History, Lineage, MergeError, Provenance, Result, VersionId,
    driver::describe_text,
    drivers::is_named_after_keys,
    keys::{Key, KeyMap},
    lineage::{ColumnRole, TableMaps},
};

/// Stands for a table in which each path is a row.
pub const PATHS_TABLE: &str = "(file names)";

/// What becomes of the keys of one file in later versions, as far as recorded lineages tell.
#[derive(Default)]
pub struct KeyChanges {
    /// Each changes some key.
    maps: Vec<TableMaps>,
    roles: Vec<ColumnRole>,
}

impl KeyChanges {
    /// Traces the keys of the file `old` to `new`, and returns `None` if none changes. Each is a set of
    /// versions with the lineage of their view. Without a lineage, each version of `new` is a file of its own.
    pub fn trace(
        history: &History,
        [old, new]: [(&[VersionId], Option<&Lineage>); 2],
    ) -> Option<Self> {
        let mut changes = Self::follow_lineages(history, [old, new]);
        let [known, all] =
            [old.0, new.0].map(|ids| history.collect_ancestors(ids.iter().copied(), None));
        // A restore records no lineage, and reverses the key changes since the version that it returns.
        for id in all
            .difference(&known)
            .filter(|id| history.0[id].is_restored)
        {
            let source =
                (all.range(..id)).rfind(|source| history.0[source].digest == history.0[id].digest);
            if let Some(source) = source {
                for maps in
                    Self::follow_lineages(history, [(&[*source], None), (&[*id], None)]).maps
                {
                    changes.maps.extend([maps.invert(), maps]);
                }
            }
        }
        (!changes.maps.is_empty()).then_some(changes)
    }

    /// Like [`Self::trace`], but takes a restore for an edit that keeps its keys.
    fn follow_lineages(
        history: &History,
        [old, new]: [(&[VersionId], Option<&Lineage>); 2],
    ) -> Self {
        let follow_merge = |keys: &TableMaps, lineage: &Lineage, parent: &VersionId| {
            Some(keys.combine(&lineage.find_parent(parent)?.keys, KeyMap::compose))
        };
        let mut traces = BTreeMap::from_iter(old.0.iter().map(|id| {
            let parent = old.1.and_then(|lineage| lineage.find_parent(id));
            (
                *id,
                parent
                    .map(|parent| parent.keys.invert())
                    .unwrap_or_default(),
            )
        }));
        let mut roles = new
            .1
            .map_or(Vec::new(), |lineage| lineage.column_roles.clone());
        for id in history.collect_ancestors(new.0.iter().copied(), None) {
            let version = &history.0[&id];
            let paths = history.iter_parents(id).filter_map(|parent| {
                let keys = traces.get(&parent)?;
                match &version.provenance {
                    Provenance::Recorded(lineage) => follow_merge(keys, lineage, &parent),
                    _ => (history.iter_parents(id).count() == 1
                        || version.digest == history.0[&parent].digest)
                        .then(|| keys.clone()),
                }
            });
            if let Some(union) = paths.reduce(|left, right| left.combine(&right, KeyMap::union)) {
                traces.entry(id).or_insert(union);
            }
            if let Provenance::Recorded(lineage) = &version.provenance {
                roles.extend(lineage.column_roles.iter().cloned());
            }
        }
        let maps = new.0.iter().filter_map(|id| match new.1 {
            Some(view) => follow_merge(traces.get(id)?, view, id),
            None => traces.get(id).cloned(),
        });
        let maps = Vec::from_iter(maps.filter(TableMaps::changes_keys));
        Self { maps, roles }
    }

    /// Assumes a change of each key that `edit` inserted, which stands for a merge that cannot be computed.
    /// `view` is the traced file, if that is a view of the edit's `version`.
    pub fn add_insertions(&mut self, edit: &Lineage, version: &VersionId, view: Option<&Lineage>) {
        let view_keys = view.and_then(|view| view.find_parent(version));
        let mut maps = TableMaps::default();
        for (table, writes) in &edit.writes {
            let keys = writes.inserted.iter_keys().filter_map(|key| {
                view_keys.map_or(Some(key), |parent| parent.keys.get(table).get(key))
            });
            let pairs = keys.map(|key| (key, key.wrapping_add(1)));
            maps.set(table, KeyMap::from_pairs(pairs));
        }
        self.maps.push(maps);
    }

    /// Assumes a change of each key of the database `path`, as a later merge may change any of them.
    pub fn from_all_keys(path: &Path) -> Result<Self> {
        let mut maps = TableMaps::default();
        for (table, keys) in Format::Sqlite.list_keys(path)? {
            let pairs = keys.into_iter().map(|key| (key, key.wrapping_add(1)));
            maps.set(&table, KeyMap::from_pairs(pairs));
        }
        Ok(Self {
            maps: vec![maps],
            roles: Vec::new(),
        })
    }

    /// Adds the key changes of `other`.
    pub fn add_changes(&mut self, other: Self) {
        self.maps.extend(other.maps);
        self.roles.extend(other.roles);
    }

    /// Adds the inverse of each key change, as a restore of the older file applies it.
    pub fn add_inverses(&mut self) {
        let inverses = Vec::from_iter(self.maps.iter().map(TableMaps::invert));
        self.maps.extend(inverses);
    }

    /// Returns whether there is no key map, so that no key changes.
    pub fn is_empty(&self) -> bool {
        self.maps.is_empty()
    }

    /// Returns the maps of `table` that change a key.
    fn list_table_maps(&self, table: &str) -> Vec<&KeyMap> {
        let maps = (self.maps.iter().flat_map(|maps| &maps.0))
            .filter(|(name, map)| *name == table && map.changes_keys());
        maps.map(|(_, map)| map).collect()
    }

    /// Returns whether the databases `old` and `new` have the same tables, of which none has a key that changes.
    pub fn is_unrelated_edit(&self, old: &Path, new: &Path) -> Result<bool> {
        let names = Format::Sqlite.list_table_names(new)?;
        Ok(
            (names.iter()).all(|name| self.list_table_maps(name).is_empty())
                && names == Format::Sqlite.list_table_names(old)?,
        )
    }

    /// Returns whether each key that changes has the same row in the databases `old` and `new`, or none in both.
    pub fn has_equal_rows(&self, old: &Path, new: &Path) -> Result<bool> {
        Format::Sqlite.has_equal_rows([old, new], |table| {
            let maps = self.list_table_maps(table);
            (!maps.is_empty()).then_some(move |key| changes_key(&maps, key))
        })
    }

    /// Returns the maps of the tables after whose keys `column` of `table` is named.
    fn list_maps(&self, table: &str, column: &str) -> Vec<&KeyMap> {
        let maps = (self.maps.iter().flat_map(|maps| &maps.0)).filter(|(target, _)| {
            is_named_after_keys(column, target)
                && !self.roles.contains(&create_role(table, column, target))
        });
        maps.map(|(_, map)| map).collect()
    }

    /// Returns whether one of [`list_named_keys`] changes.
    pub fn affects_name(&self, path: &str) -> bool {
        list_named_keys(path)
            .any(|(word, key)| changes_key(&self.list_maps(PATHS_TABLE, word), key))
    }

    /// Returns whether a column of the file `name`, whose content is at `path`, is named after the keys of
    /// a table and holds one that changes.
    pub fn affects_file(&self, name: &str, path: &Path) -> Result<bool> {
        let select_column = |table: &str, column: &str| {
            let maps = self.list_maps(
                &qualify_table(name, table),
                &describe_text(column.as_bytes()),
            );
            Some(maps).filter(|maps| !maps.is_empty())
        };
        let mut is_affected = false;
        let result = Format::detect(name, &[]).for_each_key(path, select_column, |maps, key| {
            is_affected |= changes_key(maps, key);
        });
        match result {
            Ok(()) | Err(MergeError::Refused(_)) => Ok(is_affected),
            Err(error) => Err(error),
        }
    }
}

fn changes_key(maps: &[&KeyMap], key: Key) -> bool {
    (maps.iter()).any(|map| map.get(key).is_some_and(|new_key| new_key != key))
}

/// Iterates over the numbers in `path` that follow a word, as in `nest_4.jpg` or `nests/4/egg.jpg`, with
/// the part of a name that precedes each.
pub fn list_named_keys(path: &str) -> impl Iterator<Item = (&str, Key)> {
    let mut rest = path;
    let numbers = std::iter::from_fn(move || {
        let (text, tail) = rest.split_at(rest.find(|character: char| character.is_ascii_digit())?);
        let digits;
        (digits, rest) = tail.split_at(tail.bytes().take_while(u8::is_ascii_digit).count());
        Some((text, digits))
    });
    numbers.filter_map(|(text, digits)| {
        let text = text.trim_matches(|character: char| !character.is_alphabetic());
        Some((
            text.rsplit('/').next().filter(|name| !name.is_empty())?,
            digits.parse().ok()?,
        ))
    })
}

/// Names `table` of the file `name`.
pub(crate) fn qualify_table(name: &str, table: &str) -> String {
    match table {
        "" => name.to_owned(),
        _ => format!("{name}/{table}"),
    }
}

/// Returns the record that `column` of another file's `table` holds no keys of the table `target`.
pub(crate) fn create_role(table: &str, column: &str, target: &str) -> ColumnRole {
    ColumnRole {
        // No table of the merged file has a NUL in its name.
        table: format!("\0{table}"),
        column: column.to_owned(),
        target: target.to_owned(),
        is_reference: false,
    }
}
