//! Writes one batch of a commit, so that no crash makes it look like an edit.
//!
//! Each arrow is a point of durability:
//!
//! ```text
//! the working files, their blocks and the journal -> the operations -> the records
//! ```

use std::collections::HashSet;

use gannet_local::TreeCursor;
use gannet_model::{Edit, FileSet, TreePath, keys::SecretBytes};

use super::{Batch, Committer};
use crate::{
    FileManager, Notice, Result,
    commit_recovery::{WrittenFile, encode_journal},
    durability::SyncFailures,
    reach_fault_point,
    record::Record,
    state::{StateUpdate, Variable},
};

/// What the journal of a batch has beside its edits.
struct JournalContext {
    /// The history's position before the batch.
    position: u64,
    notices: Option<SecretBytes>,
}

impl Committer<'_> {
    pub(super) fn write_batch(&mut self) -> Result<()> {
        if !self.options.is_before_merge {
            self.add_rewrites()?;
        }
        let (workdir, mut batch) = (self.examiner.workdir, std::mem::take(&mut self.batch));
        let is_recoverable = match (batch.edits.is_empty(), batch.update.records.is_empty()) {
            (true, true) => return Ok(workdir.state.apply(&batch.update)?),
            (true, false) => {
                (self.report.skipped).extend(workdir.sync_recorded_files(&mut batch.update)?);
                false
            }
            (false, _) => self.write_operations(&mut batch)?,
        };
        for path in &batch.equal_mtime_paths {
            // The commit is saved. A file that cannot be opened has most likely been replaced.
            let _ = workdir.mark_read(path);
        }
        batch.update.cover_records(
            &TreeCursor::from_history(workdir.repository.get_state()?.get_totals().cursor),
            !self.lost_bases.paths.is_empty(),
        );
        workdir.state.apply(&batch.update)?;
        if !is_recoverable {
            workdir.state.sync()?;
        }
        Ok(())
    }

    /// Writes the edits of `batch`, and adds their records to its update. Returns whether the journal
    /// has all that this update must not lose.
    fn write_operations(&mut self, batch: &mut Batch) -> Result<bool> {
        let workdir = self.examiner.workdir;
        let marker_count = (batch.edits.iter())
            .filter(|edit| edit.path.is_directory_marker())
            .count();
        self.report.written_count += batch.files.len();
        self.report.directory_count += marker_count;
        self.report.deleted_count += batch.edits.len() - batch.files.len() - marker_count;
        let mut notices = std::mem::take(&mut batch.notices);
        notices.extend(list_stale_save_notices(&batch.files));
        let context = JournalContext {
            notices: workdir.encode_commit_notices(notices)?.map(SecretBytes),
            position: workdir.repository.get_state()?.get_position(),
        };
        let mut suspended_paths = self.write_journal(batch, &context, &SyncFailures::new())?;
        let failures = self.sync_content(&batch.edits, &batch.files, &batch.update)?;
        if !failures.is_empty() {
            suspended_paths = self.write_journal(batch, &context, &failures)?;
            workdir.state.sync()?;
        }
        let Batch {
            edits,
            files,
            update,
            ..
        } = batch;
        let is_recoverable =
            failures.is_empty() && edits.len() == files.len() && update.pending.is_empty();
        reach_fault_point()?;
        let message = FileManager::escape_message(self.options.message.unwrap_or(""));
        let mut commit = (self.examiner)
            .use_writer(|writer| Ok(writer.commit(std::mem::take(edits), message)?))?;
        (self.report.skipped).extend(workdir.discard_cached_content(failures));
        reach_fault_point()?;
        self.report.operation_ids.extend(commit.operation_ids);
        for file in files.drain(..) {
            let record = Record {
                base: (commit.bases.remove(&file.path))
                    .expect("a commit returns the base of each file that it wrote"),
                content: file.content,
                executable: file.executable,
                stat: file.stat,
                database: file.database,
                earlier_bases: file.earlier_bases,
            };
            update.records.push((file.path, Some(record)));
        }
        workdir.publish_commit_notices(update)?;
        update.suspend_records(suspended_paths.iter());
        update.variables.push((Variable::CommitJournal, None));
        Ok(is_recoverable)
    }

    /// Stores the journal of `batch` without the files of `failures`. It suspends their records, and returns their paths.
    fn write_journal(
        &self,
        batch: &Batch,
        context: &JournalContext,
        failures: &SyncFailures,
    ) -> Result<Vec<TreePath>> {
        // A deleted path has no file that a record could vouch for.
        let written =
            (batch.files.iter().map(|file| &file.path)).chain(batch.update.list_present_paths());
        let suspended_paths =
            Vec::from_iter(written.filter(|path| failures.contains_key(*path)).cloned());
        let files = (batch.files.iter()).filter(|file| !failures.contains_key(&file.path));
        let journal = encode_journal(&batch.edits, files, context.position);
        let notices = context.notices.as_ref().map(|bytes| bytes.0.clone());
        let mut update = StateUpdate {
            variables: vec![
                (Variable::CommitJournal, Some(journal)),
                (Variable::CommitNotices, notices),
            ],
            ..StateUpdate::default()
        };
        update.suspend_records(suspended_paths.iter());
        let result = self.examiner.workdir.state.apply(&update);
        for (_, value) in update.variables {
            drop(value.map(SecretBytes));
        }
        Ok(result.map(|()| suspended_paths)?)
    }

    /// Makes the journal and the blocks of `files` durable, and the working files that `edits` and `update` describe.
    fn sync_content(
        &self,
        edits: &[Edit],
        files: &[WrittenFile],
        update: &StateUpdate,
    ) -> Result<SyncFailures> {
        let workdir = self.examiner.workdir;
        let paths = edits.iter().map(|edit| &edit.path);
        let paths = Vec::from_iter(paths.chain(update.list_present_paths()));
        // A shared flush of the blocks serves this request too.
        let request = workdir.request_flush(&paths, 1);
        if let Some(importer) = self.examiner.importer.get() {
            let roots: HashSet<_> = files
                .iter()
                .filter_map(|file| file.content.get_root())
                .collect();
            importer.flush_selected(|root| roots.contains(root))?;
        }
        let flush = request.wait();
        let failures = workdir.sync_paths_with(&flush, &paths);
        workdir.state.sync_with(&flush)?;
        flush
            .finish()
            .map_err(workdir.describe_io("sync the files of"))?;
        Ok(failures)
    }
}

/// Returns a notice for each stale save among `files`. That of a set names its main part, if `files` has it.
fn list_stale_save_notices(files: &[WrittenFile]) -> Vec<Notice> {
    let main_sets: HashSet<_> = (files.iter())
        .filter_map(|file| FileSet::find(&file.path).filter(|set| set.is_main(&file.path)))
        .collect();
    let is_named = |path: &TreePath| {
        FileSet::find(path).is_none_or(|set| set.is_main(path) || !main_sets.contains(&set))
    };
    (files.iter())
        .filter_map(|file| Some((&file.path, file.stale_base.as_ref()?)))
        .filter(|(path, _)| is_named(path))
        .map(|(path, stale_base)| stale_base.clone().into_notice(path))
        .collect()
}
