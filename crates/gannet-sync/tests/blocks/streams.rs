//! Streams of the blocks that follow operations, and delta chains. Time is virtual, and a round trip is 1 s.

use std::slice;

use gannet_core::{BlockId, codec::Writer, transfer::BlockStorage};
use gannet_memory::MemoryStorage;
use gannet_sync::blocks::{
    PartyKind,
    limits::MAX_STREAM_BYTES,
    message::{Message, StreamHeader},
};

use crate::{
    checker::{File, generate_payload},
    world::{REPOSITORY, SECOND, Shape, World},
};

const LINK: Shape = Shape::new(1_000_000, 1000);
const DEVICE: usize = 0;
const RELAY: usize = 1;

/// Returns a world whose device and relay hold a file, and `edit_count` later versions that `editor` holds.
fn create_edits(editor: usize, edit_count: usize, delta_bytes: usize) -> (World, Vec<File>) {
    let mut world = World::new(1);
    world.add_node(PartyKind::Device);
    world.add_node(PartyKind::Relay);
    let mut file = world.add_file(8, 100_000, &[DEVICE]);
    world.sync(DEVICE, RELAY, LINK);
    let mut edits = Vec::new();
    for _ in 0..edit_count {
        file = file.append_delta(&generate_payload(&mut world.rng, delta_bytes));
        edits.push(world.insert_file(file.clone(), &[editor]));
    }
    (world, edits)
}

/// Runs a sync whose exchange delivers `sent` and makes the device want `wanted`. Returns its round
/// trips, and the bytes that the relay sent.
fn download_files(
    world: &mut World,
    sent: &[File],
    wanted: &[File],
    budget_bytes: usize,
) -> (u64, u64) {
    let connection = world.dial(DEVICE, RELAY, LINK);
    world.run_for(SECOND / 2);
    world.grant(connection, 1, REPOSITORY);
    if budget_bytes > 0 {
        world.stream_files(connection, 1, sent, budget_bytes);
    }
    world.run_for(SECOND / 2);
    wanted.iter().for_each(|file| world.add_want(DEVICE, file));
    world.grant(connection, 0, REPOSITORY);
    let round_trip_count = 1 + world.settle(&[connection]).as_secs();
    for file in wanted {
        assert!(world.is_complete(DEVICE, file) && world.is_acknowledged(DEVICE, RELAY, file));
    }
    (
        round_trip_count,
        world.connections[connection].ends[1].sent_bytes,
    )
}

/// Runs a sync whose exchange pushes `sent`, and returns its round trips and its connection.
fn upload_files(world: &mut World, sent: &[File]) -> (u64, usize) {
    let connection = world.dial(DEVICE, RELAY, LINK);
    world.grant(connection, 1, REPOSITORY);
    world.stream_files(connection, 0, sent, MAX_STREAM_BYTES);
    // The answers overtake `Done`.
    world.run_for(SECOND * 12 / 10);
    world.grant(connection, 0, REPOSITORY);
    let elapsed = SECOND * 12 / 10 + world.settle(&[connection]);
    for file in sent {
        assert!(world.is_complete(RELAY, file) && world.is_acknowledged(DEVICE, RELAY, file));
    }
    (elapsed.as_secs(), connection)
}

#[test]
fn upload_takes_one_round_trip_if_it_is_small_and_two_otherwise() {
    for (edit_count, delta_bytes, expected) in
        [(1, 500, 1), (20, 2000, 1), (240, 2000, 1), (1, 200_000, 2)]
    {
        let (mut world, edits) = create_edits(DEVICE, edit_count, delta_bytes);
        let (round_trip_count, connection) = upload_files(&mut world, &edits);
        assert_eq!(
            round_trip_count, expected,
            "{edit_count} edits of {delta_bytes} bytes"
        );
        let [sent_bytes, answer_bytes] =
            (world.connections[connection].ends.each_ref()).map(|end| end.sent_bytes as usize);
        assert!(
            sent_bytes < edit_count * (delta_bytes * 101 / 100 + 45) + 150,
            "{sent_bytes}"
        );
        assert!(answer_bytes < 300, "{answer_bytes}");
    }
}

