//! Congestion control: the pacing rate, from the delivery rate and the queueing delay.
//!
//! There is no slow start. The spacing of the first flight on arrival measures the link, and the
//! rate jumps there. Afterwards the rate is the delivery rate times a gain that holds the queue at
//! a quarter of the round trip, so random loss does not slow it. Times are seconds and rates are
//! bytes per second.

use std::time::Duration;

use super::MAX_DATAGRAM_BYTES;

const PACKET_BYTES: f64 = MAX_DATAGRAM_BYTES as f64;
/// The bytes per round trip before the link is measured.
const STARTUP_WINDOW_BYTES: f64 = 20.0 * PACKET_BYTES;
/// The most bytes per round trip that a capacity estimate alone can justify.
const MAX_JUMP_WINDOW_BYTES: f64 = 640.0 * 1024.0;
const MIN_RATE: f64 = PACKET_BYTES / 2.0;
const MAX_RATE: f64 = 4e9;
/// Shorter round trips are treated as this long, because timers and hosts add about as much jitter.
const MIN_CONTROL_RTT: f64 = 0.010;
/// The queueing delay at which the gain is 1, as a fraction of the round trip.
const TARGET_QUEUE_FRACTION: f64 = 0.25;
/// The gain per round trip of distance from the target. The feedback loop oscillates above π/2.
const GAIN_SLOPE: f64 = 0.8;
const MIN_GAIN: f64 = 0.5;
/// The gain below the estimated capacity, and that after the queue has stayed empty.
const STARTUP_GAIN: f64 = 2.0;
const RECOVERY_GAIN: f64 = 1.5;
const EMPTY_ROUNDS_BEFORE_RECOVERY: f64 = 3.0;
/// Above this loss fraction with no queue, a policer or a shallow buffer is assumed.
const HIGH_LOSS_FRACTION: f64 = 0.06;
/// With high loss, one round trip in this many probes for a higher rate.
const LOSSY_PROBE_PERIOD_ROUNDS: f64 = 4.0;
const LOSSY_PROBE_GAIN: f64 = 1.3;
/// The round trips with a queue above twice the target after which another flow is assumed to fill it.
const FULL_ROUNDS_BEFORE_COMPETING: f64 = 3.0;
/// The round trips with such a queue after which its delay is taken as part of the path.
const FULL_ROUNDS_BEFORE_REBASE: f64 = 16.0;
const COMPETING_LOSS_FACTOR: f64 = 0.7;

/// One packet's timing, from its acknowledgement.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub send_time: f64,
    pub sent_bytes: f64,
    pub pacing_rate: f64,
    /// On the receiver's clock, whose offset is unknown.
    pub arrival_time: f64,
    pub arrived_bytes: f64,
    pub rtt: f64,
}

pub(super) struct RateController {
    rate: f64,
    /// This connection's share of the capacity that packet spacing shows.
    capacity: Option<f64>,
    /// Whether a delivery rate has been measured since the capacity became known.
    is_rate_confirmed: bool,
    /// The smallest delays seen, which are those of the path without a queue.
    base: Delays,
    /// The first sample of the current measurement interval, and the smallest delays after it.
    interval: Option<(Sample, Delays)>,
    loss_fraction: f64,
    /// The highest delivery rate in the current and the previous period, and the current one's start.
    peak_rates: [f64; 2],
    peak_period_start: f64,
    empty_queue_start: Option<f64>,
    full_queue: Option<FullQueue>,
}

#[derive(Clone, Copy)]
struct Delays {
    one_way: f64,
    rtt: f64,
}

/// A time during which the queue stays above twice the target.
struct FullQueue {
    start_time: f64,
    min_delays: Delays,
    /// The window of a loss-based flow, below which the rate does not fall while competing.
    window_bytes: f64,
    reduction_time: f64,
}

/// What happened to the packets between two samples.
struct Interval {
    duration: f64,
    send_rate: f64,
    delivery_rate: f64,
    has_loss: bool,
    min_delays: Delays,
}

