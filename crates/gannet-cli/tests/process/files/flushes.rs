//! Power loss after each write that has no flush of its own, with shared flushes and with separate ones.

use std::{collections::BTreeMap, path::Path};

use gannet_disk::{Disk, Fault, PowerLoss};
use serde_json::json;

use super::{count_operations, faults::run_on_disk};
use crate::harness::*;

/// Two devices of which `local` is on a simulated disk.
struct Fixture {
    remote: Device,
    local: Device,
    disk: Disk,
    _relay: Relay,
    _environment: Environment,
}

/// Runs `check` on a disk that supports `syncfs`, and on one that does not.
fn check_both_disks(check: impl Fn(&Fixture) + Sync) {
    let run_check = |has_syncfs| {
        // Elsewhere, the unwritten data of other tests would decide whether a flush is shared.
        let environment = Environment::new_in(Path::new("/dev/shm"));
        let relay = environment.start_relay("relay");
        let disk = Disk::create(&environment.get_path("disk")).unwrap();
        disk.set_syncfs_support(has_syncfs).unwrap();
        let [remote, local] = environment.create_team(&relay, ["remote", "disk/data/local"]);
        disk.sync_all().unwrap();
        check(&Fixture {
            remote,
            local,
            disk,
            _relay: relay,
            _environment: environment,
        })
    };
    std::thread::scope(|scope| {
        scope.spawn(|| run_check(true));
        run_check(false);
    });
}

impl Fixture {
    fn run_on_disk(&self, arguments: &[&str]) -> Output {
        run_on_disk(&self.local, &self.disk, arguments)
    }

    fn assert_no_conflict(&self) {
        sync_all(&[&self.local, &self.remote]);
        assert_eq!(self.local.get_status()["conflicts"], json!([]));
        assert!(self.local.read_files() == self.remote.read_files());
    }
}

fn append_text(device: &Device, path: &str, text: &str) {
    device.write_file(path, device.read_text(path).unwrap_or_default() + text);
}

fn generate_table() -> String {
    (0..600).map(|id| format!("{id},site {id}\n")).collect()
}

#[test]
fn committed_blocks_are_readable_and_sent_after_power_loss() {
    check_both_disks(|fixture @ Fixture { local, remote, .. }| {
        for seed in 0..4 {
            let content = generate_bytes(seed, 50_000);
            local.write_file("photo", &content);
            fixture.run_on_disk(&["commit"]).assert_status(0);
            let mode = [PowerLoss::DiscardAll, PowerLoss::Tear { seed }][seed as usize % 2];
            fixture.disk.lose_power(mode).unwrap();
            assert!(local.run_ok(&["cat", "photo"]).stdout == content);
            local.run_ok(&["verify"]);
            fixture.assert_no_conflict();
            assert!(remote.read_file("photo") == Some(content));
            fixture.disk.sync_all().unwrap();
        }
    });
}

#[test]
fn edit_after_power_loss_continues_the_committed_version() {
    check_both_disks(|fixture @ Fixture { local, .. }| {
        for round in 0..2 {
            append_text(local, "notes.txt", "committed\n");
            fixture.run_on_disk(&["commit"]).assert_status(0);
            fixture.disk.lose_power(PowerLoss::DiscardAll).unwrap();
            append_text(local, "notes.txt", "edited\n");
            fixture.assert_no_conflict();
            let expected = "committed\nedited\n".repeat(round + 1);
            assert_eq!(local.read_text("notes.txt"), Some(expected));
            fixture.disk.sync_all().unwrap();
        }
    });
}

/// The update has arrived without its content, so no checkout has flushed the record of the commit.
#[test]
fn edit_after_power_loss_continues_a_committed_version_that_an_update_has_superseded() {
    check_both_disks(|fixture @ Fixture { local, remote, .. }| {
        local.write_file("nests.csv", generate_table());
        fixture.assert_no_conflict();
        fixture.disk.sync_all().unwrap();
        append_text(local, "nests.csv", "600,committed\n");
        fixture.run_on_disk(&["commit"]).assert_status(0);
        let state_path = local.directory.join(".gannet");
        let lost_path = local.directory.with_file_name("state");
        fixture.disk.lose_power(PowerLoss::DiscardAll).unwrap();
        copy_directory(&state_path, &lost_path);
        sync_all(&[local, remote]);
        let edited = remote.read_text("nests.csv").unwrap();
        remote.write_file(
            "nests.csv",
            edited.replace("600,committed", "600,corrected"),
        );
        remote.run_ok(&["sync"]);
        local.run(&["sync", "--no-content"]);
        std::fs::remove_dir_all(&state_path).unwrap();
        copy_directory(&lost_path, &state_path);

        append_text(local, "nests.csv", "601,edited\n");
        fixture.assert_no_conflict();
        let expected = generate_table() + "600,corrected\n601,edited\n";
        assert!(local.read_text("nests.csv") == Some(expected));
    });
}

#[test]
fn power_loss_at_each_call_of_a_reconnect_loses_no_row_and_writes_no_other_operation() {
    let step = std::env::var_os("GANNET_EVERY_FAULT").map_or(13, |_| 1);
    check_both_disks(
        |fixture @ Fixture {
             local,
             remote,
             disk,
             ..
         }| {
            let paths = [
                "shared.csv",
                "local/a.csv",
                "local.txt",
                "remote/b.csv",
                "remote.txt",
            ];
            let mut expected = BTreeMap::from(paths.map(|path| {
                let text = if path.ends_with("csv") {
                    generate_table()
                } else {
                    "note\n".into()
                };
                local.write_file(path, &text);
                (path, text)
            }));
            fixture.assert_no_conflict();
            for call_index in (0..).step_by(step) {
                let operation_count = count_operations(local);
                for (device, name) in [(local, "local"), (remote, "remote")] {
                    let row = format!("{name} {call_index},added by {name} in {call_index}\n");
                    for path in paths
                        .iter()
                        .filter(|path| path.starts_with(name) || **path == paths[0])
                    {
                        append_text(device, path, &row);
                        *expected.get_mut(path).unwrap() += &row;
                    }
                }
                remote.run_ok(&["sync"]);
                disk.sync_all().unwrap();
                let fault_index = disk.get_call_count().unwrap() + call_index;
                disk.set_fault(Fault::Kill, call_index).unwrap();
                fixture.run_on_disk(&["sync"]);
                disk.clear_fault().unwrap();
                let has_finished = disk.get_call_count().unwrap() <= fault_index;
                let files = local.read_files();
                let mode = match call_index % 3 {
                    0 => PowerLoss::DiscardAll,
                    _ => PowerLoss::Tear { seed: call_index },
                };
                disk.lose_power(mode).unwrap();
                assert!(!has_finished || local.read_files() == files);
                fixture.assert_no_conflict();
                assert_eq!(
                    count_operations(local),
                    operation_count + 2,
                    "call {call_index}"
                );
                for (path, expected) in &expected {
                    let actual = local.read_text(path).unwrap();
                    let [mut actual, mut expected] =
                        [&actual, expected].map(|text| Vec::from_iter(text.lines()));
                    actual.sort_unstable();
                    expected.sort_unstable();
                    assert!(actual == expected, "call {call_index}: {path} differs");
                }
                if has_finished {
                    assert!(call_index > 10);
                    return;
                }
            }
        },
    );
}
