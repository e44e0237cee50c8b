//! What a scan or a commit remembers for later ones, beside the records.

use std::collections::{BTreeMap, BTreeSet};

use gannet_content::Digest;
use gannet_core::codec::{DecodeError, Reader};
use gannet_model::TreePath;
use gannet_sqlite::DatabaseError;
use rusqlite::{Connection, OptionalExtension, Row};

use super::{Result, State, StateUpdate};

/// SQLite's integers are signed, so each unsigned value is stored with the same bits.
/// `recent_deletions` is in the order of its rowids, and has no time for a deletion that is held.
const TABLES: &str = "
    CREATE TABLE mount_points (path TEXT PRIMARY KEY, mount_id BLOB NOT NULL) WITHOUT ROWID;
    CREATE TABLE directory_ids (path TEXT PRIMARY KEY, inode INTEGER NOT NULL, created_ns INTEGER NOT NULL) WITHOUT ROWID;
    CREATE TABLE suspended_files (path TEXT PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE secret_files (path TEXT PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE growing_files (
        inode INTEGER UNIQUE NOT NULL, clock_ns INTEGER NOT NULL, size INTEGER NOT NULL, digest BLOB NOT NULL);
    CREATE TABLE recent_deletions (path TEXT NOT NULL, committed_ns INTEGER);
";

/// The most rows of `growing_files`. The oldest is dropped first.
const MAX_GROWING_FILES: i64 = 1024;

/// Mount points, each with the id of its mount, which is empty if it is unknown.
pub(crate) type MountPoints = BTreeMap<TreePath, Vec<u8>>;

/// What a directory keeps in a rename. The creation time tells a reused inode apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct DirectoryId {
    pub inode: u64,
    pub created_ns: u64,
}

/// What an earlier commit saw of a file that was being written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct GrowingFile {
    pub inode: u64,
    pub clock_ns: i64,
    pub size: u64,
    pub digest: Digest,
}

/// The deletions that count as one event.
#[derive(Debug, Default, PartialEq, Eq, serde::Deserialize)]
pub(crate) struct DeletionBurst {
    /// The deletions that needed no confirmation, each with its file system time.
    pub committed: Vec<(i64, String)>,
    /// It only grows until the user answers, so that the id of each prefix stays valid.
    pub held: Vec<String>,
}