#[test]
fn upload_sends_current_versions_before_superseded_ones() {
    let (mut world, mut sent) = create_edits(DEVICE, 10, 5000);
    let current = world.files[0].append_delta(&[7; 6000]);
    sent.push(world.insert_file(current.clone(), &[DEVICE]));
    let connection = world.connect(DEVICE, RELAY, Shape::new(80, 100));
    world.stream_files(connection, 0, &sent, MAX_STREAM_BYTES);
    world.wait_for_file(RELAY, &current);
    assert!(!world.is_complete(RELAY, &sent[0]));
    world.settle(&[connection]);
    assert!(
        sent.iter()
            .all(|file| world.is_acknowledged(DEVICE, RELAY, file))
    );
    assert!(world.get_report(connection).sent_bytes < 57_000);
}

#[test]
fn download_streams_the_newest_version_of_each_log() {
    let (mut world, mut sent) = create_edits(RELAY, 2, 5000);
    // Log 1 edits the first new version, log 2 edits the old one twice, and log 0 continues its own.
    let (old, first) = (world.files[0].clone(), sent[0].clone());
    for (branch, base, byte_count) in [(1, &first, 100), (2, &old, 50_000), (2, &old, 200)] {
        let file = base.append_delta(&generate_payload(&mut world.rng, byte_count));
        world.branches.insert(file.root, branch);
        sent.insert(sent.len() - 1, world.insert_file(file, &[RELAY]));
    }
    let heads = [1, 3, 4].map(|index| sent[index].clone());
    let (round_trip_count, sent_bytes) =
        download_files(&mut world, &sent, &heads, MAX_STREAM_BYTES);
    assert_eq!(round_trip_count, 1);
    assert!(sent_bytes < 12_000, "{sent_bytes}");
}

#[test]
fn version_with_a_new_base_takes_two_round_trips() {
    for editor in [DEVICE, RELAY] {
        let (mut world, _) = create_edits(editor, 0, 0);
        let file = world.add_file(4, 100_000, &[]).append_delta(&[7; 500]);
        let files = [world.insert_file(file, &[editor])];
        let round_trip_count = match editor {
            DEVICE => upload_files(&mut world, &files).0,
            _ => download_files(&mut world, &files, &files, MAX_STREAM_BYTES).0,
        };
        assert_eq!(round_trip_count, 2, "editor {editor}");
    }
}

#[test]
fn streamed_delta_whose_base_the_relay_lacks_is_offered_again() {
    let (mut world, edits) = create_edits(DEVICE, 3, 100);
    upload_files(&mut world, &edits[2..]);
    assert!(world.is_complete(RELAY, &edits[1]));
}

#[test]
fn streamed_root_whose_receipt_precedes_a_reported_loss_is_offered_again() {
    let (mut world, _) = create_edits(DEVICE, 0, 0);
    world.restart(RELAY, Some(&MemoryStorage::new(2)));
    let file = world.add_file(1, 5000, &[DEVICE]);
    let connection = world.dial(DEVICE, RELAY, LINK);
    world.grant(connection, 1, REPOSITORY);
    // The session lane, which carries streams, can overtake the blocks lane.
    world.connections[connection].check_delay = SECOND / 2;
    world.stream_files(connection, 0, slice::from_ref(&file), MAX_STREAM_BYTES);
    world.run_for(SECOND * 12 / 10);
    world.grant(connection, 0, REPOSITORY);
    world.settle(&[connection]);
    assert!(world.is_complete(RELAY, &file));
    assert!(world.is_acknowledged(DEVICE, RELAY, &file));
}

