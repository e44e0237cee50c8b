//! A relay's content without the relay, and files to store in it.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use gannet_core::{
    BlockId, MemoryHistory, ReleasedRoot, RepositoryId, RepositoryState,
    block::{Child, VerifiedBlock, write_header},
    transfer::{BlockRead, Root},
};
use gannet_pack::{Catalog, MemoryStorage, PackStorage};
use gannet_sealer::{SealError, Sealer, SealerOptions};
use gannet_store::{BlockStore, BlockStoreOptions, ReleasePlan, StoreError};
use gannet_testing::list_files;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tempfile::{TempDir, tempdir, tempdir_in};

pub const REPOSITORY: RepositoryId = RepositoryId([1; 32]);

/// The blocks of a file. The first is its manifest.
#[derive(Clone)]
pub struct File {
    pub repository: RepositoryId,
    pub blocks: Vec<VerifiedBlock>,
}

pub struct Content {
    pub store: BlockStore,
    pub sealer: Sealer,
}

/// A directory, and maybe a bucket, that outlast a [`Content`].
pub struct Site {
    pub directory: TempDir,
    pub bucket: Option<Arc<MemoryStorage>>,
    pub volumes: Vec<PathBuf>,
    pub pack_bytes: u64,
}

impl File {
    pub fn generate(seed: u64, block_count: usize, block_bytes: usize) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut create_block = |mut header: Vec<u8>, payload_bytes| {
            let mut payload = vec![0; payload_bytes];
            rng.fill_bytes(&mut payload);
            header.append(&mut payload);
            VerifiedBlock::new(header).unwrap()
        };
        let mut blocks =
            Vec::from_iter((0..block_count).map(|_| create_block(vec![0], block_bytes - 1)));
        let children = Vec::from_iter(blocks.iter().map(|block| Child {
            id: block.get_id(),
            tree_bytes: block_bytes as u64,
        }));
        let mut header = Vec::new();
        write_header(&mut header, 1, &children);
        blocks.insert(0, create_block(header, 64));
        Self {
            repository: REPOSITORY,
            blocks,
        }
    }

    pub fn get_root(&self) -> Root {
        Root {
            id: self.blocks[0].get_id(),
            tree_bytes: self
                .blocks
                .iter()
                .map(|block| block.as_bytes().len() as u64)
                .sum(),
            block_count: self.blocks.len() as u64,
        }
    }

    /// Returns whether one of `objects` has the last bytes of one of the blocks.
    pub fn is_in_any(&self, objects: &[Bytes]) -> bool {
        let suffixes = self
            .blocks
            .iter()
            .map(|block| &block.as_bytes()[block.as_bytes().len() - 16..]);
        let suffixes = BTreeSet::from_iter(suffixes);
        let first_bytes = BTreeSet::from_iter(suffixes.iter().map(|suffix| suffix[0]));
        let is_first = Vec::from_iter((0..=u8::MAX).map(|byte| first_bytes.contains(&byte)));
        let mut windows = objects.iter().flat_map(|object| object.windows(16));
        windows.any(|window| is_first[usize::from(window[0])] && suffixes.contains(window))
    }
}

impl Content {
    pub fn open(
        directory: &Path,
        volumes: &[PathBuf],
        storage: Option<Arc<dyn PackStorage>>,
        pack_bytes: u64,
    ) -> Result<Self, SealError> {
        let options = BlockStoreOptions {
            volumes: volumes.to_vec(),
            is_exclusive: true,
            is_spool: true,
            ..BlockStoreOptions::default()
        };
        let store = BlockStore::open(directory, options)?;
        let open_catalog = |storage| Catalog::new(storage, [7; 32], &directory.join("catalog"));
        let catalog = storage.map(open_catalog).transpose()?.map(Arc::new);
        let options = SealerOptions {
            catalog: catalog.clone(),
            pack_bytes,
            ..SealerOptions::default()
        };
        let sealer = Sealer::open(store.clone(), options)?;
        if let Some(catalog) = &catalog {
            catalog.connect()?;
            if catalog.is_rebuilding() {
                for id in sealer.load_copies()?.iter().chain([&REPOSITORY]) {
                    sealer.load_repository(id, &catalog.list_packs(id)?, &|| ())?;
                }
                sealer.finish_rebuild()?;
            }
        }
        Ok(Self { store, sealer })
    }

    /// Stores the blocks of `files` interleaved, as concurrent uploads do.
    pub fn put_files(&self, files: &[File]) -> Result<(), StoreError> {
        for files in files.chunk_by(|left, right| left.repository == right.repository) {
            let writer = self.store.create_writer(&files[0].repository);
            for index in 0..files.iter().map(|file| file.blocks.len()).max().unwrap() {
                let mut blocks = files.iter().filter_map(|file| file.blocks.get(index));
                blocks.try_for_each(|block| writer.put(block))?;
            }
            writer.flush_roots(&Vec::from_iter(files.iter().map(File::get_root)))?;
        }
        Ok(())
    }

