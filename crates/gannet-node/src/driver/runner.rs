//! Runs one session in bounded steps, between a connection's queues and the replica.
//!
//! While a step verifies one batch, the reactor reads the next and the store writes the previous one.

use std::{
    collections::VecDeque,
    future::pending,
    mem::take,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use gannet_core::{BlockId, RepositoryId, StorageError, Write, WriteOutcome};
use gannet_sync::session::{Session, Statistics, StreamActivity};
use gannet_transport::{TimeCause, get_delay_until_tick};
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, oneshot},
    task::coop::consume_budget,
    time::{Instant, sleep_until},
};

use super::{
    ConnectionError, LaneReceiver, Measurement, Node, PartyKind, Replica, WireStatus,
    accounting::measure_job,
    changes::SubscriptionId,
    options::FlowShare,
    scheduler::{BULK_THRESHOLD_BYTES, StepKind},
    stall::{Activity, Expectation, StallDetector},
};
use crate::blocks::LinkHandle;

/// The received bytes after which a step takes no more.
const STEP_INPUT_BYTES: usize = 256 * 1024;
/// The most received bytes that a step verifies on the reactor. They hold at most about 300 signatures.
const MAX_INLINE_INPUT_BYTES: usize = 32 * 1024;
/// The received bytes of one connection that may wait for the disk.
const MAX_BUFFERED_BYTES: usize = 8 << 20;

type Command<S> = Box<dyn FnOnce(&mut S, &dyn Replica) -> Result<(), StorageError> + Send>;
type StreamFilter = Box<dyn Fn(&RepositoryId) -> bool + Send>;
type PendingWrite = oneshot::Receiver<Result<Vec<WriteOutcome>, StorageError>>;

/// Alternate [`Self::wait_for_work`] and [`Self::run_step`].
pub(super) struct SessionRunner<S> {
    /// Absent only during a step.
    worker: Option<Box<Worker<S>>>,
    sender: mpsc::Sender<Vec<Bytes>>,
    receiver: LaneReceiver,
    status: Arc<WireStatus>,
    stall_detector: StallDetector,
    next_check_time: Instant,
    /// The bytes moved when the session was last idle.
    bytes_at_idle: u64,
}

/// The part that a step uses, on whichever thread it runs.
struct Worker<S> {
    session: S,
    node: Arc<Node>,
    replica: Arc<dyn Replica>,
    status: Arc<WireStatus>,
    /// The subscription that is not told of this session's writes.
    excluded_subscription: Option<SubscriptionId>,
    link: Option<Arc<LinkHandle>>,
    /// Returns whether the blocks of a repository are streamed, in either direction.
    is_streamed: StreamFilter,
    /// The roots that verified operations name, until `link` takes them.
    named_roots: Vec<(RepositoryId, Vec<BlockId>)>,
    /// What `link` has not taken yet.
    streams: StreamActivity,
    /// Whether the last step passed blocks to `link`.
    has_received_blocks: bool,
    commands: Vec<Command<S>>,
    input: Vec<Bytes>,
    pending_writes: VecDeque<PendingWrite>,
    outcomes: Vec<Vec<WriteOutcome>>,
    /// A batch that is sent after the step's events are handled.
    output: Option<Vec<Bytes>>,
    /// Whether the session may have frames that no step has taken.
    may_have_output: bool,
    /// Whether the next frame needs the disk.
    has_cache_miss: bool,
    /// Whether the remote is a relay that this relay mirrors, or the reverse.
    is_mirror: bool,
    is_first_step: bool,
    statistics: Statistics,
    flows: Option<FlowShare>,
}

