//! Streams blocks into a pack, and commits many of them with one fsync of the pack and one of the index.

use std::collections::BTreeMap;

use gannet_core::{BlockId, RepositoryId, block::VerifiedBlock};
use gannet_platform::FileExt;
use parking_lot::Mutex;
use rusqlite::Connection;

use super::{
    BlockStore, STREAMED_BLOCK_BYTES,
    index::{self, BlockRecord},
    pack::{self, BLOCK_HEADER_BYTES, PackLease},
};
use crate::{StoreError, error::IoContext, filesystem};

/// A writer commits by itself after this many bytes, which bounds the unsynced data.
pub(super) const MAX_UNCOMMITTED_BYTES: u64 = 64 << 20;
/// A writer commits by itself after this many blocks, which bounds its memory and the index transaction.
const MAX_UNCOMMITTED_BLOCKS: usize = 16_384;
/// Blocks below this length are gathered into one write.
const WRITE_BUFFER_BYTES: usize = 64 << 10;
/// Writeback starts whenever this many bytes have accumulated.
const WRITEBACK_BYTES: u64 = 2 << 20;

/// A stream of blocks for one repository. Threads may share it. Dropping it discards uncommitted blocks.
#[derive(Debug)]
pub struct BlockWriter {
    store: BlockStore,
    repository: RepositoryId,
    /// An error once accepted blocks were lost, so that no later flush reports success.
    batch: Mutex<Result<Option<Batch>, StoreError>>,
}

/// The blocks since the last commit.
#[derive(Debug)]
struct Batch {
    lease: PackLease,
    repositories: BTreeMap<RepositoryId, PendingBlocks>,
    block_count: usize,
    block_bytes: u64,
    /// The volume's space above the reserve when the batch began.
    usable_bytes: u64,
    buffer: Vec<u8>,
    /// The offset at which `buffer` belongs.
    written_length: u64,
    writeback_offset: u64,
    /// Whether the index may name the records, so that they must not be truncated.
    may_be_indexed: bool,
}

/// One repository's part of a batch.
#[derive(Debug, Default)]
struct PendingBlocks {
    /// In key order, so that inserting them visits each index page once.
    records: BTreeMap<BlockId, BlockRecord>,
    block_bytes: u64,
}

impl BlockWriter {
    pub(super) fn new(store: BlockStore, repository: RepositoryId) -> Self {
        Self {
            store,
            repository,
            batch: Mutex::new(Ok(None)),
        }
    }

    /// Accepts `block`, which is durable and visible after the next [`Self::flush`] at the latest. A held block is skipped.
    ///
    /// A refusal for a quota or the reserve affects only this block. After a failed write, every later call fails.
    pub fn put(&self, block: &VerifiedBlock) -> Result<(), StoreError> {
        self.put_into(&self.repository, block)
    }

    /// Like [`Self::put`] for another repository, so that several share one commit.
    pub(crate) fn put_into(
        &self,
        repository: &RepositoryId,
        block: &VerifiedBlock,
    ) -> Result<(), StoreError> {
        let id = block.get_id();
        if self.store.has_block(repository, &id)? {
            return Ok(());
        }
        let length = block.as_bytes().len() as u64;
        let mut state = self.batch.lock();
        if let Some(batch) = get_batch(&mut state)? {
            if batch
                .repositories
                .get(repository)
                .is_some_and(|pending| pending.records.contains_key(&id))
            {
                return Ok(());
            }
            if !batch.has_room(length) {
                self.commit(&mut state, |_| Ok(()))?;
            }
        }
        let slot = get_batch(&mut state)?;
        let options = self.store.get_options();
        if options.quota_bytes.is_some() || options.repository_quota_bytes.is_some() {
            let pending = slot
                .as_ref()
                .and_then(|batch| batch.repositories.get(repository));
            let repository_bytes = length + pending.map_or(0, |pending| pending.block_bytes);
            let total_bytes = length + slot.as_ref().map_or(0, |batch| batch.block_bytes);
            self.store.get_index().read(|connection| {
                self.check_quotas(connection, repository, repository_bytes, total_bytes)
            })?;
        }
        let batch = match slot {
            Some(batch) => batch,
            None => slot.insert(Batch::begin(&self.store, length)?),
        };
        let (volume, result) = (batch.lease.pack.volume, batch.append(repository, block));
        let result = result.inspect_err(|error| self.store.record_write_failure(volume, error));
        result.inspect_err(|error| *state = Err(error.clone()))
    }

    /// Makes every accepted block durable and visible.
    pub fn flush(&self) -> Result<(), StoreError> {
        let mut state = self.batch.lock();
        match get_batch(&mut state)? {
            Some(_) => self.commit(&mut state, |_| Ok(())),
            None => Ok(()),
        }
    }

    /// Like [`Self::flush`], and runs `update` in the same index transaction, after the blocks' rows are inserted.
    pub fn flush_with<T>(
        &self,
        update: impl FnOnce(&Connection) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.commit(&mut self.batch.lock(), update)
    }

    pub(crate) fn get_repository(&self) -> &RepositoryId {
        &self.repository
    }

    fn commit<T>(
        &self,
        state: &mut Result<Option<Batch>, StoreError>,
        update: impl FnOnce(&Connection) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        match get_batch(state)?.take() {
            Some(batch) => self
                .commit_batch(batch, update)
                .inspect_err(|error| *state = Err(error.clone())),
            None => self.store.get_index().write_recomputable(update),
        }
    }

