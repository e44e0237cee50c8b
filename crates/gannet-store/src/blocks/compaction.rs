//! Removes erased blocks from packs: by punching holes, or by moving the other blocks to another pack.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::Range,
};

use gannet_core::{BlockId, RepositoryId};
use gannet_platform::FileExt;
use rusqlite::Connection;

use super::{
    BlockStore,
    dropped::{insert_dropped, remove_dropped},
    index::{self, BlockRecord},
    pack::{self, BLOCK_HEADER_BYTES, Pack, PackLease},
    replacement::get_final_name,
    rescan::may_need_copies,
};
use crate::{
    StoreError,
    error::IoContext,
    filesystem::PAGE_BYTES,
    transfer::withdrawn::{MAX_CHANGED_ROWS, StepCallback},
};

/// The packs that share one scan of the index. Their records are in memory together.
const MAX_LEASED_PACKS: usize = 8;
/// The index rows that one snapshot reads.
const SCAN_PAGE_ROWS: usize = 16_384;
/// The most bytes that one commit moves, which is all the free space that a rewrite needs if holes can be punched.
const MAX_MOVED_BYTES: u64 = 4 << 20;
/// A pack is rewritten if holes would leave more than this percentage of its gaps allocated,
const MAX_GAP_WASTE_PERCENT: u64 = 5;
/// and that is more than this percentage of the bytes to move.
const MIN_REWRITE_GAIN_PERCENT: u64 = 1;

pub(super) type Records = Vec<(RepositoryId, BlockRecord)>;

impl BlockStore {
    /// Removes the bytes of erased blocks from the packs on online volumes, and frees their space.
    ///
    /// Returns false if it was stopped, a writer has such a pack, or one had blocks to index first.
    /// The next call of any process continues.
    /// A pack that fails is skipped, and its error is returned after the others are done.
    pub fn compact_packs(&self, should_continue: StepCallback) -> Result<bool, StoreError> {
        let released = self.free_released_records();
        let has_work = !self.list_sparse_packs()?.is_empty();
        let is_complete = self.compact_sparse_packs(should_continue)?;
        if has_work && is_complete {
            // The log of the moves would otherwise keep a part of the freed space. A failure costs only that.
            drop(self.get_index().truncate_wal());
        }
        released.map(|()| is_complete)
    }

    fn compact_sparse_packs(&self, should_continue: StepCallback) -> Result<bool, StoreError> {
        self.recover_dropped_records()?;
        if self.adopt_copies_in_all_packs(should_continue)? {
            return Ok(false);
        }
        let (mut failures, mut has_compacted) = (BTreeMap::new(), false);
        loop {
            let (mut packs, mut leases) = (self.list_sparse_packs()?, Vec::new());
            packs.retain(|(pack, _)| !failures.contains_key(&pack.number));
            for (pack, change_count) in &packs {
                if leases.len() < MAX_LEASED_PACKS {
                    match self.lease_sparse_pack(pack) {
                        Ok(lease) => leases.extend(lease.map(|lease| (lease, *change_count))),
                        Err(error) => _ = failures.insert(pack.number, error),
                    }
                }
            }
            if leases.is_empty() {
                // The log of the moved records would otherwise keep a part of the freed space.
                if has_compacted && let Err(error) = self.get_index().truncate_wal() {
                    tracing::warn!(%error, "the log of the block index keeps its space");
                }
                return (failures.into_values().next()).map_or(Ok(packs.is_empty()), Err);
            }
            let mut records = HashMap::from_iter(
                leases
                    .iter()
                    .map(|(lease, _)| (lease.pack.number, Vec::new())),
            );
            if !self.collect_records(&mut records, should_continue)? {
                return Ok(false);
            }
            for (lease, change_count) in leases {
                let records = records.remove(&lease.pack.number).unwrap_or_default();
                let pack = lease.pack.clone();
                match self.compact_pack(lease, records, should_continue) {
                    Ok(true) => self.delete_pack_if_empty(&pack)?,
                    Ok(false) => return Ok(false),
                    Err(error) => {
                        failures.insert(pack.number, error);
                        continue;
                    }
                }
                has_compacted = true;
                self.get_index().write(|connection| {
                    let delete = "DELETE FROM sparse_packs WHERE pack = ?1 AND change_count = ?2";
                    Ok::<_, StoreError>(connection.execute(delete, [pack.number, change_count])?)
                })?;
            }
        }
    }

