//! What a relay says about its settings and its bucket.

use gannet_bucket::Fault;

use super::*;

#[test]
fn wrong_settings_fail_at_the_start_with_their_cause() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let url = &format_url("relay")[..];
    let run = |name, arguments: &[&str], variables: &[(&str, &str)]| {
        let mut command = fixture.build_relay_command(name, arguments);
        Process::spawn(command.envs(variables.iter().copied())).wait()
    };
    for option in ["--volume", "--object-store"] {
        let value = if option == "--volume" { url } else { "/srv" };
        (run("new", &[option, value], &[]).assert_status(2))
            .assert_stderr_contains("s3://BUCKET/PREFIX");
    }
    assert!(!fixture.environment.get_path("s3:").exists());
    let arguments = &["--object-store", url];
    (run("new", arguments, &[("AWS_SECRET_ACCESS_KEY", "wrong")]).assert_status(1))
        .assert_stderr_contains("Check AWS_SECRET_ACCESS_KEY");
    fixture
        .bucket
        .proxy
        .set_fault(Some(Fault::IgnoredCondition));
    (run("new", arguments, &[]).assert_status(1)).assert_stderr_contains("conditional puts");
    fixture.bucket.proxy.set_fault(None);

    let mut relay = fixture.start_relay("relay", &[]);
    flush_spool(&relay);
    (run("mirror", arguments, &[]).assert_status(1)).assert_stderr_contains("its own prefix");
    assert!(!relay.stop().stderr.contains("keeps versions"));
    (run("relay", &[], &[]).assert_status(1)).assert_stderr_contains(url);
    (run("relay", &["--object-store", &format_url("typo")], &[]).assert_status(1))
        .assert_stderr_contains("it has no catalog");
    (run(
        "relay",
        arguments,
        &[("AWS_ENDPOINT", "http://127.0.0.1:1")],
    )
    .assert_status(1))
    .assert_stderr_contains("Connection refused");
    fixture.bucket.server.enable_versioning();
    relay.restart();
    relay.get_process().wait_for_log("keeps versions");
}

#[test]
fn relay_without_a_bucket_flushes_into_local_packs_and_survives_their_damage() {
    let environment = Environment::new();
    let mut relay = environment.start_relay("relay");
    let [alice, bob, carol] = environment.create_team(&relay, ["alice", "bob", "carol"]);
    save_files(&alice, 1);
    for index in 0..20 {
        alice.commit_inline_files([(format!("{index}.txt"), generate_bytes(index, 3000))]);
    }
    alice.run_ok(&["sync"]);
    flush_spool(&relay);
    relay.restart();
    bob.run_ok(&["sync"]);
    relay.kill();
    let paths = list_files(&relay.data_directory.join("history-packs/packs"));
    assert_eq!(paths.len(), 1);
    let mut content = fs::read(&paths[0]).unwrap();
    content[30_000] ^= 1;
    fs::write(&paths[0], content).unwrap();
    relay.restart();
    carol.run_ok(&["sync"]);
    assert_converged(&[&alice, &bob, &carol]);
    fs::write(relay.data_directory.join("history-packs/catalog"), "x").unwrap();
    relay.restart();
    flush_spool(&relay);
    assert!(!paths[0].exists());
}
