//! Runs one fleet through each scenario. It needs the `gannet` binary, which `cargo test --workspace` builds.

use std::{env, process::Command};

use serde_json::Value;

/// Requires a run of `scenario` with `options` and no violation, which counts each of `expected_kinds`.
fn check_scenario(scenario: &str, options: &[&str], expected_kinds: &[&str]) {
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_gannet-check"))
        .args([
            "run",
            "--scenario",
            scenario,
            "--kills",
            "1",
            "--jobs",
            "1",
            "--steps",
            "5",
            "--directory",
        ])
        .arg(directory.path())
        .args(options)
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    for kind in expected_kinds {
        assert!(
            summary["counts"][kind].as_u64() > Some(0),
            "no {kind} in {summary}"
        );
    }
}

#[test]
fn one_fleet_keeps_every_promise_through_every_fault() {
    check_scenario(
        "disks",
        &[],
        &[
            "kill relay",
            "bit flip",
            "relay wipe",
            "relay rollback",
            "direct convergence",
            "checked saved version",
            "checked held operation",
        ],
    );
}

#[test]
fn one_fleet_keeps_every_promise_in_field_use() {
    check_scenario(
        "field",
        &[],
        &[
            "bundle convergence",
            "daemon convergence",
            "checked excluded file",
            "checked mirrored file",
            "checked refilled file",
        ],
    );
}

#[test]
fn one_fleet_keeps_every_promise_with_holds_previews_and_purges() {
    check_scenario(
        "transfers",
        &[],
        &["checked file on hold", "checked preview", "checked erasure"],
    );
}

#[test]
fn one_fleet_keeps_every_promise_to_the_clients_of_its_gateways() {
    check_scenario(
        "gateway",
        &[],
        &["acknowledged upload", "checked table", "checked erasure"],
    );
}

#[test]
fn one_fleet_keeps_every_promise_through_power_loss_and_disk_errors() {
    check_scenario(
        "disks",
        &["--power-loss"],
        &["device power loss", "disk error"],
    );
}

/// Runs the field scenario with release 0.4.0 on `old_nodes`. Skipped without `GANNET_0_4_0`.
fn check_mixed_fleet(old_nodes: &str) {
    let Ok(old_binary) = env::var("GANNET_0_4_0") else {
        assert!(
            env::var_os("GANNET_TEST_NO_SKIP").is_none(),
            "GANNET_0_4_0 is not set"
        );
        eprintln!("skipped: GANNET_0_4_0 is not set");
        return;
    };
    check_scenario(
        "field",
        &["--old-gannet", &old_binary, "--old-nodes", old_nodes],
        &[
            "bundle convergence",
            "daemon convergence",
            "checked excluded file",
            "checked mirrored file",
        ],
    );
}

#[test]
fn mixed_fleet_keeps_every_promise_with_an_old_relay_and_an_old_removed_device() {
    check_mixed_fleet("relay,device2");
}

#[test]
fn mixed_fleet_keeps_every_promise_with_an_old_mirror_and_an_old_admin() {
    check_mixed_fleet("mirror,device0");
}

#[test]
fn each_old_node_runs_the_old_program() {
    for node in ["relay", "device0"] {
        let directory = tempfile::tempdir().unwrap();
        let output = Command::new(env!("CARGO_BIN_EXE_gannet-check"))
            .args([
                "run",
                "--jobs",
                "1",
                "--kills",
                "1",
                "--steps",
                "1",
                "--old-gannet",
                "/missing/gannet",
                "--old-nodes",
                node,
                "--directory",
            ])
            .arg(directory.path())
            .output()
            .unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(stderr.contains("/missing/gannet"), "{node}: {stderr}");
    }
}

#[test]
fn one_fleet_keeps_every_promise_beside_a_lying_relay() {
    check_scenario(
        "disks",
        &["--lying-relay"],
        &["period with a lying relay", "relay convergence"],
    );
}
