//! Updates and removes databases.
//!
//! A rename would leave an idle connection, which holds no lock, with the old inode. So a new version
//! is written into the file through SQLite, as one transaction that connections see like any other.

use std::io::{self, Read, Seek, Write};

use gannet_model::{ContentRef, TreePath};
use gannet_platform::{
    FileUse,
    vfs::{File, GuardedFile},
};
use gannet_workdir_rules::{Difference, RangeReader, may_reuse_keys, read_slice_range};
use rusqlite::{MAIN_DB, OpenFlags, backup::Backup, config::DbConfig, wal::CheckpointMode};

use super::{
    Database, Header, SideFile, VolatileFields, begin_reading, compute_digest, convert_error,
    copy_pages,
    header::{JOURNAL_MODE_RANGE, SCHEMA_COOKIE_RANGE},
    open_connection,
    overlay::hash_with_fields,
    pairing::SideFiles,
    wal::read_word,
};
use crate::{
    Workdir,
    access_times::mark_unread,
    destination::CleanFile,
    durability::clean_mapped_pages,
    error::CheckoutError,
    filesystem::{Directory, FileStat, set_mtime},
    record::{Fingerprint, Record},
    scanner::has_separate_ctime,
    state::StateUpdate,
};

/// A database that a checkout replaces or removes.
#[derive(Clone, Debug)]
pub struct ReplacedDatabase {
    /// The fields of the version that it must still have.
    pub(super) fields: Option<VolatileFields>,
    /// Its page size, if SQLite can write to it.
    pub(super) writable_page_bytes: Option<u64>,
    /// Its content and size, if single pages can be written.
    pub(super) patchable_version: Option<(ContentRef, u64)>,
    /// The schema cookie in its main file, if SQLite can write to it.
    pub(super) schema_cookie: Option<u32>,
}

impl ReplacedDatabase {
    /// Returns whether a backup can give the database the content of the `staged` file.
    pub fn accepts_backup(&self, staged: &File) -> io::Result<bool> {
        let size = staged.metadata()?.len();
        Ok(Header::read(staged)?.is_some_and(|header| {
            header.is_valid_for(size) && self.writable_page_bytes == Some(header.get_page_bytes())
        }))
    }
}

