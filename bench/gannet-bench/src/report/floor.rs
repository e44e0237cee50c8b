//! The least time in which a site's link can carry a transfer.

use std::time::Duration;

use gannet_link::Direction;

use super::Timeline;
use crate::plan::Plan;

/// Returns two round trips plus the slower direction's time for `[upload, download]` bytes, on the link of the
/// device of `timeline` as it was from the window `window_index` on.
pub(super) fn compute_floor_ms(
    plan: &Plan,
    timeline: &Timeline,
    window_index: usize,
    byte_counts: [u64; 2],
) -> f64 {
    let site_index = plan.devices[timeline.device_index].site_index;
    let (parameters, profile, seed) = plan.describe_link(site_index);
    let profile = timeline
        .link_origin_s
        .map_or_else(Default::default, |_| profile);
    let mut link = gannet_link::Link::with_profile(parameters, profile, seed);
    let period = timeline.periods[window_index];
    let start_s = timeline.link_origin_s.unwrap_or(0.0) + period.start_s.unwrap_or(period.open_s);
    let start = Duration::from_secs_f64(start_s.max(0.0));
    let loss_fraction = plan.workload.groups[plan.sites[site_index].group_index].loss_fraction;

    let mut time = start + link.compute_round_trip_time(start);
    let [upload_bytes, download_bytes] =
        byte_counts.map(|count| (count as f64 / (1.0 - loss_fraction)) as u64);
    time += (link.compute_transfer_time(Direction::Upload, time, upload_bytes))
        .max(link.compute_transfer_time(Direction::Download, time, download_bytes));
    time += link.compute_round_trip_time(time);
    (time - start).as_secs_f64() * 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    fn compute_ship_floor_ms(assignment: &str) -> f64 {
        let plan = Plan::new(Workload::parse("", &[assignment.to_owned()]).unwrap());
        let timeline = Timeline {
            link_origin_s: Some(3.0),
            periods: vec![Default::default()],
            ..Timeline::default()
        };
        compute_floor_ms(&plan, &timeline, 0, [62_500_000, 62_500_000])
    }

    #[test]
    fn floor_is_two_round_trips_plus_the_slower_direction() {
        assert!((compute_ship_floor_ms("loss_fraction=0.5") - 200_100.0).abs() < 0.01);
    }

    #[test]
    fn floor_counts_the_stalls_of_a_profile() {
        assert!(compute_ship_floor_ms("link_profile=cell_stalls") > 110_000.0);
    }
}
