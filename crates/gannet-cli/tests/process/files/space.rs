//! Disks that are too small or full.

use std::fs;

use crate::harness::*;

const PHOTO_BYTES: usize = 300_000;

fn count_photos(device: &Device) -> usize {
    device
        .read_files()
        .keys()
        .filter(|path| path.ends_with(".jpg"))
        .count()
}

#[test]
fn small_disk_gets_whole_files_lists_the_others_and_can_be_freed_when_full() {
    for mount_path in ["bob", "bob/files"] {
        let environment = Environment::new();
        let mount_path = environment.get_path(mount_path);
        let Some(_mount) = Mount::create_tmpfs("size=24m", &mount_path) else {
            return;
        };
        let relay = environment.start_relay("relay");
        let [alice, bob] = &environment.create_team(&relay, ["alice", "bob"]);
        for index in 0..100 {
            let path = format!("{}/{index}.jpg", index % 2);
            alice.write_file(&path, generate_bytes(index, PHOTO_BYTES));
        }
        alice.run_ok(&["sync"]);
        let sync = bob.run(&["sync"]);
        let (photo_count, status) = (count_photos(bob), bob.get_status());
        assert!(photo_count >= 30, "{photo_count}");
        sync.assert_status(1).assert_stderr_contains("do not fit");
        assert_eq!(status["problems"].as_array().unwrap().len(), 1, "{status}");
        assert_eq!(status["problems"][0]["kind"], "waiting_for_space");
        assert_eq!(status["problems"][0]["file_count"], 100 - photo_count);

        let filler_path = bob.directory.join(".gannet/filler");
        assert!(fs::write(&filler_path, vec![1; 24 << 20]).is_err());
        let report = bob.run_json(&["evict", "0"]);
        assert!(report["freed_bytes"].as_u64().unwrap() > 4_000_000);
        assert!(!bob.directory.join("0").exists());
        let remaining_count = count_photos(bob);
        fs::remove_file(filler_path).unwrap();
        bob.run(&["sync"]);
        assert!(count_photos(bob) > remaining_count);
        assert_eq!(count_photos(alice), 100);
    }
}

#[test]
fn evict_frees_a_disk_that_another_program_has_filled() {
    let environment = Environment::new();
    let Some(_mount) = Mount::create_tmpfs("size=24m", &environment.get_path("bob")) else {
        return;
    };
    let relay = environment.start_relay("relay");
    let [alice, bob] = &environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("0.jpg", generate_bytes(0, PHOTO_BYTES));
    sync_all(&[alice, bob]);
    assert!(fs::write(environment.get_path("bob/filler"), vec![1; 24 << 20]).is_err());
    bob.run_ok(&["evict", "0.jpg"]);
    fs::write(environment.get_path("bob/other"), vec![1; PHOTO_BYTES]).unwrap();
}

#[test]
fn daemon_fetches_no_file_whose_blocks_and_working_file_do_not_both_fit() {
    let environment = Environment::new();
    let Some(_mount) = Mount::create_tmpfs("size=24m", &environment.get_path("bob")) else {
        return;
    };
    let relay = environment.start_relay("relay");
    let [alice, bob] = &environment.create_team(&relay, ["alice", "bob"]);
    let _daemon = bob.start_daemon(&[]);
    for (name, size) in [
        ("first.jpg", PHOTO_BYTES),
        ("video.mp4", 14 << 20),
        ("last.jpg", PHOTO_BYTES),
    ] {
        alice.write_file(name, generate_bytes(name.len() as u64 + size as u64, size));
        alice.run_ok(&["sync"]);
        if size == PHOTO_BYTES {
            bob.wait_for_file(name, alice.read_file(name).unwrap());
        }
    }
    bob.run(&["sync"]).assert_stderr_contains("do not fit");
    let list_sizes = list_files(&bob.home).into_iter().flat_map(fs::metadata);
    let home_bytes: u64 = list_sizes.map(|metadata| metadata.len()).sum();
    assert!(home_bytes < 12 << 20, "{home_bytes}");
}

#[test]
fn evicting_a_directory_frees_the_rest_and_names_what_stays() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = &environment.create_team(&relay, ["alice", "bob"]);
    let names = ["a.jpg", "open.jpg", "roads.dbf", "roads.prj", "roads.shp"];
    for (seed, name) in (0..).zip(names) {
        alice.write_file(&format!("data/{name}"), generate_bytes(seed, 20_000));
    }
    sync_all(&[alice, bob]);
    bob.write_file("data/unsent.jpg", generate_bytes(10, 20_000));
    bob.commit();
    bob.write_file("data/roads.dbf", generate_bytes(11, 20_000));
    let _file = fs::File::options()
        .append(true)
        .open(bob.directory.join("data/open.jpg"))
        .unwrap();
    let mut expected = bob.read_files();
    expected.remove("data/a.jpg");
    let report = bob.run_json(&["evict", "data"]);
    assert!(bob.read_files() == expected);
    assert_eq!(report["file_count"], 1);
    let blocked = report["blocked"].as_array().unwrap().iter();
    let mut paths = Vec::from_iter(blocked.map(|file| file["path"].as_str().unwrap()));
    paths.sort();
    assert!(expected.keys().eq(paths));
}
