//! Congestion control: the pacing rate, from the delivery rate, the queueing delay and the loss.
//!
//! There is no slow start. The spacing of the first flight on arrival measures the link, and the
//! rate jumps there. Afterwards the rate is the delivery rate times a gain that holds the queue at
//! a quarter of the round trip, and that falls with loss above 2%. Delay or loss that persists after
//! the rate has fallen is not this flow's, and becomes part of the baseline.
//!
//! Times are seconds and rates are bytes per second.

use std::time::Duration;

use super::{
    PACKET_BYTES,
    loss_estimate::{LossEstimate, compute_loss_fraction},
};

/// The bytes per round trip before the link is measured.
const STARTUP_WINDOW_BYTES: f64 = 20.0 * PACKET_BYTES;
/// The most bytes per round trip that a capacity estimate alone can justify.
pub(super) const MAX_JUMP_WINDOW_BYTES: f64 = 640.0 * 1024.0;
/// The lowest rate, unless it is more than a part of the flow's share of the capacity.
const MIN_RATE: f64 = PACKET_BYTES / 2.0;
const MIN_SHARE_FRACTION: f64 = 0.25;
const MAX_RATE: f64 = 4e9;
/// Shorter round trips are treated as this long, because timers and hosts add about as much jitter.
const MIN_CONTROL_RTT: f64 = 0.010;
/// So are those in which the link sends fewer bytes than this, because a queue holds whole packets.
const MIN_CONTROL_BYTES: f64 = 8.0 * PACKET_BYTES;
/// The queueing delay at which the gain is 1, as a fraction of the round trip.
const TARGET_QUEUE_FRACTION: f64 = 0.25;
/// The gain per round trip of distance from the target. The feedback loop oscillates above π/2.
const QUEUE_GAIN_SLOPE: f64 = 0.8;
/// The loss fraction above the baseline that costs nothing, and the gain lost per fraction beyond it.
const TOLERATED_LOSS_FRACTION: f64 = 0.02;
const LOSS_GAIN_SLOPE: f64 = 5.0;
/// A jump that loses more than this has overshot even if no queue shows it, as behind a policer.
const OVERSHOOT_LOSS_FRACTION: f64 = 0.4;
/// The highest loss that can count as random, and the part of that baseline forgotten per round trip.
const MAX_BASE_LOSS_FRACTION: f64 = 0.15;
const BASE_LOSS_DECAY: f64 = 0.02;
const MIN_GAIN: f64 = 0.5;
/// The gain below the estimated capacity, and that after the queue has stayed empty.
const STARTUP_GAIN: f64 = 2.0;
const RECOVERY_GAIN: f64 = 1.5;
/// The round trips with an empty queue before that, and the same once loss has shown a shallow buffer.
const EMPTY_ROUNDS_BEFORE_RECOVERY: [f64; 2] = [3.0, 12.0];
/// A new baseline needs the delivery rate to stay below a part of its peak for some round trips.
/// Loss needs more evidence than delay, because mistaking congestion for random loss harms others, and
/// both together, the sign of an overflowing queue, need the most.
const DELAY_REBASE_RATE_FRACTION: f64 = 0.6;
const LOSS_REBASE_RATE_FRACTION: f64 = 0.3;
const OVERFLOW_REBASE_RATE_FRACTION: f64 = 0.1;
const REBASE_ROUNDS: f64 = 1.5;
/// A sender that used less than this part of its pacing rate lacked data.
const APPLICATION_LIMITED_FRACTION: f64 = 0.7;
/// A rate below this part of the connection's share of the burst capacity counts as throttled.
const THROTTLED_SHARE_FRACTION: f64 = 1.0 / 3.0;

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
}

/// The controller's state when a packet was sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pacing {
    rate: f64,
    sharer_count: f64,
    is_first_flight: bool,
    is_rate_confirmed: bool,
}

pub(super) struct RateController {
    rate: f64,
    /// The capacity that packet spacing shows, and the connections that are known to share it.
    capacity: Option<f64>,
    sharer_count: f64,
    /// The highest capacity before the rate was confirmed, while a token bucket still passes bursts.
    burst_capacity: f64,
    /// Whether a delivery rate has been measured since the capacity became known.
    is_rate_confirmed: bool,
    /// Whether loss has exceeded the tolerance, which ends the use of the startup gain.
    has_seen_congestion: bool,
    min_rtt: f64,
    /// The latest sample's round trip without its wait in the queue toward the receiver.
    unqueued_rtt: f64,
    /// The delays and the loss that the path has without this flow's queue.
    base: Delays,
    base_loss_fraction: f64,
    loss: LossEstimate,
    /// The first sample of the current measurement interval, and the smallest delays after it.
    interval: Option<(Sample, Delays)>,
    empty_queue_start: Option<f64>,
    backoff: Option<Backoff>,
}

