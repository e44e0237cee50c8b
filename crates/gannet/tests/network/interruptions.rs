//! Remotes that are down, silent, intercepted, overloaded or cut.

use std::{thread, time::Duration};

use gannet::network::SyncOptions;
use gannet_faults::{Proxy, ProxyRule};
use gannet_relay::{Relay, RelayConfig};

use crate::harness::*;

#[test]
fn stopped_relay_is_reported_without_waiting_for_the_timeout() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, _bob] = environment.create_pair(relay.get_url());
    drop(relay);
    alice.commit_file("note", "text");
    let timeout = Some(Duration::from_secs(86_400));
    assert_problem(
        &alice.sync_with(&SyncOptions {
            timeout,
            ..create_options()
        }),
        true,
        "connection refused",
    );
    assert_eq!(alice.count_not_held(), 1);
}

#[test]
fn captive_portal_marks_nothing_as_held_and_bans_nobody() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let proxy = Proxy::start(relay.get_url()).unwrap();
    let [alice, _bob] = environment.create_pair(proxy.get_url());
    alice.commit_file("video", generate_bytes(1, 100_000));
    let short = Duration::from_millis(500);
    for (rule, options) in [
        (ProxyRule::CaptivePortal, create_options()),
        (
            ProxyRule::SilenceAfter(0),
            SyncOptions {
                timeout: Some(short),
                ..create_options()
            },
        ),
        (
            ProxyRule::SilenceAfter(0),
            SyncOptions {
                timeout: None,
                idle_timeout: short,
                ..create_options()
            },
        ),
    ] {
        proxy.set_rule(rule);
        let report = alice.sync_with(&options);
        assert_problem(&report, true, "captive portal");
        assert!(report.banned_peers.is_empty());
        assert_eq!(alice.count_not_held(), 1);
    }
}

#[test]
fn relay_stopped_between_a_push_and_its_acknowledgement_gets_no_duplicate() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let (url, proxy) = (
        relay.get_url().clone(),
        Proxy::start(relay.get_url()).unwrap(),
    );
    let [alice, bob] = environment.create_pair(proxy.get_url());
    let stored_count = read_metric(&relay, "gannet_stored_operations_total");
    alice.commit_file("note", "text");
    proxy.set_rule(ProxyRule::SilenceAfter(0));
    wait_until("the relay has stored an unacknowledged push", || {
        let timeout = Some(Duration::from_millis(500));
        let report = alice.sync_with(&SyncOptions {
            timeout,
            ..create_options()
        });
        assert_problem(&report, true, "within the timeout");
        read_metric(&relay, "gannet_stored_operations_total") > stored_count
    });
    drop(relay);
    assert_eq!(alice.count_not_held(), 1);
    let relay = Relay::start(environment.configure_restart("relay", &url)).unwrap();
    proxy.set_rule(ProxyRule::Forward);
    alice.sync_ok();
    assert_eq!(alice.count_not_held(), 0);
    assert_eq!(read_metric(&relay, "gannet_stored_operations_total"), 0.0);
    assert_eq!(bob.sync_ok().operations_received, 1);
}

#[test]
fn one_sync_resumes_by_itself_after_each_cut() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_pair(relay.get_url());
    let video = generate_bytes(0, 3_000_000);
    alice.commit_file("video", &video);
    for index in 0..1000 {
        let note = generate_bytes(index as u8, 3000 + index);
        std::fs::write(alice.directory.join(index.to_string()), note).unwrap();
        // A larger commit stores its small files as blocks, so no cut would fall among the operations.
        if index % 50 == 49 {
            let workdir =
                gannet::workdir::Workdir::open(&alice.repository, &alice.directory).unwrap();
            workdir.commit(&Default::default()).unwrap();
        }
    }
    alice.sync_ok();
    let proxy = Proxy::start(relay.get_url()).unwrap();
    proxy.set_rule(ProxyRule::CutAfter(1_000_000));
    let report = bob.sync_only(proxy.get_url());
    assert!(report.is_complete(), "{report:#?}");
    assert!(proxy.get_connection_count() >= 7);
    assert!(report.bytes_received < 7_200_000, "{report:?}");
    assert!(bob.read_file("video") == Some(video));
    assert_same_history(&alice, &bob);
}

#[test]
fn sync_continues_after_a_relay_restart() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let url = relay.get_url().clone();
    let ([alice, bob], video) = (environment.create_pair(&url), generate_bytes(0, 4_000_000));
    alice.commit_file("video", &video);
    alice.edit_remotes(|remotes| remotes[0].upload_limit = Some(2_000_000));
    thread::scope(|scope| {
        let upload = scope.spawn(|| alice.sync_ok());
        wait_until("the upload has begun", || {
            read_metric(&relay, "gannet_received_block_bytes_total") > 0.0
        });
        drop(relay);
        let _relay = Relay::start(environment.configure_restart("relay", &url)).unwrap();
        upload.join().unwrap();
        bob.sync_ok();
    });
    assert!(bob.read_file("video") == Some(video));
}

#[test]
fn waiting_sync_reaches_a_relay_that_starts_later() {
    let environment = Environment::new();
    let url = environment.start_relay("relay").get_url().clone();
    let proxy = Proxy::start(&url).unwrap();
    let alice = environment.create_repository("alice", "survey", &[proxy.get_url()]);
    thread::scope(|scope| {
        let waiting = scope.spawn(|| {
            alice.sync_with(&SyncOptions {
                wait_for_remote: true,
                ..create_options()
            })
        });
        wait_until("several attempts have failed", || {
            proxy.get_connection_count() > 7
        });
        let _relay = Relay::start(environment.configure_restart("relay", &url)).unwrap();
        let report = waiting.join().unwrap();
        assert!(report.is_complete(), "{report:#?}");
    });
}

#[test]
fn overloaded_relay_defers_a_sync_until_a_connection_is_free() {
    let environment = Environment::new();
    let relay = Relay::start(RelayConfig {
        max_connection_count: Some(1),
        ..environment.configure_relay("relay")
    })
    .unwrap();
    let [alice, bob] = environment.create_pair(relay.get_url());
    let options = gannet::network::LiveOptions {
        follow_remotes: true,
        listen_address: None,
    };
    let occupant = gannet::network::LiveNetwork::start(bob.get_device(), options, |_| {}).unwrap();
    wait_until("the only connection is taken", || {
        occupant.get_status().remotes[0].is_connected
    });
    let count_refusals = || read_metric(&relay, "gannet_refusals_total{reason=\"overloaded\"}");
    let refusal_count = count_refusals();
    alice.commit_file("note", "text");
    thread::scope(|scope| {
        scope.spawn(|| alice.sync_ok());
        wait_until("the sync is refused", || count_refusals() > refusal_count);
        drop(occupant);
    });
    assert_eq!(alice.count_not_held(), 0);
}

#[test]
fn incomplete_clone_is_resumed_by_a_sync() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let url = relay.get_url().clone();
    let alice = environment.create_repository("alice", "survey", &[&url]);
    alice.grant(&environment.open_device("bob"));
    alice.commit_file("note", "text");
    alice.sync_ok();
    drop(relay);
    let (bob, report) = environment.clone_from(&alice, &url, "bob");
    assert_problem(&report, true, "connection refused");
    let _relay = Relay::start(environment.configure_restart("relay", &url)).unwrap();
    bob.sync_ok();
    assert_eq!(bob.read_file("note").unwrap(), b"text");
}
