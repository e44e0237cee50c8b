//! No default command destroys a current version, and "held" is true, whatever the relay loses.

use std::fs;

use serde_json::json;

use crate::{harness::*, status::assert_summary};

const SIZE: usize = 1_500_000;

fn sync_directly(client: &Device, server: &Device) {
    let (_server, url) = server.serve();
    client.run_ok(&["sync", &url]);
}

#[track_caller]
fn compact_blocks(device: &Device, options: &[&str]) {
    let result = device.run_json(&[&["compact"], options].concat());
    assert!(
        result["freed_bytes"].as_u64() > Some(SIZE as u64 / 2),
        "{result}"
    );
}

/// Adds a member that clones from the relay, and returns its files' contents.
#[track_caller]
fn clone_as_new_member(environment: &Environment, admin: &Device, relay: &Relay) -> Vec<Vec<u8>> {
    let member = environment.create_device("new");
    admin.add_member(&member, "reader");
    admin.run_ok(&["sync", "--no-content"]);
    let id = admin.get_status()["repository_id"]
        .as_str()
        .unwrap()
        .to_owned();
    member.run_ok(&[
        "clone",
        &relay.url.replacen('?', &format!("/{id}?"), 1),
        ".",
    ]);
    member.read_files().into_values().collect()
}

#[test]
fn conflict_after_a_relay_rollback_keeps_the_compacted_version() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob, carol] = environment.create_team(&relay, ["alice", "bob", "carol"]);
    relay.stop();
    copy_directory(&relay.data_directory, &environment.get_path("backup"));
    relay.restart();
    let content = generate_bytes(1, SIZE);
    alice.write_file("data.bin", &content);
    sync_all(&[&alice, &bob]);
    sync_directly(&alice, &bob);
    compact_blocks(&alice, &[]);
    compact_blocks(&bob, &[]);
    for seed in 2..5 {
        carol.write_file("data.bin", generate_bytes(seed, SIZE));
        carol.commit();
    }
    relay.kill();
    fs::remove_dir_all(&relay.data_directory).unwrap();
    fs::rename(environment.get_path("backup"), &relay.data_directory).unwrap();
    relay.restart();
    // A bundle brings the conflict without any exchange that would rebuild the blocks.
    let bundle = environment.get_path("bundle").display().to_string();
    carol.run_ok(&["bundle", "create", &bundle]);
    for device in [&alice, &bob] {
        device.run_ok(&["bundle", "apply", &bundle]);
        assert!(
            device
                .read_files()
                .into_values()
                .any(|other| other == content)
        );
    }
    sync_all(&[&carol, &alice, &bob]);
    assert_converged(&[&alice, &bob, &carol]);
}

#[test]
fn rename_whose_blocks_no_holder_has_keeps_the_compacted_file() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("old.bin", generate_bytes(1, SIZE));
    sync_all(&[&alice, &bob]);
    compact_blocks(&bob, &[]);
    fs::rename(
        alice.directory.join("old.bin"),
        alice.directory.join("new.bin"),
    )
    .unwrap();
    alice.run_ok(&["sync"]);
    bob.run_ok(&["sync", "--no-content"]);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn compacted_author_keeps_a_version_that_another_device_replaces() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("data.bin", generate_bytes(1, SIZE));
    let version = alice.commit();
    sync_all(&[&alice, &bob]);
    sync_directly(&alice, &bob);
    compact_blocks(&alice, &[]);
    bob.remove_file("data.bin");
    sync_all(&[&bob, &alice]);
    let result = alice.run_json(&["compact"]);
    assert_eq!(result["freed_bytes"], 0);
    assert!(
        (SIZE..SIZE * 11 / 10).contains(&(result["retained_bytes"].as_u64().unwrap() as usize))
    );
    relay.kill();
    assert!(alice.run_ok(&["cat", "data.bin", "--at", &version]).stdout == generate_bytes(1, SIZE));
}

