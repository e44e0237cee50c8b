//! The bytes of a push that the responder has not acknowledged, for time estimates.

use std::collections::{HashMap, VecDeque};

use gannet_core::{History, Locator, PeerKey, Point, RepositoryState, StorageError, scan_entries};

use crate::session::sender::Outgoing;

#[derive(Default)]
pub(super) struct Backlog {
    pub(super) unsent_bytes: u64,
    /// The last operation and the length of each unacknowledged segment, in the order of sending.
    in_flight: VecDeque<(Point, u64)>,
    in_flight_bytes: u64,
    /// The own segments that were committed after the exchange's snapshot, up to `measured_position`.
    pub(super) later_bytes: u64,
    measured_position: u64,
    /// The acknowledged bytes that the session's statistics do not have yet.
    pub(super) acknowledged_bytes: u64,
}

impl Backlog {
    pub(super) fn get_byte_count(&self) -> u64 {
        self.unsent_bytes + self.in_flight_bytes + self.later_bytes
    }

    /// Counts what `author` has committed since `snapshot`, which the next exchange pushes.
    pub(super) fn measure_later_commits(
        &mut self,
        history: &dyn History,
        snapshot: &RepositoryState,
        author: PeerKey,
    ) -> Result<(), StorageError> {
        let repository = snapshot.get_repository();
        let state = history.get_state_or_empty(&repository)?;
        let start = self.measured_position.max(snapshot.get_position());
        if state.get_position() <= start {
            return Ok(());
        }
        let is_own = |branch| state.get_branch_author(branch) == Some(author);
        let end = (state.iter_branches())
            .filter(|(index, branch)| branch.last_position > start && is_own(*index))
            .fold(start, |end, (_, branch)| end.max(branch.last_position));
        for entry in scan_entries(history, repository, start, end) {
            let entry = entry?;
            self.later_bytes += u64::from(entry.body_length) * u64::from(is_own(entry.branch));
        }
        self.measured_position = state.get_position();
        Ok(())
    }

    pub(super) fn record_sent(&mut self, outgoing: &Outgoing) {
        let length = outgoing.body_length as u64;
        self.unsent_bytes = self.unsent_bytes.saturating_sub(length);
        self.in_flight.push_back((outgoing.last_point, length));
        self.in_flight_bytes += length;
    }

    /// Records that the responder holds the whole push, whose last segments get no `Ack`.
    pub(super) fn record_pushed(&mut self) {
        self.in_flight.clear();
        self.acknowledged_bytes += std::mem::take(&mut self.in_flight_bytes);
    }

    pub(super) fn record_proven(&mut self, proven: &[(Locator, Point)]) {
        let tips: HashMap<_, _> = proven
            .iter()
            .map(|(_, point)| (point.branch, point.sequence))
            .collect();
        let is_proven = |(sent, _): &&(Point, u64)| tips.get(&sent.branch) >= Some(&sent.sequence);
        let count = self.in_flight.iter().take_while(is_proven).count();
        let length: u64 = self
            .in_flight
            .drain(..count)
            .map(|(_, length)| length)
            .sum();
        self.in_flight_bytes -= length;
        self.acknowledged_bytes += length;
    }
}
