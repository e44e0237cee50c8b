//! Plants a delay of each kind in a sync, and finds it under its own cause.

use std::{
    io::{Read, Write},
    net::{TcpStream, UdpSocket},
    thread::sleep,
};

use gannet_disk::Disk;

use super::*;

const DELAY: Duration = Duration::from_secs(2);
const DELAY_MS: f64 = DELAY.as_millis() as f64;
const COMPLETE_EVENT: &str = r#"{"event":"complete"}"#;
const METRICS_ADDRESS: &str = "127.0.0.1:9464";
/// A busy machine adds to these at any time.
const LOCAL_CAUSES: [&str; 3] = ["computing", "cpu_queue", "disk"];

fn start_fast_site() -> Option<Site> {
    Site::start(create_link(20, [50_000; 2]), &[])
}

/// Returns a device with a small change, which reaches the relay only by `transport`.
fn create_sender(site: &Site, transport: &str) -> Device {
    let mut device = site.create_device("alice", site.relay_ip);
    device
        .variables
        .push(("GANNET_TRANSPORT", transport.into()));
    device.write_file("note.txt", "text");
    device
}

fn run_sync(device: &Device) -> Value {
    device.run_json(&["sync"])["time_shares"].take()
}

/// Runs a sync, and calls `action` once it has offered `byte_count` bytes to the link.
fn run_sync_with(site: &Site, device: &Device, byte_count: u64, action: impl FnOnce()) -> Value {
    let count_bytes = || {
        let LinkCounters { download, upload } = site.get_counters();
        upload.wire_bytes + upload.offline_bytes + download.wire_bytes
    };
    let initial_bytes = count_bytes();
    let sync = device.spawn(&["sync", "--json"]);
    wait_until("the sync has started", || {
        count_bytes() >= initial_bytes + byte_count
    });
    action();
    sync.wait().assert_status(0).parse_json()["time_shares"].take()
}

/// Waits for the daemon's `complete` number `index`, and returns the line before it.
fn wait_for_daemon_shares(daemon: &Process, index: usize) -> Value {
    wait_until("the daemon's sync is complete", || {
        daemon.read_stderr().matches(COMPLETE_EVENT).count() > index
    });
    parse_last_shares(
        daemon
            .read_stderr()
            .split(COMPLETE_EVENT)
            .nth(index)
            .unwrap(),
    )
}

fn parse_last_shares(log: &str) -> Value {
    serde_json::from_str(
        log.lines()
            .rfind(|line| line.contains("time_shares"))
            .unwrap(),
    )
    .unwrap()
}

#[track_caller]
fn assert_delay(shares: &Value, cause: &str) {
    assert_only_cause_above(shares, cause, DELAY_MS / 2.0);
}

/// Also asserts that the times sum to the total.
#[track_caller]
fn assert_only_cause_above(shares: &Value, cause: &str, limit_ms: f64) {
    let times = shares["time_ms"].as_object().unwrap();
    let get_ms = |name: &str| times[name].as_f64().unwrap();
    let sum_ms: f64 = times.keys().map(|name| get_ms(name)).sum();
    assert!(
        (sum_ms - shares["elapsed_ms"].as_f64().unwrap()).abs() < 0.1,
        "{shares}"
    );
    assert!(get_ms(cause) > limit_ms, "{shares}");
    for name in times.keys().filter(|name| *name != cause) {
        assert!(
            LOCAL_CAUSES.contains(&&**name) || get_ms(name) < limit_ms,
            "{name}: {shares}"
        );
    }
}

