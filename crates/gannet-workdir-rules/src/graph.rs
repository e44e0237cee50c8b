//! The ancestry of the versions of one path.

use std::collections::{BTreeMap, BTreeSet};

use gannet_model::VersionRef;

use crate::Digest;

/// Changes of one path, each with the versions that it supersedes. It need not reach back to the first.
#[derive(Clone, Debug, Default)]
pub struct VersionGraph(BTreeMap<VersionRef, Node>);

#[derive(Clone, Debug)]
struct Node {
    parents: Vec<VersionRef>,
    /// `None` for a deletion.
    digest: Option<Digest>,
}

impl VersionGraph {
    /// Adds the change `version`, which supersedes `parents` and wrote content with `digest`, if any.
    pub fn insert(
        &mut self,
        version: VersionRef,
        parents: Vec<VersionRef>,
        digest: Option<Digest>,
    ) {
        self.0.insert(version, Node { parents, digest });
    }

    /// Returns the versions that `version` supersedes directly.
    pub fn get_parents(&self, version: &VersionRef) -> &[VersionRef] {
        self.0.get(version).map_or(&[], |node| &node.parents)
    }

    /// Returns the changes that no other one supersedes.
    pub fn list_heads(&self) -> Vec<VersionRef> {
        let parents = BTreeSet::from_iter(self.0.values().flat_map(|node| &node.parents));
        Vec::from_iter(self.0.keys().filter(|id| !parents.contains(id)).copied())
    }

    /// Returns whether each member of `base` is one of `versions` or an ancestor of one.
    pub fn contains_base(&self, versions: &[VersionRef], base: &[VersionRef]) -> bool {
        let ancestors = self.collect_ancestors(versions);
        base.iter().all(|member| ancestors.contains(member))
    }

    /// Returns whether the members of `base` differ in content, so that a file holds their merged view.
    pub fn is_view(&self, base: &[VersionRef]) -> bool {
        let digests = base.iter().filter_map(|member| self.0.get(member)?.digest);
        BTreeSet::from_iter(digests).len() > 1
    }

    /// Returns, newest first, the versions strictly between `base` and `newest`. A file may move to
    /// any of them while the content of `newest` is absent.
    pub fn list_intermediate_versions(
        &self,
        base: &[VersionRef],
        newest: &[VersionRef],
    ) -> Vec<VersionRef> {
        let ancestors = self.collect_ancestors(newest);
        // For each member of `base`, the versions that contain it. Parents sort before their children.
        let mut descendants = Vec::from_iter(base.iter().map(|member| BTreeSet::from([*member])));
        let mut versions = Vec::new();
        for (version, node) in (self.0.iter()).filter(|(version, _)| ancestors.contains(version)) {
            for known in &mut descendants {
                if node.parents.iter().any(|parent| known.contains(parent)) {
                    known.insert(*version);
                }
            }
            if node.digest.is_some()
                && !base.contains(version)
                && !newest.contains(version)
                && descendants.iter().all(|known| known.contains(version))
            {
                versions.push(*version);
            }
        }
        versions.reverse();
        versions
    }

    /// Returns whether `update` is `base` with further edits, each made on the one before. Any other
    /// update can give a row's key to another row, so it must not reach an open database.
    pub fn is_linear_update(&self, base: &[VersionRef], update: &[VersionRef]) -> bool {
        let mut versions = update;
        loop {
            // A graph may lack the versions that are earlier than `base`, whose content is then unknown.
            let is_unknown = |version| !self.0.contains_key(version);
            let is_merge =
                self.is_view(versions) || versions.len() > 1 && versions.iter().any(is_unknown);
            if is_merge && !is_same_set(versions, base) {
                return false;
            }
            if versions.iter().any(|version| base.contains(version)) {
                return !self.is_view(base) || is_same_set(versions, base);
            }
            match versions
                .first()
                .and_then(|first| self.0.get_key_value(first))
            {
                // A received change may name any version, so only decreasing steps are followed.
                Some((version, node)) if node.parents.iter().all(|parent| parent < version) => {
                    versions = &node.parents;
                }
                _ => return false,
            }
        }
    }

    /// Returns `versions` and all that they supersede, directly or not.
    pub(crate) fn collect_ancestors(&self, versions: &[VersionRef]) -> BTreeSet<VersionRef> {
        let (mut ancestors, mut unvisited) = (BTreeSet::new(), versions.to_vec());
        while let Some(version) = unvisited.pop() {
            if ancestors.insert(version) {
                unvisited.extend(self.get_parents(&version));
            }
        }
        ancestors
    }
}

fn is_same_set(left: &[VersionRef], right: &[VersionRef]) -> bool {
    left.len() == right.len() && left.iter().all(|version| right.contains(version))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn list_versions(depths: &[u8]) -> Vec<VersionRef> {
        let create_version = |depth: &u8| VersionRef {
            depth: (*depth).into(),
            id_prefix: [0; 16],
        };
        depths.iter().map(create_version).collect()
    }

    /// Each change is a depth, the depths of its parents, and a content number.
    pub fn build_graph(changes: &[(u8, &[u8], u8)]) -> VersionGraph {
        let mut graph = VersionGraph::default();
        for &(depth, parents, content) in changes {
            let version = list_versions(&[depth])[0];
            graph.insert(version, list_versions(parents), Some([content; 32]));
        }
        graph
    }

    /// 2 and 3 are concurrent, 4 follows 2, 5 resolves 4 and 3, and 6 follows 5.
    fn build_resolved_graph() -> VersionGraph {
        build_graph(&[
            (1, &[], 1),
            (2, &[1], 2),
            (3, &[1], 3),
            (4, &[2], 4),
            (5, &[4, 3], 5),
            (6, &[5], 6),
        ])
    }

    #[test]
    fn intermediate_versions_contain_the_whole_base() {
        let (graph, newest) = (build_resolved_graph(), list_versions(&[6]));
        for (base, expected) in [
            (&[2][..], &[5, 4][..]),
            (&[3], &[5]),
            (&[2, 3], &[5]),
            (&[5], &[]),
            (&[], &[5, 4, 3, 2, 1]),
        ] {
            let actual = graph.list_intermediate_versions(&list_versions(base), &newest);
            assert_eq!(actual, list_versions(expected), "base {base:?}");
        }
    }

    #[test]
    fn merge_with_a_version_that_the_graph_lacks_is_not_linear() {
        let graph = build_graph(&[(4, &[2], 4), (5, &[4, 3], 5)]);
        for update in [&[4, 3][..], &[5]] {
            assert!(
                !graph.is_linear_update(&list_versions(&[4]), &list_versions(update)),
                "{update:?}"
            );
        }
    }

    #[test]
    fn update_through_a_resolution_or_a_view_is_not_linear() {
        let graph = build_resolved_graph();
        for (base, update, expected) in [
            (&[1][..], &[4][..], true),
            (&[4, 3], &[6], true),
            (&[4], &[6], false),
            (&[3], &[4], false),
            (&[4], &[4, 3], false),
            (&[2, 3], &[4], false),
        ] {
            let actual = graph.is_linear_update(&list_versions(base), &list_versions(update));
            assert_eq!(actual, expected, "from {base:?} to {update:?}");
        }
        // Version 1 is below the base, so the graph lacks it.
        let graph = build_graph(&[(2, &[], 2), (3, &[1, 2], 1)]);
        assert!(!graph.is_linear_update(&list_versions(&[2]), &list_versions(&[3])));
    }
}
