//! Which content a narrow link carries first.
//!
//! The ignored tests are measurements. `GANNET_MEASURED_DEVICE` and `GANNET_MEASURED_RELAY` name other builds to run:
//! `cargo test --release -p gannet-cli --test process links::order -- --ignored --nocapture`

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
    _environment: Environment,
}

fn get_executable(variable: &str) -> &'static str {
    env::var(variable).map_or(EXECUTABLE, |path| path.leak())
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
        let length = mean_bytes / 2 + index * 7919 % 1000 * (mean_bytes / 1000);
        let content = generate_bytes(1000 + index as u64, length);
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
        let (environment, emulator) = (
            Environment::new(),
            Emulator::start(&EmulatorConfig::default()).unwrap(),
        );
        emulator.check_test_support().then_some(())?;
        let link = emulator.add_profiled_link(parameters, profile);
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
        office.add_member(&hut, "writer");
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
            _environment: environment,
        })
    }

    fn start_with_profile(name: &str) -> Self {
        let profile: LinkProfile = name.parse().unwrap();
        Self::start(profile.get_reference_parameters(), profile).unwrap()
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
        let photograph = generate_photograph(index, width + (index * 37 % 100) as u16);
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

#[test]
#[ignore = "a measurement"]
fn measure_previews() {
    for is_upload in [true, false] {
        let camp = Camp::start(create_link(600, [700; 2]), LinkProfile::default()).unwrap();
        let (seconds, byte_count, total_bytes) = transfer_previews(&camp, is_upload, 365, 1100);
        println!(
            "previews, upload {is_upload}: {seconds:.1} s, {byte_count} of {total_bytes} bytes"
        );
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_save_during_photographs() {
    let measure_case = |name: &str, is_upload, photograph_count| {
        let camp = Camp::start_with_profile(name);
        let [author, receiver] = camp.get_ends(is_upload);
        write_photographs(author, photograph_count, 2_700_000);
        author.run_ok(&[if is_upload { "commit" } else { "sync" }]);
        let _daemons = camp.start_daemons();
        let seconds = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12].map(|index| {
            sleep(Duration::from_secs(if index == 1 { 13 } else { 4 }));
            let path = format!("notes-{index}.docx");
            author.write_file(&path, generate_bytes(index, 200_000));
            measure_seconds(|| has_file(receiver, &path))
        });
        let mean = seconds.iter().sum::<f64>() / seconds.len() as f64;
        println!(
            "{name}, upload {is_upload}, {photograph_count} photographs: mean {mean:.1} of {seconds:.1?} s"
        );
    };
    std::thread::scope(|scope| {
        for name in ["vsat_steady", "certus"] {
            for (is_upload, count) in [(true, 0), (true, 24), (false, 0), (false, 24)] {
                scope.spawn(move || measure_case(name, is_upload, count));
            }
        }
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_report_behind_photographs() {
    let measure_case = |is_upload: bool, is_late: bool| {
        let camp = Camp::start(create_link(600, [700; 2]), LinkProfile::default()).unwrap();
        let [author, receiver] = camp.get_ends(is_upload);
        let write_report = || author.write_file("report.pdf", generate_bytes(1, 4_500_000));
        write_photographs(author, 365, 300_000);
        if !is_late {
            write_report();
        }
        author.run_ok(&[if is_upload { "commit" } else { "sync" }]);
        let _daemons = camp.start_daemons();
        if is_late {
            sleep(Duration::from_secs(15));
            write_report();
        }
        let seconds = measure_seconds(|| has_file(receiver, "report.pdf"));
        let (count, counters) = (
            count_photographs(receiver),
            camp.emulator.get_counters(camp.link),
        );
        println!(
            "report, upload {is_upload}, late {is_late}: {seconds:.1} s, after {count} photographs; {counters:?}"
        );
    };
    std::thread::scope(|scope| {
        for (is_upload, is_late) in [(true, false), (true, true), (false, false), (false, true)] {
            scope.spawn(move || measure_case(is_upload, is_late));
        }
    });
}