impl State {
    fn list_rows<T, C: FromIterator<T>>(
        &self,
        sql: &str,
        convert: impl Fn(&Row) -> rusqlite::Result<T>,
    ) -> Result<C> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached(sql)?;
            Ok(query
                .query_map([], convert)?
                .collect::<rusqlite::Result<_>>()?)
        })
    }

    fn write_rows(&self, write: impl FnOnce(&Connection) -> rusqlite::Result<()>) -> Result<()> {
        self.database.write(|connection| Ok(write(connection)?))
    }

    /// Returns the directories that were mount points when their files were last committed.
    pub fn list_mount_points(&self) -> Result<MountPoints> {
        self.list_rows("SELECT path, mount_id FROM mount_points", |row| {
            Ok((get_path(row)?, row.get(1)?))
        })
    }

    pub fn write_mount_points(&self, mounts: &MountPoints) -> Result<()> {
        self.write_rows(|connection| write_mount_points(connection, mounts))
    }

    /// Returns the ids of the directories with a tracked file that an ignore rule matches, in path order.
    pub fn list_directory_ids(&self) -> Result<Vec<(String, DirectoryId)>> {
        self.list_rows("SELECT path, inode, created_ns FROM directory_ids", |row| {
            let (inode, created_ns) = (get_unsigned(row, 1)?, get_unsigned(row, 2)?);
            Ok((row.get(0)?, DirectoryId { inode, created_ns }))
        })
    }

    /// Stores `ids`. Any other stays while its directory has a record, since a move may take several commits.
    pub fn add_directory_ids(&self, ids: &[(String, DirectoryId)]) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        let stored = BTreeMap::from_iter(self.list_directory_ids()?);
        if ids.iter().all(|(path, id)| stored.get(path) == Some(id)) {
            return Ok(());
        }
        self.write_rows(|connection| {
            connection.execute_batch(
                "DELETE FROM directory_ids WHERE NOT EXISTS (SELECT 1 FROM files
                 WHERE files.path > directory_ids.path || '/' AND files.path < directory_ids.path || '0')",
            )?;
            write_directory_ids(connection, ids)
        })
    }

    /// Returns the files whose record was removed because they could not be flushed.
    pub fn list_suspended_paths(&self) -> Result<BTreeSet<TreePath>> {
        self.list_rows("SELECT path FROM suspended_files", get_path)
    }

    /// Returns the files that the last commit of their path skipped for a secret.
    pub fn list_secret_paths(&self) -> Result<BTreeSet<String>> {
        self.list_rows("SELECT path FROM secret_files", |row| row.get(0))
    }

    pub fn write_secret_paths(&self, paths: &BTreeSet<String>) -> Result<()> {
        self.write_rows(|connection| write_secret_paths(connection, paths))
    }

    pub fn find_growing_file(&self, inode: u64) -> Result<Option<GrowingFile>> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached(
                "SELECT clock_ns, size, digest FROM growing_files WHERE inode = ?",
            )?;
            let file = query.query_row([inode as i64], |row| {
                let (clock_ns, size, digest) = (row.get(0)?, get_unsigned(row, 1)?, row.get(2)?);
                Ok(GrowingFile {
                    inode,
                    clock_ns,
                    size,
                    digest,
                })
            });
            Ok(file.optional()?)
        })
    }

    pub fn write_growing_file(&self, file: &GrowingFile) -> Result<()> {
        self.write_rows(|connection| write_growing_file(connection, file))
    }

    pub fn read_deletion_burst(&self) -> Result<DeletionBurst> {
        let sql = "SELECT path, committed_ns FROM recent_deletions ORDER BY rowid";
        let rows: Vec<(String, Option<i64>)> = self.list_rows(sql, |row| row.try_into())?;
        let mut burst = DeletionBurst::default();
        for (path, committed_ns) in rows {
            match committed_ns {
                Some(time_ns) => burst.committed.push((time_ns, path)),
                None => burst.held.push(path),
            }
        }
        Ok(burst)
    }

    /// Dates the deletions that were committed at `old_ns` to `new_ns`.
    pub fn update_deletion_times(&self, old_ns: i64, new_ns: i64) -> Result<()> {
        let sql = "UPDATE recent_deletions SET committed_ns = ?2 WHERE committed_ns = ?1";
        self.write_rows(|connection| connection.execute(sql, [old_ns, new_ns]).map(drop))
    }
}

pub(super) fn write_update(connection: &Connection, update: &StateUpdate) -> rusqlite::Result<()> {
    for (path, is_suspended) in &update.suspensions {
        let sql = match is_suspended {
            true => "REPLACE INTO suspended_files VALUES (?)",
            false => "DELETE FROM suspended_files WHERE path = ?",
        };
        connection.prepare_cached(sql)?.execute([path.as_str()])?;
    }
    if let Some(DeletionBurst { committed, held }) = &update.deletion_burst {
        connection.execute_batch("DELETE FROM recent_deletions")?;
        let mut insert = connection.prepare_cached("INSERT INTO recent_deletions VALUES (?, ?)")?;
        let committed = committed
            .iter()
            .map(|(time_ns, path)| (path, Some(time_ns)));
        for row in committed.chain(held.iter().map(|path| (path, None))) {
            insert.execute(row)?;
        }
    }
    Ok(())
}

fn write_mount_points(connection: &Connection, mounts: &MountPoints) -> rusqlite::Result<()> {
    connection.execute_batch("DELETE FROM mount_points")?;
    let mut insert = connection.prepare_cached("INSERT INTO mount_points VALUES (?, ?)")?;
    (mounts.iter()).try_for_each(|(path, id)| insert.execute((path.as_str(), id)).map(drop))
}

