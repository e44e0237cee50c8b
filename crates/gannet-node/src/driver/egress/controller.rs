//! Finds the capacity of a relay's link from the losses that all its sites have in common.

use std::time::Duration;

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// The median loss of the sites above which the link counts as full. Field links lose 1 or 2%.
const LOSS_THRESHOLD: f64 = 0.05;
/// The losses of fewer sites may be those of their own links.
const MIN_SITE_COUNT: usize = 16;
/// No link of a relay is taken to carry less than this many bytes per second, or this part of what it has carried.
const MIN_CAPACITY: f64 = 6e6;
const MIN_PEAK_FRACTION: f64 = 0.7;
/// Per sample, so that both have a half-life of about half an hour.
const PEAK_DECAY: f64 = 0.9999;
/// The limit as a part of the capacity: while queues drain, and then.
const DRAINING_FRACTION: f64 = 0.5;
const CRUISING_FRACTION: f64 = 0.92;
/// Losses that outlast the backlog by so many samples have another cause.
const MAX_DRAINING_COUNT: u32 = 12;
/// The limit grows with the cube of the samples in which it held something back, and has doubled after this many:
/// at first, and once two measurements of the capacity agree within [`CAPACITY_TOLERANCE`].
const DOUBLING_COUNTS: [f64; 2] = [16.0, 240.0];
const CAPACITY_TOLERANCE: f64 = 0.1;
/// It ends after so many samples in which it held nothing back.
const MAX_IDLE_COUNT: u32 = 40;

/// What the connections did in one [`SAMPLE_INTERVAL`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    /// The bytes per second that arrived.
    pub delivery_rate: f64,
    pub site_count: usize,
    /// The median of the sites' fractions, so that no single site decides.
    pub loss_fraction: f64,
    /// Whether the limit held something back.
    pub has_demand: bool,
    /// Whether much more arrived than was written, so that the link still carries what was written before the limit.
    pub has_backlog: bool,
}

#[derive(Debug, Default)]
pub(super) struct RateController {
    phase: Phase,
    /// The delivery rate when the link was last full, and the time before.
    capacity: f64,
    previous_capacity: f64,
    previous_rate: f64,
    peak_rate: f64,
    /// A loss that no limit has removed.
    unrelated_loss_fraction: f64,
    was_lossy: bool,
}

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    Unlimited,
    Draining {
        sample_count: u32,
    },
    Cruising {
        demand_count: u32,
        idle_count: u32,
    },
}

impl RateController {
    /// Returns the bytes per second that may be written, if the link needs a limit.
    pub fn get_limit(&self) -> Option<f64> {
        let fraction = match self.phase {
            Phase::Unlimited => return None,
            Phase::Draining { .. } => DRAINING_FRACTION,
            Phase::Cruising { demand_count, .. } => {
                let difference = (self.capacity - self.previous_capacity).abs();
                let is_confirmed = difference < CAPACITY_TOLERANCE * self.capacity;
                let doubling_count = DOUBLING_COUNTS[usize::from(is_confirmed)];
                CRUISING_FRACTION + (f64::from(demand_count) / doubling_count).powi(3)
            }
        };
        Some(self.capacity * fraction)
    }

