//! Runs `gannet-bench` against the `gannet` binary beside it, which `cargo test --workspace` builds.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::SystemTime;

use serde_json::Value;

const BENCH_PATH: &str = env!("CARGO_BIN_EXE_gannet-bench");
const EVERY_FAULT_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/workloads/every-fault.toml"
);
const SMALL_WORKLOAD: &str = "
    run_duration_s = 3
    relay_core_count = 1
    repository_count = 4
    history_operation_count = 400
    [[group]]
    device_count = 4
    repositories_per_device = [2, 4]
    missing_operation_count = [50, 50]
    offline_operation_count = 3
    rtt_ms = 5";

/// A relay that is killed when dropped.
struct Relay {
    child: Child,
    address: String,
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

fn create_command(directory: &Path, arguments: &str) -> Command {
    let workload_path = directory.join("small.toml");
    if !workload_path.exists() {
        std::fs::write(workload_path, SMALL_WORKLOAD).unwrap();
    }
    let mut command = Command::new(BENCH_PATH);
    command
        .current_dir(directory)
        .args(arguments.split_whitespace())
        .arg("--json");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Returns the last line of stdout, after checking the exit status.
fn parse_result(output: &Output, expected_code: i32) -> Value {
    assert_eq!(
        output.status.code(),
        Some(expected_code),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    serde_json::from_str(
        String::from_utf8_lossy(&output.stdout)
            .lines()
            .last()
            .unwrap(),
    )
    .unwrap()
}

fn run_bench(directory: &Path, arguments: &str, expected_code: i32) -> Value {
    parse_result(
        &create_command(directory, arguments).output().unwrap(),
        expected_code,
    )
}

fn start_relay(directory: &Path, name: &str, arguments: &str) -> Relay {
    let arguments =
        format!("prepare-relay small.toml --directory {name} --listen 127.0.0.1:0 {arguments}");
    let output = create_command(directory, &arguments).output().unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let script = String::from_utf8(output.stdout).unwrap();
    let mut child = Command::new("sh")
        .args(["-c", &script])
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let url = BufReader::new(child.stdout.as_mut().unwrap())
        .lines()
        .next()
        .unwrap()
        .unwrap();
    let address = url
        .parse::<gannet_transport::url::RemoteUrl>()
        .unwrap()
        .format_authority();
    Relay { child, address }
}

/// Runs two hosts at once, each with its own relays, and returns their outputs.
fn run_hosts(directory: &Path, command: &str, relays: [&str; 2]) -> [Output; 2] {
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3;
    let children = [0, 1].map(|index| {
        let relays = relays[index];
        let arguments = format!("{command} small.toml --directory host{index} --host-index {index} --host-count 2 --relays {relays} --start-time {start_time}");
        create_command(directory, &arguments).spawn().unwrap()
    });
    children.map(|child| child.wait_with_output().unwrap())
}

fn assert_violation(report: &Value, expected: &str) {
    let descriptions = report["violation_descriptions"].to_string();
    assert!(
        descriptions.contains(expected),
        "expected `{expected}` in {descriptions}"
    );
}

#[test]
fn every_fault_ends_without_violation() {
    let directory = tempfile::tempdir().unwrap();
    let output = create_command(directory.path(), "run --directory run")
        .arg(EVERY_FAULT_PATH)
        .output()
        .unwrap();
    let report = parse_result(&output, 0);
    assert_eq!(report["violations"], 0);
    assert_eq!(report["full_device_count"], 3);
    assert_eq!(report["relay_start_ms"].as_array().unwrap().len(), 4);
    assert!(report["compared_history_count"].as_u64().unwrap() >= 20);
    assert!(report["groups"][0]["wire_bytes"].as_u64().unwrap() > 0);
}

#[test]
fn cached_setup_gives_the_same_sets() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "run small.toml --directory run --cache cache --force-proxy --set device_count=1 --set run_duration_s=60";
    let [first, second] = [(); 2].map(|()| run_bench(directory.path(), arguments, 0));
    assert_eq!(
        [&first["is_setup_cached"], &second["is_setup_cached"]],
        [false, true]
    );
    assert!(second["not_enforced"].to_string().contains("packet loss"));
    let group = &second["groups"][0];
    assert_eq!(group["floor_bytes"], first["groups"][0]["floor_bytes"]);
    // 50 missing and 3 offline operations of 64 to 768 bytes, plus 100 each.
    assert!((53 * 164..=53 * 868).contains(&group["floor_bytes"].as_u64().unwrap()));
    assert!(group["baseline_ratio_p99"].is_number());
}

#[test]
fn device_that_reports_a_sync_without_running_it_is_caught() {
    let directory = tempfile::tempdir().unwrap();
    let (script_path, gannet_path) = (
        directory.path().join("faulty-gannet"),
        Path::new(BENCH_PATH).with_file_name("gannet"),
    );
    let script = format!(
        "#!/bin/sh\n[ \"$3\" = sync ] || exec '{}' \"$@\"\necho '{{\"event\":\"synced\"}}' >&2\n",
        gannet_path.display()
    );
    std::fs::write(&script_path, script).unwrap();
    std::fs::set_permissions(&script_path, PermissionsExt::from_mode(0o755)).unwrap();
    let report = run_bench(
        directory.path(),
        "run small.toml --directory run --gannet faulty-gannet --skip-baseline --set run_duration_s=60",
        1,
    );
    assert_violation(&report, "as held, but the relay lacks");
    assert_violation(&report, "reported a complete sync, but lacks");
    assert_violation(&report, "different sets of operations");
}

#[test]
fn relay_that_loses_acknowledged_operations_in_a_kill_is_caught() {
    let directory = tempfile::tempdir().unwrap();
    let (script_path, gannet_path) = (
        directory.path().join("forgetful"),
        Path::new(BENCH_PATH).with_file_name("gannet"),
    );
    let script = format!(
        "#!/bin/sh\n[ -e started ] && rm -r run/data/relay\ntouch started\nexec '{}' \"$@\"\n",
        gannet_path.display()
    );
    std::fs::write(&script_path, script).unwrap();
    std::fs::set_permissions(&script_path, PermissionsExt::from_mode(0o755)).unwrap();
    let arguments = "run small.toml --directory run --gannet forgetful --skip-baseline --set full_device_count=0 \
                     --set run_duration_s=60 --set fault=[{kind='relay_kill',at_s=1,duration_s=0}]";
    assert_violation(
        &run_bench(directory.path(), arguments, 1),
        "that it acknowledged",
    );
}

#[test]
fn hosts_converge_through_two_relays() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let relays = [0, 1].map(|index| {
        start_relay(
            directory,
            &format!("relay{index}"),
            &format!("--relay-index {index} --relay-count 2"),
        )
    });
    let addresses = format!("{},{}", relays[0].address, relays[1].address);
    for output in run_hosts(directory, "run-host --push-seconds 20", [&addresses; 2]) {
        parse_result(&output, 0);
    }
    let report = run_bench(directory, "merge host0/record.json host1/record.json", 0);
    assert_eq!(
        [&report["full_device_count"], &report["host_count"]],
        [4, 2]
    );
    run_bench(
        directory,
        "merge host0/record.json host1/record.json --output all.json",
        0,
    );
    let arguments = "merge all.json --interval whole=0..3";
    let intervals = run_bench(directory, arguments, 0)["intervals"].take();
    assert_eq!(
        intervals[0]["groups"][0]["sample_count"],
        report["groups"][0]["sample_count"]
    );
    assert_eq!(intervals[0]["groups"][1]["name"], "all");
    let pooled = run_bench(directory, "pool all.json all.json", 0);
    let group = &report["groups"][0];
    assert_eq!(
        pooled["groups"][group["name"].as_str().unwrap()]["sample_count"],
        2 * group["sample_count"].as_u64().unwrap()
    );
    let output = create_command(directory, "merge host1/record.json")
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("one record from each of 2 hosts"));
}