#[test]
fn every_holder_becomes_a_custodian_when_the_author_is_removed() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    bob.write_file("data.bin", generate_bytes(1, SIZE));
    sync_all(&[&bob, &alice]);
    alice.run_ok(&["evict", "data.bin", "--dry-run"]);
    alice.run_ok(&["member", "remove", "bob"]);
    alice
        .run(&["evict", "data.bin"])
        .assert_status(1)
        .assert_stderr_contains("--trust-relay");
}

#[test]
fn relay_that_lost_its_blocks_unnoticed_is_offered_them_again() {
    let environment = Environment::new();
    let mut relay = environment.start_relay_with("relay", &["--scrub-rate", "0"]);
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("data.bin", generate_bytes(1, SIZE));
    sync_all(&[&alice, &bob]);
    relay.stop();
    for pack in list_files(&relay.data_directory)
        .iter()
        .filter(|path| path.extension() == Some("pack".as_ref()))
    {
        fs::write(pack, vec![0; pack.metadata().unwrap().len() as usize]).unwrap();
    }
    relay.restart();
    sync_directly(&alice, &bob);
    alice.run(&["evict", "data.bin"]).assert_status(1);
    bob.run_ok(&["evict", "data.bin"]);
    bob.run_ok(&["pin", "data.bin"]);
    bob.run(&["sync"]).assert_status(3);
    assert_summary(&bob, json!(["pending", ["waiting_for_content", 1, SIZE]]));
    alice.run_ok(&["sync"]);
    bob.run_ok(&["sync"]);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn content_that_was_compacted_before_any_relay_had_it_is_uploaded() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = ["alice", "bob"].map(|name| environment.create_device(name));
    let id = alice.run_json(&["init"])["repository_id"]
        .as_str()
        .unwrap()
        .to_owned();
    alice.add_member(&bob, "reader");
    alice.write_file("data.bin", generate_bytes(1, SIZE));
    alice.commit();
    let (_server, url) = alice.serve();
    bob.run_ok(&["clone", &url.replacen('?', &format!("/{id}?"), 1), "."]);
    sync_directly(&alice, &bob);
    compact_blocks(&alice, &[]);
    alice.run_ok(&["remote", "add", &relay.url]);
    alice.run_ok(&["sync", "--no-content"]);
    assert_ne!(alice.get_status()["blocks_not_held"], 0);
    assert_summary(&alice, json!(["pending", ["not_held", 1, SIZE]]));
    alice.run_ok(&["sync"]);
    assert_summary(&alice, json!(["safe"]));
    assert!(clone_as_new_member(&environment, &alice, &relay) == [generate_bytes(1, SIZE)]);
}

#[test]
fn compacted_file_with_blocks_of_two_epochs_refills_a_wiped_relay_in_one_sync() {
    for appended_length in [10, SIZE] {
        let environment = Environment::new();
        let mut relay = environment.start_relay("relay");
        let [alice, _] = environment.create_team(&relay, ["alice", "bob"]);
        let content = generate_bytes(1, 2 * SIZE + appended_length);
        alice.write_file("data.bin", &content[..2 * SIZE]);
        alice.run_ok(&["sync"]);
        alice.run_ok(&["member", "remove", "bob"]);
        alice.write_file("data.bin", &content);
        alice.run_ok(&["sync"]);
        compact_blocks(&alice, &["--trust-relay"]);
        relay.wipe();
        alice.run_ok(&["sync"]);
        assert!(clone_as_new_member(&environment, &alice, &relay) == [content]);
    }
}

#[test]
fn compacted_daemon_refills_a_wiped_relay() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("data.bin", generate_bytes(1, SIZE));
    alice.run_ok(&["sync"]);
    compact_blocks(&alice, &["--trust-relay"]);
    let _daemon = alice.start_daemon(&["--no-discovery"]);
    relay.wipe();
    wait_until("bob has the file", || {
        bob.run(&["sync"]);
        bob.read_file("data.bin") == Some(generate_bytes(1, SIZE))
    });
}

