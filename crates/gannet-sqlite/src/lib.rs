//! A SQLite database that threads and processes share, and that costs no checkpoint to open or close.

mod error;
mod vfs;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Once,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use gannet_platform::{
    filesystem,
    vfs::{self as fs, File, FileHandle, LockedFile, OpenMode},
};
use parking_lot::Mutex;
use rusqlite::{Connection, config::DbConfig, wal::CheckpointMode};

pub use self::error::DatabaseError;
use self::{error::IoContext, vfs::BaseVfs};

/// The read connections that stay open between reads.
const MAX_IDLE_CONNECTIONS: usize = 32;
/// Every new process reads the whole write-ahead log, at 0.6 ms per MiB, so the last one to exit checkpoints a longer one.
/// That costs 5 flushes. See `journal/flush-intents.md`.
const MAX_WAL_BYTES_AT_CLOSE: u64 = 2 << 20;
/// Replaces [`MAX_WAL_BYTES_AT_CLOSE`] on a disk that is too small for [`CHECKPOINT_PAGES`], and after [`Database::save_space_at_close`].
const SPACE_SAVING_WAL_BYTES: u64 = 512 << 10;
/// A checkpoint starts in the background when this many pages wait in the write-ahead log.
const CHECKPOINT_PAGES: i32 = 2000;
/// The capacity that a disk needs for each of those pages. On a smaller one, a checkpoint starts earlier,
/// so that the logs stay within the twentieth of the disk that a transfer leaves free for them.
const DISK_BYTES_PER_CHECKPOINT_PAGE: u64 = 80 * 4096;
/// A checkpoint stops the writer only for a remainder of this many pages, or after this many passes.
const FINAL_PASS_PAGES: i32 = 64;
const MAX_CONCURRENT_PASSES: usize = 4;
/// How long the final pass waits for readers of older snapshots.
const READER_TIMEOUT: Duration = Duration::from_millis(5);
const FAILURE_SUFFIX: &str = "-failed";
/// Names a file that exists while a flushed commit of [`Database::open_with_deferred_flushes`] may have been cut short.
const UNSYNCED_SUFFIX: &str = "-unsynced";
const ATTACH_STATEMENT: &str = "ATTACH ?1 AS memory";
const READER_CACHE_KIB: i64 = 1 << 10;
const WRITER_CACHE_KIB: i64 = 32 << 10;

/// The tables of a [`Database`] and how it commits.
#[derive(Clone, Copy, Debug)]
pub struct Schema {
    /// The oldest format version that is read, from 1.
    pub first_version: u32,
    /// The statements that create the tables of `first_version`.
    pub statements: &'static [&'static str],
    /// The step to each later version, oldest first. A new database runs them all. A released step never changes.
    pub migrations: &'static [Migration],
    /// Whether each commit is fsynced. Otherwise power loss can undo the latest commits, but never part of one.
    pub is_durable: bool,
}

/// Turns one format version into the next. All pending steps run in one transaction.
#[derive(Clone, Copy, Debug)]
pub enum Migration {
    /// Executes these statements.
    Sql(&'static str),
    /// Calls a function, for changes inside encoded values.
    Function(fn(&Connection) -> Result<(), DatabaseError>),
}

impl Schema {
    /// Returns the format version that this build writes.
    pub const fn get_version(&self) -> u32 {
        self.first_version + self.migrations.len() as u32
    }