#[test]
fn hosts_on_unconnected_relays_are_reported_as_divergent() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let relays = ["first", "second"].map(|name| start_relay(directory, name, ""));
    for output in run_hosts(
        directory,
        "run-host --push-seconds 0 --skip-baseline",
        [&relays[0].address, &relays[1].address],
    ) {
        parse_result(&output, 0);
    }
    assert_violation(
        &run_bench(directory, "merge host0/record.json host1/record.json", 1),
        "different sets of operations",
    );
}

#[test]
fn saturation_counts_the_syncs_of_all_hosts() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let relay = start_relay(directory, "relay", "");
    let outputs = run_hosts(
        directory,
        "saturate --concurrency 1 --warmup-seconds 0 --seconds 4",
        [&relay.address; 2],
    );
    let expected: f64 = outputs
        .iter()
        .map(|output| {
            parse_result(output, 0)["device_syncs_per_s"]
                .as_f64()
                .unwrap()
        })
        .sum();
    let merged = run_bench(
        directory,
        "merge-saturation host0/saturation.json host1/saturation.json",
        0,
    );
    assert!(expected > 0.0);
    assert_eq!(merged["device_syncs_per_s"], expected);
    assert_eq!(merged["failed_sync_count"], 0);
}

#[test]
fn small_shapes_give_checked_figures() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "shapes --directory shapes --only catch-up,bulk --repeats 1 --operation-count 2000 --file-bytes 3000000";
    let figures = run_bench(directory.path(), arguments, 0);
    assert!(figures["catch_up_wire_kb"][0].as_f64().unwrap() > 2000.0 * 40.0 / 1000.0);
    assert!(figures["bulk_directory_mb_s"][0].is_number());
}

