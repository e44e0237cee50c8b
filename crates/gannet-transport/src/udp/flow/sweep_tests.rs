//! Devices that share one link, from the narrowest to the widest, in virtual time.

use std::time::Duration;

use gannet_link::LinkParameters;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::simulation::{MESSAGE_BYTES, Scenario};
use crate::noise::{REQUEST_BYTES, RESPONSE_BYTES};

const HANDSHAKE_BYTES: usize = REQUEST_BYTES + RESPONSE_BYTES + 2 * MESSAGE_BYTES;
const DEFAULT_SEED_COUNT: u64 = 400;
/// The only default seeds that may miss the goal. They take 1.58 and 1.54 times the bytes.
const SEEDS_ABOVE_BYTE_GOAL: [u64; 2] = [256, 330];
/// The link model takes whole numbers, so 2 stands for 2.4 kbit/s.
const RATES_KBIT_S: [u64; 10] = [2, 5, 10, 22, 64, 128, 512, 2000, 10_000, 100_000];
const DEVICE_COUNTS: [usize; 6] = [1, 2, 4, 8, 16, 32];
const ROUND_TRIPS_MS: [u64; 5] = [30, 150, 650, 800, 1500];
/// Each queue holds this many packets of 1,500 bytes, or this many bandwidth-delay products if that is more.
const QUEUES: [(usize, f64); 3] = [(10, 0.5), (32, 1.0), (160, 5.0)];

pub(super) fn draw_scenario(seed: u64) -> Scenario {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let kbit_s = *RATES_KBIT_S.choose(random).unwrap();
    let device_count = *DEVICE_COUNTS.choose(random).unwrap();
    let rtt = Duration::from_millis(*ROUND_TRIPS_MS.choose(random).unwrap());
    let (packet_count, product_count) = *QUEUES.choose(random).unwrap();
    let byte_count = *[16_000, 16_000, 50_000, 200_000].choose(random).unwrap();
    let [upload_bytes, download_bytes] = *[[byte_count, 0], [0, byte_count], [byte_count; 2]]
        .choose(random)
        .unwrap();
    let bandwidth = [kbit_s * [1, 4].choose(random).unwrap(), kbit_s];
    let link = LinkParameters {
        queue_delay: Duration::MAX,
        ..LinkParameters::for_site(rtt, bandwidth, *[0.0, 0.01].choose(random).unwrap())
    };
    let product_bytes = kbit_s as f64 * 125.0 * rtt.as_secs_f64();
    Scenario {
        max_queue_bytes: (packet_count * 1500).max((product_count * product_bytes) as usize),
        start_times: (0..device_count)
            .map(|_| rtt.mul_f64(random.random_range(0.0..0.1)))
            .collect(),
        ..Scenario::new(
            link,
            seed,
            &vec![upload_bytes; device_count],
            download_bytes,
        )
    }
}

/// One run, against its floor.
#[derive(Debug)]
pub(super) struct Measurement {
    pub time_ratio: f64,
    pub byte_ratio: f64,
    pub timeout_count: usize,
}

impl Measurement {
    pub fn meets_goal(&self) -> bool {
        self.time_ratio <= 2.0 && self.byte_ratio <= 1.5 && self.timeout_count == 0
    }
}

/// Panics unless every device finishes.
pub(super) fn measure_scenario(mut scenario: Scenario) -> Measurement {
    let (floor, device_count) = (scenario.compute_floor(), scenario.upload_bytes.len());
    scenario.time_limit = 10 * floor;
    let outcome = scenario
        .run()
        .unwrap_or_else(|error| panic!("{error}: {scenario:?}"));
    let floor_bytes =
        device_count * (scenario.upload_bytes[0] + scenario.download_bytes + HANDSHAKE_BYTES);
    Measurement {
        time_ratio: outcome
            .completion_times
            .iter()
            .max()
            .unwrap()
            .div_duration_f64(floor),
        byte_ratio: outcome.link.get_counters().sum_wire_bytes() as f64 / floor_bytes as f64,
        timeout_count: outcome.timeout_count,
    }
}

fn create_narrow_link(bandwidth_kbit_s: [u64; 2]) -> LinkParameters {
    LinkParameters::for_site(Duration::from_millis(1500), bandwidth_kbit_s, 0.0)
}

