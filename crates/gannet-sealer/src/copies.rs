//! Copies of the spool in the bucket. A repository's own pack costs a write, so it waits for days to fill.
//! Meanwhile its new blocks are in an object that all repositories share, which is read only after a loss.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use gannet_core::{
    BlockId, RepositoryId,
    codec::{Reader, Writer},
};
use gannet_pack::{PackBuilder, PackEntry, PackError, PackInfo, PackKind};
use gannet_store::blocks::sealed::PackOrigin;

use crate::{
    SealError, Shared,
    loading::read_confirmed_trailer,
    parallel::map_in_parallel,
    round::{RoundReport, repeat_if_transient},
    verification::read_entries,
};

/// The longest time for which a block is only in the spool, while the bucket works.
const MAX_COPY_INTERVAL: Duration = Duration::from_secs(300);
/// A shorter spool age shortens the interval to this fraction of it.
const INTERVALS_PER_SPOOL_AGE: u32 = 4;
/// A copy has at most the bytes of this many full packs, and this many blocks.
const PACKS_PER_COPY: u64 = 4;
const MAX_COPY_BLOCKS: usize = 1 << 16;
/// The most copies of new blocks that one round writes, so that purges and sealing do not wait for a backlog.
const MAX_ROUND_COPIES: usize = 4;
/// The requests that a rebuild makes at once for the trailers, and for one repository's blocks.
const TRAILER_THREAD_COUNT: usize = 256;
const BLOCK_THREAD_COUNT: usize = 16;

/// The id under which the catalog lists the copies. No operation has such a hash.
const OWNER: RepositoryId = {
    let mut id = RepositoryId::ZERO;
    id.0[31] = 2;
    id
};

/// By repository, its entries in each copy.
type CopyEntries = HashMap<RepositoryId, Vec<(PackInfo, Vec<PackEntry>)>>;

/// By repository, bytes in the spool.
type SpoolBytes = HashMap<RepositoryId, u64>;

/// What is known of the copies besides their rows.
#[derive(Default)]
pub struct CopyState {
    /// The Unix time of the last round that copied everything.
    time_s: Option<u64>,
    /// The bytes that each repository had in the spool when all of them were last copied.
    pub copied_bytes: SpoolBytes,
    /// During a rebuild, the entries of the repositories that are not loaded yet.
    pub unloaded: CopyEntries,
}

/// The content of one new copy.
#[derive(Default)]
struct CopyTask {
    /// Those of a repository are adjacent.
    blocks: Vec<(RepositoryId, BlockId)>,
    byte_count: u64,
    replaced: Option<PackInfo>,
}

impl Shared {
    /// Returns whether new blocks are to be copied at the Unix time `now_s`.
    pub(crate) fn is_copy_due(&self, now_s: u64) -> bool {
        let interval = MAX_COPY_INTERVAL.min(self.options.max_spool_age / INTERVALS_PER_SPOOL_AGE);
        let is_due = |time_s: u64| now_s.abs_diff(time_s) >= interval.as_secs().max(1);
        self.options.catalog.is_some() && self.copies.lock().time_s.is_none_or(is_due)
    }

    /// Returns the copies with erased blocks, unless more of them are being erased.
    pub(crate) fn list_outdated_copies(&self) -> Result<BTreeSet<u64>, SealError> {
        let outdated = self.store.list_outdated_copies()?.into_iter();
        let erasures = self.erasures.lock();
        let outdated = outdated.filter(|(_, repository)| !erasures.contains(repository));
        Ok(outdated.map(|(object, _)| object).collect())
    }