impl<S: Session<Event: Send> + 'static> SessionRunner<S> {
    pub(super) fn new(
        node: Arc<Node>,
        session: S,
        (sender, receiver): (mpsc::Sender<Vec<Bytes>>, LaneReceiver),
        status: Arc<WireStatus>,
        excluded_subscription: Option<SubscriptionId>,
    ) -> Self {
        let (now, idle_timeout) = (Instant::now(), status.options.idle_timeout);
        Self {
            worker: Some(Box::new(Worker {
                session,
                replica: node.replica.clone(),
                node,
                status: status.clone(),
                excluded_subscription,
                link: None,
                is_streamed: Box::new(|_| true),
                named_roots: Vec::new(),
                streams: StreamActivity::default(),
                has_received_blocks: false,
                commands: Vec::new(),
                input: Vec::new(),
                pending_writes: VecDeque::new(),
                outcomes: Vec::new(),
                output: None,
                may_have_output: true,
                has_cache_miss: false,
                is_mirror: false,
                is_first_step: true,
                statistics: Statistics::default(),
                flows: None,
            })),
            sender,
            receiver,
            status,
            stall_detector: StallDetector::new(idle_timeout, now),
            next_check_time: now,
            bytes_at_idle: 0,
        }
    }

    #[cfg(feature = "fault-injection")]
    pub(super) fn set_replica(&mut self, replica: Arc<dyn Replica>) {
        self.get_worker().replica = replica;
    }

    /// Has `link` send and receive the session's streams, including those of the last step.
    pub(super) fn set_link(&mut self, link: Arc<LinkHandle>) {
        if self.get_worker().node.kind == PartyKind::Device {
            link.watch_connection(self.status.clone());
        }
        self.get_worker().link = Some(link);
        if !self.get_worker().named_roots.is_empty()
            || !self.get_worker().streams.received.is_empty()
        {
            self.push_command(|_, _| Ok(()));
        }
    }

    /// Has the steps overtake those of devices.
    pub(super) fn mark_mirror(&mut self) {
        self.get_worker().is_mirror = true;
    }

    pub(super) fn set_stream_filter(
        &mut self,
        is_streamed: impl Fn(&RepositoryId) -> bool + Send + 'static,
    ) {
        self.get_worker().is_streamed = Box::new(is_streamed);
    }

    pub(super) fn get_session(&mut self) -> &mut S {
        &mut self.get_worker().session
    }

    /// Queues a call on the session for the next step.
    pub(super) fn push_command(
        &mut self,
        command: impl FnOnce(&mut S, &dyn Replica) -> Result<(), StorageError> + Send + 'static,
    ) {
        self.get_worker().commands.push(Box::new(command));
    }

    /// Has the next step poll frames, after a change that came by no input, write or command.
    pub(super) fn request_output(&mut self) {
        self.get_worker().may_have_output = true;
    }

    /// Queues the last step's frames for the socket, and returns whether the session has no more.
    pub(super) fn flush_output(&mut self) -> bool {
        if let Some(batch) = self.get_worker().output.take() {
            // The step checked the capacity, so this fails only when the connection has ended.
            drop(self.sender.try_send(batch));
        }
        let worker = self.get_worker();
        let sent_roots = take(&mut worker.streams.sent_roots);
        if let Some(link) = worker.link.as_ref().filter(|_| !sent_roots.is_empty()) {
            link.send_streams(sent_roots, &worker.node);
        }
        !worker.may_have_output
    }

    /// Waits until a step has something to do. It is cancel safe.
    ///
    /// After the connection has ended, what was received is still stored; then this returns `Closed`.
    pub(super) async fn wait_for_work(
        &mut self,
        expectation: Expectation,
    ) -> Result<(), ConnectionError> {
        self.flush_output();
        let mut is_input_open = true;
        loop {
            self.check_stall(expectation)?;
            let worker = self.worker.as_mut().expect("no step is running");
            if !worker.commands.is_empty() {
                return Ok(());
            }
            if !is_input_open && worker.pending_writes.is_empty() {
                return Err(ConnectionError::Closed);
            }
            let can_read =
                is_input_open && worker.session.get_buffered_bytes() < MAX_BUFFERED_BYTES;
            tokio::select! {
                biased;
                result = wait_for_write(&mut worker.pending_writes) => {
                    worker.outcomes.push(result?);
                    return Ok(());
                }
                message = self.receiver.recv(), if can_read => {
                    is_input_open = message.is_some();
                    worker.input.extend(message);
                    if is_input_open {
                        return Ok(());
                    }
                }
                true = wait_for_send_capacity(&self.sender, &self.status), if worker.may_have_output => return Ok(()),
                () = sleep_until(self.next_check_time), if expectation != Expectation::Nothing => {}
            }
        }
    }

    /// Runs one step and returns its events. Cancelling it makes the runner unusable.
    pub(super) async fn run_step(&mut self) -> Result<Vec<S::Event>, ConnectionError> {
        self.flush_output();
        self.get_worker().collect_outcomes()?;
        let mut worker = self.worker.take().expect("no step is running");
        match &worker.link {
            Some(link) if take(&mut worker.has_received_blocks) => link.wait_for_capacity().await,
            Some(_) => {}
            None => (worker.named_roots, worker.streams) = Default::default(),
        }
        let mut input_bytes: usize = worker.input.iter().map(Bytes::len).sum();
        while input_bytes < STEP_INPUT_BYTES
            && worker.session.get_buffered_bytes() < MAX_BUFFERED_BYTES
            && let Some(message) = self.receiver.try_recv()
        {
            input_bytes += message.len() + 1;
            worker.input.push(message);
        }
        if worker.is_idle() {
            self.worker = Some(worker);
            return Ok(Vec::new());
        }
        let node = worker.node.clone();
        let activity = self.measure_activity(&worker.statistics);
        let moved_bytes = activity.bytes_sent + activity.bytes_received;
        let is_bulk = moved_bytes - self.bytes_at_idle > BULK_THRESHOLD_BYTES;
        let budget = node.bulk_write_budget.clone();
        let timeline = self.status.options.timeline.clone();
        let budget_wait = is_bulk.then(|| timeline.start_span(TimeCause::Disk));
        let reserved_bytes = if is_bulk { input_bytes as u32 } else { 0 };
        let reservation = budget.acquire_many_owned(reserved_bytes).await.ok();
        drop(budget_wait);
        let can_send = self.sender.capacity() > 0
            && !self.sender.is_closed()
            && !*self.status.has_session_backlog.borrow();
        let is_short = input_bytes <= MAX_INLINE_INPUT_BYTES;
        let is_cache_only = is_short && worker.can_run_from_cache(can_send);
        let is_inline = is_cache_only || (is_short && !is_bulk && worker.replica.is_in_memory());
        let kind = if worker.is_mirror {
            StepKind::Mirror
        } else if is_bulk {
            StepKind::Bulk
        } else if input_bytes > 0 || !worker.outcomes.is_empty() {
            StepKind::Request
        } else {
            StepKind::Answer
        };
        let step = move || {
            let result = worker.run_step(can_send, is_cache_only, reservation);
            (worker, result)
        };
        let (worker, result) = match is_inline {
            // It wakes no thread. It only computes, so the clocks of this one are not worth their four system calls.
            true => {
                consume_budget().await;
                let _span = timeline.start_span(TimeCause::Computing);
                step()
            }
            false => (node.scheduler.run_step(kind, measure_job(&timeline, step))).await,
        };
        if worker.session.is_idle() {
            self.bytes_at_idle = moved_bytes;
        }
        self.worker = Some(worker);
        result
    }

    fn get_worker(&mut self) -> &mut Worker<S> {
        self.worker.as_mut().expect("no step is running")
    }

    fn check_stall(&mut self, expectation: Expectation) -> Result<(), ConnectionError> {
        let now = Instant::now();
        if now >= self.next_check_time {
            self.next_check_time = now + get_delay_until_tick(self.status.get_keepalive_request());
        }
        let worker = self.get_worker();
        // A slow local disk is not the remote's fault.
        let is_writing = !worker.pending_writes.is_empty();
        let expectation = match expectation {
            Expectation::Progress if is_writing => Expectation::SlowProgress,
            expectation => expectation,
        };
        let statistics = worker.statistics;
        let activity = self.measure_activity(&statistics);
        let Some(timeout) = self.status.get_progress_timeout() else {
            return self
                .stall_detector
                .check(now, activity, Expectation::Nothing);
        };
        self.stall_detector.idle_timeout = timeout;
        self.stall_detector.check(now, activity, expectation)
    }

    fn measure_activity(&self, statistics: &Statistics) -> Activity {
        Activity {
            progress_count: statistics.progress_count
                + statistics.operations_sent
                + statistics.operations_received,
            bytes_sent: self.status.session_bytes_sent.get(),
            bytes_received: self.status.session_bytes_received.get(),
        }
    }
}

