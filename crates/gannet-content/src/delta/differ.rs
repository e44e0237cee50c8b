//! Compares a stream of chunks with the previous version, in bounded memory.
//!
//! A chunk whose digest is that of a data block of the previous version is a copy, once that block
//! has been read and found equal. Any other is compared with the previous version's bytes after the last copy.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
};

use super::{
    MAX_PIECES,
    layout::{Layout, Sources},
    matcher::{Match, Matcher},
    pieces::{Origin, PieceTable},
    range_reader::RangeReader,
};
use crate::{
    BlockSource, ContentError, Digest,
    block::{BlockReference, Padding},
    map_items,
    tree_builder::{BlockStorer, ChunkConsumer, InputChunk},
};

/// A chunk is looked for this far before and after its expected offset.
const SEARCH_MARGIN_BYTES: u64 = 48 << 10;
/// The shortest match of the first pass. [`super::refine`] finds shorter ones.
const MIN_MATCH_BYTES: usize = 32;
/// Matches show where a chunk is in the previous version only if they total this many bytes in a row.
/// Shorter ones may be coincidences, such as a repeated line.
const MIN_ANCHOR_BYTES: usize = 512;
/// The most bytes between two matches in a row, in either version.
const MAX_ANCHOR_GAP_BYTES: usize = 128;
/// A chunk that ends this many bytes after its last anchor is looked for beyond the margin.
const MIN_RELOCATED_BYTES: usize = 4 << 10;
/// That search reads up to this many segments on each side, nearest first.
const RELOCATION_SEGMENT_COUNT: u64 = 8;
const RELOCATION_SEGMENT_BYTES: u64 = 2 << 20;
const PROBE_BYTES: usize = 64;
/// A chunk that is mostly new becomes a data block at once if there are this many new literals.
const SOFT_LITERAL_LIMIT_BYTES: usize = 4 << 20;
/// Any changed chunk does if there are this many.
const HARD_LITERAL_LIMIT_BYTES: usize = 16 << 20;
/// The part of the previous version that is read at once when adjacent chunks differ.
const READ_AHEAD_BYTES: u64 = 4 << 20;

/// A new version, as far as it has been read, in terms of the previous one.
pub(crate) struct Differ<'a> {
    pub(super) storer: BlockStorer<'a>,
    pub(super) previous: &'a Layout,
    pub(super) reader: RangeReader<'a, dyn BlockSource + 'a>,
    /// The previous version's sources, then the new literals and data blocks.
    pub(super) sources: Sources,
    /// The new version. [`Origin::Base`] is the previous version.
    pub(super) pieces: PieceTable,
    pub(super) chunks: Vec<NewChunk>,
    /// Whether a data block of the previous version is unreadable, so that it cannot be a base.
    pub(super) is_base_damaged: bool,
    /// The ascending offsets at which the previous version contains each whole data block.
    intact_offsets: HashMap<(Digest, u64), Vec<u64>>,
    /// The distinct data blocks at `intact_offsets` that have not been compared with a chunk yet.
    unverified_blocks: HashMap<(Digest, u64), Vec<&'a BlockReference>>,
    source: &'a dyn BlockSource,
    /// The offset in the previous version at which the last anchor ended.
    cursor: u64,
    /// The length of the new version when the last anchor ended.
    cursor_position: u64,
    /// The number of consecutive chunks that were mostly new.
    miss_count: u64,
    /// The bytes that searches beyond the margin may still read.
    relocation_budget_bytes: u64,
    /// The previous version's bytes from `buffer_start`.
    buffer: Vec<u8>,
    buffer_start: u64,
}

/// One chunk of the new version.
pub(super) struct NewChunk {
    pub range: Range<u64>,
    pub digest: Digest,
}

/// What the digests of the following chunks tell about a changed chunk.
#[derive(Clone, Copy)]
struct Lookahead {
    /// The length of the chunk and of the changed chunks that follow it directly.
    changed_bytes: u64,
    /// The offset of the next chunk in the previous version, if that chunk is unchanged.
    next_offset: Option<u64>,
}

