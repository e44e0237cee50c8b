//! Keeps each reference on the row that its writer meant, whether or not a foreign key declares it.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};

use super::{
    conflicts::ConflictLog,
    plan::{Planner, RowPlan, TablePlan},
    roles::find_agreed_role,
};
use crate::{
    Alternative, ConflictKind, Result,
    driver::{Column, MergeDriver, Row, Table, Value, hash_values},
    error::refuse,
    keys::Key,
    lineage::ColumnRole,
};

/// How many of each head's last rows show what a column holds.
const SAMPLE_ROW_COUNT: Key = 200;
/// A column of keys may have this many other values, such as 0, -1 and 9999 for "none".
const MAX_SENTINEL_COUNT: usize = 3;

/// What the key of a row in one head names in the merge.
#[derive(Clone, Copy, PartialEq)]
enum Referent {
    /// The same row, or no row in either.
    Unchanged,
    /// The row has another key.
    Renumbered,
    /// No row, because another version deleted it.
    Deleted,
    /// Another row, or a row that another version may have replaced.
    Replaced,
    /// The head has no such row, and the merge has one.
    Added,
}

/// A last writer of a cell, and the head in which its value is read.
#[derive(Clone, Copy)]
struct Writer {
    node: usize,
    head: usize,
}

/// For each table, the rows of [`TablePlan::rows`] by their merged keys.
type RowIndex<'a> = Vec<HashMap<Key, &'a RowPlan>>;

