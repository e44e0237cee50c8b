//! Opens what each release stored. `tests/releases/write_fixture.sh` wrote and describes the fixtures.

use std::{collections::BTreeSet, fs, path::Path};

use serde_json::{Value, json};

use crate::harness::{
    Device, Environment, Relay, assert_converged, read_files, sync_all, wait_until,
};

pub const RELEASES: [&str; 4] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"];

pub fn extract_fixture(environment: &Environment, release: &str) {
    let archive_path = format!(
        "{}/tests/releases/{release}.tar.gz",
        env!("CARGO_MANIFEST_DIR")
    );
    let decoder = flate2::read::GzDecoder::new(fs::File::open(archive_path).unwrap());
    tar::Archive::new(decoder)
        .unpack(environment.get_path(""))
        .unwrap();
}

/// Returns the fixture's device `name`, with its home pointed at its new path and at `relay`.
pub fn relocate_device(environment: &Environment, relay: &Relay, name: &str) -> Device {
    let mut device = environment.create_device(name);
    let path = device.home.join("repositories.json");
    let Ok(bytes) = fs::read(&path) else {
        return device;
    };
    let mut registry: Value = serde_json::from_slice(&bytes).unwrap();
    for config in registry["repositories"]
        .as_object_mut()
        .unwrap()
        .values_mut()
    {
        if let Some(directory) = config["working_directory"].as_str() {
            let (_, suffix) = directory.split_once("/files").unwrap();
            device.directory.push(suffix.trim_start_matches('/'));
            config["working_directory"] = json!(device.directory.canonicalize().unwrap());
        }
        let url = &mut config["remotes"][0]["url"];
        *url = json!(replace_address(url.as_str().unwrap(), relay));
    }
    fs::write(path, registry.to_string()).unwrap();
    device
}

/// Runs `test` on the repository `survey` of each release, with alice, bob, carol and dave.
fn test_each_release(test: impl Fn(&Environment, &Relay, [Device; 4])) {
    for release in RELEASES {
        eprintln!("release {release}");
        let environment = Environment::new();
        extract_fixture(&environment, release);
        let relay = environment.start_relay("relay");
        let names = ["alice", "bob", "carol", "dave"];
        test(
            &environment,
            &relay,
            names.map(|name| relocate_device(&environment, &relay, name)),
        );
    }
}

pub fn read_expected(environment: &Environment, name: &str) -> String {
    let text = fs::read_to_string(environment.get_path("expected").join(name)).unwrap();
    text.trim().to_owned()
}

/// Asserts that `device` has the history that its release exported, intact, and that reading it changes no file.
fn assert_opens_whole(environment: &Environment, device: &Device) {
    let files = device.read_files();
    let expected = environment.get_path(format!("expected/{}.history", device.name));
    assert!(device.export_history() == fs::read(expected).unwrap());
    assert_eq!(device.run_json(&["verify"])["errors"], json!([]));
    assert!(device.read_files() == files);
}

/// Returns the distinct lines of the CSV files and rows of the databases in the working directory of `device`.
fn collect_records(device: &Device) -> BTreeSet<String> {
    let mut records = BTreeSet::new();
    for (path, content) in device.read_files() {
        match Path::new(&path).extension().and_then(|text| text.to_str()) {
            Some("csv") => {
                records.extend(String::from_utf8(content).unwrap().lines().map(Into::into))
            }
            Some("sqlite" | "gpkg") => {
                let database = rusqlite::Connection::open(device.directory.join(path)).unwrap();
                let query = "SELECT rowid || ' ' || observer || ' ' || count FROM counts";
                let mut statement = database.prepare(query).unwrap();
                let rows = statement.query_map([], |row| row.get::<_, String>(0));
                records.extend(rows.unwrap().map(Result::unwrap));
            }
            _ => {}
        }
    }
    records
}

/// Returns the released `url`, with its pin and token, at the current address of `relay`.
pub fn replace_address(url: &str, relay: &Relay) -> String {
    let remainder = url.trim().trim_start_matches("gannet://");
    let suffix = &remainder[remainder.find(['/', '?']).unwrap()..];
    format!("gannet://{}{suffix}", relay.get_address())
}

fn clone_fixture(environment: &Environment, relay: &Relay, device: &Device) {
    let url = read_expected(environment, "url");
    device.run_ok(&["clone", &replace_address(&url, relay), "."]);
}

