//! The tree index's storage: path states in sorted, prefix-compressed pages, one SQLite row each.
//!
//! A row per page instead of per path makes a bulk update cost one write per hundred paths.

use std::{collections::BTreeMap, mem};

use bytes::Bytes;
use gannet_core::codec::{DecodeError, Reader, Writer};
use gannet_store::{StoreError, sqlite::Schema};
use rusqlite::{Connection, OptionalExtension, params};

use super::state::{PathState, read_versions, write_versions};
use crate::{
    CONFLICT_MARKER, ContentRef, Result, TreePath, VersionRef,
    payload::{read_path, write_path},
};

/// The index is derived from the history, so a commit that power loss undoes is simply repeated.
pub(super) const SCHEMA: Schema = Schema {
    version: 1,
    is_durable: false,
    statements: &["
        CREATE TABLE progress (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
        CREATE TABLE pages (
            id INTEGER PRIMARY KEY,
            first_path TEXT NOT NULL UNIQUE,
            changed_position INTEGER NOT NULL,
            flags INTEGER NOT NULL,
            data BLOB NOT NULL
        );
        CREATE INDEX pages_by_position ON pages (changed_position, first_path);
        CREATE INDEX pages_by_flags ON pages (flags, first_path) WHERE flags > 0;
        CREATE TABLE tombstones (path TEXT NOT NULL, max_depth INTEGER NOT NULL, data BLOB NOT NULL);
        CREATE INDEX tombstones_by_path ON tombstones (path, max_depth);
    "],
};

/// A page is split into pages of about this size when it reaches twice as much.
const TARGET_PAGE_BYTES: usize = 6 * 1024;
/// A path with more tombstones has them moved out of its page, so that its state stays small.
const MAX_INLINE_TOMBSTONES: usize = 32;
const CHECKSUM_BYTES: usize = 8;

const FLAG_CONFLICT: u8 = 1;
const FLAG_BLOCKS: u8 = 2;

/// Selects path states.
#[derive(Clone, Copy, Debug)]
pub(super) enum Filter<'a> {
    All,
    /// Those at or below this path.
    Within(&'a TreePath),
    /// Those with a change above this position.
    ChangedAfter(u64),
    /// Those with a conflict, and those that occupy a possible conflict name.
    Conflicts,
    /// Those with a live version in blocks.
    Blocks,
}

/// Reads states for paths that mostly ascend, keeping the last page.
pub(super) struct PageReader<'a> {
    connection: &'a Connection,
    page: Option<Page>,
}

/// The paths from `first_path` up to `next_path`. The first page has an empty `first_path`.
#[derive(Default)]
struct Page {
    first_path: String,
    next_path: Option<String>,
    entries: Vec<PageEntry>,
}

struct PageEntry {
    path: TreePath,
    changed_position: u64,
    flags: u8,
    state: Bytes,
}

impl<'a> Filter<'a> {
    /// Returns the first path that can match, and the first above it that cannot.
    pub fn get_range(&self) -> (&'a str, Option<String>) {
        match *self {
            // `0` is the character after `/`.
            Self::Within(prefix) => (prefix, Some(format!("{prefix}0"))),
            _ => ("", None),
        }
    }

    pub fn matches_state(&self, path: &TreePath, state: &PathState) -> bool {
        self.matches(path, state.changed_position, compute_flags(path, state))
    }

    fn matches(&self, path: &TreePath, changed_position: u64, flags: u8) -> bool {
        match *self {
            Self::All => true,
            Self::Within(prefix) => path.is_within(prefix),
            Self::ChangedAfter(position) => changed_position > position,
            Self::Conflicts => flags & FLAG_CONFLICT != 0,
            Self::Blocks => flags & FLAG_BLOCKS != 0,
        }
    }

    /// Returns the first path of each page that may have a match, ascending.
    fn list_pages(&self, connection: &Connection) -> Result<Vec<String>> {
        let query = |condition: &str, parameters: &[&dyn rusqlite::ToSql]| {
            (connection
                .prepare_cached(&format!("SELECT first_path FROM pages WHERE {condition}"))?)
            .query_map(parameters, |row| row.get(0))?
            .collect::<rusqlite::Result<Vec<String>>>()
        };
        let (start, end) = self.get_range();
        let mut first_paths = match *self {
            Self::All => query("true", &[]),
            Self::Within(_) => query(
                "first_path >= (SELECT max(first_path) FROM pages WHERE first_path <= ?1)
                 AND first_path < ?2",
                &[&start, &end],
            ),
            Self::ChangedAfter(position) => query("changed_position > ?1", &[&(position as i64)]),
            Self::Conflicts => query("flags > 0 AND flags IN (1, 3)", &[]),
            Self::Blocks => query("flags > 0 AND flags IN (2, 3)", &[]),
        }?;
        first_paths.sort_unstable();
        Ok(first_paths)
    }
}

impl<'a> PageReader<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self {
            connection,
            page: None,
        }
    }

    /// Returns the stored state of `path`, which is empty if it has none.
    pub fn read_state(&mut self, path: &str) -> Result<PathState> {
        let page = match self.page.take() {
            Some(page) if page.covers(path) => page,
            _ => Page::load(self.connection, path)?,
        };
        let entries = &self.page.insert(page).entries;
        match entries.binary_search_by(|entry| entry.path.as_str().cmp(path)) {
            Ok(index) => entries[index].decode_state(),
            Err(_) => Ok(PathState::default()),
        }
    }

    /// Returns the tombstones of `path` that were moved out of its page, at least those from `depth`.
    pub fn list_archived_tombstones(&self, path: &str, depth: u64) -> Result<Vec<VersionRef>> {
        let mut statement = (self.connection)
            .prepare_cached("SELECT data FROM tombstones WHERE path = ?1 AND max_depth >= ?2")?;
        let mut versions = Vec::new();
        for data in statement.query_map(params![path, depth as i64], |row| row.get(0))? {
            versions.extend(decode_checked(data?, read_versions)?);
        }
        versions.sort_unstable();
        Ok(versions)
    }
}

