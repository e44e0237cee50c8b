//! Reads a history from its local sealed packs where they have it, and otherwise from the log.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use gannet_archive::{Archive, ArchiveReader};
use gannet_core::{
    BranchIndex, History, RepositoryId, RepositoryPrefix, RepositoryState, Segment, SegmentEntry,
    SegmentSource, StorageError, Totals,
};
use gannet_pack::{Catalog, LocalStorage, PackError};
use gannet_store::Store;
use parking_lot::RwLock;

const DIRECTORY_NAME: &str = "history-packs";

/// A store, with a copy of its segments that is clustered by repository. The copy can be deleted at any time.
pub struct ClusteredStore {
    pub store: Store,
    pub directory: PathBuf,
    secret: [u8; 32],
    cache_bytes: usize,
    reader: RwLock<Option<Arc<ArchiveReader>>>,
}

impl ClusteredStore {
    /// The copy is not used before [`Self::open_packs`].
    pub fn new(store: Store, data_directory: &Path, secret: [u8; 32], cache_bytes: usize) -> Self {
        Self {
            store,
            directory: data_directory.join(DIRECTORY_NAME),
            secret,
            cache_bytes,
            reader: RwLock::default(),
        }
    }

    /// Opens or creates the copy, and reads its trailers. Calls must not overlap.
    pub fn open_packs(&self) -> Result<Arc<ArchiveReader>, PackError> {
        let reader = match self.get_reader() {
            Some(reader) => reader,
            None => {
                let storage = Arc::new(LocalStorage::open(&self.directory)?);
                let catalog = Catalog::new(storage, self.secret, &self.directory.join("state"))?;
                let reader = ArchiveReader::new(Archive::new(catalog.into()), self.cache_bytes);
                self.reader.write().insert(reader.into()).clone()
            }
        };
        reader.get_archive().load_all().map(|()| reader)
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
