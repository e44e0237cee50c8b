//! Power loss and failing disks under real relay and device processes, on simulated disks.
//!
//! `GANNET_TEST_ROUND_COUNT` and `GANNET_TEST_SEED` set the length and the seed of a longer run.
#![cfg(target_os = "linux")]

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use gannet_disk::{Disk, Fault, PowerLoss};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::harness::{
    Device, Environment, Process, Relay, Signal, assert_converged, copy_directory, generate_bytes,
    wait_until,
};

const ROUND_COUNT: u64 = 6;
/// About the number of writes and fsyncs of two commits and two syncs on one device.
const MAX_DELAY_CALL_COUNT: u64 = 400;

/// A device that keeps adding files and syncing, with what it was promised.
struct Writer {
    device: Device,
    disk: Disk,
    /// Every file that it tried to add.
    attempted: BTreeMap<String, Vec<u8>>,
    /// The files whose `apply` exited with status 0.
    saved: BTreeSet<String>,
    /// The files that were saved before a `sync` that exited with status 0.
    held: BTreeSet<String>,
}

struct Fleet {
    relay: Relay,
    relay_disk: Disk,
    writers: [Writer; 2],
    /// A member on a real disk that writes nothing, and shows what the relay holds.
    observer: Device,
    url: String,
    rng: ChaCha8Rng,
    environment: Environment,
}

impl Writer {
    /// Adds a file and syncs, over and over, and kills the running command once `is_stopped` is set.
    fn run_until(&mut self, environment: &Environment, is_stopped: &AtomicBool) {
        let run = |arguments: &[&str], input: String| {
            let mut process = Process::spawn_with_input(
                &mut self.device.build_command(arguments),
                input.as_bytes(),
            );
            wait_until("the command ends", || {
                !process.is_running() || is_stopped.load(Ordering::SeqCst)
            });
            let output = process.stop(Signal::KILL);
            assert!(
                matches!(output.exit_status, None | Some(0 | 1 | 3)),
                "{}",
                output.stderr
            );
            output.exit_status == Some(0)
        };
        while !is_stopped.load(Ordering::SeqCst) {
            let index = self.attempted.len();
            let path = format!("{}/{}/{index}", self.device.name, index / 4);
            let content = [
                path.as_bytes(),
                &generate_bytes(index as u64, [100, 6000, 40_000][index % 3]),
            ]
            .concat();
            let source = environment.get_path(format!("{}-source", self.device.name));
            fs::write(&source, &content).unwrap();
            self.attempted.insert(path.clone(), content);
            if run(
                &["apply"],
                json!({"path": path, "file": source}).to_string(),
            ) {
                self.saved.insert(path);
            }
            if run(&["sync", "--timeout", "30"], String::new()) {
                self.held.clone_from(&self.saved);
            }
        }
    }
}

impl Fleet {
    fn start() -> Self {
        let environment = Environment::new();
        let (relay, relay_disk) = environment.start_relay_on_disk("relay");
        let writers = ["alice", "bob"].map(|name| {
            let (device, disk) = environment.create_device_on_disk(name);
            Writer {
                device,
                disk,
                attempted: BTreeMap::new(),
                saved: BTreeSet::new(),
                held: BTreeSet::new(),
            }
        });
        let observer = environment.create_device("observer");
        let [alice, bob] = writers.each_ref().map(|writer| &writer.device);
        let url = alice.init(&relay);
        alice.add_member(bob, "writer");
        alice.add_member(&observer, "reader");
        alice.run_ok(&["sync"]);
        bob.run_ok(&["clone", &url, "."]);
        let rng = ChaCha8Rng::seed_from_u64(read_setting("GANNET_TEST_SEED", 1));
        Self {
            relay,
            relay_disk,
            writers,
            observer,
            url,
            rng,
            environment,
        }
    }

