//! Seeded edits of a CSV file and of a database, most of which merge.

use std::fs;

use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// Returns a row that another editor may add too, if `rng` says so.
fn generate_row(rng: &mut ChaCha8Rng) -> [String; 4] {
    let id = match rng.random_bool(0.08) {
        true => rng.random_range(0..3),
        false => rng.random_range(10..100_000_000),
    };
    [
        format!("n{id}"),
        format!("site {}", id % 7),
        format!("{}.5", id % 1000),
        format!("tag-{:x}", id * 31_u64),
    ]
}

pub fn generate_csv(rng: &mut ChaCha8Rng, row_count: usize) -> Vec<u8> {
    let delimiter = *[",", ",", ",", ";", "\t"].choose(rng).unwrap();
    let ending = *["\n", "\n", "\r\n", "\r"].choose(rng).unwrap();
    let mut text = (*["", "", "", "", "\u{feff}", "Survey\n"]
        .choose(rng)
        .unwrap())
    .to_owned();
    text += &(["id", "site", "mass", "note"].join(delimiter) + ending);
    let quote_rate = *[0.0, 0.0, 0.01, 0.5].choose(rng).unwrap();
    for _ in 0..row_count {
        let mut row = generate_row(rng);
        if rng.random_bool(quote_rate) {
            row[3] = format!("\"two{ending}lines{delimiter} \"\"{}\"\"\"", row[3]);
        }
        text += &(row.join(delimiter) + ending);
    }
    text.into()
}

pub fn edit_csv(rng: &mut ChaCha8Rng, content: &[u8]) -> Vec<u8> {
    let text = String::from_utf8_lossy(content);
    let find_first = |candidates: &[&'static str]| {
        *candidates
            .iter()
            .find(|part| text.contains(**part))
            .unwrap_or(&"\n")
    };
    let (delimiter, ending) = (find_first(&["\t", ";", ","]), find_first(&["\r\n", "\r"]));
    let lines = text.strip_suffix(ending).unwrap_or(&text).split(ending);
    let mut rows =
        Vec::from_iter(lines.map(|line| Vec::from_iter(line.split(delimiter).map(String::from))));
    let (mut new_ending, mut has_final_ending) = (ending, true);
    for _ in 0..rng.random_range(1..4) {
        // Recent rows are edited most.
        let first = if rng.random() {
            rows.len().saturating_sub(6)
        } else {
            0
        };
        let index = rng.random_range(first.max(1).min(rows.len() - 1)..rows.len());
        let (column, first_row) = (rng.random_range(0..rows[index].len()), 1.min(rows.len()));
        let is_plain = !rows[index].concat().contains('"') && rows.len() > 2;
        match rng.random_range(0..200) {
            0..90 => rows.extend((0..rng.random_range(1..4)).map(|_| generate_row(rng).to_vec())),
            90..135 if is_plain => rows[index][column] = rng.random_range(0..1000).to_string(),
            135..150 if is_plain => rows.insert(index, generate_row(rng).to_vec()),
            150..165 if is_plain => drop(rows.remove(index)),
            165..170 if is_plain => rows.push(rows[index].clone()),
            170..174 if is_plain => rows[index][column] = format!("\"{}\"", rows[index][column]),
            174..177 if is_plain => rows[index][column] = format!("\"é{ending}{delimiter}\""),
            177..180 if is_plain => rows.insert(index, Vec::from([String::new()])),
            180..182 => rows[index].extend([String::new(), ["", "extra"][index % 2].to_owned()]),
            182 => rows[index][column].push('"'),
            183 => rows[index][0].insert(0, ['"', '\u{feff}'][index % 2]),
            184..186 => rows[first_row..].sort(),
            186..189 => {
                let name = format!("column {}", rng.random_range(0..3));
                rows[0].push(name);
                rows[index].push("1".to_owned());
            }
            189 => rows
                .iter_mut()
                .filter(|row| row.len() > 2)
                .for_each(|row| row.swap(1, 2)),
            190..192 => {
                let replacement = [",5", "500"][index % 2];
                let cells = rows.iter_mut().filter_map(|row| row.get_mut(2));
                cells.for_each(|cell| *cell = cell.replace(".5", replacement));
            }
            192..195 => new_ending = ["\n", "\r\n"][index % 2],
            195 => rows[0][0].insert(0, '\u{feff}'),
            _ => has_final_ending = false,
        }
    }
    let lines = Vec::from_iter(rows.iter().map(|row| row.join(delimiter)));
    (lines.join(new_ending) + if has_final_ending { new_ending } else { "" }).into()
}

