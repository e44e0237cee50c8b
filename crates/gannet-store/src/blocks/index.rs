//! The block index: locations and usage counters.

use std::ops::Range;

use gannet_core::{BlockId, RepositoryId, block::MAX_BLOCK_BYTES};
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::{
    BlockUsage,
    pack::{BLOCK_HEADER_BYTES, Pack},
};
use crate::StoreError;

pub(super) const SCHEMA: &str = "
    CREATE TABLE volumes (
        number INTEGER PRIMARY KEY, marker TEXT NOT NULL UNIQUE, path TEXT NOT NULL,
        is_online INTEGER NOT NULL, block_count INTEGER NOT NULL DEFAULT 0, byte_count INTEGER NOT NULL DEFAULT 0);
    CREATE TABLE packs (
        number INTEGER PRIMARY KEY AUTOINCREMENT, volume INTEGER NOT NULL, name TEXT NOT NULL,
        length INTEGER NOT NULL DEFAULT 0, is_full INTEGER NOT NULL DEFAULT 0, block_count INTEGER NOT NULL DEFAULT 0,
        UNIQUE (volume, name));
    CREATE INDEX open_packs ON packs (volume) WHERE is_full = 0;
    CREATE TABLE block_repositories (number INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE);
    CREATE TABLE blocks (
        repository INTEGER NOT NULL, id BLOB NOT NULL, pack INTEGER NOT NULL, offset INTEGER NOT NULL,
        length INTEGER NOT NULL, PRIMARY KEY (repository, id)) WITHOUT ROWID;
    CREATE TABLE block_usage (
        repository INTEGER NOT NULL, volume INTEGER NOT NULL, block_count INTEGER NOT NULL,
        byte_count INTEGER NOT NULL, PRIMARY KEY (repository, volume)) WITHOUT ROWID;
    CREATE TABLE scrub_position (only_row INTEGER PRIMARY KEY, repository BLOB NOT NULL, block BLOB NOT NULL);
";

/// The joins from a repository id to its blocks, their packs and their volumes.
macro_rules! select_blocks {
    ($columns:literal, $condition:literal) => {
        concat!(
            "SELECT ",
            $columns,
            " FROM block_repositories r CROSS JOIN blocks b ON b.repository = r.number
             CROSS JOIN packs p ON p.number = b.pack CROSS JOIN volumes v ON v.number = p.volume
             WHERE r.id = ?1 AND ",
            $condition
        )
    };
}

/// Where a block's record is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct BlockLocation {
    pub pack: Pack,
    pub record: BlockRecord,
}

/// A block's record within a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BlockRecord {
    pub id: BlockId,
    /// The offset of the record's header.
    pub offset: u64,
    /// The length of the block, without the header.
    pub length: u64,
}

impl BlockRecord {
    /// Returns the offset after the record's last byte.
    pub fn get_end(&self) -> u64 {
        (self.offset).saturating_add(BLOCK_HEADER_BYTES + self.length)
    }
}

impl BlockLocation {
    /// Returns the range of the block's bytes in the pack, or `None` if the index row is implausible.
    pub fn get_data_range(&self) -> Option<Range<u64>> {
        let BlockRecord { offset, length, .. } = self.record;
        let start = offset + BLOCK_HEADER_BYTES;
        (length <= MAX_BLOCK_BYTES as u64 && offset < 1 << 40).then(|| start..start + length)
    }
}

pub(crate) fn has_block(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
) -> Result<bool, StoreError> {
    let mut statement = connection.prepare_cached(select_blocks!(
        "1",
        "b.id = ?2 AND v.is_online UNION ALL
         SELECT 1 FROM block_repositories r CROSS JOIN sealed_blocks b ON b.repository = r.number
         CROSS JOIN sealed_packs p ON p.number = b.pack CROSS JOIN volumes v ON v.number = p.volume
         WHERE r.id = ?1 AND b.id = ?2 AND NOT b.is_lost AND v.is_online"
    ))?;
    Ok(statement.exists((&repository.0, &block.0))?)
}

/// Returns whether the index has `block` on an offline volume.
pub(super) fn is_offline(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
) -> Result<bool, StoreError> {
    Ok(find_row(connection, repository, block)?.is_some_and(|(_, is_online)| !is_online))
}

/// Finds a block on an online volume.
pub(crate) fn find_block(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
) -> Result<Option<BlockLocation>, StoreError> {
    let row = find_row(connection, repository, block)?;
    Ok(row.and_then(|(location, is_online)| is_online.then_some(location)))
}

