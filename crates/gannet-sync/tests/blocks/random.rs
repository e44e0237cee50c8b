//! Random faults, then a fixed number of clean syncs that must deliver everything that survives.

use std::time::Duration;

use gannet_core::transfer::{Ban, BlockStorage};
use gannet_memory::MemoryStorage;
use gannet_sync::blocks::PartyKind;
use rand::{RngExt, seq::IndexedRandom};

use crate::{
    checker::{File, generate_payload},
    world::{Behavior, OTHER_REPOSITORY, REPOSITORY, SECOND, Shape, World},
};

const DEVICE_COUNT: usize = 4;
const REPLICA_COUNT: usize = DEVICE_COUNT + 2;
const RELAY: usize = DEVICE_COUNT;

#[test]
fn random_faults_never_break_an_invariant_and_content_converges() {
    run_seeds(false, false);
}

#[test]
fn random_faults_with_streams_and_delta_chains_break_no_invariant() {
    run_seeds(true, false);
}

#[test]
fn random_faults_with_short_offers_break_no_invariant() {
    run_seeds(true, true);
}

fn run_seeds(has_streams: bool, has_sites: bool) {
    let seeds = std::env::var("GANNET_BLOCK_SEEDS").unwrap_or("0..400".into());
    let (first, end) = seeds
        .split_once("..")
        .expect("GANNET_BLOCK_SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let result = std::panic::catch_unwind(|| run_seed(seed, has_streams, has_sites));
        assert!(
            result.is_ok(),
            "reproduce with GANNET_BLOCK_SEEDS={seed}..{}",
            seed + 1
        );
    }
}

fn run_seed(seed: u64, has_streams: bool, has_sites: bool) {
    let mut world = World::new(seed);
    world.has_sites = has_sites;
    world.max_job_delay = Duration::from_millis(*[1, 50, 1000].choose(&mut world.rng).unwrap());
    for index in 0..REPLICA_COUNT {
        world.add_node(if index < DEVICE_COUNT {
            PartyKind::Device
        } else {
            PartyKind::Relay
        });
    }
    let mut backups: Vec<_> = (0..REPLICA_COUNT)
        .map(|_| MemoryStorage::default())
        .collect();
    let mut payloads = vec![Vec::new()];
    for _ in 0..120 {
        apply_random_action(&mut world, &mut backups, &mut payloads);
        if has_streams {
            edit_or_stream(&mut world);
        }
        let duration = SECOND.mul_f64(5.0 * world.rng.random::<f64>().powi(6));
        world.run_for(duration);
    }
    world.check_invariants();
    check_convergence(&mut world);
}

fn apply_random_action(
    world: &mut World,
    backups: &mut [MemoryStorage],
    payloads: &mut Vec<Vec<u8>>,
) {
    let (node, device) = (
        world.rng.random_range(0..REPLICA_COUNT),
        world.rng.random_range(0..DEVICE_COUNT),
    );
    let repository = *[REPOSITORY, OTHER_REPOSITORY]
        .choose(&mut world.rng)
        .unwrap();
    let file = world.files.choose(&mut world.rng).cloned();
    let connection_count = world.connections.len();
    let connection = (connection_count > 0).then(|| {
        world
            .rng
            .random_range(connection_count.saturating_sub(8)..connection_count)
    });
    let side = world.rng.random_range(0..2);
    match (world.rng.random_range(0..32), file, connection) {
        (0..3, ..) => {
            let file = generate_file(world, payloads);
            world.insert_file(File { repository, ..file }, &[device]);
        }
        (3..10, Some(file), _) => world.add_want(device, &file),
        (10..18, ..) => {
            // Relays dial only each other.
            let initiator = if node >= RELAY && side == 0 {
                node ^ 1
            } else {
                device
            };
            let shape = Shape::new(
                *[22, 300, 5000, 100_000].choose(&mut world.rng).unwrap(),
                *[1, 50, 600].choose(&mut world.rng).unwrap(),
            );
            if initiator != node {
                let connection = world.connect(initiator, node, shape);
                world.grant(connection, side, OTHER_REPOSITORY);
            }
        }
        (18..21, _, Some(connection)) => world.grant(connection, side, repository),
        (21, _, Some(connection)) => world.revoke(connection, side, repository),
        (22, _, Some(connection)) => world.close_end(connection, side),
        (23, _, Some(connection)) => world.close(connection),
        (24..26, _, Some(connection)) => world.set_silent(connection, side == 0),
        (26, ..) => world.restart(node, None),
        (27, ..) => backups[node] = world.nodes[node].storage.fork(0),
        (28, ..) => world.restart(node, Some(&backups[node])),
        (29, Some(file), _) => {
            let id = *file.list_ids().choose(&mut world.rng).unwrap();
            world.lose_block(node, file.repository, id);
        }
        (30, ..) => world.nodes[node].storage.set_full(side == 0),
        (31, ..) if world.nodes[node].behavior == Behavior::Honest => {
            let corrupt = Behavior::Corrupt {
                delay: world.rng.random_range(0..10),
                period: world.rng.random_range(1..10),
            };
            world.nodes[node].behavior = if node >= RELAY && side == 0 {
                Behavior::AcknowledgesFalsely
            } else {
                corrupt
            };
        }
        _ => {}
    }
}

