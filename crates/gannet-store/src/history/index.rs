//! The history index. SQLite has no page checksums, so each value carries one that also covers its key.

use std::ops::Range;

use gannet_core::{
    BlockId, Branch, BranchIndex, Checkpoint, Encoded, MembershipRecord, OperationId, PeerKey,
    RepositoryId, RepositoryState, SegmentEntry, StateUpdate, Totals,
    codec::{DecodeError, Reader, Writer},
};
use rusqlite::{Connection, OptionalExtension, params};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::StoreError;

pub const SCHEMA: &str = "
    CREATE TABLE log_length (only_row INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE repositories (id BLOB PRIMARY KEY, number INTEGER NOT NULL) WITHOUT ROWID;
    CREATE TABLE segments (
        repository INTEGER NOT NULL, position INTEGER NOT NULL, value BLOB NOT NULL,
        PRIMARY KEY (repository, position)) WITHOUT ROWID;
    CREATE TABLE sequences (
        repository INTEGER NOT NULL, branch INTEGER NOT NULL, last_sequence INTEGER NOT NULL, position INTEGER NOT NULL,
        PRIMARY KEY (repository, branch, last_sequence)) WITHOUT ROWID;
    CREATE TABLE branches (
        repository INTEGER NOT NULL, ordinal INTEGER NOT NULL, value BLOB, recent_sequences BLOB NOT NULL,
        PRIMARY KEY (repository, ordinal)) WITHOUT ROWID;
    CREATE TABLE membership (
        repository INTEGER NOT NULL, ordinal INTEGER NOT NULL, value BLOB NOT NULL,
        PRIMARY KEY (repository, ordinal)) WITHOUT ROWID;
    CREATE TABLE roots (
        repository INTEGER NOT NULL, root BLOB NOT NULL, position INTEGER NOT NULL,
        PRIMARY KEY (repository, root)) WITHOUT ROWID;
    CREATE INDEX roots_by_position ON roots (repository, position);
    CREATE TABLE checkpoints (
        repository BLOB NOT NULL, remote BLOB NOT NULL, value BLOB NOT NULL,
        PRIMARY KEY (repository, remote)) WITHOUT ROWID;
    CREATE TABLE orphans (
        repository BLOB NOT NULL, missing BLOB NOT NULL, start INTEGER NOT NULL, end INTEGER NOT NULL,
        PRIMARY KEY (repository, missing, start)) WITHOUT ROWID;
";

const CHECKSUM_BYTES: usize = 4;
/// The key of a repository's summary in `segments`. It follows the last segment, so an append changes both in one page.
const SUMMARY_POSITION: i64 = i64::MAX;

/// Selects the rows of the repository whose id is the first parameter.
macro_rules! select_rows {
    ($columns:literal, $table:literal, $condition:literal) => {
        concat!(
            "SELECT ",
            $columns,
            " FROM ",
            $table,
            " WHERE repository = (SELECT number FROM repositories WHERE id = ?1) ",
            $condition
        )
    };
}

/// A repository's row: what a cached state is checked against, and how many rows a load must find.
#[derive(Clone, Copy, Debug, Default)]
pub struct RepositoryRow {
    /// The short key of the repository's other rows, from 1.
    pub number: u64,
    pub totals: Totals,
    pub branch_count: u64,
    pub record_count: u64,
}

/// A segment's entry, and the range of its frame in the log.
#[derive(Clone, Debug)]
pub struct SegmentRow {
    pub entry: SegmentEntry,
    pub range: Range<u64>,
}

/// The indexed length of the log.
struct LogLength(u64);

pub fn get_log_length(connection: &Connection) -> Result<u64, StoreError> {
    let value = connection
        .prepare_cached("SELECT value FROM log_length")?
        .query_row([], |row| row.get(0));
    value.optional()?.map_or(Ok(0), |value| {
        Ok(unseal::<LogLength>(value, &RepositoryId::ZERO, 0)?.0)
    })
}

pub fn set_log_length(connection: &Connection, length: u64) -> Result<(), StoreError> {
    let value = seal(&LogLength(length), &RepositoryId::ZERO, 0);
    connection
        .prepare_cached("REPLACE INTO log_length VALUES (0, ?1)")?
        .execute([value])?;
    Ok(())
}

/// Returns up to `limit` repository ids, from the first that is not below `prefix`.
pub fn list_repositories(
    connection: &Connection,
    prefix: &[u8],
    limit: usize,
) -> Result<Vec<RepositoryId>, StoreError> {
    let summaries = list_summaries(connection, prefix, limit)?;
    Ok(summaries.into_iter().map(|(id, _)| id).collect())
}

/// As [`list_repositories`], with the summary of each.
pub fn list_summaries(
    connection: &Connection,
    prefix: &[u8],
    limit: usize,
) -> Result<Vec<(RepositoryId, RepositoryRow)>, StoreError> {
    let mut statement =
        connection.prepare_cached("SELECT id FROM repositories WHERE id >= ?1 ORDER BY id")?;
    let rows = statement.query_and_then([prefix], |row| {
        let repository = RepositoryId(row.get(0)?);
        // The summary's checksum covers the id.
        get_summary(connection, &repository)?
            .map(|summary| (repository, summary))
            .ok_or_else(|| report_damage(&repository))
    })?;
    rows.take(limit).collect()
}

pub fn get_summary(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<Option<RepositoryRow>, StoreError> {
    let mut statement = connection.prepare_cached(
        "SELECT (SELECT value FROM segments WHERE repository = number AND position = ?2), number FROM repositories WHERE id = ?1",
    )?;
    let row = statement
        .query_row((&repository.0, SUMMARY_POSITION), |row| {
            Ok((row.get(0)?, row.get(1)?))
        })
        .optional()?;
    row.map(|(value, number)| unseal(value, repository, number))
        .transpose()
}

pub fn put_summary(
    connection: &Connection,
    repository: &RepositoryId,
    summary: &RepositoryRow,
) -> Result<(), StoreError> {
    connection
        .prepare_cached(
            "INSERT INTO segments VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET value = ?3",
        )?
        .execute((
            summary.number,
            SUMMARY_POSITION,
            seal(summary, repository, summary.number),
        ))?;
    Ok(())
}

/// Gives `repository` a number that no segment has. The caller inserts a segment next.
pub fn insert_repository(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<u64, StoreError> {
    let mut statement = connection.prepare_cached(
        "INSERT INTO repositories SELECT ?1, ifnull(max(repository), 0) + 1 FROM segments RETURNING number",
    )?;
    Ok(statement.query_row([&repository.0], |row| row.get(0))?)
}

pub fn load_state(
    connection: &Connection,
    repository: &RepositoryId,
    summary: &RepositoryRow,
) -> Result<RepositoryState, StoreError> {
    let branches = "SELECT value FROM branches WHERE repository = ?1 ORDER BY ordinal";
    let records = "SELECT value FROM membership WHERE repository = ?1 ORDER BY ordinal";
    let mut state = RepositoryState::new(*repository);
    state.apply(StateUpdate {
        totals: summary.totals,
        branches: (0..)
            .zip(load_list(
                connection,
                branches,
                repository,
                summary.number,
                summary.branch_count,
            )?)
            .collect(),
        records: load_list(
            connection,
            records,
            repository,
            summary.number,
            summary.record_count,
        )?,
    })?;
    Ok(state)
}

pub fn put_branch(
    connection: &Connection,
    repository: &RepositoryId,
    number: u64,
    index: BranchIndex,
    branch: &Branch,
) -> Result<(), StoreError> {
    let value = seal(branch, repository, index.into());
    connection
        .prepare_cached("UPDATE branches SET value = ?3 WHERE repository = ?1 AND ordinal = ?2")?
        .execute((number, index, value))?;
    Ok(())
}

pub fn insert_record(
    connection: &Connection,
    repository: &RepositoryId,
    number: u64,
    ordinal: u64,
    record: &MembershipRecord,
) -> Result<(), StoreError> {
    let value = seal(record, repository, ordinal);
    connection
        .prepare_cached("INSERT INTO membership VALUES (?1, ?2, ?3)")?
        .execute((number, ordinal, value))?;
    Ok(())
}

pub fn insert_segment(
    connection: &Connection,
    repository: &RepositoryId,
    number: u64,
    row: &SegmentRow,
) -> Result<(), StoreError> {
    let position = row.entry.position;
    connection
        .prepare_cached("INSERT INTO segments VALUES (?1, ?2, ?3)")?
        .execute((number, position, seal(row, repository, position)))?;
    Ok(())
}

/// Returns the entry at `position`, which must be stored.
pub fn get_entry(
    connection: &Connection,
    repository: &RepositoryId,
    position: u64,
) -> Result<SegmentEntry, StoreError> {
    let row = list_rows(connection, repository, position.saturating_sub(1), 1)?.pop();
    row.map(|row| row.entry)
        .ok_or_else(|| report_damage(repository))
}

/// Returns up to `limit` rows above the position `after`. A row that is out of place fails its checksum.
pub fn list_rows(
    connection: &Connection,
    repository: &RepositoryId,
    after: u64,
    limit: usize,
) -> Result<Vec<SegmentRow>, StoreError> {
    let after = after.min(gannet_core::MAX_SEQUENCE);
    let mut statement = connection.prepare_cached(select_rows!(
        "value",
        "segments",
        "AND position > ?2 AND position < ?3 ORDER BY position"
    ))?;
    let values = statement
        .query_map((&repository.0, after, SUMMARY_POSITION), |row| row.get(0))?
        .take(limit);
    values
        .zip(after + 1..)
        .map(|(value, position)| unseal(value?, repository, position))
        .collect()
}

pub fn insert_root(
    connection: &Connection,
    number: u64,
    root: &BlockId,
    position: u64,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("INSERT OR IGNORE INTO roots VALUES (?1, ?2, ?3)")?
        .execute((number, &root.0, position))?;
    Ok(())
}

pub fn find_root(
    connection: &Connection,
    repository: &RepositoryId,
    root: &BlockId,
) -> Result<Option<u64>, StoreError> {
    let mut statement =
        connection.prepare_cached(select_rows!("position", "roots", "AND root = ?2"))?;
    Ok(statement
        .query_row((&repository.0, &root.0), |row| row.get(0))
        .optional()?)
}

pub fn list_roots(
    connection: &Connection,
    repository: &RepositoryId,
    after_position: u64,
    limit: usize,
) -> Result<Vec<(u64, BlockId)>, StoreError> {
    let mut statement = connection.prepare_cached(select_rows!(
        "position, root",
        "roots",
        "AND position > ?2 ORDER BY position"
    ))?;
    let mut roots: Vec<(u64, BlockId)> = Vec::new();
    let parameters = (&repository.0, after_position.min(gannet_core::MAX_SEQUENCE));
    for row in statement.query_map(parameters, |row| Ok((row.get(0)?, BlockId(row.get(1)?))))? {
        let (position, root) = row?;
        if roots.len() >= limit && roots.last().is_none_or(|last| last.0 != position) {
            break;
        }
        roots.push((position, root));
    }
    Ok(roots)
}

pub fn get_checkpoint(
    connection: &Connection,
    remote: &PeerKey,
    repository: &RepositoryId,
) -> Result<Checkpoint, StoreError> {
    let mut statement = connection
        .prepare_cached("SELECT value FROM checkpoints WHERE repository = ?1 AND remote = ?2")?;
    let value = statement
        .query_row([&repository.0, &remote.0], |row| row.get(0))
        .optional()?;
    value.map_or(Ok(Checkpoint::default()), |value| {
        unseal(value, repository, hash_key(&remote.0))
    })
}

pub fn put_checkpoint(
    connection: &Connection,
    remote: &PeerKey,
    repository: &RepositoryId,
    checkpoint: &Checkpoint,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("INSERT INTO checkpoints VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET value = ?3 WHERE value != ?3")?
        .execute((&repository.0, &remote.0, seal(checkpoint, repository, hash_key(&remote.0))))?;
    Ok(())
}

pub fn list_remotes(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<Vec<PeerKey>, StoreError> {
    let mut statement =
        connection.prepare_cached("SELECT remote FROM checkpoints WHERE repository = ?1")?;
    let rows = statement.query_map([&repository.0], |row| row.get(0).map(PeerKey))?;
    Ok(rows.collect::<Result<_, _>>()?)
}

/// Returns the keys of all checkpoints.
pub fn list_checkpoints(
    connection: &Connection,
) -> Result<Vec<(PeerKey, RepositoryId)>, StoreError> {
    let mut statement = connection.prepare("SELECT remote, repository FROM checkpoints")?;
    let rows = statement.query_map([], |row| {
        Ok((PeerKey(row.get(0)?), RepositoryId(row.get(1)?)))
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

/// Records that the segment at `range` waits for the operation `missing`, which damage took.
/// An empty `range` records only that `missing` was the tip of a branch.
pub fn insert_orphan(
    connection: &Connection,
    repository: &RepositoryId,
    missing: &OperationId,
    range: &Range<u64>,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("REPLACE INTO orphans VALUES (?1, ?2, ?3, ?4)")?
        .execute(params![repository.0, missing.0, range.start, range.end])?;
    Ok(())
}

/// Removes and returns the segments that waited for `missing`.
pub fn take_orphans(
    connection: &Connection,
    repository: &RepositoryId,
    missing: &OperationId,
) -> Result<Vec<Range<u64>>, StoreError> {
    let mut statement = connection.prepare_cached(
        "DELETE FROM orphans WHERE repository = ?1 AND missing = ?2 RETURNING start, end",
    )?;
    let rows = statement.query_map([&repository.0, &missing.0], |row| {
        Ok(row.get(0)?..row.get(1)?)
    })?;
    let mut ranges: Vec<Range<u64>> = rows.collect::<Result<_, _>>()?;
    ranges.retain(|range| !range.is_empty());
    Ok(ranges)
}

/// Returns each missing operation of `repository` with the range of a segment that waits for it.
pub fn list_orphans(
    connection: &Connection,
    repository: &RepositoryId,
) -> Result<Vec<(OperationId, Range<u64>)>, StoreError> {
    let mut statement = connection
        .prepare_cached("SELECT missing, start, end FROM orphans WHERE repository = ?1")?;
    let rows = statement.query_map([&repository.0], |row| {
        Ok((OperationId(row.get(0)?), row.get(1)?..row.get(2)?))
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

pub fn has_orphans(connection: &Connection, repository: &RepositoryId) -> Result<bool, StoreError> {
    Ok(connection
        .prepare_cached("SELECT 1 FROM orphans WHERE repository = ?1")?
        .exists([&repository.0])?)
}

pub fn count_orphans(connection: &Connection) -> Result<u64, StoreError> {
    Ok(connection.query_row(
        "SELECT count(*) FROM orphans WHERE start < end",
        [],
        |row| row.get(0),
    )?)
}

pub fn report_damage(repository: &RepositoryId) -> StoreError {
    StoreError::from_damage(format!(
        "the index of repository {repository} has a wrong or missing row"
    ))
}

/// Loads the `count` values that `query` selects, whose ordinals start at 0.
fn load_list<T: Encoded>(
    connection: &Connection,
    query: &str,
    repository: &RepositoryId,
    number: u64,
    count: u64,
) -> Result<Vec<T>, StoreError> {
    let mut statement = connection.prepare_cached(query)?;
    let values = statement.query_map([number], |row| row.get(0))?.zip(0..);
    let items: Vec<T> = values
        .map(|(value, ordinal)| unseal(value?, repository, ordinal))
        .collect::<Result<_, _>>()?;
    if items.len() as u64 != count {
        return Err(report_damage(repository));
    }
    Ok(items)
}

/// Encodes `value` and appends its checksum.
pub fn seal(value: &impl Encoded, repository: &RepositoryId, key: u64) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    value.write(&mut bytes);
    let checksum = compute_checksum(&bytes, repository, key);
    bytes.write_raw(&checksum);
    bytes
}

pub fn unseal<T: Encoded>(
    mut bytes: Vec<u8>,
    repository: &RepositoryId,
    key: u64,
) -> Result<T, StoreError> {
    match bytes.split_last_chunk() {
        Some((value, checksum)) if *checksum == compute_checksum(value, repository, key) => {
            bytes.truncate(value.len());
            T::from_bytes(bytes).map_err(|_| report_damage(repository))
        }
        _ => Err(report_damage(repository)),
    }
}

fn compute_checksum(value: &[u8], repository: &RepositoryId, key: u64) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64_with_seed(value, hash_key(&repository.0).wrapping_add(key)) as u32).to_le_bytes()
}

fn hash_key(key: &[u8; 32]) -> u64 {
    xxh3_64_with_seed(key, 0)
}

impl Encoded for LogLength {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_varint(self.0);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read_varint().map(Self)
    }
}

impl Encoded for RepositoryRow {
    fn write<W: Writer>(&self, writer: &mut W) {
        writer.write_varint(self.number);
        self.totals.write(writer);
        writer.write_varint(self.branch_count);
        writer.write_varint(self.record_count);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            number: reader.read_sequence()?,
            totals: Totals::read(reader)?,
            branch_count: reader.read_sequence()?,
            record_count: reader.read_sequence()?,
        })
    }
}

impl Encoded for SegmentRow {
    fn write<W: Writer>(&self, writer: &mut W) {
        self.entry.write(writer);
        writer.write_varint(self.range.start);
        writer.write_varint(self.range.end - self.range.start);
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        let entry = SegmentEntry::read(reader)?;
        let start = reader.read_bounded("log offset", i64::MAX as u64)?;
        Ok(Self {
            entry,
            range: start..start + reader.read_sequence()?,
        })
    }
}
