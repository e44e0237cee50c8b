//! A wiped or restored relay while a mirror refills it.

use std::fs;

use gannet_faults::{Proxy, ProxyRule};
use gannet_relay::{Relay, RelayConfig};
use gannet_transport::url::RemoteUrl;

use crate::harness::*;

fn restart_relay(environment: &Environment, url: &RemoteUrl, followed: &RemoteUrl) -> Relay {
    Relay::start(RelayConfig {
        mirrors: vec![followed.clone()],
        ..environment.configure_restart("relay", url)
    })
    .unwrap()
}

/// Restarts the relay at `url`. `mirror` answers it, and the refill then stalls.
fn start_with_stalled_refill(
    environment: &Environment,
    url: &RemoteUrl,
    mirror: &Relay,
) -> (Relay, Proxy) {
    let proxy = Proxy::start(mirror.get_url()).unwrap();
    proxy.set_rule(ProxyRule::SilenceAfter(10_000));
    let relay = restart_relay(environment, url, proxy.get_url());
    wait_until("the mirror has answered", || {
        read_metric(&relay, "gannet_mirror_connected") == 1.0
    });
    (relay, proxy)
}

#[test]
fn relay_reports_no_match_until_its_mirror_has_refilled_it() {
    for is_wiped in [true, false] {
        let environment = Environment::new();
        let relay = environment.start_relay("relay");
        let url = relay.get_url().clone();
        let [alice, bob] = environment.create_pair(&url);
        drop(relay);

        // Only the mirror gets these, as if the relay had been restored to its present state.
        let mirror = environment.start_relay("mirror");
        for seed in 0..10 {
            alice.commit_file("note.bin", generate_bytes(seed, 3000));
        }
        assert!(alice.sync_only(mirror.get_url()).is_complete());
        if is_wiped {
            fs::remove_dir_all(environment.get_path("relay")).unwrap();
        }

        let (relay, _proxy) = start_with_stalled_refill(&environment, &url, &mirror);
        bob.commit_file("reply.txt", "reply");
        assert_problem(&bob.sync(), true, "catching up");
        assert_eq!(bob.count_not_held(), 0);
        drop(relay);

        let _relay = restart_relay(&environment, &url, mirror.get_url());
        bob.sync_ok();
        assert_eq!(bob.read_file("note.bin"), alice.read_file("note.bin"));
    }
}

#[test]
fn device_does_not_upload_a_history_that_the_mirror_is_supplying() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let url = relay.get_url().clone();
    let [alice, bob] = environment.create_pair(&url);
    for index in 0..300 {
        alice.commit_file("note.bin", generate_bytes(index as u8, 1000 + index));
    }
    let mirror = environment.start_relay("mirror");
    assert!(alice.sync_only(mirror.get_url()).is_complete());
    alice.sync_ok();
    bob.sync_ok();
    drop(relay);
    fs::remove_dir_all(environment.get_path("relay")).unwrap();

    let (relay, _proxy) = start_with_stalled_refill(&environment, &url, &mirror);
    bob.commit_file("reply.txt", "reply");
    assert_problem(&bob.sync(), true, "catching up");
    let received_bytes = read_metric(&relay, "gannet_received_bytes_total");
    assert!(received_bytes < 50_000.0, "{received_bytes} bytes");
    assert_ne!(bob.count_not_held(), 0);
    drop(relay);

    let _relay = restart_relay(&environment, &url, mirror.get_url());
    wait_until("the relay is refilled", || bob.sync().is_complete());
    alice.sync_ok();
    assert_same_history(&alice, &bob);
}

#[test]
fn relay_whose_mirror_is_down_serves_what_it_has() {
    let environment = Environment::new();
    let mirrors = vec![environment.start_relay("mirror").get_url().clone()];
    let relay = Relay::start(RelayConfig {
        mirrors,
        ..environment.configure_relay("relay")
    })
    .unwrap();
    let [alice, bob] = environment.create_pair(relay.get_url());
    assert_same_history(&alice, &bob);
}
