//! The history store: one append-only log of segments, and a SQLite index that is derived from it.
//!
//! A commit appends to the log, fsyncs it, and only then updates the index, which readers go through.
//! An exclusive store first collects the index updates of several commits in a backlog, which its readers also see.

mod backlog;
mod cache;
mod follower;
pub(crate) mod index;
pub(crate) mod log;
mod migration;
mod nonblocking;
mod queue;
mod repair;
mod replay;
mod segment_cache;
mod sequences;
mod transaction;
mod view;

use std::{
    fs::File,
    path::{Path, PathBuf},
    sync::{Arc, Weak, atomic::AtomicU64, mpsc},
};

pub use follower::Follower;
use gannet_core::{
    BlockId, BranchIndex, Checkpoint, History, PeerKey, RepositoryId, RepositoryPrefix,
    RepositoryState, Segment, SegmentEntry, SegmentSource, StorageError, Totals, VerifiedSegment,
    Write, WriteOutcome,
};
use gannet_sqlite::{Database, DatabaseError, Migration, Schema};
use parking_lot::{Mutex, RwLock};
pub use repair::{LostOperations, RepairReport, VerifyReport};
use rusqlite::Connection;

use self::{
    backlog::Backlog, cache::StateCache, follower::LengthAnnouncer, queue::WriteQueue,
    replay::ReplayMode, segment_cache::SegmentCache, view::RepositoryView,
};
use crate::{StoreError, error::IoContext, filesystem};

/// The format version of the log. Version 2 adds extension kinds, which a reader of version 1 would drop.
pub const HISTORY_FORMAT_VERSION: u32 = 2;

const LOG_FILE_NAME: &str = "history.log";
const INDEX_FILE_NAME: &str = "history.sqlite";
const SCHEMA: Schema = Schema {
    first_version: 1,
    statements: &[index::SCHEMA],
    // The second step changes only the version, so that earlier releases append nothing to a migrated store.
    migrations: &[
        Migration::Function(migration::remove_seals),
        Migration::Sql(""),
    ],
    is_durable: false,
};
/// [`Store::load`] fsyncs the log after this many bytes.
const LOAD_GROUP_BYTES: u64 = 64 << 20;
/// The index pages that [`Store::load`] keeps in memory.
const LOAD_CACHE_KIB: i64 = 1 << 20;
/// Those that the writer of a store that is not exclusive keeps. A device appends to few repositories at a time.
const DEVICE_CACHE_KIB: i64 = 4 << 10;

/// The caches of an exclusive store, unless it is given a size. Any other store keeps half as much of states.
const DEFAULT_CACHE_BYTES: usize = 512 << 20;
/// The following segments that a read brings into the page cache, in an exclusive store.
const PREFETCH_BYTES: u64 = 256 << 10;

/// The result of a batch: one outcome per write, all of them durable.
///
/// After an error the batch is not acknowledged, but it may still appear later, whole.
pub type BatchResult = Result<Vec<WriteOutcome>, StoreError>;

type Listener = dyn Fn(&Arc<RepositoryState>) + Send + Sync;

/// A handle to the histories in one directory. Clones, other handles and other processes may use it at once.
#[derive(Clone)]
pub struct Store {
    // Declared first: dropping the last handle waits for the queued batches.
    queue: Arc<WriteQueue>,
    shared: Arc<Shared>,
    /// Whether reads add their rows and segments to the cache of an exclusive store.
    fills_cache: bool,
}

/// Keeps a listener of [`Store::subscribe`] registered until it is dropped.
#[must_use = "dropping a subscription ends it"]
pub struct Subscription {
    _listener: Arc<Listener>,
}

struct Shared {
    log_path: PathBuf,
    log: File,
    index: Database,
    cache: StateCache,
    /// Present if the store is exclusive.
    segments: Option<SegmentCache>,
    backlog: RwLock<Backlog>,
    /// The end of the zeros that follow the last commit of this handle, or 0 after a failed one.
    preallocated_length: AtomicU64,
    announcer: LengthAnnouncer,
    listeners: Mutex<Vec<Weak<Listener>>>,
}

