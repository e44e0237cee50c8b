//! Offers, acknowledgements and their invalidation.

use gannet_core::{RepositoryId, transfer::Quota};
use gannet_memory::MemoryStorage;
use gannet_sync::blocks::{OfferResult, PartyKind};

use crate::{
    checker::File,
    world::{Behavior, REPOSITORY, SECOND, Shape, World},
};

const SHAPE: Shape = Shape::new(10_000, 600);

#[test]
fn unchanged_sync_of_500_repositories_costs_one_round_trip_and_a_few_bytes() {
    let mut world = World::new(1);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    for index in 0..500u32 {
        let repository = RepositoryId(std::array::from_fn(|byte| (index >> (byte % 4 * 8)) as u8));
        world.insert_file(
            File::from_payloads(repository, vec![vec![7; 5000]], 2),
            &[device],
        );
    }
    let mut sync_all = || {
        let connection = world.dial(device, relay, SHAPE);
        for file in world.files.clone() {
            (0..2).for_each(|side| world.grant(connection, 1 - side, file.repository));
        }
        let elapsed = world.settle(&[connection]);
        world.close(connection);
        (
            elapsed,
            world.connections[connection]
                .ends
                .iter()
                .map(|end| end.sent_bytes)
                .sum::<u64>(),
        )
    };
    assert!(sync_all().1 > 500 * 5000);
    let (elapsed, bytes) = sync_all();
    assert!(elapsed < SHAPE.round_trip + SECOND / 50, "{elapsed:?}");
    assert!(bytes <= 20, "{bytes}");
}

