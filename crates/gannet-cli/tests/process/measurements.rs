//! The measurements that take whole `gannet` processes. They check their
//! results and print figures, and assert no speed. They read `/proc`, so they need Linux:
//! `cargo test --release --test process -- --ignored --nocapture --test-threads 1 measurements`

use std::{
    fmt::Write,
    fs,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use crate::harness::{Device, Environment, Process, TIMEOUT, generate_bytes, wait_until};

const LARGE_DIRECTORY_FILE_COUNT: usize = 100_000;
const FLAT_DIRECTORY_FILE_COUNT: usize = 1_000_000;
const SAVE_COUNT: usize = 300;
const IDLE_DURATION: Duration = Duration::from_secs(30);
const COMMAND_RUN_COUNT: usize = 7;

#[test]
#[ignore = "a measurement"]
fn measure_daemon_latency_and_idle_cost() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let mut daemons = [&alice, &bob].map(|device| device.start_daemon(&[]));
    measure_save_latency("empty directory", &alice, &bob);

    let start = Instant::now();
    let get_path = |index: usize| format!("data/{}/{index}.bin", index / 100);
    // A fifth of the files is too large to be inline.
    let get_content = |index: usize| {
        generate_bytes(
            index as u64,
            if index.is_multiple_of(5) { 5000 } else { 300 },
        )
    };
    (0..LARGE_DIRECTORY_FILE_COUNT)
        .for_each(|index| alice.write_file(&get_path(index), get_content(index)));
    let write_duration = start.elapsed();
    (0..LARGE_DIRECTORY_FILE_COUNT)
        .for_each(|index| bob.wait_for_file(&get_path(index), get_content(index)));
    println!(
        "{LARGE_DIRECTORY_FILE_COUNT} files: written in {write_duration:.1?}, arrived after {:.1?}",
        start.elapsed()
    );
    measure_idle_cost("after the transfer", &daemons);
    measure_save_latency("large directory", &alice, &bob);

    for (daemon, device) in daemons.iter_mut().zip([&alice, &bob]) {
        daemon.send_signal(crate::harness::Signal::TERM);
        wait_until("the daemon exits", || !daemon.is_running());
        *daemon = device.start_daemon(&[]);
    }
    measure_idle_cost("after a restart", &daemons);
}

#[test]
#[ignore = "a measurement"]
fn measure_edits_and_deletion_in_a_flat_directory() {
    const EDIT_COUNT: u32 = 20;
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    (0..FLAT_DIRECTORY_FILE_COUNT)
        .for_each(|index| alice.write_file(&format!("flat/{index}.csv"), ""));
    for device in [&alice, &bob, &alice, &bob] {
        device.run_ok(&["sync"]);
    }
    let daemons = [&alice, &bob].map(|device| device.start_daemon(&["--no-discovery"]));
    let edit_file = |index: u32| {
        alice.write_file(&format!("flat/{index}.csv"), "edited");
        bob.wait_for_file(&format!("flat/{index}.csv"), "edited");
    };
    edit_file(EDIT_COUNT);
    thread::sleep(Duration::from_secs(10));
    let start_times = daemons.each_ref().map(read_cpu_time);
    (0..EDIT_COUNT).for_each(edit_file);
    for (role, (daemon, start_time)) in ["writer", "receiver"]
        .iter()
        .zip(daemons.into_iter().zip(start_times))
    {
        println!(
            "{role}: {:.1?} of CPU time per edit",
            (read_cpu_time(&daemon) - start_time) / EDIT_COUNT
        );
    }

    fs::remove_dir_all(alice.directory.join("flat")).unwrap();
    for (role, device) in [("writer", &alice), ("receiver", &bob)] {
        let (start, mut peak_line) = (Instant::now(), None);
        let mut sync = device.spawn(&["sync", "--allow-mass-deletion"]);
        wait_until("the sync ends", || {
            let status = fs::read_to_string(format!("/proc/{}/status", sync.get_id())).unwrap();
            peak_line = (status
                .lines()
                .find(|line| line.starts_with("VmHWM"))
                .map(String::from))
            .or(peak_line.take());
            !sync.is_running()
        });
        sync.wait().assert_status(0);
        println!(
            "{role} of the deletion: {:.1?}, {}",
            start.elapsed(),
            peak_line.unwrap()
        );
    }
    assert!(bob.read_files().is_empty());
}

#[test]
#[ignore = "a measurement"]
fn measure_commands_by_history_size() {
    let [small, large] = [1_000, 300_000].map(measure_commands);
    println!("| Command | 1,000 operations, ms | 300,000 operations, ms |\n|---|---|---|");
    for ((command, small), (_, large)) in small.iter().zip(large) {
        println!(
            "| `{command}` | {:.0} | {:.0} |",
            small.as_secs_f64() * 1e3,
            large.as_secs_f64() * 1e3
        );
    }
}

