//! What researchers do in their working directories.

use std::collections::BTreeMap;

use gannet::CONFLICT_MARKER;
use gannet_memfs::{AccessTimes, System};
use gannet_platform::vfs::{self, File};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use rusqlite::Connection;

use super::{
    dataset::{Codec, DATABASE_SUFFIXES, Dataset, Row, open_database},
    device::UserDirectory,
    ledger::{FileHistory, Ledger, Records},
};
use crate::{Counters, Rng, Violation};

/// Few names, so that edits are concurrent. A `.dbf` stands for a shapefile. A rename stays within a pair.
const NAMES: [&str; 6] = ["a.csv", "s/b.csv", "c.gpkg", "s/d.gpkg", "e.dbf", "s/f.dbf"];

/// All users of a run.
pub(super) struct Team {
    pub users: Vec<User>,
    pub ledger: Ledger,
    pub codec: Codec,
    pub counters: Counters,
    /// Some of [`NAMES`].
    pub names: Vec<&'static str>,
    rng: Rng,
    is_traced: bool,
}

pub(super) struct User {
    directory: UserDirectory,
    applications: BTreeMap<String, Application>,
    /// By path, except for the geometry of a shapefile.
    pub files: BTreeMap<String, FileHistory>,
    /// The records that the uncommitted stale saves may lose. See [`FileHistory::find_excuse`].
    pub excused_records: Records,
    /// Whether the user has changed the directory since the last complete commit.
    pub has_changes: bool,
}

enum Application {
    /// An editor, or a tablet with a copy of a database. It writes its whole buffer at each save, and may have a lock file.
    Editor(Dataset, Option<File>),
    /// A database connection, with the last row that it inserted.
    Connection(Connection, Option<Row>),
}

/// One user at one device, for one step.
pub(super) struct Session<'a> {
    node: usize,
    user: &'a mut User,
    ledger: &'a mut Ledger,
    codec: &'a mut Codec,
    counters: &'a mut Counters,
    rng: &'a mut Rng,
    names: &'a [&'static str],
    is_traced: bool,
}

impl Team {
    pub fn new(directories: Vec<UserDirectory>, mut rng: Rng, is_traced: bool) -> Self {
        // A client of a network file system cannot use a write-ahead log.
        let can_use_wal =
            (directories.iter()).all(|directory| directory.0.get_profile().has_coherent_mappings);
        let create_user = |directory| User {
            directory,
            applications: BTreeMap::new(),
            files: BTreeMap::new(),
            excused_records: Records::new(),
            has_changes: false,
        };
        let name_count = rng.random_range(1..4);
        Self {
            users: directories.into_iter().map(create_user).collect(),
            ledger: Ledger::default(),
            codec: Codec::new(
                [0, 1500][rng.random_range(0..2)],
                rng.random::<bool>() && can_use_wal,
                rng.random_bool(0.3),
            ),
            counters: Counters::default(),
            names: NAMES.sample(&mut rng, name_count).copied().collect(),
            rng,
            is_traced,
        }
    }

    pub fn start_session(&mut self, node: usize) -> Session<'_> {
        Session {
            node,
            user: &mut self.users[node],
            ledger: &mut self.ledger,
            codec: &mut self.codec,
            counters: &mut self.counters,
            rng: &mut self.rng,
            names: &self.names,
            is_traced: self.is_traced,
        }
    }
}

