//! Measures whether a transfer stays far below the capacity that its first packets showed.
//!
//! That is the sign of a token bucket. Only a trial of TCP can tell whether it applies to UDP alone.

use std::time::Duration;

use super::{
    Flow,
    frame::{Body, Frame},
};

/// A period is this time plus [`PERIOD_ROUND_TRIP_COUNT`] round trips. A change of protocol costs
/// about 10 round trips, so a needless one prolongs a transfer by at most a third.
const MIN_PERIOD: Duration = Duration::from_millis(1500);
const PERIOD_ROUND_TRIP_COUNT: u32 = 30;

/// The latest of consecutive periods in which over three quarters of the stream packets were marked as throttled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Throttling {
    pub period_count: u32,
    pub period: Duration,
    /// The stream bytes delivered in both directions during the latest period.
    pub delivered_bytes: u64,
}

#[derive(Default)]
pub(super) struct State {
    period_start: Duration,
    delivered_bytes_at_start: u64,
    last_packet_time: Duration,
    /// The stream packets of this period in both directions, and those of them that were marked.
    packet_count: u64,
    throttled_packet_count: u64,
    throttling: Option<Throttling>,
}

impl Flow {
    /// Returns the result of the latest period, if it was throttled.
    pub fn get_throttling(&self) -> Option<Throttling> {
        self.throttling.throttling
    }

    /// Counts a `frame` that was sent or received at `time`.
    pub(super) fn update_throttling(&mut self, frame: &Frame, time: Duration) {
        let (Body::Stream { .. }, Some(rtt)) = (&frame.body, self.controller.get_min_rtt()) else {
            return;
        };
        let min_period = MIN_PERIOD + PERIOD_ROUND_TRIP_COUNT * rtt;
        let next_period = State {
            period_start: time,
            delivered_bytes_at_start: self.count_delivered_bytes(),
            ..State::default()
        };
        let state = &mut self.throttling;
        let period = time.saturating_sub(state.period_start);
        if time > state.last_packet_time + min_period / 4 {
            // A pause or an outage would understate the rate.
            *state = next_period;
        } else if period >= min_period {
            let is_throttled = 4 * state.throttled_packet_count > 3 * state.packet_count;
            let throttling = is_throttled.then(|| Throttling {
                period_count: 1 + state.throttling.map_or(0, |latest| latest.period_count),
                period,
                delivered_bytes: next_period.delivered_bytes_at_start
                    - state.delivered_bytes_at_start,
            });
            *state = State {
                throttling,
                ..next_period
            };
        }
        state.last_packet_time = time;
        state.packet_count += 1;
        state.throttled_packet_count += u64::from(frame.is_throttled);
    }
}
