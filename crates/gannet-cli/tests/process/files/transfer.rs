//! Edits and renames move only new blocks, also across a key epoch.

use std::fs;

use serde_json::json;

use crate::harness::*;

/// Syncs `source` and then `target`, and returns the larger of the two transfers in bytes.
fn measure_transfer(source: &Device, target: &Device) -> u64 {
    let sent = source.run_json(&["sync"])["bytes_sent"].as_u64().unwrap();
    sent.max(
        target.run_json(&["sync"])["bytes_received"]
            .as_u64()
            .unwrap(),
    )
}

#[test]
fn insertion_rename_and_copy_move_only_new_blocks_after_a_removal() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob, removed] = environment.create_team(&relay, ["alice", "bob", "removed"]);
    let mut bytes = generate_bytes(1, 30_000_000);
    alice.write_file("data/large", &bytes);
    alice.write_file("data/small", generate_bytes(2, 200_000));
    assert!(measure_transfer(&alice, &bob) > 30_000_000);
    alice.run_ok(&["member", "remove", &removed.get_key()]);
    sync_all(&[&alice, &bob]);

    fs::rename(bob.directory.join("data"), bob.directory.join("renamed")).unwrap();
    fs::copy(
        bob.directory.join("renamed/small"),
        bob.directory.join("copy"),
    )
    .unwrap();
    assert!(measure_transfer(&bob, &alice) < 20_000);
    bytes.splice(15_000_000..15_000_000, [7; 1000]);
    alice.write_file("renamed/large", &bytes);
    assert!(measure_transfer(&alice, &bob) < 10_000);
    assert_converged(&[&alice, &bob]);
}

/// The most that a sync with one small edit may move. The edited files are far larger.
const SMALL_SYNC_BYTES: u64 = 8_000;

/// Overwrites a few bytes at ten offsets of `bytes`, and appends some.
fn edit_bytes(bytes: &mut Vec<u8>, seed: u64) {
    let step = bytes.len() / 10;
    for index in 0..10 {
        bytes[index * step + seed as usize * 16..][..8].copy_from_slice(&generate_bytes(seed, 8));
    }
    bytes.extend(generate_bytes(seed, 40));
}

#[test]
fn edits_by_turns_cost_their_own_size_and_every_version_stays_readable() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob, late] = environment.create_team(&relay, ["alice", "bob", "late"]);
    for (path, length) in [("small", 100_000), ("large", 5_000_000)] {
        let mut bytes = generate_bytes(1, length);
        alice.write_file(path, &bytes);
        sync_all(&[&alice, &bob]);
        let mut versions = Vec::new();
        for (seed, (source, target)) in (0..4).zip([(&alice, &bob), (&bob, &alice)].repeat(2)) {
            edit_bytes(&mut bytes, seed);
            source.write_file(path, &bytes);
            versions.push((source.commit(), bytes.clone()));
            let moved_bytes = measure_transfer(source, target);
            assert!(moved_bytes < SMALL_SYNC_BYTES, "{path}: {moved_bytes}");
            assert!(target.read_file(path).unwrap() == bytes);
        }
        for (operation, expected) in versions {
            assert!(alice.run_ok(&["cat", path, "--at", &operation]).stdout == expected);
        }
    }
    sync_all(&[&late]);
    assert_converged(&[&alice, &bob, &late]);
    late.run_ok(&["verify"]);
}

#[test]
fn chain_passes_through_a_peer_a_bundle_and_a_wiped_relay() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [author, peer, courier, reader] =
        environment.create_team(&relay, ["author", "peer", "courier", "reader"]);
    let mut bytes = generate_bytes(1, 2_000_000);
    for seed in 0..5 {
        edit_bytes(&mut bytes, seed);
        // This becomes a data block of the delta.
        bytes.extend(generate_bytes(100 + seed, 200_000));
        author.write_file("data", &bytes);
        author.commit();
    }
    let (_server, url) = author.serve();
    peer.run_ok(&["sync", &url]);
    assert!(peer.read_file("data").unwrap() == bytes);
    let bundle = environment.get_path("bundle");
    peer.run_ok(&["bundle", "create", bundle.to_str().unwrap()]);
    assert!(bundle.metadata().unwrap().len() < 3_100_000);
    courier.run_ok(&["bundle", "apply", bundle.to_str().unwrap()]);
    relay.kill();
    fs::remove_dir_all(&relay.data_directory).unwrap();
    relay.restart();
    sync_all(&[&courier, &reader]);
    assert_converged(&[&author, &peer, &courier, &reader]);
}

