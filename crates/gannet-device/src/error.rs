//! The error type of the device library.

use std::{
    io,
    path::{Path, PathBuf},
};

use gannet_core::{AdmissionError, DeviceKey, MalformedSegment, RepositoryId, Role, StorageError};
use gannet_store::StoreError;

use crate::{BundleDefect, MIN_ID_PREFIX_DIGITS, PathError, TreePath};

/// The result of a library call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure of a library call.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A file operation failed.
    #[error("cannot {action} {}", path.display())]
    Io {
        action: &'static str,
        path: PathBuf,
        source: io::Error,
    },
    /// The caller's output stream failed.
    #[error("cannot write the output")]
    Output(#[source] io::Error),
    /// A store or the tree index failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Block content could not be written or read.
    #[error(transparent)]
    Content(#[from] crate::content::ContentError),
    /// A working directory call failed.
    #[error(transparent)]
    Workdir(#[from] crate::workdir::WorkdirError),
    /// The tree index differs from the history.
    #[error("the tree index of repository {repository} does not match its history")]
    IndexMismatch { repository: RepositoryId },
    /// Another process or thread holds a lock for too long.
    #[error("timed out waiting for the lock {}, which another command holds", path.display())]
    LockTimeout { path: PathBuf },
    /// A size or count is above its bound.
    #[error("{field} is {actual}, above the limit of {limit}")]
    LimitExceeded {
        field: &'static str,
        actual: u64,
        limit: u64,
    },

    /// Text is not an exported secret key.
    #[error(
        "not a valid secret key: expected `gannet-secret-1-` and 72 hexadecimal digits that end in their checksum"
    )]
    InvalidSecret,
    /// A file does not hold an exported secret key.
    #[error("{} does not hold a valid secret key", path.display())]
    InvalidSecretFile { path: PathBuf },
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

    /// The repository was joined, but none of its operations has arrived.
    #[error("no operation of repository {repository} has reached this device yet")]
    NoHistory { repository: RepositoryId },
    /// No grant names the signing key.
    #[error("this key is not a member of repository {repository}")]
    NotMember { repository: RepositoryId },
    /// Every grant of the signing key is revoked.
    #[error("this device was removed from repository {repository}")]
    Revoked { repository: RepositoryId },
    /// The device's role does not permit the operation.
    #[error("this needs the role {required}, but this device has the role {actual}")]
    InsufficientRole { required: Role, actual: Role },
    /// A device key's X25519 half has small order.
    #[error("device key {key} has an invalid key-agreement key")]
    InvalidAgreementKey { key: DeviceKey },
    /// A member has this signing key and another key-agreement key.
    #[error(
        "a member has the first 64 digits of key {key} but other last 64 digits; remove it before adding this key"
    )]
    AgreementKeyMismatch { key: DeviceKey },
    /// The recovery key is the creating device's key.
    #[error("the recovery key must differ from this device's key")]
    RecoveryKeyIsDeviceKey,
    /// A grant would lower a member's role.
    #[error(
        "device {key} already has the role {role}; remove it before adding it with a lower role"
    )]
    AlreadyMember { key: DeviceKey, role: Role },
    /// No grant names the key.
    #[error("device {key} is not a member")]
    UnknownMember { key: DeviceKey },
    /// Every grant of the key is already revoked.
    #[error("device {key} is already removed")]
    AlreadyRemoved { key: DeviceKey },
    /// A grant of the key does not rank below the revoker's, or a non-admin did not issue it.
    #[error(
        "cannot remove device {key}: that takes the member that added it, an admin that outranks it, or the recovery key"
    )]
    CannotRemove { key: DeviceKey },
    /// A higher-ranked member set the cutoff.
    #[error("cannot widen the cutoff of device {key}: a higher-ranked member set it")]
    CannotWiden { key: DeviceKey },

    /// A network call could not start.
    #[error(transparent)]
    Network(#[from] crate::network::NetworkError),
    /// The daemon could not start.
    #[error(transparent)]
    Daemon(#[from] crate::daemon::DaemonError),
    /// A path is invalid.
    #[error(transparent)]
    Path(#[from] PathError),
    /// An item of [`Repository::apply`](crate::Repository::apply) is invalid. Nothing was appended.
    #[error("cannot apply the item at index {index}")]
    ApplyItem { index: usize, source: Box<Error> },
    /// A local file is a directory, a device or a pipe.
    #[error("{} is not a regular file", path.display())]
    NotRegularFile { path: PathBuf },
    /// A local file was written while it was read.
    #[error("{} changed while it was read", path.display())]
    FileChanged { path: PathBuf },
    /// One commit writes a path twice.
    #[error("the commit writes {path:?} more than once")]
    DuplicatePath { path: TreePath },
    /// Text is not the start of an operation id.
    #[error(
        "{operation:?} is not an operation id: expected {MIN_ID_PREFIX_DIGITS} to 64 hexadecimal digits"
    )]
    InvalidOperationPrefix { operation: String },
    /// No held operation has this id or prefix.
    #[error("this device holds no operation {operation}")]
    UnknownOperation { operation: String },
    /// Several operations have this prefix.
    #[error("several operation ids start with {operation}; give more digits")]
    AmbiguousOperation { operation: String },
    /// A file cannot be applied as a bundle.
    #[error("cannot apply {}: {defect}", path.display())]
    Bundle { path: PathBuf, defect: BundleDefect },
    /// Writing a bundle would replace another kind of file.
    #[error("{} exists and is not a bundle; choose another name", path.display())]
    BundleTargetExists { path: PathBuf },
    /// A segment breaks a rule of the format.
    #[error(transparent)]
    Malformed(#[from] MalformedSegment),
    /// A segment was not admitted.
    #[error(transparent)]
    Admission(#[from] AdmissionError),
}

impl Error {
    /// Returns whether the call was incomplete and the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::LockTimeout { .. } | Self::NoHistory { .. })
            || matches!(self, Self::Workdir(error) if error.is_retryable())
    }

    /// Returns whether stored data is damaged, which [`Device::repair`](crate::Device::repair) mends.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Store(error) => error.is_damage(),
            error => matches!(error, Self::IndexMismatch { .. }),
        }
    }

    /// Returns a function that wraps an I/O error from an attempt to `action` the file at `path`.
    pub(crate) fn from_io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io {
            action,
            path: path.to_owned(),
            source,
        }
    }

    /// Fails if the value `actual` of `field` exceeds `limit`.
    pub(crate) fn check_limit(
        field: &'static str,
        actual: impl TryInto<u64>,
        limit: impl TryInto<u64>,
    ) -> Result<()> {
        let actual = actual.try_into().unwrap_or(u64::MAX);
        match limit.try_into() {
            Ok(limit) if actual > limit => Err(Self::LimitExceeded {
                field,
                actual,
                limit,
            }),
            _ => Ok(()),
        }
    }
}

impl From<StorageError> for Error {
    fn from(error: StorageError) -> Self {
        Self::Store(error.into())
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::Store(error.into())
    }
}

fn format_ids(ids: &[RepositoryId]) -> String {
    let ids: Vec<_> = ids.iter().map(|id| format!("{id:.12}")).collect();
    ids.join(", ")
}
