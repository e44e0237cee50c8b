//! `gannet resolve --merge`, and automatic merges.

use crate::harness::*;

const PATH: &str = "counts.csv";

fn append_row(device: &Device, path: &str, row: &str) {
    device.write_file(path, device.read_text(path).unwrap() + "\r\n" + row);
}

/// Gives `target` all that `source` has, and not the reverse.
fn copy_history(environment: &Environment, source: &Device, target: &Device) {
    let path = environment.get_path(format!("{}-{}.bundle", source.name, target.name));
    source.run_ok(&["bundle", "create", path.to_str().unwrap()]);
    target.run_ok(&["bundle", "apply", path.to_str().unwrap()]);
}

#[test]
fn appended_rows_are_kept_once_when_two_devices_merge_overlapping_sets() {
    // The first table is inline, and the second is in blocks.
    for row_count in [3, 2000] {
        let environment = Environment::new();
        let relay = environment.start_relay("relay");
        let devices = environment.create_team(&relay, ["alice", "bob", "carol", "dave"]);
        let all @ [alice, bob, carol, dave] = devices.each_ref();
        let rows = String::from_iter((0..row_count).map(|index| format!("\r\n{index},gannet")));
        let table = format!("\u{feff}id,species{rows}");
        alice.write_file(PATH, &table);
        alice.write_file(".gannetmerge", "\u{feff}!*.csv\r\n");
        sync_all(&all);
        for device in all {
            append_row(device, PATH, &device.name);
            device.commit();
        }
        for merger in [alice, dave] {
            copy_history(&environment, bob, merger);
            copy_history(&environment, carol, merger);
            merger.run_ok(&["resolve", PATH, "--merge"]);
        }
        sync_all(&[alice, dave, bob]);
        assert_eq!(bob.read_files().len(), 3);
        // Carol's version is a common ancestor, which Bob has only if it is a base of a merged version.
        if !bob
            .build_command(&["resolve", PATH, "--merge"])
            .output()
            .unwrap()
            .status
            .success()
        {
            bob.run_ok(&["sync"]);
            bob.run_ok(&["resolve", PATH, "--merge"]);
        }
        sync_all(&[bob, alice, carol, dave]);
        assert_converged(&all);
        assert_eq!(carol.read_files().len(), 2);
        let text = carol.read_text(PATH).unwrap();
        let mut appended: Vec<_> = text.strip_prefix(&table).unwrap().split("\r\n").collect();
        appended.sort_unstable();
        assert_eq!(appended, ["", "alice", "bob", "carol", "dave"]);
    }
}

#[test]
fn uncommitted_edits_of_the_file_and_of_its_copy_are_merged() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    for device in [&alice, &bob] {
        device.write_file(PATH, format!("header\r\n{}", device.name));
    }
    sync_all(&[&alice, &bob]);
    for (index, path) in bob.read_files().keys().enumerate() {
        append_row(&bob, path, &index.to_string());
    }
    bob.run_ok(&["resolve", PATH, "--merge"]);
    assert_eq!(bob.read_files().len(), 1);
    let text = bob.read_text(PATH).unwrap();
    let mut rows: Vec<_> = text.lines().collect();
    rows[1..].sort_unstable();
    assert_eq!(rows, ["header", "0", "1", "alice", "bob"]);
}

#[test]
fn overlapping_edits_and_binary_files_stay_in_conflict() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("text", "a\nb\nc\n");
    alice.write_file("binary", "\0\n");
    sync_all(&[&alice, &bob]);
    for device in [&alice, &bob] {
        device.write_file("text", format!("a\n{}\nc\n", device.name));
        append_row(device, "binary", &device.name);
    }
    sync_all(&[&alice, &bob]);
    let expected = (bob.read_files(), bob.export_history());
    for (path, message) in [
        ("text", "line 2 was changed"),
        ("binary", "not a text file"),
    ] {
        let output = bob
            .run(&["resolve", path, "--merge", "--json"])
            .assert_status(1)
            .parse_json();
        assert!(output.to_string().contains(message), "{output}");
    }
    bob.run(&["resolve", "text", "--merge", "--keep", "text"])
        .assert_status(2);
    assert!((bob.read_files(), bob.export_history()) == expected);
}

