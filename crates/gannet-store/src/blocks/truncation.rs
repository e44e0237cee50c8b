//! Finds packs that are missing or shorter than the index says, and drops the blocks that they lack.
//! Until then the store would acknowledge those blocks as held.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    sync::atomic::Ordering::Relaxed,
};

use gannet_core::{BlockId, RepositoryId};
use rusqlite::Connection;

use super::{
    BlockStore, index,
    pack::{BLOCK_HEADER_BYTES, Pack},
};
use crate::{StoreError, error::IoContext};

/// The packs that one [`BlockStore::check_packs`] measures: about 1 TiB.
const CHECKED_PACK_COUNT: usize = 1024;
/// The most blocks that one transaction drops.
const MAX_DROPPED_BLOCKS: usize = 16_384;

/// The file length of each truncated pack, by its number.
type FileLengths = BTreeMap<i64, u64>;
/// A key of the `blocks` table.
type BlockKey = (i64, Vec<u8>);

impl BlockStore {
    /// Drops the blocks that are beyond the end of their pack's file, or whose pack is gone.
    ///
    /// Opening the store does this for the newest 1,024 packs. Each call takes the next older ones, in a cycle.
    pub fn check_packs(&self) -> Result<(), StoreError> {
        let mut cursor = self.0.pack_check_cursor.lock();
        let packs: Vec<(Pack, u64)> = self.get_index().read(|connection| {
            let mut statement = connection.prepare_cached(
                "SELECT p.number, p.volume, v.path, p.name, max(p.length, 0) FROM packs p CROSS JOIN volumes v ON v.number = p.volume
                 WHERE p.number < ?1 AND v.is_online ORDER BY p.number DESC",
            )?;
            let rows = statement.query_map([cursor.unwrap_or(i64::MAX)], |row| {
                Ok((Pack::from_row(row)?, row.get(4)?))
            })?;
            Ok::<_, StoreError>(rows.take(CHECKED_PACK_COUNT).collect::<Result<_, _>>()?)
        })?;
        *cursor = (packs.get(CHECKED_PACK_COUNT - 1)).map(|(pack, _)| pack.number);
        self.scan_truncated_packs(packs)
    }

    /// Scans those of `packs` that are shorter than their given indexed length, and drops the blocks that they lack.
    pub(super) fn scan_truncated_packs(&self, packs: Vec<(Pack, u64)>) -> Result<(), StoreError> {
        let (mut truncated, mut unscanned_numbers) = (Vec::new(), Vec::new());
        for (pack, indexed_length) in packs {
            let file_length = self.measure_pack(&pack)?;
            if file_length >= indexed_length {
                continue;
            }
            // Once the index has the file's length, nothing would find the erased blocks of an older copy.
            let adopt = |lease: Option<_>| lease.map(|mut lease| self.adopt_tail(&mut lease));
            if file_length > 0
                && let Err(error) =
                    (self.try_lease_pack(&pack)).and_then(|lease| adopt(lease).transpose())
            {
                tracing::warn!(%error, "cannot scan a truncated pack");
                unscanned_numbers.push(pack.number);
            }
            truncated.push(pack);
        }
        self.drop_truncated_blocks(&truncated, &unscanned_numbers)
    }

