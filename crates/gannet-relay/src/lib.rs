//! The keyless relay server.
