//! What a researcher does in a working directory, and the log of what all of them saved and deleted.

use std::collections::{BTreeMap, BTreeSet};

use gannet::{CONFLICT_MARKER, TreePath};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    dataset::{Dataset, Row},
    device::{Device, File, FileUse},
};
use crate::Rng;

/// Few names, so that edits are concurrent. A `.dbf` stands for a shapefile.
const NAMES: [&str; 6] = ["a.csv", "b.csv", "c.gpkg", "d.gpkg", "e.dbf", "f.dbf"];

/// What the checks know. Nothing in it comes from a decision under test.
#[derive(Default)]
pub(super) struct Ledger {
    /// The number of records so far. Each was saved.
    pub record_count: u32,
    /// The records that a user deleted or corrected, having seen them.
    pub deleted_records: BTreeSet<u32>,
    /// The records that the commit of a stale save removed from the tree, where an ordinary edit could give the same bytes.
    pub undecidable_records: BTreeSet<u32>,
    /// The plain names that a user wrote, each with whether one was ever deleted or renamed.
    pub names: BTreeMap<TreePath, bool>,
}

#[derive(Default)]
pub(super) struct User {
    applications: BTreeMap<TreePath, Application>,
    /// For each path, the committed records that the user's edits of it started from, or `None` if it had no file.
    origins: BTreeMap<TreePath, Option<BTreeSet<u32>>>,
}

enum Application {
    /// An editor, or a tablet with a copy of a database. It writes its whole buffer at each save.
    Editor(Dataset),
    /// A database connection, with the last row that it inserted.
    Connection(Option<Row>),
}

/// One user at one device, for one step.
pub(super) struct Session<'a> {
    pub user: &'a mut User,
    pub device: &'a mut Device,
    pub ledger: &'a mut Ledger,
    pub rng: &'a mut Rng,
    /// The names that this run uses.
    pub names: &'a [TreePath],
}

/// Returns some of [`NAMES`].
pub(super) fn choose_names(rng: &mut Rng) -> Vec<TreePath> {
    let count = rng.random_range(1..4);
    let names = NAMES.sample(rng, count);
    Vec::from_iter(names.map(|name| TreePath::new(*name).expect("the name is valid")))
}