impl Store {
    /// Opens the store in `directory`, and creates it if it is absent.
    ///
    /// It reads no history, except commits that a crash left out of the index.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        Self::open_without_recovery(directory, None)?.recover()
    }

    /// As [`Self::open`], for a caller that excludes other writers and [`Self::repair`] while the store is open.
    ///
    /// It keeps the index rows and segments that were used lately in memory, for the `try_` reads, and
    /// indexes small commits in batches. A handle that is already open lacks those until then, unlike a [`Follower`].
    pub fn open_exclusive(directory: &Path) -> Result<Self, StoreError> {
        Self::open_exclusive_with_cache(directory, DEFAULT_CACHE_BYTES)
    }

    /// As [`Self::open_exclusive`], with `cache_bytes` of memory. Half is for states, and half for rows and segments.
    pub fn open_exclusive_with_cache(
        directory: &Path,
        cache_bytes: usize,
    ) -> Result<Self, StoreError> {
        Self::open_without_recovery(directory, Some(cache_bytes))?.recover()
    }

    /// Queues `writes` and returns at once. `on_complete` gets the result, usually on the writer thread, and must not block.
    ///
    /// Batches that wait together share one fsync. A batch overtakes only larger batches, and only
    /// if it has no repository in common with them.
    pub fn submit(
        &self,
        writes: Vec<Write>,
        on_complete: impl FnOnce(BatchResult) + Send + 'static,
    ) {
        self.queue.submit(writes, Box::new(on_complete));
    }

    /// Applies `writes` and blocks until they are durable.
    pub fn write(&self, writes: Vec<Write>) -> BatchResult {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.submit(writes, move |result| drop(sender.send(result)));
        receiver.recv().unwrap_or(Err(StoreError::WriterPanicked))
    }

    /// Applies one [`Write::Append`] and blocks until it is durable.
    pub fn append(
        &self,
        repository: RepositoryId,
        segments: Vec<VerifiedSegment>,
    ) -> Result<WriteOutcome, StoreError> {
        let outcomes = self.write(vec![Write::Append {
            repository,
            segments,
        }])?;
        Ok(outcomes.into_iter().next().unwrap_or_default())
    }

    /// Applies a stream of any length in one index transaction, on this thread, and returns the number of new operations.
    ///
    /// It uses up to 1 GiB of memory, and other writers wait. A rejected segment is an error, and a
    /// prefix of the stream may remain after an error.
    pub fn load(&self, writes: impl IntoIterator<Item = Write>) -> Result<u64, StoreError> {
        let result = self
            .shared
            .run_transaction(ReplayMode::Strict, |transaction| {
                transaction.require_indexing();
                transaction
                    .connection
                    .pragma_update(None, "cache_size", -LOAD_CACHE_KIB)?;
                let mut operation_count = 0;
                for write in writes {
                    let outcome = transaction.apply(write)?;
                    operation_count += outcome.operation_count;
                    outcome.rejection.map_or(Ok(()), Err)?;
                    if transaction.log.get_group_bytes() >= LOAD_GROUP_BYTES {
                        transaction.log.commit_group()?;
                    }
                }
                Ok(operation_count)
            });
        self.shared.index.release_memory();
        result
    }

    /// Calls `listener` with each repository's new state after this handle or a clone makes it durable.
    /// It runs on the writer thread before the batch completes, and must not block.
    pub fn subscribe(
        &self,
        listener: impl Fn(&Arc<RepositoryState>) + Send + Sync + 'static,
    ) -> Subscription {
        let listener: Arc<Listener> = Arc::new(listener);
        let mut listeners = self.shared.listeners.lock();
        listeners.retain(|listener| listener.strong_count() > 0);
        listeners.push(Arc::downgrade(&listener));
        Subscription {
            _listener: listener,
        }
    }

    /// Returns a handle whose reads leave the cache as it is, for a pass over whole histories.
    pub fn clone_for_scan(&self) -> Self {
        Self {
            fills_cache: false,
            ..self.clone()
        }
    }

    /// Returns a number that changes whenever any process stores a segment. It is the committed length of the log.
    pub fn get_change_counter(&self) -> Result<u64, StoreError> {
        let backlog_range = self.shared.backlog.read().log_range.clone();
        let indexed_length = self.read(index::get_log_length)?;
        Ok(if backlog_range.contains(&indexed_length) {
            backlog_range.end
        } else {
            indexed_length
        })
    }

    /// Returns the bytes of the batches that wait for the writer.
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.get_queued_bytes()
    }

    /// Returns the ids of the stored repositories, ascending.
    pub fn list_repositories(&self) -> Result<Vec<RepositoryId>, StoreError> {
        self.read(|connection| index::list_repositories(connection, &[], usize::MAX))
    }

    /// Returns the id and the totals of every stored repository, without loading its state.
    pub fn list_totals(&self) -> Result<Vec<(RepositoryId, Totals)>, StoreError> {
        // The backlog is read first, because repositories leave it only after the index has them.
        let unindexed = self.shared.backlog.read().repositories.clone();
        let get_totals = |(id, summary): (RepositoryId, index::RepositoryRow)| {
            let entry = unindexed.get(&id);
            (
                id,
                entry.map_or(summary.totals, |entry| *entry.change.state.get_totals()),
            )
        };
        let summaries =
            self.read(|connection| index::list_summaries(connection, &[], usize::MAX))?;
        Ok(summaries.into_iter().map(get_totals).collect())
    }

    /// Returns the last position of `repository` whose segment starts before `offset` in the log, which is known to be within `positions`.
    pub fn find_position_before(
        &self,
        repository: &RepositoryId,
        offset: u64,
        positions: std::ops::RangeInclusive<u64>,
    ) -> Result<u64, StoreError> {
        self.read_repository(repository, |view| {
            // The first probe is the lowest, since the result rarely differs from that of the last call.
            let (mut low, mut high) = positions.into_inner();
            let mut after = low;
            while low < high {
                match view.list_rows(after, 1)?.pop() {
                    Some(row) if row.range.start < offset => low = after + 1,
                    _ => high = after,
                }
                after = low.midpoint(high);
            }
            Ok(low)
        })
    }

    /// Returns the remotes that have a checkpoint for `repository`.
    pub fn list_remotes(&self, repository: &RepositoryId) -> Result<Vec<PeerKey>, StoreError> {
        self.read(|connection| index::list_remotes(connection, repository))
    }

    /// Returns the checkpoint for `remote`, which is zero before first contact and after damage.
    pub fn get_checkpoint(
        &self,
        remote: &PeerKey,
        repository: &RepositoryId,
    ) -> Result<Checkpoint, StoreError> {
        match self.read(|connection| index::get_checkpoint(connection, remote, repository)) {
            Err(error) if error.is_damage() => {
                tracing::warn!(%error, "ignored a damaged checkpoint");
                Ok(Checkpoint::default())
            }
            result => result,
        }
    }

    /// Returns the root blocks that segments above `after_position` named first, with those positions, ascending.
    ///
    /// It stops after `limit` roots, but completes the last position, so that position continues the list.
    pub fn list_roots(
        &self,
        repository: &RepositoryId,
        after_position: u64,
        limit: usize,
    ) -> Result<Vec<(u64, BlockId)>, StoreError> {
        self.read_repository(repository, |view| view.list_roots(after_position, limit))
    }

    /// Returns whether a stored operation of `repository` names `root`.
    pub fn has_root(&self, repository: &RepositoryId, root: &BlockId) -> Result<bool, StoreError> {
        Ok(self.find_roots(repository, &[*root])?[0].is_some())
    }

    /// Returns, for each of `roots`, the position of the first segment of `repository` that names it.
    pub fn find_roots(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<Vec<Option<u64>>, StoreError> {
        self.read_repository(repository, |view| {
            roots.iter().map(|root| view.find_root(root)).collect()
        })
    }

    /// Indexes the commits that a crash left out of the index.
    fn recover(self) -> Result<Self, StoreError> {
        if self.get_change_counter()? != self.shared.get_log_length()? {
            match self.shared.run_transaction(ReplayMode::Strict, |_| Ok(())) {
                // The next write tries again. Until then a relay serves these commits from memory.
                Err(error) if error.is_out_of_space() => {
                    tracing::warn!(%error, "cannot index the latest commits");
                    if self.shared.segments.is_some() {
                        self.shared.recover_in_memory()?;
                    }
                }
                result => result?,
            }
        }
        if self.shared.has_unsynced_withdrawal()
            && let Ok(lock) = filesystem::LockedFile::acquire(&self.shared.log_path)
        {
            self.shared.retry_withdrawal_sync(&lock);
        }
        if self.shared.segments.is_some() {
            self.shared
                .announcer
                .announce_length(self.get_change_counter()?);
        }
        Ok(self)
    }

    /// With `cache_bytes`, the store is exclusive.
    fn open_without_recovery(
        directory: &Path,
        cache_bytes: Option<usize>,
    ) -> Result<Self, StoreError> {
        let segments = cache_bytes.map(|byte_count| SegmentCache::new(byte_count / 2));
        let open = if segments.is_some() {
            Database::open_exclusive
        } else {
            Database::open
        };
        let index_path = directory.join(INDEX_FILE_NAME);
        let mut index = open(&index_path, SCHEMA).or_else(|error| match error {
            // Version 2 has the same tables, so its migration can wait until the disk has space.
            DatabaseError::DiskFull { .. } => {
                let migrations = &SCHEMA.migrations[..1];
                open(
                    &index_path,
                    Schema {
                        migrations,
                        ..SCHEMA
                    },
                )
                .map_err(|_| error)
            }
            _ => Err(error),
        })?;
        if segments.is_none() {
            index.set_writer_cache(DEVICE_CACHE_KIB);
        }
        let log_path =
            std::path::absolute(directory.join(LOG_FILE_NAME)).with_path("resolve", directory)?;
        let log = filesystem::open_or_create(&log_path).with_path("open", &log_path)?;
        log::upgrade_format_frame(&log, &log_path)?;
        // Neighboring segments belong to other repositories.
        gannet_platform::disable_readahead(&log);
        let shared = Arc::new(Shared {
            log_path,
            log,
            index,
            cache: StateCache::new(cache_bytes.unwrap_or(DEFAULT_CACHE_BYTES) / 2),
            announcer: (segments.as_ref()).map_or_else(LengthAnnouncer::default, |_| {
                LengthAnnouncer::create(directory)
            }),
            segments,
            backlog: RwLock::default(),
            preallocated_length: AtomicU64::new(0),
            listeners: Mutex::default(),
        });
        Ok(Self {
            fills_cache: true,
            queue: Arc::new(WriteQueue::new(shared.clone())),
            shared,
        })
    }

    fn read<T>(
        &self,
        query: impl FnOnce(&Connection) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.shared.index.read(query)
    }

    /// The backlog is read first, because segments leave it only after the index has them.
    fn read_repository<T>(
        &self,
        repository: &RepositoryId,
        query: impl FnOnce(RepositoryView) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let entry = self
            .shared
            .backlog
            .read()
            .repositories
            .get(repository)
            .cloned();
        let unindexed = entry
            .as_ref()
            .map_or(&[][..], |entry| &entry.change.rows.segments);
        self.read(|connection| {
            query(RepositoryView {
                connection,
                repository,
                unindexed,
            })
        })
    }
}

