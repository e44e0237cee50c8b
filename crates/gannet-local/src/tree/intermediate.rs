//! The versions that lie between a working file and the newest version of its path.

use std::collections::{BTreeMap, HashMap};

use gannet_core::{History, RepositoryState};
use gannet_model::{
    Base, Keyring, VersionRef,
    history::{Effectiveness, OperationView, list_entries_at},
};
use gannet_workdir_rules::VersionGraph;

use super::{FileEntry, Tree, state::Version};
use crate::Result;

/// The newest segments of each path that are searched.
const MAX_SEGMENTS_PER_PATH: usize = 1024;

/// What is known of one path.
struct Search<'a> {
    base: &'a Base,
    newest: VersionRef,
    graph: VersionGraph,
    entries: HashMap<VersionRef, FileEntry>,
}

impl Tree {
    /// Returns, for some of `bases` and newest first, the effective versions strictly between that base and
    /// the only live version of its path. An empty base stands for a missing file. Each segment is read once.
    pub fn list_intermediate_entries(
        &self,
        history: &dyn History,
        state: &RepositoryState,
        keyring: &mut Keyring,
        bases: &[Base],
    ) -> Result<Vec<Vec<FileEntry>>> {
        let (mut searches, mut min_depths) = (BTreeMap::new(), BTreeMap::new());
        for base in bases {
            let (path_state, mut positions) = (self.read_state(&base.source_path)?, Vec::new());
            let [newest] = &path_state.live[..] else {
                continue;
            };
            let search = Search {
                base,
                newest: newest.to_ref(),
                graph: VersionGraph::default(),
                entries: HashMap::new(),
            };
            self.collect_positions(&base.source_path, path_state, &mut positions)?;
            // Each checkout of a clone would otherwise decrypt every operation that waits for content.
            if positions.len() < 2 {
                continue;
            }
            positions.sort_unstable();
            let depths = base.versions.iter().map(|version| version.depth + 1);
            let depth = depths.min().unwrap_or(0);
            for position in positions.into_iter().rev().take(MAX_SEGMENTS_PER_PATH) {
                let min_depth = min_depths.entry(position).or_insert(depth);
                *min_depth = depth.min(*min_depth);
            }
            searches.insert(&base.source_path, search);
        }
        let effectiveness = Effectiveness::new(state);
        for entry in list_entries_at(history, state, min_depths.keys().copied().collect())? {
            let min_depth = min_depths[&entry.position];
            if entry.first_depth + entry.get_operation_count() <= min_depth {
                continue;
            }
            let segment = history.read_hashed(&state.get_repository(), &entry)?;
            for operation in OperationView::iter_segment(&entry, &segment) {
                let (depth, id) = (operation.get_depth(), operation.get_id());
                let Some(Ok(payload)) = operation.decrypt(history, state, keyring)? else {
                    continue;
                };
                let is_effective = effectiveness.contains(operation.get_point());
                for change in payload.changes {
                    let Some(search) = searches.get_mut(&change.path) else {
                        continue;
                    };
                    let (reference, mut digest) = (VersionRef::new(depth, &id), None);
                    if let Some(file) = change.file.filter(|_| is_effective) {
                        let version = Version::new(depth, id, entry.position, &file);
                        digest = Some(*version.content.get_digest());
                        let entry = FileEntry::new(&change.path, &version, [&version]);
                        search.entries.insert(reference, entry);
                    }
                    search.graph.insert(reference, change.supersedes, digest);
                }
            }
        }
        Ok(Vec::from_iter(searches.into_values().map(|mut search| {
            let versions =
                (search.graph).list_intermediate_versions(&search.base.versions, &[search.newest]);
            Vec::from_iter(versions.iter().filter_map(|id| search.entries.remove(id)))
        })))
    }
}
