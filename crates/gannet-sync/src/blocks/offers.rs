//! The offering side of one connection: offers the roots that the remote has not acknowledged.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    time::Duration,
};

use gannet_core::{
    BlockId, RepositoryId,
    transfer::{RELEASED_TREE_BYTES, Root, get_root_prefix},
};

use super::{
    OfferResult,
    job::OfferPage,
    limits::{MAX_MESSAGE_ENTRIES, MAX_OUTSTANDING_OFFERS, RETRY_INTERVAL},
    message::{Message, compute_root_digest},
    plan::SizedIds,
};

/// Limits the delay between retries of refused offers to 16 minutes.
const MAX_RETRY_DOUBLINGS: u32 = 5;
/// The offers sent before the first receipt. Each answered root allows one more, so that on a thin
/// link offers never take more than a small share of the bytes.
pub(super) const INITIAL_WINDOW: usize = 256;
/// The roots that one job lists.
pub(super) const PAGE_LENGTH: usize = 2048;
/// The roots that a device lists ahead of its offers to a relay, so that it knows the size of the upload.
const MAX_MEASURED_ROOTS: usize = 131_072;
/// A `ShortOffer` of fewer roots would save too little for the round trip that it may add.
const MIN_SHORT_OFFER_ROOTS: usize = 4;

struct Offer {
    repository: RepositoryId,
    id: BlockId,
    bytes: u64,
}

/// The offers to one remote.
#[derive(Default)]
pub(super) struct Offerer {
    /// Per repository, the sequence number of the last root listed.
    cursors: BTreeMap<RepositoryId, u64>,
    /// The repositories that may have roots after their cursor.
    unlisted: BTreeSet<RepositoryId>,
    /// The repositories of the running job whose cursor has not been reset since it started.
    listing: Option<BTreeSet<RepositoryId>>,
    queue: VecDeque<Offer>,
    /// Offers that wait for their outcome on another connection.
    parked: Vec<Offer>,
    outstanding: BTreeMap<(RepositoryId, BlockId), u64>,
    answered_count: usize,
    /// By number, the roots of each unanswered `ShortOffer`, which are in `outstanding` too.
    short_offers: BTreeMap<u64, (RepositoryId, SizedIds)>,
    /// Whether the remote answers `ShortOffer`.
    pub can_shorten: bool,
    /// The repositories whose roots are named only in `ShortOffer`s, which start no transfer.
    probed: BTreeSet<RepositoryId>,
    /// The roots that were offered in a stream and not refused. A listing may not show their acknowledgement yet.
    streamed: BTreeSet<(RepositoryId, BlockId)>,
    /// The repositories that are not listed, because an exchange is about to stream their new roots.
    paused: BTreeSet<RepositoryId>,
    /// Whether no repository is listed, because a neighbor is streaming roots that this replica has too.
    pub is_deferred: bool,
    /// The repositories to list at `postponed_until`.
    postponed: BTreeSet<RepositoryId>,
    postponed_until: Option<Duration>,
    /// The repositories to list again at `retry_at`, with the number of refused roots and the
    /// latest offer result of each.
    refusals: BTreeMap<RepositoryId, (u64, OfferResult)>,
    retry_at: Option<Duration>,
    /// The retries since the remote last stored a root. Each doubles the delay of the next.
    retry_count: u32,
    /// The released roots that the remote needs and that no rebuild job has taken yet.
    needed: BTreeMap<RepositoryId, Vec<BlockId>>,
    is_rebuilding: bool,
    is_measured: bool,
}

impl Offerer {
    pub fn new(is_measured: bool) -> Self {
        Self {
            is_measured,
            ..Self::default()
        }
    }

    /// Notes that `repository` may have new complete roots.
    pub fn mark_changed(&mut self, repository: RepositoryId) {
        self.cursors.entry(repository).or_insert(0);
        self.postponed.remove(&repository);
        if !self.is_ungranted(repository) {
            self.unlisted.insert(repository);
        }
    }

    /// Pauses or resumes the listing of `repository`.
    pub fn set_paused(&mut self, repository: RepositoryId, is_paused: bool) {
        match is_paused && !self.is_probed(repository) {
            true => self.paused.insert(repository),
            false => self.paused.remove(&repository),
        };
    }

    /// Starts or stops restricting the offers of `repository` to `ShortOffer`s.
    pub fn set_probed(&mut self, repository: RepositoryId, is_probed: bool) {
        if is_probed {
            self.probed.insert(repository);
            self.paused.remove(&repository);
        } else {
            self.probed.remove(&repository);
        }
    }

    pub fn is_probed(&self, repository: RepositoryId) -> bool {
        self.probed.contains(&repository)
    }

