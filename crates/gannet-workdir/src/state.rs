//! The database in `.gannet/`: each file's record, the paths that are behind the tree, and the
//! journal of an unfinished commit or checkout.

mod absent_files;
mod commit_tables;
mod record_log;

use std::{
    collections::{HashMap, HashSet},
    path::Path,
};

use gannet_content::Digest;
use gannet_core::{
    BlockId,
    codec::{DecodeError, Reader},
};
use gannet_local::{CONFLICT_MARKER, TreeCursor};
use gannet_model::keys::{SecretBytes, share_secret_bytes};
use gannet_model::{Base, BlockContent, ContentRef, TreePath};
use gannet_sqlite::{Database, Migration, Schema};
use gannet_store::StoreError;
use gannet_workdir_rules::UpdateChanges;
use rusqlite::{Connection, OptionalExtension, Row};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) use self::absent_files::{AbsenceReason, AbsentFile, AbsentTotals};
pub(crate) use self::commit_tables::{DeletionBurst, DirectoryId, GrowingFile, MountPoints};
pub use self::record_log::RecordCursor;
use super::{
    filesystem::FileStat,
    plan::CheckoutCursor,
    record::{Record, decode_stat, is_removed_unread, set_removed_unread},
    unread_links::{LINK_DIRECTORY_NAME, UnreadLinks},
};

type Result<T, E = StoreError> = std::result::Result<T, E>;
type Checksum = [u8; 8];

