//! The fetching side: decides which block to request from which source, and verifies what arrives.
//!
//! Each missing block is assigned to at most one source at a time. Nothing here is persistent:
//! after a restart, the state is rebuilt from the stored wants, manifests and partial blocks.

pub(super) mod assembly;
mod ban;
pub(super) mod budget;
mod chains;
mod holders;
mod meter;
mod priority;
mod progress;
mod quota;
mod requests;
mod sharing;
mod streams;
mod tree;
mod wants;
mod watches;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, VecDeque},
    time::Duration,
};

use gannet_core::{
    BlockId, PeerKey, RepositoryId, TransferClass,
    block::BlockLink,
    transfer::{Ban, PartialBlock},
};

use self::{ban::BanState, meter::Meter, priority::Priority, wants::WantPass};
use super::{
    BlockKey, LinkId, LinkReport, OfferResult, PartyKind, Progress, UplinkEvent,
    job::Job,
    writer::{BlockMap, Writer},
};

/// Names an active root. Values are never reused, so queues may keep stale ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct RootIndex(u64);

/// Fetches the active roots from all sources.
pub(super) struct Scheduler {
    mode: PartyKind,
    pub now: Duration,
    pub writer: Writer,
    pub budget: budget::RequestBudget,
    /// The links that may have something new to send.
    pub woken: BTreeSet<LinkId>,
    /// Offers to answer with a refusal.
    pub refusals: Vec<(LinkId, RepositoryId, OfferResult, BlockId)>,
    /// The sources that did not serve a root that they had reported complete.
    pub failed_holders: BTreeSet<(LinkId, RepositoryId)>,
    /// The repositories that have gained a complete root, or whose stream has ended.
    pub completed: BTreeSet<RepositoryId>,
    /// Present if the uplink is shared.
    pub uplink_events: Option<Vec<(RepositoryId, BlockId, UplinkEvent)>>,
    sources: BTreeMap<LinkId, Source>,
    /// The sources whose operations have named roots of each repository.
    streamers: HashMap<RepositoryId, BTreeSet<LinkId>>,
    repositories: BTreeMap<RepositoryId, Repository>,
    roots: BTreeMap<RootIndex, Root>,
    next_root_index: u64,
    blocks: HashMap<BlockKey, Block>,
    /// The repositories whose next page of wants is due, and those whose page is being read.
    listable: BTreeSet<RepositoryId>,
    listing: BTreeSet<RepositoryId>,
    /// The repositories whose wants are read again once the writer has finished that many writes.
    due_passes: BTreeMap<RepositoryId, u64>,
    /// The roots with links to inspect, by size, and the entries of the running inspection.
    inspectable: BTreeSet<(u64, RootIndex)>,
    inspection: Option<Vec<(RootIndex, BlockLink)>>,
    /// Blocks written since the running inspection started, which it may have missed.
    recently_written: BlockMap,
    recent_bans: BTreeMap<PeerKey, Ban>,
    random_state: u64,
    totals: Progress,
}

#[derive(Default)]
struct Repository {
    roots: BTreeMap<BlockId, RootIndex>,
    /// The sources that are queried for every root.
    sources: BTreeSet<LinkId>,
    pass: WantPass,
    /// The roots that have had a successor. Some may be stale.
    fallbacks: BTreeSet<RootIndex>,
}

/// A root that is being fetched.
#[derive(Default)]
struct Root {
    repository: RepositoryId,
    id: BlockId,
    bytes: u64,
    /// The length of the trees below its top block, once that is known. Unlike a listed size, it includes a base.
    subtree_bytes: u64,
    held_bytes: u64,
    /// The bytes that it adds to its base, if a stream listed it.
    new_bytes: Option<u64>,
    /// The class of its want, or else of its latest offer.
    class: Option<TransferClass>,
    /// See [`gannet_core::transfer::WantedRoot::successor`].
    successor: Option<BlockId>,
    /// Whether a part of a data block has arrived for it, now or before a cut.
    has_started: bool,
    /// The data block of its preview, while that is missing.
    missing_preview: Option<BlockId>,
    /// See [`gannet_core::transfer::Want::is_preview_only`].
    is_preview_only: bool,
    /// Whether it lacks a delta base, whose tree length says nothing about the missing bytes.
    lacks_delta: bool,
    permit: sharing::UplinkPermit,
    /// Whether a data block of it has been found missing, and has passed the quota.
    has_missed_leaf: bool,
    /// The pass over the stored wants that last listed this root, or `None` if it is only offered.
    pass_number: Option<u64>,
    holders: Vec<Holder>,
    /// The unbanned remotes that stated that they hold the root, connected or not.
    known_holders: Vec<PeerKey>,
    /// Manifests whose children are not in memory yet, last first.
    closed_manifests: Vec<BlockLink>,
    open_manifest_count: usize,
    visited_manifests: HashSet<(BlockId, Option<u8>)>,
    uninspected: Vec<BlockLink>,
    inspecting_count: usize,
    missing: BTreeSet<BlockId>,
    /// Those of `missing` that only an unverified chain listing names.
    hinted: BTreeSet<BlockId>,
    has_queried_chain: bool,
    /// Candidates for complete holders. `common` has those that a partial holder can supply too.
    queue: VecDeque<BlockId>,
    common: VecDeque<BlockId>,
}

