//! Updates and removes databases.
//!
//! A rename would leave an idle connection, which holds no lock, with the old inode. So a new version
//! is written into the file through SQLite, as one transaction that connections see like any other.

use std::{
    fs::File,
    io::{self, Write},
};

use gannet_model::ContentRef;
use gannet_platform::{
    FileExt, FileUse, get_file_use, is_database_open, reopen_for_writing, run_exclusively,
};
use gannet_workdir_rules::{RangeReader, may_reuse_keys, read_slice_range};
use rusqlite::{MAIN_DB, OpenFlags, backup::Backup};

use super::{
    Database, Header, SideFile, VolatileFields, begin_reading, compute_digest, convert_error,
    copy_pages, header::JOURNAL_MODE_RANGE, open_connection, state::State,
};
use crate::{
    access_times::mark_unread,
    destination::CleanFile,
    error::CheckoutError,
    filesystem::{FileStat, set_executable, set_mtime},
    record::{Fingerprint, Record},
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
    pub(super) has_auto_vacuum: bool,
}

impl ReplacedDatabase {
    /// Returns whether a backup can give the database the content of the `staged` file.
    pub fn accepts_backup(&self, staged: &File) -> bool {
        let (Ok(Some(header)), Ok(metadata)) = (Header::read(staged), staged.metadata()) else {
            return false;
        };
        header.is_valid_for(metadata.len())
            && self.writable_page_bytes == Some(header.get_page_bytes())
    }
}

