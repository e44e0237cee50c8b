//! Relays and peers that lie. They may delay a device, and never damage it.

use std::{sync::Arc, time::Duration};

use gannet::network::{SyncOptions, SyncProblem, sync};
use gannet_faults::{Faults, Lie, LyingRelay, Storage};
use gannet_transport::Identity;

use crate::harness::*;

/// Bob misses the work of two writers in each of two repositories, and syncs with the Byzantine peer.
fn check_recovery_from(lie: Lie, is_detected: bool) {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let (url, byzantine_peer) = (
        relay.get_url(),
        LyingRelay::start(relay.get_url().clone()).unwrap(),
    );
    let pairs = ["first", "second"].map(|name| {
        let alice = environment.create_repository("alice", name, &[url]);
        let carol = environment.add_writer(&alice, url, "carol");
        let bob = environment.add_writer(&alice, byzantine_peer.get_url(), "bob");
        bob.commit_file("from-bob", name);
        for (index, writer) in [&carol, &alice, &carol, &alice].into_iter().enumerate() {
            writer.sync_ok();
            writer.commit_file(&index.to_string(), name);
            writer.sync_ok();
        }
        (alice, bob)
    });
    let device = pairs[0].1.get_device();
    let sync_all = |options| {
        sync(
            device,
            &device.list_repositories().unwrap(),
            &options,
            &|_| {},
        )
        .unwrap()
    };
    byzantine_peer.set_lie(Some(lie));
    // With no overall timeout, only the checks on progress can end this sync.
    let idle_timeout = Duration::from_secs(if lie == Lie::Stall { 2 } else { 20 });
    let report = sync_all(SyncOptions {
        timeout: None,
        idle_timeout,
        ..create_options()
    });
    assert_eq!(!report.is_complete(), is_detected, "{report:#?}");
    assert!(
        report.is_retryable() && report.banned_peers.is_empty(),
        "{report:#?}"
    );
    for (alice, bob) in &pairs {
        for path in ["0", "1", "2", "3"] {
            let content = bob.read_file(path);
            assert!(content == alice.read_file(path) || (is_detected && content.is_none()));
        }
    }
    assert!(device.verify().unwrap().errors.is_empty());
    byzantine_peer.set_lie(None);
    let report = sync_all(create_options());
    assert!(report.is_complete(), "{report:#?}");
    for (alice, bob) in &pairs {
        alice.sync_ok();
        assert_same_history(alice, bob);
        assert_eq!(alice.read_file("from-bob"), bob.read_file("3"));
    }
}

macro_rules! define_lie_tests {
    ($($name:ident: $lie:ident, $is_detected:literal;)*) => {$(
        #[test]
        fn $name() {
            check_recovery_from(Lie::$lie, $is_detected);
        }
    )*};
}

define_lie_tests! {
    dropped_segments_are_detected: DropSegments, true;
    reordered_segments_are_detected: Reorder, true;
    replayed_segments_are_detected: Replay, true;
    flipped_bits_are_detected: FlipBit, true;
    forged_segments_are_detected: Forge, true;
    mixed_repositories_are_detected: MixRepositories, true;
    hidden_tips_are_harmless: HideTips, false;
    false_cursor_is_reset_by_the_next_sync: FalseCursor, false;
    false_digest_is_detected: FalseDigest, true;
    stall_ends_with_an_error: Stall, true;
    endless_segments_end_with_an_error: EndlessSegments, true;
    endless_acknowledgements_end_with_an_error: EndlessAcknowledgements, true;
}

#[test]
fn withholding_from_one_device_only_delays_it() {
    let (environment, faults) = (Environment::new(), Faults::new(1));
    let relay = faults
        .start_relay(environment.configure_relay("relay"))
        .unwrap();
    let [alice, bob] = environment.create_pair(relay.get_url());
    faults.withhold([alice.repository.get_id()]).unwrap();
    faults.select_targets([bob.get_device().get_key().unwrap().signing]);
    alice.commit_file("from-alice", "text");
    bob.commit_file("from-bob", "text");
    alice.sync_ok();
    assert_eq!(bob.sync_ok().operations_received, 0);
    assert_eq!(alice.sync_ok().operations_received, 1);
    faults.stop_withholding();
    assert_eq!(bob.sync_ok().operations_received, 1);
    assert_same_history(&alice, &bob);
}

