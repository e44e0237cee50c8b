//! Transports, and the driver that joins sockets, sessions and the store.

pub mod blocks;
pub mod driver;
pub mod transport;
pub mod url;
