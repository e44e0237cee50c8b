//! The time that the current transfers still need, for the command line and the daemon's page alike.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use gannet_sync::blocks::Flow;

/// The longest period over which a rate is averaged, unless fewer bytes than one piece arrive in it.
const MAX_RATE_WINDOW: Duration = Duration::from_secs(20);
/// A transfer starts slowly, so its rate leaves out the first bytes: those that have arrived, divided by this.
const STARTUP_BYTES_DIVISOR: u64 = 5;
const MIN_RATE_WINDOW: Duration = Duration::from_secs(1);
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Fewer bytes than this measure a rate badly, so the rest of them count as moved at the link's capacity.
const MIN_MEASURED_BYTES: u64 = 32 * 1024;
/// Fewer bytes than this are only requests and answers, whose rate says nothing.
const MIN_STARTED_BYTES: u64 = 1500;
/// The confirmed bytes after which overhead is deducted. It exceeds a piece of a block stream.
const OVERHEAD_PERIOD_BYTES: u64 = 48 * 1024;

/// The content that moves in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransferEstimate {
    /// The bytes transferred since nothing last remained.
    pub done_bytes: u64,
    /// The bytes that connected remotes still take or can supply.
    pub remaining_bytes: u64,
    /// The recent rate, or 0 if it is unknown or nothing moves.
    pub bytes_per_second: u64,
}

impl TransferEstimate {
    /// Returns the time until nothing remains, or `None` without a rate.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        match (self.remaining_bytes, self.bytes_per_second) {
            (0, _) => Some(Duration::ZERO),
            (bytes, rate) => Duration::try_from_secs_f64(bytes as f64 / rate as f64).ok(),
        }
    }
}

/// Derives a [`TransferEstimate`] from successive samples of one direction.
#[derive(Default)]
pub(super) struct Estimator {
    /// The confirmed and the delivered bytes when nothing last remained.
    start: Option<(u64, u64)>,
    /// When each later count of arrived bytes was first seen.
    samples: VecDeque<(Instant, u64)>,
    previous_time: Option<Instant>,
    confirmed_bytes: u64,
    arrivals: Arrivals,
}

/// What the transport knows of one direction.
#[derive(Clone, Copy, Default)]
pub(super) struct Stream {
    /// The bytes that have arrived, with protocol overhead.
    pub delivered_bytes: u64,
    /// The most bytes per second that the link and the limits permit, or 0 if that is unknown.
    pub capacity: u64,
}

/// Counts the bytes that the transport has delivered and that no complete message has confirmed yet.
/// On a thin link one message takes many seconds, and its confirmation waits behind the other direction.
#[derive(Default)]
struct Arrivals {
    /// The stream bytes that confirmations and overhead account for.
    accounted_bytes: u64,
    /// The confirmed bytes of the current period, and the fewest that were unconfirmed in it, which are overhead.
    period: Option<(u64, u64)>,
}

impl Arrivals {
    /// Returns the unconfirmed part of `delivered_bytes`, after `confirmed_bytes` more were confirmed.
    fn count_unconfirmed_bytes(&mut self, delivered_bytes: u64, confirmed_bytes: u64) -> u64 {
        self.accounted_bytes =
            (self.accounted_bytes.saturating_add(confirmed_bytes)).min(delivered_bytes);
        let (period_bytes, overhead_bytes) = self.period.get_or_insert((0, u64::MAX));
        *period_bytes = period_bytes.saturating_add(confirmed_bytes);
        if confirmed_bytes > 0 {
            *overhead_bytes = (*overhead_bytes).min(delivered_bytes - self.accounted_bytes);
        }
        if *period_bytes >= OVERHEAD_PERIOD_BYTES {
            self.accounted_bytes += *overhead_bytes;
            self.period = None;
        }
        delivered_bytes - self.accounted_bytes
    }
}

