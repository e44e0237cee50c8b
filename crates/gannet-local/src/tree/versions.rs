//! The earlier versions of one path, read from the segments that change it.

use std::ops::ControlFlow;

use gannet_core::{History, RepositoryState};
use gannet_model::{
    Base, Change, Keyring, TreePath, VersionRef,
    history::{OperationView, list_entries_at},
};
use gannet_workdir_rules::VersionGraph;

use super::{CONFLICT_MARKER, FileEntry, Tree, state::Version};
use crate::Result;

impl Tree {
    /// Returns the changes of the path of `base`, from the newest back to each member of `base`.
    pub fn load_version_graph(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        base: &Base,
    ) -> Result<VersionGraph> {
        let (mut graph, mut unseen) = (VersionGraph::default(), base.versions.clone());
        let min_depth = unseen.iter().map(|version| version.depth).min();
        let depths = min_depth.unwrap_or(0)..=u64::MAX;
        self.visit_changes(
            history,
            state,
            keyring,
            &base.source_path,
            depths,
            |operation, change| {
                let version = VersionRef::new(operation.get_depth(), &operation.get_id());
                let digest = (change.file).map(|file| *file.content.to_ref().get_digest());
                graph.insert(version, change.supersedes, digest);
                unseen.retain(|other| *other != version);
                match unseen.is_empty() && min_depth.is_some() {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            },
        )?;
        Ok(graph)
    }

    /// Returns `version` of `path`, live or not, unless it is a deletion or this device lacks it.
    /// `path` may also be a conflict name of the path of that version.
    pub fn find_version(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        path: &TreePath,
        version: &VersionRef,
    ) -> Result<Option<FileEntry>> {
        let (mut entry, depth) = (None, version.depth);
        self.visit_changes(
            history,
            state,
            keyring,
            path,
            depth..=depth,
            |operation, change| {
                let (id, position) = (operation.get_id(), operation.entry.position);
                if VersionRef::new(depth, &id) != *version {
                    return ControlFlow::Continue(());
                }
                let found = change
                    .file
                    .map(|file| Version::new(depth, id, position, &file));
                entry = found.map(|found| FileEntry::new(path, &found, [&found]));
                ControlFlow::Break(())
            },
        )?;
        let plain_path = (path.rsplit_once(CONFLICT_MARKER)).map(|(stem, suffix)| {
            let is_in_id = |character: char| character.is_ascii_hexdigit() || character == '-';
            TreePath::new([stem, suffix.trim_start_matches(is_in_id)].concat())
        });
        match plain_path.filter(|_| entry.is_none()) {
            Some(Ok(path)) => self.find_version(history, state, keyring, &path, version),
            _ => Ok(entry),
        }
    }

    /// Visits the changes of `path` by operations at `depths`, each before those that it supersedes.
    pub(super) fn visit_changes(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        path: &TreePath,
        depths: std::ops::RangeInclusive<u64>,
        mut visit: impl FnMut(&OperationView, Change) -> ControlFlow<()>,
    ) -> Result<()> {
        const PAGE_LENGTH: usize = 16;
        let mut positions = Vec::new();
        self.collect_positions(path, self.read_state(path)?, &mut positions)?;
        positions.sort_unstable();
        positions.dedup();
        for page in positions.rchunks(PAGE_LENGTH) {
            for entry in list_entries_at(history, state, page.to_vec())?.iter().rev() {
                if entry.first_depth > *depths.end()
                    || entry.first_depth + entry.get_operation_count() <= *depths.start()
                {
                    continue;
                }
                let segment = history.read_hashed(&state.get_repository(), entry)?;
                for operation in OperationView::iter_segment(entry, &segment).rev() {
                    if depths.contains(&operation.get_depth())
                        && let Some(Ok(payload)) = operation.decrypt(history, state, keyring)?
                        && let Some(change) =
                            (payload.changes.into_iter()).find(|change| change.path == *path)
                        && visit(&operation, change).is_break()
                    {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }
}
