//! Complete, evicted and lost roots. An evicted root is a row of `roots` with 0 `tree_bytes`.

use gannet_core::{
    BlockId, RepositoryId,
    block::{MAX_TREE_BYTES, VerifiedBlock},
    transfer::{RELEASED_TREE_BYTES, Root, RootCursor, RootPrefix, RootState, measure_headers},
};
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::{
    consumers::advance_revision,
    registration::require_registration,
    wants::{contains_want, delete_want, finish_want, request_repair},
    withdrawn::{get_withdrawal, invalidate_applied},
};
use crate::{
    BlockStore, BlockWriter, ReachableBlocks, StoreError, blocks::index::get_repository_number,
};

/// The roots that are read at a time when all are visited.
const PAGE_LENGTH: usize = 4096;
/// `root_cursors` covers this many completions and losses. An older revision no longer matches, so its
/// holder offers its roots once more.
const RETAINED_SEQUENCE_COUNT: u64 = 1 << 22;

impl BlockWriter {
    /// Flushes, and in the same transaction records `roots` as complete, which has them offered to
    /// remotes. Every block of each must have been put or be held.
    pub fn flush_roots(&self, roots: &[Root]) -> Result<(), StoreError> {
        self.flush_with(|connection| {
            insert_repository_roots(connection, self.get_repository(), roots)
        })
    }
}

impl BlockStore {
    /// Records `roots`, whose blocks are all durable, as complete.
    pub fn add_roots(&self, repository: &RepositoryId, roots: &[Root]) -> Result<(), StoreError> {
        self.get_index()
            .write(|connection| insert_repository_roots(connection, repository, roots))
    }

    /// Returns whether every block of `root` is held. It takes one lookup unless damage is pending.
    pub fn is_complete(
        &self,
        repository: &RepositoryId,
        root: &BlockId,
    ) -> Result<bool, StoreError> {
        Ok(self.are_complete(repository, &[*root])?[0])
    }