    /// Does what a relay does for a purge of `purged`, in a repository whose history names `kept` too.
    pub fn purge_files(&self, purged: &[File], kept: &[File]) -> Result<(), SealError> {
        self.sealer.reconcile_volumes()?;
        self.register_roots(kept)?;
        let state = ReleasedRoot {
            is_approved: true,
            is_purged: true,
        };
        let plan = ReleasePlan {
            history: &MemoryHistory::default(),
            state: &RepositoryState::new(REPOSITORY),
            releases: Some(&[]),
            roots: purged
                .iter()
                .map(|file| (file.get_root().id, state))
                .collect(),
            protected_roots: Vec::new(),
        };
        self.store.apply_releases(&plan, &|| true)?;
        self.store.compact_packs(&|| true)?;
        Ok(())
    }

    /// Does what a relay does after blocks were indexed, in a repository whose history names `files`.
    pub fn register_roots(&self, files: &[File]) -> Result<(), StoreError> {
        if self.store.list_due_registrations()?.is_empty() {
            return Ok(());
        }
        let history = gannet_store::Store::open(&self.store.get_directory().join("empty-history"))?;
        self.store.register_roots(&history, &REPOSITORY, None)?;
        self.store.list_damaged_roots(&REPOSITORY)?;
        for file in files {
            let root = self.store.measure_root(&REPOSITORY, file.get_root().id)?;
            self.store.add_roots(&REPOSITORY, root.as_slice())?;
        }
        Ok(())
    }

    /// Reads `file` as a relay does for a device that has requested all of it.
    pub fn serve_file(&self, file: &File) -> Vec<Option<Bytes>> {
        let keys = Vec::from_iter(
            file.blocks
                .iter()
                .map(|block| Some((file.repository, block.get_id()))),
        );
        let runtime = tokio::runtime::Builder::new_current_thread()
            .build()
            .unwrap();
        let read_block = |(index, block): (usize, &VerifiedBlock)| loop {
            match (self.sealer.try_read_block(
                &file.repository,
                &block.get_id(),
                &keys[index + 1..],
            ))
            .unwrap()
            {
                BlockRead::Ready(bytes) => break bytes,
                BlockRead::Pending(fetch) => runtime.block_on(fetch),
            }
        };
        file.blocks.iter().enumerate().map(read_block).collect()
    }

    #[track_caller]
    pub fn assert_served(&self, files: &[File]) {
        for (index, file) in files.iter().enumerate() {
            let expected = file
                .blocks
                .iter()
                .map(|block| Some(block.as_bytes().clone()));
            assert!(
                self.serve_file(file).into_iter().eq(expected),
                "file {index} differs"
            );
            let root = self
                .store
                .measure_root(&file.repository, file.get_root().id);
            assert_eq!(root.unwrap(), Some(file.get_root()), "file {index}");
        }
    }

    /// Asserts that the store has exactly `files`, each once, and none of them in the spool.
    #[track_caller]
    pub fn assert_sealed(&self, files: &[File]) {
        self.assert_served(files);
        let expected_bytes: u64 = files.iter().map(|file| file.get_root().tree_bytes).sum();
        assert_eq!(self.store.get_usage().unwrap().byte_count, expected_bytes);
        let status = self.sealer.get_status().unwrap();
        assert_eq!(
            (status.spool_bytes, status.outdated_repository_count),
            (0, 0)
        );
    }

    pub fn has_block(&self, id: BlockId) -> bool {
        self.store.has_block(&REPOSITORY, &id).unwrap()
    }

    pub fn list_objects(&self) -> Vec<u64> {
        let packs = self.store.list_sealed_packs(&REPOSITORY).unwrap();
        Vec::from_iter(packs.iter().map(|pack| pack.object))
    }
}

impl Site {
    pub fn new(has_bucket: bool) -> Self {
        Self {
            directory: create_directory(),
            bucket: has_bucket.then(Arc::default),
            volumes: Vec::new(),
            pack_bytes: 100_000,
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_bucket(&self) -> &MemoryStorage {
        self.bucket.as_ref().unwrap()
    }

    pub fn try_open(&self) -> Result<Content, SealError> {
        let storage = self.bucket.clone().map(|bucket| bucket as _);
        Content::open(
            &self.get_path("data"),
            &self.volumes,
            storage,
            self.pack_bytes,
        )
    }

    pub fn open(&self) -> Content {
        self.try_open().unwrap()
    }

    /// Deletes the data directory if there is a bucket, and otherwise the index.
    pub fn lose_index(&self) {
        for path in list_files(&self.get_path("data")) {
            if self.bucket.is_some() || path.to_string_lossy().contains("blocks.sqlite") {
                fs::remove_file(path).unwrap();
            }
        }
    }

    /// Returns every file and object.
    pub fn read_everything(&self) -> Vec<Bytes> {
        let mut objects = read_files(self.directory.path());
        objects.extend(
            self.bucket
                .iter()
                .flat_map(|bucket| bucket.get_objects().into_values()),
        );
        objects
    }
}

/// Returns a directory in memory if there is one, where an fsync is free.
pub fn create_directory() -> TempDir {
    tempdir_in("/dev/shm").or_else(|_| tempdir()).unwrap()
}

pub fn read_files(directory: &Path) -> Vec<Bytes> {
    let paths = list_files(directory).into_iter();
    Vec::from_iter(paths.map(|path| fs::read(path).unwrap().into()))
}

/// Returns files of about 30 kB.
pub fn generate_files(seeds: std::ops::Range<u64>) -> Vec<File> {
    Vec::from_iter(seeds.map(|seed| File::generate(seed, 6, 5000)))
}