impl SegmentSource for Store {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        let entry = self.read_repository(repository, |view| view.find_entry(branch, sequence))?;
        if let Some((cache, entry)) = self.shared.segments.as_ref().zip(entry) {
            cache.insert_entry(repository, sequence, entry);
        }
        Ok(entry)
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        let (shared, cache) = (&*self.shared, self.shared.segments.as_ref());
        let mut segments = cache.map_or_else(Vec::new, |cache| {
            cache.get_leading_segments(repository, entries)
        });
        let entries = &entries[segments.len()..];
        let ranges = match cache.and_then(|cache| cache.locate_entries(repository, entries)) {
            Some(ranges) => ranges,
            None => self.read_repository(repository, |view| view.locate_entries(entries))?,
        };
        let records = log::read_records(&shared.log, &shared.log_path, repository, &ranges)?;
        if let (Some(cache), Some(last)) = (cache, entries.last()) {
            // Cached rows were listed for sending, so their segments are most likely read next.
            let ranges = cache.list_ranges(repository, last.position, PREFETCH_BYTES);
            log::prefetch_records(&shared.log, &ranges);
        }
        match self.fills_cache {
            true => segments.extend(shared.cache_records(repository, entries, records)),
            false => segments.extend(records.into_iter().map(|record| record.segment)),
        }
        Ok(segments)
    }
}

