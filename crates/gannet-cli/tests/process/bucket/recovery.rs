//! Rebuilding a relay from its bucket and its identity file, and moving one into a bucket.

use std::{env, process::Command, time::Duration};

use gannet_bucket::{Fault, RequestKind};

use super::*;
use crate::purge::{create_recoverable_team, sample_packs};

#[test]
fn rebuilt_relay_serves_what_was_uploaded_and_devices_send_only_the_lost_spool() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let mut relay = fixture.start_relay("relay", &[]);
    let [alice, bob, blocked] = (fixture.environment).create_team(&relay, ["a", "b", "blocked"]);
    (1..4).for_each(|seed| save_files(&alice, seed));
    let (reader, url) = fixture.add_reader(&alice, &relay, "reader");
    bob.run_ok(&["sync"]);
    flush_spool(&relay);
    run_operator_command(&relay, &["block", &blocked.get_key()]).assert_status(0);
    let uploaded_files = alice.read_files();
    save_files(&alice, 4);
    alice.run_ok(&["sync"]);
    let spool_bytes = relay.read_metric("spool_bytes");

    fixture.bucket.proxy.set_delay(Duration::from_millis(100));
    relay.wipe();
    run_until_complete(&bob, &["sync"]);
    run_until_complete(&reader, &["clone", &url, "."]);
    assert!(reader.read_files() == uploaded_files);
    assert_eq!(relay.read_metric("received_block_bytes_total"), 0);
    assert_ne!(blocked.run(&["sync"]).exit_status, Some(0));
    assert_eq!(blocked.read_file("1/0.bin"), None);
    alice.run_ok(&["sync"]);
    let received_bytes = relay.read_metric("received_block_bytes_total");
    assert!((1_500_000..=spool_bytes).contains(&received_bytes));
    sync_all(&[&bob, &reader]);
    assert_converged(&[&alice, &bob, &reader]);
    assert_eq!(alice.get_status()["verdict"], "safe");
}

#[test]
fn unsealed_content_outlasts_the_machine_and_its_author_and_a_purge_leaves_no_copy() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let mut relay = fixture.start_relay("relay", &["--release-grace", "1s"]);
    let [alice, other] = ["alice", "other"].map(|name| {
        let [device] = fixture.environment.create_team(&relay, [name]);
        device
    });
    alice.write_file("secret.bin", generate_bytes(1, 300_000));
    alice.commit();
    alice.run_ok(&["sync"]);
    let samples = sample_packs(&relay);
    save_files(&alice, 1);
    save_files(&other, 2);
    let readers = [(&alice, "first"), (&other, "second")]
        .map(|(author, name)| (author, fixture.add_reader(author, &relay, name)));
    // A start uploads at once, and then every five minutes.
    relay.restart();
    let wait_for_upload = |relay: &Relay| {
        wait_until("the bucket has everything", || {
            (relay.fetch_page("/health")).contains("block_bytes 0\nunuploaded_operation_bytes 0")
        })
    };
    wait_for_upload(&relay);
    assert!(relay.read_metric("spool_bytes") > 3_300_000);
    assert!(fixture.contains_sample(&samples));
    alice.run_ok(&["purge", "secret.bin"]);
    alice.run_ok(&["sync"]);
    wait_until("the bucket lacks it", || !fixture.contains_sample(&samples));

    relay.wipe();
    for (author, (reader, url)) in &readers {
        run_until_complete(reader, &["clone", url, "."]);
        assert!(reader.read_files() == author.read_files());
        author.run_ok(&["sync"]);
    }
    assert_eq!(relay.read_metric("received_block_bytes_total"), 0);
    wait_for_upload(&relay);
    flush_spool(&relay);
    let objects = fixture.bucket.server.open_storage("relay").list("packs");
    let stored_bytes: u64 = objects.unwrap().iter().map(|object| object.length).sum();
    assert!((3_000_000..3_300_000).contains(&stored_bytes));
}

#[test]
fn repository_that_cannot_be_read_yet_is_catching_up_while_another_is_served() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let mut relay = fixture.start_relay("relay", &[]);
    let list_keys = || {
        let objects = fixture.bucket.server.open_storage("relay").list("packs");
        (objects.unwrap().into_iter()).filter(|object| object.length > 1_000_000)
    };
    let [delayed] = fixture.environment.create_team(&relay, ["delayed"]);
    save_files(&delayed, 1);
    delayed.run_ok(&["sync"]);
    flush_spool(&relay);
    let key = list_keys().next().unwrap().key;
    let [served] = fixture.environment.create_team(&relay, ["served"]);
    save_files(&served, 2);
    served.run_ok(&["sync"]);
    flush_spool(&relay);

    fixture.bucket.proxy.set_rule(move |request| {
        (request.kind == RequestKind::Read && request.path.ends_with(&key))
            .then_some(Fault::InternalError)
    });
    relay.wipe();
    save_files(&served, 3);
    run_until_complete(&served, &["sync"]);
    (delayed.run(&["sync"]).assert_status(3)).assert_stderr_contains("catching up");
    assert_eq!(relay.read_metric("rebuilding"), 1);
    let received_bytes = relay.read_metric("received_block_bytes_total");
    assert!((1_500_000..1_700_000).contains(&received_bytes));
    relay.restart();
    (delayed.run(&["sync"]).assert_status(3)).assert_stderr_contains("catching up");
    fixture.bucket.proxy.set_fault(None);
    run_until_complete(&delayed, &["sync"]);
    served.run_ok(&["sync"]);
    assert_eq!(relay.read_metric("received_block_bytes_total"), 0);
    assert_eq!(relay.read_metric("stored_operations_total"), 0);
    flush_spool(&relay);
}

