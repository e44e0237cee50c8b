//! The changes that turn the primary head into the merge.

use super::{
    Graph, MergeOptions, Rules,
    conflicts::ConflictLog,
    trace::{Event, EventKind, Tracer},
};
use crate::{
    Lineage, Result, VersionStore,
    driver::{MergeDriver, Row, Table, Value},
    error::refuse,
    keys::{Key, KeyMap, KeySet},
    lineage::{ColumnRole, ParentRows, TableMaps, Writes},
};

/// What a driver must write. It holds no values: [`Plan::read_merged_row`] reads them from the heads.
pub(crate) struct Plan<'a, D: MergeDriver + ?Sized> {
    pub driver: &'a D,
    /// The primary is first.
    pub heads: &'a [D::Dataset],
    /// The author of each head.
    pub authors: Vec<&'a str>,
    pub tables: Vec<TablePlan>,
    /// The head whose line endings the merge has.
    pub ending_head: usize,
    /// The head that decides whether the merge has a byte order mark.
    pub byte_order_mark_head: usize,
    /// What this merge established, and no ancestor records.
    pub(super) column_roles: Vec<ColumnRole>,
}

pub(crate) struct TablePlan {
    pub table: Table,
    /// For each head, the map from its keys to the merged ones. The primary's rows keep their keys.
    pub maps: Vec<KeyMap>,
    /// The rows that some version wrote or deleted, which not every head has seen.
    pub rows: Vec<RowPlan>,
}

pub(crate) struct RowPlan {
    /// Its key in each head that has it.
    pub keys: Vec<Option<Key>>,
    /// Its merged key, or `None` if it is deleted.
    pub key: Option<Key>,
    /// The columns that come from another head than [`Self::get_holder`], each with that head.
    pub(super) sources: Vec<(usize, usize)>,
    pub(super) events: Vec<Event>,
    /// Whether a choice decided that it exists, or that it does not.
    pub(super) is_existence_chosen: bool,
    /// The columns whose value a choice decided.
    pub(super) chosen_columns: Vec<usize>,
}

impl RowPlan {
    /// Returns the first head that has the row, and its key there.
    pub fn get_holder(&self) -> (usize, Key) {
        let mut keys = self.keys.iter().enumerate();
        (keys.find_map(|(head, key)| Some((head, (*key)?))))
            .expect("a row that no head has is not planned")
    }

    /// Returns a mask in which bit `i` says that the head with index `i` has the row.
    pub fn get_holder_mask(&self) -> u64 {
        (self.keys.iter().rev()).fold(0, |mask, key| mask << 1 | u64::from(key.is_some()))
    }

    /// Returns whether a version that some head lacks inserted the row.
    pub(super) fn is_inserted(&self) -> bool {
        (self.events.iter()).any(|event| event.kind == EventKind::Insert)
    }

    /// Returns the head that `column` comes from.
    pub fn get_source(&self, column: usize) -> usize {
        let source = self.sources.iter().find(|(other, _)| *other == column);
        source.map_or_else(|| self.get_holder().0, |(_, head)| *head)
    }

    /// Returns whether the merge has the row otherwise than the primary does.
    pub fn differs_from_primary(&self) -> bool {
        self.key != self.keys[0] || !self.sources.is_empty()
    }
}

impl TablePlan {
    /// Iterates over the primary's keys of the rows that the merge deletes or changes.
    pub fn iter_removed_keys(&self) -> impl Iterator<Item = Key> {
        (self.rows.iter().filter(|row| row.differs_from_primary())).filter_map(|row| row.keys[0])
    }

    /// Iterates over the rows that the merge adds to the primary or changes, with their keys.
    pub fn iter_written_rows(&self) -> impl Iterator<Item = (Key, &RowPlan)> {
        (self.rows.iter().filter(|row| row.differs_from_primary()))
            .filter_map(|row| Some((row.key?, row)))
    }

