//! Moves the messages of one blocks lane into and out of the engine.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gannet_core::{BlockId, RepositoryId};
use gannet_sync::{
    blocks::{LinkError, LinkId, LinkKind, LinkReport, UploadState, message::Message},
    session::SentRoots,
};
use gannet_transport::{CpuAccount, Service};
use tokio::{
    runtime::Handle,
    sync::{Notify, watch},
    task::AbortHandle,
};

use super::{Shared, State};
use crate::driver::{BlockLane, LaneReceiver, LaneSender, Node};

/// The messages, and about the bytes, that pass through the engine under one lock.
const MAX_BATCH_COUNT: usize = 64;
const MAX_BATCH_BYTES: usize = 64 * 1024;
/// The repositories that are granted under one lock.
const MAX_GRANT_BATCH_COUNT: usize = 1024;

/// Why block transfer on a connection ended before it settled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    /// The connection closed.
    #[error("the connection closed during a block transfer")]
    Closed,
    /// No block message was sent or received for `timeout`.
    #[error("the block transfer made no progress for {} s", timeout.as_secs())]
    Inactive { timeout: Duration },
    /// The peer broke the protocol, or local storage failed.
    #[error(transparent)]
    Link(#[from] LinkError),
}

/// The blocks lane of one connection. Dropping it ends the transfers on that connection.
pub struct LinkHandle {
    pub(super) shared: Arc<Shared>,
    pub(super) id: LinkId,
    signals: Arc<Signals>,
    task: AbortHandle,
}

pub(super) struct LinkState {
    pub signals: Arc<Signals>,
    ending: Option<Ending>,
    /// The bytes that the peer has delivered lately.
    pub service: Service,
    pub accounting: Option<super::accounting::LinkAccounting>,
}

#[derive(Default)]
pub(super) struct Signals {
    pub has_output: Notify,
    pub has_settled: Notify,
    has_ended: Notify,
}

struct Ending {
    error: TransferError,
    report: LinkReport,
    /// Whether only local writes remained.
    was_finished: bool,
}

impl LinkHandle {
    pub(super) fn attach(shared: Arc<Shared>, lane: BlockLane, kind: LinkKind) -> Self {
        let signals = Arc::new(Signals::default());
        let id = shared.update(|state| {
            let id = state.engine.attach(lane.peer.key, kind);
            state.links.insert(
                id,
                LinkState {
                    signals: signals.clone(),
                    ending: None,
                    service: super::upload_turns::create_service(),
                    accounting: None,
                },
            );
            id
        });
        // On the connection's own runtime, a message between the two tasks wakes no thread.
        let task = Handle::try_current()
            .unwrap_or_else(|_| shared.runtime.clone())
            .spawn(CpuAccount::get_current().run(run_link(
                shared.clone(),
                id,
                lane,
                signals.clone(),
            )))
            .abort_handle();
        Self {
            shared,
            id,
            signals,
            task,
        }
    }

    /// Exchanges the blocks of `repository` with the peer, which the session has authorized.
    /// A repeated call looks for new wants and new roots to offer.
    pub fn grant(&self, repository: RepositoryId) {
        self.shared
            .update(|state| state.engine.grant(self.id, repository));
    }

    /// As [`Self::grant`] for each of `repositories`, of which a mirror has tens of thousands. One
    /// call each would wake a thread for each job. With `resumes_offers`, it first ends a pause of their offers.
    pub(crate) fn grant_all(&self, repositories: &[RepositoryId], resumes_offers: bool) {
        for batch in repositories.chunks(MAX_GRANT_BATCH_COUNT) {
            self.shared.update(|State { engine, .. }| {
                for &repository in batch {
                    if resumes_offers {
                        engine.set_offers_paused(self.id, repository, false);
                    }
                    engine.grant(self.id, repository);
                }
            });
        }
    }

