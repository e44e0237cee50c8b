//! Withdrawn roots: those that an admin's release names. They are neither offered nor accepted, and
//! the blocks of the erased ones are deleted. The tables only cache what follows from the history.

use std::collections::HashMap;

use gannet_core::{
    ActiveRelease, BlockId, Body, DeltaChain, History, OperationId, ReleaseCoverage, ReleasedRoot,
    ReleasedRoots, ReplicaKind, RepositoryId, RepositoryState, compute_releases_digest,
};
use rusqlite::{Connection, OptionalExtension, Row};

use super::roots;
use crate::{BlockStore, StoreError};

/// Turns format version 2 into 3. `applied_releases` has a digest of the releases that
/// `withdrawn_roots` reflects as of a history position. It is a random token while they are being applied.
pub(crate) const VERSION_3_UPGRADE: &str = "
    CREATE TABLE withdrawn_roots (
        repository INTEGER NOT NULL, id BLOB NOT NULL, is_erased INTEGER NOT NULL, is_purged INTEGER NOT NULL,
        PRIMARY KEY (repository, id)) WITHOUT ROWID;
    CREATE TABLE applied_releases (repository INTEGER PRIMARY KEY, position INTEGER NOT NULL, digest BLOB NOT NULL);
    CREATE TABLE release_ages (
        repository INTEGER NOT NULL, id BLOB NOT NULL, age_ms INTEGER NOT NULL,
        PRIMARY KEY (repository, id)) WITHOUT ROWID;
    CREATE TABLE sparse_packs (pack INTEGER PRIMARY KEY, change_count INTEGER NOT NULL);
";

/// The most rows that one transaction changes, which bounds the delay of other writers.
pub(crate) const MAX_CHANGED_ROWS: usize = 1024;
/// [`BlockStore::has_applied_releases`] rereads up to this many segments before it stores its position.
const MAX_REREAD_SEGMENTS: u64 = 64;

/// Called between the steps of a long task, which ends early if it returns false. It may sleep.
pub type StepCallback<'a> = &'a dyn Fn() -> bool;

/// What [`BlockStore::apply_releases`] applies.
pub struct ReleasePlan<'a> {
    /// The history.
    pub history: &'a dyn History,
    /// The state from which the other fields derive.
    pub state: &'a RepositoryState,
    /// The releases, or `None` if `roots` leaves out some of their roots for now.
    pub releases: Option<&'a [ActiveRelease]>,
    /// The roots to withdraw, and whether to erase each.
    pub roots: ReleasedRoots,
    /// The roots whose blocks stay even if they are incomplete.
    pub protected_roots: Vec<BlockId>,
}

impl BlockStore {
    /// Returns the roots that a relay with the blocks of this store withdraws for `releases`.
    pub fn find_released_roots(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        releases: &[ActiveRelease],
    ) -> Result<ReleasedRoots, StoreError> {
        let repository = state.get_repository();
        let mut roots = ReleaseCoverage::read(history, state, releases)?
            .find_released_roots(ReplicaKind::Relay, |root| {
                self.read_chain(&repository, root)
            })?;
        self.add_unreferenced_deltas(history, &repository, &mut roots)?;
        Ok(roots)
    }

    /// Adds to `roots` each delta that no operation names, as an interrupted commit leaves it, and whose base
    /// an approved purge erases. No commit may be running.
    pub fn add_unreferenced_deltas(
        &self,
        history: &dyn History,
        repository: &RepositoryId,
        roots: &mut ReleasedRoots,
    ) -> Result<(), StoreError> {
        let erased = ReleasedRoot {
            is_approved: true,
            is_purged: true,
        };
        if !roots.values().any(|state| *state == erased) {
            return Ok(());
        }
        // By root, whether it is erased already, so that its chain cannot be read.
        let mut candidates = HashMap::new();
        self.for_each_root(repository, |root| Ok(_ = candidates.insert(root.id, false)))?;
        let withdrawn = self.read_repository(repository, list_withdrawn_roots)?;
        candidates.extend((withdrawn.into_iter()).map(|(root, state)| (root, state == erased)));
        (history.get_state_or_empty(repository)?).for_each_reference(
            history,
            0,
            |_, _, root| _ = candidates.remove(root),
        )?;
        for (root, is_erased) in candidates {
            if is_erased
                || self.read_chain(repository, &root)?.find_purged_base(roots) == Some(erased)
            {
                roots.insert(root, erased);
            }
        }
        Ok(())
    }