    /// Returns the steps from `version`, where 0 is an empty file, or refuses the file at `path`.
    fn list_migrations(&self, path: &Path, version: u32) -> Result<&[Migration], DatabaseError> {
        let start = match version {
            0 => Some(0),
            _ => version.checked_sub(self.first_version),
        };
        (start.and_then(|start| self.migrations.get(start as usize..))).ok_or_else(|| {
            DatabaseError::UnknownFormat {
                path: path.into(),
                actual: version,
                expected: self.get_version(),
            }
        })
    }
}

/// A database, normally in WAL mode, with one write connection and a pool of read connections.
#[derive(Debug)]
pub struct Database {
    path: PathBuf,
    schema: Schema,
    /// Otherwise it has a rollback journal.
    has_wal: bool,
    /// Whether [`Self::write_recomputable`] omits the flush.
    defers_flushes: bool,
    vfs: BaseVfs,
    /// The URI of the tables of [`Self::open_unmigrated`], and the connection that keeps them in memory.
    memory_tables: Option<(String, Mutex<Connection>)>,
    writer_cache_kib: i64,
    readers: Mutex<Vec<Connection>>,
    writer: Arc<Mutex<Option<Connection>>>,
    checkpoint: Mutex<Checkpoint>,
    /// See [`Self::save_space_at_close`].
    saves_space: AtomicBool,
}

/// The latest background checkpoint.
#[derive(Debug, Default)]
struct Checkpoint {
    thread: Option<JoinHandle<()>>,
    /// The length of the write-ahead log when it started, or 0 once the log has restarted.
    page_count: i32,
    /// [`CHECKPOINT_PAGES`] for this database's disk, once it is needed.
    threshold_pages: Option<i32>,
}

impl Database {
    /// Opens the database at `path`, creates it and its directory if they are absent, and migrates an older one.
    pub fn open(path: &Path, schema: Schema) -> Result<Self, DatabaseError> {
        Self::open_with_journal(path, schema, true, BaseVfs::Default)
    }

    /// Like [`Self::open`] for a durable `schema`, but [`Self::write_recomputable`] does not flush.
    pub fn open_with_deferred_flushes(path: &Path, schema: Schema) -> Result<Self, DatabaseError> {
        let mut database = Self::open_unsynced(path, schema, true, BaseVfs::Default)?;
        database.defers_flushes = true;
        let marker_path = database.get_sibling_path(UNSYNCED_SUFFIX);
        if fs::exists(&marker_path) || fs::exists(database.get_sibling_path(FAILURE_SUFFIX)) {
            database.sync_wal()?;
            // A marker that stays costs only a flush. The transaction excludes a commit that needs it.
            let _ = database.run_transaction("BEGIN IMMEDIATE", true, |_| {
                fs::remove_file(&marker_path).with_path("remove", &marker_path)
            });
        }
        Ok(database)
    }

    /// Like [`Self::open`], for the only process that must have access. If the disk has no space for the
    /// index of the write-ahead log, that stays in memory, and other processes are locked out.
    pub fn open_exclusive(path: &Path, schema: Schema) -> Result<Self, DatabaseError> {
        Self::open(path, schema).or_else(|error| {
            if !matches!(error, DatabaseError::DiskFull { .. }) {
                return Err(error);
            }
            tracing::warn!(%error, "other processes cannot open this database until a restart");
            Self::open_with_journal(path, schema, true, BaseVfs::UnixExclusive).map_err(|_| error)
        })
    }

    /// Like [`Self::open_exclusive`] for a disk that has no space for the migrations from `version`, which
    /// only add tables. The file keeps that version, and `statements` create those tables in the schema
    /// `memory` instead, whose rows last until the database is dropped.
    pub fn open_unmigrated(
        path: &Path,
        schema: Schema,
        version: u32,
        statements: &str,
    ) -> Result<Self, DatabaseError> {
        static OPENING_COUNT: AtomicU64 = AtomicU64::new(0);
        let migrations = &schema.migrations[..(version - schema.first_version) as usize];
        let mut database = Self::open_exclusive(
            path,
            Schema {
                migrations,
                ..schema
            },
        )?;
        let number = OPENING_COUNT.fetch_add(1, Relaxed);
        let uri = format!("file:/tables-{number}?vfs=memdb");
        let connection = database.connect(READER_CACHE_KIB)?;
        connection.execute(ATTACH_STATEMENT, [&uri])?;
        connection.execute_batch(statements)?;
        database.readers.get_mut().clear();
        database.release_memory();
        database.memory_tables = Some((uri, Mutex::new(connection)));
        Ok(database)
    }

