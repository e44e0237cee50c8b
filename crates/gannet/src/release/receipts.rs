//! Measures how long this device has held an operation, so that no author's clock shortens retention.

use std::collections::{HashMap, HashSet};

use gannet_core::{Cursor, Locator, OperationId};
use gannet_local::get_unix_time_s;
use gannet_model::release::FileVersion;
use gannet_platform::read_uptime;
use serde::{Deserialize, Serialize};

use super::{ReleaseManager, boot_times::BootTimes, retention::SECONDS_PER_DAY};
use crate::Result;

const RECEIPTS_EXTENSION: &str = "receipts";
/// A retention period must span this many intervals between receipts, or one for each of its days if that is fewer.
const MIN_INTERVAL_COUNT: i64 = 10;

/// The result of [`read_uptime`].
type Uptime = Option<(String, i64)>;

/// A Unix time by this device's clock, then the position and digest of its history's cursor and the uptime at that time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Receipt(i64, u64, [u8; 8], #[serde(default)] Uptime);

/// Returns the seconds from `start` to `end`, or `None` unless both are readings of one boot.
fn measure_elapsed_time(start: &Uptime, end: &Uptime) -> Option<i64> {
    let ((start_boot_id, start_s), (end_boot_id, end_s)) = (start.as_ref()?, end.as_ref()?);
    (start_boot_id == end_boot_id).then(|| (end_s - start_s).max(0))
}

/// At most one receipt per day, ascending in time and position.
#[derive(Debug, Default, Serialize, Deserialize)]
struct ReceiptLog(Vec<Receipt>);

impl ReceiptLog {
    /// Returns whether the last receipt is a day before `now_s`, or after it.
    fn is_due(&self, now_s: i64) -> bool {
        (self.0.last())
            .is_none_or(|Receipt(time_s, ..)| !(0..SECONDS_PER_DAY).contains(&(now_s - time_s)))
    }

    /// Adds `receipt` if it is due. After the clock was set back, it replaces those with later times.
    fn add_receipt(&mut self, receipt: Receipt) {
        self.0.retain(|Receipt(time_s, ..)| *time_s <= receipt.0);
        self.0.extend(self.is_due(receipt.0).then_some(receipt));
    }

    /// Returns the last position that has been held for `duration_s` at `now_s` and `uptime`, or 0.
    ///
    /// Two measures must agree. The first does not use this device's clock: it is the uptime, and the time between
    /// boots by the clocks of remotes. The second does not trust remotes: it is this device's clock, without its
    /// longest interval, and with each other one only up to a limit and to the uptime of its boot.
    fn find_held_position(
        &self,
        now_s: i64,
        uptime: &Uptime,
        boot_times: &BootTimes,
        duration_s: i64,
    ) -> u64 {
        let find_remote_time = |uptime: &Uptime| {
            let (boot_id, uptime_s) = uptime.as_ref()?;
            boot_times.find_remote_time_s(boot_id, *uptime_s)
        };
        // `remote_now_s` is the present by a remote's clock, as the last reading that has one implies.
        let (mut confirmed_s, mut remote_now_s) = (0_i64, find_remote_time(uptime));
        let max_interval_s = (duration_s / MIN_INTERVAL_COUNT).max(SECONDS_PER_DAY);
        let (mut next_time_s, mut total_s, mut longest_interval_s) = (now_s, 0, 0);
        let mut next_uptime = uptime;
        for &Receipt(time_s, position, _, ref uptime) in self.0.iter().rev() {
            let elapsed_s = measure_elapsed_time(uptime, next_uptime);
            // A later boot began after this receipt. Without both ids, the two may be one boot.
            let later_boot = next_uptime.as_ref().filter(|_| uptime.is_some());
            confirmed_s = confirmed_s
                .saturating_add(elapsed_s.or(later_boot.map(|boot| boot.1)).unwrap_or(0));
            if let Some(remote_s) = find_remote_time(uptime) {
                let remote_now_s = remote_now_s.get_or_insert(remote_s.saturating_add(confirmed_s));
                confirmed_s = confirmed_s.max(remote_now_s.saturating_sub(remote_s));
            }
            let interval_s = (next_time_s - time_s)
                .min(elapsed_s.unwrap_or(i64::MAX))
                .min(max_interval_s);
            total_s += interval_s;
            longest_interval_s = longest_interval_s.max(interval_s);
            (next_time_s, next_uptime) = (time_s, uptime);
            if confirmed_s.min(total_s - longest_interval_s) >= duration_s {
                return position;
            }
        }
        0
    }
}

