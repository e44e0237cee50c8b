//! The error type of the device library.

use std::{
    io,
    path::{Path, PathBuf},
};

use gannet_core::DeviceKey;

use crate::{PathError, TreePath};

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
    /// A path is invalid.
    #[error(transparent)]
    Path(#[from] PathError),
    /// One commit writes a path twice.
    #[error("the commit writes {path:?} more than once")]
    DuplicatePath { path: TreePath },
    /// Text is not an exported secret key.
    #[error(
        "not a valid secret key: expected `gannet-secret-1-` and 72 hexadecimal digits that end in their checksum"
    )]
    InvalidSecret,
    /// A device key's X25519 half has small order.
    #[error("device key {key} has an invalid key-agreement key")]
    InvalidAgreementKey { key: DeviceKey },
}

impl Error {
    /// Returns whether the call was incomplete and the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        false
    }

    /// Returns a function that wraps an I/O error from an attempt to `action` the file at `path`.
    pub(crate) fn from_io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io {
            action,
            path: path.to_owned(),
            source,
        }
    }
}
