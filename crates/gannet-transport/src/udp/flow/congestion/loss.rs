//! Tells congestion from random loss by an experiment: does the loss end when the flow sends less than arrived?
//!
//! If it does, that rate becomes a ceiling which rises again. If it does not and the queue is empty, the loss is random.

use std::collections::VecDeque;

use super::{Interval, PACKET_BYTES};

/// Loss is measured over at least this many round trips and packets.
const MEMORY_ROUNDS: f64 = 1.5;
const MEMORY_BYTES: f64 = 50.0 * PACKET_BYTES;
/// One lost packet is a large fraction of a small window, but no evidence of congestion.
const INSIGNIFICANT_LOSS_BYTES: f64 = 1.5 * PACKET_BYTES;
/// The loss beyond the random loss that costs nothing: a fraction, and standard deviations of the random loss.
const TOLERATED_LOSS_FRACTION: f64 = 0.02;
const TOLERATED_DEVIATIONS: f64 = 2.0;
/// The loss that shows an overshoot in the first interval: alone on the link, and with sharers.
const OVERSHOOT_LOSS_FRACTIONS: [f64; 2] = [0.4, 0.1];
/// The latest intervals that give a backoff its first delivery rate.
const INITIAL_INTERVAL_COUNT: usize = 3;
/// A backoff sends this part of the delivery rate. One that follows a failed one sends the second part of that.
const BACKOFF_FACTOR: f64 = 0.9;
const REPEATED_BACKOFF_FACTOR: f64 = 0.85;
/// Loss has ended once this many bytes should have been lost and none were, in at least this many round trips.
const PREDICTED_LOSS_BYTES: f64 = 3.0 * PACKET_BYTES;
const MIN_LOSSLESS_ROUNDS: f64 = 0.2;
/// The round trips at the lower rate before a verdict. Within that range, it waits for [`VERDICT_BYTES`].
const VERDICT_ROUNDS: [f64; 2] = [0.75, 3.0];
const VERDICT_BYTES: f64 = 30.0 * PACKET_BYTES;
/// A backoff has cured the loss if at most this part of it remains.
const CURED_LOSS_FRACTION: f64 = 0.25;
/// The most random loss at any rate. A policer keeps a flow far below its share, whatever else the link does.
const PLAUSIBLE_RANDOM_FRACTION: f64 = 0.1;
/// The weight that the packets of earlier backoffs keep at each verdict.
const VERDICT_DECAY: f64 = 0.8;
/// The most random loss, and the same per fraction of its share that the flow sends. Far below its
/// share, a flow is probably one of many that fill a queue which it has never seen empty.
const MAX_RANDOM_FRACTION: f64 = 0.35;
const MAX_RANDOM_FRACTION_PER_SHARE: f64 = 0.5;
/// That second bound ends after this many failed backoffs in a row, which would have cured such a queue.
const MAX_FAILURE_COUNT: u32 = 5;
/// The part of the random loss that is forgotten per round trip.
const RANDOM_LOSS_DECAY: f64 = 0.01;
/// The round trips in which a ceiling doubles: at first, and if the previous one was within the factor.
const CEILING_DOUBLING_ROUNDS: [f64; 2] = [4.0, 16.0];
const SIMILAR_CEILING_FACTOR: f64 = 1.22;
/// A ceiling also rises by this many bytes per round trip in each, which moves flows toward equal shares.
const CEILING_INCREMENT_BYTES: f64 = 0.25 * PACKET_BYTES;
/// In a queue that has overflowed within these round trips, a flow keeps this part of its share.
const CONTENTION_ROUNDS: f64 = 30.0;
const CONTENDED_SHARE_FRACTION: f64 = 0.6;
/// That part falls to zero at this average loss, as when many flows claim it. The average covers these round trips.
const MAX_CONTENDED_LOSS_FRACTION: f64 = 0.3;
const AVERAGE_LOSS_ROUNDS: f64 = 4.0;

