//! The index of the spool's copies: objects in the bucket with new blocks of many repositories.
//!
//! Each entry of a copy has a row until the copy is deleted, also once its block is sealed, so that an erasure finds it.

use gannet_core::{BlockId, RepositoryId, block::VerifiedBlock};
use rusqlite::{Connection, Row};

use super::spool::release_spooled_block;
use crate::{
    BlockStore, StoreError,
    blocks::index::{self, get_repository_number},
    transfer::{registration::require_registration, withdrawn::MAX_CHANGED_ROWS},
};

/// Adds the entries of the copies. A copy with an outdated entry must be replaced.
pub(crate) const COPY_UPGRADE: &str = "
    CREATE TABLE copied_blocks (
        repository INTEGER NOT NULL, id BLOB NOT NULL, object INTEGER NOT NULL, is_outdated INTEGER NOT NULL,
        PRIMARY KEY (repository, id, object)) WITHOUT ROWID;
    CREATE INDEX copied_blocks_by_object ON copied_blocks (object);
    CREATE INDEX outdated_copies ON copied_blocks (object) WHERE is_outdated;
";

impl BlockStore {
    /// Returns the numbers of the copies, ascending.
    pub fn list_copies(&self) -> Result<Vec<u64>, StoreError> {
        let select = "WITH RECURSIVE copies (number) AS (
                SELECT min(object) FROM copied_blocks UNION ALL
                SELECT (SELECT min(object) FROM copied_blocks WHERE object > number) FROM copies WHERE number NOTNULL)
            SELECT number FROM copies WHERE number NOTNULL";
        self.query_rows(select, [], |row| row.get(0))
    }

    /// Returns each copy that must be replaced, with each repository whose entries are the cause.
    pub fn list_outdated_copies(&self) -> Result<Vec<(u64, RepositoryId)>, StoreError> {
        let select = "SELECT DISTINCT object, r.id FROM copied_blocks INDEXED BY outdated_copies
            CROSS JOIN block_repositories r ON r.number = repository WHERE is_outdated";
        self.query_rows(select, [], |row| {
            Ok((row.get(0)?, RepositoryId(row.get(1)?)))
        })
    }

    /// Returns up to `limit` blocks of the copy `object` that are neither erased nor in a sealed pack of the bucket.
    pub fn list_needed_blocks(
        &self,
        object: u64,
        limit: u32,
    ) -> Result<Vec<(RepositoryId, BlockId)>, StoreError> {
        let select = "SELECT r.id, c.id FROM copied_blocks c INDEXED BY copied_blocks_by_object
            CROSS JOIN block_repositories r ON r.number = c.repository
            WHERE c.object = ?1 AND NOT c.is_outdated AND NOT EXISTS (
                SELECT 1 FROM sealed_blocks b CROSS JOIN sealed_packs p ON p.number = b.pack
                WHERE b.repository = c.repository AND b.id = c.id AND NOT b.is_lost AND p.volume = ?3) LIMIT ?2";
        let read_row = |row: &Row| Ok((RepositoryId(row.get(0)?), BlockId(row.get(1)?)));
        self.query_rows(select, (object, limit, super::BUCKET_VOLUME), read_row)
    }

    /// Returns the spooled blocks of `repository` that no copy has, with their lengths.
    pub fn list_uncopied_blocks(
        &self,
        repository: &RepositoryId,
    ) -> Result<Vec<(BlockId, u64)>, StoreError> {
        let select = "SELECT b.id, abs(b.length) FROM block_repositories r
            CROSS JOIN blocks b ON b.repository = r.number CROSS JOIN packs p ON p.number = b.pack
            CROSS JOIN volumes v ON v.number = p.volume WHERE r.id = ?1 AND v.is_online AND NOT EXISTS (
                SELECT 1 FROM copied_blocks c WHERE c.repository = b.repository AND c.id = b.id AND NOT c.is_outdated)";
        self.query_rows(select, [&repository.0], |row| {
            Ok((BlockId(row.get(0)?), row.get(1)?))
        })
    }

    /// Indexes `entries`, each a copy's number and one of its blocks. If this relay has just written them, those
    /// that it no longer holds were erased meanwhile.
    pub fn add_copied_blocks(
        &self,
        entries: &[(u64, RepositoryId, BlockId)],
        origin: super::PackOrigin,
    ) -> Result<(), StoreError> {
        entries
            .chunks(super::moves::MAX_INSERTED_ROWS)
            .try_for_each(|page| {
                self.get_index().write(|connection| {
                    let mut insert = connection.prepare_cached(
                        "INSERT OR IGNORE INTO copied_blocks VALUES (?1, ?2, ?3, ?4)",
                    )?;
                    for (object, repository, block) in page {
                        let is_erased = self.get_refused_repositories().read().contains(repository)
                            || (origin == super::PackOrigin::Written
                                && !index::has_block(connection, repository, block)?);
                        let number = get_repository_number(connection, repository)?;
                        insert.execute((number, &block.0, object, is_erased))?;
                    }
                    Ok(())
                })
            })
    }

    /// Deletes the rows of the copy `object`.
    pub fn delete_copy(&self, object: u64) -> Result<(), StoreError> {
        let delete = "DELETE FROM copied_blocks WHERE (repository, id, object) IN (
            SELECT repository, id, object FROM copied_blocks WHERE object = ?1 LIMIT ?2)";
        let delete_page = |connection: &Connection| {
            Ok::<_, StoreError>(connection.execute(delete, (object, MAX_CHANGED_ROWS))?)
        };
        while self
            .get_index()
            .write(|connection| delete_page(connection))?
            == MAX_CHANGED_ROWS
        {}
        Ok(())
    }

    /// Returns, for each of `blocks`, whether a copy has it, and it is neither erased nor held.
    pub fn are_restorable(
        &self,
        repository: &RepositoryId,
        blocks: &[BlockId],
    ) -> Result<Vec<bool>, StoreError> {
        self.read_repository(repository, |connection, number| {
            let is_restorable = |block| {
                Ok(!index::has_block(connection, repository, block)?
                    && has_current_copy(connection, number, block)?)
            };
            blocks.iter().map(is_restorable).collect()
        })
    }

    /// Returns `blocks` from their copies to the spool, and has the copies of the `unreadable` ones replaced.
    /// [`Self::register_roots`] is due afterwards.
    pub fn restore_copied_blocks(
        &self,
        repository: &RepositoryId,
        blocks: &[VerifiedBlock],
        unreadable: &[BlockId],
    ) -> Result<(), StoreError> {
        // After a crash that follows the next step, nothing else would show that it is due.
        self.write_repository(repository, require_registration)?;
        self.put_blocks(repository, blocks)?;
        self.write_repository(repository, |connection, number| {
            for id in blocks.iter().map(VerifiedBlock::get_id) {
                // It was erased during its download.
                if !has_current_copy(connection, number, &id)? {
                    release_spooled_block(connection, (repository, number), &id)?;
                }
            }
            (unreadable.iter()).try_for_each(|id| mark_copies_outdated(connection, number, id))?;
            require_registration(connection, number)
        })
    }
}

/// Makes the copies of `block` due for replacement.
pub(super) fn mark_copies_outdated(
    connection: &Connection,
    repository: i64,
    block: &BlockId,
) -> Result<(), StoreError> {
    connection
        .prepare_cached(
            "UPDATE copied_blocks SET is_outdated = 1 WHERE repository = ?1 AND id = ?2",
        )?
        .execute((repository, &block.0))?;
    Ok(())
}

fn has_current_copy(
    connection: &Connection,
    repository: i64,
    block: &BlockId,
) -> Result<bool, StoreError> {
    let select =
        "SELECT 1 FROM copied_blocks WHERE repository = ?1 AND id = ?2 AND NOT is_outdated";
    Ok((connection.prepare_cached(select)?).exists((repository, &block.0))?)
}
