//! Chooses the base of a new version, so that its chain stays short and small.

use gannet_core::block::MAX_MANIFEST_CHILDREN;

use super::{
    MAX_CHUNKS, MAX_CONTENT_BYTES, MAX_LITERAL_BYTES, MAX_PIECES,
    codec::{DeltaBody, Effort, encode_instructions},
    differ::Differ,
    layout::{Delta, MAX_CHAIN_BYTES},
    pieces::{Origin, PieceTable, resolve_chain},
};
use crate::{
    ContentError, MAX_CHUNK_BYTES, MAX_UNCHUNKED_BYTES,
    block::{
        BlockReference, Padding, RAW_ENCODING, SealedBlock, measure_compressed, seal_chunk,
        seal_delta,
    },
    chunker::MIN_CHUNK_BYTES,
    compute_digest,
    manifest::Node,
};

/// The most deltas in a chain that this writer makes. The format allows 247.
pub(super) const MAX_CHAIN_LENGTH: usize = 128;
/// The fewest deltas that a skip delta replaces, unless it replaces all.
const MIN_SKIPPED_COUNT: usize = 16;
/// What a new reader may have to fetch, in percent of the compressed file: after a delta against
/// the previous version, after a skip delta, and after a delta against the chain's base. Each step
/// leaves room for further small deltas, and the first for an error in the estimate.
const FETCH_LIMITS_PERCENT: [u64; 3] = [175, 160, 150];
/// A version is stored whole if it copies less than this fraction (1/N) of its bytes.
const MIN_COPIED_DIVISOR: u64 = 32;
/// What a data block adds to its manifest.
pub(super) const CHILD_BYTES: u64 = 102;

/// A delta block and its new attachments, not stored yet.
pub(super) struct SealedDelta {
    pub node: Node,
    /// The table that a reader decodes, over the differ's sources.
    pub pieces: PieceTable,
    /// The delta comes last.
    blocks: Vec<SealedBlock>,
}

