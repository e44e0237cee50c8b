//! Decides which missing files a commit records as deleted.

use gannet_model::{Edit, TreePath};

use super::Committer;
use crate::{
    Result,
    filesystem::{DirectoryCache, Node, is_absent},
    record::Record,
    state::Variable,
};

impl Committer<'_> {
    pub(super) fn add_deletions(&mut self, missing: Vec<(TreePath, Record)>) -> Result<()> {
        if missing.is_empty() {
            return Ok(());
        }
        let workdir = self.examiner.workdir;
        // Removing the whole directory removes its files and its marker in no particular order.
        workdir.check_marker()?;
        let is_name_folding = workdir.is_name_folding();
        let mut directories = DirectoryCache::new(&workdir.root);
        let mut deletions = Vec::new();
        for (path, record) in missing {
            match directories
                .open_parent(&path)
                .and_then(|(directory, name)| directory.get_node(name))
            {
                // An editor that saves by renaming was between its two renames.
                Ok(Some(Node::File(_))) if !is_name_folding => continue,
                Err(error) if !is_absent(&error) => continue,
                _ => {}
            }
            if self.lost_bases.contains(&path) || self.versions.is_live(&record.base)? {
                deletions.push((path, record));
                continue;
            }
            if let Some(count) = self
                .unmatched_deletions
                .get_mut(record.content.get_digest())
            {
                *count = count.saturating_sub(1);
            }
            self.batch.update.pending.push((path.clone(), None));
            self.batch.update.records.push((path, None));
        }
        self.hold_mass_deletion(&mut deletions)?;
        for (path, record) in deletions {
            self.batch.update.records.push((path.clone(), None));
            self.batch.edits.push(Edit {
                path,
                file: None,
                base: Some(record.base),
            });
        }
        Ok(())
    }

    /// Removes from `deletions` those that await confirmation. Renames are committed all the same.
    fn hold_mass_deletion(&mut self, deletions: &mut Vec<(TreePath, Record)>) -> Result<()> {
        let (workdir, mut paths) = (self.examiner.workdir, Vec::new());
        for (path, record) in deletions.iter() {
            if let Some(count @ 1..) = self
                .unmatched_deletions
                .get_mut(record.content.get_digest())
            {
                *count -= 1;
                paths.push(path.clone());
            }
        }
        if paths.is_empty() || self.options.allow_mass_deletion {
            return Ok(());
        }
        let mut burst = workdir.read_deletion_burst()?;
        let held = burst.add_deletions(workdir, paths, self.options, self.examiner.clock_ns)?;
        (self.batch.update.variables).push((Variable::RecentDeletions, Some(burst.encode())));
        self.report.held_deletion_count = held.len();
        deletions.retain(|(path, _)| !held.contains(path));
        Ok(())
    }
}