    /// Renews the peer's acknowledgements in `repository` without transferring blocks.
    pub(crate) fn probe_roots(&self, repository: RepositoryId) {
        (self.shared).update(|state| state.engine.probe_roots(self.id, repository));
    }

    /// Prefers the peer to every relay, because it is on the local network.
    pub fn mark_neighbor(&self) {
        self.shared
            .update(|state| state.engine.mark_neighbor(self.id));
    }

    /// Accepts offers of `roots` from the peer, which has no other access to `repository`.
    pub fn permit_uploads(
        &self,
        repository: RepositoryId,
        roots: std::collections::BTreeSet<BlockId>,
    ) {
        self.shared
            .update(|state| state.engine.permit_uploads(self.id, repository, roots));
    }

    /// Ends the peer's access to the blocks of `repository`.
    pub fn revoke(&self, repository: RepositoryId) {
        self.shared
            .update(|state| state.engine.revoke(self.id, repository));
    }

    /// Streams the small blocks of each of `sent`, whose operations are queued for the socket.
    pub(crate) fn send_streams(&self, sent: Vec<SentRoots>, node: &Arc<Node>) {
        self.shared.update(|state| {
            for roots in sent {
                let (node, repository, position) =
                    (node.clone(), roots.repository, roots.after_position);
                let select_new =
                    Box::new(move |roots| node.select_new_roots(&repository, position, roots));
                (state.engine).stream_roots(
                    self.id,
                    repository,
                    roots.roots,
                    roots.budget,
                    select_new,
                );
            }
        });
    }

    /// Takes the roots that verified operations have `named`, and then the session lane's block `messages`.
    pub(crate) fn receive_streams(
        &self,
        named: Vec<(RepositoryId, Vec<BlockId>)>,
        messages: Vec<Bytes>,
    ) -> Result<(), LinkError> {
        self.shared.update(|state| {
            state.record_input(self.id);
            let engine = &mut state.engine;
            for (repository, ids) in named {
                engine.accept_streams(self.id, repository, ids);
            }
            (messages.into_iter())
                .try_for_each(|bytes| engine.handle_message(self.id, Message::decode(bytes)?))
        })
    }

    /// Waits until the blocks that have arrived leave room for more.
    pub(crate) async fn wait_for_capacity(&self) {
        (self
            .shared
            .wait_until(|engine| !engine.is_congested(self.id)))
        .await;
    }

    /// Records that the peer answers `ShortOffer`.
    pub(crate) fn enable_short_offers(&self) {
        (self.shared).update(|state| state.engine.enable_short_offers(self.id));
    }

    /// Records that the peer ignores classes.
    pub(crate) fn disable_classes(&self) {
        (self.shared).update(|state| state.engine.disable_classes(self.id));
    }

    /// Transfers only the classes that can spend the reserve of a daily budget.
    pub(crate) fn restrict_to_reserve(&self) {
        (self.shared).update(|state| state.engine.restrict_to_reserve(self.id));
    }

    /// Waits until the content of the classes 0 to 2 is durably transferred in both directions, or else
    /// until the lane ends. Returns whether it is transferred.
    pub async fn wait_for_transferred_work(&self) -> bool {
        // A receipt and a fetched root each end with a write, and a listing is a job too.
        let is_transferred = self
            .shared
            .wait_until(|engine| engine.has_transferred_work(self.id));
        tokio::select! {
            biased;
            _ = self.wait_until_ended() => false,
            () = is_transferred => {
                let write_count = self.shared.lock().engine.get_target_write_count();
                (self.shared.wait_until(|engine| engine.get_finished_write_count() >= write_count)).await;
                true
            }
        }
    }

    /// Pauses or resumes the search for new roots of `repository` to offer.
    pub fn set_offers_paused(&self, repository: RepositoryId, is_paused: bool) {
        self.shared.update(|state| {
            state
                .engine
                .set_offers_paused(self.id, repository, is_paused)
        });
    }

    /// Offers again what the peer has not acknowledged.
    pub fn restart_offers(&self) {
        (self.shared).update(|state| state.engine.restart_offers(self.id));
    }

