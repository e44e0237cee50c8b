//! Networks that pass the UDP handshake and then drop, throttle, delay or rebind datagrams.

use std::{
    sync::mpsc::{RecvTimeoutError, channel},
    thread,
    time::{Duration, Instant},
};

use gannet::{
    RemoteConfig,
    network::{LiveNetwork, LiveOptions, SyncOptions},
};
use gannet_faults::Proxy;
use gannet_node::driver::{CONFIRMATION_GRACE_PERIOD, MAX_CONNECTIONS_PER_KEY};
use gannet_relay::{Relay, RelayConfig};

use crate::{
    harness::*,
    middlebox::{Network, UdpRule},
};

/// Uploads and clones a file behind `rule`. The upload has the default timeouts.
fn check_sync_and_clone(rule: UdpRule) {
    if let Some(network) = Network::start() {
        run_sync_and_clone(&network, rule);
    }
}

/// Returns the bytes that TCP carried, `[to the relay, from the relay]`.
fn run_sync_and_clone(network: &Network, rule: UdpRule) -> [usize; 2] {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let middlebox = network.start_middlebox(relay.get_url(), rule);
    let alice = environment.create_repository("alice", "survey", &[&middlebox.url]);
    alice.grant(&environment.open_device("bob"));
    alice.commit_file("video", generate_bytes(1, 1_000_000));
    let report = alice.sync_with(&SyncOptions::default());
    assert!(report.is_complete(), "{report:#?}");
    let (bob, report) = environment.clone_from(&alice, &middlebox.url, "bob");
    assert!(report.is_complete(), "{report:#?}");
    assert!(bob.read_file("video") == alice.read_file("video"));
    middlebox.get_tcp_bytes()
}

fn start_live_network(member: &Member) -> LiveNetwork {
    let options = LiveOptions {
        follow_remotes: true,
        listen_address: None,
    };
    LiveNetwork::start(member.get_device(), options, |_| {}).unwrap()
}

fn follow_remotes(member: &Member) -> LiveNetwork {
    let live = start_live_network(member);
    wait_until("the device is connected", || {
        live.get_status().remotes[0].is_connected
    });
    live
}

#[track_caller]
fn wait_until_held(member: &Member) {
    wait_until("the relay holds everything", || {
        let status = member.repository.get_status().unwrap();
        status.operations_not_held + status.blocks_not_held == 0
    });
}

#[test]
fn sync_passes_a_firewall_that_allows_only_the_udp_handshake() {
    check_sync_and_clone(UdpRule::DropAfter(8));
}

#[test]
fn sync_passes_a_firewall_that_blocks_udp_during_a_transfer() {
    check_sync_and_clone(UdpRule::DropAfter(60));
}

#[test]
fn sync_passes_a_path_that_drops_full_size_datagrams() {
    check_sync_and_clone(UdpRule::DropLarger([1000; 2]));
}

#[test]
fn sync_passes_a_path_that_drops_all_but_the_smallest_datagrams() {
    check_sync_and_clone(UdpRule::DropLarger([300; 2]));
}

#[test]
fn sync_passes_a_path_that_drops_all_but_the_smallest_datagrams_of_the_relay() {
    check_sync_and_clone(UdpRule::DropLarger([usize::MAX, 300]));
}

#[test]
fn sync_passes_a_nat_that_keeps_changing_the_source_port() {
    check_sync_and_clone(UdpRule::RebindAfter(6));
}

/// Returns the result of `action`, and the longest time for which this process did not run meanwhile.
fn measure_longest_pause<T>(action: impl FnOnce() -> T) -> (T, Duration) {
    let (sender, receiver) = channel::<()>();
    let monitor = thread::spawn(move || {
        let (mut previous_time, mut longest_pause) = (Instant::now(), Duration::ZERO);
        while receiver.recv_timeout(Duration::from_millis(10)) == Err(RecvTimeoutError::Timeout) {
            let now = Instant::now();
            longest_pause = longest_pause.max(now - previous_time);
            previous_time = now;
        }
        longest_pause
    });
    let result = action();
    drop(sender);
    (result, monitor.join().unwrap())
}

