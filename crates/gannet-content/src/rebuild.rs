//! Rebuilds blocks from a working file, which may be their only other copy.
//!
//! Encryption is deterministic, so the same chunk under the same key epoch gives the same block.
//! Each block is stored only if it has the id that its parent states.

use std::{
    collections::{HashMap, HashSet},
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use gannet_core::{BlockId, block::VerifiedBlock};
use gannet_model::{BlockContent, keys::Zeroizing};

use super::{
    BlockSink, BlockSource, ContentError, ContentWriter, MAX_CHUNK_BYTES, PreviousVersion,
    block::{BlockReference, derive_block_secret, reseal_chunk},
    compute_digest,
    delta::{Chain, Layout, deflate::TokenChain},
    manifest::TreeIterator,
};

/// The most spans of a file that are searched for the bytes of its data blocks.
const MAX_SPANS: usize = 1 << 20;
/// The start of a file that is searched for a version of one block.
const MAX_SEARCHED_BYTES: u64 = 2 * MAX_CHUNK_BYTES as u64;
/// What that search may hash, which takes a few seconds.
const MAX_HASHED_BYTES: u64 = 8 << 30;

/// One block of a version.
enum Part<'a> {
    /// A manifest or a delta.
    Parent(BlockId),
    /// A data block, and the ranges of the file that form its plaintext unless a delta removed some.
    Chunk(&'a BlockReference, Option<&'a [Range<u64>]>),
}

/// Stores nothing, and holds the blocks for which its function returns `true`.
pub struct TrialSink<F>(pub F);

/// Passes only the expected blocks to `sink`, and marks each that it has passed.
struct FilteringSink<'a> {
    sink: &'a dyn BlockSink,
    expected: HashMap<BlockId, AtomicBool>,
}

/// Returns the blocks of `content` that [`rebuild_blocks`] cannot derive from a file.
pub fn list_retained_blocks(
    source: &dyn BlockSource,
    content: &BlockContent,
    size: u64,
) -> Result<HashSet<BlockId>, ContentError> {
    let mut retained = HashSet::new();
    visit_parts(source, content, size, |part| {
        retained.extend(match part {
            Part::Parent(id) => Some(id),
            Part::Chunk(block, ranges) => ranges.is_none().then_some(block.link.id),
        });
        Ok(true)
    })?;
    Ok(retained)
}

/// Puts the missing blocks of `content` into `sink`, and returns whether `file` gave them all.
/// `secrets` are the content secrets of the key epochs that they may belong to.
pub fn rebuild_blocks(
    source: &dyn BlockSource,
    sink: &dyn BlockSink,
    secrets: &[[u8; 32]],
    content: &BlockContent,
    size: u64,
    file: &mut (impl Read + Seek),
) -> Result<bool, ContentError> {
    let block_secrets = Zeroizing::new(Vec::from_iter(secrets.iter().map(derive_block_secret)));
    let rebuilt = visit_parts(source, content, size, |part| match part {
        Part::Chunk(block, ranges) if !sink.has_block(&block.link.id)? => ranges
            .map_or(Ok(false), |ranges| {
                rebuild_chunk(sink, &block_secrets, block, ranges, file)
            }),
        _ => Ok(true),
    });
    match rebuilt {
        Err(ContentError::MissingBlock { .. }) => {
            rewrite_tree(source, sink, secrets, content, size, file)
        }
        Err(ContentError::InvalidBlock { .. }) => Ok(false),
        result => result,
    }
}