fn write_directory_ids(
    connection: &Connection,
    ids: &[(String, DirectoryId)],
) -> rusqlite::Result<()> {
    let mut replace = connection.prepare_cached("REPLACE INTO directory_ids VALUES (?, ?, ?)")?;
    (ids.iter()).try_for_each(|(path, id)| {
        replace
            .execute((path, id.inode as i64, id.created_ns as i64))
            .map(drop)
    })
}

fn write_secret_paths(connection: &Connection, paths: &BTreeSet<String>) -> rusqlite::Result<()> {
    connection.execute_batch("DELETE FROM secret_files")?;
    let mut insert = connection.prepare_cached("INSERT INTO secret_files VALUES (?)")?;
    (paths.iter()).try_for_each(|path| insert.execute([path]).map(drop))
}

fn write_growing_file(connection: &Connection, file: &GrowingFile) -> rusqlite::Result<()> {
    let row = (
        file.inode as i64,
        file.clock_ns,
        file.size as i64,
        file.digest,
    );
    connection.execute("REPLACE INTO growing_files VALUES (?, ?, ?, ?)", row)?;
    let sql = "DELETE FROM growing_files WHERE rowid NOT IN (SELECT rowid FROM growing_files ORDER BY rowid DESC LIMIT ?)";
    connection.execute(sql, [MAX_GROWING_FILES]).map(drop)
}

fn get_path(row: &Row) -> rusqlite::Result<TreePath> {
    row.get::<_, String>(0).map(TreePath::new_unchecked)
}

fn get_unsigned(row: &Row, index: usize) -> rusqlite::Result<u64> {
    row.get::<_, i64>(index).map(|value| value as u64)
}

/// Creates the tables, and moves into them the variables in which release 0.4.0 and earlier had their rows.
pub(super) fn migrate_variables(connection: &Connection) -> Result<(), DatabaseError> {
    connection.execute_batch(TABLES)?;
    let take_variable = |name: i64| -> rusqlite::Result<Vec<u8>> {
        let sql = "DELETE FROM variables WHERE name = ? RETURNING value";
        Ok((connection
            .query_row(sql, [name], |row| row.get(0))
            .optional()?)
        .unwrap_or_default())
    };
    let describe_damage = |error| DatabaseError::Damaged {
        description: format!("working directory state: {error}"),
    };
    let paths = decode_list(take_variable(20)?, TreePath::decode).map_err(describe_damage)?;
    let mount_ids = decode_list(take_variable(9)?, |reader| {
        Ok(reader.read_bytes("mount id", reader.len())?.to_vec())
    });
    let mount_ids =
        (mount_ids.map_err(describe_damage)?.into_iter()).chain(std::iter::repeat(Vec::new()));
    write_mount_points(connection, &paths.into_iter().zip(mount_ids).collect())?;
    let suspended_paths =
        decode_list(take_variable(10)?, TreePath::decode).map_err(describe_damage)?;

    // The others are only evidence, so a value that is damaged, or in the format of release 0.2.0, counts as none.
    let directory_ids = decode_list(take_variable(22)?, |reader| {
        let path = TreePath::decode(reader)?.to_string();
        let (inode, created_ns) = (reader.read_varint()?, reader.read_varint()?);
        Ok((path, DirectoryId { inode, created_ns }))
    });
    write_directory_ids(connection, &directory_ids.unwrap_or_default())?;
    let growing_files = decode_list(take_variable(7)?, |reader| {
        Ok(GrowingFile {
            inode: reader.read_varint()?,
            clock_ns: reader.read_varint()? as i64,
            size: reader.read_varint()?,
            digest: reader.read_array()?,
        })
    });
    (growing_files.iter().flatten().rev())
        .try_for_each(|file| write_growing_file(connection, file))?;
    write_secret_paths(
        connection,
        &serde_json::from_slice(&take_variable(37)?).unwrap_or_default(),
    )?;
    let update = StateUpdate {
        suspensions: suspended_paths
            .into_iter()
            .map(|path| (path, true))
            .collect(),
        deletion_burst: serde_json::from_slice(&take_variable(5)?).ok(),
        ..StateUpdate::default()
    };
    Ok(write_update(connection, &update)?)
}

