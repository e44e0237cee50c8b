//! The order in which a source takes roots, and the roots that it does not take for now.

use gannet_core::{BlockId, RepositoryId, TransferClass, transfer::TransferUpdate};

use super::{HolderState, Root, RootIndex, Scheduler, Source};
use crate::blocks::{LinkId, OfferResult};

/// After this many bytes have overtaken a later class, that class gets one block, so that it cannot starve.
const MAX_OVERTAKING_BYTES: u64 = 8 << 20;
/// The most versions that are examined above a fallback.
const MAX_SUCCESSOR_COUNT: usize = 256;

/// By class, then the fewest missing bytes. Among similar ones, a root that is under way goes first, then a new one, then a rare one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority {
    pub class: TransferClass,
    /// Puts a small file that is marked `first` at the front of class 0.
    is_unmarked: bool,
    size_class: u32,
    is_unstarted: bool,
    /// Whether it is only offered, as in a refill, and no stream has listed it as new.
    is_backlog: bool,
    holder_count: usize,
    bytes: u64,
}

impl Root {
    /// Returns the class for the bytes that are missing now.
    pub(super) fn get_class(&self) -> TransferClass {
        let class = match self.class.unwrap_or_default() {
            // It was current when a cut interrupted it. Otherwise a file that keeps changing would never arrive.
            TransferClass::Superseded if self.has_started => TransferClass::Document,
            TransferClass::Preview if !self.awaits_preview() => TransferClass::Media,
            class => class,
        };
        class.refine(self.estimate_missing_bytes())
    }

    /// Returns whether it is in class 3, and lacks its top block or the preview below that.
    pub(super) fn awaits_preview(&self) -> bool {
        self.class == Some(TransferClass::Preview)
            && (self.subtree_bytes == 0 || self.missing_preview.is_some())
    }

    /// Returns whether it was in class 3 and has left it.
    pub(super) fn has_passed_preview(&self) -> bool {
        self.class == Some(TransferClass::Preview) && !self.awaits_preview()
    }

    pub(super) fn get_priority(&self) -> Priority {
        let holders = self.holders.iter();
        let complete = holders.filter(|holder| holder.state == HolderState::Complete);
        let missing_bytes = self.estimate_missing_bytes();
        let class = self.get_class();
        Priority {
            class,
            is_unmarked: (class, self.class) != (TransferClass::Edit, Some(TransferClass::Edit)),
            // Size class 0 is everything below 1 MiB, and each further one is twice as large.
            size_class: (missing_bytes >> 19).max(1).ilog2(),
            is_unstarted: !self.has_started,
            is_backlog: self.pass_number.is_none() && self.new_bytes.is_none(),
            holder_count: complete.count().max(1),
            bytes: self.new_bytes.unwrap_or(self.bytes),
        }
    }

    pub(super) fn estimate_missing_bytes(&self) -> u64 {
        match self.subtree_bytes {
            _ if self.lacks_delta => 0,
            0 if self.class == Some(TransferClass::Edit) => self.new_bytes.unwrap_or(0),
            0 => self.new_bytes.unwrap_or(self.bytes),
            bytes => bytes.saturating_sub(self.held_bytes),
        }
    }

    /// Returns whether it is in the classes 0 to 2, or may turn out to be once its held blocks are known.
    fn may_be_work(&self) -> bool {
        let is_inspecting = self.inspecting_count + self.uninspected.len() > 0;
        self.successor.is_none()
            && self.class.unwrap_or_default().is_work()
            && (is_inspecting || self.get_class().is_work())
    }
}

impl Source {
    /// Returns the class of its last live request. Preemption keeps the requests in order of class.
    pub(super) fn get_last_class(&self) -> TransferClass {
        let mut flights = self.flights.iter().rev();
        let last = flights.find(|flight| !flight.is_cancelled && !flight.is_preempted);
        last.map_or(TransferClass::Edit, |flight| flight.class)
    }

    /// Returns the first ready root. If `has_room` and a later class is due its block, it returns the first of that class.
    pub(super) fn select_ready_root(&self, has_room: bool) -> Option<(Priority, RootIndex)> {
        let first = self.ready.first()?;
        let is_due = has_room && self.overtaking_bytes >= MAX_OVERTAKING_BYTES;
        let later = is_due.then(|| {
            let classes = TransferClass::ALL.into_iter();
            let mut heads = classes.filter_map(|class| self.find_ready_root(class));
            // The class whose first root has waited the longest takes the turn.
            heads.next();
            heads.min_by_key(|(_, index)| *index)
        });
        Some(later.flatten().unwrap_or(*first))
    }

    /// Notes a request of `bytes` for a root of `class`.
    pub(super) fn count_overtaking(&mut self, class: TransferClass, bytes: u64) {
        let (first, last) = (self.ready.first(), self.ready.last());
        let is_overtaking = first.is_some_and(|(priority, _)| priority.class == class)
            && last.is_some_and(|(priority, _)| priority.class > class);
        self.overtaking_bytes = match is_overtaking {
            true => self.overtaking_bytes + bytes,
            false => 0,
        };
    }

