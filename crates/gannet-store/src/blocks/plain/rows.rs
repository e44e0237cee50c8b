//! The index of the plain files.

use gannet_core::{BlockId, RepositoryId};
use rusqlite::{Connection, OptionalExtension};

use super::PlainPart;
use crate::{
    StoreError,
    blocks::{BlockUsage, index::get_repository_number},
};

/// `plain_blocks` has each known block of the tree of `root`. Only a data block that is in the file has a `length`.
/// The row of a root has `linked_mtime` only if a build before 0.5.0 made its file a hard link of a working file.
pub(crate) const PLAIN_UPGRADE: &str = "
    CREATE TABLE plain_blocks (
        repository INTEGER NOT NULL, id BLOB NOT NULL, root BLOB NOT NULL, key BLOB NOT NULL,
        offset INTEGER NOT NULL, size INTEGER NOT NULL, length INTEGER, linked_mtime INTEGER,
        PRIMARY KEY (repository, id)) WITHOUT ROWID;
    CREATE INDEX plain_blocks_by_root ON plain_blocks (repository, root);
    CREATE INDEX plain_blocks_linked ON plain_blocks (repository, linked_mtime) WHERE linked_mtime IS NOT NULL;
";

/// Appends to `$head` the condition on the repository with the id `?1`, and `$tail`.
macro_rules! in_repository {
    ($head:literal, $tail:literal) => {
        concat!(
            $head,
            " WHERE repository = (SELECT number FROM block_repositories WHERE id = ?1) ",
            $tail
        )
    };
}

/// One row of `plain_blocks`.
pub(super) struct Row {
    pub root: BlockId,
    pub part: PlainPart,
    pub length: Option<u64>,
}

fn read_part(row: &rusqlite::Row) -> rusqlite::Result<PlainPart> {
    Ok(PlainPart {
        id: BlockId(row.get(0)?),
        key: row.get(1)?,
        offset: row.get(2)?,
        size: row.get(3)?,
    })
}

/// Adds each of `parts`, given with its root, unless its block has a row.
pub(super) fn insert_parts(
    connection: &Connection,
    repository: &RepositoryId,
    parts: &[(BlockId, PlainPart)],
) -> Result<(), StoreError> {
    let number = get_repository_number(connection, repository)?;
    let mut insert = connection.prepare_cached(
        "INSERT OR IGNORE INTO plain_blocks VALUES (?1, ?2, ?3, ?4, ?5, ?6, NULL, NULL)",
    )?;
    for (root, part) in parts {
        insert.execute((number, part.id.0, root.0, part.key, part.offset, part.size))?;
    }
    Ok(())
}

pub(super) fn find_row(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
) -> Result<Option<Row>, StoreError> {
    let mut select = connection.prepare_cached(in_repository!(
        "SELECT id, key, offset, size, length, root FROM plain_blocks",
        "AND id = ?2"
    ))?;
    let row = select.query_row((repository.0, block.0), |row| {
        Ok(Row {
            part: read_part(row)?,
            length: row.get(4)?,
            root: BlockId(row.get(5)?),
        })
    });
    Ok(row.optional()?)
}

pub(super) fn has_rows(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<bool, StoreError> {
    let select = in_repository!("SELECT 1 FROM plain_blocks", "");
    Ok(connection.prepare_cached(select)?.exists([repository.0])?)
}

pub(super) fn sum_lengths(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<BlockUsage, StoreError> {
    let select = in_repository!(
        "SELECT count(length), ifnull(sum(length), 0) FROM plain_blocks",
        ""
    );
    let (block_count, byte_count) =
        (connection.prepare_cached(select)?).query_row([repository.0], |row| row.try_into())?;
    Ok(BlockUsage {
        block_count,
        byte_count,
    })
}

pub(super) fn list_present(
    connection: &Connection,
    repository: &RepositoryId,
    root: &BlockId,
) -> Result<Vec<(PlainPart, u64)>, StoreError> {
    let mut select = connection.prepare_cached(in_repository!(
        "SELECT id, key, offset, size, length FROM plain_blocks INDEXED BY plain_blocks_by_root",
        "AND root = ?2 AND length IS NOT NULL ORDER BY offset"
    ))?;
    let rows = select.query_map((repository.0, root.0), |row| {
        Ok((read_part(row)?, row.get(4)?))
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

pub(super) fn list_roots(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<Vec<BlockId>, StoreError> {
    let select = in_repository!("SELECT DISTINCT root FROM plain_blocks", "");
    query_roots(connection, repository, select)
}

/// Returns the roots that are neither complete nor wanted.
pub(super) fn list_unused_roots(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<Vec<BlockId>, StoreError> {
    let select = in_repository!(
        "SELECT DISTINCT root FROM plain_blocks p",
        "AND NOT EXISTS (SELECT 1 FROM roots WHERE repository = p.repository AND id = p.root AND tree_bytes > 0)
         AND NOT EXISTS (SELECT 1 FROM wants WHERE repository = p.repository AND id = p.root)"
    );
    query_roots(connection, repository, select)
}

fn query_roots(
    connection: &Connection,
    repository: &RepositoryId,
    select: &str,
) -> Result<Vec<BlockId>, StoreError> {
    Ok(connection
        .prepare_cached(select)?
        .query_map([repository.0], |row| row.get(0).map(BlockId))?
        .collect::<Result<_, _>>()?)
}

/// Returns the roots that have a `linked_mtime`, each with its repository.
pub(super) fn list_linked_roots(
    connection: &Connection,
) -> Result<Vec<(RepositoryId, BlockId)>, StoreError> {
    let mut select = connection.prepare(
        "SELECT r.id, p.id FROM plain_blocks p INDEXED BY plain_blocks_linked
         JOIN block_repositories r ON r.number = p.repository WHERE linked_mtime IS NOT NULL",
    )?;
    let rows = select.query_map([], |row| {
        Ok((RepositoryId(row.get(0)?), BlockId(row.get(1)?)))
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

/// Records whether `block` is in its file, and returns whether it has a row.
pub(super) fn set_length(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
    length: Option<u64>,
) -> Result<bool, StoreError> {
    let update = in_repository!("UPDATE plain_blocks SET length = ?3", "AND id = ?2");
    Ok((connection.prepare_cached(update)?).execute((repository.0, block.0, length))? > 0)
}

/// Returns the length of `block` if it was in its file, or else 0.
pub(super) fn delete_block(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
) -> Result<u64, StoreError> {
    let delete = in_repository!(
        "DELETE FROM plain_blocks",
        "AND id = ?2 RETURNING ifnull(length, 0)"
    );
    let length =
        (connection.prepare_cached(delete)?).query_row((repository.0, block.0), |row| row.get(0));
    Ok(length.optional()?.unwrap_or(0))
}

pub(super) fn delete_root(
    connection: &Connection,
    repository: &RepositoryId,
    root: &BlockId,
) -> Result<(), StoreError> {
    let delete = in_repository!(
        "DELETE FROM plain_blocks INDEXED BY plain_blocks_by_root",
        "AND root = ?2"
    );
    Ok(_ = (connection.prepare_cached(delete)?).execute((repository.0, root.0))?)
}
