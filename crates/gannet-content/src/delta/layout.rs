//! Reads the deltas and manifests of a version, to learn where each of its bytes is stored.

use std::ops::Range;

use crate::{
    BlockDefect, BlockSource, ContentError, MAX_CHUNK_BYTES,
    block::BlockReference,
    manifest::{Manifest, Node, TreeIterator, load_parent},
};
use gannet_core::BlockId;
use gannet_model::BlockContent;
use indexmap::IndexMap;

use super::{
    MAX_CHUNKS, MAX_CONTENT_BYTES, MAX_LITERAL_BYTES, MAX_PIECES,
    codec::{DeltaBody, decode_instructions},
    pieces::{Origin, PieceTable, resolve_chain},
};

/// The most bytes in the delta blocks of one chain.
pub(super) const MAX_CHAIN_BYTES: usize = 2 * MAX_LITERAL_BYTES;

/// The deltas of a version, and the top of the tree that they end in.
pub(crate) struct Chain {
    /// Newest first.
    deltas: Vec<(Node, DeltaBody)>,
    base: Node,
    /// The base, unless it is a data block.
    pub manifest: Option<Manifest>,
}

/// Where the bytes of a version are. It holds no content of a data block.
pub(crate) struct Layout {
    pub sources: Sources,
    /// The content, without [`Origin::Base`].
    pub pieces: PieceTable,
    /// The deltas and manifests.
    pub parent_ids: Vec<BlockId>,
    pub(super) base: Node,
    /// Oldest first.
    pub(super) deltas: Vec<Delta>,
}

/// One delta of a [`Layout`].
pub(super) struct Delta {
    pub node: Node,
    /// The length of the delta block alone.
    pub block_bytes: u64,
    pub pieces: PieceTable,
}

/// The literals and data blocks that piece tables refer to.
#[derive(Clone, Default)]
pub(crate) struct Sources {
    pub literals: Vec<u8>,
    /// The data blocks of the base in content order, then the attachments of each delta.
    pub chunks: Vec<BlockReference>,
    /// The offset in [`Origin::Chunks`] at which each of `chunks` ends.
    chunk_ends: Vec<u64>,
}

/// The part of a piece that lies in one data block.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub chunk_index: usize,
    pub chunk_offset: u32,
    pub length: u32,
    /// The offset in the table's content.
    pub content_offset: u64,
}

impl Chain {
    /// Follows the base edges from the root of `content`, which must hold `size` bytes.
    pub fn load(
        source: &(impl BlockSource + ?Sized),
        content: &BlockContent,
        size: u64,
    ) -> Result<Self, ContentError> {
        let mut deltas = Vec::new();
        let (mut reference, mut level) = (BlockReference::for_root(content, size), None);
        let mut chain_bytes = 0;
        loop {
            let parts = match level {
                Some(0) => None,
                _ => load_parent(source, &mut reference, level)?,
            };
            let reject = |defect: BlockDefect| defect.in_block(reference.link.id);
            let node = Node {
                reference: reference.clone(),
                level: parts.as_ref().map_or(0, |parts| parts.level),
                block_count: 1,
            };
            let (base_level, parts) = match parts.map(|parts| (parts.base_level, parts)) {
                Some((Some(base_level), parts)) => (base_level, parts),
                tree => {
                    let manifest = tree.map(|(_, parts)| Manifest::decode(parts, reference.size));
                    return Ok(Self {
                        deltas,
                        base: node,
                        manifest: manifest.transpose().map_err(reject)?,
                    });
                }
            };
            chain_bytes += parts.payload.len();
            if chain_bytes > MAX_CHAIN_BYTES {
                let defect = BlockDefect::exceed_limit("length in bytes", MAX_CHAIN_BYTES);
                return Err(reject(defect));
            }
            let body =
                DeltaBody::decode(parts, base_level).map_err(|error| reject(error.into()))?;
            (reference, level) = (body.base.clone(), Some(body.base_level));
            deltas.push((node, body));
        }
    }