    pub fn handle_sample(&mut self, sample: Sample) {
        let previous_rate = std::mem::replace(&mut self.previous_rate, sample.delivery_rate);
        let rate = (sample.delivery_rate + previous_rate) / 2.0;
        self.peak_rate = rate.max(self.peak_rate * PEAK_DECAY);
        self.unrelated_loss_fraction *= PEAK_DECAY;
        let is_lossy = sample.site_count >= MIN_SITE_COUNT
            && sample.loss_fraction > LOSS_THRESHOLD + 2.0 * self.unrelated_loss_fraction;
        let was_lossy = std::mem::replace(&mut self.was_lossy, is_lossy);
        self.phase = match self.phase {
            // After a stall of the relay, every connection sends its tail again, once.
            Phase::Unlimited if !was_lossy => Phase::Unlimited,
            Phase::Draining { .. } if !is_lossy => Phase::Cruising {
                demand_count: 0,
                idle_count: 0,
            },
            Phase::Draining {
                sample_count: MAX_DRAINING_COUNT,
            } => {
                self.unrelated_loss_fraction = sample.loss_fraction;
                Phase::Unlimited
            }
            Phase::Draining { sample_count } => {
                self.capacity = self.capacity.max(rate);
                Phase::Draining {
                    sample_count: sample_count + u32::from(!sample.has_backlog),
                }
            }
            _ if is_lossy && rate >= MIN_CAPACITY.max(MIN_PEAK_FRACTION * self.peak_rate) => {
                // Under a steady load, two false alarms would agree too.
                let limit = self.get_limit();
                self.previous_capacity = limit.map_or(0.0, |_| self.capacity);
                // An overflowing link delivers less, so losses above the capacity do not lower it.
                let is_above = limit.is_some_and(|limit| limit > self.capacity);
                let min_capacity = if is_above { self.capacity } else { 0.0 };
                self.capacity = rate.max(sample.delivery_rate).max(min_capacity);
                Phase::Draining { sample_count: 0 }
            }
            Phase::Cruising { demand_count, .. } if sample.has_demand => Phase::Cruising {
                demand_count: demand_count + 1,
                idle_count: 0,
            },
            Phase::Cruising {
                demand_count,
                idle_count: idle_count @ ..MAX_IDLE_COUNT,
            } => Phase::Cruising {
                demand_count,
                idle_count: idle_count + 1,
            },
            Phase::Cruising { .. } | Phase::Unlimited => Phase::Unlimited,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mean delivery rate and loss of `sample_count` samples in which 100 sites ask for `demand`.
    fn simulate_link(
        controller: &mut RateController,
        [capacity, demand, site_loss_fraction]: [f64; 3],
        sample_count: u32,
    ) -> [f64; 2] {
        let mut sums = [0.0; 2];
        for _ in 0..sample_count {
            let sent_rate = demand.min(controller.get_limit().unwrap_or(demand));
            let delivery_rate = sent_rate.min(capacity);
            let loss_fraction = site_loss_fraction + 1.0 - delivery_rate / sent_rate;
            controller.handle_sample(Sample {
                delivery_rate,
                site_count: 100,
                loss_fraction,
                has_demand: sent_rate < demand,
                has_backlog: false,
            });
            sums = [sums[0] + delivery_rate, sums[1] + loss_fraction];
        }
        sums.map(|sum| sum / f64::from(sample_count))
    }

    #[test]
    fn overloaded_link_stays_nearly_full_with_little_loss_and_a_faster_one_is_found() {
        let controller = &mut RateController::default();
        let [rate, loss_fraction] = simulate_link(controller, [250e6, 500e6, 0.01], 2400);
        assert!(
            rate > 0.92 * 250e6 && loss_fraction < 0.02,
            "{rate} {loss_fraction}"
        );
        simulate_link(controller, [1000e6, 500e6, 0.01], 320);
        assert_eq!(controller.get_limit(), None);
    }

    #[test]
    fn capacity_that_a_stall_has_understated_is_corrected_within_seconds() {
        let controller = &mut RateController::default();
        simulate_link(controller, [100e6, 500e6, 0.0], 3);
        simulate_link(controller, [250e6, 500e6, 0.0], 40);
        let [rate, _] = simulate_link(controller, [250e6, 500e6, 0.0], 40);
        assert!(rate > 0.85 * 250e6, "{rate}");
    }

    #[test]
    fn losses_of_the_sites_own_links_cost_one_trial() {
        let controller = &mut RateController::default();
        let [rate, _] = simulate_link(controller, [250e6, 50e6, 0.1], 2400);
        assert!(rate > 0.99 * 50e6, "{rate}");
    }

    #[test]
    fn losses_of_a_long_backlog_do_not_end_the_limit() {
        let controller = &mut RateController::default();
        for _ in 0..4 * MAX_DRAINING_COUNT {
            controller.handle_sample(Sample {
                delivery_rate: 250e6,
                site_count: 100,
                loss_fraction: 0.4,
                has_demand: true,
                has_backlog: true,
            });
        }
        let [rate, loss_fraction] = simulate_link(controller, [250e6, 500e6, 0.0], 40);
        assert!(
            rate > 0.85 * 250e6 && loss_fraction < 0.02,
            "{rate} {loss_fraction}"
        );
    }

    #[test]
    fn losses_above_the_capacity_confirm_it_although_they_lower_the_delivery_rate() {
        let controller = &mut RateController::default();
        simulate_link(controller, [250e6, 500e6, 0.0], 3);
        while controller.get_limit() < Some(260e6) {
            simulate_link(controller, [500e6, 500e6, 0.0], 1);
        }
        simulate_link(controller, [200e6, 500e6, 0.0], 1);
        let [rate, loss_fraction] = simulate_link(controller, [250e6, 500e6, 0.0], 60);
        assert!(
            rate > 0.9 * 250e6 && loss_fraction == 0.0,
            "{rate} {loss_fraction}"
        );
    }

    #[test]
    fn single_lossy_sample_sets_no_limit() {
        let controller = &mut RateController::default();
        simulate_link(controller, [250e6, 100e6, 0.0], 10);
        simulate_link(controller, [250e6, 100e6, 0.3], 1);
        assert_eq!(controller.get_limit(), None);
    }

    #[test]
    fn repeated_false_alarms_confirm_no_capacity() {
        let controller = &mut RateController::default();
        for _ in 0..2 {
            simulate_link(controller, [1000e6, 100e6, 0.0], 200);
            simulate_link(controller, [1000e6, 100e6, 0.1], 2);
        }
        simulate_link(controller, [1000e6, 200e6, 0.0], 20);
        assert!(controller.get_limit() > Some(200e6));
    }

    #[test]
    fn losses_far_below_the_peak_rate_set_no_limit() {
        let controller = &mut RateController::default();
        simulate_link(controller, [250e6, 200e6, 0.0], 10);
        simulate_link(controller, [250e6, 50e6, 0.0], 2);
        simulate_link(controller, [250e6, 50e6, 0.2], 2);
        assert_eq!(controller.get_limit(), None);
    }
}
