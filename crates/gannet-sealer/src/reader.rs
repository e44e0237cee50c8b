//! Serves blocks from wherever they are. A read from the bucket holds none of the caller's threads.

use std::{collections::VecDeque, ops::Range, sync::Arc, thread, time::Duration};

use bytes::BytesMut;
use gannet_core::{BlockId, RepositoryId, block::VerifiedBlock, transfer::BlockRead};
use gannet_pack::PackError;
use gannet_store::blocks::sealed::{BUCKET_VOLUME, SealedLocation, SealedPack};
use parking_lot::Mutex;

use crate::{
    SealError, Shared,
    cache::{CHUNK_BYTES, list_chunks},
    location::{PackLocation, get_info},
    verification::reread_block,
};

/// The most reads from the bucket at once.
const MAX_FETCH_THREAD_COUNT: usize = 128;
/// The most chunks of one request. Longer runs are fetched in parallel.
const MAX_REQUEST_CHUNKS: u64 = 8;
/// The most bytes of one reader's further requests that are fetched ahead.
const MAX_LOOK_AHEAD_BYTES: u64 = 32 << 20;
/// The wait before the readers of a failed request repeat it.
const RETRY_DELAY: Duration = Duration::from_millis(250);

type Fetch = Box<dyn FnOnce() + Send>;

/// Threads that exist while there are requests.
#[derive(Default)]
pub struct FetchPool(Arc<Mutex<(VecDeque<Fetch>, usize)>>);

impl FetchPool {
    fn submit(&self, fetch: impl FnOnce() + Send + 'static) {
        let (shared, mut state) = (self.0.clone(), self.0.lock());
        state.0.push_back(Box::new(fetch));
        let run_fetches = move || {
            loop {
                let mut state = shared.lock();
                let Some(fetch) = state.0.pop_front() else {
                    state.1 -= 1;
                    return;
                };
                drop(state);
                fetch();
            }
        };
        if state.1 < MAX_FETCH_THREAD_COUNT {
            // After a failure, a running or later thread takes the request.
            let thread = thread::Builder::new().name("fetch".into());
            state.1 += usize::from(thread.spawn(run_fetches).is_ok());
        }
    }
}

/// Where the bytes of a block are.
enum Source {
    /// They were read, or the block is not held.
    Local(Option<VerifiedBlock>),
    Bucket(SealedLocation),
}

impl Shared {
    /// See [`crate::Sealer::read_block`].
    pub(crate) fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<VerifiedBlock>, SealError> {
        loop {
            match self.find_source(repository, id)? {
                Source::Local(block) => return Ok(block),
                Source::Bucket(location) => {
                    if let Some(block) = self.read_sealed_block(&location, id)? {
                        return Ok(Some(block));
                    }
                }
            }
        }
    }

    /// See [`crate::Sealer::try_read_block`].
    pub(crate) fn try_read_block(
        self: &Arc<Self>,
        repository: &RepositoryId,
        id: &BlockId,
        later_keys: &[Option<(RepositoryId, BlockId)>],
    ) -> Result<BlockRead, SealError> {
        let location = match self.find_source(repository, id)? {
            Source::Local(block) => {
                return Ok(BlockRead::Ready(block.map(VerifiedBlock::into_bytes)));
            }
            Source::Bucket(location) => location,
        };
        let (pack, range) = (location.pack.number, get_range(&location));
        match self.cache.read(pack, range.clone()) {
            Some((bytes, is_first)) => match VerifiedBlock::verify(id, bytes) {
                Ok(block) => {
                    if is_first {
                        self.fetch_chunks(&location, later_keys)?;
                    }
                    return Ok(BlockRead::Ready(Some(block.into_bytes())));
                }
                Err(_) => self.check_block(location, *id),
            },
            None => self.fetch_chunks(&location, later_keys)?,
        }
        let receiver = self.cache.subscribe(pack, &range);
        Ok(BlockRead::Pending(Box::pin(async { drop(receiver.await) })))
    }

