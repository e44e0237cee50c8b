//! The paths that a commit leaves out, and why.

use std::fmt;

use gannet_model::{DIRECTORY_MARKER_NAME, PathViolation};

use crate::{IGNORE_FILE_NAME, LOCAL_IGNORE_FILE_NAME};

/// Something in the working directory that is not committed. Tracked files at or below it count
/// as unchanged, never as deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SkippedPath {
    /// The path relative to the root, with invalid UTF-8 replaced.
    pub path: String,
    /// Why it is skipped.
    pub reason: SkipReason,
}

/// Why a [`SkippedPath`] is not committed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SkipReason {
    /// A symbolic link, which is neither followed nor synced.
    #[error("symbolic links are not synced")]
    Symlink,
    /// A socket, FIFO or device.
    #[error("sockets, FIFOs and devices are not synced")]
    SpecialFile,
    /// The working directory of another repository.
    #[error("it is another working directory")]
    NestedWorkdir,
    /// The state of a version control checkout, such as `.git`.
    #[error(
        "version control metadata is not synced, only the files beside it; a rule for it in {IGNORE_FILE_NAME} hides this notice"
    )]
    VersionControl,
    /// A directory whose tracked files are on a drive that was unmounted, exchanged or mounted over.
    #[error(
        "the drive that holds its files is not mounted here; nothing in it is committed or deleted"
    )]
    Unmounted,
    /// The home of this or another device, which holds a secret key and the tokens of relays.
    #[error("it is the home of a device")]
    DeviceHome,
    /// A key file outside a home, such as the copy of a recovery key.
    #[error("it is the secret key of a device; move it out of the working directory")]
    SecretKey,
    /// Its new content has a secret key, or an invitation link that is not known to have ended.
    #[error(
        "it holds an invitation link or a secret key, which every member could use; delete that text (in a SQLite database, then run VACUUM) or move the file out of the working directory"
    )]
    EmbeddedSecret,
    /// It is untracked, and only this local ignore file ignores it.
    #[error(
        "only {0:?} ignores it, where rules from other devices are kept; add a rule for it to {IGNORE_FILE_NAME} to keep it private, or end that local file with a `!` rule to sync it"
    )]
    ReceivedRule(String),
    /// A directory whose received ignore rules could not be written to its local ignore file.
    #[error(
        "its new files are not committed, since received ignore rules cannot be written to {LOCAL_IGNORE_FILE_NAME}: {0}"
    )]
    RulesNotStored(String),
    /// A name that a repository cannot hold.
    #[error("{0}")]
    InvalidName(PathViolation),
    /// The name that stands for an empty directory in a repository.
    #[error("the name {DIRECTORY_MARKER_NAME} is reserved")]
    ReservedName,
    /// A database whose log or journal keeps it from being read consistently.
    #[error(transparent)]
    SideFile(crate::SideFileProblem),
    /// It is unedited, and its version is missing from a restored home or excluded by a removal.
    #[error(
        "its version is not in this device's history; the next complete sync or `gannet bundle apply` fetches it or commits the file again"
    )]
    LostVersion,
    /// It is untracked, and may equal the merge of versions that this device is still fetching.
    #[error(
        "it may equal a merge whose versions are not on this device yet; a later sync adopts or commits it"
    )]
    MergePending,
    /// Reading it failed.
    #[error("cannot read it: {0}")]
    Unreadable(String),
    /// Flushing it to disk failed. Its version is saved, but it is untracked until a flush succeeds.
    #[error("cannot flush it to disk: {0}")]
    NotDurable(String),
    /// The block store has no room for it.
    #[error("{0}")]
    OutOfSpace(String),
    /// It changed while it was read, or a process is still writing it. A later commit records it.
    #[error("it is being written")]
    BeingWritten,
}

impl SkipReason {
    /// Returns whether the user must act for the path to be committed as they expect.
    pub fn is_error(&self) -> bool {
        matches!(
            self,
            Self::Unreadable(_)
                | Self::RulesNotStored(_)
                | Self::NotDurable(_)
                | Self::OutOfSpace(_)
                | Self::EmbeddedSecret
        )
    }
}

impl fmt::Display for SkippedPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.path, self.reason)
    }
}