impl RateController {
    pub fn new() -> Self {
        Self {
            rate: MAX_RATE,
            capacity: None,
            is_rate_confirmed: false,
            base: Delays::UNKNOWN,
            interval: None,
            loss_fraction: 0.0,
            peak_rates: [0.0; 2],
            peak_period_start: 0.0,
            empty_queue_start: None,
            full_queue: None,
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    pub fn has_capacity(&self) -> bool {
        self.capacity.is_some()
    }

    pub fn get_min_rtt(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.base.rtt).ok()
    }

    /// Forgets the rate after an outage or a long pause. The next acknowledgement restarts from the capacity.
    pub fn restart(&mut self) {
        if self.base.rtt.is_finite() {
            *self = Self {
                rate: self.rate.min(STARTUP_WINDOW_BYTES / self.get_control_rtt()),
                base: self.base,
                ..Self::new()
            };
        }
    }

    /// Takes a sample, and this connection's share of the capacity if the receiver has measured it.
    pub fn handle_sample(&mut self, sample: Sample, capacity: Option<f64>) {
        let is_first_sample = self.base.rtt.is_infinite();
        self.base = self.base.min(sample.get_delays());
        let control_rtt = self.get_control_rtt();
        if is_first_sample {
            self.rate = STARTUP_WINDOW_BYTES / control_rtt;
        }
        if let Some(capacity) = capacity.filter(|_| !self.is_rate_confirmed) {
            self.rate = capacity.min(MAX_JUMP_WINDOW_BYTES / control_rtt);
            self.interval.take_if(|_| self.capacity.is_none());
        }
        self.capacity = capacity.or(self.capacity);
        if let Some(interval) = self.complete_interval(&sample) {
            self.is_rate_confirmed = self.capacity.is_some();
            let queue_delay = self.compute_queue_delay(interval.min_delays);
            self.rate = self.compute_rate(&sample, &interval, queue_delay);
            self.compete_for_full_queue(&sample, &interval, queue_delay);
        }
        self.rate = self.rate.clamp(MIN_RATE, MAX_RATE);
    }

    fn get_control_rtt(&self) -> f64 {
        self.base.rtt.max(MIN_CONTROL_RTT)
    }

    /// The one-way figure ignores queues on the return path; the round trip bounds its clock drift.
    fn compute_queue_delay(&self, delays: Delays) -> f64 {
        (delays.one_way - self.base.one_way).min(delays.rtt - self.base.rtt)
    }

    fn complete_interval(&mut self, sample: &Sample) -> Option<Interval> {
        let control_rtt = self.get_control_rtt();
        let (start, min_delays) = self.interval.get_or_insert((*sample, Delays::UNKNOWN));
        *min_delays = min_delays.min(sample.get_delays());
        let sent_bytes = sample.sent_bytes - start.sent_bytes;
        let arrived_bytes =
            (sample.arrived_bytes - start.arrived_bytes).clamp(0.0, sent_bytes.max(0.0));
        let duration = sample.arrival_time - start.arrival_time;
        if duration < control_rtt / 4.0 || sent_bytes < 4.0 * PACKET_BYTES {
            return None;
        }
        let interval = Interval {
            duration,
            send_rate: sent_bytes / (sample.send_time - start.send_time),
            delivery_rate: arrived_bytes / duration,
            has_loss: arrived_bytes < sent_bytes,
            min_delays: *min_delays,
        };
        self.interval = Some((*sample, Delays::UNKNOWN));
        let weight = sent_bytes / (sent_bytes + 100.0 * PACKET_BYTES);
        self.loss_fraction += weight * (1.0 - arrived_bytes / sent_bytes - self.loss_fraction);
        if sample.send_time - self.peak_period_start > LOSSY_PROBE_PERIOD_ROUNDS * control_rtt {
            self.peak_rates = [0.0, self.peak_rates[0]];
            self.peak_period_start = sample.send_time;
        }
        self.peak_rates[0] = self.peak_rates[0].max(interval.delivery_rate);
        Some(interval)
    }

    fn compute_rate(&mut self, sample: &Sample, interval: &Interval, queue_delay: f64) -> f64 {
        let control_rtt = self.get_control_rtt();
        let queue_fraction = queue_delay / control_rtt;
        let mut gain = (1.0 + GAIN_SLOPE * (TARGET_QUEUE_FRACTION - queue_fraction)).max(MIN_GAIN);
        // An equal increment for every flow moves their rates toward equal shares.
        let increment = PACKET_BYTES / sample.rtt.max(control_rtt);
        let is_application_limited = interval.send_rate < 0.7 * sample.pacing_rate;
        if queue_fraction > TARGET_QUEUE_FRACTION / 2.0 {
            self.empty_queue_start = None;
            if is_application_limited {
                let limit = (sample.pacing_rate * gain).max(interval.delivery_rate) + increment;
                return self.rate.min(limit);
            }
            return interval.delivery_rate * gain + increment;
        }
        if self.loss_fraction > HIGH_LOSS_FRACTION && !is_application_limited {
            self.empty_queue_start = None;
            let is_probing = sample.send_time - self.peak_period_start < control_rtt;
            let gain = if is_probing { LOSSY_PROBE_GAIN } else { 1.0 };
            return self.peak_rates[0].max(self.peak_rates[1]) * gain + increment;
        }
        let empty_queue_start = *self.empty_queue_start.get_or_insert(sample.send_time);
        if sample.send_time - empty_queue_start > EMPTY_ROUNDS_BEFORE_RECOVERY * control_rtt {
            gain = RECOVERY_GAIN;
        }
        let startup_rate =
            (STARTUP_GAIN * interval.delivery_rate).min(self.capacity.unwrap_or(MAX_RATE));
        (interval.delivery_rate * gain + increment)
            .max(startup_rate)
            .max(self.rate)
    }

    /// Keeps a loss-based flow's share when such a flow holds the queue full, and follows a longer path.
    fn compete_for_full_queue(&mut self, sample: &Sample, interval: &Interval, queue_delay: f64) {
        let control_rtt = self.get_control_rtt();
        if queue_delay < 2.0 * TARGET_QUEUE_FRACTION * control_rtt {
            self.full_queue = None;
            return;
        }
        let rtt = sample.rtt.max(control_rtt);
        let full_queue = self.full_queue.get_or_insert(FullQueue {
            start_time: sample.send_time,
            min_delays: Delays::UNKNOWN,
            window_bytes: interval.delivery_rate * control_rtt,
            reduction_time: sample.send_time,
        });
        full_queue.min_delays = full_queue.min_delays.min(interval.min_delays);
        if interval.has_loss && sample.send_time > full_queue.reduction_time + rtt {
            full_queue.window_bytes *= COMPETING_LOSS_FACTOR;
            full_queue.reduction_time = sample.send_time;
        } else {
            full_queue.window_bytes += PACKET_BYTES * (interval.duration / rtt).min(1.0);
        }
        let round_count = (sample.send_time - full_queue.start_time) / rtt;
        if round_count > FULL_ROUNDS_BEFORE_COMPETING {
            self.rate = self.rate.max(full_queue.window_bytes / rtt);
        }
        if round_count > FULL_ROUNDS_BEFORE_REBASE {
            self.base = full_queue.min_delays;
            self.full_queue = None;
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
