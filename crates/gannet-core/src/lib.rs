//! Identifiers, operations, segments, admission and membership, with no I/O.