/// What one source is known to hold of one root.
struct Holder {
    link: LinkId,
    state: HolderState,
    awaits_receipt: bool,
    /// Whether the source reports the root's completion, so that it is not queried again.
    is_watched: bool,
    /// Query entries that are queued or unanswered.
    pending_count: usize,
    /// For a partial holder: the missing blocks that it has, and the candidates by number of copies.
    blocks: HashSet<BlockId>,
    candidates: BinaryHeap<Reverse<(usize, BlockId)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum HolderState {
    Unknown,
    /// A relay that is asked for blocks before it has answered the query, to save a round trip.
    Presumed,
    Complete,
    Partial,
    Absent,
}

/// A missing block.
#[derive(Default)]
struct Block {
    estimated_bytes: u64,
    waiters: Vec<(RootIndex, BlockLink)>,
    assignee: Option<LinkId>,
    partial: Option<PartialBlock>,
    /// The length of the prefix in storage.
    saved_bytes: usize,
    /// Set once bytes from several sources failed the hash check, so that the next failure has one source.
    forbids_mixing: bool,
}

/// A connection, as a source of blocks.
#[derive(Default)]
struct Source {
    peer: PeerKey,
    is_relay: bool,
    is_neighbor: bool,
    /// Whether only the reserve of its daily budget is left.
    is_reserved: bool,
    /// The bytes requested since it last served the latest class that is ready.
    overtaking_bytes: u64,
    ban_state: BanState,
    meter: Meter,
    streams: streams::IncomingStreams,
    watches: watches::Watches,
    unsent_chain_queries: VecDeque<BlockKey>,
    /// The repositories for which it is queried, and the roots that have a [`Holder`] for it.
    repositories: BTreeSet<RepositoryId>,
    roots: BTreeSet<(RepositoryId, RootIndex)>,
    /// The roots that may have a block for it.
    ready: BTreeSet<(Priority, RootIndex)>,
    flights: VecDeque<Flight>,
    flight_bytes: u64,
    first_request_number: u64,
    unsent_cancels: Vec<u64>,
    /// After losing requests to a faster source, it takes no new ones until this time.
    paused_until: Duration,
    saved_at: Duration,
    /// Since when the link has had something to send that its socket has not taken.
    woken_at: Option<Duration>,
    is_blocked: bool,
    /// The queries for the classes 0 to 2, and those for the others.
    unsent_queries: [VecDeque<QueryEntry>; 2],
    queries: BTreeMap<u64, (RepositoryId, Vec<QueryEntry>)>,
    query_entry_count: usize,
    next_query_number: u64,
    /// The repositories to query again, not before `requery_at`.
    changed: BTreeSet<RepositoryId>,
    requery_at: Duration,
    received_bytes: u64,
}

/// A request that has not been answered in full.
struct Flight {
    key: BlockKey,
    offset: usize,
    estimated_bytes: u64,
    /// The root that it was made for, and the class that a request must precede to preempt it.
    root: RootIndex,
    class: TransferClass,
    /// Whether its answer is discarded.
    is_cancelled: bool,
    /// Whether its source was asked to end it early. What still arrives is kept.
    is_preempted: bool,
}

#[derive(Clone, Copy)]
struct QueryEntry {
    root: RootIndex,
    id: BlockId,
    is_root: bool,
}

impl Scheduler {
    pub fn new(mode: PartyKind, seed: u64) -> Self {
        Self {
            mode,
            now: Duration::ZERO,
            writer: Writer::default(),
            budget: Default::default(),
            woken: BTreeSet::new(),
            refusals: Vec::new(),
            failed_holders: BTreeSet::new(),
            completed: BTreeSet::new(),
            uplink_events: None,
            sources: BTreeMap::new(),
            streamers: HashMap::new(),
            repositories: BTreeMap::new(),
            roots: BTreeMap::new(),
            next_root_index: 0,
            blocks: HashMap::new(),
            listable: BTreeSet::new(),
            listing: BTreeSet::new(),
            due_passes: BTreeMap::new(),
            inspectable: BTreeSet::new(),
            inspection: None,
            recently_written: HashMap::new(),
            recent_bans: BTreeMap::new(),
            random_state: seed,
            totals: Progress::default(),
        }
    }

