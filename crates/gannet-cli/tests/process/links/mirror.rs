//! A device whose link leads to a relay and its mirror.

use gannet_faults::{Proxy, ProxyRule};

use super::*;

const MIRROR_PORT: u16 = 7448;

#[test]
fn streamed_content_crosses_the_link_once_with_one_relay() {
    check_wire_bytes(false, 60_000);
}

#[test]
fn streamed_content_crosses_the_link_once_with_a_mirrored_pair() {
    check_wire_bytes(true, 60_000);
}

#[test]
fn requested_content_crosses_the_link_once_with_a_mirrored_pair() {
    check_wire_bytes(true, 100_000);
}

/// Has a daemon behind the link send three files of `file_bytes` and receive three.
fn check_wire_bytes(uses_mirror: bool, file_bytes: usize) {
    let Some(site) = Site::start(create_link(400, [50_000; 2]), &[]) else {
        return;
    };
    let (_mirror, mirror_url) = start_mirror(&site);
    let alice = site.create_device("alice", site.relay_ip);
    let bob = idle::add_colleague(&site, &alice);
    if uses_mirror {
        alice.run_ok(&["remote", "add", &mirror_url]);
    }
    alice.run_ok(&["sync"]);
    let _daemons = [&alice, &bob].map(|device| device.start_daemon(&["--no-discovery"]));

    let initial = site.get_counters();
    let transfers = [(&alice, &bob), (&bob, &alice)].repeat(3);
    for (seed, (author, reader)) in (0..).zip(&transfers) {
        let (path, content) = (format!("{seed}.bin"), generate_bytes(seed, file_bytes));
        author.write_file(&path, &content);
        reader.wait_for_file(&path, &content);
    }
    alice.run_ok(&["sync"]);
    let counters = site.get_counters();
    // Packet headers and repair symbols add a tenth. What is left is less than one copy.
    let copy_bytes = file_bytes as u64 * 11 / 10 + 14_000;
    let download_bytes = counters.download.wire_bytes - initial.download.wire_bytes;
    assert!(download_bytes < 3 * copy_bytes, "{download_bytes} bytes");
    // A relay that is silent for a second, as on a busy disk, loses its turn, and both get that push.
    let upload_bytes = counters.upload.wire_bytes - initial.upload.wire_bytes;
    assert!(
        upload_bytes < (3 + u64::from(uses_mirror)) * copy_bytes,
        "{upload_bytes} bytes"
    );
}

/// Returns a mirror of the site's relay, and its URL across the link.
fn start_mirror(site: &Site) -> (Process, String) {
    start_second_relay(site, &["--mirror", &site.direct_url])
}

fn start_second_relay(site: &Site, arguments: &[&str]) -> (Process, String) {
    let mut command = build_command();
    let address = format!("0.0.0.0:{MIRROR_PORT}");
    command.arg("relay").args(arguments);
    command.args(["--listen", &address, "--data"]);
    let mut mirror = Process::spawn(command.arg(site.environment.get_path("mirror")));
    let route = site
        .emulator
        .add_route(site.link, site.relay_link, MIRROR_PORT);
    let mirror_url = mirror
        .read_url()
        .replace(&address, &route.unwrap().to_string());
    (mirror, mirror_url)
}

#[test]
fn follower_reports_complete_while_another_device_keeps_pushing() {
    const COMPLETE_EVENT: &str = r#"{"event":"complete"}"#;
    let Some(site) = Site::start(create_link(650, [50_000; 2]), &[]) else {
        return;
    };
    let (_mirror, mirror_url) = start_mirror(&site);
    let leader = site.create_device("leader", site.relay_ip);
    let follower = site.environment.create_device("follower");
    leader.add_member(&follower, "writer");
    let writer = idle::add_colleague(&site, &leader);
    let remotes = leader.run_json(&["remote", "list"]);
    follower.run_ok(&["clone", remotes["remotes"][0]["url"].as_str().unwrap(), "."]);
    for device in [&leader, &follower] {
        device.run_ok(&["remote", "add", &mirror_url]);
    }
    let arguments = ["--events", "--listen", "0.0.0.0:0"];
    let mut leader_daemon = leader.start_daemon(&arguments);
    leader_daemon.wait_for_log(COMPLETE_EVENT);
    let [sent, received] = [1, 2].map(|seed| generate_bytes(seed, 300_000));
    writer.write_file("received.bin", &received);
    writer.run_ok(&["sync"]);
    follower.write_file("sent.bin", &sent);
    follower.commit();

    let mut follower_daemon = follower.start_daemon(&arguments);
    let mut push_count = 0;
    wait_until("the follower reports complete", || {
        push_count += 1;
        writer.write_file(&format!("empty-{push_count}"), "");
        // The exit status is 3 while the content of `sent.bin` is in transit.
        assert!(writer.run(&["sync"]).stdout.starts_with(b"Sent "));
        follower_daemon.read_stderr().contains(COMPLETE_EVENT)
    });
    for daemon in [&mut follower_daemon, &mut leader_daemon] {
        daemon.send_signal(Signal::KILL);
    }

    assert!(follower.read_file("received.bin") == Some(received));
    // Either relay may hold the content, and the relay does not follow its mirror.
    writer.run_ok(&["remote", "add", &mirror_url]);
    writer.run_ok(&["sync"]);
    assert!(writer.read_file("sent.bin") == Some(sent));
}

