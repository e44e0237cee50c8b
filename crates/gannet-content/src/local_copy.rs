//! Reads a version from a file that has an earlier one, instead of decrypting and decompressing the data blocks that they share.

use std::{
    collections::HashMap,
    io::{self, Write},
    ops::Range,
};

use gannet_core::BlockId;

use super::{
    BlockContent, BlockSource, ContentError,
    delta::{Layout, Origin, PieceTable, RangeReader, Span, iter_windows},
};

/// The content that is read, hashed and written at a time. It stays in the processor's cache.
const BUFFER_BYTES: u64 = 256 << 10;
/// The content that is decompressed in about the time of one system call.
const READ_COST_BYTES: u64 = 512;

/// Fills a buffer with the earlier version's bytes at an offset.
pub type ReadAt<'a> = &'a mut dyn FnMut(u64, &mut [u8]) -> io::Result<()>;

/// For each data block, the spans of a version that are in it, ordered by their offset in the block.
pub(super) struct SpanIndex(HashMap<BlockId, Vec<Span>>);

/// Like [`super::read_blocks`] for `new`, but takes what it shares with `old` from `read_old`.
///
/// It fails if `read_old` does not give `old`, and if either version is a token delta.
pub fn read_from_local_copy(
    source: &(impl BlockSource + ?Sized),
    (old, old_size): (&BlockContent, u64),
    (new, new_size): (&BlockContent, u64),
    read_old: ReadAt,
    output: &mut impl Write,
) -> Result<(), ContentError> {
    let index = SpanIndex::new(&Layout::load(source, old, old_size)?);
    let layout = Layout::load(source, new, new_size)?;
    if !(layout.sources.chunks.iter()).any(|chunk| index.0.contains_key(&chunk.link.id)) {
        return super::read_blocks(source, new, new_size, output);
    }
    let (mut reader, mut hasher) = (RangeReader::new(source), blake3::Hasher::new());
    let mut write_bytes = |bytes: &[u8]| {
        hasher.update(bytes);
        output.write_all(bytes).map_err(ContentError::Output)
    };
    let mut buffer = Vec::new();
    for window in iter_windows(new_size) {
        let pieces = (index.locate_range(&layout, window.clone()))
            .filter(|pieces| pieces.len() as u64 <= pieces.get_size().div_ceil(READ_COST_BYTES));
        let Some(pieces) = pieces else {
            reader.read_range(&layout.sources, &layout.pieces, window, &mut buffer)?;
            write_bytes(&buffer)?;
            continue;
        };
        for start in (0..pieces.get_size()).step_by(BUFFER_BYTES as usize) {
            let range = start..pieces.get_size().min(start + BUFFER_BYTES);
            read_pieces(&layout, &pieces, range, read_old, &mut buffer)
                .map_err(ContentError::Input)?;
            write_bytes(&buffer)?;
        }
    }
    match hasher.finalize() == new.digest {
        true => Ok(()),
        false => Err(ContentError::DigestMismatch { root: new.root }),
    }
}

impl SpanIndex {
    pub fn new(layout: &Layout) -> Self {
        let mut spans = HashMap::<_, Vec<_>>::new();
        for span in (layout.sources).iter_spans(&layout.pieces, 0..layout.pieces.get_size()) {
            let id = layout.sources.chunks[span.chunk_index].link.id;
            spans.entry(id).or_default().push(span);
        }
        for spans in spans.values_mut() {
            spans.sort_unstable_by_key(|span| span.chunk_offset);
            // Without the spans that lie within an earlier one, the ends ascend too.
            spans.dedup_by(|span, kept| span.get_chunk_range().end <= kept.get_chunk_range().end);
        }
        Self(spans)
    }

    /// Returns `range` of `layout` as literals and ranges of the indexed version, which is [`Origin::Base`].
    /// Returns `None` if that version lacks a part.
    pub fn locate_range(&self, layout: &Layout, range: Range<u64>) -> Option<PieceTable> {
        let mut located = PieceTable::default();
        for piece in layout.pieces.iter_range(range) {
            if piece.origin == Origin::Literal {
                located.extend([piece]);
                continue;
            }
            for span in layout.sources.split_range(piece.get_range(), 0) {
                let candidates = self
                    .0
                    .get(&layout.sources.chunks[span.chunk_index].link.id)?;
                let mut missing = span.get_chunk_range();
                let first_index =
                    candidates.partition_point(|old| old.get_chunk_range().end <= missing.start);
                let mut candidates = candidates[first_index..].iter();
                while !missing.is_empty() {
                    let old = candidates.next()?;
                    let skipped_length = missing.start.checked_sub(old.get_chunk_range().start)?;
                    let length = missing.end.min(old.get_chunk_range().end) - missing.start;
                    let start = old.content_offset + skipped_length as u64;
                    located.push(Origin::Base, start..start + length as u64);
                    missing.start += length;
                }
            }
        }
        Some(located)
    }
}

/// Replaces `output` with `range` of `pieces`, which [`SpanIndex::locate_range`] returned for `layout`.
pub(super) fn read_pieces(
    layout: &Layout,
    pieces: &PieceTable,
    range: Range<u64>,
    read_old: ReadAt,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    output.resize((range.end - range.start) as usize, 0);
    let mut offset = 0;
    for piece in pieces.iter_range(range) {
        let target = &mut output[offset..][..piece.length as usize];
        match piece.origin {
            Origin::Literal => {
                target.copy_from_slice(layout.sources.get_literal(piece.get_range()))
            }
            _ => read_old(piece.offset, target)?,
        }
        offset += target.len();
    }
    Ok(())
}
