//! The work for one edit, counted in bytes that the process reads, follows the edit and not the repository.

use std::fs;

use rustix::{
    fs::inotify,
    process::{Pid, WaitId, WaitIdOptions, waitid},
};

use crate::harness::*;

fn count_read_bytes(process: &Process) -> u64 {
    let counters = fs::read_to_string(format!("/proc/{}/io", process.get_id())).unwrap();
    let line = counters
        .lines()
        .find_map(|line| line.strip_prefix("rchar: "));
    line.unwrap().parse().unwrap()
}

/// Returns a relay's two devices, of which the first has compacted 2,000 files in the directory `flat`.
fn create_compacted_team(environment: &Environment, relay: &Relay) -> [Device; 2] {
    let [alice, bob] = environment.create_team(relay, ["alice", "bob"]);
    for index in 0..2000 {
        alice.write_file(&format!("flat/{index}"), generate_bytes(index, 4200));
    }
    alice.run_ok(&["sync"]);
    alice.run_ok(&["compact", "--trust-relay"]);
    [alice, bob]
}

#[test]
fn daemon_neither_lists_the_directory_of_an_edit_nor_reads_each_compacted_file() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = create_compacted_team(&environment, &relay);
    let [daemon, _receiver] = [&alice, &bob].map(|device| device.start_daemon(&[]));
    let events =
        inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(
        &events,
        alice.directory.join("flat"),
        inotify::WatchFlags::ACCESS,
    )
    .unwrap();
    let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
    let mut events = inotify::Reader::new(events, &mut buffer);
    // The first edits overlap the daemon's initial scan, so the cheapest one counts.
    let (mut min_listing_count, mut min_read_bytes) = (usize::MAX, u64::MAX);
    for index in 0..6 {
        let (path, start_bytes) = (format!("flat/{index}"), count_read_bytes(&daemon));
        alice.write_file(&path, "edited");
        bob.wait_for_file(&path, "edited");
        let are_listings = std::iter::from_fn(|| Some(events.next().ok()?.file_name().is_none()));
        min_listing_count =
            min_listing_count.min(are_listings.filter(|is_listing| *is_listing).count());
        min_read_bytes = min_read_bytes.min(count_read_bytes(&daemon) - start_bytes);
    }
    assert!(
        min_listing_count == 0 && min_read_bytes < 700_000,
        "{min_listing_count} listings and {min_read_bytes} bytes"
    );
}

#[test]
fn commit_does_not_read_the_seals_of_earlier_removals() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    let keys = Vec::from_iter(
        (0..80).map(|index| environment.create_device(&index.to_string()).get_key()),
    );
    let measure_commit = |command, keys: &[String]| {
        keys.iter()
            .for_each(|key| drop(alice.run_ok(&["member", command, key])));
        alice.write_file("first", command);
        alice.run_ok(&["sync"]);
        alice.write_file("second", command);
        measure_commit_reads(&alice)
    };
    // The seals of these removals take over 300 kB.
    let (before, after) = (
        measure_commit("add", &keys),
        measure_commit("remove", &keys[..50]),
    );
    assert!(after < before + 300_000, "{before} bytes, then {after}");
}

/// Runs `gannet commit`, and returns the bytes that it read. SQLite first reads each write-ahead log once, whose
/// length depends on the earlier commands, so that is subtracted.
fn measure_commit_reads(device: &Device) -> u64 {
    let log_paths = [
        device.home.join("blocks/blocks.sqlite-wal"),
        device.directory.join(".gannet/state.sqlite-wal"),
    ];
    let log_bytes: u64 = (log_paths.iter())
        .map(|path| fs::metadata(path).map_or(0, |metadata| metadata.len()))
        .sum();
    let commit = device.spawn(&["commit"]);
    let id = WaitId::Pid(Pid::from_raw(commit.get_id() as i32).unwrap());
    waitid(id, WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
    let read_bytes = count_read_bytes(&commit);
    commit.wait().assert_status(0);
    read_bytes - log_bytes
}

fn generate_table(row_count: u64) -> String {
    let rows = (0..row_count).map(|id| {
        format!(
            "{id},{},{}\n",
            id * 7919 % 100_003,
            id * 104_729 % 1_000_003
        )
    });
    String::from_iter(["id,north,east\n".to_owned()].into_iter().chain(rows))
}

#[test]
fn commit_of_an_append_reads_the_log_once_whether_it_is_open_or_closed() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let table = generate_table(1_000_000);
    alice.write_file("station.log", &table);
    alice.run_ok(&["sync"]);
    for is_open in [true, false] {
        let mut log = Some(
            fs::File::options()
                .append(true)
                .open(alice.directory.join("station.log"))
                .unwrap(),
        );
        std::io::Write::write_all(log.as_mut().unwrap(), b"new,line,here\n").unwrap();
        log.take_if(|_| !is_open);
        let read_bytes = measure_commit_reads(&alice);
        // One read of the log and of its stored version is 1.4 to 1.5 times its length. A second read of either exceeds 1.75.
        assert!(
            read_bytes < table.len() as u64 * 8 / 5,
            "{read_bytes} bytes"
        );
        sync_all(&[&alice, &bob]);
        assert!(bob.read_files() == alice.read_files());
    }
}

#[test]
fn large_table_tells_a_correction_from_a_stale_save() {
    for (own_row, expected_row_count) in [("received,1,3\n", 1), ("own,8,9\n", 2)] {
        let environment = Environment::new();
        let relay = environment.start_relay("relay");
        let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
        let table = generate_table(500_000);
        alice.write_file("track.csv", &table);
        sync_all(&[&alice, &bob]);
        bob.write_file("track.csv", format!("{table}received,1,2\n"));
        sync_all(&[&bob, &alice]);
        alice.read_text("track.csv");
        alice.write_file("track.csv", format!("{table}{own_row}"));
        sync_all(&[&alice, &bob]);
        let text = bob.read_text("track.csv").unwrap();
        assert_eq!(text[table.len()..].lines().count(), expected_row_count);
    }
}
