//! The index's copies of sealed manifests and deltas. A sealed block without one has no children.

use bytes::Bytes;
use gannet_core::{BlockId, RepositoryId, block::VerifiedBlock};
use rusqlite::{Connection, OptionalExtension};
use xxhash_rust::xxh3::xxh3_64;

use super::{SealedLocation, find_sealed_block};
use crate::{BlockStore, StoreError};

/// The index has a whole block up to this length, plus [`COPIED_BYTES_PER_CHILD`] for each child.
/// That covers every manifest. Of a longer delta it has the header.
const MAX_COPIED_BYTES: usize = 4096;
const COPIED_BYTES_PER_CHILD: usize = 160;
/// The header of a data block.
const LEAF_HEADER: &[u8] = &[0];

impl BlockStore {
    /// Reads a block from the spool, or from the index if that has the whole sealed block.
    /// A damaged one is dropped and reported as absent.
    pub fn read_local_block(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<VerifiedBlock>, StoreError> {
        if let Some(block) = self.read_intact_block(repository, id)? {
            return Ok(Some(block));
        }
        self.get_index().read(
            |connection| match find_sealed_block(connection, repository, id)? {
                Some(location) => read_whole_manifest(connection, &location, id),
                None => Ok(None),
            },
        )
    }

    /// Returns a block with the same children as `id`, if that is held, and the number of bytes that it
    /// lacks. It is `id` itself, unless that is sealed.
    pub fn read_header(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<(VerifiedBlock, u64)>, StoreError> {
        if let Some(block) = self.read_intact_block(repository, id)? {
            return Ok(Some((block, 0)));
        }
        let (header, damaged) = self.get_index().read(|connection| {
            Ok::<_, StoreError>(match read_sealed_header(connection, repository, id)? {
                None => (None, find_sealed_block(connection, repository, id)?),
                header => (header, None),
            })
        })?;
        if let Some(location) = damaged {
            // Reading its pack, or a refill, restores the copy.
            self.lose_sealed_blocks(&location.pack, &[*id])?;
        }
        Ok(header)
    }

    /// Returns the block of [`Self::read_header`].
    pub(crate) fn read_links(
        &self,
        repository: &RepositoryId,
        id: &BlockId,
    ) -> Result<Option<VerifiedBlock>, StoreError> {
        Ok(self.read_header(repository, id)?.map(|(block, _)| block))
    }
}

/// [`BlockStore::read_header`] for a sealed block. It returns `None` for a damaged copy too.
pub(crate) fn read_sealed_header(
    connection: &Connection,
    repository: &RepositoryId,
    id: &BlockId,
) -> Result<Option<(VerifiedBlock, u64)>, StoreError> {
    let Some(location) = find_sealed_block(connection, repository, id)? else {
        return Ok(None);
    };
    let prefix = match read_prefix(connection, repository, id)? {
        Some((prefix, checksum)) if compute_checksum(&prefix) == checksum => prefix.into(),
        Some(_) => return Ok(None),
        None => Bytes::from_static(LEAF_HEADER),
    };
    let omitted_bytes = location.length.saturating_sub(prefix.len() as u64);
    Ok((VerifiedBlock::new(prefix).ok()).map(|block| (block, omitted_bytes)))
}

/// Returns the block `id` at `location`, if the index has an intact copy of all of it.
pub(super) fn read_whole_manifest(
    connection: &Connection,
    location: &SealedLocation,
    id: &BlockId,
) -> Result<Option<VerifiedBlock>, StoreError> {
    if location.offset < location.pack.tail_offset {
        return Ok(None);
    }
    let prefix = read_prefix(connection, &location.pack.repository, id)?;
    Ok(prefix.and_then(|(prefix, _)| VerifiedBlock::verify(id, prefix).ok()))
}

/// Returns the leading bytes of `block` that the index keeps, or `None` if it has no children.
pub(super) fn select_prefix(block: &VerifiedBlock) -> Option<Bytes> {
    let parts = block.parse().ok().filter(|parts| parts.level > 0)?;
    let bytes = block.as_bytes();
    let is_short = bytes.len() <= MAX_COPIED_BYTES + COPIED_BYTES_PER_CHILD * parts.children.len();
    let omitted_bytes = if is_short { 0 } else { parts.payload.len() };
    // A slice would keep the buffer of the whole pack in memory.
    Some(Bytes::copy_from_slice(
        &bytes[..bytes.len() - omitted_bytes],
    ))
}

pub(super) fn insert_prefix(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
    prefix: &[u8],
) -> Result<(), StoreError> {
    connection
        .prepare_cached(
            "INSERT INTO sealed_manifests VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT DO UPDATE SET checksum = ?3, prefix = ?4 WHERE checksum != ?3 OR prefix != ?4",
        )?
        .execute((repository, &id.0, compute_checksum(prefix), prefix))?;
    Ok(())
}

/// Deletes the copy of `id` if no sealed pack has that block.
pub(super) fn delete_unused_prefix(
    connection: &Connection,
    repository: i64,
    id: &BlockId,
) -> Result<(), StoreError> {
    connection
        .prepare_cached(
            "DELETE FROM sealed_manifests WHERE repository = ?1 AND id = ?2
             AND NOT EXISTS (SELECT 1 FROM sealed_blocks WHERE repository = ?1 AND id = ?2)",
        )?
        .execute((repository, &id.0))?;
    Ok(())
}

fn read_prefix(
    connection: &Connection,
    repository: &RepositoryId,
    id: &BlockId,
) -> Result<Option<(Vec<u8>, i64)>, StoreError> {
    let mut select = connection.prepare_cached(
        "SELECT prefix, checksum FROM block_repositories r
         CROSS JOIN sealed_manifests m ON m.repository = r.number WHERE r.id = ?1 AND m.id = ?2",
    )?;
    let row = select.query_row((&repository.0, &id.0), |row| row.try_into());
    Ok(row.optional()?)
}

fn compute_checksum(prefix: &[u8]) -> i64 {
    xxh3_64(prefix) as i64
}