/// What happened to some packets, and the time in which they arrived.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    pub sent_bytes: f64,
    /// A late packet counts as lost in one interval, and as a negative loss in the next.
    pub lost_bytes: f64,
    pub duration: f64,
}

/// The controller's view of the path at the end of an interval.
#[derive(Clone, Copy)]
pub(super) struct PathState {
    pub round_time: f64,
    pub share: f64,
    pub is_link_shared: bool,
    /// Whether the delay is above the baseline, and whether it is above the smallest delay ever.
    pub has_queue: bool,
    pub has_any_queue: bool,
}

#[derive(Default)]
pub(super) struct LossResponse {
    /// The intervals since the last backoff, as far as the memory reaches.
    recent: VecDeque<Tally>,
    average: Tally,
    /// The packets that left at the lower rate of recent backoffs, with an empty queue.
    reduced: Tally,
    random_fraction: f64,
    backoff: Option<Backoff>,
    ceiling: Option<Ceiling>,
    /// When a packet was last lost behind a queue.
    overflow_time: Option<f64>,
}

struct Backoff {
    start_time: f64,
    /// The packets that left before `start_time`, the delivery rates of their intervals in ascending
    /// order, and those of them since the last excessive loss.
    before: Tally,
    delivery_rates: Vec<f64>,
    lossless: Tally,
    /// The packets that left at the lower rate.
    after: Tally,
    /// Whether the flow had waited for a timeout, so that the delivery rate is too unreliable for a ceiling.
    follows_timeout: bool,
    /// The failed backoffs that led to this one.
    failure_count: u32,
}

#[derive(Clone, Copy)]
struct Ceiling {
    rate: f64,
    /// Its age. An interval counts as one round trip at most, so that it rises no faster than its effect is measured.
    round_count: f64,
    doubling_rounds: f64,
}

impl Tally {
    fn add(self, other: &Self) -> Self {
        Self {
            sent_bytes: self.sent_bytes + other.sent_bytes,
            lost_bytes: self.lost_bytes + other.lost_bytes,
            duration: self.duration + other.duration,
        }
    }

    fn get_loss_fraction(self) -> f64 {
        (self.lost_bytes - INSIGNIFICANT_LOSS_BYTES).max(0.0) / self.sent_bytes.max(PACKET_BYTES)
    }

    fn get_delivery_rate(self) -> f64 {
        (self.sent_bytes - self.lost_bytes).max(0.0) / self.duration
    }
}

impl Backoff {
    /// Returns the median. A sender that waits for its window or a token bucket makes single intervals far off.
    fn get_delivery_rate(&self) -> f64 {
        self.delivery_rates[(self.delivery_rates.len() - 1) / 2]
    }
}

impl LossResponse {
    /// Returns the rate at which packets must leave to arrive at `delivery_rate`.
    pub fn add_random_loss(&self, delivery_rate: f64) -> f64 {
        delivery_rate / (1.0 - self.random_fraction)
    }

    /// Returns whether loss has limited the rate since it last counted as random.
    pub fn is_limiting(&self) -> bool {
        self.backoff.is_some() || self.ceiling.is_some()
    }

    pub fn remove_ceiling(&mut self) {
        self.ceiling = None;
    }

    pub fn compute_max_rate(&self, path: PathState) -> f64 {
        let max_share = if path.is_link_shared {
            path.share
        } else {
            f64::INFINITY
        };
        let rate = self.add_random_loss(match (&self.backoff, self.ceiling) {
            (Some(backoff), _) => BACKOFF_FACTOR * backoff.get_delivery_rate().min(max_share),
            (None, Some(ceiling)) => {
                ceiling.rate * (1.0 + (ceiling.round_count / ceiling.doubling_rounds).powi(2))
                    + CEILING_INCREMENT_BYTES * ceiling.round_count / path.round_time
            }
            (None, None) => f64::INFINITY,
        });
        // Sharers that each stay within their share cannot cause the loss that they take for random.
        match self.random_fraction > TOLERATED_LOSS_FRACTION {
            true => rate.min(max_share),
            false => rate,
        }
    }

