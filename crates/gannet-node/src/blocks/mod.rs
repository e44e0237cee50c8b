//! The service that joins the block [`Engine`], storage and the blocks lane of every connection.

mod accounting;
mod failover;
mod link;
mod upload_turns;

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::{Arc, OnceLock, Weak},
    time::{Duration, SystemTime},
};

use gannet_core::{
    BlockId, RepositoryId,
    transfer::{BlockStorage, BlockStorageError},
};
use gannet_sync::blocks::{Engine, Job, JobContext, LinkId, UplinkEvent};
pub use gannet_sync::blocks::{LinkError, LinkKind, LinkReport, OfferResult, PartyKind, Progress};
pub use link::{LinkHandle, TransferError};
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    runtime::Handle,
    sync::{Notify, broadcast, mpsc},
    time::Instant,
};

use self::link::LinkState;
use crate::driver::BlockLane;

/// The most storage jobs that a device, and a relay, runs at once.
const DEVICE_WORKER_COUNT: usize = 4;
const RELAY_WORKER_COUNT: usize = 32;
/// A subscriber that falls this many notices behind is told that it lagged.
const NOTICE_CAPACITY: usize = 1024;

type UpdateWants = dyn Fn(&RepositoryId) -> Result<(), BlockStorageError> + Send + Sync;

/// Transfers blocks over all connections of a process. Clones share one service.
#[derive(Clone)]
pub struct BlockService(Arc<Shared>);

/// Decides when the roots of a [`BlockService`] are requested from a relay.
pub(crate) struct UplinkGate {
    shared: Weak<Shared>,
    /// It closes when the service is dropped.
    pub events: mpsc::UnboundedReceiver<(RepositoryId, BlockId, UplinkEvent)>,
}

struct Shared {
    storage: Arc<dyn BlockStorage>,
    update_wants: Box<UpdateWants>,
    runtime: Handle,
    worker_limit: usize,
    /// The wall clock is read once, so that a step in it disturbs no timeout.
    started_at: (Instant, Duration),
    state: Mutex<State>,
    timer_changed: Arc<Notify>,
    /// Signalled when a job has finished.
    job_finished: Notify,
    completions: broadcast::Sender<RepositoryId>,
    /// That of a device. A relay has one for each link.
    timeline: OnceLock<gannet_transport::Timeline>,
}

struct State {
    engine: Engine,
    links: HashMap<LinkId, LinkState>,
    /// The links for which a caller waits in [`LinkHandle::wait_until_settled`].
    awaited_links: Vec<LinkId>,
    upload_turns: upload_turns::UploadTurns,
    upload_watchers: Vec<(
        LinkId,
        tokio::sync::watch::Sender<gannet_sync::blocks::UploadState>,
    )>,
    failover: failover::Failover,
    worker_count: usize,
    next_timeout: Option<Duration>,
    uplink_events: Option<mpsc::UnboundedSender<(RepositoryId, BlockId, UplinkEvent)>>,
}

impl BlockService {
    /// Creates a service on the current Tokio runtime.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    pub fn new(storage: Arc<dyn BlockStorage>, mode: PartyKind) -> Self {
        Self::with_want_hook(storage, mode, |_| Ok(()))
    }

    /// Like [`Self::new`]. Before a device declines an offered root, it calls `update_wants`, which
    /// may block, to store the wants that follow from operations that have just arrived.
    pub fn with_want_hook(
        storage: Arc<dyn BlockStorage>,
        mode: PartyKind,
        update_wants: impl Fn(&RepositoryId) -> Result<(), BlockStorageError> + Send + Sync + 'static,
    ) -> Self {
        let shared = Arc::new(Shared {
            storage,
            update_wants: Box::new(update_wants),
            runtime: Handle::current(),
            worker_limit: if mode == PartyKind::Relay {
                RELAY_WORKER_COUNT
            } else {
                DEVICE_WORKER_COUNT
            },
            started_at: (
                Instant::now(),
                SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            ),
            state: Mutex::new(State {
                engine: Engine::new(mode, RandomState::new().hash_one(0)),
                links: HashMap::new(),
                awaited_links: Vec::new(),
                upload_turns: upload_turns::UploadTurns::new(),
                upload_watchers: Vec::new(),
                failover: failover::Failover::default(),
                worker_count: 0,
                next_timeout: None,
                uplink_events: None,
            }),
            timer_changed: Arc::default(),
            job_finished: Notify::new(),
            timeline: OnceLock::new(),
            completions: broadcast::Sender::new(NOTICE_CAPACITY),
        });
        shared.runtime.spawn(run_timer(
            Arc::downgrade(&shared),
            shared.timer_changed.clone(),
        ));
        if mode == PartyKind::Relay {
            shared.update(|state| state.engine.check_damage());
        }
        Self(shared)
    }

    /// Runs the blocks lane of a connection until it closes or the result is dropped.
    pub fn attach(&self, lane: BlockLane, kind: LinkKind) -> LinkHandle {
        LinkHandle::attach(self.0.clone(), lane, kind)
    }

    /// Picks up the wants and complete roots of `repository` that were written to storage.
    pub fn refresh(&self, repository: RepositoryId) {
        self.0.update(|state| state.engine.refresh(repository));
    }

    /// Makes requests to relays wait for the returned gate.
    pub(crate) fn share_uplink(&self) -> UplinkGate {
        let (sender, events) = mpsc::unbounded_channel();
        self.0.update(|state| {
            state.engine.share_uplink();
            state.uplink_events = Some(sender);
        });
        UplinkGate {
            shared: Arc::downgrade(&self.0),
            events,
        }
    }

    /// Picks up the damage that a scrub has found, and has the lost content refilled.
    pub fn check_damage(&self) {
        self.0.update(|state| state.engine.check_damage());
    }

    /// Returns [`Engine::get_totals`]. Unlike [`Self::get_progress`], it does not delay a relay with many connections.
    pub fn get_totals(&self) -> Progress {
        self.0.lock().engine.get_totals()
    }

    /// Returns the state of all transfers.
    pub fn get_progress(&self) -> Progress {
        self.0.update(|state| state.engine.get_progress())
    }

    /// Returns whether blocks that follow received operations of `repository` are not durable yet.
    pub fn is_receiving(&self, repository: &RepositoryId) -> bool {
        self.0.lock().engine.is_receiving(repository)
    }

    /// Returns a stream of the repositories in which a fetched root has become complete and durable, or a stream has ended.
    pub fn subscribe(&self) -> broadcast::Receiver<RepositoryId> {
        self.0.completions.subscribe()
    }

    /// Waits until the received blocks are durable, as well as the partial blocks of dropped links.
    pub async fn flush(&self) {
        self.0.wait_until(|engine| engine.is_flushed()).await;
    }
}

