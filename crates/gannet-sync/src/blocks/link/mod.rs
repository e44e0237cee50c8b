//! The state of one connection.

mod balance;
mod receiving;
mod streams;

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    time::Duration,
};

use gannet_core::{
    BlockId, PeerKey, RepositoryId, TransferClass,
    transfer::{BlockStorageError, RemoteRecord, StoreRevision},
};

use super::{
    BlockKey, LinkError, LinkId, LinkKind, OfferResult, PartyKind,
    job::{self, Job, LinkCompletion},
    limits::{MAX_MESSAGE_ENTRIES, WATCH_ENTRY_COUNT},
    message::Message,
    offers::Offerer,
    scheduler::Scheduler,
    server::Server,
};

pub use streams::SelectNewRoots;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// An inbound connection of a relay that has offered nothing. It costs no storage access.
    Dormant,
    Loading,
    Checking,
    Ready,
}

/// What a link shares with the rest of the engine.
pub(super) struct Shared {
    pub mode: PartyKind,
    pub scheduler: Scheduler,
    pub jobs: VecDeque<Job>,
}

/// One connection.
pub(super) struct Link {
    id: LinkId,
    peer: PeerKey,
    pub kind: LinkKind,
    is_initiator: bool,
    phase: Phase,
    pub granted: BTreeSet<RepositoryId>,
    /// The roots that the peer may offer in repositories where its key is revoked.
    pub uploadable_roots: std::collections::BTreeMap<RepositoryId, BTreeSet<BlockId>>,
    /// The repositories for which the peer gets `Changed` at the next change.
    interests: BTreeSet<RepositoryId>,
    pub outbox: VecDeque<Message>,
    pub server: Server,
    pub offerer: Offerer,
    pub sent_balance: balance::SentBalance,
    pub received_balance: balance::ReceivedBalance,
    streams: streams::Streams,
    /// The content of each `Reclassify` that arrived before its offer was accepted.
    early_classes: HashMap<BlockKey, Option<TransferClass>>,
    /// Acknowledgements that arrived before the stored revision was checked.
    unchecked_acknowledgements: Vec<(RepositoryId, Vec<BlockId>, Option<StoreRevision>)>,
    /// Offers are not listed until the writer has finished this many writes, which drop expired acknowledgements.
    awaited_write_count: u64,
    revision: Option<StoreRevision>,
    /// The incarnation of the revisions that the peer has sent on this connection.
    incarnation: Option<u64>,
    has_checked: bool,
    /// Whether the peer has reported a loss. That report can overtake a stream, whose revision then vouches for nothing.
    pub has_reported_loss: bool,
    /// By repository, the number of own losses of which the peer was told.
    loss_counts: HashMap<RepositoryId, u64>,
    pub should_pause_peer: bool,
    /// The value of the last `Pause` that was sent.
    is_peer_paused: bool,
    next_query_number: u64,
    unanswered_query_count: usize,
    unanswered_offer_count: usize,
    running_job_count: usize,
    pub active_at: Duration,
    pub timer: Option<Duration>,
    pub error: Option<LinkError>,
    pub storage_error: Option<BlockStorageError>,
}

impl Link {
    pub fn new(id: LinkId, peer: PeerKey, kind: LinkKind, shared: &mut Shared) -> Self {
        shared
            .scheduler
            .add_source(id, peer, kind == LinkKind::Relay);
        let mut link = Self {
            id,
            peer,
            kind,
            is_initiator: !matches!(kind, LinkKind::Inbound { .. }),
            phase: Phase::Dormant,
            granted: BTreeSet::new(),
            uploadable_roots: Default::default(),
            interests: BTreeSet::new(),
            outbox: VecDeque::new(),
            server: Server::default(),
            offerer: Offerer::new(shared.mode),
            sent_balance: Default::default(),
            received_balance: Default::default(),
            streams: Default::default(),
            early_classes: HashMap::new(),
            unchecked_acknowledgements: Vec::new(),
            awaited_write_count: 0,
            revision: None,
            incarnation: None,
            has_checked: false,
            has_reported_loss: false,
            loss_counts: HashMap::new(),
            should_pause_peer: false,
            is_peer_paused: false,
            next_query_number: 0,
            unanswered_query_count: 0,
            unanswered_offer_count: 0,
            running_job_count: 0,
            active_at: shared.scheduler.now,
            timer: None,
            error: None,
            storage_error: None,
        };
        if shared.mode == PartyKind::Relay && kind == LinkKind::Relay {
            link.outbox.push_back(Message::Subscribe);
        }
        if shared.mode == PartyKind::Device || link.makes_offers() {
            link.load_remote(shared);
        }
        link
    }

