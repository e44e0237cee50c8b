//! The spool: the blocks in open packs. It chooses the next ones to seal, and frees their space afterwards.

use std::{
    collections::{BTreeMap, HashSet},
    fs::OpenOptions,
    io,
};

use gannet_core::{
    BlockId, RepositoryId,
    block::{BlockLink, find_preview},
};
use rusqlite::{Connection, OptionalExtension};

use crate::{
    BlockStore, ReachableBlocks, StoreError,
    blocks::{
        compaction::mark_sparse,
        index::{self, BlockRecord},
        pack::{Pack, punch_records},
    },
    error::IoContext,
    transfer::list_roots_after,
};

/// A repository with blocks in the spool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpooledRepository {
    /// Its id.
    pub id: RepositoryId,
    /// The total length of those blocks.
    pub byte_count: u64,
    /// The Unix time from which they have waited, once [`BlockStore::start_spool_clocks`] has set it.
    pub since_s: Option<u64>,
}

/// The blocks of one repository to seal next.
#[derive(Clone, Debug, Default)]
pub struct SpoolPlan {
    /// With their lengths: file by file, each in the order of its content.
    pub blocks: Vec<(BlockId, u64)>,
    /// Those of `blocks` that are previews, which devices fetch without their files.
    pub previews: HashSet<BlockId>,
    /// The total length of `blocks`.
    pub byte_count: u64,
    /// Whether the spool had no other block of the repository.
    pub is_complete: bool,
    /// The sequence number of the last root that has all its blocks in the plan or sealed.
    root_sequence: u64,
}