#[test]
fn acknowledged_and_discarded_operations_are_pushed_again() {
    let (environment, faults) = (Environment::new(), Faults::new(1));
    let relay = faults
        .start_relay(environment.configure_relay("relay"))
        .unwrap();
    let [alice, bob] = environment.create_pair(relay.get_url());
    faults.withhold([alice.repository.get_id()]).unwrap();
    faults.discard_pushes();
    alice.commit_file("note", "text");
    alice.sync_ok();
    assert_eq!(alice.count_not_held(), 0);
    faults.stop_withholding();
    assert_eq!(bob.sync_ok().operations_received, 0);
    alice.sync_ok();
    assert_eq!(bob.sync_ok().operations_received, 1);
}

#[test]
fn corrupting_relay_shows_nothing_wrong_and_is_used_again_once_honest() {
    let (environment, faults) = (Environment::new(), Faults::new(1));
    let relay = faults
        .start_relay(environment.configure_relay("relay"))
        .unwrap();
    let ([alice, bob], video) = (
        environment.create_pair(relay.get_url()),
        generate_bytes(1, 2_000_000),
    );
    alice.commit_file("video", &video);
    alice.sync_ok();
    faults.set_corruption(1.0);
    let report = bob.sync();
    assert_problem(&report, true, "invalid segment");
    assert_eq!(report.operations_received, 0);
    faults.set_corruption(0.0);
    assert!(
        bob.sync_with(&SyncOptions {
            no_content: true,
            ..create_options()
        })
        .is_complete()
    );
    faults.set_corruption(1.0);
    let report = bob.sync();
    assert!(
        matches!(
            report.problems[..],
            [SyncProblem::FilesPending { count: 1 }]
        ),
        "{report:#?}"
    );
    assert_eq!(report.banned_peers, [relay.get_url().pin]);
    assert_eq!(bob.read_file("video"), None);
    faults.set_corruption(0.0);
    wait_until("the banned relay is probed", || bob.sync().is_complete());
    assert!(bob.read_file("video") == Some(video));
}

#[test]
fn corrupt_peer_is_banned_and_an_honest_one_supplies_the_file() {
    let (environment, faults) = (Environment::new(), Faults::new(1));
    let alice = environment.create_repository("alice", "survey", &[]);
    let ((_network, honest_url), video) = (alice.serve(), generate_bytes(1, 4_000_000));
    let bob = environment.add_writer(&alice, &honest_url, "bob");
    alice.commit_file("video", &video);
    let mallory = environment.add_writer(&alice, &honest_url, "mallory");
    assert!(
        bob.sync_with(&SyncOptions {
            no_content: true,
            ..create_options()
        })
        .is_complete()
    );
    let device = mallory.get_device();
    let storage = Storage {
        history: Arc::new(device.as_local().get_store().unwrap().clone()),
        blocks: Arc::new(device.as_local().get_block_store().unwrap().clone()),
    };
    let identity = Identity::from_seed(&device.get_secret().unwrap().get_signing_seed());
    let peer = faults
        .start_peer(identity, storage, allocate_loopback_address())
        .unwrap();
    faults.set_corruption(1.0);
    let report = bob.sync_only(peer.get_url());
    assert_eq!(
        (report.files_pending, report.banned_peers),
        (1, vec![peer.get_url().pin])
    );
    assert!(faults.get_corrupted_count() > 0);
    bob.set_remotes(&[peer.get_url(), &honest_url]);
    bob.sync_ok();
    assert!(bob.read_file("video") == Some(video));
}
