//! The part of the history that a merge examines: what some heads have and others lack.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;

use crate::{History, Provenance, Result, VersionId, error::refuse};

/// The most versions of a region, after runs of plain edits are joined.
const MAX_NODES: usize = 20_000;

/// A version, or the last of a run of plain edits that stands for the whole run.
pub(super) struct Node {
    pub id: VersionId,
    /// Indexes of earlier nodes.
    pub parents: Vec<usize>,
    /// Bit `i` says that the head with index `i` is this node or descends from it.
    pub head_mask: u64,
    /// The indexes of this node and its ancestors.
    pub ancestors: FixedBitSet,
}

/// Returns the nodes in ascending order. They are the versions that are not common to all `heads`,
/// their parents, and the common versions between those parents and the heads.
///
/// Common versions are otherwise linked by the merges above them. A row that a choice restored was deleted
/// on some of those paths, so the nodes then reach down to a version from which all the others descend.
pub(super) fn list_nodes(
    history: &History,
    heads: &[VersionId],
    is_automatic: bool,
) -> Result<Vec<Node>> {
    let all_heads = u64::MAX >> (64 - heads.len());
    let mut masks: BTreeMap<_, _> = (heads.iter().enumerate())
        .map(|(index, head)| (*head, 1 << index))
        .collect();
    let mut unvisited = BTreeSet::from_iter(heads.iter().copied());
    let mut parents = BTreeMap::new();
    // Once only common versions are left, all that are earlier are common too.
    let mut lowest_parent = None;
    let (mut needs_root, mut root) = (false, None);
    while let Some(id) = unvisited.pop_last() {
        let (mask, own_parents) = (masks[&id], select_parents(history, id, is_automatic));
        let is_finished = mask == all_heads
            && !needs_root
            && lowest_parent.is_none_or(|lowest| id < lowest)
            && unvisited.iter().all(|other| masks[other] == all_heads);
        if is_finished {
            break;
        }
        if needs_root && unvisited.is_empty() {
            (needs_root, root) = (false, Some(id));
        }
        needs_root |= mask != all_heads
            && matches!(&history.0[&id].provenance, Provenance::Recorded(lineage) if lineage.has_restored_rows());
        for parent in &own_parents {
            *masks.entry(*parent).or_default() |= mask;
            unvisited.insert(*parent);
        }
        if mask != all_heads {
            lowest_parent = own_parents.iter().copied().chain(lowest_parent).min();
        }
        parents.insert(id, own_parents);
    }
    let mut included = BTreeSet::from_iter(root);
    for (id, own_parents) in parents.iter().filter(|(id, _)| masks[id] != all_heads) {
        included.extend(own_parents.iter().chain([id]));
    }
    for (id, own_parents) in &mut parents {
        own_parents.retain(|parent| included.contains(parent));
        if !own_parents.is_empty() {
            included.insert(*id);
        }
    }
    parents.retain(|id, _| included.contains(id));
    // A single head is common to all.
    heads
        .iter()
        .for_each(|head| _ = parents.entry(*head).or_default());
    join_runs(history, &mut parents, heads);
    if parents.len() > MAX_NODES {
        refuse!(
            Limit,
            "{} versions are concurrent, above the limit of {MAX_NODES}",
            parents.len()
        );
    }
    let ids = Vec::from_iter(parents.keys().copied());
    let mut nodes = Vec::<Node>::new();
    for (id, own_parents) in parents {
        let parents = own_parents
            .iter()
            .filter_map(|id| ids.binary_search(id).ok());
        let (parents, mut ancestors) = (
            Vec::from_iter(parents),
            FixedBitSet::with_capacity(ids.len()),
        );
        ancestors.insert(nodes.len());
        (parents.iter()).for_each(|parent| ancestors.union_with(&nodes[*parent].ancestors));
        nodes.push(Node {
            id,
            parents,
            head_mask: masks[&id],
            ancestors,
        });
    }
    Ok(nodes)
}

/// Returns the parents that `id` was made from.
pub(super) fn select_parents(
    history: &History,
    id: VersionId,
    is_automatic: bool,
) -> Vec<VersionId> {
    let (version, parents) = (
        &history.0[&id],
        BTreeSet::from_iter(history.iter_parents(id)),
    );
    if parents.len() < 2 {
        return Vec::from_iter(parents);
    }
    if let Provenance::Recorded(lineage) = &version.provenance {
        // A resolution also supersedes the members of its author's view, but merges only the latest versions.
        let (mut recorded, mut others): (Vec<_>, Vec<_>) =
            (parents.iter()).partition(|parent| lineage.find_parent(parent).is_some());
        if let Some(lowest) = others.first().copied() {
            let ancestors = history.collect_ancestors(recorded.iter().copied(), Some(lowest));
            others.retain(|parent| !ancestors.contains(parent));
        }
        recorded.extend(others);
        recorded.sort_unstable();
        return recorded;
    }
    let mut parents = history.select_latest(parents);
    // A requested merge takes a version that kept one side of a conflict for an edit of that side.
    let is_kept = |parent: &VersionId| history.0[parent].digest == version.digest;
    if !is_automatic
        && matches!(version.provenance, Provenance::Unstated)
        && parents.iter().any(is_kept)
    {
        parents.retain(is_kept);
    }
    parents
}

/// Removes each plain edit whose only child is a plain edit, so that one comparison covers both.
fn join_runs(
    history: &History,
    parents: &mut BTreeMap<VersionId, Vec<VersionId>>,
    heads: &[VersionId],
) {
    let mut child_counts = BTreeMap::<_, usize>::new();
    for parent in parents.values().flatten().chain(heads) {
        *child_counts.entry(*parent).or_default() += 1;
    }
    for id in Vec::from_iter(parents.keys().copied()) {
        let get_only_parent = |id: VersionId| match parents[&id][..] {
            [parent] if history.iter_parents(id).count() == 1 => {
                matches!(history.0[&id].provenance, Provenance::Unstated).then_some(parent)
            }
            _ => None,
        };
        if let Some(parent) = get_only_parent(id)
            && let Some(grandparent) = get_only_parent(parent)
            && child_counts[&parent] == 1
            && history.0[&parent].device == history.0[&id].device
        {
            parents.remove(&parent);
            parents.insert(id, vec![grandparent]);
        }
    }
}
