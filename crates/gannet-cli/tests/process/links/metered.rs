//! What a device spends on a metered link.

use std::{thread::sleep, time::Instant};

use super::*;

/// Returns the bytes per day at which the site sends and receives during the next `duration`.
fn measure_daily_bytes(site: &Site, duration: Duration) -> f64 {
    let count_bytes = || {
        let counters = site.get_counters();
        counters.sum_wire_bytes() + counters.upload.offline_bytes
    };
    let (start_time, initial_bytes) = (Instant::now(), count_bytes());
    sleep(duration);
    (count_bytes() - initial_bytes) as f64 * 86_400.0 / start_time.elapsed().as_secs_f64()
}

#[test]
fn daemon_with_unpushed_work_spends_under_3_mb_a_day_on_an_unreachable_relay() {
    let Some(site) = Site::start(create_link(300, [2000; 2]), &[]) else {
        return;
    };
    let alice = site.create_device("alice", site.relay_ip);
    Process::spawn(
        alice
            .build_command(&["sync"])
            .env("GANNET_TRANSPORT", "udp"),
    )
    .wait()
    .assert_status(0);
    site.emulator.set_online(site.relay_link, false);
    alice.write_file("notes", generate_bytes(1, 16_000));
    let _daemon = alice.start_daemon(&["--no-discovery"]);
    sleep(Duration::from_secs(6));
    let daily_bytes = measure_daily_bytes(&site, Duration::from_secs(25));
    assert!((1.0..3e6).contains(&daily_bytes), "{daily_bytes}");
    site.emulator.set_online(site.relay_link, true);
    wait_until("the daemon has pushed", || is_everything_held(&alice));
}

#[test]
fn status_counts_the_bytes_that_cross_the_link() {
    let Some(site) = Site::start(create_link(100, [8000; 2]), &[]) else {
        return;
    };
    let mut alice = site.create_device("alice", site.relay_ip);
    for (seed, protocol) in (1..).zip(["udp", "tcp"]) {
        alice.variables.push(("GANNET_TRANSPORT", protocol.into()));
        let count_bytes = || {
            let days = alice.get_status()["remotes"][0]["bytes_by_day"].take();
            let recorded_bytes: f64 = days
                .as_object()
                .unwrap()
                .values()
                .filter_map(Value::as_f64)
                .sum();
            [recorded_bytes, site.get_counters().sum_wire_bytes() as f64]
        };
        let before = count_bytes();
        push_file(&alice, seed, 100_000);
        let after = count_bytes();
        let ratio = (after[0] - before[0]) / (after[1] - before[1]);
        assert!((0.9..1.1).contains(&ratio), "{ratio} over {protocol}");
    }
}

#[test]
fn daily_budget_stops_content_and_lets_operations_pass() {
    let Some(site) = Site::start(create_link(100, [4000; 2]), &[]) else {
        return;
    };
    let alice = site.create_device("alice", site.relay_ip);
    let set_budget = |budget| {
        alice.run_ok(&[
            "remote",
            "set",
            &format!("127.0.0.1:{RELAY_PORT}"),
            "--daily-budget",
            budget,
        ])
    };
    set_budget("300kB");
    for (seed, max_wire_bytes) in [(1, 1_000_000), (2, 10_000)] {
        let initial_bytes = site.get_counters().sum_wire_bytes();
        alice.write_file(&format!("video-{seed}"), generate_bytes(seed, 1_500_000));
        alice
            .run(&["sync"])
            .assert_status(3)
            .assert_stderr_contains("daily budget");
        let wire_bytes = site.get_counters().sum_wire_bytes() - initial_bytes;
        assert!(wire_bytes < max_wire_bytes, "{wire_bytes}");
        let status = alice.get_status();
        assert_eq!(
            [&status["operations_not_held"], &status["files_not_held"]],
            [0, seed]
        );
        assert_eq!(status["remotes"][0]["is_over_budget"], true);
    }
    alice
        .run(&["status"])
        .assert_stdout_contains("used today; content continues");
    let _daemon = alice.start_daemon(&["--no-discovery"]);
    set_budget("0");
    wait_until("the daemon has uploaded the content", || {
        is_everything_held(&alice)
    });
}

