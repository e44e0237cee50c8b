//! Starts a new chain. The new base keeps the data blocks that are still mostly in use.

use super::{
    MAX_PIECES,
    differ::Differ,
    layout::Sources,
    pieces::{Origin, PieceTable},
    policy::CHILD_BYTES,
};
use crate::{
    ContentError, WINDOW_BYTES,
    block::{BlockReference, Padding},
    compute_digest,
    manifest::Node,
    map_items,
};

/// A rebase rewrites chunks until a new reader fetches this much, in percent of the compressed file.
const TARGET_FETCH_PERCENT: u64 = 135;
/// If the result is above this, the estimates were wrong, and the version is stored whole.
const MAX_FETCH_PERCENT: u64 = 160;
/// About what one piece takes in a delta.
const PIECE_BYTES: u64 = 3;

/// What one chunk of the new version costs a new reader.
struct ChunkCost {
    index: usize,
    /// As a data block of its own.
    rewritten_bytes: u64,
    /// As pieces, with its share of the unused bytes of their data blocks.
    kept_bytes: u64,
    piece_count: usize,
}

impl Differ<'_> {
    /// Stores the version without a delta.
    pub(super) fn store_whole(mut self) -> Result<Node, ContentError> {
        let indexes: Vec<_> = (0..self.chunks.len()).collect();
        let blocks = self.store_chunks(&indexes)?;
        self.storer.store_tree(blocks)
    }

    /// Stores the version as one delta against a new base, in which only the most wasteful chunks
    /// are rewritten and the unused data blocks are left out.
    pub(super) fn rebase(mut self) -> Result<Node, ContentError> {
        let (rewritten_indexes, compressed_bytes) = self.choose_rewritten_chunks();
        let blocks = self.store_chunks(&rewritten_indexes)?;
        let mut rewritten = rewritten_indexes.into_iter().zip(blocks).peekable();
        let mut resolved = PieceTable::default();
        for index in 0..self.chunks.len() {
            match rewritten.next_if(|(rewritten_index, _)| *rewritten_index == index) {
                Some((_, block)) => resolved.push(Origin::Chunks, self.sources.push_chunk(block)),
                None => resolved.extend(self.resolve_chunk(index).iter()),
            }
        }
        let (base_chunks, renumbered) = self.sources.select_chunks(&resolved);
        self.pieces = resolved;
        if base_chunks.is_empty() {
            return self.store_whole();
        }
        let base = self.storer.store_tree(base_chunks.iter().cloned())?;
        if renumbered == PieceTable::from_range(Origin::Chunks, 0..base.reference.size) {
            return Ok(base);
        }
        let mut pieces = PieceTable::default();
        for piece in renumbered.iter() {
            match piece.origin {
                Origin::Chunks => pieces.push(Origin::Base, piece.get_range()),
                _ => pieces.extend([piece]),
            }
        }
        // A reader numbers the data blocks from the new base.
        let mut base_sources = Sources::default();
        base_sources.literals = std::mem::take(&mut self.sources.literals);
        for chunk in base_chunks {
            base_sources.push_chunk(chunk);
        }
        let old_sources = std::mem::replace(&mut self.sources, base_sources);
        if let Some(delta) = self.seal_pieces(&pieces, base.clone())
            && delta.node.reference.link.tree_bytes <= compressed_bytes * MAX_FETCH_PERCENT / 100
            && self.is_readable(&delta, &[], base.reference.size)
        {
            return self.store_delta(delta);
        }
        self.sources.literals = std::mem::replace(&mut self.sources, old_sources).literals;
        self.store_whole()
    }

    /// Returns the ascending indexes of the chunks to rewrite, and the compressed size of the file.
    fn choose_rewritten_chunks(&self) -> (Vec<usize>, u64) {
        let mut costs = self.list_chunk_costs();
        let compressed_bytes: u64 = costs.iter().map(|cost| cost.rewritten_bytes).sum();
        let mut fetch_bytes: u64 = costs.iter().map(|cost| cost.kept_bytes).sum();
        let mut piece_count: usize = costs.iter().map(|cost| cost.piece_count).sum();
        costs.sort_by_key(|cost| (cost.kept_bytes << 20) / cost.rewritten_bytes);
        let mut indexes = Vec::new();
        while (fetch_bytes > compressed_bytes * TARGET_FETCH_PERCENT / 100
            || piece_count > MAX_PIECES / 2)
            && let Some(cost) = costs.pop()
        {
            fetch_bytes = fetch_bytes - cost.kept_bytes + cost.rewritten_bytes;
            piece_count -= cost.piece_count;
            indexes.push(cost.index);
        }
        indexes.sort_unstable();
        (indexes, compressed_bytes)
    }

    fn list_chunk_costs(&self) -> Vec<ChunkCost> {
        let iter_tables = || (0..self.chunks.len()).map(|index| self.resolve_chunk(index));
        let mut used_bytes = vec![0.0; self.sources.chunks.len()];
        for table in iter_tables() {
            for span in self.sources.iter_spans(&table, 0..table.get_size()) {
                used_bytes[span.chunk_index] += f64::from(span.length);
            }
        }
        let costs = iter_tables().enumerate().map(|(index, table)| {
            let spans = self.sources.iter_spans(&table, 0..table.get_size());
            let unused_bytes = spans.map(|span| {
                let chunk = &self.sources.chunks[span.chunk_index];
                let unused_share = 1.0 / used_bytes[span.chunk_index] - 1.0 / chunk.size as f64;
                f64::from(span.length) * unused_share * chunk.get_stored_bytes() as f64
            });
            let rewritten_bytes = self.estimate_live_bytes(&table) + CHILD_BYTES;
            let piece_bytes = PIECE_BYTES * (table.len() as u64 - 1);
            ChunkCost {
                index,
                rewritten_bytes,
                kept_bytes: rewritten_bytes + piece_bytes + unused_bytes.sum::<f64>() as u64,
                piece_count: table.len(),
            }
        });
        costs.collect()
    }

    /// Returns a data block for each of the version's chunks at `indexes`.
    fn store_chunks(&mut self, indexes: &[usize]) -> Result<Vec<BlockReference>, ContentError> {
        let mut blocks = Vec::with_capacity(indexes.len());
        while blocks.len() < indexes.len() {
            let (mut jobs, mut job_bytes) = (Vec::new(), 0);
            for &index in &indexes[blocks.len()..] {
                let table = self.resolve_chunk(index);
                let stored = self.find_whole_block(index, &table);
                let bytes = match stored {
                    Some(_) => Vec::new(),
                    None => self.reader.read_table(&self.sources, &table)?,
                };
                job_bytes += bytes.len();
                jobs.push((index, stored, bytes));
                if job_bytes >= WINDOW_BYTES {
                    break;
                }
            }
            let (storer, chunks, root) = (
                self.storer,
                &self.chunks,
                self.previous.base.reference.link.id,
            );
            blocks.extend(map_items(
                jobs,
                job_bytes as u64,
                |(index, stored, bytes)| {
                    let digest = chunks[index].digest;
                    match stored {
                        Some(block) => Ok(block),
                        None if compute_digest(&bytes) != digest => {
                            Err(ContentError::DigestMismatch { root })
                        }
                        None => storer.store_chunk(
                            &bytes,
                            digest,
                            Padding::for_chunk(index + 1 == chunks.len()),
                        ),
                    }
                },
            )?);
        }
        Ok(blocks)
    }

    /// Returns the data block that holds exactly the chunk at `index`, whose pieces are `table`.
    fn find_whole_block(&self, index: usize, table: &PieceTable) -> Option<BlockReference> {
        let span = self.sources.iter_spans(table, 0..table.get_size()).next()?;
        let block = self.sources.chunks[span.chunk_index].clone();
        let digest = self.chunks[index].digest;
        (u64::from(span.length) == block.size && block.size == table.get_size())
            .then_some(BlockReference { digest, ..block })
    }

    fn resolve_chunk(&self, index: usize) -> PieceTable {
        (self.pieces).compose_range(self.chunks[index].range.clone(), &self.previous.pieces)
    }
}
