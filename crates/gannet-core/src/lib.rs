//! Identifiers, operations, segments, admission and membership, with no I/O.

pub mod block;
pub mod codec;
mod id;
pub mod transfer;

pub use id::*;

/// The largest sequence number, position or depth. It keeps all arithmetic on them far from overflow.
pub const MAX_SEQUENCE: u64 = 1 << 48;
