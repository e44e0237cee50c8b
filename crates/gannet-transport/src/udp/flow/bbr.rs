//! The steady state of BBR version 1, after the jump to the measured capacity. It is for comparison.

use std::collections::VecDeque;

use super::congestion::Sample;

const GAIN_CYCLE: [f64; 8] = [1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
const BANDWIDTH_ROUNDS: f64 = 10.0;
const MIN_RTT_SECONDS: f64 = 10.0;

#[derive(Default)]
pub(super) struct Model {
    /// The samples of the last round trip.
    samples: VecDeque<Sample>,
    rates: VecDeque<(f64, f64)>,
    round_trips: VecDeque<(f64, f64)>,
}

impl Model {
    /// Returns the pacing rate and the window.
    pub fn handle_sample(&mut self, sample: Sample, min_rtt: f64) -> Option<(f64, f64)> {
        let now = sample.send_time;
        while self
            .samples
            .get(1)
            .is_some_and(|next| next.send_time < now - sample.rtt)
        {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        self.round_trips
            .retain(|&(time, rtt)| time > now - MIN_RTT_SECONDS && rtt < sample.rtt);
        self.round_trips.push_back((now, sample.rtt));
        let start = self.samples[0];
        if now - start.send_time < min_rtt / 2.0 {
            return None;
        }
        let duration = (sample.arrival_time - start.arrival_time).max(now - start.send_time);
        let rate = (sample.arrived_bytes - start.arrived_bytes) / duration;
        self.rates
            .retain(|&(time, other)| time > now - BANDWIDTH_ROUNDS * sample.rtt && other > rate);
        self.rates.push_back((now, rate));
        let (bandwidth, rtt) = (self.rates[0].1, self.round_trips[0].1.max(min_rtt));
        let gain = GAIN_CYCLE[(now / min_rtt) as usize % GAIN_CYCLE.len()];
        Some((bandwidth * gain, 2.0 * bandwidth * rtt))
    }
}