#[test]
fn sync_and_clone_change_to_tcp_where_udp_is_throttled() {
    /// A gap of 1.1 s between packets restarts the period that detects throttling.
    const MAX_PAUSE: Duration = Duration::from_millis(500);
    const MAX_RUN_COUNT: usize = 8;
    let Some(network) = Network::start() else {
        return;
    };
    network.throttle_udp(100);
    for _ in 0..MAX_RUN_COUNT {
        // The middlebox also sees the relay's datagrams that the policer drops, so those are no measure.
        // `policer_receives_at_most_one_jump_before_throttling_is_measured` bounds them in virtual time.
        let (tcp_bytes @ [upload_bytes, download_bytes], pause) =
            measure_longest_pause(|| run_sync_and_clone(&network, UdpRule::Forward));
        // These bounds apply to every run, with or without a pause.
        assert!(
            upload_bytes + download_bytes > 1_000_000 && upload_bytes.min(download_bytes) > 100_000,
            "{tcp_bytes:?} bytes of TCP"
        );
        // The policer passes 250 kB in 17 s, and the change is due after 5 s. One dialer serves both
        // directions, so a late change or a return to UDP shows in both.
        if upload_bytes.max(download_bytes) > 750_000 {
            return;
        }
        // Only a measured pause excuses a miss of that bound. A later run must then meet it.
        assert!(pause > MAX_PAUSE, "{tcp_bytes:?} bytes of TCP");
        eprintln!("{tcp_bytes:?} bytes of TCP with a pause of {pause:?}");
    }
    panic!("none of {MAX_RUN_COUNT} runs met the bounds, and each had a pause above {MAX_PAUSE:?}");
}

#[test]
fn live_device_changes_to_tcp_when_udp_is_blocked_but_not_after_an_outage() {
    let Some(network) = Network::start() else {
        return;
    };
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let middlebox = network.start_middlebox(relay.get_url(), UdpRule::Forward);
    let alice = environment.create_repository("alice", "survey", &[&middlebox.url]);
    // On a loaded machine, TCP can win the handshake.
    let _live = std::iter::repeat_with(|| follow_remotes(&alice))
        .take(10)
        .find(|_| middlebox.get_tcp_connection_count() == 0)
        .unwrap();

    alice.commit_file("first", generate_bytes(1, 1_000_000));
    network.interrupt_link(Duration::from_secs(8));
    wait_until_held(&alice);
    wait_until("no TCP probe is open", || {
        middlebox.get_tcp_connection_count() == 0
    });

    middlebox.set_rule(UdpRule::DropAfter(8));
    alice.commit_file("second", generate_bytes(2, 1_000_000));
    wait_until_held(&alice);
    assert_eq!(middlebox.get_tcp_connection_count(), 1);
}

/// Returns the bytes that TCP carried to the relay, of an upload of 1 MB whose first answered packet is a retransmitted SYN.
fn upload_after_retransmitted_syn(rule: UdpRule) -> Option<usize> {
    // UDP probes leave after 0.6 s and 1.4 s, and the kernel retransmits the SYN after 1 s.
    const OUTAGE: Duration = Duration::from_millis(750);
    let network = Network::start()?;
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let middlebox = network.start_middlebox(relay.get_url(), rule);
    let alice = environment.create_repository("alice", "survey", &[&middlebox.url]);
    alice.commit_file("video", generate_bytes(1, 1_000_000));
    let _live = network.drop_first_packets(OUTAGE, || start_live_network(&alice));
    wait_until_held(&alice);
    Some(middlebox.get_tcp_bytes()[0])
}

#[test]
fn live_device_uses_udp_if_a_retransmitted_syn_is_answered_first() {
    if let Some(tcp_bytes) = upload_after_retransmitted_syn(UdpRule::Forward) {
        assert!(tcp_bytes < 1_000_000, "{tcp_bytes} bytes of TCP");
    }
}

