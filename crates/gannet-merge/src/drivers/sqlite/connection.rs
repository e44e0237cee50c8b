//! Connections that treat a database as untrusted input (<https://sqlite.org/security.html>).

use std::{
    path::Path,
    time::{Duration, Instant},
};

use rusqlite::{
    Connection, ErrorCode, OpenFlags, ToSql,
    config::DbConfig,
    limits::Limit,
    types::{Assign, FromSql, FromSqlResult, ValueRef},
};

use super::redirect::{SharedFile, redirect_database};
use crate::{
    MergeError, Refusal, Result,
    driver::Value,
    error::{DAMAGE_MESSAGE, TIMEOUT_MESSAGE},
};

/// How many instructions a statement runs between two checks of the deadline.
const DEADLINE_CHECK_INTERVAL: i32 = 200;
/// A longer time between two checks is a pause of the process, which postpones the deadline.
const MAX_CHECK_DELAY: Duration = Duration::from_secs(5);

/// Opens `content`. No trigger and no view runs, no value exceeds `max_value_bytes`, and
/// statements are interrupted `timeout` after this call.
pub fn open_connection(
    content: &SharedFile,
    is_writable: bool,
    max_value_bytes: u64,
    timeout: Duration,
) -> Result<Connection> {
    let flags = match is_writable {
        true => OpenFlags::SQLITE_OPEN_READ_WRITE,
        false => OpenFlags::SQLITE_OPEN_READ_ONLY,
    };
    let placeholder =
        tempfile::NamedTempFile::new_in(content.read().get_directory())?.into_temp_path();
    let uri = format_uri(&placeholder, is_writable);
    let flags = flags | OpenFlags::SQLITE_OPEN_URI | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let mut connection = redirect_database(placeholder, content.clone(), |vfs| {
        Connection::open_with_flags_and_vfs(uri, flags, vfs)
    })?;
    if is_writable {
        // A failed merge discards the file. The exclusive mode spares a write-ahead log its shared memory.
        connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = OFF")?;
    }
    for (option, value) in [
        (DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true),
        (DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false),
        (DbConfig::SQLITE_DBCONFIG_ENABLE_VIEW, false),
        (DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false),
        (DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA, false),
    ] {
        connection.set_db_config(option, value)?;
    }
    connection.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    connection.set_limit(Limit::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, 200)?;
    connection.set_limit(Limit::SQLITE_LIMIT_VDBE_OP, 100_000)?;
    set_max_value_bytes(&connection, max_value_bytes)?;
    let mut last_check = Instant::now();
    let mut deadline = last_check + timeout;
    connection.progress_handler(
        DEADLINE_CHECK_INTERVAL,
        Some(move || {
            let now = Instant::now();
            deadline += (now - last_check).saturating_sub(MAX_CHECK_DELAY);
            last_check = now;
            now > deadline
        }),
    )?;
    connection.execute_batch("PRAGMA cell_size_check = ON; PRAGMA mmap_size = 0")?;
    connection.set_prepared_statement_cache_capacity(64);
    Ok(connection)
}

pub fn set_max_value_bytes(connection: &Connection, bytes: u64) -> Result<()> {
    connection.set_limit(
        Limit::SQLITE_LIMIT_LENGTH,
        bytes.try_into().unwrap_or(i32::MAX),
    )?;
    Ok(())
}

/// An immutable database is read without side files, whatever its journal mode.
fn format_uri(path: &Path, is_writable: bool) -> String {
    let bytes = path.as_os_str().as_encoded_bytes().iter();
    let encoded = String::from_iter(bytes.map(|byte| format!("%{byte:02x}")));
    match is_writable {
        false => format!("file:{encoded}?immutable=1"),
        true => format!("file:{encoded}"),
    }
}

pub fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

impl From<rusqlite::Error> for MergeError {
    fn from(error: rusqlite::Error) -> Self {
        use ErrorCode::*;
        match error.sqlite_error_code() {
            Some(DiskFull) => std::io::Error::new(std::io::ErrorKind::StorageFull, error).into(),
            Some(SystemIoFailure | CannotOpen) => std::io::Error::other(error).into(),
            Some(ConstraintViolation | TypeMismatch) => {
                Refusal::Constraint(error.to_string()).into()
            }
            Some(OperationInterrupted) => Refusal::Limit(TIMEOUT_MESSAGE.to_owned()).into(),
            Some(TooBig | OutOfMemory) => {
                Refusal::Limit(format!("the database needs too much memory: {error}")).into()
            }
            Some(DatabaseCorrupt) => {
                let text =
                    format!("SQLite cannot use the database, which {DAMAGE_MESSAGE}: {error}");
                Refusal::Unreadable(text).into()
            }
            _ => Refusal::Unreadable(format!("SQLite cannot use the database: {error}")).into(),
        }
    }
}

impl FromSql for Value {
    fn column_result(value: ValueRef) -> FromSqlResult<Self> {
        Ok(match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(integer) => Self::Integer(integer),
            ValueRef::Real(real) => Self::Real(real.to_bits()),
            ValueRef::Text(bytes) => Self::Text(bytes.to_vec()),
            ValueRef::Blob(bytes) => Self::Blob(bytes.to_vec()),
        })
    }
}

impl ToSql for Value {
    fn to_sql(&self, target: Assign) -> rusqlite::Result<()> {
        let value = match self {
            Self::Absent | Self::Null => ValueRef::Null,
            Self::Integer(integer) => ValueRef::Integer(*integer),
            Self::Real(bits) => ValueRef::Real(f64::from_bits(*bits)),
            Self::Text(bytes) => ValueRef::Text(bytes),
            Self::Blob(bytes) => ValueRef::Blob(bytes),
        };
        value.to_sql(target)
    }
}
