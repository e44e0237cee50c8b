//! Which packets have arrived, when to acknowledge them, and the capacity that their spacing shows.

use std::{cmp::Ordering, collections::VecDeque, ops::Range, time::Duration};

use super::{
    frame::{Arrival, Frame, MAX_ACK_RANGES, MAX_NUMBER},
    tail_repair::SPLIT_PACKET_BYTES,
};
use crate::timing::LossCounts;

/// The most ranges that are remembered. A packet before them counts as a duplicate.
const MAX_TRACKED_RANGES: usize = 256;
/// Each range is reported in this many acknowledgements.
const ACK_REDUNDANCY: usize = 4;
/// The packets after which an acknowledgement is due whatever the delay.
const MAX_UNACKNOWLEDGED_PACKETS: u32 = 64;
/// The spacing of smaller packets says too little about the capacity. The parts of a split tail are larger.
const MIN_PAIR_PACKET_BYTES: usize = SPLIT_PACKET_BYTES / 2;
/// The weight that earlier packet pairs keep in the capacity estimate at each new pair.
const PAIR_DECAY: f64 = 31.0 / 32.0;
/// The spacing of pairs that must have been measured for an estimate, unless there were two pairs.
const MIN_PAIR_SECONDS: f64 = 0.002;
/// The first pairs, which a token bucket passes at the line's rate. A tight pair is at most this many times as far apart.
const BURST_PAIR_COUNT: u32 = 32;
const TIGHT_PAIR_FACTOR: f64 = 3.0;
/// Jitter or a time slot rarely compresses this many pairs, and a large token bucket does.
const LONG_BURST_PAIR_COUNT: u32 = 16;
/// The fraction of tight pairs that rules out a shaper: after a shorter burst, and after such a long one.
/// A large bucket refills whenever its queue is empty, so it passes more tight pairs than a small one.
const MIN_TIGHT_PAIR_FRACTIONS: [f64; 2] = [0.4, 0.6];

#[derive(Default)]
pub(super) struct ReceivedPackets {
    /// Received packet numbers in ascending order.
    ranges: VecDeque<Range<u64>>,
    total_bytes: u64,
    loss_counts: LossCounts,
    latest_arrival: Arrival,
    /// The lowest packet number that was new at each of the latest acknowledgements, and since then.
    lowest_new_numbers: [u64; ACK_REDUNDANCY],
    unacknowledged_count: u32,
    ack_deadline: Option<Duration>,
    pair_count: u32,
    pair_bytes: f64,
    pair_seconds: f64,
    /// The result of [`Self::estimate_capacity`].
    capacity: u64,
    /// The highest early estimate of the capacity, and the recent fraction of pairs that arrived at about that rate.
    max_capacity: u64,
    tight_pair_fraction: f64,
    /// The estimate after [`LONG_BURST_PAIR_COUNT`] pairs.
    long_burst_capacity: u64,
}

impl ReceivedPackets {
    pub fn is_duplicate(&self, number: u64) -> bool {
        let index = self.ranges.partition_point(|range| range.end <= number);
        let is_forgotten = index == 0 && self.ranges.len() == MAX_TRACKED_RANGES;
        is_forgotten
            || self
                .ranges
                .get(index)
                .is_some_and(|range| range.start <= number)
    }

