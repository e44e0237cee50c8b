//! The time of the measured phase.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

/// Seconds since time 0, and how far the generator fell behind its schedule.
#[derive(Default)]
pub struct Clock {
    origin: OnceLock<Instant>,
    max_lateness_ms: AtomicU64,
}

impl Clock {
    /// Sets time 0. Later calls have no effect.
    pub fn start_at(&self, origin: Instant) {
        self.origin.get_or_init(|| origin);
    }

    /// Returns the seconds from time 0 to `time`; it waits until time 0 is set.
    pub fn convert_to_seconds(&self, time: Instant) -> f64 {
        time.saturating_duration_since(*self.origin.wait())
            .as_secs_f64()
    }

    /// Like [`Clock::convert_to_seconds`], but negative before time 0.
    pub fn convert_to_signed_seconds(&self, time: Instant) -> f64 {
        self.convert_to_seconds(time)
            - self
                .origin
                .wait()
                .saturating_duration_since(time)
                .as_secs_f64()
    }

    /// Returns the seconds since time 0.
    pub fn read_seconds(&self) -> f64 {
        self.convert_to_seconds(Instant::now())
    }

    /// As [`Clock::read_seconds`], but returns `None` until time 0 is set.
    pub fn try_read_seconds(&self) -> Option<f64> {
        self.origin.get().map(|_| self.read_seconds())
    }

    /// Returns when the file at `path` appeared, if it exists and was not there at `absent_s`.
    ///
    /// That is its change time, since the generator may have been busy between two polls.
    pub fn find_change_time(&self, path: &Path, absent_s: f64) -> Option<f64> {
        let metadata = path.metadata().ok()?;
        let change_time =
            UNIX_EPOCH + Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
        let age_s = change_time.elapsed().unwrap_or_default().as_secs_f64();
        Some((self.read_seconds() - age_s).max(absent_s))
    }

    /// Returns how long it is until `time_s`, or zero if that has passed.
    pub fn compute_time_until(&self, time_s: f64) -> Duration {
        (*self.origin.wait() + Duration::from_secs_f64(time_s))
            .saturating_duration_since(Instant::now())
    }

    /// Records that something due at `time_s` happens now.
    pub fn record_lateness(&self, time_s: f64) {
        let lateness_ms = (self.read_seconds() - time_s) * 1000.0;
        self.max_lateness_ms
            .fetch_max(lateness_ms as u64, Ordering::Relaxed);
    }

    /// Returns the largest recorded lateness.
    pub fn get_max_lateness_ms(&self) -> u64 {
        self.max_lateness_ms.load(Ordering::Relaxed)
    }
}