    /// Applies [`Self::adopt_superseded_copies`] to every marked pack before any is compacted, since a lost
    /// manifest in one pack can name blocks in another. Returns whether it indexed a block or was stopped.
    fn adopt_copies_in_all_packs(&self, should_continue: StepCallback) -> Result<bool, StoreError> {
        let packs = self.list_sparse_packs()?;
        if packs.len() < 2 || !may_need_copies(&self.check_volumes()?, &self.list_missing_blocks()?)
        {
            return Ok(false);
        }
        let mut has_adopted = false;
        for page in packs.chunks(MAX_LEASED_PACKS) {
            // The compaction of a pack that fails here reports its error.
            let leases = (page.iter()).filter_map(|(pack, _)| self.lease_sparse_pack(pack).ok()?);
            let leases = Vec::from_iter(leases);
            let mut records =
                HashMap::from_iter((leases.iter()).map(|lease| (lease.pack.number, Vec::new())));
            if !self.collect_records(&mut records, should_continue)? {
                return Ok(true);
            }
            for lease in leases {
                let mut records = records.remove(&lease.pack.number).unwrap_or_default();
                records.sort_unstable_by_key(|(_, record)| record.offset);
                has_adopted |= list_gaps(self, &lease, &records)
                    .and_then(|gaps| self.adopt_superseded_copies(&lease, &gaps))
                    .unwrap_or(false);
            }
        }
        Ok(has_adopted)
    }

    fn lease_sparse_pack(&self, pack: &Pack) -> Result<Option<PackLease>, StoreError> {
        if get_final_name(&pack.name).is_some() {
            let volume = self.get_volume(pack.volume)?;
            return self.finish_replacements(&volume).map(|()| None);
        }
        let mut lease = self.try_lease_pack(pack)?;
        (lease.as_mut().map(|lease| self.adopt_tail(lease))).transpose()?;
        Ok(lease)
    }

    pub(super) fn list_sparse_packs(&self) -> Result<Vec<(Pack, i64)>, StoreError> {
        self.get_index().read(|connection| {
            let mut select = connection.prepare_cached(
                "SELECT p.number, p.volume, v.path, p.name, s.change_count FROM sparse_packs s
                 CROSS JOIN packs p ON p.number = s.pack CROSS JOIN volumes v ON v.number = p.volume WHERE v.is_online",
            )?;
            let rows = select.query_map([], |row| Ok((Pack::from_row(row)?, row.get(4)?)))?;
            Ok(rows.collect::<Result<_, _>>()?)
        })
    }

