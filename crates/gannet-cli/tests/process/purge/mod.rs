//! `purge`, `retention` and `release`, checked against the bytes on each replica's disk.

mod custody;
mod offline_edits;
mod simulation;

use std::{collections::HashSet, fs, path::Path};

use gannet_testing::wait_until;
use serde_json::json;

use crate::harness::*;

const SIZE: usize = 300_000;
const SAMPLE_LENGTH: usize = 32;

/// Returns the contents of the files below `directory`, other than those that vanish meanwhile.
fn read_stored_files(directory: &Path) -> Vec<Vec<u8>> {
    let paths = fs::read_dir(directory)
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path());
    paths
        .flat_map(|path| match path.is_dir() {
            true => read_stored_files(&path),
            false => Vec::from_iter(fs::read(path)),
        })
        .collect()
}

/// Returns samples of the ciphertext in the packs of `relay`. Record headers, whose ids remain, are left out.
pub(crate) fn sample_packs(relay: &Relay) -> HashSet<Vec<u8>> {
    let mut samples = HashSet::new();
    for pack in read_stored_files(&relay.data_directory.join("packs")) {
        let has_header = |chunk: &[u8]| chunk.windows(4).any(|magic| magic == b"\xa7GN1");
        let chunks = pack.chunks_exact(4096).filter(|chunk| !has_header(chunk));
        samples.extend(chunks.map(|chunk| chunk[4000..][..SAMPLE_LENGTH].to_vec()));
    }
    assert!(!samples.is_empty());
    samples
}

pub(crate) fn contains_sample(directory: &Path, samples: &HashSet<Vec<u8>>) -> bool {
    let files = read_stored_files(directory);
    (files.iter().flat_map(|file| file.windows(SAMPLE_LENGTH)))
        .any(|window| samples.contains(window))
}

#[track_caller]
pub(crate) fn wait_until_erased(relay: &Relay, samples: &HashSet<Vec<u8>>) {
    wait_until("the relay has erased the content", || {
        !contains_sample(&relay.data_directory, samples)
    });
}

#[track_caller]
fn assert_safe(device: &Device) {
    let status = device.get_status();
    assert_eq!(status["verdict"], "safe", "{status}");
    device.run_ok(&["verify"]);
}

fn carry_bundle(environment: &Environment, source: &Device, target: &Device) {
    let bundle = environment.get_path(format!("{}.bundle", source.name));
    source.run_ok(&["bundle", "create", bundle.to_str().unwrap()]);
    target.run_ok(&["bundle", "apply", bundle.to_str().unwrap()]);
}

fn add_reader(environment: &Environment, admin: &Device, relay: &Relay) -> Device {
    add_device(environment, admin, relay, "reader", "reader")
}

/// Adds a member with `role` that clones from `relay`.
fn add_device(
    environment: &Environment,
    admin: &Device,
    relay: &Relay,
    name: &str,
    role: &str,
) -> Device {
    let device = environment.create_device(name);
    admin.add_member(&device, role);
    admin.run_ok(&["sync", "--no-content"]);
    let path = format!(
        "/{}?",
        admin.get_status()["repository_id"].as_str().unwrap()
    );
    device.run_ok(&["clone", &relay.url.replacen('?', &path, 1), "."]);
    device
}

/// Creates a repository of writers that has a recovery key, and returns that key's home.
pub(crate) fn create_recoverable_team<const N: usize>(
    environment: &Environment,
    relay: &Relay,
    names: [&str; N],
) -> ([Device; N], String) {
    let devices = names.map(|name| environment.create_device(name));
    let recovery = environment.create_device("recovery");
    let result = devices[0].run_json(&[
        "init",
        "--relay",
        &relay.url,
        "--recovery-key",
        &recovery.get_key(),
    ]);
    for device in &devices[1..] {
        devices[0].add_member(device, "writer");
        devices[0].run_ok(&["sync"]);
        device.run_ok(&["clone", result["url"].as_str().unwrap(), "."]);
    }
    (devices, recovery.home.to_str().unwrap().to_owned())
}

#[test]
fn listing_of_an_earlier_state_shows_a_purged_file_as_erased() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let ([alice, bob], recovery) = create_recoverable_team(&environment, &relay, ["alice", "bob"]);
    alice.write_file("kept.bin", generate_bytes(1, SIZE));
    alice.write_file("people.bin", generate_bytes(2, SIZE));
    let operation = alice.commit();
    sync_all(&[&alice, &bob]);
    alice.run_ok(&["purge", "people.bin", "--recovery-home", &recovery]);
    sync_all(&[&alice, &bob]);
    for device in [&alice, &bob] {
        let files = &device.run_json(&["ls", "--at", &operation])["files"];
        assert_eq!(
            [&files[0]["state"], &files[1]["state"]],
            ["complete", "erased"]
        );
    }
}