#[test]
fn replaced_relay_exits_and_cannot_restart_or_change_the_bucket() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let mut old = fixture.start_relay("relay", &["--spool-age", "1s"]);
    let [alice, bob] = fixture.environment.create_team(&old, ["alice", "bob"]);
    save_files(&alice, 1);
    alice.run_ok(&["sync"]);
    flush_spool(&old);
    old.get_process().send_signal(Signal::STOP);
    let identity_path = fixture.environment.get_path("relay.identity");
    let url = format_url("relay");
    let arguments = [
        "--object-store",
        &url,
        "--identity",
        identity_path.to_str().unwrap(),
    ];
    let directory = fixture.environment.get_path("new");
    let mut new = Relay::start(directory, &arguments, fixture.list_variables());
    old.get_process().send_signal(Signal::CONT);
    old.get_process().wait_for_log("has taken over");
    wait_until("the old relay exits", || !old.get_process().is_running());
    let mut command = fixture.build_relay_command("relay", &arguments);
    (Process::spawn(&mut command).wait().assert_status(1)).assert_stderr_contains("has taken over");
    new.restart();
    run_until_complete(&bob, &["sync", &new.url]);
    assert!(bob.read_files() == alice.read_files());
}

#[test]
fn purged_content_leaves_the_bucket_and_an_outdated_device_does_not_bring_it_back() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let mut relay = fixture.start_relay("relay", &["--release-grace", "1s"]);
    let ([alice, bob], _) = create_recoverable_team(&fixture.environment, &relay, ["a", "b"]);
    bob.write_file("secret.bin", generate_bytes(1, 300_000));
    bob.commit();
    sync_all(&[&bob, &alice]);
    let samples = sample_packs(&relay);
    save_files(&alice, 2);
    sync_all(&[&alice, &bob]);
    flush_spool(&relay);
    assert!(fixture.contains_sample(&samples));
    alice.run_ok(&["purge", "secret.bin"]);
    alice.run_ok(&["sync"]);
    wait_until("the bucket lacks it", || !fixture.contains_sample(&samples));

    relay.wipe();
    run_until_complete(&bob, &["sync"]);
    assert_eq!(bob.read_file("secret.bin"), None);
    assert_eq!(relay.read_metric("received_block_bytes_total"), 0);
    flush_spool(&relay);
    assert!(!fixture.contains_sample(&samples));
}

#[test]
fn restored_backup_catches_up_with_the_bucket() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let mut relay = fixture.start_relay("relay", &[]);
    let [alice, bob] = fixture.environment.create_team(&relay, ["alice", "bob"]);
    save_files(&alice, 1);
    alice.run_ok(&["sync"]);
    flush_spool(&relay);
    relay.stop();
    let backup = fixture.environment.get_path("backup");
    copy_directory(&relay.data_directory, &backup);
    relay.restart();
    save_files(&alice, 2);
    alice.run_ok(&["sync"]);
    flush_spool(&relay);
    relay.kill();
    copy_directory(&backup, &relay.data_directory);
    relay.restart();
    run_until_complete(&bob, &["sync"]);
    assert_converged(&[&alice, &bob]);
}

#[test]
fn lost_index_or_log_is_restored_from_the_bucket() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let mut relay = fixture.start_relay("relay", &[]);
    let [alice, bob] = fixture.environment.create_team(&relay, ["alice", "bob"]);
    for (seed, prefix) in (1..).zip(["blocks.sqlite", "history."]) {
        save_files(&alice, seed);
        alice.run_ok(&["sync"]);
        flush_spool(&relay);
        relay.stop();
        for path in list_files(&relay.data_directory) {
            if path
                .file_name()
                .unwrap()
                .to_str()
                .unwrap()
                .starts_with(prefix)
            {
                fs::remove_file(path).unwrap();
            }
        }
        fixture.bucket.proxy.set_delay(Duration::from_millis(100));
        relay.restart();
        run_until_complete(&bob, &["sync"]);
        assert_converged(&[&alice, &bob]);
        assert_eq!(relay.read_metric("received_block_bytes_total"), 0);
    }
}

