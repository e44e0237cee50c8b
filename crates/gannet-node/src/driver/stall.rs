//! Detects a remote that keeps a connection alive without advancing the sync.

use std::time::Duration;

use tokio::time::Instant;

use super::ConnectionError;

/// The most session bytes that may arrive without progress.
const MAX_BYTES_WITHOUT_PROGRESS: u64 = 16 << 20;
/// The fewest session bytes per idle timeout that count as a transfer. 22 kbit/s moves 200 times more.
const MIN_TRANSFER_BYTES: u64 = 256;
/// The idle timeouts that may pass with neither progress nor a transfer.
pub(super) const QUIET_TIMEOUT_FACTOR: u32 = 2;
/// The idle timeouts that may pass without progress, whatever is transferred.
const MAX_TIMEOUT_FACTOR: u32 = 15;

/// What a session has done so far.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Activity {
    /// A count that the remote cannot raise without end.
    pub(super) progress_count: u64,
    pub(super) bytes_sent: u64,
    pub(super) bytes_received: u64,
}

/// How long a session may go without progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Expectation {
    /// Without limit: it expects nothing from the remote.
    Nothing,
    /// Long, because the remote may read slowly.
    SlowProgress,
    /// Long only while bytes move.
    Progress,
}

#[derive(Debug)]
pub(super) struct StallDetector {
    /// It follows the delay of the path.
    pub(super) idle_timeout: Duration,
    at_progress: (Instant, Activity),
    at_transfer: (Instant, Activity),
    previous_expectation: Expectation,
}

impl StallDetector {
    pub(super) fn new(idle_timeout: Duration, now: Instant) -> Self {
        Self {
            idle_timeout,
            at_progress: (now, Activity::default()),
            at_transfer: (now, Activity::default()),
            previous_expectation: Expectation::Nothing,
        }
    }

    /// Takes the current totals. Call it after each step, and at least once per idle timeout while something is expected.
    pub(super) fn check(
        &mut self,
        now: Instant,
        activity: Activity,
        expectation: Expectation,
    ) -> Result<(), ConnectionError> {
        let previous = std::mem::replace(&mut self.previous_expectation, expectation);
        if previous == Expectation::Nothing
            || expectation == Expectation::Nothing
            || activity.progress_count != self.at_progress.1.progress_count
        {
            self.at_progress = (now, activity);
            self.at_transfer = (now, activity);
        }
        let sum_bytes = |activity: &Activity| activity.bytes_sent + activity.bytes_received;
        if sum_bytes(&activity) - sum_bytes(&self.at_transfer.1) >= MIN_TRANSFER_BYTES {
            self.at_transfer = (now, activity);
        }
        let elapsed = now - self.at_progress.0;
        let byte_count = activity.bytes_received - self.at_progress.1.bytes_received;
        let is_quiet = expectation == Expectation::Progress
            && now - self.at_transfer.0 >= QUIET_TIMEOUT_FACTOR * self.idle_timeout;
        if is_quiet
            || elapsed >= MAX_TIMEOUT_FACTOR * self.idle_timeout
            || byte_count > MAX_BYTES_WITHOUT_PROGRESS
        {
            return Err(ConnectionError::Stalled {
                elapsed,
                byte_count,
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first second, of 1,000, at which a session with these rates is stalled.
    fn find_stall(expectation: Expectation, byte_rate: u64, progress_interval: u64) -> Option<u64> {
        let start = Instant::now();
        let mut detector = StallDetector::new(Duration::from_secs(20), start);
        (0..1000).find(|&second| {
            let activity = Activity {
                progress_count: second / progress_interval,
                bytes_sent: 0,
                bytes_received: second * byte_rate,
            };
            let now = start + Duration::from_secs(second);
            detector.check(now, activity, expectation).is_err()
        })
    }

    #[test]
    fn slow_link_and_idle_session_never_stall() {
        assert_eq!(find_stall(Expectation::Progress, 2750, 100), None);
        assert_eq!(find_stall(Expectation::Nothing, 0, u64::MAX), None);
    }

    #[test]
    fn keepalives_trickles_and_floods_without_progress_stall() {
        for (byte_rate, expected) in [(0, 40), (1, 40), (100, 300), (10 << 20, 2)] {
            let actual = find_stall(Expectation::Progress, byte_rate, u64::MAX);
            assert_eq!(actual, Some(expected), "byte_rate {byte_rate}");
        }
        assert_eq!(
            find_stall(Expectation::SlowProgress, 0, u64::MAX),
            Some(300)
        );
    }
}