    /// Adds a source. It gets no request before [`Self::load_ban`].
    pub fn add_source(&mut self, link: LinkId, peer: PeerKey, is_relay: bool) {
        self.sources.insert(
            link,
            Source {
                peer,
                is_relay,
                ..Source::default()
            },
        );
    }

    /// Treats a source as a relay from now on.
    pub fn promote_source(&mut self, link: LinkId) {
        self.get_source(link).is_relay = true;
    }

    pub fn remove_source(&mut self, link: LinkId) {
        self.remove_streams(link);
        self.return_all_permits(link);
        self.release_flights(link, |_, _| true);
        let source = self.get_source(link);
        let mut repositories = source.repositories.clone();
        repositories.extend(source.roots.iter().map(|(repository, _)| repository));
        for repository in repositories {
            self.remove_repository_source(link, repository);
        }
        self.sources.remove(&link);
        self.budget.remove_source(link);
    }

    /// Queries `link` for every root of `repository`, now and later.
    pub fn add_repository_source(&mut self, link: LinkId, repository: RepositoryId) {
        self.get_source(link).repositories.insert(repository);
        self.repositories
            .entry(repository)
            .or_default()
            .sources
            .insert(link);
        self.query_active_roots(link, repository);
        self.restart_wants(repository);
    }

    /// Queries `link` for the active roots of `repository`, in order of priority.
    fn query_active_roots(&mut self, link: LinkId, repository: RepositoryId) {
        let mut indexes = Vec::from_iter(self.repositories[&repository].roots.values().copied());
        indexes.sort_by_cached_key(|index| self.roots[index].get_priority());
        for index in indexes {
            self.query_root(link, index);
        }
    }

    /// Stops using `link` for `repository`.
    pub fn remove_repository_source(&mut self, link: LinkId, repository: RepositoryId) {
        self.release_flights(link, |_, key| key.0 == repository);
        self.get_source(link).repositories.remove(&repository);
        if let Some(entry) = self.repositories.get_mut(&repository) {
            entry.sources.remove(&link);
        }
        for index in self.list_source_roots(link, repository) {
            self.remove_holder(link, index, OfferResult::NotGranted);
        }
        self.prune_repository(repository);
    }

    /// Stops using `link` for a root, and answers its offer with `offer_result`. Its requests must be released.
    fn remove_holder(&mut self, link: LinkId, index: RootIndex, offer_result: OfferResult) {
        self.answer_offer(link, index, offer_result);
        let root = self.get_root(index);
        root.holders.retain(|holder| holder.link != link);
        let (repository, has_holders) = (root.repository, !root.holders.is_empty());
        self.get_source(link).roots.remove(&(repository, index));
        if has_holders {
            self.wake_root(index);
            self.wake_fallbacks(repository);
            self.skip_if_unavailable(index);
        } else {
            self.remove_root(index, OfferResult::Deferred);
        }
    }

    /// Returns whether `link` has fetching to do or to wait for.
    pub fn is_busy(&self, link: LinkId) -> bool {
        let source = &self.sources[&link];
        source.flights.iter().any(|flight| !flight.is_cancelled)
            || source.streams.is_pending()
            || source.streams.has_unwritten()
            || self.is_watch_pending(source)
            || !source.repositories.is_disjoint(&self.listable)
            || !source.repositories.is_disjoint(&self.listing)
            || (source.roots.iter())
                .any(|(_, index)| self.is_root_pending(&self.roots[index], link))
    }

    fn is_watch_pending(&self, source: &Source) -> bool {
        source.watches.is_pending()
            || (self.due_passes.keys()).any(|id| source.repositories.contains(id))
    }

    /// Returns whether an answer is due from `link`, and it is being read.
    pub fn awaits_source(&self, link: LinkId) -> bool {
        let source = &self.sources[&link];
        (source.is_waiting() || source.streams.is_pending() || source.watches.is_waiting())
            && !self.is_congested(link)
    }

    /// Returns whether `link` should not be read until the writer has caught up.
    pub fn is_congested(&self, link: LinkId) -> bool {
        (self.writer.is_congested() && !self.sources[&link].flights.is_empty())
            || self.is_stream_congested(link)
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        (self.writer.poll_job())
            .or_else(|| self.poll_inspection())
            .or_else(|| self.poll_want_listing())
    }

