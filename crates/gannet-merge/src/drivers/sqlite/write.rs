//! Applies a plan to a copy of the primary head.

use std::{collections::BTreeMap, panic::resume_unwind, sync::Arc, time::Duration};

use rusqlite::{Connection, params, params_from_iter};

use super::{
    SqliteDriver,
    connection::{open_connection, quote_name},
    database::{Database, TableSchema},
    foreign_keys::check_foreign_keys,
    geopackage::{is_spatial_index, is_standard_trigger, update_derived_data},
    redirect::SharedFile,
    sql::{count_operations, has_keyword, split_definitions},
    tables::{TableRole, get_role},
};
use crate::{
    MergeError, Refusal, Result,
    driver::{MergeDriver, Value},
    engine::Plan,
    error::{DAMAGE_MESSAGE, refuse},
};

/// The time that writing may take, which runs the schema's constraints and index expressions.
const MIN_WRITE_TIMEOUT: Duration = Duration::from_secs(20);
/// Each such amount of the heads adds a second.
const BYTES_PER_SECOND: u64 = 1 << 20;
/// The most that all intermediate values of one table's expressions could take.
const MAX_EXPRESSION_BYTES: u64 = 256 << 20;

pub fn write_merge(plan: &Plan<SqliteDriver>) -> Result<SharedFile> {
    let max_value_bytes = plan
        .heads
        .iter()
        .map(|head| head.max_value_bytes)
        .max()
        .unwrap_or(0);
    plan.heads
        .iter()
        .try_for_each(|head| check_expressions(head, max_value_bytes))?;
    let sizes = plan.heads.iter().map(|head| head.content.read().get_size());
    let timeout = MIN_WRITE_TIMEOUT + Duration::from_secs(sizes.sum::<u64>() / BYTES_PER_SECOND);
    // SQLite skips the `CHECK` constraints of a read-only database.
    let open_writable =
        |content: &SharedFile| open_connection(content, true, max_value_bytes * 2, timeout);
    let copy_primary = || {
        (plan.heads[0].content.read().try_clone())
            .map(|copy| Arc::new(parking_lot::RwLock::new(copy)))
    };
    let (checked, merged) = (copy_primary()?, copy_primary()?);
    let table_names = Vec::from_iter(plan.heads[0].tables.keys());
    std::thread::scope(|scope| {
        let check = scope.spawn(|| check_integrity(&open_writable(&checked)?, &table_names));
        let written = open_writable(&merged).and_then(|output| apply_plan(plan, output));
        (check.join().unwrap_or_else(|panic| resume_unwind(panic))).and(written)
    })?;
    Ok(merged)
}

fn apply_plan(plan: &Plan<SqliteDriver>, output: Connection) -> Result<()> {
    output.execute_batch("BEGIN")?;
    add_tables(plan, &output)?;
    write_rows(plan, &output)?;
    add_objects(plan, &output)?;
    update_derived_data(plan, &output)?;
    check_foreign_keys(plan, &output)?;
    output.execute_batch("COMMIT")?;
    output.close().map_err(|(_, error)| error.into())
}

/// Fails if `primary` has damage, which the merge would give to intact files.
fn check_integrity(primary: &Connection, table_names: &[&String]) -> Result<()> {
    for name in table_names {
        let sql = format!("PRAGMA integrity_check({})", quote_name(name));
        let result: String = primary.query_row(&sql, [], |row| row.get(0))?;
        if result != "ok" {
            refuse!(Unreadable, "table {name:?} {DAMAGE_MESSAGE}: {result:?}");
        }
    }
    Ok(())
}

/// Fails if the expressions that a write evaluates could take too much memory.
fn check_expressions(database: &Database, max_value_bytes: u64) -> Result<()> {
    for table in database.tables.values() {
        let definitions = split_definitions(&table.sql).0.into_iter();
        let expressions = definitions.filter(|sql| {
            ["CHECK", "AS", "DEFAULT"]
                .iter()
                .any(|word| has_keyword(sql, word))
        });
        let indexes = database.objects.iter().filter(|object| {
            object.kind == "index" && object.table.eq_ignore_ascii_case(&table.name)
        });
        let count = expressions.map(count_operations).sum::<u64>()
            + indexes
                .map(|index| count_operations(&index.sql).saturating_sub(1))
                .sum::<u64>();
        if count * max_value_bytes > MAX_EXPRESSION_BYTES {
            refuse!(
                Limit,
                "the expressions of table {:?} could take more than {MAX_EXPRESSION_BYTES} bytes",
                table.name
            );
        }
    }
    Ok(())
}

/// Adds the tables and the columns that the primary lacks.
fn add_tables(plan: &Plan<SqliteDriver>, output: &Connection) -> Result<()> {
    let mut known = BTreeMap::<&str, (&TableSchema, Vec<&str>)>::new();
    for (index, head) in plan.heads.iter().enumerate() {
        for (name, table) in head
            .tables
            .iter()
            .filter(|(name, _)| matches!(get_role(head, name), TableRole::Rows))
        {
            let (definitions, author) = (split_definitions(&table.sql).0, plan.authors[index]);
            let Some((first, merged)) = known.get_mut(name.as_str()) else {
                if index > 0 {
                    output
                        .execute(&table.sql, [])
                        .map_err(|error| describe_addition(error, author, name))?;
                }
                known.insert(name, (table, definitions));
                continue;
            };
            if (&first.key_column, &first.primary_key, &first.row_id)
                != (&table.key_column, &table.primary_key, &table.row_id)
            {
                refuse!(
                    Schema,
                    "table {name:?} has another key in the version of {author}"
                );
            }
            for definition in definitions {
                if !merged.contains(&definition) {
                    let sql = format!("ALTER TABLE {} ADD COLUMN {definition}", quote_name(name));
                    output
                        .execute(&sql, [])
                        .map_err(|error| describe_addition(error, author, definition))?;
                    merged.push(definition);
                }
            }
        }
    }
    Ok(())
}

