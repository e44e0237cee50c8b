//! The parameters of each profile. `journal/link-emulator.md` says which come from published measurements.

use super::{
    Conditions, Policer,
    trace::{
        Distribution::{Choice, Exponential, LogUniform, Uniform},
        Effect, Episodes, Steps,
    },
};
use crate::Direction::{Download, Upload};

/// Download kbit/s, upload kbit/s, and the round trip in milliseconds.
type Reference = (u64, u64, u64);
/// The name, the reference link, the buffer in seconds, and the function that sets the other conditions.
type Entry = (&'static str, Reference, f64, fn(&mut Conditions));

const BROADBAND: Reference = (8000, 4000, 50);
const VSAT: Reference = (2048, 512, 600);
const STARLINK: Reference = (30_000, 8000, 45);
const CERTUS: Reference = (352, 352, 700);

#[rustfmt::skip]
pub(super) const CATALOGUE: &[Entry] = &[
    ("steady", BROADBAND, 0.2, |_| {}),
    ("vsat_steady", VSAT, 1.0, |_| {}),
    ("starlink_steady", STARLINK, 0.25, |_| {}),
    ("starlink", STARLINK, 0.25, add_starlink),
    ("starlink_obstructed", STARLINK, 0.25, |link| {
        add_starlink(link);
        link.episodes.push(Episodes::for_link(Uniform(5.0, 20.0), Uniform(1.0, 3.0), Effect::Loss(1.0)));
    }),
    ("starlink_reordering", STARLINK, 0.25, |link| { add_starlink(link); link.reordering = Some((0.02, 0.010)) }),
    ("starlink_windows", STARLINK, 0.25, |link| { add_starlink(link); add_windows(link) }),
    ("vsat_on_demand", VSAT, 3.0, |link| { link.slot_times = [0.010, 0.125]; link.has_upload_grants = true }),
    ("vsat_burst_loss", VSAT, 1.0, |link| link.episodes.push(Episodes {
        is_per_direction: true,
        ..Episodes::for_link(Exponential(0.0, 3.0), Exponential(0.0, 0.2), Effect::Loss(0.5))
    })),
    ("vsat_tdma", VSAT, 1.0, |link| link.slot_times = [0.125; 2]),
    ("vsat_deep_buffer", VSAT, 15.0, |_| {}),
    ("vsat_shallow_buffer", VSAT, 0.04, |_| {}),
    ("vsat_policer", VSAT, 1.0, add_policer),
    ("policer", BROADBAND, 1.0, add_policer),
    ("policer_loss", (4000, 2000, 200), 0.3, |link| { add_policer(link); link.loss_fraction = 0.05 }),
    ("certus", CERTUS, 10.0, add_certus),
    ("certus_stalls", CERTUS, 10.0, |link| {
        add_certus(link);
        link.episodes.push(Episodes::for_link(Uniform(15.0, 40.0), Uniform(5.0, 30.0), Effect::Stall));
    }),
    ("cell_swing", (2000, 800, 80), 3.0, |link| link.rate_factors = Some(Steps(1.0, LogUniform(0.256, 2.56)))),
    ("cell_stalls", (5000, 2000, 80), 3.0, |link| {
        link.episodes.push(Episodes::for_link(Uniform(3.0, 9.0), Uniform(0.3, 3.0), Effect::Stall));
    }),
    ("cell_jitter", (8000, 4000, 120), 1.0, |link| link.delay_factors = Some(Steps(0.1, Uniform(0.5, 1.5)))),
    ("cell_aggregation", BROADBAND, 1.0, |link| link.slot_times = [0.040; 2]),
    ("cell_uplink_grants", BROADBAND, 1.0, |link| link.slot_times = [0.0, 0.020]),
    ("wifi_jitter", (8000, 4000, 90), 1.0, |link| link.delay_factors = Some(Steps(0.05, Exponential(1.0 / 3.0, 2.0 / 3.0)))),
    ("reordering", BROADBAND, 0.2, |link| link.reordering = Some((0.05, 0.020))),
    ("wifi_loss_5", BROADBAND, 0.2, |link| link.loss_fraction = 0.05),
    ("wifi_loss_10", BROADBAND, 0.2, |link| link.loss_fraction = 0.10),
    ("wifi_loss_20", BROADBAND, 0.2, |link| link.loss_fraction = 0.20),
    ("cubic_short_buffer", BROADBAND, 0.05, |link| link.competitor = Some(Download)),
    ("cubic_long_buffer", BROADBAND, 0.5, |link| link.competitor = Some(Download)),
    ("cubic_vsat", VSAT, 2.0, |link| link.competitor = Some(Download)),
    ("cubic_vsat_short_buffer", VSAT, 0.6, |link| link.competitor = Some(Download)),
    ("cubic_vsat_deep_buffer", VSAT, 6.0, |link| link.competitor = Some(Download)),
    ("cubic_upload", BROADBAND, 0.5, |link| link.competitor = Some(Upload)),
    ("cubic_vsat_upload", VSAT, 2.0, |link| link.competitor = Some(Upload)),
    ("nat_rebinding", BROADBAND, 0.2, |link| link.rebinding_period = Some(11.0)),
    ("vsat_nat_rebinding", VSAT, 1.0, |link| link.rebinding_period = Some(15.0)),
    // Devices share their network namespace, so only their public port changes, not their own address.
    ("address_change", BROADBAND, 0.2, |link| link.rebinding_period = Some(10.0)),
    ("mtu_1400", BROADBAND, 0.2, |link| link.mtu = Some(1400)),
    ("mtu_1200", BROADBAND, 0.2, |link| link.mtu = Some(1200)),
    ("vsat_mtu_1200", VSAT, 1.0, |link| link.mtu = Some(1200)),
    ("mtu_1200_mss_clamped", BROADBAND, 0.2, |link| { link.mtu = Some(1200); link.clamped_mss = Some(1160) }),
    ("udp_throttled", BROADBAND, 0.2, |link| link.policer = Some(Policer::Udp { kbit_s: 256, burst_bytes: 32_000 })),
    ("udp_throttled_no_burst", BROADBAND, 0.2, |link| link.policer = Some(Policer::Udp { kbit_s: 256, burst_bytes: 3000 })),
    ("udp_dies", BROADBAND, 0.2, |link| link.udp_packet_limit = Some(10)),
    ("vsat_udp_dies", VSAT, 1.0, |link| link.udp_packet_limit = Some(10)),
    ("windows", BROADBAND, 0.2, add_windows),
    ("vsat_windows", VSAT, 1.0, add_windows),
    ("policer_windows", BROADBAND, 1.0, |link| { add_policer(link); add_windows(link) }),
    ("policer_mtu_1400", BROADBAND, 1.0, |link| { add_policer(link); link.mtu = Some(1400) }),
    ("aggregation_windows", BROADBAND, 1.0, |link| { link.slot_times = [0.020; 2]; add_windows(link) }),
    ("vsat_tdma_mtu_1400", VSAT, 1.0, |link| { link.slot_times = [0.125; 2]; link.mtu = Some(1400) }),
    ("fast_200_150", (200_000, 200_000, 150), 0.15, |_| {}),
    ("fast_200_300", (200_000, 200_000, 300), 0.3, |_| {}),
    ("fast_500_150", (500_000, 500_000, 150), 0.15, |_| {}),
    ("fast_500_300", (500_000, 500_000, 300), 0.3, |_| {}),
];

fn add_starlink(link: &mut Conditions) {
    link.rate_factors = Some(Steps(15.0, Uniform(0.5, 1.5)));
    link.delay_factors = Some(Steps(15.0, Uniform(2.0 / 3.0, 4.0 / 3.0)));
    link.loss_fraction = 0.004;
    link.handover_duration = Some(Uniform(0.05, 0.2));
    link.slot_times = [0.00133, 0.008];
    link.upload_jitter = 0.008;
}

fn add_certus(link: &mut Conditions) {
    link.rate_factors = Some(Steps(5.0, Choice(&[0.25, 0.5, 1.0, 1.0])));
    link.delay_factors = Some(Steps(2.0, Uniform(5.0 / 7.0, 11.0 / 7.0)));
    link.loss_fraction = 0.005;
    link.slot_times = [0.09; 2];
}

fn add_policer(link: &mut Conditions) {
    link.policer = Some(Policer::Nominal);
}

fn add_windows(link: &mut Conditions) {
    let (gap, length) = (Uniform(5.0, 15.0), Uniform(10.0, 30.0));
    link.episodes
        .push(Episodes::for_link(gap, length, Effect::Loss(1.0)));
}