    pub fn list_probed_repositories(&self) -> Vec<RepositoryId> {
        Vec::from_iter(self.probed.iter().copied())
    }

    /// Records a root that a stream offers. Returns `false` if it is already offered, or too many are.
    pub fn add_streamed(&mut self, repository: RepositoryId, id: BlockId, bytes: u64) -> bool {
        if self.is_outstanding(repository, id) || self.outstanding.len() >= MAX_OUTSTANDING_OFFERS {
            return false;
        }
        if self.streamed.len() > 2 * MAX_OUTSTANDING_OFFERS {
            self.forget_answered_streams();
        }
        self.outstanding.insert((repository, id), bytes);
        self.streamed.insert((repository, id));
        true
    }

    /// Has streamed `roots` that the remote did not complete offered in the ordinary way.
    pub fn offer_again(&mut self, repository: RepositoryId, roots: &[BlockId]) {
        for id in roots {
            self.outstanding.remove(&(repository, *id));
            self.streamed.remove(&(repository, *id));
        }
        if self.cursors.contains_key(&repository) {
            self.restart(repository);
        }
    }

    /// Calls [`Self::offer_again`] for every streamed root.
    pub fn withdraw_streamed(&mut self) {
        for (repository, id) in std::mem::take(&mut self.streamed) {
            self.offer_again(repository, &[id]);
        }
    }

    /// As [`Self::mark_changed`], at `time` unless that is called earlier.
    pub fn mark_changed_at(&mut self, repository: RepositoryId, time: Duration) {
        self.postponed.insert(repository);
        self.postponed_until.get_or_insert(time);
    }

    /// Lists `repository` from its first unacknowledged root again.
    pub fn restart(&mut self, repository: RepositoryId) {
        self.remove_repository(repository);
        self.mark_changed(repository);
    }

    /// Restarts every repository that is listed, and forgets the answers to streams, which may have expired.
    pub fn restart_all(&mut self) {
        self.forget_answered_streams();
        for repository in Vec::from_iter(self.cursors.keys().copied()) {
            self.restart(repository);
        }
    }

    /// Restarts `repository` if some of its offers were refused for lack of access.
    pub fn retry_ungranted(&mut self, repository: RepositoryId) {
        if self.is_ungranted(repository) {
            self.restart(repository);
        }
    }

    /// Restarts `repository` if some of its offers were refused.
    pub fn retry_refused(&mut self, repository: RepositoryId) {
        if self.refusals.contains_key(&repository) {
            self.restart(repository);
        }
    }

    pub fn remove_repository(&mut self, repository: RepositoryId) {
        self.cursors.remove(&repository);
        self.refusals.remove(&repository);
        self.postponed.remove(&repository);
        self.streamed.retain(|key| key.0 != repository);
        self.stop_repository(repository);
    }

    /// Returns the cursors of the next listing job.
    pub fn poll_listing(&mut self) -> Option<Vec<(RepositoryId, u64)>> {
        let max_queued_count = if self.is_measured {
            MAX_MEASURED_ROOTS
        } else {
            PAGE_LENGTH
        };
        if self.listing.is_some()
            || self.is_deferred
            || self.unlisted.is_subset(&self.paused)
            || self.queue.len() + self.parked.len() >= max_queued_count
        {
            return None;
        }
        let repositories =
            BTreeSet::from_iter(self.unlisted.extract_if(.., |id| !self.paused.contains(id)));
        let cursors = repositories
            .iter()
            .map(|repository| (*repository, self.cursors[repository]))
            .collect();
        self.listing = Some(repositories);
        Some(cursors)
    }

    pub fn handle_pages(&mut self, pages: Vec<OfferPage>) {
        let mut listing = self.listing.take().unwrap_or_default();
        for OfferPage {
            repository,
            roots,
            sequence,
            is_last,
        } in pages
        {
            if !listing.contains(&repository) {
                continue;
            }
            if is_last {
                listing.remove(&repository);
            }
            self.cursors.insert(repository, sequence);
            self.queue_offers(repository, roots);
        }
        self.unlisted.append(&mut listing);
    }

    /// Returns the roots of the next rebuild job.
    pub fn poll_rebuild(&mut self) -> Option<(RepositoryId, Vec<BlockId>)> {
        let next = (!self.is_rebuilding).then(|| self.needed.pop_first())?;
        self.is_rebuilding = next.is_some();
        next
    }

    /// Offers the `roots` that a rebuild job has completed.
    pub fn handle_rebuilt(&mut self, repository: RepositoryId, roots: Vec<Root>) {
        self.is_rebuilding = false;
        if self.cursors.contains_key(&repository) {
            self.queue_offers(repository, roots);
        }
    }