/// Returns alice, who reaches the relay directly, and bob, who is behind the site's link.
fn create_pair(site: &Site) -> [Device; 2] {
    let alice = site.create_device("alice", "127.0.0.1");
    let bob = site.environment.create_device("bob");
    alice.add_member(&bob, "writer");
    alice.run_ok(&["sync"]);
    let remotes = alice.run_json(&["remote", "list"]);
    let url = remotes["remotes"][0]["url"].as_str().unwrap();
    bob.run_ok(&[
        "clone",
        &url.replace("127.0.0.1", &site.relay_ip.to_string()),
        ".",
    ]);
    [alice, bob]
}

fn set_limit(site: &Site, device: &Device, option: &str) {
    device.run_ok(&[
        "remote",
        "set",
        &format!("{}:{RELAY_PORT}", site.relay_ip),
        option,
    ]);
}

#[test]
fn download_on_a_fast_link_stops_at_the_budget() {
    for protocol in ["udp", "tcp"] {
        let Some(site) = Site::start(create_link(200, [200_000; 2]), &[]) else {
            return;
        };
        let [alice, mut bob] = create_pair(&site);
        push_file(&alice, 1, 20_000_000);
        bob.variables.push(("GANNET_TRANSPORT", protocol.into()));
        set_limit(&site, &bob, "--daily-budget=3MB");
        (bob.run(&["sync"]).assert_status(3)).assert_stderr_contains("daily budget");
        let counters = site.get_counters();
        let wire_bytes = counters.sum_wire_bytes() - counters.download.overflow_bytes;
        assert!(wire_bytes < 3_300_000, "{wire_bytes} over {protocol}");
        assert_eq!(bob.get_status()["remotes"][0]["is_over_budget"], true);
    }
}

#[test]
fn budget_belongs_to_the_relay_in_every_repository_and_passes_to_an_announced_one() {
    let environment = Environment::new();
    let [relay, mirror] = ["relay", "mirror"].map(|name| environment.start_relay(name));
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let list_budgets = |device: &Device| {
        let remotes = device.run_json(&["remote", "list"])["remotes"].take();
        let remotes = remotes.as_array().unwrap().iter();
        Vec::from_iter(remotes.map(|remote| remote["daily_budget"].as_u64()))
    };
    let mut second = environment.create_device("second");
    second.home.clone_from(&bob.home);
    bob.run_ok(&["remote", "set", relay.get_address(), "--daily-budget=5MB"]);
    second.run_ok(&["init", "--relay", &relay.get_url_at("relay.invalid:1")]);
    assert_eq!(list_budgets(&second), [Some(5_000_000)]);
    second.run_ok(&["remote", "set", "relay.invalid:1", "--daily-budget=7MB"]);
    alice.run_ok(&[
        "remote",
        "announce",
        &mirror.get_url_at(mirror.get_address()),
    ]);
    alice.run_ok(&["sync"]);
    bob.run_ok(&["sync"]);
    assert_eq!(list_budgets(&bob), [Some(7_000_000); 2]);
    bob.run_ok(&["remote", "set", relay.get_address(), "--daily-budget=0"]);
    assert_eq!(list_budgets(&second), [None]);
}

#[test]
fn upload_proceeds_beside_a_limited_download_and_both_limits_hold_on_the_link() {
    const LIMIT: f64 = 20_000.0;
    for protocol in ["udp", "tcp"] {
        let Some(site) = Site::start(create_link(50, [20_000; 2]), &[]) else {
            return;
        };
        let [alice, mut bob] = create_pair(&site);
        push_file(&alice, 1, 6_000_000);
        bob.variables.push(("GANNET_TRANSPORT", protocol.into()));
        set_limit(&site, &bob, "--upload-limit=20kB");
        set_limit(&site, &bob, "--download-limit=20kB");
        let (start_time, initial) = (Instant::now(), site.get_counters());
        let _daemon = bob.start_daemon(&["--no-discovery"]);
        wait_until("the download has started", || {
            site.get_counters().download.wire_bytes > initial.download.wire_bytes + 20_000
        });
        bob.write_file("notes", generate_bytes(2, 120_000));
        wait_until("the daemon has pushed", || is_everything_held(&bob));
        assert_eq!(bob.read_file("file-1"), None);
        let (counters, elapsed) = (site.get_counters(), start_time.elapsed());
        for wire_bytes in [
            counters.upload.wire_bytes - initial.upload.wire_bytes,
            counters.download.wire_bytes - initial.download.wire_bytes,
        ] {
            let rate = wire_bytes as f64 / elapsed.as_secs_f64();
            assert!(rate < 1.15 * LIMIT, "{rate} bytes/s over {protocol}");
        }
    }
}

