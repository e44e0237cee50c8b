//! The round trips and bytes of a sync, counted in flights after TCP's handshake.

use std::time::Duration;

use gannet::network::{LiveNetwork, LiveOptions, SyncOptions};

use crate::{flight_gate::FlightGate, harness::*};

/// Shorter than the idle timeout, after which a sync would end without its last round trip.
const LAST_FLIGHT_TIMEOUT: Duration = Duration::from_secs(15);
const FILE_BYTES: usize = 9000;

fn follow_remotes(member: &Member) -> LiveNetwork {
    let options = LiveOptions {
        follow_remotes: true,
        ..LiveOptions::default()
    };
    LiveNetwork::start(member.get_device(), options, |_| {}).unwrap()
}

fn is_held(member: &Member) -> bool {
    let status = member.repository.get_status().unwrap();
    (status.operations_not_held, status.blocks_not_held) == (0, 0)
}

#[track_caller]
fn assert_sent_once(byte_counts: Option<[usize; 2]>) {
    let total_bytes: usize = byte_counts.expect("it took more round trips").iter().sum();
    assert!(
        (FILE_BYTES..FILE_BYTES + 2000).contains(&total_bytes),
        "{byte_counts:?}"
    );
}

#[test]
fn small_file_is_held_and_then_visible_in_one_round_trip() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = environment.create_pair(&gate.url);
    for seed in [1, 2] {
        let content = generate_bytes(seed, FILE_BYTES);
        alice.commit_file("counts.bin", &content);
        for member in [&alice, &bob] {
            assert_sent_once(gate.run_within(1, LAST_FLIGHT_TIMEOUT, || drop(member.sync_ok())));
            assert!(is_held(member));
        }
        assert_eq!(bob.read_file("counts.bin"), Some(content));
    }
}

#[test]
fn daemon_uploads_and_fetches_a_small_file_in_one_round_trip() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = environment.create_pair(&gate.url);
    let (content, mut network) = (generate_bytes(1, FILE_BYTES), None);
    alice.commit_file("counts.bin", &content);
    alice.sync_ok();
    assert_sent_once(gate.run_within(1, LAST_FLIGHT_TIMEOUT, || {
        network = Some(follow_remotes(&bob));
        wait_until("the file is visible", || {
            bob.check_out();
            bob.read_file("counts.bin").as_ref() == Some(&content) && is_held(&bob)
        });
    }));
    drop(network.take());
    bob.commit_file("reply.bin", generate_bytes(2, FILE_BYTES));
    assert_sent_once(gate.run_within(1, LAST_FLIGHT_TIMEOUT, || {
        network = Some(follow_remotes(&bob));
        wait_until("the file is held after a reconnect", || is_held(&bob));
    }));
    let network = network.unwrap();
    wait_until("the daemon is idle", || {
        !network.get_status().remotes[0].is_syncing
    });
    assert_sent_once(gate.run_within(1, LAST_FLIGHT_TIMEOUT, || {
        bob.commit_file("reply.bin", generate_bytes(3, FILE_BYTES));
        network.notify_changed(bob.repository.get_id());
        wait_until("the file is held on the open connection", || is_held(&bob));
    }));
}

#[test]
fn exchange_that_crosses_an_update_does_not_repeat_its_stream() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = environment.create_pair(relay.get_url());
    bob.set_remotes(&[&gate.url]);
    let network = follow_remotes(&bob);
    let upload_file = |path, seed| {
        alice.commit_file(path, generate_bytes(seed, FILE_BYTES));
        alice.sync_ok();
    };
    let wait_for_download = |path| {
        wait_until("bob has the file and is idle", || {
            bob.check_out();
            bob.read_file(path).is_some()
                && is_held(&bob)
                && !network.get_status().remotes[0].is_syncing
        })
    };
    upload_file("first.bin", 1);
    wait_for_download("first.bin");

    let [initial_upload_bytes, initial_download_bytes] = gate.get_read_bytes();
    gate.block_downloads();
    upload_file("update.bin", 2);
    wait_until("the relay has sent the update", || {
        gate.get_read_bytes()[1] > initial_download_bytes
    });
    bob.commit_file("reply.bin", generate_bytes(3, FILE_BYTES));
    network.notify_changed(bob.repository.get_id());
    wait_until("bob has opened an exchange", || {
        gate.get_read_bytes()[0] > initial_upload_bytes + FILE_BYTES
    });
    gate.unblock();
    wait_for_download("update.bin");
    // Streams are ordered, so this one arrives after any duplicate.
    upload_file("last.bin", 4);
    wait_for_download("last.bin");
    let download_bytes = gate.get_read_bytes()[1] - initial_download_bytes;
    assert!(
        (2 * FILE_BYTES..3 * FILE_BYTES).contains(&download_bytes),
        "two files of {FILE_BYTES} bytes took {download_bytes} bytes"
    );
}

