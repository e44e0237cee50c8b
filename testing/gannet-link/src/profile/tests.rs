use std::time::Duration;

use super::LinkProfile;
use crate::{
    Direction::{self, Download, Upload},
    Link, LinkParameters, MTU,
};

fn create_link(name: &str, seed: u64) -> Link {
    let profile: LinkProfile = name.parse().unwrap();
    Link::with_profile(profile.get_reference_parameters(), profile, seed)
}

/// Offers packets of 1,000 bytes at `load` times the nominal rate for `seconds`.
/// Returns the send and arrival time of each delivered one.
fn offer_load(link: &mut Link, direction: Direction, load: f64, seconds: f64) -> Vec<(f64, f64)> {
    let interval = 8.0 / (load * link.get_parameters().get_kbit_s(direction) as f64);
    (0..(seconds / interval) as u64)
        .filter_map(|index| {
            let now = index as f64 * interval;
            let arrival = link.transmit(direction, 1000, Duration::from_secs_f64(now))?;
            Some((now, arrival.as_secs_f64()))
        })
        .collect()
}

#[test]
fn unknown_name_is_refused_with_the_list_of_names() {
    let message = "starlnk".parse::<LinkProfile>().unwrap_err().to_string();
    assert!(message.contains("\"starlnk\"") && message.contains("starlink, "));
    assert_eq!(LinkProfile::default().get_name(), "steady");
}

#[test]
fn steady_floor_is_the_nominal_rate_and_round_trip() {
    let parameters = LinkParameters::for_site(Duration::from_millis(80), [8000, 800], 0.01);
    let mut link = Link::with_profile(parameters, LinkProfile::default(), 1);
    let start = Duration::from_secs(7);
    assert_eq!(link.compute_round_trip_time(start), parameters.rtt);
    let actual = link.compute_transfer_time(Upload, start, 200_000);
    assert_eq!(actual, Duration::from_secs(2));
}

#[test]
fn saturated_link_delivers_at_the_rate_of_its_floor() {
    let has_competitor = |profile: &LinkProfile| profile.get_name().starts_with("cubic");
    for profile in LinkProfile::list_all().filter(|profile| !has_competitor(profile)) {
        // Another rate and round trip than the profile's own.
        let parameters = LinkParameters::for_site(Duration::from_millis(100), [900, 600], 0.0);
        for direction in [Download, Upload] {
            let mut link = Link::with_profile(parameters, profile, 5);
            let packets = offer_load(&mut link, direction, 3.0, 100.0);
            let byte_count = 1000 * packets.len() as u64;
            let floor = link.compute_transfer_time(direction, Duration::ZERO, byte_count);
            let ratio = packets.last().unwrap().1 / floor.as_secs_f64();
            // One packet more than expected can move the floor past an outage.
            let max_error = match profile.get_name().ends_with("windows") {
                true => 0.25,
                false => 0.03,
            };
            assert!((ratio - 1.0).abs() < max_error, "{ratio} on {profile}");
        }
    }
}

#[test]
fn no_round_trip_is_shorter_than_its_floor() {
    for name in ["starlink_obstructed", "certus_stalls", "vsat_tdma"] {
        let mut link = create_link(name, 2);
        let mut ratios = Vec::from_iter((0..300).filter_map(|index| {
            let start = Duration::from_millis(3001 * index);
            let arrival = link.transmit(Upload, 1, start)?;
            let rtt = link.transmit(Download, 1, arrival)? - start;
            Some(rtt.div_duration_f64(link.compute_round_trip_time(start)))
        }));
        ratios.sort_by(f64::total_cmp);
        assert!(ratios[0] > 0.999, "{} on {name}", ratios[0]);
        assert!(ratios[ratios.len() / 2] < 1.15, "{ratios:?} on {name}");
    }
}

#[test]
fn trace_depends_on_the_seed_and_not_on_traffic() {
    let compute_floor =
        |link: &mut Link| link.compute_transfer_time(Download, Duration::from_secs(20), 3_000_000);
    let mut used_link = create_link("certus_stalls", 1);
    offer_load(&mut used_link, Download, 1.0, 500.0);
    let actual = compute_floor(&mut used_link);
    assert_eq!(actual, compute_floor(&mut create_link("certus_stalls", 1)));
    assert_ne!(actual, compute_floor(&mut create_link("certus_stalls", 2)));
}