    fn commit_batch<T>(
        &self,
        mut batch: Batch,
        update: impl FnOnce(&Connection) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let _guard =
            (batch.block_bytes <= WRITEBACK_BYTES).then(|| self.store.0.small_commit_lock.read());
        let volume = batch.lease.pack.volume;
        let record_failure = |error: &_| self.store.record_write_failure(volume, error);
        batch.write_buffer().inspect_err(record_failure)?;
        let PackLease {
            pack, path, file, ..
        } = &batch.lease;
        (gannet_platform::sync_data(&file.0).with_path("sync", path))
            .inspect_err(record_failure)?;
        if batch.block_bytes >= batch.block_count as u64 * STREAMED_BLOCK_BYTES {
            filesystem::release_cache_behind(
                &file.0,
                batch.lease.indexed_length..batch.written_length,
            );
        }
        let mut duplicates = Vec::new();
        let value = self.store.get_index().write_recomputable(|connection| {
            for (repository, pending) in &batch.repositories {
                duplicates.push((
                    repository,
                    index::insert_blocks(connection, repository, pack, pending.records.values())?,
                ));
                // Concurrent writers each passed the check in `put` alone.
                self.check_quotas(connection, repository, 0, 0)?;
            }
            pack::extend_pack(connection, pack, batch.written_length)?;
            let value = update(connection)?;
            batch.may_be_indexed = true;
            Ok::<_, StoreError>(value)
        })?;
        for (repository, records) in duplicates.iter().filter(|(_, records)| !records.is_empty()) {
            if let Err(error) = self.store.free_records(repository, pack, records) {
                tracing::warn!(%error, "duplicate blocks keep their disk space");
            }
        }
        Ok(value)
    }

    /// Fails unless `repository` may grow by `repository_bytes`, and the store by `total_bytes`.
    fn check_quotas(
        &self,
        connection: &Connection,
        repository: &RepositoryId,
        repository_bytes: u64,
        total_bytes: u64,
    ) -> Result<(), StoreError> {
        let options = self.store.get_options();
        if let Some(quota_bytes) = options.quota_bytes
            && index::get_usage(connection)?.byte_count + total_bytes > quota_bytes
        {
            return Err(StoreError::QuotaExceeded { quota_bytes });
        }
        if let Some(quota_bytes) = options.repository_quota_bytes
            && index::get_repository_usage(connection, repository)?.byte_count + repository_bytes
                > quota_bytes
        {
            return Err(StoreError::RepositoryQuotaExceeded {
                repository: *repository,
                quota_bytes,
            });
        }
        Ok(())
    }
}

impl BlockStore {
    /// Waits for this process's running commits of few bytes, which is for about one flush.
    pub fn wait_for_small_commits(&self) {
        drop(self.0.small_commit_lock.write());
    }
}

impl Batch {
    fn begin(store: &BlockStore, first_block_bytes: u64) -> Result<Self, StoreError> {
        let (lease, usable_bytes) =
            store.lease_writable_pack(BLOCK_HEADER_BYTES + first_block_bytes)?;
        Ok(Self {
            repositories: BTreeMap::new(),
            block_count: 0,
            block_bytes: 0,
            usable_bytes,
            buffer: Vec::new(),
            written_length: lease.indexed_length,
            writeback_offset: lease.indexed_length,
            may_be_indexed: false,
            lease,
        })
    }

    fn get_length(&self) -> u64 {
        self.written_length + self.buffer.len() as u64
    }

    fn has_room(&self, block_bytes: u64) -> bool {
        let batch_bytes =
            self.get_length() - self.lease.indexed_length + BLOCK_HEADER_BYTES + block_bytes;
        batch_bytes <= MAX_UNCOMMITTED_BYTES.min(self.usable_bytes)
            && self.block_count < MAX_UNCOMMITTED_BLOCKS
    }

    fn append(
        &mut self,
        repository: &RepositoryId,
        block: &VerifiedBlock,
    ) -> Result<(), StoreError> {
        let bytes = block.as_bytes();
        let record = BlockRecord {
            id: block.get_id(),
            offset: self.get_length(),
            length: bytes.len() as u64,
        };
        pack::write_header(&mut self.buffer, repository, &record);
        if bytes.len() >= WRITE_BUFFER_BYTES {
            self.write_buffer()?;
            self.write(bytes)?;
        } else {
            self.buffer.extend_from_slice(bytes);
            if self.buffer.len() >= WRITE_BUFFER_BYTES {
                self.write_buffer()?;
            }
        }
        self.block_bytes += record.length;
        self.block_count += 1;
        let pending = self.repositories.entry(*repository).or_default();
        pending.block_bytes += record.length;
        pending.records.insert(record.id, record);
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<(), StoreError> {
        let mut buffer = std::mem::take(&mut self.buffer);
        self.write(&buffer)?;
        buffer.clear();
        self.buffer = buffer;
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        let file = &self.lease.file.0;
        file.write_all_at(bytes, self.written_length)
            .with_path("write", &self.lease.path)?;
        self.written_length += bytes.len() as u64;
        // The partial last part is left out, since the next write would dirty it again.
        let writeback_end = self.written_length - self.written_length % WRITEBACK_BYTES;
        if writeback_end > self.writeback_offset {
            gannet_platform::start_writeback(file, self.writeback_offset..writeback_end);
            self.writeback_offset = writeback_end;
        }
        Ok(())
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        // After a failed fsync the page cache can hold bytes that the disk never will, so nobody may adopt them.
        if !self.may_be_indexed
            && let Err(error) = self.lease.file.0.set_len(self.lease.indexed_length)
        {
            tracing::warn!(%error, path = %self.lease.path.display(), "cannot truncate uncommitted blocks");
        }
    }
}

fn get_batch(
    state: &mut Result<Option<Batch>, StoreError>,
) -> Result<&mut Option<Batch>, StoreError> {
    state.as_mut().map_err(|error| error.clone())
}
