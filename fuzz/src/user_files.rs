//! Targets for what reads users' files: the search for a save's base, and imports.

use std::{fs, sync::LazyLock};

use gannet_workdir_rules::{SaveEvidence, find_origin};

/// A database with interior, leaf, overflow and free pages, an index and a table without row ids.
static DATABASE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let file = tempfile::NamedTempFile::new().unwrap();
    let statements = "PRAGMA page_size = 512;
        CREATE TABLE birds(id INTEGER PRIMARY KEY, name TEXT UNIQUE, photo BLOB);
        CREATE TABLE sites(name TEXT PRIMARY KEY, count) WITHOUT ROWID;
        WITH RECURSIVE ids(id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids WHERE id < 40)
        INSERT INTO birds SELECT id, 'bird ' || id, zeroblob(iif(id % 20, 9, 1200)) FROM ids;
        INSERT INTO sites VALUES ('north', 1), ('south', 2.5);
        DELETE FROM birds WHERE id = 20;";
    let connection = rusqlite::Connection::open(file.path()).unwrap();
    connection.execute_batch(statements).unwrap();
    fs::read(file.path()).unwrap()
});

/// Returns [`DATABASE`] with one byte replaced for each (offset, value) in `script`.
fn damage_database(script: &[u8]) -> Vec<u8> {
    let mut bytes = DATABASE.clone();
    for [high, low, value] in script.as_chunks().0 {
        bytes[usize::from(u16::from_be_bytes([*high, *low])) % DATABASE.len()] = *value;
    }
    bytes
}

pub fn fuzz_saved_database(input: &[u8]) {
    let damaged = damage_database(input);
    check_origin(&Versions([&damaged, &DATABASE, &damaged]));
    check_origin(&Versions([&damaged, &damaged, &DATABASE]));
}

pub fn fuzz_saved_text(input: &[u8]) {
    let mut parts = input.splitn(3, |byte| *byte == 0xff);
    let [saved, new, old] = [(); 3].map(|()| parts.next().unwrap_or_default());
    check_origin(&Versions([saved, new, old]));
}

pub fn fuzz_spreadsheet(input: &[u8]) {
    let _ = gannet::organization::parse_rows(input);
}

/// A saved file, the checked-out base and an older base.
struct Versions<'a>([&'a [u8]; 3]);

impl SaveEvidence for Versions<'_> {
    fn list_base_sizes(&self) -> Vec<u64> {
        Vec::from_iter(self.0[1..].iter().map(|base| base.len() as u64))
    }

    fn starts_with_base(&self, index: usize) -> bool {
        self.0[0].starts_with(self.0[index + 1])
    }

    fn read_saved(&self) -> Option<Vec<u8>> {
        Some(self.0[0].to_vec())
    }

    fn read_base(&self, index: usize) -> Option<Vec<u8>> {
        Some(self.0[index + 1].to_vec())
    }

    fn is_update_unread(&self) -> bool {
        false
    }
}

fn check_origin(versions: &Versions) {
    let origin = find_origin(versions);
    if versions.0[0] == versions.0[1] {
        assert_eq!(origin, None, "an unchanged file is a stale save");
    }
}