/// Its tables are layers of a GeoPackage, so that their keys can change.
pub fn generate_database(rng: &mut ChaCha8Rng, row_count: usize) -> Vec<u8> {
    let page_bytes = [512, 4096, 4096, 16384].choose(rng).unwrap();
    let vacuum_mode = ["NONE", "NONE", "FULL"].choose(rng).unwrap();
    let journal_mode = ["DELETE", "WAL"].choose(rng).unwrap();
    let sql = format!(
        "PRAGMA page_size = {page_bytes}; PRAGMA auto_vacuum = {vacuum_mode}; PRAGMA journal_mode = {journal_mode};
         CREATE TABLE gpkg_contents (table_name TEXT PRIMARY KEY, data_type TEXT);
         INSERT INTO gpkg_contents VALUES ('nests', 'attributes'), ('visits', 'attributes');
         CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT, site TEXT, mass TEXT, note TEXT);
         CREATE INDEX nests_by_name ON nests (name);
         CREATE TABLE visits (fid INTEGER PRIMARY KEY AUTOINCREMENT, nest INTEGER REFERENCES nests, note TEXT);
         CREATE TABLE remarks (note TEXT);
         WITH RECURSIVE numbers (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM numbers WHERE i < {row_count})
         INSERT INTO nests SELECT i, 'old ' || i, 'site ' || (i % 7), i || '.5 g', printf('%0100d x', i) FROM numbers"
    );
    execute_sql(&[], &sql)
}

pub fn edit_database(rng: &mut ChaCha8Rng, content: &[u8]) -> Vec<u8> {
    let statements = (0..rng.random_range(1..4)).map(|_| {
        let [name, site, mass, note] = generate_row(rng);
        let nest = match rng.random_bool(0.6) {
            true => format!(
                "(SELECT fid FROM nests ORDER BY fid DESC LIMIT 1 OFFSET {})",
                rng.random_range(0..3)
            ),
            false => rng.random_range(1..40).to_string(),
        };
        match rng.random_range(0..100) {
            0..50 => format!(
                "INSERT INTO nests VALUES (NULL, '{name}', '{site}', '{mass} g', '{note}');"
            ),
            50..68 => format!("UPDATE nests SET note = '{note}' WHERE fid = {nest};"),
            68..73 => format!(
                "UPDATE nests SET site = '{note}' || hex(zeroblob(5000)) WHERE fid = {nest};"
            ),
            73..85 => format!(
                "INSERT INTO visits SELECT NULL, fid, '{note}' FROM nests WHERE fid = {nest};"
            ),
            85..92 => format!(
                "DELETE FROM visits WHERE nest = {nest}; DELETE FROM nests WHERE fid = {nest};"
            ),
            92..98 => format!("INSERT INTO remarks VALUES ('{note}');"),
            _ => "VACUUM;".to_owned(),
        }
    });
    execute_sql(content, &String::from_iter(statements))
}

fn execute_sql(content: &[u8], sql: &str) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("edited");
    fs::write(&path, content).unwrap();
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection
        .execute_batch("PRAGMA synchronous = OFF")
        .unwrap();
    connection.execute_batch(sql).unwrap();
    drop(connection);
    fs::read(path).unwrap()
}
