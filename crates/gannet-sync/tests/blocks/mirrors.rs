//! A device on a thin link uploads each block once to a relay and its mirror.

use gannet_sync::blocks::PartyKind;

use crate::{
    checker::File,
    world::{SECOND, Shape, World},
};

/// One file takes about 140 s.
const THIN_SHAPE: Shape = Shape::new(352, 600);
const BLOCK_BYTES: usize = 200_000;

struct Fixture {
    world: World,
    device: usize,
    relays: [usize; 2],
    between_relays: usize,
    file: File,
}

impl Fixture {
    /// With `is_busy`, the relays have other content to exchange for the whole test.
    fn new(seed: u64, is_busy: bool) -> Self {
        let mut world = World::new(seed);
        let [device] = world.add_devices();
        let relays = [(); 2].map(|()| world.add_node(PartyKind::Relay));
        for relay in relays.into_iter().filter(|_| is_busy) {
            world.add_file(1200, 100_000, &[relay]);
        }
        let between_relays = world.connect(relays[1], relays[0], Shape::new(3000, 30));
        let file = world.add_file(30, BLOCK_BYTES, &[device]);
        Self {
            world,
            device,
            relays,
            between_relays,
            file,
        }
    }

    /// Connects to the relay with `first_index`, which gets the offer, and then to the other.
    fn connect(&mut self, first_index: usize) -> [usize; 2] {
        [first_index, 1 - first_index].map(|index| {
            let connection = (self.world).connect(self.device, self.relays[index], THIN_SHAPE);
            self.world.run_for(2 * SECOND);
            connection
        })
    }

    /// Finishes the upload, and checks that less than two blocks were sent twice.
    #[track_caller]
    fn assert_sent_once(&mut self) {
        let (device, relays, file) = (self.device, self.relays, self.file.clone());
        (self.world).wait_until(|world| {
            (relays.iter()).all(|relay| world.is_acknowledged(device, *relay, &file))
        });
        let excess_bytes = self.world.get_progress(device).sent_bytes - file.bytes;
        assert!(
            excess_bytes < 2 * BLOCK_BYTES as u64,
            "{excess_bytes} bytes"
        );
    }
}

#[test]
fn upload_continues_at_the_other_relay_after_a_cut() {
    for is_busy in [false, true] {
        let mut fixture = Fixture::new(1, is_busy);
        for index in [0, 1, 0] {
            let connections = fixture.connect(index);
            fixture.world.run_for(35 * SECOND);
            for connection in connections {
                fixture.world.close(connection);
            }
            fixture.world.run_for(5 * SECOND);
        }
        fixture.connect(1);
        fixture.assert_sent_once();
    }
}

#[test]
fn relay_that_returns_after_a_failover_does_not_fetch_too() {
    for (is_busy, is_paused) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut fixture = Fixture::new(2, is_busy);
        let [connection, _] = fixture.connect(0);
        for is_stopped in [true, false] {
            fixture.world.run_for(20 * SECOND);
            match is_paused {
                true => fixture.world.set_upload_paused(connection, is_stopped),
                false => fixture.world.set_silent(connection, is_stopped),
            }
        }
        fixture.assert_sent_once();
    }
}

#[test]
fn relay_returns_to_its_mirror_once_that_answers_again() {
    let mut fixture = Fixture::new(4, true);
    fixture.connect(0);
    let (relay, file) = (fixture.relays[0], fixture.file.clone());
    fixture.world.wait_for_file(relay, &file);
    fixture.world.set_silent(fixture.between_relays, true);
    fixture.world.run_for(4 * SECOND);
    fixture.world.set_silent(fixture.between_relays, false);
    fixture.assert_sent_once();
}

#[test]
fn two_devices_of_one_site_upload_different_blocks() {
    for seed in 0..6 {
        let mut fixture = Fixture::new(seed, seed % 2 == 0);
        let [neighbor] = fixture.world.add_devices();
        let (world, devices) = (&mut fixture.world, [fixture.device, neighbor]);
        let file = world.add_file(30, BLOCK_BYTES / 2, &devices);
        world.set_class(fixture.device, &fixture.file, None);
        for (device, relay) in devices.into_iter().zip(fixture.relays) {
            world.connect(device, relay, THIN_SHAPE);
            world.run_for(SECOND * (seed as u32 / 2).pow(2));
        }
        world.wait_until(|world| {
            fixture
                .relays
                .iter()
                .all(|relay| world.is_complete(*relay, &file))
        });
        let sent_bytes: u64 = devices
            .map(|device| world.get_progress(device).sent_bytes)
            .iter()
            .sum();
        assert!(
            sent_bytes < file.bytes * 5 / 4,
            "seed {seed}: {sent_bytes} bytes"
        );
    }
}
