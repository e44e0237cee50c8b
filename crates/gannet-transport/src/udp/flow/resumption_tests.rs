//! Reconnects that follow a probe, with a right, a wrong or no memory of the link.

use std::time::Duration;

use gannet_link::LinkParameters;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::{
    simulation::Scenario,
    sweep_tests::{draw_scenario, measure_scenario},
};

const SWEEP_SEED_COUNT: u64 = 500;
/// Devices, round trip in ms, bandwidth in kbit/s, and loss.
const LINKS: [(usize, u64, [u64; 2], f64); 6] = [
    (1, 30, [100_000, 20_000], 0.0),
    (1, 150, [5000, 1000], 0.01),
    (4, 50, [80_000, 10_000], 0.005),
    (8, 650, [2000, 512], 0.005),
    (1, 800, [704, 352], 0.01),
    (4, 1500, [88, 22], 0.01),
];

/// Returns the median and the 99th percentile of the time, with the probe's round trip, over the floor.
fn measure_reconnects(link_index: usize, memory_factor: f64) -> [f64; 2] {
    let (device_count, rtt_ms, bandwidth, loss_fraction) = LINKS[link_index];
    let link = LinkParameters::for_site(Duration::from_millis(rtt_ms), bandwidth, loss_fraction);
    let measure_ratio = |seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut draw_bytes = |max: f64| (500.0 * (max / 500.0).powf(random.random())) as usize;
        let upload_bytes = Vec::from_iter((0..device_count).map(|_| draw_bytes(6e4)));
        let download_bytes = draw_bytes(1e6_f64.min(bandwidth[0] as f64 * 1000.0));
        let scenario = Scenario {
            memory_factor: Some(memory_factor),
            ..Scenario::new(link, seed, &upload_bytes, download_bytes)
        };
        let time = scenario.run().unwrap().completion_times.into_iter().max();
        (link.rtt + time.unwrap()).div_duration_f64(scenario.compute_floor())
    };
    let mut ratios: Vec<_> = (0..200).into_par_iter().map(measure_ratio).collect();
    ratios.sort_by(f64::total_cmp);
    [50, 99].map(|percent| ratios[ratios.len() * percent / 100])
}

#[test]
fn remembered_capacity_shortens_a_reconnect_on_every_field_link() {
    for (index, link) in LINKS.iter().enumerate() {
        let [unknown, remembered] = [0.0, 1.0].map(|factor| measure_reconnects(index, factor));
        println!("{link:?}: unknown {unknown:.2?}, remembered {remembered:.2?}");
        let limits = match link.0 {
            1 => [1.1, 1.2],
            _ => [1.3, 1.7],
        };
        assert!(
            remembered[0] < unknown[0].min(limits[0]) && remembered[1] < limits[1],
            "{link:?}: {remembered:?}"
        );
    }
}

#[test]
fn server_answers_again_after_an_outage_has_dropped_its_resumed_flight() {
    let link = LinkParameters::for_site(Duration::from_millis(150), [5000, 1000], 0.0);
    let scenario = Scenario {
        memory_factor: Some(1.0),
        outage: Duration::from_millis(70)..Duration::from_secs(5),
        time_limit: Duration::from_secs(10),
        ..Scenario::new(link, 1, &[2000], 200_000)
    };
    assert_eq!(scenario.run().unwrap().timeout_count, 0);
}

#[test]
fn capacity_that_is_wrong_by_a_factor_of_10_collapses_no_link() {
    for factor in [0.1, 1.0, 10.0] {
        let misses_goal = |seed: &u64| {
            let measurement = measure_scenario(Scenario {
                memory_factor: Some(factor),
                ..draw_scenario(*seed)
            });
            assert!(
                measurement.time_ratio < 5.0 && measurement.byte_ratio < 2.0,
                "factor {factor}, seed {seed}: {measurement:?}"
            );
            !measurement.meets_goal()
        };
        let seeds = (0..SWEEP_SEED_COUNT).into_par_iter();
        let miss_count = seeds.filter(misses_goal).count() as u64;
        println!("factor {factor}: {miss_count} of {SWEEP_SEED_COUNT} links miss the goal");
        assert!(miss_count <= SWEEP_SEED_COUNT / 50, "factor {factor}");
    }
}

#[test]
fn upload_regains_its_rate_after_a_short_outage() {
    let link = LinkParameters::for_site(Duration::from_millis(650), [2000, 512], 0.0);
    let run_scenario = |outage| {
        let scenario = Scenario {
            memory_factor: Some(1.0),
            outage,
            ..Scenario::new(link, 1, &[400_000], 100)
        };
        scenario.run().unwrap().completion_times[0]
    };
    let expected = run_scenario(Duration::ZERO..Duration::ZERO);
    for step in 0..10 {
        let start = link.rtt + (expected - link.rtt) * step / 10;
        for length in (1..=16).map(|count| count * Duration::from_millis(500)) {
            let time = run_scenario(start..start + length);
            assert!(
                time < expected + length + 5 * link.rtt,
                "{time:?} with an outage of {length:?} from {start:?}"
            );
        }
    }
}