    /// As [`Self::set_offers_paused`], for every repository.
    pub(crate) fn set_offers_deferred(&self, is_deferred: bool) {
        (self.shared).update(|state| state.engine.set_offers_deferred(self.id, is_deferred));
    }

    /// Returns a receiver of the state of the upload.
    pub(crate) fn watch_upload(&self) -> watch::Receiver<UploadState> {
        let (sender, receiver) = watch::channel(UploadState::default());
        (self.shared).update(|state| state.upload_watchers.push((self.id, sender)));
        receiver
    }

    /// Stops or resumes sending blocks, except while work of this connection is unanswered.
    pub(crate) fn set_upload_yielded(&self, is_yielded: bool) {
        (self.shared).update(|state| state.engine.set_upload_yielded(self.id, is_yielded));
    }

    /// Asks the peer to pause, or to resume, sending the blocks of its offers.
    pub fn set_upload_paused(&self, is_paused: bool) {
        self.shared
            .update(|state| state.engine.set_upload_paused(self.id, is_paused));
    }

    /// Returns what happened on this connection so far.
    pub fn get_report(&self) -> LinkReport {
        let state = self.shared.lock();
        (state
            .get_ending(self.id)
            .map(|ending| ending.report.clone()))
        .or_else(|| state.engine.get_report(self.id))
        .unwrap_or_default()
    }

    /// Returns whether [`Self::wait_until_settled`] would return at once.
    pub fn is_settled(&self) -> bool {
        self.shared.lock().engine.is_settled(self.id)
    }

    /// Waits until the peer has answered every offer, has nothing more that is wanted, and the
    /// results are durable. It fails if the link waits for the peer and is silent for `inactivity_timeout`.
    pub async fn wait_until_settled(
        &self,
        inactivity_timeout: Duration,
    ) -> Result<LinkReport, TransferError> {
        let _waiter = Waiter::register(self);
        let mut active_at = self.shared.get_time();
        loop {
            let has_settled = self.signals.has_settled.notified();
            let result = self.shared.update(|state| {
                let is_settled = state.engine.is_settled(self.id);
                match state.get_ending(self.id) {
                    Some(ending) if !ending.was_finished => return Some(Err(ending.error.clone())),
                    _ if is_settled => return Some(Ok(())),
                    _ => {}
                }
                let now = self.shared.get_time();
                active_at = state
                    .engine
                    .get_last_activity(self.id)
                    .map_or(now, |time| time.max(active_at));
                (now >= active_at.saturating_add(inactivity_timeout)).then_some(Err(
                    TransferError::Inactive {
                        timeout: inactivity_timeout,
                    },
                ))
            });
            if let Some(result) = result {
                return result.map(|()| self.get_report());
            }
            let delay = active_at
                .saturating_add(inactivity_timeout)
                .saturating_sub(self.shared.get_time());
            let _ = tokio::time::timeout(delay, has_settled).await;
        }
    }

    /// Waits until the lane has closed or failed. After a failure, the caller closes the connection.
    pub async fn wait_until_ended(&self) -> TransferError {
        loop {
            let has_ended = self.signals.has_ended.notified();
            if let Some(ending) = self.shared.lock().get_ending(self.id) {
                return ending.error.clone();
            }
            has_ended.await;
        }
    }
}

impl State {
    pub(super) fn publish_upload_states(&mut self) {
        self.upload_watchers.retain(|(id, sender)| {
            let state = self.engine.get_upload_state(*id);
            sender.send_if_modified(|known| std::mem::replace(known, state) != state);
            !sender.is_closed()
        });
    }

    fn get_ending(&self, id: LinkId) -> Option<&Ending> {
        self.links.get(&id)?.ending.as_ref()
    }
}

impl Drop for LinkHandle {
    fn drop(&mut self) {
        self.task.abort();
        self.shared.update(|state| {
            state.engine.detach(self.id);
            state.links.remove(&self.id);
        });
    }
}

