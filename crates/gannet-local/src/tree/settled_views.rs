//! The part of a layout that a process keeps between trees, so that merged files cost other saves nothing.

use std::{collections::BTreeMap, sync::Arc};

use gannet_core::codec::Writer;
use gannet_model::{FileSet, TreePath};

use super::{
    BaseSource, CONFLICT_MARKER, FileEntry, Tree, TreeCursor,
    entry::list_entries,
    pages::Filter,
    state::{PathState, Version},
};
use crate::Result;

/// The views of all live versions of their path. No working file affects them.
#[derive(Default)]
pub struct SettledViews {
    pub(super) entries: BTreeMap<TreePath, FileEntry>,
    /// The versions that they merge, in ascending order of path.
    pub(super) members: Vec<FileEntry>,
    /// Of the paths, bases and contents of `entries`, unless there are none.
    pub(super) digest: Option<[u8; 32]>,
    /// The remaining paths of [`Filter::Conflicts`], ascending.
    other_paths: Vec<TreePath>,
}

/// The views of the tree at a cursor, while [`BaseSource::get_view_revision`] has one value.
pub type CachedViews = (Arc<SettledViews>, TreeCursor, u64);

type PathStates = Vec<(TreePath, PathState)>;

impl Tree {
    /// Returns the settled views, and the state of every other path of [`Filter::Conflicts`].
    pub(super) fn list_conflict_states(
        &self,
        source: Option<&dyn BaseSource>,
    ) -> Result<(Arc<SettledViews>, PathStates)> {
        let owner = (self.owner.as_ref()).filter(|_| self.rewound_operation.is_none());
        let store_views = |views: &Arc<SettledViews>| {
            let revision = (source.filter(|_| !views.entries.is_empty()))
                .and_then(|source| source.get_view_revision());
            if let (Some(owner), Some(revision)) = (owner, revision) {
                let cached = (views.clone(), self.get_history_cursor(), revision);
                owner.use_content_cache(|cache| cache.settled_views = Some(cached));
            }
        };
        if let Some((owner, source)) = owner.zip(source)
            && let Some((views, cursor, revision)) =
                owner.use_content_cache(|cache| cache.settled_views.clone())
            && source.get_view_revision() == Some(revision)
            && self.is_unaffected(&views, &cursor)?
        {
            store_views(&views);
            let states =
                (views.other_paths.iter()).map(|path| Ok((path.clone(), self.read_state(path)?)));
            return Ok((views.clone(), states.collect::<Result<_>>()?));
        }
        let (mut views, mut states, mut encoded) =
            (SettledViews::default(), Vec::new(), Vec::new());
        for state in self.scan(Filter::Conflicts)? {
            let (path, state) = state?;
            match source.and_then(|source| find_settled_view(source, &path, &state)) {
                Some((view, members)) => {
                    encoded.write_bytes(path.as_bytes());
                    view.base.encode(&mut encoded);
                    encoded.write_raw(view.content.get_digest());
                    encoded.write_u8(view.executable.into());
                    views.members.extend(members);
                    views.entries.insert(path, view);
                }
                None => {
                    views.other_paths.push(path.clone());
                    states.push((path, state));
                }
            }
        }
        views.digest = (!encoded.is_empty()).then(|| blake3::hash(&encoded).into());
        let views = Arc::new(views);
        store_views(&views);
        Ok((views, states))
    }

    /// Returns whether `views`, which are those of the tree at `cursor`, are this tree's too.
    fn is_unaffected(&self, views: &SettledViews, cursor: &TreeCursor) -> Result<bool> {
        let Some(paths) = self.list_affected_paths(cursor)? else {
            return Ok(false);
        };
        for path in paths {
            if views.entries.contains_key(&path)
                || views.other_paths.binary_search(&path).is_ok()
                || Filter::Conflicts.matches_state(&path, &self.read_state(&path)?)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Like [`Self::get_cursor`], but it covers only the live versions, and not which have which name.
    pub fn get_history_cursor(&self) -> TreeCursor {
        let progress = &self.overlay.progress;
        TreeCursor::new(
            progress.cursor,
            progress.get_generation(),
            std::iter::empty(),
            None,
        )
    }

    /// Returns the paths whose live versions may differ from those at `since`, which is a result of
    /// [`Self::get_history_cursor`], and the directories above them. `None` stands for every path.
    pub fn list_affected_paths(&self, since: &TreeCursor) -> Result<Option<Vec<TreePath>>> {
        if !self.continues_versions(since)? {
            return Ok(None);
        }
        let mut paths = self.list_paths_changed_after(since.history.position)?;
        let directories = paths
            .iter()
            .flat_map(|path| path.match_indices('/').map(|(index, _)| &path[..index]));
        let directories = std::collections::BTreeSet::from_iter(directories);
        paths.extend(Vec::from_iter(
            directories.into_iter().map(TreePath::new_unchecked),
        ));
        Ok(Some(paths))
    }
}

/// Returns the view of all live versions of `path`, and those.
fn find_settled_view(
    source: &dyn BaseSource,
    path: &TreePath,
    state: &PathState,
) -> Option<(FileEntry, Vec<FileEntry>)> {
    if !state.has_conflict()
        || state.descendant_count > 0
        || path.contains(CONFLICT_MARKER)
        || FileSet::find(path).is_some()
    {
        return None;
    }
    let live = &state.live;
    let view = source.find_final_view(path, &Vec::from_iter(live.iter().map(Version::to_ref)))?;
    let view = view.into_view_entry(FileEntry::from_equal_versions(path, live, live.len() - 1));
    let members = list_entries(path, live);
    (view.is_view()
        && members
            .iter()
            .all(|member| view.base.overlaps(&member.base)))
    .then_some((view, members))
}
