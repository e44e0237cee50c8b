//! Random access to the content of a piece table.

use std::ops::Range;

use indexmap::IndexMap;

use super::{
    MAX_PIECES,
    layout::Sources,
    pieces::{Origin, PieceTable},
};
use crate::{BlockDefect, BlockSource, ContentError, block::Chunk, map_items};

/// The content that a reader assembles at a time. It decrypts a data block at most once for each.
const READ_WINDOW_BYTES: u64 = 4 << 20;
/// The most spans in one window.
const MAX_WINDOW_SPANS: usize = 2 * MAX_PIECES;
/// The data blocks that are decrypted together.
const BATCH_CHUNKS: usize = 16;
/// The decrypted data blocks that stay in memory beside those in use.
const CACHED_CHUNKS: usize = 4;
/// Reading may decrypt this many times the content's size, plus [`READ_ALLOWANCE_BYTES`].
const MAX_READ_AMPLIFICATION: u64 = 8;
const READ_ALLOWANCE_BYTES: u64 = 64 << 20;
/// What a smaller data block counts as, since each costs a lookup and a read.
const MIN_CHUNK_COST_BYTES: u64 = 16 << 10;
/// What each further span of a data block in the same window counts as.
const SPAN_COST_BYTES: u64 = 64;

/// Reads ranges of tables without [`Origin::Base`]. All must refer to the same [`Sources`].
pub(crate) struct RangeReader<'a, S: ?Sized> {
    source: &'a S,
    /// Decrypted data blocks by index, oldest first.
    cache: IndexMap<usize, Chunk>,
}

/// Cuts content of `size` bytes into the ranges in which it is read.
pub(crate) fn iter_windows(size: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = (0..size).step_by(READ_WINDOW_BYTES as usize);
    starts.map(move |start| start..size.min(start + READ_WINDOW_BYTES))
}

impl Sources {
    /// Fails if reading `pieces` would take work or memory out of proportion to its size.
    pub(super) fn check_read_cost(&self, pieces: &PieceTable) -> Result<(), BlockDefect> {
        let limit = MAX_READ_AMPLIFICATION * pieces.get_size() + READ_ALLOWANCE_BYTES;
        let mut cost_bytes = 0;
        let mut last_windows = vec![usize::MAX; self.chunks.len()];
        for (window_index, window) in iter_windows(pieces.get_size()).enumerate() {
            for (span_index, span) in self.iter_spans(pieces, window).enumerate() {
                let last_window = &mut last_windows[span.chunk_index];
                cost_bytes += match std::mem::replace(last_window, window_index) == window_index {
                    true => SPAN_COST_BYTES,
                    false => self.chunks[span.chunk_index].size.max(MIN_CHUNK_COST_BYTES),
                };
                if span_index == MAX_WINDOW_SPANS {
                    return Err(BlockDefect::exceed_limit("span count", MAX_WINDOW_SPANS));
                }
                if cost_bytes > limit {
                    let quantity = "read cost in bytes";
                    return Err(BlockDefect::ChainLimit { quantity, limit });
                }
            }
        }
        Ok(())
    }
}

impl<'a, S: BlockSource + ?Sized> RangeReader<'a, S> {
    pub fn new(source: &'a S) -> Self {
        Self {
            source,
            cache: IndexMap::new(),
        }
    }

    /// Returns all content of `pieces`.
    pub fn read_table(
        &mut self,
        sources: &Sources,
        pieces: &PieceTable,
    ) -> Result<Vec<u8>, ContentError> {
        let mut output = Vec::new();
        self.read_range(sources, pieces, 0..pieces.get_size(), &mut output)?;
        Ok(output)
    }

    /// Replaces `output` with `range` of the content of `pieces`.
    pub fn read_range(
        &mut self,
        sources: &Sources,
        pieces: &PieceTable,
        range: Range<u64>,
        output: &mut Vec<u8>,
    ) -> Result<(), ContentError> {
        output.resize((range.end - range.start) as usize, 0);
        let mut write = |content_offset: u64, bytes: &[u8]| {
            output[(content_offset - range.start) as usize..][..bytes.len()].copy_from_slice(bytes);
        };
        let mut content_offset = range.start;
        for piece in pieces.iter_range(range.clone()) {
            if piece.origin == Origin::Literal {
                write(content_offset, sources.get_literal(piece.get_range()));
            }
            content_offset += piece.length;
        }
        let mut spans: Vec<_> = sources.iter_spans(pieces, range.clone()).collect();
        spans.sort_unstable_by_key(|span| span.chunk_index);
        let groups: Vec<_> = spans
            .chunk_by(|left, right| left.chunk_index == right.chunk_index)
            .collect();
        for batch in groups.chunks(BATCH_CHUNKS) {
            let indexes = batch.iter().map(|group| group[0].chunk_index);
            self.load_chunks(sources, indexes.collect())?;
            for span in batch.iter().copied().flatten() {
                let chunk = self.cache[&span.chunk_index].as_bytes();
                write(span.content_offset, &chunk[span.get_chunk_range()]);
            }
        }
        Ok(())
    }

    /// Puts the data blocks at `indexes` into the cache, in the buffers of those that it evicts.
    fn load_chunks(&mut self, sources: &Sources, indexes: Vec<usize>) -> Result<(), ContentError> {
        let evictable_count = self.cache.len().saturating_sub(CACHED_CHUNKS);
        let missing: Vec<_> = (indexes.iter().copied())
            .filter(|index| !self.cache.contains_key(index))
            .collect();
        let mut evicted = (self.cache)
            .extract_if(..evictable_count, |index, _| !indexes.contains(index))
            .map(|(_, chunk)| chunk);
        let jobs: Vec<_> = (missing.iter())
            .map(|index| (*index, evicted.next().unwrap_or_default()))
            .collect();
        drop(evicted);
        let total_bytes = missing
            .iter()
            .map(|index| sources.chunks[*index].size)
            .sum();
        let source = self.source;
        let loaded = map_items(jobs, total_bytes, |(index, mut chunk)| {
            chunk.decrypt(source, &sources.chunks[index])?;
            Ok((index, chunk))
        })?;
        self.cache.extend(loaded);
        Ok(())
    }
}