#[test]
fn stream_to_a_relay_that_never_answers_does_not_delay_the_offer_to_another() {
    let (mut world, sent) = create_edits(DEVICE, 1, 500);
    let dead_relay = world.add_node(PartyKind::Relay);
    let dead_connection = world.dial(DEVICE, dead_relay, LINK);
    world.set_silent(dead_connection, true);
    world.stream_files(dead_connection, 0, &sent, MAX_STREAM_BYTES);
    world.run_for(SECOND);
    world.connect(DEVICE, RELAY, LINK);
    assert!(world.wait_for_file(RELAY, &sent[0]) < 5 * SECOND);
}

#[test]
fn content_that_follows_its_operation_reaches_a_connected_member_unasked() {
    let (mut world, edits) = create_edits(DEVICE, 2, 500);
    let [reader] = world.add_devices();
    world.insert_file(world.files[0].clone(), &[reader]);
    let connection = world.connect(reader, RELAY, LINK);
    world.settle(&[connection]);
    world.stream_files(connection, 1, &edits, MAX_STREAM_BYTES);
    world.run_for(5 * SECOND);
    assert!(!world.nodes[reader].engine.is_receiving(&REPOSITORY));
    let sent_bytes = world.connections[connection].ends[0].sent_bytes;
    let upload = world.connect(DEVICE, RELAY, LINK);
    world.stream_files(upload, 0, &edits, MAX_STREAM_BYTES);
    assert_eq!(world.wait_for_file(reader, &edits[1]).as_secs(), 1);
    world.settle(&[connection]);
    assert!(world.is_acknowledged(reader, RELAY, &edits[1]));
    assert_eq!(world.connections[connection].ends[0].sent_bytes, sent_bytes);
}

#[test]
fn late_root_is_not_requested_when_holdings_overtakes_its_stream() {
    let (mut world, _) = create_edits(DEVICE, 0, 0);
    let files = [(); 3].map(|()| world.add_file(1, 20_000, &[]));
    let connection = world.connect(DEVICE, RELAY, Shape::new(80, 100));
    world.stream_files(connection, 1, &files, MAX_STREAM_BYTES);
    for file in &files {
        world.run_for(SECOND / 4);
        world.add_want(DEVICE, file);
        world.insert_file(file.clone(), &[RELAY]);
    }
    world.settle(&[connection]);
    assert!(files.iter().all(|file| world.is_complete(DEVICE, file)));
    assert_eq!(world.connections[connection].ends[0].requested_count, 0);
}

#[test]
fn late_root_that_no_stream_brings_is_requested_after_one_round_trip() {
    let (mut world, _) = create_edits(DEVICE, 0, 0);
    // The second version supersedes the first.
    let files = [1, 2].map(|byte| world.files[0].append_delta(&[byte; 100]));
    let connection = world.connect(DEVICE, RELAY, LINK);
    world.stream_files(connection, 1, &files, MAX_STREAM_BYTES);
    world.run_for(SECOND);
    for file in &files {
        world.insert_file(file.clone(), &[]);
        let storage = &world.nodes[RELAY].storage;
        storage.add_block(REPOSITORY, file.blocks.last().unwrap());
        assert!(storage.add_root(REPOSITORY, file.root));
    }
    world.add_want(DEVICE, &files[0]);
    assert_eq!(world.wait_for_file(DEVICE, &files[0]).as_secs(), 2);
}

#[test]
fn root_that_one_device_streams_is_requested_from_another_only_if_that_stream_pauses() {
    for is_cut in [false, true] {
        let (mut world, edits) = create_edits(DEVICE, 1, 20_000);
        let [neighbor] = world.add_devices();
        world.insert_file(edits[0].clone(), &[neighbor]);
        let upload = world.connect(DEVICE, RELAY, Shape::new(22, 100));
        world.stream_files(upload, 0, &edits, MAX_STREAM_BYTES);
        world.run_for(SECOND);
        world.set_silent(upload, is_cut);
        let report = world.sync(neighbor, RELAY, Shape::new(1000, 100));
        assert!(world.is_acknowledged(neighbor, RELAY, &edits[0]));
        assert_eq!(report.sent_bytes > 0, is_cut);
    }
}