#[test]
fn apply_stores_each_version_of_a_path_as_a_difference() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [logger, reader] = environment.create_team(&relay, ["logger", "reader"]);
    let mut bytes = generate_bytes(1, 500_000);
    logger.write_file("log", &bytes);
    sync_all(&[&logger, &reader]);
    let mut input = String::new();
    for seed in 0..5 {
        edit_bytes(&mut bytes, seed);
        let source = environment.get_path(format!("version{seed}"));
        fs::write(&source, &bytes).unwrap();
        input += &format!("{}\n", json!({"path": "log", "file": source}));
    }
    logger.run_with_input(&["apply"], input).assert_status(0);
    assert!(measure_transfer(&logger, &reader) < SMALL_SYNC_BYTES);
    assert!(reader.read_file("log").unwrap() == bytes);
}

#[test]
fn file_that_is_renamed_and_edited_in_one_commit_costs_only_the_edit() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    // Neither names nor sizes say which file became which.
    let mut files = [1, 2, 3].map(|seed| generate_bytes(seed, 500_000));
    for (index, bytes) in files.iter().enumerate() {
        alice.write_file(&format!("draft-{index}.txt"), bytes);
    }
    sync_all(&[&alice, &bob]);
    files.reverse();
    let paths = ["2027/a.csv", "2027/b", "2027/c.bak"].map(String::from);
    for (index, bytes) in files.iter_mut().enumerate() {
        bytes.splice(100..100, *b"an inserted row");
        alice.remove_file(&format!("draft-{index}.txt"));
        alice.write_file(&paths[index], bytes);
    }
    assert!(measure_transfer(&alice, &bob) < SMALL_SYNC_BYTES);
    assert!(
        bob.read_files()
            .into_iter()
            .eq(paths.into_iter().zip(files))
    );
}

#[test]
fn compacted_device_fetches_and_appends_only_the_difference() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, tablet] = environment.create_team(&relay, ["alice", "tablet"]);
    for (path, length) in [("small", 100_000), ("large", 5_000_000)] {
        let mut bytes = generate_bytes(length as u64, length);
        alice.write_file(path, &bytes);
        sync_all(&[&alice, &tablet]);
        for (seed, source, target) in [
            (0, &alice, &tablet),
            (1, &tablet, &alice),
            (2, &alice, &tablet),
        ] {
            let freed_bytes = tablet.run_json(&["compact"])["freed_bytes"]
                .as_u64()
                .unwrap();
            assert!(
                freed_bytes >= length as u64,
                "{path}, edit {seed}: {freed_bytes}"
            );
            match seed {
                2 => edit_bytes(&mut bytes, seed),
                _ => bytes.extend(generate_bytes(seed, 200)),
            }
            source.write_file(path, &bytes);
            let moved_bytes = measure_transfer(source, target);
            assert!(
                moved_bytes < SMALL_SYNC_BYTES,
                "{path}, edit {seed}: {moved_bytes}"
            );
            assert!(target.read_file(path).unwrap() == bytes);
        }
    }
}

#[test]
fn version_whose_only_chain_is_lost_is_stored_again_from_the_working_file() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let mut bytes = generate_bytes(1, 500_000);
    for seed in 0..2 {
        edit_bytes(&mut bytes, seed);
        alice.write_file("data", &bytes);
        alice.commit();
    }
    for path in list_files(&alice.home) {
        if path.extension() == Some("pack".as_ref()) {
            fs::remove_file(path).unwrap();
        }
    }
    alice.run(&["sync"]);
    bob.run_ok(&["sync"]);
    assert!(
        bob.read_files()
            .into_iter()
            .eq([("data".to_owned(), bytes)])
    );
    let expected = alice.export_history();
    alice.run(&["sync"]);
    assert!(alice.export_history() == expected);
}

