//! Flows on the emulator's link profiles, in virtual time.

use std::time::Duration;

use gannet_link::{Direction, Link, LinkParameters, LinkProfile};
use rayon::prelude::*;

use super::simulation::Scenario;

/// Upload and download bytes.
const SMALL_SYNC: [usize; 2] = [50_000, 300_000];
const EDIT_SYNC: [usize; 2] = [3000, 12_000];
/// A bulk transfer has the bytes of this many seconds at the nominal rate.
const BULK_SECONDS: usize = 30;

/// A profile with a rate and a round trip, and the first of its seeds.
#[derive(Clone, Copy)]
struct Case {
    profile: LinkProfile,
    link: LinkParameters,
    first_seed: u64,
}

/// The means over the seeds of a bulk transfer.
#[derive(Debug, Default)]
struct BulkMeasurement {
    floor_ratio: f64,
    /// The bytes sent, dropped ones included, over the payload.
    byte_ratio: f64,
    /// The median delay above half of the nominal round trip, in round trips.
    queue_rounds: f64,
    competitor_share: f64,
    throttled_fraction: f64,
}

impl Case {
    fn new(name: &str) -> Self {
        let profile: LinkProfile = name.parse().unwrap();
        Self {
            profile,
            link: profile.get_reference_parameters(),
            first_seed: 0,
        }
    }

    fn create_scenario(self, index: u64, [upload, download]: [usize; 2]) -> Scenario {
        Scenario {
            profile: self.profile,
            start_times: vec![Duration::from_millis(index * 7919 % 60_000)],
            ..Scenario::new(self.link, self.first_seed + index, &[upload], download)
        }
    }

    /// Returns the median, the 95th and the 99th percentile of the time over the floor.
    /// With `has_probed`, the time includes the probe, and the device remembers the nominal capacity.
    fn measure_syncs(self, byte_counts: [usize; 2], has_probed: bool, count: u64) -> [f64; 3] {
        let measure_ratio = |index| {
            let scenario = Scenario {
                memory_factor: has_probed.then_some(1.0),
                ..self.create_scenario(index, byte_counts)
            };
            let Ok(outcome) = scenario.run() else {
                return f64::INFINITY;
            };
            let (mut link, start) = (outcome.link, scenario.start_times[0]);
            // The last round trip of the floor stands for the probe's.
            let probe_time = self.link.rtt * u32::from(has_probed);
            (outcome.completion_times[0] + probe_time).div_duration_f64(compute_floor(
                &mut link,
                start,
                byte_counts,
            ))
        };
        let mut ratios: Vec<_> = (0..count).into_par_iter().map(measure_ratio).collect();
        ratios.sort_by(f64::total_cmp);
        [50, 95, 99].map(|percent| ratios[ratios.len() * percent / 100])
    }

    fn measure_bulk(self, direction: Direction, count: u64) -> BulkMeasurement {
        let has_competitor = self.profile.get_name().starts_with("cubic");
        let byte_count = self.link.get_kbit_s(direction) as usize * 125 * BULK_SECONDS
            / (1 + usize::from(has_competitor));
        let byte_counts = match direction {
            Direction::Upload => [byte_count, 0],
            Direction::Download => [0, byte_count],
        };
        let measure_values = |index| {
            let scenario = self.create_scenario(index, byte_counts);
            let Ok(mut outcome) = scenario.run() else {
                return [f64::INFINITY; 5];
            };
            let floor = compute_floor(&mut outcome.link, scenario.start_times[0], byte_counts);
            let (time, counters) = (outcome.completion_times[0], outcome.link.get_counters());
            let counters = match direction {
                Direction::Upload => counters.upload,
                Direction::Download => counters.download,
            };
            let capacity_bytes =
                self.link.get_kbit_s(direction) as f64 * 125.0 * time.as_secs_f64();
            [
                time.div_duration_f64(floor),
                (counters.wire_bytes + counters.overflow_bytes + counters.filtered_bytes) as f64
                    / byte_count as f64,
                outcome.median_queue_delay.div_duration_f64(self.link.rtt),
                f64::from(has_competitor) * (1.0 - counters.wire_bytes as f64 / capacity_bytes),
                outcome.throttlings[0].is_some().into(),
            ]
        };
        let values: Vec<_> = (0..count).into_par_iter().map(measure_values).collect();
        let compute_mean =
            |index: usize| values.iter().map(|row| row[index]).sum::<f64>() / count as f64;
        BulkMeasurement {
            floor_ratio: compute_mean(0),
            byte_ratio: compute_mean(1),
            queue_rounds: compute_mean(2),
            competitor_share: compute_mean(3),
            throttled_fraction: compute_mean(4),
        }
    }
}

