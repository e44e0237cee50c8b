//! The offering side of one connection: offers the roots that the remote has not acknowledged.

mod sets;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use gannet_core::{
    BlockId, RepositoryId, TransferClass,
    transfer::{RELEASED_TREE_BYTES, get_root_prefix},
};

pub(super) use self::sets::Offer;
use self::sets::{OfferQueue, SentOffers};
use super::{
    LinkError, OfferResult, PartyKind,
    job::OfferPage,
    limits::{MAX_MESSAGE_ENTRIES, MAX_OUTSTANDING_OFFERS, RETRY_INTERVAL},
    message::{Message, compute_root_digest},
    plan::SizedIds,
};

/// Limits the delay between retries of refused offers to 16 minutes.
const MAX_RETRY_DOUBLINGS: u32 = 5;
/// The offers of one class that are sent before the first receipt. Each answered root allows one more, so that
/// on a thin link offers never take more than a small share of the bytes.
pub(super) const INITIAL_WINDOW: usize = 256;
/// The same for media, whose roots are large, and whose offers would delay the blocks of sooner classes.
const INITIAL_MEDIA_WINDOW: usize = 32;
/// The roots that a relay lists in one job, and ahead of its offers.
const RELAY_PAGE_LENGTH: usize = 2048;
/// The same for a device, which orders its whole upload by class and knows its size.
const DEVICE_PAGE_LENGTH: usize = 131_072;
/// A `ShortOffer` of fewer roots would save too little for the round trip that it may add.
const MIN_SHORT_OFFER_ROOTS: usize = 4;

/// The offers to one remote.
#[derive(Default)]
pub(super) struct Offerer {
    /// Per repository, the sequence number of the last root listed.
    cursors: BTreeMap<RepositoryId, u64>,
    /// The repositories that may have roots after their cursor.
    unlisted: BTreeSet<RepositoryId>,
    /// The repositories of the running job whose cursor has not been reset since it started.
    listing: Option<BTreeSet<RepositoryId>>,
    queue: OfferQueue,
    /// The roots that are on hold or cannot spend the budget's reserve.
    withheld: BTreeMap<(RepositoryId, BlockId), Offer>,
    /// Offers that wait for their outcome on another connection.
    parked: Vec<(RepositoryId, Offer)>,
    outstanding: SentOffers,
    /// The repositories whose classes may have changed, and whether a job is reading those of one.
    stale_classes: BTreeSet<RepositoryId>,
    is_reclassifying: bool,
    unsent_reclassifications: VecDeque<Message>,
    /// Whether the remote orders roots by size alone, and cannot take a withdrawal.
    pub ignores_classes: bool,
    /// Whether such a remote had work to request at the last [`Self::poll_interruption`].
    had_work: bool,
    /// Whether only the reserve of the daily budget is left.
    pub is_reserved: bool,
    answered_count: usize,
    listed_count: u64,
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
    /// Those of them with a refused root of the classes 0 to 2.
    refused_work: BTreeSet<RepositoryId>,
    /// The refused roots of later classes, which are offered again at once if they move to the classes 0 to 2.
    refused_media: BTreeMap<(RepositoryId, BlockId), Offer>,
    retry_at: Option<Duration>,
    /// The retries since the remote last stored a root. Each doubles the delay of the next.
    retry_count: u32,
    /// The released roots that the remote needs and that no rebuild job has taken yet.
    needed: BTreeMap<RepositoryId, Vec<BlockId>>,
    is_rebuilding: bool,
    is_device: bool,
}

impl Offerer {
    pub fn new(mode: PartyKind) -> Self {
        Self {
            is_device: mode == PartyKind::Device,
            ..Self::default()
        }
    }

    /// Returns whether offers carry classes. A relay knows none.
    pub fn states_classes(&self) -> bool {
        self.is_device
    }

    /// Returns the size to state for a root of `bytes` in `class`. A remote that ignores classes takes the
    /// smallest root first, so work is stated as smaller than the media that it has been offered.
    pub fn get_stated_bytes(&self, bytes: u64, class: TransferClass) -> u64 {
        match self.ignores_classes
            && class.is_work()
            && self.outstanding.has_class(|other| !other.is_work())
        {
            true => bytes.isqrt(),
            false => bytes,
        }
    }

