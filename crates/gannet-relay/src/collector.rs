//! Applies admins' releases in the background, and frees their space. See `docs/purge.md`.

use std::{
    cell::Cell,
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use gannet_core::{History, RepositoryId};
use gannet_node::blocks::BlockService;
use gannet_sealer::Sealer;
use gannet_store::{BlockStore, ReleasePlan, Store};
use parking_lot::Mutex;

use crate::{RelayError, archiver::Archiver};

/// The interval at which changed repositories are examined.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The longest interval at which running time is stored and failed work is retried.
const MAX_CLOCK_INTERVAL: Duration = Duration::from_secs(60);
/// After a start, each poll examines this many further repositories.
const SCANNED_REPOSITORIES_PER_POLL: usize = 8;
/// After each step the thread sleeps this many times as long as the step took. See `journal/purge.md`.
const SLEEP_FACTOR: u32 = 3;

/// The thread that applies releases. Dropping it stops the thread after its current step.
pub struct Collector(Option<(Sender<()>, JoinHandle<()>)>);

/// Applies the releases of one repository at a time, on any thread.
pub struct Eraser {
    pub history: Store,
    pub blocks: BlockStore,
    pub sealer: Sealer,
    pub archiver: Arc<Archiver>,
    pub service: BlockService,
    /// The running time after which a release without an approval takes effect.
    pub grace_period_ms: u64,
}

struct Worker {
    eraser: Arc<Eraser>,
    stop_receiver: Receiver<()>,
    step_start: Cell<Instant>,
}

impl Collector {
    /// Starts the thread.
    pub fn start(eraser: Arc<Eraser>) -> io::Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let worker = Worker {
            eraser,
            stop_receiver,
            step_start: Cell::new(Instant::now()),
        };
        let thread = thread::Builder::new().name("collector".into());
        Ok(Self(Some((
            stop_sender,
            thread.spawn(move || worker.run())?,
        ))))
    }
}

impl Drop for Collector {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            drop(thread.join());
        }
    }
}

impl Worker {
    fn run(&self) {
        let changed = Arc::new(Mutex::new(BTreeSet::new()));
        let _subscription = self.eraser.history.subscribe({
            let changed = changed.clone();
            move |state| _ = changed.lock().insert(state.get_repository())
        });
        let clock_interval =
            Duration::from_millis(self.eraser.grace_period_ms / 8).min(MAX_CLOCK_INTERVAL);
        let (mut unscanned, mut failed) = (None, BTreeSet::new());
        let (mut clock_time, mut needs_compaction) = (Instant::now(), true);
        let mut missing_volumes = Vec::new();
        while self.sleep_for(POLL_INTERVAL) {
            let mut due = std::mem::take(&mut *changed.lock());
            let unregistered = log_failure(self.eraser.blocks.list_due_registrations());
            for repository in unregistered.into_iter().flatten() {
                // A volume that has returned may have copies of erased blocks.
                needs_compaction |= !failed.contains(&repository) && due.insert(repository);
            }
            unscanned = unscanned.or_else(|| log_failure(self.eraser.history.list_repositories()));
            if let Some(ids) = &mut unscanned {
                due.extend(ids.drain(ids.len().saturating_sub(SCANNED_REPOSITORIES_PER_POLL)..));
            }
            if !failed.is_empty() {
                // An erasure that waits for a volume continues as soon as that returns.
                let paths =
                    log_failure(self.eraser.blocks.list_missing_volumes()).unwrap_or_default();
                if std::mem::replace(&mut missing_volumes, paths) != missing_volumes {
                    due.append(&mut failed);
                }
            }
            if clock_time.elapsed() >= clock_interval {
                // A release that arrived during a long step must not age by all of that step.
                let elapsed_ms = clock_time
                    .elapsed()
                    .min(clock_interval + POLL_INTERVAL)
                    .as_millis() as u64;
                clock_time = Instant::now();
                let expired = self
                    .eraser
                    .blocks
                    .advance_release_ages(elapsed_ms, self.eraser.grace_period_ms);
                due.extend(log_failure(expired).into_iter().flatten());
                due.extend(
                    log_failure(self.eraser.blocks.list_outdated_withdrawals())
                        .into_iter()
                        .flatten(),
                );
                due.append(&mut failed);
                needs_compaction = true;
            }
            for repository in due {
                // With a part of the history or of the blocks, an erasure could take what a later version needs.
                if self
                    .eraser
                    .archiver
                    .rebuild
                    .is_withheld(&repository.get_prefix())
                {
                    changed.lock().insert(repository);
                    continue;
                }
                failed.remove(&repository);
                match log_failure(
                    self.eraser
                        .apply_releases(&repository, &|| self.finish_step()),
                ) {
                    Some(freed_bytes) => needs_compaction |= freed_bytes > 0,
                    None => _ = failed.insert(repository),
                }
            }
            if needs_compaction {
                needs_compaction =
                    log_failure(self.eraser.blocks.compact_packs(&|| self.finish_step()))
                        == Some(false);
            }
        }
    }