/// Returns two round trips plus the time in which the link's trace carries the payload, without headers.
fn compute_floor(link: &mut Link, start: Duration, [upload, download]: [usize; 2]) -> Duration {
    let time = start + link.compute_round_trip_time(start);
    let upload_time = link.compute_transfer_time(Direction::Upload, time, upload as u64);
    let download_time = link.compute_transfer_time(Direction::Download, time, download as u64);
    time + upload_time.max(download_time) + link.get_parameters().rtt - start
}

/// `GANNET_PROFILES` lists names, each optionally with `:RATE_FACTOR:ROUND_TRIP_FACTOR`. `GANNET_SEED` is the first seed,
/// and `GANNET_SYNCS` the number of samples of each small sync.
#[test]
#[ignore = "a measurement"]
fn measure_profiles() {
    let names = std::env::var("GANNET_PROFILES").expect("GANNET_PROFILES must list profiles");
    let first_seed = std::env::var("GANNET_SEED").map_or(0, |text| text.parse().unwrap());
    let sync_count = std::env::var("GANNET_SYNCS").map_or(500, |text| text.parse().unwrap());
    println!(
        "Floors at p50, p95, p99 | bulk: floors, bytes, queue in round trips, competitor's share, throttled"
    );
    println!(
        "{:26}{:17}{:17}{:17}{:29}bulk up",
        "", "small", "small, probed", "edit, probed", "bulk down"
    );
    let measure_row = |name: &str| {
        let mut parts = name.split(':');
        let mut case = Case {
            first_seed,
            ..Case::new(parts.next().unwrap())
        };
        let [rate_factor, rtt_factor] =
            [(); 2].map(|()| parts.next().map_or(1.0, |text| text.parse().unwrap()));
        for kbit_s in [&mut case.link.download_kbit_s, &mut case.link.upload_kbit_s] {
            *kbit_s = (*kbit_s as f64 * rate_factor) as u64;
        }
        case.link.rtt = case.link.rtt.mul_f64(rtt_factor);
        let mut row = format!("{name:26}");
        for (byte_counts, has_probed) in
            [(SMALL_SYNC, false), (SMALL_SYNC, true), (EDIT_SYNC, true)]
        {
            let [p50, p95, p99] = case.measure_syncs(byte_counts, has_probed, sync_count);
            row += &format!("{p50:.2} {p95:.2} {p99:.2} | ");
        }
        for direction in [Direction::Download, Direction::Upload] {
            let count = (60_000 / case.link.get_kbit_s(direction)).clamp(2, 24);
            let bulk = case.measure_bulk(direction, count);
            row += &format!(
                "{:.3} {:.2} {:.2} {:.2} {:.1} | ",
                bulk.floor_ratio,
                bulk.byte_ratio,
                bulk.queue_rounds,
                bulk.competitor_share,
                bulk.throttled_fraction
            );
        }
        row
    };
    let names = Vec::from_iter(names.split_whitespace());
    let rows: Vec<_> = names.into_par_iter().map(measure_row).collect();
    println!("{}", rows.join("\n"));
}