impl<S: Session> Worker<S> {
    fn collect_outcomes(&mut self) -> Result<(), StorageError> {
        while let Some(oldest) = self.pending_writes.front_mut()
            && !oldest.is_empty()
            && let Ok(result) = oldest.try_recv()
        {
            self.pending_writes.pop_front();
            self.outcomes.push(result?);
        }
        Ok(())
    }

    /// Returns whether a step would do nothing, so that it is not worth a change of threads.
    fn is_idle(&self) -> bool {
        !self.may_have_output
            && self.input.is_empty()
            && self.outcomes.is_empty()
            && self.commands.is_empty()
    }

    /// Returns whether the step is expected to need no disk. Only one that `can_send` polls frames.
    fn can_run_from_cache(&self, can_send: bool) -> bool {
        let is_input_cached =
            |cache| (self.input.iter()).all(|frame| self.session.is_input_cached(cache, frame));
        let needs_disk = self.is_mirror || (self.has_cache_miss && can_send);
        !needs_disk
            && self.commands.is_empty()
            && self.replica.get_cache().is_some_and(is_input_cached)
    }

    /// With `is_cache_only`, it stops at the first frame that needs the disk.
    fn run_step(
        &mut self,
        can_send: bool,
        is_cache_only: bool,
        reservation: Option<OwnedSemaphorePermit>,
    ) -> Result<Vec<S::Event>, ConnectionError> {
        let replica = self.replica.clone();
        let cache = replica.get_cache().filter(|_| is_cache_only);
        for outcomes in take(&mut self.outcomes) {
            self.session.handle_written(&*replica, outcomes);
        }
        for command in take(&mut self.commands) {
            command(&mut self.session, &*replica)?;
        }
        for message in take(&mut self.input) {
            self.session.handle_frame(&*replica, message)?;
        }
        // Writes go first, so that their fsync overlaps the reads for the answer.
        self.submit_writes(reservation)?;
        self.may_have_output = true;
        if can_send {
            let (mut batch, mut byte_count) = (Vec::new(), 0);
            while self.may_have_output && byte_count < self.status.write_bytes.load(Relaxed) {
                let result = match cache {
                    Some(cache) => self.session.poll_cached_frame(cache),
                    None => Ok(self.session.poll_frame(&*replica)),
                };
                self.has_cache_miss = result.is_err();
                let Ok(frame) = result else { break };
                self.may_have_output = frame.is_some();
                byte_count += frame.as_ref().map_or(0, Bytes::len);
                batch.extend(frame);
            }
            // The first batch releases the hello, even if it is empty.
            self.output = (take(&mut self.is_first_step) || !batch.is_empty()).then_some(batch);
            self.submit_writes(None)?;
        }
        let previous = std::mem::replace(&mut self.statistics, self.session.get_statistics());
        let sent_count = self.statistics.operations_sent - previous.operations_sent;
        let counters = &self.status.options.counters;
        counters.operations_sent.add(sent_count);
        (self
            .flows
            .get_or_insert_with(|| FlowShare::new(counters.clone())))
        .set_flows([self.statistics.push, self.statistics.pull]);
        Ok(std::iter::from_fn(|| self.session.poll_event()).collect())
    }