#[test]
fn many_small_deltas_of_a_large_file_share_one_window() {
    let (mut world, edits) = create_edits(DEVICE, 200, 100);
    let connection = world.connect(DEVICE, RELAY, LINK);
    assert_eq!(world.settle(&[connection]).as_secs(), 4);
    assert!(world.is_acknowledged(DEVICE, RELAY, &edits[199]));
}

#[test]
fn missed_chain_costs_its_own_bytes_and_one_round_trip() {
    for (edit_count, delta_bytes, expected) in [(1, 500, 1), (128, 100, 1), (128, 5000, 1)] {
        let (mut world, edits) = create_edits(RELAY, edit_count, delta_bytes);
        let (round_trip_count, sent_bytes) = download_files(
            &mut world,
            &edits,
            &edits[edit_count - 1..],
            MAX_STREAM_BYTES,
        );
        assert_eq!(
            round_trip_count, expected,
            "{edit_count} edits of {delta_bytes} bytes"
        );
        assert!(
            (sent_bytes as usize) < edit_count * (delta_bytes + 100) + 100,
            "{sent_bytes}"
        );
    }
}

#[test]
fn chain_without_a_stream_is_listed_instead_of_walked() {
    let (mut world, edits) = create_edits(RELAY, 100, 100);
    assert_eq!(download_files(&mut world, &edits, &edits[99..], 0).0, 4);
}

#[test]
fn listed_chain_is_requested_in_order_when_a_peer_holds_a_part_of_it() {
    let (mut world, edits) = create_edits(RELAY, 30, 100);
    let [peer] = world.add_devices();
    (world.nodes[peer].storage).add_block(REPOSITORY, edits[29].blocks.last().unwrap());
    world.connect(DEVICE, peer, Shape::new(50_000, 4));
    assert_eq!(download_files(&mut world, &[], &edits[29..], 0).0, 4);
}

#[test]
fn listed_chain_is_fetched_from_a_relay_whose_recheck_is_pending() {
    let (mut world, edits) = create_edits(RELAY, 20, 100);
    // Until the recheck, the relay is a partial holder, which is asked for blocks in the order of their ids.
    let unrelated = world.add_file(1, 5000, &[RELAY]);
    (world.nodes[RELAY].storage).lose_block(REPOSITORY, unrelated.root);
    // This device offers nothing, so no write of the relay starts the recheck.
    let [reader] = world.add_devices();
    world.add_want(reader, &edits[19]);
    world.sync(reader, RELAY, LINK);
    assert!(world.is_complete(reader, &edits[19]));
    assert!(world.is_acknowledged(reader, RELAY, &edits[19]));
}

#[test]
fn budget_goes_to_small_current_versions() {
    let (mut world, mut sent) = create_edits(RELAY, 1, 100);
    let current = world.files[0].append_delta(&[7; 3000]);
    sent.push(world.insert_file(current.clone(), &[RELAY]));
    let [small, large] = [1000, 4500].map(|bytes| world.add_file(1, bytes, &[RELAY]));
    sent.extend([small.clone(), large]);
    let (round_trip_count, _) = download_files(&mut world, &sent, &[current], 5000);
    assert_eq!(round_trip_count, 1);
    let streamed_bytes = world.get_progress(RELAY).sent_bytes;
    assert!((4000..4100).contains(&streamed_bytes), "{streamed_bytes}");
    assert!(world.is_complete(DEVICE, &small) && !world.is_complete(DEVICE, &sent[0]));
}

