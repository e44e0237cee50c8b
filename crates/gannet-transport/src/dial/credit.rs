//! Lets a device probe faster in an outage, with the probes that it did not send while it was connected.
//!
//! Credit is time at the regular interval. Probing n times as fast uses n − 1 seconds of it per second, so the bytes of
//! a day exceed those of a day without a link by [`MAX_CREDIT`] at most. See `journal/probe-credit.md`.

use std::time::Duration;

/// About 42 kB of probes.
const MAX_CREDIT: Duration = Duration::from_secs(1800);
/// An outage is expected to last as long as the previous one, or this long if that was longer or there was none.
const MAX_EXPECTED_OUTAGE: Duration = Duration::from_secs(300);
/// The credit is spread over this many times the expected outage.
const SPREAD_FACTOR: f64 = 2.0;
/// An outage up to the first duration leaves at least the second as credit, which costs about one reconnection.
const MAX_SHORT_OUTAGE: Duration = Duration::from_secs(25);
const SHORT_OUTAGE_CREDIT: Duration = Duration::from_secs(50);
/// It takes the longest interval of a preferred route to about the shortest interval of any.
const MAX_SPEEDUP: f64 = 10.0;

#[derive(Debug, Default)]
pub(super) struct ProbeCredit {
    credit: Duration,
    previous_outage: Option<Duration>,
}

/// The factor by which the preferred route is probed faster, and for how long from the start of an outage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Speedup {
    pub factor: f64,
    pub duration: Duration,
}

impl ProbeCredit {
    /// Records a connection whose keepalives left the budget of `duration` unused.
    pub fn record_connection(&mut self, duration: Duration) {
        self.credit = (self.credit + duration).min(MAX_CREDIT);
    }

    /// Takes all credit for a wait that starts now. A wait that is cancelled returns none.
    pub fn start_wait(&mut self) -> Option<Speedup> {
        let credit = std::mem::take(&mut self.credit);
        let expected_outage =
            (self.previous_outage.into_iter()).fold(MAX_EXPECTED_OUTAGE, Ord::min);
        let extra_factor =
            (credit.div_duration_f64(expected_outage) / SPREAD_FACTOR).min(MAX_SPEEDUP - 1.0);
        (!credit.is_zero()).then(|| Speedup {
            factor: 1.0 + extra_factor,
            duration: credit.div_f64(extra_factor),
        })
    }

    /// Returns what a wait of `duration` has left of `speedup`. With `is_outage`, more than one probe was needed.
    pub fn end_wait(&mut self, speedup: Option<Speedup>, duration: Duration, is_outage: bool) {
        if let Some(speedup) = speedup {
            self.credit = (speedup.duration.saturating_sub(duration)).mul_f64(speedup.factor - 1.0);
        }
        if is_outage {
            self.previous_outage = Some(duration);
            if duration <= MAX_SHORT_OUTAGE {
                self.credit = self.credit.max(SHORT_OUTAGE_CREDIT);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the factor of each outage, and the seconds at the regular interval that all their probes amount to.
    fn run_cycles(cycles: impl Iterator<Item = [u64; 2]>) -> (Vec<f64>, f64) {
        let (mut credit, mut factors, mut total_seconds) = (ProbeCredit::default(), vec![], 0.0);
        for cycle in cycles {
            let [online, offline] = cycle.map(Duration::from_secs);
            credit.record_connection(online);
            let speedup = credit.start_wait();
            factors.push(speedup.map_or(1.0, |speedup| speedup.factor));
            total_seconds += offline.as_secs_f64()
                + speedup.map_or(0.0, |speedup| {
                    (speedup.factor - 1.0) * speedup.duration.min(offline).as_secs_f64()
                });
            credit.end_wait(speedup, offline, true);
        }
        (factors, total_seconds)
    }

    #[test]
    fn connected_time_speeds_up_the_probes_of_the_next_outage() {
        for (cycle, expected) in [([0, 3600], 1.0), ([300, 300], 1.5), ([86_400, 600], 4.0)] {
            assert_eq!(run_cycles([cycle].into_iter()).0, [expected], "{cycle:?}");
        }
        assert_eq!(run_cycles([[0, 10]; 2].into_iter()).0, [1.0, 3.5]);
    }

    #[test]
    fn probes_never_exceed_those_of_one_long_outage() {
        for multiplier in [7, 61, 997, 7919] {
            let cycles = (1..200).map(|index| [index * multiplier % 4000, 26 + index * 389 % 900]);
            let elapsed_seconds: u64 = cycles.clone().flatten().sum();
            let (_, total_seconds) = run_cycles(cycles);
            assert!(total_seconds <= elapsed_seconds as f64, "{multiplier}");
        }
    }
}
