//! Compares the roots that a history names with the stored blocks. The `roots` table is only a cache of
//! that comparison, and lacks rows after the block index was lost, rebuilt, rolled back or restored.
//!
//! An *unconfirmed* root is one that this device wrote and lacks, with no record of why. It is an evicted
//! root with a `block_count` of 1, so that it counts as not held and remotes are asked about it.
//! Once they lack it, it is a damaged root whose want has an `is_repair` of 2.

use std::collections::HashSet;

use gannet_core::{BlockId, History, PeerKey, RepositoryId, scan_entries};
use gannet_sqlite::DatabaseError;
use rusqlite::{Connection, OptionalExtension};

use super::{remotes::list_holders, roots, withdrawn::get_withdrawal};
use crate::{BlockStore, Store, StoreError};

/// The tables of format version 4. `registered_positions` has the history position up to which the roots
/// were compared. Each repository in `due_registrations` must be compared again from position 0.
pub(crate) const VERSION_4_TABLES: &str = "
    CREATE TABLE registered_positions (repository INTEGER PRIMARY KEY, position INTEGER NOT NULL);
    CREATE TABLE due_registrations (repository INTEGER PRIMARY KEY, token INTEGER NOT NULL);
    INSERT INTO due_registrations SELECT number, random() FROM block_repositories;
";

/// Turns format version 3 into 4.
pub(crate) fn upgrade_to_version_4(connection: &Connection) -> Result<(), DatabaseError> {
    connection.execute_batch(VERSION_4_TABLES)?;
    Ok(connection.execute_batch("UPDATE applied_releases SET digest = x''")?)
}

/// The roots that one transaction registers.
const PAGE_LENGTH: usize = 4096;
/// The position is stored only after this many segments or roots, which saves most syncs an fsync.
const MAX_REREAD_COUNT: u64 = 64;

impl BlockStore {
    /// Records as complete each root that `history` names and whose blocks are all held, if blocks of
    /// `repository` were indexed outside a transfer. Returns whether any root changed.
    ///
    /// A device passes `own_key`. Each root that this key named first, and that the index does not account
    /// for, then becomes unconfirmed. A relay's later calls measure the roots of the new operations instead,
    /// since its restored packs can be newer than its restored history.
    pub fn register_roots(
        &self,
        history: &Store,
        repository: &RepositoryId,
        own_key: Option<&PeerKey>,
    ) -> Result<bool, StoreError> {
        // After a failure, indexing the packs later makes the registration due again.
        drop(self.index_packs());
        let (position, token) = self.read_repository(repository, |connection, number| {
            let position: Option<u64> = connection
                .prepare_cached("SELECT position FROM registered_positions WHERE repository = ?1")?
                .query_row([number], |row| row.get(0))
                .optional()?;
            Ok((position, get_due_token(connection, number)?))
        })?;
        if position.is_none() && token.is_none() && own_key.is_none() {
            return Ok(false);
        }
        let state = history.get_state_or_empty(repository)?;
        let end = state.get_position();
        let start = position
            .filter(|position| token.is_none() && *position <= end)
            .unwrap_or(0);
        let includes_foreign = token.is_some() || own_key.is_none();
        let mut own_positions = HashSet::new();
        for entry in scan_entries(history, *repository, start, own_key.map_or(start, |_| end)) {
            let entry = entry?;
            if state.get_branch_author(entry.branch).as_ref() == own_key {
                own_positions.insert(entry.position);
            }
        }
        let (mut after, mut root_count, mut has_changed) = (start, 0, false);
        while after < end && (includes_foreign || !own_positions.is_empty()) {
            let mut page = history.list_roots(repository, after, PAGE_LENGTH)?;
            after = page.last().map_or(end, |(position, _)| *position);
            root_count += page.len() as u64;
            page.retain(|(position, _)| includes_foreign || own_positions.contains(position));
            let page = Vec::from_iter(
                (page.into_iter()).map(|(position, id)| (id, own_positions.contains(&position))),
            );
            has_changed |= self.register_page(repository, &page, token.is_some())?;
        }
        let is_worth_storing = root_count > MAX_REREAD_COUNT || end - start > MAX_REREAD_COUNT;
        if token.is_some() || is_worth_storing {
            let result = self.write_repository(repository, |connection, number| {
                connection.execute(
                    "REPLACE INTO registered_positions VALUES (?1, ?2)",
                    (number, end),
                )?;
                let delete = "DELETE FROM due_registrations WHERE repository = ?1 AND token = ?2";
                Ok(_ = connection.execute(delete, (number, token))?)
            });
            // On a full disk the next call repeats the comparison.
            result.or_else(|error| error.is_out_of_space().then_some(()).ok_or(error))?;
        }
        Ok(has_changed)
    }

