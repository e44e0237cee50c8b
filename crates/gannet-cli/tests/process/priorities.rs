//! `priority` and `get` without a daemon.

use std::{fs::File, time::SystemTime};

use serde_json::{Value, json};

use crate::harness::*;

fn list_queue(device: &Device, field: &str) -> Value {
    let result = device.run_json(&["priority"]);
    let files = result["queue"].as_array().unwrap().iter();
    files.map(|file| file[field].clone()).collect()
}

fn list_paths(device: &Device) -> Vec<String> {
    device.read_files().into_keys().collect()
}

#[test]
fn queue_follows_the_marks_and_no_version_on_hold_is_sent_or_reported_as_held() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("video/a.mp4", generate_bytes(1, 500_000));
    alice.commit();
    let sizes = [
        ("video/a.mp4", 40_000),
        ("b.jpg", 30_000),
        ("c.jpg", 60_000),
        ("d.pdf", 1_200_000),
        ("e.csv", 9000),
    ];
    for (path, size) in sizes {
        alice.write_file(path, generate_bytes(size as u64, size));
    }
    alice.commit();
    assert_eq!(
        list_queue(&alice, "path"),
        json!(["e.csv", "d.pdf", "b.jpg", "video/a.mp4", "c.jpg"])
    );
    for (pattern, mark) in [("video/", "hold"), ("c.jpg", "first"), ("*.csv", "last")] {
        alice.run_ok(&["priority", pattern, mark]);
    }
    assert_eq!(
        list_queue(&alice, "path"),
        json!(["c.jpg", "d.pdf", "b.jpg", "e.csv", "video/a.mp4"])
    );

    let result = alice.run(&["sync", "--json"]).assert_status(3).parse_json();
    assert!(
        result["errors"][0].as_str().unwrap().contains("on hold"),
        "{result}"
    );
    assert!(
        result["bytes_sent"].as_u64().unwrap() < 1_700_000,
        "{result}"
    );
    assert_eq!(alice.get_status()["files_not_held"], 1);
    bob.run(&["get", "video/"]).assert_status(3);
    alice.run(&["sync"]).assert_status(3);
    bob.run(&["sync"]).assert_status(3);
    assert_eq!(list_paths(&bob), ["b.jpg", "c.jpg", "d.pdf", "e.csv"]);
    assert_eq!(list_queue(&bob, "direction"), json!(["download"]));

    alice.run_ok(&["priority", "video/", "normal"]);
    assert_eq!(list_queue(&alice, "class"), json!([1]));
    sync_all(&[&alice, &bob]);
    assert_converged(&[&alice, &bob]);
    alice.run(&["priority", "!a", "last"]).assert_status(1);
}

#[test]
fn get_fetches_only_the_matching_files_and_keeps_them_up_to_date_until_they_are_evicted() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, reader] = ["alice", "reader"].map(|name| environment.create_device(name));
    let url = alice.init(&relay);
    alice.add_member(&reader, "reader");
    for (seed, path) in (0..).zip(["photos/old.jpg", "photos/new.jpg", "other.pdf"]) {
        alice.write_file(path, generate_bytes(seed, 100_000));
    }
    let old_file = File::options()
        .write(true)
        .open(alice.directory.join("photos/old.jpg"));
    old_file
        .unwrap()
        .set_modified(SystemTime::UNIX_EPOCH)
        .unwrap();
    alice.run_ok(&["sync"]);
    reader.run(&["clone", &url, ".", "--no-content"]);
    reader.run_ok(&["get", "photos/", "--since", "2020-01-01"]);
    assert_eq!(list_paths(&reader), ["photos/new.jpg"]);
    (reader.run(&["get", "absent.jpg"]).assert_status(1)).assert_stderr_contains("absent.jpg");
    reader
        .run(&["get", "photos/", "--since", "March"])
        .assert_status(2);

    let update = generate_bytes(9, 100_000);
    alice.write_file("photos/new.jpg", &update);
    alice.write_file("late.jpg", generate_bytes(10, 100_000));
    alice.run_ok(&["sync", "--no-content"]);
    (reader.run(&["get", "late.jpg"]).assert_status(3)).assert_stderr_contains("author");
    sync_all(&[&alice, &reader]);
    assert_eq!(list_paths(&reader), ["late.jpg", "photos/new.jpg"]);
    assert_eq!(reader.read_file("photos/new.jpg"), Some(update));
    reader.run_ok(&["evict", "*.jpg"]);
    reader.run_ok(&["sync"]);
    assert!(list_paths(&reader).is_empty());
}

#[test]
fn files_that_wait_for_content_cost_an_unchanged_sync_no_traffic() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    for index in 0..512 {
        alice.write_file(&format!("photos/{index}.jpg"), generate_bytes(index, 5000));
    }
    alice.run_ok(&["priority", "photos/", "hold"]);
    alice.run(&["sync"]).assert_status(3);
    let [first, second] = [(); 2].map(|()| {
        let result = bob.run(&["sync", "--json"]).assert_status(3).parse_json();
        result["bytes_sent"].as_u64().unwrap()
    });
    assert!(second < first / 4, "{first} and then {second} bytes");
    alice.run_ok(&["priority", "photos/7.jpg", "normal"]);
    alice.run(&["sync"]).assert_status(3);
    bob.run(&["sync"]).assert_status(3);
    assert_eq!(list_paths(&bob), ["photos/7.jpg"]);
}

#[test]
fn queue_marks_the_files_that_the_budget_or_its_reserve_excludes() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    alice.run_ok(&["remote", "set", relay.get_address(), "--daily-budget=2MB"]);
    let sizes = [("a.pdf", 900_000), ("b.jpg", 300_000), ("c.jpg", 550_000)];
    for (path, size) in sizes {
        alice.write_file(path, generate_bytes(size as u64, size));
    }
    alice.commit();
    assert_eq!(
        list_queue(&alice, "exceeds_budget"),
        json!([false, false, true])
    );
    alice
        .run_ok(&["priority"])
        .assert_stdout_contains("does not fit today's budget");
    alice.run_ok(&["priority", "c.jpg", "first"]);
    assert_eq!(
        list_queue(&alice, "path"),
        json!(["a.pdf", "c.jpg", "b.jpg"])
    );
    assert_eq!(
        list_queue(&alice, "exceeds_budget"),
        json!([false, false, true])
    );
}
