//! Deletion, scrubbing and repair of blocks.

use std::{
    collections::{BTreeMap, HashSet},
    fs, io,
    path::Path,
    sync::atomic::Ordering::SeqCst,
};

use gannet_core::{BlockId, RepositoryId};
use gannet_sqlite::Database;
use rusqlite::OptionalExtension;

use super::{
    BlockStore, BlockStoreOptions, BlockUsage, INDEX_FILE_NAME,
    compaction::mark_sparse,
    discovery::{is_pack_name, list_file_names},
    dropped::erase_damaged_copies,
    index::{self, BlockRecord},
    pack::{Pack, has_header},
    sealed::{release_spooled_block, remove_sealed_block},
};
use crate::{StoreError, error::IoContext, transfer::registration::require_registration};

/// How many block ids a scrub lists at a time.
const SCRUB_PAGE_BLOCKS: usize = 256;

/// The result of checking blocks against their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScrubReport {
    /// The blocks that were read.
    pub checked: BlockUsage,
    /// The blocks that were damaged and are now dropped.
    pub damaged_blocks: Vec<(RepositoryId, BlockId)>,
    /// Whether the last block was reached, so that the next scrub starts over.
    pub is_pass_complete: bool,
}

/// The result of [`BlockStore::repair`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockRepairReport {
    /// Whether the index was corrupt and was rebuilt from the packs. Its other tables are then empty.
    pub is_index_rebuilt: bool,
    /// The blocks that are lost until a holder supplies them.
    pub dropped_blocks: Vec<(RepositoryId, BlockId)>,
    /// The intact blocks that were found in packs but not in the index.
    pub recovered_block_count: u64,
}

impl BlockStore {
    /// Deletes `blocks`, frees their disk space and returns what was removed.
    pub fn delete_blocks(
        &self,
        repository: &RepositoryId,
        blocks: &[BlockId],
    ) -> Result<BlockUsage, StoreError> {
        self.get_index().save_space_at_close();
        let mut removed = BlockUsage::default();
        let mut packs: BTreeMap<i64, (Pack, Vec<BlockRecord>)> = BTreeMap::new();
        self.write_repository(repository, |connection, number| {
            for block in blocks {
                erase_damaged_copies(connection, repository, block)?;
                let other_bytes = remove_sealed_block(connection, number, block)?
                    + self.remove_plain_block(connection, repository, block)?;
                removed.block_count += u64::from(other_bytes > 0);
                removed.byte_count += other_bytes;
                if self.get_options().is_spool {
                    let length = release_spooled_block(connection, (repository, number), block)?;
                    removed.block_count += u64::from(length.is_some());
                    removed.byte_count += length.unwrap_or(0);
                } else if let Some(location) = index::remove_block(connection, repository, block)? {
                    removed.block_count += 1;
                    removed.byte_count += location.record.length;
                    let (_, records) = packs
                        .entry(location.pack.number)
                        .or_insert((location.pack, Vec::new()));
                    records.push(location.record);
                }
            }
            // The holes follow this commit and are not flushed, so the compaction of a later purge must repeat them.
            (packs.values()).try_for_each(|(pack, _)| mark_sparse(connection, pack))?;
            match removed.block_count {
                0 => Ok(()),
                _ => index::record_loss(connection, repository),
            }
        })?;
        for (pack, records) in packs.values() {
            self.free_records(repository, pack, records)?;
        }
        if self.get_options().is_spool {
            self.free_released_records()?;
        }
        self.remove_unused_plain_files(repository)?;
        Ok(removed)
    }

    /// Checks about `byte_budget` bytes of blocks, from where the last scrub of any process stopped, and drops the damaged ones.
    pub fn scrub(&self, byte_budget: u64) -> Result<ScrubReport, StoreError> {
        let mut position = self.get_index().read(|connection| {
            let position =
                connection.query_row("SELECT repository, block FROM scrub_position", [], |row| {
                    Ok((RepositoryId(row.get(0)?), BlockId(row.get(1)?)))
                });
            Ok::<_, StoreError>(position.optional()?)
        })?;
        // One unreadable pack must not keep the later blocks from being checked.
        let log_error = |error| {
            tracing::warn!(%error, "the scrub skips a block");
            Ok(())
        };
        let report = self.check_blocks(&mut position, byte_budget, log_error)?;
        self.get_index().write(|connection| {
            match position {
                Some((repository, block)) => connection.execute(
                    "REPLACE INTO scrub_position VALUES (0, ?1, ?2)",
                    [repository.0, block.0],
                )?,
                None => connection.execute("DELETE FROM scrub_position", [])?,
            };
            Ok(report)
        })
    }

    /// Checks the index and every block, and drops the damaged blocks. A corrupt index is a [`StoreError::Damaged`].
    pub fn verify(&self) -> Result<ScrubReport, StoreError> {
        self.get_index().check_integrity()?;
        let mut report = self.check_blocks(&mut None, u64::MAX, Err)?;
        self.check_plain_files(&mut report).map(|()| report)
    }

    /// Drops every damaged block, indexes every intact block in the packs, and rebuilds the index if it is corrupt.
    ///
    /// It takes a directory because a damaged store may not open. Open handles stay usable.
    pub fn repair(
        directory: &Path,
        options: BlockStoreOptions,
    ) -> Result<BlockRepairReport, StoreError> {
        let mut report = BlockRepairReport::default();
        match Self::open(directory, options.clone())
            .and_then(|store| store.reconcile_index(&mut report))
        {
            Err(StoreError::Damaged { .. }) => {
                Database::reset(&directory.join(INDEX_FILE_NAME))?;
                report.is_index_rebuilt = true;
                Self::open(directory, options)?.reconcile_index(&mut report)?;
            }
            result => result?,
        }
        Ok(report)
    }

