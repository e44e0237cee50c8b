//! Restores repositories from the bucket: those that devices ask for first, and the others in the background.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use gannet_core::{History, RepositoryId, RepositoryPrefix};
use gannet_node::driver::Node;
use gannet_pack::{PackInfo, PackKind};
use gannet_store::{blocks::sealed::BUCKET_VOLUME, format_causes};
use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;

use super::Bucket;
use crate::{RelayError, administration::Administration, collector::Eraser};

/// The repositories that are restored at once.
const WORKER_COUNT: usize = 32;
/// The workers that also restore repositories which nobody waits for.
const BACKGROUND_WORKER_COUNT: usize = 16;
/// The bound on the requests that wait. Any key can make them, and a refused device asks again.
const MAX_REQUEST_COUNT: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The repositories that are not restored yet.
#[derive(Default)]
pub struct RebuildQueue {
    /// Whether they are withheld from devices. It spares a relay that is not being rebuilt the lock.
    is_withholding: AtomicBool,
    state: Mutex<QueueState>,
    changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    unlisted_shards: BTreeSet<u8>,
    /// The repositories of the listed shards that are not restored, with their content.
    repositories: BTreeMap<RepositoryId, Vec<PackInfo>>,
    /// The jobs that run, or wait after a failure.
    taken_jobs: BTreeSet<Job>,
    /// Oldest first.
    requests: VecDeque<RepositoryPrefix>,
    /// The last error of each job that has not succeeded since.
    errors: BTreeMap<Job, String>,
    is_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    ListShard(u8),
    Restore(RepositoryId),
    /// Connects to the catalog, and records the end of the rebuild.
    Finish,
}

/// What a rebuild works with.
pub struct Rebuild {
    pub queue: Arc<RebuildQueue>,
    pub bucket: Arc<Bucket>,
    pub administration: Arc<Administration>,
    pub eraser: Arc<Eraser>,
    pub node: Arc<Node>,
    /// Notified whenever a repository is served.
    pub progress: Arc<Notify>,
}

/// Stops a rebuild when it is dropped.
pub struct RebuildThread(Arc<RebuildQueue>, Option<JoinHandle<()>>);

impl RebuildQueue {
    /// With `is_rebuilding`, every repository is withheld until it is restored or known to be absent.
    pub fn new(is_rebuilding: bool) -> Self {
        let queue = Self::default();
        if is_rebuilding {
            queue.state.lock().unlisted_shards.extend(0..=u8::MAX);
            queue.is_withholding.store(true, SeqCst);
        }
        queue
    }

    /// Returns whether the bucket may have a repository with `prefix` that is not restored.
    pub fn is_withheld(&self, prefix: &RepositoryPrefix) -> bool {
        self.is_withholding.load(SeqCst) && self.state.lock().find_job(prefix).is_some()
    }

    /// As [`Self::is_withheld`], and has that repository restored before those that nobody waits for.
    pub fn request_restore(&self, prefix: &RepositoryPrefix) -> bool {
        if !self.is_withheld(prefix) {
            return false;
        }
        let requests = &mut self.state.lock().requests;
        if requests.len() < MAX_REQUEST_COUNT && !requests.contains(prefix) {
            requests.push_back(*prefix);
            self.changed.notify_all();
        }
        true
    }

    /// Returns the error of a job that has not succeeded since.
    pub fn find_error(&self) -> Option<String> {
        self.state.lock().errors.values().next().cloned()
    }

    /// Waits for the next job. It returns `None` once there will be none.
    fn take_job(&self, takes_background_jobs: bool) -> Option<Job> {
        let mut state = self.state.lock();
        while !state.is_stopped && !state.is_complete() {
            let is_free = |job: &Job| !state.taken_jobs.contains(job);
            let requested = (state.requests.iter()).filter_map(|prefix| state.find_job(prefix));
            let others = (state.repositories.keys().copied().map(Job::Restore))
                .chain(state.unlisted_shards.iter().copied().map(Job::ListShard));
            let others = others.take_while(|_| takes_background_jobs);
            if let Some(job) = { requested.chain(others) }.find(is_free) {
                state.taken_jobs.insert(job);
                return Some(job);
            }
            self.changed.wait(&mut state);
        }
        None
    }

    /// Waits while a device waits for another repository than `repository`, since all share the indexes' writers.
    fn wait_for_turn(&self, repository: &RepositoryId) {
        let must_wait = |state: &mut QueueState| state.must_wait(repository);
        self.changed.wait_while(&mut self.state.lock(), must_wait);
    }

