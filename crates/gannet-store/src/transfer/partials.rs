//! The received prefixes of blocks whose transfer was interrupted.

use gannet_core::{
    BlockId, PeerKey,
    block::compute_block_id,
    transfer::{MAX_PARTIAL_BLOCKS, PartialBlock},
};
use rusqlite::{Connection, params};

use crate::StoreError;

pub(super) fn replace_partial(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
    partial: Option<&PartialBlock>,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("DELETE FROM partial_blocks WHERE repository = ?1 AND id = ?2")?
        .execute((repository, &id.0))?;
    let Some(PartialBlock { prefix, source }) = partial else {
        return Ok(());
    };
    connection
        .prepare_cached("INSERT INTO partial_blocks VALUES (NULL, ?1, ?2, ?3, ?4, ?5)")?
        .execute(params![
            repository,
            id.0,
            source.map(|source| source.0),
            compute_block_id(prefix).0,
            prefix
        ])?;
    connection
        .prepare_cached(
            "DELETE FROM partial_blocks WHERE number IN (
                SELECT number FROM partial_blocks WHERE repository = ?1 ORDER BY number DESC LIMIT -1 OFFSET ?2)",
        )?
        .execute([repository, MAX_PARTIAL_BLOCKS as i64])?;
    Ok(())
}

pub(super) fn read_partials(
    connection: &Connection,
    repository: i64,
    ids: &[BlockId],
) -> Result<Vec<(BlockId, PartialBlock)>, StoreError> {
    let mut select =
        connection.prepare_cached("SELECT id, number FROM partial_blocks WHERE repository = ?1")?;
    let mut rows = select.query([repository])?;
    let mut partials = Vec::new();
    while let Some(row) = rows.next()? {
        let id = BlockId(row.get(0)?);
        if !ids.contains(&id) {
            continue;
        }
        let (source, checksum, prefix): (Option<_>, _, Vec<u8>) = connection
            .prepare_cached(
                "SELECT source, checksum, prefix FROM partial_blocks WHERE number = ?1",
            )?
            .query_row([row.get::<_, i64>(1)?], |row| row.try_into())?;
        // Without the checksum, damage on this disk would be blamed on the source.
        if compute_block_id(&prefix) == BlockId(checksum) {
            let partial = PartialBlock {
                prefix,
                source: source.map(PeerKey),
            };
            partials.push((id, partial));
        }
    }
    Ok(partials)
}
