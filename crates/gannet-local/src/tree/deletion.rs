//! The latest deletion of each path, which tells whether an edit was concurrent with it.

use std::{
    cmp::Ordering,
    collections::{HashMap, HashSet, hash_map::Entry},
};

use gannet_core::{
    Locator,
    codec::{DecodeError, Reader},
};
use gannet_model::{
    Change, Content, TreePath, VersionRef,
    history::{Ancestry, OperationView, list_entries_at, read_segments_at},
};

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

    /// Estimates [`Tree::find_conflicting_deletions`] without the history. It finds only direct edits of a target.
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

/// The changes of one path, without their content.
type PathChanges = HashMap<VersionRef, (Locator, Change)>;

/// Returns `versions` and all that they supersede in `changes`.
fn collect_ancestors(
    changes: &PathChanges,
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

/// Returns whether a live version of `path_state` continues the file that `deletion` deleted, by an edit that the
/// deleting device did not show as another version. `is_concurrent` takes a deletion and an edit.
fn is_deletion_conflicting(
    changes: &PathChanges,
    path_state: &PathState,
    deletion: &VersionRef,
    mut is_concurrent: impl FnMut(&Locator, &Locator) -> Result<bool>,
) -> Result<bool> {
    let Some((deletion_locator, deletion)) = changes.get(deletion) else {
        return Ok(false);
    };
    let deleted = collect_ancestors(changes, deletion.supersedes.iter().copied());
    let surviving = collect_ancestors(changes, path_state.live.iter().map(Version::to_ref));
    for version in surviving.difference(&deleted) {
        let (locator, edit) = &changes[version];
        let mut parents = edit.supersedes.iter();
        // An edit of an earlier version that the deleting device had was a conflict copy there.
        if parents
            .clone()
            .any(|parent| deletion.supersedes.contains(parent))
            || parents.any(|parent| deleted.contains(parent))
                && is_concurrent(deletion_locator, locator)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Tree {
    /// Returns each path whose latest deletion conflicts with an edit, and that deletion. It decodes each
    /// operation once, however many such paths it changed.
    pub(super) fn find_conflicting_deletions(&self) -> Result<Vec<(TreePath, VersionRef)>> {
        let (mut deletions, mut contested, mut positions) =
            (Vec::new(), HashMap::new(), Vec::new());
        for item in self.scan(Filter::Conflicts)? {
            let (path, path_state) = item?;
            match (path_state.get_contested_deletion()).filter(|_| self.owner.is_some()) {
                Some(deletion) => {
                    self.collect_positions(&path, path_state.clone(), &mut positions)?;
                    contested.insert(path, (path_state, deletion, PathChanges::new()));
                }
                None => deletions.extend(
                    (path_state.get_conflicting_deletion()).map(|deletion| (path, deletion)),
                ),
            }
        }
        let Some(owner) = self.owner.as_ref().filter(|_| !contested.is_empty()) else {
            return Ok(deletions);
        };
        let (history, state) = (owner.get_history()?, owner.get_state()?);
        let entries = list_entries_at(history, &state, positions)?;
        owner.use_keyring(|keyring| -> Result<()> {
            for segment in read_segments_at(history, &state, &entries) {
                let (entry, segment) = segment?;
                for operation in OperationView::iter_segment(&entry, &segment) {
                    let Some(Ok(payload)) = operation.decrypt(history, &state, keyring)? else {
                        continue;
                    };
                    let (locator, depth) = (operation.get_locator(), operation.get_depth());
                    for mut change in payload.changes {
                        if let Some((.., changes)) = contested.get_mut(&change.path) {
                            if let Some(file) = &mut change.file {
                                file.content = Content::Inline(Default::default());
                            }
                            changes.insert(VersionRef::new(depth, &locator.id), (locator, change));
                        }
                    }
                }
            }
            Ok(())
        })?;
        let mut coverages = HashMap::new();
        let mut is_concurrent = |deletion: &Locator, edit: &Locator| {
            let known = match coverages.entry(deletion.id) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(Ancestry::find(history, &state, deletion)?.coverage)
                }
            };
            Ok((state.locate(history, edit)?)
                .is_some_and(|(point, _)| point.sequence >= known.get_limit(point.branch)))
        };
        for (path, (path_state, deletion, changes)) in contested {
            if is_deletion_conflicting(&changes, &path_state, &deletion, &mut is_concurrent)? {
                deletions.push((path, deletion));
            }
        }
        Ok(deletions)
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
