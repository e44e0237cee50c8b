//! Lets the caller hash a received block while other links use the engine.

use bytes::Bytes;
use gannet_core::{PeerKey, block::VerifiedBlock, transfer::PartialBlock};

use super::{BlockKey, Scheduler};
use crate::blocks::{LinkId, message::Message};

/// A shorter block is hashed within the engine, which costs less than entering it again.
const MIN_DETACHED_BLOCK_BYTES: usize = 16 << 10;

/// The earlier pieces of a block whose last one has arrived. See [`Engine::detach_block`](crate::blocks::Engine::detach_block).
pub struct DetachedBlock {
    partial: Option<PartialBlock>,
    last_piece: Bytes,
}

/// All the bytes that were received for one request, with their hash.
pub struct HashedBlock {
    /// `None` if it is longer than any block.
    pub(super) block: Option<VerifiedBlock>,
    pub(super) length: u64,
    pub(super) has_one_source: bool,
}

impl DetachedBlock {
    /// Joins the pieces, and hashes them.
    pub fn compute_hash(self) -> HashedBlock {
        let (bytes, has_one_source) = match self.partial {
            None => (self.last_piece, true),
            Some(PartialBlock { mut prefix, source }) => {
                prefix.reserve_exact(self.last_piece.len());
                prefix.extend_from_slice(&self.last_piece);
                (prefix.into(), source.is_some())
            }
        };
        HashedBlock {
            length: bytes.len() as u64,
            block: VerifiedBlock::new(bytes).ok(),
            has_one_source,
        }
    }
}

impl Scheduler {
    /// Takes the earlier pieces of a long block, if `message` is the last piece that `link` owes of it.
    pub fn detach_block(&mut self, link: LinkId, message: &Message) -> Option<DetachedBlock> {
        let Message::Data {
            block_bytes: block_bytes @ MIN_DETACHED_BLOCK_BYTES..,
            piece,
        } = message
        else {
            return None;
        };
        let flight = self.sources.get(&link)?.flights.front()?;
        let (key, is_last) = (flight.key, flight.offset + piece.len() == *block_bytes);
        (is_last && !flight.is_cancelled).then(|| self.take_pieces(link, &key, piece.clone()))
    }

    pub(super) fn take_pieces(
        &mut self,
        link: LinkId,
        key: &BlockKey,
        last_piece: Bytes,
    ) -> DetachedBlock {
        let peer = self.sources[&link].peer;
        let mut partial = self.get_block(key).partial.take();
        if let Some(partial) = &mut partial {
            record_source(partial, peer);
        }
        DetachedBlock {
            partial,
            last_piece,
        }
    }
}

/// Records that `peer` supplies a piece of `partial`. A block of several peers has no source.
pub(super) fn record_source(partial: &mut PartialBlock, peer: PeerKey) {
    partial.source.take_if(|source| *source != peer);
}
