//! Congestion control: a pacing rate and a window, from a model of the path.
//!
//! There is no slow start. The spacing of the first flight on arrival measures the link's capacity, and
//! the rate jumps there. Afterwards the rate is the recent bandwidth times a gain, and the window is that
//! rate's round trip plus the largest recent burst of acknowledgements. A flow that is alone on its link is
//! limited by the window, which jitter does not lower. One that has only a part of the capacity also
//! lowers its gain with the queueing delay. See `journal/congestion-control.md`.
//!
//! Times are seconds and rates are bytes per second.

mod baseline;
mod delivery;
mod loss;

use std::{ops::RangeInclusive, time::Duration};

use self::{
    baseline::{Baseline, Delays},
    delivery::DeliveryHistory,
    loss::{LossResponse, PathState, Tally},
};
use super::PACKET_BYTES;

/// The bytes per round trip before the link is measured.
const STARTUP_WINDOW_BYTES: f64 = 20.0 * PACKET_BYTES;
/// The most bytes per round trip that a capacity estimate alone can justify.
pub(super) const MAX_JUMP_WINDOW_BYTES: f64 = 640.0 * 1024.0;
/// A remembered capacity raises the jump to this multiple of the estimate at most.
const MAX_ESTIMATE_ERROR: f64 = 4.0;
/// The lowest rate, unless it is more than a part of the flow's share of the capacity.
const MIN_RATE: f64 = PACKET_BYTES / 2.0;
const MIN_SHARE_FRACTION: f64 = 0.25;
const MAX_RATE: f64 = 4e9;
/// Shorter round trips are treated as this long, because timers and hosts add about as much jitter.
const MIN_CONTROL_RTT: f64 = 0.010;
/// So are those in which the link sends fewer bytes than this, because a queue holds whole packets.
const MIN_CONTROL_BYTES: f64 = 8.0 * PACKET_BYTES;
/// An interval lasts a quarter of a round trip, and covers at least this many bytes.
const MIN_INTERVAL_BYTES: f64 = 4.0 * PACKET_BYTES;
/// The gain with an empty queue. The window then holds a queue of a fifth of the round trip.
const CRUISE_GAIN: f64 = 1.2;
/// The gain lost per round trip of queueing delay, by a flow that has at most half of the capacity.
const QUEUE_GAIN_SLOPE: f64 = 0.8;
const MIN_GAIN: f64 = 0.5;
/// The gain below the estimated capacity, and that after the queue has stayed empty for some round trips.
const STARTUP_GAIN: f64 = 2.0;
const RECOVERY_GAIN: f64 = 1.5;
const EMPTY_ROUNDS_BEFORE_RECOVERY: f64 = 3.0;
/// Queueing delays in round trips: the smallest that is no noise, the largest that counts as empty, and
/// the smallest that holds the rate down.
const NOISE_QUEUE_FRACTION: f64 = 0.05;
const EMPTY_QUEUE_FRACTION: f64 = 0.125;
const LIMITING_QUEUE_FRACTION: f64 = 0.3;
/// The most round trips of data that bursts add to the window, and of delay that they excuse.
const MAX_BURST_WINDOW_ROUNDS: f64 = 1.5;
const MAX_JITTER_ROUNDS: f64 = 2.0;
/// The weight of each sample in the round trip that sizes the window.
const RTT_SAMPLE_WEIGHT: f64 = 1.0 / 8.0;
/// A sender that had nothing to send for this part of an interval lacked data.
const APPLICATION_LIMITED_FRACTION: f64 = 0.3;
/// Such an interval lowers the rate to this part of it at most.
const APPLICATION_LIMITED_DECAY: f64 = 0.8;
/// A flow counts as throttled if a token bucket keeps it below this part of what a burst has shown.
const THROTTLED_FRACTION: f64 = 1.0 / 3.0;

/// One packet's timing, from its acknowledgement.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub send_time: f64,
    pub sent_bytes: f64,
    pub pacing: Pacing,
    /// On the receiver's clock, whose offset is unknown.
    pub arrival_time: f64,
    pub arrived_bytes: f64,
    pub rtt: f64,
    pub ack_time: f64,
}

/// The controller's state when a packet was sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pacing {
    rate: f64,
    sharer_count: f64,
    is_first_flight: bool,
    is_rate_confirmed: bool,
    idle_time: f64,
    timeout_count: u32,
}

