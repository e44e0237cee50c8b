//! Block transfer as a state machine with no I/O.
//!
//! One [`Engine`] serves all connections of a process. It fetches wanted and offered roots from
//! every connected holder, serves requests, and offers complete roots to remotes that have not
//! acknowledged them. Time is passed in as the duration since the Unix epoch. Storage is reached
//! only through [`Job`]s, which the caller runs on any thread. `docs/specification/blocks.md` has the protocol.

mod engine;
mod job;
pub mod limits;
mod link;
pub mod message;
mod offers;
mod plan;
mod scheduler;
mod server;
mod writer;

use gannet_core::{
    BlockId, PeerKey, RepositoryId, codec::DecodeError, transfer::BlockStorageError,
};

pub use engine::Engine;
pub use job::{Job, JobContext, Outcome};
pub use link::SelectNewRoots;
pub use message::OfferResult;
pub use plan::{SentRoot, StreamBudget};
pub use scheduler::{
    assembly::{DetachedBlock, HashedBlock},
    budget::RequestBudget,
};

type BlockKey = (RepositoryId, BlockId);

/// Names one connection of an [`Engine`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(u64);

/// Whether a replica is a device or a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartyKind {
    /// Holds keys, may be a member, and fetches the roots that its storage lists as wanted.
    Device,
    /// Holds no key, and fetches every root that is offered, within its quota.
    Relay,
}

/// What a link's upload of the classes 0 to 2 needs of the other devices on its uplink.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UploadState {
    /// Whether a stream or an offer of those classes is unanswered, so that the same offer by a neighbor is needless.
    pub has_unanswered_work: bool,
    /// Whether it also has bytes to send now, which their media would delay.
    pub is_sending_work: bool,
}

/// What the other end of a connection is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkKind {
    /// A relay that this replica dialled.
    Relay,
    /// A device that this replica dialled.
    Device,
    /// Anything that dialled this replica. With the relay's token it may subscribe as a mirror.
    Inbound { has_token: bool },
}

/// What a device that shares its uplink reports about a root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UplinkEvent {
    /// No neighbor holds it. About `byte_count` bytes are requested from a relay after [`Engine::grant_uplink`].
    Needed { byte_count: u64 },
    /// A relay may be sending it with its operation, so it needs no grant.
    Attached,
    /// It is complete and durable.
    Stored,
    /// It is no longer fetched from a relay.
    Dropped,
}

/// A reason to close a connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// A message does not decode.
    #[error("invalid block message: {0}")]
    Decode(#[from] DecodeError),
    /// A critical message has an unknown kind.
    #[error(transparent)]
    UnknownKind(#[from] crate::kind::UnknownKind),
    /// An answer matches no question.
    #[error("unexpected block message {message}")]
    UnexpectedMessage { message: &'static str },
    /// The peer has more unanswered entries than the protocol allows.
    #[error("peer has more than {limit} unanswered {entries}")]
    TooManyOutstanding { entries: &'static str, limit: usize },
    /// An offered file was put on hold, and the peer has no other way to stop its requests.
    #[error("an offered file was put on hold, which ends a connection to release 0.4.0")]
    OfferWithdrawn,
    /// Local storage failed to answer for this connection.
    #[error("block storage failed: {0}")]
    Storage(#[from] BlockStorageError),
}

/// What happened on one connection so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkReport {
    /// Bytes of blocks sent.
    pub sent_bytes: u64,
    /// Bytes of blocks received.
    pub received_bytes: u64,
    /// Received blocks that failed their hash check with this peer as their only source.
    pub corrupt_block_count: u64,
    /// Whether the peer is banned as a source.
    pub is_banned: bool,
    /// Offered roots that the peer has neither acknowledged nor declined.
    pub refused_root_count: u64,
    /// The most severe of the peer's answers for those.
    pub refusal: Option<OfferResult>,
    /// The repositories in which that answer is [`OfferResult::QuotaExceeded`].
    pub over_quota_repositories: Vec<gannet_core::RepositoryId>,
    /// Those in which it is [`OfferResult::StorageFailed`].
    pub unstored_repositories: Vec<gannet_core::RepositoryId>,
    /// The latest failure of local storage while this connection was open.
    pub storage_error: Option<BlockStorageError>,
    /// Whether content waits because it cannot spend the reserve of the daily budget.
    pub awaits_budget: bool,
    /// Whether the peer has expired acknowledgements.
    pub has_reported_loss: bool,
}

/// The content that moves in one direction over the open connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flow {
    /// The bytes that are known to have arrived, including parts of blocks.
    pub transferred_bytes: u64,
    /// An estimate of the bytes that will follow.
    pub remaining_bytes: u64,
    /// The time since `transferred_bytes` last grew.
    pub age: std::time::Duration,
}

/// The state of all transfers of an [`Engine`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Bytes of blocks received and verified.
    pub received_bytes: u64,
    /// Bytes received and discarded: corrupt, or sent after their request was reassigned.
    pub wasted_bytes: u64,
    /// An estimate of the bytes still to fetch for the connected repositories.
    pub remaining_download_bytes: u64,
    /// Bytes of blocks sent.
    pub sent_bytes: u64,
    /// The size of the roots that are offered and not answered yet.
    pub offered_bytes: u64,
    /// What is sent to relays, or without one, to devices.
    pub upload: Flow,
    /// What is fetched. Content that no connected source holds does not count.
    pub download: Flow,
    /// The peers with outstanding requests, and each one's rate in bytes per second.
    pub sources: Vec<(PeerKey, u64)>,
    /// Blocks that failed their hash check.
    pub corrupt_block_count: u64,
    /// Offered roots refused because a quota is reached or storage failed.
    pub refused_root_count: u64,
}
