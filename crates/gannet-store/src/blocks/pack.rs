//! Pack files: self-describing block records, appended by whichever writer holds the file's lock.
//!
//! A record is a frame whose body is the repository id, the block id and the block's length, then the block.

use std::{
    collections::BTreeMap,
    fs::{self, File, OpenOptions},
    io,
    ops::Range,
    path::PathBuf,
    sync::atomic::Ordering::SeqCst,
};

use gannet_core::{
    BlockId, RepositoryId,
    block::{MAX_BLOCK_BYTES, compute_block_id},
    codec::{DecodeError, Reader, Writer},
};
use gannet_platform::{FileExt, LockMode, try_lock_file};
use rusqlite::{Connection, OptionalExtension, Row};

use super::{
    BlockStore,
    compaction::mark_sparse,
    dropped::{insert_damaged_copy, insert_headerless_copy, insert_unreadable_range},
    index::{self, BlockLocation, BlockRecord},
    replacement::get_final_name,
    volume::Volume,
    writer::MAX_UNCOMMITTED_BYTES,
};
use crate::{
    StoreError,
    error::IoContext,
    filesystem::{self, LockedFile, PAGE_BYTES},
    frame::{self, FrameScanner},
    transfer::registration::require_registration,
};

/// The bytes of a record before the block.
pub(super) const BLOCK_HEADER_BYTES: u64 = (frame::HEADER_BYTES + HEADER_BODY_BYTES) as u64;
pub(super) const PACK_EXTENSION: &str = "pack";

const HEADER_BODY_BYTES: usize = 32 + 32 + 4;
/// A pack of this length takes no further commit.
const FULL_PACK_BYTES: u64 = 1 << 30;
/// How many recovered records one transaction indexes.
const MAX_ADOPTED_RECORDS: usize = 1 << 16;

/// A pack file, as the index names it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Pack {
    pub number: i64,
    pub volume: i64,
    pub volume_path: String,
    pub name: String,
}

impl Pack {
    /// Reads the first four columns: pack number, volume number, volume path and pack name.
    pub fn from_row(row: &Row) -> rusqlite::Result<Self> {
        Ok(Self {
            number: row.get(0)?,
            volume: row.get(1)?,
            volume_path: row.get(2)?,
            name: row.get(3)?,
        })
    }
}

/// The exclusive right to append to a pack.
#[derive(Debug)]
pub(super) struct PackLease {
    pub pack: Pack,
    pub path: PathBuf,
    pub file: LockedFile,
    /// The length up to which the index has examined the file.
    pub indexed_length: u64,
}

impl BlockStore {
    /// Returns the length up to which the index has examined `pack`, or `None` if it is deleted.
    pub(super) fn get_indexed_length(&self, pack: &Pack) -> Result<Option<u64>, StoreError> {
        self.get_index().read(|connection| {
            let mut statement =
                connection.prepare_cached("SELECT max(length, 0) FROM packs WHERE number = ?1")?;
            let length = statement.query_row([pack.number], |row| row.get(0));
            Ok(length.optional()?)
        })
    }

    /// Leases a pack of `volume` that has room, and creates one if all are in use.
    pub(super) fn lease_pack(&self, volume: &Volume) -> Result<PackLease, StoreError> {
        let open_packs = self.get_index().read(|connection| {
            let mut statement = connection.prepare_cached(
                "SELECT number, volume, ?2, name FROM packs WHERE volume = ?1 AND is_full = 0",
            )?;
            let packs =
                statement.query_map((volume.number, &volume.stored_path), Pack::from_row)?;
            Ok::<_, StoreError>(packs.collect::<Result<Vec<_>, _>>()?)
        })?;
        let mut open_packs = open_packs.into_iter();
        loop {
            let pack = match open_packs.next() {
                Some(pack) => pack,
                None => self.register_pack(
                    volume,
                    &format!(
                        "{:016x}.{PACK_EXTENSION}",
                        gannet_core::generate_random::<u64>()
                    ),
                )?,
            };
            let Some(mut lease) = self.try_lease_pack(&pack)? else {
                continue;
            };
            if !self.adopt_tail(&mut lease)? {
                continue;
            }
            if lease.indexed_length < FULL_PACK_BYTES {
                return Ok(lease);
            }
        }
    }

