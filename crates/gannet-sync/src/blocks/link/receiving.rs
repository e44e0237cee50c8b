//! Handles the messages of a peer.

use std::collections::BTreeMap;

use gannet_core::{
    BlockId, RepositoryId, TransferClass,
    transfer::{LossTag, RootCursor, StoreRevision, TransferUpdate, compute_loss_tag},
};

use super::{Link, Phase, Shared};
use crate::blocks::{
    BlockKey, HashedBlock, LinkError, LinkKind, OfferResult, PartyKind,
    job::{self, LinkCompletion, OfferResults, OfferTerms},
    limits::{
        MAX_CHAIN_LOOKUPS, MAX_COMPLETIONS, MAX_INTERESTS, MAX_OUTSTANDING_OFFERS,
        MAX_OUTSTANDING_QUERIES, WATCH_ENTRY_COUNT,
    },
    message::{Holding, Message},
    offers::INITIAL_WINDOW,
    plan::{SizedIds, list_chain},
};

impl Link {
    pub fn handle_message(
        &mut self,
        message: Message,
        hashed: Option<HashedBlock>,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        match message {
            Message::Check {
                cursor,
                loss_cursor,
            } if !self.has_checked => {
                self.has_checked = true;
                self.start_job(shared, move |context| {
                    job::answer_check(context.storage, cursor, loss_cursor)
                        .map(LinkCompletion::Answer)
                });
            }
            Message::Check { .. } => return Err(LinkError::UnexpectedMessage { message: "Check" }),
            Message::Checked { tags, update } if self.phase == Phase::Checking => {
                let has_loss = tags.as_ref().is_none_or(|tags| !tags.is_empty());
                if has_loss {
                    self.has_reported_loss = true;
                    self.unchecked_acknowledgements.clear();
                    self.offerer.restart_all();
                }
                if update.is_some() || has_loss {
                    self.drop_acknowledgements(
                        tags,
                        update.map(|(_, loss_cursor)| loss_cursor),
                        shared,
                    );
                }
                update
                    .map(|(revision, _)| self.store_revision(revision, shared))
                    .transpose()?;
                self.mark_ready(shared);
            }
            Message::Checked { .. } => {
                return Err(LinkError::UnexpectedMessage { message: "Checked" });
            }
            Message::Invalidate { repository } => self.handle_loss(repository, shared),
            Message::Subscribe => {
                if shared.mode == PartyKind::Relay
                    && self.kind == (LinkKind::Inbound { has_token: true })
                {
                    self.kind = LinkKind::Relay;
                    shared.scheduler.promote_source(self.id);
                    // The offers of a stream, which can overtake this message, also load the remote.
                    if self.phase != Phase::Loading {
                        self.load_remote(shared);
                    }
                }
            }
            Message::Query { repository, ids } => self.handle_query(repository, ids, shared)?,
            Message::Holdings {
                query_number,
                revision,
                holdings,
                absence_cursor,
            } => {
                let (repository, roots) = shared.scheduler.handle_holdings(
                    self.id,
                    query_number,
                    holdings,
                    absence_cursor,
                )?;
                self.store_acknowledgements(repository, roots, revision, true, shared)?;
            }
            Message::Watch { repository, cursor } => {
                self.handle_watch(repository, cursor, shared)?
            }
            Message::Completions {
                repository,
                completions,
            } => (shared.scheduler).handle_completions(self.id, repository, completions)?,
            Message::Changed { repository } => {
                if self.granted.contains(&repository) {
                    shared.scheduler.handle_changed(self.id, repository);
                    self.offerer.retry_ungranted(repository);
                }
            }
            Message::Offer {
                repository,
                roots,
                class,
            } => {
                // An earlier `Reclassify` belongs to an earlier offer, whose receipt it has crossed.
                for (id, _) in &roots {
                    self.early_classes.remove(&(repository, *id));
                }
                let terms = OfferTerms {
                    class,
                    is_listed: false,
                };
                self.handle_offers(repository, roots, terms, shared)?
            }
            Message::Reclassify {
                repository,
                roots,
                class,
            } => {
                for id in roots {
                    self.reclassify_offer((repository, id), class, shared);
                }
            }
            Message::Receipt {
                repository,
                offer_result,
                revision,
                roots,
            } => {
                if !self.offerer.handle_receipt(
                    repository,
                    offer_result,
                    &roots,
                    shared.scheduler.now,
                ) {
                    return Err(LinkError::UnexpectedMessage { message: "Receipt" });
                }
                if offer_result == OfferResult::Previewed {
                    (shared.scheduler.writer)
                        .add_update(TransferUpdate::Preview { repository, roots });
                } else if matches!(offer_result, OfferResult::Held | OfferResult::Declined) {
                    self.store_acknowledgements(
                        repository,
                        roots,
                        revision,
                        offer_result == OfferResult::Held,
                        shared,
                    )?;
                }
            }
            Message::ShortOffer {
                number,
                repository,
                prefixes,
            } => {
                self.count_offers(prefixes.len())?;
                let granted = self.granted.get(&repository).copied();
                self.start_lookup(shared, repository, move |context| {
                    job::answer_short_offer(context.storage, number, granted, &prefixes)
                        .map(LinkCompletion::Answer)
                });
            }
            Message::ShortReceipt {
                number,
                revision,
                digest,
                is_held,
            } => {
                let (repository, held, roots) = (self
                    .offerer
                    .split_short_offer(number, digest, &is_held))
                .ok_or(LinkError::UnexpectedMessage {
                    message: "ShortReceipt",
                })?;
                // Otherwise each sync without content would pay for the whole backlog of uploads.
                if !self.has_reported_loss
                    && is_held.len() >= INITIAL_WINDOW
                    && !is_held.contains(&true)
                {
                    self.offerer.stop_probing(repository);
                }
                let messages = (self.offerer).handle_unconfirmed_roots(repository, roots, &is_held);
                self.outbox.extend(messages);
                if !held.is_empty() {
                    let receipt = Message::Receipt {
                        repository,
                        offer_result: OfferResult::Held,
                        revision: Some(revision),
                        roots: held,
                    };
                    self.handle_message(receipt, None, shared)?;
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
                    self.can_serve(&repository),
                )?;
            }
            Message::Arrival {
                arrived_bytes,
                skipped_bytes,
            } => self.handle_arrival(arrived_bytes, skipped_bytes, shared.scheduler.now),
            Message::Cancel { request_numbers } => {
                request_numbers
                    .into_iter()
                    .for_each(|number| self.server.cancel_request(number));
            }
            Message::Data { block_bytes, piece } => {
                shared
                    .scheduler
                    .handle_data(self.id, block_bytes, piece, hashed)?
            }
            Message::Absent => shared.scheduler.handle_absent(self.id)?,
            Message::Announce(prefix) | Message::Barrier(prefix) => {
                shared.scheduler.handle_announcement(self.id, prefix)
            }
            Message::Stream(header) => {
                if header.is_offer {
                    let mut groups = BTreeMap::<_, Vec<_>>::new();
                    for (index, root) in header.listed.iter().enumerate() {
                        let class = header.classes.get(index).copied();
                        groups.entry(class).or_default().push(*root);
                    }
                    for (class, roots) in groups {
                        let terms = OfferTerms {
                            class,
                            is_listed: true,
                        };
                        self.handle_offers(header.repository, roots, terms, shared)?;
                    }
                }
                shared.scheduler.start_stream(self.id, header)?;
            }
            Message::StreamData { piece } => {
                let scheduler = &mut shared.scheduler;
                let (repository, roots, revision) = scheduler.handle_stream_data(self.id, piece)?;
                // No later write answers a version that was dropped while the writer was idle.
                let receipts = scheduler.answer_versions(self.id, &Default::default(), None);
                self.outbox.extend(receipts);
                if revision.is_some() && !self.has_reported_loss {
                    self.store_acknowledgements(repository, roots, revision, true, shared)?;
                }
            }
            Message::StreamReceipt {
                version_count,
                revision,
            } => self.handle_stream_receipt(version_count, revision, shared)?,
            Message::ChainQuery { repository, root } => {
                self.handle_chain_query(repository, root, shared)
            }
            Message::Chain {
                repository,
                root,
                bases,
            } => self.handle_chain(repository, root, bases, shared),
            Message::Pause { is_paused } => self.server.is_paused = is_paused,
            Message::Unknown(kind) => crate::kind::require_optional("block", kind)?,
        }
        Ok(())
    }

