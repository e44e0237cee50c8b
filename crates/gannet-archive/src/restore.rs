//! Making a local history agree with its chain.

use std::{cmp::Ordering, sync::mpsc};

use gannet_core::{
    Cursor, HashedSegment, History, RepositoryId, StorageError, StreamVerifier, VerifiedSegment,
    WriteOutcome, verify_streams,
};
use gannet_pack::PackError;
use rayon::prelude::*;

use crate::{
    Archive, ArchiveError,
    chunk::{Chunk, RECORD_OVERHEAD_BYTES, Record, describe_damage},
    index::{Group, PARALLEL_REQUEST_COUNT, map_in_parallel},
};

/// The most adjacent chunks that one request reads.
const CHUNKS_PER_REQUEST: usize = 4;
/// The signatures of one batch, which one thread verifies.
const VERIFY_BATCH_COUNT: usize = 256;
/// The bytes of one write to the local history, during which pushes wait.
const APPEND_BYTES: usize = 1 << 20;

/// Admits segments to the local history, and returns once they are durable.
type Append<'a> = dyn Fn(Vec<VerifiedSegment>) -> Result<WriteOutcome, StorageError> + 'a;

impl Archive {
    /// Returns whether the sealed history of `repository` is known to be a prefix of the local one.
    pub fn is_verified(&self, repository: &RepositoryId) -> bool {
        let index = self.index.read();
        match index.chains.get(repository) {
            Some(chain) => chain.is_verified,
            None => index.packs.contains_key(&Group::Shard(repository.0[0])),
        }
    }

    /// Passes the sealed segments that `history` may lack to `append`, in order, and then [verifies](Self::verify).
    ///
    /// A history that was empty, or a prefix of the sealed one, gets its former positions and cursors.
    /// The segments of a lost pack, and those after them, are left out.
    pub fn restore(
        &self,
        history: &dyn History,
        repository: &RepositoryId,
        append: &Append,
    ) -> Result<(), ArchiveError> {
        self.load_group(Group::Shard(repository.0[0]))?;
        let chunks = self.list_unverified_chunks(repository);
        let missing = &chunks[count_held_chunks(history, repository, &chunks)?..];
        if !missing.is_empty() {
            let state = history.get_state_or_empty(repository)?;
            // Requests, verification and admission overlap.
            std::thread::scope(|scope| {
                let (hashed_sender, hashed_receiver) = mpsc::sync_channel(0);
                let (verified_sender, verified_receiver) = mpsc::sync_channel(0);
                let reader = scope.spawn(move || {
                    self.read_chunks(repository, missing, |part| hashed_sender.send(part).is_ok())
                });
                scope.spawn(move || {
                    let mut verifier = StreamVerifier::default();
                    let verify = |segments| verify_segments(&mut verifier, &state, segments);
                    (hashed_receiver.into_iter().map(verify))
                        .try_for_each(|segments| verified_sender.send(segments).map_err(drop))
                });
                let result = append_all(repository, verified_receiver, append);
                result.and(reader.join().expect("reading does not panic"))
            })?;
        }
        Ok(self.verify(history, repository)?)
    }

    /// Forgets the chunks of `repository` that `history` lacks or has in another order. The next round replaces them.
    pub fn verify(
        &self,
        history: &dyn History,
        repository: &RepositoryId,
    ) -> Result<(), StorageError> {
        let chunks = self.list_unverified_chunks(repository);
        let count = count_held_chunks(history, repository, &chunks)?;
        let mut index = self.index.write();
        let chain = index.chains.get_mut(repository);
        if let Some(chain) = chain.filter(|chain| !chain.is_verified && !chunks.is_empty()) {
            chain.chunks.truncate(count);
            chain.is_verified = true;
        }
        Ok(())
    }

    fn list_unverified_chunks(&self, repository: &RepositoryId) -> Vec<Chunk> {
        let index = self.index.read();
        let chain = (index.chains.get(repository)).filter(|chain| !chain.is_verified);
        chain.map(|chain| chain.chunks.clone()).unwrap_or_default()
    }

