//! Routers, resolvers and address changes that break one route and leave another.

use std::net::{TcpListener, TcpStream};

use serde_json::json;

use super::*;

fn start_site(rtt_ms: u64) -> Option<Site> {
    Site::start(create_link(rtt_ms, [4000; 2]), &[])
}

#[track_caller]
fn assert_used_udp(site: &Site, device: &Device) {
    assert_eq!(
        read_route(device),
        json!({"udp": format!("{}:{RELAY_PORT}", site.relay_ip)})
    );
}

/// Returns the verdicts in the device's record of its link.
fn read_verdicts(device: &Device) -> Value {
    let record = fs::read(&list_files(&device.home.join("links"))[0]).unwrap();
    serde_json::from_slice::<Value>(&record).unwrap()["routes"][0][1]["verdicts"].take()
}

/// Returns a link with `profile`, and a device behind it.
fn add_profiled_device(site: &Site, profile: &str) -> (LinkId, Device) {
    let link =
        (site.emulator).add_profiled_link(create_link(200, [8000; 2]), profile.parse().unwrap());
    let address = site
        .emulator
        .add_route(link, site.relay_link, RELAY_PORT)
        .unwrap();
    (link, site.create_device(profile, address.ip()))
}

#[test]
fn udp_that_was_blocked_after_its_handshake_carries_no_data_until_the_network_changes() {
    let Some(site) = Site::start(create_link(200, [8000; 2]), &[]) else {
        return;
    };
    let (_, alice) = add_profiled_device(&site, "udp_dies");
    // On a loaded machine, TCP can win the first handshake.
    let has_verdict = |seed| {
        fs::remove_dir_all(alice.home.join("links")).unwrap();
        push_file(&alice, seed, 100_000);
        !read_verdicts(&alice)["udp_failure"].is_null()
    };
    assert!((1..5).any(has_verdict));
    let rule = "udp length > 100 counter";
    run_tool("nft", &format!("add rule inet site output {rule}"));
    push_file(&alice, 5, 100_000);
    let rules = Process::spawn(Command::new("nft").args(["list", "ruleset"])).wait();
    rules.assert_stdout_contains("counter packets 0 ");

    // The relay sees each route as one address, so the last of these is in another /24.
    let add_route = |_| {
        let link = site.emulator.add_link(create_link(200, [8000; 2]));
        (site.emulator.add_route(link, site.relay_link, RELAY_PORT)).unwrap()
    };
    let other_ip = Vec::from_iter((0..256).map(add_route))[255].ip();
    let chain = "add chain inet site other { type nat hook output priority -100; }";
    run_tool(
        "nft",
        &format!("{chain}; add rule inet site other ip daddr 10.64.0.0/24 dnat ip to {other_ip}"),
    );
    push_file(&alice, 6, 100_000);
    assert!(read_verdicts(&alice)["udp_failure"].is_null());
}

#[test]
fn second_sync_loses_only_probes_in_an_mtu_black_hole() {
    let Some(site) = Site::start(create_link(200, [8000; 2]), &[]) else {
        return;
    };
    let (link, mut alice) = add_profiled_device(&site, "mtu_1200");
    alice.variables.push(("GANNET_TRANSPORT", "udp".into()));
    let count_dropped_bytes = || site.emulator.get_counters(link).upload.filtered_bytes;
    push_file(&alice, 1, 20_000);
    let dropped_bytes = count_dropped_bytes();
    assert!(dropped_bytes > 5000, "{dropped_bytes}");
    push_file(&alice, 2, 20_000);
    assert!(count_dropped_bytes() - dropped_bytes <= 1260);
}

#[test]
fn sync_passes_a_router_that_rejects_tcp_and_forwards_udp() {
    let Some(site) = start_site(600) else { return };
    site.add_firewall_rule("meta l4proto tcp reject with tcp reset");
    push_file(&site.create_device("alice", site.relay_ip), 1, 16_000);
}

#[test]
fn device_remembers_tcp_and_returns_to_udp_once_it_passes() {
    let Some(site) = start_site(600) else { return };
    let alice = site.create_device("alice", site.relay_ip);
    site.add_firewall_rule("meta l4proto udp drop");
    push_file(&alice, 1, 16_000);
    assert_eq!(read_route(&alice), "tcp");
    run_tool("nft", "flush chain inet site output");
    // On a loaded machine, the relay may answer a probe too late.
    wait_until("a sync uses UDP", || {
        alice.run_ok(&["sync"]);
        read_route(&alice) != "tcp"
    });
    assert_used_udp(&site, &alice);
}

#[test]
fn device_that_remembers_udp_dials_tcp_only_once_udp_is_dropped() {
    let Some(site) = start_site(1000) else { return };
    let alice = site.create_device("alice", site.relay_ip);
    push_file(&alice, 1, 100);
    assert_used_udp(&site, &alice);
    site.add_firewall_rule("meta l4proto tcp counter");
    push_file(&alice, 2, 100);
    let rules = Command::new("nft").args(["list", "ruleset"]).output();
    let rules = String::from_utf8(rules.unwrap().stdout).unwrap();
    assert!(rules.contains("counter packets 0 "), "{rules}");
    site.add_firewall_rule("meta l4proto udp drop");
    push_file(&alice, 3, 100);
    assert_eq!(read_route(&alice), "tcp");
}