    /// Returns the repositories whose `roots` rows may be incomplete until [`Self::register_roots`] has run.
    pub fn list_due_registrations(&self) -> Result<Vec<RepositoryId>, StoreError> {
        self.get_index().read(|connection| {
            Ok(connection
                .prepare_cached("SELECT id FROM due_registrations CROSS JOIN block_repositories ON number = repository")?
                .query_map([], |row| row.get(0).map(RepositoryId))?
                .collect::<Result<_, _>>()?)
        })
    }

    /// Returns whether a relay's [`Self::register_roots`] has ever been due for `repository`. Its packs
    /// may then be newer than its history.
    pub fn has_registered_roots(&self, repository: &RepositoryId) -> Result<bool, StoreError> {
        self.read_repository(repository, |connection, number| {
            let select = "SELECT 1 FROM registered_positions WHERE repository = ?1";
            Ok(connection.prepare_cached(select)?.exists([number])?)
        })
    }

    /// Returns the unconfirmed roots that are not withdrawn, and that no remote has acknowledged.
    pub fn list_unconfirmed_roots(
        &self,
        repository: &RepositoryId,
    ) -> Result<Vec<BlockId>, StoreError> {
        self.read_repository(repository, list_unconfirmed)
    }

    /// Returns the damaged roots that [`Self::confirm_lost_roots`] added. This store may never have held them.
    pub fn list_confirmed_losses(
        &self,
        repository: &RepositoryId,
    ) -> Result<Vec<BlockId>, StoreError> {
        self.read_repository(repository, |connection, number| {
            Ok(connection
                .prepare_cached("SELECT id FROM wants WHERE repository = ?1 AND is_repair = 2")?
                .query_map([number], |row| row.get(0).map(BlockId))?
                .collect::<Result<_, _>>()?)
        })
    }

    /// Makes the unconfirmed ones among `roots` damaged, since a remote has answered that it lacks them.
    pub fn confirm_lost_roots(
        &self,
        repository: &RepositoryId,
        roots: &HashSet<BlockId>,
    ) -> Result<(), StoreError> {
        if !(self.list_unconfirmed_roots(repository)?.iter()).any(|id| roots.contains(id)) {
            return Ok(());
        }
        self.write_repository(repository, |connection, number| {
            for id in list_unconfirmed(connection, number)? {
                if roots.contains(&id) {
                    confirm_loss(connection, number, &id)?;
                }
            }
            Ok(())
        })
    }

