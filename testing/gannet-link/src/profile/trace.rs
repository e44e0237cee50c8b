//! The rate, delay and loss of one direction as step functions of time. They depend only on the seed.

use std::ops::Range;

use super::Conditions;
use crate::Direction;

const HANDOVER_LOSS_FRACTION: f64 = 0.5;
/// The shortest segment, so that rounding cannot stop an iteration over segments.
const MIN_SEGMENT_TIME: f64 = 1e-9;

#[derive(Clone, Copy, Debug)]
pub(super) enum Distribution {
    Uniform(f64, f64),
    LogUniform(f64, f64),
    /// A constant, and the mean of the exponentially distributed value that is added to it.
    Exponential(f64, f64),
    Choice(&'static [f64]),
}

/// A period, and the distribution from which a value is drawn in each.
#[derive(Clone, Copy, Debug)]
pub(super) struct Steps(pub f64, pub Distribution);

/// Intervals that recur at random.
#[derive(Clone, Copy, Debug)]
pub(super) struct Episodes {
    pub gap: Distribution,
    pub length: Distribution,
    pub effect: Effect,
    /// Whether each direction has its own intervals.
    pub is_per_direction: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Effect {
    /// Drops this fraction of the packets.
    Loss(f64),
    /// Keeps packets in the queue.
    Stall,
}

/// The conditions from some time until `end`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Segment {
    pub end: f64,
    pub rate_factor: f64,
    pub delay_factor: f64,
    pub loss_fraction: f64,
}

#[derive(Debug)]
pub(super) struct Trace {
    link_seed: u64,
    direction_seed: u64,
    /// For each of the conditions' episodes, the intervals that have been drawn so far.
    intervals: Vec<Vec<Range<f64>>>,
}

impl Distribution {
    /// Returns the value below which `fraction` of all values lie.
    fn compute_quantile(self, fraction: f64) -> f64 {
        match self {
            Self::Uniform(min, max) => min + (max - min) * fraction,
            Self::LogUniform(min, max) => min * (max / min).powf(fraction),
            Self::Exponential(offset, mean) => offset - mean * (1.0 - fraction).ln(),
            Self::Choice(values) => values[(fraction * values.len() as f64) as usize],
        }
    }
}

impl Episodes {
    /// Returns episodes that affect both directions at once.
    pub const fn for_link(gap: Distribution, length: Distribution, effect: Effect) -> Self {
        Self {
            gap,
            length,
            effect,
            is_per_direction: false,
        }
    }
}

impl Trace {
    pub fn new(conditions: &Conditions, seed: u64, direction: Direction) -> Self {
        let link_seed = mix_bits(seed);
        Self {
            link_seed,
            direction_seed: mix_bits(link_seed ^ (1 + direction as u64)),
            intervals: vec![Vec::new(); conditions.episodes.len()],
        }
    }

    pub fn find_segment(&mut self, conditions: &Conditions, time: f64) -> Segment {
        let mut segment = Segment {
            end: f64::INFINITY,
            rate_factor: 1.0,
            delay_factor: 1.0,
            loss_fraction: conditions.loss_fraction,
        };
        if let Some(Steps(period, distribution)) = conditions.delay_factors {
            let (index, step) = self.find_step(period, time);
            segment.delay_factor = draw_value(distribution, self.direction_seed, 0, index);
            segment.end = step.end;
        }
        if let Some(Steps(period, distribution)) = conditions.rate_factors {
            let (index, step) = self.find_step(period, time);
            segment.rate_factor = draw_value(distribution, self.direction_seed, 1, index);
            segment.end = segment.end.min(step.end);
            if let Some(duration) = conditions.handover_duration {
                let end = step.start + draw_value(duration, self.direction_seed, 2, index);
                if time < end {
                    segment.apply_effect(Effect::Loss(HANDOVER_LOSS_FRACTION), end);
                }
            }
        }
        for (index, episodes) in conditions.episodes.iter().enumerate() {
            let interval = self.find_interval(episodes, index, time);
            if interval.start <= time {
                segment.apply_effect(episodes.effect, interval.end);
            } else {
                segment.end = segment.end.min(interval.start);
            }
        }
        segment.end = segment.end.max(time + MIN_SEGMENT_TIME);
        segment
    }

    /// Returns the index and the bounds of the step that contains `time`. Steps of equal period coincide.
    pub fn find_step(&self, period: f64, time: f64) -> (u64, Range<f64>) {
        let phase = draw_fraction(self.link_seed, period.to_bits(), 0);
        let index = (time / period + phase).floor();
        let start = (index - phase) * period;
        (index as u64, start..start + period)
    }

    /// Returns the first interval that ends after `time`.
    fn find_interval(&mut self, episodes: &Episodes, index: usize, time: f64) -> Range<f64> {
        let seed = match episodes.is_per_direction {
            true => self.direction_seed,
            false => self.link_seed,
        };
        let (intervals, stream) = (&mut self.intervals[index], 3 + 3 * index as u64);
        while intervals.last().is_none_or(|last| last.end <= time) {
            let count = intervals.len() as u64;
            let gap = draw_value(episodes.gap, seed, stream, count);
            let start = match intervals.last() {
                Some(last) => last.end + gap,
                None => gap * draw_fraction(seed, stream + 2, 0),
            };
            intervals.push(start..start + draw_value(episodes.length, seed, stream + 1, count));
        }
        intervals[intervals.partition_point(|interval| interval.end <= time)].clone()
    }
}

impl Segment {
    fn apply_effect(&mut self, effect: Effect, end: f64) {
        self.end = self.end.min(end);
        match effect {
            Effect::Loss(fraction) => self.loss_fraction = self.loss_fraction.max(fraction),
            Effect::Stall => self.rate_factor = 0.0,
        }
    }
}

fn draw_value(distribution: Distribution, seed: u64, stream: u64, index: u64) -> f64 {
    distribution.compute_quantile(draw_fraction(seed, stream, index))
}

/// Returns a uniformly distributed value below 1 that depends only on the arguments.
fn draw_fraction(seed: u64, stream: u64, index: u64) -> f64 {
    (mix_bits(mix_bits(seed ^ mix_bits(stream)) ^ index) >> 11) as f64 / (1u64 << 53) as f64
}

/// The output function of `SplitMix64`.
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
