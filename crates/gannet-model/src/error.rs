//! The error type of the authoring and history rules.

use std::io;

use gannet_core::{AdmissionError, MalformedSegment, PeerKey, RepositoryId, Role, StorageError};

use crate::{MIN_ID_PREFIX_DIGITS, PathError, TreePath};

/// The result of a call to this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A rule refused the call, or the caller's history or output failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The caller's output stream failed.
    #[error("cannot write the output")]
    Output(#[source] io::Error),
    /// A size or count is above its bound.
    #[error("{field} is {actual}, above the limit of {limit}")]
    LimitExceeded {
        field: &'static str,
        actual: u64,
        limit: u64,
    },
    /// Text is not an exported secret key.
    #[error(
        "not a valid secret key: expected `gannet-secret-1-` and 72 hexadecimal digits that end in their checksum"
    )]
    InvalidSecret,
    /// The repository was joined, but none of its operations has arrived.
    #[error("no operation of repository {repository} has reached this device yet")]
    NoHistory { repository: RepositoryId },
    /// No grant names the signing key.
    #[error("this key is not a member of repository {repository}")]
    NotMember { repository: RepositoryId },
    /// Every grant of the signing key is revoked.
    #[error("this device was removed from repository {repository}")]
    Revoked { repository: RepositoryId },
    /// Operations have a critical kind that this build does not know.
    #[error(
        "it needs a newer Gannet: some operations (count: {operation_count}) are stored and forwarded, but take effect here only after an upgrade"
    )]
    NeedsNewerRelease { operation_count: u64 },
    /// An admin wrote a critical body that this build does not know.
    #[error(
        "an admin enabled a feature that needs a newer Gannet; until an upgrade, this device makes no changes in the repository, and edits stay in its working directory"
    )]
    Suspended,
    /// Operations are under an epoch that nothing seals to this device.
    #[error(
        "this device lacks the content key of some operations (count: {operation_count}); it arrives after another member's next sync"
    )]
    MissingContentKey { operation_count: u64 },
    /// The device's role does not permit the operation.
    #[error("this needs the role {required}, but this device has the role {actual}")]
    InsufficientRole { required: Role, actual: Role },
    /// A device key's X25519 half has small order.
    #[error("device key {key:.12} has an invalid key-agreement key")]
    InvalidAgreementKey { key: PeerKey },
    /// A device key lacks a valid signature of its key-agreement half.
    #[error("device key {key:.12} is not bound to its key-agreement key")]
    UnboundKey { key: PeerKey },
    /// The device's grant descends from an invitation that several devices redeemed.
    #[error(
        "another device used the same invitation as this one; neither can commit until an admin removes one of them"
    )]
    Contested,
    /// The recovery key is the creating device's key.
    #[error("the recovery key must differ from this device's key")]
    RecoveryKeyIsDeviceKey,
    /// A grant would lower a member's role.
    #[error(
        "device {key:.12} already has the role {role}; remove it before adding it with a lower role"
    )]
    AlreadyMember { key: PeerKey, role: Role },
    /// No grant names the key.
    #[error("device {key:.12} is not a member")]
    UnknownMember { key: PeerKey },
    /// No member has this key, key prefix or name.
    #[error("no member has the key or name {selector:?}")]
    NoMatchingMember { selector: String },
    /// Several devices have this key prefix, or several persons have this name.
    #[error("{selector:?} matches {member_count} members")]
    AmbiguousMember {
        selector: String,
        member_count: usize,
    },
    /// Every grant of the key is already revoked.
    #[error("device {key:.12} is already removed")]
    AlreadyRemoved { key: PeerKey },
    /// No grant of the key is revoked.
    #[error("device {key:.12} has no cutoff to widen, because it was not removed")]
    NotRemoved { key: PeerKey },
    /// A grant of the key does not rank below the revoker's, or a non-admin did not issue it.
    #[error(
        "cannot remove device {key:.12}: that takes the member that added it, an admin that outranks it, or the recovery key"
    )]
    CannotRemove { key: PeerKey },
    /// The device used the same invitation as a member, and that invitation's cutoff excludes it.
    #[error(
        "cannot widen the cutoff of device {key:.12}: it used the same invitation as another member, so restore its files with `restore --at`"
    )]
    LostContest { key: PeerKey },
    /// A higher-ranked member set the cutoff.
    #[error("cannot widen the cutoff of device {key:.12}: a higher-ranked member set it")]
    CannotWiden { key: PeerKey },
    /// One commit writes a path twice.
    #[error("the commit writes {path:?} more than once")]
    DuplicatePath { path: TreePath },
    /// Text is not the start of an operation id.
    #[error(
        "{operation:?} is not an operation id: expected {MIN_ID_PREFIX_DIGITS} to 64 hexadecimal digits"
    )]
    InvalidOperationPrefix { operation: String },
    /// No held operation has this id or prefix.
    #[error("this device holds no operation {operation}")]
    UnknownOperation { operation: String },
    /// Several operations have this prefix.
    #[error("several operation ids start with {operation}; give more digits")]
    AmbiguousOperation { operation: String },
    /// A path is invalid.
    #[error(transparent)]
    Path(#[from] PathError),
    /// A segment breaks a rule of the format.
    #[error(transparent)]
    Malformed(#[from] MalformedSegment),
    /// A segment was not admitted.
    #[error(transparent)]
    Admission(#[from] AdmissionError),
    /// The history could not be read.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl Error {
    /// Fails if the value `actual` of `field` exceeds `limit`.
    pub fn check_limit(
        field: &'static str,
        actual: impl TryInto<u64>,
        limit: impl TryInto<u64>,
    ) -> Result<()> {
        let actual = actual.try_into().unwrap_or(u64::MAX);
        match limit.try_into() {
            Ok(limit) if actual > limit => Err(Self::LimitExceeded {
                field,
                actual,
                limit,
            }),
            _ => Ok(()),
        }
    }

    /// Returns whether the same call may succeed after a sync.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NoHistory { .. } | Self::MissingContentKey { .. }
        )
    }
}