impl Session<'_> {
    pub fn take_random_action(&mut self) {
        let path = self.choose_path();
        let is_open = self.user.applications.contains_key(&path);
        match (self.rng.random_range(0..20), is_open) {
            (0..14, true) => self.save_in_application(&path),
            (14..18, true) => self.close_application(&path),
            (0..8, false) => self.open_application(&path),
            (8..15, false) => _ = self.edit_file(&path),
            (15..17, false) if self.has_unread_update(&path) => self.delete_unread_file(&path),
            (15..17, false) => self.move_file(&path, None),
            (17, false) => {
                let target = match path.split_once(CONFLICT_MARKER).zip(path.rsplit_once('.')) {
                    Some(((stem, _), (_, extension))) => format!("{stem}.{extension}"),
                    None => format!("{}{}", char::from(path.as_bytes()[0] ^ 3), &path[1..])
                        .replace('`', "b"),
                };
                self.move_file(&path, TreePath::new(target).ok().as_ref());
            }
            // An indexer or a backup program.
            _ => _ = self.read_file(&path),
        }
    }

    pub fn choose_path(&mut self) -> TreePath {
        let files = self
            .device
            .files
            .keys()
            .filter(|path| !path.ends_with(".shp"));
        let paths = files
            .chain(self.names)
            .chain(self.names)
            .chain(self.user.applications.keys());
        paths.choose(self.rng).expect("a run has names").clone()
    }

    /// Loads, edits and saves the file at once, and returns its records before and after.
    pub fn edit_file(&mut self, path: &TreePath) -> [BTreeSet<u32>; 2] {
        let mut dataset = self.load_file(path);
        let old_records = dataset.list_records();
        self.edit_dataset(&mut dataset);
        self.write_file(path, &dataset);
        [old_records, dataset.list_records()]
    }

    pub fn close_applications(&mut self) {
        self.user.applications.clear();
        self.device.uses.clear();
    }

    /// Returns the records that the next commit may lose, because their stale save is undecidable: nothing
    /// proves the missed update unread, and an ordinary edit of it gives the same records.
    pub fn prepare_commit(&mut self) -> BTreeSet<u32> {
        let mut undecidable_records = BTreeSet::new();
        for (path, origin) in &mut self.user.origins {
            let Some(file) = (self.device.files.get(path)).filter(|_| self.device.is_edited(path))
            else {
                continue;
            };
            let (saved, record) = (
                file.blob.dataset.list_records(),
                self.device.records.get(path),
            );
            let current =
                record.map_or_else(BTreeSet::new, |record| record.blob.dataset.list_records());
            let unseen = &(&current - &saved) - &self.ledger.deleted_records;
            let loaded = origin.replace(saved.clone());
            if unseen.is_empty() {
                continue;
            }
            let excuse = match loaded {
                // Only an earlier version of the file can be a base.
                _ if file.is_unread && record.is_some_and(|record| record.has_earlier_base()) => {
                    None
                }
                None => Some("user: undecidable save of a new document over a file"),
                Some(loaded) => find_ordinary_edit(&loaded, &current, &saved),
            };
            (self.device.cases).push(excuse.unwrap_or("user: stale save over unseen records"));
            if excuse.is_some() {
                undecidable_records.extend(unseen);
            }
        }
        undecidable_records
    }

    fn open_application(&mut self, path: &TreePath) {
        let (dataset, exists) = (self.load_file(path), self.device.files.contains_key(path));
        let (application, file_use) =
            match (exists && self.rng.random_bool(0.5), path.ends_with(".gpkg")) {
                (true, true) => (
                    Application::Connection(None),
                    Some(FileUse::DatabaseConnection),
                ),
                (true, false) => (Application::Editor(dataset), Some(FileUse::Locked)),
                (false, _) => (Application::Editor(dataset), None),
            };
        self.user.applications.insert(path.clone(), application);
        (self.device.uses).extend(file_use.map(|file_use| (path.clone(), file_use)));
    }

    fn close_application(&mut self, path: &TreePath) {
        self.user.applications.remove(path);
        self.device.uses.remove(path);
    }

    fn save_in_application(&mut self, path: &TreePath) {
        let (dataset, application) = match self.user.applications.remove(path) {
            Some(Application::Editor(mut dataset)) => {
                self.edit_dataset(&mut dataset);
                (dataset.clone(), Application::Editor(dataset))
            }
            Some(Application::Connection(Some(own_row))) if self.rng.random() => {
                // The user corrects the row by its key, and does not look at what it holds now.
                let mut dataset = self.load_file(path);
                let mut rows = dataset.rows.iter_mut();
                let corrected = rows.find(|row| row.key == own_row.key).map(|row| {
                    let is_own = row.observation == own_row.observation;
                    self.ledger
                        .deleted_records
                        .extend(is_own.then_some(row.record));
                    *row = Row {
                        record: self.create_record(),
                        ..own_row
                    };
                    *row
                });
                self.device.cases.push("user: row corrected by its key");
                (dataset, Application::Connection(corrected))
            }
            _ => {
                let mut dataset = self.load_file(path);
                let row = self.append_row(&mut dataset);
                (dataset, Application::Connection(Some(row)))
            }
        };
        self.write_file(path, &dataset);
        self.user.applications.insert(path.clone(), application);
    }

    /// Deletes, corrects or appends one record.
    fn edit_dataset(&mut self, dataset: &mut Dataset) {
        match (
            (0..dataset.rows.len()).choose(self.rng),
            self.rng.random_range(0..6),
        ) {
            (Some(index), 0) => {
                _ = self
                    .ledger
                    .deleted_records
                    .insert(dataset.rows.remove(index).record)
            }
            (Some(index), 1) => {
                self.ledger
                    .deleted_records
                    .insert(dataset.rows[index].record);
                dataset.rows[index].record = self.create_record();
            }
            _ => _ = self.append_row(dataset),
        }
    }

    fn append_row(&mut self, dataset: &mut Dataset) -> Row {
        let record = self.create_record();
        dataset.last_key += 1;
        let row = Row {
            key: dataset.last_key,
            observation: record,
            record,
        };
        dataset.rows.push(row);
        row
    }

    fn create_record(&mut self) -> u32 {
        self.ledger.record_count += 1;
        self.ledger.record_count - 1
    }

    fn has_unread_update(&self, path: &TreePath) -> bool {
        !path.contains(CONFLICT_MARKER)
            && list_parts(path).into_iter().all(|part| {
                (self.device.files.get(&part)).is_some_and(|file| file.is_unread)
                    && !self.device.is_edited(&part)
                    && (self.device.records.get(&part))
                        .is_some_and(|record| record.protects_from_deletion())
            })
    }

    /// Deletes the file at `path` without seeing its records, so that all of them must stay.
    fn delete_unread_file(&mut self, path: &TreePath) {
        self.user.origins.remove(path);
        self.ledger.names.insert(path.clone(), true);
        for part in list_parts(path) {
            self.device.files.remove(&part);
            self.device.unread_deletions.insert(part);
        }
    }

    /// Deletes the file at `path`, or renames it to `target`. A user sees what a deletion or a rename removes.
    fn move_file(&mut self, path: &TreePath, target: Option<&TreePath>) {
        if !self.device.files.contains_key(path)
            || target.is_some_and(|target| self.user.applications.contains_key(target))
        {
            return;
        }
        let moved = self.read_file(path).list_records();
        for path in [path].into_iter().chain(target) {
            let blobs = [
                self.device.files.get(path).map(|file| &file.blob),
                self.device.records.get(path).map(|record| &record.blob),
            ];
            let records = blobs
                .into_iter()
                .flatten()
                .flat_map(|blob| blob.dataset.list_records());
            (self.ledger.deleted_records)
                .extend(records.filter(|record| target.is_none() || !moved.contains(record)));
            self.user.origins.remove(path);
        }
        (self.user.origins).extend(target.map(|target| (target.clone(), Some(moved))));
        self.ledger.names.insert(path.clone(), true);
        let mut target_parts = target.into_iter().flat_map(list_parts);
        for part in list_parts(path) {
            if let Some((file, target)) = self.device.files.remove(&part).zip(target_parts.next()) {
                self.device.files.insert(
                    target,
                    File {
                        is_moved: true,
                        ..file
                    },
                );
            }
        }
        self.device.cases.push(if target.is_some() {
            "user: rename"
        } else {
            "user: deletion"
        });
    }

    fn load_file(&mut self, path: &TreePath) -> Dataset {
        let dataset = self.read_file(path);
        if !self.device.is_edited(path) {
            let origin = (self.device.files.contains_key(path)).then(|| dataset.list_records());
            self.user.origins.insert(path.clone(), origin);
        }
        dataset
    }

    fn read_file(&mut self, path: &TreePath) -> Dataset {
        for part in list_parts(path) {
            self.device
                .files
                .entry(part)
                .and_modify(|file| file.is_unread = false);
        }
        (self.device.files.get(path))
            .map_or_else(Dataset::default, |file| file.blob.dataset.clone())
    }

    fn write_file(&mut self, path: &TreePath, dataset: &Dataset) {
        let is_in_place: bool = self.rng.random();
        for part in list_parts(path) {
            let old = self.device.files.get(&part);
            let file = File {
                blob: dataset.encode(&part),
                is_unread: is_in_place && old.is_some_and(|old| old.is_unread),
                is_moved: old.is_some_and(|old| old.is_moved),
            };
            self.device.files.insert(part, file);
        }
        if !path.contains(CONFLICT_MARKER) {
            self.ledger.names.entry(path.clone()).or_default();
        }
    }
}

