//! Why a relay could not start, or could not answer its operator.

use std::{io, net::SocketAddr, path::PathBuf};

use gannet_transport::TransportError;

/// Why a relay could not start, or could not answer its operator.
#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    /// The identity file cannot be read or created.
    #[error(
        "cannot read or create the identity file {path:?}: {cause}; choose another path with --identity"
    )]
    IdentityFile {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The identity file is damaged or of another version.
    #[error("the identity file {path:?} is invalid: {reason}; restore it from a backup")]
    InvalidIdentity {
        /// The file.
        path: PathBuf,
        /// What is wrong.
        reason: String,
    },
    /// The sealed packs cannot be used.
    #[error(transparent)]
    Seal(#[from] gannet_sealer::SealError),
    /// The bucket, or the sealed operations, cannot be used.
    #[error(transparent)]
    Archive(#[from] gannet_archive::ArchiveError),
    /// The data directory belongs to a relay with a bucket, and the settings have none.
    #[error("this relay keeps its data in {location}; start it with that --object-store")]
    BucketOmitted { location: String },
    /// The data directory cannot be created or locked.
    #[error("cannot use the data directory {path:?}: {cause}")]
    DataDirectory {
        /// The directory.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// Another relay runs on the data directory.
    #[error(
        "another relay is using the data directory {path:?}; stop it, or choose another directory"
    )]
    DataDirectoryInUse {
        /// The directory.
        path: PathBuf,
    },
    /// A mirror URL has no token.
    #[error(
        "the mirror URL for {authority} has no token; use the whole URL that the relay prints when it starts"
    )]
    MirrorWithoutToken {
        /// The URL's host and port.
        authority: String,
    },
    /// A mirror URL pins this relay's own key.
    #[error(
        "the mirror URL for {authority} has this relay's own pin; each relay needs its own identity file"
    )]
    MirrorOfItself {
        /// The URL's host and port.
        authority: String,
    },
    /// A store cannot be opened.
    #[error("cannot open the store{}", if .0.is_damage() { "; start the relay once with --repair" } else { "" })]
    Store(#[from] gannet_store::StoreError),
    /// The listening address cannot be used.
    #[error(transparent)]
    Listen(#[from] TransportError),
    /// The metrics address cannot be used.
    #[error("cannot serve metrics on {address}: {cause}")]
    MetricsListen {
        /// The requested address.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The file of blocked keys and dropped repositories cannot be read or written.
    #[error("cannot use the access rules in {path:?}: {cause}")]
    AccessRules { path: PathBuf, cause: io::Error },
    /// No relay answers for the data directory.
    #[error("cannot reach the relay of the data directory {path:?}: {cause}")]
    Control { path: PathBuf, cause: io::Error },
    /// A key or an id in an operator's request is malformed.
    #[error(transparent)]
    InvalidId(#[from] gannet_core::ParseIdError),
    /// An operator's request names a repository that is not stored.
    #[error("the relay has no repository {0}")]
    UnknownRepository(gannet_core::RepositoryId),
    /// The running relay answered an operator's request with this error.
    #[error("{0}")]
    RequestFailed(String),
    /// Threads cannot be created.
    #[error("cannot start the relay's runtime: {0}")]
    Runtime(io::Error),
}

impl From<gannet_core::StorageError> for RelayError {
    fn from(error: gannet_core::StorageError) -> Self {
        Self::Store(error.into())
    }
}

impl From<gannet_pack::PackError> for RelayError {
    fn from(error: gannet_pack::PackError) -> Self {
        Self::Archive(error.into())
    }
}