/// The older index names spooled blocks that were sealed since, in a spool file that has other blocks now.
#[test]
fn older_block_index_serves_and_purges_what_was_stored_since() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let mut relay = fixture.start_relay("relay", &["--release-grace", "1s"]);
    let [alice, bob] = fixture.environment.create_team(&relay, ["alice", "bob"]);
    let push_files = |seed| {
        save_files(&alice, seed);
        alice.run_ok(&["sync"]);
    };
    push_files(1);
    flush_spool(&relay);
    push_files(2);
    relay.stop();
    let index_files = |relay: &Relay| {
        let paths = list_files(&relay.data_directory).into_iter();
        Vec::from_iter(paths.filter(|path| path.to_string_lossy().contains("blocks.sqlite")))
    };
    let read_file = |path| (fs::read(&path).unwrap(), path);
    let backup = Vec::from_iter(index_files(&relay).into_iter().map(read_file));
    relay.restart();
    flush_spool(&relay);
    alice.write_file("secret.bin", generate_bytes(1, 300_000));
    alice.commit();
    alice.run_ok(&["sync"]);
    let samples = sample_packs(&relay);
    push_files(3);
    flush_spool(&relay);
    push_files(4);
    relay.stop();
    (index_files(&relay).iter()).for_each(|path| fs::remove_file(path).unwrap());
    (backup.iter()).for_each(|(content, path)| fs::write(path, content).unwrap());

    relay.restart();
    flush_spool(&relay);
    bob.run_ok(&["sync", "--timeout", "60"]);
    assert!(bob.read_files() == alice.read_files());
    assert!(fixture.contains_sample(&samples));
    alice.run_ok(&["purge", "secret.bin"]);
    alice.run_ok(&["sync"]);
    wait_until("the bucket lacks it", || !fixture.contains_sample(&samples));
    assert_eq!(relay.read_metric("received_block_bytes_total"), 0);

    // An index that is current starts no rebuild, which would take several requests.
    flush_spool(&relay);
    fixture.bucket.proxy.set_delay(Duration::from_millis(100));
    relay.restart();
    assert_eq!(relay.read_metric("rebuilding"), 0);
}

#[test]
fn relay_of_0_4_0_moves_into_a_bucket_while_it_serves() {
    let program = env::var("GANNET_0_4_0").unwrap_or_else(|_| "gannet-0.4.0".into());
    let Some(fixture) =
        check_prerequisite(&[&program, "--version"]).and_then(|()| Fixture::start())
    else {
        return;
    };
    let mut relay = fixture.environment.start_relay("relay");
    relay.kill();
    fs::remove_dir_all(&relay.data_directory).unwrap();
    let mut command = Command::new(program);
    command.args(["relay", "--listen", relay.get_address(), "--data"]);
    let mut old = Process::spawn(command.arg(&relay.data_directory));
    old.read_url();
    let [alice, bob, carol] = fixture.environment.create_team(&relay, ["a", "b", "c"]);
    (1..4).for_each(|seed| save_files(&alice, seed));
    alice.run_ok(&["sync"]);
    drop(old);

    // No pack can be uploaded yet.
    fixture
        .bucket
        .proxy
        .set_rule(|request| (request.path.contains("/packs/")).then_some(Fault::Throttling));
    relay.arguments = vec!["--object-store".into(), format_url("relay")];
    relay.variables = fixture.list_variables();
    relay.enable_metrics();
    save_files(&bob, 4);
    sync_all(&[&bob, &alice]);
    assert!(relay.read_metric("unuploaded_block_bytes") > 6_000_000);
    fixture.bucket.proxy.set_fault(None);
    flush_spool(&relay);
    relay.wipe();
    run_until_complete(&carol, &["sync"]);
    assert_converged(&[&alice, &bob, &carol]);
}

#[test]
fn mirror_with_its_own_prefix_refills_only_the_lost_spool() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    for is_follower in [false, true] {
        let name = |role| format!("{role}-{is_follower}");
        let mut relay = fixture.start_relay(&name("relay"), &[]);
        let mut mirror = fixture.start_relay(&name("mirror"), &[]);
        let (follower, url) = match is_follower {
            true => (&mut relay, mirror.url.clone()),
            false => (&mut mirror, relay.url.clone()),
        };
        follower.arguments.extend(["--mirror".into(), url]);
        follower.restart();
        let [alice, bob] = (fixture.environment).create_team(&relay, [&name("a"), &name("b")]);
        (1..3).for_each(|seed| save_files(&alice, seed));
        alice.run_ok(&["sync"]);
        flush_spool(&relay);
        save_files(&alice, 3);
        alice.run_ok(&["sync"]);
        let block_count = relay.read_metric("blocks");
        wait_until("all is mirrored", || {
            mirror.read_metric("blocks") == block_count
        });
        flush_spool(&mirror);
        relay.wipe();
        wait_until("all is refilled", || {
            relay.read_metric("blocks") == block_count
        });
        assert!(relay.read_metric("received_block_bytes_total") < 1_700_000);
        run_until_complete(&bob, &["sync"]);
        assert_converged(&[&alice, &bob]);
    }
}
