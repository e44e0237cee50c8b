//! Decides which packs a round writes, from what, and where.

use std::collections::BTreeSet;

use gannet_core::{BlockId, RepositoryId};
use gannet_store::blocks::sealed::{
    BUCKET_VOLUME, OnlineVolume, SealedPack, SpoolPlan, SpooledRepository,
};
use rand::seq::IndexedMutRandom;

use crate::{
    SealError, SealerOptions, Shared, directory::PackDirectory, location::get_info,
    round::RoundReport,
};

/// The packs that are built and uploaded at once, unless there are more volumes.
const MIN_THREAD_COUNT: usize = 4;
/// Short packs wait for the bucket's latency, so up to this many are uploaded at once, in the same memory.
const MAX_UPLOAD_THREAD_COUNT: usize = 32;
/// A round moves at most the bytes of this many full packs per thread,
const PACKS_PER_THREAD: u64 = 8;
/// and at most this many blocks, and writes at most this many packs.
const MAX_ROUND_BLOCKS: usize = 1 << 18;
const MAX_ROUND_PACKS: usize = 256;
/// The most blocks of one pack, which bounds its trailer to 2.3 MB.
const MAX_PACK_BLOCKS: usize = 1 << 16;
/// A pack is small below this fraction of a full one.
const SMALL_PACK_DIVISOR: u64 = 4;
/// A repository's small packs go into its next pack once it has this many.
const MERGED_PACK_COUNT: usize = 8;

/// The content of one new pack.
#[derive(Default)]
pub struct Task {
    pub repository: RepositoryId,
    pub volume: i64,
    /// The packs whose blocks it takes.
    pub sources: Vec<SealedPack>,
    /// The blocks from the spool, each with whether it is a preview.
    pub spooled: Vec<(BlockId, bool)>,
    byte_count: u64,
    block_count: usize,
}

#[derive(Default)]
pub struct RoundPlan {
    pub tasks: Vec<Task>,
    pub spools: Vec<(RepositoryId, SpoolPlan)>,
    /// The repositories with garbage that is left to a later round.
    pub unfinished: BTreeSet<RepositoryId>,
    pub thread_count: usize,
    /// What the round can still take.
    free_bytes: u64,
    free_block_count: usize,
}

impl RoundPlan {
    fn is_full(&self) -> bool {
        self.free_bytes == 0 || self.free_block_count == 0 || self.tasks.len() >= MAX_ROUND_PACKS
    }

    fn take_capacity(&mut self, byte_count: u64, block_count: usize) {
        self.free_bytes = self.free_bytes.saturating_sub(byte_count);
        self.free_block_count = self.free_block_count.saturating_sub(block_count);
    }
}

impl Shared {
    /// Plans the rewrite of outdated packs first, and then the spooled blocks of `due`.
    pub(crate) fn plan_round(
        &self,
        due: &[RepositoryId],
        report: &mut RoundReport,
    ) -> Result<RoundPlan, SealError> {
        self.store.check_volumes()?;
        let mut volumes = self.store.list_online_volumes()?;
        let thread_count = MIN_THREAD_COUNT.max(volumes.len());
        let mut plan = RoundPlan {
            thread_count,
            free_bytes: self.options.pack_bytes * PACKS_PER_THREAD * thread_count as u64,
            free_block_count: MAX_ROUND_BLOCKS,
            ..RoundPlan::default()
        };
        let failed_volumes = std::mem::take(&mut *self.failed_volumes.lock());
        volumes.retain(|volume| volume.is_configured);
        if (volumes.iter()).any(|volume| !failed_volumes.contains(&volume.number)) {
            volumes.retain(|volume| !failed_volumes.contains(&volume.number));
        }
        let mut repositories = self.store.list_outdated_repositories()?;
        repositories.retain(|repository| !self.erasures.lock().contains(repository));
        let (is_due, mut visited) = (BTreeSet::from_iter(due), BTreeSet::new());
        plan.unfinished.extend(self.erasures.lock().iter());
        for repository in (repositories.iter().chain(due)).filter(|id| visited.insert(*id)) {
            let first_index = plan.tasks.len();
            let result = self.plan_repository(&mut plan, repository, is_due.contains(repository));
            report.record(result);
            for mut task in plan.tasks.split_off(first_index) {
                match report.record(self.select_volume(&mut volumes, &task)) {
                    Some(volume) => {
                        task.volume = volume;
                        plan.tasks.push(task);
                    }
                    None => plan.spools.retain(|(id, _)| id != repository),
                }
            }
        }
        if self.options.catalog.is_some() {
            let memory_bytes = self.options.pack_bytes * thread_count as u64;
            plan.thread_count = thread_count.max(count_upload_threads(&plan.tasks, memory_bytes));
        }
        Ok(plan)
    }