impl<D: MergeDriver + ?Sized> Planner<'_, D> {
    fn index_rows(&self) -> RowIndex<'_> {
        let tables = self.plan.tables.iter();
        (tables.map(|table| {
            HashMap::from_iter(table.rows.iter().filter_map(|row| Some((row.key?, row))))
        }))
        .collect()
    }

    /// Returns what `key`, which `writer` wrote as a key of the table at `target_index`, names in the merge.
    fn find_referent(
        &self,
        rows: &RowIndex,
        target_index: usize,
        Writer { node, head }: Writer,
        key: Key,
    ) -> Result<Referent> {
        let (plan, target, rows) = (
            &self.plan,
            &self.plan.tables[target_index],
            &rows[target_index],
        );
        let has_row = |head: usize| -> Result<_> {
            Ok(plan
                .driver
                .read_row(&plan.heads[head], &target.table, key)?
                .is_some())
        };
        let is_replaced = |row: &&RowPlan| {
            row.events.iter().any(|event| {
                self.graph.nodes[event.node].head_mask >> head & 1 == 0
                    && !self.graph.descends_from(event.node, node)
                    && self.is_replacement(&target.table, event)
            })
        };
        Ok(match target.maps[head].get(key) {
            Some(merged_key) if rows.get(&merged_key).is_some_and(is_replaced) => {
                Referent::Replaced
            }
            Some(merged_key) if merged_key != key => Referent::Renumbered,
            Some(_) => Referent::Unchanged,
            None => match (
                has_row(head)?,
                rows.contains_key(&key) || target.maps[0].contains(key) && has_row(0)?,
            ) {
                (true, true) => Referent::Replaced,
                (true, false) => Referent::Deleted,
                (false, true) => Referent::Added,
                (false, false) => Referent::Unchanged,
            },
        })
    }

    /// Returns the versions of the region from which `column` of `row` may come.
    fn list_writers(&self, table: &Table, row: &RowPlan, column: &Column) -> Vec<Writer> {
        let writers = self.list_last_writers(table, row, column).into_iter();
        // A choice that keeps a deleted row writes all its cells again.
        let chosen = row
            .is_existence_chosen
            .then(|| self.graph.heads[row.get_holder().0]);
        let create_writer = |node| {
            Some(Writer {
                node,
                head: self.find_holder(row, node)?,
            })
        };
        writers.chain(chosen).filter_map(create_writer).collect()
    }

    /// Decides for each column without a foreign key whether it holds keys, if the result depends on
    /// that: by the record of an earlier merge, by its values, or else by a choice.
    pub fn classify_columns(&mut self, log: &mut ConflictLog) -> Result<()> {
        self.apply_roles(&self.collect_recorded_roles());
        let (rows, mut roles) = (self.index_rows(), self.graph.chosen_roles.clone());
        let is_linked = self.find_linked_tables();
        for (table_index, TablePlan { table, .. }) in self.plan.tables.iter().enumerate() {
            let columns = Vec::from_iter(table.columns.iter().chain(&table.key_column));
            let suspects = self.find_suspects(&rows, &is_linked, table_index, &columns)?;
            let mut sample = None;
            for (index, suspects) in suspects {
                let column = columns[index];
                let create_role = |target: usize, is_reference| ColumnRole {
                    table: table.name.clone(),
                    column: column.name.clone(),
                    target: self.plan.tables[target].table.name.clone(),
                    is_reference,
                };
                let sample = match &sample {
                    Some(sample) => sample,
                    None => sample.insert(self.read_sample(table)?),
                };
                let (excluded, targets): (Vec<usize>, Vec<_>) = (column.possible_tables.iter())
                    .partition(|target| {
                        has_other_values(sample, index, &self.plan.tables[**target].table)
                    });
                roles.extend(excluded.iter().map(|target| create_role(*target, false)));
                let Some(row) = targets.iter().find_map(|target| suspects.get(target)) else {
                    continue;
                };
                let mut descriptions =
                    vec!["this column holds no keys: keep its values".to_owned()];
                descriptions.extend(targets.iter().filter(|_| !column.is_immutable).map(
                    |target| {
                        format!(
                            "it holds keys of table {:?}: update them",
                            self.plan.tables[*target].table.name
                        )
                    },
                ));
                let alternatives = descriptions
                    .into_iter()
                    .map(|text| Alternative::new("", text));
                let location = (
                    &*table.name,
                    self.plan.describe_row(table, &row.keys),
                    Some(&*column.name),
                );
                let choice = log.choose(
                    ConflictKind::PossibleReference,
                    location,
                    alternatives.collect(),
                )?;
                roles.extend(
                    targets
                        .iter()
                        .zip(1..)
                        .map(|(target, index)| create_role(*target, index == choice)),
                );
            }
        }
        self.apply_roles(&roles);
        self.plan.column_roles = roles;
        Ok(())
    }

    /// Returns, by index in `columns` and possible target, a row whose written value would be wrong if
    /// it were a key of that target.
    /// `is_linked` is the result of [`Self::find_linked_tables`].
    fn find_suspects(
        &self,
        rows: &RowIndex,
        is_linked: &[bool],
        table_index: usize,
        columns: &[&Column],
    ) -> Result<BTreeMap<usize, BTreeMap<usize, &RowPlan>>> {
        let plan = &self.plan.tables[table_index];
        let (table, mut suspects) = (&plan.table, BTreeMap::<_, BTreeMap<_, _>>::new());
        let candidates =
            (columns.iter().enumerate()).filter(|(_, column)| !column.possible_tables.is_empty());
        for row in plan.rows.iter().filter(|row| row.key.is_some()) {
            let mut values = HashMap::<usize, Row>::default();
            let is_inserted = row.is_inserted();
            for (index, column) in candidates
                .clone()
                .filter(|(index, _)| is_inserted || *index < table.columns.len())
            {
                for writer @ Writer { head, .. } in self.list_writers(table, row, column) {
                    if let std::collections::hash_map::Entry::Vacant(entry) = values.entry(head) {
                        let own_key = row.keys[head].map(Value::Integer);
                        entry
                            .insert(self.plan.read_head_row(table, row, head)?)
                            .extend(own_key);
                    }
                    for key in values[&head][index].list_keys() {
                        for target in &column.possible_tables {
                            let is_suspect = match column.is_generated {
                                true => {
                                    !(is_linked[table_index] && is_linked[*target])
                                        && self.breaks_join(rows, table, row, *target, head)?
                                }
                                false => {
                                    matches!(
                                        self.find_referent(rows, *target, writer, key)?,
                                        Referent::Renumbered | Referent::Replaced
                                    )
                                }
                            };
                            if is_suspect {
                                suspects
                                    .entry(index)
                                    .or_default()
                                    .entry(*target)
                                    .or_insert(row);
                            }
                        }
                    }
                }
            }
        }
        Ok(suspects)
    }

    /// Returns for each table whether a known reference starts or ends in it. Two such tables need no
    /// join by their generated keys.
    fn find_linked_tables(&self) -> Vec<bool> {
        let mut is_linked = vec![false; self.plan.tables.len()];
        for (index, plan) in self.plan.tables.iter().enumerate() {
            for target in (plan.table.columns.iter()).filter_map(|column| column.referenced_table) {
                (is_linked[index], is_linked[target]) = (true, true);
            }
        }
        is_linked
    }

    /// Returns whether `head` may join the new `row` of `table` to the row with the same generated key in the
    /// table at `target_index`, while the merge gives them different keys.
    ///
    /// Any two tables share keys, so a key that only continues its own sequence names no older row.
    fn breaks_join(
        &self,
        rows: &RowIndex,
        table: &Table,
        row: &RowPlan,
        target_index: usize,
        head: usize,
    ) -> Result<bool> {
        let (target, key) = (
            &self.plan.tables[target_index],
            row.keys[head].unwrap_or_default(),
        );
        let merged_key = target.maps[head].get(key);
        if key > target.table.last_keys[head] || merged_key == row.key {
            return Ok(false);
        }
        let has_row = |table, key| -> Result<_> {
            Ok((self
                .plan
                .driver
                .read_row(&self.plan.heads[head], table, key)?)
            .is_some())
        };
        let is_partner_new = (merged_key.and_then(|key| rows[target_index].get(&key)))
            .is_some_and(|partner| partner.is_inserted());
        let previous_key = key.saturating_sub(1);
        Ok(has_row(&target.table, key)?
            && (is_partner_new
                || table.last_keys[head] == target.table.last_keys[head]
                || has_row(&target.table, previous_key)? && !has_row(table, previous_key)?))
    }

    /// Returns the last rows of `table` in each head, each with its key as a further cell.
    fn read_sample(&self, table: &Table) -> Result<Sample> {
        let mut sample = Sample::new();
        for (head, last_key) in table.last_keys.iter().enumerate() {
            for key in last_key.saturating_sub(SAMPLE_ROW_COUNT)..=*last_key {
                let values = self
                    .plan
                    .driver
                    .read_row(&self.plan.heads[head], table, key)?;
                for (index, value) in values
                    .into_iter()
                    .flat_map(|values| values.into_iter().chain([Value::Integer(key)]).enumerate())
                {
                    if *value.normalize() != Value::Null {
                        let keys = value.list_keys().into_iter();
                        sample.push((head, index, hash_values([&value]), keys.max()));
                    }
                }
            }
        }
        Ok(sample)
    }

    /// Returns the roles on which the latest ancestors that record them agree.
    pub fn collect_recorded_roles(&self) -> Vec<ColumnRole> {
        let latest = self.graph.list_latest_roles(&self.graph.heads);
        let agreed = latest.iter().filter_map(|roles| find_agreed_role(roles));
        agreed.chain(&self.graph.chosen_roles).cloned().collect()
    }

    fn apply_roles(&mut self, roles: &[ColumnRole]) {
        let tables = &mut self.plan.tables;
        for role in roles {
            let find_table = |name: &str| tables.iter().position(|plan| plan.table.name == name);
            let Some((index, target)) = find_table(&role.table).zip(find_table(&role.target))
            else {
                continue;
            };
            let table = &mut tables[index].table;
            let mut columns = table.columns.iter_mut().chain(&mut table.key_column);
            match columns.find(|column| {
                column.name == role.column && column.possible_tables.contains(&target)
            }) {
                Some(column) if !role.is_reference => {
                    column.possible_tables.retain(|other| *other != target)
                }
                Some(column) if !column.is_immutable => {
                    (column.referenced_table, column.possible_tables) = (Some(target), Vec::new());
                }
                _ => {}
            }
        }
    }

    /// Fails if a written reference would name no row, or another row than its writer meant.
    /// It requires a choice if that row is in doubt.
    pub fn check_references(&self, log: &mut ConflictLog) -> Result<()> {
        let (plan, rows_by_key) = (&self.plan, self.index_rows());
        for TablePlan { table, rows, .. } in &plan.tables {
            for (index, column) in table.columns.iter().enumerate() {
                let Some(target) = column.referenced_table else {
                    continue;
                };
                for row in rows.iter().filter(|row| row.key.is_some()) {
                    let (head, writers) =
                        (row.get_source(index), self.list_writers(table, row, column));
                    let mut nodes = writers.iter().map(|writer| writer.node);
                    let Some(node) =
                        nodes.find(|node| self.graph.nodes[*node].head_mask >> head & 1 == 1)
                    else {
                        continue;
                    };
                    for key in plan.read_head_row(table, row, head)?[index].list_keys() {
                        let referent =
                            self.find_referent(&rows_by_key, target, Writer { node, head }, key)?;
                        let is_in_doubt = referent == Referent::Replaced
                            && plan.tables[target].maps[head].contains(key);
                        let problem = match referent {
                            Referent::Unchanged | Referent::Renumbered => continue,
                            Referent::Added => {
                                "which that version lacks, and which is another row in the merge"
                            }
                            Referent::Deleted => "which another version deleted",
                            Referent::Replaced => {
                                "and another version may have put another row under that key"
                            }
                        };
                        let (_, row) = plan.describe_row(table, &row.keys);
                        let (author, target) =
                            (plan.authors[head], &plan.tables[target].table.name);
                        let cause = format!(
                            "in the version of {author}, table {:?}, {row}, column {:?} refers to row {key} of table {target:?}, {problem}",
                            table.name, column.name
                        );
                        if !is_in_doubt {
                            refuse!(Constraint, "{cause}");
                        }
                        let description =
                            "keep the reference, and correct it by hand if that is another row";
                        let alternatives = vec![Alternative::new("", description)];
                        log.choose(
                            ConflictKind::Ambiguous,
                            ("", (head, cause), None),
                            alternatives,
                        )?;
                    }
                }
            }
        }
        Ok(())
    }
}

/// For each filled cell: its head, its column's index, its hash, and the highest key that it names.
type Sample = Vec<(usize, usize, u128, Option<Key>)>;

/// Returns whether the column at `index` evidently holds no keys of `target`: a tenth of its distinct
/// values, and more than sentinels explain, are no key that `target` has ever had.
fn has_other_values(sample: &Sample, index: usize, target: &Table) -> bool {
    let (mut all, mut others) = (HashSet::default(), HashSet::<&u128>::default());
    for (head, _, hash, key) in sample.iter().filter(|cell| cell.1 == index) {
        all.insert(hash);
        others.extend(
            key.is_none_or(|key| key < 1 || key > target.last_keys[*head])
                .then_some(hash),
        );
    }
    others.len() > MAX_SENTINEL_COUNT && others.len() * 10 >= all.len()
}