    /// Records that `job` has failed, and waits. Returns whether to try again.
    fn record_failure(&self, job: Job, error: &RelayError) -> bool {
        let (error, mut state) = (format_causes(error), self.state.lock());
        if state.errors.is_empty() && !state.is_stopped {
            tracing::error!(%error, ?job, "cannot restore from the bucket, and will retry");
        }
        state.errors.insert(job, error);
        self.changed.notify_all();
        (self.changed).wait_while_for(&mut state, |state| !state.is_stopped, RETRY_DELAY);
        state.taken_jobs.remove(&job);
        !state.is_stopped
    }

    fn complete_job(&self, job: Job, found: BTreeMap<RepositoryId, Vec<PackInfo>>) {
        let state = &mut *self.state.lock();
        match job {
            Job::ListShard(shard) => _ = state.unlisted_shards.remove(&shard),
            Job::Restore(repository) => _ = state.repositories.remove(&repository),
            Job::Finish => self.is_withholding.store(false, SeqCst),
        }
        state.repositories.extend(found);
        state.taken_jobs.remove(&job);
        state.errors.remove(&job);
        let mut requests = std::mem::take(&mut state.requests);
        requests.retain(|prefix| state.find_job(prefix).is_some());
        state.requests = requests;
        self.changed.notify_all();
    }
}

impl QueueState {
    fn is_complete(&self) -> bool {
        self.repositories.is_empty() && self.unlisted_shards.is_empty()
    }

    /// Returns whether the restore of `repository` is to pause. A request that fails pauses no other.
    fn must_wait(&self, repository: &RepositoryId) -> bool {
        let mut requested = (self.requests.iter()).filter_map(|prefix| self.find_job(prefix));
        !self.is_stopped
            && requested.any(|job| !self.errors.contains_key(&job))
            && !self.requests.contains(&repository.get_prefix())
    }

    /// Returns the next step toward serving the repositories with `prefix`.
    fn find_job(&self, prefix: &RepositoryPrefix) -> Option<Job> {
        if self.unlisted_shards.contains(&prefix[0]) {
            return Some(Job::ListShard(prefix[0]));
        }
        let mut lowest = RepositoryId::ZERO;
        lowest.0[..prefix.len()].copy_from_slice(prefix);
        let (id, _) = self.repositories.range(lowest..).next()?;
        (id.get_prefix() == *prefix).then_some(Job::Restore(*id))
    }
}

impl Rebuild {
    /// Starts a thread that connects to the catalog, and rebuilds the relay if that is due.
    pub fn start(self) -> io::Result<RebuildThread> {
        let queue = self.queue.clone();
        let thread = thread::Builder::new().name("rebuild".into());
        Ok(RebuildThread(
            queue,
            Some(thread.spawn(move || self.run())?),
        ))
    }

    fn run(&self) {
        let (catalog, start_time) = (&self.bucket.catalog, Instant::now());
        if !self.repeat_until_success(|| Ok(catalog.connect()?)) || !catalog.is_rebuilding() {
            return;
        }
        // A relay that started during an outage learns only now that its data directory is outdated.
        self.queue.state.lock().unlisted_shards.extend(0..=u8::MAX);
        self.queue.is_withholding.store(true, SeqCst);
        let (mut indexed, mut copied) = (Vec::new(), Vec::new());
        let is_ready = self.repeat_until_success(|| {
            (self.administration).add_rules(self.bucket.read_rules_for_rebuild()?)?;
            indexed = self.administration.accounting.blocks.list_sealed_usage()?;
            copied = self.eraser.sealer.load_copies()?;
            Ok(())
        });
        // The index may have packs that the catalog lacks.
        indexed.retain(|(_, volume, _)| *volume == BUCKET_VOLUME);
        let indexed = &Vec::from_iter(indexed.into_iter().map(|(id, ..)| id).chain(copied));
        thread::scope(|scope| {
            for index in (0..WORKER_COUNT).take_while(|_| is_ready) {
                scope.spawn(move || self.run_worker(indexed, index < BACKGROUND_WORKER_COUNT));
            }
        });
        let is_complete = self.queue.state.lock().is_complete();
        let finish = || Ok(self.eraser.sealer.finish_rebuild()?);
        if is_complete && self.repeat_until_success(finish) {
            self.queue.complete_job(Job::Finish, BTreeMap::new());
            tracing::info!(elapsed = ?start_time.elapsed(), "all repositories in the bucket are served");
        }
    }

