//! What the consumers of a device's change feed keep in the block index, and what they read from it.
//!
//! A consumer's state is derived from this index, so it shares its file: a restore or power loss returns both to one moment.

use gannet_core::{BlockId, RepositoryId, transfer::RootCursor};
use rusqlite::{Connection, OptionalExtension};
use xxhash_rust::xxh3::xxh3_64;

use super::roots;
use crate::{BlockStore, StoreError, blocks::index::get_repository_number};

/// While the wants have a row in `consumer_states`, `want_sources` has the reasons for each of them.
pub(crate) const CONSUMER_UPGRADE: &str = "
    CREATE TABLE content_revisions (repository INTEGER PRIMARY KEY, revision INTEGER NOT NULL);
    CREATE TABLE consumer_states (
        repository INTEGER NOT NULL, consumer INTEGER NOT NULL, state BLOB NOT NULL, UNIQUE (repository, consumer));
    CREATE TABLE want_sources (
        repository INTEGER NOT NULL, source INTEGER NOT NULL, id BLOB NOT NULL, bytes INTEGER NOT NULL,
        class INTEGER NOT NULL, successor BLOB, PRIMARY KEY (repository, source, id), UNIQUE (repository, id, source)) WITHOUT ROWID;
";

/// A computation that continues from a stored state.
#[derive(Clone, Copy, Debug)]
pub enum Consumer {
    /// Which roots to fetch. Only [`BlockStore::update_wants`] writes its state.
    Wants = 0,
    /// Which current files no relay holds.
    Replication = 1,
}

/// One snapshot of what a [`Consumer`] continues from.
#[derive(Clone, Debug, Default)]
pub struct ConsumerSnapshot {
    /// What it last stored.
    pub state: Option<Vec<u8>>,
    /// Changes whenever a root of the repository is lost, forgotten, withdrawn or reinstated, or an acknowledgement
    /// is withdrawn. The last includes each rollback that a remote's revision shows.
    pub revision: u64,
    /// The latest completion or loss in any repository.
    pub root_cursor: RootCursor,
}

impl BlockStore {
    /// Returns the snapshot for `consumer`. Call it before reading anything else that the consumer depends on.
    pub fn read_consumer(
        &self,
        repository: &RepositoryId,
        consumer: Consumer,
    ) -> Result<ConsumerSnapshot, StoreError> {
        self.reconcile_repository(repository)?;
        self.read_repository(repository, |connection, number| {
            let revision = connection
                .prepare_cached("SELECT revision FROM content_revisions WHERE repository = ?1")?
                .query_row([number], |row| row.get(0));
            Ok(ConsumerSnapshot {
                state: read_state(connection, number, consumer)?,
                revision: revision.optional()?.unwrap_or(0),
                root_cursor: roots::get_cursor(connection)?,
            })
        })
    }

    /// Replaces the state of [`Consumer::Replication`], without a flush on a device.
    pub fn write_replication_state(
        &self,
        repository: &RepositoryId,
        state: &[u8],
    ) -> Result<(), StoreError> {
        self.get_index().write_recomputable(|connection| {
            let number = get_repository_number(connection, repository)?;
            write_state(connection, number, Consumer::Replication, Some(state))
        })
    }

    /// Has every consumer of `repository` compute its result again from the start.
    pub fn reset_consumers(&self, repository: &RepositoryId) -> Result<(), StoreError> {
        self.write_repository(repository, |connection, number| {
            write_state(connection, number, Consumer::Wants, None)?;
            write_state(connection, number, Consumer::Replication, None)?;
            advance_revision(connection, number)
        })
    }

    /// Returns the latest completion or loss in any repository.
    pub fn get_root_cursor(&self) -> Result<RootCursor, StoreError> {
        self.get_index().read(roots::get_cursor)
    }

    /// Returns the roots that have become complete after `cursor`, or `None` if the store does not contain that.
    pub fn list_completed_roots(
        &self,
        repository: &RepositoryId,
        cursor: &RootCursor,
    ) -> Result<Option<Vec<BlockId>>, StoreError> {
        self.read_repository(repository, |connection, number| {
            if !roots::contains_cursor(connection, cursor)? {
                return Ok(None);
            }
            let mut select = connection.prepare_cached(
                "SELECT id FROM roots WHERE repository = ?1 AND sequence > ?2 AND tree_bytes > 0",
            )?;
            let roots =
                select.query_map((number, cursor.sequence), |row| row.get(0).map(BlockId))?;
            Ok(Some(roots.collect::<Result<_, _>>()?))
        })
    }
}

/// Changes [`ConsumerSnapshot::revision`].
pub(super) fn advance_revision(connection: &Connection, repository: i64) -> Result<(), StoreError> {
    connection
        .prepare_cached("INSERT INTO content_revisions VALUES (?1, 1) ON CONFLICT DO UPDATE SET revision = revision + 1")?
        .execute([repository])?;
    Ok(())
}

/// A damaged state counts as none.
pub(super) fn read_state(
    connection: &Connection,
    repository: i64,
    consumer: Consumer,
) -> Result<Option<Vec<u8>>, StoreError> {
    let bytes: Option<Vec<u8>> = connection
        .prepare_cached(
            "SELECT state FROM consumer_states WHERE repository = ?1 AND consumer = ?2",
        )?
        .query_row((repository, consumer as u8), |row| row.get(0))
        .optional()?;
    Ok(bytes.and_then(|bytes| {
        let (state, checksum) = bytes.split_last_chunk()?;
        (xxh3_64(state).to_le_bytes() == *checksum).then(|| state.to_vec())
    }))
}

pub(super) fn write_state(
    connection: &Connection,
    repository: i64,
    consumer: Consumer,
    state: Option<&[u8]>,
) -> Result<(), StoreError> {
    let consumer = consumer as u8;
    match state.map(|state| [state, &xxh3_64(state).to_le_bytes()].concat()) {
        Some(bytes) => connection
            .prepare_cached("REPLACE INTO consumer_states VALUES (?1, ?2, ?3)")?
            .execute((repository, consumer, bytes))?,
        None => connection
            .prepare_cached("DELETE FROM consumer_states WHERE repository = ?1 AND consumer = ?2")?
            .execute((repository, consumer))?,
    };
    Ok(())
}
