//! The records that simulated users save, and their bytes in each file format.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
};

use gannet_memfs::{Actor, Machine, Profile};
use gannet_platform::vfs;
use rand::{RngExt, SeedableRng, distr::Alphanumeric};
use rusqlite::{Connection, OpenFlags};

use crate::Rng;

const TABLE_HEADER: &str = "observation,record,note\n";
const SHAPE_HEADER_WORDS: usize = 25;
const DBASE_HEADER_BYTES: usize = 97;
const DBASE_ROW_BYTES: usize = 17;

/// One observation. A correction keeps `key` and `observation`, and is a new record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Row {
    /// Its rowid in a database, which two devices may give to different observations. Other formats store none.
    pub key: u32,
    pub observation: u32,
    /// Unique in a run. A shapefile's geometry does not store it.
    pub record: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Dataset {
    pub rows: Vec<Row>,
    /// The highest key so far, as `AUTOINCREMENT` keeps it.
    pub last_key: u32,
}

/// The main file of a database, its write-ahead log and its rollback journal.
pub(super) type DatabaseFiles = [Option<Vec<u8>>; 3];
pub(super) const DATABASE_SUFFIXES: [&str; 3] = ["", "-wal", "-journal"];

/// Converts between datasets and files.
pub(super) struct Codec {
    /// The size of each row's note. Large ones move a table from its operation into blocks.
    pub note_bytes: usize,
    pub uses_wal: bool,
    /// Whether most cells of a database are equal in all rows, so that only its history shows a reused key.
    pub has_similar_rows: bool,
    /// Holds the databases that are being converted.
    scratch: Machine,
    decoded_databases: HashMap<DatabaseFiles, Option<Dataset>>,
}

impl Dataset {
    pub fn list_records(&self) -> BTreeSet<u32> {
        self.rows.iter().map(|row| row.record).collect()
    }

    pub fn list_observations(&self) -> Vec<u32> {
        self.rows.iter().map(|row| row.observation).collect()
    }

    /// Returns a key that `self` has used, and that is now that of another observation in `update`.
    pub fn find_reused_key(&self, update: &Self) -> Option<u32> {
        let is_known = |row: &Row| {
            (self.rows.iter()).any(|old| (old.key, old.observation) == (row.key, row.observation))
        };
        let mut rows = update.rows.iter();
        Some(
            rows.find(|row| row.key <= self.last_key && !is_known(row))?
                .key,
        )
    }

    fn encode_shapes(&self) -> Vec<u8> {
        let mut words = vec![0; SHAPE_HEADER_WORDS];
        (words[0], words[6]) = (9994, 50 + 6 * self.rows.len() as u32);
        for (row, number) in self.rows.iter().zip(1..) {
            words.extend([number, 2, row.observation]);
        }
        words.into_iter().flat_map(u32::to_be_bytes).collect()
    }

    fn encode_dbase(&self) -> Vec<u8> {
        let mut bytes = vec![0; DBASE_HEADER_BYTES];
        (bytes[0], bytes[4], bytes[8], bytes[10]) = (
            3,
            self.rows.len() as u8,
            DBASE_HEADER_BYTES as u8,
            DBASE_ROW_BYTES as u8,
        );
        (bytes[32 + 16], bytes[64 + 16], bytes[96]) = (8, 8, b'\r');
        for row in &self.rows {
            bytes.extend(format!(" {:8}{:8}", row.observation, row.record).bytes());
        }
        bytes
    }
}

impl Codec {
    pub fn new(note_bytes: usize, uses_wal: bool, has_similar_rows: bool) -> Self {
        Self {
            note_bytes,
            uses_wal,
            has_similar_rows,
            scratch: Machine::new(Profile::LINUX),
            decoded_databases: HashMap::new(),
        }
    }

    pub fn format_note(&self, record: u32) -> String {
        let characters = Rng::seed_from_u64(record.into()).sample_iter(Alphanumeric);
        characters.take(self.note_bytes).map(char::from).collect()
    }

    /// Returns the content of the file at `path` that holds `dataset`, or its part of it.
    pub fn encode(&self, path: &str, dataset: &Dataset) -> Vec<u8> {
        match path.rsplit('.').next() {
            Some("gpkg") => {
                (self.encode_database(dataset)).expect("the scratch machine has no faults")
            }
            Some("dbf") => dataset.encode_dbase(),
            Some("shp") => dataset.encode_shapes(),
            _ => {
                let lines = dataset.rows.iter().map(|row| {
                    format!(
                        "{},{},{}\n",
                        row.observation,
                        row.record,
                        self.format_note(row.record)
                    )
                });
                (TABLE_HEADER.to_owned() + &String::from_iter(lines)).into_bytes()
            }
        }
    }