/// Has the service test whether a link has settled, for as long as it lives.
struct Waiter<'a>(&'a LinkHandle);

impl<'a> Waiter<'a> {
    fn register(link: &'a LinkHandle) -> Self {
        link.shared.lock().awaited_links.push(link.id);
        Self(link)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let awaited_links = &mut self.0.shared.lock().awaited_links;
        if let Some(index) = awaited_links.iter().position(|id| *id == self.0.id) {
            awaited_links.swap_remove(index);
        }
    }
}

async fn run_link(shared: Arc<Shared>, id: LinkId, lane: BlockLane, signals: Arc<Signals>) {
    let error = tokio::select! {
        error = receive_messages(&shared, id, lane.receiver) => error,
        error = send_messages(&shared, id, [&lane.sender, &lane.content_sender], &signals) => error.into(),
    };
    shared.update(|State { engine, links, .. }| {
        let report = engine.get_report(id).unwrap_or_default();
        let was_finished = error == TransferError::Closed && engine.is_finished(id);
        engine.detach(id);
        if let Some(link) = links.get_mut(&id) {
            link.ending = Some(Ending {
                error,
                report,
                was_finished,
            });
        }
    });
    signals.has_settled.notify_waiters();
    signals.has_ended.notify_waiters();
}

async fn receive_messages(
    shared: &Arc<Shared>,
    id: LinkId,
    mut receiver: LaneReceiver,
) -> TransferError {
    while let Some(first) = receiver.recv().await {
        let queued_bytes = first.len() + receiver.get_queued_bytes();
        shared.wait_for_writer(id, queued_bytes).await;
        let result = shared.update(|state| {
            state.record_input(id);
            let (mut batch_bytes, mut detached) = (0, None);
            for bytes in std::iter::once(first)
                .chain(std::iter::from_fn(|| receiver.try_recv()))
                .take(MAX_BATCH_COUNT)
            {
                batch_bytes += bytes.len();
                let message = Message::decode(bytes)?;
                if let Some(block) = state.engine.detach_block(id, &message) {
                    detached = Some((message, block));
                    break;
                }
                state.engine.handle_message(id, message)?;
                if batch_bytes >= MAX_BATCH_BYTES {
                    break;
                }
            }
            if let Some(link) = state.links.get_mut(&id) {
                link.service.amount += batch_bytes as u64;
            }
            Ok::<_, LinkError>(detached)
        });
        let result = result.and_then(|detached| {
            let Some((message, block)) = detached else {
                return Ok(());
            };
            // Hashing under the lock would limit all links together to one core.
            let hashed = Some(block.compute_hash());
            shared.update(|state| state.engine.handle_hashed_message(id, message, hashed))
        });
        if let Err(error) = result {
            return error.into();
        }
    }
    TransferError::Closed
}

/// Polls the engine for each kind of message only while its queue is short, so that it chooses as late as possible.
async fn send_messages(
    shared: &Arc<Shared>,
    id: LinkId,
    [sender, content_sender]: [&LaneSender; 2],
    signals: &Signals,
) -> LinkError {
    loop {
        sender.wait_for_demand().await;
        let has_content_demand = content_sender.has_demand();
        let result = shared.update(|State { engine, .. }| match has_content_demand {
            true => engine.poll_message(id),
            false => engine.poll_control_message(id),
        });
        match result {
            Ok(None) => tokio::select! {
                () = signals.has_output.notified() => {}
                () = content_sender.wait_for_demand(), if !has_content_demand => {}
            },
            Ok(Some(message)) => {
                let queue = match message.is_content() {
                    true => content_sender,
                    false => sender,
                };
                if queue.send(message.encode()).await.is_err() {
                    // The receiving half ends the link, after the messages that have already arrived.
                    std::future::pending::<()>().await;
                }
            }
            Err(error) => return error,
        }
    }
}