/// Iterates over the stored states that match `filter`, in ascending order of path.
pub(super) fn scan_states<'a>(
    connection: &'a Connection,
    filter: Filter<'a>,
) -> Result<impl Iterator<Item = Result<(TreePath, PathState)>> + 'a> {
    let first_paths = filter.list_pages(connection)?.into_iter();
    Ok(first_paths.flat_map(move |first_path| {
        let (entries, error) = match Page::load(connection, &first_path) {
            Ok(page) => (page.entries, None),
            Err(error) => (Vec::new(), Some(Err(error))),
        };
        (entries.into_iter())
            .filter(move |entry| filter.matches(&entry.path, entry.changed_position, entry.flags))
            .map(|entry| entry.decode_state().map(|state| (entry.path, state)))
            .chain(error)
    }))
}

/// Replaces the stored states of the paths in `states`.
pub(super) fn write_states(
    connection: &Connection,
    states: BTreeMap<TreePath, PathState>,
) -> Result<()> {
    let mut states = states.into_iter().peekable();
    while let Some((path, _)) = states.peek() {
        let mut page = Page::load(connection, path)?;
        let mut old_entries = mem::take(&mut page.entries).into_iter().peekable();
        let mut writer = PageWriter::new(connection, page.first_path.clone());
        while let Some((path, mut state)) = states.next_if(|(path, _)| page.covers(path)) {
            while let Some(entry) = old_entries.next_if(|entry| entry.path <= path) {
                if entry.path < path {
                    writer.push(entry)?;
                }
            }
            archive_tombstones(connection, &path, &mut state)?;
            writer.push(PageEntry::new(path, &state))?;
        }
        old_entries.try_for_each(|entry| writer.push(entry))?;
        writer.write_page(writer.entries.len())?;
    }
    Ok(())
}

/// Returns the value that [`write_progress`] stored, decoded by `decode`.
pub(super) fn read_progress<T>(
    connection: &Connection,
    decode: impl FnOnce(&mut Reader) -> Result<T, DecodeError>,
) -> Result<Option<T>> {
    let mut statement = connection.prepare_cached("SELECT data FROM progress")?;
    let data = statement.query_row([], |row| row.get(0)).optional()?;
    data.map(|data| decode_checked(data, decode)).transpose()
}

pub(super) fn write_progress(connection: &Connection, data: Vec<u8>) -> Result<()> {
    let mut statement = connection.prepare_cached("REPLACE INTO progress VALUES (1, ?1)")?;
    statement.execute([append_checksum(data)])?;
    Ok(())
}

pub(super) fn delete_states(connection: &Connection) -> Result<()> {
    Ok(connection.execute_batch("DELETE FROM pages; DELETE FROM tombstones")?)
}

impl Page {
    /// Returns the page that covers `path`. An empty index has one empty page.
    fn load(connection: &Connection, path: &str) -> Result<Self> {
        let mut statement = connection.prepare_cached(
            "SELECT first_path, (SELECT min(first_path) FROM pages WHERE first_path > ?1), data
             FROM pages WHERE first_path <= ?1 ORDER BY first_path DESC LIMIT 1",
        )?;
        let row: Option<(String, Option<String>, Vec<u8>)> = statement
            .query_row([path], |row| row.try_into())
            .optional()?;
        let Some((first_path, next_path, data)) = row else {
            return Ok(Self::default());
        };
        let page = Self {
            entries: decode_checked(data, decode_entries)?,
            first_path,
            next_path,
        };
        let boundary_entries = [page.entries.first(), page.entries.last()];
        match page.covers(path)
            && boundary_entries
                .iter()
                .flatten()
                .all(|e| page.covers(&e.path))
        {
            true => Ok(page),
            false => Err(report_damage("a page has the wrong key").into()),
        }
    }

    fn covers(&self, path: &str) -> bool {
        *self.first_path <= *path && self.next_path.as_deref().is_none_or(|next| path < next)
    }
}

impl PageEntry {
    fn new(path: TreePath, state: &PathState) -> Self {
        let mut encoded = Vec::with_capacity(128);
        state.encode(&mut encoded);
        Self {
            flags: compute_flags(&path, state),
            path,
            changed_position: state.changed_position,
            state: encoded.into(),
        }
    }