#[test]
fn append_shape_gives_checked_figures() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "shapes --directory shapes --only appends --append-count 5";
    let figures = run_bench(directory.path(), arguments, 0);
    let get_figure = |name: &str| figures[name][0].as_f64().unwrap();
    assert!((0.5..20.0).contains(&get_figure("appends_catch_up_kb")));
    assert!((0.5..2.0).contains(&get_figure("appends_clone_over_compressed")));
}

#[test]
fn directory_with_other_files_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let output = create_command(directory.path(), "run small.toml --directory .")
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("was not written by gannet-bench"));
    assert!(directory.path().join("small.toml").exists());
}

#[test]
fn shipped_workloads_are_valid() {
    let entries =
        std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
    let workloads: Vec<_> = entries
        .map(|entry| gannet_bench::workload::Workload::load(&entry.unwrap().path(), &[]).unwrap())
        .collect();
    assert!(workloads.len() >= 3);
}

/// Returns whether this process may create the namespaces that a site's LAN needs.
fn check_lan_support() -> bool {
    let start = || {
        gannet_link::Emulator::start(&Default::default())
            .unwrap()
            .check_test_support()
    };
    std::thread::spawn(start).join().unwrap()
}

const DOCUMENT_ARGUMENTS: &str =
    "run small.toml --directory run --skip-baseline --set run_duration_s=120 --set site_size=2
    --set document_count=4 --set document_bytes=[20000,40000] --set edit_count=3";

