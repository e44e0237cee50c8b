//! Flows on the emulator's link profiles, in virtual time.

use std::time::Duration;

use gannet_link::{Direction, Impairment, Link, LinkParameters, LinkProfile};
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
            remembers_mtu_black_hole: self.profile.get_mtu().is_some_and(|mtu| mtu < 1260),
            start_times: vec![Duration::from_millis(index * 7919 % 60_000)],
            ..Scenario::new(self.link, self.first_seed + index, &[upload], download)
        }
    }

    /// Returns the median, the 95th and the 99th percentile of the time over the floor.
    /// With `has_probed`, the time includes the probe, and the device remembers the nominal capacity and an earlier sync's loss.
    fn measure_syncs(self, byte_counts: [usize; 2], has_probed: bool, count: u64) -> [f64; 3] {
        let earlier_sync = self.create_scenario(count, [0, 1_000_000]).run();
        let remembered_loss_percent =
            earlier_sync.map_or(0, |outcome| outcome.allowance.loss_counts.compute_percent());
        let measure_ratio = |index| {
            let scenario = Scenario {
                remembered_loss_percent,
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
pub(super) fn compute_floor(
    link: &mut Link,
    start: Duration,
    [upload, download]: [usize; 2],
) -> Duration {
    let time = start + link.compute_round_trip_time(start);
    let upload_time = link.compute_transfer_time(Direction::Upload, time, upload as u64);
    let download_time = link.compute_transfer_time(Direction::Download, time, download as u64);
    time + upload_time.max(download_time) + link.get_parameters().rtt - start
}

/// `GANNET_PROFILES` lists names, each optionally with `:RATE_FACTOR:ROUND_TRIP_FACTOR`. `GANNET_SEED` is the first seed,
/// `GANNET_SYNCS` the number of samples of each small sync, and `GANNET_TRANSFERS` that of each bulk transfer.
#[test]
#[ignore = "a measurement"]
fn measure_profiles() {
    let names = std::env::var("GANNET_PROFILES").expect("GANNET_PROFILES must list profiles");
    let first_seed = std::env::var("GANNET_SEED").map_or(0, |text| text.parse().unwrap());
    let sync_count = std::env::var("GANNET_SYNCS").map_or(500, |text| text.parse().unwrap());
    let transfer_count = (std::env::var("GANNET_TRANSFERS").ok()).map(|text| text.parse().unwrap());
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
            let [p50, p95, p99] = case.measure_syncs(byte_counts, has_probed, sync_count.max(1));
            row += &format!("{p50:.2} {p95:.2} {p99:.2} | ");
        }
        for direction in [Direction::Download, Direction::Upload] {
            let count =
                transfer_count.unwrap_or((60_000 / case.link.get_kbit_s(direction)).clamp(2, 24));
            let bulk = case.measure_bulk(direction, count);
            row += &format!(
                "{:.3} {:.2} {:.2} {:.2} {:.2} | ",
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

#[test]
#[ignore = "a measurement"]
fn measure_shared_links() {
    println!(
        "Flows, kbit/s, round trip and queue in ms, loss | one address, separate addresses, a relay's link with three times its rate behind it: floors, dropped, queue in round trips, first over last completion"
    );
    let measure_row =
        |(flow_count, kbit_s, rtt_ms, queue_ms, loss_fraction): (u32, u64, u64, u64, f64)| {
            let link = LinkParameters {
                queue_delay: Duration::from_millis(queue_ms),
                ..LinkParameters::for_site(
                    Duration::from_millis(rtt_ms),
                    [kbit_s; 2],
                    loss_fraction,
                )
            };
            let byte_count = (kbit_s * 125 * (3 + rtt_ms / 15)) as usize / flow_count as usize;
            let cells = [(false, false), (true, false), (true, true)].map(
                |(has_separate_addresses, has_device_link)| {
                    let scenario = Scenario {
                        has_separate_addresses,
                        device_link: has_device_link.then(|| {
                            LinkParameters::for_site(
                                Duration::ZERO,
                                [3 * kbit_s / u64::from(flow_count); 2],
                                0.0,
                            )
                        }),
                        start_times: (0..flow_count)
                            .map(|index| link.rtt * 20 * index / flow_count)
                            .collect(),
                        ..Scenario::new(link, 1, &vec![0; flow_count as usize], byte_count)
                    };
                    let outcome = scenario.run().unwrap();
                    let counters = outcome.link.get_counters().download;
                    let ends = Vec::from_iter(
                        (scenario.start_times.iter().zip(&outcome.completion_times))
                            .map(|(start, time)| *start + *time),
                    );
                    let times = outcome.completion_times.iter();
                    format!(
                        "{:.2} {:.3} {:.2} {:.2}",
                        ends.iter()
                            .max()
                            .unwrap()
                            .div_duration_f64(scenario.compute_floor()),
                        counters.overflow_bytes as f64 / counters.wire_bytes as f64,
                        outcome.median_queue_delay.div_duration_f64(link.rtt),
                        times
                            .clone()
                            .min()
                            .unwrap()
                            .div_duration_f64(*times.max().unwrap()),
                    )
                },
            );
            format!(
                "{flow_count:2} {kbit_s:6} {rtt_ms:3} {queue_ms:4} {loss_fraction:.2} | {}",
                cells.join(" | ")
            )
        };
    let links = vec![
        (2, 8000, 50, 1000, 0.0),
        (4, 20_000, 50, 1000, 0.0),
        (4, 20_000, 50, 200, 0.1),
        (8, 2000, 650, 650, 0.005),
        (8, 2000, 650, 6000, 0.005),
        (16, 20_000, 50, 0, 0.0),
        (32, 50_000, 50, 50, 0.0),
        (32, 20_000, 300, 50, 0.0),
    ];
    let rows: Vec<_> = links.into_par_iter().map(measure_row).collect();
    println!("{}", rows.join("\n"));
}

#[test]
fn bulk_transfer_is_near_its_floor_under_loss_jitter_and_policing() {
    // Headers alone make 1.05.
    for (name, max_floor_ratio, max_byte_ratio) in [
        ("wifi_loss_10", 1.12, 1.2),
        ("vsat_burst_loss", 1.13, 1.12),
        ("cell_jitter", 1.09, 1.06),
        ("certus", 1.17, 1.1),
        ("vsat_policer", 1.12, 1.4),
        ("policer_loss", 1.12, 1.35),
    ] {
        let case = Case {
            first_seed: 100,
            ..Case::new(name)
        };
        let count = if case.link.upload_kbit_s < 1000 {
            12
        } else {
            2
        };
        let bulk = case.measure_bulk(Direction::Upload, count);
        assert!(
            bulk.floor_ratio < max_floor_ratio
                && bulk.byte_ratio < max_byte_ratio
                && bulk.queue_rounds < 1.0,
            "{name}: {bulk:?}"
        );
    }
}

#[test]
fn bulk_transfer_and_a_cubic_flow_each_keep_a_part_of_the_link() {
    for (name, max_floor_ratio) in [
        ("cubic_short_buffer", 1.2),
        ("cubic_vsat_short_buffer", 1.4),
        ("cubic_vsat", 2.5),
    ] {
        let bulk = Case::new(name).measure_bulk(Direction::Download, 4);
        assert!(
            bulk.floor_ratio < max_floor_ratio && bulk.competitor_share > 1.0 / 3.0,
            "{name}: {bulk:?}"
        );
    }
}

#[test]
fn flow_recovers_from_a_very_low_ceiling() {
    let bulk = Case::new("wifi_loss_20").measure_bulk(Direction::Upload, 15);
    assert!(bulk.floor_ratio < 1.3, "{bulk:?}");
}

#[test]
fn aggregation_does_not_count_as_throttling() {
    for name in [
        "cell_aggregation",
        "cell_uplink_grants",
        "vsat_tdma",
        "starlink",
    ] {
        let bulk = Case::new(name).measure_bulk(Direction::Upload, 2);
        assert!(bulk.throttled_fraction == 0.0, "{name}: {bulk:?}");
    }
}

#[test]
fn jitter_and_short_time_slots_rarely_count_as_throttling() {
    let mut wifi = Case::new("wifi_jitter");
    (wifi.link.upload_kbit_s, wifi.link.rtt) = (1000, Duration::from_millis(150));
    for (case, max_fraction) in [(Case::new("certus"), 0.04), (wifi, 0.13)] {
        let bulk = case.measure_bulk(Direction::Upload, 96);
        assert!(
            bulk.throttled_fraction < max_fraction,
            "{}: {bulk:?}",
            case.profile
        );
    }
}

#[test]
fn transfer_follows_a_path_that_becomes_much_longer() {
    let link = LinkParameters::for_site(Duration::from_millis(40), [4000; 2], 0.0);
    let handover = Impairment::Handover {
        period: Duration::from_secs(10),
        outage: Duration::ZERO,
        capacity_fraction: 1.0,
        extra_delay: Duration::from_millis(100),
    };
    let scenario = Scenario {
        impairment: Some(handover),
        ..Scenario::new(link, 1, &[15_000_000], 0)
    };
    let time = scenario.run().unwrap().completion_times[0];
    assert!(time < scenario.compute_floor().mul_f64(1.4), "{time:?}");
}

#[test]
fn remembered_loss_keeps_an_edit_within_one_and_a_half_floors() {
    let [_, _, p99] = Case::new("wifi_loss_10").measure_syncs(EDIT_SYNC, true, 1000);
    assert!(p99 < 1.5, "{p99}");
}

#[test]
fn remembered_mtu_black_hole_costs_no_round_trip() {
    let [median, ..] = Case::new("vsat_mtu_1200").measure_syncs(SMALL_SYNC, true, 1);
    assert!(median < 1.15, "{median}");
}

#[test]
fn wrong_memory_of_an_mtu_black_hole_is_corrected() {
    let scenario = Scenario {
        memory_factor: Some(1.0),
        remembers_mtu_black_hole: true,
        ..Case::new("steady").create_scenario(0, [2_000_000; 2])
    };
    let outcome = scenario.run().unwrap();
    assert_eq!(outcome.allowance.has_mtu_black_hole, Some(false));
    let counters = outcome.link.get_counters();
    assert!(
        counters
            .upload
            .packet_count
            .max(counters.download.packet_count)
            < 2600,
        "{counters:?}"
    );
}

#[test]
fn time_slots_do_not_make_a_resumed_flow_overshoot() {
    let [median, p95, _] = Case::new("vsat_tdma").measure_syncs([120_000; 2], true, 100);
    assert!(median < 1.15 && p95 < 1.25, "{median}, {p95}");
}

#[test]
fn transfer_follows_a_path_that_becomes_17_times_as_long() {
    let link = LinkParameters::for_site(Duration::from_millis(40), [1000; 2], 0.0);
    let handover = Impairment::Handover {
        period: Duration::from_secs(30),
        outage: Duration::ZERO,
        capacity_fraction: 1.0,
        extra_delay: Duration::from_millis(330),
    };
    for seed in 1..5 {
        let scenario = Scenario {
            impairment: Some(handover),
            ..Scenario::new(link, seed, &[8_000_000], 0)
        };
        let time = scenario.run().unwrap().completion_times[0];
        assert!(
            time < scenario.compute_floor().mul_f64(1.15),
            "seed {seed}: {time:?}"
        );
    }
}

/// An open bug of `docs/known-issues.md`. Packets of one TDMA slot overstate the capacity, so a flow sends 256 KiB
/// into a full queue. Until it has retransmitted them at its share of the link, no session message can be written.
#[test]
#[should_panic(expected = "a flow refused writes")]
fn upload_on_a_shared_vsat_link_blocks_writes_for_less_than_the_stall_timeout() {
    /// The shortest timeout after which a daemon on this link reported "the sync made no progress".
    const STALL_TIMEOUT: Duration = Duration::from_secs(54);
    let link = LinkParameters::for_site(Duration::from_millis(650), [2000, 512], 0.005);
    for seed in 0..16 {
        let scenario = Scenario {
            profile: "vsat_tdma".parse().unwrap(),
            upload_delays: Vec::from_iter((0..8).map(|index| Duration::from_secs(2 * index))),
            ..Scenario::new(link, seed, &[1_500_000; 8], 0)
        };
        let delay = scenario.run().unwrap().max_write_delay;
        assert!(
            delay < STALL_TIMEOUT,
            "a flow refused writes for {delay:.1?} with seed {seed}, expected less than {STALL_TIMEOUT:?}"
        );
    }
}