    /// Records a packet that is no duplicate, and schedules its acknowledgement within `max_ack_delay`.
    pub fn insert(
        &mut self,
        number: u64,
        size: usize,
        time: Duration,
        frame: &Frame,
        max_ack_delay: Duration,
    ) {
        let is_in_order = number == self.ranges.back().map_or(0, |range| range.end);
        let counts = &mut self.loss_counts;
        counts.packet_count = counts.packet_count.saturating_add(1);
        counts.gap_count = match number.cmp(&self.ranges.back().map_or(0, |range| range.end)) {
            Ordering::Greater => counts.gap_count.saturating_add(1),
            Ordering::Equal => counts.gap_count,
            Ordering::Less => counts.gap_count.saturating_sub(1),
        };
        self.insert_number(number);
        self.total_bytes += size as u64;
        self.lowest_new_numbers[0] = self.lowest_new_numbers[0].min(number);
        if !frame.body.elicits_ack() {
            return;
        }
        let had_capacity = self.estimate_capacity() > 0;
        let is_pair =
            frame.is_back_to_back && is_in_order && number == self.latest_arrival.number + 1;
        if is_pair && size > MIN_PAIR_PACKET_BYTES {
            let spacing = time.saturating_sub(self.latest_arrival.time);
            self.pair_count = self.pair_count.saturating_add(1);
            self.pair_bytes = self.pair_bytes * PAIR_DECAY + size as f64;
            self.pair_seconds = self.pair_seconds * PAIR_DECAY + spacing.as_secs_f64();
            if self.pair_count >= 2 || self.pair_seconds >= MIN_PAIR_SECONDS {
                self.capacity = MAX_NUMBER.min((self.pair_bytes / self.pair_seconds) as u64);
            }
            if self.pair_count <= BURST_PAIR_COUNT {
                self.max_capacity = self.max_capacity.max(self.estimate_capacity());
            }
            if self.pair_count == LONG_BURST_PAIR_COUNT {
                self.long_burst_capacity = self.capacity;
            }
            let is_tight =
                spacing.as_secs_f64() * self.max_capacity as f64 <= TIGHT_PAIR_FACTOR * size as f64;
            self.tight_pair_fraction =
                self.tight_pair_fraction * PAIR_DECAY + f64::from(is_tight) * (1.0 - PAIR_DECAY);
        }
        if number >= self.latest_arrival.number {
            self.latest_arrival = Arrival {
                number,
                time,
                total_bytes: self.total_bytes,
            };
        }
        self.unacknowledged_count += 1;
        let is_urgent = frame.is_urgent
            || !is_in_order
            || self.unacknowledged_count >= MAX_UNACKNOWLEDGED_PACKETS
            || (!had_capacity && self.estimate_capacity() > 0);
        self.schedule_ack(if is_urgent {
            time
        } else {
            time + max_ack_delay
        });
    }

    /// Makes an acknowledgement due by `deadline`, if any packet has arrived.
    pub fn schedule_ack(&mut self, deadline: Duration) {
        if !self.ranges.is_empty() {
            self.ack_deadline = Some(self.ack_deadline.map_or(deadline, |due| due.min(deadline)));
        }
    }

    pub fn get_ack_deadline(&self) -> Option<Duration> {
        self.ack_deadline
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn get_loss_counts(&self) -> LossCounts {
        self.loss_counts
    }

    pub fn get_latest_arrival(&self) -> Arrival {
        self.latest_arrival
    }

    /// Returns the bytes per second at which back-to-back packets arrived, or 0 if too few did.
    pub fn estimate_capacity(&self) -> u64 {
        self.capacity
    }

    /// Returns whether pairs still arrive as the first ones did. Behind a shaper few do.
    pub fn has_tight_pairs(&self) -> bool {
        let had_long_burst =
            self.long_burst_capacity as f64 > TIGHT_PAIR_FACTOR * self.capacity as f64;
        self.tight_pair_fraction > MIN_TIGHT_PAIR_FRACTIONS[usize::from(had_long_burst)]
    }

    /// Returns the ranges to acknowledge, highest first.
    pub fn list_ack_ranges(&self) -> Vec<Range<u64>> {
        let lowest_number = self.lowest_new_numbers.into_iter().min().unwrap_or(0);
        let ranges = self.ranges.iter().rev().take(MAX_ACK_RANGES).enumerate();
        ranges
            .take_while(|(index, range)| *index == 0 || range.end > lowest_number)
            .map(|(_, range)| range.clone())
            .collect()
    }

    pub fn mark_ack_sent(&mut self) {
        self.lowest_new_numbers.rotate_right(1);
        self.lowest_new_numbers[0] = u64::MAX;
        self.unacknowledged_count = 0;
        self.ack_deadline = None;
    }

    fn insert_number(&mut self, number: u64) {
        let index = self.ranges.partition_point(|range| range.end < number);
        match self.ranges.get_mut(index) {
            Some(range) if range.end == number => {
                range.end += 1;
                if let Some(next) = self
                    .ranges
                    .get(index + 1)
                    .filter(|next| next.start == number + 1)
                {
                    self.ranges[index].end = next.end;
                    self.ranges.remove(index + 1);
                }
            }
            Some(range) if range.start == number + 1 => range.start = number,
            _ => self.ranges.insert(index, number..number + 1),
        }
        if self.ranges.len() > MAX_TRACKED_RANGES {
            self.ranges.pop_front();
        }
    }
}
