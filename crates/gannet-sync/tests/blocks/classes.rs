//! The order of classes, holds, the budget's reserve, and files that keep changing.

use gannet_core::TransferClass::{self, Document, First, Media, Superseded};
use gannet_sync::blocks::PartyKind;

use crate::{
    checker::{File, generate_payload},
    world::{OTHER_REPOSITORY, REPOSITORY, SECOND, Shape, World},
};

const SHAPE: Shape = Shape::new(512, 600);
const BLOCK_BYTES: usize = 200_000;

fn create_world(seed: u64) -> (World, usize, usize) {
    let mut world = World::new(seed);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    (world, device, relay)
}

/// Creates a file that `holder` sends, or else that `device` wants, in `class`.
fn add_file(
    world: &mut World,
    [holder, device]: [usize; 2],
    block_count: usize,
    class: TransferClass,
) -> File {
    let file = world.add_file(block_count, BLOCK_BYTES, &[]);
    world.set_class(device, &file, Some(class));
    world.insert_file(file.clone(), &[holder]);
    world.replace_want(device, &file, class, None);
    file
}

#[test]
fn save_in_another_repository_overtakes_requested_photographs_and_no_byte_is_sent_twice() {
    for is_upload in [true, false] {
        let durations = [0, 5].map(|photograph_count| {
            let (mut world, device, relay) = create_world(1);
            let [holder, receiver] = if is_upload {
                [device, relay]
            } else {
                [relay, device]
            };
            for _ in 0..photograph_count {
                add_file(&mut world, [holder, device], 10, Media);
            }
            let connection = world.connect(device, relay, SHAPE);
            (0..2).for_each(|side| world.grant(connection, 1 - side, OTHER_REPOSITORY));
            world.run_for(3 * SECOND);
            let payloads = vec![generate_payload(&mut world.rng, BLOCK_BYTES)];
            let save = world.insert_file(
                File::from_payloads(OTHER_REPOSITORY, payloads, 2),
                &[holder],
            );
            world.add_want(device, &save);
            let duration = world.wait_for_file(receiver, &save);
            world.settle(&[connection]);
            assert_eq!(world.get_progress(receiver).wasted_bytes, 0);
            duration
        });
        assert!(
            durations[1] < durations[0] + SHAPE.round_trip,
            "{durations:?}"
        );
    }
}

#[test]
fn yielded_upload_sends_its_own_work_and_no_media() {
    let (mut world, device, relay) = create_world(1);
    let photograph = add_file(&mut world, [device; 2], 10, Media);
    let connection = world.connect(device, relay, SHAPE);
    world.run_for(3 * SECOND);
    assert_eq!(world.get_upload_state(connection), Default::default());
    world.set_upload_yielded(connection, true);
    let sent_bytes = world.get_report(connection).sent_bytes;
    world.run_for(15 * SECOND);
    assert_eq!(world.get_report(connection).sent_bytes, sent_bytes);

    let document = add_file(&mut world, [device; 2], 1, Document);
    world.wait_until(|world| world.get_upload_state(connection).is_sending_work);
    world.wait_for_file(relay, &document);
    world.run_for(60 * SECOND);
    assert_eq!(world.get_upload_state(connection), Default::default());
    assert!(!world.is_complete(relay, &photograph));
    world.set_upload_yielded(connection, false);
    world.wait_for_file(relay, &photograph);
}

#[test]
fn report_precedes_300_smaller_photographs_and_ends_the_work() {
    for is_upload in [true, false] {
        let (mut world, device, relay) = create_world(2);
        let [holder, receiver] = if is_upload {
            [device, relay]
        } else {
            [relay, device]
        };
        let photographs =
            Vec::from_iter((0..300).map(|_| add_file(&mut world, [holder, device], 1, Media)));
        let report = add_file(&mut world, [holder, device], 20, Document);
        let connection = world.connect(device, relay, SHAPE);
        let duration = world.wait_until(|world| world.has_transferred_work(connection));
        world.run_for(SECOND / 100);
        assert!(world.is_complete(receiver, &report));
        assert!(
            duration.as_secs() < report.bytes / SHAPE.rate + 6,
            "{duration:?}"
        );

        let marked = &photographs[299];
        world.set_class(device, marked, Some(First));
        world.replace_want(device, marked, First, None);
        assert!(world.wait_for_file(receiver, marked) < 6 * SECOND);
    }
}

