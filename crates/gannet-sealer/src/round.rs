//! One round of sealing: it writes packs at once, lists them with one commit, moves their blocks in the
//! index, and deletes what they replace. A crash between any two steps leaves only garbage.

use std::collections::{BTreeMap, BTreeSet};

use gannet_core::{RepositoryId, block::VerifiedBlock};
use gannet_pack::{PackBuilder, PackError, PackKind};
use gannet_store::blocks::sealed::{BUCKET_VOLUME, PackOrigin, SealedEntry, SealedPack};

use crate::{
    SealError, Shared,
    location::{describe_pack, get_info},
    parallel::map_in_parallel,
    plan::{RoundPlan, Task},
};

/// The attempts at a commit. After the last one, the round's uploads are wasted.
const COMMIT_ATTEMPT_COUNT: usize = 3;

type WrittenPack = (SealedPack, Vec<SealedEntry>);

/// What a round did.
#[derive(Default)]
pub struct RoundReport {
    /// The repositories whose spool it has emptied.
    pub sealed: BTreeSet<RepositoryId>,
    /// Whether it has written or deleted a pack.
    pub has_progress: bool,
    /// The first error. The other work was done.
    pub error: Option<SealError>,
}

impl RoundReport {
    pub fn record<T>(&mut self, result: Result<T, impl Into<SealError>>) -> Option<T> {
        result
            .map_err(|error| _ = self.error.get_or_insert(error.into()))
            .ok()
    }
}

impl Shared {
    /// Seals spooled blocks of the repositories `due`, and rewrites outdated packs. With the Unix time
    /// `copy_time_s`, it also copies the other spooled blocks. The caller has `round_lock`.
    pub(crate) fn run_round(&self, due: &[RepositoryId], copy_time_s: Option<u64>) -> RoundReport {
        let mut report = RoundReport::default();
        let plan = self.plan_round(due, &mut report);
        if let Some(plan) = report.record(plan) {
            let result = self.run_tasks(&plan, &mut report);
            report.record(result);
            // A full disk must not prevent the steps that free it, and the next round repeats this.
            if let Err(error) = self.record_generation() {
                tracing::warn!(%error, "cannot record the catalog's generation in the block index");
            }
            report.record(self.store.free_released_records());
            if let Some(now_s) = copy_time_s {
                let result = self.update_copies(due, now_s, &mut report);
                report.record(result);
            }
            let result = self.delete_empty_packs(plan.unfinished, &mut report);
            report.record(result);
        }
        // Failed uploads, and what a lost relay had dropped.
        if let Some(catalog) = &self.options.catalog {
            report.record(catalog.delete_dropped());
        }
        report
    }

    fn run_tasks(&self, plan: &RoundPlan, report: &mut RoundReport) -> Result<(), SealError> {
        let results = map_in_parallel(&plan.tasks, plan.thread_count, |task| self.write_pack(task));
        let (mut written, mut failed) = (Vec::new(), BTreeSet::new());
        for (task, result) in plan.tasks.iter().zip(results) {
            match report.record(result) {
                Some(pack) => written.extend(pack),
                None => _ = failed.insert(task.repository),
            }
        }
        let list_infos =
            |packs: &[WrittenPack]| Vec::from_iter(packs.iter().map(|(pack, _)| get_info(pack)));
        written.sort_by_key(|(pack, _)| pack.volume);
        let mut committed = BTreeMap::<_, Vec<_>>::new();
        for packs in written.chunk_by_mut(|left, right| left.0.volume == right.0.volume) {
            let mut commit = || {
                let (location, infos) = (self.get_location(packs[0].0.volume)?, list_infos(packs));
                let begun = (self.store).begin_sealed_packs(packs.iter_mut().map(|(pack, _)| pack));
                // Without rows, nothing else would delete them before the next start.
                begun.inspect_err(|_| drop(location.delete(&infos)))?;
                Ok::<_, SealError>(repeat_if_transient(|| location.commit(&infos))?)
            };
            let is_committed = report.record(commit()).is_some();
            for (pack, entries) in packs {
                match is_committed {
                    true => (committed.entry(pack.repository).or_default())
                        .push((*pack, std::mem::take(entries))),
                    false => _ = failed.insert(pack.repository),
                }
            }
        }
        for (repository, packs) in &committed {
            self.copies.lock().copied_bytes.remove(repository);
            (self.store).commit_sealed_packs(repository, packs, PackOrigin::Written, &|| ())?;
            report.has_progress = true;
        }
        for (repository, spool) in (plan.spools.iter()).filter(|(id, _)| !failed.contains(id)) {
            self.store.finish_sealing(repository, spool)?;
            (report.sealed).extend(spool.is_complete.then_some(*repository));
        }
        Ok(())
    }

