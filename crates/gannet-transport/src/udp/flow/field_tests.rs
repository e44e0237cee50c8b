//! Flows on the impaired links of [`list_field_links`], in virtual time.

use std::time::Duration;

use gannet_link::{Impairment, LinkParameters, list_field_links};

use super::simulation::{Outcome, Scenario};

fn run_exchange(link_name: &str, seed: u64, upload_bytes: usize, download_bytes: usize) -> Outcome {
    let mut links = list_field_links().into_iter();
    let link = links.find(|link| link.name == link_name).unwrap();
    let scenario = Scenario {
        impairment: Some(link.impairment),
        ..Scenario::new(link.parameters, seed, &[upload_bytes], download_bytes)
    };
    scenario.run().unwrap()
}

#[test]
fn every_field_link_delivers_every_byte() {
    for link in list_field_links() {
        for seed in 0..3 {
            run_exchange(link.name, seed, 500_000, 500_000);
        }
    }
}

#[test]
fn jump_beyond_a_policer_ends_after_one_round_trip() {
    let outcome = run_exchange("policer_16k", 1, 15_000, 1_000_000);
    let wire_bytes = outcome.link.get_counters().sum_wire_bytes();
    assert!(wire_bytes < 2_000_000, "{wire_bytes} bytes");
}

#[test]
fn rate_recovers_soon_after_loss_bursts() {
    let measure_time = |seed| run_exchange("bursts_100ms", seed, 10_000_000, 0).completion_times[0];
    let mean_time = (0..10).map(measure_time).sum::<Duration>() / 10;
    // The link needs 9 s.
    assert!(mean_time < Duration::from_secs(11), "{mean_time:?}");
}

#[test]
fn client_measures_a_throttled_rate_in_either_direction() {
    for link_name in ["udp_policer", "udp_shaper"] {
        for (upload_bytes, download_bytes) in [(500_000, 0), (0, 500_000)] {
            let outcome = run_exchange(link_name, 1, upload_bytes, download_bytes);
            let throttling = outcome.throttlings[0].unwrap();
            let kbit_s = throttling.delivered_bytes as f64 * 8e-3 / throttling.period.as_secs_f64();
            assert!(
                (800.0..1100.0).contains(&kbit_s),
                "{kbit_s} kbit/s on {link_name}"
            );
        }
    }
}

#[test]
fn shapers_with_small_and_large_buckets_count_as_throttling() {
    for (burst_bytes, min_count) in [(4000, 33), (8000, 31), (16_000, 31), (64_000, 27)] {
        let is_detected = |index: &usize| {
            let (kbit_s, max_delay_ms) =
                ([256, 1000, 2500][index % 3], [50, 200, 1000][index / 3 % 3]);
            let round_trip = Duration::from_millis([30, 150][index / 9 % 2]);
            let link = LinkParameters::for_site(round_trip, [10_000; 2], 0.0);
            let mut byte_counts = [0; 2];
            byte_counts[index / 18] = kbit_s as usize * 2000;
            let scenario = Scenario {
                impairment: Some(Impairment::RateLimit {
                    kbit_s,
                    burst_bytes,
                    max_delay: Duration::from_millis(max_delay_ms),
                    is_udp_only: true,
                }),
                ..Scenario::new(link, 1, &byte_counts[..1], byte_counts[1])
            };
            scenario.run().unwrap().throttlings[0].is_some()
        };
        let count = (0..36).filter(is_detected).count();
        assert!(count >= min_count, "{count} of 36 with {burst_bytes} bytes");
    }
}

/// The link and the transfers of `sync_and_clone_change_to_tcp_where_udp_is_throttled`, which runs in real time.
#[test]
fn policer_receives_at_most_one_jump_before_throttling_is_measured() {
    let link = LinkParameters::for_site(Duration::from_millis(100), [20_000; 2], 0.0);
    let policer = Impairment::RateLimit {
        kbit_s: 100,
        burst_bytes: 32_000,
        max_delay: Duration::ZERO,
        is_udp_only: true,
    };
    let outcomes = [(1_000_000, 0), (0, 1_000_000)].map(|(upload_bytes, download_bytes)| {
        let scenario = Scenario {
            impairment: Some(policer),
            ..Scenario::new(link, 1, &[upload_bytes], download_bytes)
        };
        let outcome = scenario.run().unwrap();
        assert!(outcome.bytes_before_throttling.is_some(), "{outcome:?}");
        outcome
    });
    let server_byte_counts =
        (outcomes.each_ref()).map(|outcome| outcome.server_bytes_before_protocol_change);
    assert!(
        server_byte_counts.iter().sum::<usize>() < 1_000_000,
        "{server_byte_counts:?} bytes of UDP on the server's side of the policer"
    );
    let byte_counts = outcomes.map(|outcome| outcome.bytes_before_protocol_change);
    // Each transfer sends one jump, and then what the policer passes in a period.
    assert!(
        byte_counts.iter().sum::<usize>() < 1_100_000,
        "{byte_counts:?} bytes of UDP"
    );
}

#[test]
fn shared_link_and_slow_reader_do_not_count_as_throttling() {
    let link = LinkParameters::for_site(Duration::from_millis(50), [10_000; 2], 0.01);
    let slow_reader = Scenario {
        read_rate: 100_000.0,
        ..Scenario::new(link, 1, &[2_000_000], 0)
    };
    for scenario in [
        Scenario::new(link, 1, &[1_000_000; 8], 0),
        Scenario::new(link, 1, &[0; 8], 1_000_000),
        slow_reader,
    ] {
        let throttlings = scenario.run().unwrap().throttlings;
        assert!(
            throttlings.iter().all(Option::is_none),
            "{throttlings:?} for {scenario:?}"
        );
    }
}

#[test]
fn queue_of_an_oversized_first_flight_drains_during_a_transfer_in_both_directions() {
    let link = LinkParameters::for_site(Duration::from_millis(1500), [22; 2], 0.0);
    let scenario = Scenario {
        // Without a remembered capacity the client asks for 30 packets, which take 14 s.
        memory_factor: Some(0.0),
        ..Scenario::new(link, 1, &[55_000], 99_000)
    };
    let delay = scenario.run().unwrap().max_late_queue_delay;
    assert!(delay < Duration::from_secs(6), "{delay:?}");
}

#[test]
fn sender_that_shares_its_cpu_fills_the_link() {
    let link = LinkParameters::for_site(Duration::from_millis(20), [10_000; 2], 0.0);
    let scenario = Scenario {
        max_time_slice: Duration::from_millis(12),
        ..Scenario::new(link, 1, &[3_000_000], 0)
    };
    let time = scenario.run().unwrap().completion_times[0];
    assert!(time < scenario.compute_floor().mul_f64(1.2), "{time:?}");
}