    /// Deletes the rows at `indexes` of [`Self::rows`], as a choice does.
    pub(super) fn drop_rows(&mut self, indexes: &[usize]) {
        for index in indexes {
            let row = &mut self.rows[*index];
            (row.key, row.is_existence_chosen) = (None, true);
        }
        if !indexes.is_empty() {
            self.update_maps();
        }
    }

    /// Replaces what the maps say about the keys of [`Self::rows`].
    pub(super) fn update_maps(&mut self) {
        let targets = self.rows.iter().flat_map(|row| [row.key, row.keys[0]]);
        let other_targets = KeySet::from_keys(targets.flatten()).complement();
        for (head, map) in self.maps.iter_mut().enumerate() {
            let sources = KeySet::from_keys(self.rows.iter().filter_map(|row| row.keys[head]));
            let pairs = self
                .rows
                .iter()
                .filter_map(|row| row.keys[head].zip(row.key));
            *map = KeyMap::from_pairs(pairs)
                .union(&sources.complement().compose(map).compose(&other_targets));
        }
    }
}

/// The state of the steps that build a [`Plan`].
pub(super) struct Planner<'a, D: MergeDriver + ?Sized> {
    pub plan: Plan<'a, D>,
    pub graph: &'a Graph<'a>,
}

impl<'a, D: MergeDriver + ?Sized> Plan<'a, D> {
    /// `other_files` has the files that may hold keys of `heads`, and their earlier versions.
    pub(super) fn create(
        driver: &'a D,
        other_files: Option<&dyn VersionStore>,
        graph: &'a Graph<'a>,
        heads: &'a [D::Dataset],
        options: MergeOptions,
    ) -> Result<Self> {
        let authors = graph
            .heads
            .iter()
            .map(|head| graph.get_version(*head).author.as_str());
        let plan = Self {
            driver,
            heads,
            authors: authors.collect(),
            tables: Vec::new(),
            ending_head: graph
                .find_head(|evidence| evidence.has_new_endings && !graph.keeps_primary_format),
            byte_order_mark_head: graph.find_head(|evidence| {
                evidence.has_new_byte_order_mark && !graph.keeps_primary_format
            }),
            column_roles: Vec::new(),
        };
        let (mut planner, log) = (
            Planner { plan, graph },
            &mut ConflictLog::new(graph, options),
        );
        for table in driver.list_tables(heads)? {
            let tracer = Tracer::new(graph, &table);
            let (maps, traced) = (tracer.map_to_primary(), tracer.trace_rows()?);
            let mut rows = planner.decide_existence(&table, traced, log)?;
            planner.assign_keys(&table, &mut rows)?;
            planner
                .plan
                .tables
                .push_mut(TablePlan { table, maps, rows })
                .update_maps();
        }
        // References are compared under their merged keys, so every table's keys come first.
        planner.classify_columns(log)?;
        let corrected_copies = match other_files {
            Some(store) => planner.find_corrected_copies(store)?,
            None => vec![Default::default(); planner.plan.tables.len()],
        };
        for (index, corrected_copies) in corrected_copies.iter().enumerate() {
            planner.select_cells(index, log)?;
            if graph.rules == Rules::Current {
                planner.drop_repeated_rows(index)?;
                planner.check_continued_rows(index, corrected_copies, log)?;
            }
            planner.check_equal_rows(index, log)?;
        }
        if graph.rules == Rules::Current {
            planner.check_ambiguities(log)?;
        }
        if let Some(store) = other_files {
            planner.check_other_files(store, log)?;
        }
        log.check()?;
        planner.check_references(log)?;
        log.check()?;
        Ok(planner.plan)
    }

    /// Returns the merged values of `row`, which is a row of `table`.
    pub fn read_merged_row(&self, table: &Table, row: &RowPlan) -> Result<Row> {
        let mut values = self.read_mapped_row(table, row, row.get_holder().0)?;
        let mut other: Option<(usize, Row)> = None;
        for (column, head) in &row.sources {
            let (_, source) = match other.take().filter(|(other, _)| other == head) {
                Some(loaded) => other.insert(loaded),
                None => other.insert((*head, self.read_mapped_row(table, row, *head)?)),
            };
            values[*column] = std::mem::replace(&mut source[*column], Value::Absent);
        }
        Ok(values)
    }

