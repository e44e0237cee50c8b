//! Finds the operations that are concurrent with a purge. It decrypts nothing.

use std::collections::{BTreeMap, HashSet};

use gannet_core::{
    ActiveRelease, History, Locator, PURGE, RepositoryState, RootReference, scan_segments,
};
use serde::{Deserialize, Serialize};

use crate::Result;

type LogSequences = BTreeMap<[u8; 32], u64>;

/// The edges of consecutive segments, in admission order.
pub(super) struct SegmentGraph(Vec<SegmentNode>);

/// Per log, the first sequence number that descends from some operations.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<([u8; 32], u64)>", into = "Vec<([u8; 32], u64)>")]
pub(super) struct Descendants(LogSequences);

/// A purge, and the operations that precede or follow it. The forks of a log count as one log.
pub(super) struct Purge {
    pub is_approved: bool,
    pub references: HashSet<RootReference>,
    /// Per log, the last sequence number that is an ancestor.
    ancestors: LogSequences,
    pub descendants: Descendants,
}

struct SegmentNode {
    position: u64,
    log: [u8; 32],
    first_sequence: u64,
    dependencies: Vec<Locator>,
    has_roots: bool,
}

impl SegmentGraph {
    /// Reads the segments of `state` above `after_position`.
    pub fn read(
        history: &dyn History,
        state: &RepositoryState,
        after_position: u64,
    ) -> Result<Self> {
        let mut nodes = Vec::new();
        for item in scan_segments(
            history,
            state.get_repository(),
            after_position,
            state.get_position(),
        ) {
            let (entry, segment) = item?;
            let segment = segment.get_segment();
            nodes.push(SegmentNode {
                position: entry.position,
                log: state.get_branch(entry.branch).tip.log.0,
                first_sequence: entry.first_sequence,
                dependencies: segment.dependencies.clone(),
                has_roots: (segment.bodies.iter()).any(|body| !body.get_roots().is_empty()),
            });
        }
        Ok(Self(nodes))
    }

    /// Returns the last ancestor in each log of the segment at `position`, and its descendants.
    fn find_causal_bounds(&self, position: u64) -> (LogSequences, Descendants) {
        let (earlier, later) =
            (self.0).split_at(self.0.partition_point(|node| node.position <= position));
        let mut ancestors =
            LogSequences::from_iter(earlier.last().map(|node| (node.log, node.first_sequence)));
        let mut descendants = Descendants(ancestors.clone());
        for node in earlier.iter().rev() {
            if ancestors.get(&node.log) >= Some(&node.first_sequence) {
                for dependency in &node.dependencies {
                    let last = ancestors.entry(dependency.log.0).or_default();
                    *last = dependency.sequence.max(*last);
                }
            }
        }
        later.iter().for_each(|node| _ = descendants.add_node(node));
        (ancestors, descendants)
    }

    /// Extends `descendants` by its segments, and stops with false at one with roots that is no descendant.
    pub fn extend_descendants(&self, descendants: &mut Descendants) -> bool {
        (self.0.iter()).all(|node| descendants.add_node(node) || !node.has_roots)
    }
}

impl Descendants {
    /// Returns the operations that are also in `other`.
    pub fn intersect(self, other: Self) -> Self {
        let intersect_log = |(log, first): (_, u64)| Some((log, first.max(*other.0.get(&log)?)));
        Self(self.0.into_iter().filter_map(intersect_log).collect())
    }

    fn contains(&self, log: &[u8; 32], sequence: u64) -> bool {
        self.0.get(log).is_some_and(|first| sequence >= *first)
    }

    /// Adds `node` if it is a descendant, and returns whether it is.
    fn add_node(&mut self, node: &SegmentNode) -> bool {
        if self.contains(&node.log, node.first_sequence) {
            return true;
        }
        let is_descendant = (node.dependencies.iter())
            .any(|dependency| self.contains(&dependency.log.0, dependency.sequence));
        self.0
            .extend(is_descendant.then_some((node.log, node.first_sequence)));
        is_descendant
    }
}

impl From<Vec<([u8; 32], u64)>> for Descendants {
    fn from(entries: Vec<([u8; 32], u64)>) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl From<Descendants> for Vec<([u8; 32], u64)> {
    fn from(descendants: Descendants) -> Self {
        descendants.0.into_iter().collect()
    }
}

impl Purge {
    /// Returns the purges among `releases`. If there is one, it reads the whole history of `state`.
    pub fn read_all(
        history: &dyn History,
        state: &RepositoryState,
        releases: &[ActiveRelease],
    ) -> Result<Vec<Self>> {
        let mut purges = releases
            .iter()
            .filter(|release| release.kind == PURGE)
            .peekable();
        if purges.peek().is_none() {
            return Ok(Vec::new());
        }
        let graph = SegmentGraph::read(history, state, 0)?;
        let read_purge = |release: &ActiveRelease| {
            let (ancestors, descendants) = graph.find_causal_bounds(release.position);
            Ok(Self {
                is_approved: release.is_approved,
                references: HashSet::from_iter(release.read_references(history, state)?),
                ancestors,
                descendants,
            })
        };
        purges.map(read_purge).collect()
    }

    pub fn has_ancestor(&self, operation: &Locator) -> bool {
        self.ancestors.get(&operation.log.0) >= Some(&operation.sequence)
    }

    /// Returns whether `operation` is neither an ancestor nor a descendant.
    pub fn is_concurrent(&self, operation: &Locator) -> bool {
        !self.has_ancestor(operation)
            && !(self.descendants).contains(&operation.log.0, operation.sequence)
    }
}