    /// Leaves the disk and the index to the connections for a while. Returns false once stopped.
    fn finish_step(&self) -> bool {
        self.sleep_for(self.step_start.get().elapsed() * SLEEP_FACTOR)
    }

    /// Returns false once stopped.
    fn sleep_for(&self, duration: Duration) -> bool {
        let result = self.stop_receiver.recv_timeout(duration);
        self.step_start.set(Instant::now());
        result == Err(RecvTimeoutError::Timeout)
    }
}

impl Eraser {
    /// Returns the bytes of the erased blocks.
    pub fn apply_releases(
        &self,
        repository: &RepositoryId,
        should_continue: &dyn Fn() -> bool,
    ) -> Result<u64, RelayError> {
        if (self.blocks).register_roots(&self.history, repository, None)? {
            self.service.refresh(*repository);
        }
        let (history, state) = (
            &self.history,
            &*self.history.get_state_or_empty(repository)?,
        );
        if !state.has_releases() {
            return Ok(0);
        }
        let mut releases = state.list_releases(history)?;
        let ids = Vec::from_iter(releases.iter().map(|release| release.id));
        for (release, age_ms) in releases
            .iter_mut()
            .zip(self.blocks.register_releases(repository, &ids)?)
        {
            release.is_approved |= age_ms >= self.grace_period_ms;
        }
        let effective = releases.iter().filter(|release| release.is_approved);
        let effective = Vec::from_iter(effective.map(|release| release.id));
        self.archiver.upload_releases(repository, &effective)?;
        let are_orphans_due = (self.blocks).are_orphans_due(repository, self.grace_period_ms)?;
        if !are_orphans_due && (self.blocks).has_applied_releases(history, state, &releases)? {
            return Ok(0);
        }
        self.sealer.reconcile_volumes()?;
        let _erasure = self.sealer.begin_erasure(repository);
        let roots = self.blocks.find_released_roots(history, state, &releases)?;
        // After the index was rebuilt, a version that lacks one block is not known as damaged.
        let named_roots = history.list_roots(repository, 0, usize::MAX)?.into_iter();
        let mut protected_roots = Vec::from_iter(named_roots.map(|(_, root)| root));
        protected_roots.retain(|root| !roots.get(root).is_some_and(|root| root.is_approved));
        let mut are_complete =
            (self.blocks.are_complete(repository, &protected_roots)?).into_iter();
        protected_roots.retain(|_| are_complete.next() == Some(false));
        let plan = ReleasePlan {
            history,
            state,
            releases: Some(&releases),
            roots,
            protected_roots,
        };
        let freed_bytes = match are_orphans_due {
            true => self.blocks.erase_orphans(&plan, should_continue)?,
            false => self.blocks.apply_releases(&plan, should_continue)?,
        };
        self.service.check_damage();
        self.service.refresh(*repository);
        tracing::info!(%repository, root_count = plan.roots.len(), freed_bytes, "applied releases");
        Ok(freed_bytes)
    }
}

fn log_failure<T>(result: Result<T, impl std::fmt::Display>) -> Option<T> {
    result
        .inspect_err(|error| tracing::error!(%error, "cannot apply releases"))
        .ok()
}
