//! Adds one remote's traffic to its record, and compares the day's total with its budget.

use std::{future::pending, sync::Arc, time::Duration};

use gannet_core::compute_budget_reserve;
use gannet_transport::{DialerHandle, LinkBytes, url::RemoteUrl};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{Day, LinkRecords, WireStatus, run_blocking};

/// How often new traffic is recorded, and the least traffic for which that is worth a write.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
const MIN_SAVED_BYTES: u64 = 1000;
/// Traffic is also recorded when it reaches the remaining budget divided by this. So what concurrent connections
/// have not counted of each other shrinks with that remainder, and a killed process loses little.
const BUDGET_PART_COUNT: u64 = 64;
/// The budget is checked again when a link of this many bytes per second could have used it up.
const ASSUMED_RATE: f64 = 50e6;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// The interval while nothing moves is at least this.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A connection is granted at most the daily budget divided by this at a time, or [`MIN_GRANT_BYTES`].
/// That bounds its bytes in flight, which concurrent connections cannot count.
const GRANT_COUNT: u64 = 32;
const MIN_GRANT_BYTES: u64 = 16 * 1024;
/// How often a connection's use of its grant is checked without a read or write. Pings use it too.
const GRANT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Meter {
    url: RemoteUrl,
    records: Option<LinkRecords>,
    pub dialer: DialerHandle,
    daily_budget: Option<u64>,
    saved: Mutex<Saved>,
    /// Held during an update of the record, so that no traffic is added twice.
    save_lock: Mutex<()>,
    /// Each update of the record may add the traffic of other connections.
    has_saved: Notify,
}

/// The state at the latest update of the record.
struct Saved {
    day: Day,
    day_bytes: u64,
    dialer_bytes: LinkBytes,
}

impl Meter {
    pub fn new(
        url: &RemoteUrl,
        records: Option<LinkRecords>,
        dialer: DialerHandle,
        daily_budget: Option<u64>,
    ) -> Arc<Self> {
        let day = Day::get_current();
        let records_for_budget = records.as_ref().filter(|_| daily_budget.is_some());
        let day_bytes =
            records_for_budget.and_then(|records| records.read_daily_bytes(&url.pin).remove(&day));
        let saved = Saved {
            day,
            day_bytes: day_bytes.unwrap_or(0),
            dialer_bytes: LinkBytes::default(),
        };
        Arc::new(Self {
            url: url.clone(),
            records,
            dialer,
            daily_budget,
            saved: Mutex::new(saved),
            save_lock: Mutex::default(),
            has_saved: Notify::new(),
        })
    }

    /// Returns whether the budget is used up, and whether at most its reserve is left.
    pub fn get_budget_state(&self) -> (bool, bool) {
        let remaining_bytes = self.count_remaining_bytes().unwrap_or(u64::MAX);
        (
            remaining_bytes == 0,
            remaining_bytes <= self.get_reserve_bytes(),
        )
    }

    fn get_reserve_bytes(&self) -> u64 {
        self.daily_budget.map_or(0, compute_budget_reserve)
    }

    /// Completes when [`Self::get_budget_state`] differs from `state`, or when a new day has renewed the budget.
    pub async fn wait_for_budget_change(
        &self,
        state @ (was_exhausted, was_in_reserve): (bool, bool),
    ) {
        let (mut previous_bytes, mut min_interval) = (None, MIN_CHECK_INTERVAL);
        let day = Day::get_current();
        while self.get_budget_state() == state && Day::get_current() == day {
            let Some(mut remaining_bytes) = self.count_remaining_bytes() else {
                return pending().await;
            };
            if !was_in_reserve {
                remaining_bytes = remaining_bytes.saturating_sub(self.get_reserve_bytes());
            }
            let is_idle = previous_bytes.replace(remaining_bytes) == Some(remaining_bytes);
            min_interval = adapt_check_interval(min_interval, is_idle);
            let interval = Duration::from_secs_f64(remaining_bytes as f64 / ASSUMED_RATE);
            let interval = match was_exhausted {
                true => SAVE_INTERVAL,
                false => interval.clamp(min_interval, SAVE_INTERVAL),
            };
            drop(timeout(interval, self.has_saved.notified()).await);
        }
    }

    /// Grants the first part of the budget to the connection with `status`, if it has a budget. The returned
    /// future never completes. Whenever half of a part is used, it updates the record and grants the next.
    pub fn start_grants(self: Arc<Self>, status: Arc<WireStatus>) -> impl Future<Output = ()> {
        let budget = (self.daily_budget).filter(|_| status.options.daily_budget.is_some());
        let part_bytes = budget.map(|budget| MIN_GRANT_BYTES.max(budget / GRANT_COUNT));
        if let Some(part_bytes) = part_bytes {
            status.grant_budget([part_bytes; 2]);
        }
        async move {
            let Some(part_bytes) = part_bytes else {
                return pending().await;
            };
            let mut thresholds = [part_bytes / 2; 2];
            loop {
                let used_bytes = status.count_used_budget();
                if used_bytes[0] <= thresholds[0] && used_bytes[1] <= thresholds[1] {
                    drop(timeout(GRANT_CHECK_INTERVAL, status.has_moved_bytes.notified()).await);
                    continue;
                }
                let meter = self.clone();
                run_blocking(move || meter.save_record()).await;
                self.has_saved.notify_one();
                let granted_bytes = (self.count_remaining_bytes().unwrap_or_default())
                    .saturating_sub(status.count_buffered_bytes())
                    .min(part_bytes);
                status.grant_budget(used_bytes.map(|bytes| bytes + granted_bytes));
                thresholds = used_bytes.map(|bytes| bytes + granted_bytes / 2);
            }
        }
    }

