//! The device library: keys, encryption, commits, tree, working directory and sync.
//!
//! [`Device`] is a home directory and [`Repository`] one of its repositories. Their calls block, and
//! need no network:
//!
//! ```
//! use gannet::{ApplyItem, Device, FileSource, InitOptions, TreePath};
//!
//! # let home = tempfile::tempdir()?;
//! let repository = Device::open(&home)?.init_repository(&InitOptions::default())?;
//! let path = TreePath::new("notes/day-1.txt")?;
//! let source = FileSource::Bytes("12 gannets".into());
//! repository.apply(vec![ApplyItem { path: path.clone(), source }], "First count")?;
//!
//! let entry = repository.get_tree()?.get_file(&path)?.expect("it was just written");
//! let mut content = Vec::new();
//! repository.write_content(&entry, &mut content)?;
//! assert_eq!(content, b"12 gannets");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! [`Author`], [`Keyring`] and [`Tree`] hold the same rules with no disk and no clock, over any
//! [`History`](gannet_core::History) and a caller's random generator.

mod bundle;
pub mod content;
mod device;
pub mod editor;
mod error;
#[cfg(fuzzing)]
pub mod fuzzing;
pub mod invitation;
pub mod network;
pub mod organization;
pub mod release;
mod repository;
pub mod state;
pub mod status;
mod verify;
pub mod workdir;

pub use bundle::{
    BundleDefect, BundleOptions, BundleReport, MIN_BUNDLE_PART_BYTES, read_bundle_repository,
};
pub use device::Device;
pub use error::{Error, Result};
pub use gannet_core::{
    AdmissionError, DeviceKey, MemberState, OperationId, ParseKeyError, PeerKey, RepositoryId,
    Role, TransferClass, TransferMark, compute_budget_reserve, transfer::Ban,
};
pub use gannet_local::{
    BaseSource, CONFLICT_MARKER, ChangeOrigin, Commit, Conflict, ExcludedChange, FileDifference,
    FileEntry, HeldFile, HomeListener, InitOptions, LocalError, LogOptions, RepositoryWriter, Tree,
    TreeCursor,
    home::{
        KEY_FILE_NAME, read_secret_file, replace_private_file, write_private_file,
        write_secret_file,
    },
    registry::{Configs, MAX_REMOTE_COUNT, Registry, RemoteConfig, RepositoryConfig},
};
pub use gannet_model::{
    Author, Base, BlockContent, Change, Content, ContentRef, Cutoff, DIRECTORY_MARKER_NAME,
    DeviceSecret, Edit, EpochKey, Error as ModelError, FileData, FileSet, GenesisOptions, Keyring,
    LogEntry, LogEvent, MAX_CHANGES_PER_OPERATION, MAX_INLINE_BYTES, MAX_LABEL_NAME_BYTES,
    MAX_MESSAGE_BYTES, MAX_NAME_BYTES, MAX_PATH_BYTES, MAX_PATH_DEPTH, MAX_PAYLOAD_BYTES,
    MAX_SUPERSEDED_VERSIONS, MIN_ID_PREFIX_DIGITS, Member, PathError, PathViolation, Payload,
    PayloadError, RemovalOptions, RemovalPlan, STATE_DIRECTORY_NAME, SecretKey, Transaction,
    TreePath, VersionRef, WrittenOperation, custody, derive_changes, keyring::check_name, keys,
    member,
};
pub use gannet_store::{StoreError, filesystem::LockedFile, format_causes};
pub use gannet_transport::url::RemoteUrl;
pub use repository::{
    ACTIVITY_INTERVAL, ApplyItem, FileChange, FileSource, MemberManager, NewMember, Preview,
    Removal, RemovalRequest, Repository, RoleChange, SilentDevice, TreeSubscription,
};
pub use status::{RemoteStatus, Status};
pub use verify::{LostVersion, VerifyReport};
