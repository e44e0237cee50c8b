//! Keeps the wants that a relay lacks from being queried again. The relay reports its new roots instead.

use std::collections::BTreeMap;

use gannet_core::{
    BlockId, PeerKey, RepositoryId,
    transfer::{Completions, RootCursor, TransferUpdate, Want},
};

use super::{HolderState, RootIndex, Scheduler};
use crate::blocks::{
    LinkError, LinkId, PartyKind,
    job::REVISION_RENEWAL_COUNT,
    limits::{MAX_OUTSTANDING_QUERIES, WATCH_ENTRY_COUNT},
    message::Message,
};

/// The watches of one source.
#[derive(Default)]
pub(super) struct Watches {
    watches: BTreeMap<RepositoryId, Watch>,
    /// Whether a watch may be due.
    has_due: bool,
    is_disabled: bool,
}

struct Watch {
    /// Every root that the source is taken to lack was absent at this cursor.
    cursor: RootCursor,
    is_due: bool,
    /// The cursor of the unanswered `Watch`.
    sent: Option<RootCursor>,
}

impl Watches {
    /// Returns whether a `Watch` is unsent or unanswered.
    pub fn is_pending(&self) -> bool {
        (self.watches.values()).any(|watch| watch.is_due || watch.sent.is_some())
    }

    pub fn is_waiting(&self) -> bool {
        self.watches.values().any(|watch| watch.sent.is_some())
    }

    /// Asks for the new roots of `repository`, if it is watched.
    pub fn mark_due(&mut self, repository: &RepositoryId) {
        if let Some(watch) = self.watches.get_mut(repository) {
            (watch.is_due, self.has_due) = (true, true);
        }
    }

    /// Watches `repository` from `cursor` at the latest.
    fn lower_cursor(&mut self, repository: RepositoryId, cursor: RootCursor) {
        let watch = Watch {
            cursor,
            is_due: false,
            sent: None,
        };
        let watch = self.watches.entry(repository).or_insert(watch);
        watch.cursor = watch.cursor.min(cursor);
    }
}

impl Scheduler {
    pub fn disable_watches(&mut self, link: LinkId) {
        self.get_source(link).watches.is_disabled = true;
    }

    pub fn poll_watch(&mut self, link: LinkId) -> Option<Message> {
        let source = self.get_source(link);
        let watches = &mut source.watches;
        if !watches.has_due
            || source.query_entry_count + WATCH_ENTRY_COUNT > MAX_OUTSTANDING_QUERIES
        {
            return None;
        }
        let next =
            (watches.watches.iter_mut()).find(|(_, watch)| watch.is_due && watch.sent.is_none());
        watches.has_due = next.is_some();
        let (&repository, watch) = next?;
        (watch.is_due, watch.sent) = (false, Some(watch.cursor));
        source.query_entry_count += WATCH_ENTRY_COUNT;
        Some(Message::Watch {
            repository,
            cursor: watch.cursor,
        })
    }

    pub fn handle_completions(
        &mut self,
        link: LinkId,
        repository: RepositoryId,
        completions: Option<Completions>,
    ) -> Result<(), LinkError> {
        let source = self.get_source(link);
        let (remote, watches) = (source.peer, &mut source.watches);
        let (cursor, watch) = (watches.watches.get_mut(&repository))
            .and_then(|watch| Some((watch.sent.take()?, watch)))
            .ok_or(LinkError::UnexpectedMessage {
                message: "Completions",
            })?;
        source.query_entry_count -= WATCH_ENTRY_COUNT;
        watches.has_due |= watch.is_due;
        let has_changed = completions
            .as_ref()
            .is_none_or(|(prefixes, _)| !prefixes.is_empty());
        match &completions {
            // Most syncs then write nothing.
            Some((_, latest))
                if !has_changed
                    && latest.sequence.saturating_sub(cursor.sequence) < REVISION_RENEWAL_COUNT =>
            {
                return Ok(());
            }
            Some((_, latest)) if watch.cursor == cursor => watch.cursor = *latest,
            // An absence from before `cursor` was recorded meanwhile.
            Some(_) => watches.mark_due(&repository),
            None => _ = watches.watches.remove(&repository),
        }
        (self.writer).add_update(TransferUpdate::AdvanceWatch {
            remote,
            repository,
            cursor,
            completions,
        });
        if has_changed {
            (self.due_passes).insert(repository, self.writer.get_target_count());
        }
        Ok(())
    }