#[test]
fn released_homes_open_whole() {
    test_each_release(|environment, _, [alice, bob, carol, _]| {
        for device in [&alice, &bob, &carol] {
            assert_opens_whole(environment, device);
        }
        let status = alice.get_status();
        assert_eq!(status["conflicts"], json!(["notes.txt"]));
        assert_eq!(status["operations_not_held"], 1);
        assert_eq!(
            alice.run_json(&["diff"])["files"].as_array().unwrap().len(),
            1
        );
        assert_eq!(bob.run_json(&["commit"])["operation_ids"], json!([]));
        for (path, expected) in bob.read_files() {
            assert!(bob.run_ok(&["cat", &path]).stdout == expected, "{path}");
        }
    });
}

#[test]
fn released_homes_sync_through_the_released_relay() {
    test_each_release(|environment, relay, [alice, bob, carol, dave]| {
        // `assert_converged` ignores which version of a conflict has the plain name.
        let read_notes = || [&alice, &bob].map(|device| device.read_text("notes.txt").unwrap());
        let released_notes = read_notes();
        sync_all(&[&alice, &bob]);
        assert_eq!(read_notes(), released_notes);
        clone_fixture(environment, relay, &dave);
        assert_converged(&[&alice, &bob, &dave]);
        assert!(dave.read_files() == read_files(&environment.get_path("expected/files")));
        carol.run(&["sync"]).assert_status(1);
        assert!(carol.read_file("carol-excluded.csv").is_some());

        let mut content = bob.read_file("data/chunked.csv").unwrap();
        content.extend(b"a row after the upgrade\n");
        bob.write_file("data/chunked.csv", &content);
        sync_all(&[&bob, &alice, &dave]);
        assert_converged(&[&alice, &bob, &dave]);
        assert!(alice.read_file("data/chunked.csv") == Some(content));
    });
}

#[test]
fn released_bundle_applies() {
    test_each_release(|environment, _, [_, bob, _, dave]| {
        let bundle_path = environment.get_path("survey.bundle");
        dave.run_ok(&["bundle", "apply", bundle_path.to_str().unwrap()]);
        let select = ["--repository", "survey"];
        let history = dave
            .run_ok(&[&select[..], &["export-history"]].concat())
            .stdout;
        assert!(history == bob.export_history());
        // From 0.3.0 on, an author has its own version of a conflict under the plain name.
        let is_in_conflict = |path: &str| path.starts_with("notes.");
        let mut files = read_files(&environment.get_path("expected/files"));
        files.retain(|path, _| is_in_conflict(path));
        assert_eq!(files.len(), 2);
        let authored = bob.read_files().into_iter();
        files.extend(authored.filter(|(path, _)| !is_in_conflict(path)));
        for (path, expected) in files {
            let actual = dave.run_ok(&[&select[..], &["cat", &path]].concat()).stdout;
            assert!(actual == expected, "{path}");
        }
    });
}

/// Release 0.1.0 refuses each of these files unless it states version 1.
#[test]
fn opened_stores_and_new_bundles_state_a_later_version() {
    test_each_release(|_, relay, [alice, ..]| {
        alice.get_status();
        let registry = fs::read(alice.home.join("repositories.json")).unwrap();
        assert_ne!(
            serde_json::from_slice::<Value>(&registry).unwrap()["version"],
            1
        );
        for directory in [&alice.home.join("history"), &relay.data_directory] {
            let index = rusqlite::Connection::open(directory.join("history.sqlite")).unwrap();
            let version =
                index.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0));
            assert!(version.unwrap() > 1);
            assert!(fs::read(directory.join("history.log")).unwrap()[18] > 1);
        }
        alice.run_ok(&["bundle", "create", "../new.bundle"]);
        assert!(alice.read_file("../new.bundle").unwrap()[14] > 1);
    });
}

#[test]
fn released_organization_syncs_with_its_conflicts_invitation_and_courier() {
    RELEASES[1..].iter().copied().for_each(test_organization);
}