#[test]
fn daemons_on_a_lan_finish_their_document_changes() {
    if !check_lan_support() {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!("{DOCUMENT_ARGUMENTS} --set device_mode=daemon --set site_lan=true");
    let report = run_bench(directory.path(), &arguments, 0);
    let group = &report["groups"][0];
    assert_eq!(group["sample_count"], 4);
    assert!(group["patch_bytes"].as_u64().unwrap() > 0);
    for shares in [&group["time_shares"], &report["relay_time_shares"]] {
        let shares = shares.as_object().unwrap().values();
        let sum: f64 = shares.map(|share| share.as_f64().unwrap()).sum();
        assert!((sum - 1.0).abs() < 0.01, "{report}");
    }
    assert!(group["work_p99_ms"].as_f64().unwrap() >= group["sync_p99_ms"].as_f64().unwrap());
}

const MEDIA_ARGUMENTS: &str = "--skip-baseline --set device_skew=0 --set document_count=1 --set dataset_editor_count=3
    --set document_bytes=[20000,40000] --set edit_count=3 --set media_count=2 --set media_bytes=[50000,200000]
    --set recording_fraction=0.3 --set recording_bytes=[300000,300000] --set media_fetch_fraction=0.5
    --set has_working_directories=true";

#[test]
fn media_and_a_shared_dataset_reach_their_members_over_several_windows() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!(
        "run small.toml --directory run {MEDIA_ARGUMENTS} --set device_mode=daemon --set run_duration_s=15
        --set online_s=[6,6] --set offline_s=[1,1] --set flush_delay_ms=1 --set link_profile=cell_jitter"
    );
    // Verification requires every selected file and every editor's rows on every device.
    let group = &run_bench(directory.path(), &arguments, 0)["groups"][0];
    let count_samples = |name: &str| group[name].as_u64().unwrap();
    assert!(count_samples("media_sample_count") + count_samples("media_truncated_count") >= 4);
    assert!(count_samples("patch_bytes") > 0);
    let record = std::fs::read(directory.path().join("run/record.json")).unwrap();
    let record: Value = serde_json::from_slice(&record).unwrap();
    let states = record["final_states"].as_array().unwrap().iter();
    let media_counts =
        states.filter_map(|state| Some(state["directory"]["media_indexes"].as_array()?.len()));
    // 4 devices save 2 files in each of 3 rounds, and at least one of each file's 3 members selects it.
    assert!(media_counts.sum::<usize>() > 24);
}

#[test]
fn damaged_media_and_checkouts_are_violations() {
    let directory = tempfile::tempdir().unwrap();
    let gannet_path = Path::new(BENCH_PATH).with_file_name("gannet");
    // Each device's working directories are compared after its `gannet verify`.
    let script = format!(
        "#!/bin/sh\n[ \"$3\" = verify ] || exec {gannet_path:?} \"$@\"
        cd \"$2/../../documents/${{2##*/}}\"
        for f in */media/* */0000000000000000/000; do printf 12345678 | dd of=\"$f\" conv=notrunc status=none; done; true"
    );
    let script_path = directory.path().join("gannet");
    std::fs::write(&script_path, script).unwrap();
    std::fs::set_permissions(&script_path, PermissionsExt::from_mode(0o755)).unwrap();
    let arguments = format!("run small.toml --directory run {MEDIA_ARGUMENTS} --gannet gannet");
    let report = run_bench(directory.path(), &arguments, 1);
    assert_violation(&report, "was visible with wrong content");
    assert_violation(&report, "are correct, expected");
    let read_file =
        |name| std::fs::read_to_string(directory.path().join("run/violations").join(name));
    assert!(
        read_file("violations.txt")
            .unwrap()
            .contains("was visible with wrong content")
    );
    assert!(read_file("device-0.log").unwrap().contains("\"verdict\""));
}

#[test]
fn a_document_with_other_content_is_a_violation() {
    let directory = tempfile::tempdir().unwrap();
    let gannet_path = Path::new(BENCH_PATH).with_file_name("gannet");
    // In the last round of verification, which ends with its 8th sync of a document repository, device 3 overwrites a document.
    let script = format!(
        "#!/bin/sh\n{gannet_path:?} \"$@\"; code=$?
        if [ \"$3 $4\" = 'sync --repository' ] && [ \"${{2##*/}}\" = 3 ]; then
            echo >> \"$2/count\"
            if [ $(wc -l < \"$2/count\") = 8 ]; then for f in \"$2\"/../../documents/3/*/document0.*; do echo x > \"$f\"; done; fi
        fi
        exit $code"
    );
    let script_path = directory.path().join("gannet");
    std::fs::write(&script_path, script).unwrap();
    std::fs::set_permissions(&script_path, PermissionsExt::from_mode(0o755)).unwrap();
    let report = run_bench(
        directory.path(),
        &format!("{DOCUMENT_ARGUMENTS} --gannet gannet"),
        1,
    );
    assert_violation(&report, "is no version that was saved");
}
