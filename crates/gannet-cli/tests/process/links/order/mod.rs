//! Which content a narrow link carries first.

mod measurements;

use std::{
    env,
    process::Command,
    thread::sleep,
    time::{Duration, Instant},
};

use gannet_link::{Emulator, EmulatorConfig, LinkId, LinkParameters, LinkProfile};

use super::create_link;
use crate::harness::*;

const DAEMON_ARGUMENTS: [&str; 2] = ["--events", "--no-status-page"];
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(400);

/// A repository with one member behind a narrow link, and one beside the relay.
struct Camp {
    hut: Device,
    office: Device,
    link: LinkId,
    _relay: Process,
    emulator: Emulator,
    environment: Environment,
}

fn get_executable(variable: &str) -> &'static str {
    env::var(variable).map_or(EXECUTABLE, |path| path.leak())
}

/// Returns the seed of the files and the links.
fn get_seed() -> u64 {
    env::var("GANNET_MEASURED_SEED").map_or(0, |seed| seed.parse().unwrap())
}

/// Returns the seconds until `condition` held, or infinity.
fn measure_seconds(mut condition: impl FnMut() -> bool) -> f64 {
    let start_time = Instant::now();
    while !condition() {
        if start_time.elapsed() > MEASUREMENT_TIMEOUT {
            return f64::INFINITY;
        }
        sleep(Duration::from_millis(20));
    }
    start_time.elapsed().as_secs_f64()
}

/// Writes files of 0.5 to 1.5 times `mean_bytes`.
fn write_photographs(device: &Device, count: usize, mean_bytes: usize) {
    for index in 0..count {
        let number = index + get_seed() as usize;
        let length = mean_bytes / 2 + number * 7919 % 1000 * (mean_bytes / 1000);
        let content = generate_bytes(1000 + number as u64, length);
        device.write_file(&format!("photos/IMG_{index:04}.JPG"), content);
    }
}

fn count_photographs(device: &Device) -> usize {
    std::fs::read_dir(device.directory.join("photos")).map_or(0, Iterator::count)
}

fn has_file(device: &Device, path: &str) -> bool {
    device.directory.join(path).exists()
}

impl Camp {
    /// Returns `None` where a namespace is not permitted.
    fn start(parameters: LinkParameters, profile: LinkProfile) -> Option<Self> {
        Self::start_seeded(parameters, profile, get_seed())
    }

    fn start_seeded(parameters: LinkParameters, profile: LinkProfile, seed: u64) -> Option<Self> {
        let (environment, emulator) = (
            Environment::new(),
            Emulator::start(&EmulatorConfig::default()).unwrap(),
        );
        emulator.check_test_support().then_some(())?;
        let link = emulator.add_seeded_link(parameters, profile, Some(seed));
        let relay_link = emulator.add_link(LinkParameters::for_relay(1_000_000));
        let mut relay = Process::spawn(
            Command::new(get_executable("GANNET_MEASURED_RELAY"))
                .args(["relay", "--listen", "0.0.0.0:0", "--data"])
                .arg(environment.get_path("relay"))
                .env("GANNET_HOME", environment.get_path("relay-home")),
        );
        let url = relay.read_url().replace("0.0.0.0", "127.0.0.1");
        let port = url
            .split("127.0.0.1:")
            .nth(1)
            .unwrap()
            .split(|c: char| !c.is_ascii_digit())
            .next()
            .unwrap();
        let address = emulator
            .add_route(link, relay_link, port.parse().unwrap())
            .unwrap();
        let [hut, office] = ["hut", "office"].map(|name| Device {
            executable: get_executable("GANNET_MEASURED_DEVICE"),
            ..environment.create_device(name)
        });
        let created = office.run_json(&["init", "--relay", &url]);
        office.add_member(&hut, "admin");
        office.run_ok(&["sync"]);
        let direct_address = format!("127.0.0.1:{port}");
        let repository_url = created["url"].as_str().unwrap();
        hut.run_ok(&[
            "clone",
            &repository_url.replace(&direct_address, &address.to_string()),
            ".",
        ]);
        Some(Self {
            hut,
            office,
            link,
            _relay: relay,
            emulator,
            environment,
        })
    }

    fn start_daemons(&self) -> [Process; 2] {
        [&self.office, &self.hut].map(|device| device.start_daemon(&DAEMON_ARGUMENTS))
    }

    /// Returns the author and the receiver of a transfer over the link.
    fn get_ends(&self, is_upload: bool) -> [&Device; 2] {
        match is_upload {
            true => [&self.hut, &self.office],
            false => [&self.office, &self.hut],
        }
    }
}

#[test]
fn report_arrives_before_smaller_photographs_and_ends_the_work() {
    for is_upload in [true, false] {
        let Some(camp) = Camp::start(create_link(20, [8000; 2]), LinkProfile::default()) else {
            return;
        };
        let [author, receiver] = camp.get_ends(is_upload);
        write_photographs(author, 300, 400_000);
        let report = generate_bytes(1, 2_000_000);
        author.write_file("report.pdf", &report);
        author.commit();
        if !is_upload {
            author.run_ok(&["sync"]);
        }
        let mut daemon = camp.hut.start_daemon(&DAEMON_ARGUMENTS);
        daemon.wait_for_log("\"work_complete\"");
        assert!(!daemon.read_stderr().contains("\"complete\""));
        drop(daemon);
        camp.office.run(&["sync"]);
        assert_eq!(receiver.read_file("report.pdf"), Some(report));
        assert!(count_photographs(receiver) < 100);
    }
}