/// Puts into `sink` those of `missing_ids` that `file`, an edit of `previous`, gives under one of `secrets`.
pub fn rebuild_moved_blocks(
    sink: &dyn BlockSink,
    secrets: &[[u8; 32]],
    previous: &PreviousVersion,
    missing_ids: Vec<BlockId>,
    file: &mut (impl Read + Seek),
) -> Result<(), ContentError> {
    let expected = (missing_ids.into_iter().map(|id| (id, false.into()))).collect();
    let sink = FilteringSink { sink, expected };
    if let Err(error @ ContentError::Storage(_)) =
        rebuild_shifted_chunks(&sink, secrets, previous, file)
    {
        return Err(error);
    }
    // Encrypting the whole file needs no layout, and also gives manifests.
    for secret in secrets {
        if sink.expected.values().all(|is_put| is_put.load(Relaxed)) {
            break;
        }
        let written = (file.seek(SeekFrom::End(0)))
            .and_then(|size| file.rewind().map(|()| size))
            .map_err(ContentError::Input)
            .and_then(|size| {
                ContentWriter::new(&sink, secret)
                    .write_blocks(&mut file.by_ref().take(size), previous)
            });
        if let Err(error @ ContentError::Storage(_)) = written {
            return Err(error);
        }
    }
    Ok(())
}

/// Rebuilds the expected data blocks of `previous` from where an edit has moved their bytes in `file`.
///
/// The chunker alone misses a chunk next to an edit, which gets other boundaries. Such a chunk has
/// moved as far as the unchanged chunk or the end of the file on either side, or keeps one boundary.
fn rebuild_shifted_chunks(
    sink: &FilteringSink,
    secrets: &[[u8; 32]],
    previous: &PreviousVersion,
    file: &mut (impl Read + Seek),
) -> Result<(), ContentError> {
    let block_secrets = Zeroizing::new(Vec::from_iter(secrets.iter().map(derive_block_secret)));
    let file_size = file.seek(SeekFrom::End(0)).map_err(ContentError::Input)?;
    let Some(layout) = previous.get_layout() else {
        // The missing root may be the only data block. `rebuild_blocks` looks for it at offset 0.
        if let Some(root) = previous.get_root()
            && root.size <= file_size.min(MAX_CHUNK_BYTES as u64)
            && let Some(offset) = find_content_offset(&root, file, file_size)
        {
            let range = offset..offset + root.size;
            rebuild_chunk(sink, &block_secrets, &root, &[range], file)?;
        }
        return Ok(());
    };
    file.rewind().map_err(ContentError::Input)?;
    // A repeated chunk shows no single shift, so its offset is `None`.
    let (mut new_offsets, mut boundaries) = (HashMap::new(), vec![0]);
    for (digest, size) in previous.list_chunks(&mut file.by_ref().take(file_size))? {
        let offset = boundaries[boundaries.len() - 1];
        (new_offsets.entry(digest))
            .and_modify(|offset| *offset = None)
            .or_insert(Some(offset));
        boundaries.push(offset + size);
    }
    // Pairs of an offset in `previous`, ascending, and the offset of the same byte in `file`.
    let mut anchors = vec![(0, 0)];
    anchors.extend(
        (layout.iter_intact_chunks())
            .filter_map(|(offset, chunk)| Some((offset, (*new_offsets.get(&chunk.digest)?)?))),
    );
    anchors.push((layout.pieces.get_size(), file_size));
    visit_layout(layout, |part| {
        let Part::Chunk(block, Some(ranges @ [first, ..])) = part else {
            return Ok(true);
        };
        if !sink.expected.contains_key(&block.link.id) {
            return Ok(true);
        }
        let (start, end) = (first.start, ranges[ranges.len() - 1].end);
        // An anchor in repetitive content can show a wrong shift, so both ends of the file always count.
        let mut shifts = vec![0, file_size as i64 - layout.pieces.get_size() as i64];
        let anchor_index = anchors.partition_point(|(offset, _)| *offset <= start);
        for &(old_offset, new_offset) in get_neighbors(&anchors, anchor_index) {
            let shift = new_offset as i64 - old_offset as i64;
            shifts.push(shift);
            for edge in [start as i64, end as i64] {
                let index = boundaries.partition_point(|offset| (*offset as i64) < edge + shift);
                let nearest_boundaries = get_neighbors(&boundaries, index).iter();
                shifts.extend(nearest_boundaries.map(|offset| *offset as i64 - edge));
            }
        }
        let mut tried_shifts = HashSet::new();
        for shift in shifts {
            let shift_range = |range: &Range<u64>| {
                Some(range.start.checked_add_signed(shift)?..range.end.checked_add_signed(shift)?)
            };
            if tried_shifts.insert(shift)
                && let Some(ranges) = ranges.iter().map(shift_range).collect::<Option<Vec<_>>>()
                && rebuild_chunk(sink, &block_secrets, block, &ranges, file)?
            {
                break;
            }
        }
        Ok(true)
    })
    .map(drop)
}

