//! Finds the inserted rows of which a concurrent version inserted a copy, and corrected it in a later commit.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;

use super::{
    plan::{Planner, RowPlan},
    trace::EventKind,
};
use crate::{
    MergeError, Result, VersionId, VersionStore,
    driver::{MergeDriver, Row, UpdateOrigins, Value, VersionSource, hash_values},
    keys::{Key, KeySet},
};

/// The most earlier versions of one head that a merge reads.
const MAX_EARLIER_VERSION_COUNT: u64 = 64;
/// The most bytes of them.
const MAX_EARLIER_VERSION_BYTES: u64 = 64 << 20;

/// By index in [`super::TablePlan::rows`], the node that inserted the corrected copy of that row.
pub(super) type CorrectedCopies = BTreeMap<usize, usize>;

/// For one table: by the hash of earlier values, the indexes of the inserted rows that had them.
type EarlierValues = HashMap<u128, Vec<usize>>;

/// An earlier version, with the node that covers it.
type EarlierVersion = (VersionId, usize);

/// A comparison of a head with an earlier version: the head's index, and the version's rank among that head's.
type Comparison = (usize, usize);

/// An inserted row that may have had some values in an earlier version, if its comparison finds it updated.
struct Candidate {
    comparison: Comparison,
    /// [`RowPlan::get_holder_mask`].
    holder_mask: u64,
}

/// What is known before the comparisons that may not be needed.
#[derive(Default)]
struct Search {
    /// For each comparison that has run: the table index, the hash of the earlier values and the index of each row that it found.
    findings: BTreeMap<Comparison, Vec<(usize, u128, usize)>>,
    /// By table index and hash.
    candidates: HashMap<(usize, u128), Vec<Candidate>>,
}

/// Returns the node that inserted `row`, if the merge keeps it.
fn find_inserting_node(row: &RowPlan) -> Option<usize> {
    let event = row.events.first().filter(|_| row.key.is_some())?;
    (event.kind == EventKind::Insert).then_some(event.node)
}

