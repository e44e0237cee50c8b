//! Requires a choice where the identity of rows or the meaning of a column is uncertain.

use std::collections::BTreeSet;

use foldhash::HashSet;

use super::{
    Graph,
    conflicts::ConflictLog,
    corrections::CorrectedCopies,
    plan::{Plan, Planner, TablePlan},
    trace::EventKind,
};
use crate::{
    Alternative, ConflictKind, Provenance, Result, Version, VersionId,
    driver::{Ambiguity, MergeDriver, Value},
    keys::KeySet,
};

impl Graph<'_> {
    /// Iterates over the versions between `node` and its parent, which one comparison covers. The latest is first.
    pub fn iter_joined_ids(&self, node: usize) -> impl Iterator<Item = VersionId> {
        let end = match self.nodes[node].parents[..] {
            [parent] if !self.is_common(node) => Some(self.nodes[parent].id),
            _ => None,
        };
        let find_parent = move |id: &_| match Vec::from_iter(self.history.iter_parents(*id))[..] {
            [parent] if parent > end? => Some(parent),
            _ => None,
        };
        std::iter::successors(find_parent(&self.nodes[node].id), find_parent)
    }

    /// Iterates over the version of `node`, and then over those of [`Self::iter_joined_ids`].
    fn iter_run(&self, node: usize) -> impl Iterator<Item = &Version> {
        let ids = std::iter::once(self.nodes[node].id).chain(self.iter_joined_ids(node));
        ids.map(|id| &self.history.0[&id])
    }

    /// Returns whether `node` or one of its joined versions restored an earlier file.
    pub fn has_restore(&self, node: usize) -> bool {
        self.contains_restore(node, self.iter_run(node))
    }

    /// Returns whether one of `versions` restored a file that is older than the parent of `node`.
    fn contains_restore<'a>(
        &self,
        node: usize,
        versions: impl Iterator<Item = &'a Version>,
    ) -> bool {
        let Some(&parent) = self.nodes[node].parents.first() else {
            return false;
        };
        let versions = Vec::from_iter(
            versions.filter(|version| version.digest != self.get_version(parent).digest),
        );
        let digests = HashSet::from_iter(versions.iter().map(|version| version.digest));
        let has_digest = |id: &VersionId| {
            let version = &self.history.0[id];
            digests.contains(&version.digest)
                || matches!(&version.provenance, Provenance::Recorded(lineage)
                    if lineage.get_view_digest().is_some_and(|digest| digests.contains(&digest)))
        };
        // Undoing a deletion returns the content of the parent, so it resets no sequence.
        let is_unchanged = |version: &Version| {
            let mut parents = (version.parents.iter()).filter_map(|id| self.history.0.get(id));
            parents.any(|parent| parent.digest == version.digest)
        };
        (versions.iter()).any(|version| version.is_restored && !is_unchanged(version))
            || !digests.is_empty()
                && (self
                    .history
                    .collect_ancestors([self.nodes[parent].id], None)
                    .iter())
                .any(has_digest)
    }

    /// Marks each row as replaced that a node updated after restoring an earlier file. A restore resets
    /// the sequences, so a new row may have the key of one that it removed.
    pub fn mark_reused_keys(&mut self) {
        for node in 0..self.nodes.len() {
            if !self.contains_restore(node, self.iter_run(node).skip(1)) {
                continue;
            }
            let lineage = &mut self.lineages[node];
            for (table, writes) in &lineage.writes {
                let updated =
                    (writes.updated.values()).fold(KeySet::default(), |all, keys| all.union(keys));
                lineage.evidence.entry(table.clone()).or_default().replaced = Some(updated);
            }
        }
    }

    /// Returns a concurrent node whose author had exactly the file of `node`, and changed it afterwards.
    fn find_continuation(&self, node: usize) -> Option<usize> {
        let digest = self.get_version(node).digest;
        let is_changed_later = |other: usize| {
            (self.heads.iter()).any(|head| {
                self.descends_from(*head, other) && self.get_version(*head).digest != digest
            })
        };
        (0..self.nodes.len()).find(|other| {
            self.nodes[node].head_mask & self.nodes[*other].head_mask == 0
                && self
                    .iter_run(*other)
                    .any(|version| version.digest == digest)
                && (self.get_version(*other).digest != digest
                    || self.heads.contains(&node) && is_changed_later(*other))
        })
    }

    /// Returns whether the authors of the nodes `left` and `right` had the same file at some time after their parents.
    pub fn has_equal_file(&self, [left, right]: [usize; 2]) -> bool {
        let mut digests = HashSet::from_iter(self.iter_run(left).map(|version| version.digest));
        for parent in &self.nodes[left].parents {
            digests.remove(&self.get_version(*parent).digest);
        }
        (self.iter_run(right)).any(|version| digests.contains(&version.digest))
    }
}

