//! Ignoring, pinning, evicting and compacting.

use super::list_paths;
use crate::harness::*;

const SIZE: usize = 8_000_000;

/// Returns the disk space that the device's home and working directory occupy. Wine has no sparse files.
#[cfg(unix)]
fn measure_disk_use(device: &Device) -> usize {
    use std::os::unix::fs::MetadataExt;
    let paths = list_files(&device.home)
        .into_iter()
        .chain(list_files(&device.directory));
    paths
        .map(|path| path.metadata().unwrap().blocks() as usize * 512)
        .sum()
}

fn list_states(device: &Device) -> Vec<String> {
    let listing = device.run_json(&["ls"]);
    let files = listing["files"].as_array().unwrap().iter();
    files
        .map(|file| file["state"].as_str().unwrap().to_owned())
        .collect()
}

#[test]
fn ignore_file_with_crlf_and_a_byte_order_mark_applies_on_every_device() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file(
        ".gannetignore",
        "\u{feff}*.tmp\r\n\r\n!keep.tmp\r\ncache/\r\n",
    );
    sync_all(&[&alice, &bob]);
    ["a.tmp", "keep.tmp", "x/cache/a"]
        .iter()
        .for_each(|path| bob.write_file(path, ""));
    sync_all(&[&bob, &alice]);
    assert_eq!(list_paths(&alice), [".gannetignore", "keep.tmp"]);
}

#[test]
fn tablet_lists_everything_fetches_on_demand_and_evicts() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [laptop, tablet] = environment.create_team(&relay, ["laptop", "tablet"]);
    laptop.write_file("a/video", generate_bytes(1, SIZE));
    laptop.write_file("b/video", generate_bytes(2, SIZE));
    laptop.write_file("note", "text");
    tablet.run_ok(&["pin", "a/"]);
    laptop.run_ok(&["sync", "--no-content"]);
    tablet.run(&["sync"]).assert_status(3);
    assert_eq!(
        list_states(&tablet),
        ["waiting", "not_selected", "complete"]
    );
    sync_all(&[&laptop, &tablet]);
    assert!(tablet.read_files().keys().eq(["a/video", "note"]));
    assert_eq!(tablet.run(&["cat", "b/video"]).assert_status(3).stdout, b"");

    #[cfg(unix)]
    let full_use = measure_disk_use(&tablet);
    tablet.run_ok(&["evict", "a/"]);
    tablet.run_ok(&["sync"]);
    #[cfg(unix)]
    assert!(measure_disk_use(&tablet) < full_use - SIZE * 18 / 10);
    assert_eq!(
        list_states(&tablet),
        ["not_selected", "not_selected", "complete"]
    );
    laptop.run_ok(&["sync"]);
    assert_eq!(laptop.read_files().len(), 3);

    tablet.run_ok(&["pin", "video"]);
    tablet.run_ok(&["sync"]);
    assert_converged(&[&laptop, &tablet]);
}

#[test]
fn pin_after_a_refused_eviction_deselects_no_other_file() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("videos/day-3.mp4", generate_bytes(1, 20_000));
    alice.run_ok(&["sync"]);
    alice.run(&["evict", "videos/"]).assert_status(1);
    let selection = alice.run_json(&["pin", "videos/day-3.mp4"]);
    assert_eq!(selection["is_pinned_only"], false);
    bob.write_file("report.pdf", generate_bytes(2, 20_000));
    sync_all(&[&bob, &alice]);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn author_evicts_only_after_a_trusted_device_holds_the_content() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [author, other] = environment.create_team(&relay, ["author", "other"]);
    author.write_file("video", generate_bytes(1, SIZE));
    author.commit();
    author
        .run(&["evict", "video"])
        .assert_status(1)
        .assert_stderr_contains("no other known copy");
    sync_all(&[&author, &other]);
    author
        .run(&["evict", "video"])
        .assert_status(1)
        .assert_stderr_contains("only a relay");
    assert_eq!(list_states(&author), ["complete"]);
    let (_server, url) = other.serve();
    author.run_ok(&["sync", &url]);
    author.run(&["evict", "video"]).assert_status(1);
    author.run_ok(&["evict", "video", "--trust-device"]);
    #[cfg(unix)]
    assert!(measure_disk_use(&author) < SIZE / 2);
}

#[test]
fn two_devices_cannot_both_evict_on_each_others_acknowledgement() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [author, other] = environment.create_team(&relay, ["author", "other"]);
    author.write_file("video", generate_bytes(1, SIZE));
    author.commit();
    for (client, server) in [(&other, &author), (&author, &other)] {
        let (_server, url) = server.serve();
        client.run_ok(&["sync", &url]);
    }
    author.run(&["evict", "video"]).assert_status(1);
    author.run_ok(&["evict", "video", "--trust-device"]);
    other
        .run(&["evict", "video"])
        .assert_status(1)
        .assert_stderr_contains("may rely on this copy");
    assert_eq!(list_states(&other), ["complete"]);
    other.run_ok(&["evict", "video", "--trust-device", "--dry-run"]);
    other.run_ok(&["sync"]);
    other.run_ok(&["evict", "video"]);
}

#[test]
fn compact_stores_about_one_byte_per_working_byte() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("video", generate_bytes(1, 4 * SIZE));
    sync_all(&[&alice, &bob]);
    bob.run_ok(&["compact", "--dry-run"]);
    #[cfg(unix)]
    assert!(measure_disk_use(&bob) > 8 * SIZE);
    bob.run_ok(&["compact"]);
    bob.run_ok(&["sync"]);
    #[cfg(unix)]
    assert!(measure_disk_use(&bob) < 4 * SIZE * 11 / 10);
    assert_converged(&[&alice, &bob]);

    bob.run_ok(&["compact", "--off"]);
    bob.run_ok(&["sync"]);
    #[cfg(unix)]
    assert!(measure_disk_use(&bob) > 8 * SIZE);
    assert!(bob.run_ok(&["cat", "video"]).stdout == generate_bytes(1, 4 * SIZE));
}

#[test]
fn restore_brings_back_a_deleted_file_that_is_unpinned() {
    let environment = Environment::new();
    let alice = environment.create_device("alice");
    let content = generate_bytes(1, 10_000);
    alice.write_file("scan.bin", &content);
    alice.run_ok(&["init"]);
    alice.commit();
    alice.run_ok(&["unpin", "scan.bin"]);
    alice.remove_file("scan.bin");
    assert_eq!(alice.run_json(&["restore", "."])["file_count"], 1);
    assert!(alice.read_file("scan.bin") == Some(content));
}

#[test]
fn pattern_that_starts_with_a_dot_component_is_relative_to_the_current_directory() {
    let environment = Environment::new();
    let alice = environment.create_device("alice");
    for path in ["a", "site [1]/a", "site [1]/b"] {
        alice.write_file(path, path);
    }
    alice.run_ok(&["init"]);
    alice.commit();
    alice.run_ok(&["-C", "site [1]", "evict", "./a"]);
    assert_eq!(
        Vec::from_iter(alice.read_files().keys()),
        ["a", "site [1]/b"]
    );
    alice.run_ok(&["-C", "site [1]", "evict", "."]);
    assert_eq!(Vec::from_iter(alice.read_files().keys()), ["a"]);
}
