//! Checks the foreign keys that the engine does not follow, because they name no row id.

use std::collections::BTreeSet;

use rusqlite::Connection;

use super::{
    SqliteDriver,
    tables::{ForeignKey, list_foreign_keys},
};
use crate::{
    Result,
    driver::{MergeDriver, Row, Table, Value},
    engine::{Plan, TablePlan},
    error::refuse,
    keys::Key,
};

/// Fails unless each written row refers, in `output`, to the row that it refers to in its own version.
pub fn check_foreign_keys(plan: &Plan<SqliteDriver>, output: &Connection) -> Result<()> {
    for child in plan.tables.iter().filter(|table| !table.rows.is_empty()) {
        for key in list_foreign_keys(output, &child.table.name)? {
            let mut tables = plan.tables.iter();
            if let Some(parent) =
                tables.find(|table| table.table.name.eq_ignore_ascii_case(&key.parent))
            {
                check_foreign_key(plan, output, [child, parent], &key)?;
            }
        }
    }
    Ok(())
}

/// Returns the index of the column `name` in a row of `table` that has its key as a further cell.
fn locate_column(table: &Table, name: &str) -> Result<usize> {
    let mut columns = table.columns.iter().chain(&table.key_column);
    match columns.position(|column| column.name.eq_ignore_ascii_case(name)) {
        Some(index) => Ok(index),
        None => refuse!(
            Schema,
            "a foreign key names column {name:?} of table {:?}, which is generated or absent",
            table.name
        ),
    }
}

fn check_foreign_key(
    plan: &Plan<SqliteDriver>,
    output: &Connection,
    [child, parent]: [&TablePlan; 2],
    foreign_key: &ForeignKey,
) -> Result<()> {
    let (table, parent_name) = (&child.table, &parent.table.name);
    let indexes = foreign_key
        .columns
        .iter()
        .map(|(name, _)| locate_column(table, name));
    let indexes = indexes.collect::<Result<Vec<_>>>()?;
    let is_followed = |index: usize| {
        table
            .columns
            .get(index)
            .is_some_and(|column| column.referenced_table.is_some())
    };
    if matches!(indexes[..], [index] if is_followed(index)) {
        return Ok(());
    }
    let schema = (plan
        .heads
        .iter()
        .find_map(|head| head.tables.get(parent_name)))
    .expect("some head has the table");
    let primary_key = schema
        .primary_key
        .iter()
        .map(|index| &schema.columns[*index].name);
    let mut primary_key = primary_key.chain(&schema.key_column);
    let targets = foreign_key.columns.iter().map(|(_, name)| {
        let name = name
            .as_ref()
            .or(primary_key.next())
            .map_or("", String::as_str);
        locate_column(&parent.table, name).map(|_| name)
    });
    let targets = targets.collect::<Result<Vec<_>>>()?;
    let select_values = |mut row: Row, key: Key| {
        row.push(Value::Integer(key));
        Vec::from_iter(indexes.iter().map(|index| row[*index].normalize().clone()))
    };
    for row in &child.rows {
        let Some(key) = row.key else { continue };
        let values = select_values(plan.read_merged_row(table, row)?, key);
        let actual = schema.find_key(output, &targets, &values)?;
        for head in BTreeSet::from_iter(indexes.iter().map(|index| row.get_source(*index))) {
            let (database, key) = (&plan.heads[head], row.keys[head].unwrap_or_default());
            let values = select_values(plan.read_head_row(table, row, head)?, key);
            let expected = match database
                .tables
                .get(parent_name)
                .filter(|_| !values.contains(&Value::Null))
            {
                Some(schema) => schema.find_key(&database.connection, &targets, &values)?,
                None => None,
            };
            if expected.map(|key| parent.maps[head].get(key)) != actual.map(Some) {
                refuse!(
                    Constraint,
                    "in the version of {}, table {:?}, {} refers to a row of table {parent_name:?} that another version changed or deleted",
                    plan.authors[head],
                    table.name,
                    plan.driver.describe_row(database, table, key)
                );
            }
        }
    }
    Ok(())
}
