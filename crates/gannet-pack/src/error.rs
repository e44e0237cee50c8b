//! The errors of a storage and its catalog.

use std::path::PathBuf;

/// Only [`Self::Lost`] means that data is gone. After any other error, the data may be readable later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PackError {
    /// A request failed or timed out. A write may have taken effect.
    #[error("{0}")]
    Unavailable(String),
    /// The storage rejected the credentials, or its settings are invalid.
    #[error("{0}")]
    Rejected(String),
    /// The storage has no such object. It may be the wrong storage.
    #[error("the object {key} does not exist")]
    NotFound { key: String },
    /// The object is not the version that a conditional put expected.
    #[error("the object {key} was changed by another request")]
    Conflict { key: String },
    /// The returned bytes are truncated or not authentic.
    #[error("the object {key} is damaged: {reason}")]
    Corrupt { key: String, reason: String },
    /// The storage has this writer's catalog, which lists the pack, and lacks the pack.
    #[error("the pack {number} is in the catalog, but its object does not exist")]
    Lost { number: u64 },
    /// The catalog does not list the pack, and never will.
    #[error("the pack {number} was dropped from the catalog")]
    Dropped { number: u64 },
    /// A pack is longer than [`crate::MAX_PACK_BYTES`].
    #[error("a pack of {length} bytes exceeds the limit of 1 GiB")]
    TooLarge { length: u64 },
    /// Another writer has taken over the catalog.
    #[error(
        "another relay with this identity has taken over {storage}. To take it back, stop that relay, delete {state_path:?} and restart this one"
    )]
    Fenced {
        storage: String,
        state_path: PathBuf,
    },
    /// The storage lacks the catalog that this writer used before.
    #[error(
        "{storage} is not the store that this relay has used: {reason}. Check its URL and endpoint. If its objects are lost for good, delete {state_path:?} and restart, so that devices and mirrors send them again"
    )]
    WrongStore {
        storage: String,
        reason: String,
        state_path: PathBuf,
    },
    /// The catalog was written with another key.
    #[error(
        "{storage} belongs to a relay with another identity. Restore that identity file, or give this relay its own prefix, as each mirror needs"
    )]
    ForeignCatalog { storage: String },
    /// The storage or its catalog lacks a required feature.
    #[error("{storage} cannot be used: {reason}")]
    Unsupported { storage: String, reason: String },
}

impl PackError {
    /// Returns whether a retry may succeed although the operator changes nothing.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Unavailable(_) | Self::Conflict { .. } | Self::Corrupt { .. }
        )
    }

    pub(crate) fn describe_damage(key: &str, reason: impl ToString) -> Self {
        Self::Corrupt {
            key: key.to_owned(),
            reason: reason.to_string(),
        }
    }
}
