//! The persistent tree index.
//!
//! The index may lag the history by [`MAX_UNINDEXED_OPERATIONS`], which each reader replays in memory.
//! A commit, a status and a small sync therefore rarely write to it, and a small repository has none.

use std::{
    cell::OnceCell,
    mem,
    path::Path,
    time::{Duration, Instant},
};

use gannet_core::{History, RepositoryId, RepositoryState, scan_entries};
use gannet_model::Keyring;
use gannet_sqlite::Database;
use gannet_store::StoreError;
use rusqlite::Connection;

use super::{
    Tree,
    delta::ChangeBuffer,
    overlay::{Overlay, States},
    pages::{SCHEMA, delete_states, read_progress, write_delta, write_progress},
    replay::Progress,
};
use crate::{LocalError, LocalRepository, Result};

/// The most operations that readers replay instead of writing the index.
const MAX_UNINDEXED_OPERATIONS: u64 = 128;
/// The most body bytes that readers replay instead of writing the index.
const MAX_UNINDEXED_BYTES: u64 = 64 * 1024;

/// The most paths that readers keep in memory instead of writing the index. Deletions compress so well
/// that the other limits do not bound them.
const MAX_UNINDEXED_PATHS: usize = 32_768;

/// The limits on operations and bytes while a sync is on the network, so that a small one writes the index afterward.
pub(crate) const MAX_DEFERRED_OPERATIONS: u64 = 8192;
const MAX_DEFERRED_BYTES: u64 = 2 << 20;

/// An unused index stays open for this long, unless it holds more paths in memory. Opening it costs more than a small update.
const MAX_RETAINED_DURATION: Duration = Duration::from_mins(5);
const MAX_RETAINED_PATHS: usize = 1024;

/// A write visits each page once, so a larger cache would only hold memory.
const WRITER_CACHE_KIB: i64 = 1024;

/// The writer of a repository's index. It has no queries: [`TreeIndex::into_tree`] returns a snapshot, which has them.
#[derive(Default)]
pub(crate) struct TreeIndex {
    file: Option<IndexFile>,
    /// The overlay of the last snapshot, from which the next one continues.
    overlay: Overlay,
    backlog: Backlog,
    /// What the next write starts from.
    prefetch: Option<Prefetch>,
    /// When the last snapshot ended.
    release_time: Option<Instant>,
    /// Whether an update tolerates a longer backlog before it writes.
    pub is_write_deferred: bool,
}

/// An open index, with the connection that holds a [`Tree`]'s snapshot of it.
struct IndexFile {
    /// Declared first, so that it closes before `database` decides whether to checkpoint.
    connection: Connection,
    database: Database,
}

/// Operations that were read for the index and are not written to it yet.
struct Prefetch {
    /// What the index reflected when they were read.
    base: Option<Progress>,
    /// Whether `delta` replaces the index's states instead of extending them.
    is_rebuild: bool,
    /// What the index reflects once `states` has replaced its states and `delta` is merged into them.
    progress: Progress,
    states: States,
    delta: ChangeBuffer,
}

/// The body bytes of the segments above the index, up to `position`.
#[derive(Default)]
struct Backlog {
    position: u64,
    byte_count: u64,
}

impl TreeIndex {
    /// Does the reading and decryption of the next [`Self::into_tree`] ahead of it, if that
    /// will write the index, and returns whether it will.
    ///
    /// Writing the index after each batch of a catch-up would rewrite most of its pages each time, so
    /// this writes only when the delta is full.
    pub fn prefetch(
        &mut self,
        path: &Path,
        history: &dyn History,
        repository: &RepositoryId,
        keyring: &mut Keyring,
    ) -> Result<bool> {
        self.begin_read(path)?;
        self.end_read()?;
        let mut state = history.get_state_or_empty(repository)?;
        if !self.is_write_due(history, &state, keyring)? {
            return Ok(false);
        }
        let mut work = self
            .take_prefetch()
            .resume(self.overlay.base.clone(), history, &state)?;
        while !work.advance(path, history, &state, keyring)? {
            work = self
                .open_file(path)?
                .write(work, history, repository, |_, _, _| Ok(()))?;
            state = history.get_state_or_empty(repository)?;
            let base = work.base.clone();
            work = work.resume(base, history, &state)?;
        }
        self.prefetch = Some(work);
        Ok(true)
    }

    /// Returns whether the index is worth keeping open while it is not in use.
    pub fn is_retained(&self) -> bool {
        self.prefetch.is_none()
            && self.overlay.states.len() <= MAX_RETAINED_PATHS
            && (self.release_time).is_some_and(|time| time.elapsed() < MAX_RETAINED_DURATION)
    }

    pub fn has_prefetch(&self) -> bool {
        self.prefetch.is_some()
    }

