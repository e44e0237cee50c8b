//! The state of one connection, and the handling of its messages.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use gannet_core::{
    BlockId, PeerKey, RepositoryId,
    transfer::{LossTag, RemoteRecord, Stamp, StorageError, TransferUpdate, compute_loss_tag},
};

use super::{
    LinkError, LinkId, Mode, PeerKind, Verdict,
    job::{self, Job, Judgement, LinkCompletion},
    limits::{MAX_INTERESTS, MAX_MESSAGE_ENTRIES, MAX_OUTSTANDING_OFFERS, MAX_OUTSTANDING_QUERIES},
    message::{Holding, Message},
    offers::{self, Offerer},
    scheduler::Scheduler,
    server::Server,
};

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
    pub mode: Mode,
    pub scheduler: Scheduler,
    pub jobs: VecDeque<Job>,
}

/// One connection.
pub(super) struct Link {
    id: LinkId,
    peer: PeerKey,
    pub kind: PeerKind,
    phase: Phase,
    pub granted: BTreeSet<RepositoryId>,
    /// The repositories for which the peer gets `Changed` at the next change.
    interests: BTreeSet<RepositoryId>,
    outbox: VecDeque<Message>,
    pub server: Server,
    pub offerer: Offerer,
    /// Offers are not listed until the writer has finished this many writes, which drop lapsed acknowledgements.
    awaited_write_count: u64,
    stamp: Option<Stamp>,
    /// The incarnation of the stamps that the peer has sent on this connection.
    incarnation: Option<u64>,
    has_checked: bool,
    next_query_number: u64,
    unanswered_query_count: usize,
    unanswered_offer_count: usize,
    running_job_count: usize,
    pub active_at: Duration,
    pub timer: Option<Duration>,
    pub error: Option<LinkError>,
    pub storage_error: Option<StorageError>,
}

impl Link {
    pub fn new(id: LinkId, peer: PeerKey, kind: PeerKind, shared: &mut Shared) -> Self {
        shared
            .scheduler
            .add_source(id, peer, kind == PeerKind::Relay);
        let mut link = Self {
            id,
            peer,
            kind,
            phase: Phase::Dormant,
            granted: BTreeSet::new(),
            interests: BTreeSet::new(),
            outbox: VecDeque::new(),
            server: Server::default(),
            offerer: Offerer::default(),
            awaited_write_count: 0,
            stamp: None,
            incarnation: None,
            has_checked: false,
            next_query_number: 0,
            unanswered_query_count: 0,
            unanswered_offer_count: 0,
            running_job_count: 0,
            active_at: shared.scheduler.now,
            timer: None,
            error: None,
            storage_error: None,
        };
        if shared.mode == Mode::Relay && kind == PeerKind::Relay {
            link.outbox.push_back(Message::Subscribe);
        }
        if shared.mode == Mode::Device || link.makes_offers() {
            link.load_remote(shared);
        }
        link
    }

    pub fn grant(&mut self, repository: RepositoryId, shared: &mut Shared) {
        self.granted.insert(repository);
        self.notify_change(repository);
        if self.phase == Phase::Ready {
            self.start_repository(repository, shared);
        }
    }