#[derive(Clone, Copy)]
struct Delays {
    one_way: f64,
    rtt: f64,
}

/// A time during which the path has signalled congestion without a break.
struct Backoff {
    peak_rate: f64,
    /// Since when the delivery rate has been well below its peak, and the smallest delays since.
    low_rate: Option<(f64, Delays)>,
}

/// What happened to the packets between two samples.
struct Interval {
    last_sample: Sample,
    delivery_rate: f64,
    is_application_limited: bool,
    /// Whether the jump to the capacity lost more than random loss explains.
    is_overshoot: bool,
    min_delays: Delays,
}

impl RateController {
    pub fn new() -> Self {
        Self {
            rate: MAX_RATE,
            capacity: None,
            sharer_count: 1.0,
            burst_capacity: 0.0,
            is_rate_confirmed: false,
            has_seen_congestion: false,
            min_rtt: f64::INFINITY,
            unqueued_rtt: f64::INFINITY,
            base: Delays::UNKNOWN,
            base_loss_fraction: 0.0,
            loss: LossEstimate::default(),
            interval: None,
            empty_queue_start: None,
            backoff: None,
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
        self.rate < THROTTLED_SHARE_FRACTION * self.burst_capacity / self.sharer_count
    }

    pub fn get_min_rtt(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.min_rtt).ok()
    }