    /// Drops the peer's acknowledgements in `repository`, and offers its roots again.
    pub fn handle_loss(&mut self, repository: RepositoryId, shared: &mut Shared) {
        self.has_reported_loss = true;
        if self.makes_offers() {
            self.unchecked_acknowledgements
                .retain(|receipt| receipt.0 != repository);
            self.offerer.remove_repository(repository);
            self.drop_acknowledgements(Some(vec![compute_loss_tag(&repository)]), None, shared);
            if self.phase == Phase::Ready && self.granted.contains(&repository) {
                self.offerer.restart(repository);
            }
            self.start_probe(repository);
        }
    }

    fn add_interest(&mut self, repository: RepositoryId) {
        if self.interests.len() < MAX_INTERESTS || self.granted.contains(&repository) {
            self.interests.insert(repository);
        }
    }

    fn count_queries(&mut self, entry_count: usize) -> Result<(), LinkError> {
        self.unanswered_query_count += entry_count;
        if self.unanswered_query_count > MAX_OUTSTANDING_QUERIES {
            return Err(LinkError::TooManyOutstanding {
                entries: "query entries",
                limit: MAX_OUTSTANDING_QUERIES,
            });
        }
        Ok(())
    }

    fn handle_watch(
        &mut self,
        repository: RepositoryId,
        cursor: RootCursor,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        self.count_queries(WATCH_ENTRY_COUNT)?;
        self.add_interest(repository);
        let is_granted = self.granted.contains(&repository);
        self.start_job(shared, move |context| {
            let completions = match is_granted {
                true => {
                    (context.storage).list_completions(&repository, &cursor, MAX_COMPLETIONS)?
                }
                false => Some((Vec::new(), cursor)),
            };
            Ok(LinkCompletion::Answer(Message::Completions {
                repository,
                completions,
            }))
        });
        Ok(())
    }