    /// Copies the new blocks of the repositories that are not `due` for sealing, replaces the outdated copies, and
    /// drops those whose blocks are all sealed, with one commit. The caller has `round_lock`.
    pub(crate) fn update_copies(
        &self,
        due: &[RepositoryId],
        now_s: u64,
        report: &mut RoundReport,
    ) -> Result<(), SealError> {
        let catalog = self.get_catalog()?;
        let listed = catalog.list_packs(&OWNER)?;
        let mut indexed = BTreeSet::from_iter(self.store.list_copies()?);
        let unlisted = indexed.extract_if(.., |number| {
            (listed.binary_search_by_key(number, |copy| copy.number)).is_err()
        });
        for number in Vec::from_iter(unlisted) {
            // The commit that dropped it may have failed.
            catalog.confirm_changes()?;
            self.copies.lock().copied_bytes.clear();
            self.store.delete_copy(number)?;
        }

        let (outdated, mut dropped) = (self.list_outdated_copies()?, Vec::new());
        if !outdated.is_empty() {
            self.copies.lock().copied_bytes.clear();
        }
        let (mut tasks, copied_bytes, has_backlog) = self.plan_new_copies(due)?;
        let (known, unknown): (Vec<_>, Vec<_>) =
            (listed.into_iter()).partition(|copy| indexed.contains(&copy.number));
        // Blocks are sealed by age, so the copies after the oldest needed one are not worth a scan of their rows.
        let mut has_needed_copy = false;
        for copy in known {
            if has_needed_copy && !outdated.contains(&copy.number) {
                continue;
            } else if self.store.list_needed_blocks(copy.number, 1)?.is_empty() {
                dropped.push(copy);
            } else if outdated.contains(&copy.number) {
                self.restore_missing_blocks(&copy)?;
                tasks.push(CopyTask {
                    blocks: self.store.list_needed_blocks(copy.number, u32::MAX)?,
                    replaced: Some(copy),
                    ..CopyTask::default()
                });
            } else {
                has_needed_copy = true;
            }
        }
        let (mut added, mut entries, mut has_failed) = (Vec::new(), Vec::new(), false);
        for task in &tasks {
            match report.record(self.write_copy(task, &mut entries)) {
                Some(copy) => {
                    added.extend(copy);
                    dropped.extend(task.replaced);
                }
                None => {
                    has_failed = true;
                    break;
                }
            }
        }
        // A crash or an error preceded their rows, so their blocks were copied again.
        dropped.extend(unknown.into_iter().filter(|_| !has_backlog && !has_failed));
        if !added.is_empty() || !dropped.is_empty() {
            repeat_if_transient(|| catalog.commit(&added, &dropped))?;
            self.store
                .add_copied_blocks(&entries, PackOrigin::Written)?;
            repeat_if_transient(|| catalog.delete_dropped())?;
            (dropped.iter()).try_for_each(|copy| self.store.delete_copy(copy.number))?;
        }
        report.has_progress |= has_backlog && !added.is_empty();
        if !has_failed {
            let state = &mut *self.copies.lock();
            state.copied_bytes.extend(copied_bytes);
            state.time_s = (!has_backlog).then_some(now_s);
        }
        Ok(())
    }

    /// Returns the tasks, the spooled bytes of each repository that they complete, and whether blocks remain.
    fn plan_new_copies(
        &self,
        due: &[RepositoryId],
    ) -> Result<(Vec<CopyTask>, SpoolBytes, bool), SealError> {
        let (mut tasks, mut copied_bytes) = (Vec::<CopyTask>::new(), HashMap::new());
        let (due, pack_bytes) = (BTreeSet::from_iter(due), self.options.pack_bytes);
        for spool in self.store.list_spooled_repositories()? {
            let is_copied =
                self.copies.lock().copied_bytes.get(&spool.id) == Some(&spool.byte_count);
            if is_copied || due.contains(&spool.id) || spool.byte_count >= pack_bytes {
                continue;
            }
            for (id, length) in self.store.list_uncopied_blocks(&spool.id)? {
                let has_room = tasks.last().is_some_and(|task| {
                    task.byte_count + length <= PACKS_PER_COPY * pack_bytes
                        && task.blocks.len() < MAX_COPY_BLOCKS
                });
                if !has_room && tasks.len() == MAX_ROUND_COPIES {
                    return Ok((tasks, copied_bytes, true));
                }
                tasks.extend((!has_room).then(CopyTask::default));
                let task = tasks.last_mut().expect("one has room");
                task.blocks.push((spool.id, id));
                task.byte_count += length;
            }
            copied_bytes.insert(spool.id, spool.byte_count);
        }
        Ok((tasks, copied_bytes, false))
    }

