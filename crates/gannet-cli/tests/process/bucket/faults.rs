//! Outages and faults of the bucket, and kills and power loss of the relay.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use gannet_bucket::{Fault, RequestKind, S3Server};
use gannet_disk::PowerLoss;

use super::*;
use crate::purge::{contains_sample, sample_packs};

#[test]
fn failing_wrong_or_emptied_bucket_delays_reads_and_loses_nothing() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let wrong_server = S3Server::start(&fixture.environment.get_path("")).unwrap();
    let proxy = &fixture.bucket.proxy;
    let mut relay = fixture.start_relay("relay", &["--cache-size", "0", "--spool-age", "1s"]);
    let [alice, bob] = fixture.environment.create_team(&relay, ["alice", "bob"]);
    let faults = [
        (Some(Fault::Disconnection), "failed"),
        (Some(Fault::ExpiredCredentials), "ExpiredToken"),
        (Some(Fault::MissingBucket), "NoSuchBucket"),
        (Some(Fault::GarbledBody), "damaged"),
        (None, "is not the store"),
    ];
    for (seed, (fault, expected)) in (1..).zip(faults) {
        save_files(&alice, seed);
        alice.run_ok(&["sync"]);
        flush_spool(&relay);
        proxy.set_fault(fault);
        match fault {
            Some(Fault::Disconnection) => relay.restart(),
            Some(_) => {}
            None => proxy.set_target(wrong_server.get_address()),
        }
        save_files(&alice, 10 + seed);
        alice.run_ok(&["sync"]);
        bob.run(&["sync", "--timeout", "3"]).assert_status(3);
        wait_until(expected, || {
            let page = relay.fetch_page("/health");
            page.contains(" 503 ") && page.contains(expected) && page.contains("spool_bytes")
        });
        proxy.set_fault(None);
        proxy.set_target(fixture.bucket.server.get_address());
        run_until_complete(&bob, &["sync"]);
        assert_converged(&[&alice, &bob]);
        assert_eq!(relay.read_metric("damaged_blocks_total"), 0);
    }
    wait_until("the relay has uploaded everything by itself", || {
        let page = relay.fetch_page("/health");
        page.contains(" 200 ") && page.contains("block_bytes 0\nunuploaded_operation_bytes 0")
    });
}

/// The catalog stays readable, so only the difference between the answers shows that the packs may be intact.
#[test]
fn different_wrong_bytes_in_each_read_are_no_loss_for_a_download_or_a_purge() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let proxy = &fixture.bucket.proxy;
    let mut relay = fixture.start_relay("relay", &["--release-grace", "1s"]);
    let [alice, bob] = fixture.environment.create_team(&relay, ["alice", "bob"]);
    alice.write_file("secret.bin", generate_bytes(1, 300_000));
    alice.commit();
    alice.run_ok(&["sync"]);
    let samples = sample_packs(&relay);
    save_files(&alice, 2);
    alice.run_ok(&["sync"]);
    flush_spool(&relay);
    let objects = fixture.bucket.server.open_storage("relay").list("packs");
    let pack = (objects.unwrap().into_iter()).find(|object| object.length > 1_000_000);
    let key = pack.unwrap().key;
    proxy.set_rule(move |request| request.path.ends_with(&key).then_some(Fault::RandomBody));

    bob.run(&["sync", "--timeout", "3"]).assert_status(3);
    (relay.get_process()).wait_for_log("returned different wrong bytes");
    alice.run_ok(&["purge", "secret.bin"]);
    alice.run_ok(&["sync"]);
    relay.get_process().wait_for_log("cannot seal");
    assert!(fixture.contains_sample(&samples));
    assert_eq!(relay.read_metric("damaged_blocks_total"), 0);

    let received_bytes = relay.read_metric("received_block_bytes_total");
    proxy.set_fault(None);
    flush_spool(&relay);
    assert!(!fixture.contains_sample(&samples));
    run_until_complete(&bob, &["sync"]);
    assert_converged(&[&alice, &bob]);
    assert_eq!(
        relay.read_metric("received_block_bytes_total"),
        received_bytes
    );
}

#[test]
fn relay_restarts_and_serves_while_every_request_hangs() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let mut relay = fixture.start_relay("relay", &[]);
    let [alice, bob] = fixture.environment.create_team(&relay, ["alice", "bob"]);
    flush_spool(&relay);
    fixture.bucket.proxy.set_fault(Some(Fault::Timeout));
    relay.variables.push(("AWS_TIMEOUT", "1h".into()));
    relay.restart();
    (relay.get_process()).wait_for_log("did not answer within 5s");
    save_files(&alice, 1);
    sync_all(&[&alice, &bob]);
    assert_converged(&[&alice, &bob]);
    relay.stop().assert_status(0);
}

