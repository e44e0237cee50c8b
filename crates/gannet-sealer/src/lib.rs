//! Moves a relay's blocks from its spool into sealed packs, on its volumes or in a bucket, and reads them from there.
//!
//! `docs/specification/sealed-packs.md` describes the behavior, and `journal/sealed-content.md` the choices.

mod cache;
mod copies;
mod directory;
mod loading;
mod location;
mod parallel;
mod plan;
mod reader;
mod round;
mod schedule;
mod scrub;
mod verification;

use std::{
    collections::BTreeSet,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use gannet_core::{
    BlockId, RepositoryId, StorageError,
    block::VerifiedBlock,
    transfer::{BlockRead, BlockStorageError},
};
use gannet_pack::{Catalog, PackError, PackInfo};
use gannet_store::{BlockStore, StoreError, blocks::sealed::BUCKET_VOLUME};
use parking_lot::{Condvar, Mutex};
pub use schedule::SealerThread;

use self::{
    cache::Cache, copies::CopyState, directory::PackDirectory, location::PackLocation,
    reader::FetchPool,
};

/// The default of [`SealerOptions::pack_bytes`].
pub const DEFAULT_PACK_BYTES: u64 = 64 << 20;
/// The default of [`SealerOptions::max_spool_age`].
pub const DEFAULT_MAX_SPOOL_AGE: Duration = Duration::from_secs(4 * 24 * 3600);
/// The default of [`SealerOptions::cache_bytes`].
pub const DEFAULT_CACHE_BYTES: u64 = 256 << 30;

const CACHE_DIRECTORY_NAME: &str = "pack-cache";

/// Where and when blocks are sealed.
#[derive(Clone, Debug)]
pub struct SealerOptions {
    /// The catalog of the bucket. Without one, sealed packs are on the store's volumes.
    pub catalog: Option<Arc<Catalog>>,
    /// The length of a full pack. A repository is sealed once its spooled blocks fill one,
    pub pack_bytes: u64,
    /// or have waited this long.
    pub max_spool_age: Duration,
    /// The most bytes of the bucket's packs on the local disk.
    pub cache_bytes: u64,
}

impl Default for SealerOptions {
    fn default() -> Self {
        Self {
            catalog: None,
            pack_bytes: DEFAULT_PACK_BYTES,
            max_spool_age: DEFAULT_MAX_SPOOL_AGE,
            cache_bytes: DEFAULT_CACHE_BYTES,
        }
    }
}

/// A failure that lost nothing. The work can be repeated.
#[derive(Debug, thiserror::Error)]
pub enum SealError {
    /// The spool or the index failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A volume or the bucket failed.
    #[error(transparent)]
    Pack(#[from] PackError),
    /// A volume went offline during the work.
    #[error("a block volume is offline")]
    OfflineVolume,
    /// No volume can take a pack.
    #[error("no block volume has room for a sealed pack of {byte_count} bytes")]
    NoSpace { byte_count: u64 },
    /// The index has blocks in a bucket, and the options have none.
    #[error("this relay has content in a bucket; start it with the same --object-store as before")]
    BucketMissing,
    /// The index may lack packs of the bucket.
    #[error("nothing is sealed until the relay has indexed its bucket; try again later")]
    Rebuilding,
    /// The cache or the backup's lock failed.
    #[error("cannot use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// The relay is shutting down.
    #[error("the relay is shutting down")]
    Stopped,
}

impl From<StorageError> for SealError {
    fn from(error: StorageError) -> Self {
        Self::Store(error.into())
    }
}

impl From<SealError> for BlockStorageError {
    fn from(error: SealError) -> Self {
        Self(gannet_store::format_causes(&error))
    }
}

/// What is not sealed yet, and why.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SealerStatus {
    /// The bytes of the blocks in the spool.
    pub spool_bytes: u64,
    /// The bytes of the blocks that the bucket lacks: those in the spool that are not copied, and those sealed on volumes. It is 0 without a bucket.
    pub unuploaded_bytes: u64,
    /// The time for which the oldest spooled block has waited.
    pub oldest_age: Duration,
    /// The bytes in the cache.
    pub cache_bytes: u64,
    /// The repositories whose sealed packs still have erased or moved blocks.
    pub outdated_repository_count: usize,
    /// Why the last round of sealing failed, or else the last read from the bucket.
    pub error: Option<String>,
}

/// A relay's sealed content. Clones share it, and all calls but [`Self::try_read_block`] may wait for the bucket.
#[derive(Clone)]
pub struct Sealer(Arc<Shared>);

/// Keeps a repository's packs from being rewritten until it is dropped.
pub struct ErasureGuard(Sealer, RepositoryId);

struct Shared {
    store: BlockStore,
    options: SealerOptions,
    cache: Cache,
    copies: Mutex<CopyState>,
    fetch_pool: FetchPool,
    /// Held during a round.
    round_lock: Mutex<()>,
    /// The volume generation at which all volumes were compared with the index. Held during the comparison.
    reconciled_generation: Mutex<Option<u64>>,
    /// The volumes that a write of the last round failed on.
    failed_volumes: Mutex<BTreeSet<i64>>,
    /// The repositories that have an [`ErasureGuard`].
    erasures: Mutex<BTreeSet<RepositoryId>>,
    round_error: Mutex<Option<String>>,
    read_error: Mutex<Option<String>>,
    is_stopped: AtomicBool,
    /// Whether the background thread should look for work at once.
    is_woken: Mutex<bool>,
    woken: Condvar,
}

impl Sealer {
    /// Opens the sealed content of `store`, and indexes the volumes that are new to it. It makes no request to
    /// the bucket. Nothing is sealed until [`Self::start`] or [`Self::flush`].
    pub fn open(store: BlockStore, options: SealerOptions) -> Result<Self, SealError> {
        let is_in_bucket = |(_, volume, _): &(_, i64, _)| *volume == BUCKET_VOLUME;
        if options.catalog.is_none() && store.list_sealed_usage()?.iter().any(is_in_bucket) {
            return Err(SealError::BucketMissing);
        }
        let path = store.get_directory().join(CACHE_DIRECTORY_NAME);
        let cache = Cache::open(&path, options.cache_bytes);
        let shared = Shared {
            cache: cache.map_err(|cause| SealError::Io { path, cause })?,
            store,
            options,
            copies: Mutex::default(),
            fetch_pool: FetchPool::default(),
            round_lock: Mutex::default(),
            reconciled_generation: Mutex::default(),
            failed_volumes: Mutex::default(),
            erasures: Mutex::default(),
            round_error: Mutex::default(),
            read_error: Mutex::default(),
            is_stopped: AtomicBool::new(false),
            is_woken: Mutex::default(),
            woken: Condvar::new(),
        };
        let sealer = Self(Arc::new(shared));
        for volume in sealer.0.store.list_online_volumes()? {
            // One unreadable volume, or a full disk, must not keep the others from being served.
            if !sealer.0.store.is_volume_loaded(volume.number)?
                && let Err(error) = sealer.reconcile_volumes()
            {
                tracing::warn!(%error, "cannot index all sealed packs; no content is erased until that succeeds");
                break;
            }
        }
        Ok(sealer)
    }

    /// Reads and verifies a block. A damaged one is recorded as lost, and reported as absent.
    pub fn read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<VerifiedBlock>, SealError> {
        self.0.read_block(repository, id)
    }

    /// Implements [`gannet_core::transfer::BlockStorage::try_read_block`].
    pub fn try_read_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
        later_keys: &[Option<(RepositoryId, BlockId)>],
    ) -> Result<BlockRead, SealError> {
        self.0.try_read_block(repository, id, later_keys)
    }

    /// Reads the trailers of the spool's copies, which a rebuild does first. Returns the repositories that they have.
    pub fn load_copies(&self) -> Result<Vec<RepositoryId>, SealError> {
        self.0.load_copies()
    }

    /// Makes the index agree with `packs`, which the bucket's catalog lists for `repository`, and restores its copied blocks.
    /// [`BlockStore::register_roots`] is due afterwards. `wait_for_turn` is called between steps, with no lock held.
    pub fn load_repository(
        &self,
        repository: &RepositoryId,
        packs: &[PackInfo],
        wait_for_turn: &(dyn Fn() + Sync),
    ) -> Result<(), SealError> {
        (self.0).reconcile_packs(BUCKET_VOLUME, repository, packs, wait_for_turn)?;
        wait_for_turn();
        self.0.load_copied_blocks(repository)
    }

    /// Records that [`Self::load_repository`] has succeeded for every repository of the catalog.
    pub fn finish_rebuild(&self) -> Result<(), SealError> {
        self.0.store.mark_volume_loaded(BUCKET_VOLUME)?;
        self.0.record_generation()?;
        Ok(self.0.get_catalog()?.finish_rebuild()?)
    }

    /// Makes the index agree with the sealed packs on the volumes, unless it has since the last one came online.
    /// Only then does a missing row mean that nothing needs a block.
    pub fn reconcile_volumes(&self) -> Result<(), SealError> {
        self.0.reconcile_volumes()
    }

    /// Has the packs of `repository` rewritten once, after the result is dropped, and not after each step of an erasure.
    pub fn begin_erasure(&self, repository: &RepositoryId) -> ErasureGuard {
        self.0.erasures.lock().insert(*repository);
        ErasureGuard(self.clone(), *repository)
    }

    /// Returns the state of the spool.
    pub fn get_status(&self) -> Result<SealerStatus, SealError> {
        let Shared { store, .. } = &*self.0;
        let spooled = store.list_spooled_repositories()?;
        let spool_bytes = spooled.iter().map(|spool| spool.byte_count).sum();
        let since_s = spooled.iter().filter_map(|spool| spool.since_s).min();
        let age_s = since_s.map_or(0, |since_s| read_unix_seconds().saturating_sub(since_s));
        let misplaced = self.0.list_misplaced_usage()?;
        let copies = self.0.copies.lock();
        let uncopied = spooled.iter().map(|spool| {
            (spool.byte_count).saturating_sub(*copies.copied_bytes.get(&spool.id).unwrap_or(&0))
        });
        let uncopied_bytes: u64 = uncopied.sum();
        drop(copies);
        Ok(SealerStatus {
            spool_bytes,
            unuploaded_bytes: match self.0.options.catalog {
                Some(_) => uncopied_bytes + misplaced.iter().map(|(_, bytes)| bytes).sum::<u64>(),
                None => 0,
            },
            oldest_age: Duration::from_secs(age_s),
            cache_bytes: self.0.cache.get_stored_bytes(),
            outdated_repository_count: store.list_outdated_repositories()?.len(),
            error: (self.0.round_error.lock().clone()).or_else(|| self.0.read_error.lock().clone()),
        })
    }
}

