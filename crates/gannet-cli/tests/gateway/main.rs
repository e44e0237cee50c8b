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
