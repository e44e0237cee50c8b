//! GDAL, LibreOffice, SQLite and SQLCipher edit documents on `relatime`, `noatime` and exFAT mounts,
//! while daemons, the relay and the programs are killed and links are cut.
//!
//! The users first take turns, which must make no conflict. They then edit concurrently. In the end
//! every saved record that nobody deleted must be in a current file on every device.
//! `GANNET_SOAK_SECONDS` (default 20) sets the length of each phase, and `GANNET_SOAK_SEED` (default 1) the steps.

mod programs;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use gannet_link::{Emulator, EmulatorConfig, LinkId};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use self::programs::{Application, Office, Program, Records, check_programs};
use crate::{
    harness::*,
    live_databases::{list_versions, read_soak_settings, route_through_link},
};

const DOCUMENTS: [(&str, Program); 10] = [
    ("points.gpkg", Program::Gdal),
    ("sites.shp", Program::Gdal),
    // GDAL appends to the open file. After a removal it keeps only a buffer, with no lock file.
    ("tracks.geojson", Program::Gdal),
    ("budget.xlsx", Program::Office),
    ("plan.ods", Program::Office),
    ("table.csv", Program::Office),
    ("wal.sqlite", Program::Shell("sqlite3", WAL_MODE)),
    ("rollback.sqlite", Program::Shell("sqlite3", "")),
    ("secret-wal.db", Program::Shell("sqlcipher", KEY_AND_WAL)),
    ("secret-rollback.db", Program::Shell("sqlcipher", KEY)),
];
const WAL_MODE: &str = "PRAGMA journal_mode = wal;";
const KEY: &str = "PRAGMA key = 'survey'; PRAGMA kdf_iter = 1000;";
const KEY_AND_WAL: &str =
    "PRAGMA key = 'survey'; PRAGMA kdf_iter = 1000; PRAGMA journal_mode = wal;";
/// Only `-d` keeps the server in the foreground, and it then logs every request.
const EXFAT_SERVER: &[&str] = &[
    "sh",
    "-c",
    "exec mount.exfat-fuse -d \"$@\" >/dev/null 2>&1",
    "sh",
];
/// Commands that run the Windows builds under Wine. `scripts/test-platforms.sh` puts them in `PATH`.
const WINE_GANNET: &str = "wine-gannet";
const WINE_GDAL: &str = "wine-gdal";
const WINE_SQLITE: &str = "wine-sqlite3";
const DEVICE_COUNT: u32 = 3;
/// Each document starts with the records below this one.
const FIRST_NEW_RECORD: u32 = 60;

/// What the threads of a run share.
struct Run {
    emulator: Emulator,
    /// For each document, the saved records that nobody deleted.
    expected_records: Mutex<[Records; DOCUMENTS.len()]>,
    event_counts: Mutex<BTreeMap<&'static str, usize>>,
}

/// One user with a device, its daemon and the open programs.
struct User<'a> {
    run: &'a Run,
    device: &'a Device,
    link: LinkId,
    rng: ChaCha8Rng,
    /// A user adds and removes only the records that equal this one modulo [`DEVICE_COUNT`].
    next_record: u32,
    daemon: Option<Process>,
    applications: BTreeMap<usize, Application>,
    office: Office,
}

#[test]
fn saved_records_survive_kills_and_cuts_and_turns_make_no_conflict() {
    let environment = Environment::new();
    let (Some(()), Some(drive), Some(_relatime_mount), Some(_noatime_mount)) = (
        check_programs(),
        Drive::create(&environment.get_path("image"), &["mkfs.exfat"]),
        Mount::create_tmpfs("relatime", &environment.get_path("relatime/files")),
        Mount::create_tmpfs("noatime", &environment.get_path("noatime/files")),
    ) else {
        return;
    };
    let exfat_path = environment.get_path("exfat/files");
    let _exfat_mount = drive.mount(EXFAT_SERVER, "rw", &exfat_path);
    let devices = ["relatime", "noatime", "exfat"].map(|name| environment.create_device(name));
    check_saved_records(&environment, &devices);
}

