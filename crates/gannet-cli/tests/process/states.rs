//! Tags, dates and exports.

use std::{collections::BTreeMap, fs, process::Command, time::SystemTime};

use crate::{harness::*, purge::create_recoverable_team};

type Files = BTreeMap<String, Vec<u8>>;

/// Exports `state`, checks the manifest with `sha256sum`, and returns the other files.
#[track_caller]
fn export_files(environment: &Environment, device: &Device, state: &str) -> Files {
    let parent = tempfile::tempdir_in(environment.get_path("")).unwrap();
    let path = parent.path().join("export");
    let name = device.run_json(&["repositories"])["repositories"][0]["name"].clone();
    let result = device.run_json(&[
        "export",
        path.to_str().unwrap(),
        "--at",
        state,
        "--repository",
        name.as_str().unwrap(),
    ]);
    assert_eq!(fs::read_dir(parent.path()).unwrap().count(), 1);
    let (mut files, manifest_name) = (read_files(&path), result["manifest"].as_str().unwrap());
    let manifest = files.remove(manifest_name).unwrap();
    assert_eq!(
        manifest.iter().filter(|byte| **byte == b'\n').count(),
        files.len()
    );
    if cfg!(target_os = "linux") && !files.is_empty() {
        let mut command = Command::new("sha256sum");
        command.args(["--check", "--strict", "--quiet", manifest_name]);
        assert!(command.current_dir(&path).status().unwrap().success());
    }
    files
}

/// Runs an export that must fail with `status` and `message`, and leave nothing.
#[track_caller]
fn assert_export_fails(
    environment: &Environment,
    device: &Device,
    state: &str,
    status: i32,
    message: &str,
) {
    let parent = tempfile::tempdir_in(environment.get_path("")).unwrap();
    let path = parent.path().join("export");
    (device.run(&["export", path.to_str().unwrap(), "--at", state]))
        .assert_status(status)
        .assert_stderr_contains(message);
    assert_eq!(fs::read_dir(parent.path()).unwrap().count(), 0);
}

fn add_member(
    environment: &Environment,
    admin: &Device,
    url: &str,
    name: &str,
    options: &[&str],
) -> Device {
    let device = environment.create_device(name);
    admin.add_member(&device, "reader");
    admin.run_ok(&["sync"]);
    device.run_ok(&[&["clone", url], options].concat());
    device
}

fn create_table(last_row: &str) -> String {
    let rows =
        String::from_iter((0..2000).map(|index| format!("{index},gannet {}\n", index * 7919)));
    format!("id,species\n{rows}{last_row}\n")
}

fn append_row(device: &Device, row: &str) {
    let text = device.read_text("counts.csv").unwrap();
    device.write_file("counts.csv", format!("{text}{row}\n"));
}

/// Gives both devices a merged table, and a file of each, with no operation after them all.
fn commit_concurrently([first, second]: [&Device; 2]) {
    first.write_file("counts.csv", create_table("first row,tern"));
    first.write_file("photos/nest.jpg", generate_bytes(1, 300_000));
    sync_all(&[first, second]);
    for device in [first, second] {
        let row = format!("first row,tern\n{},skua", device.name);
        device.write_file("counts.csv", create_table(&row));
        device.write_file(&format!("notes/{}.txt", device.name), &device.name);
        device.commit();
    }
    sync_all(&[first, second, first]);
    let text = first.read_text("counts.csv").unwrap();
    assert_eq!(text.matches("skua").count(), 2);
}

fn get_url(device: &Device, relay: &Relay) -> String {
    let id = device.get_status()["repository_id"]
        .as_str()
        .unwrap()
        .to_owned();
    relay.url.replacen('?', &format!("/{id}?"), 1)
}

#[test]
fn tags_of_a_writer_and_a_reader_survive_retention_and_export_equally_everywhere() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let ([alice, bob], recovery) = create_recoverable_team(&environment, &relay, ["alice", "bob"]);
    commit_concurrently([&alice, &bob]);
    let url = get_url(&alice, &relay);
    let analyst = add_member(
        &environment,
        &alice,
        &url,
        "analyst",
        &["--no-content", "."],
    );
    let first = alice.read_files();
    analyst.run_ok(&["tag", "draft"]);
    analyst.run_ok(&["sync", "--no-content"]);
    bob.write_file("photos/nest.jpg", generate_bytes(2, 300_000));
    let second = bob.read_files();
    bob.run_ok(&["tag", "Paper v2"]);
    bob.run_ok(&["tag", "Paper v2"]);
    for seed in [3, 4] {
        bob.write_file("photos/nest.jpg", generate_bytes(seed, 300_000));
        append_row(&bob, &format!("seed {seed},puffin"));
        bob.run_ok(&["sync"]);
    }
    (bob.run(&["tag", "Paper v2"]).assert_status(1)).assert_stderr_contains("exists");
    alice.run_ok(&["sync"]);
    let result = alice.run_json(&["retention", "set", "--versions", "0"]);
    assert_eq!(result["versions_released"], 2, "expected those of seed 3");
    alice.run_ok(&["release", "approve", "--all", "--recovery-home", &recovery]);
    sync_all(&[&alice, &bob]);

    let archive = add_member(
        &environment,
        &alice,
        &url,
        "archive",
        &["--bare", "--no-content"],
    );
    analyst.run_ok(&["sync", "--no-content"]);
    analyst.write_file("uncommitted.txt", "stays as it is");
    let (files_before, history_before) = (analyst.read_files(), analyst.export_history());
    relay.stop();
    assert_export_fails(&environment, &analyst, "draft", 3, "photos/nest.jpg");
    assert_eq!(export_files(&environment, &bob, "Paper v2"), second);
    relay.restart();
    for device in [&alice, &analyst, &archive] {
        assert_eq!(export_files(&environment, device, "draft"), first);
        assert_eq!(export_files(&environment, device, "Paper v2"), second);
    }
    assert_eq!(analyst.read_files(), files_before);
    assert_eq!(analyst.export_history(), history_before);
    let printed = alice.run_ok(&["cat", "counts.csv", "--at", "draft"]).stdout;
    assert_eq!(printed, first["counts.csv"]);

    (bob.run(&["tag", "--delete", "draft"]).assert_status(1))
        .assert_stderr_contains("only an admin");
    alice.run_ok(&["tag", "--delete", "draft", "--dry-run"]);
    assert_eq!(
        alice.run_json(&["tag", "--list"])["tags"]
            .as_array()
            .unwrap()
            .len(),
        2
    );
    alice.run_ok(&["tag", "--delete", "draft"]);
    sync_all(&[&alice, &bob]);
    assert_export_fails(&environment, &bob, "draft", 1, "is no tag");
    bob.run_ok(&["restore", ".", "--at", "Paper v2"]);
    assert_eq!(bob.read_files(), second);
}