impl Database<'_> {
    /// Fails unless the database has the version of `record`, and no transaction would block its update.
    pub fn inspect(
        &self,
        record: &Record,
        clock_ns: i64,
    ) -> Result<(CleanFile, ReplacedDatabase), CheckoutError> {
        let is_writable = match self.probe_write_lock() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return Err(CheckoutError::DatabaseBusy);
            }
            result => result.unwrap_or(false),
        };
        let hashes = &self.workdir.inspected_hashes;
        let keep_hashes = |state: State| hashes.store(self.stat.to_cached(clock_ns), state);
        let stat = match self.has_stat(&record.stat)? {
            true => record.stat,
            false => (self
                .compare_state(record, keep_hashes)
                .map_err(convert_busy)?)
            .ok_or(CheckoutError::UncommittedEdit)?
            .to_cached(clock_ns),
        };
        let header = Header::read(&self.file)?.filter(|_| is_writable);
        let replaced = ReplacedDatabase {
            fields: self.workdir.find_volatile_fields(record),
            writable_page_bytes: header.map(|header| header.get_page_bytes()),
            patchable_version: (is_writable && self.can_patch())
                .then_some((record.content.clone(), stat.size)),
            has_auto_vacuum: header.is_some_and(|header| header.has_auto_vacuum()),
        };
        let fingerprint = record.get_fingerprint();
        Ok((CleanFile { fingerprint, stat }, replaced))
    }

    /// Durably replaces the pages with those of the staged file `slot`, which is the version of `new`,
    /// unless an application has committed since `old` was inspected. After an error nothing has changed.
    pub fn update_in_place(
        &self,
        slot: &str,
        (old, replaced): (&CleanFile, &ReplacedDatabase),
        new: &Record,
    ) -> Result<(), CheckoutError> {
        if get_file_use(&self.file) != FileUse::Closed
            && self.may_reuse_keys(slot, replaced).map_err(convert_busy)?
            && is_database_open(&self.file)
        {
            let digests = [old.fingerprint.digest, *new.content.get_digest()];
            self.workdir.deferred_updates.insert(self.path, digests);
            return Err(CheckoutError::DatabaseOpen);
        }
        let mut target = open_connection(&self.absolute_path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        // A connection in TRUNCATE or PERSIST mode keeps its journal open.
        if !gannet_platform::CAN_REMOVE_OPEN_FILES && self.get_stat(SideFile::Journal).is_some() {
            keep_journal_file(&target)
                .map_err(convert_error)
                .map_err(convert_busy)?;
        }
        match self.workdir.is_patch(slot) {
            true => self.apply_patch(&target, slot, (old, replaced), new),
            false => self.copy_all_pages(&mut target, slot, (old, replaced), new),
        }
    }

    /// Gives the updated file the metadata and header of `new`. Errors are ignored, since the rows are installed.
    pub fn finish_update(self, new: &Record) {
        if self.stat.executable != new.stat.executable {
            let _ = set_executable(&self.file, new.executable);
        }
        let _ = self.write_header(new, true);
    }

    /// Returns whether the staged file `slot` may give the key of a row to another row. A commit after
    /// this check fails the update, which compares the digest under the write lock.
    fn may_reuse_keys(&self, slot: &str, replaced: &ReplacedDatabase) -> io::Result<bool> {
        let patch = (replaced.writable_page_bytes)
            .filter(|_| self.workdir.is_patch(slot))
            .map(|page_bytes| self.workdir.read_patch(slot, page_bytes))
            .transpose()?;
        let staged = File::open(self.workdir.get_staging_path().join(slot))?;
        let compare = |read_old: RangeReader| match &patch {
            None => may_reuse_keys(
                read_old,
                &|offset, buffer| staged.read_exact_at(buffer, offset),
                &|_| true,
            ),
            Some(patch) => may_reuse_keys(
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
            &*reopen_for_writing(&staged_path, new.stat.inode)?,
            |header| header.0[JOURNAL_MODE_RANGE].fill(1),
        )?;
        let source = open_connection(&staged_path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        let backup = Backup::new(&source, target).map_err(convert_error)?;
        copy_pages(&backup, 0).map_err(convert_busy)?;
        // The backup now holds the write lock, so no commit can come between this check and the copy.
        if !self.has_stat(&old.stat)? {
            let copy = (self.has_content_in(SideFile::Wal))
                .then(|| self.copy_with(OpenFlags::SQLITE_OPEN_READ_ONLY))
                .transpose()
                .map_err(convert_busy)?;
            let file = copy.as_ref().unwrap_or(&self.file);
            if compute_digest(file, replaced.fields.as_ref())? != old.fingerprint.digest {
                return Err(CheckoutError::UncommittedEdit);
            }
        }
        if !self.has_name() {
            return Err(CheckoutError::UncommittedEdit);
        }
        copy_pages(&backup, -1).map_err(convert_busy)
    }

    /// Prepares the database for a rename, and returns the file as that rename must find it. It fails
    /// while a connection is open, and if one has committed since `old` was inspected.
    pub fn prepare_rename(
        self,
        (old, replaced): (&CleanFile, &ReplacedDatabase),
    ) -> Result<CleanFile, CheckoutError> {
        if is_database_open(&self.file) {
            return Err(CheckoutError::DatabaseOpen);
        }
        if self.has_side_content() || self.get_stat(SideFile::Wal).is_some() {
            // The last connection to close moves the log into the main file and deletes it.
            open_connection(&self.absolute_path, OpenFlags::SQLITE_OPEN_READ_WRITE)
                .and_then(|connection| begin_reading(&connection))
                .map_err(convert_busy)?;
            if self.get_stat(SideFile::Wal).is_some() && !self.is_at_rest() {
                return Err(CheckoutError::DatabaseOpen);
            }
        }
        let stat = FileStat::read(&self.file)?;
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
        // In this order, a checkpoint between the two reads shows in the second.
        Ok(!self.has_content_in(SideFile::Wal) && FileStat::read(&self.file)? == *stat)
    }

    /// Returns whether the open file is still the one that SQLite finds under the name.
    pub(super) fn has_name(&self) -> bool {
        let node = self.directory.get_node(self.name);
        matches!(node, Ok(Some(super::Node::File(stat))) if stat.inode == self.stat.inode)
    }

    /// Returns whether SQLite can write to the database. Fails with `WouldBlock` during a transaction.
    fn probe_write_lock(&self) -> io::Result<bool> {
        let is_at_rest = self.is_at_rest();
        let connection = open_connection(&self.absolute_path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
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
            && FileStat::read(&self.file).is_ok_and(|stat| stat == self.stat)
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
        match get_file_use(&self.file) {
            FileUse::Open => return Err(io::ErrorKind::WouldBlock.into()),
            FileUse::Unknown if !gannet_platform::ALWAYS_DETECTS_OPEN_DATABASES => {
                return Err(io::ErrorKind::Unsupported.into());
            }
            _ => {}
        }
        let Some(fields) = record.database.filter(|_| !self.has_side_content()) else {
            return Ok(());
        };
        let database = Self {
            file: reopen_for_writing(&self.absolute_path, self.stat.inode)?,
            ..self
        };
        // `GuardedFile` would take the new descriptor for an application's.
        self.file.close();
        run_exclusively(&database.file, || {
            // The fields include the page count, which a commit may have changed meanwhile.
            if database.has_side_content() || database.file.metadata()?.len() != record.stat.size {
                return Ok(());
            }
            edit_header(&database.file, |header| header.set_volatile_fields(&fields))?;
            set_mtime(&database.file, record.stat.mtime_ns)?;
            if is_unread {
                mark_unread(&database.file)
            } else {
                Ok(())
            }
        })?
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