    /// Makes the index agree with the length of the leased pack. Returns false if the pack was truncated.
    pub(super) fn adopt_tail(&self, lease: &mut PackLease) -> Result<bool, StoreError> {
        let metadata = lease.file.0.metadata().with_path("measure", &lease.path)?;
        let (file_length, indexed_length) = (metadata.len(), lease.indexed_length);
        if file_length < indexed_length {
            if !self.reindex_on_mismatch(lease, 0..file_length)? {
                // An older copy may have blocks that were erased since. The releases are then applied again.
                self.adopt_blocks(lease, 0..file_length, &|_| true)?;
            }
            // An append would fill the gap with zeros, which only reading every block reveals.
            self.drop_truncated_blocks(std::slice::from_ref(&lease.pack), &[])?;
        } else if file_length > indexed_length
            && (indexed_length == 0
                || !self.reindex_on_mismatch(lease, indexed_length..file_length)?)
        {
            // A writer died here. Its intact blocks are kept, since the index may be what lost them.
            self.adopt_blocks(lease, indexed_length..file_length, &|_| true)?;
        }
        lease.indexed_length = file_length;
        Ok(file_length >= indexed_length)
    }

    /// Leases `pack` unless it is in use, deleted or lost.
    pub(super) fn try_lease_pack(&self, pack: &Pack) -> Result<Option<PackLease>, StoreError> {
        let path = self.get_pack_path(pack);
        let is_new = self.get_indexed_length(pack)? == Some(0);
        let file = match OpenOptions::new()
            .read(true)
            .write(true)
            .create(is_new)
            .open(&path)
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !is_new => return Ok(None),
            file => file.with_path("open", &path)?,
        };
        if !try_lock_file(&file, LockMode::Exclusive).with_path("lock", &path)? {
            return Ok(None);
        }
        let file = LockedFile(file);
        let Some(indexed_length) = self.get_indexed_length(pack)? else {
            return Ok(None);
        };
        if indexed_length == 0 {
            filesystem::sync_parent(&path).with_path("sync the directory of", &path)?;
        }
        Ok(Some(PackLease {
            pack: pack.clone(),
            path,
            file,
            indexed_length,
        }))
    }

    /// Returns the pack of `volume` with the file name `name`, or the one that is replacing that file.
    /// It adds a row if there is neither.
    pub(super) fn register_pack(&self, volume: &Volume, name: &str) -> Result<Pack, StoreError> {
        let find_pack = |connection: &Connection| {
            let mut select = connection.prepare_cached(
                "SELECT number, volume, ?2, name FROM packs WHERE volume = ?1 AND name BETWEEN ?3 AND ?3 || '/'",
            )?;
            let parameters = (volume.number, &volume.stored_path, name);
            let packs = select.query_map(parameters, Pack::from_row)?;
            let packs: Vec<_> = packs.collect::<Result<_, _>>()?;
            let is_match = |pack: &Pack| get_final_name(&pack.name).unwrap_or(&pack.name) == name;
            Ok::<_, StoreError>(packs.into_iter().find(is_match))
        };
        if let Some(pack) = self.get_index().read(find_pack)? {
            return Ok(pack);
        }
        self.get_index().write(|connection| {
            find_pack(connection)?.map_or_else(|| insert_pack(connection, volume, name), Ok)
        })
    }

    /// Indexes the intact blocks in `range` of the leased pack that the store lacks, in the repositories
    /// that satisfy `is_adopted`, and returns their number.
    pub(super) fn adopt_blocks(
        &self,
        lease: &PackLease,
        range: Range<u64>,
        is_adopted: &dyn Fn(&RepositoryId) -> bool,
    ) -> Result<u64, StoreError> {
        let (file, path) = (&lease.file.0, &lease.path);
        // Only the last commit can be one whose fsync failed and whose truncation failed too.
        let suspect_start = lease
            .indexed_length
            .max(range.end.saturating_sub(MAX_UNCOMMITTED_BYTES));
        let mut scanner = create_scanner(lease, range.clone());
        let (mut adopted_count, mut readable_end) = (0, range.start);
        // The end of the bytes that headers account for.
        let mut described_end = range.start;
        loop {
            let mut records: BTreeMap<RepositoryId, Vec<BlockRecord>> = BTreeMap::new();
            let (mut record_count, mut has_duplicates, mut has_headerless_bytes) =
                (0, false, false);
            let (mut gaps, mut damaged_copies) = (Vec::new(), Vec::new());
            while record_count < MAX_ADOPTED_RECORDS
                && let Some((repository, record, bytes)) = read_record(&mut scanner, lease)?
            {
                has_headerless_bytes |= record.offset > described_end;
                described_end = record.get_end();
                let Some(bytes) = bytes else {
                    damaged_copies.push((repository, record.id));
                    continue;
                };
                gaps.extend(
                    Some(readable_end..record.offset).filter(|gap| scanner.has_skipped(gap)),
                );
                readable_end = record.get_end();
                let location = (self.get_index())
                    .read(|connection| index::find_block(connection, &repository, &record.id))?;
                if location.as_ref().is_some_and(|location| {
                    location.pack.number == lease.pack.number && location.record == record
                }) {
                    continue;
                }
                // Writing the whole range would allocate its holes.
                if record.get_end() > suspect_start {
                    let mut buffer = Vec::new();
                    write_header(&mut buffer, &repository, &record);
                    buffer.extend_from_slice(&bytes);
                    (file.write_all_at(&buffer, record.offset)).with_path("write", path)?;
                }
                // The read drops the indexed copy if that is damaged or gone.
                if location.is_some() && self.read_intact_block(&repository, &record.id)?.is_some()
                {
                    has_duplicates = true;
                } else if location.is_some() || is_adopted(&repository) {
                    records.entry(repository).or_default().push(record);
                    record_count += 1;
                }
            }
            file.sync_data().with_path("sync", path)?;
            let is_last = record_count < MAX_ADOPTED_RECORDS;
            gaps.extend(
                Some(readable_end..range.end).filter(|gap| is_last && scanner.has_skipped(gap)),
            );
            self.get_index().write(|connection| {
                for (repository, records) in &records {
                    let duplicates =
                        index::insert_blocks(connection, repository, &lease.pack, records)?;
                    adopted_count += (records.len() - duplicates.len()) as u64;
                    let number = index::get_repository_number(connection, repository)?;
                    require_registration(connection, number)?;
                }
                for (repository, block) in &damaged_copies {
                    insert_damaged_copy(connection, repository, &lease.pack, block)?;
                }
                if has_headerless_bytes || (is_last && range.end > described_end) {
                    insert_headerless_copy(connection, &lease.pack)?;
                }
                for gap in &gaps {
                    insert_unreadable_range(connection, &lease.pack, gap)?;
                }
                if has_duplicates {
                    // A copy that the index does not name would outlast a purge.
                    mark_sparse(connection, &lease.pack)?;
                }
                if is_last {
                    extend_pack(connection, &lease.pack, range.end)?;
                }
                Ok::<_, StoreError>(())
            })?;
            if is_last {
                self.0.adopted_count.fetch_add(adopted_count, SeqCst);
                return Ok(adopted_count);
            }
        }
    }

    /// Writes the header of `record` again if it is damaged, since only headers can rebuild the index.
    /// Fails if the leased pack lacks the block's bytes too.
    pub(super) fn require_header(
        &self,
        lease: &PackLease,
        repository: &RepositoryId,
        record: &BlockRecord,
    ) -> Result<(), StoreError> {
        let (file, path) = (&lease.file.0, &lease.path);
        if has_header(file, repository, record) {
            return Ok(());
        }
        let location = BlockLocation {
            pack: lease.pack.clone(),
            record: *record,
        };
        let mut buffer = Vec::new();
        if !self.read_location(&location, &mut buffer)? || compute_block_id(&buffer) != record.id {
            // This drops the row, so that the next attempt succeeds.
            self.read_block(repository, &record.id)?;
            return Err(StoreError::from_damage(format!(
                "{} lacks block {} at offset {}",
                path.display(),
                record.id,
                record.offset
            )));
        }
        tracing::warn!(path = %path.display(), offset = record.offset, "rewriting a damaged record header");
        buffer.clear();
        write_header(&mut buffer, repository, record);
        (file.write_all_at(&buffer, record.offset))
            .and_then(|()| file.sync_data())
            .with_path("write", path)
    }

    /// Frees the disk space of `records`, which the index no longer names.
    pub(super) fn free_records(
        &self,
        repository: &RepositoryId,
        pack: &Pack,
        records: &[BlockRecord],
    ) -> Result<(), StoreError> {
        let path = self.get_pack_path(pack);
        let indexed_length: Option<u64> = self.get_index().read(|connection| {
            let length = connection.query_row(
                "SELECT length FROM packs WHERE number = ?1",
                [pack.number],
                |row| row.get(0),
            );
            Ok::<_, StoreError>(length.optional()?)
        })?;
        let file = match OpenOptions::new().read(true).write(true).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => file.with_path("open", &path)?,
        };
        let records = Vec::from_iter(records.iter().map(|record| (*repository, *record)));
        match punch_records(&file, &records, indexed_length.unwrap_or(0)).map(drop) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                self.delete_pack_if_empty(pack)
            }
            result => result.with_path("deallocate space in", &path),
        }
    }

    /// Deletes `pack` if the index names no block in it and no writer has it.
    pub(super) fn delete_pack_if_empty(&self, pack: &Pack) -> Result<(), StoreError> {
        let Some(lease) = self.try_lease_pack(pack)? else {
            return Ok(());
        };
        let is_deleted = self.get_index().write(|connection| {
            Ok::<_, StoreError>(
                connection.execute(
                    "DELETE FROM packs WHERE number = ?1 AND block_count = 0
                     AND number NOT IN (SELECT pack FROM dropped_records)",
                    [pack.number],
                )? > 0,
            )
        })?;
        if is_deleted && self.get_options().is_spool {
            // A backup keeps a file that has vanished, and a restore would index its erased blocks.
            let file = &lease.file.0;
            (file.set_len(0).and_then(|()| file.sync_all())).with_path("truncate", &lease.path)?;
        } else if is_deleted {
            fs::remove_file(&lease.path).with_path("delete", &lease.path)?;
        }
        Ok(())
    }
}

