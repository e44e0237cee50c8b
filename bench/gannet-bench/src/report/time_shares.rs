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

/// Returns the shares of a relay's connection time between two readings of its metrics.
pub fn compute_relay_shares(earlier_metrics: &str, later_metrics: &str) -> TimeTotals {
    let parse_line = |line: &str| {
        let (cause, seconds) = line
            .strip_prefix("gannet_connection_time_seconds_total{cause=\"")?
            .split_once("\"} ")?;
        Some((cause.to_owned(), seconds.trim().parse().ok()?))
    };
    let mut totals: TimeTotals = later_metrics.lines().filter_map(parse_line).collect();
    add_totals(
        &mut totals,
        &earlier_metrics.lines().filter_map(parse_line).collect(),
        -1.0,
    );
    compute_shares([&totals].into_iter())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relay_shares_cover_only_the_time_between_the_readings() {
        let format_metrics = |disk_s, sending_s| {
            let name = "gannet_connection_time_seconds_total";
            format!(
                "# TYPE {name} counter\r\n{name}{{cause=\"disk\"}} {disk_s}\n{name}{{cause=\"sending\"}} {sending_s}\n"
            )
        };
        let shares = compute_relay_shares(&format_metrics(9.0, 1.0), &format_metrics(10.0, 4.0));
        assert_eq!(
            shares,
            [("disk".to_owned(), 0.25), ("sending".to_owned(), 0.75)].into()
        );
    }
}
