//! A relay's quota per repository, and its operator's commands.

use crate::harness::*;

fn write_small_files(device: &Device, file_count: u64) {
    let create_file = |index| {
        (
            format!("{}/{index}", device.name),
            generate_bytes(index, 4000),
        )
    };
    device.commit_inline_files((0..file_count).map(create_file));
}

#[test]
fn quota_counts_operations_and_blocks_neither_a_pull_nor_a_revocation() {
    let environment = Environment::new();
    let mut relay = environment.start_relay_with("relay", &["--repository-quota", "1MB"]);
    let [alice, bob, carol] = environment.create_team(&relay, ["alice", "bob", "carol"]);
    write_small_files(&alice, 1000);
    alice
        .run(&["sync"])
        .assert_status(3)
        .assert_stderr_contains("quota");
    assert_eq!(alice.get_status()["problems"][0]["kind"], "remote_refused");
    let retry = alice.run(&["sync", "--json"]).assert_status(3).parse_json();
    assert_eq!(retry["operations_sent"], 0);
    bob.write_file("note", "text");
    bob.run(&["sync"]).assert_status(3);
    assert!((240..500).contains(&bob.read_files().len()));

    alice.run_ok(&["member", "remove", "carol"]);
    alice.run_ok(&["sync"]);
    carol
        .run(&["sync"])
        .assert_status(1)
        .assert_stderr_contains("removed");
    // A revocation that the relay already holds exempts no push.
    for _ in 0..2 {
        bob.run(&["sync"]).assert_status(3);
    }
    assert_eq!(bob.read_files().len(), 1001);

    relay.arguments = vec!["--repository-quota=10MB".into()];
    relay.restart();
    sync_all(&[&bob, &alice]);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn content_that_does_not_fit_beside_the_operations_is_not_uploaded_and_takes_no_quota() {
    let environment = Environment::new();
    let relay = environment.start_relay_with("relay", &["--repository-quota", "4MB"]);
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    write_small_files(&alice, 500);
    alice.run_ok(&["sync"]);
    alice.write_file("large", generate_bytes(1, 3_000_000));
    for _ in 0..2 {
        let result = alice.run(&["sync", "--json"]).assert_status(3).parse_json();
        assert!(result["bytes_sent"].as_u64() < Some(20_000), "{result}");
    }
    alice.write_file("small", generate_bytes(2, 1_500_000));
    alice.run(&["sync"]).assert_status(3);
    bob.run(&["sync"]).assert_status(3);
    assert!(bob.read_file("small") == Some(generate_bytes(2, 1_500_000)));
}

#[test]
fn operator_measures_usage_blocks_a_key_and_drops_a_repository_without_a_restart() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let data = format!("--data={}", relay.data_directory.display());
    let run_command =
        |arguments: &[&str]| alice.run(&[&["relay"], arguments, &[&data, "--json"]].concat());
    let get_usage =
        || run_command(&["usage"]).assert_status(0).parse_json()["repositories"][0].clone();
    bob.write_file("video", generate_bytes(1, 1_000_000));
    bob.run_ok(&["sync"]);
    let (usage, key) = (get_usage(), bob.get_key());
    assert!(usage["block_bytes"].as_u64() > Some(1_000_000));
    assert_eq!(
        usage["keys"][&key[..64]]["block_bytes"],
        usage["block_bytes"]
    );

    run_command(&["block", &key]).assert_status(0);
    for _ in 0..2 {
        bob.run(&["sync"]).assert_status(1);
        alice.run_ok(&["sync", "--no-content"]);
        relay.restart();
    }
    run_command(&["block", &key[..64], "--undo"]).assert_status(0);
    bob.run_ok(&["sync"]);

    let id = usage["repository_id"].as_str().unwrap();
    run_command(&["drop", id, "--dry-run"]).assert_status(0);
    assert_eq!(get_usage(), usage);
    run_command(&["drop", id]).assert_status(0);
    bob.run(&["sync"]).assert_status(1);
    assert_eq!(get_usage()["block_bytes"], 0);
    assert_ne!(bob.get_status()["verdict"], "safe");
    run_command(&["drop", id, "--undo"]).assert_status(0);
    sync_all(&[&bob, &alice]);
    assert_converged(&[&alice, &bob]);

    run_command(&["drop", &key[..64]])
        .assert_status(1)
        .assert_stderr_contains("no repository");
    run_command(&["block", "bob"]).assert_status(1);
    relay.kill();
    run_command(&["usage"])
        .assert_status(1)
        .assert_stderr_contains("not running");
}

#[test]
fn blocked_key_is_refused_when_it_compares_many_unchanged_repositories() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let alice = environment.create_device("alice");
    for index in 0..64 {
        alice.run_ok(&["init", &index.to_string(), "--relay", &relay.url]);
    }
    alice.run_ok(&["sync", "--all"]);
    alice.run_ok(&[
        "relay",
        "block",
        &alice.get_key(),
        "--data",
        relay.data_directory.to_str().unwrap(),
    ]);
    let result = alice
        .run(&["sync", "--all", "--json"])
        .assert_status(1)
        .parse_json();
    assert_eq!(result["errors"].as_array().unwrap().len(), 64);
}
