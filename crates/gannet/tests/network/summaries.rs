//! A device with many repositories, of which few have changed.

use std::time::Duration;

use gannet::network::{LiveNetwork, LiveOptions, SyncOptions, SyncReport, sync};
use gannet_relay::Relay;

use crate::{flight_gate::FlightGate, harness::*};

/// Their exchanges alone would take over 4 kB.
const REPOSITORY_COUNT: usize = 100;
const LAST_FLIGHT_TIMEOUT: Duration = Duration::from_secs(15);

fn sync_all(member: &Member, options: &SyncOptions) -> SyncReport {
    let repositories = member.get_device().list_repositories().unwrap();
    sync(member.get_device(), &repositories, options, &|_| {}).unwrap()
}

#[track_caller]
fn sync_all_ok(member: &Member) {
    let report = sync_all(member, &create_options());
    assert!(report.is_complete(), "{report:#?}");
}

/// Gives Bob [`REPOSITORY_COUNT`] repositories of his own, beside the one that he shares with Alice.
fn create_members(environment: &Environment, gate: &FlightGate) -> [Member; 2] {
    let [alice, bob] = environment.create_pair(&gate.url);
    for index in 0..REPOSITORY_COUNT {
        let options = gannet::InitOptions {
            name: format!("plot-{index}"),
            remotes: vec![gannet::RemoteConfig::new(&gate.url)],
            ..Default::default()
        };
        bob.get_device().init_repository(&options).unwrap();
    }
    sync_all_ok(&bob);
    [alice, bob]
}

fn wipe_relay(environment: &Environment, relay: Relay) -> Relay {
    let config = environment.configure_restart("relay", relay.get_url());
    drop(relay);
    std::fs::remove_dir_all(environment.get_path("relay")).unwrap();
    Relay::start(config).unwrap()
}

#[test]
fn unchanged_repositories_cost_no_exchange() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = create_members(&environment, &gate);
    let assert_cost = |round_trip_count| {
        let byte_counts =
            gate.run_within(round_trip_count, LAST_FLIGHT_TIMEOUT, || sync_all_ok(&bob));
        assert!(
            byte_counts.is_some_and(|counts| counts[0] + counts[1] < 1500),
            "{byte_counts:?}"
        );
    };
    assert_cost(1);
    bob.commit_file("local.txt", "local");
    assert_cost(1);
    alice.commit_file("remote.txt", "remote");
    alice.sync_ok();
    assert_cost(2);
    assert_eq!(bob.read_file("remote.txt").unwrap(), b"remote");
    assert_same_history(&alice, &bob);
}

#[test]
fn summary_does_not_keep_the_cursor_of_a_relay_that_was_refilled_in_another_order() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = create_members(&environment, &gate);
    alice.commit_file("alice.txt", "text");
    bob.commit_file("bob.txt", "text");
    [&bob, &alice, &bob].into_iter().for_each(sync_all_ok);
    let _relay = wipe_relay(&environment, relay);
    [&alice, &bob].into_iter().for_each(sync_all_ok);
    bob.commit_file("bob.txt", "edited");
    // A stale cursor costs a reset, and so a second round trip.
    let byte_counts = gate.run_within(1, LAST_FLIGHT_TIMEOUT, || sync_all_ok(&bob));
    assert!(byte_counts.is_some());
}

#[test]
fn summarized_repository_still_gets_content_notices_a_refill_and_its_removal() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = create_members(&environment, &gate);
    alice.commit_file("data", generate_bytes(1, 200_000));
    alice.sync_ok();
    assert!(
        sync_all(
            &bob,
            &SyncOptions {
                no_content: true,
                ..create_options()
            }
        )
        .is_complete()
    );
    sync_all_ok(&bob);
    assert_eq!(bob.read_file("data"), alice.read_file("data"));

    let options = LiveOptions {
        follow_remotes: true,
        ..LiveOptions::default()
    };
    let network = LiveNetwork::start(bob.get_device(), options, |_| {}).unwrap();
    for text in ["first", "second"] {
        wait_until("the daemon is idle", || {
            network
                .get_status()
                .remotes
                .iter()
                .any(|remote| remote.is_connected && !remote.is_syncing)
        });
        alice.commit_file("note.txt", text);
        alice.sync_ok();
        wait_until("the daemon has the change", || {
            bob.count_operations() == alice.count_operations()
        });
    }
    drop(network);

    let relay = wipe_relay(&environment, relay);
    sync_all_ok(&bob);
    assert!(read_metric(&relay, "gannet_stored_operations_total") > REPOSITORY_COUNT as f64);

    alice
        .repository
        .remove_member(&bob.get_device().get_key().unwrap(), &Default::default())
        .unwrap();
    alice.sync_ok();
    assert_problem(&sync_all(&bob, &create_options()), false, "removed");
}

#[test]
fn restarted_mirror_exchanges_only_the_repositories_that_changed() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let gate = FlightGate::start(relay.get_url());
    let [alice, bob] = create_members(&environment, &gate);
    let start_mirror = || {
        let mirror = Relay::start(gannet_relay::RelayConfig {
            mirrors: vec![relay.get_url().clone()],
            ..environment.configure_relay("mirror")
        })
        .unwrap();
        wait_until("the mirror has compared every repository", || {
            read_metric(&mirror, "gannet_mirror_pending_repositories") == 0.0
                && read_metric(&mirror, "gannet_stored_operations_total") > 0.0
        });
        mirror
    };
    let mirror = start_mirror();
    let expected_count = read_metric(&relay, "gannet_stored_operations_total");
    wait_until("the mirror has every operation", || {
        read_metric(&mirror, "gannet_stored_operations_total") == expected_count
            && read_metric(&mirror, "gannet_mirror_pending_repositories") == 0.0
    });
    drop(mirror);
    alice.commit_file("missed.txt", "text");
    alice.sync_ok();

    let mirror = start_mirror();
    // The `Done` of each repository alone would take 16 bytes.
    let received_bytes = read_metric(&mirror, "gannet_received_bytes_total");
    assert!(
        received_bytes < 16.0 * REPOSITORY_COUNT as f64,
        "{received_bytes} bytes"
    );
    bob.sync_only(mirror.get_url());
    assert_eq!(bob.read_file("missed.txt").unwrap(), b"text");
}
