//! What earlier releases wrote stays whole when their relay moves into a bucket and is rebuilt from it.

use std::{env, process::Command};

use super::*;
use crate::released_formats::{
    RELEASES, extract_fixture, read_expected, relocate_device, replace_address,
};

const MEDIA_BYTES: usize = 1_200_000;

/// Restarts `relay` with the bucket, uploads everything, and restarts it on an empty data directory.
fn rebuild_from_bucket(fixture: &Fixture, relay: &mut Relay, prefix: &str) {
    relay.arguments = vec!["--object-store".into(), format_url(prefix)];
    relay.variables = fixture.list_variables();
    relay.restart();
    flush_spool(relay);
    relay.wipe();
}

#[test]
fn released_relay_is_rebuilt_from_a_bucket() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    for release in RELEASES {
        eprintln!("release {release}");
        let environment = Environment::new();
        extract_fixture(&environment, release);
        let mut relay = environment.start_relay("relay");
        rebuild_from_bucket(&fixture, &mut relay, release);
        let [alice, bob, dave] =
            ["alice", "bob", "dave"].map(|name| relocate_device(&environment, &relay, name));
        // No device has connected, so every block comes from the bucket.
        let url = replace_address(&read_expected(&environment, "url"), &relay);
        run_until_complete(&dave, &["clone", &url, "."]);
        assert_converged(&[&bob, &dave]);
        sync_all(&[&alice, &dave]);
        assert!(dave.read_files() == read_files(&environment.get_path("expected/files")));
    }
}

#[test]
fn released_media_merges_purges_and_edits_stay_whole() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    // CI does not build 0.1.0, which the fixtures cover.
    let first_release = env::var("GANNET_0_1_0").ok().map(|_| 1);
    for minor_version in first_release.into_iter().chain(2..=4) {
        let program = env::var(format!("GANNET_0_{minor_version}_0")).unwrap_or_default();
        if check_prerequisite(&[&program, "--version"]).is_some() {
            test_upgrade(&fixture, program.leak(), minor_version);
        }
    }
}

/// Works with `program` until its relay is killed, and then upgrades every party.
fn test_upgrade(fixture: &Fixture, program: &'static str, minor_version: u32) {
    eprintln!("release 0.{minor_version}.0");
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    relay.kill();
    fs::remove_dir_all(&relay.data_directory).unwrap();
    let mut command = Command::new(program);
    command.args(["relay", "--listen", relay.get_address(), "--data"]);
    let mut old_relay = Process::spawn(command.arg(&relay.data_directory));
    old_relay.read_url();
    let mut devices = ["alice", "bob", "recovery"].map(|name| environment.create_device(name));
    let current_program = devices[0].executable;
    (devices.iter_mut()).for_each(|device| device.executable = program);
    let [alice, bob, recovery] = &devices;
    let key = recovery.get_key();
    let result = alice.run_json(&["init", "--relay", &relay.url, "--recovery-key", &key]);
    let url = result["url"].as_str().unwrap();
    alice.add_member(bob, "writer");

    let photo = generate_bytes(1, MEDIA_BYTES);
    alice.write_file("media/photo.jpg", &photo);
    alice.write_file("media/copy.jpg", &photo);
    alice.write_file("media/call.wav", generate_bytes(2, MEDIA_BYTES));
    alice.write_file("people.dat", generate_bytes(3, 100_000));
    alice.write_file("plan.dat", generate_bytes(4, 50_000));
    let rows = String::from_iter((0..2000).map(|index| format!("{index},gannet\n")));
    let table = format!("id,species\n{rows}");
    alice.write_file("counts.csv", &table);
    let first_operation = alice.commit();
    alice.run_ok(&["sync"]);
    bob.run_ok(&["clone", url, "."]);
    for (seed, device) in [(5, alice), (6, bob)] {
        device.write_file("plan.dat", generate_bytes(seed, 50_000));
        device.write_file("counts.csv", format!("{table}{},shag\n", device.name));
    }
    bob.write_file("media/call.wav", generate_bytes(7, MEDIA_BYTES));
    sync_all(&[alice, bob]);
    let has_purges = minor_version >= 3;
    if has_purges {
        let home = recovery.home.to_str().unwrap();
        alice.run_ok(&["purge", "people.dat", "--recovery-home", home]);
        sync_all(&[alice, bob]);
    }
    alice.run_ok(&["compact", "--trust-relay"]);
    bob.run_ok(&["compact"]);
    drop(old_relay);
    let (unpushed, uncommitted) = (generate_bytes(8, MEDIA_BYTES), generate_bytes(9, 60_000));
    bob.write_file("media/unpushed.jpg", &unpushed);
    bob.commit();
    bob.write_file("uncommitted.dat", &uncommitted);
    let edited_photo = [&photo[..], b"edited"].concat();
    alice.write_file("media/copy.jpg", &edited_photo);
    let edited_table = alice.read_text("counts.csv").unwrap() + "uncommitted,tern\n";
    alice.write_file("counts.csv", edited_table);
    let read_state = |device: &Device| (device.export_history(), device.read_files());
    let expected_states = [alice, bob].map(read_state);

    (devices.iter_mut()).for_each(|device| device.executable = current_program);
    let [alice, bob, recovery] = &devices;
    for (device, expected) in [alice, bob].into_iter().zip(expected_states) {
        device.run_ok(&["verify"]);
        assert!(read_state(device) == expected, "{}", device.name);
    }
    rebuild_from_bucket(fixture, &mut relay, &format!("season-{minor_version}"));
    run_until_complete(recovery, &["clone", url, "."]);
    assert!(recovery.read_file("media/copy.jpg").as_ref() == Some(&photo));
    sync_all(&[alice, bob, recovery]);
    assert_converged(&[alice, bob, recovery]);

    let mut files = recovery.read_files();
    let counts = String::from_utf8(files.remove("counts.csv").unwrap()).unwrap();
    let mut added_rows = Vec::from_iter(counts.strip_prefix(&table).unwrap().lines());
    added_rows.sort();
    assert_eq!(added_rows, ["alice,shag", "bob,shag", "uncommitted,tern"]);
    assert_eq!(files.remove("people.dat").is_none(), has_purges);
    let plans = files.extract_if(.., |path, _| path.starts_with("plan."));
    let plans = HashSet::<_>::from_iter(plans.map(|(_, content)| content));
    assert!(plans == [5, 6].map(|seed| generate_bytes(seed, 50_000)).into());
    let expected_files = [
        ("media/call.wav", generate_bytes(7, MEDIA_BYTES)),
        ("media/copy.jpg", edited_photo),
        ("media/photo.jpg", photo),
        ("media/unpushed.jpg", unpushed),
        ("uncommitted.dat", uncommitted),
    ];
    assert!(
        files
            == expected_files
                .map(|(path, content)| (path.into(), content))
                .into()
    );

    // Both compactions dropped this earlier version, so only the bucket has it.
    let restore = ["restore", "media/call.wav", "--at", &first_operation];
    wait_until("the earlier version is restored", || {
        bob.run_ok(&["sync"]);
        bob.run(&restore).exit_status == Some(0)
    });
    assert!(bob.read_file("media/call.wav") == Some(generate_bytes(2, MEDIA_BYTES)));
}
