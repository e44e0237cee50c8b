//! Previews of photographs: their arrival before the files, release 0.4.0, compaction and purges.

use std::{env, fs};

use crate::harness::*;

fn list_preview_statuses(device: &Device, paths: &[&str]) -> Vec<Option<i32>> {
    Vec::from_iter(
        paths
            .iter()
            .map(|path| device.run(&["preview", path]).exit_status),
    )
}

#[test]
fn previews_are_fetched_without_their_files_and_an_invalid_image_syncs_without_one() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = ["alice", "bob"].map(|name| environment.create_device(name));
    let url = alice.init(&relay);
    alice.add_member(&bob, "reader");
    let photograph = generate_photograph(1, 900);
    alice.write_file("nest.jpg", &photograph);
    alice.write_file(
        "invalid.jpg",
        [&photograph[..40], &generate_bytes(2, 2_000_000)].concat(),
    );
    alice.write_file("notes.txt", generate_bytes(3, 400_000));
    alice.run_ok(&["sync"]);
    bob.run(&["clone", &url, ".", "--no-content"]);
    let paths = ["nest.jpg", "invalid.jpg", "notes.txt", "absent.jpg"];
    assert_eq!(list_preview_statuses(&bob, &paths), [3, 3, 1, 1].map(Some));
    bob.run_ok(&["get", "--previews", "*"]);
    assert_eq!(list_preview_statuses(&bob, &paths), [0, 1, 1, 1].map(Some));
    let preview = bob.run_ok(&["preview", "nest.jpg"]).stdout;
    assert!(preview.starts_with(&[0xff, 0xd8]) && preview.len() < photograph.len() / 50);
    assert_eq!(Vec::from_iter(bob.read_files().into_keys()), [""; 0]);
    bob.run(&["cat", "nest.jpg"]).assert_status(3);

    bob.run_ok(&["sync"]);
    assert_converged(&[&alice, &bob]);
    alice.run_ok(&["compact", "--trust-relay"]);
    assert_eq!(alice.run_ok(&["preview", "nest.jpg"]).stdout, preview);
    let mut relay = relay;
    relay.wipe();
    alice.run_ok(&["sync"]);
    assert_eq!(alice.get_status()["blocks_not_held"], 0);
}

#[test]
fn equal_photograph_in_another_repository_is_rebuilt_with_its_preview() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let mut devices = environment.create_team(&relay, ["alice", "bob"]);
    let photograph = generate_photograph(1, 900);
    devices[0].write_file("nest.jpg", &photograph);
    sync_all(&[&devices[0], &devices[1]]);
    for device in &mut devices {
        device.directory = environment.get_path(format!("{}-archive", device.name));
        fs::create_dir(&device.directory).unwrap();
    }
    share_repository(&relay, &devices);
    devices[0].write_file("copy.jpg", &photograph);
    devices[0].run_ok(&["sync"]);
    assert!(
        devices[1].run_json(&["sync"])["bytes_received"]
            .as_u64()
            .unwrap()
            < 30_000
    );
    assert_eq!(devices[1].read_file("copy.jpg"), Some(photograph));
}

#[test]
fn release_0_4_0_reads_a_photograph_with_a_preview_and_its_purge_erases_both() {
    let Ok(old_executable) = env::var("GANNET_0_4_0") else {
        return;
    };
    let environment = Environment::new();
    let mut relay = environment.start_relay_with("relay", &["--release-grace", "1"]);
    relay.enable_metrics();
    let mut devices = ["admin", "writer"].map(|name| environment.create_device(name));
    devices[0].executable = old_executable.leak();
    share_repository(&relay, &devices);
    let [admin, writer] = &devices;
    writer.write_file("nest.jpg", generate_photograph(1, 900));
    sync_all(&[writer, admin]);
    assert_converged(&[writer, admin]);
    writer.run_ok(&["preview", "nest.jpg"]);
    admin.run_ok(&["purge", "nest.jpg"]);
    sync_all(&[admin, writer]);
    wait_until("the relay has erased every block", || {
        relay.read_metric("blocks") == 0
    });
}
