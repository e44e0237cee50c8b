//! The wanted roots that a remote lacks. They are not queried again until it reports their completion.

use gannet_core::{
    BlockId, MAX_DOCUMENT_BYTES, PeerKey, TransferClass,
    transfer::{Completions, RootCursor, WantKey, WantedRoot, get_root_prefix},
};
use rusqlite::Connection;

use super::{
    remotes::insert_remote,
    roots,
    wants::{contains_want, encode_key, list_wants, read_want},
};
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

/// Adds to each want the number of its rows in `lacked_roots`, so that a listing can skip those that every remote lacks.
pub(crate) const LACKING_COUNT_UPGRADE: &str = "
    DELETE FROM lacked_roots;
    DELETE FROM watches;
    ALTER TABLE wants ADD COLUMN lacking_count INTEGER NOT NULL DEFAULT 0;
    CREATE INDEX wants_by_lacking_count ON wants (repository, lacking_count, class, bytes, id);
    CREATE TRIGGER count_lacked_root AFTER INSERT ON lacked_roots BEGIN
        UPDATE wants SET lacking_count = lacking_count + 1 WHERE repository = new.repository AND id = new.root;
    END;
    CREATE TRIGGER uncount_lacked_root AFTER DELETE ON lacked_roots BEGIN
        UPDATE wants SET lacking_count = lacking_count - 1 WHERE repository = old.repository AND id = old.root;
    END;
";

/// See [`gannet_core::transfer::BlockStorage::list_obtainable_wants`]. It omits the wants that every watched remote lacks.
pub(super) fn list_obtainable_wants(
    connection: &Connection,
    repository: i64,
    remotes: &[PeerKey],
    after: Option<WantKey>,
    limit: usize,
) -> Result<(Vec<WantedRoot>, bool), StoreError> {
    let watches = list_watches(connection, repository)?;
    let is_watched = |remote: &PeerKey| watches.iter().any(|(key, _)| key == remote);
    if remotes.is_empty() || !remotes.iter().all(is_watched) {
        return Ok((list_wants(connection, repository, after, limit)?, false));
    }
    let ((class, bytes, id), mut wants) = (encode_key(after), Vec::new());
    for lacking_count in 0..=watches.len() {
        let mut select = connection.prepare_cached(match lacking_count < watches.len() {
            true => "SELECT id, bytes, class, successor FROM wants INDEXED BY wants_by_lacking_count
                     WHERE repository = ?1 AND lacking_count = ?5 AND (class, bytes, id) > (?2, ?3, ?4) ORDER BY class, bytes, id",
            false => "SELECT DISTINCT w.id, w.bytes, w.class, w.successor FROM wants f INDEXED BY wants_by_successor
                      CROSS JOIN wants w INDEXED BY wants_by_id ON w.repository = ?1 AND w.id = f.successor
                      WHERE f.repository = ?1 AND f.successor IS NOT NULL AND w.lacking_count = ?5
                          AND (w.class, w.bytes, w.id) > (?2, ?3, ?4) ORDER BY w.class, w.bytes, w.id",
        })?;
        let rows = select.query_map((repository, class, bytes, id, lacking_count), read_want)?;
        wants.extend(rows.take(limit).collect::<Result<Vec<_>, _>>()?);
    }
    wants.sort_unstable_by_key(WantedRoot::get_key);
    wants.truncate(limit);
    let mut select = connection.prepare_cached(
        "SELECT id, bytes, class, successor FROM wants INDEXED BY wants_by_lacking_count
         WHERE repository = ?1 AND lacking_count = ?2 AND (class, bytes) <= (?3, ?4)",
    )?;
    let class = TransferClass::Document as u8;
    for want in select.query_map(
        (repository, watches.len(), class, MAX_DOCUMENT_BYTES),
        read_want,
    )? {
        if want?.is_work() {
            return Ok((wants, true));
        }
    }
    Ok((wants, false))
}

pub(super) fn list_watches(
    connection: &Connection,
    repository: i64,
) -> Result<Vec<(PeerKey, RootCursor)>, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT key, w.sequence, w.digest FROM watches w CROSS JOIN block_remotes ON number = remote
         WHERE repository = ?1 AND EXISTS (SELECT 1 FROM lacked_roots l WHERE l.repository = ?1 AND l.remote = w.remote)",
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
