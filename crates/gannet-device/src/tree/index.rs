//! The persistent tree index.
//!
//! The index may lag the history by [`MAX_UNINDEXED_OPERATIONS`], which each reader replays in memory.
//! A commit, a status and a small sync therefore rarely write to it, and a small repository has none.

use std::{mem, path::Path};

use gannet_core::{History, RepositoryId, RepositoryState, scan_entries};
use gannet_store::{StoreError, sqlite::Database};
use rusqlite::Connection;

use super::{
    Tree,
    pages::{SCHEMA, delete_states, read_progress, write_progress, write_states},
    replay::{Overlay, Progress},
};
use crate::{Error, Keyring, Result};

/// The most operations that readers replay instead of writing the index.
const MAX_UNINDEXED_OPERATIONS: u64 = 128;
/// The most body bytes that readers replay instead of writing the index.
const MAX_UNINDEXED_BYTES: u64 = 64 * 1024;

/// An open index, with the connection that holds a [`Tree`]'s snapshot of it.
pub(super) struct Index {
    /// Declared first, so that it closes before `database` decides whether to checkpoint.
    pub connection: Connection,
    database: Database,
}

impl Tree {
    /// Brings this tree up to date, on top of a snapshot of the index at `path`. It rebuilds an index
    /// that is missing, damaged, in another format or ahead of `history`.
    pub(crate) fn update_indexed(
        &mut self,
        path: &Path,
        history: &dyn History,
        repository: &RepositoryId,
        keyring: &mut Keyring,
    ) -> Result<()> {
        match self.try_update_indexed(path, history, repository, keyring) {
            Err(Error::Store(StoreError::Damaged { .. } | StoreError::UnknownFormat { .. })) => {
                *self = Self::default();
                reset_index(path)?;
                self.try_update_indexed(path, history, repository, keyring)
            }
            result => result,
        }
    }

    /// Ends the snapshot, so that the tree can stay idle until the next [`Tree::update_indexed`].
    pub(super) fn release_snapshot(&self) -> Result<()> {
        match &self.index {
            Some(index) if !index.connection.is_autocommit() => index.execute("ROLLBACK"),
            _ => Ok(()),
        }
    }

    fn try_update_indexed(
        &mut self,
        path: &Path,
        history: &dyn History,
        repository: &RepositoryId,
        keyring: &mut Keyring,
    ) -> Result<()> {
        if self.index.is_none() && path.exists() {
            self.index = Some(Index::open(path)?);
        }
        self.acquire_snapshot()?;
        // Read after the snapshot, so that it is at least as new.
        let mut state = history.get_state_or_empty(repository)?;
        if is_write_due(self.base.as_ref(), history, &state, keyring)? {
            match self.write_index(path, history, repository, keyring) {
                // Reading must work on a full disk, so the backlog is replayed in memory instead.
                Err(Error::Store(error)) if error.is_out_of_space() => {}
                result => result?,
            }
            self.acquire_snapshot()?;
            state = history.get_state_or_empty(repository)?;
        }
        self.advance(history, &state, keyring)
    }

    fn acquire_snapshot(&mut self) -> Result<()> {
        let Some(index) = &self.index else {
            return Ok(());
        };
        index.execute("BEGIN")?;
        let base = read_progress(&index.connection, Progress::decode)?;
        if base != self.base {
            self.overlay = Overlay::default();
            self.progress = base.clone().unwrap_or_default();
            self.base = base;
        }
        Ok(())
    }

    fn write_index(
        &mut self,
        path: &Path,
        history: &dyn History,
        repository: &RepositoryId,
        keyring: &mut Keyring,
    ) -> Result<()> {
        self.release_snapshot()?;
        let index = match self.index.take() {
            Some(index) => index,
            None => Index::open(path)?,
        };
        self.index.insert(index).database.write(|connection| {
            let state = history.get_state_or_empty(repository)?;
            let mut progress = read_progress(connection, Progress::decode)?.unwrap_or_default();
            if !progress.is_valid(history, &state)? {
                progress = Progress::default();
                delete_states(connection)?;
            }
            let mut overlay = Overlay::default();
            progress.advance(history, &state, keyring, &mut |delta| {
                overlay.merge(delta, Some(connection))?;
                write_states(connection, mem::take(&mut overlay.0))
            })?;
            write_progress(connection, progress.encode())
        })
    }
}

impl Index {
    fn open(path: &Path) -> Result<Self> {
        let database = Database::open(path, SCHEMA)?;
        Ok(Self {
            connection: database.take_reader()?,
            database,
        })
    }

    fn execute(&self, statement: &str) -> Result<()> {
        self.connection.prepare_cached(statement)?.execute([])?;
        Ok(())
    }
}

/// Empties the index at `path`, if there is one.
pub(crate) fn reset_index(path: &Path) -> Result<()> {
    if path.exists() {
        Database::reset(path)?;
    }
    Ok(())
}

fn is_write_due(
    base: Option<&Progress>,
    history: &dyn History,
    state: &RepositoryState,
    keyring: &mut Keyring,
) -> Result<bool> {
    let empty = Progress::default();
    let base = base.unwrap_or(&empty);
    if !base.is_valid(history, state)?
        || base.estimate_backlog(state, keyring) > MAX_UNINDEXED_OPERATIONS
    {
        return Ok(true);
    }
    let repository = state.get_repository();
    let mut byte_count = 0;
    for entry in scan_entries(
        history,
        repository,
        base.cursor.position,
        state.get_position(),
    ) {
        byte_count += u64::from(entry?.body_length);
    }
    Ok(byte_count > MAX_UNINDEXED_BYTES)
}
