//! The index of a relay's sealed packs: immutable objects of one repository, on a volume or in a bucket.
//! `gannet-sealer` writes and reads them. A device's tables stay empty.
//!
//! A block can have a row in the spool, which is the `blocks` table, and rows in several sealed packs.
//! Each stored copy has a row until it is erased or replaced, so a pack with fewer rows than entries
//! has bytes to remove. The index also has every sealed manifest, so no walk of a tree reads a pack.

mod copies;
mod manifests;
mod moves;
mod spool;

use std::path::PathBuf;

pub use super::volume::OnlineVolume;
pub(super) use copies::COPY_UPGRADE;
use gannet_core::{BlockId, RepositoryId};
pub(crate) use manifests::read_sealed_header;
pub(crate) use moves::remove_sealed_block;
pub use moves::{PackOrigin, SealedEntry};
use rusqlite::{Connection, OptionalExtension, Params, Row};
pub(crate) use spool::release_spooled_block;
pub use spool::{SpoolPlan, SpooledRepository};

use super::{BlockStore, index};
use crate::StoreError;

/// Adds the tables of sealed packs. A pack has its row before a catalog lists it, and until it is deleted.
/// A lost block was unreadable, and does not count as held. `released_records` has the records of the
/// spool that are sealed or erased, until their space is freed.
pub(super) const SEALED_UPGRADE: &str = "
    CREATE TABLE sealed_packs (
        number INTEGER PRIMARY KEY AUTOINCREMENT, repository INTEGER NOT NULL, volume INTEGER NOT NULL,
        object INTEGER NOT NULL, length INTEGER NOT NULL, trailer_length INTEGER NOT NULL,
        tail_offset INTEGER NOT NULL, entry_count INTEGER NOT NULL,
        row_count INTEGER NOT NULL DEFAULT 0, lost_count INTEGER NOT NULL DEFAULT 0,
        byte_count INTEGER NOT NULL DEFAULT 0, has_duplicates INTEGER NOT NULL DEFAULT 0,
        UNIQUE (repository, volume, object));
    CREATE INDEX outdated_packs ON sealed_packs (repository) WHERE row_count < entry_count OR has_duplicates;
    CREATE TABLE sealed_blocks (
        repository INTEGER NOT NULL, id BLOB NOT NULL, pack INTEGER NOT NULL, offset INTEGER NOT NULL,
        length INTEGER NOT NULL, is_lost INTEGER NOT NULL, PRIMARY KEY (repository, id, pack)) WITHOUT ROWID;
    CREATE TABLE sealed_manifests (
        repository INTEGER NOT NULL, id BLOB NOT NULL, checksum INTEGER NOT NULL, prefix BLOB NOT NULL,
        UNIQUE (repository, id));
    CREATE TABLE sealed_usage (
        repository INTEGER NOT NULL, volume INTEGER NOT NULL, byte_count INTEGER NOT NULL,
        PRIMARY KEY (repository, volume)) WITHOUT ROWID;
    CREATE TABLE spool_cursors (repository INTEGER PRIMARY KEY, since_s INTEGER, root_sequence INTEGER NOT NULL DEFAULT 0);
    CREATE TABLE released_records (
        pack INTEGER NOT NULL, offset INTEGER NOT NULL, repository INTEGER NOT NULL, id BLOB NOT NULL,
        length INTEGER NOT NULL, PRIMARY KEY (pack, offset)) WITHOUT ROWID;
    CREATE TABLE sealed_scrub_position (only_row INTEGER PRIMARY KEY, pack INTEGER NOT NULL);
    CREATE TABLE loaded_volumes (volume INTEGER PRIMARY KEY);
";

/// Adds the generation of the bucket's catalog whose packs the index has.
pub(super) const GENERATION_UPGRADE: &str =
    "CREATE TABLE bucket_generation (only_row INTEGER PRIMARY KEY, generation INTEGER NOT NULL);";

/// The row of `volumes` that stands for the bucket. It is always online.
pub const BUCKET_VOLUME: i64 = 0;

/// Selects what [`SealedPack::from_row`] reads, then `$columns`, from `$tables`, which include `sealed_packs p`.
macro_rules! select_packs {
    ($columns:literal, $tables:literal, $condition:literal) => {
        concat!(
            "SELECT p.number, r.id, p.volume, p.object, p.length, p.tail_offset, p.entry_count, p.row_count,
                p.lost_count, p.byte_count, p.has_duplicates, p.trailer_length",
            $columns,
            " FROM ",
            $tables,
            " CROSS JOIN volumes v ON v.number = p.volume WHERE v.is_online AND ",
            $condition
        )
    };
}

/// A sealed pack, as the index has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SealedPack {
    /// Its key in the index, which is never reused.
    pub number: i64,
    /// The repository of all its blocks.
    pub repository: RepositoryId,
    /// The number of its volume or bucket.
    pub volume: i64,
    /// The number of its object there.
    pub object: u64,
    /// The length of the object.
    pub length: u64,
    /// The length of its trailer.
    pub trailer_length: u64,
    /// The offset of its manifests and deltas, which follow its data blocks.
    pub tail_offset: u64,
    /// The blocks in the object, or 0 while it is being loaded.
    pub entry_count: u64,
    /// The blocks that the index has in it, including the lost ones.
    pub row_count: u64,
    /// The blocks that were unreadable.
    pub lost_count: u64,
    /// The total length of the blocks that count as held.
    pub byte_count: u64,
    /// Whether another pack may have some of its blocks.
    pub has_duplicates: bool,
}