#[test]
fn absent_ancestor_is_fetched_by_the_next_sync() {
    // In a CSV file, the obsolete first line would be the header.
    const PATH: &str = "counts.txt";
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob, late] = environment.create_team(&relay, ["alice", "bob", "late"]);
    let obsolete = String::from_iter(
        generate_bytes(1, 3_000_000)
            .iter()
            .map(|byte| char::from(b'0' + byte % 64)),
    );
    alice.write_file(PATH, format!("{obsolete}\nheader\n"));
    sync_all(&[&alice, &bob]);
    for device in [&alice, &bob] {
        device.write_file(PATH, format!("header\n{}\n", device.name));
    }
    sync_all(&[&alice, &bob, &late]);
    // With a reachable relay, `resolve` would fetch the ancestor itself.
    relay.kill();
    late.run(&["resolve", PATH, "--merge"]).assert_status(3);
    assert_eq!(late.read_files().len(), 2);
    relay.restart();
    late.run_ok(&["sync"]);
    relay.kill();
    late.run_ok(&["resolve", PATH, "--merge"]);
    let text = late.read_text(PATH).unwrap();
    assert!(
        ["header\nalice\nbob\n", "header\nbob\nalice\n"].contains(&text.as_str()),
        "{text}"
    );
}

#[test]
fn geopackages_csv_files_and_listed_files_merge_by_themselves_in_every_round() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let devices = environment.create_team(&relay, ["alice", "bob", "carol"]);
    let all @ [alice, bob, carol] = devices.each_ref();
    let open_database =
        |device: &Device| rusqlite::Connection::open(device.directory.join("nests.gpkg")).unwrap();
    alice.write_file(PATH, "author,round");
    (open_database(alice).execute_batch("CREATE TABLE nests (author, round)")).unwrap();
    alice.write_file(".gannetmerge", "*.log\n");
    alice.write_file("days.log", "days");
    sync_all(&all);
    for round in 1..=3 {
        for device in all {
            append_row(device, PATH, &format!("{},{round}", device.name));
            append_row(device, "days.log", &format!("{} {round}", device.name));
            let sql = "INSERT INTO nests VALUES (?, ?)";
            open_database(device)
                .execute(sql, (&device.name, round))
                .unwrap();
        }
        sync_all(&[alice, bob, carol, alice, bob]);
        for device in all {
            assert_eq!(device.read_files().len(), 4);
            assert_eq!(
                device.read_text("days.log").unwrap().lines().count(),
                1 + 3 * round as usize
            );
            let text = device.read_text(PATH).unwrap();
            assert_eq!(text.lines().count(), 1 + 3 * round as usize);
            assert_eq!(Some(text), alice.read_text(PATH));
            let sql = "SELECT count(*), count(DISTINCT author || round) FROM nests";
            let counts = open_database(device).query_row(sql, [], |row| row.try_into());
            assert_eq!(counts, Ok((3 * round, 3 * round)));
        }
    }
}

#[test]
fn short_season_with_gdal_ends_with_the_expected_rows() {
    // Debian's GDAL is for Debian's Python.
    const PYTHON: &str = "/usr/bin/python3";
    if check_prerequisite(&[PYTHON, "-c", "import osgeo_utils.samples.validate_gpkg"]).is_none() {
        return;
    }
    let script = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scripts/merging/season.py"
    );
    let mut command = std::process::Command::new(PYTHON);
    command.args(["-B", script, EXECUTABLE, "--rounds=4", "--initial-rows=20"]);
    assert!(spawn_child(&mut command).unwrap().wait().unwrap().success());
}