#[test]
fn false_chain_and_false_stream_store_nothing_and_do_not_stop_the_fetch() {
    let (mut world, edits) = create_edits(RELAY, 3, 100);
    let unrelated = world.add_file(1, 1000, &[RELAY]);
    let (repository, root) = (REPOSITORY, edits[2].root);
    let connection = world.connect(DEVICE, RELAY, LINK);
    world.stream_files(connection, 1, &edits, 1);
    world.add_want(DEVICE, &edits[2]);
    world.run_for(SECOND * 3 / 2);
    // A version that no operation names, and a named one with a block that is not below it.
    let (mut payload, foreign) = (Vec::new(), &unrelated.blocks[0]);
    for (block, is_last) in [
        (foreign, 1),
        (edits[2].blocks.last().unwrap(), 0),
        (foreign, 1),
    ] {
        payload.write_varint(2 * block.as_bytes().len() as u64 + is_last);
        payload.write_raw(block.as_bytes());
    }
    let header = StreamHeader {
        repository,
        announcement_count: 0,
        is_offer: false,
        payload_bytes: payload.len(),
        revision: None,
        listed: Vec::new(),
        classes: Vec::new(),
    };
    let bases = vec![(BlockId([9; 32]), 100), (unrelated.root, 100)];
    for message in [
        Message::Chain {
            repository,
            root,
            bases,
        },
        Message::Stream(header),
        Message::StreamData {
            piece: payload.into(),
        },
    ] {
        world.inject_message(connection, 1, message);
    }
    world.settle(&[connection]);
    assert!(world.is_complete(DEVICE, &edits[2]));
    assert!(world.get_report(connection).received_bytes > 3000);
    assert_eq!(
        world.nodes[DEVICE]
            .storage
            .read_block(&REPOSITORY, &unrelated.root),
        Ok(None)
    );
}

#[test]
fn stream_is_neither_stored_nor_sent_without_a_grant() {
    for (editor, side) in [(DEVICE, 0), (RELAY, 1)] {
        let (mut world, edits) = create_edits(editor, 1, 5000);
        let connection = world.dial(DEVICE, RELAY, LINK);
        world.stream_files(connection, side, &edits, MAX_STREAM_BYTES);
        world.settle(&[connection]);
        world.run_for(5 * SECOND);
        assert_eq!(
            world.nodes[1 - editor]
                .storage
                .read_block(&REPOSITORY, &edits[0].root),
            Ok(None)
        );
        assert!(world.connections[connection].ends[1].sent_bytes < 100);
    }
}

#[test]
fn small_upload_is_not_paused() {
    let (mut world, _) = create_edits(DEVICE, 0, 0);
    let file = world.add_file(1, 200_000, &[DEVICE]);
    let connection = world.connect(DEVICE, RELAY, LINK);
    world.set_upload_paused(connection, true);
    assert!(world.wait_for_file(RELAY, &file) < 5 * SECOND);
}

#[test]
fn paused_upload_sends_no_requested_block_until_it_resumes() {
    let (mut world, edits) = create_edits(DEVICE, 1, 200_000);
    let connection = world.connect(DEVICE, RELAY, LINK);
    world.set_upload_paused(connection, true);
    world.run_for(15 * SECOND);
    assert_eq!(world.get_report(connection).sent_bytes, 0);
    world.set_upload_paused(connection, false);
    assert_eq!(world.settle(&[connection]).as_secs(), 1);
    assert!(world.is_acknowledged(DEVICE, RELAY, &edits[0]));
}

#[test]
fn delta_of_a_large_file_goes_before_a_smaller_new_file() {
    for (side, receiver) in [(DEVICE, RELAY), (RELAY, DEVICE)] {
        let (mut world, edits) = create_edits(side, 1, 100_000);
        let files = [edits[0].clone(), world.add_file(1, 500_000, &[side])];
        files.iter().for_each(|file| world.add_want(DEVICE, file));
        let connection = world.connect(DEVICE, RELAY, Shape::new(1000, 100));
        world.max_job_delay = std::time::Duration::ZERO;
        world.stream_files(connection, side, &files, MAX_STREAM_BYTES);
        assert!(world.wait_for_file(receiver, &files[0]) < 2 * SECOND);
    }
}