pub(crate) fn list_blocks(
    connection: &Connection,
    repository: &RepositoryId,
    after: Option<&BlockId>,
    limit: usize,
) -> Result<Vec<(BlockId, u64)>, StoreError> {
    let mut statement = connection.prepare_cached(select_blocks!(
        "b.id, b.length",
        "b.id > ?2 AND v.is_online ORDER BY b.id"
    ))?;
    let after = after.map_or(&[][..], |block| &block.0);
    let rows = statement.query_map((&repository.0, after), |row| {
        Ok((BlockId(row.get(0)?), row.get(1)?))
    })?;
    Ok(rows.take(limit).collect::<Result<_, _>>()?)
}

/// Returns the records of `repository` in `pack`, in ascending order of offset.
pub(super) fn list_pack_records(
    connection: &Connection,
    repository: &RepositoryId,
    pack: &Pack,
) -> Result<Vec<BlockRecord>, StoreError> {
    let mut statement = connection.prepare_cached(select_blocks!(
        "b.id, abs(b.offset), abs(b.length)",
        "b.pack = ?2 AND v.is_online ORDER BY 2"
    ))?;
    let rows = statement.query_map((&repository.0, pack.number), |row| {
        Ok(BlockRecord {
            id: BlockId(row.get(0)?),
            offset: row.get(1)?,
            length: row.get(2)?,
        })
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

pub(super) fn list_repositories(connection: &Connection) -> Result<Vec<RepositoryId>, StoreError> {
    let mut statement =
        connection.prepare_cached("SELECT id FROM block_repositories ORDER BY id")?;
    let rows = statement.query_map([], |row| row.get(0).map(RepositoryId))?;
    Ok(rows.collect::<Result<_, _>>()?)
}

/// Names durable records of `pack`, and returns those whose block was already held.
pub(super) fn insert_blocks<'a>(
    connection: &Connection,
    repository: &RepositoryId,
    pack: &Pack,
    records: impl IntoIterator<Item = &'a BlockRecord>,
) -> Result<Vec<BlockRecord>, StoreError> {
    let number = get_repository_number(connection, repository)?;
    let mut insert =
        connection.prepare_cached("INSERT OR IGNORE INTO blocks VALUES (?1, ?2, ?3, ?4, ?5)")?;
    let mut duplicates = Vec::new();
    let (mut block_count, mut byte_count) = (0, 0);
    for record in records {
        let row = params![
            number,
            record.id.0,
            pack.number,
            record.offset,
            record.length
        ];
        if insert.execute(row)? == 0 {
            if has_block(connection, repository, &record.id)? {
                duplicates.push(*record);
                continue;
            }
            // The earlier copy is on a lost volume.
            if let Some(earlier) = remove_block(connection, repository, &record.id)? {
                super::compaction::mark_sparse(connection, &earlier.pack)?;
            }
            insert.execute(row)?;
        }
        block_count += 1;
        byte_count += record.length as i64;
    }
    if block_count > 0 {
        add_usage(connection, number, pack, block_count, byte_count)?;
    }
    Ok(duplicates)
}

/// Removes a block's row, and returns where the block was. The caller then calls [`record_loss`] or adds another copy.
pub(crate) fn remove_block(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
) -> Result<Option<BlockLocation>, StoreError> {
    let location = find_row(connection, repository, block)?.map(|(location, _)| location);
    let number = get_repository_number(connection, repository)?;
    connection
        .prepare_cached("DELETE FROM blocks WHERE repository = ?1 AND id = ?2")?
        .execute((number, &block.0))?;
    if let Some(location) = &location {
        add_usage(
            connection,
            number,
            &location.pack,
            -1,
            -(location.record.length as i64),
        )?;
    }
    Ok(location)
}

/// Has the repository's roots rechecked, which invalidates their acknowledgements. Every transaction that loses or deletes a block calls it.
pub(super) fn record_loss(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<(), StoreError> {
    crate::transfer::mark_damaged(connection, get_repository_number(connection, repository)?)
}

pub(crate) fn get_usage(connection: &Connection) -> Result<BlockUsage, StoreError> {
    let mut statement = connection
        .prepare_cached("SELECT sum(block_count), sum(byte_count) FROM volumes WHERE is_online")?;
    Ok(statement.query_row([], read_usage)?)
}

pub(crate) fn get_repository_usage(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<BlockUsage, StoreError> {
    let mut statement = connection.prepare_cached(
        "SELECT sum(u.block_count), sum(u.byte_count) FROM block_usage u JOIN volumes v ON v.number = u.volume
         WHERE u.repository = (SELECT number FROM block_repositories WHERE id = ?1) AND v.is_online",
    )?;
    Ok(statement.query_row([&repository.0], read_usage)?)
}

/// Recomputes every counter from the block rows. It reads the whole index.
pub(super) fn recount_usage(connection: &Connection) -> Result<(), StoreError> {
    Ok(connection.execute_batch(
        "DELETE FROM blocks WHERE pack NOT IN (SELECT number FROM packs);
         DELETE FROM block_usage;
         DELETE FROM sealed_usage;
         DELETE FROM sealed_blocks WHERE pack NOT IN (SELECT number FROM sealed_packs);
         UPDATE sealed_packs SET row_count = 0, lost_count = 0, byte_count = 0;
         UPDATE sealed_packs SET (row_count, lost_count, byte_count) = (counts.total, counts.lost, counts.bytes) FROM (
             SELECT pack, count(*) AS total, sum(is_lost) AS lost, sum(iif(is_lost, 0, length)) AS bytes
             FROM sealed_blocks GROUP BY pack) AS counts WHERE counts.pack = sealed_packs.number;
         INSERT INTO sealed_usage SELECT repository, volume, sum(byte_count) FROM sealed_packs GROUP BY 1, 2;
         INSERT INTO block_usage SELECT repository, volume, sum(block_count), sum(byte_count) FROM (
             SELECT b.repository, p.volume, count(*) AS block_count, sum(b.length) AS byte_count
             FROM blocks b JOIN packs p ON p.number = b.pack GROUP BY 1, 2
             UNION ALL SELECT repository, volume, row_count - lost_count, byte_count FROM sealed_packs) GROUP BY 1, 2;
         UPDATE volumes SET (block_count, byte_count) = (
             SELECT ifnull(sum(block_count), 0), ifnull(sum(byte_count), 0) FROM block_usage WHERE volume = volumes.number);
         UPDATE packs SET block_count = 0;
         UPDATE packs SET block_count = counts.total
             FROM (SELECT pack, count(*) AS total FROM blocks GROUP BY pack) AS counts WHERE counts.pack = packs.number;",
    )?)
}

fn find_row(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
) -> Result<Option<(BlockLocation, bool)>, StoreError> {
    let mut statement = connection.prepare_cached(select_blocks!(
        "p.number, p.volume, v.path, p.name, b.offset, b.length, v.is_online",
        "b.id = ?2"
    ))?;
    let row = statement.query_row((&repository.0, &block.0), |row| {
        let record = BlockRecord {
            id: *block,
            offset: row.get::<_, i64>(4)?.unsigned_abs(),
            length: row.get::<_, i64>(5)?.unsigned_abs(),
        };
        Ok((
            BlockLocation {
                pack: Pack::from_row(row)?,
                record,
            },
            row.get(6)?,
        ))
    });
    Ok(row.optional()?)
}

/// Returns the short key of `repository`, and assigns one on first use.
pub(crate) fn get_repository_number(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<i64, StoreError> {
    let mut select =
        connection.prepare_cached("SELECT number FROM block_repositories WHERE id = ?1")?;
    match select
        .query_row([&repository.0], |row| row.get(0))
        .optional()?
    {
        Some(number) => Ok(number),
        None => Ok(connection
            .prepare_cached("INSERT INTO block_repositories (id) VALUES (?1)")?
            .insert([&repository.0])?),
    }
}

fn add_usage(
    connection: &Connection,
    repository_number: i64,
    pack: &Pack,
    block_count: i64,
    byte_count: i64,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("UPDATE packs SET block_count = block_count + ?2 WHERE number = ?1")?
        .execute([pack.number, block_count])?;
    let volume = pack.volume;
    add_volume_usage(
        connection,
        repository_number,
        volume,
        block_count,
        byte_count,
    )
}

pub(super) fn add_volume_usage(
    connection: &Connection,
    repository_number: i64,
    volume: i64,
    block_count: i64,
    byte_count: i64,
) -> Result<(), StoreError> {
    connection
        .prepare_cached(
            "INSERT INTO block_usage VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT DO UPDATE SET block_count = block_count + ?3, byte_count = byte_count + ?4",
        )?
        .execute([repository_number, volume, block_count, byte_count])?;
    connection
        .prepare_cached("UPDATE volumes SET block_count = block_count + ?2, byte_count = byte_count + ?3 WHERE number = ?1")?
        .execute([volume, block_count, byte_count])?;
    Ok(())
}

fn read_usage(row: &Row) -> rusqlite::Result<BlockUsage> {
    let read_sum = |column| {
        Ok::<_, rusqlite::Error>(row.get::<_, Option<i64>>(column)?.unwrap_or(0).max(0) as u64)
    };
    Ok(BlockUsage {
        block_count: read_sum(0)?,
        byte_count: read_sum(1)?,
    })
}
