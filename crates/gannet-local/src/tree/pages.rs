//! The tree index's tables: path states in sorted pages, one SQLite row each.
//!
//! A row per page instead of per path makes a bulk update cost one write per thirty paths.

use std::mem;

use gannet_core::codec::{DecodeError, Reader};
use gannet_model::keys::SecretBytes;
use gannet_model::{TreePath, VersionRef};
use gannet_sqlite::Schema;
use rusqlite::{Connection, OptionalExtension, params};

use super::{
    delta::{ChangeBuffer, Merge},
    overlay::States,
    page::{
        Entries, Entry, FLAG_BLOCKS, FLAG_CONFLICT, FLAG_MARKER, append_checksum, compute_flags,
        remove_checksum, report_damage,
    },
    state::{PathState, read_positions, read_versions, write_positions, write_versions},
};
use crate::Result;

/// The index is derived from the history, so a commit that power loss undoes is simply repeated, and
/// an index of another version is rebuilt. Raise the version when the tree's rules or the pages change.
pub(super) const SCHEMA: Schema = Schema {
    first_version: 6,
    migrations: &[],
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
        CREATE TABLE positions (path TEXT NOT NULL, data BLOB NOT NULL);
        CREATE INDEX positions_by_path ON positions (path);
    "],
};

/// A page of between half and all of this size has one 4 KiB SQLite leaf to itself, so changing it writes
/// no overflow page and rebalances no sibling. Only a page of one entry is larger.
const MAX_PAGE_BYTES: usize = 3950;
/// A path with more tombstones, or more earlier positions, has them moved out of its page, so that its state stays small.
const MAX_INLINE_ITEMS: usize = 32;

/// Selects path states.
#[derive(Clone, Copy, Debug)]
pub(super) enum Filter<'a> {
    All,
    /// Those at or below this path.
    Within(&'a TreePath),
    /// Those directly in the directory whose path and trailing separator this is. It is empty for the root.
    Children(&'a str),
    /// Those with a change above this position.
    ChangedAfter(u64),
    /// Those with a conflict, and those that occupy a possible conflict name.
    Conflicts,
    /// Those with a live version in blocks and a change above this position.
    BlocksChangedAfter(u64),
    /// The live directory markers.
    DirectoryMarkers,
}

/// Reads the states of nearby paths, keeping the last page.
pub(super) struct PageReader<'a> {
    pub connection: &'a Connection,
    pub page: Option<Page>,
}

/// The paths from `first_path` up to `next_path`. The first page has an empty `first_path`.
#[derive(Default)]
pub(super) struct Page {
    first_path: String,
    next_path: Option<String>,
    entries: Entries,
}

impl<'a> Filter<'a> {
    /// Returns the first path that can match, and the first above it that cannot.
    pub fn get_range(&self) -> (&'a str, Option<String>) {
        match *self {
            // `0` is the character after `/`.
            Self::Within(prefix) => (prefix, Some(format!("{prefix}0"))),
            Self::Children(prefix) => {
                let directory = prefix.strip_suffix('/');
                (prefix, directory.map(|path| format!("{path}0")))
            }
            _ => ("", None),
        }
    }

    pub fn matches_state(&self, path: &TreePath, state: &PathState) -> bool {
        self.matches(
            path.as_bytes(),
            state.changed_position,
            compute_flags(path, state),
        )
    }

