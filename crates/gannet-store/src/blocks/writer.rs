//! Streams blocks into a pack, and commits many of them with one fsync of the pack and one of the index.

use std::{collections::BTreeMap, thread};

use gannet_core::{BlockId, RepositoryId, block::VerifiedBlock};
use gannet_platform::{FileExt, FlushIntent, FlushStage};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::{
    BlockStore, STREAMED_BLOCK_BYTES,
    index::{self, BlockRecord},
    pack::{self, BLOCK_HEADER_BYTES, PackLease},
    volume::Volume,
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
/// The least bytes that are worth a further volume's fsync.
const MIN_STRIPE_BYTES: u64 = 1 << 20;

/// A stream of blocks for one repository. Threads may share it. Dropping it discards uncommitted blocks.
#[derive(Debug)]
pub struct BlockWriter {
    store: BlockStore,
    repository: RepositoryId,
    /// The volume to try first.
    preferred_volume: Option<Volume>,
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
            preferred_volume: None,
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
    fn put_into(&self, repository: &RepositoryId, block: &VerifiedBlock) -> Result<(), StoreError> {
        let id = block.get_id();
        if self.store.has_packed_block(repository, &id)? {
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
                (self.store).check_quotas(connection, repository, repository_bytes, total_bytes)
            })?;
        }
        let batch = match slot {
            Some(batch) => batch,
            None => slot.insert(Batch::begin(self, length)?),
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
        let Some(mut batch) = get_batch(state)?.take() else {
            return self.store.get_index().write_recomputable(update);
        };
        let _guard =
            (batch.block_bytes <= WRITEBACK_BYTES).then(|| self.store.0.small_commit_lock.read());
        (batch.sync(&self.store))
            .and_then(|()| self.store.index_batches(&mut [batch], update))
            .inspect_err(|error| *state = Err(error.clone()))
    }
}

impl BlockStore {
    /// Stores `blocks`, and runs `update` in the transaction that indexes the last of them.
    /// Many blocks are divided among the volumes, which write them at once.
    pub(crate) fn commit_blocks<T>(
        &self,
        blocks: &[(RepositoryId, VerifiedBlock)],
        update: impl FnOnce(&Connection) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let get_length = |(_, block): &(_, VerifiedBlock)| block.as_bytes().len() as u64;
        let total_bytes: u64 = blocks.iter().map(get_length).sum();
        let _intent =
            (total_bytes > 0).then(|| FlushIntent::start(FlushStage::Store, self.get_directory()));
        let stripe_count =
            (self.get_options().volumes.len()).min((total_bytes / MIN_STRIPE_BYTES) as usize);
        let volumes = match stripe_count {
            0 | 1 => Vec::new(),
            // Without a volume, the write below reports the cause.
            _ => (self.select_volumes(MIN_STRIPE_BYTES, &[], stripe_count)).unwrap_or_default(),
        };
        if volumes.len() < 2 {
            let writer = self.create_writer(&RepositoryId::ZERO);
            (blocks.iter())
                .try_for_each(|(repository, block)| writer.put_into(repository, block))?;
            return writer.flush_with(update);
        }
        // A repository's blocks stay adjacent, so that sealing reads them sequentially.
        let mut sorted = Vec::from_iter(blocks);
        sorted.sort_by_key(|(repository, _)| repository);
        let (mut stripes, mut offset) = (vec![Vec::new(); volumes.len()], 0);
        for block in sorted {
            stripes[(offset * volumes.len() as u64 / (total_bytes + 1)) as usize].push(block);
            offset += get_length(block);
        }
        let write_stripe = |stripe: Vec<&(RepositoryId, VerifiedBlock)>, volume| {
            let writer = BlockWriter {
                preferred_volume: Some(volume),
                ..self.create_writer(&RepositoryId::ZERO)
            };
            (stripe.iter())
                .try_for_each(|(repository, block)| writer.put_into(repository, block))?;
            let mut batch = writer.batch.into_inner()?;
            batch.iter_mut().try_for_each(|batch| batch.sync(self))?;
            Ok::<_, StoreError>(batch)
        };
        let mut batches = thread::scope(|scope| {
            let spawn = |(stripe, (volume, _))| scope.spawn(move || write_stripe(stripe, volume));
            let threads = Vec::from_iter(stripes.into_iter().zip(volumes).map(spawn));
            (threads.into_iter())
                .filter_map(|thread| {
                    thread
                        .join()
                        .unwrap_or(Err(StoreError::WriterPanicked))
                        .transpose()
                })
                .collect::<Result<Vec<_>, _>>()
        })?;
        self.index_batches(&mut batches, update)
    }

    /// Indexes the synced `batches` and runs `update`, in one transaction.
    fn index_batches<T>(
        &self,
        batches: &mut [Batch],
        update: impl FnOnce(&Connection) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut duplicates = Vec::new();
        let value = self.get_index().write_recomputable(|connection| {
            for batch in batches.iter() {
                let pack = &batch.lease.pack;
                for (repository, pending) in &batch.repositories {
                    let records = index::insert_blocks(
                        connection,
                        repository,
                        pack,
                        pending.records.values(),
                    )?;
                    duplicates.extend(
                        (!records.is_empty()).then(|| (*repository, pack.clone(), records)),
                    );
                    // Concurrent writers each passed the check in `put` alone.
                    self.check_quotas(connection, repository, 0, 0)?;
                }
                pack::extend_pack(connection, pack, batch.written_length)?;
            }
            let value = update(connection)?;
            (batches.iter_mut()).for_each(|batch| batch.may_be_indexed = true);
            Ok::<_, StoreError>(value)
        })?;
        for (repository, pack, records) in &duplicates {
            if let Err(error) = self.free_records(repository, pack, records) {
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
        let options = self.get_options();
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

    /// Waits for this process's running commits of few bytes, which is for about one flush.
    pub fn wait_for_small_commits(&self) {
        drop(self.0.small_commit_lock.write());
    }
}

impl Batch {
    fn begin(writer: &BlockWriter, first_block_bytes: u64) -> Result<Self, StoreError> {
        let needed_bytes = BLOCK_HEADER_BYTES + first_block_bytes;
        let preferred = (writer.preferred_volume.as_ref()).and_then(|volume| {
            let usable_bytes = writer
                .store
                .measure_usable_bytes(volume, needed_bytes)
                .ok()?;
            let lease = writer.store.lease_pack(volume);
            let lease =
                lease.inspect_err(|error| writer.store.record_write_failure(volume.number, error));
            Some((lease.ok()?, usable_bytes))
        });
        let (lease, usable_bytes) =
            preferred.map_or_else(|| writer.store.lease_writable_pack(needed_bytes), Ok)?;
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

    /// Makes the records durable.
    fn sync(&mut self, store: &BlockStore) -> Result<(), StoreError> {
        let volume = self.lease.pack.volume;
        let record_failure = |error: &_| store.record_write_failure(volume, error);
        self.write_buffer().inspect_err(record_failure)?;
        let PackLease { path, file, .. } = &self.lease;
        (gannet_platform::sync_data(&file.0).with_path("sync", path))
            .inspect_err(record_failure)?;
        if self.block_bytes >= self.block_count as u64 * STREAMED_BLOCK_BYTES {
            filesystem::release_cache_behind(
                &file.0,
                self.lease.indexed_length..self.written_length,
            );
        }
        Ok(())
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
