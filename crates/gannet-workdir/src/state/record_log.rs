//! The working directory's part of the change feed: the paths whose record the latest updates have written or removed.

use gannet_core::codec::{DecodeError, Reader, Writer};
use gannet_model::TreePath;
use rusqlite::Connection;

use super::{Result, State, StateUpdate};

/// `paths` is separated by NUL characters, and is null for a larger update. `nonce` tells a restored log from its successor.
pub(super) const MIGRATION: &str = "
    CREATE TABLE record_log (id INTEGER PRIMARY KEY, nonce INTEGER NOT NULL, paths BLOB);
    INSERT INTO record_log VALUES (1, random(), NULL);
";

const MAX_LOGGED_PATHS: usize = 1024;
const MAX_LOGGED_UPDATES: i64 = 256;

/// The latest update of the records that a consumer has seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecordCursor {
    id: i64,
    nonce: i64,
}

impl RecordCursor {
    /// Appends the encoding of this value to `output`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.write_signed(self.id);
        output.write_signed(self.nonce);
    }

    /// Reads a value that [`Self::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> std::result::Result<Self, DecodeError> {
        Ok(Self {
            id: reader.read_signed()?,
            nonce: reader.read_signed()?,
        })
    }
}

impl State {
    /// Returns the paths whose record has changed after `since`, or `None` if any may have, and the current cursor.
    pub fn read_record_log(
        &self,
        since: &RecordCursor,
    ) -> Result<(Option<Vec<TreePath>>, RecordCursor)> {
        self.database.read(|connection| {
            let mut query = connection.prepare_cached(
                "SELECT id, nonce, paths FROM record_log WHERE id >= min(?, (SELECT max(id) FROM record_log)) ORDER BY id",
            )?;
            let mut rows = query.query([since.id])?;
            let (mut paths, mut cursor) = (None::<Vec<_>>, RecordCursor::default());
            while let Some(row) = rows.next()? {
                cursor = RecordCursor { id: row.get(0)?, nonce: row.get(1)? };
                let text = (row.get_ref(2)?.as_blob().ok()).and_then(|bytes| str::from_utf8(bytes).ok());
                match (&mut paths, text) {
                    _ if cursor == *since => paths = Some(Vec::new()),
                    (Some(paths), Some(text)) => paths.extend(text.split('\0').map(TreePath::new_unchecked)),
                    _ => paths = None,
                }
            }
            Ok((paths, cursor))
        })
    }
}

pub(super) fn write_update(connection: &Connection, update: &StateUpdate) -> rusqlite::Result<()> {
    if update.records.is_empty() {
        return Ok(());
    }
    let paths = (update.records.len() <= MAX_LOGGED_PATHS)
        .then(|| Vec::from_iter(update.records.iter().map(|(path, _)| path.as_str())).join("\0"));
    (connection.prepare_cached("INSERT INTO record_log VALUES (NULL, random(), ?)")?)
        .execute([paths.map(String::into_bytes)])?;
    (connection.prepare_cached("DELETE FROM record_log WHERE id <= ?")?)
        .execute([connection.last_insert_rowid() - MAX_LOGGED_UPDATES])
        .map(drop)
}