impl Estimator {
    pub fn add_sample(&mut self, now: Instant, mut flow: Flow, stream: Stream) -> TransferEstimate {
        // A count falls when a connection closes, and the next one may use another link.
        if flow.remaining_bytes == 0
            || self.start.is_none()
            || flow.transferred_bytes < self.confirmed_bytes
            || stream.delivered_bytes < self.arrivals.accounted_bytes
        {
            *self = Self::default();
            self.confirmed_bytes = flow.transferred_bytes;
            self.arrivals.accounted_bytes = stream.delivered_bytes;
        }
        let previous_bytes = std::mem::replace(&mut self.confirmed_bytes, flow.transferred_bytes);
        let unconfirmed_bytes = (self.arrivals)
            .count_unconfirmed_bytes(
                stream.delivered_bytes,
                flow.transferred_bytes - previous_bytes,
            )
            .min(flow.remaining_bytes.saturating_sub(1));
        flow.remaining_bytes -= unconfirmed_bytes;
        let start = (self.start).get_or_insert((flow.transferred_bytes, stream.delivered_bytes));
        let confirmed_bytes = flow.transferred_bytes - start.0;
        let done_bytes = confirmed_bytes.saturating_add(unconfirmed_bytes);
        // Only a connection to a relay has a count of delivered bytes, and for an upload not through a proxy.
        let byte_count = confirmed_bytes.max(stream.delivered_bytes.saturating_sub(start.1));
        if byte_count > confirmed_bytes {
            flow.age = Duration::ZERO;
        }
        let (time, latest) = (
            now.checked_sub(flow.age).unwrap_or(now),
            self.samples.back(),
        );
        let time = time.max(self.previous_time.replace(now).unwrap_or(now));
        let min_bytes = if stream.capacity > 0 {
            1
        } else {
            MIN_STARTED_BYTES
        };
        if byte_count >= min_bytes
            && latest.is_none_or(|latest| {
                byte_count > latest.1 && time >= latest.0 + MIN_SAMPLE_INTERVAL
            })
        {
            self.samples.push_back((time, byte_count));
        }
        while let Some(&(time, count)) = self.samples.get(1)
            && let Some(&(latest_time, _)) = self.samples.back()
            && (now - time >= MAX_RATE_WINDOW
                || (count <= byte_count / STARTUP_BYTES_DIVISOR
                    && latest_time - time >= MIN_RATE_WINDOW))
        {
            self.samples.pop_front();
        }
        // An earlier transfer's rate is no substitute: the link or its load may have changed since.
        let (rate, uncounted_bytes) =
            (self.measure_rate(now, done_bytes, stream.capacity)).unwrap_or_default();
        // Acknowledgements that a queue has delayed arrive faster than their bytes did.
        let is_bounded = stream.capacity > 0 && byte_count > confirmed_bytes;
        let rate = rate.min(if is_bounded { stream.capacity } else { rate });
        let uncounted_bytes = uncounted_bytes.min(flow.remaining_bytes.saturating_sub(1));
        TransferEstimate {
            done_bytes: done_bytes.saturating_add(uncounted_bytes),
            remaining_bytes: flow.remaining_bytes - uncounted_bytes,
            bytes_per_second: rate,
        }
    }

