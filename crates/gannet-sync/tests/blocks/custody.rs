//! Released roots, holders that fail to serve, and uploads under a quota.

use gannet_core::transfer::{BlockStorage, Quota};
use gannet_memory::MemoryStorage;
use gannet_sync::blocks::{OfferResult, PartyKind};

use crate::world::{Behavior, REPOSITORY, SECOND, Shape, World};

const SHAPE: Shape = Shape::new(10_000, 600);

#[test]
fn released_root_is_acknowledged_only_while_the_relay_holds_it() {
    let mut world = World::new(1);
    let ([author, reader], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let file = world.add_file(20, 5000, &[author, reader, relay]);
    (world.nodes[reader].storage).release_root(REPOSITORY, file.root, &file.list_ids());
    let sync_reader = |world: &mut World| {
        let report = world.sync(reader, relay, SHAPE);
        assert_eq!(
            report.refused_root_count + report.sent_bytes + report.received_bytes,
            0
        );
        world.is_acknowledged(reader, relay, &file)
    };
    assert!(sync_reader(&mut world));
    world.restart(relay, Some(&MemoryStorage::default()));
    assert!(!sync_reader(&mut world));
    world.sync(author, relay, SHAPE);
    assert!(sync_reader(&mut world));
}

#[test]
fn released_root_is_acknowledged_while_a_recheck_of_the_relay_is_due() {
    let mut world = World::new(1);
    let ([reader], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let file = world.add_file(20, 5000, &[reader, relay]);
    let other = world.add_file(1, 5000, &[relay]);
    (world.nodes[reader].storage).release_root(REPOSITORY, file.root, &file.list_ids());
    world.connect(reader, relay, SHAPE);
    (world.nodes[relay].storage).lose_block(REPOSITORY, other.root);
    world.wait_until(|world| world.is_acknowledged(reader, relay, &file));
}

#[test]
fn relay_that_fails_to_serve_a_root_stops_counting_as_its_holder() {
    let mut world = World::new(2);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let kept = world.add_file(3, 5000, &[device]);
    world.sync(device, relay, SHAPE);
    let requested = world.add_file(3, 5000, &[relay]);
    world.add_want(device, &requested);
    world.nodes[relay].behavior = Behavior::Corrupt {
        delay: 0,
        period: 1,
    };
    world.connect(device, relay, SHAPE);
    assert!(world.wait_until(|world| !world.is_acknowledged(device, relay, &kept)) < 5 * SECOND);
    world.wait_until(|world| world.is_acknowledged(device, relay, &kept));
}

#[test]
fn root_that_exceeds_the_free_quota_is_refused_before_its_data_is_sent() {
    for (block_count, block_bytes) in [(1, 60_000), (12, 5000), (3000, 20)] {
        let mut world = World::new(3);
        let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
        let [stored, refused] =
            [relay, device].map(|holder| world.add_file(block_count, block_bytes, &[holder]));
        world.nodes[relay].storage.set_quota(Quota {
            repository_bytes: Some(stored.bytes + refused.bytes * 9 / 10),
            total_bytes: None,
        });
        let report = world.sync(device, relay, SHAPE);
        let usage = world.nodes[relay].storage.get_usage(&REPOSITORY).unwrap();
        assert_eq!(report.refusal, Some(OfferResult::QuotaExceeded));
        assert!(usage.repository_bytes - stored.bytes <= refused.bytes - 60_000);
        if block_count < 256 {
            assert_eq!(world.sync(device, relay, SHAPE).sent_bytes, 0);
        }
        let small = world.add_file(1, 5000, &[device]);
        world.sync(device, relay, SHAPE);
        assert!(world.is_acknowledged(device, relay, &small));
    }
}

#[test]
fn relay_that_acknowledges_a_root_and_withholds_it_is_offered_every_root_again() {
    let mut world = World::new(4);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let kept = world.add_file(3, 5000, &[device]);
    world.sync(device, relay, SHAPE);
    assert!(world.is_acknowledged(device, relay, &kept));
    let requested = world.add_file(3, 5000, &[relay]);
    world.add_want(device, &requested);
    world.nodes[relay].behavior = Behavior::Withholds;
    let connection = world.connect(device, relay, SHAPE);
    assert!(world.wait_until(|world| !world.is_acknowledged(device, relay, &kept)) < 5 * SECOND);
    world.settle(&[connection]);
    assert!(world.is_acknowledged(device, relay, &kept));
    assert!(!world.is_acknowledged(device, relay, &requested));
}