pub(super) fn create_scanner(lease: &PackLease, range: Range<u64>) -> FrameScanner<'_> {
    FrameScanner::new(&lease.file.0, range, HEADER_BODY_BYTES, true)
}

/// Returns the next record of `scanner` that has an intact header, with its block if that is intact too.
#[expect(clippy::type_complexity)]
pub(super) fn read_record(
    scanner: &mut FrameScanner,
    lease: &PackLease,
) -> Result<Option<(RepositoryId, BlockRecord, Option<Vec<u8>>)>, StoreError> {
    while let Some((offset, body)) = scanner.read_frame().with_path("read", &lease.path)? {
        if let Ok((repository, record)) = decode_header(offset, body) {
            let is_intact = |bytes: &[u8]| compute_block_id(bytes) == record.id;
            let bytes = (scanner.read_raw(record.length as usize, is_intact))
                .with_path("read", &lease.path)?;
            return Ok(Some((repository, record, bytes)));
        }
    }
    Ok(None)
}

fn insert_pack(connection: &Connection, volume: &Volume, name: &str) -> Result<Pack, StoreError> {
    let mut statement = connection.prepare_cached(
        "INSERT INTO packs (volume, name) VALUES (?1, ?3) RETURNING number, volume, ?2, name",
    )?;
    Ok(statement.query_row((volume.number, &volume.stored_path, name), Pack::from_row)?)
}

