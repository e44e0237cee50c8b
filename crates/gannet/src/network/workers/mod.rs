//! One worker per active repository. Requests merge into its next pass, so nothing queues up, and
//! repositories share nothing but a limit on threads.

mod pass;

use std::{
    collections::{BTreeMap, VecDeque},
    mem::take,
    path::Path,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use gannet_core::RepositoryId;
use gannet_platform::{FlushSharing, vfs::Directory};
use gannet_transport::Stopwatch;
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Notify, time::sleep_until};

pub use self::pass::{CommitRequest, PassReport};
use gannet_local::MAX_IDLE_TREES;

pub(super) use self::pass::FinalCommit;
use self::pass::{OpenRepository, Worker};
use super::{SyncProgress, TimeCause, engine::Engine};
use crate::status::ProblemKind;

/// The most passes that run at once. Their heavy work shares the library's thread pool, and those that
/// wait for the disk share its flushes.
const MAX_THREAD_COUNT: usize = 16;
/// The pause after which a catch-up counts as ended, if it came by no exchange whose end is reported.
const CATCH_UP_IDLE_TIMEOUT: Duration = Duration::from_millis(200);
/// The idle time after which a worker writes its index and closes its directory, so that a drive can be ejected.
const CLOSE_DELAY: Duration = Duration::from_secs(2);

/// What the next pass must do.
#[derive(Default)]
pub(super) struct Request {
    pub commit: Option<CommitRequest>,
    /// It follows the checkout, which `needs_checkout` must request.
    pub final_commit: Option<FinalCommit>,
    /// Whether operations, and content, have arrived.
    pub has_operations: bool,
    pub has_content: bool,
    /// Whether the wants are computed, and the files checked out, even if nothing has arrived.
    pub needs_wants: bool,
    pub needs_checkout: bool,
    /// Whether a catch-up has ended, so that its operations go into the tree now.
    pub ends_catch_up: bool,
    /// Whether both are done unless an earlier pass has done them.
    pub needs_first_update: bool,
    pub needs_opening: bool,
    pub needs_closing: bool,
}

pub(super) struct Workers {
    engine: Weak<Engine>,
    runtime: Handle,
    state: Mutex<State>,
    /// Signalled when a thread finds the queue empty, or a pass has updated its tree.
    has_advanced: Notify,
    has_new_timer: Notify,
    /// It outlasts the passes, so that arriving operations and blocks share their flush too.
    _flush_sharing: Option<FlushSharing>,
}

#[derive(Default)]
struct State {
    slots: BTreeMap<RepositoryId, Slot>,
    /// The repositories that have a request and no running pass.
    queue: VecDeque<RepositoryId>,
    /// What idle workers keep open, least recently used first.
    open_repositories: VecDeque<OpenRepository>,
    thread_count: usize,
    /// The number of finished passes that did more than open or close.
    pass_count: u64,
    is_stopped: bool,
}

#[derive(Default)]
struct Slot {
    request: Option<Request>,
    /// The worker's state as of its last finished pass.
    worker: Worker,
    is_running: bool,
    /// Whether the running pass has yet to update the tree, and whether it only opens or closes.
    is_replaying: bool,
    is_housekeeping: bool,
    progress: Option<SyncProgress>,
    /// When an unfinished catch-up counts as ended, unless its exchange is still running.
    catch_up_end: Option<Instant>,
    /// The earliest checkout of further content, and whether some has arrived.
    checkout_time: Option<Instant>,
    has_postponed_content: bool,
    close_time: Option<Instant>,
}

impl Request {
    /// Returns a request for the wants and a checkout.
    pub fn update() -> Self {
        Self {
            needs_wants: true,
            needs_checkout: true,
            ..Self::default()
        }
    }

    fn merge(&mut self, other: Self) {
        self.commit = other.commit.or(self.commit.take());
        self.final_commit = other.final_commit.or(self.final_commit);
        self.has_operations |= other.has_operations;
        self.has_content |= other.has_content;
        self.needs_wants |= other.needs_wants;
        self.needs_checkout |= other.needs_checkout;
        self.ends_catch_up |= other.ends_catch_up;
        self.needs_first_update |= other.needs_first_update;
        self.needs_opening |= other.needs_opening;
        self.needs_closing |= other.needs_closing;
    }

    fn needs_replay(&self) -> bool {
        self.has_operations || self.ends_catch_up
    }