    fn matches(&self, path: &[u8], changed_position: u64, flags: u8) -> bool {
        match *self {
            Self::All => true,
            Self::Within(prefix) => {
                matches!(path.strip_prefix(prefix.as_bytes()), Some([] | [b'/', ..]))
            }
            Self::Children(prefix) => {
                (path.strip_prefix(prefix.as_bytes())).is_some_and(|name| !name.contains(&b'/'))
            }
            Self::ChangedAfter(position) => changed_position > position,
            Self::DirectoryMarkers => flags & FLAG_MARKER != 0,
            Self::Conflicts => flags & FLAG_CONFLICT != 0,
            Self::BlocksChangedAfter(position) => {
                flags & FLAG_BLOCKS != 0 && changed_position > position
            }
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
            Self::All | Self::Children("") => query("true", &[]),
            Self::Within(_) | Self::Children(_) => query(
                "first_path >= (SELECT max(first_path) FROM pages WHERE first_path <= ?1)
                 AND first_path < ?2",
                &[&start, &end],
            ),
            Self::ChangedAfter(position) => query("changed_position > ?1", &[&(position as i64)]),
            Self::DirectoryMarkers => query("flags > 0 AND flags IN (4, 5, 6, 7)", &[]),
            Self::Conflicts => query("flags > 0 AND flags IN (1, 3, 5, 7)", &[]),
            Self::BlocksChangedAfter(0) => query("flags > 0 AND flags IN (2, 3, 6, 7)", &[]),
            Self::BlocksChangedAfter(position) => query(
                "changed_position > ?1 AND flags IN (2, 3, 6, 7)",
                &[&(position as i64)],
            ),
        }?;
        first_paths.sort_unstable();
        if let Self::Children(prefix) = *self {
            // A page that starts in the same subdirectory as its successor has no child.
            let mut flags = Vec::from_iter(first_paths.windows(2).map(|pair| {
                let length = (pair[0].strip_prefix(prefix)).and_then(|name| name.find('/'));
                length.is_some_and(|length| pair[1].starts_with(&pair[0][..=prefix.len() + length]))
            }))
            .into_iter();
            first_paths.retain(|_| flags.next() != Some(true));
        }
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
            Some(page) if page.covers(path.as_bytes()) => page,
            _ => Page::load(self.connection, path)?,
        };
        let entries = &self.page.insert(page).entries;
        match entries.search(entries.len(), path) {
            Ok(index) => entries.decode_state(index),
            Err(_) => Ok(PathState::default()),
        }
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
            Err(error) => (Entries::default(), Some(Err(error))),
        };
        let matches = (0..entries.len()).filter_map(move |index| {
            let entry = entries.get(index);
            (filter.matches(
                entry.get_path(),
                entry.get_changed_position(),
                entry.get_flags(),
            ))
            .then(|| Ok((entry.decode_path()?, entries.decode_state(index)?)))
        });
        matches.chain(error)
    }))
}

/// Returns the number of pages with a change above `position`, without reading them.
pub(super) fn count_changed_pages(connection: &Connection, position: u64) -> Result<usize> {
    let mut statement =
        connection.prepare_cached("SELECT count(*) FROM pages WHERE changed_position > ?1")?;
    Ok(statement.query_row([position as i64], |row| row.get::<_, u32>(0))? as usize)
}

/// Replaces stored states by those in `overlay` and then merges `delta`, rewriting each affected page once.
pub(super) fn write_delta(
    connection: &Connection,
    mut overlay: States,
    mut delta: ChangeBuffer,
) -> Result<()> {
    overlay.keys().for_each(|path| delta.add_path(path.clone()));
    let mut merge = Merge::new(delta, Some(connection))?;
    while let Some(path) = merge.peek_path() {
        let page = Page::load(connection, path)?;
        let mut writer = PageWriter::new(connection);
        let mut unwritten_count = page.entries.len();
        while let Some(path) = merge
            .peek_path()
            .filter(|path| page.starts_at_or_before(path.as_bytes()))
        {
            let found = page.entries.search(unwritten_count, path);
            let (index, above_index) =
                found.map_or_else(|index| (index, index), |index| (index, index + 1));
            writer.copy_entries(&page.entries, above_index..unwritten_count)?;
            unwritten_count = index;
            // The merge visits every path of the overlay, so only its greatest can match.
            let replacement = overlay.last_entry().filter(|entry| entry.key() == path);
            let state = match (replacement.map(|entry| entry.remove()), found) {
                (None, Ok(index)) => page.entries.decode_state(index)?,
                (None, Err(_)) if let Some(entry) = merge.take_new_entry()? => {
                    writer.push(|output| output.extend_from_slice(&entry))?;
                    continue;
                }
                (state, _) => state.unwrap_or_default(),
            };
            let (path, mut state) = merge.merge_next(state)?;
            archive_tombstones(connection, &path, &mut state)?;
            archive_positions(connection, &path, &mut state)?;
            writer.push(|output| Entry::encode(&path, &state, output))?;
        }
        writer.copy_entries(&page.entries, 0..unwritten_count)?;
        writer.finish(&page.first_path)?;
    }
    Ok(())
}