    /// Passes the roots that `writes` name, and then the received blocks, to `link`. Their write runs
    /// beside that of the operations, and it has started before a subscriber hears of those.
    fn receive_streams(&mut self, writes: &[Write]) -> Result<(), ConnectionError> {
        for write in writes {
            let Write::Append {
                repository,
                segments,
            } = write
            else {
                continue;
            };
            let bodies = segments
                .iter()
                .flat_map(|segment| &segment.get_segment().bodies);
            let roots = Vec::from_iter(bodies.flat_map(|body| body.get_roots()).copied());
            if !roots.is_empty()
                && self.session.is_authorized(repository)
                && (self.node.accepts_streams)(repository)
                && (self.is_streamed)(repository)
            {
                self.named_roots.push((*repository, roots));
            }
        }
        let StreamActivity {
            received,
            sent_roots,
        } = self.session.take_stream_activity();
        self.streams.received.extend(received);
        self.streams.sent_roots.extend(sent_roots);
        let has_blocks = !self.streams.received.is_empty();
        if let Some(link) = self
            .link
            .as_ref()
            .filter(|_| has_blocks || !self.named_roots.is_empty())
        {
            self.has_received_blocks |= has_blocks;
            link.receive_streams(
                take(&mut self.named_roots),
                take(&mut self.streams.received),
            )
            .map_err(|error| ConnectionError::Blocks(error.into()))?;
        }
        Ok(())
    }

