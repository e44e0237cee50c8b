//! Decides which head each cell comes from.

use foldhash::HashMap;

use super::{
    conflicts::ConflictLog,
    plan::{Planner, RowPlan, TablePlan},
    trace::{Event, EventKind},
};
use crate::{
    Alternative, ConflictKind, Result,
    driver::{Column, MergeDriver, Row, Table, Value},
};

impl<D: MergeDriver + ?Sized> Planner<'_, D> {
    /// Returns the nodes that wrote `column` of `row`, and that no other such node descends from.
    /// A write counts only if a head that still has the row descends from it.
    pub fn list_last_writers(&self, table: &Table, row: &RowPlan, column: &Column) -> Vec<usize> {
        let mut writers = Vec::new();
        let holders = row.get_holder_mask();
        let is_held = |event: &&Event| self.graph.nodes[event.node].head_mask & holders != 0;
        for event in row.events.iter().rev().filter(is_held) {
            let is_writer = match event.kind {
                EventKind::Insert => true,
                EventKind::Update(key) => {
                    let updated = &self.graph.lineages[event.node].writes[&table.name].updated;
                    self.is_replacement(table, event)
                        || updated
                            .get(&column.name)
                            .is_some_and(|keys| keys.contains(key))
                }
                EventKind::Delete | EventKind::Retain => false,
            };
            if is_writer
                && !writers
                    .iter()
                    .any(|later| self.graph.descends_from(*later, event.node))
            {
                writers.insert(0, event.node);
            }
        }
        writers
    }

    /// Returns whether `event` is an update that may have put another row under the key.
    pub fn is_replacement(&self, table: &Table, event: &Event) -> bool {
        let lineage = &self.graph.lineages[event.node];
        let get_replaced = || {
            (lineage.evidence.get(&table.name))
                .and_then(|evidence| evidence.replaced.as_ref())
                .unwrap_or(&lineage.writes[&table.name].replaced)
        };
        matches!(event.kind, EventKind::Update(key)
            if table.has_atomic_rows || get_replaced().contains(key))
    }

    /// Returns whether `node`, or an ancestor that one of `writers` lacks, may have changed `column` of `row`.
    fn has_changed_cell(
        &self,
        table: &Table,
        row: &RowPlan,
        column: &Column,
        node: usize,
        writers: &[usize],
    ) -> bool {
        let mut events = (row.events.iter()).filter(|event| {
            self.graph.descends_from(node, event.node)
                && !(writers.iter()).all(|writer| self.graph.descends_from(*writer, event.node))
        });
        events.any(|event| {
            let EventKind::Update(key) = event.kind else {
                return event.kind == EventKind::Insert;
            };
            let lineage = &self.graph.lineages[event.node];
            let updated = (lineage.evidence.get(&table.name))
                .map(|evidence| &evidence.updated)
                .filter(|updated| !updated.is_empty())
                .unwrap_or(&lineage.writes[&table.name].updated);
            // The empty name stands for every column.
            [&*column.name, ""]
                .iter()
                .any(|name| updated.get(*name).is_some_and(|keys| keys.contains(key)))
        })
    }

    /// Returns the first head that has `row` and descends from `node`.
    pub fn find_holder(&self, row: &RowPlan, node: usize) -> Option<usize> {
        let mask = self.graph.nodes[node].head_mask & row.get_holder_mask();
        (mask != 0).then(|| mask.trailing_zeros() as usize)
    }

    /// Returns whether two values of `column`, each with its head, are equal. References are if they name
    /// the same rows. The key of a row that the merge lacks is no merged key, whatever its number.
    fn are_equal(&self, column: &Column, values: [(usize, &Value); 2]) -> bool {
        let [left, right] = values.map(|(head, value)| {
            let keys = column.referenced_table.into_iter().flat_map(|target| {
                let map = &self.plan.tables[target].maps[head];
                value
                    .list_keys()
                    .into_iter()
                    .map(|key| map.get(key).ok_or(key))
            });
            let keys = Vec::from_iter(keys);
            (keys.is_empty().then(|| value.normalize()), keys)
        });
        left == right
    }

    /// Takes each cell of the table at `table_index` from a head that descends from its last writer.
    pub fn select_cells(&mut self, table_index: usize, log: &mut ConflictLog) -> Result<()> {
        for row_index in 0..self.plan.tables[table_index].rows.len() {
            let TablePlan { table, rows, .. } = &self.plan.tables[table_index];
            let row = &rows[row_index];
            if row.key.is_none()
                || matches!(row.events[..], [only] if only.kind == EventKind::Insert)
            {
                continue;
            }
            let (mut sources, mut chosen_columns) = (Vec::new(), Vec::new());
            let mut values = HashMap::<usize, Row>::default();
            for (index, column) in table
                .columns
                .iter()
                .enumerate()
                .filter(|(_, column)| !column.is_derived)
            {
                let candidates = self
                    .list_last_writers(table, row, column)
                    .into_iter()
                    .filter_map(|node| Some((self.find_holder(row, node)?, node)));
                let candidates = Vec::from_iter(candidates);
                let mut distinct = Vec::<(usize, usize)>::new();
                for &(head, node) in &candidates {
                    if candidates.len() > 1 && !values.contains_key(&head) {
                        values.insert(head, self.plan.read_head_row(table, row, head)?);
                    }
                    let is_equal = |(other, _): &(usize, usize)| {
                        *other == head
                            || !table.is_trigger_target
                                && self.are_equal(
                                    column,
                                    [*other, head].map(|head| (head, &values[&head][index])),
                                )
                    };
                    if !distinct.iter().any(is_equal) {
                        distinct.push((head, node));
                    }
                }
                let head = match distinct[..] {
                    [] => continue,
                    [_] => candidates
                        .iter()
                        .map(|(head, _)| *head)
                        .min()
                        .unwrap_or_default(),
                    _ => {
                        let writers = Vec::from_iter(distinct.iter().map(|(_, node)| *node));
                        let alternatives = distinct.iter().map(|(head, node)| {
                            let mut value = values[head][index].clone();
                            if let Some(target) = column.referenced_table {
                                value.map_keys(&self.plan.tables[target].maps[*head]);
                            }
                            let description = value
                                .describe()
                                .map_or("no value".to_owned(), |text| format!("{text:?}"));
                            let author = &self.graph.get_version(*node).author;
                            // Preferring an author must not revert a cell that only others changed.
                            match self.has_changed_cell(table, row, column, *node, &writers) {
                                true => Alternative::new(author, description),
                                false => Alternative::new("", format!("{description}, unchanged in the row that {author} edited or replaced")),
                            }
                        });
                        let location = (
                            &*table.name,
                            self.plan.describe_row(table, &row.keys),
                            Some(&*column.name),
                        );
                        chosen_columns.push(index);
                        distinct
                            [log.choose(ConflictKind::Cell, location, alternatives.collect())?]
                        .0
                    }
                };
                if head != row.get_holder().0 {
                    sources.push((index, head));
                }
            }
            let row = &mut self.plan.tables[table_index].rows[row_index];
            (row.sources, row.chosen_columns) = (sources, chosen_columns);
        }
        Ok(())
    }
}