    pub fn grant(&mut self, repository: RepositoryId, shared: &mut Shared) {
        self.granted.insert(repository);
        self.offerer.set_probed(repository, false);
        self.uploadable_roots.remove(&repository);
        self.notify_change(repository);
        if self.phase == Phase::Ready {
            self.start_repository(repository, shared);
        }
    }

    pub fn probe_roots(&mut self, repository: RepositoryId) {
        if self.offerer.can_shorten && !self.granted.contains(&repository) {
            self.offerer.set_probed(repository, true);
            self.start_probe(repository);
        }
    }

    /// Without a stored revision the peer has never acknowledged a root, so nothing has expired.
    fn start_probe(&mut self, repository: RepositoryId) {
        if self.phase == Phase::Ready
            && self.revision.is_some()
            && self.offerer.is_probed(repository)
        {
            self.offerer.mark_changed(repository);
        }
    }

    pub fn revoke(&mut self, repository: RepositoryId, shared: &mut Shared) {
        self.granted.remove(&repository);
        self.streams.repositories.remove(&repository);
        self.server.cancel_repository(&repository);
        self.offerer.remove_repository(repository);
        shared
            .scheduler
            .remove_repository_source(self.id, repository);
    }

    /// Returns whether a change of `repository` gives this link something to do.
    pub fn follows_changes(&self, repository: RepositoryId, has_new_roots: bool) -> bool {
        self.interests.contains(&repository) || (has_new_roots && self.makes_offers())
    }

    /// Tells the peer, if it was refused something, that `repository` has gained blocks.
    pub fn notify_change(&mut self, repository: RepositoryId) {
        if self.interests.remove(&repository) {
            self.outbox.push_back(Message::Changed { repository });
        }
    }

    /// Looks for new roots of `repository` to offer, at `offer_time` or else at once.
    pub fn notify_roots(&mut self, repository: RepositoryId, offer_time: Option<Duration>) {
        match offer_time {
            _ if self.phase != Phase::Ready || !self.makes_offers() => {}
            Some(time) => self.offerer.mark_changed_at(repository, time),
            None => self.offerer.mark_changed(repository),
        }
    }

    /// Returns whether the peer waits for a `Receipt`.
    pub fn has_unanswered_offers(&self) -> bool {
        self.unanswered_offer_count > 0
    }

    /// Returns whether the peer may have the blocks of `repository`.
    fn can_serve(&self, repository: &RepositoryId) -> bool {
        self.granted.contains(repository) || self.streams.repositories.contains(repository)
    }

    pub fn notify_loss(&mut self, repository: RepositoryId) {
        *self.loss_counts.entry(repository).or_default() += 1;
        self.outbox.push_back(Message::Invalidate { repository });
    }

    pub fn send_receipts(
        &mut self,
        repository: RepositoryId,
        offer_result: OfferResult,
        revision: Option<StoreRevision>,
        roots: &[BlockId],
    ) {
        let revision = revision.filter(|_| offer_result == OfferResult::Held);
        for roots in roots.chunks(MAX_MESSAGE_ENTRIES) {
            self.outbox.push_back(Message::Receipt {
                repository,
                offer_result,
                revision,
                roots: roots.to_vec(),
            });
        }
    }

    /// Returns the next answer. Answers go before the link's own questions and before blocks.
    pub fn poll_answer(&mut self) -> Option<Message> {
        let is_paused =
            self.should_pause_peer && self.has_unanswered_offers() && self.is_receiving_bulk();
        if std::mem::replace(&mut self.is_peer_paused, is_paused) != is_paused {
            return Some(Message::Pause { is_paused });
        }
        let message = self.outbox.pop_front()?;
        match &message {
            Message::Holdings { holdings, .. } => self.unanswered_query_count -= holdings.len(),
            Message::Completions { .. } => self.unanswered_query_count -= WATCH_ENTRY_COUNT,
            Message::ShortReceipt { is_held, .. } => self.unanswered_offer_count -= is_held.len(),
            Message::Receipt {
                repository, roots, ..
            } => {
                self.unanswered_offer_count -= roots.len();
                for id in roots {
                    self.early_classes.remove(&(*repository, *id));
                }
            }
            _ => {}
        }
        Some(message)
    }

