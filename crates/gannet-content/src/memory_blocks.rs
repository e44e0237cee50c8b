//! A test double, which the unit tests, the fuzz targets and the format vectors share.

use std::collections::HashMap;

use gannet_core::{BlockId, block::VerifiedBlock};
use parking_lot::Mutex;

use super::{BlockSink, BlockSource, ContentError};

/// Blocks in memory.
#[derive(Default)]
pub struct MemoryBlocks(pub Mutex<HashMap<BlockId, VerifiedBlock>>);

impl BlockSink for MemoryBlocks {
    fn put_block(&self, block: &VerifiedBlock) -> Result<(), ContentError> {
        self.0.lock().insert(block.get_id(), block.clone());
        Ok(())
    }

    fn has_block(&self, id: &BlockId) -> Result<bool, ContentError> {
        Ok(self.0.lock().contains_key(id))
    }
}

impl BlockSource for MemoryBlocks {
    fn read_unverified(&self, id: &BlockId, buffer: &mut Vec<u8>) -> Result<bool, ContentError> {
        let block = self.0.lock().get(id).cloned();
        buffer.clear();
        Ok(block
            .map(|block| buffer.extend_from_slice(block.as_bytes()))
            .is_some())
    }

    fn discard_damaged(&self, id: &BlockId) -> Result<(), ContentError> {
        self.0.lock().remove(id);
        Ok(())
    }
}