/// Adds deltas to a file that a device holds, or streams the newest files on a recent connection.
fn edit_or_stream(world: &mut World) {
    let Some(mut file) = world.files.choose(&mut world.rng).cloned() else {
        return;
    };
    let device = world.rng.random_range(0..DEVICE_COUNT);
    if world.rng.random_bool(0.3) && world.is_complete(device, &file) {
        for _ in 0..world.rng.random_range(1..5) {
            let length = *[10, 3000].choose(&mut world.rng).unwrap();
            let next = file.append_delta(&generate_payload(&mut world.rng, length));
            file = world.insert_file(next, &[device]);
        }
    } else if let Some(connection) = world
        .connections
        .len()
        .checked_sub(world.rng.random_range(1..5))
    {
        let mut files = world.files.clone();
        files.retain(|other| other.repository == file.repository);
        let (start, side) = (
            world.rng.random_range(0..files.len()),
            world.rng.random_range(0..2),
        );
        let budget_bytes = world.rng.random_range(1..20_000);
        world.stream_files(connection, side, &files[start..], budget_bytes);
    }
}

/// Returns a file that may repeat blocks and share them with earlier files.
fn generate_file(world: &mut World, payloads: &mut Vec<Vec<u8>>) -> File {
    let rng = &mut world.rng;
    let mut chosen = Vec::new();
    for _ in 0..*[1, 2, 7, 30].choose(rng).unwrap() {
        if rng.random_bool(0.7) {
            let length = *[10, 10, 3000, 3000, 20_000].choose(rng).unwrap();
            payloads.push(generate_payload(rng, length));
            chosen.extend(payloads.last().cloned());
        } else {
            chosen.extend(payloads.choose(rng).cloned());
        }
    }
    File::from_payloads(REPOSITORY, chosen, rng.random_range(2..9))
}

fn check_convergence(world: &mut World) {
    (0..world.connections.len()).for_each(|connection| world.close(connection));
    for node in &mut world.nodes {
        node.behavior = Behavior::Honest;
        node.storage.set_full(false);
    }
    world.run_for(Ban::MAX_DURATION);
    for node in &world.nodes {
        while node.storage.reconcile_damage().unwrap().is_some() {}
    }
    let surviving: Vec<_> = (world.files.iter())
        .filter(|file| (0..=RELAY).any(|node| world.is_complete(node, file)))
        .cloned()
        .collect();
    for device in 0..DEVICE_COUNT {
        sync_both_repositories(world, device);
    }
    assert!(
        surviving.iter().all(|file| world.is_complete(RELAY, file)),
        "the relay was not refilled"
    );
    for device in 0..DEVICE_COUNT {
        surviving
            .iter()
            .for_each(|file| world.add_want(device, file));
        sync_both_repositories(world, device);
        assert!(
            surviving.iter().all(|file| world.is_complete(device, file)),
            "device {device} lacks a file"
        );
    }
    for node in 0..REPLICA_COUNT {
        let progress = world.get_progress(node);
        assert_eq!(
            (progress.remaining_download_bytes, progress.offered_bytes),
            (0, 0),
            "node {node} leaks state"
        );
    }
}

fn sync_both_repositories(world: &mut World, device: usize) {
    let connection = world.connect(device, RELAY, Shape::new(10_000, 50));
    (0..2).for_each(|side| world.grant(connection, 1 - side, OTHER_REPOSITORY));
    world.settle(&[connection]);
    for file in &world.files {
        let is_acknowledged = world.is_acknowledged(device, RELAY, file);
        assert!(
            !is_acknowledged || world.is_complete(RELAY, file),
            "device {device} keeps a false acknowledgement"
        );
        assert!(
            is_acknowledged || !world.is_complete(device, file),
            "device {device} did not upload a file"
        );
    }
    world.close(connection);
}