const SCHEMA: Schema = Schema {
    first_version: 2,
    statements: &["
        CREATE TABLE files (path TEXT PRIMARY KEY, record BLOB NOT NULL) WITHOUT ROWID;
        CREATE TABLE contents (
            size INTEGER, digest BLOB, root BLOB NOT NULL, key BLOB NOT NULL, checksum BLOB NOT NULL,
            PRIMARY KEY (size, digest)) WITHOUT ROWID;
        CREATE TABLE pending (path TEXT PRIMARY KEY, reason TEXT) WITHOUT ROWID;
        CREATE TABLE variables (name INTEGER PRIMARY KEY, value BLOB NOT NULL);
    "],
    migrations: &[
        Migration::Sql(
            "CREATE TABLE directories (path TEXT PRIMARY KEY, state INTEGER NOT NULL) WITHOUT ROWID;
             CREATE INDEX directories_by_state ON directories (state);",
        ),
        Migration::Sql("CREATE TABLE removed_files (path TEXT UNIQUE NOT NULL, record BLOB NOT NULL);"),
        // Variable 30 had samples of removed files. Release 0.4.0 would also ignore local ignore files and unknown bases.
        Migration::Sql("DELETE FROM variables WHERE name = 30;"),
        Migration::Sql("CREATE TABLE update_changes (path TEXT PRIMARY KEY, changes BLOB NOT NULL);"),
        Migration::Sql(absent_files::MIGRATION),
        Migration::Sql(record_log::MIGRATION),
        Migration::Function(commit_tables::migrate_variables),
    ],
    is_durable: false,
};

/// The most records of removed files that are kept. The oldest is dropped first.
const MAX_REMOVED_RECORDS: i64 = 100_000;

/// A single stored value. Earlier releases also used the numbers 5, 7, 9, 10, 20, 22, 30 and 37.
#[derive(Clone, Copy)]
pub(super) enum Variable {
    /// A [`CheckoutCursor`].
    CheckoutCursor = 1,
    /// A tree cursor that covers the base of every record.
    RecordCursor = 2,
    /// The files of a commit that may or may not have reached the store.
    CommitJournal = 3,
    /// The renames of a checkout that may or may not have happened.
    InstallJournal = 4,
    /// Present while the staged files of [`Self::InstallJournal`] may not have reached the disk.
    HasUnflushedSlots = 44,
    /// The first staging slot of the next batch.
    NextSlot = 45,
    /// Present once a checkout has found files whose base the store has lost.
    HasLostBases = 6,
    /// Present once the files that preceded this database are adopted, or the records of 0.3.0 are invalidated.
    IsInitialized = 8,
    /// For each received rename whose new name is not written yet, the permission bits to deny to it.
    PendingPermissions = 11,
    /// The path and the base of each conflict copy in a merge that may not have ended.
    MergeJournal = 12,
    /// The recent notices.
    Notices = 21,
    /// The notices of the commit in [`Self::CommitJournal`].
    CommitNotices = 23,
    /// Present from a checkout that displaces a loaded file until no file is left to write.
    Displacement = 32,
    /// The number of purge records that precede every row of `update_changes`, unless that is 0.
    ChangesPurgeCount = 33,
    /// The hashes of the paths that a notice counts as deleted, until the checkout that removes them has ended.
    CountedDeletions = 31,
}

/// How a directory with a marker in the tree relates to the working directory.
#[derive(Clone, Copy)]
pub(super) enum DirectoryState {
    Present = 0,
    PendingCreation = 1,
    /// Its marker was deleted.
    PendingRemoval = 2,
}

/// Changes that are applied in one transaction.
#[derive(Default)]
pub(super) struct StateUpdate {
    /// Records to write, or with `None` to remove.
    pub records: Vec<(TreePath, Option<Record>)>,
    /// Paths that provably nothing had read, before the checks for their removal did.
    pub unread_paths: HashSet<TreePath>,
    /// Paths whose record is removed, and whose file returns because its deletion leaves its update alone.
    pub refused_deletions: HashSet<TreePath>,
    /// By new path, the record of a file whose rename is about to be checked out. [`State::get_removed_record`] returns it.
    pub rename_sources: Vec<(TreePath, Record)>,
    /// Paths that the next checkout must examine, each with the reason that stopped the last one.
    pub pending: Vec<(TreePath, Option<String>)>,
    /// Paths that are no longer pending.
    pub settled: Vec<TreePath>,
    /// Rows of absent files to write, or with `None` to remove.
    pub absent_files: Vec<(TreePath, Option<AbsentFile>)>,
    /// Directory rows to write, or with `None` to remove.
    pub directories: Vec<(TreePath, Option<DirectoryState>)>,
    /// Paths whose record is suspended, or with `false` no longer is.
    pub suspensions: Vec<(TreePath, bool)>,
    /// Replaces the stored one.
    pub deletion_burst: Option<DeletionBurst>,
    pub variables: Vec<(Variable, Option<Vec<u8>>)>,
}

/// By source path, the path and the base of each file that was checked out as a conflict copy.
pub(super) type CopyBases = HashMap<TreePath, Vec<(TreePath, Base)>>;

pub(super) struct State {
    database: Database,
    /// Each link belongs to a record, so [`Self::apply`] removes it with that record.
    pub unread_links: UnreadLinks,
}

impl StateUpdate {
    /// Returns whether the removed record of `path` needs only the flag that nothing had read its file.
    fn is_plainly_unread(&self, path: &TreePath) -> bool {
        self.unread_paths.contains(path) && !self.refused_deletions.contains(path)
    }
}

impl State {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self {
            database: Database::open_on_any_file_system(path, SCHEMA)?,
            unread_links: UnreadLinks::new(path.with_file_name(LINK_DIRECTORY_NAME)),
        })
    }

    /// Fails with [`StoreError::Damaged`] unless the database and every record are intact.
    pub fn verify(&self) -> Result<()> {
        self.database.check_integrity()?;
        // Only a query notices a damaged column name.
        self.find_content(0, &Digest::default())?;
        self.list_pending()?;
        self.list_mount_points()?;
        self.list_suspended_paths()?;
        self.list_absent_files()?;
        self.read_record_log(&RecordCursor::default())?;
        self.list_directories("", DirectoryState::Present)?;
        self.get_checkout_cursor()?;
        self.decode_variable(Variable::RecordCursor, TreeCursor::decode)?;
        self.for_each_record(|_, _| {})
    }

    pub fn get_checkout_cursor(&self) -> Result<Option<CheckoutCursor>> {
        self.decode_variable(Variable::CheckoutCursor, CheckoutCursor::decode)
    }

    pub fn get_variable(&self, variable: Variable) -> Result<Option<Vec<u8>>> {
        self.database.read(|connection| {
            let mut query =
                connection.prepare_cached("SELECT value FROM variables WHERE name = ?")?;
            Ok(query
                .query_row([variable as i64], |row| row.get(0))
                .optional()?)
        })
    }

    /// Reads `variable` with `decode`.
    pub fn decode_variable<T>(
        &self,
        variable: Variable,
        decode: impl FnOnce(&mut Reader) -> std::result::Result<T, DecodeError>,
    ) -> Result<Option<T>> {
        self.get_variable(variable)?
            .map(|bytes| decode(&mut Reader::new(bytes)).map_err(describe_damage))
            .transpose()
    }

    /// Returns the record of each of `paths`.
    pub fn get_records<'a>(
        &self,
        paths: impl IntoIterator<Item = &'a str>,
    ) -> Result<Vec<Option<Record>>> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached("SELECT record FROM files WHERE path = ?")?;
            paths
                .into_iter()
                .map(|path| {
                    let bytes = query.query_row([path], |row| row.get(0)).optional()?;
                    bytes.map(|bytes| decode_record(path, bytes)).transpose()
                })
                .collect()
        })
    }

    pub fn get_record(&self, path: &str) -> Result<Option<Record>> {
        Ok(self.get_records([path])?.pop().flatten())
    }

    /// Returns the record that `path` had when its file was last removed.
    pub fn get_removed_record(&self, path: &str) -> Result<Option<Record>> {
        Ok(self.get_removed_file(path)?.map(|(record, _)| record))
    }

    /// Like [`Self::get_removed_record`], with whether a link proved that nothing had read the file.
    pub fn get_removed_file(&self, path: &str) -> Result<Option<(Record, bool)>> {
        Ok(self.get_removed_files([path])?.pop().flatten())
    }

    /// Returns [`Self::get_removed_file`] for each of `paths`.
    pub fn get_removed_files<'a>(
        &self,
        paths: impl IntoIterator<Item = &'a str>,
    ) -> Result<Vec<Option<(Record, bool)>>> {
        self.database.read(|connection| {
            let mut query =
                connection.prepare_cached("SELECT record FROM removed_files WHERE path = ?")?;
            let read_file = |path| {
                let bytes: Option<Vec<u8>> =
                    query.query_row([path], |row| row.get(0)).optional()?;
                let is_unread = bytes.as_deref().is_some_and(is_removed_unread);
                (bytes.map(|bytes| Ok((decode_record(path, bytes)?, is_unread)))).transpose()
            };
            paths.into_iter().map(read_file).collect()
        })
    }

    /// Returns an id that is higher than that of each removed record, and no higher than that of any later one.
    pub fn get_next_removal_id(&self) -> Result<u64> {
        self.database.read(|connection| {
            let sql = "SELECT coalesce(max(rowid), 0) + 1 FROM removed_files";
            Ok(connection.query_row(sql, [], |row| row.get::<_, i64>(0))? as u64)
        })
    }

    /// Visits each removed record from `first_id` on, unless provably nothing had read any version of its file.
    pub fn for_each_removed_record(
        &self,
        first_id: u64,
        mut visit: impl FnMut(&str, Record),
    ) -> Result<()> {
        self.database.read(|connection| {
            let mut query = connection
                .prepare_cached("SELECT path, record FROM removed_files WHERE rowid >= ?")?;
            let mut rows = query.query([first_id as i64])?;
            while let Some(row) = rows.next()? {
                let (path, bytes) = get_columns(row)?;
                let record = decode_record(path, bytes.to_vec())?;
                if !is_removed_unread(bytes) || record.earlier_bases.has_known_base() {
                    visit(path, record);
                }
            }
            Ok(())
        })
    }

    /// Returns what the updates of `path` changed. A damaged row counts as none.
    pub fn read_update_changes(&self, path: &str) -> Result<Option<UpdateChanges>> {
        self.database.read(|connection| {
            let mut query =
                connection.prepare_cached("SELECT changes FROM update_changes WHERE path = ?")?;
            let bytes: Option<Vec<u8>> = query.query_row([path], |row| row.get(0)).optional()?;
            let is_intact = |bytes: &Vec<u8>| {
                (bytes.split_last_chunk()).is_some_and(|(value, checksum)| {
                    *checksum == compute_checksum(path.as_bytes(), value)
                })
            };
            Ok((bytes.filter(is_intact))
                .and_then(|bytes| UpdateChanges::decode(&mut Reader::new(bytes)).ok()))
        })
    }

    /// Stores each of `rows` until its path has no record with a known earlier base.
    pub fn write_update_changes(&self, rows: &[(TreePath, UpdateChanges)]) -> Result<()> {
        self.database.write(|connection| {
            connection.execute_batch("PRAGMA secure_delete = ON")?;
            let mut replace =
                connection.prepare_cached("REPLACE INTO update_changes VALUES (?, ?)")?;
            for (path, changes) in rows {
                let mut bytes = Vec::new();
                changes.encode(&mut bytes);
                bytes.extend(compute_checksum(path.as_bytes(), &bytes));
                replace.execute((path.as_str(), bytes))?;
            }
            Ok(())
        })
    }

    /// Overwrites all rows of [`Self::write_update_changes`], and their earlier values in the write-ahead log.
    pub fn erase_update_changes(&self) -> Result<()> {
        (self.database).write(|connection| -> Result<()> {
            Ok(
                connection
                    .execute_batch("PRAGMA secure_delete = ON; DELETE FROM update_changes")?,
            )
        })?;
        self.truncate_wal()
    }

    /// Returns whether a conflict copy of `path` was removed after the file at `path` last was.
    pub fn has_later_removed_copy(&self, path: &str) -> Result<bool> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached(
                "SELECT path, record FROM removed_files WHERE instr(path, ?2)
                 AND rowid > (SELECT rowid FROM removed_files WHERE path = ?1)",
            )?;
            let mut rows = query.query([path, CONFLICT_MARKER])?;
            while let Some(row) = rows.next()? {
                let (copy_path, record) = get_columns(row)?;
                if *decode_record(copy_path, record.to_vec())?.base.source_path == *path {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }

    /// Visits every record in path order.
    pub fn for_each_record(&self, mut visit: impl FnMut(TreePath, Record)) -> Result<()> {
        self.try_for_each_record(|path, record| {
            visit(path, record);
            Ok(())
        })
    }

    /// Like [`Self::for_each_record`], and stops at the first error of `visit`. No transaction is open
    /// during `visit`: without a write-ahead log, its reads would wait for a writer that waits for this one.
    pub fn try_for_each_record<E: From<StoreError>>(
        &self,
        mut visit: impl FnMut(TreePath, Record) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut last_path = String::new();
        loop {
            let page = self.read_records_after(&last_path)?;
            match page.last() {
                Some((path, _)) => last_path = path.to_string(),
                None => return Ok(()),
            }
            (page.into_iter()).try_for_each(|(path, record)| visit(path, record))?;
        }
    }

    fn read_records_after(&self, path: &str) -> Result<Vec<(TreePath, Record)>> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached(
                "SELECT path, record FROM files WHERE path > ? ORDER BY path LIMIT 1024",
            )?;
            let records = query.query_and_then([path], |row| {
                let (path, record) = get_columns(row)?;
                Ok((
                    TreePath::new_unchecked(path),
                    decode_record(path, record.to_vec())?,
                ))
            })?;
            records.collect()
        })
    }

    pub fn list_copy_bases(&self) -> Result<CopyBases> {
        let mut bases = CopyBases::new();
        self.for_each_row("", |path, record| -> Result<()> {
            if path.contains(CONFLICT_MARKER) {
                let base = decode_record(path, record.to_vec())?.base;
                bases
                    .entry(base.source_path.clone())
                    .or_default()
                    .push((TreePath::new_unchecked(path), base));
            }
            Ok(())
        })?;
        Ok(bases)
    }

    /// Visits the metadata of every record at or below `path`, in path order. The empty path is the root.
    pub fn for_each_stat(&self, path: &str, mut visit: impl FnMut(&str, FileStat)) -> Result<()> {
        self.for_each_row(path, |path, record| {
            visit(path, decode_record_stat(record)?);
            Ok(())
        })
    }

    /// Returns whether `matches` accepts the metadata of some record at or below `path`.
    pub fn has_stat(
        &self,
        path: &str,
        mut matches: impl FnMut(&str, FileStat) -> bool,
    ) -> Result<bool> {
        // The error `None` ends the query at the first match.
        let result = self.for_each_row(path, |path, record| {
            match matches(path, decode_record_stat(record)?) {
                true => Err(None),
                false => Ok(()),
            }
        });
        result.map_or_else(|error| error.map_or(Ok(true), Err), |()| Ok(false))
    }

    pub fn has_records_below(&self, directory: &str) -> Result<bool> {
        self.database.read(|connection| {
            let sql = "SELECT 1 FROM files WHERE path > ?1 || '/' AND path < ?1 || '0'";
            Ok(connection.prepare_cached(sql)?.exists([directory])?)
        })
    }

    /// Returns whether any file of `size` bytes has been recorded with its content in blocks.
    pub fn has_content_of_size(&self, size: u64) -> Result<bool> {
        self.database.read(|connection| {
            Ok(connection
                .prepare_cached("SELECT 1 FROM contents WHERE size = ?")?
                .exists([size as i64])?)
        })
    }

    /// Returns the blocks that a file with this content was last recorded with, even if it is gone.
    pub fn find_content(&self, size: u64, digest: &Digest) -> Result<Option<BlockContent>> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached(
                "SELECT root, key, checksum FROM contents WHERE size = ? AND digest = ?",
            )?;
            let content = query.query_row((size as i64, digest), |row| {
                let content = BlockContent {
                    root: BlockId(row.get(0)?),
                    key: row.get::<_, [u8; 32]>(1)?.into(),
                    digest: *digest,
                };
                // A damaged row only costs encrypting the content again.
                let checksum: Checksum = row.get(2)?;
                Ok((checksum == compute_content_checksum(&content)).then_some(content))
            });
            Ok(content.optional()?.flatten())
        })
    }

    /// Returns whether any file has, or once had, a record.
    pub fn has_tracked_files(&self) -> Result<bool> {
        self.database.read(|connection| {
            let sql = "SELECT 1 FROM files UNION ALL SELECT 1 FROM removed_files";
            Ok(connection.prepare_cached(sql)?.exists([])?)
        })
    }

    pub fn count_records(&self) -> Result<u64> {
        self.database.read(|connection| {
            let count: i64 =
                connection.query_row("SELECT count(*) FROM files", [], |row| row.get(0))?;
            Ok(count as u64)
        })
    }

    pub fn get_directory(&self, path: &str) -> Result<Option<DirectoryState>> {
        use DirectoryState::*;
        self.database.read(|connection| {
            let mut query =
                connection.prepare_cached("SELECT state FROM directories WHERE path = ?")?;
            let number: Option<i64> = query.query_row([path], |row| row.get(0)).optional()?;
            Ok([Present, PendingCreation, PendingRemoval]
                .into_iter()
                .find(|state| Some(*state as i64) == number))
        })
    }

    /// Returns the directories in `state` at or below `path`, in order. The empty path is the root.
    pub fn list_directories(&self, path: &str, state: DirectoryState) -> Result<Vec<TreePath>> {
        self.database.read(|connection| {
            // Any blob sorts after all text.
            let mut query = connection.prepare_cached(
                "SELECT path FROM directories WHERE state = ?2 AND path >= ?1 AND path < iif(?1 = '', x'', ?1 || '0')
                 AND (?1 IN ('', path) OR path > ?1 || '/') ORDER BY path",
            )?;
            let paths = query.query_map((path, state as i64), |row| row.get::<_, String>(0))?;
            paths.map(|path| TreePath::new(path?).map_err(describe_damage)).collect()
        })
    }

    /// Returns the pending paths in order, with their reasons.
    pub fn list_pending(&self) -> Result<Vec<(TreePath, Option<String>)>> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached("SELECT path, reason FROM pending")?;
            let rows = query.query_map([], |row| {
                Ok((
                    TreePath::new_unchecked(row.get::<_, String>(0)?),
                    row.get(1)?,
                ))
            })?;
            Ok(rows.collect::<rusqlite::Result<_>>()?)
        })
    }

    /// Returns the pending paths whose last component is `name`, which has no wildcard of `GLOB`.
    pub fn list_pending_with_name(&self, name: &str) -> Result<Vec<TreePath>> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached(
                "SELECT path FROM pending WHERE path = ?1 OR path GLOB '*/' || ?1",
            )?;
            let paths = query.query_map([name], |row| row.get::<_, String>(0))?;
            paths
                .map(|path| Ok(TreePath::new_unchecked(path?)))
                .collect()
        })
    }

    /// Applies `update` atomically. It survives a kill, and power loss only after [`Self::sync`].
    pub fn apply(&self, update: &StateUpdate) -> Result<()> {
        if update.records.is_empty()
            && update.pending.is_empty()
            && update.settled.is_empty()
            && update.absent_files.is_empty()
            && update.rename_sources.is_empty()
            && update.directories.is_empty()
            && update.suspensions.is_empty()
            && update.deletion_burst.is_none()
            && update.variables.is_empty()
        {
            return Ok(());
        }
        let unread_records = self.list_unread_removals(update)?;
        let remove_links = || {
            (self.unread_links)
                .remove_superseded(&update.records, |path| self.get_record(path).ok().flatten())
        };
        // The version of a refused deletion stays live, so its record without the link would make that deletion stand.
        let needs_links = !update.refused_deletions.is_empty();
        if !needs_links {
            remove_links();
        }
        self.database.write(|connection| {
            write_update(connection, update)?;
            let bytes = &mut SecretBytes(Vec::with_capacity(2 * gannet_model::MAX_PATH_BYTES)).0;
            for (path, record) in &unread_records {
                bytes.clear();
                record.encode(bytes);
                set_removed_unread(bytes);
                bytes.extend(compute_checksum(path.as_bytes(), bytes));
                (connection
                    .prepare_cached("UPDATE removed_files SET record = ? WHERE path = ?")?)
                .execute((&*bytes, path.as_str()))?;
            }
            Ok::<_, StoreError>(())
        })?;
        if needs_links {
            self.sync()?;
            remove_links();
        }
        Ok(())
    }

    /// Returns the records that `update` removes, and whose link proves that nothing read their file.
    fn list_unread_removals<'a>(
        &self,
        update: &'a StateUpdate,
    ) -> Result<Vec<(&'a TreePath, Record)>> {
        let removals = update.records.iter().filter(|(_, record)| record.is_none());
        let paths = removals
            .map(|(path, _)| path)
            .filter(|path| !update.is_plainly_unread(path));
        let paths = Vec::from_iter(paths);
        if paths.is_empty() || update.unread_paths.is_empty() && !self.unread_links.has_directory()
        {
            return Ok(Vec::new());
        }
        let records = self.get_records(paths.iter().map(|path| path.as_str()))?;
        // After an I/O error, a conflict is better than a save that replaces the update.
        let is_unread = |(path, record): &(&TreePath, Record)| {
            update.unread_paths.contains(*path)
                || !record.earlier_bases.is_empty()
                    && (self.unread_links.is_unread(path, &record.stat)).unwrap_or(true)
        };
        Ok((paths.into_iter().zip(records))
            .filter_map(|(path, record)| Some((path, record?)))
            .filter(is_unread)
            .map(|(path, mut record)| {
                if update.refused_deletions.contains(path) {
                    record.earlier_bases.allow_deletion();
                }
                (path, record)
            })
            .collect())
    }

    pub fn set_variable(&self, variable: Variable, value: Option<Vec<u8>>) -> Result<()> {
        self.set_variables(vec![(variable, value)])
    }

    /// Sets `variables` in one transaction.
    pub fn set_variables(&self, variables: Vec<(Variable, Option<Vec<u8>>)>) -> Result<()> {
        let update = StateUpdate {
            variables,
            ..StateUpdate::default()
        };
        let result = self.apply(&update);
        (update.variables.into_iter()).for_each(|(_, value)| drop(value.map(SecretBytes)));
        result
    }

    /// Makes every applied update durable.
    pub fn sync(&self) -> Result<()> {
        self.database.sync_wal().map_err(Into::into)
    }

    /// Like [`Self::sync`], for the updates that preceded the request of `flush`.
    pub fn sync_with(&self, flush: &gannet_platform::Flush) -> Result<()> {
        Ok(self.database.sync_wal_with(|wal| flush.sync_data(wal))?)
    }

    /// Removes the earlier values of all rows from the write-ahead log.
    pub fn truncate_wal(&self) -> Result<()> {
        self.database.truncate_wal().map_err(Into::into)
    }

    fn for_each_row<E: From<StoreError>>(
        &self,
        path: &str,
        mut visit: impl FnMut(&str, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached(match path {
                "" => "SELECT path, record FROM files",
                _ => {
                    "SELECT path, record FROM files WHERE path >= ?1 AND path < ?1 || '0'
                     AND (path = ?1 OR path > ?1 || '/') ORDER BY path"
                }
            })?;
            let mut rows = match path {
                "" => query.query([])?,
                _ => query.query([path])?,
            };
            while let Some(row) = rows.next()? {
                let (path, record) = get_columns(row)?;
                if let Err(error) = visit(path, record) {
                    return Ok(Err(error));
                }
            }
            Ok::<_, StoreError>(Ok(()))
        })?
    }
}

