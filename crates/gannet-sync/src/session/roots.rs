//! Records the content roots of the operations that an exchange sends, so that a stream of small blocks can follow them.

use std::collections::VecDeque;

use bytes::Bytes;
use gannet_core::RepositoryId;

use super::{Message, outbox::Outbox, sender::Outgoing};
use crate::blocks::{SentRoot, StreamBudget, message::Message as BlockMessage};

/// The newest roots that one stream covers.
pub const MAX_SENT_ROOTS: usize = 4096;

/// The roots that sent operations name. The remote waits for their stream.
#[derive(Clone, Debug)]
pub struct SentRoots {
    /// The repository.
    pub repository: RepositoryId,
    /// At most [`MAX_SENT_ROOTS`] roots, oldest first.
    pub roots: Vec<SentRoot>,
    /// The local position after which the segments with `roots` lie.
    pub after_position: u64,
    /// What the remote accepts without a request.
    pub budget: StreamBudget,
}

/// What a session has for the block engine.
#[derive(Debug, Default)]
pub struct StreamActivity {
    /// The block messages that arrived in the session lane, in order.
    pub received: Vec<Bytes>,
    /// The roots of the operations in the frames that were polled.
    pub sent_roots: Vec<SentRoots>,
}

#[derive(Debug)]
pub(super) struct RootRecorder {
    repository: RepositoryId,
    budget: StreamBudget,
    /// The stream leaves out the roots that segments up to this position name.
    excluded_position: u64,
    /// Each with the position of its segment.
    roots: VecDeque<(u64, SentRoot)>,
}

impl RootRecorder {
    /// Creates a recorder, which does nothing if `budget` is 0.
    pub(super) fn new(repository: RepositoryId, budget: StreamBudget) -> Self {
        Self {
            repository,
            budget,
            excluded_position: 0,
            roots: VecDeque::new(),
        }
    }

    /// Excludes the roots up to `excluded_position`, which an earlier stream has covered or ordinary offers refill.
    pub(super) fn with_excluded_position(self, excluded_position: u64) -> Self {
        Self {
            excluded_position,
            ..self
        }
    }

    /// Adds the roots of `outgoing`, and announces a stream if they are the first. Call it before queuing the segment.
    pub(super) fn record_segment(&mut self, outgoing: &Outgoing, outbox: &mut Outbox) {
        if self.budget.byte_count == 0 || outgoing.roots.is_empty() {
            return;
        }
        if self.roots.is_empty() {
            let announcement = BlockMessage::Announce(self.repository.get_prefix());
            outbox.push(0, &Message::Blocks(announcement.encode()));
        }
        let branch = outgoing.last_point.branch;
        let roots = outgoing.roots.iter().map(|&id| SentRoot { id, branch });
        (self.roots).extend(roots.map(|root| (outgoing.first_position, root)));
        let excess_count = self.roots.len().saturating_sub(MAX_SENT_ROOTS);
        self.roots.drain(..excess_count);
    }

    /// Has the announced stream, if there is one, start after the frames that `outbox` holds.
    pub(super) fn start_stream(&mut self, outbox: &mut Outbox) {
        if let Some(position) = self.roots.iter().map(|(position, _)| *position).min() {
            outbox.push_roots(SentRoots {
                repository: self.repository,
                roots: self.roots.drain(..).map(|(_, root)| root).collect(),
                after_position: self.excluded_position.max(position - 1),
                budget: self.budget,
            });
        }
    }
}