impl ChunkConsumer for Differ<'_> {
    fn add_chunks(&mut self, chunks: &[InputChunk], is_last: bool) -> Result<(), ContentError> {
        let total_bytes = chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum();
        let keys = map_items(chunks.to_vec(), total_bytes, |chunk| {
            Ok((chunk.compute_digest(), chunk.bytes.len() as u64))
        })?;
        self.verify_intact_blocks(chunks, &keys)?;
        let (mut unsealed, mut unsealed_bytes) = (Vec::new(), 0);
        for (index, (chunk, &(digest, size))) in chunks
            .iter()
            .map(|chunk| chunk.bytes)
            .zip(&keys)
            .enumerate()
        {
            let start = self.pieces.get_size();
            let range = start..start + size;
            self.chunks.push(NewChunk { range, digest });
            if let Some(offset) = self.find_intact_offset(&(digest, size)) {
                self.pieces.push(Origin::Base, offset..offset + size);
                (self.cursor, self.cursor_position) = (offset + size, start + size);
                self.miss_count = 0;
                continue;
            }
            let changed_bytes = (keys[index..].iter())
                .take_while(|key| !self.intact_offsets.contains_key(key))
                .map(|(_, size)| size);
            let lookahead = Lookahead {
                changed_bytes: changed_bytes.sum(),
                next_offset: (keys.get(index + 1)).and_then(|key| self.find_intact_offset(key)),
            };
            if !self.add_changed_chunk(chunk, lookahead)? {
                let padding = Padding::for_chunk(is_last && index + 1 == chunks.len());
                unsealed.push((self.sources.chunks.len(), chunk, digest, padding));
                unsealed_bytes += size;
                // The reference is replaced below, once the window's chunks are sealed in parallel.
                let range = self.sources.push_chunk(BlockReference {
                    size,
                    ..self.previous.base.reference.clone()
                });
                self.pieces.push(Origin::Chunks, range);
            }
        }
        let storer = self.storer;
        let sealed = map_items(
            unsealed,
            unsealed_bytes,
            |(index, chunk, digest, padding)| {
                Ok((index, storer.store_chunk(chunk, digest, padding)?))
            },
        )?;
        for (index, block) in sealed {
            self.sources.chunks[index] = block;
        }
        Ok(())
    }
}

impl<'a> Differ<'a> {
    /// Starts a version that follows `previous`, all of whose blocks are in `source`.
    pub fn new(storer: BlockStorer<'a>, source: &'a dyn BlockSource, previous: &'a Layout) -> Self {
        let size = previous.pieces.get_size();
        let mut intact_offsets = HashMap::<_, Vec<_>>::new();
        let (mut unverified_blocks, mut seen) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        for (offset, chunk) in previous.iter_intact_chunks() {
            let key = (chunk.digest, chunk.size);
            if seen.insert((key, chunk.link.id, &*chunk.key)) {
                unverified_blocks.entry(key).or_default().push(chunk);
            }
            intact_offsets.entry(key).or_default().push(offset);
        }
        Self {
            storer,
            previous,
            reader: RangeReader::new(source),
            sources: previous.sources.clone(),
            pieces: PieceTable::default(),
            chunks: Vec::new(),
            is_base_damaged: false,
            intact_offsets,
            unverified_blocks,
            source,
            cursor: 0,
            cursor_position: 0,
            miss_count: 0,
            relocation_budget_bytes: (2 * size).min(64 << 20),
            buffer: Vec::new(),
            buffer_start: 0,
        }
    }

