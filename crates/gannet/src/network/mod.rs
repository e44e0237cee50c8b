//! Syncing with relays and peers: once with [`sync`] and [`clone_repository`], or continuously with
//! a [`LiveNetwork`]. The calls block; [`sync_async`] and [`clone_repository_async`] do not.

mod backlog;
mod clone;
mod contacts;
mod endpoint;
mod engine;
mod estimate;
mod fetch;
mod live;
mod other_key;
mod outstanding;
mod plan;
mod readmission;
mod report;
mod sync;
mod task;
mod time_shares;
mod traffic;
mod work;
mod workers;

use std::{io, path::PathBuf};

pub use self::traffic::RemoteTraffic;
pub(crate) use self::{
    clone::choose_directory_name,
    contacts::{ContactFailure, ContactResult, FailureKind},
    other_key::{exchange_as, push_operations},
};
pub use clone::{CloneTarget, clone_repository, clone_repository_async};
pub use endpoint::ContentScope;
pub use engine::{LiveEvent, SyncObserver};
pub use estimate::TransferEstimate;
pub use fetch::{FetchOptions, FetchReport};
use gannet_core::RepositoryId;
pub use gannet_node::driver::{ConnectionError, RepositoryError};
pub use gannet_sync::session::{ExchangeError, Refusal};
use gannet_transport::TransportError;
pub use live::{LiveNetwork, LiveOptions, LiveRemote, LiveStatus};
pub use readmission::sync;
pub use report::{SyncEvent, SyncPhase, SyncProblem, SyncProgress, SyncReport};
pub use sync::{EventCallback, SyncOptions, sync_async};
pub use task::CancellationToken;
pub use time_shares::{CauseTimes, TimeCause, TimeShares};
pub use workers::{CommitRequest, PassReport};

/// Why a network call could not start. What goes wrong later is a [`SyncProblem`].
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// A URL for cloning has no repository id.
    #[error("the URL for {authority} names no repository")]
    MissingRepository {
        /// The URL's host and port.
        authority: String,
    },
    /// The directory for a clone has mostly files of its own.
    #[error(
        "cannot clone into {path:?}, which is not empty and is no copy of the repository's files; choose another directory"
    )]
    DirectoryNotEmpty {
        /// The directory.
        path: PathBuf,
    },
    /// The repository is already on this device, in another place.
    #[error("this device already has repository {repository} in {path:?}")]
    AlreadyCloned {
        /// The repository.
        repository: RepositoryId,
        /// Its working directory.
        path: PathBuf,
    },
    /// A pattern of [`Repository::fetch_files`](crate::Repository::fetch_files) matches no file.
    #[error("no file matches {pattern:?}; `gannet ls` lists the files")]
    NoMatch {
        /// The pattern.
        pattern: String,
    },
    /// The listening address cannot be used.
    #[error(transparent)]
    Listen(#[from] TransportError),
    /// Threads cannot be created.
    #[error("cannot start the network runtime: {0}")]
    Runtime(io::Error),
    /// A repository's worker panicked.
    #[error("an internal error interrupted the commit or checkout; the log has the details")]
    WorkerPanicked,
}