fn test_organization(release: &str) {
    eprintln!("release {release}");
    let environment = Environment::new();
    extract_fixture(&environment, release);
    let relay = environment.start_relay("relay");
    let [office, erin, frank, porter, mut grace] = ["office", "erin", "frank", "porter", "grace"]
        .map(|name| relocate_device(&environment, &relay, name));
    for device in [&erin, &frank] {
        assert_opens_whole(&environment, device);
        assert_eq!(device.run_json(&["commit"])["operation_ids"], json!([]));
    }
    let expected_records = collect_records(&frank);
    assert_eq!(
        expected_records.len(),
        (1 + 97 + 12 * 3 + 2 * 2) + (3000 + 12 * 5 + 2 * 7)
    );

    // Only the courier brings frank's last delta, and a new member reads every chain from the relay.
    let repository_id = read_expected(&environment, "repository_id");
    porter.run_ok(&["sync", &relay.url, "--repository", &repository_id]);
    let invitation = read_expected(&environment, "invitation");
    grace.run_ok(&["join", &invitation, "--remote", &relay.url]);
    grace.directory.push("birds");
    erin.run_ok(&["sync"]);
    for device in [&erin, &grace] {
        assert!(device.read_file("notes.md") == frank.read_file("notes.md"));
        assert!(collect_records(device) == expected_records);
    }

    let mut notes = erin.read_file("notes.md").unwrap();
    notes.extend(b"a line after the upgrade\n");
    erin.write_file("notes.md", &notes);
    sync_all(&[&erin, &frank, &grace]);
    for device in [&erin, &frank, &grace] {
        assert!(device.export_history() == erin.export_history());
        assert!(device.read_file("notes.md").as_ref() == Some(&notes));
        assert!(collect_records(device) == expected_records);
    }

    let key_home = environment.get_path("organization");
    office.run_ok(&["sync", "--all"]);
    office.run_ok(&[
        "organization",
        "remove",
        "frank",
        "--key-home",
        key_home.to_str().unwrap(),
    ]);
    office.run_ok(&["sync", "--all"]);
    frank.run(&["sync"]).assert_status(1);
    erin.run_ok(&["sync"]);
}

/// Extracts the repository `season` of `release`, and starts its restored relay with `arguments`.
fn open_season(
    environment: &Environment,
    release: &str,
    arguments: &[&str],
) -> (Relay, [Device; 3]) {
    extract_fixture(environment, release);
    let relay = environment.start_relay_with("restored-relay", arguments);
    let devices = ["heidi", "ivan", "judy"].map(|name| relocate_device(environment, &relay, name));
    (relay, devices)
}

/// Asserts that a clone of `season` from `relay` has the files that the release had, merged ones included.
fn assert_season_clones_whole(environment: &Environment, relay: &Relay, device: &Device) {
    let url = replace_address(&read_expected(environment, "season_url"), relay);
    device.run_ok(&["clone", &url, "."]);
    assert!(device.read_files() == read_files(&environment.get_path("expected/season")));
}

#[test]
fn released_views_lineages_and_purges_open_whole_and_sync() {
    RELEASES[2..].iter().copied().for_each(test_season);
}

fn test_season(release: &str) {
    eprintln!("release {release}");
    let environment = Environment::new();
    let (relay, [heidi, ivan, judy]) = open_season(&environment, release, &[]);
    for device in [&heidi, &ivan] {
        assert_opens_whole(&environment, device);
        assert_eq!(device.run_json(&["commit"])["operation_ids"], json!([]));
        assert_eq!(device.get_status()["conflicts"], json!([]));
    }
    assert_season_clones_whole(&environment, &relay, &judy);
    let count_releases = || {
        ivan.run_json(&["release", "list"])["releases"]
            .as_array()
            .unwrap()
            .len()
    };
    assert_eq!(count_releases(), 2);
    ivan.run_ok(&["release", "approve", "--all"]);

    // The new rows are edits of a merged view and of a version with a lineage.
    let mut expected_records = collect_records(&judy);
    assert_eq!(expected_records.len(), (1 + 20 + 2 * 2) + 4);
    for (device, id) in [(&heidi, 2), (&ivan, 3)] {
        let row = format!("after-{},1,shag", device.name);
        let text = device.read_text("counts.csv").unwrap();
        device.write_file("counts.csv", format!("{text}{row}\n"));
        expected_records.insert(row);

        let statement = format!("DELETE FROM counts WHERE fid = {id}");
        let database = rusqlite::Connection::open(device.directory.join("nests.gpkg")).unwrap();
        assert_eq!(database.execute(&statement, []).unwrap(), 1);
        expected_records.retain(|record| !record.starts_with(&format!("{id} ")));
    }
    sync_all(&[&heidi, &ivan, &judy]);
    assert_converged(&[&heidi, &ivan, &judy]);
    assert_eq!(collect_records(&judy), expected_records);
    assert_eq!(count_releases(), 0);
}

