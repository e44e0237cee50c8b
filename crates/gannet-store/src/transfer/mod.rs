//! The state of block transfer. It shares the block index's file, so that one transaction covers
//! both and a restored backup holds both as of one moment. `docs/specification/blocks.md` describes it.

pub(crate) mod consumers;
pub(crate) mod digests;
mod erasure;
mod evicted;
mod expiry;
pub(crate) mod orphans;
mod partials;
pub(crate) mod previews;
pub(crate) mod reachable;
pub(crate) mod receipts;
mod refusal;
pub(crate) mod registration;
mod remotes;
mod roots;
pub(crate) mod want_updates;
pub(crate) mod wants;
pub(crate) mod watches;
pub(crate) mod withdrawn;

use std::collections::BTreeMap;

use bytes::Bytes;
use gannet_core::{
    BlockId, PeerKey, RepositoryId,
    transfer::{
        BlockStorage, BlockStorageError, Completions, PartialBlock, Quota, RemoteRecord, Root,
        RootCursor, RootPrefix, RootState, StoreRevision, TransferBatch, TransferUpdate, Usage,
        Want, WantKey,
    },
};
use rusqlite::{Connection, OptionalExtension};

use crate::{BlockStore, StoreError, blocks::index::get_repository_number};

/// The tables of format version 1. `transfer_counters.sequence` counts completed roots and losses.
/// Every root up to an `offer_cursors.sequence` has a row in `acknowledgements`.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE transfer_counters (sequence INTEGER NOT NULL, loss_cursor INTEGER NOT NULL);
    INSERT INTO transfer_counters VALUES (0, 0);
    CREATE TABLE incarnations (id INTEGER PRIMARY KEY, sequence INTEGER NOT NULL);
    CREATE TABLE roots (
        repository INTEGER NOT NULL, id BLOB NOT NULL, sequence INTEGER NOT NULL, tree_bytes INTEGER NOT NULL,
        block_count INTEGER NOT NULL, PRIMARY KEY (repository, sequence)) WITHOUT ROWID;
    CREATE UNIQUE INDEX roots_by_id ON roots (repository, id);
    CREATE TABLE wants (
        repository INTEGER NOT NULL, id BLOB NOT NULL, bytes INTEGER NOT NULL, is_repair INTEGER NOT NULL,
        PRIMARY KEY (repository, bytes, id)) WITHOUT ROWID;
    CREATE UNIQUE INDEX wants_by_id ON wants (repository, id);
    CREATE TABLE lost_roots (
        repository INTEGER NOT NULL, id BLOB NOT NULL, PRIMARY KEY (repository, id)) WITHOUT ROWID;
    CREATE TABLE losses (repository INTEGER PRIMARY KEY, sequence INTEGER NOT NULL);
    CREATE TABLE damaged_repositories (repository INTEGER PRIMARY KEY, report_count INTEGER NOT NULL);
    CREATE TABLE partial_blocks (
        number INTEGER PRIMARY KEY, repository INTEGER NOT NULL, id BLOB NOT NULL, source BLOB,
        checksum BLOB NOT NULL, prefix BLOB NOT NULL, UNIQUE (repository, id));
    CREATE TABLE block_remotes (
        number INTEGER PRIMARY KEY, key BLOB NOT NULL UNIQUE, incarnation INTEGER, sequence INTEGER,
        loss_cursor INTEGER NOT NULL DEFAULT 0, strike_count INTEGER, struck_at_ms INTEGER);
    CREATE TABLE acknowledgements (
        repository INTEGER NOT NULL, remote INTEGER NOT NULL, root BLOB NOT NULL, is_held INTEGER NOT NULL,
        PRIMARY KEY (repository, remote, root)) WITHOUT ROWID;
    CREATE TABLE offer_cursors (
        repository INTEGER NOT NULL, remote INTEGER NOT NULL, sequence INTEGER NOT NULL,
        has_declined INTEGER NOT NULL, PRIMARY KEY (repository, remote)) WITHOUT ROWID;
";

/// Turns format version 1 into 2. `root_cursors` has each cursor that a revision may name. A revision
/// from before the upgrade matches none, so its acknowledgements expire once.
pub(crate) const VERSION_2_UPGRADE: &str = "
    DROP TABLE incarnations;
    CREATE TABLE root_cursors (sequence INTEGER PRIMARY KEY, digest INTEGER NOT NULL);
    INSERT INTO root_cursors SELECT sequence, random() FROM transfer_counters;
    ALTER TABLE block_remotes ADD COLUMN digest INTEGER NOT NULL DEFAULT 0;
";

pub(crate) use roots::{list_roots_after, mark_damaged};

impl From<StoreError> for BlockStorageError {
    fn from(error: StoreError) -> Self {
        Self(crate::format_causes(&error))
    }
}

impl BlockStore {
    /// Runs `query` on one snapshot with the short key of `repository`, which is -1 if it has none.
    pub(crate) fn read_repository<T>(
        &self,
        repository: &RepositoryId,
        query: impl FnOnce(&Connection, i64) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.get_index().read(|connection| {
            let mut select =
                connection.prepare_cached("SELECT number FROM block_repositories WHERE id = ?1")?;
            query(
                connection,
                select
                    .query_row([&repository.0], |row| row.get(0))
                    .optional()?
                    .unwrap_or(-1),
            )
        })
    }

