//! The block store: pack files on one or more volumes, and a SQLite index that names only durable bytes.

pub(crate) mod compaction;
mod discovery;
pub(crate) mod dropped;
pub(crate) mod index;
mod maintenance;
pub(crate) mod pack;
mod plain;
mod replacement;
mod rescan;
pub mod sealed;
mod truncation;
mod volume;
mod writer;

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use gannet_core::{
    BlockId, RepositoryId,
    block::{VerifiedBlock, compute_block_id},
};
use gannet_platform::FileExt;
pub use maintenance::{BlockRepairReport, ScrubReport};
use parking_lot::{Mutex, RwLock};
pub use plain::{PlainFileHooks, PlainPart};
pub use volume::VolumeStatus;
pub use writer::BlockWriter;

use gannet_platform::is_media_error;
use gannet_sqlite::{Database, DatabaseError, Migration, Schema};

use self::index::BlockLocation;
use crate::{StoreError, error::IoContext, filesystem::release_cache_behind, transfer};

/// The format version of the block index and the pack files.
pub const BLOCK_FORMAT_VERSION: u32 = SCHEMA.get_version();

/// Blocks of this length belong to large files, which are read in the order in which they were
/// written, so they need not stay in the page cache. Small ones are read in any order.
const STREAMED_BLOCK_BYTES: u64 = 128 << 10;
const INDEX_FILE_NAME: &str = "blocks.sqlite";
const SCHEMA: Schema = Schema {
    first_version: 1,
    statements: &[index::SCHEMA, transfer::SCHEMA],
    migrations: &[
        Migration::Sql(transfer::VERSION_2_UPGRADE),
        Migration::Sql(transfer::withdrawn::VERSION_3_UPGRADE),
        Migration::Function(transfer::registration::upgrade_to_version_4),
        Migration::Sql(dropped::VERSION_5_UPGRADE),
        Migration::Sql(dropped::VERSION_6_UPGRADE),
        Migration::Sql(transfer::wants::CLASS_UPGRADE),
        Migration::Sql(transfer::watches::WATCH_UPGRADE),
        Migration::Sql(transfer::digests::DIGEST_UPGRADE),
        Migration::Sql(transfer::previews::PREVIEW_UPGRADE),
        Migration::Sql(sealed::SEALED_UPGRADE),
        Migration::Sql(transfer::consumers::CONSUMER_UPGRADE),
        Migration::Sql(transfer::wants::REPAIR_UPGRADE),
        Migration::Sql(transfer::orphans::ORPHAN_UPGRADE),
        Migration::Sql(sealed::GENERATION_UPGRADE),
        Migration::Sql(sealed::COPY_UPGRADE),
        Migration::Sql(transfer::watches::LACKING_COUNT_UPGRADE),
        Migration::Sql(plain::PLAIN_UPGRADE),
    ],
    is_durable: true,
};

/// Where a [`BlockStore`] writes, and how much.
#[derive(Clone, Debug, Default)]
pub struct BlockStoreOptions {
    /// The directories that take new blocks. With none, `packs` in the store's directory does.
    /// A volume that was used before stays readable when it is left out.
    pub volumes: Vec<PathBuf>,
    /// The most bytes of blocks in the store.
    pub quota_bytes: Option<u64>,
    /// The most bytes of blocks in one repository.
    pub repository_quota_bytes: Option<u64>,
    /// The free space that blocks never use, so that operations can still be saved.
    /// `None` is [`crate::filesystem::DiskSpace::get_reserve_bytes`] of each volume.
    pub reserve_bytes: Option<u64>,
    /// Whether it opens on a full disk even if that locks out other processes, as a relay must.
    pub is_exclusive: bool,
    /// Whether the packs are a relay's spool, which a backup may be copying. Erasing then only punches holes,
    /// since sealing frees the rest, and leaves an empty file for a deleted pack.
    pub is_spool: bool,
    /// Whether new blocks, roots, wants and acknowledgements enter the index without a flush of it.
    /// After power loss, the packs and the next sync restore them. It has no effect with `is_exclusive`.
    pub defers_index_flushes: bool,
    /// Present on a device, which may keep received media in plain files.
    pub plain_file_hooks: Option<Arc<dyn PlainFileHooks>>,
}

/// An amount of stored blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockUsage {
    /// The number of blocks.
    pub block_count: u64,
    /// Their total length.
    pub byte_count: u64,
}

