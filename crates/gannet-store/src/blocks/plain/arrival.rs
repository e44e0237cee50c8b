//! Writes arriving data blocks into plain files instead of the packs.

use std::{
    collections::{BTreeSet, HashMap},
    fs::{self, File, OpenOptions},
    io,
};

use gannet_core::{
    BlockId, RepositoryId,
    block::VerifiedBlock,
    transfer::{TransferBatch, TransferUpdate},
};
use gannet_platform::FileExt;
use rusqlite::Connection;

use super::{PlainFileHooks, PlainPart, rows};
use crate::{
    BlockStore, StoreError,
    filesystem::{self, PAGE_BYTES},
};

/// A shorter block stays in a pack. An edit of a photograph's header is then still a small delta.
const MIN_CHUNK_BYTES: u64 = 48 << 10;

/// The blocks of a batch, by where they are stored.
#[derive(Default)]
pub(crate) struct SortedBlocks {
    /// Those that belong in a pack.
    pub packed: Vec<(RepositoryId, VerifiedBlock)>,
    /// Those that are in a plain file now, with their roots and lengths.
    written: Vec<(RepositoryId, BlockId, BlockId, u64)>,
}

impl SortedBlocks {
    /// Indexes the blocks that are in plain files.
    pub fn index_plain_blocks(&self, connection: &Connection) -> Result<(), StoreError> {
        for (repository, root, id, length) in &self.written {
            if !rows::set_length(connection, repository, id, Some(*length))? {
                return Err(StoreError::ErasedDuringTransfer { root: *root });
            }
        }
        Ok(())
    }
}

impl BlockStore {
    /// Has the data blocks below `roots`, which are wanted, written into plain files if a relay supplies them.
    pub fn expect_plain_files(
        &self,
        repository: &RepositoryId,
        roots: Vec<PlainPart>,
    ) -> Result<(), StoreError> {
        let parts = Vec::from_iter(roots.into_iter().map(|part| (part.id, part)));
        // The rows come first. A concurrent write of a manifest then finds its row, or this call finds that manifest.
        self.insert_plain_parts(repository, &parts)?;
        self.add_descendants(repository, parts, |id| {
            self.read_intact_block(repository, id)
        })
    }

    /// Writes those blocks of `batch` that a plain file expects.
    pub(crate) fn write_plain_blocks(
        &self,
        batch: &TransferBatch,
    ) -> Result<SortedBlocks, StoreError> {
        let mut sorted = SortedBlocks::default();
        let Some(hooks) = &self.get_options().plain_file_hooks else {
            sorted.packed = batch.blocks.clone();
            return Ok(sorted);
        };
        let repositories = self.add_arrived_manifests(batch)?;
        let lengths = batch
            .blocks
            .iter()
            .map(|(_, block)| block.as_bytes().len() as u64);
        let batch_bytes = lengths.sum();
        let has_space = !repositories.is_empty() && self.require_space(batch_bytes).is_ok();
        let mut relay_held = HashMap::new();
        for (repository, block) in &batch.blocks {
            let (id, length) = (block.get_id(), block.as_bytes().len() as u64);
            let row = (has_space && length >= MIN_CHUNK_BYTES && repositories.contains(repository))
                .then(|| self.read_plain_rows(|index| rows::find_row(index, repository, &id)));
            match row.transpose()?.flatten() {
                Some(row) if row.length.is_some() => {}
                // After an error, the pack takes the block or reports the cause.
                Some(rows::Row { root, part, .. })
                    if *relay_held.entry((*repository, root)).or_insert_with(|| {
                        self.is_held_by_relay(&**hooks, repository, &root, batch)
                    }) && let Some(chunk) = hooks.open_chunk(block, &part)
                        && self.write_chunk(repository, &root, &part, &chunk).is_ok() =>
                {
                    sorted.written.push((*repository, root, id, length));
                }
                _ => sorted.packed.push((*repository, block.clone())),
            }
        }
        Ok(sorted)
    }

    /// Expects the children of the expected manifests in `batch`, and returns its repositories that have plain files.
    /// Call it again once `batch` is indexed, for the roots that have become expected meanwhile.
    pub(crate) fn add_arrived_manifests(
        &self,
        batch: &TransferBatch,
    ) -> Result<BTreeSet<RepositoryId>, StoreError> {
        let mut repositories = BTreeSet::from_iter(batch.blocks.iter().map(|(id, _)| *id));
        repositories.retain(|repository| self.has_plain_rows(repository).unwrap_or(false));
        for repository in &repositories {
            self.add_manifests_of(repository, batch)?;
        }
        Ok(repositories)
    }

