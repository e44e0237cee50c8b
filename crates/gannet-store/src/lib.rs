//! Durable segments, checkpoints and blocks.