    /// Follows the delta bases of `root`, as far as they are held.
    pub fn read_chain(
        &self,
        repository: &RepositoryId,
        root: &BlockId,
    ) -> Result<DeltaChain, StoreError> {
        DeltaChain::read(root, |id| self.read_links(repository, id))
    }

    /// Returns whether [`Self::apply_releases`] has completed for `releases`, and no withdrawn root
    /// has been referenced or stored since.
    pub fn has_applied_releases(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        releases: &[ActiveRelease],
    ) -> Result<bool, StoreError> {
        let repository = state.get_repository();
        let (position, digest) = self.read_repository(&repository, get_applied)?;
        if digest != compute_releases_digest(releases)
            || self.reinstate_referenced_roots(history, state)?
        {
            return Ok(false);
        }
        if state.get_position() > position + MAX_REREAD_SEGMENTS {
            self.write_repository(&repository, |connection, number| {
                let update = "UPDATE applied_releases SET position = ?2 WHERE repository = ?1";
                Ok(connection.execute(update, (number, state.get_position()))?)
            })?;
        }
        Ok(position <= state.get_position())
    }

    /// Reinstates each withdrawn root that an operation has named since its withdrawal, or whose release
    /// a removal has cancelled. Returns whether [`Self::apply_releases`] must run again.
    pub fn reinstate_referenced_roots(
        &self,
        history: &dyn History,
        state: &RepositoryState,
    ) -> Result<bool, StoreError> {
        let repository = state.get_repository();
        if !self.has_withdrawals(&repository)? {
            return Ok(false);
        }
        let (position, _) = self.read_repository(&repository, get_applied)?;
        let mut roots = Vec::new();
        state.for_each_reference(history, position, |_, _, root| roots.push(*root))?;
        let mut states = self.get_withdrawals(&repository, &roots)?.into_iter();
        roots.retain(|_| states.next().flatten().is_some());
        let records = state.get_membership_records().iter().rev();
        let has_new_removal = (records.take_while(|record| record.position > position))
            .any(|record| matches!(record.body, Body::Revoke(_)));
        // A root whose purge is cancelled stays withdrawn if retention has released it too.
        let mut unpurged_roots = Vec::new();
        if has_new_removal {
            let released =
                self.find_released_roots(history, state, &state.list_releases(history)?)?;
            let withdrawn = self.read_repository(&repository, list_withdrawn_roots)?;
            for (root, stored) in withdrawn {
                match released.get(&root) {
                    None => roots.push(root),
                    Some(state) if stored.is_purged && !state.is_purged => {
                        unpurged_roots.push(root)
                    }
                    Some(_) => {}
                }
            }
        }
        let is_outdated = has_new_removal || !roots.is_empty();
        if is_outdated {
            self.write_repository(&repository, |connection, number| {
                invalidate_applied(connection, number)?;
                let mut update = connection.prepare_cached(
                    "UPDATE withdrawn_roots SET is_purged = 0 WHERE repository = ?1 AND id = ?2",
                )?;
                for root in &unpurged_roots {
                    update.execute((number, &root.0))?;
                }
                (roots.iter()).try_for_each(|root| set_withdrawal(connection, number, root, None))
            })?;
        }
        Ok(is_outdated)
    }

    /// Makes the roots of `plan` the withdrawn ones, deletes the blocks that only erased roots reach,
    /// and returns their bytes. [`Self::compact_packs`] then frees the disk space.
    pub fn apply_releases(
        &self,
        plan: &ReleasePlan,
        should_continue: StepCallback,
    ) -> Result<u64, StoreError> {
        Ok(self.apply_plan(plan, &[], should_continue)?.0)
    }