    /// The callback announces the changes, so that this happens even if the connection has ended.
    fn submit_writes(
        &mut self,
        reservation: Option<OwnedSemaphorePermit>,
    ) -> Result<(), ConnectionError> {
        let writes = self.session.poll_writes(&*self.replica);
        self.receive_streams(&writes)?;
        if writes.is_empty() {
            return Ok(());
        }
        let repositories: Vec<_> = writes
            .iter()
            .map(
                |(Write::Append { repository, .. } | Write::Checkpoint { repository, .. })| {
                    *repository
                },
            )
            .collect();
        let (sender, receiver) = oneshot::channel();
        self.pending_writes.push_back(receiver);
        let (changes, monitor) = (self.node.changes.clone(), self.node.monitor.clone());
        let counters = self.status.options.counters.clone();
        let (excluded_subscription, start_time) = (self.excluded_subscription, Instant::now());
        let finish_write = (self.node.accounting).start_write(&self.status.options.timeline);
        let on_complete = move |result: Result<Vec<WriteOutcome>, StorageError>| {
            drop(reservation);
            finish_write();
            monitor(Measurement::Write(
                start_time.elapsed(),
                result.as_ref().err(),
            ));
            for (outcome, repository) in result.iter().flatten().zip(repositories) {
                if outcome.operation_count > 0 {
                    counters.operations_received.add(outcome.operation_count);
                    changes.record_received(repository, &outcome.positions);
                    changes.publish_except(repository, excluded_subscription);
                }
            }
            drop(sender.send(result));
        };
        self.replica.submit_writes(writes, Box::new(on_complete));
        Ok(())
    }
}

/// Waits until the socket is about to need another batch. Returns `false` if the connection has ended.
async fn wait_for_send_capacity(sender: &mpsc::Sender<Vec<Bytes>>, status: &WireStatus) -> bool {
    let mut backlog = status.has_session_backlog.subscribe();
    // It cannot fail, since `status` holds the sending end.
    drop(backlog.wait_for(|has_backlog| !has_backlog).await);
    sender.reserve().await.is_ok()
}

async fn wait_for_write(
    writes: &mut VecDeque<PendingWrite>,
) -> Result<Vec<WriteOutcome>, StorageError> {
    let Some(oldest) = writes.front_mut() else {
        return pending().await;
    };
    let result = oldest.await;
    writes.pop_front();
    result.unwrap_or_else(|_| Err(StorageError::new("the store dropped a batch of writes")))
}
