//! A device's home: its key, settings and stores, and the reading and writing of each repository's
//! history, tree and content. It uses neither the network nor a working directory.

mod background_dropper;
mod device;
mod error;
pub mod home;
mod hooks;
mod notifier;
pub mod registry;
mod replica;
mod repository;
mod spare;
pub mod tree;

pub use self::{
    device::{ContentCache, InitOptions, LocalDevice, MAX_IDLE_TREES},
    error::{LocalError, Result},
    hooks::WorkdirHooks,
    notifier::{ChangeOrigin, HomeListener},
    registry::{RemoteConfig, RepositoryConfig},
    repository::{
        AuthorIndex, Commit, ContentRebuilder, ExcludedChange, Importer, InlineReader, KnownRemote,
        LocalRepository, LogOptions, OperationLocation, RepositoryBlocks, RepositoryWriter,
        convert_to_unix_ns, get_unix_time_s,
    },
    tree::{
        BaseSource, CONFLICT_MARKER, Completions, Conflict, FeedCursor, FileDifference, FileEntry,
        HeldFile, MAX_UNSTORED_VISIT_COUNT, Tree, TreeChanges, TreeCursor,
    },
};