#[test]
fn flush_during_an_outage_is_incomplete_and_a_lost_bucket_can_be_replaced() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let mut relay = fixture.start_relay("relay", &[]);
    let [alice, bob] = fixture.environment.create_team(&relay, ["alice", "bob"]);
    save_files(&alice, 1);
    alice.run_ok(&["sync"]);
    flush_spool(&relay);
    save_files(&alice, 2);
    alice.run_ok(&["sync"]);
    let empty_server = S3Server::start(&fixture.environment.get_path("")).unwrap();
    fixture.bucket.proxy.set_target(empty_server.get_address());
    (run_operator_command(&relay, &["flush"]).assert_status(3))
        .assert_stderr_contains("bucket.state");
    let report = run_operator_command(&relay, &["usage"]).parse_json();
    assert!(report["spool"]["unuploaded_block_bytes"].as_u64() > Some(1_500_000));
    assert!(report["spool"]["unuploaded_operation_bytes"].as_u64() > Some(0));
    relay.kill();
    fs::remove_file(relay.data_directory.join("bucket.state")).unwrap();
    // The device connects before the relay has found the loss.
    fixture
        .bucket
        .proxy
        .set_delay(std::time::Duration::from_millis(100));
    relay.restart();
    run_until_complete(&alice, &["sync"]);
    assert!((1_500_000..1_700_000).contains(&relay.read_metric("received_block_bytes_total")));
    flush_spool(&relay);
    relay.wipe();
    run_until_complete(&bob, &["sync"]);
    assert_converged(&[&alice, &bob]);
}

/// Each round seals new files, merges packs and erases a purged file. The relay is killed, and loses power,
/// at the round's first write to the bucket, then at the second, and so on. It takes effect in odd rounds.
#[test]
fn power_loss_at_each_write_to_the_bucket_loses_nothing_and_leaves_nothing_purged() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let (environment, proxy) = (&fixture.environment, &fixture.bucket.proxy);
    let (mut relay, disk) = environment.start_relay_on_disk("relay");
    let arguments = [
        "--object-store",
        &format_url("relay"),
        "--release-grace",
        "1s",
    ];
    relay.arguments = arguments.map(String::from).into();
    relay.variables.extend(fixture.list_variables());
    relay.restart();
    let [alice, bob] = environment.create_team(&relay, ["alice", "bob"]);
    let save_file = |path: &str, seed| {
        alice.write_file(path, generate_bytes(seed, 40_000));
        alice.commit();
        alice.run_ok(&["sync"]);
    };
    let (mut round, mut all_samples) = (0, HashSet::new());
    loop {
        let secret_path = format!("secret-{round}.bin");
        save_file(&secret_path, 3 * round);
        let samples = sample_packs(&relay);
        save_file(&format!("first-{round}.bin"), 3 * round + 1);
        flush_spool(&relay);
        save_file(&format!("second-{round}.bin"), 3 * round + 2);

        let (is_reached, mut write_index) = (Arc::new(AtomicBool::new(false)), 0);
        let flag = is_reached.clone();
        proxy.set_rule(move |request| {
            if flag.load(SeqCst) {
                return Some(Fault::Disconnection);
            }
            write_index += u64::from(request.kind != RequestKind::Read);
            flag.store(write_index > round / 2, SeqCst);
            let faults = [Fault::Disconnection, Fault::LostResponse];
            flag.load(SeqCst).then_some(faults[round as usize % 2])
        });
        alice.run_ok(&["purge", &secret_path]);
        alice.run_ok(&["sync"]);
        wait_until("the purge is done or interrupted", || {
            is_reached.load(SeqCst) || !fixture.contains_sample(&samples)
        });
        let mut command = build_command();
        command.args(["relay", "flush", "--data"]);
        let mut flush = Process::spawn(command.arg(&relay.data_directory));
        wait_until("the flush is done or interrupted", || {
            is_reached.load(SeqCst) || !flush.is_running()
        });
        relay.kill();
        disk.lose_power(PowerLoss::Tear { seed: round }).unwrap();
        proxy.set_fault(None);
        relay.restart();
        wait_until("the purged file is erased", || {
            !fixture.contains_sample(&samples) && !contains_sample(&relay.data_directory, &samples)
        });
        run_until_complete(&bob, &["sync"]);
        assert_converged(&[&alice, &bob]);
        flush_spool(&relay);
        all_samples.extend(samples);
        round += 1;
        if !is_reached.load(SeqCst) {
            break;
        }
    }
    assert!(round > 10, "only {round} rounds");
    let (reader, url) = fixture.add_reader(&alice, &relay, "reader");
    flush_spool(&relay);
    relay.kill();
    relay.variables = fixture.list_variables();
    relay.wipe();
    proxy.set_random_faults(
        1,
        0.1,
        &[Fault::CorruptBody, Fault::TruncatedBody, Fault::Throttling],
    );
    run_until_complete(&reader, &["clone", &url, "."]);
    assert_converged(&[&alice, &reader]);
    assert!(!fixture.contains_sample(&all_samples));
}
