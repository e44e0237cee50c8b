//! Bandwidth on demand: the granted rate follows the terminal's delayed request, rises at a limited slope, and decays.
//!
//! Rates are fractions of the nominal rate.

use std::collections::VecDeque;

/// The time between two grants.
const TICK_TIME: f64 = 0.1;
/// The ticks from a request to its grant.
const DELAY_TICKS: i64 = 6;
const MIN_RATE: f64 = 1.0 / 16.0;
const MAX_INCREASE_PER_TICK: f64 = 0.025;
const DECAY_PER_TICK: f64 = 0.95;
/// After this many ticks without a request, the grant has decayed to [`MIN_RATE`].
const IDLE_TICKS: i64 = 64;

#[derive(Debug, Default)]
pub(super) struct Grant {
    tick: i64,
    rate: f64,
    /// One entry for each tick in which packets arrived, oldest first.
    requests: VecDeque<Request>,
}

#[derive(Debug)]
struct Request {
    tick: i64,
    /// The rate at which packets arrived in the tick.
    arrival_rate: f64,
    /// The rate that drains the queue in one second.
    backlog_rate: f64,
    /// When the queue is empty, unless more packets arrive.
    drain_time: f64,
}

impl Grant {
    /// Returns when a packet leaves that arrives at `now`, is first in the queue at `start`, and needs
    /// `duration` at the nominal rate. The queue before it needs `backlog` at that rate.
    pub fn transmit_packet(&mut self, now: f64, start: f64, duration: f64, backlog: f64) -> f64 {
        let tick = convert_to_tick(now);
        let previous = self.requests.pop_back_if(|last| last.tick >= tick);
        self.requests.push_back(Request {
            tick,
            arrival_rate: previous.map_or(0.0, |last| last.arrival_rate) + duration / TICK_TIME,
            backlog_rate: backlog + duration,
            drain_time: f64::INFINITY,
        });
        self.tick = self.tick.max(convert_to_tick(start) - IDLE_TICKS);
        let (mut time, mut remaining) = (start, duration);
        loop {
            let end = (self.tick + 1) as f64 * TICK_TIME;
            let rate = self.rate.max(MIN_RATE);
            if time + remaining / rate <= end {
                time += remaining / rate;
                break;
            }
            remaining -= rate * (end - time).max(0.0);
            time = time.max(end);
            self.advance_tick();
        }
        if let Some(request) = self.requests.back_mut() {
            request.drain_time = time;
        }
        time
    }

    fn advance_tick(&mut self) {
        self.tick += 1;
        let tick = self.tick - DELAY_TICKS;
        while self.requests.get(1).is_some_and(|next| next.tick <= tick) {
            self.requests.pop_front();
        }
        let requested_rate = match self.requests.front() {
            Some(request) if request.tick == tick => request.arrival_rate + request.backlog_rate,
            Some(request)
                if request.tick < tick && tick as f64 * TICK_TIME < request.drain_time =>
            {
                request.backlog_rate
            }
            _ => 0.0,
        };
        let rate = self.rate.max(MIN_RATE);
        self.rate = requested_rate
            .clamp(DECAY_PER_TICK * rate, rate + MAX_INCREASE_PER_TICK)
            .min(1.0);
    }
}

/// Returns the highest rate that can be granted `elapsed` after an idle link's first packet, and until when.
pub(super) fn compute_max_grant(elapsed: f64) -> (f64, f64) {
    let tick = convert_to_tick(elapsed + 1e-6);
    let rate = MIN_RATE + MAX_INCREASE_PER_TICK * (tick + 2 - DELAY_TICKS).max(0) as f64;
    match rate < 1.0 {
        true => (rate, (tick + 1) as f64 * TICK_TIME),
        false => (1.0, f64::INFINITY),
    }
}

fn convert_to_tick(time: f64) -> i64 {
    (time / TICK_TIME).floor() as i64
}
