//! Finds the updates of a database that give a key to another row.
//!
//! An application that has a database open may hold the key of a row, and later write to that key. The
//! version graph cannot show that a user replaced a database or one of its tables, so the rows decide.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    num::NonZeroU64,
};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::sqlite::{Pages, RangeReader, is_derived_table, iter_cells, parse_integer};

/// The most rows of one table that are held in memory for the comparison.
const MAX_ROW_COUNT: usize = 2 << 20;

/// The hash of a value, or `None` for NULL. The lowest bit is set for a text or a blob.
type CellHash = Option<NonZeroU64>;

/// A row in a changed page of the old database.
struct OldRow {
    cells: Vec<CellHash>,
    change: RowChange,
}

/// What the new database has under the key of an [`OldRow`].
enum RowChange {
    Removed,
    Unchanged,
    Updated(Vec<CellHash>),
}

/// Returns whether updating the database `old` to `new` may give a key to another row, now or at a later
/// insert. It also returns true if either cannot be read. That is the case if:
///
/// - several cells of a row with an `INTEGER PRIMARY KEY` differ, and they are more than half of its cells;
/// - a row moves to the key of another one, as [`has_moved_row`] decides;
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
                let (cells, change) = (hash_cells(payload), RowChange::Removed);
                old_rows.insert(key, OldRow { cells, change });
            })?;
            if old_rows.len() > MAX_ROW_COUNT {
                return None;
            }
        }
        for leaf in new_leaves.difference(&old_leaves).chain(changed_leaves) {
            new.visit_tree(*leaf, &mut |key, payload| {
                let Some(row) = old_rows.get_mut(&key) else {
                    has_reused_key |= old_sequence.is_some_and(|sequence| key <= sequence);
                    return;
                };
                // An `INTEGER PRIMARY KEY` is stored as NULL. SQLite keeps no other rowid stable.
                let has_key = old_sequence.is_some() || row.cells.first() == Some(&None);
                let cells = hash_cells(payload);
                has_reused_key |= has_key && is_other_row(&row.cells, &cells);
                // Rewriting a row stores a NULL for each column that was added since.
                let is_equal =
                    iter_identifiers(&cells).last() == iter_identifiers(&row.cells).last();
                row.change = match has_key && !is_equal {
                    true => RowChange::Updated(cells),
                    false => RowChange::Unchanged,
                };
            })?;
        }
        has_reused_key = has_reused_key || has_moved_row(&old_rows);
    }
    Some(has_reused_key)
}

/// Returns the highest key so far of each table with `AUTOINCREMENT` that has had a row.
pub(crate) fn read_sequences(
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

/// Returns whether one of `rows` has moved to the key of another, as after an import that added or removed a row.
///
/// Either a whole row has moved, or two texts or blobs of one column have, which allows for a column that
/// changed in every row. Only a value that a single old row had identifies that row.
fn has_moved_row(rows: &HashMap<i64, OldRow>) -> bool {
    // By column and value, the number of old rows that had it, and whether one has lost it.
    let mut written_values = HashMap::new();
    for row in rows.values() {
        if let RowChange::Updated(cells) = &row.change {
            let values = iter_identifiers(cells).filter(|value| !has_identifier(&row.cells, value));
            written_values.extend(values.map(|value| (value, (0_u32, false))));
        }
    }
    for row in rows.values() {
        for value in iter_identifiers(&row.cells) {
            if let Some((row_count, is_lost)) = written_values.get_mut(&value) {
                *row_count += 1;
                *is_lost = match &row.change {
                    RowChange::Removed => true,
                    RowChange::Unchanged => false,
                    RowChange::Updated(cells) => !has_identifier(cells, &value),
                };
            }
        }
    }
    let mut columns = HashSet::new();
    (written_values
        .into_iter()
        .filter(|(_, state)| *state == (1, true)))
    .any(|((column, _), _)| column.is_none() || !columns.insert(column))
}

/// Iterates over each text or blob of `cells` with its column, and over the hash of all cells with none.
fn iter_identifiers(cells: &[CellHash]) -> impl Iterator<Item = (Option<usize>, u64)> {
    let values =
        (cells.iter().enumerate()).filter_map(|(column, cell)| Some((column, (*cell)?.get())));
    let row_hash = (values.clone()).fold(0, |hash: u64, (column, value)| {
        hash.wrapping_add(xxh3_64_with_seed(&value.to_le_bytes(), column as u64))
    });
    let texts = values.filter(|(_, value)| value & 1 == 1);
    (texts.map(|(column, value)| (Some(column), value))).chain([(None, row_hash)])
}

/// Returns whether the text or blob `identifier` is in its column of `cells`. The cells of an update never have
/// the hash of all cells of the other side.
fn has_identifier(cells: &[CellHash], (column, value): &(Option<usize>, u64)) -> bool {
    column.is_some_and(|column| cells.get(column) == Some(&NonZeroU64::new(*value)))
}

/// Returns a hash of each cell of the row `payload`.
fn hash_cells(payload: &[u8]) -> Vec<CellHash> {
    let hash_cell = |(serial_type, bytes)| {
        NonZeroU64::new(
            xxh3_64_with_seed(bytes, serial_type) << 2 | 2 | u64::from(serial_type >= 12),
        )
    };
    iter_cells(payload)
        .map(|cell| cell.and_then(hash_cell))
        .collect()
}

fn is_other_row(old_cells: &[CellHash], new_cells: &[CellHash]) -> bool {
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
        CREATE TABLE rings (id INTEGER PRIMARY KEY, ring, species, colony, state, day, count);
        INSERT INTO rings SELECT id, 'R' || id, 'gannet', 'Ailsa', iif(id = 1, 'nesting', 'alive'), 1, 1
        FROM birds LIMIT 4;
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
                "UPDATE rings SET state = 'dead', day = 2 WHERE id = 3",
                false,
            ),
            (
                "UPDATE rings SET day = id; DELETE FROM rings WHERE id = 2",
                false,
            ),
            (
                "UPDATE rings SET state = iif(id = 2, 'nesting', 'alive')",
                false,
            ),
            ("UPDATE rings SET ring = 'R4' WHERE id = 3", false),
            (
                "DELETE FROM rings WHERE id = 3; UPDATE rings SET id = 3 WHERE id = 4",
                true,
            ),
            (
                "UPDATE rings SET ring = 'R' || (id - 1), state = 'alive'",
                true,
            ),
            ("UPDATE rings SET ring = 'R' || (id + 1), day = 2", true),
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