    /// Like [`Self::open`], but with a rollback journal on a network or FUSE file system, which lacks the
    /// shared memory of WAL mode. There a write waits for all reads, so no call may nest in another.
    pub fn open_on_any_file_system(path: &Path, schema: Schema) -> Result<Self, DatabaseError> {
        let has_wal = path.parent().is_none_or(fs::has_coherent_mappings);
        Self::open_with_journal(path, schema, has_wal, BaseVfs::Default)
    }

    fn open_with_journal(
        path: &Path,
        schema: Schema,
        has_wal: bool,
        vfs: BaseVfs,
    ) -> Result<Self, DatabaseError> {
        let database = Self::open_unsynced(path, schema, has_wal, vfs)?;
        if schema.is_durable {
            database.sync_wal()?;
        }
        Ok(database)
    }

    fn open_unsynced(
        path: &Path,
        schema: Schema,
        has_wal: bool,
        vfs: BaseVfs,
    ) -> Result<Self, DatabaseError> {
        if let Some(directory) = path.parent() {
            filesystem::create_directory(directory).with_path("create", directory)?;
        }
        let database = Self {
            path: path.into(),
            schema,
            has_wal,
            defers_flushes: false,
            vfs,
            memory_tables: None,
            writer_cache_kib: WRITER_CACHE_KIB,
            readers: Mutex::default(),
            writer: Arc::default(),
            checkpoint: Mutex::default(),
            saves_space: AtomicBool::new(false),
        };
        if !has_wal && !matches!(database.read(is_in_wal_mode), Ok(false)) {
            database.leave_wal_mode()?;
        }
        let (version, is_in_wal_mode) = database.read(|connection| {
            Ok::<_, DatabaseError>((get_version(connection)?, is_in_wal_mode(connection)?))
        })?;
        if version != schema.get_version() || is_in_wal_mode != has_wal {
            schema.list_migrations(path, version)?;
            database.migrate_tables()?;
        }
        Ok(database)
    }

    /// Empties the database at `path` in place, even if it is corrupt. The next [`Self::open`] creates the tables.
    pub fn reset(path: &Path) -> Result<(), DatabaseError> {
        let connection = open_connection(path, BaseVfs::Default)?;
        // Reading the schema keeps the file in WAL mode. It fails if the file is corrupt.
        let _ = connection.execute_batch("SELECT count(*) FROM sqlite_schema");
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_RESET_DATABASE, true)?;
        Ok(connection.execute_batch("VACUUM")?)
    }

    /// Runs `query` on one snapshot. Reads run in parallel with each other and with a write.
    pub fn read<T, E: From<DatabaseError>>(
        &self,
        query: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        let connection = self.take_reader()?;
        execute_cached(&connection, "BEGIN").map_err(DatabaseError::from)?;
        let result = query(&connection);
        if execute_cached(&connection, "ROLLBACK").is_ok() {
            let mut readers = self.readers.lock();
            if readers.len() < MAX_IDLE_CONNECTIONS {
                readers.push(connection);
            }
        }
        result
    }

    /// Returns a read connection, for a caller that holds a snapshot across calls.
    pub fn take_reader(&self) -> Result<Connection, DatabaseError> {
        let idle = self.readers.lock().pop();
        idle.map_or_else(|| self.connect(READER_CACHE_KIB), Ok)
    }

    /// Runs `update` in a transaction, which commits if it returns `Ok`. Calls must not nest.
    pub fn write<T, E: From<DatabaseError>>(
        &self,
        update: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        if !self.defers_flushes {
            return self.run_transaction("BEGIN IMMEDIATE", true, update);
        }
        // The failed flush may have lost pages of earlier commits, without which this one is void.
        if fs::exists(self.get_sibling_path(FAILURE_SUFFIX)) {
            self.sync_wal()?;
        }
        self.run_transaction("BEGIN IMMEDIATE", true, |connection| {
            self.mark_unsynced();
            update(connection)
        })
    }

    /// Like [`Self::write`], for changes that the caller makes again if power loss undoes them. After
    /// [`Self::open_with_deferred_flushes`], they become durable only with the next `write` or [`Self::sync_wal`].
    pub fn write_recomputable<T, E: From<DatabaseError>>(
        &self,
        update: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        self.run_transaction("BEGIN IMMEDIATE", !self.defers_flushes, update)
    }

