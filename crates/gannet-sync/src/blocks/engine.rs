//! Routes messages, job outcomes and timeouts to the links and the scheduler.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    time::Duration,
};

use gannet_core::{
    BlockId, PeerKey, RepositoryId,
    transfer::{BlockStorageError, StoreRevision},
};

use super::{
    DetachedBlock, HashedBlock, Job, LinkError, LinkId, LinkKind, LinkReport, OfferResult, Outcome,
    PartyKind, Progress, SelectNewRoots, SentRoot, StreamBudget, UplinkEvent,
    job::{Completion, Inspections},
    limits::RETRY_INTERVAL,
    link::{Link, Shared},
    message::Message,
    scheduler::Scheduler,
    writer::WriteResult,
};

/// An upload to one relay holds back the same upload to another only while that connection has
/// been active within this time.
const UPLOAD_FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// How often offers that are held back are considered again.
const PARKED_OFFER_INTERVAL: Duration = Duration::from_millis(100);

/// A relay offers streamed roots to its mirrors after this long. Their exchanges have usually brought them by then.
const MIRROR_OFFER_DELAY: Duration = Duration::from_secs(1);

/// Block transfer over all connections of one replica.
///
/// Call [`Self::set_time`] before the other methods. After each input, run the jobs of
/// [`Self::poll_job`], and call [`Self::poll_message`] for each link of [`Self::take_woken_links`]
/// whenever its socket can take more. Methods ignore a link that is detached.
pub struct Engine {
    shared: Shared,
    links: BTreeMap<LinkId, Link>,
    next_link_id: u64,
    grants: BTreeSet<(RepositoryId, LinkId)>,
    /// For each repository that has had a loss, the first link that was attached after the latest.
    losses: BTreeMap<RepositoryId, LinkId>,
    /// The links that may have streams to send once a root of the repository is complete.
    streaming: BTreeSet<(RepositoryId, LinkId)>,
    timers: BTreeSet<(Duration, Timer)>,
    /// The repositories whose fetch has failed within the last [`RETRY_INTERVAL`].
    failed_repositories: BTreeSet<RepositoryId>,
    links_awaiting_write: BTreeSet<LinkId>,
    woken: BTreeSet<LinkId>,
    sent_bytes: u64,
    /// The error of the latest failed write, and the first link that was attached after it.
    write_error: Option<(BlockStorageError, LinkId)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Link(LinkId),
    Retry(RepositoryId),
    RepeatOffers,
}

impl Engine {
    /// Creates an engine with no links. `seed` decides only the order of requests.
    pub fn new(mode: PartyKind, seed: u64) -> Self {
        Self {
            shared: Shared {
                mode,
                scheduler: Scheduler::new(mode, seed),
                jobs: VecDeque::new(),
            },
            links: BTreeMap::new(),
            next_link_id: 0,
            grants: BTreeSet::new(),
            losses: BTreeMap::new(),
            streaming: BTreeSet::new(),
            timers: BTreeSet::new(),
            failed_repositories: BTreeSet::new(),
            links_awaiting_write: BTreeSet::new(),
            woken: BTreeSet::new(),
            sent_bytes: 0,
            write_error: None,
        }
    }

    /// Returns what limits the requests to all peers together. Without a call of its setters, nothing does.
    pub fn get_request_budget(&mut self) -> &mut super::RequestBudget {
        &mut self.shared.scheduler.budget
    }

    /// Advances the clock to `now`, since the Unix epoch, and handles the timeouts that are due.
    pub fn set_time(&mut self, now: Duration) {
        let now = now.max(self.shared.scheduler.now);
        self.shared.scheduler.now = now;
        while let Some(&(time, timer)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.timers.remove(&(time, timer));
            match timer {
                Timer::Link(id) => self.update_link(id, |link, shared| {
                    link.timer = None;
                    link.offerer.handle_timeout(now);
                    shared.scheduler.handle_timeout(id);
                }),
                Timer::Retry(repository) => {
                    self.failed_repositories.remove(&repository);
                    self.shared.scheduler.restart_wants(repository);
                }
                Timer::RepeatOffers => self.repeat_offers(),
            }
        }
    }