#[test]
fn evicted_file_is_reported_until_another_device_refills_the_wiped_relay() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("data.bin", generate_bytes(1, SIZE));
    sync_all(&[&alice, &bob]);
    alice.run_ok(&["evict", "data.bin", "--trust-relay"]);
    assert_summary(&alice, json!(["safe"]));
    relay.wipe();
    alice.run_ok(&["sync"]);
    assert_summary(
        &alice,
        json!(["needs_attention", ["cannot_supply", 1, SIZE]]),
    );
    sync_all(&[&bob, &alice]);
    assert_summary(&alice, json!(["safe"]));
}

#[test]
fn leave_refuses_while_work_or_custody_exists_only_here_and_keeps_the_files() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("data.bin", generate_bytes(1, SIZE));
    for (expected, next_command) in [
        ("uncommitted", "commit"),
        ("not held", "sync"),
        ("--trust-relay", "status"),
    ] {
        alice
            .run(&["leave"])
            .assert_status(1)
            .assert_stderr_contains(expected)
            .assert_stderr_contains("data.bin");
        alice.run_ok(&[next_command]);
    }
    bob.run_ok(&["sync"]);
    let preview = bob.run_json(&["leave", "--dry-run"]);
    assert!(preview["freed_bytes"].as_u64() >= Some(SIZE as u64));
    assert_eq!(bob.run_json(&["leave"]), preview);
    alice.run_ok(&["leave", "--trust-relay"]);
    for device in [&alice, &bob] {
        assert_eq!(
            list_files(&device.directory),
            [device.directory.join("data.bin")]
        );
        assert_eq!(
            device.run_json(&["repositories"])["repositories"],
            json!([])
        );
    }
}

#[test]
fn deleted_project_has_a_clear_state_and_can_be_left() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("note", "text");
    sync_all(&[&alice, &bob]);
    fs::remove_dir_all(&alice.directory).unwrap();
    fs::create_dir(&alice.directory).unwrap();
    alice
        .run(&["sync", "--all"])
        .assert_status(1)
        .assert_stderr_contains("gannet leave")
        .assert_stderr_contains("survey");
    let status = alice.run_json(&["--repository", "survey", "status"]);
    assert_eq!(status["problems"][0]["kind"], "working_directory_missing");
    alice.run_ok(&["--repository", "survey", "leave"]);
    alice.run_ok(&["sync", "--all"]);
    bob.run_ok(&["sync"]);
    assert_eq!(bob.read_text("note").unwrap(), "text");
}

#[test]
fn evict_and_pin_of_one_part_apply_to_the_whole_file_set() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    for (seed, path) in (0..).zip([
        "a [1].shp",
        "a [1].shx",
        "a [1].dbf",
        "a [1].prj",
        "other.prj",
    ]) {
        alice.write_file(path, generate_bytes(seed, 10_000));
    }
    sync_all(&[&alice, &bob]);
    assert_eq!(bob.run_json(&["evict", "*.dbf"])["file_count"], 4);
    bob.run_ok(&["sync"]);
    assert!(bob.read_files().keys().eq(["other.prj"]));
    bob.run_ok(&["pin", "*.shp"]);
    bob.run_ok(&["sync"]);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn unselected_file_of_a_removed_author_is_reported_when_the_relay_loses_it() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.run_ok(&["unpin", "data.bin"]);
    bob.write_file("data.bin", generate_bytes(1, SIZE));
    sync_all(&[&bob, &alice]);
    alice.run_ok(&["member", "remove", "bob"]);
    alice.run_ok(&["sync"]);
    assert_summary(&alice, json!(["safe"]));
    relay.wipe();
    alice.run_ok(&["sync"]);
    assert_summary(
        &alice,
        json!(["needs_attention", ["cannot_supply", 1, SIZE]]),
    );
}