#[test]
fn feature_id_in_a_csv_file_keeps_its_feature_until_a_choice() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let open_database =
        |device: &Device| rusqlite::Connection::open(device.directory.join("nests.gpkg")).unwrap();
    let execute_sql = |device, sql| open_database(device).execute_batch(sql).unwrap();
    let list_features = |device| -> String {
        let sql = "SELECT group_concat(fid || name, ' ') FROM nests";
        (open_database(device).query_row(sql, [], |row| row.get(0))).unwrap()
    };
    execute_sql(
        &alice,
        "CREATE TABLE gpkg_contents (table_name TEXT); INSERT INTO gpkg_contents VALUES ('nests');
        CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT)",
    );
    sync_all(&[&alice, &bob]);
    execute_sql(&alice, "INSERT INTO nests (name) VALUES ('a'), ('b')");
    execute_sql(&bob, "INSERT INTO nests (name) VALUES ('c')");
    bob.write_file(
        "eggs.csv",
        format!("nest_id,grams\n{}", "1,104\n".repeat(1000)),
    );
    sync_all(&[&alice, &bob]);
    assert_eq!([&alice, &bob].map(list_features), ["1a 2b", "1c"]);

    let conflict = &bob.run_json(&["conflicts"])["conflicts"][0]["rows"][0];
    assert!(conflict.to_string().contains("becomes 3"), "{conflict}");
    let choice = format!("{}=2", conflict["id"].as_str().unwrap());
    bob.run_ok(&["resolve", "nests.gpkg", "--merge", "--choose", &choice]);
    sync_all(&[&bob, &alice]);
    assert_eq!([&alice, &bob].map(list_features), ["1a 2b 3c"; 2]);
}

/// Release 0.3.0 computed other line endings and flags. Its cached view differs from a current one by `has_current_rules`.
#[test]
fn view_of_release_0_3_0_is_replaced_and_an_edit_of_it_still_merges() {
    for is_edited in [false, true] {
        let environment = Environment::new();
        let relay = environment.start_relay("relay");
        let [alice, bob] = &environment.create_team(&relay, ["alice", "bob"]);
        alice.write_file(PATH, "id,species\r\n1,gannet");
        sync_all(&[alice, bob]);
        append_row(alice, PATH, "2,tern");
        append_row(bob, PATH, "3,skua");
        sync_all(&[alice, bob]);
        let current = alice.read_text(PATH).unwrap();
        let former = current.replace("\r\n", "\n");
        let list_entries = |path: std::path::PathBuf| {
            std::fs::read_dir(path)
                .unwrap()
                .map(|entry| entry.unwrap().path())
        };
        let views = list_entries(alice.home.join("repositories"))
            .find(|path| path.extension() == Some("views".as_ref()))
            .unwrap();
        let content_path = list_entries(views.join("content")).next().unwrap();
        let view_path = views.join("cache").join(content_path.file_name().unwrap());
        let mut view: serde_json::Value =
            serde_json::from_slice(&std::fs::read(&view_path).unwrap()).unwrap();
        view["digest"] = blake3::hash(former.as_bytes()).as_bytes()[..].into();
        view["size"] = former.len().into();
        std::fs::write(content_path, &former).unwrap();
        std::fs::write(&view_path, view.to_string()).unwrap();
        // Another selection has the checkout compare every file.
        alice.run_ok(&["pin", PATH]);
        alice.run_ok(&["sync"]);
        assert_eq!(alice.read_text(PATH).unwrap(), former);
        view["has_current_rules"] = false.into();
        std::fs::write(&view_path, view.to_string()).unwrap();
        // The migration of an earlier release's state does the same to the checkout's cursor.
        let state = rusqlite::Connection::open(alice.directory.join(".gannet/state.sqlite"));
        (state.unwrap())
            .execute_batch("DELETE FROM variables WHERE name = 1")
            .unwrap();

        if is_edited {
            alice.write_file(PATH, former + "\n4,shag");
            // It migrates the view before the edit is committed.
            alice.run_ok(&["conflicts"]);
            append_row(bob, PATH, "5,eider");
        }
        sync_all(&[alice, bob]);
        assert_eq!(alice.read_files(), bob.read_files());
        assert_eq!(alice.read_files().len(), 1);
        assert_eq!(
            alice.read_text(PATH).unwrap().lines().count(),
            4 + 2 * usize::from(is_edited)
        );
    }
}
