//! Serves long reads of old segments from local packs, where those of one repository are adjacent.

use std::sync::Arc;

use bytes::Bytes;
use gannet_core::{History, RepositoryId, Segment, SegmentEntry};
use quick_cache::{Weighter, sync::Cache};

use crate::{
    Archive,
    chunk::{CHUNK_BYTES, Chunk, Record},
};

/// A shorter read loads no chunk, since the index and the log answer it with few reads.
const MIN_LOADING_COUNT: usize = 8;

/// Reads through a cache of chunks. The packs are only a copy, so after any failure it returns less.
pub struct ArchiveReader {
    archive: Archive,
    /// By the chunk's hash.
    chunks: Cache<[u8; 32], Arc<Vec<Record>>, ChunkWeighter>,
}

#[derive(Clone)]
struct ChunkWeighter;

impl ArchiveReader {
    /// It uses only the shards that `archive` has loaded, and `cache_bytes` of memory.
    pub fn new(archive: Archive, cache_bytes: usize) -> Self {
        let item_count = 4 * cache_bytes / CHUNK_BYTES;
        Self {
            archive,
            chunks: Cache::with_weighter(item_count, cache_bytes as u64, ChunkWeighter),
        }
    }

    /// Returns the archive.
    pub fn get_archive(&self) -> &Archive {
        &self.archive
    }

    /// Returns the first of the `limit` entries above `after`. It reads the disk only if it has `history`.
    pub fn list_leading_entries(
        &self,
        history: Option<&dyn History>,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Vec<SegmentEntry> {
        let (history, mut entries) = (history.filter(|_| limit >= MIN_LOADING_COUNT), Vec::new());
        while entries.len() < limit
            && let position = after.saturating_add(entries.len() as u64 + 1)
            && let Some((records, index)) = self.find_record(history, repository, position)
        {
            let following = records[index..].iter().map(|record| record.entry);
            entries.extend(following.take(limit - entries.len()));
        }
        entries
    }

    /// Returns the segments of the first `entries`. It reads the disk only if it has `history`.
    pub fn read_leading_segments(
        &self,
        history: Option<&dyn History>,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Vec<Segment> {
        let history = history.filter(|_| entries.len() >= MIN_LOADING_COUNT);
        let mut segments = Vec::new();
        while let Some(first) = entries.get(segments.len())
            && let Some((records, index)) = self.find_record(history, repository, first.position)
        {
            for entry in &entries[segments.len()..] {
                let distance = entry.position.checked_sub(first.position);
                let Some(record) = distance.and_then(|count| records.get(index + count as usize))
                else {
                    break;
                };
                // A segment that shared the chunk's buffer would keep it beyond its eviction.
                match Segment::decode(Bytes::copy_from_slice(&record.encoded_segment)) {
                    Ok(segment) if record.entry == *entry => segments.push(segment),
                    _ => return segments,
                }
            }
        }
        segments
    }

    /// Returns the records of the chunk with `position`, and the index of that position among them.
    fn find_record(
        &self,
        history: Option<&dyn History>,
        repository: &RepositoryId,
        position: u64,
    ) -> Option<(Arc<Vec<Record>>, usize)> {
        let (chunk, is_verified) = self.find_chunk(repository, position)?;
        if !is_verified {
            self.archive.verify(history?, repository).ok()?;
            return self.find_record(history, repository, position);
        }
        let records = match history {
            None => self.chunks.get(&chunk.entry.id)?,
            Some(_) => {
                let read = || chunk.read_records(&self.archive.catalog).map(Arc::new);
                let result = self.chunks.get_or_insert_with(&chunk.entry.id, read);
                (result.inspect_err(|error| tracing::debug!(%error, "cannot read a chunk"))).ok()?
            }
        };
        let index = (position - chunk.after - 1) as usize;
        (index < records.len()).then_some((records, index))
    }

    fn find_chunk(&self, repository: &RepositoryId, position: u64) -> Option<(Chunk, bool)> {
        let index = self.archive.index.read();
        let chain = index.chains.get(repository)?;
        let count = (chain.chunks).partition_point(|chunk| chunk.end.position < position);
        let chunk = (chain.chunks.get(count)).filter(|chunk| chunk.after < position)?;
        Some((chunk.clone(), chain.is_verified))
    }
}

impl Weighter<[u8; 32], Arc<Vec<Record>>> for ChunkWeighter {
    fn weight(&self, _key: &[u8; 32], records: &Arc<Vec<Record>>) -> u64 {
        let weigh = |record: &Record| 2 * size_of::<Record>() + record.encoded_segment.len();
        records.iter().map(weigh).sum::<usize>() as u64
    }
}