    /// Like [`Self::apply_releases`], and treats `orphans` as blocks of erased roots. Also returns whether it has finished.
    pub(super) fn apply_plan(
        &self,
        plan: &ReleasePlan,
        orphans: &[BlockId],
        should_continue: StepCallback,
    ) -> Result<(u64, bool), StoreError> {
        self.get_index().save_space_at_close();
        let (repository, token) = (
            plan.state.get_repository(),
            gannet_core::generate_random::<[u8; 16]>(),
        );
        self.write_repository(&repository, |connection, number| {
            let row = (number, plan.state.get_position(), token);
            Ok(connection.execute("REPLACE INTO applied_releases VALUES (?1, ?2, ?3)", row)?)
        })?;
        let mut stored = self.read_repository(&repository, list_withdrawn_roots)?;
        // An erased root that was stored again counts as not erased yet.
        self.for_each_root(&repository, |root| {
            stored
                .entry(root.id)
                .and_modify(|root| root.is_approved = false);
            Ok(())
        })?;
        let mut changes = Vec::new();
        for (root, state) in &plan.roots {
            if stored.remove(root) != Some(*state) {
                changes.push((*root, Some(*state)));
            }
        }
        changes.extend(stored.into_keys().map(|root| (root, None)));
        for page in changes.chunks(MAX_CHANGED_ROWS) {
            self.write_repository(&repository, |connection, number| {
                (page.iter())
                    .try_for_each(|(root, state)| set_withdrawal(connection, number, root, *state))
            })?;
            if !should_continue() {
                return Ok((0, false));
            }
        }
        let (freed_bytes, is_complete) =
            self.erase_blocks(plan, orphans, &token, should_continue)?;
        if let Some(releases) = plan.releases.filter(|_| is_complete) {
            self.write_repository(&repository, |connection, number| {
                Ok(connection.execute(
                    "UPDATE applied_releases SET digest = ?3 WHERE repository = ?1 AND digest = ?2",
                    (number, token, compute_releases_digest(releases)),
                )?)
            })?;
        }
        Ok((freed_bytes, is_complete))
    }

    /// Returns whether `repository` has a withdrawn root.
    pub fn has_withdrawals(&self, repository: &RepositoryId) -> Result<bool, StoreError> {
        self.read_repository(repository, has_withdrawn_roots)
    }

    /// Returns whether `repository` has a complete root that is purged.
    pub fn has_purged_roots(&self, repository: &RepositoryId) -> Result<bool, StoreError> {
        self.read_repository(repository, |connection, number| {
            let mut select = connection.prepare_cached(
                "SELECT 1 FROM withdrawn_roots CROSS JOIN roots USING (repository, id)
                 WHERE repository = ?1 AND is_purged AND tree_bytes > 0",
            )?;
            Ok(select.exists([number])?)
        })
    }

    /// Returns the repositories in which a withdrawn root was stored or referenced after [`Self::apply_releases`] began.
    pub fn list_outdated_withdrawals(&self) -> Result<Vec<RepositoryId>, StoreError> {
        self.get_index().read(|connection| {
            Ok(connection
                .prepare_cached("SELECT id FROM applied_releases CROSS JOIN block_repositories ON number = repository WHERE digest = x''")?
                .query_map([], |row| row.get(0).map(RepositoryId))?
                .collect::<Result<_, _>>()?)
        })
    }

    /// Returns, for each of `roots`, its state if it is withdrawn. An approved one is erased.
    pub fn get_withdrawals(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<Vec<Option<ReleasedRoot>>, StoreError> {
        self.read_repository(repository, |connection, number| {
            (roots.iter())
                .map(|root| get_withdrawal(connection, number, root))
                .collect()
        })
    }

    /// Returns the age of each of the releases `ids`, in milliseconds. That of a new one starts at 0.
    pub fn register_releases(
        &self,
        repository: &RepositoryId,
        ids: &[OperationId],
    ) -> Result<Vec<u64>, StoreError> {
        let ages: HashMap<_, u64> = self.read_repository(repository, |connection, number| {
            Ok(connection
                .prepare_cached("SELECT id, age_ms FROM release_ages WHERE repository = ?1")?
                .query_map([number], |row| Ok((OperationId(row.get(0)?), row.get(1)?)))?
                .collect::<Result<_, _>>()?)
        })?;
        if ids.iter().any(|id| !ages.contains_key(id)) {
            self.write_repository(repository, |connection, number| {
                let mut insert =
                    connection.prepare("INSERT OR IGNORE INTO release_ages VALUES (?1, ?2, 0)")?;
                (ids.iter()).try_for_each(|id| Ok(_ = insert.execute((number, id.0))?))
            })?;
        }
        Ok(Vec::from_iter(
            ids.iter().map(|id| *ages.get(id).unwrap_or(&0)),
        ))
    }

    /// Adds `elapsed_ms` to the age of each registered release that is younger than `limit_ms`, and
    /// returns the repositories in which one has reached that limit.
    pub fn advance_release_ages(
        &self,
        elapsed_ms: u64,
        limit_ms: u64,
    ) -> Result<Vec<RepositoryId>, StoreError> {
        self.get_index().write(|connection| {
            let repositories = connection
                .prepare_cached(
                    "SELECT id FROM block_repositories WHERE number IN (
                        SELECT repository FROM release_ages WHERE age_ms < ?2 AND age_ms + ?1 >= ?2)",
                )?
                .query_map([elapsed_ms, limit_ms], |row| row.get(0).map(RepositoryId))?
                .collect::<Result<_, _>>()?;
            connection
                .prepare_cached("UPDATE release_ages SET age_ms = age_ms + ?1 WHERE age_ms < ?2")?
                .execute([elapsed_ms, limit_ms])?;
            Ok(repositories)
        })
    }
}