    /// Returns the part of its share that the flow keeps whatever the delay. A loss-based flow fills
    /// the queue until it overflows, and would otherwise take the whole link.
    pub fn compute_contended_fraction(&self, now: f64, path: PathState) -> f64 {
        let is_recent = |time| now < time + CONTENTION_ROUNDS * path.round_time;
        if !path.has_any_queue || !self.overflow_time.is_some_and(is_recent) {
            return 0.0;
        }
        let excess_fraction = (self.average.get_loss_fraction() - self.random_fraction).max(0.0);
        CONTENDED_SHARE_FRACTION * (1.0 - excess_fraction / MAX_CONTENDED_LOSS_FRACTION)
    }

    pub fn add_interval(&mut self, interval: &Interval, path: PathState) {
        let (tally, now) = (interval.tally, interval.last_sample.ack_time);
        let round_count = tally.duration / path.round_time;
        self.random_fraction *= 1.0 - RANDOM_LOSS_DECAY * round_count.min(1.0);
        if let Some(ceiling) = &mut self.ceiling {
            ceiling.round_count += round_count.min(1.0);
        }
        self.average.sent_bytes /= 1.0 + round_count / AVERAGE_LOSS_ROUNDS;
        self.average.lost_bytes /= 1.0 + round_count / AVERAGE_LOSS_ROUNDS;
        if !interval.is_from_jump {
            self.average = self.average.add(&tally);
        }
        if path.has_any_queue && tally.lost_bytes > 0.0 {
            self.overflow_time = Some(now);
        }
        match self.backoff.take() {
            None => self.detect_excessive_loss(interval, path),
            Some(backoff) if interval.first_sample.send_time < backoff.start_time => {
                self.continue_backoff(backoff, tally, path)
            }
            Some(backoff) => self.evaluate_backoff(backoff, interval, path),
        }
    }

    fn detect_excessive_loss(&mut self, interval: &Interval, path: PathState) {
        let tally = interval.tally;
        if !interval.first_sample.pacing.is_rate_confirmed
            && tally.get_loss_fraction()
                > OVERSHOOT_LOSS_FRACTIONS[usize::from(path.is_link_shared)]
        {
            return self.start_backoff(interval, tally, 0);
        }
        if interval.is_from_jump {
            return;
        }
        self.recent.push_back(tally);
        let (mut total, mut count) = (Tally::default(), 0);
        for entry in self.recent.iter().rev() {
            if total.duration >= MEMORY_ROUNDS * path.round_time && total.sent_bytes >= MEMORY_BYTES
            {
                break;
            }
            (total, count) = (total.add(entry), count + 1);
        }
        self.recent.drain(..self.recent.len() - count);
        // Congestion lasts, so the worst interval is left out. It may be a burst of noise or a handover.
        let entries = self.recent.iter();
        let worst = entries
            .max_by(|first, second| first.lost_bytes.total_cmp(&second.lost_bytes))
            .unwrap_or(&tally);
        (total.sent_bytes, total.lost_bytes) = (
            total.sent_bytes - worst.sent_bytes,
            total.lost_bytes - worst.lost_bytes,
        );
        let deviation =
            (self.random_fraction * PACKET_BYTES / total.sent_bytes.max(PACKET_BYTES)).sqrt();
        let max_fraction =
            self.random_fraction + TOLERATED_DEVIATIONS * deviation + TOLERATED_LOSS_FRACTION;
        if tally.lost_bytes > 0.0 && total.get_loss_fraction() > max_fraction {
            let latest = self.recent.iter().rev().take(INITIAL_INTERVAL_COUNT);
            self.start_backoff(interval, latest.fold(Tally::default(), Tally::add), 0);
        }
    }

    fn start_backoff(&mut self, interval: &Interval, before: Tally, failure_count: u32) {
        self.recent.clear();
        self.backoff = Some(Backoff {
            start_time: interval.last_sample.ack_time,
            before,
            delivery_rates: vec![before.get_delivery_rate()],
            lossless: Tally::default(),
            after: Tally::default(),
            follows_timeout: interval.has_timeout,
            failure_count,
        });
    }