    fn handle_query(
        &mut self,
        repository: RepositoryId,
        ids: Vec<BlockId>,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        self.count_queries(ids.len())?;
        let query_number = self.next_query_number;
        self.next_query_number += 1;
        // Registered before storage is read, so that no change falls between the two.
        self.add_interest(repository);
        if self.granted.contains(&repository) {
            self.start_lookup(shared, repository, move |context| {
                job::answer_query(context.storage, query_number, &repository, &ids)
                    .map(|answer| LinkCompletion::Queried(repository, answer))
            });
        } else {
            let holdings = vec![Holding::Absent; ids.len()];
            self.outbox.push_back(Message::Holdings {
                query_number,
                revision: None,
                holdings,
                absence_cursor: None,
            });
        }
        Ok(())
    }

    fn handle_chain_query(&mut self, repository: RepositoryId, root: BlockId, shared: &mut Shared) {
        if self.can_serve(&repository) && self.has_lookup_capacity() {
            self.start_job(shared, move |context| {
                let bases = list_chain(context.storage, repository, root)?;
                Ok(LinkCompletion::Answer(Message::Chain {
                    repository,
                    root,
                    bases,
                }))
            });
        }
    }

    /// Reduces `bases` to the missing ones above the newest version that is held.
    fn handle_chain(
        &mut self,
        repository: RepositoryId,
        root: BlockId,
        bases: SizedIds,
        shared: &mut Shared,
    ) {
        if self.granted.contains(&repository) && self.has_lookup_capacity() {
            self.start_job(shared, move |context| {
                let ids: Vec<_> = bases.iter().map(|(id, _)| *id).collect();
                let presence = context.storage.contains_blocks(&repository, &ids)?;
                let mut missing = Vec::new();
                for (base, is_held) in
                    (bases.into_iter().zip(presence)).skip_while(|(_, is_held)| *is_held)
                {
                    // A hinted block is fetched without the inspection that declines a purged base.
                    if is_held || job::is_purged(context, &repository, base.0)? {
                        break;
                    }
                    missing.push(base);
                }
                Ok(LinkCompletion::Hints((repository, root), missing))
            });
        }
    }

    fn has_lookup_capacity(&self) -> bool {
        self.running_job_count + self.outbox.len() < MAX_CHAIN_LOOKUPS
    }