/// A handle to the blocks in one directory. Threads and processes may use it at once, and all calls block.
#[derive(Clone, Debug)]
pub struct BlockStore(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    directory: PathBuf,
    options: BlockStoreOptions,
    index: Database,
    incarnation: u64,
    /// The number below which [`BlockStore::check_packs`] continues.
    pack_check_cursor: Mutex<Option<i64>>,
    /// Held while the index is searched for truncated blocks, so that concurrent reads share one search.
    truncation_lock: Mutex<()>,
    /// Held while the space of sealed records is freed.
    release_lock: Mutex<()>,
    /// Shared by the running commits of few bytes.
    small_commit_lock: RwLock<()>,
    damaged_block_count: AtomicU64,
    /// The stored paths of the volumes that are configured, or that were online when the store was opened.
    expected_paths: OnceLock<Vec<String>>,
    /// By volume number, the time of its last failed write.
    write_failures: Mutex<HashMap<i64, Instant>>,
    /// The blocks that this handle has found in packs and not in the index.
    adopted_count: AtomicU64,
    /// The repositories that [`BlockStore::erase_repository`] has erased.
    refused_repositories: RwLock<HashSet<RepositoryId>>,
    /// Counts the volumes that have come online.
    volume_generation: AtomicU64,
    /// The `volume_generation` at which [`BlockStore::index_packs`] last succeeded.
    indexed_generation: Mutex<Option<u64>>,
    receipts: crate::transfer::receipts::ReceiptLog,
}

impl BlockStore {
    pub(crate) fn get_receipt_log(&self) -> &crate::transfer::receipts::ReceiptLog {
        &self.0.receipts
    }

    /// Opens the store in `directory`, and creates it if it is absent. It reads only the blocks that the index lacks.
    pub fn open(directory: &Path, options: BlockStoreOptions) -> Result<Self, StoreError> {
        let index_path = directory.join(INDEX_FILE_NAME);
        let index = match options.is_exclusive {
            true => open_exclusive_index(&index_path)?,
            false if options.defers_index_flushes => {
                Database::open_with_deferred_flushes(&index_path, SCHEMA)?
            }
            false => Database::open(&index_path, SCHEMA)?,
        };
        let store = Self(Arc::new(Shared {
            directory: std::path::absolute(directory).with_path("resolve", directory)?,
            options,
            index,
            incarnation: gannet_core::generate_random(),
            pack_check_cursor: Mutex::default(),
            truncation_lock: Mutex::default(),
            release_lock: Mutex::default(),
            small_commit_lock: RwLock::default(),
            damaged_block_count: AtomicU64::new(0),
            expected_paths: OnceLock::new(),
            write_failures: Mutex::default(),
            adopted_count: AtomicU64::new(0),
            refused_repositories: RwLock::default(),
            volume_generation: AtomicU64::new(0),
            indexed_generation: Mutex::default(),
            receipts: Default::default(),
        }));
        store.register_volumes()?;
        // One unreadable pack, or a full disk, must not keep the others from being served.
        if let Err(error) = store.index_packs() {
            tracing::warn!(%error, "cannot index all packs; no content is erased until that succeeds");
        }
        if let Err(error) = store.recover_dropped_records() {
            tracing::warn!(%error, "cannot read the dropped blocks again");
        }
        if let Err(error) = store.check_packs() {
            tracing::warn!(%error, "cannot check the lengths of the packs");
        }
        if let Err(error) = store.pack_linked_plain_files() {
            tracing::warn!(%error, "some received media is still a hard link of a file in the home");
        }
        Ok(store)
    }

    /// Starts a stream of blocks for `repository`.
    pub fn create_writer(&self, repository: &RepositoryId) -> BlockWriter {
        BlockWriter::new(self.clone(), *repository)
    }

    /// Stores `blocks` and returns once they are durable.
    pub fn put_blocks(
        &self,
        repository: &RepositoryId,
        blocks: &[VerifiedBlock],
    ) -> Result<(), StoreError> {
        let writer = self.create_writer(repository);
        blocks.iter().try_for_each(|block| writer.put(block))?;
        writer.flush()
    }

    /// Returns whether the block is durably stored on an online volume, or is in a plain file.
    pub fn has_block(
        &self,
        repository: &RepositoryId,
        block: &BlockId,
    ) -> Result<bool, StoreError> {
        self.get_index()
            .read(|connection| self.contains_block(connection, repository, block))
    }

    /// Like [`Self::has_block`], but a plain file does not count.
    pub fn has_packed_block(
        &self,
        repository: &RepositoryId,
        block: &BlockId,
    ) -> Result<bool, StoreError> {
        self.get_index()
            .read(|connection| index::has_block(connection, repository, block))
    }