impl<D: MergeDriver + ?Sized> Planner<'_, D> {
    /// Returns the result for each table. It reads only the versions that `store` has, and waits for no other.
    pub fn find_corrected_copies(&self, store: &dyn VersionStore) -> Result<Vec<CorrectedCopies>> {
        let tables = &self.plan.tables;
        let earlier = self.find_earlier_values(store)?;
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

    /// Returns for each table at least the earlier values that two rows of different heads share.
    ///
    /// Comparing each head with each of its ancestors takes time quadratic in the editors. So this reads
    /// each ancestor once, and compares only where the result can matter.
    fn find_earlier_values(&self, store: &dyn VersionStore) -> Result<Vec<EarlierValues>> {
        let (tables, mut versions) = (&self.plan.tables, BTreeMap::<_, Vec<_>>::new());
        for head in (0..self.plan.heads.len()).filter(|head| self.has_concurrent_insertions(*head))
        {
            for (rank, version) in self.list_earlier_versions(head).into_iter().enumerate() {
                versions.entry(version).or_default().push((head, rank));
            }
        }
        let mut search = Search::default();
        for (version, comparisons) in &versions {
            if store.list_missing(&[version.0])?.is_empty()
                && let Some(dataset) = self.open_earlier_version(store, version.0)?
            {
                self.search_version(&dataset, *version, comparisons, &mut search)?;
            }
        }
        let needed = self.list_needed_comparisons(&search)?;
        for (version, comparisons) in &mut versions {
            comparisons.retain(|comparison| {
                needed.contains(comparison) && !search.findings.contains_key(comparison)
            });
            if !comparisons.is_empty()
                && let Some(dataset) = self.open_earlier_version(store, version.0)?
            {
                for comparison in comparisons {
                    self.compare_earlier_version(&dataset, version.1, *comparison, &mut search)?;
                }
            }
        }
        let mut earlier = vec![EarlierValues::default(); tables.len()];
        for (table_index, hash, index) in search.findings.into_values().flatten() {
            earlier[table_index].entry(hash).or_default().push(index);
        }
        Ok(earlier)
    }

    fn open_earlier_version(
        &self,
        store: &dyn VersionStore,
        id: VersionId,
    ) -> Result<Option<D::Dataset>> {
        let digest = &self.graph.history.0[&id].digest;
        match self
            .plan
            .driver
            .open_version(&VersionSource { store, id, digest })
        {
            // An intermediate version may be incomplete.
            Err(MergeError::Refused(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Adds the candidates of `comparisons` with `dataset`, or else runs them.
    fn search_version(
        &self,
        dataset: &D::Dataset,
        (_, node): EarlierVersion,
        comparisons: &[Comparison],
        search: &mut Search,
    ) -> Result<()> {
        let tables = self.plan.tables.iter().enumerate();
        for (table_index, plan) in tables.filter(|(_, plan)| plan.table.checks_equal_rows) {
            let rows = plan
                .rows
                .iter()
                .filter(|row| self.is_inserted_before(row, node));
            let rows = Vec::from_iter(rows.map(|row| (row, row.get_holder_mask())));
            let has_references =
                (plan.table.columns.iter()).any(|column| column.referenced_table.is_some());
            let (mut values, mut hashes) = (HashMap::default(), HashMap::default());
            for &comparison @ (head, _) in comparisons {
                let keys = Vec::from_iter(rows.iter().filter_map(|(row, _)| row.keys[head]));
                if keys.is_empty() || search.findings.contains_key(&comparison) {
                    continue;
                }
                if has_references {
                    hashes.clear();
                }
                let mut hash_row = |key: Key| -> Result<Option<u128>> {
                    if let Some(hash) = hashes.get(&key) {
                        return Ok(*hash);
                    }
                    let row = match values.get(&key) {
                        Some(row) => Option::clone(row),
                        None => self.plan.driver.read_row(dataset, &plan.table, key)?,
                    };
                    if has_references {
                        values.entry(key).or_insert_with(|| row.clone());
                    }
                    let hash = row.and_then(|row| self.hash_shared_values(table_index, head, row));
                    Ok(*hashes.entry(key).or_insert(hash))
                };
                let mut add_candidates = || -> Result<()> {
                    for (row, holder_mask) in &rows {
                        if let Some(hash) = row.keys[head].map(&mut hash_row).transpose()?.flatten()
                        {
                            let candidate = Candidate {
                                comparison,
                                holder_mask: *holder_mask,
                            };
                            search
                                .candidates
                                .entry((table_index, hash))
                                .or_default()
                                .push(candidate);
                        }
                    }
                    Ok(())
                };
                let datasets = [dataset, &self.plan.heads[head]];
                let is_bounded =
                    match self
                        .plan
                        .driver
                        .find_update_origins(datasets, &plan.table, &keys)
                    {
                        UpdateOrigins::Absent => true,
                        UpdateOrigins::SameKeys => add_candidates().is_ok(),
                        UpdateOrigins::Unknown => false,
                    };
                if !is_bounded {
                    self.compare_earlier_version(dataset, node, comparison, search)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the comparisons of the candidates for those values that rows with no common head may have, or have had.
    fn list_needed_comparisons(&self, search: &Search) -> Result<BTreeSet<Comparison>> {
        let mut other_masks = HashMap::<_, Vec<_>>::default();
        for (table_index, hash, index) in search.findings.values().flatten() {
            let row = &self.plan.tables[*table_index].rows[*index];
            other_masks
                .entry((*table_index, *hash))
                .or_default()
                .push(row.get_holder_mask());
        }
        for table_index in BTreeSet::from_iter(
            search
                .candidates
                .keys()
                .map(|(table_index, _)| *table_index),
        ) {
            let plan = &self.plan.tables[table_index];
            for row in plan
                .rows
                .iter()
                .filter(|row| find_inserting_node(row).is_some())
            {
                let head = row.get_holder().0;
                let values = match self.plan.read_head_row(&plan.table, row, head) {
                    // Whether that refuses the merge depends on the comparisons.
                    Err(MergeError::Refused(_)) => {
                        return Ok(search
                            .candidates
                            .values()
                            .flatten()
                            .map(|candidate| candidate.comparison)
                            .collect());
                    }
                    result => result?,
                };
                if let Some(hash) = self.hash_shared_values(table_index, head, values) {
                    other_masks
                        .entry((table_index, hash))
                        .or_default()
                        .push(row.get_holder_mask());
                }
            }
        }
        let mut needed = BTreeSet::new();
        for (key, candidates) in &search.candidates {
            let iter_masks = || {
                let others = other_masks.get(key).into_iter().flatten().copied();
                others.chain(candidates.iter().map(|candidate| candidate.holder_mask))
            };
            if iter_masks().fold(u64::MAX, |left, right| left & right) == 0 {
                let masks = BTreeSet::from_iter(iter_masks());
                if masks
                    .iter()
                    .any(|left| masks.iter().any(|right| left & right == 0))
                {
                    needed.extend(candidates.iter().map(|candidate| candidate.comparison));
                }
            }
        }
        Ok(needed)
    }

    /// Before its insertion, a row's key belonged to another row.
    fn is_inserted_before(&self, row: &RowPlan, node: usize) -> bool {
        find_inserting_node(row).is_some_and(|first| self.graph.descends_from(node, first))
    }

    fn compare_earlier_version(
        &self,
        dataset: &D::Dataset,
        node: usize,
        comparison: Comparison,
        search: &mut Search,
    ) -> Result<()> {
        match self.add_earlier_values(
            dataset,
            node,
            comparison.0,
            search.findings.entry(comparison).or_default(),
        ) {
            // An intermediate version may have other columns.
            Err(MergeError::Refused(_)) => Ok(()),
            result => result,
        }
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
    fn list_earlier_versions(&self, head: usize) -> Vec<EarlierVersion> {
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

    /// Adds the values that `dataset`, a version of `node`, has in the inserted rows which `head` changed since.
    fn add_earlier_values(
        &self,
        dataset: &D::Dataset,
        node: usize,
        head: usize,
        findings: &mut Vec<(usize, u128, usize)>,
    ) -> Result<()> {
        let driver = self.plan.driver;
        let lineage = driver.compare(Some(dataset), &self.plan.heads[head])?;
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
                if self.is_inserted_before(row, node)
                    && let Some(key) = row.keys[head].and_then(|key| earlier_keys.get(key))
                    && let Some(values) = driver.read_row(dataset, &plan.table, key)?
                    && let Some(hash) = self.hash_shared_values(table_index, head, values)
                {
                    findings.push((table_index, hash, index));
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