    fn count_offers(&mut self, root_count: usize) -> Result<(), LinkError> {
        self.unanswered_offer_count += root_count;
        if self.unanswered_offer_count > MAX_OUTSTANDING_OFFERS {
            return Err(LinkError::TooManyOutstanding {
                entries: "offers",
                limit: MAX_OUTSTANDING_OFFERS,
            });
        }
        Ok(())
    }

    fn reclassify_offer(
        &mut self,
        key: BlockKey,
        class: Option<TransferClass>,
        shared: &mut Shared,
    ) {
        if !shared.scheduler.reclassify_offer(self.id, key, class)
            && self.early_classes.len() < MAX_OUTSTANDING_OFFERS
        {
            self.early_classes.insert(key, class);
        }
    }

    /// Takes the roots of an `Offer`, or those that a stream lists.
    fn handle_offers(
        &mut self,
        repository: RepositoryId,
        roots: SizedIds,
        terms: OfferTerms,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        self.count_offers(roots.len())?;
        let roots = self.refuse_ungranted(repository, roots);
        if roots.is_empty() {
            return Ok(());
        }
        if self.phase == Phase::Dormant {
            self.load_remote(shared);
        }
        let mode = shared.mode;
        self.start_lookup(shared, repository, move |context| {
            job::examine_offers(context, mode, repository, roots)
                .map(|offer_results| LinkCompletion::Examined(offer_results, terms))
        });
        Ok(())
    }

    /// Refuses the `offers` that the peer may not make, and returns the others.
    fn refuse_ungranted(
        &mut self,
        repository: RepositoryId,
        mut offers: Vec<(BlockId, u64)>,
    ) -> Vec<(BlockId, u64)> {
        let is_granted = self.granted.contains(&repository);
        let refused = offers.extract_if(.., |(id, _)| {
            !is_granted
                && !self
                    .uploadable_roots
                    .get(&repository)
                    .is_some_and(|roots| roots.contains(id))
        });
        let ids: Vec<_> = refused.map(|(id, _)| id).collect();
        if !ids.is_empty() {
            self.add_interest(repository);
            self.send_receipts(repository, OfferResult::NotGranted, None, &ids);
        }
        offers
    }

    pub(super) fn handle_offer_results(
        &mut self,
        offer_results: OfferResults,
        terms: OfferTerms,
        shared: &mut Shared,
    ) {
        let OfferResults {
            repository,
            accepted,
            answered,
            revision,
        } = offer_results;
        for (offer_result, roots) in answered {
            shared.scheduler.count_refusals(offer_result, roots.len());
            self.send_receipts(repository, offer_result, revision, &roots);
        }
        let accepted = self.refuse_ungranted(repository, accepted);
        (shared.scheduler).accept_offers(self.id, repository, &accepted, terms);
        for (id, _) in accepted {
            if let Some(class) = self.early_classes.remove(&(repository, id)) {
                (shared.scheduler).reclassify_offer(self.id, (repository, id), class);
            }
        }
    }

    pub fn store_acknowledgements(
        &mut self,
        repository: RepositoryId,
        roots: Vec<BlockId>,
        revision: Option<StoreRevision>,
        is_held: bool,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        if is_held && self.makes_offers() && matches!(self.phase, Phase::Loading | Phase::Checking)
        {
            self.unchecked_acknowledgements
                .push((repository, roots, revision));
            return Ok(());
        }
        // Only a link that has checked the stored revision may replace it.
        if roots.is_empty() || !self.makes_offers() || self.phase != Phase::Ready {
            return Ok(());
        }
        if is_held {
            let revision = revision.ok_or(LinkError::UnexpectedMessage {
                message: "acknowledgement without a revision",
            })?;
            self.store_revision(revision, shared)?;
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

    fn store_revision(
        &mut self,
        revision: StoreRevision,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        // Otherwise a real revision could replace a false one and vouch for its acknowledgements.
        if *self.incarnation.get_or_insert(revision.incarnation) != revision.incarnation {
            return Err(LinkError::UnexpectedMessage {
                message: "revision of a second incarnation",
            });
        }
        let checked = self.revision.replace(revision);
        shared
            .scheduler
            .writer
            .add_update(TransferUpdate::StoreRevision {
                remote: self.peer,
                revision,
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
        writer.add_update(TransferUpdate::Invalidate {
            remote: self.peer,
            tags,
            loss_cursor,
        });
        self.awaited_write_count = writer.get_target_count();
    }
}