    /// Returns the dataset in the `bytes` of the file at `path`, or `None` if no save gives those.
    pub fn decode(&mut self, path: &str, bytes: Vec<u8>) -> Option<Dataset> {
        let parse = |digits: &[u8]| str::from_utf8(digits).ok()?.trim().parse().ok();
        let create_row = |observation, record| {
            Some(Row {
                key: 0,
                observation: observation?,
                record: record?,
            })
        };
        let rows: Option<_> = match path.rsplit('.').next() {
            Some("gpkg") => return self.decode_database([Some(bytes), None, None]),
            Some("dbf") => (bytes
                .get(DBASE_HEADER_BYTES..)?
                .chunks_exact(DBASE_ROW_BYTES))
            .map(|row| create_row(parse(&row[1..9]), parse(&row[9..])))
            .collect(),
            Some("shp") => (bytes
                .as_chunks()
                .0
                .get(SHAPE_HEADER_WORDS..)?
                .chunks_exact(3))
            .map(|words| create_row(Some(u32::from_be_bytes(words[2])), Some(0)))
            .collect(),
            _ => (str::from_utf8(&bytes).ok()?.lines().skip(1))
                .map(|line| {
                    let mut fields = line.split(',').map(|field| field.parse().ok());
                    create_row(fields.next()?, fields.next()?)
                })
                .collect(),
        };
        let dataset = Dataset {
            rows: rows?,
            last_key: 0,
        };
        (self.encode(path, &dataset) == bytes).then_some(dataset)
    }

    /// Returns the last committed state in `files`, or `None` if they are damaged.
    pub fn decode_database(&mut self, files: DatabaseFiles) -> Option<Dataset> {
        if let Some(dataset) = self.decoded_databases.get(&files) {
            return dataset.clone();
        }
        let read = |connection: Connection| {
            let check: String =
                connection.query_row("PRAGMA integrity_check", [], |row| row.get(0))?;
            Ok::<_, rusqlite::Error>(self.read_table(&connection)?.filter(|_| check == "ok"))
        };
        let dataset = self.open_scratch(&files).and_then(read).ok().flatten();
        self.decoded_databases.insert(files, dataset.clone());
        dataset
    }

    /// Returns the rows of `connection`, or `None` if one has a wrong note.
    pub fn read_table(&self, connection: &Connection) -> rusqlite::Result<Option<Dataset>> {
        let mut query = connection.prepare("SELECT fid, observation, record, note FROM nests")?;
        let rows = query.query_map([], |columns| {
            let row = Row {
                key: columns.get(0)?,
                observation: columns.get(1)?,
                record: columns.get(2)?,
            };
            Ok((columns.get::<_, String>(3)? == self.format_note(row.record)).then_some(row))
        })?;
        let rows = rows.collect::<rusqlite::Result<Option<_>>>()?;
        let last_key = connection.query_row(
            "SELECT coalesce(max(seq), 0) FROM sqlite_sequence",
            [],
            |row| row.get(0),
        )?;
        Ok(rows.map(|rows| Dataset { rows, last_key }))
    }

    /// Changes the rows of `connection` from `old` to `new`.
    pub fn write_table(
        &self,
        connection: &Connection,
        old: &Dataset,
        new: &Dataset,
    ) -> rusqlite::Result<()> {
        for row in old.rows.iter().filter(|row| !new.rows.contains(row)) {
            connection.execute("DELETE FROM nests WHERE fid = ?", [row.key])?;
        }
        for row in new.rows.iter().filter(|row| !old.rows.contains(row)) {
            let values = (
                row.key,
                row.observation,
                row.record,
                self.format_note(row.record),
            );
            connection.execute(
                "INSERT INTO nests (fid, observation, record, note) VALUES (?, ?, ?, ?)",
                values,
            )?;
        }
        connection
            .execute("UPDATE sqlite_sequence SET seq = ?", [new.last_key])
            .map(drop)
    }

    fn encode_database(&self, dataset: &Dataset) -> rusqlite::Result<Vec<u8>> {
        let connection = self.open_scratch(&[Some(Vec::new()), None, None])?;
        let equal_columns = match self.has_similar_rows {
            true => ", season DEFAULT 2026, colony DEFAULT 'Ailsa', species DEFAULT 'gannet'",
            false => "",
        };
        connection.execute_batch(&format!(
            "CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, observation INTEGER, record INTEGER, note TEXT{equal_columns});
             INSERT INTO sqlite_sequence VALUES ('nests', 0)",
        ))?;
        self.write_table(&connection, &Dataset::default(), dataset)?;
        if self.uses_wal {
            connection.execute_batch("PRAGMA journal_mode = WAL")?;
        }
        drop(connection);
        Ok(self
            .scratch
            .inspect_file("scratch")
            .expect("it was just written"))
    }

    fn open_scratch(&self, files: &DatabaseFiles) -> rusqlite::Result<Connection> {
        for (suffix, bytes) in DATABASE_SUFFIXES.iter().zip(files) {
            let path = self
                .scratch
                .get_path(Actor::User, format!("scratch{suffix}"));
            let _ = match bytes {
                Some(bytes) => vfs::write(path, bytes),
                None => vfs::remove_file(path),
            };
        }
        self.scratch.write_back();
        open_database(&self.scratch.get_path(Actor::User, "scratch"))
    }
}

/// Opens the existing database at `path` as an application does that neither flushes nor waits for a lock.
pub fn open_database(path: &Path) -> rusqlite::Result<Connection> {
    let vfs_name = vfs::get_sqlite_vfs(path).expect("the path is on a simulated machine");
    let connection =
        Connection::open_with_flags_and_vfs(path, OpenFlags::SQLITE_OPEN_READ_WRITE, vfs_name)?;
    connection.busy_timeout(std::time::Duration::ZERO)?;
    connection.execute_batch("PRAGMA synchronous = OFF")?;
    Ok(connection)
}
