//! The second pass over a difference: replaces literals with short copies from the parts of the
//! previous version that changed. It finds moved rows, and the cells of a split database page.

use std::ops::Range;

use super::{
    MAX_PIECES,
    codec::{Effort, encode_instructions},
    differ::Differ,
    matcher::Matcher,
    pieces::{Origin, PieceTable},
};
use crate::ContentError;

/// The bytes on each side of a change that are searched: a database page.
const CONTEXT_BYTES: u64 = 4 << 10;
/// The most bytes of the previous version that are searched.
const MAX_REFERENCE_BYTES: u64 = 4 << 20;
/// A longer reference is indexed sparsely.
const MAX_DENSE_REFERENCE_BYTES: usize = 1 << 20;
/// Fewer literals than this are not worth an index.
const MIN_REFINED_BYTES: u64 = 128;
/// Whether a short copy beats compressed literals depends on the data, so each of these is tried.
const MIN_MATCH_LENGTHS: [usize; 3] = [24, 12, 8];
/// With more literals than this, only the first of [`MIN_MATCH_LENGTHS`] is tried.
const MAX_REPEATED_BYTES: u64 = 512 << 10;
/// A trial ends if this many literals have given almost no copy.
const MAX_UNMATCHED_BYTES: u64 = 256 << 10;

/// Ranges of the previous version, concatenated.
struct Reference {
    /// Ascending and disjoint.
    pieces: PieceTable,
    /// Each range's offset in the previous version and in the concatenation.
    starts: Vec<(u64, u64)>,
}

impl Differ<'_> {
    /// Replaces the pieces with the alternative whose encoding is shortest.
    pub(super) fn refine_pieces(&mut self) -> Result<(), ContentError> {
        if self.pieces.count_bytes(Origin::Literal) < MIN_REFINED_BYTES {
            return Ok(());
        }
        let reference = Reference::select(&self.pieces, self.previous.pieces.get_size());
        let Some(resolved) = reference.pieces.compose(&self.previous.pieces) else {
            return Ok(());
        };
        let bytes = self.reader.read_table(&self.sources, &resolved)?;
        match bytes.len() <= MAX_DENSE_REFERENCE_BYTES {
            true => self.keep_shortest(&reference, &Matcher::<8, 1>::new(&bytes, 32)),
            false => self.keep_shortest(&reference, &Matcher::<16, 4>::new(&bytes, 8)),
        }
        Ok(())
    }

    fn keep_shortest<const KEY_BYTES: usize, const STRIDE: usize>(
        &mut self,
        reference: &Reference,
        matcher: &Matcher<KEY_BYTES, STRIDE>,
    ) {
        let trial_count = match self.pieces.count_bytes(Origin::Literal) {
            ..MAX_REPEATED_BYTES => MIN_MATCH_LENGTHS.len(),
            _ => 1,
        };
        let measure = |pieces: &PieceTable| {
            encode_instructions(pieces, &self.sources.literals, Effort::Estimate).len()
        };
        let shortest = (MIN_MATCH_LENGTHS[..trial_count].iter())
            .filter_map(|min_length| self.match_literals(reference, matcher, *min_length))
            .map(|pieces| (measure(&pieces), pieces))
            .min_by_key(|(length, _)| *length);
        if let Some((_, pieces)) = shortest.filter(|(length, _)| *length < measure(&self.pieces)) {
            self.pieces = pieces;
        }
    }

    /// Returns the pieces with copies of at least `min_length` bytes in place of literals, or
    /// `None` if there is no such copy.
    fn match_literals<const KEY_BYTES: usize, const STRIDE: usize>(
        &self,
        reference: &Reference,
        matcher: &Matcher<KEY_BYTES, STRIDE>,
        min_length: usize,
    ) -> Option<PieceTable> {
        let mut refined = PieceTable::default();
        let (mut cursor, mut searched_bytes, mut matched_bytes) = (0, 0, 0);
        for piece in self.pieces.iter() {
            let Range { mut start, end } = piece.get_range();
            if piece.origin == Origin::Base {
                cursor = end;
            }
            while piece.origin == Origin::Literal
                && start < end
                && searched_bytes < MAX_UNMATCHED_BYTES + 16 * matched_bytes
            {
                let searched = start..end.min(start + MAX_UNMATCHED_BYTES);
                let target = self.sources.get_literal(searched.clone());
                for found in matcher.find_matches(target, reference.locate(cursor), min_length) {
                    let copied = found.reference_start as u64..found.get_reference_end() as u64;
                    refined.push(
                        Origin::Literal,
                        start..searched.start + found.target_start as u64,
                    );
                    refined.extend(reference.pieces.iter_range(copied));
                    start = searched.start + found.get_target_end() as u64;
                    matched_bytes += found.length as u64;
                }
                refined.push(Origin::Literal, start..searched.end);
                start = searched.end;
                searched_bytes += target.len() as u64;
            }
            refined.push(piece.origin, start..end);
        }
        (matched_bytes > 0 && refined.len() <= MAX_PIECES / 2).then_some(refined)
    }
}

impl Reference {
    /// Selects what `pieces` does not copy of a base of `base_size` bytes, and the context of
    /// each end of a copy.
    fn select(pieces: &PieceTable, base_size: u64) -> Self {
        let mut interiors: Vec<_> = (pieces.iter())
            .filter(|piece| piece.origin == Origin::Base && piece.length > 2 * CONTEXT_BYTES)
            .map(|piece| {
                (
                    piece.offset + CONTEXT_BYTES,
                    piece.get_range().end - CONTEXT_BYTES,
                )
            })
            .collect();
        interiors.sort_unstable();
        interiors.push((base_size, base_size));
        let (mut pieces, mut starts, mut start) = (PieceTable::default(), Vec::new(), 0);
        for (interior_start, interior_end) in interiors {
            let end = interior_start.min(start + MAX_REFERENCE_BYTES - pieces.get_size());
            if start < end {
                starts.push((start, pieces.get_size()));
                pieces.push(Origin::Base, start..end);
            }
            start = start.max(interior_end);
        }
        Self { pieces, starts }
    }

    /// Returns the index in the concatenation at which `offset` of the previous version would be.
    fn locate(&self, offset: u64) -> usize {
        let count = self.starts.partition_point(|(start, _)| *start <= offset);
        let last = self.starts[..count].last();
        let index = last.map_or(0, |(start, index)| index + (offset - start));
        index.min(MAX_REFERENCE_BYTES) as usize
    }
}