fn read_relay_seconds(cause: &str) -> f64 {
    let (mut stream, mut text) = (TcpStream::connect(METRICS_ADDRESS).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_string(&mut text).unwrap();
    let prefix = format!("gannet_connection_time_seconds_total{{cause=\"{cause}\"}} ");
    let value = text.lines().find_map(|line| line.strip_prefix(&prefix));
    value.unwrap().parse().unwrap()
}

#[test]
fn long_path_is_round_trip() {
    // TCP takes two round trips. On an unknown path, one of a second looks like a lost SYN.
    for (transport, rtt_ms) in [("udp", 2000), ("tcp", 700)] {
        let link = create_link(rtt_ms, [50_000; 2]);
        // A namespace belongs to its thread.
        let check = || {
            let site = Site::start(link, &[])?;
            assert_delay(&run_sync(&create_sender(&site, transport)), "round_trip");
            Some(())
        };
        std::thread::scope(|scope| _ = scope.spawn(check));
    }
}

#[test]
fn narrow_link_is_sending_and_receiving() {
    let Some(site) = Site::start(create_link(100, [4000; 2]), &[]) else {
        return;
    };
    let mut alice = site.create_device("alice", site.relay_ip);
    let bob = idle::add_colleague(&site, &alice);
    for (seed, transport) in [(0, "udp"), (2, "tcp")] {
        alice.variables.push(("GANNET_TRANSPORT", transport.into()));
        alice.write_file("sent.bin", generate_bytes(seed, 1_000_000));
        assert_delay(&run_sync(&alice), "sending");
        push_file(&bob, seed + 1, 1_000_000);
        assert_delay(&run_sync(&alice), "receiving");
    }
}

#[test]
fn outage_is_loss_in_both_directions() {
    let Some(site) = Site::start(create_link(20, [8000; 2]), &[]) else {
        return;
    };
    let alice = create_sender(&site, "udp");
    let bob = idle::add_colleague(&site, &alice);
    let interrupt_link = || {
        site.emulator.set_online(site.link, false);
        sleep(DELAY);
        site.emulator.set_online(site.link, true);
    };
    alice.write_file("sent.bin", generate_bytes(1, 500_000));
    assert_delay(
        &run_sync_with(&site, &alice, 50_000, interrupt_link),
        "loss",
    );
    push_file(&bob, 2, 500_000);
    assert_delay(
        &run_sync_with(&site, &alice, 50_000, interrupt_link),
        "loss",
    );
}

#[test]
fn other_traffic_is_link_queue() {
    // One packet of 1,400 bytes takes 100 ms.
    let Some(site) = Site::start(create_link(20, [50_000, 112]), &[]) else {
        return;
    };
    let alice = create_sender(&site, "udp");
    let daemon = alice.start_daemon(&["--events"]);
    wait_for_daemon_shares(&daemon, 0);
    let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
    let send_packet = || {
        socket
            .send_to(&[0xff; 1372], (site.relay_ip, RELAY_PORT))
            .unwrap()
    };
    (0..20).for_each(|_| _ = send_packet());
    alice.write_file("note.txt", "more text");
    for _ in 0..15 {
        sleep(DELAY / 20);
        send_packet();
    }
    // A quick sync may end between the first one and the planted delay.
    let shares = (1..)
        .map(|index| wait_for_daemon_shares(&daemon, index))
        .find(|shares| shares["elapsed_ms"].as_f64() > Some(DELAY_MS / 2.0));
    assert_delay(&shares.unwrap(), "link_queue");
}

#[test]
fn stalled_relay_disk_is_relay_disk() {
    let (environment, mut command) = (Environment::new(), build_command());
    let disk = Disk::create(&environment.get_path("disk")).unwrap();
    disk.attach(&mut command).unwrap();
    std::os::unix::fs::symlink(disk.get_path(), environment.get_path("relay")).unwrap();
    let (link, arguments) = (create_link(20, [50_000; 2]), ["--metrics", METRICS_ADDRESS]);
    let Some(site) = Site::start_with_command(environment, command, link, &arguments) else {
        return;
    };
    let alice = create_sender(&site, "udp");
    let check_stalled_sync = || {
        let (initial_seconds, stall) = (read_relay_seconds("disk"), disk.stall_calls().unwrap());
        let release_disk = || {
            sleep(DELAY);
            drop(stall);
        };
        assert_delay(&run_sync_with(&site, &alice, 1, release_disk), "relay_disk");
        assert!(read_relay_seconds("disk") - initial_seconds > DELAY.as_secs_f64() / 2.0);
    };
    // The first sync waits for the history, and the second only for the blocks.
    check_stalled_sync();
    alice.write_file("sent.bin", generate_bytes(1, 200_000));
    alice.run(&["sync", "--no-content"]);
    check_stalled_sync();
}

#[test]
fn paused_relay_is_relay_queue() {
    let Some(mut site) = Site::start(
        create_link(20, [50_000; 2]),
        &["--metrics", METRICS_ADDRESS],
    ) else {
        return;
    };
    let (alice, mut relay) = (create_sender(&site, "udp"), site.relay.take().unwrap());
    relay.send_signal(Signal::STOP);
    // The transport discards the kernel's timestamp of a packet that has waited for a second.
    let resume_relay = || {
        sleep(DELAY / 4);
        relay.send_signal(Signal::CONT);
    };
    let shares = run_sync_with(&site, &alice, 1, resume_relay);
    assert_only_cause_above(&shares, "relay_queue", DELAY_MS / 8.0);
    assert!(read_relay_seconds("cpu_queue") > DELAY.as_secs_f64() / 8.0);
}

#[test]
fn stalled_device_disk_is_disk_and_a_daemon_starts_at_its_answered_probe() {
    let Some(site) = start_fast_site() else {
        return;
    };
    let alice = site.create_device("alice", site.relay_ip);
    let (bob, disk) = site.environment.create_device_on_disk("bob");
    join_site(&alice, &bob);
    push_file(&alice, 1, 100);
    site.emulator.set_online(site.link, false);
    let mut daemon = bob.start_daemon(&["--events"]);
    sleep(DELAY / 2);
    let stall = disk.stall_calls().unwrap();
    site.emulator.set_online(site.link, true);
    daemon.wait_for_log("link_detected");
    sleep(DELAY);
    drop(stall);

    let shares = wait_for_daemon_shares(&daemon, 0);
    assert_delay(&shares, "disk");
    assert!(
        shares["time_ms"]["round_trip"].as_f64() > Some(0.0),
        "{shares}"
    );
    assert!(shares["probe_gap_ms"].as_f64() > Some(0.0), "{shares}");
}

#[test]
fn retries_are_timer_and_verbose_prints_the_table() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice] = environment.create_team(&relay, ["alice"]);
    relay.kill();
    let sync = alice.spawn(&["sync", "--wait", "--timeout", "120", "--json"]);
    sleep(2 * DELAY);
    relay.restart();
    assert_delay(
        &sync.wait().assert_status(0).parse_json()["time_shares"],
        "timer",
    );

    (alice.run_ok(&["sync", "--verbose"]))
        .assert_stderr_contains("ms of it before the first packet:\n")
        .assert_stderr_contains("\n  computing  ");
}