impl Drop for ErasureGuard {
    fn drop(&mut self) {
        self.0.0.erasures.lock().remove(&self.1);
        self.0.0.wake_thread();
    }
}

impl Shared {
    fn get_catalog(&self) -> Result<&Arc<Catalog>, SealError> {
        (self.options.catalog.as_ref()).ok_or(SealError::BucketMissing)
    }

    fn is_rebuilding(&self) -> bool {
        (self.options.catalog.as_ref()).is_some_and(|catalog| catalog.is_rebuilding())
    }

    /// Writes the catalog's generation to the index and then to the state file, which exposes an older copy of the index.
    fn record_generation(&self) -> Result<(), SealError> {
        let Some(catalog) = &self.options.catalog else {
            return Ok(());
        };
        let generation = catalog.get_generation();
        if self.store.get_bucket_generation()? != generation {
            self.store.set_bucket_generation(generation)?;
        }
        if catalog.get_indexed_generation() != generation {
            catalog.set_indexed_generation(generation)?;
        }
        Ok(())
    }

    fn get_location(&self, volume: i64) -> Result<Arc<dyn PackLocation>, SealError> {
        Ok(match volume {
            BUCKET_VOLUME => self.get_catalog()?.clone(),
            _ => Arc::new(PackDirectory::new(&self.get_volume_path(volume)?)),
        })
    }