    /// Flushes the commits of [`Self::write_recomputable`], of which one has called [`Self::mark_unsynced`].
    pub fn sync_deferred(&self) -> Result<(), DatabaseError> {
        match self.defers_flushes {
            true => self.sync_wal(),
            false => Ok(()),
        }
    }

    /// Has the next process that opens the database flush it, in case this one is killed before it does.
    /// Call it inside the transaction that needs the flush.
    pub fn mark_unsynced(&self) {
        if self.defers_flushes
            && let Err(error) = File::create(self.get_sibling_path(UNSYNCED_SUFFIX))
        {
            tracing::warn!(%error, path = %self.path.display(), "cannot record that a commit needs a flush");
        }
    }

    /// As [`Self::write`], but takes each of SQLite's locks only when `update` needs it.
    /// It fails instead of waiting for another process's write, so the caller excludes those.
    pub fn write_deferred<T, E: From<DatabaseError>>(
        &self,
        update: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        self.run_transaction("BEGIN DEFERRED", true, update)
    }

    /// Without `may_flush`, the commit is not flushed even if the schema is durable.
    fn run_transaction<T, E: From<DatabaseError>>(
        &self,
        begin_statement: &str,
        may_flush: bool,
        update: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut slot = self.writer.lock();
        let connection = slot
            .take()
            .map_or_else(|| self.connect(self.writer_cache_kib), Ok)?;
        let mut is_read_only = false;
        let result = (|| {
            if self.defers_flushes {
                let level = if may_flush { "FULL" } else { "NORMAL" };
                (connection.pragma_update(None, "synchronous", level))
                    .map_err(|error| self.convert_error(error))?;
            }
            execute_cached(&connection, begin_statement).map_err(|error| {
                is_read_only = error.sqlite_error_code() == Some(rusqlite::ErrorCode::ReadOnly);
                self.convert_error(error)
            })?;
            let value = update(&connection)?;
            execute_cached(&connection, "COMMIT").map_err(|error| {
                self.record_failed_commit();
                self.convert_error(error)
            })?;
            Ok(value)
        })();
        // SQLite silently opens the database, its log or the log's index read-only if opening it for writing
        // fails, even transiently. All connections of a process share the descriptor of that index.
        if is_read_only || matches!(connection.is_readonly("main"), Ok(true)) {
            self.readers.lock().clear();
        } else if connection.is_autocommit() || execute_cached(&connection, "ROLLBACK").is_ok() {
            self.start_checkpoint_if_due(&connection);
            *slot = Some(connection);
        }
        result
    }

    /// Limits the page cache of the write connection to `cache_kib`.
    pub fn set_writer_cache(&mut self, cache_kib: i64) {
        self.writer_cache_kib = cache_kib;
        self.release_memory();
    }

    /// Has a shorter write-ahead log checkpointed when this is dropped, for a caller that is freeing disk space.
    pub fn save_space_at_close(&self) {
        self.saves_space.store(true, Relaxed);
    }

    /// Frees the page cache of the write connection.
    pub fn release_memory(&self) {
        self.writer.lock().take();
    }

    /// Frees the cached pages of the connections that are not in use, and keeps them open.
    pub fn shrink_caches(&self) {
        let (writer, readers) = (self.writer.try_lock(), self.readers.lock());
        for connection in writer.iter().flat_map(|slot| slot.iter()).chain(&*readers) {
            // A failure only leaves the memory in use.
            let _ = connection.execute_batch("PRAGMA shrink_memory");
        }
    }

    /// Fails with [`DatabaseError::Damaged`] unless the header and every page are well formed. It reads the whole file.
    pub fn check_integrity(&self) -> Result<(), DatabaseError> {
        self.read(|connection| {
            let mut message: String =
                connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
            // One flipped bit in the header makes SQLite refuse every write to an otherwise valid file.
            if connection.is_readonly("main")? {
                message = "the database is read-only".into();
            }
            match message.as_str() {
                "ok" => Ok(()),
                _ => Err(DatabaseError::from_damage(format!(
                    "{}: {message}",
                    self.path.display()
                ))),
            }
        })
    }

