//! Records that failed a read and lost their index row. The failure may be transient, so compaction
//! keeps their bytes until a read has succeeded, and intact ones are indexed again.

use std::{fs::File, io, ops::Range};

use gannet_core::{
    BlockId, RepositoryId,
    block::{MAX_BLOCK_BYTES, compute_block_id},
};
use gannet_platform::FileExt;
use rusqlite::{Connection, OptionalExtension};

use super::{
    BlockStore,
    compaction::{Records, mark_number_sparse, mark_sparse},
    index::{self, BlockLocation, BlockRecord},
    pack::{BLOCK_HEADER_BYTES, Pack},
};
use crate::{StoreError, transfer::registration::require_registration};

/// Turns format version 4 into 5.
pub(super) const VERSION_5_UPGRADE: &str = "
    CREATE TABLE dropped_records (
        repository BLOB NOT NULL, id BLOB NOT NULL, pack INTEGER NOT NULL, offset INTEGER NOT NULL,
        length INTEGER NOT NULL, PRIMARY KEY (repository, id)) WITHOUT ROWID;
";

/// Turns format version 5 into 6. A row says that `pack` may have a damaged or torn copy of a block,
/// which must be erased with that block.
pub(super) const VERSION_6_UPGRADE: &str = "
    CREATE TABLE damaged_copies (
        repository BLOB NOT NULL, id BLOB NOT NULL, pack INTEGER NOT NULL,
        PRIMARY KEY (repository, id, pack)) WITHOUT ROWID;
";

/// The repository of the dropped records that only cover an unreadable range.
const PLACEHOLDER_REPOSITORY: RepositoryId = RepositoryId([0; 32]);

impl BlockStore {
    /// Reads each dropped record again, indexes it if it is intact, and forgets it if it is not.
    /// One that is still unreadable, or whose pack has a writer, stays.
    pub(super) fn recover_dropped_records(&self) -> Result<(), StoreError> {
        let packs: Vec<Pack> = self.get_index().read(|connection| {
            let mut select = connection.prepare_cached(
                "SELECT p.number, p.volume, v.path, p.name FROM packs p CROSS JOIN volumes v ON v.number = p.volume
                 WHERE p.number IN (SELECT pack FROM dropped_records) AND v.is_online",
            )?;
            let rows = select.query_map([], Pack::from_row)?;
            Ok::<_, StoreError>(rows.collect::<Result<_, _>>()?)
        })?;
        for pack in packs {
            let Ok(Some(lease)) = self.try_lease_pack(&pack) else {
                continue;
            };
            let dropped = self.list_dropped_records(&pack)?;
            let dropped_count = dropped.len();
            let mut outcomes =
                Vec::from_iter(dropped.into_iter().filter_map(|(repository, record)| {
                    let location = BlockLocation {
                        pack: pack.clone(),
                        record,
                    };
                    Some((
                        repository,
                        record,
                        check_record(&lease.file.0, &location).ok()?,
                    ))
                }));
            if outcomes.len() < dropped_count {
                // The others may be parts of a record that includes the unreadable bytes.
                outcomes.retain(|(.., is_intact)| *is_intact);
            } else if outcomes.iter().any(|(.., is_intact)| !is_intact) {
                self.reindex_on_mismatch(&lease, 0..lease.indexed_length)?;
            }
            if outcomes.is_empty() {
                continue;
            }
            self.get_index().write(|connection| {
                for (repository, record, is_intact) in &outcomes {
                    // An erasure may have removed the row meanwhile.
                    if remove_dropped(connection, repository, &record.id)?.is_some()
                        && *is_intact
                        && !index::has_block(connection, repository, &record.id)?
                    {
                        index::insert_blocks(connection, repository, &pack, [record])?;
                        let number = index::get_repository_number(connection, repository)?;
                        require_registration(connection, number)?;
                    } else if *is_intact {
                        mark_sparse(connection, &pack)?;
                    }
                }
                Ok::<_, StoreError>(())
            })?;
        }
        Ok(())
    }