    /// As [`Self::repair`], for an intact index that is older than the packs.
    pub fn rescan_packs(&self) -> Result<(), StoreError> {
        self.reconcile_index(&mut BlockRepairReport::default())
    }

    fn reconcile_index(&self, report: &mut BlockRepairReport) -> Result<(), StoreError> {
        self.register_default_volume()?;
        self.0.volume_generation.fetch_add(1, SeqCst);
        report.dropped_blocks.extend(self.verify()?.damaged_blocks);
        self.get_index().write(|connection| {
            for repository in index::list_repositories(connection)? {
                let number = index::get_repository_number(connection, &repository)?;
                require_registration(connection, number)?;
            }
            index::recount_usage(connection)
        })?;
        self.index_packs().or_else(skip_read_only)?;
        // The gaps of a sparse pack hold erased blocks, but may also hold those of damaged index rows.
        let sparse_packs = self.list_sparse_packs()?;
        let mut damaged = HashSet::<_>::from_iter(report.dropped_blocks.iter().map(|(id, _)| *id));
        for repository in self.list_repositories()? {
            if !self.list_damaged_roots(&repository)?.is_empty() {
                damaged.insert(repository);
            }
        }
        for volume in self.list_volumes()? {
            if !volume.status.is_online {
                continue;
            }
            let names = list_file_names(&volume.status.path)?;
            for name in names.iter().filter(|name| is_pack_name(name)) {
                let pack = self.register_pack(&volume, name)?;
                let is_sparse = sparse_packs.iter().any(|(other, _)| *other == pack);
                let is_adopted = |id: &RepositoryId| !is_sparse || damaged.contains(id);
                self.rescan_pack(&pack, &is_adopted)
                    .or_else(skip_read_only)?;
            }
        }
        let mut lost_blocks = Vec::new();
        for (repository, block) in report.dropped_blocks.drain(..) {
            if !self.has_block(&repository, &block)? {
                lost_blocks.push((repository, block));
            }
        }
        report.dropped_blocks = lost_blocks;
        report.recovered_block_count += self.0.adopted_count.load(SeqCst);
        Ok(())
    }

    /// Applies [`Self::adopt_blocks`] to all of `pack`, unless a writer has it.
    fn rescan_pack(
        &self,
        pack: &Pack,
        is_adopted: &dyn Fn(&RepositoryId) -> bool,
    ) -> Result<(), StoreError> {
        let Some(lease) = self.try_lease_pack(pack)? else {
            return Ok(());
        };
        let metadata = lease.file.0.metadata().with_path("measure", &lease.path)?;
        self.adopt_blocks(&lease, 0..metadata.len(), is_adopted)?;
        drop(lease);
        self.delete_pack_if_empty(pack)
    }

    /// Rewrites the header of the intact `block` if that is damaged, unless a writer has its pack.
    fn check_header(&self, repository: &RepositoryId, block: &BlockId) -> Result<(), StoreError> {
        let find_location = || {
            (self.get_index()).read(|connection| index::find_block(connection, repository, block))
        };
        if let Some(location) = find_location()?
            && fs::File::open(self.get_pack_path(&location.pack))
                .is_ok_and(|file| !has_header(&file, repository, &location.record))
            && let Some(lease) = self.try_lease_pack(&location.pack)?
            && find_location()?.as_ref() == Some(&location)
        {
            self.require_header(&lease, repository, &location.record)?;
        }
        Ok(())
    }

    /// Reads blocks in index order after `position`, which it advances, and clears at the end of the index.
    fn check_blocks(
        &self,
        position: &mut Option<(RepositoryId, BlockId)>,
        byte_budget: u64,
        handle_error: fn(StoreError) -> Result<(), StoreError>,
    ) -> Result<ScrubReport, StoreError> {
        self.check_volumes()?;
        let mut report = ScrubReport::default();
        for repository in self.list_repositories()? {
            while position.is_none_or(|(current, _)| current <= repository) {
                let after =
                    position.and_then(|(current, block)| (current == repository).then_some(block));
                let page = self.list_blocks(&repository, after.as_ref(), SCRUB_PAGE_BLOCKS)?;
                // A page that does not advance can only come from a corrupt index.
                if page.last().is_none_or(|(last, _)| Some(*last) <= after) {
                    break;
                }
                for (block, length) in page {
                    if report.checked.byte_count >= byte_budget {
                        return Ok(report);
                    }
                    match self.read_block(&repository, &block) {
                        Err(StoreError::DamagedBlock { .. }) => {
                            report.damaged_blocks.push((repository, block))
                        }
                        Err(error) => handle_error(error)?,
                        Ok(_) => (self.check_header(&repository, &block))
                            .or_else(skip_read_only)
                            .or_else(handle_error)?,
                    }
                    report.checked.block_count += 1;
                    report.checked.byte_count += length;
                    *position = Some((repository, block));
                }
            }
        }
        *position = None;
        report.is_pass_complete = true;
        Ok(report)
    }
}

/// Logs `error` if its cause is a read-only volume, which still serves its indexed blocks, and returns any other.
fn skip_read_only(error: StoreError) -> Result<(), StoreError> {
    match &error {
        StoreError::Io { cause, .. } if cause.kind() == io::ErrorKind::ReadOnlyFilesystem => {
            tracing::warn!(%error, "skipped a pack on a read-only volume");
            Ok(())
        }
        _ => Err(error),
    }
}
