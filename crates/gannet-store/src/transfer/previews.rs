//! The roots whose previews a relay has. A relay reports them to watches, and a device does not offer them again.

use gannet_core::BlockId;
use rusqlite::Connection;

use super::roots::{get_cursor, store_cursor};
use crate::StoreError;

/// `sequence` counts with the completions. A row is deleted once its root is complete here, or acknowledged.
pub(crate) const PREVIEW_UPGRADE: &str = "
    CREATE TABLE previews (
        repository INTEGER NOT NULL, id BLOB NOT NULL, sequence INTEGER NOT NULL, PRIMARY KEY (repository, id)) WITHOUT ROWID;
    CREATE INDEX previews_by_sequence ON previews (repository, sequence);
";

pub(super) fn insert_previews(
    connection: &Connection,
    repository: i64,
    roots: &[BlockId],
) -> Result<(), StoreError> {
    let mut cursor = get_cursor(connection)?;
    let mut insert = connection.prepare_cached("REPLACE INTO previews VALUES (?1, ?2, ?3)")?;
    for root in roots {
        cursor.advance(root);
        insert.execute((repository, &root.0, cursor.sequence))?;
    }
    store_cursor(connection, &cursor)
}

pub(super) fn contains_previews(
    connection: &Connection,
    repository: i64,
    roots: &[BlockId],
) -> Result<Vec<bool>, StoreError> {
    let mut select =
        connection.prepare_cached("SELECT 1 FROM previews WHERE repository = ?1 AND id = ?2")?;
    (roots.iter())
        .map(|root| Ok(select.exists((repository, &root.0))?))
        .collect()
}

pub(super) fn delete_preview(
    connection: &Connection,
    repository: i64,
    root: &BlockId,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("DELETE FROM previews WHERE repository = ?1 AND id = ?2")?
        .execute((repository, &root.0))?;
    Ok(())
}
