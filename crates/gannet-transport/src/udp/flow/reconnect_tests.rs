//! Series of reconnects on the links of `workloads/field-season.toml`. Each starts from what the earlier ones have measured.

use std::time::Duration;

use gannet_link::{Link, LinkParameters, LinkProfile};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::{profile_tests::compute_floor, simulation::Scenario};
use crate::RouteMemory;

/// The profile, the round trip in ms, the bandwidth in kbit/s, the loss, and the devices whose work is uploaded.
type FieldLink = (&'static str, u64, [u64; 2], f64, f64);

const LINKS: [FieldLink; 6] = [
    ("steady", 30, [100_000, 20_000], 0.0, 1.0),
    ("wifi_jitter", 150, [5000, 1000], 0.01, 1.0),
    ("cell_swing", 80, [2000, 800], 0.0, 1.0),
    ("starlink", 50, [80_000, 10_000], 0.0, 4.0),
    ("vsat_tdma", 650, [2000, 512], 0.005, 8.0),
    ("certus", 800, [704, 352], 0.0, 1.0),
];
const OTHER_LINKS: [FieldLink; 8] = [
    ("vsat_on_demand", 600, [2048, 512], 0.0, 2.0),
    ("vsat_burst_loss", 600, [2048, 512], 0.0, 2.0),
    ("vsat_shallow_buffer", 600, [2048, 512], 0.0, 2.0),
    ("vsat_policer", 600, [2048, 512], 0.0, 2.0),
    ("cell_aggregation", 50, [8000, 4000], 0.0, 2.0),
    ("cell_jitter", 120, [8000, 4000], 0.0, 2.0),
    ("cubic_short_buffer", 50, [8000, 4000], 0.0, 2.0),
    ("wifi_loss_5", 50, [8000, 4000], 0.0, 2.0),
];
const SERIES_LENGTH: u64 = 4;
const MIN_OUTAGE: Duration = Duration::from_secs(2);

/// One reconnect, with its probe.
#[derive(Clone, Copy)]
struct Reconnect {
    time: Duration,
    floor: Duration,
    payload_bytes: usize,
    /// Dropped ones included.
    sent_bytes: u64,
}

#[derive(Debug)]
struct Summary {
    /// The median, the 90th and the 99th percentile.
    floor_ratios: [f64; 3],
    /// The fraction above 1.5 floors plus 100 ms.
    miss_fraction: f64,
    byte_ratio: f64,
}

fn run_series(field_link: FieldLink, seed: u64) -> Vec<Reconnect> {
    let (name, rtt_ms, bandwidth, loss_fraction, device_count) = field_link;
    let link = LinkParameters::for_site(Duration::from_millis(rtt_ms), bandwidth, loss_fraction);
    let profile: LinkProfile = name.parse().unwrap();
    let (mut random, mut memory) = (ChaCha8Rng::seed_from_u64(seed), RouteMemory::default());
    let run_reconnect = |_| {
        let mut draw_bytes =
            |min: f64, max: f64| (min * (max / min).powf(random.random())) as usize;
        let byte_counts = [
            draw_bytes(5e3 * device_count, 5e4 * device_count.sqrt()),
            draw_bytes(8e3, 1e6),
        ];
        let start_time = Duration::from_millis(random.random_range(0..60_000));
        let link_seed = random.random();
        let probe_time =
            Link::with_profile(link, profile, link_seed).compute_round_trip_time(start_time);
        let scenario = Scenario {
            profile,
            start_times: vec![start_time + probe_time],
            memory_factor: Some(0.0),
            remembered_capacities: Some([memory.upload_capacity, memory.download_capacity]),
            remembered_loss_percent: memory.loss_counts.compute_percent(),
            ..Scenario::new(link, link_seed, &byte_counts[..1], byte_counts[1])
        };
        let mut outcome = scenario.run().unwrap();
        memory.add_measurements(outcome.allowance);
        let counters = outcome.link.get_counters();
        Reconnect {
            time: outcome.completion_times[0] + probe_time,
            floor: compute_floor(&mut outcome.link, start_time, byte_counts),
            payload_bytes: byte_counts.iter().sum(),
            sent_bytes: [counters.upload, counters.download]
                .map(|count| count.wire_bytes + count.overflow_bytes + count.filtered_bytes)
                .iter()
                .sum(),
        }
    };
    (0..SERIES_LENGTH).map(run_reconnect).collect()
}

/// Summarizes the first reconnects of the series `seeds`, which have no memory, and the later ones.
fn measure_link(link: FieldLink, seeds: std::ops::Range<u64>) -> [Summary; 2] {
    let series: Vec<_> = (seeds.into_par_iter())
        .map(|seed| run_series(link, seed))
        .collect();
    [0..1, 1..SERIES_LENGTH as usize].map(|indexes| {
        let all = Vec::from_iter(series.iter().flat_map(|series| &series[indexes.clone()]));
        let mut ratios = Vec::from_iter(all.iter().map(|one| one.time.div_duration_f64(one.floor)));
        ratios.sort_by(f64::total_cmp);
        let misses = (all.iter())
            .filter(|one| one.time > one.floor.mul_f64(1.5) + Duration::from_millis(100));
        let byte_ratios = (all.iter()).map(|one| one.sent_bytes as f64 / one.payload_bytes as f64);
        Summary {
            floor_ratios: [50, 90, 99].map(|percent| ratios[ratios.len() * percent / 100]),
            miss_fraction: misses.count() as f64 / all.len() as f64,
            byte_ratio: byte_ratios.sum::<f64>() / all.len() as f64,
        }
    })
}

/// `GANNET_SEED` is the first seed.
#[test]
#[ignore = "a measurement"]
fn measure_reconnects() {
    let first_seed = std::env::var("GANNET_SEED").map_or(0, |text| text.parse().unwrap());
    println!("Floors at p50, p90, p99; misses; bytes: the first reconnect | later ones");
    for link in LINKS.into_iter().chain(OTHER_LINKS) {
        let cells = measure_link(link, first_seed..first_seed + 500).map(|summary| {
            let miss_percent = 100.0 * summary.miss_fraction;
            format!(
                "{:.2?} {miss_percent:4.1}% {:.2}",
                summary.floor_ratios, summary.byte_ratio
            )
        });
        println!("{:20} {}", link.0, cells.join(" | "));
    }
}

/// Runs a bulk transfer through an outage of 2 to 8 s. Returns the seconds from its end until a save behind the
/// transfer has arrived, and the seconds that it has cost beyond its length.
fn run_outage(field_link: FieldLink, direction_index: usize, seed: u64) -> [f64; 2] {
    let (name, rtt_ms, bandwidth, loss_fraction, _) = field_link;
    let link = LinkParameters::for_site(Duration::from_millis(rtt_ms), bandwidth, loss_fraction);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let [start, length] = [40 * link.rtt / 3..20 * link.rtt, MIN_OUTAGE..4 * MIN_OUTAGE]
        .map(|range| random.random_range(range));
    let mut byte_counts = [0; 2];
    byte_counts[direction_index] = (bandwidth[1 - direction_index] * rtt_ms * 10) as usize;
    let scenario = Scenario {
        profile: name.parse().unwrap(),
        outage: start..start + length,
        ..Scenario::new(link, seed, &byte_counts[..1], byte_counts[1])
    };
    let outcome = scenario.run().unwrap();
    let baseline = Scenario {
        outage: Duration::ZERO..Duration::ZERO,
        ..scenario
    };
    let baseline_time = baseline.run().unwrap().completion_times[0];
    [
        outcome.recovery_times[direction_index]
            .unwrap()
            .as_secs_f64(),
        outcome.completion_times[0].as_secs_f64() - (baseline_time + length).as_secs_f64(),
    ]
}

/// Returns the median, the 90th and the 99th percentile of each result of [`run_outage`].
fn measure_recoveries(
    link: FieldLink,
    direction_index: usize,
    seeds: std::ops::Range<u64>,
) -> [[f64; 3]; 2] {
    let results: Vec<_> = (seeds.into_par_iter())
        .map(|seed| run_outage(link, direction_index, seed))
        .collect();
    [0, 1].map(|index| {
        let mut values = Vec::from_iter(results.iter().map(|result| result[index]));
        values.sort_by(f64::total_cmp);
        [50, 90, 99].map(|percent| values[values.len() * percent / 100])
    })
}

/// `GANNET_SEED` is the first seed.
#[test]
#[ignore = "a measurement"]
fn measure_outages() {
    let first_seed = std::env::var("GANNET_SEED").map_or(0, |text| text.parse().unwrap());
    println!("Seconds at p50, p90, p99 until a save arrives, and lost in all: upload | download");
    for link in [1, 2, 4, 5]
        .map(|index| LINKS[index])
        .iter()
        .chain(&OTHER_LINKS[7..])
    {
        let cells = [0, 1].map(|direction_index| {
            let seeds = first_seed..first_seed + 200;
            format!("{:5.2?}", measure_recoveries(*link, direction_index, seeds))
        });
        println!("{:14} {}", link.0, cells.join(" | "));
    }
}

#[test]
fn later_reconnects_on_slotted_and_changing_links_rarely_miss_their_goal() {
    // With the last spacing of pairs as the memory, 7%, 9%, 5% and 69% did.
    for (link, max_fraction) in [
        (LINKS[4], 0.01),
        (LINKS[5], 0.04),
        (LINKS[1], 0.03),
        (OTHER_LINKS[0], 0.15),
    ] {
        let [_, later] = measure_link(link, 1000..1200);
        assert!(
            later.miss_fraction < max_fraction && later.byte_ratio < 1.3,
            "{}: {later:?}",
            link.0
        );
    }
}

/// An open bug of `docs/known-issues.md`. Each direction's window covers the other's queue, so both queues grow.
#[test]
#[should_panic(expected = "a save waited")]
fn save_behind_transfers_in_both_directions_arrives_soon_after_an_outage_on_certus() {
    let (name, rtt_ms, bandwidth, ..) = LINKS[5];
    let link = LinkParameters::for_site(Duration::from_millis(rtt_ms), bandwidth, 0.0);
    let measure_wait = |seed, download_bytes| {
        let scenario = Scenario {
            profile: name.parse().unwrap(),
            outage: Duration::from_secs(25)..Duration::from_secs(31),
            ..Scenario::new(link, seed, &[3_000_000], download_bytes)
        };
        scenario.run().unwrap().recovery_times[0].unwrap()
    };
    let [alone, beside_download] = [0, 6_000_000].map(|download_bytes| {
        let waits = (0..40)
            .into_par_iter()
            .map(|seed| measure_wait(seed, download_bytes));
        waits.sum::<Duration>() / 40
    });
    assert!(
        beside_download < alone.mul_f64(1.5),
        "a save waited {beside_download:?} beside a download, and {alone:?} without one"
    );
}
