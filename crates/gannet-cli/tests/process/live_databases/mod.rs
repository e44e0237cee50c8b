//! SQLite processes and GDAL write and read on three daemons, while processes are killed and links are cut.
//!
//! `GANNET_SOAK_SECONDS` (default 20) and `GANNET_SOAK_SEED` (default 1) set the run. The seed decides
//! each device's sequence of steps, though not their interleaving.

mod checker;
mod writers;

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    path::{Path, PathBuf},
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use gannet_link::{Emulator, EmulatorConfig, LinkId, LinkParameters};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::checker::list_versions;
use self::{checker::*, writers::*};
use crate::harness::*;

/// The stems of the two GeoPackages, which are also their journal modes.
const DATABASE_STEMS: [&str; 2] = ["wal", "delete"];
/// The most time that the renames of one shapefile's update, or their recovery, may take.
const SHAPEFILE_UPDATE_TIMEOUT: Duration = Duration::from_secs(3);

/// What the threads of a run share.
struct Run {
    emulator: Emulator,
    deadline: Instant,
    commits: [Mutex<Commits>; 2],
    event_counts: Mutex<BTreeMap<&'static str, usize>>,
}

/// One device with its daemon and its applications.
struct Participant<'a> {
    run: &'a Run,
    device: &'a Device,
    link: LinkId,
    rng: ChaCha8Rng,
    next_id: i64,
    daemon: Option<Process>,
    shells: [Option<SqliteShell>; 2],
    checked_copies: HashSet<PathBuf>,
}

#[test]
fn databases_and_shapefiles_stay_whole_under_kills_and_cuts() {
    let Some(()) = check_prerequisites() else {
        return;
    };
    let (duration, seed) = read_soak_settings();
    let emulator = Emulator::start(&EmulatorConfig::default()).unwrap();
    let environment = Environment::new();
    let mut relay =
        Relay::start_on_host(environment.get_path("relay"), emulator.get_listen_address());
    let devices = environment.create_team(&relay, ["alice", "bob", "carol"]);
    let commits =
        DATABASE_STEMS.map(|stem| Mutex::new(create_database(&devices[0].directory, stem)));
    // The checker accepts only the states that a writer committed, which a merge is not.
    devices[0].write_file(".gannetmerge", "!*.gpkg\n");
    assert!(save_with_gdal(&devices[0].directory.join("sites.shp"), 0));
    sync_all(&devices.each_ref());
    let links = devices
        .each_ref()
        .map(|device| route_through_link(&emulator, &relay, device));
    let run = Run {
        emulator,
        deadline: Instant::now() + duration,
        commits,
        event_counts: Mutex::default(),
    };
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let daemons = thread::scope(|scope| {
        let threads = [0, 1, 2].map(|index| {
            let participant = Participant {
                run: &run,
                device: &devices[index],
                link: links[index],
                rng: ChaCha8Rng::from_rng(&mut rng),
                next_id: (index as i64 + 1) * 10_000_000,
                daemon: Some(devices[index].start_daemon(&[])),
                shells: [None, None],
                checked_copies: HashSet::new(),
            };
            scope.spawn(move || participant.run_steps())
        });
        while Instant::now() < run.deadline && !threads.iter().any(|thread| thread.is_finished()) {
            thread::sleep(Duration::from_secs(1));
            if rng.random_ratio(1, 20) {
                relay.restart();
                run.count_event("relay kills", 1);
            }
        }
        threads.map(|thread| thread.join().unwrap())
    });

    let check_rows = |device: &Device| {
        (DATABASE_STEMS.iter().zip(&run.commits)).try_for_each(|(stem, commits)| {
            (commits.lock().unwrap()).check_rows(&list_versions(&device.directory, stem, ".gpkg"))
        })
    };
    wait_until("the daemons deliver every row", || {
        thread::sleep(Duration::from_secs(2));
        // As the manual advises, a user opens a database that is skipped after a crash (check-2).
        for device in &devices {
            if device.directory.join("delete.gpkg-journal").exists()
                && device.get_status()["skipped"][0]["path"] == "delete.gpkg"
            {
                read_database(&get_database_path(&device.directory, "delete"));
            }
        }
        devices.iter().try_for_each(check_rows).is_ok()
    });
    drop(daemons);
    sync_all(&devices.each_ref());
    let shapefiles = thread::scope(|scope| {
        let threads = devices
            .each_ref()
            .map(|device| scope.spawn(|| run.check_all_files(device)));
        threads.map(|thread| thread.join().unwrap())
    });
    for (device, save_numbers) in devices.iter().zip(&shapefiles) {
        assert_eq!(check_rows(device), Ok(()), "on {}", device.name);
        let [mut actual, mut expected] = [save_numbers.clone(), shapefiles[0].clone()];
        actual.sort();
        expected.sort();
        assert_eq!(actual, expected);
    }
    for commits in &run.commits {
        run.count_event("committed rows", commits.lock().unwrap().row_ids.len());
    }
    eprintln!(
        "seed {seed}, {duration:?}: {:?}",
        run.event_counts.lock().unwrap()
    );
}

