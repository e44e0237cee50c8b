//! Seals the histories in the background: into the bucket, with the access rules, and into local packs.

use std::{
    io,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use gannet_archive::{Archive, ArchiveError};
use gannet_core::{Cursor, History, OperationId, RepositoryId};
use gannet_pack::PackError;
use gannet_store::{StoreError, filesystem::DiskSpace, format_causes};
use parking_lot::{Condvar, Mutex};

use crate::{
    RelayError,
    administration::Administration,
    bucket::{Bucket, RebuildQueue},
    clustered::{ClusteredStore, compute_copied_bytes},
};

/// The longest time from one round of sealing to the next. Each round costs the bucket two writes.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(300);
/// The longest time after which a relay notices that another has taken over its bucket.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(30);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The interval at which the trailers of the packs are read again.
const PACK_CHECK_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// Less of the log is not worth local packs: it is in the page cache, and spread over many repositories.
const MIN_LOCAL_ROUND_BYTES: u64 = 8 << 20;
/// The free space that local packs leave beyond the volumes' reserve.
const LOCAL_HEADROOM_BYTES: u64 = 256 << 20;
/// After working for [`STEP_TIME`], a round that nobody waits for sleeps this many times as long.
const SLEEP_FACTOR: u32 = 3;
const STEP_TIME: Duration = Duration::from_millis(20);

/// What the rounds work with.
pub struct Archiver {
    history: Arc<ClusteredStore>,
    pub administration: Arc<Administration>,
    pub bucket: Option<Arc<Bucket>>,
    pub rebuild: Arc<RebuildQueue>,
    round_interval: Duration,
    /// Held during a local round, with the length of the log at the start of the last one.
    local_length: Mutex<u64>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// The length of the log at the start of the last complete round for the bucket.
    uploaded_length: Option<u64>,
    /// Why the last attempt to use the bucket failed.
    error: Option<String>,
    /// The calls that wait for a round.
    waiter_count: usize,
    is_stopped: bool,
}

/// Stops the rounds when it is dropped.
pub struct ArchiverThreads(Arc<Archiver>, Vec<JoinHandle<()>>);

impl Archiver {
    /// Operations reach `bucket` within `max_spool_age`, or within five minutes if that is less.
    pub fn new(
        history: Arc<ClusteredStore>,
        administration: Arc<Administration>,
        bucket: Option<Arc<Bucket>>,
        rebuild: Arc<RebuildQueue>,
        max_spool_age: Duration,
    ) -> Self {
        Self {
            history,
            administration,
            bucket,
            rebuild,
            round_interval: max_spool_age.clamp(FIRST_RETRY_DELAY, MAX_ROUND_INTERVAL),
            local_length: Mutex::default(),
            state: Mutex::default(),
            changed: Condvar::new(),
        }
    }

    /// Starts the threads. `handle_fence` is called if another relay takes over the bucket.
    pub fn start(
        self: &Arc<Self>,
        handle_fence: impl FnOnce(RelayError) + Send + 'static,
    ) -> io::Result<ArchiverThreads> {
        let mut threads = ArchiverThreads(self.clone(), Vec::new());
        let (archiver, builder) = (self.clone(), || {
            thread::Builder::new().name("archiver".into())
        });
        (threads.1).push(builder().spawn(move || archiver.run_local_rounds())?);
        if let Some(bucket) = self.bucket.clone() {
            let archiver = self.clone();
            let run = move || archiver.run_bucket_rounds(&bucket).map_or((), handle_fence);
            threads.1.push(builder().spawn(run)?);
        }
        Ok(threads)
    }

    /// Returns the bytes of the log that the bucket may lack, and why the last attempt to use it failed.
    pub fn get_backlog(&self) -> Result<(u64, Option<String>), StoreError> {
        let (length, state) = (self.history.store.get_change_counter()?, self.state.lock());
        let unuploaded_bytes = length.saturating_sub(state.uploaded_length.unwrap_or(0));
        let unuploaded_bytes = self.bucket.as_ref().map_or(0, |_| unuploaded_bytes);
        Ok((unuploaded_bytes, state.error.clone()))
    }

    /// Returns whether the relay is shutting down after `duration`, or sooner.
    pub fn wait_for_stop(&self, duration: Duration) -> bool {
        let mut state = self.state.lock();
        (self.changed).wait_while_for(&mut state, |state| !state.is_stopped, duration);
        state.is_stopped
    }

    /// Uploads all operations that are stored now, if there is a bucket.
    pub fn upload_history(&self) -> Result<(), RelayError> {
        let upload = |bucket: &Arc<Bucket>| self.run_with_priority(|| self.seal_in_bucket(bucket));
        self.bucket.iter().try_for_each(upload)
    }

    /// Seals them into the local packs.
    pub fn seal_history_locally(&self) -> Result<(), RelayError> {
        self.run_with_priority(|| self.seal_locally(0))
    }

    /// Uploads the releases `ids` of `repository`, which are about to take effect, and that they do.
    /// A rebuilt relay would otherwise accept the erased content again.
    pub fn upload_releases(
        &self,
        repository: &RepositoryId,
        ids: &[OperationId],
    ) -> Result<(), RelayError> {
        let Some(bucket) = self.bucket.as_ref().filter(|_| !ids.is_empty()) else {
            return Ok(());
        };
        let upload_history = || {
            bucket.restore_history(&self.history.store, *repository, &|| false)?;
            let tips = [(*repository, self.history.get_totals(repository)?.cursor)];
            self.seal(&bucket.archive, &tips, false, &|| true)
        };
        bucket.store_releases(repository, ids, || self.run_with_priority(upload_history))
    }

    /// Uploads the access rules if they have changed.
    pub fn upload_rules(&self) -> Result<(), RelayError> {
        let get_rules = || self.administration.get_rules();
        (self.bucket.iter()).try_for_each(|bucket| bucket.store_rules(get_rules))
    }

    fn run_with_priority<T>(&self, action: impl FnOnce() -> T) -> T {
        self.state.lock().waiter_count += 1;
        self.changed.notify_all();
        let result = action();
        self.state.lock().waiter_count -= 1;
        result
    }

    fn run_local_rounds(&self) {
        if self.history.directory.exists() {
            let _round = self.local_length.lock();
            let _ = self.use_local_packs(|_| Ok(()));
        }
        while !self.wait_for_stop(self.round_interval) {
            match self.seal_locally(MIN_LOCAL_ROUND_BYTES) {
                Ok(()) | Err(RelayError::Archive(ArchiveError::Interrupted)) => {}
                Err(error) => tracing::warn!(%error, "cannot seal operations into local packs"),
            }
        }
    }

    /// Returns the error that shows that the relay is fenced, or `None` once it is stopped.
    fn run_bucket_rounds(&self, bucket: &Bucket) -> Option<RelayError> {
        // No round can merge during a rebuild, which for an empty bucket ends at once.
        let deadline = Instant::now() + self.round_interval.min(MAX_CHECK_INTERVAL);
        while bucket.catalog.is_rebuilding() && Instant::now() < deadline {
            if self.wait_for_stop(FIRST_RETRY_DELAY) {
                return None;
            }
        }
        let (mut round_time, mut delay) = (Instant::now(), Duration::ZERO);
        let (mut check_time, mut failure_count) = (round_time + PACK_CHECK_INTERVAL, 0);
        while !self.wait_for_stop(delay) {
            let now = Instant::now();
            let mut run_step = || {
                bucket.catalog.verify_ownership()?;
                if now >= round_time {
                    self.seal_in_bucket(bucket)?;
                    round_time = now + self.round_interval;
                }
                if now >= check_time && !bucket.catalog.is_rebuilding() {
                    if bucket.archive.check_packs()? > 0 {
                        (self.state.lock().uploaded_length, round_time) = (None, now);
                    }
                    check_time = now + PACK_CHECK_INTERVAL;
                }
                self.upload_rules()
            };
            let result = run_step();
            if bucket.catalog.is_fenced() {
                return bucket.catalog.connect().err().map(RelayError::from);
            }
            failure_count = result.as_ref().map_or(failure_count + 1, |()| 0);
            delay = match failure_count {
                0 => round_time.saturating_duration_since(Instant::now()),
                count => (FIRST_RETRY_DELAY * (1 << count.min(8)) / 2).min(self.round_interval),
            }
            .min(MAX_CHECK_INTERVAL);
            let (error, mut state) = (
                result.err().map(|error| format_causes(&error)),
                self.state.lock(),
            );
            match (&state.error, &error) {
                (None, Some(error)) if !state.is_stopped => {
                    tracing::error!(%error, "cannot upload operations, and will retry");
                }
                (Some(_), None) => tracing::info!("operations are uploaded again"),
                _ => {}
            }
            state.error = error;
        }
        None
    }

    fn seal_in_bucket(&self, bucket: &Bucket) -> Result<(), RelayError> {
        let (store, archive) = (&self.history.store, &bucket.archive);
        bucket.catalog.connect()?;
        let (length, can_merge) = (store.get_change_counter()?, !bucket.catalog.is_rebuilding());
        if self.state.lock().uploaded_length == Some(length) {
            return Ok(());
        }
        if can_merge {
            // After a repair, the bucket has operations that the log has lost.
            for repository in list_unverified(archive)? {
                bucket.restore_history(store, repository, &|| self.state.lock().is_stopped)?;
            }
        }
        let mut tips = self.list_tips()?;
        let tip_count = tips.len();
        tips.retain(|(id, _)| can_merge || archive.is_verified(id));
        self.seal(archive, &tips, can_merge, &|| true)?;
        if tips.len() == tip_count {
            let mut state = self.state.lock();
            state.uploaded_length = state.uploaded_length.max(Some(length));
        }
        Ok(())
    }

    /// Runs a round if the log has grown by `min_bytes`. On a disk that is nearly full, it deletes the packs instead.
    fn seal_locally(&self, min_bytes: u64) -> Result<(), RelayError> {
        let (mut sealed_length, store) = (self.local_length.lock(), &self.history.store);
        let (length, directory) = (store.get_change_counter()?, &self.history.directory);
        let measure_usable_bytes = || {
            let space = (directory.parent()).and_then(|path| DiskSpace::measure(path).ok());
            space.map_or(0, |space| {
                (space.free_bytes).saturating_sub(space.get_reserve_bytes() + LOCAL_HEADROOM_BYTES)
            })
        };
        let has_room = || measure_usable_bytes() > 0;
        if directory.exists() && !has_room() {
            tracing::info!("deleting the local packs of operations, since the disk is nearly full");
            self.history.discard_packs();
            *sealed_length = 0;
        }
        let copied_bytes = compute_copied_bytes(length, measure_usable_bytes());
        if length < *sealed_length + min_bytes || copied_bytes == 0 {
            return Ok(());
        }
        self.use_local_packs(|archive| {
            for repository in list_unverified(archive)? {
                archive.verify(store, &repository)?;
            }
            let tips = self.list_tips()?;
            archive.set_starts(self.history.find_starts(&tips, length - copied_bytes)?);
            self.seal(archive, &tips, true, &has_room)
        })?;
        *sealed_length = length;
        Ok(())
    }

    /// Local packs that are damaged, or that a backup has copied during a round, are written again.
    fn use_local_packs(
        &self,
        action: impl Fn(&Archive) -> Result<(), RelayError>,
    ) -> Result<(), RelayError> {
        let attempt = || action(self.history.open_packs()?.get_archive());
        match attempt() {
            Err(RelayError::Archive(ArchiveError::Pack(error)))
                if !matches!(error, PackError::Unavailable(_)) =>
            {
                tracing::info!(%error, "sealing the local packs of operations again");
                self.history.discard_packs();
                attempt()
            }
            result => result,
        }
    }

    fn list_tips(&self) -> Result<Vec<(RepositoryId, Cursor)>, StoreError> {
        let totals = self.history.store.list_totals()?.into_iter();
        Ok(totals.map(|(id, totals)| (id, totals.cursor)).collect())
    }

    /// Runs a round, which leaves the disk to the connections most of the time unless a call waits for it.
    fn seal(
        &self,
        archive: &Archive,
        tips: &[(RepositoryId, Cursor)],
        can_merge: bool,
        has_room: &(dyn Fn() -> bool + Sync),
    ) -> Result<(), RelayError> {
        let step_start = Mutex::new(Instant::now());
        let should_continue = || {
            // While one thread of the round sleeps, the others wait for `step_start`.
            let mut step_start = step_start.lock();
            let mut state = self.state.lock();
            if step_start.elapsed() >= STEP_TIME {
                // A longer step has waited for an upload.
                let delay = step_start.elapsed().min(4 * STEP_TIME) * SLEEP_FACTOR;
                let is_idle = |state: &mut State| !state.is_stopped && state.waiter_count == 0;
                self.changed.wait_while_for(&mut state, is_idle, delay);
                *step_start = Instant::now();
            }
            !state.is_stopped && has_room()
        };
        Ok(archive.seal(
            &self.history.clone_for_scan(),
            tips,
            can_merge,
            &should_continue,
        )?)
    }
}

fn list_unverified(archive: &Archive) -> Result<Vec<RepositoryId>, PackError> {
    archive.load_all()?;
    let mut ids = Vec::new();
    for shard in 0..=u8::MAX {
        ids.extend(archive.list_repositories(shard)?);
    }
    ids.retain(|id| !archive.is_verified(id));
    Ok(ids)
}

impl Drop for ArchiverThreads {
    fn drop(&mut self) {
        self.0.state.lock().is_stopped = true;
        self.0.changed.notify_all();
        self.1.drain(..).for_each(|thread| drop(thread.join()));
    }
}