/// Where a sealed block is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SealedLocation {
    /// The pack.
    pub pack: SealedPack,
    /// The offset of the block's bytes.
    pub offset: u64,
    /// Their length.
    pub length: u64,
}

impl SealedPack {
    /// Returns whether the object has blocks that were erased or moved, or was never completed.
    pub fn has_garbage(&self) -> bool {
        self.row_count < self.entry_count
    }

    fn from_row(row: &Row) -> rusqlite::Result<Self> {
        Ok(Self {
            number: row.get(0)?,
            repository: RepositoryId(row.get(1)?),
            volume: row.get(2)?,
            object: row.get(3)?,
            length: row.get(4)?,
            tail_offset: row.get(5)?,
            entry_count: row.get(6)?,
            row_count: row.get(7)?,
            lost_count: row.get(8)?,
            byte_count: row.get(9)?,
            has_duplicates: row.get(10)?,
            trailer_length: row.get(11)?,
        })
    }
}

impl BlockStore {
    /// Returns, for each of `blocks`, where it is sealed, or `None` if it is not or if reading it needs no
    /// sealed pack, because the spool or the index has its bytes.
    pub fn find_sealed_blocks(
        &self,
        blocks: impl IntoIterator<Item = (RepositoryId, BlockId)>,
    ) -> Result<Vec<Option<SealedLocation>>, StoreError> {
        self.get_index().read(|connection| {
            let find_location = |(repository, block)| {
                let Some(location) = find_sealed_block(connection, &repository, &block)? else {
                    return Ok(None);
                };
                let is_local = index::find_block(connection, &repository, &block)?.is_some()
                    || manifests::read_whole_manifest(connection, &location, &block)?.is_some();
                Ok((!is_local).then_some(location))
            };
            blocks.into_iter().map(find_location).collect()
        })
    }

    /// Returns the blocks of `repository`, spooled or sealed, held or not, in any order and possibly repeated.
    pub fn list_all_blocks(&self, repository: &RepositoryId) -> Result<Vec<BlockId>, StoreError> {
        let select = "SELECT b.id FROM block_repositories r CROSS JOIN blocks b ON b.repository = r.number WHERE r.id = ?1
            UNION ALL SELECT b.id FROM block_repositories r CROSS JOIN sealed_blocks b ON b.repository = r.number WHERE r.id = ?1";
        self.query_rows(select, [&repository.0], |row| row.get(0).map(BlockId))
    }

    /// Returns the packs of `repository` on online volumes, oldest first.
    pub fn list_sealed_packs(
        &self,
        repository: &RepositoryId,
    ) -> Result<Vec<SealedPack>, StoreError> {
        let select = select_packs!(
            "",
            "block_repositories r CROSS JOIN sealed_packs p ON p.repository = r.number",
            "r.id = ?1 ORDER BY p.number"
        );
        self.query_rows(select, [&repository.0], SealedPack::from_row)
    }

    /// Returns the packs on online volumes that have both lost blocks and held ones.
    pub fn list_damaged_packs(&self) -> Result<Vec<SealedPack>, StoreError> {
        let select = select_packs!(
            "",
            "sealed_packs p CROSS JOIN block_repositories r ON r.number = p.repository",
            "p.lost_count > 0 AND p.lost_count < p.row_count"
        );
        self.query_rows(select, [], SealedPack::from_row)
    }

    /// Returns the pack that the scrub reads next, which is not in the bucket, and records that.
    /// After the last one it returns `None`, and starts over.
    pub fn take_next_scrubbed_pack(&self) -> Result<Option<SealedPack>, StoreError> {
        let select = select_packs!(
            "",
            "sealed_packs p CROSS JOIN block_repositories r ON r.number = p.repository",
            "p.number > (SELECT ifnull(max(pack), 0) FROM sealed_scrub_position)
             AND p.volume != ?1 AND p.row_count > 0 ORDER BY p.number LIMIT 1"
        );
        let pack = (self.query_rows(select, [BUCKET_VOLUME], SealedPack::from_row)?).pop();
        self.get_index().write(|connection| {
            match pack {
                Some(pack) => connection.execute(
                    "REPLACE INTO sealed_scrub_position VALUES (0, ?1)",
                    [pack.number],
                )?,
                None => connection.execute("DELETE FROM sealed_scrub_position WHERE true", [])?,
            };
            Ok(pack)
        })
    }

    /// Returns the directory of `volume`, if it was online at the last check.
    pub fn find_volume_path(&self, volume: i64) -> Result<Option<PathBuf>, StoreError> {
        let select = "SELECT path FROM volumes WHERE number = ?1 AND is_online";
        let path: Option<String> = self.query_rows(select, [volume], |row| row.get(0))?.pop();
        Ok(path.map(|path| self.get_directory().join(path)))
    }

