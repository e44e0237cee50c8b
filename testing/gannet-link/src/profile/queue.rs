//! One direction of a link with a profile.
//!
//! A packet passes the MTU filter, the policer, the tail-drop queue, loss, slots, delay and reordering.

use std::{collections::VecDeque, time::Duration};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    Conditions, LinkProfile, Policer,
    competitor::{Competitor, Packet},
    grant::{Grant, compute_max_grant},
    trace::{Segment, Trace},
};
use crate::{
    Direction, DirectionCounters, Impairment, LinkParameters, MTU, impairment::ImpairmentState,
};

const MIN_BUFFER_BYTES: f64 = 9000.0;
/// The rate of the line behind [`Policer::Nominal`], as a multiple of the nominal rate.
const POLICED_LINE_FACTOR: f64 = 10.0;
const POLICED_BUFFER_BYTES: f64 = 250_000.0;
const MIN_POLICER_BURST_BYTES: f64 = 32_000.0;
const POLICER_BURST_TIME: f64 = 0.25;
/// The packets of one slot arrive this far apart at most, as on the Ethernet behind a modem.
const SLOT_PACKET_SPACING: f64 = 20e-6;
/// A competitor is simulated for this many round trips with a full queue: before time 0, and after
/// the last real packet. Then it is frozen until the next one, so that an idle link costs nothing.
const COMPETITOR_RUN_ROUNDS: f64 = 4.0;

#[derive(Debug)]
pub(crate) struct ProfiledQueue {
    conditions: Conditions,
    direction: Direction,
    trace: Trace,
    nominal_rate: f64,
    rtt: f64,
    /// The link's own loss, which applies where the profile's is lower.
    min_loss_fraction: f64,
    buffer_bytes: f64,
    policer: Option<ImpairmentState>,
    grant: Option<Grant>,
    competitor: Option<Competitor>,
    /// The departure time and size of each queued packet.
    packets: VecDeque<(f64, usize)>,
    queued_bytes: usize,
    last_arrival_time: f64,
    random: ChaCha8Rng,
}

impl ProfiledQueue {
    pub fn new(
        parameters: LinkParameters,
        profile: LinkProfile,
        seed: u64,
        direction: Direction,
    ) -> Self {
        let conditions = profile.build_conditions();
        let kbit_s = parameters.get_kbit_s(direction).max(1);
        let nominal_rate = 125.0 * kbit_s as f64;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(2 + direction as u64);
        let policer = conditions.policer.map(|policer| {
            let (kbit_s, burst_bytes) = match policer {
                Policer::Nominal => (kbit_s, compute_policer_burst(nominal_rate) as usize),
                Policer::Udp {
                    kbit_s,
                    burst_bytes,
                } => (kbit_s, burst_bytes),
            };
            let limit = Impairment::RateLimit {
                kbit_s,
                burst_bytes,
                max_delay: Duration::ZERO,
                is_udp_only: matches!(policer, Policer::Udp { .. }),
            };
            ImpairmentState::new(limit, 0.0)
        });
        let mut queue = Self {
            direction,
            trace: Trace::new(&conditions, seed, direction),
            nominal_rate,
            rtt: parameters.rtt.as_secs_f64(),
            min_loss_fraction: parameters.loss_fraction,
            buffer_bytes: match conditions.policer {
                Some(Policer::Nominal) => POLICED_BUFFER_BYTES,
                _ => (nominal_rate * conditions.buffer_time).max(MIN_BUFFER_BYTES),
            },
            policer,
            grant: (conditions.has_upload_grants && direction == Direction::Upload)
                .then(Grant::default),
            competitor: None,
            packets: VecDeque::new(),
            queued_bytes: 0,
            last_arrival_time: 0.0,
            random,
            conditions,
        };
        if queue.conditions.competitor == Some(direction) {
            let max_window = (nominal_rate * queue.rtt + queue.buffer_bytes) / MTU as f64;
            let start = -queue.compute_competitor_run_time();
            queue.competitor = Some(Competitor::new(start, max_window));
            queue.advance_competitor(0.0, &mut DirectionCounters::default());
        }
        queue
    }

    /// Returns when a packet that is offered at `now` reaches the other end, or `None` if it is dropped.
    pub fn transmit_packet(
        &mut self,
        byte_count: usize,
        is_udp: bool,
        now: Duration,
        counters: &mut DirectionCounters,
    ) -> Option<Duration> {
        let is_filtered = self.conditions.mtu.is_some_and(|mtu| byte_count > mtu)
            || self.policer.as_mut().is_some_and(|policer| {
                (policer.pass_packet(byte_count, is_udp, now, &mut self.random)).is_none()
            });
        if is_filtered {
            counters.filtered_bytes += byte_count as u64;
            return None;
        }
        let now = now.as_secs_f64();
        self.advance_competitor(now, counters);
        let Some(departure) = self.enqueue_packet(byte_count, now) else {
            counters.overflow_bytes += byte_count as u64;
            return None;
        };
        counters.wire_bytes += byte_count as u64;
        counters.packet_count += 1;
        let segment = self.find_segment(departure);
        if self.draw_loss(segment) {
            counters.lost_packet_count += 1;
            return None;
        }
        let mut arrival = self.add_propagation(departure, segment);
        if self.direction == Direction::Upload {
            arrival += self.conditions.upload_jitter * self.random.random::<f64>();
        }
        let spacing = match self.conditions.slot_times[self.direction as usize] > 0.0 {
            true => SLOT_PACKET_SPACING.min(byte_count as f64 / self.nominal_rate / 2.0),
            false => 0.0,
        };
        arrival = arrival.max(self.last_arrival_time + spacing);
        self.last_arrival_time = arrival;
        if let Some((fraction, mean_delay)) = self.conditions.reordering
            && self.random.random_bool(fraction)
        {
            arrival += mean_delay * (0.5 + self.random.random::<f64>());
        }
        Some(Duration::from_secs_f64(arrival))
    }