    /// Starts the plan, read and listing jobs that are due.
    pub fn start_jobs(&mut self, shared: &mut Shared) {
        self.start_plan(shared);
        let offers_previews = self.kind == LinkKind::Relay && !self.offerer.ignores_classes;
        if self.offerer.poll_interruption() {
            self.server.cancel_waiting_requests();
        }
        if let Some((keys, byte_budget)) = self.server.poll_read() {
            self.start_job(shared, move |context| {
                Ok(job::read_blocks(context.storage, &keys, byte_budget))
            });
        }
        if let Some((repository, ids)) = self.offerer.poll_rebuild() {
            let peer = self.peer;
            self.start_job(shared, move |context| {
                let roots = context.storage.rebuild_roots(&peer, &repository, &ids)?;
                let offers = job::classify_offers(
                    context.storage,
                    repository,
                    job::list_sized_ids(roots),
                    offers_previews,
                )?;
                Ok(LinkCompletion::Rebuilt(repository, offers))
            });
        }
        // A running plan may have read the classes from before the change.
        if !self.is_planning()
            && let Some((repository, roots)) = self.offerer.poll_reclassification()
        {
            self.start_job(shared, move |context| {
                let offers =
                    job::classify_offers(context.storage, repository, roots, offers_previews)?;
                Ok(LinkCompletion::Reclassified(repository, offers))
            });
        }
        if !self.awaits_write(shared)
            && let Some(cursors) = self.offerer.poll_listing()
        {
            let (peer, limit) = (self.peer, self.offerer.get_page_length());
            self.start_job(shared, move |context| {
                job::list_offers(context.storage, &peer, &cursors, limit, offers_previews)
                    .map(LinkCompletion::Listed)
            });
        }
    }

    /// Lists the unacknowledged roots again, once everything that the writer has now is written.
    pub fn restart_offers_after_write(&mut self, shared: &mut Shared) {
        if self.makes_offers() {
            self.awaited_write_count = shared.scheduler.writer.get_target_count();
            self.offerer.restart_all();
        }
    }

    pub fn awaits_write(&self, shared: &Shared) -> bool {
        shared.scheduler.writer.get_finished_count() < self.awaited_write_count
    }