impl Database<'_> {
    /// Fails unless the database has the version of `record`, and no transaction would block its update.
    pub fn inspect(
        &self,
        record: &Record,
        clock_ns: i64,
    ) -> Result<(CleanFile, ReplacedDatabase), CheckoutError> {
        self.check_writers_lock()?;
        let is_writable = match self.probe_write_lock() {
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied
                ) =>
            {
                false
            }
            result => result.map_err(convert_busy)?,
        };
        let stat = match self.has_stat(&record.stat)? {
            true => record.stat,
            false => match (clean_mapped_pages(&self.file)
                .and_then(|()| self.find_unchanged_stat(record)))
            .map_err(convert_busy)?
            {
                Some(stat) => stat.to_cached(clock_ns),
                None => {
                    if !self.has_content_in(SideFile::Wal)? {
                        self.invalidate_record(record)?;
                    }
                    return Err(CheckoutError::UncommittedEdit);
                }
            },
        };
        let header = Header::read(&self.file)?.filter(|_| is_writable);
        let replaced = ReplacedDatabase {
            fields: self.workdir.find_volatile_fields(record),
            writable_page_bytes: header.map(|header| header.get_page_bytes()),
            schema_cookie: header.map(|header| read_word(&header.0, SCHEMA_COOKIE_RANGE.start)),
            patchable_version: (is_writable && self.can_patch()?)
                .then_some((record.content.clone(), stat.size)),
        };
        let fingerprint = record.get_fingerprint();
        Ok((CleanFile { fingerprint, stat }, replaced))
    }

    /// Durably replaces the pages with those of the staged file `slot`, which is the version of `new`,
    /// unless an application has committed since `old` was inspected. After an I/O error it may have committed.
    /// The inner error says that it has committed, and is not known to be durable.
    pub fn update_in_place(
        &self,
        slot: &str,
        (old, replaced): (&CleanFile, &ReplacedDatabase),
        new: &Record,
    ) -> Result<io::Result<()>, CheckoutError> {
        self.check_writers_lock()?;
        if self.file.get_use() != FileUse::Closed
            && self
                .compare_with_update(slot, replaced, may_reuse_keys)
                .map_err(convert_busy)?
            && self.file.is_database_open()
        {
            let digests = [old.fingerprint.digest, *new.content.get_digest()];
            self.workdir.deferred_updates.insert(self.path, digests);
            return Err(CheckoutError::DatabaseOpen);
        }
        if let Ok(Some(record)) = self.workdir.state.get_record(self.path) {
            let (path, digest) = (TreePath::new_unchecked(self.path), new.content.get_digest());
            self.workdir
                .stage_changes(&path, &record, digest, &new.earlier_bases, || {
                    self.compare_with_update(slot, replaced, Difference::from_databases)
                        .ok()?
                });
        }
        // A new log has no earlier frames from which a flush would have to separate its header, and
        // the checkpoint flushes it anyway. On macOS only a second flush takes its name out of the drive's cache.
        let defers_flush = self.is_in_wal_mode()
            && !self.workdir.get_semantics().defers_cache_flush
            && self.get_stat(SideFile::Wal)?.is_none();
        let mut target = (self.connect(OpenFlags::SQLITE_OPEN_READ_WRITE)).map_err(convert_busy)?;
        // A connection in TRUNCATE or PERSIST mode keeps its journal open.
        if !self.workdir.get_semantics().can_remove_open_files
            && self.get_stat(SideFile::Journal)?.is_some()
        {
            keep_journal_file(&target)
                .map_err(convert_error)
                .map_err(convert_busy)?;
        }
        if defers_flush {
            (target.execute_batch("PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 0"))
                .map_err(convert_error)
                .map_err(convert_busy)?;
        }
        let result = self.write_pages(&mut target, slot, (old, replaced), new);
        let flush_result = match defers_flush {
            true => self.checkpoint_wal(&target),
            false => Ok(()),
        };
        result.map(|()| flush_result)
    }

    /// Ends any transaction of `connection`, turns its flushes on, and makes its commit durable.
    fn checkpoint_wal(&self, connection: &rusqlite::Connection) -> io::Result<()> {
        // Closing the connection must not checkpoint without flushes.
        let option = DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
        let previous_value = connection.db_config(option).map_err(convert_error)?;
        let statement = match connection.is_autocommit() {
            true => "PRAGMA synchronous = FULL",
            false => "ROLLBACK; PRAGMA synchronous = FULL",
        };
        (connection
            .set_db_config(option, true)
            .and_then(|_| connection.execute_batch(statement)))
        .and_then(|()| connection.set_db_config(option, previous_value))
        .map_err(convert_error)?;
        // It is opened first, so that it reports a write error of the checkpoint's flush too.
        let (wal, _) = (self.directory).open_file(&SideFile::Wal.format_name(self.name))?;
        match connection.wal_checkpoint_v2(Some("main"), CheckpointMode::PASSIVE) {
            Ok((frame_count, copied_count)) if frame_count == copied_count => Ok(()),
            // A reader or a full disk keeps the commit in the log.
            _ => wal.sync_read_only().and_then(|()| self.directory.sync()),
        }
    }

    /// Commits the pages of the staged file `slot` through `target`.
    fn write_pages(
        &self,
        target: &mut rusqlite::Connection,
        slot: &str,
        (old, replaced): (&CleanFile, &ReplacedDatabase),
        new: &Record,
    ) -> Result<(), CheckoutError> {
        if self.workdir.is_patch(slot)? {
            return self.apply_patch(target, slot, (old, replaced), new);
        }
        let staged = File::open(self.workdir.get_staging_path().join(slot))?;
        match Header::read(&staged)? {
            // Unlike a backup, this lets recovery detect the commit.
            Some(header)
                if replaced.patchable_version.is_some()
                    && replaced.accepts_patch(&header, new.stat.size) =>
            {
                let source = (slot, &staged, header.get_page_bytes());
                self.write_all_pages(target, source, (old, replaced), new)
            }
            _ => self.copy_all_pages(target, slot, (old, replaced), new),
        }
    }

    /// Returns whether an interrupted update from the staged file `slot` to the version of `new` has
    /// committed, and then completes it.
    fn resume_update(&self, slot: &str, new: &Record) -> io::Result<bool> {
        let is_committed = self.has_committed_patch(slot)?
            || self.find_unchanged_stat(new)?.is_some()
            || self.has_trailing_pages(new)? && {
                (&*self.file).rewind()?;
                let fields = self.workdir.find_volatile_fields(new);
                hash_with_fields((&*self.file).take(new.stat.size), fields.as_ref())?
                    == *new.content.get_digest()
            };
        // In rollback mode, SQLite truncates the file after the commit point.
        if is_committed && self.has_trailing_pages(new)? {
            match self.remove_trailing_pages(new) {
                // The transaction that holds the lock removes them when it commits.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => result?,
            }
        } else if is_committed {
            self.sync_truncation()?;
        }
        Ok(is_committed)
    }

    /// Makes the size of the main file durable. SQLite does not flush the truncation that follows a commit.
    pub fn sync_truncation(&self) -> io::Result<()> {
        self.file.sync_read_only()
    }

    /// Returns whether the header has the page count of `record`, and the file is longer.
    fn has_trailing_pages(&self, record: &Record) -> io::Result<bool> {
        let header = Header::read(&self.file)?;
        Ok(header.is_some_and(|header| {
            header.get_page_count().is_some() && header.is_valid_for(record.stat.size)
        }) && self.file.metadata()?.len() > record.stat.size
            && !self.has_content_in(SideFile::Wal)?)
    }

    fn remove_trailing_pages(&self, record: &Record) -> io::Result<()> {
        let file = GuardedFile::reopen_for_writing(&self.absolute_path, self.stat.inode)?;
        let connection = self.connect(OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        (connection.execute_batch("BEGIN EXCLUSIVE")).map_err(convert_error)?;
        if self.has_trailing_pages(record)? {
            file.set_len(record.stat.size)?;
            file.sync_all()?;
        }
        Ok(())
    }

    /// Fails if a process can write the database without the locks that an update relies on.
    fn check_writers_lock(&self) -> Result<(), CheckoutError> {
        if self.has_unlocked_wal()? {
            return Err(CheckoutError::DatabaseOpen);
        }
        if self.has_dotfile_lock()? {
            return Err(CheckoutError::DatabaseBusy);
        }
        self.find_foreign_writer()
            .map_or(Ok(()), |_| Err(CheckoutError::OpenForWriting))
    }

    /// The last check of an update, which has held the write lock since the main file had `stat`.
    pub(super) fn check_sole_writer(&self, stat: &FileStat) -> Result<(), CheckoutError> {
        // In WAL mode, a checkpoint may write the main file meanwhile.
        if self.get_stat(SideFile::Wal)?.is_none()
            && (self.has_live_journal()? || self.file.read_stat()? != *stat)
        {
            return Err(CheckoutError::DatabaseBusy);
        }
        match self.directory.get_node(self.name)? {
            Some(super::Node::File(stat)) if stat.inode == self.stat.inode => Ok(()),
            _ => Err(CheckoutError::UncommittedEdit),
        }
    }

    /// Makes the next commit read the file, which differs from `record` although it may have its metadata.
    fn invalidate_record(&self, record: &Record) -> io::Result<()> {
        if self.stat != record.stat {
            return Ok(());
        }
        let mut update = StateUpdate::default();
        let stat = record.stat.to_untrusted();
        let record = Record {
            stat,
            ..record.clone()
        };
        update
            .records
            .push((TreePath::new_unchecked(self.path), Some(record)));
        self.workdir.state.apply(&update).map_err(io::Error::other)
    }

    pub fn is_in_wal_mode(&self) -> bool {
        matches!(Header::read(&self.file), Ok(Some(header)) if header.0[JOURNAL_MODE_RANGE] == [2, 2])
    }

    pub fn get_inode(&self) -> u64 {
        self.stat.inode
    }

    /// Gives the updated file the metadata and header of `new`. Errors are ignored, since the rows are installed.
    pub fn finish_update(self, new: &Record) {
        if self.stat.executable != new.stat.executable {
            let _ = self.file.set_executable(new.executable);
        }
        let _ = self.write_header(new, true);
    }

    /// Calls `compare_pages` with this database, with the staged file `slot`, and with whether the page at an offset may
    /// differ. A commit after this call fails the update, which compares the digest under the write lock.
    fn compare_with_update<T>(
        &self,
        slot: &str,
        replaced: &ReplacedDatabase,
        compare_pages: impl Fn(RangeReader, RangeReader, &dyn Fn(u64) -> bool) -> T,
    ) -> io::Result<T> {
        let is_patch = self.workdir.is_patch(slot)?;
        let patch = (replaced.writable_page_bytes)
            .filter(|_| is_patch)
            .map(|page_bytes| self.workdir.read_patch(slot, page_bytes))
            .transpose()?;
        let staged = File::open(self.workdir.get_staging_path().join(slot))?;
        let compare = |read_old: RangeReader| match &patch {
            None => compare_pages(
                read_old,
                &|offset, buffer| staged.read_exact_at(buffer, offset),
                &|_| true,
            ),
            Some(patch) => compare_pages(
                read_old,
                &|offset, buffer| match patch.get(&offset) {
                    Some(page) => read_slice_range(page, 0, buffer),
                    None => read_old(offset, buffer),
                },
                &|offset| patch.contains_key(&offset),
            ),
        };
        self.read_with_flags(|flags| {
            let result = self.visit_state(flags, |state| {
                Ok(compare(&|offset, buffer| state.read_range(offset, buffer)))
            })?;
            if let Some(result) = result {
                return Ok(result);
            }
            let copy = self.copy_with(flags)?;
            Ok(compare(&|offset, buffer| {
                copy.read_exact_at(buffer, offset)
            }))
        })
    }

    fn copy_all_pages(
        &self,
        target: &mut rusqlite::Connection,
        slot: &str,
        (old, replaced): (&CleanFile, &ReplacedDatabase),
        new: &Record,
    ) -> Result<(), CheckoutError> {
        let staged_path = self.workdir.get_staging_path().join(slot);
        // A source in rollback mode needs no side files, and leaves the destination in its own mode.
        edit_header(
            &*GuardedFile::reopen_for_writing(&staged_path, new.stat.inode)?,
            |header| header.0[JOURNAL_MODE_RANGE].fill(1),
        )?;
        let source = open_connection(&staged_path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        let backup = Backup::new(&source, target).map_err(convert_error)?;
        copy_pages(&backup, 0).map_err(convert_busy)?;
        // The backup now holds the write lock, so no commit can come between this check and the copy.
        let stat = self.file.read_stat()?;
        let copy = (self.has_content_in(SideFile::Wal)?)
            .then(|| self.copy_with(OpenFlags::SQLITE_OPEN_READ_ONLY))
            .transpose()
            .map_err(convert_busy)?;
        let file = copy.as_ref().unwrap_or(&self.file);
        if compute_digest(file, replaced.fields.as_ref())? != old.fingerprint.digest {
            return Err(CheckoutError::UncommittedEdit);
        }
        self.check_sole_writer(&stat)?;
        copy_pages(&backup, -1).map_err(convert_busy)
    }

    /// Prepares the database for a rename, and returns the file as that rename must find it. It fails
    /// while a connection is open, and if one has committed since `old` was inspected.
    pub fn prepare_rename(
        self,
        (old, replaced): (&CleanFile, &ReplacedDatabase),
    ) -> Result<CleanFile, CheckoutError> {
        if self.file.is_database_open() {
            return Err(CheckoutError::DatabaseOpen);
        }
        if self.has_side_content()? || self.get_stat(SideFile::Wal)?.is_some() {
            // The last connection to close moves the log into the main file and deletes it.
            self.connect(OpenFlags::SQLITE_OPEN_READ_WRITE)
                .and_then(|connection| begin_reading(&connection))
                .map_err(convert_busy)?;
            if self.get_stat(SideFile::Wal)?.is_some() && !self.is_at_rest()? {
                return Err(CheckoutError::DatabaseOpen);
            }
        }
        let stat = self.file.read_stat()?;
        let fingerprint = Fingerprint {
            digest: compute_digest(&self.file, None)?,
            ..old.fingerprint
        };
        if fingerprint != old.fingerprint
            && compute_digest(&self.file, replaced.fields.as_ref())? != old.fingerprint.digest
        {
            return Err(CheckoutError::UncommittedEdit);
        }
        let stat = match stat == old.stat {
            true => stat,
            false => stat.to_untrusted(),
        };
        Ok(CleanFile { fingerprint, stat })
    }

    /// Returns whether the metadata proves that nothing was committed since the main file had `stat`.
    fn has_stat(&self, stat: &FileStat) -> io::Result<bool> {
        // FAT and exFAT have no ctime, so an edit that restores the mtime leaves the metadata as it was.
        let has_ctime = self.workdir.has_modes() || has_separate_ctime(stat);
        // In this order, a checkpoint between the two reads shows in the second.
        Ok(has_ctime && !self.has_content_in(SideFile::Wal)? && self.file.read_stat()? == *stat)
    }

    /// Returns whether SQLite can write to the database. Fails with `WouldBlock` during a transaction.
    fn probe_write_lock(&self) -> io::Result<bool> {
        let journal = self
            .directory
            .get_node(&SideFile::Journal.format_name(self.name));
        if journal.is_err_and(|error| error.kind() == io::ErrorKind::InvalidFilename) {
            return Ok(false);
        }
        let is_at_rest = self.is_at_rest()?;
        let connection = self.connect(OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        if connection.is_readonly(MAIN_DB).map_err(convert_error)? {
            return Ok(false);
        }
        if is_at_rest {
            let header = Header::read(&self.file)?;
            return Ok(header.is_some_and(|header| header.is_valid_for(self.stat.size)));
        }
        (connection.execute_batch("BEGIN EXCLUSIVE; ROLLBACK")).map_err(convert_error)?;
        Ok(true)
    }

    /// Makes the unmodified file of `record` byte-identical to its version, if that keeps its journal
    /// mode. While a connection prevents it, `record` is marked so that the next commit tries again.
    pub fn align_header(self, record: &mut Record) {
        let header = Header::read(&self.file).ok().flatten();
        if let Some((header, expected)) = header.zip(record.database)
            && header.get_volatile_fields() != expected
            && header.get_volatile_fields().has_journal_mode_of(&expected)
            && self.file.read_stat().is_ok_and(|stat| stat == self.stat)
        {
            // The rows are the same either way.
            if let Ok(()) | Err(io::ErrorKind::WouldBlock) = self
                .write_header(record, false)
                .map_err(|error| error.kind())
            {
                record.stat = record.stat.to_untrusted();
            }
        }
    }

    /// Gives the file the header fields and the modification time of `record`. Fails with `WouldBlock`
    /// while a connection is open. `is_unread` says that no program has read this version.
    fn write_header(self, record: &Record, is_unread: bool) -> io::Result<()> {
        match self.file.get_use() {
            FileUse::Open => return Err(io::ErrorKind::WouldBlock.into()),
            FileUse::Unknown if !self.workdir.get_semantics().always_detects_open_databases => {
                return Err(io::ErrorKind::Unsupported.into());
            }
            _ => {}
        }
        let (Some(fields), false) = (record.database, self.has_side_content()?) else {
            return Ok(());
        };
        let database = Self {
            file: GuardedFile::reopen_for_writing(&self.absolute_path, self.stat.inode)?,
            ..self
        };
        // `GuardedFile` would take the new descriptor for an application's.
        self.file.close();
        database.file.run_exclusively(|| {
            // The fields include the page count, which a commit may have changed meanwhile.
            if database.has_side_content()? || database.file.metadata()?.len() != record.stat.size {
                return Ok(());
            }
            edit_header(&database.file, |header| header.set_volatile_fields(&fields))?;
            set_mtime(&database.file, record.stat.mtime_ns)?;
            if is_unread {
                mark_unread(&database.file)?;
                (database.workdir).link_unread_file(
                    database.path,
                    database.stat.inode,
                    &record.earlier_bases,
                );
            }
            Ok(())
        })?
    }
}

impl Workdir {
    /// Returns whether the interrupted update of the database `path`, which is in `directory`, from the
    /// staged file `slot` to the version of `new` has committed, and then completes it.
    pub(crate) fn resume_database_update(
        &self,
        directory: &Directory,
        path: &str,
        slot: &str,
        new: &Record,
    ) -> io::Result<bool> {
        let side_files = SideFiles {
            workdir: self,
            directory,
            path,
        };
        side_files.pair_wal_by_content(new)?;
        let database = Database::open(self, directory, path, new.stat.size)?;
        database.map_or(Ok(false), |database| database.resume_update(slot, new))
    }
}

/// Makes `connection` commit by truncating its rollback journal, if it would otherwise delete it.
fn keep_journal_file(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    let mode: String = connection.pragma_query_value(None, "journal_mode", |row| row.get(0))?;
    match mode.as_str() {
        "delete" => connection.pragma_update(None, "journal_mode", "truncate"),
        _ => Ok(()),
    }
}

fn edit_header(mut file: &File, edit: impl FnOnce(&mut Header)) -> io::Result<()> {
    let mut header = Header::read(file)?.ok_or(io::ErrorKind::InvalidData)?;
    edit(&mut header);
    file.write_all(&header.0)
}

pub(super) fn convert_busy(error: io::Error) -> CheckoutError {
    match error.kind() {
        io::ErrorKind::WouldBlock => CheckoutError::DatabaseBusy,
        _ => error.into(),
    }
}