/// Decodes the list in `bytes`, which are empty for an absent variable.
fn decode_list<T>(
    bytes: Vec<u8>,
    decode: impl FnMut(&mut Reader) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    match bytes.len() {
        0 => Ok(Vec::new()),
        length => Reader::new(bytes).read_list("row count", length, decode),
    }
}

#[cfg(test)]
mod tests {
    use gannet_sqlite::{Database, Schema};

    use super::{super::SCHEMA, *};

    /// The format version before these tables.
    const PREVIOUS_VERSION: u32 = 8;

    fn open_migrated(directory: &tempfile::TempDir, variables: &[(i64, &[u8])]) -> Result<State> {
        let path = directory.path().join("state.sqlite");
        let migrations = &SCHEMA.migrations[..(PREVIOUS_VERSION - SCHEMA.first_version) as usize];
        Database::open(
            &path,
            Schema {
                migrations,
                ..SCHEMA
            },
        )?
        .write(|connection| -> Result<()> {
            for row in variables {
                connection.execute("INSERT INTO variables VALUES (?, ?)", *row)?;
            }
            Ok(())
        })?;
        State::open(&path)
    }

    #[test]
    fn variables_of_earlier_releases_become_rows() {
        let directory = tempfile::tempdir().unwrap();
        let growing_file = [&[1, 7, 8, 9][..], &[3; 32]].concat();
        let variables: [(_, &[u8]); _] = [
            (20, b"\x02\x04card\x05drive"),
            (9, b"\x01\x02id"),
            (10, b"\x01\x05a.txt"),
            (22, b"\x01\x04logs\x05\x06"),
            (7, &growing_file),
            (37, br#"["link.txt"]"#),
            (5, br#"{"committed":[[-4,"old"]],"held":["z","a"]}"#),
        ];
        let state = open_migrated(&directory, &variables).unwrap();
        let parse = TreePath::new_unchecked;
        let mounts = [
            (parse("card"), b"id".to_vec()),
            (parse("drive"), Vec::new()),
        ];
        assert_eq!(state.list_mount_points().unwrap(), mounts.into());
        assert_eq!(
            state.list_suspended_paths().unwrap(),
            [parse("a.txt")].into()
        );
        let (inode, created_ns) = (5, 6);
        assert_eq!(
            state.list_directory_ids().unwrap(),
            [("logs".into(), DirectoryId { inode, created_ns })]
        );
        let file = state.find_growing_file(7).unwrap().unwrap();
        assert_eq!((file.clock_ns, file.size, file.digest), (8, 9, [3; 32]));
        assert_eq!(
            state.list_secret_paths().unwrap(),
            ["link.txt".into()].into()
        );
        let (committed, held) = (vec![(-4, "old".into())], vec!["z".into(), "a".into()]);
        assert_eq!(
            state.read_deletion_burst().unwrap(),
            DeletionBurst { committed, held }
        );
        let names: Vec<i64> = state
            .list_rows("SELECT name FROM variables", |row| row.get(0))
            .unwrap();
        assert!(names.is_empty());
    }

    #[test]
    fn damaged_evidence_is_dropped_and_damaged_mount_points_are_reported() {
        let damaged: &[u8] = b"\x05\xff";
        let directory = tempfile::tempdir().unwrap();
        let state = open_migrated(&directory, &[22, 7, 37, 5].map(|name| (name, damaged))).unwrap();
        assert_eq!(
            state.read_deletion_burst().unwrap(),
            DeletionBurst::default()
        );
        let result = open_migrated(&tempfile::tempdir().unwrap(), &[(20, damaged)]);
        assert!(matches!(
            result,
            Err(gannet_store::StoreError::Damaged { .. })
        ));
    }
}