    /// Calls `consume` with the segments of `chunks`, in parts, while it returns true.
    fn read_chunks(
        &self,
        repository: &RepositoryId,
        chunks: &[Chunk],
        consume: impl Fn(Vec<HashedSegment>) -> bool,
    ) -> Result<(), ArchiveError> {
        let are_adjacent = |left: &Chunk, right: &Chunk| {
            left.pack == right.pack && left.entry.get_range().end == right.entry.offset
        };
        let runs = chunks.chunk_by(are_adjacent);
        let runs = Vec::from_iter(runs.flat_map(|run| run.chunks(CHUNKS_PER_REQUEST)));
        for runs in runs.chunks(PARALLEL_REQUEST_COUNT) {
            let parts = map_in_parallel(runs, |run| match self.read_run(repository, run) {
                Err(error @ PackError::Lost { .. }) => {
                    tracing::error!(%error, %repository, "a pack of operations is lost");
                    Ok(None)
                }
                result => result.map(Some),
            })?;
            let is_complete = parts.iter().all(Option::is_some);
            let segments = parts.into_iter().map_while(|part| part).flatten();
            if !consume(segments.collect()) || !is_complete {
                break;
            }
        }
        Ok(())
    }

    fn read_run(
        &self,
        repository: &RepositoryId,
        run: &[Chunk],
    ) -> Result<Vec<HashedSegment>, PackError> {
        let (pack, start) = (&run[0].pack, run[0].entry.offset);
        let end = run[run.len() - 1].entry.get_range().end;
        let mut content = self.catalog.read_range(pack, start..end)?;
        let hash_record = |record: Record| {
            let segment =
                (record.decode_segment()).map_err(|error| describe_damage(pack, error))?;
            (segment.hash(*repository)).map_err(|error| describe_damage(pack, error))
        };
        let mut segments = Vec::new();
        for chunk in run {
            for record in chunk.decode_records(content.split_to(chunk.entry.length as usize))? {
                segments.push(hash_record(record)?);
            }
        }
        Ok(segments)
    }
}

/// Returns the number of leading `chunks` that are a prefix of `history`.
fn count_held_chunks(
    history: &dyn History,
    repository: &RepositoryId,
    chunks: &[Chunk],
) -> Result<usize, StorageError> {
    let tip = history.get_totals(repository)?.cursor;
    let has_cursor = |cursor: Cursor| match cursor.position.cmp(&tip.position) {
        Ordering::Less => (history.list_entries(repository, cursor.position.saturating_sub(1), 1))
            .map(|entries| entries.first().map(|entry| entry.get_cursor()) == Some(cursor)),
        _ => Ok(cursor == tip),
    };
    // A cursor's digest covers all earlier segments.
    for (index, chunk) in chunks.iter().enumerate().rev() {
        if has_cursor(chunk.end)? {
            return Ok(index + 1);
        }
    }
    Ok(0)
}

/// Returns the segments up to the first that is not authentic.
fn verify_segments(
    verifier: &mut StreamVerifier,
    state: &gannet_core::RepositoryState,
    segments: Vec<HashedSegment>,
) -> Vec<VerifiedSegment> {
    let (mut remaining, mut batches) = (segments.into_iter(), Vec::new());
    while remaining.len() > 0 {
        let batch = remaining.by_ref().take(VERIFY_BATCH_COUNT).collect();
        batches.push(verifier.find_authors(state, batch));
    }
    let results: Vec<_> = (batches.into_par_iter())
        .flat_map_iter(|batch| verify_streams(vec![batch]))
        .collect();
    let mut verified = Vec::new();
    for (segments, error) in results {
        verified.extend(segments);
        if let Some(error) = error {
            tracing::error!(%error, "a sealed segment is invalid");
            break;
        }
    }
    verified
}

fn append_all(
    repository: &RepositoryId,
    parts: mpsc::Receiver<Vec<VerifiedSegment>>,
    append: &Append,
) -> Result<(), ArchiveError> {
    let mut segments = parts.into_iter().flatten().peekable();
    while segments.peek().is_some() {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < APPEND_BYTES
            && let Some(segment) = segments.next()
        {
            byte_count += segment.get_segment().get_body_length() + RECORD_OVERHEAD_BYTES as usize;
            batch.push(segment);
        }
        if let Some(error) = append(batch)?.rejection {
            tracing::error!(%error, %repository, "a sealed segment was not admitted");
            break;
        }
    }
    Ok(())
}
