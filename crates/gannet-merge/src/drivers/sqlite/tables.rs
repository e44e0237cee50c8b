//! Describes the tables of the merged database to the engine.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;

use super::{
    database::{Database, TableSchema},
    geopackage::{
        is_derived_column, is_spatial_index, is_standard_trigger, is_system_table, list_relations,
    },
    sql::iter_names,
    undeclared::add_possible_references,
};
use crate::{
    Result,
    driver::{Column, KeyPolicy, Table},
    error::refuse,
};

pub enum TableRole<'a> {
    /// Its rows are merged.
    Rows,
    /// It is computed from other tables.
    Derived,
    /// It holds the data of this virtual table.
    Opaque(&'a str),
}

pub fn get_role<'a>(database: &'a Database, table: &str) -> TableRole<'a> {
    let mut owners = database
        .objects
        .iter()
        .filter(|object| object.kind == "table");
    let owner = owners.find(|owner| {
        table
            .rsplit_once('_')
            .is_some_and(|(prefix, _)| prefix == owner.name)
    });
    match owner {
        _ if table.starts_with("sqlite_") => TableRole::Derived,
        Some(owner)
            if is_spatial_index(owner)
                && ["_node", "_rowid", "_parent"].contains(&&table[owner.name.len()..]) =>
        {
            TableRole::Derived
        }
        Some(owner) => TableRole::Opaque(&owner.name),
        None => TableRole::Rows,
    }
}

/// A foreign key, as SQLite reports it.
pub struct ForeignKey {
    pub parent: String,
    /// Each column, with the parent's column unless that is the primary key.
    pub columns: Vec<(String, Option<String>)>,
}

pub fn list_foreign_keys(connection: &Connection, table: &str) -> Result<Vec<ForeignKey>> {
    let mut keys = BTreeMap::<i64, ForeignKey>::new();
    connection.pragma(None, "foreign_key_list", table, |row| {
        let (parent, columns) = (row.get(2)?, Vec::new());
        (keys
            .entry(row.get(0)?)
            .or_insert(ForeignKey { parent, columns })
            .columns)
            .push((row.get(3)?, row.get(4)?));
        Ok(())
    })?;
    Ok(keys.into_values().collect())
}

/// Returns the tables of all `heads`, each with the columns of all.
pub fn list_tables(heads: &[Database]) -> Result<Vec<Table>> {
    let mut schemas = BTreeMap::<&str, Vec<(&Database, &TableSchema)>>::new();
    let (mut layers, mut relations, mut trigger_targets) =
        (BTreeSet::new(), Vec::new(), BTreeSet::new());
    for head in heads {
        for (name, table) in head
            .tables
            .iter()
            .filter(|(name, _)| matches!(get_role(head, name), TableRole::Rows))
        {
            schemas.entry(name).or_default().push((head, table));
        }
        layers.extend(
            head.list_names("gpkg_contents", ["table_name"])?
                .into_iter()
                .map(|[name]| name.to_lowercase()),
        );
        relations.extend(list_relations(head)?);
        for trigger in head
            .objects
            .iter()
            .filter(|object| object.kind == "trigger" && !is_standard_trigger(object))
        {
            let body =
                iter_names(&trigger.sql).skip_while(|name| !name.eq_ignore_ascii_case("BEGIN"));
            trigger_targets.extend(body.map(str::to_lowercase));
        }
    }
    layers.extend(relations.iter().map(|(mapping, _)| mapping.to_lowercase()));
    let mut tables = Vec::new();
    for (name, versions) in &schemas {
        let schema = versions[0].1;
        let mut columns = Vec::<Column>::new();
        for column in versions.iter().flat_map(|(_, table)| &table.columns) {
            if !columns.iter().any(|other| other.name == column.name) {
                columns.push(Column {
                    name: column.name.clone(),
                    is_immutable: is_system_table(name)
                        || schema.row_id.is_none() && schema.primary_key.contains(&columns.len()),
                    is_derived: is_derived_column(name, &column.name),
                    is_added: (versions.iter())
                        .any(|(_, table)| table.find_column(&column.name).is_none()),
                    ..Column::default()
                });
            }
        }
        let has_hidden_keys = schema.key_column.is_none() && schema.row_id.is_some();
        let is_layer = schema.is_autoincrement && layers.contains(&name.to_lowercase())
            || *name == "gpkg_metadata";
        let key_policy = match *name {
            _ if has_hidden_keys || is_layer => KeyPolicy::Renumber,
            "gpkg_spatial_ref_sys" => KeyPolicy::UnifyEqual,
            _ => KeyPolicy::Refuse,
        };
        tables.push(Table {
            name: (*name).to_owned(),
            columns,
            key_column: schema.key_column.clone().map(|name| Column {
                name,
                is_immutable: true,
                ..Column::default()
            }),
            key_policy,
            has_atomic_rows: !schema.is_autoincrement && !is_system_table(name),
            checks_equal_rows: key_policy == KeyPolicy::Renumber
                && schema.primary_key.is_empty()
                && !is_system_table(name),
            is_set: *name == "gpkg_extensions",
            is_trigger_target: trigger_targets.contains(&name.to_lowercase()),
            last_keys: heads
                .iter()
                .map(|head| head.tables.get(*name).map_or(0, |table| table.last_key))
                .collect(),
        });
    }
    let schemas = Vec::from_iter(schemas.into_values());
    add_references(&mut tables, &schemas, relations)?;
    add_possible_references(&mut tables, &schemas)?;
    Ok(tables)
}