#[test]
fn wiped_relay_is_refilled_by_a_member_that_is_not_the_author() {
    let mut world = World::new(2);
    let ([author, reader], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let file = world.add_file(20, 5000, &[author]);
    world.add_want(reader, &file);
    world.sync(author, relay, SHAPE);
    assert_eq!(world.sync(reader, relay, SHAPE).sent_bytes, 0);
    world.restart(relay, Some(&MemoryStorage::default()));
    assert_eq!(world.sync(reader, relay, SHAPE).sent_bytes, file.bytes);
    assert!(world.is_complete(relay, &file));
    assert_eq!(world.sync(author, relay, SHAPE).sent_bytes, 0);
}

#[test]
fn rollback_is_detected_after_the_relay_has_grown_past_its_old_state() {
    let mut world = World::new(3);
    let ([first, second], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    world.add_file(1, 5000, &[first]);
    world.sync(first, relay, SHAPE);
    let backup = world.nodes[relay].storage.fork(0);
    let file = world.add_file(1, 5000, &[first]);
    world.sync(first, relay, SHAPE);
    world.restart(relay, Some(&backup));
    for _ in 0..5 {
        world.add_file(1, 5000, &[second]);
    }
    world.sync(second, relay, SHAPE);
    assert_eq!(world.sync(first, relay, SHAPE).sent_bytes, file.bytes);
    assert!(world.is_complete(relay, &file));
}

/// Returns a device, a relay, and a file that the relay acknowledged after the snapshot that it now runs on.
fn lose_file_by_snapshot(world: &mut World, later_file_count: usize) -> (usize, usize, File) {
    let ([first, second], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    world.add_file(1, 5000, &[first]);
    world.sync(first, relay, SHAPE);
    let snapshot = world.nodes[relay].storage.fork(0);
    let file = world.add_file(1, 5000, &[first]);
    world.sync(first, relay, SHAPE);
    world.restore_snapshot(relay, &snapshot);
    for _ in 0..later_file_count {
        world.add_file(1, 5000, &[second]);
        world.sync(second, relay, SHAPE);
    }
    (first, relay, file)
}

#[test]
fn rollback_that_keeps_the_incarnation_is_detected_at_any_sequence_number() {
    for later_file_count in [0, 1, 5] {
        let mut world = World::new(13);
        let (device, relay, file) = lose_file_by_snapshot(&mut world, later_file_count);
        assert_eq!(world.sync(device, relay, SHAPE).sent_bytes, file.bytes);
        assert!(world.is_complete(relay, &file));
    }
}

#[test]
fn invalidation_whose_write_failed_is_not_concealed_by_a_later_revision() {
    let mut world = World::new(14);
    let (device, relay, file) = lose_file_by_snapshot(&mut world, 0);
    for _ in 0..3 {
        world.add_file(1, 5000, &[device]);
    }
    world.nodes[device].storage.fail_next_write();
    assert!(world.sync(device, relay, SHAPE).storage_error.is_some());
    world.sync(device, relay, SHAPE);
    assert!(world.is_complete(relay, &file));
}

#[test]
fn failed_write_is_reported_only_on_the_connections_that_were_open() {
    let mut world = World::new(14);
    let (device, relay, file) = lose_file_by_snapshot(&mut world, 0);
    let [neighbor] = world.add_devices();
    let earlier = world.connect(device, neighbor, SHAPE);
    world.settle(&[earlier]);
    world.nodes[device].storage.fail_next_write();
    world.connect(device, relay, SHAPE);
    world.wait_for_file(relay, &file);
    assert!(world.get_report(earlier).storage_error.is_some());
    assert_eq!(world.sync(device, relay, SHAPE).storage_error, None);
}

#[test]
fn root_is_uploaded_on_the_same_connection_after_the_write_of_an_invalidation_failed() {
    let mut world = World::new(14);
    let (device, relay, file) = lose_file_by_snapshot(&mut world, 0);
    world.nodes[device].storage.fail_next_write();
    world.connect(device, relay, SHAPE);
    world.wait_for_file(relay, &file);
}

#[test]
fn acknowledgement_is_stored_on_the_same_connection_after_repeated_write_failures() {
    let mut world = World::new(15);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let file = world.add_file(1, 5000, &[device]);
    world.connect(device, relay, SHAPE);
    for _ in 0..10_000 {
        world.nodes[device].storage.fail_next_write();
        world.run_for(SECOND / 100);
    }
    assert!(world.is_complete(relay, &file) && !world.is_acknowledged(device, relay, &file));
    world.wait_until(|world| world.is_acknowledged(device, relay, &file));
}

#[test]
fn receipt_from_before_a_rollback_that_arrives_after_it_does_not_stick() {
    let mut world = World::new(12);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    world.add_file(1, 5000, &[device]);
    world.sync(device, relay, SHAPE);
    let backup = world.nodes[relay].storage.fork(0);
    let file = world.add_file(1, 5000, &[device]);
    let old = world.connect(device, relay, SHAPE);
    world.wait_for_file(relay, &file);
    world.run_for(SECOND / 10);
    world.set_silent(old, true);
    world.restart(relay, Some(&backup));
    let new = world.dial(device, relay, SHAPE);
    world.settle(&[new]);
    world.set_silent(old, false);
    world.run_for(SECOND);
    assert!(world.is_acknowledged(device, relay, &file) && !world.is_complete(relay, &file));
    world.close(old);
    world.add_file(1, 5000, &[device]);
    (0..2).for_each(|side| world.grant(new, 1 - side, REPOSITORY));
    world.settle(&[new]);
    world.close(new);
    world.sync(device, relay, SHAPE);
    assert!(world.is_complete(relay, &file));
}

#[test]
fn acknowledgements_that_a_late_receipt_expires_return_on_the_open_connection() {
    let mut world = World::new(15);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let first = world.add_file(1, 5000, &[device]);
    world.sync(device, relay, SHAPE);
    let second = world.add_file(1, 5000, &[device]);
    let old = world.connect(device, relay, SHAPE);
    world.wait_for_file(relay, &second);
    world.run_for(SECOND / 10);
    world.set_silent(old, true);
    world.restart(relay, None);
    let new = world.connect(device, relay, SHAPE);
    world.run_for(SECOND * 15);
    world.set_silent(old, false);
    world.run_for(SECOND);
    world.close(old);
    world.settle(&[new]);
    assert!(world.is_acknowledged(device, relay, &first));
    assert!(world.is_acknowledged(device, relay, &second));
}

#[test]
fn relay_restart_keeps_acknowledgements() {
    let mut world = World::new(4);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    world.add_file(1, 5000, &[device]);
    world.sync(device, relay, SHAPE);
    world.restart(relay, None);
    world.sync(device, relay, SHAPE);
    assert!(world.connections[1].ends[0].sent_bytes < 20);
}

#[test]
fn lost_block_alone_is_refilled_at_the_next_sync_or_on_an_open_connection() {
    let mut world = World::new(5);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let file = world.add_file(20, 5000, &[device]);
    world.sync(device, relay, SHAPE);
    world.lose_block(relay, REPOSITORY, file.list_ids()[3]);
    world.run_for(SECOND);
    assert_eq!(world.sync(device, relay, SHAPE).sent_bytes, 5001);
    let connection = world.connect(device, relay, SHAPE);
    world.settle(&[connection]);
    world.lose_block(relay, REPOSITORY, file.list_ids()[4]);
    assert!(!world.is_complete(relay, &file));
    world.wait_for_file(relay, &file);
}

#[test]
fn loss_between_the_check_and_the_grant_is_refilled() {
    let mut world = World::new(5);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let file = world.add_file(20, 5000, &[device]);
    world.sync(device, relay, SHAPE);
    let connection = world.dial(device, relay, SHAPE);
    world.run_for(3 * SECOND);
    world.lose_block(relay, REPOSITORY, file.list_ids()[3]);
    world.run_for(SECOND);
    for side in [1, 0] {
        world.grant(connection, side, REPOSITORY);
    }
    world.run_for(10 * SECOND);
    assert!(world.is_complete(relay, &file));
}

#[test]
fn mirror_whose_stream_overtakes_its_subscription_is_offered_content() {
    let mut world = World::new(5);
    let [relay, mirror] = [(); 2].map(|()| world.add_node(PartyKind::Relay));
    let file = world.add_file(20, 5000, &[relay]);
    let listed = world.add_file(20, 100_000, &[mirror]);
    world.subscription_delay = SECOND;
    let connection = world.connect(mirror, relay, SHAPE);
    world.stream_files(connection, 0, &[listed], 1000);
    world.run_for(60 * SECOND);
    assert!(world.is_complete(mirror, &file));
}

#[test]
fn loss_that_an_upload_reveals_is_reported_before_the_upload_settles() {
    let mut world = World::new(5);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let unrelated = world.add_file(1, 5000, &[relay]);
    (world.nodes[relay].storage).lose_block(REPOSITORY, unrelated.root);
    let file = world.add_file(1, 500, &[device]);
    // At 10 kbit/s, the device stores a receipt before the next message has arrived.
    let connection = world.connect(device, relay, Shape::new(10, 600));
    world.settle(&[connection]);
    for _ in 0..100 {
        assert!(world.is_acknowledged(device, relay, &file));
        world.run_for(SECOND / 100);
    }
}

#[test]
fn device_fetches_its_damaged_block_again() {
    let mut world = World::new(6);
    let ([holder, fetcher], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let file = world.add_file(20, 5000, &[holder, relay]);
    world.nodes[holder]
        .storage
        .lose_block(REPOSITORY, file.list_ids()[3]);
    world.add_want(fetcher, &file);
    world.sync(fetcher, holder, SHAPE);
    assert!(!world.is_complete(fetcher, &file));
    world.restart(holder, None);
    world.run_for(SECOND);
    assert_eq!(world.sync(holder, relay, SHAPE).received_bytes, 5001);
    world.sync(fetcher, holder, SHAPE);
    assert!(world.is_complete(fetcher, &file));
}

#[test]
fn false_acknowledgement_expires_once_the_relay_is_honest() {
    let mut world = World::new(7);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let file = world.add_file(3, 5000, &[device]);
    world.nodes[relay].behavior = Behavior::AcknowledgesFalsely;
    world.sync(device, relay, SHAPE);
    assert!(world.is_acknowledged(device, relay, &file) && !world.is_complete(relay, &file));
    world.nodes[relay].behavior = Behavior::Honest;
    world.sync(device, relay, SHAPE);
    assert!(world.is_complete(relay, &file));
}

#[test]
fn quota_refuses_what_does_not_fit_and_nothing_is_acknowledged_for_it() {
    let mut world = World::new(8);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    world.nodes[relay].storage.set_quota(Quota {
        repository_bytes: None,
        total_bytes: Some(100_000),
    });
    let (small, oversized) = (
        world.add_file(15, 5000, &[device]),
        world.add_file(30, 5000, &[device]),
    );
    let report = world.sync(device, relay, SHAPE);
    assert_eq!(
        (report.refused_root_count, report.sent_bytes),
        (1, small.bytes)
    );
    let overflowing = world.add_file(15, 5000, &[device]);
    let report = world.sync(device, relay, SHAPE);
    assert_eq!(
        (report.refused_root_count, report.refusal),
        (2, Some(OfferResult::QuotaExceeded))
    );
    let acknowledged =
        [small, oversized, overflowing].map(|file| world.is_acknowledged(device, relay, &file));
    assert_eq!(acknowledged, [true, false, false]);
}

#[test]
fn content_crosses_the_uplink_once_for_mirrored_relays() {
    let mut world = World::new(9);
    let ([device], relay, mirror) = (
        world.add_devices(),
        world.add_node(PartyKind::Relay),
        world.add_node(PartyKind::Relay),
    );
    world.connect(mirror, relay, Shape::new(5000, 30));
    let mut files: Vec<_> = (0..600)
        .map(|index| world.add_file(1 + index % 3, 5000, &[device]))
        .collect();
    // The mirror is still fetching this one when the device offers it.
    files.push(world.add_file(50, 100_000, &[device]));
    let connections =
        [relay, mirror].map(|remote| world.connect(device, remote, Shape::new(500, 600)));
    world.settle(&connections);
    assert!(
        files
            .iter()
            .all(|file| world.is_acknowledged(device, relay, file)
                && world.is_acknowledged(device, mirror, file))
    );
    assert_eq!(
        world.get_progress(device).sent_bytes,
        files.iter().map(|file| file.bytes).sum::<u64>()
    );
}

#[test]
fn upload_fails_over_from_a_silent_relay() {
    let mut world = World::new(10);
    let ([device], relay, mirror) = (
        world.add_devices(),
        world.add_node(PartyKind::Relay),
        world.add_node(PartyKind::Relay),
    );
    let between_relays = world.connect(mirror, relay, Shape::new(1_000_000, 30));
    let file = world.add_file(100, 50_000, &[device]);
    let first = world.connect(device, relay, SHAPE);
    world.run_for(3 * SECOND);
    world.connect(device, mirror, SHAPE);
    world.set_silent(first, true);
    world.set_silent(between_relays, true);
    assert!(world.wait_for_file(mirror, &file) < 20 * SECOND);
}

#[test]
fn peer_takes_what_it_wants_and_is_not_offered_the_rest_again() {
    let mut world = World::new(11);
    let [initiator, responder] = world.add_devices();
    let [wanted, unwanted] = [(); 2].map(|()| world.add_file(3, 5000, &[initiator]));
    world.add_want(responder, &wanted);
    world.sync(initiator, responder, SHAPE);
    assert!(
        world.is_complete(responder, &wanted)
            && !world.is_acknowledged(initiator, responder, &unwanted)
    );
    world.sync(initiator, responder, SHAPE);
    assert!(world.connections[1].ends[0].sent_bytes < 20);
}

#[test]
fn remaining_upload_counts_every_file_and_nothing_that_the_relay_has() {
    for (file_count, block_count, block_bytes) in [(1, 100, 200_000), (5000, 1, 4000)] {
        let mut world = World::new(21);
        let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
        let total_bytes: u64 = (0..file_count)
            .map(|_| world.add_file(block_count, block_bytes, &[device]).bytes)
            .sum();
        for _ in 0..3 {
            let connection = world.connect(device, relay, Shape::new(500, 20));
            let start_bytes = world.get_progress(device).sent_bytes;
            world.wait_until(|world| {
                world.get_progress(device).sent_bytes > start_bytes + total_bytes / 6
            });
            let reported_bytes = world.get_progress(device).upload.transferred_bytes;
            world.wait_until(|world| {
                world.get_progress(device).upload.transferred_bytes > reported_bytes
            });
            let actual = world.get_progress(device).upload.remaining_bytes;
            let expected = total_bytes - world.get_progress(relay).received_bytes;
            assert!(
                actual.abs_diff(expected) < expected / 10,
                "{actual} bytes, expected {expected}"
            );
            world.close(connection);
        }
    }
}

#[test]
fn resumed_upload_knows_its_remainder_from_the_first_request_and_counts_every_sent_byte() {
    let mut world = World::new(23);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    world.add_file(1, 200_000, &[device]);
    let connection = world.connect(device, relay, Shape::new(3, 1000));
    world.wait_until(|world| world.get_progress(relay).download.transferred_bytes > 100_000);
    world.close(connection);
    let connection = world.connect(device, relay, Shape::new(3, 1000));
    world.wait_until(|world| world.get_report(connection).sent_bytes > 0);
    world.run_for(SECOND / 10);
    assert!(world.get_progress(device).upload.remaining_bytes <= 101_000);
    world.settle(&[connection]);
    let sent_bytes = world.get_report(connection).sent_bytes;
    assert_eq!(
        world.get_progress(device).upload.transferred_bytes,
        sent_bytes
    );
}

#[test]
fn remaining_upload_includes_a_stream_that_waits_behind_another() {
    let mut world = World::new(24);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let connection = world.dial(device, relay, Shape::new(3, 1000));
    let mut total_bytes = 0;
    for _ in 0..2 {
        let files = Vec::from_iter((0..50).map(|_| world.add_file(1, 4000, &[device])));
        world.stream_files(connection, 0, &files, 1 << 20);
        total_bytes += files.iter().map(|file| file.bytes).sum::<u64>();
    }
    world.wait_until(|world| world.get_progress(device).offered_bytes > total_bytes / 2);
    let upload = world.get_progress(device).upload;
    assert!(
        upload.transferred_bytes + upload.remaining_bytes >= total_bytes,
        "{upload:?}"
    );
}

#[test]
fn upload_resumes_in_a_round_trip_after_its_process_was_killed() {
    for block_count in [1, 5] {
        let mut world = World::new(22);
        let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
        let file = world.add_file(block_count, 100_000, &[device]);
        let slow = world.connect(device, relay, Shape::new(1, 600));
        world.wait_until(|world| world.get_progress(relay).download.transferred_bytes > 4000);
        world.set_silent(slow, true);
        world.restart(device, None);
        let connection = world.connect(device, relay, Shape::new(1_000_000, 1000));
        // One round trip for the offer and one for the blocks.
        assert_eq!(world.settle(&[connection]).as_secs(), 2);
        assert!(world.is_acknowledged(device, relay, &file));
        assert!(world.get_report(connection).sent_bytes < file.bytes - 4000);
    }
}

#[test]
fn answer_that_a_loss_has_overtaken_does_not_end_the_offers_of_a_root() {
    use gannet_core::ReleasedRoot;
    use rand::RngExt;
    for seed in 0..400 {
        let mut world = World::new(seed);
        world.max_job_delay = SECOND;
        let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
        let files =
            [&[device, relay][..], &[device]].map(|holders| world.add_file(2, 100, holders));
        let state = ReleasedRoot {
            is_approved: false,
            is_purged: true,
        };
        let withdrawn = [(files[1].root, state)].into();
        (world.nodes[relay].storage).apply_releases(REPOSITORY, &withdrawn, &[]);
        world.connect(device, relay, Shape::new(10_000, 20));
        let duration = SECOND.mul_f64(world.rng.random_range(0.0..2.0));
        world.run_for(duration);
        // The relay would have answered `Held` for one file and `Declined` for the other.
        (world.nodes[relay].storage).apply_releases(REPOSITORY, &Default::default(), &[]);
        world.lose_block(relay, REPOSITORY, files[0].list_ids()[0]);
        world.run_for(25 * SECOND);
        let are_complete = files.map(|file| world.is_complete(relay, &file));
        assert_eq!(are_complete, [true; 2], "seed {seed}");
    }
}