#[test]
#[ignore = "a measurement of 15 minutes"]
fn measure_traffic_of_a_daemon() {
    let mut site = Site::start(create_link(650, [2000, 512]), &[]).unwrap();
    let alice = site.create_device("alice", site.relay_ip);
    let _daemon = alice.start_daemon(&["--no-discovery"]);
    let report_traffic = |site: &Site, state: &str| {
        sleep(Duration::from_secs(60));
        println!(
            "{state}: {:.2} MB a day",
            measure_daily_bytes(site, Duration::from_secs(180)) / 1e6
        );
    };
    report_traffic(&site, "idle");
    for (seed, outage_s) in (1..).zip([0, 5, 17, 23, 31, 47]) {
        site.emulator.set_online(site.link, false);
        alice.write_file("notes", generate_bytes(seed, 16_000));
        match outage_s {
            0 => report_traffic(&site, "link down"),
            _ => sleep(Duration::from_secs(outage_s)),
        }
        let (start_time, initial_bytes) = (Instant::now(), site.get_counters().upload.wire_bytes);
        site.emulator.set_online(site.link, true);
        wait_until("data leaves", || {
            site.get_counters().upload.wire_bytes > initial_bytes + 1000
        });
        println!(
            "data leaves {:.2?} after the link's return",
            start_time.elapsed()
        );
        wait_until("the daemon has pushed", || is_everything_held(&alice));
    }
    site.relay = None;
    alice.write_file("notes", generate_bytes(0, 16_000));
    report_traffic(&site, "relay stopped");
}

/// Saves 16 kB at the start of each outage. Returns the times from the link's return until a relay has them.
fn measure_returns(
    executable: &'static str,
    parameters: LinkParameters,
    protocol: &str,
    outages_ms: &[u64],
) -> Option<Vec<Duration>> {
    let site = Site::start(parameters, &[])?;
    let mut alice = site.create_device("alice", site.relay_ip);
    let bob = idle::add_colleague(&site, &alice);
    let mut writer = site.environment.create_device("writer");
    alice.add_member(&writer, "writer");
    alice.variables.push(("GANNET_TRANSPORT", protocol.into()));
    alice.run_ok(&["sync"]);
    (writer.executable, writer.variables) = (executable, alice.variables.clone());
    let remotes = alice.run_json(&["remote", "list"]);
    writer.run_ok(&["clone", remotes["remotes"][0]["url"].as_str()?, "."]);
    let _daemons = [&writer, &bob].map(|device| device.start_daemon(&["--no-discovery"]));
    let measure_return = |(&outage_ms, seed)| {
        let (name, content) = (format!("notes-{seed}"), generate_bytes(seed, 16_000));
        site.emulator.set_online(site.relay_link, false);
        writer.write_file(&name, &content);
        sleep(Duration::from_millis(outage_ms));
        site.emulator.set_online(site.relay_link, true);
        let start_time = Instant::now();
        bob.wait_for_file(&name, content);
        let elapsed = start_time.elapsed();
        sleep(Duration::from_secs(2));
        elapsed
    };
    Some(outages_ms.iter().zip(1..).map(measure_return).collect())
}

/// `GANNET_MEASURED_DEVICE` names another build to run.
#[test]
#[ignore = "a measurement"]
fn measure_returns_after_short_outages() {
    let executable = std::env::var("GANNET_MEASURED_DEVICE").map_or(EXECUTABLE, |path| path.leak());
    let outages_ms = Vec::from_iter([0].into_iter().chain((2500..11_000).step_by(1100)));
    std::thread::scope(|scope| {
        for (round_trip_ms, rates) in [(40, [20_000, 5000]), (800, [704, 352]), (300, [100, 100])] {
            for protocol in ["udp", "tcp"] {
                let outages_ms = &outages_ms;
                scope.spawn(move || {
                    let link = create_link(round_trip_ms, rates);
                    let times = measure_returns(executable, link, protocol, outages_ms).unwrap();
                    let mean = times[1..].iter().sum::<Duration>() / (times.len() as u32 - 1);
                    println!(
                        "{round_trip_ms} ms, {rates:?} kbit/s, {protocol}: mean {mean:.2?} of {:.1?}",
                        &times[1..]
                    );
                });
            }
        }
    });
}
