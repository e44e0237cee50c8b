//! The requests that transfers make to the bucket.

use gannet_bucket::Fault;

use super::*;

#[test]
fn cold_clone_of_small_files_shares_its_requests_and_the_next_makes_none() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let relay = fixture.start_relay("relay", &[]);
    let [alice, bob, carol] = (fixture.environment).create_team(&relay, ["alice", "bob", "carol"]);
    for seed in 0..100 {
        alice.write_file(&format!("{seed}.bin"), generate_bytes(seed, 20_000));
    }
    alice.commit();
    alice.run_ok(&["sync"]);
    flush_spool(&relay);
    let measure_read_bytes = |device: &Device| {
        let before = fixture.bucket.proxy.get_counts();
        run_until_complete(device, &["sync"]);
        assert_converged(&[&alice, device]);
        let after = fixture.bucket.proxy.get_counts();
        // The relay also checks its catalog from time to time.
        assert!(after.read_count - before.read_count < 20);
        after.read_bytes - before.read_bytes
    };
    assert!(measure_read_bytes(&bob) >= 2_000_000);
    assert!(measure_read_bytes(&carol) < 500_000);
}

#[test]
fn edits_of_sealed_files_are_exchanged_during_an_outage_while_a_reader_waits() {
    let Some(fixture) = Fixture::start() else {
        return;
    };
    let relay = fixture.start_relay("relay", &[]);
    let [alice, bob, carol] = (fixture.environment).create_team(&relay, ["alice", "bob", "carol"]);
    let mut content = generate_bytes(1, 600_000);
    let mut append_and_sync = |seed| {
        content.extend(generate_bytes(seed, 10_000));
        alice.write_file("log.bin", &content);
        alice.commit();
        alice.run_ok(&["sync"]);
        bob.run_ok(&["sync"]);
        assert_converged(&[&alice, &bob]);
    };
    (2..6).for_each(&mut append_and_sync);
    flush_spool(&relay);
    fixture.bucket.proxy.set_fault(Some(Fault::Disconnection));
    carol.run(&["sync", "--timeout", "1"]).assert_status(3);
    (6..9).for_each(&mut append_and_sync);
    fixture.bucket.proxy.set_fault(None);
    run_until_complete(&carol, &["sync"]);
    assert_converged(&[&alice, &carol]);
}
