//! An editor's database. It holds paths, version ids and digests, and no content.

use std::path::Path;

use gannet_local::get_unix_time_s;
use gannet_model::TreePath;
use gannet_sqlite::{Database, Schema};
use rusqlite::{OptionalExtension, params};
use serde::Serialize;

use super::{EditorFile, bases::ClientBases};
use crate::Result;

const NOTICE_LIFETIME_S: i64 = 30 * 24 * 3600;
const MAX_NOTICE_COUNT: i64 = 100;
const SCHEMA: Schema = Schema {
    first_version: 1,
    statements: &["
        CREATE TABLE bases (path TEXT PRIMARY KEY, bases BLOB NOT NULL) WITHOUT ROWID;
        CREATE TABLE private_files (
            path TEXT PRIMARY KEY, size INTEGER NOT NULL, mtime_ns INTEGER NOT NULL, digest BLOB NOT NULL
        ) WITHOUT ROWID;
        CREATE TABLE properties (path TEXT PRIMARY KEY, properties BLOB NOT NULL);
        CREATE TABLE notices (id INTEGER PRIMARY KEY, time INTEGER NOT NULL, path TEXT NOT NULL, text TEXT NOT NULL);"],
    migrations: &[],
    is_durable: true,
};
/// Selects the paths at or below `?1`, or all if that is NULL. `0` is the character after `/`.
const WITHIN_CONDITION: &str = "path >= coalesce(?1, '') AND (?1 IS NULL OR path = ?1 OR path > ?1 || '/' AND path < ?1 || '0')";

/// An upload that the user should know about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EditorNotice {
    /// The time of the upload, in Unix seconds.
    pub time: i64,
    /// The path that the client uploaded.
    pub path: String,
    /// What happened, as a sentence.
    pub text: String,
}

pub(super) struct EditorState(Database);

impl EditorState {
    pub fn open(directory: &Path) -> Result<Self> {
        Ok(Self(Database::open_exclusive(
            &directory.join("state.sqlite"),
            SCHEMA,
        )?))
    }

    pub fn read_bases(&self, path: &TreePath) -> Result<ClientBases> {
        self.0.read(|connection| {
            let mut query = connection.prepare_cached("SELECT bases FROM bases WHERE path = ?1")?;
            let bytes = (query.query_row([path.as_str()], |row| row.get(0))).optional()?;
            // Without its bases, an upload is in doubt, which loses nothing.
            Ok((bytes.and_then(|bytes| ClientBases::decode(bytes).ok())).unwrap_or_default())
        })
    }

    /// Returns the paths with bases that are at or below `prefix` and match the `LIKE` pattern `pattern`.
    pub fn list_paths(&self, prefix: Option<&TreePath>, pattern: &str) -> Result<Vec<TreePath>> {
        self.0.read(|connection| {
            let text = format!("SELECT path FROM bases WHERE {WITHIN_CONDITION} AND path LIKE ?2");
            let mut query = connection.prepare_cached(&text)?;
            let paths = query.query_map((prefix.map(TreePath::as_str), pattern), |row| {
                row.get::<_, String>(0).map(TreePath::new_unchecked)
            })?;
            Ok(paths.collect::<rusqlite::Result<_>>()?)
        })
    }

    /// Replaces the bases of each path of `rows`, durably.
    pub fn write_bases(&self, rows: &[(TreePath, ClientBases)]) -> Result<()> {
        self.0.write(|connection| {
            for (path, bases) in rows {
                match bases.0.is_empty() {
                    true => (connection.prepare_cached("DELETE FROM bases WHERE path = ?1")?)
                        .execute([path.as_str()])?,
                    false => (connection.prepare_cached("REPLACE INTO bases VALUES (?1, ?2)")?)
                        .execute((path.as_str(), bases.encode()))?,
                };
            }
            Ok(())
        })
    }

