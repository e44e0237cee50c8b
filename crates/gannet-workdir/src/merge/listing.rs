//! Tells conflicts from concurrent versions that this device has no reason to merge.

use gannet_local::{BaseSource, Conflict, Tree};

use super::automatic::MergeSetting;
use crate::{FileManager, Result};

impl FileManager<'_> {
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
                && gannet_model::FileSet::find(path).is_none()
                && tree.get_file(path)?.is_some()
                && !(tree.list_live_entries(path)?.iter()).all(|entry| selection.contains(entry))
                && bases.get_held_file(path)?.is_none();
            listed.extend((!is_merge_deferred).then_some(conflict));
        }
        Ok(listed)
    }
}