impl Differ<'_> {
    /// Stores the version in the cheapest form that keeps the bounds, and returns its root.
    pub fn finish(mut self) -> Result<Node, ContentError> {
        if !self.is_base_damaged {
            let refined = self.refine_pieces();
            self.tolerate_damage(refined)?;
        }
        let size = self.pieces.get_size();
        if self.is_base_damaged
            || size > MAX_CONTENT_BYTES
            || self.pieces.count_bytes(Origin::Base) <= size / MIN_COPIED_DIVISOR
        {
            return self.store_whole();
        }
        if self.pieces == PieceTable::from_range(Origin::Base, 0..self.previous.pieces.get_size()) {
            return Ok(self.previous.get_node(self.previous.deltas.len()));
        }
        match self.extend_chain()? {
            Some(delta) => self.store_delta(delta),
            None => self.rebase(),
        }
    }

    /// Returns a delta against the newest version of the chain that keeps the bounds.
    fn extend_chain(&mut self) -> Result<Option<SealedDelta>, ContentError> {
        let previous = self.previous;
        let Some(resolved) = self.pieces.compose(&previous.pieces) else {
            return Ok(None);
        };
        let compressed_bytes = self.estimate_compressed_bytes(&resolved)?;
        drop(resolved);
        let deltas = &previous.deltas[..];
        let mut options: Vec<_> = [deltas.len(), choose_skip_base(deltas), 0]
            .into_iter()
            .zip(FETCH_LIMITS_PERCENT)
            .filter(|(kept_count, _)| *kept_count < MAX_CHAIN_LENGTH)
            .collect();
        options.dedup_by_key(|(kept_count, _)| *kept_count);
        Ok(options.into_iter().find_map(|(kept_count, limit_percent)| {
            let (kept, skipped) = deltas.split_at(kept_count);
            let (base, limit) = (
                previous.get_node(kept_count),
                compressed_bytes * limit_percent / 100,
            );
            if base.reference.link.tree_bytes > limit {
                return None;
            }
            let pieces = (skipped.iter().rev()).try_fold(self.pieces.clone(), |table, delta| {
                table.compose(&delta.pieces)
            })?;
            self.seal_pieces(&pieces, base).filter(|delta| {
                delta.node.reference.link.tree_bytes <= limit
                    && self.is_readable(delta, kept, previous.base.reference.size)
            })
        }))
    }

    /// Returns about what the content of `resolved` takes when it is stored whole.
    fn estimate_compressed_bytes(&mut self, resolved: &PieceTable) -> Result<u64, ContentError> {
        let manifest_bytes = CHILD_BYTES * (self.chunks.len() as u64 - 1);
        if resolved.get_size() <= MAX_CHUNK_BYTES as u64 {
            let content = self.reader.read_table(&self.sources, resolved)?;
            return Ok(manifest_bytes + measure_compressed(&content));
        }
        Ok(manifest_bytes + self.estimate_live_bytes(resolved))
    }

    /// Returns the compressed size of the literals of `resolved`, plus its share of each data block.
    pub(super) fn estimate_live_bytes(&self, resolved: &PieceTable) -> u64 {
        let spans = self.sources.iter_spans(resolved, 0..resolved.get_size());
        let chunk_bytes = spans.map(|span| {
            let chunk = &self.sources.chunks[span.chunk_index];
            f64::from(span.length) * chunk.get_stored_bytes() as f64 / chunk.size as f64
        });
        let literals = self.collect_literals(resolved);
        let literal_bytes: u64 = literals
            .chunks(MAX_CHUNK_BYTES)
            .map(measure_compressed)
            .sum();
        chunk_bytes.sum::<f64>() as u64 + literal_bytes
    }

    /// Returns whether a reader accepts `delta` on top of `kept`, whose base has `base_size` bytes.
    pub(super) fn is_readable(&self, delta: &SealedDelta, kept: &[Delta], base_size: u64) -> bool {
        let older = || kept.iter().rev().map(|delta| &delta.pieces);
        let tables = || older().chain([&delta.pieces]);
        let literal_bytes: u64 = tables()
            .map(|table| table.count_bytes(Origin::Literal))
            .sum();
        let kept_bytes: u64 = kept.iter().map(|delta| delta.block_bytes).sum();
        delta.node.block_count <= MAX_CHUNKS as u64
            && literal_bytes <= MAX_LITERAL_BYTES as u64
            && kept_bytes <= (MAX_CHAIN_BYTES - MAX_CHUNK_BYTES) as u64
            // A piece can become one per data block when the blocks are renumbered as attachments.
            && tables().map(PieceTable::len).sum::<usize>() <= MAX_PIECES - MAX_CHUNKS
            && resolve_chain(&delta.pieces, older(), base_size).is_some_and(|resolved| {
                resolved.len() <= MAX_PIECES - MAX_CHUNKS
                    && self.sources.check_read_cost(&resolved).is_ok()
            })
    }

    /// Encodes `pieces` as a delta against `base`. Returns `None` if no block can hold it.
    pub(super) fn seal_pieces(&mut self, pieces: &PieceTable, base: Node) -> Option<SealedDelta> {
        let mut blocks = Vec::new();
        let mut pieces = self.attach_long_literals(pieces, &mut blocks);
        if pieces.count_bytes(Origin::Literal) > MAX_CHUNK_BYTES as u64 / 2 {
            pieces = self.attach_all_literals(&pieces, &mut blocks);
        }
        let (attachments, renumbered) = self.sources.select_chunks(&pieces);
        let block_count = base.block_count + attachments.len() as u64 + 1;
        let instructions = encode_instructions(&renumbered, &self.sources.literals, Effort::Final);
        let body = DeltaBody {
            base: base.reference,
            base_level: base.level,
            attachments,
            instructions: instructions.into(),
        };
        let (links, body) = (body.list_links(), body.encode());
        if links.len() > MAX_MANIFEST_CHILDREN || body.len() > MAX_CHUNK_BYTES * 7 / 8 {
            return None;
        }
        let (level, sealed) =
            seal_delta(self.storer.secret, base.level, &links, &body, RAW_ENCODING);
        let reference =
            sealed.to_reference(BlockReference::UNKNOWN_DIGEST, pieces.get_size(), &links);
        blocks.push(sealed);
        Some(SealedDelta {
            node: Node {
                reference,
                level,
                block_count,
            },
            pieces,
            blocks,
        })
    }

    pub(super) fn store_delta(&self, delta: SealedDelta) -> Result<Node, ContentError> {
        for sealed in &delta.blocks {
            self.storer.sink.put_block(&sealed.block)?;
        }
        Ok(delta.node)
    }

    /// Moves each long literal into data blocks, which later deltas and bases refer to without
    /// sending them again. They end where the version's chunks do, so that digests find them.
    fn attach_long_literals(
        &mut self,
        pieces: &PieceTable,
        blocks: &mut Vec<SealedBlock>,
    ) -> PieceTable {
        let mut attached = PieceTable::default();
        for index in 0..self.chunks.len() {
            for piece in pieces.iter_range(self.chunks[index].range.clone()) {
                if piece.origin == Origin::Literal && piece.length >= MIN_CHUNK_BYTES as u64 {
                    let bytes = self.sources.get_literal(piece.get_range()).to_vec();
                    attached.push(Origin::Chunks, self.attach_bytes(&bytes, blocks));
                } else {
                    attached.extend([piece]);
                }
            }
        }
        attached
    }

    fn attach_all_literals(
        &mut self,
        pieces: &PieceTable,
        blocks: &mut Vec<SealedBlock>,
    ) -> PieceTable {
        let mut offset = self.sources.get_chunk_bytes();
        for bytes in self.collect_literals(pieces).chunks(MAX_UNCHUNKED_BYTES) {
            self.attach_bytes(bytes, blocks);
        }
        let mut attached = PieceTable::default();
        for piece in pieces.iter() {
            if piece.origin == Origin::Literal {
                attached.push(Origin::Chunks, offset..offset + piece.length);
                offset += piece.length;
            } else {
                attached.extend([piece]);
            }
        }
        attached
    }

    /// Seals `bytes` into `blocks`, and returns their range in [`Origin::Chunks`].
    fn attach_bytes(
        &mut self,
        bytes: &[u8],
        blocks: &mut Vec<SealedBlock>,
    ) -> std::ops::Range<u64> {
        let digest = compute_digest(bytes);
        let sealed = seal_chunk(self.storer.secret, bytes, &digest, Padding::Padded);
        let reference = blocks
            .push_mut(sealed)
            .to_reference(digest, bytes.len() as u64, &[]);
        self.sources.push_chunk(reference)
    }

    fn collect_literals(&self, pieces: &PieceTable) -> Vec<u8> {
        let mut literals = Vec::new();
        for piece in pieces
            .iter()
            .filter(|piece| piece.origin == Origin::Literal)
        {
            literals.extend_from_slice(self.sources.get_literal(piece.get_range()));
        }
        literals
    }
}

/// Returns how many of `deltas` a skip delta keeps: the count that resends the fewest bytes for
/// each delta that it removes. A large delta is thus passed over until many follow it.
fn choose_skip_base(deltas: &[Delta]) -> usize {
    let kept_counts = 0..=deltas.len().saturating_sub(MIN_SKIPPED_COUNT);
    let cheapest = kept_counts.min_by_key(|kept_count| {
        let skipped = &deltas[*kept_count..];
        let skipped_bytes: u64 = skipped.iter().map(|delta| delta.block_bytes).sum();
        (skipped_bytes << 10) / skipped.len().saturating_sub(MIN_SKIPPED_COUNT - 1).max(1) as u64
    });
    cheapest.unwrap_or(0)
}
