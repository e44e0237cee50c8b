//! Where the time of samples went: the product's time accounts as shares.

use super::{Sample, TimeTotals, statistics::round_figure, timeline::add_totals};

/// Returns each cause's share of the sum of `accounts`.
pub(super) fn compute_shares<'a>(accounts: impl Iterator<Item = &'a TimeTotals>) -> TimeTotals {
    let mut totals = TimeTotals::new();
    accounts.for_each(|account| add_totals(&mut totals, account, 1.0));
    let sum_ms = totals.values().sum::<f64>().max(f64::MIN_POSITIVE);
    totals
        .values_mut()
        .for_each(|time_ms| *time_ms = round_figure(time_ms.max(0.0) / sum_ms));
    totals
}

/// Returns the shares of the 90% of `samples` with the shortest work times.
pub(super) fn compute_typical_shares(samples: &[&Sample]) -> TimeTotals {
    let mut samples = samples.to_vec();
    samples.sort_by(|left, right| left.get_work_ms().total_cmp(&right.get_work_ms()));
    samples.truncate((samples.len() * 9).div_ceil(10));
    compute_shares(samples.iter().map(|sample| &sample.time_ms))
}