    pub(super) fn list_dropped_records(&self, pack: &Pack) -> Result<Records, StoreError> {
        self.get_index().read(|connection| {
            let mut select = connection.prepare_cached(
                "SELECT repository, id, offset, length FROM dropped_records WHERE pack = ?1",
            )?;
            let rows = select.query_map([pack.number], |row| {
                let (id, offset, length) = (BlockId(row.get(1)?), row.get(2)?, row.get(3)?);
                Ok((
                    RepositoryId(row.get(0)?),
                    BlockRecord { id, offset, length },
                ))
            })?;
            Ok(rows.collect::<Result<_, _>>()?)
        })
    }
}

pub(super) fn insert_dropped(
    connection: &Connection,
    repository: &RepositoryId,
    pack: &Pack,
    record: &BlockRecord,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("REPLACE INTO dropped_records VALUES (?1, ?2, ?3, ?4, ?5)")?
        .execute((
            &repository.0,
            &record.id.0,
            pack.number,
            record.offset,
            record.length,
        ))?;
    if *repository != PLACEHOLDER_REPOSITORY {
        insert_damaged_copy(connection, repository, pack, &record.id)?;
    }
    Ok(())
}

pub(super) fn insert_damaged_copy(
    connection: &Connection,
    repository: &RepositoryId,
    pack: &Pack,
    block: &BlockId,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("INSERT OR IGNORE INTO damaged_copies VALUES (?1, ?2, ?3)")?
        .execute((&repository.0, &block.0, pack.number))?;
    Ok(())
}

/// Records that `pack` has bytes without a header, which may be a copy of any block.
pub(super) fn insert_headerless_copy(
    connection: &Connection,
    pack: &Pack,
) -> Result<(), StoreError> {
    insert_damaged_copy(connection, &PLACEHOLDER_REPOSITORY, pack, &BlockId::ZERO)
}

/// Has the next compaction remove every damaged copy of `block`, and those without a header.
pub(crate) fn erase_damaged_copies(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
) -> Result<(), StoreError> {
    let pack_numbers: Vec<i64> = connection
        .prepare_cached(
            "DELETE FROM damaged_copies WHERE (repository = ?1 AND id = ?2)
             OR (repository = zeroblob(32) AND id = zeroblob(32)) RETURNING pack",
        )?
        .query_map((&repository.0, &block.0), |row| row.get(0))?
        .collect::<Result<_, _>>()?;
    (pack_numbers.into_iter()).try_for_each(|number| mark_number_sparse(connection, number))
}

/// Covers `range` of `pack`, whose records a scan could not read, with dropped records that match no block.
/// Once they are readable, the pack is scanned again.
pub(super) fn insert_unreadable_range(
    connection: &Connection,
    pack: &Pack,
    range: &Range<u64>,
) -> Result<(), StoreError> {
    for offset in range.clone().step_by(MAX_BLOCK_BYTES) {
        let record = BlockRecord {
            id: compute_block_id(format!("{} {offset}", pack.number).as_bytes()),
            offset,
            length: ((range.end - offset).saturating_sub(BLOCK_HEADER_BYTES))
                .min(MAX_BLOCK_BYTES as u64),
        };
        insert_dropped(connection, &PLACEHOLDER_REPOSITORY, pack, &record)?;
    }
    Ok(())
}

/// Forgets the dropped record of `block`, and returns the number of its pack.
pub(crate) fn remove_dropped(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
) -> Result<Option<i64>, StoreError> {
    Ok(connection
        .prepare_cached(
            "DELETE FROM dropped_records WHERE repository = ?1 AND id = ?2 RETURNING pack",
        )?
        .query_row((&repository.0, &block.0), |row| row.get(0))
        .optional()?)
}

/// Returns whether `file` has the block at `location`, or an error if that is unknown.
fn check_record(file: &File, location: &BlockLocation) -> io::Result<bool> {
    let Some(range) = location.get_data_range() else {
        return Ok(false);
    };
    let mut bytes = vec![0; location.record.length as usize];
    match file.read_exact_at(&mut bytes, range.start) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| compute_block_id(&bytes) == location.record.id),
    }
}
