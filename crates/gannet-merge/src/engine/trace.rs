//! Follows the rows of one table through the lineages.

use foldhash::HashSet;

use super::Graph;
use crate::{
    Result,
    driver::Table,
    error::refuse,
    keys::{Key, KeyMap, KeySet},
    lineage::Writes,
};

/// A row that a version wrote or deleted, which not every head has seen.
pub(super) struct TracedRow {
    /// Its key in each head that has it.
    pub keys: Vec<Option<Key>>,
    /// In ascending order of node.
    pub events: Vec<Event>,
}

/// What one node did to a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Event {
    pub node: usize,
    pub kind: EventKind,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EventKind {
    Insert,
    /// With the row's key in that node.
    Update(Key),
    Delete,
    /// The node kept the row and deleted an equal one.
    Retain,
}

/// The key maps between the nodes, in both directions.
pub(super) struct Tracer<'a> {
    graph: &'a Graph<'a>,
    table: &'a Table,
    /// For each node, its neighbors with the map to each.
    edges: Vec<Vec<(usize, KeyMap)>>,
    /// For each node, the children that deleted some of its rows.
    deletions: Vec<Vec<(usize, &'a KeySet)>>,
    /// For each node that is not common.
    writes: Vec<Option<&'a Writes>>,
}

impl<'a> Tracer<'a> {
    pub fn new(graph: &'a Graph<'a>, table: &'a Table) -> Self {
        let node_count = graph.nodes.len();
        let (mut edges, mut deletions) =
            (vec![Vec::new(); node_count], vec![Vec::new(); node_count]);
        let mut writes = vec![None; node_count];
        for (node, lineage) in graph.lineages.iter().enumerate() {
            let is_new = !graph.is_common(node);
            writes[node] = lineage.writes.get(&table.name).filter(|_| is_new);
            for (parent, rows) in graph.nodes[node].parents.iter().zip(&lineage.parents) {
                let map = rows.keys.get(&table.name);
                edges[node].push((*parent, map.invert()));
                edges[*parent].push((node, map.clone()));
                let deleted = rows.deleted.get(&table.name).filter(|_| is_new);
                deletions[*parent].extend(deleted.map(|keys| (node, keys)));
            }
        }
        // Equal content is no conflict, so heads with equal content have the same rows.
        for left in &graph.heads {
            let digest = graph.get_version(*left).digest;
            let equal = (graph.heads.iter())
                .filter(|right| *right != left && graph.get_version(**right).digest == digest);
            edges[*left].extend(equal.map(|right| (*right, KeyMap::new_identity())));
        }
        Self {
            graph,
            table,
            edges,
            deletions,
            writes,
        }
    }

    /// Returns the map from the keys of each head to those of the primary.
    /// It is complete for the rows that [`Self::trace_rows`] does not return.
    pub fn map_to_primary(&self) -> Vec<KeyMap> {
        let node_count = self.edges.len();
        let mut maps = vec![KeyMap::default(); node_count];
        maps[self.graph.heads[0]] = KeyMap::new_identity();
        // From the primary down to its ancestors, and from there up to the other heads.
        let downwards = (0..node_count).rev().map(|node| (node, true));
        for (node, is_downwards) in downwards.chain((0..node_count).map(|node| (node, false))) {
            for (other, map) in &self.edges[node] {
                if (*other > node) == is_downwards {
                    maps[node] = maps[node].union(&map.compose(&maps[*other]));
                }
            }
        }
        (self.graph.heads.iter().map(|head| maps[*head].clone())).collect()
    }

    /// Returns each written or deleted row once.
    pub fn trace_rows(&self) -> Result<Vec<TracedRow>> {
        let (mut rows, mut visited) = (Vec::new(), HashSet::default());
        let mut keys = vec![None; self.edges.len()];
        for node in 0..self.edges.len() {
            let written = self.writes[node].into_iter().flat_map(Writes::iter_sets);
            let sets = written.chain(self.deletions[node].iter().map(|(_, keys)| *keys));
            for key in sets.flat_map(KeySet::iter_keys) {
                if !visited.contains(&(node, key)) {
                    rows.push(self.trace_row((node, key), &mut keys, &mut visited)?);
                }
            }
        }
        Ok(rows)
    }

    /// Finds the row `start` in all nodes. `keys` is all `None` before and after.
    fn trace_row(
        &self,
        start: (usize, Key),
        keys: &mut [Option<Key>],
        visited: &mut HashSet<(usize, Key)>,
    ) -> Result<TracedRow> {
        let (mut found, mut events, mut index) = (vec![start], Vec::new(), 0);
        keys[start.0] = Some(start.1);
        while let Some(&(node, key)) = found.get(index) {
            index += 1;
            let event_count = events.len();
            match self.writes[node] {
                Some(writes) if writes.inserted.contains(key) => {
                    events.push((node, EventKind::Insert))
                }
                Some(writes) if writes.updated.values().any(|keys| keys.contains(key)) => {
                    events.push((node, EventKind::Update(key)));
                }
                _ => {}
            }
            let evidence = self.graph.lineages[node].evidence.get(&self.table.name);
            if evidence.is_some_and(|evidence| evidence.retained.contains(key))
                && !self.graph.is_common(node)
            {
                events.push((node, EventKind::Retain));
            }
            let deleters = self.deletions[node]
                .iter()
                .filter(|(_, keys)| keys.contains(key));
            events.extend(deleters.map(|(child, _)| (*child, EventKind::Delete)));
            if events.len() > event_count {
                visited.insert((node, key));
            }
            for (other, map) in &self.edges[node] {
                match (map.get(key), keys[*other]) {
                    (Some(key), None) => {
                        keys[*other] = Some(key);
                        found.push((*other, key));
                    }
                    (Some(key), Some(known)) if key != known => {
                        let (author, table) =
                            (&self.graph.get_version(*other).author, &self.table.name);
                        refuse!(
                            UnknownBase,
                            "the rows {known} and {key} of table {table:?} are two rows in a version of {author}, and one row in another version"
                        );
                    }
                    _ => {}
                }
            }
        }
        let mut events =
            Vec::from_iter(events.into_iter().map(|(node, kind)| Event { node, kind }));
        events.sort_unstable();
        events.dedup();
        let head_keys = self.graph.heads.iter().map(|head| keys[*head]).collect();
        found.iter().for_each(|(node, _)| keys[*node] = None);
        Ok(TracedRow {
            keys: head_keys,
            events,
        })
    }
}
