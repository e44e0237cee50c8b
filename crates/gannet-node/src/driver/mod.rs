//! Joins a transport connection, the sync session, the block service and a store.
//!
//! A [`Node`] is the local device or relay. A [`Server`] answers the connections that it accepts, a
//! [`Remote`] keeps one outgoing connection synced, and a [`RemoteSet`] tells when a sync with several is finished.
//! `docs/specification/connections.md` describes the framing, the timeouts and the scheduling.

mod accounting;
mod admission;
mod branch;
mod changes;
mod client;
mod control;
mod egress;
mod error;
mod frame;
mod lane;
mod link_records;
mod memberships;
mod meter;
mod node;
mod options;
mod pull_admission;
mod push_priority;
mod remote;
mod replica;
mod runner;
mod scheduler;
mod server;
mod site;
mod stall;
mod sync;
mod throttle;
mod turns;
mod unauthorized;
mod wire;

pub use accounting::{AnsweredProbe, RelayTime};
pub use admission::{CONFIRMATION_GRACE_PERIOD, ConnectionLimits, MAX_CONNECTIONS_PER_KEY};
pub use changes::{ChangeFeed, Subscription};
pub use control::{
    Capabilities, CloseReason, ControlMessage, Hello, PROTOCOL_VERSIONS, PartyKind, SendLimits,
    VersionRange,
};
pub use error::{ConnectionError, RepositoryError};
pub use frame::{FrameDecoder, FrameEncoder, Lane, MAX_LANE_MESSAGE_BYTES};
pub use lane::{BlockLane, LaneClosed, LaneReceiver, LaneSender, Peer, create_lane_queue};
pub use link_records::{Day, LinkRecords, MAX_RECORDED_DAYS};
pub use memberships::request_memberships;
pub use node::{Measurement, Node};
pub use options::{ConnectionOptions, Counter, DEFAULT_IDLE_TIMEOUT, TrafficCounters};
pub use remote::{ConnectionState, ConnectionStatus, Remote, RemotePlan, RetryPolicy};
pub use replica::{Replica, WriteCallback};
pub use scheduler::run_blocking;
pub use server::{Authorizer, Server};
pub use site::SiteService;
pub use sync::{
    FAILOVER_TIMEOUT, RemoteOutcome, RemoteSet, SyncDelegate, SyncSettings, sync_remotes,
};
pub use unauthorized::MAX_UNAUTHORIZED_BYTES;
pub use wire::{Wire, WireEndpoints, WireStatus, refuse_connection};