#[test]
fn udp_finds_the_working_address_and_remembers_it_for_when_the_resolver_is_down() {
    let Some(site) = start_site(100) else { return };
    // The emulator forwards no IPv6, and the resolver puts that address first.
    run_tool("ip", "address add 2001:db8::2/64 dev emulated0 nodad");
    site.add_firewall_rule("meta l4proto tcp drop");
    let alice = site.create_device("alice", "relay.test");
    for hosts in [
        format!("2001:db8::1 relay.test\n{} relay.test\n", site.relay_ip),
        String::new(),
    ] {
        alice.write_file("notes", &hosts);
        Process::spawn(&mut site.build_sync_with_hosts(&alice, &hosts))
            .wait()
            .assert_status(0);
        assert_used_udp(&site, &alice);
    }
}

#[test]
fn upload_continues_without_a_timeout_after_the_local_address_has_changed() {
    let Some(mut site) = start_site(100) else {
        return;
    };
    // The emulator has one client address, so this path crosses no link.
    let host_ip = site.emulator.get_listen_address();
    let set_address = |address: &str| {
        run_tool("ip", &format!("address replace {address}/32 dev emulated0"));
        run_tool(
            "ip",
            &format!("route replace local {host_ip} dev emulated0 table local src {address}"),
        );
    };
    for protocol in ["udp", "tcp"] {
        let mut device = site.create_device(protocol, host_ip);
        device.variables.push(("GANNET_TRANSPORT", protocol.into()));
        device.run_ok(&[
            "remote",
            "set",
            &format!("127.0.0.1:{RELAY_PORT}"),
            "--upload-limit",
            "200kB",
        ]);
        device.write_file("video", generate_bytes(1, 1_500_000));
        set_address("192.0.2.1");
        let mut sync = device.spawn(&["sync", "--verbose"]);
        sync.wait_for_log("handshake completed");
        // Otherwise the upload could end before `ip` has run.
        let relay = site.relay.as_mut().unwrap();
        relay.send_signal(Signal::STOP);
        set_address("192.0.2.2");
        run_tool("ip", "address delete 192.0.2.1/32 dev emulated0");
        relay.send_signal(Signal::CONT);
        sync.wait()
            .assert_status(0)
            .assert_stderr_contains("the local address has changed");
        assert!(is_everything_held(&device));
    }
}

#[test]
fn daemon_replaces_its_connection_in_an_outage_and_not_in_a_pause_of_the_relay() {
    let Some(mut site) = start_site(100) else {
        return;
    };
    for (seed, protocol) in (1..).zip(["udp", "tcp"]) {
        let mut device = site.create_device(protocol, site.relay_ip);
        device.variables.push(("GANNET_TRANSPORT", protocol.into()));
        let mut daemon = device.start_daemon(&["--no-discovery"]);
        let write_and_wait = |name: &str, wait: &mut dyn FnMut()| {
            device.write_file(name, generate_bytes(seed, 5000));
            wait();
            wait_until("the daemon has pushed", || is_everything_held(&device));
        };
        write_and_wait("first", &mut || {});
        if let ("tcp", Some(relay)) = (protocol, &mut site.relay) {
            relay.send_signal(Signal::STOP);
            write_and_wait("paused", &mut || {
                std::thread::sleep(Duration::from_secs(7));
                relay.send_signal(Signal::CONT);
            });
            assert!(!daemon.read_stderr().contains("disconnected"));
        }
        site.emulator.set_online(site.link, false);
        write_and_wait("offline", &mut || {
            daemon.wait_for_log("remote is disconnected");
            site.emulator.set_online(site.link, true);
        });
        let log = daemon.read_stderr();
        let silence_s = log
            .split("timeout of ")
            .nth(1)
            .and_then(|text| text.split('s').next()?.parse::<f64>().ok());
        assert!(
            silence_s.is_some_and(|seconds| seconds < 20.0),
            "it waited for the idle timeout: {log}"
        );
    }
}

#[test]
fn tcp_accelerator_gets_no_copy_of_the_first_flight() {
    let Some(site) = start_site(1000) else { return };
    let alice = site.create_device("alice", site.relay_ip);
    // The accelerator accepts within 20 ms, and has not reached the relay before UDP is answered.
    let listener = TcpListener::bind("0.0.0.0:0").unwrap();
    let local_link = site.emulator.add_link(create_link(20, [100_000; 2]));
    let address = site
        .emulator
        .add_route(
            local_link,
            site.relay_link,
            listener.local_addr().unwrap().port(),
        )
        .unwrap();
    run_tool(
        "nft",
        "add chain inet site nat { type nat hook output priority 1; }",
    );
    run_tool(
        "nft",
        &format!(
            "add rule inet site nat ip daddr {} tcp dport {RELAY_PORT} dnat ip to {address}",
            site.relay_ip
        ),
    );
    push_file(&alice, 1, 3000);
    let mut stream: TcpStream = listener.accept().unwrap().0;
    let byte_count = std::io::copy(&mut stream, &mut std::io::sink()).unwrap();
    assert!((1..200).contains(&byte_count), "{byte_count} bytes");
    assert_used_udp(&site, &alice);
}