    fn is_housekeeping(&self) -> bool {
        !(self.commit.is_some()
            || self.needs_replay()
            || self.has_content
            || self.needs_wants
            || self.needs_checkout
            || self.needs_first_update)
    }
}

impl Workers {
    pub fn new(engine: Weak<Engine>, home: &Path) -> Self {
        Self {
            _flush_sharing: (Directory::open(home).ok())
                .map(|home| FlushSharing::start(home.as_handle())),
            engine,
            runtime: Handle::current(),
            state: Mutex::default(),
            has_advanced: Notify::new(),
            has_new_timer: Notify::new(),
        }
    }

    /// Adds `request` to the next pass of `repository`.
    pub fn submit(&self, repository: RepositoryId, mut request: Request) {
        let state = &mut *self.state.lock();
        let slot = state.slots.entry(repository).or_default();
        if request.has_content && slot.checkout_time.is_some_and(|time| time > Instant::now()) {
            (request.has_content, slot.has_postponed_content) = (false, true);
            self.has_new_timer.notify_one();
            if request.is_housekeeping() {
                return;
            }
        }
        self.enqueue(state, repository, request);
    }

    /// Requests an update of each of `repositories` that has had none.
    pub fn update_remaining(&self, repositories: &[RepositoryId]) {
        let state = &mut *self.state.lock();
        for id in repositories {
            let request = Request {
                needs_first_update: true,
                ..Request::default()
            };
            if state
                .slots
                .get(id)
                .is_none_or(|slot| slot.worker.updated.is_none())
            {
                self.enqueue(state, *id, request);
            }
        }
    }

    /// Has the compacted repositories drop the blocks that they rebuilt for a sync.
    pub fn drop_rebuilt_blocks(&self) {
        for id in self.list_compacted_repositories() {
            let request = Request {
                needs_checkout: true,
                ..Request::default()
            };
            self.submit(id, request);
        }
    }

    pub fn list_compacted_repositories(&self) -> Vec<RepositoryId> {
        self.list_slots(|slot| slot.worker.is_compact)
    }

    /// Computes the wants again where that has failed or has left out selected files.
    pub fn retry_updates(&self) {
        for id in self.list_slots(|slot| slot.worker.needs_update_retry()) {
            self.submit(id, Request::update());
        }
    }

    /// Returns what the latest commit, update and checkout of each repository have left.
    pub fn list_problems(&self) -> Vec<(RepositoryId, ProblemKind)> {
        let slots = &self.state.lock().slots;
        Vec::from_iter(slots.iter().flat_map(|(id, slot)| {
            slot.worker
                .list_problems()
                .into_iter()
                .flatten()
                .map(|kind| (*id, kind))
        }))
    }

    /// Returns the repositories that want content and have no checkout to tell whether a file awaits it.
    pub fn list_fetching_bare_repositories(&self) -> Vec<RepositoryId> {
        self.list_slots(|slot| slot.worker.has_wants && slot.worker.is_bare)
    }

    /// Returns the number of passes so far, unless one is running or due.
    pub fn get_idle_pass_count(&self) -> Option<u64> {
        let state = self.state.lock();
        (!state.slots.values().any(Slot::is_busy)).then_some(state.pass_count)
    }

    pub fn get_engine(&self) -> Option<Arc<Engine>> {
        self.engine.upgrade()
    }

    /// Returns the repositories in which files with a lost version await an exchange.
    pub fn list_repositories_with_lost_bases(&self) -> Vec<RepositoryId> {
        self.list_slots(|slot| slot.worker.has_lost_bases)
    }

    /// Finishes the catch-ups whose exchanges `has_ended`.
    pub fn resume_catch_ups(&self, has_ended: impl Fn(&RepositoryId) -> bool) {
        let ids = self.list_slots(|slot| slot.catch_up_end.is_some());
        for id in ids.into_iter().filter(has_ended) {
            self.end_catch_up(&mut self.state.lock(), id);
        }
    }