fn list_withdrawn_roots(
    connection: &Connection,
    repository: i64,
) -> Result<HashMap<BlockId, ReleasedRoot>, StoreError> {
    Ok(connection
        .prepare("SELECT is_erased, is_purged, id FROM withdrawn_roots WHERE repository = ?1")?
        .query_map([repository], |row| {
            Ok((BlockId(row.get(2)?), read_withdrawal(row)?))
        })?
        .collect::<Result<_, _>>()?)
}

pub(super) fn has_withdrawn_roots(
    connection: &Connection,
    repository: i64,
) -> Result<bool, StoreError> {
    Ok(connection
        .prepare_cached("SELECT 1 FROM withdrawn_roots WHERE repository = ?1")?
        .exists([repository])?)
}

pub(super) fn get_withdrawal(
    connection: &Connection,
    repository: i64,
    root: &BlockId,
) -> Result<Option<ReleasedRoot>, StoreError> {
    Ok(connection
        .prepare_cached(
            "SELECT is_erased, is_purged FROM withdrawn_roots WHERE repository = ?1 AND id = ?2",
        )?
        .query_row((repository, &root.0), read_withdrawal)
        .optional()?)
}

/// Reads the columns `is_erased, is_purged`.
fn read_withdrawal(row: &Row) -> rusqlite::Result<ReleasedRoot> {
    Ok(ReleasedRoot {
        is_approved: row.get(0)?,
        is_purged: row.get(1)?,
    })
}

/// Returns the position and the digest in `applied_releases`.
pub(super) fn get_applied(
    connection: &Connection,
    repository: i64,
) -> Result<(u64, Vec<u8>), StoreError> {
    Ok(connection
        .prepare_cached("SELECT position, digest FROM applied_releases WHERE repository = ?1")?
        .query_row([repository], |row| row.try_into())
        .optional()?
        .unwrap_or_default())
}

/// Stops a running [`BlockStore::apply_releases`], and makes another one due.
pub(super) fn invalidate_applied(
    connection: &Connection,
    repository: i64,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("UPDATE applied_releases SET digest = x'' WHERE repository = ?1")?
        .execute([repository])?;
    Ok(())
}

/// Withdraws `root`, or with `None` reinstates it.
fn set_withdrawal(
    connection: &Connection,
    repository: i64,
    root: &BlockId,
    state: Option<ReleasedRoot>,
) -> Result<(), StoreError> {
    super::consumers::advance_revision(connection, repository)?;
    let Some(state) = state else {
        connection
            .prepare_cached("DELETE FROM withdrawn_roots WHERE repository = ?1 AND id = ?2")?
            .execute((repository, &root.0))?;
        return roots::reinstate_root(connection, repository, root);
    };
    connection
        .prepare_cached("REPLACE INTO withdrawn_roots VALUES (?1, ?2, ?3, ?4)")?
        .execute((repository, &root.0, state.is_approved, state.is_purged))?;
    super::wants::delete_want(connection, repository, root)?;
    if state.is_approved {
        roots::lose_root(connection, repository, root)?;
    }
    Ok(())
}