    fn queue_offers(&mut self, repository: RepositoryId, mut roots: Vec<Root>) {
        roots.sort_by_key(|root| root.tree_bytes);
        let is_probed = self.is_probed(repository);
        self.queue.extend(roots.into_iter().map(|root| Offer {
            repository,
            id: root.id,
            // A probe adds nothing to the size of the upload.
            bytes: if is_probed { 0 } else { root.tree_bytes },
        }));
    }

    /// Returns the next `Offer`. Roots for which `is_parked` holds wait for the next timeout.
    pub fn poll_message(
        &mut self,
        is_parked: impl Fn(RepositoryId, BlockId) -> bool,
    ) -> Option<Message> {
        let (mut roots, mut message_repository) = (Vec::new(), None);
        let window = (INITIAL_WINDOW + self.answered_count).min(MAX_OUTSTANDING_OFFERS);
        while self.outstanding.len() < window && roots.len() < MAX_MESSAGE_ENTRIES {
            let is_next = |offer: &mut Offer| {
                message_repository.is_none_or(|other| other == offer.repository)
            };
            let Some(offer) = self.queue.pop_front_if(is_next) else {
                break;
            };
            if self.streamed.remove(&(offer.repository, offer.id)) {
                continue;
            }
            if !self.is_probed(offer.repository) && is_parked(offer.repository, offer.id) {
                self.parked.push(offer);
            } else if let Entry::Vacant(entry) =
                self.outstanding.entry((offer.repository, offer.id))
            {
                entry.insert(offer.bytes);
                message_repository = Some(offer.repository);
                roots.push((offer.id, offer.bytes));
            }
        }
        message_repository.map(|repository| match self.is_probed(repository) {
            true => self.create_short_offer(repository, roots),
            false => Message::Offer { repository, roots },
        })
    }

    /// Turns `offer` into a `ShortOffer` if that is possible and saves bytes.
    pub fn shorten_offer(&mut self, offer: Message) -> Message {
        match offer {
            Message::Offer { repository, roots }
                if self.can_shorten && roots.len() >= MIN_SHORT_OFFER_ROOTS =>
            {
                self.create_short_offer(repository, roots)
            }
            offer => offer,
        }
    }

    fn create_short_offer(&mut self, repository: RepositoryId, roots: SizedIds) -> Message {
        let number = self.short_offers.keys().last().map_or(0, |last| last + 1);
        let prefixes = roots.iter().map(|(id, _)| get_root_prefix(id)).collect();
        self.short_offers.insert(number, (repository, roots));
        Message::ShortOffer {
            number,
            repository,
            prefixes,
        }
    }

    /// Returns the messages for the `roots` that a `ShortReceipt` with `is_held` did not acknowledge.
    pub fn handle_unconfirmed_roots(
        &mut self,
        repository: RepositoryId,
        mut roots: SizedIds,
        is_held: &[bool],
    ) -> Vec<Message> {
        if !self.is_probed(repository) {
            return Vec::from_iter(
                (!roots.is_empty()).then_some(Message::Offer { repository, roots }),
            );
        }
        // The digest differed. Bisection isolates the root whose prefix collides.
        if roots.len() == is_held.len() && roots.len() > 1 && is_held.contains(&true) {
            let second_half = roots.split_off(roots.len() / 2);
            let halves = [roots, second_half];
            return Vec::from(halves.map(|half| self.create_short_offer(repository, half)));
        }
        for (id, _) in roots {
            self.outstanding.remove(&(repository, id));
        }
        Vec::new()
    }

    /// Returns the roots that a `ShortReceipt` acknowledges and those that need an `Offer`, or `None` if it answers nothing.
    pub fn split_short_offer(
        &mut self,
        number: u64,
        digest: [u8; 32],
        is_held: &[bool],
    ) -> Option<(RepositoryId, Vec<BlockId>, SizedIds)> {
        let (repository, mut roots) = (self.short_offers.remove(&number))
            .filter(|(_, roots)| roots.len() == is_held.len())?;
        let marked = roots.iter().zip(is_held).filter(|(_, is_held)| **is_held);
        let held = Vec::from_iter(marked.map(|((id, _), _)| *id));
        // Another digest means that the remote holds another root with one of the prefixes.
        if compute_root_digest(&held) != digest {
            return Some((repository, Vec::new(), roots));
        }
        let mut flags = is_held.iter();
        roots.retain(|_| flags.next() == Some(&false));
        Some((repository, held, roots))
    }

