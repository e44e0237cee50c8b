//! Reads a history from its local sealed packs where they have it, and otherwise from the log.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use gannet_archive::{Archive, ArchiveReader};
use gannet_core::{
    BranchIndex, Cursor, History, RepositoryId, RepositoryPrefix, RepositoryState, Segment,
    SegmentEntry, SegmentSource, StorageError, Totals,
};
use gannet_pack::{Catalog, LocalStorage, PackError};
use gannet_store::{Store, StoreError};
use parking_lot::{Mutex, RwLock};

const DIRECTORY_NAME: &str = "history-packs";
/// The copy has as much of the log as the disk's free space divided by this. Its packs take at most twice as much.
const FREE_SPACE_DIVISOR: u64 = 8;

/// Returns how many of the last bytes of a log of `log_length` the copy has, on a disk with `free_bytes`.
pub fn compute_copied_bytes(log_length: u64, free_bytes: u64) -> u64 {
    log_length.min(free_bytes / FREE_SPACE_DIVISOR)
}

/// A store, with a copy of its latest segments that is clustered by repository. The copy can be deleted at any time.
#[derive(Clone)]
pub struct ClusteredStore {
    pub store: Store,
    pub directory: PathBuf,
    secret: [u8; 32],
    cache_bytes: usize,
    reader: Arc<RwLock<Option<Arc<ArchiveReader>>>>,
    /// The last result of [`Self::find_starts`].
    starts: Arc<Mutex<HashMap<RepositoryId, u64>>>,
}

impl ClusteredStore {
    /// The copy is not used before [`Self::open_packs`].
    pub fn new(store: Store, data_directory: &Path, secret: [u8; 32], cache_bytes: usize) -> Self {
        Self {
            store,
            directory: data_directory.join(DIRECTORY_NAME),
            secret,
            cache_bytes,
            reader: Arc::default(),
            starts: Arc::default(),
        }
    }

    /// Returns a handle that reads the log through [`Store::clone_for_scan`].
    pub fn clone_for_scan(&self) -> Self {
        Self {
            store: self.store.clone_for_scan(),
            ..self.clone()
        }
    }

    /// Opens or creates the copy, and reads its trailers. Calls must not overlap.
    pub fn open_packs(&self) -> Result<Arc<ArchiveReader>, PackError> {
        let reader = match self.get_reader() {
            Some(reader) => reader,
            None => {
                let storage = Arc::new(LocalStorage::open(&self.directory)?);
                let catalog = Catalog::new(storage, self.secret, &self.directory.join("state"))?;
                let archive = Archive::new(catalog.into());
                archive.set_starts(HashMap::new());
                let reader = ArchiveReader::new(archive, self.cache_bytes);
                self.reader.write().insert(reader.into()).clone()
            }
        };
        reader.get_archive().load_all().map(|()| reader)
    }

    /// Returns, for each repository of `tips`, the position after which its segments are beyond `log_offset`.
    pub fn find_starts(
        &self,
        tips: &[(RepositoryId, Cursor)],
        log_offset: u64,
    ) -> Result<HashMap<RepositoryId, u64>, StoreError> {
        let mut starts = self.starts.lock();
        for (repository, tip) in tips {
            let start = starts.entry(*repository).or_default();
            *start =
                (self.store).find_position_before(repository, log_offset, *start..=tip.position)?;
        }
        Ok(starts.clone())
    }

    /// Deletes the copy.
    pub fn discard_packs(&self) {
        self.reader.write().take();
        if let Err(error) = fs::remove_dir_all(&self.directory) {
            tracing::warn!(%error, directory = ?self.directory, "cannot delete the sealed operations");
        }
    }

    /// Returns the result of `list_entries` if it is in memory.
    pub fn try_list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Option<Vec<SegmentEntry>> {
        (self.store.try_list_entries(repository, after, limit)).or_else(|| {
            let entries = (self.get_reader()?).list_leading_entries(None, repository, after, limit);
            (entries.len() == limit).then_some(entries)
        })
    }

    /// Returns the result of `read_segments` if it is in memory.
    pub fn try_read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Option<Vec<Segment>> {
        (self.store.try_read_segments(repository, entries)).or_else(|| {
            let segments = (self.get_reader()?).read_leading_segments(None, repository, entries);
            (segments.len() == entries.len()).then_some(segments)
        })
    }

    fn get_reader(&self) -> Option<Arc<ArchiveReader>> {
        self.reader.read().clone()
    }
}

impl SegmentSource for ClusteredStore {
    fn find_entry(
        &self,
        repository: &RepositoryId,
        branch: BranchIndex,
        sequence: u64,
    ) -> Result<Option<SegmentEntry>, StorageError> {
        self.store.find_entry(repository, branch, sequence)
    }

    fn read_segments(
        &self,
        repository: &RepositoryId,
        entries: &[SegmentEntry],
    ) -> Result<Vec<Segment>, StorageError> {
        let mut segments = self.get_reader().map_or_else(Vec::new, |reader| {
            reader.read_leading_segments(Some(&self.store), repository, entries)
        });
        if segments.len() < entries.len() {
            segments.extend((self.store).read_segments(repository, &entries[segments.len()..])?);
        }
        Ok(segments)
    }
}

impl History for ClusteredStore {
    fn get_state(
        &self,
        repository: &RepositoryId,
    ) -> Result<Option<Arc<RepositoryState>>, StorageError> {
        self.store.get_state(repository)
    }

    fn get_totals(&self, repository: &RepositoryId) -> Result<Totals, StorageError> {
        self.store.get_totals(repository)
    }

    fn find_repository(
        &self,
        prefix: &RepositoryPrefix,
    ) -> Result<Option<RepositoryId>, StorageError> {
        self.store.find_repository(prefix)
    }

    fn list_entries(
        &self,
        repository: &RepositoryId,
        after: u64,
        limit: usize,
    ) -> Result<Vec<SegmentEntry>, StorageError> {
        let mut entries = self.get_reader().map_or_else(Vec::new, |reader| {
            reader.list_leading_entries(Some(&self.store), repository, after, limit)
        });
        if entries.len() < limit {
            let (after, limit) = (after + entries.len() as u64, limit - entries.len());
            entries.extend(self.store.list_entries(repository, after, limit)?);
        }
        Ok(entries)
    }
}