    /// Returns [`Self::has_block`] for each of `blocks`, from one snapshot.
    pub fn has_blocks(
        &self,
        repository: &RepositoryId,
        blocks: &[BlockId],
    ) -> Result<Vec<bool>, StoreError> {
        self.get_index().read(|connection| {
            blocks
                .iter()
                .map(|block| self.contains_block(connection, repository, block))
                .collect()
        })
    }

    /// Reads and verifies a block, unless it is [sealed]. A damaged one is dropped and reported as [`StoreError::DamagedBlock`].
    pub fn read_block(
        &self,
        repository: &RepositoryId,
        block: &BlockId,
    ) -> Result<Option<VerifiedBlock>, StoreError> {
        self.read_checked(repository, block, &mut Vec::new(), |buffer| {
            VerifiedBlock::verify(block, std::mem::take(buffer)).ok()
        })
    }

    /// Replaces the contents of `buffer` with a block's bytes, unhashed, and returns whether the block is held.
    ///
    /// It is for a caller that authenticates the bytes itself. If that fails, [`Self::read_block`] drops the block.
    pub fn read_unverified(
        &self,
        repository: &RepositoryId,
        block: &BlockId,
        buffer: &mut Vec<u8>,
    ) -> Result<bool, StoreError> {
        Ok(self
            .read_checked(repository, block, buffer, |_| Some(()))?
            .is_some())
    }

    /// Returns up to `limit` of the repository's block ids above `after`, in order, with their lengths.
    /// It omits [sealed] blocks and those in plain files.
    pub fn list_blocks(
        &self,
        repository: &RepositoryId,
        after: Option<&BlockId>,
        limit: usize,
    ) -> Result<Vec<(BlockId, u64)>, StoreError> {
        self.get_index()
            .read(|connection| index::list_blocks(connection, repository, after, limit))
    }

    /// Returns the repositories that have ever had a block here.
    pub fn list_repositories(&self) -> Result<Vec<RepositoryId>, StoreError> {
        self.get_index().read(index::list_repositories)
    }

    /// Returns what the whole store holds on online volumes.
    pub fn get_usage(&self) -> Result<BlockUsage, StoreError> {
        self.get_index().read(index::get_usage)
    }

    /// Returns what one repository holds on online volumes and in plain files.
    pub fn get_repository_usage(
        &self,
        repository: &RepositoryId,
    ) -> Result<BlockUsage, StoreError> {
        let packed = (self.get_index())
            .read(|connection| index::get_repository_usage(connection, repository))?;
        let plain = self.measure_plain_blocks(repository)?;
        Ok(BlockUsage {
            block_count: packed.block_count + plain.block_count,
            byte_count: packed.byte_count + plain.byte_count,
        })
    }

    /// Returns the directory of the index.
    pub fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    /// Returns the options that the store was opened with.
    pub fn get_options(&self) -> &BlockStoreOptions {
        &self.0.options
    }

    /// Returns the random number that names this opening of the store in its revisions.
    pub(crate) fn get_incarnation(&self) -> u64 {
        self.0.incarnation
    }

    /// Frees the cached pages of the index, which an idle process does not need.
    pub fn shrink_caches(&self) {
        self.get_index().shrink_caches();
    }

    pub(crate) fn get_refused_repositories(&self) -> &RwLock<HashSet<RepositoryId>> {
        &self.0.refused_repositories
    }

    pub(crate) fn get_index(&self) -> &Database {
        &self.0.index
    }

    /// Reads a block into `buffer` and passes it to `check`, which returns `None` for damaged bytes.
    fn read_checked<T>(
        &self,
        repository: &RepositoryId,
        block: &BlockId,
        buffer: &mut Vec<u8>,
        check: impl Fn(&mut Vec<u8>) -> Option<T>,
    ) -> Result<Option<T>, StoreError> {
        let mut failed_location = None;
        // The first failure may be transient, or follow from a concurrent deletion or a lost volume.
        loop {
            let location = self
                .get_index()
                .read(|connection| index::find_block(connection, repository, block))?;
            let Some(location) = location else {
                return Ok(self.read_plain_block(repository, block)?.and_then(|block| {
                    *buffer = block.into_bytes().into();
                    check(buffer)
                }));
            };
            if self.read_location(&location, buffer)?
                && let Some(value) = check(buffer)
            {
                return Ok(Some(value));
            }
            self.check_volumes()?;
            // Compaction can move a block more than once.
            if failed_location.replace(location.clone()) == Some(location) {
                break;
            }
        }
        if let Some(location) = &failed_location {
            let indexed_length = self.get_indexed_length(&location.pack)?.unwrap_or(0);
            self.scan_truncated_packs(vec![(location.pack.clone(), indexed_length)])?;
            self.drop_adjacent_damage(repository, location)?;
        }
        self.drop_damaged_blocks(repository, failed_location.as_slice())?;
        tracing::warn!(%repository, %block, "dropped a damaged block");
        Err(StoreError::DamagedBlock {
            repository: *repository,
            block: *block,
        })
    }

