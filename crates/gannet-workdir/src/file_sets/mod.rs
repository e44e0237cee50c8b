//! Keeps the parts of a [`gannet_model::FileSet`] in step.
//!
//! A commit of any part writes all of them, so concurrent edits of different parts conflict. A
//! checkout changes all parts or none.

mod checkout;
mod commit;
mod restore;
pub(super) mod shapefile;

pub(super) use self::{
    checkout::fail_whole_sets,
    commit::{defer_partial_deletions, reconcile_results},
    restore::RestoredSets,
};

use std::collections::HashMap;

use gannet_model::{FileSet, TreePath};

/// Returns the prefixes that a command on `prefix` covers: the paths of all parts if it names a part of a set.
pub(super) fn list_unit_paths(prefix: Option<&TreePath>) -> Vec<Option<TreePath>> {
    let mut paths = match prefix.and_then(|path| FileSet::find(path)) {
        Some(set) => set.list_paths().into_iter().map(Some).collect(),
        None => vec![prefix.cloned()],
    };
    paths.sort();
    paths
}

/// Sorts `items` stably by rank. The parts of a set become adjacent, at the highest of their ranks.
pub(super) fn sort_keeping_sets<T, R: Copy + Ord>(
    items: &mut [T],
    get_path: impl Fn(&T) -> &TreePath,
    get_rank: impl Fn(&T) -> R,
) {
    let parts: Vec<_> = (items.iter())
        .filter(|item| FileSet::find(get_path(item)).is_some())
        .map(|item| (get_path(item).clone(), get_rank(item)))
        .collect();
    let mut keys = HashMap::new();
    for (index, (path, rank)) in parts.iter().enumerate() {
        let key = keys
            .entry(FileSet::find(path))
            .or_insert((*rank, index + 1));
        key.0 = key.0.max(*rank);
    }
    items.sort_by_cached_key(|item| {
        let key = keys.get(&FileSet::find(get_path(item)));
        key.copied().unwrap_or((get_rank(item), 0))
    });
}