#[test]
fn approved_purge_erases_every_disk_and_a_returning_device_does_not_undo_it() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let mirror = environment.start_relay_with("mirror", &["--mirror", &relay.url]);
    let ([alice, bob, carol], recovery) =
        create_recoverable_team(&environment, &relay, ["alice", "bob", "carol"]);
    let mut content = generate_bytes(1, SIZE);
    alice.write_file("people/list.bin", &content);
    let first_version = alice.commit();
    content.extend(b"appended");
    alice.write_file("people/list.bin", &content);
    sync_all(&[&alice, &bob, &carol]);
    let samples = sample_packs(&relay);
    wait_until("the mirror has the content", || {
        contains_sample(&mirror.data_directory, &samples)
    });
    alice.write_file("kept.bin", generate_bytes(2, SIZE));
    sync_all(&[&alice, &bob]);
    let _daemon = bob.start_daemon(&[]);

    assert_eq!(
        alice.run_json(&["purge", "people", "--dry-run"])["versions_released"],
        2
    );
    assert!(contains_sample(&alice.home, &samples));
    bob.run(&["purge", "people"])
        .assert_status(1)
        .assert_stderr_contains("admin");
    alice.run(&["purge", "absent"]).assert_status(1);
    (alice.run_ok(&["purge", "people", "--recovery-home", &recovery]))
        .assert_stderr_contains("cannot erase paths");
    alice.run_ok(&["sync"]);
    wait_until_erased(&relay, &samples);
    wait_until_erased(&mirror, &samples);
    wait_until("the daemon has erased the content", || {
        !contains_sample(&bob.home, &samples)
    });

    assert!(contains_sample(&carol.home, &samples));
    sync_all(&[&carol, &alice]);
    assert!(!contains_sample(&relay.data_directory, &samples));
    let reader = add_reader(&environment, &alice, &relay);
    for device in [&alice, &carol, &reader] {
        assert!(!contains_sample(&device.home, &samples), "{}", device.name);
        assert_eq!(
            Vec::from_iter(device.read_files().into_keys()),
            ["kept.bin"]
        );
        assert_safe(device);
    }
    (reader.run(&["cat", "people/list.bin", "--at", &first_version]))
        .assert_status(1)
        .assert_stderr_contains("purged");

    // The same content is a new reference, which the relay accepts.
    alice.write_file("again.bin", generate_bytes(1, SIZE));
    sync_all(&[&alice, &reader]);
    assert_eq!(reader.read_files(), alice.read_files());
}

#[test]
fn unapproved_purge_frees_the_quota_after_the_grace_period_and_waits_on_devices() {
    let environment = Environment::new();
    let mut relay = environment.start_relay_with("relay", &["--repository-quota", "400000"]);
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("old/photo.bin", generate_bytes(1, SIZE));
    alice.write_file("old/note.txt", "inline");
    sync_all(&[&alice, &bob]);
    let samples = sample_packs(&relay);
    alice
        .run_ok(&["purge", "old"])
        .assert_stderr_contains("1 version of up to 4 KiB cannot be erased");
    alice.run_ok(&["sync"]);
    bob.run_ok(&["sync"])
        .assert_stderr_contains("gannet release list");
    alice.write_file("new.bin", generate_bytes(2, SIZE));
    assert_ne!(alice.run(&["sync"]).exit_status, Some(0));
    assert!(contains_sample(&relay.data_directory, &samples));

    relay.kill();
    relay
        .arguments
        .extend(["--release-grace".into(), "1".into()]);
    relay.restart();
    wait_until_erased(&relay, &samples);
    sync_all(&[&alice, &bob]);
    let problems = bob.get_status()["problems"].clone();
    assert_eq!(
        (&problems[0]["kind"], &problems[1]),
        (&json!("pending_purge"), &json!(null))
    );
    assert!(!contains_sample(&relay.data_directory, &samples));
    assert!(contains_sample(&bob.home, &samples));
    assert_eq!(
        bob.run_json(&["release", "list"])["releases"][0]["paths"],
        json!(["old/photo.bin"])
    );
    bob.run_ok(&["release", "approve", "--all"]);
    assert!(!contains_sample(&bob.home, &samples));
    assert_safe(&bob);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn purge_detaches_a_renamed_delta_and_names_a_copy() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let ([alice, bob], recovery) = create_recoverable_team(&environment, &relay, ["alice", "bob"]);
    let content = generate_bytes(1, 40_000);
    alice.write_file("draft.bin", &content);
    alice.write_file("copy.dat", &content);
    sync_all(&[&alice, &bob]);
    let samples = sample_packs(&relay);
    alice.remove_file("draft.bin");
    alice.write_file("final.bin", &content[1000..]);
    sync_all(&[&alice, &bob]);
    let purge = ["purge", "draft.bin", "--recovery-home", &recovery];
    assert_eq!(alice.run_json(&purge)["sharing_paths"], json!(["copy.dat"]));

    alice.remove_file("copy.dat");
    alice.commit();
    assert_eq!(
        alice.run_json(&purge)["dependent_paths"],
        json!(["copy.dat", "final.bin"])
    );
    sync_all(&[&alice, &bob]);
    wait_until_erased(&relay, &samples);
    let reader = add_reader(&environment, &alice, &relay);
    for device in [&alice, &bob, &reader] {
        assert!(!contains_sample(&device.home, &samples), "{}", device.name);
        assert!(device.read_file("final.bin").unwrap() == content[1000..]);
        assert_safe(device);
    }
}