    fn find_ready_root(&self, class: TransferClass) -> Option<(Priority, RootIndex)> {
        let start = Priority {
            class,
            is_unmarked: false,
            size_class: 0,
            is_unstarted: false,
            is_backlog: false,
            holder_count: 0,
            bytes: 0,
        };
        let next = self.ready.range((start, RootIndex(0))..).next();
        next.copied().filter(|(found, _)| found.class == class)
    }
}

impl Scheduler {
    pub fn restrict_to_reserve(&mut self, link: LinkId) {
        self.get_source(link).is_reserved = true;
    }

    /// Returns whether no root of the classes 0 to 2 is left to fetch in the repositories of `link`, from any source.
    pub fn has_fetched_work(&self, link: LinkId) -> bool {
        let source = &self.sources[&link];
        let has_roots = |repository| {
            let entry = self.repositories.get(repository);
            let mut indexes = entry.iter().flat_map(|entry| entry.roots.values());
            indexes.any(|index| self.roots[index].may_be_work())
        };
        !source.streams.is_pending()
            && !source.streams.has_unwritten()
            && !self.is_watch_pending(source)
            && (source.repositories.iter()).all(|id| self.has_listed_work(id) && !has_roots(id))
    }

    /// Sets the class of a root. One that is under way finishes in its class although it is superseded.
    pub(super) fn set_class(&mut self, index: RootIndex, class: TransferClass) {
        let root = self.get_root(index);
        let is_kept = class == TransferClass::Superseded && root.has_started;
        if !is_kept && root.class.replace(class) != Some(class) {
            self.wake_root(index);
            self.promote_flights(index);
        }
    }

    /// Applies the class that a peer has stated, unless this device wants the root and so knows its class.
    pub(super) fn set_offered_class(&mut self, index: RootIndex, class: TransferClass) {
        if self.roots[&index].pass_number.is_none() || self.mode == super::PartyKind::Relay {
            self.set_class(index, class);
        }
    }

    /// On a relay, answers the offers of a root whose preview has arrived, and ends them.
    pub(super) fn finish_preview(&mut self, index: RootIndex) {
        let Some(root) = (self.roots.get_mut(&index))
            .filter(|root| root.has_passed_preview() && self.mode == super::PartyKind::Relay)
        else {
            return;
        };
        root.class = Some(TransferClass::Media);
        let (repository, roots) = (root.repository, vec![root.id]);
        let offerers = root.holders.iter().filter(|holder| holder.awaits_receipt);
        for link in Vec::from_iter(offerers.map(|holder| holder.link)) {
            if self.roots.contains_key(&index) {
                self.release_root_flights(link, index);
                self.remove_holder(link, index, OfferResult::Previewed);
            }
        }
        (self.writer).add_update(TransferUpdate::Preview { repository, roots });
    }

    pub(super) fn set_successor(&mut self, index: RootIndex, successor: Option<BlockId>) {
        let root = self.get_root(index);
        let repository = root.repository;
        if std::mem::replace(&mut root.successor, successor) != successor
            && let Some(entry) = self.repositories.get_mut(&repository)
        {
            entry.fallbacks.insert(index);
        }
    }

    /// Wakes the fallbacks of `repository`, after a change in what is known of their successors.
    pub(super) fn wake_fallbacks(&mut self, repository: RepositoryId) {
        let entry = self.repositories.get(&repository);
        for index in Vec::from_iter(entry.iter().flat_map(|entry| &entry.fallbacks).copied()) {
            self.wake_root(index);
        }
    }

    /// Returns whether `root` is not requested from `link` for now, even if nothing else is left.
    pub(super) fn is_postponed(&self, root: &Root, link: LinkId) -> bool {
        self.is_over_budget(root, link)
            || self.has_better_successor(root)
            || (root.is_preview_only && !root.awaits_preview())
    }

    pub(super) fn is_over_budget(&self, root: &Root, link: LinkId) -> bool {
        self.sources[&link].is_reserved && !root.get_class().can_spend_reserve()
    }

    /// Returns whether a newer version is complete here, or unless `root` is under way, may be complete at a source.
    fn has_better_successor(&self, root: &Root) -> bool {
        let mut successor = root.successor;
        for _ in 0..MAX_SUCCESSOR_COUNT {
            let Some(id) = successor else {
                return false;
            };
            let Some(newer) = self.find_root(&(root.repository, id)) else {
                return true;
            };
            let newer = &self.roots[&newer];
            let is_available = newer
                .holders
                .iter()
                .any(|holder| !matches!(holder.state, HolderState::Absent | HolderState::Partial));
            if is_available && !root.has_started {
                return true;
            }
            successor = newer.successor;
        }
        true
    }
}