    /// Returns the number of blocks that were dropped as damaged or missing since the store was opened.
    pub fn get_damaged_block_count(&self) -> u64 {
        self.0.damaged_block_count.load(Relaxed)
    }

    /// Drops the damaged blocks of `repository` on both sides of `location`, up to the next intact one.
    /// Otherwise a root whose manifest is supplied again would count as complete with damaged data blocks.
    fn drop_adjacent_damage(
        &self,
        repository: &RepositoryId,
        location: &BlockLocation,
    ) -> Result<(), StoreError> {
        let records = self
            .get_index()
            .read(|connection| index::list_pack_records(connection, repository, &location.pack))?;
        let (before, after) = records
            .split_at(records.partition_point(|record| record.offset < location.record.offset));
        let (mut damaged, mut buffer) = (Vec::new(), Vec::new());
        for side in [
            before.iter().rev().collect::<Vec<_>>(),
            after.iter().collect(),
        ] {
            for &record in side {
                let adjacent = BlockLocation {
                    pack: location.pack.clone(),
                    record,
                };
                if self.read_location(&adjacent, &mut buffer)?
                    && compute_block_id(&buffer) == record.id
                {
                    break;
                }
                damaged.push(adjacent);
            }
        }
        self.drop_damaged_blocks(repository, &damaged)
    }

    /// Drops each of `locations` that the index still has.
    fn drop_damaged_blocks(
        &self,
        repository: &RepositoryId,
        locations: &[BlockLocation],
    ) -> Result<(), StoreError> {
        let dropped_count = self.get_index().write(|connection| {
            let mut dropped_count = 0;
            for location in locations {
                if index::find_block(connection, repository, &location.record.id)?.as_ref()
                    == Some(location)
                {
                    // The bytes stay in the pack, where `repair` finds them if only the index row was wrong.
                    index::remove_block(connection, repository, &location.record.id)?;
                    index::record_loss(connection, repository)?;
                    dropped_count += 1;
                    if location.get_data_range().is_some() {
                        dropped::insert_dropped(
                            connection,
                            repository,
                            &location.pack,
                            &location.record,
                        )?;
                    }
                }
            }
            Ok::<_, StoreError>(dropped_count)
        })?;
        self.0.damaged_block_count.fetch_add(dropped_count, Relaxed);
        Ok(())
    }

    /// Returns false if the bytes are gone, and an error if the failure says nothing about them.
    pub(crate) fn read_location(
        &self,
        location: &BlockLocation,
        buffer: &mut Vec<u8>,
    ) -> Result<bool, StoreError> {
        let Some(range) = location.get_data_range() else {
            return Ok(false);
        };
        let path = self.get_pack_path(&location.pack);
        buffer.resize((range.end - range.start) as usize, 0);
        let read = |file: File| file.read_exact_at(buffer, range.start).map(|()| file);
        match File::open(&path).and_then(read) {
            Ok(file) => {
                if range.end - range.start >= STREAMED_BLOCK_BYTES {
                    release_cache_behind(&file, range);
                }
                Ok(true)
            }
            Err(error)
                if is_media_error(&error)
                    || matches!(
                        error.kind(),
                        io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
                    ) =>
            {
                Ok(false)
            }
            Err(error) => Err(error).with_path("read", &path),
        }
    }
}

/// Opens the index, and postpones its migration from version 3 to the next opening if the disk is full.
fn open_exclusive_index(path: &Path) -> Result<Database, DatabaseError> {
    match Database::open_exclusive(path, SCHEMA) {
        Err(error @ DatabaseError::DiskFull { .. }) => {
            let statements = [
                transfer::registration::VERSION_4_TABLES,
                dropped::VERSION_5_UPGRADE,
                dropped::VERSION_6_UPGRADE,
                sealed::SEALED_UPGRADE,
                sealed::GENERATION_UPGRADE,
                sealed::COPY_UPGRADE,
                transfer::consumers::CONSUMER_UPGRADE,
            ];
            let statements = (statements.concat())
                .replace("CREATE TABLE ", "CREATE TABLE memory.")
                .replace("CREATE INDEX ", "CREATE INDEX memory.");
            tracing::warn!(%error, "opening the block index without migrating it");
            Database::open_unmigrated(path, SCHEMA, 3, &statements).map_err(|_| error)
        }
        result => result,
    }
}
