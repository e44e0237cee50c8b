//! Mutually authenticated, encrypted, ordered byte streams between two public keys.

mod connect;
mod connection;
mod error;
mod identity;
mod listener;
mod tcp;
mod tls;

pub use connect::connect;
pub use connection::{ByteCounters, Connection, ConnectionReader, ConnectionWriter};
pub use error::TransportError;
pub use identity::Identity;
pub use listener::{HANDSHAKE_TIMEOUT, Listener, MAX_PENDING_HANDSHAKES};
