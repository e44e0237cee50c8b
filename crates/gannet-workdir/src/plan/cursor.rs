//! Where the last checkout ended in the change feed.

use gannet_core::{
    codec::{DecodeError, Reader, Writer},
    transfer::RootCursor,
};
use gannet_local::FeedCursor;

/// Each path that changed before it is checked out, pending, or has a row among the absent files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CheckoutCursor {
    pub feed: FeedCursor,
    /// That of the selection for which it is valid.
    pub selection_digest: [u8; 32],
    /// Each waiting file that is not pending lacked content at this point.
    pub roots: RootCursor,
}

impl CheckoutCursor {
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.feed.encode(&mut output);
        output.write_raw(&self.selection_digest);
        self.roots.encode(&mut output);
        output
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            feed: FeedCursor::decode(reader)?,
            selection_digest: reader.read_array()?,
            roots: RootCursor::decode(reader)?,
        })
    }
}