    /// Commits no change, which starts a write-ahead log. The first commit to a log flushes its header and its directory.
    fn start_wal(&self) -> Result<(), DatabaseError> {
        self.write_recomputable(|connection| {
            Ok(connection.pragma_update(None, "user_version", get_version(connection)?)?)
        })
    }

    /// Checkpoints and empties the write-ahead log, which has earlier contents of deleted rows.
    /// The log stays if a reader or another process keeps it busy.
    pub fn truncate_wal(&self) -> Result<(), DatabaseError> {
        run_checkpoint(&self.path, self.vfs, &self.writer, CheckpointMode::TRUNCATE)
    }

    fn connect(&self, cache_kib: i64) -> Result<Connection, DatabaseError> {
        let connection = open_connection(&self.path, self.vfs)?;
        // The block index holds prefixes of blocks, which must not outlast a purge in its free pages.
        let is_durable = self.schema.is_durable;
        let synchronous = match (self.has_wal, is_durable) {
            // There is no log for `sync_wal` to flush later.
            (false, _) => "EXTRA",
            (true, true) => "FULL",
            (true, false) => "NORMAL",
        };
        connection
            .execute_batch(&format!(
                "PRAGMA synchronous = {synchronous}; PRAGMA cache_size = -{cache_kib};
                 PRAGMA secure_delete = {is_durable};
                 PRAGMA wal_autocheckpoint = 0; PRAGMA fullfsync = ON; PRAGMA journal_size_limit = 67108864"
            ))
            .map_err(|error| self.convert_error(error))?;
        if let Some((uri, _)) = &self.memory_tables {
            connection.execute(ATTACH_STATEMENT, [uri])?;
        }
        Ok(connection)
    }

    /// Returns [`CHECKPOINT_PAGES`], or fewer on a small disk.
    fn compute_checkpoint_pages(&self) -> i32 {
        let space = filesystem::DiskSpace::measure(&self.path);
        let total_bytes = space.map_or(u64::MAX, |space| space.total_bytes);
        (total_bytes / DISK_BYTES_PER_CHECKPOINT_PAGE).min(CHECKPOINT_PAGES as u64) as i32
    }

    fn start_checkpoint_if_due(&self, connection: &Connection) {
        let Ok((page_count, _)) = connection.wal_checkpoint_v2(Some("main"), CheckpointMode::NOOP)
        else {
            return;
        };
        let mut checkpoint = self.checkpoint.lock();
        if page_count < checkpoint.page_count {
            checkpoint.page_count = 0;
        }
        let waiting_count = page_count - checkpoint.page_count;
        if waiting_count > FINAL_PASS_PAGES
            && waiting_count
                >= *checkpoint
                    .threshold_pages
                    .get_or_insert_with(|| self.compute_checkpoint_pages())
            && checkpoint
                .thread
                .as_ref()
                .is_none_or(JoinHandle::is_finished)
        {
            let (path, vfs, writer) = (self.path.clone(), self.vfs, self.writer.clone());
            let thread = thread::Builder::new().name("checkpoint".into()).spawn(move || {
                if let Err(error) = run_checkpoint(&path, vfs, &writer, CheckpointMode::RESTART) {
                    tracing::warn!(%error, path = %path.display(), "checkpoint failed and will be retried");
                }
            });
            (checkpoint.thread, checkpoint.page_count) = (thread.ok(), page_count);
        }
    }

    /// Moves the write-ahead log into the database. Exclusive locking does that without shared memory.
    fn leave_wal_mode(&self) -> Result<(), DatabaseError> {
        self.readers.lock().clear();
        let lock_path = self.get_sibling_path("-lock");
        let _lock = LockedFile::acquire(&lock_path).with_path("lock", &lock_path)?;
        open_connection(&self.path, self.vfs)?
            .execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = DELETE")
            .map_err(|error| self.convert_error(error))
    }

