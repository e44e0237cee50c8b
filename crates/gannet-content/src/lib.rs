//! File content as encrypted, content-addressed blocks. `docs/specification/content.md` specifies the format.
//!
//! A file is cut into chunks, each chunk becomes a data block, and manifests join the blocks into
//! a tree. An edited file is a delta block on top of its previous version. Each block has its own
//! key, which its parent carries, so reading needs only a [`BlockContent`].
//! Both directions stream, and spread their work over the library's thread pool.

mod block;
mod changes;
mod chunker;
mod delta;
#[cfg(fuzzing)]
pub mod fuzzing;
mod image;
mod local_copy;
mod manifest;
mod matcher;
#[cfg(any(test, fuzzing))]
mod memory_blocks;
mod plain;
mod pool;
mod random_access;
mod reader;
mod rebuild;
mod storage;
#[cfg(test)]
mod tests;
mod tree_builder;
mod writer;

use std::io;

use gannet_core::{BlockId, codec::DecodeError};
use rayon::prelude::*;

pub use block::measure_compressed;
pub use changes::ChangedPages;
pub use delta::{VersionReader, preview::read_preview};
use gannet_model::BlockContent;
pub use image::create_preview;
pub use local_copy::{ReadAt, read_from_local_copy};
pub use matcher::ChunkMatcher;
#[cfg(any(test, fuzzing))]
pub(crate) use memory_blocks::MemoryBlocks;
pub use plain::{list_plain_children, open_plain_chunk, read_missing_chunks, seal_plain_chunk};
pub use pool::{get_thread_pool, set_thread_pool};
pub use random_access::ContentIndex;
pub use reader::read_blocks;
pub use rebuild::{TrialSink, list_retained_blocks, rebuild_blocks, rebuild_moved_blocks};
pub use storage::{BlockSink, BlockSource};
pub use writer::{ContentWriter, PreviousVersion, derive_content_secret};

/// The largest file that is stored as one block, without chunking.
pub const MAX_UNCHUNKED_BYTES: usize = 256 << 10;
/// The largest plaintext of one data block.
pub const MAX_CHUNK_BYTES: usize = 1 << 20;
/// Files up to this size are processed several at a time. A larger one gets all cores to itself,
/// which bounds memory.
pub const MAX_PARALLEL_FILE_BYTES: u64 = 1 << 20;
/// The plaintext that one pipeline stage holds. Two stages run at once.
const WINDOW_BYTES: usize = 8 << 20;

/// The BLAKE3 hash of a file's or a chunk's plaintext.
pub type Digest = [u8; 32];

/// A failure to write or read block content.
#[derive(Debug, thiserror::Error)]
pub enum ContentError {
    /// The plaintext input failed.
    #[error("cannot read the file's content: {0}")]
    Input(io::Error),
    /// The plaintext output failed.
    #[error("cannot write the file's content: {0}")]
    Output(io::Error),
    /// The block storage failed.
    #[error(transparent)]
    Storage(#[from] gannet_store::StoreError),
    /// A block is absent, or was damaged and has been dropped.
    #[error("block {id} is not on this device")]
    MissingBlock { id: BlockId },
    /// A block has the right hash, but its author did not follow the format.
    #[error("block {id} is invalid: {defect}")]
    InvalidBlock { id: BlockId, defect: BlockDefect },
    /// The blocks decode to other bytes than the operation states.
    #[error("the content under block {root} does not match its stated digest")]
    DigestMismatch { root: BlockId },
}

/// The way in which a block violates the content format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockDefect {
    /// The header or a manifest's payload is malformed.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The key does not authenticate the block.
    #[error("authentication with its key failed")]
    Authentication,
    /// The payload is not a zstd frame within the stated size.
    #[error("decompression into {size} bytes failed")]
    Decompression { size: u64 },
    /// The block holds another amount of plaintext than its parent states.
    #[error("it holds {actual} bytes of content, expected {expected}")]
    WrongSize { expected: u64, actual: u64 },
    /// A data block takes far more bytes than its content.
    #[error("it takes {length} bytes for {size} bytes of content")]
    Overlong { length: usize, size: u64 },
    /// A manifest tree would take too many reads for its content.
    #[error("its tree has {block_count} blocks for the first {size} bytes of content")]
    TooManyBlocks { block_count: u64, size: u64 },
    /// The block is not one level below its parent.
    #[error("its level is {actual}, expected {expected}")]
    WrongLevel { expected: u8, actual: u8 },
    /// A piece of a delta is empty, or lies outside the `limit` bytes that it copies from.
    #[error("it copies {length} bytes at offset {offset} from a source of {limit} bytes")]
    InvalidRange {
        offset: u64,
        length: u64,
        limit: u64,
    },
    /// A token delta's patch does not apply, or gives no file of the stated size.
    #[error("its patch gives no valid deflate tokens")]
    InvalidTokens,
    /// A chain of deltas would take too much memory or time to read.
    #[error("the {quantity} of its delta chain is above the limit of {limit}")]
    ChainLimit { quantity: &'static str, limit: u64 },
}

impl BlockDefect {
    fn check_size(expected: u64, actual: u64) -> Result<(), Self> {
        match actual == expected {
            true => Ok(()),
            false => Err(Self::WrongSize { expected, actual }),
        }
    }

    fn exceed_limit(quantity: &'static str, limit: usize) -> Self {
        let limit = limit as u64;
        Self::ChainLimit { quantity, limit }
    }

    /// Returns the error for this defect in the authenticated plaintext of block `id`.
    fn in_block(self, id: BlockId) -> ContentError {
        ContentError::InvalidBlock { id, defect: self }
    }
}

/// Returns the digest of a file whose content is `bytes`.
pub fn compute_digest(bytes: &[u8]) -> Digest {
    blake3::hash(bytes).into()
}

/// Maps `items`, on the thread pool if they cover more than [`MAX_PARALLEL_FILE_BYTES`].
fn map_items<T: Send, U: Send>(
    items: Vec<T>,
    total_bytes: u64,
    map_item: impl Fn(T) -> Result<U, ContentError> + Send + Sync,
) -> Result<Vec<U>, ContentError> {
    match total_bytes <= MAX_PARALLEL_FILE_BYTES {
        true => items.into_iter().map(map_item).collect(),
        false => get_thread_pool().install(|| items.into_par_iter().map(map_item).collect()),
    }
}