    /// Returns the round trip that sizes the window. Until the rate responds to the queue, that excludes the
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
                base: self.base,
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
        self.has_seen_congestion &= self.sharer_count >= previous_count;
    }

    /// Takes a sample, and the capacity if the receiver has measured it.
    pub fn handle_sample(&mut self, sample: Sample, capacity: Option<f64>) {
        let is_first_sample = self.min_rtt.is_infinite();
        self.min_rtt = self.min_rtt.min(sample.rtt);
        self.base = self.base.min(sample.get_delays());
        self.unqueued_rtt =
            (sample.rtt - (sample.get_delays().one_way - self.base.one_way)).max(0.0);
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
            self.is_rate_confirmed = self.capacity.is_some();
            let rate = self.compute_rate(&interval);
            self.rate = self
                .add_freed_shares(rate, sample.pacing.sharer_count)
                .min(rate.max(self.rate));
            self.update_baseline(&interval);
        }
        self.rate = self.rate.clamp(self.limit_to_share(MIN_RATE), MAX_RATE);
    }

    /// Sets the rate to this connection's share, until a delivery rate is better evidence.
    fn jump_to_capacity(&mut self) {
        if let Some(capacity) = self.capacity.filter(|_| !self.is_rate_confirmed) {
            self.burst_capacity = self.burst_capacity.max(capacity);
            let limit = MAX_JUMP_WINDOW_BYTES / self.get_control_rtt();
            self.rate = (capacity / self.sharer_count)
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

    /// Returns the queueing delay in round trips. The one-way delay ignores queues on the return
    /// path, and the round trip bounds its clock drift.
    fn compute_queue_fraction(&self, delays: Delays) -> f64 {
        (delays.one_way - self.base.one_way).min(delays.rtt - self.base.rtt)
            / self.get_control_rtt()
    }

    fn get_excess_loss_fraction(&self) -> f64 {
        (self.loss.get_fraction() - self.base_loss_fraction - TOLERATED_LOSS_FRACTION).max(0.0)
    }

    fn complete_interval(&mut self, sample: Sample) -> Option<Interval> {
        let control_rtt = self.get_control_rtt();
        let (start, min_delays) = self.interval.get_or_insert((sample, Delays::UNKNOWN));
        *min_delays = min_delays.min(sample.get_delays());
        let sent_bytes = sample.sent_bytes - start.sent_bytes;
        let duration = sample.arrival_time - start.arrival_time;
        if duration < control_rtt / 4.0 || sent_bytes < 4.0 * PACKET_BYTES {
            return None;
        }
        let arrived_bytes = (sample.arrived_bytes - start.arrived_bytes).max(0.0);
        let send_rate = sent_bytes / (sample.send_time - start.send_time);
        let pacing_rate = sample.pacing.rate.min(start.pacing.rate);
        let is_from_jump = self.capacity.is_some() && !start.pacing.is_rate_confirmed;
        let lost_bytes = sent_bytes - arrived_bytes;
        let interval = Interval {
            last_sample: sample,
            delivery_rate: arrived_bytes.min(sent_bytes) / duration,
            is_application_limited: send_rate < APPLICATION_LIMITED_FRACTION * pacing_rate,
            is_overshoot: is_from_jump
                && compute_loss_fraction(lost_bytes, sent_bytes) > OVERSHOOT_LOSS_FRACTION,
            min_delays: *min_delays,
        };
        self.interval = Some((sample, Delays::UNKNOWN));
        // Loss from a jump that overshot is cured by falling to the delivery rate, and needs no more.
        if !is_from_jump {
            self.loss
                .add_interval(lost_bytes, sent_bytes, duration / control_rtt);
            self.loss.discard_ended_loss(self.base_loss_fraction);
        }
        self.base_loss_fraction *= 1.0 - BASE_LOSS_DECAY * (duration / control_rtt).min(1.0);
        Some(interval)
    }

    fn compute_rate(&mut self, interval: &Interval) -> f64 {
        let (sample, control_rtt) = (&interval.last_sample, self.get_control_rtt());
        let queue_fraction = self.compute_queue_fraction(interval.min_delays);
        let excess_loss_fraction = self.get_excess_loss_fraction();
        let mut gain = 1.0 + QUEUE_GAIN_SLOPE * (TARGET_QUEUE_FRACTION - queue_fraction)
            - LOSS_GAIN_SLOPE * excess_loss_fraction;
        gain = gain.max(MIN_GAIN) / (1.0 - self.base_loss_fraction);
        // An equal increment for every flow moves their rates toward equal shares.
        let increment = self.limit_to_share(PACKET_BYTES / sample.rtt.max(control_rtt));
        let has_loss = excess_loss_fraction > 0.0 || interval.is_overshoot;
        if queue_fraction > TARGET_QUEUE_FRACTION / 2.0 || has_loss {
            self.empty_queue_start = None;
            if interval.is_application_limited {
                let limit = (sample.pacing.rate * gain).max(interval.delivery_rate) + increment;
                return self.rate.min(limit);
            }
            return interval.delivery_rate * gain + increment;
        }
        let empty_queue_start = *self.empty_queue_start.get_or_insert(sample.send_time);
        let round_count = EMPTY_ROUNDS_BEFORE_RECOVERY[usize::from(self.has_seen_congestion)];
        if sample.send_time - empty_queue_start > round_count * control_rtt {
            gain = gain.max(RECOVERY_GAIN);
        }
        let mut rate = interval.delivery_rate * gain + increment;
        if !self.has_seen_congestion {
            rate = rate.max((STARTUP_GAIN * interval.delivery_rate).min(self.get_share()));
        }
        rate.max(self.rate)
    }

    /// Accepts delay and loss that backing off did not cure: a longer path, random loss, or a
    /// loss-based flow that keeps the queue full and would otherwise take the whole link.
    fn update_baseline(&mut self, interval: &Interval) {
        let sample = &interval.last_sample;
        let has_queue = self.compute_queue_fraction(interval.min_delays) > TARGET_QUEUE_FRACTION;
        let has_loss = self.get_excess_loss_fraction() > 0.0;
        if !has_queue && !has_loss {
            self.backoff = None;
            return;
        }
        self.has_seen_congestion |= has_loss;
        let is_link_shared = self.is_link_shared();
        let backoff = self.backoff.get_or_insert(Backoff {
            peak_rate: 0.0,
            low_rate: None,
        });
        backoff.peak_rate = backoff.peak_rate.max(interval.delivery_rate);
        let rate_fraction = match (has_queue, has_loss) {
            (true, true) => OVERFLOW_REBASE_RATE_FRACTION,
            (true, false) => DELAY_REBASE_RATE_FRACTION,
            // Sharers take what this flow gives up, and their queue may be part of its base delay.
            (false, _) if is_link_shared => OVERFLOW_REBASE_RATE_FRACTION,
            (false, _) => LOSS_REBASE_RATE_FRACTION,
        };
        if interval.delivery_rate > rate_fraction * backoff.peak_rate {
            backoff.low_rate = None;
            return;
        }
        let (start_time, min_delays) = backoff
            .low_rate
            .get_or_insert((sample.send_time, Delays::UNKNOWN));
        *min_delays = min_delays.min(interval.min_delays);
        if sample.send_time - *start_time > REBASE_ROUNDS * sample.rtt
            && !interval.is_application_limited
        {
            self.rate = (self.rate * backoff.peak_rate).sqrt();
            if has_queue {
                self.base = *min_delays;
            } else {
                self.base_loss_fraction = self.loss.get_fraction().min(MAX_BASE_LOSS_FRACTION);
            }
            self.backoff = None;
        }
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

impl Delays {
    const UNKNOWN: Self = Self {
        one_way: f64::INFINITY,
        rtt: f64::INFINITY,
    };

    fn min(self, other: Self) -> Self {
        Self {
            one_way: self.one_way.min(other.one_way),
            rtt: self.rtt.min(other.rtt),
        }
    }
}
