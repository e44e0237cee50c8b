//! Content that a device already has, or does not want, does not cross the link.

use std::{fmt::Write, fs};

use crate::harness::*;

const FILE_BYTES: usize = 600_000;

fn write_photographs(device: &Device) {
    for index in 0..5 {
        device.write_file(
            &format!("card/day/{index}.jpg"),
            generate_bytes(index, FILE_BYTES),
        );
    }
}

/// Returns the `field` of a successful sync's result.
fn measure_sync(device: &Device, field: &str) -> usize {
    device.run_json(&["sync"])[field].as_u64().unwrap() as usize
}

#[test]
fn equal_import_under_another_key_epoch_is_not_fetched() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob, carol] = environment.create_team(&relay, ["alice", "bob", "carol"]);
    alice.run_ok(&["member", "remove", &carol.get_key()]);
    write_photographs(&bob);
    bob.commit();
    alice.write_file("note", "This makes her versions the visible ones.");
    alice.commit();
    write_photographs(&alice);
    alice.run_ok(&["sync"]);
    bob.run_ok(&["sync", "--no-content"]);
    // Requests and acknowledgements for his own upload are the rest.
    let received_bytes = measure_sync(&bob, "bytes_received");
    assert!(received_bytes < FILE_BYTES / 3, "{received_bytes}");
    sync_all(&[&alice, &bob]);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn files_that_move_to_another_repository_are_not_fetched_again() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    write_photographs(&alice);
    sync_all(&[&alice, &bob]);
    fs::remove_dir_all(alice.directory.join("card")).unwrap();
    alice.run_ok(&["sync", "--allow-mass-deletion"]);
    bob.run_ok(&["sync"]);
    let archives = [alice, bob].map(|device| Device {
        directory: environment.get_path(format!("{}-archive", device.name)),
        ..device
    });
    (archives.iter()).for_each(|device| fs::create_dir(&device.directory).unwrap());
    share_repository(&relay, &archives);
    write_photographs(&archives[0]);
    archives[0].run_ok(&["sync"]);
    let received_bytes = measure_sync(&archives[1], "bytes_received");
    assert!(received_bytes < FILE_BYTES / 20, "{received_bytes}");
    assert_converged(&[&archives[0], &archives[1]]);
}

#[test]
fn join_adopts_a_copy_and_refuses_an_unrelated_directory() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = ["alice", "bob"].map(|name| environment.create_device(name));
    alice.init(&relay);
    write_photographs(&alice);
    alice.run_ok(&["sync"]);
    let name = alice.get_status()["name"].as_str().unwrap().to_owned();
    let invitation = alice.run_json(&["invite", "create", "--name", "bob"]);
    alice.run_ok(&["sync"]);
    let arguments = [
        "join",
        invitation["invitation"].as_str().unwrap(),
        "--into",
        ".",
        "--adopt",
    ];
    let copy = Device {
        directory: bob.directory.join(name),
        ..environment.create_device("copy")
    };
    copy.write_file("diary.txt", "private");
    bob.run(&arguments)
        .assert_status(1)
        .assert_stderr_contains("no copy");

    copy.remove_file("diary.txt");
    write_photographs(&copy);
    let received_bytes = bob.run_json(&arguments)["bytes_received"].as_u64().unwrap();
    assert!(received_bytes < FILE_BYTES as u64 / 20, "{received_bytes}");
    alice.write_file("later.txt", "later");
    alice.run_ok(&["sync"]);
    bob.run_ok(&["sync", "--all"]);
    assert_eq!(copy.read_files(), alice.read_files());
}

#[test]
fn evicted_directory_stays_evicted_after_a_colleague_renames_it() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    write_photographs(&alice);
    alice.write_file("report/text.txt", "text");
    sync_all(&[&alice, &bob]);
    bob.run_ok(&["evict", "card/"]);
    for (source, target) in [("card/day/0.jpg", "report/0.jpg"), ("card", "card-2027")] {
        fs::rename(alice.directory.join(source), alice.directory.join(target)).unwrap();
    }
    sync_all(&[&alice, &bob]);
    assert_eq!(
        Vec::from_iter(bob.read_files().into_keys()),
        ["report/0.jpg", "report/text.txt"]
    );
    bob.run_ok(&["pin", "card-2027/"]);
    bob.run_ok(&["sync"]);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn rotation_of_a_log_sends_only_its_new_lines() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let format_lines = |seed, count: usize| {
        let mut text = String::new();
        for line in generate_bytes(seed, 20 * count).chunks(20) {
            writeln!(text, "{line:02x?}").unwrap();
        }
        text
    };
    // The second rotation replaces the first one's file.
    for seed in [10, 20] {
        let lines = format_lines(seed, 10_000);
        alice.write_file("station.txt", &lines);
        sync_all(&[&alice, &bob]);
        alice.write_file("station.1.txt", lines + &format_lines(seed + 1, 20));
        alice.write_file("station.txt", "");
        let sent_bytes = measure_sync(&alice, "bytes_sent");
        assert!(sent_bytes < 20_000, "{sent_bytes}");
        bob.run_ok(&["sync"]);
        assert_converged(&[&alice, &bob]);
    }
}

#[test]
fn import_of_tiny_files_stays_out_of_the_operations_that_a_later_note_follows() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    for index in 0..600 {
        alice.write_file(&format!("import/{index}.dat"), generate_bytes(index, 3000));
    }
    alice.commit();
    alice.write_file("note.txt", "urgent");
    let result = alice.run_json(&["sync", "--no-content"]);
    assert!(result["bytes_sent"].as_u64().unwrap() < 900_000, "{result}");
    bob.run(&["sync"]).assert_status(3);
    assert_eq!(bob.read_text("note.txt").unwrap(), "urgent");
    sync_all(&[&alice, &bob]);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn file_that_exceeds_the_free_space_of_the_relay_is_refused_before_it_is_sent() {
    let environment = Environment::new();
    let Some(_mount) = Mount::create_tmpfs("size=24m", &environment.get_path("volume")) else {
        return;
    };
    let volume = environment.get_path("volume");
    let relay = environment.start_relay_with("relay", &["--volume", volume.to_str().unwrap()]);
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("video.mp4", generate_bytes(1, 30_000_000));
    alice.write_file("photo.jpg", generate_bytes(2, FILE_BYTES));
    let result = alice.run(&["sync", "--json"]).assert_status(3).parse_json();
    assert!(
        result["bytes_sent"].as_u64().unwrap() < 4 * FILE_BYTES as u64,
        "{result}"
    );
    alice
        .run_ok(&["status"])
        .assert_stdout_contains("storage is full");
    bob.run(&["sync"]).assert_status(3);
    assert_eq!(bob.read_file("photo.jpg"), alice.read_file("photo.jpg"));
}
