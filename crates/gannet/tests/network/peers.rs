//! Syncing directly between devices.

use gannet::RemovalOptions;
use gannet_faults::Proxy;

use crate::harness::*;

#[test]
fn two_devices_exchange_operations_and_content_in_both_directions() {
    let environment = Environment::new();
    let alice = environment.create_repository("alice", "survey", &[]);
    let (_server, url) = alice.serve();
    let bob = environment.add_writer(&alice, &url, "bob");
    let contents = [1, 2].map(|seed| generate_bytes(seed, 2_000_000));
    alice.commit_file("from-alice", &contents[0]);
    bob.commit_file("from-bob", &contents[1]);
    bob.sync_ok();
    alice.check_out();
    assert!(bob.read_file("from-alice").as_ref() == Some(&contents[0]));
    assert!(alice.read_file("from-bob").as_ref() == Some(&contents[1]));
    assert_same_history(&alice, &bob);
    assert_eq!(bob.count_not_held(), bob.count_operations());
}

#[test]
fn member_whose_grant_is_unknown_to_the_other_side_syncs_in_either_role() {
    for is_new_member_serving in [false, true] {
        let environment = Environment::new();
        let relay = environment.start_relay("relay");
        let [alice, bob] = environment.create_pair(relay.get_url());
        let carol = environment.add_writer(&alice, relay.get_url(), "carol");
        bob.commit_file("from-bob", "text");
        carol.commit_file("from-carol", "text");
        let (server, client) = if is_new_member_serving {
            (&carol, &bob)
        } else {
            (&bob, &carol)
        };
        let (_network, url) = server.serve();
        let report = client.sync_only(&url);
        assert!(report.is_complete(), "{report:#?}");
        assert_same_history(&bob, &carol);
    }
}

#[test]
fn nothing_is_pushed_or_served_to_a_removed_device_or_a_non_member() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_pair(relay.get_url());
    let non_member = environment.create_repository("eve", "other", &[]);
    let key = bob.get_device().get_key().unwrap();
    alice
        .repository
        .remove_member(&key, &RemovalOptions::default())
        .unwrap();
    alice.commit_file("later", generate_bytes(1, 100_000));
    for (peer, expected) in [
        (&bob, "was removed"),
        (&non_member, "does not have this repository"),
    ] {
        let (_network, url) = peer.serve();
        let report = alice.sync_only(&url);
        assert_problem(&report, false, expected);
        assert!(
            report.operations_sent == 0 && report.bytes_sent < 1000,
            "{report:?}"
        );
    }
    let (_network, url) = alice.serve();
    assert_problem(&bob.sync_only(&url), false, "was removed");
    assert_problem(
        &environment.clone_from(&alice, &url, "eve").1,
        false,
        "as a member",
    );
    assert_eq!(bob.read_file("later"), None);
}

#[test]
fn discovered_peer_is_contacted_only_once_it_is_a_member() {
    let environment = Environment::new();
    let alice = environment.create_repository("alice", "survey", &[]);
    let non_member = environment.create_repository("bob", "other", &[]);
    let ((network, _), (_non_member_network, url)) = (alice.serve(), non_member.serve());
    let proxy = Proxy::start(&url).unwrap();
    network.add_peer(proxy.get_url().clone()).unwrap();
    assert!(network.get_status().remotes.is_empty());
    alice.grant(non_member.get_device());
    wait_until("the new member is contacted", || {
        proxy.get_connection_count() > 0
    });
}

#[test]
fn removed_peer_stays_until_its_connection_ends() {
    let environment = Environment::new();
    let alice = environment.create_repository("alice", "survey", &[]);
    let (server, url) = alice.serve();
    let bob = environment.add_writer(&alice, &url, "bob");
    let (network, _) = bob.serve();
    network.add_peer(url.clone()).unwrap();
    wait_until("the peer is connected", || {
        network.get_status().remotes[0].is_connected
    });
    network.remove_peer(&url.pin).unwrap();
    assert_eq!(network.get_status().remotes.len(), 1);
    drop(server);
    wait_until("the peer is removed", || {
        network.get_status().remotes.is_empty()
    });
}