    /// Returns the bytes per second, and the bytes that have presumably arrived since the last sample.
    fn measure_rate(&self, now: Instant, done_bytes: u64, capacity: u64) -> Option<(u64, u64)> {
        let (first, last) = (self.samples.front()?, self.samples.back()?);
        // Bytes are counted in steps, so only a silence well beyond the usual gap lowers the rate.
        let tolerated_gap = (2 * (last.0 - first.0))
            .checked_div(self.samples.len() as u32 - 1)
            .unwrap_or_default()
            .min(now - last.0);
        let assumed_bytes = match capacity {
            0 => 0,
            _ => MIN_MEASURED_BYTES.saturating_sub(done_bytes),
        };
        let duration = now - first.0 - tolerated_gap
            + Duration::from_secs_f64(assumed_bytes as f64 / capacity.max(1) as f64);
        let rate = (last.1 - first.1 + assumed_bytes) as f64 / duration.as_secs_f64();
        (duration >= MIN_RATE_WINDOW)
            .then_some((rate as u64, (rate * tolerated_gap.as_secs_f64()) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_transfer_has_its_own_rate_despite_a_first_burst_and_a_stall_has_none() {
        let (mut estimator, mut now, mut earlier_bytes) = (Estimator::default(), Instant::now(), 0);
        let mut add_sample = |transferred_bytes, remaining_bytes| {
            now += Duration::from_secs(1);
            estimator.add_sample(
                now,
                Flow {
                    transferred_bytes,
                    remaining_bytes,
                    age: Duration::ZERO,
                },
                Stream::default(),
            )
        };
        for rate in [1_000_000, 300, 50_000] {
            assert_eq!(add_sample(earlier_bytes, 0), TransferEstimate::default());
            for second in 1..=50 {
                let done_bytes = (10 + second) * rate;
                let estimate = add_sample(earlier_bytes + done_bytes, 100 * rate - done_bytes);
                assert_eq!(estimate.done_bytes, done_bytes);
                if second >= 2 {
                    assert_eq!(
                        estimate.get_remaining_time(),
                        Some(Duration::from_secs(90 - second))
                    );
                }
            }
            earlier_bytes += 60 * rate;
            let stalled = Vec::from_iter((0..30).map(|_| add_sample(earlier_bytes, rate)));
            assert_eq!(stalled[29].get_remaining_time(), None);
        }
    }

    #[test]
    fn a_first_sample_has_a_rate_although_no_block_has_arrived_for_years() {
        let (mut estimator, start_time) = (Estimator::default(), Instant::now());
        let estimates = [0, 1].map(|second| {
            let flow = Flow {
                transferred_bytes: 500 * second,
                remaining_bytes: 80_000,
                age: Duration::from_secs(100_000_000),
            };
            let stream = Stream {
                delivered_bytes: 0,
                capacity: 2_700,
            };
            estimator.add_sample(start_time + Duration::from_secs(second), flow, stream)
        });
        assert!(estimates[1].bytes_per_second > 2_400, "{estimates:?}");
    }

    #[test]
    fn the_rate_soon_leaves_out_a_slow_start() {
        const RATE: u64 = 250_000;
        let (mut estimator, start_time) = (Estimator::default(), Instant::now());
        let startup_bytes = [0, 400, 800, 800, 15_000, 45_000, 105_000];
        let later_bytes = (1..20).map(|second| 105_000 + second * RATE);
        for (second, delivered_bytes) in (0..).zip(startup_bytes.into_iter().chain(later_bytes)) {
            let flow = Flow {
                remaining_bytes: 40 * RATE,
                ..Flow::default()
            };
            let stream = Stream {
                delivered_bytes,
                capacity: 0,
            };
            let estimate =
                estimator.add_sample(start_time + Duration::from_secs(second), flow, stream);
            if second >= 10 {
                assert_eq!(estimate.bytes_per_second, RATE, "{second} s");
            }
        }
    }

    #[test]
    fn a_thin_link_has_a_time_before_and_between_confirmations_despite_overhead() {
        const RATE: u64 = 2_500;
        const MESSAGE_BYTES: u64 = 64_000;
        let (mut estimator, start_time) = (Estimator::default(), Instant::now());
        // For 3 s only an offer moves. The stream then has 2% of overhead.
        for second in 0..2_000_u64 {
            let payload_bytes = second.saturating_sub(3) * RATE;
            let transferred_bytes = payload_bytes / MESSAGE_BYTES * MESSAGE_BYTES;
            let flow = Flow {
                transferred_bytes,
                remaining_bytes: 1_997 * RATE - transferred_bytes,
                age: Duration::ZERO,
            };
            let stream = Stream {
                delivered_bytes: second.min(1) * 400 + payload_bytes * 102 / 100,
                capacity: 2_750,
            };
            let estimate =
                estimator.add_sample(start_time + Duration::from_secs(second), flow, stream);
            if second >= 5 {
                let expected = (2_000 - second) as f64;
                let error = (estimate.get_remaining_time().unwrap().as_secs_f64() - expected).abs();
                assert!(
                    error <= (0.2 * expected).max(3.0),
                    "{second} s: {estimate:?}"
                );
            }
        }
    }
}