#[test]
fn export_names_the_files_that_a_purge_or_a_cutoff_has_changed() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let ([alice, bob], recovery) = create_recoverable_team(&environment, &relay, ["alice", "bob"]);
    alice.write_file("sites.bin", generate_bytes(1, 50_000));
    alice.run_ok(&["tag", "with-sites"]);
    let result = alice.run_json(&["purge", "sites.bin", "--recovery-home", &recovery]);
    assert_eq!(result["affected_tags"], serde_json::json!(["with-sites"]));
    assert_export_fails(
        &environment,
        &alice,
        "with-sites",
        1,
        "erased the content of \"sites.bin\"",
    );

    bob.write_file("forged.txt", "by a thief");
    sync_all(&[&bob, &alice]);
    alice.run_ok(&["tag", "with-forgery"]);
    alice.run_ok(&["member", "remove", &bob.get_key(), "--cutoff", "none"]);
    assert_export_fails(
        &environment,
        &alice,
        "with-forgery",
        1,
        "can differ: \"forged.txt\"",
    );
    alice.run(&["ls", "--at", "with-forgery"]).assert_status(1);
}

#[test]
fn date_names_the_merge_of_all_that_was_committed_by_then() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    commit_concurrently([&alice, &bob]);
    let get_time_s = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let (expected, time_s) = (alice.read_files(), get_time_s());
    wait_until("the next second starts", || get_time_s() > time_s);
    append_row(&alice, "later,puffin");
    bob.remove_file("notes/alice.txt");
    sync_all(&[&alice, &bob, &alice]);
    let date = jiff::Timestamp::from_second(time_s as i64)
        .unwrap()
        .to_string();
    for device in [&alice, &bob] {
        assert_eq!(export_files(&environment, device, &date), expected);
        assert_eq!(
            export_files(&environment, device, "2001-01-01"),
            Files::new()
        );
        assert_eq!(
            export_files(&environment, device, "2999-01-01"),
            alice.read_files()
        );
    }
}

#[test]
fn unusual_names_are_exported_and_unusable_ones_change_nothing() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let names = ["SHA256SUMS", "-", " é *.txt", "a\\b"];
    for name in &names[..if cfg!(windows) { 2 } else { 4 }] {
        alice.write_file(name, name);
    }
    for name in ["", "2027", "2027-03-14", "v1^", "a\nb", &"x".repeat(256)] {
        (alice.run(&["tag", name]).assert_status(1)).assert_stderr_contains("cannot name a tag");
    }
    let id = alice.run_json(&["tag", "v1"])["tags"][0]["operation_id"].clone();
    let expected = alice.read_files();
    assert_eq!(export_files(&environment, &alice, "v1"), expected);
    let occupied = bob.home.to_str().unwrap();
    let in_other_home = bob.directory.join("inside");
    let drive = environment.get_path("drive");
    let mount = Mount::create_tmpfs("size=1m", &drive);
    let mut cases = vec![
        ("inside", "in a working directory"),
        (in_other_home.to_str().unwrap(), "in a working directory"),
        (occupied, "not empty"),
    ];
    cases.extend((mount.as_ref()).map(|_| (drive.to_str().unwrap(), "a mount point")));
    for (path, message) in cases {
        (alice.run(&["export", path, "--at", "v1"]).assert_status(1))
            .assert_stderr_contains(message);
    }
    assert_eq!(alice.read_files(), expected);

    bob.write_file("other.txt", "concurrent");
    bob.run_ok(&["tag", "v1"]);
    sync_all(&[&alice, &bob, &alice]);
    assert_export_fails(&environment, &bob, "v1", 1, "2 different tags");
    assert_eq!(
        export_files(&environment, &bob, &id.as_str().unwrap()[..12]),
        expected
    );
}

#[test]
fn release_0_4_0_syncs_and_commits_beside_a_tag() {
    let Ok(old_executable) = std::env::var("GANNET_0_4_0") else {
        return;
    };
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let mut devices = ["old", "new"].map(|name| environment.create_device(name));
    devices[0].executable = old_executable.leak();
    share_repository(&relay, &devices);
    let [old, new] = &devices;
    commit_concurrently([old, new]);
    let expected = old.read_files();
    new.run_ok(&["tag", "v1"]);
    sync_all(&[new, old]);
    append_row(old, "later,puffin");
    sync_all(&[old, new]);
    assert_converged(&[old, new]);
    assert_eq!(old.get_status()["verdict"], "safe");
    assert_eq!(export_files(&environment, new, "v1"), expected);
}
