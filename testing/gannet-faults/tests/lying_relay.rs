//! Cargo builds `gannet-lying-relay` for this test, and `gannet-check`'s tests then find it too.

use std::process::Command;

#[test]
fn lying_relay_names_an_invalid_repository_id() {
    let output = Command::new(env!("CARGO_BIN_EXE_gannet-lying-relay"))
        .args(["--repository", "birds"])
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("'birds' for '--repository"));
}
