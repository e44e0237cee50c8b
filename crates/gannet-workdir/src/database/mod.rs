//! SQLite databases, GeoPackages among them, which applications may have open at any time.
//!
//! A version of a database is a snapshot: its pages, in place, as of one committed transaction. It
//! equals the file unless the write-ahead log has commits. The file differs from the version only
//! if it differs outside the header's [`VolatileFields`].
//!
//! A received database is untrusted input. No statement here runs a part of its schema or reads a row of
//! its tables: SQLite only locks, parses the schema and copies pages.

mod connections;
mod header;
mod install;
mod overlay;
mod pairing;
mod patch;
mod side_files;
mod source;
mod state;
mod wal;

use std::{
    io::{self, Seek, Write},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use gannet_platform::{
    FileUse, WriterKind,
    vfs::{self as fs, File, GuardedFile, TemporaryFile},
};
use rusqlite::{
    Connection, ErrorCode, OpenFlags,
    backup::{Backup, StepResult},
};

use self::{
    header::{HEADER_BYTES, MAGIC, MIN_PAGE_BYTES, SCHEMA_COOKIE_RANGE},
    pairing::SideFiles,
    wal::Wal,
};
pub(super) use self::{
    header::{Header, VolatileFields, compute_digest},
    install::ReplacedDatabase,
    side_files::{DatabaseFiles, convert_absence},
    state::{hash_file, hash_ranges},
};
pub use self::{
    pairing::SideFileProblem,
    side_files::{SideFile, split_side_file_path},
    source::SourceFile,
};
use gannet_content::read_blocks;
use gannet_model::{Content, ContentRef};

use super::{
    Workdir,
    examine::SETTLING_TIME_NS,
    filesystem::{Directory, DirectoryCache, FileStat, Node, split_path},
    record::Record,
    scanner::Candidate,
};

/// How often a snapshot or an update tries to take a lock that an application's transaction holds.
const MAX_LOCK_RETRY_COUNT: i32 = 500;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// A database in the working directory.
pub(super) struct Database<'a> {
    workdir: &'a Workdir,
    directory: &'a Directory,
    path: &'a str,
    name: &'a str,
    absolute_path: PathBuf,
    file: GuardedFile,
    /// The metadata of the main file before anything was read.
    pub stat: FileStat,
}

/// A committed state of a database.
pub(super) struct Snapshot<'a> {
    pub file: &'a File,
    /// The metadata to record with the state. Its size is that of `file`.
    pub stat: FileStat,
}

static HAS_FOREIGN_SQLITE: AtomicBool = AtomicBool::new(false);

/// Declares that the application opens databases with another copy of SQLite than this library's.
///
/// Two copies in one process do not see each other's POSIX locks, so one could delete the other's log.
/// From this call on, a database is neither committed nor updated while this process has it open.
pub fn declare_foreign_sqlite() {
    HAS_FOREIGN_SQLITE.store(true, Ordering::Relaxed);
}

impl<'a> Database<'a> {
    /// Opens the file `path` of `size` bytes in its parent `directory`, if it is a database.
    /// Fails with a [`SideFileProblem`] if it must be left alone because of a side file.
    pub fn open(
        workdir: &'a Workdir,
        directory: &'a Directory,
        path: &'a str,
        size: u64,
    ) -> io::Result<Option<Self>> {
        if !is_database_size(size) {
            return Ok(None);
        }
        let (name, absolute_path) = (split_path(path).1, workdir.root_path.join(path));
        if HAS_FOREIGN_SQLITE.load(Ordering::Relaxed) {
            // The descriptor stays unclosed if the application has another one.
            drop(workdir.open_guarded(directory, path)?);
            if GuardedFile::find_unclosed(&absolute_path).is_some() {
                let message = "this process has the database open in another copy of SQLite";
                return Err(io::Error::new(io::ErrorKind::WouldBlock, message));
            }
        }
        let file = workdir.open_guarded(directory, path)?;
        let (stat, head) = (file.read_stat()?, header::read_head(&file)?);
        let database = Self {
            workdir,
            directory,
            path,
            name,
            absolute_path,
            file,
            stat,
        };
        // The first transaction of a new database writes the header last.
        let is_being_created =
            head == [0; HEADER_BYTES] && database.has_content_in(SideFile::Journal)?;
        if Header::parse(&head).is_none() && !is_being_created {
            (database.get_side_files()).check_empty(SideFileProblem::Unreadable)?;
            return Ok(None);
        }
        database.get_side_files().check_pairing(&database.file)?;
        database.check_hot_journal()?;
        Ok(Some(database))
    }