    /// Creates or migrates the tables, unless another process just did.
    fn migrate_tables(&self) -> Result<(), DatabaseError> {
        // A connection that has cached the empty schema reports an I/O error in reloading it as "no such table".
        self.readers.lock().clear();
        // SQLite does not wait for a concurrent change of the journal mode.
        let lock_path = self.get_sibling_path("-lock");
        let _lock = LockedFile::acquire(&lock_path).with_path("lock", &lock_path)?;
        if self.has_wal {
            self.connect(READER_CACHE_KIB)?
                .execute_batch("PRAGMA journal_mode = WAL")
                .map_err(|error| self.convert_error(error))?;
        }
        filesystem::sync_ancestors(&self.path).with_path("sync the directories of", &self.path)?;
        self.write(|connection| {
            let version = get_version(connection)?;
            if version == 0 {
                for statements in self.schema.statements {
                    connection.execute_batch(statements)?;
                }
            }
            for migration in self.schema.list_migrations(&self.path, version)? {
                match migration {
                    Migration::Sql(statements) => connection.execute_batch(statements)?,
                    Migration::Function(migrate) => migrate(connection)?,
                }
            }
            Ok(connection.pragma_update(None, "user_version", self.schema.get_version())?)
        })
    }

    /// Leaves an empty file, which needs no disk block, that tells the next process to distrust the write-ahead log.
    fn record_failed_commit(&self) {
        if let Err(error) = File::create(self.get_sibling_path(FAILURE_SUFFIX)) {
            tracing::warn!(%error, path = %self.path.display(), "cannot record a failed commit");
        }
    }

    /// Makes every commit durable: those of a database that does not fsync each, and one that SQLite
    /// recovered after its fsync failed or never ran.
    pub fn sync_wal(&self) -> Result<(), DatabaseError> {
        self.sync_wal_with(gannet_platform::sync_data)
    }

    /// Like [`Self::sync_wal`], with `sync` making the log's content durable.
    pub fn sync_wal_with(
        &self,
        sync: impl FnOnce(&dyn FileHandle) -> io::Result<()>,
    ) -> Result<(), DatabaseError> {
        // SQLite holds no lock on this file, so closing a second descriptor releases none.
        let path = self.get_sibling_path("-wal");
        let wal = match File::open_with(&path, OpenMode::ReadWrite) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            wal => wal.with_path("open", &path)?,
        };
        let failure_path = self.get_sibling_path(FAILURE_SUFFIX);
        if !fs::exists(&failure_path) {
            return sync(&*wal)
                .with_path("sync", &path)
                .inspect_err(|_| self.record_failed_commit());
        }
        // The transaction keeps other writers out of the file.
        self.run_transaction("BEGIN IMMEDIATE", true, |_| {
            let rewrite = || filesystem::rewrite_range(&*wal, 0..wal.metadata()?.len());
            rewrite()
                .and_then(|()| gannet_platform::sync_data(&*wal))
                .with_path("write", &path)?;
            // Another process may have removed it first.
            let _ = fs::remove_file(&failure_path);
            Ok(())
        })
    }

    fn convert_error(&self, error: rusqlite::Error) -> DatabaseError {
        if error.sqlite_error_code() == Some(rusqlite::ErrorCode::SystemIoFailure) {
            // SQLite reports a full disk in this way too, if an fsync or a resize meets it.
            let is_full = error.sqlite_error().is_some_and(|error| {
                error.extended_code.get() == rusqlite::ffi::SQLITE_IOERR_SHMSIZE
            }) || self.path.parent().is_some_and(|parent| {
                filesystem::DiskSpace::measure(parent).is_ok_and(|space| space.free_bytes == 0)
            });
            let cause = if is_full {
                io::ErrorKind::StorageFull.into()
            } else {
                io::Error::other(error)
            };
            return DatabaseError::from_io("access", &self.path, cause);
        }
        match error.into() {
            DatabaseError::DiskFull { .. } => DatabaseError::DiskFull {
                path: self.path.clone(),
            },
            error => error,
        }
    }

    fn get_sibling_path(&self, suffix: &str) -> PathBuf {
        let mut path = self.path.clone().into_os_string();
        path.push(suffix);
        path.into()
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        if let Some(thread) = self.checkpoint.get_mut().thread.take() {
            let _ = thread.join();
        }
        let wal_bytes = fs::metadata(self.get_sibling_path("-wal")).map_or(0, |wal| wal.len());
        if wal_bytes > MAX_WAL_BYTES_AT_CLOSE
            || wal_bytes > SPACE_SAVING_WAL_BYTES
                && (*self.saves_space.get_mut()
                    || self.compute_checkpoint_pages() < CHECKPOINT_PAGES)
        {
            for connection in self.readers.get_mut().iter().chain(&*self.writer.lock()) {
                // On failure the log stays, and the next process tries again.
                let _ = connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false);
            }
            self.readers.get_mut().clear();
            self.release_memory();
            // The next user's first commit then needs no flush, where it would otherwise start the log.
            if (!self.schema.is_durable || self.defers_flushes)
                && !fs::exists(self.get_sibling_path("-wal"))
                && fs::exists(&self.path)
            {
                let _ = self.start_wal();
            }
        }
    }
}