    /// Runs `update` in one transaction with the short key of `repository`.
    pub(crate) fn write_repository<T>(
        &self,
        repository: &RepositoryId,
        update: impl FnOnce(&Connection, i64) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.get_index()
            .write(|connection| update(connection, get_repository_number(connection, repository)?))
    }

    /// Returns the remotes whose acknowledgements a revision has expired.
    fn apply_batch(
        &self,
        connection: &Connection,
        batch: &TransferBatch,
    ) -> Result<Vec<PeerKey>, StoreError> {
        self.check_not_refused(batch)?;
        let (mut changed, mut expired_remotes) = (BTreeMap::new(), Vec::new());
        let mut get_number = |repository: &RepositoryId| match changed.get(repository) {
            Some(number) => Ok(*number),
            None => get_repository_number(connection, repository)
                .inspect(|number| _ = changed.insert(*repository, *number)),
        };
        let roots = (batch
            .roots
            .iter()
            .map(|(repository, root)| Ok((get_number(repository)?, *root))))
        .collect::<Result<Vec<_>, StoreError>>()?;
        for ((repository, root), (number, _)) in batch.roots.iter().zip(&roots) {
            if withdrawn::has_withdrawn_roots(connection, *number)? {
                self.require_whole_tree(connection, (repository, *number), root.id)?;
            }
        }
        roots::insert_roots(connection, &roots)?;
        for update in &batch.updates {
            match update {
                TransferUpdate::Partial {
                    repository,
                    id,
                    partial,
                } => {
                    partials::replace_partial(
                        connection,
                        get_number(repository)?,
                        id,
                        partial.as_ref(),
                    )?;
                }
                TransferUpdate::Ban { remote, ban } => remotes::store_ban(connection, remote, ban)?,
                TransferUpdate::Acknowledge {
                    remote,
                    repository,
                    roots,
                    is_held,
                } => {
                    remotes::insert_acknowledgements(
                        connection,
                        remote,
                        get_number(repository)?,
                        roots,
                        *is_held,
                    )?;
                    if *is_held {
                        self.get_receipt_log().add_roots(repository, roots);
                    }
                }
                TransferUpdate::Preview { repository, roots } => {
                    previews::insert_previews(connection, get_number(repository)?, roots)?;
                }
                TransferUpdate::Watch {
                    remote,
                    repository,
                    roots,
                    cursor,
                } => {
                    watches::watch_roots(
                        connection,
                        remote,
                        get_number(repository)?,
                        roots,
                        cursor,
                    )?;
                }
                TransferUpdate::AdvanceWatch {
                    remote,
                    repository,
                    cursor,
                    completions,
                } => {
                    watches::advance_watch(
                        connection,
                        remote,
                        get_number(repository)?,
                        cursor,
                        completions.as_ref(),
                    )?;
                }
                TransferUpdate::StoreRevision {
                    remote,
                    revision,
                    checked,
                } => {
                    if remotes::store_revision(connection, remote, *revision, *checked)? {
                        expired_remotes.push(*remote);
                    }
                }
                TransferUpdate::Invalidate {
                    remote,
                    tags,
                    loss_cursor,
                } => {
                    remotes::drop_acknowledgements(
                        connection,
                        remote,
                        tags.as_deref(),
                        *loss_cursor,
                    )?;
                }
            }
        }
        for number in changed.into_values() {
            remotes::advance_offer_cursors(connection, number)?;
        }
        Ok(expired_remotes)
    }
}

