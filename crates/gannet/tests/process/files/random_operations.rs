//! Seeded random file operations on three devices, with syncs and kills in between.
//!
//! Every write has unique content, so the check needs no model of the merge rules: content is in the
//! final directory unless some user overwrote or deleted a file that showed it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
};

use gannet_disk::{Disk, Fault};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{count_operations, faults::run_on_disk};
use crate::harness::*;

const STEP_COUNT: usize = 150;
/// Few paths, some of which are directories of others, so that most edits collide.
const PATHS: [&str; 7] = ["a.txt", "b", "b/c", "d/e", "d/e/f", "d/g.bin", "h"];
/// Sets the first seed and the number of seeds of a longer run, as `FIRST,COUNT`.
const SEEDS_VARIABLE: &str = "GANNET_FILE_SEEDS";

/// What the users did, by the index of each write.
#[derive(Default)]
struct Ledger {
    written: BTreeMap<Vec<u8>, usize>,
    discarded: BTreeSet<usize>,
    /// A rename is a new version, which rightly outlives a concurrent deletion of the old one.
    renamed: BTreeSet<usize>,
}

impl Ledger {
    fn create_content(&mut self, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let index = self.written.len();
        let size = [20, 20, 5000, 300_000].choose(rng).unwrap() + index;
        let content = generate_bytes(rng.random(), size);
        self.written.insert(content.clone(), index);
        content
    }

    /// Returns the write that each file of `device` shows, and fails if one shows none.
    fn identify_files(&self, device: &Device) -> BTreeMap<String, usize> {
        let files = device.read_files().into_iter();
        files
            .map(|(path, bytes)| {
                (
                    path.clone(),
                    *self
                        .written
                        .get(&bytes)
                        .unwrap_or_else(|| panic!("{path} is partial")),
                )
            })
            .collect()
    }

    /// Deletes whatever keeps a file from being created at `path`.
    fn clear_path(&mut self, device: &Device, path: &str) {
        let is_below = |inner: &str, outer: &str| inner.starts_with(&format!("{outer}/"));
        for (other, index) in self.identify_files(device) {
            if other == path || is_below(&other, path) || is_below(path, &other) {
                self.discarded.insert(index);
                if other != path {
                    device.remove_file(&other);
                }
            }
        }
        if device.directory.join(path).is_dir() {
            fs::remove_dir_all(device.directory.join(path)).unwrap();
        }
    }

    /// Returns the writes that `files` wrongly lacks, and those that it wrongly has.
    fn find_violations(&self, files: &BTreeMap<String, usize>) -> (Vec<usize>, Vec<usize>) {
        let shown: BTreeSet<_> = files.values().copied().collect();
        let lost = (0..self.written.len())
            .filter(|index| !shown.contains(index) && !self.discarded.contains(index));
        let resurrected = shown
            .intersection(&self.discarded)
            .filter(|index| !self.renamed.contains(index));
        (lost.collect(), resurrected.copied().collect())
    }
}

fn run_seed(seed: u64) {
    eprintln!("seed {seed}");
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let disk = Disk::create(&environment.get_path("disk")).unwrap();
    let devices = environment.create_team(&relay, ["disk/data/a", "disk/data/b", "disk/data/c"]);
    let mut ledger = Ledger::default();
    let mut commits = Vec::new();
    for _ in 0..STEP_COUNT {
        let device = devices.choose(&mut rng).unwrap();
        let files: Vec<_> = ledger.identify_files(device).into_iter().collect();
        let new_path = *PATHS.choose(&mut rng).unwrap();
        match (rng.random_range(0..12), files.choose(&mut rng)) {
            (0..2, _) | (2..5, None) => {
                ledger.clear_path(device, new_path);
                device.write_file(new_path, ledger.create_content(&mut rng));
            }
            (2, Some((path, index))) => {
                ledger.discarded.insert(*index);
                device.write_file(path, ledger.create_content(&mut rng));
            }
            (3, Some((path, index))) => {
                ledger.discarded.insert(*index);
                device.remove_file(path);
            }
            (4, Some((path, index))) => {
                let (target, temporary_path) = (
                    device.directory.join(new_path),
                    environment.get_path("moving"),
                );
                fs::rename(device.directory.join(path), &temporary_path).unwrap();
                ledger.clear_path(device, new_path);
                fs::create_dir_all(target.parent().unwrap()).unwrap();
                fs::rename(temporary_path, target).unwrap();
                ledger.renamed.insert(*index);
            }
            (5, _) => {
                let content = ledger.create_content(&mut rng);
                ledger.clear_path(device, new_path);
                device.write_file(new_path, &content);
                commits.push((device, device.commit(), content));
            }
            // Exit status 3 means that the author of some content was killed before uploading it.
            (6..9, _) => assert!(matches!(
                device.run(&["sync", "--allow-mass-deletion"]).exit_status,
                Some(0 | 3)
            )),
            _ => {
                disk.set_fault(Fault::Kill, rng.random_range(0..130))
                    .unwrap();
                let output = run_on_disk(device, &disk, &["sync", "--allow-mass-deletion"]);
                assert!(
                    matches!(output.exit_status, None | Some(0 | 3)),
                    "{}",
                    output.stderr
                );
            }
        }
    }
    let devices: Vec<_> = devices.iter().collect();
    devices
        .iter()
        .for_each(|device| drop(device.run(&["sync", "--allow-mass-deletion"])));
    let operation_count = count_operations(devices[2]);
    sync_all(&devices);
    assert_converged(&devices);
    assert_eq!(count_operations(devices[0]), operation_count);
    assert_eq!(
        ledger.find_violations(&ledger.identify_files(devices[0])),
        (vec![], vec![])
    );
    for (device, operation, content) in commits {
        let listing = device.run_json(&["ls", "--at", &operation]);
        let mut files = listing["files"].as_array().unwrap().iter();
        let path = files.find(|file| file["size"] == content.len()).unwrap()["path"]
            .as_str()
            .unwrap();
        assert!(device.run_ok(&["cat", path, "--at", &operation]).stdout == content);
    }
}

#[test]
fn random_operations_with_syncs_and_kills_lose_nothing() {
    let seeds = std::env::var(SEEDS_VARIABLE).unwrap_or("0,2".into());
    let (first, count) = seeds.split_once(',').unwrap();
    (first.parse().unwrap()..)
        .take(count.parse().unwrap())
        .for_each(run_seed);
}

#[test]
fn ledger_reports_lost_and_resurrected_content() {
    let mut ledger = Ledger::default();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    (0..3).for_each(|_| drop(ledger.create_content(&mut rng)));
    ledger.discarded.insert(1);
    let files = [("a".into(), 1), ("b".into(), 2)].into();
    assert_eq!(ledger.find_violations(&files), (vec![0], vec![1]));
}
