//! The steps between versions of the history index.

use gannet_core::{MembershipRecord, RepositoryId};
use gannet_sqlite::DatabaseError;
use rusqlite::Connection;

use super::index::{seal, unseal};

/// Rewrites the membership rows of version 1, which repeat the seals of their segments.
pub fn remove_seals(connection: &Connection) -> Result<(), DatabaseError> {
    let mut select = connection.prepare("SELECT id, number, ordinal, value FROM repositories CROSS JOIN membership ON repository = number")?;
    let mut update = connection
        .prepare("UPDATE membership SET value = ?3 WHERE repository = ?1 AND ordinal = ?2")?;
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        let (repository, number, ordinal): (_, u64, u64) =
            (RepositoryId(row.get(0)?), row.get(1)?, row.get(2)?);
        // Decoding drops the seals. A damaged row stays as it is, for a repair to find.
        if let Ok(record) = unseal::<MembershipRecord>(row.get(3)?, &repository, ordinal) {
            update.execute((number, ordinal, seal(&record, &repository, ordinal)))?;
        }
    }
    Ok(())
}
