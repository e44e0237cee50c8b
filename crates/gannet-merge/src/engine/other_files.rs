//! Finds keys that a merge changes in the tables of other files, which it cannot update.

use std::{collections::BTreeMap, fs};

use tempfile::TempDir;

use super::{
    conflicts::ConflictLog,
    plan::{Planner, TablePlan},
};
use crate::{
    Alternative, ConflictKind, Format, MergeError, Result, VersionStore,
    driver::{MergeDriver, describe_text},
    drivers::is_named_after_keys,
    key_changes::{PATHS_TABLE, create_role, list_named_keys, qualify_table},
    keys::{Key, KeyMap},
};

/// The most key changes that a conflict names.
const MAX_NAMED_KEY_CHANGES: usize = 200;

/// For each table of another file and each of its columns: the index of a merged table, a head, and a key
/// that the column holds, with the merged key of that head's row.
type KeyChanges = BTreeMap<(String, String), BTreeMap<(usize, usize, Key), Key>>;

impl<D: MergeDriver + ?Sized> Planner<'_, D> {
    /// Requires a choice for each column of another file that is named after the keys of a table, and
    /// that holds a key which the merge changes.
    pub fn check_other_files(
        &mut self,
        store: &dyn VersionStore,
        log: &mut ConflictLog,
    ) -> Result<()> {
        for ((table, column), changes) in self.find_key_changes(store)? {
            let plan = &mut self.plan;
            let get_name = |target: usize| &plan.tables[target].table.name;
            let named = (changes.iter().take(MAX_NAMED_KEY_CHANGES)).map(
                |((target, head, key), merged_key)| {
                    format!(
                        "{:?} {key} of {} becomes {merged_key}",
                        get_name(*target),
                        plan.authors[*head]
                    )
                },
            );
            let alternatives = vec![
                Alternative::new("", "this column holds no keys of the merged file"),
                Alternative::new(
                    "",
                    format!(
                        "it holds keys: merge this time only, and correct them by hand ({})",
                        Vec::from_iter(named).join(", ")
                    ),
                ),
            ];
            let row = (0, format!("{} of its values", changes.len()));
            if log.choose(
                ConflictKind::PossibleReference,
                (&table, row, Some(&column)),
                alternatives,
            )? == 0
            {
                let mut roles = Vec::from_iter(
                    changes
                        .keys()
                        .map(|(target, ..)| create_role(&table, &column, get_name(*target))),
                );
                roles.dedup();
                plan.column_roles.extend(roles);
            }
        }
        Ok(())
    }

    fn find_key_changes(&self, store: &dyn VersionStore) -> Result<KeyChanges> {
        let (files, mut changes) = (store.get_other_files(), KeyChanges::new());
        let targets = Vec::from_iter(self.plan.tables.iter().enumerate().filter(|(_, plan)| {
            plan.table.key_column.is_some() && plan.maps.iter().any(KeyMap::changes_keys)
        }));
        if targets.is_empty() {
            return Ok(changes);
        }
        let missing = store.list_missing(&Vec::from_iter(files.iter().map(|(_, id)| *id)))?;
        if !missing.is_empty() {
            return Err(MergeError::MissingContent(missing));
        }
        let (roles, directory) = (
            self.collect_recorded_roles(),
            TempDir::new_in(store.get_temporary_directory())?,
        );
        let select_column = |table: String, column: &str| {
            let column = describe_text(column.as_bytes());
            let named = targets.iter().copied().filter(|(_, plan)| {
                is_named_after_keys(&column, &plan.table.name)
                    && !roles.contains(&create_role(&table, &column, &plan.table.name))
            });
            let named = Vec::from_iter(named);
            (!named.is_empty()).then_some(((table, column), named))
        };
        let mut add_key = |(location, targets): &((String, String), Vec<(usize, &TablePlan)>),
                           key| {
            for (target, plan) in targets {
                for (head, map) in plan.maps.iter().enumerate() {
                    if let Some(merged_key) = map.get(key).filter(|merged_key| *merged_key != key) {
                        (changes.entry(location.clone()).or_default())
                            .insert((*target, head, key), merged_key);
                    }
                }
            }
        };
        for (word, key) in store
            .get_other_paths()
            .iter()
            .flat_map(|path| list_named_keys(path))
        {
            if let Some(column) = select_column(PATHS_TABLE.to_owned(), word) {
                add_key(&column, key);
            }
        }
        let path = directory.path().join("other");
        for (name, id) in files {
            store.copy_content(id, &mut fs::File::create(&path)?)?;
            let result = Format::detect(name, &[]).for_each_key(
                &path,
                |table, column| select_column(qualify_table(name, table), column),
                &mut add_key,
            );
            // A damaged or encrypted file must not prevent every merge of another.
            if !matches!(result, Err(MergeError::Refused(_))) {
                result?;
            }
            fs::remove_file(&path)?;
        }
        Ok(changes)
    }
}