#[test]
fn retention_keeps_recent_versions_and_the_ancestor_of_a_conflict() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let ([alice, bob], recovery) = create_recoverable_team(&environment, &relay, ["alice", "bob"]);
    let commit_file = |device: &Device, path, seed| {
        device.write_file(path, generate_bytes(seed, 20_000));
        device.commit()
    };
    let oldest = commit_file(&alice, "log.bin", 1);
    alice.run_ok(&["sync"]);
    let samples = sample_packs(&relay);
    let recent = commit_file(&alice, "log.bin", 2);
    commit_file(&alice, "log.bin", 3);
    let ancestor = commit_file(&alice, "shared.bin", 4);
    sync_all(&[&alice, &bob]);
    for (device, seed) in [(&alice, 5), (&alice, 6), (&alice, 7), (&bob, 8)] {
        commit_file(device, "shared.bin", seed);
    }
    sync_all(&[&bob, &alice]);

    alice.run(&["retention", "set"]).assert_status(2);
    bob.run(&["retention", "set", "--days", "1"])
        .assert_status(1);
    for (option, expected) in [("--days", 0), ("--versions", 1), ("--versions", 0)] {
        assert_eq!(
            alice.run_json(&["retention", "set", option, "1"])["versions_released"],
            expected
        );
    }
    alice.run_ok(&["release", "approve", "--all", "--recovery-home", &recovery]);
    alice.run_ok(&["sync"]);
    wait_until_erased(&relay, &samples);
    let reader = add_reader(&environment, &alice, &relay);
    reader
        .run(&["cat", "log.bin", "--at", &oldest])
        .assert_status(1);
    for (path, version, seed) in [("log.bin", &recent, 2), ("shared.bin", &ancestor, 4)] {
        reader.run(&["cat", path, "--at", version]);
        reader.run_ok(&["sync"]);
        assert!(
            reader.run_ok(&["cat", path, "--at", version]).stdout == generate_bytes(seed, 20_000)
        );
    }
}

#[test]
fn purge_names_the_former_path_of_a_renamed_file() {
    let environment = Environment::new();
    let alice = environment.create_device("alice");
    alice.run_ok(&["init"]);
    for (seed, renamed_length) in [(1, 39_000), (2, 40_000)] {
        let (content, former_path) = (generate_bytes(seed, 40_000), format!("{seed}.bin"));
        for length in [38_000, 39_000] {
            alice.write_file(&former_path, &content[..length]);
            alice.commit();
        }
        let path = format!("renamed-{former_path}");
        alice.remove_file(&former_path);
        alice.write_file(&path, &content[..renamed_length]);
        alice.commit();
        assert_eq!(
            alice.run_json(&["purge", &path])["former_paths"],
            json!([former_path])
        );
    }
}

#[test]
fn exceeded_quota_does_not_block_a_purge() {
    let environment = Environment::new();
    let mut relay = environment.start_relay_with("relay", &["--release-grace", "1"]);
    let [alice] = environment.create_team(&relay, ["alice"]);
    alice.write_file("photo.bin", generate_bytes(1, SIZE));
    alice.run_ok(&["sync"]);
    let samples = sample_packs(&relay);
    relay.stop();
    relay
        .arguments
        .extend(["--repository-quota".into(), "1000".into()]);
    relay.restart();
    alice.run_ok(&["purge", "photo.bin"]);
    alice.run_ok(&["sync"]);
    wait_until_erased(&relay, &samples);
}

#[test]
fn purge_takes_effect_by_a_bundle_offers_no_undo_and_is_not_repeated() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let ([alice, bob], recovery) = create_recoverable_team(&environment, &relay, ["alice", "bob"]);
    for seed in 0..12 {
        alice.write_file(&format!("photos/{seed}.bin"), generate_bytes(seed, 20_000));
    }
    sync_all(&[&alice, &bob]);
    let samples = sample_packs(&relay);
    alice.run_ok(&["purge", "photos", "--recovery-home", &recovery]);
    carry_bundle(&environment, &alice, &bob);
    assert!(!contains_sample(&bob.home, &samples));
    assert_eq!(alice.get_status()["notices"], json!([]));

    assert_eq!(alice.run_json(&["purge", "photos"])["versions_released"], 0);
    sync_all(&[&alice, &bob]);
    assert_eq!(bob.get_status()["releases_pending"], 0);
}
