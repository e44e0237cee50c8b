//! Finds the updates of a database that give a key to another row.
//!
//! An application that has a database open may hold the key of a row, and later write to that key. The
//! version graph cannot show that a user replaced a database or one of its tables, so the rows decide.

use std::collections::{BTreeMap, HashMap};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::sqlite::{Pages, RangeReader, is_derived_table, iter_cells, parse_integer};

/// The most rows of one table that are held in memory for the comparison.
const MAX_ROW_COUNT: usize = 2 << 20;

/// Returns whether updating the database `old` to `new` may give a key to another row, now or at a later
/// insert. It also returns true if either cannot be read. That is the case if:
///
/// - several cells of a row with an `INTEGER PRIMARY KEY` differ, and they are more than half of its cells;
/// - a table with `AUTOINCREMENT` gets a row with a key that it has used before, or its sequence decreases.
///
/// `is_page_changed` returns whether the page at an offset may differ. No other leaf page is read.
pub fn may_reuse_keys(
    old: RangeReader,
    new: RangeReader,
    is_page_changed: &dyn Fn(u64) -> bool,
) -> bool {
    find_reused_key(old, new, is_page_changed).unwrap_or(true)
}

fn find_reused_key(
    old: RangeReader,
    new: RangeReader,
    is_page_changed: &dyn Fn(u64) -> bool,
) -> Option<bool> {
    let (mut old, mut new) = (Pages::open(old)?, Pages::open(new)?);
    let (old_tables, new_tables) = (old.list_tables()?, new.list_tables()?);
    let old_sequences = read_sequences(&mut old, &old_tables)?;
    let new_sequences = read_sequences(&mut new, &new_tables)?;
    let mut has_reused_key = false;
    for (table, old_root) in (old_tables.iter()).filter(|(table, _)| !is_derived_table(table)) {
        let old_sequence = old_sequences.get(table).copied();
        if has_reused_key || new_sequences.get(table).copied() < old_sequence {
            return Some(true);
        }
        let Some(new_root) = new_tables.get(table) else {
            continue;
        };
        let (old_leaves, new_leaves) = (old.list_leaves(*old_root)?, new.list_leaves(*new_root)?);
        let changed_leaves = Vec::from_iter(old_leaves.intersection(&new_leaves).filter(|leaf| {
            is_page_changed((**leaf as u64).saturating_sub(1) * old.page_bytes as u64)
                && (old.read_page(**leaf)).is_none_or(|page| new.read_page(**leaf) != Some(page))
        }));
        let mut old_rows = HashMap::new();
        for leaf in (old_leaves.difference(&new_leaves)).chain(changed_leaves.iter().copied()) {
            old.visit_tree(*leaf, &mut |key, payload| {
                old_rows.insert(key, hash_cells(payload));
            })?;
            if old_rows.len() > MAX_ROW_COUNT {
                return None;
            }
        }
        for leaf in new_leaves.difference(&old_leaves).chain(changed_leaves) {
            new.visit_tree(*leaf, &mut |key, payload| {
                has_reused_key |= match old_rows.get(&key) {
                    // An `INTEGER PRIMARY KEY` is stored as NULL. SQLite keeps no other rowid stable.
                    Some(old_cells) => {
                        (old_sequence.is_some() || old_cells.first() == Some(&None))
                            && is_other_row(old_cells, &hash_cells(payload))
                    }
                    None => old_sequence.is_some_and(|sequence| key <= sequence),
                };
            })?;
        }
    }
    Some(has_reused_key)
}

/// Returns the highest key so far of each table with `AUTOINCREMENT` that has had a row.
fn read_sequences(
    pages: &mut Pages,
    tables: &BTreeMap<Vec<u8>, usize>,
) -> Option<BTreeMap<Vec<u8>, i64>> {
    let (mut sequences, decode_text) = (BTreeMap::new(), pages.create_text_decoder());
    if let Some(root) = tables.get(&b"sqlite_sequence"[..]) {
        pages.visit_tree(*root, &mut |_, payload| {
            let (table, sequence) = match Vec::from_iter(iter_cells(payload).take(2))[..] {
                [Some((_, table)), Some((1..=6, bytes))] => (table, parse_integer(bytes) as i64),
                // Serial type 9 is the integer 1.
                [Some((_, table)), Some((9, _))] => (table, 1),
                _ => return,
            };
            sequences.insert(decode_text(table), sequence);
        })?;
    }
    Some(sequences)
}

/// Returns a hash of each cell of the row `payload`. NULL is `None`.
fn hash_cells(payload: &[u8]) -> Vec<Option<u32>> {
    let hash_cell = |(serial_type, bytes)| xxh3_64_with_seed(bytes, serial_type) as u32;
    iter_cells(payload)
        .map(|cell| cell.map(hash_cell))
        .collect()
}