    fn get_side_files(&self) -> SideFiles<'a> {
        SideFiles {
            workdir: self.workdir,
            directory: self.directory,
            path: self.path,
        }
    }

    /// Calls `read` with the last committed state, and again if the file changed under it. Fails with
    /// `WouldBlock` while a transaction keeps readers out. `clock_ns` precedes [`Self::open`].
    pub fn read_snapshot<T>(
        &self,
        clock_ns: i64,
        mut read: impl FnMut(Snapshot) -> T,
    ) -> io::Result<T> {
        let mut read_in_place = || -> io::Result<_> {
            let (file, stat) = (&*self.file, self.stat);
            let value = read(Snapshot { file, stat });
            Ok((file.read_stat()? == stat).then_some(value))
        };
        // No lock keeps such a writer out.
        match self.find_foreign_writer() {
            Some(WriterKind::ReadWrite)
                if clock_ns.saturating_sub(self.stat.ctime_ns) >= SETTLING_TIME_NS
                    && self.file.read_stat()? == self.stat => {}
            Some(_) => return Err(io::ErrorKind::WouldBlock.into()),
            None => {}
        }
        if self.is_at_rest()?
            && !self.stat.is_racy(clock_ns)
            && let Some(value) = read_in_place()?
        {
            return Ok(value);
        }
        let copy = match self.has_unlocked_wal()? {
            true => self.copy_without_connection(),
            false => match self.read_with_flags(|flags| self.copy_with(flags)) {
                Err(error)
                    if error.kind() == io::ErrorKind::WouldBlock && self.has_idle_journal()? =>
                {
                    self.copy_without_connection()
                }
                result => result,
            },
        };
        let copy = match copy {
            // No application can open it either, so it is synced like any other file.
            Err(error) if error.kind() == io::ErrorKind::InvalidData || self.is_at_rest()? => {
                self.get_side_files()
                    .check_empty(SideFileProblem::Unreadable)?;
                let value = (!self.file.has_writer()).then(read_in_place).transpose()?;
                return value.flatten().ok_or(io::ErrorKind::WouldBlock.into());
            }
            result => result?,
        };
        let stat = self.derive_stat(copy.metadata()?.len())?;
        Ok(read(Snapshot { file: &copy, stat }))
    }

    /// Returns the metadata to record with a state of `size` bytes that a connection has read.
    fn derive_stat(&self, size: u64) -> io::Result<FileStat> {
        Ok(
            match self.get_stat(SideFile::Wal)?.filter(|wal| wal.size > 0) {
                None if size == self.stat.size => self.stat,
                wal => FileStat {
                    size,
                    mtime_ns: wal.map_or(self.stat.mtime_ns, |wal| wal.mtime_ns),
                    ..self.stat.to_untrusted()
                },
            },
        )
    }

    /// Returns the metadata to record if the last committed state is the version of `record`.
    pub fn find_unchanged_stat(&self, record: &Record) -> io::Result<Option<FileStat>> {
        let fields = self.workdir.find_volatile_fields(record);
        let hash_state =
            |flags| self.visit_state(flags, |mut state| state.compute_digest(fields.as_ref()));
        if fields.is_some()
            && !self.is_at_rest()?
            && let Ok(Some(digest)) = self.read_with_flags(hash_state)
        {
            let is_unchanged = digest == *record.content.get_digest()
                && self.stat.executable == record.stat.executable;
            return (is_unchanged.then(|| self.derive_stat(record.stat.size))).transpose();
        }
        self.read_snapshot(i64::MAX, |Snapshot { file, stat }| {
            let is_unchanged = (stat.size, stat.executable)
                == (record.stat.size, record.stat.executable)
                && compute_digest(file, fields.as_ref())? == *record.content.get_digest();
            Ok(is_unchanged.then_some(stat))
        })?
    }

    /// Returns whether no process has the database open and the main file is all of it.
    fn is_at_rest(&self) -> io::Result<bool> {
        Ok(self.file.get_use() == FileUse::Closed && !self.has_side_content()?)
    }

    fn has_side_content(&self) -> io::Result<bool> {
        Ok(self.has_content_in(SideFile::Wal)? || self.has_content_in(SideFile::Journal)?)
    }

    fn has_content_in(&self, side_file: SideFile) -> io::Result<bool> {
        Ok(self.get_stat(side_file)?.is_some_and(|stat| stat.size > 0))
    }

    fn get_stat(&self, side_file: SideFile) -> io::Result<Option<FileStat>> {
        let node = convert_absence(self.directory.get_node(&side_file.format_name(self.name)))?;
        Ok(match node.flatten() {
            Some(Node::File(stat)) => Some(stat),
            _ => None,
        })
    }

    /// Calls `visit` with the last committed state in a read transaction, if [`Self::read_state`] has one.
    fn visit_state<T>(
        &self,
        flags: OpenFlags,
        visit: impl FnOnce(state::State) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let connection = self.connect(flags)?;
        begin_reading(&connection)?;
        self.read_state(&connection)?.map(visit).transpose()
    }

    /// Returns an unlinked file with the last committed state.
    fn copy_with(&self, flags: OpenFlags) -> io::Result<File> {
        let copy = TemporaryFile::new_in(self.workdir.get_staging_path())?;
        let source = self.connect(flags)?;
        let schema_cookie = begin_reading(&source)?;
        let own_header = Header::read(&self.file)?;
        if self.get_stat(SideFile::Wal)?.is_none() {
            // The shared lock keeps SQLite's writers waiting, so this takes the kernel's fastest copy.
            let stat = self.file.read_stat()?;
            self.file.copy_to(copy.as_file(), u64::MAX)?;
            self.check_unwritten(&stat)?;
            return Ok(copy.into_file());
        }
        let mut target = open_connection(copy.path(), OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        (target.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF"))
            .map_err(convert_error)?;
        let backup = Backup::new(&source, &mut target).map_err(convert_error)?;
        copy_pages(&backup, -1)?;
        drop(backup);
        drop((source, target));
        let mut copy = copy.into_file();
        if let Some((mut header, own_header)) = Header::read(&copy)?.zip(own_header) {
            let page_count = header.0.as_chunks::<4>().0[7];
            header.set_volatile_fields(&own_header.get_volatile_fields());
            header.0.as_chunks_mut().0[7] = page_count;
            header.0[SCHEMA_COOKIE_RANGE].copy_from_slice(&schema_cookie.to_be_bytes());
            copy.write_all(&header.0)?;
        }
        Ok(copy)
    }

    /// Like [`Self::copy_with`], beside an application that uses the log without locks, or never releases its own.
    fn copy_without_connection(&self) -> io::Result<File> {
        let mut copy = TemporaryFile::new_in(self.workdir.get_staging_path())?.into_file();
        // While the log has one salt, only a checkpoint of frames that are then in it writes the main file.
        let stat = self.file.read_stat()?;
        if self.get_side_files().open_journal()?.is_some() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let wal = self.get_side_files().open_wal()?;
        match wal.as_ref().map(Wal::index_pages).transpose()?.flatten() {
            Some(pages) => io::copy(&mut pages.apply_to(&self.file), &mut copy)?,
            None => (&*self.file)
                .rewind()
                .and_then(|()| self.file.copy_to(&copy, u64::MAX))?,
        };
        wal.as_ref().map(Wal::check_salt).transpose()?;
        self.check_unwritten(&stat)?;
        Ok(copy)
    }

    /// Fails with `WouldBlock` if a writer that takes no lock may have changed the main file since it had `stat`.
    fn check_unwritten(&self, stat: &FileStat) -> io::Result<()> {
        // In this order, a transaction that ends between the two checks shows in the second.
        let is_spilled = self.has_unlocked_journal()? && !self.has_idle_journal()?;
        match is_spilled || self.file.read_stat()? != *stat {
            true => Err(io::ErrorKind::WouldBlock.into()),
            false => Ok(()),
        }
    }
}

/// Returns the paths of the `candidates` whose snapshot may lack a transaction that no later event reports.
pub(super) fn list_committing_databases(
    workdir: &Workdir,
    candidates: &[Candidate],
) -> Vec<String> {
    let mut directories = DirectoryCache::new(&workdir.root);
    let mut is_committing = |path: &str| {
        let (directory, _) = directories.open_parent(path)?;
        let side_files = SideFiles {
            workdir,
            directory,
            path,
        };
        side_files.is_commit_in_progress()
    };
    // The examination of the file reports an error.
    (candidates.iter())
        .filter(|candidate| is_database_size(candidate.stat.size))
        .filter(|candidate| is_committing(&candidate.path).unwrap_or(false))
        .map(|candidate| candidate.path.to_string())
        .collect()
}

/// Returns whether `file` can be read, and starts like a SQLite database.
pub(super) fn has_database_header(file: &File) -> bool {
    header::read_head(file).is_ok_and(|head| head.starts_with(MAGIC))
}

impl Workdir {
    /// Opens the file `path`, which may be a database, in its parent `directory`.
    pub(super) fn open_guarded(
        &self,
        directory: &Directory,
        path: &str,
    ) -> io::Result<GuardedFile> {
        match GuardedFile::find_unclosed(&self.root_path.join(path)) {
            Some(file) => Ok(file),
            None => {
                let (file, _) = directory.open_file(split_path(path).1)?;
                let head = header::read_head(&file)?;
                let is_lockable = head.starts_with(MAGIC) || head == [0; HEADER_BYTES];
                Ok(GuardedFile::new(file, is_lockable))
            }
        }
    }

    /// Returns the fields of the version of `record`. Not every way of making a record stores them.
    pub(super) fn find_volatile_fields(&self, record: &Record) -> Option<VolatileFields> {
        match (record.database, record.content.clone()) {
            (None, ContentRef::Blocks(content)) => {
                self.read_volatile_fields(&Content::Blocks(content), record.stat.size)
            }
            (fields, _) => fields,
        }
    }

    /// Returns the fields of `content`, which has `size` bytes, if it is a database and is on this device.
    pub(super) fn read_volatile_fields(
        &self,
        content: &Content,
        size: u64,
    ) -> Option<VolatileFields> {
        Some(Header::parse(&self.read_content_head(content, size)?)?.get_volatile_fields())
    }

    /// Returns up to [`HEADER_BYTES`] from the start of `content`, if it is on this device.
    fn read_content_head(&self, content: &Content, size: u64) -> Option<Vec<u8>> {
        let mut head = vec![0; size.min(HEADER_BYTES as u64) as usize];
        let mut unfilled = head.as_mut_slice();
        // Either call fails once `head` is full, which ends the reading.
        match content {
            Content::Inline(bytes) => drop(unfilled.write_all(bytes)),
            Content::Blocks(content) => {
                let blocks = self.repository.get_blocks().ok()?;
                drop(read_blocks(&blocks, content, size, &mut unfilled));
            }
        }
        unfilled.is_empty().then_some(head)
    }
}

/// Returns whether a database can have `size` bytes, which spares opening nearly all other files.
pub fn is_database_size(size: u64) -> bool {
    size > 0 && size.is_multiple_of(MIN_PAGE_BYTES)
}

fn open_connection(absolute_path: &Path, flags: OpenFlags) -> io::Result<Connection> {
    let flags = flags
        | OpenFlags::SQLITE_OPEN_NOFOLLOW
        | OpenFlags::SQLITE_OPEN_PRIVATE_CACHE
        | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = match fs::get_sqlite_vfs(absolute_path) {
        Some(vfs_name) => Connection::open_with_flags_and_vfs(absolute_path, flags, vfs_name),
        None => Connection::open_with_flags(absolute_path, flags),
    };
    let mut connection = connection.map_err(convert_error)?;
    connection
        .busy_handler(Some(wait_for_lock))
        .map_err(convert_error)?;
    // On Apple's systems, a plain fsync leaves the pages in the drive's cache.
    (connection.execute_batch("PRAGMA fullfsync = ON")).map_err(convert_error)?;
    Ok(connection)
}

/// Returns whether to try again. SQLite's own growing delays would miss the short gaps between the
/// transactions of a busy writer.
fn wait_for_lock(retry_count: i32) -> bool {
    std::thread::sleep(LOCK_RETRY_INTERVAL);
    retry_count < MAX_LOCK_RETRY_COUNT
}

/// Starts a read transaction, which first recovers from a crash, and returns the schema cookie.
fn begin_reading(connection: &Connection) -> io::Result<i32> {
    (connection.execute_batch("BEGIN"))
        .and_then(|()| connection.query_row("PRAGMA schema_version", [], |row| row.get(0)))
        .map_err(convert_error)
}

/// Locks the destination of `backup` and copies `page_count` pages, or with -1 all, which commits.
fn copy_pages(backup: &Backup, page_count: i32) -> io::Result<()> {
    match backup.step(page_count).map_err(convert_error)? {
        StepResult::Done | StepResult::More => Ok(()),
        _ => Err(io::ErrorKind::WouldBlock.into()),
    }
}

fn convert_error(error: rusqlite::Error) -> io::Error {
    let is_index_full = (error.sqlite_error())
        .is_some_and(|error| error.extended_code.get() == rusqlite::ffi::SQLITE_IOERR_SHMSIZE);
    let kind = match error.sqlite_error_code() {
        _ if is_index_full => io::ErrorKind::StorageFull,
        Some(
            ErrorCode::DatabaseBusy
            | ErrorCode::DatabaseLocked
            | ErrorCode::FileLockingProtocolFailed,
        ) => io::ErrorKind::WouldBlock,
        Some(ErrorCode::NotADatabase | ErrorCode::DatabaseCorrupt) => io::ErrorKind::InvalidData,
        Some(ErrorCode::ReadOnly) => io::ErrorKind::PermissionDenied,
        Some(ErrorCode::DiskFull) => io::ErrorKind::StorageFull,
        _ => io::ErrorKind::Other,
    };
    io::Error::new(kind, error)
}