/// Returns an offset at which `file`, which has `file_size` bytes, has the plaintext of `block`.
///
/// Only its digest is known, so each offset costs one hash. The end of the file and the starts of lines come first.
fn find_content_offset(
    block: &BlockReference,
    file: &mut (impl Read + Seek),
    file_size: u64,
) -> Option<u64> {
    let (size, last_offset) = (block.size as usize, file_size - block.size);
    let has_digest = |bytes: &[u8]| compute_digest(bytes) == block.digest;
    let mut read_range = |range| read_ranges(file, &[range]).ok();
    if has_digest(&read_range(last_offset..file_size)?) {
        return Some(last_offset);
    }
    let bytes = read_range(0..file_size.min(MAX_SEARCHED_BYTES))?;
    let offsets = 1..=bytes.len() - size;
    let is_line_start = |offset: &usize| bytes[offset - 1] == b'\n';
    (offsets.clone().filter(is_line_start))
        .chain(offsets.filter(|offset| !is_line_start(offset)))
        .take((MAX_HASHED_BYTES / block.size.max(1)) as usize)
        .find(|offset| has_digest(&bytes[*offset..][..size]))
        .map(|offset| offset as u64)
}

/// Returns the items at `index - 1` and `index`, as far as they exist.
fn get_neighbors<T>(items: &[T], index: usize) -> &[T] {
    &items[index.saturating_sub(1)..items.len().min(index + 1)]
}

/// Puts the data block `block` into `sink` if `ranges` of `file` are its plaintext, and returns whether they are.
fn rebuild_chunk(
    sink: &dyn BlockSink,
    block_secrets: &[[u8; 32]],
    block: &BlockReference,
    ranges: &[Range<u64>],
    file: &mut (impl Read + Seek),
) -> Result<bool, ContentError> {
    let chunk = read_ranges(file, ranges).ok();
    let sealed = chunk.and_then(|chunk| reseal_chunk(block_secrets, &chunk, &block.key));
    match sealed.filter(|sealed| sealed.block.get_id() == block.link.id) {
        Some(sealed) => sink.put_block(&sealed.block).map(|()| true),
        None => Ok(false),
    }
}

/// Rebuilds content that lacks a manifest, which works if one key epoch wrote all of it.
fn rewrite_tree(
    source: &dyn BlockSource,
    sink: &dyn BlockSink,
    secrets: &[[u8; 32]],
    content: &BlockContent,
    size: u64,
    file: &mut (impl Read + Seek),
) -> Result<bool, ContentError> {
    let previous = PreviousVersion::load(source, content, size)?;
    let head = read_ranges(file, std::slice::from_ref(&(0..3)));
    let is_photograph = head.is_ok_and(|head| crate::image::is_jpeg(&head));
    let forms = [(true, true), (true, false), (false, false)];
    for secret in secrets {
        for &(is_padded, has_preview) in &forms[usize::from(!is_photograph)..] {
            let mut reproduce = |sink: &dyn BlockSink| {
                let writer = ContentWriter::new(sink, secret);
                let writer = if is_padded {
                    writer
                } else {
                    writer.without_padding()
                };
                let writer = if has_preview {
                    writer
                } else {
                    writer.without_previews()
                };
                let written = (file.rewind().map_err(ContentError::Input))
                    .and_then(|()| writer.write_blocks(&mut file.by_ref().take(size), &previous));
                match written {
                    Err(ContentError::Input(_)) => Ok(false),
                    written => written.map(|(written, _)| written == *content),
                }
            };
            if reproduce(&TrialSink(|id: &BlockId| sink.has_block(id)))? {
                return reproduce(sink);
            }
        }
    }
    Ok(false)
}

