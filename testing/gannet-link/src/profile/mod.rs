//! Named models of real links, which scale to a given rate and round trip.
//!
//! Inside this module, times are seconds and rates are bytes per second.

mod catalogue;
mod competitor;
mod grant;
mod middlebox;
mod queue;
#[cfg(test)]
mod tests;
mod trace;

use std::{fmt, str::FromStr, time::Duration};

use self::{
    catalogue::CATALOGUE,
    trace::{Distribution, Episodes, Steps},
};
pub(crate) use self::{middlebox::Middlebox, queue::ProfiledQueue};
use crate::{Direction, LinkParameters};

/// A named behaviour of a link: changing rates and delays, loss, stalls, buffers, other traffic and middleboxes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LinkProfile {
    /// The index in the catalogue, which starts with `steady`.
    index: usize,
}

/// A name that no [`LinkProfile`] has.
#[derive(Debug, thiserror::Error)]
#[error("unknown link profile {name:?}; the profiles are {}", list_names())]
pub struct UnknownProfileError {
    name: String,
}

/// What a profile adds to a link's parameters.
#[derive(Clone, Debug, Default)]
struct Conditions {
    /// The size of each queue, as transmission time at the nominal rate.
    buffer_time: f64,
    rate_factors: Option<Steps>,
    delay_factors: Option<Steps>,
    loss_fraction: f64,
    /// The length of the interval with 50% loss that starts each step of `rate_factors`.
    handover_duration: Option<Distribution>,
    episodes: Vec<Episodes>,
    /// By [`Direction`]: packets are released together at multiples of this time.
    slot_times: [f64; 2],
    /// The bound of a uniformly distributed delay of each uploaded packet. The order is kept.
    upload_jitter: f64,
    /// The fraction of the packets that later ones overtake, and their mean delay.
    reordering: Option<(f64, f64)>,
    policer: Option<Policer>,
    /// Whether the uplink's capacity is granted on demand.
    has_upload_grants: bool,
    /// The direction of a TCP flow with cubic that always has data.
    competitor: Option<Direction>,
    /// Larger packets are dropped without an ICMP error.
    mtu: Option<usize>,
    /// The maximum segment size that is written into TCP handshakes.
    clamped_mss: Option<u16>,
    /// The packets that each UDP flow may send in each direction.
    udp_packet_limit: Option<u32>,
    /// The time after which a NAT loses all bindings and uses other ports, repeatedly.
    rebinding_period: Option<f64>,
}

#[derive(Clone, Copy, Debug)]
enum Policer {
    /// Enforces the nominal rate for all protocols, on a line that is ten times as fast.
    Nominal,
    /// Limits only UDP.
    Udp { kbit_s: u64, burst_bytes: usize },
}

impl LinkProfile {
    /// Lists all profiles.
    pub fn list_all() -> impl Iterator<Item = Self> {
        (0..CATALOGUE.len()).map(|index| Self { index })
    }

    /// Returns the name by which the profile is parsed.
    pub fn get_name(self) -> &'static str {
        CATALOGUE[self.index].0
    }

    /// Returns the rates and the round trip of the link that the profile was modelled on.
    pub fn get_reference_parameters(self) -> LinkParameters {
        let (download_kbit_s, upload_kbit_s, rtt_ms) = CATALOGUE[self.index].1;
        let rtt = Duration::from_millis(rtt_ms);
        LinkParameters {
            queue_delay: Duration::from_secs_f64(self.build_conditions().buffer_time),
            ..LinkParameters::for_site(rtt, [download_kbit_s, upload_kbit_s], 0.0)
        }
    }

    /// Returns the size above which IP packets are dropped silently, if the profile has one.
    pub fn get_mtu(self) -> Option<usize> {
        self.build_conditions().mtu
    }

    fn build_conditions(self) -> Conditions {
        let (_, _, buffer_time, modify) = CATALOGUE[self.index];
        let mut conditions = Conditions {
            buffer_time,
            ..Conditions::default()
        };
        modify(&mut conditions);
        conditions
    }
}

impl FromStr for LinkProfile {
    type Err = UnknownProfileError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::list_all()
            .find(|profile| profile.get_name() == name)
            .ok_or_else(|| UnknownProfileError { name: name.into() })
    }
}

impl fmt::Display for LinkProfile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

impl fmt::Debug for LinkProfile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

fn list_names() -> String {
    Vec::from_iter(LinkProfile::list_all().map(LinkProfile::get_name)).join(", ")
}
