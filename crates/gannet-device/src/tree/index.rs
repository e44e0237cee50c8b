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
    delta::Delta,
    pages::{SCHEMA, delete_states, read_progress, write_delta, write_progress},
    replay::Progress,
};
use crate::{Error, Keyring, Result};

/// The most operations that readers replay instead of writing the index.
const MAX_UNINDEXED_OPERATIONS: u64 = 128;
/// The most body bytes that readers replay instead of writing the index.
const MAX_UNINDEXED_BYTES: u64 = 64 * 1024;

/// Multiplies both while a sync is on the network, so that a small one writes the index afterward.
const DEFERRAL_FACTOR: u64 = 16;

/// A write visits each page once, so a larger cache would only hold memory.
const WRITER_CACHE_KIB: i64 = 1024;

/// An open index, with the connection that holds a [`Tree`]'s snapshot of it.
pub(super) struct Index {
    /// Declared first, so that it closes before `database` decides whether to checkpoint.
    pub connection: Connection,
    database: Database,
}

/// Operations that were read for the index and are not written to it yet.
pub(super) struct Prefetch {
    /// What the index reflected when they were read.
    base: Option<Progress>,
    /// Whether `delta` replaces the index's states instead of extending them.
    is_rebuild: bool,
    progress: Progress,
    delta: Delta,
}

impl Tree {
    /// Does the reading and decryption of the next [`Tree::update_indexed`] ahead of it, and returns
    /// whether the result fits in memory. The tree is not readable until then.
    ///
    /// Writing the index after each batch of a catch-up would rewrite most of its pages each time.
    pub(crate) fn prefetch(
        &mut self,
        path: &Path,
        history: &dyn History,
        repository: &RepositoryId,
        keyring: &mut Keyring,
    ) -> Result<bool> {
        self.acquire_snapshot(path)?;
        self.release_snapshot()?;
        let state = history.get_state_or_empty(repository)?;
        if !self.is_write_due(history, &state, keyring)? {
            return Ok(true);
        }
        let mut work = Prefetch::resume(self.prefetch.take(), self.base.clone(), history, &state)?;
        let is_complete = (work.progress).advance(history, &state, keyring, &mut work.delta)?;
        self.prefetch = Some(work);
        Ok(is_complete)
    }

    pub(crate) fn has_prefetch(&self) -> bool {
        self.prefetch.is_some()
    }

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
        self.acquire_snapshot(path)?;
        // Read after the snapshot, so that it is at least as new.
        let mut state = history.get_state_or_empty(repository)?;
        if self.is_write_due(history, &state, keyring)? {
            match self.write_index(path, history, repository, keyring) {
                // Reading must work on a full disk, so the backlog is replayed in memory instead.
                Err(Error::Store(error)) if error.is_out_of_space() => {}
                result => result?,
            }
            self.acquire_snapshot(path)?;
            state = history.get_state_or_empty(repository)?;
        }
        self.prefetch = None;
        self.advance(history, &state, keyring)
    }

    fn is_write_due(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
    ) -> Result<bool> {
        let empty = Progress::default();
        let base = self.base.as_ref().unwrap_or(&empty);
        let factor = if self.is_write_deferred {
            DEFERRAL_FACTOR
        } else {
            1
        };
        if !base.is_valid(history, state)?
            || base.estimate_backlog(state, keyring) > factor * MAX_UNINDEXED_OPERATIONS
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
        Ok(byte_count > factor * MAX_UNINDEXED_BYTES)
    }

    fn acquire_snapshot(&mut self, path: &Path) -> Result<()> {
        if self.index.is_none() && path.exists() {
            self.index = Some(Index::open(path)?);
        }
        let Some(index) = &self.index else {
            return Ok(());
        };
        index.execute("BEGIN")?;
        let base = read_progress(&index.connection, Progress::decode)?;
        if base != self.base {
            self.overlay.clear();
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
        let prefetch = self.prefetch.take();
        self.index.insert(index).database.write(|connection| {
            connection.pragma_update(None, "cache_size", -WRITER_CACHE_KIB)?;
            let base = read_progress(connection, Progress::decode)?;
            let state = history.get_state_or_empty(repository)?;
            let mut work = Prefetch::resume(prefetch, base, history, &state)?;
            if work.is_rebuild {
                delete_states(connection)?;
            }
            let mut is_complete = false;
            while !is_complete {
                is_complete = (work.progress).advance(history, &state, keyring, &mut work.delta)?;
                write_delta(connection, mem::take(&mut work.delta))?;
            }
            write_progress(connection, work.progress.encode())
        })
    }
}

impl Prefetch {
    /// Returns `previous` if it still extends the index at `base`, or else starts from that index or from nothing.
    fn resume(
        previous: Option<Self>,
        base: Option<Progress>,
        history: &dyn History,
        state: &RepositoryState,
    ) -> Result<Self> {
        if let Some(previous) = previous.filter(|previous| previous.base == base)
            && previous.progress.is_valid(history, state)?
        {
            return Ok(previous);
        }
        let progress = base.clone().unwrap_or_default();
        let is_rebuild = !progress.is_valid(history, state)?;
        Ok(Self {
            progress: if is_rebuild {
                Progress::default()
            } else {
                progress
            },
            base,
            is_rebuild,
            delta: Delta::default(),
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