#[test]
fn the_checker_rejects_damaged_uncommitted_incomplete_and_mixed_files() {
    let Some(()) = check_prerequisites() else {
        return;
    };
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    let (mut commits, path) = (
        create_database(directory.path(), "delete"),
        get_path("delete.gpkg"),
    );
    let check_file = |commits: &Commits| commits.check_contents(&read_database(&path).unwrap());
    let check_with_gdal = |commits: &Commits| commits.check_state(&read_state_with_gdal(&path)?);
    assert_eq!(check_file(&commits).and(check_with_gdal(&commits)), Ok(()));

    SqliteShell::start(&path).run_query("UPDATE points SET value = 1 WHERE id = 7; SELECT 1");
    assert!(
        check_file(&commits)
            .unwrap_err()
            .contains("no writer committed")
    );
    assert!(
        check_with_gdal(&commits)
            .unwrap_err()
            .contains("no writer committed")
    );

    commits.row_ids.insert(999);
    assert!(
        commits
            .check_rows(std::slice::from_ref(&path))
            .unwrap_err()
            .contains("999")
    );

    let mut bytes = fs::read(&path).unwrap();
    bytes.last_chunk_mut::<4096>().unwrap().fill(1);
    fs::write(&path, bytes).unwrap();
    assert!(
        check_file(&commits)
            .unwrap_err()
            .contains("integrity_check failed")
    );

    assert!(save_with_gdal(&get_path("a.shp"), 2) && save_with_gdal(&get_path("b.shp"), 4));
    assert_eq!(check_shapefile(&get_path("a.shp")), Ok(2));
    fs::copy(get_path("b.dbf"), get_path("a.dbf")).unwrap();
    assert!(
        check_shapefile(&get_path("a.shp"))
            .unwrap_err()
            .contains("different saves")
    );
}

impl Run {
    fn count_event(&self, name: &'static str, count: usize) {
        *self.event_counts.lock().unwrap().entry(name).or_default() += count;
    }

    /// Checks the database `path`, a version of `DATABASE_STEMS[index]`, and returns whether it could be read.
    fn check_database(&self, index: usize, path: &Path) -> bool {
        let Some(contents) = read_database(path) else {
            return false;
        };
        let result = self.commits[index]
            .lock()
            .unwrap()
            .check_contents(&contents);
        assert_eq!(result, Ok(()), "{path:?}");
        self.count_event("databases checked", 1);
        true
    }

    /// Checks every file of `device` at rest, and returns the save number of each shapefile.
    fn check_all_files(&self, device: &Device) -> Vec<i64> {
        for (index, stem) in DATABASE_STEMS.iter().enumerate() {
            for path in list_versions(&device.directory, stem, ".gpkg") {
                assert!(self.check_database(index, &path), "{path:?} is locked");
                let state = read_state_with_gdal(&path).unwrap();
                let result = self.commits[index].lock().unwrap().check_state(&state);
                assert_eq!(result, Ok(()), "{path:?}");
                self.count_event("GeoPackages read by GDAL", 1);
            }
        }
        let paths = list_versions(&device.directory, "sites", ".shp");
        assert_eq!(
            list_versions(&device.directory, "sites", "").len(),
            3 * paths.len()
        );
        self.count_event("shapefiles read by GDAL", paths.len());
        let check = |path: &PathBuf| {
            check_shapefile(path).unwrap_or_else(|error| panic!("{path:?}: {error}"))
        };
        paths.iter().map(check).collect()
    }
}

