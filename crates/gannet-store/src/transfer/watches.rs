//! The wanted roots that a remote lacks. They are not queried again until it reports their completion.

use gannet_core::{
    BlockId, PeerKey,
    transfer::{Completions, RootCursor, get_root_prefix},
};
use rusqlite::Connection;

use super::{remotes::insert_remote, roots, wants::contains_want};
use crate::StoreError;

/// Each root in `lacked_roots` was not complete at its remote as of that remote's cursor in `watches`.
pub(crate) const WATCH_UPGRADE: &str = "
    CREATE TABLE watches (
        repository INTEGER NOT NULL, remote INTEGER NOT NULL, sequence INTEGER NOT NULL, digest INTEGER NOT NULL,
        PRIMARY KEY (repository, remote)) WITHOUT ROWID;
    CREATE TABLE lacked_roots (
        repository INTEGER NOT NULL, root BLOB NOT NULL, remote INTEGER NOT NULL,
        PRIMARY KEY (repository, root, remote)) WITHOUT ROWID;
";

pub(super) fn list_watches(
    connection: &Connection,
    repository: i64,
) -> Result<Vec<(PeerKey, RootCursor)>, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT key, w.sequence, w.digest FROM watches w CROSS JOIN block_remotes ON number = remote WHERE repository = ?1",
    )?;
    let rows = select.query_map([repository], |row| {
        let (key, sequence, digest): (_, _, i64) = row.try_into()?;
        Ok((
            PeerKey(key),
            RootCursor {
                sequence,
                digest: digest as u64,
            },
        ))
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

pub(super) fn list_lacking_remotes(
    connection: &Connection,
    repository: i64,
    root: &BlockId,
) -> Result<Vec<PeerKey>, StoreError> {
    Ok(connection
        .prepare_cached("SELECT key FROM lacked_roots CROSS JOIN block_remotes ON number = remote WHERE repository = ?1 AND root = ?2")?
        .query_map((repository, &root.0), |row| row.get(0).map(PeerKey))?
        .collect::<Result<_, _>>()?)
}

pub(super) fn list_completions(
    connection: &Connection,
    repository: i64,
    cursor: &RootCursor,
    limit: usize,
) -> Result<Option<Completions>, StoreError> {
    if !roots::contains_cursor(connection, cursor)? {
        return Ok(None);
    }
    let prefixes: Vec<_> = connection
        .prepare_cached(
            "SELECT id FROM roots WHERE repository = ?1 AND sequence > ?2 AND tree_bytes > 0
             UNION ALL SELECT id FROM previews WHERE repository = ?1 AND sequence > ?2",
        )?
        .query_map((repository, cursor.sequence), |row| {
            Ok(get_root_prefix(&BlockId(row.get(0)?)))
        })?
        .take(limit + 1)
        .collect::<Result<_, _>>()?;
    let latest = roots::get_cursor(connection)?;
    Ok((prefixes.len() <= limit).then_some((prefixes, latest)))
}

pub(super) fn watch_roots(
    connection: &Connection,
    remote: &PeerKey,
    repository: i64,
    roots: &[BlockId],
    cursor: &RootCursor,
) -> Result<(), StoreError> {
    let remote = insert_remote(connection, remote)?;
    connection
        .prepare_cached("INSERT INTO watches VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET sequence = ?3, digest = ?4 WHERE sequence > ?3")?
        .execute((repository, remote, cursor.sequence, cursor.digest as i64))?;
    let mut insert =
        connection.prepare_cached("INSERT OR IGNORE INTO lacked_roots VALUES (?1, ?2, ?3)")?;
    for root in roots {
        if contains_want(connection, repository, root)? {
            insert.execute((repository, &root.0, remote))?;
        }
    }
    Ok(())
}

pub(super) fn advance_watch(
    connection: &Connection,
    remote: &PeerKey,
    repository: i64,
    cursor: &RootCursor,
    completions: Option<&Completions>,
) -> Result<(), StoreError> {
    let remote = insert_remote(connection, remote)?;
    let Some((prefixes, latest)) = completions else {
        return drop_watches(connection, remote, Some(repository));
    };
    let mut delete = connection.prepare_cached(
        "DELETE FROM lacked_roots WHERE repository = ?1 AND root BETWEEN ?3 AND ?4 AND remote = ?2",
    )?;
    for prefix in prefixes {
        delete.execute((
            repository,
            remote,
            prefix,
            [&prefix[..], &[u8::MAX; 32]].concat(),
        ))?;
    }
    connection
        .prepare_cached("UPDATE watches SET sequence = ?4, digest = ?5 WHERE repository = ?1 AND remote = ?2 AND sequence >= ?3")?
        .execute((repository, remote, cursor.sequence, latest.sequence, latest.digest as i64))?;
    connection
        .prepare_cached(
            "DELETE FROM watches WHERE repository = ?1 AND remote = ?2
                AND NOT EXISTS (SELECT 1 FROM lacked_roots WHERE repository = ?1 AND remote = ?2)",
        )?
        .execute([repository, remote])?;
    Ok(())
}

/// Forgets what `remote` lacks in `repository`, or in all repositories.
pub(super) fn drop_watches(
    connection: &Connection,
    remote: i64,
    repository: Option<i64>,
) -> Result<(), StoreError> {
    for table in ["lacked_roots", "watches"] {
        connection
            .prepare_cached(&format!(
                "DELETE FROM {table} WHERE remote = ?1 AND repository = ifnull(?2, repository)"
            ))?
            .execute((remote, repository))?;
    }
    Ok(())
}

/// Forgets which remotes lack `root`, which is no longer wanted.
pub(super) fn forget_root(
    connection: &Connection,
    repository: i64,
    root: &BlockId,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("DELETE FROM lacked_roots WHERE repository = ?1 AND root = ?2")?
        .execute((repository, &root.0))?;
    Ok(())
}