/// Returns the tombstones of `path` that were moved out of its page, at least those from `depth`, sorted.
pub(super) fn list_archived_tombstones(
    connection: &Connection,
    path: &str,
    depth: u64,
) -> Result<Vec<VersionRef>> {
    let mut statement = connection
        .prepare_cached("SELECT data FROM tombstones WHERE path = ?1 AND max_depth >= ?2")?;
    let mut versions = Vec::new();
    for data in statement.query_map(params![path, depth as i64], |row| row.get(0))? {
        versions.extend(decode_checked(data?, read_versions)?);
    }
    versions.sort_unstable();
    Ok(versions)
}

/// Returns the earlier positions of `path` that were moved out of its page.
pub(super) fn list_archived_positions(connection: &Connection, path: &str) -> Result<Vec<u64>> {
    let mut statement = connection.prepare_cached("SELECT data FROM positions WHERE path = ?1")?;
    let mut positions = Vec::new();
    for data in statement.query_map([path], |row| row.get(0))? {
        positions.extend(decode_checked(data?, read_positions)?);
    }
    Ok(positions)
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
    Ok(connection
        .execute_batch("DELETE FROM pages; DELETE FROM tombstones; DELETE FROM positions")?)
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
            entries: Entries::decode(remove_checksum(data)?)?,
            first_path,
            next_path,
        };
        let covers_entry = |index| page.covers(page.entries.get(index).get_path());
        let last_index = page.entries.len().checked_sub(1);
        match page.covers(path.as_bytes())
            && last_index.is_some_and(|last| covers_entry(0) && covers_entry(last))
        {
            true => Ok(page),
            false => Err(report_damage("a page has the wrong key").into()),
        }
    }

    fn starts_at_or_before(&self, path: &[u8]) -> bool {
        // glibc's `memcmp` takes over 100 ns for the dangling pointer of an empty string.
        self.first_path.is_empty() || self.first_path.as_bytes() <= path
    }

    fn covers(&self, path: &[u8]) -> bool {
        self.starts_at_or_before(path)
            && self
                .next_path
                .as_ref()
                .is_none_or(|next| path < next.as_bytes())
    }
}

/// Writes descending entries as one or more pages.
struct PageWriter<'a> {
    connection: &'a Connection,
    /// The unwritten entries, greatest path first.
    data: SecretBytes,
    /// The end of each entry in `data`.
    ends: Vec<usize>,
}

impl<'a> PageWriter<'a> {
    fn new(connection: &'a Connection) -> Self {
        Self {
            connection,
            data: SecretBytes(Vec::with_capacity(3 * MAX_PAGE_BYTES)),
            ends: Vec::with_capacity(256),
        }
    }

    fn copy_entries(&mut self, entries: &Entries, indexes: std::ops::Range<usize>) -> Result<()> {
        (indexes.rev()).try_for_each(|index| {
            self.push(|output| output.extend_from_slice(entries.get(index).0))
        })
    }

    fn push(&mut self, write_entry: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        write_entry(&mut self.data.0);
        self.ends.push(self.data.0.len());
        self.write_pages_until(2 * MAX_PAGE_BYTES)
    }

