//! Identifiers, operations, segments, admission and membership, with no I/O.

mod admission;
pub mod block;
mod checkpoint;
mod class;
pub mod codec;
mod courier;
mod device_key;
mod extension;
mod forward;
mod history;
mod id;
mod layered_map;
mod membership;
mod memory;
mod operation;
mod random;
mod release;
mod segment;
mod segment_codec;
mod state;
mod stored;
mod succession;
pub mod transfer;
mod verification;

pub use admission::{Admission, AdmissionError, SegmentSink};
pub use checkpoint::{Checkpoint, Checksum, Coverage, Cursor, Ticket};
pub use class::{
    MAX_DOCUMENT_BYTES, MAX_EDIT_BYTES, PREVIEWED_BYTES, TransferClass, TransferMark,
    compute_budget_reserve, is_media_path, may_have_preview,
};
pub use courier::{COURIER_CONSENT, CourierConsent};
pub use device_key::{DeviceKey, ParseKeyError};
pub use extension::{Extension, ExtensionKind};
pub use history::{
    History, SegmentEntry, SegmentSource, StorageError, Write, WriteOutcome, hash_stored,
    list_entry_page, scan_entries, scan_segments,
};
pub use id::{
    BlockId, EpochId, GrantId, Locator, LogId, OperationId, ParseIdError, PeerKey, RecipientId,
    RepositoryId, RepositoryPrefix,
};
pub use membership::{
    CUTOFF_SCOPE, CutoffScope, GrantRecord, GrantStatus, MemberState, Membership, MembershipRecord,
    Override, OverrideExtent, REMOVAL_MARKER, ROLE_CHANGE, Rank, RoleChangeIndex,
};
pub use memory::MemoryHistory;
pub use operation::{
    Body, Changes, Genesis, Grant, InvitationTerms, Keys, MAX_BODY_BYTES, MAX_CUTOFF_COUNT,
    MAX_DEPENDENCY_COUNT, MAX_OPERATION_BYTES, OPERATION_FORMAT_VERSION, Operation, Origin, Revoke,
    Role,
};
pub use random::{create_rng, generate_random};
pub use release::{
    ActiveRelease, COUNTERSIGNATURE, DeltaChain, MAX_COUNTERSIGNED_RELEASES,
    MAX_RELEASED_REFERENCES, PURGE, RELEASE, RELEASE_KINDS, REPLACEMENT, Release, ReleaseCoverage,
    ReleasedRoot, ReleasedRoots, ReplicaKind, RootReference, compute_releases_digest,
    create_countersignatures,
};
pub use segment::{
    HashedSegment, MAX_SEGMENT_BODY_BYTES, MAX_SEGMENT_OPERATION_COUNT, MalformedSegment, Segment,
    SegmentBuilder, Signature,
};
pub use segment_codec::{MAX_ENCODED_SEGMENT_BYTES, SegmentDecoder, SegmentEncoder};
pub use state::{
    Branch, BranchIndex, MAX_NAMED_HEAD_COUNT, Point, RepositoryState, StateUpdate, Totals,
};
pub use stored::Encoded;
pub use succession::{ADOPTION, OrganizationKey, SUCCESSION, commit_to_successor};
pub use verification::{
    AttributedSegments, StreamVerifier, VerifiedPrefix, VerifiedSegment, verify_batch,
    verify_streams,
};

/// The largest sequence number, position or depth. It keeps all arithmetic on them far from overflow.
pub const MAX_SEQUENCE: u64 = 1 << 48;