    /// Returns an up-to-date tree of `owner`, on top of a snapshot of the index. It rebuilds an index
    /// that is missing, damaged, in another format or ahead of the history.
    pub fn into_tree(mut self, owner: &LocalRepository) -> Result<Tree> {
        let (path, history, id) = (owner.get_index_path(), owner.get_history()?, owner.get_id());
        owner.use_keyring(|keyring| match self.update(&path, history, &id, keyring) {
            Err(LocalError::Store(
                StoreError::Damaged { .. } | StoreError::UnknownFormat { .. },
            )) => {
                self = Self::default();
                reset_index(&path)?;
                self.update(&path, history, &id, keyring)
            }
            result => result,
        })?;
        Ok(Tree {
            rewound_operation: None,
            overlay: mem::take(&mut self.overlay),
            index: self,
            layout: OnceCell::new(),
            last_page: Default::default(),
            owner: Some(owner.clone()),
        })
    }

    /// Ends the snapshot of a tree that had `overlay`, and returns the index for reuse.
    pub(super) fn release_snapshot(self, overlay: Overlay) -> Result<Self> {
        self.end_read()?;
        Ok(Self {
            overlay,
            release_time: Some(Instant::now()),
            ..self
        })
    }

    pub(super) fn get_connection(&self) -> Option<&Connection> {
        self.file.as_ref().map(|file| &file.connection)
    }

    fn end_read(&self) -> Result<()> {
        match &self.file {
            Some(file) if !file.connection.is_autocommit() => file.execute("ROLLBACK"),
            _ => Ok(()),
        }
    }

    fn update(
        &mut self,
        path: &Path,
        history: &dyn History,
        repository: &RepositoryId,
        keyring: &mut Keyring,
    ) -> Result<()> {
        self.begin_read(path)?;
        // Read after the snapshot, so that it is at least as new.
        let mut state = history.get_state_or_empty(repository)?;
        if let Some(base) = &self.overlay.base
            && base.unsupported.is_outdated(history, &state, keyring)?
        {
            *self = Self::default();
            reset_index(path)?;
            self.begin_read(path)?;
            state = history.get_state_or_empty(repository)?;
        }
        if !self.is_write_due(history, &state, keyring)? {
            self.prefetch = None;
            if self.replay(history, &state, keyring, MAX_UNINDEXED_PATHS)? {
                return Ok(());
            }
        }
        match self.write_index(path, history, repository, keyring) {
            // Reading must work on a full disk, so the backlog is replayed in memory instead.
            Err(LocalError::Store(error)) if error.is_out_of_space() => {}
            result => result?,
        }
        self.begin_read(path)?;
        self.prefetch = None;
        let state = history.get_state_or_empty(repository)?;
        self.replay(history, &state, keyring, usize::MAX).map(drop)
    }

    fn replay(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        max_path_count: usize,
    ) -> Result<bool> {
        let connection = self.file.as_ref().map(|file| &file.connection);
        (self.overlay).advance(connection, history, state, keyring, max_path_count)
    }

    fn is_write_due(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
    ) -> Result<bool> {
        let empty = Progress::default();
        let base = self.overlay.base.as_ref().unwrap_or(&empty);
        let (max_operation_count, max_byte_count) = match self.is_write_deferred {
            true => (MAX_DEFERRED_OPERATIONS, MAX_DEFERRED_BYTES),
            false => (MAX_UNINDEXED_OPERATIONS, MAX_UNINDEXED_BYTES),
        };
        if !base.is_valid(history, state)?
            || base.estimate_backlog(history, state, keyring)? > max_operation_count
        {
            return Ok(true);
        }
        let start = self.backlog.position.max(base.cursor.position);
        for entry in scan_entries(history, state.get_repository(), start, state.get_position()) {
            let entry = entry?;
            self.backlog.position = entry.position;
            self.backlog.byte_count += u64::from(entry.body_length);
        }
        Ok(self.backlog.byte_count > max_byte_count)
    }

    /// Removes and returns all that was read beyond the index, so that a write need not read it again.
    fn take_prefetch(&mut self) -> Prefetch {
        self.prefetch.take().unwrap_or_else(|| {
            let empty = Overlay::new(self.overlay.base.clone());
            let Overlay {
                states,
                progress,
                base,
            } = mem::replace(&mut self.overlay, empty);
            Prefetch {
                base,
                is_rebuild: false,
                progress,
                states,
                delta: ChangeBuffer::default(),
            }
        })
    }

    fn begin_read(&mut self, path: &Path) -> Result<()> {
        if self.file.is_none() && path.exists() {
            self.file = Some(IndexFile::open(path)?);
        }
        let Some(file) = &self.file else {
            return Ok(());
        };
        file.execute("BEGIN")?;
        let base = read_progress(&file.connection, Progress::decode)?;
        if base != self.overlay.base {
            self.overlay = Overlay::new(base);
            self.backlog = Backlog::default();
        }
        Ok(())
    }

