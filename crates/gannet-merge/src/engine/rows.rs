//! Decides which rows the merge has, and under which keys.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};

use super::{
    Rules,
    conflicts::ConflictLog,
    plan::{Planner, RowPlan},
    trace::{Event, EventKind, TracedRow},
};
use crate::{
    Alternative, ConflictKind, Result,
    driver::{KeyPolicy, MergeDriver, Table, Value, hash_values},
    error::refuse,
    keys::Key,
};

impl<D: MergeDriver + ?Sized> Planner<'_, D> {
    /// Returns a plan for each of `traced` that some head has. A row that stays has its holder's key.
    pub fn decide_existence(
        &self,
        table: &Table,
        traced: Vec<TracedRow>,
        log: &mut ConflictLog,
    ) -> Result<Vec<RowPlan>> {
        let (graph, mut rows) = (self.graph, Vec::with_capacity(traced.len()));
        for TracedRow { keys, events } in traced {
            let is_followed_by = |event: &Event, kind| {
                (events.iter())
                    .any(|later| later.kind == kind && graph.descends_from(later.node, event.node))
            };
            let deletions = (events.iter()).filter(|event| {
                event.kind == EventKind::Delete && !is_followed_by(event, EventKind::Insert)
            });
            let deletions = Vec::from_iter(deletions);
            let get_author = |event: &Event| graph.get_version(event.node).author.as_str();
            let Some(held_key) = keys.iter().flatten().next().copied() else {
                self.check_replacements(table, &deletions, log)?;
                continue;
            };
            let unseen_write =
                (events.iter()).rfind(|event| !is_followed_by(event, EventKind::Delete));
            let (is_kept, is_existence_chosen) = match (deletions.first(), unseen_write) {
                (None, _) => (true, false),
                (Some(_), None) => {
                    self.check_replacements(table, &deletions, log)?;
                    (false, false)
                }
                (Some(deletion), Some(write)) => {
                    let description = match write.kind {
                        EventKind::Retain => "keep the row, of which an equal copy was deleted",
                        _ => "keep the changed row",
                    };
                    let alternatives = vec![
                        Alternative::new(get_author(write), description),
                        Alternative::new(get_author(deletion), "delete the row"),
                    ];
                    let location = (&*table.name, self.plan.describe_row(table, &keys), None);
                    (
                        log.choose(ConflictKind::DeletedRow, location, alternatives)? == 0,
                        true,
                    )
                }
            };
            rows.push(RowPlan {
                keys,
                key: is_kept.then_some(held_key),
                sources: Vec::new(),
                events,
                is_existence_chosen,
                chosen_columns: Vec::new(),
            });
        }
        Ok(rows)
    }

    /// Reports a row that concurrent versions deleted, if one of them may have inserted its new form.
    fn check_replacements(
        &self,
        table: &Table,
        deletions: &[&Event],
        log: &mut ConflictLog,
    ) -> Result<()> {
        let graph = self.graph;
        let get_writes = |event: &Event| graph.lineages[event.node].writes.get(&table.name);
        let masks = deletions
            .iter()
            .map(|event| graph.nodes[event.node].head_mask);
        let is_merged_already = masks.fold(u64::MAX, |left, right| left & right) != 0;
        let is_replacing = |event: &&Event| {
            let evidence = graph.lineages[event.node].evidence.get(&table.name);
            get_writes(event).is_some_and(|writes| writes.has_unpaired_rows)
                || evidence.is_some_and(|evidence| evidence.has_moved_rows)
        };
        let digests = HashSet::from_iter(
            deletions
                .iter()
                .map(|event| graph.get_version(event.node).digest),
        );
        if !is_merged_already && digests.len() > 1 && deletions.iter().any(is_replacing) {
            let authors = deletions
                .iter()
                .map(|event| graph.get_version(event.node).author.as_str());
            let row = format!(
                "a row that {} no longer have",
                Vec::from_iter(authors).join(" and ")
            );
            let alternatives = vec![Alternative::new("", "keep the new rows of each")];
            log.choose(
                ConflictKind::ReplacedRow,
                (&table.name, (0, row), None),
                alternatives,
            )?;
        }
        Ok(())
    }

    /// Gives each row that the primary lacks a key that no other row has.
    pub fn assign_keys(&self, table: &Table, rows: &mut Vec<RowPlan>) -> Result<()> {
        rows.sort_by_key(RowPlan::get_holder);
        let deleted = rows.iter().filter(|row| row.key.is_none());
        let deleted = HashSet::from_iter(deleted.filter_map(|row| row.keys[0]));
        let mut assigned = HashMap::<Key, usize>::default();
        let mut last_key = table.last_keys.iter().copied().max().unwrap_or(0);
        let mut unified = Vec::new();
        for index in 0..rows.len() {
            let row = &rows[index];
            let (Some(key), None) = (row.key, row.keys[0]) else {
                continue;
            };
            let was_deleted = row
                .events
                .iter()
                .any(|event| event.kind == EventKind::Delete);
            if !row.is_inserted() && !was_deleted {
                let (_, name) = self.plan.describe_row(table, &row.keys);
                refuse!(
                    UnknownBase,
                    "no version records why {} lacks {name} of table {:?}",
                    self.plan.authors[0],
                    table.name
                );
            }
            let is_taken = |key| -> Result<_> {
                let primary = self.plan.driver.read_row(&self.plan.heads[0], table, key)?;
                Ok(assigned.contains_key(&key) || primary.is_some() && !deleted.contains(&key))
            };
            let is_reusable = was_deleted || key > table.last_keys[0];
            match table.key_policy {
                KeyPolicy::Renumber if !is_reusable || is_taken(key)? || deleted.contains(&key) => {
                    let Some(next_key) = last_key.checked_add(1) else {
                        refuse!(Constraint, "table {:?} has no unused key", table.name);
                    };
                    last_key = next_key;
                    rows[index].key = Some(next_key);
                }
                KeyPolicy::Renumber => drop(assigned.insert(key, index)),
                _ if is_taken(key)? => {
                    let in_primary = || {
                        rows.binary_search_by_key(&(0, key), RowPlan::get_holder)
                            .ok()
                    };
                    let other = assigned.get(&key).copied().or_else(in_primary);
                    let read_values =
                        |row: &RowPlan| self.plan.read_head_row(table, row, row.get_holder().0);
                    match other {
                        Some(other)
                            if table.key_policy == KeyPolicy::UnifyEqual
                                && read_values(&rows[other])? == read_values(row)? =>
                        {
                            unified.push((other, index));
                        }
                        _ => {
                            let (head, name) = self.plan.describe_row(table, &row.keys);
                            let other_head = other.map_or(0, |other| rows[other].get_holder().0);
                            let [left, right] =
                                [other_head, head].map(|head| self.plan.authors[head]);
                            refuse!(
                                Constraint,
                                "{left} and {right} each added {name} to table {:?}, whose keys cannot be changed",
                                table.name
                            );
                        }
                    }
                }
                _ => drop(assigned.insert(key, index)),
            }
        }
        for (kept, removed) in unified.into_iter().rev() {
            let removed = rows.remove(removed);
            for (key, other) in rows[kept].keys.iter_mut().zip(removed.keys) {
                *key = key.or(other);
            }
        }
        Ok(())
    }

    /// Reports equal rows that concurrent versions inserted, unless they can only be a coincidence:
    /// one such row between two devices whose files were never equal, with a known base, that is more than a link between rows.
    pub fn check_equal_rows(&mut self, table_index: usize, log: &mut ConflictLog) -> Result<()> {
        let (plan, graph) = (&self.plan, self.graph);
        let (table, rows) = (
            &plan.tables[table_index].table,
            &plan.tables[table_index].rows,
        );
        // A row that every head has was compared with the others by the merge that joined them.
        let inserted = rows.iter().enumerate().filter_map(|(index, row)| {
            let event = row
                .events
                .iter()
                .find(|event| event.kind == EventKind::Insert)?;
            (table.checks_equal_rows && row.key.is_some()).then_some((index, event.node))
        });
        // By content, and then by the version that inserted them.
        let mut groups = BTreeMap::<u128, BTreeMap<usize, Vec<usize>>>::new();
        for (index, node) in inserted {
            let values = plan
                .read_merged_row(table, &rows[index])?
                .into_iter()
                .zip(&table.columns);
            // Only one of two copies of a row may have a value in an added column.
            let values = Vec::from_iter(
                values
                    .filter(|(_, column)| !column.is_added)
                    .map(|(value, _)| value),
            );
            if values.iter().any(|value| *value.normalize() != Value::Null) {
                groups
                    .entry(hash_values(&values))
                    .or_default()
                    .entry(node)
                    .or_default()
                    .push(index);
            }
        }
        let mut pairs = BTreeMap::<_, Vec<_>>::new();
        for group in groups.values().filter(|group| group.len() > 1) {
            for (left_node, left_rows) in group {
                for (right_node, right_rows) in group.range(left_node + 1..) {
                    if graph.nodes[*left_node].head_mask & graph.nodes[*right_node].head_mask == 0 {
                        let mut devices =
                            [left_node, right_node].map(|node| graph.get_version(*node).device);
                        devices.sort_unstable();
                        let equal = right_rows.iter().take(left_rows.len());
                        (pairs.entry(devices).or_default())
                            .extend(equal.map(|row| (*row, *left_node, *right_node)));
                    }
                }
            }
        }
        let mut dropped = Vec::new();
        let is_link_table = (table.columns.iter()).all(|column| column.referenced_table.is_some());
        for ([left, right], mut equal) in pairs {
            equal.sort_unstable();
            equal.dedup_by_key(|(index, ..)| *index);
            if let [(_, left_node, right_node)] = equal[..]
                && left != right
                && graph.has_base
                && !is_link_table
                && !(graph.rules == Rules::Current && graph.has_equal_file([left_node, right_node]))
            {
                continue;
            }
            for (index, left, right) in equal {
                let [left, right] = [left, right].map(|node| &graph.get_version(node).author);
                let alternatives = vec![
                    Alternative::new("", format!("keep the rows of both {left} and {right}")),
                    Alternative::new("", "keep the row once"),
                ];
                let location = (
                    &*table.name,
                    plan.describe_row(table, &rows[index].keys),
                    None,
                );
                if log.choose(ConflictKind::EqualRows, location, alternatives)? == 1 {
                    dropped.push(index);
                }
            }
        }
        self.plan.tables[table_index].drop_rows(&dropped);
        Ok(())
    }
}