#[test]
fn compacted_device_applies_a_bundle_that_has_only_a_delta() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, tablet] = environment.create_team(&relay, ["alice", "tablet"]);
    let [first, second] =
        ["first", "second"].map(|name| environment.get_path(name).display().to_string());
    let mut bytes = generate_bytes(1, 1_500_000);
    alice.write_file("data", &bytes);
    sync_all(&[&alice, &tablet]);
    alice.run_ok(&["bundle", "create", &first]);
    assert!(tablet.run_json(&["compact"])["freed_bytes"].as_u64() > Some(1_000_000));
    edit_bytes(&mut bytes, 0);
    alice.write_file("data", &bytes);
    alice.run_ok(&["bundle", "create", &second, "--since", &first]);
    assert!(fs::metadata(&second).unwrap().len() < SMALL_SYNC_BYTES);
    tablet.run_ok(&["bundle", "apply", &second]);
    assert!(tablet.read_file("data").unwrap() == bytes);
}

#[cfg(target_os = "linux")]
#[test]
fn edit_of_a_workbook_or_an_archive_moves_a_small_part_of_it() {
    if check_prerequisite(&["soffice", "--version"])
        .and(check_prerequisite(&["zip", "-v"]))
        .is_none()
    {
        return;
    }
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let save_documents = |rows: &[String]| {
        fs::write(environment.get_path("counts.csv"), rows.concat()).unwrap();
        let script = r#"set -e
            for format in xlsx ods; do
                soffice "-env:UserInstallation=file://$PWD/office" --headless --convert-to $format --outdir "$1" counts.csv
            done
            gzip <counts.csv >"$1/counts.csv.gz"
            zip - counts.csv >"$1/counts.zip""#;
        let mut command = std::process::Command::new("sh");
        command
            .args(["-c", script, "sh"])
            .arg(&alice.directory)
            .current_dir(environment.get_path(""));
        Process::spawn(&mut command).wait().assert_status(0);
    };
    let values = generate_bytes(1, 60_000);
    let mut rows = Vec::from_iter(
        values
            .chunks(6)
            .map(|row| format!("gannet,{row:?}\n").replace(['[', ']', ' '], "")),
    );
    let appended = rows.split_off(9_980);
    save_documents(&rows);
    let whole_bytes = measure_transfer(&alice, &bob);
    bob.run_ok(&["compact", "--trust-relay"]);
    for edit in [vec!["gannet,1,2,3,4,5,6\n".to_owned()], appended] {
        let index = if edit.len() == 1 { 100 } else { rows.len() - 1 };
        rows.splice(index..=index, edit);
        save_documents(&rows);
        let edit_bytes = measure_transfer(&alice, &bob);
        assert!(
            edit_bytes < whole_bytes / 25,
            "{edit_bytes} of {whole_bytes}"
        );
        assert_converged(&[&alice, &bob]);
        bob.run_ok(&["compact", "--trust-relay"]);
    }
    assert_eq!(bob.run_json(&["verify"])["errors"], json!([]));
}

#[cfg(target_os = "linux")]
#[test]
fn received_rename_moves_a_file_unless_it_is_open_or_has_another_name() {
    use std::os::unix::fs::MetadataExt;
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = &environment.create_team(&relay, ["alice", "bob"]);
    let names = ["inline", "blocks", "open", "linked"];
    for (seed, name) in (0..).zip(names) {
        alice.write_file(
            &format!("old/{name}"),
            generate_bytes(seed, 100 + 9000 * seed as usize),
        );
    }
    // Without it the directory would move whole, by one rename.
    alice.write_file("old/stays", "unmoved");
    sync_all(&[alice, bob]);
    let identify_files = |directory: &str| {
        names.map(|name| {
            let metadata = bob.directory.join(directory).join(name).metadata().unwrap();
            (metadata.ino(), metadata.created().ok())
        })
    };
    let old_ids = identify_files("old");
    let _reader = fs::File::open(bob.directory.join("old/open")).unwrap();
    fs::hard_link(
        bob.directory.join("old/linked"),
        bob.directory.with_file_name("link"),
    )
    .unwrap();
    fs::rename(alice.directory.join("old"), alice.directory.join("new")).unwrap();
    alice.remove_file("new/stays");
    alice.write_file("old/stays", "unmoved");
    alice.write_file("other", alice.read_file("new/blocks").unwrap());
    sync_all(&[alice, bob]);
    assert!(bob.read_files() == alice.read_files());
    let new_ids = identify_files("new");
    assert_eq!(
        [0, 1, 2, 3].map(|index| old_ids[index] == new_ids[index]),
        [true, true, false, false]
    );
    assert_eq!(
        fs::read_dir(bob.directory.join(".gannet/staging"))
            .unwrap()
            .count(),
        0
    );
}
