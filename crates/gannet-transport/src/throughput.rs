//! What one direction of a connection has carried, and the capacity to remember from it.
//!
//! The spacing of packet pairs alone is no basis for the next connection. Time slots and policers make it up to
//! 1,000 times too high, and a rate that changes makes its last value a poor guess. See `journal/remembered-capacity.md`.

use std::time::Duration;

/// A rate is measured over at least half of a round trip, and this time.
const MIN_WINDOW: Duration = Duration::from_millis(10);
/// A sender doubles its rate in each round trip until the link is full. So it was, if this many consecutive
/// windows had at least half of the peak rate, or if that rate was this part of the pairs' capacity.
const SATURATED_WINDOW_COUNT: u32 = 4;
const SATURATED_FRACTION: f64 = 0.7;
/// A full link lowers the remembered capacity by the first factor, and to the second multiple of its peak rate at least.
const SATURATED_DECAY: f64 = 0.8;
const MAX_SATURATED_FACTOR: f64 = 2.0;
/// Otherwise pairs count up to this multiple of the peak rate.
const MAX_PAIR_FACTOR: f64 = 8.0;

/// The highest rate at which a connection's bytes have arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Throughput {
    /// Bytes per second.
    peak_rate: f64,
    /// The arrival time and the total bytes at the start of the current window.
    window_start: Option<(Duration, u64)>,
    /// The latest consecutive windows near the peak rate.
    busy_window_count: u32,
    was_sustained: bool,
}

impl Throughput {
    /// Records that `total_bytes` had arrived at `time`, on a path with `round_trip`.
    pub fn add_arrival(&mut self, time: Duration, total_bytes: u64, round_trip: Duration) {
        let (start_time, start_bytes) = *self.window_start.get_or_insert((time, total_bytes));
        let (duration, window) = (
            time.saturating_sub(start_time),
            MIN_WINDOW.max(round_trip / 2),
        );
        let rate =
            total_bytes.saturating_sub(start_bytes) as f64 / duration.max(window).as_secs_f64();
        if rate > 2.0 * self.peak_rate {
            self.busy_window_count = 0;
        }
        self.peak_rate = self.peak_rate.max(rate);
        if duration >= window {
            let is_busy = rate >= self.peak_rate / 2.0 && duration < 2 * window;
            self.busy_window_count = if is_busy {
                self.busy_window_count.saturating_add(1)
            } else {
                0
            };
            self.was_sustained |= self.busy_window_count >= SATURATED_WINDOW_COUNT;
            self.window_start = Some((time, total_bytes));
        }
    }

    /// Returns the capacity that replaces `remembered`, given that of the connection's pairs. All are bytes per second, or 0 if unknown.
    ///
    /// It rises at once and falls slowly. Too high a value costs a queue for one round trip, and too low a value idles the link.
    pub fn update_capacity(self, remembered: u64, pair_capacity: u64) -> u64 {
        let (remembered, pair_capacity) = (remembered as f64, pair_capacity as f64);
        let is_saturated = self.was_sustained
            || (pair_capacity > 0.0 && self.peak_rate >= SATURATED_FRACTION * pair_capacity);
        let capacity = if is_saturated {
            (SATURATED_DECAY * remembered)
                .clamp(self.peak_rate, MAX_SATURATED_FACTOR * self.peak_rate)
        } else {
            remembered.max(pair_capacity.min(MAX_PAIR_FACTOR * self.peak_rate))
        };
        capacity as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the throughput of `packet_count` packets that arrive at 100 kB/s, with a round trip of 100 ms.
    fn measure_packets(packet_count: u64) -> Throughput {
        let mut throughput = Throughput::default();
        for index in 0..packet_count {
            let time = Duration::from_millis(10 * index);
            throughput.add_arrival(time, 1000 * index, Duration::from_millis(100));
        }
        throughput
    }

    #[test]
    fn only_a_full_link_lowers_the_remembered_capacity() {
        for (packet_count, remembered, pair_capacity, expected) in [
            (0, 70_000, 0, 70_000),
            (2, 0, 90_000, 90_000),
            (2, 0, 90_000_000, 160_000),
            (2, 500_000, 90_000, 500_000),
            (100, 0, 90_000_000, 100_000),
            (100, 150_000, 100_000, 120_000),
            (100, 9_000_000, 100_000, 200_000),
            (10, 9_000_000, 100_000, 200_000),
        ] {
            let actual = measure_packets(packet_count).update_capacity(remembered, pair_capacity);
            assert!(
                actual.abs_diff(expected) <= 1,
                "{packet_count}, {remembered}, {pair_capacity}: {actual}"
            );
        }
    }
}