    /// Fails if `volume` was offline at the last check.
    fn get_volume_path(&self, volume: i64) -> Result<PathBuf, SealError> {
        (self.store.find_volume_path(volume)?).ok_or(SealError::OfflineVolume)
    }

    /// Returns the bytes of each repository that are sealed on a volume although there is a bucket.
    fn list_misplaced_usage(&self) -> Result<Vec<(RepositoryId, u64)>, SealError> {
        if self.options.catalog.is_none() {
            return Ok(Vec::new());
        }
        let usage = self.store.list_sealed_usage()?.into_iter();
        let usage = usage.filter(|(_, volume, _)| *volume != BUCKET_VOLUME);
        Ok(Vec::from_iter(usage.map(|(id, _, bytes)| (id, bytes))))
    }

    fn reconcile_volumes(&self) -> Result<(), SealError> {
        let mut reconciled_generation = self.reconciled_generation.lock();
        let generation = Some(self.store.get_volume_generation());
        if *reconciled_generation == generation {
            return Ok(());
        }
        let volumes = self.store.list_online_volumes()?;
        let results = parallel::map_in_parallel(&volumes, volumes.len(), |volume| {
            self.reconcile_volume(volume)?;
            if !self.store.is_volume_loaded(volume.number)? {
                self.store.mark_volume_loaded(volume.number)?;
            }
            Ok(())
        });
        (results.into_iter().collect::<Result<(), _>>())
            .inspect(|()| *reconciled_generation = generation)
    }

    fn check_running(&self) -> Result<(), SealError> {
        (!self.is_stopped.load(Relaxed))
            .then_some(())
            .ok_or(SealError::Stopped)
    }

    /// Stores `error` in `slot`, and logs it if the previous attempt had succeeded. Returns whether there is one.
    fn record_result(
        &self,
        slot: &Mutex<Option<String>>,
        error: Option<SealError>,
        message: &str,
    ) -> bool {
        let error = error.filter(|error| !matches!(error, SealError::Stopped));
        let (error, mut slot) = (
            error.map(|error| gannet_store::format_causes(&error)),
            slot.lock(),
        );
        if let (None, Some(error)) = (&*slot, &error) {
            tracing::error!(%error, "{message}, and will retry");
        }
        *slot = error;
        slot.is_some()
    }
}

fn read_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs()
}