#[test]
#[ignore = "scripts/test-platforms.sh runs it"]
fn saved_records_survive_on_devices_under_wine() {
    check_programs().unwrap();
    let environment = Environment::new();
    let mut devices = ["linux", "first", "second"].map(|name| environment.create_device(name));
    for device in &mut devices[1..] {
        device.executable = WINE_GANNET;
    }
    check_saved_records(&environment, &devices);
}

fn check_saved_records(environment: &Environment, devices: &[Device; DEVICE_COUNT as usize]) {
    let (duration, seed) = read_soak_settings();
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let run = Run {
        emulator: Emulator::start(&EmulatorConfig::default()).unwrap(),
        expected_records: Mutex::default(),
        event_counts: Mutex::default(),
    };
    if (devices.iter()).any(|device| device.executable == WINE_GANNET) {
        // This server creates every socket of its prefix, so it must start in the emulator's network
        // namespace. It exits with status 2 if the prefix already has one.
        let server = Process::spawn(Command::new("wineserver").arg("--persistent"));
        server.wait().assert_status(0);
    }
    let relay_host = run.emulator.get_listen_address();
    let mut relay = Relay::start_on_host(environment.get_path("relay"), relay_host);
    share_repository(&relay, devices);
    let mut users = Vec::from_iter(devices.iter().zip(0..).map(|(device, index)| User {
        run: &run,
        device,
        link: route_through_link(&run.emulator, &relay, device),
        rng: ChaCha8Rng::from_rng(&mut rng),
        next_record: FIRST_NEW_RECORD + index,
        daemon: None,
        applications: BTreeMap::new(),
        office: Office::start(environment, &device.name),
    }));
    for document in 0..DOCUMENTS.len() {
        users[0].add_records(document, &Records::from_iter(0..FIRST_NEW_RECORD));
    }

    let deadline = Instant::now() + duration;
    for turn in 0.. {
        synchronize_users(&mut users);
        for device in devices {
            let conflicts = device.get_status()["conflicts"].take();
            assert_eq!(conflicts, serde_json::json!([]), "after turn {turn}");
        }
        if turn >= users.len() && Instant::now() > deadline {
            break;
        }
        users[(turn + turn / 7) % devices.len()].take_turn();
    }

    let deadline = Instant::now() + duration;
    thread::scope(|scope| {
        for user in &mut users {
            scope.spawn(move || user.edit_concurrently(deadline));
        }
        while Instant::now() < deadline {
            thread::sleep(Duration::from_secs(1));
            if rng.random_ratio(1, 20) {
                relay.restart();
                run.count_event("relay kills");
            }
        }
    });
    synchronize_users(&mut users);
    for user in &users {
        assert_eq!(user.list_missing_records(), [], "on {}", user.device.name);
    }
    eprintln!("seed {seed}: {:?}", run.event_counts.lock().unwrap());

    // The check can fail.
    users[0].daemon = None;
    for path in users[0].list_versions(0) {
        fs::remove_file(path).unwrap();
    }
    assert_eq!(users[0].list_missing_records()[0].0, DOCUMENTS[0].0);
}

/// The document comes back from a tablet or an email, so no lock file or access time shows its base.
#[test]
fn workbook_that_was_edited_elsewhere_and_renamed_over_an_update_keeps_both() {
    let Some(()) = check_programs() else {
        return;
    };
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let office = Office::start(&environment, "shared");
    let add_records = |path: &Path, records| {
        let mut application = Application::open(Program::Office, path, &office);
        application.add_records(&Records::from_iter(records));
        application.close();
    };
    for name in ["budget.xlsx", "plan.ods"] {
        let (path, outside_path) = (bob.directory.join(name), environment.get_path(name));
        add_records(&alice.directory.join(name), 0..50);
        sync_all(&[&alice, &bob]);
        fs::copy(&path, &outside_path).unwrap();
        add_records(&alice.directory.join(name), 50..51);
        sync_all(&[&alice, &bob]);
        add_records(&outside_path, 51..52);
        fs::rename(&outside_path, &path).unwrap();
        (bob.run_ok(&["sync"])).assert_stderr_contains("50, note 50");
        let conflicts = bob.get_status()["conflicts"].take();
        assert!(conflicts.as_array().unwrap().contains(&name.into()));
    }
}

