//! The device library: keys, encryption, commits, tree, working directory and daemon.

mod change;
mod error;
mod keys;
mod path;
mod payload;
#[cfg(test)]
mod testing;

pub use change::*;
pub use error::{Error, Result};
pub use keys::{DeviceSecret, EpochKey};
pub use path::*;
pub use payload::{
    MAX_CHANGES_PER_OPERATION, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, Payload, PayloadError,
};
pub mod content;