    /// Returns the root if it is a manifest.
    pub fn into_root_manifest(self) -> Option<Manifest> {
        self.manifest.filter(|_| self.deltas.is_empty())
    }
}

impl Layout {
    /// Reads every delta and manifest of `content`, which must hold `size` bytes.
    pub fn load(
        source: &(impl BlockSource + ?Sized),
        content: &BlockContent,
        size: u64,
    ) -> Result<Self, ContentError> {
        let chain = Chain::load(source, content, size)?;
        let reject = |defect: BlockDefect| defect.in_block(content.root);
        if size > MAX_CONTENT_BYTES {
            return Err(reject(BlockDefect::ChainLimit {
                quantity: "content size",
                limit: MAX_CONTENT_BYTES,
            }));
        }
        let base = chain.base.reference.clone();
        let mut layout = Self {
            sources: Sources::default(),
            pieces: PieceTable::from_range(Origin::Chunks, 0..base.size),
            parent_ids: Vec::new(),
            base: chain.base,
            deltas: Vec::new(),
        };
        if let Some(manifest) = chain.manifest {
            layout.parent_ids.push(base.link.id);
            let mut tree = TreeIterator::new(source, manifest);
            while let Some((level, block)) = tree.read_next()? {
                layout.base.block_count += 1;
                match level {
                    0 => layout.sources.push_bounded_chunk(block).map_err(reject)?,
                    _ => layout.parent_ids.push(block.link.id),
                }
            }
        } else {
            let possible_size = base.size.min(MAX_CHUNK_BYTES as u64);
            BlockDefect::check_size(base.size, possible_size).map_err(reject)?;
            layout.sources.push_chunk(base.clone());
        }
        let mut piece_count = 0;
        for (node, body) in chain.deltas.into_iter().rev() {
            let id = node.reference.link.id;
            piece_count += (layout.push_delta(node, &body, MAX_PIECES - piece_count))
                .map_err(|defect| defect.in_block(id))?;
        }
        let mut tables = layout.deltas.iter().rev().map(|delta| &delta.pieces);
        if let Some(newest) = tables.next() {
            layout.pieces = resolve_chain(newest, tables, base.size)
                .ok_or_else(|| reject(BlockDefect::exceed_limit("piece count", MAX_PIECES)))?;
        }
        layout
            .sources
            .check_read_cost(&layout.pieces)
            .map_err(reject)?;
        Ok(layout)
    }

    /// Returns the data blocks that the content has unchanged, in order, each with its offset.
    pub fn iter_intact_chunks(&self) -> impl Iterator<Item = (u64, &BlockReference)> {
        let spans = self
            .sources
            .iter_spans(&self.pieces, 0..self.pieces.get_size());
        let chunks = spans.filter_map(|span| {
            let chunk = &self.sources.chunks[span.chunk_index];
            (u64::from(span.length) == chunk.size).then_some((span.content_offset, chunk))
        });
        chunks.take(MAX_CHUNKS)
    }

    /// Returns the top of the base with the oldest `delta_count` deltas applied.
    pub(super) fn get_node(&self, delta_count: usize) -> Node {
        (self.deltas[..delta_count].last())
            .map_or(&self.base, |delta| &delta.node)
            .clone()
    }

    /// Appends the next newer delta, and returns the number of its pieces.
    fn push_delta(
        &mut self,
        mut node: Node,
        body: &DeltaBody,
        max_piece_count: usize,
    ) -> Result<usize, BlockDefect> {
        let BlockReference { link, size, .. } = node.reference;
        let pieces = decode_instructions(body, size, max_piece_count, &mut self.sources)?;
        node.block_count +=
            self.get_node(self.deltas.len()).block_count + body.attachments.len() as u64;
        let child_bytes = body.list_links().iter().map(|link| link.tree_bytes).sum();
        self.parent_ids.push(link.id);
        let delta = self.deltas.push_mut(Delta {
            node,
            block_bytes: link.tree_bytes.saturating_sub(child_bytes),
            pieces,
        });
        Ok(delta.pieces.len())
    }
}