    pub fn revoke(&mut self, repository: RepositoryId, shared: &mut Shared) {
        self.granted.remove(&repository);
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

    /// Looks for new roots of `repository` to offer.
    pub fn notify_roots(&mut self, repository: RepositoryId) {
        if self.phase == Phase::Ready && self.makes_offers() {
            self.offerer.mark_changed(repository);
        }
    }

    pub fn notify_loss(&mut self, repository: RepositoryId) {
        self.outbox.push_back(Message::Lapse { repository });
    }

    pub fn send_receipts(
        &mut self,
        repository: RepositoryId,
        verdict: Verdict,
        stamp: Option<Stamp>,
        roots: &[BlockId],
    ) {
        let stamp = stamp.filter(|_| verdict == Verdict::Held);
        for roots in roots.chunks(MAX_MESSAGE_ENTRIES) {
            self.outbox.push_back(Message::Receipt {
                repository,
                verdict,
                stamp,
                roots: roots.to_vec(),
            });
        }
    }

    /// Returns the next answer. Answers go before the link's own questions and before blocks.
    pub fn poll_answer(&mut self) -> Option<Message> {
        let message = self.outbox.pop_front()?;
        match &message {
            Message::Holdings { holdings, .. } => self.unanswered_query_count -= holdings.len(),
            Message::Receipt { roots, .. } => self.unanswered_offer_count -= roots.len(),
            _ => {}
        }
        Some(message)
    }

    /// Starts the read and listing jobs that are due.
    pub fn start_jobs(&mut self, shared: &mut Shared) {
        if let Some((keys, byte_budget)) = self.server.poll_read() {
            self.start_job(shared, move |context| {
                Ok(job::read_blocks(context.storage, &keys, byte_budget))
            });
        }
        if !self.awaits_write(shared)
            && let Some(cursors) = self.offerer.poll_listing()
        {
            let peer = self.peer;
            self.start_job(shared, move |context| {
                job::list_offers(context.storage, &peer, &cursors, offers::PAGE_LENGTH)
                    .map(LinkCompletion::Listed)
            });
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
            && self.server.is_idle()
            && self.offerer.is_idle()
    }

    /// Returns whether the peer must answer or read before the link can become idle.
    pub fn awaits_peer(&self) -> bool {
        self.phase == Phase::Checking
            || !self.outbox.is_empty()
            || !self.server.is_idle()
            || self.offerer.has_outstanding()
    }

    pub fn handle_message(
        &mut self,
        message: Message,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        match message {
            Message::Check { stamp, loss_cursor } if !self.has_checked => {
                self.has_checked = true;
                self.start_job(shared, move |context| {
                    job::check_stamp(context.storage, stamp, loss_cursor)
                        .map(LinkCompletion::Answer)
                });
            }
            Message::Check { .. } => return Err(LinkError::UnexpectedMessage { message: "Check" }),
            Message::Checked { tags, update } if self.phase == Phase::Checking => {
                if update.is_some() || tags.as_ref().is_none_or(|tags| !tags.is_empty()) {
                    self.drop_acknowledgements(
                        tags,
                        update.map(|(_, loss_cursor)| loss_cursor),
                        shared,
                    );
                }
                update
                    .map(|(stamp, _)| self.store_stamp(stamp, shared))
                    .transpose()?;
                self.become_ready(shared);
            }
            Message::Checked { .. } => {
                return Err(LinkError::UnexpectedMessage { message: "Checked" });
            }
            Message::Lapse { repository } => {
                if self.makes_offers() && self.granted.contains(&repository) {
                    self.drop_acknowledgements(
                        Some(vec![compute_loss_tag(&repository)]),
                        None,
                        shared,
                    );
                    if self.phase == Phase::Ready {
                        self.offerer.restart(repository);
                    }
                }
            }
            Message::Subscribe => {
                if shared.mode == Mode::Relay
                    && self.kind == (PeerKind::Inbound { has_token: true })
                    && self.phase == Phase::Dormant
                {
                    self.kind = PeerKind::Relay;
                    shared.scheduler.promote_source(self.id);
                    self.load_remote(shared);
                }
            }
            Message::Query { repository, ids } => self.handle_query(repository, ids, shared)?,
            Message::Holdings {
                query_number,
                stamp,
                holdings,
            } => {
                let (repository, roots) =
                    shared
                        .scheduler
                        .handle_holdings(self.id, query_number, holdings)?;
                self.store_acknowledgements(repository, roots, stamp, true, shared)?;
            }
            Message::Changed { repository } => {
                if self.granted.contains(&repository) {
                    shared.scheduler.handle_changed(self.id, repository);
                    self.offerer.retry_ungranted(repository);
                }
            }
            Message::Offer { repository, roots } => self.handle_offer(repository, roots, shared)?,
            Message::Receipt {
                repository,
                verdict,
                stamp,
                roots,
            } => {
                if !self
                    .offerer
                    .handle_receipt(repository, verdict, &roots, shared.scheduler.now)
                {
                    return Err(LinkError::UnexpectedMessage { message: "Receipt" });
                }
                if matches!(verdict, Verdict::Held | Verdict::Declined) {
                    self.store_acknowledgements(
                        repository,
                        roots,
                        stamp,
                        verdict == Verdict::Held,
                        shared,
                    )?;
                }
            }
            Message::Request {
                repository,
                piece_bytes,
                blocks,
            } => {
                self.server.add_requests(
                    repository,
                    piece_bytes,
                    blocks,
                    self.granted.contains(&repository),
                )?;
            }
            Message::Cancel { request_numbers } => {
                request_numbers
                    .into_iter()
                    .for_each(|number| self.server.cancel_request(number));
            }
            Message::Data { block_bytes, piece } => {
                shared.scheduler.handle_data(self.id, block_bytes, piece)?
            }
            Message::Absent => shared.scheduler.handle_absent(self.id)?,
        }
        Ok(())
    }

    pub fn handle_completion(
        &mut self,
        completion: Result<LinkCompletion, StorageError>,
        shared: &mut Shared,
    ) {
        self.running_job_count -= 1;
        match completion {
            Err(error) => self.error = Some(error.into()),
            Ok(LinkCompletion::Remote(record)) => self.handle_remote(record, shared),
            Ok(LinkCompletion::Answer(message)) => self.outbox.push_back(message),
            Ok(LinkCompletion::Judged(judgement)) => self.handle_judgement(judgement, shared),
            Ok(LinkCompletion::Listed(pages)) => self.offerer.handle_pages(pages),
            Ok(LinkCompletion::Read(blocks, error)) => {
                self.storage_error = error.or(self.storage_error.take());
                if self.server.handle_read(blocks) {
                    shared.scheduler.writer.check_damage();
                }
            }
        }
    }

    fn makes_offers(&self) -> bool {
        !matches!(self.kind, PeerKind::Inbound { .. })
    }

    fn start_job(
        &mut self,
        shared: &mut Shared,
        work: impl FnOnce(job::JobContext<'_>) -> Result<LinkCompletion, StorageError> + Send + 'static,
    ) {
        self.running_job_count += 1;
        shared.jobs.push_back(Job::for_link(self.id, work));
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
        self.stamp = record.stamp;
        match record.stamp.filter(|_| self.makes_offers()) {
            Some(stamp) => {
                self.phase = Phase::Checking;
                self.outbox.push_back(Message::Check {
                    stamp,
                    loss_cursor: record.loss_cursor,
                });
            }
            None => self.become_ready(shared),
        }
    }

    fn become_ready(&mut self, shared: &mut Shared) {
        self.phase = Phase::Ready;
        for repository in self.granted.clone() {
            self.start_repository(repository, shared);
        }
    }

    fn start_repository(&mut self, repository: RepositoryId, shared: &mut Shared) {
        if self.makes_offers() {
            self.offerer.retry_refused(repository);
            self.offerer.mark_changed(repository);
        }
        if self.makes_offers() || shared.mode == Mode::Device {
            shared.scheduler.add_repository_source(self.id, repository);
        }
    }

    fn add_interest(&mut self, repository: RepositoryId) {
        if self.interests.len() < MAX_INTERESTS || self.granted.contains(&repository) {
            self.interests.insert(repository);
        }
    }

    fn handle_query(
        &mut self,
        repository: RepositoryId,
        ids: Vec<BlockId>,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        self.unanswered_query_count += ids.len();
        if self.unanswered_query_count > MAX_OUTSTANDING_QUERIES {
            return Err(LinkError::TooManyOutstanding {
                entries: "query entries",
                limit: MAX_OUTSTANDING_QUERIES,
            });
        }
        let query_number = self.next_query_number;
        self.next_query_number += 1;
        // Registered before storage is read, so that no change falls between the two.
        self.add_interest(repository);
        if self.granted.contains(&repository) {
            self.start_job(shared, move |context| {
                job::answer_query(context.storage, query_number, &repository, &ids)
                    .map(LinkCompletion::Answer)
            });
        } else {
            let holdings = vec![Holding::Absent; ids.len()];
            self.outbox.push_back(Message::Holdings {
                query_number,
                stamp: None,
                holdings,
            });
        }
        Ok(())
    }

    fn handle_offer(
        &mut self,
        repository: RepositoryId,
        roots: Vec<(BlockId, u64)>,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        self.unanswered_offer_count += roots.len();
        if self.unanswered_offer_count > MAX_OUTSTANDING_OFFERS {
            return Err(LinkError::TooManyOutstanding {
                entries: "offers",
                limit: MAX_OUTSTANDING_OFFERS,
            });
        }
        if !self.granted.contains(&repository) {
            self.refuse_ungranted(repository, &roots);
            return Ok(());
        }
        if self.phase == Phase::Dormant {
            self.load_remote(shared);
        }
        let mode = shared.mode;
        self.start_job(shared, move |context| {
            job::judge_offers(context, mode, repository, roots).map(LinkCompletion::Judged)
        });
        Ok(())
    }

    fn refuse_ungranted(&mut self, repository: RepositoryId, offers: &[(BlockId, u64)]) {
        let ids: Vec<_> = offers.iter().map(|(id, _)| *id).collect();
        self.add_interest(repository);
        self.send_receipts(repository, Verdict::NotGranted, None, &ids);
    }

    fn handle_judgement(&mut self, judgement: Judgement, shared: &mut Shared) {
        let Judgement {
            repository,
            accepted,
            answered,
            stamp,
        } = judgement;
        for (verdict, roots) in answered {
            shared.scheduler.count_refusals(verdict, roots.len());
            self.send_receipts(repository, verdict, stamp, &roots);
        }
        if self.granted.contains(&repository) {
            shared
                .scheduler
                .accept_offers(self.id, repository, accepted);
        } else {
            self.refuse_ungranted(repository, &accepted);
        }
    }

    fn store_acknowledgements(
        &mut self,
        repository: RepositoryId,
        roots: Vec<BlockId>,
        stamp: Option<Stamp>,
        is_held: bool,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        // Only a link that has checked the stored stamp may replace it.
        if roots.is_empty() || !self.makes_offers() || self.phase != Phase::Ready {
            return Ok(());
        }
        if is_held {
            let stamp = stamp.ok_or(LinkError::UnexpectedMessage {
                message: "acknowledgement without a stamp",
            })?;
            self.store_stamp(stamp, shared)?;
        }
        let update = TransferUpdate::Acknowledge {
            remote: self.peer,
            repository,
            roots,
            is_held,
        };
        shared.scheduler.writer.add_update(update);
        Ok(())
    }

    fn store_stamp(&mut self, stamp: Stamp, shared: &mut Shared) -> Result<(), LinkError> {
        // Otherwise a real stamp could replace a false one and vouch for its acknowledgements.
        if *self.incarnation.get_or_insert(stamp.incarnation) != stamp.incarnation {
            return Err(LinkError::UnexpectedMessage {
                message: "stamp of a second incarnation",
            });
        }
        let checked = self.stamp.replace(stamp);
        shared.scheduler.writer.add_update(TransferUpdate::Stamp {
            remote: self.peer,
            stamp,
            checked,
        });
        Ok(())
    }

    fn drop_acknowledgements(
        &mut self,
        tags: Option<Vec<LossTag>>,
        loss_cursor: Option<u64>,
        shared: &mut Shared,
    ) {
        let writer = &mut shared.scheduler.writer;
        writer.add_update(TransferUpdate::Lapse {
            remote: self.peer,
            tags,
            loss_cursor,
        });
        self.awaited_write_count = writer.get_target_count();
    }
}