    /// Uploads the blocks of `task` that still exist, and adds their rows to `entries`.
    fn write_copy(
        &self,
        task: &CopyTask,
        entries: &mut Vec<(u64, RepositoryId, BlockId)>,
    ) -> Result<Option<PackInfo>, SealError> {
        let (mut builder, mut keys) = (PackBuilder::new(OWNER, PackKind::SpoolCopy), Vec::new());
        for (repository, id) in &task.blocks {
            self.check_running()?;
            if let Some(block) = self.store.read_local_block(repository, id)? {
                builder.add_entry(id.0, block.into_bytes());
                keys.push((*repository, *id));
            }
        }
        if keys.is_empty() {
            return Ok(None);
        }
        let mut metadata = Vec::new();
        for run in keys.chunk_by(|left, right| left.0 == right.0) {
            metadata.write_raw(&run[0].0.0);
            metadata.write_varint(run.len() as u64);
        }
        builder.set_metadata(metadata);
        let copy = self.get_catalog()?.upload(&builder)?;
        entries.extend(
            keys.iter()
                .map(|(repository, id)| (copy.number, *repository, *id)),
        );
        Ok(Some(copy))
    }

    /// See [`crate::Sealer::load_copies`].
    pub(crate) fn load_copies(&self) -> Result<Vec<RepositoryId>, SealError> {
        let unloaded = self.read_copy_entries(&self.get_catalog()?.list_packs(&OWNER)?)?;
        let repositories = Vec::from_iter(unloaded.keys().copied());
        self.copies.lock().unloaded = unloaded;
        Ok(repositories)
    }

    /// Indexes the entries that [`Self::load_copies`] found of `repository`, and restores those that it lacks.
    pub(crate) fn load_copied_blocks(&self, repository: &RepositoryId) -> Result<(), SealError> {
        let Some(copies) = self.copies.lock().unloaded.get(repository).cloned() else {
            return Ok(());
        };
        let rows = copies.iter().flat_map(|(copy, entries)| {
            (entries.iter()).map(|entry| (copy.number, *repository, BlockId(entry.id)))
        });
        (self.store).add_copied_blocks(&Vec::from_iter(rows), PackOrigin::Loaded)?;
        match self.restore_entries(repository, &copies) {
            // Only sealing frees the spool, and that waits for the rebuild.
            Err(SealError::Store(error)) if error.is_out_of_space() => {
                tracing::warn!(%error, %repository, "cannot restore unsealed blocks from the bucket yet");
            }
            result => result?,
        }
        self.copies.lock().unloaded.remove(repository);
        Ok(())
    }

    /// Restores the blocks that the spool has lost and a copy has.
    pub(crate) fn restore_spool(&self) -> Result<(), SealError> {
        if self.options.catalog.is_none() || self.is_rebuilding() {
            return Ok(());
        }
        let mut result = Ok(());
        for copy in self.get_catalog()?.list_packs(&OWNER)? {
            self.check_running()?;
            // A round would otherwise drop it, and its rows, during the download.
            let _round = self.round_lock.lock();
            result = result.and(self.restore_missing_blocks(&copy));
        }
        result
    }

    /// Has the next round replace `copy`, whose object is missing or has another length.
    pub(crate) fn forget_copy(&self, copy: &PackInfo) -> Result<(), SealError> {
        tracing::warn!(
            key = copy.format_key(),
            "a copy of the spool is damaged or missing"
        );
        let _round = self.round_lock.lock();
        *self.copies.lock() = CopyState::default();
        Ok(self.store.delete_copy(copy.number)?)
    }