    /// Returns the values of `row` in `head`, which must have it.
    pub fn read_head_row(&self, table: &Table, row: &RowPlan, head: usize) -> Result<Row> {
        let values = row.keys[head].map(|key| self.driver.read_row(&self.heads[head], table, key));
        match values.transpose()?.flatten() {
            Some(values) => Ok(values),
            None => refuse!(
                UnknownBase,
                "the version of {} lacks a row of table {:?} that its history names",
                self.authors[head],
                table.name
            ),
        }
    }

    /// Like [`Self::read_head_row`], but references have their merged keys.
    pub(super) fn read_mapped_row(&self, table: &Table, row: &RowPlan, head: usize) -> Result<Row> {
        let mut values = self.read_head_row(table, row, head)?;
        for (column, value) in table.columns.iter().zip(&mut values) {
            if let Some(target) = column.referenced_table {
                value.map_keys(&self.tables[target].maps[head]);
            }
        }
        Ok(values)
    }

    /// Names `row` for people, with the head under whose key it is named.
    pub(super) fn describe_row(&self, table: &Table, keys: &[Option<Key>]) -> (usize, String) {
        let mut holders = keys
            .iter()
            .enumerate()
            .filter_map(|(head, key)| Some((head, (*key)?)));
        let (head, key) = holders.next().unwrap_or_default();
        (
            head,
            self.driver.describe_row(&self.heads[head], table, key),
        )
    }

    /// Returns the lineage of the written file, whose keys `written_keys` gives.
    pub(super) fn into_lineage(self, graph: &Graph, written_keys: &TableMaps) -> Result<Lineage> {
        let parents = graph.heads.iter().map(|head| ParentRows {
            id: graph.nodes[*head].id.get_short_id(),
            ..ParentRows::default()
        });
        let mut lineage = Lineage {
            parents: parents.collect(),
            column_roles: self.column_roles.clone(),
            ..Lineage::default()
        };
        for TablePlan { table, maps, rows } in &self.tables {
            let written = written_keys.get(&table.name);
            let planned_keys = KeySet::from_keys(rows.iter().filter_map(|row| row.key));
            for (head, parent) in lineage.parents.iter_mut().enumerate() {
                for key in rows
                    .iter()
                    .filter(|row| row.key.is_none())
                    .filter_map(|row| row.keys[head])
                {
                    parent.has_reused_keys = parent.has_reused_keys
                        || planned_keys.contains(key)
                        || maps[0].contains(key)
                            && self.driver.read_row(&self.heads[0], table, key)?.is_some();
                }
                parent.keys.set(&table.name, maps[head].compose(written));
                let deleted = rows
                    .iter()
                    .filter(|row| row.is_existence_chosen && row.key.is_none());
                let deleted = KeySet::from_keys(deleted.filter_map(|row| row.keys[head]));
                if !deleted.is_empty() {
                    parent.deleted.insert(table.name.clone(), deleted);
                }
            }
            let collect_keys = |is_chosen: &dyn Fn(&RowPlan) -> bool| {
                let chosen = rows.iter().filter(|row| is_chosen(row));
                KeySet::from_keys(chosen.filter_map(|row| written.get(row.key?)))
            };
            let updated = table.columns.iter().enumerate().map(|(index, column)| {
                (
                    column.name.clone(),
                    collect_keys(&|row| row.chosen_columns.contains(&index)),
                )
            });
            let writes = Writes {
                inserted: collect_keys(&|row| row.is_existence_chosen),
                updated: updated.filter(|(_, keys)| !keys.is_empty()).collect(),
                ..Writes::default()
            };
            if writes != Writes::default() {
                lineage.writes.insert(table.name.clone(), writes);
            }
        }
        Ok(lineage)
    }
}