#[test]
fn marked_file_whose_blocks_are_all_requested_overtakes_earlier_requests() {
    for is_upload in [true, false] {
        let (mut world, device, relay) = create_world(8);
        let [holder, receiver] = match is_upload {
            true => [device, relay],
            false => [relay, device],
        };
        let photographs =
            [1, 1, 1, 1, 2].map(|count| add_file(&mut world, [holder, device], count, Media));
        world.connect(device, relay, SHAPE);
        world.run_for(4 * SECOND);
        let count_complete = |world: &World| {
            let files = photographs.iter();
            files
                .filter(|file| world.is_complete(receiver, file))
                .count()
        };
        let initial_count = count_complete(&world);
        world.set_class(device, &photographs[4], Some(First));
        world.replace_want(device, &photographs[4], First, None);
        world.wait_for_file(receiver, &photographs[4]);
        // The photograph that was arriving may end before the `Cancel` takes effect.
        assert!(count_complete(&world) <= initial_count + 2, "{is_upload}");
    }
}

#[test]
fn hold_stops_an_upload_that_is_under_way_and_its_end_resumes_it() {
    let (mut world, device, relay) = create_world(3);
    let video = add_file(&mut world, [device; 2], 30, Media);
    let connection = world.connect(device, relay, SHAPE);
    world.run_for(20 * SECOND);
    world.set_class(device, &video, None);
    assert!(world.settle(&[connection]) < 3 * SHAPE.round_trip);
    assert_eq!(world.get_report(connection).refused_root_count, 0);
    assert!(!world.is_acknowledged(device, relay, &video));

    world.set_class(device, &video, Some(Media));
    world.settle(&[connection]);
    assert!(world.is_acknowledged(device, relay, &video));
    assert!(world.get_report(connection).sent_bytes < video.bytes + 2 * SHAPE.rate);
}

#[test]
fn reserve_of_a_budget_carries_documents_and_no_media() {
    for is_upload in [true, false] {
        let (mut world, device, relay) = create_world(4);
        let [holder, receiver] = if is_upload {
            [device, relay]
        } else {
            [relay, device]
        };
        let files = [Media, TransferClass::Requested, First, Document]
            .map(|class| add_file(&mut world, [holder, device], 6, class));
        let connection = world.dial(device, relay, SHAPE);
        world.restrict_to_reserve(connection);
        (0..2).for_each(|side| world.grant(connection, 1 - side, REPOSITORY));
        world.settle(&[connection]);
        assert_eq!(
            files.map(|file| world.is_complete(receiver, &file)),
            [false, false, true, true]
        );
        assert!(world.get_report(connection).awaits_budget);
    }
}

#[test]
fn superseded_version_that_a_cut_interrupted_finishes_first_and_the_next_is_skipped() {
    let (mut world, device, relay) = create_world(5);
    let first = add_file(&mut world, [device; 2], 10, Media);
    let connection = world.connect(device, relay, SHAPE);
    world.run_for(20 * SECOND);
    world.close(connection);
    world.set_class(device, &first, Some(Superseded));
    let [skipped, newest] =
        [Superseded, Media].map(|class| add_file(&mut world, [device; 2], 10, class));
    world.connect(device, relay, SHAPE);
    assert!(world.wait_for_file(relay, &first) < 18 * SECOND);
    world.wait_for_file(relay, &newest);
    assert!(!world.is_complete(relay, &skipped));
}

#[test]
fn newest_available_version_stands_in_for_one_that_the_relay_lacks() {
    let (mut world, device, relay) = create_world(6);
    let [oldest, older] = [(); 2].map(|()| world.add_file(3, BLOCK_BYTES, &[relay]));
    let newest = world.add_file(3, BLOCK_BYTES, &[]);
    world.replace_want(device, &newest, Media, None);
    world.replace_want(device, &older, Media, Some(&newest));
    world.replace_want(device, &oldest, Media, Some(&older));
    let report = world.sync(device, relay, SHAPE);
    assert!(world.is_complete(device, &older));
    assert_eq!(report.received_bytes, older.bytes);
}

#[test]
fn photograph_arrives_although_documents_keep_the_link_full() {
    let (mut world, device, relay) = create_world(7);
    let photograph = add_file(&mut world, [device; 2], 1, Media);
    let documents =
        Vec::from_iter((0..15).map(|_| add_file(&mut world, [device; 2], 10, Document)));
    world.connect(device, relay, Shape::new(10_000, 50));
    world.wait_for_file(relay, &photograph);
    let count = documents
        .iter()
        .filter(|file| world.is_complete(relay, file))
        .count();
    assert!((3..12).contains(&count), "{count}");
}