    /// Returns the value of `result`, or `None` if it failed on a block of the previous version.
    pub(super) fn tolerate_damage<T>(
        &mut self,
        result: Result<T, ContentError>,
    ) -> Result<Option<T>, ContentError> {
        match result {
            Err(ContentError::MissingBlock { .. } | ContentError::InvalidBlock { .. }) => {
                self.is_base_damaged = true;
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Compares `chunks`, whose digests and sizes are `keys`, with the data blocks that state those.
    /// If one differs or is unreadable, the chunk is no copy and the previous version is no base.
    fn verify_intact_blocks(
        &mut self,
        chunks: &[InputChunk],
        keys: &[(Digest, u64)],
    ) -> Result<(), ContentError> {
        let mut jobs = Vec::new();
        for (chunk, key) in chunks.iter().zip(keys) {
            let blocks = self.unverified_blocks.remove(key).unwrap_or_default();
            jobs.extend(blocks.into_iter().map(|block| (key, block, chunk.bytes)));
        }
        let (source, total_bytes) = (self.source, jobs.iter().map(|(key, ..)| key.1).sum());
        let false_keys = map_items(jobs, total_bytes, |(key, block, bytes)| {
            Ok((!block.has_content(source, bytes)).then_some(key))
        })?;
        for key in false_keys.into_iter().flatten() {
            self.intact_offsets.remove(key);
            self.is_base_damaged = true;
        }
        Ok(())
    }

    /// Returns the offset nearest after the cursor at which the previous version has the chunk of `key`.
    fn find_intact_offset(&self, key: &(Digest, u64)) -> Option<u64> {
        let offsets = self.intact_offsets.get(key)?;
        let nearest_index = offsets.partition_point(|offset| *offset < self.cursor);
        offsets.get(nearest_index).or(offsets.last()).copied()
    }

    /// Appends `chunk` as copies and literals, or returns `false` if it should be a data block.
    fn add_changed_chunk(
        &mut self,
        chunk: &[u8],
        lookahead: Lookahead,
    ) -> Result<bool, ContentError> {
        // A rewritten file is compared ever more rarely, so that it is stored at full speed.
        let is_compared = self.miss_count < 4
            || lookahead.next_offset.is_some()
            || self.miss_count.is_power_of_two()
            || self.miss_count.is_multiple_of(256);
        let mut matches = Vec::new();
        if is_compared && !self.is_base_damaged {
            let found = self.find_copies(chunk, lookahead);
            matches = self.tolerate_damage(found)?.unwrap_or_default();
        }
        if let Some((last, offset)) = find_last_anchor(&matches).map(|index| matches[index]) {
            self.cursor = offset + last.length as u64;
            self.cursor_position = self.pieces.get_size() + last.get_target_end() as u64;
        }
        let matched_bytes: usize = matches.iter().map(|(found, _)| found.length).sum();
        let is_miss = matched_bytes < chunk.len() / 8;
        self.miss_count = if is_miss { self.miss_count + 1 } else { 0 };
        let literal_limit = match is_miss {
            true => SOFT_LITERAL_LIMIT_BYTES,
            false => HARD_LITERAL_LIMIT_BYTES,
        };
        let literal_bytes = self.sources.literals.len() - self.previous.sources.literals.len();
        if self.is_base_damaged
            || literal_bytes + (chunk.len() - matched_bytes) > literal_limit
            || self.pieces.len() + 2 * matches.len() > MAX_PIECES
        {
            return Ok(false);
        }
        let mut position = 0;
        for (found, offset) in matches {
            self.push_literal(&chunk[position..found.target_start]);
            self.pieces
                .push(Origin::Base, offset..offset + found.length as u64);
            position = found.get_target_end();
        }
        self.push_literal(&chunk[position..]);
        Ok(true)
    }

    /// Returns the matches of `chunk`, each with its offset in the previous version.
    fn find_copies(
        &mut self,
        chunk: &[u8],
        lookahead: Lookahead,
    ) -> Result<Vec<(Match, u64)>, ContentError> {
        let read_bytes = match self.miss_count {
            0 => lookahead.changed_bytes.min(READ_AHEAD_BYTES),
            _ => 0,
        };
        let mut matches = self.match_near(chunk, self.cursor, read_bytes)?;
        let anchor_index = find_last_anchor(&matches);
        let kept_count = anchor_index.map_or(0, |index| index + 1);
        let tail_start = anchor_index.map_or(0, |index| matches[index].0.get_target_end());
        let expected_offset = self.cursor + (self.pieces.get_size() - self.cursor_position);
        let tail = &chunk[tail_start..];
        if tail.len() < MIN_RELOCATED_BYTES {
            return Ok(matches);
        }
        // The tail may end where the next chunk starts, or follow an overwritten range, or be elsewhere.
        let guessed_offset = match lookahead.next_offset {
            Some(next_offset) => next_offset.saturating_sub(tail.len() as u64),
            None => expected_offset + tail_start as u64,
        };
        for is_guess in [true, false] {
            let offset = match is_guess {
                true => Some(guessed_offset),
                false => self.relocate(tail, expected_offset)?,
            };
            let Some(offset) = offset else { break };
            let mut tail_matches = self.match_near(tail, offset, 0)?;
            if find_last_anchor(&tail_matches).is_some() {
                for (found, _) in &mut tail_matches {
                    found.target_start += tail_start;
                }
                matches.splice(kept_count.., tail_matches);
                break;
            }
        }
        Ok(matches)
    }

    /// Compares `target` with the previous version around `offset`. If that takes a read, it reads
    /// at least `read_bytes`.
    fn match_near(
        &mut self,
        target: &[u8],
        offset: u64,
        read_bytes: u64,
    ) -> Result<Vec<(Match, u64)>, ContentError> {
        let start = offset.saturating_sub(SEARCH_MARGIN_BYTES);
        let end = offset + target.len() as u64 + SEARCH_MARGIN_BYTES;
        let reference =
            self.read_previous(start..end, offset + read_bytes + SEARCH_MARGIN_BYTES)?;
        let matcher = Matcher::<16, 16>::new(reference, 4);
        let matches = matcher.find_matches(target, (offset - start) as usize, MIN_MATCH_BYTES);
        Ok((matches.into_iter())
            .map(|found| (found, start + found.reference_start as u64))
            .collect())
    }

    /// Looks for the end of `target` around `expected_offset` of the previous version, and returns
    /// the offset at which `target` would start.
    fn relocate(
        &mut self,
        target: &[u8],
        expected_offset: u64,
    ) -> Result<Option<u64>, ContentError> {
        let probe = &target[target.len() - PROBE_BYTES..];
        // The first comparison is one instruction, and nearly always decides.
        let is_probe = |bytes: &[u8]| bytes[..8] == probe[..8] && bytes == probe;
        let size = self.previous.pieces.get_size();
        let center = expected_offset.min(size) / RELOCATION_SEGMENT_BYTES;
        let segments = (0..RELOCATION_SEGMENT_COUNT)
            .flat_map(|distance| [Some(center + distance), center.checked_sub(distance + 1)]);
        for start in segments
            .flatten()
            .map(|index| index * RELOCATION_SEGMENT_BYTES)
        {
            if start >= size || self.relocation_budget_bytes == 0 {
                continue;
            }
            let end = size.min(start + RELOCATION_SEGMENT_BYTES + PROBE_BYTES as u64);
            self.relocation_budget_bytes = self.relocation_budget_bytes.saturating_sub(end - start);
            let segment = self.read_previous(start..end, 0)?;
            if let Some(index) = segment.windows(PROBE_BYTES).position(is_probe) {
                // A search that succeeds pays for the next one.
                self.relocation_budget_bytes += 4 * RELOCATION_SEGMENT_BYTES;
                let probe_end = start + (index + PROBE_BYTES) as u64;
                return Ok(Some(probe_end.saturating_sub(target.len() as u64)));
            }
        }
        Ok(None)
    }

    /// Returns the part of `range` that the previous version has. If that takes a read, it reads
    /// at least up to `read_end`.
    fn read_previous(&mut self, range: Range<u64>, read_end: u64) -> Result<&[u8], ContentError> {
        let size = self.previous.pieces.get_size();
        let (start, end) = (range.start.min(size), range.end.min(size));
        if start < self.buffer_start || end > self.buffer_start + self.buffer.len() as u64 {
            let mut buffer = std::mem::take(&mut self.buffer);
            let range = start..read_end.clamp(end, size);
            (self.reader).read_range(&self.sources, &self.previous.pieces, range, &mut buffer)?;
            (self.buffer, self.buffer_start) = (buffer, start);
        }
        Ok(&self.buffer[(start - self.buffer_start) as usize..(end - self.buffer_start) as usize])
    }

    fn push_literal(&mut self, bytes: &[u8]) {
        let range = self.sources.push_literal(bytes);
        self.pieces.push(Origin::Literal, range);
    }
}

/// Returns the index of the last of `matches` that ends a run of at least [`MIN_ANCHOR_BYTES`].
fn find_last_anchor(matches: &[(Match, u64)]) -> Option<usize> {
    let runs = matches.chunk_by(|(first, first_offset), (second, second_offset)| {
        let gap = second_offset.wrapping_sub(first_offset + first.length as u64);
        gap <= MAX_ANCHOR_GAP_BYTES as u64
            && second.target_start - first.get_target_end() <= MAX_ANCHOR_GAP_BYTES
    });
    let is_short = |run: &&[(Match, u64)]| {
        run.iter().map(|(found, _)| found.length).sum::<usize>() < MIN_ANCHOR_BYTES
    };
    let later_count: usize = runs.rev().take_while(is_short).map(<[_]>::len).sum();
    (matches.len() - later_count).checked_sub(1)
}
