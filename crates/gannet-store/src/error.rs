//! The error type of both stores.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use gannet_core::{AdmissionError, BlockId, RepositoryId, StorageError};
use gannet_sqlite::DatabaseError;

/// A failed store call. It is `Clone` because one failed commit fails every batch that shared it.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// A system call failed.
    #[error("cannot {action} {}: {cause}", path.display())]
    Io {
        action: &'static str,
        path: PathBuf,
        cause: Arc<io::Error>,
    },
    /// SQLite failed for a reason other than damage or a full disk.
    #[error("index query failed: {0}")]
    Sqlite(Arc<dyn std::error::Error + Send + Sync>),
    /// The file was written in a format that this program does not know.
    #[error("{} has format version {actual}, but this program reads version {expected}; use the gannet release that wrote it or a newer one", path.display())]
    UnknownFormat {
        path: PathBuf,
        actual: u32,
        expected: u32,
    },
    /// Stored data failed a checksum or a consistency check.
    #[error("the store is damaged: {description}")]
    Damaged { description: String },
    /// A block that a transfer relied on was erased before the transfer completed. It can be repeated.
    #[error("a block of root {root} was erased during its transfer")]
    ErasedDuringTransfer { root: BlockId },
    /// A stored block was unreadable or did not match its id, and was removed from the index.
    #[error(
        "block {block} of repository {repository} is damaged on disk and was dropped; a sync fetches it again"
    )]
    DamagedBlock {
        repository: RepositoryId,
        block: BlockId,
    },
    /// A write failed for lack of space.
    /// `path` is empty if SQLite did not say for which file.
    #[error("the disk that holds {} is full", if path.as_os_str().is_empty() { Path::new("the index") } else { path }.display())]
    DiskFull { path: PathBuf },
    /// A block would take free space below the reserve on every volume.
    #[error("the disk that holds {} has {free_bytes} bytes free, and {reserve_bytes} bytes are reserved; free some space", path.display())]
    ReserveReached {
        path: PathBuf,
        free_bytes: u64,
        reserve_bytes: u64,
    },
    /// A block would exceed the quota of the whole store.
    #[error("the block quota of {quota_bytes} bytes is exhausted")]
    QuotaExceeded { quota_bytes: u64 },
    /// A block would exceed its repository's quota.
    #[error("the block quota of {quota_bytes} bytes for repository {repository} is exhausted")]
    RepositoryQuotaExceeded {
        repository: RepositoryId,
        quota_bytes: u64,
    },
    /// Every volume that takes new blocks is offline.
    #[error("no block volume of {} is online", path.display())]
    NoVolume { path: PathBuf },
    /// Blocks cannot be deleted, because an offline volume may have manifests that reach them.
    #[error("no content is erased until the block volume {} is mounted again or removed from the configuration", path.display())]
    VolumeMissing { path: PathBuf },
    /// Blocks cannot be deleted, because blocks were indexed after the last registration of roots.
    #[error(
        "no content of repository {repository} is erased until its versions are indexed; try again"
    )]
    RegistrationDue { repository: RepositoryId },
    /// A transfer was still running when the operator dropped its repository.
    #[error("repository {repository} is dropped, so its content is not stored")]
    RepositoryDropped { repository: RepositoryId },
    /// Two configured volumes have the same identity.
    #[error("the volumes {} and {} have the same file gannet-volume, so one is a copy of the other; configure only the one with the newest packs", path.display(), other_path.display())]
    CopiedVolume { path: PathBuf, other_path: PathBuf },
    /// Too many writes wait for the disk.
    #[error("more than {limit_bytes} bytes of writes are queued; try again later")]
    Overloaded { limit_bytes: usize },
    /// A bulk load contained a segment that is not admissible.
    #[error("segment was rejected")]
    Rejected(#[from] AdmissionError),
    /// The writer thread panicked while it held the batch.
    #[error("the store's writer panicked, and the batch may not be saved")]
    WriterPanicked,
}

impl StoreError {
    /// Returns whether the cause is a full disk, the free-space reserve or a quota.
    pub fn is_out_of_space(&self) -> bool {
        matches!(
            self,
            Self::DiskFull { .. }
                | Self::ReserveReached { .. }
                | Self::QuotaExceeded { .. }
                | Self::RepositoryQuotaExceeded { .. }
        )
    }

    /// Returns whether the cause is damage to stored data.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. } | Self::DamagedBlock { .. })
    }

    pub(crate) fn from_io(action: &'static str, path: &Path, cause: io::Error) -> Self {
        DatabaseError::from_io(action, path, cause).into()
    }

    pub(crate) fn from_damage(description: impl Into<String>) -> Self {
        Self::Damaged {
            description: description.into(),
        }
    }
}

impl From<DatabaseError> for StoreError {
    fn from(error: DatabaseError) -> Self {
        match error {
            DatabaseError::Io {
                action,
                path,
                cause,
            } => Self::Io {
                action,
                path,
                cause: Arc::new(cause),
            },
            DatabaseError::Query(error) => Self::Sqlite(Arc::new(error)),
            DatabaseError::UnknownFormat {
                path,
                actual,
                expected,
            } => Self::UnknownFormat {
                path,
                actual,
                expected,
            },
            DatabaseError::Damaged { description } => Self::Damaged { description },
            DatabaseError::DiskFull { path } => Self::DiskFull { path },
        }
    }
}

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        DatabaseError::from(error).into()
    }
}

impl From<StoreError> for StorageError {
    fn from(error: StoreError) -> Self {
        Self::new(error)
    }
}

impl From<StorageError> for StoreError {
    /// Unwraps an error of the store. `gannet_core` raises others only for inconsistent stored data.
    fn from(error: StorageError) -> Self {
        let wrapped = error.0.downcast_ref().cloned();
        wrapped.unwrap_or_else(|| Self::from_damage(error.to_string()))
    }
}

/// Adds the action and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn with_path(self, action: &'static str, path: &Path) -> Result<T, StoreError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, action: &'static str, path: &Path) -> Result<T, StoreError> {
        self.map_err(|cause| StoreError::from_io(action, path, cause))
    }
}

/// Returns the messages of `error` and of its sources.
pub fn format_causes(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    Vec::from_iter(causes.map(ToString::to_string)).join(": ")
}