/// Calls `visit` for each block of `content` until it returns `false`, and returns whether it never did.
fn visit_parts(
    source: &dyn BlockSource,
    content: &BlockContent,
    size: u64,
    mut visit: impl FnMut(Part) -> Result<bool, ContentError>,
) -> Result<bool, ContentError> {
    let chain = TokenChain::load(source, content, size)?;
    let token_delta_ids = chain.list_delta_ids();
    if !token_delta_ids.is_empty() {
        // No range of the file is in a data block of the base.
        let mut layout = Layout::load(source, &chain.base, chain.base_size)?;
        layout.parent_ids.extend(token_delta_ids);
        layout.pieces = Default::default();
        return visit_layout(&layout, visit);
    }
    let Some(manifest) = Chain::load(source, content, size)?.into_root_manifest() else {
        return visit_layout(&Layout::load(source, content, size)?, visit);
    };
    let mut is_running = visit(Part::Parent(content.root))?;
    let (mut tree, mut offset) = (TreeIterator::new(source, manifest), 0);
    while is_running && let Some((level, block)) = tree.read_next()? {
        is_running = if level == 0 {
            let range = offset..offset + block.size;
            offset = range.end;
            visit(Part::Chunk(&block, Some(std::slice::from_ref(&range))))?
        } else {
            visit(Part::Parent(block.link.id))?
        };
    }
    Ok(is_running)
}

fn visit_layout(
    layout: &Layout,
    mut visit: impl FnMut(Part) -> Result<bool, ContentError>,
) -> Result<bool, ContentError> {
    let Layout {
        sources, pieces, ..
    } = layout;
    for id in &layout.parent_ids {
        if !visit(Part::Parent(*id))? {
            return Ok(false);
        }
    }
    let spans = sources.iter_spans(pieces, 0..pieces.get_size());
    let mut spans: Vec<_> = spans.take(MAX_SPANS).collect();
    spans.sort_unstable_by_key(|span| (span.chunk_index, span.chunk_offset));
    let mut spans = spans.into_iter().peekable();
    for (index, block) in sources.chunks.iter().enumerate() {
        let (mut ranges, mut covered_length) = (Vec::new(), 0);
        while let Some(span) = spans.next_if(|span| span.chunk_index == index) {
            let chunk_range = span.get_chunk_range();
            if chunk_range.contains(&covered_length) {
                let start = span.content_offset + (covered_length - chunk_range.start) as u64;
                ranges.push(start..span.content_offset + u64::from(span.length));
                covered_length = chunk_range.end;
            }
        }
        let is_covered = covered_length as u64 == block.size;
        if !visit(Part::Chunk(block, is_covered.then_some(&ranges)))? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn read_ranges(file: &mut (impl Read + Seek), ranges: &[Range<u64>]) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for range in ranges {
        let start = bytes.len();
        bytes.resize(start + (range.end - range.start) as usize, 0);
        file.seek(SeekFrom::Start(range.start))?;
        file.read_exact(&mut bytes[start..])?;
    }
    Ok(bytes)
}

impl BlockSink for FilteringSink<'_> {
    fn put_block(&self, block: &VerifiedBlock) -> Result<(), ContentError> {
        match self.expected.get(&block.get_id()) {
            Some(is_put) if !is_put.swap(true, Relaxed) => self.sink.put_block(block),
            _ => Ok(()),
        }
    }

    fn has_block(&self, id: &BlockId) -> Result<bool, ContentError> {
        self.sink.has_block(id)
    }
}

impl<F: Fn(&BlockId) -> Result<bool, ContentError> + Sync> BlockSink for TrialSink<F> {
    fn put_block(&self, _: &VerifiedBlock) -> Result<(), ContentError> {
        Ok(())
    }

    fn has_block(&self, id: &BlockId) -> Result<bool, ContentError> {
        self.0(id)
    }
}