    /// Reads the wants again where a write has ended the absence of some.
    pub(super) fn start_due_passes(&mut self, has_succeeded: bool) {
        let finished_count = self.writer.get_finished_count();
        let due = self
            .due_passes
            .extract_if(.., |_, count| *count <= finished_count);
        for (repository, _) in Vec::from_iter(due.filter(|_| has_succeeded)) {
            self.restart_wants(repository);
        }
    }

    /// Records that `link` lacked the queried `roots` at `cursor`.
    pub(super) fn watch_roots(
        &mut self,
        link: LinkId,
        repository: RepositoryId,
        roots: Vec<(RootIndex, BlockId)>,
        cursor: RootCursor,
    ) {
        if !self.can_watch(link) || roots.is_empty() {
            return;
        }
        for (index, _) in &roots {
            if let Some(holder) =
                (self.roots.get_mut(index)).and_then(|root| root.find_holder_mut(link))
            {
                holder.is_watched = true;
            }
        }
        let source = self.get_source(link);
        source.watches.lower_cursor(repository, cursor);
        // A `Changed` may have overtaken the answer.
        source.watches.mark_due(&repository);
        let (remote, roots) = (source.peer, roots.into_iter().map(|(_, id)| id).collect());
        (self.writer).add_update(TransferUpdate::Watch {
            remote,
            repository,
            roots,
            cursor,
        });
    }

    /// Starts the stored `watches` of `repository` on the sources that do not cover them.
    pub(super) fn start_watches(
        &mut self,
        repository: RepositoryId,
        watches: &[(PeerKey, RootCursor)],
    ) {
        for (peer, cursor) in watches {
            for link in self.list_watching_links(repository, std::slice::from_ref(peer)) {
                let watches = &mut self.get_source(link).watches;
                // Another process may have recorded an earlier absence.
                if (watches.watches.get(&repository)).is_none_or(|watch| *cursor < watch.cursor) {
                    watches.lower_cursor(repository, *cursor);
                    watches.mark_due(&repository);
                    self.woken.insert(link);
                }
            }
        }
    }

    /// Returns the sources of `repository` that are connections to `remotes` and that report their new roots.
    pub(super) fn list_watching_links(
        &self,
        repository: RepositoryId,
        remotes: &[PeerKey],
    ) -> Vec<LinkId> {
        let links = self.repositories[&repository].sources.iter().copied();
        Vec::from_iter(
            links
                .filter(|link| remotes.contains(&self.sources[link].peer) && self.can_watch(*link)),
        )
    }

    /// Returns the keys of the sources of `repository` if all of them report their new roots, and else none.
    pub(super) fn list_watchable_remotes(&self, repository: RepositoryId) -> Vec<PeerKey> {
        let links = self.repositories[&repository].sources.iter();
        let keys = links.map(|link| self.can_watch(*link).then(|| self.sources[link].peer));
        keys.collect::<Option<_>>().unwrap_or_default()
    }

    /// Returns whether `want` is not active and every source lacks it, so that it needs no memory.
    pub(super) fn is_lacked_everywhere(
        &self,
        repository: RepositoryId,
        want: &Want,
        lacking: &[LinkId],
    ) -> bool {
        let entry = &self.repositories[&repository];
        lacking.len() == entry.sources.len()
            && !entry.roots.contains_key(&want.root.id)
            // A fallback looks for its successor among the active roots.
            && !want.has_fallback
    }

    /// Takes `lacking` to lack a root, and queries the sources that have reported its completion.
    pub(super) fn update_watched_holders(&mut self, index: RootIndex, lacking: &[LinkId]) {
        for link in lacking {
            if self.roots[&index].find_holder(*link).is_none() {
                let holder = self.get_holder(*link, index);
                (holder.state, holder.is_watched) = (HolderState::Absent, true);
            }
        }
        let holders = self.get_root(index).holders.iter_mut();
        let links = holders.filter_map(|holder| {
            (!lacking.contains(&holder.link) && std::mem::take(&mut holder.is_watched))
                .then_some(holder.link)
        });
        for link in Vec::from_iter(links) {
            self.queue_root_query(link, index);
        }
    }

    fn can_watch(&self, link: LinkId) -> bool {
        let source = &self.sources[&link];
        self.mode == PartyKind::Device && source.is_relay && !source.watches.is_disabled
    }
}