    /// Applies a receipt. Returns `false` if one of `roots` was not offered.
    pub fn handle_receipt(
        &mut self,
        repository: RepositoryId,
        offer_result: OfferResult,
        roots: &[BlockId],
        now: Duration,
    ) -> bool {
        // `Needed` for a complete root would have it offered again without end.
        let is_probed = self.is_probed(repository);
        let is_valid = |bytes| {
            offer_result != OfferResult::Needed || (bytes == RELEASED_TREE_BYTES && !is_probed)
        };
        if !(roots.iter()).all(|id| {
            self.outstanding
                .remove(&(repository, *id))
                .is_some_and(is_valid)
        }) {
            return false;
        }
        if offer_result == OfferResult::Held {
            self.retry_count = 0;
        } else {
            roots
                .iter()
                .for_each(|id| _ = self.streamed.remove(&(repository, *id)));
        }
        if matches!(offer_result, OfferResult::Held | OfferResult::Declined) {
            self.answered_count += roots.len();
        } else if offer_result == OfferResult::Needed {
            self.answered_count += roots.len();
            self.needed.entry(repository).or_default().extend(roots);
        } else if self.cursors.contains_key(&repository) {
            let refusal = self.refusals.entry(repository).or_insert((0, offer_result));
            *refusal = (refusal.0 + roots.len() as u64, offer_result);
            self.retry_at
                .get_or_insert(now + RETRY_INTERVAL * (1 << self.retry_count));
            // These two hold for every root, so the remaining offers would only cost bytes.
            if matches!(offer_result, OfferResult::NotGranted | OfferResult::Banned) {
                self.stop_repository(repository);
            }
        }
        true
    }

    /// Drops the roots of `repository` that are not probed yet.
    pub fn stop_probing(&mut self, repository: RepositoryId) {
        if self.is_probed(repository) {
            self.stop_repository(repository);
        }
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns whether a receipt is due.
    pub fn has_outstanding(&self) -> bool {
        !self.outstanding.is_empty()
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub fn get_retry_time(&self) -> Option<Duration> {
        self.retry_at.into_iter().chain(self.postponed_until).min()
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        self.queue.extend(self.parked.drain(..));
        if self.postponed_until.take_if(|time| *time <= now).is_some() {
            for repository in std::mem::take(&mut self.postponed) {
                self.mark_changed(repository);
            }
        }
        if self.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
            self.retry_count = MAX_RETRY_DOUBLINGS.min(self.retry_count + 1);
            for repository in std::mem::take(&mut self.refusals).into_keys() {
                self.restart(repository);
            }
        }
    }

    pub fn is_outstanding(&self, repository: RepositoryId, id: BlockId) -> bool {
        self.outstanding.contains_key(&(repository, id))
    }

    pub fn is_idle(&self) -> bool {
        self.listing.is_none()
            && self.unlisted.is_empty()
            && self.queue.is_empty()
            && self.parked.is_empty()
            && !self.has_outstanding()
    }

    /// Returns the number of refused roots, and the most severe offer result.
    pub fn summarize_refusals(&self) -> (u64, Option<OfferResult>) {
        let refusals = self.refusals.values();
        (
            refusals.clone().map(|(count, _)| count).sum(),
            refusals.map(|(_, offer_result)| *offer_result).max(),
        )
    }

    /// Returns the repositories whose latest refusal is for a quota.
    pub fn list_over_quota_repositories(&self) -> Vec<RepositoryId> {
        let refusals = self.refusals.iter();
        let over_quota = refusals.filter(|(_, (_, result))| *result == OfferResult::QuotaExceeded);
        over_quota.map(|(repository, _)| *repository).collect()
    }

    /// Returns the size of the roots that wait to be offered, and of those that wait for a receipt.
    pub fn sum_offered_bytes(&self) -> (u64, u64) {
        let queued = self
            .queue
            .iter()
            .chain(&self.parked)
            .filter(|offer| !self.streamed.contains(&(offer.repository, offer.id)))
            .map(|offer| offer.bytes);
        (
            queued.fold(0, u64::saturating_add),
            self.outstanding
                .values()
                .copied()
                .fold(0, u64::saturating_add),
        )
    }

    fn forget_answered_streams(&mut self) {
        self.streamed
            .retain(|key| self.outstanding.contains_key(key));
    }

    fn is_ungranted(&self, repository: RepositoryId) -> bool {
        (self.refusals.get(&repository))
            .is_some_and(|(_, offer_result)| *offer_result == OfferResult::NotGranted)
    }

    fn stop_repository(&mut self, repository: RepositoryId) {
        self.unlisted.remove(&repository);
        if let Some(listing) = &mut self.listing {
            listing.remove(&repository);
        }
        self.queue.retain(|offer| offer.repository != repository);
        self.parked.retain(|offer| offer.repository != repository);
    }
}
