//! The tasks of `docs/guide.md` beyond syncing: members, drives, selection and remotes.

use std::{fs, io::Write};

use serde_json::json;

use crate::harness::{Environment, assert_converged, generate_bytes, sync_all, wait_until};

#[test]
fn a_removed_laptop_reads_nothing_new_and_its_late_work_needs_a_wider_cutoff() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    bob.write_file("early.txt", "kept");
    sync_all(&[&bob, &alice]);
    let expected_history = alice.export_history();
    alice
        .run_ok(&["member", "remove", "bob", "--dry-run"])
        .assert_stdout_contains("1 kept");
    assert!(alice.export_history() == expected_history);

    let members = &alice.run_json(&["member", "remove", &bob.get_key()])["members"];
    alice.write_file("secret.txt", "new");
    alice.run_ok(&["sync"]);
    bob.write_file("late.txt", "excluded");
    bob.run(&["sync"]).assert_status(1);
    alice.run_ok(&["sync"]);

    assert_eq!(members.as_array().unwrap().len(), 1);
    assert_eq!(bob.read_file("secret.txt"), None);
    assert_eq!(
        Vec::from_iter(alice.read_files().keys()),
        ["early.txt", "secret.txt"]
    );
    assert_eq!(alice.get_status()["operations_revoked"], 1);
    alice
        .run_ok(&["log"])
        .assert_stdout_contains("beyond the cutoff");
    alice.run_ok(&["member", "remove", "bob", "--widen-cutoff"]);
    alice.run_ok(&["sync"]);
    assert_eq!(alice.read_text("late.txt").unwrap(), "excluded");
}

#[test]
fn status_shows_a_reported_removal_until_the_device_is_added_again() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let get_reported_removal = || bob.get_status()["remotes"][0]["has_reported_removal"].clone();
    alice.run_ok(&["member", "remove", "bob"]);
    alice.run_ok(&["sync"]);
    assert_eq!(get_reported_removal(), false);

    bob.run(&["sync"]).assert_status(1);
    assert_eq!(get_reported_removal(), true);
    let text = bob.run_ok(&["status"]).get_text();
    assert!(
        text.contains("was removed") && !text.contains("matches"),
        "{text}"
    );

    alice.add_member(&bob, "writer");
    sync_all(&[&alice, &bob]);
    assert_eq!(get_reported_removal(), false);
}

#[test]
fn status_of_an_interrupted_clone_claims_no_match() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob] = ["alice", "bob"].map(|name| environment.create_device(name));
    let url = alice.init(&relay);
    relay.kill();
    bob.run(&["clone", &url, "."]).assert_status(3);

    bob.run_ok(&["status"])
        .assert_stdout_contains("nothing received yet");
}

#[test]
fn only_the_recovery_key_removes_the_creator() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob, drive] = ["alice", "bob", "drive"].map(|name| environment.create_device(name));
    let result = alice.run_json(&[
        "init",
        "--name",
        "survey",
        "--relay",
        &relay.url,
        "--recovery-key",
        &drive.get_key(),
    ]);
    let url = result["url"].as_str().unwrap();
    alice.add_member(&bob, "admin");
    alice.run_ok(&["sync"]);
    bob.run_ok(&["clone", url, "."]);
    let alice_key = alice.get_key();

    bob.run(&["member", "remove", &alice_key])
        .assert_status(1)
        .assert_stderr_contains("--recovery-home");
    bob.run_ok(&[
        "member",
        "remove",
        &alice_key,
        "--recovery-home",
        drive.home.to_str().unwrap(),
    ]);
    bob.write_file("notes.md", "text");
    bob.run_ok(&["sync"]);

    alice.run(&["sync"]).assert_status(1);
    assert_eq!(alice.read_file("notes.md"), None);
    // With no member left, the recovery key is a device of its own.
    drive.run_ok(&["clone", url]);
    assert_eq!(drive.read_text("survey/notes.md").unwrap(), "text");
}

