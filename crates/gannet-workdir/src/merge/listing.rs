//! Tells conflicts from concurrent versions that this device has not merged.

use gannet_local::{BaseSource, Conflict, Tree};
use gannet_model::{FileSet, TreePath};

use super::automatic::{MergeSetting, Outcomes};
use crate::{FileManager, Result};

impl FileManager<'_> {
    /// Returns whether the concurrent versions of `path` merge automatically, as far as this device
    /// knows, and it has not computed their view yet.
    pub(crate) fn is_view_pending(&self, tree: &Tree, path: &TreePath) -> Result<bool> {
        let entries = tree.list_live_entries(path)?;
        if entries.len() < 2 || !self.is_merged_automatically(tree, path)? {
            return Ok(false);
        }
        let live = Vec::from_iter(entries.iter().flat_map(|entry| entry.base.versions.clone()));
        let (selection, outcomes) = (self.get_selection()?, Outcomes::read(self.repository));
        Ok(entries.iter().all(|entry| selection.contains(entry))
            && (outcomes.find_outcome(path, &live)).is_none_or(|outcome| outcome.refusal.is_none())
            && (self.find_current_view(&outcomes, path, &live))
                .is_none_or(|view| view.base.versions.len() < live.len()))
    }

    /// Returns [`Tree::list_conflicts`] without the files that merge automatically once they are selected.
    pub fn list_conflicts(&self, tree: &Tree) -> Result<Vec<Conflict>> {
        let conflicts = tree.list_conflicts()?;
        if conflicts.is_empty() {
            return Ok(conflicts);
        }
        let (setting, selection, bases) = (
            MergeSetting::load(self.repository, tree)?,
            self.get_selection()?,
            self.create_base_source(),
        );
        let mut listed = Vec::new();
        for conflict in conflicts {
            let path = &conflict.path;
            let is_merge_deferred = conflict.deletion.is_none()
                && setting.find_exclusion(path).is_none()
                && FileSet::find(path).is_none()
                && tree.get_file(path)?.is_some()
                && !(tree.list_live_entries(path)?.iter()).all(|entry| selection.contains(entry))
                && bases.get_held_file(path)?.is_none();
            listed.extend((!is_merge_deferred).then_some(conflict));
        }
        Ok(listed)
    }
}
