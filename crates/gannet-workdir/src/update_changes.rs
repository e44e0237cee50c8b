//! Stores the [`UpdateChanges`] of each file of which an editor may have an earlier version.
//!
//! They are only a cache. Without them a save is compared with whole versions, so no error here fails a checkout.

use std::io::Read;

use gannet_content::Digest;
use gannet_model::TreePath;
use gannet_platform::vfs::File;
use gannet_workdir_rules::{Difference, EarlierBases, RecordedSave, UpdateChanges};
use parking_lot::Mutex;

use super::{
    Workdir,
    filesystem::{Directory, DirectoryCache, FileStat},
    record::Record,
    state::Variable,
};
use crate::{ManageFiles, Result};

/// The changes of the running batches of a checkout. Those of a database are added while it is installed.
#[derive(Default)]
pub(super) struct StagedChanges(Mutex<Vec<(TreePath, UpdateChanges, Record)>>);

impl Workdir {
    /// Compares the text file `path`, which has the record `old` and the metadata `old_stat`, with the file `name` in `staging`.
    /// That is its update, with `digest` and `earlier_bases`.
    pub(super) fn stage_text_changes(
        &self,
        directories: &mut DirectoryCache,
        (path, old, old_stat): (&TreePath, &Record, &FileStat),
        (staging, name): (&Directory, &str),
        digest: &Digest,
        earlier_bases: &EarlierBases,
    ) {
        self.stage_changes(path, old, digest, earlier_bases, || {
            let old_file = self
                .open_guarded(directories.open_parent(path).ok()?.0, path)
                .ok()?;
            let (new_file, new_stat) = staging.open_file(name).ok()?;
            let difference = Difference::from_texts(
                (&*old_file).take(old.stat.size),
                new_file.take(new_stat.size),
            );
            (old_file.read_stat().ok()?.matches_after_rename(old_stat)).then_some(difference.ok()??)
        });
    }

    /// Adds the update of `path` from `old` to the content with `digest`, if the file then has known `earlier_bases`.
    pub(super) fn stage_changes(
        &self,
        path: &TreePath,
        old: &Record,
        digest: &Digest,
        earlier_bases: &EarlierBases,
        compute_difference: impl FnOnce() -> Option<Difference>,
    ) {
        if earlier_bases.has_known_base()
            && let Some(difference) = compute_difference()
        {
            let previous = self.read_update_changes(path, old);
            let changes = UpdateChanges::add_update(
                previous,
                earlier_bases,
                (&old.base.versions, digest),
                difference,
            );
            (self.staged_changes.0.lock()).push((path.clone(), changes, old.clone()));
        }
    }

    /// Ends the staged changes of the paths that satisfy `is_finished`, and stores those whose update was installed.
    pub(super) fn store_staged_changes(
        &self,
        is_finished: impl Fn(&TreePath) -> bool,
    ) -> Result<()> {
        let staged = Vec::from_iter(
            (self.staged_changes.0.lock()).extract_if(.., |(path, ..)| is_finished(path)),
        );
        // The staged changes include the stored ones.
        if staged.is_empty() || self.erase_purged_changes()? {
            return Ok(());
        }
        let (tree, mut rows) = (self.repository.get_tree()?, Vec::new());
        let coverage = self.repository.manage_files().read_purge_coverage()?;
        let records = (self.state).get_records(staged.iter().map(|(path, ..)| path.as_str()))?;
        for ((path, changes, old), record) in staged.into_iter().zip(records) {
            // The hash of a short row gives it away, so none is kept of a purged version.
            if record.is_some_and(|record| record.content.get_digest() == changes.get_digest())
                && !(coverage.as_ref()).map_or(Ok(false), |coverage| {
                    self.is_record_purged(&tree, &old, coverage)
                })?
            {
                rows.push((path, changes));
            }
        }
        Ok(self.state.write_update_changes(&rows)?)
    }

    /// Erases all changes if a purge has followed them, whatever its path, and returns whether one has.
    pub(super) fn erase_purged_changes(&self) -> Result<bool> {
        let purge_count = self.repository.get_state()?.count_purge_records() as u64;
        let value = (purge_count > 0).then(|| purge_count.to_le_bytes().to_vec());
        let is_outdated = self.state.get_variable(Variable::ChangesPurgeCount)? != value;
        if is_outdated {
            self.state.erase_update_changes()?;
            self.state
                .set_variable(Variable::ChangesPurgeCount, value)?;
        }
        Ok(is_outdated)
    }

    /// Compares the first `size` bytes of `file` with the changes of the file `path`, which has `record` and `earlier_bases`.
    pub(super) fn compare_with_changes(
        &self,
        (path, record): (&TreePath, &Record),
        earlier_bases: &EarlierBases,
        (file, size): (&File, u64),
    ) -> Option<RecordedSave> {
        let read_saved = |offset, buffer: &mut [u8]| file.read_exact_at(buffer, offset);
        (self.read_update_changes(path, record)?).compare_save(
            (&record.base.source_path, earlier_bases),
            &read_saved,
            size,
        )
    }

    fn read_update_changes(&self, path: &str, record: &Record) -> Option<UpdateChanges> {
        let changes = record
            .earlier_bases
            .has_known_base()
            .then(|| self.state.read_update_changes(path))?;
        (changes.ok()?).filter(|changes| changes.get_digest() == record.content.get_digest())
    }
}
