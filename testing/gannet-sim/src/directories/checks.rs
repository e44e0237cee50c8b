//! What must hold after each command, and at the end of a run.

use std::collections::BTreeMap;

use gannet::TreePath;

use super::{World, dataset::Dataset, ledger::Records, user::list_parts};
use crate::Violation;

impl World {
    /// Checks the device `node`. With `is_settled`, its last command has completed any interrupted update.
    pub(super) fn check_directory(&self, node: usize, is_settled: bool) -> Result<(), Violation> {
        let mut team = self.team.lock();
        let files = team.start_session(node).decode_files()?;
        if self.is_traced {
            let records = files
                .iter()
                .map(|(path, dataset)| (path, dataset.list_records()));
            eprintln!("  {:?}", BTreeMap::from_iter(records));
        }
        for path in &team.names {
            let count = self.count_live_versions(node, path)?;
            let stale_count = team.ledger.stale_counts.get(*path).unwrap_or(&0);
            if count > self.devices.len() + stale_count + self.disturbance_count {
                let path = path.to_string();
                return Err(Violation::TooManyVersions { path, count });
            }
        }
        for path in files.keys().filter(|_| is_settled) {
            let parts = list_parts(&path.replace(".shp", ".dbf"));
            // A commit can see half of a deletion, and the next one sees the rest.
            let is_allowed = |part: &String| {
                files.get(part).map_or(self.has_races, |other| {
                    other.list_observations() == files[path].list_observations()
                })
            };
            if !parts.iter().all(is_allowed) {
                let path = path.clone();
                return Err(Violation::MixedFileSet { node, path });
            }
        }
        Ok(())
    }

    pub(super) fn count_live_versions(&self, node: usize, path: &str) -> Result<usize, Violation> {
        let tree = self.devices[node].repository.get_tree()?;
        let entries = tree.list_live_entries(&TreePath::new_unchecked(path))?;
        Ok(entries.iter().map(|entry| entry.base.versions.len()).sum())
    }

    /// Excuses the loss of `records`, except those that the commit of `node` has left in a live version.
    pub(super) fn add_undecidable_records(
        &self,
        node: usize,
        mut records: Records,
    ) -> Result<(), Violation> {
        // A merge can drop a record of a live version later.
        if !records.is_empty() && !self.team.lock().ledger.has_merges {
            for (path, dataset) in self.decode_tree(node)? {
                if let Some(dataset) = dataset.filter(|_| !path.ends_with(".shp")) {
                    records = &records - &dataset.list_records();
                }
            }
        }
        self.team.lock().ledger.undecidable_records.extend(records);
        Ok(())
    }

    /// Returns the dataset of each file in the tree of `node`, if the device has its content.
    fn decode_tree(&self, node: usize) -> Result<BTreeMap<String, Option<Dataset>>, Violation> {
        let (device, mut team) = (&self.devices[node], self.team.lock());
        let entries =
            (device.list_entries()?.into_iter()).filter(|entry| !entry.path.starts_with('.'));
        let datasets = entries.map(|entry| {
            let dataset =
                (device.read_entry(&entry)).and_then(|bytes| team.codec.decode(&entry.path, bytes));
            (entry.path.to_string(), dataset)
        });
        Ok(datasets.collect())
    }

    pub(super) fn check_final_directories(&self) -> Result<(), Violation> {
        for node in 0..self.devices.len() {
            let (tree, mut team) = (self.decode_tree(node)?, self.team.lock());
            let (files, ledger) = (team.start_session(node).decode_files()?, &team.ledger);
            if !(tree.iter().map(|(path, dataset)| (path, dataset.as_ref())))
                .eq(files.iter().map(|(path, dataset)| (path, Some(dataset))))
            {
                return Err(Violation::DirectoryDiffers { node });
            }
            let tables = files.iter().filter(|(path, _)| !path.ends_with(".shp"));
            let records =
                Records::from_iter(tables.flat_map(|(_, dataset)| dataset.list_records()));
            let accounted = [
                &records,
                &ledger.deleted_records,
                &ledger.undecidable_records,
            ];
            let is_lost = |record: &u32| !accounted.iter().any(|set| set.contains(record));
            if let Some(record) = (0..ledger.record_count).find(is_lost) {
                return Err(Violation::RecordLost { node, record });
            }
            let mut kept_names = ledger.names.iter().filter(|(_, is_removed)| !**is_removed);
            if let Some((path, _)) = kept_names.find(|(path, _)| !files.contains_key(*path)) {
                let path = path.clone();
                return Err(Violation::PathEmptied { node, path });
            }
        }
        Ok(())
    }
}
