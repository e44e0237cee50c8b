//! The files of the tree that the last checkout did not write, and that no later one examines until the change feed lists them.

use gannet_model::TreePath;
use rusqlite::{Connection, OptionalExtension, Row};

use super::{Result, State, StateUpdate, Variable};

/// `reason` is an index of [`AbsenceReason::ALL`]. The checkout cursor gets a new encoding.
pub(super) const MIGRATION: &str = "
    CREATE TABLE absent_files (path TEXT PRIMARY KEY, reason INTEGER NOT NULL, size INTEGER NOT NULL) WITHOUT ROWID;
    CREATE INDEX waiting_files ON absent_files (path) WHERE reason > 0;
    CREATE INDEX waiting_updates ON absent_files (path) WHERE reason = 2;
    CREATE TABLE absent_totals (unselected_count INTEGER NOT NULL, waiting_count INTEGER NOT NULL, waiting_bytes INTEGER NOT NULL);
    INSERT INTO absent_totals VALUES (0, 0, 0);
    DELETE FROM variables WHERE name = 1;
";

/// Why the directory does not show the current version of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AbsenceReason {
    Unselected,
    /// It waits for content, and the path has no record.
    WaitingCreation,
    /// It waits for content, and the directory has another version.
    WaitingUpdate,
}

/// One row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AbsentFile {
    pub reason: AbsenceReason,
    /// The size of the current version.
    pub size: u64,
}

/// The sums over all rows. A difference of two such sums wraps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct AbsentTotals {
    pub unselected_count: u64,
    pub waiting_count: u64,
    pub waiting_bytes: u64,
}

impl AbsenceReason {
    const ALL: [Self; 3] = [Self::Unselected, Self::WaitingCreation, Self::WaitingUpdate];
}

impl AbsentFile {
    /// A larger size counts as this, so that no real number of files overflows their sum.
    const MAX_COUNTED_BYTES: u64 = 1 << 42;

    pub fn new_waiting(has_record: bool, size: u64) -> Self {
        let reason = match has_record {
            true => AbsenceReason::WaitingUpdate,
            false => AbsenceReason::WaitingCreation,
        };
        Self { reason, size }
    }

    pub fn is_waiting(&self) -> bool {
        self.reason != AbsenceReason::Unselected
    }
}

impl AbsentTotals {
    /// Accounts for the replacement of the row `old` by `new`.
    pub fn replace_row(&mut self, old: Option<AbsentFile>, new: Option<AbsentFile>) {
        let [old, new] = [old, new].map(|file| match file {
            None => [0; 3],
            Some(file) if file.is_waiting() => [0, 1, file.size.min(AbsentFile::MAX_COUNTED_BYTES)],
            Some(_) => [1, 0, 0],
        });
        self.add_values(std::array::from_fn(|index| {
            new[index].wrapping_sub(old[index])
        }));
    }

    /// Adds `difference`, which started as the default and may have wrapped below zero.
    pub fn add_difference(mut self, difference: Self) -> Self {
        self.add_values(difference.to_values());
        self
    }

    fn to_values(self) -> [u64; 3] {
        [
            self.unselected_count,
            self.waiting_count,
            self.waiting_bytes,
        ]
    }

    fn add_values(&mut self, values: [u64; 3]) {
        let fields = [
            &mut self.unselected_count,
            &mut self.waiting_count,
            &mut self.waiting_bytes,
        ];
        for (field, value) in fields.into_iter().zip(values) {
            *field = field.wrapping_add(value);
        }
    }
}

impl State {
    pub fn get_absent_totals(&self) -> Result<AbsentTotals> {
        self.database
            .read(|connection| Ok(read_totals(connection)?))
    }

    /// Removes all rows, and the checkout cursor that relies on them.
    pub fn reset_absent_files(&self) -> Result<()> {
        self.database.write(|connection| {
            connection.execute("DELETE FROM variables WHERE name = ?", [Variable::CheckoutCursor as i64])?;
            Ok(connection.execute_batch("DELETE FROM absent_files; DELETE FROM absent_totals; INSERT INTO absent_totals VALUES (0, 0, 0)")?)
        })
    }

