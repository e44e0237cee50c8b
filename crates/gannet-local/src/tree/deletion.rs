//! The latest deletion of each path, which tells whether an edit was concurrent with it.

use std::{
    cmp::Ordering,
    collections::{HashMap, HashSet},
    ops::ControlFlow,
};

use gannet_core::{
    Locator,
    codec::{DecodeError, Reader},
};
use gannet_model::{Change, Content, TreePath, VersionRef, history::Ancestry};

use super::{
    Tree,
    pages::Filter,
    state::{PathState, Version, read_versions, write_versions},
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

    /// Returns the latest deletion if it may be concurrent with an edit: the file is live, some version
    /// was superseded twice, and no change has superseded the deletion.
    pub fn get_contested_deletion(&self) -> Option<VersionRef> {
        let deletion = self.deletion.as_ref().filter(|_| !self.live.is_empty())?;
        let has_fork = !self.tombstones.is_empty() || self.archived_depth_bound > 0;
        (has_fork && !self.tombstones.contains(&deletion.version)).then_some(deletion.version)
    }

    /// Estimates [`Tree::find_conflicting_deletion`] without the history. It finds only direct edits of a target.
    ///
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

/// Returns `versions` and all that they supersede in `changes`.
fn collect_ancestors(
    changes: &HashMap<VersionRef, (Locator, Change)>,
    versions: impl IntoIterator<Item = VersionRef>,
) -> HashSet<VersionRef> {
    let (mut ancestors, mut unvisited) = (HashSet::new(), Vec::from_iter(versions));
    while let Some(version) = unvisited.pop() {
        // A file that supersedes a deletion does not continue what that deleted.
        if let Some((_, change)) = changes.get(&version)
            && change.file.is_some()
            && ancestors.insert(version)
        {
            unvisited.extend(&change.supersedes);
        }
    }
    ancestors
}

impl Tree {
    /// Returns the latest deletion of `path`, whose state is `path_state`, if a live version continues the
    /// deleted file by an edit that the deleting device did not show as another version.
    pub(super) fn find_conflicting_deletion(
        &self,
        path: &TreePath,
        path_state: &PathState,
    ) -> Result<Option<VersionRef>> {
        let (Some(deletion), Some(owner)) = (path_state.get_contested_deletion(), &self.owner)
        else {
            return Ok(path_state.get_conflicting_deletion());
        };
        let (history, state) = (owner.get_history()?, owner.get_state()?);
        let mut changes = HashMap::new();
        owner.use_keyring(|keyring| {
            self.visit_changes(
                history,
                &state,
                keyring,
                path,
                0..=u64::MAX,
                |operation, mut change| {
                    let version = VersionRef::new(operation.get_depth(), &operation.get_id());
                    if let Some(file) = &mut change.file {
                        file.content = Content::Inline(Default::default());
                    }
                    changes.insert(version, (operation.get_locator(), change));
                    ControlFlow::Continue(())
                },
            )
        })?;
        let Some((
            locator,
            Change {
                supersedes: targets,
                ..
            },
        )) = changes.get(&deletion)
        else {
            return Ok(None);
        };
        let deleted = collect_ancestors(&changes, targets.iter().copied());
        let surviving = collect_ancestors(&changes, path_state.live.iter().map(Version::to_ref));
        let mut earlier_edits = Vec::new();
        for (locator, edit) in surviving
            .difference(&deleted)
            .map(|version| &changes[version])
        {
            if edit
                .supersedes
                .iter()
                .any(|parent| targets.contains(parent))
            {
                return Ok(Some(deletion));
            }
            if edit
                .supersedes
                .iter()
                .any(|parent| deleted.contains(parent))
            {
                earlier_edits.push(locator);
            }
        }
        if earlier_edits.is_empty() {
            return Ok(None);
        }
        // An edit of an earlier version that the deleting device had was a conflict copy there.
        let known = Ancestry::find(history, &state, locator)?.coverage;
        for edit in earlier_edits {
            if (state.locate(history, edit)?)
                .is_some_and(|(point, _)| point.sequence >= known.get_limit(point.branch))
            {
                return Ok(Some(deletion));
            }
        }
        Ok(None)
    }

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
