//! What connections have shown about the network, for the later connections of any process.
//!
//! Each verdict expires. One about UDP also applies only to the network on which it was made.

use std::{
    net::IpAddr,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};

use crate::udp::NetworkTag;

/// How long TCP is preferred, and how long a failed trial of TCP or an MTU black hole is remembered.
const UDP_FAILURE_LIFETIME: Duration = Duration::from_secs(3600);
const LONG_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// Two round trips are of one network if neither exceeds this multiple of the other plus the jitter.
const ROUND_TRIP_FACTOR: u32 = 2;
const ROUND_TRIP_JITTER_MS: u32 = 10;

/// The verdicts about the path to one server.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Verdicts {
    /// UDP passes the handshake, and is then dropped or throttled.
    udp_failure: Option<Verdict>,
    /// UDP seemed throttled, and TCP was no faster, this many times in a row.
    failed_trials: Option<(Verdict, u32)>,
    /// When large packets were first dropped. A connection checks that again by itself, so any network will do.
    mtu_black_hole_time: Option<u64>,
    /// The public network of the latest answered probe. Many networks have the same local address and round trip.
    network_tag: Option<NetworkTag>,
}

/// What tells one network from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Network {
    pub local_address: Option<IpAddr>,
    pub round_trip_ms: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Verdict {
    network: Network,
    /// In seconds since 1970.
    time: u64,
}

impl Network {
    fn matches(self, other: Self) -> bool {
        let [first, second] = [self, other].map(|network| u32::from(network.round_trip_ms));
        self.local_address == other.local_address
            && first.max(second) <= ROUND_TRIP_FACTOR * first.min(second) + ROUND_TRIP_JITTER_MS
    }
}

impl Verdict {
    fn new(network: Network) -> Self {
        Self {
            network,
            time: read_clock(),
        }
    }

    fn applies(self, network: Network, lifetime: Duration) -> bool {
        self.network.matches(network) && is_recent(self.time, lifetime)
    }
}

impl Verdicts {
    pub(super) fn has_udp_failure(&self, network: Network) -> bool {
        self.udp_failure
            .is_some_and(|verdict| verdict.applies(network, UDP_FAILURE_LIFETIME))
    }

    /// Returns whether any verdict depends on the network.
    pub(super) fn needs_network(&self) -> bool {
        self.udp_failure.is_some() || self.failed_trials.is_some()
    }

    pub(super) fn record_udp_failure(&mut self, network: Network) {
        (self.udp_failure, self.failed_trials) = (Some(Verdict::new(network)), None);
    }

    /// Takes the `tag` of a probe's answer. Returns whether it ends a verdict against UDP from another network.
    pub(super) fn record_network_tag(&mut self, tag: NetworkTag) -> bool {
        let has_moved = self
            .network_tag
            .replace(tag)
            .is_some_and(|known| known != tag);
        has_moved && self.udp_failure.take().is_some()
    }

    pub(super) fn forget_udp_failure(&mut self) {
        self.udp_failure = None;
    }

    pub(super) fn count_failed_trials(&self, network: Network) -> u32 {
        let trials = self
            .failed_trials
            .filter(|(verdict, _)| verdict.applies(network, LONG_LIFETIME));
        trials.map_or(0, |(_, count)| count)
    }

    pub(super) fn record_failed_trial(&mut self, network: Network) {
        self.failed_trials = Some((
            Verdict::new(network),
            self.count_failed_trials(network).saturating_add(1),
        ));
    }

    pub(super) fn has_mtu_black_hole(&self) -> bool {
        self.mtu_black_hole_time
            .is_some_and(|time| is_recent(time, LONG_LIFETIME))
    }

    /// A repeated verdict keeps its time, since the server sends small packets whenever it is asked to.
    pub(super) fn set_mtu_black_hole(&mut self, has_black_hole: bool) {
        if has_black_hole != self.has_mtu_black_hole() {
            self.mtu_black_hole_time = has_black_hole.then(read_clock);
        }
    }
}

fn read_clock() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs()
}

/// A time in the future is not recent, so a clock that is set back cannot prolong a verdict.
fn is_recent(time: u64, lifetime: Duration) -> bool {
    read_clock()
        .checked_sub(time)
        .is_some_and(|age| age < lifetime.as_secs())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_network(last_byte: u8, round_trip_ms: u16) -> Network {
        Network {
            local_address: Some([192, 168, 0, last_byte].into()),
            round_trip_ms,
        }
    }

    #[test]
    fn udp_failure_applies_only_to_its_network_and_within_its_lifetime() {
        let (mut verdicts, network) = (Verdicts::default(), create_network(2, 600));
        verdicts.record_udp_failure(network);
        assert!(verdicts.has_udp_failure(create_network(2, 700)));
        assert!(!verdicts.has_udp_failure(create_network(3, 600)));
        assert!(!verdicts.has_udp_failure(create_network(2, 50)));
        for time in [
            read_clock() - UDP_FAILURE_LIFETIME.as_secs(),
            read_clock() + 60,
        ] {
            verdicts.udp_failure = Some(Verdict { network, time });
            assert!(!verdicts.has_udp_failure(network));
        }
    }

    #[test]
    fn udp_failure_ends_when_the_public_network_changes() {
        let (mut verdicts, network) = (Verdicts::default(), create_network(2, 50));
        verdicts.record_udp_failure(network);
        for (tag, expected) in [([1, 1], true), ([1, 1], true), ([2, 2], false)] {
            assert_eq!(verdicts.record_network_tag(tag), !expected);
            assert_eq!(verdicts.has_udp_failure(network), expected);
        }
    }

    #[test]
    fn repeated_mtu_black_hole_still_expires() {
        let time = read_clock() - 100;
        let mut verdicts = Verdicts {
            mtu_black_hole_time: Some(time),
            ..Verdicts::default()
        };
        verdicts.set_mtu_black_hole(true);
        assert_eq!(verdicts.mtu_black_hole_time, Some(time));
        verdicts.set_mtu_black_hole(false);
        assert!(!verdicts.has_mtu_black_hole());
    }
}