    /// Starts the passes that waited for a time. It never returns, and is cancel safe.
    pub async fn run_timers(&self) {
        loop {
            let (now, engine) = (Instant::now(), self.engine.upgrade());
            let is_due = |time: Option<Instant>| time.is_some_and(|time| time <= now);
            for id in self.list_slots(|slot| is_due(slot.catch_up_end)) {
                let is_exchanging = engine
                    .as_ref()
                    .is_some_and(|engine| engine.is_exchanging(&id));
                let state = &mut *self.state.lock();
                match (
                    is_exchanging,
                    &mut state.slots.entry(id).or_default().catch_up_end,
                ) {
                    (true, Some(end)) => *end = now + CATCH_UP_IDLE_TIMEOUT,
                    _ => self.end_catch_up(state, id),
                }
            }
            let next_time = {
                let state = &mut *self.state.lock();
                self.start_postponed(
                    state,
                    |slot| is_due(slot.checkout_time),
                    |slot| is_due(slot.close_time),
                );
                state.slots.values().filter_map(Slot::get_deadline).min()
            };
            tokio::select! {
                () = self.has_new_timer.notified() => {}
                Some(()) = async { sleep_until(next_time?.into()).await; Some(()) } => {}
            }
        }
    }

    /// Waits until the trees have all operations that were submitted.
    pub async fn wait_for_trees(&self) {
        self.wait_until(|state| {
            self.end_catch_ups(state);
            let is_behind = |slot: &Slot| {
                slot.is_replaying || slot.request.as_ref().is_some_and(Request::needs_replay)
            };
            !state.slots.values().any(is_behind)
        })
        .await;
    }

    /// Runs all postponed work, and waits until none is left and `is_awaiting_request` does not hold.
    /// Returns the number of passes so far.
    pub async fn wait_until_idle(&self, is_awaiting_request: impl Fn() -> bool) -> u64 {
        loop {
            let has_advanced = self.has_advanced.notified();
            if !is_awaiting_request() {
                let state = &mut *self.state.lock();
                self.end_catch_ups(state);
                self.start_postponed(state, |_| true, |_| false);
                if !state.slots.values().any(Slot::is_busy) {
                    return state.pass_count;
                }
            }
            has_advanced.await;
        }
    }

    /// Closes every repository, and waits for that.
    pub async fn close_all(&self) {
        self.wait_until(|state| {
            self.start_postponed(state, |_| false, |_| true);
            state.thread_count == 0
        })
        .await;
    }

    /// Starts no further pass.
    pub fn stop(&self) {
        self.state.lock().is_stopped = true;
    }

    pub fn list_repositories(&self) -> Vec<RepositoryId> {
        self.list_slots(|_| true)
    }

    /// Returns the repositories that wanted content at the end of their last pass.
    pub fn list_waiting_repositories(&self) -> Vec<RepositoryId> {
        self.list_slots(|slot| slot.worker.has_wants)
    }

    pub fn has_failed_tree(&self) -> bool {
        self.state
            .lock()
            .slots
            .values()
            .any(|slot| slot.worker.has_failed_tree)
    }

    /// Returns the progress of the running commit or checkout of `repository`, or of any repository.
    pub fn find_progress(&self, repository: Option<&RepositoryId>) -> Option<SyncProgress> {
        let slots = &self.state.lock().slots;
        match repository {
            Some(id) => slots.get(id)?.progress.clone(),
            None => slots.values().find_map(|slot| slot.progress.clone()),
        }
    }

    fn list_slots(&self, is_selected: impl Fn(&Slot) -> bool) -> Vec<RepositoryId> {
        let slots = &self.state.lock().slots;
        Vec::from_iter(
            slots
                .iter()
                .filter(|(_, slot)| is_selected(slot))
                .map(|(id, _)| *id),
        )
    }

    async fn wait_until(&self, condition: impl Fn(&mut State) -> bool) {
        loop {
            let has_advanced = self.has_advanced.notified();
            if condition(&mut self.state.lock()) {
                return;
            }
            has_advanced.await;
        }
    }

    fn end_catch_ups(&self, state: &mut State) {
        let slots = state
            .slots
            .iter()
            .filter(|(_, slot)| slot.catch_up_end.is_some());
        for id in Vec::from_iter(slots.map(|(id, _)| *id)) {
            self.end_catch_up(state, id);
        }
    }

    fn end_catch_up(&self, state: &mut State, id: RepositoryId) {
        if state
            .slots
            .entry(id)
            .or_default()
            .catch_up_end
            .take()
            .is_some()
        {
            let request = Request {
                ends_catch_up: true,
                ..Request::default()
            };
            self.enqueue(state, id, request);
        }
    }

