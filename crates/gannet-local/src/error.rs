//! The error type of a device's home.

use std::{
    io,
    path::{Path, PathBuf},
};

use gannet_core::{AdmissionError, MalformedSegment, RepositoryId, StorageError};
use gannet_model::{Error as ModelError, PathError};
use gannet_store::StoreError;

/// The result of a call on a device's home.
pub type Result<T, E = LocalError> = std::result::Result<T, E>;

/// A failure of a call on a device's home.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum LocalError {
    /// A file operation failed.
    #[error("cannot {action} {}", path.display())]
    Io {
        action: &'static str,
        path: PathBuf,
        source: io::Error,
    },
    /// A store or the tree index failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Block content could not be written or read.
    #[error(transparent)]
    Content(#[from] gannet_content::ContentError),
    /// The tree index differs from the history.
    #[error("the tree index of repository {repository} does not match its history")]
    IndexMismatch { repository: RepositoryId },
    /// A result that continued from a cursor of the change feed differs from its full computation.
    #[error("the stored status of repository {repository} does not match its files")]
    CursorMismatch { repository: RepositoryId },
    /// A JSON file in the home cannot be parsed.
    #[error("{} is damaged", path.display())]
    DamagedFile { path: PathBuf, source: io::Error },
    /// Another process or thread holds a lock for too long.
    #[error("timed out waiting for the lock {}, which another command holds", path.display())]
    LockTimeout { path: PathBuf },

    /// A file does not hold an exported secret key.
    #[error("{} does not hold a valid secret key", path.display())]
    InvalidSecretFile { path: PathBuf },
    /// The home was opened without the secret that an application keeps for it.
    #[error("{} names a secret that an application keeps in its key store; use this home through that application", path.display())]
    ExternalSecret { path: PathBuf },
    /// A home was opened with a secret that is not its own.
    #[error("{} already belongs to another device key", home.display())]
    HomeHasOtherKey { home: PathBuf },
    /// The file that lists the repositories cannot be parsed.
    #[error("cannot parse {}: {reason}", path.display())]
    InvalidRegistry { path: PathBuf, reason: String },
    /// A working directory's path cannot be registered.
    #[error("the working directory {} must have an absolute UTF-8 path", path.display())]
    InvalidWorkingDirectory { path: PathBuf },
    /// No registered repository has this id or name.
    #[error("this device has no repository {name:?}")]
    UnknownRepository { name: String },
    /// Several registered repositories have this name or id prefix.
    #[error(
        "{name:?} matches several repositories; use one of the ids {}",
        format_ids(ids)
    )]
    AmbiguousRepository {
        name: String,
        ids: Vec<RepositoryId>,
    },
    /// The repository is already registered.
    #[error("this device already has repository {repository}")]
    AlreadyJoined { repository: RepositoryId },
    /// No remote has this name or URL.
    #[error("the repository has no remote {name:?}")]
    UnknownRemote { name: String },
    /// Another remote has this name.
    #[error("the repository already has a remote named {name:?} with another pin")]
    DuplicateRemote { name: String },
    /// A remote's host is `0.0.0.0` or `::`, which a listening server prints.
    #[error(
        "the URL's host {host} is a listening address, which other devices cannot connect to; replace it with the server's name or address, or with 127.0.0.1 on the server itself"
    )]
    UnspecifiedHost { host: String },

    /// A rule of authoring, membership or the history refused the call.
    #[error(transparent)]
    Model(ModelError),
    /// A path is invalid.
    #[error(transparent)]
    Path(#[from] PathError),
    /// A key with a grant was named as a courier.
    #[error("device {key:.16} is or was a member, so it cannot be a courier")]
    CourierHasGrant { key: gannet_core::PeerKey },
    /// A segment breaks a rule of the format.
    #[error(transparent)]
    Malformed(#[from] MalformedSegment),
    /// A segment was not admitted.
    #[error(transparent)]
    Admission(#[from] AdmissionError),
}

impl LocalError {
    /// Returns whether the call was incomplete and the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Model(error) => error.is_retryable(),
            error => matches!(error, Self::LockTimeout { .. }),
        }
    }

    /// Returns whether stored data is damaged, so that the home needs a repair.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Store(error) => error.is_damage(),
            error => matches!(
                error,
                Self::IndexMismatch { .. } | Self::CursorMismatch { .. } | Self::DamagedFile { .. }
            ),
        }
    }

    /// Returns [`Self::DamagedFile`] if this is the error of parsing a JSON file, and else this error.
    pub fn classify_json_error(self) -> Self {
        match self {
            Self::Io { path, source, .. }
                if (source.get_ref()).is_some_and(|cause| cause.is::<serde_json::Error>()) =>
            {
                Self::DamagedFile { path, source }
            }
            error => error,
        }
    }

    /// Returns a function that wraps an I/O error from an attempt to `action` the file at `path`.
    pub fn from_io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io {
            action,
            path: path.to_owned(),
            source,
        }
    }
}

impl From<ModelError> for LocalError {
    fn from(error: ModelError) -> Self {
        match error {
            ModelError::Path(error) => error.into(),
            ModelError::Malformed(error) => error.into(),
            ModelError::Admission(error) => error.into(),
            ModelError::Storage(error) => error.into(),
            error => Self::Model(error),
        }
    }
}

impl From<StorageError> for LocalError {
    fn from(error: StorageError) -> Self {
        Self::Store(error.into())
    }
}

impl From<gannet_sqlite::DatabaseError> for LocalError {
    fn from(error: gannet_sqlite::DatabaseError) -> Self {
        Self::Store(error.into())
    }
}

impl From<rusqlite::Error> for LocalError {
    fn from(error: rusqlite::Error) -> Self {
        Self::Store(error.into())
    }
}

fn format_ids(ids: &[RepositoryId]) -> String {
    let ids: Vec<_> = ids.iter().map(|id| format!("{id:.12}")).collect();
    ids.join(", ")
}
