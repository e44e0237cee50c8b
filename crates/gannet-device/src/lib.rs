//! The device library: keys, encryption, commits, tree, working directory and daemon.
//!
//! [`Device`] is a home directory and [`Repository`] one of its repositories. Their calls block, and
//! need no network:
//!
//! ```
//! use gannet_device::{Content, Device, FileData, InitOptions, TreePath};
//!
//! # let home = tempfile::tempdir()?;
//! let repository = Device::open(&home)?.init_repository(&InitOptions::default())?;
//! let path = TreePath::new("notes/day-1.txt")?;
//! let file = FileData::new_inline("12 gannets", 0);
//! repository.lock()?.overwrite_files([(path.clone(), Some(file))], "First count")?;
//!
//! let entry = repository.get_tree()?.get_file(&path)?.expect("it was just written");
//! assert_eq!(repository.read_content(&entry)?, Content::Inline("12 gannets".into()));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! [`Author`], [`Keyring`] and [`Tree`] hold the same rules with no disk and no clock, over any
//! [`History`](gannet_core::History) and a caller's random generator.

mod author;
mod bundle;
mod change;
mod closer;
pub mod content;
pub mod daemon;
mod device;
mod error;
#[cfg(fuzzing)]
pub mod fuzzing;
mod history;
mod home;
mod keyring;
mod keys;
mod member;
pub mod network;
mod path;
mod payload;
mod pool;
mod registry;
mod replica;
mod repository;
#[cfg(test)]
mod testing;
mod tree;
mod verify;
pub mod workdir;

pub use author::*;
pub use bundle::{BundleDefect, BundleReport, read_bundle_repository};
pub use change::*;
pub use device::{Device, InitOptions};
pub use error::{Error, Result};
pub use history::{LogEntry, LogEvent, MIN_ID_PREFIX_DIGITS, export_history, find_operation};
pub use home::KEY_FILE_NAME;
pub use keyring::{Keyring, MAX_LABEL_NAME_BYTES};
pub use keys::{DeviceSecret, EpochKey};
pub use member::{Member, decrypt_repository_name, list_members};
pub use path::*;
pub use payload::{
    MAX_CHANGES_PER_OPERATION, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, Payload, PayloadError,
};
pub use registry::{MAX_REMOTE_COUNT, RemoteConfig, RepositoryConfig};
pub use repository::*;
pub use tree::{CONFLICT_MARKER, Conflict, FileDifference, FileEntry, Tree, TreeCursor};
pub use verify::{LostVersion, VerifyReport};
