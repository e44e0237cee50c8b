//! Wants that a relay lacks.

use gannet_sync::blocks::PartyKind;

use crate::{
    checker::File,
    world::{SECOND, Shape, World},
};

const SHAPE: Shape = Shape::new(10_000, 100);

/// Returns a device that has asked a relay for files that it lacks, that relay, and the files.
fn create_waiting_device(world: &mut World, file_count: usize) -> (usize, usize, Vec<File>) {
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let files = Vec::from_iter((0..file_count).map(|_| world.add_file(1, 100, &[])));
    for file in &files {
        (world.nodes[device].storage).add_want(file.repository, file.root, file.bytes);
    }
    world.sync(device, relay, SHAPE);
    (device, relay, files)
}

fn count_last_bytes(world: &World) -> u64 {
    let ends = world.connections.last().unwrap().ends.iter();
    ends.map(|end| end.sent_bytes).sum()
}

#[test]
fn waiting_files_cost_no_bytes_and_arrive_in_a_later_sync_or_an_open_connection() {
    let mut world = World::new(1);
    let (device, relay, files) = create_waiting_device(&mut world, 10_240);
    world.sync(device, relay, SHAPE);
    assert!(
        count_last_bytes(&world) < 3000,
        "{}",
        count_last_bytes(&world)
    );

    world.insert_file(files[77].clone(), &[relay]);
    world.sync(device, relay, SHAPE);
    assert!(world.is_complete(device, &files[77]));

    world.connect(device, relay, SHAPE);
    for file in [&files[0], &files[9000]] {
        world.run_for(SECOND);
        world.insert_file(file.clone(), &[relay]);
        assert!(world.wait_for_file(device, file) < SECOND);
    }
    assert!(
        count_last_bytes(&world) < 9000,
        "{}",
        count_last_bytes(&world)
    );
}

#[test]
fn watched_file_arrives_after_the_relay_was_rolled_back() {
    let mut world = World::new(2);
    let (device, relay, files) = create_waiting_device(&mut world, 100);
    let backup = world.nodes[relay].storage.fork(0);
    for file in &files[..3] {
        world.insert_file(file.clone(), &[relay]);
    }
    world.sync(device, relay, SHAPE);
    world.restart(relay, Some(&backup));
    for file in &files[3..9] {
        world.insert_file(file.clone(), &[relay]);
    }
    world.sync(device, relay, SHAPE);
    assert!(
        files[..9]
            .iter()
            .all(|file| world.is_complete(device, file))
    );
}

#[test]
fn files_that_complete_during_queries_and_cuts_all_arrive() {
    use rand::RngExt;
    for seed in 0..30 {
        let mut world = World::new(seed);
        world.max_job_delay = SECOND / 20;
        let (device, relay, mut files) = create_waiting_device(&mut world, 40);
        let mut connection = world.connect(device, relay, SHAPE);
        let mut arrived = Vec::new();
        for _ in 0..40 {
            match world.rng.random_range(0..8) {
                0 => {
                    world.close(connection);
                    connection = world.connect(device, relay, SHAPE);
                }
                1 => {
                    files.extend((0..40).map(|_| world.add_file(1, 100, &[])));
                    (files.iter().rev().take(40)).for_each(|file| world.add_want(device, file));
                }
                _ => arrived.extend(files.pop().map(|file| world.insert_file(file, &[relay]))),
            }
            let duration = SECOND / 1000 * world.rng.random_range(0..150);
            world.run_for(duration);
        }
        world.run_for(10 * SECOND);
        assert!(
            arrived.iter().all(|file| world.is_complete(device, file)),
            "seed {seed}"
        );
    }
}
