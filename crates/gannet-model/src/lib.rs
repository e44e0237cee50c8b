//! Keys, authoring, payloads and the history's rules, with no disk, network or clock.

pub mod author;
pub mod change;
pub mod content_tags;
pub mod custody;
pub mod editor;
mod error;
mod file_set;
pub mod history;
pub mod keyring;
pub mod keys;
pub mod kinds;
pub mod member;
pub mod path;
pub mod payload;
pub mod release;
pub mod secret_text;
pub mod tag;

pub use author::{
    Author, CommitSequence, Cutoff, EpochCheckpoint, GenesisOptions, MAX_SHARED_SEALS_PER_COMMIT,
    RemovalOptions, RemovalPlan, Transaction, WrittenOperation, list_removal_targets,
    list_revocable_overridden_grants,
};
pub use change::{
    Base, BlockContent, Change, Content, ContentRef, Edit, FileData, MAX_INLINE_BYTES,
    MAX_SUPERSEDED_VERSIONS, VersionRef, derive_changes,
};
pub use error::{Error, Result};
pub use file_set::FileSet;
pub use history::{LogEntry, LogEvent, MIN_ID_PREFIX_DIGITS, export_history, find_operation};
pub use keyring::{Keyring, MAX_LABEL_NAME_BYTES};
pub use keys::{DeviceSecret, EpochKey, SecretKey};
pub use member::{Member, decrypt_repository_name, list_members};
pub use path::{
    DIRECTORY_MARKER_NAME, MAX_NAME_BYTES, MAX_PATH_BYTES, MAX_PATH_DEPTH, PathError,
    PathViolation, STATE_DIRECTORY_NAME, TreePath, is_directory_marker,
};
pub use payload::{
    MAX_CHANGES_PER_OPERATION, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, Payload, PayloadError,
    estimate_change_bytes,
};
