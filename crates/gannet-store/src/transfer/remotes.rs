//! What is known about each remote: its acknowledgements, its revision and its ban.

use std::time::Duration;

use gannet_core::{
    BlockId, PeerKey, RepositoryId,
    transfer::{
        Ban, LossTag, RemoteRecord, Root, RootCursor, StoreRevision, compute_loss_tag,
        finish_root_page,
    },
};
use rusqlite::{Connection, OptionalExtension, Row};

use super::{
    consumers::advance_revision,
    roots::{get_counters, read_root},
};
use crate::{BlockStore, StoreError};

impl BlockStore {
    /// Returns the remotes that, when last asked, held every block of `root` durably.
    pub fn list_holders(
        &self,
        repository: &RepositoryId,
        root: &BlockId,
    ) -> Result<Vec<PeerKey>, StoreError> {
        self.read_repository(repository, |connection, number| {
            list_holders(connection, number, root, true)
        })
    }

    /// Returns [`Self::list_holders`] for each of `roots`, from one snapshot.
    pub fn list_holders_of_each(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<Vec<Vec<PeerKey>>, StoreError> {
        self.read_repository(repository, |connection, number| {
            (roots.iter())
                .map(|root| list_holders(connection, number, root, true))
                .collect()
        })
    }

    /// Drops the acknowledgements of `remote` in `repository`, so that its roots are offered there again.
    pub fn forget_holder(
        &self,
        repository: &RepositoryId,
        remote: &PeerKey,
    ) -> Result<(), StoreError> {
        let tags = [compute_loss_tag(repository)];
        self.get_index()
            .write(|connection| drop_acknowledgements(connection, remote, Some(&tags), None))
    }

    /// Returns the roots of `repository` that `remote` has declined.
    pub fn list_declined_roots(
        &self,
        repository: &RepositoryId,
        remote: &PeerKey,
    ) -> Result<Vec<BlockId>, StoreError> {
        self.read_repository(repository, |connection, number| {
            let remote = find_remote(connection, remote)?;
            if !get_offer_cursor(connection, number, remote)?.1 {
                return Ok(Vec::new());
            }
            let mut select = connection.prepare_cached(
                "SELECT root FROM acknowledgements WHERE repository = ?1 AND remote = ?2 AND NOT is_held",
            )?;
            let roots = select.query_map([number, remote], |row| row.get(0).map(BlockId))?;
            Ok(roots.collect::<Result<_, _>>()?)
        })
    }

    /// Has those of `roots` that `remote` has declined offered there again.
    pub fn forget_declines(
        &self,
        repository: &RepositoryId,
        remote: &PeerKey,
        roots: &[BlockId],
    ) -> Result<(), StoreError> {
        if roots.is_empty() {
            return Ok(());
        }
        self.write_repository(repository, |connection, number| {
            let remote = find_remote(connection, remote)?;
            let mut delete = connection.prepare_cached(
                "DELETE FROM acknowledgements WHERE repository = ?1 AND remote = ?2 AND root = ?3 AND NOT is_held",
            )?;
            for root in roots {
                delete.execute((number, remote, &root.0))?;
            }
            connection
                .prepare_cached(
                    "UPDATE offer_cursors SET sequence = 0 WHERE repository = ?1 AND remote = ?2",
                )?
                .execute([number, remote])?;
            advance_offer_cursors(connection, number)
        })
    }

    /// Counts the blocks of the complete roots that none of `remotes` has acknowledged.
    /// A block that is in several such roots counts once for each.
    pub fn count_not_held(
        &self,
        repository: &RepositoryId,
        remotes: &[PeerKey],
    ) -> Result<u64, StoreError> {
        self.read_repository(repository, |connection, number| {
            let mut cursor = 0;
            let mut remote_numbers = Vec::new();
            for remote in remotes {
                let remote = find_remote(connection, remote)?;
                let (sequence, has_declined) = get_offer_cursor(connection, number, remote)?;
                cursor = if has_declined { cursor } else { cursor.max(sequence) };
                remote_numbers.push(remote.to_string());
            }
            let mut select = connection.prepare_cached(
                "SELECT ifnull(sum(block_count), 0) FROM roots r WHERE repository = ?1 AND sequence > ?2 AND NOT EXISTS (
                    SELECT 1 FROM acknowledgements WHERE repository = ?1 AND remote IN (SELECT value FROM json_each(?3))
                        AND root = r.id AND is_held)
                    AND NOT EXISTS (SELECT 1 FROM withdrawn_roots w WHERE w.repository = ?1 AND w.id = r.id)",
            )?;
            Ok(select.query_row((number, cursor, format!("[{}]", remote_numbers.join(","))), |row| row.get(0))?)
        })
    }

