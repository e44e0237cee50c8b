//! Sends the streams of one connection: the small blocks that follow operations in the session lane.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::take,
};

use bytes::Bytes;
use gannet_core::{BlockId, RepositoryId, TransferClass, transfer::StoreRevision};

use super::{Link, Shared};
use crate::blocks::{
    LinkError, LinkKind, OfferResult, PartyKind, StreamBudget, UploadState,
    job::{Job, LinkCompletion},
    limits::{MAX_LATE_ROOTS, MAX_STREAM_BYTES, STREAM_PIECE_BYTES},
    message::{Message, StreamHeader},
    plan::{Plan, SentRoot, plan_stream},
};

/// The next stream is planned once fewer messages than this are unsent.
const PLAN_AHEAD_COUNT: usize = 16;

/// Drops the roots that older operations name. It may block.
pub type SelectNewRoots = Box<dyn FnOnce(Vec<SentRoot>) -> Vec<SentRoot> + Send>;

/// The outgoing streams of one connection.
#[derive(Default)]
pub(super) struct Streams {
    unsent_roots: BTreeMap<RepositoryId, UnsentRoots>,
    /// The repositories to plan, in order.
    due: VecDeque<RepositoryId>,
    /// The repository whose plan job is running, and the announcements that its stream answers.
    planning: Option<(RepositoryId, u64)>,
    pub messages: VecDeque<Message>,
    /// The versions that wait for a `StreamReceipt`, each with its root if that counts as offered.
    unanswered: VecDeque<Option<(RepositoryId, BlockId)>>,
    /// The repositories that had a stream. The peer may request their blocks before `Done`.
    pub repositories: BTreeSet<RepositoryId>,
    /// The repositories whose late roots were planned since their last `Barrier`.
    late_repositories: BTreeSet<RepositoryId>,
}

/// The roots of sent operations whose blocks no plan has taken, oldest first.
#[derive(Default)]
struct UnsentRoots {
    /// Those that were incomplete at an earlier plan.
    late: Vec<SentRoot>,
    /// Those of each announcement that no stream has answered.
    announced: Vec<(Vec<SentRoot>, SelectNewRoots)>,
    budget: StreamBudget,
}

impl Link {
    /// Queues the stream that the session has announced for `sent`.
    pub fn queue_stream(
        &mut self,
        repository: RepositoryId,
        sent: Vec<SentRoot>,
        budget: StreamBudget,
        select_new: SelectNewRoots,
    ) {
        if self.is_initiator {
            self.streams.repositories.insert(repository);
        }
        let roots = self.streams.unsent_roots.entry(repository).or_default();
        roots.announced.push((sent, select_new));
        roots.budget = StreamBudget {
            byte_count: budget.byte_count.min(MAX_STREAM_BYTES),
            ..budget
        };
        self.retry_stream(repository);
    }

    /// Plans the roots of `repository` that were incomplete, after some root has become complete.
    pub fn retry_stream(&mut self, repository: RepositoryId) {
        if self.has_unsent_roots(&repository) && !self.streams.due.contains(&repository) {
            self.streams.due.push_back(repository);
        }
    }

    /// Keeps the peer from requesting a late root of `repository` that the next `Holdings` reports. That
    /// answer can overtake the root's stream, so a further stream, which may be empty, marks the end of the wait.
    pub(super) fn queue_barrier(&mut self, repository: RepositoryId) {
        if self.streams.late_repositories.remove(&repository) || self.has_unsent_roots(&repository)
        {
            (self.outbox).push_back(Message::Barrier(repository.get_prefix()));
            let roots = self.streams.unsent_roots.entry(repository).or_default();
            (roots.announced).push((Vec::new(), Box::new(|ids| ids)));
            self.retry_stream(repository);
        }
    }

    pub fn list_streaming_repositories(&self) -> impl Iterator<Item = RepositoryId> {
        self.streams.unsent_roots.keys().copied()
    }

    pub fn has_unsent_roots(&self, repository: &RepositoryId) -> bool {
        self.streams.unsent_roots.contains_key(repository)
    }

    /// Returns whether a plan is due or running, whose roots must not be offered without their blocks.
    pub fn is_planning(&self) -> bool {
        self.streams.planning.is_some() || !self.streams.due.is_empty()
    }

    /// Returns whether the peer must read or answer a stream.
    pub fn has_open_stream(&self) -> bool {
        !self.streams.messages.is_empty() || !self.streams.unanswered.is_empty()
    }

    pub fn get_upload_state(&self) -> UploadState {
        let has_work = self.offerer.has_outstanding_work();
        UploadState {
            has_unanswered_work: has_work,
            is_sending_work: !self.streams.messages.is_empty()
                || (has_work && !self.server.is_idle()),
        }
    }

    /// Returns the next answer to a request, unless it has to yield to a neighbor's work.
    pub fn poll_data(&mut self) -> Option<Message> {
        let may_send = !self.server.is_yielded || self.offerer.has_outstanding_work();
        may_send.then(|| self.server.poll_message())?
    }

    pub fn poll_stream(&mut self) -> Option<Message> {
        let message = self.streams.messages.pop_front()?;
        if let Message::StreamData { piece } = &message {
            self.server.sent_bytes += piece.len() as u64;
        }
        Some(message)
    }