    /// Takes packets that left at the old rate. If their loss ends by itself, so does the backoff.
    fn continue_backoff(&mut self, mut backoff: Backoff, tally: Tally, path: PathState) {
        backoff.before = backoff.before.add(&tally);
        backoff.delivery_rates.push(tally.get_delivery_rate());
        backoff.delivery_rates.sort_by(f64::total_cmp);
        backoff.lossless = match tally.lost_bytes > self.random_fraction * tally.sent_bytes {
            true => Tally::default(),
            false => backoff.lossless.add(&tally),
        };
        let excess_fraction = backoff.before.get_loss_fraction() - self.random_fraction;
        let has_ended = backoff.lossless.sent_bytes * excess_fraction > PREDICTED_LOSS_BYTES
            && backoff.lossless.duration > MIN_LOSSLESS_ROUNDS * path.round_time;
        self.backoff = (!has_ended).then_some(backoff);
    }

    /// Takes packets that left at the lower rate.
    fn evaluate_backoff(&mut self, mut backoff: Backoff, interval: &Interval, path: PathState) {
        backoff.after = backoff.after.add(&interval.tally);
        let (before, after) = (backoff.before, backoff.after);
        let is_significant = after.sent_bytes >= VERDICT_BYTES
            || (after.lost_bytes <= 0.0
                && after.sent_bytes * before.get_loss_fraction() > PREDICTED_LOSS_BYTES);
        if after.duration < VERDICT_ROUNDS[usize::from(!is_significant)] * path.round_time {
            return self.backoff = Some(backoff);
        }
        let fraction = after.lost_bytes / after.sent_bytes;
        // A few packets at a low rate must not count as cured by the allowance for one lost packet.
        let new_fraction = if is_significant {
            after.get_loss_fraction()
        } else {
            fraction
        };
        let [old_excess, new_excess] = [before.get_loss_fraction(), new_fraction]
            .map(|value| (value - self.random_fraction).max(0.0));
        let max_fraction = match backoff.failure_count < MAX_FAILURE_COUNT {
            true => {
                (MAX_RANDOM_FRACTION_PER_SHARE * after.sent_bytes / after.duration / path.share)
                    .clamp(PLAUSIBLE_RANDOM_FRACTION, MAX_RANDOM_FRACTION)
            }
            false => MAX_RANDOM_FRACTION,
        };
        let may_be_random = !path.has_queue && fraction < max_fraction;
        if may_be_random {
            // One verdict has too few packets to tell 5% of loss from none, and each false cure lowers the ceiling.
            self.reduced.sent_bytes *= VERDICT_DECAY;
            self.reduced.lost_bytes *= VERDICT_DECAY;
            self.reduced = self.reduced.add(&after);
            self.random_fraction = self.random_fraction.max(self.reduced.get_loss_fraction());
        }
        if new_excess <= CURED_LOSS_FRACTION * old_excess {
            let rate = backoff.get_delivery_rate();
            let is_repeated = is_significant
                && self.ceiling.is_some_and(|previous| {
                    rate.max(previous.rate) < SIMILAR_CEILING_FACTOR * rate.min(previous.rate)
                });
            self.ceiling = (!backoff.follows_timeout).then_some(Ceiling {
                rate,
                round_count: 0.0,
                doubling_rounds: CEILING_DOUBLING_ROUNDS[usize::from(is_repeated)],
            });
        } else if may_be_random {
            self.random_fraction = fraction
                .min(before.lost_bytes / before.sent_bytes)
                .max(self.random_fraction);
            self.ceiling = None;
        } else {
            let duration = after.duration / REPEATED_BACKOFF_FACTOR;
            self.start_backoff(
                interval,
                Tally { duration, ..after },
                backoff.failure_count + 1,
            );
        }
    }
}