    /// Returns whether the requests of a remote that ignores classes must be refused, because work that has just
    /// been offered would wait behind them. That remote then defers those roots, and they are offered again.
    pub fn poll_interruption(&mut self) -> bool {
        // A version that a stream carries whole counts as `Edit`, and needs no request.
        let has_work =
            (self.outstanding).has_class(|class| class.is_work() && class != TransferClass::Edit);
        let is_due = self.ignores_classes
            && !std::mem::replace(&mut self.had_work, has_work)
            && has_work
            && self.outstanding.has_class(|class| !class.is_work());
        if is_due {
            self.outstanding.interrupt_media();
        }
        is_due
    }

    pub fn get_page_length(&self) -> usize {
        match self.is_device {
            true => DEVICE_PAGE_LENGTH,
            false => RELAY_PAGE_LENGTH,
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
    pub fn add_streamed(
        &mut self,
        repository: RepositoryId,
        (id, bytes): (BlockId, u64),
        class: TransferClass,
    ) -> bool {
        if self.is_outstanding(repository, id) || self.outstanding.len() >= MAX_OUTSTANDING_OFFERS {
            return false;
        }
        if self.streamed.len() > 2 * MAX_OUTSTANDING_OFFERS {
            self.forget_answered_streams();
        }
        self.outstanding.insert(
            repository,
            Offer {
                id,
                bytes,
                class: Some(class),
                index: 0,
            },
        );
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
        self.refused_work.remove(&repository);
        self.refused_media.retain(|key, _| key.0 != repository);
        self.postponed.remove(&repository);
        self.streamed.retain(|key| key.0 != repository);
        self.stop_repository(repository);
    }

    /// Returns the cursors of the next listing job.
    pub fn poll_listing(&mut self) -> Option<Vec<(RepositoryId, u64, bool)>> {
        if self.listing.is_some()
            || self.is_deferred
            || self.unlisted.is_subset(&self.paused)
            || self.queue.len() + self.parked.len() >= self.get_page_length()
        {
            return None;
        }
        let repositories =
            BTreeSet::from_iter(self.unlisted.extract_if(.., |id| !self.paused.contains(id)));
        let cursors = repositories
            .iter()
            .map(|repository| {
                (
                    *repository,
                    self.cursors[repository],
                    self.is_probed(*repository),
                )
            })
            .collect();
        self.listing = Some(repositories);
        Some(cursors)
    }

    pub fn handle_pages(&mut self, pages: Vec<OfferPage>) {
        let mut listing = self.listing.take().unwrap_or_default();
        for OfferPage {
            repository,
            mut offers,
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
            for offer in &mut offers {
                self.listed_count += 1;
                offer.index = self.listed_count;
            }
            self.queue_offers(repository, offers);
        }
        self.unlisted.append(&mut listing);
    }

    /// Returns the roots of the next rebuild job.
    pub fn poll_rebuild(&mut self) -> Option<(RepositoryId, Vec<BlockId>)> {
        let next = (!self.is_rebuilding).then(|| self.needed.pop_first())?;
        self.is_rebuilding = next.is_some();
        next
    }

    /// Offers the roots that a rebuild job has completed.
    pub fn handle_rebuilt(&mut self, repository: RepositoryId, offers: Vec<Offer>) {
        self.is_rebuilding = false;
        if self.cursors.contains_key(&repository) {
            self.queue_offers(repository, offers);
        }
    }

    /// Notes that the classes of the roots of `repository` may have changed.
    pub fn mark_classes_stale(&mut self, repository: RepositoryId) {
        self.stale_classes.insert(repository);
    }

    /// Returns the roots whose classes the next job reads again.
    pub fn poll_reclassification(&mut self) -> Option<(RepositoryId, SizedIds)> {
        if self.is_reclassifying || self.is_rebuilding || self.listing.is_some() {
            return None;
        }
        while let Some(repository) = self.stale_classes.pop_first() {
            let refused = (self.refused_media.iter()).map(|(key, offer)| (key.0, *offer));
            let offers = (self
                .iter_unsent()
                .chain(self.outstanding.iter())
                .chain(refused))
            .filter(|(other, offer)| *other == repository && offer.bytes != RELEASED_TREE_BYTES);
            let roots = Vec::from_iter(offers.map(|(_, offer)| (offer.id, offer.bytes)));
            if !roots.is_empty() {
                self.is_reclassifying = true;
                return Some((repository, roots));
            }
        }
        None
    }

    /// Moves each of `offers` that is still unanswered to its class, and tells the remote of those that it has.
    pub fn handle_reclassified(
        &mut self,
        repository: RepositoryId,
        offers: Vec<Offer>,
    ) -> Result<(), LinkError> {
        self.is_reclassifying = false;
        self.unpark_offers();
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        for offer in offers {
            let key = (repository, offer.id);
            let is_work = offer.class.is_some_and(TransferClass::is_work);
            if let Some(unsent) = self
                .queue
                .remove(&key)
                .or_else(|| self.withheld.remove(&key))
                .or_else(|| is_work.then(|| self.refused_media.remove(&key))?)
            {
                self.queue_offers(
                    repository,
                    [Offer {
                        class: offer.class,
                        ..unsent
                    }],
                );
            }
            let mut class = offer.class.filter(|_| self.may_offer(&offer));
            // An upload of the whole root does not fall back to its preview.
            if self
                .outstanding
                .get(&key)
                .is_some_and(|sent| sent.class != class)
            {
                class = class.map(TransferClass::without_preview);
            }
            if self.outstanding.set_class(&key, class) {
                changes.entry(class).or_default().push(offer.id);
            }
        }
        if self.ignores_classes {
            return match changes.contains_key(&None) {
                true => Err(LinkError::OfferWithdrawn),
                false => Ok(()),
            };
        }
        for (class, roots) in changes {
            self.queue_reclassification(repository, &roots, class);
        }
        Ok(())
    }

    /// Withdraws the unanswered offers above class 0 that `is_selected` accepts. Their refusal queues them again.
    pub fn withdraw_offers(&mut self, is_selected: impl Fn(RepositoryId, BlockId) -> bool) {
        let mut withdrawn = BTreeMap::<_, Vec<_>>::new();
        for (repository, Offer { id, class, .. }) in Vec::from_iter(self.outstanding.iter()) {
            let key = (repository, id);
            if !self.ignores_classes
                && class != Some(TransferClass::Edit)
                && !self.outstanding.is_withdrawn(&key)
                && is_selected(repository, id)
            {
                // It stays withdrawn when it gets its class back.
                self.outstanding.set_class(&key, None);
                self.outstanding.set_class(&key, class);
                withdrawn.entry(repository).or_default().push(id);
            }
        }
        for (repository, roots) in withdrawn {
            self.queue_reclassification(repository, &roots, None);
        }
    }

    fn queue_reclassification(
        &mut self,
        repository: RepositoryId,
        roots: &[BlockId],
        class: Option<TransferClass>,
    ) {
        let messages = (roots.chunks(MAX_MESSAGE_ENTRIES)).map(|roots| Message::Reclassify {
            repository,
            roots: roots.to_vec(),
            class,
        });
        self.unsent_reclassifications.extend(messages);
    }

    fn may_offer(&self, offer: &Offer) -> bool {
        (offer.class).is_some_and(|class| !self.is_reserved || class.can_spend_reserve())
    }

    fn queue_offers(&mut self, repository: RepositoryId, offers: impl IntoIterator<Item = Offer>) {
        for offer in offers {
            match self.may_offer(&offer) {
                true => self.queue.insert(repository, offer),
                false => _ = self.withheld.insert((repository, offer.id), offer),
            }
        }
    }

    fn unpark_offers(&mut self) {
        for (repository, offer) in std::mem::take(&mut self.parked) {
            self.queue.insert(repository, offer);
        }
    }

    fn iter_unsent(&self) -> impl Iterator<Item = (RepositoryId, Offer)> {
        let withheld = self.withheld.iter().map(|(key, offer)| (key.0, *offer));
        (self.queue.iter().chain(withheld)).chain(self.parked.iter().copied())
    }

    /// Returns whether another root of `class` may be offered. Each class has its own window, so none waits for a later one.
    fn has_window(&self, class: TransferClass) -> bool {
        let initial_window = match class {
            TransferClass::Media | TransferClass::Last => INITIAL_MEDIA_WINDOW,
            _ => INITIAL_WINDOW,
        };
        // A remote that ignores classes would let a small root of this class overtake a sooner class.
        let is_overtaking = self.ignores_classes
            && !class.can_spend_reserve()
            && self.outstanding.has_class(|other| other < class);
        self.outstanding.count_class(class) < initial_window + self.answered_count
            && self.outstanding.len() < MAX_OUTSTANDING_OFFERS - INITIAL_WINDOW * class as usize
            && !is_overtaking
    }

    /// Returns the next `Reclassify` or `Offer`. Roots for which `is_parked` holds wait for the next timeout.
    pub fn poll_message(
        &mut self,
        is_parked: impl Fn(RepositoryId, BlockId) -> bool,
    ) -> Option<Message> {
        if let Some(message) = self.unsent_reclassifications.pop_front() {
            return Some(message);
        }
        TransferClass::ALL
            .into_iter()
            .find_map(|class| self.poll_offer(class, &is_parked))
    }

    fn poll_offer(
        &mut self,
        class: TransferClass,
        is_parked: &impl Fn(RepositoryId, BlockId) -> bool,
    ) -> Option<Message> {
        let (mut roots, mut message_repository) = (Vec::new(), None);
        while self.has_window(class)
            && roots.len() < MAX_MESSAGE_ENTRIES
            && let Some((repository, offer)) = self.queue.pop_first(class, message_repository)
        {
            if self.streamed.remove(&(repository, offer.id))
                || self.is_outstanding(repository, offer.id)
            {
                continue;
            }
            if !self.is_probed(repository) && is_parked(repository, offer.id) {
                self.parked.push((repository, offer));
            } else {
                self.outstanding.insert(repository, offer);
                message_repository = Some(repository);
                roots.push((offer.id, self.get_stated_bytes(offer.bytes, class)));
            }
        }
        message_repository.map(|repository| match self.is_probed(repository) {
            true => self.create_short_offer(repository, roots),
            false => self.create_offer(repository, roots, class),
        })
    }

    fn create_offer(
        &self,
        repository: RepositoryId,
        roots: SizedIds,
        class: TransferClass,
    ) -> Message {
        let class = self.states_classes().then_some(class);
        Message::Offer {
            repository,
            roots,
            class,
        }
    }

    /// Turns `offer` into a `ShortOffer` if that is possible and saves bytes.
    pub fn shorten_offer(&mut self, offer: Message) -> Message {
        match offer {
            Message::Offer {
                repository, roots, ..
            } if self.can_shorten && roots.len() >= MIN_SHORT_OFFER_ROOTS => {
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
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for root in roots {
                let key = (repository, root.0);
                match self.outstanding.get(&key).and_then(|offer| offer.class) {
                    Some(class) => groups.entry(class).or_default().push(root),
                    None => self.finish_withdrawal(key),
                }
            }
            let groups = groups.into_iter();
            return Vec::from_iter(
                groups.map(|(class, roots)| self.create_offer(repository, roots, class)),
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
        if offer_result == OfferResult::Previewed {
            return (roots.iter()).all(|id| self.finish_preview((repository, *id)));
        }
        let mut roots = roots.to_vec();
        if offer_result == OfferResult::Deferred {
            for id in Vec::from_iter(
                roots.extract_if(.., |id| self.outstanding.is_withdrawn(&(repository, *id))),
            ) {
                self.finish_withdrawal((repository, id));
            }
            if roots.is_empty() {
                return true;
            }
        }
        let offers = Vec::from_iter(
            (roots.iter()).filter_map(|id| self.outstanding.get(&(repository, *id))),
        );
        let first_index = offers.iter().map(|offer| offer.index).min().unwrap_or(0);
        // `Needed` for a complete root would have it offered again without end.
        let is_probed = self.is_probed(repository);
        let is_valid = |offer: Offer| {
            offer_result != OfferResult::Needed
                || (offer.bytes == RELEASED_TREE_BYTES && !is_probed)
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
            let (work, media): (Vec<_>, Vec<_>) = (offers.into_iter())
                .partition(|offer| offer.class.is_some_and(TransferClass::is_work));
            (self.refused_media).extend(
                media
                    .into_iter()
                    .map(|offer| ((repository, offer.id), offer)),
            );
            // The latter two stop the remaining offers too.
            if !work.is_empty()
                || matches!(offer_result, OfferResult::NotGranted | OfferResult::Banned)
            {
                self.refused_work.insert(repository);
            }
            *refusal = (refusal.0 + roots.len() as u64, offer_result);
            self.retry_at
                .get_or_insert(now + RETRY_INTERVAL * (1 << self.retry_count));
            // The remaining offers would only cost bytes, except a removed device's earlier roots, which may be within its cutoff.
            match offer_result {
                OfferResult::NotGranted => self.stop_from(repository, first_index),
                OfferResult::Banned => self.stop_repository(repository),
                _ => {}
            }
        }
        true
    }

    /// Queues the rest of the root `key`, whose preview the remote has. Returns whether it was offered.
    fn finish_preview(&mut self, key: (RepositoryId, BlockId)) -> bool {
        self.streamed.remove(&key);
        let offer = self.outstanding.remove(&key);
        let class = offer
            .and_then(|offer| offer.class)
            .map(TransferClass::without_preview);
        self.queue_offers(key.0, offer.map(|offer| Offer { class, ..offer }));
        offer.is_some()
    }

    /// Takes back the withdrawn offer `key`, whose hold may have ended since.
    fn finish_withdrawal(&mut self, key: (RepositoryId, BlockId)) {
        self.streamed.remove(&key);
        let offer = self.outstanding.remove(&key);
        self.queue_offers(key.0, offer);
    }

    /// Drops the roots of `repository` that are not probed yet.
    pub fn stop_probing(&mut self, repository: RepositoryId) {
        if self.is_probed(repository) {
            self.stop_repository(repository);
        }
    }

    /// Returns whether [`Self::poll_message`] may return a message.
    pub fn has_message(&self) -> bool {
        !self.queue.is_empty() || !self.unsent_reclassifications.is_empty()
    }

    /// Returns whether every root of the classes 0 to 2 is listed and acknowledged.
    pub fn has_sent_work(&self) -> bool {
        let is_work = |offer: &Offer| offer.class.is_some_and(TransferClass::is_work);
        self.listing.is_none()
            && self.unlisted.is_empty()
            && !(self.refused_work.iter()).any(|repository| self.refusals.contains_key(repository))
            && self.needed.is_empty()
            && !self.is_rebuilding
            && !self.is_reclassifying
            && self.stale_classes.is_empty()
            && !self.has_outstanding_work()
            && self
                .queue
                .get_first_class()
                .is_none_or(|class| !class.is_work())
            && !self.parked.iter().any(|(_, offer)| is_work(offer))
    }

    /// Returns whether a root is not offered because it cannot spend the budget's reserve.
    pub fn awaits_budget(&self) -> bool {
        self.withheld.values().any(|offer| offer.class.is_some())
    }

    /// Returns whether a receipt is due.
    pub fn has_outstanding(&self) -> bool {
        self.outstanding.len() > 0
    }

    /// Returns whether a receipt is due for a root of the classes 0 to 2.
    pub fn has_outstanding_work(&self) -> bool {
        self.outstanding.has_class(TransferClass::is_work)
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub fn get_retry_time(&self) -> Option<Duration> {
        self.retry_at.into_iter().chain(self.postponed_until).min()
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        self.unpark_offers();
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
        self.outstanding.get(&(repository, id)).is_some()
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

    /// Returns the repositories whose latest refusal is `offer_result`.
    pub fn list_refused_repositories(&self, offer_result: OfferResult) -> Vec<RepositoryId> {
        let refusals = self.refusals.iter();
        let matching = refusals.filter(|(_, (_, result))| *result == offer_result);
        matching.map(|(repository, _)| *repository).collect()
    }

    /// Returns the size of the roots that wait to be offered, and of those that wait for a receipt.
    pub fn sum_offered_bytes(&self) -> (u64, u64) {
        let queued = (self.queue.iter().chain(self.parked.iter().copied()))
            .filter(|(repository, offer)| !self.streamed.contains(&(*repository, offer.id)));
        let add_bytes = |sum: u64, (_, offer): (_, Offer)| sum.saturating_add(offer.bytes);
        (
            queued.fold(0, add_bytes),
            self.outstanding.iter().fold(0, add_bytes),
        )
    }

    fn forget_answered_streams(&mut self) {
        self.streamed
            .retain(|key| self.outstanding.get(key).is_some());
    }

    fn is_ungranted(&self, repository: RepositoryId) -> bool {
        (self.refusals.get(&repository))
            .is_some_and(|(_, offer_result)| *offer_result == OfferResult::NotGranted)
    }

    fn stop_repository(&mut self, repository: RepositoryId) {
        self.stop_from(repository, 0);
    }

    /// Stops listing `repository`, and drops its unsent offers whose index is at least `start_index`.
    fn stop_from(&mut self, repository: RepositoryId, start_index: u64) {
        self.unlisted.remove(&repository);
        if let Some(listing) = &mut self.listing {
            listing.remove(&repository);
        }
        self.queue.remove_from(repository, start_index);
        self.withheld.retain(|key, _| key.0 != repository);
        self.parked.retain(|(other, _)| *other != repository);
    }
}
