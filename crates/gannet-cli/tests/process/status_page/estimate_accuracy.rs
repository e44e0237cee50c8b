//! Measures how often the remaining time, on the page and in `gannet sync`, is within 20% or 3 s of the truth.
//!
//! | Variable | Selects |
//! |---|---|
//! | `GANNET_TEST_LINKS` | Links as in [`DEFAULT_LINKS`] |
//! | `GANNET_TEST_CASES` | The cases whose name, such as "page, download", contains this text |
//! | `GANNET_TRANSPORT` | The protocol |

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use gannet_link::{Emulator, EmulatorConfig, LinkParameters};

use super::*;

/// Each is kbit/s down, kbit/s up, the round trip in ms, the loss in percent, and a factor for the sizes in percent.
const DEFAULT_LINKS: &str = "2000/2000/600/0/100 256/256/600/0/100 22/22/1500/0/100";
const SCENARIOS: [&str; 14] = [
    "first upload",
    "tenth upload",
    "many files",
    "many small files",
    "download",
    "download of small files",
    "both directions at first contact",
    "both directions on a measured link",
    "both directions after a reconnect",
    "both directions with a longer upload",
    "both directions with small files",
    "after a cut",
    "beside unavailable content",
    "beside another device's upload",
];

/// One observed transfer. All values are seconds, and an absent estimate is infinite.
#[derive(Default)]
struct Transfer {
    duration: f64,
    /// Each sample's time and its estimate for everything.
    totals: Vec<(f64, f64)>,
    /// The same for the upload alone, which only the page shows.
    uploads: Vec<(f64, f64)>,
}

#[test]
#[ignore = "a measurement"]
fn measure_estimates_on_limited_links() {
    let filter = std::env::var("GANNET_TEST_CASES").unwrap_or_default();
    let links = std::env::var("GANNET_TEST_LINKS").unwrap_or(DEFAULT_LINKS.to_owned());
    std::thread::scope(|scope| {
        for link in links.split_whitespace() {
            for interface in ["page", "command"] {
                for scenario in SCENARIOS {
                    let name = format!("{link}, {interface}, {scenario}");
                    if name.contains(&filter) {
                        scope.spawn(move || {
                            measure_case(&name, link, interface == "page", scenario)
                        });
                    }
                }
            }
        }
    });
}

