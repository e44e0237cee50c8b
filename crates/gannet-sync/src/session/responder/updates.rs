//! Tells a watching initiator of changes.

use std::{collections::BTreeSet, sync::Arc};

use gannet_core::{History, RepositoryId, RepositoryState, StorageError};

use super::{Responder, ResponderEvent};
use crate::session::access::is_peer_revoked;
use crate::session::{
    Message, Update, access::authorize, roots::RootRecorder, update::read_new_segments,
};

impl Responder {
    /// Handles the changed repositories that have no open exchange, until the outbox has a frame. The
    /// others wait, so their changes coalesce on a slow link.
    pub(super) fn send_notices(&mut self, history: &dyn History) {
        if self.changed.is_empty() {
            return;
        }
        let open: BTreeSet<_> = (self.exchanges.values())
            .map(|exchange| exchange.get_repository())
            .chain(self.followers.values().map(|follower| follower.repository))
            .collect();
        while !self.outbox.has_full_frame()
            && let Some(&repository) = self.changed.difference(&open).next()
        {
            self.changed.remove(&repository);
            if let Err(error) = self.send_notice(history, repository) {
                self.events.push_back(ResponderEvent::Failed(error.into()));
            }
        }
    }

    fn send_notice(
        &mut self,
        history: &dyn History,
        repository: RepositoryId,
    ) -> Result<(), StorageError> {
        let state = history.get_state_or_empty(&repository)?;
        // A mirror has access by its token, whatever a writer states about its key as a courier.
        let has_lost_access = is_peer_revoked(&state, &self.peer, self.policy.can_watch_all())
            || (!self.policy.can_watch_all() && state.has_lost_access(&self.peer));
        if self.watch.is_some()
            && self.is_interested(&repository)
            && self.authorized.get(&repository) != Some(&state.get_totals().cursor)
            && !self.notified.contains(&repository)
            && (has_lost_access || self.send_update(history, &state).is_none())
        {
            self.notified.insert(repository);
            self.subscriptions.remove(&repository);
            self.outbox.push(0, &Message::Changed(repository));
        }
        if has_lost_access {
            self.deauthorize(repository);
        }
        Ok(())
    }

    /// Sends the update that leads to `state`. Returns `None` if the change needs an exchange, which
    /// then reports any refusal or storage error.
    fn send_update(&mut self, history: &dyn History, state: &Arc<RepositoryState>) -> Option<()> {
        let (repository, totals) = (state.get_repository(), state.get_totals());
        let open = (self.subscriptions.get(&repository))
            .filter(|_| !self.policy.is_catching_up(&repository))?;
        let access = self.policy.get_access(&repository, open.ticket.as_ref());
        authorize(state, &self.peer, access, open, &*self.policy).ok()?;
        let served = self.authorized.get_mut(&repository)?;
        let segments = read_new_segments(history, state.clone(), served.position).ok()??;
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
        Some(())
    }
}