    /// Runs both writers until the disk at `disk_index`, 0 for the relay's, has seen `call_count` more calls.
    fn run_load(&mut self, disk_index: usize, call_count: u64, mut stop: impl FnMut(&mut Relay)) {
        let disk = self.get_disk(disk_index).clone();
        let target_count = disk.get_call_count().unwrap() + call_count;
        let is_stopped = AtomicBool::new(false);
        thread::scope(|scope| {
            let threads = self
                .writers
                .each_mut()
                .map(|writer| scope.spawn(|| writer.run_until(&self.environment, &is_stopped)));
            let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
                wait_until("the disk has seen enough calls", || {
                    disk.get_call_count().unwrap() >= target_count
                        || threads.iter().any(|thread| thread.is_finished())
                });
            }));
            stop(&mut self.relay);
            is_stopped.store(true, Ordering::SeqCst);
            result.unwrap();
        });
    }

    fn get_disk(&self, index: usize) -> &Disk {
        [
            &self.relay_disk,
            &self.writers[0].disk,
            &self.writers[1].disk,
        ][index]
    }

    /// Cuts the power of every machine, and starts the relay again.
    fn lose_power(&mut self) {
        self.relay.kill();
        for index in 0..3 {
            let mode = if self.rng.random() {
                PowerLoss::Tear {
                    seed: self.rng.random(),
                }
            } else {
                PowerLoss::DiscardAll
            };
            self.get_disk(index).clear_fault().unwrap();
            self.get_disk(index).lose_power(mode).unwrap();
        }
        self.relay.restart();
    }

    /// Returns the broken promises, without letting any device push again.
    fn list_violations(&self) -> Vec<String> {
        let mut violations = Vec::new();
        let is_right = |path: &str, content: &Vec<u8>| {
            self.writers
                .iter()
                .any(|writer| writer.attempted.get(path) == Some(content))
        };

        // A new home with the observer's key receives only what the relay holds now.
        let observer = self.environment.create_device("fresh-observer");
        copy_directory(&self.observer.home, &observer.home);
        observer.run(&["clone", &self.url, "."]);
        let served = observer.read_files();
        fs::remove_dir_all(&observer.directory).unwrap();

        for Writer {
            device,
            saved,
            held,
            ..
        } in &self.writers
        {
            let listing = device.run_json(&["ls"]);
            let listed: Vec<_> = listing["files"]
                .as_array()
                .unwrap()
                .iter()
                .map(|file| &file["path"])
                .collect();
            let lost = saved
                .iter()
                .filter(|path| !listed.iter().any(|listed| listed == path));
            violations.extend(lost.map(|path| format!("saved {path} is lost")));
            let unreadable = saved
                .difference(held)
                .filter(|path| !is_right(path, &device.run(&["cat", path]).stdout));
            violations.extend(unreadable.map(|path| format!("saved {path} is unreadable")));
            let unserved = held.iter().filter(|path| {
                !served
                    .get(*path)
                    .is_some_and(|content| is_right(path, content))
            });
            violations.extend(unserved.map(|path| format!("held {path} is not served")));
            let partial = device
                .read_files()
                .into_iter()
                .filter(|(path, content)| !is_right(path, content));
            violations
                .extend(partial.map(|(path, _)| format!("{} shows a wrong {path}", device.name)));
            let verification = device.run(&["verify"]);
            if verification.exit_status != Some(0) {
                violations.push(format!(
                    "{} fails verification: {}{}",
                    device.name,
                    verification.get_text(),
                    verification.stderr
                ));
            }
        }
        violations
    }

    fn assert_recovery(&self) {
        let devices = self.writers.each_ref().map(|writer| &writer.device);
        // The first may receive an operation whose blocks the second has yet to upload. Only that may give status 3.
        let output = devices[0].run(&["sync", "--json"]);
        let result = output.parse_json();
        let is_pending = result["files_pending"] != 0;
        output.assert_status(if is_pending { 3 } else { 0 });
        let errors = result["errors"].as_array().unwrap();
        assert_eq!(errors.len(), usize::from(is_pending), "{result}");
        let status = devices[0].get_status();
        assert_eq!(status["operations_not_held"], 0, "{status}");
        assert_eq!(status["blocks_not_held"], 0, "{status}");
        let pending_paths = status["pending_paths"].as_array().unwrap();
        assert!(
            !is_pending || !pending_paths.is_empty(),
            "{result} {status}"
        );
        for path in pending_paths {
            let (path, author) = (path.as_str().unwrap(), &self.writers[1]);
            assert!(
                author.attempted.contains_key(path) && !author.held.contains(path),
                "{path} is pending, but its content is not an incomplete upload"
            );
        }
        for device in [devices[1], devices[0], devices[1]] {
            device.run_ok(&["sync"]);
        }
        assert_converged(&devices);
        let files = devices[0].read_files();
        for writer in &self.writers {
            assert!(
                writer
                    .saved
                    .iter()
                    .all(|path| files.get(path) == writer.attempted.get(path))
            );
            println!(
                "{}: {} attempted, {} saved, {} held",
                writer.device.name,
                writer.attempted.len(),
                writer.saved.len(),
                writer.held.len()
            );
        }
        assert!(
            self.writers.iter().any(|writer| !writer.held.is_empty()),
            "no sync completed under load"
        );
    }
}

fn read_setting(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[test]
fn power_loss_under_load_keeps_what_was_saved_or_held() {
    let mut fleet = Fleet::start();
    for round in 0..read_setting("GANNET_TEST_ROUND_COUNT", ROUND_COUNT) {
        let (disk_index, call_count) = (
            round as usize % 3,
            fleet.rng.random_range(1..MAX_DELAY_CALL_COUNT),
        );
        fleet.run_load(disk_index, call_count, Relay::kill);
        fleet.lose_power();
        assert_eq!(fleet.list_violations(), [""; 0], "round {round}");
    }
    fleet.assert_recovery();
}

#[test]
fn failed_writes_and_a_full_disk_lose_nothing_that_was_acknowledged() {
    let mut fleet = Fleet::start();
    for round in 0..read_setting("GANNET_TEST_ROUND_COUNT", ROUND_COUNT) {
        let (disk_index, delay) = (
            round as usize % 3,
            fleet.rng.random_range(0..MAX_DELAY_CALL_COUNT / 2),
        );
        let fault = [Fault::Error, Fault::Full][round as usize % 2];
        fleet.get_disk(disk_index).set_fault(fault, delay).unwrap();
        fleet.run_load(disk_index, delay + 5, |_| ());
        // The same relay process goes on once its disk works again.
        fleet.get_disk(disk_index).clear_fault().unwrap();
        fleet.run_load(0, 50, Relay::kill);
        fleet.lose_power();
        assert_eq!(fleet.list_violations(), [""; 0], "round {round}");
    }
    fleet.assert_recovery();
}

#[test]
fn relay_that_acknowledges_before_its_fsync_is_caught() {
    let mut fleet = Fleet::start();
    fleet.relay_disk.set_fault(Fault::IgnoreSync, 0).unwrap();
    while fleet.writers[0].held.is_empty() {
        fleet.run_load(1, MAX_DELAY_CALL_COUNT, |_| ());
    }
    fleet.relay.kill();
    fleet.relay_disk.lose_power(PowerLoss::DiscardAll).unwrap();
    fleet.relay.restart();
    let violations = fleet.list_violations();
    assert!(
        violations
            .iter()
            .any(|violation| violation.ends_with("is not served")),
        "{violations:?}"
    );
}
