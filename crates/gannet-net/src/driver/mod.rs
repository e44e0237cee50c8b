//! Joins a transport connection, the sync session and a store.

mod control;
mod error;
mod frame;
mod lane;
mod options;
mod throttle;
mod wire;

pub use control::{CloseReason, ControlMessage, Hello, PROTOCOL_VERSION, PartyKind};
pub use error::ConnectionError;
pub use frame::{FrameDecoder, FrameEncoder, Lane, MAX_LANE_MESSAGE_BYTES};
pub use lane::{BlockLane, LaneClosed, LaneReceiver, LaneSender, Peer, create_lane_queue};
pub use options::{ConnectionOptions, Counter, DEFAULT_IDLE_TIMEOUT, TrafficCounters};
pub use wire::{Wire, WireEndpoints, WireStatus, refuse_connection};
