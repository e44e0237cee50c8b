//! Tells a watching initiator of changes.

use std::{collections::BTreeSet, sync::Arc};

use gannet_core::{History, RepositoryId, RepositoryState, StorageError};

use super::{Responder, ResponderEvent};
use crate::session::access::is_peer_revoked;
use crate::session::{
    CacheMiss, Message, Update, access::authorize, roots::RootRecorder, update::read_new_segments,
};

impl Responder {
    /// Handles the changed repositories that have no open exchange, until the outbox has a frame. The
    /// others wait, so their changes coalesce on a slow link.
    pub(super) fn send_notices(
        &mut self,
        history: &dyn History,
        is_cache: bool,
    ) -> Result<(), CacheMiss> {
        if self.changed.is_empty() {
            return Ok(());
        }
        let open: BTreeSet<_> = (self.exchanges.values())
            .map(|exchange| exchange.get_repository())
            .chain(self.followers.values().map(|follower| follower.repository))
            .collect();
        while !self.outbox.has_full_frame()
            && let Some(&repository) = self.changed.difference(&open).next()
        {
            match self.send_notice(history, repository, is_cache) {
                Ok(()) => {}
                Err(_) if is_cache => return Err(CacheMiss),
                Err(error) => self.events.push_back(ResponderEvent::Failed(error.into())),
            }
            self.changed.remove(&repository);
        }
        Ok(())
    }

    fn send_notice(
        &mut self,
        history: &dyn History,
        repository: RepositoryId,
        is_cache: bool,
    ) -> Result<(), StorageError> {
        // A mirror is told of every repository when it connects, and most states are not in memory.
        if self.watch == Some(true)
            && let Some(served) = self.authorized.get(&repository)
            && *served == history.get_totals(&repository)?.cursor
            && self.summarized.remove(&repository)
        {
            return Ok(());
        }
        let state = history.get_state_or_empty(&repository)?;
        // A mirror has access by its token, whatever a writer states about its key as a courier.
        let has_lost_access = is_peer_revoked(&state, &self.peer, self.policy.can_watch_all())
            || (!self.policy.can_watch_all() && state.has_lost_access(&self.peer));
        if self.watch.is_some()
            && self.is_interested(&repository)
            && self.authorized.get(&repository) != Some(&state.get_totals().cursor)
            && !self.notified.contains(&repository)
        {
            let result = match has_lost_access {
                true => Ok(false),
                false => self.send_update(history, &state),
            };
            // The exchange that follows `Changed` reports a storage error.
            if !result.or_else(|error| if is_cache { Err(error) } else { Ok(false) })? {
                self.notified.insert(repository);
                self.subscriptions.remove(&repository);
                self.outbox.push(0, &Message::Changed(repository));
            }
        }
        if has_lost_access {
            self.deauthorize(repository);
        }
        Ok(())
    }

    /// Sends the update that leads to `state`. Returns `false` if the change needs an exchange, which
    /// then reports any refusal.
    fn send_update(
        &mut self,
        history: &dyn History,
        state: &Arc<RepositoryState>,
    ) -> Result<bool, StorageError> {
        let (repository, totals) = (state.get_repository(), state.get_totals());
        let open = self.subscriptions.get(&repository).filter(|open| {
            let access = self.policy.get_access(&repository, open.ticket.as_ref());
            !self.policy.is_catching_up(&repository)
                && authorize(state, &self.peer, access, open, &*self.policy).is_ok()
        });
        let Some((open, served)) = open.zip(self.authorized.get_mut(&repository)) else {
            return Ok(false);
        };
        let Some(segments) = read_new_segments(history, state.clone(), served.position)? else {
            return Ok(false);
        };
        *served = totals.cursor;
        if open.stream_budget.byte_count > 0 {
            (self.streamed_positions).insert(repository, totals.cursor.position);
        }
        let mut sent_roots = RootRecorder::new(repository, open.stream_budget);
        for outgoing in &segments {
            sent_roots.record_segment(outgoing, &mut self.outbox);
            self.statistics.operations_sent += outgoing.operation_count;
        }
        let update = Update {
            prefix: repository.get_prefix(),
            cursor: totals.cursor,
            digest: totals.checksum.compute_digest(),
            segments: Vec::from_iter(segments.into_iter().map(|outgoing| outgoing.payload)),
        };
        self.outbox.push(0, &Message::Update(update));
        sent_roots.start_stream(&mut self.outbox);
        Ok(true)
    }
}