    /// Returns when an idle link has carried `byte_count` bytes that were offered at `start`.
    pub fn compute_finish_time(&mut self, start: f64, byte_count: u64) -> f64 {
        let mut remaining = byte_count as f64;
        if matches!(self.conditions.policer, Some(Policer::Nominal)) {
            let burst = compute_policer_burst(self.nominal_rate);
            remaining = (remaining - burst).max(remaining / POLICED_LINE_FACTOR);
        }
        let share = if self.competitor.is_some() { 0.5 } else { 1.0 };
        let has_grants = self.grant.is_some();
        self.integrate_rate(start, remaining, |time, segment| {
            if has_grants {
                let (factor, end) = compute_max_grant(time - start);
                segment.rate_factor = segment.rate_factor.min(factor);
                segment.end = segment.end.min(start + end);
            }
            segment.rate_factor *= share * (1.0 - segment.loss_fraction);
        })
    }

    /// Returns the earliest time at which an empty packet that is offered from `start` on can arrive.
    pub fn compute_arrival_time(&mut self, start: f64) -> f64 {
        let mut time = start;
        loop {
            let segment = self.find_segment(time);
            if segment.rate_factor > 0.0 && segment.loss_fraction < 1.0 {
                return self.add_propagation(time, segment);
            }
            time = segment.end;
        }
    }

    fn find_segment(&mut self, time: f64) -> Segment {
        self.trace.find_segment(&self.conditions, time)
    }

    fn draw_loss(&mut self, segment: Segment) -> bool {
        self.random.random::<f64>() < segment.loss_fraction.max(self.min_loss_fraction)
    }

    fn add_propagation(&self, departure: f64, segment: Segment) -> f64 {
        let release_time = match self.conditions.slot_times[self.direction as usize] {
            0.0 => departure,
            slot_time => self.trace.find_step(slot_time, departure).1.end,
        };
        release_time + segment.delay_factor * self.rtt / 2.0
    }

    /// Returns when `byte_count` bytes have passed at the trace's rate, as `adjust_segment` changes it.
    fn integrate_rate(
        &mut self,
        start: f64,
        byte_count: f64,
        adjust_segment: impl Fn(f64, &mut Segment),
    ) -> f64 {
        let (mut time, mut remaining) = (start, byte_count);
        while remaining > 0.0 {
            let mut segment = self.find_segment(time);
            adjust_segment(time, &mut segment);
            let rate = self.nominal_rate * segment.rate_factor;
            if rate * (segment.end - time) >= remaining {
                return time + remaining / rate;
            }
            remaining -= rate * (segment.end - time);
            time = segment.end;
        }
        time
    }

    /// Returns when the packet has been transmitted, or `None` if the queue is full.
    fn enqueue_packet(&mut self, byte_count: usize, now: f64) -> Option<f64> {
        while let Some((_, size)) = self.packets.pop_front_if(|packet| packet.0 <= now) {
            self.queued_bytes -= size;
        }
        if (self.queued_bytes + byte_count) as f64 > self.buffer_bytes {
            return None;
        }
        let start = self.compute_drain_time(now);
        let line_factor = match self.conditions.policer {
            Some(Policer::Nominal) => POLICED_LINE_FACTOR,
            _ => 1.0,
        };
        let departure = match &mut self.grant {
            Some(grant) => {
                let [duration, backlog] =
                    [byte_count, self.queued_bytes].map(|size| size as f64 / self.nominal_rate);
                grant.transmit_packet(now, start, duration, backlog)
            }
            None => self.integrate_rate(start, byte_count as f64 / line_factor, |_, _| {}),
        };
        self.packets.push_back((departure, byte_count));
        self.queued_bytes += byte_count;
        Some(departure)
    }

    fn compute_drain_time(&self, now: f64) -> f64 {
        self.packets.back().map_or(now, |last| last.0.max(now))
    }

    fn compute_competitor_run_time(&self) -> f64 {
        COMPETITOR_RUN_ROUNDS * (self.rtt + self.buffer_bytes / self.nominal_rate)
    }

    fn advance_competitor(&mut self, now: f64, counters: &mut DirectionCounters) {
        let Some(mut competitor) = self.competitor.take() else {
            return;
        };
        let end = now.min(competitor.clock + self.compute_competitor_run_time());
        competitor.advance_clock(end, |send_time| {
            let departure = self.enqueue_packet(MTU, send_time);
            let segment = self.find_segment(send_time);
            let is_lost = departure.is_none() || self.draw_loss(segment);
            counters.competitor_bytes += if is_lost { 0 } else { MTU as u64 };
            // Without this jitter, the phase of the round trip decides which flow gets a free slot in the queue.
            let jitter = self.random.random::<f64>() * MTU as f64 / self.nominal_rate;
            Packet {
                send_time,
                report_time: self.compute_drain_time(send_time) + self.rtt + jitter,
                is_lost,
            }
        });
        if end < now {
            competitor.skip_time(now - end);
            for (departure, _) in &mut self.packets {
                *departure += now - end;
            }
        }
        self.competitor = Some(competitor);
    }
}

fn compute_policer_burst(nominal_rate: f64) -> f64 {
    (nominal_rate * POLICER_BURST_TIME).max(MIN_POLICER_BURST_BYTES)
}