    fn add_manifests_of(
        &self,
        repository: &RepositoryId,
        batch: &TransferBatch,
    ) -> Result<(), StoreError> {
        let manifests = (batch.blocks.iter())
            .filter(|(id, block)| id == repository && !block.list_links(None).is_empty());
        let manifests =
            HashMap::<_, _>::from_iter(manifests.map(|(_, block)| (block.get_id(), block)));
        let parts = self.read_plain_rows(|connection| {
            let find_row = |id| rows::find_row(connection, repository, id).transpose();
            (manifests.keys().filter_map(find_row))
                .map(|row| row.map(|row| (row.root, row.part)))
                .collect()
        })?;
        self.add_descendants(repository, parts, |id| {
            Ok(manifests.get(id).copied().cloned())
        })
    }

    /// Adds rows for what is below those of `parts`, each given with its root, that `find_manifest` returns.
    fn add_descendants(
        &self,
        repository: &RepositoryId,
        mut parts: Vec<(BlockId, PlainPart)>,
        find_manifest: impl Fn(&BlockId) -> Result<Option<VerifiedBlock>, StoreError>,
    ) -> Result<(), StoreError> {
        let Some(hooks) = &self.get_options().plain_file_hooks else {
            return Ok(());
        };
        let known_count = parts.len();
        // A tree can name one manifest any number of times.
        let mut visited = BTreeSet::from_iter(parts.iter().map(|(_, part)| part.id));
        let mut parent_indexes = Vec::from_iter(0..parts.len());
        while let Some(index) = parent_indexes.pop() {
            let (root, parent) = parts[index].clone();
            let Some(block) = find_manifest(&parent.id)? else {
                continue;
            };
            for (link, child) in
                (block.list_links(None).iter()).zip(hooks.list_children(&block, &parent))
            {
                if visited.insert(child.id) {
                    parent_indexes.extend((!link.is_leaf()).then_some(parts.len()));
                    parts.push((root, child));
                }
            }
        }
        self.insert_plain_parts(repository, &parts[known_count..])
    }

    fn insert_plain_parts(
        &self,
        repository: &RepositoryId,
        parts: &[(BlockId, PlainPart)],
    ) -> Result<(), StoreError> {
        if parts.is_empty() || self.get_options().plain_file_hooks.is_none() {
            return Ok(());
        }
        (self.get_index())
            .write_recomputable(|connection| rows::insert_parts(connection, repository, parts))
    }

    /// Returns whether a relay is known to hold `root`, by the index or by `batch`.
    fn is_held_by_relay(
        &self,
        hooks: &dyn PlainFileHooks,
        repository: &RepositoryId,
        root: &BlockId,
        batch: &TransferBatch,
    ) -> bool {
        let mut holders = self.list_holders(repository, root).unwrap_or_default();
        holders.extend(batch.updates.iter().filter_map(|update| match update {
            TransferUpdate::Acknowledge {
                remote,
                repository: other,
                roots,
                is_held: true,
            } if other == repository && roots.contains(root) => Some(*remote),
            _ => None,
        }));
        (holders.iter()).any(|remote| hooks.is_relay(repository, remote))
    }

    fn write_chunk(
        &self,
        repository: &RepositoryId,
        root: &BlockId,
        part: &PlainPart,
        chunk: &[u8],
    ) -> io::Result<()> {
        let file = self.create_plain_file(repository, root)?;
        file.write_all_at(chunk, part.offset)?;
        // The partial pages at both ends are left out, since the neighboring blocks would dirty them again.
        let end = part.offset + part.size;
        let pages = part.offset.next_multiple_of(PAGE_BYTES)..end - end % PAGE_BYTES;
        gannet_platform::start_writeback(&file, pages);
        Ok(())
    }

    /// Opens the plain file of `root` for writing, and creates it if it is absent. Fails if it is still a hard link of a working file.
    pub fn create_plain_file(&self, repository: &RepositoryId, root: &BlockId) -> io::Result<File> {
        let path = self.get_plain_path(repository, root);
        match fs::metadata(&path) {
            Ok(metadata) if gannet_platform::get_link_count(&metadata) > 1 => {
                return Err(io::ErrorKind::ResourceBusy.into());
            }
            Ok(_) => {}
            Err(_) => self.create_plain_directory(repository)?,
        }
        (OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false))
        .open(path)
    }

    /// A plain file has the permissions that its clone needs, so only the directory keeps other users out.
    fn create_plain_directory(&self, repository: &RepositoryId) -> io::Result<()> {
        let directory = self.get_plain_directory(repository);
        if !directory.is_dir() {
            filesystem::create_directory(&directory)?;
            gannet_platform::vfs::restrict_directory(&directory)?;
        }
        Ok(())
    }
}