fn measure_case(name: &str, link: &str, has_daemon: bool, scenario: &str) {
    let numbers = Vec::from_iter(link.split('/').map(|text| text.parse::<u64>().unwrap()));
    let [
        download_kbit_s,
        upload_kbit_s,
        rtt_ms,
        loss_percent,
        size_percent,
    ] = numbers.try_into().unwrap();
    let environment = Environment::new();
    let emulator = Emulator::start(&EmulatorConfig::default()).unwrap();
    let mut relay = Relay::start_on_host(environment.get_path("relay"), [0, 0, 0, 0].into());
    relay.url = relay.url.replace("0.0.0.0", "127.0.0.1");
    let port = relay.get_address().rsplit(':').next().unwrap();
    let link = emulator.add_link(LinkParameters::for_site(
        Duration::from_millis(rtt_ms),
        [download_kbit_s, upload_kbit_s],
        loss_percent as f64 / 100.0,
    ));
    let relay_link = emulator.add_link(LinkParameters::for_relay(1_000_000));
    let address = emulator.add_route(link, relay_link, port.parse().unwrap());
    let relay_url = relay.get_url_at(&address.unwrap().to_string());
    let [alice, bob, carol] = environment.create_team(&relay, ["alice", "bob", "carol"]);
    let remote_name = format!("127.0.0.1:{port}");
    alice.run_ok(&["remote", "set", &remote_name, "--url", &relay_url]);

    let start_daemon = || has_daemon.then(|| alice.start_daemon(&[]));
    let mut daemon = start_daemon();
    let url = has_daemon.then(|| get_page_url(&alice));
    let follow_transfer = || {
        url.as_deref()
            .map_or_else(|| follow_command(&alice), follow_page)
    };
    // A size is given as the seconds that it takes at the link's rate.
    let count_bytes =
        |kbit_s: u64, seconds: u64| (kbit_s * 125 * seconds * size_percent / 100) as usize;
    let next_seed = std::cell::Cell::new(100);
    let write_files = |device: &Device, total_bytes: usize, file_bytes: usize| {
        for _ in 0..total_bytes / file_bytes {
            let seed = next_seed.replace(next_seed.get() + 1);
            device.write_file(&format!("{seed}.bin"), generate_bytes(seed, file_bytes));
        }
    };
    let add_upload = |seconds, file_count: usize, max_file_bytes: usize| {
        let total_bytes = count_bytes(upload_kbit_s, seconds);
        write_files(
            &alice,
            total_bytes,
            max_file_bytes.min(total_bytes / file_count),
        );
    };
    let add_download = |seconds, file_count: usize, max_file_bytes: usize| {
        let total_bytes = count_bytes(download_kbit_s, seconds);
        write_files(
            &bob,
            total_bytes,
            max_file_bytes.min(total_bytes / file_count),
        );
        bob.run(&["sync"]);
    };
    let wait_for_upload = |seconds| {
        wait_until("a part is sent", || {
            emulator.get_counters(link).upload.wire_bytes
                > count_bytes(upload_kbit_s, seconds) as u64
        })
    };
    let mut _competitor = None;
    match scenario {
        "first upload" => add_upload(30, 1, usize::MAX),
        "tenth upload" => {
            for _ in 0..9 {
                add_upload(2, 1, usize::MAX);
                follow_transfer();
            }
            add_upload(30, 1, usize::MAX);
        }
        "many files" => add_upload(45, 1, 4200),
        "many small files" => add_upload(45, 1, 3000),
        "download" => add_download(40, 6, usize::MAX),
        "download of small files" => add_download(45, 1, 3000),
        "after a cut" => {
            add_upload(50, 1, usize::MAX);
            let process = daemon.unwrap_or_else(|| alice.spawn(&["sync"]));
            wait_for_upload(20);
            process.stop(Signal::KILL);
            daemon = start_daemon();
        }
        "beside unavailable content" => {
            estimates::publish_without_content(&carol);
            add_download(30, 1, usize::MAX);
        }
        "beside another device's upload" => {
            let dave = environment.create_device("dave");
            dave.init(&relay);
            dave.run_ok(&["remote", "set", relay.get_address(), "--url", &relay_url]);
            dave.write_file(
                "flight.mp4",
                generate_bytes(1, count_bytes(upload_kbit_s, 100)),
            );
            _competitor = Some(dave.spawn(&["sync"]));
            wait_for_upload(10);
            add_upload(20, 1, usize::MAX);
        }
        _ => {
            if !scenario.ends_with("first contact") {
                add_upload(4, 1, usize::MAX);
                follow_transfer();
                add_download(4, 1, usize::MAX);
                follow_transfer();
                (daemon.take_if(|_| !scenario.ends_with("measured link"))).map(Process::shut_down);
            }
            let (upload_seconds, upload_file_bytes, download_file_bytes) = match scenario {
                "both directions with a longer upload" => (45, 12_000, usize::MAX),
                "both directions with small files" => (20, 3000, 3000),
                _ => (20, usize::MAX, usize::MAX),
            };
            add_download(36, 3, download_file_bytes);
            add_upload(upload_seconds, 2, upload_file_bytes);
            daemon = daemon.or_else(start_daemon);
        }
    }
    let transfer = follow_transfer();
    drop(daemon);
    println!(
        "{name}: {}; {} link bytes",
        describe_accuracy(&transfer.totals, transfer.duration),
        emulator.get_counters(link).sum_wire_bytes()
    );
    let last_upload = transfer
        .uploads
        .iter()
        .rfind(|(_, estimate)| *estimate > 0.0);
    if let Some((time, _)) = last_upload.filter(|_| scenario.starts_with("both directions")) {
        println!(
            "{name}, own work: {}",
            describe_accuracy(&transfer.uploads, time + 0.5)
        );
    }
}

