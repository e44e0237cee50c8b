//! A TCP sender with cubic (RFC 9438) that always has data. Its packets exist only as time in the queue.

use std::collections::VecDeque;

const CUBIC_SCALE: f64 = 0.4;
const CUBIC_DECREASE: f64 = 0.7;
const RENO_INCREASE: f64 = 3.0 * (1.0 - CUBIC_DECREASE) / (1.0 + CUBIC_DECREASE);
const MIN_WINDOW: f64 = 2.0;

/// Windows count packets.
#[derive(Debug)]
pub(super) struct Competitor {
    /// The time up to which the flow has been simulated.
    pub clock: f64,
    window: f64,
    /// The window that Reno would have.
    reno_window: f64,
    /// The window at the last reduction, and the time of that reduction.
    max_window: f64,
    epoch_start: f64,
    /// The time after `epoch_start` at which the window returns to `max_window`.
    plateau_delay: f64,
    in_flight: VecDeque<Packet>,
}

#[derive(Debug)]
pub(super) struct Packet {
    pub send_time: f64,
    /// When the sender learns of the delivery or the loss.
    pub report_time: f64,
    pub is_lost: bool,
}

impl Competitor {
    /// Returns a flow that has just reduced its window from `max_window`.
    pub fn new(clock: f64, max_window: f64) -> Self {
        let mut competitor = Self {
            clock,
            window: max_window,
            reno_window: 0.0,
            max_window: 0.0,
            epoch_start: clock,
            plateau_delay: 0.0,
            in_flight: VecDeque::new(),
        };
        competitor.reduce_window();
        competitor
    }

    /// Runs the flow until `end`. `send_packet` offers a packet to the queue at the given time.
    pub fn advance_clock(&mut self, end: f64, mut send_packet: impl FnMut(f64) -> Packet) {
        loop {
            while (self.in_flight.len() + 1) as f64 <= self.window {
                self.in_flight.push_back(send_packet(self.clock));
            }
            let Some(packet) = self.in_flight.pop_front_if(|next| next.report_time <= end) else {
                break;
            };
            self.clock = self.clock.max(packet.report_time);
            if packet.send_time < self.epoch_start {
                continue;
            }
            match packet.is_lost {
                true => self.reduce_window(),
                false => self.grow_window(self.clock - packet.send_time),
            }
        }
        self.clock = self.clock.max(end);
    }

    /// Moves the flow forward by `duration` without a change of its state.
    pub fn skip_time(&mut self, duration: f64) {
        self.clock += duration;
        self.epoch_start += duration;
        for packet in &mut self.in_flight {
            packet.send_time += duration;
            packet.report_time += duration;
        }
    }

    fn reduce_window(&mut self) {
        // Fast convergence: a flow whose share has fallen aims lower.
        self.max_window = match self.window < self.max_window {
            true => self.window * (1.0 + CUBIC_DECREASE) / 2.0,
            false => self.window,
        };
        self.window = (self.window * CUBIC_DECREASE).max(MIN_WINDOW);
        self.reno_window = self.window;
        self.epoch_start = self.clock;
        self.plateau_delay = ((self.max_window - self.window) / CUBIC_SCALE).cbrt();
    }

    fn grow_window(&mut self, rtt: f64) {
        let offset = self.clock - self.epoch_start + rtt - self.plateau_delay;
        let target = CUBIC_SCALE * offset.powi(3) + self.max_window;
        self.reno_window += RENO_INCREASE / self.window;
        self.window += (target / self.window - 1.0).clamp(0.0, 0.5);
        self.window = self.window.max(self.reno_window);
    }
}
