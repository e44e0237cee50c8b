//! The transactions that add, lose and remove sealed blocks.

use std::{cmp::Reverse, collections::BTreeMap, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use gannet_core::{BlockId, RepositoryId, block::VerifiedBlock};
use rusqlite::{Connection, params};

use super::{
    BUCKET_VOLUME, SealedPack,
    copies::mark_copies_outdated,
    manifests::{delete_unused_prefix, insert_prefix, select_prefix},
    spool::release_spooled_block,
};
use crate::{
    BlockStore, StoreError,
    blocks::index::{add_volume_usage, get_repository_number},
    transfer::{mark_damaged, registration::require_registration, withdrawn::MAX_CHANGED_ROWS},
};

/// The most rows that one transaction inserts, which bounds the delay of other writers.
pub(super) const MAX_INSERTED_ROWS: usize = 4096;

/// A block of a sealed pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealedEntry {
    id: BlockId,
    offset: u64,
    length: u64,
    prefix: Option<Bytes>,
    is_lost: bool,
}

/// Why a pack enters the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PackOrigin {
    /// This relay wrote it from blocks that the index had. It replaces their other copies, and a block that
    /// was erased meanwhile stays erased.
    Written,
    /// A catalog lists it. It adds the blocks that are not held in another sealed pack.
    Loaded,
}

/// A row of `sealed_blocks`.
struct StoredCopy {
    pack: i64,
    volume: i64,
    length: i64,
    is_lost: bool,
    is_online: bool,
}

impl SealedEntry {
    /// Describes `block` at `offset`.
    pub fn from_block(block: &VerifiedBlock, offset: u64) -> Self {
        Self {
            prefix: select_prefix(block),
            ..Self::for_data_block(block.get_id(), offset, block.as_bytes().len() as u64)
        }
    }

    /// Describes a block without children, which need not be read.
    pub fn for_data_block(id: BlockId, offset: u64, length: u64) -> Self {
        Self {
            id,
            offset,
            length,
            prefix: None,
            is_lost: false,
        }
    }

    /// Describes a block whose bytes do not match `id`.
    pub fn for_lost_block(id: BlockId, offset: u64, length: u64) -> Self {
        Self {
            is_lost: true,
            ..Self::for_data_block(id, offset, length)
        }
    }
}

impl StoredCopy {
    fn is_held(&self) -> bool {
        self.is_online && !self.is_lost
    }
}

