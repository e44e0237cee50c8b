//! The failures of a database.

use std::{
    io,
    path::{Path, PathBuf},
};

use rusqlite::ErrorCode;

/// A failed call of a [`Database`](crate::Database).
#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    /// A system call failed.
    #[error("cannot {action} {}: {cause}", path.display())]
    Io {
        action: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    /// SQLite failed for a reason other than damage or a full disk.
    #[error(transparent)]
    Query(rusqlite::Error),
    /// The file has a format version that its [`Schema`](crate::Schema) does not know.
    #[error("{} has format version {actual}, expected {expected}", path.display())]
    UnknownFormat {
        path: PathBuf,
        actual: u32,
        expected: u32,
    },
    /// The file or its schema is malformed.
    #[error("the database is damaged: {description}")]
    Damaged { description: String },
    /// A write failed for lack of space. `path` is empty if SQLite did not say for which file.
    #[error("the disk of the database {path:?} is full")]
    DiskFull { path: PathBuf },
}

impl DatabaseError {
    /// Wraps the `cause` of a failure to `action` the file at `path`.
    pub fn from_io(action: &'static str, path: &Path, cause: io::Error) -> Self {
        let path = path.into();
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull { path },
            _ => Self::Io {
                action,
                path,
                cause,
            },
        }
    }

    pub(crate) fn from_damage(description: String) -> Self {
        Self::Damaged { description }
    }
}

impl From<rusqlite::Error> for DatabaseError {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::Error::*;
        match (&error, error.sqlite_error_code()) {
            (_, Some(ErrorCode::DiskFull)) => Self::DiskFull {
                path: PathBuf::new(),
            },
            // The statements are fixed, so `Unknown` (no such table or column) means a changed schema.
            (
                _,
                Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown),
            )
            | (
                FromSqlConversionFailure(..)
                | IntegralValueOutOfRange(..)
                | InvalidColumnType(..)
                | Utf8Error(..)
                | SqlInputError { .. },
                _,
            ) => Self::from_damage(format!("index: {error}")),
            _ => Self::Query(error),
        }
    }
}

/// Adds the action and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn with_path(self, action: &'static str, path: &Path) -> Result<T, DatabaseError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, action: &'static str, path: &Path) -> Result<T, DatabaseError> {
        self.map_err(|cause| DatabaseError::from_io(action, path, cause))
    }
}
