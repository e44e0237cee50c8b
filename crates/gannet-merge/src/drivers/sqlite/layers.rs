//! Finds geometries that were written for another definition of their layer than the merged one.

use super::SqliteDriver;
use crate::{
    Result,
    driver::{Ambiguity, MergeDriver, Row, Table, Value},
    engine::{Plan, TablePlan},
};

const TABLE_NAME: &str = "gpkg_geometry_columns";
/// The value of `z` and `m` that permits geometries with and without that coordinate.
const OPTIONAL_COORDINATE: i64 = 2;

fn find_table<'a>(plan: &'a Plan<SqliteDriver>, name: &str) -> Option<&'a TablePlan> {
    (plan.tables.iter()).find(|plan| plan.table.name.eq_ignore_ascii_case(name))
}

fn find_column(table: &Table, name: &str) -> Option<usize> {
    (table.columns.iter()).position(|column| column.name.eq_ignore_ascii_case(name))
}

/// Returns the layer and the index of the column that `values`, a row of [`TABLE_NAME`], define.
fn find_geometry_column<'a>(
    plan: &'a Plan<SqliteDriver>,
    table: &Table,
    values: &Row,
) -> Option<(&'a TablePlan, usize)> {
    let get_text = |name: &str| values[find_column(table, name)?].describe();
    let layer = find_table(plan, &get_text("table_name")?)?;
    Some((layer, find_column(&layer.table, &get_text("column_name")?)?))
}

/// Lists the layers whose coordinate system has another definition under one id, as GDAL writes custom systems.
pub fn list_redefined_systems(plan: &Plan<SqliteDriver>) -> Result<Vec<Ambiguity>> {
    let mut ambiguities = Vec::new();
    let (Some(systems), Some(TablePlan { table, .. })) = (
        find_table(plan, "gpkg_spatial_ref_sys"),
        find_table(plan, TABLE_NAME),
    ) else {
        return Ok(ambiguities);
    };
    let (Some(index), Some(id_index)) = (
        find_column(&systems.table, "definition"),
        find_column(table, "srs_id"),
    ) else {
        return Ok(ambiguities);
    };
    for row in systems.rows.iter().filter(|row| row.key.is_some()) {
        let (merged, source) = (
            plan.read_merged_row(&systems.table, row)?,
            row.get_source(index),
        );
        for (head, database) in plan.heads.iter().enumerate() {
            let Some(id) = row.keys[head].filter(|_| database.tables.contains_key(&table.name))
            else {
                continue;
            };
            if plan.read_head_row(&systems.table, row, head)?[index] == merged[index] {
                continue;
            }
            for key in plan.driver.list_row_keys(database, table)? {
                if let Some(values) = plan.driver.read_row(database, table, key)?
                    && values[id_index] == Value::Integer(id)
                    && let Some((layer, geometry_index)) =
                        find_geometry_column(plan, table, &values)
                    && plan.has_own_values(layer, geometry_index, [head, source])?
                {
                    ambiguities.push(Ambiguity {
                        table: layer.table.name.clone(),
                        cause: format!(
                            "{} wrote geometries for srs_id {id}, while {} changed its definition",
                            plan.authors[head], plan.authors[source]
                        ),
                    });
                }
            }
        }
    }
    Ok(ambiguities)
}

pub fn list_redefined_layers(plan: &Plan<SqliteDriver>) -> Result<Vec<Ambiguity>> {
    let Some(definitions) = find_table(plan, TABLE_NAME) else {
        return Ok(Vec::new());
    };
    let (table, mut ambiguities) = (&definitions.table, Vec::new());
    for row in definitions.rows.iter().filter(|row| row.key.is_some()) {
        let merged = plan.read_merged_row(table, row)?;
        let Some((layer, geometry_index)) = find_geometry_column(plan, table, &merged) else {
            continue;
        };
        for head in (0..plan.heads.len()).filter(|head| row.keys[*head].is_some()) {
            let values = plan.read_head_row(table, row, head)?;
            for (index, column) in table.columns.iter().enumerate() {
                let is_compatible = match (&*column.name, &merged[index]) {
                    ("z" | "m", Value::Integer(OPTIONAL_COORDINATE)) => true,
                    ("geometry_type_name", Value::Text(name)) if name == b"GEOMETRY" => true,
                    (_, value) => *value == values[index],
                };
                let source = row.get_source(index);
                if !is_compatible && plan.has_own_values(layer, geometry_index, [head, source])? {
                    let [old, new] =
                        [&values, &merged].map(|row| row[index].describe().unwrap_or_default());
                    ambiguities.push(Ambiguity {
                        table: layer.table.name.clone(),
                        cause: format!(
                            "{} wrote geometries for {} {old}, while {} changed it to {new}",
                            plan.authors[head], column.name, plan.authors[source]
                        ),
                    });
                }
            }
        }
    }
    Ok(ambiguities)
}