impl History for Store {
    fn get_state(
        &self,
        repository: &RepositoryId,
    ) -> Result<Option<Arc<RepositoryState>>, StorageError> {
        if let Some(entry) = self.shared.backlog.read().repositories.get(repository) {
            return Ok(Some(entry.change.state.clone()));
        }
        Ok(self.read(|connection| {
            let summary = index::get_summary(connection, repository)?;
            summary
                .map(|summary| {
                    self.shared
                        .cache
                        .get_or_load(connection, repository, &summary, &|range| {
                            let (file, path) = (&self.shared.log, &self.shared.log_path);
                            Ok(log::read_records(
                                file,
                                path,
                                repository,
                                std::slice::from_ref(range),
                            )?
                            .swap_remove(0)
                            .segment)
                        })
                })
                .transpose()
        })?)
    }

    fn get_totals(&self, repository: &RepositoryId) -> Result<Totals, StorageError> {
        if let Some(entry) = self.shared.backlog.read().repositories.get(repository) {
            return Ok(*entry.change.state.get_totals());
        }
        let summary = self.read(|connection| index::get_summary(connection, repository))?;
        Ok(summary.unwrap_or_default().totals)
    }

    fn find_repository(
        &self,
        prefix: &RepositoryPrefix,
    ) -> Result<Option<RepositoryId>, StorageError> {
        let mut candidates =
            self.read(|connection| index::list_repositories(connection, prefix, 1))?;
        Ok(candidates.pop().filter(|id| id.get_prefix() == *prefix))
    }