impl UplinkGate {
    /// Applies `change`, which is [`Engine::grant_uplink`] or [`Engine::revoke_uplink`], to each of `roots`.
    pub fn update_roots(
        &self,
        roots: Vec<(RepositoryId, BlockId)>,
        change: fn(&mut Engine, RepositoryId, BlockId),
    ) {
        if let Some(shared) = self.shared.upgrade().filter(|_| !roots.is_empty()) {
            shared.update(|state| {
                for (repository, root) in roots {
                    change(&mut state.engine, repository, root);
                }
            });
        }
    }
}

impl Shared {
    /// Changes the engine at the current time, then acts on its output.
    fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let mut guard = self.lock();
        let state = &mut *guard;
        let now = self.get_time();
        state.engine.set_time(now);
        let value = change(state);
        state.failover.check_connections(&mut state.engine);
        let mut jobs = Vec::new();
        while state.worker_count < self.worker_limit
            && let Some(job) = state.engine.poll_job()
        {
            state.worker_count += 1;
            jobs.push(job);
        }
        for id in state.engine.take_woken_links() {
            if let Some(link) = state.links.get(&id) {
                link.signals.has_output.notify_one();
            }
        }
        let permit_time =
            (state.upload_turns).grant_turns(&mut state.engine, &mut state.links, now);
        for id in &state.awaited_links {
            if let Some(link) = state.links.get(id)
                && state.engine.is_settled(*id)
            {
                link.signals.has_settled.notify_waiters();
            }
        }
        state.publish_upload_states();
        for repository in state.engine.take_completed_repositories() {
            // It fails only if nobody subscribes.
            let _ = self.completions.send(repository);
        }
        if let Some(sender) = &state.uplink_events {
            // It fails only while the runtime shuts down.
            let _ = (state.engine.take_uplink_events().into_iter())
                .try_for_each(|event| sender.send(event));
        }
        let timeout = state
            .engine
            .get_next_timeout()
            .into_iter()
            .chain(permit_time)
            .min();
        if timeout.is_some_and(|timeout| {
            state
                .next_timeout
                .is_none_or(|scheduled| timeout < scheduled)
        }) {
            state.next_timeout = timeout;
            self.timer_changed.notify_one();
        }
        // A woken thread may preempt this one, and would then wait for the lock.
        drop(guard);
        for job in jobs {
            let shared = self.clone();
            self.runtime.spawn_blocking(move || shared.run_jobs(job));
        }
        value
    }

    fn run_jobs(self: Arc<Self>, first_job: Job) {
        let context = JobContext {
            storage: &*self.storage,
            update_wants: &*self.update_wants,
        };
        let mut next_job = Some(first_job);
        while let Some(job) = next_job {
            let (mut outcome, time) = self.run_measured_job(job, context);
            next_job = self.update(|state| {
                state.record_job(&outcome, time);
                match outcome.take_fetch() {
                    // No worker waits for remote storage.
                    Some(fetch) => {
                        let shared = self.clone();
                        self.runtime.spawn(async move {
                            fetch.await;
                            shared.update(|state| state.engine.handle_outcome(outcome));
                        });
                    }
                    None => state.engine.handle_outcome(outcome),
                }
                let job = state.engine.poll_job();
                state.worker_count -= usize::from(job.is_none());
                job
            });
            self.job_finished.notify_waiters();
        }
    }

    /// Waits for a condition that only the end of a job can make true.
    async fn wait_until(&self, condition: impl Fn(&Engine) -> bool) {
        loop {
            let job_finished = self.job_finished.notified();
            if condition(&self.lock().engine) {
                return;
            }
            job_finished.await;
        }
    }

    fn get_time(&self) -> Duration {
        self.started_at.1 + self.started_at.0.elapsed()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        // After a panic on one connection the others continue. Storage checks every root itself.
        self.state.lock()
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.timer_changed.notify_one();
    }
}

async fn run_timer(service: Weak<Shared>, timer_changed: Arc<Notify>) {
    while let Some(shared) = service.upgrade() {
        // The update sets it again.
        shared.update(|state| state.next_timeout = None);
        // That leaves a notification, which must not end the wait.
        std::pin::pin!(timer_changed.notified()).enable();
        let timeout = shared.lock().next_timeout;
        let delay = timeout.map_or(Duration::MAX, |timeout| {
            timeout.saturating_sub(shared.get_time())
        });
        drop(shared);
        let _ = tokio::time::timeout(delay, timer_changed.notified()).await;
    }
}
