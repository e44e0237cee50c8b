//! The recent delivery rate and capacity, and how unevenly acknowledgements arrive.

use std::collections::VecDeque;

use super::{Delays, Sample};

/// The intervals that are kept, about eight round trips. The largest burst is that of all of them.
const MAX_ENTRY_COUNT: usize = 32;
/// The latest intervals that give the highest rate, the lowest capacity and the smallest delays.
const BANDWIDTH_ENTRY_COUNT: usize = 6;
const CAPACITY_ENTRY_COUNT: usize = 16;
const DELAY_ENTRY_COUNT: usize = 2;
/// A rate is measured over at least this part of a round trip, once the history is that long.
const MIN_RATE_ROUNDS: f64 = 0.9;

#[derive(Default)]
pub(super) struct DeliveryHistory {
    /// Oldest first.
    entries: VecDeque<Entry>,
    /// The time and the arrived bytes of the latest acknowledgement.
    latest_ack: Option<(f64, f64)>,
    /// The bytes by which acknowledgements are ahead of the link's rate, and their maximum in this interval.
    burst_bytes: f64,
    max_burst_bytes: f64,
}

/// The end of one interval.
struct Entry {
    send_time: f64,
    arrival_time: f64,
    arrived_bytes: f64,
    /// The delivery rate of the round trip that ends here.
    rate: f64,
    capacity: f64,
    min_delays: Delays,
    burst_bytes: f64,
}

impl DeliveryHistory {
    /// Measures bursts against `link_rate`. Flows that interleave in a queue cause none at the link's capacity.
    pub fn add_ack(&mut self, sample: &Sample, link_rate: f64) {
        let latest = (sample.ack_time, sample.arrived_bytes);
        if let Some((time, arrived_bytes)) = self.latest_ack.replace(latest) {
            let remaining_bytes = self.burst_bytes - link_rate * (sample.ack_time - time);
            self.burst_bytes =
                remaining_bytes.max(0.0) + (sample.arrived_bytes - arrived_bytes).max(0.0);
            self.max_burst_bytes = self.max_burst_bytes.max(self.burst_bytes);
        }
    }

    /// Adds the interval from `start` to `end`, and returns the delivery rate of the last `round_time`.
    pub fn add_interval(
        &mut self,
        [start, end]: [&Sample; 2],
        min_delays: Delays,
        capacity: f64,
        round_time: f64,
    ) -> f64 {
        let max_time = end.arrival_time - MIN_RATE_ROUNDS * round_time;
        let earlier = self
            .entries
            .iter()
            .rfind(|entry| entry.arrival_time <= max_time);
        let (send_time, arrival_time, arrived_bytes) = match earlier.or(self.entries.front()) {
            Some(entry) => (entry.send_time, entry.arrival_time, entry.arrived_bytes),
            None => (start.send_time, start.arrival_time, start.arrived_bytes),
        };
        // Packets that arrive faster than they left have waited somewhere, and show no higher rate.
        let duration = (end.arrival_time - arrival_time).max(end.send_time - send_time);
        let rate = (end.arrived_bytes - arrived_bytes).max(0.0) / duration.max(f64::EPSILON);
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back(Entry {
            send_time: end.send_time,
            arrival_time: end.arrival_time,
            arrived_bytes: end.arrived_bytes,
            rate,
            capacity,
            min_delays,
            burst_bytes: std::mem::take(&mut self.max_burst_bytes),
        });
        rate
    }

    pub fn get_bandwidth(&self) -> f64 {
        self.list_latest(BANDWIDTH_ENTRY_COUNT)
            .map(|entry| entry.rate)
            .fold(0.0, f64::max)
    }

    /// Returns the lowest recent estimate of the capacity. Aggregation makes single estimates far too high.
    pub fn get_min_capacity(&self) -> f64 {
        self.list_latest(CAPACITY_ENTRY_COUNT)
            .map(|entry| entry.capacity)
            .fold(f64::MAX, f64::min)
    }

    pub fn get_min_delays(&self) -> Delays {
        self.list_latest(DELAY_ENTRY_COUNT)
            .map(|entry| entry.min_delays)
            .fold(Delays::UNKNOWN, Delays::min)
    }

    pub fn get_burst_bytes(&self) -> f64 {
        self.entries
            .iter()
            .map(|entry| entry.burst_bytes)
            .fold(0.0, f64::max)
    }

    fn list_latest(&self, count: usize) -> impl Iterator<Item = &Entry> {
        self.entries.iter().rev().take(count)
    }
}
