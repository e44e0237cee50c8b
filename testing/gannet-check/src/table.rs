//! CSV files and GeoPackages whose rows have unique names. They merge, so they are checked by row and not by version.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    time::Duration,
};

use anyhow::Result;
use rusqlite::{Connection, OpenFlags};

use crate::{
    content::{ignore_missing, list_files},
    photograph::PHOTOGRAPH_EXTENSION,
    process::FORK_LOCK,
};

/// The extensions of the two formats.
pub const TABLE_EXTENSIONS: [&str; 2] = ["csv", "gpkg"];
const CSV_HEADER: &str = "name,digest\n";
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);
const SCHEMA: &str = "
    PRAGMA application_id = 0x47504B47;
    PRAGMA user_version = 10300;
    CREATE TABLE gpkg_contents (table_name TEXT NOT NULL PRIMARY KEY, data_type TEXT NOT NULL, identifier TEXT UNIQUE);
    INSERT INTO gpkg_contents VALUES ('nests', 'attributes', 'nests');
    CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, name TEXT, digest TEXT);";

/// Returns whether `path` names a table, a copy of one, or a side file of a database.
pub fn is_table(path: &str) -> bool {
    (TABLE_EXTENSIONS.iter()).any(|extension| path.contains(&format!(".{extension}")))
}

fn is_csv(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "csv")
}

fn compute_digest(name: &str) -> String {
    blake3::hash(name.as_bytes()).to_string()
}

fn open_database(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    Ok(connection)
}

/// Creates a table without rows at `path`.
pub fn create_table(path: &Path) -> Result<()> {
    match is_csv(path) {
        true => fs::write(path, CSV_HEADER)?,
        false => Connection::open(path)?.execute_batch(SCHEMA)?,
    }
    Ok(())
}

/// Adds the row `name` in the existing file, as an application does. Returns false if there is no file at `path`.
pub fn add_row(path: &Path, name: &str) -> Result<bool> {
    let digest = compute_digest(name);
    if is_csv(path) {
        let _guard = FORK_LOCK.write();
        let Some(mut file) = ignore_missing(File::options().append(true).open(path))? else {
            return Ok(false);
        };
        file.write_all(format!("{name},{digest}\n").as_bytes())?;
        return Ok(true);
    }
    let insert = "INSERT INTO nests (name, digest) VALUES (?1, ?2)";
    match open_database(path).and_then(|database| database.execute(insert, [name, &digest])) {
        Err(_) if !path.exists() => Ok(false),
        result => Ok(result? == 1),
    }
}

/// Runs `lose_power`, and gives each table and photograph below `directory` that it leaves unchanged its time again.
/// A simulated disk keeps no time, and a daemon commits a time that is set just after a write, which can end the merging.
/// A photograph of release 0.4.0 then gets a preview and so a new root, which `Held` cannot tell from the held one.
pub fn keep_modification_times(
    directory: &Path,
    lose_power: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let mut files = Vec::new();
    for path in list_files(directory)? {
        let name = path.strip_prefix(directory)?.to_string_lossy();
        if is_table(&name) || name.ends_with(PHOTOGRAPH_EXTENSION) {
            files.push((fs::read(&path)?, path.metadata()?.modified()?, path));
        }
    }
    lose_power()?;
    for (bytes, time, path) in files {
        if ignore_missing(fs::read(&path))? == Some(bytes) {
            File::open(path)?.set_modified(time)?;
        }
    }
    Ok(())
}

/// Returns the names of the rows at `path`, or `None` if the table or a row is damaged.
pub fn read_rows(path: &Path) -> Option<Vec<String>> {
    let rows: Vec<(String, String)> = if is_csv(path) {
        let text = fs::read_to_string(path).ok()?;
        (text.strip_prefix(CSV_HEADER)?.lines())
            .map(|line| line.split_once(','))
            .map(|row| row.map(|(name, digest)| (name.into(), digest.into())))
            .collect::<Option<_>>()?
    } else {
        let database = open_database(path).ok()?;
        let mut query = database.prepare("SELECT name, digest FROM nests").ok()?;
        let rows = query.query_map([], |row| row.try_into()).ok()?;
        rows.collect::<Result<_, _>>().ok()?
    };
    (rows.into_iter())
        .map(|(name, digest)| (compute_digest(&name) == digest).then_some(name))
        .collect()
}