/// Copies the write-ahead log into the database beside the writer, which waits only for the last few pages.
fn run_checkpoint(
    path: &Path,
    vfs: BaseVfs,
    writer: &Mutex<Option<Connection>>,
    final_mode: CheckpointMode,
) -> Result<(), DatabaseError> {
    let connection = open_connection(path, vfs)?;
    connection.execute_batch("PRAGMA fullfsync = ON; SELECT count(*) FROM sqlite_schema")?;
    let run_pass = |mode| match connection.wal_checkpoint_v2(Some("main"), mode) {
        // Another process is checkpointing, or a reader outlasted the timeout.
        Err(error) if error.sqlite_error_code() == Some(rusqlite::ErrorCode::DatabaseBusy) => {
            Ok((0, 0))
        }
        result => result,
    };
    for _ in 0..MAX_CONCURRENT_PASSES {
        run_pass(CheckpointMode::PASSIVE)?;
        let (page_count, copied_count) = run_pass(CheckpointMode::NOOP)?;
        if page_count - copied_count <= FINAL_PASS_PAGES {
            break;
        }
    }
    // The log restarts only if a write begins when all of it is copied and no reader uses it.
    let _writer = writer.lock();
    connection.busy_timeout(READER_TIMEOUT)?;
    run_pass(final_mode)?;
    Ok(())
}

fn open_connection(path: &Path, vfs: BaseVfs) -> Result<Connection, DatabaseError> {
    disable_memory_statistics();
    // An absolute path cannot be mistaken for a `file:` URI.
    let path = std::path::absolute(path).with_path("resolve", path)?;
    let vfs_name = fs::get_sqlite_vfs(&path).unwrap_or_else(|| vfs.register_wrapper());
    let connection = Connection::open_with_flags_and_vfs(path, Default::default(), vfs_name)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    // SQLite otherwise compiles a statement again whenever a parameter of a range or a limit is bound.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    connection.busy_timeout(filesystem::LOCK_TIMEOUT)?;
    connection.set_prepared_statement_cache_capacity(64);
    Ok(connection)
}

/// SQLite otherwise takes one global mutex for each allocation, which serializes parallel readers.
#[allow(unsafe_code)]
fn disable_memory_statistics() {
    static ONCE: Once = Once::new();
    // SAFETY: the option takes one `int`. Every connection is opened after this call, and SQLite
    // refuses it with an error code if the library is already initialized.
    ONCE.call_once(|| unsafe {
        rusqlite::ffi::sqlite3_config(rusqlite::ffi::SQLITE_CONFIG_MEMSTATUS, 0);
    });
}

fn execute_cached(connection: &Connection, statement: &str) -> rusqlite::Result<()> {
    connection.prepare_cached(statement)?.execute([])?;
    Ok(())
}

fn is_in_wal_mode(connection: &Connection) -> Result<bool, DatabaseError> {
    let mode: String = connection.pragma_query_value(None, "journal_mode", |row| row.get(0))?;
    Ok(mode == "wal")
}

fn get_version(connection: &Connection) -> Result<u32, DatabaseError> {
    Ok(connection.pragma_query_value(None, "user_version", |row| row.get(0))?)
}