impl Session<'_> {
    /// Notes what the device has done to the files, and fails if one is torn.
    pub fn observe_files(&mut self) -> Result<(), Violation> {
        let profile = self.user.directory.0.get_profile();
        let has_proof =
            profile.system == System::Linux && profile.access_times == AccessTimes::Relative;
        let mut datasets = self.decode_files()?;
        datasets.retain(|path, _| !path.ends_with(".shp"));
        for path in datasets.keys() {
            self.user.files.entry(path.clone()).or_default();
        }
        for (path, file) in &mut self.user.files {
            let dataset = datasets.remove(path);
            if dataset != file.dataset {
                let is_open = matches!(
                    self.user.applications.get(path),
                    Some(Application::Connection(..))
                );
                if let (true, Some(old), Some(new)) = (is_open, &file.dataset, &dataset) {
                    self.counters
                        .increment("check: an open database keeps its keys");
                    if let Some(key) = old.find_reused_key(new) {
                        let (node, path) = (self.node, path.clone());
                        return Err(Violation::KeyReusedInOpenDatabase { node, path, key });
                    }
                }
                (file.dataset, file.is_edited) = (dataset, false);
                file.base = file.list_records();
                file.later_bases.push(file.base.clone());
                file.was_loaded &= file.dataset.is_some();
                file.is_unread = has_proof && file.was_loaded && !is_open;
                self.counters.increment(match is_open {
                    true => "checkout: open database updated",
                    false => "checkout: file changed",
                });
            }
        }
        Ok(())
    }

    /// Returns the dataset of each file that is no side file or lock.
    pub fn decode_files(&mut self) -> Result<BTreeMap<String, Dataset>, Violation> {
        let (directory, node) = (&self.user.directory, self.node);
        let is_dataset = |path: &String| {
            [".csv", ".gpkg", ".dbf", ".shp"]
                .iter()
                .any(|extension| path.ends_with(extension))
        };
        let decode = |path: String| {
            let dataset = match is_database(&path) {
                true => (self.codec).decode_database(
                    DATABASE_SUFFIXES
                        .map(|suffix| directory.inspect_file(&format!("{path}{suffix}"))),
                ),
                false => (directory.inspect_file(&path))
                    .and_then(|bytes| self.codec.decode(&path, bytes)),
            };
            match dataset {
                Some(dataset) => Ok((path, dataset)),
                None => Err(Violation::TornFile { node, path }),
            }
        };
        (directory
            .list_files()
            .into_iter()
            .filter(is_dataset)
            .map(decode))
        .collect()
    }

    /// With `is_racing`, a command of the device is in progress.
    pub fn take_random_action(&mut self, is_racing: bool) -> Result<(), Violation> {
        self.observe_files()?;
        let path = self.choose_path();
        let application = self.user.applications.get(&path);
        let (choice, is_open) = (self.rng.random_range(0..20), application.is_some());
        // Only SQLite may touch a database that another connection may have open.
        if is_racing
            && is_database(&path)
            && !matches!(application, Some(Application::Connection(..)))
        {
            if !is_open && self.exists(&path) {
                self.edit_file(&path);
            }
            return Ok(());
        }
        // No replica could tell the replacement of a database with similar rows from an edit of them.
        if self.codec.has_similar_rows && is_database(&path) {
            match (choice, is_open) {
                (0..8, false) if self.can_connect(&path) => self.connect_application(&path),
                (0..15, false) => _ = self.edit_file(&path),
                (15.., false)
                    if path.contains(CONFLICT_MARKER) && !self.has_unread_update(&path) =>
                {
                    let target = derive_rename_target(&path);
                    self.move_file(&path, (choice >= 18).then_some(&target));
                }
                (0..17, true) => self.save_in_application(&path),
                (_, true) => self.close_application(&path),
                (_, false) => _ = self.read_file(&path),
            }
            self.excuse_stale_saves();
            return Ok(());
        }
        match (choice, is_open) {
            (0..14, true) => self.save_in_application(&path),
            (14..18, true) => self.close_application(&path),
            (0..8, false) => self.open_application(&path),
            (8..15, false) => _ = self.edit_file(&path),
            (15..17, false) if self.has_unread_update(&path) => self.delete_unread_file(&path),
            (15..17, false) => self.move_file(&path, None),
            (17, false) => self.move_file(&path, Some(&derive_rename_target(&path))),
            // An indexer or a backup program.
            (_, false) => _ = self.read_file(&path),
            (_, true) if is_database(&path) && is_racing => {}
            (_, true) => _ = self.read_file(&path),
        }
        self.excuse_stale_saves();
        Ok(())
    }

    pub fn choose_path(&mut self) -> String {
        let files = (self.user.files.iter())
            .filter_map(|(path, file)| file.dataset.as_ref().map(|_| path.as_str()));
        let paths = (files.chain(self.names.iter().chain(self.names).copied()))
            .chain(self.user.applications.keys().map(String::as_str));
        paths.choose(self.rng).expect("a run has names").to_owned()
    }

    /// Loads, edits and saves the file at once, and returns its records before and after.
    pub fn edit_file(&mut self, path: &str) -> [Records; 2] {
        let mut dataset = self.load_file(path);
        let old_records = dataset.list_records();
        if !is_database(path) || !self.exists(path) {
            self.edit_dataset(&mut dataset);
            self.write_file(path, &dataset);
        } else if let Ok(connection) = open_database(&self.user.directory.get_path(path)) {
            self.run_transaction(path, &connection, Self::edit_dataset);
        }
        [old_records, self.get_file(path).list_records()]
    }

    pub fn close_applications(&mut self) {
        for path in Vec::from_iter(self.user.applications.keys().cloned()) {
            self.close_application(&path);
        }
        // Power loss can bring a lock file back.
        for path in self
            .user
            .directory
            .list_files()
            .iter()
            .filter(|path| path.ends_with('#'))
        {
            let _ = vfs::remove_file(self.user.directory.get_path(path));
            self.user.has_changes = true;
        }
    }

    /// Closes all applications. A log that power loss or a clock has made look foreign needs one more connection.
    pub fn end_work(&mut self) {
        self.close_applications();
        for path in Vec::from_iter(self.user.files.keys().cloned()) {
            self.remove_side_files(&path);
        }
    }

    /// Notes that a commit has recorded every file, and returns the records that its stale saves may have lost.
    pub fn finish_commit(&mut self) -> Records {
        for file in self.user.files.values_mut().filter(|file| file.is_edited) {
            file.base = file.list_records();
            file.later_bases.clear();
            (file.origin, file.is_edited, file.is_unread) = (Some(file.base.clone()), false, false);
        }
        self.user.has_changes = false;
        std::mem::take(&mut self.user.excused_records)
    }

    /// Notes that the device may have lost its proofs that nothing has read a file.
    pub fn forget_unread_proofs(&mut self) {
        (self.user.files.values_mut()).for_each(|file| file.is_unread = false);
        self.excuse_stale_saves();
    }

    fn excuse_stale_saves(&mut self) {
        for (path, file) in self.user.files.iter().filter(|(_, file)| file.is_edited) {
            // A merge treats a save that is taken for an edit of an earlier update in the same way.
            let earlier_bases = file.later_bases.iter().filter(|_| self.ledger.has_merges);
            for base in earlier_bases.chain([&file.base]) {
                let unseen = &(base - &file.list_records()) - &self.ledger.deleted_records;
                if !unseen.is_empty() {
                    let excuse = file.find_excuse(path, base);
                    (self.counters)
                        .increment(excuse.unwrap_or("user: stale save over unseen records"));
                    (self.user.excused_records).extend(excuse.iter().flat_map(|_| &unseen));
                }
            }
        }
    }

    /// Without leases, nothing reveals an idle connection.
    fn can_connect(&self, path: &str) -> bool {
        is_database(path) && self.exists(path) && self.user.directory.0.get_profile().has_leases
    }

    fn connect_application(&mut self, path: &str) {
        self.load_file(path);
        self.trace(format_args!("connects to {path}"));
        let connection = open_database(&self.user.directory.get_path(path));
        let application = Application::Connection(connection.expect("no command is running"), None);
        self.user.applications.insert(path.to_owned(), application);
    }

    fn open_application(&mut self, path: &str) {
        let holds_file = self.exists(path) && self.rng.random();
        if holds_file && self.can_connect(path) {
            return self.connect_application(path);
        }
        let (dataset, directory) = (self.load_file(path), &self.user.directory);
        let application = match (holds_file, is_database(path)) {
            (true, false) => {
                let lock = File::create(directory.get_path(&format_lock_path(path)));
                Application::Editor(dataset, lock.ok())
            }
            _ => Application::Editor(dataset, None),
        };
        self.trace(format_args!("opens {path}, and holds it: {holds_file}"));
        self.user.applications.insert(path.to_owned(), application);
    }

    fn close_application(&mut self, path: &str) {
        self.trace(format_args!("closes {path}"));
        if let Some(Application::Editor(_, Some(lock))) = self.user.applications.remove(path) {
            drop(lock);
            let _ = vfs::remove_file(self.user.directory.get_path(&format_lock_path(path)));
            // Its directory may now be empty.
            self.user.has_changes = true;
        }
    }

    fn save_in_application(&mut self, path: &str) {
        let mut application = self.user.applications.remove(path).expect("it is open");
        match &mut application {
            Application::Editor(dataset, _) => {
                self.edit_dataset(dataset);
                self.write_file(path, dataset);
            }
            Application::Connection(connection, own_row) => {
                let corrected_row = own_row.filter(|_| self.rng.random());
                let edit = |session: &mut Self, dataset: &mut Dataset| {
                    *own_row = match corrected_row {
                        Some(row) => session.correct_by_key(dataset, row),
                        None => Some(session.append_row(dataset)),
                    }
                };
                self.run_transaction(path, connection, edit);
            }
        }
        self.user.applications.insert(path.to_owned(), application);
    }

    /// Replaces the row with the key of `own_row`, and does not look at what it holds now.
    fn correct_by_key(&mut self, dataset: &mut Dataset, own_row: Row) -> Option<Row> {
        self.counters.increment("user: row corrected by its key");
        let row = dataset.rows.iter_mut().find(|row| row.key == own_row.key)?;
        let is_own = row.observation == own_row.observation;
        (self.ledger.deleted_records).extend(is_own.then_some(row.record));
        *row = Row {
            record: self.ledger.create_record(),
            ..own_row
        };
        Some(*row)
    }

    /// Applies `edit` to the database `path`, unless another connection has it locked.
    fn run_transaction(
        &mut self,
        path: &str,
        connection: &Connection,
        edit: impl FnOnce(&mut Self, &mut Dataset),
    ) {
        if connection.execute_batch("BEGIN EXCLUSIVE").is_err() {
            return;
        }
        let old = self.codec.read_table(connection).ok().flatten();
        let old = old.expect("the database was intact at the last look");
        self.note_load(path, &old);
        let mut new = old.clone();
        edit(self, &mut new);
        // After a failure, the checks miss the new record.
        if (self.codec.write_table(connection, &old, &new)).is_err()
            || connection.execute_batch("COMMIT").is_err()
        {
            let _ = connection.execute_batch("ROLLBACK");
        }
        self.note_save(path, new, "a transaction");
    }

    /// Deletes, corrects or appends one record.
    fn edit_dataset(&mut self, dataset: &mut Dataset) {
        match (
            (0..dataset.rows.len()).choose(self.rng),
            self.rng.random_range(0..6),
        ) {
            (Some(index), 0) => {
                _ = (self.ledger.deleted_records).insert(dataset.rows.remove(index).record)
            }
            (Some(index), 1) => {
                (self.ledger.deleted_records).insert(dataset.rows[index].record);
                dataset.rows[index].record = self.ledger.create_record();
            }
            _ => _ = self.append_row(dataset),
        }
    }

    fn append_row(&mut self, dataset: &mut Dataset) -> Row {
        let record = self.ledger.create_record();
        dataset.last_key += 1;
        let row = Row {
            key: dataset.last_key,
            observation: record,
            record,
        };
        dataset.rows.push(row);
        row
    }

    fn has_unread_update(&mut self, path: &str) -> bool {
        let has_no_side_file = !self.has_side_file(path);
        let file = self.get_file(path);
        !path.contains(CONFLICT_MARKER) && file.is_unread && !file.is_edited && has_no_side_file
    }

    /// Deletes the file at `path` without seeing its records, so that all of them must stay.
    fn delete_unread_file(&mut self, path: &str) {
        self.counters
            .increment("user: deletion of an unread update");
        self.trace(format_args!("deletes the unread {path}"));
        for part in list_parts(path) {
            let _ = vfs::remove_file(self.user.directory.get_path(&part));
        }
        *self.ledger.stale_counts.entry(path.to_owned()).or_default() += 1;
        // A new file there replaces the update as a stale save does.
        let file = self.get_file(path);
        (file.dataset, file.origin, file.was_loaded) = (None, None, false);
        self.ledger.names.insert(path.to_owned(), true);
        self.user.has_changes = true;
    }

    /// Deletes the file at `path`, or renames it to `target`. A user sees what a deletion or a rename removes.
    fn move_file(&mut self, path: &str, target: Option<&str>) {
        let directory = self.user.directory.clone();
        if !(list_parts(path).iter()).all(|part| directory.inspect_file(part).is_some())
            || target.is_some_and(|target| self.user.applications.contains_key(target))
        {
            return;
        }
        self.trace(format_args!("moves {path} to {target:?}"));
        let moved = self.read_file(path);
        let moved_records = moved.list_records();
        for path in [path].into_iter().chain(target) {
            self.remove_side_files(path);
            let file = self.get_file(path);
            let records = &file.list_records() | &file.base;
            (self.ledger.deleted_records).extend(
                records
                    .iter()
                    .filter(|record| target.is_none() || !moved_records.contains(record)),
            );
        }
        let mut target_parts = target.into_iter().flat_map(list_parts);
        for part in list_parts(path) {
            let source = directory.get_path(&part);
            let result = match target_parts.next().map(|part| directory.get_path(&part)) {
                Some(target) => (target.parent().map_or(Ok(()), vfs::create_dir_all))
                    .and_then(|()| vfs::rename(source, target)),
                None => vfs::remove_file(source),
            };
            result.expect("no program has the file open");
        }
        if std::mem::take(self.get_file(path)).is_edited {
            // No commit learns of that file, so none keeps power loss from bringing back a part of it.
            directory.0.write_back();
        }
        self.ledger.names.insert(path.to_owned(), true);
        self.user.has_changes = true;
        if let Some(target) = target {
            self.get_file(target).origin = Some(moved_records);
            self.note_save(target, moved, "a rename");
        }
        (self.counters).increment(target.map_or("user: deletion", |_| "user: rename"));
    }

    fn load_file(&mut self, path: &str) -> Dataset {
        let dataset = self.read_file(path);
        self.note_load(path, &dataset);
        dataset
    }

    fn read_file(&mut self, path: &str) -> Dataset {
        self.trace(format_args!("reads {path}"));
        for part in list_parts(path) {
            let _ = vfs::read(self.user.directory.get_path(&part));
        }
        let file = self.get_file(path);
        file.is_unread = false;
        file.dataset.clone().unwrap_or_default()
    }

    fn write_file(&mut self, path: &str, dataset: &Dataset) {
        self.remove_side_files(path);
        let is_in_place = self.rng.random();
        for part in list_parts(path) {
            let bytes = self.codec.encode(&part, dataset);
            (self.user.directory.save_file(&part, &bytes, is_in_place))
                .expect("no program has the file open");
        }
        let saved = self.codec.encode(path, dataset);
        let saved = self.codec.decode(path, saved).expect("it was just encoded");
        self.note_save(
            path,
            saved,
            if is_in_place {
                "a write"
            } else {
                "a replacement"
            },
        );
    }

    /// Opens and closes the database `path` if it has a side file, as its user must before replacing it.
    fn remove_side_files(&mut self, path: &str) {
        if self.has_side_file(path) && self.exists(path) {
            self.read_file(path);
            let _ = open_database(&self.user.directory.get_path(path))
                .and_then(|connection| self.codec.read_table(&connection));
        }
    }

    fn has_side_file(&self, path: &str) -> bool {
        (DATABASE_SUFFIXES[1..].iter()).any(|suffix| self.exists(&format!("{path}{suffix}")))
    }

    fn note_load(&mut self, path: &str, dataset: &Dataset) {
        let file = self.get_file(path);
        (file.is_unread, file.was_loaded) = (false, file.dataset.is_some());
        if !file.is_edited {
            file.later_bases.clear();
            file.origin = file.dataset.is_some().then(|| dataset.list_records());
        }
    }

    fn note_save(&mut self, path: &str, dataset: Dataset, method: &str) {
        self.trace(format_args!(
            "saves {:?} in {path} by {method}",
            dataset.list_records()
        ));
        let file = self.get_file(path);
        let is_stale = file.origin.as_ref() != Some(&file.base) && !file.is_edited;
        (file.dataset, file.is_edited, file.was_loaded) = (Some(dataset), true, true);
        *self.ledger.stale_counts.entry(path.to_owned()).or_default() += usize::from(is_stale);
        self.user.has_changes = true;
        if !path.contains(CONFLICT_MARKER) {
            self.ledger.names.entry(path.to_owned()).or_default();
        }
    }

    fn get_file(&mut self, path: &str) -> &mut FileHistory {
        self.user.files.entry(path.to_owned()).or_default()
    }

    fn exists(&self, path: &str) -> bool {
        self.user.directory.inspect_file(path).is_some()
    }

    fn trace(&self, action: std::fmt::Arguments) {
        if self.is_traced {
            eprintln!("user {} {action}", self.node);
        }
    }
}

fn is_database(path: &str) -> bool {
    path.ends_with(".gpkg")
}

/// Returns the plain name of a conflict copy, or else the other name of the pair.
fn derive_rename_target(path: &str) -> String {
    match path.split_once(CONFLICT_MARKER).zip(path.rsplit_once('.')) {
        Some(((stem, _), (_, extension))) => format!("{stem}.{extension}"),
        None => NAMES[NAMES.iter().position(|name| *name == path).unwrap_or(0) ^ 1].to_owned(),
    }
}

/// Returns the path of LibreOffice's lock file.
fn format_lock_path(path: &str) -> String {
    let (directory, name) = path.split_at(path.rfind('/').map_or(0, |index| index + 1));
    format!("{directory}.~lock.{name}#")
}

/// Returns `path`, and for a shapefile's table also its geometry.
pub(super) fn list_parts(path: &str) -> Vec<String> {
    let geometry = path.strip_suffix(".dbf").map(|stem| format!("{stem}.shp"));
    [path.to_owned()].into_iter().chain(geometry).collect()
}
