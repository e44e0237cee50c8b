//! The pages in which a version may differ from another, found from their piece tables alone.

use std::{collections::BTreeSet, ops::Range};

use gannet_model::BlockContent;

use super::{
    BlockSource, ContentError,
    block::BlockReference,
    delta::{Layout, Origin, RangeReader},
    local_copy::{ReadAt, SpanIndex, read_pieces},
};

/// A version, with the pages that it does not take from the same offset of an earlier one.
pub struct ChangedPages {
    layout: Layout,
    old_spans: SpanIndex,
    pub page_bytes: u64,
    /// The first page has index 0.
    pub indexes: BTreeSet<u64>,
}

impl ChangedPages {
    /// Compares two versions, each given with its size. Returns `None` if more than `max_bytes` differ.
    pub fn find(
        source: &(impl BlockSource + ?Sized),
        (old, old_size): (&BlockContent, u64),
        (new, new_size): (&BlockContent, u64),
        page_bytes: u64,
        max_bytes: u64,
    ) -> Result<Option<Self>, ContentError> {
        let old = Layout::load(source, old, old_size)?;
        let layout = Layout::load(source, new, new_size)?;
        let mut indexes = BTreeSet::new();
        let mut ranges = list_shared_ranges(&old, &layout);
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.push(new_size..new_size);
        let mut offset = 0;
        for range in ranges {
            if offset < range.start {
                let pages = offset / page_bytes..range.start.div_ceil(page_bytes);
                if (indexes.len() as u64 + pages.end - pages.start) * page_bytes > max_bytes {
                    return Ok(None);
                }
                indexes.extend(pages);
            }
            offset = range.end;
        }
        Ok(Some(Self {
            layout,
            old_spans: SpanIndex::new(&old),
            page_bytes,
            indexes,
        }))
    }

    /// Calls `visit` with each page of [`Self::indexes`], in order. It does not verify the version's digest.
    ///
    /// A page comes from the blocks unless `read_old` gives its parts of the earlier version.
    pub fn read_pages(
        &self,
        source: &(impl BlockSource + ?Sized),
        mut read_old: Option<ReadAt>,
        mut visit: impl FnMut(u64, &[u8]) -> Result<(), ContentError>,
    ) -> Result<(), ContentError> {
        let (mut reader, mut page) = (RangeReader::new(source), Vec::new());
        for &index in &self.indexes {
            let range = index * self.page_bytes..(index + 1) * self.page_bytes;
            let copied = read_old.as_mut().and_then(|read_old| {
                let pieces = self.old_spans.locate_range(&self.layout, range.clone())?;
                read_pieces(
                    &self.layout,
                    &pieces,
                    0..self.page_bytes,
                    read_old,
                    &mut page,
                )
                .ok()
            });
            if copied.is_none() {
                reader.read_range(&self.layout.sources, &self.layout.pieces, range, &mut page)?;
            }
            visit(index, &page)?;
        }
        Ok(())
    }
}

/// Returns disjoint ranges that both versions take from the same bytes of a data block, or from equal literals.
fn list_shared_ranges(old: &Layout, new: &Layout) -> Vec<Range<u64>> {
    let mut ranges = Vec::new();
    for span in new
        .sources
        .iter_spans(&new.pieces, 0..new.pieces.get_size())
    {
        let range = span.content_offset..span.content_offset + u64::from(span.length);
        for other in old.sources.iter_spans(&old.pieces, range) {
            let (old_chunk, chunk) = (
                &old.sources.chunks[other.chunk_index],
                &new.sources.chunks[span.chunk_index],
            );
            if (old_chunk.link.id == chunk.link.id
                || old_chunk.digest == chunk.digest
                    && chunk.digest != BlockReference::UNKNOWN_DIGEST)
                && u64::from(other.chunk_offset) + span.content_offset
                    == u64::from(span.chunk_offset) + other.content_offset
            {
                ranges.push(other.content_offset..other.content_offset + u64::from(other.length));
            }
        }
    }
    for (start, bytes) in iter_literals(new, 0..new.pieces.get_size()) {
        for (offset, other) in iter_literals(old, start..start + bytes.len() as u64) {
            if bytes[(offset - start) as usize..].starts_with(other) {
                ranges.push(offset..offset + other.len() as u64);
            }
        }
    }
    ranges
}

/// Iterates over the literals in `range` of the content, each with its offset.
fn iter_literals(layout: &Layout, range: Range<u64>) -> impl Iterator<Item = (u64, &[u8])> {
    let mut end = range.start;
    layout.pieces.iter_range(range).filter_map(move |piece| {
        end += piece.length;
        let get_bytes =
            || &layout.sources.literals[piece.offset as usize..][..piece.length as usize];
        (piece.origin == Origin::Literal).then(|| (end - piece.length, get_bytes()))
    })
}
