//! When a device exchanges a repository with a neighbor.
//!
//! The leader exchanges each change with every neighbor, so a change costs a site one exchange per
//! device and not one per pair. Other pairs compare later, which makes them converge whatever the leader does.

use std::time::Duration;

use gannet_core::RepositoryId;

use super::{
    RemoteId, Scheduler,
    entry::{Role, State},
    scheduler::Decision,
};

/// A follower compares a repository with its leader, or for the first time, once it has been unchanged for this long.
const QUIET_DELAY: Duration = Duration::from_secs(1);
/// Any two neighbors compare a repository this long after a change.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(10);
/// The time between a follower's comparisons with one neighbor and with the next.
const NEIGHBOR_INTERVAL: Duration = Duration::from_millis(100);
/// What each operation from a neighbor adds to the time for which a leader prefers its neighbors to the relay.
const CATCH_UP_DELAY_PER_OPERATION: Duration = Duration::from_millis(1);

impl Scheduler {
    /// Records that a dialled neighbor has delivered `operation_count` new operations.
    pub fn record_local_operations(&mut self, operation_count: u64) {
        let delay = CATCH_UP_DELAY_PER_OPERATION * operation_count.min(1000) as u32;
        self.catch_up_deadline =
            (self.catch_up_deadline.max(self.now) + delay).min(self.now + QUIET_DELAY);
    }

    pub(super) fn decide_local_exchange(
        &self,
        id: RemoteId,
        repository: &RepositoryId,
    ) -> Decision {
        let neighbor = &self.remotes[&id];
        let State::Due(request) = neighbor.entries[repository].state else {
            return Decision::Continue;
        };
        // Until all have connected, several devices would each exchange with every neighbor.
        if self.now < self.formation_deadline {
            return Decision::Wait(self.formation_deadline);
        }
        let rank = self.get_rank();
        let relays = (self.remotes.values())
            .filter(|remote| remote.is_relay() && remote.entries.contains_key(repository));
        // A device that reaches a relay just before its leader would take itself for that relay's leader.
        let handover_deadlines =
            (relays.clone()).filter_map(|relay| self.find_handover_deadline(relay, repository));
        if let Some(time) = handover_deadlines.max().filter(|time| *time > self.now) {
            return Decision::Wait(time);
        }
        let mut scopes = relays.map(Some).chain([None]);
        if scopes
            .any(|relay| (self.iter_candidates(repository, relay)).all(|other| other.rank < rank))
        {
            return Decision::Run(Role::Leader);
        }
        // No leader is known to reach a neighbor that has not announced the repository. A new one has had no time to.
        let is_first = !neighbor.entries[repository].has_synced;
        let index = (self.iter_candidates(repository, None))
            .position(|other| other.key == neighbor.key)
            .or(is_first.then_some(0));
        // The first exchange lets blocks pass between the two.
        let is_urgent = is_first
            || (self
                .iter_candidates(repository, None)
                .max_by_key(|other| other.rank))
            .is_some_and(|leader| leader.key == neighbor.key);
        let time = index.map(|index| {
            let quiet_time = is_urgent.then_some(request.latest_time + QUIET_DELAY);
            (quiet_time.unwrap_or(Duration::MAX)).min(request.first_time + MAX_POSTPONEMENT)
                + NEIGHBOR_INTERVAL * index as u32
        });
        match time.filter(|time| *time > self.now) {
            Some(time) => Decision::Wait(time),
            None => Decision::Run(Role::Alone),
        }
    }

    /// Returns whether a first exchange of `repository` with a neighbor is still to end.
    pub(super) fn is_levelling(&self, repository: &RepositoryId) -> bool {
        let mut entries =
            (self.iter_neighbors()).filter_map(|(_, neighbor)| neighbor.entries.get(repository));
        entries.any(|entry| entry.is_pending() && !entry.has_synced && entry.failure_count == 0)
    }
}