    /// Writes the whole backlog.
    pub fn write_index(
        &mut self,
        path: &Path,
        history: &dyn History,
        repository: &RepositoryId,
        keyring: &mut Keyring,
    ) -> Result<()> {
        self.end_read()?;
        let work = self.take_prefetch();
        let read_remainder =
            |connection: &Connection, state: &RepositoryState, work: &mut Prefetch| {
                while !work.advance(path, history, state, keyring)? {
                    work.flush(connection)?;
                }
                Ok(())
            };
        self.open_file(path)?
            .write(work, history, repository, read_remainder)
            .map(drop)
    }

    fn open_file(&mut self, path: &Path) -> Result<&IndexFile> {
        let file = self.file.take().map_or_else(|| IndexFile::open(path), Ok)?;
        Ok(self.file.insert(file))
    }
}

impl Prefetch {
    /// Returns `self` if it still extends the index at `base`, or else starts from that index or from nothing.
    fn resume(
        self,
        base: Option<Progress>,
        history: &dyn History,
        state: &RepositoryState,
    ) -> Result<Self> {
        if self.base == base && self.progress.is_valid(history, state)? {
            return Ok(self);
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
            states: States::new(),
            delta: ChangeBuffer::default(),
        })
    }

    /// Reads operations until the delta is full, and returns whether that was all of `state`.
    fn advance(
        &mut self,
        index_path: &Path,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
    ) -> Result<bool> {
        self.delta.allow_spilling(index_path);
        (self.progress).advance(history, state, keyring, &mut self.delta)
    }

    /// Writes what was read to the index at `self.base`, and then extends the result.
    fn flush(&mut self, connection: &Connection) -> Result<()> {
        if mem::take(&mut self.is_rebuild) {
            delete_states(connection)?;
        }
        write_delta(
            connection,
            mem::take(&mut self.states),
            mem::take(&mut self.delta),
        )?;
        self.base = Some(self.progress.clone());
        write_progress(connection, self.progress.encode())
    }
}

impl IndexFile {
    fn open(path: &Path) -> Result<Self> {
        let database = Database::open(path, SCHEMA)?;
        Ok(Self {
            connection: database.take_reader()?,
            database,
        })
    }

    /// Writes `work` in one transaction, after `extend` has added to it. If another writer has changed
    /// the index, `work` starts again from there.
    fn write(
        &self,
        work: Prefetch,
        history: &dyn History,
        repository: &RepositoryId,
        extend: impl FnOnce(&Connection, &RepositoryState, &mut Prefetch) -> Result<()>,
    ) -> Result<Prefetch> {
        let result = self.database.write(|connection| {
            connection.pragma_update(None, "cache_size", -WRITER_CACHE_KIB)?;
            let base = read_progress(connection, Progress::decode)?;
            let state = history.get_state_or_empty(repository)?;
            let mut work = work.resume(base, history, &state)?;
            extend(connection, &state, &mut work)?;
            work.flush(connection)?;
            Ok(work)
        });
        // Every idle tree would otherwise keep a full page cache.
        self.database.shrink_caches();
        if matches!(&result, Err(LocalError::Store(error)) if error.is_out_of_space()) {
            // The log of the failed transaction holds the last free space, which an eviction needs.
            let _ = self.database.truncate_wal();
        }
        result
    }

    fn execute(&self, statement: &str) -> Result<()> {
        self.connection.prepare_cached(statement)?.execute([])?;
        Ok(())
    }
}

/// Empties the index at `path`, if there is one, and invalidates the cursors of its trees.
pub fn reset_index(path: &Path) -> Result<()> {
    if path.exists() {
        Database::reset(path)?;
        Database::open(path, SCHEMA)?
            .write(|connection| write_progress(connection, Progress::after_reset().encode()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use gannet_model::{Edit, FileData, TreePath};

    use super::*;
    use crate::{BaseSource, InitOptions, LocalDevice, WorkdirHooks};

    struct NoWorkdir;

    impl WorkdirHooks for NoWorkdir {
        fn create_base_source<'a>(
            &self,
            _: &'a LocalRepository,
        ) -> Option<Box<dyn BaseSource + 'a>> {
            None
        }

        fn derive_lineages(
            &self,
            _: &LocalRepository,
            _: &[Edit],
        ) -> Result<BTreeMap<TreePath, Vec<u8>>> {
            Ok(BTreeMap::new())
        }
    }

    #[test]
    fn many_changes_in_few_bytes_are_not_kept_in_memory() {
        let directory = tempfile::tempdir().unwrap();
        let device = LocalDevice::open(directory.path(), &NoWorkdir).unwrap();
        let repository = device.init_repository(&InitOptions::default()).unwrap();
        let edits = (0..=MAX_UNINDEXED_PATHS).map(|index| Edit {
            path: TreePath::new(format!("{index:05}")).unwrap(),
            file: Some(FileData::new_inline("", 0)),
            base: None,
        });
        repository
            .lock()
            .unwrap()
            .commit(edits.collect(), "")
            .unwrap();
        let tree = repository.get_tree().unwrap();
        assert_eq!(tree.overlay.states.len(), 0);
        assert_eq!(
            tree.list_files(None).unwrap().len(),
            MAX_UNINDEXED_PATHS + 1
        );
    }
}