/// Adds the indexes, triggers, views and spatial indexes that the primary lacks.
fn add_objects(plan: &Plan<SqliteDriver>, output: &Connection) -> Result<()> {
    let mut known = BTreeMap::from_iter(
        plan.heads[0]
            .objects
            .iter()
            .map(|object| (&object.name, object)),
    );
    for (head, author) in plan.heads.iter().zip(&plan.authors).skip(1) {
        // The standard triggers of one table or index come from one release of GDAL.
        let has_triggers = |name: &str| {
            let stem = name.rsplit_once('_').map_or(name, |(stem, _)| stem);
            name.starts_with("rtree_")
                && known.keys().any(|other| {
                    other
                        .rsplit_once('_')
                        .is_some_and(|(other, _)| other == stem)
                })
        };
        let is_replaced = |object: &&_| {
            is_standard_trigger(object)
                && (has_triggers(&object.name) || known.contains_key(&object.name))
        };
        for object in Vec::from_iter(head.objects.iter().filter(|object| !is_replaced(object))) {
            match known.insert(&object.name, object) {
                Some(other) if other == object => {}
                None if object.kind != "table" || is_spatial_index(object) => {
                    output
                        .execute(&object.sql, [])
                        .map_err(|error| describe_addition(error, author, &object.name))?;
                }
                _ => refuse!(
                    Schema,
                    "the {} {:?} of {author} cannot be added to the other versions",
                    object.kind,
                    object.name
                ),
            }
        }
    }
    Ok(())
}

fn describe_addition(error: rusqlite::Error, author: &str, name: &str) -> MergeError {
    match MergeError::from(error) {
        MergeError::Refused(Refusal::Unreadable(cause) | Refusal::Constraint(cause)) => {
            Refusal::Schema(format!(
                "{name:?} of {author} cannot be added to the other versions: {cause}"
            ))
            .into()
        }
        error => error,
    }
}

/// Deletes every row that changes before it inserts any, so that no order violates a unique index.
fn write_rows(plan: &Plan<SqliteDriver>, output: &Connection) -> Result<()> {
    for table_plan in &plan.tables {
        let (table, primary) = (&table_plan.table, &plan.heads[0]);
        let name = quote_name(&table.name);
        let schema = (plan
            .heads
            .iter()
            .find_map(|head| head.tables.get(&table.name)))
        .expect("some head has the table");
        for key in table_plan.iter_removed_keys() {
            let mut statement = output.prepare_cached(&format!(
                "DELETE FROM {name} {}",
                schema.format_key_condition()
            ))?;
            let parameters = primary
                .tables
                .get(&table.name)
                .map(|schema| primary.locate_row(schema, key))
                .transpose()?;
            if statement.execute(params_from_iter(parameters.flatten().unwrap_or_default()))? != 1 {
                refuse!(
                    UnknownBase,
                    "the version of {} lacks a row of table {name} that its history names",
                    plan.authors[0]
                );
            }
        }
        for (key, row) in table_plan.iter_written_rows() {
            let cells = table
                .columns
                .iter()
                .map(|column| quote_name(&column.name))
                .zip(plan.read_merged_row(table, row)?);
            let key_cell = schema.row_id.clone().zip(Some(Value::Integer(key)));
            let (columns, values): (Vec<_>, Vec<_>) = cells
                .filter(|(_, value)| *value != Value::Absent)
                .chain(key_cell)
                .unzip();
            let sql = format!(
                "INSERT OR ABORT INTO {name} ({}) VALUES ({})",
                columns.join(", "),
                vec!["?"; values.len()].join(", ")
            );
            match output
                .prepare_cached(&sql)?
                .execute(params_from_iter(values))
                .map_err(MergeError::from)
            {
                Err(MergeError::Refused(Refusal::Constraint(cause))) => {
                    let (head, key) = row.get_holder();
                    let (row, author) = (
                        plan.driver.describe_row(&plan.heads[head], table, key),
                        plan.authors[head],
                    );
                    refuse!(
                        Constraint,
                        "table {name}, {row} of {author} does not fit the other versions: {cause}"
                    );
                }
                result => drop(result?),
            }
        }
        if let Some(last_key) = table
            .last_keys
            .iter()
            .max()
            .filter(|key| schema.is_autoincrement && **key > 0)
        {
            let parameters = params![table.name, last_key];
            output.execute(
                "UPDATE sqlite_sequence SET seq = ?2 WHERE name = ?1 AND seq < ?2",
                parameters,
            )?;
            output.execute("INSERT INTO sqlite_sequence SELECT ?1, ?2 WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = ?1)", parameters)?;
        }
    }
    Ok(())
}
