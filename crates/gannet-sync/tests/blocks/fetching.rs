//! Scheduling. Times are simulated, so the bounds on them are deterministic.

use std::time::Duration;

use gannet_core::transfer::BlockStorage;
use gannet_sync::blocks::PartyKind;
use rand::RngExt;

use crate::{
    checker::{File, generate_payload},
    world::{Behavior, REPOSITORY, SECOND, Shape, World},
};

const FAST: Shape = Shape::new(100_000, 20);
const BLOCK_BYTES: usize = 256 << 10;

fn compute_utilization(bytes: u64, rate: u64, elapsed: Duration) -> f64 {
    let utilization = bytes as f64 / rate as f64 / elapsed.as_secs_f64();
    println!("utilization {utilization:.3} in {elapsed:?}");
    utilization
}

fn assert_faster(elapsed: Duration, bound: Duration) {
    println!("elapsed {elapsed:?}");
    assert!(elapsed < bound);
}

#[test]
fn window_grows_to_fill_a_long_fast_link() {
    let mut world = World::new(13);
    let [fetcher, holder] = world.add_devices();
    let file = world.add_file(800, BLOCK_BYTES, &[holder]);
    world.add_want(fetcher, &file);
    let shape = Shape::new(100_000, 600);
    world.connect(fetcher, holder, shape);
    let elapsed = world.wait_for_file(fetcher, &file);
    assert!(compute_utilization(file.bytes, shape.rate, elapsed) > 0.75);
}

#[test]
fn small_file_arrives_from_a_relay_in_one_round_trip() {
    let mut world = World::new(14);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let file = world.add_file(1, 5000, &[relay]);
    world.add_want(device, &file);
    let connection = world.connect(device, relay, Shape::new(10_000, 600));
    assert_faster(world.settle(&[connection]), Duration::from_millis(650));
    assert!(world.is_complete(device, &file) && world.is_acknowledged(device, relay, &file));
}

#[test]
fn block_whose_link_closes_while_it_is_hashed_comes_from_another_source() {
    let mut world = World::new(16);
    let [fetcher, first, second] = world.add_devices();
    let file = world.add_file(8, BLOCK_BYTES, &[first, second]);
    world.add_want(fetcher, &file);
    world.closes_during_hashing = true;
    for holder in [first, second] {
        world.connect(fetcher, holder, FAST);
    }
    world.wait_for_file(fetcher, &file);
    assert!(!world.closes_during_hashing);
    assert_eq!(world.get_progress(fetcher).corrupt_block_count, 0);
}

#[test]
fn sources_of_different_speeds_are_all_filled() {
    let mut world = World::new(1);
    let [fetcher, first, second, third] = world.add_devices();
    let file = world.add_file(800, BLOCK_BYTES, &[first, second, third]);
    world.add_want(fetcher, &file);
    let shapes = [FAST, Shape::new(50_000, 300), Shape::new(200, 600)];
    for (holder, shape) in [first, second, third].into_iter().zip(shapes) {
        world.connect(fetcher, holder, shape);
    }
    let elapsed = world.wait_for_file(fetcher, &file);
    assert!(
        compute_utilization(
            file.bytes,
            shapes.iter().map(|shape| shape.rate).sum(),
            elapsed
        ) > 0.85
    );
    assert!(world.get_progress(fetcher).wasted_bytes < file.bytes / 50);
}

#[test]
fn slow_source_gives_up_a_long_pipeline_of_small_files() {
    let mut world = World::new(15);
    let [fetcher, slow, fast] = world.add_devices();
    let files: Vec<_> = (0..1500)
        .map(|_| world.add_file(1, 4100, &[slow, fast]))
        .collect();
    files.iter().for_each(|file| world.add_want(fetcher, file));
    world.connect(fetcher, slow, Shape::new(100, 20));
    world.run_for(8 * SECOND);
    world.connect(fetcher, fast, FAST);
    let elapsed =
        world.wait_until(|world| world.get_progress(fetcher).remaining_download_bytes == 0);
    assert_faster(elapsed, 2 * SECOND);
}

