//! Seeded random file operations on three devices, with syncs and kills in between.

#[path = "../../../../gannet-workdir/src/tests/edit_log.rs"]
mod edit_log;

use gannet_disk::{Disk, Fault};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use self::edit_log::{EditLog, list_seeds};
use super::{count_operations, faults::run_on_disk};
use crate::harness::*;

const STEP_COUNT: usize = 150;

fn run_seed(seed: u64) {
    eprintln!("seed {seed}");
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let disk = Disk::create(&environment.get_path("disk")).unwrap();
    let devices = environment.create_team(&relay, ["disk/data/a", "disk/data/b", "disk/data/c"]);
    let mut edit_log = EditLog::default();
    let mut commits = Vec::new();
    for _ in 0..STEP_COUNT {
        let device = devices.choose(&mut rng).unwrap();
        match rng.random_range(0..12) {
            0..5 => edit_log.edit_randomly(&device.directory, &mut rng),
            5 => {
                let content = edit_log.write_random_path(&device.directory, &mut rng);
                commits.push((device, device.commit(), content));
            }
            // Exit status 3 means that the author of some content was killed before uploading it.
            6..9 => assert!(matches!(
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
                if output.exit_status.is_none() {
                    edit_log.note_crashed_update(&device.directory);
                }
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
    edit_log.check_final_directory(&devices[0].directory);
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
    list_seeds(2).for_each(run_seed);
}