    /// Makes those of `roots` damaged that would be unconfirmed if no remote had acknowledged them.
    /// [`Self::confirm_lost_roots`] and [`Self::repair_evicted_roots`] both skip them.
    pub fn confirm_acknowledged_roots(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<(), StoreError> {
        if roots.is_empty() {
            return Ok(());
        }
        self.write_repository(repository, |connection, number| {
            let mut select = connection.prepare_cached(
                "SELECT 1 FROM roots WHERE repository = ?1 AND id = ?2 AND tree_bytes = 0 AND block_count > 0",
            )?;
            for id in roots {
                if select.exists((number, &id.0))?
                    && get_withdrawal(connection, number, id)?.is_none()
                    && !list_holders(connection, number, id, true)?.is_empty()
                {
                    confirm_loss(connection, number, id)?;
                }
            }
            Ok(())
        })
    }

    /// Registers `page`, in which each root has whether this device wrote it. Returns whether any changed.
    /// Only with `includes_known` does it measure roots that the index accounts for.
    fn register_page(
        &self,
        repository: &RepositoryId,
        page: &[(BlockId, bool)],
        includes_known: bool,
    ) -> Result<bool, StoreError> {
        if includes_known {
            self.reconcile_repository(repository)?;
        }
        let candidates = self.read_repository(repository, |connection, number| {
            let mut candidates = Vec::new();
            for (id, is_own) in page {
                if roots::contains_root(connection, number, id)?
                    || get_withdrawal(connection, number, id)?.is_some_and(|root| root.is_approved)
                {
                    continue;
                }
                let is_known = is_accounted_for(connection, number, id)?;
                if includes_known || !is_known {
                    candidates.push((*id, *is_own && !is_known));
                }
            }
            Ok(candidates)
        })?;
        let (mut complete, mut unconfirmed) = (Vec::new(), Vec::new());
        for (id, is_required) in candidates {
            match self.measure_root(repository, id)? {
                Some(root) => complete.push(root),
                None => unconfirmed.extend(is_required.then_some(id)),
            }
        }
        if complete.is_empty() && unconfirmed.is_empty() {
            return Ok(false);
        }
        self.write_repository(repository, |connection, number| {
            let complete = Vec::from_iter(complete.iter().map(|root| (number, *root)));
            roots::insert_roots(connection, &complete)?;
            for id in &unconfirmed {
                if !is_accounted_for(connection, number, id)? {
                    roots::insert_evicted_roots(connection, number, &[*id], 1)?;
                    connection
                        .prepare_cached("INSERT OR IGNORE INTO lost_roots VALUES (?1, ?2)")?
                        .execute((number, &id.0))?;
                }
            }
            Ok(true)
        })
    }
}

/// Notes that `repository` may have gained blocks that no transfer stored. They can complete roots, or
/// belong to erased ones, so this also stops a running erasure and makes another one due.
pub(crate) fn require_registration(
    connection: &Connection,
    repository: i64,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("REPLACE INTO due_registrations VALUES (?1, random())")?
        .execute([repository])?;
    super::orphans::restart_grace_period(connection, repository)?;
    super::withdrawn::invalidate_applied(connection, repository)
}

pub(super) fn get_due_token(
    connection: &Connection,
    repository: i64,
) -> Result<Option<i64>, StoreError> {
    Ok(connection
        .prepare_cached("SELECT token FROM due_registrations WHERE repository = ?1")?
        .query_row([repository], |row| row.get(0))
        .optional()?)
}

/// Returns whether `root` is complete, evicted, dropped on purpose, reported as lost or held by a remote.
fn is_accounted_for(
    connection: &Connection,
    repository: i64,
    root: &BlockId,
) -> Result<bool, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT 1 FROM roots WHERE repository = ?1 AND id = ?2
         UNION ALL SELECT 1 FROM lost_roots WHERE repository = ?1 AND id = ?2",
    )?;
    Ok(select.exists((repository, &root.0))?
        || !list_holders(connection, repository, root, true)?.is_empty())
}

/// Makes the root `id` damaged, with an `is_repair` of 2.
fn confirm_loss(connection: &Connection, repository: i64, id: &BlockId) -> Result<(), StoreError> {
    roots::lose_root(connection, repository, id)?;
    super::wants::request_repair(connection, repository, id, 1)?;
    connection
        .prepare_cached("UPDATE wants SET is_repair = 2 WHERE repository = ?1 AND id = ?2")?
        .execute((repository, &id.0))?;
    Ok(())
}

fn list_unconfirmed(connection: &Connection, repository: i64) -> Result<Vec<BlockId>, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT id FROM lost_roots CROSS JOIN roots USING (repository, id)
         WHERE repository = ?1 AND tree_bytes = 0 AND block_count > 0",
    )?;
    let mut unconfirmed = Vec::new();
    for id in select.query_map([repository], |row| row.get(0).map(BlockId))? {
        let id = id?;
        if get_withdrawal(connection, repository, &id)?.is_none()
            && list_holders(connection, repository, &id, true)?.is_empty()
        {
            unconfirmed.push(id);
        }
    }
    Ok(unconfirmed)
}
