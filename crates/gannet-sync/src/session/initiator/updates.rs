//! Stores the updates of a responder. One that leaves the two sides different counts as `Changed`.

use gannet_core::{Checkpoint, Cursor, History, RepositoryId};

use super::{Initiator, InitiatorEvent};
use crate::session::{Message, SessionError, Update, receiver::Receiver};

/// The most updates that wait for a write. Further ones are dropped, and count as `Changed`.
const MAX_PENDING_UPDATES: usize = 1024;

/// An update whose segments are being stored.
pub(super) struct PendingUpdate {
    pub(super) receiver: Receiver,
    repository: RepositoryId,
    cursor: Cursor,
    digest: [u8; 12],
}

impl Initiator {
    pub(super) fn handle_update(&mut self, update: Update) -> Result<(), SessionError> {
        let Some(&(repository, _)) = self.subscriptions.get(&update.prefix) else {
            return Err(Message::Update(update).reject());
        };
        if self.updates.len() >= MAX_PENDING_UPDATES {
            self.report_change(repository);
            return Ok(());
        }
        let mut receiver = Receiver::new(repository, None);
        for payload in update.segments {
            if let Some(incoming) = receiver.receive(payload) {
                self.statistics.operations_delivered += incoming.segment.get_ids().len() as u64;
                receiver.enqueue(incoming);
            }
        }
        // The channel only routes the write's outcome. It never appears on the wire.
        self.last_channel += 1;
        let pending = PendingUpdate {
            receiver,
            repository,
            cursor: update.cursor,
            digest: update.digest,
        };
        self.updates.insert(self.last_channel, pending);
        Ok(())
    }

    /// Ends the updates whose writes have finished, and moves the checkpoint of each repository that matches.
    pub(super) fn finish_updates(&mut self, history: &dyn History) {
        let is_finished =
            |_: &_, update: &mut PendingUpdate| !matches!(update.receiver.is_settled(), Ok(false));
        let finished = self.updates.extract_if(.., is_finished);
        let newest = std::collections::BTreeMap::from_iter(
            finished.map(|(_, update)| (update.repository, update)),
        );
        for (repository, update) in newest {
            if self
                .updates
                .values()
                .any(|later| later.repository == repository)
                && update.receiver.is_settled().is_ok()
            {
                continue;
            }
            // An active job owns the checkpoint.
            let totals = history.get_totals(&repository).ok().filter(|totals| {
                totals.checksum.compute_digest() == update.digest && !self.is_active(&repository)
            });
            let Some(totals) = totals else {
                self.report_change(repository);
                continue;
            };
            let checkpoint = Checkpoint {
                remote_cursor: update.cursor,
                local_cursor: totals.cursor,
                ticket: self.subscriptions[&repository.get_prefix()].1,
                ..Checkpoint::default()
            };
            self.unsaved.insert(repository, checkpoint);
            self.unsaved_events
                .push(InitiatorEvent::Updated(repository));
        }
    }

    pub(super) fn report_change(&mut self, repository: RepositoryId) {
        if let Some(summarizer) = &mut self.summarizer
            && summarizer.notified.len() < crate::session::MAX_TIP_COUNT
        {
            summarizer.notified.insert(repository);
        }
        self.events.push_back(InitiatorEvent::Changed(repository));
    }
}