pub type Versions<'a> = Vec<(&'a Database, &'a TableSchema)>;

/// Marks the columns that hold another table's row ids.
fn add_references(
    tables: &mut [Table],
    schemas: &[Versions],
    relations: Vec<(String, ForeignKey)>,
) -> Result<()> {
    let find_table = |name: &str| {
        schemas
            .iter()
            .position(|versions| versions[0].1.name.eq_ignore_ascii_case(name))
    };
    let mut keys = Vec::from_iter(
        relations
            .into_iter()
            .filter_map(|(mapping, key)| Some((find_table(&mapping)?, key))),
    );
    for (index, versions) in schemas.iter().enumerate() {
        for (database, table) in versions {
            keys.extend(
                list_foreign_keys(&database.connection, &table.name)?
                    .into_iter()
                    .map(|key| (index, key)),
            );
        }
    }
    for (child, key) in keys {
        let Some(parent) = find_table(&key.parent) else {
            continue;
        };
        let Some(key_column) = &schemas[parent][0].1.key_column else {
            continue;
        };
        for (name, _) in key.columns.iter().filter(|(_, target)| {
            target
                .as_ref()
                .is_none_or(|target| target.eq_ignore_ascii_case(key_column))
        }) {
            match tables[child]
                .columns
                .iter_mut()
                .find(|column| column.name.eq_ignore_ascii_case(name))
            {
                Some(column) if column.referenced_table.is_some_and(|other| other != parent) => {
                    refuse!(
                        Schema,
                        "column {name:?} of table {:?} refers to two tables",
                        schemas[child][0].1.name
                    );
                }
                Some(column) => column.referenced_table = Some(parent),
                // The child's own key is the reference, so neither key can change alone.
                None => [child, parent]
                    .into_iter()
                    .for_each(|index| tables[index].key_policy = KeyPolicy::Refuse),
            }
        }
        // The hash of a primary key would change with a reference in it.
        let child_schema = schemas[child][0].1;
        if child_schema.row_id.is_none()
            && (child_schema.primary_key.iter())
                .any(|index| tables[child].columns[*index].referenced_table == Some(parent))
        {
            tables[parent].key_policy = KeyPolicy::Refuse;
        }
    }
    Ok(())
}