    fn plan_repository(
        &self,
        plan: &mut RoundPlan,
        repository: &RepositoryId,
        is_due: bool,
    ) -> Result<(), SealError> {
        if plan.is_full() {
            plan.unfinished.insert(*repository);
            return Ok(());
        }
        let mut packs = self.store.list_sealed_packs(repository)?;
        if packs.iter().any(|pack| pack.has_duplicates) {
            let mut duplicated = packs.iter().filter(|pack| pack.has_duplicates);
            duplicated.try_for_each(|pack| self.store.remove_duplicates(pack))?;
            packs = self.store.list_sealed_packs(repository)?;
        }
        packs.retain(|pack| pack.row_count > 0 && pack.entry_count > 0);
        let pack_bytes = self.options.pack_bytes;
        // Only erasing is worth the last chance of reading a lost block again.
        let is_small = |pack: &SealedPack| {
            is_due
                && pack.lost_count == 0
                && pack.length < pack_bytes / SMALL_PACK_DIVISOR
                && pack.row_count < MAX_PACK_BLOCKS as u64 / SMALL_PACK_DIVISOR
        };
        let merges = packs.iter().filter(|pack| is_small(pack)).count() >= MERGED_PACK_COUNT;
        let is_misplaced = |pack: &SealedPack| {
            is_due
                && pack.lost_count < pack.row_count
                && pack.volume != BUCKET_VOLUME
                && self.options.catalog.is_some()
        };
        packs.retain(|pack| pack.has_garbage() || is_misplaced(pack) || (merges && is_small(pack)));
        packs.sort_by_key(|pack| !pack.has_garbage());
        let first_index = plan.tasks.len();
        // Returns the task that takes further blocks, which is a new one if the last has no room for them.
        let extend_task = |tasks: &mut Vec<Task>, byte_count, block_count, max_bytes| {
            let has_room = tasks[first_index..].last().is_some_and(|task| {
                task.byte_count + byte_count <= max_bytes
                    && task.block_count + block_count <= MAX_PACK_BLOCKS
            });
            if !has_room {
                tasks.push(Task {
                    repository: *repository,
                    ..Task::default()
                });
            }
            let index = tasks.len() - 1;
            tasks[index].byte_count += byte_count;
            tasks[index].block_count += block_count;
            index
        };
        for pack in packs {
            if plan.is_full() {
                (plan.unfinished).extend(pack.has_garbage().then_some(*repository));
                return Ok(());
            }
            let block_count = pack.row_count as usize;
            plan.take_capacity(pack.length, block_count);
            // All of a source is in memory, so its garbage counts.
            let index = extend_task(&mut plan.tasks, pack.length, block_count, pack_bytes);
            plan.tasks[index].sources.push(pack);
        }
        if !is_due || plan.is_full() {
            return Ok(());
        }
        let spool =
            (self.store).plan_sealing(repository, plan.free_bytes, plan.free_block_count)?;
        plan.take_capacity(spool.byte_count, spool.blocks.len());
        // Equal packs, of up to 1.5 times the full length, leave no small remainder.
        let total_bytes = spool.byte_count
            + plan.tasks[first_index..]
                .last()
                .map_or(0, |task| task.byte_count);
        let pack_count = ((total_bytes + pack_bytes / 2) / pack_bytes).max(1);
        let longest_bytes = spool.blocks.iter().map(|(_, length)| *length).max();
        let max_bytes = total_bytes / pack_count + longest_bytes.unwrap_or(0);
        for (id, length) in &spool.blocks {
            let index = extend_task(&mut plan.tasks, *length, 1, max_bytes);
            (plan.tasks[index].spooled).push((*id, spool.previews.contains(id)));
        }
        plan.spools.push((*repository, spool));
        Ok(())
    }