    /// Lists the bans that have not expired at `now`, since the Unix epoch.
    pub fn list_bans(&self, now: Duration) -> Result<Vec<(PeerKey, Ban)>, StoreError> {
        self.get_index().read(|connection| {
            let mut select = connection.prepare_cached(
                "SELECT strike_count, struck_at_ms, key FROM block_remotes WHERE strike_count IS NOT NULL ORDER BY key",
            )?;
            let mut bans = Vec::new();
            for row in select.query_map([], |row| Ok((PeerKey(row.get(2)?), read_ban(row)?)))? {
                let (key, ban) = row?;
                bans.extend(ban.filter(|ban| now < ban.get_expiry()).map(|ban| (key, ban)));
            }
            Ok(bans)
        })
    }

    /// Removes the ban of `remote` and its count of strikes. Returns whether there was one.
    pub fn remove_ban(&self, remote: &PeerKey) -> Result<bool, StoreError> {
        self.get_index().write(|connection| {
            let mut update = connection.prepare_cached(
                "UPDATE block_remotes SET strike_count = NULL, struck_at_ms = NULL WHERE key = ?1 AND strike_count IS NOT NULL",
            )?;
            Ok(update.execute([&remote.0])? > 0)
        })
    }
}

pub(super) fn load_remote(
    connection: &Connection,
    remote: &PeerKey,
) -> Result<RemoteRecord, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT strike_count, struck_at_ms, incarnation, sequence, loss_cursor, digest FROM block_remotes WHERE key = ?1",
    )?;
    let record = select.query_row([&remote.0], |row| {
        let revision = row.get::<_, Option<i64>>(2)?.zip(row.get(3)?);
        let digest = row.get::<_, i64>(5)? as u64;
        Ok(RemoteRecord {
            ban: read_ban(row)?,
            revision: revision.map(|(incarnation, sequence)| StoreRevision {
                incarnation: incarnation as u64,
                cursor: RootCursor { sequence, digest },
            }),
            loss_cursor: row.get(4)?,
        })
    });
    Ok(record.optional()?.unwrap_or_default())
}

pub(super) fn list_holders(
    connection: &Connection,
    repository: i64,
    root: &BlockId,
    includes_banned: bool,
) -> Result<Vec<PeerKey>, StoreError> {
    // As a bound parameter in an `OR`, `includes_banned` would make SQLite plan the query at each call.
    let mut select = connection.prepare_cached(
        "SELECT key, strike_count IS NOT NULL FROM offer_cursors c
         CROSS JOIN acknowledgements a ON a.repository = ?1 AND a.remote = c.remote AND root = ?2
         CROSS JOIN block_remotes ON number = c.remote
         WHERE c.repository = ?1 AND is_held",
    )?;
    let mut keys = Vec::new();
    for row in select.query_map((repository, &root.0), |row| row.try_into())? {
        let (key, is_banned): (_, bool) = row?;
        keys.extend((includes_banned || !is_banned).then_some(PeerKey(key)));
    }
    Ok(keys)
}

pub(super) fn list_unacknowledged(
    connection: &Connection,
    remote: &PeerKey,
    repository: i64,
    after_sequence: u64,
    limit: usize,
) -> Result<(Vec<Root>, u64), StoreError> {
    if repository < 0 {
        return Ok((Vec::new(), after_sequence));
    }
    let remote = find_remote(connection, remote)?;
    let (cursor, _) = get_offer_cursor(connection, repository, remote)?;
    let mut select = connection.prepare_cached(
        "SELECT sequence, id, tree_bytes, block_count FROM roots r WHERE repository = ?1 AND sequence > ?2
            AND NOT EXISTS (SELECT 1 FROM acknowledgements WHERE repository = ?1 AND remote = ?3 AND root = r.id)
            AND NOT EXISTS (SELECT 1 FROM withdrawn_roots w WHERE w.repository = ?1 AND w.id = r.id)
         ORDER BY sequence",
    )?;
    let rows = select.query_map((repository, cursor.max(after_sequence), remote), read_root)?;
    let rows = rows.take(limit).collect::<Result<_, _>>()?;
    Ok(finish_root_page(rows, limit, get_counters(connection)?.0))
}

pub(super) fn insert_acknowledgements(
    connection: &Connection,
    remote: &PeerKey,
    repository: i64,
    roots: &[BlockId],
    is_held: bool,
) -> Result<(), StoreError> {
    let remote = insert_remote(connection, remote)?;
    connection
        .prepare_cached("INSERT INTO offer_cursors VALUES (?1, ?2, 0, NOT ?3) ON CONFLICT DO UPDATE SET has_declined = has_declined OR NOT ?3")?
        .execute((repository, remote, is_held))?;
    let mut insert =
        connection.prepare_cached("REPLACE INTO acknowledgements VALUES (?1, ?2, ?3, ?4)")?;
    let mut select_held = connection.prepare_cached(
        "SELECT 1 FROM acknowledgements WHERE repository = ?1 AND remote = ?2 AND root = ?3 AND is_held",
    )?;
    for root in roots {
        if !is_held && select_held.exists((repository, remote, &root.0))? {
            advance_revision(connection, repository)?;
        }
        insert.execute((repository, remote, &root.0, is_held))?;
        super::previews::delete_preview(connection, repository, root)?;
    }
    Ok(())
}

