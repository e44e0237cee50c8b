//! Sends own segments ahead of the foreign ones that they depend on.
//!
//! While a push waits for other devices to send their segments, the uplink is idle. The responder keeps
//! what is staged meanwhile, and stores it as soon as its predecessors arrive from anyone. That saves a
//! round trip per level of dependency. `journal/shared-uplink.md` has the measurements.

use std::sync::Arc;

use gannet_core::{History, PeerKey, Point, SegmentEncoder, SegmentEntry, StorageError};

use crate::session::sender::{Outgoing, Sender};

#[derive(Debug, Default)]
pub(super) struct Staging {
    /// Lists the own segments that the push had not sent when it first had to wait.
    sender: Option<Sender>,
    /// The first position and the last operation of each staged segment.
    staged: Vec<(u64, Point)>,
    byte_count: usize,
}

impl Staging {
    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Takes the next segment of `local_key` that `push` has not sent, if its bodies fit `budget_bytes`.
    pub(super) fn take_segment(
        &mut self,
        history: &dyn History,
        push: &Sender,
        local_key: PeerKey,
        budget_bytes: usize,
        encoder: &mut SegmentEncoder,
    ) -> Result<Option<Outgoing>, StorageError> {
        let state = push.get_state();
        let sender = self.sender.get_or_insert_with(|| {
            let mut sender = Sender::new(Arc::clone(state), push.get_coverage().clone());
            sender.skip_other_authors(local_key);
            sender
        });
        while let Some(entry) = sender.peek(history)? {
            if push.get_coverage().count_covered(&entry) > 0 {
                sender.skip_through(Point {
                    branch: entry.branch,
                    sequence: entry.last_sequence,
                });
                continue;
            }
            if entry.body_length as usize >= budget_bytes {
                break;
            }
            let outgoing = sender.take_within(history, entry, encoder, budget_bytes)?;
            self.staged.push((entry.position, outgoing.last_point));
            self.byte_count += outgoing.payload.len();
            return Ok(Some(outgoing));
        }
        Ok(None)
    }

    pub(super) fn has_segment_after(&self, position: u64) -> bool {
        self.staged
            .last()
            .is_some_and(|(first_position, _)| *first_position > position)
    }

    /// Returns the index and the last operation of the staged segment that contains `entry`.
    pub(super) fn find_segment(&self, entry: &SegmentEntry) -> Option<(u64, Point)> {
        (0..)
            .zip(&self.staged)
            .find(|(_, (first_position, last))| {
                entry.position >= *first_position
                    && entry.branch == last.branch
                    && entry.last_sequence <= last.sequence
            })
            .map(|(index, (_, last))| (index, *last))
    }
}