    pub(super) fn start_plan(&mut self, shared: &mut Shared) {
        // A mirror keeps the revision of either side, and a device only that of a remote that it dialled.
        let has_revision = self.kind != LinkKind::Device
            && (self.kind != LinkKind::Relay || shared.mode == PartyKind::Relay);
        let streams = &mut self.streams;
        if streams.planning.is_some() || streams.messages.len() >= PLAN_AHEAD_COUNT {
            return;
        }
        while let Some(repository) = streams.due.pop_front() {
            let Some(roots) = streams.unsent_roots.get_mut(&repository) else {
                continue;
            };
            let (mut late, mut announced) = (take(&mut roots.late), take(&mut roots.announced));
            for sent in announced
                .iter_mut()
                .map(|(sent, _)| sent)
                .chain([&mut late])
            {
                sent.retain(|root| !self.offerer.is_outstanding(repository, root.id));
            }
            (streams.late_repositories).extend(late.first().map(|_| repository));
            let (budget, is_reserved) = (roots.budget, self.offerer.is_reserved);
            streams.planning = Some((repository, announced.len() as u64));
            self.running_job_count += 1;
            let job = Job::for_link(self.id, move |context| {
                let mut roots = late;
                for (sent, select_new) in announced {
                    roots.extend(select_new(sent));
                }
                // The transfer by requests meets the same storage error, and reports it.
                let plan = plan_stream(context.storage, repository, &roots, budget, is_reserved);
                let mut plan = plan.unwrap_or_default();
                if has_revision && !plan.versions.is_empty() && !plan.has_unrecorded_base {
                    plan.revision = context.storage.issue_revision().ok();
                }
                Ok(LinkCompletion::Planned(plan))
            });
            return shared.jobs.push_front(job);
        }
    }

    pub(super) fn handle_plan(&mut self, mut plan: Plan) {
        let Some((repository, announcement_count)) = self.streams.planning.take() else {
            return;
        };
        if !self.can_serve(&repository) {
            plan = Plan::default();
        }
        self.keep_incomplete_roots(repository, &mut plan);
        let is_offer = self.makes_offers();
        if is_offer {
            for (root, class) in take(&mut plan.listed)
                .into_iter()
                .zip(take(&mut plan.classes))
            {
                if self.offerer.add_streamed(repository, root, class) {
                    plan.listed
                        .push((root.0, self.offerer.get_stated_bytes(root.1, class)));
                    plan.classes.push(class);
                }
            }
            let mut add_offer = |root: &_| {
                self.offerer
                    .add_streamed(repository, *root, TransferClass::Edit)
            };
            let versions = plan.versions.iter();
            let keys =
                versions.map(|root| root.filter(&mut add_offer).map(|root| (repository, root.0)));
            self.streams.unanswered.extend(keys);
        }
        if !(is_offer && self.offerer.states_classes()) {
            plan.classes.clear();
        }
        if announcement_count == 0 && plan.payload.is_empty() && plan.listed.is_empty() {
            return;
        }
        let payload = Bytes::from(plan.payload);
        self.streams
            .messages
            .push_back(Message::Stream(StreamHeader {
                repository,
                announcement_count,
                is_offer,
                payload_bytes: payload.len(),
                revision: plan.revision,
                listed: plan.listed,
                classes: plan.classes,
            }));
        let pieces = payload.chunks(STREAM_PIECE_BYTES);
        let pieces = pieces.map(|piece| payload.slice_ref(piece));
        (self.streams.messages).extend(pieces.map(|piece| Message::StreamData { piece }));
    }

    /// Keeps the incomplete roots of `plan` for a later stream, with what `plan` leaves of the budget.
    fn keep_incomplete_roots(&mut self, repository: RepositoryId, plan: &mut Plan) {
        let Some(roots) = self.streams.unsent_roots.get_mut(&repository) else {
            return;
        };
        let excess_count = plan.incomplete.len().saturating_sub(MAX_LATE_ROOTS);
        roots.late = plan.incomplete.split_off(excess_count);
        if roots.announced.is_empty() {
            roots.budget.byte_count = roots.budget.byte_count.saturating_sub(plan.payload.len());
            if roots.late.is_empty() || roots.budget.byte_count == 0 {
                self.streams.unsent_roots.remove(&repository);
            }
        }
    }

    /// Applies the answer to the next `version_count` versions, which are held if there is a `revision`.
    pub(super) fn handle_stream_receipt(
        &mut self,
        version_count: usize,
        revision: Option<StoreRevision>,
        shared: &mut Shared,
    ) -> Result<(), LinkError> {
        if version_count > self.streams.unanswered.len() {
            return Err(LinkError::UnexpectedMessage {
                message: "StreamReceipt",
            });
        }
        let keys = Vec::from_iter(self.streams.unanswered.drain(..version_count).flatten());
        for keys in keys.chunk_by(|left, right| left.0 == right.0) {
            let (repository, roots) = (keys[0].0, Vec::from_iter(keys.iter().map(|key| key.1)));
            if revision.is_some() {
                let now = shared.scheduler.now;
                (self.offerer).handle_receipt(repository, OfferResult::Held, &roots, now);
                self.store_acknowledgements(repository, roots, revision, true, shared)?;
            } else {
                self.offerer.offer_again(repository, &roots);
            }
        }
        Ok(())
    }
}