    /// Returns when [`Self::set_time`] must be called next.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.timers.first().map(|(time, _)| *time)
    }

    /// Adds a connection to `peer`. It has access to no repository yet.
    pub fn attach(&mut self, peer: PeerKey, kind: LinkKind) -> LinkId {
        let id = LinkId(self.next_link_id);
        self.next_link_id += 1;
        self.links
            .insert(id, Link::new(id, peer, kind, &mut self.shared));
        self.update_link(id, |_, _| {});
        id
    }

    /// Removes a connection. Its requests go to other sources, and its partial block is stored.
    pub fn detach(&mut self, id: LinkId) {
        let Some(link) = self.links.remove(&id) else {
            return;
        };
        for repository in link.list_streaming_repositories() {
            self.streaming.remove(&(repository, id));
        }
        for repository in link.granted {
            self.grants.remove(&(repository, id));
        }
        if let Some(time) = link.timer {
            self.timers.remove(&(time, Timer::Link(id)));
        }
        self.shared.scheduler.remove_source(id);
        self.apply_effects();
    }

    /// Exchanges the blocks of `repository` with a peer that the session has authorized. A repeated
    /// call looks for new wants and new roots to offer.
    pub fn grant(&mut self, id: LinkId, repository: RepositoryId) {
        if self.links.contains_key(&id) {
            // The peer's `Check` may have preceded a loss, of which only granted links were told.
            let has_missed_loss = self.grants.insert((repository, id))
                && (self.losses.get(&repository)).is_some_and(|next_id| id < *next_id);
            self.update_link(id, |link, shared| {
                if has_missed_loss {
                    link.notify_loss(repository);
                }
                link.grant(repository, shared)
            });
        }
    }

    /// Asks a peer that answers `ShortOffer` which unacknowledged roots of `repository` it holds,
    /// and transfers no block. The session has authorized this replica. A repeated call asks about new roots.
    pub fn probe_roots(&mut self, id: LinkId, repository: RepositoryId) {
        self.update_link(id, |link, _| link.probe_roots(repository));
    }

    /// Makes requests to relays wait for [`Self::grant_uplink`].
    pub fn share_uplink(&mut self) {
        self.shared.scheduler.uplink_events.get_or_insert_default();
    }

    /// Returns the events since the last call, if the uplink is shared.
    pub fn take_uplink_events(&mut self) -> Vec<(RepositoryId, BlockId, UplinkEvent)> {
        let events = self.shared.scheduler.uplink_events.as_mut();
        events.map(std::mem::take).unwrap_or_default()
    }

    /// Lets relays supply `root`, unless a neighbor turns out to hold it.
    pub fn grant_uplink(&mut self, repository: RepositoryId, root: BlockId) {
        self.shared.scheduler.grant_uplink((repository, root));
        self.apply_effects();
    }

    /// Cancels the requests to relays for `root`, until the next [`Self::grant_uplink`].
    pub fn revoke_uplink(&mut self, repository: RepositoryId, root: BlockId) {
        self.shared.scheduler.revoke_uplink((repository, root));
        self.apply_effects();
    }

    /// Prefers a link to every relay, because it does not cross the uplink.
    pub fn mark_neighbor(&mut self, id: LinkId) {
        self.update_link(id, |_, shared| shared.scheduler.mark_neighbor(id));
    }

    /// Accepts offers of `roots` from a peer that has no other access to `repository`.
    pub fn permit_uploads(
        &mut self,
        id: LinkId,
        repository: RepositoryId,
        roots: BTreeSet<BlockId>,
    ) {
        self.update_link(id, |link, _| {
            link.uploadable_roots.insert(repository, roots);
            link.notify_change(repository);
        });
    }

    /// Ends a peer's access to `repository`, including its unanswered requests.
    pub fn revoke(&mut self, id: LinkId, repository: RepositoryId) {
        self.grants.remove(&(repository, id));
        self.update_link(id, |link, shared| link.revoke(repository, shared));
    }

    /// Streams the small blocks of `roots`, which the operations that the session has just sent name.
    /// Those of an incomplete root follow when it is complete.
    pub fn stream_roots(
        &mut self,
        id: LinkId,
        repository: RepositoryId,
        mut roots: Vec<SentRoot>,
        mut budget: StreamBudget,
        select_new: SelectNewRoots,
    ) {
        // A device offers superseded versions after its exchange, since session messages cannot overtake a sent stream.
        budget.includes_superseded &= self.shared.mode == PartyKind::Relay;
        // A device uploads a root to one relay at a time.
        let is_at_relay = (self.links.get(&id)).is_some_and(|link| link.kind == LinkKind::Relay);
        if self.shared.mode == PartyKind::Device && is_at_relay {
            roots.retain(|root| !self.is_offered_to_relay(repository, root.id));
        }
        self.streaming.insert((repository, id));
        self.update_link(id, |link, _| {
            link.queue_stream(repository, roots, budget, select_new)
        });
    }

    /// Lets a peer stream the blocks of `ids`, which verified operations from it name. The session
    /// has authorized it for `repository`.
    pub fn accept_streams(&mut self, id: LinkId, repository: RepositoryId, ids: Vec<BlockId>) {
        let Some(link) = self.links.get(&id) else {
            return;
        };
        if matches!(link.kind, LinkKind::Inbound { .. }) && !link.granted.contains(&repository) {
            self.grant(id, repository);
        }
        self.update_link(id, |_, shared| {
            shared.scheduler.name_roots(id, repository, ids)
        });
    }

    /// Records that a peer answers `ShortOffer`.
    pub fn enable_short_offers(&mut self, id: LinkId) {
        self.update_link(id, |link, _| link.offerer.can_shorten = true);
    }

    /// Records that a peer ignores classes, `Reclassify` and `Watch`, as release 0.4.0 does.
    pub fn disable_classes(&mut self, id: LinkId) {
        self.update_link(id, |link, shared| {
            link.offerer.ignores_classes = true;
            shared.scheduler.disable_watches(id);
        });
    }

    /// Restricts a new link to the classes that [can spend a budget's reserve](gannet_core::TransferClass::can_spend_reserve).
    pub fn restrict_to_reserve(&mut self, id: LinkId) {
        self.update_link(id, |link, shared| {
            link.offerer.is_reserved = true;
            shared.scheduler.restrict_to_reserve(id);
        });
    }

    /// Returns whether blocks that follow received operations of `repository` are not durable yet.
    pub fn is_receiving(&self, repository: &RepositoryId) -> bool {
        self.shared.scheduler.is_receiving(repository)
    }

    /// Pauses or resumes the search for new roots to offer, which would overtake those that an exchange streams.
    pub fn set_offers_paused(&mut self, id: LinkId, repository: RepositoryId, is_paused: bool) {
        self.update_link(id, |link, _| link.offerer.set_paused(repository, is_paused));
    }

    /// Offers again what the peer has not acknowledged. It may have gained released roots from another device.
    pub fn restart_offers(&mut self, id: LinkId) {
        self.update_link(id, |link, _| link.offerer.restart_all());
    }

    /// As [`Self::set_offers_paused`], for every repository.
    pub fn set_offers_deferred(&mut self, id: LinkId, is_deferred: bool) {
        self.update_link(id, |link, _| link.offerer.is_deferred = is_deferred);
    }

    /// Returns the state of a link's upload.
    pub fn get_upload_state(&self, id: LinkId) -> super::UploadState {
        (self.links.get(&id)).map_or_else(Default::default, Link::get_upload_state)
    }

    /// Stops or resumes the answers to the peer's requests, except while work of this link is unanswered.
    pub fn set_upload_yielded(&mut self, id: LinkId, is_yielded: bool) {
        self.update_link(id, |link, _| link.server.is_yielded = is_yielded);
    }

    /// Asks the peer to pause, or to resume, sending the blocks of its offers.
    pub fn set_upload_paused(&mut self, id: LinkId, is_paused: bool) {
        self.update_link(id, |link, _| link.should_pause_peer = is_paused);
    }

    /// Picks up the wants, complete roots and classes that others have written to storage.
    pub fn refresh(&mut self, repository: RepositoryId) {
        if self.shared.mode == PartyKind::Device {
            for id in Vec::from_iter(self.links.keys().copied()) {
                self.update_link(id, |link, _| link.offerer.mark_classes_stale(repository));
            }
        }
        self.shared.scheduler.restart_wants(repository);
        self.announce_change(repository, true, None);
    }

    /// Picks up damage that others have found in storage, and has the lost roots fetched again.
    pub fn check_damage(&mut self) {
        self.shared.scheduler.writer.check_damage();
    }

    /// Handles one message of a peer. After an error, the caller detaches the link.
    pub fn handle_message(&mut self, id: LinkId, message: Message) -> Result<(), LinkError> {
        self.handle_hashed_message(id, message, None)
    }

    /// If `message` ends a long block, returns that block to be hashed without the engine. The link's next input must
    /// then be [`Self::handle_hashed_message`]. If the request or the link ends first, the unsaved pieces are lost.
    pub fn detach_block(&mut self, id: LinkId, message: &Message) -> Option<DetachedBlock> {
        self.shared.scheduler.detach_block(id, message)
    }

    /// As [`Self::handle_message`], with the block that was [detached](Self::detach_block) for `message`.
    pub fn handle_hashed_message(
        &mut self,
        id: LinkId,
        message: Message,
        hashed: Option<HashedBlock>,
    ) -> Result<(), LinkError> {
        let mut result = Ok(());
        self.note_activity(id);
        self.update_link(id, |link, shared| {
            link.settle_balances(&shared.scheduler);
            link.received_balance
                .count_message(&message, link.active_at);
            result = link.handle_message(message, hashed, shared);
        });
        result
    }

    /// Returns the next message for a peer. After an error, the caller detaches the link.
    pub fn poll_message(&mut self, id: LinkId) -> Result<Option<Message>, LinkError> {
        self.poll_link(id, true)
    }

    /// As [`Self::poll_message`], without [content](Message::is_content). The result may overtake content that was polled earlier.
    pub fn poll_control_message(&mut self, id: LinkId) -> Result<Option<Message>, LinkError> {
        self.poll_link(id, false)
    }

    fn poll_link(
        &mut self,
        id: LinkId,
        includes_content: bool,
    ) -> Result<Option<Message>, LinkError> {
        let Some(link) = self.links.get_mut(&id) else {
            return Ok(None);
        };
        if let Some(error) = &link.error {
            return Err(error.clone());
        }
        let scheduler = &mut self.shared.scheduler;
        scheduler.note_writable(id);
        let mut message = (link.poll_answer())
            .or_else(|| scheduler.poll_chain_query(id))
            .or_else(|| scheduler.poll_request(id))
            .or_else(|| scheduler.poll_query(id))
            .or_else(|| scheduler.poll_watch(id))
            .or_else(|| link.poll_arrival(scheduler));
        if message.is_none() && includes_content {
            message = (link.poll_stream())
                .or_else(|| self.poll_offer(id))
                .or_else(|| self.links.get_mut(&id)?.poll_data());
        }
        if message.is_some() {
            self.note_activity(id);
        }
        self.update_link(id, |link, _| {
            if let Some(message) = &message {
                link.sent_balance.count_message(message);
            }
        });
        if let Some(Message::Data { piece, .. } | Message::StreamData { piece }) = &message {
            self.sent_bytes += piece.len() as u64;
        }
        self.woken.remove(&id);
        Ok(message)
    }

    /// Returns the links for which [`Self::poll_message`] may have something new.
    pub fn take_woken_links(&mut self) -> BTreeSet<LinkId> {
        std::mem::take(&mut self.woken)
    }

    /// Returns the repositories that have gained a complete root, or whose stream has ended, since the last call.
    pub fn take_completed_repositories(&mut self) -> BTreeSet<RepositoryId> {
        std::mem::take(&mut self.shared.scheduler.completed)
    }

    /// Returns the next storage job. Its outcome must be handled even if its link is detached.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.shared
            .scheduler
            .poll_job()
            .or_else(|| self.shared.jobs.pop_front())
    }

    /// Handles the result of a job.
    pub fn handle_outcome(&mut self, outcome: Outcome) {
        match outcome.0 {
            Completion::Link(id, completion) => self.update_link(id, |link, shared| {
                link.handle_completion(completion, shared)
            }),
            Completion::Wants(repository, page) => {
                let page = self.check_read(repository, page);
                self.shared.scheduler.handle_want_page(repository, page);
            }
            Completion::Inspected(repository, results) => {
                let Inspections { results, quotas } =
                    self.check_read(repository, results).unwrap_or_default();
                for (quota, usage, offer_result) in quotas {
                    (self.shared.scheduler).refuse_over_quota(
                        repository,
                        &results,
                        quota,
                        usage,
                        offer_result,
                    );
                }
                self.shared.scheduler.handle_inspection(repository, results);
            }
            Completion::Written(result) => self.handle_written(result),
        }
        self.apply_effects();
    }

    /// Returns whether the caller should stop reading from a link until a write has finished.
    pub fn is_congested(&self, id: LinkId) -> bool {
        self.links.contains_key(&id) && self.shared.scheduler.is_congested(id)
    }

    /// Returns whether a permit of the [request budget](Self::get_request_budget) would be of use to others much later if `id` took it.
    pub fn is_slow_to_return_permit(&self, id: LinkId) -> bool {
        self.shared.scheduler.is_slow_to_return_permit(id)
    }

    /// Returns whether everything received is durable, or has failed to be.
    pub fn is_flushed(&self) -> bool {
        self.shared.scheduler.writer.is_idle()
    }

    /// Returns the number of finished writes.
    pub fn get_finished_write_count(&self) -> u64 {
        self.shared.scheduler.writer.get_finished_count()
    }

    /// Returns the [`Self::get_finished_write_count`] at which everything received so far is written.
    pub fn get_target_write_count(&self) -> u64 {
        self.shared.scheduler.writer.get_target_count()
    }

    /// Returns whether closing a link now would delay no transfer.
    pub fn is_finished(&self, id: LinkId) -> bool {
        (self.links.get(&id))
            .is_none_or(|link| link.is_idle() && !self.shared.scheduler.is_busy(id))
    }

    /// Returns whether a link is finished and all results are durable.
    pub fn is_settled(&self, id: LinkId) -> bool {
        self.is_flushed() && self.is_finished(id)
    }

    /// Returns whether a link has sent, and this replica has fetched, all content of the classes 0 to 2. The
    /// results may not be durable yet.
    pub fn has_transferred_work(&self, id: LinkId) -> bool {
        (self.links.get(&id))
            .is_some_and(|link| link.has_sent_work() && self.shared.scheduler.has_fetched_work(id))
    }

    /// Returns when a link last sent or received a message, or `None` unless it waits for its peer.
    pub fn get_last_activity(&self, id: LinkId) -> Option<Duration> {
        let link = self.links.get(&id)?;
        (link.awaits_peer() || self.shared.scheduler.awaits_source(id)).then_some(link.active_at)
    }

    /// Returns what happened on a link so far.
    pub fn get_report(&self, id: LinkId) -> Option<LinkReport> {
        let link = self.links.get(&id)?;
        let (refused_root_count, refusal) = link.offerer.summarize_refusals();
        let write_error = (self.write_error.as_ref()).filter(|(_, next_id)| id < *next_id);
        let mut report = LinkReport {
            sent_bytes: link.server.sent_bytes,
            refused_root_count,
            refusal,
            over_quota_repositories: link
                .offerer
                .list_refused_repositories(OfferResult::QuotaExceeded),
            unstored_repositories: link
                .offerer
                .list_refused_repositories(OfferResult::StorageFailed),
            storage_error: write_error
                .map(|(error, _)| error)
                .or(link.storage_error.as_ref())
                .cloned(),
            has_reported_loss: link.has_reported_loss,
            awaits_budget: link.offerer.awaits_budget(),
            ..LinkReport::default()
        };
        self.shared.scheduler.fill_report(id, &mut report);
        Some(report)
    }

    /// Returns [`Self::get_progress`] without the flows, the sources and the offered bytes, which take a pass over every link.
    pub fn get_totals(&self) -> Progress {
        Progress {
            sent_bytes: self.sent_bytes,
            ..self.shared.scheduler.get_totals()
        }
    }

    /// Returns the state of all transfers.
    pub fn get_progress(&self) -> Progress {
        let links = self.links.values();
        let has_relay = links.clone().any(|link| link.kind == LinkKind::Relay);
        let now = self.shared.scheduler.now;
        let mut upload = super::Flow {
            age: now,
            ..Default::default()
        };
        for link in links
            .clone()
            .filter(|link| !has_relay || link.kind == LinkKind::Relay)
        {
            link.add_upload(&mut upload, now);
        }
        let mut progress = self.shared.scheduler.get_progress();
        progress.download.age = now
            - links
                .clone()
                .map(|link| link.received_balance.arrived_at)
                .max()
                .unwrap_or(now);
        Progress {
            upload,
            sent_bytes: self.sent_bytes,
            offered_bytes: links
                .flat_map(|link| <[_; 2]>::from(link.offerer.sum_offered_bytes()))
                .fold(0, u64::saturating_add),
            ..progress
        }
    }

    /// Changes one link, then starts its jobs and sets its timer.
    fn update_link(&mut self, id: LinkId, change: impl FnOnce(&mut Link, &mut Shared)) {
        let Some(link) = self.links.get_mut(&id) else {
            return;
        };
        change(link, &mut self.shared);
        link.settle_balances(&self.shared.scheduler);
        link.start_jobs(&mut self.shared);
        if link.awaits_write(&self.shared) || self.shared.scheduler.has_unwritten_versions(id) {
            self.links_awaiting_write.insert(id);
        }
        self.wake_link(id);
        self.apply_effects();
    }

    /// Has a link polled, and brings its timer forward if that is due.
    fn wake_link(&mut self, id: LinkId) {
        let Some(link) = self.links.get_mut(&id) else {
            return;
        };
        let scheduler = &self.shared.scheduler;
        let parked_timeout = link
            .offerer
            .has_parked()
            .then_some(scheduler.now + PARKED_OFFER_INTERVAL);
        let timeouts = [
            scheduler.get_next_timeout(id),
            link.offerer.get_retry_time(),
            parked_timeout,
            link.timer,
        ];
        let timer = timeouts.into_iter().flatten().min();
        if timer != link.timer {
            if let Some(time) = link.timer {
                self.timers.remove(&(time, Timer::Link(id)));
            }
            self.timers
                .extend(timer.map(|time| (time, Timer::Link(id))));
            link.timer = timer;
        }
        self.woken.insert(id);
    }

    /// Delivers what the scheduler has produced for other links.
    fn apply_effects(&mut self) {
        let refusals = std::mem::take(&mut self.shared.scheduler.refusals);
        self.send_receipts(refusals, None);
        for (id, repository) in std::mem::take(&mut self.shared.scheduler.failed_holders) {
            self.update_link(id, |link, shared| link.handle_loss(repository, shared));
        }
        for id in std::mem::take(&mut self.shared.scheduler.woken) {
            self.wake_link(id);
        }
    }

    fn send_receipts(
        &mut self,
        receipts: Vec<(LinkId, RepositoryId, OfferResult, BlockId)>,
        revision: Option<StoreRevision>,
    ) {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (id, repository, offer_result, root) in receipts {
            groups
                .entry((id, repository, offer_result))
                .or_default()
                .push(root);
        }
        for ((id, repository, offer_result), roots) in groups {
            self.shared
                .scheduler
                .count_refusals(offer_result, roots.len());
            if let Some(link) = self.links.get_mut(&id) {
                link.send_receipts(repository, offer_result, revision, &roots);
                self.woken.insert(id);
            }
        }
    }

    /// Returns the next offer of a link. A device offers a root to one relay at a time, so that a
    /// mirror of that relay can fetch it from there instead.
    fn poll_offer(&mut self, id: LinkId) -> Option<Message> {
        let link = self
            .links
            .get_mut(&id)
            .filter(|link| link.offerer.has_message() && !link.is_planning())?;
        if self.shared.mode == PartyKind::Relay || link.kind != LinkKind::Relay {
            return link.offerer.poll_message(|_, _| false);
        }
        let mut offerer = std::mem::take(&mut link.offerer);
        let message =
            offerer.poll_message(|repository, root| self.is_offered_to_relay(repository, root));
        // At a site, the relay usually has a root from the leader before the other devices offer it.
        let message = match self.shared.scheduler.has_neighbor() {
            true => message.map(|offer| offerer.shorten_offer(offer)),
            false => message,
        };
        self.links.get_mut(&id)?.offerer = offerer;
        message
    }

    /// Returns whether `id` is an attached link to a relay.
    pub fn is_relay_link(&self, id: LinkId) -> bool {
        (self.links.get(&id)).is_some_and(|link| link.kind == LinkKind::Relay)
    }

    /// Lets other relays be offered what the relay of `id` has not answered, until that link is active again.
    pub fn start_failover(&mut self, id: LinkId) {
        let expiry_time = (self.shared.scheduler.now).saturating_sub(UPLOAD_FAILOVER_TIMEOUT);
        if let Some(link) = self.links.get_mut(&id) {
            link.active_at = link.active_at.min(expiry_time);
        }
    }

    /// Records a message on a link. A relay that was inactive loses the offers that have failed over to another,
    /// since both would otherwise fetch them.
    fn note_activity(&mut self, id: LinkId) {
        let now = self.shared.scheduler.now;
        let Some(link) = self.links.get_mut(&id) else {
            return;
        };
        let previous_time = std::mem::replace(&mut link.active_at, now);
        if self.shared.mode == PartyKind::Device
            && link.kind == LinkKind::Relay
            && now >= previous_time + UPLOAD_FAILOVER_TIMEOUT
        {
            let mut offerer = std::mem::take(&mut link.offerer);
            offerer.withdraw_offers(|repository, root| self.is_offered_to_relay(repository, root));
            self.update_link(id, |link, _| link.offerer = offerer);
        }
    }

    /// Returns whether a relay that is known to work has an unanswered offer of `root`.
    fn is_offered_to_relay(&self, repository: RepositoryId, root: BlockId) -> bool {
        self.links.values().any(|link| {
            // Without a grant, a relay has only had a first flight, and it may be down.
            link.kind == LinkKind::Relay
                && link.granted.contains(&repository)
                && self.shared.scheduler.now < link.active_at + UPLOAD_FAILOVER_TIMEOUT
                && link.offerer.is_outstanding(repository, root)
        })
    }

    fn list_granted_links(&self, repository: RepositoryId) -> Vec<LinkId> {
        let range = (repository, LinkId(0))..=(repository, LinkId(u64::MAX));
        self.grants.range(range).map(|(_, id)| *id).collect()
    }

    fn announce_change(
        &mut self,
        repository: RepositoryId,
        has_new_roots: bool,
        offer_time: Option<Duration>,
    ) {
        let range = (repository, LinkId(0))..=(repository, LinkId(u64::MAX));
        let streaming = self.streaming.extract_if(range, |_| has_new_roots);
        let streaming = Vec::from_iter(streaming.map(|(_, id)| id));
        for id in streaming {
            if (self.links.get(&id)).is_some_and(|link| link.has_unsent_roots(&repository)) {
                self.streaming.insert((repository, id));
                self.update_link(id, |link, _| link.retry_stream(repository));
            }
        }
        for id in self.list_granted_links(repository) {
            if self.links[&id].follows_changes(repository, has_new_roots) {
                self.update_link(id, |link, _| {
                    link.notify_change(repository);
                    if has_new_roots {
                        link.notify_roots(repository, offer_time);
                    }
                });
            }
        }
    }

    fn handle_written(&mut self, result: WriteResult) {
        self.shared.scheduler.writer.striped_batch_bytes = result.striped_batch_bytes;
        self.shared.scheduler.finish_write(result.error.is_none());
        let mut changed: BTreeMap<_, _> = result
            .repositories
            .keys()
            .map(|repository| (*repository, false))
            .collect();
        let mut failures: BTreeMap<_, _> = (result.repositories.into_iter())
            .filter_map(|(repository, offer_result)| Some((repository, offer_result?)))
            .collect();
        let (mut receipts, mut held, mut fetched) = (Vec::new(), HashSet::new(), HashSet::new());
        for (mut root, offer_result) in result.roots {
            let key = (root.repository, root.id);
            if offer_result == OfferResult::Held {
                held.insert(key);
                changed.insert(root.repository, true);
                self.shared.scheduler.completed.insert(root.repository);
            }
            if root.is_streamed() {
                let scheduler = &mut self.shared.scheduler;
                match (offer_result == OfferResult::Held).then(|| scheduler.finish_root(&key)) {
                    Some(Some(offerers)) => root.offerers = offerers,
                    _ => continue,
                }
            } else {
                fetched.insert(root.repository);
            }
            receipts.extend(
                root.offerers
                    .iter()
                    .map(|id| (*id, root.repository, offer_result, root.id)),
            );
            let event = if offer_result == OfferResult::Held {
                UplinkEvent::Stored
            } else {
                UplinkEvent::Dropped
            };
            (self.shared.scheduler).report_uplink_event((root.repository, root.id), event);
            if offer_result != OfferResult::Held {
                failures.entry(root.repository).or_insert(offer_result);
            }
        }
        // After the receipts, `Invalidate` would expire them when their receiver has already settled.
        if let Some(repository) = result.reconciled {
            self.check_damage();
            self.losses.insert(repository, LinkId(self.next_link_id));
            self.shared.scheduler.restart_wants(repository);
            for id in self.list_granted_links(repository) {
                self.update_link(id, |link, _| link.notify_loss(repository));
            }
        }
        self.send_receipts(receipts, result.revision);
        if let Some(error) = &result.error {
            // The write may have held acknowledgements of any link.
            self.write_error = Some((error.clone(), LinkId(self.next_link_id)));
        }
        // The first retry is immediate, and the timer covers each failure until it fires.
        if result.has_lost_acknowledgements
            && (self.timers.iter()).all(|(_, timer)| *timer != Timer::RepeatOffers)
        {
            let time = self.shared.scheduler.now + RETRY_INTERVAL;
            self.timers.insert((time, Timer::RepeatOffers));
            self.repeat_offers();
        }
        for (repository, offer_result) in failures {
            self.fail_repository(repository, offer_result);
        }
        for (repository, has_new_roots) in changed {
            let is_postponed =
                self.shared.mode == PartyKind::Relay && !fetched.contains(&repository);
            let offer_time = is_postponed.then_some(self.shared.scheduler.now + MIRROR_OFFER_DELAY);
            self.announce_change(repository, has_new_roots, offer_time);
        }
        for remote in result.expired_remotes {
            // Only the newest link offers again, since two incarnations would expire each other's answers without end.
            if let Some((&id, _)) = self.links.iter().rfind(|(_, link)| link.offers_to(&remote)) {
                self.restart_offers(id);
            }
        }
        for id in std::mem::take(&mut self.links_awaiting_write) {
            self.update_link(id, |link, shared| {
                let receipts = shared.scheduler.answer_versions(id, &held, result.revision);
                link.outbox.extend(receipts);
            });
        }
    }

    /// Writes the invalidations of failed writes, and then offers each root that has no stored acknowledgement.
    fn repeat_offers(&mut self) {
        self.check_damage();
        for id in Vec::from_iter(self.links.keys().copied()) {
            self.update_link(id, Link::restart_offers_after_write);
        }
    }

    /// Fetches the wants of `repository` again after [`RETRY_INTERVAL`]. `Deferred` means that a
    /// block was lost during the fetch: then the other roots continue, and the first retry is immediate.
    fn fail_repository(&mut self, repository: RepositoryId, offer_result: OfferResult) {
        let is_first = self.failed_repositories.insert(repository);
        if is_first {
            self.timers.insert((
                self.shared.scheduler.now + RETRY_INTERVAL,
                Timer::Retry(repository),
            ));
        }
        if offer_result != OfferResult::Deferred {
            self.shared
                .scheduler
                .abandon_repository(repository, offer_result);
        } else if is_first {
            self.shared.scheduler.restart_wants(repository);
        }
    }

    /// Returns the value of a read for `repository`, or fails that repository and tells its links.
    fn check_read<T>(
        &mut self,
        repository: RepositoryId,
        result: Result<T, BlockStorageError>,
    ) -> Option<T> {
        if let Err(error) = &result {
            self.fail_repository(repository, OfferResult::StorageFailed);
            for id in self.list_granted_links(repository) {
                self.update_link(id, |link, _| link.storage_error = Some(error.clone()));
            }
        }
        result.ok()
    }
}