    /// Fills `records`, whose keys are pack numbers, from the whole index. Returns false if it was stopped.
    pub(super) fn collect_records(
        &self,
        records: &mut HashMap<i64, Records>,
        should_continue: StepCallback,
    ) -> Result<bool, StoreError> {
        let mut cursor = Some((i64::MIN, Vec::<u8>::new()));
        while let Some(after) = cursor.take() {
            self.get_index().read(|connection| {
                let mut select = connection.prepare_cached(
                    "SELECT b.pack, b.repository, b.id, abs(b.offset), abs(b.length), r.id
                     FROM blocks b CROSS JOIN block_repositories r ON r.number = b.repository
                     WHERE (b.repository, b.id) > (?1, ?2) ORDER BY b.repository, b.id",
                )?;
                let (mut rows, mut row_count) = (select.query(after)?, 0);
                while cursor.is_none()
                    && let Some(row) = rows.next()?
                {
                    if let Some(records) = records.get_mut(&row.get(0)?) {
                        let (id, offset, length) = (BlockId(row.get(2)?), row.get(3)?, row.get(4)?);
                        records.push((
                            RepositoryId(row.get(5)?),
                            BlockRecord { id, offset, length },
                        ));
                    }
                    row_count += 1;
                    if row_count == SCAN_PAGE_ROWS {
                        cursor = Some((row.get(1)?, row.get(2)?));
                    }
                }
                Ok::<_, StoreError>(())
            })?;
            if !should_continue() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Durably removes everything but `records` from the leased pack. Returns false if it was stopped.
    fn compact_pack(
        &self,
        lease: PackLease,
        mut records: Records,
        should_continue: StepCallback,
    ) -> Result<bool, StoreError> {
        let (file, path) = (&lease.file.0, &lease.path);
        records.sort_unstable_by_key(|(_, record)| record.offset);
        let gaps = list_gaps(self, &lease, &records)?;
        // It is read after `records`, so a block that was dropped meanwhile is in one of the two.
        let dropped = self.list_dropped_records(&lease.pack)?;
        if self.adopt_superseded_copies(&lease, &gaps)?
            || (!dropped.is_empty() && self.reindex_on_mismatch(&lease, 0..lease.indexed_length)?)
        {
            // `records` is outdated.
            return Ok(false);
        }
        if !dropped.is_empty() {
            punch_around(&lease, &gaps, dropped)?;
            return self.commit_holes(&lease, &gaps).map(|()| true);
        }
        let gap_bytes: u64 = gaps.iter().map(|gap| gap.end - gap.start).sum();
        let waste_bytes: u64 = gaps.iter().map(count_partial_page_bytes).sum();
        let should_rewrite = records.is_empty()
            || (!self.get_options().is_spool
                && waste_bytes * 100 > gap_bytes * MAX_GAP_WASTE_PERCENT
                && waste_bytes * 100
                    > (lease.indexed_length - gap_bytes) * MIN_REWRITE_GAIN_PERCENT);
        // On a full disk, the holes make the room for a rewrite.
        if !should_rewrite || self.select_volume(MAX_MOVED_BYTES, &[]).is_err() {
            let mut has_holes = true;
            for page in gaps.chunks(MAX_CHANGED_ROWS) {
                for gap in page {
                    has_holes = has_holes && try_punch_hole(&lease, gap.clone())?;
                }
                if !should_continue() {
                    return Ok(false);
                }
            }
            if has_holes && !should_rewrite {
                return self.commit_holes(&lease, &gaps).map(|()| true);
            }
        }
        let mut remaining = &records[..];
        while !remaining.is_empty() {
            remaining = &remaining[self.move_records(&lease, remaining)?..];
            if let Some((_, next)) = remaining.first() {
                try_punch_hole(&lease, 0..next.offset)?;
            }
            if !should_continue() {
                return Ok(false);
            }
        }
        // A crash may keep the file after its row is deleted, so it is emptied first.
        (file.set_len(0).and_then(|()| file.sync_all())).with_path("truncate", path)?;
        self.get_index().write(|connection| {
            let update = "UPDATE packs SET length = 0, is_full = 1 WHERE number = ?1";
            connection.execute(update, [lease.pack.number])?;
            Ok(true)
        })
    }

    /// Makes the holes at `gaps` durable.
    fn commit_holes(&self, lease: &PackLease, gaps: &[Range<u64>]) -> Result<(), StoreError> {
        lease.file.0.sync_all().with_path("sync", &lease.path)?;
        match gaps.is_empty() {
            true => Ok(()),
            false => self.extend_after_holes(lease),
        }
    }

    /// Extends the leased pack by one byte. A copy of the file from before its holes is then shorter
    /// than the index says, and is scanned if it is restored.
    pub(super) fn extend_after_holes(&self, lease: &PackLease) -> Result<(), StoreError> {
        let (file, path) = (&lease.file.0, &lease.path);
        let length = lease.indexed_length + 1;
        (file.set_len(length).and_then(|()| file.sync_all())).with_path("extend", path)?;
        self.get_index().write(|connection| {
            let update = "UPDATE packs SET length = ?2 WHERE number = ?1";
            connection.execute(update, (lease.pack.number, length))?;
            Ok(())
        })
    }

    /// Moves leading `records` from `source` to another pack, and returns their number.
    fn move_records(
        &self,
        source: &PackLease,
        records: &[(RepositoryId, BlockRecord)],
    ) -> Result<usize, StoreError> {
        let target = self.lease_writable_pack(MAX_MOVED_BYTES)?.0;
        // A crash before the commit leaves copies in `target` that the index does not name.
        if !(self.list_sparse_packs()?.iter()).any(|(pack, _)| pack.number == target.pack.number) {
            (self.get_index()).write(|connection| mark_sparse(connection, &target.pack))?;
        }
        let mut moves = Vec::new();
        let buffer = copy_records(self, source, records, target.indexed_length, &mut moves)?;
        let (file, start) = (&target.file.0, target.indexed_length);
        if let Err(error) = file
            .write_all_at(&buffer, start)
            .and_then(|()| file.sync_data())
        {
            // If this fails too, the next lease writes the tail again before it adopts it.
            let _ = file.set_len(start);
            return Err(error).with_path("write", &target.path);
        }
        self.get_index().write(|connection| {
            let length = start + buffer.len() as u64;
            commit_moves(connection, &source.pack, &target.pack, &moves, length)
        })?;
        Ok(moves.len())
    }
}

/// Returns the bytes of leading `records` of `source` as they belong at offset `start` of another pack,
/// and adds their records at that location to `moves`.
fn copy_records(
    store: &BlockStore,
    source: &PackLease,
    records: &[(RepositoryId, BlockRecord)],
    start: u64,
    moves: &mut Records,
) -> Result<Vec<u8>, StoreError> {
    let mut buffer = Vec::new();
    for (repository, record) in records.iter().take(MAX_CHANGED_ROWS) {
        store.require_header(source, repository, record)?;
        if buffer.len() as u64 + BLOCK_HEADER_BYTES + record.length > MAX_MOVED_BYTES {
            break;
        }
        let offset = start + buffer.len() as u64;
        let moved = BlockRecord { offset, ..*record };
        pack::write_header(&mut buffer, repository, &moved);
        let data_start = buffer.len();
        buffer.resize(data_start + record.length as usize, 0);
        (source.file.0)
            .read_exact_at(
                &mut buffer[data_start..],
                record.offset + BLOCK_HEADER_BYTES,
            )
            .with_path("read", &source.path)?;
        moves.push((*repository, moved));
    }
    Ok(buffer)
}

/// Points the index at the durable `moves` in `target`, for each block that is still in `source`.
fn commit_moves(
    connection: &Connection,
    source: &Pack,
    target: &Pack,
    moves: &Records,
    target_length: u64,
) -> Result<(), StoreError> {
    for (repository, moved) in moves {
        let location = index::find_block(connection, repository, &moved.id)?;
        if location.is_some_and(|location| location.pack.number == source.number) {
            index::remove_block(connection, repository, &moved.id)?;
            index::insert_blocks(connection, repository, target, [moved])?;
        } else {
            if remove_dropped(connection, repository, &moved.id)?.is_some() {
                insert_dropped(connection, repository, target, moved)?;
            }
            mark_sparse(connection, target)?;
        }
    }
    pack::extend_pack(connection, target, target_length)
}

/// Records that `pack` has bytes that the index does not name, and that must not stay on the disk.
pub(crate) fn mark_sparse(connection: &Connection, pack: &Pack) -> Result<(), StoreError> {
    mark_number_sparse(connection, pack.number)
}

pub(crate) fn mark_number_sparse(
    connection: &Connection,
    pack_number: i64,
) -> Result<(), StoreError> {
    connection
        .prepare_cached("INSERT INTO sparse_packs VALUES (?1, 1) ON CONFLICT DO UPDATE SET change_count = change_count + 1")?
        .execute([pack_number])?;
    Ok(())
}

/// Returns the ranges of the leased pack outside `records`, which ascend by offset.
fn list_gaps(
    store: &BlockStore,
    lease: &PackLease,
    records: &Records,
) -> Result<Vec<Range<u64>>, StoreError> {
    let (mut gaps, mut start) = (Vec::new(), 0);
    for index in 0..=records.len() {
        let next = records.get(index).map(|(_, record)| record);
        let end = next.map_or(lease.indexed_length, |record| record.offset);
        if start != end {
            // A damaged index row must not turn its block into a gap.
            for (repository, record) in
                &records[index.saturating_sub(1)..records.len().min(index + 1)]
            {
                store.require_header(lease, repository, record)?;
            }
            gaps.extend((start < end).then_some(start..end));
        }
        start = next.map_or(end, |record| {
            end.saturating_add(BLOCK_HEADER_BYTES + record.length)
        });
    }
    Ok(gaps)
}

/// Deallocates `gaps` of the leased pack except `dropped`, which cannot be read, and so cannot be moved.
fn punch_around(
    lease: &PackLease,
    gaps: &[Range<u64>],
    mut dropped: Records,
) -> Result<(), StoreError> {
    dropped.sort_unstable_by_key(|(_, record)| record.offset);
    let mut dropped = dropped.iter().map(|(_, record)| record).peekable();
    let punch = |range: Range<u64>| match range.is_empty() {
        true => Ok(()),
        false => gannet_platform::punch_hole(&lease.file.0, range)
            .with_path("deallocate space in", &lease.path),
    };
    let mut start = 0;
    for gap in gaps {
        start = gap.start.max(start);
        while let Some(record) = dropped.next_if(|record| record.offset < gap.end) {
            punch(start..record.offset)?;
            start = start.max(record.offset + BLOCK_HEADER_BYTES + record.length);
        }
        punch(start..gap.end)?;
    }
    Ok(())
}

/// Returns the bytes of `gap` that share a page with a record.
fn count_partial_page_bytes(gap: &Range<u64>) -> u64 {
    let whole_pages = (gap.end / PAGE_BYTES).saturating_sub(gap.start.div_ceil(PAGE_BYTES));
    gap.end - gap.start - whole_pages * PAGE_BYTES
}

/// Deallocates `range` of the leased pack, and returns false if the file system cannot.
fn try_punch_hole(lease: &PackLease, range: Range<u64>) -> Result<bool, StoreError> {
    match gannet_platform::punch_hole(&lease.file.0, range) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(false),
        result => result
            .with_path("deallocate space in", &lease.path)
            .map(|()| true),
    }
}
