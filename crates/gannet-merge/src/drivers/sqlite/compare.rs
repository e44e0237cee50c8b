//! Finds what one version of a database changed in another.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};

use super::{
    connection::quote_name,
    database::{Database, TableSchema},
    geopackage::{is_derived_column, is_standard_trigger, is_system_table},
    sql::{iter_names, split_definitions},
    tables::{TableRole, get_role, list_foreign_keys},
};
use crate::{
    Lineage, MAX_CHANGED_ROWS, Result,
    conversion::ColumnChanges,
    driver::{Row, TableEdit, Value, hash_values},
    error::refuse,
    keys::{Key, KeyMap, KeySet},
};

/// How many rows that lost one value are tried as the origin of a row that gained it.
const MAX_ORIGIN_COUNT: usize = 16;

/// With `is_restored`, a sign of other keys is no error in a table whose rows were only deleted or inserted.
pub fn compare_databases(old: &Database, new: &Database, is_restored: bool) -> Result<Lineage> {
    check_additions(old, new)?;
    let mut lineage = Lineage::new_unchanged();
    for (name, table) in &new.tables {
        let sides = Sides {
            old: old.tables.get(name).map(|table| (old, table)),
            new: (new, table),
        };
        match get_role(new, name) {
            TableRole::Derived => {}
            TableRole::Opaque(owner) if sides.has_changed_pages() => {
                refuse!(
                    Schema,
                    "the virtual table {owner:?} changed, and only its own module can merge it"
                );
            }
            TableRole::Opaque(_) => {}
            TableRole::Rows if table.has_stable_keys() => sides
                .compare_by_key(is_restored)?
                .add_to(name, &mut lineage),
            TableRole::Rows => sides.compare_by_identity()?.add_to(name, &mut lineage),
        }
    }
    Ok(lineage)
}

/// Fails unless `new` only adds columns, tables and other objects to the schema of `old`.
fn check_additions(old: &Database, new: &Database) -> Result<()> {
    for (name, table) in old
        .tables
        .iter()
        .filter(|(name, _)| !name.starts_with("sqlite_"))
    {
        let Some(other) = new.tables.get(name) else {
            refuse!(Schema, "table {name:?} was removed or renamed");
        };
        let ((definitions, options), (other_definitions, other_options)) =
            (split_definitions(&table.sql), split_definitions(&other.sql));
        if let Some(definition) = definitions
            .iter()
            .find(|definition| !other_definitions.contains(definition))
        {
            refuse!(
                Schema,
                "the definition {definition:?} of table {name:?} was changed or removed"
            );
        }
        let mut added = (other_definitions.iter()).filter(|other| !definitions.contains(other));
        if let Some(definition) =
            added.find(|added| iter_names(added).any(|word| word.eq_ignore_ascii_case("DEFAULT")))
        {
            refuse!(
                Schema,
                "the new column {definition:?} of table {name:?} has a default value"
            );
        }
        let has_same_order = table
            .columns
            .iter()
            .zip(&other.columns)
            .all(|(left, right)| left.name == right.name);
        let adds_only_columns = other_definitions.len() + table.columns.len()
            == definitions.len() + other.columns.len();
        if !has_same_order
            || !adds_only_columns
            || options != other_options
            || table.key_column != other.key_column
            || table.primary_key != other.primary_key
        {
            refuse!(
                Schema,
                "table {name:?} was redefined, other than by appending columns"
            );
        }
    }
    let mut objects = old
        .objects
        .iter()
        .filter(|object| !is_standard_trigger(object));
    if let Some(object) = objects.find(|object| !new.objects.contains(object)) {
        refuse!(
            Schema,
            "the {} {:?} was changed or removed",
            object.kind,
            object.name
        );
    }
    for pragma in ["application_id", "user_version"]
        .into_iter()
        .filter(|_| !old.tables.contains_key("gpkg_contents"))
    {
        let read_value = |database: &Database| {
            database
                .connection
                .pragma_query_value(None, pragma, |row| row.get::<_, i64>(0))
        };
        if read_value(old)? != read_value(new)? {
            refuse!(Schema, "the database's {pragma} was changed");
        }
    }
    Ok(())
}

type Side<'a> = (&'a Database, &'a TableSchema);

/// One table in two versions. The old columns are a prefix of the new ones.
struct Sides<'a> {
    old: Option<Side<'a>>,
    new: Side<'a>,
}