    /// Never completes.
    pub async fn save_periodically(self: &Arc<Self>) {
        loop {
            self.wait_until_save_is_due().await;
            if self.count_unsaved_bytes(&self.saved.lock()) >= MIN_SAVED_BYTES {
                let meter = self.clone();
                run_blocking(move || meter.save_record()).await;
                self.has_saved.notify_one();
            }
        }
    }

    /// Completes after [`SAVE_INTERVAL`], or once a part of the remaining budget is unsaved.
    /// Meanwhile it reads the record, since an idle connection must close when others use up the budget.
    async fn wait_until_save_is_due(self: &Arc<Self>) {
        let (deadline, mut min_interval) = (Instant::now() + SAVE_INTERVAL, MIN_CHECK_INTERVAL);
        while Instant::now() < deadline {
            let Some(remaining_bytes @ 1..) = self.count_remaining_bytes() else {
                // The last bytes of a budget are saved at once.
                let is_due = self.daily_budget.is_some_and(|budget| {
                    let saved = self.saved.lock();
                    saved.day_bytes < budget && self.count_unsaved_bytes(&saved) >= MIN_SAVED_BYTES
                });
                return if !is_due {
                    sleep_until(deadline).await
                };
            };
            let part_bytes = (remaining_bytes / BUDGET_PART_COUNT).max(MIN_SAVED_BYTES);
            let part_time = Duration::from_secs_f64(part_bytes as f64 / ASSUMED_RATE);
            sleep(part_time.clamp(min_interval, SAVE_INTERVAL)).await;
            if self.count_unsaved_bytes(&self.saved.lock()) >= part_bytes {
                return;
            }
            let meter = self.clone();
            run_blocking(move || meter.read_record()).await;
            let is_idle = self.count_remaining_bytes() == Some(remaining_bytes);
            min_interval = adapt_check_interval(min_interval, is_idle);
        }
    }

    /// Counts the traffic that other connections have recorded since the latest update.
    fn read_record(&self) {
        let day = self.saved.lock().day;
        let day_bytes = (self.records.as_ref())
            .and_then(|records| records.read_daily_bytes(&self.url.pin).remove(&day));
        let mut saved = self.saved.lock();
        if let Some(day_bytes) = day_bytes.filter(|bytes| *bytes > saved.day_bytes) {
            saved.day_bytes = day_bytes;
            self.has_saved.notify_one();
        }
    }

    fn count_unsaved_bytes(&self, saved: &Saved) -> u64 {
        self.dialer.get_link_bytes().sum_bytes() - saved.dialer_bytes.sum_bytes()
    }

    /// Returns what remains of today's budget, if there is one.
    pub fn count_remaining_bytes(&self) -> Option<u64> {
        let (budget, saved) = (self.daily_budget?, self.saved.lock());
        let day_bytes = if saved.day == Day::get_current() {
            saved.day_bytes
        } else {
            0
        };
        Some(
            budget
                .saturating_sub(day_bytes)
                .saturating_sub(self.count_unsaved_bytes(&saved)),
        )
    }

    fn save_record(&self) {
        let _guard = self.save_lock.lock();
        let (day, dialer_bytes) = (Day::get_current(), self.dialer.get_link_bytes());
        let (saved_bytes, known_bytes) = {
            let saved = self.saved.lock();
            (
                saved.dialer_bytes.clone(),
                if saved.day == day { saved.day_bytes } else { 0 },
            )
        };
        let recorded_bytes = self.records.as_ref().and_then(|records| {
            let result = records.update_record(
                &self.url,
                self.dialer.get_memory(),
                day,
                [&saved_bytes, &dialer_bytes],
            );
            result
                .inspect_err(|error| tracing::debug!(%error, "cannot update the link record"))
                .ok()
        });
        let new_bytes = dialer_bytes.sum_bytes() - saved_bytes.sum_bytes();
        let day_bytes = recorded_bytes.unwrap_or(known_bytes.saturating_add(new_bytes));
        *self.saved.lock() = Saved {
            day,
            day_bytes,
            dialer_bytes,
        };
    }
}

/// Returns the least time until the next check, after one that followed `interval`.
fn adapt_check_interval(interval: Duration, is_idle: bool) -> Duration {
    match is_idle {
        true => IDLE_CHECK_INTERVAL.min(2 * interval),
        false => MIN_CHECK_INTERVAL,
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.save_record();
    }
}