    /// Drops the blocks that the files of `packs` lack. If there are any, it reads the whole index,
    /// and those packs take no further commit, so that their files can still be restored.
    /// The packs with `unscanned_numbers` keep their indexed length, so that the next check scans them.
    pub(super) fn drop_truncated_blocks(
        &self,
        packs: &[Pack],
        unscanned_numbers: &[i64],
    ) -> Result<(), StoreError> {
        let _exclusive = self.0.truncation_lock.lock();
        let mut file_lengths = FileLengths::new();
        for pack in packs {
            // The index is read first, because a concurrent commit extends it only after the file.
            let indexed_length = self.get_indexed_length(pack)?.unwrap_or(0);
            let file_length = self.measure_pack(pack)?;
            // The blocks of an offline volume stay indexed, since it may return.
            if file_length < indexed_length && self.is_volume_online(pack.volume)? {
                let path = self.get_pack_path(pack);
                tracing::warn!(path = %path.display(), file_length, indexed_length, "pack is missing or truncated; if you restore it, run a repair");
                file_lengths.insert(pack.number, file_length);
            }
        }
        let mut cursor = (!file_lengths.is_empty()).then(|| (i64::MIN, Vec::new()));
        while let Some(after) = cursor {
            let blocks;
            (blocks, cursor) = self
                .get_index()
                .read(|connection| list_truncated_blocks(connection, &file_lengths, after))?;
            self.get_index().write(|connection| {
                drop_blocks(connection, &file_lengths, &blocks)?;
                for (number, length) in file_lengths.iter().filter(|_| cursor.is_none()) {
                    connection.execute(
                        "UPDATE packs SET length = coalesce(?2, length), is_full = 1 WHERE number = ?1",
                        (number, (!unscanned_numbers.contains(number)).then_some(length)),
                    )?;
                }
                Ok::<_, StoreError>(())
            })?;
            (self.0.damaged_block_count).fetch_add(blocks.len() as u64, Relaxed);
        }
        Ok(())
    }

    /// Returns the length of the file of `pack`, which is 0 if it is absent.
    fn measure_pack(&self, pack: &Pack) -> Result<u64, StoreError> {
        let path = self.get_pack_path(pack);
        match fs::metadata(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            metadata => Ok(metadata.with_path("measure", &path)?.len()),
        }
    }

    fn is_volume_online(&self, number: i64) -> Result<bool, StoreError> {
        self.check_volumes()?;
        let mut volumes = self.list_volumes()?.into_iter();
        Ok(volumes.any(|volume| volume.number == number && volume.status.is_online))
    }
}

/// Lists blocks with keys above `after` that end beyond `file_lengths`. Also returns where to continue.
#[expect(clippy::type_complexity)]
fn list_truncated_blocks(
    connection: &Connection,
    file_lengths: &FileLengths,
    after: BlockKey,
) -> Result<(Vec<(RepositoryId, BlockId)>, Option<BlockKey>), StoreError> {
    let mut statement = connection.prepare(
        "SELECT b.pack, b.offset + b.length, r.id, b.id, b.repository
         FROM blocks b CROSS JOIN block_repositories r ON r.number = b.repository
         WHERE (b.repository, b.id) > (?1, ?2) ORDER BY b.repository, b.id",
    )?;
    let (mut rows, mut blocks) = (statement.query(after)?, Vec::new());
    while let Some(row) = rows.next()? {
        if let Some(file_length) = file_lengths.get(&row.get(0)?)
            && row.get::<_, u64>(1)? + BLOCK_HEADER_BYTES > *file_length
        {
            blocks.push((RepositoryId(row.get(2)?), BlockId(row.get(3)?)));
            if blocks.len() == MAX_DROPPED_BLOCKS {
                return Ok((blocks, Some((row.get(4)?, row.get(3)?))));
            }
        }
    }
    Ok((blocks, None))
}

/// Drops those of `blocks` that have not been stored in an intact pack since they were listed.
fn drop_blocks(
    connection: &Connection,
    file_lengths: &FileLengths,
    blocks: &[(RepositoryId, BlockId)],
) -> Result<(), StoreError> {
    let mut repositories = BTreeSet::new();
    for (repository, block) in blocks {
        let location = index::find_block(connection, repository, block)?;
        if location.is_some_and(|location| file_lengths.contains_key(&location.pack.number)) {
            index::remove_block(connection, repository, block)?;
            repositories.insert(repository);
        }
    }
    (repositories.into_iter()).try_for_each(|repository| index::record_loss(connection, repository))
}
