//! How often each route is probed. The metered intervals keep a device below 3 MB a day while its
//! server is unreachable, and still notice within 3 s that the link is back. See `journal/metered-links.md`.

use std::time::Duration;

use super::Route;

const UNMETERED_INTERVAL: Duration = Duration::from_secs(1);
/// The first intervals of a likely route double from this, since most outages are short.
pub(super) const FIRST_INTERVAL: Duration = Duration::from_millis(200);
/// So many rejections of the preferred route do not slow its probes, since its server is probably restarting.
const RESTART_REJECTION_COUNT: u32 = 20;
/// A TCP probe ends before the kernel repeats its SYN, unless the round trip needs longer.
const SHORT_LIFETIME: Duration = Duration::from_millis(950);
/// The first of every so many probes waits long enough for a link that has become much slower.
const LONG_PROBE_PERIOD: u32 = 32;
const LONG_STREAM_LIFETIME: Duration = Duration::from_millis(3900);
const UDP_LIFETIMES: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(300)];
/// An unlikely route is probed too rarely to wait for a long probe, so each lasts until the second repeated SYN.
const UNLIKELY_LIFETIME: Duration = Duration::from_millis(1950);
/// Probes behind an unanswered first flight slow to this fraction of its age, because they share its queue.
const PENDING_AGE_DIVISOR: u32 = 12;
const MAX_PENDING_INTERVAL: Duration = Duration::from_secs(30);
const MAX_FALLBACK_DELAY: Duration = Duration::from_secs(8);
const MAX_STREAM_DELAY: Duration = Duration::from_secs(60);

/// How likely a route is to be the next that works.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rank {
    /// It worked last, or it is the only one.
    Preferred,
    /// No route has worked yet.
    Possible,
    /// Another route worked last.
    Unlikely,
}

/// What the time to a route's next probe depends on.
#[derive(Clone, Copy, Debug)]
pub(super) struct ProbeHistory {
    pub route: Route,
    pub rank: Rank,
    pub probe_count: u32,
    /// A rejection is a packet too, and a larger one.
    pub is_rejected: bool,
    pub rejection_count: u32,
    pub is_metered: bool,
}

impl ProbeHistory {
    /// Returns the time from the latest probe to the next.
    pub fn compute_interval(&self) -> Duration {
        let is_restarting =
            self.rank == Rank::Preferred && self.rejection_count <= RESTART_REJECTION_COUNT;
        let metered_ms = match (self.rank, self.route, self.is_rejected && !is_restarting) {
            (Rank::Unlikely, Route::Https(_), _) | (Rank::Possible, Route::Https(_), true) => {
                180_000
            }
            (Rank::Unlikely, _, true) | (Rank::Possible, Route::Tcp, true) => 60_000,
            (Rank::Unlikely, _, false) => 25_000,
            (_, Route::Udp(address), true) if address.is_ipv6() => 5200,
            (Rank::Possible, ..) | (.., true) => 2900,
            (Rank::Preferred, Route::Udp(address), _) if address.is_ipv4() => 1250,
            (Rank::Preferred, ..) => 2100,
        };
        let interval = Duration::from_millis(metered_ms);
        if self.rank == Rank::Unlikely {
            return interval;
        }
        let interval = if self.is_metered {
            interval
        } else {
            UNMETERED_INTERVAL
        };
        // A silent TCP probe is still in progress, and the kernel repeats it.
        match self.is_rejected || matches!(self.route, Route::Udp(_)) {
            true => {
                interval.min(FIRST_INTERVAL * (1 << self.probe_count.saturating_sub(1).min(12)))
            }
            false => interval,
        }
    }

    /// Returns how long the next probe waits for its answer, on a path that last had `round_trip`.
    pub fn compute_lifetime(&self, round_trip: Duration) -> Duration {
        // A route that is probed minutes apart would wait hours for its next long probe.
        let is_long = self.probe_count.is_multiple_of(LONG_PROBE_PERIOD)
            || matches!((self.rank, self.route), (Rank::Unlikely, Route::Https(_)));
        match (self.route, is_long) {
            (Route::Udp(_), _) => UDP_LIFETIMES[usize::from(is_long)],
            // Every outage pays for this probe, and the kernel repeats its SYN each second.
            _ if self.rank == Rank::Unlikely && self.probe_count == 0 => {
                LONG_STREAM_LIFETIME + 4 * round_trip
            }
            (_, true) => LONG_STREAM_LIFETIME + 16 * round_trip,
            (_, false) if self.rank == Rank::Unlikely => UNLIKELY_LIFETIME.max(2 * round_trip),
            (_, false) => SHORT_LIFETIME.max(2 * round_trip),
        }
    }
}

