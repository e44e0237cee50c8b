//! The roots to fetch, in the order of their classes.

use std::collections::HashSet;

use gannet_core::{
    BlockId, RepositoryId, TransferClass,
    block::{BlockLink, MAX_TREE_BYTES},
    transfer::{Want, WantKey, WantedRoot},
};
use rusqlite::{Connection, Row};

use super::{
    remotes::list_holders,
    want_updates::delete_sources,
    watches::{forget_root, list_lacking_remotes},
};
use crate::{BlockStore, StoreError};

/// Adds `class`, an index of [`TransferClass::ALL`], and [`WantedRoot::successor`] to `wants`.
pub(crate) const CLASS_UPGRADE: &str = "
    CREATE TABLE classified_wants (
        repository INTEGER NOT NULL, id BLOB NOT NULL, bytes INTEGER NOT NULL, is_repair INTEGER NOT NULL,
        class INTEGER NOT NULL, successor BLOB, PRIMARY KEY (repository, class, bytes, id)) WITHOUT ROWID;
    INSERT INTO classified_wants SELECT *, 3, NULL FROM wants;
    DROP TABLE wants;
    ALTER TABLE classified_wants RENAME TO wants;
    CREATE UNIQUE INDEX wants_by_id ON wants (repository, id);
    CREATE INDEX wants_by_successor ON wants (repository, successor) WHERE successor IS NOT NULL;
";

/// Spares each commit a scan of the wants.
pub(crate) const REPAIR_UPGRADE: &str =
    "CREATE INDEX repair_wants ON wants (repository, is_repair) WHERE is_repair;";

impl BlockStore {
    /// Returns the bytes of the blocks of `root` that are not held, or `None` without its top block.
    /// A missing manifest or base counts with its whole tree.
    pub fn measure_missing_bytes(
        &self,
        repository: &RepositoryId,
        root: BlockId,
    ) -> Result<Option<u64>, StoreError> {
        let (mut stack, mut visited) = (vec![BlockLink::for_root(root, 0)], HashSet::new());
        let mut missing_bytes = 0u64;
        while let Some(link) = stack.pop() {
            if !visited.insert(link.id) {
                continue;
            }
            let is_held = match link.is_leaf() {
                true => self.has_block(repository, &link.id)?,
                false => (self.read_intact_block(repository, &link.id)?)
                    .map(|block| stack.extend(block.list_links(link.level)))
                    .is_some(),
            };
            match is_held {
                false if link.id == root => return Ok(None),
                false => missing_bytes = missing_bytes.saturating_add(link.tree_bytes),
                true => {}
            }
        }
        Ok(Some(missing_bytes))
    }

    /// Returns the roots of `repository` that are wanted, but not as damaged content.
    pub fn list_wanted_ids(
        &self,
        repository: &RepositoryId,
    ) -> Result<HashSet<BlockId>, StoreError> {
        self.read_repository(repository, |connection, number| {
            Ok(connection
                .prepare_cached("SELECT id FROM wants WHERE repository = ?1 AND NOT is_repair")?
                .query_map([number], |row| row.get(0).map(BlockId))?
                .collect::<Result<_, _>>()?)
        })
    }
}

pub(super) fn list_wants(
    connection: &Connection,
    repository: i64,
    after: Option<WantKey>,
    limit: usize,
) -> Result<Vec<WantedRoot>, StoreError> {
    let (class, bytes, id) = encode_key(after);
    let mut select = connection.prepare_cached(
        "SELECT id, bytes, class, successor FROM wants
         WHERE repository = ?1 AND (class, bytes, id) > (?2, ?3, ?4) ORDER BY class, bytes, id",
    )?;
    let rows = select.query_map((repository, class, bytes, id), read_want)?;
    Ok(rows.take(limit).collect::<Result<_, _>>()?)
}

/// Returns the columns `class, bytes, id` of `key`, or without one, values that precede every want.
pub(super) fn encode_key(key: Option<WantKey>) -> (i8, u64, [u8; 32]) {
    key.map_or((-1, 0, [0; 32]), |(class, bytes, id)| {
        (class as i8, bytes, id.0)
    })
}