impl BlockStore {
    /// Adds a row for each of `packs` that has none, and sets their numbers. A written pack needs it before a
    /// catalog lists it. Until [`Self::commit_sealed_packs`] it is all garbage, so a crash leaves nothing behind.
    pub fn begin_sealed_packs<'a>(
        &self,
        packs: impl IntoIterator<Item = &'a mut SealedPack>,
    ) -> Result<(), StoreError> {
        self.get_index().write(|connection| {
            connection
                .prepare_cached(
                    "INSERT OR IGNORE INTO volumes (number, marker, path, is_online) VALUES (?1, 'bucket', '', 1)",
                )?
                .execute([BUCKET_VOLUME])?;
            let mut insert = connection.prepare_cached(
                "INSERT INTO sealed_packs (repository, volume, object, length, trailer_length, tail_offset, entry_count)
                 VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT DO UPDATE SET entry_count = ?7 RETURNING number",
            )?;
            for pack in packs {
                let row = params![
                    get_repository_number(connection, &pack.repository)?,
                    pack.volume,
                    pack.object,
                    pack.length,
                    pack.trailer_length,
                    pack.tail_offset,
                    pack.entry_count
                ];
                pack.number = insert.query_row(row, |row| row.get(0))?;
            }
            Ok(())
        })
    }

    /// Indexes the durable `packs` of `repository`, each given with all its blocks, in several transactions.
    /// A loaded pack has begun with an entry count of 0, so that an interruption does not make the rest garbage.
    /// `wait_for_turn` is called before each transaction.
    pub fn commit_sealed_packs(
        &self,
        repository: &RepositoryId,
        packs: &[(SealedPack, Vec<SealedEntry>)],
        origin: PackOrigin,
        wait_for_turn: &dyn Fn(),
    ) -> Result<(), StoreError> {
        let rows = (packs.iter())
            .flat_map(|(pack, entries)| entries.iter().map(move |entry| (entry, pack)));
        let mut rows = Vec::from_iter(rows);
        // In key order, each page of the index is written once. Of two copies, the newer pack has less garbage.
        rows.sort_unstable_by_key(|(entry, pack)| (&entry.id, Reverse(pack.object)));
        let mut pages = rows.chunks(MAX_INSERTED_ROWS).peekable();
        while let Some(page) = pages.next() {
            wait_for_turn();
            self.write_repository(repository, |connection, number| {
                if !self.get_refused_repositories().read().contains(repository) {
                    insert_entries(connection, (repository, number), page, origin)?;
                }
                if origin == PackOrigin::Loaded {
                    require_registration(connection, number)?;
                    let mut update = connection.prepare_cached(
                        "UPDATE sealed_packs SET entry_count = ?2 WHERE number = ?1",
                    )?;
                    for (pack, entries) in packs.iter().filter(|_| pages.peek().is_none()) {
                        update.execute((pack.number, entries.len()))?;
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Stops counting `blocks` of `pack` as held, because their bytes are missing or damaged.
    pub fn lose_sealed_blocks(
        &self,
        pack: &SealedPack,
        blocks: &[BlockId],
    ) -> Result<(), StoreError> {
        self.update_copies(pack, blocks, |connection, number, block, copy, counts| {
            if !copy.is_lost {
                toggle_lost(connection, number, block, copy, counts)?;
                mark_damaged(connection, number)?;
                self.0.damaged_block_count.fetch_add(1, Relaxed);
            }
            Ok(())
        })
    }

    /// Counts the lost ones among `blocks` of `pack` as held again, since they were read intact.
    pub fn restore_sealed_blocks(
        &self,
        pack: &SealedPack,
        blocks: &[VerifiedBlock],
    ) -> Result<(), StoreError> {
        self.write_repository(&pack.repository, |connection, number| {
            let mut counts = PackCounts::default();
            for block in blocks {
                let id = block.get_id();
                let copies = list_copies(connection, number, &id)?;
                let Some(copy) = copies.iter().find(|copy| copy.pack == pack.number) else {
                    continue;
                };
                if let Some(prefix) = select_prefix(block) {
                    insert_prefix(connection, number, &id, &prefix)?;
                }
                if copy.is_lost {
                    toggle_lost(connection, number, &id, copy, &mut counts)?;
                    require_registration(connection, number)?;
                }
                if copies.len() > 1 {
                    set_duplicates(connection, pack.number, true)?;
                }
            }
            counts.store(connection, number)
        })
    }

    /// Removes the rows of the lost ones among `blocks` of `pack`, so that the pack can be deleted.
    pub fn remove_lost_blocks(
        &self,
        pack: &SealedPack,
        blocks: &[BlockId],
    ) -> Result<(), StoreError> {
        self.update_copies(pack, blocks, |connection, number, block, copy, counts| {
            if copy.is_lost {
                delete_row(connection, number, block, copy, counts)?;
                delete_unused_prefix(connection, number, block)?;
            }
            Ok(())
        })
    }

    /// Makes the blocks of `pack` garbage that another pack holds. It keeps them all while a lost one is
    /// not held elsewhere, since a rewrite would end the chance of reading that again.
    pub fn remove_duplicates(&self, pack: &SealedPack) -> Result<(), StoreError> {
        let rows = self.list_pack_rows(pack)?;
        self.write_repository(&pack.repository, |connection, number| {
            set_duplicates(connection, pack.number, false)?;
            let mut duplicates = Vec::new();
            for (block, ..) in &rows {
                let (own, others): (Vec<_>, Vec<_>) = (list_copies(connection, number, block)?)
                    .into_iter()
                    .partition(|copy| copy.pack == pack.number);
                if others.iter().any(StoredCopy::is_held) {
                    duplicates.extend(own.into_iter().map(|copy| (block, copy)));
                } else if own.iter().any(|copy| copy.is_lost) {
                    return Ok(());
                } else {
                    for other in others.iter().filter(|other| !other.is_online) {
                        set_duplicates(connection, other.pack, true)?;
                    }
                }
            }
            let mut counts = PackCounts::default();
            for (block, copy) in duplicates {
                delete_row(connection, number, block, &copy, &mut counts)?;
            }
            counts.store(connection, number)
        })
    }

    /// Makes `pack` count as having garbage, so that it is written again.
    pub fn request_rewrite(&self, pack: &SealedPack) -> Result<(), StoreError> {
        self.get_index().write(|connection| {
            let update = "UPDATE sealed_packs SET entry_count = entry_count + 1 WHERE number = ?1 AND entry_count > 0";
            Ok(_ = connection.execute(update, [pack.number])?)
        })
    }

    /// Fails unless it is durable that `packs` have no blocks, which must precede their deletion. A failed commit
    /// that gave them blocks can still take effect at the next start, until a later one has overwritten it.
    pub fn confirm_empty_packs(&self, packs: &[SealedPack]) -> Result<(), StoreError> {
        self.get_index().write(|connection| {
            let mut update = connection.prepare_cached(
                "UPDATE sealed_packs SET entry_count = entry_count + 1 WHERE number = ?1 AND row_count = 0 AND entry_count > 0",
            )?;
            for pack in packs {
                if update.execute([pack.number])? == 0 {
                    let repository = pack.repository;
                    return Err(StoreError::RegistrationDue { repository });
                }
            }
            Ok(())
        })
    }

    /// Deletes the rows of `packs`, which have no blocks and whose objects are deleted.
    pub fn delete_sealed_packs(&self, packs: &[SealedPack]) -> Result<(), StoreError> {
        // The log has the erased manifests. A crash repeats this, since the rows are still there.
        self.get_index().truncate_wal()?;
        self.get_index().write(|connection| {
            let mut delete = connection
                .prepare_cached("DELETE FROM sealed_packs WHERE number = ?1 AND row_count = 0")?;
            (packs.iter()).try_for_each(|pack| Ok(_ = delete.execute([pack.number])?))
        })
    }

    /// Calls `update` for the row of each of `blocks` in `pack`.
    fn update_copies(
        &self,
        pack: &SealedPack,
        blocks: &[BlockId],
        update: impl Fn(
            &Connection,
            i64,
            &BlockId,
            &StoredCopy,
            &mut PackCounts,
        ) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        blocks.chunks(MAX_CHANGED_ROWS).try_for_each(|page| {
            self.write_repository(&pack.repository, |connection, number| {
                let mut counts = PackCounts::default();
                for block in page {
                    for copy in list_copies(connection, number, block)? {
                        if copy.pack == pack.number {
                            update(connection, number, block, &copy, &mut counts)?;
                        }
                    }
                }
                counts.store(connection, number)
            })
        })
    }
}

/// Removes every sealed copy of `block` from the index, which makes its packs and the spool's copies due for a rewrite.
/// Returns the bytes that counted as held.
pub(crate) fn remove_sealed_block(
    connection: &Connection,
    repository: i64,
    block: &BlockId,
) -> Result<u64, StoreError> {
    mark_copies_outdated(connection, repository, block)?;
    let copies = list_copies(connection, repository, block)?;
    if copies.is_empty() {
        return Ok(0);
    }
    let mut counts = PackCounts::default();
    for copy in &copies {
        delete_row(connection, repository, block, copy, &mut counts)?;
    }
    delete_unused_prefix(connection, repository, block)?;
    counts.store(connection, repository)?;
    let held = copies.iter().filter(|copy| !copy.is_lost);
    Ok(held.map(|copy| copy.length as u64).sum())
}

/// By pack and volume number, the changes of the held blocks, their bytes and the lost blocks.
#[derive(Default)]
struct PackCounts(BTreeMap<(i64, i64), [i64; 3]>);

impl PackCounts {
    /// Counts `copy` as added if `sign` is 1, and as removed if it is -1.
    fn add_copy(&mut self, copy: &StoredCopy, sign: i64) {
        let [block_count, byte_count, lost_count] =
            self.0.entry((copy.pack, copy.volume)).or_default();
        if copy.is_lost {
            *lost_count += sign;
        } else {
            *block_count += sign;
            *byte_count += sign * copy.length;
        }
    }

    fn store(self, connection: &Connection, repository: i64) -> Result<(), StoreError> {
        let mut update_pack = connection.prepare_cached(
            "UPDATE sealed_packs SET row_count = row_count + ?2 + ?4, byte_count = byte_count + ?3,
             lost_count = lost_count + ?4 WHERE number = ?1",
        )?;
        // Rows are inserted in key order, so in a large repository almost each is of another pack.
        let mut volume_counts = BTreeMap::<i64, [i64; 2]>::new();
        for ((pack, volume), [block_count, byte_count, lost_count]) in self.0 {
            update_pack.execute([pack, block_count, byte_count, lost_count])?;
            let totals = volume_counts.entry(volume).or_default();
            *totals = [totals[0] + block_count, totals[1] + byte_count];
        }
        for (volume, [block_count, byte_count]) in volume_counts {
            connection
                .prepare_cached(
                    "INSERT INTO sealed_usage VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET byte_count = byte_count + ?3",
                )?
                .execute([repository, volume, byte_count])?;
            add_volume_usage(connection, repository, volume, block_count, byte_count)?;
        }
        Ok(())
    }
}

fn list_copies(
    connection: &Connection,
    repository: i64,
    block: &BlockId,
) -> Result<Vec<StoredCopy>, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT b.pack, p.volume, b.length, b.is_lost, v.is_online FROM sealed_blocks b
         CROSS JOIN sealed_packs p ON p.number = b.pack CROSS JOIN volumes v ON v.number = p.volume
         WHERE b.repository = ?1 AND b.id = ?2",
    )?;
    let rows = select.query_map((repository, &block.0), |row| {
        Ok(StoredCopy {
            pack: row.get(0)?,
            volume: row.get(1)?,
            length: row.get(2)?,
            is_lost: row.get(3)?,
            is_online: row.get(4)?,
        })
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

fn insert_entries(
    connection: &Connection,
    (repository, number): (&RepositoryId, i64),
    entries: &[(&SealedEntry, &SealedPack)],
    origin: PackOrigin,
) -> Result<(), StoreError> {
    let mut counts = PackCounts::default();
    for (entry, pack) in entries {
        let copies = list_copies(connection, number, &entry.id)?;
        let is_needed = match origin {
            PackOrigin::Written => {
                release_spooled_block(connection, (repository, number), &entry.id)?.is_some()
                    || !copies.is_empty()
            }
            PackOrigin::Loaded => !copies.iter().any(StoredCopy::is_held),
        };
        if !is_needed || copies.iter().any(|copy| copy.pack == pack.number) {
            continue;
        }
        insert_row(connection, number, pack, entry, &mut counts)?;
        for copy in copies {
            match copy.is_held() {
                true => delete_row(connection, number, &entry.id, &copy, &mut counts)?,
                // It may be the only copy by the time it is readable again.
                false => set_duplicates(connection, copy.pack, true)?,
            }
        }
    }
    counts.store(connection, number)
}

fn insert_row(
    connection: &Connection,
    repository: i64,
    pack: &SealedPack,
    entry: &SealedEntry,
    counts: &mut PackCounts,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("INSERT INTO sealed_blocks VALUES (?1, ?2, ?3, ?4, ?5, ?6)")?
        .execute(params![
            repository,
            entry.id.0,
            pack.number,
            entry.offset,
            entry.length,
            entry.is_lost
        ])?;
    if let Some(prefix) = &entry.prefix {
        insert_prefix(connection, repository, &entry.id, prefix)?;
    }
    let copy = StoredCopy {
        pack: pack.number,
        volume: pack.volume,
        length: entry.length as i64,
        is_lost: entry.is_lost,
        is_online: true,
    };
    counts.add_copy(&copy, 1);
    Ok(())
}

fn delete_row(
    connection: &Connection,
    repository: i64,
    block: &BlockId,
    copy: &StoredCopy,
    counts: &mut PackCounts,
) -> Result<(), StoreError> {
    connection
        .prepare_cached(
            "DELETE FROM sealed_blocks WHERE repository = ?1 AND id = ?2 AND pack = ?3",
        )?
        .execute((repository, &block.0, copy.pack))?;
    counts.add_copy(copy, -1);
    Ok(())
}

/// Inverts whether `copy` is lost.
fn toggle_lost(
    connection: &Connection,
    repository: i64,
    block: &BlockId,
    copy: &StoredCopy,
    counts: &mut PackCounts,
) -> Result<(), StoreError> {
    let is_lost = !copy.is_lost;
    connection
        .prepare_cached(
            "UPDATE sealed_blocks SET is_lost = ?4 WHERE repository = ?1 AND id = ?2 AND pack = ?3",
        )?
        .execute((repository, &block.0, copy.pack, is_lost))?;
    counts.add_copy(copy, -1);
    counts.add_copy(&StoredCopy { is_lost, ..*copy }, 1);
    Ok(())
}

fn set_duplicates(
    connection: &Connection,
    pack: i64,
    has_duplicates: bool,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("UPDATE sealed_packs SET has_duplicates = ?2 WHERE number = ?1")?
        .execute((pack, has_duplicates))?;
    Ok(())
}