    fn restore_missing_blocks(&self, copy: &PackInfo) -> Result<(), SealError> {
        let mut missing = BTreeMap::<_, Vec<_>>::new();
        for (repository, id) in self.store.list_needed_blocks(copy.number, u32::MAX)? {
            if !self.store.has_block(&repository, &id)? {
                missing.entry(repository).or_default().push(id);
            }
        }
        if missing.is_empty() {
            return Ok(());
        }
        let entries = self.read_copy_entries(&[*copy])?;
        missing
            .iter()
            .try_for_each(|(repository, ids)| match entries.get(repository) {
                Some(copies) => self.restore_entries(repository, copies),
                None => Ok(self.store.restore_copied_blocks(repository, &[], ids)?),
            })
    }

    /// Returns those entries of `copies` to the spool that are neither held nor erased, with one request per copy.
    fn restore_entries(
        &self,
        repository: &RepositoryId,
        copies: &[(PackInfo, Vec<PackEntry>)],
    ) -> Result<(), SealError> {
        let catalog = &**self.get_catalog()?;
        let read_missing = |(copy, entries): &(PackInfo, Vec<PackEntry>)| {
            let ids = Vec::from_iter(entries.iter().map(|entry| BlockId(entry.id)));
            let flags = self.store.are_restorable(repository, &ids)?.into_iter();
            let missing =
                (entries.iter().zip(flags)).filter_map(|(entry, flag)| flag.then_some(*entry));
            let missing = Vec::from_iter(missing);
            let blocks = match (!missing.is_empty()).then(|| read_entries(catalog, copy, &missing))
            {
                None | Some(Err(PackError::Lost { .. } | PackError::Dropped { .. })) => {
                    vec![None; missing.len()]
                }
                Some(blocks) => blocks?,
            };
            Ok::<_, SealError>(missing.into_iter().zip(blocks))
        };
        let (mut blocks, mut unreadable) = (Vec::new(), Vec::new());
        for results in map_in_parallel(copies, BLOCK_THREAD_COUNT, read_missing) {
            for (entry, block) in results? {
                match block {
                    Some(block) => blocks.push(block),
                    None => unreadable.push(BlockId(entry.id)),
                }
            }
        }
        if !unreadable.is_empty() {
            let block_count = unreadable.len();
            tracing::warn!(%repository, block_count, "copied blocks are damaged or missing");
        } else if blocks.is_empty() {
            return Ok(());
        }
        Ok((self.store).restore_copied_blocks(repository, &blocks, &unreadable)?)
    }

    /// Reads the trailers of `copies`, and leaves out those that are damaged or missing.
    fn read_copy_entries(&self, copies: &[PackInfo]) -> Result<CopyEntries, SealError> {
        let (catalog, mut found) = (&**self.get_catalog()?, CopyEntries::new());
        // One failure among thousands of requests would otherwise repeat them all.
        let read_trailer = |copy: &_| repeat_if_transient(|| read_confirmed_trailer(catalog, copy));
        let trailers = map_in_parallel(copies, TRAILER_THREAD_COUNT, read_trailer);
        for (copy, trailer) in copies.iter().zip(trailers) {
            let trailer = match trailer {
                Err(PackError::Dropped { .. }) => continue,
                Err(error @ (PackError::Lost { .. } | PackError::Corrupt { .. })) => {
                    tracing::error!(%error, "cannot read a copy of the spool");
                    continue;
                }
                trailer => trailer?,
            };
            let (mut reader, mut entries) =
                (Reader::new(trailer.metadata), trailer.entries.into_iter());
            while let (Ok(id), Ok(count)) = (reader.read_array(), reader.read_varint()) {
                let entries = entries.by_ref().take(count as usize).collect();
                (found.entry(RepositoryId(id)).or_default()).push((*copy, entries));
            }
        }
        Ok(found)
    }
}