#[test]
fn live_device_uses_a_retransmitted_syn_if_udp_is_blocked() {
    if let Some(tcp_bytes) = upload_after_retransmitted_syn(UdpRule::DropAfter(0)) {
        assert!(tcp_bytes > 1_000_000, "{tcp_bytes} bytes of TCP");
    }
}

#[test]
fn mirror_changes_to_tcp_and_returns_to_udp_once_it_passes() {
    let Some(network) = Network::start() else {
        return;
    };
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let alice = environment.create_repository("alice", "survey", &[relay.get_url()]);
    alice.commit_file("video", generate_bytes(1, 1_000_000));
    alice.sync_ok();
    let middlebox = network.start_middlebox(relay.get_url(), UdpRule::RebindAfter(6));
    let mirror = Relay::start(RelayConfig {
        mirrors: vec![middlebox.url.clone()],
        // The time on TCP is a multiple of this.
        idle_timeout: Duration::from_secs(1),
        ..environment.configure_relay("mirror")
    })
    .unwrap();
    wait_until("the mirror holds the content", || {
        read_metric(&mirror, "gannet_block_bytes") > 1_000_000.0
    });
    assert!(middlebox.get_tcp_connection_count() > 0);

    middlebox.set_rule(UdpRule::Forward);
    wait_until("the mirror is connected over UDP", || {
        middlebox.get_tcp_connection_count() == 0
            && read_metric(&mirror, "gannet_mirror_connected") == 1.0
    });
}

/// Delivers delayed first flights of Alice twice, more than the relay admits, and has her sync after `sync_delay`.
fn check_delayed_first_flights(max_connection_count: usize, sync_delay: Duration) {
    let connection_limit = max_connection_count.min(MAX_CONNECTIONS_PER_KEY);
    let Some(network) = Network::start() else {
        return;
    };
    let environment = Environment::new();
    let relay = Relay::start(RelayConfig {
        max_connection_count: Some(max_connection_count),
        ..environment.configure_relay("relay")
    })
    .unwrap();
    let wait_for_connections = |expected_count: usize| {
        wait_until(
            &format!("the relay has {expected_count} connections"),
            || read_metric(&relay, "gannet_connections") == expected_count as f64,
        );
    };
    let alice = environment.create_repository("alice", "survey", &[relay.get_url()]);
    let middlebox = network.start_middlebox(relay.get_url(), UdpRule::Delay);
    while middlebox.count_delayed_clients() < connection_limit + 4 {
        // Otherwise the device remembers that TCP won, and sends only probes over UDP.
        drop(std::fs::remove_dir_all(
            alice.get_device().get_home().join("links"),
        ));
        alice.sync_with(&SyncOptions {
            only_remote: Some(RemoteConfig::new(&middlebox.url)),
            timeout: Some(Duration::from_millis(50)),
            ..create_options()
        });
    }
    let proxy = Proxy::start(relay.get_url()).unwrap();
    alice.set_remotes(&[proxy.get_url()]);
    let _live = follow_remotes(&alice);
    wait_for_connections(1);

    middlebox.release_datagrams();
    middlebox.release_datagrams();
    wait_for_connections(connection_limit);
    std::thread::sleep(sync_delay);
    let count_refusals = || read_metric(&relay, "gannet_refusals_total{reason=\"overloaded\"}");
    let refusal_count = count_refusals();
    let report = alice.sync_only(relay.get_url());

    assert!(report.is_complete(), "{report:#?}");
    assert_eq!(count_refusals(), refusal_count);
    wait_for_connections(1);
    assert_eq!(
        proxy.get_connection_count(),
        1,
        "the confirmed connection was closed"
    );
}

#[test]
fn delayed_first_flights_do_not_exhaust_the_connections_of_their_key() {
    check_delayed_first_flights(1000, Duration::ZERO);
}

#[test]
fn delayed_first_flights_do_not_exhaust_the_connections_of_the_relay() {
    check_delayed_first_flights(8, CONFIRMATION_GRACE_PERIOD);
}