#[test]
fn loss_and_delay_follow_the_parameters() {
    for (name, expected_loss, expected_max_delay) in [
        ("wifi_loss_10", 0.09..0.11, 0.025..0.03),
        ("vsat_burst_loss", 0.02..0.045, 0.3..0.31),
        ("cell_jitter", 0.0..0.001, 0.085..0.095),
        ("cell_stalls", 0.0..0.001, 2.5..3.1),
        ("cell_aggregation", 0.0..0.001, 0.055..0.067),
        ("windows", 0.55..0.8, 0.025..0.03),
    ] {
        let mut link = create_link(name, 3);
        let packets = offer_load(&mut link, Download, 0.1, 1000.0);
        assert!(packets.is_sorted_by_key(|packet| packet.1), "{name}");
        let counters = link.get_counters().download;
        let loss = counters.lost_packet_count as f64 / counters.packet_count as f64;
        assert!(expected_loss.contains(&loss), "{loss} on {name}");
        let delays = packets.iter().map(|(start, end)| end - start);
        let delay = delays.fold(0.0, f64::max);
        assert!(expected_max_delay.contains(&delay), "{delay} on {name}");
    }
}

#[test]
fn filters_drop_only_large_packets_or_only_udp() {
    let mut link = create_link("mtu_1200", 1);
    assert!(link.transmit(Upload, 1200, Duration::ZERO).is_some());
    assert!(link.transmit(Upload, 1201, Duration::ZERO).is_none());
    for (is_udp, expected) in [(true, 21), (false, 50)] {
        let mut link = create_link("udp_throttled", 1);
        let delivered =
            (0..50).filter_map(|_| link.transmit_packet(Upload, MTU, is_udp, Duration::ZERO));
        assert_eq!(delivered.count(), expected);
    }
}

#[test]
fn competitor_fills_the_queue_and_takes_the_remaining_capacity() {
    let mut link = create_link("cubic_vsat", 1);
    let packets = offer_load(&mut link, Download, 0.25, 200.0);
    let share = link.get_counters().download.competitor_bytes as f64 / (200.0 * 256_000.0);
    assert!((0.72..0.78).contains(&share), "{share}");
    let mean_delay =
        packets.iter().map(|(start, end)| end - start).sum::<f64>() / packets.len() as f64;
    assert!((1.4..2.3).contains(&mean_delay), "{mean_delay}");

    let next_day = Duration::from_secs(86_400);
    let delay = link.transmit(Download, 1, next_day).unwrap() - next_day;
    assert!(delay > Duration::from_secs(1), "{delay:?}");
    assert!(link.get_counters().download.competitor_bytes < 50_000_000);
}

/// Returns the ports of a UDP header after the middlebox, or `None` if it is dropped.
fn pass_datagram(
    link: &mut Link,
    direction: Direction,
    ports: [u16; 2],
    seconds: u64,
) -> Option<[u16; 2]> {
    let mut header = [ports[0], ports[1], 8, 1].map(u16::to_be_bytes);
    let (middlebox, now) = (
        link.middlebox.as_mut().unwrap(),
        Duration::from_secs(seconds),
    );
    middlebox.pass_segment(direction, true, header.as_flattened_mut(), now)?;
    Some([header[0], header[1]].map(u16::from_be_bytes))
}

#[test]
fn rebinding_changes_the_public_port_and_drops_replies_to_the_old_one() {
    let link = &mut create_link("nat_rebinding", 1);
    let [old_port, _] = pass_datagram(link, Upload, [40_000, 7], 0).unwrap();
    assert!(pass_datagram(link, Download, [7, old_port], 10).is_some());
    let [new_port, _] = pass_datagram(link, Upload, [40_000, 7], 12).unwrap();
    assert_eq!(pass_datagram(link, Download, [7, old_port], 12), None);
    assert_eq!(
        pass_datagram(link, Download, [7, new_port], 12),
        Some([7, 40_000])
    );
}

#[test]
fn udp_packet_limit_applies_to_each_flow() {
    let link = &mut create_link("udp_dies", 1);
    for port in [40_000, 40_001] {
        let delivered = (0..30).filter_map(|_| pass_datagram(link, Upload, [port, 7], 0));
        assert_eq!(delivered.count(), 10);
    }
}
