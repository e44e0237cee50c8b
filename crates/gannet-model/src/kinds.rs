//! The extension kinds that this build knows. `docs/specification/extensions.md` has the rules for adding one.

use gannet_core::{
    ADOPTION, Body, COUNTERSIGNATURE, COURIER_CONSENT, CUTOFF_SCOPE, ExtensionKind,
    MembershipRecord, PURGE, RELEASE, REPLACEMENT, ROLE_CHANGE, RepositoryState, Role, SUCCESSION,
};

use crate::{Error, Result};

/// The author's own agreement key, for devices whose grants are unbound.
pub const KEY_BINDING: ExtensionKind = ExtensionKind {
    number: 1,
    role: Role::Reader,
    is_critical: false,
};

/// The further repositories of an invitation, encrypted for its holder.
pub const INVITATION_TARGETS: ExtensionKind = ExtensionKind {
    number: 2,
    role: Role::Reader,
    is_critical: false,
};

/// The encrypted URL of a relay.
pub const RELAY_ADDRESS: ExtensionKind = ExtensionKind {
    number: 3,
    role: Role::Admin,
    is_critical: false,
};

/// The signing keys of an organization's other admins, as its author knows them.
pub const ORGANIZATION_ADMINS: ExtensionKind = ExtensionKind {
    number: 6,
    role: Role::Admin,
    is_critical: false,
};

/// The encrypted name of the author's device, and the times of its join and of its latest activity.
pub const DEVICE_REPORT: ExtensionKind = ExtensionKind {
    number: 7,
    role: Role::Reader,
    is_critical: false,
};

/// The state of an organization's directory that the author of the next grants in this log had.
pub const GRANT_ORIGIN: ExtensionKind = ExtensionKind {
    number: 14,
    role: Role::Reader,
    is_critical: false,
};

/// The id of a redemption that the author received before its invitation expired.
pub const TIMELY_REDEMPTION: ExtensionKind = ExtensionKind {
    number: 15,
    role: Role::Reader,
    is_critical: false,
};

/// The keys of an invitation that an import ended before its expiry, and of the invitation that replaces it.
pub const INVITATION_SUCCESSOR: ExtensionKind = ExtensionKind {
    number: 16,
    role: Role::Reader,
    is_critical: false,
};

/// Eight bytes for each version that its author wrote and no longer holds.
pub const EVICTION_REPORT: ExtensionKind = ExtensionKind {
    number: 20,
    role: Role::Reader,
    is_critical: false,
};

/// Eight bytes for each version that its author asks the holders to send first.
pub const CONTENT_REQUEST: ExtensionKind = ExtensionKind {
    number: 25,
    role: Role::Reader,
    is_critical: false,
};

/// An encrypted [`TagBody`](crate::tag::TagBody).
pub const TAG: ExtensionKind = ExtensionKind {
    number: 30,
    role: Role::Reader,
    is_critical: false,
};

/// The kinds of [`Body::Extension`].
const BODY_KINDS: &[ExtensionKind] = &[
    KEY_BINDING,
    INVITATION_TARGETS,
    RELAY_ADDRESS,
    ORGANIZATION_ADMINS,
    DEVICE_REPORT,
    SUCCESSION,
    ADOPTION,
    COURIER_CONSENT,
    RELEASE,
    PURGE,
    REPLACEMENT,
    COUNTERSIGNATURE,
    ROLE_CHANGE,
    GRANT_ORIGIN,
    TIMELY_REDEMPTION,
    INVITATION_SUCCESSOR,
    EVICTION_REPORT,
    CUTOFF_SCOPE,
    CONTENT_REQUEST,
    TAG,
];

/// What a token delta patches. Its value is the number of an empty record, which says that a root of the operation needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeltaForm {
    /// Deflate streams with their Huffman coding undone.
    Tokens = 5,
    /// The inflated streams of a workbook.
    Text = 6,
}

impl DeltaForm {
    pub(crate) const fn get_record_kind(self) -> ExtensionKind {
        ExtensionKind {
            number: self as _,
            role: Role::Writer,
            is_critical: true,
        }
    }
}

/// The index of a change that merged the versions that it supersedes, and then its lineage, if that fits.
pub(crate) const LINEAGE: ExtensionKind = ExtensionKind {
    number: 3,
    role: Role::Writer,
    is_critical: false,
};

/// The kinds of [`Payload::records`](crate::Payload::records).
pub(crate) const RECORD_KINDS: &[ExtensionKind] = &[
    LINEAGE,
    DeltaForm::Tokens.get_record_kind(),
    DeltaForm::Text.get_record_kind(),
];

/// The first part of a payload that only a newer build can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnknownKind {
    /// The payload's first byte.
    #[error("payload format {0}")]
    Format(u8),
    /// The kind and flags of a change.
    #[error("change kind {0}")]
    Change(u8),
    /// A critical record.
    #[error("record kind {}", .0.number)]
    Record(ExtensionKind),
}

impl UnknownKind {
    /// Returns a number that differs between unequal values.
    pub fn to_bits(self) -> u64 {
        match self {
            Self::Format(format) => u64::from(format) << 2,
            Self::Change(kind) => u64::from(kind) << 2 | 1,
            Self::Record(kind) => kind.to_bits() << 2 | 2,
        }
    }
}

/// Iterates over the effective operations whose body is critical and unknown to this build.
pub fn iter_unsupported_bodies(state: &RepositoryState) -> impl Iterator<Item = &MembershipRecord> {
    state.get_membership_records().iter().map(|record| &**record).filter(|record| {
        matches!(&record.body, Body::Extension(body) if body.kind.is_critical && !BODY_KINDS.contains(&body.kind))
            && state.is_effective(record.point)
    })
}

/// Fails if an admin wrote a critical body that this build does not know. It may have changed any rule,
/// so this build must neither change files, nor add members, nor delete content.
pub fn check_not_suspended(state: &RepositoryState) -> Result<()> {
    let mut grants =
        iter_unsupported_bodies(state).filter_map(|record| state.get_grant(&record.grant));
    match grants.any(|grant| grant.role == Role::Admin) {
        true => Err(Error::Suspended),
        false => Ok(()),
    }
}