#[test]
fn document_is_sent_after_photographs_have_used_their_part_of_the_budget() {
    let Some(camp) = Camp::start(create_link(20, [16_000; 2]), LinkProfile::default()) else {
        return;
    };
    let remote = camp.hut.run_json(&["remote", "list"])["remotes"][0]["name"].clone();
    (camp.hut).run_ok(&[
        "remote",
        "set",
        remote.as_str().unwrap(),
        "--daily-budget",
        "5MB",
    ]);
    write_photographs(&camp.hut, 20, 400_000);
    (camp.hut.run(&["sync"]).assert_status(3)).assert_stderr_contains("budget");
    let observations = generate_bytes(1, 200_000);
    camp.hut.write_file("observations.csv", &observations);
    camp.hut.run(&["sync"]).assert_status(3);
    camp.office.run(&["sync"]).assert_status(3);
    assert_eq!(
        camp.office.read_file("observations.csv"),
        Some(observations)
    );
    assert!((5..20).contains(&count_photographs(&camp.office)));
}

#[test]
fn running_daemon_sends_a_requested_photograph_next_and_obeys_a_new_mark() {
    let Some(camp) = Camp::start(create_link(20, [8000; 2]), LinkProfile::default()) else {
        return;
    };
    write_photographs(&camp.hut, 300, 300_000);
    let contents = ["requested.jpg", "marked.jpg"].map(|path| {
        let content = generate_bytes(path.len() as u64, 900_000);
        camp.hut.write_file(path, &content);
        content
    });
    let _daemons = camp.start_daemons();
    wait_until("a photograph has arrived", || {
        count_photographs(&camp.office) > 0
    });
    let result = camp
        .office
        .run(&["get", "requested.jpg", "--json"])
        .assert_status(3);
    assert_eq!(result.parse_json()["requested"][0], "requested.jpg");
    camp.office.wait_for_file("requested.jpg", &contents[0]);
    camp.hut.run_ok(&["priority", "marked.jpg", "first"]);
    camp.office.wait_for_file("marked.jpg", &contents[1]);
    assert!(count_photographs(&camp.office) < 250);
}

#[test]
fn get_waits_for_a_daemon_that_fetches_the_file_ahead_of_others() {
    let Some(camp) = Camp::start(create_link(20, [8000; 2]), LinkProfile::default()) else {
        return;
    };
    write_photographs(&camp.office, 300, 300_000);
    let content = generate_bytes(1, 1_500_000);
    camp.office.write_file("nest.jpg", &content);
    camp.office.run_ok(&["sync"]);
    let _daemon = camp.hut.start_daemon(&DAEMON_ARGUMENTS);
    wait_until("a photograph has arrived", || {
        count_photographs(&camp.hut) > 0
    });
    camp.hut.run_ok(&["get", "nest.jpg"]);
    assert_eq!(camp.hut.read_file("nest.jpg"), Some(content));
    assert!(count_photographs(&camp.hut) < 250);
}

/// Returns the seconds and the bytes on the link until the receiver has `count` previews, and the size of the photographs.
fn transfer_previews(camp: &Camp, is_upload: bool, count: u64, width: u16) -> (f64, u64, u64) {
    let [author, receiver] = camp.get_ends(is_upload);
    let (mut paths, mut total_bytes) = (Vec::new(), 0);
    for index in 0..count {
        let photograph = generate_photograph(
            index + get_seed(),
            width + ((index + get_seed()) * 37 % 100) as u16,
        );
        total_bytes += photograph.len() as u64;
        author.write_file(paths.push_mut(format!("photos/{index}.jpg")), photograph);
    }
    author.run_ok(&[if is_upload { "commit" } else { "sync" }]);
    let count_bytes = || {
        let counters = camp.emulator.get_counters(camp.link);
        if is_upload {
            counters.upload.wire_bytes
        } else {
            counters.download.wire_bytes
        }
    };
    let (start_bytes, _daemons) = (count_bytes(), camp.start_daemons());
    // Each call starts a process, so the largest photograph, whose preview is the last, is polled first.
    paths.sort_by_key(|path| author.directory.join(path).metadata().unwrap().len());
    let has_preview = |path: &String| receiver.run(&["preview", path]).exit_status == Some(0);
    let seconds = measure_seconds(|| paths.iter().rev().take(3).all(has_preview));
    let byte_count = count_bytes() - start_bytes;
    wait_until("every preview has arrived", || {
        paths.iter().all(has_preview)
    });
    (seconds, byte_count, total_bytes)
}

#[test]
fn previews_arrive_before_the_photographs() {
    for is_upload in [true, false] {
        let Some(camp) = Camp::start(create_link(20, [1000; 2]), LinkProfile::default()) else {
            return;
        };
        let (_, byte_count, total_bytes) = transfer_previews(&camp, is_upload, 40, 800);
        assert!(
            byte_count < total_bytes / 2,
            "{byte_count} of {total_bytes} bytes"
        );
    }
}
