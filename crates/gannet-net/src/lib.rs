//! Transports, and the driver that joins sockets, sessions and the store.
