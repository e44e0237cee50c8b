//! A history whose contents are in memory.

use std::{
    collections::{BTreeMap, HashMap},
    fs, io,
    path::Path,
    sync::Mutex,
};

use gannet_merge::{
    Format, History, Lineage, MergeError, MergeOptions, Provenance, Refusal, Version, VersionId,
    VersionStore,
};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_128;

pub const AUTHORS: [&str; 6] = ["alice", "bob", "carol", "dave", "erin", "frank"];

pub struct MemoryStore {
    pub history: History,
    pub contents: BTreeMap<VersionId, Vec<u8>>,
    pub lineages: Mutex<HashMap<u128, Lineage>>,
    pub other_files: Vec<(String, VersionId)>,
    pub directory: TempDir,
}

impl MemoryStore {
    pub fn new() -> Self {
        Self {
            history: History::default(),
            contents: BTreeMap::new(),
            lineages: Mutex::default(),
            other_files: Vec::new(),
            directory: TempDir::new().unwrap(),
        }
    }

    /// Returns a store in which each of `sides` is an edit of `base`, and the ids of `sides`.
    pub fn with_fork(base: &[u8], sides: &[impl AsRef<[u8]>]) -> (Self, Vec<VersionId>) {
        let mut store = Self::new();
        let base = store.add_version(0, &[], base.to_vec(), Provenance::Unstated);
        let heads = (sides.iter().enumerate())
            .map(|(device, side)| {
                store.add_version(
                    device,
                    &[base],
                    side.as_ref().to_vec(),
                    Provenance::Unstated,
                )
            })
            .collect();
        (store, heads)
    }

    pub fn add_version(
        &mut self,
        device: usize,
        parents: &[VersionId],
        content: Vec<u8>,
        provenance: Provenance,
    ) -> VersionId {
        let hash = xxh3_128(&content);
        let id = VersionId {
            depth: parents
                .iter()
                .map(|parent| parent.depth + 1)
                .max()
                .unwrap_or(0),
            id_prefix: xxh3_128(&(hash ^ self.contents.len() as u128).to_le_bytes()).to_le_bytes(),
        };
        let version = Version {
            parents: parents.to_vec(),
            author: AUTHORS[device].to_owned(),
            device: [device as u8; 32],
            digest: std::array::from_fn(|index| hash.to_le_bytes()[index % 16]),
            provenance,
            is_restored: false,
        };
        self.history.0.insert(id, version);
        self.contents.insert(id, content);
        id
    }

    pub fn merge_heads(
        &self,
        format: Format,
        heads: &[VersionId],
        options: MergeOptions,
    ) -> Result<(Vec<u8>, Lineage), Refusal> {
        let path = self.directory.path().join("merged");
        let _ = fs::remove_file(&path);
        match format.merge(&self.history, self, heads, options, &path) {
            Ok(lineage) => Ok((fs::read(path).unwrap(), lineage)),
            Err(MergeError::Refused(refusal)) => Err(refusal),
            Err(error) => panic!("{error}"),
        }
    }
}

impl VersionStore for MemoryStore {
    fn list_missing(&self, _: &[VersionId]) -> io::Result<Vec<VersionId>> {
        Ok(Vec::new())
    }

    fn copy_content(&self, version: &VersionId, output: &mut dyn io::Write) -> io::Result<()> {
        output.write_all(&self.contents[version])
    }

    fn get_other_files(&self) -> &[(String, VersionId)] {
        &self.other_files
    }

    fn get_temporary_directory(&self) -> &Path {
        self.directory.path()
    }

    fn get_cached_lineage(&self, key: u128) -> Option<Lineage> {
        self.lineages.lock().unwrap().get(&key).cloned()
    }

    fn cache_lineage(&self, key: u128, lineage: &Lineage) {
        self.lineages.lock().unwrap().insert(key, lineage.clone());
    }
}

/// Opens a copy of the database `content`, and returns the result of `action` and the new content.
pub fn use_database<T>(
    content: &[u8],
    action: impl FnOnce(&rusqlite::Connection) -> T,
) -> (T, Vec<u8>) {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    fs::write(&path, content).unwrap();
    let connection = rusqlite::Connection::open(&path).unwrap();
    (connection.execute_batch(
        "PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY; PRAGMA foreign_keys = OFF",
    ))
    .unwrap();
    let result = action(&connection);
    drop(connection);
    (result, fs::read(path).unwrap())
}

/// Returns the database `content` after the statements `sql`.
pub fn execute_sql(content: &[u8], sql: &str) -> Vec<u8> {
    use_database(content, |connection| connection.execute_batch(sql).unwrap()).1
}

/// Returns the rows of the query `sql`, which has one text column.
pub fn query_texts(content: &[u8], sql: &str) -> Vec<String> {
    let run_query = |connection: &rusqlite::Connection| {
        let mut statement = connection.prepare(sql).unwrap();
        let rows = statement.query_map([], |row| row.get(0)).unwrap();
        rows.map(Result::unwrap).collect()
    };
    use_database(content, run_query).0
}