#[test]
fn download_by_the_leader_is_neighbor() {
    let Some(site) = Site::start(create_link(150, [2000; 2]), &[]) else {
        return;
    };
    let alice = site.create_device("alice", site.relay_ip);
    let carol = site.environment.create_device("carol");
    join_site(&alice, &carol);
    let writer = idle::add_colleague(&site, &alice);
    let daemons = [&alice, &carol].map(|device| {
        let daemon = device.start_daemon(&["--events", "--listen", "0.0.0.0:0"]);
        wait_for_daemon_shares(&daemon, 0);
        daemon
    });
    for daemon in &daemons {
        wait_until("the daemon is connected to its neighbor too", || {
            daemon.read_stderr().matches("connected to").count() >= 2
        });
    }
    writer.write_file("received.bin", generate_bytes(1, 750_000));
    writer.run_ok(&["sync"]);

    let mut all_shares = daemons.each_ref().map(|daemon| {
        wait_until("the daemon has reported its checkout", || {
            daemon.read_stderr().contains("checkout_done")
        });
        parse_last_shares(daemon.read_stderr().rsplit_once("checkout_done").unwrap().0)
    });
    // Either may lead.
    all_shares.sort_by_key(|shares| shares["time_ms"]["receiving"].as_f64().unwrap() as u64);
    assert_delay(&all_shares[0], "neighbor");
    assert_delay(&all_shares[1], "receiving");
}

/// Makes `member` a writer of the repository of `admin`, and has it clone across the link.
fn join_site(admin: &Device, member: &Device) {
    admin.add_member(member, "writer");
    admin.run_ok(&["sync"]);
    let remotes = admin.run_json(&["remote", "list"]);
    member.run_ok(&["clone", remotes["remotes"][0]["url"].as_str().unwrap(), "."]);
}