/// Records that the index has examined `pack` up to `length`.
pub(super) fn extend_pack(
    connection: &Connection,
    pack: &Pack,
    length: u64,
) -> Result<(), StoreError> {
    connection
        .prepare_cached(
            "UPDATE packs SET length = max(length, ?2), is_full = ?3 WHERE number = ?1",
        )?
        .execute((pack.number, length, length >= FULL_PACK_BYTES))?;
    Ok(())
}

pub(super) fn write_header(buffer: &mut Vec<u8>, repository: &RepositoryId, record: &BlockRecord) {
    frame::write_frame(buffer, record.offset, |body| {
        body.write_raw(&repository.0);
        body.write_raw(&record.id.0);
        body.write_raw(&(record.length as u32).to_le_bytes());
    });
}

pub(crate) fn decode_header(
    offset: u64,
    body: Vec<u8>,
) -> Result<(RepositoryId, BlockRecord), DecodeError> {
    let mut reader = Reader::new(body);
    let repository = RepositoryId(reader.read_array()?);
    let id = BlockId(reader.read_array()?);
    match u64::from(u32::from_le_bytes(reader.read_array()?)) {
        length if length <= MAX_BLOCK_BYTES as u64 => {
            Ok((repository, BlockRecord { id, offset, length }))
        }
        value => Err(DecodeError::InvalidValue {
            field: "block length",
            value,
        }),
    }
}

pub(super) fn has_header(file: &File, repository: &RepositoryId, record: &BlockRecord) -> bool {
    let mut expected = Vec::new();
    write_header(&mut expected, repository, record);
    let mut actual = [0; BLOCK_HEADER_BYTES as usize];
    file.read_exact_at(&mut actual, record.offset).is_ok() && expected == actual
}

/// Deallocates `records`, which the index no longer names. Returns false if one lacks its header, and so stays.
pub(super) fn punch_records(
    file: &File,
    records: &[(RepositoryId, BlockRecord)],
    indexed_length: u64,
) -> io::Result<bool> {
    // A damaged index row must not erase another block.
    let present =
        (records.iter()).filter(|(repository, record)| has_header(file, repository, record));
    let mut present = Vec::from_iter(present.map(|(_, record)| record));
    present.sort_unstable_by_key(|record| record.offset);
    for run in present.chunk_by(|left, right| left.get_end() == right.offset) {
        let range = run[0].offset..run[run.len() - 1].get_end();
        free_range(file, range, indexed_length)?;
    }
    Ok(present.len() == records.len())
}

/// Deallocates `range`, and each boundary page that is then all zeros and that no writer appends to.
fn free_range(file: &File, range: Range<u64>, indexed_length: u64) -> io::Result<()> {
    gannet_platform::punch_hole(file, range.clone())?;
    for offset in [range.start, range.end] {
        let start = offset - offset % PAGE_BYTES;
        let mut page = [0; PAGE_BYTES as usize];
        if start + PAGE_BYTES <= indexed_length
            && file.read_exact_at(&mut page, start).is_ok()
            && page.iter().all(|&byte| byte == 0)
        {
            gannet_platform::punch_hole(file, start..start + PAGE_BYTES)?;
        }
    }
    Ok(())
}
