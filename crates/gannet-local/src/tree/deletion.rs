//! The latest deletion of each path, which tells whether an edit was concurrent with it.

use std::cmp::Ordering;

use gannet_core::codec::{DecodeError, Reader};
use gannet_model::{TreePath, VersionRef};

use super::{
    Tree,
    pages::Filter,
    state::{PathState, read_versions, write_versions},
};
use crate::Result;

/// An effective change that superseded versions of a path and wrote none.
#[derive(Clone, Debug)]
pub struct Deletion {
    /// Its operation.
    pub version: VersionRef,
    /// The versions that it superseded, each repeated for every other deletion of it.
    pub targets: Vec<VersionRef>,
}

impl Deletion {
    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        self.version.encode(output);
        write_versions(output, &self.targets);
    }

    pub(super) fn decode(reader: &mut Reader) -> Result<Box<Self>, DecodeError> {
        Ok(Box::new(Self {
            version: VersionRef::decode(reader)?,
            targets: read_versions(reader)?,
        }))
    }

    /// Returns whether [`PathState::get_conflicting_deletion`] depends on `tombstone`.
    pub(super) fn depends_on(&self, tombstone: &VersionRef) -> bool {
        self.version == *tombstone || self.targets.contains(tombstone)
    }
}

impl PathState {
    /// Keeps the higher of `deletion` and the deletion seen so far.
    pub fn add_deletion(&mut self, deletion: Box<Deletion>) {
        self.deletion = Some(match self.deletion.take() {
            None => deletion,
            Some(other) => {
                let (mut higher, mut lower) = match deletion.version.cmp(&other.version) {
                    Ordering::Less => (other, deletion),
                    _ => (deletion, other),
                };
                lower
                    .targets
                    .retain(|target| higher.targets.contains(target));
                higher.targets.extend(lower.targets);
                higher
            }
        });
    }

    /// Returns the latest deletion, if the file survived it because of a concurrent edit, and no change
    /// has superseded the deletion since.
    ///
    /// A version that `n` changes superseded has `n - 1` tombstones. If fewer than `n` were deletions, one was an edit.
    pub fn get_conflicting_deletion(&self) -> Option<VersionRef> {
        let deletion = self.deletion.as_ref().filter(|_| !self.live.is_empty())?;
        let was_edited = |target: &VersionRef| {
            let count_in =
                |versions: &[VersionRef]| versions.iter().filter(|other| *other == target).count();
            count_in(&self.tombstones) >= count_in(&deletion.targets)
        };
        (deletion.targets.iter().any(was_edited) && !self.tombstones.contains(&deletion.version))
            .then_some(deletion.version)
    }
}

impl Tree {
    /// Returns the operation that deleted `path` last.
    pub fn find_deletion(&self, path: &TreePath) -> Result<Option<VersionRef>> {
        Ok(self
            .read_state(path)?
            .deletion
            .map(|deletion| deletion.version))
    }

    /// Iterates over the deleted paths at or below `prefix`, each with its last deletion.
    pub fn iter_deletions<'a>(
        &'a self,
        prefix: Option<&'a TreePath>,
    ) -> Result<impl Iterator<Item = Result<(TreePath, Deletion)>> + 'a> {
        let get_deletion = |(path, state): (TreePath, PathState)| {
            let is_occupied = state.is_occupied();
            Some((path, *state.deletion.filter(|_| !is_occupied)?))
        };
        let states = self.scan(prefix.map_or(Filter::All, Filter::Within))?;
        Ok(states.filter_map(move |state| state.map(get_deletion).transpose()))
    }
}