    fn list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Result<Vec<SegmentEntry>, StorageError> {
        let rows = self.read_repository(repository, |view| view.list_rows(after, limit))?;
        if let Some(cache) = (self.shared.segments.as_ref()).filter(|_| self.fills_cache) {
            (rows.iter()).for_each(|row| cache.insert_row(repository, row.clone()));
        }
        Ok(rows.into_iter().map(|row| row.entry).collect())
    }
}

impl std::fmt::Debug for Store {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("Store")
            .field(&self.shared.log_path)
            .finish()
    }
}

impl Shared {
    fn get_log_length(&self) -> Result<u64, StoreError> {
        Ok(self
            .log
            .metadata()
            .with_path("measure", &self.log_path)?
            .len())
    }

    /// Returns the segments of `records`, which were read for `entries`, and caches them if the store is exclusive.
    fn cache_records(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
        records: Vec<log::SegmentRecord>,
    ) -> Vec<Segment> {
        let segments = Vec::from_iter(records.into_iter().map(|record| record.segment));
        if let Some(cache) = &self.segments {
            cache.insert_segments(repository, entries, &segments);
        }
        segments
    }

    /// Announces states that just became visible.
    fn publish(&self, states: Vec<Arc<RepositoryState>>) {
        let listeners: Vec<_> = self
            .listeners
            .lock()
            .iter()
            .filter_map(Weak::upgrade)
            .collect();
        for state in states {
            listeners.iter().for_each(|listener| listener(&state));
        }
    }
}
