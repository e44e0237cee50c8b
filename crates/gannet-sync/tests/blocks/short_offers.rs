//! Offers by prefix, of roots that the relay usually holds already.

use gannet_core::transfer::BlockStorage;
use gannet_sync::blocks::{PartyKind, message::Message};

use crate::{
    checker::File,
    world::{REPOSITORY, SECOND, Shape, World},
};

const LINK: Shape = Shape::new(1000, 1000);
const DEVICE: usize = 0;
const RELAY: usize = 1;
const FILE_COUNT: usize = 100;

/// Returns a world whose device holds [`FILE_COUNT`] files, of which the relay lacks the first `missing_count`.
fn create_site(missing_count: usize) -> (World, Vec<File>) {
    let mut world = World::new(1);
    world.has_sites = true;
    let nodes = [PartyKind::Device, PartyKind::Relay].map(|kind| world.add_node(kind));
    let add_file = |index| world.add_file(1, 100, &nodes[..=usize::from(index >= missing_count)]);
    let files = (0..FILE_COUNT).map(add_file).collect();
    (world, files)
}

fn count_acknowledged(world: &World, files: &[File]) -> usize {
    (files
        .iter()
        .filter(|file| world.is_acknowledged(DEVICE, RELAY, file)))
    .count()
}

#[test]
fn held_root_costs_five_bytes_and_a_missing_root_is_uploaded() {
    for missing_count in [0, 3] {
        let (mut world, files) = create_site(missing_count);
        let connection = world.connect(DEVICE, RELAY, LINK);
        world.settle(&[connection]);
        assert!(files.iter().all(|file| world.is_complete(RELAY, file)));
        assert_eq!(count_acknowledged(&world, &files), FILE_COUNT);
        let [device, relay] = &world.connections[connection].ends;
        let byte_count = (device.sent_bytes + relay.sent_bytes) as usize;
        assert!(
            byte_count < 5 * FILE_COUNT + 100 + 350 * missing_count,
            "{byte_count} bytes"
        );
    }
}

#[test]
fn receipt_for_other_roots_with_the_same_prefixes_acknowledges_nothing() {
    let (mut world, files) = create_site(FILE_COUNT);
    let connection = world.connect(DEVICE, RELAY, LINK);
    world.close_end(connection, 1);
    world.run_for(SECOND);
    let receipt = Message::ShortReceipt {
        number: 0,
        revision: world.nodes[RELAY].storage.issue_revision().unwrap(),
        digest: [1; 32],
        is_held: vec![true; FILE_COUNT],
    };
    world.inject_message(connection, 1, receipt);
    world.run_for(SECOND);
    assert_eq!(count_acknowledged(&world, &files), 0);
    assert!(world.connections[connection].ends[0].sent_bytes as usize > 32 * FILE_COUNT);
}

#[test]
fn relay_reports_no_root_without_a_grant() {
    let (mut world, files) = create_site(0);
    let connection = world.dial(DEVICE, RELAY, LINK);
    world.grant(connection, 0, REPOSITORY);
    world.settle(&[connection]);
    assert_eq!(count_acknowledged(&world, &files), 0);
    assert_eq!(
        world.get_report(connection).refused_root_count,
        FILE_COUNT as u64
    );
}

/// Returns a world whose relay has acknowledged the returned files.
fn create_synced_site() -> (World, Vec<File>) {
    let (mut world, files) = create_site(0);
    let connection = world.connect(DEVICE, RELAY, LINK);
    world.settle(&[connection]);
    world.close(connection);
    (world, files)
}

/// Runs a sync without content, and returns the bytes that the device sent.
fn run_probe(world: &mut World) -> usize {
    let connection = world.dial(DEVICE, RELAY, LINK);
    world.probe_roots(connection);
    world.settle(&[connection]);
    world.close(connection);
    world.connections[connection].ends[0].sent_bytes as usize
}

#[test]
fn probe_renews_only_held_roots_and_uploads_nothing() {
    let (mut world, files) = create_synced_site();
    world.lose_block(RELAY, REPOSITORY, files[0].root);
    world.run_for(SECOND);
    run_probe(&mut world);
    assert_eq!(count_acknowledged(&world, &files[..1]), 0);
    assert_eq!(count_acknowledged(&world, &files), FILE_COUNT - 1);
    assert!(!world.is_complete(RELAY, &files[0]));
}

#[test]
fn probe_cost_does_not_grow_with_the_upload_backlog() {
    let (mut world, _) = create_synced_site();
    for _ in 0..1000 {
        world.add_file(1, 100, &[DEVICE]);
    }
    let byte_count = run_probe(&mut world);
    assert!((1024..1200).contains(&byte_count), "{byte_count} bytes");
}

#[test]
fn probe_is_repeated_in_halves_after_a_digest_mismatch() {
    let (mut world, _) = create_synced_site();
    let files = Vec::from_iter((0..8).map(|_| world.add_file(1, 100, &[DEVICE, RELAY])));
    let connection = world.dial(DEVICE, RELAY, LINK);
    world.run_for(SECOND);
    world.close_end(connection, 1);
    world.probe_roots(connection);
    world.run_for(SECOND);
    let sent_bytes = world.connections[connection].ends[0].sent_bytes;
    let receipt = Message::ShortReceipt {
        number: 0,
        revision: world.nodes[RELAY].storage.issue_revision().unwrap(),
        digest: [1; 32],
        is_held: vec![true; files.len()],
    };
    world.inject_message(connection, 1, receipt);
    world.run_for(SECOND);
    assert_eq!(count_acknowledged(&world, &files), 0);
    // Two `ShortOffer`s of four prefixes each, where an `Offer` would take over 256 bytes.
    let byte_count = world.connections[connection].ends[0].sent_bytes - sent_bytes;
    assert!((96..128).contains(&byte_count), "{byte_count} bytes");
}