    /// Returns false if the rebuild was stopped first.
    fn repeat_until_success(&self, mut step: impl FnMut() -> Result<(), RelayError>) -> bool {
        while let Err(error) = step() {
            if !self.queue.record_failure(Job::Finish, &error) {
                return false;
            }
        }
        self.queue.state.lock().errors.remove(&Job::Finish);
        true
    }

    fn run_worker(&self, indexed: &[RepositoryId], takes_background_jobs: bool) {
        while let Some(job) = self.queue.take_job(takes_background_jobs) {
            let result = match job {
                Job::ListShard(shard) => self.list_shard(shard, indexed),
                Job::Restore(id) => self.restore_repository(id).map(|()| BTreeMap::new()),
                Job::Finish => unreachable!("it is never queued"),
            };
            match result {
                Ok(found) => self.queue.complete_job(job, found),
                Err(error) => {
                    self.queue.record_failure(job, &error);
                    continue;
                }
            }
            if let Job::Restore(repository) = job {
                self.node.get_changes().publish(repository);
            }
            self.progress.notify_one();
        }
    }

    fn list_shard(
        &self,
        shard: u8,
        indexed: &[RepositoryId],
    ) -> Result<BTreeMap<RepositoryId, Vec<PackInfo>>, RelayError> {
        let mut ids = self.bucket.archive.list_repositories(shard)?;
        ids.extend(indexed.iter().filter(|id| id.0[0] == shard));
        let mut found = BTreeMap::from_iter(ids.into_iter().map(|id| (id, Vec::new())));
        for pack in self.bucket.catalog.list_shard(shard)? {
            if pack.kind == PackKind::Content {
                found.entry(pack.repository).or_default().push(pack);
            }
        }
        Ok(found)
    }

    fn restore_repository(&self, repository: RepositoryId) -> Result<(), RelayError> {
        let accounting = &*self.administration.accounting;
        let wait_for_turn = || self.queue.wait_for_turn(&repository);
        let is_stopped = || self.queue.state.lock().is_stopped;
        let packs = self.queue.state.lock().repositories[&repository].clone();
        thread::scope(|scope| {
            let content = scope.spawn(|| {
                accounting
                    .sealer
                    .load_repository(&repository, &packs, &wait_for_turn)
            });
            let history = (self.bucket).restore_history(&accounting.store, repository, &|| {
                wait_for_turn();
                is_stopped()
            });
            content.join().expect("loading does not panic")?;
            Ok::<_, RelayError>(history?)
        })?;
        if self.administration.is_dropped(&repository) {
            accounting.blocks.erase_repository(&repository)?;
            return Ok(());
        }
        // No device may offer released content before the relay refuses it.
        if (accounting.store.get_state_or_empty(&repository)?).has_releases() {
            let ids = self.bucket.read_releases(&repository)?;
            accounting.blocks.expire_releases(&repository, &ids)?;
        }
        self.eraser.service.check_damage();
        self.eraser.apply_releases(&repository, &|| !is_stopped())?;
        Ok(())
    }
}

impl Drop for RebuildThread {
    fn drop(&mut self) {
        self.0.state.lock().is_stopped = true;
        self.0.changed.notify_all();
        drop(self.1.take().map(JoinHandle::join));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn background_restore_pauses_for_a_request_unless_that_fails_or_is_its_own() {
        let (queue, ids) = (
            RebuildQueue::new(true),
            [1, 2].map(|byte| RepositoryId([byte; 32])),
        );
        for id in ids {
            queue.complete_job(Job::ListShard(id.0[0]), [(id, Vec::new())].into());
        }
        let list_paused = || ids.map(|id| queue.state.lock().must_wait(&id));
        assert_eq!(list_paused(), [false, false]);
        queue.request_restore(&ids[0].get_prefix());
        assert_eq!(list_paused(), [false, true]);
        queue
            .state
            .lock()
            .errors
            .insert(Job::Restore(ids[0]), String::new());
        assert_eq!(list_paused(), [false, false]);
        queue.request_restore(&ids[1].get_prefix());
        queue.complete_job(Job::Restore(ids[1]), BTreeMap::new());
        assert_eq!(list_paused(), [false, false]);
    }
}
