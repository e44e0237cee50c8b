//! The sync session: two state machines with no I/O that make two replicas hold the same operations.
//!
//! One connection carries one [`Initiator`] and one [`Responder`]. Each repository is synced by an
//! *exchange* on its own channel. `docs/specification/protocol.md` specifies the messages.
//!
//! A driver repeats four steps in any order, through the [`Session`] trait: it passes in received
//! frames, sends the frames that it polls, submits the writes that it polls, and reports their outcomes.
//! Calls may block on [`History`] reads and verify signatures, so they belong off the reactor.

mod access;
mod error;
mod follow;
mod frontier;
mod initiator;
mod message;
mod outbox;
mod receiver;
mod responder;
mod roots;
mod sender;
mod summary;
mod update;

use gannet_core::{History, RepositoryId, Write, WriteOutcome};

use crate::blocks::Flow;

pub use access::{Access, MAX_REVOKED_OPERATION_COUNT, Policy, PushBudget};
use bytes::Bytes;
pub use error::{ExchangeError, SessionError};
pub use follow::{Follow, RemoteState, ShortTip};
pub use initiator::{
    ExchangeCounts, ExchangeOptions, Initiator, InitiatorEvent, MIN_SUMMARIZED_COUNT, RetryReason,
};
pub use message::{Channel, GrantNotice, Message, Open, Refusal, RepositoryName};
pub use responder::{Responder, ResponderEvent};
pub use roots::{MAX_SENT_ROOTS, SentRoots, StreamActivity};
pub use summary::{BucketDigests, Differences};
pub use update::Update;

/// The largest frame that a session accepts or produces.
pub const MAX_FRAME_BYTES: usize = 256 * 1024;
/// The most exchanges that are open at once on one connection. An initiator queues the others.
pub const MAX_OPEN_EXCHANGE_COUNT: usize = 1024;
/// The most tips that one side states in one exchange, which bounds the logs of a repository.
pub const MAX_TIP_COUNT: usize = 100_000;
/// A shorter pull is not announced with `Pending`, so a small change costs no further bytes.
const MIN_ANNOUNCED_BYTES: u64 = 16 * 1024;
/// The most `Tips` messages that follow the responder's first ones in one exchange.
const MAX_TIP_UPDATE_COUNT: u64 = 64;
/// `Stage` is allowed while the staged payloads of a connection's open exchanges total less than this.
const MAX_STAGED_BYTES: usize = 32 * 1024;

/// Counters of one session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Operations put into frames.
    pub operations_sent: u64,
    /// The pushed operations, which count as transferred once they are acknowledged.
    pub push: Flow,
    /// The pulled operations. Only those that `Pending` has announced count as remaining.
    pub pull: Flow,
    /// Operations that were new and are now durable.
    pub operations_received: u64,
    /// Operations that arrived, including those that were already held.
    pub operations_delivered: u64,
    /// Messages that advanced an exchange. A remote cannot raise it without end, so it can drive a timeout.
    pub progress_count: u64,
}

/// The next frame needs [`Session::poll_frame`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheMiss;

/// The part of the interface that both roles share.
pub trait Session: Send {
    /// What the role reports to its driver.
    type Event;

    /// Takes one frame from the remote. After an error, close the connection.
    fn handle_frame(&mut self, history: &dyn History, frame: Bytes) -> Result<(), SessionError>;

    /// Returns the next frame to send. Call it only when the transport can take one, so that an
    /// acknowledgement or a small repository never queues behind a long catch-up.
    fn poll_frame(&mut self, history: &dyn History) -> Option<Bytes>;

    /// Returns whether `cache` is expected to have all that [`Self::handle_frame`] reads for `frame`.
    fn is_input_cached(&self, _cache: &dyn History, _frame: &Bytes) -> bool {
        false
    }

    /// As [`Self::poll_frame`], but a failed read of `cache` ends no exchange, and the next call repeats it.
    fn poll_cached_frame(&mut self, _cache: &dyn History) -> Result<Option<Bytes>, CacheMiss> {
        Err(CacheMiss)
    }

    /// Verifies what has arrived and returns it as one batch, or an empty list. Several batches may be
    /// in flight, but they must be applied and reported in order. If one fails, close the connection.
    fn poll_writes(&mut self, history: &dyn History) -> Vec<Write>;

    /// Takes the outcomes of the oldest batch in flight, once it is durable.
    fn handle_written(&mut self, history: &dyn History, outcomes: Vec<WriteOutcome>);

    /// Returns what the block engine needs for its streams. Send the polled frames before those streams.
    fn take_stream_activity(&mut self) -> StreamActivity;

    /// Returns whether the remote may send blocks of `repository`.
    fn is_authorized(&self, _repository: &RepositoryId) -> bool {
        true
    }

    /// Returns the next event.
    fn poll_event(&mut self) -> Option<Self::Event>;

    /// Returns the size of the received segments that are not durable yet. A driver bounds it by not reading.
    fn get_buffered_bytes(&self) -> usize;

    /// Returns whether no exchange is open or queued, and no write is pending.
    fn is_idle(&self) -> bool;

    /// Returns the counters.
    fn get_statistics(&self) -> Statistics;
}