#[test]
fn change_on_a_reader_needs_attention() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, reader] = ["alice", "reader"].map(|name| environment.create_device(name));
    let url = alice.init(&relay);
    alice.add_member(&reader, "reader");
    alice.run_ok(&["sync"]);
    reader.run_ok(&["clone", &url, "."]);
    reader.write_file("note", "text");
    assert_summary(
        &reader,
        json!([
            "needs_attention",
            ["read_only", 0, 0],
            ["uncommitted", 1, 4]
        ]),
    );
}

#[test]
fn compacted_author_keeps_its_version_when_equal_content_arrives_under_another_root() {
    for is_executable in [false, cfg!(unix)] {
        let environment = Environment::new();
        let mut relay = environment.start_relay("relay");
        let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
        let content = generate_bytes(1, SIZE);
        // The removal starts a key epoch, in which the same content has another root.
        alice.add_member(&environment.create_device("carol"), "reader");
        alice.run_ok(&["member", "remove", "carol"]);
        alice.write_file("data.bin", &content);
        let version = alice.commit();
        alice.run_ok(&["sync"]);
        compact_blocks(&alice, &[]);
        // The longer log makes Bob's concurrent version the visible one.
        for index in 0..12 {
            bob.write_file("data.bin", index.to_string());
            bob.commit();
        }
        bob.write_file("data.bin", &content);
        bob.run_ok(&["sync"]);
        if is_executable {
            let path = bob.directory.join("data.bin");
            check_prerequisite(&["chmod", "+x", path.to_str().unwrap()]).unwrap();
        }
        sync_all(&[&bob, &alice]);
        relay.wipe();
        alice.run_ok(&["sync"]);
        assert!(clone_as_new_member(&environment, &alice, &relay) == [&content[..]]);

        alice.run_ok(&["compact"]);
        if !is_executable {
            alice.run(&["leave"]).assert_status(1);
        }
        alice.run(&["evict", "data.bin"]);
        bob.remove_file("data.bin");
        sync_all(&[&bob, &alice]);
        relay.kill();
        assert!(alice.run_ok(&["cat", "data.bin", "--at", &version]).stdout == content);
    }
}

/// Enough files for the status to store its cursor.
const MANY_FILE_COUNT: u64 = 100;
const SMALL_SIZE: u64 = 5000;

fn write_many_files(device: &Device) {
    for index in 0..MANY_FILE_COUNT {
        device.write_file(
            &format!("{index}.bin"),
            generate_bytes(index, SMALL_SIZE as usize),
        );
    }
}

#[test]
fn stored_status_does_not_outlive_the_content_of_a_wiped_relay() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    write_many_files(&alice);
    alice.run_ok(&["sync"]);
    alice.run_ok(&["evict", "7.bin", "--trust-relay"]);
    assert_summary(&alice, json!(["safe"]));
    relay.wipe();
    alice.run_ok(&["sync"]);
    // The second status continues from the cursor of the first.
    for _ in 0..2 {
        assert_summary(
            &alice,
            json!(["needs_attention", ["cannot_supply", 1, SMALL_SIZE]]),
        );
    }
    alice.run_ok(&["verify"]);
}

#[test]
fn stored_status_reports_unheld_content_that_arrives_from_a_device() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    sync_directly(&bob, &alice);
    write_many_files(&alice);
    alice.run_ok(&["sync", "--no-content"]);
    bob.run(&["sync"]).assert_status(3);
    let total_bytes = MANY_FILE_COUNT * SMALL_SIZE;
    assert_summary(
        &bob,
        json!([
            "pending",
            ["waiting_for_content", MANY_FILE_COUNT, total_bytes]
        ]),
    );
    sync_directly(&bob, &alice);
    assert_summary(
        &bob,
        json!([
            "pending",
            ["carried_not_held", MANY_FILE_COUNT, total_bytes]
        ]),
    );
    bob.run_ok(&["verify"]);
}
