//! A version as its difference from an earlier one. `docs/specification/deltas.md` specifies the format.
//!
//! A chain of deltas is never applied one by one. Its instructions are composed into one piece
//! table over data blocks and literals, so reading costs the file's size plus the chain's.

mod codec;
pub(super) mod deflate;
mod differ;
mod layout;
mod matcher;
mod pieces;
mod policy;
pub(super) mod preview;
mod range_reader;
mod rebase;
mod refine;
#[cfg(test)]
mod tests;
mod version_reader;

pub(super) use differ::Differ;
pub(super) use layout::{Chain, Layout, Span};
pub(super) use pieces::{Origin, PieceTable};
pub(super) use range_reader::{RangeReader, iter_windows};
pub use version_reader::VersionReader;

/// The most pieces in all deltas of a chain together, and in each table that composing them gives.
const MAX_PIECES: usize = 1 << 19;
/// The most literal bytes in all deltas of a chain together.
const MAX_LITERAL_BYTES: usize = 8 << 20;
/// The most data blocks below a delta, counted with repetitions: about 20 GB of content.
pub(super) const MAX_CHUNKS: usize = 1 << 16;
/// The largest content of a delta or its base.
const MAX_CONTENT_BYTES: u64 = 1 << 36;