impl BlockStore {
    /// Returns the repositories that have blocks in the spool on online volumes.
    pub fn list_spooled_repositories(&self) -> Result<Vec<SpooledRepository>, StoreError> {
        let select = "SELECT r.id, t.byte_count, c.since_s FROM (
                SELECT u.repository, sum(u.byte_count - ifnull(s.byte_count, 0)) AS byte_count FROM block_usage u
                CROSS JOIN volumes v ON v.number = u.volume LEFT JOIN sealed_usage s USING (repository, volume)
                WHERE v.is_online GROUP BY u.repository) t
            CROSS JOIN block_repositories r ON r.number = t.repository
            LEFT JOIN spool_cursors c USING (repository) WHERE t.byte_count > 0";
        self.query_rows(select, [], |row| {
            Ok(SpooledRepository {
                id: RepositoryId(row.get(0)?),
                byte_count: row.get(1)?,
                since_s: row.get(2)?,
            })
        })
    }

    /// Records that the spooled blocks of `repositories` wait from the Unix time `now_s`.
    pub fn start_spool_clocks(
        &self,
        repositories: &[RepositoryId],
        now_s: u64,
    ) -> Result<(), StoreError> {
        self.get_index().write(|connection| {
            let mut insert = connection.prepare_cached(
                "INSERT INTO spool_cursors (repository, since_s) SELECT number, ?2 FROM block_repositories WHERE id = ?1
                 ON CONFLICT DO UPDATE SET since_s = ?2",
            )?;
            (repositories.iter()).try_for_each(|id| Ok(_ = insert.execute((&id.0, now_s))?))
        })
    }

    /// Chooses spooled blocks of `repository`, until they reach `max_bytes` or `max_block_count`: those of
    /// the complete roots in order of completion, and then the others in order of arrival.
    pub fn plan_sealing(
        &self,
        repository: &RepositoryId,
        max_bytes: u64,
        max_block_count: usize,
    ) -> Result<SpoolPlan, StoreError> {
        let is_full =
            |plan: &SpoolPlan| plan.byte_count >= max_bytes || plan.blocks.len() >= max_block_count;
        let (mut plan, mut planned) = (SpoolPlan::default(), HashSet::new());
        plan.root_sequence = self.read_repository(repository, |connection, number| {
            let select = "SELECT root_sequence FROM spool_cursors WHERE repository = ?1";
            let sequence = connection.query_row(select, [number], |row| row.get(0));
            Ok(sequence.optional()?.unwrap_or(0))
        })?;
        loop {
            let roots = self.read_repository(repository, |connection, number| {
                list_roots_after(connection, number, plan.root_sequence)
            })?;
            if roots.is_empty() {
                break;
            }
            let mut reachable = ReachableBlocks::default();
            for (sequence, root) in roots {
                let mut stack = vec![BlockLink::for_root(root.id, 0)];
                while let Some(link) = stack.pop() {
                    if is_full(&plan) {
                        return Ok(plan);
                    }
                    let location = (self.get_index())
                        .read(|connection| index::find_block(connection, repository, &link.id))?;
                    if let Some(location) = location.as_ref().filter(|_| planned.insert(link.id)) {
                        plan.blocks.push((link.id, location.record.length));
                        plan.byte_count += location.record.length;
                    }
                    // A sealed delta was planned with its own root.
                    if root.block_count > 1
                        && !(link.is_delta() && location.is_none())
                        && reachable.visit_link(&link)
                        && let Some(block) = self.read_links(repository, &link.id)?
                    {
                        let children = reachable.expand_block(&link, &block);
                        (plan.previews).extend(find_preview(&children).map(|preview| preview.id));
                        stack.extend(children.into_iter().rev());
                    }
                }
                plan.root_sequence = sequence;
            }
        }
        let select = "SELECT b.pack, b.offset, b.id, abs(b.length) FROM block_repositories r
            CROSS JOIN blocks b ON b.repository = r.number CROSS JOIN packs p ON p.number = b.pack
            CROSS JOIN volumes v ON v.number = p.volume WHERE r.id = ?1 AND v.is_online LIMIT ?2";
        let row_limit = plan.blocks.len() + max_block_count + 1;
        let mut others: Vec<(i64, i64, [u8; 32], u64)> =
            self.query_rows(select, (&repository.0, row_limit), |row| row.try_into())?;
        others.retain(|(.., id, _)| !planned.contains(&BlockId(*id)));
        others.sort_unstable();
        for (.., id, length) in others {
            if is_full(&plan) {
                return Ok(plan);
            }
            plan.blocks.push((BlockId(id), length));
            plan.byte_count += length;
        }
        plan.is_complete = true;
        Ok(plan)
    }

    /// Records that the blocks of `plan` are sealed.
    pub fn finish_sealing(
        &self,
        repository: &RepositoryId,
        plan: &SpoolPlan,
    ) -> Result<(), StoreError> {
        self.write_repository(repository, |connection, number| {
            connection
                .prepare_cached(
                    "INSERT INTO spool_cursors VALUES (?1, NULL, ?2)
                     ON CONFLICT DO UPDATE SET root_sequence = ?2, since_s = iif(?3, NULL, since_s)",
                )?
                .execute((number, plan.root_sequence, plan.is_complete))?;
            Ok(())
        })
    }

    /// Frees the space of the spool's records that are sealed or erased. A pack that fails is skipped, and its error
    /// is returned after the others are done.
    pub fn free_released_records(&self) -> Result<(), StoreError> {
        let _exclusive = self.0.release_lock.lock();
        let select = "SELECT s.pack, ifnull(p.volume, -1), ifnull(v.path, ''), ifnull(p.name, ''), r.id, s.id, s.offset, s.length
            FROM released_records s CROSS JOIN block_repositories r ON r.number = s.repository
            LEFT JOIN packs p ON p.number = s.pack LEFT JOIN volumes v ON v.number = p.volume WHERE v.is_online IS NOT 0";
        let rows = self.query_rows(select, [], |row| {
            let (id, offset, length) = (BlockId(row.get(5)?), row.get(6)?, row.get(7)?);
            let record = BlockRecord { id, offset, length };
            Ok((Pack::from_row(row)?, (RepositoryId(row.get(4)?), record)))
        })?;
        let mut packs = BTreeMap::new();
        for (pack, record) in rows {
            (packs.entry(pack.number).or_insert((pack, Vec::new())).1).push(record);
        }
        let (mut freed, mut result) = (Vec::new(), Ok(()));
        for (pack, records) in packs.into_values() {
            match self.free_pack_records(&pack, &records) {
                Ok(is_freed) => freed.push((pack, records, is_freed)),
                Err(error) => result = Err(error),
            }
        }
        if freed.is_empty() {
            return result;
        }
        self.get_index().write(|connection| {
            let mut delete = connection.prepare_cached(
                "DELETE FROM released_records WHERE pack = ?1 AND offset = ?2 AND id = ?3",
            )?;
            for (pack, records, is_freed) in &freed {
                for (_, record) in records {
                    delete.execute((pack.number, record.offset, record.id.0))?;
                }
                if !is_freed {
                    mark_sparse(connection, pack)?;
                }
            }
            Ok::<_, StoreError>(())
        })?;
        result
    }

    /// Durably removes `records` from `pack`. Returns false if that is left to compaction.
    fn free_pack_records(
        &self,
        pack: &Pack,
        records: &[(RepositoryId, BlockRecord)],
    ) -> Result<bool, StoreError> {
        // Compaction has replaced or deleted a pack without a row.
        let Some(indexed_length) = self.get_indexed_length(pack)? else {
            return Ok(true);
        };
        if self.reuse_pack_if_empty(pack)? {
            return Ok(true);
        }
        let path = self.get_pack_path(pack);
        let file = match OpenOptions::new().read(true).write(true).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(true),
            file => file.with_path("open", &path)?,
        };
        let is_freed = match punch_records(&file, records, indexed_length) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Ok(false),
            result => result.with_path("deallocate space in", &path)?,
        };
        file.sync_all().with_path("sync", &path)?;
        // A writer that has the pack extends it too.
        if let Some(mut lease) = self.try_lease_pack(pack)?
            && self.adopt_tail(&mut lease)?
        {
            self.extend_after_holes(&lease)?;
        }
        Ok(is_freed)
    }

    /// Truncates `pack` and has it take new blocks, if the index names none in it and no writer has it.
    /// Deleting it would leave its old content in a backup.
    fn reuse_pack_if_empty(&self, pack: &Pack) -> Result<bool, StoreError> {
        let is_empty = || {
            let select = "SELECT 1 FROM packs WHERE number = ?1 AND block_count = 0
                AND number NOT IN (SELECT pack FROM dropped_records)";
            Ok::<_, StoreError>(
                !self
                    .query_rows(select, [pack.number], |_| Ok(()))?
                    .is_empty(),
            )
        };
        let Some(mut lease) = (is_empty()?.then(|| self.try_lease_pack(pack)))
            .transpose()?
            .flatten()
        else {
            return Ok(false);
        };
        if !self.adopt_tail(&mut lease)? || !is_empty()? {
            return Ok(false);
        }
        let file = &lease.file.0;
        (file.set_len(0).and_then(|()| file.sync_all())).with_path("truncate", &lease.path)?;
        self.get_index().write(|connection| {
            let update = "UPDATE packs SET length = 0, is_full = 0 WHERE number = ?1";
            connection.execute(update, [pack.number])?;
            for table in ["released_records", "sparse_packs", "damaged_copies"] {
                let delete = format!("DELETE FROM {table} WHERE pack = ?1");
                connection.execute(&delete, [pack.number])?;
            }
            Ok(true)
        })
    }
}

/// Removes `block` from the spool's index, and returns its length if it was there.
/// [`BlockStore::free_released_records`] then frees its space.
pub(crate) fn release_spooled_block(
    connection: &Connection,
    (repository, number): (&RepositoryId, i64),
    block: &BlockId,
) -> Result<Option<u64>, StoreError> {
    let Some(location) = index::remove_block(connection, repository, block)? else {
        return Ok(None);
    };
    let BlockRecord { offset, length, .. } = location.record;
    connection
        .prepare_cached("REPLACE INTO released_records VALUES (?1, ?2, ?3, ?4, ?5)")?
        .execute((location.pack.number, offset, number, &block.0, length))?;
    Ok(Some(length))
}
