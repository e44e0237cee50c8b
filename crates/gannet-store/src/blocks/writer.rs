//! Streams blocks into a pack, and commits many of them with one fsync of the pack and one of the index.

use std::{collections::HashSet, os::unix::fs::FileExt};

use gannet_core::{BlockId, RepositoryId, block::VerifiedBlock};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::{
    BlockStore,
    index::{self, BlockRecord},
    pack::{self, BLOCK_HEADER_BYTES, PackLease},
};
use crate::{StoreError, error::IoContext, filesystem};

/// A writer commits by itself after this many bytes, which bounds the unsynced data.
const MAX_UNCOMMITTED_BYTES: u64 = 64 << 20;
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
    records: Vec<BlockRecord>,
    ids: HashSet<BlockId>,
    block_bytes: u64,
    /// The volume's space above the reserve when the batch began.
    usable_bytes: u64,
    buffer: Vec<u8>,
    /// The offset at which `buffer` belongs.
    written_length: u64,
    writeback_offset: u64,
    /// Whether the index may name the records, so that they must not be truncated.
    is_synced: bool,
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
        let id = block.get_id();
        if self.store.has_block(&self.repository, &id)? {
            return Ok(());
        }
        let length = block.as_bytes().len() as u64;
        let mut state = self.batch.lock();
        if let Some(batch) = get_batch(&mut state)? {
            if batch.ids.contains(&id) {
                return Ok(());
            }
            if !batch.has_room(length) {
                self.commit(&mut state, |_| Ok(()))?;
            }
        }
        let slot = get_batch(&mut state)?;
        let options = self.store.get_options();
        if options.quota_bytes.is_some() || options.repository_quota_bytes.is_some() {
            let added_bytes = length + slot.as_ref().map_or(0, |batch| batch.block_bytes);
            self.store
                .get_index()
                .read(|connection| self.check_quotas(connection, added_bytes))?;
        }
        let batch = match slot {
            Some(batch) => batch,
            None => slot.insert(Batch::begin(&self.store, length)?),
        };
        let result = batch.append(&self.repository, block);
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
            None => self.store.get_index().write(update),
        }
    }

    fn commit_batch<T>(
        &self,
        mut batch: Batch,
        update: impl FnOnce(&Connection) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        batch.write_buffer()?;
        batch
            .lease
            .file
            .0
            .sync_data()
            .with_path("sync", &batch.lease.path)?;
        // Inserting in key order visits each index page once.
        batch.records.sort_unstable_by_key(|record| record.id);
        let pack = batch.lease.pack.clone();
        let (duplicates, value) = self.store.get_index().write(|connection| {
            let duplicates =
                index::insert_blocks(connection, &self.repository, &pack, &batch.records)?;
            // Concurrent writers each passed the check in `put` alone.
            self.check_quotas(connection, 0)?;
            pack::extend_pack(connection, &pack, batch.written_length)?;
            let value = update(connection)?;
            batch.is_synced = true;
            Ok::<_, StoreError>((duplicates, value))
        })?;
        if !duplicates.is_empty()
            && let Err(error) = self
                .store
                .free_records(&self.repository, &pack, &duplicates)
        {
            tracing::warn!(%error, "duplicate blocks keep their disk space");
        }
        Ok(value)
    }

    fn check_quotas(&self, connection: &Connection, added_bytes: u64) -> Result<(), StoreError> {
        let options = self.store.get_options();
        if let Some(quota_bytes) = options.quota_bytes
            && index::get_usage(connection)?.byte_count + added_bytes > quota_bytes
        {
            return Err(StoreError::QuotaExceeded { quota_bytes });
        }
        if let Some(quota_bytes) = options.repository_quota_bytes
            && index::get_repository_usage(connection, &self.repository)?.byte_count + added_bytes
                > quota_bytes
        {
            return Err(StoreError::RepositoryQuotaExceeded {
                repository: self.repository,
                quota_bytes,
            });
        }
        Ok(())
    }
}

impl Batch {
    fn begin(store: &BlockStore, first_block_bytes: u64) -> Result<Self, StoreError> {
        let (volume, usable_bytes) = store.select_volume(BLOCK_HEADER_BYTES + first_block_bytes)?;
        let lease = store.lease_pack(&volume)?;
        Ok(Self {
            records: Vec::new(),
            ids: HashSet::new(),
            block_bytes: 0,
            usable_bytes,
            buffer: Vec::new(),
            written_length: lease.indexed_length,
            writeback_offset: lease.indexed_length,
            is_synced: false,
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
            && self.records.len() < MAX_UNCOMMITTED_BLOCKS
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
        self.ids.insert(record.id);
        self.records.push(record);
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
            filesystem::start_writeback(file, self.writeback_offset..writeback_end);
            self.writeback_offset = writeback_end;
        }
        Ok(())
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        // After a failed fsync the page cache can hold bytes that the disk never will, so nobody may adopt them.
        if !self.is_synced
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