#[test]
fn large_file_takes_two_round_trips_and_its_rename_one() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = environment.create_pair(&gate.url);
    alice.commit_file("first.bin", generate_bytes(1, 1_500_000));
    alice.commit_file("small.bin", generate_bytes(2, FILE_BYTES));
    assert_eq!(
        gate.run_within(1, Duration::from_secs(1), || drop(alice.sync_ok())),
        None
    );
    assert!(
        gate.run_within(2, LAST_FLIGHT_TIMEOUT, || drop(bob.sync_ok()))
            .is_some()
    );
    for name in ["first.bin", "small.bin"] {
        std::fs::rename(
            alice.directory.join(name),
            alice.directory.join(format!("{name}.old")),
        )
        .unwrap();
    }
    for member in [&alice, &bob] {
        let byte_counts = gate.run_within(1, LAST_FLIGHT_TIMEOUT, || drop(member.sync_ok()));
        assert!(
            byte_counts.unwrap().iter().sum::<usize>() < 2000,
            "{byte_counts:?}"
        );
    }
    assert_eq!(
        bob.read_file("small.bin.old"),
        Some(generate_bytes(2, FILE_BYTES))
    );
}

#[test]
fn device_that_selects_files_or_skips_content_is_sent_no_block() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = environment.create_pair(&gate.url);
    for no_content in [true, false] {
        if !no_content {
            bob.repository.manage_files().unpin("*.bin").unwrap();
        }
        alice.commit_file("counts.bin", generate_bytes(no_content.into(), FILE_BYTES));
        alice.sync_ok();
        let options = SyncOptions {
            no_content,
            ..create_options()
        };
        let byte_counts = gate.run_within(1, LAST_FLIGHT_TIMEOUT, || {
            assert!(bob.sync_with(&options).is_complete())
        });
        assert!(byte_counts.unwrap()[1] < 2000, "{byte_counts:?}");
    }
}

#[test]
fn append_takes_one_round_trip_and_a_thousand_missed_ones_two() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = environment.create_pair(&gate.url);
    let format_row = |index: u32| {
        format!(
            "{index:07},{:.31}\n",
            blake3::hash(&index.to_le_bytes()).to_string()
        )
    };
    let mut table: String = (0..10_000).map(format_row).collect();
    alice.commit_file("log.csv", &table);
    alice.sync_ok();
    bob.sync_ok();
    let mut append_row = |index| {
        table += &format_row(index);
        alice.commit_file("log.csv", &table);
    };
    let count_bytes = |member: &Member, round_trip_count| {
        let byte_counts = gate.run_within(round_trip_count, LAST_FLIGHT_TIMEOUT, || {
            drop(member.sync_ok())
        });
        byte_counts
            .expect("it took more round trips")
            .iter()
            .sum::<usize>()
    };
    append_row(10_000);
    assert!(count_bytes(&alice, 1) < 2000 && count_bytes(&bob, 1) < 2000);
    (10_001..11_001).for_each(append_row);
    assert!(count_bytes(&alice, 8) < 600_000);
    assert!(count_bytes(&bob, 2) < 400_000);
    assert_eq!(bob.read_file("log.csv"), alice.read_file("log.csv"));
}

#[test]
fn first_flight_carries_the_current_version_and_not_a_smaller_superseded_one() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = environment.create_pair(&gate.url);
    alice.commit_file("photo.jpg", generate_bytes(1, 40_000));
    alice.commit_file("photo.jpg", generate_bytes(2, 50_000));
    gate.block_downloads();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            alice.sync_with(&SyncOptions {
                timeout: Some(Duration::from_secs(5)),
                ..create_options()
            })
        });
        wait_until("the relay has the current version", || {
            bob.sync_only(relay.get_url());
            bob.read_file("photo.jpg") == alice.read_file("photo.jpg")
        });
    });
}