#[test]
fn small_files_fill_a_long_link_in_both_directions() {
    let mut world = World::new(2);
    let ([author, reader], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let files: Vec<_> = (0..12_000)
        .map(|index| world.add_file(1, 4097 + index % 4000, &[author]))
        .collect();
    files.iter().for_each(|file| world.add_want(reader, file));
    let (shape, bytes) = (
        Shape::new(10_000, 600),
        files.iter().map(|file| file.bytes).sum(),
    );
    for device in [author, reader] {
        let connection = world.connect(device, relay, shape);
        assert!(compute_utilization(bytes, shape.rate, world.settle(&[connection])) > 0.9);
        assert!(
            files.iter().all(|file| world.is_complete(device, file)
                && world.is_acknowledged(device, relay, file))
        );
    }
}

#[test]
fn notes_overtake_a_video_that_is_already_arriving() {
    let mut world = World::new(3);
    let [fetcher, holder] = world.add_devices();
    let video = world.add_file(200, BLOCK_BYTES, &[holder]);
    world.add_want(fetcher, &video);
    world.connect(fetcher, holder, Shape::new(2000, 100));
    world.run_for(20 * SECOND);
    let notes: Vec<_> = (0..20)
        .map(|_| world.add_file(1, 5000, &[holder]))
        .collect();
    notes.iter().for_each(|note| world.add_want(fetcher, note));
    let elapsed =
        world.wait_until(|world| notes.iter().all(|note| world.is_complete(fetcher, note)));
    assert_faster(elapsed, 3 * SECOND);
    assert!(!world.is_complete(fetcher, &video));
}

#[test]
fn requests_of_a_silent_source_move_within_seconds_and_blame_nobody() {
    let mut world = World::new(4);
    let [fetcher, first, second] = world.add_devices();
    let file = world.add_file(100, BLOCK_BYTES, &[first, second]);
    world.add_want(fetcher, &file);
    let (silent, other) = (
        world.connect(fetcher, first, FAST),
        world.connect(fetcher, second, FAST),
    );
    world.run_for(SECOND / 2);
    world.set_silent(silent, true);
    assert_faster(world.settle(&[silent, other]), 3 * SECOND);
    assert!(world.is_complete(fetcher, &file));
}

#[test]
fn one_minute_windows_at_22_kbit_s_finish_a_block_across_kills() {
    for is_upload in [false, true] {
        let mut world = World::new(5);
        let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
        let (holder, receiver) = if is_upload {
            (device, relay)
        } else {
            (relay, device)
        };
        let file = world.add_file(1, 1 << 20, &[holder]);
        world.add_want(device, &file);
        // A window carries 165,000 bytes, so the block needs seven.
        for _ in 0..7 {
            assert!(!world.is_complete(receiver, &file));
            world.connect(device, relay, Shape::new(22, 1200));
            world.run_for(60 * SECOND);
            world.restart(device, None);
            world.restart(relay, None);
        }
        assert!(world.is_complete(receiver, &file));
        assert_eq!(
            world.nodes[receiver]
                .storage
                .read_partial_blocks(&REPOSITORY, &[file.root]),
            Ok(vec![])
        );
    }
}

#[test]
fn upload_resumes_while_the_relay_still_has_the_cut_connection() {
    let mut world = World::new(16);
    let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
    let (file, shape) = (world.add_file(1, 250_000, &[device]), Shape::new(22, 1700));
    let cut = world.connect(device, relay, shape);
    world.run_for(60 * SECOND);
    world.set_silent(cut, true);
    world.restart(device, None);
    world.run_for(10 * SECOND);
    world.connect(device, relay, shape);
    assert_faster(world.wait_for_file(relay, &file), 45 * SECOND);
    assert_eq!(world.get_progress(relay).wasted_bytes, 0);
}

#[test]
fn download_resumes_from_a_partial_block_whose_write_is_pending() {
    for seed in 0..32 {
        let mut world = World::new(seed);
        let ([device], relay) = (world.add_devices(), world.add_node(PartyKind::Relay));
        let file = world.add_file(1, BLOCK_BYTES, &[relay]);
        world.add_want(device, &file);
        let connection = world.connect(device, relay, FAST);
        world.wait_until(|world| world.get_report(connection).received_bytes > 0);
        let prefix_bytes = world.get_report(connection).received_bytes;
        // Depending on `seed`, the write of the prefix ends before, during or after the next inspection.
        world.max_job_delay = 10 * SECOND;
        world.close(connection);
        world.max_job_delay = SECOND;
        let remaining_bytes = world.sync(device, relay, FAST).received_bytes;
        assert!(world.is_complete(device, &file), "seed {seed}");
        let expected_bytes = file.blocks[0].as_bytes().len() as u64;
        assert_eq!(
            prefix_bytes + remaining_bytes,
            expected_bytes,
            "seed {seed}"
        );
    }
}

#[test]
fn holders_of_disjoint_parts_complete_a_file() {
    let mut world = World::new(6);
    let [fetcher, first, second] = world.add_devices();
    let file = world.add_file(600, 1000, &[]);
    for (index, block) in file.blocks.iter().enumerate() {
        let is_manifest = index >= 600;
        for (parity, holder) in [first, second].into_iter().enumerate() {
            if is_manifest || index % 2 == parity {
                world.nodes[holder].storage.add_block(REPOSITORY, block);
            }
        }
    }
    world.add_want(fetcher, &file);
    let connections = [first, second].map(|holder| world.connect(fetcher, holder, FAST));
    world.settle(&connections);
    assert!(world.is_complete(fetcher, &file));
}

#[test]
fn rare_blocks_are_fetched_before_their_only_holder_leaves() {
    let mut world = World::new(7);
    let [fetcher, leaving, staying] = world.add_devices();
    let file = world.add_file(200, BLOCK_BYTES, &[leaving]);
    // The holder that stays lacks a quarter of the blocks, which take 10.5 s.
    for block in file.blocks[..150].iter().chain(file.blocks.last()) {
        world.nodes[staying].storage.add_block(REPOSITORY, block);
    }
    world.add_want(fetcher, &file);
    let shape = Shape::new(10_000, 20);
    let [short, _] = [leaving, staying].map(|holder| world.connect(fetcher, holder, shape));
    world.run_for(14 * SECOND);
    world.close(short);
    world.wait_for_file(fetcher, &file);
}

#[test]
fn devices_that_fetch_together_exchange_blocks() {
    let mut world = World::new(8);
    let [seed, first, second] = world.add_devices();
    let file = world.add_file(200, BLOCK_BYTES, &[seed]);
    for fetcher in [first, second] {
        world.add_want(fetcher, &file);
        world.connect(fetcher, seed, Shape::new(10_000, 20));
    }
    world.connect(first, second, FAST);
    world.wait_until(|world| world.is_complete(first, &file) && world.is_complete(second, &file));
    let sent_bytes = world.get_progress(seed).sent_bytes;
    println!("the seed sent {sent_bytes} bytes of {}", file.bytes);
    assert!(sent_bytes < file.bytes * 13 / 10);
}

#[test]
fn repeated_and_already_held_blocks_are_not_transferred() {
    let mut world = World::new(9);
    let [fetcher, holder] = world.add_devices();
    let mut payloads: Vec<_> = (0..40)
        .map(|_| generate_payload(&mut world.rng, 10_000))
        .collect();
    world.insert_file(
        File::from_payloads(REPOSITORY, payloads.clone(), 8),
        &[fetcher],
    );
    payloads.extend(vec![vec![0; 10_000]; 1000]);
    let file = world.insert_file(File::from_payloads(REPOSITORY, payloads, 8), &[holder]);
    world.add_want(fetcher, &file);
    assert!(world.sync(fetcher, holder, FAST).received_bytes < 15_000);
    assert!(world.is_complete(fetcher, &file));
}

#[test]
fn available_want_is_fetched_behind_many_unavailable_ones() {
    let mut world = World::new(10);
    let [fetcher, holder] = world.add_devices();
    for _ in 0..20_000 {
        let file = world.add_file(1, 16, &[]);
        world.add_want(fetcher, &file);
    }
    let file = world.add_file(2, 5000, &[holder]);
    world.add_want(fetcher, &file);
    world.sync(fetcher, holder, FAST);
    assert!(world.is_complete(fetcher, &file));
}

#[test]
fn full_disk_is_reported_blames_nobody_and_the_fetch_resumes() {
    let mut world = World::new(11);
    let [fetcher, holder] = world.add_devices();
    let file = world.add_file(50, 10_000, &[holder]);
    world.add_want(fetcher, &file);
    world.nodes[fetcher].storage.set_full(true);
    let connection = world.connect(fetcher, holder, FAST);
    world.settle(&[connection]);
    assert!(world.get_report(connection).storage_error.is_some());
    world.nodes[fetcher].storage.set_full(false);
    world.wait_for_file(fetcher, &file);
}

/// The shape of the dataset workload at a hundredth of its size and rates.
#[test]
fn intermittent_and_corrupt_holders_are_used_near_capacity() {
    let mut world = World::new(12);
    let ([fetcher], holders) = (world.add_devices(), world.add_devices::<8>());
    let files: Vec<_> = (0..10)
        .map(|_| world.add_file(2500, 8192, &holders))
        .collect();
    files.iter().for_each(|file| world.add_want(fetcher, file));
    for holder in &holders[..3] {
        world.nodes[*holder].behavior = Behavior::Corrupt {
            delay: 0,
            period: 1,
        };
    }
    let shape = Shape::new(2000, 30);
    let mut windows = holders.map(|_| (world.rng.random_range(0..15), None));
    let (mut second, mut honest_seconds) = (0, 0);
    while !files.iter().all(|file| world.is_complete(fetcher, file)) {
        for (index, (change_at, connection)) in windows.iter_mut().enumerate() {
            if second == *change_at {
                *change_at +=
                    world
                        .rng
                        .random_range(if connection.is_some() { 10..40 } else { 20..60 });
                match connection.take() {
                    Some(connection) => world.set_silent(connection, true),
                    None => *connection = Some(world.connect(fetcher, holders[index], shape)),
                }
            }
            honest_seconds += u32::from(index >= 3 && connection.is_some());
        }
        world.run_for(SECOND);
        second += 1;
        assert!(second < 900);
    }
    let bytes = files.iter().map(|file| file.bytes).sum();
    assert!(compute_utilization(bytes, shape.rate, honest_seconds * SECOND) > 0.9);
    let progress = world.get_progress(fetcher);
    assert!(progress.wasted_bytes < bytes / 100);
    assert_eq!(progress.corrupt_block_count, 3);
    world.check_invariants();
}