    /// Returns the row of each of `paths`.
    pub fn get_absent_files(&self, paths: &[TreePath]) -> Result<Vec<Option<AbsentFile>>> {
        self.database.read(|connection| {
            if read_totals(connection)? == AbsentTotals::default() {
                return Ok(vec![None; paths.len()]);
            }
            paths
                .iter()
                .map(|path| Ok(find_row(connection, path)?))
                .collect()
        })
    }

    /// Returns all rows, in path order.
    pub fn list_absent_files(&self) -> Result<Vec<(TreePath, AbsentFile)>> {
        self.select_absent_files("true", usize::MAX)
    }

    /// Returns the first `limit` files that wait for content, in path order.
    pub fn list_waiting_files(&self, limit: usize) -> Result<Vec<(TreePath, AbsentFile)>> {
        self.select_absent_files("reason > 0", limit)
    }

    /// Returns the files with [`AbsenceReason::WaitingUpdate`], in path order.
    pub fn list_waiting_updates(&self) -> Result<Vec<(TreePath, AbsentFile)>> {
        self.select_absent_files("reason = 2", usize::MAX)
    }

    fn select_absent_files(
        &self,
        condition: &str,
        limit: usize,
    ) -> Result<Vec<(TreePath, AbsentFile)>> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached(&format!(
                "SELECT reason, size, path FROM absent_files WHERE {condition} ORDER BY path"
            ))?;
            let rows = query.query_map([], |row| {
                Ok((
                    TreePath::new_unchecked(row.get_ref(2)?.as_str()?),
                    decode_row(row)?,
                ))
            })?;
            Ok(rows.take(limit).collect::<rusqlite::Result<_>>()?)
        })
    }
}

/// Writes the rows of `update`, and makes each absent file pending whose record it changes.
pub(super) fn write_update(connection: &Connection, update: &StateUpdate) -> rusqlite::Result<()> {
    let mut totals = read_totals(connection)?;
    if !update.absent_files.is_empty() {
        let mut replace =
            connection.prepare_cached("REPLACE INTO absent_files VALUES (?, ?, ?)")?;
        let mut delete = connection.prepare_cached("DELETE FROM absent_files WHERE path = ?")?;
        for (path, file) in &update.absent_files {
            totals.replace_row(find_row(connection, path)?, *file);
            match file {
                Some(file) => {
                    replace.execute((path.as_str(), file.reason as u8, file.size as i64))?
                }
                None => delete.execute([path.as_str()])?,
            };
        }
        connection
            .prepare_cached("UPDATE absent_totals SET unselected_count = ?, waiting_count = ?, waiting_bytes = ?")?
            .execute(totals.to_values().map(|value| value as i64))?;
    }
    if totals != AbsentTotals::default() {
        let mut wake = connection.prepare_cached(
            "INSERT OR IGNORE INTO pending SELECT path, NULL FROM absent_files WHERE path = ?",
        )?;
        for (path, _) in &update.records {
            wake.execute([path.as_str()])?;
        }
    }
    Ok(())
}

fn find_row(connection: &Connection, path: &str) -> rusqlite::Result<Option<AbsentFile>> {
    (connection.prepare_cached("SELECT reason, size FROM absent_files WHERE path = ?")?)
        .query_row([path], decode_row)
        .optional()
}

fn decode_row(row: &Row) -> rusqlite::Result<AbsentFile> {
    let reason = AbsenceReason::ALL.get(row.get::<_, usize>(0)?);
    Ok(AbsentFile {
        reason: reason.copied().unwrap_or(AbsenceReason::WaitingUpdate),
        size: row.get::<_, i64>(1)? as u64,
    })
}

fn read_totals(connection: &Connection) -> rusqlite::Result<AbsentTotals> {
    let values: (i64, i64, i64) = connection
        .prepare_cached("SELECT unselected_count, waiting_count, waiting_bytes FROM absent_totals")?
        .query_row([], |row| row.try_into())?;
    let mut totals = AbsentTotals::default();
    totals.add_values(<[i64; 3]>::from(values).map(|value| value as u64));
    Ok(totals)
}