    /// Returns [`Self::is_complete`] for each of `roots`.
    pub fn are_complete(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<Vec<bool>, StoreError> {
        self.reconcile_repository(repository)?;
        self.read_repository(repository, |connection, number| {
            roots
                .iter()
                .map(|root| contains_root(connection, number, root))
                .collect()
        })
    }

    /// Returns a value that changes whenever a complete root of `repository` stops being complete.
    pub fn get_loss_cursor(&self, repository: &RepositoryId) -> Result<u64, StoreError> {
        self.reconcile_repository(repository)?;
        self.get_index()
            .read(|connection| Ok(get_counters(connection)?.1))
    }

    /// Returns the roots that lost a block to damage and have not been completed or forgotten since.
    pub fn list_damaged_roots(
        &self,
        repository: &RepositoryId,
    ) -> Result<Vec<BlockId>, StoreError> {
        self.reconcile_repository(repository)?;
        self.read_repository(repository, |connection, number| {
            Ok(connection
                .prepare_cached("SELECT id FROM wants WHERE repository = ?1 AND is_repair")?
                .query_map([number], |row| row.get(0).map(BlockId))?
                .collect::<Result<_, _>>()?)
        })
    }

    /// Stops treating `roots` as complete or wanted, before their blocks are deleted on purpose.
    /// Remotes learn at their next connection that these are no longer held.
    pub fn forget_roots(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<(), StoreError> {
        self.write_repository(repository, |connection, number| {
            advance_revision(connection, number)?;
            roots.iter().try_for_each(|root| {
                delete_want(connection, number, root)?;
                lose_root(connection, number, root)
            })
        })
    }

    /// Like [`Self::forget_roots`], but remotes are still asked whether they hold `roots`, so that their
    /// acknowledgements stay current. It writes only if one of `roots` is not evicted yet.
    pub fn evict_roots(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<(), StoreError> {
        let roots = self.read_repository(repository, |connection, number| {
            let mut select = connection.prepare_cached(
                "SELECT 1 FROM roots WHERE repository = ?1 AND id = ?2 AND tree_bytes = 0",
            )?;
            let mut unevicted = Vec::new();
            for root in roots {
                unevicted.extend((!select.exists((number, &root.0))?).then_some(root));
            }
            Ok(unevicted)
        })?;
        if roots.is_empty() {
            return Ok(());
        }
        self.write_repository(repository, |connection, number| {
            advance_revision(connection, number)?;
            for root in &roots {
                delete_want(connection, number, root)?;
                lose_root(connection, number, root)?;
            }
            insert_evicted_roots(connection, number, &roots, 0)
        })
    }

    /// Calls `visit` for each complete root of `repository`, in order of completion.
    pub fn for_each_root(
        &self,
        repository: &RepositoryId,
        mut visit: impl FnMut(Root) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut after_sequence = 0;
        loop {
            let page = self.read_repository(repository, |connection, number| {
                list_roots_after(connection, number, after_sequence)
            })?;
            let Some((sequence, _)) = page.last() else {
                return Ok(());
            };
            after_sequence = *sequence;
            page.into_iter().try_for_each(|(_, root)| visit(root))?;
        }
    }

    /// Measures the tree of `root` if all its blocks are held. It reads the manifests.
    pub fn measure_root(
        &self,
        repository: &RepositoryId,
        root: BlockId,
    ) -> Result<Option<Root>, StoreError> {
        measure_headers(
            root,
            |id| self.read_header(repository, id),
            |ids| Ok(!self.has_blocks(repository, ids)?.contains(&false)),
        )
    }

    /// Adds the ids of `root` and of every block below a held manifest of it to `reachable`.
    /// Returns false if it met a manifest, or a root, that is not held, so that the blocks below it are unknown.
    pub fn collect_reachable(
        &self,
        repository: &RepositoryId,
        root: BlockId,
        reachable: &mut ReachableBlocks,
    ) -> Result<bool, StoreError> {
        let mut stack = vec![gannet_core::block::BlockLink::for_root(root, 0)];
        let mut is_whole = true;
        while let Some(link) = stack.pop() {
            if reachable.visit_link(&link) {
                match self.read_links(repository, &link.id)? {
                    Some(block) => stack.extend(reachable.expand_block(&link, &block)),
                    None => is_whole = false,
                }
            }
        }
        Ok(is_whole)
    }

    /// Walks every complete root, and makes each one that lacks a block lost and wanted.
    /// Returns their number.
    pub fn recheck_roots(&self, repository: &RepositoryId) -> Result<usize, StoreError> {
        let report_count = self.read_repository(repository, get_damage_report_count)?;
        let mut lost = Vec::new();
        self.for_each_root(repository, |root| {
            // A root without children needs no read, which keeps this fast for many small files.
            let is_held = match root.block_count {
                1 => self.has_block(repository, &root.id)?,
                _ => self.measure_root(repository, root.id)?.is_some(),
            };
            lost.extend((!is_held).then_some(root));
            Ok(())
        })?;
        self.write_repository(repository, |connection, number| {
            let lost_count = request_repairs(connection, number, &lost)?;
            if lost_count > 0 && get_damage_report_count(connection, number)? < report_count {
                // A later walk has ended first, so a volume may have returned during this one.
                require_registration(connection, number)?;
            }
            // Damage that was reported during the walk needs another one.
            connection
                .prepare_cached(
                    "DELETE FROM damaged_repositories WHERE repository = ?1 AND report_count = ?2",
                )?
                .execute([number, report_count])?;
            Ok(lost_count)
        })
    }

    pub(crate) fn read_intact_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<VerifiedBlock>, StoreError> {
        match self.read_block(repository, id) {
            Err(StoreError::DamagedBlock { .. }) => Ok(None),
            result => result,
        }
    }

    pub(crate) fn reconcile_repository(&self, repository: &RepositoryId) -> Result<(), StoreError> {
        while self.read_repository(repository, get_damage_report_count)? > 0 {
            self.recheck_roots(repository)?;
        }
        Ok(())
    }
}

/// Notes that `repository` lost a block, so that its complete roots must be walked again.
pub(crate) fn mark_damaged(connection: &Connection, repository: i64) -> Result<(), StoreError> {
    connection
        .prepare_cached("INSERT INTO damaged_repositories VALUES (?1, 1) ON CONFLICT DO UPDATE SET report_count = report_count + 1")?
        .execute([repository])?;
    Ok(())
}

/// Adds an evicted row for each of `roots` that has none. Each counts as `block_count` blocks that are not held.
pub(super) fn insert_evicted_roots(
    connection: &Connection,
    repository: i64,
    roots: &[BlockId],
    block_count: u64,
) -> Result<(), StoreError> {
    let mut cursor = get_cursor(connection)?;
    let mut insert =
        connection.prepare_cached("INSERT OR IGNORE INTO roots VALUES (?1, ?2, ?3, ?4, ?5)")?;
    for root in roots {
        cursor.advance(root);
        insert.execute((
            repository,
            &root.0,
            cursor.sequence,
            RELEASED_TREE_BYTES,
            block_count,
        ))?;
    }
    store_cursor(connection, &cursor)
}

pub(super) fn insert_roots(
    connection: &Connection,
    roots: &[(i64, Root)],
) -> Result<(), StoreError> {
    if roots.is_empty() {
        return Ok(());
    }
    let mut cursor = get_cursor(connection)?;
    let mut insert = connection.prepare_cached(
        "INSERT INTO roots VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT (repository, id)
         DO UPDATE SET sequence = ?3, tree_bytes = ?4, block_count = ?5 WHERE tree_bytes = 0",
    )?;
    let mut regain =
        connection.prepare_cached("DELETE FROM lost_roots WHERE repository = ?1 AND id = ?2")?;
    for (repository, root) in roots {
        let row = params![
            repository,
            root.id.0,
            cursor.sequence + 1,
            root.tree_bytes.min(MAX_TREE_BYTES),
            root.block_count
        ];
        if insert.execute(row)? > 0 {
            cursor.advance(&root.id);
        }
        if get_withdrawal(connection, *repository, &root.id)?.is_some_and(|root| root.is_approved) {
            invalidate_applied(connection, *repository)?;
        }
        regain.execute((repository, &root.id.0))?;
        finish_want(connection, *repository, &root.id)?;
        if root.tree_bytes >= *gannet_core::PREVIEWED_BYTES.start() / 2 {
            super::previews::delete_preview(connection, *repository, &root.id)?;
        }
    }
    store_cursor(connection, &cursor)
}

/// Returns the cursor of the latest completion or loss.
pub(super) fn get_cursor(connection: &Connection) -> Result<RootCursor, StoreError> {
    let mut select = connection
        .prepare_cached("SELECT sequence, digest FROM root_cursors ORDER BY sequence DESC")?;
    let (sequence, digest): (_, i64) = select.query_row([], |row| row.try_into())?;
    Ok(RootCursor {
        sequence,
        digest: digest as u64,
    })
}

pub(super) fn contains_cursor(
    connection: &Connection,
    cursor: &RootCursor,
) -> Result<bool, StoreError> {
    Ok(connection
        .prepare_cached("SELECT 1 FROM root_cursors WHERE sequence = ?1 AND digest = ?2")?
        .exists([cursor.sequence as i64, cursor.digest as i64])?)
}

pub(super) fn store_cursor(connection: &Connection, cursor: &RootCursor) -> Result<(), StoreError> {
    connection
        .prepare_cached("INSERT OR IGNORE INTO root_cursors VALUES (?1, ?2)")?
        .execute((cursor.sequence, cursor.digest as i64))?;
    connection
        .prepare_cached("DELETE FROM root_cursors WHERE sequence < ?1")?
        .execute([cursor.sequence.saturating_sub(RETAINED_SEQUENCE_COUNT)])?;
    connection
        .prepare_cached("UPDATE transfer_counters SET sequence = ?1")?
        .execute([cursor.sequence])?;
    Ok(())
}

pub(super) fn get_states(
    connection: &Connection,
    repository: i64,
    ids: &[BlockId],
) -> Result<Vec<RootState>, StoreError> {
    let is_damaged = get_damage_report_count(connection, repository)? > 0;
    ids.iter()
        .map(|id| {
            Ok(match contains_root(connection, repository, id)? {
                true if !is_damaged => RootState::Complete,
                false if !contains_want(connection, repository, id)? => {
                    match get_withdrawal(connection, repository, id)? {
                        Some(root) => RootState::Withdrawn {
                            is_purged: root.is_purged && root.is_approved,
                        },
                        None => RootState::Unknown,
                    }
                }
                _ => RootState::Wanted,
            })
        })
        .collect()
}

pub(super) fn find_complete(
    connection: &Connection,
    repository: i64,
    prefixes: &[RootPrefix],
) -> Result<Vec<Option<BlockId>>, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT id FROM roots WHERE repository = ?1 AND id >= ?2 ORDER BY id LIMIT 1",
    )?;
    let find_root = |prefix: &RootPrefix| {
        let next = select.query_row((repository, prefix), |row| row.get(0).map(BlockId));
        let id = next.optional()?.filter(|id| id.0.starts_with(prefix));
        let states = get_states(connection, repository, id.as_slice())?;
        Ok(id.filter(|_| states == [RootState::Complete]))
    };
    prefixes.iter().map(find_root).collect()
}

/// Returns the sequence number of the latest completion or loss, and that of the latest loss.
pub(super) fn get_counters(connection: &Connection) -> Result<(u64, u64), StoreError> {
    let mut select =
        connection.prepare_cached("SELECT sequence, loss_cursor FROM transfer_counters")?;
    Ok(select.query_row([], |row| row.try_into())?)
}

pub(super) fn list_losses(
    connection: &Connection,
    loss_cursor: u64,
) -> Result<(Vec<RepositoryId>, u64), StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT id FROM block_repositories WHERE number IN (
            SELECT repository FROM damaged_repositories UNION
            SELECT repository FROM losses WHERE sequence > ?1
                AND EXISTS (SELECT 1 FROM lost_roots WHERE lost_roots.repository = losses.repository))",
    )?;
    let repositories = select.query_map([loss_cursor], |row| row.get(0).map(RepositoryId))?;
    Ok((
        repositories.collect::<Result<_, _>>()?,
        get_counters(connection)?.1,
    ))
}

