//! When rounds run: in the background, or for a flush.

use std::{
    collections::BTreeSet,
    io,
    sync::atomic::Ordering::Relaxed,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use gannet_core::RepositoryId;
use gannet_platform::filesystem::LockedFile;

use crate::{
    SealError, Sealer, Shared, directory::PackDirectory, plan::select_due_repositories,
    read_unix_seconds, round::RoundReport,
};

/// No round starts while another process has the lock of this file, so a backup sees each block in one place.
const BACKUP_LOCK_NAME: &str = "backup.lock";
/// The interval at which the spool is examined, unless that takes more than its share of the time.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
const SCAN_TIME_DIVISOR: u32 = 100;
/// After a round the thread sleeps this many times as long as it took, unless it uploads to a bucket.
/// A block is as safe in the spool as in a sealed pack on the same disks, so transfers go first.
const VOLUME_SLEEP_FACTOR: u32 = 3;
/// The wait after a failed round doubles up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// The thread that seals. Dropping it stops the sealer after its running requests.
pub struct SealerThread(Sealer, Option<JoinHandle<()>>);

impl Sealer {
    /// Starts sealing what is due, and erasing garbage.
    pub fn start(&self) -> io::Result<SealerThread> {
        let shared = self.0.clone();
        let thread = thread::Builder::new().name("sealer".into());
        let thread = thread.spawn(move || shared.run_in_background())?;
        Ok(SealerThread(self.clone(), Some(thread)))
    }

    /// Seals every block that is in the spool now, moves it to the bucket if there is one, and erases all garbage.
    pub fn flush(&self) -> Result<(), SealError> {
        let spooled = self.0.store.list_spooled_repositories()?;
        let mut pending = BTreeSet::from_iter(spooled.iter().map(|spool| spool.id));
        pending.extend(self.0.list_misplaced_usage()?.iter().map(|(id, _)| id));
        loop {
            let due = Vec::from_iter(pending.clone());
            let mut report = self.0.run_locked_round(&due, Some(read_unix_seconds()))?;
            pending.retain(|repository| !report.sealed.contains(repository));
            match report.error.take() {
                Some(error) if !report.has_progress => return Err(error),
                None if pending.is_empty() && !report.has_progress => return Ok(()),
                _ => {}
            }
        }
    }

    /// Runs one round for what is due at the Unix time `now_s`, and returns whether it has changed a pack.
    pub fn seal_due_blocks(&self, now_s: u64) -> Result<bool, SealError> {
        let due = self.0.list_due_repositories(now_s)?;
        let report = self
            .0
            .run_locked_round(&due, self.0.select_copy_time(now_s)?)?;
        report.error.map_or(Ok(report.has_progress), Err)
    }
}

impl Drop for SealerThread {
    fn drop(&mut self) {
        self.0.0.is_stopped.store(true, Relaxed);
        self.0.0.wake_thread();
        drop(self.1.take().map(JoinHandle::join));
    }
}

impl Shared {
    pub(crate) fn wake_thread(&self) {
        *self.is_woken.lock() = true;
        self.woken.notify_one();
    }

    fn run_in_background(&self) {
        let (mut retry_delay, mut generation) = (Duration::ZERO, None);
        while self.check_running().is_ok() {
            let (start, mut delay) = (Instant::now(), SCAN_INTERVAL);
            let mut run_step = || {
                let current = Some(self.store.get_volume_generation());
                let now_s = read_unix_seconds();
                let (due, copy_time_s) = (
                    self.list_due_repositories(now_s)?,
                    self.select_copy_time(now_s)?,
                );
                // No further read may come to show that an outage has ended.
                if self.read_error.lock().is_some()
                    && self.get_catalog()?.verify_ownership().is_ok()
                {
                    self.read_error.lock().take();
                }
                // An interrupted round may have left work, on any volume that comes online.
                let is_idle = due.is_empty()
                    && copy_time_s.is_none()
                    && generation == current
                    && retry_delay.is_zero()
                    && self.store.list_outdated_repositories()?.is_empty();
                if is_idle || self.is_rebuilding() {
                    delay = delay.max(start.elapsed() * SCAN_TIME_DIVISOR);
                    return Ok(RoundReport::default());
                }
                generation = current;
                self.run_locked_round(&due, copy_time_s)
            };
            let report = run_step().unwrap_or_else(|error| RoundReport {
                error: Some(error),
                ..RoundReport::default()
            });
            retry_delay = match self.record_result(&self.round_error, report.error, "cannot seal") {
                true => (retry_delay * 2).clamp(SCAN_INTERVAL, MAX_RETRY_DELAY),
                false => Duration::ZERO,
            };
            let mut is_woken = self.is_woken.lock();
            let delay = match (report.has_progress, &self.options.catalog) {
                (true, Some(_)) => Duration::ZERO,
                (true, None) => start.elapsed() * VOLUME_SLEEP_FACTOR,
                (false, _) => delay.max(retry_delay),
            };
            if !*is_woken {
                self.woken.wait_for(&mut is_woken, delay);
            }
            *is_woken = false;
        }
    }

    fn list_due_repositories(&self, now_s: u64) -> Result<Vec<RepositoryId>, SealError> {
        let spooled = self.store.list_spooled_repositories()?;
        let unclocked = spooled.iter().filter(|spool| spool.since_s.is_none());
        let unclocked = Vec::from_iter(unclocked.map(|spool| spool.id));
        if !unclocked.is_empty() {
            // On a full disk, the repositories that are due for their size must still be sealed.
            (self.store.start_spool_clocks(&unclocked, now_s))
                .or_else(|error| error.is_out_of_space().then_some(()).ok_or(error))?;
        }
        let free_bytes = (self.options.catalog.as_ref()).map(|_| self.store.measure_free_bytes());
        let mut due =
            select_due_repositories(&self.options, spooled, now_s, free_bytes.transpose()?);
        due.extend(self.list_misplaced_usage()?.iter().map(|(id, _)| id));
        Ok(due)
    }

    /// Returns `now_s` if the spool's copies are to be updated.
    fn select_copy_time(&self, now_s: u64) -> Result<Option<u64>, SealError> {
        let is_due = self.is_copy_due(now_s) || !self.list_outdated_copies()?.is_empty();
        Ok(is_due.then_some(now_s))
    }

    fn run_locked_round(
        &self,
        due: &[RepositoryId],
        copy_time_s: Option<u64>,
    ) -> Result<RoundReport, SealError> {
        let _round = self.round_lock.lock();
        let path = self.store.get_directory().join(BACKUP_LOCK_NAME);
        let _backup_lock = loop {
            self.check_running()?;
            match LockedFile::try_acquire(&path, SCAN_INTERVAL) {
                Ok(None) => {}
                Ok(Some(lock)) => break lock,
                Err(cause) => return Err(SealError::Io { path, cause }),
            }
        };
        if self.is_rebuilding() {
            return Err(SealError::Rebuilding);
        }
        let mut result = self.reconcile_volumes();
        for volume in self.store.list_online_volumes()? {
            result = result.and(
                PackDirectory::new(&volume.path)
                    .delete_uploads()
                    .map_err(SealError::from),
            );
        }
        let mut report =
            self.run_round(due, copy_time_s.filter(|_| self.options.catalog.is_some()));
        report.record(result);
        Ok(report)
    }
}
