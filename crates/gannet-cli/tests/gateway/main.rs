//! Runs the gateway's tests, which are Python modules that drive the real program. They need Linux and root.
//!
//! One module alone: `GANNET=FILE PYTHONPATH=../regressions/harness unshare --mount python3 -B protocol.py`.

use std::{env, path::Path, process::Command};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/gateway");

/// Runs `script` with `arguments`, unless one of `programs` is absent.
fn run_script(script: &str, arguments: &[&str], programs: &[&str]) {
    let is_available = |program: &&str| {
        let probe = Command::new("unshare")
            .args(["--net", "--mount", "sh", "-c", "command -v \"$0\"", program])
            .output();
        probe.is_ok_and(|output| output.status.success())
    };
    if !programs.iter().chain(&["python3"]).all(is_available) {
        let is_required = env::var_os("GANNET_TEST_NO_SKIP").is_some();
        assert!(
            !is_required,
            "{script} needs root, python3 and {programs:?}"
        );
        return eprintln!("skipped: {script} needs root, python3 and {programs:?}");
    }
    let directory = Path::new(DIRECTORY);
    let output = Command::new("unshare")
        .args(["--mount", "python3", "-B", "-W", "ignore"])
        .arg(directory.join(script))
        .args(arguments)
        .env("GANNET", env!("CARGO_BIN_EXE_gannet"))
        .env("PYTHONPATH", directory.join("../regressions/harness"))
        .output()
        .expect("`unshare` has just run");
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{stdout}{stderr}");
}

#[test]
fn requests_get_the_documented_responses() {
    run_script("protocol.py", &[], &["curl", "ip"]);
}

#[test]
fn each_client_is_an_editor_of_its_own() {
    run_script("editors.py", &[], &[]);
}

#[test]
fn qfield_tablets_and_an_office_keep_every_feature() {
    run_script("qfield.py", &[], &[]);
}

#[test]
fn office_on_release_0_4_0_keeps_every_feature() {
    if env::var_os("GANNET_0_4_0").is_some() || env::var_os("GANNET_TEST_NO_SKIP").is_some() {
        run_script("qfield.py", &["--seeds", "4", "5", "--release-office"], &[]);
    }
}

#[test]
fn litmus_passes() {
    run_script("clients.py", &["ClientTest.test_litmus"], &["litmus"]);
}

#[test]
fn rclone_copies_and_moves() {
    run_script("clients.py", &["ClientTest.test_rclone"], &["rclone"]);
}

#[test]
fn gdal_reads_absent_files() {
    run_script("clients.py", &["ClientTest.test_gdal"], &["ogrinfo"]);
}

#[test]
fn davfs2_mount_edits_files() {
    run_script(
        "clients.py",
        &["ClientTest.test_davfs2"],
        &["mount.davfs", "sqlite3"],
    );
}

#[test]
fn chromium_pairs_downloads_and_uploads() {
    run_script("clients.py", &["ClientTest.test_chromium"], &["chromium"]);
}
