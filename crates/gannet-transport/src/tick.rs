//! Aligns the periodic checks of all connections, so that they share one wake-up of the process.

use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

/// The period of the most frequent checks.
pub(crate) const TICK: Duration = Duration::from_millis(500);

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Sleeps until the last tick within `max_delay`, or for all of `max_delay` if there is none.
pub(crate) async fn sleep_until_tick(max_delay: Duration) {
    tokio::time::sleep(get_delay_until_tick(max_delay)).await;
}

/// Returns the time until the process's last shared wake-up within `max_delay`, or `max_delay` if there is none.
pub fn get_delay_until_tick(max_delay: Duration) -> Duration {
    let now = tokio::time::Instant::now().into_std();
    compute_delay(now.saturating_duration_since(*EPOCH), max_delay)
}

fn compute_delay(now: Duration, max_delay: Duration) -> Duration {
    let excess = Duration::from_nanos(((now + max_delay).as_nanos() % TICK.as_nanos()) as u64);
    match excess < max_delay {
        true => max_delay - excess,
        false => max_delay,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_ends_on_a_tick_and_is_never_zero_or_longer_than_requested() {
        for (now_ms, max_delay_ms, expected_ms) in [
            (1, 500, 499),
            (500, 500, 500),
            (120, 2000, 1880),
            (100, 300, 300),
            (400, 300, 100),
        ] {
            let [now, max_delay] = [now_ms, max_delay_ms].map(Duration::from_millis);
            assert_eq!(compute_delay(now, max_delay).as_millis(), expected_ms);
        }
    }
}
