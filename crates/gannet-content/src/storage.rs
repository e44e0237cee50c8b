//! Where blocks are written to and read from.

use gannet_core::{BlockId, block::VerifiedBlock, transfer::Root};

use super::ContentError;

/// A destination for one repository's new blocks. Its owner makes them durable.
pub trait BlockSink: Sync {
    /// Stores `block` unless it is already held.
    fn put_block(&self, block: &VerifiedBlock) -> Result<(), ContentError>;

    /// Returns whether block `id` is held, so that new content may refer to it.
    fn has_block(&self, id: &BlockId) -> Result<bool, ContentError>;

    /// Learns that every block of a file has been put or is held.
    fn add_root(&self, _root: Root) {}

    /// Learns that the new root `id` is a token delta, which older builds cannot read.
    fn mark_token_delta(&self, _id: BlockId, _form: gannet_model::kinds::DeltaForm) {}
}

/// One repository's stored blocks.
pub trait BlockSource: Sync {
    /// Replaces `buffer` with the stored bytes of block `id` and returns whether it is held.
    ///
    /// The hash need not be checked: the reader authenticates the block and verifies the file's digest.
    fn read_unverified(&self, id: &BlockId, buffer: &mut Vec<u8>) -> Result<bool, ContentError>;

    /// Drops block `id`, whose stored bytes do not match it, so that it is fetched again.
    fn discard_damaged(&self, id: &BlockId) -> Result<(), ContentError>;
}