/// Moves each cursor of `repository` up to its first unanswered root, so that a sync with nothing
/// to offer reads no root.
pub(super) fn advance_offer_cursors(
    connection: &Connection,
    repository: i64,
) -> Result<(), StoreError> {
    connection
        .prepare_cached(
            "UPDATE offer_cursors AS c SET sequence = coalesce(
                (SELECT r.sequence - 1 FROM roots r WHERE r.repository = ?1 AND r.sequence > c.sequence AND NOT EXISTS (
                    SELECT 1 FROM acknowledgements a WHERE a.repository = ?1 AND a.remote = c.remote AND a.root = r.id)
                    AND NOT EXISTS (SELECT 1 FROM withdrawn_roots w WHERE w.repository = ?1 AND w.id = r.id)
                 ORDER BY r.sequence LIMIT 1),
                (SELECT sequence FROM transfer_counters))
             WHERE c.repository = ?1",
        )?
        .execute([repository])?;
    Ok(())
}

pub(super) fn drop_acknowledgements(
    connection: &Connection,
    remote: &PeerKey,
    tags: Option<&[LossTag]>,
    loss_cursor: Option<u64>,
) -> Result<(), StoreError> {
    let remote = insert_remote(connection, remote)?;
    if tags.is_none() {
        super::watches::drop_watches(connection, remote, None)?;
    }
    let repositories: Vec<(i64, [u8; 32])> = connection
        .prepare_cached("SELECT number, id FROM offer_cursors CROSS JOIN block_repositories ON number = repository WHERE remote = ?1")?
        .query_map([remote], |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    for (repository, id) in repositories {
        if tags.is_none_or(|tags| tags.contains(&compute_loss_tag(&RepositoryId(id)))) {
            connection
                .prepare_cached(
                    "DELETE FROM acknowledgements WHERE repository = ?1 AND remote = ?2",
                )?
                .execute([repository, remote])?;
            connection
                .prepare_cached("DELETE FROM offer_cursors WHERE repository = ?1 AND remote = ?2")?
                .execute([repository, remote])?;
            advance_revision(connection, repository)?;
        }
    }
    connection
        .prepare_cached("UPDATE block_remotes SET loss_cursor = ifnull(?2, loss_cursor), incarnation = iif(?3, NULL, incarnation) WHERE number = ?1")?
        .execute((remote, loss_cursor, tags.is_none()))?;
    Ok(())
}

/// Returns whether the acknowledgements of `remote` have expired.
pub(super) fn store_revision(
    connection: &Connection,
    remote: &PeerKey,
    revision: StoreRevision,
    checked: Option<StoreRevision>,
) -> Result<bool, StoreError> {
    let (revision, is_invalidated) =
        revision.merge(load_remote(connection, remote)?.revision, checked);
    if is_invalidated {
        drop_acknowledgements(connection, remote, None, Some(0))?;
    }
    connection
        .prepare_cached(
            "UPDATE block_remotes SET incarnation = ?2, sequence = ?3, digest = ?4 WHERE number = ?1",
        )?
        .execute((
            insert_remote(connection, remote)?,
            revision.incarnation as i64,
            revision.cursor.sequence, revision.cursor.digest as i64,
        ))?;
    Ok(is_invalidated)
}

pub(super) fn store_ban(
    connection: &Connection,
    remote: &PeerKey,
    ban: &Ban,
) -> Result<(), StoreError> {
    connection
        .prepare_cached(
            "UPDATE block_remotes SET strike_count = ?2, struck_at_ms = ?3 WHERE number = ?1",
        )?
        .execute((
            insert_remote(connection, remote)?,
            ban.strike_count,
            ban.banned_at.as_millis() as i64,
        ))?;
    Ok(())
}

/// Reads the columns `strike_count, struck_at_ms`.
fn read_ban(row: &Row) -> rusqlite::Result<Option<Ban>> {
    let columns = row.get::<_, Option<u32>>(0)?.zip(row.get(1)?);
    Ok(columns.map(|(strike_count, struck_at_ms)| Ban {
        strike_count,
        banned_at: Duration::from_millis(struck_at_ms),
    }))
}

/// Returns the short key of `remote`, or -1 if it has none.
fn find_remote(connection: &Connection, remote: &PeerKey) -> Result<i64, StoreError> {
    let mut select =
        connection.prepare_cached("SELECT number FROM block_remotes WHERE key = ?1")?;
    Ok(select
        .query_row([&remote.0], |row| row.get(0))
        .optional()?
        .unwrap_or(-1))
}

pub(super) fn insert_remote(connection: &Connection, remote: &PeerKey) -> Result<i64, StoreError> {
    connection
        .prepare_cached("INSERT OR IGNORE INTO block_remotes (key) VALUES (?1)")?
        .execute([&remote.0])?;
    find_remote(connection, remote)
}

fn get_offer_cursor(
    connection: &Connection,
    repository: i64,
    remote: i64,
) -> Result<(u64, bool), StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT sequence, has_declined FROM offer_cursors WHERE repository = ?1 AND remote = ?2",
    )?;
    Ok(select
        .query_row([repository, remote], |row| row.try_into())
        .optional()?
        .unwrap_or_default())
}
