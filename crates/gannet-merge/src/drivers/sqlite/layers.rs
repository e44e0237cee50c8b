//! Finds geometries that were written for another definition of their layer than the merged one.

use super::SqliteDriver;
use crate::{
    Result,
    driver::{Ambiguity, Value},
    engine::Plan,
};

const TABLE_NAME: &str = "gpkg_geometry_columns";
/// The value of `z` and `m` that permits geometries with and without that coordinate.
const OPTIONAL_COORDINATE: i64 = 2;

pub fn list_redefined_layers(plan: &Plan<SqliteDriver>) -> Result<Vec<Ambiguity>> {
    let find_table =
        |name: &str| (plan.tables.iter()).find(|plan| plan.table.name.eq_ignore_ascii_case(name));
    let Some(definitions) = find_table(TABLE_NAME) else {
        return Ok(Vec::new());
    };
    let (table, mut ambiguities) = (&definitions.table, Vec::new());
    for row in definitions.rows.iter().filter(|row| row.key.is_some()) {
        let merged = plan.read_merged_row(table, row)?;
        let get_text = |name: &str| {
            merged[table
                .columns
                .iter()
                .position(|column| column.name == name)?]
            .describe()
        };
        let Some((layer, geometry_index)) = get_text("table_name").and_then(|name| {
            let (layer, name) = (find_table(&name)?, get_text("column_name")?);
            let mut columns = layer.table.columns.iter();
            Some((
                layer,
                columns.position(|column| column.name.eq_ignore_ascii_case(&name))?,
            ))
        }) else {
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
