//! Keeps the segments that an initiator sent ahead of their predecessors. They are not verified or
//! acknowledged here, and end with the exchange.

use std::collections::VecDeque;

use gannet_core::{History, Origin, RepositoryState, Segment, StorageError};

use crate::session::receiver::Incoming;

#[derive(Debug, Default)]
pub(super) struct Staging {
    segments: VecDeque<Incoming>,
    /// The index of the first of `segments` among all that were staged.
    first_index: u64,
    /// The payload bytes of all that were staged.
    byte_count: usize,
    /// The position of the last state that lacked a predecessor of the first of `segments`.
    checked_position: Option<u64>,
}

impl Staging {
    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(super) fn push(&mut self, incoming: Incoming) {
        self.byte_count += incoming.payload_bytes;
        self.segments.push_back(incoming);
    }

    /// Removes the first segment if its index is at most `last_index`.
    pub(super) fn pop_through(&mut self, last_index: u64) -> Option<Incoming> {
        let incoming = self
            .segments
            .pop_front_if(|_| self.first_index <= last_index)?;
        self.first_index += 1;
        self.checked_position = None;
        Some(incoming)
    }

    /// Removes the first segment if `state` has all of its predecessors.
    pub(super) fn pop_admissible(
        &mut self,
        history: &dyn History,
        state: &RepositoryState,
    ) -> Result<Option<Incoming>, StorageError> {
        let position = state.get_position();
        let is_admissible = match self.segments.front() {
            Some(first) if self.checked_position != Some(position) => {
                has_predecessors(history, state, first.segment.get_segment())?
            }
            _ => return Ok(None),
        };
        self.checked_position = Some(position);
        Ok(is_admissible
            .then(|| self.pop_through(self.first_index))
            .flatten())
    }
}

fn has_predecessors(
    history: &dyn History,
    state: &RepositoryState,
    segment: &Segment,
) -> Result<bool, StorageError> {
    let previous = match &segment.origin {
        Origin::NewLog(grant) if state.get_grant(grant).is_none() => return Ok(false),
        Origin::Genesis | Origin::NewLog(_) => None,
        Origin::After(previous) => Some(previous),
    };
    for locator in previous.into_iter().chain(&segment.dependencies) {
        if state.locate(history, locator)?.is_none() {
            return Ok(false);
        }
    }
    Ok(true)
}
