//! Operations as people read them.

use gannet_core::{
    ADOPTION, Body, COUNTERSIGNATURE, DeviceKey, EpochId, Locator, PURGE, RELEASE, REPLACEMENT,
    RepositoryState, Role, SUCCESSION,
};

use super::{Effectiveness, OperationView};
use crate::{
    Payload, PayloadError,
    kinds::{
        self, DEVICE_REPORT, EVICTION_REPORT, INVITATION_TARGETS, KEY_BINDING, ORGANIZATION_ADMINS,
        RELAY_ADDRESS,
    },
    member::MemberNames,
};

/// One operation of the history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// The operation's id, log and sequence number.
    pub locator: Locator,
    /// Its Lamport depth.
    pub depth: u64,
    /// The device that signed it.
    pub author: DeviceKey,
    /// That device's name. It is empty if it has none.
    pub author_name: String,
    /// Whether a revocation excludes it from the tree and the membership.
    pub is_revoked: bool,
    /// What it records.
    pub event: LogEvent,
}

/// What an operation records. Names are empty where there is none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogEvent {
    /// It created the repository.
    Created,
    /// It granted a role.
    Granted {
        key: DeviceKey,
        name: String,
        role: Role,
        is_invitation: bool,
    },
    /// It revoked a grant. `key` is `None` if this device does not hold that grant.
    Revoked {
        key: Option<DeviceKey>,
        name: String,
    },
    /// It started or shared a key epoch.
    Keys { epoch: EpochId, starts_epoch: bool },
    /// It stated the agreement key of its author.
    KeyBound,
    /// It listed further repositories for the holder of an invitation.
    InvitationExtended,
    /// It named a relay for members to add.
    RelayAnnounced,
    /// A member stated how other grants came about, or the scope of a cutoff.
    GrantsAnnotated,
    /// An admin of an organization named the other admins.
    AdminsNamed,
    /// A device stated its name, and that it is active.
    DeviceReported,
    /// A device named versions that it wrote and no longer holds.
    EvictionReported,
    /// A device asked for the content of versions that no remote held.
    ContentRequested,
    /// It created or deleted a tag.
    Tagged,
    /// It released versions, so that their content can be erased.
    Released,
    /// It approved releases.
    ReleasesApproved,
    /// It revealed a key of an organization.
    OrganizationKeyRevealed,
    /// It moved the repository into an organization.
    Adopted,
    /// It changed files. The payload has the time and the message.
    Changed(Payload),
    /// It changed files under an epoch whose key has not reached this device.
    Pending { epoch: EpochId },
    /// It needs a newer Gannet. Unless `is_critical`, this build reads the repository correctly without it.
    Unsupported { is_critical: bool },
    /// Its body is invalid, so it has no effect on any device.
    Malformed(PayloadError),
}

/// Describes `operation`, whose decrypted body is `payload`.
pub fn create_log_entry(
    operation: &OperationView,
    payload: Option<Result<Payload, PayloadError>>,
    state: &RepositoryState,
    effectiveness: &Effectiveness,
    names: &MemberNames,
) -> LogEntry {
    let get_name = |key: &DeviceKey| names.get_name(&key.signing).to_owned();
    let event = match (operation.get_body(), payload) {
        (Body::Genesis(_), _) => LogEvent::Created,
        (Body::Grant(grant), _) => LogEvent::Granted {
            key: grant.key,
            name: get_name(&grant.key),
            role: grant.role,
            is_invitation: grant.invitation.is_some(),
        },
        (Body::Revoke(revoke), _) => {
            let key = state.get_grant(&revoke.grant).map(|grant| grant.key);
            let name = key.as_ref().map(get_name).unwrap_or_default();
            LogEvent::Revoked { key, name }
        }
        (Body::Keys(keys), _) => LogEvent::Keys {
            epoch: keys.epoch,
            starts_epoch: keys.starts_epoch,
        },
        (Body::Changes(_), Some(Ok(payload))) => LogEvent::Changed(payload),
        (Body::Extension(body), _) => match body.kind {
            KEY_BINDING => LogEvent::KeyBound,
            gannet_core::ROLE_CHANGE
            | gannet_core::CUTOFF_SCOPE
            | kinds::GRANT_ORIGIN
            | kinds::TIMELY_REDEMPTION
            | kinds::INVITATION_SUCCESSOR => LogEvent::GrantsAnnotated,
            INVITATION_TARGETS => LogEvent::InvitationExtended,
            RELAY_ADDRESS => LogEvent::RelayAnnounced,
            SUCCESSION => LogEvent::OrganizationKeyRevealed,
            ORGANIZATION_ADMINS => LogEvent::AdminsNamed,
            EVICTION_REPORT => LogEvent::EvictionReported,
            kinds::CONTENT_REQUEST => LogEvent::ContentRequested,
            kinds::TAG => LogEvent::Tagged,
            DEVICE_REPORT => LogEvent::DeviceReported,
            RELEASE | PURGE | REPLACEMENT => LogEvent::Released,
            COUNTERSIGNATURE => LogEvent::ReleasesApproved,
            ADOPTION => LogEvent::Adopted,
            kind => LogEvent::Unsupported {
                is_critical: kind.is_critical,
            },
        },
        (Body::Changes(_), Some(Err(PayloadError::Unsupported(_)))) => {
            LogEvent::Unsupported { is_critical: true }
        }
        (Body::Changes(_), Some(Err(error))) => LogEvent::Malformed(error),
        (Body::Changes(changes), None) => LogEvent::Pending {
            epoch: changes.epoch,
        },
    };
    let grant = state.get_grant(&state.get_branch(operation.entry.branch).grant);
    let author = grant.expect("admission requires the log's grant").key;
    LogEntry {
        locator: operation.get_locator(),
        depth: operation.get_depth(),
        author,
        author_name: get_name(&author),
        is_revoked: !effectiveness.contains(operation.get_point()),
        event,
    }
}
