//! Targets for what a merge reads from other devices.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use gannet_merge::{
    Format, History, Lineage, MergeError, MergeOptions, Provenance, Syntax, Version, VersionId,
};

static DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| tempfile::tempdir().unwrap().keep());

/// Has a spatial index, a foreign key, a table without row ids and an overflow page.
static DATABASE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let sql = "PRAGMA page_size = 512;
        CREATE TABLE gpkg_contents (table_name TEXT PRIMARY KEY);
        CREATE TABLE gpkg_geometry_columns (table_name TEXT, column_name TEXT);
        CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, geom POINT, name TEXT UNIQUE);
        CREATE TABLE tags (name TEXT PRIMARY KEY REFERENCES nests (name), nest INTEGER) WITHOUT ROWID;
        CREATE VIRTUAL TABLE rtree_nests_geom USING rtree(id, minx, maxx, miny, maxy);
        INSERT INTO gpkg_contents VALUES ('nests');
        INSERT INTO gpkg_geometry_columns VALUES ('nests', 'geom');
        INSERT INTO nests VALUES (1, x'47500000000000000000000001' || zeroblob(16), 'a'), (2, NULL, hex(zeroblob(400)));
        INSERT INTO tags VALUES ('a', 1)";
    execute_sql(&[], sql)
});

/// Two edits of [`DATABASE`] that insert different rows under one key.
static COLLIDING_EDITS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    ["b", "c"].map(|name| {
        execute_sql(
            &DATABASE,
            &format!("INSERT INTO nests (name) VALUES ('{name}')"),
        )
    })
});

fn execute_sql(database: &[u8], sql: &str) -> Vec<u8> {
    let path = DIRECTORY.join("fixture");
    fs::write(&path, database).unwrap();
    rusqlite::Connection::open(&path)
        .unwrap()
        .execute_batch(sql)
        .unwrap();
    fs::read(path).unwrap()
}

pub fn fuzz_lineage(input: &[u8]) {
    if let Some(lineage) = Lineage::decode(input) {
        assert_eq!(Lineage::decode(&lineage.encode()).as_ref(), Some(&lineage));
        lineage.append_edit(&lineage);
    }
}

/// Merges three texts, which `input` separates by 0xff. Its first byte selects the format.
pub fn fuzz_texts(input: &[u8]) {
    let syntaxes = [
        None,
        Some(Syntax::Json),
        Some(Syntax::Yaml),
        Some(Syntax::Toml),
        Some(Syntax::Xml),
    ];
    if let [selector, rest @ ..] = input
        && let Ok(contents) = Vec::from_iter(rest.splitn(3, |byte| *byte == 0xff)).try_into()
    {
        let syntax = syntaxes.get(usize::from(selector % 10));
        merge_contents(
            syntax.map_or(Format::Csv, |syntax| Format::Text(*syntax)),
            contents,
            None,
        );
    }
}

/// Merges two copies of [`DATABASE`]. Each 4 bytes of `input` are a copy's index, an offset and a new byte.
pub fn fuzz_databases(input: &[u8]) {
    let mut copies = [DATABASE.clone(), DATABASE.clone()];
    for [index, low, high, byte] in input.as_chunks().0 {
        let offset = usize::from(u16::from_le_bytes([*low, *high])) % DATABASE.len();
        copies[usize::from(index % 2)][offset] = *byte;
    }
    merge_contents(Format::Sqlite, [&DATABASE, &copies[0], &copies[1]], None);
}

/// Renumbers a row beside another file that may hold its key: a CSV file, and a damaged database.
pub fn fuzz_other_files(input: &[u8]) {
    let [left, right] = &*COLLIDING_EDITS;
    for (name, content) in [
        ("eggs.csv", [b"nest", input].concat()),
        (
            "eggs.gpkg",
            crate::user_files::damage_bytes(&DATABASE, input),
        ),
    ] {
        merge_contents(
            Format::Sqlite,
            [&DATABASE, left, right],
            Some((name, &content)),
        );
    }
}

/// The index of a version's content is the first byte of its id.
struct Contents<'a> {
    contents: Vec<&'a [u8]>,
    other_files: Vec<(String, VersionId)>,
}

impl gannet_merge::VersionStore for Contents<'_> {
    fn list_missing(&self, _: &[VersionId]) -> io::Result<Vec<VersionId>> {
        Ok(Vec::new())
    }

    fn copy_content(&self, version: &VersionId, output: &mut dyn io::Write) -> io::Result<()> {
        output.write_all(self.contents[usize::from(version.id_prefix[0])])
    }

    fn get_other_files(&self) -> &[(String, VersionId)] {
        &self.other_files
    }

    fn get_temporary_directory(&self) -> &Path {
        &DIRECTORY
    }

    fn get_cached_lineage(&self, _: u128) -> Option<Lineage> {
        None
    }

    fn cache_lineage(&self, _: u128, _: &Lineage) {}
}

/// Merges two edits of the first of `contents`. It must succeed with a valid lineage, or be refused.
/// `other_file` is the name and the content of another file of the repository.
fn merge_contents(format: Format, contents: [&[u8]; 3], other_file: Option<(&str, &[u8])>) {
    let ids = [0, 1, 2].map(|index| VersionId {
        depth: u64::from(index > 0),
        id_prefix: [index; 16],
    });
    let versions = ids.iter().zip(contents).map(|(id, content)| {
        let version = Version {
            parents: ids[..id.depth as usize].to_vec(),
            author: String::new(),
            device: [id.id_prefix[0]; 32],
            digest: [contents
                .iter()
                .take_while(|other| **other != content)
                .count() as u8; 32],
            provenance: Provenance::Unstated,
            is_restored: false,
        };
        (*id, version)
    });
    let (history, output) = (History(versions.collect()), DIRECTORY.join("merged"));
    let options = MergeOptions {
        is_automatic: false,
        choose: &|_| Some(0),
    };
    let other_id = VersionId {
        depth: 1,
        id_prefix: [3; 16],
    };
    let store = Contents {
        contents: Vec::from_iter(
            contents
                .into_iter()
                .chain(other_file.map(|(_, content)| content)),
        ),
        other_files: Vec::from_iter(other_file.map(|(name, _)| (name.to_owned(), other_id))),
    };
    let _ = fs::remove_file(&output);
    match format.merge(&history, &store, &ids[1..], options, &output) {
        Ok(lineage) => assert!(Lineage::decode(&lineage.encode()).is_some()),
        Err(error) => assert!(matches!(error, MergeError::Refused(_)), "{error}"),
    }
}