    fn start_postponed(
        &self,
        state: &mut State,
        may_check_out: impl Fn(&Slot) -> bool,
        may_close: impl Fn(&Slot) -> bool,
    ) {
        let requests = Vec::from_iter(state.slots.iter_mut().filter_map(|(id, slot)| {
            let request = Request {
                has_content: may_check_out(slot) && take(&mut slot.has_postponed_content),
                needs_closing: may_close(slot) && slot.close_time.take().is_some(),
                ..Request::default()
            };
            (request.has_content || request.needs_closing).then_some((*id, request))
        }));
        requests
            .into_iter()
            .for_each(|(id, request)| self.enqueue(state, id, request));
    }

    fn enqueue(&self, state: &mut State, id: RepositoryId, request: Request) {
        let slot = state.slots.entry(id).or_default();
        if slot.request.is_none() && !slot.is_running {
            state.queue.push_back(id);
        }
        slot.request.get_or_insert_default().merge(request);
        if !slot.is_running
            && state.thread_count < MAX_THREAD_COUNT
            && let Some(engine) = self.engine.upgrade()
        {
            state.thread_count += 1;
            let wait = engine.node.get_timeline().start_span(TimeCause::CpuQueue);
            self.runtime.spawn_blocking(move || {
                let _job =
                    (engine.node.get_timeline()).start_job(|| Stopwatch::start().with_pool());
                drop(wait);
                engine.workers.run_passes(&engine)
            });
        }
    }

    fn run_passes(&self, engine: &Engine) {
        let mut state = self.state.lock();
        while let Some(id) = state.queue.pop_front().filter(|_| !state.is_stopped) {
            let index =
                (state.open_repositories.iter()).position(|open| open.repository.get_id() == id);
            let open = index.and_then(|index| state.open_repositories.remove(index));
            let slot = state.slots.entry(id).or_default();
            let (request, mut worker) = (slot.request.take().unwrap_or_default(), slot.worker);
            (slot.is_running, slot.is_replaying) = (true, request.needs_replay());
            (slot.is_housekeeping, slot.close_time) = (request.is_housekeeping(), None);
            drop(state);

            let mut open = open.unwrap_or_else(|| OpenRepository::new(&engine.device, id));
            let has_commit = request.commit.is_some();
            let end = worker.run_pass(engine, &mut open, request);

            state = self.state.lock();
            state.open_repositories.push_back(open);
            let evicted = (state.open_repositories.len() > MAX_IDLE_TREES)
                .then(|| state.open_repositories.pop_front());
            let (slot, now) = (state.slots.entry(id).or_default(), Instant::now());
            let has_other_problems = slot.worker.list_problems() != worker.list_problems();
            // A commit may have ended or started a deferral, and the exchange of a catch-up may have ended meanwhile.
            if (slot.worker.has_wants && !worker.has_wants)
                || has_other_problems
                || has_commit
                || worker.is_catching_up
            {
                engine.remotes.request_evaluation();
            }
            if let Some(pause) = end.checkout_pause {
                slot.checkout_time = worker.has_wants.then(|| now + pause);
            }
            slot.catch_up_end = worker.is_catching_up.then_some(now + CATCH_UP_IDLE_TIMEOUT);
            slot.checkout_time = slot
                .checkout_time
                .or(slot.has_postponed_content.then_some(now));
            slot.close_time = (!end.is_closed).then_some(now + CLOSE_DELAY);
            (
                slot.worker,
                slot.is_running,
                slot.is_replaying,
                slot.progress,
            ) = (worker, false, false, None);
            let (is_counted, has_request) = (!slot.is_housekeeping, slot.request.is_some());
            state.pass_count += u64::from(is_counted);
            state.queue.extend(has_request.then_some(id));
            drop(state);
            drop(evicted);
            state = self.state.lock();
        }
        state.thread_count -= 1;
        drop(state);
        // Each waiter examines every slot, so a signal per pass would cost the square of the repository count.
        self.has_new_timer.notify_one();
        self.has_advanced.notify_waiters();
    }

    /// Called by the running pass of `repository`.
    fn update_slot(&self, repository: RepositoryId, change: impl FnOnce(&mut Slot)) {
        change(self.state.lock().slots.entry(repository).or_default());
    }
}

impl Slot {
    fn is_busy(&self) -> bool {
        (self.is_running && !self.is_housekeeping)
            || self
                .request
                .as_ref()
                .is_some_and(|request| !request.is_housekeeping())
    }

    fn get_deadline(&self) -> Option<Instant> {
        let checkout_time = self.checkout_time.filter(|_| self.has_postponed_content);
        [self.catch_up_end, checkout_time, self.close_time]
            .into_iter()
            .flatten()
            .min()
    }
}