fn is_other_row(old_cells: &[Option<u32>], new_cells: &[Option<u32>]) -> bool {
    let cells = (old_cells.iter().enumerate()).filter(|(_, cell)| cell.is_some());
    let changed_cells =
        (cells.clone()).filter(|(column, cell)| new_cells.get(*column) != Some(cell));
    changed_cells.count() > (cells.count() / 2).max(1)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::{origin::tests::build_database, read_slice_range};

    const SCHEMA: &str = "
        CREATE TABLE birds (id INTEGER PRIMARY KEY AUTOINCREMENT, species, count, note);
        CREATE TABLE sites (id INTEGER PRIMARY KEY, name, area);
        CREATE TABLE counters (id INTEGER PRIMARY KEY, value);
        CREATE TABLE sensors (name PRIMARY KEY, value, time);
        CREATE TABLE codes (name PRIMARY KEY, value) WITHOUT ROWID;
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900)
        INSERT INTO birds SELECT i, 'gannet', i, zeroblob(i * 5) FROM n;
        DELETE FROM birds WHERE id IN (7, 900);
        INSERT INTO sites VALUES (1, 'north', 5), (2, 'south', 6);
        INSERT INTO counters VALUES (1, 5);
        INSERT INTO sensors VALUES ('wind', 5, 6);
        INSERT INTO codes VALUES ('a', 5)";

    /// Returns [`may_reuse_keys`], and the number of reads.
    fn compare_databases(old: &[u8], new: &[u8]) -> (bool, usize) {
        let read_count = Cell::new(0);
        let read_range = |content, offset, buffer: &mut [u8]| {
            read_count.set(read_count.get() + 1);
            read_slice_range(content, offset, buffer)
        };
        let result = may_reuse_keys(
            &|offset, buffer| read_range(old, offset, buffer),
            &|offset, buffer| read_range(new, offset, buffer),
            &|offset| {
                let range = offset as usize..offset as usize + 4096;
                old.get(range.clone()) != new.get(range)
            },
        );
        (result, read_count.get())
    }

    #[test]
    fn only_an_update_that_may_give_a_key_to_another_row_is_reported() {
        let old = build_database(&[SCHEMA]);
        for (statement, expected) in [
            ("INSERT INTO birds VALUES (NULL, 'tern', 3, '')", false),
            ("UPDATE birds SET count = count + 1", false),
            ("DELETE FROM birds WHERE id % 2; VACUUM", false),
            ("DELETE FROM birds; DELETE FROM sites", false),
            (
                "ALTER TABLE sites ADD a; ALTER TABLE sites ADD b; UPDATE sites SET a = 2, b = 3",
                false,
            ),
            (
                "UPDATE counters SET value = 6; UPDATE codes SET value = 6",
                false,
            ),
            ("UPDATE sensors SET value = 7, time = 8", false),
            (
                "REPLACE INTO birds VALUES (450, 'tern', 3, zeroblob(2250))",
                true,
            ),
            ("INSERT INTO birds VALUES (7, 'tern', 3, '')", true),
            ("INSERT INTO birds VALUES (900, 'tern', 3, '')", true),
            ("UPDATE sqlite_sequence SET seq = 899", true),
            ("DROP TABLE birds", true),
            (
                "DELETE FROM sites; INSERT INTO sites VALUES (NULL, 'east', 7)",
                true,
            ),
        ] {
            let (actual, _) = compare_databases(&old, &build_database(&[SCHEMA, statement]));
            assert_eq!(actual, expected, "{statement}");
        }
    }

    #[test]
    fn unchanged_leaves_are_not_read() {
        let [old, new] = ["", "UPDATE birds SET count = 3 WHERE id = 450"]
            .map(|statement| build_database(&[SCHEMA, statement]));
        let (_, read_count) = compare_databases(&old, &new);
        assert!(
            old.len() > 500 * 4096 && read_count < 50,
            "{read_count} reads"
        );
    }

    #[test]
    fn damaged_database_is_compared_or_reported() {
        let old = build_database(&[
            "PRAGMA page_size = 512; CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT, a)",
            "INSERT INTO t (a) VALUES (zeroblob(900)), (zeroblob(400)), (zeroblob(400))",
        ]);
        let mut reported_count = 0;
        for offset in 0..old.len() {
            for byte in [0, 1, 2, 5, 0x7f, 0xff] {
                let mut new = old.clone();
                new[offset] = byte;
                reported_count += usize::from(compare_databases(&old, &new).0);
                compare_databases(&new, &old);
            }
        }
        assert!(reported_count > 100, "{reported_count}");
    }
}
