//! Plain files: received media whose data blocks are kept decrypted, each at its offset in the content.
//!
//! A checkout makes the working file a clone (reflink) of the plain file, so the content is written and stored once.
//! A read encrypts the block again and checks its id. Only content that a relay holds is kept this way, so a
//! plain file needs no flush before its checkout, and its loss is no damage.
//! `journal/media-stored-once.md` has the reasons.

mod arrival;
mod rows;

use std::{collections::HashSet, fmt::Debug, fs, io, path::PathBuf};

use gannet_core::{BlockId, PeerKey, RepositoryId, block::VerifiedBlock};
use gannet_platform::{
    is_media_error,
    vfs::{self, Directory, File},
};
use rusqlite::Connection;

pub(crate) use self::rows::PLAIN_UPGRADE;
use super::{BlockStore, BlockUsage, ScrubReport, index};
use crate::{ReachableBlocks, StoreError, error::IoContext};

const DIRECTORY_NAME: &str = "media";

/// A block of a plain file's tree, and the range of the content in and below it.
#[derive(Clone, PartialEq, Eq)]
pub struct PlainPart {
    /// The block.
    pub id: BlockId,
    /// The key that opens it.
    pub key: [u8; 32],
    /// The start of its range.
    pub offset: u64,
    /// The length of its range.
    pub size: u64,
}

/// What plain files need of a device. A relay has none, and so has no plain files.
pub trait PlainFileHooks: Debug + Send + Sync {
    /// Returns the children of `block`, which is that of `part`. Anything but a valid manifest has none.
    fn list_children(&self, block: &VerifiedBlock, part: &PlainPart) -> Vec<PlainPart>;
    /// Returns the content of the data block `block`, if [`Self::seal_chunk`] gives that block again.
    fn open_chunk(&self, block: &VerifiedBlock, part: &PlainPart) -> Option<Vec<u8>>;
    /// Returns the block of `part`, which has `length` bytes, if `chunk` is its content.
    fn seal_chunk(&self, chunk: &[u8], part: &PlainPart, length: u64) -> Option<VerifiedBlock>;
    /// Returns whether `remote` is a relay of `repository`.
    fn is_relay(&self, repository: &RepositoryId, remote: &PeerKey) -> bool;
}

impl BlockStore {
    /// Returns the directory of the plain files of `repository`.
    pub fn get_plain_directory(&self, repository: &RepositoryId) -> PathBuf {
        (self.get_directory().join(DIRECTORY_NAME)).join(repository.to_string())
    }

    /// Returns the path of the plain file of `root`.
    pub fn get_plain_path(&self, repository: &RepositoryId, root: &BlockId) -> PathBuf {
        self.get_plain_directory(repository).join(root.to_string())
    }

    /// Returns the roots that have or expect a plain file.
    pub fn list_plain_roots(&self, repository: &RepositoryId) -> Result<Vec<BlockId>, StoreError> {
        self.read_plain_rows(|connection| rows::list_roots(connection, repository))
    }

    /// Returns the data blocks that are in the plain file of `root`, each with its length, by offset.
    pub fn list_plain_parts(
        &self,
        repository: &RepositoryId,
        root: &BlockId,
    ) -> Result<Vec<(PlainPart, u64)>, StoreError> {
        self.read_plain_rows(|connection| rows::list_present(connection, repository, root))
    }

    /// Replaces with their intact blocks the plain files that an earlier build has made hard links of working files.
    pub(super) fn pack_linked_plain_files(&self) -> Result<(), StoreError> {
        let linked = self.read_plain_rows(rows::list_linked_roots)?;
        linked.iter().try_for_each(|(repository, root)| {
            self.pack_plain_files(repository, &[*root])?;
            self.reconcile_repository(repository)
        })
    }

