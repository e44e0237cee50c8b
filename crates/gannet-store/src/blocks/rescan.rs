//! Finds records outside the indexed ones of a pack that must not be freed.
//!
//! A relay rewrites a pack under its name, so after a restore the file and the index can be of different
//! generations, in which the same blocks have different offsets.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
};

use gannet_core::{BlockId, RepositoryId};
use rusqlite::Connection;

use super::{
    BlockStore,
    index::{self, BlockLocation, BlockRecord},
    pack::{PackLease, create_scanner, has_header, read_record},
    volume::VolumeStatus,
};
use crate::{StoreError, error::IoContext, transfer::registration::require_registration};

impl BlockStore {
    /// Indexes the whole leased pack again if a record in `range` contradicts the index.
    /// Returns whether the index changed.
    pub(super) fn reindex_on_mismatch(
        &self,
        lease: &PackLease,
        range: Range<u64>,
    ) -> Result<bool, StoreError> {
        if !self.has_layout_mismatch(lease, range)? {
            return Ok(false);
        }
        tracing::warn!(path = %lease.path.display(), "the block index has wrong offsets for this pack, which is indexed again");
        let mut records = HashMap::from([(lease.pack.number, Vec::new())]);
        self.collect_records(&mut records, &|| true)?;
        let mut misplaced: BTreeMap<RepositoryId, Vec<BlockLocation>> = BTreeMap::new();
        for (repository, record) in records.into_values().flatten() {
            if !has_header(&lease.file.0, &repository, &record) {
                let pack = lease.pack.clone();
                (misplaced.entry(repository).or_default()).push(BlockLocation { pack, record });
            }
        }
        // After a crash, the dropped records make the next compaction repeat this.
        for (repository, locations) in &misplaced {
            self.drop_damaged_blocks(repository, locations)?;
        }
        let metadata = lease.file.0.metadata().with_path("measure", &lease.path)?;
        let adopted_count = self.adopt_blocks(lease, 0..metadata.len(), &|_| true)?;
        Ok(adopted_count > 0 || !misplaced.is_empty())
    }

    /// Returns whether `range` has an unindexed record whose block the index expects at another offset
    /// of the leased pack, or that overlaps a dropped record. Damage to the file causes neither.
    fn has_layout_mismatch(
        &self,
        lease: &PackLease,
        range: Range<u64>,
    ) -> Result<bool, StoreError> {
        let dropped = self.list_dropped_records(&lease.pack)?;
        let dropped_ids =
            HashSet::<_>::from_iter(dropped.iter().map(|(id, record)| (*id, record.id)));
        let dropped_by_offset =
            BTreeMap::from_iter(dropped.iter().map(|(_, record)| (record.offset, *record)));
        let mut scanner = create_scanner(lease, range);
        while let Some((repository, record, _)) = read_record(&mut scanner, lease)? {
            let indexed = (self.get_index())
                .read(|connection| index::find_block(connection, &repository, &record.id))?
                .filter(|location| location.pack.number == lease.pack.number)
                .map(|location| location.record);
            if indexed == Some(record) || dropped_by_offset.get(&record.offset) == Some(&record) {
                continue;
            }
            let previous = dropped_by_offset.range(..record.get_end()).next_back();
            if indexed.is_some_and(|indexed| !has_header(&lease.file.0, &repository, &indexed))
                || (indexed.is_none() && dropped_ids.contains(&(repository, record.id)))
                || previous.is_some_and(|(_, previous)| previous.get_end() > record.offset)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Indexes each intact record in `gaps` of the leased pack whose block is indexed on an offline
    /// volume or is missing from a damaged root, and returns whether there was one. An erased block is neither.
    pub(super) fn adopt_superseded_copies(
        &self,
        lease: &PackLease,
        gaps: &[Range<u64>],
    ) -> Result<bool, StoreError> {
        let (volumes, missing) = (self.check_volumes()?, self.list_missing_blocks()?);
        let is_needed =
            |connection: &Connection, repository: &RepositoryId, block: &BlockId| match missing
                .contains(&(*repository, *block))
            {
                true => Ok(!index::has_block(connection, repository, block)?),
                false => index::is_offline(connection, repository, block),
            };
        if !may_need_copies(&volumes, &missing) {
            return Ok(false);
        }
        let mut copies: Vec<(RepositoryId, BlockRecord)> = Vec::new();
        for gap in gaps {
            let mut scanner = create_scanner(lease, gap.clone());
            while let Some((repository, record, bytes)) = read_record(&mut scanner, lease)? {
                if bytes.is_some()
                    && (self.get_index())
                        .read(|connection| is_needed(connection, &repository, &record.id))?
                {
                    copies.push((repository, record));
                }
            }
        }
        if copies.is_empty() {
            return Ok(false);
        }
        self.get_index().write(|connection| {
            for (repository, record) in &copies {
                // An erasure may have removed the row meanwhile.
                if is_needed(connection, repository, &record.id)? {
                    index::insert_blocks(connection, repository, &lease.pack, [record])?;
                    let number = index::get_repository_number(connection, repository)?;
                    require_registration(connection, number)?;
                }
            }
            Ok(true)
        })
    }

    /// Returns the blocks that are not held, and that are a damaged root or below its held manifests.
    pub(super) fn list_missing_blocks(
        &self,
    ) -> Result<HashSet<(RepositoryId, BlockId)>, StoreError> {
        let repositories: Vec<RepositoryId> = self.get_index().read(|connection| {
            let mut select = connection.prepare_cached(
                "SELECT id FROM block_repositories WHERE number IN (
                    SELECT repository FROM damaged_repositories UNION SELECT repository FROM wants WHERE is_repair)",
            )?;
            let rows = select.query_map([], |row| row.get(0).map(RepositoryId))?;
            Ok::<_, StoreError>(rows.collect::<Result<_, _>>()?)
        })?;
        let mut missing = HashSet::new();
        for repository in repositories {
            let mut reachable = crate::ReachableBlocks::default();
            for root in self.list_damaged_roots(&repository)? {
                self.collect_reachable(&repository, root, &mut reachable)?;
            }
            let blocks = Vec::from_iter(reachable.ids);
            for (block, is_held) in blocks.iter().zip(self.has_blocks(&repository, &blocks)?) {
                missing.extend((!is_held).then_some((repository, *block)));
            }
        }
        Ok(missing)
    }
}

/// Returns whether a block is `missing`, or indexed on one of `volumes` that is offline.
pub(super) fn may_need_copies(
    volumes: &[VolumeStatus],
    missing: &HashSet<(RepositoryId, BlockId)>,
) -> bool {
    !missing.is_empty()
        || (volumes.iter()).any(|volume| !volume.is_online && volume.usage.block_count > 0)
}