impl<D: MergeDriver + ?Sized> Plan<'_, D> {
    /// Returns whether the merge takes a value of `column` from `head` that the head `other` lacks.
    pub fn has_own_values(
        &self,
        TablePlan { table, rows, .. }: &TablePlan,
        column: usize,
        [head, other]: [usize; 2],
    ) -> Result<bool> {
        for row in rows {
            if row.key.is_none() || row.get_source(column) != head {
                continue;
            }
            let value = &self.read_head_row(table, row, head)?[column];
            if *value.normalize() != Value::Null
                && (row.keys[other].is_none()
                    || self.read_head_row(table, row, other)?[column] != *value)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl<D: MergeDriver + ?Sized> Planner<'_, D> {
    /// Requires a choice for each column in which the merge may mix values of different meanings.
    pub fn check_ambiguities(&self, log: &mut ConflictLog) -> Result<()> {
        let mut ambiguities = BTreeSet::from_iter(self.plan.driver.list_ambiguities(&self.plan)?);
        for table in &self.plan.tables {
            ambiguities.extend(self.list_converted_columns(table)?);
            self.check_new_headers(table, log)?;
        }
        for Ambiguity { table, cause } in ambiguities {
            let description = "keep every value as it was written, and correct the result by hand";
            let alternatives = vec![Alternative::new("", description)];
            log.choose(
                ConflictKind::Ambiguous,
                (&table, (0, cause), None),
                alternatives,
            )?;
        }
        Ok(())
    }

    /// Lists the columns that one head converted, and in which another head wrote values without that.
    fn list_converted_columns(&self, plan: &TablePlan) -> Result<Vec<Ambiguity>> {
        let (graph, table, mut ambiguities) = (self.graph, &plan.table, Vec::new());
        for (index, column) in table.columns.iter().enumerate() {
            let conversions = (0..graph.nodes.len()).filter_map(|node| {
                let evidence = graph.lineages[node].evidence.get(&table.name)?;
                Some((node, evidence.conversions.get(&column.name)?))
            });
            let conversions =
                Vec::from_iter(conversions.filter(|(node, _)| !graph.is_common(*node)));
            let mask =
                (conversions.iter()).fold(0, |mask, (node, _)| mask | graph.nodes[*node].head_mask);
            let Some((node, conversion)) = conversions.last() else {
                continue;
            };
            let converted_head = graph.nodes[*node].head_mask.trailing_zeros() as usize;
            for head in (0..graph.heads.len()).filter(|head| mask >> head & 1 == 0) {
                if self
                    .plan
                    .has_own_values(plan, index, [head, converted_head])?
                {
                    ambiguities.push(Ambiguity {
                        table: table.name.clone(),
                        cause: format!(
                            "{} wrote values in column {:?}, while {} {conversion}",
                            self.plan.authors[head],
                            column.name,
                            graph.get_version(*node).author
                        ),
                    });
                }
            }
        }
        Ok(ambiguities)
    }

    /// Requires a choice if concurrent versions started an empty file with different first lines.
    fn check_new_headers(&self, plan: &TablePlan, log: &mut ConflictLog) -> Result<()> {
        let (graph, table) = (self.graph, &plan.table);
        let masks = (graph.nodes.iter().zip(&graph.lineages)).filter_map(|(node, lineage)| {
            (lineage.evidence.get(&table.name)?.has_new_header).then_some(node.head_mask)
        });
        if masks.fold(u64::MAX, |left, right| left & right) == 0
            && table.columns.iter().any(|column| column.is_added)
        {
            let cause = "the versions start an empty file with different lines. If those are records, copy all records into one file and run `gannet resolve` for it";
            let alternatives = vec![Alternative::new(
                "",
                "they are headers: unite their columns",
            )];
            let location = (&*table.name, (0, cause.to_owned()), None);
            log.choose(ConflictKind::Ambiguous, location, alternatives)?;
        }
        Ok(())
    }

    /// Requires a choice for each inserted row that a concurrent version also had before its later edits.
    /// `corrected_copies` is the table's part of [`Self::find_corrected_copies`].
    pub fn check_continued_rows(
        &mut self,
        table_index: usize,
        corrected_copies: &CorrectedCopies,
        log: &mut ConflictLog,
    ) -> Result<()> {
        let (graph, plan) = (self.graph, &self.plan.tables[table_index]);
        let (mut continuations, mut dropped) = (foldhash::HashMap::default(), Vec::new());
        for (index, row) in plan.rows.iter().enumerate() {
            let Some(event) = (row.events.first()).filter(|event| {
                event.kind == EventKind::Insert && plan.table.checks_equal_rows && row.key.is_some()
            }) else {
                continue;
            };
            let continuation = *(continuations.entry(event.node))
                .or_insert_with(|| graph.find_continuation(event.node));
            let Some(other) = continuation
                .filter(|other| row.get_holder_mask() & graph.nodes[*other].head_mask == 0)
                .or_else(|| corrected_copies.get(&index).copied())
            else {
                continue;
            };
            let [author, other] = [event.node, other].map(|node| &graph.get_version(node).author);
            // `--prefer` must not drop a row that was edited since.
            let preferred = if row.events.len() == 1 { other } else { "" };
            let alternatives = vec![
                Alternative::new(author, "keep the rows of both"),
                Alternative::new(
                    preferred,
                    format!("keep the row only as {other} has it now"),
                ),
            ];
            let location = (
                &*plan.table.name,
                self.plan.describe_row(&plan.table, &row.keys),
                None,
            );
            if log.choose(ConflictKind::EqualRows, location, alternatives)? == 1 {
                dropped.push(index);
            }
        }
        self.plan.tables[table_index].drop_rows(&dropped);
        Ok(())
    }

    /// Drops each inserted row that equals an earlier inserted one, if the table is a set.
    pub fn drop_repeated_rows(&mut self, table_index: usize) -> Result<()> {
        let TablePlan { table, rows, .. } = &self.plan.tables[table_index];
        let (mut seen, mut dropped) = (HashSet::default(), Vec::new());
        for (index, row) in rows.iter().enumerate() {
            if table.is_set
                && row.key.is_some()
                && row.is_inserted()
                && !seen.insert(self.plan.read_merged_row(table, row)?)
            {
                dropped.push(index);
            }
        }
        self.plan.tables[table_index].drop_rows(&dropped);
        Ok(())
    }
}
