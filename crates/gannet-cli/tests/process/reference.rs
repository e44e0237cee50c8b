//! Documents generated from the parser, and usage errors.

use std::fs;

use crate::harness::Environment;

#[test]
fn command_reference_matches_the_help_text() {
    let environment = Environment::new();
    let expected = environment
        .create_device("alice")
        .run_ok(&["generate-reference"])
        .get_text();
    let actual = fs::read_to_string(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../docs/commands.md"
    ));
    assert!(
        actual.unwrap() == expected,
        "docs/commands.md is stale; run: cargo run -- generate-reference > docs/commands.md"
    );
}

#[test]
fn help_lists_each_command_once_in_a_group() {
    let environment = Environment::new();
    let alice = environment.create_device("alice");
    let help = alice.run_ok(&["--help"]).get_text();
    let reference = alice.run_ok(&["generate-reference"]).get_text();
    let headings = reference.lines();
    for heading in headings.filter_map(|line| line.strip_prefix("## gannet ")) {
        let prefix = format!("  {} ", heading.split(' ').next().unwrap());
        let count = help
            .lines()
            .filter(|line| line.starts_with(&prefix))
            .count();
        assert_eq!(count, 1, "{heading} in {help}");
    }
    for expected in ["\nSyncing:\n  sync ", "--home <DIR>", "\nExit status:\n"] {
        assert!(help.contains(expected), "{expected:?} in {help}");
    }
}

#[test]
fn completions_and_manual_pages_cover_the_commands() {
    let environment = Environment::new();
    let alice = environment.create_device("alice");
    for shell in ["bash", "zsh", "fish"] {
        alice
            .run_ok(&["completions", shell])
            .assert_stdout_contains("export-history");
    }
    alice.run_ok(&["generate-manual", "manual"]);
    assert!(
        alice
            .read_text("manual/gannet-member-add.1")
            .unwrap()
            .contains("role")
    );
    assert!(
        !alice.home.exists(),
        "a command that needs no key created the home"
    );
}

#[test]
fn invalid_usage_exits_with_status_2() {
    let environment = Environment::new();
    let alice = environment.create_device("alice");
    for arguments in [
        &["synchronize"][..],
        &["sync", "--timeout", "0"],
        &["sync", "--timeout", "1e300"],
        &["restore"],
        &["member", "add", "KEY", "--role", "owner"],
        &["relay", "--data", "data", "--listen", "7447"],
        &["demo", "--devices", "1"],
    ] {
        let output = alice
            .run(arguments)
            .assert_status(2)
            .assert_stderr_contains("error:");
        assert!(output.stdout.is_empty());
    }
}