/// Closes all programs, ends all faults, and waits until the daemons have nothing left to do.
fn synchronize_users(users: &mut [User]) {
    for user in &mut *users {
        for document in Vec::from_iter(user.applications.keys().copied()) {
            user.close_application(document);
        }
        user.end_faults();
    }
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let histories = Vec::from_iter(users.iter().map(|user| user.device.export_history()));
        let problems = users.iter().flat_map(|user| {
            let problems = user.device.get_status()["problems"].take();
            let problems = serde_json::from_value::<Vec<serde_json::Value>>(problems).unwrap();
            (problems.into_iter()).map(|problem| (&user.device.name, problem))
        });
        let problems =
            Vec::from_iter(problems.filter(|(_, problem)| problem["kind"] != "conflict"));
        // The copies that a user has merged can be more than half of this small directory.
        for (device, problem) in &problems {
            let mut files = problem["files"].as_array().unwrap().iter();
            if problem["kind"] == "mass_deletion"
                && files.all(|file| file["path"].as_str().unwrap().contains(".conflict-"))
            {
                let user = users
                    .iter()
                    .find(|user| user.device.name == **device)
                    .unwrap();
                user.device.run(&["commit", "--allow-mass-deletion"]);
            }
        }
        let is_unchanged = |user: &User| user.device.export_history() == histories[0];
        let is_equal = histories.iter().all(|history| *history == histories[0]);
        if problems.is_empty() && is_equal && users.iter().all(is_unchanged) {
            return;
        }
        assert!(Instant::now() < deadline, "not in sync: {problems:#?}");
        thread::sleep(Duration::from_millis(200));
    }
}

impl Run {
    fn count_event(&self, name: &'static str) {
        *self.event_counts.lock().unwrap().entry(name).or_default() += 1;
    }
}

