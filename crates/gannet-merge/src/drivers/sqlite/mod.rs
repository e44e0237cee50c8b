//! SQLite databases and GeoPackages, merged by row and by cell.
//!
//! Every version is untrusted input. None of its triggers or views runs, and no virtual table but a
//! spatial index with the standard's exact declaration. Its constraints and index expressions run only
//! while the result is written, within limits on time and memory.

mod compare;
mod connection;
mod database;
mod foreign_keys;
mod geometry;
mod geopackage;
mod layers;
mod pages;
mod redirect;
mod reference;
mod sql;
mod tables;
mod undeclared;
mod write;

use std::path::Path;

pub(crate) use self::undeclared::is_named_after_keys;
use self::{database::Database, reference::Reference};
use crate::{
    Lineage, PagedFile, Result,
    driver::{Ambiguity, MergeDriver, Row, Table, UpdateOrigins, Value, VersionSource},
    engine::Plan,
    error::refuse,
    keys::Key,
    lineage::TableMaps,
};

/// It serves one merge.
#[derive(Default)]
pub(crate) struct SqliteDriver {
    reference: Reference,
}

impl MergeDriver for SqliteDriver {
    type Dataset = Database;

    const MATCHES_BY_CONTENT: bool = false;

    fn open(&self, path: &Path) -> Result<Database> {
        Database::open(PagedFile::open(path)?)
    }

    fn open_version(&self, source: &VersionSource) -> Result<Database> {
        Database::open(self.reference.load_version(source)?)
    }

    fn get_size(&self, database: &Database) -> u64 {
        database.content.read().get_size()
    }

    fn find_update_origins(
        &self,
        [_, new]: [&Database; 2],
        table: &Table,
        _: &[Key],
    ) -> UpdateOrigins {
        match new.tables.get(&table.name) {
            Some(schema) if schema.has_stable_keys() => UpdateOrigins::SameKeys,
            _ => UpdateOrigins::Unknown,
        }
    }

    fn compare(&self, old: Option<&Database>, new: &Database) -> Result<Lineage> {
        match old {
            Some(old) => compare::compare_databases(old, new, false),
            None => refuse!(UnknownBase, "the versions have no common ancestor"),
        }
    }

    fn compare_restored(&self, old: &Database, new: &Database) -> Result<Lineage> {
        compare::compare_databases(old, new, true)
    }

    fn list_tables(&self, heads: &[Database]) -> Result<Vec<Table>> {
        tables::list_tables(heads)
    }

    fn read_row(&self, database: &Database, table: &Table, key: Key) -> Result<Option<Row>> {
        let Some(schema) = database.tables.get(&table.name) else {
            return Ok(None);
        };
        Ok(database.read_row(schema, key)?.map(|mut values| {
            let indexes = table
                .columns
                .iter()
                .map(|column| schema.find_column(&column.name));
            let mut take_value =
                |index: usize| std::mem::replace(&mut values[index], Value::Absent);
            indexes
                .map(|index| index.map_or(Value::Absent, &mut take_value))
                .collect()
        }))
    }

    fn list_row_keys(&self, database: &Database, table: &Table) -> Result<Vec<Key>> {
        let mut keys = Vec::new();
        database.for_each_row(
            &database.tables[&table.name],
            &(Key::MIN..=Key::MAX),
            |key, _| {
                keys.push(key);
                Ok(())
            },
        )?;
        Ok(keys)
    }

    fn describe_row(&self, database: &Database, table: &Table, key: Key) -> String {
        let describe_key = || {
            let schema = database.tables.get(&table.name)?;
            if let Some(column) = &schema.key_column {
                return Some(format!("{column} {key}"));
            }
            let values = database.read_row(schema, key).ok()??;
            let cells = schema.primary_key.iter().map(|index| {
                format!(
                    "{} {:?}",
                    schema.columns[*index].name,
                    values[*index].describe().unwrap_or_default()
                )
            });
            Some(Vec::from_iter(cells).join(" and ")).filter(|text| !text.is_empty())
        };
        describe_key().unwrap_or_else(|| format!("row {key}"))
    }

    fn list_ambiguities(&self, plan: &Plan<Self>) -> Result<Vec<Ambiguity>> {
        let mut ambiguities = layers::list_redefined_layers(plan)?;
        ambiguities.extend(layers::list_redefined_systems(plan)?);
        Ok(ambiguities)
    }

    fn write_merge(&self, plan: &Plan<Self>, output: &Path) -> Result<TableMaps> {
        self.reference
            .save_merge(&write::write_merge(plan)?.read(), output)?;
        Ok(TableMaps::default())
    }
}
