//! The delay that the path has without this flow's queue.
//!
//! It is the smallest delay so far. A queue that outlasts a fall of the delivery rate is taken for a
//! longer path, on trial: if the rate does not then recover, the capacity had fallen instead.

use super::{Interval, Sample};

/// The part of its peak, and of the flow's share, that the delivery rate must stay below.
const LOW_RATE_FRACTION: f64 = 0.65;
/// The round trips for which packets that left after that fall must still meet the queue.
const LOW_RATE_ROUNDS: f64 = 0.5;
/// The factor by which the rate must grow under a new baseline, and the round trips that it has for that.
const TRIAL_RATE_FACTOR: f64 = 1.15;
const TRIAL_ROUNDS: f64 = 1.5;

#[derive(Clone, Copy)]
pub(super) struct Delays {
    /// It includes the offset between the two clocks.
    pub one_way: f64,
    pub rtt: f64,
}

#[derive(Clone, Copy)]
pub(super) struct Baseline {
    delays: Delays,
    /// The smallest one-way delay, which no trial raises.
    min_one_way: f64,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Empty,
    Queue {
        peak_rate: f64,
    },
    /// `start_time` is when the fall was noticed, and `min_delays` are the smallest since.
    LowRate {
        peak_rate: f64,
        start_time: f64,
        min_delays: Delays,
    },
    Trial {
        end_time: f64,
        rate: f64,
        previous: Delays,
    },
}

impl Delays {
    pub const UNKNOWN: Self = Self {
        one_way: f64::INFINITY,
        rtt: f64::INFINITY,
    };

    pub fn min(self, other: Self) -> Self {
        Self {
            one_way: self.one_way.min(other.one_way),
            rtt: self.rtt.min(other.rtt),
        }
    }
}

impl Baseline {
    pub const UNKNOWN: Self = Self {
        delays: Delays::UNKNOWN,
        min_one_way: f64::INFINITY,
        state: State::Empty,
    };

    pub fn add_sample(&mut self, sample: &Sample) {
        self.delays = self.delays.min(sample.get_delays());
        self.min_one_way = self.min_one_way.min(self.delays.one_way);
    }

    /// Returns the wait in the queue toward the receiver, with the drift of the clocks.
    pub fn compute_one_way_excess(&self, delays: Delays) -> f64 {
        delays.one_way - self.delays.one_way
    }

    /// Returns that wait, with the round trip as a bound on the drift.
    pub fn compute_queue_delay(&self, delays: Delays) -> f64 {
        self.compute_one_way_excess(delays)
            .min(delays.rtt - self.delays.rtt)
    }

    /// Returns the wait including any queue that has become part of the baseline.
    pub fn compute_total_queue_delay(&self, delays: Delays) -> f64 {
        delays.one_way - self.min_one_way
    }

    /// Takes an interval of a flow with `share`. `has_queue` says that its delay holds the rate down.
    pub fn add_interval(
        &mut self,
        interval: &Interval,
        has_queue: bool,
        share: f64,
        window_bytes: Option<f64>,
    ) {
        // On a path that has become much longer, a window leaves as one burst, which arrives at the former rate.
        let window_rate = window_bytes.unwrap_or(f64::INFINITY) / interval.min_delays.rtt;
        let (sample, rate) = (&interval.last_sample, interval.round_rate.min(window_rate));
        let (peak_rate, start_time, min_delays) = match self.state {
            State::Trial {
                end_time,
                rate: initial_rate,
                previous,
            } => {
                if rate > TRIAL_RATE_FACTOR * initial_rate {
                    self.state = State::Empty;
                } else if sample.send_time > end_time {
                    (self.state, self.delays) = (State::Empty, self.delays.min(previous));
                }
                return;
            }
            _ if !has_queue => return self.state = State::Empty,
            State::Empty => (interval.round_rate, sample.ack_time, interval.min_delays),
            State::Queue { peak_rate } => (
                peak_rate.max(interval.round_rate),
                sample.ack_time,
                interval.min_delays,
            ),
            State::LowRate {
                peak_rate,
                start_time,
                min_delays,
            } => (
                peak_rate.max(interval.round_rate),
                start_time,
                min_delays.min(interval.min_delays),
            ),
        };
        self.state = if rate >= LOW_RATE_FRACTION * peak_rate.min(share) {
            State::Queue { peak_rate }
        } else if sample.send_time <= start_time + LOW_RATE_ROUNDS * sample.rtt
            || interval.is_application_limited
        {
            State::LowRate {
                peak_rate,
                start_time,
                min_delays,
            }
        } else {
            State::Trial {
                end_time: sample.ack_time + TRIAL_ROUNDS * sample.rtt,
                rate,
                previous: std::mem::replace(&mut self.delays, min_delays),
            }
        };
    }
}