    /// Returns the repositories that have a pack with garbage or duplicates on an online volume.
    pub fn list_outdated_repositories(&self) -> Result<Vec<RepositoryId>, StoreError> {
        let select = "SELECT id FROM block_repositories WHERE number IN (
            SELECT repository FROM sealed_packs p INDEXED BY outdated_packs CROSS JOIN volumes v ON v.number = p.volume
            WHERE (row_count < entry_count OR has_duplicates) AND v.is_online)";
        self.query_rows(select, [], |row| row.get(0).map(RepositoryId))
    }

    /// Returns the bytes of the sealed blocks of each repository on each online volume that has any.
    pub fn list_sealed_usage(&self) -> Result<Vec<(RepositoryId, i64, u64)>, StoreError> {
        let select = "SELECT r.id, u.volume, u.byte_count FROM sealed_usage u
            CROSS JOIN block_repositories r ON r.number = u.repository
            CROSS JOIN volumes v ON v.number = u.volume WHERE v.is_online AND u.byte_count > 0";
        self.query_rows(select, [], |row| {
            Ok((RepositoryId(row.get(0)?), row.get(1)?, row.get(2)?))
        })
    }

    /// Returns, for each of `blocks`, whether the index has it in `pack`, lost or not.
    pub fn has_pack_rows(
        &self,
        pack: &SealedPack,
        blocks: &[BlockId],
    ) -> Result<Vec<bool>, StoreError> {
        self.read_repository(&pack.repository, |connection, number| {
            let mut select = connection.prepare_cached(
                "SELECT 1 FROM sealed_blocks WHERE repository = ?1 AND id = ?2 AND pack = ?3",
            )?;
            (blocks.iter())
                .map(|block| Ok(select.exists((number, &block.0, pack.number))?))
                .collect()
        })
    }

    /// Returns the blocks that the index has in `pack`, with their offsets and lengths, in the pack's order.
    /// It reads all rows of the repository, so it is only for a pack whose trailer is unreadable.
    pub fn list_pack_rows(
        &self,
        pack: &SealedPack,
    ) -> Result<Vec<(BlockId, u64, u64)>, StoreError> {
        let select = "SELECT b.id, abs(offset), abs(length) FROM block_repositories r
            CROSS JOIN sealed_blocks b ON b.repository = r.number WHERE r.id = ?1 AND pack = ?2 ORDER BY offset";
        self.query_rows(select, (&pack.repository.0, pack.number), |row| {
            Ok((BlockId(row.get(0)?), row.get(1)?, row.get(2)?))
        })
    }

    /// Returns whether [`Self::mark_volume_loaded`] was called for `volume` on this index.
    pub fn is_volume_loaded(&self, volume: i64) -> Result<bool, StoreError> {
        let select = "SELECT 1 FROM loaded_volumes WHERE volume = ?1";
        Ok(!self.query_rows(select, [volume], |_| Ok(()))?.is_empty())
    }

    /// Records that the index has all sealed packs of `volume`.
    pub fn mark_volume_loaded(&self, volume: i64) -> Result<(), StoreError> {
        self.get_index().write(|connection| {
            connection.execute("INSERT OR IGNORE INTO loaded_volumes VALUES (?1)", [volume])?;
            Ok(())
        })
    }

    /// Returns the value of the last [`Self::set_bucket_generation`] on this index, or 0.
    pub fn get_bucket_generation(&self) -> Result<u64, StoreError> {
        let select = "SELECT generation FROM bucket_generation";
        Ok((self.query_rows(select, [], |row| row.get(0))?.pop()).unwrap_or(0))
    }

    /// Records that the index has the packs that the bucket's catalog listed at `generation`.
    pub fn set_bucket_generation(&self, generation: u64) -> Result<(), StoreError> {
        self.get_index().write(|connection| {
            connection.execute(
                "REPLACE INTO bucket_generation VALUES (0, ?1)",
                [generation],
            )?;
            Ok(())
        })
    }

    fn query_rows<T>(
        &self,
        select: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>, StoreError> {
        self.get_index().read(|connection| {
            let mut statement = connection.prepare_cached(select)?;
            let rows = statement.query_map(parameters, read_row)?;
            Ok(rows.collect::<Result<_, _>>()?)
        })
    }
}

/// Finds a copy that counts as held.
fn find_sealed_block(
    connection: &Connection,
    repository: &RepositoryId,
    block: &BlockId,
) -> Result<Option<SealedLocation>, StoreError> {
    let mut select = connection.prepare_cached(select_packs!(
        ", abs(b.offset), abs(b.length)",
        "block_repositories r CROSS JOIN sealed_blocks b ON b.repository = r.number
         CROSS JOIN sealed_packs p ON p.number = b.pack",
        "r.id = ?1 AND b.id = ?2 AND NOT b.is_lost"
    ))?;
    let location = select.query_row((&repository.0, &block.0), |row| {
        Ok(SealedLocation {
            pack: SealedPack::from_row(row)?,
            offset: row.get(12)?,
            length: row.get(13)?,
        })
    });
    Ok(location.optional()?)
}