/// Compares `samples`, which are times and estimates in seconds, with a transfer that ends at `end_time`.
fn describe_accuracy(samples: &[(f64, f64)], end_time: f64) -> String {
    let pairs = Vec::from_iter(
        (samples.iter())
            .filter(|(time, _)| (5.0..end_time).contains(time))
            .map(|(time, estimate)| (*estimate, end_time - time)),
    );
    let misses = Vec::from_iter(
        (pairs.iter())
            .filter(|(estimate, actual)| (estimate - actual).abs() > (actual * 0.2).max(3.0))
            .map(|(estimate, actual)| format!("{estimate:.0}/{actual:.0}")),
    );
    format!(
        "{} of {} estimates within 20% or 3 s; {end_time:.0} s; misses as estimated/left s: [{}]",
        pairs.len() - misses.len(),
        pairs.len(),
        misses.join(" ")
    )
}

/// Follows the next transfer of the daemon whose page is at `url`, until a relay holds everything.
fn follow_page(url: &str) -> Transfer {
    let is_moving = |status: &Value| {
        ["upload", "download"]
            .iter()
            .any(|name| status[name]["remaining_bytes"] != 0)
    };
    wait_until("a transfer starts", || is_moving(&read_status(url)));
    let (start_time, mut transfer) = (Instant::now(), Transfer::default());
    loop {
        let status = read_status(url);
        transfer.duration = start_time.elapsed().as_secs_f64();
        if !is_moving(&status)
            && status["is_exchanging"] == false
            && status["repositories"][0]["files_not_held"] == 0
        {
            return transfer;
        }
        let [upload, download] = ["upload", "download"].map(|name| {
            status[name]["remaining_seconds"]
                .as_f64()
                .unwrap_or(f64::INFINITY)
        });
        transfer
            .totals
            .push((transfer.duration, upload.max(download)));
        transfer.uploads.push((transfer.duration, upload));
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// Runs `gannet sync` on a terminal, and reads the time in its progress bar once a second.
fn follow_command(device: &Device) -> Transfer {
    let mut child = spawn_child(
        Command::new("script")
            .args([
                "--quiet",
                "--command",
                "stty cols 200 rows 50; \"$GANNET\" sync",
                "/dev/null",
            ])
            .envs([("GANNET", device.executable), ("TERM", "xterm")])
            .env("GANNET_HOME", &device.home)
            .envs(device.variables.clone())
            .current_dir(&device.directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped()),
    )
    .unwrap();
    let (mut start_time, mut transfer) = (None, Transfer::default());
    for line in BufReader::new(child.stdout.take().unwrap()).split(b'\r') {
        let line = String::from_utf8(line.unwrap()).unwrap();
        let labels = ["Operations: ", "Transferring", "Fetching from"];
        if labels.iter().any(|label| line.contains(label)) {
            transfer.duration =
                (start_time.get_or_insert_with(Instant::now).elapsed()).as_secs_f64();
        }
        let Some(time) = start_time.map(|time| time.elapsed().as_secs_f64()) else {
            continue;
        };
        if line.len() > 100 && time >= transfer.totals.len() as f64 {
            // Another bar's time, such as that of a checkout, is none for the transfer.
            let estimate = line.split_once(" left").and_then(|(text, _)| {
                let mut parts = text.rsplit(' ').next()?.split(':');
                parts.try_fold(0.0, |seconds, part| {
                    Some(60.0 * seconds + part.parse::<f64>().ok()?)
                })
            });
            transfer
                .totals
                .push((time, estimate.unwrap_or(f64::INFINITY)));
        }
    }
    child.wait().unwrap();
    transfer
}