    /// Ends the running write.
    pub fn finish_write(&mut self, has_succeeded: bool) {
        let blocks = self.writer.finish_write(has_succeeded);
        if self.inspection.is_some() {
            self.recently_written.extend(blocks);
        }
        self.start_due_passes(has_succeeded);
    }

    /// Adds to the count of offers refused for lack of storage.
    pub fn count_refusals(&mut self, offer_result: OfferResult, count: usize) {
        if matches!(
            offer_result,
            OfferResult::QuotaExceeded | OfferResult::StorageFailed
        ) {
            self.totals.refused_root_count += count as u64;
        }
    }

    pub fn fill_report(&self, link: LinkId, report: &mut LinkReport) {
        let source = &self.sources[&link];
        report.received_bytes = source.received_bytes;
        report.corrupt_block_count = source.ban_state.corrupt_block_count;
        report.is_banned = source.ban_state.is_banned(self.now);
        report.awaits_budget |= source.is_reserved
            && (source.roots.iter())
                .any(|(_, index)| self.is_over_budget(&self.roots[index], link));
    }

    fn get_source(&mut self, link: LinkId) -> &mut Source {
        self.sources
            .get_mut(&link)
            .expect("every link has a source until its holders are removed")
    }

    fn get_root(&mut self, index: RootIndex) -> &mut Root {
        self.roots
            .get_mut(&index)
            .expect("callers check stale indexes from queues")
    }

    fn find_root(&self, (repository, id): &BlockKey) -> Option<RootIndex> {
        self.repositories.get(repository)?.roots.get(id).copied()
    }

    fn list_source_roots(&self, link: LinkId, repository: RepositoryId) -> Vec<RootIndex> {
        let range = (repository, RootIndex(0))..=(repository, RootIndex(u64::MAX));
        self.sources[&link]
            .roots
            .range(range)
            .map(|(_, index)| *index)
            .collect()
    }

    fn prune_repository(&mut self, repository: RepositoryId) {
        if (self.repositories.get(&repository))
            .is_some_and(|entry| entry.roots.is_empty() && entry.sources.is_empty())
        {
            self.repositories.remove(&repository);
            self.listable.remove(&repository);
        }
    }

    /// Makes every holder of a root consider it again.
    fn wake_root(&mut self, index: RootIndex) {
        let root = &self.roots[&index];
        let priority = root.get_priority();
        for holder in &root.holders {
            let has_candidates = match holder.state {
                HolderState::Complete | HolderState::Presumed => {
                    !root.queue.is_empty() || !root.common.is_empty()
                }
                _ => !holder.candidates.is_empty(),
            };
            if let Some(source) = self
                .sources
                .get_mut(&holder.link)
                .filter(|_| has_candidates)
            {
                source.ready.insert((priority, index));
                source.woken_at.get_or_insert(self.now);
                self.woken.insert(holder.link);
            }
        }
    }

    /// Wakes each root of `link`, after a change in whether that source can be used.
    fn wake_source_roots(&mut self, link: LinkId) {
        for (_, index) in self.sources[&link].roots.clone() {
            self.wake_root(index);
        }
    }
}

impl Root {
    fn find_holder(&self, link: LinkId) -> Option<&Holder> {
        self.holders.iter().find(|holder| holder.link == link)
    }

    fn find_holder_mut(&mut self, link: LinkId) -> Option<&mut Holder> {
        self.holders.iter_mut().find(|holder| holder.link == link)
    }

    /// Returns the number of partial holders of a block.
    fn count_copies(&self, id: &BlockId) -> usize {
        self.holders
            .iter()
            .filter(|holder| holder.blocks.contains(id))
            .count()
    }
}

impl Block {
    /// Returns whether `estimated_bytes` is the length of the block and not that of a subtree.
    fn has_exact_length(&self) -> bool {
        self.waiters.iter().any(|(_, link)| link.is_leaf())
    }
}

impl Holder {
    fn new(link: LinkId) -> Self {
        Self {
            link,
            state: HolderState::Unknown,
            awaits_receipt: false,
            is_watched: false,
            pending_count: 0,
            blocks: HashSet::new(),
            candidates: BinaryHeap::new(),
        }
    }

    fn set_state(&mut self, state: HolderState) {
        self.state = state;
        if state != HolderState::Partial {
            (self.blocks, self.candidates) = Default::default();
        }
    }

    fn has_block(&self, id: &BlockId) -> bool {
        matches!(self.state, HolderState::Complete | HolderState::Presumed)
            || self.blocks.contains(id)
    }
}