impl Participant<'_> {
    /// Runs random steps until the deadline. Then it closes the writers and returns the daemon, which is online.
    fn run_steps(mut self) -> Process {
        while Instant::now() < self.run.deadline {
            self.run_step();
            // The long pauses let the devices take turns as well as conflict.
            let max_pause_ms = if self.rng.random_ratio(1, 40) {
                8000
            } else {
                100
            };
            thread::sleep(Duration::from_millis(
                self.rng.random_range(0..max_pause_ms),
            ));
        }
        self.shells
            .into_iter()
            .flatten()
            .for_each(SqliteShell::close);
        self.run.emulator.set_online(self.link, true);
        self.daemon.unwrap_or_else(|| self.device.start_daemon(&[]))
    }

    fn run_step(&mut self) {
        let (run, index) = (self.run, self.rng.random_range(0..2));
        let row_count = self.rng.random_range(1..20);
        match self.rng.random_range(0..100) {
            0..2 => run.count_event("daemon kills", self.daemon.take().iter().count()),
            2..10 if self.daemon.is_none() => self.daemon = Some(self.device.start_daemon(&[])),
            10..11 => {
                run.emulator.set_online(self.link, false);
                run.count_event("link cuts", 1);
            }
            11..17 => run.emulator.set_online(self.link, true),
            17..19 => run.count_event("writer kills", self.shells[index].take().iter().count()),
            19..22 => self.shells[index]
                .take()
                .into_iter()
                .for_each(SqliteShell::close),
            22..24 => {
                self.next_id += 1;
                let path = self.device.directory.join("sites.shp");
                wait_until("GDAL saves", || save_with_gdal(&path, self.next_id));
                run.count_event("shapefile saves", 1);
            }
            24..27 if self.daemon.is_some() => self.check_shapefile(),
            27..45 => self.check_databases(index),
            _ => self.advance_transaction(index, row_count),
        }
    }

    /// Commits the open transaction of a database, or opens one that inserts `row_count` rows.
    fn advance_transaction(&mut self, index: usize, row_count: i64) {
        let path = get_database_path(&self.device.directory, DATABASE_STEMS[index]);
        let shell = self.shells[index].get_or_insert_with(|| SqliteShell::start(&path));
        let (state, commits) = (shell.run_query(STATE_QUERY), &self.run.commits[index]);
        if shell.uncommitted_ids.is_empty() {
            let result = commits.lock().unwrap().check_state(&state);
            assert_eq!(result, Ok(()), "the open connection to {path:?}");
            self.next_id += row_count;
            return shell.begin_transaction((self.next_id - row_count..self.next_id).collect());
        }
        commits.lock().unwrap().states.insert(state);
        shell.run_query("COMMIT; SELECT 1");
        commits
            .lock()
            .unwrap()
            .row_ids
            .extend(shell.uncommitted_ids.drain(..));
        self.run.count_event("transactions", 1);
    }

    fn check_databases(&mut self, index: usize) {
        let stem = DATABASE_STEMS[index];
        let main_path = get_database_path(&self.device.directory, stem);
        let has_transaction = self.shells[index]
            .iter()
            .any(|shell| !shell.uncommitted_ids.is_empty());
        for path in list_versions(&self.device.directory, stem, ".gpkg") {
            let is_due = match path == main_path {
                // In rollback mode, this device's own transaction keeps readers out.
                true => stem == "wal" || !has_transaction,
                false => self.checked_copies.insert(path.clone()),
            };
            if is_due {
                self.run.check_database(index, &path);
            }
        }
    }

    /// No file system renames several files at once, so a reader may meet an update in progress.
    fn check_shapefile(&self) {
        let (path, start) = (self.device.directory.join("sites.shp"), Instant::now());
        let mut is_last_attempt = false;
        while let Err(error) = check_shapefile(&path) {
            assert!(!is_last_attempt, "{path:?}: {error}");
            is_last_attempt = start.elapsed() > SHAPEFILE_UPDATE_TIMEOUT;
            self.run.count_event("shapefile reads during an update", 1);
        }
        self.run.count_event("shapefiles read by GDAL", 1);
    }
}

/// Returns the duration and the seed of a run.
pub fn read_soak_settings() -> (Duration, u64) {
    let read_setting = |name, default| std::env::var(name).map_or(default, |v| v.parse().unwrap());
    let seconds = read_setting("GANNET_SOAK_SECONDS", 20);
    (
        Duration::from_secs(seconds),
        read_setting("GANNET_SOAK_SEED", 1),
    )
}

fn check_prerequisites() -> Option<()> {
    check_prerequisite(&["sqlite3", "-version"])?;
    check_prerequisite(&["ogr2ogr", "--version"])
}

fn get_database_path(directory: &Path, stem: &str) -> PathBuf {
    directory.join(format!("{stem}.gpkg"))
}

/// Creates a GeoPackage whose stem is `journal_mode`.
fn create_database(directory: &Path, journal_mode: &str) -> Commits {
    let path = get_database_path(directory, journal_mode);
    assert!(save_with_gdal(&path, 0));
    let mut shell = SqliteShell::start(&path);
    let sql = format!(
        "CREATE UNIQUE INDEX point_ids ON points (id); PRAGMA journal_mode = {journal_mode}"
    );
    assert_eq!(shell.run_query(&sql), journal_mode);
    let states = [shell.run_query(STATE_QUERY)].into();
    shell.close();
    let row_ids = read_database(&path).unwrap().row_ids;
    Commits { states, row_ids }
}

/// Makes `device` reach `relay` through a link of its own.
pub fn route_through_link(emulator: &Emulator, relay: &Relay, device: &Device) -> LinkId {
    let link = emulator.add_link(LinkParameters::for_site(
        Duration::from_millis(40),
        [20_000; 2],
        0.0,
    ));
    let relay_link = emulator.add_link(LinkParameters::for_relay(1_000_000));
    let port = relay
        .get_address()
        .rsplit(':')
        .next()
        .unwrap()
        .parse()
        .unwrap();
    let url = relay.get_url_at(
        &emulator
            .add_route(link, relay_link, port)
            .unwrap()
            .to_string(),
    );
    let name = device.get_status()["remotes"][0]["name"]
        .as_str()
        .unwrap()
        .to_owned();
    device.run_ok(&["remote", "set", &name, "--url", &url]);
    link
}