    /// Reads a block unless it is in the bucket.
    fn find_source(&self, repository: &RepositoryId, id: &BlockId) -> Result<Source, SealError> {
        loop {
            if let Some(block) = self.store.read_local_block(repository, id)? {
                return Ok(Source::Local(Some(block)));
            }
            match self.store.find_sealed_blocks([(*repository, *id)])?[0] {
                // It may have moved between the two lookups, but not back and forth.
                None => return Ok(Source::Local(self.store.read_local_block(repository, id)?)),
                Some(location) if location.pack.volume == BUCKET_VOLUME => {
                    return Ok(Source::Bucket(location));
                }
                Some(location) => match self.read_sealed_block(&location, id) {
                    Ok(None) | Err(SealError::OfflineVolume) => {}
                    result => return result.map(Source::Local),
                },
            }
        }
    }

    /// Reads a block without the cache. It returns `None` once the index no longer has it at `location`.
    fn read_sealed_block(
        &self,
        location: &SealedLocation,
        id: &BlockId,
    ) -> Result<Option<VerifiedBlock>, SealError> {
        let pack = &location.pack;
        match reread_block(
            &*self.get_location(pack.volume)?,
            &get_info(pack),
            id,
            get_range(location),
        ) {
            Ok(Some(block)) => return Ok(Some(block)),
            Ok(None) | Err(PackError::Lost { .. } | PackError::Dropped { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        // Otherwise a root whose block is supplied again would count as complete with other damaged ones.
        let content = self.recheck_pack(pack)?;
        let block = content.into_iter().find(|block| block.get_id() == *id);
        if block.is_none() {
            self.store.lose_sealed_blocks(pack, &[*id])?;
        }
        Ok(block)
    }

    /// Records the damage of `pack`, unless the pack was replaced, and returns its intact blocks.
    fn recheck_pack(&self, pack: &SealedPack) -> Result<Vec<VerifiedBlock>, SealError> {
        let packs = self.store.list_sealed_packs(&pack.repository)?;
        match packs
            .iter()
            .find(|other| other.number == pack.number && other.row_count > 0)
        {
            Some(pack) => Ok(self.read_pack(pack)?.blocks),
            None => Ok(Vec::new()),
        }
    }

    /// Drops the chunks of a block that does not match its id, and finds out whether the bucket's copy is damaged.
    fn check_block(self: &Arc<Self>, location: SealedLocation, id: BlockId) {
        let (pack, chunks) = (location.pack.number, list_chunks(&get_range(&location)));
        self.cache.remove(pack, chunks.clone());
        if self.cache.claim((pack, chunks.start)) {
            let shared = self.clone();
            self.fetch_pool.submit(move || {
                let result = shared.read_sealed_block(&location, &id).map(drop);
                shared.finish_fetch(pack, chunks.start..chunks.start + 1, result);
            });
        }
    }

    /// Fetches the missing chunks of the block at `first`, and of the next ones that its reader has requested.
    fn fetch_chunks(
        self: &Arc<Self>,
        first: &SealedLocation,
        later_keys: &[Option<(RepositoryId, BlockId)>],
    ) -> Result<(), SealError> {
        let (mut locations, mut byte_count) = (vec![*first], 0);
        let looks_ahead = !self.cache.is_congested();
        for keys in later_keys.chunks(32).filter(|_| looks_ahead) {
            let found = self
                .store
                .find_sealed_blocks(keys.iter().flatten().copied())?;
            for location in found.into_iter().flatten() {
                if location.pack.volume == BUCKET_VOLUME && byte_count < MAX_LOOK_AHEAD_BYTES {
                    byte_count += location.length;
                    locations.push(location);
                }
            }
            if byte_count >= MAX_LOOK_AHEAD_BYTES {
                break;
            }
        }
        let mut runs: Vec<(SealedPack, Range<u64>)> = Vec::new();
        let mut claimed = Vec::new();
        for location in &locations {
            let chunks = list_chunks(&get_range(location));
            let missing = chunks.filter(|index| self.cache.claim((location.pack.number, *index)));
            claimed.extend(missing.map(|index| (location.pack, index)));
        }
        // A reader may request the blocks of a file in any order.
        claimed
            .sort_by_key(|(pack, index)| (pack.number != first.pack.number, pack.number, *index));
        for (pack, index) in claimed {
            match runs.last_mut() {
                Some((last, run))
                    if last.number == pack.number
                        && run.end == index
                        && run.end - run.start < MAX_REQUEST_CHUNKS =>
                {
                    run.end += 1
                }
                _ => runs.push((pack, index..index + 1)),
            }
        }
        for (pack, mut run) in runs {
            // A reader's window advances block by block, so a sequential read would make a request per chunk.
            let preceding_count = self
                .cache
                .count_preceding((pack.number, run.start), 2 * MAX_REQUEST_CHUNKS);
            let end = (run.start + preceding_count / 2).min(pack.tail_offset.div_ceil(CHUNK_BYTES));
            while looks_ahead && run.end < end && self.cache.claim((pack.number, run.end)) {
                run.end += 1;
            }
            let is_in_run = |location: &&SealedLocation| {
                location.pack.number == pack.number && location.offset < run.end * CHUNK_BYTES
            };
            let ends = locations
                .iter()
                .filter(is_in_run)
                .map(|location| get_range(location).end);
            let (shared, needed_end) = (self.clone(), ends.max().unwrap_or(0));
            self.fetch_pool.submit(move || {
                let result = shared.fetch_run(&pack, &mut run, needed_end);
                shared.finish_fetch(pack.number, run, result);
            });
        }
        Ok(())
    }

    /// Stores the chunks `run` of `pack` as they arrive, and advances the start of `run` past each.
    /// The requested blocks among them end at `needed_end`.
    fn fetch_run(
        &self,
        pack: &SealedPack,
        run: &mut Range<u64>,
        needed_end: u64,
    ) -> Result<(), SealError> {
        let (catalog, info) = (self.get_catalog()?, get_info(pack));
        let run_end = (run.end * CHUNK_BYTES).min(pack.length);
        let mut store_chunks = |end: u64| {
            let (start, mut buffer) = (run.start * CHUNK_BYTES, BytesMut::new());
            for part in catalog.open_range(&info, start.min(end.saturating_sub(1))..end)? {
                buffer.extend_from_slice(&part?);
                while let length @ 1.. =
                    CHUNK_BYTES.min(end.saturating_sub(run.start * CHUNK_BYTES))
                    && buffer.len() as u64 >= length
                {
                    let chunk = buffer.split_to(length as usize).freeze();
                    self.cache.store((pack.number, run.start), chunk);
                    run.start += 1;
                }
            }
            Ok(())
        };
        match store_chunks(run_end) {
            Err(PackError::Corrupt { .. }) => {
                catalog.confirm_read_error(&info)?;
                // The object is truncated, but may have these blocks. A later one misses in their short chunk.
                let is_known = pack.lost_count > 0 || pack.has_garbage();
                if store_chunks(needed_end.min(run_end)).is_ok() && is_known {
                    return Ok(());
                }
            }
            Err(PackError::Lost { .. } | PackError::Dropped { .. }) => {}
            result => return Ok(result?),
        }
        self.recheck_pack(pack).map(drop)
    }

    /// Releases the claims on the chunks `unfetched` of `pack`. Their readers ask again, so that is delayed.
    fn finish_fetch(&self, pack: i64, unfetched: Range<u64>, result: Result<(), SealError>) {
        self.record_result(
            &self.read_error,
            result.err(),
            "cannot read from the bucket",
        );
        if !unfetched.is_empty() {
            thread::sleep(RETRY_DELAY);
            self.cache.remove(pack, unfetched);
        }
    }
}

fn get_range(location: &SealedLocation) -> Range<u64> {
    let length = location
        .length
        .min(gannet_core::block::MAX_BLOCK_BYTES as u64);
    location.offset..location.offset + length
}
