//! Deletion, scrubbing and repair of blocks.

use std::{collections::BTreeMap, fs, path::Path};

use gannet_core::{BlockId, RepositoryId};
use gannet_sqlite::Database;
use rusqlite::OptionalExtension;

use super::{
    BlockStore, BlockStoreOptions, BlockUsage, INDEX_FILE_NAME,
    index::{self, BlockRecord},
    pack::{PACK_EXTENSION, Pack},
};
use crate::{StoreError, error::IoContext};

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
        let mut removed = BlockUsage::default();
        let mut packs: BTreeMap<i64, (Pack, Vec<BlockRecord>)> = BTreeMap::new();
        self.get_index().write(|connection| {
            for block in blocks {
                if let Some(location) = index::remove_block(connection, repository, block)? {
                    removed.block_count += 1;
                    removed.byte_count += location.record.length;
                    let (_, records) = packs
                        .entry(location.pack.number)
                        .or_insert((location.pack, Vec::new()));
                    records.push(location.record);
                }
            }
            match removed.block_count {
                0 => Ok(()),
                _ => index::record_loss(connection, repository),
            }
        })?;
        for (pack, records) in packs.values() {
            self.free_records(repository, pack, records)?;
        }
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
        let report = self.check_blocks(&mut position, byte_budget)?;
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
        self.check_blocks(&mut None, u64::MAX)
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

    fn reconcile_index(&self, report: &mut BlockRepairReport) -> Result<(), StoreError> {
        self.register_default_volume()?;
        report.dropped_blocks.extend(self.verify()?.damaged_blocks);
        self.get_index().write(index::recount_usage)?;
        for volume in self
            .list_volumes()?
            .iter()
            .filter(|volume| volume.status.is_online)
        {
            let path = &volume.status.path;
            for entry in fs::read_dir(path).with_path("list", path)? {
                let name = entry
                    .with_path("list", path)?
                    .file_name()
                    .to_string_lossy()
                    .into_owned();
                if Path::new(&name)
                    .extension()
                    .is_none_or(|extension| extension != PACK_EXTENSION)
                {
                    continue;
                }
                let pack = self.register_pack(volume, &name)?;
                if let Some(lease) = self.try_lease_pack(&pack)? {
                    let length = lease
                        .file
                        .0
                        .metadata()
                        .with_path("measure", &lease.path)?
                        .len();
                    report.recovered_block_count += self.adopt_blocks(&lease, 0..length)?;
                    drop(lease);
                    // A pack that was in use was not scanned, so the index may lack its blocks.
                    self.delete_pack_if_empty(&pack)?;
                }
            }
        }
        let mut lost_blocks = Vec::new();
        for (repository, block) in report.dropped_blocks.drain(..) {
            if !self.has_block(&repository, &block)? {
                lost_blocks.push((repository, block));
            }
        }
        report.dropped_blocks = lost_blocks;
        Ok(())
    }

    /// Reads blocks in index order after `position`, which it advances, and clears at the end of the index.
    fn check_blocks(
        &self,
        position: &mut Option<(RepositoryId, BlockId)>,
        byte_budget: u64,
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
                        result => drop(result?),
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