impl Sources {
    /// Returns the length of [`Origin::Chunks`].
    pub(super) fn get_chunk_bytes(&self) -> u64 {
        self.chunk_ends.last().copied().unwrap_or(0)
    }

    /// Appends `bytes` and returns their range in [`Origin::Literal`].
    pub(super) fn push_literal(&mut self, bytes: &[u8]) -> Range<u64> {
        let start = self.literals.len() as u64;
        self.literals.extend_from_slice(bytes);
        start..self.literals.len() as u64
    }

    /// Returns `range` of [`Origin::Literal`].
    pub fn get_literal(&self, range: Range<u64>) -> &[u8] {
        &self.literals[range.start as usize..range.end as usize]
    }

    /// Appends `chunk` and returns its range in [`Origin::Chunks`].
    pub(super) fn push_chunk(&mut self, chunk: BlockReference) -> Range<u64> {
        let start = self.get_chunk_bytes();
        let end = start + chunk.size;
        self.chunks.push(chunk);
        self.chunk_ends.push(end);
        start..end
    }

    /// Appends `chunk` unless there are [`MAX_CHUNKS`] already.
    pub(super) fn push_bounded_chunk(&mut self, chunk: BlockReference) -> Result<(), BlockDefect> {
        if self.chunks.len() == MAX_CHUNKS {
            return Err(BlockDefect::exceed_limit("data block count", MAX_CHUNKS));
        }
        self.push_chunk(chunk);
        Ok(())
    }

    /// Returns the parts of `range` of `pieces` that are in data blocks, in content order.
    pub fn iter_spans(&self, pieces: &PieceTable, range: Range<u64>) -> impl Iterator<Item = Span> {
        let mut next_offset = range.start;
        pieces.iter_range(range).flat_map(move |piece| {
            let content_offset = next_offset;
            next_offset += piece.length;
            let range = (piece.origin == Origin::Chunks).then(|| piece.get_range());
            (range.into_iter()).flat_map(move |range| self.split_range(range, content_offset))
        })
    }

    /// Returns the distinct data blocks that `pieces` reads, in order of first use, and the table
    /// of the same content in which [`Origin::Chunks`] is their concatenation.
    pub(super) fn select_chunks(&self, pieces: &PieceTable) -> (Vec<BlockReference>, PieceTable) {
        let mut starts = IndexMap::new();
        let (mut selected, mut selected_bytes) = (PieceTable::default(), 0);
        for piece in pieces.iter() {
            if piece.origin != Origin::Chunks {
                selected.extend([piece]);
                continue;
            }
            for span in self.split_range(piece.get_range(), 0) {
                let chunk_start = *starts.entry(span.chunk_index).or_insert_with(|| {
                    let start = selected_bytes;
                    selected_bytes += self.chunks[span.chunk_index].size;
                    start
                });
                let start = chunk_start + u64::from(span.chunk_offset);
                selected.push(Origin::Chunks, start..start + u64::from(span.length));
            }
        }
        let chunks = starts.keys().map(|index| self.chunks[*index].clone());
        (chunks.collect(), selected)
    }

    /// Cuts `range` of [`Origin::Chunks`], which is at `content_offset`, at the ends of data blocks.
    pub fn split_range(
        &self,
        range: Range<u64>,
        content_offset: u64,
    ) -> impl Iterator<Item = Span> {
        let first_index = self.chunk_ends.partition_point(|end| *end <= range.start);
        (first_index..self.chunks.len()).map_while(move |chunk_index| {
            let chunk_end = self.chunk_ends[chunk_index];
            let chunk_start = chunk_end - self.chunks[chunk_index].size;
            let (start, end) = (range.start.max(chunk_start), range.end.min(chunk_end));
            (start < end).then(|| Span {
                chunk_index,
                chunk_offset: (start - chunk_start) as u32,
                length: (end - start) as u32,
                content_offset: content_offset + (start - range.start),
            })
        })
    }
}

impl Span {
    /// Returns the span's indexes in the plaintext of its data block.
    pub fn get_chunk_range(&self) -> Range<usize> {
        self.chunk_offset as usize..(self.chunk_offset + self.length) as usize
    }
}