#[test]
fn devices_that_are_never_online_converge_by_drive() {
    let environment = Environment::new();
    let [alice, bob, other] = ["alice", "bob", "other"].map(|name| environment.create_device(name));
    let bundle_path = environment.get_path("survey.bundle");
    let bundle = bundle_path.to_str().unwrap();
    alice.run_ok(&["init", "--name", "survey"]);
    alice.add_member(&bob, "writer");
    alice.write_file("scan.bin", generate_bytes(1, 2_000_000));
    alice.run_ok(&["bundle", "create", bundle]);

    let bytes = fs::read(bundle).unwrap();
    let truncated_path = environment.get_path("truncated.bundle");
    fs::write(&truncated_path, &bytes[..bytes.len() - 1]).unwrap();
    bob.run(&["bundle", "apply", truncated_path.to_str().unwrap()])
        .assert_status(1)
        .assert_stderr_contains("truncated");
    other.run_ok(&["init"]);
    other
        .run(&["bundle", "apply", bundle])
        .assert_status(1)
        .assert_stderr_contains("belongs to repository");
    assert!(fs::read(bundle).unwrap() == bytes);
    let non_member = environment.create_device("non-member");
    non_member
        .run_ok(&["bundle", "apply", bundle])
        .assert_stderr_contains("not a member");
    assert!(non_member.read_files().is_empty());

    assert_eq!(
        bob.run_json(&["bundle", "apply", bundle])["operations_received"],
        alice.get_status()["operation_count"]
    );
    bob.write_file("notes.md", "text");
    bob.run_ok(&["bundle", "create", bundle, "--repository", "survey"]);
    alice.run_ok(&["bundle", "apply", bundle]);
    assert_converged(&[&alice, &bob]);
    assert_eq!(alice.read_files().len(), 2);
}

#[test]
fn a_tablet_lists_everything_and_holds_what_it_selects() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, tablet] = environment.create_team(&relay, ["alice", "tablet"]);
    let videos = [1, 2].map(|seed| generate_bytes(seed, 1_000_000));
    alice.write_file("videos/1.mp4", &videos[0]);
    alice.write_file("videos/2.mp4", &videos[1]);
    alice.run_ok(&["sync"]);
    alice
        .run(&["evict", "videos/"])
        .assert_status(1)
        .assert_stderr_contains("nothing was evicted");

    tablet.run_ok(&["unpin", "videos/"]);
    tablet.run_ok(&["sync"]);
    tablet
        .run_ok(&["ls"])
        .assert_stdout_contains("videos/1.mp4  [not selected]");
    assert_eq!(tablet.get_status()["files_not_selected"], 2);
    let _daemon = tablet.start_daemon(&[]);
    tablet.run_ok(&["pin", "videos/2.mp4"]);
    tablet.wait_for_file("videos/2.mp4", &videos[1]);
    assert_eq!(tablet.read_files().len(), 1);

    assert_eq!(
        tablet.run_json(&["evict", "videos/", "--dry-run"])["file_count"],
        1
    );
    assert_eq!(tablet.read_files().len(), 1);
    tablet.run_ok(&["evict", "videos/"]);
    sync_all(&[&tablet, &alice]);
    assert_eq!(
        (tablet.read_files().len(), alice.read_files().len()),
        (0, 2)
    );
}

#[test]
fn a_metered_remote_carries_operations_only_and_hides_its_token() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let alice = environment.create_device("alice");
    alice.run_ok(&["init"]);
    let output = alice.run_ok(&[
        "remote",
        "add",
        &relay.url,
        "--name",
        "ship",
        "--operations-only",
        "--upload-limit",
        "50kB",
    ]);
    assert!(!output.get_text().contains("token"));
    alice.write_file("scan.bin", generate_bytes(1, 1_000_000));

    for selector in ["ship", &relay.url] {
        assert!(
            alice.run_json(&["sync", selector])["bytes_sent"]
                .as_u64()
                .unwrap()
                < 10_000
        );
    }
    assert_eq!(alice.get_status()["operations_not_held"], 0);
    alice.run_ok(&["status"]).assert_stdout_contains("not held");

    let remotes = &alice.run_json(&[
        "remote",
        "set",
        "ship",
        "--operations-only=false",
        "--upload-limit",
        "0",
    ])["remotes"];
    assert_eq!(remotes[0]["upload_limit"], json!(null));
    alice.run_ok(&["sync"]);
    assert_eq!(alice.get_status()["blocks_not_held"], 0);
    assert_eq!(
        alice.run_json(&["remote", "remove", "ship"])["remotes"],
        json!([])
    );
}

#[test]
fn a_moved_working_directory_keeps_syncing() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [mut alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    bob.write_file("notes.md", "text");
    let new_directory = environment.get_path("moved");
    fs::rename(&alice.directory, &new_directory).unwrap();
    alice.directory = new_directory;
    alice.write_file("counts.csv", "1");

    sync_all(&[&alice, &bob]);

    assert_converged(&[&alice, &bob]);
    assert_eq!(alice.read_files().len(), 2);
}

#[test]
fn an_ignore_file_works_with_any_line_ending() {
    let environment = Environment::new();
    for (index, rules) in [
        "*.tmp\nbuild/\n",
        "\u{feff}*.tmp\r\n\r\nbuild/",
        "*.tmp\rbuild/\r",
    ]
    .into_iter()
    .enumerate()
    {
        let alice = environment.create_device(&index.to_string());
        for path in [".gannetignore", "a.tmp", "build/b"] {
            alice.write_file(path, rules);
        }
        alice.run_ok(&["init"]);
        assert_eq!(alice.run_json(&["commit"])["files_written"], 1, "{rules:?}");
    }
}