impl Sides<'_> {
    fn has_changed_pages(&self) -> bool {
        self.old.is_none_or(|(_, old)| {
            let new = &self.new.1.tree;
            !old.tree.list_changed_ranges(new).is_empty()
                || !new.list_changed_ranges(&old.tree).is_empty()
        })
    }

    /// Calls `visit` with each key whose rows differ, and those rows, which have all the new columns.
    fn for_each_difference(
        &self,
        mut visit: impl FnMut(Key, Option<Row>, Option<Row>) -> Result<()>,
    ) -> Result<()> {
        let (new_database, new_table) = self.new;
        let (mut count, empty_tree) = (0, Default::default());
        let mut visit = |key, mut old: Option<Row>, new: Option<Row>| {
            old.iter_mut()
                .for_each(|old| old.resize(new_table.columns.len(), Value::Null));
            count += u64::from(old != new);
            if count > MAX_CHANGED_ROWS {
                refuse!(
                    Limit,
                    "more than {MAX_CHANGED_ROWS} rows of table {:?} changed",
                    new_table.name
                );
            }
            if old == new {
                Ok(())
            } else {
                visit(key, old, new)
            }
        };
        let old_tree = self.old.map_or(&empty_tree, |(_, table)| &table.tree);
        let mut seen = Vec::new();
        for keys in new_table.tree.list_changed_ranges(old_tree) {
            new_database.for_each_row(new_table, &keys, |key, row| {
                let old = self
                    .old
                    .map(|(database, table)| database.read_row(table, key))
                    .transpose()?
                    .flatten();
                seen.extend(old.as_ref().map(|_| key));
                visit(key, old, Some(row))
            })?;
        }
        seen.sort_unstable();
        if let Some((old_database, old_table)) = self.old {
            for keys in old_tree.list_changed_ranges(&new_table.tree) {
                old_database.for_each_row(old_table, &keys, |key, row| {
                    match seen.binary_search(&key).is_ok()
                        || new_database.read_row(new_table, key)?.is_some()
                    {
                        true => Ok(()),
                        false => visit(key, Some(row), None),
                    }
                })?;
            }
        }
        Ok(())
    }

    /// Adds the columns in which `old` and `new` differ to `edit`, and returns their number.
    fn add_updates(&self, edit: &mut TableEdit, key: Key, old: &Row, new: &Row) -> usize {
        let table = self.new.1;
        let changed = table.columns.iter().zip(old.iter().zip(new));
        let changed = changed.filter(|(column, (old, new))| {
            old != new && !is_derived_column(&table.name, &column.name)
        });
        changed
            .map(|(column, _)| edit.add_update(&column.name, key))
            .count()
    }

    /// Returns the number of old rows in which `column` is neither empty nor zero.
    fn count_filled_cells(&self, column: &str) -> Result<u64> {
        let Some((database, table)) = self.old else {
            return Ok(0);
        };
        let [table, column] = [&*table.name, column].map(quote_name);
        let sql = format!("SELECT count(*) FROM {table} WHERE {column} NOT IN (0, '')");
        let count: i64 = database.connection.query_row(&sql, [], |row| row.get(0))?;
        Ok(count as u64)
    }

    /// Compares a table whose keys name its rows. Fails at any sign that the rows got other keys, unless `is_restored`
    /// and no row was updated or moved.
    fn compare_by_key(&self, is_restored: bool) -> Result<TableEdit> {
        let (mut edit, table) = (TableEdit::default(), self.new.1);
        let (mut old_hashes, mut new_hashes) = (HashSet::default(), Vec::new());
        // A row with its old columns identifies a moved row better than one with a new column.
        let width = self.old.map_or(0, |(_, old)| old.columns.len());
        let (mut replaced_count, mut has_rewritten_rows) = (0, false);
        let mut changes = vec![ColumnChanges::default(); width];
        self.for_each_difference(|key, old, new| {
            let changed_count = match (&old, &new) {
                (Some(old), Some(new)) => {
                    self.add_updates(&mut edit, key, old, new);
                    for (changes, (old, new)) in changes.iter_mut().zip(old.iter().zip(new)) {
                        changes.add_change(old, new);
                    }
                    (0..width)
                        .filter(|index| old[*index] != new[*index])
                        .count()
                }
                (Some(_), None) => {
                    edit.deleted.push(key);
                    width
                }
                _ => {
                    edit.inserted.push(key);
                    0
                }
            };
            has_rewritten_rows |= changed_count > 1 && new.is_some();
            if changed_count > 0 {
                old_hashes.extend(old.as_ref().map(|row| hash_values(&row[..width])));
                new_hashes.extend(new.as_ref().map(|row| (key, hash_values(&row[..width]))));
                replaced_count += u64::from(new.is_some() && changed_count * 2 > width);
            }
            Ok(())
        })?;
        for (column, changes) in table.columns.iter().zip(changes) {
            if let Some(conversion) = changes.find_conversion()
                && !is_system_table(&table.name)
                && changes.covers_column(self.count_filled_cells(&column.name)?)
            {
                (edit.evidence.conversions).insert(column.name.clone(), conversion.to_owned());
            }
        }
        if let Some((_, old)) = self.old.filter(|_| table.key_column.is_some()) {
            let moved = new_hashes
                .iter()
                .find(|(_, hash)| width > 1 && old_hashes.contains(hash));
            let reused = edit
                .inserted
                .iter()
                .find(|key| table.is_autoincrement && **key <= old.last_key);
            let sign = match (moved, reused) {
                (Some((key, _)), _) => format!("row {key} has the values that another row had"),
                (_, Some(key)) => format!("the key {key} was used again"),
                _ if table.is_autoincrement && table.last_key < old.last_key => format!(
                    "its last key fell from {} to {}",
                    old.last_key, table.last_key
                ),
                _ if width > 2 && replaced_count > 3 && replaced_count * 2 > old.tree.row_count => {
                    format!("most values of {replaced_count} rows changed")
                }
                _ => {
                    if has_rewritten_rows {
                        let [released, current] = self.list_replaced_rows(width)?;
                        edit.evidence.replaced =
                            (current != released).then(|| KeySet::from_keys(current));
                        edit.replaced = released;
                        edit.has_unpaired_rows = !edit.replaced.is_empty();
                    }
                    return Ok(edit);
                }
            };
            // A key with other values may name another row, and a question about one cell would mix the two.
            if is_restored && moved.is_none() && edit.updated.values().flatten().next().is_none() {
                return Ok(edit);
            }
            refuse!(
                Schema,
                "table {:?} seems to have been rewritten with new keys: {sign}",
                table.name
            );
        }
        Ok(edit)
    }

    /// Returns the changed rows whose keys may name other rows than before, judged by the first `width`
    /// columns. That is each row that kept none of its values, and each of the table's last rows that kept
    /// fewer than half, since a reset sequence reuses those keys. It is every changed row if one of them got
    /// half of its new values from other rows, as in a layer that was corrected and written again.
    ///
    /// The first list is that of release 0.3.0. The second also has the old table's last rows, if they kept
    /// fewer than half or changed both a geometry and a text. It has every changed row only if one of them
    /// resembles another old row at least as much as its own.
    fn list_replaced_rows(&self, width: usize) -> Result<[Vec<Key>; 2]> {
        let Some((old_database, old_table)) = self.old else {
            return Ok(Default::default());
        };
        let (database, table) = self.new;
        let keys = list_foreign_keys(&database.connection, &table.name)?;
        // Many rows have the same reference, so it tells nothing about where a row came from.
        let references = Vec::from_iter(
            keys.iter()
                .flat_map(|key| &key.columns)
                .filter_map(|(name, _)| table.find_column(name)),
        );
        let hash_cell = |row: &Row, index: usize| (index, hash_values([&row[index]]) as u64);
        let (mut changed, mut replaced, mut gains) = (Vec::new(), Vec::new(), Vec::new());
        let (mut mostly_changed, mut relocated) = (HashSet::default(), HashSet::default());
        self.for_each_difference(|key, old, new| {
            let Some((old, new)) = old
                .zip(new)
                .filter(|(old, new)| old[..width] != new[..width])
            else {
                return Ok(());
            };
            let (kept, indexes): (Vec<_>, Vec<_>) =
                (0..width).partition(|index| old[*index] == new[*index]);
            changed.push(key);
            let is_filled = |index: &&usize| old[**index] != Value::Null;
            let [changed_count, kept_count] =
                [&indexes, &kept].map(|indexes| indexes.iter().filter(is_filled).count());
            if changed_count > 1 && kept_count == 0 {
                replaced.push(key);
            }
            if changed_count > kept_count.max(1) {
                mostly_changed.insert(key);
            }
            let changed_values = indexes.iter().map(|index| &old[*index]);
            if changed_values
                .clone()
                .any(|value| matches!(value, Value::Blob(_)))
                && changed_values
                    .clone()
                    .any(|value| matches!(value, Value::Text(_)))
            {
                relocated.insert(key);
            }
            if indexes.len() > 1 {
                let filled = indexes
                    .iter()
                    .filter(|index| new[**index] != Value::Null && !references.contains(index));
                gains.push((
                    key,
                    Vec::from_iter(filled.map(|index| hash_cell(&new, *index))),
                ));
            }
            Ok(())
        })?;
        replaced.extend(
            (1..=table.last_key)
                .rev()
                .take_while(|key| mostly_changed.contains(key)),
        );
        let reusable = ((1..=old_table.last_key).rev())
            .take_while(|key| mostly_changed.contains(key) || relocated.contains(key));
        let current = Vec::from_iter(replaced.iter().copied().chain(reusable));
        // By gained cell, the rows that lost it.
        let gained = gains.iter().flat_map(|(_, cells)| cells);
        let mut origins = HashMap::from_iter(gained.map(|cell| (*cell, Vec::new())));
        self.for_each_difference(|key, old, new| {
            let Some(old) = old else { return Ok(()) };
            for index in
                (0..width).filter(|index| new.as_ref().is_none_or(|new| new[*index] != old[*index]))
            {
                let keys = origins.get_mut(&hash_cell(&old, index));
                if let Some(keys) = keys.filter(|keys| keys.len() < MAX_ORIGIN_COUNT) {
                    keys.push(key);
                }
            }
            Ok(())
        })?;
        gains.retain(|(_, cells)| {
            cells
                .iter()
                .filter(|cell| !origins[*cell].is_empty())
                .count()
                * 2
                >= cells.len().max(1)
        });
        for (key, cells) in &gains {
            let new = database.read_row(table, *key)?.unwrap_or_default();
            let count_equal = |old_key| -> Result<_> {
                let old = old_database
                    .read_row(old_table, old_key)?
                    .unwrap_or_default();
                Ok(old.iter().zip(&new).filter(|(old, new)| old == new).count())
            };
            let kept_count = count_equal(*key)?;
            for origin in cells.iter().flat_map(|cell| &origins[cell]) {
                if count_equal(*origin)? >= kept_count {
                    return Ok([changed.clone(), changed]);
                }
            }
        }
        Ok([if gains.is_empty() { replaced } else { changed }, current])
    }

    /// Compares a table whose row ids mean nothing, by its primary key or else by whole rows.
    fn compare_by_identity(&self) -> Result<TableEdit> {
        let table = self.new.1;
        let hash_identity = |row: &Row| match table.primary_key.is_empty() {
            true => hash_values(row),
            false => table.hash_primary_key(row),
        };
        let (mut old_keys, mut new_keys) = (HashMap::<u128, VecDeque<Key>>::default(), Vec::new());
        self.for_each_difference(|key, old, new| {
            old.inspect(|row| {
                old_keys
                    .entry(hash_identity(row))
                    .or_default()
                    .push_back(key)
            });
            new_keys.extend(new.map(|row| (key, hash_identity(&row))));
            Ok(())
        })?;
        let mut edit = TableEdit {
            has_unpaired_rows: table.primary_key.is_empty(),
            ..TableEdit::default()
        };
        let mut pairs = Vec::new();
        for (key, hash) in new_keys {
            let Some(((old_database, old_table), old_key)) = self
                .old
                .zip(old_keys.get_mut(&hash).and_then(VecDeque::pop_front))
            else {
                edit.inserted.push(key);
                continue;
            };
            pairs.push((old_key, key));
            let mut old = old_database
                .read_row(old_table, old_key)?
                .unwrap_or_default();
            old.resize(table.columns.len(), Value::Null);
            self.add_updates(
                &mut edit,
                key,
                &old,
                &self.new.0.read_row(table, key)?.unwrap_or_default(),
            );
        }
        edit.pairs = KeyMap::from_pairs(pairs);
        edit.deleted.extend(old_keys.into_values().flatten());
        Ok(edit)
    }
}