/// `GANNET_SWEEP_SEEDS` sets the number of scenarios. With `--nocapture`, it lists those that miss the goal.
#[test]
fn every_sync_on_a_shared_link_finishes_and_99_in_100_links_meet_the_goal() {
    let seed_count = std::env::var("GANNET_SWEEP_SEEDS")
        .map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let misses_goal = |seed: &u64| {
        let scenario = draw_scenario(*seed);
        let description = format!(
            "seed {seed}: {} devices, {:?}, queue of {}",
            scenario.upload_bytes.len(),
            scenario.link,
            scenario.max_queue_bytes
        );
        let measurement = measure_scenario(scenario);
        if !measurement.meets_goal() {
            eprintln!("{description}: {measurement:.2?}");
        }
        assert!(
            measurement.time_ratio < 3.0 && measurement.byte_ratio < 1.75,
            "{description}"
        );
        let may_miss_goal = *seed >= DEFAULT_SEED_COUNT || SEEDS_ABOVE_BYTE_GOAL.contains(seed);
        assert!(may_miss_goal || measurement.meets_goal(), "{description}");
        !measurement.meets_goal()
    };
    let miss_count = (0..seed_count).into_par_iter().filter(misses_goal).count() as u64;
    assert!(
        miss_count <= seed_count / 100,
        "{miss_count} of {seed_count}"
    );
}

#[test]
fn devices_that_push_16_kb_each_do_not_collapse_a_narrow_link() {
    for (bandwidth, device_counts) in [([88, 22], &[1, 4, 8, 16, 32][..]), ([2, 2], &[1, 4])] {
        for &device_count in device_counts {
            let scenario = Scenario::new(
                create_narrow_link(bandwidth),
                1,
                &vec![16_000; device_count],
                0,
            );
            let measurement = measure_scenario(scenario);
            assert!(
                measurement.meets_goal(),
                "{device_count} devices at {bandwidth:?}: {measurement:?}"
            );
        }
    }
}

#[test]
fn small_push_overtakes_the_bulk_uploads_of_neighbours() {
    let ship = LinkParameters::for_site(Duration::from_millis(650), [2000, 512], 0.0);
    for link in [create_narrow_link([88, 22]), ship] {
        for (neighbour_count, start_s) in [(1, 60), (1, 75), (3, 60), (3, 90)] {
            let bulk_bytes = link.upload_kbit_s as usize * 125 * 120 / neighbour_count;
            let upload_bytes = [vec![2000], vec![bulk_bytes; neighbour_count]].concat();
            let scenario = Scenario {
                start_times: vec![Duration::from_secs(start_s)],
                ..Scenario::new(link, 1, &upload_bytes, 0)
            };
            let time = scenario.run().unwrap().completion_times[0];
            let floor = Scenario::new(link, 1, &[2000], 0).compute_floor();
            assert!(
                time < floor.mul_f64(1.5),
                "{time:?} beside {neighbour_count} on {link:?}"
            );
        }
    }
}

#[test]
fn acknowledgements_of_a_download_take_under_a_tenth_of_a_narrow_uplink() {
    let measure_upload_bytes = |download_bytes| {
        let scenario = Scenario::new(create_narrow_link([88, 22]), 1, &[40_000], download_bytes);
        let counters = scenario.run().unwrap().link.get_counters();
        counters.upload.wire_bytes
    };
    let ack_bytes = measure_upload_bytes(160_000) - measure_upload_bytes(0);
    assert!(ack_bytes < 4000, "{ack_bytes} bytes");
}

#[test]
fn server_sends_little_while_the_confirmation_is_queued() {
    let scenario = Scenario::new(create_narrow_link([88, 22]), 1, &[16_000; 4], 200);
    let counters = scenario.run().unwrap().link.get_counters();
    let byte_count = counters.download.wire_bytes;
    assert!(byte_count < 14_000, "{byte_count} bytes");
}

#[test]
fn pushes_whose_last_packets_overflow_a_queue_take_under_two_floors() {
    let ship = LinkParameters::for_site(Duration::from_millis(650), [2000, 512], 0.005);
    let measure_ratio = |seed| {
        let scenario = Scenario::new(ship, seed, &[12_000; 8], 2000);
        measure_scenario(scenario).time_ratio
    };
    let miss_count = (0..100)
        .map(measure_ratio)
        .filter(|&ratio| ratio > 2.0)
        .count();
    assert!(
        miss_count < 10,
        "{miss_count} of 100 ships took over 2 floors"
    );
}

#[test]
fn idle_connection_uses_under_half_a_megabyte_a_day() {
    let link = LinkParameters::for_site(Duration::from_millis(650), [2000, 512], 0.01);
    let scenario = Scenario {
        idle_time: Duration::from_secs(24 * 3600),
        ..Scenario::new(link, 1, &[5000], 5000)
    };
    let outcome = scenario.run().unwrap();
    let counters = outcome.link.get_counters();
    let ipv6_bytes = counters.sum_wire_bytes()
        + 20 * (counters.upload.packet_count + counters.download.packet_count);
    assert!(
        ipv6_bytes < 500_000 && outcome.timeout_count == 0,
        "{ipv6_bytes}: {outcome:?}"
    );
}

#[test]
fn lost_first_flight_survives_the_loss_of_the_first_response() {
    let measurement = measure_scenario(draw_scenario(3873));
    assert!(measurement.meets_goal(), "{measurement:?}");
}