/// Returns the shortest interval of probes while a first flight of this `age` is unanswered.
pub(crate) fn compute_pending_interval(age: Duration) -> Duration {
    (age / PENDING_AGE_DIVISOR).clamp(Duration::from_secs(2), MAX_PENDING_INTERVAL)
}

/// Returns how long TCP and HTTPS wait for a UDP handshake whose previous one took `handshake_time`.
/// A connection that loses the race costs 220 bytes, and over 1 kB if a queue makes the kernel repeat its SYN.
pub(super) fn compute_fallback_delay(handshake_time: Duration) -> Duration {
    (2 * handshake_time).min(MAX_FALLBACK_DELAY)
}

/// Returns how long TCP and HTTPS rest after `failure_count` failed handshakes. A captive portal
/// or an accelerator accepts every connection, so their probes alone prove nothing.
pub(super) fn compute_stream_delay(failure_count: u32) -> Duration {
    (FIRST_INTERVAL * ((1 << failure_count.min(12)) - 1)).min(MAX_STREAM_DELAY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_rejections_after_a_long_outage_do_not_slow_the_probes() {
        let compute_interval = |rejection_count| {
            ProbeHistory {
                route: Route::Udp("192.0.2.1:1".parse().unwrap()),
                rank: Rank::Preferred,
                probe_count: 1000,
                is_rejected: true,
                rejection_count,
                is_metered: true,
            }
            .compute_interval()
            .as_millis()
        };
        assert_eq!([1, 20, 21].map(compute_interval), [1250, 1250, 2900]);
    }

    #[test]
    fn an_unlikely_route_is_found_on_a_link_with_a_long_round_trip() {
        for (route, probe_count) in [
            (Route::Tcp, 0),
            (Route::Https(443), 0),
            (Route::Https(443), 1),
        ] {
            let history = ProbeHistory {
                route,
                rank: Rank::Unlikely,
                probe_count,
                is_rejected: false,
                rejection_count: 0,
                is_metered: true,
            };
            let lifetime = history.compute_lifetime(Duration::from_millis(20));
            assert!(lifetime > Duration::from_secs(3), "{history:?}");
        }
    }

    #[test]
    fn probes_for_a_server_that_was_reached_over_udp_cost_under_3_mb_a_day() {
        for (address, header_bytes) in [("192.0.2.1:1", 20), ("[2001:db8::1]:1", 40)] {
            for is_rejected in [false, true] {
                let probe_bytes = header_bytes + 9;
                let udp_bytes =
                    probe_bytes + u32::from(is_rejected) * (header_bytes + 8 + probe_bytes);
                let tcp_bytes = header_bytes + 40 + u32::from(is_rejected) * (header_bytes + 20);
                let routes = [
                    (
                        Route::Udp(address.parse().unwrap()),
                        Rank::Preferred,
                        udp_bytes,
                    ),
                    // A silent probe includes one repeated SYN.
                    (
                        Route::Tcp,
                        Rank::Unlikely,
                        (2 - u32::from(is_rejected)) * tcp_bytes + udp_bytes,
                    ),
                    (Route::Https(443), Rank::Unlikely, tcp_bytes),
                ];
                let intervals = routes.map(|(route, rank, _)| {
                    ProbeHistory {
                        route,
                        rank,
                        probe_count: 100,
                        is_rejected,
                        rejection_count: 100,
                        is_metered: true,
                    }
                    .compute_interval()
                });
                let daily_bytes: f64 = (routes.iter().zip(intervals))
                    .map(|((.., byte_count), interval)| {
                        f64::from(*byte_count) * 86_400.0 / interval.as_secs_f64()
                    })
                    .sum();
                assert!(daily_bytes < 3e6, "{daily_bytes} bytes to {address}");
                assert!(is_rejected || intervals[0] < Duration::from_millis(2200));
            }
        }
    }
}