    fn decode_state(&self) -> Result<PathState> {
        let state = PathState::decode(Reader::new(self.state.clone()), self.changed_position);
        Ok(state.map_err(report_damage)?)
    }

    fn get_size(&self) -> usize {
        self.path.get_name().len() + self.state.len()
    }
}

/// Writes ascending entries as one or more pages.
struct PageWriter<'a> {
    connection: &'a Connection,
    first_path: String,
    entries: Vec<PageEntry>,
    byte_count: usize,
}

impl<'a> PageWriter<'a> {
    fn new(connection: &'a Connection, first_path: String) -> Self {
        Self {
            connection,
            first_path,
            entries: Vec::new(),
            byte_count: 0,
        }
    }

    fn push(&mut self, entry: PageEntry) -> Result<()> {
        self.byte_count += entry.get_size();
        self.entries.push(entry);
        while self.byte_count > 2 * TARGET_PAGE_BYTES && self.entries.len() > 1 {
            self.write_page(self.entries.len() / 2)?;
        }
        Ok(())
    }

    /// Writes the first `count` entries as a page.
    fn write_page(&mut self, count: usize) -> Result<()> {
        let mut data = Vec::with_capacity(2 * TARGET_PAGE_BYTES);
        let (mut changed_position, mut flags, mut previous_path) = (0, 0, "");
        for entry in &self.entries[..count] {
            write_path(&mut data, &entry.path, previous_path);
            data.write_varint(entry.changed_position);
            data.write_u8(entry.flags);
            data.write_bytes(&entry.state);
            changed_position = entry.changed_position.max(changed_position);
            flags |= entry.flags;
            previous_path = &entry.path;
            self.byte_count -= entry.get_size();
        }
        let mut statement = self.connection.prepare_cached(
            "INSERT INTO pages (first_path, changed_position, flags, data) VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT DO UPDATE SET changed_position = ?2, flags = ?3, data = ?4",
        )?;
        let data = append_checksum(data);
        statement.execute(params![
            self.first_path,
            changed_position as i64,
            flags,
            data
        ])?;
        self.entries.drain(..count);
        if let Some(next) = self.entries.first() {
            self.first_path = next.path.to_string();
        }
        Ok(())
    }
}

fn decode_entries(reader: &mut Reader) -> Result<Vec<PageEntry>, DecodeError> {
    let mut entries = Vec::<PageEntry>::with_capacity(128);
    while !reader.is_empty() {
        let path = read_path(reader, entries.last().map_or("", |entry| &entry.path))?;
        let path = String::from_utf8(path).map_err(|_| DecodeError::InvalidValue {
            field: "path",
            value: entries.len() as u64,
        })?;
        entries.push(PageEntry {
            path: TreePath::new_unchecked(path),
            changed_position: reader.read_varint()?,
            flags: reader.read_u8()?,
            state: reader.read_bytes("state length", reader.len())?,
        });
    }
    Ok(entries)
}

fn archive_tombstones(connection: &Connection, path: &str, state: &mut PathState) -> Result<()> {
    if state.tombstones.len() <= MAX_INLINE_TOMBSTONES {
        return Ok(());
    }
    let tombstones = mem::take(&mut state.tombstones);
    let max_depth = tombstones[tombstones.len() - 1].depth;
    state.archived_depth_bound = state.archived_depth_bound.max(max_depth + 1);
    let mut data = Vec::new();
    write_versions(&mut data, &tombstones);
    let mut statement = connection.prepare_cached("INSERT INTO tombstones VALUES (?1, ?2, ?3)")?;
    statement.execute(params![path, max_depth as i64, append_checksum(data)])?;
    Ok(())
}

fn compute_flags(path: &TreePath, state: &PathState) -> u8 {
    let affects_conflicts =
        state.has_conflict() || (state.is_occupied() && path.get_name().contains(CONFLICT_MARKER));
    let has_blocks = (state.live.iter()).any(|v| matches!(v.content, ContentRef::Blocks(_)));
    (FLAG_CONFLICT * u8::from(affects_conflicts)) | (FLAG_BLOCKS * u8::from(has_blocks))
}

/// SQLite does not detect bit rot in a value, and a wrong state could delete a user's file.
fn append_checksum(mut data: Vec<u8>) -> Vec<u8> {
    let hash = blake3::hash(&data);
    data.extend_from_slice(&hash.as_bytes()[..CHECKSUM_BYTES]);
    data
}

fn decode_checked<T>(
    mut data: Vec<u8>,
    decode: impl FnOnce(&mut Reader) -> Result<T, DecodeError>,
) -> Result<T> {
    let length = data.len().saturating_sub(CHECKSUM_BYTES);
    if blake3::hash(&data[..length]).as_bytes()[..CHECKSUM_BYTES] != data[length..] {
        return Err(report_damage("a checksum does not match").into());
    }
    data.truncate(length);
    Ok(decode(&mut Reader::new(data)).map_err(report_damage)?)
}

fn report_damage(cause: impl std::fmt::Display) -> StoreError {
    StoreError::Damaged {
        description: format!("tree index: {cause}"),
    }
}
