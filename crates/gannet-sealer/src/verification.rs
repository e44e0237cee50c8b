//! Reads whole packs, and tells damage from a faulty transfer.

use std::ops::Range;

use bytes::Bytes;
use gannet_core::{BlockId, block::VerifiedBlock};
use gannet_pack::{PackEntry, PackError, PackInfo};
use gannet_store::blocks::sealed::{BUCKET_VOLUME, SealedPack};

use crate::{
    SealError, Shared,
    location::{PackLocation, get_info},
};

/// A block is damaged if this many reads return the same wrong bytes.
const CONFIRMING_READ_COUNT: u64 = 3;

/// The blocks that the index has in a pack.
#[derive(Default)]
pub struct PackContent {
    pub blocks: Vec<VerifiedBlock>,
    pub lost_ids: Vec<BlockId>,
}

impl Shared {
    /// Reads the blocks that the index has in `pack`. It records those that are damaged or missing as lost,
    /// and the lost ones that are intact as held.
    pub(crate) fn read_pack(&self, pack: &SealedPack) -> Result<PackContent, SealError> {
        let (location, info) = (self.get_location(pack.volume)?, get_info(pack));
        let (entries, has_trailer) = self.list_live_entries(&*location, pack)?;
        let mut content = PackContent::default();
        let blocks = match read_entries(&*location, &info, &entries) {
            Err(PackError::Lost { .. } | PackError::Dropped { .. }) => vec![None; entries.len()],
            blocks => blocks?,
        };
        for (entry, block) in entries.iter().zip(blocks) {
            match block {
                Some(block) => content.blocks.push(block),
                None => content.lost_ids.push(BlockId(entry.id)),
            }
        }
        if pack.lost_count > 0 {
            self.store.restore_sealed_blocks(pack, &content.blocks)?;
        }
        if !content.lost_ids.is_empty() {
            self.lose_blocks(pack, &content.lost_ids)?;
        } else if !has_trailer && !pack.has_garbage() {
            // Only the trailer can rebuild the index.
            self.store.request_rewrite(pack)?;
        }
        Ok(content)
    }

    /// Records `blocks` of `pack` as lost. It fails if the cause is an offline volume, which keeps its rows.
    pub(crate) fn lose_blocks(
        &self,
        pack: &SealedPack,
        blocks: &[BlockId],
    ) -> Result<(), SealError> {
        if pack.volume != BUCKET_VOLUME {
            self.store.check_volumes()?;
            self.get_location(pack.volume)?;
        }
        if blocks.len() as u64 != pack.lost_count {
            let (repository, block_count) = (pack.repository, blocks.len());
            tracing::warn!(%repository, pack = format!("{:016x}", pack.object), block_count, "sealed blocks are damaged or missing");
        }
        Ok(self.store.lose_sealed_blocks(pack, blocks)?)
    }

    /// Returns the entries of `pack` that the index has, in the pack's order, and whether its trailer is intact.
    pub(crate) fn list_live_entries(
        &self,
        location: &dyn PackLocation,
        pack: &SealedPack,
    ) -> Result<(Vec<PackEntry>, bool), SealError> {
        match location.read_trailer(&get_info(pack)) {
            Ok(trailer) => {
                let ids = Vec::from_iter(trailer.entries.iter().map(|entry| BlockId(entry.id)));
                let entries = trailer.entries.into_iter();
                let entries = entries.zip(self.store.has_pack_rows(pack, &ids)?);
                let live = entries.filter_map(|(entry, is_live)| is_live.then_some(entry));
                Ok((live.collect(), true))
            }
            Err(PackError::Corrupt { .. } | PackError::Lost { .. } | PackError::Dropped { .. }) => {
                let rows = self.store.list_pack_rows(pack)?.into_iter();
                let entries =
                    rows.map(|(BlockId(id), offset, length)| PackEntry { id, offset, length });
                Ok((entries.collect(), false))
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Reads `entries`, which ascend by offset, with one request. A damaged one is `None`.
pub fn read_entries(
    location: &dyn PackLocation,
    pack: &PackInfo,
    entries: &[PackEntry],
) -> Result<Vec<Option<VerifiedBlock>>, PackError> {
    let start = entries.first().map_or(0, |entry| entry.offset);
    let end = (entries.iter().map(|entry| entry.get_range().end).max()).unwrap_or(0);
    let bytes = match location.read_range(pack, start.min(pack.length)..end.min(pack.length)) {
        Err(PackError::Corrupt { .. }) => {
            location.confirm_read_error(pack).map(|()| Bytes::new())?
        }
        bytes => bytes?,
    };
    let read_entry = |entry: &PackEntry| {
        let range = (entry.offset - start) as usize..(entry.get_range().end - start) as usize;
        let block = (range.end <= bytes.len())
            .then(|| VerifiedBlock::verify(&BlockId(entry.id), bytes.slice(range)).ok());
        match block.flatten() {
            Some(block) => Ok(Some(block)),
            None => reread_block(location, pack, &BlockId(entry.id), entry.get_range()),
        }
    };
    entries.iter().map(read_entry).collect()
}

/// Reads the block `id`, and returns `None` if it is damaged where it is stored. Wrong answers that differ are an error.
pub fn reread_block(
    location: &dyn PackLocation,
    pack: &PackInfo,
    id: &BlockId,
    range: Range<u64>,
) -> Result<Option<VerifiedBlock>, PackError> {
    if range.end > pack.length {
        return Ok(None);
    }
    let mut answers = Vec::new();
    for attempt in 0..CONFIRMING_READ_COUNT {
        // Each request has other bounds, so a fault in transit changes other bytes.
        let start = range.start.saturating_sub(attempt);
        let end = (range.end + 5 * attempt).min(pack.length);
        let bytes = match location.read_range(pack, start..end) {
            Ok(bytes) => bytes.slice((range.start - start) as usize..(range.end - start) as usize),
            Err(PackError::Corrupt { .. }) => {
                location.confirm_read_error(pack).map(|()| Bytes::new())?
            }
            Err(error) => return Err(error),
        };
        if let Ok(block) = VerifiedBlock::verify(id, bytes.clone()) {
            return Ok(Some(block));
        }
        if answers.last().is_some_and(|last| *last != bytes) {
            return Err(PackError::Unavailable(format!(
                "two reads of block {id} returned different wrong bytes"
            )));
        }
        answers.push(bytes);
        location.verify_location()?;
    }
    Ok(None)
}