fn measure_save_latency(label: &str, writer: &Device, reader: &Device) {
    let measure_one = |index: usize| {
        let path = format!("notes/{}.bin", index % 20);
        let content = [
            label.as_bytes(),
            &generate_bytes(index as u64, [200, 200_000][index % 2]),
        ]
        .concat();
        let start = Instant::now();
        writer.write_file(&path, &content);
        while reader.read_file(&path).as_ref() != Some(&content) {
            assert!(start.elapsed() < TIMEOUT, "{path} did not arrive");
            thread::sleep(Duration::from_millis(1));
        }
        start.elapsed()
    };
    let mut latencies: Vec<_> = (0..SAVE_COUNT).map(measure_one).collect();
    latencies.sort();
    let [median, p99, max] = [50, 99, 100].map(|percent| latencies[SAVE_COUNT * percent / 100 - 1]);
    println!("save latency, {label}: median {median:.0?}, p99 {p99:.0?}, max {max:.0?}");
}

fn read_cpu_time(process: &Process) -> Duration {
    let stat = fs::read_to_string(format!("/proc/{}/stat", process.get_id())).unwrap();
    let ticks = stat.split(' ').skip(13).take(2);
    // A tick is 1% of a second.
    ticks
        .map(|count| Duration::from_millis(10 * count.parse::<u64>().unwrap()))
        .sum()
}

fn measure_idle_cost(label: &str, daemons: &[Process; 2]) {
    // The last commit and checkout end meanwhile.
    thread::sleep(IDLE_DURATION / 2);
    let start_times = daemons.each_ref().map(read_cpu_time);
    thread::sleep(IDLE_DURATION);
    for (daemon, start_time) in daemons.iter().zip(start_times) {
        let cpu_percent =
            100.0 * (read_cpu_time(daemon) - start_time).div_duration_f64(IDLE_DURATION);
        let status = fs::read_to_string(format!("/proc/{}/status", daemon.get_id())).unwrap();
        let memory_lines = status
            .lines()
            .filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"));
        let memory: Vec<_> = memory_lines.flat_map(str::split_whitespace).collect();
        println!(
            "idle {label}: {cpu_percent:.2}% of a core, {}",
            memory.join(" ")
        );
    }
}

/// Returns each command's median time on 500 files with `operation_count` operations.
fn measure_commands(operation_count: usize) -> Vec<(&'static str, Duration)> {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let mut input = String::new();
    for index in 0..operation_count {
        writeln!(
            input,
            r#"{{"path": "data/{}", "text": "reading {index}"}}"#,
            index % 500
        )
        .unwrap();
    }
    alice.run_with_input(&["apply"], input).assert_status(0);
    alice.run_ok(&["sync"]);
    let log = alice.run_json(&["log", "data/1"]);
    let operations = log["operations"].as_array().unwrap();
    let [recent_id, middle_id] =
        [0, operations.len() / 2].map(|index| operations[index]["id"].as_str().unwrap());
    let (key, bundle_path) = (bob.get_key(), environment.get_path("bundle"));
    let expand_argument = |argument| match argument {
        "RECENT" => &recent_id[..12],
        "MIDDLE" => &middle_id[..12],
        "KEY" => &key,
        "FILE" => bundle_path.to_str().unwrap(),
        argument => argument,
    };
    let commands = "id,status,commit,apply,sync,ls,cat data/1,diff,conflicts,member list,member remove KEY --dry-run,\
        remote list,pin data,log -n 10,log data/1,cat data/1 --at RECENT,cat data/1 --at MIDDLE,\
        restore data/1 --at RECENT,diff --at RECENT,ls --at MIDDLE,log,export-history,verify,bundle create FILE,bundle apply FILE";
    let measure_command = |command: &'static str| {
        let arguments: Vec<_> = command.split(' ').map(expand_argument).collect();
        let measure_run = |run_index: usize| {
            let mut process = alice.build_command(&arguments);
            if command == "commit" {
                alice.write_file("edited", run_index.to_string());
            } else if command == "apply" {
                fs::write(
                    environment.get_path("line"),
                    r#"{"path": "applied", "text": "1"}"#,
                )
                .unwrap();
                process.stdin(fs::File::open(environment.get_path("line")).unwrap());
            }
            let start = Instant::now();
            assert!(
                process
                    .stdout(Stdio::null())
                    .stderr(Stdio::null())
                    .status()
                    .unwrap()
                    .success(),
                "{command} failed"
            );
            start.elapsed()
        };
        let mut durations: Vec<_> = (0..COMMAND_RUN_COUNT).map(measure_run).collect();
        durations.sort();
        (command, durations[COMMAND_RUN_COUNT / 2])
    };
    commands.split(',').map(measure_command).collect()
}