fn write_update(connection: &Connection, update: &StateUpdate) -> rusqlite::Result<()> {
    // A notice quotes records of a file, which a purge must be able to erase.
    connection.execute_batch("PRAGMA secure_delete = ON")?;
    let mut replace = connection.prepare_cached("REPLACE INTO files VALUES (?, ?)")?;
    let mut delete = connection.prepare_cached("DELETE FROM files WHERE path = ?")?;
    let mut archive = connection.prepare_cached(
        "REPLACE INTO removed_files SELECT path, record FROM files WHERE path = ?",
    )?;
    let mut remember = connection.prepare_cached("REPLACE INTO contents VALUES (?, ?, ?, ?, ?)")?;
    let bytes = &mut SecretBytes(Vec::with_capacity(2 * gannet_model::MAX_PATH_BYTES)).0;
    // These go first, since the removal of a record at such a path must replace them.
    for (path, record) in &update.rename_sources {
        bytes.clear();
        record.encode(bytes);
        bytes.extend(compute_checksum(path.as_bytes(), bytes));
        (connection.prepare_cached("REPLACE INTO removed_files VALUES (?, ?)")?)
            .execute((path.as_str(), &*bytes))?;
    }
    let has_changes = (connection.prepare_cached("SELECT 1 FROM update_changes")?).exists([])?;
    for (path, record) in &update.records {
        if has_changes
            && (record.as_ref()).is_none_or(|record| !record.earlier_bases.has_known_base())
        {
            (connection.prepare_cached("DELETE FROM update_changes WHERE path = ?")?)
                .execute([path.as_str()])?;
        }
        match record {
            Some(record) => {
                if let ContentRef::Blocks(content) = &record.content {
                    remember.execute((
                        record.stat.size as i64,
                        content.digest,
                        content.root.0,
                        &*content.key,
                        compute_content_checksum(content),
                    ))?;
                }
                bytes.clear();
                record.encode(bytes);
                bytes.extend(compute_checksum(path.as_bytes(), bytes));
                replace.execute((path.as_str(), &*bytes))?
            }
            None if update.is_plainly_unread(path) => archive_unread_record(connection, path)?,
            None => {
                archive.execute([path.as_str()])?;
                delete.execute([path.as_str()])?
            }
        };
    }
    if update.records.iter().any(|(_, record)| record.is_none()) {
        let sql =
            "DELETE FROM removed_files WHERE rowid <= (SELECT max(rowid) FROM removed_files) - ?";
        connection
            .prepare_cached(sql)?
            .execute([MAX_REMOVED_RECORDS])?;
    }
    absent_files::write_update(connection, update)?;
    commit_tables::write_update(connection, update)?;
    record_log::write_update(connection, update)?;
    let mut settle = connection.prepare_cached("DELETE FROM pending WHERE path = ?")?;
    let has_pending = (connection.prepare_cached("SELECT 1 FROM pending")?).exists([])?;
    for path in update.settled.iter().filter(|_| has_pending) {
        settle.execute([path.as_str()])?;
    }
    let mut defer = connection.prepare_cached("REPLACE INTO pending VALUES (?, ?)")?;
    for (path, reason) in &update.pending {
        defer.execute((path.as_str(), reason))?;
    }
    // A conflict copy that appears and disappears between two cursors, or the reverse, is in no list of changed paths.
    let has_cursor =
        (update.variables.iter()).any(|(variable, _)| matches!(variable, Variable::CheckoutCursor));
    for (path, record) in update.records.iter().filter(|_| !has_cursor) {
        if (record.as_ref()).map_or(path.contains(CONFLICT_MARKER), |record| {
            record.base.source_path != *path
        }) {
            (connection.prepare_cached("INSERT OR IGNORE INTO pending VALUES (?, NULL)")?)
                .execute([path.as_str()])?;
        }
    }
    for (path, state) in &update.directories {
        match state {
            Some(state) => (connection.prepare_cached("REPLACE INTO directories VALUES (?, ?)")?)
                .execute((path.as_str(), *state as i64))?,
            None => (connection.prepare_cached("DELETE FROM directories WHERE path = ?")?)
                .execute([path.as_str()])?,
        };
    }
    for (variable, value) in &update.variables {
        let name = *variable as i64;
        match value {
            Some(value) => {
                connection.execute("REPLACE INTO variables VALUES (?, ?)", (name, value))?
            }
            None => connection.execute("DELETE FROM variables WHERE name = ?", [name])?,
        };
    }
    Ok(())
}

