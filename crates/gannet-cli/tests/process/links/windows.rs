//! A daemon's transfer over a link that is up for 4 to 8 s and then silent for 5 to 12 s.

use std::{net::TcpStream, thread, time::Instant};

use super::*;

const PROXY_PORT: u16 = 8888;
const FILE_BYTES: usize = 1_800_000;
const RTT_MS: u64 = 400;
const KBIT_S: u64 = 1000;
const MAX_WINDOW_COUNT: usize = 14;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

fn start_tinyproxy(site: &Site) -> Process {
    let path = site.environment.get_path("tinyproxy.conf");
    let config = format!("Port {PROXY_PORT}\nListen 127.0.0.1\nLogLevel Critical\n");
    fs::write(&path, config).unwrap();
    let process = Process::spawn(Command::new("tinyproxy").args(["-d", "-c"]).arg(path));
    wait_until("tinyproxy listens", || {
        TcpStream::connect(("127.0.0.1", PROXY_PORT)).is_ok()
    });
    process
}

/// Returns the online time of the transfer over its floor, or `None` if it is unfinished after [`MAX_WINDOW_COUNT`] windows.
fn measure_transfer(protocol: &str, is_upload: bool, seed: u64) -> Option<f64> {
    let site = Site::start(
        create_link(RTT_MS, [KBIT_S; 2]),
        &["--https", "0.0.0.0:443"],
    )
    .unwrap();
    let mut alice = site.create_device("alice", site.relay_ip);
    let bob = idle::add_colleague(&site, &alice);
    let has_proxy = protocol == "proxy";
    let _proxy = has_proxy.then(|| start_tinyproxy(&site));
    if has_proxy {
        let url = format!("http://127.0.0.1:{PROXY_PORT}");
        alice.variables.push(("HTTPS_PROXY", url.into()));
    }
    let transport = if has_proxy { "https" } else { protocol };
    alice.variables.push(("GANNET_TRANSPORT", transport.into()));
    alice.run_ok(&["sync"]);
    site.emulator.set_online(site.link, false);
    alice.executable = std::env::var("GANNET_MEASURED").map_or(EXECUTABLE, |path| path.leak());
    let content = generate_bytes(seed, FILE_BYTES);
    let (writer, reader) = if is_upload {
        (&alice, &bob)
    } else {
        (&bob, &alice)
    };
    writer.write_file("photograph", &content);
    writer.commit();
    bob.run_ok(&["sync"]);
    let _daemons = [&alice, &bob].map(|device| device.start_daemon(&["--no-discovery"]));
    let floor_seconds = FILE_BYTES as f64 / (125 * KBIT_S) as f64 + 2e-3 * RTT_MS as f64;
    let mut online_time = Duration::ZERO;
    for random_bytes in generate_bytes(seed, 2 * MAX_WINDOW_COUNT).chunks(2) {
        let [gap, window] = [(0, 5.0, 12.0), (1, 4.0, 8.0)].map(|(index, min, max)| {
            Duration::from_secs_f64(min + (max - min) * f64::from(random_bytes[index]) / 255.0)
        });
        thread::sleep(gap);
        site.emulator.set_online(site.link, true);
        let start_time = Instant::now();
        while let Some(remaining) = window.checked_sub(start_time.elapsed()) {
            if let Some(actual) = reader.read_file("photograph") {
                assert!(actual == content);
                return Some((online_time + start_time.elapsed()).as_secs_f64() / floor_seconds);
            }
            thread::sleep(remaining.min(POLL_INTERVAL));
        }
        site.emulator.set_online(site.link, false);
        online_time += window;
    }
    None
}

/// `GANNET_PROTOCOLS` lists `udp`, `tcp` or `proxy`. Each runs six seeds from `GANNET_SEED` in both directions, all at once.
/// `GANNET_MEASURED` names another executable for the daemon.
#[test]
#[ignore = "a measurement in real time"]
fn measure_transfers_in_short_windows() {
    let protocols = std::env::var("GANNET_PROTOCOLS").unwrap_or("udp tcp proxy".into());
    let first_seed = std::env::var("GANNET_SEED").map_or(0, |text| text.parse().unwrap());
    thread::scope(|scope| {
        let mut rows = Vec::new();
        for protocol in protocols.split_whitespace() {
            for (direction, is_upload) in [("up", true), ("down", false)] {
                let start_case =
                    |seed| scope.spawn(move || measure_transfer(protocol, is_upload, seed));
                let threads = Vec::from_iter((first_seed..first_seed + 6).map(start_case));
                rows.push((protocol, direction, threads));
            }
        }
        for (protocol, direction, threads) in rows {
            let ratios = threads.into_iter().map(|thread| thread.join().unwrap());
            let ratios = Vec::from_iter(ratios.map(|ratio| ratio.unwrap_or(f64::INFINITY)));
            println!("{protocol:6}{direction:5}floors of online time: {ratios:.2?}");
        }
    });
}
