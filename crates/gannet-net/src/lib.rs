//! Transports, and the driver that joins sockets, sessions and the store.

pub mod driver;
pub mod transport;
pub mod url;