/// Adds to each of `roots` what is known of its holders.
pub(super) fn describe_wants(
    connection: &Connection,
    repository: i64,
    roots: Vec<WantedRoot>,
) -> Result<Vec<Want>, StoreError> {
    let describe_want = |root: WantedRoot| {
        Ok(Want {
            root,
            holders: list_holders(connection, repository, &root.id, false)?,
            lacking_remotes: list_lacking_remotes(connection, repository, &root.id)?,
            is_preview_only: false,
            has_fallback: has_fallback(connection, repository, &root.id)?,
        })
    };
    roots.into_iter().map(describe_want).collect()
}

pub(super) fn contains_want(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<bool, StoreError> {
    Ok(connection
        .prepare_cached("SELECT 1 FROM wants WHERE repository = ?1 AND id = ?2")?
        .exists((repository, &id.0))?)
}

fn has_fallback(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<bool, StoreError> {
    Ok(connection
        .prepare_cached("SELECT 1 FROM wants INDEXED BY wants_by_successor WHERE repository = ?1 AND successor = ?2")?
        .exists((repository, &id.0))?)
}

/// Wants the root `id` as damaged content. An existing want keeps its size and its class.
pub(super) fn request_repair(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
    bytes: u64,
) -> Result<(), StoreError> {
    insert_want(connection, repository, &WantedRoot::new(*id, bytes))?;
    connection
        .prepare_cached(
            "UPDATE wants SET is_repair = 1, successor = NULL WHERE repository = ?1 AND id = ?2",
        )?
        .execute((repository, &id.0))?;
    Ok(())
}

/// Returns whether `id` was wanted.
pub(super) fn delete_want(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<bool, StoreError> {
    let mut delete =
        connection.prepare_cached("DELETE FROM wants WHERE repository = ?1 AND id = ?2")?;
    let was_wanted = delete.execute((repository, &id.0))? > 0;
    if was_wanted {
        forget_root(connection, repository, id)?;
        delete_sources(connection, repository, id)?;
    }
    Ok(was_wanted)
}

/// Deletes the want of the complete root `id`, and those of the versions that only stood in for it.
pub(super) fn finish_want(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<(), StoreError> {
    let mut ids = Vec::from_iter(delete_want(connection, repository, id)?.then_some(id.0));
    while let Some(successor) = ids.pop() {
        let mut delete = connection.prepare_cached(
            "DELETE FROM wants INDEXED BY wants_by_successor WHERE repository = ?1 AND successor = ?2 RETURNING id",
        )?;
        for id in delete.query_map((repository, successor), |row| row.get(0))? {
            let id = id?;
            forget_root(connection, repository, &BlockId(id))?;
            delete_sources(connection, repository, &BlockId(id))?;
            ids.push(id);
        }
    }
    Ok(())
}

pub(super) fn insert_want(
    connection: &Connection,
    repository: i64,
    root: &WantedRoot,
) -> Result<(), StoreError> {
    let (bytes, successor) = (root.bytes.min(MAX_TREE_BYTES), root.successor);
    connection
        .prepare_cached("INSERT OR IGNORE INTO wants VALUES (?1, ?2, ?3, 0, ?4, ?5, 0)")?
        .execute((
            repository,
            &root.id.0,
            bytes,
            root.class as u8,
            successor.map(|id| id.0),
        ))?;
    Ok(())
}

/// Reads the columns `id, bytes, class, successor`.
pub(super) fn read_want(row: &Row) -> rusqlite::Result<WantedRoot> {
    let class = TransferClass::ALL.get(row.get::<_, usize>(2)?);
    Ok(WantedRoot {
        id: BlockId(row.get(0)?),
        bytes: row.get(1)?,
        class: class.copied().unwrap_or_default(),
        successor: row.get::<_, Option<_>>(3)?.map(BlockId),
    })
}