    /// Writes the remaining entries. The page with the least of them starts at `first_path`.
    fn finish(mut self, first_path: &str) -> Result<()> {
        self.write_pages_until(MAX_PAGE_BYTES)?;
        self.write_page(self.ends.len(), Some(first_path))
    }

    /// Writes pages until at most `remaining_bytes`, or one entry, remain. The last two share their bytes evenly.
    fn write_pages_until(&mut self, remaining_bytes: usize) -> Result<()> {
        while self.data.0.len() > remaining_bytes && self.ends.len() > 1 {
            let page_bytes = MAX_PAGE_BYTES.min(self.data.0.len() / 2);
            let count = self.ends.partition_point(|end| *end <= page_bytes);
            self.write_page(count.max(1), None)?;
        }
        Ok(())
    }

    /// Writes the first `count` entries as the page that starts at `first_path`, or else at the least of them.
    fn write_page(&mut self, count: usize, first_path: Option<&str>) -> Result<()> {
        let length = self.ends[count - 1];
        let get_entry = |index: usize| {
            Entry(&self.data.0[index.checked_sub(1).map_or(0, |i| self.ends[i])..self.ends[index]])
        };
        let (mut data, mut changed_position, mut flags) = (Vec::with_capacity(length + 8), 0, 0);
        for entry in (0..count).rev().map(get_entry) {
            data.extend_from_slice(entry.0);
            changed_position = entry.get_changed_position().max(changed_position);
            flags |= entry.get_flags();
        }
        let least_path = get_entry(count - 1).decode_path()?;
        let mut statement = self.connection.prepare_cached(
            "INSERT INTO pages (first_path, changed_position, flags, data) VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT DO UPDATE SET changed_position = ?2, flags = ?3, data = ?4",
        )?;
        let first_path = first_path.unwrap_or(&least_path);
        statement.execute(params![
            first_path,
            changed_position as i64,
            flags,
            SecretBytes(append_checksum(data)).0
        ])?;
        self.data.0.drain(..length);
        self.ends.drain(..count);
        self.ends.iter_mut().for_each(|end| *end -= length);
        Ok(())
    }
}

fn archive_tombstones(connection: &Connection, path: &str, state: &mut PathState) -> Result<()> {
    let deletion = state.deletion.as_ref();
    let is_movable =
        |tombstone: &VersionRef| deletion.is_none_or(|deletion| !deletion.depends_on(tombstone));
    if state
        .tombstones
        .iter()
        .filter(|tombstone| is_movable(tombstone))
        .count()
        <= MAX_INLINE_ITEMS
    {
        return Ok(());
    }
    let tombstones = Vec::from_iter(
        state
            .tombstones
            .extract_if(.., |tombstone| is_movable(tombstone)),
    );
    let max_depth = tombstones[tombstones.len() - 1].depth;
    state.archived_depth_bound = state.archived_depth_bound.max(max_depth + 1);
    let mut data = Vec::new();
    write_versions(&mut data, &tombstones);
    let mut statement = connection.prepare_cached("INSERT INTO tombstones VALUES (?1, ?2, ?3)")?;
    statement.execute(params![path, max_depth as i64, append_checksum(data)])?;
    Ok(())
}

fn archive_positions(connection: &Connection, path: &str, state: &mut PathState) -> Result<()> {
    if state.earlier_positions.len() <= MAX_INLINE_ITEMS {
        return Ok(());
    }
    let mut data = Vec::new();
    write_positions(&mut data, &mem::take(&mut state.earlier_positions));
    state.has_archived_positions = true;
    let mut statement = connection.prepare_cached("INSERT INTO positions VALUES (?1, ?2)")?;
    statement.execute(params![path, append_checksum(data)])?;
    Ok(())
}

fn decode_checked<T>(
    data: Vec<u8>,
    decode: impl FnOnce(&mut Reader) -> Result<T, DecodeError>,
) -> Result<T> {
    Ok(decode(&mut Reader::new(remove_checksum(data)?)).map_err(report_damage)?)
}
