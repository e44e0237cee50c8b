//! Activates stored wants a page at a time, so that memory does not grow with their number.

use gannet_core::{RepositoryId, transfer::WantKey};

use super::{HolderState, RootIndex, Scheduler};
use crate::blocks::{
    OfferResult,
    job::{Completion, Job, WantPage, catch_panic},
    limits::MAX_ACTIVE_ROOTS,
};

const PAGE_LENGTH: usize = 2048;
/// The next page is read while a repository has fewer active roots than this.
const ACTIVE_ROOT_TARGET: usize = 4 * PAGE_LENGTH;

/// The progress of one pass over a repository's wants, by class and then by size.
#[derive(Default)]
pub(super) struct WantPass {
    number: u64,
    after: Option<WantKey>,
    is_finished: bool,
    /// Whether a page that is being read belongs to this pass.
    is_listing: bool,
    /// Roots that no connected source holds and that were dropped to make room.
    pub skipped_count: usize,
    has_skipped_work: bool,
    pub unlisted_bytes: u64,
}

impl Scheduler {
    /// Reads the wants of `repository` again, if it has a source to query.
    pub fn restart_wants(&mut self, repository: RepositoryId) {
        if let Some(entry) = self.repositories.get_mut(&repository) {
            entry.pass = WantPass {
                number: entry.pass.number + 1,
                unlisted_bytes: entry.pass.unlisted_bytes,
                ..WantPass::default()
            };
            self.schedule_want_listing(repository);
        }
    }

    /// Drops every active root of `repository` and answers its offers with `offer_result`.
    pub fn abandon_repository(&mut self, repository: RepositoryId, offer_result: OfferResult) {
        let Some(entry) = self.repositories.get_mut(&repository) else {
            return;
        };
        entry.pass.has_skipped_work = true;
        (
            entry.pass.is_finished,
            entry.pass.is_listing,
            entry.pass.skipped_count,
        ) = (true, false, 0);
        self.listable.remove(&repository);
        for index in entry.roots.values().copied().collect::<Vec<_>>() {
            self.remove_root(index, offer_result);
        }
    }

    /// Applies a page of wants, or with `None`, the failure to read one.
    pub fn handle_want_page(&mut self, repository: RepositoryId, page: Option<WantPage>) {
        self.listing.remove(&repository);
        let entry = self.repositories.get_mut(&repository);
        let (Some(entry), Some(page)) = (entry, page) else {
            return;
        };
        if std::mem::take(&mut entry.pass.is_listing) && !entry.sources.is_empty() {
            let pass = &mut entry.pass;
            let page_bytes = page
                .wants
                .iter()
                .map(|want| want.root.bytes)
                .fold(0, u64::saturating_add);
            pass.unlisted_bytes = page
                .total_bytes
                .unwrap_or(pass.unlisted_bytes)
                .saturating_sub(page_bytes);
            pass.after = page.wants.last().map(|want| want.root.get_key());
            pass.is_finished = page.wants.len() < PAGE_LENGTH;
            let (pass_number, is_finished) = (pass.number, pass.is_finished);
            self.start_watches(repository, &page.watches);
            let mut has_skipped_work = page.omits_work;
            for want in page.wants {
                let root = want.root;
                let lacking = self.list_watching_links(repository, &want.lacking_remotes);
                if self.is_lacked_everywhere(repository, &want, &lacking) {
                    has_skipped_work |= root.is_work();
                    continue;
                }
                let index =
                    self.activate_root(repository, root.id, root.bytes, Some(root.class), &lacking);
                self.update_watched_holders(index, &lacking);
                self.set_successor(index, root.successor);
                self.get_root(index).is_preview_only = want.is_preview_only;
                self.set_class(index, root.class);
                self.get_root(index).pass_number = Some(pass_number);
                for peer in want.holders {
                    self.note_known_holder(index, peer);
                }
            }
            if let Some(entry) = self.repositories.get_mut(&repository) {
                entry.pass.has_skipped_work |= has_skipped_work;
            }
            self.wake_fallbacks(repository);
            if is_finished {
                self.drop_unwanted_roots(repository, pass_number);
            }
        }
        self.schedule_want_listing(repository);
    }

    /// Returns whether every want of `repository` in the classes 0 to 2 has been activated.
    pub(super) fn has_listed_work(&self, repository: &RepositoryId) -> bool {
        self.repositories.get(repository).is_none_or(|entry| {
            let has_passed_work = entry.pass.after.is_some_and(|(class, ..)| !class.is_work());
            (entry.pass.is_finished || has_passed_work) && !entry.pass.has_skipped_work
        })
    }

    pub(super) fn schedule_want_listing(&mut self, repository: RepositoryId) {
        let Some(entry) = self.repositories.get(&repository) else {
            return;
        };
        // The first page ignores the target, so that a new small file overtakes a full window.
        let has_room = entry.roots.is_empty()
            || (self.roots.len() < MAX_ACTIVE_ROOTS
                && (entry.pass.after.is_none() || entry.roots.len() < ACTIVE_ROOT_TARGET));
        if has_room
            && !entry.pass.is_finished
            && !entry.sources.is_empty()
            && !self.listing.contains(&repository)
        {
            self.listable.insert(repository);
        }
    }

    pub(super) fn poll_want_listing(&mut self) -> Option<Job> {
        let repository = self.listable.pop_first()?;
        self.listing.insert(repository);
        let pass = &mut self.repositories.get_mut(&repository)?.pass;
        pass.is_listing = true;
        let after = pass.after;
        let remotes = self.list_watchable_remotes(repository);
        Some(Job::new(move |context| {
            let page = catch_panic(|| {
                let (wants, omits_work) = (context.storage).list_obtainable_wants(
                    &repository,
                    &remotes,
                    after,
                    PAGE_LENGTH,
                )?;
                let total_bytes = match (wants.len() == PAGE_LENGTH, after) {
                    (true, None) => Some(context.storage.sum_wants(&repository)?),
                    (true, Some(_)) => None,
                    (false, _) => Some(0),
                };
                Ok(WantPage {
                    wants,
                    omits_work,
                    watches: context.storage.list_watches(&repository)?,
                    total_bytes,
                })
            });
            Completion::Wants(repository, page)
        }))
    }

    /// Drops a root that no connected source holds if it would keep later wants from being listed.
    pub(super) fn skip_if_unavailable(&mut self, index: RootIndex) {
        let root = &self.roots[&index];
        let is_unavailable = (root.holders.iter())
            .all(|holder| holder.state == HolderState::Absent && holder.pending_count == 0);
        let Some(entry) = self
            .repositories
            .get_mut(&root.repository)
            .filter(|_| is_unavailable)
        else {
            return;
        };
        if root.pass_number.is_none() {
            self.remove_root(index, OfferResult::Deferred);
        } else if entry.roots.len() > ACTIVE_ROOT_TARGET / 2 && !entry.pass.is_finished {
            entry.pass.skipped_count +=
                usize::from(!root.holders.iter().all(|holder| holder.is_watched));
            entry.pass.has_skipped_work |= root.get_class().is_work();
            self.remove_root(index, OfferResult::Deferred);
        }
    }

    fn drop_unwanted_roots(&mut self, repository: RepositoryId, pass_number: u64) {
        let unwanted: Vec<_> = (self.repositories[&repository].roots.values().copied())
            .filter(|index| {
                self.roots[index]
                    .pass_number
                    .is_some_and(|number| number != pass_number)
            })
            .collect();
        for index in unwanted {
            self.remove_root(index, OfferResult::Deferred);
        }
    }
}
