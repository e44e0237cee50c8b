//! Decides whether a connection to a database is safe, and opens it.
//!
//! SQLite infers from missing locks that the owner of a side file has crashed. It then rolls the journal
//! back, rebuilds the log's index, or checkpoints and deletes the log. A running application holds no lock
//! if its VFS takes none, or after its process has closed any other descriptor of the file.

use std::io;

use gannet_platform::{FileUse, WriterKind, vfs::File};
use rusqlite::{Connection, OpenFlags, config::DbConfig};

use super::{
    Database, SideFile, SideFiles, convert_absence, convert_error, open_connection, wait_for_lock,
};
use crate::filesystem::Node;

/// The byte of a database that a connection locks throughout a write transaction in rollback mode.
const RESERVED_LOCK_OFFSET: u64 = (1 << 30) + 1;
/// The byte of a log's index that each connection locks for as long as it uses the index.
const WAL_INDEX_LOCK_OFFSET: u64 = 128;
/// The byte of a log's index that a connection locks throughout a write transaction.
const WAL_WRITE_LOCK_OFFSET: u64 = 120;
/// A connection opens its log before it locks the index, and closes it after it has unlocked the index.
const MAX_WAL_LOCK_RETRY_COUNT: i32 = 20;

impl SideFiles<'_> {
    /// Returns whether a running transaction has written its commit to the log, and readers do not see it yet.
    /// It becomes visible after its fsync, through the mapped index, which raises no file event.
    pub fn is_commit_in_progress(&self) -> io::Result<bool> {
        let index = self.open_wal_index()?;
        let index = index.filter(|index| index.is_byte_locked(WAL_WRITE_LOCK_OFFSET) == Some(true));
        let Some(index) = index else {
            return Ok(false);
        };
        self.open_wal()?.map_or(Ok(false), |wal| {
            Ok(wal.read_visible_count(&index)? < wal.list_frames()?.len())
        })
    }
}

impl Database<'_> {
    /// Opens a connection. Fails with `WouldBlock` if an application uses a side file without its lock.
    pub(super) fn connect(&self, flags: OpenFlags) -> io::Result<Connection> {
        if self.has_unlocked_wal()? {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let mut retry_count = 0;
        while self.has_unlocked_journal()? {
            if !wait_for_lock(retry_count) {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            retry_count += 1;
        }
        let is_wal_open = self.has_side_writer(SideFile::Wal)?;
        let connection = open_connection(&self.absolute_path, flags)?;
        // The application may lose its locks before this connection closes.
        (connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, is_wal_open))
            .map_err(convert_error)?;
        Ok(connection)
    }

    /// Calls `read` with the flags of a connection that can read the last committed state.
    pub(super) fn read_with_flags<T>(
        &self,
        read: impl Fn(OpenFlags) -> io::Result<T>,
    ) -> io::Result<T> {
        // Only a writable connection recovers from a crash and removes the side files when it closes.
        // Beside an application's connection, it would raise a file event that causes the next scan.
        let is_shared = self.file.has_writer()
            || self.get_stat(SideFile::Wal)?.is_some() && self.file.get_use() != FileUse::Closed;
        match is_shared.then(|| read(OpenFlags::SQLITE_OPEN_READ_ONLY)) {
            Some(Err(error)) if error.kind() != io::ErrorKind::PermissionDenied => Err(error),
            Some(Ok(value)) => Ok(value),
            _ => read(OpenFlags::SQLITE_OPEN_READ_WRITE),
        }
    }

    /// Returns whether a process has the log open, although no connection has its index locked.
    pub(super) fn has_unlocked_wal(&self) -> io::Result<bool> {
        let mut retry_count = 0;
        while self.has_side_writer(SideFile::Wal)? {
            let index = self.get_side_files().open_wal_index()?;
            if index.is_some_and(|index| index.is_byte_locked(WAL_INDEX_LOCK_OFFSET) != Some(false))
            {
                break;
            }
            if retry_count == MAX_WAL_LOCK_RETRY_COUNT || !wait_for_lock(retry_count) {
                return Ok(true);
            }
            retry_count += 1;
        }
        Ok(false)
    }

    /// Returns whether a transaction has the journal open, and is not known to hold the write lock.
    pub(super) fn has_unlocked_journal(&self) -> io::Result<bool> {
        Ok(self.has_live_journal()? && !is_write_locked(&self.file))
    }

    /// Returns whether a running transaction has the rollback journal open.
    pub(super) fn has_live_journal(&self) -> io::Result<bool> {
        // On Windows a connection in TRUNCATE or PERSIST mode keeps it open between transactions.
        Ok(self.has_side_writer(SideFile::Journal)?
            && (self.workdir.get_semantics().can_remove_open_files
                || self.get_side_files().open_journal()?.is_some()))
    }

    /// Returns whether a connection has the rollback journal open, and has not yet made it valid, which it does
    /// before it writes the main file. In exclusive locking mode, that is the state between transactions.
    pub(super) fn has_idle_journal(&self) -> io::Result<bool> {
        Ok(self.has_side_writer(SideFile::Journal)?
            && self.get_side_files().open_journal()?.is_none())
    }

    /// Returns whether a connection holds the lock of the `unix-dotfile` VFS, which is a directory.
    pub(super) fn has_dotfile_lock(&self) -> io::Result<bool> {
        let node = convert_absence(self.directory.get_node(&format!("{}.lock", self.name)))?;
        Ok(node.flatten() == Some(Node::Directory) && self.file.has_writer())
    }

    /// Returns the kind of the descriptor that writes the main file without SQLite's locks, if there is one.
    pub(super) fn find_foreign_writer(&self) -> Option<WriterKind> {
        (self
            .file
            .has_writer()
            .then(|| self.file.find_writer_kind())?)
        .filter(|kind| *kind != WriterKind::Sqlite)
    }

    fn has_side_writer(&self, kind: SideFile) -> io::Result<bool> {
        let file = self.get_side_files().open_file(kind)?;
        Ok(file.is_some_and(|file| file.has_writer()))
    }
}

/// Returns whether a connection has the database `file` locked for a write transaction in rollback mode.
pub(super) fn is_write_locked(file: &File) -> bool {
    file.is_byte_locked(RESERVED_LOCK_OFFSET) == Some(true)
}
