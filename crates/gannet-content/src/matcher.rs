//! Finds the files that have a chunk of given content, whatever the epochs of their chunk boundaries.

use std::{
    collections::HashSet,
    io::{self, Write},
};

use super::{
    BlockContent, BlockSource, ContentError, Digest, MAX_UNCHUNKED_BYTES, WINDOW_BYTES,
    chunker::{Chunker, ChunkerSeed},
    compute_digest,
    delta::Chain,
    manifest::{Manifest, TreeIterator},
    read_blocks,
};

/// Cuts content as each candidate was cut, so that only the manifests of candidates are read.
/// Missing and invalid blocks match nothing.
pub struct ChunkMatcher<'a> {
    source: &'a dyn BlockSource,
    seeds: HashSet<ChunkerSeed>,
    /// What may still be cut. A byte counts once for each seed.
    remaining_bytes: u64,
}

/// Cuts a stream with several chunkers.
struct ChunkCollector<'a> {
    /// Each chunker, and the index in `window` of its next chunk.
    chunkers: Vec<(Chunker, usize)>,
    window: Vec<u8>,
    digests: &'a mut HashSet<Digest>,
    remaining_bytes: &'a mut u64,
}

impl<'a> ChunkMatcher<'a> {
    /// Creates a matcher that cuts at most `max_bytes`.
    pub fn new(source: &'a dyn BlockSource, max_bytes: u64) -> Self {
        Self {
            source,
            seeds: HashSet::new(),
            remaining_bytes: max_bytes,
        }
    }

    /// Has [`Self::collect_chunks`] also use the chunk boundaries of `content`.
    pub fn add_candidate(&mut self, content: &BlockContent, size: u64) -> Result<(), ContentError> {
        let manifest = self.load_manifest(content, size)?;
        self.seeds.extend(manifest.map(|manifest| manifest.seed));
        Ok(())
    }

    /// Adds the digests of the chunks of `content` to `digests`, as far as `max_bytes` allows.
    pub fn collect_chunks(
        &mut self,
        content: &BlockContent,
        size: u64,
        digests: &mut HashSet<Digest>,
    ) -> Result<(), ContentError> {
        if self.seeds.is_empty() || self.remaining_bytes == 0 || size <= MAX_UNCHUNKED_BYTES as u64
        {
            return Ok(());
        }
        let mut collector = ChunkCollector {
            chunkers: Vec::from_iter(self.seeds.iter().map(|seed| (Chunker::new(seed), 0))),
            window: Vec::new(),
            digests,
            remaining_bytes: &mut self.remaining_bytes,
        };
        let result = read_blocks(self.source, content, size, &mut collector);
        collector.cut_window(result.is_ok());
        ignore_unreadable(result)
    }

    /// Returns whether the candidate `content`, or the base of that delta, has a chunk with one of `digests`.
    pub fn has_any_chunk(
        &self,
        content: &BlockContent,
        size: u64,
        digests: &HashSet<Digest>,
    ) -> Result<bool, ContentError> {
        let Some(manifest) = self.load_manifest(content, size)? else {
            return Ok(false);
        };
        let mut tree = TreeIterator::new(self.source, manifest);
        while let Some((_, block)) = ignore_unreadable(tree.read_next())? {
            if digests.contains(&block.digest) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn load_manifest(
        &self,
        content: &BlockContent,
        size: u64,
    ) -> Result<Option<Manifest>, ContentError> {
        if size <= MAX_UNCHUNKED_BYTES as u64 {
            return Ok(None);
        }
        ignore_unreadable(Chain::load(self.source, content, size).map(|chain| chain.manifest))
    }
}

impl ChunkCollector<'_> {
    fn cut_window(&mut self, is_last: bool) {
        for (chunker, start) in &mut self.chunkers {
            let window = &self.window[*start..];
            for (range, _) in chunker.cut_window(window, is_last) {
                *start += range.len();
                self.digests.insert(compute_digest(&window[range]));
            }
        }
        let starts = self.chunkers.iter().map(|(_, start)| *start);
        let cut_length = starts.min().unwrap_or(0);
        self.window.drain(..cut_length);
        (self.chunkers.iter_mut()).for_each(|(_, start)| *start -= cut_length);
    }
}

impl Write for ChunkCollector<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if *self.remaining_bytes == 0 {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let byte_count = bytes.len() as u64 * self.chunkers.len() as u64;
        *self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        self.window.extend_from_slice(bytes);
        if self.window.len() >= WINDOW_BYTES {
            self.cut_window(false);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the default value for any error but one of the block storage.
fn ignore_unreadable<T: Default>(result: Result<T, ContentError>) -> Result<T, ContentError> {
    match result {
        Err(error @ ContentError::Storage(_)) => Err(error),
        result => Ok(result.unwrap_or_default()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ContentWriter, MemoryBlocks, PreviousVersion};

    #[test]
    fn chunks_match_across_epochs_within_max_bytes() {
        let (blocks, mut bytes) = (MemoryBlocks::default(), vec![0; 24 << 20]);
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let write_content = |epoch, mut bytes: &[u8]| {
            let writer = ContentWriter::new(&blocks, &[epoch; 32]);
            (writer.write_blocks(&mut bytes, &PreviousVersion::default())).unwrap()
        };
        let (original, size) = write_content(0, &bytes[..20 << 20]);
        let candidates = [
            write_content(1, &bytes[7..4 << 20]),
            write_content(2, &bytes[15 << 20..19 << 20]),
            write_content(2, &bytes[20 << 20..]),
        ];
        for (max_bytes, expected) in [
            (u64::MAX, [true, true, false]),
            (12 << 20, [true, false, false]),
        ] {
            let (mut matcher, mut digests) =
                (ChunkMatcher::new(&blocks, max_bytes), HashSet::new());
            for (content, size) in &candidates {
                matcher.add_candidate(content, *size).unwrap();
            }
            (matcher.collect_chunks(&original, size, &mut digests)).unwrap();
            let actual = (candidates.each_ref())
                .map(|(content, size)| matcher.has_any_chunk(content, *size, &digests).unwrap());
            assert_eq!(actual, expected, "max_bytes: {max_bytes}");
        }
    }
}
