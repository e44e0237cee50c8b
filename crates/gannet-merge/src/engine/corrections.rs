//! Finds the inserted rows of which a concurrent version inserted a copy, and corrected it in a later commit.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tempfile::TempDir;

use super::{
    plan::{Planner, RowPlan},
    trace::EventKind,
};
use crate::{
    MergeError, Result, VersionId, VersionStore,
    driver::{MergeDriver, Row, Value, hash_values},
    keys::KeySet,
};

/// The most earlier versions of one head that a merge reads.
const MAX_EARLIER_VERSION_COUNT: u64 = 64;
/// The most bytes of them.
const MAX_EARLIER_VERSION_BYTES: u64 = 64 << 20;

/// By index in [`super::TablePlan::rows`], the node that inserted the corrected copy of that row.
pub(super) type CorrectedCopies = BTreeMap<usize, usize>;

/// For one table: by the hash of earlier values, the indexes of the inserted rows that had them.
type EarlierValues = HashMap<u128, Vec<usize>>;

/// Returns the node that inserted `row`, if the merge keeps it.
fn find_inserting_node(row: &RowPlan) -> Option<usize> {
    let event = row.events.first().filter(|_| row.key.is_some())?;
    (event.kind == EventKind::Insert).then_some(event.node)
}

impl<D: MergeDriver + ?Sized> Planner<'_, D> {
    /// Returns the result for each table. It reads only the versions that `store` has, and waits for no other.
    pub fn find_corrected_copies(&self, store: &dyn VersionStore) -> Result<Vec<CorrectedCopies>> {
        let tables = &self.plan.tables;
        let mut earlier = vec![EarlierValues::default(); tables.len()];
        for head in (0..self.plan.heads.len()).filter(|head| self.has_concurrent_insertions(*head))
        {
            for (id, node) in self.list_earlier_versions(head) {
                if store.list_missing(&[id])?.is_empty() {
                    match self.add_earlier_values(store, (id, node), head, &mut earlier) {
                        // An intermediate version may be incomplete, or have other columns.
                        Err(MergeError::Refused(_)) => {}
                        result => result?,
                    }
                }
            }
        }
        let mut copies = vec![CorrectedCopies::new(); tables.len()];
        for (table_index, earlier) in earlier.iter().enumerate() {
            let (table, rows) = (&tables[table_index].table, &tables[table_index].rows);
            let find_copy = |index: usize, others: &[usize]| {
                let mask = rows[index].get_holder_mask();
                let mut others = others.iter().map(|other| &rows[*other]);
                find_inserting_node(others.find(|other| other.get_holder_mask() & mask == 0)?)
            };
            for (index, row) in rows.iter().enumerate().filter(|_| !earlier.is_empty()) {
                if find_inserting_node(row).is_some() {
                    let head = row.get_holder().0;
                    let values = self.plan.read_head_row(table, row, head)?;
                    let hash = self.hash_shared_values(table_index, head, values);
                    let node = hash.and_then(|hash| find_copy(index, earlier.get(&hash)?));
                    copies[table_index].extend(node.map(|node| (index, node)));
                }
            }
            // If both copies were corrected, the choice concerns the later one.
            for (_, indexes) in BTreeMap::from_iter(earlier) {
                let mut indexes = indexes.clone();
                indexes.retain(|index| !copies[table_index].contains_key(index));
                indexes.sort_unstable();
                for (position, index) in indexes.iter().enumerate() {
                    let node = find_copy(*index, &indexes[..position.min(1)]);
                    copies[table_index].extend(node.map(|node| (*index, node)));
                }
            }
        }
        Ok(copies)
    }

    /// Returns whether some table has an inserted row that `head` has, and one that it lacks.
    fn has_concurrent_insertions(&self, head: usize) -> bool {
        self.plan.tables.iter().any(|plan| {
            let inserted = (plan.rows.iter()).filter(|row| find_inserting_node(row).is_some());
            let mut flags = inserted.map(|row| row.keys[head].is_some());
            plan.table.checks_equal_rows
                && (flags.next()).is_some_and(|first| flags.any(|flag| flag != first))
        })
    }

    /// Returns the latest ancestors of `head` that some other head lacks, each with the node that covers it.
    fn list_earlier_versions(&self, head: usize) -> Vec<(VersionId, usize)> {
        let (graph, mut ids) = (self.graph, Vec::new());
        let head_node = graph.heads[head];
        for node in (graph.nodes[head_node].ancestors.ones()).filter(|node| !graph.is_common(*node))
        {
            ids.extend((node != head_node).then_some((graph.nodes[node].id, node)));
            ids.extend(graph.iter_joined_ids(node).map(|id| (id, node)));
        }
        ids.sort_unstable_by(|left, right| right.cmp(left));
        let count = MAX_EARLIER_VERSION_BYTES / graph.head_size.max(1);
        ids.truncate(count.min(MAX_EARLIER_VERSION_COUNT) as usize);
        ids
    }

    /// Adds the values that the version `id` of `node` has in the inserted rows which `head` changed since.
    fn add_earlier_values(
        &self,
        store: &dyn VersionStore,
        (id, node): (VersionId, usize),
        head: usize,
        earlier: &mut [EarlierValues],
    ) -> Result<()> {
        let (driver, directory) = (
            self.plan.driver,
            TempDir::new_in(store.get_temporary_directory())?,
        );
        let path = directory.path().join("earlier");
        store.write_content(&id, &path)?;
        let dataset = driver.open(&path)?;
        let lineage = driver.compare(Some(&dataset), &self.plan.heads[head])?;
        for (table_index, plan) in self.plan.tables.iter().enumerate() {
            let name = &plan.table.name;
            let Some(writes) = lineage
                .writes
                .get(name)
                .filter(|_| plan.table.checks_equal_rows)
            else {
                continue;
            };
            let updated =
                (writes.updated.values()).fold(KeySet::default(), |all, keys| all.union(keys));
            let earlier_keys = updated.compose(&lineage.parents[0].keys.get(name).invert());
            for (index, row) in plan.rows.iter().enumerate() {
                // Before the insertion, the key belonged to another row.
                if find_inserting_node(row)
                    .is_some_and(|first| self.graph.descends_from(node, first))
                    && let Some(key) = row.keys[head].and_then(|key| earlier_keys.get(key))
                    && let Some(values) = driver.read_row(&dataset, &plan.table, key)?
                    && let Some(hash) = self.hash_shared_values(table_index, head, values)
                {
                    earlier[table_index].entry(hash).or_default().push(index);
                }
            }
        }
        Ok(())
    }

    /// Hashes the `values` of a row of `head` in the columns that all heads have, unless those are empty.
    fn hash_shared_values(&self, table_index: usize, head: usize, values: Row) -> Option<u128> {
        let (tables, mut shared) = (&self.plan.tables, Row::new());
        for (column, mut value) in tables[table_index].table.columns.iter().zip(values) {
            if let Some(target) = column.referenced_table {
                value.map_keys(&tables[target].maps[head]);
            }
            shared.extend((!column.is_added).then_some(value));
        }
        (shared.iter().any(|value| *value.normalize() != Value::Null)).then(|| hash_values(&shared))
    }
}
