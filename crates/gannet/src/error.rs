//! The error type of the device library.

use std::{
    io,
    path::{Path, PathBuf},
};

use gannet_core::{AdmissionError, MalformedSegment};
use gannet_store::StoreError;

use crate::{
    BundleDefect, LocalError, ModelError, PathError, invitation::InvitationError,
    workdir::WorkdirError,
};

/// The result of a library call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure of a library call.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A file, a lock, the key or the settings of the device's home failed or refused the call.
    #[error(transparent)]
    Local(LocalError),
    /// A store or the tree index failed.
    #[error(transparent)]
    Store(StoreError),
    /// Block content could not be written or read.
    #[error(transparent)]
    Content(crate::content::ContentError),
    /// A working directory call failed.
    #[error(transparent)]
    Workdir(WorkdirError),

    /// An invitation could not be created or used.
    #[error(transparent)]
    Invitation(#[from] InvitationError),
    /// A call about an organization was refused.
    #[error(transparent)]
    Organization(#[from] crate::organization::OrganizationError),
    /// A past state could not be named, found or exported.
    #[error(transparent)]
    State(#[from] crate::state::StateError),
    /// A network call could not start.
    #[error(transparent)]
    Network(#[from] crate::network::NetworkError),
    /// A rule of authoring, membership or the history refused the call.
    #[error(transparent)]
    Model(ModelError),
    /// A path is invalid.
    #[error(transparent)]
    Path(PathError),
    /// An item of [`Repository::apply`](crate::Repository::apply) is invalid. Nothing was appended.
    #[error("cannot apply the item at index {index}")]
    ApplyItem { index: usize, source: Box<Error> },
    /// A local file is a directory, a device or a pipe.
    #[error("{} is not a regular file", path.display())]
    NotRegularFile { path: PathBuf },
    /// A local file was written while it was read.
    #[error("{} changed while it was read", path.display())]
    FileChanged { path: PathBuf },
    /// Leaving would abandon work that no relay holds.
    #[error("work exists only on this device ({}{})", .0.title.to_lowercase(), .0.files.first().map_or(String::new(), |file| format!(": {:?}", file.path)))]
    UnsharedWork(Box<crate::status::Problem>),
    /// A file cannot be applied as a bundle.
    #[error("cannot apply {}: {defect}", path.display())]
    Bundle { path: PathBuf, defect: BundleDefect },
    /// No operation has written a file at or below a path.
    #[error("the history has no version of {path:?}")]
    NoVersion { path: crate::TreePath },
    /// The blocks of a current version do not give the content that it states, which a purge would erase.
    #[error(
        "the current version of {path:?} has invalid blocks, and this purge would erase the version with its content; edit and commit the file first"
    )]
    InvalidKeptVersion { path: crate::TreePath },
    /// A release names a version that is current, or that this device does not know.
    #[error(
        "release {id:.12} names a version that is current or unknown here, so it cannot be approved; if its author's device was stolen, remove that member"
    )]
    ReleaseNotApprovable { id: gannet_core::OperationId },
    /// A bundle's parts are too small for one block and its ancestors.
    #[error(
        "a bundle part of {actual} bytes is too small for this content; the minimum is {}",
        crate::MIN_BUNDLE_PART_BYTES
    )]
    BundlePartSize { actual: u64 },
    /// Writing a bundle would replace another kind of file.
    #[error("{} exists and is not a bundle; choose another name", path.display())]
    BundleTargetExists { path: PathBuf },
    /// A segment breaks a rule of the format.
    #[error(transparent)]
    Malformed(MalformedSegment),
    /// A segment was not admitted.
    #[error(transparent)]
    Admission(AdmissionError),
}

impl Error {
    /// Returns whether the call was incomplete and the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Local(error) => error.is_retryable(),
            Self::Model(error) => error.is_retryable(),
            Self::Workdir(error) => error.is_retryable(),
            Self::State(error) => error.is_retryable(),
            error => matches!(error, Self::Invitation(InvitationError::NotSynced)),
        }
    }

    /// Returns whether stored data is damaged, so that [`Device::repair`](crate::Device::repair) is needed.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Local(error) => error.is_damage(),
            Self::Store(error) => error.is_damage(),
            _ => false,
        }
    }

    /// Returns a function that wraps an I/O error from an attempt to `action` the file at `path`.
    pub fn from_io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| LocalError::from_io(action, path)(source).into()
    }
}

/// Converts the error of any lower crate to the variant of the layer that raised it.
impl<E: Into<WorkdirError>> From<E> for Error {
    fn from(error: E) -> Self {
        match error.into() {
            WorkdirError::Local(error) => match error {
                LocalError::Store(error) => Self::Store(error),
                LocalError::Content(error) => Self::Content(error),
                LocalError::Model(error) => Self::Model(error),
                LocalError::Path(error) => Self::Path(error),
                LocalError::Malformed(error) => Self::Malformed(error),
                LocalError::Admission(error) => Self::Admission(error),
                error => Self::Local(error),
            },
            error => Self::Workdir(error),
        }
    }
}