/// Returns the case in which an ordinary edit of `current` explains `saved`, which was edited from `loaded`.
fn find_ordinary_edit(
    loaded: &BTreeSet<u32>,
    current: &BTreeSet<u32>,
    saved: &BTreeSet<u32>,
) -> Option<&'static str> {
    let (kept, removed) = (loaded & saved, loaded - saved);
    // Only a rewrite, whose records are mostly new, has a record of an earlier version by chance.
    let has_restored_record = !kept.is_subset(current);
    if removed.len() > kept.len() && (!has_restored_record || saved.len() > 2 * kept.len()) {
        return Some("user: undecidable save that replaces most records");
    }
    // The save differs from `current` in no more records than from `loaded`.
    let [current_distance, loaded_distance] =
        [current, loaded].map(|base| saved.symmetric_difference(base).count());
    (!removed.is_subset(current) && current_distance <= loaded_distance)
        .then_some("user: undecidable save of records that the update changed too")
}

/// Returns `path`, and for a shapefile's table also its geometry.
fn list_parts(path: &TreePath) -> Vec<TreePath> {
    let geometry = path
        .strip_suffix(".dbf")
        .and_then(|stem| TreePath::new(format!("{stem}.shp")).ok());
    [path.clone()].into_iter().chain(geometry).collect()
}
