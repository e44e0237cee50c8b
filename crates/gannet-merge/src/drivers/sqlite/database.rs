//! One version of a database: its schema and its rows.

use std::{cell::OnceCell, collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use foldhash::HashMap;
use rusqlite::{Connection, OptionalExtension, params_from_iter};

use super::{
    connection::{open_connection, quote_name, set_max_value_bytes},
    pages::{PageReader, Tree},
    redirect::SharedFile,
    sql::{has_keyword, split_definitions},
};
use crate::{
    PagedFile, Result,
    driver::{Row, Value, hash_values},
    error::refuse,
    keys::Key,
};

/// Reading evaluates no expression of the database, so only its size makes it slow.
const READ_TIMEOUT: Duration = Duration::from_secs(3600);
const MAX_SCHEMA_BYTES: u64 = 2 << 20;
const MAX_ROW_BYTES: u64 = 32 << 20;
/// What a value may have beyond the longest row.
const SPARE_VALUE_BYTES: u64 = 16 << 10;
/// The most keys of a table without row ids, which are all in memory.
const MAX_HASHED_KEYS: u64 = 500_000;

pub struct Database {
    pub content: SharedFile,
    pub connection: Connection,
    /// The ordinary tables, by name.
    pub tables: BTreeMap<String, TableSchema>,
    /// The indexes, triggers, views and virtual tables, in the order of their creation.
    pub objects: Vec<SchemaObject>,
    pub max_value_bytes: u64,
}

#[derive(Clone, PartialEq, Eq)]
pub struct SchemaObject {
    /// `index`, `trigger`, `view` or `table`.
    pub kind: String,
    pub name: String,
    pub table: String,
    pub sql: String,
}

pub struct TableSchema {
    pub name: String,
    pub sql: String,
    /// Without the row id's alias and generated columns.
    pub columns: Vec<ColumnSchema>,
    /// The `INTEGER PRIMARY KEY` column.
    pub key_column: Option<String>,
    /// The indexes in `columns` of any other primary key, in the order of its declaration.
    pub primary_key: Vec<usize>,
    /// A name of the row id that no column has, or `None` for a table without row ids.
    pub row_id: Option<String>,
    pub is_autoincrement: bool,
    /// The highest row id that the table has had, as far as the database tells.
    pub last_key: Key,
    pub tree: Tree,
    /// For a table without row ids, the primary key under each of its hashes.
    hashed_keys: OnceCell<HashMap<Key, Row>>,
    /// The statement of [`Database::read_row`].
    row_query: OnceCell<String>,
}

pub struct ColumnSchema {
    pub name: String,
    pub declared_type: String,
}

impl TableSchema {
    /// Returns whether a row has the same key in every version, which a hidden row id does not ensure.
    pub fn has_stable_keys(&self) -> bool {
        self.key_column.is_some() || self.row_id.is_none()
    }

    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    pub fn hash_primary_key(&self, row: &Row) -> u128 {
        hash_values(self.primary_key.iter().map(|index| &row[*index]))
    }

    fn format_query(&self, condition: &str) -> String {
        let columns = String::from_iter(
            self.columns
                .iter()
                .map(|column| format!(", {}", quote_name(&column.name))),
        );
        let row_id = self.row_id.as_deref().unwrap_or("0");
        format!(
            "SELECT {row_id}{columns} FROM {} {condition}",
            quote_name(&self.name)
        )
    }

    /// Returns the key and the values of a result of [`Self::format_query`].
    fn convert_row(&self, row: &rusqlite::Row) -> rusqlite::Result<(Key, Row)> {
        let values = (1..=self.columns.len())
            .map(|index| row.get(index))
            .collect::<rusqlite::Result<Row>>()?;
        match self.row_id {
            Some(_) => Ok((row.get(0)?, values)),
            None => Ok((self.hash_primary_key(&values) as Key, values)),
        }
    }

    /// Returns the key of the row in `connection` that has `values` in `columns`.
    pub fn find_key(
        &self,
        connection: &Connection,
        columns: &[&str],
        values: &[Value],
    ) -> Result<Option<Key>> {
        let names = Vec::from_iter(columns.iter().map(|name| quote_name(name)));
        let sql = self.format_query(&format!("WHERE {} = ?", names.join(" = ? AND ")));
        let row = (connection.prepare_cached(&sql)?)
            .query_row(params_from_iter(values), |row| self.convert_row(row));
        Ok(row.optional()?.map(|(key, _)| key))
    }

    /// Returns the condition that selects one row, given the values of [`Database::locate_row`].
    pub fn format_key_condition(&self) -> String {
        let names = self
            .primary_key
            .iter()
            .map(|index| quote_name(&self.columns[*index].name));
        let names = self
            .row_id
            .clone()
            .map_or_else(|| Vec::from_iter(names), |row_id| vec![row_id]);
        format!("WHERE {} = ?", names.join(" = ? AND "))
    }
}

impl Database {
    pub fn open(content: PagedFile) -> Result<Self> {
        let content = Arc::new(parking_lot::RwLock::new(content));
        let mut pages = PageReader::open(content.clone())?;
        let schema = pages.read_tree(1)?;
        if schema.total_bytes > MAX_SCHEMA_BYTES {
            refuse!(
                Limit,
                "the schema has {} bytes, above the limit of {MAX_SCHEMA_BYTES}",
                schema.total_bytes
            );
        }
        let mut max_row_bytes = schema.max_row_bytes;
        let connection = open_connection(
            &content,
            false,
            max_row_bytes * 2 + SPARE_VALUE_BYTES,
            READ_TIMEOUT,
        )?;
        let (mut tables, mut objects) = (BTreeMap::new(), Vec::new());
        let mut statement =
            connection.prepare("SELECT type, name, tbl_name, sql, rootpage FROM sqlite_schema")?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            let object = SchemaObject {
                kind: row.get(0)?,
                name: row.get(1)?,
                table: row.get(2)?,
                sql: row.get::<_, Option<_>>(3)?.unwrap_or_default(),
            };
            let root = row.get::<_, Option<u32>>(4)?.filter(|root| *root > 0);
            let tree = root.map(|root| pages.read_tree(root)).transpose()?;
            max_row_bytes = max_row_bytes.max(tree.as_ref().map_or(0, |tree| tree.max_row_bytes));
            // SQLite stores these words in this form, so no virtual table can pass for an ordinary one.
            match tree.filter(|_| object.sql.starts_with("CREATE TABLE ")) {
                Some(tree) => drop(tables.insert(
                    object.name.clone(),
                    read_table_schema(&connection, object, tree)?,
                )),
                None if object.sql.is_empty() => {}
                None => objects.push(object),
            }
        }
        drop(rows);
        drop(statement);
        pages.check_free_pages()?;
        if max_row_bytes > MAX_ROW_BYTES {
            refuse!(
                Limit,
                "a row has {max_row_bytes} bytes, above the limit of {MAX_ROW_BYTES}"
            );
        }
        // Text grows by up to half when it is converted from UTF-16.
        let max_value_bytes = max_row_bytes * 3 / 2 + SPARE_VALUE_BYTES;
        set_max_value_bytes(&connection, max_value_bytes)?;
        let mut database = Self {
            content,
            connection,
            tables,
            objects,
            max_value_bytes,
        };
        for row in database.list_rows("sqlite_sequence", ["name", "seq"])? {
            if let [Value::Text(name), Value::Integer(last_key)] = row
                && let Some(table) = database.tables.get_mut(&*String::from_utf8_lossy(&name))
            {
                table.last_key = table.last_key.max(last_key);
            }
        }
        Ok(database)
    }

    /// Calls `visit` with each row of `table` whose key is in `keys`. Without row ids, those are all rows.
    pub fn for_each_row(
        &self,
        table: &TableSchema,
        keys: &RangeInclusive<Key>,
        mut visit: impl FnMut(Key, Row) -> Result<()>,
    ) -> Result<()> {
        let condition = table
            .row_id
            .as_ref()
            .map(|row_id| format!("WHERE {row_id} BETWEEN ? AND ? ORDER BY {row_id}"));
        let parameters = [keys.start(), keys.end()]
            .into_iter()
            .filter(|_| condition.is_some());
        let mut statement = self
            .connection
            .prepare_cached(&table.format_query(condition.as_deref().unwrap_or_default()))?;
        let mut rows = statement.query(params_from_iter(parameters))?;
        while let Some(row) = rows.next()? {
            let (key, values) = table.convert_row(row)?;
            visit(key, values)?;
        }
        Ok(())
    }

    /// Returns the values that [`TableSchema::format_key_condition`] takes for the row `key`.
    pub fn locate_row(&self, table: &TableSchema, key: Key) -> Result<Option<Row>> {
        if table.row_id.is_some() {
            return Ok(Some(vec![Value::Integer(key)]));
        }
        if table.hashed_keys.get().is_none() {
            if table.tree.row_count > MAX_HASHED_KEYS {
                refuse!(
                    Limit,
                    "table {:?} has no row ids and {} rows, above the limit of {MAX_HASHED_KEYS}",
                    table.name,
                    table.tree.row_count
                );
            }
            let mut keys = HashMap::default();
            self.for_each_row(table, &(Key::MIN..=Key::MAX), |key, values| {
                keys.insert(
                    key,
                    table
                        .primary_key
                        .iter()
                        .map(|index| values[*index].clone())
                        .collect(),
                );
                Ok(())
            })?;
            table.hashed_keys.get_or_init(|| keys);
        }
        Ok(table
            .hashed_keys
            .get()
            .and_then(|keys| keys.get(&key).cloned()))
    }

    pub fn read_row(&self, table: &TableSchema, key: Key) -> Result<Option<Row>> {
        let Some(parameters) = self.locate_row(table, key)? else {
            return Ok(None);
        };
        let sql =
            (table.row_query).get_or_init(|| table.format_query(&table.format_key_condition()));
        let mut statement = self.connection.prepare_cached(sql)?;
        let row = statement.query_row(params_from_iter(parameters), |row| table.convert_row(row));
        Ok(row.optional()?.map(|(_, values)| values))
    }

    /// Returns `columns` of each row of the small ordinary table `name`, or nothing if it lacks any of them.
    pub fn list_rows<const N: usize>(
        &self,
        name: &str,
        columns: [&str; N],
    ) -> Result<Vec<[Value; N]>> {
        let mut rows = Vec::new();
        if let Some(table) = self.tables.get(name)
            && let Some(indexes) = columns
                .iter()
                .map(|name| table.find_column(name))
                .collect::<Option<Vec<_>>>()
        {
            if table.tree.total_bytes > MAX_SCHEMA_BYTES
                || table.tree.row_count > MAX_SCHEMA_BYTES / 16
            {
                refuse!(
                    Limit,
                    "table {name:?} is above the limit of {MAX_SCHEMA_BYTES} bytes"
                );
            }
            self.for_each_row(table, &(Key::MIN..=Key::MAX), |_, values| {
                rows.push(std::array::from_fn(|index| values[indexes[index]].clone()));
                Ok(())
            })?;
        }
        Ok(rows)
    }

    /// Like [`Self::list_rows`], for columns of names.
    pub fn list_names<const N: usize>(
        &self,
        name: &str,
        columns: [&str; N],
    ) -> Result<Vec<[String; N]>> {
        let to_name = |value| match value {
            Value::Text(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
            _ => String::new(),
        };
        Ok(self
            .list_rows(name, columns)?
            .into_iter()
            .map(|row| row.map(to_name))
            .collect())
    }
}

fn read_table_schema(
    connection: &Connection,
    object: SchemaObject,
    tree: Tree,
) -> Result<TableSchema> {
    let SchemaObject { name, sql, .. } = object;
    let (mut columns, mut names, mut primary_key) = (Vec::new(), Vec::new(), Vec::new());
    connection.pragma(None, "table_xinfo", &name, |row| {
        let column = ColumnSchema {
            name: row.get(1)?,
            declared_type: row.get::<_, String>(2)?.to_uppercase(),
        };
        names.push(column.name.to_lowercase());
        if row.get::<_, i64>(6)? == 0 {
            let position = row.get::<_, i64>(5)?;
            primary_key.extend((position > 0).then_some((position, columns.len())));
            columns.push(column);
        }
        Ok(())
    })?;
    primary_key.sort_unstable();
    let mut primary_key = Vec::from_iter(primary_key.into_iter().map(|(_, index)| index));
    let mut has_key_index = false;
    connection.pragma(None, "index_list", &name, |row| {
        has_key_index |= row.get::<_, String>(3)? == "pk";
        Ok(())
    })?;
    let key_column = primary_key
        .pop_if(|_| !has_key_index)
        .map(|index| columns.remove(index).name);
    let unused_name = ["rowid", "_rowid_", "oid"]
        .into_iter()
        .find(|name| !names.iter().any(|other| other == name));
    let row_id = match key_column
        .as_deref()
        .map(quote_name)
        .or(unused_name.map(String::from))
    {
        _ if has_keyword(split_definitions(&sql).1, "WITHOUT") => None,
        None => refuse!(Unreadable, "the columns of table {name:?} hide its row ids"),
        row_id => row_id,
    };
    Ok(TableSchema {
        is_autoincrement: has_keyword(&sql, "AUTOINCREMENT"),
        last_key: tree
            .get_last_key()
            .filter(|_| row_id.is_some())
            .unwrap_or(0)
            .max(0),
        hashed_keys: OnceCell::new(),
        row_query: OnceCell::new(),
        name,
        sql,
        columns,
        key_column,
        primary_key,
        row_id,
        tree,
    })
}