impl User<'_> {
    /// Returns the program in which this user edits `document`, if there is one.
    fn get_program(&self, document: usize) -> Option<Program> {
        match DOCUMENTS[document] {
            (_, program) if self.device.executable != WINE_GANNET => Some(program),
            (_, Program::Shell("sqlite3", setup)) => Some(Program::Shell(WINE_SQLITE, setup)),
            (_, Program::Gdal) => Some(Program::GdalCommand(WINE_GDAL)),
            // Wine does not see a Linux program's handles, but this one has a lock file.
            (_, Program::Office) => Some(Program::Office),
            _ => None,
        }
    }

    fn list_editable_documents(&self) -> Vec<usize> {
        Vec::from_iter((0..DOCUMENTS.len()).filter(|index| self.get_program(*index).is_some()))
    }

    /// Edits each document. It removes only original records, so that no edit undoes an update.
    fn take_turn(&mut self) {
        for document in self.list_editable_documents() {
            self.inject_fault();
            self.edit_document(document, FIRST_NEW_RECORD);
            if self.rng.random() {
                self.close_application(document);
            }
        }
        self.run.count_event("turns");
    }

    fn edit_concurrently(&mut self, deadline: Instant) {
        let documents = self.list_editable_documents();
        while Instant::now() < deadline {
            let document = documents[self.rng.random_range(0..documents.len())];
            match self.rng.random_range(0..100) {
                0..10 => self.inject_fault(),
                10..15 => self.end_faults(),
                15..20 if DOCUMENTS[document].1 != Program::Office => {
                    if self.applications.remove(&document).is_some() {
                        self.run.count_event("program kills");
                    }
                }
                15..50 => self.close_application(document),
                50..65 => self.merge_copies(document),
                65..72 => _ = self.open_application(document),
                _ => self.edit_document(document, u32::MAX),
            }
            thread::sleep(Duration::from_millis(self.rng.random_range(0..300)));
        }
        // Opening a database recovers the log or journal of a killed program.
        for document in documents {
            self.open_application(document);
        }
    }

    fn inject_fault(&mut self) {
        match self.rng.random_range(0..6) {
            0 if self.daemon.take().is_some() => self.run.count_event("daemon kills"),
            1 => {
                self.run.emulator.set_online(self.link, false);
                self.run.count_event("link cuts");
            }
            _ => self.end_faults(),
        }
    }

    fn end_faults(&mut self) {
        self.run.emulator.set_online(self.link, true);
        (self.daemon).get_or_insert_with(|| self.device.start_daemon(&[]));
    }

    fn open_application(&mut self, document: usize) -> &mut Application {
        let program = self.get_program(document).unwrap();
        let path = self.device.directory.join(DOCUMENTS[document].0);
        (self.applications.entry(document))
            .or_insert_with(|| Application::open(program, &path, &self.office))
    }

    fn close_application(&mut self, document: usize) {
        self.applications.remove(&document).map(Application::close);
    }

    /// Adds a record, or removes one of this user's that is below `removable_limit`.
    fn edit_document(&mut self, document: usize, removable_limit: u32) {
        let owner = self.next_record % DEVICE_COUNT;
        let shown = self.open_application(document).records.clone();
        let removable = (shown.range(..removable_limit)).filter(|r| *r % DEVICE_COUNT == owner);
        match removable.choose(&mut self.rng) {
            Some(record) if self.rng.random_ratio(1, 5) => {
                self.run.expected_records.lock().unwrap()[document].remove(record);
                self.open_application(document).remove_record(*record);
            }
            _ => {
                self.next_record += DEVICE_COUNT;
                self.add_records(document, &[self.next_record].into());
            }
        }
        self.run.count_event("saves");
    }

    fn add_records(&mut self, document: usize, records: &Records) {
        self.open_application(document).add_records(records);
        self.run.expected_records.lock().unwrap()[document].extend(records);
    }

    /// Types the records of each conflict copy into the document, and then deletes the copy.
    fn merge_copies(&mut self, document: usize) {
        self.close_application(document);
        for path in self.list_versions(document) {
            let is_copy = !path.ends_with(DOCUMENTS[document].0);
            let Some(records) = is_copy
                .then(|| self.read_records(document, &path))
                .flatten()
            else {
                continue;
            };
            let application = self.open_application(document);
            application.add_records(&(&records - &application.records));
            self.close_application(document);
            // An update may have removed the copy meanwhile.
            list_parts(&path)
                .iter()
                .for_each(|part| _ = fs::remove_file(part));
            self.run.count_event("copies merged by hand");
        }
    }

    fn list_versions(&self, document: usize) -> Vec<PathBuf> {
        let (stem, extension) = DOCUMENTS[document].0.split_once('.').unwrap();
        list_versions(&self.device.directory, stem, &format!(".{extension}"))
    }

    /// Reads a temporary copy of the closed version at `path`. Returns `None` if that is gone.
    fn read_records(&self, document: usize, path: &Path) -> Option<Records> {
        let directory = tempfile::tempdir().unwrap();
        let get_copy_path = |part: &Path| directory.path().join(part.file_name().unwrap());
        for part in list_parts(path) {
            fs::copy(&part, get_copy_path(&part)).ok()?;
        }
        Some(Application::open(DOCUMENTS[document].1, &get_copy_path(path), &self.office).close())
    }

    fn list_missing_records(&self) -> Vec<(&'static str, Records)> {
        let expected_records = self.run.expected_records.lock().unwrap().clone();
        let documents = expected_records.into_iter().enumerate();
        let missing = documents.map(|(document, records)| {
            (
                DOCUMENTS[document].0,
                &records - &self.read_all_records(document),
            )
        });
        missing.filter(|(_, records)| !records.is_empty()).collect()
    }

    /// Returns the records of all versions of `document`. It starts again if a merge removes one meanwhile.
    fn read_all_records(&self, document: usize) -> Records {
        let paths = self.list_versions(document);
        match Option::<Vec<_>>::from_iter(
            paths.iter().map(|path| self.read_records(document, path)),
        ) {
            Some(versions) => versions.into_iter().flatten().collect(),
            None => {
                assert_ne!(
                    self.list_versions(document),
                    paths,
                    "a version is unreadable"
                );
                self.read_all_records(document)
            }
        }
    }
}

/// Returns `path`, and for a shapefile its other parts too.
fn list_parts(path: &Path) -> Vec<PathBuf> {
    match path.extension().unwrap() == "shp" {
        true => Vec::from(["shp", "shx", "dbf"].map(|extension| path.with_extension(extension))),
        false => vec![path.to_owned()],
    }
}
