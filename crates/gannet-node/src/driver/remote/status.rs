//! What a remote's task reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gannet_core::RepositoryId;

use crate::{
    blocks::{LinkHandle, LinkReport},
    driver::{ConnectionError, PartyKind, RepositoryError},
};

/// The state of a [`super::Remote`]'s connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ConnectionState {
    /// No connection has answered yet, or the last one ended.
    #[default]
    Connecting,
    /// The remote has sent its hello.
    Connected,
    /// No further attempt follows.
    Stopped,
}

/// What a [`super::Remote`] has achieved.
#[derive(Clone, Default)]
pub struct ConnectionStatus {
    /// The state of the connection.
    pub state: ConnectionState,
    /// The number of connections started. A live remote starts one when its probe is answered.
    pub attempt_count: u64,
    /// The number of connections that the remote has answered.
    pub connection_count: u64,
    /// What the remote is, once it has answered.
    pub kind: Option<PartyKind>,
    /// The remote's clock in hours of Unix time, and when its latest hello stated that.
    pub remote_clock: Option<(u64, std::time::Instant)>,
    /// Why the last connection ended, until the next one is answered.
    pub error: Option<Arc<ConnectionError>>,
    /// The repositories that this connection still has to sync.
    pub pending: BTreeSet<RepositoryId>,
    /// Whether some of those wait until another relay has finished them.
    pub is_waiting: bool,
    /// Whether the current or last connection transfers no blocks, because the daily budget is used up.
    pub is_over_budget: bool,
    /// Whether only the reserve of that budget was left then, so that the connection transfers no media.
    pub is_in_reserve: bool,
    /// The repositories whose local operations the remote has acknowledged.
    pub pushed: BTreeSet<RepositoryId>,
    /// The repositories for which the remote has lost the cursor, because it was restored or wiped.
    pub reset: BTreeSet<RepositoryId>,
    /// The latest result of each repository.
    pub results: BTreeMap<RepositoryId, Result<(), RepositoryError>>,
    /// The block transfers of the current or last connection.
    pub link: Option<Arc<LinkHandle>>,
    /// The repositories with a local commit for which no exchange is requested yet.
    pub(in crate::driver) committed: BTreeSet<RepositoryId>,
    /// The repositories that are in `pending` only to follow other devices' changes.
    pub(in crate::driver) background: BTreeSet<RepositoryId>,
    /// The number of complete exchanges of all connections.
    pub(in crate::driver) sync_count: u64,
    /// For each repository, the value of `sync_count` after its latest complete exchange.
    pub(in crate::driver) sync_numbers: BTreeMap<RepositoryId, u64>,
}

impl ConnectionStatus {
    /// Returns what the block transfers of the current or last connection have done.
    pub fn get_block_report(&self) -> LinkReport {
        self.link
            .as_ref()
            .map(|link| link.get_report())
            .unwrap_or_default()
    }

    /// Returns whether the latest exchange of `repository` succeeded.
    pub fn has_synced(&self, repository: &RepositoryId) -> bool {
        matches!(self.results.get(repository), Some(Ok(())))
    }

    /// Returns whether an exchange of `repository` has completed since its last commit, and if another is
    /// pending, since `sync_count` was `reported_count`.
    pub(in crate::driver) fn is_current(
        &self,
        repository: &RepositoryId,
        reported_count: u64,
    ) -> bool {
        self.has_synced(repository)
            && (self.sync_numbers.get(repository)).is_some_and(|number| {
                *number > reported_count || !self.pending.contains(repository)
            })
    }

    /// Returns whether a commit or a pending exchange delays the end of a sync. `background` does not,
    /// so that others' continuous changes do not starve it.
    pub fn has_awaited_exchange(&self) -> bool {
        !self.committed.is_empty() || !self.pending.is_subset(&self.background)
    }

    /// Records that an exchange of `repository` is due. It will include every commit so far.
    pub(in crate::driver) fn record_request(&mut self, repository: RepositoryId) {
        self.pending.insert(repository);
        self.background.remove(&repository);
        if self.committed.remove(&repository) {
            self.pushed.remove(&repository);
            // The push is acknowledged before its exchange has stored the remote's operations.
            self.sync_numbers.remove(&repository);
        }
    }

    /// Records that the remote has acknowledged all own operations that were requested so far.
    pub(in crate::driver) fn record_push(&mut self, repository: RepositoryId) {
        self.pushed.insert(repository);
    }

    /// Records that, in addition, this node holds the remote's operations.
    pub(in crate::driver) fn record_sync(&mut self, repository: RepositoryId) {
        self.record_push(repository);
        self.sync_count += 1;
        self.sync_numbers.insert(repository, self.sync_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exchange_that_precedes_a_commit_does_not_make_its_repository_current() {
        let (mut status, repository) = (ConnectionStatus::default(), RepositoryId([1; 32]));
        status.results.insert(repository, Ok(()));
        status.record_sync(repository);
        // Another device's change must not starve the report.
        status.record_request(repository);
        assert!(status.is_current(&repository, 0));

        status.committed.insert(repository);
        status.record_request(repository);
        status.record_push(repository);
        assert!(!status.is_current(&repository, 0));
        status.record_sync(repository);
        assert!(status.is_current(&repository, 0));
    }
}