    /// Returns the bucket, or picks one of `volumes` at random, weighted by its free space, and deducts `task` from that.
    fn select_volume(&self, volumes: &mut [OnlineVolume], task: &Task) -> Result<i64, SealError> {
        if self.options.catalog.is_some() {
            return Ok(BUCKET_VOLUME);
        }
        let dead_bytes = task
            .sources
            .iter()
            .map(|pack| pack.length.saturating_sub(pack.byte_count));
        let byte_count = task.byte_count - dead_bytes.sum::<u64>();
        let mut outdated = task
            .sources
            .iter()
            .filter(|pack| pack.has_garbage())
            .peekable();
        // A rewrite frees more than it takes, so it may borrow half of the reserve.
        let reserve_divisor = if outdated.peek().is_some() { 2 } else { 1 };
        let get_weight = |volume: &OnlineVolume| {
            (volume.free_bytes).saturating_sub(volume.reserve_bytes / reserve_divisor + byte_count)
                as f64
        };
        if let Ok(volume) = volumes.choose_weighted_mut(&mut gannet_core::create_rng(), get_weight)
        {
            volume.free_bytes -= byte_count;
            return Ok(volume.number);
        }
        outdated.try_for_each(|pack| self.erase_in_place(pack))?;
        Err(SealError::NoSpace { byte_count })
    }

    /// Removes the garbage of `pack` from a volume that has no room to rewrite it.
    fn erase_in_place(&self, pack: &SealedPack) -> Result<(), SealError> {
        let directory = PackDirectory::new(&self.get_volume_path(pack.volume)?);
        let (mut gaps, mut start) = (Vec::new(), 0);
        // The trailer is authentic, unlike the offsets in the index.
        let (entries, true) = self.list_live_entries(&directory, pack)? else {
            return Ok(());
        };
        for entry in entries {
            gaps.push(start..entry.offset);
            start = entry.get_range().end;
        }
        gaps.push(start..pack.length - pack.trailer_length);
        gaps.retain(|gap| !gap.is_empty());
        Ok(directory.erase_ranges(&get_info(pack), &gaps)?)
    }
}

/// Returns how many of the longest `tasks` fit in `memory_bytes`, up to [`MAX_UPLOAD_THREAD_COUNT`].
fn count_upload_threads(tasks: &[Task], memory_bytes: u64) -> usize {
    let mut lengths = Vec::from_iter(tasks.iter().map(|task| task.byte_count));
    lengths.sort_unstable();
    let mut total_bytes = 0;
    let longest = lengths.iter().rev().take(MAX_UPLOAD_THREAD_COUNT);
    let fitting = longest.take_while(|length| {
        total_bytes += **length;
        total_bytes <= memory_bytes
    });
    fitting.count()
}

/// Returns those of `spooled` that are due at the Unix time `now_s`, largest first. `free_bytes` is the
/// spool's free space, if sealing adds to it.
pub fn select_due_repositories(
    options: &SealerOptions,
    mut spooled: Vec<SpooledRepository>,
    now_s: u64,
    free_bytes: Option<u64>,
) -> Vec<RepositoryId> {
    let get_age_s = |spool: &SpooledRepository| now_s.abs_diff(spool.since_s.unwrap_or(now_s));
    let mut due_age_s = options.max_spool_age.as_secs();
    // The repositories that would soon follow share the commit.
    if spooled.iter().any(|spool| get_age_s(spool) >= due_age_s) {
        due_age_s -= due_age_s / 32;
    }
    spooled.sort_unstable_by_key(|spool| std::cmp::Reverse(spool.byte_count));
    let total_bytes: u64 = spooled.iter().map(|spool| spool.byte_count).sum();
    // A spool that has used more than half of its space gives up its largest repositories.
    let mut excess_bytes =
        free_bytes.map_or(0, |free_bytes| total_bytes.saturating_sub(free_bytes) / 2);
    spooled.retain(|spool| {
        let is_due = excess_bytes > 0
            || spool.byte_count >= options.pack_bytes
            || get_age_s(spool) >= due_age_s;
        excess_bytes = excess_bytes.saturating_sub(spool.byte_count);
        is_due
    });
    Vec::from_iter(spooled.iter().map(|spool| spool.id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upload_thread_count_is_bounded_by_the_memory_of_the_longest_packs() {
        let count_threads = |lengths: &[u64]| {
            let tasks = lengths.iter().map(|&byte_count| Task {
                byte_count,
                ..Task::default()
            });
            count_upload_threads(&Vec::from_iter(tasks), 256)
        };
        assert_eq!(count_threads(&[64; 10]), 4);
        assert_eq!(count_threads(&[1, 1, 30, 100, 1, 20, 100, 20]), 4);
        assert_eq!(count_threads(&[1; 100]), MAX_UPLOAD_THREAD_COUNT);
    }
}