    /// Returns whether the link has nothing to answer, offer or serve.
    pub fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Dormant | Phase::Ready)
            && self.running_job_count == 0
            && self.outbox.is_empty()
            && !self.has_open_stream()
            && self.server.is_idle()
            && self.offerer.is_idle()
    }

    /// Returns whether the peer has acknowledged every root of the classes 0 to 2 that this link may offer.
    pub fn has_sent_work(&self) -> bool {
        self.phase == Phase::Ready && !self.is_planning() && self.offerer.has_sent_work()
    }

    /// Returns whether the peer must answer or read before the link can become idle.
    pub fn awaits_peer(&self) -> bool {
        self.phase == Phase::Checking
            || !self.outbox.is_empty()
            || self.has_open_stream()
            || !self.server.is_idle()
            || self.offerer.has_outstanding()
    }

    pub fn handle_completion(
        &mut self,
        completion: Result<LinkCompletion, BlockStorageError>,
        shared: &mut Shared,
    ) {
        self.running_job_count -= 1;
        self.apply_completion(completion, shared);
    }

    fn apply_completion(
        &mut self,
        completion: Result<LinkCompletion, BlockStorageError>,
        shared: &mut Shared,
    ) {
        match completion {
            Err(error) => self.error = Some(error.into()),
            Ok(LinkCompletion::Remote(record)) => self.handle_remote(record, shared),
            Ok(LinkCompletion::Answer(message)) => self.outbox.push_back(message),
            Ok(LinkCompletion::Lookup(repository, loss_count, completion)) => {
                self.apply_completion(Ok(*completion), shared);
                // The answer may predate a loss whose `Invalidate` has overtaken it.
                if loss_count != self.count_losses(&repository) {
                    self.outbox.push_back(Message::Invalidate { repository });
                }
            }
            Ok(LinkCompletion::Queried(repository, answer)) => {
                if matches!(answer, Message::Holdings { revision, .. } if revision.is_some()) {
                    self.queue_barrier(repository);
                }
                self.outbox.push_back(answer);
            }
            Ok(LinkCompletion::Examined(offer_results, terms)) => {
                self.handle_offer_results(offer_results, terms, shared)
            }
            Ok(LinkCompletion::Reclassified(repository, offers)) => {
                let result = self.offerer.handle_reclassified(repository, offers);
                self.error = self.error.take().or(result.err());
            }
            Ok(LinkCompletion::Planned(plan)) => self.handle_plan(plan),
            Ok(LinkCompletion::Hints(key, bases)) => shared.scheduler.handle_hints(key, bases),
            Ok(LinkCompletion::Listed(pages)) => self.offerer.handle_pages(pages),
            Ok(LinkCompletion::Rebuilt(repository, roots)) => {
                self.offerer.handle_rebuilt(repository, roots)
            }
            Ok(LinkCompletion::Fetching(_)) => _ = self.server.handle_read(Vec::new()),
            Ok(LinkCompletion::Read(blocks, error)) => {
                self.storage_error = error.or(self.storage_error.take());
                if self.server.handle_read(blocks) {
                    shared.scheduler.writer.check_damage();
                }
            }
        }
    }

    /// Returns whether this link offers roots to `remote`.
    pub fn offers_to(&self, remote: &PeerKey) -> bool {
        self.peer == *remote && self.makes_offers()
    }

    fn makes_offers(&self) -> bool {
        !matches!(self.kind, LinkKind::Inbound { .. })
    }

    fn start_job(
        &mut self,
        shared: &mut Shared,
        work: impl FnOnce(job::JobContext<'_>) -> Result<LinkCompletion, BlockStorageError>
        + Send
        + 'static,
    ) {
        self.running_job_count += 1;
        shared.jobs.push_back(Job::for_link(self.id, work));
    }

    /// Starts a job whose answer may acknowledge or decline roots of `repository`.
    fn start_lookup(
        &mut self,
        shared: &mut Shared,
        repository: RepositoryId,
        work: impl FnOnce(job::JobContext<'_>) -> Result<LinkCompletion, BlockStorageError>
        + Send
        + 'static,
    ) {
        let loss_count = self.count_losses(&repository);
        self.start_job(shared, move |context| {
            Ok(LinkCompletion::Lookup(
                repository,
                loss_count,
                Box::new(work(context)?),
            ))
        });
    }

    fn count_losses(&self, repository: &RepositoryId) -> u64 {
        self.loss_counts.get(repository).copied().unwrap_or(0)
    }

    fn load_remote(&mut self, shared: &mut Shared) {
        self.phase = Phase::Loading;
        let peer = self.peer;
        self.start_job(shared, move |context| {
            context
                .storage
                .load_remote(&peer)
                .map(LinkCompletion::Remote)
        });
    }

    fn handle_remote(&mut self, record: RemoteRecord, shared: &mut Shared) {
        shared.scheduler.load_ban(self.id, record.ban);
        self.revision = record.revision;
        match record.revision.filter(|_| self.makes_offers()) {
            Some(revision) => {
                self.phase = Phase::Checking;
                self.outbox.push_back(Message::Check {
                    cursor: revision.cursor,
                    loss_cursor: record.loss_cursor,
                });
            }
            None => self.mark_ready(shared),
        }
    }

    fn mark_ready(&mut self, shared: &mut Shared) {
        self.phase = Phase::Ready;
        for (repository, roots, revision) in std::mem::take(&mut self.unchecked_acknowledgements) {
            let result = self.store_acknowledgements(repository, roots, revision, true, shared);
            self.error = self.error.take().or(result.err());
            self.awaited_write_count = shared.scheduler.writer.get_target_count();
        }
        for repository in self.granted.clone() {
            self.start_repository(repository, shared);
        }
        for repository in self.offerer.list_probed_repositories() {
            self.start_probe(repository);
        }
    }

    fn start_repository(&mut self, repository: RepositoryId, shared: &mut Shared) {
        if self.makes_offers() {
            self.offerer.retry_refused(repository);
            self.offerer.mark_changed(repository);
        }
        if self.makes_offers() || shared.mode == PartyKind::Device {
            shared.scheduler.add_repository_source(self.id, repository);
        }
    }
}