    pub fn list_private_files(&self, prefix: Option<&TreePath>) -> Result<Vec<EditorFile>> {
        self.0.read(|connection| {
            let text = format!("SELECT * FROM private_files WHERE {WITHIN_CONDITION}");
            let mut query = connection.prepare_cached(&text)?;
            let files = query.query_map([prefix.map(TreePath::as_str)], |row| {
                Ok(EditorFile {
                    path: TreePath::new_unchecked(row.get::<_, String>(0)?),
                    size: row.get::<_, i64>(1)? as u64,
                    mtime_ns: row.get(2)?,
                    digest: row.get(3)?,
                    entry: None,
                })
            })?;
            Ok(files.collect::<rusqlite::Result<_>>()?)
        })
    }

    pub fn add_private_file(&self, file: &EditorFile) -> Result<()> {
        self.0.write(|connection| {
            let row = params![
                file.path.as_str(),
                file.size as i64,
                file.mtime_ns,
                file.digest
            ];
            connection.execute("REPLACE INTO private_files VALUES (?1, ?2, ?3, ?4)", row)?;
            Ok(())
        })
    }

    pub fn remove_private_files(&self, prefix: &TreePath) -> Result<()> {
        self.0.write(|connection| {
            let text = format!("DELETE FROM private_files WHERE {WITHIN_CONDITION}");
            Ok(connection.execute(&text, [prefix.as_str()]).map(drop)?)
        })
    }

    pub fn list_properties(&self, prefix: Option<&TreePath>) -> Result<Vec<(TreePath, Vec<u8>)>> {
        self.0.read(|connection| {
            let text = format!("SELECT * FROM properties WHERE {WITHIN_CONDITION}");
            let mut query = connection.prepare_cached(&text)?;
            let rows = query.query_map([prefix.map(TreePath::as_str)], |row| {
                Ok((
                    TreePath::new_unchecked(row.get::<_, String>(0)?),
                    row.get(1)?,
                ))
            })?;
            Ok(rows.collect::<rusqlite::Result<_>>()?)
        })
    }

    /// Removes the properties at or below each of `cleared`, and then stores `rows`.
    pub fn write_properties(
        &self,
        cleared: &[&TreePath],
        rows: &[(TreePath, Vec<u8>)],
    ) -> Result<()> {
        self.0.write(|connection| {
            for prefix in cleared {
                let text = format!("DELETE FROM properties WHERE {WITHIN_CONDITION}");
                connection.execute(&text, [prefix.as_str()])?;
            }
            for (path, bytes) in rows {
                connection.execute(
                    "REPLACE INTO properties VALUES (?1, ?2)",
                    (path.as_str(), bytes),
                )?;
            }
            Ok(())
        })
    }

    /// Adds a notice in place of an equal earlier one. Returns false if that is from the last minute.
    pub fn add_notice(&self, path: &TreePath, text: &str) -> Result<bool> {
        self.0.write(|connection| {
            let (now_s, query) = (
                get_unix_time_s(),
                "SELECT 1 FROM notices WHERE text = ?1 AND time > ?2 - 60",
            );
            if connection.prepare_cached(query)?.exists((text, now_s))? {
                return Ok(false);
            }
            connection.execute(
                "DELETE FROM notices WHERE text = ?1 OR id <= (SELECT max(id) FROM notices) - ?2",
                (text, MAX_NOTICE_COUNT),
            )?;
            connection.execute(
                "INSERT INTO notices (time, path, text) VALUES (?1, ?2, ?3)",
                (now_s, path.as_str(), text),
            )?;
            Ok(true)
        })
    }

    pub fn list_notices(&self) -> Result<Vec<EditorNotice>> {
        self.0.read(|connection| {
            let mut query = connection.prepare_cached(
                "SELECT time, path, text FROM notices WHERE time > ?1 ORDER BY id",
            )?;
            let notices = query.query_map([get_unix_time_s() - NOTICE_LIFETIME_S], |row| {
                Ok(EditorNotice {
                    time: row.get(0)?,
                    path: row.get(1)?,
                    text: row.get(2)?,
                })
            })?;
            Ok(notices.collect::<rusqlite::Result<_>>()?)
        })
    }
}