/// Moves the record of `path` to the removed ones, with the flag that nothing had read its file.
fn archive_unread_record(connection: &Connection, path: &str) -> rusqlite::Result<usize> {
    let mut delete =
        connection.prepare_cached("DELETE FROM files WHERE path = ? RETURNING record")?;
    let Some(mut bytes) =
        (delete.query_row([path], |row| row.get(0).map(SecretBytes))).optional()?
    else {
        return Ok(0);
    };
    // A damaged record keeps its wrong checksum.
    if let Some((record, checksum)) = bytes.0.split_last_chunk_mut()
        && *checksum == compute_checksum(path.as_bytes(), record)
    {
        set_removed_unread(record);
        *checksum = compute_checksum(path.as_bytes(), record);
    }
    (connection.prepare_cached("REPLACE INTO removed_files VALUES (?, ?)")?)
        .execute((path, &bytes.0))
}

fn get_columns<'a>(row: &'a Row) -> rusqlite::Result<(&'a str, &'a [u8])> {
    Ok((row.get_ref(0)?.as_str()?, row.get_ref(1)?.as_blob()?))
}

fn decode_record(path: &str, bytes: Vec<u8>) -> Result<Record> {
    match bytes.split_last_chunk() {
        Some((record, checksum)) if *checksum == compute_checksum(path.as_bytes(), record) => {
            Record::decode(&mut Reader::new(share_secret_bytes(bytes))).map_err(describe_damage)
        }
        _ => Err(describe_damage(format_args!(
            "the record of {path:?} fails its checksum"
        ))),
    }
}

fn decode_record_stat(record: &[u8]) -> Result<FileStat> {
    (record.first_chunk().map(decode_stat)).ok_or_else(|| describe_damage("short record"))
}

/// SQLite does not detect bit rot, and a record under a wrong path would be committed as a deletion.
fn compute_checksum(key: &[u8], value: &[u8]) -> Checksum {
    xxh3_64_with_seed(value, xxh3_64(key)).to_le_bytes()
}

fn compute_content_checksum(content: &BlockContent) -> Checksum {
    compute_checksum(
        &content.digest,
        [content.root.0, *content.key].as_flattened(),
    )
}

fn describe_damage(cause: impl std::fmt::Display) -> StoreError {
    StoreError::Damaged {
        description: format!("working directory state: {cause}"),
    }
}