    /// Uploads the blocks of `task` that still exist: data blocks, then previews, then manifests and deltas.
    fn write_pack(&self, task: &Task) -> Result<Option<WrittenPack>, SealError> {
        let mut source_blocks = Vec::new();
        for source in &task.sources {
            self.check_running()?;
            let content = self.read_pack(source)?;
            if source.has_garbage() && !content.lost_ids.is_empty() {
                self.store.remove_lost_blocks(source, &content.lost_ids)?;
            }
            source_blocks.extend(content.blocks);
        }
        let location = self.get_location(task.volume)?;
        let record_failure = |_: &PackError| _ = self.failed_volumes.lock().insert(task.volume);
        let mut upload = location.start_upload();
        let mut builder = PackBuilder::new(task.repository, PackKind::Content);
        let (mut entries, mut ids) = (Vec::new(), BTreeSet::new());
        let mut append_block = |builder: &mut PackBuilder, block: VerifiedBlock| {
            if !ids.insert(block.get_id()) {
                return Ok(());
            }
            let offset = builder.add_entry(block.get_id().0, block.as_bytes().clone());
            entries.push(SealedEntry::from_block(&block, offset));
            upload.write_entries(builder).inspect_err(record_failure)
        };
        // Data blocks are appended as they are read, so a volume's pack is never in memory as a whole.
        let (mut previews, mut tail) = (Vec::new(), Vec::new());
        let mut add_block = |block: VerifiedBlock, is_preview| {
            match block.as_bytes().first() {
                Some(1..) => tail.push(block),
                _ if is_preview => previews.push(block),
                _ => append_block(&mut builder, block)?,
            }
            Ok::<_, PackError>(())
        };
        (source_blocks.into_iter()).try_for_each(|block| add_block(block, false))?;
        for (id, is_preview) in &task.spooled {
            self.check_running()?;
            if let Some(block) = self.store.read_local_block(&task.repository, id)? {
                add_block(block, *is_preview)?;
            }
        }
        (previews.into_iter()).try_for_each(|block| append_block(&mut builder, block))?;
        let tail_offset = builder.get_data_length();
        (tail.into_iter()).try_for_each(|block| append_block(&mut builder, block))?;
        if entries.is_empty() {
            return Ok(None);
        }
        builder.set_metadata(tail_offset.to_le_bytes().to_vec());
        self.check_running()?;
        let info = upload.finish_upload(&builder).inspect_err(record_failure)?;
        let pack = SealedPack {
            entry_count: entries.len() as u64,
            ..describe_pack(&info, task.volume, tail_offset)
        };
        Ok(Some((pack, entries)))
    }

    /// Deletes the packs that have no block. The bucket keeps those of the `unfinished` repositories, so that
    /// a rebuild finds either all of a purged file, which it can erase again, or nothing.
    fn delete_empty_packs(
        &self,
        mut unfinished: BTreeSet<RepositoryId>,
        report: &mut RoundReport,
    ) -> Result<(), SealError> {
        // A copy of the spool may have only a part of the file.
        unfinished.extend(self.store.list_outdated_copies()?.iter().map(|(_, id)| id));
        let mut empty = BTreeMap::<_, Vec<_>>::new();
        for repository in self.store.list_outdated_repositories()? {
            for pack in self.store.list_sealed_packs(&repository)? {
                let is_kept = pack.volume == BUCKET_VOLUME && unfinished.contains(&repository);
                if pack.row_count == 0 && pack.has_garbage() && !is_kept {
                    empty.entry(pack.volume).or_default().push(pack);
                }
            }
        }
        for (volume, packs) in empty {
            let delete = || {
                (packs.iter()).for_each(|pack| self.cache.remove_pack(pack.number));
                let infos = Vec::from_iter(packs.iter().map(get_info));
                let location = self.get_location(volume)?;
                self.store.confirm_empty_packs(&packs)?;
                repeat_if_transient(|| location.delete(&infos))?;
                // A reader may have fetched chunks meanwhile.
                (packs.iter()).for_each(|pack| self.cache.remove_pack(pack.number));
                // An empty mount point also reports success.
                self.store.check_volumes()?;
                self.get_location(volume)?;
                Ok::<_, SealError>(self.store.delete_sealed_packs(&packs)?)
            };
            report.has_progress |= report.record(delete()).is_some();
        }
        Ok(())
    }
}

pub fn repeat_if_transient<T>(request: impl Fn() -> Result<T, PackError>) -> Result<T, PackError> {
    for _ in 1..COMMIT_ATTEMPT_COUNT {
        match request() {
            Err(error) if error.is_transient() => {}
            result => return result,
        }
    }
    request()
}