impl ReleaseManager<'_> {
    /// Fails if the file of the receipts, the settings or the purge progress is damaged.
    pub(crate) fn verify_state_files(&self) -> Result<()> {
        (self.repository.local).read_json::<ReceiptLog>(RECEIPTS_EXTENSION)?;
        self.get_purge_remainder().map(drop)
    }

    /// Records the end of the history with the present time, at most once a day.
    pub(super) fn record_receipt(&self) -> Result<()> {
        let local = &self.repository.local;
        if !(local.read_json::<ReceiptLog>(RECEIPTS_EXTENSION)?).is_due(get_unix_time_s()) {
            return Ok(());
        }
        local.try_update_json(RECEIPTS_EXTENSION, |log: &mut ReceiptLog| {
            self.remove_invalid_receipts(log)?;
            let cursor = self.repository.get_state()?.get_totals().cursor;
            let (now_s, uptime) = (get_unix_time_s(), read_uptime());
            log.add_receipt(Receipt(now_s, cursor.position, cursor.digest, uptime));
            Ok(())
        })
    }

    /// Returns the operations that superseded `versions` within `duration_s`, by their authors' clocks
    /// or by the time for which this device has held them.
    pub(super) fn find_recent_successors(
        &self,
        versions: &[FileVersion],
        duration_s: i64,
    ) -> Result<HashSet<OperationId>> {
        let mut log: ReceiptLog = self.repository.local.read_json(RECEIPTS_EXTENSION)?;
        self.remove_invalid_receipts(&mut log)?;
        let now_s = get_unix_time_s();
        let held_position = log.find_held_position(
            now_s,
            &read_uptime(),
            &self.repository.get_device().read_boot_times(),
            duration_s,
        );
        let successors = versions.iter().filter_map(|version| version.superseded);
        let successors =
            HashMap::<_, _>::from_iter(successors.map(|successor| (successor.0.id, successor)));
        let mut recent_ids = HashSet::new();
        for (locator, time_s) in successors.into_values() {
            if time_s > now_s - duration_s || !self.is_within_position(&locator, held_position)? {
                recent_ids.insert(locator.id);
            }
        }
        Ok(recent_ids)
    }

    /// Returns whether the segment of `operation` is at or before `position`.
    fn is_within_position(&self, operation: &Locator, position: u64) -> Result<bool> {
        let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
        let Some((point, _)) = state.locate(history, operation)? else {
            return Ok(false);
        };
        let entry = history.find_entry(&state.get_repository(), point.branch, point.sequence)?;
        Ok(entry.is_some_and(|entry| entry.position <= position))
    }

    /// Removes the receipts of positions that a repair or a restored history has given to other segments.
    fn remove_invalid_receipts(&self, log: &mut ReceiptLog) -> Result<()> {
        let (history, state) = (self.repository.get_history()?, self.repository.get_state()?);
        while let Some(&Receipt(_, position, digest, _)) = log.0.last()
            && !state.has_cursor(history, &Cursor { position, digest })?
        {
            log.0.pop();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the position that is 90 days old after syncs on `days`, each in a boot of its own and with a remote
    /// whose clock agrees. The position of a sync is its index from 1.
    fn find_position_after(days: impl IntoIterator<Item = i64>) -> u64 {
        find_position_with_uptimes(
            (0..)
                .zip(days)
                .map(|(index, day)| (day, create_uptime(index, 0))),
        )
    }

    fn find_position_with_uptimes(syncs: impl IntoIterator<Item = (i64, Uptime)>) -> u64 {
        find_position_with_remote(
            syncs
                .into_iter()
                .map(|(day, uptime)| (day, uptime, Some(day))),
        )
    }

    /// Each of `syncs` has this device's day, its uptime and the remote's day.
    fn find_position_with_remote(
        syncs: impl IntoIterator<Item = (i64, Uptime, Option<i64>)>,
    ) -> u64 {
        let (mut log, mut now_s, mut last_uptime) = (ReceiptLog::default(), 0, None);
        let mut boot_times = BootTimes::default();
        for (position, (day, uptime, remote_day)) in (1..).zip(syncs) {
            if let Some(((boot_id, uptime_s), remote_day)) = uptime.clone().zip(remote_day) {
                boot_times
                    .0
                    .push((boot_id, remote_day * 24 - uptime_s / 3600));
            }
            (now_s, last_uptime) = (day * SECONDS_PER_DAY, uptime.clone());
            log.add_receipt(Receipt(now_s, position, [0; 8], uptime));
        }
        log.find_held_position(now_s, &last_uptime, &boot_times, 90 * SECONDS_PER_DAY)
    }

    fn create_uptime(boot_index: i64, uptime_s: i64) -> Uptime {
        Some((boot_index.to_string(), uptime_s))
    }

    #[test]
    fn forward_steps_within_one_boot_expire_nothing() {
        for step_days in [1, 10, 2000] {
            let syncs = (0..500).map(|step| (step * step_days, create_uptime(0, step)));
            assert_eq!(find_position_with_uptimes(syncs), 0);
        }
    }

    #[test]
    fn days_count_with_and_without_restarts() {
        for days_per_boot in [1, 7, 1000] {
            let syncs = (0..=100).map(|day| {
                let uptime_s = day % days_per_boot * SECONDS_PER_DAY;
                (day, create_uptime(day / days_per_boot, uptime_s))
            });
            assert_eq!(find_position_with_uptimes(syncs), 10);
        }
    }

    #[test]
    fn forward_steps_across_boots_need_a_second_clock() {
        for remote_day in [None, Some(0)] {
            let syncs = (0..500).map(|boot| (boot * 10, create_uptime(boot, 60), remote_day));
            assert_eq!(find_position_with_remote(syncs), 0);
        }
    }

    #[test]
    fn remote_clock_that_runs_ahead_expires_nothing_early() {
        let syncs = (0..=90).map(|day| (day, create_uptime(day, 0), Some(day * 1000)));
        assert_eq!(find_position_with_remote(syncs), 0);
    }

    #[test]
    fn boots_without_a_remote_count_between_two_that_had_one() {
        let syncs =
            (0..=100).map(|day| (day, create_uptime(day, 0), (day % 7 == 0).then_some(day)));
        assert_eq!(find_position_with_remote(syncs), 8);
    }

    #[test]
    fn uptime_counts_without_a_remote() {
        let syncs = (0..=100).map(|day| (day, create_uptime(0, day * SECONDS_PER_DAY), None));
        assert_eq!(find_position_with_remote(syncs), 10);
    }

    #[test]
    fn receipt_without_uptime_is_read() {
        let log: ReceiptLog = serde_json::from_str("[[5,7,[0,0,0,0,0,0,0,0]]]").unwrap();
        assert_eq!(log.0, [Receipt(5, 7, [0; 8], None)]);
    }

    #[test]
    fn regular_syncs_delay_expiry_by_one_interval() {
        assert_eq!(find_position_after(0..=90), 0);
        assert_eq!(find_position_after(0..=91), 1);
        assert_eq!(find_position_after(0..=100), 10);
        assert_eq!(find_position_after((0..=98).step_by(7)), 1);
    }

    #[test]
    fn clock_that_is_set_forward_expires_nothing() {
        assert_eq!(find_position_after([0, 2000]), 0);
        assert_eq!(find_position_after((0..50).chain(2000..2040)), 0);
        assert_eq!(find_position_after((0..50).chain(2000..2042)), 1);
    }

    #[test]
    fn repeated_forward_steps_expire_nothing() {
        assert_eq!(find_position_after((0..=10).map(|step| step * 2000)), 0);
        assert_eq!(find_position_after((0..=10).map(|step| step * 45)), 0);
        assert_eq!(find_position_after((0..50).chain([2000, 4000, 6000])), 0);
    }

    #[test]
    fn rare_syncs_still_expire_versions() {
        assert_eq!(find_position_after((0..=11).map(|index| index * 100)), 1);
    }

    #[test]
    fn repeated_clock_resets_expire_nothing() {
        assert_eq!(find_position_after([9000, 0, 9001, 0, 9002, 3, 9003]), 0);
        assert_eq!(find_position_after([0, 2000, 1, 3000, 2, 4000]), 0);
    }

    #[test]
    fn corrected_clock_keeps_earlier_receipts() {
        assert_eq!(find_position_after((0..50).chain([2000]).chain(50..=91)), 1);
    }
}
