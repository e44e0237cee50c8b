//! Blocks to plaintext.

use std::io::Write;

use gannet_core::block::MIN_DELTA_LEVEL;
use rayon::prelude::*;

use super::{
    BlockContent, BlockSource, ContentError, Digest, MAX_PARALLEL_FILE_BYTES, WINDOW_BYTES,
    block::{Chunk, DATA_HEADER, diagnose_defect, load_block, open_chunk, open_parent},
    chunker::MIN_CHUNK_BYTES,
    compute_digest,
    delta::{Layout, RangeReader, deflate::TokenChain, iter_windows},
    manifest::{Manifest, TreeIterator},
};
use crate::pool::get_thread_pool;

/// The most blocks in one window, which bounds its memory whatever sizes a manifest states.
const MAX_WINDOW_BLOCKS: usize = 48;

/// Decrypts the `size` bytes of `content` into `output`, and verifies them against its digest.
///
/// After an error, `output` may have received a part of the content, and the caller discards it.
pub fn read_blocks(
    source: &(impl BlockSource + ?Sized),
    content: &BlockContent,
    size: u64,
    output: &mut impl Write,
) -> Result<(), ContentError> {
    if read_unchecked(source, content, size, output)? != content.digest {
        return Err(ContentError::DigestMismatch { root: content.root });
    }
    Ok(())
}

/// Like [`read_blocks`], but returns the digest of what it wrote instead of comparing it.
pub(super) fn read_unchecked(
    source: &(impl BlockSource + ?Sized),
    content: &BlockContent,
    size: u64,
    output: &mut impl Write,
) -> Result<Digest, ContentError> {
    let diagnose = |defect| diagnose_defect(source, &content.root, defect);
    let mut buffer = Vec::new();
    load_block(source, &content.root, &mut buffer)?;
    let digest = if buffer.starts_with(&DATA_HEADER) {
        let start = open_chunk(&mut buffer, &content.key, size).map_err(diagnose)?;
        let chunk = &buffer[start..];
        output.write_all(chunk).map_err(ContentError::Output)?;
        compute_digest(chunk)
    } else if buffer.first() >= Some(&MIN_DELTA_LEVEL) {
        read_delta(source, content, size, output)?
    } else {
        let root = open_parent(buffer, &content.key, None)
            .and_then(|parts| Manifest::decode(parts, size))
            .map_err(diagnose)?;
        let mut tree = TreeIterator::new(source, root);
        match size <= MAX_PARALLEL_FILE_BYTES {
            true => read_small_tree(source, tree, output)?,
            false => write_windows(output, Chunk::as_bytes, |window| {
                decrypt_window(source, &mut tree, window)
            })?,
        }
    };
    Ok(digest)
}

fn read_delta(
    source: &(impl BlockSource + ?Sized),
    content: &BlockContent,
    size: u64,
    output: &mut impl Write,
) -> Result<Digest, ContentError> {
    if let Some(bytes) = TokenChain::load(source, content, size)?.read_file(source)? {
        output.write_all(&bytes).map_err(ContentError::Output)?;
        return Ok(compute_digest(&bytes));
    }
    let Layout {
        sources, pieces, ..
    } = Layout::load(source, content, size)?;
    let mut reader = RangeReader::new(source);
    if size <= MAX_PARALLEL_FILE_BYTES {
        let bytes = reader.read_table(&sources, &pieces)?;
        output.write_all(&bytes).map_err(ContentError::Output)?;
        return Ok(compute_digest(&bytes));
    }
    let mut ranges = iter_windows(size);
    write_windows(output, Vec::as_slice, |window| {
        let Some(range) = ranges.next() else {
            window.clear();
            return Ok(());
        };
        window.resize_with(1, Vec::new);
        reader.read_range(&sources, &pieces, range, &mut window[0])
    })
}

/// Reads on the calling thread alone, since many small files are read at once.
fn read_small_tree<S: BlockSource + ?Sized>(
    source: &S,
    mut tree: TreeIterator<S>,
    output: &mut impl Write,
) -> Result<Digest, ContentError> {
    let mut hasher = blake3::Hasher::new();
    let mut chunk = Chunk::default();
    while let Some((level, block)) = tree.read_next()? {
        if level == 0 {
            chunk.decrypt(source, &block)?;
            hasher.update(chunk.as_bytes());
            output
                .write_all(chunk.as_bytes())
                .map_err(ContentError::Output)?;
        }
    }
    Ok(hasher.finalize().into())
}

/// Writes one window on the calling thread while the pool hashes it and decrypts the next.
///
/// `fill_window` replaces its argument with the next buffers, or with none at the end.
fn write_windows<T: Send + Sync>(
    output: &mut impl Write,
    get_bytes: fn(&T) -> &[u8],
    mut fill_window: impl FnMut(&mut Vec<T>) -> Result<(), ContentError> + Send,
) -> Result<Digest, ContentError> {
    let mut hasher = blake3::Hasher::new();
    let (mut current, mut next) = (Vec::new(), Vec::new());
    fill_window(&mut current)?;
    while !current.is_empty() {
        let chunks = || current.iter().map(get_bytes);
        let mut decrypted = Ok(());
        get_thread_pool()
            .in_place_scope(|scope| {
                scope.spawn(|_| chunks().for_each(|chunk| _ = hasher.update(chunk)));
                scope.spawn(|_| decrypted = fill_window(&mut next));
                chunks().try_for_each(|chunk| output.write_all(chunk))
            })
            .map_err(ContentError::Output)?;
        decrypted?;
        std::mem::swap(&mut current, &mut next);
    }
    Ok(hasher.finalize().into())
}

fn decrypt_window<S: BlockSource + ?Sized>(
    source: &S,
    tree: &mut TreeIterator<S>,
    window: &mut Vec<Chunk>,
) -> Result<(), ContentError> {
    let mut blocks = Vec::new();
    let mut window_size = 0;
    while window_size < WINDOW_BYTES as u64 && blocks.len() < MAX_WINDOW_BLOCKS {
        match tree.read_next()? {
            Some((0, block)) => {
                window_size += block.size;
                blocks.push(block);
            }
            Some(_) => {}
            None => break,
        }
    }
    window.resize_with(blocks.len(), Chunk::default);
    // Threads that load tiny blocks only contend for the source.
    if window_size < MIN_CHUNK_BYTES as u64 {
        let mut jobs = window.iter_mut().zip(&blocks);
        return jobs.try_for_each(|(chunk, block)| chunk.decrypt(source, block));
    }
    let jobs = window.par_iter_mut().zip(&blocks);
    get_thread_pool().install(|| jobs.try_for_each(|(chunk, block)| chunk.decrypt(source, block)))
}