/// Prints the time that each save takes to a colleague through one relay, while the other is catching up.
/// `GANNET_MEASURED` names another executable for the daemon.
#[test]
#[ignore = "a measurement in real time"]
fn measure_saves_beside_a_relay_that_is_catching_up() {
    let site = Site::start(create_link(650, [2000, 512]), &[]).unwrap();
    let mut alice = site.create_device("alice", site.relay_ip);
    let bob = idle::add_colleague(&site, &alice);
    for seed in 0..100 {
        bob.write_file(&format!("file-{seed}"), generate_bytes(seed, 500));
    }
    bob.run_ok(&["sync"]);
    alice.run_ok(&["sync"]);
    let proxy = Proxy::start(&site.direct_url.parse().unwrap()).unwrap();
    proxy.set_rule(ProxyRule::SilenceAfter(10_000));
    let address = proxy.get_url().format_authority();
    let followed_url = (site.direct_url).replace(&format!("127.0.0.1:{RELAY_PORT}"), &address);
    let (_mirror, url) = start_second_relay(&site, &["--mirror", &followed_url]);
    alice.run_ok(&["remote", "add", &url]);
    alice.executable = std::env::var("GANNET_MEASURED").map_or(EXECUTABLE, |path| path.leak());
    let [mut daemon, _colleague] =
        [&alice, &bob].map(|device| device.start_daemon(&["--no-discovery"]));
    daemon.wait_for_log("catching up");
    let start_time = std::time::Instant::now();
    let (mut save_times, mut delays) = (Vec::new(), Vec::new());
    while start_time.elapsed() < Duration::from_secs(40) {
        if start_time.elapsed().as_secs() >= save_times.len() as u64 {
            alice.write_file(&format!("save-{}", save_times.len()), "text");
            save_times.push(std::time::Instant::now());
        }
        while bob.read_file(&format!("save-{}", delays.len())).is_some() {
            delays.push(save_times[delays.len()].elapsed().as_secs_f64());
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    println!(
        "{} of {} saves arrived, after {delays:.1?} s",
        delays.len(),
        save_times.len()
    );
}

/// Interrupts a daemon's upload to one of two relays, by a pause of that relay or else by an outage of the site's link.
/// Returns the seconds until the other relay received content, if it did before the first had all.
fn interrupt_upload(rtt_ms: u64, outage: Option<Duration>) -> Option<Option<f64>> {
    const FILE_BYTES: u64 = 8_000_000;
    const MIN_CONTENT_BYTES: u64 = 200_000;
    let addresses = ["127.0.0.1:9447", "127.0.0.1:9448"];
    let mut site = Site::start(
        create_link(rtt_ms, [20_000; 2]),
        &["--metrics", addresses[0]],
    )?;
    let (second_relay, url) = start_second_relay(&site, &["--metrics", addresses[1]]);
    let alice = site.create_device("alice", site.relay_ip);
    alice.run_ok(&["remote", "add", &url]);
    alice.run_ok(&["sync"]);
    let mut daemon = alice.start_daemon(&["--events", "--no-discovery"]);
    daemon.wait_for_log(r#"{"event":"complete"}"#);
    alice.write_file("recording.wav", generate_bytes(1, FILE_BYTES as usize));
    let read_bytes = |index: usize| read_metric_at(addresses[index], "received_bytes_total");
    let find_receiver = || (0..2).find(|index| read_bytes(*index) > 5 * MIN_CONTENT_BYTES);
    wait_until("the upload has started", || find_receiver().is_some());
    let (index, mut relays) = (find_receiver()?, [site.relay.take()?, second_relay]);
    let (start_time, initial_bytes) = (std::time::Instant::now(), read_bytes(1 - index));
    match outage {
        None => relays[index].send_signal(Signal::STOP),
        Some(duration) => {
            site.emulator.set_online(site.link, false);
            std::thread::sleep(duration);
            site.emulator.set_online(site.link, true);
        }
    }
    let has_moved = || read_bytes(1 - index) > initial_bytes + MIN_CONTENT_BYTES;
    wait_until("either relay has received content", || {
        has_moved() || (outage.is_some() && read_bytes(index) > FILE_BYTES * 3 / 4)
    });
    let seconds = has_moved().then(|| start_time.elapsed().as_secs_f64());
    relays[index].send_signal(Signal::CONT);
    Some(seconds)
}

#[test]
#[ignore = "a measurement in real time"]
fn measure_upload_failover() {
    let outages = [None, Some(1200), Some(1800), Some(2500), Some(4000)];
    for (rtt_ms, outage_ms) in [30, 300]
        .into_iter()
        .flat_map(|rtt_ms| outages.map(|outage_ms| (rtt_ms, outage_ms)))
    {
        // Each emulator takes its thread into a new namespace.
        let measure = move || interrupt_upload(rtt_ms, outage_ms.map(Duration::from_millis));
        let seconds = std::thread::spawn(measure).join().unwrap();
        println!("rtt_ms={rtt_ms} outage_ms={outage_ms:?} failover_s={seconds:?}");
    }
}

/// Three neighbors have the same photographs when their link returns, and it is cut once more during the upload.
#[test]
#[ignore = "a measurement in real time"]
fn measure_upload_of_a_site_to_a_mirrored_pair() {
    const FILE_BYTES: usize = 2_000_000;
    const PATHS: [&str; 3] = ["a.jpg", "b.jpg", "c.jpg"];
    let site = Site::start(create_link(600, [2000; 2]), &[]).unwrap();
    let (_mirror, mirror_url) = start_mirror(&site);
    let author = site.create_device("author", site.relay_ip);
    let neighbors = ["first", "second"].map(|name| site.environment.create_device(name));
    neighbors
        .iter()
        .for_each(|device| author.add_member(device, "writer"));
    let reader = idle::add_colleague(&site, &author);
    let remotes = author.run_json(&["remote", "list"]);
    let relay_url = remotes["remotes"][0]["url"].as_str().unwrap();
    author.run_ok(&["remote", "add", &mirror_url]);
    author.run_ok(&["sync"]);
    for device in &neighbors {
        device.run_ok(&["clone", relay_url, "."]);
        device.run_ok(&["remote", "add", &mirror_url]);
        device.run_ok(&["sync"]);
    }
    site.emulator.set_online(site.link, false);
    for (seed, path) in (0..).zip(PATHS) {
        author.write_file(path, generate_bytes(seed, FILE_BYTES));
    }
    author.commit();
    let devices = [&author, &neighbors[0], &neighbors[1]];
    let _daemons = devices.map(|device| device.start_daemon(&["--listen", "0.0.0.0:0"]));
    let has_files = |device: &Device| PATHS.iter().all(|path| device.read_file(path).is_some());
    wait_until("the neighbors have the files", || {
        neighbors.iter().all(has_files)
    });
    let _reader_daemon = reader.start_daemon(&["--no-discovery"]);
    let (initial, start_time) = (site.get_counters(), std::time::Instant::now());
    for (is_online, seconds) in [(true, 12), (false, 13), (true, 0)] {
        site.emulator.set_online(site.link, is_online);
        std::thread::sleep(Duration::from_secs(seconds));
    }
    wait_until("the reader has the files", || has_files(&reader));
    assert!(reader.read_files() == author.read_files());
    let wire_bytes = site.get_counters().upload.wire_bytes - initial.upload.wire_bytes;
    let ratio = wire_bytes as f64 / (PATHS.len() * FILE_BYTES) as f64;
    println!(
        "wire_bytes_per_byte={ratio:.2} seconds={:.0}",
        start_time.elapsed().as_secs_f64()
    );
}