impl BlockStorage for BlockStore {
    fn contains_blocks(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<bool>, BlockStorageError> {
        Ok(self.has_blocks(repository, ids)?)
    }

    fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<Bytes>, BlockStorageError> {
        Ok(self
            .read_intact_block(repository, id)?
            .map(|block| block.into_bytes()))
    }

    fn read_partial_blocks(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<(BlockId, PartialBlock)>, BlockStorageError> {
        Ok(self.read_repository(repository, |connection, number| {
            partials::read_partials(connection, number, ids)
        })?)
    }

    fn get_root_states(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<RootState>, BlockStorageError> {
        if self.get_refused_repositories().read().contains(repository) {
            return Ok(vec![RootState::Withdrawn { is_purged: false }; ids.len()]);
        }
        Ok(self.read_repository(repository, |connection, number| {
            roots::get_states(connection, number, ids)
        })?)
    }

    fn find_complete_roots(
        &self,
        repository: &RepositoryId,
        prefixes: &[RootPrefix],
    ) -> Result<Vec<Option<BlockId>>, BlockStorageError> {
        Ok(self.read_repository(repository, |connection, number| {
            roots::find_complete(connection, number, prefixes)
        })?)
    }

    fn list_wants(
        &self,
        repository: &RepositoryId,
        after: Option<WantKey>,
        limit: usize,
    ) -> Result<Vec<Want>, BlockStorageError> {
        Ok(self.read_repository(repository, |connection, number| {
            let wants = wants::list_wants(connection, number, after, limit)?;
            wants::describe_wants(connection, number, wants)
        })?)
    }

    fn list_obtainable_wants(
        &self,
        repository: &RepositoryId,
        remotes: &[PeerKey],
        after: Option<WantKey>,
        limit: usize,
    ) -> Result<(Vec<Want>, bool), BlockStorageError> {
        Ok(self.read_repository(repository, |connection, number| {
            let (wants, omits_work) =
                watches::list_obtainable_wants(connection, number, remotes, after, limit)?;
            Ok((
                wants::describe_wants(connection, number, wants)?,
                omits_work,
            ))
        })?)
    }

    fn list_watches(
        &self,
        repository: &RepositoryId,
    ) -> Result<Vec<(PeerKey, RootCursor)>, BlockStorageError> {
        Ok(self.read_repository(repository, watches::list_watches)?)
    }

    fn list_completions(
        &self,
        repository: &RepositoryId,
        cursor: &RootCursor,
        limit: usize,
    ) -> Result<Option<Completions>, BlockStorageError> {
        Ok(self.read_repository(repository, |connection, number| {
            watches::list_completions(connection, number, cursor, limit)
        })?)
    }

    fn contains_previews(
        &self,
        repository: &RepositoryId,
        ids: &[BlockId],
    ) -> Result<Vec<bool>, BlockStorageError> {
        Ok(self.read_repository(repository, |connection, number| {
            previews::contains_previews(connection, number, ids)
        })?)
    }

    fn sum_wants(&self, repository: &RepositoryId) -> Result<u64, BlockStorageError> {
        Ok(self.read_repository(repository, |connection, number| {
            let mut select = connection
                .prepare_cached("SELECT total(bytes) FROM wants WHERE repository = ?1")?;
            Ok(select.query_row([number], |row| row.get::<_, f64>(0))? as u64)
        })?)
    }

    fn list_unacknowledged(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
        after_sequence: u64,
        limit: usize,
    ) -> Result<(Vec<Root>, u64), BlockStorageError> {
        Ok(self.read_repository(repository, |connection, number| {
            remotes::list_unacknowledged(connection, remote, number, after_sequence, limit)
        })?)
    }

    fn get_usage(&self, repository: &RepositoryId) -> Result<Usage, BlockStorageError> {
        Ok(Usage {
            repository_bytes: self.get_repository_usage(repository)?.byte_count,
            total_bytes: BlockStore::get_usage(self)?.byte_count,
        })
    }

    fn get_quota(&self) -> Quota {
        let options = self.get_options();
        Quota {
            repository_bytes: options.repository_quota_bytes,
            total_bytes: options.quota_bytes,
        }
    }

    fn load_remote(&self, remote: &PeerKey) -> Result<RemoteRecord, BlockStorageError> {
        Ok(self
            .get_index()
            .read(|connection| remotes::load_remote(connection, remote))?)
    }

    fn issue_revision(&self) -> Result<StoreRevision, BlockStorageError> {
        Ok(StoreRevision {
            incarnation: self.get_incarnation(),
            cursor: self.get_index().read(roots::get_cursor)?,
        })
    }

    fn contains_cursor(&self, cursor: &RootCursor) -> Result<bool, BlockStorageError> {
        Ok(self
            .get_index()
            .read(|connection| roots::contains_cursor(connection, cursor))?)
    }

    fn list_losses(&self, loss_cursor: u64) -> Result<(Vec<RepositoryId>, u64), BlockStorageError> {
        Ok(self
            .get_index()
            .read(|connection| roots::list_losses(connection, loss_cursor))?)
    }

    fn reconcile_damage(&self) -> Result<Option<RepositoryId>, BlockStorageError> {
        let repository = self.get_index().read(roots::find_damaged)?;
        repository
            .map(|repository| self.recheck_roots(&repository))
            .transpose()?;
        Ok(repository)
    }

    fn write_batch(&self, batch: &TransferBatch) -> Result<Vec<PeerKey>, BlockStorageError> {
        self.check_not_refused(batch)?;
        // No later sync is certain to repeat a ban, or the withdrawal of an acknowledgement.
        let mut needs_flush = batch.updates.iter().any(|update| {
            matches!(
                update,
                TransferUpdate::Ban { .. }
                    | TransferUpdate::Invalidate { .. }
                    | TransferUpdate::Acknowledge { is_held: false, .. }
            )
        });
        let blocks = self.write_plain_blocks(batch)?;
        let expired_remotes = self.commit_blocks(&blocks.packed, |connection| {
            blocks.index_plain_blocks(connection)?;
            let expired_remotes = self.apply_batch(connection, batch)?;
            needs_flush |= !expired_remotes.is_empty();
            if needs_flush {
                self.get_index().mark_unsynced();
            }
            Ok(expired_remotes)
        })?;
        if needs_flush {
            self.get_index().sync_deferred().map_err(StoreError::from)?;
        }
        // A failure only has those files stored twice.
        drop(self.add_arrived_manifests(batch));
        Ok(expired_remotes)
    }
}