pub(super) fn find_damaged(connection: &Connection) -> Result<Option<RepositoryId>, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT id FROM damaged_repositories CROSS JOIN block_repositories ON number = repository",
    )?;
    Ok(select
        .query_row([], |row| row.get(0).map(RepositoryId))
        .optional()?)
}

/// Lists the next complete roots above `sequence`, with their sequence numbers.
pub(crate) fn list_roots_after(
    connection: &Connection,
    repository: i64,
    sequence: u64,
) -> Result<Vec<(u64, Root)>, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT sequence, id, tree_bytes, block_count FROM roots WHERE repository = ?1 AND sequence > ?2 AND tree_bytes > 0 ORDER BY sequence",
    )?;
    let rows = select.query_map((repository, sequence), read_root)?;
    Ok(rows.take(PAGE_LENGTH).collect::<Result<_, _>>()?)
}

/// Has a root that is no longer withdrawn offered to remotes or, if it is not complete, offered by them.
pub(super) fn reinstate_root(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<(), StoreError> {
    let mut cursor = get_cursor(connection)?;
    cursor.advance(id);
    store_cursor(connection, &cursor)?;
    connection
        .prepare_cached("UPDATE roots SET sequence = ?3 WHERE repository = ?1 AND id = ?2")?
        .execute((repository, &id.0, cursor.sequence))?;
    // The remotes that declined it had withdrawn it too, and reinstate it when it is offered.
    connection
        .prepare_cached(
            "DELETE FROM acknowledgements WHERE repository = ?1 AND root = ?2 AND NOT is_held
                AND remote IN (SELECT remote FROM offer_cursors WHERE repository = ?1)",
        )?
        .execute((repository, &id.0))?;
    if !contains_root(connection, repository, id)? {
        // The loss also invalidates the remotes' records that the root was declined.
        record_lost_root(connection, repository, id)?;
        mark_damaged(connection, repository)?;
    }
    Ok(())
}

/// Reads the columns `sequence, id, tree_bytes, block_count`.
pub(super) fn read_root(row: &Row) -> rusqlite::Result<(u64, Root)> {
    Ok((
        row.get(0)?,
        Root {
            id: BlockId(row.get(1)?),
            tree_bytes: row.get(2)?,
            block_count: row.get(3)?,
        },
    ))
}

fn insert_repository_roots(
    connection: &Connection,
    repository: &RepositoryId,
    roots: &[Root],
) -> Result<(), StoreError> {
    let number = get_repository_number(connection, repository)?;
    insert_roots(
        connection,
        &roots.iter().map(|root| (number, *root)).collect::<Vec<_>>(),
    )
}

fn get_damage_report_count(connection: &Connection, repository: i64) -> Result<i64, StoreError> {
    let mut select = connection
        .prepare_cached("SELECT report_count FROM damaged_repositories WHERE repository = ?1")?;
    Ok(select
        .query_row([repository], |row| row.get(0))
        .optional()?
        .unwrap_or(0))
}

pub(super) fn contains_root(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<bool, StoreError> {
    Ok(connection
        .prepare_cached("SELECT 1 FROM roots WHERE repository = ?1 AND id = ?2 AND tree_bytes > 0")?
        .exists((repository, &id.0))?)
}

/// Turns a complete root into a lost one, which invalidates the acknowledgements of this repository.
pub(super) fn lose_root(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<(), StoreError> {
    let row = (repository, &id.0);
    if connection
        .prepare_cached("DELETE FROM roots WHERE repository = ?1 AND id = ?2")?
        .execute(row)?
        > 0
    {
        record_lost_root(connection, repository, id)?;
    }
    Ok(())
}

/// Makes each of `roots` lost and wanted, and returns their number. It skips those that no longer
/// count as complete: their blocks were erased or evicted on purpose while they were being walked.
fn request_repairs(
    connection: &Connection,
    repository: i64,
    roots: &[Root],
) -> Result<usize, StoreError> {
    let mut lost_count = 0;
    for root in roots {
        if contains_root(connection, repository, &root.id)? {
            lose_root(connection, repository, &root.id)?;
            request_repair(connection, repository, &root.id, root.tree_bytes)?;
            lost_count += 1;
        }
    }
    Ok(lost_count)
}

pub(super) fn record_lost_root(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("INSERT OR IGNORE INTO lost_roots VALUES (?1, ?2)")?
        .execute((repository, &id.0))?;
    let mut cursor = get_cursor(connection)?;
    cursor.advance(id);
    store_cursor(connection, &cursor)?;
    connection
        .prepare_cached("UPDATE transfer_counters SET loss_cursor = sequence")?
        .execute([])?;
    connection
        .prepare_cached("REPLACE INTO losses SELECT ?1, sequence FROM transfer_counters")?
        .execute([repository])?;
    advance_revision(connection, repository)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BlockStoreOptions;

    #[test]
    fn root_that_is_dropped_on_purpose_during_a_recheck_is_not_damaged() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlockStore::open(directory.path(), BlockStoreOptions::default()).unwrap();
        let repository = RepositoryId([1; 32]);
        let walked @ [forgotten, evicted, damaged] = [1, 2, 3].map(|byte| Root {
            id: BlockId([byte; 32]),
            tree_bytes: 100,
            block_count: 1,
        });
        let written = store
            .get_index()
            .write(|connection| insert_repository_roots(connection, &repository, &walked));
        written.unwrap();
        store.forget_roots(&repository, &[forgotten.id]).unwrap();
        store.evict_roots(&repository, &[evicted.id]).unwrap();

        let lost_count = store.write_repository(&repository, |connection, number| {
            request_repairs(connection, number, &walked)
        });

        assert_eq!(store.list_damaged_roots(&repository).unwrap(), [damaged.id]);
        assert_eq!(lost_count.unwrap(), 1);
    }

    #[test]
    fn cursors_outside_the_retained_range_are_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlockStore::open(directory.path(), BlockStoreOptions::default()).unwrap();
        let cursors = [1, 2, RETAINED_SEQUENCE_COUNT + 2].map(|sequence| RootCursor {
            sequence,
            digest: 7,
        });
        let is_retained = store.get_index().write(|connection| {
            cursors
                .iter()
                .try_for_each(|cursor| store_cursor(connection, cursor))?;
            Ok::<_, StoreError>(cursors.map(|cursor| contains_cursor(connection, &cursor).unwrap()))
        });
        assert_eq!(is_retained.unwrap(), [false, true, true]);
    }
}