pub(super) struct RateController {
    rate: f64,
    /// The capacity that packet spacing shows, and the connections that are known to share it.
    capacity: Option<f64>,
    sharer_count: f64,
    /// The capacities that earlier connections make plausible. The first few pairs are often off by a factor of 2 or more.
    pub expected_capacity: RangeInclusive<f64>,
    /// The highest capacity before the rate was confirmed, while a token bucket still passes bursts.
    burst_capacity: f64,
    /// Whether a delivery rate has been measured since the capacity became known.
    is_rate_confirmed: bool,
    /// Whether the flow holds a part of its share against a queue that others keep full.
    is_contending: bool,
    is_throttled: bool,
    /// Whether the receiver still sees pairs at about the highest capacity, as aggregation delivers them.
    pub has_tight_pairs: bool,
    min_rtt: f64,
    /// The round trip without the wait in the queue toward the receiver.
    unqueued_rtt: f64,
    /// The highest recent delivery rate, and the largest recent burst of acknowledgements.
    bandwidth: f64,
    burst_bytes: f64,
    baseline: Baseline,
    history: DeliveryHistory,
    loss: LossResponse,
    /// The first sample of the current measurement interval, and the smallest delays after it.
    interval: Option<(Sample, Delays)>,
    empty_queue_start: Option<f64>,
    /// The total time without data to send, and the total of the waits that ended with a ping.
    idle_time: f64,
    timeout_count: u32,
}

/// What happened to the packets between two samples.
struct Interval {
    first_sample: Sample,
    last_sample: Sample,
    tally: Tally,
    /// The delivery rate of the interval, and that of the round trip that ends with it.
    delivery_rate: f64,
    round_rate: f64,
    min_delays: Delays,
    is_application_limited: bool,
    has_timeout: bool,
    /// Whether its packets left at the estimated capacity, before any delivery rate was known.
    is_from_jump: bool,
}