#[test]
fn evict_keeps_ignore_files_so_that_ignored_files_stay_uncommitted() {
    let environment = Environment::new();
    let alice = environment.create_device("alice");
    alice.write_file("site/.gannetignore", "private.txt\n");
    alice.write_file("site/private.txt", "nest coordinates");
    alice.write_file("site/notes.md", "text");
    alice.run_ok(&["init"]);
    alice.commit();
    alice.run_ok(&["evict", "site/"]);
    assert_eq!(alice.read_file("site/notes.md"), None);
    assert_eq!(alice.run_json(&["commit"])["operation_ids"], json!([]));
}

#[test]
fn a_command_on_an_ignore_file_does_not_cover_its_directory() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    for index in 0..30 {
        alice.write_file(&format!("data/{index}.csv"), index.to_string());
    }
    for device in [&alice, &bob] {
        device.write_file(".gannetignore", &device.name);
    }
    sync_all(&[&alice, &bob]);
    fs::remove_dir_all(alice.directory.join("data")).unwrap();
    let differences = alice.run_json(&["diff", ".gannetignore"]);
    alice.run_ok(&["resolve", ".gannetignore"]);
    alice
        .run(&["commit"])
        .assert_status(1)
        .assert_stderr_contains("30 missing files");
    assert_eq!(differences["files"], json!([]));
}

#[test]
fn a_removed_remote_is_no_known_copy() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("scan.bin", generate_bytes(1, 100_000));
    sync_all(&[&alice, &bob]);
    bob.run_ok(&["remote", "remove", &relay.url]);
    bob.run(&["evict", "scan.bin"])
        .assert_status(1)
        .assert_stderr_contains("no other known copy");

    bob.run_ok(&["remote", "add", &relay.url]);
    bob.run_ok(&["sync"]);
    assert_eq!(bob.run_json(&["evict", "scan.bin"])["file_count"], 1);
}

#[test]
fn a_replaced_relay_holds_nothing() {
    let environment = Environment::new();
    let [old_relay, new_relay] = ["old", "new"].map(|name| environment.start_relay(name));
    let [alice] = environment.create_team(&old_relay, ["alice"]);
    alice.write_file("scan.bin", generate_bytes(1, 100_000));
    alice.run_ok(&["sync"]);
    let name = old_relay.get_address();
    alice.run_ok(&["remote", "set", name, "--url", &new_relay.url]);
    let status = alice.get_status();
    assert_eq!(status["operations_not_held"], status["operation_count"]);
    assert_eq!(status["blocks_not_held"], 1);
}

#[test]
fn bundle_create_reports_the_files_whose_content_it_lacks() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    let bundle_path = environment.get_path("survey.bundle");
    let arguments = ["bundle", "create", bundle_path.to_str().unwrap()];
    alice.write_file("scan.bin", generate_bytes(1, 100_000));
    alice.run_ok(&["sync"]);
    let complete_result = alice.run_json(&arguments);
    alice.run_ok(&["compact"]);
    assert_eq!(alice.run_json(&arguments), complete_result);
    alice.run_ok(&["evict", "scan.bin", "--trust-relay"]);
    alice
        .run_ok(&arguments)
        .assert_stderr_contains("lacks the content of 1 file");
    assert_eq!(complete_result["files_without_content"], 0);
}

#[test]
#[cfg(target_os = "linux")]
fn sync_warns_of_a_file_that_is_still_being_written() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    let mut file = fs::File::create(alice.directory.join("dive.mp4")).unwrap();
    let output = std::thread::scope(|scope| {
        let sync = scope.spawn(|| alice.run_ok(&["sync"]));
        wait_until("the sync has ended", || {
            file.write_all(b"\0frame").unwrap();
            sync.is_finished()
        });
        sync.join().unwrap()
    });
    output.assert_stderr_contains("\"dive.mp4\" is still being written");
}

#[test]
fn an_operations_only_relay_does_not_replace_one_that_refuses_content() {
    let environment = Environment::new();
    let full_relay = environment.start_relay_with("full", &["--block-quota", "1kB"]);
    let metered_relay = environment.start_relay("metered");
    let [alice] = environment.create_team(&full_relay, ["alice"]);
    alice.run_ok(&["remote", "add", &metered_relay.url, "--operations-only"]);
    alice.write_file("scan.bin", generate_bytes(1, 100_000));
    alice
        .run(&["sync"])
        .assert_status(3)
        .assert_stderr_contains("did not store the content");
}
