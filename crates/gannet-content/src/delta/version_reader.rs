//! Reads many versions of one file, and decodes what they share once.

use std::{collections::HashMap, io::Write};

use gannet_core::BlockId;
use gannet_model::BlockContent;

use super::{Layout, Origin, PieceTable, pieces::resolve_chain};
use crate::{BlockSource, ContentError, block::Chunk, compute_digest, read_blocks};

/// A larger version is streamed, and leaves nothing in memory.
const MAX_VERSION_BYTES: u64 = 8 << 20;
/// The cache is emptied once its chunks, literals and pieces exceed this.
const MAX_CACHED_BYTES: usize = 32 << 20;

/// Keeps the delta chains and the data blocks of the versions that it has read. A chain also has each of
/// its earlier versions, so read the newest first.
#[derive(Default)]
pub struct VersionReader {
    layouts: Vec<Layout>,
    /// By root, the index of a layout and the number of its deltas that form the version.
    versions: HashMap<BlockId, (usize, usize)>,
    chunks: HashMap<BlockId, Chunk>,
    cached_bytes: usize,
}

impl VersionReader {
    /// Like [`read_blocks`].
    pub fn read_version(
        &mut self,
        source: &(impl BlockSource + ?Sized),
        content: &BlockContent,
        size: u64,
        output: &mut impl Write,
    ) -> Result<(), ContentError> {
        if self.cached_bytes > MAX_CACHED_BYTES {
            *self = Self::default();
        }
        let bytes =
            (size <= MAX_VERSION_BYTES).then(|| self.assemble_version(source, content, size));
        match bytes
            .flatten()
            .filter(|bytes| compute_digest(bytes) == content.digest)
        {
            Some(bytes) => output.write_all(&bytes).map_err(ContentError::Output),
            // It also reads token deltas, and diagnoses every failure.
            None => read_blocks(source, content, size, output),
        }
    }

    fn assemble_version(
        &mut self,
        source: &(impl BlockSource + ?Sized),
        content: &BlockContent,
        size: u64,
    ) -> Option<Vec<u8>> {
        if !self.versions.contains_key(&content.root) {
            self.add_layout(Layout::load(source, content, size).ok()?);
        }
        let (index, delta_count) = *self.versions.get(&content.root)?;
        let Layout {
            sources,
            base,
            deltas,
            ..
        } = &self.layouts[index];
        let mut tables = deltas[..delta_count]
            .iter()
            .rev()
            .map(|delta| &delta.pieces);
        let pieces = match tables.next() {
            Some(newest) => resolve_chain(newest, tables, base.reference.size)?,
            None => PieceTable::from_range(Origin::Chunks, 0..base.reference.size),
        };
        (pieces.get_size() == size && sources.check_read_cost(&pieces).is_ok()).then_some(())?;
        let (mut bytes, mut offset) = (vec![0; size as usize], 0);
        for piece in pieces.iter_range(0..size) {
            if piece.origin == Origin::Literal {
                bytes[offset..][..piece.length as usize]
                    .copy_from_slice(sources.get_literal(piece.get_range()));
            }
            offset += piece.length as usize;
        }
        for span in sources.iter_spans(&pieces, 0..size) {
            let block = &sources.chunks[span.chunk_index];
            if !self.chunks.contains_key(&block.link.id) {
                (self.cached_bytes <= 2 * MAX_CACHED_BYTES).then_some(())?;
                let mut chunk = Chunk::default();
                chunk.decrypt(source, block).ok()?;
                self.cached_bytes += chunk.as_bytes().len();
                self.chunks.insert(block.link.id, chunk);
            }
            let part = self.chunks[&block.link.id]
                .as_bytes()
                .get(span.get_chunk_range())?;
            bytes[span.content_offset as usize..][..part.len()].copy_from_slice(part);
        }
        Some(bytes)
    }

    fn add_layout(&mut self, layout: Layout) {
        for delta_count in 0..=layout.deltas.len() {
            let root = layout.get_node(delta_count).reference.link.id;
            (self.versions).insert(root, (self.layouts.len(), delta_count));
        }
        let piece_count: usize = layout.deltas.iter().map(|delta| delta.pieces.len()).sum();
        self.cached_bytes += layout.sources.literals.len()
            + size_of_val(&layout.sources.chunks[..])
            + (piece_count + layout.pieces.len()) * size_of::<[u64; 4]>();
        self.layouts.push(layout);
    }
}