    /// Moves into the packs every plain file that has a block at or below one of `roots`.
    pub fn pack_reachable_blocks(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<(), StoreError> {
        if roots.is_empty() || !self.has_plain_rows(repository)? {
            return Ok(());
        }
        let mut reachable = ReachableBlocks::default();
        for root in roots {
            self.collect_reachable(repository, *root, &mut reachable)?;
        }
        let plain_roots = self.read_plain_rows(|connection| {
            let find_root = |id| rows::find_row(connection, repository, id).transpose();
            (reachable.ids.iter().filter_map(find_root))
                .map(|row| Ok(row?.root))
                .collect::<Result<HashSet<_>, _>>()
        })?;
        self.pack_plain_files(repository, &Vec::from_iter(plain_roots))
    }

    /// Moves the blocks in the plain files of `roots` into the packs.
    pub fn pack_plain_files(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<(), StoreError> {
        let mut total_bytes = 0;
        for root in roots {
            let parts = self.list_plain_parts(repository, root)?;
            total_bytes += parts.iter().map(|(_, length)| length).sum::<u64>();
        }
        // Copying only a part would fill the disk and free nothing.
        if total_bytes > 0 {
            self.require_space(total_bytes)?;
        }
        let writer = self.create_writer(repository);
        for root in roots {
            self.read_plain_file(repository, root, |block| writer.put(block))?;
        }
        writer.flush()?;
        self.remove_plain_files(repository, roots)
    }

    /// Reads the plain file of `root`, and evicts that root unless the file gives all its blocks.
    pub fn check_plain_file(
        &self,
        repository: &RepositoryId,
        root: &BlockId,
    ) -> Result<(), StoreError> {
        self.read_plain_file(repository, root, |_| Ok(()))
    }

    /// Applies [`Self::check_plain_file`] to every plain file, and counts their blocks in `report`.
    pub(super) fn check_plain_files(&self, report: &mut ScrubReport) -> Result<(), StoreError> {
        for repository in self.list_repositories()? {
            for root in self.list_plain_roots(&repository)? {
                for (_, length) in self.list_plain_parts(&repository, &root)? {
                    report.checked.block_count += 1;
                    report.checked.byte_count += length;
                }
                self.check_plain_file(&repository, &root)?;
            }
            self.remove_unused_plain_files(&repository)?;
        }
        Ok(())
    }

    /// Removes the plain files whose root is neither complete nor wanted, and returns whether there was any.
    /// Their blocks that have not been deleted move into the packs.
    pub(crate) fn remove_unused_plain_files(
        &self,
        repository: &RepositoryId,
    ) -> Result<bool, StoreError> {
        if self.get_options().plain_file_hooks.is_none() {
            return Ok(false);
        }
        // It is listed first, since a file is created after its rows.
        let directory = self.get_plain_directory(repository);
        let names = match fs::read_dir(&directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => (entries.and_then(Iterator::collect::<io::Result<_>>))
                .with_path("list", &directory)?,
        };
        let mut roots = HashSet::<_>::from_iter(self.list_plain_roots(repository)?);
        let mut unused =
            self.read_plain_rows(|connection| rows::list_unused_roots(connection, repository))?;
        // Power loss, a repair or a restore can leave a file without rows.
        let named = names
            .iter()
            .filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        unused.extend(named.filter(|root| roots.insert(*root)));
        match self.pack_plain_files(repository, &unused) {
            // A purge must not wait for space.
            Err(error) if error.is_out_of_space() => {
                self.remove_plain_files(repository, &unused)?;
                (self.get_index())
                    .write(|connection| index::record_loss(connection, repository))?;
            }
            result => result?,
        }
        Ok(!unused.is_empty())
    }

    /// Returns what the plain files of `repository` hold.
    pub(super) fn measure_plain_blocks(
        &self,
        repository: &RepositoryId,
    ) -> Result<BlockUsage, StoreError> {
        self.read_plain_rows(|connection| rows::sum_lengths(connection, repository))
    }

    /// Returns whether `block` is in a pack or in a plain file.
    pub(crate) fn contains_block(
        &self,
        connection: &Connection,
        repository: &RepositoryId,
        block: &BlockId,
    ) -> Result<bool, StoreError> {
        Ok(index::has_block(connection, repository, block)?
            || self.get_options().plain_file_hooks.is_some()
                && rows::find_row(connection, repository, block)?
                    .is_some_and(|row| row.length.is_some()))
    }

    /// Deletes the row of `block`, and returns its length in a plain file. Its bytes stay until [`Self::remove_unused_plain_files`].
    pub(crate) fn remove_plain_block(
        &self,
        connection: &Connection,
        repository: &RepositoryId,
        block: &BlockId,
    ) -> Result<u64, StoreError> {
        match self.get_options().plain_file_hooks {
            Some(_) => rows::delete_block(connection, repository, block),
            None => Ok(0),
        }
    }

    /// Returns `block`, if a plain file gives it.
    pub(super) fn read_plain_block(
        &self,
        repository: &RepositoryId,
        block: &BlockId,
    ) -> Result<Option<VerifiedBlock>, StoreError> {
        let row =
            self.read_plain_rows(|connection| rows::find_row(connection, repository, block))?;
        let Some((length, rows::Row { root, part, .. })) =
            row.and_then(|row| Some((row.length?, row)))
        else {
            return Ok(None);
        };
        let file = self.open_plain_file(repository, &root)?;
        let sealed = self.seal_part(repository, file.as_ref(), &part, length)?;
        if sealed.is_none() {
            self.check_plain_file(repository, &root)?;
        }
        Ok(sealed)
    }

    /// Returns whether some root of `repository` has or expects a plain file.
    pub fn has_plain_rows(&self, repository: &RepositoryId) -> Result<bool, StoreError> {
        self.read_plain_rows(|connection| rows::has_rows(connection, repository))
    }

    /// Fails unless the store's disk has `needed_bytes` above the reserve.
    fn require_space(&self, needed_bytes: u64) -> Result<(), StoreError> {
        self.measure_usable_bytes_at(self.get_directory(), needed_bytes)
            .map(drop)
    }

    /// Runs `query`, unless this store has no plain files. A relay on a full disk lacks their table.
    fn read_plain_rows<T: Default>(
        &self,
        query: impl FnOnce(&Connection) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        match self.get_options().plain_file_hooks {
            Some(_) => self.get_index().read(query),
            None => Ok(T::default()),
        }
    }

    /// Returns `None` if the file is gone, or unreadable.
    fn open_plain_file(
        &self,
        repository: &RepositoryId,
        root: &BlockId,
    ) -> Result<Option<File>, StoreError> {
        use io::ErrorKind::{NotFound, PermissionDenied};
        let directory = Directory::open(&self.get_plain_directory(repository));
        match directory.and_then(|directory| directory.open_file(&root.to_string())) {
            Err(error) if matches!(error.kind(), NotFound | PermissionDenied) => Ok(None),
            result => (result.map(|(file, _)| Some(file)))
                .with_path("open", &self.get_plain_path(repository, root)),
        }
    }

    /// Returns the block of `part`, unless `file` is absent or has other bytes there.
    fn seal_part(
        &self,
        repository: &RepositoryId,
        file: Option<&File>,
        part: &PlainPart,
        length: u64,
    ) -> Result<Option<VerifiedBlock>, StoreError> {
        let (Some(hooks), Some(file)) = (&self.get_options().plain_file_hooks, file) else {
            return Ok(None);
        };
        let mut chunk = vec![0; part.size.min(gannet_core::block::MAX_BLOCK_BYTES as u64) as usize];
        match file.read_exact_at(&mut chunk, part.offset) {
            Err(error)
                if is_media_error(&error) || error.kind() == io::ErrorKind::UnexpectedEof =>
            {
                Ok(None)
            }
            result => (result.map(|()| hooks.seal_chunk(&chunk, part, length)))
                .with_path("read a file in", &self.get_plain_directory(repository)),
        }
    }

    /// Calls `visit` with each block that the plain file of `root` still gives, and evicts `root` if it lacks any.
    /// That is no damage: power loss may have torn the file, and a relay holds the content.
    fn read_plain_file(
        &self,
        repository: &RepositoryId,
        root: &BlockId,
        visit: impl Fn(&VerifiedBlock) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (parts, mut lost_ids) = (self.list_plain_parts(repository, root)?, Vec::new());
        let file = self.open_plain_file(repository, root)?;
        for (part, length) in parts {
            match self.seal_part(repository, file.as_ref(), &part, length)? {
                Some(block) => visit(&block)?,
                None => lost_ids.push(part.id),
            }
        }
        if lost_ids.is_empty() {
            return Ok(());
        }
        self.forget_roots(repository, &[*root])?;
        // The rest of a download that power loss has torn need not be fetched again.
        self.get_index().write(|connection| {
            for id in &lost_ids {
                rows::set_length(connection, repository, id, None)?;
            }
            // Other roots may share the lost blocks.
            index::record_loss(connection, repository)
        })
    }

    /// Deletes the rows of `roots`, and then their files.
    fn remove_plain_files(
        &self,
        repository: &RepositoryId,
        roots: &[BlockId],
    ) -> Result<(), StoreError> {
        if roots.is_empty() {
            return Ok(());
        }
        self.get_index().write(|connection| {
            (roots.iter()).try_for_each(|root| rows::delete_root(connection, repository, root))
        })?;
        let mut has_removed = false;
        for root in roots {
            let path = self.get_plain_path(repository, root);
            match fs::remove_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result.with_path("remove", &path)?,
            }
            has_removed = true;
        }
        if has_removed {
            // Power loss must not bring back purged content.
            let directory = self.get_plain_directory(repository);
            vfs::sync_directory(&directory).with_path("sync", &directory)?;
        }
        Ok(())
    }
}