impl RateController {
    pub fn new() -> Self {
        Self {
            rate: MAX_RATE,
            capacity: None,
            sharer_count: 1.0,
            expected_capacity: 0.0..=f64::INFINITY,
            burst_capacity: 0.0,
            is_rate_confirmed: false,
            is_contending: false,
            is_throttled: false,
            has_tight_pairs: false,
            min_rtt: f64::INFINITY,
            unqueued_rtt: f64::INFINITY,
            bandwidth: 0.0,
            burst_bytes: 0.0,
            baseline: Baseline::UNKNOWN,
            history: DeliveryHistory::default(),
            loss: LossResponse::default(),
            interval: None,
            empty_queue_start: None,
            idle_time: 0.0,
            timeout_count: 0,
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    pub fn get_pacing(&self) -> Pacing {
        Pacing {
            rate: self.rate,
            sharer_count: self.sharer_count,
            is_first_flight: self.min_rtt.is_infinite(),
            is_rate_confirmed: self.is_rate_confirmed,
            idle_time: self.idle_time,
            timeout_count: self.timeout_count,
        }
    }

    pub fn has_capacity(&self) -> bool {
        self.capacity.is_some()
    }

    pub fn is_rate_confirmed(&self) -> bool {
        self.is_rate_confirmed
    }

    /// Returns this flow's equal part of the capacity, which is huge until that is measured.
    pub fn get_share(&self) -> f64 {
        self.capacity.unwrap_or(MAX_RATE) / self.sharer_count
    }

    pub fn get_sharer_count(&self) -> f64 {
        self.sharer_count
    }

    pub fn is_link_shared(&self) -> bool {
        self.sharer_count > 1.0
    }

    pub fn is_throttled(&self) -> bool {
        self.is_throttled
    }

    pub fn get_min_rtt(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.min_rtt).ok()
    }

    /// Returns the bytes that may be in flight, or `None` where only the rate limits the flow.
    pub fn get_window_bytes(&self) -> Option<f64> {
        let base_rtt = self.min_rtt.max(MIN_CONTROL_RTT);
        let base_bytes = self.rate * base_rtt;
        // No gain applies to the queue in the other direction, whose sender would then lengthen it in turn.
        let delayed_bytes = self.rate.min(self.bandwidth) * (self.unqueued_rtt - base_rtt).max(0.0);
        let burst_bytes = self.burst_bytes.min(MAX_BURST_WINDOW_ROUNDS * base_bytes);
        (self.is_rate_confirmed && !self.is_contending)
            .then_some(base_bytes + delayed_bytes + burst_bytes)
    }

    /// Records a time in which the flow had nothing to send.
    pub fn add_idle_time(&mut self, duration: Duration) {
        self.idle_time += duration.as_secs_f64();
    }

    /// Records that the flow has waited for an acknowledgement until a ping was due.
    pub fn record_timeout(&mut self) {
        self.timeout_count = self.timeout_count.wrapping_add(1);
    }

    /// Returns the round trip that sizes the window otherwise. Until the rate responds to the queue, that excludes the
    /// queue, which a first flight beyond the link's capacity would otherwise keep at its length.
    pub fn get_window_rtt(&self, smoothed_rtt: Duration) -> Duration {
        Duration::try_from_secs_f64(self.unqueued_rtt)
            .ok()
            .filter(|_| self.has_capacity() && !self.is_rate_confirmed)
            .map_or(smoothed_rtt, |rtt| rtt.min(smoothed_rtt))
    }

    /// Forgets the rate after an outage or a long pause. The next acknowledgement restarts from the capacity.
    pub fn restart(&mut self) {
        if self.min_rtt.is_finite() {
            *self = Self {
                rate: self.rate.min(STARTUP_WINDOW_BYTES / self.get_control_rtt()),
                sharer_count: self.sharer_count,
                burst_capacity: self.burst_capacity,
                min_rtt: self.min_rtt,
                baseline: self.baseline,
                idle_time: self.idle_time,
                timeout_count: self.timeout_count,
                ..Self::new()
            };
        }
    }

    /// Takes the number of connections that send over the same link, including this one.
    pub fn set_sharer_count(&mut self, sharer_count: u64) {
        let previous_count = std::mem::replace(&mut self.sharer_count, sharer_count.max(1) as f64);
        if self.sharer_count != previous_count {
            self.jump_to_capacity();
        }
        self.rate = self.add_freed_shares(self.rate, previous_count);
        if self.sharer_count < previous_count {
            self.loss.remove_ceiling();
        }
    }

    /// Takes a sample, and the capacity if the receiver has measured it.
    pub fn handle_sample(&mut self, sample: Sample, capacity: Option<f64>) {
        let is_first_sample = self.min_rtt.is_infinite();
        self.min_rtt = self.min_rtt.min(sample.rtt);
        self.baseline.add_sample(&sample);
        self.update_unqueued_rtt(&sample);
        if self.is_rate_confirmed {
            let capacity = self
                .history
                .get_min_capacity()
                .min(self.capacity.unwrap_or(0.0));
            self.history
                .add_ack(&sample, self.rate.max(self.bandwidth).max(capacity));
        }
        if is_first_sample {
            self.rate = STARTUP_WINDOW_BYTES / self.get_control_rtt();
        }
        if self.capacity.is_none() && capacity.is_some() {
            self.interval = None;
        }
        self.capacity = capacity.or(self.capacity);
        self.jump_to_capacity();
        // A first flight leaves as a burst, so its delivery says nothing about this flow's share.
        if !sample.pacing.is_first_flight
            && let Some(interval) = self.complete_interval(sample)
        {
            self.handle_interval(&interval);
        }
        // A flow with little to send never tests its jump, whose estimate may have come from a single time slot.
        if let Some(capacity) = self.capacity.filter(|_| self.is_rate_confirmed) {
            let bandwidth = self.loss.add_random_loss(self.bandwidth);
            self.rate = self.rate.min(STARTUP_GAIN * capacity.max(bandwidth));
        }
        self.rate = self.rate.clamp(self.limit_to_share(MIN_RATE), MAX_RATE);
    }

    /// Sets the rate to this connection's share, until a delivery rate is better evidence.
    fn jump_to_capacity(&mut self) {
        if let Some(capacity) = self.capacity.filter(|_| !self.is_rate_confirmed) {
            self.burst_capacity = self.burst_capacity.max(capacity);
            let limit =
                (MAX_JUMP_WINDOW_BYTES / self.get_control_rtt()).min(*self.expected_capacity.end());
            let min_capacity = (self.expected_capacity.start()).min(MAX_ESTIMATE_ERROR * capacity);
            self.rate = (capacity.max(min_capacity) / self.sharer_count)
                .min(limit)
                .max(self.limit_to_share(MIN_RATE));
        }
    }

    /// Scales a `rate` from the time of `previous_count` sharers by the capacity that finished ones have freed.
    fn add_freed_shares(&self, rate: f64, previous_count: f64) -> f64 {
        let share = self.capacity.unwrap_or(0.0) / self.sharer_count;
        (rate * previous_count / self.sharer_count)
            .min(share)
            .max(rate)
    }

    fn get_control_rtt(&self) -> f64 {
        let transmission_time = MIN_CONTROL_BYTES / self.capacity.unwrap_or(MAX_RATE);
        self.min_rtt.max(MIN_CONTROL_RTT).max(transmission_time)
    }

    /// Limits a `rate` that every flow may use, so that all of them together cannot exceed the link.
    fn limit_to_share(&self, rate: f64) -> f64 {
        rate.min(MIN_SHARE_FRACTION * self.get_share()).max(1.0)
    }

    fn update_unqueued_rtt(&mut self, sample: &Sample) {
        let delays = sample.get_delays();
        if self.is_rate_confirmed {
            let rtt = (sample.rtt - self.baseline.compute_queue_delay(delays)).max(0.0);
            self.unqueued_rtt += RTT_SAMPLE_WEIGHT * (rtt - self.unqueued_rtt);
        } else {
            // The clocks have not drifted yet, and every round trip so far may include a first flight's queue.
            self.unqueued_rtt =
                (sample.rtt - self.baseline.compute_one_way_excess(delays)).max(0.0);
        }
    }

    /// Returns the queueing delay in round trips, without the part that bursts explain.
    fn compute_queue_fraction(&self, delays: Delays) -> f64 {
        let jitter = self.burst_bytes / self.bandwidth.max(self.capacity.unwrap_or(1.0));
        (self.baseline.compute_queue_delay(delays) - jitter.min(MAX_JITTER_ROUNDS * self.min_rtt))
            / self.get_control_rtt()
    }

    fn complete_interval(&mut self, sample: Sample) -> Option<Interval> {
        let control_rtt = self.get_control_rtt();
        let (start, min_delays) = self.interval.get_or_insert((sample, Delays::UNKNOWN));
        *min_delays = min_delays.min(sample.get_delays());
        let sent_bytes = sample.sent_bytes - start.sent_bytes;
        let duration = sample.arrival_time - start.arrival_time;
        if duration < control_rtt / 4.0 || sent_bytes < MIN_INTERVAL_BYTES {
            return None;
        }
        let (start, min_delays) = self.interval.replace((sample, Delays::UNKNOWN))?;
        let arrived_bytes = (sample.arrived_bytes - start.arrived_bytes).max(0.0);
        let is_application_limited = sample.pacing.idle_time - start.pacing.idle_time
            > APPLICATION_LIMITED_FRACTION * (sample.send_time - start.send_time);
        let timeout_count = (sample.pacing.timeout_count).wrapping_sub(start.pacing.timeout_count);
        // A ping was lost too. Without sharers that is an outage, whose losses say nothing about the rate.
        if timeout_count > 1 && !self.is_link_shared() {
            self.history = DeliveryHistory::default();
            return None;
        }
        let has_timeout = timeout_count > 0;
        let capacity = self.capacity.unwrap_or(0.0);
        Some(Interval {
            first_sample: start,
            last_sample: sample,
            tally: Tally {
                sent_bytes,
                lost_bytes: (sent_bytes - arrived_bytes).max(-sent_bytes),
                // A wait is no part of the delivery, unless the queue of sharers may have caused it.
                duration: match (has_timeout && !self.is_link_shared()) || is_application_limited {
                    true => duration.min(sent_bytes / start.pacing.rate),
                    false => duration,
                },
            },
            delivery_rate: arrived_bytes.min(sent_bytes) / duration,
            round_rate: self.history.add_interval(
                [&start, &sample],
                min_delays,
                capacity,
                control_rtt,
            ),
            min_delays,
            is_application_limited,
            has_timeout,
            is_from_jump: self.capacity.is_some() && !start.pacing.is_rate_confirmed,
        })
    }

    fn handle_interval(&mut self, interval: &Interval) {
        let (sample, control_rtt) = (&interval.last_sample, self.get_control_rtt());
        self.is_rate_confirmed = self.capacity.is_some();
        self.burst_bytes = self.history.get_burst_bytes();
        self.bandwidth = match interval.is_application_limited {
            true => self.history.get_bandwidth().max(self.bandwidth),
            false => self.history.get_bandwidth(),
        };
        let queue_fraction = self.compute_queue_fraction(interval.min_delays);
        let path = PathState {
            round_time: control_rtt.max(self.unqueued_rtt),
            share: self.get_share(),
            is_link_shared: self.is_link_shared(),
            has_queue: queue_fraction > EMPTY_QUEUE_FRACTION,
            has_any_queue: self.baseline.compute_total_queue_delay(interval.min_delays)
                > NOISE_QUEUE_FRACTION * control_rtt,
        };
        self.loss.add_interval(interval, path);
        // An equal increment for every flow moves their rates toward equal shares.
        let increment = self.limit_to_share(PACKET_BYTES / sample.rtt.max(control_rtt));
        let rate = match path.has_queue {
            true => self.compute_queued_rate(interval, increment),
            false => self.compute_unqueued_rate(interval, increment),
        };
        let rate = rate.min(self.loss.compute_max_rate(path).max(increment));
        let min_share = self.history.get_min_capacity() / self.sharer_count;
        let contended_rate = (min_share
            * self.loss.compute_contended_fraction(sample.ack_time, path))
        .min(RECOVERY_GAIN * self.bandwidth);
        self.is_contending = contended_rate > rate;
        let rate = rate.max(contended_rate);
        self.rate = self
            .add_freed_shares(rate, sample.pacing.sharer_count)
            .min(rate.max(self.rate));
        self.is_throttled = self.detect_token_bucket(path);
        let is_queue_limiting = queue_fraction > LIMITING_QUEUE_FRACTION && !self.is_contending;
        // The queue of sharers lengthens the round trip too.
        let window_bytes = self.get_window_bytes().filter(|_| !path.is_link_shared);
        (self.baseline).add_interval(interval, is_queue_limiting, path.share, window_bytes);
        if interval.has_timeout {
            // A later rate would include the wait.
            self.history = DeliveryHistory::default();
        }
    }

    fn compute_queued_rate(&mut self, interval: &Interval, increment: f64) -> f64 {
        self.empty_queue_start = None;
        let bandwidth = self.loss.add_random_loss(self.bandwidth);
        // The window bounds only this flow's part of the queue.
        let foreign_fraction = match self.capacity {
            Some(_) => 1.0 - bandwidth / self.history.get_min_capacity().max(1.0),
            None => 1.0,
        };
        let queue_fraction = self.compute_queue_fraction(self.history.get_min_delays());
        let reduction =
            QUEUE_GAIN_SLOPE * (2.0 * foreign_fraction).clamp(0.0, 1.0) * queue_fraction.max(0.0);
        let rate = bandwidth * (CRUISE_GAIN - reduction).max(MIN_GAIN) + increment;
        match interval.is_application_limited {
            true => rate.clamp(APPLICATION_LIMITED_DECAY * self.rate, self.rate),
            false => rate,
        }
    }

    fn compute_unqueued_rate(&mut self, interval: &Interval, increment: f64) -> f64 {
        let send_time = interval.last_sample.send_time;
        let empty_time = send_time - *self.empty_queue_start.get_or_insert(send_time);
        let gain = match empty_time > EMPTY_ROUNDS_BEFORE_RECOVERY * self.get_control_rtt() {
            true => RECOVERY_GAIN,
            false => CRUISE_GAIN,
        };
        let [bandwidth, latest_rate] =
            [self.bandwidth, interval.delivery_rate].map(|rate| self.loss.add_random_loss(rate));
        let startup_rate = (STARTUP_GAIN * latest_rate).min(self.get_share());
        (bandwidth.max(latest_rate) * gain + increment)
            .max(startup_rate)
            .max(self.rate)
    }

    /// A policer drops packets without a queue, and passes pairs at the line's rate. A shaper spaces them evenly.
    fn detect_token_bucket(&self, path: PathState) -> bool {
        let min_capacity = self.history.get_min_capacity();
        let is_policed = self.loss.is_limiting()
            && !path.has_queue
            && !self.is_contending
            && self.rate < THROTTLED_FRACTION * min_capacity / self.sharer_count;
        let is_shaped = self
            .capacity
            .is_some_and(|capacity| capacity < THROTTLED_FRACTION * self.burst_capacity)
            && !self.has_tight_pairs;
        is_policed || is_shaped
    }
}

impl Sample {
    fn get_delays(&self) -> Delays {
        Delays {
            one_way: self.arrival_time - self.send_time,
            rtt: self.rtt,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn untested_jump_falls_with_the_estimate_of_the_capacity() {
        let mut controller = RateController::new();
        for index in 0..8 {
            let (send_time, total_bytes) = (f64::from(index), f64::from(index + 1) * 5000.0);
            controller.add_idle_time(Duration::from_millis(990));
            let sample = Sample {
                send_time,
                sent_bytes: total_bytes,
                pacing: controller.get_pacing(),
                arrival_time: send_time + 0.4,
                arrived_bytes: total_bytes,
                rtt: 0.8,
                ack_time: send_time + 0.8,
            };
            let is_estimate_corrected = index == 7;
            assert!(!is_estimate_corrected || controller.is_rate_confirmed());
            controller.handle_sample(sample, Some(if is_estimate_corrected { 1e5 } else { 5e7 }));
            let expected_range = if is_estimate_corrected {
                1e5..=2e5
            } else {
                5e5..=1e6
            };
            let rate = controller.get_rate();
            assert!(expected_range.contains(&rate), "sample {index}: {rate}");
        }
    }
}