#[test]
fn released_restored_relay_keeps_current_files_when_it_applies_a_release() {
    RELEASES[2..].iter().copied().for_each(test_restored_relay);
}

fn test_restored_relay(release: &str) {
    eprintln!("release {release}");
    let environment = Environment::new();
    let (mut relay, [.., judy]) = open_season(&environment, release, &[]);
    relay.enable_metrics();
    let initial_bytes = relay.read_metric("block_bytes");
    relay.arguments.push("--release-grace=1s".into());
    relay.restart();
    wait_until("the relay has erased pending.dat", || {
        relay.read_metric("block_bytes") + 40_000 <= initial_bytes
    });
    assert_season_clones_whole(&environment, &relay, &judy);
}

/// Runs `test` on the repository `atlas` of each release, with kate, leo, tablet and mia.
fn test_each_atlas(test: impl Fn(&Environment, &Relay, [Device; 4])) {
    for release in &RELEASES[3..] {
        eprintln!("release {release}");
        let environment = Environment::new();
        extract_fixture(&environment, release);
        let volumes = ["volume-0", "volume-1"]
            .map(|name| format!("--volume={}", environment.get_path(name).display()));
        let relay = environment.start_relay_with("volume-relay", &[&volumes[0], &volumes[1]]);
        let names = ["kate", "leo", "tablet", "mia"];
        let devices = names.map(|name| relocate_device(&environment, &relay, name));
        test(&environment, &relay, devices);
    }
}

#[test]
fn released_relay_serves_both_volumes_and_the_open_invitation() {
    test_each_atlas(|environment, relay, [kate, ..]| {
        let mut nina = environment.create_device("nina");
        let invitation = read_expected(environment, "atlas_invitation");
        // No device has connected, so every block comes from the volumes. Only late.dat is missing.
        nina.run(&["join", &invitation, "--remote", &relay.url])
            .assert_status(3);
        nina.directory.push("atlas");
        let mut expected_files = read_files(&environment.get_path("expected/atlas"));
        let late_content = expected_files.remove("late.dat");
        assert!(nina.read_files() == expected_files);

        assert_opens_whole(environment, &kate);
        sync_all(&[&kate, &nina]);
        assert!(nina.read_file("late.dat") == late_content);
    });
}

#[test]
fn released_selection_roles_and_received_ignore_rules_still_apply() {
    test_each_atlas(|environment, _, [kate, leo, tablet, mia]| {
        for device in [&leo, &mia] {
            assert_opens_whole(environment, device);
        }
        kate.write_file("later.txt", "after the upgrade");
        sync_all(&[&kate, &leo, &mia, &kate]);
        let mut expected_files = read_files(&environment.get_path("expected/atlas"));
        expected_files.insert("later.txt".into(), b"after the upgrade".into());
        assert!(kate.read_files() == expected_files);
        for path in ["map.dat", "late.dat", "plots/renamed.csv"] {
            for device in [&leo, &mia] {
                assert!(device.read_file(path).as_ref() == expected_files.get(path));
            }
        }
        assert_eq!(mia.read_file("photos/0.jpg"), None);

        // The received rules outlast the rename of their directory.
        fs::rename(leo.directory.join("site"), leo.directory.join("field")).unwrap();
        mia.write_file("mia.txt", "written as a reader");
        mia.run(&["sync"]);
        tablet.run(&["sync"]).assert_status(1);
        sync_all(&[&leo, &kate]);
        assert!(leo.read_file("field/locations.secret").is_some());
        let paths = Vec::from_iter(kate.read_files().into_keys());
        let is_private = |path: &String| path.ends_with(".secret") || path.ends_with(".log");
        assert!(!paths.iter().any(is_private), "{paths:?}");
        assert_eq!(kate.read_text("mia.txt").unwrap(), "written as a writer\n");
        assert_eq!(tablet.read_file("later.txt"), None);
    });
}
