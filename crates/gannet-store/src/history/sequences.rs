//! The index from a branch and a sequence number to a segment.
//!
//! A branch's latest keys are in its row of `branches`, which an append changes anyway. They move to
//! the `sequences` table together, so that few appends read and write a page of that large table.

use gannet_core::{
    BranchIndex, RepositoryId, SegmentEntry,
    codec::{Reader, Writer},
};
use rusqlite::{Connection, OptionalExtension};

use super::index::{get_entry, report_damage};
use crate::StoreError;

/// The most keys in a branch's row.
const MAX_RECENT_KEYS: usize = 16;

/// A segment's last sequence number and its position.
type Key = (u64, u64);

/// Indexes `entry`, which extends its branch, and creates the branch's row if it is new.
pub fn insert_entry(
    connection: &Connection,
    repository: &RepositoryId,
    number: u64,
    entry: &SegmentEntry,
) -> Result<(), StoreError> {
    let (_, mut keys) = get_recent_keys(connection, repository, entry.branch)?.unwrap_or_default();
    if keys.len() == MAX_RECENT_KEYS {
        let mut insert =
            connection.prepare_cached("INSERT INTO sequences VALUES (?1, ?2, ?3, ?4)")?;
        for (last_sequence, position) in keys.drain(..) {
            insert.execute((number, entry.branch, last_sequence, position))?;
        }
    }
    keys.push((entry.last_sequence, entry.position));
    let mut encoded = Vec::new();
    encoded.write_list(&keys, |writer, (last_sequence, position)| {
        writer.write_varint(*last_sequence);
        writer.write_varint(*position);
    });
    connection
        .prepare_cached("INSERT INTO branches VALUES (?1, ?2, NULL, ?3) ON CONFLICT DO UPDATE SET recent_sequences = ?3")?
        .execute((number, entry.branch, encoded))?;
    Ok(())
}

/// Returns the first entry of `branch` whose last sequence number is at least `sequence`.
pub fn find_entry(
    connection: &Connection,
    repository: &RepositoryId,
    branch: BranchIndex,
    sequence: u64,
) -> Result<Option<SegmentEntry>, StoreError> {
    // The keys have no checksum, but the entry that they lead to has.
    let read_entry = |position| match get_entry(connection, repository, position)? {
        entry if entry.branch == branch && entry.last_sequence >= sequence => Ok(entry),
        _ => Err(report_damage(repository)),
    };
    let (number, keys) = get_recent_keys(connection, repository, branch)?.unwrap_or_default();
    let Some((_, position)) = keys.into_iter().find(|key| key.0 >= sequence) else {
        return Ok(None);
    };
    let recent = read_entry(position)?;
    if recent.first_sequence <= sequence {
        return Ok(Some(recent));
    }
    let mut statement = connection.prepare_cached(
        "SELECT position FROM sequences WHERE repository = ?1 AND branch = ?2 AND last_sequence >= ?3 ORDER BY last_sequence LIMIT 1",
    )?;
    let position = statement
        .query_row((number, branch, sequence), |row| row.get(0))
        .optional()?;
    position.map_or(Ok(recent), read_entry).map(Some)
}

/// Returns the repository's number and the keys in the branch's row.
fn get_recent_keys(
    connection: &Connection,
    repository: &RepositoryId,
    branch: BranchIndex,
) -> Result<Option<(u64, Vec<Key>)>, StoreError> {
    let mut statement = connection.prepare_cached(
        "SELECT repository, recent_sequences FROM branches
         WHERE repository = (SELECT number FROM repositories WHERE id = ?1) AND ordinal = ?2",
    )?;
    let row = statement.query_row((&repository.0, branch), |row| {
        Ok((row.get(0)?, row.get::<_, Vec<u8>>(1)?))
    });
    let Some((number, encoded)) = row.optional()? else {
        return Ok(None);
    };
    let read_key = |reader: &mut Reader| Ok((reader.read_sequence()?, reader.read_sequence()?));
    let keys = Reader::new(encoded).read_list("key count", MAX_RECENT_KEYS, read_key);
    Ok(Some((number, keys.map_err(|_| report_damage(repository))?)))
}
